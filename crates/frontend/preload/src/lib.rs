//! The preloaded library, which lets unmodified programs use the client library:
//! `LD_PRELOAD=libemberfs_preload.so`.
//!
//! Each hook first offers its call to [`emberfs_client::calls`]. If the client library declines,
//! the hook upgrades the call's descriptors, and calls the C library's function. `forwarded.rs`
//! lists the functions that always go to the kernel, but must not be given a placeholder (R15).
//! A call that goes on to the C library first pays the process's debt, unless its hook is a quiet one.
//!
//! Every hook has the same safety requirements as the C function that it replaces. Variadic
//! functions are declared with fixed arguments, which have the same calling convention on the
//! supported 64-bit machines.

#![allow(unsafe_code)]
#![expect(clippy::undocumented_unsafe_blocks, reason = "they all have the reason given above")]

mod hook;

mod attributes;
mod descriptors;
mod directory;
mod forwarded;
mod inotify;
mod io;
mod locks;
mod outputs;
mod paths;
mod polling;
mod process;
mod stat;
mod syscall;
mod trampoline;
mod transfer;
mod xattr;
