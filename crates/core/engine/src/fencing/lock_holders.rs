//! Who relies on locks in which volumes, across all of a node's shards.
//!
//! A lock in one volume can guard files in another. So while the session that holds a process's lock
//! may have expired, that process's calls on other volumes wait. Once the lock is lost, the process is
//! fenced in every volume. A change that has been sent already is stopped by its [`Guard`].
//!
//! A lock of an open file is also that of whoever has inherited the file. Nobody is inspected for that
//! until such a lock is lost, or its session may have expired. The exception is a call that would
//! otherwise need a [tag](crate::tags). A descriptor can also arrive over a socket at any time. So
//! an inspection clears only the changes that had arrived before it began.

mod guards;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};
use emberfs_types::{
    FileId, Handle, InodeId, Instant, LockOwner, NodeId, ProcessId, ShardId, VolumeId,
};
use smallvec::SmallVec;

use super::{Inspection, Loan, LostChange, LostLock, Summary};
use crate::message::{Probe, WaitId};
use guards::Tags;
pub(crate) use guards::{Guard, TagRequests};

/// A route takes a probe at its next renewal. One that is dropped is sent again.
const PROBE_LIFE: Duration = Duration::from_secs(1);
const PROBES_MAX: usize = 4096;

/// After this many inspections of one process, a tag is worth its commit.
const INSPECTIONS_MAX: u32 = 8;

/// Clones share the table.
#[derive(Clone, Default)]
pub(crate) struct LockHolders {
    /// Every call and every turn reads it, so readers on different threads must share no cache line.
    table: Arc<ShardedLock<Table>>,
    /// The greatest handle of any shard.
    newest: Arc<AtomicU64>,
}

#[derive(Default)]
struct Table {
    /// The last number that was given to a session, a shareable lock or a loss.
    serial: u64,
    /// The file of each lock that each process has in each volume, and the directory of each lock file.
    held: BTreeMap<(ProcessId, VolumeId), SmallVec<[InodeId; 4]>>,
    /// The entries of `held` that stay after their process's exit, until every shard has taken its last calls.
    of_exited: Vec<(ProcessId, FileId)>,
    /// The number of each volume's session, and until when it is sure to last.
    sessions: BTreeMap<VolumeId, (u64, Instant)>,
    tags: BTreeMap<VolumeId, Tags>,
    /// Under `confirm_within`: until when this node relies on being each volume's primary.
    trusted: BTreeMap<VolumeId, Instant>,
    /// The locks that other processes than their takers may share.
    shareable: BTreeMap<VolumeId, Shareables>,
    inspected: BTreeMap<(ProcessId, VolumeId), Inspected>,
    losers: BTreeMap<ProcessId, Loser>,
    /// For those that have exited: the newest handle at the loss, and a bit for each shard that has yet to fence theirs.
    exited_losers: BTreeMap<ProcessId, (Handle, u32)>,
    /// Asks the kernel for a process's ancestors.
    ancestors_of: Option<fn(ProcessId) -> Vec<ProcessId>>,
    /// The processes whose fences an earlier daemon may have had no room for.
    suspects: Summary,
    /// Asks the kernel when a process started, and lists those that it has shown to be later than that.
    start_of: Option<fn(ProcessId) -> Option<Instant>>,
    unsuspected: BTreeSet<ProcessId>,
    last_lost_change: LostChange,
    /// Each shard's, so that giving one needs the table only for reading.
    permits: [CachePadded<Mutex<Permits>>; ShardId::COUNT],
    /// The searches for deadlocks that have reached each owner, and when.
    probes: BTreeMap<(LockOwner, WaitId), (Instant, Probe)>,
}

/// When each volume's permit to log ends, for as long as processes may see it, and whether it has been
/// given again since its shard last published its permits.
type Permits = BTreeMap<VolumeId, (Instant, bool)>;

#[derive(Default)]
struct Shareables {
    by_number: BTreeMap<u64, Shareable>,
    lost: usize,
}

pub(super) struct Shareable {
    pub lock: LostLock,
    pub is_lost: bool,
    /// The taker has closed a descriptor for the open file.
    pub has_left: bool,
}

