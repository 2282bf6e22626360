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
    let next = move || poll(if trial::on('o') { Duration::from_micros(50) } else { budget }, idle, || queue.try_recv().ok());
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

/// Switches for a trial.
#[allow(missing_docs)]
pub mod trial {
    use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
    static WORD: AtomicU64 = AtomicU64::new(0);
    pub static FLUSHING: AtomicBool = AtomicBool::new(false);
    static EVENTS: std::sync::Mutex<Vec<[u64; 6]>> = std::sync::Mutex::new(Vec::new());
    pub fn on(letter: char) -> bool {
        WORD.load(Relaxed) & (1 << (letter as u8 - 64)) != 0
    }
    fn now() -> u64 {
        std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
    }
    pub fn note(kind: u64, [a, b, c, d]: [u64; 4]) {
        if WORD.load(Relaxed) != 0 {
            let event = [kind, now(), a, b, c, d];
            super::lock(&EVENTS).push(event);
        }
    }
    pub fn start() {
        let Ok(path) = std::env::var("EMBERFS_TRIAL") else { return };
        *EVENTS.lock().unwrap() = vec![[1; 6]; 3_000_000];
        EVENTS.lock().unwrap().clear();
        std::thread::spawn(move || loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            let all: Vec<_> = text.split(' ').collect();
            let text = all[(now() / 70_000) as usize % all.len()];
            let word = text.bytes().fold(0, |w, it| w | 1 << (it - 64));
            if WORD.swap(word, Relaxed) != 0 && word == 0 {
                let bytes: Vec<u8> = EVENTS.lock().unwrap().drain(..).flatten().flat_map(u64::to_le_bytes).collect();
                _ = std::fs::write(format!("{path}.{}", std::process::id()), bytes);
            }
            std::thread::sleep(std::time::Duration::from_micros(70_000 - now() % 70_000));
        });
    }
}
