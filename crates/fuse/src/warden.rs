//! The warden: a process beside the supervisor that makes the kernel forget, on a daemon's orders.
//!
//! Whatever touches a page waits for any read of it, and so for the daemon. A daemon that did this itself
//! could be killed in that wait, and would then never finish dying. And one that is frozen or dead
//! gives no orders at all, so the warden keeps its own [list](crate::guards) of files, and blinds them
//! unless it is told in time that they are still watched.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, thread};

use emberfs_types::{EioCause, FileId, Instant, VolumeId};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::ioctl_fionread;
use rustix::net::sockopt::socket_peercred;
use rustix::process::{PidfdFlags, PidfdGetfdFlags, geteuid, pidfd_getfd, pidfd_open};
use serde::{Deserialize, Serialize};

use crate::blinding::{self, BLIND};
use crate::device::Device;
use crate::guards::{Guards, now};
use crate::intent::{self, Intent};

/// Where the warden listens, in a node's runtime directory.
pub const SOCKET: &str = "warden.sock";

/// Between dropping pages and raising the size. A thread that has just taken hold of the last page
/// reads the size next, and would take that page's padding for data if it were already raised.
const SETTLING: Duration = Duration::from_millis(1);

/// How long the next order is polled for, where that is asked. A hot file brings one with each
/// commit, and waking a thread for it takes three times as long as carrying it out.
const POLLING: Duration = Duration::from_millis(2);

/// The most orders that are carried out at once. Each may wait for a volume that is down.
const THREADS_MAX: usize = 256;

/// How many files one thread blinds. Each that has a page being read holds up the rest a little.
const SWEEP_MAX: usize = 64;

/// More than a daemon has replies in hand.
const REPLIES_MAX: usize = 4096;

/// Orders and reports are padded to this length.
pub const FRAME: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Sets a volume's deadline.
    Stand(VolumeId, Instant),
    /// The file is open for reading, and the kernel may be about to be given pages of it.
    Guard { file: FileId, has_pages: bool },
    /// The file is closed. The kernel will drop its pages when it next opens it.
    Dismiss(FileId),
    /// A request is about to get a reply that would mislead, were it to come after the deadline.
    Replying(InHand),
    /// Gives a file that may be blind its size back, and reports.
    Reveal(FileId),
    /// Has the kernel ask for the file's size if `look`, since nothing else makes it take a smaller
    /// one. Then drops the pages that hold `start..end`, raises the size, and reports. If
    /// `poll`, another is likely to follow, and a core can be spared to wait for it.
    Refresh { file: FileId, size: u64, look: bool, start: u64, end: u64, poll: bool },
    /// A `Refresh` of all of a file that must not overtake the reply to a truncation.
    RefreshTruncated { file: FileId, size: u64, has_pages: bool },
    /// Waits until the thread sleeps, and reports what it means by its request.
    Inspect { tid: u32, call: u64 },
}

/// A request, and the descriptor of the daemon's through which alone it can be answered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InHand {
    pub file: FileId,
    pub unique: u64,
    pub device: RawFd,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Report {
    /// A new daemon is first given each of [`Guards::files`], and then `None`.
    Inherited(Option<(FileId, bool)>),
    /// With whether that succeeded.
    Revealed(FileId, bool),
    Refreshed(FileId),
    Inspected {
        call: u64,
        intent: Intent,
    },
}

pub fn frame(message: &impl Serialize) -> [u8; FRAME] {
    let mut frame = [0; FRAME];
    postcard::to_slice(message, &mut frame).expect("every message fits");
    frame
}

/// Whichever thread holds the desk takes the next order, and then carries it out itself, since a
/// hand-off would cost more than most orders do.
pub struct Warden {
    device: Device,
    mount: PathBuf,
    listener: UnixListener,
    desk: Mutex<Desk>,
    /// A volume that has no deadline here is blind, or is being blinded.
    guards: Mutex<Guards>,
    crew: Mutex<Crew>,
    has_daemon: AtomicBool,
}

/// One thread always stays at the desk, since the others may be waiting for an order to be read.
#[derive(Default)]
struct Crew {
    threads: usize,
    /// How many of them hold the desk or wait for it.
    idle: usize,
    /// What there was no thread for. A daemon has only a few orders out for each file and call.
    backlog: VecDeque<Job>,
}

#[derive(Default)]
struct Desk {
    daemon: Option<Arc<UnixStream>>,
    /// The files that are to be blinded once their pages are gone.
    paged: Vec<FileId>,
    replies: VecDeque<InHand>,
    polls_until: Instant,
}

