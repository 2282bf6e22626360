//! The advisory locks of one volume: `fcntl` byte ranges, and `flock`.
//!
//! Held locks never conflict, and the locks of one owner never overlap. They are stored in the
//! stream as one metadata entry per file, so they survive a takeover. Waiters are not stored: their
//! calls are resent.
//!
//! The first waiter may be recorded as the *next holder*, which puts it in the entry as if it
//! already held its lock. The lock can then be granted without waiting for another commit. A table
//! that is restored after a takeover cannot tell whether that grant happened. So it keeps the next
//! holder's lock beside the conflicting ones, until their owners resend their unlocks or the next
//! holder [turns out](LockTable::resolve_next_holders) to be still waiting. That is the one case in
//! which held locks conflict.
//!
//! Waiters are served in order of arrival, and a request does not overtake one that it conflicts
//! with, so readers cannot starve a writer. The exception is a process that already holds a lock,
//! which waits only for held locks. Otherwise the queue itself could close a cycle, and a program
//! that never deadlocks on a local file system would hang here.
//!
//! After anything that frees a lock or removes a waiter, call [`LockTable::grant_next`] until it
//! returns `None`.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};

use emberfs_types::{
    Change, Errno, InodeId, Lock, LockMode, LockOwner, MetaKey, ProcessId, SessionId, Undecodable,
    read_meta,
};
use serde::{Deserialize, Serialize};

/// The most locks on one file. At up to 61 bytes each, they keep its metadata entry under 64 KB.
pub const HELD_MAX: usize = 1024;

/// The most calls waiting for one file.
pub const WAITERS_MAX: usize = 16_384;

/// The process that took a lock, and that is fenced if the lock is lost (R6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    /// The session of its node.
    pub session: SessionId,
    /// The process.
    pub process: ProcessId,
}

/// Whom a lock belongs to, among all machines.
type Owner = (SessionId, LockOwner);

/// A lock that is held or wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
struct OwnedLock {
    holder: Holder,
    lock: Lock,
    /// A held `flock` whose owner waits to convert it. Linux drops such a lock at once, so that two
    /// readers can both upgrade. Here it is dropped when a conflicting lock is granted.
    #[serde(skip)]
    is_converting: bool,
    /// If it is a next holder's, the number by which its session knows the call.
    next_holder: Option<u64>,
    /// It is wanted by a process that holds a lock which this table does not know.
    #[serde(skip)]
    holds_another: bool,
    /// Its owner is known to be a process, and not an open file.
    #[serde(skip)]
    is_of_process: bool,
    /// It is wanted by another thread than the one that took its owner's locks, so its wait keeps none of those held.
    #[serde(skip)]
    is_shared: bool,
}

impl OwnedLock {
    fn new(holder: Holder, mut lock: Lock) -> Result<Self, Errno> {
        if is_flock(lock.owner) {
            (lock.start, lock.end) = (0, Lock::END);
        }
        if lock.start > lock.end || lock.end > Lock::END {
            return Err(Errno::EINVAL);
        }
        let (is_converting, holds_another, is_of_process) = (false, false, false);
        Ok(Self {
            holder,
            lock,
            is_converting,
            next_holder: None,
            holds_another,
            is_of_process,
            is_shared: false,
        })
    }

    fn owner(&self) -> Owner {
        (self.holder.session, self.lock.owner)
    }

    fn conflicts(&self, other: &Self) -> bool {
        use LockMode::{Exclusive, Shared};
        let (ours, theirs) = (&self.lock, &other.lock);
        matches!((ours.mode, theirs.mode), (Exclusive, Exclusive | Shared) | (Shared, Exclusive))
            && ours.start <= theirs.end
            && theirs.start <= ours.end
            && is_flock(ours.owner) == is_flock(theirs.owner)
            && self.owner() != other.owner()
    }
}

fn is_flock(owner: LockOwner) -> bool {
    matches!(owner, LockOwner::Flock(_))
}

#[derive(Debug)]
struct Waiter<W> {
    claim: OwnedLock,
    request_id: u64,
    token: W,
}

/// The locks of one volume. `W` stands for a waiting call.
#[derive(Debug)]
pub struct LockTable<W> {
    /// Each file's locks, by owner and then by start. Never empty.
    held: BTreeMap<InodeId, Vec<OwnedLock>>,
    /// Each file's waiters, oldest first. Never empty.
    queues: BTreeMap<InodeId, VecDeque<Waiter<W>>>,
    /// How many of `held` each process took.
    counts: BTreeMap<Holder, usize>,
    /// `queues` again, by owner and request id, for following who waits for whom.
    waits: BTreeMap<(Owner, u64), (InodeId, OwnedLock)>,
    request_ids: u64,
}

