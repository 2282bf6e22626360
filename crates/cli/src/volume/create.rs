//! `emberfs volume create`.
//!
//! A volume covers an empty directory, as a mount does, so its name stays in the parent's listing.
//! The volume's top directory inherits that directory's owner and mode.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, Metadata};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_daemon::moves::Location;
use emberfs_placement::{COPIES, Fleet};
use emberfs_types::{
    AdminOp, Ancestor, Errno, FileId, MemberState, Name, NodeId, Placement, Reply, Timestamp,
    VolumeId,
};

use super::batch::{BATCH, Batch};
use crate::cluster::{Cluster, wait_for, with_retries};
use crate::{list, node_id};

#[derive(Args)]
pub struct Create {
    /// Empty or new directories inside a mount
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// The primary of the new volumes [default: the node of the mount]
    #[arg(long, value_name = "NODE", value_parser = node_id)]
    primary: Option<NodeId>,
    /// The two replicas [default: peers of the primary, in other racks]
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id)]
    replicas: Vec<NodeId>,
    /// Give each volume to the node that is the primary of the fewest
    #[arg(long, conflicts_with_all = ["primary", "replicas"])]
    spread: bool,
    /// Skip paths that are already volumes, to resume an interrupted command
    #[arg(long)]
    resume: bool,
    #[arg(skip)]
    quiet: bool,
}

/// What choosing a number and copies needs to know of the volumes that exist.
#[derive(Default)]
struct KnownVolumes {
    next: VolumeId,
    /// The numbers that this command has been given and has not used, and how many more it may need.
    reserved: Range<u32>,
    wanted: usize,
    paths: BTreeSet<String>,
    led: BTreeMap<NodeId, usize>,
    held: BTreeMap<NodeId, usize>,
}

impl KnownVolumes {
    fn count(&mut self, placement: &Placement) {
        self.next = self.next.max(placement.volume.next());
        if !placement.is_removed() {
            self.paths.insert(placement.path.clone());
            *self.led.entry(placement.primary).or_default() += 1;
            placement.copies.iter().for_each(|&node| *self.held.entry(node).or_default() += 1);
        }
    }

    /// A number that no volume has had, even one that a restored map has forgotten. It is greater
    /// than that of the volume around it, since nodes list the map from the greatest down.
    fn number(&mut self, cluster: &Cluster, around: VolumeId) -> Result<VolumeId> {
        if self.reserved.is_empty() || self.reserved.start <= around.0 {
            let (at_least, count) = (self.next, self.wanted.min(BATCH) as u32);
            self.reserved = match cluster
                .administer(FileId::ROOT, AdminOp::Number { at_least, count })?
            {
                Ok(Reply::Numbered(first)) => first.0..first.0 + count,
                Err(Errno::ENOSPC) => bail!("the cluster has used up its volume ids"),
                other => {
                    bail!(
                        "the root volume did not allocate a volume id ({other:?}); see `emberfs status`"
                    )
                }
            };
        }
        Ok(VolumeId(self.reserved.next().expect("some have been reserved")))
    }
}

