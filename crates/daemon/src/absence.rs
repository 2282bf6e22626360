//! Lets a daemon serve its mount as a client while it cannot use its copies: because their disk has failed,
//! or while their index is being rebuilt, which takes minutes on a large node.
//!
//! Such a daemon takes no part in replication. So to its peers the copies are *absent*, as those of a node
//! that is down are, and never empty. It leaves the real journal, and the proof that goes with it, as they
//! were. Its engines get an empty journal and shared area in the runtime directory. Once the copies can be
//! used, it makes way for a new daemon.

use std::fs;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use emberfs_admin::Config;
use emberfs_journal::{FileJournal, Options, Recovery};
use emberfs_net::ClusterVersion;
use emberfs_types::Version;
use tracing::{Span, error, warn};

use crate::disk_presence::Disks;
use crate::{Error, dirs, identity, shared_area};

/// A small index is rebuilt in this time, which spares the node a second restart.
const REBUILD_WAIT: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(5);
const RETRY_AFTER: Duration = Duration::from_secs(2);
const CACHE_BYTES: usize = 4 << 20;

/// The time in which a daemon does without its copies.
pub struct Absence {
    /// What `status` says of it.
    pub reason: String,
    /// It ends once the copies can be used.
    mender: JoinHandle<()>,
}

impl Absence {
    /// Takes the error of a claim on the data directory, and gives it back unless the disk has failed or is missing.
    pub fn of_disk(disks: Disks, error: Error) -> Result<Self, Error> {
        let reason = match &error {
            Error::DiskMissing { .. } | Error::DiskInDoubt { .. } | Error::Displaced(_) => {
                error.to_string()
            }
            Error::File(..) if error.is_disk_failure() => {
                format!("its disk has failed ({error}). Repair or replace the disk")
            }
            _ => return Err(error),
        };
        Self::until(reason, move || disks.claim().is_ok())
    }

    /// Rebuilds the index if that has been requested, and returns soon even if the rebuild does not.
    pub fn for_rebuild(config: &Config) -> Result<Option<Self>, Error> {
        if !config.awaits_index_rebuild() {
            return Ok(None);
        }
        let config = config.clone();
        let rebuild = move || {
            let opened = shared_area::open(&config, None, &[], || || ());
            opened.inspect_err(|error| error!("cannot rebuild the index: {error}")).is_ok()
        };
        let reason = "its index is being rebuilt. If this lasts, see its log";
        let absence = Self::until(reason.into(), rebuild)?;
        absence.wait(REBUILD_WAIT);
        Ok(Some(absence).filter(|it| !it.is_over()))
    }

    fn until(reason: String, mend: impl Fn() -> bool + Send + 'static) -> Result<Self, Error> {
        let span = Span::current();
        let mender = thread::Builder::new().name("mend".into()).spawn(move || {
            let _span = span.entered();
            while !mend() {
                thread::sleep(RETRY_AFTER);
            }
        })?;
        Ok(Self { reason, mender })
    }

    /// Whether a new daemon could use the copies.
    pub fn is_over(&self) -> bool {
        self.mender.is_finished()
    }

    /// Makes the empty journal and shared area. If the runtime directory has no room for them, this fails
    /// only once the absence is over, since the daemon's end would undo a rebuild.
    pub fn open_stand_ins(
        &self,
        config: &Config,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<((FileJournal, Recovery), shared_area::Store), Error> {
        warn!("serving the mount without this node's copies, because {}", self.reason);
        let open = || {
            let dir = stand_ins(config);
            let options = Options { size: Options::SIZE_MIN, ..Options::default() };
            let journal = FileJournal::open(&dir.join("log"), options);
            let journal = journal.map_err(|error| Error::Log("journal", error))?;
            dirs::make_private(&dir, "runtime_dir")?;
            let (cache_bytes, usual) = (CACHE_BYTES, emberfs_rocks::Config::default());
            let settings = emberfs_rocks::Config { cache_bytes, log_bytes: 0, ..usual };
            Ok((journal, emberfs_rocks::Service::start(&dir.join("store"), settings, wake)?))
        };
        open().inspect_err(|error: &Error| {
            error!("the mount must wait for the copies after all: {error}");
            self.wait(Duration::MAX);
        })
    }

    fn wait(&self, at_most: Duration) {
        let began = Instant::now();
        while !self.is_over() && began.elapsed() < at_most {
            thread::sleep(POLL);
        }
    }
}

/// Frees the memory of an earlier daemon's stand-ins.
pub fn remove_stand_ins(config: &Config) {
    _ = fs::remove_dir_all(stand_ins(config));
}

fn stand_ins(config: &Config) -> PathBuf {
    config.runtime_dir().join("stand-ins")
}

/// The cluster version of a daemon that stores no data, and so need not record a new version. It learns
/// that from its peers if the disk does not say.
pub fn cluster_version(config: &Config) -> ClusterVersion {
    let known = identity::stored_version(config).unwrap_or_else(|_| config.least_version());
    ClusterVersion::new(known, Version::SUPPORTED, |_| Ok(()))
}
