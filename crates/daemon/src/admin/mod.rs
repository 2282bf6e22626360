//! The admin protocol, through which the `emberfs` command talks to a running node.
//!
//! Each connection to a Unix socket in the runtime directory carries one request and one response,
//! each a line of JSON. Any user may send a read-only request. A request that changes anything must
//! come from root or the node's own user, according to the socket's peer credentials, and its
//! command is logged.

mod audit;
mod server;

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use emberfs_placement::Step;
use emberfs_types::{AdminOp, Answer, EioCause, FileId, NodeId, Placement, Version, VolumeId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::activity::{Busiest, Histogram};
use crate::{backup, mounts};
pub use emberfs_rocks::{Difference, Scrub, ScrubResult};
pub(crate) use server::{Progress, Server};

/// The daemon's admin socket, in the runtime directory.
pub(crate) const DAEMON_SOCKET: &str = "admin.sock";
/// The supervisor's admin socket, in the runtime directory.
pub(crate) const SUPERVISOR_SOCKET: &str = "supervisor.sock";
/// A JSON list of [`Fault`]s in the runtime directory. If faults are allowed, a daemon starts with
/// these in force.
pub const FAULTS_FILE: &str = "faults.json";
/// How long a client waits for the node's response.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

/// What can be asked of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Gives [`Response::Status`].
    Status,
    /// Finds the volume of a path within the cluster's namespace, even if the map is down. Gives
    /// [`Response::Located`]. See also [`locate`].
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
}

impl Response {
    /// The error for a response that does not belong to the request that was sent.
    pub fn unexpected(&self) -> Error {
        Error::Refused(format!("the node answered {self:?}; is it another version of emberfs?"))
    }
}

/// A response, or the reason why the node will not give one.
pub(crate) type Outcome = Result<Response, String>;

/// What comes back over the socket.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Heard(Outcome),
    Forbidden,
}

/// A node's status.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The cluster's name.
    pub cluster: String,
    /// The node.
    pub node: NodeId,
    /// The file that it was started with.
    pub config: PathBuf,
    /// Where the file system appears.
    pub mount: PathBuf,
    /// The version of emberfs that the daemon runs.
    pub version: String,
    /// The protocol versions that it uses and knows.
    pub protocol: Protocol,
    /// The version that its peers use, if this build does not support it.
    #[serde(default)]
    pub unsupported_protocol: Option<Version>,
    /// The daemon's pid.
    pub pid: u32,
    /// How long the daemon has run.
    pub uptime: Duration,
    /// The share of the journal that is in use, from 0 to 1.
    pub journal_fill: f64,
    /// Whether the map has stopped answering, or refuses writes.
    pub map_down: bool,
    /// Whether the mount was made without a gate, as every mount of release 0.2 was.
    #[serde(default)]
    pub lacks_gate: bool,
    /// Whether the mount has been detached, as by `umount -l`, while something keeps it in use.
    #[serde(default)]
    pub is_unmounted: bool,
    /// The seconds until the certificate in use expires, negative once it has. `None` without TLS.
    #[serde(default)]
    pub certificate_seconds_left: Option<i64>,
    /// Which certificates the node uses and trusts. `None` without TLS.
    #[serde(default)]
    pub keys: Option<emberfs_net::KeyStatus>,
    /// The disk under the shared area.
    pub space: emberfs_rocks::Space,
    /// How long this machine's fsyncs have waited in the node.
    pub fsyncs: Histogram,
    /// How many of them gave an error.
    pub failed_fsyncs: u64,
    /// How many calls this node has failed with `EIO`, by cause.
    pub eio: BTreeMap<EioCause, u64>,
    /// The peers with which the node has exchanged messages, or tried to.
    pub peers: Vec<PeerStatus>,
    /// The node's view of the map, for the root and the volumes that it holds or uses.
    pub placements: Vec<Placement>,
    /// What its shared area has done.
    pub store: emberfs_rocks::Counters,
    /// When the volumes that it holds were last backed up.
    pub backup: backup::Status,
    /// Which processes use the client library.
    pub library: emberfs_shm_server::Status,
    /// What the engine says of its volumes and sessions.
    pub engine: emberfs_engine::Status,
}

/// A node's protocol versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Protocol {
    /// The cluster version, as far as the node knows.
    pub in_use: Version,
    /// The newest version that the node's build supports.
    pub newest: Version,
}

impl Default for Protocol {
    fn default() -> Self {
        Self { in_use: Version::OLDEST, newest: Version::OLDEST }
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "protocol {}", self.in_use)?;
        if self.newest > self.in_use {
            write!(f, " until `emberfs finalize` raises it to {}", self.newest)?;
        }
        Ok(())
    }
}

