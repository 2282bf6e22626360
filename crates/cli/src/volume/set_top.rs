//! `emberfs volume set-top`.
//!
//! The change goes to two places: the root volume, whose primary checks the library's calls, and the
//! root volume's entry in the map, from which every node answers `stat`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::Args;

use emberfs_types::{AdminOp, Ancestor, FileId, Ownership, Placement, Timestamp, VolumeId};

use crate::cluster::{Cluster, wait_for};
use crate::print;
use crate::status::or_only_mount;

#[derive(Args)]
pub struct SetTop {
    /// A mount, or any path inside one [default: this server's mount]
    mount: Option<PathBuf>,
    /// The new mode, in octal
    #[arg(long, value_parser = octal_mode, required_unless_present_any = ["uid", "gid"])]
    mode: Option<u16>,
    /// The user id of the new owner
    #[arg(long)]
    uid: Option<u32>,
    /// The id of the new group
    #[arg(long)]
    gid: Option<u32>,
}

fn octal_mode(text: &str) -> Result<u16, &'static str> {
    u16::from_str_radix(text, 8)
        .ok()
        .filter(|&mode| mode <= 0o7777)
        .ok_or("give an octal mode, such as 755")
}

impl SetTop {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&or_only_mount(self.mount.as_deref())?)?;
        crate::standby::expect_none(&cluster, VolumeId::ROOT)?;
        let (uid, gid, mode) = attributes(&cluster)?;
        let (uid, gid) = (self.uid.unwrap_or(uid), self.gid.unwrap_or(gid));
        set_top(&cluster, Ownership { uid, gid, mode: self.mode.unwrap_or(mode) })
    }
}

fn attributes(cluster: &Cluster) -> Result<(u32, u32, u16)> {
    let top = fs::metadata(&cluster.config.mount)?;
    Ok((top.uid(), top.gid(), (top.mode() & 0o7777) as u16))
}

pub fn set_top(cluster: &Cluster, Ownership { uid, gid, mode }: Ownership) -> Result<()> {
    cluster.expect_writable()?;
    (cluster.administer(FileId::ROOT, AdminOp::Inherit { uid, gid, mode })?)
        .context("the root volume did not accept the change; see `emberfs status`")?;

    let now: i64 = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs().try_into()?;
    cluster
        .update(cluster.placement(VolumeId::ROOT)?, |old| {
            // Nodes keep the latest setting, so its time must grow even if this clock is behind.
            let seconds = old.way.first().map_or(now, |last| now.max(last.time.seconds + 1));
            let time = Timestamp { seconds, nanos: 0 };
            let way = vec![Ancestor { dir: FileId::ROOT, mode, uid, gid, time }];
            Some(Placement { way, ..old.clone() })
        })
        .context("the change has been made only in part; run this command again")?;
    let is_shown = || attributes(cluster).ok().filter(|&shown| shown == (uid, gid, mode));
    wait_for("this node to see the change in the map", is_shown)?;
    print(&format!("The top directory has owner {uid}, group {gid} and mode {mode:o}."));
    Ok(())
}
