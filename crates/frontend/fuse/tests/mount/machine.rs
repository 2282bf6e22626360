//! A real mount, served by a thread that can be told to stall, meddle and die.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use emberfs_fuse::{Features, Gate, MountError, Options, Request, Session, Space, StallView};
use emberfs_host::{Handles, Processes};
use emberfs_types::{Answer, Call, Errno, ProcessId, ShardId, VolumeId};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tempfile::TempDir;

use crate::files::Files;

pub const SPACE: Space = Space { total: 1 << 40, available: 1 << 30 };

/// Answers a call, or leaves it waiting until it is interrupted.
type Answerer = Box<dyn FnMut(&mut Files, &Call) -> Option<Answer> + Send>;

struct Shared {
    files: Arc<Mutex<Files>>,
    calls: Mutex<Vec<Call>>,
    answerer: Mutex<Answerer>,
    stop: AtomicBool,
    has_fenced: AtomicBool,
    has_unreported_change: AtomicBool,
    answers_waiting: AtomicBool,
    answers_oldest: AtomicBool,
}

impl StallView for &Shared {
    fn is_silent(&self, _: VolumeId) -> bool {
        true
    }

    fn queue_moved_at(&self, _: VolumeId) -> emberfs_types::Instant {
        emberfs_types::Instant::default()
    }

    fn fence(&mut self, _: ProcessId, _: VolumeId) {
        self.has_fenced.store(true, Ordering::SeqCst);
    }
}

/// Nobody keeps this gate, which lets every call pass once it has been dropped.
pub fn options() -> Options {
    Options {
        source: "test".into(),
        gate: Gate::new().unwrap(),
        mappings: true,
        id_maps: false,
        block_device: None,
    }
}

pub struct Machine {
    pub device: OwnedFd,
    dir: TempDir,
    runtime_dir: TempDir,
    shared: Arc<Shared>,
    daemon: Option<JoinHandle<()>>,
}

impl Machine {
    pub fn new() -> Self {
        let options = options();
        Self::serving(Arc::new(Mutex::new(Files::new())), &options).unwrap()
    }

    /// Another mount of the same files, of which this one's kernel state knows nothing.
    pub fn neighbour(&self) -> Self {
        let options = options();
        Self::serving(self.shared.files.clone(), &options).unwrap()
    }

    fn serving(files: Arc<Mutex<Files>>, options: &Options) -> Result<Self, MountError> {
        let dir = TempDir::new().unwrap();
        let (device, _) = emberfs_fuse::mount(dir.path(), options)?;
        let answerer: Mutex<Answerer> =
            Mutex::new(Box::new(|files, call| Some(files.execute(call))));
        let shared = Shared {
            files,
            calls: Mutex::default(),
            answerer,
            stop: false.into(),
            has_fenced: false.into(),
            has_unreported_change: false.into(),
            answers_waiting: false.into(),
            answers_oldest: false.into(),
        };
        let runtime_dir = TempDir::new().unwrap();
        let mut machine = Self { device, dir, runtime_dir, shared: Arc::new(shared), daemon: None };
        machine.start();
        Ok(machine)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn answer_with(
        &self,
        answerer: impl FnMut(&mut Files, &Call) -> Option<Answer> + Send + 'static,
    ) {
        *self.shared.answerer.lock().unwrap() = Box::new(answerer);
    }

    /// Whether a change has been abandoned.
    pub fn has_fenced(&self) -> bool {
        self.shared.has_fenced.load(Ordering::SeqCst)
    }

    /// Whether the session has said that inotify has missed a change.
    pub fn has_unreported_change(&self) -> bool {
        self.shared.has_unreported_change.load(Ordering::SeqCst)
    }

    /// Makes the calls that are left waiting after all, or stops making them.
    pub fn answer_waiting(&self, answers: bool) {
        self.shared.answers_waiting.store(answers, Ordering::SeqCst);
    }

    /// Makes only the first of them.
    pub fn answer_oldest(&self) {
        self.shared.answers_oldest.store(true, Ordering::SeqCst);
    }

    /// The calls made since the last time.
    pub fn take_calls(&self) -> Vec<Call> {
        std::mem::take(&mut self.shared.calls.lock().unwrap())
    }

    /// Waits for a call, and forgets it and those before it.
    pub fn await_call(&self, wanted: impl Fn(&Call) -> bool) -> Call {
        eventually(|| {
            let mut calls = self.shared.calls.lock().unwrap();
            let index = calls.iter().position(&wanted)?;
            calls.drain(..=index).next_back()
        })
    }

    pub fn start(&mut self) {
        self.serve(Session::resume(self.device.try_clone().unwrap(), Features::default()).unwrap());
    }

    fn serve(&mut self, mut session: Session) {
        session.keep_state_in(self.runtime_dir.path()).unwrap();
        let shared = self.shared.clone();
        shared.stop.store(false, Ordering::SeqCst);
        self.daemon = Some(thread::spawn(move || daemon(session, &shared)));
    }

    /// Ends the daemon without a word to the kernel.
    pub fn kill(&mut self) {
        self.shared.stop.store(true, Ordering::SeqCst);
        if let Some(daemon) = self.daemon.take() {
            daemon.join().unwrap();
        }
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        emberfs_fuse::unmount(self.dir.path()).unwrap();
        self.kill();
    }
}

fn daemon(mut session: Session, shared: &Shared) {
    let (mut processes, mut handles) = (Processes::new().unwrap(), Handles::default());
    let (mut reader, mut waiting) = (session.reader(), BTreeMap::new());
    while !shared.stop.load(Ordering::SeqCst) {
        session.abandon_overdue(ShardId::FIRST, emberfs_shm::now(), &mut &*shared);
        if session.pop_unreported_change().is_some() {
            shared.has_unreported_change.store(true, Ordering::SeqCst);
        }
        let receive = |raw| session.receive(raw, &mut processes, &mut handles);
        let (id, mut next) = match reader.read().map(|raw| raw.and_then(receive)) {
            Ok(Some(Request::Call(id, call))) => (id, Some(call)),
            Ok(Some(Request::Interrupt(id))) if waiting.remove(&id).is_some() => {
                (id, session.answer(id, Err(Errno::EINTR)))
            }
            Ok(Some(Request::StatFs(id, _))) => {
                session.answer_statfs(id, SPACE, emberfs_types::VolumeSpace::default());
                continue;
            }
            Ok(_)
                if (shared.answers_waiting.load(Ordering::SeqCst)
                    || shared.answers_oldest.swap(false, Ordering::SeqCst))
                    && let Some((id, call)) = waiting.pop_first() =>
            {
                (id, session.answer(id, shared.files.lock().unwrap().execute(&call)))
            }
            Ok(_) => {
                let pause = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
                let _ = poll(&mut [PollFd::new(&session, PollFlags::IN)], Some(&pause));
                continue;
            }
            Err(_) => return,
        };
        assert_eq!(id.0 >> 63, 0);
        while let Some(call) = next.take() {
            let answer = shared.answerer.lock().unwrap()(&mut shared.files.lock().unwrap(), &call);
            let changes = std::mem::take(&mut shared.files.lock().unwrap().unreported);
            for change in changes {
                session.page_cache().invalidate(change, false);
            }
            shared.calls.lock().unwrap().push(call.clone());
            match answer {
                Some(answer) => next = session.answer(id, answer),
                None => drop(waiting.insert(id, call)),
            }
        }
        session.take_replies().for_each(emberfs_fuse::PendingReply::deliver);
    }
}

pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(1));
    }
}
