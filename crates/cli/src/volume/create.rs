//! `emberfs volume create`.
//!
//! A volume covers an empty directory, as a mount does, so its name stays in the parent's listing.
//! The volume's top directory inherits that directory's owner and mode.
//!
//! The command closes the directory, puts the volume in the map, and starts it. A write to the map
//! cannot be called back, so an interrupted creation is never undone, but only finished or removed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, Metadata};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_admin::moves::Location;
use emberfs_admin::standby::Notes;
use emberfs_placement::{COPIES, Fleet};
use emberfs_types::{
    AdminOp, Ancestor, Errno, FileId, JunctionStage, MemberState, Name, NodeId, Ownership,
    Placement, Reply, Timestamp, VolumeId,
};

use super::batch::{BATCH, Batch, Said};
use super::new_paths::{self, NOT_EMPTY};
use crate::cluster::{Cluster, Unusable, wait_for, with_retries};
use crate::survey::Survey;
use crate::{list, node_id, standby};

#[derive(Args)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent options")]
pub struct Create {
    /// Empty or new directories inside a mount
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// The primary of the new volumes [default: the node of the mount]
    #[arg(long, value_name = "NODE", value_parser = node_id)]
    primary: Option<NodeId>,
    /// The two replicas. One that shares a rack or site with another copy is later moved, if a better node is up [default: peers of the primary, in other sites or racks]
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = node_id)]
    replicas: Vec<NodeId>,
    /// Give each volume to the node that is the primary of the fewest
    #[arg(long, conflicts_with_all = ["primary", "replicas"])]
    spread: bool,
    /// Resume an interrupted command: skip the volumes that it has made, and finish the others
    #[arg(long)]
    resume: bool,
    #[arg(skip)]
    quiet: bool,
    /// Whether to fail at once, instead of waiting for a node that is down.
    #[arg(skip)]
    needs_nodes_up: bool,
    /// The notes of each new volume, if a standby's follower makes it.
    #[arg(skip)]
    pub standby: Option<Box<Notes>>,
}

/// The failure to find three nodes for a volume's copies.
#[derive(Debug)]
pub struct TooFewNodes;

impl std::fmt::Display for TooFewNodes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "a volume needs a primary and two replicas, all different and active, with working disks: see `emberfs node list`",
        )
    }
}

/// What choosing a number and copies needs to know of the volumes that exist.
#[derive(Default)]
struct KnownVolumes {
    next: VolumeId,
    /// The numbers that this command has been given and has not used, and how many more it may need.
    reserved: Range<u32>,
    wanted: usize,
    paths: BTreeMap<String, VolumeId>,
    led: BTreeMap<NodeId, usize>,
    held: BTreeMap<NodeId, usize>,
    /// How many copies this command has put on a node, by their primary and that node.
    placed: BTreeMap<(NodeId, NodeId), usize>,
    /// The nodes that have no room.
    full: BTreeSet<NodeId>,
}

impl KnownVolumes {
    fn count(&mut self, placement: &Placement) {
        self.next = self.next.max(placement.volume.next());
        if !placement.is_removed() {
            self.paths.insert(placement.path.clone(), placement.volume);
            *self.led.entry(placement.primary).or_default() += 1;
            placement.copies.iter().for_each(|&node| *self.held.entry(node).or_default() += 1);
        }
    }

    /// As [`Self::count`], for a volume of this command.
    fn count_own(&mut self, placement: &Placement) {
        self.count(placement);
        for &node in &placement.copies {
            *self.placed.entry((placement.primary, node)).or_default() += 1;
        }
    }

    /// How poor a place `node` is for a replica of a volume that `primary` leads. The rest of the group may be
    /// creating volumes too, and see the same counts. So each new copy is taken to come with one from each of them.
    fn cost(&self, fleet: &Fleet, primary: NodeId, node: NodeId) -> usize {
        if self.full.contains(&node) {
            return usize::MAX;
        }
        let placed = self.placed.get(&(primary, node)).copied().unwrap_or(0);
        self.held.get(&node).copied().unwrap_or(0) + placed * fleet.group_of(primary).len()
    }

