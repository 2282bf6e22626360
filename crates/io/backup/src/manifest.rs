//! A manifest describes one backup. The backup exists once its manifest does.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use chrono::{DateTime, NaiveDateTime, TimeDelta, Utc};
use emberfs_types::{
    AcceptedLoss, Ancestor, Epoch, Index, InodeId, NodeId, Position, Timestamp, TrashMark, TrashOp,
    VolumeId,
};
use serde::{Deserialize, Serialize};

use crate::crypto::Hash;
use crate::index::{Attributes, Run};

const TIME_FORMAT: &str = "%Y%m%dT%H%M%S%.3fZ";

/// How many of the low bits of an id's random number are a backup's own. The others name its run.
const OWN_BITS: u32 = 40;

/// The number `own`, made to belong to the same run as `run`. The backups that one command makes
/// are a *run*. Release 0.3 made two of each volume, which `prune` keeps and counts as one.
pub const fn in_run(run: u64, own: u64) -> u64 {
    (run >> OWN_BITS << OWN_BITS) | (own % (1 << OWN_BITS))
}

/// Names a backup. Later backups of a volume have greater ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BackupId {
    unix_millis: i64,
    random: u64,
}

impl BackupId {
    /// An id that is greater than the parent's, even if this node's clock is behind.
    pub(crate) fn new(now: DateTime<Utc>, parent: Option<Self>) -> Self {
        let earliest = parent.map_or(i64::MIN, |parent| parent.unix_millis + 1);
        Self { unix_millis: now.timestamp_millis().max(earliest), random: rand::random() }
    }

    /// This id, in the same [run](in_run) as that number.
    pub(crate) const fn joining(self, run: u64) -> Self {
        Self { random: in_run(run, self.random), ..self }
    }

    /// What the backups of one run have in common. If two runs agree by chance, `prune` only keeps more.
    pub(crate) const fn run(self) -> u64 {
        let run = in_run(self.random, 0);
        if run == 0 { self.unix_millis.cast_unsigned() } else { run }
    }

    /// When the backup's snapshot was taken.
    pub fn time(self) -> DateTime<Utc> {
        DateTime::from_timestamp_millis(self.unix_millis).unwrap_or_default()
    }
}

impl fmt::Display for BackupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.time().format(TIME_FORMAT), self.random)
    }
}

impl FromStr for BackupId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (time, random) = text.split_once('-').ok_or(())?;
        let time = NaiveDateTime::parse_from_str(time, TIME_FORMAT).map_err(drop)?;
        let random = u64::from_str_radix(random, 16).map_err(drop)?;
        Ok(Self { unix_millis: time.and_utc().timestamp_millis(), random })
    }
}

/// Names a pack or a table, by the backup that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub backup: BackupId,
    pub number: u32,
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}_{}", self.backup, self.number)
    }
}

impl FromStr for ObjectId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (backup, number) = text.split_once('_').ok_or(())?;
        Ok(Self { backup: backup.parse()?, number: number.parse().map_err(drop)? })
    }
}

/// What a manifest records of an object that its backup needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub size: u64,
    pub hash: Hash,
    /// How many of its bytes the backup refers to.
    pub live: u64,
}

impl Object {
    /// Whether less than half of it is in use.
    pub const fn is_sparse(&self) -> bool {
        2 * self.live < self.size
    }
}

/// Which volume a backup is of, and who took it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The cluster's qualified name, which includes its id if it has one.
    pub cluster: String,
    /// The node whose copy was read.
    pub node: NodeId,
    /// The volume's number in that cluster.
    pub volume: VolumeId,
    /// The volume's top directory. The repository knows a volume by this alone.
    pub path: String,
    /// The directories above it, from `/` down, so that it can be restored without their volumes.
    pub ancestors: Vec<Ancestor>,
}

impl Origin {
    /// Whether both have the same cluster and volume number.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        self.cluster == other.cluster && self.volume == other.volume
    }
}

/// What an operator wants to know of a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The backup.
    pub id: BackupId,
    /// Its volume.
    pub origin: Origin,
    /// The last record that it includes.
    pub position: Position,
    /// Whether it was taken without a parent.
    pub is_full: bool,
    /// How many inodes it holds.
    pub files: u64,
    /// How much data those hold, before compression and without holes.
    pub bytes: u64,
    /// The size of the packs and tables that it added to the repository.
    pub uploaded_bytes: u64,
    /// How much data it lacks, because that was damaged on every copy. The files that held the
    /// data cannot be restored from it.
    pub unreadable_bytes: u64,
    /// It is stored after the manifest, where release 0.3 does not look, and is not sent between nodes.
    #[serde(skip)]
    pub addenda: Box<Addenda>,
}

