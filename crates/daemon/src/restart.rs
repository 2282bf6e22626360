//! Keeps calls within their deadline while one daemon gives way to the next (R11).
//!
//! The kernel and the library give a dead daemon's calls to its successor, without saying how long
//! they have waited. So a daemon that ends by itself records that in the runtime directory. The
//! supervisor adds the time for which no daemon ran, and tells the next one.

use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{env, fs, thread};

use emberfs_fuse::Outage;
use emberfs_shm::now;
use emberfs_types::{CALL_DEADLINE, Instant};
use tracing::{Span, warn};

use crate::{Config, Error};

/// Holds, in the environment of a daemon, how many milliseconds calls may already have waited.
pub const WAITED_VARIABLE: &str = "EMBERFS_WAITED_MS";

/// The file in the runtime directory that holds the time, in nanoseconds since boot.
const RECORD: &str = "waiting-since";

const REFUSE_EVERY: Duration = Duration::from_millis(1);

/// Records since when calls may have been waiting for a daemon that is about to end.
pub fn record_wait(runtime_dir: &Path, since: Instant) {
    let path = runtime_dir.join(RECORD);
    if let Err(error) = fs::write(&path, since.0.to_string()) {
        warn!("calls may wait too long: cannot write {}: {error}", path.display());
    }
}

/// Removes that record, and returns how long the calls have waited by now.
pub fn take_wait(runtime_dir: &Path) -> Option<Duration> {
    let path = runtime_dir.join(RECORD);
    let since = fs::read_to_string(&path).ok()?;
    _ = fs::remove_file(path);
    Some(now() - Instant(since.parse().ok()?))
}

/// Since when calls may have been waiting for this daemon, which has just started.
pub fn inherited_wait() -> Instant {
    let waited = env::var(WAITED_VARIABLE).ok().and_then(|millis| millis.parse::<u64>().ok());
    Instant(now().0.saturating_sub(waited.unwrap_or(0).saturating_mul(1_000_000)))
}

/// Runs `start`. From when the calls that began at `since` reach their deadline until `start` returns,
/// the mount's calls fail with `EIO`. A start can take minutes, if it rebuilds a large index.
pub fn refusing_late_calls<T>(
    config: &Config,
    device: BorrowedFd,
    since: Instant,
    start: impl FnOnce() -> Result<T, Error>,
) -> Result<T, Error> {
    let (starting, started) = mpsc::channel::<()>();
    let span = Span::current();
    let refuse = move || {
        let _span = span.entered();
        let lasts = |wait| started.recv_timeout(wait) == Err(RecvTimeoutError::Timeout);
        if lasts(since + CALL_DEADLINE - now()) {
            warn!("the daemon is still starting, so calls on the mount now fail with EIO");
            let mut outage = Outage::begin(device, config.fail_stop())?;
            outage.refuse()?;
            while lasts(REFUSE_EVERY) {
                outage.refuse()?;
            }
        }
        Ok::<(), Error>(())
    };
    thread::scope(|scope| {
        let refusing = scope.spawn(refuse);
        let outcome = start();
        drop(starting);
        refusing.join().expect("a panic ends the daemon").and(outcome)
    })
}
