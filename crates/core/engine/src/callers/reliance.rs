//! Which locks a call relies on, and what follows for the call.
//!
//! A call relies on the locks of its caller's [families](super::families). A write through a descriptor that another
//! process has opened also relies on the locks of its *lenders*: the opener, and the writer's ancestors below that.
//!
//! While such a lock's session may have expired, calls on other volumes wait. Once the lock is lost, the caller
//! is fenced. A call that has been sent already is stopped by its [`Guard`]. Where it takes an
//! [inspection](super::inspections) to tell, the call is *suspected* of relying on the lock. It then either waits for
//! that inspection, or is guarded as if it did.

use std::collections::VecDeque;

use crossbeam_utils::sync::ShardedLockReadGuard;
use emberfs_types::{Caller, Handle, Instant, ProcessId, VolumeId};
use smallvec::SmallVec;

use super::families::Family;
use super::inspections::Question;
use super::ties::{LOCKS_MAX, Tie};
use super::{Callers, Serial, Table};
use crate::Output;
use crate::tags::LockedFiles;

/// What decides which locks a call relies on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reliant {
    pub process: ProcessId,
    pub user: u32,
    pub volume: VolumeId,
    pub is_change: bool,
    pub loan: Option<Loan>,
    /// The node's [serial](Callers::serial) when the call arrived. It cannot rely on a later lock of another process.
    pub arrived: Serial,
}

/// A descriptor that a process writes through, and has not opened.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Loan {
    pub handle: Handle,
    pub opener: Option<ProcessId>,
}

impl Reliant {
    /// A read that has only just arrived.
    pub const fn reader(&Caller { process, uid: user, .. }: &Caller, volume: VolumeId) -> Self {
        Self { process, user, volume, is_change: false, loan: None, arrived: Serial::LATEST }
    }

    pub(super) fn opener(&self) -> Option<ProcessId> {
        self.loan?.opener
    }
}

/// What the locks that a call relies on mean for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Clear,
    /// Its caller descends from a head of a lock that is in doubt, and must first be dated.
    Undated,
    /// Its caller or an ancestor may have the open file of such a lock, and must first be inspected.
    Uninspected,
    /// It relies on a lock in another volume, which may have passed on since this time.
    Unsure(Instant),
}

/// The sessions whose locks a call to another volume may rely on.
#[derive(Clone, Debug)]
pub(crate) struct Guard {
    pub(super) call: Reliant,
    /// The caller, its lenders and the heads of its families.
    holders: SmallVec<[ProcessId; 4]>,
    /// A later loss of theirs ends the guard for good.
    since: Serial,
    /// Each session's volume and serial.
    pub(super) sessions: SmallVec<[(VolumeId, Serial); 2]>,
    /// An inspection may show that it needs fewer of those.
    pub is_suspected: bool,
}

/// What stands in a call's way.
#[derive(Default)]
struct Doubts {
    unsure_since: Option<Instant>,
    /// The lost locks for which its caller has yet to be fenced.
    lost: Vec<Serial>,
    questions: Vec<Question>,
}

impl Table {
    /// When the session of a volume other than the call's may have expired, if it may have.
    fn lapse(&self, call: &Reliant, volume: VolumeId, now: Instant) -> Option<Instant> {
        Some(self.sessions.get(volume).1).filter(|&until| volume != call.volume && now >= until)
    }

    fn doubts(&self, call: &Reliant, now: Instant) -> Option<Doubts> {
        let is_doubted = |it| self.families.has_lost(it) || self.lapse(call, it, now).is_some();
        let (mut doubts, ties) = (Doubts::default(), self.ties(call, is_doubted));
        for &(id, family, tie) in &ties {
            match (tie, family.lost, self.lapse(call, family.file.volume, now)) {
                (_, None, None) => {}
                (Tie::Unsettled(question), ..) => doubts.questions.push(question),
                (_, Some(_), _) => doubts.lost.push(id),
                (_, None, since) => doubts.unsure_since = doubts.unsure_since.or(since),
            }
        }
        for (&volume, locks) in &self.families.shared {
            let lapse = self.lapse(call, volume, now);
            if doubts.questions.is_empty() && (locks.lost > 0 || lapse.is_some()) {
                let suspicions = self.suspicions(call, &ties, volume, lapse);
                let mut pressing = suspicions.filter(|it| it.0.lost.is_some() || lapse.is_some());
                doubts.questions.extend(pressing.next().into_iter().flat_map(|it| it.1));
            }
        }
        Some(doubts)
            .filter(|it| it.unsure_since.is_some() || it.lost.len() + it.questions.len() > 0)
    }

    /// The files of a volume whose locks a call may rely on.
    pub(super) fn locked_files(&self, call: &Reliant, volume: VolumeId) -> LockedFiles {
        let ties = self.ties(call, |it| it == volume);
        let suspected = self.suspicions(call, &ties, volume, None).map(|it| it.0);
        let all = ties.iter().map(|it| it.1).chain(suspected).chain(self.left_open_by(call));
        let files = all.filter(|it| it.file.volume == volume).map(|it| it.file.inode);
        let files: SmallVec<[_; 8]> = files.take(LOCKS_MAX + 1).collect();
        if files.len() > LOCKS_MAX || ties.iter().any(|it| it.2 == Tie::All) {
            return LockedFiles::All;
        }
        LockedFiles::of(files)
    }

    /// The locks that a caller may have shared, if it has ended before it could be inspected.
    fn left_open_by(&self, call: &Reliant) -> impl Iterator<Item = &Family> {
        let is_late = self.processes.get(call.process).is_some_and(|it| it.looks.was_too_late);
        let all = is_late.then_some(&self.families.shared).into_iter().flatten();
        all.flat_map(|it| &it.1.ids).map(|id| &self.families.by_id[id])
    }

