//! The queues between the dispatcher, the coordinator and the shards. A sender never blocks.
//!
//! The queues have no limit of their own. Each sender is bounded instead: calls by the number of
//! threads that wait in the kernel, store events by the jobs submitted, and admin requests by their
//! socket.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, fence};

use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use emberfs_types::{ShardId, VolumeId};
use rustix::event::{EventfdFlags, eventfd};

use super::coordinator::Notice;
use super::shard::{Input, Shard};
use super::worker::Order;

/// A descriptor that is readable from when it is woken until it is reset.
#[derive(Clone)]
pub struct Waker(Arc<OwnedFd>);

impl Waker {
    pub fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?.into()))
    }

    pub fn wake(&self) {
        // The write fails only if the descriptor is readable already.
        _ = rustix::io::write(self, &1u64.to_ne_bytes());
    }

    pub fn reset(&self) {
        _ = rustix::io::read(self, &mut [0; 8]);
    }
}

impl AsFd for Waker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// The sending end of a queue. It makes a system call only if the receiver sleeps.
pub struct Mailbox<T> {
    queue: Sender<T>,
    is_asleep: Arc<AtomicBool>,
    waker: Waker,
}

/// The receiving end. As a descriptor, it becomes readable when something is posted after
/// [`Inbox::may_sleep`].
pub struct Inbox<T> {
    queue: Receiver<T>,
    is_asleep: Arc<AtomicBool>,
    waker: Waker,
}

pub fn channel<T>() -> io::Result<(Mailbox<T>, Inbox<T>)> {
    let ((sender, receiver), waker) = (unbounded(), Waker::new()?);
    let is_asleep = Arc::<AtomicBool>::default();
    let mailbox = Mailbox { queue: sender, is_asleep: is_asleep.clone(), waker: waker.clone() };
    Ok((mailbox, Inbox { queue: receiver, is_asleep, waker }))
}

impl<T> Mailbox<T> {
    /// Whether the receiver has taken all that was posted.
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn post(&self, item: T) {
        // The receiver is gone only while the daemon ends.
        _ = self.queue.send(item);
        fence(SeqCst);
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            self.waker.wake();
        }
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        let Self { queue, is_asleep, waker } = self;
        Self { queue: queue.clone(), is_asleep: is_asleep.clone(), waker: waker.clone() }
    }
}

impl<T> Inbox<T> {
    pub fn take(&self) -> impl Iterator<Item = T> {
        self.queue.try_iter()
    }

    /// Asks to be woken by the next post. Returns false if something is waiting already.
    pub fn may_sleep(&self) -> bool {
        self.is_asleep.store(true, SeqCst);
        fence(SeqCst);
        self.queue.is_empty()
    }

    /// Says that the receiver will look at the queue without being woken.
    pub fn woke(&self) {
        self.is_asleep.store(false, SeqCst);
    }

    /// Makes the descriptor unreadable again.
    pub fn reset(&self) {
        self.waker.reset();
    }
}

impl<T> AsFd for Inbox<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.waker.as_fd()
    }
}

/// The queues to every shard, every engine thread and the coordinator.
#[derive(Clone)]
pub struct Mailboxes {
    shards: Vec<Mailbox<Input>>,
    workers: Vec<Mailbox<Order>>,
    coordinator: Mailbox<Notice>,
    /// Tells the dispatcher that the store has events.
    store_events: Waker,
}

/// The other ends of the [`Mailboxes`].
pub struct Inboxes {
    pub(super) shards: Vec<Inbox<Input>>,
    pub(super) workers: Vec<Inbox<Order>>,
    pub(super) coordinator: Inbox<Notice>,
}

