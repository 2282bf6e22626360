//! The shared area: the inodes, names, contents and metadata entries of every copy on a node.
//!
//! All of its logic is here, over a [`Medium`] that only keeps ordered rows and blobs. So the
//! simulator, on [`MemoryMedium`], runs the code that ships.
//!
//! - A [`Reader`] answers queries: the core's from memory, and others from the disk.
//! - The [`Writer`] digests and imports. There is one, and only it changes the medium.
//! - [`Exports`] describe snapshots to copies that are behind.
//! - [`read_patch`] supplies blocks and rows to a copy whose own are damaged.
//! - A [`Sweep`] walks everything a step at a time, to scrub it. A [`Step`] can also find what to
//!   move out of a segment.
//! - A [`Scrub`] sums up a copy, to compare it with another.
//! - A [`VolumeSnapshot`] reads a whole copy, to back it up.
//!
//! A [`Worker`] runs them one job after another; a node gives them threads of their own.

#![forbid(unsafe_code)]

mod chunk;
mod contents;
mod digest;
mod export;
mod extent;
mod import;
mod key;
mod lost;
mod medium;
mod memory;
mod patch;
mod reader;
mod scrub;
mod snapshot;
mod stage;
mod sweep;
mod worker;
mod writer;

pub use export::Exports;
pub use extent::INLINE_MAX;
pub use key::{GROUP_PREFIX, MEDIUM_KEYS, SUMMARY_KEYS};
pub use lost::{Gap, blobs_of, record_gaps};
pub use medium::{Address, Batch, Fault, Medium, NonBlockingRead, Owner, Rows, View};
pub use memory::MemoryMedium;
pub use patch::read_patch;
pub use reader::Reader;
pub use scrub::{Difference, Scrub};
pub use snapshot::{DataRange, VolumeSnapshot};
pub use sweep::{Move, Step, Sweep};
pub use worker::Worker;
pub use writer::{FORMAT, OpenError, Writer};
