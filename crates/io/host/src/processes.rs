//! Identifies the process that made a call, and detects when it exits.
//!
//! The kernel identifies the calling *thread*, by an id that it reuses. So we hold a pidfd for each
//! process that has made a call. A pidfd can never refer to another process, and we trust a cached
//! thread id only while its process's pidfd shows it alive.
//!
//! [`ProcessId::started`] is the pidfd's inode number, not the start time in `/proc/PID/stat`. That
//! file is guarded by a lock that some kernels hold while `execve` closes files, and closing a file
//! waits for this daemon.

use std::io;
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use emberfs_types::descent::{Observed, Unknown};
use emberfs_types::{Errno, ProcessId};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::process::{Pid, PidfdFlags, Resource, Rlimit, getrlimit, pidfd_open, setrlimit};

use crate::{ProcStatus, sys};

/// Beyond this many live processes, or as many as there are descriptors for, new ones get `ENFILE`.
const PROCESSES_MAX: usize = 1 << 16;
/// Once the table is half full, new processes are charged to their real users. Each user may have this
/// many of those for each place that is still free. Often one user owns all the mail.
const HELD_PER_FREE: usize = 7;
/// The store and the rest of the daemon keep a quarter of the descriptors. If that is less than this,
/// they keep up to half.
const RESERVE_MIN: usize = 4096;
/// Beyond this many threads, all are forgotten and looked up again.
const THREADS_MAX: usize = 1 << 14;

/// The key of every process that awaits its report. No process has this pid.
const ENDED: u64 = 0;

const NO_WAIT: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

/// The live processes that have used the file system. As a descriptor, it is readable when one of
/// them has ended.
#[derive(Debug)]
pub struct Processes {
    exits: OwnedFd,
    by_pid: FxHashMap<u32, Watched>,
    capacity: usize,
    charges: FxHashMap<u32, usize>,
    /// The last known process of threads other than main threads.
    pid_of_thread: FxHashMap<u32, u32>,
    /// Processes that a lookup found dead, and that have not been reported yet.
    /// Their pidfds stay in the set, under [`ENDED`], so that it stays readable.
    ended: Vec<Watched>,
}

#[derive(Debug)]
struct Watched {
    id: ProcessId,
    pidfd: Arc<OwnedFd>,
    charged_to: Option<u32>,
}

impl Processes {
    /// Stands for the kernel itself, and for every process outside the daemon's pid namespace. It
    /// never ends, and may only close files.
    pub const UNKNOWN: ProcessId = ProcessId { pid: 0, started: 0 };

    /// An empty table. Raises the limit on open files as far as it may, since each entry is one.
    pub fn new() -> io::Result<Self> {
        let files = raise_descriptor_limit()?;
        let reserve = (files / 4).max(RESERVE_MIN).min(files / 2);
        Ok(Self {
            exits: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            by_pid: FxHashMap::default(),
            capacity: PROCESSES_MAX.min(files - reserve),
            charges: FxHashMap::default(),
            pid_of_thread: FxHashMap::default(),
            ended: Vec::new(),
        })
    }

    /// The process of a thread, which is watched from now on. A pid names its main thread. For 0,
    /// and for a thread that is already gone, it is [`Self::UNKNOWN`].
    pub fn identify(&mut self, tid: u32) -> Result<ProcessId, Errno> {
        if tid == 0 {
            return Ok(Self::UNKNOWN);
        }
        let pid = self.pid_of_thread.get(&tid).copied().filter(|&pid| sys::is_thread_of(tid, pid));
        if let Some(id) = self.by_main_thread(pid.unwrap_or(tid))? {
            return Ok(id);
        }
        let Some(ProcStatus { tgid: pid, .. }) = status(tid)? else { return Ok(Self::UNKNOWN) };
        if self.pid_of_thread.len() == THREADS_MAX {
            self.pid_of_thread.clear();
        }
        self.pid_of_thread.insert(tid, pid);
        Ok(self.by_main_thread(pid)?.unwrap_or(Self::UNKNOWN))
    }

    /// Watches a process that an earlier daemon knew. False if it has ended.
    pub fn watch(&mut self, process: ProcessId) -> bool {
        // If the table is full, assume that the process is alive.
        process == Self::UNKNOWN
            || self.by_main_thread(process.pid).map_or(true, |found| found == Some(process))
    }

    /// The pidfd of a process that is being watched.
    pub fn pidfd(&self, process: ProcessId) -> Option<Arc<OwnedFd>> {
        self.by_pid.get(&process.pid).filter(|it| it.id == process).map(|it| it.pidfd.clone())
    }

    /// Processes that have ended, each reported once. Never waits. If many have, the descriptor
    /// stays readable for the rest.
    pub fn exited(&mut self) -> Vec<ProcessId> {
        let mut events = [MaybeUninit::uninit(); 64];
        if let Ok((events, _)) = epoll::wait(&self.exits, &mut events, Some(&NO_WAIT)) {
            for event in events.iter().filter(|event| event.data.u64() != ENDED) {
                self.forget(event.data.u64() as u32);
            }
        }
        let report = |watched: Watched| {
            // Closing would not be enough while a child that is about to `exec` shares the descriptor.
            epoll::delete(&self.exits, &watched.pidfd).expect("a watched process is in the set");
            watched.id
        };
        mem::take(&mut self.ended).into_iter().map(report).collect()
    }

