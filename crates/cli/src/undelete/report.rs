//! What has come back, and what has not.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use serde_json::json;

use super::long_paths::{BYTES_MAX, DEPTH_MAX};
use crate::print;
use crate::show::safe;

#[derive(Default)]
pub struct Report {
    pub restored: BTreeSet<PathBuf>,
    /// The paths that another file has.
    pub skipped: BTreeSet<PathBuf>,
    /// The paths whose files have another name.
    pub linked: BTreeSet<PathBuf>,
    /// Those of them whose other name may have been put back by an interrupted command.
    pub doubtful: BTreeSet<PathBuf>,
    /// The paths that have been erased since their removal.
    pub erased: BTreeSet<PathBuf>,
    /// Dovecot's folders, which have come back under new names.
    pub folders: BTreeSet<PathBuf>,
    /// The markers of restores that have come back with their directories.
    pub markers: BTreeSet<PathBuf>,
    /// The start of a path that was passed over for its length.
    pub too_deep: Option<PathBuf>,
}

impl Report {
    pub fn print(&self, dry_run: bool, json: bool) {
        for path in self.erased.iter().map(safe) {
            eprintln!("Note: {path} was erased, so what had that name until then is left out.");
        }
        for path in self.markers.iter().map(safe) {
            eprintln!(
                "Warning: {path} says that a restore there is unfinished. If that restore had ended, remove \
                 this file. Otherwise finish it. Until then, later backups count as half restored."
            );
        }
        if json {
            let [restored, skipped, linked] = [&self.restored, &self.skipped, &self.linked]
                .map(|paths| paths.iter().map(|it| it.to_string_lossy()).collect::<Vec<_>>());
            let report = json!({
                "restored": restored, "skipped": skipped, "linked": linked, "dry_run": dry_run
            });
            return print(&report.to_string());
        }
        let Self { restored, skipped, linked, .. } = self;
        if let Some(first) = linked.first().map(safe) {
            eprintln!(
                "Note: {} removed names, such as {first}, are left out, because their files have other \
                 names below the path. To bring one back, give its own path or its directory's.",
                linked.len()
            );
        }
        for path in skipped.iter().map(safe) {
            eprintln!("Note: {path} exists, so the removed file of that name stays in the trash.");
        }
        for path in &self.folders {
            eprintln!(
                "Note: {} is a deleted folder, whose name Dovecot has not kept. See `doveadm mailbox rename`.",
                safe(path)
            );
        }
        if dry_run {
            for path in restored.iter().map(safe) {
                print(&format!("Would bring back {path}."));
            }
        } else {
            print(&format!("Brought back {} files and directories.", restored.len()));
        }
    }

    /// Fails if something that was asked for has not come back, or needs the operator.
    pub fn expect_whole(&self) -> Result<()> {
        if let Some(start) = self.too_deep.as_ref().map(safe) {
            bail!(
                "paths of over {DEPTH_MAX} names or {BYTES_MAX} bytes, as below {start}, were passed over. \
             Move such a directory higher up, and give the command again"
            );
        }
        ensure!(
            self.skipped.is_empty(),
            "{} removed files or directories stay in the trash, because their names are taken. To bring one \
         back, rename what has its name within its directory, and give the command again",
            self.skipped.len()
        );
        if let Some(first) = self.doubtful.first().map(safe) {
            bail!(
                "{} removed names, such as {first}, may still be missed. Their files are in other folders, where \
                 an earlier command may have put them. To bring one back, give its own path or its directory's",
                self.doubtful.len()
            );
        }
        ensure!(
            self.markers.is_empty(),
            "{} of the directories that have come back may be half restored",
            self.markers.len()
        );
        Ok(())
    }

    /// Whether the trash had anything at or below a path.
    pub fn has_any_at(&self, path: &Path) -> bool {
        let has_any = |all: &BTreeSet<PathBuf>| {
            all.range(path.to_owned()..).next().is_some_and(|it| it.starts_with(path))
        };
        has_any(&self.restored)
            || has_any(&self.linked)
            || path.ancestors().any(|it| self.restored.contains(it))
    }
}
