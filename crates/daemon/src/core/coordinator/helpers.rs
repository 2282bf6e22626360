//! Threads that do the coordinator's blocking work: name resolution, answering queries, and serving
//! admin clients. All but the first kind last as long as the daemon.

use std::collections::BTreeSet;
use std::net::ToSocketAddrs;
use std::path::Path;
use std::sync::mpsc::RecvTimeoutError::Timeout;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use emberfs_admin::summary::Summary;
use emberfs_admin::{self as admin, Request, Response};
use emberfs_net::Query;
use emberfs_rocks::Snapshots;
use emberfs_types::NodeId;
use rustix::event::{Timespec, poll};

use super::Notice;
use super::hold_marks::HoldMarks;
use crate::Error;
use crate::admin_socket::{Progress, Server};
use crate::core::mailbox::Mailbox;

/// Further lookups are dropped. The network asks again for as long as it needs one.
const LOOKUPS_MAX: usize = 64;

/// Further queries are closed without an answer.
const QUERIES_MAX: usize = 64;

/// How often the admin thread checks whether a request that it has begun has ended.
const CHECK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// How long the admin thread waits for a path to be located from memory.
const LOCATE_WAIT: Duration = Duration::from_millis(1);

/// Resolves the names of peers, and posts [`Notice::Resolved`]. Each lookup has a thread, since all take seconds
/// while a name server is silent.
pub struct Resolver {
    coordinator: Mailbox<Notice>,
    under_way: Arc<Mutex<BTreeSet<NodeId>>>,
}

impl Resolver {
    pub fn new(coordinator: Mailbox<Notice>) -> Self {
        Self { coordinator, under_way: Arc::default() }
    }

    pub fn look_up(&self, peer: NodeId, name: String) {
        let (coordinator, all) = (self.coordinator.clone(), self.under_way.clone());
        let look = move || {
            match name.to_socket_addrs() {
                Ok(addresses) => coordinator.post(Notice::Resolved(peer, addresses.collect())),
                Err(error) => tracing::warn!(%peer, "cannot look up {name}: {error}"),
            }
            all.lock().expect("a panic ends the daemon").remove(&peer);
        };
        let mut under_way = self.under_way.lock().expect("a panic ends the daemon");
        if under_way.len() < LOOKUPS_MAX
            && !under_way.contains(&peer)
            && thread::Builder::new().name("resolver".into()).spawn(look).is_ok()
        {
            under_way.insert(peer);
        }
    }
}

/// Answers each query with the node's [`Summary`].
pub struct Responder(SyncSender<(Query, BTreeSet<NodeId>, u64, Vec<NodeId>)>);

impl Responder {
    pub fn start(
        coordinator: Mailbox<Notice>,
        store: Snapshots,
        has_repository: bool,
    ) -> io::Result<Self> {
        let (queries, waiting) = mpsc::sync_channel::<(Query, _, _, _)>(QUERIES_MAX);
        let hold_marks = HoldMarks::start(store.clone())?;
        thread::Builder::new().name("queries".into()).spawn(move || {
            for (query, silent_peers, map_answers, barred) in waiting {
                let (map_answers, barred) = (Some(map_answers), Some(barred));
                let (reply, outcome) = mpsc::sync_channel(1);
                coordinator.post(Notice::Admin(Request::Status, reply));
                if let Ok(Ok(Response::Status(status))) = outcome.recv()
                    && let erased_through = Vec::from_iter(store.erased_through())
                    && let summary = (Summary {
                        erased_through,
                        silent_peers,
                        map_answers,
                        barred,
                        has_repository: Some(has_repository),
                        hold_marks: hold_marks.of(&status.engine),
                        ..Summary::from(&*status)
                    })
                    && let Ok(summary) = serde_json::to_vec(&summary)
                {
                    _ = query.answer(&summary);
                }
            }
        })?;
        Ok(Self(queries))
    }

    pub fn answer(
        &self,
        query: Query,
        silent_peers: BTreeSet<NodeId>,
        map_answers: u64,
        barred: Vec<NodeId>,
    ) {
        _ = self.0.try_send((query, silent_peers, map_answers, barred));
    }
}

/// Listens on the admin socket, and posts each request as [`Notice::Admin`].
pub fn serve_admin_socket(runtime_dir: &Path, coordinator: Mailbox<Notice>) -> Result<(), Error> {
    let server = Server::bind(&runtime_dir.join(admin::DAEMON_SOCKET))?;
    thread::Builder::new().name("admin".into()).spawn(move || serve(server, &coordinator))?;
    Ok(())
}

fn serve(mut server: Server, coordinator: &Mailbox<Notice>) {
    loop {
        let timeout = server.is_waiting().then_some(&CHECK_EVERY);
        _ = poll(&mut server.poll_fds(), timeout);
        server.serve(|request| {
            let (reply, outcome) = mpsc::sync_channel(1);
            // Requests are served one at a time, so that no user can pile up work. But one that needs
            // a commit or the map is set aside, and holds up no other.
            let limit = match request {
                Request::VolumeAdmin(..) | Request::TrashCalls(..) => Duration::ZERO,
                Request::Locate(_) => LOCATE_WAIT,
                _ => Duration::MAX,
            };
            let is_open_to_all = matches!(request, Request::Locate(_));
            coordinator.post(Notice::Admin(request, reply));
            loop {
                match outcome.recv_timeout(limit) {
                    Ok(outcome) => return Progress::Done(outcome),
                    // The coordinator may not have taken it yet.
                    Err(Timeout) if is_open_to_all && !coordinator.is_empty() => {}
                    Err(_) => return Progress::Begun(outcome),
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::core::mailbox::channel;

    #[test]
    fn a_path_that_waits_for_the_map_holds_up_nobody_though_the_coordinator_was_busy() {
        let dir = tempfile::tempdir().unwrap();
        let (coordinator, inbox) = channel().unwrap();
        coordinator.post(Notice::LookUp(NodeId(1), String::new()));
        serve_admin_socket(dir.path(), coordinator).unwrap();
        admin::tell_at(dir.path(), &Request::Locate("/".into())).unwrap();
        thread::sleep(Duration::from_millis(100));

        thread::scope(|scope| {
            let probe = scope.spawn(|| admin::ask_at(dir.path(), &Request::Status));
            let mut waiting_for_the_map = Vec::new();
            while !probe.is_finished() {
                for notice in inbox.take() {
                    match notice {
                        Notice::Admin(Request::Status, reply) => _ = reply.send(Ok(Response::Done)),
                        other => waiting_for_the_map.push(other),
                    }
                }
                thread::sleep(Duration::from_millis(1));
            }
            assert!(probe.join().unwrap().is_ok());
        });
    }
}
