//! The files to which local processes may log writes, and the logged writes that are under way (R9).
//!
//! A logged write returns before the engine has seen it. So whatever must not pass such a write first
//! [stops the logging](Shared::stop_logging), and then waits until the file [has none](Logging::has_writes).
//! The library's server turns these decisions into tokens, in its module of the same name.

use emberfs_types::{FileId, VolumeId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::counts::count_down;
use crate::{Output, Shared};

#[derive(Default)]
pub(crate) struct Logging {
    /// How many logged writes to each file have returned to their processes, and not been made yet.
    writes: FxHashMap<FileId, u32>,
    /// The open files to which processes have been allowed to log writes, each with the batch in which
    /// that was [stopped](Output::StopLogging), if it was.
    loggable: FxHashMap<FileId, Option<u64>>,
    /// The open files that get no more tokens, since they are about to be so large that an append could fail.
    forbidden: FxHashSet<FileId>,
}

impl Logging {
    pub fn allow(&mut self, file: FileId) {
        self.loggable.insert(file, None);
    }

    /// Notes that no local process has a file open any more.
    pub fn closed(&mut self, file: FileId) {
        self.loggable.remove(&file);
        self.forbidden.remove(&file);
    }

    pub fn forbid(&mut self, file: FileId) {
        self.forbidden.insert(file);
    }

    pub fn is_forbidden(&self, file: FileId) -> bool {
        self.forbidden.contains(&file)
    }

    /// Whether a process may have logged a write to a file that the engine has not seen.
    pub fn is_allowed(&self, file: FileId) -> bool {
        self.loggable.contains_key(&file)
    }

    pub fn begin_write(&mut self, file: FileId) {
        *self.writes.entry(file).or_default() += 1;
    }

    pub fn end_write(&mut self, file: FileId) {
        count_down(&mut self.writes, &file);
    }

    /// Whether a logged write to a file has reached the engine, and not been made yet.
    pub fn has_writes(&self, file: FileId) -> bool {
        self.writes.contains_key(&file)
    }

    pub fn has_writes_in(&self, volume: VolumeId) -> bool {
        self.files_with_writes(volume).next().is_some()
    }

    pub fn files_with_writes(&self, volume: VolumeId) -> impl Iterator<Item = FileId> {
        self.writes.keys().copied().filter(move |file| file.volume == volume)
    }
}

impl Shared {
    /// Stops processes from logging writes to a file. Returns whether they have stopped, and all that
    /// they logged has reached the engine.
    pub fn stop_logging(&mut self, file: FileId) -> bool {
        let Some(stopped) = self.logging.loggable.get_mut(&file) else { return true };
        if stopped.is_none() {
            self.outputs.push_back(Output::StopLogging);
        }
        if *stopped.get_or_insert(self.batch) < self.batch {
            self.logging.loggable.remove(&file);
            return true;
        }
        self.wake_at(self.now);
        false
    }

    /// Stops processes from logging writes to a volume, until it is known what other nodes have open.
    pub fn stop_logging_in(&mut self, volume: VolumeId) {
        if self.logging.loggable.keys().any(|file| file.volume == volume) {
            self.outputs.push_back(Output::StopLogging);
        }
    }
}
