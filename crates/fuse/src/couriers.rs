//! Threads that deliver replies when the session's own thread has better things to do.
//!
//! Most of the cost of a reply is waking the caller's core: about 10 µs in a virtual machine,
//! several times what the call itself takes. One thread that does both is therefore busy waking.
//! But a sleeping courier costs just as much to wake as the caller, so one is woken only when calls
//! are queueing, and then polls for as long as replies keep coming.
//!
//! The kernel takes replies in any order. One that dies with the daemon is like any other request
//! that was left unanswered.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{hint, io};

use emberfs_types::Errno;

use crate::device::Device;

/// How long a courier polls for another reply.
const PATIENCE: Duration = Duration::from_micros(100);
/// The most replies that wait for one courier.
const LOAD_MAX: usize = 8;
/// A longer reply is not worth a second copy.
const BODY_MAX: usize = 16 << 10;

type Parcel = (u64, Result<Vec<u8>, Errno>);

#[derive(Debug, Default)]
pub struct Couriers {
    all: Vec<Courier>,
    /// Whether calls are queueing, so that a courier is worth waking.
    pub are_wanted: bool,
}

#[derive(Debug)]
struct Courier {
    parcels: SyncSender<Parcel>,
    state: Arc<State>,
    thread: JoinHandle<()>,
}

/// Only hints: the channel is what makes sure that a reply is delivered.
#[derive(Debug, Default)]
#[repr(align(64))]
struct State {
    is_awake: AtomicBool,
    load: AtomicUsize,
}

impl Couriers {
    pub fn hire(&mut self, device: &Device) -> io::Result<()> {
        let device = Device::new(device.as_fd().try_clone_to_owned()?)?;
        let (parcels, queue) = mpsc::sync_channel(LOAD_MAX);
        let state = Arc::<State>::default();
        let shared = state.clone();
        let thread = thread::Builder::new().name("courier".into()).spawn(move || {
            while let Some((unique, body)) = next(&queue, &shared) {
                device.reply(unique, body.as_deref().map_err(|&errno| errno));
                shared.load.fetch_sub(1, Relaxed);
            }
        })?;
        self.all.push(Courier { parcels, state, thread });
        Ok(())
    }

    /// Has a courier deliver the reply if that is the quicker way, and otherwise does so itself.
    pub fn reply(&self, device: &Device, unique: u64, body: Result<&[u8], Errno>) {
        match self.choose().filter(|_| body.map_or(0, <[u8]>::len) <= BODY_MAX) {
            Some(Courier { parcels, state, .. }) => {
                state.load.fetch_add(1, Relaxed);
                parcels.send((unique, body.map(<[u8]>::to_vec))).expect("a courier outlives us");
            }
            None => device.reply(unique, body),
        }
    }

    /// The first couriers are preferred, so that the last can go back to sleep.
    fn choose(&self) -> Option<&Courier> {
        let load = |courier: &&Courier| courier.state.load.load(Relaxed);
        let is_ready =
            |courier: &&Courier| courier.state.is_awake.load(Relaxed) && load(courier) == 0;
        self.all.iter().find(is_ready).or_else(|| {
            let wanted = self.all.iter().filter(|_| self.are_wanted);
            wanted.min_by_key(load).filter(|courier| load(courier) < LOAD_MAX)
        })
    }
}

impl Drop for Couriers {
    /// No reply may still be on its way when the next session has the kernel send requests again.
    fn drop(&mut self) {
        for Courier { parcels, thread, .. } in self.all.drain(..) {
            drop(parcels);
            _ = thread.join();
        }
    }
}

fn next(queue: &Receiver<Parcel>, state: &State) -> Option<Parcel> {
    let began = Instant::now();
    while began.elapsed() < PATIENCE {
        match queue.try_recv() {
            Err(TryRecvError::Empty) => hint::spin_loop(),
            other => return other.ok(),
        }
    }
    state.is_awake.store(false, Relaxed);
    let parcel = queue.recv().ok();
    state.is_awake.store(true, Relaxed);
    parcel
}
