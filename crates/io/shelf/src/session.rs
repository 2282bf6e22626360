//! The daemon's end of one disk's process: a [`Shelf`] whose calls never wait for a disk that hangs.
//!
//! A caller waits in ticks, and counts those in which the disk completes no call at all. So a long queue
//! is no failure, and neither is a pause of the daemon itself.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use emberfs_store::{PackName, PackWriter, Priority, Shelf, ShelfError, ShelfId, ShelfSpace};
use serde::de::DeserializeOwned;

use crate::lock;
use crate::wire::{self, Request, Vitals};

const TICK: Duration = Duration::from_millis(100);

/// The disk is silent after this many ticks without any progress, or once one call has taken the second
/// number. A file system can hang for writers and still be read.
const IDLE_TICKS_MAX: u32 = 20;
const CALL_TICKS_MAX: u32 = 300;

/// How long background work waits for clients' reads to end, before each transfer. A disk that clients
/// never leave alone must still be aged into and rebuilt from.
const YIELD_MAX: Duration = Duration::from_millis(25);

/// Books so many bytes of background writing, and returns how long to wait.
pub type Pace = Box<dyn Fn(usize) -> Duration + Send + Sync>;

/// The connection to a disk's process.
pub struct Link {
    control: UnixStream,
    idle: Mutex<Vec<UnixStream>>,
    /// The lanes whose callers have given up. The disk stays silent until their calls have ended, so a
    /// removal that has failed can never take effect after a later call.
    abandoned: Mutex<Vec<UnixStream>>,
    completions: AtomicU64,
    is_silent: AtomicBool,
    is_closed: AtomicBool,
    client_reads: (Mutex<usize>, Condvar),
    pace: Pace,
}

impl Link {
    pub fn new(control: UnixStream, pace: Pace) -> Self {
        let (idle, abandoned, completions, is_silent, is_closed, client_reads) = Default::default();
        Self { control, idle, abandoned, completions, is_silent, is_closed, client_reads, pace }
    }

    pub fn is_available(&self) -> bool {
        !self.is_silent.load(Relaxed) && !self.is_closed()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// Fails all calls from now on.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    /// Notes that the disk has passed a probe.
    pub fn handle_probe(&self) {
        self.completions.fetch_add(1, Relaxed);
        let mut abandoned = lock(&self.abandoned);
        abandoned.retain(|mut lane| {
            io::copy(&mut lane, &mut io::sink()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        });
        self.is_silent.store(!abandoned.is_empty(), Relaxed);
    }

    pub fn lane(&self) -> io::Result<UnixStream> {
        if let Some(lane) = lock(&self.idle).pop() {
            return Ok(lane);
        }
        let lane = wire::open_lane(&self.control)?;
        lane.set_read_timeout(Some(TICK))?;
        lane.set_write_timeout(Some(TICK))?;
        Ok(lane)
    }

    /// Makes a call, on a new lane unless one is given. Returns the lane with the answer.
    fn exchange<T: DeserializeOwned>(
        &self,
        lane: Option<UnixStream>,
        request: Request,
        (sent, into): (&[u8], &mut [u8]),
    ) -> Result<(T, UnixStream), ShelfError> {
        if !self.is_available() {
            return Err(ShelfError::Unavailable);
        }
        let lane = lane.map_or_else(|| self.lane(), Ok).map_err(|_| ShelfError::Unavailable)?;
        let mut waiter = Waiter::new(self, &lane, true);
        let mut call = || {
            wire::send(&mut waiter, &request)?;
            waiter.write_all(sent)?;
            let answer: Result<T, ShelfError> = wire::receive(&mut waiter)?;
            if answer.is_ok() {
                waiter.read_exact(into)?;
            }
            io::Result::Ok(answer)
        };
        let Ok(answer) = call() else {
            // The process closes its end once the call is over.
            _ = lane.shutdown(std::net::Shutdown::Write).and_then(|()| lane.set_nonblocking(true));
            let mut abandoned = lock(&self.abandoned);
            abandoned.push(lane);
            self.is_silent.store(true, Relaxed);
            return Err(ShelfError::Unavailable);
        };
        self.completions.fetch_add(1, Relaxed);
        Ok((answer?, lane))
    }

    fn call<T: DeserializeOwned>(
        &self,
        request: Request,
        into: &mut [u8],
    ) -> Result<T, ShelfError> {
        let (answer, lane) = self.exchange(None, request, (&[], into))?;
        lock(&self.idle).push(lane);
        Ok(answer)
    }

    fn yield_to_clients(&self) {
        let (count, ended) = &self.client_reads;
        drop(ended.wait_timeout_while(lock(count), YIELD_MAX, |count| *count > 0));
    }
}

/// A lane in use. It finds out when the disk has fallen silent.
pub struct Waiter<'a> {
    link: &'a Link,
    lane: &'a UnixStream,
    gives_up: bool,
    completions: u64,
    idle_ticks: u32,
    ticks: u32,
}

impl<'a> Waiter<'a> {
    /// Unless it `gives_up` on a silent disk, it waits until the link is closed.
    pub fn new(link: &'a Link, lane: &'a UnixStream, gives_up: bool) -> Self {
        let completions = link.completions.load(Relaxed);
        Self { link, lane, gives_up, completions, idle_ticks: 0, ticks: 0 }
    }

