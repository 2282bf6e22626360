//! Runs the configured `on_move` command when this node becomes or stops being a volume's primary.
//!
//! A new daemon does not know what its predecessor reported, so it runs the command once for each
//! volume that it has a copy of. Commands run one at a time, and nothing else waits for them.
//! A command can outlive its daemon, so a file names it for the next daemon.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_admin::Config;
use emberfs_types::Placement;
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use tracing::warn;

use super::Moves;
use crate::inheritance::SUPERVISOR_VARIABLE;

/// A command that takes longer is killed, so that the next can run.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(5);
/// In the runtime directory. It names the last command, and its time is that of the command's start.
const RECORD: &str = "on-move.last";

pub fn start(config: &Config, moves: Moves) -> io::Result<()> {
    if !config.on_move.is_empty() {
        let config = config.clone();
        thread::Builder::new().name("on-move".into()).spawn(move || follow(&config, &moves))?;
    }
    Ok(())
}

fn follow(config: &Config, moves: &Moves) {
    let (mut version, mut told) = (0, BTreeMap::new());
    if let Err(error) = await_earlier_command(&config.runtime_dir().join(RECORD)) {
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

/// What tells a running process from any other that has had its pid.
fn name_of(pid: Pid) -> Option<String> {
    let stat = Process::new(pid.as_raw_pid()).ok()?.stat().ok()?;
    (stat.state != 'Z').then(|| format!("{} {}", stat.pid, stat.starttime))
}

fn record(path: &Path, command: Pid) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(name_of(command).unwrap_or_default().as_bytes())
}

/// Lets an earlier daemon's command have the rest of its time, and then kills it. What it has started is left alone.
fn await_earlier_command(path: &Path) -> io::Result<()> {
    let name = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        read => read?,
    };
    let used = fs::metadata(path)?.modified()?.elapsed().unwrap_or_default();
    let deadline = Instant::now() + COMMAND_TIMEOUT.saturating_sub(used);
    let pid = name.split_once(' ').and_then(|(pid, _)| Pid::from_raw(pid.parse().ok()?));
    while let Some(pid) = pid.filter(|&pid| name_of(pid).as_ref() == Some(&name)) {
        if Instant::now() > deadline {
            return Ok(kill_process(pid, Signal::KILL)?);
        }
        thread::sleep(POLL);
    }
    Ok(())
}

fn run(config: &Config, placement: &Placement, leads: bool) -> io::Result<()> {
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
        .stdin(Stdio::null())
        .spawn()?;
    if let Err(error) = record(&config.runtime_dir().join(RECORD), Pid::from_child(&child)) {
        warn!("a new daemon would not wait for this `on_move` command: {error}");
    }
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
