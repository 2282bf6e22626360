//! Sends a large write's data ahead of it, in [`Fragments`](emberfs_types::Fragments).
//!
//! That is only a saving. The write is planned, checked and answered like any other when its call
//! comes, and its record leaves out whatever of its data is in the stream already. If the pieces have
//! been dropped by then, it goes whole.
//!
//! No copy can digest from the first piece on, so the pieces are dropped before that is much or long.
//! Until then no other write goes ahead: one that fails is not paced, and could fill the journal.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{Change, Edit, Instant, Journal, RECORD_MAX, Stage};

use super::{Env, Primary};

/// Pieces, and the records between them, get one part in so many of a journal at most.
const JOURNAL_SHARE: usize = 16;

/// What a record takes beyond its body, at most.
const RECORD_OVERHEAD: usize = 128;

/// A write that has not come this long after its first piece has been parked or refused.
const FRAGMENT_TIMEOUT: Duration = Duration::from_millis(100);

/// The write whose pieces are in the stream.
pub(super) struct FragmentedWrite {
    data: Bytes,
    sent: usize,
    /// How much more of others' records may come before it.
    room: usize,
    began: Instant,
}

impl FragmentedWrite {
    /// It holds on to the memory, so no other bytes can be there.
    fn is_for(&self, data: &Bytes) -> bool {
        self.data.as_ptr_range() == data.as_ptr_range()
    }
}

impl Primary {
    /// Puts a piece of `data` in the stream, if it is the first or the next, and there is room.
    pub fn send_ahead<J: Journal, S>(
        &mut self,
        data: &Bytes,
        fragment: Range<usize>,
        env: &mut Env<'_, J, S>,
    ) {
        if !self.has_unwanted_room(fragment.len(), env) {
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
            self.push(edit.encode(), &edit, None, env);
        }
    }

    /// It waits for no room, as it may be what lets digestion make some.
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
