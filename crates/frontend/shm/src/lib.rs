//! The channel between a process and its node. Both ends are here, so that they cannot disagree.
//!
//! ```text
//!  process ── Sender ──▶ process log (a ring) ──▶ Receiver ── node
//!          ◀──────────── reply slots ◀───────────
//!          ◀──────────── control page (read-only, shared by all processes)
//!          ── doorbell ──▶ a bitmap of the idle logs that have a record, and a socket that wakes the node
//!          ── mount  ──▶ probes: requests whose sender the kernel identifies (R16)
//! ```
//!
//! Invariants:
//! - The node trusts nothing in a process log. It copies a record and then checks it, keeps its
//!   own cursors, and survives the file being truncated under it.
//! - The process's end never allocates and never blocks on a lock, so it can run in a signal
//!   handler.

mod control_page;
mod debts;
mod doorbell;
mod exec_cookie;
pub mod fd_passing;
mod handshake;
mod intents;
mod layout;
mod leftover;
mod liveness;
mod memory;
pub mod mount_table;
mod probe;
mod protocol;
pub mod public_socket;
mod receiver;
mod sender;
mod truncation;
mod unconfirmed;

pub use control_page::{ControlPage, ControlView};
pub use debts::{PAYMENT, Terms};
pub use doorbell::{Bell, Doorbell, Ringer};
pub use exec_cookie::ExecCookie;
pub use handshake::{ChannelFiles, Handshake, SOCKET, TURNS_SUFFIX};
pub use intents::Intents;
pub use layout::{Appended, Counter, Generation, LOG_BYTES, READ_MAX, SLOTS, Slot, WRITE_MAX};
pub use leftover::Leftover;
pub use probe::{FAULT_SIGNALS, LockProbe, Probe, SyncProbe, WATCH_PROBE, is_upgrade_mask};
pub use protocol::*;
pub use receiver::{Corrupt, Received, Receiver, Wakeup};
pub use sender::{Published, Refusal, Sender, Waiter, Woken};
pub use truncation::GUARDED_MAX;
pub use unconfirmed::Unconfirmed;

use std::time::Duration;

pub use emberfs_host::now;
use rustix::time::{ClockId, clock_gettime};

/// The longest that a change of credentials or mounts can go unnoticed, if it bypasses the C library (R16).
pub const RECHECK_AFTER: Duration = Duration::from_millis(10);

/// The processor time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("time that was used is not negative")
}
