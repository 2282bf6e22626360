//! A volume's trash, which keeps removed files for its next backup, and for `emberfs undelete`.
//!
//! The trash is a log of [`Removal`]s, in a file that has no name. Each removal of a name appends to it,
//! and the primary purges from its head. A file that has lost its last name and has been closed stays
//! in the shared area, [hidden](crate::Inode::is_hidden), until its removal is purged.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{Change, Edit, InodeId, Kind, MetaKey, Name, Record, Timestamp, Usage, read_meta};

/// For how many seconds the trash waits for a backup. A weekly schedule fits, and a single backup by
/// hand does not make a volume keep its removed files for ever.
const BACKUP_WAIT_S: u64 = 8 * 86_400;

/// The state of a volume's trash. A volume that has never had a backup or a retention has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trash {
    /// The file that holds the log.
    pub log: InodeId,
    /// The offset of the oldest removal in the log. What lies before it is a hole.
    pub head: u64,
    /// The end of the log.
    pub tail: u64,
    /// Rises whenever a removal that is in no backup is purged, or is not logged.
    pub gaps: u64,
    /// Every removal after this time is in the log.
    pub complete_since: Timestamp,
    /// What `tail` was in the last backup.
    pub saved_tail: u64,
    /// What `gaps` was in the last backup.
    pub saved_gaps: u64,
    /// The removals before this offset must go if they [may](Self::may_shed), because a disk is filling up.
    pub shed_to: u64,
    /// For how many seconds a removed file is kept, whether or not a backup needs it.
    pub retention_s: u64,
    /// The last announcement of a backup.
    pub mark: Option<TrashMark>,
    /// The hidden files, which count towards no quota.
    pub held: Usage,
}

/// The moment at which a run of backups was announced. All its snapshots, of any volume, are later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrashMark {
    /// The number that names the run.
    pub run: u64,
    /// The primary's time.
    pub time: Timestamp,
    /// The end of the log.
    pub offset: u64,
}

impl TrashMark {
    /// In place of a run, says that the volume has files under a hold. Later marks keep this number.
    pub const HOLD: u64 = u64::MAX;
    /// The only number that replaces [`Self::HOLD`].
    pub const RELEASE: u64 = u64::MAX - 1;
}

impl Trash {
    /// Whether removed files wait for their backup however long that takes.
    pub fn is_held(&self) -> bool {
        self.mark.is_some_and(|mark| mark.run == TrashMark::HOLD)
    }

    /// Whether removals are logged.
    pub fn is_on(&self, now: Timestamp) -> bool {
        self.retention_s > 0 || self.awaits_backup(now)
    }

    /// Whether a removal may be purged.
    pub fn has_expired(&self, removal: &Removal, now: Timestamp) -> bool {
        let (offset, age) = (removal.span.start, age(removal.time, now));
        let is_awaited = offset >= self.saved_tail
            && self.awaits_backup(now)
            && (age < BACKUP_WAIT_S || self.is_held());
        let is_retained = self.retention_s > 0 && age <= self.retention_s;
        (offset < self.shed_to && self.may_shed(removal)) || !(is_awaited || is_retained)
    }

    /// Whether a removal may be purged early, for the sake of a full disk. Under a hold it must be in a backup.
    pub fn may_shed(&self, removal: &Removal) -> bool {
        !self.is_held() || removal.span.start < self.saved_tail
    }

    fn awaits_backup(&self, now: Timestamp) -> bool {
        self.is_held() || self.mark.is_some_and(|mark| age(mark.time, now) < BACKUP_WAIT_S)
    }
}

impl Record {
    /// Whether it leaves the trash [held](Trash::is_held).
    pub fn marks_a_hold(&self) -> bool {
        let marks = |change: &Change| match change {
            Change::PutMeta(MetaKey::Trash, it) => {
                read_meta(it).is_ok_and(|it| Trash::is_held(&it))
            }
            _ => false,
        };
        Edit::decode(&self.body).is_ok_and(|edit| edit.changes.iter().any(marks))
    }
}

/// A time in the future counts like one in the past, so that a wrong clock cannot block the log for years.
const fn age(time: Timestamp, now: Timestamp) -> u64 {
    now.seconds.abs_diff(time.seconds)
}

