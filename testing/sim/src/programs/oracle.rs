//! Judges the programs' changes and errors, from their own system calls alone.
//!
//! A *tenure* is one grant of a lock. Its *family* is its holders, which are its taker and whoever has the
//! descriptor of a shared lock, and those born of a member while it lasted. It has *passed on* once another
//! program has asked for the lock later, and got it. It is *lost* if that came before its release.
//!
//! - No member's change lands after the lock has passed on, if the lock is lost or the change had returned
//!   before the release. A member that has had `EIO` for a change may carry on, but only with new descriptors.
//! - Outside an outage of its node, a process gets `EIO` only if it, or a user of its descriptor, has had
//!   something to lose in an outage. A line that goes back to a *stray* may have had any lock that is older than that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use emberfs_history::Outage;
use emberfs_types::{Handle, NodeId, ProcessId};

use super::acts::{Act, Target, Use};
use super::table::{ProcessTable, TICK};
use crate::Coverage;
use crate::event_queue::Time;

/// How long after it has returned a change or an unlock may still be uncommitted, while all is well.
const UNSETTLED: Duration = Duration::from_secs(1);

/// A lock that a change relied on.
#[derive(Clone, Copy)]
struct Reliance {
    tie: Tie,
    /// That of the tie, as it was at the time.
    holder: Holder,
}

struct Tenure {
    lock: Target,
    node: NodeId,
    taker: ProcessId,
    /// The description that has the lock, if that is shared.
    description: Option<Handle>,
    /// Who opened that.
    opener: Option<ProcessId>,
    asked: Time,
    /// When the grant returned. Without one, nobody knows whether the lock was granted.
    granted: Option<Time>,
    /// The taker's node knew of no loss until then.
    held_until: Time,
    released: Option<Time>,
    holders: BTreeMap<ProcessId, Holder>,
}

#[derive(Clone, Copy, Debug)]
struct Holder {
    /// When it closed or unlocked the file.
    left: Option<Time>,
}

/// What makes a process a member of a family.
#[derive(Clone, Copy)]
struct Tie {
    tenure: usize,
    holder: ProcessId,
    /// It has had `EIO` for a change since.
    is_told: bool,
}

/// A system call that has ended.
#[derive(Clone, Debug)]
pub struct Deed {
    pub node: NodeId,
    pub process: ProcessId,
    pub act: Act,
    pub handle: Option<Handle>,
    pub during: Range<Time>,
    pub has_failed: bool,
}

struct Change {
    deed: Deed,
    /// The node has said that it was made.
    is_acknowledged: bool,
    reliances: Vec<Reliance>,
}

#[derive(Default)]
pub struct Oracle {
    tenures: Vec<Tenure>,
    ties: BTreeMap<ProcessId, Vec<Tie>>,
    /// By the number in their records.
    changes: BTreeMap<u64, Change>,
    deeds: Vec<Deed>,
    /// Each child's true parent, and its time of birth.
    births: BTreeMap<ProcessId, (ProcessId, Time)>,
    /// Where and when each process was started, by init or by a fork.
    starts: BTreeMap<ProcessId, (NodeId, Time)>,
    pub orphans: BTreeSet<ProcessId>,
    /// The strays by their marks, some of which are no orphans.
    doubted: BTreeSet<ProcessId>,
    /// The nodes on which every process is a stray, since a mark has failed.
    untraced: BTreeSet<NodeId>,
    /// When each process last had `EIO` for a change.
    told: BTreeMap<ProcessId, Time>,
    /// The numbers of the records in each log at the end.
    pub logs: BTreeMap<Target, Vec<u64>>,
}

impl Oracle {
    /// The tenures that have not been released, and that `is_it` picks.
    fn current(&self, is_it: impl Fn(&Tenure) -> bool) -> Vec<usize> {
        let all = self.tenures.iter().enumerate();
        all.filter(|(_, it)| it.released.is_none() && is_it(it)).map(|it| it.0).collect()
    }

    fn of_owner(&self, process: ProcessId, lock: Target, handle: Option<Handle>) -> Vec<usize> {
        self.current(|it| {
            it.lock == lock
                && it.description.map_or(it.taker == process, |shared| handle == Some(shared))
        })
    }

    /// Whether a process has a lock through this descriptor, or may have.
    pub fn holds(&self, process: ProcessId, lock: Target, handle: Option<Handle>) -> bool {
        !self.of_owner(process, lock, handle).is_empty()
    }

