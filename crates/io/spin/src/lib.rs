//! How the core thread's helpers wait for work.
//!
//! Waking a thread costs the core more than most jobs do, and the job then starts late. So a helper
//! that has just had one polls for the next, and sleeps only when none has come for a while.

#![forbid(unsafe_code)]

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

/// The jobs of a queue, until it is closed and empty. Each is polled for as long as `budget`
/// lasts, with a call of `idle` between looks.
pub fn jobs<T>(queue: &Receiver<T>, budget: Duration, idle: fn()) -> impl Iterator<Item = T> {
    let next = move || poll(budget, idle, || queue.try_recv().ok());
    std::iter::from_fn(move || next().or_else(|| queue.recv().ok()))
}

/// Looks until something is found, or `budget` has run out.
pub fn poll<T>(budget: Duration, idle: fn(), look: impl Fn() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    while began.elapsed() < budget {
        if let found @ Some(_) = look() {
            return found;
        }
        idle();
    }
    None
}
