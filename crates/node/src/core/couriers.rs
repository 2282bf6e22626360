//! Wakes the processes that have been answered.
//!
//! Waking a thread on another core takes several microseconds, more than most calls do. One or two
//! the core thread does itself, since a hand-off would only add another. But a crowd means that the
//! core is the bottleneck, and then it has better things to do.

use std::io;
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// The most deliveries that the core makes itself.
const FEW: usize = 2;
/// A courier with more batches than this is behind, and the core helps out.
const BATCHES_MAX: usize = 16;
/// How long a courier looks out for another batch before it sleeps.
const LINGER: Duration = Duration::from_micros(200);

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
    threads: Vec<(SyncSender<Vec<Delivery>>, JoinHandle<()>)>,
    turn: usize,
}

impl Couriers {
    pub fn start(count: usize) -> io::Result<Self> {
        let start = |_| {
            let (sender, batches) = sync_channel(BATCHES_MAX);
            Ok((
                sender,
                thread::Builder::new().name("courier".into()).spawn(move || run(&batches))?,
            ))
        };
        Ok(Self { threads: (0..count).map(start).collect::<io::Result<_>>()?, turn: 0 })
    }

    /// Empties `deliveries`.
    pub fn deliver(&mut self, deliveries: &mut Vec<Delivery>) {
        if deliveries.len() <= FEW || self.threads.is_empty() {
            return deliveries.drain(..).for_each(Delivery::make);
        }
        let share = deliveries.len().div_ceil(self.threads.len()).max(2 * FEW);
        while !deliveries.is_empty() {
            let batch = deliveries.drain(..share.min(deliveries.len())).collect();
            self.turn = (self.turn + 1) % self.threads.len();
            if let Err(TrySendError::Full(batch) | TrySendError::Disconnected(batch)) =
                self.threads[self.turn].0.try_send(batch)
            {
                batch.into_iter().for_each(Delivery::make);
            }
        }
    }
}

impl Drop for Couriers {
    /// A reply that was never delivered would be taken for a call in doubt by the next daemon.
    fn drop(&mut self) {
        for (sender, thread) in self.threads.drain(..) {
            drop(sender);
            let _ = thread.join();
        }
    }
}

fn run(batches: &Receiver<Vec<Delivery>>) {
    emberfs_patience::jobs(batches, LINGER, thread::yield_now).flatten().for_each(Delivery::make);
}
