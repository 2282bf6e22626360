//! Starts the [holder](emberfs_fuse::Holder), and runs it.
//!
//! Its command line names no configuration, so that nobody takes it for one of the node's processes.

use std::os::fd::BorrowedFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::{env, io};

use emberfs_admin::{Config, LogFormat};
use emberfs_fuse::{Features, Gate, Holder, HolderLink, InvalidatorProcess};
use emberfs_host::FailStop;
use serde::{Deserialize, Serialize};
use tracing::{error, warn};

use crate::Error;
use crate::ended_mounts::Mounts;
use crate::process::start_logging;

/// Set in a holder, to its [`Settings`].
pub const VARIABLE: &str = "EMBERFS_GATE_HOLDER";
/// The words of a command that runs the holder. systemd kills a service's processes together, so the unit
/// gives one that moves the holder out of it.
const LAUNCHER_VARIABLE: &str = "EMBERFS_HOLDER_LAUNCHER";

#[derive(Serialize, Deserialize)]
struct Settings {
    mount: PathBuf,
    runtime_dir: PathBuf,
    fail_stop: Vec<String>,
    log_format: LogFormat,
}

/// Starts the holder of the mount that has just been [recorded](Mounts::add).
pub fn start(
    config: &Config,
    (device, features): (BorrowedFd, Features),
    gate: &Gate,
    invalidator: &InvalidatorProcess,
) -> io::Result<HolderLink> {
    let settings = serde_json::to_string(&Settings {
        mount: std::path::absolute(&config.mount)?,
        runtime_dir: std::path::absolute(config.runtime_dir())?,
        fail_stop: Vec::from_iter(config.protections().fail_stop),
        log_format: config.log_format,
    })?;
    let launch = |mut command: Command| {
        command.args(["node", "--config", "/dev/null"]);
        command.env(VARIABLE, &settings).env(Features::VARIABLE, features.to_string());
        HolderLink::start(command, device, gate, invalidator)
    };
    let launcher = env::var(LAUNCHER_VARIABLE).unwrap_or_default();
    if let [first, rest @ ..] = &launcher.split_whitespace().collect::<Vec<_>>()[..] {
        let mut command = Command::new(first);
        command.args(rest).arg(format!("/proc/{}/exe", std::process::id()));
        match launch(command) {
            Ok(link) => return Ok(link),
            Err(error) => {
                warn!("the holder stays in this service, since {first} has failed: {error}");
            }
        }
    }
    let mut command = Command::new("/proc/self/exe");
    command.arg0("gate-holder");
    launch(command)
}

/// The main function of a holder. `settings` is the value of [`VARIABLE`].
pub fn main(settings: &str) -> Result<(), Error> {
    let Settings { mount, runtime_dir, fail_stop, log_format } =
        serde_json::from_str(settings).map_err(io::Error::from)?;
    let (mounts, fail_stop) = (Mounts::load(&runtime_dir)?, FailStop::new(&fail_stop));
    let claim = mounts.claim_present()?;
    let mut holder = Holder::inherit(&mount)?;
    if !holder.outlast_node() {
        return Ok(());
    }
    let log = start_logging(log_format);
    warn!(mount = %mount.display(), "the node has been killed, so its holder ends the mount");
    let programs = fail_stop.clone();
    let kill_users = move |then: &dyn Fn()| mounts.kill_users_before(&programs, then);
    let denying =
        holder.end_mount((&mount, &runtime_dir), (Features::inherited(), fail_stop), kill_users);
    drop(claim);
    let denying =
        denying.inspect_err(|error| error!("old descriptors may give stale data: {error}"));
    drop(log);
    _ = Holder::close_log();
    _ = denying?.join();
    Ok(())
}
