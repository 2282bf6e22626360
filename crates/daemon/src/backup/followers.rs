//! Runs a [follower](emberfs_types::Standby) for each volume that this node leads as part of a standby.
//!
//! A follower works through the mount, which the daemon itself must never wait for. So it is a child process. It ends
//! with its epoch or after any failure, and the next starts only once it has gone. A standby serves no mail, so it does not give way.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use emberfs_admin::Status;
use emberfs_types::{Epoch, VolumeId};
use tracing::warn;

use super::Context;
use crate::inheritance::SUPERVISOR_VARIABLE;

const TICK: Duration = Duration::from_secs(1);
/// The longest pause between the starts of two followers that fail.
const PAUSE_MAX: Duration = Duration::from_secs(30);

struct Follower {
    epoch: Epoch,
    child: Child,
    started: Instant,
}

pub fn run(context: &Context, config_file: &Path) {
    let mut followers = BTreeMap::<VolumeId, Follower>::new();
    loop {
        thread::sleep(TICK);
        if followers.is_empty() && !context.has_standby() {
            continue;
        }
        let Some(status) = context.node_status() else { continue };
        let notes: BTreeMap<_, _> = status.standby().collect();
        followers.retain(|&volume, it| {
            let wanted = notes.get(&volume).filter(|_| epoch_of(&status, volume) == Some(it.epoch));
            let pause = wanted.map(|it| TICK * 2_u32.saturating_pow(it.failures).min(1 << 10) / 4);
            if wanted.is_none() {
                _ = it.child.kill();
            }
            let has_ended = matches!(it.child.try_wait(), Ok(Some(_)));
            if has_ended && wanted.is_none() {
                _ = fs::remove_dir_all(context.config.standby_cache(volume));
            }
            !has_ended || pause.is_some_and(|pause| it.started.elapsed() < pause.min(PAUSE_MAX))
        });
        for &volume in notes.keys() {
            let epoch = epoch_of(&status, volume).filter(|_| !followers.contains_key(&volume));
            let Some(epoch) = epoch else { continue };
            match start(config_file, volume, epoch) {
                Ok(follower) => _ = followers.insert(volume, follower),
                Err(error) => warn!(%volume, "the standby's follower cannot be started: {error}"),
            }
        }
    }
}

fn epoch_of(status: &Status, volume: VolumeId) -> Option<Epoch> {
    Some(status.engine.replication.volumes.iter().find(|it| it.volume == volume)?.epoch)
}

fn start(config_file: &Path, volume: VolumeId, epoch: Epoch) -> io::Result<Follower> {
    let mut child = Command::new("/proc/self/exe")
        .arg0("emberfs-follower")
        .args(["standby", "follower"])
        .arg(config_file)
        .args([std::process::id().to_string(), volume.0.to_string(), epoch.0.to_string()])
        .env_remove(SUPERVISOR_VARIABLE)
        // The daemon's own are `/dev/fuse` and a socket.
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()?;
    let lines = BufReader::new(child.stderr.take().expect("it is a pipe")).lines();
    let log =
        move || lines.map_while(Result::ok).for_each(|line| warn!(%volume, "standby: {line}"));
    _ = thread::Builder::new().name("standby-log".into()).spawn(log);
    Ok(Follower { epoch, child, started: Instant::now() })
}
