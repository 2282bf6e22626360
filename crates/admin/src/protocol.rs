//! The admin protocol, through which the `emberfs` command talks to a running node.
//!
//! Each connection to a Unix socket in the runtime directory carries one request and one response,
//! each a line of JSON. Any user may send a read-only request. A request that changes anything must
//! come from root or the node's own user, according to the socket's peer credentials, and its
//! command is logged.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use emberfs_placement::Step;
use emberfs_rocks::ScrubResult;
use emberfs_types::{
    AdminOp, Answer, FileId, InodeId, NodeId, Placement, TrashOp, Version, VolumeId,
};
use serde::{Deserialize, Serialize};

use crate::activity::Busiest;
use crate::status::Status;
use crate::{backup, usage};

/// The daemon's admin socket, in the runtime directory.
pub const DAEMON_SOCKET: &str = "admin.sock";
/// The supervisor's admin socket, in the runtime directory.
pub const SUPERVISOR_SOCKET: &str = "supervisor.sock";
/// A JSON list of [`Fault`]s in the runtime directory. If faults are allowed, a daemon starts with
/// these in force.
pub const FAULTS_FILE: &str = "faults.json";
/// How long a client waits for the node's response.
pub const TIMEOUT: Duration = Duration::from_secs(5);
/// How many calls one request may make. An engine thread serves no mail while it plans them.
pub const TRASH_CALLS_MAX: usize = 128;

/// What can be asked of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Gives [`Response::Status`].
    Status,
    /// Finds the volume of a path within the cluster's namespace, even if the map is down. Gives
    /// [`Response::Located`]. See also `locate`.
    Locate(PathBuf),
    /// Begins one step of a move. Any node forwards this to the primary. It may be lost on the way,
    /// so the client must check the map for its effect.
    Step {
        /// The volume.
        volume: VolumeId,
        /// The node that leads it.
        primary: NodeId,
        /// The step that the primary is to take.
        step: Step,
    },
    /// Gives [`Response::Activity`], and has the node keep count for a few seconds more.
    Activity,
    /// Begins to have each copy of a volume scrubbed, at one position.
    Scrub {
        /// A random id, with which the client asks for the findings.
        id: u64,
        /// The volume.
        volume: VolumeId,
        /// Its primary.
        primary: NodeId,
        /// How many MiB each copy may read a second.
        mb_per_second: u32,
    },
    /// Gives [`Response::Findings`].
    Findings(u64),
    /// Passes a message to the backup service of a node, which may be this one. It may be lost.
    Backup(NodeId, Box<backup::Message>),
    /// Gives [`Response::BackupReport`].
    BackupReport(u64),
    /// Takes one step in creating or removing a volume. Gives [`Response::VolumeAdmin`].
    #[serde(rename = "keep")]
    VolumeAdmin(FileId, AdminOp),
    /// Checks that a node is down. It is refused if this node, or any that shares a volume with the
    /// given one, is in contact with it.
    CheckDown(NodeId),
    /// Declares that a node will never return (R13). If a liveness probe does not find the node,
    /// this is forwarded to the nodes that share its volumes.
    GiveUp(NodeId),
    /// Lets a volume whose copies have lost data go on without the writes after this position (R17).
    AcceptLoss(VolumeId, emberfs_types::Position),
    /// Raises this node's cluster version, and tells these peers. The messages may be lost.
    Finalize(Version, Vec<NodeId>),
    /// Only has the client logged, because it is about to change the map by itself.
    Audit,
    /// Starts the daemon if it is down. The supervisor answers once the new pid is on file.
    Start,
    /// Injects a fault, if the configuration allows it. It lasts until the daemon ends.
    Fault(Fault),
    /// Reads the files of `tls` again, and uses them if they are sound.
    ReloadKeys,
    /// Orders these nodes to remove a volume, and to erase their copies. The messages may be lost,
    /// so the client repeats the request. Gives [`Response::Unconfirmed`].
    RemoveVolume(VolumeId, Vec<NodeId>),
    /// Begins something with the slow disks. The status shows how it goes.
    Disk(crate::disks::DiskOrder),
    /// Passes a query to a node that has a copy of its volume. Gives [`Response::Usage`] if that node has
    /// replied since the client last asked, and otherwise [`Response::Done`].
    Usage(NodeId, usage::Query),
    /// Lets this node's copy catch up, although it may have the last sound version of some data (R18).
    AcceptImport(VolumeId),
    /// Has the node read the map soon. Gives [`Response::MapReads`]. Any user may ask this.
    ProbeMap,
    /// As [`Request::Usage`], for a page of a list.
    Page(NodeId, usage::PageQuery),
    /// Makes up to [`TRASH_CALLS_MAX`] calls about a volume's trash at once, each in a directory. Gives
    /// [`Response::TrashCalls`].
    TrashCalls(VolumeId, Vec<(InodeId, TrashOp)>),
    /// Tells a volume's primary that the operator wants it to keep the volume. It may be lost.
    Chosen(VolumeId, NodeId),
}

/// A fault to inject.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// Silently drops what is sent to the peers in `to`, and what arrives from those in `from`, on
    /// top of earlier cuts.
    #[expect(missing_docs, reason = "the variant explains its fields")]
    Cut { to: Vec<NodeId>, from: Vec<NodeId> },
    /// Ends the cuts of these peers, both ways.
    Heal(Vec<NodeId>),
    /// Adds this much to every flush of the journal. Zero ends the fault.
    SlowDisk(Duration),
    /// Limits digestion to this many bytes per second, or removes the limit.
    HoldDigestion(Option<u64>),
    /// Makes the shared area see no free space on its disk, or ends that fault.
    FullDisk(bool),
}

/// What a node answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    /// It has been done, or begun.
    Done,
    /// The node's status.
    Status(Box<Status>),
    /// Where a path is kept.
    Located(Placement),
    /// The volume's answer.
    #[serde(rename = "kept")]
    VolumeAdmin(Answer),
    /// Who was busiest in the last second.
    Activity(Busiest),
    /// Each copy's latest report on a scrub.
    Findings(BTreeMap<NodeId, ScrubResult>),
    /// The latest report on a backup order, unless there has been none for some seconds.
    BackupReport(Option<Box<backup::Report>>),
    /// The nodes that have not confirmed an order yet.
    Unconfirmed(Vec<NodeId>),
    /// How far a scan for `emberfs du` has come.
    Usage(usage::Progress),
    /// How many of the reads that [`Request::ProbeMap`] asks for have succeeded so far.
    MapReads(u64),
    /// The answers to [`Request::TrashCalls`], in its order.
    TrashCalls(Vec<Answer>),
}

/// A response, or the reason why the node will not give one.
pub type Outcome = Result<Response, String>;

/// What comes back over the socket.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// The node has considered the request.
    Heard(Outcome),
    /// The client may make only read-only requests.
    Forbidden,
}

/// A request or a verdict, as it is sent.
pub fn line(value: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    Ok(line)
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("admin")
        .json::<Request>("request")
        .json::<Verdict>("response")
        .json::<crate::summary::Summary>("summary")
        .json::<crate::moves::Location>("event")
        .check();
}