impl Desk {
    /// Gets in before a daemon that froze with a reply in hand. The kernel ignores the rest.
    fn fail_replies(&mut self, volume: VolumeId) {
        let (due, others): (VecDeque<_>, _) =
            self.replies.drain(..).partition(|it| it.file.volume == volume);
        self.replies = others;
        // It is only borrowed, or it would keep alive what a dead daemon has read.
        let borrow = |(daemon, reply): (&Arc<UnixStream>, &InHand)| -> io::Result<_> {
            let daemon = pidfd_open(socket_peercred(daemon)?.pid, PidfdFlags::empty())?;
            Device::new(pidfd_getfd(daemon, reply.device, PidfdGetfdFlags::empty())?)
        };
        if let Some(Ok(device)) = self.daemon.as_ref().zip(due.front()).map(borrow) {
            for reply in due {
                device.reply(reply.unique, Err(EioCause::LeaseExpiring.report(reply.file, 0)));
            }
        }
    }
}

/// Something that may have to wait for the kernel.
enum Job {
    Blind(Vec<FileId>),
    Ordered(Order, Arc<UnixStream>),
}

impl Warden {
    /// Begins to serve one daemon after another.
    pub fn start(device: Device, mount: &Path, runtime_dir: &Path) -> io::Result<Arc<Self>> {
        let (mount, path) = (mount.to_owned(), runtime_dir.join(SOCKET));
        _ = fs::remove_file(&path);
        let listener = UnixListener::bind(&path)?;
        fs::set_permissions(&path, PermissionsExt::from_mode(0o600))?;
        let (desk, guards, crew, has_daemon) = Default::default();
        let this = Arc::new(Self { device, mount, listener, desk, guards, crew, has_daemon });
        this.hire(&mut this.crew())?;
        Ok(this)
    }

    /// What is left to do when the mount is about to end, since its descriptors outlive it.
    pub fn blind_for_good(self: &Arc<Self>) -> impl FnOnce() + use<> {
        let this = self.clone();
        move || {
            let files = std::mem::take(&mut *this.guards()).files;
            for (file, has_pages) in files {
                if has_pages {
                    this.device.drop_pages(file.number(), 0..u64::MAX);
                }
                this.device.raise_size(file.number(), BLIND);
            }
        }
    }

    /// Whether a thread is waiting for the kernel, or may yet be told to.
    pub fn is_busy(&self) -> bool {
        let crew = self.crew();
        self.has_daemon.load(SeqCst) || crew.idle < crew.threads || blinding::is_busy()
    }

    fn hire(self: &Arc<Self>, crew: &mut Crew) -> io::Result<()> {
        let this = self.clone();
        thread::Builder::new().name("warden".into()).spawn(|| this.work())?;
        crew.threads += 1;
        crew.idle += 1;
        Ok(())
    }

    fn work(self: Arc<Self>) {
        loop {
            let mut next = Some(self.leave_desk());
            while let Some(job) = next {
                match job {
                    Job::Blind(files) => self.purge_and_blind(&files),
                    Job::Ordered(order, daemon) => self.carry_out(order, &daemon),
                }
                let mut crew = self.crew();
                next = crew.backlog.pop_front();
                crew.idle += usize::from(next.is_none());
            }
        }
    }

    /// Serves at the desk until there is a job, and another thread to take over there.
    fn leave_desk(self: &Arc<Self>) -> Job {
        loop {
            let job = self.take_job();
            let mut crew = self.crew();
            if crew.idle == 1
                && crew.threads < THREADS_MAX
                && let Err(error) = self.hire(&mut crew)
            {
                tracing::error!(%error, "cannot start a thread to drop pages");
            }
            match job {
                _ if crew.idle > 1 || crew.threads == 1 => {
                    crew.idle -= 1;
                    return job;
                }
                Job::Blind(_) | Job::Ordered(Order::Reveal(_), _) => crew.backlog.push_front(job),
                Job::Ordered(..) => crew.backlog.push_back(job),
            }
        }
    }

