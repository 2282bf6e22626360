//! The daemon of a node: the threads, sockets, files and clocks around the pure engine.
//!
//! ```text
//! supervisor ── holds /dev/fuse; starts the daemon, and fails calls while it stays down
//!   ├─ invalidator ── invalidates the page cache, and ends the mount when the supervisor is gone
//!   └─ daemon
//!        engine threads ── the shards, the mount, the peers, the journal: the whole commit path
//!        coordinator ── the map, operators' requests, moves and repairs
//!        other threads ── whatever blocks: flushes, the shared area, DNS, sockets, logging;
//!                         and completion threads, which wake callers when many are answered
//! ```
//!
//! An engine thread never waits for a disk or a peer. This crate makes no protocol decisions,
//! because the simulator does not run it.

#![forbid(unsafe_code)]

// Its printing macros do not panic if the reader has gone or the disk is full.
#[macro_use]
extern crate emberfs_host;

mod absence;
mod activity;
mod admin_socket;
mod backup;
mod core;
mod daemon;
mod dirs;
mod disk_presence;
mod eio_log;
mod ended_mounts;
mod error;
mod freezes;
mod holder;
mod http;
mod identity;
mod inheritance;
mod journal_check;
mod journal_place;
mod kernel;
mod metrics;
mod migration;
pub mod mount_point;
mod moves;
mod process;
mod restart;
pub mod settings;
mod shared_area;
mod slow_disks;
mod supervisor;
mod twin;
mod usage;
mod watchdog;

use std::path::Path;

use emberfs_admin::Config;

pub use dirs::{is_too_full_to_reload, remove_runtime};
pub use disk_presence::Disks;
pub use ended_mounts::expect_recent_supervisor;
pub use error::Error;
pub use identity::{check_identities, expect_id};
pub use migration::{MigratingDirs, raise_version};

/// Runs a node until SIGINT or SIGTERM.
///
/// The supervisor starts the daemon, the invalidator and the holder by running this same
/// program, and the daemon starts its probers, its notifier and its slow disks' processes so. Those processes must also call this function. In the
/// daemon it does not return, and gives `purge_heap` a thread.
pub fn run(config: &Path, purge_heap: fn() -> !) -> Result<(), Error> {
    if let Ok(order) = std::env::var(emberfs_fuse::PROBER_VARIABLE) {
        return Ok(emberfs_fuse::run_prober(&order)?);
    }
    if let Some(mount) = std::env::var_os(emberfs_fuse::NOTIFIER_VARIABLE) {
        return Ok(emberfs_fuse::run_notifier(mount.as_ref())?);
    }
    if let Ok(settings) = std::env::var(holder::VARIABLE) {
        return holder::main(&settings);
    }
    if std::env::var_os(emberfs_shelf::SERVER_VARIABLE).is_some() {
        return Ok(emberfs_shelf::serve()?);
    }
    match inheritance::supervisor() {
        Some(supervisor) => daemon::main(config, supervisor, purge_heap),
        None if std::env::var_os(supervisor::INVALIDATOR_VARIABLE).is_some() => {
            supervisor::invalidator(&Config::load(config)?.pinned())
        }
        None => supervisor::main(config),
    }
}
