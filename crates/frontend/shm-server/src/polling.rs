//! Decides which logs are polled, so that a shard's work grows with its calls and not with its processes.
//!
//! A log is polled while it has a call, for a moment afterwards, and while its process may log writes.
//! Every other log is idle: it takes no logged write, and its process rings the doorbell after adding
//! anything else. So R9 never rests on the doorbell, which any process can tamper with.
//!
//! A slow sweep visits every channel. It finds the records whose bells were lost, and takes back what a
//! channel has stopped using.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use emberfs_shm::{Bell, Doorbell};
use emberfs_types::{Instant, ShardId, WAIT_MAX};
use rustix::net::{RecvFlags, recv};

use crate::Server;
use crate::channel::{Channel, ChannelId};
use crate::wakers::Wakers;

/// The most bells that a turn takes from the bitmap, and from the socket.
const BELLS_PER_TURN: usize = 64;

/// A log is polled for this long after a record, since calls come in runs.
const LINGER: Duration = Duration::from_millis(2);
/// How often polled logs are checked for idleness and for removal.
const REST_EVERY: Duration = Duration::from_millis(1);
/// A process keeps its tokens for this long after its last write, unless `POLLED_MAX` logs are polled.
const TOKENS_LAST: Duration = Duration::from_secs(2);
const POLLED_MAX: usize = 64;

/// The sweep visits each channel about this often, in steps of at most `SWEEP_STEP_MAX`.
const SWEEP_PERIOD: Duration = Duration::from_secs(2);
const SWEEP_STEP_MAX: usize = 128;
/// After this long without a record, a channel loses its buffers, or is closed if no program has it.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);
/// After this long without use, an intent file is removed, and so is a channel that is not needed.
const UNUSED_AFTER: Duration = Duration::from_secs(10);

pub struct Polling {
    doorbell: Doorbell,
    socket: OwnedFd,
    /// The channels whose logs are polled.
    pub awake: Vec<ChannelId>,
    by_bell: Vec<Option<ChannelId>>,
    rest_at: Instant,
    /// The next bell that the sweep visits, and when it last took a step.
    sweep: (usize, Instant),
}

impl Polling {
    /// Also gives the doorbell's file, and the maker of the sockets that wake the shard.
    pub fn new(runtime_dir: &Path, shard: ShardId) -> io::Result<(Self, OwnedFd, Wakers)> {
        let ((wakers, socket), (doorbell, file)) =
            (Wakers::new(runtime_dir, shard)?, Doorbell::new()?);
        let (awake, by_bell, rest_at, sweep) = Default::default();
        Ok((Self { doorbell, socket, awake, by_bell, rest_at, sweep }, file, wakers))
    }

    pub fn is_ringing(&self) -> bool {
        self.doorbell.is_ringing()
    }

    pub fn assign(&mut self, bell: Bell, channel: Option<ChannelId>) {
        self.by_bell.resize(self.by_bell.len().max(bell.index() + 1), None);
        self.by_bell[bell.index()] = channel;
    }

    fn owner(&self, bell: Bell) -> Option<ChannelId> {
        *self.by_bell.get(bell.index())?
    }
}

impl AsFd for Server {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.polling.socket.as_fd()
    }
}

impl Server {
    /// Takes the bells that processes have rung through their sockets.
    pub fn handle_sockets(&mut self) {
        let mut datagram = [0; 2];
        for _ in 0..BELLS_PER_TURN {
            let Ok(_) = recv(&self.polling.socket, &mut datagram, RecvFlags::DONTWAIT) else {
                return;
            };
            self.answer_bell(Bell::from_datagram(datagram));
        }
    }

    pub(crate) fn answer_doorbell(&mut self) {
        for _ in 0..BELLS_PER_TURN {
            let Some(bell) = self.polling.doorbell.take() else { return };
            self.answer_bell(bell);
        }
    }

    /// Looks at every log if the shard has not run for `gap`, and a process may have given up on a change
    /// meanwhile. That process must be fenced before its next call, however many bells are ahead of its own (R6).
    pub(crate) fn look_after_stall(&mut self, gap: Duration) {
        if gap >= WAIT_MAX / 2 {
            (0..self.polling.by_bell.len()).for_each(|index| self.answer_bell(Bell::new(index)));
        }
    }

    fn answer_bell(&mut self, bell: Bell) {
        if self.polling.owner(bell).is_none() {
            self.adopt_arrivals();
        }
        if let Some(id) = self.polling.owner(bell).filter(|id| self.channels[id].needs_waking()) {
            self.wake(id);
        }
    }

    pub(crate) fn wake(&mut self, id: ChannelId) {
        if self.channel(id).wake() {
            self.polling.awake.push(id);
        }
    }

    /// Stops polling the logs that no longer need it, and removes those that are finished.
    pub(crate) fn rest_logs(&mut self) {
        let now = self.now;
        if now < self.polling.rest_at {
            return;
        }
        self.polling.rest_at = now + REST_EVERY;
        self.sweep();
        self.note_stale_intents();
        let mut awake = std::mem::take(&mut self.polling.awake);
        let tokens_last = if awake.len() > POLLED_MAX { LINGER } else { TOKENS_LAST };
        awake.retain(|&id| {
            let receiver = &self.channels[&id].log.receiver;
            if receiver.is_closed() && !receiver.is_closing() {
                self.close(id);
            }
            let channel = self.channels.get_mut(&id).expect("only channels that exist are awake");
            if channel.log.receiver.is_finished() {
                self.remove(id);
                return false;
            }
            if now - channel.used < LINGER {
                return true;
            }
            if channel.has_stale_intents || channel.log.receiver.is_closing() {
                channel.trim_intents(&self.open_files.loggers);
            }
            (channel.may_log() && now - channel.changed < tokens_last) || !channel.go_idle()
        });
        self.polling.awake.append(&mut awake);
        let callers = self.polling.awake.iter().map(|id| &self.channels[id]);
        let callers = callers.filter(|it| it.has_call() || it.log.receiver.has_more()).count();
        let before = std::mem::replace(&mut self.callers, callers);
        if before != callers {
            self.node.callers.fetch_add(callers.wrapping_sub(before), Relaxed);
        }
    }

