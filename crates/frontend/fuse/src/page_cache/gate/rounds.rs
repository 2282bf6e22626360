//! Sends the gate's verdicts in rounds, so that the callers who still wait can be inspected.
//!
//! Each verdict wakes every caller at the gate, and `/proc` shows a thread's system call only while it
//! sleeps. Among many callers, a look at a random moment would hardly ever find one
//! asleep. But a caller that has fallen asleep stays so until the next verdict. So the threads that still
//! have a caller to inspect get a turn just before each round.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{mem, thread};

use emberfs_types::Errno;

use super::Gate;

/// With more calls than this in the kernel's queue, a round waits for their verdicts too.
const QUEUED_MAX: usize = 8;
/// How long a round waits for each such call, and for each turn.
const DELAY_EACH: Duration = Duration::from_micros(100);
/// A caller can make an inspection last for ever, so either wait has these bounds.
const DELAY_MIN: Duration = Duration::from_millis(2);
const DELAY_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Rounds {
    state: Mutex<State>,
    turns_begin: Condvar,
    turns_end: Condvar,
}

#[derive(Default)]
struct State {
    /// The events that have been decided.
    verdicts: Vec<(OwnedFd, Result<(), Errno>)>,
    is_sending: bool,
    round: u64,
    /// How many threads wait for a turn, and how many have not ended theirs in this round.
    waiting: usize,
    turns: usize,
}

/// Delays a round until it is dropped.
pub struct Turn<'a>(&'a Rounds, u64);

impl Rounds {
    /// Sends a verdict, and all that come meanwhile, unless another thread is doing that.
    pub fn respond(&self, gate: &Gate, file: OwnedFd, verdict: Result<(), Errno>) {
        let mut state = self.state();
        state.verdicts.push((file, verdict));
        if mem::replace(&mut state.is_sending, true) {
            return;
        }
        while state.is_sending {
            drop(state);
            let queued = gate.queued();
            if queued > QUEUED_MAX {
                thread::sleep(delay(queued));
            }
            let verdicts = mem::take(&mut self.give_turns().verdicts);
            for (file, verdict) in &verdicts {
                gate.respond(file.as_raw_fd(), *verdict);
            }
            drop(verdicts);
            state = self.state();
            state.is_sending = !state.verdicts.is_empty();
        }
    }

    /// Waits until a round is about to be sent, but for at most `timeout`.
    pub fn await_turn(&self, timeout: Duration) -> Option<Turn<'_>> {
        let mut state = self.state();
        let last = state.round;
        state.waiting += 1;
        let waited = self.turns_begin.wait_timeout_while(state, timeout, |it| it.round == last);
        state = waited.expect("no thread panics").0;
        state.waiting -= usize::from(state.round == last);
        (state.round != last).then(|| Turn(self, last + 1))
    }

    pub fn is_busy(&self) -> bool {
        self.state().is_sending
    }

    fn give_turns(&self) -> MutexGuard<'_, State> {
        let mut state = self.state();
        state.round += 1;
        state.turns = mem::take(&mut state.waiting);
        if state.turns == 0 {
            return state;
        }
        self.turns_begin.notify_all();
        let timeout = delay(state.turns).max(DELAY_MIN);
        let waited = self.turns_end.wait_timeout_while(state, timeout, |it| it.turns > 0);
        waited.expect("no thread panics").0
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics")
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state();
        if state.round == self.1 {
            state.turns -= 1;
            if state.turns == 0 {
                self.0.turns_end.notify_one();
            }
        }
    }
}

fn delay(calls: usize) -> Duration {
    DELAY_EACH.saturating_mul(u32::try_from(calls).unwrap_or(u32::MAX)).min(DELAY_MAX)
}
