//! Runs the configured `on_move` command when this node becomes or stops being a volume's primary.
//!
//! A new daemon does not know what its predecessor reported, so it runs the command once for each
//! volume that it has a copy of. Commands run one at a time, and nothing else waits for them.
//! A command can outlive its daemon, so its standard input is an empty file that is locked while it runs.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{io, thread};

use emberfs_admin::Config;
use emberfs_types::Placement;
use rustix::process::{Pid, Signal, kill_process};
use tracing::warn;

use super::Moves;
use crate::ended_mounts::pids;
use crate::inheritance::SUPERVISOR_VARIABLE;

/// A command that takes longer is killed, so that the next can run.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(5);
/// In the runtime directory. Its time is that of the last command's start.
const LOCK: &str = "on-move.lock";

pub fn start(config: &Config, moves: Moves) -> io::Result<()> {
    if !config.on_move.is_empty() {
        let config = config.clone();
        thread::Builder::new().name("on-move".into()).spawn(move || follow(&config, &moves))?;
    }
    Ok(())
}

fn follow(config: &Config, moves: &Moves) {
    let (mut version, mut told) = (0, BTreeMap::new());
    if let Err(error) = await_earlier_command(&config.runtime_dir().join(LOCK)) {
        warn!("cannot wait for an earlier `on_move` command: {error}");
    }
    loop {
        for placement in moves.changed_since(&mut version) {
            let has_copy = placement.copies.contains(&config.node);
            let leads = has_copy && placement.primary == config.node;
            let is_news = told.insert(placement.volume, leads).map_or(has_copy, |led| led != leads);
            if is_news && let Err(error) = run(config, &placement, leads) {
                warn!(volume = %placement.volume, "the `on_move` command failed: {error}");
            }
        }
    }
}

/// Lets an earlier daemon's command have the rest of its time, and then kills it.
fn await_earlier_command(path: &Path) -> io::Result<()> {
    let lock = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        opened => opened?,
    };
    let used = lock.metadata()?.modified()?.elapsed().unwrap_or_default();
    let deadline = Instant::now() + COMMAND_TIMEOUT.saturating_sub(used);
    while let Err(TryLockError::WouldBlock) = lock.try_lock() {
        if Instant::now() > deadline {
            let path = path.canonicalize()?;
            let has_it =
                |pid: &u32| fs::read_link(format!("/proc/{pid}/fd/0")).is_ok_and(|it| it == path);
            let holders = pids()?.filter(has_it).filter_map(|pid| Pid::from_raw(pid.cast_signed()));
            holders.for_each(|pid| _ = kill_process(pid, Signal::KILL));
            break;
        }
        thread::sleep(POLL);
    }
    fs::remove_file(path)
}

fn run(config: &Config, placement: &Placement, leads: bool) -> io::Result<()> {
    let path = config.runtime_dir().join(LOCK);
    let lock = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&path)?;
    lock.try_lock()?;
    let outcome = run_with(config, placement, leads, lock);
    // What the command has left running is not waited for.
    outcome.and(fs::remove_file(path))
}

fn run_with(config: &Config, placement: &Placement, leads: bool, input: File) -> io::Result<()> {
    let mut child = Command::new(&config.on_move[0])
        .args(&config.on_move[1..])
        .env("EMBERFS_EVENT", if leads { "gained" } else { "lost" })
        .env("EMBERFS_VOLUME", placement.volume.to_string())
        .env("EMBERFS_PATH", &placement.path)
        .env("EMBERFS_MOUNT", &config.mount)
        .env("EMBERFS_PRIMARY", placement.primary.to_string())
        .env("EMBERFS_EPOCH", placement.epoch.to_string())
        .env_remove(SUPERVISOR_VARIABLE)
        // The daemon's own standard input is `/dev/fuse`, which the command must not inherit.
        .stdin(input)
        .spawn()?;
    let deadline = Instant::now() + COMMAND_TIMEOUT;
    loop {
        match child.try_wait()? {
            Some(status) if status.success() => return Ok(()),
            Some(status) => return Err(io::Error::other(status.to_string())),
            None if Instant::now() > deadline => child.kill()?,
            None => {}
        }
        thread::sleep(POLL);
    }
}