#[derive(Default)]
struct Inspected {
    /// The number of the last lock that the process has been inspected for.
    upto: u64,
    is_under_way: bool,
    count: u32,
    /// The numbers of the locks, not lost, that it was found to share.
    shares: Vec<u64>,
    /// Those, and the lost ones. It is not inspected for them again.
    found: Vec<u64>,
    /// See [`Inspection::was_too_late`]. Its last changes are then guarded like an heir's.
    was_too_late: bool,
    /// It has been inspected for a call of its own, and not only as a lender.
    is_caller: bool,
}

/// A process that has lost a lock.
#[derive(Clone, Copy)]
pub(super) struct Loser {
    number: u64,
    /// The handles up to this one were open at the time, if that is known.
    pub upto: Option<Handle>,
    /// It has had a change refused since.
    pub is_told: bool,
    /// The volume in which it was fenced at the time.
    fenced_in: Option<VolumeId>,
}

/// What a process's locks mean for its calls on a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Clear,
    /// It must first be inspected for the locks of this volume.
    Uninspected(VolumeId),
    /// It has a lock in another volume, which may have passed on since this time.
    Unsure(Instant),
}

fn all_of(process: ProcessId) -> std::ops::RangeInclusive<(ProcessId, VolumeId)> {
    (process, VolumeId(0))..=(process, VolumeId(u32::MAX))
}

impl Table {
    const fn take_number(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn remove(&mut self, (process, file): (ProcessId, FileId)) {
        let files = self.held.get_mut(&(process, file.volume)).expect("every lock is listed");
        files.swap_remove(
            files.iter().rposition(|&it| it == file.inode).expect("every lock is listed"),
        );
        if files.is_empty() {
            self.held.remove(&(process, file.volume));
        }
    }

    /// Notes a loss for which the process has no fence yet.
    fn add_loser(&mut self, process: ProcessId, newest: Handle) {
        let (number, upto) = (self.take_number(), Some(newest));
        self.losers.insert(process, Loser { number, upto, is_told: false, fenced_in: None });
    }

    fn is_lent_by_loser(&self, loan: &Loan) -> bool {
        loan.lenders.iter().any(|lender| {
            let of_live = self.losers.get(lender).and_then(|it| it.upto);
            Some(loan.handle) <= of_live.max(self.exited_losers.get(lender).map(|it| it.0))
        })
    }

    /// A loss that reaches beyond the summary's handles is later than all that the summary stands for.
    fn is_suspect(&self, process: ProcessId) -> bool {
        self.suspects.started > Instant::default()
            && process.pid != 0
            && !self.unsuspected.contains(&process)
            && self.losers.get(&process).is_none_or(|it| it.upto <= Some(self.suspects.upto))
    }

    fn add_suspect(&mut self, process: ProcessId) {
        if self.start_of.and_then(|ask| ask(process)) > Some(self.suspects.started) {
            self.unsuspected.insert(process);
        } else if self.is_suspect(process) {
            self.add_loser(process, Handle(self.suspects.upto.0 + 1));
        }
    }

    fn permits(&self, shard: ShardId) -> MutexGuard<'_, Permits> {
        self.permits[shard.index()].lock().expect("a panic ends the daemon")
    }

    fn session(&self, volume: VolumeId) -> (u64, Instant) {
        self.sessions.get(&volume).copied().unwrap_or_default()
    }

    /// The locks for which a process has yet to be inspected. A taker is known without that.
    fn unchecked(&self, process: ProcessId, volume: VolumeId) -> impl Iterator<Item = &Shareable> {
        self.unchecked_upto(process, volume, u64::MAX)
    }

    /// Those of them up to the number `last_lock`.
    fn unchecked_upto(
        &self,
        process: ProcessId,
        volume: VolumeId,
        last_lock: u64,
    ) -> impl Iterator<Item = &Shareable> {
        let (done, found) =
            self.inspected.get(&(process, volume)).map_or((0, &[][..]), |it| (it.upto, &it.found));
        let locks = self.shareable.get(&volume).into_iter();
        (locks.flat_map(move |it| it.by_number.range(done + 1..)))
            .take_while(move |(number, _)| **number <= last_lock)
            .filter(move |(number, it)| it.lock.taker != Some(process) && !found.contains(number))
            .map(|(_, it)| it)
    }

