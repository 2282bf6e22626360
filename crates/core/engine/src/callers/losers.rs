//! The processes that have lost a lock. Each volume that such a process uses gives it a
//! [fence](crate::fencing), and no other process may write through a descriptor that it had.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Handle, Instant, ProcessId, ShardId, VolumeId};

use super::{Callers, Reliant, Serial, Table};
use crate::fencing::Summary;

/// A process's losses.
#[derive(Default)]
pub(super) struct Loss {
    latest: Option<Loser>,
    /// The families for whose locks it has been fenced.
    families: BTreeSet<Serial>,
    /// When it was told of the latest, and the [newest process](super::Host::newest_rank) then.
    pub told: (Instant, Option<u64>),
    /// It started after all the processes that a summary stands for.
    is_unsuspected: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Loser {
    serial: Serial,
    /// The handles up to this one were open at the time, if that is known.
    pub upto: Option<Handle>,
    /// It has had a change refused since.
    pub is_told: bool,
    /// The volume in which it was fenced at the time.
    fenced_in: Option<VolumeId>,
}

/// The latest change that any of the node's shards has lost.
#[derive(Clone, Copy, Default)]
pub(crate) struct LostChange {
    pub number: u64,
    /// The handles up to this one were open at the time.
    pub upto: Handle,
}

#[derive(Default)]
pub(super) struct Losers {
    /// For those that have exited: the newest handle at the loss, and a bit for each shard that has yet to fence theirs.
    exited: BTreeMap<ProcessId, (Handle, u32)>,
    /// The processes whose fences an earlier daemon may have had no room for.
    suspects: Summary,
    last_lost_change: LostChange,
}

impl Loss {
    pub fn is_fenced_for(&self, family: Serial) -> bool {
        self.families.contains(&family)
    }

    pub fn was_told_of(&self, family: Serial) -> bool {
        self.is_fenced_for(family) && self.latest.is_some_and(|it| it.is_told)
    }
}

impl Table {
    fn loser(&self, process: ProcessId) -> Option<Loser> {
        self.processes.get(process)?.loss.latest
    }

    /// Notes a loss for which a watched process has no fence yet.
    pub(super) fn add_loser(&mut self, process: ProcessId, newest: Handle) {
        let (serial, upto) = (self.take_serial(), Some(newest));
        let record = self.processes.get_mut(process).expect("a loser is watched");
        record.loss.latest = Some(Loser { serial, upto, is_told: false, fenced_in: None });
    }

    /// Makes a member of a lost lock's family a loser, unless it has been one for that lock. Returns whether that is news.
    ///
    /// Both happen under one hold of the table, or another shard could let a call pass between them. If the member
    /// is `fenced_in` a volume, that volume's shard must store the fence before it takes another call.
    pub(super) fn fence_member(
        &mut self,
        process: ProcessId,
        family: Serial,
        (newest, fenced_in): (Handle, Option<VolumeId>),
    ) -> bool {
        let is_news = self.note_fenced(process, family);
        match fenced_in {
            _ if !is_news => {}
            Some(volume) => self.lose(process, volume, Some(newest), false),
            None => self.add_loser(process, newest),
        }
        is_news
    }

    fn lose(&mut self, process: ProcessId, volume: VolumeId, upto: Option<Handle>, is_told: bool) {
        let mut loser =
            Loser { serial: self.take_serial(), upto, is_told, fenced_in: Some(volume) };
        let loss = &mut self.processes.get_mut(process).expect("a loser is watched").loss;
        if let Some(earlier) = loss.latest {
            loser.upto = upto.max(earlier.upto);
            loser.is_told &= earlier.is_told;
            loser.fenced_in.take_if(|_| earlier.fenced_in != Some(volume));
        }
        loss.latest = Some(loser);
    }

    /// Counts a process as fenced for a family's lock. Returns whether that is news.
    pub(super) fn note_fenced(&mut self, process: ProcessId, family: Serial) -> bool {
        let loss = &mut self.processes.get_mut(process).expect("a member has a record").loss;
        // Those that have ended are dropped now and then, so that many losses at once cost little.
        if loss.families.len().is_power_of_two() {
            loss.families.retain(|it| self.families.by_id.contains_key(it));
        }
        loss.families.insert(family)
    }

    pub(super) fn has_lost_since(&self, process: ProcessId, since: Serial) -> bool {
        self.loser(process).is_some_and(|it| it.serial > since)
    }

    /// Whether a change would meet a fence if it were admitted again. Another shard may have just lost the lock.
    pub(super) fn awaits_fence(&self, call: &Reliant) -> bool {
        let is_owed = |it: Loser| !it.is_told && it.fenced_in != Some(call.volume);
        self.loser(call.process).is_some_and(is_owed)
            || (call.loan.is_some() && self.is_lent_by_loser(call))
    }

