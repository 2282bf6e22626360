//! `emberfs volume remove`.
//!
//! It closes the volume, orders the nodes to remove it, deletes it from the map, and reopens the
//! directory that it covered. Each step is idempotent, so an interrupted command can be run again.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_admin::backup::Settings;
use emberfs_admin::{self as admin, Request, Response};

use emberfs_types::{
    AdminOp, Epoch, Errno, FileId, JunctionStage, MemberState, NodeId, Placement, Reply, VolumeId,
};

use super::batch::Batch;
use super::create::covering;
use super::last_backup;
use crate::cluster::{Cluster, wait_for, with_retries};
use crate::presence::absent;
use crate::{hold, list, standby};

/// How long the nodes that take connections have to confirm the order, and how often it is sent.
const ORDER_TIMEOUT: Duration = Duration::from_secs(5);
const ORDER_REPEAT: Duration = Duration::from_millis(10);

const RUN_AGAIN: &str = "it may be closed already; run this command again";
const HOLDS_FILES: &str = "it holds files; delete them, or give --destroy-files";

#[derive(Args)]
pub struct Remove {
    /// The top directories of volumes that are no longer in use
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Remove the volumes even if they contain files or have no primary. The files are lost for
    /// good
    #[arg(long)]
    destroy_files: bool,
    /// Remove emptied volumes even if no backup has the files that last left them
    #[arg(long)]
    skip_backup: bool,
    /// Show what would be removed, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// The only volume that it may remove, if a standby's follower asks.
    #[arg(skip)]
    doomed: Option<VolumeId>,
}

/// The nodes that must be told of a removal: all that have not been forgotten.
struct Audience {
    nodes: Vec<NodeId>,
    /// Those that take no connection.
    down: BTreeSet<NodeId>,
}

