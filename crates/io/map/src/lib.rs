//! The map, which is the cluster's configuration store. It holds one [`Placement`] for each volume,
//! changed only by compare-and-swap, and one [`Member`] for each node.
//!
//! [`Map`] is the blocking interface of the backends. [`Service`] runs a backend on its own
//! threads, so that an engine never waits for it. This crate makes no decisions. Safety depends on
//! epochs (R12), and needs only that reads and swaps are linearizable and durable.

#![forbid(unsafe_code)]

pub mod checked_json;
mod embedded;
mod etcd;
mod format;
mod kept_file;
mod migration;
mod removals;
mod restore;
mod seal;
mod service;
mod tenancy;
mod watermark;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use emberfs_types::{ClusterId, Member, NodeId, Placement, StoredPositions, VolumeId};
use serde::{Deserialize, Serialize};

pub use embedded::Embedded;
pub use etcd::Etcd;
pub use kept_file::KeptFile;
pub use migration::{MigrationProgress, Nonces};
pub use restore::KnownEntries;
pub use seal::{SealKey, SealKeys};
pub use service::{REQUEST_TIMEOUT, Service, WatchScope};
pub use tenancy::Tenancy;
pub use watermark::{JournalCheck, Watermark};

/// Why the map gave no answer. A swap or a creation that fails may still have happened.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node's watermark is ahead of its journal.
    #[error("the journal lacks entries that it had flushed")]
    JournalBehind,
    /// The embedded map's directory could not be used.
    #[error("cannot use the map in {0}: {1}")]
    Io(PathBuf, io::Error),
    /// No member of the etcd cluster answered.
    #[error("etcd does not answer: {0}")]
    Unreachable(String),
    /// etcd has compacted its history, or been restored, since a listing began.
    #[error("etcd no longer has the revision that was being read")]
    NoHistory,
    /// The settings cannot work, whatever the map does.
    #[error("the map's settings are wrong: {0}")]
    Settings(String),
    /// An entry cannot be understood.
    #[error("an entry of the map is damaged: {0}")]
    Damaged(String),
    /// An entry was written by another version.
    #[error("the map has an entry in format {0}, which this emberfs does not know; upgrade it")]
    Version(u32),
    /// An entry has the id of another cluster, or lacks this one's.
    #[error(
        "the map belongs to another cluster of the same name: correct `map`, or enroll this server \
         in that cluster with an empty `data_dir`. If release 0.2 founded this cluster, finish both \
         steps of `emberfs migrate` instead"
    )]
    Foreign,
    /// An entry is sealed only with a later key than those in `seal.key`.
    #[error(
        "the map is sealed with a later key than this `seal.key` has: copy that file from a node that \
         works, and run `emberfs keys reload`. If the key has not been changed, an entry is forged: \
         delete from etcd the one whose `seal` names another key"
    )]
    RetiredKey,
    /// A swap named a volume that was never created.
    #[error("the map has no volume {0}")]
    NoVolume(VolumeId),
    /// The node's entry has a later [`Tenure`](emberfs_types::Tenure) than this server's.
    #[error("the map names another server as this node")]
    Superseded,
}

impl From<emberfs_replication::JournalBehind> for Error {
    fn from(_: emberfs_replication::JournalBehind) -> Self {
        Self::JournalBehind
    }
}

/// Gives the positions that are to replace those which a watermark has.
pub type Raise<'a> = dyn Fn(StoredPositions) -> Result<StoredPositions, Error> + 'a;

/// Gives the entry that is to replace a node's present one, if any is. It is called again if another writer wins.
pub type MemberChange<'a> = dyn Fn(Option<&Member>) -> Option<Member> + 'a;

/// The outcome of each request of a batch, in order, unless the batch has failed as a whole.
pub type Batch<T> = Result<Vec<Result<T, Error>>, Error>;

/// How a swap ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Swap {
    /// The new entry is stored.
    Won,
    /// The entry had changed, and was this at some moment during the call.
    Lost(Placement),
}

/// What the map says of one volume or one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the types explain them")]
pub enum Entry {
    Placement(Placement),
    Member(Member),
}

impl Entry {
    /// The placement, if it is one.
    pub fn placement(self) -> Option<Placement> {
        if let Self::Placement(placement) = self { Some(placement) } else { None }
    }

    /// The member, if it is one.
    pub fn member(self) -> Option<Member> {
        if let Self::Member(member) = self { Some(member) } else { None }
    }
}

impl From<&Placement> for Entry {
    fn from(placement: &Placement) -> Self {
        Self::Placement(placement.clone())
    }
}