    fn has_lost(&self, guard: &Guard) -> bool {
        guard.holders.iter().any(|&it| self.has_lost_since(it, guard.since))
    }

    pub(super) fn held_until(&self, guard: &Guard) -> Instant {
        let until = |&(volume, session): &(VolumeId, Serial)| match self.sessions.get(volume) {
            (current, until) if current == session => until,
            _ => Instant::default(),
        };
        let until = guard.sessions.iter().map(until).min().unwrap_or(Instant::NEVER);
        if self.has_lost(guard) { Instant::default() } else { until }
    }
}

impl Callers {
    /// The table, with the records that bear on a call. While the node has no lock, ancestors do not matter.
    pub(super) fn read_for(&self, call: &Reliant) -> ShardedLockReadGuard<'_, Table> {
        let table = self.read();
        if (table.families.by_id.is_empty() && call.loan.is_none())
            || table.processes.has_caller(call.process, call.opener())
        {
            return table;
        }
        drop(table);
        self.write().processes.add_caller(call.process, call.opener(), self.host());
        self.read()
    }

    fn doubts(&self, call: &Reliant, now: Instant) -> Option<Doubts> {
        let table = self.read_for(call);
        (!table.families.by_id.is_empty()).then(|| table.doubts(call, now))?
    }

    /// Whether a call relies, or may rely, on a lock that has or may have passed on, and is not yet fenced for that.
    pub fn is_in_doubt(&self, call: &Reliant, now: Instant) -> bool {
        self.doubts(call, now).is_some()
    }

    /// What a call must wait for. This `asks` for any inspection that it needs, and makes a [loser](super::losers)
    /// of a caller that turns out to be in the family of a lost lock.
    pub fn standing(&self, call: &Reliant, now: Instant, asks: &mut VecDeque<Output>) -> Standing {
        let Some(Doubts { unsure_since, lost, questions }) = self.doubts(call, now) else {
            return Standing::Clear;
        };
        for id in lost {
            let mut table = self.write();
            table.processes.watch(call.process, self.host());
            table.fence_member(call.process, id, (self.newest(), None));
        }
        let standing = match (unsure_since, questions.first()) {
            (Some(since), _) => return Standing::Unsure(since),
            (None, None) => return Standing::Clear,
            (None, Some(Question::Birth(_))) => Standing::Undated,
            (None, Some(Question::Descriptors(_))) => Standing::Uninspected,
        };
        self.write().ask(call.process, questions, now, asks);
        standing
    }

    /// The guard of a call that is about to be sent, if it needs one.
    pub fn guard(&self, call: &Reliant) -> Option<Guard> {
        let table = self.read_for(call);
        let has_lost = call.is_change && table.awaits_fence(call);
        (has_lost || !table.families.by_id.is_empty()).then_some(())?;
        let ties = table.ties(call, |it| it != call.volume);
        let mut sessions = SmallVec::<[(VolumeId, Serial); 2]>::new();
        // Another shard may have lost a lock since the call's standing was clear. No session then stands for it.
        let mut add = |Family { file, lost, .. }: &Family| {
            let session = lost.unwrap_or_else(|| table.sessions.get(file.volume).0);
            let is_new = file.volume != call.volume && !sessions.contains(&(file.volume, session));
            sessions.extend(is_new.then_some((file.volume, session)));
            is_new
        };
        let is_unsettled = |it: &&(_, _, Tie)| matches!(it.2, Tie::Unsettled(_));
        let certain = || ties.iter().filter(|it| !is_unsettled(it));
        let late = table.left_open_by(call).filter(|it| it.lost.is_none());
        certain().map(|it| it.1).chain(late).for_each(|it| _ = add(it));
        let mut is_suspected = ties.iter().filter(is_unsettled).filter(|it| add(it.1)).count() > 0;
        for (&volume, locks) in table.families.shared.iter().filter(|it| *it.0 != call.volume) {
            let enough = if locks.lost > 0 { usize::MAX } else { 1 };
            for (family, _) in table.suspicions(call, &ties, volume, None).take(enough) {
                is_suspected |= add(family);
            }
        }
        (has_lost || !sessions.is_empty()).then(|| {
            let heads = certain().filter_map(|it| it.1.taker);
            let holders = heads.chain(table.lenders(call)).chain([call.process]).collect();
            let since = if has_lost { Serial::default() } else { self.serial() };
            Guard { call: *call, holders, since, sessions, is_suspected }
        })
    }

    /// Asks for the inspections that could clear a suspected call.
    pub fn inspect_for(&self, guard: &Guard, now: Instant, asks: &mut VecDeque<Output>) {
        let (call, table) = (&guard.call, &mut *self.write());
        for &(volume, _) in &guard.sessions {
            let ties = table.ties(call, |it| it == volume);
            let unsettled = ties.iter().filter_map(|it| match it.2 {
                Tie::Unsettled(question) => Some(question),
                _ => None,
            });
            let unchecked = table.suspicions(call, &ties, volume, None).take(1).flat_map(|it| it.1);
            let questions: Vec<_> = unsettled.chain(unchecked).collect();
            drop(ties);
            let asked = table.ask(call.process, questions, now, asks);
            table.families.shared.entry(volume).and_modify(|it| it.inspections += asked.min(1));
        }
    }

    /// Until when the guard's locks are sure to be held, by this node's clock.
    pub fn held_until(&self, guard: &Guard) -> Instant {
        self.read().held_until(guard)
    }

    /// Whether a holder of the guard's locks has lost one since the guard was made.
    pub fn has_lost(&self, guard: &Guard) -> bool {
        self.read().has_lost(guard)
    }
}
