//! Puts the client library under unmodified programs: `LD_PRELOAD=libemberfs_preload.so`.
//!
//! Each hook offers its call to [`emberfs_client::calls`]. If that does not take it, the hook upgrades
//! the descriptors that the call names, and makes it through the C library. The functions that are
//! never served, but must not be given a placeholder, are listed in `forwarded.rs` (R15).
//!
//! Every function here is unsafe in the way of the one that it stands in for, and relies on the
//! same promises from its caller. Variadic ones are given a fixed form, which is the same thing on
//! the 64-bit machines that are supported.

#![allow(unsafe_code)]
#![expect(clippy::undocumented_unsafe_blocks, reason = "they all have the reason given above")]

mod hook;

mod attributes;
mod descriptors;
mod directory;
mod forwarded;
mod io;
mod locks;
mod paths;
mod process;
mod stat;
mod trampoline;
mod transfer;
mod xattr;
