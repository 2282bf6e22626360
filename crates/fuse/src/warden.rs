//! The warden: a process beside the supervisor that makes the kernel forget, on a daemon's orders.
//!
//! Whatever touches a page waits for any read of it, and so for the daemon. A daemon that did this itself
//! could be killed in that wait, and would then never finish dying. And one that is frozen or dead
//! gives no orders at all, so the warden keeps its own list of the files that have pages, and drops
//! them when the daemon falls silent (R10).
//!
//! A thread in that wait keeps the mount alive, and only an answer to the read frees it. So when the
//! supervisor is gone the warden fails every request itself, until the last of its threads is out.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use emberfs_types::{FileId, LEASE_TERM};
use rustix::io::ioctl_fionread;
use rustix::net::sockopt::socket_peercred;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::{FailStop, Outage, intent, sys};

/// Where the warden listens, in a node's runtime directory.
pub const SOCKET: &str = "warden.sock";

/// A daemon that has given no order for this long is frozen.
pub const PATIENCE: Duration = Duration::from_millis(LEASE_TERM.as_millis() as u64 / 4);

/// Between dropping pages and raising the size. A thread that has just taken hold of the last page
/// reads the size next, and would take that page's padding for data if it were already raised.
const SETTLING: Duration = Duration::from_millis(1);

/// How long the next order is polled for, where that is asked. A hot file brings one with each
/// commit, and waking a thread for it takes three times as long as carrying it out.
const POLLING: Duration = Duration::from_millis(2);

/// How often requests are failed once the supervisor is gone.
const WINDING_UP: Duration = Duration::from_millis(1);

/// The most orders that are carried out at once. Each may wait for a volume that is down.
const THREADS_MAX: usize = 256;

/// In the top directory, and for the warden alone, this and a file's number lead to that file.
const LOOK: &str = ".emberfs-look-";

/// Orders and reports are padded to this length.
pub const FRAME: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Only shows that the daemon runs.
    Stand,
    /// The kernel is about to be given pages of the file.
    Guard(FileId),
    /// The file is closed. The kernel will drop its pages when it next opens it.
    Dismiss(FileId),
    /// Drops all of the file's pages.
    Purge(FileId),
    /// Has the kernel ask for the file's size if `look`, since nothing else makes it take a smaller
    /// one. Then drops the pages that hold `start..end`, raises the size, and reports. If
    /// `poll`, another is likely to follow, and a core can be spared to wait for it.
    Refresh { file: FileId, size: u64, look: bool, start: u64, end: u64, poll: bool },
    /// Waits until the thread sleeps, and reports whether its write is an append.
    Inspect { tid: u32, call: u64 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Report {
    Refreshed(FileId),
    Inspected { call: u64, appends: bool },
}

pub fn frame(message: &impl Serialize) -> [u8; FRAME] {
    let mut frame = [0; FRAME];
    postcard::to_slice(message, &mut frame).expect("every message fits");
    frame
}

/// The file that the warden means by a name.
pub fn looked_for(name: &[u8]) -> Option<FileId> {
    let number = str::from_utf8(name.strip_prefix(LOOK.as_bytes())?).ok()?.parse().ok()?;
    Some(FileId::from_number(number))
}

/// The supervisor's hold on a warden, which ends when this does. As a descriptor, it is readable if
/// the warden has died.
#[derive(Debug)]
pub struct Tether {
    warden: Child,
    line: UnixStream,
}

impl Tether {
    /// Starts a program that will call [`be_warden`], and waits until a daemon can call it.
    pub fn start(mut program: Command, device: BorrowedFd) -> io::Result<Self> {
        // With a device of its own, it does not keep alive what a dead daemon has read.
        let own = Device::open()?;
        sys::attach(own.as_fd(), device)?;
        let (line, theirs) = UnixStream::pair()?;
        // What stops or kills the supervisor's process group must leave it to drop the pages.
        let warden = program.stdin(OwnedFd::from(theirs)).stdout(own).process_group(0).spawn()?;
        drop(program);
        let tether = Self { warden, line };
        (&tether.line).read_exact(&mut [0]).map(|()| tether)
    }
}

impl AsFd for Tether {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.line.as_fd()
    }
}

impl Drop for Tether {
    fn drop(&mut self) {
        _ = self.line.shutdown(Shutdown::Write);
        rouse(self.warden.id());
        _ = self.warden.wait();
    }
}

/// Has a warden go on, if it has been stopped. Nobody else can do its work, and other machines wait.
pub fn rouse(warden: u32) {
    _ = Pid::from_raw(warden.cast_signed()).map(|pid| kill_process(pid, Signal::CONT));
}

