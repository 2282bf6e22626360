//! File leases at the primary: which sessions may read from their caches, which one may write
//! without asking, and which leases must be recalled before a call can proceed (R8).
//!
//! A lease helps only while it stays with one holder. So a file whose lease had to be recalled
//! becomes *hot*. No lease is granted on a hot file, and its operations go to the primary, until it
//! has gone a while without contention between sessions. This also means that new grants cannot
//! starve a recall.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{InodeId, Instant, SessionId};
use serde::{Deserialize, Serialize};

/// How long a file must go uncontended before it is leased again.
const COOLING: Duration = Duration::from_secs(1);

/// The most files that are leased at once. Beyond it, calls are simply answered without a lease.
const FILES_MAX: usize = 1 << 16;

/// Orders one primary's grants, so that a return cannot cancel a grant that it has not seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GrantNumber(u64);

/// What a call does to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Reads the file. This conflicts only with another session's write lease.
    Read,
    /// Writes under the session's own lease. This conflicts with every other session's lease.
    LeasedWrite,
    /// Changes the file. This conflicts with every lease, even the session's own.
    Change,
}

/// The reason to grant a session a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GrantReason {
    /// It has read the file, and may get a read lease.
    Read,
    /// It has changed the file, and may have the lease back that it returned for that, to read. It gets none for a
    /// while if it has made several changes at once.
    Change,
    /// It has written the file twice running, and may get the write lease.
    Write,
    /// It has taken an exclusive lock. Other writers will wait their turn, so it may get the write
    /// lease even on a hot file.
    Lock,
}

impl GrantReason {
    /// Whether it is a reason for the write lease.
    pub const fn is_to_write(self) -> bool {
        matches!(self, Self::Write | Self::Lock)
    }
}

#[derive(Clone, Copy, Debug)]
struct Lease {
    number: GrantNumber,
    write: bool,
    /// When it was last granted for a write or a lock, or written under.
    used: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Contention {
    until: Instant,
    last: (SessionId, Access),
}

/// The file leases of one volume, in one epoch.
#[derive(Debug, Default)]
pub struct LeaseTable {
    leases: BTreeMap<InodeId, BTreeMap<SessionId, Lease>>,
    /// The files among them whose lease is to write.
    written: BTreeSet<InodeId>,
    recalled: BTreeSet<(SessionId, InodeId)>,
    /// Those of `recalled` that the holder has yet to be told of.
    unsent: Vec<(SessionId, InodeId)>,
    hot: BTreeMap<InodeId, Contention>,
    /// Until when each file gets no lease with a change, since a change has had to recall its own session's lease.
    crowded: BTreeMap<InodeId, Instant>,
    /// Each session's last return.
    returned: BTreeMap<SessionId, Vec<(InodeId, GrantNumber)>>,
    granted: GrantNumber,
}

impl LeaseTable {
    /// Whether no lease is out.
    pub fn is_empty(&self) -> bool {
        self.leases.is_empty()
    }

    /// Whether any lease on the file is out.
    pub fn is_leased(&self, inode: InodeId) -> bool {
        self.leases.contains_key(&inode)
    }

    /// Whether a session holds a lease on the file.
    pub fn is_held_by(&self, inode: InodeId, session: SessionId) -> bool {
        self.leases.get(&inode).is_some_and(|holders| holders.contains_key(&session))
    }

    /// Whether the write lease on the file is out.
    pub fn has_writer(&self, inode: InodeId) -> bool {
        self.written.contains(&inode)
    }

    /// The session that holds the file's write lease.
    pub fn writer(&self, inode: InodeId) -> Option<SessionId> {
        self.written.get(&inode).and_then(|inode| self.leases[inode].keys().next().copied())
    }

    /// Recalls a lease that a session holds. The file does not become hot.
    pub fn recall(&mut self, inode: InodeId, holder: SessionId) {
        assert!(self.leases[&inode].contains_key(&holder), "only a held lease is recalled");
        if self.recalled.insert((holder, inode)) {
            self.unsent.push((holder, inode));
        }
    }

    /// Whether any write lease is out.
    pub fn has_writers(&self) -> bool {
        !self.written.is_empty()
    }

    /// Whether no other session holds a write lease. Those that are held are recalled.
    pub fn clear_writers(&mut self, now: Instant, by: SessionId) -> bool {
        let written = self.written.clone().into_iter();
        written.filter(|&inode| !self.clear(now, inode, by, Access::Read)).count() == 0
    }

    /// The files whose write lease a session holds.
    pub fn written_by(&self, session: SessionId) -> impl Iterator<Item = InodeId> {
        self.written.iter().copied().filter(move |inode| self.leases[inode].contains_key(&session))
    }

    /// The same files, each with when the lease was last used for a write or a lock.
    pub fn last_writes_of(&self, session: SessionId) -> Vec<(InodeId, Instant)> {
        self.written_by(session).map(|it| (it, self.leases[&it][&session].used)).collect()
    }

    /// Whether a recall is waiting for its holder.
    pub fn is_recalling(&self) -> bool {
        !self.recalled.is_empty()
    }

