//! The settings of a node's backup service, the messages that it takes, and its status.

mod settings;

use chrono::{DateTime, Utc};
use emberfs_backup::{Access, BackupId, Checked, Summary};
use emberfs_types::{NodeId, Position, VolumeId};
use serde::{Deserialize, Serialize};

pub use settings::{DEFAULT_RATE_MB, Settings};

/// A request to back up one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// A random id, with which the client asks for reports. It also names the backup's
    /// [run](emberfs_backup::in_run).
    pub id: u64,
    /// The volume.
    pub volume: VolumeId,
    /// The node that is sent the reports.
    pub report_to: NodeId,
    /// How many attempts have failed. Each goes to the next replica.
    pub attempt: u32,
    /// The repository, if it is not the one that the nodes are configured with.
    pub access: Option<Access>,
    /// Whether to upload everything.
    pub full: bool,
    /// Whether the schedule asks for it, and not an operator.
    pub scheduled: bool,
}

/// What the backup services of two nodes say to each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To the volume's primary.
    Request(Order),
    /// To the node that is to take the backup, with the position that it must include.
    Run(Order, Position),
    /// To [`Order::report_to`], twice a second.
    Report(u64, Report),
    /// To every copy of a volume, with the repository's URL.
    BackedUp(VolumeId, String, BackupId),
    /// Since version 5: as [`Self::Request`], for a backup that does not read the objects that it uses again.
    RequestQuick(Order),
    /// Since version 5: as [`Self::Run`], for such a backup.
    RunQuick(Order, Position),
    /// Since version 5: as [`Self::BackedUp`], with how far that backup has been checked.
    Checked(VolumeId, String, BackupId, Checked),
}

/// The progress of an order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The node that says so.
    pub node: NodeId,
    /// What it says.
    pub stage: Stage,
}

/// The stages of an order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It is waiting or running, and has dealt with so many bytes.
    Running(u64),
    /// The backup exists.
    Done(Summary),
    /// It was scheduled, but a recent backup exists.
    NotDue,
    /// It has failed, but another attempt on another node may succeed.
    TryAgain(String),
    /// It has failed.
    Failed(String),
    /// The backup exists, but lacks some of the files that were removed since the last one. Only a volume
    /// that has a trash can say so, and so none does before version 3.
    DoneWithoutRemoved(Summary),
}

/// When the volumes that a node holds were last backed up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The time between scheduled backups, if there is a schedule.
    pub interval_seconds: Option<u64>,
    /// Without a configured repository, the node knows only of backups since it started.
    pub volumes: Vec<VolumeBackup>,
}

impl Status {
    /// What is known of one volume.
    pub fn of(&self, volume: VolumeId) -> Option<&VolumeBackup> {
        self.volumes.iter().find(|backup| backup.volume == volume)
    }
}

/// The last good backup of one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeBackup {
    /// The volume.
    pub volume: VolumeId,
    /// When the backup was taken, if there is one.
    pub time: Option<DateTime<Utc>>,
    /// How long ago that was.
    pub age_seconds: Option<u64>,
    /// Whether the schedule should have made a newer one long ago, or has lost its repository to another cluster.
    pub overdue: bool,
    /// Why this node's last attempt to list or schedule one failed, if it did.
    pub error: Option<String>,
    /// How far its objects have been checked, if this node has the repository's settings.
    #[serde(default)]
    pub check: Option<VolumeCheck>,
}

impl VolumeBackup {
    /// What the operator must see to.
    pub(crate) fn problems(&self) -> Vec<String> {
        let cause = |error: &Option<String>| {
            error.as_ref().map(|error| format!(" Last error: {error}.")).unwrap_or_default()
        };
        let mut problems = Vec::new();
        if self.overdue {
            problems.push(format!(
                "The backup is overdue. Try `emberfs backup run`.{}",
                cause(&self.error)
            ));
        }
        match &self.check {
            Some(check) if check.damaged_objects > 0 => problems.push(
                "The last backup is damaged. Unless the schedule replaces it, try `emberfs backup run`.".into(),
            ),
            Some(check) if check.overdue => problems.push(format!(
                "The check of the backups is overdue. Try `emberfs backup verify`.{}", cause(&check.error)
            )),
            _ => {}
        }
        problems
    }
}

/// How far the objects of a volume's last backup have been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeCheck {
    /// The share of its stored bytes that it has written, or that have been found sound since it began.
    pub percent: u8,
    /// Each of its objects has been written or read within this time.
    pub age_seconds: u64,
    /// How many of them are missing or damaged, so that the next backup must replace them.
    pub damaged_objects: u64,
    /// Whether they should all have been read long ago.
    pub overdue: bool,
    /// Why this node's last turn of the check failed, if it did.
    pub error: Option<String>,
}
