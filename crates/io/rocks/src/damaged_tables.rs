//! Remembers which tables of an index have failed, so that a [splice](crate::splice) need not search for them.
//!
//! RocksDB names a table only in the text of an error, and errors arise where no store is at hand. So the
//! texts are kept for the whole process. They are only hints: without one, the whole index is copied.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Mutex;

use crate::lock;

const TABLES_MAX: usize = 1024;
const EXTENSION: &str = ".sst";

/// The paths of the tables, from their first `/` on.
static FAILED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

pub fn note(error: &rocksdb::Error) {
    let (text, mut failed) = (error.as_ref(), lock(&FAILED));
    if let Some((start, end)) = text.find('/').zip(text.rfind(EXTENSION))
        && failed.len() < TABLES_MAX
    {
        failed.extend(text.get(start..end + EXTENSION.len()).map(String::from));
    }
}

/// The names of the tables of this index that have failed since the last call, each on a line.
pub fn take(index: &Path) -> String {
    let index = format!("{}/", index.display());
    let index = index.trim_start_matches(|it| it != '/');
    let mut failed = lock(&FAILED);
    let own = failed.extract_if(.., |path| path.contains(index));
    own.filter_map(|path| Some(format!("{}\n", path.rsplit_once('/')?.1))).collect()
}
