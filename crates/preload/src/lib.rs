//! Puts the client library under unmodified programs: `LD_PRELOAD=libemberfs_preload.so`.
//!
//! Each hook offers its call to [`emberfs_client::calls`], and makes it through the C library if it
//! is not taken. Nothing depends on a call being hooked: one that goes around these functions goes
//! through the mount, and agrees with them (R15).
//!
//! Every function here is unsafe in the way of the one that it stands in for, and relies on the
//! same promises from its caller. Variadic ones are given a fixed form, which is the same thing on
//! the 64-bit machines that are supported.

#![allow(unsafe_code)]
#![expect(clippy::undocumented_unsafe_blocks, reason = "they all have the reason given above")]

mod hook;

mod descriptors;
mod io;
mod names;
mod signals;
mod stat;
