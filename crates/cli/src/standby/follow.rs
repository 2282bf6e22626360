//! `emberfs standby follow`.
//!
//! It makes every volume read-only, and only then gives the root volume the key, without which no follower begins.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use emberfs_admin::standby::{Notes, PromotionKind};
use emberfs_backup::follow::{Applied, Stage, first_file};
use emberfs_backup::{Error, Repository, RestorePlan};
use emberfs_types::{AdminOp, FileId, Placement, VolumeId};

use super::entry::{Entry, for_each, persist};
use super::leftovers;
use crate::backup::Location;
use crate::cluster::Cluster;
use crate::print;
use crate::show::safe;

#[derive(Args)]
pub struct Follow {
    /// A mount of the cluster that is to be the standby. With --discard, a volume of a standby destroys only that
    /// volume's own files, and those that it has set aside too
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
        let top = &PathBuf::from(cluster.inside(&self.mount)?);
        let is_volume =
            || anyhow::Ok(cluster.shown_volumes()?.iter().any(|it| Path::new(&it.path) == top));
        ensure!(
            top == Path::new("/")
                || (self.discard && is_volume()? && Entry::wait(cluster, VolumeId::ROOT)?.is_on),
            "a whole cluster follows, so give the top of its mount"
        );
        let access = self.location.access(Some(&self.mount))?;
        access.expect_self_contained()?;
        let repository = Repository::open(&access)?;
        self.check(cluster, &repository, top)?;