/// A name that has been removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// Where it lies in the log.
    #[serde(skip)]
    pub span: Range<u64>,
    /// The primary's time.
    pub time: Timestamp,
    /// The directory that had the name.
    pub dir: InodeId,
    /// The file that the name led to.
    pub inode: InodeId,
    /// That file's type.
    pub kind: Kind,
    /// Whether its size was 0.
    pub is_empty: bool,
    /// The name.
    pub name: Name,
}

impl Removal {
    /// The [tag](erasure_tag) of this name in its directory, wherever that is moved. No path has a zero byte.
    pub fn erasure_tag(&self) -> u64 {
        erasure_tag(&[&[0][..], &self.dir.0.to_le_bytes(), self.name.as_bytes()].concat())
    }

    /// The bytes to append to the log.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::with_capacity(128)).expect("a vector grows")
    }

    /// The whole removals in some bytes of the log, the first of which begins at `offset`.
    pub fn decode_all(mut offset: u64, mut bytes: &[u8]) -> Vec<Self> {
        let mut all = Vec::new();
        while let Ok((removal, rest)) = postcard::take_from_bytes::<Self>(bytes) {
            let span = offset..offset + (bytes.len() - rest.len()) as u64;
            (offset, bytes) = (span.end, rest);
            all.push(Self { span, ..removal });
        }
        all
    }
}

/// The arguments of [`AdminOp::Trash`](crate::AdminOp::Trash). Where nothing else is said, the call gives
/// [`Reply::Trash`](crate::Reply::Trash).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum TrashOp {
    /// Changes nothing.
    Report,
    /// Gives [`Reply::Data`](crate::Reply::Data): a page of the log from this offset on, or `ESTALE` if that
    /// has been purged.
    Read(u64),
    /// Sets [`Trash::retention_s`].
    Retain(u64),
    /// Sets the mark of this run, and so keeps removed files until a backup has them.
    AwaitBackup(u64),
    /// Says that a backup holds the trash as it was with these values.
    Saved { tail: u64, gaps: u64 },
    /// Gives up the older half of the log.
    Shed,
    /// Puts the name of the removal at `offset`, which must be of `inode`, into the call's directory, and
    /// gives [`Reply::Found`](crate::Reply::Found). A directory comes back empty, with a new number. If
    /// another user has taken its name, the call fails with `EPERM`, and not with `EEXIST`.
    Undelete { offset: u64, inode: InodeId },
    /// Version 3's [`Self::DiscardBefore`], which frees the file whichever removal keeps it.
    Discard(InodeId),
    /// Records that the path with this [tag](erasure_tag) has been erased, and so has the copies and the
    /// backups drop all that has been deleted until now. Gives [`Reply::Erased`](crate::Reply::Erased).
    RecordErasure(u64),
    /// Gives the same reply for an earlier erasure, and changes nothing.
    FindErasure(u64),
    /// Frees a file that the trash holds, and gives [`Reply::Done`](crate::Reply::Done) if the file is gone.
    /// Fails with `EMLINK` if it has a name, and with `EBUSY` while a process may have it open. The caller
    /// has read the log up to `tail`, and the call fails with `ESTALE` if a later removal keeps the file.
    DiscardBefore { inode: InodeId, tail: u64 },
    /// Releases the mark of a hold, if it is still the one that was set at this time. Version 6.
    ReleaseHold(Timestamp),
}

/// The number by which a volume remembers an erased path, so that it need not keep the user's name.
pub fn erasure_tag(path: &[u8]) -> u64 {
    SipHasher13::new().hash(path)
}

#[test]
fn under_a_hold_a_removed_file_waits_for_its_backup_without_limit() {
    let (time, name) = (Timestamp::default(), Name::new(b"mail").unwrap());
    let (dir, inode, later) = (InodeId::ROOT, InodeId(7), Timestamp { seconds: 1 << 30, nanos: 0 });
    let removal = Removal { span: 0..9, time, dir, inode, kind: Kind::File, is_empty: false, name };
    let has_expired = |run, saved_tail| {
        let mark = Some(TrashMark { run, time, offset: 0 });
        Trash { saved_tail, mark, ..Trash::default() }.has_expired(&removal, later)
    };
    assert!(
        has_expired(1, 0) && !has_expired(TrashMark::HOLD, 0) && has_expired(TrashMark::HOLD, 9)
    );
}
