//! Runs blocking requests side by side, to hide the latency of the object store.

use std::sync::Mutex;
use std::thread;

use crate::Result;

pub const THREADS: usize = 16;

/// Calls `work` on each item, and returns the results in order. It stops at the first failure.
pub fn map<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    map_on(THREADS, items, work)
}

/// As [`map`], with at most so many threads.
pub fn map_on<T: Send, R: Send>(
    threads: usize,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let items: Vec<_> = items.into_iter().collect();
    let threads = threads.min(items.len());
    let queue = Mutex::new(items.into_iter().enumerate());
    let queue = || queue.lock().expect("nothing panics under the lock");
    let next = || queue().next();
    let drain = || -> Result<Vec<(usize, R)>> {
        let mut done = Vec::new();
        while let Some((at, item)) = next() {
            done.push((at, work(item).inspect_err(|_| queue().by_ref().for_each(drop))?));
        }
        Ok(done)
    };
    thread::scope(|scope| {
        let others: Vec<_> = (1..threads).map(|_| scope.spawn(drain)).collect();
        let mut done = drain()?;
        for other in others {
            done.extend(other.join().expect("a worker has panicked")?);
        }
        done.sort_unstable_by_key(|&(at, _)| at);
        Ok(done.into_iter().map(|(_, result)| result).collect())
    })
}