    /// Skips the numbers that only an absent node may remember, as a volume or as an order to erase one.
    /// The root volume may have gone back with the map, even to a state from which this was done before.
    /// So the distance is random. The skip names its end, so that those of concurrent commands overlap.
    fn skip_lost_numbers(&self, cluster: &Cluster) -> Result<()> {
        let take = |at_least| -> Result<VolumeId> {
            match cluster.administer(FileId::ROOT, AdminOp::Number { at_least, count: 1 })? {
                Ok(Reply::Numbered(number)) => Ok(number),
                other => bail!(
                    "the root volume did not allocate a volume id ({other:?}); see `emberfs status`"
                ),
            }
        };
        let first = take(self.next)?;
        let left = VolumeId::RESERVED.0.saturating_sub(first.0);
        take(VolumeId(first.0 + rand::random_range(left / 64..=left / 16)))?;
        with_retries(|| cluster.map.note_skipped_numbers())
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
        Self {
            paths,
            primary: None,
            replicas: Vec::new(),
            spread: true,
            resume: true,
            quiet,
            needs_nodes_up: true,
            standby: None,
        }
    }

    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&self.paths[0])?;
        let (fleet, full) = self.candidates(&cluster)?;
        let mut known = KnownVolumes { full, ..KnownVolumes::default() };
        // A node checks in after it has put its volumes and removals back, so this precedes the listing.
        let may_lack_numbers = with_retries(|| cluster.map.may_lack_numbers())? && {
            let nodes: Vec<_> = cluster.members()?.iter().map(|member| member.node).collect();
            !with_retries(|| cluster.map.unheard(&nodes))?.is_empty()
        };
        let mut entries = with_retries(|| cluster.map.list())?;
        emberfs_admin::resolve_paths(&mut entries);
        for placement in &entries {
            known.count(placement);
        }
        let has_new =
            !new_paths::check(&cluster, &self.paths, &known.paths, self.resume)?.is_empty();
        if has_new {
            cluster.expect_writable()?;
            self.copies(&cluster, &fleet, &known, known.next)?;
        }
        if self.standby.is_none() {
            standby::expect_none(&cluster, standby::volume_around(&cluster, &self.paths[0])?)?;
        }
        if has_new && may_lack_numbers {
            known.skip_lost_numbers(&cluster)?;
        }
        let mut batch = Batch::new(self.quiet);
        let begun = self.paths.iter().enumerate().try_for_each(|(done, path)| {
            let path = cluster.path(&cluster.inside(path)?);
            batch.finish_if_blocking(&path)?;
            known.wanted = self.paths.len() - done;
            let failure = format!("cannot make {} a volume", path.display());
            // Entries are written one at a time, so that many commands cannot overload the map.
            let registered = self.register(&cluster, &fleet, &mut known, &path);
            if let Some((ownership, placement)) = registered.context(failure.clone())? {
                let cluster = &cluster;
                let job = move || finish(cluster, ownership, &placement, self.standby.as_deref());
                batch.add(path, move || job().context(failure));
            }
            Ok(())
        });
        batch.finish().and(begun)
    }

    /// The fleet, with the nodes that are down left out of the choice if enough others are up, and the nodes
    /// whose disks are full.
    fn candidates(&self, cluster: &Cluster) -> Result<(Fleet, BTreeSet<NodeId>)> {
        let mut members = cluster.members()?;
        let all = Fleet::new(&members);
        if !self.replicas.is_empty() {
            return Ok((all, BTreeSet::new()));
        }
        let active = members.iter().filter(|member| all.is_active(member.node));
        let Unusable { down, full } = cluster.unusable(active.cloned().collect())?;
        for member in &mut members {
            if down.contains(&member.node) && self.primary != Some(member.node) {
                member.state = MemberState::Draining;
            }
        }
        let up = Fleet::new(&members);
        Ok((if self.needs_nodes_up || up.active().count() >= COPIES { up } else { all }, full))
    }

    /// Closes a directory, and puts a volume for it in the map. Returns the volume's entry and what
    /// its top is to inherit, unless there is nothing left to do.
    fn register(
        &self,
        cluster: &Cluster,
        fleet: &Fleet,
        known: &mut KnownVolumes,
        path: &Path,
    ) -> Result<Option<(Ownership, Placement)>> {
        let inside = cluster.inside(path)?;
        if let Some(&volume) = known.paths.get(&inside) {
            return unstarted(cluster, path, volume);
        }
        let covered = match DirBuilder::new().mode(0o755).create(path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => fs::symlink_metadata(path),
        };
        let dir = new_paths::coverable(covered)?;
        let name = Name::new(path.file_name().context("it has no name")?.as_encoded_bytes())?;
        let way = way_to(cluster, &inside)?;
        check_names(cluster, &inside, &way)?;

        let number = known.number(cluster, dir.volume)?;
        let copies = self.copies(cluster, fleet, known, number)?;
        let mut pairs = copies.iter().flat_map(|&one| copies.iter().map(move |&two| (one, two)));
        if let Some((one, two)) =
            pairs.find(|&(one, two)| one < two && fleet.share_domain(one, two))
        {
            let domain = if fleet.has_sites() { "site" } else { "rack" };
            eprintln!(
                "Warning: {inside} has two copies in one {domain}, on nodes {one} and {two}."
            );
        }
        let (volume, nonce) = self.cover(cluster, dir, number)?;
        let (way, ownership) = pinned_way_to(cluster, &inside, dir, volume, volume == number)?;
        let junction = way.last().map(|parent| (parent.dir, name));
        let (path, primary) = (inside, copies[0]);
        let mut placement =
            Placement { volume, path, junction, way, primary, copies, ..Placement::default() };
        placement.nonce = Some(nonce);
        // This loses only to an attempt at the same volume that seemed to fail.
        if !with_retries(|| cluster.map.create(&placement))? {
            placement = cluster.placement(volume)?;
            ensure!(!placement.is_removed(), "finish `emberfs volume remove` of it first");
        }
        known.count_own(&placement);
        Ok(Some((ownership, placement)))
    }

    /// Closes the directory that a volume is to cover, and returns that volume with its nonce: `number`,
    /// or the one whose creation is resumed. Of two who race for one path, only one closes it.
    fn cover(&self, cluster: &Cluster, dir: FileId, number: VolumeId) -> Result<(VolumeId, u64)> {
        let (owner, nonce) = match cluster.administer(dir, AdminOp::Cover(number))? {
            Ok(Reply::Found(_, closed)) => covering(&closed).context("it has not been closed")?,
            Err(Errno::ENOTEMPTY) => bail!(NOT_EMPTY),
            other => bail!("cannot check that it is empty ({other:?}); try again"),
        };
        if owner == number {
            return Ok((owner, nonce));
        }
        let junction = cluster.junction(dir.volume, owner)?;
        if junction.is_some_and(|it| it.stage == JunctionStage::Creating) {
            ensure!(self.resume, "another command has begun that; to finish it, give --resume");
            eprintln!(
                "An earlier command has closed a directory for volume {owner}, so `rmdir` refuses it. \
                 Finishing that volume."
            );
            return Ok((owner, nonce));
        }
        match with_retries(|| cluster.map.read(owner))? {
            Some(found) if found.is_removed() => {
                bail!("finish `emberfs volume remove` of it first")
            }
            Some(_) => bail!("it is one already"),
            None => bail!(
                "it is volume {owner}, which the map does not have. If the map has been restored, \
                 start the nodes that hold it. If they are lost for good, or the volume was never \
                 used, run `emberfs volume remove --destroy-files` on it and try again"
            ),
        }
    }

    fn copies(
        &self,
        cluster: &Cluster,
        fleet: &Fleet,
        known: &KnownVolumes,
        volume: VolumeId,
    ) -> Result<Vec<NodeId>> {
        let load = |node: &NodeId| (known.full.contains(node), known.led.get(node));
        let idlest = || fleet.leaders().min_by_key(load);
        if let Some(node) = self.primary.filter(|&it| fleet.is_cordoned(it)) {
            bail!("node {node} is cordoned; run `emberfs node uncordon {node}` first");
        }
        let me = cluster.config.node;
        let cannot_lead = fleet.is_cordoned(me) || fleet.is_client(me) || known.full.contains(&me);
        let spreads = self.spread || (self.replicas.is_empty() && cannot_lead);
        let primary = self.primary.or_else(|| idlest().filter(|_| spreads));
        let primary = primary.unwrap_or(me);
        let copies = if self.replicas.is_empty() {
            fleet
                .place(volume, primary, |node| known.cost(fleet, primary, node))
                .unwrap_or_default()
        } else {
            [&[primary], &self.replicas[..]].concat()
        };
        let usable: BTreeSet<_> = copies.iter().filter(|&&node| fleet.is_active(node)).collect();
        ensure!(copies.len() == COPIES && usable.len() == COPIES, TooFewNodes);
        Ok(copies)
    }
}