    fn wait(&mut self, mut io: impl FnMut(&UnixStream) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            match io(self.lane) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                done => return done,
            }
            let completions = self.link.completions.load(Relaxed);
            let is_idle = std::mem::replace(&mut self.completions, completions) == completions;
            self.idle_ticks = if is_idle { self.idle_ticks + 1 } else { 0 };
            self.ticks += 1;
            if self.idle_ticks >= IDLE_TICKS_MAX || self.ticks >= CALL_TICKS_MAX {
                self.link.is_silent.store(true, Relaxed);
            }
            if self.link.is_closed() || (self.gives_up && !self.link.is_available()) {
                return Err(ErrorKind::TimedOut.into());
            }
        }
    }
}

impl Read for Waiter<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.wait(|mut lane| lane.read(into))
    }
}

impl Write for Waiter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.wait(|mut lane| lane.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A disk that has shown its label, for as long as its process lives.
pub struct Session {
    pub link: Arc<Link>,
    pub vitals: Mutex<Vitals>,
}

impl fmt::Debug for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Shelf({})", self.id())
    }
}

impl Shelf for Session {
    fn id(&self) -> ShelfId {
        lock(&self.vitals).label.disk
    }

    fn is_available(&self) -> bool {
        self.link.is_available()
    }

    fn space(&self) -> ShelfSpace {
        lock(&self.vitals).space
    }

    fn read(
        &self,
        pack: PackName,
        offset: u64,
        into: &mut [u8],
        priority: Priority,
    ) -> Result<(), ShelfError> {
        let request = Request::Read { pack, offset, len: into.len(), priority };
        if priority == Priority::Background {
            self.link.yield_to_clients();
            return self.link.call(request, into);
        }
        let (count, ended) = &self.link.client_reads;
        *lock(count) += 1;
        let read = self.link.call(request, into);
        *lock(count) -= 1;
        ended.notify_all();
        read
    }

    fn create(&self, pack: PackName) -> Result<Box<dyn PackWriter>, ShelfError> {
        let ((), lane) = self.link.exchange(None, Request::Create(pack), (&[], &mut []))?;
        Ok(Box::new(Writer { link: Arc::clone(&self.link), lane: Some(lane), due: Instant::now() }))
    }

    fn remove(&self, pack: PackName) -> Result<(), ShelfError> {
        self.link.call(Request::Remove(pack), &mut [])
    }

    fn list(&self) -> Result<Vec<(PackName, u64)>, ShelfError> {
        self.link.call(Request::List, &mut [])
    }

    fn interrupt(&self) {
        self.link.close();
    }
}

struct Writer {
    link: Arc<Link>,
    /// `None` after an error.
    lane: Option<UnixStream>,
    /// When the pacer allows the next append.
    due: Instant,
}

impl Writer {
    fn call(&mut self, request: Request, bytes: &[u8]) -> Result<(), ShelfError> {
        let lane = self.lane.take().ok_or(ShelfError::Unavailable)?;
        self.link.yield_to_clients();
        let ((), lane) = self.link.exchange(Some(lane), request, (bytes, &mut []))?;
        self.lane = Some(lane);
        Ok(())
    }
}

impl PackWriter for Writer {
    fn append(&mut self, bytes: &[u8]) -> Result<(), ShelfError> {
        while let Some(left) = self.due.checked_duration_since(Instant::now())
            && self.link.is_available()
        {
            thread::sleep(left.min(TICK));
        }
        self.due = Instant::now() + (self.link.pace)(bytes.len());
        self.call(Request::Append(bytes.len()), bytes)
    }

    fn finish(mut self: Box<Self>) -> Result<(), ShelfError> {
        self.call(Request::Finish, &[])
    }
}
