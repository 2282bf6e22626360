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
/// Even an opening that fails begins a new run. This file has the recorded run, the run that has come of it
/// since, and that one's `log_dir`. The next record makes it void.
const TRIAL: &str = "journal-trial";

fn place(config: &Config) -> &[u8] {
    config.log_dir.as_ref().map_or(b"", |dir| dir.as_os_str().as_bytes())
}

/// The recorded run, and whether `log_dir` has changed since.
fn recorded(config: &Config) -> Option<(u64, bool)> {
    let record = fs::read(config.data_dir.join(RECORD)).ok()?;
    let (run, last_place) = record.split_first_chunk()?;
    Some((u64::from_le_bytes(*run), last_place != place(config)))
}

/// The run that has come of the recorded one, and whether `log_dir` has changed since.
fn trial(config: &Config, recorded: u64) -> Option<(u64, bool)> {
    let trial = fs::read(config.data_dir.join(TRIAL)).ok()?;
    let (run, last_place) = trial.strip_prefix(&recorded.to_le_bytes())?.split_first_chunk()?;
    Some((u64::from_le_bytes(*run), last_place != place(config)))
}

/// The node's last run, if `log_dir` has changed and the journal there has not come of that run.
pub fn missed_run(config: &Config) -> Option<u64> {
    let (last, _) = recorded(config).filter(|&(_, has_moved)| has_moved)?;
    let trial = trial(config, last);
    if trial.is_some_and(|(_, has_moved)| !has_moved) {
        return None;
    }
    let is_own = |&run: &u64| run == last || trial.is_some_and(|(tried, _)| run == tried);
    let Some(run) = FileJournal::last_run(&config.journal_dir()).filter(is_own) else {
        warn!("`log_dir` has changed, and the last journal is not there: the copies must catch up");
        return Some(last);
    };
    note_trial(config, run);
    None
}

/// Lets the node's own journal be moved on after an opening that has failed.
pub fn note_failed_run(config: &Config) {
    if let Some(run) = FileJournal::last_run(&config.journal_dir()) {
        note_trial(config, run);
    }
}

fn note_trial(config: &Config, run: u64) {
    let Some((last, _)) = recorded(config) else { return };
    let trial = [&last.to_le_bytes(), &run.to_le_bytes(), place(config)].concat();
    if let Err(error) = overwrite(&config.data_dir, TRIAL, &trial) {
        warn!("cannot write {TRIAL} in {}: {error}", config.data_dir.display());
    }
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
fn overwrite(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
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
        let begin_run = |config: &Config| {
            let options = Options { size: Options::SIZE_MIN, ..Options::default() };
            FileJournal::open(&config.journal_dir(), options).unwrap().0.run()
        };
        record(&first, begin_run(&first)).unwrap();
        fs::rename(first.journal_dir(), second.journal_dir()).unwrap();
        assert_eq!(missed_run(&second), None);
        begin_run(&second);
        assert_eq!([&first, &second].map(missed_run), [None, None]);

        note_failed_run(&second);
        fs::rename(second.journal_dir(), third.journal_dir()).unwrap();
        assert_eq!(missed_run(&third), None);

        let run = begin_run(&first);
        record(&first, run).unwrap();
        assert_eq!(missed_run(&third), Some(run), "a journal that was left behind counts");
    }
}
