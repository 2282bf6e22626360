//! Sends requests to a running node.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use emberfs_types::Placement;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::mounts;
use crate::protocol::{
    DAEMON_SOCKET, Request, Response, SUPERVISOR_SOCKET, TIMEOUT, Verdict, line,
};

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

impl Response {
    /// The error for a response that does not belong to the request that was sent.
    pub fn unexpected(&self) -> Error {
        Error::Refused(format!("the node answered {self:?}; is it another version of emberfs?"))
    }
}

/// Asks the node whose mount holds `path`.
pub fn ask(path: &Path, request: &Request) -> Result<Response, Error> {
    ask_at(&runtime_dir_of(path)?, request)
}

/// The runtime directory of the node whose mount holds `path`.
pub fn runtime_dir_of(path: &Path) -> Result<PathBuf, Error> {
    Ok(find(path)?.0.runtime_dir)
}

/// The placement of the volume that holds `path`, as the node behind that path knows it.
pub fn locate(path: &Path) -> Result<Placement, Error> {
    let (mount, inside) = find(path)?;
    // A request is UTF-8, and so is every volume's path.
    let inside = inside.iter().take_while(|name| name.to_str().is_some()).collect();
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
pub async fn ask_async(runtime_dir: &Path, request: &Request) -> Result<Response, Error> {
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