    /// Visits the channels that have become due. Calls wait meanwhile, so a busy shard takes many small steps.
    fn sweep(&mut self) {
        let ((first, stepped), bells) = (self.polling.sweep, self.polling.by_bell.len());
        let share = (self.now - stepped).min(SWEEP_PERIOD).as_micros() * bells as u128;
        let count = SWEEP_STEP_MAX.min((share / SWEEP_PERIOD.as_micros()) as usize);
        if count == 0 || self.arrivals.is_stopped() {
            return;
        }
        let rest = Duration::from_micros((share % SWEEP_PERIOD.as_micros()) as u64 / bells as u64);
        self.polling.sweep =
            ((first + count) % bells, Instant(self.now.0 - rest.as_nanos() as u64));
        let is_nearly_full = self.node.channel_pool.is_nearly_full();
        for index in (first..first + count).map(|index| index % bells) {
            if let Some(id) = self.polling.by_bell[index] {
                self.visit(id, is_nearly_full);
            }
        }
    }

    fn visit(&mut self, id: ChannelId, is_nearly_full: bool) {
        let channel: &mut Channel =
            self.channels.get_mut(&id).expect("a bell goes with its channel");
        if channel.needs_waking() {
            return self.wake(id);
        }
        if is_nearly_full {
            channel.note_cache_hits(self.now);
        }
        let unused = self.now - channel.used;
        channel.authenticator.lock().release_descriptors(self.now);
        if unused >= ABANDONED_AFTER {
            channel.drop_buffers();
        }
        if channel.is_idle() && self.now - channel.changed >= UNUSED_AFTER {
            channel.log.intents.remove();
        }
        // Most processes have a channel to the root's shard only because they asked it the way.
        let is_spare = match (channel.has_only_redirected(), is_nearly_full) {
            (true, true) => channel.is_idle(),
            (true, false) | (false, true) => unused >= UNUSED_AFTER,
            (false, false) => false,
        } && self.open_files.count(channel.process) == 0;
        let (is_attached, waits) = (channel.log.receiver.is_attached(), channel.waits_for_lock());
        if is_spare || (unused >= ABANDONED_AFTER && (!is_attached || (waits && self.has_left(id))))
        {
            self.close(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use emberfs_host::Handles;
    use emberfs_shm::{FileCall, OpenId, Request, now};
    use emberfs_types::FileId;
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;
    use crate::rig::{TREE, connect};

    const REQUEST: Request =
        Request::File { file: FileId::ROOT, open: OpenId(1), call: FileCall::Sync };

    #[test]
    fn a_bell_wakes_the_shard_even_while_that_stops() {
        let dir = tempfile::tempdir().unwrap();
        let (mut server, ring, sender) = connect(dir.path());
        let _waiter = sender.ask(&REQUEST, &[]).unwrap();
        server.arrivals.stop();
        assert!(!server.has_records());
        ring();
        let limit = Timespec { tv_sec: 60, tv_nsec: 0 };
        assert_eq!(poll(&mut [PollFd::new(&server, PollFlags::IN)], Some(&limit)), Ok(1));
        assert!(server.has_records());
    }

    #[test]
    fn a_stopped_server_is_unsettled_by_a_record_but_not_by_a_bell() {
        for has_record in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let (mut server, ring, sender) = connect(dir.path());
            let _waiter = has_record.then(|| sender.ask(&REQUEST, &[]).unwrap());
            server.adopt_arrivals();
            server.stop();
            while server.poll().is_some() {}
            ring();
            let limit = Timespec { tv_sec: 60, tv_nsec: 0 };
            assert_eq!(poll(&mut [PollFd::new(&server, PollFlags::IN)], Some(&limit)), Ok(1));
            assert!(server.polling.is_ringing());
            assert_eq!(server.is_settled(), !has_record);
        }
    }

    #[test]
    fn a_few_polls_keep_no_thread_awake_but_a_long_run_does() {
        let dir = tempfile::tempdir().unwrap();
        let (mut server, _, sender) = connect(dir.path());
        let poll = Request::File { file: FileId::ROOT, open: OpenId(1), call: FileCall::Stat };
        let is_busy = |_| {
            let waiter = sender.ask(&poll, &[]).unwrap();
            server.answer_bell(Bell::new(0));
            let is_busy = server.gather(now(), &mut Handles::default(), TREE);
            server.begin_deferred(&mut Handles::default(), TREE);
            assert!(waiter.outcome().is_some());
            is_busy
        };
        assert_eq!((0..20).position(is_busy), Some(8));
    }

    #[test]
    fn the_first_turn_after_a_stall_takes_every_record_without_a_bell() {
        let dir = tempfile::tempdir().unwrap();
        let (mut server, _, sender) = connect(dir.path());
        let mut gather = |at| server.gather(at, &mut Handles::default(), TREE);
        let began = now();
        assert!(!gather(began));
        let _waiter = sender.ask(&REQUEST, &[]).unwrap();
        assert!(!gather(began), "an idle log is not polled");
        assert!(gather(now() + WAIT_MAX));
    }
}
