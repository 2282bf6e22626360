//! Finds the calls that failed although `docs/semantics.md` allows them no error.
//!
//! A call may fail during an outage of its node. Afterwards it may fail only to report a loss in that
//! outage (R6). Each such report is owed once, except on the descriptors that were open at the time. On
//! other nodes only an fsync may fail, once for each process that had open a file which that node may have leased.

use rustc_hash::FxHashMap;

use super::{Checker, Op};
use crate::{Action, FaultKind, File, History, Nanos, Operation, Outcome, Place};

const EIO: i32 = 5;
const ESTALE: i32 = 116;

/// How long after a fault calls may still fail. It is generous, since real nodes may be short of
/// processors and must repair their disks. The simulator allows far less.
const RECOVERY: Nanos = 20_000_000_000;

/// A period in which calls may fail, and processes may be fenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outage {
    /// The only node that it affects, or `None` if it affects all.
    pub node: Option<u32>,
    /// When the fault began.
    pub start: Nanos,
    /// By when the cluster must have recovered.
    pub end: Nanos,
}

/// An error that may be owed after an outage.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Debt {
    /// To a writer's next call on a volume.
    Call(u32, u32),
    /// To its next change or fsync there.
    Change(u32, u32),
    /// To its next write to a file, or fsync of it.
    Write(u32, File),
    /// To the next fsync of a file on a node.
    Sync(u32, File),
    /// To a writer's next fsync of a file that another node had locked.
    Lease(u32, File),
}

impl Debt {
    /// The kernel hides some failed lookups, so a node refuses two of them. It then refuses one call
    /// through the library too.
    const fn errors(self) -> u32 {
        if matches!(self, Self::Call(..)) { 3 } else { 1 }
    }
}

/// The calls that failed, and that none of these outages explains.
pub fn needless_errors<'a>(history: &'a History, outages: &[Outage]) -> Vec<&'a Operation> {
    let needless = Checker::new(history).needless_errors(outages);
    needless.into_iter().map(|op| &history.operations[op]).collect()
}

impl Checker<'_> {
    /// A history does not say where the copies were, so any fault may affect every node.
    pub(super) fn outages(&self) -> Vec<Outage> {
        let faults = self.history.faults.iter();
        let of_nodes = faults.filter(|fault| !matches!(fault.kind, FaultKind::Frozen(_)));
        of_nodes
            .map(|it| Outage { node: None, start: it.start, end: it.end.saturating_add(RECOVERY) })
            .collect()
    }

    pub(super) fn needless_errors(&self, outages: &[Outage]) -> Vec<Op> {
        // When each writer first had something to lose in a volume, or with a lock in all of them,
        // and when each node first locked or changed each file.
        let (mut exposed, mut leased) = (FxHashMap::default(), FxHashMap::default());
        for Operation { by, start, step, .. } in self.ops {
            if matches!(step.action, Action::Lock { .. }) {
                exposed.entry((by.writer, None)).or_insert(*start);
            } else if step.action.is_change() {
                exposed.entry((by.writer, Some(step.file.volume))).or_insert(*start);
            } else {
                continue;
            }
            let first = leased.entry((by.node, step.file.delivered())).or_insert(*start);
            *first = (*first).min(*start);
        }
        // For each debt, the end of the outage that it is from, and how many errors are left.
        let mut owed = FxHashMap::<Debt, (Nanos, u32)>::default();
        let mut in_order: Vec<Op> = (0..self.ops.len()).collect();
        in_order.sort_by_key(|&op| self.ops[op].end);
        let is_needless = |&op: &Op| {
            let Operation { by, start, step, outcome, .. } = &self.ops[op];
            let (file, is_sync) = (step.file.delivered(), step.action == Action::Sync);
            let begun = || outages.iter().filter(|it| it.start <= self.end(op));
            let is_here = |it: &&Outage| it.node.is_none_or(|node| node == by.node);
            let is_of_holder = |it: &&Outage| {
                let first = it.node.and_then(|node| leased.get(&(node, file)));
                first.is_some_and(|&first| first <= it.end)
            };
            let here = begun().filter(is_here).map(|it| it.end).max();
            let of_holder = begun().filter(is_of_holder).map(|it| it.end).max();
            let of_holder = of_holder.filter(|&end| is_sync && self.start(self.opened[op]) <= end);
            if of_holder.max(here).is_some_and(|end| *start <= end) {
                return false;
            }
            let fenced = here.filter(|&end| {
                let firsts = [None, Some(file.volume)].map(|it| exposed.get(&(by.writer, it)));
                firsts.into_iter().flatten().any(|&first| first <= end)
            });
            let changes = is_sync || step.action.is_change();
            let debts = [
                (Debt::Call(by.writer, file.volume), fenced),
                (Debt::Change(by.writer, file.volume), fenced.filter(|_| changes)),
                (Debt::Write(by.writer, file), fenced.filter(|_| changes)),
                (Debt::Lease(by.writer, file), of_holder),
                (Debt::Sync(by.node, file), here.filter(|_| is_sync)),
            ];
            let debts = debts.into_iter().filter_map(|(debt, since)| Some((debt, since?)));
            let was_open = here.is_some_and(|end| self.start(self.opened[op]) <= end);
            let mut pay = |(debt, since): (Debt, Nanos), most: u32| {
                let (from, left) = owed.entry(debt).or_insert((since, debt.errors()));
                if *from < since {
                    (*from, *left) = (since, debt.errors());
                }
                let was_owed = *left > 0;
                *left = left.saturating_sub(most);
                was_owed
            };
            match *outcome {
                Outcome::Failed(EIO) if was_open && (is_sync || fenced.is_some()) => false,
                Outcome::Failed(EIO) => !debts.into_iter().any(|debt| pay(debt, 1)),
                // An unlinked file is not kept for a node that is unreachable.
                Outcome::Failed(ESTALE) => !(was_open && matches!(file.place, Place::Message(..))),
                Outcome::Failed(_) => true,
                // A change that succeeds shows that no error was left for it.
                Outcome::Done if changes => {
                    debts.for_each(|debt| _ = pay(debt, u32::MAX));
                    false
                }
                _ => false,
            }
        };
        in_order.into_iter().filter(is_needless).collect()
    }
}
