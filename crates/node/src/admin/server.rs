//! The node's end of an admin socket. It never waits for a client.
//!
//! Requests are carried out in the order that their connections were made, even if the asker has
//! gone: faults that were injected into a paused node take effect when it wakes.

use std::collections::VecDeque;
use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use rustix::event::{PollFd, PollFlags};
use rustix::net::sockopt::socket_peercred;

use super::{Outcome, Request, Verdict, line};
use crate::Error;

/// Beyond this many unfinished clients, the oldest is dropped.
const CLIENTS_MAX: usize = 64;
const REQUEST_MAX: u64 = 64 << 10;

pub struct Server {
    listener: UnixListener,
    clients: VecDeque<Client>,
}

struct Client {
    stream: UnixStream,
    request: Vec<u8>,
    /// What is left to send, once the request has been carried out.
    response: Option<VecDeque<u8>>,
}

impl Server {
    /// Listens at `path`, in a directory that this node has claimed.
    pub fn bind(path: &Path) -> Result<Self, Error> {
        _ = fs::remove_file(path);
        let listener = UnixListener::bind(path).map_err(Error::file(path))?;
        listener.set_nonblocking(true)?;
        _ = emberfs_channel::post::refuse_descriptors(listener.as_fd());
        fs::set_permissions(path, PermissionsExt::from_mode(0o666)).map_err(Error::file(path))?;
        Ok(Self { listener, clients: VecDeque::new() })
    }

    /// What to wait on before [`Self::serve`].
    pub fn poll_fds(&self) -> Vec<PollFd<'_>> {
        let clients = self.clients.iter().map(|client| {
            let wanted = if client.response.is_some() { PollFlags::OUT } else { PollFlags::IN };
            PollFd::new(&client.stream, wanted)
        });
        clients.chain([PollFd::new(&self.listener, PollFlags::IN)]).collect()
    }

    /// Does whatever can be done without waiting.
    pub fn serve(&mut self, mut handle: impl FnMut(Request) -> Outcome) {
        if let Ok((stream, _)) = self.listener.accept()
            && stream.set_nonblocking(true).is_ok()
        {
            if self.clients.len() == CLIENTS_MAX {
                self.clients.pop_front();
            }
            self.clients.push_back(Client { stream, request: Vec::new(), response: None });
        }
        self.clients.retain_mut(|client| {
            client.advance(&mut handle).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
    }
}

impl Client {
    /// Goes on until the exchange is over, or would have to wait.
    fn advance(&mut self, handle: impl FnOnce(Request) -> Outcome) -> io::Result<()> {
        if self.response.is_none() {
            let room = REQUEST_MAX - self.request.len() as u64;
            let read = (&self.stream).take(room).read_to_end(&mut self.request);
            if !self.request.ends_with(b"\n") {
                return read.map(drop);
            }
            self.response = Some(line(&self.judge(handle))?.into());
        }
        let response = self.response.as_mut().expect("it was just set");
        while !response.is_empty() {
            let sent = self.stream.write(response.as_slices().0)?;
            response.drain(..sent);
        }
        Ok(())
    }

    fn judge(&self, handle: impl FnOnce(Request) -> Outcome) -> Verdict {
        let is_trusted = socket_peercred(&self.stream)
            .is_ok_and(|peer| peer.uid.is_root() || peer.uid == rustix::process::geteuid());
        Verdict::Heard(match serde_json::from_slice(&self.request) {
            Ok(request @ (Request::Status | Request::Activity | Request::Locate(_))) => {
                handle(request)
            }
            Ok(request) if is_trusted => handle(request),
            Ok(_) => return Verdict::Forbidden,
            Err(error) => Err(format!("the node does not know this request: {error}")),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admin::Response;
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
