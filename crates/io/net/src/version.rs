//! The cluster version, and how it spreads.
//!
//! Each frame carries its sender's cluster version. A node that receives a higher one records it on
//! its disk before it decodes the frame, or closes the connection if its build is too old. So a node
//! never holds data of a version that its disk does not name, and no old build ever gets such data,
//! whatever the order of upgrades, rollbacks and finalization.

use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use emberfs_types::Version;

/// How long a refusal is reported. Peers try again much sooner.
const REFUSAL_LIFETIME: Duration = Duration::from_mins(1);

type Record = Box<dyn Fn(Version) -> io::Result<()> + Send>;

/// The cluster version as far as this node knows. It only rises. Clones share it.
#[derive(Clone)]
pub struct ClusterVersion(Arc<Shared>);

struct Shared {
    current: AtomicU8,
    supported: RangeInclusive<Version>,
    record: Mutex<Record>,
    /// The version of the last peer that this build had to refuse, and when.
    refused: Mutex<Option<(Version, Instant)>>,
}

/// Why a node cannot run at a cluster version.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionError {
    /// The build is too old or too new.
    #[error(
        "the cluster is at protocol version {0}, and this emberfs supports only {oldest} to \
         {newest}: install a release that supports {0}",
        oldest = .1.start(),
        newest = .1.end()
    )]
    Unsupported(Version, RangeInclusive<Version>),
    /// A peer is at a version that this build only reads.
    #[error(
        "it is at protocol version {0}, which this emberfs does not run. Upgrade that node. If the \
         whole cluster is at that version, see `emberfs migrate --help`"
    )]
    Retired(Version),
    /// The disk has failed.
    #[error("protocol version {0} cannot be recorded in identity.toml ({1}): check the disk")]
    Unrecorded(Version, io::ErrorKind),
}

impl ClusterVersion {
    /// Starts at the version that the disk names. `record` must write a higher one durably.
    pub fn new(
        current: Version,
        supported: RangeInclusive<Version>,
        record: impl Fn(Version) -> io::Result<()> + Send + 'static,
    ) -> Self {
        let record = Mutex::new(Box::new(record) as Record);
        Self(Arc::new(Shared {
            current: current.0.into(),
            supported,
            record,
            refused: Mutex::default(),
        }))
    }

    /// The newest version that may be sent or stored.
    pub fn get(&self) -> Version {
        Version(self.0.current.load(SeqCst))
    }

    /// Fails unless this build can run at `version`.
    pub fn check(&self, version: Version) -> Result<(), VersionError> {
        let supported = &self.0.supported;
        let unsupported = || VersionError::Unsupported(version, supported.clone());
        supported.contains(&version).then_some(()).ok_or_else(unsupported)
    }

    /// As [`Self::check`], for the version that a peer uses.
    pub(crate) fn check_peer(&self, version: Version) -> Result<(), VersionError> {
        if version < *self.0.supported.start() {
            return Err(VersionError::Retired(version));
        }
        self.check(version).inspect_err(|_| {
            *self.0.refused.lock().expect("copying does not panic") =
                Some((version, Instant::now()));
        })
    }

    /// The version that peers have lately used, if it is too new for this build.
    pub fn refused(&self) -> Option<Version> {
        let (version, at) = (*self.0.refused.lock().expect("copying does not panic"))?;
        (at.elapsed() < REFUSAL_LIFETIME && version > *self.0.supported.end()).then_some(version)
    }

    /// Makes the cluster version at least `version`. If that changes it, this waits for the disk.
    pub fn raise(&self, version: Version) -> Result<(), VersionError> {
        if version <= self.get() {
            return Ok(());
        }
        self.check(version)?;
        let record = self.0.record.lock().expect("recording does not panic");
        if version > self.get() {
            record(version).map_err(|error| VersionError::Unrecorded(version, error.kind()))?;
            self.0.current.store(version.0, SeqCst);
            tracing::info!(%version, "the cluster has been finalized at a new protocol version");
        }
        Ok(())
    }
}

impl Default for ClusterVersion {
    /// For an end of a connection that stores nothing.
    fn default() -> Self {
        Self::new(Version::OLDEST_RUNNABLE, Version::SUPPORTED, |_| Ok(()))
    }
}
