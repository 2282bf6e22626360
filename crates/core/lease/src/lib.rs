//! The tables of file leases and advisory locks that a volume's primary keeps.
//!
//! Nothing here does I/O or reads a clock.

#![forbid(unsafe_code)]

pub mod files;
pub mod locks;

pub use files::{Access, GrantNumber, GrantReason, LeaseTable};
pub use locks::{Holder, LockTable};
