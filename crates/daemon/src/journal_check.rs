//! Keeps on the disk what the [check of the journal's age](JournalAge) needs from one run to the next (R17).
//!
//! A daemon starts without waiting for the map, and what it then writes could hide that its journal was short.
//! So a note in `data_dir` keeps the place at which the journal ended, for each next run, until it has passed.
//! If it fails, the note says so, and the daemon starts again.
//!
//! Every run leaves a note, so one that is missing or stale shows that the journal's origin is unknown.
//! One that is damaged may have said anything, so the journal is then behind any watermark.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use emberfs_admin::Config;
use emberfs_journal::{FileJournal, Recovery};
use emberfs_map::{JournalCheck, Location, checked_json};
use emberfs_net::ClusterVersion;
use emberfs_replication::{JournalAge, Opening};
use emberfs_types::{JournalPosition, Version};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::dirs;
use crate::journal_place::overwrite;

const FILE: &str = "journal-unchecked";

/// Every note is this long and fits in a sector, so a power cut leaves the old one or the new.
const NOTE_BYTES: usize = 320;

/// A start that no watermark names.
const UNKNOWN: JournalPosition = JournalPosition { journal: 0, address: 0 };

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Unchecked {
    /// The run that wrote the note.
    run: u64,
    /// As [`Opening::start`], and `None` once it has passed.
    start: Option<JournalPosition>,
    is_behind: bool,
    /// The journal of that run. Release 0.6 leaves out this and what follows.
    #[serde(default)]
    journal: Option<u64>,
    /// The opposite of [`Opening::is_traced`].
    #[serde(default)]
    is_untraced: bool,
    /// As in [`Opening`]. It stays for as long as the journal, since no raise need have succeeded.
    #[serde(default)]
    outdates_others: bool,
}

/// `None` if no note has been written. Release 0.6 writes `null` once the journal has passed.
fn read(dir: &Path) -> io::Result<Option<Unchecked>> {
    match fs::read(dir.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Ok(bytes) if bytes.is_empty() => Ok(None),
        bytes => Ok(checked_json::decode(bytes?.trim_ascii_start())?),
    }
}

/// Writes in place, for which a full disk has room. A file with a bad sector is replaced.
fn write(dir: &Path, note: Unchecked) -> io::Result<()> {
    let text = checked_json::encode(&note);
    let text = format!("{:>NOTE_BYTES$}", String::from_utf8_lossy(&text));
    overwrite(dir, FILE, text.as_bytes())
        .or_else(|error| dirs::replace_durably(&dir.join(FILE), &text).map_err(|_| error))
}

/// The journal that has been found to be behind, if any.
pub fn stale_journal(config: &Config) -> Option<u64> {
    read(&config.data_dir).ok()?.filter(|it| it.is_behind)?.journal
}

/// Has the next start drop the marks.
pub fn note_behind(config: &Config) -> io::Result<()> {
    let note = read(&config.data_dir)?.ok_or(ErrorKind::NotFound)?;
    write(&config.data_dir, Unchecked { is_behind: true, ..note })
}

/// Gives [`Opening::start`] and [`Opening::is_traced`], for a journal with this last run and end.
fn trace(
    dir: &Path,
    last_run: u64,
    end: JournalPosition,
    version: Version,
) -> (JournalPosition, bool) {
    // An opening that crashes begins a run, and leaves no note. But so does a reload into release 0.6,
    // which then raises the watermark beyond the note's start.
    let outlasts_its_run = |note: Unchecked| {
        note.journal == Some(end.journal) && (note.start.is_none() || version >= Version::V6)
    };
    match read(dir) {
        Ok(Some(note)) if note.run == last_run || outlasts_its_run(note) => {
            note.start.map_or((end, true), |start| (start, !note.is_untraced))
        }
        Ok(_) => (end, false),
        Err(error) => {
            warn!(
                "cannot read {FILE} in {}, so the copies may have to catch up: {error}",
                dir.display()
            );
            (UNKNOWN, false)
        }
    }
}

