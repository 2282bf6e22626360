//! The shared area: the inodes, names, contents and metadata entries of every copy on a node.
//!
//! All of its logic is here, over a [`Medium`] that only stores ordered rows and blobs. So the
//! simulator, on [`MemoryMedium`], runs the code that ships.
//!
//! - A [`Reader`] answers queries: an engine's from memory only, and others from the disk.
//! - The [`Writer`] digests and imports. There is one, and only it changes the medium.
//! - [`Exports`] send snapshots to copies that are behind.
//! - [`read_patch`] supplies blocks and rows to a copy whose own are damaged.
//! - A [`Sweep`] reads everything in small steps, to scrub it. A [`Step`] can also find the live
//!   data in a segment.
//! - A [`Scrub`] hashes a copy, to compare it with another.
//! - A [`VolumeSnapshot`] reads a whole copy, to back it up.
//! - A [`Repack`] moves old contents of a [`Tiered`] medium to a slow disk, which is a [`Shelf`].
//!
//! A [`Worker`] runs these jobs one after another. A real node runs them on separate threads.

#![forbid(unsafe_code)]

mod backfill;
mod changed;
mod changes;
pub mod checksum;
mod chunk;
mod cold;
mod contents;
mod digest;
mod export;
mod extent;
mod import;
mod key;
mod lost;
mod medium;
mod memory;
mod merge;
mod patch;
mod ranges;
mod reader;
mod reread;
mod retention;
mod scrub;
mod snapshot;
mod stage;
mod suspects;
mod sweep;
mod worker;
mod writer;

pub use changed::Changed;
pub use cold::{
    BINS, Choice, GENERATIONS_MAX, Lap, MemoryShelf, Pack, PackHash, PackId, PackName, PackWriter,
    Packs, Priority, Refills, Repack, RepackError, Seedbed, Shelf, ShelfError, ShelfId, ShelfSpace,
    TRANSFER_MAX, Tiered, TieredSnapshot, rewrites_of,
};
pub use export::Exports;
pub use extent::INLINE_MAX;
pub use key::{GROUP_PREFIX, MEDIUM_KEYS, SUMMARY_KEYS, coalesce, keys_of};
pub use lost::{Gap, blobs_of, is_segment_named, is_spliceable, record_gaps, record_spliced_gaps};
pub use medium::{Address, Batch, Fault, Medium, NonBlockingRead, Owner, Rows, View};
pub use memory::MemoryMedium;
pub use patch::{OwnBytes, read_patch};
pub use reader::Reader;
pub use reread::{LostContents, Reread};
pub use scrub::{Difference, RowSums, Scrub};
pub use snapshot::{DataRange, VolumeSnapshot};
pub use sweep::{Move, Step, Sweep};
pub use worker::Worker;
pub use writer::{FORMAT, OpenError, Writer};

#[test]
fn golden() {
    emberfs_golden::Golden::new("store")
        .postcard::<key::Versioned>("inode")
        .postcard::<emberfs_types::Entry>("entry")
        .postcard::<extent::Extent<'_>>("extent")
        .postcard::<lost::CopyRow>("copy")
        .postcard::<stage::StagedRows>("staged rows")
        .postcard::<chunk::Body>("chunk")
        .postcard::<chunk::Progress>("progress of a chunk")
        .postcard::<changes::Row>("change log")
        .postcard::<ranges::KeyRanges>("patch request")
        .postcard::<patch::Body>("patch")
        .postcard::<Vec<Owner>>("segment summary")
        .postcard::<cold::Seeded>("seeded part of a chunk")
        .text("format", &FORMAT.to_string())
        .check();
}
