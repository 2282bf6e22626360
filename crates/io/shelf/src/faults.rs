//! Makes a directory behave like a slow, hung or dead disk, for development clusters and tests.

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, io, thread};

use emberfs_store::PackName;
use serde::{Deserialize, Serialize};

use crate::lock;

const FILE: &str = "faults.json";

/// An access that begins at most this far beyond the last is no seek. A disk passes over it in 1 ms.
const SKIP_MAX: u64 = 200 << 10;

/// The faults of one directory, which are kept in it. Only a node with `faults` on heeds them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Faults {
    /// How long a seek takes. The disk makes one at a time.
    pub seek: Duration,
    /// How the disk has failed, if it has.
    pub failure: Option<Failure>,
}

/// A way in which a disk fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// Every call gives `EIO`.
    Dead,
    /// No call returns.
    Hung,
    /// Reading or syncing a pack gives `EIO` after this long, and the disk does nothing else meanwhile.
    BadBlocks(Duration),
}

impl Faults {
    fn read(dir: &Path) -> Self {
        let text = fs::read(dir.join(FILE)).unwrap_or_default();
        serde_json::from_slice(&text).unwrap_or_default()
    }

    /// Changes a directory's faults. They take effect at once, and outlast a restart.
    pub fn change(dir: &Path, change: impl FnOnce(&mut Self)) -> io::Result<()> {
        let (mut faults, draft) = (Self::read(dir), dir.join(FILE).with_extension("new"));
        change(&mut faults);
        fs::write(&draft, serde_json::to_vec(&faults)?)?;
        fs::rename(draft, dir.join(FILE))
    }
}

/// Imposes the faults of the current directory.
#[derive(Default)]
pub(crate) struct Emulator {
    /// Where the last access ended.
    head: Mutex<Option<(PackName, u64)>>,
}

impl Emulator {
    /// Precedes a call, with the pack, offset and length that it accesses, if it does.
    pub fn enter(&self, access: Option<(PackName, u64, usize)>) -> io::Result<()> {
        let (mut head, mut faults) = (lock(&self.head), Faults::read(".".as_ref()));
        while faults.failure == Some(Failure::Hung) {
            thread::sleep(Duration::from_millis(20));
            faults = Faults::read(".".as_ref());
        }
        match (faults.failure, access) {
            (Some(Failure::Dead), _) => return Err(rustix::io::Errno::IO.into()),
            (Some(Failure::BadBlocks(retries)), Some(_)) => {
                thread::sleep(retries);
                return Err(rustix::io::Errno::IO.into());
            }
            (_, Some((pack, offset, len))) => {
                let is_near =
                    |(last, end)| last == pack && (end..=end + SKIP_MAX).contains(&offset);
                if !head.replace((pack, offset + len as u64)).is_some_and(is_near) {
                    thread::sleep(faults.seek);
                }
            }
            (_, None) => {}
        }
        Ok(())
    }
}
