//! A record of each process that has to do with a lock, and of its ancestors.
//!
//! A record's parent is read once, so a process that is orphaned later keeps its ancestors. The record lasts
//! until the process's exit has been reported, and for as long as a family or another record names it.

use std::sync::Arc;

use emberfs_types::{Instant, ProcessId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::inspections::Looks;
use super::losers::Loss;
use super::{Callers, Host, Serial};

/// Only this many of a process's nearest ancestors count.
const ANCESTORS_MAX: usize = 64;

#[derive(Default)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent")]
pub(super) struct Process {
    /// As [`Host::parent`] gave it.
    pub parent: Option<ProcessId>,
    /// As [`Host::is_orphan`] gave it. That is asked only about a process that has closed a lock's open file.
    pub is_orphan: bool,
    /// Those whose descriptors it has written through.
    lenders: SmallVec<[ProcessId; 1]>,
    /// How many records name it as a parent or a lender.
    links: u32,
    /// Some record has done so.
    pub was_named: bool,
    /// Its exit will be reported, and has not been yet.
    is_watched: bool,
    is_marked: bool,
    /// The families of which it is a head.
    pub leads: SmallVec<[Serial; 4]>,
    pub looks: Looks,
    pub loss: Loss,
}

#[derive(Default)]
pub(super) struct Processes(FxHashMap<ProcessId, Process>);

impl Processes {
    pub fn get(&self, process: ProcessId) -> Option<&Process> {
        self.0.get(&process)
    }

    pub fn get_mut(&mut self, process: ProcessId) -> Option<&mut Process> {
        self.0.get_mut(&process)
    }

    pub fn is_watched(&self, process: ProcessId) -> bool {
        self.get(process).is_some_and(|it| it.is_watched)
    }

    pub fn ids(&self) -> impl Iterator<Item = ProcessId> {
        self.0.keys().copied()
    }

    /// A process and its ancestors, nearest first.
    pub fn lineage(&self, process: ProcessId) -> impl Iterator<Item = (ProcessId, &Process)> {
        let entry = |it| Some((it, self.get(it)?));
        let parent = move |(_, it): &(_, &Process)| entry(it.parent.filter(|it| it.pid != 0)?);
        std::iter::successors(entry(process), parent).take(1 + ANCESTORS_MAX)
    }

    /// Makes a process's record, and its ancestors'. It must then be watched, linked or [released](Self::release).
    pub fn add(
        &mut self,
        process: ProcessId,
        parent_of: impl Fn(ProcessId) -> Option<ProcessId>,
        host: &dyn Host,
    ) -> &mut Process {
        let (mut new, mut next) = (Vec::<(ProcessId, _)>::new(), Some(process));
        while let Some(it) = next.filter(|it| !self.0.contains_key(it)) {
            // A process can forge its mark, and so claim to descend from its own child.
            let is_sound = |parent: &_| *parent != it && new.iter().all(|(it, _)| it != parent);
            let parent = parent_of(it).or_else(|| host.grandparent(new.last()?.0));
            let parent = parent.filter(|it| new.len() < ANCESTORS_MAX && is_sound(it));
            new.push((it, parent));
            next = parent.filter(|it| it.pid != 0);
        }
        for (it, parent) in new.into_iter().rev() {
            self.0.insert(it, Process { parent, ..Process::default() });
            self.link(parent);
        }
        self.get_mut(process).expect("it was just added")
    }

    /// The record of a process whose exit will be reported.
    pub fn watch(&mut self, process: ProcessId, host: &dyn Host) -> &mut Process {
        let record = self.add(process, |it| host.parent(it), host);
        record.is_watched = true;
        record
    }

    /// Whether [`Self::add_caller`] has nothing to do.
    pub fn has_caller(&self, process: ProcessId, lender: Option<ProcessId>) -> bool {
        let has_lender = |it: &Process| lender.is_none_or(|lender| it.lenders.contains(&lender));
        self.get(process).is_some_and(|it| it.is_watched && has_lender(it))
    }

    pub fn add_caller(&mut self, process: ProcessId, lender: Option<ProcessId>, host: &dyn Host) {
        let lenders = &mut self.watch(process, host).lenders;
        if let Some(lender) = lender.filter(|it| !lenders.contains(it)) {
            lenders.push(lender);
            self.add(lender, |it| host.parent(it), host);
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
            let parent = self.0.remove(&spare).and_then(|it| it.parent);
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
            self.link(nearest);
            let record = self.get_mut(process).expect("it was just found");
            unlinked.extend(std::mem::replace(&mut record.parent, nearest));
        }
        for other in unlinked {
            self.unlink(Some(other)).inspect(|&it| self.release(it));
        }
        self.release(process);
    }

    /// Marks a process that holds a lock, once.
    pub fn mark(&mut self, process: ProcessId, host: &dyn Host) {
        if self.get_mut(process).is_none_or(|it| !std::mem::replace(&mut it.is_marked, true)) {
            host.mark(process);
        }
    }
}

impl Callers {
    /// Lets a process's pending changes be told from strangers', unless some of its ancestors are unknown.
    pub fn find_ancestors(&self, process: ProcessId) {
        let mut table = self.write();
        table.processes.watch(process, self.host());
        let (mut ancestors, mut top) = (Vec::new(), None);
        for (id, record) in table.processes.lineage(process) {
            ancestors.push(id);
            top = record.parent;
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