/// The volume that a directory is closed for, and its nonce. That is the time of closing in nanoseconds,
/// so that a removal can name it even if the map has lost the volume.
pub(super) fn covering(dir: &emberfs_types::Inode) -> Option<(VolumeId, u64)> {
    let Timestamp { seconds, nanos } = dir.ctime;
    let nonce = seconds.cast_unsigned().wrapping_mul(1_000_000_000).wrapping_add(nanos.into());
    Some((dir.closed_for()?, nonce))
}

/// As [`Create::register`], for a volume that is in the map already.
fn unstarted(
    cluster: &Cluster,
    path: &Path,
    volume: VolumeId,
) -> Result<Option<(Ownership, Placement)>> {
    // A top directory has no time until it is first changed.
    let is_started =
        |top: Metadata| top.ino() == FileId::root_of(volume).number() && top.ctime() != 0;
    let has_started = fs::metadata(path).ok().map(is_started);
    if has_started == Some(true) {
        return Ok(None);
    }
    let placement = cluster.placement(volume)?;
    let Some((parent, _)) = placement.junction else { return Ok(None) };
    let junction = cluster.junction(parent.volume, volume)?;
    if let Some(begun) = junction.filter(|it| it.stage == JunctionStage::Creating) {
        return Ok(Some((begun.ownership, placement)));
    }
    if has_started.is_none() {
        return Ok(None);
    }
    // Nothing shows that the directory under it is empty, unless the nodes have just started it.
    let top = || fs::metadata(path).ok().filter(|it| it.ino() == FileId::root_of(volume).number());
    ensure!(
        is_started(wait_for("the volume to answer", top)?),
        "the map has a volume there that was never started; run `emberfs volume remove` on it first"
    );
    Ok(None)
}

