//! The cache in a process, which answers `stat`, lookups, listings and small reads without a round
//! trip to the node.
//!
//! ```text
//!  engine ── revokes ──▶ generation counters (control page) ◀── validates ──┐
//!     └── Source ──▶ Batch ── entries, in a reply ──▶ Cache (process memory) ┘
//! ```
//!
//! A cache hit gives the answer that the node would give the same process at that moment. These
//! invariants make it so:
//!
//! - The node makes an entry only for an answer that it could give at once, under a lease. So an
//!   entry shows nothing that is uncommitted, except for the process's own names and attributes (R5).
//! - An entry expires with the lease, by the process's own clock, which is read after the call
//!   began (R10). A frozen daemon therefore leaves nobody answering. On the primary's node, most entries
//!   follow the lease's [`Renewals`].
//! - The engine advances a generation counter before anyone can learn of a change. It never waits
//!   for a process, so a frozen process delays nobody.
//! - A logged write returns before the engine hears of it (R9). So nothing is cached about a file
//!   that another process may log writes to, and a process invalidates its entries for its own.
//! - Names are cached for one set of credentials, and used only while the node's last check of
//!   those credentials is recent (R16).
//!
//! Nothing here does I/O or reads a clock, so the simulator runs it. The process's side never
//! allocates.

#![forbid(unsafe_code)]

mod batch;
mod entry;
mod generations;
mod logged;
mod process;
mod read_ahead;
mod renewals;
mod siblings;
mod stat_ahead;
mod table;
mod tails;

pub use batch::{Batch, Source};
pub use entry::{Credentials, Identity, Target};
pub use generations::{COUNTERS, CacheBound, Generations, Sequence, Topic, Validity};
pub use logged::{Loggers, OwnWrites, WriteCount};
pub use process::{Cache, Validator};
pub use read_ahead::ReadAhead;
pub use renewals::Renewals;
pub use siblings::Siblings;
pub use stat_ahead::StatAhead;
pub use tails::Tails;
