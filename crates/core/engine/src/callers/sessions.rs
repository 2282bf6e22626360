//! How long the node's locks in each volume are sure to last, and what stands for them elsewhere: the
//! [tags](crate::tags) on calls to other volumes, and the permits to log writes there.
//!
//! The route of a call's volume and the route of a lock's volume may be in different shards, so they meet here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use crossbeam_utils::CachePadded;
use emberfs_types::{Instant, Position, ShardId, VolumeId};

use super::{Callers, Guard, Serial};
use crate::tags::{LockedFiles, Tag};

/// After this many inspections for a volume's locks, a tag is worth its commit.
const INSPECTIONS_MAX: u32 = 8;

#[derive(Default)]
pub(super) struct Sessions {
    by_volume: BTreeMap<VolumeId, Session>,
    /// Each shard's, so that giving one needs the table only for reading.
    permits: [CachePadded<Mutex<Permits>>; ShardId::COUNT],
}

#[derive(Default)]
struct Session {
    /// It has none until it has been renewed.
    serial: Serial,
    /// Until when it is sure to last.
    until: Instant,
    /// The same, even if the clock has skipped a pause. For a guest that is only until its last renewal was sent.
    proven: Instant,
    /// Under `confirm_within`: until when this node relies on being the volume's primary.
    trusted: Instant,
    /// For each other volume: the note, its files, and the serial when it was asked for.
    known: BTreeMap<VolumeId, (Position, LockedFiles, Serial)>,
    /// The volumes for which a call waits for a tag.
    wanted: BTreeMap<VolumeId, LockedFiles>,
    /// The notes whose tags are on changes in doubt, until they have been revoked.
    doubted: BTreeSet<Position>,
    /// When a lock was last granted ahead of its commit.
    last_unstable: Serial,
}

/// When each volume's permit to log ends, for as long as processes may see it, and whether it has been
/// given again since its shard last published its permits.
type Permits = BTreeMap<VolumeId, (Instant, bool)>;

/// What a route must ask of its primary on behalf of other routes.
#[derive(Default)]
pub(crate) struct TagRequests {
    pub wanted: BTreeMap<VolumeId, LockedFiles>,
    pub doubted: BTreeSet<Position>,
    /// To be given to [`Callers::add_tag`] with each answer.
    pub asked: Serial,
}

impl Sessions {
    /// The serial of a volume's session, and until when that is sure to last.
    pub fn get(&self, volume: VolumeId) -> (Serial, Instant) {
        self.by_volume.get(&volume).map(|it| (it.serial, it.until)).unwrap_or_default()
    }

    /// The time before which a volume's locks were certainly held.
    pub fn proven(&self, volume: VolumeId) -> Instant {
        self.by_volume.get(&volume).map(|it| it.proven).unwrap_or_default()
    }

    fn entry(&mut self, volume: VolumeId) -> &mut Session {
        self.by_volume.entry(volume).or_default()
    }

    fn permits(&self, shard: ShardId) -> MutexGuard<'_, Permits> {
        self.permits[shard.index()].lock().expect("a panic ends the daemon")
    }
}

impl Callers {
    pub fn renew_session(&self, volume: VolumeId, until: Instant, proven: Instant) {
        let mut table = self.write();
        if table.sessions.get(volume).0 == Serial::default() {
            table.sessions.entry(volume).serial = table.take_serial();
        }
        let session = table.sessions.entry(volume);
        (session.until, session.proven) = (until.max(session.until), proven.max(session.proven));
        table.bound_caches_again(volume);
    }

    /// Until when a volume's session is sure to last.
    pub fn session_lasts_until(&self, volume: VolumeId) -> Instant {
        self.read().sessions.get(volume).1
    }

    /// Whether any shared lock has passed on, or may have.
    pub(super) fn may_have_lost_any(&self, now: Instant) -> bool {
        let table = self.read();
        let mut all = table.families.shared.iter();
        all.any(|(&volume, it)| it.lost > 0 || now >= table.sessions.get(volume).1)
    }

    pub fn end_session(&self, volume: VolumeId) {
        let mut table = self.write();
        for process in table.exited_holders(volume) {
            table.add_loser(process, self.newest());
        }
        table.sessions.by_volume.remove(&volume);
    }

    /// Whether a volume's last session may be replaced, which passes its locks on at once. Not while a process that
    /// shares one could log a write, and close its descriptor before it is inspected.
    pub fn may_replace_session(&self, volume: VolumeId, now: Instant) -> bool {
        let table = self.read();
        let has_permit = |shard| {
            table.sessions.permits(shard).iter().any(|(&it, permit)| it != volume && now < permit.0)
        };
        table.families.shared.get(&volume).is_none_or(|it| it.lost == 0)
            || !ShardId::all().any(has_permit)
    }

    /// Gives a permit to log, which ends with the volume's `lease` or sooner. Until then, every shared lock of
    /// another volume is sure to be held.
    pub fn give_permit(&self, volume: VolumeId, lease: Instant, now: Instant) -> Option<Instant> {
        let table = self.read();
        let others = table.families.shared.iter().filter(|&(&other, _)| other != volume);
        let ends = others.map(|(&other, locks)| {
            if locks.lost > 0 { Instant::default() } else { table.sessions.get(other).1 }
        });
        let until = lease.min(Some(ends.min().unwrap_or(Instant::NEVER)).filter(|&it| now < it)?);
        let mut permits = table.sessions.permits(ShardId::of(volume));
        let recorded = permits.entry(volume).or_default();
        *recorded = (until.max(recorded.0), true);
        Some(until)
    }