    /// Whether a recall is waiting for this session.
    pub fn is_recalling_from(&self, session: SessionId) -> bool {
        let next = self.recalled.range((session, InodeId(0))..).next();
        next.is_some_and(|&(holder, _)| holder == session)
    }

    /// Whether a call may proceed. If not, the conflicting leases are recalled.
    pub fn clear(&mut self, now: Instant, inode: InodeId, by: SessionId, access: Access) -> bool {
        let mut clear = true;
        let mut contended = self.hot.get_mut(&inode).is_some_and(|contention| {
            let (last, last_access) = std::mem::replace(&mut contention.last, (by, access));
            now < contention.until
                && last != by
                && (access, last_access) != (Access::Read, Access::Read)
        });
        for (&holder, lease) in self.leases.get_mut(&inode).into_iter().flatten() {
            if holder == by && access == Access::LeasedWrite {
                lease.used = now;
            }
            let conflicts = match access {
                Access::Read => lease.write && holder != by,
                Access::LeasedWrite => holder != by,
                Access::Change => true,
            };
            if conflicts {
                clear = false;
                // A holder's own changes may have been sent before it had the write lease. If each
                // of them were granted the lease again, the next would have to recall it.
                contended |= holder != by || lease.write;
                self.crowded.extend((holder == by).then_some((inode, now + COOLING)));
                if self.recalled.insert((holder, inode)) {
                    self.unsent.push((holder, inode));
                }
            }
        }
        if contended {
            self.hot.insert(inode, Contention { until: now + COOLING, last: (by, access) });
        }
        clear
    }

    /// Grants or renews a lease, unless the file is hot or another session's lease conflicts. A
    /// write lease stays a write lease when its holder reads. Returns the grant's number, and
    /// whether it is a write lease.
    pub fn grant(
        &mut self,
        now: Instant,
        inode: InodeId,
        to: SessionId,
        reason: GrantReason,
    ) -> Option<(GrantNumber, bool)> {
        let write = reason.is_to_write();
        if reason == GrantReason::Change {
            self.returned.get(&to)?.iter().find(|it| it.0 == inode)?;
            self.crowded.get(&inode).is_none_or(|&until| until <= now).then_some(())?;
        }
        let is_hot = self.hot.get(&inode).is_some_and(|contention| now < contention.until);
        let stands_in_the_way = |(&holder, lease): (&SessionId, &Lease)| {
            (holder != to && (write || lease.write)) || self.recalled.contains(&(holder, inode))
        };
        let refused = match self.leases.get(&inode) {
            Some(holders) => holders.iter().any(stands_in_the_way),
            None => self.leases.len() >= FILES_MAX,
        };
        if refused || (is_hot && reason != GrantReason::Lock) {
            return None;
        }
        self.granted.0 += 1;
        let number = self.granted;
        let lease = self.leases.entry(inode).or_default().entry(to).or_insert(Lease {
            number,
            write,
            used: now,
        });
        let used = if write { now } else { lease.used };
        *lease = Lease { number, write: lease.write || write, used };
        self.written.extend(write.then_some(inode));
        Some((number, lease.write))
    }

    /// Takes back the leases that a session has returned together.
    pub fn take_returns(&mut self, from: SessionId, leases: Vec<(InodeId, GrantNumber)>) {
        for &(inode, number) in &leases {
            self.take_back(inode, from, number);
        }
        self.returned.insert(from, leases);
    }

    /// Takes a lease back from its holder, unless it has been granted again since `number`.
    pub fn take_back(&mut self, inode: InodeId, from: SessionId, number: GrantNumber) {
        let Some(holders) = self.leases.get_mut(&inode) else { return };
        if holders.get(&from).is_some_and(|lease| lease.number <= number) {
            holders.remove(&from);
            self.recalled.remove(&(from, inode));
            if holders.is_empty() {
                self.leases.remove(&inode);
                self.written.remove(&inode);
            }
        }
    }

    /// Forgets the leases of a session that can no longer be using them.
    pub fn end_session(&mut self, session: SessionId) {
        self.returned.remove(&session);
        self.recalled.retain(|&(holder, _)| holder != session);
        self.leases.retain(|_, holders| {
            holders.remove(&session);
            !holders.is_empty()
        });
        self.written.retain(|inode| self.leases.contains_key(inode));
    }

    /// Recalls every lease.
    pub fn recall_all(&mut self) {
        let all = self.leases.iter().flat_map(|(&inode, it)| it.keys().map(move |&it| (it, inode)));
        self.recalled = all.collect();
        self.repeat_recalls();
    }

    /// Has every unanswered recall sent again.
    pub fn repeat_recalls(&mut self) {
        self.unsent = self.recalled.iter().copied().collect();
    }

    /// The recalls to send now, by holder.
    pub fn take_recalls(&mut self) -> BTreeMap<SessionId, Vec<(InodeId, GrantNumber)>> {
        let mut recalls = BTreeMap::<_, Vec<_>>::new();
        for (holder, inode) in self.unsent.drain(..) {
            if let Some(lease) = self.leases.get(&inode).and_then(|holders| holders.get(&holder)) {
                recalls.entry(holder).or_default().push((inode, lease.number));
            }
        }
        recalls
    }