/// Takes a journal that has just been opened. `has_moved` says that a change of `log_dir` has left the last one behind.
/// `None` if the map is a directory, which keeps no watermarks.
pub fn begin(
    config: &Config,
    journal: FileJournal,
    recovery: &Recovery,
    has_moved: bool,
    version: ClusterVersion,
) -> Option<JournalCheck> {
    matches!(config.map, Location::Etcd(_)).then_some(())?;
    let (dir, own, run) = (config.data_dir.clone(), journal.position(), journal.run());
    let last = recovery.end.filter(|_| recovery.has_marks());
    let (start, is_traced) =
        last.map(|(last_run, end)| trace(&dir, last_run, end, version.get())).unzip();
    let (end, is_traced) = (last.map(|it| it.1), is_traced.unwrap_or(true));
    // A journal that was salvaged may be given back whole.
    let is_copy = end.is_some_and(|end| end.journal != own.journal) && recovery.damage.is_none();
    let has_outdated = |note: Unchecked| note.journal == Some(own.journal) && note.outdates_others;
    let outdates_others =
        has_moved || is_copy || read(&dir).is_ok_and(|note| note.is_some_and(has_outdated));
    let note = Unchecked {
        run,
        start,
        is_behind: false,
        journal: Some(own.journal),
        is_untraced: !is_traced,
        outdates_others,
    };
    if let Err(error) = write(&dir, note) {
        warn!("cannot write {FILE} in {}: {error}", dir.display());
    }
    let opening = Opening { own, end, start, is_traced, outdates_others, version: version.get() };
    let mut is_kept = start.is_some();
    let position = move || {
        // Beside any later position, the start would look behind.
        is_kept = is_kept
            && write(&dir, Unchecked { start: None, ..note }).is_err()
            && !matches!(read(&dir), Ok(None | Some(Unchecked { start: None, .. })));
        (!is_kept).then(|| (journal.position(), version.get()))
    };
    Some(JournalCheck { age: Arc::new(JournalAge::new(opening)), position: Box::new(position) })
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: JournalPosition = JournalPosition { journal: u64::MAX, address: u64::MAX };
    const END: JournalPosition = JournalPosition { journal: u64::MAX - 1, address: 9 };
    const NOTE: Unchecked = Unchecked {
        run: u64::MAX,
        start: Some(START),
        is_behind: false,
        journal: Some(END.journal),
        is_untraced: false,
        outdates_others: false,
    };

    #[test]
    fn no_flipped_bit_lets_a_journal_pass_for_traced() {
        let dir = tempfile::tempdir().unwrap();
        write(dir.path(), NOTE).unwrap();
        assert_eq!(trace(dir.path(), NOTE.run, END, Version::V6), (START, true));
        let sound = fs::read(dir.path().join(FILE)).unwrap();
        assert_eq!(sound.len(), NOTE_BYTES);
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.path().join(FILE), damaged).unwrap();
            assert_eq!(trace(dir.path(), NOTE.run, END, Version::V6), (UNKNOWN, false));
        }
    }

    #[test]
    fn a_journal_that_no_note_names_is_untraced() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(trace(dir.path(), 1, END, Version::V6), (END, false));
        write(dir.path(), NOTE).unwrap();
        assert_eq!(trace(dir.path(), 1, END, Version::V6), (START, true));
        let made = JournalPosition { journal: 7, address: 0 };
        assert_eq!(trace(dir.path(), 1, made, Version::V6), (made, false));
    }

    #[test]
    fn a_start_is_void_after_a_run_that_may_have_been_release_0_6() {
        let dir = tempfile::tempdir().unwrap();
        write(dir.path(), NOTE).unwrap();
        assert_eq!(trace(dir.path(), NOTE.run, END, Version::V5), (START, true));
        assert_eq!(trace(dir.path(), 1, END, Version::V5), (END, false));
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("journal-unchecked").json::<Unchecked>("file").check();
}
