//! Whose each lock is.
//!
//! A lock's *heads* are its taker, and whoever closes its open file or is found to have it. Its *family* is the heads,
//! and the processes that were born of a head while that had the lock. A node that is cut off cannot tell whether such
//! a process is doing the holder's work, so it takes it that it is. A head that is an orphan, or whose parent is no
//! head, may have been born of one. So it stays a member after its close if it is younger than the lock.
//! Any head stays one if the lock may have passed on before it let go. [Strays](super::ties) are members too.
//!
//! A head's part ends when it unlocks, closes the file or exits. Nobody born after that is a member, so one lost lock
//! cannot fence a service for ever. Nor are the children that a head starts once it has been told of the loss.
//! A lost lock's family is kept until it can gain no member, and a [search](super::inspections) has fenced them all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::descent::Occasion;
use emberfs_types::{FileId, Handle, Instant, ProcessId, VolumeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::inspections::BIRTH_TICK;
use super::processes::Processes;
use super::{Callers, Host, Serial, Table};

/// A lock that is still held keeps this many heads that have exited.
const EXITED_HEADS_MAX: usize = 16;

/// A lock that may be its open file's, and so be shared by every process that has that file.
#[derive(Clone, Copy, Debug)]
pub struct SharedLock {
    /// The open file.
    pub handle: Handle,
    /// What it is open on.
    pub file: FileId,
    /// The process that took the lock. An inspection leaves it out if it may have closed this open file, since
    /// its descriptors for the file could then be of a later one.
    pub taker: Option<ProcessId>,
    /// The owner of an `fcntl` lock. Unless that is the open file itself, nobody shares the lock.
    pub owner: Option<u64>,
}

/// When a lock was taken, and by which user if that is known.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Taken {
    pub at: Instant,
    pub user: Option<u32>,
}

#[expect(clippy::struct_excessive_bools, reason = "they are independent")]
pub(super) struct Family {
    /// For a lock file, its directory.
    pub file: FileId,
    pub taken: Taken,
    pub taker: Option<ProcessId>,
    /// In the order of their ids. A server can have one for each of its workers.
    pub heads: SmallVec<[Head; 1]>,
    pub shared: Option<SharedLock>,
    /// A head has closed the open file, and no search has since found who has it. It may be in a socket.
    pub is_at_large: bool,
    /// When the lock was lost.
    pub lost: Option<Serial>,
    /// When anybody last closed a descriptor for its open file, which may show that it has been handed on.
    pub closed: Serial,
    /// The node would not see its heads give it up, as with a lock file that has gone. So telling them ends their parts.
    ends_unseen: bool,
    /// It has been lost, or has lost a head, since the last search began.
    pub needs_search: bool,
    /// A sharer that the node has never seen may have had the lock until then, as well as while it is `shared`.
    pub open_until: Instant,
    /// Every process that was born until then is a stray to it, since a head has gone unmarked or unstored.
    pub untraced_until: Instant,
    /// An earlier daemon has fenced the strays that were born until then.
    pub spared: Instant,
    /// An earlier daemon has had the lock, so a head may have closed its file unseen.
    pub is_recalled: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub process: ProcessId,
    /// Those born of it later are no members.
    pub until: Instant,
    /// That stays so even if it turns out to have another descriptor for the open file.
    pub is_done: bool,
    /// The children that it starts after this are no members, and nor are their descendants.
    pub told: Instant,
    /// A search has fenced the members that were born of it until then.
    pub searched: Instant,
    pub ranks: Ranks,
    /// It opened the lock's open file. So it is older than the lock, even if they date from the same tick.
    pub is_opener: bool,
    /// When it last closed or unlocked the file, unless the lock was [certainly held](super::sessions::Sessions::proven) then.
    /// Since version 6 it follows the head's entry.
    #[serde(skip)]
    pub left_in_doubt: Option<Instant>,
    /// As `searched`, under an earlier daemon. Those members have their fences, and must not get second ones.
    #[serde(skip)]
    pub spared: Instant,
    /// When it last closed or unlocked the file. Its earlier calls still rely on the lock.
    #[serde(skip)]
    pub left: Serial,
}

