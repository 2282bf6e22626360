//! The mount: the kernel's FUSE protocol, translated to and from [`emberfs_types::Call`].
//!
//! A supervisor calls [`mount()`] and keeps the descriptor. Each daemon that it starts makes a
//! [`Session`] of a copy, and drives it from the thread that runs the engine, which never waits
//! here. The daemon may have other threads help with replies. What has to wait for the kernel is
//! done by another process, the page cache [invalidator](run_invalidator).
//!
//! Invariants:
//! - The kernel is allowed to cache no name, attribute or data (R10). It still keeps the size
//!   and some pages of an open file, which [`PageCache`] corrects before a change is acknowledged.
//! - A node id is a [`emberfs_types::FileId::number`] and a file handle is a
//!   [`emberfs_types::Handle`]. No table stands behind either, so a new daemon inherits nothing.

mod abi;
mod capabilities;
mod decode;
mod device;
mod encode;
mod fail_stop;
mod handles;
mod mount;
mod opening;
mod outage;
mod page_cache;
mod proc_status;
mod processes;
mod session;
mod sys;

pub use device::{DeviceError, PendingReply};
pub use fail_stop::FailStop;
pub use handles::Handles;
pub use mount::{MountError, Options, mount, unmount};
pub use outage::Outage;
pub use page_cache::{CallbackView, InvalidatorProcess, PageCache, run_invalidator};
pub use proc_status::ProcStatus;
pub use processes::Processes;
pub use session::{Origin, Request, Session, Space};
