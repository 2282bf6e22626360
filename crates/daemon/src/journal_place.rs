//! Keeps a journal that a change of `log_dir` has left behind from vouching for a copy, if the setting is changed back (R17).
//!
//! A file in `data_dir` has the last run of the node's journal, and the `log_dir` of that time.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use emberfs_admin::Config;
use emberfs_journal::FileJournal;
use tracing::warn;

use crate::Error;

const RECORD: &str = "journal-place";
/// Even an opening that fails or crashes begins a new run, which is never recorded. So before each opening of the node's
/// own journal, this file gets the recorded run, and the two numbers that the journal's run can have afterwards.
/// The next record makes it void.
const OPENING: &str = "journal-opening";

fn place(config: &Config) -> &[u8] {
    config.log_dir.as_ref().map_or(b"", |dir| dir.as_os_str().as_bytes())
}

/// The recorded run, and whether `log_dir` has changed since.
fn recorded(config: &Config) -> Option<(u64, bool)> {
    let record = fs::read(config.data_dir.join(RECORD)).ok()?;
    let (run, last_place) = record.split_first_chunk()?;
    Some((u64::from_le_bytes(*run), last_place != place(config)))
}

/// The numbers of the runs that have come of the recorded one, if any has.
fn unrecorded(config: &Config, recorded: u64) -> Option<[u32; 2]> {
    let opening = fs::read(config.data_dir.join(OPENING)).ok()?;
    let (&[first, second], _) = opening.strip_prefix(&recorded.to_le_bytes())?.as_chunks() else {
        return None;
    };
    Some([first, second].map(u32::from_le_bytes))
}

/// Prepares an opening whose run will have this number. Gives the node's last run, if `log_dir` has changed and the
/// journal there has not come of that run.
pub fn begin_opening(config: &Config, number: u32) -> Option<u64> {
    let (last, has_moved) = recorded(config)?;
    let tried = unrecorded(config, last);
    let found =
        (has_moved || tried.is_some()).then(|| FileJournal::last_run(&config.journal_dir()));
    let own = found
        .flatten()
        .filter(|it| it.id == last || tried.is_some_and(|tried| tried.contains(&it.number)));
    if has_moved && own.is_none() {
        warn!("`log_dir` has changed, and the last journal is not there: the copies must catch up");
        return Some(last);
    }
    let numbers = [own.map_or(number, |it| it.number), number].map(u32::to_le_bytes);
    let opening = [&last.to_le_bytes(), numbers.as_flattened()].concat();
    if let Err(error) = overwrite(&config.data_dir, OPENING, &opening) {
        warn!("cannot write {OPENING} in {}: {error}", config.data_dir.display());
    }
    None
}

pub fn record(config: &Config, run: u64) -> Result<(), Error> {
    let path = config.data_dir.join(RECORD);
    let has_moved = recorded(config).is_some_and(|(_, has_moved)| has_moved);
    match overwrite(&config.data_dir, RECORD, &[&run.to_le_bytes(), place(config)].concat()) {
        // A node must start even if its disk has no room for a new file.
        Err(error) if !has_moved => warn!("cannot write {}: {error}", path.display()),
        written => written.map_err(Error::file(&path))?,
    }
    Ok(())
}

/// Writes in place, which needs no free space.
pub fn overwrite(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(dir.join(name))?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all_at(bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()?;
    if is_new { File::open(dir)?.sync_all() } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use emberfs_journal::Options;

    use super::*;
    use crate::identity::tests::config;

    fn missed_run(config: &Config) -> Option<u64> {
        begin_opening(config, 0)
    }

    /// Opens the journal at some size, as a start does that ends before it has recorded its run.
    fn open(config: &Config, size: u64) -> (Option<u64>, u64) {
        let number = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0) as u32;
        let (last_run, size) = (begin_opening(config, number), size * Options::SIZE_MIN);
        let options = Options { size, last_run, run_number: Some(number), ..Options::default() };
        (last_run, FileJournal::open(&config.journal_dir(), options).unwrap().0.run())
    }

    #[test]
    fn only_a_change_of_log_dir_asks_for_the_last_run() {
        let dir = tempfile::tempdir().unwrap();
        let plain = config(dir.path(), None);
        let moved = Config { log_dir: Some("/nvme".into()), ..plain.clone() };
        assert_eq!([&plain, &moved].map(missed_run), [None, None]);
        record(&moved, 7).unwrap();
        assert_eq!([&plain, &moved].map(missed_run), [Some(7), None]);
        record(&plain, 8).unwrap();
        assert_eq!([&plain, &moved].map(missed_run), [None, Some(8)]);
    }

    #[test]
    fn failed_starts_disown_no_journal_that_was_moved_along() {
        let dir = tempfile::tempdir().unwrap();
        let [first, second, third] = ["a", "b", "c"]
            .map(|it| Config { log_dir: Some(dir.path().join(it)), ..config(dir.path(), None) });
        record(&first, open(&first, 1).1).unwrap();
        // XC4r. These starts crash, and some have replaced the file by then.
        for size in [1, 2] {
            assert_eq!(open(&first, size).0, None);
        }
        fs::rename(first.journal_dir(), second.journal_dir()).unwrap();
        assert_eq!(open(&second, 1).0, None);
        // These crash before they have begun a run.
        assert_eq!([&second, &second].map(missed_run), [None, None]);
        fs::rename(second.journal_dir(), third.journal_dir()).unwrap();
        assert_eq!(missed_run(&third), None);

        let run = open(&first, 1).1;
        record(&first, run).unwrap();
        for _ in 0..2 {
            assert_eq!(open(&third, 1).0, Some(run), "a journal that was left behind counts");
        }
    }
}
