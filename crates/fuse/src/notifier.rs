//! What the core itself tells the kernel, and how it is got out if that should wait for the core.
//!
//! Raising a size takes the lock of a page. The core does it only for inodes that nobody may read,
//! since a trip to the [warden](crate::warden) would cost what they save. But `posix_fadvise` reads
//! ahead on any descriptor, and keeps the pages locked until its request is answered. So such a
//! request is refused on sight, and if the core is waiting for it, a *lookout* reads on in its place.
//!
//! Invariants:
//! - The core gets every other request, in the kernel's order.
//! - Nobody can hold the core up like this for more than two rounds in a [`REST`].

use std::collections::VecDeque;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use emberfs_types::{Errno, FileId};
use rustix::event::{EventfdFlags, eventfd};
use tracing::warn;
use zerocopy::IntoBytes;

use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::device::{Device, DeviceError};

/// How often the lookout sees whether the core is still raising the same size.
const ROUND: Duration = Duration::from_millis(50);
/// How often it then looks for requests.
const GLANCE: Duration = Duration::from_micros(200);
/// For this long after the core had to be got out, it raises no size.
const REST: Duration = Duration::from_mins(1);

/// The mount's requests, without those that the core could come to wait for.
#[derive(Debug)]
pub struct Intake {
    device: Device,
    /// Readable while there is a backlog.
    bell: OwnedFd,
    /// Held over every read of the device, and never while a size is raised.
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// Whose size the core is raising, and since when.
    raising: Option<(FileId, Instant)>,
    rescued: Option<Instant>,
    /// What the lookout has read: no more than was ahead of the request that it was looking for.
    backlog: VecDeque<Vec<u8>>,
}

impl State {
    fn is_resting(&self) -> bool {
        self.rescued.is_some_and(|at| at.elapsed() < REST)
    }
}

impl Intake {
    pub fn new(device: Device) -> io::Result<Self> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { device, bell, state: Mutex::default() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the daemon")
    }

    /// As [`Device::read`]. After `None` there may be more.
    pub fn read<'a>(
        &self,
        buffer: &'a mut [u8],
    ) -> Result<Option<(abi::InHeader, Arguments<'a>)>, DeviceError> {
        let mut state = self.state();
        let Some(request) = state.backlog.pop_front() else {
            let request = self.device.read(buffer)?;
            return Ok(
                request.filter(|(header, args)| !self.refuses(header, Arguments(args.0), None))
            );
        };
        if state.backlog.is_empty() {
            _ = rustix::io::read(&self.bell, &mut [0; 8]);
        }
        buffer[..request.len()].copy_from_slice(&request);
        let mut args = Arguments(&buffer[..request.len()]);
        Ok(Some((args.take().expect("it was read with its header"), args)))
    }

    /// Answers a request, if it reads an inode through a descriptor that cannot be read, or
    /// one whose size is being `raised`. Nobody has been given that one to read yet.
    fn refuses(&self, header: &abi::InHeader, mut args: Arguments, raised: Option<FileId>) -> bool {
        let file = FileId::from_number(header.node);
        let only_writes = |io: abi::IoIn| io.flags & libc::O_ACCMODE == libc::O_WRONLY;
        let is_blind = header.opcode == opcode::READ
            && (raised == Some(file) || args.take().is_ok_and(only_writes));
        if is_blind {
            self.device.reply(header.unique, Err(Errno(libc::EBADF)));
        }
        is_blind
    }

    /// Reads a request for the core, if that is stuck. Returns how long to wait before the next.
    fn stand_in(&self, buffer: &mut [u8]) -> Duration {
        let mut state = self.state();
        let Some((raised, _)) = state.raising.filter(|(_, since)| since.elapsed() >= ROUND) else {
            return ROUND;
        };
        let Ok(Some((header, args))) = self.device.read(buffer) else { return GLANCE };
        if self.refuses(&header, Arguments(args.0), Some(raised)) {
            warn!(pid = header.pid, "a process held the node up, so opens are slower for a minute");
            state.rescued = Some(Instant::now());
            return GLANCE;
        }
        state.backlog.push_back([header.as_bytes(), args.0].concat());
        _ = rustix::io::write(&self.bell, &1_u64.to_ne_bytes());
        Duration::ZERO
    }
}

/// Readable while there are requests that the device no longer shows.
impl AsFd for Intake {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }
}

fn keep_lookout(intake: &Weak<Intake>) {
    let mut buffer = Device::buffer();
    while let Some(pause) = intake.upgrade().map(|intake| intake.stand_in(&mut buffer)) {
        thread::sleep(pause);
    }
}

/// Tells the kernel things that it has not asked.
#[derive(Debug)]
pub struct Notifier(Arc<Intake>);

impl Notifier {
    pub(crate) fn start(intake: Arc<Intake>) -> io::Result<Self> {
        let watched = Arc::downgrade(&intake);
        thread::Builder::new().name("lookout".into()).spawn(move || keep_lookout(&watched))?;
        Ok(Self(intake))
    }

    /// Whether [`Self::raise_size`] does nothing for the time being.
    pub fn is_resting(&self) -> bool {
        self.0.state().is_resting()
    }

    /// Has the kernel believe that an inode is at least this long. Nobody may have a descriptor
    /// that can read it.
    pub fn raise_size(&self, inode: FileId, size: u64) {
        if !self.is_resting() {
            self.0.state().raising = Some((inode, Instant::now()));
            self.0.device.raise_size_in_place(inode.number(), size);
            self.0.state().raising = None;
        }
    }

    /// Has the kernel ask for a file's attributes from now on. False if it does not know the file.
    pub fn forget_attributes(&self, file: FileId) -> bool {
        self.0.device.forget_attributes(file.number())
    }
}