/// Serves one daemon after another on the mount at `mount`, for as long as the [`Tether`] lasts.
pub fn be_warden(mount: &Path, runtime_dir: &Path) -> io::Result<()> {
    let path = runtime_dir.join(SOCKET);
    _ = fs::remove_file(&path);
    let listener = UnixListener::bind(&path)?;
    fs::set_permissions(&path, PermissionsExt::from_mode(0o600))?;
    let device = Device::new(io::stdout().as_fd().try_clone_to_owned()?)?;
    let (mount, duty) = (mount.to_owned(), Arc::new(()));
    let (on_duty, duties) = (Arc::downgrade(&duty), Arc::downgrade(&duty));
    let serve = move || {
        for daemon in listener.incoming().flatten() {
            if socket_peercred(&daemon).is_ok_and(|peer| peer.uid == geteuid()) {
                let (device, mount, duty) = (device.clone(), mount.clone(), duties.upgrade());
                let (desk, threads, idle) = Default::default();
                Arc::new(Warden { device, mount, daemon, desk, threads, idle, _duty: duty }).hire();
            }
        }
    };
    thread::Builder::new().name("warden".into()).spawn(serve)?;
    let mut supervisor = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    _ = supervisor.write_all(&[0]).and_then(|()| supervisor.read_to_end(&mut Vec::new()));

    drop(duty);
    // Either fails only if the mount has ended, which frees every thread.
    if let Ok(mut outage) = Outage::begin(io::stdout().as_fd(), FailStop::default()) {
        while on_duty.strong_count() > 0 && outage.refuse().is_ok() {
            thread::sleep(WINDING_UP);
        }
    }
    Ok(())
}

/// The threads that serve one daemon. Whichever holds the desk takes the next order, and then
/// carries it out itself, since a hand-off would cost more than most orders do.
struct Warden {
    device: Device,
    mount: PathBuf,
    daemon: UnixStream,
    desk: Mutex<Desk>,
    threads: AtomicUsize,
    /// How many of them hold the desk or wait for it.
    idle: AtomicUsize,
    /// Keeps the process from ending.
    _duty: Option<Arc<()>>,
}

#[derive(Default)]
struct Desk {
    guarded: BTreeSet<FileId>,
    /// Those of them that are yet to be purged, because the daemon has fallen silent.
    unguarded: Vec<FileId>,
    polls_until: Option<Instant>,
    is_silent: bool,
    is_dead: bool,
}

impl Warden {
    fn hire(self: Arc<Self>) {
        if self.threads.load(SeqCst) < THREADS_MAX {
            self.threads.fetch_add(1, SeqCst);
            if let Err(error) = thread::Builder::new().name("warden".into()).spawn(|| self.work()) {
                tracing::error!(%error, "cannot start a thread to drop pages");
            }
        }
    }

    fn work(self: Arc<Self>) {
        loop {
            self.idle.fetch_add(1, SeqCst);
            let Some(order) = self.take_order() else { return };
            if self.idle.fetch_sub(1, SeqCst) == 1 {
                self.clone().hire();
            }
            if let Some(report) = self.carry_out(order) {
                // If the daemon is gone, its successor starts afresh.
                _ = (&self.daemon).write_all(&frame(&report));
            }
        }
    }

    /// The next order that may have to wait for the kernel, unless all is over.
    fn take_order(&self) -> Option<Order> {
        let mut desk = self.desk.lock().expect("nothing panics at the desk");
        loop {
            if let Some(file) = desk.unguarded.pop() {
                return Some(Order::Purge(file));
            } else if desk.is_dead {
                return None;
            }
            while desk.polls_until.is_some_and(|until| Instant::now() < until)
                && ioctl_fionread(&self.daemon) == Ok(0)
            {
                thread::yield_now();
            }
            let order = next_order(&self.daemon, (!desk.is_silent).then_some(PATIENCE));
            desk.is_silent = order.is_err();
            match order {
                Ok(Order::Stand) => {}
                Ok(Order::Guard(file)) => drop(desk.guarded.insert(file)),
                Ok(Order::Dismiss(file)) => drop(desk.guarded.remove(&file)),
                Ok(order @ Order::Refresh { poll: true, .. }) => {
                    desk.polls_until = Some(Instant::now() + POLLING);
                    return Some(order);
                }
                Ok(order) => return Some(order),
                Err(error) => {
                    desk.unguarded = desk.guarded.iter().copied().collect();
                    desk.is_dead = error.kind() != ErrorKind::WouldBlock;
                }
            }
        }
    }

    fn carry_out(&self, order: Order) -> Option<Report> {
        match order {
            Order::Stand | Order::Guard(_) | Order::Dismiss(_) => None,
            Order::Purge(file) => {
                self.device.drop_pages(file.number(), 0..u64::MAX);
                None
            }
            Order::Refresh { file, size, look, start, end, .. } => {
                if look {
                    // It fails only if the file or its volume is gone.
                    _ = rustix::fs::lstat(self.mount.join(format!("{LOOK}{}", file.number())));
                }
                if start < end {
                    self.device.drop_pages(file.number(), start..end);
                }
                if start < end && size <= end {
                    thread::sleep(SETTLING);
                }
                self.device.raise_size(file.number(), size);
                Some(Report::Refreshed(file))
            }
            Order::Inspect { tid, call } => {
                Some(Report::Inspected { call, appends: intent::await_appends(tid) })
            }
        }
    }
}

fn next_order(mut daemon: &UnixStream, patience: Option<Duration>) -> io::Result<Order> {
    let mut frame = [0; FRAME];
    daemon.set_read_timeout(patience)?;
    daemon.read_exact(&mut frame[..1])?;
    daemon.set_read_timeout(None)?;
    daemon.read_exact(&mut frame[1..])?;
    postcard::from_bytes(&frame).map_err(io::Error::other)
}
