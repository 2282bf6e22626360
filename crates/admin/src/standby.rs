//! What the commands, the followers and the metrics keep in each volume of a [standby](emberfs_types::Standby).

use std::path::PathBuf;
use std::time::Duration;

use chrono::{DateTime, Utc};
use emberfs_backup::follow::{Applied, INCOMPLETE};
use emberfs_backup::{Access, BackupId};
use emberfs_types::VolumeId;
use serde::{Deserialize, Serialize};

use crate::Status;

/// The part that any user can read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Notes {
    /// A random number, which is drawn whenever the volume becomes read-only.
    pub id: u64,
    /// The repository that it follows.
    pub repo: String,
    /// What tells that from another one at the same place.
    pub repo_id: String,
    /// What it holds.
    pub applied: Applied,
    /// How often in a row its follower has failed.
    pub failures: u32,
    /// Whether it is being removed, and so must not be promoted.
    pub is_doomed: bool,
    /// The last round that `promote` has asked for.
    pub order: Option<Order>,
    /// After a promotion that took the repository over: the scheduled backups may follow another cluster's up to this date.
    pub succeeds_backups_until: Option<DateTime<Utc>>,
    /// If a follower has made the volume: the root volume's `id` at that time. Its promotion covers this volume too.
    /// Since version 6.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub made_under: Option<u64>,
    /// In the root volume: the promotion that has begun since the last `follow`. Since version 6.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub promotion: Option<Promotion>,
}

/// How far a promotion has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    /// A random number, which its last [`Order`] has too.
    pub id: u64,
    /// What the operator has asked for.
    pub kind: PromotionKind,
    /// The step that may have begun. All before it are over.
    pub phase: Phase,
    /// The time after which no backup counts.
    pub at: Option<DateTime<Utc>>,
}

/// What a promotion does about the repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PromotionKind {
    /// It takes that over.
    Real,
    /// It only reads that.
    Drill,
    /// It does without.
    AsIs,
}

impl PromotionKind {
    /// The earlier phases are not for this kind.
    pub const fn first_phase(self) -> Phase {
        match self {
            Self::Real => Phase::Trying,
            Self::Drill => Phase::Applying,
            Self::AsIs => Phase::Opening,
        }
    }
}

/// The steps of a promotion, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// The followers show that they can apply the backups.
    Trying,
    /// The other cluster is shut out of the repository.
    TakingOver,
    /// The followers apply what is left, and then nothing more.
    Applying,
    /// The volumes become writable.
    Opening,
    /// The files that no follower could apply are restored.
    Restoring,
    /// The cluster has forgotten the key.
    Done,
}

/// An order to apply what is left, and then nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// A random number.
    pub id: u64,
    /// The time after which no backup counts.
    pub at: Option<DateTime<Utc>>,
    /// Whether the follower has carried it out.
    pub is_done: bool,
}

/// The part that has keys and the names of files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PrivateNotes {
    /// Only the root volume has it.
    pub access: Option<Access>,
    /// In the root volume, until a promotion has restored the files that may have been moved: the date of its last backup.
    pub owes_moved_files_at: Option<DateTime<Utc>>,
    /// Why the follower has last failed, unless it has succeeded since.
    pub error: Option<String>,
    /// A directory that lacks its owner or mode, because it leads to a volume.
    pub fixed: Option<String>,
    /// The volume inside this one whose removal has begun, with its path.
    pub removing: Option<(VolumeId, String)>,
}

impl Notes {
    /// Reads the notes. A volume that has never followed has none.
    pub fn decode(text: &str) -> serde_json::Result<Self> {
        if text.is_empty() { Ok(Self::default()) } else { serde_json::from_str(text) }
    }

    /// The notes without what version 6 has added, which release 0.6 would drop whenever it changed them.
    #[must_use]
    pub fn at_version_5(&self) -> Self {
        Self { made_under: None, promotion: None, ..self.clone() }
    }

    /// The backup that the volume last equalled.
    pub fn backup(&self) -> Option<BackupId> {
        self.applied.whole?.backup
    }

    /// Whether its files are those of that backup now, as far as the backup has them.
    pub fn is_applied(&self) -> bool {
        self.backup().is_some() && self.applied.unfinished().is_none()
    }

    /// Whether the backup also has all of them.
    pub fn is_whole(&self) -> bool {
        self.is_applied() && self.applied.damage.is_none()
    }

    /// That backup's age.
    pub fn lag(&self) -> Option<Duration> {
        Some((Utc::now() - self.backup()?.time()).to_std().unwrap_or_default())
    }

    /// The name of the directory that the volume's top has while a backup is being applied.
    pub fn marker(&self) -> PathBuf {
        format!("{INCOMPLETE}{:016x}", self.id).into()
    }
}

impl Status {
    /// The volumes that the node leads as part of a standby.
    pub fn standby(&self) -> impl Iterator<Item = (VolumeId, Notes)> {
        let all = self.engine.standby.iter();
        all.map(|(&volume, notes)| (volume, Notes::decode(notes).unwrap_or_default()))
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("standby")
        .json::<Notes>("notes")
        .json::<PrivateNotes>("private-notes")
        .check();
}

#[test]
fn the_notes_of_version_5_are_stored_as_release_0_6_has_them() {
    let frozen = emberfs_golden::directory(emberfs_types::Version::V5).join("standby.txt");
    let frozen = std::fs::read_to_string(frozen).unwrap();
    let text = frozen.lines().find_map(|it| it.strip_prefix("notes\t")).unwrap();
    let promotion =
        Some(Promotion { id: 1, kind: PromotionKind::Real, phase: Phase::Done, at: None });
    let notes = Notes { made_under: Some(1), promotion, ..Notes::decode(text).unwrap() };
    assert_eq!(serde_json::to_string(&notes.at_version_5()).unwrap(), text);
}
