//! Wakes the processes that have been answered.
//!
//! Waking a thread on another core takes longer than most calls do. Now and then the core thread
//! does that itself, since waking a courier would cost as much. But a crowd is worth waking them for,
//! and a steady stream keeps them awake, so that handing over costs next to nothing.
//!
//! They share one queue. A woken process often takes the processor of whoever woke it, and what was
//! queued for that courier alone would wait until the process slept again.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use emberfs_types::Instant;

/// More deliveries than this at once are a crowd.
const FEW: usize = 4;
/// So many in a period are a stream.
const STREAM: usize = 150;
const PERIOD: Duration = Duration::from_millis(10);
/// With this many queued the couriers are behind, and the core helps out.
const QUEUE_MAX: usize = 512;
/// How long a courier looks out for another delivery before it sleeps.
const LINGER: Duration = Duration::from_millis(2);

/// An answer whose last step is a wake-up.
pub enum Delivery {
    Mount(emberfs_fuse::Parcel),
    Library(emberfs_channel::Wakeup),
}

impl Delivery {
    fn make(self) {
        match self {
            Self::Mount(parcel) => parcel.deliver(),
            Self::Library(wakeup) => wakeup.deliver(),
        }
    }
}

pub struct Couriers {
    /// `None` if there are no couriers.
    queue: Option<Sender<Delivery>>,
    threads: Vec<JoinHandle<()>>,
    /// The deliveries of this period, and of the one before.
    counts: [usize; 2],
    period_ends: Instant,
}

impl Couriers {
    pub fn start(count: usize) -> io::Result<Self> {
        let (queue, deliveries) = bounded(QUEUE_MAX);
        let start = |_| {
            let deliveries = deliveries.clone();
            thread::Builder::new().name("courier".into()).spawn(move || run(&deliveries))
        };
        let threads = (0..count).map(start).collect::<io::Result<_>>()?;
        let queue = (count > 0).then_some(queue);
        Ok(Self { queue, threads, counts: [0; 2], period_ends: Instant::default() })
    }

    /// Empties `deliveries`.
    pub fn deliver(&mut self, deliveries: &mut Vec<Delivery>, now: Instant) {
        if now >= self.period_ends {
            self.counts = [0, if now < self.period_ends + PERIOD { self.counts[0] } else { 0 }];
            self.period_ends = now + PERIOD;
        }
        self.counts[0] += deliveries.len();
        let is_worth_it = deliveries.len() > FEW || self.counts[1] >= STREAM;
        for delivery in deliveries.drain(..) {
            match self.queue.as_ref().filter(|_| is_worth_it) {
                Some(queue) => queue.try_send(delivery).unwrap_or_else(|it| it.into_inner().make()),
                None => delivery.make(),
            }
        }
    }
}

impl Drop for Couriers {
    /// A reply that was never delivered would be taken for a call in doubt by the next daemon.
    fn drop(&mut self) {
        self.queue = None;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn run(deliveries: &Receiver<Delivery>) {
    let poll = || emberfs_patience::poll(LINGER, thread::yield_now, || deliveries.try_recv().ok());
    while let Some(delivery) = poll().or_else(|| deliveries.recv().ok()) {
        delivery.make();
    }
}
