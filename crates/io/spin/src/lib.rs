//! Waiting by spinning for a short time, before going to sleep.
//!
//! Waking a thread costs the waker more than most jobs do, and the woken thread then starts late. So
//! a thread that expects work or a lock very soon polls for it first.

#![forbid(unsafe_code)]

use std::hint::spin_loop;
use std::sync::mpsc::Receiver;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// About what it costs to sleep and be woken.
const LOCK_SPIN: Duration = Duration::from_micros(50);

/// The jobs of a queue, until it is closed and empty. Each is polled for during `budget`, with a
/// call of `idle` between attempts.
pub fn jobs<T>(queue: &Receiver<T>, budget: Duration, idle: fn()) -> impl Iterator<Item = T> {
    let next = move || poll(budget, idle, || queue.try_recv().ok());
    std::iter::from_fn(move || next().or_else(|| queue.recv().ok()))
}

/// Makes attempts until one succeeds, or until `budget` has run out.
pub fn poll<T>(budget: Duration, idle: fn(), attempt: impl Fn() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    while began.elapsed() < budget {
        if let found @ Some(_) = attempt() {
            return found;
        }
        idle();
    }
    None
}

/// Takes a lock that is held for a few microseconds at a time. [`Mutex::lock`] alone would sleep
/// after about one.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    let attempt = || mutex.try_lock().ok();
    let pause = || (0..8).for_each(|_| spin_loop());
    (attempt().or_else(|| poll(LOCK_SPIN, pause, attempt)))
        .unwrap_or_else(|| mutex.lock().expect("a panic ends the daemon"))
}