/// The directories above a path, from `/` down.
pub(super) fn way_to(cluster: &Cluster, inside: &str) -> Result<Vec<Ancestor>> {
    let above: Vec<_> = Path::new(inside).ancestors().skip(1).collect();
    above.into_iter().rev().map(|dir| ancestor(&cluster.path(dir))).collect()
}

/// Fails if the map and the directories disagree about a name on the way. The map answers lookups, and
/// a restored one may be out of date. The new entry would then keep that name wrong for good.
fn check_names(cluster: &Cluster, inside: &str, way: &[Ancestor]) -> Result<()> {
    for (path, found) in Path::new(inside).ancestors().skip(1).zip(way.iter().rev()) {
        let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { continue };
        if found.dir == FileId::root_of(found.dir.volume) {
            continue;
        }
        let mut entries = fs::read_dir(cluster.path(parent))?;
        let listed = entries.find(|it| !it.as_ref().is_ok_and(|it| it.file_name() != name));
        ensure!(
            listed.transpose()?.is_some_and(|it| FileId::from_number(it.ino()) == found.dir),
            "the map is out of date about {}. If it has been restored, start the nodes that are down",
            path.display()
        );
    }
    Ok(())
}

/// The way to a covered directory, and its ownership. They could still change until it was covered,
/// so they are read again. If it had been moved, and `is_ours` alone, it is opened again.
fn pinned_way_to(
    cluster: &Cluster,
    inside: &str,
    covered: FileId,
    volume: VolumeId,
    is_ours: bool,
) -> Result<(Vec<Ancestor>, Ownership)> {
    let parent = covered.volume;
    let junction = cluster.junction(parent, volume)?.context("it has been removed meanwhile")?;
    let read = || {
        let way = way_to(cluster, inside)?;
        let pinned = way.iter().rev().filter(|it| it.dir.volume == parent).map(|it| it.dir.inode);
        let found = FileId::from_number(fs::symlink_metadata(cluster.path(inside))?.ino());
        let is_in_place = pinned.eq(junction.above.iter().copied())
            && [covered, FileId::root_of(volume)].contains(&found);
        ensure!(is_in_place, "it has been moved meanwhile; try again");
        Ok((way, junction.ownership))
    };
    let outcome = read();
    if outcome.is_err() && is_ours {
        cluster.advance_junction(parent, volume, JunctionStage::Removing)?;
        cluster.administer(covered, AdminOp::Reopen(volume))??;
        cluster.advance_junction(parent, volume, JunctionStage::Released)?;
    }
    outcome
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

/// Says which nodes a volume that has not started is waiting for.
fn describe_wait(cluster: &Cluster, placement: &Placement) -> String {
    let Placement { path, copies, .. } = placement;
    let unready = cluster.members().and_then(|mut members| {
        members.retain(|it| copies.contains(&it.node));
        let survey = Survey::take(&cluster.config, &members)?;
        let why = |&node: &NodeId| match survey.of(node)? {
            Ok(summary) if summary.reaches_map() => None,
            Ok(_) => Some(format!("Node {node} does not reach the map")),
            Err(_) => Some(format!("Node {node} does not answer")),
        };
        Ok(copies.iter().filter_map(why).collect::<Vec<_>>().join(". "))
    });
    let why = unready.ok().filter(|it| !it.is_empty());
    format!(
        "{path} is in the map, but starts only once its copies on nodes {} are all ready. {}",
        list(copies),
        why.as_deref().unwrap_or("See `emberfs status` on those")
    )
}

/// Waits for a volume to answer, gives its top the owner and mode of what it covers, and describes it.
fn finish(
    cluster: &Cluster,
    ownership: Ownership,
    placement: &Placement,
    notes: Option<&Notes>,
) -> Result<Said> {
    let (path, root) = (cluster.path(&placement.path), FileId::root_of(placement.volume));
    let mut explain_at = Some(Instant::now() + Duration::from_secs(2));
    let answers = || {
        let top = fs::metadata(&path).ok().filter(|found| found.ino() == root.number());
        if top.is_none() && explain_at.take_if(|at| *at <= Instant::now()).is_some() {
            eprintln!("{}.", describe_wait(cluster, placement));
        }
        top
    };
    wait_for("the new volume to answer", answers).with_context(|| {
        format!(
            "{}. When all are up, repeat this command with --resume. To choose other nodes, \
             first run `emberfs volume remove --destroy-files` on it",
            describe_wait(cluster, placement)
        )
    })?;
    let (parent, _) = placement.junction.as_ref().context("it covers no directory")?;
    notes.map_or(Ok(()), |notes| standby::enlist(cluster, placement.volume, notes))?;
    (cluster.administer(root, AdminOp::Start(ownership))?)
        .context("it has not been started; run this command again with --resume")?;
    cluster.advance_junction(parent.volume, placement.volume, JunctionStage::Live)?;

    let location = Location::from(placement);
    let Location { volume, path, primary, replicas, .. } = &location;
    let copies = format!("led by node {primary} with replicas on {}", list(replicas));
    Ok(Said(format!("{path} is volume {volume}, {copies}."), serde_json::to_value(&location)?))
}

#[test]
fn commands_on_every_server_at_once_spread_the_copies_evenly() {
    let member = |k: u32| emberfs_types::Member {
        site: Some((k % 3).to_string()),
        ..emberfs_types::Member::new(NodeId(k + 1), String::new())
    };
    let fleet = Fleet::new(&(0..24).map(member).collect::<Vec<_>>());
    let (mut stored, mut commands) = (Vec::<Placement>::new(), BTreeMap::new());
    // Each command lists the map when it starts, which is a little after the one before.
    for turn in 0..64 {
        for primary in fleet.active().filter(|it| (it.0..it.0 + 32).contains(&turn)) {
            let known = commands.entry(primary).or_insert_with(|| {
                let mut known = KnownVolumes::default();
                for placement in &stored {
                    known.count(placement);
                }
                known
            });
            let volume = VolumeId(stored.len() as u32);
            let copies =
                fleet.place(volume, primary, |it| known.cost(&fleet, primary, it)).unwrap();
            let placement = Placement { volume, primary, copies, ..Placement::default() };
            known.count_own(&placement);
            stored.push(placement);
        }
    }
    let held = |node| stored.iter().filter(|it| it.copies.contains(&node)).count();
    let counts: Vec<_> = fleet.active().map(held).collect();
    assert!(counts.iter().all(|it| it.abs_diff(96) <= 8), "{counts:?}");
}
