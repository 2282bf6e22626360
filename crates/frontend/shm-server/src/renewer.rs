//! The renewers: threads that read the credentials of busy processes before their last reading expires.
//! Otherwise forty such processes take a sixth of an engine thread.
//!
//! A renewer only extends a reading that it finds unchanged, and counts from before it began to look. So if it is
//! late or frozen, the reading expires and the engine thread makes its own (R16).
//!
//! Each shard starts one, but all shards fill the first before they use the next, since a wake-up costs more than a look.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use emberfs_shm::{RECHECK_AFTER, now};

use crate::credentials::{Host, Subscription};

/// The most processes that one thread renews. Their full readings take a third of its time.
const PROCESSES_MAX: usize = 64;
/// A round begins when some reading has this long left, which covers a late timer and the round itself.
const AHEAD: Duration = Duration::from_micros(2500);
/// It extends all that have less than this left, so that they come to share one round.
const TOGETHER: Duration = Duration::from_millis(6);

/// One thread. Dropping it ends that.
pub struct Renewer {
    arrivals: Sender<(Subscription, Seat)>,
    seats: Seat,
}

/// Each of a thread's processes holds a clone.
type Seat = Arc<()>;

/// All of a node's renewers.
#[derive(Default)]
pub struct Renewers(Mutex<Vec<Weak<Renewer>>>);

impl Renewers {
    pub fn start(&self, host: Host) -> io::Result<Arc<Renewer>> {
        let (arrivals, receiver) = mpsc::channel();
        thread::Builder::new().name("renewer".into()).spawn(move || run(&receiver, host))?;
        let renewer = Arc::new(Renewer { arrivals, seats: Seat::default() });
        emberfs_spin::lock(&self.0).push(Arc::downgrade(&renewer));
        Ok(renewer)
    }

    /// Renews a process's reading for as long as it stays busy, if there is room.
    pub fn add(&self, subscription: Subscription) {
        let has_room = |it: &Arc<Renewer>| Arc::strong_count(&it.seats) <= PROCESSES_MAX;
        let first = emberfs_spin::lock(&self.0).iter().filter_map(Weak::upgrade).find(has_room);
        if let Some(renewer) = first {
            _ = renewer.arrivals.send((subscription, renewer.seats.clone()));
        }
    }
}

fn run(arrivals: &Receiver<(Subscription, Seat)>, mut host: Host) {
    let mut busy = Vec::new();
    while let Ok(first) = arrivals.recv() {
        busy.push(first);
        while !busy.is_empty() {
            busy.extend(arrivals.try_iter());
            // No process that arrives during the sleep expires before this.
            let (due, mut earliest) = (now() + TOGETHER, now() + RECHECK_AFTER);
            busy.retain(|(it, _)| {
                it.renew(due, &mut host).inspect(|&it| earliest = earliest.min(it)).is_some()
            });
            thread::sleep((earliest - now()).saturating_sub(AHEAD));
        }
    }
}
