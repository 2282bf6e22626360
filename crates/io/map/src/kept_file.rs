//! Keeps something that the map has said in a file. A thread of its own writes that, so a disk that hangs
//! does not keep the node from following the map.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use tracing::{Span, warn};

use crate::restore::lock;

/// A file that is replaced in the background. Dropping it waits for the last contents to be written.
pub struct KeptFile {
    latest: Arc<Mutex<Vec<u8>>>,
    writer: Option<(SyncSender<()>, JoinHandle<()>)>,
}

impl KeptFile {
    /// Starts the thread.
    pub fn new(path: PathBuf) -> Self {
        let (latest, span) = (Arc::<Mutex<Vec<u8>>>::default(), Span::current());
        let ((wake, woken), wanted) = (mpsc::sync_channel(1), latest.clone());
        let writer = thread::spawn(move || {
            let _span = span.entered();
            for () in woken {
                let contents = lock(&wanted).clone();
                if fs::read(&path).unwrap_or_default() != contents
                    && let Err(error) = replace(&path, &contents)
                {
                    warn!("cannot write {}, so check its disk: {error}", path.display());
                }
            }
        });
        Self { latest, writer: Some((wake, writer)) }
    }

    /// Has the file replaced. Contents that are still waiting to be written are dropped.
    pub fn set(&self, contents: Vec<u8>) {
        *lock(&self.latest) = contents;
        // A full queue has a wake-up already.
        _ = self.writer.as_ref().map(|(wake, _)| wake.try_send(()));
    }
}

impl Drop for KeptFile {
    fn drop(&mut self) {
        if let Some((wake, writer)) = self.writer.take() {
            drop(wake);
            _ = writer.join();
        }
    }
}

/// Replaces a file atomically and durably.
pub(crate) fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut written = File::create(&draft)?;
    written.write_all(contents)?;
    written.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().expect("a file is in a directory"))?.sync_all()
}
