//! `emberfs standby status`.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use emberfs_types::Placement;
use serde_json::{Value, json};

use super::entry::{Entry, for_each};
use crate::cluster::Cluster;
use crate::status::or_only_mount;
use crate::{backup, print};

#[derive(Args)]
pub struct Status {
    /// A mount, or any path inside one [default: this server's mount]
    mount: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Status {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::for_reading(&or_only_mount(self.mount.as_deref())?)?;
        let volumes = cluster.shown_volumes()?;
        let entries = for_each(&volumes, |it| Ok(Entry::read(&cluster, it.volume)))?;
        let following = entries.iter().flatten().find(|it| it.is_on).map(|it| &it.notes.repo);
        if following.is_none()
            && let Some(Err(error)) = entries.iter().find(|it| it.is_err())
        {
            anyhow::bail!("cannot tell whether this cluster is a standby: {error:#}");
        }
        let has_key = entries.iter().flatten().any(|it| it.private.access.is_some());
        let is_unfinished = following.is_some() && entries[0].is_ok() && !has_key;
        let rows: Vec<_> = volumes.iter().zip(&entries).map(|(it, entry)| row(it, entry)).collect();
        if self.json {
            let is_on = following.is_some() && !is_unfinished;
            print(&json!({ "following": is_on, "repo": following, "volumes": rows }).to_string());
            return Ok(());
        }
        let Some(repo) = following else {
            print("This cluster is no standby.");
            rows[0]["warning"].as_str().filter(|_| has_key).into_iter().for_each(print);
            return Ok(());
        };
        let mut text = format!("The cluster follows {repo}.\n\n");
        if is_unfinished {
            text =
                "The cluster follows nothing yet. Run `emberfs standby follow` again.\n\n".into();
        }
        text += "volume  primary  state       backup                        lag  path\n";
        for (Placement { volume, primary, path, .. }, row) in volumes.iter().zip(&rows) {
            let [state, time] = ["state", "time"].map(|it| row[it].as_str().unwrap_or("-"));
            let lag = row["lag_seconds"].as_u64().map_or("-".into(), |it| format!("{it} s"));
            _ = writeln!(
                text,
                "{volume:<6}  {primary:<7}  {state:<10}  {time:<24}  {lag:>7}  {path}"
            );
            for remark in ["error", "warning"].iter().filter_map(|it| row[it].as_str()) {
                _ = writeln!(text, "        {remark}");
            }
        }
        print(&text);
        Ok(())
    }
}

fn row(Placement { volume, path, primary, .. }: &Placement, entry: &Result<Entry>) -> Value {
    let mut row = json!({ "volume": volume, "path": path, "primary": primary, "whole": false });
    let entry @ Entry { is_on, notes, private, .. } = match entry {
        Ok(entry) => entry,
        Err(error) => {
            (row["state"], row["error"]) = ("unknown".into(), format!("{error:#}").into());
            return row;
        }
    };
    row["state"] = match notes.applied.unfinished() {
        _ if !is_on => "writable",
        Some(_) => "incomplete",
        None if notes.is_whole() => "whole",
        None if notes.is_applied() => "damaged",
        None => "no-backup",
    }
    .into();
    row["whole"] = (*is_on && notes.is_whole()).into();
    row["backup"] = notes.backup().map(|it| it.to_string()).into();
    row["time"] = notes.backup().map(backup::time).into();
    row["lag_seconds"] = notes.lag().filter(|_| *is_on).map(|it| it.as_secs()).into();
    row["error"] = private.error.clone().into();
    let promoting = match (*is_on, notes.order, &private.access) {
        (true, Some(_), _) => Some(
            "A promotion or a drill has begun. If it was interrupted, run the same command again, or `follow`.",
        ),
        (false, _, Some(_)) => Some(
            "The promotion has yet to restore the files that may have been moved. If it was interrupted, run it again.",
        ),
        _ => None,
    };
    row["warning"] = promoting.map(String::from).or_else(|| entry.warning()).into();
    row
}
