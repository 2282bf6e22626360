//! The primary's part in keeping the records of the mount points inside its volume.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_fs::{Context, Miss, Plan, WayStep, WayTarget};
use emberfs_lease::Access;
use emberfs_types::{
    Caller, Change, Edit, FileId, InodeId, Journal, Junction, JunctionStage, MetaKey, Name, Op,
    Ownership, Placement, Reply, SessionId, SharedArea, Timestamp, VolumeId,
};

use super::{Env, Primary};
use crate::namespace::{Namespace, steps};
use crate::{Shared, Unfinished};

/// A step of `volume create` or `volume remove` that is older than this was probably cut short.
const STEP_MAX: Duration = Duration::from_secs(2);

/// How long a primary listens to the map before it takes an accepted loss for mended.
const MENDING_TIME: Duration = Duration::from_secs(10);

/// How many volume numbers are skipped after the root volume has had a loss.
const LOST_NUMBERS_MAX: u32 = 1 << 13;

/// How many records are adopted in one tick.
const ADOPTED_MAX: usize = 64;

/// No path has more directories. This bounds the record that a forged entry can cause.
const ABOVE_MAX: usize = 4096;

/// How far a primary has come with the volumes that the map has inside its own.
#[derive(Default)]
pub(super) struct Adoption {
    is_done: bool,
    has_skipped_numbers: bool,
    /// The volumes that cover no directory here. Their entries are false, or a loss has taken that directory.
    declined: BTreeSet<VolumeId>,
    /// Those that have since answered a call. A removed or forged volume does not, so it was a loss.
    in_use: BTreeSet<VolumeId>,
    /// Whether the next tick needs what is being fetched.
    pub awaits_fetch: bool,
}

impl Primary {
    /// See [`emberfs_fs::Volume::close_until_started`].
    pub const fn close_until_started(&mut self) {
        self.fs.close_until_started();
    }

    /// Notes that the map has a volume inside this one, which a command of version 1 may have made.
    pub fn note_mounted(&mut self, volume: VolumeId) {
        self.adoption.declined.remove(&volume);
        self.adoption.is_done &= self.fs.junctions().contains_key(&volume);
    }

