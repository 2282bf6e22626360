//! How the core thread's helpers wait for work.
//!
//! Waking a thread costs the core more than most jobs do, and the job then starts late. So a helper
//! that has just had one polls for the next, and sleeps only when none has come for a while.

#![forbid(unsafe_code)]

use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

/// The jobs of a queue, until it is closed and empty. Each is polled for as long as `patience`
/// lasts, with a call of `idle` between looks.
pub fn jobs<T>(queue: &Receiver<T>, patience: Duration, idle: fn()) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let began = Instant::now();
        while began.elapsed() < patience {
            match queue.try_recv() {
                Err(TryRecvError::Empty) => idle(),
                other => return other.ok(),
            }
        }
        queue.recv().ok()
    })
}
