//! Virtual time, and the queue of scheduled events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// True time since the run began. No node can read it.
pub type Time = Duration;

/// Events in order of time, and then of when they were added.
pub struct EventQueue<E> {
    now: Time,
    added: u64,
    /// Holds only the places of events, so that it is cheap to keep in order.
    due: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Vec<Option<E>>,
    free: Vec<usize>,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        let (events, free) = (Vec::new(), Vec::new());
        Self { now: Time::ZERO, added: 0, due: BinaryHeap::new(), events, free }
    }

    pub const fn now(&self) -> Time {
        self.now
    }

    pub fn at(&mut self, time: Time, event: E) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.added += 1;
        self.due.push(Reverse((time.max(self.now), self.added, place)));
    }

    pub fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// Moves on to the next event, or to `limit` if that comes first.
    pub fn advance(&mut self, limit: Time) -> Option<E> {
        let Some(&Reverse((time, _, place))) = self.due.peek().filter(|next| next.0.0 <= limit)
        else {
            self.now = limit;
            return None;
        };
        self.due.pop();
        self.free.push(place);
        self.now = time;
        self.events[place].take()
    }
}