impl Remove {
    /// For a volume of a standby that the other cluster has removed.
    pub fn of_doomed(path: PathBuf, volume: VolumeId) -> Self {
        let (paths, doomed) = (vec![path], Some(volume));
        Self { paths, destroy_files: true, skip_backup: true, dry_run: false, doomed }
    }

    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&self.paths[0])?;
        cluster.expect_writable()?;
        let (mut volumes, mut removed) = (BTreeMap::new(), BTreeMap::new());
        let stored = with_retries(|| cluster.map.list())?;
        let mut shown = stored.clone();
        admin::resolve_paths(&mut shown);
        let mut contested = if shown == stored { Vec::new() } else { stored };
        for found in shown {
            if found.is_removed() { &mut removed } else { &mut volumes }
                .insert(found.path, found.volume);
        }
        let audience = Audience::of(&cluster)?;
        let (cluster, audience, mut chosen) = (&cluster, &audience, Vec::new());
        for path in &self.paths {
            let (inside, failure) =
                (cluster.inside(path)?, format!("cannot remove {}", path.display()));
            let below = volumes.range(format!("{inside}/")..format!("{inside}0")).next();
            ensure!(below.is_none(), "{failure}: it has volumes inside; remove those first");
            let listed = volumes.remove(&inside);
            let unlisted = if listed.is_none() { closed_for(cluster, &inside) } else { None };
            let unlisted = unlisted.map(|(volume, _)| volume);
            let Some(volume) = listed.or(unlisted).or(removed.get(&inside).copied()) else {
                bail!("{failure}: it is not the top directory of a volume");
            };
            ensure!(self.doomed.is_none_or(|it| it == volume), "{failure}: it is another volume");
            withdraw(cluster, &mut contested, volume).with_context(|| failure.clone())?;
            if !self.dry_run || listed.or(unlisted).is_some() {
                chosen.push((inside, volume, failure));
            }
        }
        let for_each = |is_quiet, job: &(dyn Fn(&str, VolumeId) -> Result<String> + Sync)| {
            let mut batch = Batch::new(is_quiet);
            for (inside, volume, failure) in &chosen {
                batch.finish_if_blocking(inside.as_ref())?;
                batch.add(inside.into(), || job(inside, *volume).context(failure.clone()));
            }
            batch.finish()
        };
        // Every volume is checked before the first is removed.
        for_each(!self.dry_run, &|inside, volume| {
            self.check(cluster, audience, inside, volume)?;
            Ok(format!("Would remove volume {volume} ({inside})."))
        })?;
        // In an outage those checks say better what is wrong.
        if self.doomed.is_none() {
            standby::expect_none(cluster, standby::volume_around(cluster, &self.paths[0])?)?;
        }
        if self.dry_run {
            return Ok(());
        }
        for_each(false, &|inside, volume| self.remove(cluster, audience, inside, volume))
    }

    /// Fails if the volume cannot be removed, and changes nothing. Returns its copies, and the settings
    /// for its last backup if it needs one.
    fn check<'a>(
        &self,
        cluster: &'a Cluster,
        audience: &Audience,
        inside: &str,
        volume: VolumeId,
    ) -> Result<(Vec<NodeId>, Option<&'a Settings>)> {
        ensure!(volume != VolumeId::ROOT, "the root volume cannot be removed");
        if (self.destroy_files || self.skip_backup) && self.doomed.is_none() {
            hold::Doomed::whole(volume, inside).expect_no_hold(cluster, None)?;
        }
        let entry = with_retries(|| cluster.map.read(volume))?;
        ensure!(
            entry.is_some() || self.destroy_files,
            "it is closed for volume {volume}, which the map does not have. Start the nodes that hold \
             it, or finish its creation with `emberfs volume create --resume`, or give --destroy-files"
        );
        let (copies, mut backup) = (entry.map(|entry| entry.copies).unwrap_or_default(), None);
        if self.destroy_files {
            require_minority(&copies, &audience.down)?;
        } else if !copies.is_empty() {
            match fs::read_dir(cluster.path(inside)).and_then(|mut it| it.next().transpose()) {
                Ok(None) if self.skip_backup => {}
                Ok(None) => backup = last_backup::settings_if_needed(cluster, inside, volume)?,
                Ok(Some(_)) => bail!(HOLDS_FILES),
                // An earlier command has closed the volume, after it had done this.
                Err(_) if closed_for(cluster, inside).is_some_and(|it| it.0 == volume) => {}
                Err(error) => bail!("cannot check that it is empty ({error}); try again"),
            }
        }
        Ok((copies, backup))
    }

    fn remove(
        &self,
        cluster: &Cluster,
        audience: &Audience,
        inside: &str,
        volume: VolumeId,
    ) -> Result<String> {
        let (copies, backup) = self.check(cluster, audience, inside, volume)?;
        if let Some(settings) = backup {
            last_backup::take(cluster, settings, inside, volume, &copies)?;
        }
        if !copies.is_empty() {
            self.close(cluster, volume)?;
        }
        // The volume may have been removed long ago, and its directory used since.
        let done = || {
            let has_files =
                || fs::read_dir(cluster.path(inside)).is_ok_and(|mut it| it.next().is_some());
            if copies.is_empty() && has_files() {
                format!(
                    "Volume {volume} was removed already. {inside} is an ordinary directory, whose files remain."
                )
            } else {
                format!("Removed volume {volume}. {inside} is an empty directory again.")
            }
        };

        let above = cluster.path(Path::new(inside).parent().context("it is the top directory")?);
        let parent = FileId::from_number(fs::metadata(above).context(RUN_AGAIN)?.ino()).volume;
        // If this command has not found the volume empty, the record must show that an earlier one did.
        if copies.is_empty() && !self.destroy_files {
            let Some(junction) = cluster.junction(parent, volume)? else {
                return uncover(cluster, inside, volume).map(|()| done());
            };
            ensure!(
                junction.stage >= JunctionStage::Removing,
                "only the map says that it is removed, so it may hold files. Start its nodes, which \
                 correct the map, or give --destroy-files"
            );
        }
        cluster.advance_junction(parent, volume, JunctionStage::Removing).context(RUN_AGAIN)?;
        let unconfirmed = audience.order_removal(cluster, volume).context(RUN_AGAIN)?;
        require_minority(&copies, &unconfirmed).context(RUN_AGAIN)?;
        remove_from_map(cluster, inside, volume).context(RUN_AGAIN)?;
        uncover(cluster, inside, volume)?;
        if !unconfirmed.is_empty() {
            return Ok(format!(
                "{} The directories above it stay fixed until these nodes are back or forgotten: {}.",
                done(),
                list(unconfirmed)
            ));
        }
        cluster.advance_junction(parent, volume, JunctionStage::Released)?;
        Ok(done())
    }

    /// Has the volume refuse every call on a name from now on.
    fn close(&self, cluster: &Cluster, volume: VolumeId) -> Result<()> {
        let top = FileId::root_of(volume);
        if self.destroy_files {
            // The volume may have no primary, and then the order is enough.
            let closed = cluster.administer(top, AdminOp::Condemn)?;
            ensure!(closed != Err(Errno::EBUSY), "it has volumes inside; remove those first");
        } else {
            match cluster.administer(top, AdminOp::Close(volume))? {
                Ok(_) => {}
                Err(Errno::ENOTEMPTY) => bail!(HOLDS_FILES),
                Err(errno) => bail!("cannot check that it is empty ({errno}); try again"),
            }
        }
        Ok(())
    }
}