    fn crew(&self) -> MutexGuard<'_, Crew> {
        self.crew.lock().expect("nothing panics over the crew")
    }

    fn guards(&self) -> MutexGuard<'_, Guards> {
        self.guards.lock().expect("nothing panics over the guards")
    }

    fn take_job(&self) -> Job {
        let desk = &mut *self.desk.lock().expect("nothing panics at the desk");
        loop {
            if !desk.paged.is_empty() {
                return Job::Blind(
                    desk.paged.split_off(desk.paged.len().saturating_sub(SWEEP_MAX)),
                );
            }
            let Some(daemon) = desk.daemon.clone() else {
                self.has_daemon.store(false, SeqCst);
                if self.wait(self.listener.as_fd(), desk) {
                    desk.daemon = self.greet().ok().map(Arc::new);
                }
                continue;
            };
            while now() < desk.polls_until && ioctl_fionread(&daemon) == Ok(0) {
                thread::yield_now();
            }
            if !self.wait(daemon.as_fd(), desk) {
                continue;
            }
            match next_order(&daemon) {
                Ok(Order::Stand(volume, deadline)) => {
                    self.guards().deadlines.insert(volume, deadline);
                }
                Ok(Order::Guard { file, has_pages }) => {
                    let mut guards = self.guards();
                    let has_pages = has_pages || guards.files.get(&file) == Some(&true);
                    guards.files.insert(file, has_pages);
                    if !guards.deadlines.contains_key(&file.volume) {
                        self.blind(file, has_pages, desk);
                    }
                }
                Ok(Order::Dismiss(file)) => drop(self.guards().files.remove(&file)),
                Ok(Order::Replying(reply)) => {
                    desk.replies.truncate(REPLIES_MAX - 1);
                    desk.replies.push_front(reply);
                }
                Ok(order) => {
                    if let Order::Refresh { poll: true, .. } = order {
                        desk.polls_until = now() + POLLING;
                    }
                    return Job::Ordered(order, daemon);
                }
                Err(_) => {
                    desk.daemon = None;
                    desk.replies.clear();
                }
            }
        }
    }

    /// Whether there is something to read before the next deadline. That is acted on only if there
    /// is not, so a daemon that has put one off in time knows that nothing was blinded.
    fn wait(&self, source: BorrowedFd, desk: &mut Desk) -> bool {
        let next = self.guards().deadlines.iter().map(|(&volume, &at)| (at, volume)).min();
        let left = next.and_then(|(deadline, _)| (deadline - now()).try_into().ok());
        let ready = poll(&mut [PollFd::new(&source, PollFlags::IN)], left.as_ref());
        if let (Ok(0), Some((_, volume))) = (ready, next) {
            desk.fail_replies(volume);
            let mut guards = self.guards();
            guards.deadlines.remove(&volume);
            guards.files_in(volume).for_each(|(file, has_pages)| self.blind(file, has_pages, desk));
        }
        ready.is_ok_and(|ready| ready > 0)
    }

    fn greet(&self) -> io::Result<UnixStream> {
        let (mut daemon, _) = self.listener.accept()?;
        if socket_peercred(&daemon)?.uid != geteuid() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        self.has_daemon.store(true, SeqCst);
        let files = self.guards().files.clone();
        // The new daemon cannot know where the last one's pages are padded.
        let paged = files.iter().filter_map(|(&file, &has_pages)| has_pages.then_some(file));
        self.purge_and_blind(&paged.collect::<Vec<_>>());
        let files = files.into_iter().map(Some).chain([None]);
        let reports = files.flat_map(|file| frame(&Report::Inherited(file)));
        daemon.write_all(&reports.collect::<Vec<_>>()).map(|()| daemon)
    }

    fn blind(&self, file: FileId, has_pages: bool, desk: &mut Desk) {
        if has_pages { desk.paged.push(file) } else { self.device.raise_size(file.number(), BLIND) }
    }

    fn purge_and_blind(&self, files: &[FileId]) {
        let slow = blinding::sweep(&self.device, files);
        thread::scope(|scope| {
            for &file in &slow {
                let purge = move || {
                    blinding::purge(&self.device, file);
                    self.blind_purged([file].iter());
                };
                if thread::Builder::new().name("warden".into()).spawn_scoped(scope, purge).is_err()
                {
                    purge();
                }
            }
            self.blind_purged(files.iter().filter(|file| !slow.contains(file)));
        });
    }

    fn blind_purged<'a>(&self, files: impl Iterator<Item = &'a FileId>) {
        thread::sleep(SETTLING);
        // Under the lock, so that it cannot come after the file has been revealed.
        let guards = self.guards();
        for file in files {
            if !guards.deadlines.contains_key(&file.volume) && guards.files.contains_key(file) {
                self.device.raise_size(file.number(), BLIND);
            }
        }
    }

    fn carry_out(&self, order: Order, mut daemon: &UnixStream) {
        // If the daemon is gone, its successor starts afresh.
        let mut report = |report| drop(daemon.write_all(&frame(&report)));
        match order {
            Order::Refresh { file, size, look, start, end, .. } => {
                if look {
                    blinding::look_until_kept(&self.mount, file);
                }
                if start < end {
                    self.device.drop_pages(file.number(), start..end);
                }
                if start < end && size <= end {
                    thread::sleep(SETTLING);
                }
                self.device.raise_size(file.number(), size);
                report(Report::Refreshed(file));
            }
            Order::RefreshTruncated { file, size, has_pages } => {
                // Looking raises the size too.
                if has_pages {
                    self.device.drop_pages(file.number(), 0..u64::MAX);
                    thread::sleep(SETTLING);
                }
                blinding::look_until_kept(&self.mount, file);
                self.device.raise_size(file.number(), size);
                report(Report::Refreshed(file));
            }
            Order::Reveal(file) => {
                report(Report::Revealed(file, blinding::reveal(&self.mount, file)));
            }
            Order::Inspect { tid, call } => {
                report(Report::Inspected { call, intent: intent::inspect(tid) });
            }
            _ => unreachable!("the rest is done at the desk"),
        }
    }
}

fn next_order(mut daemon: &UnixStream) -> io::Result<Order> {
    let mut frame = [0; FRAME];
    daemon.read_exact(&mut frame)?;
    postcard::from_bytes(&frame).map_err(io::Error::other)
}
