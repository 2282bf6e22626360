//! Lets the processes that handle mail go first, on a node that has thousands which only poll.
//!
//! A restart of the daemon closes every channel. If a whole crowd then queued on the mount, or asked for
//! new channels at once, mail would wait behind it for seconds. So the next poll of a process that has
//! lately done nothing else waits for its *turn*, and the turns are spread evenly over a period that
//! grows with the crowd (`journal/reload-in-a-crowd.md`). No other call waits, and no answer changes.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use emberfs_shm::{Request, now};
use emberfs_types::{CALL_DEADLINE, Instant};

use crate::connection::{ChannelKey, Connection};
use crate::process::Process;
use crate::sys;

/// Fewer channels than this are no crowd.
const CROWD_MIN: u32 = 512;
/// The time between two processes' turns, and the longest that it takes until all have had one.
const TURN: Duration = Duration::from_micros(200);
const PERIOD_MAX: Duration = Duration::from_secs(2);
/// A process is a poller once its calls have been polls for this long.
const POLLER_AFTER: Duration = Duration::from_millis(400);

/// It is for all channels, since a process that delivers mail to one shard may only poll another.
pub static HISTORY: History = History::new();

/// What a process has asked its nodes lately.
pub struct History {
    /// The time of its first poll after any other call, or zero.
    polling_since: AtomicU64,
    is_poller: AtomicBool,
}

impl History {
    const fn new() -> Self {
        Self { polling_since: AtomicU64::new(0), is_poller: AtomicBool::new(false) }
    }

    pub fn note(&self, request: &Request, now: Instant) {
        match self.polling_since.load(Relaxed) {
            _ if !request.is_poll() => self.forget(),
            0 => self.polling_since.store(now.0, Relaxed),
            since => self.is_poller.store(now - Instant(since) >= POLLER_AFTER, Relaxed),
        }
    }

    pub fn is_poller(&self) -> bool {
        self.is_poller.load(Relaxed)
    }

    /// Each new channel does this, so a child does not inherit the history, and no call waits twice.
    pub fn forget(&self) {
        self.polling_since.store(0, Relaxed);
        self.is_poller.store(false, Relaxed);
    }
}

/// The pauses before a channel's turns. It has one in each period, until a call would have timed out.
fn turns(channel: u32, period: Duration) -> impl Iterator<Item = Duration> {
    // Fibonacci hashing spreads a node's consecutive ids evenly.
    let first = period * (channel.wrapping_mul(0x9e37_79b9) >> 16) / (1 << 16);
    let further = CALL_DEADLINE.saturating_sub(first).as_micros() / period.as_micros();
    [first].into_iter().chain((0..further).map(move |_| period))
}

impl Connection {
    pub fn is_in_crowd(&self) -> bool {
        self.control.channels() >= CROWD_MIN
    }

    /// The turns of this channel, if a crowd has just lost its daemon.
    fn turns(&self) -> Option<impl Iterator<Item = Duration> + use<>> {
        let control = &self.control;
        ((control.is_stopping() || control.is_dead()) && self.is_in_crowd()).then_some(())?;
        let period = (TURN * control.channels()).min(PERIOD_MAX);
        (now() - control.heartbeat() < PERIOD_MAX).then(|| turns(self.channel, period))
    }
}

impl Process {
    /// Comes before a poll. If the process must wait for its turn to reconnect, it does both.
    pub fn give_way(&self, key: ChannelKey) {
        if HISTORY.is_poller()
            && let Some(mut turns) = self.with_old_connection(key, Connection::turns)
        {
            turns.any(|pause| {
                sys::sleep(pause);
                self.retry_now(key);
                self.with_connection(key, |it| Some(!it.sender.is_closed())) == Some(true)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use emberfs_shm::{FileCall, OpenId};
    use emberfs_types::FileId;

    use super::*;

    /// Whether a process is a poller after these calls, each at its millisecond.
    fn is_poller(calls: &[(u64, FileCall)]) -> bool {
        let history = History::new();
        for &(at, call) in calls {
            let request = Request::File { file: FileId::ROOT, open: OpenId(1), call };
            history.note(&request, Instant(1) + Duration::from_millis(at));
        }
        history.is_poller()
    }

    #[test]
    fn only_a_process_that_has_gone_on_polling_gives_way() {
        use FileCall::{Stat, Sync};
        assert!(is_poller(&[(0, Sync), (1, Stat), (1000, Stat)]));
        assert!(!is_poller(&[(0, Sync), (60_000, Stat), (60_001, Stat)]));
        assert!(!is_poller(&[(0, Stat), (1000, Stat), (1001, Sync), (1002, Stat)]));
    }

    #[test]
    fn the_turns_of_a_crowd_are_spread_evenly_and_end_before_a_call_times_out() {
        for step in 1..=9 {
            let mut by_tenth = [0; 20];
            for channel in (0..10_000).map(|it: u32| (it * step).wrapping_sub(5000)) {
                let pauses: Vec<_> = turns(channel, PERIOD_MAX).collect();
                by_tenth[pauses[0].as_millis() as usize / 100] += 1;
                assert!(pauses.len() >= 2 && pauses.iter().sum::<Duration>() <= CALL_DEADLINE);
            }
            assert!(by_tenth.iter().all(|it| (450..550).contains(it)), "{by_tenth:?}");
        }
    }
}
