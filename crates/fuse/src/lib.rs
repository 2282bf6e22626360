//! The mount: the kernel's FUSE protocol, translated to and from [`emberfs_types::Call`].
//!
//! A supervisor calls [`mount()`] and keeps the descriptor. Each daemon that it starts makes a
//! [`Session`] of a copy, and drives it from the thread that runs the engine, which never waits
//! here. The daemon may have other threads help with replies. What has to wait for the kernel is
//! done by another process, the [warden](be_warden).
//!
//! Invariants:
//! - The kernel is allowed to cache no name, attribute or data (R10). What it remembers all the
//!   same, the size and some pages of an open file, is put right before a change is answered.
//! - A node id is a [`emberfs_types::FileId::number`] and a file handle is a
//!   [`emberfs_types::Handle`]. No table stands behind either, so a new daemon inherits nothing.

mod abi;
mod blinding;
mod decode;
mod device;
mod encode;
mod fail_stop;
mod guards;
mod handles;
mod intent;
mod memory;
mod mount;
mod opening;
mod outage;
mod powers;
mod processes;
mod session;
mod sys;
mod tether;
mod warden;

pub use device::{DeviceError, Parcel};
pub use fail_stop::FailStop;
pub use handles::Handles;
pub use memory::Watches;
pub use mount::{MountError, Options, mount, unmount};
pub use outage::Outage;
pub use processes::Processes;
pub use session::{Origin, Request, Session, Space};
pub use tether::{Tether, be_warden};
