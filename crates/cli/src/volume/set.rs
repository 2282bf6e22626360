//! `emberfs volume set`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use emberfs_admin as admin;
use emberfs_types::{AdminOp, FileId, Placement, Reply, TrashOp, VolumeSpace};

use crate::cluster::Cluster;
use crate::volume_of::volume_of;
use crate::{links, print, show, standby, undelete};

#[derive(Args)]
pub struct Set {
    /// The top directory of each volume
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// The quota in bytes, such as 5000000, 500M or 2G. 0 or `off` removes the quota
    #[arg(long, value_name = "SIZE", value_parser = |it: &str| admin::parse_size(off_as_zero(it)))]
    quota_bytes: Option<u64>,
    /// The quota on files, directories and symbolic links. 0 or `off` removes the quota
    #[arg(long, value_name = "N", value_parser = |it: &str| off_as_zero(it).parse::<u64>())]
    quota_files: Option<u64>,
    // This is off by default, because it keeps deleted mail readable and takes disk space for as long.
    // Turn it on wherever users may remove mail by mistake (`journal/trash.md`).
    /// For how long `emberfs undelete` can bring a removed file back, such as "1 day". 0 or `off` keeps none
    #[arg(long, value_name = "DURATION", value_parser = retention)]
    keep_deleted: Option<Duration>,
    /// Print a line of JSON for each volume
    #[arg(long)]
    json: bool,
}

fn off_as_zero(text: &str) -> &str {
    if ["off", "none"].contains(&&*text.to_lowercase()) { "0" } else { text }
}

fn retention(text: &str) -> Result<Duration, &'static str> {
    let span = admin::parse_duration(off_as_zero(text))?;
    // It is stored in seconds, and 0 empties the trash.
    if span.is_zero() || span.as_secs() > 0 {
        Ok(span)
    } else {
        Err("give at least a second, or `off`")
    }
}

impl Set {
    /// Changes no volume if one of the paths is wrong.
    pub fn run(self) -> Result<()> {
        let volumes = self.paths.iter().map(|it| self.locate(it)).collect::<Result<Vec<_>>>()?;
        volumes.iter().try_for_each(|(path, placement)| self.apply(path, placement))
    }

    fn locate(&self, path: &Path) -> Result<(PathBuf, Placement)> {
        let path = links::follow_existing(path)?;
        let placement = volume_of(&path)?;
        let inside = admin::mounts::containing(&path)?.map(|(_, inside)| inside);
        ensure!(
            (self.quota_bytes.or(self.quota_files).is_none() && self.keep_deleted.is_none())
                || inside.as_deref() == Some(Path::new(&placement.path)),
            "{} is only a part of the volume {}, and a setting is for a whole volume. Name the \
             volume's top directory. To limit one user, use the mail software's own quota",
            path.display(),
            placement.path
        );
        Ok((path, placement))
    }

    fn apply(&self, path: &Path, placement: &Placement) -> Result<()> {
        let Self { quota_bytes: bytes, quota_files: files, keep_deleted, json, .. } = *self;
        let root = FileId::root_of(placement.volume);
        let cluster = Cluster::behind(path)?;
        if bytes.or(files).is_some() || keep_deleted.is_some() {
            standby::expect_none(&cluster, root.volume)?;
        }
        let trash = match keep_deleted {
            Some(span) => undelete::ask(&cluster, root.volume, TrashOp::Retain(span.as_secs()))?,
            None => undelete::ask(&cluster, root.volume, TrashOp::Report)?,
        };
        let space = match cluster.administer(root, AdminOp::SetQuota { bytes, files })? {
            Ok(Reply::Space(space)) => space,
            other => bail!(
                "the primary of {} answered {other:?}. See `emberfs status`, and try again",
                placement.path
            ),
        };
        print(&if json {
            let mut report = serde_json::to_value(space)?;
            if let Some(trash) = trash {
                report["trash"] = serde_json::to_value(trash.held)?;
                report["trash"]["keep_deleted_seconds"] = trash.retention_s.into();
            }
            report.to_string()
        } else {
            let trash = trash.map(|trash| format!("\n{}", undelete::describe(&trash)));
            describe(&placement.path, space) + &trash.unwrap_or_default()
        });
        Ok(())
    }
}

fn describe(path: &str, VolumeSpace { used, quota }: VolumeSpace) -> String {
    let limit = |limit: Option<String>| limit.map_or("no quota".into(), |it| format!("quota {it}"));
    let bytes = format!("{} ({})", show::size(used.bytes), limit(quota.bytes.map(show::size)));
    let files = format!("{} files ({})", used.files, limit(quota.files.map(|it| it.to_string())));
    format!("{path} holds {bytes} in {files}")
}
