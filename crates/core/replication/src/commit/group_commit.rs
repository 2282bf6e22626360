//! Small records that nobody waits for yet, kept back to share the flush of one that is awaited.
//!
//! A journal has one flush in flight. A lock or a create that started its own would make the fsync
//! that follows it wait for two. So such a record has its position at once, but enters the log only
//! with the next large one, when somebody comes to wait for it, or after [`GROUP_COMMIT_DELAY`].
//!
//! Until then it is as uncommitted as any other record, and is lost with the primary's role.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{Index, Instant, Position, Record};

use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};

/// Covers the calls that lead up to an fsync, even through the mount, and keeps within R2.
const GROUP_COMMIT_DELAY: Duration = Duration::from_micros(500);

/// A larger record is a message, whose fsync is the very next call.
const SMALL: usize = 1 << 10;

/// The most records that linger at once.
const RECORDS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct GroupCommit {
    bodies: Vec<Bytes>,
    /// When the oldest is due.
    until: Instant,
}

impl VolumeCopy {
    /// Gives a record the next position. It lingers if it `may`, and is small.
    pub fn append(&mut self, cx: &mut Cx<'_>, body: Bytes, may: bool) -> Position {
        let Role::Leading(leading) = &mut self.role else { panic!("only a primary appends") };
        let GroupCommit { bodies, until } = &mut leading.group_commit;
        if bodies.is_empty() {
            *until = cx.now + GROUP_COMMIT_DELAY;
        }
        let is_deferred = may && body.len() < SMALL && bodies.len() < RECORDS_MAX;
        bodies.push(body);
        let index = Index(self.log.last().index.0 + bodies.len() as u64);
        if !is_deferred {
            self.end_group_commit(cx);
        }
        Position { epoch: self.epoch, index }
    }

    /// Ends the lingering if it is due, or a successor must get every record. Returns when it will
    /// be.
    pub fn advance_group_commit(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Role::Leading(leading) = &self.role else { return Instant::NEVER };
        let GroupCommit { bodies, until } = &leading.group_commit;
        if !bodies.is_empty() {
            if cx.now < *until && leading.handover.is_none() {
                return *until;
            }
            self.end_group_commit(cx);
        }
        Instant::NEVER
    }

    pub fn end_group_commit(&mut self, cx: &mut Cx<'_>) {
        let Role::Leading(leading) = &mut self.role else { return };
        for body in leading.group_commit.bodies.drain(..) {
            let position = Position { epoch: self.epoch, index: self.log.last().index.next() };
            self.log.push(Record { position, body }, cx.now);
        }
        // If the journal is full after all, the records wait in memory and the turn tries again.
        let _ = self.write(cx);
    }
}