    fn has_unchecked(&self, process: ProcessId, volume: VolumeId, last_lock: u64) -> bool {
        self.unchecked_upto(process, volume, last_lock).next().is_some()
    }

    fn may_share_lost(&self, process: ProcessId, volume: VolumeId) -> bool {
        self.shareable.get(&volume).is_some_and(|it| it.lost > 0)
            && self.unchecked(process, volume).any(|it| it.is_lost)
    }

    fn shares(&self, process: ProcessId, volume: VolumeId) -> bool {
        let both = self.inspected.get(&(process, volume)).zip(self.shareable.get(&volume));
        both.is_some_and(|(found, all)| {
            found.shares.iter().any(|it| all.by_number.contains_key(it))
        })
    }

    fn inspect(
        &mut self,
        process: ProcessId,
        volume: VolumeId,
        is_caller: bool,
    ) -> Option<Inspection> {
        let state = self.inspected.entry((process, volume)).or_default();
        state.is_caller |= is_caller;
        (!std::mem::replace(&mut state.is_under_way, true)).then_some(())?;
        let lock =
            |it: &Shareable| LostLock { taker: it.lock.taker.filter(|_| !it.has_left), ..it.lock };
        let found = &self.inspected[&(process, volume)].found;
        let mut locks: Vec<_> =
            (self.shareable.get(&volume).into_iter().flat_map(|it| &it.by_number))
                .filter(|(number, it)| it.lock.taker != Some(process) && !found.contains(number))
                .map(|it| lock(it.1))
                .collect();
        locks.sort_by_key(|lock| lock.handle);
        let is_loser = self.losers.contains_key(&process);
        Some(Inspection {
            process,
            locks,
            was_too_late: false,
            is_loser,
            volume,
            upto: self.serial,
        })
    }
}

