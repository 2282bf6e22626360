//! The watched inodes, in a file of the runtime directory, so that they can be told of the mount's
//! [end](super::last_rescan) without a daemon.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use emberfs_types::FileId;

pub struct WatchList(PathBuf);

impl WatchList {
    pub fn at(runtime_dir: &Path) -> Self {
        Self(runtime_dir.join("watches"))
    }

    pub fn read(&self) -> Vec<FileId> {
        let bytes = fs::read(&self.0).unwrap_or_default();
        bytes.as_chunks().0.iter().map(|&it| FileId::from_number(u64::from_le_bytes(it))).collect()
    }

    /// Gives what empties the present list, once its watches have been told. The next mount's list is another file.
    pub fn emptier(&self) -> impl FnOnce() + use<> {
        let list = File::options().write(true).open(&self.0);
        || _ = list.and_then(|it| it.set_len(0))
    }

    pub fn remove(&self) {
        _ = fs::remove_file(&self.0);
    }

    pub fn add(&self, file: FileId) {
        self.report(append(&self.0, [&file].into_iter()));
    }

    pub fn replace<'a>(&self, files: impl Iterator<Item = &'a FileId>) {
        let draft = self.0.with_extension("new");
        _ = fs::remove_file(&draft);
        self.report(append(&draft, files).and_then(|()| fs::rename(draft, &self.0)));
    }

    fn report(&self, outcome: io::Result<()>) {
        if let Err(error) = outcome {
            tracing::warn!(%error, "cannot write {} until the next sweep", self.0.display());
        }
    }
}

fn append<'a>(path: &Path, files: impl Iterator<Item = &'a FileId>) -> io::Result<()> {
    let bytes: Vec<_> = files.flat_map(|it| it.number().to_le_bytes()).collect();
    File::options().append(true).create(true).mode(0o600).open(path)?.write_all(&bytes)
}