impl<W> Default for LockTable<W> {
    fn default() -> Self {
        Self {
            held: BTreeMap::new(),
            queues: BTreeMap::new(),
            counts: BTreeMap::new(),
            waits: BTreeMap::new(),
            request_ids: 0,
        }
    }
}

impl<W: Clone + Eq> LockTable<W> {
    /// Takes a file's locks from what [`Self::meta_change`] wrote.
    pub fn restore(&mut self, inode: InodeId, meta: &[u8]) -> Result<(), Undecodable> {
        self.replace(inode, read_meta(meta)?);
        Ok(())
    }

    /// The change that records a file's locks as they are now.
    pub fn meta_change(&self, inode: InodeId) -> Change {
        let first = self.queues.get(&inode).map(|queue| &queue[0].claim);
        let next_holder = first.filter(|claim| claim.next_holder.is_some());
        match self.held(inode).iter().chain(next_holder).collect::<Vec<_>>() {
            claims if claims.is_empty() => Change::RemoveMeta(MetaKey::Locks(inode)),
            claims => Change::put_meta(MetaKey::Locks(inode), &claims),
        }
    }

    /// Whether any call waits for a lock on the file.
    pub fn has_waiters(&self, inode: InodeId) -> bool {
        self.queues.contains_key(&inode)
    }

    /// Whether a grant could drop a `flock` of the file whose owner waits to convert it.
    pub fn has_converting(&self, inode: InodeId) -> bool {
        self.held(inode).iter().any(|it| it.is_converting)
    }

    /// The first waiter, if it could be made the next holder and has not been.
    ///
    /// It must want an exclusive lock. A shared one can follow a downgrade, and if that were lost
    /// it might be refused the second time, which an unlock never is.
    pub fn candidate(&self, inode: InodeId) -> Option<&W> {
        let Waiter { claim, token, .. } = &self.queues.get(&inode)?[0];
        (claim.next_holder.is_none() && claim.lock.mode == LockMode::Exclusive).then_some(token)
    }

    /// Makes the [candidate](Self::candidate) the next holder. This changes the file's metadata
    /// entry, and so does the end of the next holder's wait.
    pub fn name_next_holder(&mut self, inode: InodeId, call: u64) {
        self.queues.get_mut(&inode).expect("there is a candidate")[0].claim.next_holder =
            Some(call);
    }

    /// The files and sessions of the restored next holders that have not been resolved.
    pub fn next_holders(&self) -> impl Iterator<Item = (InodeId, SessionId)> {
        self.held.iter().flat_map(|(&inode, held)| {
            held.iter()
                .filter(|it| it.next_holder.is_some())
                .map(move |it| (inode, it.holder.session))
        })
    }

    /// Resolves a session's restored next holder, given the session's calls that are still
    /// `waiting`. The next holder loses the lock if its call is among them, and otherwise holds it.
    /// Returns whether the file's metadata entry has changed.
    pub fn resolve_next_holders(
        &mut self,
        inode: InodeId,
        session: SessionId,
        waiting: &[u64],
    ) -> bool {
        let (next_holders, mut held): (Vec<OwnedLock>, _) = (self.held(inode).iter())
            .partition(|claim| claim.next_holder.is_some() && claim.holder.session == session);
        for next_holder in next_holders
            .iter()
            .filter(|it| it.next_holder.is_some_and(|call| !waiting.contains(&call)))
        {
            held = with_claim(&held, OwnedLock { next_holder: None, ..*next_holder });
        }
        self.replace(inode, held);
        !next_holders.is_empty()
    }

    /// A held lock that stands in the way of `lock`, as for `F_GETLK`.
    pub fn test(&self, inode: InodeId, session: SessionId, lock: &Lock) -> Option<Lock> {
        let claim =
            OwnedLock::new(Holder { session, process: ProcessId::default() }, *lock).ok()?;
        blockers(self.held(inode), &claim).next().map(|blocker| blocker.lock)
    }

    /// The owners of the held locks that stand in the way of `lock`.
    pub fn blocking_owners(
        &self,
        inode: InodeId,
        session: SessionId,
        lock: Lock,
    ) -> Vec<(SessionId, LockOwner)> {
        let claim = OwnedLock::new(Holder { session, process: ProcessId::default() }, lock);
        let mut owners: Vec<_> = claim
            .iter()
            .flat_map(|it| blockers(self.held(inode), it))
            .map(OwnedLock::owner)
            .collect();
        owners.dedup();
        owners
    }

