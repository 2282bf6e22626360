//! Has the map check that the journal has not gone back, and drops its marks if it has (R17).
//!
//! A daemon starts without waiting for the map, and what it then writes could hide that its journal was short.
//! So a file in `data_dir` keeps the place at which the journal ended, for each next run, until it has passed.
//! If it fails, the file says so, and the daemon starts again.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use emberfs_admin::Config;
use emberfs_journal::{FileJournal, Recovery};
use emberfs_map::JournalCheck;
use emberfs_net::ClusterVersion;
use emberfs_types::{JournalPosition, Version};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::journal_place::overwrite;

const FILE: &str = "journal-unchecked";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Unchecked {
    /// This holds only for a journal whose last run this is.
    run: u64,
    start: JournalPosition,
    is_behind: bool,
}

fn read(dir: &Path) -> Option<Unchecked> {
    serde_json::from_slice(&fs::read(dir.join(FILE)).ok()?).ok()
}

/// The file is never emptied or removed, so that a full disk has room for it.
fn write(dir: &Path, unchecked: Option<Unchecked>) -> io::Result<()> {
    overwrite(dir, FILE, &serde_json::to_vec(&unchecked)?)
}

/// The run whose journal has been found to be behind, if any.
pub fn stale_run(config: &Config) -> Option<u64> {
    read(&config.data_dir).filter(|it| it.is_behind).map(|it| it.run)
}

/// Has the next start drop the marks.
pub fn note_behind(config: &Config) -> io::Result<()> {
    let unchecked = read(&config.data_dir).ok_or(ErrorKind::NotFound)?;
    write(&config.data_dir, Some(Unchecked { is_behind: true, ..unchecked }))
}

/// Takes a journal that has just been opened.
pub fn begin(
    config: &Config,
    journal: FileJournal,
    recovery: &Recovery,
    version: ClusterVersion,
) -> JournalCheck {
    let dir = config.data_dir.clone();
    // A restart proof shows more, and only a daemon whose journal has passed leaves one.
    let is_proven = recovery.copies.values().any(|copy| copy.caught_up.is_some());
    let end = recovery.end.filter(|_| recovery.has_marks());
    let start = end.filter(|_| !is_proven).map(|(last_run, end)| {
        read(&dir).filter(|it| it.run == last_run).map_or(end, |it| it.start)
    });
    if let Some(start) = start
        && let Err(error) =
            write(&dir, Some(Unchecked { run: journal.run(), start, is_behind: false }))
    {
        warn!("cannot write {FILE} in {}: {error}", dir.display());
    }
    // A journal that was salvaged may be given back whole.
    let replaced = end.map(|it| it.1.journal);
    let replaced =
        replaced.filter(|&it| recovery.damage.is_none() && it != journal.position().journal);
    let mut is_kept = start.is_some();
    let position = move || {
        // Beside any later position, the start would look behind.
        is_kept = is_kept && write(&dir, None).is_err_and(|_| dir.join(FILE).exists());
        (!is_kept && version.get() >= Version::V5).then(|| journal.position())
    };
    JournalCheck { start, replaced, position: Box::new(position) }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("journal-unchecked").json::<Unchecked>("file").check();
}