    fn is_lent_by_loser(&self, call: &Reliant) -> bool {
        self.lenders(call).any(|lender| {
            let of_live = self.loser(lender).and_then(|it| it.upto);
            let upto = of_live.max(self.losers.exited.get(&lender).map(|it| it.0));
            call.loan.is_some_and(|it| Some(it.handle) <= upto)
        })
    }

    /// A loss that reaches beyond the summary's handles is later than all that the summary stands for.
    fn is_suspect(&self, process: ProcessId) -> bool {
        let suspects = self.losers.suspects;
        suspects.started > Instant::default()
            && process.pid != 0
            && self.processes.get(process).is_none_or(|it| !it.loss.is_unsuspected)
            && self.loser(process).is_none_or(|it| it.upto <= Some(suspects.upto))
    }

    pub(super) fn forget_loser(&mut self, process: ProcessId) {
        let loser = self.processes.get_mut(process).and_then(|it| it.loss.latest.take());
        if let Some(upto) = loser.and_then(|it| it.upto) {
            self.add_exited_loser(process, upto);
        }
    }

    pub(super) fn add_exited_loser(&mut self, process: ProcessId, upto: Handle) {
        self.losers.exited.insert(process, (upto, (1 << ShardId::COUNT) - 1));
    }
}

impl Callers {
    /// Notes that an earlier daemon has fenced a process in `volume` for the loss of a lock.
    pub fn lose(&self, process: ProcessId, volume: VolumeId, upto: Option<Handle>, is_told: bool) {
        let mut table = self.write();
        table.processes.watch(process, self.host());
        table.lose(process, volume, upto, is_told);
    }

    /// A process's loss of a lock, unless that has fenced it in `volume` from the start.
    pub fn loss(&self, process: ProcessId, volume: VolumeId) -> Option<Loser> {
        let mut table = self.read();
        if table.is_suspect(process) {
            drop(table);
            self.judge_suspect(process);
            table = self.read();
        }
        table.loser(process).filter(|it| it.fenced_in != Some(volume))
    }

    fn judge_suspect(&self, process: ProcessId) {
        let (start, mut table) = (self.host().start(process), self.write());
        let Summary { upto, started } = table.losers.suspects;
        table.processes.watch(process, self.host()).loss.is_unsuspected = start > Some(started);
        if table.is_suspect(process) {
            table.add_loser(process, Handle(upto.0 + 1));
        }
    }

    /// Notes that a process had exited by the time that its lock was known to be lost.
    pub fn lose_after_exit(&self, process: ProcessId) {
        self.write().add_exited_loser(process, self.newest());
    }

    /// A process's latest loss of a lock.
    pub fn loser(&self, process: ProcessId) -> Option<Loser> {
        self.read().loser(process)
    }

    /// Whether a lender has lost a lock since the descriptor of a write was opened.
    pub fn is_lent_by_loser(&self, call: &Reliant) -> bool {
        self.read_for(call).is_lent_by_loser(call)
    }

    /// The losers that have exited since a shard last asked, each with the newest handle at its loss.
    pub fn take_exited_losers(&self, shard: ShardId) -> Vec<(ProcessId, Handle)> {
        let (mut taken, bit) = (Vec::new(), 1 << shard.index());
        if !self.read().losers.exited.is_empty() {
            self.write().losers.exited.retain(|&process, (upto, shards)| {
                taken.extend((*shards & bit != 0).then_some((process, *upto)));
                *shards &= !bit;
                *shards != 0
            });
        }
        taken
    }

    /// Has each process that a summary covers count as the loser of a lock, from its next call on.
    pub fn suspect_all(&self, summary: Summary) {
        let suspects = &mut self.write().losers.suspects;
        *suspects = suspects.union(summary);
    }

    /// Notes that a change was lost while the handles up to this one were open.
    pub fn note_lost_change(&self, upto: Handle) {
        let last = &mut self.write().losers.last_lost_change;
        *last = LostChange { number: last.number + 1, upto: upto.max(last.upto) };
    }

    pub fn last_lost_change(&self) -> LostChange {
        self.read().losers.last_lost_change
    }

    /// Notes that a process has had a change refused. It may then carry on, and so may those that it starts.
    pub fn note_told(&self, process: ProcessId, now: Instant) {
        let mut table = self.write();
        if let Some(Loss { latest: Some(loser), told, .. }) =
            table.processes.get_mut(process).map(|it| &mut it.loss)
        {
            if !std::mem::replace(&mut loser.is_told, true) {
                *told = (now, self.host().newest_rank());
            }
            table.note_head_told(process, now, self.host());
        }
    }

    /// Notes that a head had been told of the loss of its locks by this time.
    pub fn note_head_told(&self, process: ProcessId, told: Instant) {
        self.write().note_head_told(process, told, self.host());
    }
}
