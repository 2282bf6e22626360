//! The renewer: a thread for each shard, which reads the credentials of busy processes before their last
//! reading expires. Otherwise forty such processes take a sixth of the engine thread.
//!
//! It only extends a reading that it finds unchanged, and counts from before it began to look. So if it is
//! late or frozen, the reading expires and the engine thread makes its own (R16).

use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use emberfs_shm::now;

use crate::credentials::{Host, Subscription};

/// The most processes that one thread renews, which takes half of its time.
const PROCESSES_MAX: usize = 128;
const PAUSE: Duration = Duration::from_millis(1);
/// A reading is repeated when it has this long left, which covers a pause and a round.
const AHEAD: Duration = Duration::from_micros(2500);

/// The shard's end. Dropping it ends the thread.
pub struct Renewer(SyncSender<Subscription>);

impl Renewer {
    pub fn start(host: Host) -> io::Result<Self> {
        let (sender, arrivals) = mpsc::sync_channel(PROCESSES_MAX);
        thread::Builder::new().name("renewer".into()).spawn(move || run(&arrivals, host))?;
        Ok(Self(sender))
    }

    /// Renews a process's reading for as long as it stays busy, if there is room.
    pub fn add(&self, subscription: Subscription) {
        _ = self.0.try_send(subscription);
    }
}

fn run(arrivals: &Receiver<Subscription>, mut host: Host) {
    let mut busy = Vec::new();
    while let Ok(first) = arrivals.recv() {
        busy.push(first);
        while !busy.is_empty() {
            thread::sleep(PAUSE);
            busy.extend(arrivals.try_iter());
            busy.truncate(PROCESSES_MAX);
            busy.retain(|it| it.renew(now() + AHEAD, &mut host).is_some());
        }
    }
}
