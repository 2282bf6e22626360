//! Runs the configured `on_move` command when this node becomes or stops being a volume's primary.
//!
//! A new daemon does not know what its predecessor reported, so it runs the command once for each
//! volume that it has a copy of. Commands run one at a time, and nothing else waits for them.

use std::collections::BTreeMap;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{io, thread};

use emberfs_admin::Config;
use emberfs_types::Placement;
use tracing::warn;

use super::Moves;
use crate::inheritance::SUPERVISOR_VARIABLE;

/// A command that takes longer is killed, so that the next can run.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);

pub fn start(config: &Config, moves: Moves) -> io::Result<()> {
    if !config.on_move.is_empty() {
        let config = config.clone();
        thread::Builder::new().name("on-move".into()).spawn(move || follow(&config, &moves))?;
    }
    Ok(())
}

fn follow(config: &Config, moves: &Moves) {
    let (mut version, mut told) = (0, BTreeMap::new());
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
    let deadline = Instant::now() + COMMAND_TIMEOUT;
    loop {
        match child.try_wait()? {
            Some(status) if status.success() => return Ok(()),
            Some(status) => return Err(io::Error::other(status.to_string())),
            None if Instant::now() > deadline => child.kill()?,
            None => {}
        }
        thread::sleep(Duration::from_millis(5));
    }
}
