//! The last backup of an emptied volume that is about to be removed.
//!
//! The trash goes with its volume, but a file that was moved out may be in no backup yet. The operator
//! has not asked for this backup, so it must not bury those of another history, any more than the schedule may.

use anyhow::{Context, Result, bail};
use emberfs_admin::backup::Settings;
use emberfs_backup::{Error, Repository};
use emberfs_types::{AcceptedLoss, AdminOp, Errno, FileId, NodeId, Reply, TrashOp, VolumeId};

use crate::cluster::Cluster;
use crate::survey::Survey;
use crate::{backup, hold, print};

const RISK: &str = "files that were moved out of it may be in no backup";

/// The settings for the backup, if one is needed. Without a repository in those, the operator must take it.
pub fn settings_if_needed<'a>(
    cluster: &'a Cluster,
    inside: &str,
    volume: VolumeId,
) -> Result<Option<&'a Settings>> {
    if !has_unsaved_trash(cluster, volume)? {
        return Ok(None);
    }
    cluster.config.backup.as_ref().map(Some).with_context(|| {
        format!(
            "{RISK}. Run `emberfs backup run {} --repo REPO --key-file FILE` first, or give --skip-backup",
            cluster.path(inside).display()
        )
    })
}

pub fn take(
    cluster: &Cluster,
    settings: &Settings,
    inside: &str,
    volume: VolumeId,
    copies: &[NodeId],
) -> Result<()> {
    let attempt = || {
        if would_bury_backups(cluster, settings, inside, volume, copies)? {
            hold::Doomed::whole(volume, inside).expect_no_hold(cluster, None)?;
            print(&format!(
                "{inside} gets no last backup, since the repository has another cluster's backups, an earlier volume's, or writes that it has lost."
            ));
            return Ok(());
        }
        backup::back_up_volume(inside, cluster.path(inside))
    };
    attempt().with_context(|| {
        format!("{RISK}, and its last one has failed. Try again, or give --skip-backup")
    })
}

fn has_unsaved_trash(cluster: &Cluster, volume: VolumeId) -> Result<bool> {
    match cluster.administer(FileId::root_of(volume), AdminOp::Trash(TrashOp::Report))? {
        Ok(Reply::Trash(Some(trash))) => Ok(trash.mark.is_some() && trash.saved_tail < trash.tail),
        Err(Errno::EIO) => bail!("cannot read its trash; try again"),
        _ => Ok(false),
    }
}

fn would_bury_backups(
    cluster: &Cluster,
    settings: &Settings,
    inside: &str,
    volume: VolumeId,
    copies: &[NodeId],
) -> Result<bool> {
    let repository = Repository::open(&settings.access()?)?;
    match repository.check_owner(&cluster.config.name_in_backups()) {
        Err(Error::OtherOwner) => return Ok(true),
        checked => checked?,
    }
    let Some(newest) = repository.newest_readable(inside)? else { return Ok(false) };
    let losses = accepted_losses(cluster, volume, copies)?;
    Ok(!newest.is_in_history_of(&cluster.config.name_in_backups(), volume, &losses))
}

/// Asks the volume's primary.
fn accepted_losses(
    cluster: &Cluster,
    volume: VolumeId,
    copies: &[NodeId],
) -> Result<Vec<AcceptedLoss>> {
    let mut holders = cluster.members()?;
    holders.retain(|it| copies.contains(&it.node));
    let survey = Survey::take(&cluster.config, &holders)?;
    let primary = survey.answers().find(|(_, it)| it.serves.iter().any(|it| it.0 == volume));
    let (_, summary) = primary.context("its primary does not answer")?;
    Ok(summary.accepted_losses.iter().filter(|it| it.0 == volume).map(|it| it.1).collect())
}