    /// The locks that were last granted on each node, and have not been released there.
    pub fn held(&self) -> impl Iterator<Item = (NodeId, Target)> {
        let granted = self.tenures.iter().filter(|it| it.granted.is_some());
        let last: BTreeMap<_, _> = granted.map(|it| (it.lock, it)).collect();
        last.into_values().filter(|it| it.released.is_none()).map(|it| (it.node, it.lock))
    }

    /// Notes a request for a lock that was granted, or has failed with `EIO`.
    pub fn locked(&mut self, deed: &Deed, lock: Target, table: &ProcessTable) {
        let (taker, tenure) = (deed.process, self.tenures.len());
        let description = deed.handle.filter(|_| lock.purpose.is_shared());
        self.tenures.push(Tenure {
            lock,
            node: deed.node,
            taker,
            description,
            opener: description.map(|it| table.descriptions[&it].opener),
            asked: deed.during.start,
            granted: (!deed.has_failed).then_some(deed.during.end),
            held_until: deed.during.start,
            released: None,
            holders: BTreeMap::new(),
        });
        let sharers = description.into_iter().flat_map(|handle| table.sharers(handle));
        sharers.chain([taker]).for_each(|holder| self.add_holder(tenure, holder));
    }

    fn add_holder(&mut self, tenure: usize, holder: ProcessId) {
        let Tenure { holders, taker, asked, released, .. } = &mut self.tenures[tenure];
        holders.insert(holder, Holder { left: None });
        let ties = self.ties.entry(holder).or_default();
        if released.is_none() && !ties.iter().any(|it| (it.tenure, it.holder) == (tenure, holder)) {
            // A process gets one error for each lost lock. It may have had that before it came by the descriptor.
            let is_told = *taker != holder && self.told.get(&holder) > Some(asked);
            ties.push(Tie { tenure, holder, is_told });
        }
    }

    /// Notes that a process has come by a descriptor, at its birth or over a socket.
    pub fn shares(&mut self, holder: ProcessId, handle: Handle) {
        for tenure in 0..self.tenures.len() {
            if self.tenures[tenure].description == Some(handle) {
                self.add_holder(tenure, holder);
            }
        }
    }

    pub fn started(&mut self, process: ProcessId, node: NodeId, now: Time) {
        self.starts.insert(process, (node, now));
    }

    /// Notes where a machine's marks have been of no use.
    pub fn note_marks(&mut self, node: NodeId, table: &ProcessTable) {
        self.doubted.extend(&table.doubted);
        self.untraced.extend(table.has_failed_to_mark.then_some(node));
    }

    pub fn forked(&mut self, parent: ProcessId, child: ProcessId, table: &ProcessTable, now: Time) {
        self.started(child, self.starts[&parent].0, now);
        self.births.insert(child, (parent, now));
        let mut ties = self.ties.get(&parent).cloned().unwrap_or_default();
        ties.retain(|tie| {
            let Tenure { lock, released, holders, asked, .. } = &self.tenures[tie.tenure];
            // A lost lock file is gone, so its holder may well never remove it.
            let has_ended_unseen =
                lock.purpose == Use::LockFile && self.told.get(&tie.holder) > Some(asked);
            released.or(holders[&tie.holder].left).is_none() && !tie.is_told && !has_ended_unseen
        });
        self.ties.insert(child, ties);
        table.tasks[&child].descriptors.iter().for_each(|&handle| self.shares(child, handle));
    }

    /// Notes that a process begins to give up a lock.
    pub fn unlocks(&mut self, process: ProcessId, lock: Target, handle: Option<Handle>, now: Time) {
        for tenure in self.of_owner(process, lock, handle) {
            self.tenures[tenure].released = Some(now);
            self.tenures[tenure].holders.entry(process).and_modify(|it| it.left = Some(now));
            self.ties.entry(process).or_default().retain(|it| it.tenure != tenure);
        }
        // It also knows that it has no earlier lock of that description, which another may have given up for it.
        for tenure in
            self.tenures.iter_mut().filter(|it| handle.is_some() && it.description == handle)
        {
            tenure.holders.entry(process).and_modify(|it| it.left = it.left.or(Some(now)));
        }
    }

    /// Notes that a process has let go of a descriptor, which `table` no longer shows.
    pub fn closes(&mut self, process: ProcessId, handle: Handle, table: &ProcessTable, now: Time) {
        let lock = table.descriptions[&handle].target;
        let is_ended =
            |it: &&mut Tenure| it.lock == lock && it.description.is_none_or(|it| it == handle);
        for tenure in self.tenures.iter_mut().filter(is_ended) {
            tenure.holders.entry(process).and_modify(|it| it.left = it.left.or(Some(now)));
        }
        let is_last = table.sharers(handle).next().is_none() && !table.is_in_a_socket(handle);
        for tenure in self.of_owner(process, lock, Some(handle)) {
            self.tenures[tenure].released = (is_last || !lock.purpose.is_shared()).then_some(now);
        }
    }

