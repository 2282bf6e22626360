//! Keeps a journal that a change of `log_dir` has left behind from vouching for a copy, if the setting is changed back (R17).
//!
//! A file in `data_dir` has the last run of the node's journal, and the `log_dir` of that time.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;

use emberfs_admin::Config;
use tracing::warn;

use crate::Error;

const RECORD: &str = "journal-place";

fn place(config: &Config) -> &[u8] {
    config.log_dir.as_ref().map_or(b"", |dir| dir.as_os_str().as_bytes())
}

/// The journal's last run, if `log_dir` has changed since.
pub fn run_elsewhere(config: &Config) -> Option<u64> {
    let record = fs::read(config.data_dir.join(RECORD)).ok()?;
    let (run, last_place) = record.split_first_chunk()?;
    (last_place != place(config)).then(|| u64::from_le_bytes(*run))
}

/// Overwrites the file in place, which needs no free space. Only a new place must be durable, since an old run
/// merely costs the marks of a journal that is moved.
pub fn record(config: &Config, run: u64) -> Result<(), Error> {
    let (path, has_moved) = (config.data_dir.join(RECORD), run_elsewhere(config).is_some());
    let record = [&run.to_le_bytes(), place(config)].concat();
    let write = || -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        let is_new = file.metadata()?.len() == 0;
        file.write_all_at(&record, 0)?;
        file.set_len(record.len() as u64)?;
        if has_moved || is_new {
            file.sync_all()?;
            File::open(&config.data_dir)?.sync_all()?;
        }
        Ok(())
    };
    match write() {
        // A node must start even if its disk has no room for a new file.
        Err(error) if !has_moved => warn!("cannot write {}: {error}", path.display()),
        written => written.map_err(Error::file(&path))?,
    }
    Ok(())
}

#[test]
fn only_a_change_of_log_dir_asks_for_the_last_run() {
    let dir = tempfile::tempdir().unwrap();
    let plain = crate::identity::tests::config(dir.path(), None);
    let moved = Config { log_dir: Some("/nvme".into()), ..plain.clone() };
    assert_eq!([&plain, &moved].map(run_elsewhere), [None, None]);
    record(&moved, 7).unwrap();
    assert_eq!([&plain, &moved].map(run_elsewhere), [Some(7), None]);
    record(&plain, 8).unwrap();
    assert_eq!([&plain, &moved].map(run_elsewhere), [None, Some(8)]);
}
