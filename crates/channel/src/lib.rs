//! The channel between a process and its node: both ends, so that they cannot disagree.
//!
//! ```text
//!  process ── Sender ──▶ process log (a ring) ──▶ Receiver ── node
//!          ◀──────────── answer slots ◀──────────
//!          ◀──────────── board (read-only, one for all processes): permits, "asleep"
//!          ── socket ──▶ hands over the two mappings and blanks, and serves as a doorbell
//!          ── mount  ──▶ knocks: what only the kernel can vouch for (R16)
//! ```
//!
//! Invariants:
//! - The node believes nothing in a process log. It copies a record and then checks it, keeps its
//!   own cursors, and survives the file being truncated under it.
//! - The process's end never allocates and never blocks on a lock, so it can run in a signal
//!   handler.

mod board;
mod greeting;
mod knock;
mod layout;
mod mark;
mod memory;
pub mod mount_table;
pub mod post;
mod protocol;
mod receiver;
mod sender;
mod truncation;

pub use board::{Board, BoardView};
pub use greeting::{Greeting, SOCKET};
pub use knock::Knock;
pub use layout::{Generation, LOG_BYTES, READ_MAX, SLOTS, Slot, WRITE_MAX};
pub use mark::Mark;
pub use protocol::*;
pub use receiver::{Corrupt, Received, Receiver, Wakeup};
pub use sender::{Published, Refusal, Sender, Waiter};

use emberfs_types::Instant;
use rustix::time::{ClockId, clock_gettime};

/// The one clock of a node and its processes: records are stamped with it, and leases and permits
/// run on it. It goes on while the machine is suspended.
pub fn now() -> Instant {
    let now = clock_gettime(ClockId::Boottime);
    Instant(now.tv_sec.cast_unsigned() * 1_000_000_000 + now.tv_nsec.cast_unsigned())
}
