//! Counts the times that the node has sent a process to the mount, which is right but much slower.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_types::Instant;
use serde::{Deserialize, Serialize};

/// Why a process that has the library uses the mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`advice` explains each")]
pub enum Fallback {
    Channels,
    Resources,
    OpenFiles,
    Busy,
    Handshake,
    Namespace,
    Mounts,
}

impl Fallback {
    /// Every reason.
    pub const ALL: [Self; 7] = [
        Self::Channels,
        Self::Resources,
        Self::OpenFiles,
        Self::Busy,
        Self::Handshake,
        Self::Namespace,
        Self::Mounts,
    ];

    /// Its name in metrics.
    pub const fn label(self) -> &'static str {
        match self {
            Self::Channels => "channels",
            Self::Resources => "resources",
            Self::OpenFiles => "open_files",
            Self::Busy => "busy",
            Self::Handshake => "handshake",
            Self::Namespace => "namespace",
            Self::Mounts => "mounts",
        }
    }

    /// What has happened, and what to do about it.
    pub const fn advice(self) -> &'static str {
        match self {
            Self::Channels => {
                "their user has all the channels that it may. Raise the node's limit on open files, and vm.max_map_count"
            }
            Self::Resources => {
                "the node is short of descriptors, memory, or space in its runtime directory. Raise its limits"
            }
            Self::OpenFiles => "they have more files open than the node has room for",
            Self::Busy => "they connect faster than the node accepts them",
            Self::Handshake => {
                "their library declined the node. Restart the programs that began under another release"
            }
            Self::Namespace => {
                "they are in another user namespace, or outside the node's pid namespace"
            }
            Self::Mounts => {
                "they see the mount read-only, in part, under another, or among too many"
            }
        }
    }

    /// Whether the node has reached a limit that its operator can raise.
    pub const fn is_shortage(self) -> bool {
        matches!(self, Self::Channels | Self::Resources)
    }
}

/// How often one reason has applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FallbackCount {
    /// The connections and calls that were refused, since the daemon started.
    pub times: u64,
    /// The time since the last of them.
    pub seconds_ago: u64,
}

/// A count and the time of its last increase, for each reason.
#[derive(Default)]
pub struct Fallbacks([(AtomicU64, AtomicU64); Fallback::ALL.len()]);

impl Fallbacks {
    pub fn note(&self, reason: Fallback) {
        let (times, last) = &self.0[reason as usize];
        last.store(emberfs_shm::now().0, Relaxed);
        times.fetch_add(1, Relaxed);
    }

    /// The reasons that have ever applied.
    pub fn report(&self) -> BTreeMap<Fallback, FallbackCount> {
        let count = |reason: Fallback| {
            let (times, last) = &self.0[reason as usize];
            let seconds_ago = (emberfs_shm::now() - Instant(last.load(Relaxed))).as_secs();
            (reason, FallbackCount { times: times.load(Relaxed), seconds_ago })
        };
        Fallback::ALL.into_iter().map(count).filter(|(_, it)| it.times > 0).collect()
    }
}
