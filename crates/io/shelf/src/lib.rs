//! Slow disks, as the [`Shelf`](emberfs_store::Shelf)s that hold a node's packs.
//!
//! ```text
//! DIR/label         the cluster, the node and the disk's own id
//! DIR/VOLUME/PACK   a pack
//! ```
//!
//! The daemon makes no system call on a slow disk, because a thread that is stuck in the kernel would
//! keep it from ending, and so from being reloaded. A child process for each disk makes them all.
//!
//! A disk is known by its label and not by its path, and the daemon never writes a label. So a directory
//! whose disk is not mounted is never taken for an empty disk, and two disks may change places.

#![forbid(unsafe_code)]

mod directory;
mod drives;
mod faults;
mod label;
mod server;
mod session;
mod wire;

use std::sync::{Mutex, MutexGuard};

pub use drives::{DriveStatus, Drives, Settings};
pub use emberfs_store::{ShelfId, ShelfSpace};
pub use faults::{Failure, Faults};
pub use label::{Label, Owner, Trouble};
pub use server::{SERVER_VARIABLE, serve};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic has stopped the process")
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("shelf")
        .json::<Label>("label")
        .json::<Faults>("faults")
        .postcard::<wire::Order>("order")
        .postcard::<wire::Request>("request")
        .postcard::<Result<wire::Vitals, Trouble>>("vitals")
        .postcard::<Result<(), emberfs_store::ShelfError>>("reply")
        .check();
}
