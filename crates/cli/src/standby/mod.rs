//! `emberfs standby`: a second cluster that applies another's backups, until it is promoted.
//!
//! All state is in the volumes' own [entries](entry), so every command can be interrupted and run again, on any node.

mod entry;
mod follow;
mod follower;
mod leftovers;
mod owed;
mod promote;
mod promotion;
mod status;

use std::path::Path;

use anyhow::{Result, ensure};
use clap::Subcommand;
use emberfs_admin as admin;
use emberfs_admin::standby::Notes;
use emberfs_types::VolumeId;

use crate::cluster::Cluster;
use entry::Entry;

const REFUSAL: &str = "this cluster is a standby, and so read-only. Make the change in the cluster that it \
                       follows, or run `emberfs standby promote`";

#[derive(Subcommand)]
pub enum Command {
    /// Make this cluster read-only, and have it apply each new backup in a repository
    ///
    /// The command returns once that is set up. The cluster keeps the key and the command's `AWS_*` variables
    /// until it is promoted. Give the command again to change them.
    Follow(follow::Follow),
    /// Show which backup each volume equals, and how old that is
    Status(status::Status),
    /// Take the repository over, apply what is left, and make this cluster writable
    ///
    /// The other cluster can then no longer write to the repository. It can still take mail, so stop that first.
    /// If the command is interrupted, run it again.
    Promote(promote::Promote),
    /// Apply the backups of one volume. Only a node runs this
    #[command(hide = true)]
    Follower(follower::Arguments),
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Follow(follow) => follow.run(),
        Command::Status(status) => status.run(),
        Command::Promote(promote) => promote.run(),
        Command::Follower(follower) => follower.run(),
    }
}

/// Whether a volume is part of a standby. If it does not answer, the root volume does, which is promoted last.
fn is_on(cluster: &Cluster, volume: VolumeId) -> Result<bool> {
    let error = match Entry::read(cluster, volume) {
        Ok(entry) => return Ok(entry.is_on),
        Err(error) => error,
    };
    ensure!(
        volume != VolumeId::ROOT,
        "cannot tell whether this cluster is a standby, since the root volume does not answer ({error:#}). See \
         `emberfs status`, and try again"
    );
    is_on(cluster, VolumeId::ROOT)
}

/// Keeps a command from changing a standby, or a cluster that may be one.
pub fn expect_none(cluster: &Cluster, volume: VolumeId) -> Result<()> {
    ensure!(!is_on(cluster, volume)?, REFUSAL);
    Ok(())
}

/// The same, for a command that must work in an outage, and that the nodes or the repository refuse a standby anyway.
pub fn expect_none_known(cluster: &Cluster, volume: VolumeId) -> Result<()> {
    ensure!(!Entry::read(cluster, volume).is_ok_and(|it| it.is_on), REFUSAL);
    Ok(())
}

/// The volume that holds a path's directory, or the root volume if the node cannot tell.
pub fn volume_around(cluster: &Cluster, path: &Path) -> Result<VolumeId> {
    let inside = cluster.inside(path)?;
    let above = Path::new(&inside).parent().unwrap_or(Path::new("/"));
    Ok(admin::locate(&cluster.path(above)).map_or(VolumeId::ROOT, |it| it.volume))
}

/// Makes a new volume part of a standby, before it is started.
pub fn enlist(cluster: &Cluster, volume: VolumeId, notes: &Notes) -> Result<()> {
    let enlist = |entry: &mut Entry| {
        if entry.notes.id == 0 {
            (entry.is_on, entry.notes) = (true, Notes { id: rand::random(), ..notes.clone() });
        }
        Ok(())
    };
    Entry::update(cluster, volume, enlist).map(drop)
}
