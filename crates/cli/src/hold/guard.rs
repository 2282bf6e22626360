//! The one check for holds that every command passes before it destroys files.
//!
//! It needs a successful read of the cluster's repository. A volume's mark can only add a refusal, since a volume may
//! not have heard of a hold yet.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use emberfs_backup::{Repository, original_path};
use emberfs_types::{InodeId, Member, TrashOp, VolumeId};

use crate::cluster::{Cluster, with_retries};
use crate::show::safe;
use crate::survey::Survey;
use crate::undelete;

const UNKNOWN: &str = "cannot tell whether it is held";
/// A busy node may be late for one survey.
const SURVEYS_MAX: u32 = 8;
/// Without a sign of backups, a silent node only delays the command.
const SURVEYS_WITHOUT_BACKUPS_MAX: u32 = 3;

/// Shows that the check has passed.
pub struct NotHeld(());

/// What a command is about to destroy.
pub struct Doomed<'a> {
    pub volume: VolumeId,
    /// That volume's top directory.
    pub top: &'a str,
    /// The top, or a path below it.
    pub path: &'a Path,
    /// Whether a file of the volume is at that path, above it or below it.
    pub meets: &'a dyn Fn(InodeId) -> Result<bool>,
}

impl<'a> Doomed<'a> {
    pub fn whole(volume: VolumeId, top: &'a str) -> Self {
        Self { volume, top, path: top.as_ref(), meets: &|_| Ok(true) }
    }

    /// Fails if any of it may be held. The node's own repository is asked, and also the `given` one.
    pub fn expect_no_hold(&self, cluster: &Cluster, given: Option<&Repository>) -> Result<NotHeld> {
        let own = cluster.config.backup.as_ref().map(|it| Repository::open(&it.access()?));
        let own = own.transpose().context(UNKNOWN)?;
        let mut explains_mark = false;
        for repository in own.iter().chain(given) {
            explains_mark |= self.expect_none_in(cluster, repository)?;
        }
        // A volume without a primary cannot be asked, and must still be removable.
        let (trash, is_marked) = match undelete::ask(cluster, self.volume, TrashOp::Report) {
            Err(_) if self.path == Path::new(self.top) => {
                (None, self.is_marked_in_a_copy(cluster).context(UNKNOWN)?)
            }
            trash => trash.map(|it| (it, it.is_some_and(|it| it.is_held()))).context(UNKNOWN)?,
        };
        ensure!(
            explains_mark || !is_marked,
            "something in its volume is held, and only the repository that has the hold can say what. If that \
             hold has been removed, back up the volume"
        );
        if own.is_none() && given.is_none() {
            let has_backups = trash.is_some_and(|it| it.mark.is_some());
            self.expect_no_repository(cluster, has_backups).context(UNKNOWN)?;
        }
        Ok(NotHeld(()))
    }

    /// Returns whether the repository has another hold around the volume.
    fn expect_none_in(&self, cluster: &Cluster, repository: &Repository) -> Result<bool> {
        let holds = repository.holds().context(UNKNOWN)?;
        let own = original_path(self.path);
        let is_related = |held: PathBuf| held.starts_with(&own) || own.starts_with(held);
        if let Some((held, _)) =
            holds.around("/".as_ref()).find(|it| is_related(original_path(it.0)))
        {
            bail!("{} is held. See `emberfs hold list`", safe(held));
        }
        let name = cluster.config.name_in_backups();
        for file in repository.held_files(&holds, self.top).context(UNKNOWN)? {
            ensure!(
                !(file.is_of(&name, self.volume) && (self.meets)(file.inode)?),
                "{} is held, and has been renamed to it. See `emberfs hold list`",
                safe(&file.path)
            );
        }
        Ok(holds.around(self.top.as_ref()).next().is_some())
    }

    /// Fails if no copy can say, and one that might has not answered.
    fn is_marked_in_a_copy(&self, cluster: &Cluster) -> Result<bool> {
        let members = holders(cluster, &[self.volume])?;
        let mut unheard = None;
        for _ in 0..SURVEYS_MAX {
            let survey = Survey::take(&cluster.config, &members)?;
            let marks =
                survey.answers().filter_map(|it| it.1.hold_marks.as_ref()?.get(&self.volume));
            let late = survey.answers().filter(|it| it.1.hold_marks.is_none()).map(|it| it.0);
            unheard = late.chain(survey.silent()).next();
            match marks.max() {
                None if unheard.is_some() => {}
                mark => return Ok(mark == Some(&true)),
            }
        }
        bail!(
            "it has no primary, and node {} does not say what its copy has. Start or upgrade that node, or if it \
             will never return, run `emberfs node forget --abandon-copies`",
            unheard.expect("the last survey has missed one")
        )
    }

    /// Fails if a node of the volume, or of the root volume, has a repository that this one cannot read.
    fn expect_no_repository(&self, cluster: &Cluster, has_backups: bool) -> Result<()> {
        let members = holders(cluster, &[self.volume, VolumeId::ROOT])?;
        let mut survey = Survey::take(&cluster.config, &members)?;
        for _ in 1..if has_backups { SURVEYS_MAX } else { SURVEYS_WITHOUT_BACKUPS_MAX } {
            if survey.silent().count() > survey.refused().count() {
                survey = Survey::take(&cluster.config, &members)?;
            }
        }
        if let Some((node, _)) = survey.answers().find(|it| it.1.has_repository == Some(true)) {
            bail!(
                "this node has no [backup]. Give the command on one that has, such as node {node}"
            );
        }
        let old = survey.answers().filter(|it| it.1.has_repository.is_none()).map(|it| it.0);
        if let Some(node) = old.chain(survey.silent()).next().filter(|_| has_backups) {
            bail!(
                "this node has no [backup], and node {node} does not say whether it has. Give the command on a node \
                 that has, or start or upgrade that one"
            );
        }
        Ok(())
    }
}

/// The nodes that have a copy of any of these volumes.
fn holders(cluster: &Cluster, volumes: &[VolumeId]) -> Result<Vec<Member>> {
    let mut nodes = Vec::new();
    for &volume in volumes {
        nodes.extend(
            with_retries(|| cluster.map.read(volume))?.into_iter().flat_map(|it| it.copies),
        );
    }
    let mut members = cluster.members()?;
    members.retain(|it| nodes.contains(&it.node));
    Ok(members)
}
