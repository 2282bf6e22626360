//! Which [families](super::families) a caller is in. A suspect is in a family until it is shown not to be.
//!
//! Most callers are judged by their ancestors. A *stray* is a process whose true ancestors are not known: an orphan, one
//! whose [marks](emberfs_types::descent) cannot show that it is none, or the last in a line that is too long to follow.
//! It may descend from any head. So its line is in the family of **every lock that was held when it was born**.
//! A stray that is older than a lock has nothing to do with it, which spares a server and all its workers.

use std::ops::Bound;

use emberfs_types::{Instant, ProcessId, VolumeId};
use smallvec::SmallVec;

use super::families::{Family, Head};
use super::inspections::Question;
use super::processes::{ANCESTORS_MAX, Process};
use super::{Reliant, Serial, Table};

/// Beyond this many locks of one process in one volume, a call is [tied to them all](Tie::All), unless some are lost
/// or its line is older than they are.
pub(super) const LOCKS_MAX: usize = 64;

/// How a call is tied to a lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tie {
    Member,
    Lent,
    /// It is taken to rely on every lock in that lock's volume.
    All,
    /// It takes an inspection to tell.
    Unsettled(Question),
}

pub(super) type Ties<'a> = SmallVec<[(Serial, &'a Family, Tie); 4]>;

type Entry<'a> = (ProcessId, &'a Process);

/// A process that has ended undated may have been born at any time.
fn is_within(family: &Family, born: Instant, end: Instant) -> bool {
    born == Instant::NEVER || (family.taken.at..=end).contains(&born)
}

impl Table {
    pub(super) fn lenders(&self, call: &Reliant) -> impl Iterator<Item = ProcessId> {
        let ancestors = call.loan.map(|_| self.processes.lineage(call.process).skip(1));
        let below = ancestors.into_iter().flatten().take_while(|it| Some(it.0) != call.opener());
        below.map(|it| it.0).chain(call.opener())
    }

