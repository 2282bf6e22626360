//! Old contents, in packs on slow disks. `journal/packs.md` has the reasons.
//!
//! An extent in a pack is an ordinary row, whose address names the pack. These rules keep it safe:
//!
//! 1. A pack has a durable row before its file is created, and until its file has been removed. A
//!    file without a row is never deleted unasked, since the index may be an old one.
//! 2. No extent points to a pack until that is durable, and has been read back.
//! 3. A pack is deleted once no extent points to it, the index says so durably, and every older
//!    snapshot has been dropped.
//! 4. Only a snapshot reads packs. The writer and the engines have views, so no commit, digest or
//!    checkpoint can wait for a slow disk.
//! 5. Bytes that cannot be reached are *unavailable*, and count as damaged only if they are known
//!    to be gone, and the other copies have been [asked](refill) for them.

mod choice;
mod lap;
mod memory_shelf;
mod packs;
mod preloaded;
mod read_ahead;
mod refill;
mod repack;
mod row;
mod seed;
mod seeks;
mod shelf;
mod tiered;
mod writing;

pub use choice::Choice;
pub use lap::{BINS, GENERATIONS_MAX, Lap, rewrites_of};
pub use memory_shelf::MemoryShelf;
pub use packs::Packs;
pub use refill::Refills;
pub use repack::{Repack, RepackError};
pub use row::{Pack, PackHash};
pub(crate) use row::{recount, recount_volume};
pub use seed::Seedbed;
pub(crate) use seed::{Seeded, Sower};
pub(crate) use seeks::Seeks;
pub use shelf::{
    PackId, PackName, PackWriter, Priority, Shelf, ShelfError, ShelfId, ShelfSpace, TRANSFER_MAX,
};
pub use tiered::{Tiered, TieredSnapshot};
