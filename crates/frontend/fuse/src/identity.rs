//! Finds out exactly which open file another process's descriptor stands for.
//!
//! The kernel names an open file only in a request that is made through it. So a *prober* borrows the
//! descriptor with `pidfd_getfd`, and tests a reserved range for locks. The session answers with the
//! request's own handle, or with its lock owner. The prober is a process of its own, because a daemon
//! that died with such a descriptor would wait for itself to close it.

use std::io::{self, BufRead, BufReader};
use std::os::fd::{AsFd, OwnedFd};
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use emberfs_types::{FileId, Handle, Lock};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, geteuid, pidfd_getfd, pidfd_open};

use crate::{abi, sys};

/// Set in a prober, which must call [`run_prober`].
pub const PROBER_VARIABLE: &str = "EMBERFS_PROBER";

/// The bytes whose test gives the handle, and the owner.
const HANDLE: u64 = 0x7e3b_e4f6 << 32;
const OWNER: u64 = HANDLE + 1;

const DESCRIPTORS_MAX: usize = 1024;
const TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// The probers that have been killed and have not ended. A user can have one borrow a file of that user's
/// own FUSE mount, whose close then hangs.
static LINGERING: AtomicUsize = AtomicUsize::new(0);
const LINGERING_MAX: usize = 256;

/// What the mount calls an open file.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    /// Its handle.
    pub handle: Handle,
    /// The owner of its open-file-description locks, less the top bit.
    owner: u64,
}

impl Identity {
    /// Whether the open file has the lock that was taken through `handle`. An `fcntl` lock with any
    /// other `owner` than the open file is a process's own.
    pub fn has_lock(self, handle: Handle, owner: Option<u64>) -> bool {
        self.handle == handle && owner.is_none_or(|owner| owner & Lock::END == self.owner)
    }
}

/// The answer to a test for locks, if it is a prober's.
pub(crate) fn answer(uid: u32, request: &abi::LockIn) -> Option<abi::FileLock> {
    let value = match (request.lock.start, request.lock.end) {
        (HANDLE, HANDLE) => request.fh,
        (OWNER, OWNER) => request.owner & Lock::END,
        _ => return None,
    };
    let lock = abi::FileLock { start: value, end: value, kind: libc::F_WRLCK, pid: 0 };
    (uid == geteuid().as_raw()).then_some(lock)
}

/// The same for a directory, whose locks the kernel keeps to itself. The prober asks with an `ioctl`.
pub(crate) fn answer_ioctl(uid: u32, request: &abi::IoctlIn) -> Option<abi::IoctlOut> {
    let is_probers = request.command == sys::GET_HANDLE as u32 && uid == geteuid().as_raw();
    is_probers.then_some(abi::IoctlOut {
        result: 0,
        flags: 0,
        in_vectors: 0,
        out_vectors: 0,
        data: request.fh,
    })
}

/// Has `prober` identify some descriptors of a thread, on the mount with this device. Those that have
/// been closed meanwhile are left out.
pub(crate) fn probe(
    mut prober: Command,
    (thread, device): (u32, u64),
    descriptors: &[(u32, FileId)],
) -> Option<Vec<Identity>> {
    (descriptors.len() <= DESCRIPTORS_MAX && LINGERING.load(Relaxed) < LINGERING_MAX)
        .then_some(())?;
    let pairs = descriptors.iter().map(|&(fd, file)| [fd.into(), file.number()]);
    let order: Vec<_> = [[thread.into(), device]].into_iter().chain(pairs).collect();
    prober.env(PROBER_VARIABLE, format(&order));
    let mut child =
        prober.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().ok()?;
    let (output, mut line) = (child.stdout.take()?, String::new());
    if poll(&mut [PollFd::new(&output, PollFlags::IN)], Some(&TIMEOUT)) == Ok(1) {
        _ = BufReader::new(output).read_line(&mut line);
    }
    // Its closes may wait for the very calls that wait for its answer.
    _ = child.kill();
    LINGERING.fetch_add(1, Relaxed);
    _ = thread::Builder::new().spawn(move || {
        _ = child.wait();
        LINGERING.fetch_sub(1, Relaxed);
    });
    let found = parse(line.strip_suffix('\n')?)?.into_iter();
    Some(found.map(|[handle, owner]| Identity { handle: Handle(handle), owner }).collect())
}

/// The main function of a prober. `order` is the value of [`PROBER_VARIABLE`].
pub fn run_prober(order: &str) -> io::Result<()> {
    let order = parse(order).unwrap_or_default();
    let (&[thread, device], descriptors) =
        order.split_first().ok_or(io::ErrorKind::InvalidInput)?;
    let thread = Pid::from_raw(thread as i32).ok_or(io::ErrorKind::InvalidInput)?;
    let any_thread = PidfdFlags::from_bits_retain(libc::O_EXCL.cast_unsigned());
    let pidfd =
        pidfd_open(thread, PidfdFlags::empty()).or_else(|_| pidfd_open(thread, any_thread))?;
    let (mut found, mut borrowed) = (Vec::new(), Vec::<OwnedFd>::new());
    for &[fd, inode] in descriptors {
        match pidfd_getfd(&pidfd, fd as i32, PidfdGetfdFlags::empty()) {
            Err(rustix::io::Errno::BADF) => continue,
            file => borrowed.push(file?),
        }
        let file = borrowed.last().expect("it was just added").as_fd();
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let stat = statx(file, "", flags, StatxFlags::INO)?;
        if (rustix::fs::makedev(stat.stx_dev_major, stat.stx_dev_minor), stat.stx_ino)
            == (device, inode)
        {
            found.push(if u32::from(stat.stx_mode) & libc::S_IFMT == libc::S_IFDIR {
                [sys::handle_of(file)?, 0]
            } else {
                [sys::conflict_at(file, HANDLE)?, sys::conflict_at(file, OWNER)?]
            });
        }
    }
    println!("{}", format(&found));
    Ok(())
}

fn format(pairs: &[[u64; 2]]) -> String {
    pairs.iter().map(|[first, second]| format!("{first}:{second}")).collect::<Vec<_>>().join(" ")
}

fn parse(text: &str) -> Option<Vec<[u64; 2]>> {
    let pair = |word: &str| {
        let (first, second) = word.split_once(':')?;
        Some([first.parse().ok()?, second.parse().ok()?])
    };
    text.split_whitespace().map(pair).collect()
}
