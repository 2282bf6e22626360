//! Decides which read leases are given back at once, before a writer has to recall them.
//!
//! A recall costs the next write a round trip before its commit can begin. A file that another node has changed
//! lately will probably change again, and most of its readers look only once. So once writers have begun to recall
//! this node's leases in a volume, such a lease lasts only for the calls of one visit. A reader that comes back and finds
//! the file unchanged gets an ordinary lease, so each change costs it at most one more round trip (`journal/brief-leases.md`).

use std::collections::VecDeque;
use std::time::Duration;

use emberfs_types::{InodeId, Instant, SessionId, Timestamp};
use rustc_hash::FxHashMap;

use super::leases::IDLE;
use crate::message::Grant;

/// How long a brief lease is kept: enough for an open, a read and a close.
const BRIEF: Duration = Duration::from_millis(5);
/// A file that has not changed for this many seconds is unlikely to change during an ordinary lease.
const LATELY_SECONDS: i64 = 30;
/// How long leases may be brief after a recall.
const WARY_FOR: Duration = Duration::from_mins(1);
/// Beyond this many visits in [`IDLE`], leases are ordinary.
const VISITS_MAX: usize = 1 << 14;

#[derive(Default)]
pub(super) struct BriefLeases {
    /// The files that have had a brief lease lately, with their change time and the time of that visit.
    visited: FxHashMap<InodeId, (Timestamp, Instant)>,
    /// The visits in order. The leases of the first `ended` have been given back.
    visits: VecDeque<(Instant, InodeId)>,
    ended: usize,
    wary_until: Instant,
}

impl BriefLeases {
    pub fn note_recall(&mut self, now: Instant) {
        self.wary_until = now + WARY_FOR;
    }

    /// Takes a lease that this node did not hold. Returns when it is to be given back, if it is brief.
    pub fn note(
        &mut self,
        Grant { inode, write, attributes, .. }: &Grant,
        session: Option<SessionId>,
        (now, wall): (Instant, Timestamp),
    ) -> Option<Instant> {
        self.forget(now);
        let is_changing = now < self.wary_until
            && !write
            && Some(attributes.writer) != session
            && attributes.ctime.seconds > wall.seconds.saturating_sub(LATELY_SECONDS);
        let is_back = self.visited.get(inode).is_some_and(|it| it.0 == attributes.ctime);
        if !is_changing || is_back || self.visits.len() == VISITS_MAX {
            return None;
        }
        self.visited.insert(*inode, (attributes.ctime, now));
        self.visits.push_back((now, *inode));
        Some(now + BRIEF)
    }

    /// The files whose brief leases have ended since the last call.
    pub fn take_ended(&mut self, now: Instant) -> Vec<InodeId> {
        let ended = self.visits.range(self.ended..).take_while(|it| it.0 + BRIEF <= now);
        let ended: Vec<_> = ended.map(|it| it.1).collect();
        self.ended += ended.len();
        self.forget(now);
        ended
    }

    /// When the next one ends.
    pub fn deadline(&self) -> Instant {
        self.visits.get(self.ended).map_or(Instant::NEVER, |it| it.0 + BRIEF)
    }

    fn forget(&mut self, now: Instant) {
        while self.ended > 0
            && let Some((at, inode)) = self.visits.pop_front_if(|it| it.0 + IDLE <= now)
        {
            self.ended -= 1;
            if self.visited.get(&inode).is_some_and(|it| it.1 == at) {
                self.visited.remove(&inode);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use emberfs_lease::GrantNumber;
    use emberfs_types::{Inode, Kind};

    use super::*;

    const OTHER: SessionId = SessionId(1);
    const OURS: SessionId = SessionId(2);

    fn is_brief(
        leases: &mut BriefLeases,
        file: u64,
        writer: SessionId,
        age: i64,
        now: Instant,
    ) -> bool {
        let at = |seconds| Timestamp { seconds, nanos: 0 };
        let grant = Grant {
            inode: InodeId(file),
            number: GrantNumber::default(),
            write: false,
            attributes: Inode { writer, ..Inode::empty(Kind::File, 0, at(1000 - age)) },
            after: 0,
            contents: Vec::new(),
        };
        leases.note(&grant, Some(OURS), (now, at(1000))).is_some()
    }

    #[test]
    fn only_a_file_that_another_node_has_changed_lately_gets_a_brief_lease() {
        let (mut leases, start) = (BriefLeases::default(), Instant::default());
        leases.note_recall(start);
        assert!(is_brief(&mut leases, 1, OTHER, 1, start));
        assert!(!is_brief(&mut leases, 2, OURS, 1, start));
        assert!(!is_brief(&mut leases, 3, OTHER, LATELY_SECONDS, start));
        assert!(!is_brief(&mut leases, 4, OTHER, 1, start + WARY_FOR));
    }

    #[test]
    fn each_brief_lease_ends_once_and_its_visit_is_then_forgotten() {
        let (mut leases, start) = (BriefLeases::default(), Instant::default());
        leases.note_recall(start);
        let brief =
            (0..2 * VISITS_MAX as u64).filter(|&it| is_brief(&mut leases, it, OTHER, 1, start));
        assert_eq!(brief.count(), VISITS_MAX);
        assert_eq!((leases.take_ended(start), leases.deadline()), (Vec::new(), start + BRIEF));
        assert_eq!(leases.take_ended(start + BRIEF).len(), VISITS_MAX);
        assert_eq!(
            (leases.take_ended(start + IDLE), leases.deadline()),
            (Vec::new(), Instant::NEVER)
        );
        assert!(leases.visited.is_empty());
    }
}
