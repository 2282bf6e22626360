//! Who may use a file, and who must wait: the tables that a volume's primary keeps.
//!
//! Nothing here does I/O or reads a clock.

#![forbid(unsafe_code)]

pub mod files;
pub mod locks;

pub use files::{Access, GrantNumber, GrantReason, LeaseTable};
pub use locks::{Holder, LockTable};
