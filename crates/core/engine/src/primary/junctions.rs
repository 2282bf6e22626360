//! The primary's part in keeping the records of the mount points inside its volume.

use std::time::Duration;

use emberfs_types::{
    Change, Edit, InodeId, Journal, Junction, JunctionStage, MetaKey, Ownership, SharedArea,
    Timestamp, Version, VolumeId,
};

use super::{Env, Primary};
use crate::namespace::Namespace;
use crate::{Shared, Unfinished};

/// A step of `volume create` or `volume remove` that is older than this was probably cut short.
const STEP_MAX: Duration = Duration::from_secs(2);

/// How many records are adopted in one tick.
const ADOPTED_MAX: usize = 64;

/// No path has more directories. This bounds the record that a forged entry can cause.
const ABOVE_MAX: usize = 4096;

impl Primary {
    /// See [`emberfs_fs::Volume::close_until_started`].
    pub const fn close_until_started(&mut self) {
        self.fs.close_until_started();
    }

    /// Notes that the map has a volume inside this one, which a command of version 1 may have made.
    pub fn note_mounted(&mut self, volume: VolumeId) {
        self.has_adopted_junctions &= self.fs.junctions().contains_key(&volume);
    }

    /// Pins the directories above the volumes that were made at version 1, which kept no records.
    /// The map is trusted for that, since a false pin only refuses a change.
    pub fn adopt_junctions<J: Journal, S>(&mut self, map: &Namespace, env: &mut Env<'_, J, S>) {
        if self.has_adopted_junctions || env.shared.version < Version::V2 || !self.is_staying() {
            return;
        }
        let unrecorded = map.rows().filter(|(volume, row)| {
            row.parent_dir().is_some_and(|dir| dir.volume == self.volume)
                && !row.is_removed()
                && !self.fs.junctions().contains_key(volume)
        });
        let unrecorded: Vec<_> = unrecorded.take(ADOPTED_MAX).collect();
        self.has_adopted_junctions = unrecorded.is_empty();
        for (volume, row) in unrecorded {
            let inside = row.way().iter().map(|it| it.dir).filter(|dir| dir.volume == self.volume);
            let junction = Junction {
                stage: JunctionStage::Live,
                since: env.shared.wall,
                above: inside.rev().take(ABOVE_MAX).map(|dir| dir.inode).collect(),
                ownership: Ownership::ROOT,
            };
            let edit = Edit::of([Change::put_meta(MetaKey::Junction(volume), &junction)]);
            if !env.replicator.can_append(self.volume, edit.encode().len()) {
                return;
            }
            self.append(edit, None, env);
            env.shared.wake_soon();
        }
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
                let path = map.placement(volume).map(|it| it.path);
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
