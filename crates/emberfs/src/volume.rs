//! `emberfs locate` and `emberfs volume`.

use std::fmt::Write;
use std::fs::{self, DirBuilder, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use emberfs_harness::wait_for;
use emberfs_map::Map;
use emberfs_node::admin::{self, Request};
use emberfs_node::{Config, mounts};
use emberfs_types::{Epoch, FileId, InodeId, Name, NodeId, Placement, VolumeId};
use serde::Serialize;

use crate::blueprint::COPIES;
use crate::{list, node_id, print, status};

/// Long enough for a takeover to end first, and for the new primary to catch up.
const MOVE_PATIENCE: Duration = Duration::from_secs(30);
/// A request can be lost, or given up by a primary whose replica lags.
const MOVE_REPEAT: Duration = Duration::from_millis(500);
/// A volume's number fills the bits of an inode number that the inode leaves.
const VOLUMES_MAX: u32 = 1 << (u64::BITS - InodeId::BITS);

#[derive(Args)]
pub struct Locate {
    /// A path inside a mount. It need not exist
    path: PathBuf,
    /// Prints JSON
    #[arg(long)]
    json: bool,
}

#[derive(Subcommand)]
pub enum Command {
    /// Makes each PATH a volume of its own, placed, ordered and taken over apart from the rest
    Create {
        /// Empty or new directories inside a mount
        #[arg(value_name = "PATH", required = true)]
        paths: Vec<PathBuf>,
        /// The node that leads them [default: the mount's]
        #[arg(long, value_name = "NODE", value_parser = node_id)]
        primary: Option<NodeId>,
        /// The two that stand by [default: the next two]
        #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id)]
        replicas: Vec<NodeId>,
    },
    /// Lists the volumes, and where they are
    List {
        /// A mount, or any path inside one
        mount: PathBuf,
        /// Prints JSON
        #[arg(long)]
        json: bool,
    },
    /// Hands a volume over to one of its replicas, and waits until that serves it
    Move {
        /// Any path inside the volume, on any node's mount
        path: PathBuf,
        /// The new primary
        #[arg(long, value_name = "NODE", value_parser = node_id)]
        to: NodeId,
    },
}

/// A placement as people and scripts see it.
#[derive(Serialize)]
struct Shown<'a> {
    volume: VolumeId,
    path: &'a str,
    primary: NodeId,
    replicas: Vec<NodeId>,
    epoch: Epoch,
}

impl<'a> From<&'a Placement> for Shown<'a> {
    fn from(placement: &'a Placement) -> Self {
        let &Placement { volume, primary, epoch, .. } = placement;
        let replicas = placement.copies.iter().copied().filter(|&node| node != primary).collect();
        Self { volume, path: &placement.path, primary, replicas, epoch }
    }
}

fn table(rows: &[Shown]) -> String {
    let mut text = String::from("volume  primary  replicas  epoch  path\n");
    for Shown { volume, path, primary, replicas, epoch } in rows {
        let replicas = list(replicas);
        let _ = writeln!(text, "{volume:<6}  {primary:<7}  {replicas:<8}  {epoch:<5}  {path}");
    }
    text
}

pub fn locate(Locate { path, json }: &Locate) -> Result<()> {
    let placement = admin::locate(path)?;
    let shown = Shown::from(&placement);
    print(&if *json { serde_json::to_string(&shown)? } else { table(&[shown]) });
    Ok(())
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { paths, primary, replicas } => create(&paths, primary, &replicas)?,
        Command::List { mount, json } => {
            let placements = status::ask(&mount)?.placements;
            let rows: Vec<_> = placements.iter().map(Shown::from).collect();
            print(&if json { serde_json::to_string(&rows)? } else { table(&rows) });
        }
        Command::Move { path, to } => {
            let Placement { volume, epoch, path, .. } = hand_over(&path, to)?;
            println!("Node {to} leads volume {volume} ({path}), in epoch {epoch}.");
        }
    }
    Ok(())
}