    /// Notes that nothing has gone wrong in a period, so that no lock which was taken in it is lost yet.
    pub fn all_was_well(&mut self, during: Range<Time>) {
        let taken = self.tenures.iter_mut().filter(|it| during.contains(&it.asked));
        taken.for_each(|it| it.held_until = during.end);
    }

    /// Notes that all the processes of a machine have ended at once.
    pub fn crashed(&mut self, node: NodeId, now: Time) {
        for tenure in self.current(|it| it.node == node) {
            self.tenures[tenure].released = Some(now);
        }
    }

    /// Notes a change that has ended. Call this before [`Self::done`], whose error may excuse later ones.
    pub fn changed(&mut self, number: u64, deed: &Deed, is_logged: bool, table: &ProcessTable) {
        let through = deed.handle.map(|it| table.descriptions[&it]);
        let is_acknowledged = !deed.has_failed && !is_logged;
        let mut reliances = Vec::new();
        for &tie in self.ties.get(&deed.process).into_iter().flatten() {
            let tenure = &mut self.tenures[tie.tenure];
            let holder = tenure.holders[&tie.holder];
            let old_file = through.filter(|it| it.opened <= tenure.held_until);
            // A holder that has closed the lock's descriptor knows that it has no lock.
            if (tie.holder == deed.process && holder.left.is_some())
                || (tie.is_told && old_file.is_none())
                || tenure.granted > Some(deed.during.start)
            {
                continue;
            }
            if is_acknowledged && !tie.is_told && tenure.taker == deed.process {
                tenure.held_until = deed.during.start;
            }
            reliances.push(Reliance { tie, holder });
        }
        self.changes.insert(number, Change { deed: deed.clone(), is_acknowledged, reliances });
    }

    /// Notes any system call that has ended.
    pub fn done(&mut self, deed: Deed) {
        // A program may ignore the error of a lookup or a `close`.
        if deed.has_failed && !matches!(deed.act, Act::Open(_) | Act::Close(_) | Act::Exit) {
            self.ties.entry(deed.process).or_default().iter_mut().for_each(|it| it.is_told = true);
            self.told.insert(deed.process, deed.during.end);
        }
        self.deeds.push(deed);
    }

    /// By when a tenure had certainly passed on.
    fn passed_on(&self, tenure: &Tenure) -> Option<Time> {
        let granted = tenure.granted?;
        let later = self.tenures.iter().filter(|it| it.lock == tenure.lock && it.asked > granted);
        later.filter_map(|it| it.granted).min()
    }

    /// For each change that has landed, a time before which it had not.
    fn landings(&self) -> BTreeMap<u64, Time> {
        let acknowledged = self.changes.iter().filter(|it| it.1.is_acknowledged);
        let mut landings: BTreeMap<_, _> =
            acknowledged.map(|(&number, it)| (number, it.deed.during.start)).collect();
        for records in self.logs.values() {
            let mut latest = Time::ZERO;
            // The writer of an unknown record was in the middle of it when its machine crashed.
            for (&number, change) in records.iter().filter_map(|it| self.changes.get_key_value(it))
            {
                latest = latest.max(change.deed.during.start);
                landings.insert(number, latest);
            }
        }
        landings
    }

    /// Gives an account of the first change that has landed too late.
    pub fn late_change(&self, coverage: &mut Coverage) -> Option<String> {
        let passed: Vec<_> = self.tenures.iter().map(|it| self.passed_on(it)).collect();
        let is_lost = |at: usize| passed[at].is_some_and(|it| self.tenures[at].released > Some(it));
        coverage.lost_locks += (0..passed.len()).filter(|&at| is_lost(at)).count() as u64;
        let landings = self.landings();
        for (number, Change { deed, reliances, .. }) in &self.changes {
            let mut is_stopped = false;
            for &Reliance { tie, holder } in reliances {
                let Some(passed) = passed[tie.tenure] else { continue };
                let Tenure { lock, taker, asked, released, .. } = self.tenures[tie.tenure];
                let is_bound = is_lost(tie.tenure)
                    || (holder.left.is_none() && Some(deed.during.end) < released);
                if is_bound && landings.get(number).is_some_and(|&landed| landed > passed) {
                    return Some(format!(
                        "record {number}, {deed:?}. {taker:?} asked for {lock:?} at {asked:?}. That had passed \
                         on by {passed:?}, and was released at {released:?}. The holder is {:?}, {holder:?}",
                        tie.holder
                    ));
                }
                is_stopped |= is_bound && deed.during.start > passed;
            }
            coverage.stopped_changes += u64::from(is_stopped);
        }
        None
    }

