//! The server side of an admin socket. It never blocks on a client.
//!
//! Requests are carried out in the order in which their connections were made, even if the client
//! has gone. So faults that were injected into a paused node take effect when it resumes. A request
//! that waits for a commit or for the map does not delay later ones.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::mpsc::{Receiver, TryRecvError};

use emberfs_admin::{Outcome, Request, Verdict, line};
use emberfs_shm::public_socket::{Connection, Listener};
use rustix::event::{PollFd, PollFlags};
use rustix::net::sockopt::socket_peercred;

use super::audit::Audit;
use crate::Error;

/// Beyond this many unfinished clients, the oldest is dropped, if possible one of an ordinary user.
const CLIENTS_MAX: usize = 512;
const REQUEST_MAX: u64 = 64 << 10;

pub struct Server {
    listener: Listener,
    clients: VecDeque<Client>,
    audit: Audit,
}

struct Client {
    stream: Connection,
    /// Whether it is root or the node's own user.
    is_trusted: bool,
    request: Vec<u8>,
    stage: Stage,
}

enum Stage {
    Asking,
    Waiting(Receiver<Outcome>),
    /// With what is left to send.
    Answered(VecDeque<u8>),
}

/// What comes of a request.
pub enum Progress {
    Done(Outcome),
    /// The outcome will arrive here. That does not wake the server: see [`Server::is_waiting`].
    Begun(Receiver<Outcome>),
}

impl From<Outcome> for Progress {
    fn from(outcome: Outcome) -> Self {
        Self::Done(outcome)
    }
}

impl Server {
    /// Listens at `path`, in a directory that this node has claimed.
    pub fn bind(path: &Path) -> Result<Self, Error> {
        let listener = Listener::bind(path).map_err(Error::file(path))?;
        listener.set_nonblocking()?;
        Ok(Self { listener, clients: VecDeque::new(), audit: Audit::default() })
    }

    /// What to wait on before [`Self::serve`].
    pub fn poll_fds(&self) -> Vec<PollFd<'_>> {
        let clients = self.clients.iter().filter_map(|client| match client.stage {
            Stage::Asking => Some(PollFd::new(&client.stream, PollFlags::IN)),
            Stage::Waiting(_) => None,
            Stage::Answered(_) => Some(PollFd::new(&client.stream, PollFlags::OUT)),
        });
        clients.chain([PollFd::new(&self.listener, PollFlags::IN)]).collect()
    }

    /// Whether a request has been begun, so that [`Self::serve`] must soon look for its outcome.
    pub fn is_waiting(&self) -> bool {
        self.clients.iter().any(Client::is_waiting)
    }

    /// Does whatever can be done without waiting.
    pub fn serve<P: Into<Progress>>(&mut self, mut handle: impl FnMut(Request) -> P) {
        if let Ok(stream) = self.listener.accept()
            && stream.set_nonblocking().is_ok()
        {
            if self.clients.len() == CLIENTS_MAX {
                let ordinary = self.clients.iter().position(|client| !client.is_trusted);
                self.clients.remove(ordinary.unwrap_or(0));
            }
            let is_trusted = socket_peercred(&stream)
                .is_ok_and(|peer| peer.uid.is_root() || peer.uid == rustix::process::geteuid());
            let (request, stage) = (Vec::new(), Stage::Asking);
            self.clients.push_back(Client { stream, is_trusted, request, stage });
        }
        self.clients.retain_mut(|client| {
            client
                .advance(&mut self.audit, |request| handle(request).into())
                .is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
    }
}

impl Client {
    fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting(_))
    }

    /// Goes on until the exchange is over, or would have to wait.
    fn advance(
        &mut self,
        audit: &mut Audit,
        handle: impl FnOnce(Request) -> Progress,
    ) -> io::Result<()> {
        if let Stage::Asking = self.stage {
            let room = REQUEST_MAX - self.request.len() as u64;
            let read = (&self.stream).take(room).read_to_end(&mut self.request);
            if !self.request.ends_with(b"\n") {
                return read.map(drop);
            }
            self.stage = match self.judge(audit, handle) {
                None => answered(&Verdict::Forbidden)?,
                Some(Progress::Done(outcome)) => answered(&Verdict::Heard(outcome))?,
                Some(Progress::Begun(outcome)) => Stage::Waiting(outcome),
            };
        }
        if let Stage::Waiting(outcome) = &self.stage {
            self.stage = answered(&Verdict::Heard(match outcome.try_recv() {
                Ok(outcome) => outcome,
                Err(TryRecvError::Empty) => return Err(ErrorKind::WouldBlock.into()),
                Err(TryRecvError::Disconnected) => Err("the node is stopping".into()),
            }))?;
        }
        while let Stage::Answered(response) = &mut self.stage
            && !response.is_empty()
        {
            let sent = (&self.stream).write(response.as_slices().0)?;
            response.drain(..sent);
        }
        Ok(())
    }

    /// Has the request handled, if the client may make it.
    fn judge(
        &self,
        audit: &mut Audit,
        handle: impl FnOnce(Request) -> Progress,
    ) -> Option<Progress> {
        match serde_json::from_slice(&self.request) {
            Ok(
                request @ (Request::Status
                | Request::Activity
                | Request::Locate(_)
                | Request::ProbeMap),
            ) => Some(handle(request)),
            Ok(request) => self.is_trusted.then(|| {
                if let Ok(client) = socket_peercred(&self.stream) {
                    audit.note(client, &request);
                }
                handle(request)
            }),
            Err(error) => Some(Err(format!("the node does not know this request: {error}")).into()),
        }
    }
}

fn answered(verdict: &Verdict) -> io::Result<Stage> {
    Ok(Stage::Answered(line(verdict)?.into()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;
    use emberfs_admin::Response;
    use emberfs_types::NodeId;

    #[test]
    fn a_silent_client_holds_nobody_up_and_departed_ones_are_served_in_order() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("socket");
        let mut server = Server::bind(&path).unwrap();
        let mut silent = UnixStream::connect(&path).unwrap();
        silent.write_all(b"{\"give_up\"").unwrap();
        let requests = [1, 2].map(|node| Request::GiveUp(NodeId(node)));
        for request in &requests {
            UnixStream::connect(&path).unwrap().write_all(&line(request).unwrap()).unwrap();
        }
        let mut garbled = UnixStream::connect(&path).unwrap();
        garbled.write_all(b"what?\n").unwrap();

        let mut heard = Vec::new();
        for _ in 0..4 {
            server.serve(|request| {
                heard.push(request);
                Ok(Response::Done)
            });
        }
        assert_eq!(heard, requests);
        assert!(io::read_to_string(garbled).unwrap().contains("does not know this request"));
    }
}
