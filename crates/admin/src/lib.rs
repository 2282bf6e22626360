//! A node's configuration file and its admin protocol: all that the daemon and the `emberfs` command share.

#![forbid(unsafe_code)]

pub mod activity;
pub mod backup;
pub mod certificate;
mod client;
mod config;
pub mod disks;
mod dovecot;
pub mod health;
mod hypervisor;
pub mod mounts;
pub mod moves;
mod protocol;
pub mod redundancy;
pub mod standby;
mod status;
pub mod summary;
mod units;
pub mod usage;

pub use certificate::load_tls;
pub use client::{Error, ask, ask_async, ask_at, connect, locate, runtime_dir_of, tell_at};
pub use config::{Config, ConfigError, LogFormat, Polling, TlsFiles};
pub use dovecot::{DOVECOT, DovecotSettings};
pub use emberfs_engine::resolve_paths;
pub use emberfs_journal::FlushMethod;
pub use emberfs_rocks::{Difference, ERASURE_DAYS, Scrub, ScrubResult};
pub use protocol::{
    DAEMON_SOCKET, FAULTS_FILE, Fault, Outcome, Request, Response, SUPERVISOR_SOCKET, TIMEOUT,
    TRASH_CALLS_MAX, Verdict, line,
};
pub use status::{PeerStatus, Protections, Protocol, Rebuilds, Status, Unapplied};
pub use units::{parse_duration, parse_mebibytes, parse_milliseconds, parse_seconds, parse_size};