impl LockHolders {
    fn lock(&self) -> ShardedLockWriteGuard<'_, Table> {
        self.table.write().expect("a panic ends the daemon")
    }

    fn read(&self) -> ShardedLockReadGuard<'_, Table> {
        self.table.read().expect("a panic ends the daemon")
    }

    pub fn note_handle(&self, handle: Handle) {
        self.newest.fetch_max(handle.0, SeqCst);
    }

    pub fn newest(&self) -> Handle {
        Handle(self.newest.load(SeqCst))
    }

    pub fn add(&self, (process, file): (ProcessId, FileId)) {
        self.lock().held.entry((process, file.volume)).or_default().push(file.inode);
    }

    pub fn remove(&self, holder: (ProcessId, FileId)) {
        self.lock().remove(holder);
    }

    /// Goes on listing a lock of a process that has exited, until that process is [forgotten](Self::forget).
    pub(super) fn keep_after_exit(&self, (process, file): (ProcessId, FileId)) {
        let mut table = self.lock();
        table.held.entry((process, file.volume)).or_default().push(file.inode);
        table.of_exited.push((process, file));
    }

    /// Whether a process has taken a lock or a lock file in any volume, or has been found to share one.
    pub fn holds_any(&self, process: ProcessId) -> bool {
        let has_taken = self.read().held.range(all_of(process)).next().is_some();
        has_taken || self.shares_any(process)
    }

    /// Whether an inspection has found that a process shares a lock which is still held.
    pub fn shares_any(&self, process: ProcessId) -> bool {
        let table = self.read();
        table.inspected.range(all_of(process)).any(|(key, _)| table.shares(process, key.1))
    }

    /// A volume with a lock up to the number `last_lock` for which a process has yet to be inspected.
    pub fn first_unchecked(&self, process: ProcessId, last_lock: u64) -> Option<VolumeId> {
        let table = self.read();
        table.shareable.keys().copied().find(|&it| table.has_unchecked(process, it, last_lock))
    }

    pub fn holds_outside(&self, process: ProcessId, volume: VolumeId) -> bool {
        self.read().held.range(all_of(process)).any(|(&(_, other), _)| other != volume)
    }

    /// Keeps the probes that have reached an owner, for the routes in which it waits.
    pub fn add_probes(&self, owner: LockOwner, probes: Vec<Probe>, now: Instant) {
        let all = &mut self.lock().probes;
        all.retain(|_, (arrived, _)| now - *arrived < PROBE_LIFE);
        for probe in probes.into_iter().take(PROBES_MAX.saturating_sub(all.len())) {
            all.insert((owner, probe.origin), (now, probe));
        }
    }

    /// The probes that have reached an owner at `since` or later. A local primary passes one on within the turn.
    pub fn probes(&self, owner: LockOwner, since: Instant) -> Vec<Probe> {
        let table = self.read();
        let own = table
            .probes
            .range((owner, (NodeId(0), VolumeId(0), 0))..)
            .take_while(|(key, _)| key.0 == owner);
        own.filter(|(_, (arrived, _))| *arrived >= since).map(|(_, &(_, probe))| probe).collect()
    }

    /// Returns the lock's number.
    pub(super) fn add_shareable(&self, lock: Shareable) -> u64 {
        let mut table = self.lock();
        let number = table.take_number();
        let all = table.shareable.entry(lock.lock.file.volume).or_default();
        all.lost += usize::from(lock.is_lost);
        all.by_number.insert(number, lock);
        number
    }

    pub fn remove_shareable(&self, volume: VolumeId, number: u64) {
        let mut table = self.lock();
        let all = table.shareable.get_mut(&volume).expect("a lock is removed once");
        all.lost -= usize::from(all.by_number.remove(&number).is_some_and(|it| it.is_lost));
        if all.by_number.is_empty() {
            table.shareable.remove(&volume);
            table.inspected.retain(|&(_, other), _| other != volume);
        }
    }

    pub fn note_left(&self, volume: VolumeId, handle: Handle) {
        let mut table = self.lock();
        for it in
            table.shareable.get_mut(&volume).into_iter().flat_map(|it| it.by_number.values_mut())
        {
            it.has_left |= it.lock.handle == handle;
        }
    }

    /// A number that no earlier lock exceeds.
    pub fn serial(&self) -> u64 {
        self.read().serial
    }

    pub fn renew_session(&self, volume: VolumeId, until: Instant) {
        let mut table = self.lock();
        if let Some((_, earlier)) = table.sessions.get_mut(&volume) {
            *earlier = until.max(*earlier);
        } else {
            let number = table.take_number();
            table.sessions.insert(volume, (number, until));
        }
    }

    /// Until when a volume's session is sure to last.
    pub fn session_lasts_until(&self, volume: VolumeId) -> Instant {
        self.read().session(volume).1
    }

    /// Whether any inheritable lock of a volume has passed on, or may have.
    pub fn may_have_lost_any(&self, volume: VolumeId, now: Instant) -> bool {
        let table = self.read();
        table.shareable.get(&volume).is_some_and(|it| it.lost > 0 || now >= table.session(volume).1)
    }

    pub fn end_session(&self, volume: VolumeId) {
        let mut table = self.lock();
        for (process, file) in table.of_exited.clone() {
            if file.volume == volume {
                table.add_loser(process, self.newest());
            }
        }
        table.sessions.remove(&volume);
        table.tags.remove(&volume);
        table.trusted.remove(&volume);
    }

    /// Whether a volume's last session may be replaced, which passes its locks on at once.
    pub fn may_replace_session(&self, volume: VolumeId, now: Instant) -> bool {
        let table = self.read();
        let has_permit = |shard| {
            table.permits(shard).iter().any(|(&it, &(until, _))| it != volume && now < until)
        };
        // An heir could log a write, and close its descriptor before it is inspected.
        let heir_may_log = table.shareable.get(&volume).is_some_and(|it| it.lost > 0)
            && ShardId::all().any(has_permit);
        !heir_may_log
    }

    pub fn standing(&self, process: ProcessId, volume: VolumeId, now: Instant) -> Standing {
        let table = self.read();
        let lapse = |other| Some(table.session(other).1).filter(|&it| other != volume && now >= it);
        if let Some(since) = table.held.range(all_of(process)).find_map(|(&(_, it), _)| lapse(it)) {
            return Standing::Unsure(since);
        }
        for &other in table.shareable.keys() {
            match lapse(other) {
                Some(since) if table.shares(process, other) => return Standing::Unsure(since),
                Some(_) if table.unchecked(process, other).next().is_some() => {
                    return Standing::Uninspected(other);
                }
                _ if table.may_share_lost(process, other) => return Standing::Uninspected(other),
                _ => {}
            }
        }
        Standing::Clear
    }

    /// Gives a permit to log, which ends with the volume's `lease` or sooner. Until then, every lock of
    /// another volume that a process could have inherited is sure to be held.
    pub fn give_permit(&self, volume: VolumeId, lease: Instant, now: Instant) -> Option<Instant> {
        let table = self.read();
        let others = table.shareable.iter().filter(|&(&other, _)| other != volume);
        let until = |(&other, all): (&VolumeId, &Shareables)| {
            if all.lost > 0 { Instant::default() } else { table.session(other).1 }
        };
        let held_until = others.map(until).min().unwrap_or(Instant::NEVER);
        (now < held_until).then_some(())?;
        let until = lease.min(held_until);
        let mut permits = table.permits(ShardId::of(volume));
        let recorded = permits.entry(volume).or_default();
        *recorded = (until.max(recorded.0), true);
        Some(until)
    }

    /// Forgets a shard's permits, except those that it has given since it last called this.
    pub fn note_permits_published(&self, shard: ShardId) {
        self.read().permits(shard).retain(|_, (_, is_current)| std::mem::take(is_current));
    }

    /// A number that sets a process's inspections so far apart from later ones. It is 0 if there are none.
    pub fn mark_inspections(&self, process: ProcessId) -> u64 {
        let has_any = self.read().inspected.range(all_of(process)).next().is_some();
        if has_any { self.lock().take_number() } else { 0 }
    }

    /// Forgets that a process was found, before a [mark](Self::mark_inspections), not to share locks that may have passed on.
    pub fn expire_inspections(&self, process: ProcessId, mark: u64, now: Instant) {
        if mark > 0 {
            let Table { inspected, shareable, sessions, .. } = &mut *self.lock();
            for ((_, volume), state) in inspected.range_mut(all_of(process)) {
                let may_be_lost = shareable.get(volume).is_some_and(|it| it.lost > 0)
                    || sessions.get(volume).is_none_or(|it| now >= it.1);
                if may_be_lost && state.upto < mark {
                    state.upto = 0;
                }
            }
        }
    }

    pub fn is_inspected_often(&self, process: ProcessId) -> bool {
        self.read().inspected.range(all_of(process)).any(|it| it.1.count >= INSPECTIONS_MAX)
    }

    /// The inspection of a process for a volume's locks, unless one is under way.
    pub fn inspect(&self, process: ProcessId, volume: VolumeId) -> Option<Inspection> {
        self.lock().inspect(process, volume, true)
    }

    /// The same for a process that may have lent a descriptor to a caller.
    pub(super) fn inspect_lender(&self, lender: ProcessId, volume: VolumeId) -> Option<Inspection> {
        self.lock().inspect(lender, volume, false)
    }

    /// Forgets that a process which was inspected only as a lender has no part in any lock.
    pub(super) fn forget_lender(&self, lender: ProcessId) {
        let is_spare = |_: &_, it: &mut Inspected| !it.is_caller && it.found.is_empty();
        self.lock().inspected.extract_if(all_of(lender), is_spare).for_each(drop);
    }

    /// Takes the open files that a process was found to have. Returns whether one has lost its lock.
    pub fn inspected(&self, inspection: &Inspection, found: &[Handle]) -> bool {
        let &Inspection { process, volume, upto, .. } = inspection;
        let table = &mut *self.lock();
        let both = table.inspected.get_mut(&(process, volume)).zip(table.shareable.get(&volume));
        let Some((state, all)) = both else { return false };
        let mut is_heir = false;
        for numbers in [&mut state.shares, &mut state.found] {
            numbers.retain(|number| all.by_number.contains_key(number));
        }
        for (&number, it) in all.by_number.iter().filter(|(_, it)| found.contains(&it.lock.handle))
        {
            is_heir |= it.is_lost;
            state.found.push(number);
            state.shares.extend((!it.is_lost).then_some(number));
        }
        (state.upto, state.is_under_way) = (upto, false);
        state.count = state.count.saturating_add(1);
        state.was_too_late = inspection.was_too_late;
        if is_heir {
            table.add_loser(process, self.newest());
        }
        is_heir
    }

    /// Notes that a process has lost a lock, for which it is being fenced in `volume`.
    pub(super) fn lose(
        &self,
        process: ProcessId,
        volume: VolumeId,
        upto: Option<Handle>,
        is_told: bool,
    ) {
        let mut table = self.lock();
        let mut loser =
            Loser { number: table.take_number(), upto, is_told, fenced_in: Some(volume) };
        if let Some(earlier) = table.losers.get(&process) {
            loser.upto = upto.max(earlier.upto);
            loser.is_told &= earlier.is_told;
            loser.fenced_in.take_if(|_| earlier.fenced_in != Some(volume));
        }
        table.losers.insert(process, loser);
    }

    /// A process's loss of a lock, unless that has fenced it in `volume` from the start.
    pub(super) fn loss(&self, process: ProcessId, volume: VolumeId) -> Option<Loser> {
        let mut table = self.read();
        if table.is_suspect(process) {
            drop(table);
            self.lock().add_suspect(process);
            table = self.read();
        }
        table.losers.get(&process).copied().filter(|it| it.fenced_in != Some(volume))
    }

    /// The newest handle that was open when a process last lost a lock.
    pub(super) fn lost_upto(&self, process: ProcessId) -> Option<Handle> {
        self.read().losers.get(&process)?.upto
    }

    /// Whether a lender has lost a lock since the descriptor was opened.
    pub(super) fn is_lent_by_loser(&self, loan: &Loan) -> bool {
        self.read().is_lent_by_loser(loan)
    }

    /// The losers that have exited since a shard last asked, each with the newest handle at its loss.
    pub(super) fn take_exited_losers(&self, shard: ShardId) -> Vec<(ProcessId, Handle)> {
        let (mut taken, bit) = (Vec::new(), 1 << shard.index());
        self.lock().exited_losers.retain(|&process, (upto, shards)| {
            taken.extend((*shards & bit != 0).then_some((process, *upto)));
            *shards &= !bit;
            *shards != 0
        });
        taken
    }

    pub fn find_ancestors_by(&self, ancestors_of: fn(ProcessId) -> Vec<ProcessId>) {
        self.lock().ancestors_of = Some(ancestors_of);
    }

    pub(super) fn ancestors(&self, process: ProcessId) -> Vec<ProcessId> {
        let ask = self.read().ancestors_of;
        ask.map(|ask| ask(process)).unwrap_or_default()
    }

    pub fn date_processes_by(&self, start_of: fn(ProcessId) -> Option<Instant>) {
        self.lock().start_of = Some(start_of);
    }

    /// Has each process that a summary covers count as the loser of a lock, from its next call on.
    pub(super) fn suspect_all(&self, summary: Summary) {
        let suspects = &mut self.lock().suspects;
        *suspects = suspects.union(summary);
    }

    /// Notes that a change was lost while the handles up to this one were open.
    pub(super) fn note_lost_change(&self, upto: Handle) {
        let last = &mut self.lock().last_lost_change;
        *last = LostChange { number: last.number + 1, upto: upto.max(last.upto) };
    }

    pub(super) fn last_lost_change(&self) -> LostChange {
        self.read().last_lost_change
    }

    /// Notes that a process has had a change refused.
    pub fn note_told(&self, process: ProcessId) {
        if let Some(loser) = self.lock().losers.get_mut(&process) {
            loser.is_told = true;
        }
    }

    pub(super) fn is_owed_error(&self, process: ProcessId) -> bool {
        self.read().losers.get(&process).is_some_and(|it| !it.is_told)
    }

    pub(super) fn is_told(&self, process: ProcessId) -> bool {
        self.read().losers.get(&process).is_some_and(|it| it.is_told)
    }

    /// Forgets a process that has exited.
    pub fn forget(&self, process: ProcessId) {
        let mut table = self.lock();
        if let Some(upto) = table.losers.remove(&process).and_then(|it| it.upto) {
            table.exited_losers.insert(process, (upto, (1 << ShardId::COUNT) - 1));
        }
        table.unsuspected.remove(&process);
        while let Some(at) = table.of_exited.iter().rposition(|it| it.0 == process) {
            let holder = table.of_exited.swap_remove(at);
            table.remove(holder);
        }
        table.inspected.extract_if(all_of(process), |_, _| true).for_each(drop);
    }
}
