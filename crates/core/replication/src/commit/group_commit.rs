//! Group commit: small records wait briefly, so that they share the flush of a record that somebody
//! is waiting for.
//!
//! A journal has one flush in flight. If a lock or a create started its own flush, the fsync that
//! follows would wait for two. So such a record gets its position at once, but enters the log only
//! with the next large record, or when a caller waits for it, or when its [`Deferral`] ends.
//!
//! Until then it is an ordinary uncommitted record, and is lost if the primary is deposed.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{Index, Instant, Position, Record};

use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::term::Role;

/// How long a small record may wait for one that somebody awaits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deferral {
    /// Long enough for the calls that lead up to an fsync, even through the mount, and within the
    /// limit of R2.
    Brief,
    /// For a record that holds no change. It spans the time from one holder's unlock to the next
    /// one's fsync, even on a busy machine (`journal/unawaited-records.md`).
    Long,
}

impl Deferral {
    const fn delay(self) -> Duration {
        match self {
            Self::Brief => Duration::from_micros(500),
            Self::Long => Duration::from_millis(3),
        }
    }
}

/// Large enough for ordinary mail, so that many messages that nobody syncs share one send.
const SMALL: usize = 16 << 10;

/// The most records that are deferred at once.
const RECORDS_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct GroupCommit {
    bodies: Vec<Bytes>,
    /// When the deferred records must enter the log.
    until: Instant,
}

impl VolumeCopy {
    /// Gives a record the next position. The record is deferred if that is allowed, and it is small.
    pub fn append(&mut self, cx: &mut Cx<'_>, body: Bytes, deferral: Option<Deferral>) -> Position {
        let Some(leading) = self.term.leading_mut() else { panic!("only a primary appends") };
        let GroupCommit { bodies, until } = &mut leading.group_commit;
        let due = cx.now + deferral.map_or(Duration::ZERO, Deferral::delay);
        *until = if bodies.is_empty() { due } else { due.min(*until) };
        let is_deferred = deferral.is_some() && body.len() < SMALL && bodies.len() < RECORDS_MAX;
        bodies.push(body);
        let index = Index(self.log.last().index.0 + bodies.len() as u64);
        if !is_deferred {
            self.end_group_commit(cx);
        }
        Position { epoch: self.term.epoch(), index }
    }

    /// Moves the deferred records into the log if they are due, or if a handover needs every
    /// record. Returns when they will be due.
    pub fn advance_group_commit(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Role::Leading(leading) = self.term.role() else { return Instant::NEVER };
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
        let epoch = self.term.epoch();
        let Some(leading) = self.term.leading_mut() else { return };
        cx.load.commits += u64::from(!leading.group_commit.bodies.is_empty());
        for body in leading.group_commit.bodies.drain(..) {
            let position = Position { epoch, index: self.log.last().index.next() };
            self.log.push(Record { position, body }, cx.now);
        }
        // If the journal is full after all, the records wait in memory and the turn tries again.
        let _ = self.write(cx);
    }
}