/// The [newest process](Host::newest_rank) at two of a head's times, if its lock was then lost or in doubt.
/// Without that, a child that is started in the same tick is taken for a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ranks {
    pub until: Option<u64>,
    pub told: Option<u64>,
}

impl Head {
    /// A process that has the lock.
    pub fn new(process: ProcessId) -> Self {
        Self { process, until: Instant::NEVER, told: Instant::NEVER, ..Self::default() }
    }
}

impl Family {
    pub fn head(&self, process: ProcessId) -> Option<&Head> {
        Some(&self.heads[self.place(process).ok()?])
    }

    pub fn head_mut(&mut self, process: ProcessId) -> Option<&mut Head> {
        self.place(process).ok().map(|at| &mut self.heads[at])
    }

    fn place(&self, process: ProcessId) -> Result<usize, usize> {
        self.heads.binary_search_by_key(&process, |it| it.process)
    }

    /// What to store of a head, if the next daemon could not find it or would take it for too much. While a lock
    /// is held, its taker may take it again, and so counts as having it.
    fn to_store(&self, head: &Head) -> Option<Head> {
        let has_ended = head.until < Instant::NEVER;
        let has_news =
            has_ended || head.told < Instant::NEVER || head.searched > Instant::default();
        let is_taker = Some(head.process) == self.taker;
        let is_needed = if is_taker { self.lost.is_some() && has_news } else { has_ended };
        is_needed.then_some(Head { spared: Instant(0), left: Serial(0), ..*head })
    }

    /// The latest [birth](super::Sighting::born) that counts as before the end of a head's part. A process that is
    /// born in the same tick as that end is a member, unless the head lives and has let go of the lock itself, or
    /// its [rank](Ranks) decides.
    pub fn last_birth(&self, head: &Head, has_exited: bool) -> Instant {
        let lives_on = self.shared.is_some() && !head.is_done && head.ranks.until.is_none();
        if head.until < Instant::NEVER && (has_exited || lives_on) {
            head.until + BIRTH_TICK
        } else {
            head.until
        }
    }

    /// Whether an inspection of a process could show nothing new.
    pub fn knows(&self, process: ProcessId) -> bool {
        self.head(process).is_some_and(|it| it.until == Instant::NEVER || it.is_done)
    }

    /// The taker, if it must be inspected to tell whether a head that has left ever shared the lock. Nothing in the
    /// request for an `fcntl` lock says whether that is the open file's or the process's own.
    pub fn witness_for(&self, head: &Head, processes: &Processes) -> Option<ProcessId> {
        self.shared?.owner?;
        let taker = self.taker.filter(|&it| it != head.process && processes.is_watched(it))?;
        (processes.get(taker)?.looks.asked.0 < head.left).then_some(taker)
    }

    /// Whether a head counted as having the lock when its call `arrived`. A taker always does.
    pub fn is_held_by(&self, process: ProcessId, arrived: Serial) -> bool {
        self.taker == Some(process)
            || self.head(process).is_some_and(|it| it.until == Instant::NEVER || arrived < it.left)
    }

    /// Whether it can gain no more members.
    pub fn is_over(&self) -> bool {
        self.shared.is_none() && self.heads.iter().all(|it| it.until < Instant::NEVER)
    }

    fn end_part(&mut self, process: ProcessId, is_done: bool, now: Instant) {
        if let Some(head) = self.head_mut(process) {
            let had_it = head.until == Instant::NEVER;
            (head.until, head.is_done) = (head.until.min(now), head.is_done || is_done);
            self.needs_search |= had_it;
        }
    }
}

/// The families of a volume's [shared locks](SharedLock).
#[derive(Default)]
pub(super) struct SharedLocks {
    pub ids: BTreeSet<Serial>,
    pub lost: usize,
    /// How many inspections calls to other volumes have waited for.
    pub inspections: u32,
}

/// The families of all of a volume's locks.
#[derive(Default)]
pub(super) struct VolumeLocks {
    /// By when each was taken.
    pub by_age: BTreeSet<(Instant, Serial)>,
    pub lost: usize,
}

