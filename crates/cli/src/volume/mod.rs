//! `emberfs locate` and `emberfs volume`.

mod batch;
mod create;
mod last_backup;
mod new_paths;
mod remove;
mod set;
mod set_top;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use emberfs_admin::moves::Location;
use emberfs_placement::Target;
use emberfs_types::{NodeId, Placement};
use serde::Serialize;

use crate::cluster::{Cluster, wait_for};
use crate::survey::Survey;
use crate::volume_of::{volume_by_node, volume_of};
use crate::{links, list, node_id, print, show, status};
pub use create::{Create, TooFewNodes};
pub use remove::Remove;
pub use set_top::set_top;

#[derive(Args)]
pub struct Locate {
    /// A path inside a mount. It need not exist
    path: PathBuf,
    /// Follow no symbolic link inside the mount, as the HTTP endpoint does. This waits for a volume only if
    /// the node cannot reach the map
    #[arg(long)]
    no_follow: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Subcommand)]
pub enum Command {
    /// Make each PATH a volume, which is placed, replicated and taken over independently
    ///
    /// The names, owners, modes and times of the directories above a volume can no longer change.
    Create(create::Create),
    /// List the volumes, with their primaries, replicas, bytes and files
    ///
    /// The bytes and files are shown as `-` for a volume whose primary does not answer.
    List {
        /// A mount, or any path inside one [default: this server's mount]
        mount: Option<PathBuf>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Make a node the primary of these volumes, first copying those that it does not hold
    Move {
        /// Any path inside each volume, on any node's mount
        #[arg(value_name = "PATH", required = true)]
        paths: Vec<PathBuf>,
        /// The new primary
        #[arg(long, value_name = "NODE", value_parser = node_id)]
        to: NodeId,
        /// Show what would be moved, and change nothing
        #[arg(long)]
        dry_run: bool,
    },
    /// Set volumes' quotas and how long they keep removed files, and print their usage
    ///
    /// A change that would exceed the quota fails with EDQUOT, and deleting always works. `df` inside
    /// the volume shows the quota. Without an option, this only prints the usage.
    Set(set::Set),
    /// Remove empty volumes
    ///
    /// One atomic step checks that a volume is empty and closes it, so no new file can be lost. If the
    /// command is interrupted, run it again. To get the volume back, then run `volume create`.
    Remove(remove::Remove),
    /// Change the owner or mode of the cluster's top directory
    ///
    /// Once there are other volumes, every node takes these from the map, so `chmod` and `chown`
    /// cannot change them. A new cluster's top directory is root's, with mode 755.
    SetTop(set_top::SetTop),
}

fn table(rows: &[Location]) -> String {
    let mut text = String::from("volume  primary  replicas  epoch  path\n");
    for Location { volume, path, primary, replicas, epoch } in rows {
        let replicas = list(replicas);
        let _ = writeln!(text, "{volume:<6}  {primary:<7}  {replicas:<8}  {epoch:<5}  {path}");
    }
    text
}

/// A row of `volume list`. The usage is unknown if no node that answers serves the volume.
#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    location: Location,
    bytes: Option<u64>,
    files: Option<u64>,
}

fn list_volumes(cluster: &Cluster, json: bool) -> Result<()> {
    let members = cluster.members()?;
    let served = Survey::take(&cluster.config, &members)?.served();
    let row = |placement: &Placement| {
        let used = served.get(&placement.volume).and_then(|(_, space)| Some(space.as_ref()?.used));
        let (bytes, files) = used.map(|used| (used.bytes, used.files)).unzip();
        Listed { location: placement.into(), bytes, files }
    };
    let rows: Vec<_> = cluster.shown_volumes()?.iter().map(row).collect();
    let mut text = String::from("volume  primary  replicas  epoch       bytes       files  path\n");
    for Listed { location, bytes, files } in &rows {
        let Location { volume, path, primary, replicas, epoch } = location;
        let (replicas, bytes) = (list(replicas), bytes.map_or_else(|| "-".into(), show::size));
        let files = files.map_or_else(|| "-".into(), |files| files.to_string());
        let _ = writeln!(
            text,
            "{volume:<6}  {primary:<7}  {replicas:<8}  {epoch:<5}  {bytes:>10}  {files:>10}  {path}"
        );
    }
    print(&if json { serde_json::to_string(&rows)? } else { text });
    Ok(())
}

/// Makes each of these empty directories a volume, unless it is one, and spreads them over the nodes.
pub fn create_missing(paths: &[PathBuf], quiet: bool) -> Result<()> {
    create::Create::spread(paths.to_vec(), quiet).run().context(
"cannot make the volumes, each of which needs three nodes up. A restore into another directory makes none")
}

pub fn locate(Locate { path, no_follow, json }: &Locate) -> Result<()> {
    let path = if *no_follow { path.clone() } else { links::follow(path)? };
    let found = volume_by_node(&path, !no_follow)?;
    print(&if *json { serde_json::to_string(&found)? } else { table(&[found.location]) });
    Ok(())
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Create(create) => create.run()?,
        Command::Set(set) => set.run()?,
        Command::Remove(remove) => remove.run()?,
        Command::SetTop(set_top) => set_top.run()?,
        Command::List { mount, json } => {
            list_volumes(&Cluster::for_reading(&status::or_only_mount(mount.as_deref())?)?, json)?;
        }
        Command::Move { paths, to, dry_run } => hand_over(&paths, to, dry_run)?,
    }
    Ok(())
}

/// Returns once `to` is the primary of the volumes that hold `paths`, and answers.
pub fn hand_over(paths: &[PathBuf], to: NodeId, is_dry_run: bool) -> Result<()> {
    let cluster = Cluster::behind(&paths[0])?;
    let fleet = cluster.fleet()?;
    ensure!(fleet.is_active(to), "there is no active node {to}: see `emberfs node list`");
    ensure!(fleet.may_lead(to), "node {to} is cordoned; run `emberfs node uncordon {to}` first");
    let mut moves = BTreeMap::new();
    for path in paths {
        let placement = cluster.placement(volume_of(&links::follow_existing(path)?)?.volume)?;
        ensure!(!placement.is_removed(), "{} has been removed", placement.path);
        let target = Target::led_by(&fleet, &placement, None, to);
        moves.insert(placement.path.clone(), (placement, target));
    }
    crate::moves::carry_out(&cluster, moves.values().cloned().collect(), is_dry_run)?;
    // The map shows only that the node has claimed the volume. An answer shows that it serves it.
    for path in moves.keys().filter(|_| !is_dry_run) {
        wait_for("the new primary to answer", || File::open(cluster.path(path)).ok())
            .with_context(|| format!("{path} has moved, but see `emberfs status`"))?;
    }
    Ok(())
}
