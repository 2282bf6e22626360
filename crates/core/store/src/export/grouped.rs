//! Reads many ranges of keys through one scan. A seek costs as much as some tens of steps.

use std::ops::Range;

use emberfs_types::Damage;

use crate::Rows;
use crate::key::Key;

/// A scan that can be narrowed to one range after another, in order.
pub struct Grouped<R> {
    rows: R,
    keys: Range<Key>,
    /// The last row that was read.
    key: Vec<u8>,
    value: Vec<u8>,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// That row has been returned, or there is none yet.
    Taken,
    /// It belongs to a later range.
    Held,
    Ended,
}

impl<R: Rows> Grouped<R> {
    pub fn new(rows: R) -> Self {
        let (keys, key, value) = Default::default();
        Self { rows, keys, key, value, state: State::Taken }
    }

    /// Goes on to these keys, which follow all that it has returned.
    pub fn within(&mut self, keys: Range<Key>) -> &mut Self {
        self.keys = keys;
        self
    }
}

impl<R: Rows> Rows for Grouped<R> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        while self.state == State::Taken
            || (self.state == State::Held && self.key[..] < self.keys.start[..])
        {
            self.state = State::Ended;
            if let Some((key, value)) = self.rows.next()? {
                key.clone_into(&mut self.key);
                value.clone_into(&mut self.value);
                self.state = State::Held;
            }
        }
        if self.state == State::Ended || self.key[..] >= self.keys.end[..] {
            return Ok(None);
        }
        self.state = State::Taken;
        Ok(Some((&self.key, &self.value)))
    }
}