    /// Forgets a shard's permits, except those that it has given since it last called this.
    pub fn note_permits_published(&self, shard: ShardId) {
        self.read().sessions.permits(shard).retain(|_, (_, is_current)| std::mem::take(is_current));
    }

    /// Notes until when a guest relies on its last confirmation of a volume that it leads.
    pub fn note_trusted(&self, volume: VolumeId, until: Instant) {
        self.write().sessions.entry(volume).trusted = until;
    }

    /// The earliest such time of the other volumes in which any process has a lock.
    pub fn others_trusted_until(&self, volume: VolumeId) -> Instant {
        let table = self.read();
        let locks = table.families.by_id.values();
        let locked = locks.filter(|it| it.lost.is_none() || it.shared.is_some());
        let until = |it| table.sessions.by_volume.get(&it).map(|it| it.trusted).unwrap_or_default();
        let others = locked.map(|it| it.file.volume).filter(|&it| it != volume);
        others.map(until).min().unwrap_or(Instant::NEVER)
    }

    /// Notes that a lock has been granted ahead of its commit, which the tags known so far do not cover.
    pub fn note_unstable_grant(&self, volume: VolumeId) {
        let mut table = self.write();
        table.sessions.entry(volume).last_unstable = table.take_serial();
    }

    /// The tags for a guarded call. If some are missing, this notes that they are wanted, and gives the volumes whose
    /// routes must ask for them. A call that `may_be_cleared` soon wants none, unless inspections have become frequent.
    pub fn tags(&self, guard: &Guard, may_be_cleared: bool) -> Result<Vec<Tag>, Vec<VolumeId>> {
        let (call, table) = (&guard.call, &mut *self.write());
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        // The tags of a later session say nothing about the guard's locks.
        if table.held_until(guard) == Instant::default() {
            return Err(missing);
        }
        for &(other, _) in &guard.sessions {
            let files = table.locked_files(call, other);
            let inspections = table.families.shared.get(&other).map_or(0, |it| it.inspections);
            let session = table.sessions.entry(other);
            if let Some(&(note, ref noted, asked)) = session.known.get(&call.volume)
                && noted.covers(&files)
                && asked >= session.last_unstable.min(call.arrived)
            {
                found.push(Tag { volume: other, note });
            } else if !may_be_cleared || inspections >= INSPECTIONS_MAX {
                let wanted = session.wanted.entry(call.volume).or_default();
                *wanted = wanted.union(&files);
                missing.push(other);
            }
        }
        if found.len() == guard.sessions.len() { Ok(found) } else { Err(missing) }
    }

    pub fn take_tag_requests(&self, volume: VolumeId) -> TagRequests {
        let table = &mut *self.write();
        let session = table.sessions.by_volume.get_mut(&volume);
        session.map_or_else(TagRequests::default, |it| TagRequests {
            wanted: std::mem::take(&mut it.wanted),
            doubted: it.doubted.clone(),
            asked: self.serial(),
        })
    }

    /// Takes a tag for the calls to `volume`.
    pub fn add_tag(&self, tag: Tag, volume: VolumeId, files: LockedFiles, asked: Serial) {
        let mut table = self.write();
        let known = table.sessions.entry(tag.volume).known.entry(volume).or_default();
        // Answers can be reordered, and a note only ever gains files.
        if tag.note > known.0 || (tag.note == known.0 && files.covers(&known.1)) {
            *known = (tag.note, files, asked.max(known.2));
        }
    }

    /// Forgets tags of which `volume` has refused at least one.
    pub fn forget_tags(&self, tags: &[Tag], volume: VolumeId) {
        let mut table = self.write();
        for tag in tags {
            if let Some(Session { known, .. }) = table.sessions.by_volume.get_mut(&tag.volume)
                && known.get(&volume).is_some_and(|it| it.0 == tag.note)
            {
                known.remove(&volume);
            }
        }
    }

    /// Has the tags of a change revoked, because it will never be answered. Gives those that can still hold up
    /// an unlock. The others are of sessions that have ended, whose locks their primaries keep.
    pub fn doubt_tags(&self, guard: &Guard, mut tags: Vec<Tag>) -> Vec<Tag> {
        let sessions = &mut self.write().sessions;
        tags.retain(|it| guard.sessions.contains(&(it.volume, sessions.get(it.volume).0)));
        for tag in &tags {
            sessions.entry(tag.volume).doubted.insert(tag.note);
        }
        tags
    }

    pub fn is_doubted(&self, tag: Tag) -> bool {
        let table = self.read();
        table.sessions.by_volume.get(&tag.volume).is_some_and(|it| it.doubted.contains(&tag.note))
    }

    pub fn note_withdrawn(&self, tag: Tag) {
        if let Some(session) = self.write().sessions.by_volume.get_mut(&tag.volume) {
            session.doubted.remove(&tag.note);
        }
    }
}
