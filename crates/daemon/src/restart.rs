//! Keeps calls within their deadline while one daemon gives way to the next (R11).
//!
//! The kernel and the library give a dead daemon's calls to its successor, without saying how long
//! they have waited. So a file in the runtime directory says since when. The supervisor writes it before
//! it starts a daemon, which then keeps it current. If that daemon hangs, the file says when it last ran.

use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use emberfs_admin::Config;
use emberfs_engine::{HostEvent, KeptSession};
use emberfs_fuse::{DeviceError, Features, Outage, RefusedClose};
use emberfs_host::Processes;
use emberfs_shm::now;
use emberfs_types::{CALL_DEADLINE, Instant, LATE, LEASE_TERM, ShardId, WAIT_MAX};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing::{Span, warn};

use crate::Error;
use crate::core::Engine;

/// The file in the runtime directory that holds the time, in nanoseconds since boot.
const RECORD: &str = "waiting-since";

const REFUSE_EVERY: Duration = Duration::from_millis(1);

/// Records since when calls may have been waiting. If none is late, that is now.
pub fn record_wait(runtime_dir: &Path, since: Option<Instant>) {
    let path = runtime_dir.join(RECORD);
    if let Err(error) = fs::write(&path, since.unwrap_or_else(now).0.to_string())
        && since.is_some()
    {
        warn!("calls may wait too long: cannot write {}: {error}", path.display());
    }
}

/// Since when calls may have been waiting. Without a record, that is now.
pub fn waiting_since(runtime_dir: &Path) -> Instant {
    let record = fs::read_to_string(runtime_dir.join(RECORD)).ok();
    record.and_then(|nanos| nanos.parse().ok()).map_or_else(now, Instant)
}

/// How much longer calls may wait for a daemon, if the oldest may have `waited` so long already. That
/// call may have been answered since, so later ones are given as much time as the engine would give.
pub fn time_left(waited: Duration) -> Duration {
    WAIT_MAX.saturating_sub(waited).max(LATE)
}

/// Whether any call is waiting on the mount. If none is, later calls have not waited for the restart.
pub fn has_waiting_calls(device: BorrowedFd) -> bool {
    poll(&mut [PollFd::new(&device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
}

/// Fails some of the mount's calls, and has the next daemon fence those whose changes are in doubt.
pub fn refuse(outage: &mut Outage, config: &Config) -> Result<(), DeviceError> {
    outage.refuse_recording(Some(&config.runtime_dir()), |thread, volume, handle| {
        let process = Processes::new().and_then(|mut it| Ok(it.identify(thread)?));
        process
            .and_then(|it| {
                emberfs_shm_server::record_doubt(&config.runtime_dir(), it, volume, handle)
            })
            .inspect_err(|error| warn!("a change must wait for the next daemon: {error}"))
            .is_ok()
    })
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
        if lasts(time_left(now() - since).min(CALL_DEADLINE)) {
            warn!("the daemon is still starting, so calls on the mount now fail with EIO");
            let mut outage = Outage::begin(device, Features::inherited(), config.fail_stop())?;
            refuse(&mut outage, config)?;
            while lasts(REFUSE_EVERY) {
                refuse(&mut outage, config)?;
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

/// Tells new engines who has closed the files of their lost locks meanwhile.
pub fn report_refused_closes(runtime_dir: &Path, engines: &mut [Engine]) {
    RefusedClose::take_all(runtime_dir, |closes| {
        for engine in engines {
            let unknown = |handle| RefusedClose { process: Processes::UNKNOWN, handle, at: now() };
            let of_any_lock = || engine.lost_locks().map(|it| unknown(it.handle)).collect();
            for RefusedClose { process, handle, at } in closes.clone().unwrap_or_else(of_any_lock) {
                engine.handle_host(HostEvent::RefusedClose(process, handle, at));
            }
        }
    });
}

/// A file in the runtime directory, with the sessions that the last daemon has handed on, and until
/// when they may be used. After that time calls on the mount may have been [refused](refuse), and one of
/// those may be a close that should have ended a lock.
const KEPT_SESSIONS: &str = "kept-sessions";

/// The first time at which a call may be refused, if calls have waited `since` and the daemon ends `now`.
fn kept_until(since: Instant, now: Instant) -> Instant {
    /// The supervisor converts these times to another clock and back.
    const MARGIN: Duration = Duration::from_millis(50);
    (since + WAIT_MAX.saturating_sub(MARGIN)).min(now + LEASE_TERM)
}

/// Hands on the sessions that hold locks, given what each shard's engine has said of its own.
pub fn keep_sessions(runtime_dir: &Path, by_shard: Vec<Option<Vec<KeptSession>>>) {
    let all = by_shard.into_iter().collect::<Option<Vec<_>>>();
    let kept = all.filter(|all| all.len() == ShardId::COUNT).unwrap_or_default().concat();
    let until = kept_until(waiting_since(runtime_dir), now());
    let encoded = postcard::to_stdvec(&(until, &kept)).expect("sessions can be encoded");
    if !kept.is_empty()
        && let Err(error) = fs::write(runtime_dir.join(KEPT_SESSIONS), encoded)
    {
        warn!("the holders of locks will be fenced: cannot write {KEPT_SESSIONS}: {error}");
    }
}

/// The sessions that the last daemon has handed on, and by when this one must be ready to serve them.
/// The file is removed, since this one will use them.
pub fn take_sessions(runtime_dir: &Path) -> Result<(Instant, Vec<KeptSession>), Error> {
    let path = runtime_dir.join(KEPT_SESSIONS);
    let Ok(encoded) = fs::read(&path) else { return Ok(Default::default()) };
    fs::remove_file(&path).map_err(Error::file(&path))?;
    Ok(postcard::from_bytes(&encoded).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sessions_are_kept_through_a_stay_for_a_takeover_but_not_until_a_call_is_refused() {
        let since = Instant(0);
        for stop in (0..=4200).step_by(100).map(Duration::from_millis) {
            let (ended, until) = (since + stop, kept_until(since, since + stop));
            assert!(until - ended > Duration::from_millis(300), "no time to restart: {stop:?}");
            assert!(until - ended <= time_left(stop).min(LEASE_TERM), "{stop:?}");
        }
    }
}