impl From<&Member> for Entry {
    fn from(member: &Member) -> Self {
        Self::Member(member.clone())
    }
}

/// A store of placements and members. Whatever a call returns is durable.
pub trait Map: Send + Sync {
    /// A volume's entry, as it was at some moment during the call.
    fn read(&self, volume: VolumeId) -> Result<Option<Placement>, Error>;

    /// Stores `new` if the volume's entry is still `old`.
    fn swap(&self, old: &Placement, new: &Placement) -> Result<Swap, Error>;

    /// Whether [`Self::read_each`] and [`Self::swap_each`] cost about as much as one read or swap.
    fn takes_batches(&self) -> bool {
        false
    }

    /// As [`Self::read`], for each volume.
    fn read_each(&self, volumes: &[VolumeId]) -> Batch<Option<Placement>> {
        Ok(volumes.iter().map(|&volume| self.read(volume)).collect())
    }

    /// As [`Self::swap`], for each pair of an old and a new entry. They must be of different volumes.
    fn swap_each(&self, swaps: &[(&Placement, &Placement)]) -> Batch<Swap> {
        Ok(swaps.iter().map(|(old, new)| self.swap(old, new)).collect())
    }

    /// Stores a volume's first entry. Returns false, and changes nothing, if it has one.
    fn create(&self, placement: &Placement) -> Result<bool, Error>;

    /// Every placement, in order of volume.
    fn list(&self) -> Result<Vec<Placement>, Error>;

