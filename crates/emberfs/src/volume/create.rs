//! `emberfs volume create` and `remove`.
//!
//! A volume covers an empty directory, as a mount does: that keeps its name in the parent's
//! listing. It takes over that directory's owner and mode.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};
use clap::Args;
use emberfs_fleet::{COPIES, Fleet};
use emberfs_harness::wait_for;
use emberfs_map::Swap;
use emberfs_node::moves::Whereabouts;
use emberfs_types::{FileId, InodeId, Name, NodeId, Placement, Timestamp, VolumeId, Waypoint};

use crate::cluster::{Cluster, patiently};
use crate::{list, node_id, print};

/// A volume's number fills the bits of an inode number that the inode leaves.
const VOLUMES_MAX: u32 = 1 << (u64::BITS - InodeId::BITS);
/// How many volumes start side by side.
const BATCH: usize = 64;

#[derive(Args)]
pub struct Create {
    /// Empty or new directories inside a mount
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// The node that leads them [default: the mount's]
    #[arg(long, value_name = "NODE", value_parser = node_id)]
    primary: Option<NodeId>,
    /// The two that stand by [default: peers of the primary, in other racks]
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id)]
    replicas: Vec<NodeId>,
    /// Gives each to the node that leads the fewest
    #[arg(long, conflicts_with_all = ["primary", "replicas"])]
    spread: bool,
    /// Passes over paths that are volumes already, as after an interruption
    #[arg(long)]
    resume: bool,
}

#[derive(Args)]
pub struct Remove {
    /// The top directories of volumes that are no longer in use
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Removes them even if they hold files, or cannot be reached. The files are lost for good
    #[arg(long)]
    destroy_files: bool,
    /// Says what would be removed
    #[arg(long)]
    dry_run: bool,
}

/// What choosing a number and copies needs to know of the volumes that exist.
#[derive(Default)]
struct Census {
    next: VolumeId,
    paths: BTreeSet<String>,
    led: BTreeMap<NodeId, usize>,
    held: BTreeMap<NodeId, usize>,
}

impl Census {
    fn count(&mut self, placement: &Placement) {
        self.next = self.next.max(placement.volume.next());
        if !placement.is_removed() {
            self.paths.insert(placement.path.clone());
            *self.led.entry(placement.primary).or_default() += 1;
            placement.copies.iter().for_each(|&node| *self.held.entry(node).or_default() += 1);
        }
    }
}

impl Create {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&self.paths[0])?;
        let (fleet, mut census) = (cluster.fleet()?, Census::default());
        cluster.map.list()?.iter().for_each(|placement| census.count(placement));
        let mut starting: Vec<(PathBuf, Metadata, Placement)> = Vec::new();
        let entered = self.paths.iter().try_for_each(|path| {
            let path = cluster.path(&cluster.inside(path)?);
            if starting.len() == BATCH || starting.iter().any(|(above, ..)| path.starts_with(above))
            {
                finish(&mut starting)?;
            }
            let entered = self.enter(&cluster, &fleet, &mut census, &path);
            let entered =
                entered.with_context(|| format!("cannot make {} a volume", path.display()))?;
            starting.extend(entered.map(|(covered, placement)| (path, covered, placement)));
            Ok(())
        });
        finish(&mut starting).and(entered)
    }

    /// Puts a volume in the map. Returns the directory that it covers, and its entry.
    fn enter(
        &self,
        cluster: &Cluster,
        fleet: &Fleet,
        census: &mut Census,
        path: &Path,
    ) -> Result<Option<(Metadata, Placement)>> {
        let inside = cluster.inside(path)?;
        if census.paths.contains(&inside) {
            ensure!(self.resume, "it is one already");
            return Ok(None);
        }
        match DirBuilder::new().mode(0o755).create(path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
            _ => {}
        }
        let covered = fs::symlink_metadata(path)?;
        ensure!(covered.is_dir(), "it is not a directory");
        let is_empty = fs::read_dir(path)?.next().is_none();
        ensure!(is_empty, "it is not empty; choose a new directory, and copy into it");
        let above = Path::new(&inside).ancestors().skip(1);
        let mut way = above.map(|dir| waypoint(&cluster.path(dir))).collect::<Result<Vec<_>>>()?;
        let name = Name::new(path.file_name().context("it has no name")?.as_encoded_bytes())?;
        let junction = Some((way[0].dir, name));
        way.reverse();
        // The map must not name a directory that a crash could yet undo.
        File::open(path)?.sync_all()?;

        // Everyone takes the next number, so of two who race for one path, one sees the other.
        loop {
            let (volume, path) = (census.next, inside.clone());
            ensure!(volume.0 < VOLUMES_MAX, "the cluster has had the most volumes that it can");
            let copies = self.copies(cluster, fleet, census)?;
            let (junction, way, primary) = (junction.clone(), way.clone(), copies[0]);
            let placement =
                Placement { volume, path, junction, way, primary, copies, ..Placement::default() };
            // It may lose to an attempt of its own that seemed to fail.
            let is_new = patiently(|| cluster.map.create(&placement))?;
            let stored = if is_new { placement } else { cluster.placement(volume)? };
            census.count(&stored);
            if stored.path == inside && !stored.is_removed() {
                return Ok(Some((covered, stored)));
            }
        }
    }

    fn copies(&self, cluster: &Cluster, fleet: &Fleet, census: &Census) -> Result<Vec<NodeId>> {
        let count = |tally: &BTreeMap<_, usize>, node| tally.get(&node).copied().unwrap_or(0);
        let idlest = || fleet.active().min_by_key(|&node| count(&census.led, node));
        let primary = if self.spread { idlest() } else { self.primary };
        let primary = primary.unwrap_or(cluster.config.node);
        let copies = if self.replicas.is_empty() {
            fleet.place(census.next, primary, |node| count(&census.held, node)).unwrap_or_default()
        } else {
            [&[primary], &self.replicas[..]].concat()
        };
        let usable: BTreeSet<_> = copies.iter().filter(|&&node| fleet.is_active(node)).collect();
        ensure!(
            copies.len() == COPIES && usable.len() == COPIES,
            "a volume needs a primary and two replicas, all different and active: see `emberfs node list`"
        );
        Ok(copies)
    }
}

