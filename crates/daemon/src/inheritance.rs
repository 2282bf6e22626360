//! What a daemon inherits from its supervisor: variables in its environment, and descriptors.

use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::{env, fs, io};

use rustix::process::Pid;

use crate::Error;

/// Holds the supervisor's pid, in the environment of a daemon. Its standard input is `/dev/fuse`.
pub const SUPERVISOR_VARIABLE: &str = "EMBERFS_SUPERVISOR";
/// Is 1 in the environment of a daemon whose mount has a gate.
pub const GATE_VARIABLE: &str = "EMBERFS_GATE";

/// Holds the number of an inherited descriptor: the supervisor's memory for the
/// [`RestartProof`](emberfs_journal::RestartProof).
pub const PROOF_VARIABLE: &str = "EMBERFS_RESTART_PROOF";
/// The same for the memory in which the daemon keeps what it has heard of the map.
pub const MAP_CACHE_VARIABLE: &str = "EMBERFS_MAP_CACHE";

/// The supervisor, if this process is its daemon.
pub fn supervisor() -> Option<Pid> {
    Pid::from_raw(env::var(SUPERVISOR_VARIABLE).ok()?.parse().ok()?)
}

/// The socket to the supervisor's keeper of process logs, which is the standard output.
pub fn log_keeper() -> io::Result<OwnedFd> {
    io::stdout().as_fd().try_clone_to_owned()
}

/// Opens the supervisor's memory that `variable` names. A daemon that ran without
/// keeping it would leave it stale, so a failure is fatal.
pub fn inherited(variable: &str) -> Result<fs::File, Error> {
    let descriptor = env::var_os(variable).ok_or(Error::OldSupervisor)?;
    let path = Path::new("/proc/self/fd").join(descriptor);
    fs::File::options().read(true).write(true).open(&path).map_err(Error::file(&path))
}