    /// The live process whose main thread is `pid`, if there is one.
    fn by_main_thread(&mut self, pid: u32) -> Result<Option<ProcessId>, Errno> {
        match self.by_pid.get(&pid) {
            Some(watched) if is_alive(&watched.pidfd) => return Ok(Some(watched.id)),
            Some(_) => self.forget(pid),
            None => {}
        }
        let Some(raw) = crate::pid(pid) else { return Ok(None) };
        let pidfd = match pidfd_open(raw, PidfdFlags::empty()) {
            Ok(pidfd) if is_alive(&pidfd) => pidfd,
            Err(error) if is_shortage(error.raw_os_error()) => return Err(Errno::ENFILE),
            _ => return Ok(None),
        };
        let (free, mut charged_to) = (self.capacity - self.by_pid.len(), None);
        if free <= self.capacity / 2 {
            let Some(ProcStatus { ids: [user, ..], .. }) = status(pid)? else { return Ok(None) };
            if self.charges.get(&user).copied().unwrap_or(0) >= HELD_PER_FREE * free {
                return Err(Errno::ENFILE);
            }
            charged_to = Some(user);
        }
        let started = rustix::fs::fstat(&pidfd).map_err(|_| Errno::ENFILE)?.st_ino;
        let key = epoll::EventData::new_u64(pid.into());
        epoll::add(&self.exits, &pidfd, key, epoll::EventFlags::IN).map_err(|_| Errno::ENFILE)?;
        let id = ProcessId { pid, started };
        self.by_pid.insert(pid, Watched { id, pidfd: pidfd.into(), charged_to });
        if let Some(user) = charged_to {
            *self.charges.entry(user).or_default() += 1;
        }
        Ok(Some(id))
    }

    fn forget(&mut self, pid: u32) {
        let watched = self.by_pid.remove(&pid).expect("only watched processes are forgotten");
        if let Some(user) = watched.charged_to
            && let Some(held @ 2..) = self.charges.remove(&user)
        {
            self.charges.insert(user, held - 1);
        }
        let key = epoll::EventData::new_u64(ENDED);
        epoll::modify(&self.exits, &watched.pidfd, key, epoll::EventFlags::IN)
            .expect("a watched process is in the set");
        self.ended.push(watched);
    }
}

impl AsFd for Processes {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.exits.as_fd()
    }
}

/// A process or thread id in the form that system calls take, if it can be one.
pub fn pid(id: u32) -> Option<Pid> {
    Pid::from_raw(id.try_into().ok()?)
}

/// Raises this process's limit on open files as far as it may, and returns the limit.
pub fn raise_descriptor_limit() -> io::Result<usize> {
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files })?;
    Ok(files.map_or(usize::MAX, |files| files as usize))
}

/// Makes room for thousands of descriptors in the kernel's table. Do this before starting any thread. After
/// that, each doubling of the table waits for an RCU grace period, and so does whoever else needs the room.
pub fn grow_descriptor_table() -> io::Result<()> {
    const DESCRIPTORS: usize = 1 << 15;
    let last = raise_descriptor_limit()?.min(DESCRIPTORS) - 1;
    Ok(rustix::io::fcntl_dupfd_cloexec(io::stdin(), (last as u32).cast_signed()).map(drop)?)
}

/// Whether the process behind a pidfd has yet to exit.
pub fn is_alive(pidfd: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(pidfd, PollFlags::IN)], Some(&NO_WAIT)) != Ok(1)
}

const fn is_shortage(errno: i32) -> bool {
    matches!(errno, libc::EMFILE | libc::ENFILE | libc::ENOMEM)
}

/// Tells a look at a process that is worth repeating from one that has found no such process.
pub fn observe<T>(result: io::Result<T>) -> Observed<T> {
    match result {
        Err(error) if error.raw_os_error().is_some_and(is_shortage) => Err(Unknown),
        result => Ok(result.ok()),
    }
}

/// `None` if the thread is gone.
fn status(tid: u32) -> Result<Option<ProcStatus>, Errno> {
    observe(ProcStatus::read(tid)).map_err(|Unknown| Errno::ENFILE)
}

#[test]
fn one_user_cannot_fill_the_table() {
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    let mut table = Processes { capacity: 32, ..Processes::new().unwrap() };
    let start = |uid| Command::new("cat").stdin(Stdio::piped()).uid(uid).spawn().unwrap();
    for _ in 0..2 {
        let (greedy, other) = ([1001; 32].map(start), start(1002));
        assert_eq!(greedy.iter().filter(|it| table.identify(it.id()).is_ok()).count(), 30);
        assert!(table.identify(other.id()).is_ok());
        for mut child in greedy.into_iter().chain([other]) {
            child.wait().unwrap();
        }
        assert_eq!(table.exited().len(), 31);
    }
}