fn waypoint(dir: &Path) -> Result<Waypoint> {
    let found = fs::symlink_metadata(dir)?;
    ensure!(found.is_dir(), "{} is a link; give the path that it leads to", dir.display());
    Ok(Waypoint {
        dir: FileId::from_number(found.ino()),
        mode: (found.mode() & 0o7777) as u16,
        uid: found.uid(),
        gid: found.gid(),
        time: Timestamp { seconds: found.mtime(), nanos: found.mtime_nsec().try_into()? },
    })
}

/// Finishes a batch side by side, since each volume waits for other nodes.
fn finish(starting: &mut Vec<(PathBuf, Metadata, Placement)>) -> Result<()> {
    thread::scope(|scope| {
        let begin = |(path, covered, placement): (PathBuf, _, _)| {
            scope.spawn(move || inherit(&path, &covered, &placement).map(|()| placement))
        };
        for finishing in starting.drain(..).map(begin).collect::<Vec<_>>() {
            let placement = finishing.join().expect("it does not panic")?;
            let Whereabouts { volume, path, primary, replicas, .. } = (&placement).into();
            let copies = format!("led by node {primary} with replicas on {}", list(replicas));
            print(&format!("{path} is volume {volume}, {copies}."));
        }
        Ok(())
    })
}

/// Waits for a volume to answer, and gives its root the owner and mode of what it covers.
fn inherit(path: &Path, covered: &Metadata, placement: &Placement) -> Result<()> {
    let root = FileId::root_of(placement.volume).number();
    let answers = || fs::metadata(path).ok().filter(|found| found.ino() == root);
    wait_for("the new volume to answer", answers).with_context(|| {
        let (path, nodes) = (&placement.path, list(&placement.copies));
        format!("{path} is in the map, but are the nodes {nodes} all up?")
    })?;
    chown(path, Some(covered.uid()), Some(covered.gid()))?;
    fs::set_permissions(path, Permissions::from_mode(covered.mode()))?;
    Ok(File::open(path)?.sync_all()?)
}

impl Remove {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&self.paths[0])?;
        let mut volumes: BTreeMap<_, _> =
            cluster.volumes()?.into_iter().map(|found| (found.path, found.volume)).collect();
        for path in &self.paths {
            let removed = self.remove(&cluster, &mut volumes, &cluster.inside(path)?);
            removed.with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    fn remove(
        &self,
        cluster: &Cluster,
        volumes: &mut BTreeMap<String, VolumeId>,
        inside: &str,
    ) -> Result<()> {
        let volume = volumes.remove(inside).context("it is not the top directory of a volume")?;
        ensure!(volume != VolumeId::ROOT, "the root volume lasts as long as the cluster");
        let below = volumes.range(format!("{inside}/")..format!("{inside}0")).next();
        ensure!(below.is_none(), "it has volumes inside; remove those first");
        if !self.destroy_files {
            // A node that had not heard of the volume would show the empty directory under it.
            let path = cluster.path(inside);
            let is_reached = fs::metadata(&path)?.ino() == FileId::root_of(volume).number();
            ensure!(is_reached, "this node has not heard of it yet; try again");
            let is_empty = fs::read_dir(&path)?.next().is_none();
            ensure!(is_empty, "it holds files; delete them, or give --destroy-files");
        }
        if self.dry_run {
            print(&format!("Would remove volume {volume} ({inside})."));
            return Ok(());
        }
        // The new epoch deposes the primary, and with no copies nobody can succeed it.
        let mut old = cluster.placement(volume)?;
        loop {
            let new = Placement { epoch: old.epoch.next(), copies: Vec::new(), ..old.clone() };
            match cluster.map.swap(&old, &new)? {
                Swap::Won => break,
                Swap::Lost(found) => old = found,
            }
        }
        print(&format!("Removed volume {volume}. {inside} is an empty directory again."));
        Ok(())
    }
}
