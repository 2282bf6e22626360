//! A record of each process that has to do with a lock, and of its ancestors.
//!
//! A record's parent is read once, so a process that is orphaned later keeps its ancestors. The record lasts
//! until the process's exit has been reported, and for as long as a family or another record names it.

use std::sync::Arc;

use emberfs_types::descent::{Descent, Flag, Observed, Occasion, Parentage, Unknown};
use emberfs_types::{Instant, ProcessId, VolumeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::inspections::Looks;
use super::losers::Loss;
use super::{Callers, Host, Serial};

/// A call looks at this many of its process's nearest ancestors. The last then counts as a [stray](super::ties).
pub(super) const ANCESTORS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Process {
    /// As [`Host::parentage`] gave it.
    pub parent: Option<ProcessId>,
    /// The same, or `None` until that has been read. It is an orphan's if nothing more can be found out.
    pub descent: Option<Descent>,
    /// The same.
    marked_by: Option<ProcessId>,
    /// It was a head of a family that has had no room for it since.
    pub is_dropped_head: bool,
    /// Those whose descriptors it has written through.
    lenders: SmallVec<[ProcessId; 1]>,
    /// How many records name it as a parent or a lender.
    links: u32,
    /// Some record has done so.
    pub was_named: bool,
    /// Its exit will be reported, and has not been yet.
    is_watched: bool,
    /// What this daemon has given it.
    flag: Flag,
    /// The families of which it is a head, in order.
    pub leads: SmallVec<[(VolumeId, Serial); 2]>,
    pub looks: Looks,
    pub loss: Loss,
}

impl Process {
    /// Whether it may descend from a head that is not among its ancestors' records.
    pub fn is_stray(&self) -> bool {
        self.descent != Some(Descent::Direct) || self.is_dropped_head
    }
}

#[derive(Default)]
pub(super) struct Processes {
    records: FxHashMap<ProcessId, Process>,
    /// The parents that an earlier daemon has vouched for, by child.
    recalled: FxHashMap<ProcessId, ProcessId>,
}

impl Processes {
    pub fn get(&self, process: ProcessId) -> Option<&Process> {
        self.records.get(&process)
    }

    pub fn get_mut(&mut self, process: ProcessId) -> Option<&mut Process> {
        self.records.get_mut(&process)
    }

    pub fn is_watched(&self, process: ProcessId) -> bool {
        self.get(process).is_some_and(|it| it.is_watched)
    }

    pub fn ids(&self) -> impl Iterator<Item = ProcessId> {
        self.records.keys().copied()
    }

    /// A process and its ancestors, nearest first.
    pub fn lineage(&self, process: ProcessId) -> impl Iterator<Item = (ProcessId, &Process)> {
        let entry = |it| Some((it, self.get(it)?));
        let parent = move |(_, it): &(_, &Process)| entry(it.parent.filter(|it| it.pid != 0)?);
        std::iter::successors(entry(process), parent).take(1 + ANCESTORS_MAX)
    }

    /// Makes a process's record, and its ancestors'. It must then be watched, linked or [released](Self::release).
    /// A parent that is unknown, or too far up, is read when its child is next added or inspected.
    pub fn add(
        &mut self,
        process: ProcessId,
        look: impl Fn(ProcessId) -> Observed<Parentage>,
    ) -> &mut Process {
        let mut child = process;
        self.records.entry(process).or_default();
        for _ in 0..=ANCESTORS_MAX {
            if self.records[&child].descent.is_some() {
                break;
            }
            let Ok(seen) =
                (if child.pid == 0 { Ok(Some(Parentage::default())) } else { look(child) })
            else {
                break;
            };
            // Pids are reused, and processes adopted, between one look and the next.
            let seen = seen.filter(|it| {
                it.parent.pid == 0
                    || (it.parent != child && self.lineage(it.parent).all(|it| it.0 != child))
            });
            let record = self.get_mut(child).expect("it was just found");
            record.parent = seen.map(|it| it.parent);
            record.marked_by = seen.and_then(|it| it.marked_by);
            record.descent = Some(seen.map_or(Descent::Orphan, |it| it.descent));
            let Some(parent) = record.parent.filter(|it| it.pid != 0) else { break };
            self.vouch(child);
            self.records.entry(parent).or_default();
            self.link(Some(parent));
            child = parent;
        }
        self.get_mut(process).expect("it was just added")
    }

    /// Clears up a process's descent, if it still has the parent that an earlier daemon has vouched for.
    fn vouch(&mut self, process: ProcessId) {
        if let Some(record) = self.records.get_mut(&process)
            && record.descent == Some(Descent::Unclear)
            && record.parent == self.recalled.get(&process).copied()
        {
            record.descent = Some(Descent::Direct);
        }
    }

    /// The record of a process whose exit will be reported.
    pub fn watch(&mut self, process: ProcessId, host: &dyn Host) -> &mut Process {
        let record = self.add(process, |it| host.parentage(it));
        record.is_watched = true;
        record
    }

    /// Whether [`Self::add_caller`] has nothing to do.
    pub fn has_caller(&self, process: ProcessId, lender: Option<ProcessId>) -> bool {
        let has_lender = |it: &Process| lender.is_none_or(|lender| it.lenders.contains(&lender));
        self.get(process).is_some_and(|it| it.is_watched && it.descent.is_some() && has_lender(it))
    }

    pub fn add_caller(&mut self, process: ProcessId, lender: Option<ProcessId>, host: &dyn Host) {
        let lenders = &mut self.watch(process, host).lenders;
        if let Some(lender) = lender.filter(|it| !lenders.contains(it)) {
            lenders.push(lender);
            self.add(lender, |it| host.parentage(it));
            self.link(Some(lender));
        }
    }

    fn link(&mut self, to: Option<ProcessId>) {
        if let Some(record) = to.filter(|it| it.pid != 0).and_then(|it| self.get_mut(it)) {
            (record.links, record.was_named) = (record.links + 1, true);
        }
    }

    fn unlink(&mut self, from: Option<ProcessId>) -> Option<ProcessId> {
        let process = from.filter(|it| it.pid != 0)?;
        self.get_mut(process).expect("a record outlasts the links to it").links -= 1;
        Some(process)
    }

    /// Removes a record that nothing needs any more, and likewise its ancestors'.
    pub fn release(&mut self, process: ProcessId) {
        let is_spare = |it: &Process| !it.is_watched && it.links == 0 && it.leads.is_empty();
        let mut next = Some(process);
        while let Some(spare) = next.filter(|&it| self.get(it).is_some_and(is_spare)) {
            let parent = self.records.remove(&spare).and_then(|it| it.parent);
            next = self.unlink(parent);
        }
    }

    fn forget(&mut self, process: ProcessId) {
        let Some(record) = self.get_mut(process) else { return };
        record.is_watched = false;
        let mut unlinked = std::mem::take(&mut record.lenders);
        // A program that forks and exits again and again would leave an endless line of records.
        if self.lineage(process).count() > ANCESTORS_MAX / 2 {
            let is_needed = |(_, it): &(_, &Process)| it.is_watched || !it.leads.is_empty();
            let nearest = self.lineage(process).skip(1).find(is_needed).map(|it| it.0);
            let mut skipped = self.lineage(process).take_while(|it| Some(it.0) != nearest);
            let is_stray = skipped.any(|it| it.1.is_stray()) || nearest.is_none();
            drop(skipped);
            self.link(nearest);
            let record = self.get_mut(process).expect("it was just found");
            record.descent = Some(if is_stray { Descent::Orphan } else { Descent::Direct });
            unlinked.extend(std::mem::replace(&mut record.parent, nearest));
        }
        for other in unlinked {
            self.unlink(Some(other)).inspect(|&it| self.release(it));
        }
        self.release(process);
    }

    /// Marks a head. Once is enough for all the locks that it holds.
    ///
    /// Its ancestors of unclear descent are marked too. One may be a server, all of whose workers would be strays otherwise.
    pub fn mark(
        &mut self,
        head: ProcessId,
        occasion: Occasion,
        host: &dyn Host,
    ) -> Result<(), Unknown> {
        if occasion == Occasion::Holding && self.get(head).is_some_and(|it| it.flag != Flag::Clear)
        {
            return Ok(());
        }
        let is_due = |it: &Process| it.descent == Some(Descent::Unclear) && it.flag == Flag::Clear;
        let above = self
            .lineage(head)
            .skip(1)
            .filter(|it| is_due(it.1))
            .map(|it| (it.0, Occasion::Holding));
        for (process, occasion) in
            [(head, occasion)].into_iter().chain(above).collect::<SmallVec<[_; 2]>>()
        {
            let flag = host.mark(process, occasion)?;
            self.get_mut(process).into_iter().for_each(|it| it.flag = flag);
        }
        Ok(())
    }
}

impl Callers {
    /// The parent that has started a process, if this daemon has given it a flag but no mark.
    pub fn parent_of_unmarked(&self, process: ProcessId) -> Option<ProcessId> {
        let table = self.read();
        let record = table.processes.get(process).filter(|it| it.is_watched)?;
        record
            .parent
            .filter(|_| record.flag == Flag::Unmarked && record.descent == Some(Descent::Direct))
    }

    /// Takes that from an earlier daemon, or forgets it.
    pub fn recall_parent(&self, process: ProcessId, parent: Option<ProcessId>) {
        let processes = &mut self.write().processes;
        processes.recalled.remove(&process);
        if let Some(parent) = parent {
            processes.recalled.insert(process, parent);
            processes.vouch(process);
        }
    }

    /// Lets a process's pending changes be told from strangers', unless some of its ancestors are unknown.
    pub fn find_ancestors(&self, process: ProcessId) {
        let mut table = self.write();
        table.processes.watch(process, self.host());
        let (mut ancestors, mut top) = (Vec::new(), None);
        for (id, record) in table.processes.lineage(process) {
            ancestors.push(id);
            top = record.parent;
        }
        // The release of a lock waits for the changes of its holder's marked orphans too.
        for head in table.processes.lineage(process).filter_map(|it| it.1.marked_by) {
            let line = std::iter::once(head).chain(table.processes.lineage(head).map(|it| it.0));
            for id in line {
                ancestors.extend((!ancestors.contains(&id)).then_some(id));
            }
        }
        drop(table);
        if top == Some(ProcessId::default()) {
            self.changes().note_ancestors(process, Arc::from(&ancestors[1..]));
        }
    }

    /// Forgets a process that has exited, once every shard has taken its last calls.
    pub(super) fn forget(&self, process: ProcessId, now: Instant) {
        // Each shard reports each exit.
        if self.read().processes.is_watched(process) {
            let mut table = self.write();
            table.forget_loser(process);
            table.forget_head(process, now);
            table.processes.forget(process);
        }
    }
}
