//! What the node knows of one channel. Unlike the log, all of it can be trusted.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::os::fd::OwnedFd;

use emberfs_channel::{Binding, Outcome, Received, SLOTS};
use emberfs_types::{FileId, Handle, Inode, Instant, Kind, LockOwner, ProcessId};
use rustix::rand::{GetRandomFlags, getrandom};
use tracing::warn;

use crate::Counts;
use crate::blanks::Stock;
use crate::logs::Log;
use crate::shares::Tenant;
use crate::trail::Trail;
use crate::witness::Witness;

/// Tickets that have not been used are forgotten beyond this many.
const TICKETS_MAX: usize = 2 * SLOTS;

/// Names a channel in knocks, and its log in the runtime directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ChannelId(pub u32);

impl ChannelId {
    /// Where a daemon starts counting, so that its names are not its predecessor's.
    pub fn random() -> io::Result<Self> {
        let mut bytes = [0; 4];
        getrandom(&mut bytes, GetRandomFlags::empty())?;
        Ok(Self(u32::from_le_bytes(bytes)))
    }
}

/// An open file that the kernel has shown to be the process's.
#[derive(Clone, Copy, Debug)]
pub struct Bound {
    pub file: FileId,
    /// What the kernel takes it for: the file, or a blank.
    pub known_as: FileId,
    pub handle: Handle,
    /// A mask of `R_OK` and `W_OK`.
    pub access: u8,
    /// The kernel does not say when a directory is closed, so it is good for nothing but `fsync`.
    pub is_directory: bool,
    /// Whether it has been written through, after which the process may log writes to it.
    pub is_written: bool,
    /// Where the log ended when the process last closed a descriptor of it. It may have another,
    /// but must knock to show that. Only the writes that it had logged by then still count.
    pub closed_at: Option<u64>,
}

impl Bound {
    pub const fn new(file: FileId, known_as: FileId, handle: Handle, access: u8) -> Self {
        Self {
            file,
            known_as,
            handle,
            access,
            is_directory: false,
            is_written: false,
            closed_at: None,
        }
    }
}

/// The result of a walk, kept for the `open` that is to follow it through the kernel.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub binding: Binding,
    pub file: FileId,
    pub inode: Inode,
    pub created: bool,
    /// Who made the walk. Nobody else gets the benefit of it.
    pub user: (u32, u32),
    /// The kernel has looked its name up, and will open the file next.
    pub shown: bool,
}

pub struct Channel {
    pub process: ProcessId,
    /// `None` if an earlier daemon left it.
    pub tenant: Option<Tenant>,
    pub log: Log,
    /// `None` once the process has closed it.
    pub socket: Option<OwnedFd>,
    pub exited: bool,
    /// When a record was last taken.
    pub used: Instant,
    dozing: bool,

    /// The process chooses the keys, hence the standard hasher.
    pub bound: HashMap<Binding, Bound>,
    pub tickets: VecDeque<Ticket>,
    pub stock: Stock,
    /// What has come so far of a write that is too long for one record.
    pub staged: Vec<u8>,
    /// Bindings made from a ticket, and not used since.
    pub fresh: VecDeque<Binding>,
    /// The kernel's token for the process as an owner of `fcntl` locks.
    pub lock_owner: Option<LockOwner>,
    /// Without one, no call on a path is taken.
    pub witness: Option<Witness>,
    /// A call on a path has it for as long as it runs.
    pub trail: Trail,
    /// The requests that the kernel has sent on the process's behalf.
    pub kernel_requests: u64,
}

impl Channel {
    pub fn new(process: ProcessId, log: Log, socket: Option<OwnedFd>, now: Instant) -> Self {
        Self {
            process,
            tenant: None,
            log,
            socket,
            exited: false,
            used: now,
            dozing: false,
            bound: HashMap::new(),
            tickets: VecDeque::new(),
            stock: Stock::default(),
            staged: Vec::new(),
            fresh: VecDeque::new(),
            lock_owner: None,
            witness: None,
            trail: Trail::default(),
            kernel_requests: 0,
        }
    }

    pub fn take(&mut self, now: Instant) -> Option<Received> {
        let corrupt = |error: &_| warn!(pid = self.process.pid, "{error}");
        let record = self.log.receiver.take(now).inspect_err(corrupt).ok()??;
        self.used = now;
        Some(record)
    }

    /// Tries to stop being polled.
    pub fn doze(&mut self) -> bool {
        self.staged = Vec::new();
        let receiver = &self.log.receiver;
        self.dozing = self.socket.is_some() && !receiver.is_closing() && receiver.doze();
        self.dozing
    }

    /// Returns whether it was dozing.
    pub fn wake(&mut self, now: Instant) -> bool {
        if self.dozing {
            self.log.receiver.wake();
            self.used = now;
        }
        std::mem::take(&mut self.dozing)
    }

    /// Keeps a ticket for the kernel's `open`.
    pub fn issue(&mut self, ticket: Ticket) -> Outcome {
        if self.tickets.len() == TICKETS_MAX {
            self.tickets.pop_front();
        }
        self.tickets.push_back(ticket);
        let Ticket { file, created, inode, .. } = ticket;
        match inode.kind {
            Kind::Directory => Outcome::Directory(file),
            _ => Outcome::Ticket { file, created },
        }
    }

    pub fn bindings(&self) -> impl Iterator<Item = (Binding, Handle)> {
        self.bound.iter().map(|(&binding, bound)| (binding, bound.handle))
    }

    pub fn counts(&self) -> Counts {
        let (served, passed) = self.log.receiver.counts();
        Counts { served, passed, kernel_requests: self.kernel_requests }
    }
}