/// Returns once `to` is the primary of the volume that holds `path`, and answers.
pub fn hand_over(path: &Path, to: NodeId) -> Result<Placement> {
    let start = Instant::now();
    let (mut next_request, mut refusal) = (start, None);
    loop {
        let placement = admin::locate(path)?;
        let volume = placement.volume;
        ensure!(
            placement.copies.contains(&to),
            "node {to} has no copy of volume {volume}; choose one of {}",
            list(&placement.copies)
        );
        if placement.primary == to {
            // The map shows a claim. An answer shows that it has been made good.
            let answers =
                fs::metadata(path).map_or_else(|e| e.kind() == ErrorKind::NotFound, |_| true);
            if answers && admin::locate(path)? == placement {
                return Ok(placement);
            }
        } else if Instant::now() >= next_request {
            next_request = Instant::now() + MOVE_REPEAT;
            refusal = match admin::ask(path, &Request::Move { volume, to }) {
                Err(admin::Error::Refused(why)) if start.elapsed() < MOVE_PATIENCE => Some(why),
                other => other.map(|_| None)?,
            };
        }
        if start.elapsed() > MOVE_PATIENCE {
            let why = refusal.unwrap_or_else(|| format!("is node {to} up and in sync?"));
            bail!(
                "volume {volume} has not moved in {MOVE_PATIENCE:?}: {why} See `emberfs status`."
            );
        }
        thread::sleep(Duration::from_millis(5));
    }
}

fn create(paths: &[PathBuf], primary: Option<NodeId>, replicas: &[NodeId]) -> Result<()> {
    let config = Config::load(&status::ask(&paths[0])?.config)?;
    let copies = choose_copies(&config, primary.unwrap_or(config.node), replicas)?;
    let map = config.map.open()?;
    let mut known = map.list()?;
    for path in paths {
        let created = create_one(&*map, &mut known, &config, path, &copies);
        let placement =
            created.with_context(|| format!("cannot make {} a volume", path.display()))?;
        let Shown { volume, path, primary, replicas, .. } = Shown::from(&placement);
        println!(
            "{path} is volume {volume}, led by node {primary} with replicas on {}.",
            list(replicas)
        );
    }
    Ok(())
}

fn choose_copies(config: &Config, primary: NodeId, replicas: &[NodeId]) -> Result<Vec<NodeId>> {
    let nodes: std::collections::BTreeSet<_> =
        config.peers.keys().copied().chain([config.node]).collect();
    let mut copies = [&[primary], replicas].concat();
    if replicas.is_empty() {
        copies.extend(nodes.range(primary.next()..).chain(nodes.range(..primary)).take(COPIES - 1));
    }
    ensure!(
        copies.len() == COPIES
            && nodes.iter().filter(|node| copies.contains(node)).count() == COPIES,
        "a volume needs a primary and two replicas, all different, from the nodes {}",
        list(&nodes)
    );
    Ok(copies)
}

/// The volume covers an empty directory, as a mount does: that keeps its name in the parent's
/// listing, and the parent from being removed. It takes over the directory's owner and mode.
fn create_one(
    map: &dyn Map,
    known: &mut Vec<Placement>,
    config: &Config,
    path: &Path,
    copies: &[NodeId],
) -> Result<Placement> {
    match DirBuilder::new().mode(0o755).create(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
        _ => {}
    }
    let path = &fs::canonicalize(path)?;
    let found =
        mounts::containing(path)?.filter(|(mount, _)| mount.runtime_dir == config.runtime_dir());
    let inside = found.context("it is not in the same mount as the first path")?.1;
    let covered = fs::metadata(path)?;
    ensure!(FileId::from_number(covered.ino()).inode != InodeId::ROOT, "it is one already");
    ensure!(
        fs::read_dir(path)?.next().is_none(),
        "it is not empty; choose a new directory, and copy into it"
    );
    let parent = fs::metadata(path.parent().context("it has no parent")?)?;
    let name = Name::new(path.file_name().context("it has no name")?.as_encoded_bytes())?;
    let junction = Some((FileId::from_number(parent.ino()), name));

    // Everyone takes the first free number, so of two who race for one path, one sees the other.
    let placement = loop {
        ensure!(known.iter().all(|other| other.junction != junction), "it is one already");
        let gap = (0..).zip(&*known).position(|(number, other)| other.volume.0 != number);
        let index = gap.unwrap_or(known.len());
        ensure!(index < VOLUMES_MAX as usize, "the cluster has the most volumes that it can");
        let placement = Placement {
            volume: VolumeId(index as u32),
            path: inside.to_string_lossy().into_owned(),
            junction: junction.clone(),
            epoch: Epoch(0),
            primary: copies[0],
            copies: copies.to_vec(),
        };
        if map.create(&placement)? {
            known.insert(index, placement.clone());
            break placement;
        }
        *known = map.list()?;
    };

    let root = FileId::root_of(placement.volume).number();
    wait_for("the new volume to answer", || {
        fs::metadata(path).ok().filter(|found| found.ino() == root)
    })
    .with_context(|| format!("it is in the map, but are the nodes {} all up?", list(copies)))?;
    chown(path, Some(covered.uid()), Some(covered.gid()))?;
    fs::set_permissions(path, Permissions::from_mode(covered.mode()))?;
    fs::File::open(path)?.sync_all()?;
    Ok(placement)
}
