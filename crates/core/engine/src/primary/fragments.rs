//! Sends the data of a large write ahead of the write itself, in
//! [`Fragments`](emberfs_types::Fragments), so that small records can pass it.
//!
//! This is only an optimization. The write is planned, checked and answered like any other when its
//! call arrives, and its record omits the data that is already in the stream. If the fragments have
//! been dropped by then, the record carries all the data.
//!
//! No copy can digest past the first fragment of an unfinished write, so the fragments are dropped
//! if too much time passes or too many records follow. Only one write is fragmented at a time,
//! because a write that fails is not throttled, and many such writes could fill the journal.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{Change, Edit, Instant, Journal, Op, RECORD_MAX, Stage};

use super::{Env, Job, Primary};

/// Fragments, and the records between them, may use the journal's size divided by this.
const JOURNAL_SHARE: usize = 16;

/// What a record takes beyond its body, at most.
const RECORD_OVERHEAD: usize = 128;

/// A write that has not arrived this long after its first fragment has been parked or refused.
const FRAGMENT_TIMEOUT: Duration = Duration::from_millis(100);

/// The write whose fragments are in the stream.
pub(super) struct FragmentedWrite {
    data: Bytes,
    sent: usize,
    /// How many more bytes of other records may be interleaved before the fragments are dropped.
    room: usize,
    began: Instant,
}

impl FragmentedWrite {
    /// Comparing addresses is enough: `self.data` keeps the buffer alive, so no other data can be
    /// at the same address.
    fn is_for(&self, data: &Bytes) -> bool {
        self.data.as_ptr_range() == data.as_ptr_range()
    }
}

impl Primary {
    /// Appends a fragment of `data`, if it is the first or the next one and the journal has space.
    pub fn send_ahead<J: Journal, S>(
        &mut self,
        data: &Bytes,
        fragment: Range<usize>,
        env: &mut Env<'_, J, S>,
    ) {
        // The fragments of a write that is then parked would be written in vain.
        let would_wait = fragment.start == 0
            && (self.parked.has_large_write_queued()
                || !self.takes_large_writes(env)
                || self.awaits_turn(env)
                || !env.replicator.has_link_for_large_write(self.volume));
        if would_wait || !self.has_unwanted_room(fragment.len(), env) {
            return;
        }
        let span = RECORD_MAX.min(env.shared.config.log_bytes / JOURNAL_SHARE);
        if let (0, None, Some(room)) = (fragment.start, &self.ahead, span.checked_sub(data.len())) {
            self.ahead =
                Some(FragmentedWrite { data: data.clone(), sent: 0, room, began: env.shared.now });
        }
        let is_next =
            |ahead: &&mut FragmentedWrite| ahead.is_for(data) && ahead.sent == fragment.start;
        if let Some(ahead) = self.ahead.as_mut().filter(is_next) {
            ahead.sent = fragment.end;
            let changes = vec![Change::Fragmented(Stage::Fragment)];
            let edit = Edit { changes, data: data.slice(fragment) };
            self.push(edit.encode(), &edit, None, emberfs_replication::Deferral::Brief, env);
        }
    }

    /// Whether the fragments in the stream are this job's.
    pub(super) fn has_sent_ahead(&self, job: &Job) -> bool {
        matches!((&job.request.op, &self.ahead), (Op::Write(write), Some(it)) if it.is_for(&write.data))
    }

    /// Drops the fragments of a write that has not arrived. This needs no free journal space, since
    /// it may be what lets digestion free some.
    pub(super) fn drop_stale_fragments<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) {
        if self.ahead.take_if(|ahead| env.shared.now - ahead.began >= FRAGMENT_TIMEOUT).is_some() {
            self.append(Edit::default(), None, env);
        }
    }

    /// The body of the next record. The edit is left sharing its memory, if that has all the data.
    pub(super) fn encode(&mut self, edit: &mut Edit) -> Bytes {
        if let Some(FragmentedWrite { data, sent, .. }) =
            self.ahead.take_if(|it| it.is_for(&edit.data))
        {
            let mut changes = vec![Change::Fragmented(Stage::End(sent as u32))];
            changes.extend_from_slice(&edit.changes);
            return Edit { changes, data: data.slice(sent..) }.encode();
        }
        self.ahead.take_if(|ahead| ahead.room <= edit.data.len());
        if self.ahead.is_some() {
            edit.changes.insert(0, Change::Fragmented(Stage::Interleaved));
        }
        let body = edit.encode();
        if let Some(ahead) = &mut self.ahead {
            ahead.room = ahead.room.saturating_sub(body.len() + RECORD_OVERHEAD);
        }
        edit.data = body.slice(body.len() - edit.data.len()..);
        body
    }
}