    /// The volumes that the map has inside this one, and that no listing leads to. Each comes with
    /// whether it is known to be in use, in which case the way to it could not be made again.
    pub fn unlisted<'a>(&'a self, map: &'a Namespace) -> impl Iterator<Item = (VolumeId, bool)> {
        let declined = self.adoption.declined.iter().filter(|&&it| map.is_attached(it));
        declined.map(|volume| (*volume, self.adoption.in_use.contains(volume)))
    }

    /// Has the way to an [unlisted](Self::unlisted) volume made again, since that volume is in use.
    pub fn note_in_use<J, S>(&mut self, volume: VolumeId, env: &mut Env<'_, J, S>) {
        if self.adoption.declined.contains(&volume) && self.adoption.in_use.insert(volume) {
            self.note_mounted(volume);
            env.shared.wake_soon();
        }
    }

    /// Pins the directories above the volumes that were made at version 1, which kept no records.
    /// The map is trusted for that, since a false pin only refuses a change. An accepted loss can
    /// take a record too, and the directories with it.
    pub fn adopt_junctions<J: Journal, S: SharedArea>(
        &mut self,
        map: &Namespace,
        env: &mut Env<'_, J, S>,
    ) {
        self.adoption.awaits_fetch = false;
        if !self.is_staying() {
            return;
        }
        if !self.skip_lost_numbers(map, env) {
            return;
        }
        if self.adoption.is_done {
            return self.end_mending(map, env);
        }
        let unrecorded = map.rows().filter(|(volume, row)| {
            row.parent_dir().is_some_and(|dir| dir.volume == self.volume)
                && !row.is_removed()
                && !self.fs.junctions().contains_key(volume)
                && !self.adoption.declined.contains(volume)
        });
        let unrecorded: Vec<_> = unrecorded.take(ADOPTED_MAX).map(|(volume, _)| volume).collect();
        self.adoption.is_done = unrecorded.is_empty();
        for volume in unrecorded {
            match self.adopt(&map.placement(volume).expect("it has a row"), map, env) {
                Ok(true) => env.shared.wake_soon(),
                Ok(false) => return,
                Err(Miss::Damaged(damage)) if env.replicator.is_unrepairable(damage) => {
                    self.adoption.declined.insert(volume);
                }
                Err(miss) => {
                    self.adoption.awaits_fetch = matches!(miss, Miss::Cold(_));
                    return self.handle_miss(miss, env);
                }
            }
        }
    }

    /// Skips the volume numbers that a lost history may have given out, and that a restored map may lack.
    /// An order to remove such a volume must not reach a new one. Returns false if it must be tried again.
    fn skip_lost_numbers<J: Journal, S>(
        &mut self,
        map: &Namespace,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        if self.volume != VolumeId::ROOT
            || self.fs.unmended_loss().is_none()
            || self.adoption.has_skipped_numbers
            || !map.is_attached(VolumeId::ROOT)
        {
            return true;
        }
        let known = map.rows().map(|(volume, _)| volume).fold(self.fs.next_number(), VolumeId::max);
        let left = VolumeId::RESERVED.0.saturating_sub(known.0);
        let next = VolumeId(known.0 + LOST_NUMBERS_MAX.min(left / 2));
        let edit = Edit::of([Change::put_meta(MetaKey::NextVolume, &next)]);
        self.adoption.has_skipped_numbers = self.try_append(edit, env);
        self.adoption.has_skipped_numbers
    }

    /// Records one volume's mount point, or declines to. Returns false if that must be tried again.
    fn adopt<J: Journal, S: SharedArea>(
        &mut self,
        entry: &Placement,
        map: &Namespace,
        env: &mut Env<'_, J, S>,
    ) -> Result<bool, Miss> {
        if self.fs.unmended_loss().is_some() || self.adoption.in_use.contains(&entry.volume) {
            if !self.mend_way(entry, map, env)? {
                return Ok(false);
            }
            if self.adoption.declined.contains(&entry.volume) {
                return Ok(true);
            }
        }
        let covered = match entry.junction.clone() {
            Some((dir, name)) => {
                self.plan_as_root(SessionId(0), dir.inode, &Op::Lookup(name), env)?.answer.ok()
            }
            None => None,
        };
        if !matches!(covered, Some(Reply::Found(_, it)) if it.closed_for() == Some(entry.volume)) {
            self.adoption.declined.insert(entry.volume);
            return Ok(true);
        }
        let inside = entry.way.iter().map(|it| it.dir).filter(|dir| dir.volume == self.volume);
        let junction = Junction {
            stage: JunctionStage::Live,
            since: env.shared.wall,
            above: inside.rev().take(ABOVE_MAX).map(|dir| dir.inode).collect(),
            ownership: Ownership::ROOT,
        };
        let edit = Edit::of([Change::put_meta(MetaKey::Junction(entry.volume), &junction)]);
        Ok(self.try_append(edit, env))
    }

    /// Records that a loss has been mended. From then on the map alone cannot change a directory,
    /// and until then a successor goes on with the work.
    fn end_mending<J: Journal, S>(&mut self, map: &Namespace, env: &mut Env<'_, J, S>) {
        if let Some(loss) = self.fs.unmended_loss()
            && env.shared.now - self.promoted >= MENDING_TIME
            && map.is_attached(VolumeId::ROOT)
        {
            self.try_append(Edit::of([Change::put_meta(MetaKey::Mended, &loss)]), env);
        }
    }

    fn try_append<J: Journal, S>(&mut self, edit: Edit, env: &mut Env<'_, J, S>) -> bool {
        let has_room = env.replicator.can_append(self.volume, edit.encode().len());
        if has_room {
            self.append(edit, None, env);
        }
        has_room
    }

    /// Makes the directories on the way to a volume what the map says, after an accepted loss. Without
    /// them, no listing would lead to the volume. Returns false if that must be tried again.
    ///
    /// Once the loss counts as mended, the volume is declined if its way is another volume's by now.
    fn mend_way<J: Journal, S: SharedArea>(
        &mut self,
        entry: &Placement,
        map: &Namespace,
        env: &mut Env<'_, J, S>,
    ) -> Result<bool, Miss> {
        let top = self.fs.inode(env.area, InodeId::ROOT)?.expect("it always exists");
        if top.closed_for().is_some() {
            return Ok(false);
        }
        let (volume, caller) = (self.volume, &Caller::default());
        let spares_pins = self.fs.unmended_loss().is_none();
        let fixed = steps(entry).zip(entry.way.iter().skip(1));
        let fixed = fixed.filter(|(_, it)| it.dir.volume == volume);
        let fixed = fixed.map(|((dir, name, _), &it)| (dir, name, WayTarget::Fixed(it)));
        let covered = entry.junction.clone();
        let covered = covered.map(|(dir, name)| (dir, name, WayTarget::Covered(entry.volume)));
        for (dir, name, target) in fixed.chain(covered).take(ABOVE_MAX) {
            let Some(shown) = map.attributes(dir).filter(|_| dir.volume == volume) else {
                continue;
            };
            let ownership = Ownership { uid: shown.uid, gid: shown.gid, mode: shown.mode };
            let step = WayStep { dir: dir.inode, ownership, name, target, spares_pins };
            let context =
                Context { caller, session: top.writer, now: env.shared.wall, space_low: false };
            let Plan { answer, edit, touches, .. } =
                self.fs.plan_mending(env.area, &context, &step)?;
            if spares_pins && answer.is_err() {
                self.adoption.declined.insert(entry.volume);
                break;
            }
            if edit.is_some_and(|edit| !self.try_change(edit, &touches, env)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Appends a change that no call has asked for, once no node has a lease on what it touches.
    pub(super) fn try_change<J: Journal, S>(
        &mut self,
        edit: Edit,
        touches: &[InodeId],
        env: &mut Env<'_, J, S>,
    ) -> bool {
        let now = env.shared.now;
        let held =
            touches.iter().filter(|&&it| !self.leases.clear(now, it, SessionId(0), Access::Change));
        held.count() == 0 && self.try_append(edit, env)
    }

    /// Opens the directories of removed volumes, if an accepted loss has taken the records of their
    /// removal. That needs the operator's order, since a removal in the map may be forged. Returns the
    /// volumes for which this node has had none.
    pub fn reopen_removed<J: Journal, S: SharedArea>(
        &mut self,
        map: &Namespace,
        env: &mut Env<'_, J, S>,
    ) -> Vec<VolumeId> {
        let removed = self.fs.junctions().iter().filter(|&(&volume, junction)| {
            junction.stage < JunctionStage::Removing
                && map.row(volume).is_some_and(crate::namespace::Row::is_removed)
        });
        let (ordered, unordered): (Vec<_>, Vec<_>) =
            removed.map(|(&volume, _)| volume).partition(|&volume| map.is_destroyed(volume));
        for entry in ordered.into_iter().filter_map(|volume| map.placement(volume)) {
            let name = entry.path.rsplit('/').next().and_then(|it| Name::new(it.as_bytes()).ok());
            let Some(name) = name.filter(|_| self.is_staying()) else { continue };
            let caller = &Caller::default();
            let context =
                Context { caller, session: SessionId(0), now: env.shared.wall, space_low: false };
            match self.fs.plan_reopening(env.area, &context, entry.volume, &name) {
                Ok(Plan { edit: Some(edit), touches, .. }) => {
                    self.try_change(edit, &touches, env);
                    env.shared.wake_soon();
                }
                Ok(_) => {}
                Err(miss) => self.handle_miss(miss, env),
            }
        }
        unordered
    }

    /// The mount points whose creation or removal has stopped half-way.
    pub fn stalled_junctions(&self, now: Timestamp) -> impl Iterator<Item = (VolumeId, &Junction)> {
        let all = self.fs.junctions().iter().map(|(&volume, junction)| (volume, junction));
        all.filter(move |(_, it)| it.stage != JunctionStage::Live && is_old(it.since, now))
    }

    /// What keeps directories of this volume closed, and needs an operator.
    pub fn unfinished(
        &self,
        map: &Namespace,
        area: &impl SharedArea,
        shared: &Shared,
    ) -> Vec<Unfinished> {
        let mut found = Vec::new();
        let top = self.fs.inode(area, InodeId::ROOT).ok().flatten();
        if top.is_some_and(|top| top.closed_for().is_some() && is_old(top.ctime, shared.wall))
            && shared.now - self.promoted > STEP_MAX
        {
            let path = map.placement(self.volume).map(|it| it.path);
            found.push(Unfinished { volume: self.volume, stage: None, path });
        }
        for (&volume, &Junction { stage, since, .. }) in self.fs.junctions() {
            let is_settled = match stage {
                JunctionStage::Creating | JunctionStage::Removing => false,
                JunctionStage::Live => map.is_attached(volume),
                JunctionStage::Reopened | JunctionStage::Released => true,
            };
            if !is_settled && is_old(since, shared.wall) {
                // An operator would act on the path, so it is not given if it leads to another volume.
                let is_taken = |(dir, name): &(FileId, Name)| {
                    map.target(*dir, name).is_some_and(|it| it.volume != volume)
                };
                let entry =
                    map.placement(volume).filter(|it| !it.junction.as_ref().is_some_and(is_taken));
                let path = entry.map(|it| it.path);
                found.push(Unfinished { volume, stage: Some(stage), path });
            }
        }
        found
    }
}

/// A time in the future counts as old, or a clock that was once ahead would hide a problem.
fn is_old(time: Timestamp, now: Timestamp) -> bool {
    let nanos = |it: Timestamp| i128::from(it.seconds) * 1_000_000_000 + i128::from(it.nanos);
    nanos(now).abs_diff(nanos(time)) > STEP_MAX.as_nanos()
}