    /// Each ancestor of a process, and when the line from it can seem to have begun. An orphan on the way
    /// can pass for that ancestor's own child.
    fn lines_of_descent(&self, process: ProcessId) -> impl Iterator<Item = (ProcessId, Time)> {
        let (mut child, mut orphan_born) = (process, Time::ZERO);
        std::iter::from_fn(move || {
            let &(parent, born) = self.births.get(&child)?;
            if self.orphans.contains(&child) {
                orphan_born = orphan_born.max(born);
            }
            child = parent;
            Some((parent, born.max(orphan_born)))
        })
    }

    /// Whether a process's line goes back to one that is younger than a lock, and that a node cannot trace further.
    fn may_be_stray_of(&self, process: ProcessId, tenure: &Tenure) -> bool {
        let line = std::iter::successors(Some(process), |it| Some(self.births.get(it)?.0));
        let is_younger = |it: &ProcessId| {
            let (node, born) = self.starts[it];
            node == tenure.node && tenure.asked <= born + TICK
        };
        line.take_while(is_younger).any(|it| {
            self.orphans.contains(&it)
                || self.doubted.contains(&it)
                || self.untraced.contains(&tenure.node)
                // After a restart, its parent or the opener may have closed the lock's file unseen.
                || (tenure.holders.contains_key(&it) && it != tenure.taker)
                || self.births.get(&it).is_some_and(|it| Some(it.0) == tenure.opener && it.0 != tenure.taker)
        })
    }

    /// The first call that has failed although its process had nothing to lose in any outage.
    pub fn needless_error(&self, outages: &[Outage], coverage: &mut Coverage) -> Option<&Deed> {
        let meets_outage = |node: NodeId, start: Time, end: Time| {
            let [start, end] = [start, end].map(|it| it.as_nanos() as u64);
            let here = outages.iter().filter(|it| it.node.is_none_or(|other| other == node.0));
            here.into_iter().any(|it| it.start <= end && start <= it.end)
        };
        let may_be_lost = |it: &&Tenure| {
            meets_outage(it.node, it.asked, it.released.expect("all have exited") + UNSETTLED)
        };
        let mut exposed = BTreeSet::new();
        for tenure in self.tenures.iter().filter(may_be_lost) {
            // A node cannot know when a descriptor arrived, and may not hear of a close in an outage.
            let is_born_under = |(holder, child_born): (ProcessId, Time), born: Time| {
                tenure.holders.get(&holder).is_some_and(|it| {
                    let left = it.left.filter(|&it| !meets_outage(tenure.node, it, it + UNSETTLED));
                    tenure.asked <= child_born + TICK
                        && left.is_none_or(|it| born <= it + UNSETTLED)
                })
            };
            let kin = self.births.iter().filter(|&(&process, &(_, born))| {
                self.lines_of_descent(process).any(|line| is_born_under(line, born))
            });
            exposed.extend(self.starts.keys().filter(|&&it| self.may_be_stray_of(it, tenure)));
            exposed.extend(kin.map(|it| *it.0).chain(tenure.holders.keys().copied()));
        }
        let is_in_outage = |it: &Deed| meets_outage(it.node, it.during.start, it.during.end);
        exposed.extend(self.deeds.iter().filter_map(|it| {
            let may_change = !matches!(it.act, Act::Close(_) | Act::Exit);
            (may_change && meets_outage(it.node, it.during.start, it.during.end + UNSETTLED))
                .then_some(it.process)
        }));
        // An error through a descriptor can fence its other users in turn.
        let mut suspect = BTreeSet::new();
        for deed in &self.deeds {
            let is_suspect = deed.handle.is_some_and(|it| suspect.contains(&it));
            if exposed.contains(&deed.process) {
                suspect.extend(deed.handle);
            } else if is_suspect {
                exposed.extend(deed.has_failed.then_some(deed.process));
            } else if !is_in_outage(deed) && !matches!(deed.act, Act::Sync(_)) {
                if deed.has_failed {
                    return Some(deed);
                }
                coverage.strangers_calls +=
                    u64::from(meets_outage(deed.node, Time::ZERO, deed.during.end));
            }
        }
        None
    }
}