impl Create {
    pub fn spread(paths: Vec<PathBuf>, quiet: bool) -> Self {
        Self { paths, primary: None, replicas: Vec::new(), spread: true, resume: true, quiet }
    }

    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&self.paths[0])?;
        let (fleet, mut known) = (self.candidates(&cluster)?, KnownVolumes::default());
        with_retries(|| cluster.map.list())?.iter().for_each(|placement| known.count(placement));
        let mut batch = Batch::new(self.quiet);
        let begun = self.paths.iter().enumerate().try_for_each(|(done, path)| {
            let path = cluster.path(&cluster.inside(path)?);
            batch.finish_if_blocking(&path)?;
            known.wanted = self.paths.len() - done;
            let failure = format!("cannot make {} a volume", path.display());
            let planned =
                self.plan(&cluster, &fleet, &mut known, &path).context(failure.clone())?;
            if let Some((covered, placement)) = planned {
                let cluster = &cluster;
                // Entries are written one at a time, so that many commands cannot overload the map.
                register(cluster, &covered, &placement).context(failure.clone())?;
                batch.add(path, move || finish(cluster, &covered, &placement).context(failure));
            }
            Ok(())
        });
        batch.finish().and(begun)
    }

    /// The fleet, with the nodes that are down or revoked left out of the choice if enough others are up.
    fn candidates(&self, cluster: &Cluster) -> Result<Fleet> {
        let mut members = cluster.members()?;
        let all = Fleet::new(&members);
        if !self.replicas.is_empty() {
            return Ok(all);
        }
        let active = members.iter().filter(|member| all.is_active(member.node));
        let unusable = cluster.unusable(active.cloned().collect())?;
        for member in &mut members {
            if unusable.contains(&member.node) && self.primary != Some(member.node) {
                member.state = MemberState::Draining;
            }
        }
        Ok(Some(Fleet::new(&members)).filter(|up| up.active().count() >= COPIES).unwrap_or(all))
    }

    /// Returns the directory that a volume is to cover, and its entry.
    fn plan(
        &self,
        cluster: &Cluster,
        fleet: &Fleet,
        known: &mut KnownVolumes,
        path: &Path,
    ) -> Result<Option<(Metadata, Placement)>> {
        let inside = cluster.inside(path)?;
        if known.paths.contains(&inside) {
            ensure!(self.resume, "it is one already");
            return Ok(None);
        }
        match DirBuilder::new().mode(0o755).create(path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
            _ => {}
        }
        let covered = fs::symlink_metadata(path)?;
        ensure!(covered.is_dir(), "it is not a directory");
        let above = Path::new(&inside).ancestors().skip(1);
        let mut way = above.map(|dir| ancestor(&cluster.path(dir))).collect::<Result<Vec<_>>>()?;
        let name = Name::new(path.file_name().context("it has no name")?.as_encoded_bytes())?;
        let junction = Some((way[0].dir, name));
        way.reverse();

        let copies = self.copies(cluster, fleet, known)?;
        let mut pairs = copies.iter().flat_map(|&one| copies.iter().map(move |&two| (one, two)));
        if let Some((one, two)) = pairs.find(|&(one, two)| one < two && fleet.share_rack(one, two))
        {
            eprintln!("Warning: {inside} has two copies in one rack, on nodes {one} and {two}.");
        }
        let volume = known.number(cluster, FileId::from_number(covered.ino()).volume)?;
        let (path, primary) = (inside, copies[0]);
        let placement =
            Placement { volume, path, junction, way, primary, copies, ..Placement::default() };
        known.count(&placement);
        Ok(Some((covered, placement)))
    }

    fn copies(
        &self,
        cluster: &Cluster,
        fleet: &Fleet,
        known: &KnownVolumes,
    ) -> Result<Vec<NodeId>> {
        let count = |tally: &BTreeMap<_, usize>, node| tally.get(&node).copied().unwrap_or(0);
        let idlest = || fleet.active().min_by_key(|&node| count(&known.led, node));
        let primary = if self.spread { idlest() } else { self.primary };
        let primary = primary.unwrap_or(cluster.config.node);
        let copies = if self.replicas.is_empty() {
            fleet.place(known.next, primary, |node| count(&known.held, node)).unwrap_or_default()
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

/// Closes the directory that a volume is to cover. Of two who race for one path, only one does.
fn cover(cluster: &Cluster, dir: FileId, volume: VolumeId) -> Result<()> {
    ensure!(dir != FileId::root_of(dir.volume), "it is one already");
    let owner = match cluster.administer(dir, AdminOp::Close(volume))? {
        Ok(Reply::Found(_, closed)) => closed.closed_for().context("it has not been closed")?,
        Err(Errno::ENOTEMPTY) => bail!("it is not empty; choose a new directory, and copy into it"),
        other => bail!("cannot check that it is empty ({other:?}); try again"),
    };
    if owner == volume {
        return Ok(());
    }
    match with_retries(|| cluster.map.read(owner))? {
        Some(found) if found.is_removed() => bail!("finish `emberfs volume remove` of it first"),
        Some(_) => bail!("it is one already"),
        None => bail!(
            "it is volume {owner}, which the map does not have. If the map has been restored, \
             start the nodes that hold it. If its creation was cut short, `rmdir` it and try again"
        ),
    }
}

fn ancestor(dir: &Path) -> Result<Ancestor> {
    let found = fs::symlink_metadata(dir)?;
    ensure!(found.is_dir(), "{} is a symbolic link; give its target", dir.display());
    Ok(Ancestor {
        dir: FileId::from_number(found.ino()),
        mode: (found.mode() & 0o7777) as u16,
        uid: found.uid(),
        gid: found.gid(),
        time: Timestamp { seconds: found.mtime(), nanos: found.mtime_nsec().try_into()? },
    })
}

/// Puts a volume in the map.
fn register(cluster: &Cluster, covered: &Metadata, placement: &Placement) -> Result<()> {
    cover(cluster, FileId::from_number(covered.ino()), placement.volume)?;
    // The number is ours alone, so this can lose only to an attempt that seemed to fail.
    with_retries(|| cluster.map.create(placement)).map(drop)
}

/// Waits until a volume can be used, and describes it.
fn finish(cluster: &Cluster, covered: &Metadata, placement: &Placement) -> Result<String> {
    inherit(cluster, covered, placement)?;
    let Location { volume, path, primary, replicas, .. } = placement.into();
    let copies = format!("led by node {primary} with replicas on {}", list(replicas));
    Ok(format!("{path} is volume {volume}, {copies}."))
}

/// Waits for a volume to answer, and gives its root the owner and mode of what it covers.
fn inherit(cluster: &Cluster, covered: &Metadata, placement: &Placement) -> Result<()> {
    let (path, root) = (cluster.path(&placement.path), FileId::root_of(placement.volume));
    let answers = || fs::metadata(&path).ok().filter(|found| found.ino() == root.number());
    wait_for("the new volume to answer", answers).with_context(|| {
        let (path, nodes) = (&placement.path, list(&placement.copies));
        format!("{path} is in the map, but are the nodes {nodes} all up?")
    })?;
    let (uid, gid, mode) = (covered.uid(), covered.gid(), covered.mode() as u16);
    let inherited = cluster.administer(root, AdminOp::Inherit { uid, gid, mode })?;
    inherited
        .map(drop)
        .context("its top directory still belongs to root; set its owner and mode by hand")
}