#[derive(Default)]
pub(super) struct Families {
    pub by_id: BTreeMap<Serial, Family>,
    pub by_volume: BTreeMap<VolumeId, VolumeLocks>,
    /// Those that have an [`Family::untraced_until`].
    pub untraced: BTreeSet<Serial>,
    pub shared: BTreeMap<VolumeId, SharedLocks>,
    /// Those that only [outlast an exit](Callers::keep_after_exit).
    kept: Vec<(ProcessId, Serial)>,
}

impl Families {
    pub fn get_mut(&mut self, id: Serial) -> &mut Family {
        self.by_id.get_mut(&id).expect("a family outlasts the uses of its id")
    }

    pub fn has_lost(&self, volume: VolumeId) -> bool {
        self.by_volume.get(&volume).is_some_and(|it| it.lost > 0)
    }

    fn set_untraced(&mut self, id: Serial, until: Instant) {
        let family = self.get_mut(id);
        (family.untraced_until, family.needs_search) = (until.max(family.untraced_until), true);
        self.untraced.insert(id);
    }

    pub fn set_shared(&mut self, id: Serial, lock: Option<SharedLock>) {
        let family = self.get_mut(id);
        let (volume, lost) = (family.file.volume, usize::from(family.lost.is_some()));
        if std::mem::replace(&mut family.shared, lock).is_some() == lock.is_some() {
            return;
        }
        family.needs_search = true;
        let all = self.shared.entry(volume).or_default();
        if all.ids.remove(&id) {
            all.lost -= lost;
        } else {
            all.ids.insert(id);
            all.lost += lost;
        }
        if all.ids.is_empty() {
            self.shared.remove(&volume);
        }
    }
}

impl Table {
    fn begin_family(&mut self, file: FileId, origin: Taken) -> Serial {
        let id = self.take_serial();
        let (taker, heads, shared, is_at_large, lost, closed, ends_unseen, needs_search) =
            Default::default();
        let family = Family {
            file,
            taken: origin,
            taker,
            heads,
            shared,
            is_at_large,
            lost,
            closed,
            ends_unseen,
            needs_search,
            open_until: Instant::default(),
            untraced_until: Instant::default(),
            spared: Instant::default(),
            is_recalled: false,
        };
        self.bound_caches_by(family.file.volume);
        self.families.by_id.insert(id, family);
        self.families.by_volume.entry(file.volume).or_default().by_age.insert((origin.at, id));
        id
    }

    /// Takes a process that has the lock. Its exit must be reported.
    pub(super) fn add_head(&mut self, id: Serial, process: ProcessId, host: &dyn Host) {
        let (record, family) = (self.processes.watch(process, host), self.families.get_mut(id));
        match family.place(process) {
            Ok(at) if family.heads[at].is_done => {}
            Ok(at) => {
                (family.heads[at].until, family.heads[at].ranks.until) = (Instant::NEVER, None);
            }
            Err(at) => {
                let is_done = record.loss.was_told_of(id);
                let (until, rank) = if is_done { record.loss.told } else { (Instant::NEVER, None) };
                let ranks = Ranks { until: rank, told: rank };
                let head = Head { until, is_done, told: until, ranks, ..Head::new(process) };
                family.heads.insert(at, head);
                let lead = (family.file.volume, id);
                record.leads.insert(record.leads.partition_point(|it| *it < lead), lead);
            }
        }
    }

    /// Marks a head. If that fails, nothing would show whose orphans are whose.
    pub(super) fn mark_head(
        &mut self,
        id: Serial,
        (head, occasion): (ProcessId, Occasion),
        host: &dyn Host,
    ) {
        if self.processes.mark(head, occasion, host).is_err() {
            self.families.set_untraced(id, Instant::NEVER);
        }
    }

    fn note_leaving(&mut self, id: Serial, process: ProcessId, has_unlocked: bool, now: Instant) {
        let (serial, family) = (self.take_serial(), self.families.get_mut(id));
        family.end_part(process, has_unlocked, now);
        family.closed = serial;
        if let Some(head) = family.head_mut(process) {
            head.left = serial;
            family.is_at_large |= !has_unlocked;
        }
    }