impl Audience {
    fn of(cluster: &Cluster) -> Result<Self> {
        let mut members = cluster.members()?;
        members.retain(|member| member.state != MemberState::Forgotten);
        Ok(Self { nodes: members.iter().map(|it| it.node).collect(), down: absent(&members) })
    }

    /// Returns the nodes that have not confirmed the order. The primary of the parent volume keeps
    /// sending it to those.
    fn order_removal(&self, cluster: &Cluster, volume: VolumeId) -> Result<BTreeSet<NodeId>> {
        let (began, order) = (Instant::now(), Request::RemoveVolume(volume, self.nodes.clone()));
        loop {
            let unconfirmed = match admin::ask_at(&cluster.config.runtime_dir(), &order)? {
                Response::Unconfirmed(nodes) => BTreeSet::from_iter(nodes),
                other => return Err(other.unexpected().into()),
            };
            if unconfirmed.is_subset(&self.down) || began.elapsed() > ORDER_TIMEOUT {
                return Ok(unconfirmed);
            }
            thread::sleep(ORDER_REPEAT.max(began.elapsed() / 8));
        }
    }
}

/// Takes a volume out of `entries`. Fails if a volume that it has displaced would get its name back,
/// and so hide the directory that has that name.
fn withdraw(cluster: &Cluster, entries: &mut Vec<Placement>, volume: VolumeId) -> Result<()> {
    let Some(at) = entries.iter().position(|it| it.volume == volume) else { return Ok(()) };
    let mut before = entries.clone();
    let Some((parent, _)) = entries.remove(at).junction else { return Ok(()) };
    let mut after = entries.clone();
    admin::resolve_paths(&mut before);
    admin::resolve_paths(&mut after);
    before.remove(at);
    if let Some((displaced, _)) = before.iter().zip(&after).find(|(old, new)| old != new) {
        // An entry that covers no directory is false, and must be removable.
        ensure!(
            cluster.junction(parent.volume, volume)?.is_none(),
            "it has displaced the volume at {}; empty and remove that first",
            displaced.path
        );
    }
    Ok(())
}

/// Fails if the copies that miss the order could go on serving the volume by themselves.
fn require_minority(copies: &[NodeId], silent: &BTreeSet<NodeId>) -> Result<()> {
    let silent: Vec<_> = copies.iter().filter(|node| silent.contains(node)).collect();
    ensure!(
        2 * silent.len() <= copies.len(),
        "its copies on nodes {} do not answer. Start those nodes, or if they will never return, run \
         `emberfs node forget --abandon-copies`",
        list(silent)
    );
    Ok(())
}

/// The volume for which the directory at this path is closed, and its nonce, if no volume covers it.
pub(super) fn closed_for(cluster: &Cluster, inside: &str) -> Option<(VolumeId, u64)> {
    let dir = FileId::from_number(fs::symlink_metadata(cluster.path(inside)).ok()?.ino());
    // No directory is closed for the root volume, so this only reads.
    match cluster.administer(dir, AdminOp::Reopen(VolumeId::ROOT)) {
        Ok(Ok(Reply::Found(_, found))) => covering(&found),
        _ => None,
    }
}

/// The new epoch deposes the primary, and with no copies nobody can succeed it. A volume that has no
/// entry gets one, so that a write of its creation that is still on its way cannot succeed.
fn remove_from_map(cluster: &Cluster, inside: &str, volume: VolumeId) -> Result<()> {
    if with_retries(|| cluster.map.read(volume))?.is_none() {
        let nonce = closed_for(cluster, inside).filter(|it| it.0 == volume).map(|it| it.1);
        let entry = Placement {
            volume,
            path: inside.into(),
            epoch: Epoch(1),
            nonce,
            ..Placement::default()
        };
        with_retries(|| cluster.map.create(&entry))?;
    }
    cluster.update(cluster.placement(volume)?, |old| {
        (!old.is_removed()).then(|| Placement {
            epoch: old.epoch.next(),
            copies: Vec::new(),
            ..old.clone()
        })
    })
}

fn uncover(cluster: &Cluster, inside: &str, volume: VolumeId) -> Result<()> {
    let reopen = || {
        // Until the node has heard, a look at the path would wait for a primary that has gone.
        let found = admin::ask_at(&cluster.config.runtime_dir(), &Request::Locate(inside.into()));
        let Ok(Response::Located(found)) = found else { return None };
        if found.volume == volume {
            return None;
        }
        let covered = FileId::from_number(fs::symlink_metadata(cluster.path(inside)).ok()?.ino());
        cluster.administer(covered, AdminOp::Reopen(volume)).ok()?.ok()
    };
    wait_for("the directory under it", reopen)
        .context("the volume is gone, but its directory is still closed; run this command again")?;
    Ok(())
}