impl Summary {
    /// The call that tells the volume's trash what this backup holds of it.
    pub fn trash_receipt(&self) -> Option<TrashOp> {
        self.addenda.trash.as_ref().map(|it| TrashOp::Saved { tail: it.span.end, gaps: it.gaps })
    }

    /// Whether this is a backup of that volume, which has lost none of its records in these losses.
    pub fn is_in_history_of(
        &self,
        cluster: &str,
        volume: VolumeId,
        losses: &[AcceptedLoss],
    ) -> bool {
        // Epochs start lower again if the map is restored after all copies have been lost.
        let is_later = |loss: &&AcceptedLoss| match self.addenda.history {
            Some(history) => loss.epoch != history,
            None => loss.epoch > self.position.epoch,
        };
        (&*self.origin.cluster, self.origin.volume) == (cluster, volume)
            && losses.iter().rev().take_while(is_later).all(|loss| self.position <= loss.kept)
    }

    /// The last backup, up to this one, that read all the objects that it used again.
    pub(crate) fn last_thorough(&self) -> BackupId {
        self.addenda.upkeep.last_thorough.unwrap_or(self.id)
    }

    /// A time up to which the backup has every change. A snapshot may be somewhat older than its backup.
    pub(crate) fn as_of(&self) -> DateTime<Utc> {
        self.addenda.as_of.map_or(self.id.time(), |time| date(time).min(self.id.time()))
    }
}

/// What a manifest has had since release 0.4. An earlier one has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addenda {
    /// Whether the trash had let go of files that were removed since the last backup.
    pub lacks_removed_files: bool,
    /// The volumes that the cluster had below this one, unless its map did not answer.
    pub set: Option<Vec<Member>>,
    /// The latest time that the primary had put in the snapshot, if the volume has a trash.
    pub(crate) as_of: Option<Timestamp>,
    pub(crate) trash: Option<SavedTrash>,
    /// Unused. It only keeps its place in the format.
    pub(crate) scrubbed: Option<ObjectId>,
    pub(crate) chain: Chain,
    /// The epoch of the volume's last accepted loss, or 0 if it has had none. It is stored after
    /// [`Seen`], where release 0.4 neither writes nor looks.
    #[serde(skip)]
    pub(crate) history: Option<Epoch>,
    /// It is stored after that, where release 0.5 does not look.
    #[serde(skip)]
    pub(crate) upkeep: Upkeep,
    /// It is stored after that. It is unknown if the volume's copy could not read it.
    #[serde(skip)]
    pub settings: Option<VolumeSettings>,
}

/// What `emberfs volume set` has given a volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSettings {
    /// Its quota.
    pub quota: emberfs_types::Quota,
    /// For how many seconds its trash keeps a removed file.
    pub retention_s: u64,
}

/// What spares the check and `prune` from reading a whole backup. An earlier release's backup has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upkeep {
    /// For a quick backup, the last one before it that was thorough.
    pub last_thorough: Option<BackupId>,
    /// The last quick backup that replaced a damaged object.
    pub last_repair: Option<BackupId>,
    /// The directories that have the name of a restore's marker, unless they are unknown or too many.
    pub marked: Option<BTreeSet<InodeId>>,
}

/// What a backup has learnt of its inodes, so that the next need not visit them all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// The last backup that visited every inode.
    pub last_whole_scan: Option<BackupId>,
    /// The time of the last change to any inode.
    pub last_change: Timestamp,
    /// The inodes that the last records changed, each with its version and its `ctime`, oldest first.
    pub last_changed: Vec<(Index, InodeId, Timestamp)>,
    /// The inodes that those records left without a name.
    pub last_removed: Vec<InodeId>,
    /// The inodes that matter to the next backup even if they do not change: those of the trash, which it
    /// leaves out, and the mount points.
    pub to_revisit: Vec<InodeId>,
    pub has_mount_points: bool,
}