    /// Forgets the files that are no longer hot.
    pub fn cool(&mut self, now: Instant) {
        self.hot.retain(|_, contention| now < contention.until);
        self.crowded.retain(|_, until| now < *until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);
    const A: SessionId = SessionId(1);
    const B: SessionId = SessionId(2);
    const START: Instant = Instant(0);

    #[test]
    fn a_change_waits_for_every_reader() {
        let mut table = LeaseTable::default();
        let (a, _) = table.grant(START, FILE, A, GrantReason::Read).unwrap();
        let (b, _) = table.grant(START, FILE, B, GrantReason::Read).unwrap();
        assert!(table.clear(START, FILE, A, Access::Read));
        assert!(!table.clear(START, FILE, A, Access::Change));
        assert_eq!(table.take_recalls(), [(A, vec![(FILE, a)]), (B, vec![(FILE, b)])].into());
        table.take_back(FILE, B, b);
        assert!(!table.clear(START, FILE, A, Access::Change));
        table.take_back(FILE, A, a);
        assert!(table.clear(START, FILE, A, Access::Change));
    }

    #[test]
    fn a_write_lease_keeps_out_other_readers_but_not_its_holder() {
        let mut table = LeaseTable::default();
        table.grant(START, FILE, A, GrantReason::Write).unwrap();
        assert!(table.clear(START, FILE, A, Access::Read));
        assert!(table.clear(START, FILE, A, Access::LeasedWrite));
        assert_eq!(table.grant(START, FILE, B, GrantReason::Read), None);
        assert!(!table.clear(START, FILE, B, Access::Read));
    }

    #[test]
    fn a_holders_read_does_not_keep_its_write_lease_from_being_idle() {
        let (mut table, later) = (LeaseTable::default(), START + COOLING);
        table.grant(START, FILE, A, GrantReason::Write).unwrap();
        table.grant(later, FILE, A, GrantReason::Read).unwrap();
        assert_eq!(table.last_writes_of(A), [(FILE, START)]);
        table.grant(later, FILE, A, GrantReason::Lock).unwrap();
        assert_eq!(table.last_writes_of(A), [(FILE, later)]);
    }

    #[test]
    fn writes_that_crossed_a_grant_recall_it_only_once() {
        let mut table = LeaseTable::default();
        let (number, _) = table.grant(START, FILE, A, GrantReason::Write).unwrap();
        assert!(!table.clear(START, FILE, A, Access::Change));
        table.take_back(FILE, A, number);
        for _ in 0..2 {
            assert!(table.clear(START, FILE, A, Access::Change));
            assert_eq!(table.grant(START, FILE, A, GrantReason::Write), None);
        }
        assert!(table.grant(START + COOLING, FILE, A, GrantReason::Write).is_some());
    }

    #[test]
    fn changes_that_crossed_a_grant_recall_it_only_once_and_readers_still_get_leases() {
        let mut table = LeaseTable::default();
        assert_eq!(table.grant(START, FILE, A, GrantReason::Change), None, "it returned none");
        let (number, _) = table.grant(START, FILE, A, GrantReason::Read).unwrap();
        table.take_returns(A, vec![(FILE, number)]);
        let (number, write) = table.grant(START, FILE, A, GrantReason::Change).unwrap();
        assert!(!write && !table.clear(START, FILE, A, Access::Change));
        table.take_returns(A, vec![(FILE, number)]);
        assert_eq!(table.grant(START, FILE, A, GrantReason::Change), None);
        assert!(table.grant(START, FILE, A, GrantReason::Read).is_some());
        assert!(table.grant(START + COOLING, FILE, A, GrantReason::Change).is_some());
    }

    #[test]
    fn a_return_does_not_cancel_a_grant_that_crossed_it() {
        let mut table = LeaseTable::default();
        let (first, _) = table.grant(START, FILE, A, GrantReason::Read).unwrap();
        table.grant(START, FILE, A, GrantReason::Read).unwrap();
        table.take_back(FILE, A, first);
        assert!(table.is_leased(FILE));
    }

    #[test]
    fn a_contended_file_is_not_leased_until_it_cools() {
        let mut table = LeaseTable::default();
        let (number, _) = table.grant(START, FILE, A, GrantReason::Write).unwrap();
        assert!(!table.clear(START, FILE, B, Access::Change));
        table.take_back(FILE, A, number);
        let mut now = START;
        for session in [A, B, A, B, A] {
            now = now + COOLING / 2;
            assert!(table.clear(now, FILE, session, Access::Change));
            assert_eq!(table.grant(now, FILE, session, GrantReason::Write), None);
        }
        let (number, _) = table.grant(now, FILE, A, GrantReason::Lock).expect("a lock is enough");
        table.take_back(FILE, A, number);
        assert!(table.clear(now + COOLING / 2, FILE, A, Access::Change));
        assert!(table.grant(now + COOLING, FILE, A, GrantReason::Write).is_some());
    }
}