    /// Notes that the owner of some held `fcntl` locks is a process.
    pub fn note_process_owner(&mut self, inode: InodeId, session: SessionId, owner: LockOwner) {
        let held = self.held.get_mut(&inode).into_iter().flatten();
        held.filter(|it| it.owner() == (session, owner)).for_each(|it| it.is_of_process = true);
    }

    /// The owner of a lock that stands in the way of `lock`, if each such lock may belong to an open file.
    pub fn blocking_open_file(
        &self,
        inode: InodeId,
        session: SessionId,
        lock: Lock,
    ) -> Option<(SessionId, LockOwner)> {
        let claim = OwnedLock::new(Holder { session, process: ProcessId::default() }, lock).ok()?;
        let in_the_way = || blockers(self.held(inode), &claim);
        let first = in_the_way().next().map(OwnedLock::owner);
        first.filter(|_| !in_the_way().any(|it| it.is_of_process))
    }

    /// Whether a process holds any lock.
    pub fn holds_any(&self, holder: Holder) -> bool {
        self.counts.contains_key(&holder)
    }

    /// Whether an owner holds any lock on the file.
    pub fn is_held_by(&self, inode: InodeId, session: SessionId, owner: LockOwner) -> bool {
        self.held(inode).iter().any(|held| held.owner() == (session, owner))
    }

    /// The owners of a session's exclusive locks on the file. A restored next holder is among them.
    pub fn exclusive_owners(
        &self,
        inode: InodeId,
        session: SessionId,
    ) -> impl Iterator<Item = LockOwner> {
        let own = self.held(inode).iter().filter(move |held| held.holder.session == session);
        own.filter(|held| held.lock.mode == LockMode::Exclusive).map(|held| held.lock.owner)
    }

    /// Every lock that is held.
    pub fn locks(&self) -> impl Iterator<Item = (InodeId, Holder, Lock)> {
        self.held
            .iter()
            .flat_map(|(&inode, held)| held.iter().map(move |held| (inode, held.holder, held.lock)))
    }

    /// Takes, changes or gives up a lock, and says whether the file's metadata entry has changed.
    ///
    /// Fails with `EAGAIN` if it would have to wait, and with `ENOLCK` beyond [`HELD_MAX`].
    pub fn set(&mut self, inode: InodeId, holder: Holder, lock: Lock) -> Result<bool, Errno> {
        self.set_holding(inode, holder, lock, false)
    }

    /// As [`Self::set`]. With `holds_another`, the process has a lock elsewhere, so it waits for no waiter.
    pub fn set_holding(
        &mut self,
        inode: InodeId,
        holder: Holder,
        lock: Lock,
        holds_another: bool,
    ) -> Result<bool, Errno> {
        let claim = OwnedLock { holds_another, ..OwnedLock::new(holder, lock)? };
        let held = self.held(inode);
        if !self.admits(held, &claim, self.queues.get(&inode).into_iter().flatten()) {
            return Err(Errno::EAGAIN);
        }
        let after = within_limit(with_claim(held, claim)).ok_or(Errno::ENOLCK)?;
        let changed = after != held;
        self.replace(inode, after);
        Ok(changed)
    }

    /// Queues a call that [`Self::set`] refused with `EAGAIN`.
    ///
    /// Fails with `EDEADLK` if it would wait for itself, and with `ENOLCK` beyond [`WAITERS_MAX`].
    pub fn wait(
        &mut self,
        inode: InodeId,
        holder: Holder,
        lock: Lock,
        token: W,
    ) -> Result<(), Errno> {
        self.wait_holding(inode, holder, lock, (false, false), token)
    }

    /// As [`Self::wait`], after [`Self::set_holding`]. A wait whose owner `is_shared` with a thread that can
    /// release its locks is part of no cycle here.
    pub fn wait_holding(
        &mut self,
        inode: InodeId,
        holder: Holder,
        lock: Lock,
        (holds_another, is_shared): (bool, bool),
        token: W,
    ) -> Result<(), Errno> {
        let claim = OwnedLock { holds_another, is_shared, ..OwnedLock::new(holder, lock)? };
        if !is_flock(lock.owner) && self.would_deadlock(inode, claim) {
            return Err(Errno::EDEADLK);
        }
        let queue = self.queues.entry(inode).or_default();
        if queue.len() >= WAITERS_MAX {
            return Err(Errno::ENOLCK);
        }
        self.request_ids += 1;
        queue.push_back(Waiter { claim, request_id: self.request_ids, token });
        self.waits.insert((claim.owner(), self.request_ids), (inode, claim));
        self.set_converting(inode, &claim, true);
        Ok(())
    }