impl Seen {
    /// Notes an inode that the backup holds.
    pub fn note(&mut self, id: InodeId, attributes: &Attributes) {
        if attributes.links == 0 || attributes.is_mount_point() {
            self.to_revisit.push(id);
        }
        if attributes.links > 0 {
            self.last_change = self.last_change.max(attributes.ctime);
            self.has_mount_points |= attributes.is_mount_point();
        }
    }
}

/// The objects that backups share keep the bytes of files that have been removed since. A *chain* begins
/// with a backup that has no such bytes: a full one, or a *purge*, which shares only the packs that are
/// wholly in use. So an erasure must end the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// The first backup, unless release 0.3 has taken part, or that backup has bytes that another volume has erased.
    pub start: Option<BackupId>,
    /// The volume's last erasure of which that has no bytes.
    pub erased_through: Option<Timestamp>,
    /// Its last erasure before this backup.
    pub last_erasure: Option<Timestamp>,
}

impl Chain {
    /// Erasures cost a volume at most one purge in this time, however many there are.
    pub const AGE_MAX: TimeDelta = TimeDelta::days(28);

    pub const fn new(start: BackupId, last_erasure: Option<Timestamp>) -> Self {
        Self { start: Some(start), erased_through: last_erasure, last_erasure }
    }

    /// Whether it may share objects with backups from before that time.
    pub fn began_by(self, time: Timestamp) -> bool {
        self.start.is_none_or(|start| start.time() <= date(time))
    }

    /// The chain of the next backup. If that backup starts it, it must be a purge. `owes_purge` says that
    /// another volume's erasure calls for one.
    pub fn next(self, by: BackupId, last_erasure: Option<Timestamp>, owes_purge: bool) -> Self {
        // A restored cluster knows nothing of its predecessor's erasures.
        let last_erasure = last_erasure.max(self.last_erasure);
        let is_young = self.start.is_some_and(|start| by.time() - start.time() < Self::AGE_MAX);
        if is_young || (self.last_erasure == self.erased_through && !owes_purge) {
            return Self { last_erasure, ..self };
        }
        // A purge goes by the parent's counts of live bytes, which show only the erasures before that.
        Self { start: Some(by), erased_through: self.last_erasure, last_erasure }
    }
}

/// A volume in a set of backups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its top directory.
    pub path: String,
    /// Its newest backup when the set was complete, if it had one.
    pub backup: Option<BackupId>,
}

/// The part of a volume's [trash](emberfs_types::Trash) that a backup holds, with the files that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedTrash {
    pub log: InodeId,
    pub span: Range<u64>,
    pub gaps: u64,
    pub mark: Option<TrashMark>,
    /// It has every removal after this time.
    pub since: Timestamp,
    /// No removal in it or before it is later.
    pub latest: Timestamp,
}

impl SavedTrash {
    /// Whether `earlier` begins no later than this, and no removal fell between the two.
    pub fn continues(&self, earlier: &Self) -> bool {
        (self.log, self.gaps) == (earlier.log, earlier.gaps)
            && (earlier.span.start..=earlier.span.end).contains(&self.span.start)
    }
}

/// A time of the file system, as a date.
pub fn date(time: Timestamp) -> DateTime<Utc> {
    DateTime::from_timestamp(time.seconds, time.nanos).unwrap_or_default()
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub summary: Summary,
    /// The sorted runs of the index, oldest first.
    pub runs: Vec<Run>,
    /// Every pack and table that the backup needs, whichever backup wrote it.
    pub objects: BTreeMap<ObjectId, Object>,
    /// It is stored after the addenda.
    #[serde(skip)]
    pub seen: Seen,
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        let addenda = &self.summary.addenda;
        let parts = (self, addenda, &self.seen, addenda.history, &addenda.upkeep, addenda.settings);
        postcard::to_stdvec(&parts).expect("a vector grows")
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut manifest, mut rest) = postcard::take_from_bytes::<Self>(bytes)?;
        if !rest.is_empty() {
            ((manifest.summary.addenda, manifest.seen), rest) = postcard::take_from_bytes(rest)?;
        }
        if !rest.is_empty() {
            (manifest.summary.addenda.history, rest) = postcard::take_from_bytes(rest)?;
        }
        if !rest.is_empty() {
            (manifest.summary.addenda.upkeep, rest) = postcard::take_from_bytes(rest)?;
        }
        if !rest.is_empty() {
            manifest.summary.addenda.settings = postcard::from_bytes(rest)?;
        }
        Ok(manifest)
    }
}