    /// Changes a node's entry atomically. Returns false, and changes nothing, if `change` refuses.
    fn update_member(&self, node: NodeId, change: &MemberChange<'_>) -> Result<bool, Error>;

    /// Stores a node's entry, [merged](Member::merged) with the one that the map has. That is for putting an
    /// entry back. It would undo another writer's change of the same version.
    fn set_member(&self, member: &Member) -> Result<(), Error> {
        self.update_member(member.node, &|found| Some(member.merged(found))).map(drop)
    }

    /// Stores `new` if the node's entry is still `old`, apart from its tenure. Returns whether the map has `new` now.
    fn swap_member(&self, old: Option<&Member>, new: &Member) -> Result<bool, Error> {
        let plain = |entry: Option<&Member>| entry.map(|it| Member { tenure: None, ..it.clone() });
        self.update_member(new.node, &|found| {
            [plain(old), plain(Some(new))].contains(&plain(found)).then(|| new.merged(found))
        })
    }

    /// Ends a node's give-up, and leaves the rest of its entry as it is. Returns whether it was given up.
    fn withdraw_give_up(&self, node: NodeId) -> Result<bool, Error> {
        self.update_member(node, &|found| {
            let own = found.filter(|it| it.is_given_up)?;
            Some(Member { is_given_up: false, ..own.clone() }.replacing(found))
        })
    }

    /// Every member, in order of node.
    fn members(&self) -> Result<Vec<Member>, Error>;

    /// The list of revoked certificates, which the map carries but does not understand. It is empty
    /// if none has been stored.
    fn revocations(&self) -> Result<Vec<u8>, Error>;

    /// Reads that list and passes it on, in place of a watch that has failed. See [`Watch::guard_swaps`].
    fn follow_revocations(&self, pass_on: &dyn Fn(Vec<u8>)) -> Result<(), Error> {
        self.revocations().map(pass_on)
    }

    /// Stores the list of revoked certificates. If `old` is given, does so only in place of that.
    fn set_revocations(&self, old: Option<&[u8]>, new: &[u8]) -> Result<(), Error>;

    /// The [fingerprints](SealKeys::fingerprints) of the keys in use, if the map is sealed.
    fn seal_keys(&self) -> Vec<String> {
        Vec::new()
    }

    /// Reads `seal.key` again.
    fn reload_seal_keys(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Seals every genuine entry with the latest key alone. Nodes may be running, if they have that key.
    fn reseal(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Makes the smallest read that shows whether the map answers.
    fn ping(&self) -> Result<(), Error> {
        self.read(VolumeId::ROOT).map(drop)
    }

    /// Why the map refuses writes although it answers reads, if it does.
    fn alarm(&self) -> Result<Option<String>, Error> {
        Ok(None)
    }

    /// From now on, takes the map for restored if it lacks the write that this watermark records.
    fn expect_watermark(&self, _: Watermark) {}

    /// What each node's watermark says of its journals.
    fn journal_positions(&self, nodes: &[NodeId]) -> Result<Vec<StoredPositions>, Error> {
        Ok(vec![StoredPositions::default(); nodes.len()])
    }

    /// Makes such a write, and expects it from now on. It fails if the watermark changes after it has been read.
    /// `None` if the map is never restored by itself.
    fn raise_watermark(&self, _: NodeId, _: &Raise<'_>) -> Result<Option<Watermark>, Error> {
        Ok(None)
    }

    /// Notes that a node has put back all that it knew better than the map.
    fn check_in(&self, _: NodeId) -> Result<(), Error> {
        Ok(())
    }

    /// Those of `nodes` that have not checked in since the map was last restored.
    fn unheard(&self, _nodes: &[NodeId]) -> Result<Vec<NodeId>, Error> {
        Ok(Vec::new())
    }

    /// Whether the map has been restored since [`Self::note_skipped_numbers`] was last called.
    fn may_lack_numbers(&self) -> Result<bool, Error> {
        Ok(false)
    }

    /// Notes that the volume numbers which the last restore may have lost have been skipped.
    fn note_skipped_numbers(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Starts to follow the map. A `node` may be spared the changes that have an
    /// [audience](Placement::audience) without it: a lost rack makes thousands, and few concern any
    /// one node.
    fn watch(&self, node: Option<NodeId>) -> Result<Box<dyn Watch>, Error>;
}

/// News of a map. After an error, resume it or start another.
pub trait Watch: Send {
    /// At first every entry, and then those that have changed, or none once `timeout` has passed.
    /// An entry that was soon replaced may be skipped.
    fn next(&mut self, timeout: Duration) -> Result<Vec<Entry>, Error>;

    /// The values of [`Map::revocations`] that have been seen since the last call. The first call
    /// after [`Self::next`] gives at least one.
    fn take_revocations(&mut self) -> Vec<Vec<u8>>;

    /// Makes the map's swaps fail unless its list of revocations is the last that was taken. After a partition a
    /// claim could otherwise overtake the watch, and win the vote of a server that has been replaced.
    /// A map on one machine has no partitions.
    fn guard_swaps(&self) {}

    /// Likewise makes them fail if a server has taken over a node since the entries that [`Self::next`] has given.
    fn guard_swaps_by_tenures(&self) {}

    /// Whether the listing of every entry has more pages. No volume is on a later page than the one
    /// that holds its junction, as that was made first.
    fn is_listing(&self) -> bool {
        false
    }

    /// Carries on after an error. Returns false if it would miss news by doing so.
    fn resume(&mut self) -> Result<bool, Error> {
        Ok(false)
    }
}

/// Where a cluster's map is, as a node's configuration gives it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Location {
    /// In a directory that the nodes of one machine share.
    Embedded(PathBuf),
    /// In etcd.
    Etcd(EtcdSettings),
}

/// How to reach etcd.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSettings {
    /// The members' client URLs, such as `https://10.0.0.1:2379`.
    pub endpoints: Vec<String>,
    /// Starts every key, so that clusters can share an etcd.
    pub prefix: String,
    /// The authority that signed the members' certificates, in PEM.
    pub ca: Option<PathBuf>,
    /// A client certificate, in PEM.
    pub certificate: Option<PathBuf>,
    /// Its private key, in PEM.
    pub key: Option<PathBuf>,
    /// A user of etcd.
    pub user: Option<String>,
    /// A file that holds the user's password.
    pub password_file: Option<PathBuf>,
    /// A file that holds the cluster's [`SealKeys`]. A cluster that release 0.2 founded has none
    /// until it is migrated.
    pub seal_key: Option<PathBuf>,
}

impl Location {
    /// As [`Self::open_for`], for a cluster that has no id.
    pub fn open(&self) -> Result<Arc<dyn Map>, Error> {
        self.open_for(None)
    }

    /// Prepares to use the map of the cluster with this id. This succeeds even while the map is down.
    pub fn open_for(&self, cluster: Option<ClusterId>) -> Result<Arc<dyn Map>, Error> {
        match self {
            Self::Embedded(dir) => Ok(Arc::new(Embedded::open(dir)?.for_cluster(cluster))),
            Self::Etcd(settings) => {
                Ok(Arc::new(Etcd::open(settings)?.for_cluster(cluster, settings)?))
            }
        }
    }

    /// The same for a node that is starting, which must not wait for a name server.
    pub fn open_at_once(&self, cluster: Option<ClusterId>) -> Result<Arc<dyn Map>, Error> {
        let Self::Etcd(settings) = self else { return self.open_for(cluster) };
        Ok(Arc::new(Etcd::open_at_once(settings)?.for_cluster(cluster, settings)?))
    }
}
