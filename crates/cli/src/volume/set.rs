//! `emberfs volume set`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::Args;
use emberfs_admin as admin;
use emberfs_types::{AdminOp, FileId, Reply, VolumeSpace};

use crate::cluster::Cluster;
use crate::{links, print, show};

#[derive(Args)]
pub struct Set {
    /// Any path inside the volume
    path: PathBuf,
    /// The quota in bytes, such as 5000000, 500M or 2G. 0 removes the quota
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    quota_bytes: Option<u64>,
    /// The quota on files, directories and symbolic links. 0 removes the quota
    #[arg(long, value_name = "N")]
    quota_files: Option<u64>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// Parses a number of bytes, in which K, M, G and T are powers of 1,024 as they are for `dd`.
fn parse_size(text: &str) -> Result<u64> {
    let unit = text.trim_start_matches(|it: char| it.is_ascii_digit());
    let shift = match unit.to_ascii_uppercase().trim_end_matches("IB") {
        "" => Some(0),
        "K" => Some(10),
        "M" => Some(20),
        "G" => Some(30),
        "T" => Some(40),
        _ => None,
    };
    let number = text[..text.len() - unit.len()].parse::<u64>().ok();
    let bytes = number.zip(shift).and_then(|(number, shift)| number.checked_mul(1 << shift));
    bytes.context("give a whole number, followed by K, M, G, T or nothing")
}

impl Set {
    pub fn run(self) -> Result<()> {
        let Self { path, quota_bytes: bytes, quota_files: files, json } = self;
        let path = links::follow_existing(&path)?;
        let placement = admin::locate(&path)?;
        let root = FileId::root_of(placement.volume);
        let space =
            match Cluster::behind(&path)?.administer(root, AdminOp::SetQuota { bytes, files })? {
                Ok(Reply::Space(space)) => space,
                other => bail!(
                    "the primary of {} answered {other:?}. See `emberfs status`, and try again",
                    placement.path
                ),
            };
        print(&if json {
            serde_json::to_string(&space)?
        } else {
            describe(&placement.path, space)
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