    /// Moves a file's last waiter ahead of those before it that began to wait later. A next holder stays first.
    pub fn advance_last(&mut self, inode: InodeId, is_later: impl Fn(&W) -> bool) {
        let Some(queue) = self.queues.get_mut(&inode) else { return };
        let last = queue.pop_back().expect("a queue is never empty");
        let stays = |it: &Waiter<W>| it.claim.next_holder.is_some() || !is_later(&it.token);
        queue.insert(queue.iter().rposition(stays).map_or(0, |place| place + 1), last);
    }

    /// Notes that a waiter's process has a lock elsewhere, and says whether that is news.
    pub fn let_overtake(&mut self, inode: InodeId, token: &W) -> bool {
        let waiter = self.queues.get_mut(&inode).into_iter().flatten().find(|w| w.token == *token);
        waiter.is_some_and(|it| !std::mem::replace(&mut it.claim.holds_another, true))
    }

    /// Takes a call out of the queue, and says whether it was there.
    pub fn cancel(&mut self, inode: InodeId, token: &W) -> bool {
        let place = |queue: &VecDeque<Waiter<W>>| queue.iter().position(|w| w.token == *token);
        self.queues.get(&inode).and_then(place).map(|place| self.dequeue(inode, place)).is_some()
    }

    /// Gives its lock to the first waiter that can now have it. The file's metadata entry has then changed.
    pub fn grant_next(&mut self, inode: InodeId) -> Option<(W, Holder, Lock)> {
        let (queue, held) = (self.queues.get(&inode)?, self.held(inode));
        let (place, after) = queue
            .iter()
            .enumerate()
            .filter(|(place, waiter)| self.admits(held, &waiter.claim, queue.range(..place)))
            .map(|(place, waiter)| {
                (place, with_claim(held, OwnedLock { next_holder: None, ..waiter.claim }))
            })
            .find_map(|(place, after)| Some((place, within_limit(after)?)))?;
        self.replace(inode, after);
        let Waiter { claim, token, .. } = self.dequeue(inode, place);
        Some((token, claim.holder, claim.lock))
    }

    /// A waiter that only [`HELD_MAX`] keeps from its lock, once [`Self::grant_next`] has given `None`.
    /// No unlock need ever end that wait, so it must be refused.
    pub fn waiter_beyond_limit(&self, inode: InodeId) -> Option<&W> {
        let (queue, held) = (self.queues.get(&inode)?, self.held(inode));
        // A lock that splits another adds two.
        (held.len() + 2 > HELD_MAX).then_some(())?;
        let is_admitted =
            |(place, it): &(usize, &Waiter<W>)| self.admits(held, &it.claim, queue.range(..place));
        queue.iter().enumerate().find(is_admitted).map(|(_, waiter)| &waiter.token)
    }

    /// Drops the locks that `may_hold` does not accept, and likewise the waiters. Gives the
    /// files that had any, in order.
    pub fn retain_sessions(
        &mut self,
        may_hold: impl Fn(SessionId, InodeId) -> bool,
        may_wait: impl Fn(SessionId) -> bool,
    ) -> Vec<InodeId> {
        let ends = |inode, claim: &OwnedLock| !may_hold(claim.holder.session, inode);
        let locked =
            self.held.iter().filter(|&(&inode, held)| held.iter().any(|it| ends(inode, it)));
        let awaited = self.waits.extract_if(.., |_, (_, claim)| !may_wait(claim.holder.session));
        let mut inodes: Vec<_> =
            locked.map(|(&inode, _)| inode).chain(awaited.map(|(_, (inode, _))| inode)).collect();
        inodes.sort_unstable();
        inodes.dedup();
        for &inode in &inodes {
            self.replace(
                inode,
                self.held(inode).iter().copied().filter(|c| !ends(inode, c)).collect(),
            );
        }
        self.queues.retain(|_, queue| {
            queue.retain(|waiter| may_wait(waiter.claim.holder.session));
            !queue.is_empty()
        });
        inodes
    }

    fn held(&self, inode: InodeId) -> &[OwnedLock] {
        self.held.get(&inode).map_or(&[], Vec::as_slice)
    }