impl Mailboxes {
    pub fn new(engine_threads: usize) -> io::Result<(Self, Inboxes)> {
        let (shards, shard_inboxes) =
            ShardId::all().map(|_| channel()).collect::<Result<_, _>>()?;
        let (workers, worker_inboxes) =
            (0..engine_threads).map(|_| channel()).collect::<Result<_, _>>()?;
        let (coordinator, inbox) = channel()?;
        let inboxes =
            Inboxes { shards: shard_inboxes, workers: worker_inboxes, coordinator: inbox };
        Ok((Self { shards, workers, coordinator, store_events: Waker::new()? }, inboxes))
    }

    /// What the map service calls when it has an event.
    pub fn map_waker(&self) -> impl Fn() + Send + Sync + 'static {
        let waker = self.coordinator.waker.clone();
        move || waker.wake()
    }

    /// What the store calls when it has an event.
    pub fn store_waker(&self) -> impl Fn() + Send + Sync + 'static {
        let waker = self.store_events.clone();
        move || waker.wake()
    }

    pub(super) const fn store_events(&self) -> &Waker {
        &self.store_events
    }

    pub(super) const fn coordinator(&self) -> &Mailbox<Notice> {
        &self.coordinator
    }

    pub(super) fn worker(&self, number: usize) -> &Mailbox<Order> {
        &self.workers[number]
    }

    pub(super) fn stop_workers(&self) {
        self.workers.iter().for_each(|worker| worker.post(Order::Stop));
    }

    pub(super) fn shard(&self, shard: ShardId) -> &Mailbox<Input> {
        &self.shards[shard.index()]
    }

    pub(super) fn owner_of(&self, volume: VolumeId) -> &Mailbox<Input> {
        self.shard(ShardId::of(volume))
    }

    pub(super) fn broadcast(&self, input: impl Fn() -> Input) {
        self.shards.iter().for_each(|mailbox| mailbox.post(input()));
    }

    /// Has a shard run `task` in its next turn.
    pub(super) fn tell(&self, shard: ShardId, task: impl FnOnce(&mut Shard) + Send + 'static) {
        self.shard(shard).post(Input::Task(Box::new(task)));
    }

    /// Gives a shard's engine an event, after the writes that have been logged so far.
    pub fn report(&self, shard: ShardId, event: emberfs_engine::HostEvent) {
        self.tell(shard, move |it: &mut Shard| it.engine().handle_host(event));
    }

    /// Has every shard run `task` in its next turn.
    pub(super) fn tell_all(&self, task: impl FnOnce(&mut Shard) + Clone + Send + 'static) {
        ShardId::all().for_each(|shard| self.tell(shard, task.clone()));
    }

    /// Applies a change to all the links of every shard.
    pub(super) fn configure_links(
        &self,
        change: impl FnOnce(&mut emberfs_net::Net<super::wire::Wire>) + Clone + Send + 'static,
    ) {
        self.tell_all(move |shard| shard.configure_links(change));
    }

    /// Has a shard run `question`, and waits for the result. An engine thread must not call this.
    pub(super) fn ask<T: Send + 'static>(
        &self,
        shard: ShardId,
        question: impl FnOnce(&mut Shard) -> T + Send + 'static,
    ) -> T {
        self.begin_asking(shard, question)()
    }

    /// As [`Self::ask`], for every shard at once.
    pub(super) fn ask_all<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Shard) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let begin = |shard| self.begin_asking(shard, question.clone());
        let waits: Vec<_> = ShardId::all().map(begin).collect();
        waits.into_iter().map(|wait| wait()).collect()
    }

    fn begin_asking<T: Send + 'static>(
        &self,
        shard: ShardId,
        question: impl FnOnce(&mut Shard) -> T + Send + 'static,
    ) -> impl FnOnce() -> T {
        let (reply, result) = bounded(1);
        self.tell(shard, move |shard| _ = reply.send(question(shard)));
        // A shard that has failed drops the question, and the daemon is then about to exit.
        move || {
            result.recv().unwrap_or_else(|_| {
                loop {
                    std::thread::park();
                }
            })
        }
    }
}
