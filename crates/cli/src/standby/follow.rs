//! `emberfs standby follow`.
//!
//! It makes every volume read-only, and only then gives the root volume the key, without which no follower begins.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_admin::standby::Notes;
use emberfs_backup::follow::{Applied, first_file};
use emberfs_backup::{Error, Repository};
use emberfs_types::{AdminOp, FileId, Placement, VolumeId};

use super::entry::{Entry, for_each};
use crate::backup::Location;
use crate::cluster::Cluster;
use crate::print;
use crate::show::safe;

#[derive(Args)]
pub struct Follow {
    /// A mount of the cluster that is to be the standby
    mount: PathBuf,
    #[command(flatten)]
    location: Location,
    /// Go on although the cluster has files. Those that differ from the backups are moved to a directory
    /// EMBERFS-SET-ASIDE-... in their volume. This is the default if the repository has backups of this cluster
    #[arg(long)]
    set_aside: bool,
    /// Go on although the cluster has files, and destroy those that differ from the backups, as after a drill
    #[arg(long, conflicts_with = "set_aside")]
    discard: bool,
}

impl Follow {
    pub fn run(&self) -> Result<()> {
        let cluster = &Cluster::behind(&self.mount)?;
        ensure!(
            cluster.inside(&self.mount)? == "/",
            "a whole cluster follows, so give the top of its mount"
        );
        let access = self.location.access(Some(&self.mount))?;
        access.expect_self_contained()?;
        let repository = Repository::open(&access)?;
        self.check(cluster, &repository)?;

        Entry::update(cluster, VolumeId::ROOT, |Entry { private, .. }| {
            (private.access, private.owes_moved_files_at) = (None, None);
            Ok(())
        })?;
        let (mut volumes, repo_id) = (Vec::new(), repository.id());
        // A volume may have been made meanwhile.
        while let now = cluster.shown_volumes()?
            && !now.iter().map(|it| it.volume).eq(volumes.iter().map(|it: &Placement| it.volume))
        {
            for_each(&now, |it| self.close(cluster, it.volume, &access.url, &repo_id))?;
            volumes = now;
        }
        for_each(&volumes, |it| note_if_empty(cluster, it))?;
        Entry::update(cluster, VolumeId::ROOT, |entry| {
            ensure!(entry.is_on, "the cluster has been promoted meanwhile");
            entry.private.access = Some(access.clone());
            Ok(())
        })?;
        print(&format!(
            "The cluster is read-only, and follows {}. See `emberfs standby status`.",
            access.url
        ));
        Ok(())
    }

    /// Fails if this looks like the wrong cluster, and changes nothing.
    fn check(&self, cluster: &Cluster, repository: &Repository) -> Result<()> {
        let name = cluster.config.name_in_backups();
        match repository.check_owner(&name) {
            Ok(()) if repository.has_owner()? => bail!(
                "the repository belongs to this very cluster. Give the mount of the second cluster, or have \
                 the other one take the repository over first"
            ),
            Ok(()) | Err(Error::OtherOwner) => {}
            Err(error) => return Err(error.into()),
        }
        let volumes = cluster.shown_volumes()?;
        let entries = for_each(&volumes, |it| Entry::wait(cluster, it.volume))?;
        if self.discard {
            return Ok(());
        }
        let kept = repository.plan_standby("/", None)?.map(|it| it.volumes()).unwrap_or_default();
        let mut may_set_aside = self.set_aside;
        for (volume, _) in
            volumes.iter().zip(entries).filter(|(_, it)| !follows(it, &repository.id()))
        {
            let Some(file) = some_file(cluster, volume)? else { continue };
            let is_ours = |it: &(emberfs_backup::Summary, _)| it.0.origin.cluster == name;
            may_set_aside = may_set_aside || repository.list(b"/")?.iter().flatten().any(is_ours);
            ensure!(
                may_set_aside,
                "this cluster has files that are not from that repository, such as {}. If both are right, give --set-aside or --discard",
                safe(&file)
            );
            ensure!(
                volume.volume == VolumeId::ROOT || kept.contains(Path::new(&volume.path)),
                "the volume {} has files, but the repository does not have that volume. Copy what you need, and run \
                 `emberfs volume remove --destroy-files` on it",
                volume.path
            );
        }
        Ok(())
    }

    /// Makes a volume read-only. Until it is known to have no files, they must be kept.
    fn close(&self, cluster: &Cluster, volume: VolumeId, repo: &str, repo_id: &str) -> Result<()> {
        // The writes that have returned must not be refused.
        _ = cluster.administer(FileId::root_of(volume), AdminOp::Settle);
        let close = |entry: &mut Entry| {
            if !follows(entry, repo_id) || (self.discard && entry.notes.applied.keeps_files) {
                let (keeps_files, is_doomed) = (!self.discard, entry.notes.is_doomed);
                let applied =
                    Applied { has_own_files: keeps_files, keeps_files, ..Applied::default() };
                let (id, repo_id) = (rand::random(), repo_id.into());
                entry.notes = Notes { id, repo_id, applied, is_doomed, ..Notes::default() };
                entry.is_on = true;
            }
            (entry.notes.repo, entry.notes.order, entry.notes.made_under) =
                (repo.into(), None, None);
            (entry.notes.failures, entry.private.error) = (0, None);
            Ok(())
        };
        Entry::update(cluster, volume, close).map(drop)
    }
}

fn follows(entry: &Entry, repo_id: &str) -> bool {
    entry.is_on && entry.notes.repo_id == repo_id
}

fn note_if_empty(cluster: &Cluster, volume: &Placement) -> Result<()> {
    let is_unknown = |notes: &Notes| notes.applied.has_own_files && notes.applied.step.is_none();
    if is_unknown(&Entry::wait(cluster, volume.volume)?.notes)
        && some_file(cluster, volume)?.is_none()
    {
        Entry::update(cluster, volume.volume, |Entry { notes, .. }| {
            if is_unknown(notes) {
                (notes.applied.has_own_files, notes.applied.keeps_files) = (false, false);
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// A file in the volume, or in one inside it.
fn some_file(cluster: &Cluster, volume: &Placement) -> Result<Option<PathBuf>> {
    first_file(&cluster.path(&volume.path)).context("cannot tell whether it has files")
}
