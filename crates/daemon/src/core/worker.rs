//! An engine thread: waits for input, by polling or by sleeping, and gives turns to the dispatcher
//! and to the shards that have some.

use std::os::fd::AsFd;
use std::time::Duration;

use emberfs_shm::now;
use emberfs_types::{Instant, ShardId};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use super::dispatcher::Dispatcher;
use super::polling::Poller;
use super::shard::Shard;
use crate::{Error, Polling};

/// The kernel's timeouts stand still while the machine is suspended, and our deadlines do not.
const SLEEP_MAX: Duration = Duration::from_secs(1);

pub struct Worker {
    poller: Poller,
    dispatcher: Dispatcher,
    shards: Vec<Shard>,
}

impl Worker {
    /// Must be called on the thread that will run the worker.
    pub fn new(polling: Polling, dispatcher: Dispatcher, shards: Vec<Shard>) -> Self {
        Self { poller: Poller::new(polling), dispatcher, shards }
    }

    /// Serves until the shards have been told to stop, or until one cannot go on.
    pub fn run(&mut self) -> Result<(), Error> {
        while !self.shards.iter().all(Shard::has_stopped) {
            let now = now();
            let [dispatcher_is_ready, ready @ ..] = self.wait(now)?;
            if dispatcher_is_ready {
                self.dispatcher.dispatch()?;
            }
            let mut was_busy = dispatcher_is_ready;
            for (shard, is_ready) in self.shards.iter_mut().zip(ready) {
                was_busy |= shard.run(is_ready, &mut self.poller)?;
            }
            if !was_busy {
                self.poller.idle(now);
            }
        }
        Ok(())
    }

    /// Returns whose descriptors are readable: the dispatcher's, and then each shard's.
    fn wait(&mut self, now: Instant) -> Result<[bool; 1 + ShardId::COUNT], Error> {
        let may_sleep = !self.poller.polls(now);
        let wake_at = |shard: &mut Shard| if may_sleep { shard.prepare_to_sleep() } else { now };
        let deadline = self.shards.iter_mut().map(wake_at).fold(now + SLEEP_MAX, Instant::min);
        let timeout = (deadline - now).try_into().expect("a second is a valid timeout");

        let sources = [self.dispatcher.as_fd()].into_iter();
        let sources = sources.chain(self.shards.iter().map(Shard::as_fd));
        let mut sources: Vec<_> =
            sources.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)).collect();
        match poll(&mut sources, Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let is_ready = |at| sources.get(at).is_some_and(|it: &PollFd| !it.revents().is_empty());
        Ok(std::array::from_fn(is_ready))
    }
}