/// The state of the links to one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The peer.
    pub node: NodeId,
    /// Whether a connection to it is open.
    pub connected: bool,
    /// Whether an injected fault drops traffic, one way or both.
    pub cut: bool,
    /// Bytes of messages sent to it.
    pub sent_bytes: u64,
    /// Bytes of messages received from it.
    pub received_bytes: u64,
    /// Messages to it that were dropped because there was no connection, or the queue was full.
    pub dropped_messages: u64,
}

/// Why a request got no [`Response`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The path leads to no node.
    #[error("{} is not inside an emberfs mount", .0.display())]
    NotMounted(PathBuf),
    /// The path cannot be followed.
    #[error("{}: {}", .0.display(), .1)]
    Path(PathBuf, io::Error),
    /// The node is down, starting or frozen.
    #[error("the node does not answer, so it is down, starting or paused ({0})")]
    Unreachable(#[from] io::Error),
    /// The node runs another version.
    #[error("the node seems to run another version; after an upgrade, `systemctl reload emberfs`")]
    Garbled(#[from] serde_json::Error),
    /// The client may make only read-only requests.
    #[error("only root or the node's own user may change it: try sudo")]
    Forbidden,
    /// The node refused the request, for this reason.
    #[error("{0}")]
    Refused(String),
}

/// Asks the node whose mount holds `path`.
pub fn ask(path: &Path, request: &Request) -> Result<Response, Error> {
    ask_at(&find(path)?.0.runtime_dir, request)
}

/// The placement of the volume that holds `path`, as the node behind that path knows it.
pub fn locate(path: &Path) -> Result<Placement, Error> {
    let (mount, inside) = find(path)?;
    match ask_at(&mount.runtime_dir, &Request::Locate(inside))? {
        Response::Located(placement) => Ok(placement),
        other => Err(other.unexpected()),
    }
}

/// Asks the node with this runtime directory: see [`crate::Config::runtime_dir`].
pub fn ask_at(runtime_dir: &Path, request: &Request) -> Result<Response, Error> {
    let mut stream = send(runtime_dir, request)?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response)?;
    parse(&response)
}

/// As [`ask_at`], for the daemon's own HTTP server. It has no timeout.
pub(crate) async fn ask_async(runtime_dir: &Path, request: &Request) -> Result<Response, Error> {
    let mut stream = tokio::net::UnixStream::connect(runtime_dir.join(DAEMON_SOCKET)).await?;
    stream.write_all(&line(request)?).await?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response).await?;
    parse(&response)
}

fn parse(response: &[u8]) -> Result<Response, Error> {
    if response.is_empty() {
        return Err(Error::Unreachable(io::ErrorKind::UnexpectedEof.into()));
    }
    match serde_json::from_slice(response)? {
        Verdict::Heard(outcome) => outcome.map_err(Error::Refused),
        Verdict::Forbidden => Err(Error::Forbidden),
    }
}

/// Leaves a request with a node that cannot answer now, such as one that is paused.
pub fn tell_at(runtime_dir: &Path, request: &Request) -> Result<(), Error> {
    send(runtime_dir, request).map(drop)
}

fn send(runtime_dir: &Path, request: &Request) -> Result<UnixStream, Error> {
    let socket = if *request == Request::Start { SUPERVISOR_SOCKET } else { DAEMON_SOCKET };
    let mut stream = connect(runtime_dir, socket)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    stream.write_all(&line(request)?)?;
    Ok(stream)
}

/// Connects to one of a node's sockets, if root or this user is behind it. A dead mount may name a
/// directory that is gone, and any user could make that again and pose as the node.
pub fn connect(runtime_dir: &Path, socket: &str) -> io::Result<UnixStream> {
    if runtime_dir.is_relative() {
        return Err(io::Error::other("its configuration could not be read"));
    }
    let expect_trusted = |user| {
        let refusal = || format!("{} is in the hands of uid {user}", runtime_dir.display());
        mounts::is_trusted(user).then_some(()).ok_or_else(|| io::Error::other(refusal()))
    };
    expect_trusted(runtime_dir.symlink_metadata()?.uid())?;
    let stream = UnixStream::connect(runtime_dir.join(socket))?;
    expect_trusted(emberfs_shm::fd_passing::peer(stream.as_fd())?.uid)?;
    Ok(stream)
}

fn find(path: &Path) -> Result<(mounts::Mount, PathBuf), Error> {
    mounts::containing(path)
        .map_err(|error| Error::Path(path.into(), error))?
        .ok_or_else(|| Error::NotMounted(path.into()))
}

fn line(value: &impl Serialize) -> serde_json::Result<Vec<u8>> {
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