    pub(super) fn remove_head(&mut self, id: Serial, process: ProcessId) {
        let family = self.families.get_mut(id);
        _ = family.place(process).map(|at| family.heads.remove(at));
        let leads = &mut self.processes.get_mut(process).expect("a head has a record").leads;
        _ = leads.binary_search(&(family.file.volume, id)).map(|at| leads.remove(at));
        self.processes.release(process);
    }

    /// Learns that a lock is its taker's own, so that nobody else has had it.
    pub(super) fn unshare(&mut self, id: Serial) {
        self.families.set_shared(id, None);
        let Family { taker, heads, .. } = &self.families.by_id[&id];
        let others = heads.iter().map(|it| it.process).filter(|it| taker.is_some_and(|t| t != *it));
        for process in others.rev().collect::<Vec<_>>() {
            self.remove_head(id, process);
        }
    }

    pub(super) fn end_family(&mut self, id: Serial) {
        self.families.set_shared(id, None);
        for head in std::mem::take(&mut self.families.get_mut(id).heads) {
            self.remove_head(id, head.process);
        }
        let Families { by_id, by_volume, untraced, .. } = &mut self.families;
        let Family { file, taken, lost, .. } = by_id.remove(&id).expect("it was just used");
        let all = by_volume.get_mut(&file.volume).expect("each family is listed");
        all.by_age.remove(&(taken.at, id));
        all.lost -= usize::from(lost.is_some());
        if all.by_age.is_empty() {
            by_volume.remove(&file.volume);
        }
        untraced.remove(&id);
    }

    /// The families of which a process is a head.
    pub(super) fn led_by(&self, process: ProcessId) -> impl Iterator<Item = (Serial, &Family)> {
        let leads = self.processes.get(process).into_iter().flat_map(|it| &it.leads);
        leads.map(|(_, id)| (*id, &self.families.by_id[id]))
    }

    /// Whether a lock may have passed on while a head that has left still had it. A renewal can show that it had not.
    pub(super) fn may_have_left_late(&self, family: &Family, head: &Head) -> bool {
        head.left_in_doubt.is_some_and(|left| self.is_in_doubt_at(family, left))
    }

    fn is_in_doubt_at(&self, family: &Family, time: Instant) -> bool {
        family.lost.is_some() || time >= self.sessions.proven(family.file.volume)
    }

    /// Notes that a head has been told of the loss of its locks.
    pub(super) fn note_head_told(&mut self, process: ProcessId, now: Instant, host: &dyn Host) {
        let lost = self.led_by(process).filter(|it| it.1.lost.is_some()).map(|it| it.0);
        let mut marking = None;
        for id in lost.collect::<Vec<_>>() {
            let family = self.families.get_mut(id);
            let ends_unseen = family.ends_unseen;
            let head = family.head_mut(process).expect("it leads the family");
            // Without a new mark its later children stay members.
            let mark = || self.processes.mark(process, Occasion::Told, host);
            if head.told == Instant::NEVER && marking.get_or_insert_with(mark).is_ok() {
                (head.told, head.ranks.told) = (now, host.newest_rank());
            }
            if ends_unseen {
                if head.until == Instant::NEVER {
                    head.ranks.until = head.ranks.told;
                }
                family.end_part(process, true, now);
            }
        }
    }

    pub(super) fn forget_head(&mut self, process: ProcessId, now: Instant) {
        let kept = self.families.kept.extract_if(.., |it| it.0 == process);
        for (_, id) in kept.collect::<Vec<_>>() {
            self.end_family(id);
        }
        for id in self.led_by(process).map(|it| it.0).collect::<Vec<_>>() {
            let family = self.families.get_mut(id);
            family.end_part(process, true, now);
            let has_exited = |it: &&Head| it.is_done && !self.processes.is_watched(it.process);
            let exited = || family.heads.iter().filter(has_exited).map(|it| it.process);
            // The younger a head, the likelier that its orphans bear the mark of another.
            let worth = |&it: &ProcessId| {
                let is_parent = self.processes.get(it).is_some_and(|it| it.was_named);
                (Some(it) == family.taker, is_parent, Reverse(it.started))
            };
            if family.lost.is_none() && exited().count() >= EXITED_HEADS_MAX {
                let least_missed = exited().min_by_key(worth).expect("there are many");
                self.processes.get_mut(least_missed).expect("it is a head").is_dropped_head = true;
                family.open_until = now + BIRTH_TICK;
                self.remove_head(id, least_missed);
            }
        }
    }

