//! The dispatcher, which reads the inputs that all shards share (the mount, process exits and store
//! events), and posts each to the shard concerned.
//!
//! Only the dispatcher reads the mount. So each shard gets its requests in the kernel's order, and
//! gets a process's exit after that process's requests.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use emberfs_engine::HostEvent;
use emberfs_fuse::{PendingReply, Reader, Request, Space};
use emberfs_host::Handles;
use emberfs_shm_server::Server;
use emberfs_types::{Call, CallId, Event, LockMode, Op, ShardId, WatchStart};
use rustix::event::{Timespec, epoll};

use super::Common;
use super::coordinator::Notice;
use super::mount::{self, token};
use super::shard::Input;
use super::shard::{NodeSync, Shard};
use crate::Error;

const STORE_EVENTS: u64 = token::OTHER;
const REQUESTS_PER_TURN: usize = 16;
/// Callers could otherwise keep a drain going for ever.
const REQUESTS_PER_DRAIN: usize = 4096;

/// As a descriptor, it is readable while [`Dispatcher::dispatch`] has something to do.
pub struct Dispatcher {
    common: Arc<Common>,
    reader: Reader,
    handles: Handles,
}

impl Dispatcher {
    pub fn new(common: &Arc<Common>) -> Result<Self, Error> {
        mount::watch(&common.mount, common.mailboxes.store_events().as_fd(), STORE_EVENTS)?;
        let reader = common.mount.session().reader();
        Ok(Self { common: common.clone(), reader, handles: common.mount.handles() })
    }

    /// Takes a bounded amount from each source that is ready.
    pub fn dispatch(&mut self) -> Result<(), Error> {
        let mut ready = [MaybeUninit::uninit(); 8];
        let (ready, _) = epoll::wait(&self.common.mount, &mut ready, Some(&Timespec::default()))?;
        for event in ready {
            match event.data.u64() {
                token::REQUESTS => self.read_requests(REQUESTS_PER_TURN)?,
                token::DRAINS => self.drain()?,
                token::INVALIDATOR => self.hear_invalidator(),
                token::EXITS => self.post_exits(),
                _ => self.take_store_events(),
            }
        }
        Ok(())
    }

    fn drain(&mut self) -> Result<(), Error> {
        let drains = self.common.mount.take_drains();
        self.read_requests(REQUESTS_PER_DRAIN)?;
        self.post_exits();
        for (shard, drain) in drains {
            self.common.mailboxes.report(shard, HostEvent::Drained(drain));
        }
        Ok(())
    }

    fn read_requests(&mut self, limit: usize) -> Result<(), Error> {
        let Common { mount, mailboxes, store, .. } = &*self.common;
        for _ in 0..limit {
            let Some(raw) = self.reader.read()? else { break };
            let request = mount.session().receive(raw, &mut mount.processes(), &mut self.handles);
            match request {
                None => {}
                Some(Request::Call(id, call)) => self.post_call(id, call),
                Some(Request::Interrupt(id)) => mailboxes.broadcast(|| Input::Interrupt(id)),
                Some(Request::Sync(id, caller)) => NodeSync::begin(id, caller, mailboxes),
                Some(Request::KernelSync(id, process, thread)) => {
                    NodeSync::begin_for_kernel(id, process, thread, &self.common);
                }
                Some(Request::Watch(file)) => {
                    self.common.watches.add(file, WatchStart::Added(emberfs_shm::now()));
                }
                Some(Request::StatFs(id, volume)) => {
                    let emberfs_rocks::Space { total, available, .. } = store.space();
                    let (disk, common) = (Space { total, available }, self.common.clone());
                    mailboxes.tell(ShardId::of(volume), move |shard: &mut Shard| {
                        let space = shard.engine().space(volume);
                        common.mount.session().answer_statfs(id, disk, space);
                    });
                }
            }
        }
        Ok(())
    }

    fn hear_invalidator(&self) {
        let mut session = self.common.mount.session();
        session.page_cache().poll_invalidator();
        session.take_replies().for_each(PendingReply::deliver);
        mount::report_invalidations(&mut session, &self.common.mailboxes);
        for shard in ShardId::all().filter(|&shard| session.page_cache().is_due(shard)) {
            self.common.mailboxes.shard(shard).post(Input::TendMount);
        }
    }

    fn post_exits(&self) {
        for process in self.common.mount.processes().exited() {
            self.common.mailboxes.broadcast(|| Input::Exit(process));
        }
    }

    fn post_call(&self, id: CallId, call: Call) {
        // Report exits first. The caller may have waited for the exit of a process that held this
        // lock through a lazy descriptor.
        if let Op::Lock { lock, wait: false } | Op::TestLock(lock) = call.op
            && lock.mode != LockMode::Unlocked
        {
            self.post_exits();
        }
        self.common.mailboxes.shard(Server::shard_for(&call)).post(Input::MountCall(id, call));
    }

    fn take_store_events(&self) {
        let Common { mailboxes, store, .. } = &*self.common;
        mailboxes.store_events().reset();
        while let Some(event) = store.try_recv() {
            match event.shard() {
                Some(shard) => mailboxes.shard(shard).post(Input::Event(Event::Store(event))),
                None => mailboxes.broadcast(|| Input::Event(Event::Store(event.clone()))),
            }
        }
        while let Some((id, finding)) = store.try_recv_scrub_result() {
            mailboxes.coordinator().post(Notice::ScrubResult(id, finding));
        }
    }
}

impl AsFd for Dispatcher {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.common.mount.as_fd()
    }
}
