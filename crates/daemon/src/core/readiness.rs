//! An engine thread's epoll set, which holds the descriptors of all the shards whose home it is.
//!
//! One system call then says which sockets to read, and costs the same for one shard as for nine.
//! Everything is level-triggered, so a thread that covers for another may ask that thread's set, and
//! takes no event away from it.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use emberfs_types::ShardId;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::io::{Errno, Result};

/// The kernel reports the rest in rotation, so a flood of sockets cannot starve the others.
const EVENTS_PER_PASS: usize = 128;
/// A token's top byte says whose it is: the thread's own if zero, and otherwise a shard's.
const OWNER_SHIFT: u32 = 56;

/// The first of a shard's tokens.
pub const fn first_token(shard: ShardId) -> u64 {
    (shard.index() as u64 + 1) << OWNER_SHIFT
}

/// A handle on one thread's set.
#[derive(Clone)]
pub struct PollSet(Arc<OwnedFd>);

impl PollSet {
    pub fn new() -> Result<Self> {
        Ok(Self(epoll::create(epoll::CreateFlags::CLOEXEC)?.into()))
    }

    pub fn add(&self, source: impl AsFd, token: u64) -> Result<()> {
        epoll::add(&self.0, source, EventData::new_u64(token), EventFlags::IN)
    }

    pub fn remove(&self, source: impl AsFd) -> Result<()> {
        epoll::delete(&self.0, source)
    }

    /// The descriptor, for an owner of sockets that adds them itself.
    pub fn epoll(&self) -> Arc<OwnedFd> {
        self.0.clone()
    }
}

impl PartialEq for PollSet {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// What a set has last reported.
pub struct Ready(Vec<Event>);

impl Default for Ready {
    fn default() -> Self {
        Self(Vec::with_capacity(EVENTS_PER_PASS))
    }
}

impl Ready {
    /// Asks a set, and waits for up to `timeout` if nothing is ready.
    pub fn wait(&mut self, set: &PollSet, timeout: Duration) -> Result<()> {
        self.0.clear();
        let timeout = timeout.try_into().expect("no thread sleeps for centuries");
        match epoll::wait(&set.0, spare_capacity(&mut self.0), Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub fn has(&self, token: u64) -> bool {
        self.0.iter().any(|event| event.data.u64() == token)
    }

    /// A shard's tokens, each with what it is ready for.
    pub fn of(&self, shard: ShardId) -> impl Iterator<Item = (u64, EventFlags)> {
        let all = self.0.iter().map(|event| (event.data.u64(), event.flags));
        all.filter(move |(token, _)| (token ^ first_token(shard)) >> OWNER_SHIFT == 0)
    }
}

#[test]
fn an_event_is_reported_for_its_shard_alone_and_to_every_thread_that_asks() {
    let (set, waker) = (PollSet::new().unwrap(), super::mailbox::Waker::new().unwrap());
    let shard = ShardId::all().last().unwrap();
    set.add(&waker, first_token(shard) + 7).unwrap();
    let concerned = || {
        let mut ready = Ready::default();
        ready.wait(&set, Duration::ZERO).unwrap();
        assert!(!ready.has(7));
        ShardId::all().filter(|&it| ready.of(it).next().is_some()).collect::<Vec<_>>()
    };
    waker.wake();
    assert_eq!([concerned(), concerned()], [[shard]; 2]);
    waker.reset();
    assert_eq!(concerned(), []);
}