    /// Whether a claim can be granted now, with these waiters ahead of it.
    fn admits<'a>(
        &'a self,
        held: &[OwnedLock],
        claim: &OwnedLock,
        mut ahead: impl Iterator<Item = &'a Waiter<W>>,
    ) -> bool {
        let may_overtake = || {
            claim.holds_another
                || self.holds_any(claim.holder)
                || held.iter().any(|held| held.owner() == claim.owner())
        };
        // Not even a restored next holder stands in the way of a downgrade or a repetition.
        let may_repeat = || blockers(held, claim).all(|it| it.next_holder.is_some());
        let is_spanned_by = |held: &OwnedLock| {
            held.owner() == claim.owner()
                && (held.lock.mode == LockMode::Exclusive
                    || (held.lock.mode == claim.lock.mode && may_repeat()))
                && held.lock.start <= claim.lock.start
                && claim.lock.end <= held.lock.end
        };
        if blockers(held, claim).next().is_some() {
            return held.iter().any(is_spanned_by);
        }
        !ahead.any(|waiter| waiter.claim.conflicts(claim)) || may_overtake()
    }

    /// Whether a chain of owners, each waiting for the next one's lock, leads back to the claim's.
    fn would_deadlock(&self, inode: InodeId, claim: OwnedLock) -> bool {
        let mut visited = BTreeSet::new();
        let mut pending = vec![(inode, claim)];
        while let Some((inode, waiting)) = pending.pop() {
            if waiting.is_shared {
                continue;
            }
            for owner in blockers(self.held(inode), &waiting).map(OwnedLock::owner) {
                if owner == claim.owner() {
                    return true;
                }
                if visited.insert(owner) {
                    pending.extend(self.waits.range((owner, 0)..=(owner, u64::MAX)).map(|w| *w.1));
                }
            }
        }
        false
    }

    fn dequeue(&mut self, inode: InodeId, place: usize) -> Waiter<W> {
        let queue = self.queues.get_mut(&inode).expect("the file has waiters");
        let waiter = queue.remove(place).expect("the place is in the queue");
        if queue.is_empty() {
            self.queues.remove(&inode);
        }
        self.waits.remove(&(waiter.claim.owner(), waiter.request_id));
        self.set_converting(inode, &waiter.claim, false);
        waiter
    }

    fn set_converting(&mut self, inode: InodeId, waiting: &OwnedLock, is_converting: bool) {
        if is_flock(waiting.lock.owner) {
            let held = self.held.get_mut(&inode).into_iter().flatten();
            held.filter(|held| held.owner() == waiting.owner())
                .for_each(|c| c.is_converting = is_converting);
        }
    }

    fn replace(&mut self, inode: InodeId, held: Vec<OwnedLock>) {
        for claim in &held {
            *self.counts.entry(claim.holder).or_default() += 1;
        }
        let before =
            if held.is_empty() { self.held.remove(&inode) } else { self.held.insert(inode, held) };
        for claim in before.into_iter().flatten() {
            if let btree_map::Entry::Occupied(mut count) = self.counts.entry(claim.holder) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}

fn blockers<'a>(
    held: &'a [OwnedLock],
    claim: &'a OwnedLock,
) -> impl Iterator<Item = &'a OwnedLock> {
    held.iter().filter(|held| !held.is_converting && held.conflicts(claim))
}

fn within_limit(held: Vec<OwnedLock>) -> Option<Vec<OwnedLock>> {
    (held.len() <= HELD_MAX).then_some(held)
}

/// A file's locks after a request has been granted. The owner's adjacent or overlapping locks of
/// the same mode merge with the new one, and its locks of another mode are trimmed.
fn with_claim(held: &[OwnedLock], mut claim: OwnedLock) -> Vec<OwnedLock> {
    claim.holds_another = false;
    let asked = claim;
    let Lock { start, end, mode, .. } = asked.lock;
    let mut after = Vec::with_capacity(held.len() + 2);
    for &old in held.iter().filter(|old| !(old.is_converting && old.conflicts(&asked))) {
        let lock = old.lock;
        if old.owner() != asked.owner() || lock.end + 1 < start || end + 1 < lock.start {
            after.push(old);
        } else if lock.mode == mode {
            claim.lock.start = claim.lock.start.min(lock.start);
            claim.lock.end = claim.lock.end.max(lock.end);
        } else {
            if lock.start < start {
                after.push(OwnedLock { lock: Lock { end: start - 1, ..lock }, ..old });
            }
            if lock.end > end {
                after.push(OwnedLock { lock: Lock { start: end + 1, ..lock }, ..old });
            }
        }
    }
    if mode != LockMode::Unlocked {
        after.push(claim);
    }
    after.sort_by_key(|held| (held.owner(), held.lock.start));
    after
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("locks").postcard::<Vec<OwnedLock>>("locks").check();
}