    /// The locks in some volumes that a call is tied to, apart from those for whose loss its caller has been fenced.
    pub(super) fn ties(&self, call: &Reliant, is_wanted: impl Fn(VolumeId) -> bool) -> Ties<'_> {
        let mut ties = Ties::new();
        let Some(own) = self.processes.get(call.process) else { return ties };
        let caller = (call.process, own);
        let (mut child, mut stray, mut unread) = (caller, None, None);
        for (depth, ancestor) in self.processes.lineage(call.process).enumerate() {
            let through = (depth > 0).then_some(child);
            self.add_ties(&mut ties, (own, through, ancestor), &is_wanted, |family| {
                self.tie_of_descendant(call, family, [caller, child, ancestor])
            });
            if ancestor.1.is_dropped_head {
                stray.get_or_insert(child);
            }
            // If it has ended undated, the next in the line stands for it.
            if ancestor.1.looks.born != Some(Instant::NEVER) {
                child = ancestor;
            }
            if ancestor.1.descent.is_none() {
                unread = Some(ancestor.0);
            } else if ancestor.1.is_stray() || depth == ANCESTORS_MAX {
                stray.get_or_insert(child);
            }
        }
        if stray.is_some() || unread.is_some() {
            self.add_ties_of_stray(&mut ties, caller, (stray, unread), &is_wanted);
        }
        for id in self.families.untraced.iter().filter(|it| !own.loss.is_fenced_for(**it)) {
            let family = &self.families.by_id[id];
            let may_be = |it| it == Instant::NEVER || it <= family.untraced_until;
            if is_wanted(family.file.volume) && own.looks.born.is_none_or(may_be) {
                ties.extend(self.tie_of_stray(family, caller, caller).map(|it| (*id, family, it)));
            }
        }
        for lender in self.lenders(call).filter_map(|it| Some((it, self.processes.get(it)?))) {
            let lent = |family: &Family| family.lost.is_none().then_some(Tie::Lent);
            self.add_ties(&mut ties, (own, None, lender), &is_wanted, lent);
        }
        ties
    }

    /// Judges the locks of which a process is a `head`. The others' volumes cost nothing, however many locks they have.
    /// `child` is the head's child in the caller's line, if descent is what ties them.
    fn add_ties<'a>(
        &'a self,
        ties: &mut Ties<'a>,
        (own, child, head): (&Process, Option<Entry<'_>>, Entry<'_>),
        is_wanted: &impl Fn(VolumeId) -> bool,
        judge: impl Fn(&Family) -> Option<Tie>,
    ) {
        let mut rest = &head.1.leads[..];
        while let Some(&(volume, first)) = rest.first() {
            let leads;
            (leads, rest) = rest.split_at(rest.partition_point(|it| it.0 == volume));
            if !is_wanted(volume) {
                continue;
            }
            if leads.len() > LOCKS_MAX && !self.families.has_lost(volume) {
                let entry = |id, tie| (id, &self.families.by_id[&id], tie);
                match child.map(|it| (it.0, it.1.looks.born)) {
                    // So many still make the call's tag name every file.
                    Some((child, None)) => {
                        let tie = Tie::Unsettled(Question::Birth(child));
                        ties.extend(leads[..=LOCKS_MAX].iter().map(|it| entry(it.1, tie)));
                    }
                    Some((_, Some(born))) if self.precedes_locks(born, head.0, volume) => {}
                    _ => ties.push(entry(first, Tie::All)),
                }
                continue;
            }
            for (_, id) in leads.iter().filter(|it| !own.loss.is_fenced_for(it.1)) {
                let family = &self.families.by_id[id];
                ties.extend(judge(family).map(|it| (*id, family, it)));
            }
        }
    }

    /// Whether a short look shows that a head has no lock in a volume that was taken by a time of birth.
    fn precedes_locks(&self, born: Instant, head: ProcessId, volume: VolumeId) -> bool {
        let older = self.families.by_volume[&volume].by_age.range(..=(born, Serial::LATEST));
        let is_others = |id| self.families.by_id[id].head(head).is_none();
        older.enumerate().all(|(count, (_, id))| count < LOCKS_MAX && is_others(id))
    }

    /// The tie of a caller to a lock of an ancestor, or of its own. `child` is the next in the line from that ancestor.
    fn tie_of_descendant(
        &self,
        call: &Reliant,
        family: &Family,
        [caller @ (_, own), child, ancestor]: [Entry<'_>; 3],
    ) -> Option<Tie> {
        let is_caller = ancestor.0 == call.process;
        if is_caller && family.is_held_by(call.process, call.arrived) {
            return Some(Tie::Member);
        }
        let head = family.head(ancestor.0).expect("it leads the family");
        if is_caller && let tie @ Some(_) = self.tie_of_late_leaver(family, head, own) {
            return tie;
        }
        // A head that has closed the file may have got it from a parent that is not known to be one.
        let parent = ancestor.1.parent.and_then(|it| family.head(it));
        let stands_for_parent = parent.is_none() && !head.is_opener;
        if is_caller && (head.is_done || !stands_for_parent) {
            return None;
        }
        if !is_caller
            && stands_for_parent
            && family.is_recalled
            && let tie @ Some(_) = self.tie_of_stray(family, caller, ancestor)
        {
            return tie;
        }
        let is_untold = |born| {
            is_within(family, born, head.told)
                || child.1.looks.is_just_before(head.told, head.ranks.told)
        };
        match (own.looks.born, child.1.looks.born) {
            _ if family.taken.at == Instant::NEVER => None,
            (None, _) => Some(Tie::Unsettled(Question::Birth(call.process))),
            (Some(born), _) if !self.is_in_part(family, head, own) || born <= head.spared => None,
            (_, None) => Some(Tie::Unsettled(Question::Birth(child.0))),
            (_, Some(born)) if !is_untold(born) => None,
            _ => Some(self.tie_through(family, head)),
        }
    }

    /// Whether a process was born while a head had the lock.
    fn is_in_part(&self, family: &Family, head: &Head, own: &Process) -> bool {
        let last_birth = family.last_birth(head, !self.processes.is_watched(head.process));
        own.looks.born.is_some_and(|born| is_within(family, born, last_birth))
            || own.looks.is_just_before(head.until, head.ranks.until)
    }

    /// The tie of a head that may have had the lock when it passed on. If it may be the child that a told head has
    /// started since, its ancestors decide.
    fn tie_of_late_leaver(&self, family: &Family, head: &Head, own: &Process) -> Option<Tie> {
        self.may_have_left_late(family, head).then_some(())?;
        let Some(born) = own.looks.born else {
            return Some(Tie::Unsettled(Question::Birth(head.process)));
        };
        let mut above = self.processes.lineage(head.process).filter_map(|it| family.head(it.0));
        let may_be_later = born > family.taken.at && above.any(|it| it.told < Instant::NEVER);
        (born > head.spared && !may_be_later).then(|| self.tie_through(family, head))
    }

    fn tie_through(&self, family: &Family, head: &Head) -> Tie {
        let witness = family.witness_for(head, &self.processes);
        witness.map_or(Tie::Member, |taker| Tie::Unsettled(Question::Descriptors(taker)))
    }

    /// Judges the locks that are older than the nearest `stray` in a caller's line. Any lock may be that of an
    /// ancestor above one whose parent is `unread`, which an inspection reads again.
    fn add_ties_of_stray<'a>(
        &'a self,
        ties: &mut Ties<'a>,
        caller: Entry<'_>,
        (stray, unread): (Option<Entry<'_>>, Option<ProcessId>),
        is_wanted: &impl Fn(VolumeId) -> bool,
    ) {
        let born = stray.and_then(|it| it.1.looks.born).filter(|_| unread.is_none());
        let newest = born.map_or(Instant::NEVER, |it| it.min(Instant(Instant::NEVER.0 - 1)));
        let end = (newest, if born.is_some() { Serial::LATEST } else { Serial(0) });
        for (_, locks) in self.families.by_volume.iter().filter(|it| is_wanted(*it.0)) {
            let older = locks.by_age.range((Bound::Unbounded, Bound::Excluded(end)));
            let older = older.filter(|it| !caller.1.loss.is_fenced_for(it.1));
            let older = older.map(|(_, id)| (*id, &self.families.by_id[id]));
            let Some(stray) = stray.filter(|_| born.is_some()) else {
                let asked = unread.or(stray.map(|it| it.0)).expect("there is one or the other");
                let tie = Tie::Unsettled(Question::Birth(asked));
                // A lost lock must be among them, or the call would not wait.
                let lost =
                    older.clone().take_while(|_| locks.lost > 0).find(|it| it.1.lost.is_some());
                ties.extend(older.take(LOCKS_MAX + 1).chain(lost).map(|(id, it)| (id, it, tie)));
                continue;
            };
            if let Some((id, family)) = older.clone().nth(LOCKS_MAX).filter(|_| locks.lost == 0) {
                ties.push((id, family, Tie::All));
            } else {
                let judge = |(id, it)| Some((id, it, self.tie_of_stray(it, caller, stray)?));
                ties.extend(older.filter_map(judge));
            }
        }
    }

    /// Whether a caller's line can have begun under a lock, if nothing is known of it above a `stray`.
    fn tie_of_stray(&self, family: &Family, caller: Entry<'_>, stray: Entry<'_>) -> Option<Tie> {
        // These are older than the lock, even if they date from the same tick.
        if family.taker == Some(stray.0) || family.head(stray.0).is_some_and(|it| it.is_opener) {
            return None;
        }
        let born = match (stray.1.looks.born, caller.1.looks.born) {
            (None, _) => return Some(Tie::Unsettled(Question::Birth(stray.0))),
            (Some(born), _) if born < family.taken.at => return None,
            (_, None) => return Some(Tie::Unsettled(Question::Birth(caller.0))),
            (_, Some(born)) => born,
        };
        let was_held = family.shared.is_some()
            || born <= family.open_until
            || family.heads.iter().any(|it| self.is_in_part(family, it, caller.1));
        (was_held && born > family.spared).then_some(Tie::Member)
    }
}