    /// Those who have exited with a lock in a volume, and may still have calls in another shard.
    pub(super) fn exited_holders(&self, volume: VolumeId) -> Vec<ProcessId> {
        let is_here = |it: &&(_, Serial)| self.families.by_id[&it.1].file.volume == volume;
        self.families.kept.iter().filter(is_here).map(|it| it.0).collect()
    }
}

impl Callers {
    /// Notes that a process has taken a lock, or more of the one whose family is `earlier`. Returns the family.
    pub fn hold(
        &self,
        earlier: Option<Serial>,
        (file, origin): (FileId, Taken),
        taker: Option<ProcessId>,
        shared: Option<SharedLock>,
    ) -> Serial {
        let mut table = self.write();
        let id = earlier.unwrap_or_else(|| table.begin_family(file, origin));
        table.families.set_shared(id, shared);
        let family = table.families.get_mut(id);
        family.taker = taker;
        if let Some(taker) = taker {
            family.head_mut(taker).into_iter().for_each(|it| it.is_done = false);
            table.add_head(id, taker, self.host());
            table.mark_head(id, (taker, Occasion::Holding), self.host());
        }
        id
    }

    /// Marks the opener of a locked file, which is probably a head that has yet to be found.
    pub fn mark(&self, opener: ProcessId) {
        // If this fails, its children are still marked when they close the file.
        _ = self.write().processes.mark(opener, Occasion::Holding, self.host());
    }

    /// Forgets a lock that has been released.
    pub fn release(&self, id: Serial) {
        self.write().end_family(id);
    }

    /// Learns that a lock is its process's own.
    pub fn unshare(&self, id: Serial) {
        self.write().unshare(id);
    }

    /// Goes on counting an exiting process as a lock's holder, until every shard has taken its last calls.
    pub fn keep_after_exit(&self, process: ProcessId, file: FileId) {
        let mut table = self.write();
        let id = table.begin_family(file, Taken { at: Instant::NEVER, user: None });
        table.add_head(id, process, self.host());
        table.families.kept.push((process, id));
    }

    /// Notes that a process has closed a descriptor for a lock's open file, or `has_unlocked` it.
    pub fn note_leaving(&self, id: Serial, process: ProcessId, has_unlocked: bool, now: Instant) {
        let table = &mut *self.write();
        let family = &table.families.by_id[&id];
        let has_lapsed = family.lost.is_some() || now >= table.sessions.get(family.file.volume).1;
        let is_late = family.taker != Some(process) && table.is_in_doubt_at(family, now);
        if let Some(head) = table.families.get_mut(id).head_mut(process) {
            if is_late && !head.is_done {
                head.left_in_doubt = Some(now);
            }
            if has_lapsed && head.until == Instant::NEVER {
                head.ranks.until = self.host().newest_rank();
            }
        }
        table.note_leaving(id, process, has_unlocked, now);
    }

    /// Frees a head that left while its lock was in doubt, unless that is lost. Returns whether it has.
    pub fn clear_doubt(&self, id: Serial, process: ProcessId, left: Instant) -> bool {
        let mut table = self.write();
        let family = table.families.by_id.get_mut(&id).filter(|it| it.lost.is_none());
        let head = family.and_then(|it| it.head_mut(process));
        head.is_some_and(|it| it.left_in_doubt.take_if(|it| *it == left).is_some())
    }

    /// Notes that a head had closed a lock's open file under an earlier daemon.
    pub fn note_at_large(&self, id: Serial) {
        self.write().families.get_mut(id).is_at_large = true;
    }

    /// Notes that an earlier daemon, which ended before `now`, did not know or store all of a family's heads.
    pub fn note_untraced(&self, id: Serial, now: Instant) {
        self.write().families.set_untraced(id, now + BIRTH_TICK);
    }