        Entry::update(cluster, VolumeId::ROOT, |root| {
            forget_promotion(root);
            Ok(())
        })?;
        let (mut volumes, repo_id) = (Vec::new(), repository.id());
        // A volume may have been made meanwhile.
        while let now = cluster.shown_volumes()?
            && !now.iter().map(|it| it.volume).eq(volumes.iter().map(|it: &Placement| it.volume))
        {
            for_each(&now, |it| self.close(cluster, it, top, (&access.url, &repo_id)))?;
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
    fn check(&self, cluster: &Cluster, repository: &Repository, top: &Path) -> Result<()> {
        let (name, volumes) = (cluster.config.name_in_backups(), cluster.shown_volumes()?);
        let entries = for_each(&volumes, |it| Entry::wait(cluster, it.volume))?;
        let is_following =
            follows(&entries[0], &repository.id()) && !entries.iter().any(Entry::has_been_opened);
        match repository.check_owner(&name) {
            Ok(()) if is_following && repository.has_owner()? => eprintln!(
                "Warning: an unfinished promotion has taken the repository over, so the other cluster cannot back up. \
                 Run `promote` again, or `emberfs backup run --recursive --take-over` on the other cluster."
            ),
            Ok(()) if repository.has_owner()? => bail!(
                "the repository belongs to this very cluster. Give the mount of the second cluster, or have \
                 the other one take the repository over first"
            ),
            Ok(()) | Err(Error::OtherOwner) => {}
            Err(error) => return Err(error.into()),
        }
        // Version 5 stores no promotion, but every other kind leaves its order.
        let Notes { promotion, order, repo_id, .. } = &entries[0].notes;
        let is_as_is = promotion.map_or(order.is_none(), |it| it.kind == PromotionKind::AsIs);
        let (discarded, others): (Vec<_>, Vec<_>) =
            volumes.iter().zip(&entries).partition(|it| self.discards(it.0, top));
        if *repo_id != repository.id() {
            expect_replacements(cluster, repository, &discarded)?;
        }
        for (volume, Entry { is_on, notes, .. }) in discarded {
            // Only a drill's files are known to be nobody's mail.
            let may_have_mail = match is_on {
                true => {
                    notes.applied.has_own_files
                        || (notes.applied.keeps_files && top != Path::new("/"))
                }
                false => notes.id == 0 || notes.succeeds_backups_until.is_some() || is_as_is,
            };
            if may_have_mail
                && let Some((held, _)) = repository.holds()?.around(volume.path.as_ref()).next()
                && some_file(cluster, volume)?.is_some()
            {
                bail!(
                    "{} is held, and {} may have mail that no backup has. Give --set-aside",
                    safe(held),
                    volume.path
                );
            }
        }
        if others.is_empty() {
            return Ok(());
        }
        let kept = repository.plan_standby("/", None)?.map(|it| it.volumes()).unwrap_or_default();
        let mut may_set_aside = self.set_aside;
        for (volume, _) in others.into_iter().filter(|(_, it)| !follows(it, &repository.id())) {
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

    fn discards(&self, volume: &Placement, top: &Path) -> bool {
        self.discard && Path::new(&volume.path).starts_with(top)
    }

    /// Makes a volume read-only.
    fn close(
        &self,
        cluster: &Cluster,
        placement: &Placement,
        top: &Path,
        (repo, repo_id): (&str, &str),
    ) -> Result<()> {
        let (volume, discards) = (placement.volume, self.discards(placement, top));
        let before = Entry::wait(cluster, volume)?;
        let keeps_set_aside = discards
            && top == Path::new("/")
            && before.notes.applied.keeps_files
            && leftovers::has_set_aside(&cluster.path(&placement.path))?;
        if !before.is_on {
            // The writes that have returned must not be refused.
            persist(cluster, volume, || {
                Ok(cluster.administer(FileId::root_of(volume), AdminOp::Settle)??)
            })?;
        }
        let closing = Closing { id: rand::random(), repo, repo_id, discards, keeps_set_aside };
        Entry::update(cluster, volume, |entry| {
            closing.apply(entry);
            Ok(())
        })?;
        if discards {
            leftovers::discard_new_trash(cluster, volume)?;
        }
        Ok(())
    }
}

/// Fails if a volume would be emptied only because a new repository has yet to get its first backup.
fn expect_replacements(
    cluster: &Cluster,
    repository: &Repository,
    volumes: &[(&Placement, &Entry)],
) -> Result<()> {
    if volumes.is_empty() {
        return Ok(());
    }
    let plan = repository.plan_standby("/", None)?;
    let saved = plan.iter().flat_map(RestorePlan::backups).map(|it| Path::new(&it.origin.path));
    let (saved, named) = (saved.collect::<BTreeSet<_>>(), plan.as_ref().map(RestorePlan::volumes));
    for &(volume, entry) in volumes {
        let top = Path::new(&volume.path);
        let is_removed =
            top != Path::new("/") && named.as_ref().is_some_and(|it| !it.contains(top));
        // Some clusters back up only the volumes inside it.
        let is_only_a_way =
            entry.notes.backup().is_none() && saved.iter().any(|it| it.starts_with(top));
        ensure!(
            saved.contains(top)
                || is_removed
                || is_only_a_way
                || some_file(cluster, volume)?.is_none(),
            "that repository has no backup of {} yet, so --discard would leave it empty. Wait for one, or give --set-aside",
            volume.path
        );
    }
    Ok(())
}

/// The first change to the root volume's entry. Neither a follower nor a promotion goes on without the key.
pub fn forget_promotion(Entry { notes, private, .. }: &mut Entry) {
    (notes.promotion, private.access, private.owes_moved_files_at) = (None, None, None);
}

/// The change to each volume's entry.
pub struct Closing<'a> {
    /// A random number.
    pub id: u64,
    pub repo: &'a str,
    pub repo_id: &'a str,
    /// Otherwise the volume's files must be kept, until it is known to have none.
    pub discards: bool,
    /// Whether even so it has files that were set aside earlier, and that stay.
    pub keeps_set_aside: bool,
}

impl Closing<'_> {
    pub fn apply(&self, entry: &mut Entry) {
        let (has_own_files, old) = (!self.discards, &entry.notes.applied);
        let keeps_files = has_own_files || self.keeps_set_aside;
        let gives_up_files =
            self.discards && (old.has_own_files || (old.keeps_files && !keeps_files));
        if !follows(entry, self.repo_id) || gives_up_files {
            // A repository that has gone back must still not take the standby with it.
            let whole = old.whole.filter(|_| self.discards && entry.notes.repo_id == self.repo_id);
            let step = whole.map(|it| (it, Stage::Comparing));
            let applied = Applied { whole, step, has_own_files, keeps_files, ..Applied::default() };
            let (repo_id, is_doomed) = (self.repo_id.into(), entry.notes.is_doomed);
            entry.notes = Notes { id: self.id, repo_id, applied, is_doomed, ..Notes::default() };
            entry.is_on = true;
        }
        (entry.notes.repo, entry.notes.order, entry.notes.made_under) =
            (self.repo.into(), None, None);
        (entry.notes.failures, entry.private.error) = (0, None);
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