    pub fn is_untraced(&self, id: Serial) -> bool {
        self.read().families.untraced.contains(&id)
    }

    /// Notes that a lock's file may have been closed, unseen, at any time until `now`.
    pub fn note_unseen_closes(&self, id: Serial, now: Instant) {
        self.write().families.get_mut(id).open_until = now + BIRTH_TICK;
    }

    /// The heads of a family that must be stored.
    pub fn heads_to_store(&self, id: Serial) -> Vec<Head> {
        let family = &self.read().families.by_id[&id];
        family.heads.iter().filter_map(|it| family.to_store(it)).collect()
    }

    /// The same for one process, and how many heads the family has.
    pub fn head_to_store(&self, id: Serial, process: ProcessId) -> (Option<Head>, usize) {
        let family = &self.read().families.by_id[&id];
        (family.head(process).and_then(|it| family.to_store(it)), family.heads.len())
    }

    /// Takes a head of an earlier daemon. Its exit must be reported.
    pub fn recall_head(&self, id: Serial, stored: Head) {
        let (Head { process, searched, .. }, mut table) = (stored, self.write());
        table.add_head(id, process, self.host());
        if stored.until < Instant::NEVER {
            table.note_leaving(id, process, stored.is_done, stored.until);
        }
        let family = table.families.get_mut(id);
        let is_taker = family.taker == Some(process);
        (family.spared, family.is_recalled) = (family.spared.max(searched), true);
        let head = family.head_mut(process).expect("it was just added");
        *head = Head {
            until: head.until,
            is_done: head.is_done,
            spared: searched,
            left: head.left,
            left_in_doubt: stored.left_in_doubt.filter(|_| !is_taker),
            ..stored
        };
    }

    /// Notes that a lock is lost. Gives the live heads that still had it. They are now losers, whose fences
    /// must be stored, unless that is done because the lock `was_lost` under an earlier daemon.
    pub fn lose_lock(&self, id: Serial, ends_unseen: bool, was_lost: bool) -> Vec<ProcessId> {
        let table = &mut *self.write();
        table.end_caches();
        let lost = Some(table.take_serial());
        let family = table.families.get_mut(id);
        (family.lost, family.ends_unseen, family.needs_search) = (lost, ends_unseen, true);
        let proven = table.sessions.proven(family.file.volume);
        for head in &mut family.heads {
            head.left_in_doubt.take_if(|left| *left < proven);
        }
        let all = family.heads.iter().map(|it| it.process);
        // The exit of an earlier daemon's head has yet to be reported.
        let has_gone =
            |it| !family.is_held_by(it, Serial::LATEST) && self.host().parentage(it) == Ok(None);
        let (mut heads, exited): (Vec<_>, Vec<_>) =
            all.partition(|&it| table.processes.is_watched(it) && !has_gone(it));
        heads.retain(|&it| family.is_held_by(it, Serial::LATEST));
        let fence = (self.newest(), Some(family.file.volume));
        let (volume, is_shared) = (family.file.volume, family.shared.is_some());
        table.families.by_volume.entry(volume).or_default().lost += 1;
        if is_shared {
            table.families.shared.entry(volume).or_default().lost += 1;
        }
        for &head in &heads {
            if was_lost {
                table.note_fenced(head, id);
            } else {
                table.fence_member(head, id, fence);
            }
        }
        for head in exited {
            table.add_exited_loser(head, self.newest());
        }
        heads
    }

    /// Notes that nobody has the open file of a lost lock any more.
    pub fn note_last_close(&self, id: Serial, now: Instant) {
        let mut table = self.write();
        table.families.set_shared(id, None);
        let family = table.families.get_mut(id);
        family.heads.iter_mut().for_each(|it| it.until = it.until.min(now));
        (family.open_until, family.needs_search) = (now + BIRTH_TICK, true);
    }

    /// Whether a process holds or shares a lock in any volume but `except`.
    pub fn holds_any(&self, process: ProcessId, except: Option<VolumeId>) -> bool {
        self.read().led_by(process).any(|(_, it)| {
            it.lost.is_none()
                && it.is_held_by(process, Serial::LATEST)
                && Some(it.file.volume) != except
        })
    }
}
