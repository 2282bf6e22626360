//! Finds out which of a mount's inodes are watched.
//!
//! The library reports each watch that it adds. On the bare mount, `inotify_add_watch` makes the same requests
//! as `stat`, so a process that has made those is a *suspect*, and its descriptors are read from `/proc`.
//! Nothing reports the end of a watch, which only a *sweep* of all processes shows. A sweep also finds the
//! watches that an earlier daemon served.
//!
//! Reading `/proc` can block, so it has two threads of its own. Each rests in proportion to its work.

use std::collections::hash_map::Entry;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io, thread};

use emberfs_host::now;
use emberfs_types::{FileId, Instant, VolumeId, WatchStart};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, StatxFlags, readlinkat_raw, statx};

/// The least and the greatest pause before suspects are looked at, and its ratio to the last look.
const LOOK_PAUSE: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(500)];
const LOOK_RATIO: u32 = 50;
/// The least pause between sweeps, and its ratio to the last sweep.
const SWEEP_PAUSE: Duration = Duration::from_secs(30);
const SWEEP_RATIO: u32 = 200;
/// A change from this long before a daemon started is taken to have been missed.
const RESTART: Duration = Duration::from_secs(10);
/// Further threads are left to the next sweep.
const SUSPECTS_MAX: usize = 1 << 16;
/// Further inodes are not watched. The kernel needs over 1 GiB for as many.
const WATCHES_MAX: usize = 1 << 20;

/// The threads that may have added a watch. Each step of a path asks for a directory's attributes, and then
/// looks a name up. `inotify_add_watch` asks once more, with no lookup.
#[derive(Debug, Default)]
pub struct Suspects {
    threads: Mutex<FxHashMap<u32, Suspect>>,
    has_any: Condvar,
}

#[derive(Debug)]
struct Suspect {
    pid: u32,
    since: Instant,
    /// Its requests for attributes, less its lookups.
    checks: u32,
    is_after_check: bool,
}

impl Suspects {
    fn threads(&self) -> MutexGuard<'_, FxHashMap<u32, Suspect>> {
        self.threads.lock().expect("no thread panics")
    }

    pub(super) fn note_check(&self, tid: u32, pid: u32) {
        let mut threads = self.threads();
        if threads.is_empty() {
            self.has_any.notify_one();
        }
        if threads.len() < SUSPECTS_MAX {
            let new = || Suspect { pid, since: now(), checks: 0, is_after_check: false };
            let suspect = threads.entry(tid).or_insert_with(new);
            (suspect.checks, suspect.is_after_check) = (suspect.checks.saturating_add(1), true);
        }
    }

    pub(super) fn note_lookup(&self, tid: u32) {
        if let Some(suspect) = self.threads().get_mut(&tid) {
            suspect.checks -= u32::from(std::mem::take(&mut suspect.is_after_check));
        }
    }

    pub(super) fn clear(&self, tid: u32) {
        if let Some(suspect) = self.threads().get_mut(&tid) {
            (suspect.checks, suspect.is_after_check) = (0, false);
        }
    }

    fn wait(&self) {
        drop(self.has_any.wait_while(self.threads(), |it| it.is_empty()));
    }

    /// Takes the suspected processes, each with the time of its first request.
    fn take(&self) -> FxHashMap<u32, Instant> {
        let (threads, mut processes) = (std::mem::take(&mut *self.threads()), FxHashMap::default());
        for Suspect { pid, since, .. } in threads.into_values().filter(|it| it.checks > 0) {
            processes.entry(pid).and_modify(|it| *it = since.min(*it)).or_insert(since);
        }
        processes
    }
}

/// Is told when an inode begins to be watched, and with `None` when it no longer is.
type Listener = Box<dyn Fn(FileId, Option<WatchStart>) + Send + Sync>;

/// The watched inodes of one mount.
pub struct Watches {
    /// When each was last seen to be watched.
    seen: Mutex<FxHashMap<FileId, Instant>>,
    listener: Listener,
    /// Whether there has been a suspect since the last sweep.
    had_suspects: AtomicBool,
}

impl Watches {
    /// Looks for watches until this process ends. The listener must not block.
    pub fn find(
        mount: &Path,
        suspects: Arc<Suspects>,
        listener: impl Fn(FileId, Option<WatchStart>) + Send + Sync + 'static,
    ) -> io::Result<Arc<Self>> {
        let top = statx(CWD, mount, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
        let device = u64::from(top.stx_dev_major) << 20 | u64::from(top.stx_dev_minor);
        let (seen, had_suspects) = Default::default();
        let this = Arc::new(Self { seen, listener: Box::new(listener), had_suspects });
        let (looker, sweeper) = (this.clone(), this.clone());
        thread::Builder::new()
            .name("watches".into())
            .spawn(move || looker.look(&suspects, device))?;
        thread::Builder::new().name("watches".into()).spawn(move || sweeper.sweep(device))?;
        Ok(this)
    }

    fn seen(&self) -> MutexGuard<'_, FxHashMap<FileId, Instant>> {
        self.seen.lock().expect("no thread panics")
    }

    /// Notes that an inode is watched.
    pub fn add(&self, file: FileId, start: WatchStart) {
        let mut seen = self.seen();
        let has_room = seen.len() < WATCHES_MAX && file.volume != VolumeId::RESERVED;
        match seen.entry(file) {
            Entry::Occupied(mut known) => _ = known.insert(now()),
            Entry::Vacant(new) if has_room => {
                new.insert(now());
                (self.listener)(file, Some(start));
            }
            Entry::Vacant(_) => {}
        }
    }

    /// The inodes that are watched, or were lately.
    pub fn all(&self) -> Vec<FileId> {
        self.seen().keys().copied().collect()
    }

    fn look(&self, suspects: &Suspects, device: u64) {
        let (mut pause, mut earlier) = (LOOK_PAUSE[0], FxHashMap::default());
        loop {
            if earlier.is_empty() {
                suspects.wait();
            }
            thread::sleep(pause);
            // Each is looked at twice, since its system call may not have ended the first time.
            let (began, mut processes) = (now(), suspects.take());
            let again = std::mem::replace(&mut earlier, processes.clone());
            processes.extend(again);
            self.had_suspects.fetch_or(!processes.is_empty(), Relaxed);
            for (pid, since) in processes {
                watched_by(pid, device).for_each(|file| self.add(file, WatchStart::Added(since)));
            }
            pause = ((now() - began) * LOOK_RATIO).clamp(LOOK_PAUSE[0], LOOK_PAUSE[1]);
        }
    }

    fn sweep(&self, device: u64) {
        let mut last = Instant(now().0.saturating_sub(RESTART.as_nanos() as u64));
        loop {
            let began = now();
            let names = fs::read_dir("/proc").into_iter().flatten().flatten();
            let pids = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
            // This process has thousands of descriptors, whose entries in `/proc` would slow its exit.
            for pid in pids.filter(|&it| it != std::process::id()) {
                watched_by(pid, device).for_each(|file| self.add(file, WatchStart::Resumed(last)));
            }
            // One sweep can miss a descriptor that is passing from process to process.
            for (file, _) in self.seen().extract_if(|_, seen| *seen < last) {
                (self.listener)(file, None);
            }
            last = began;
            thread::sleep((now() - began) * SWEEP_RATIO);
            thread::sleep(SWEEP_PAUSE.saturating_sub(now() - began));
            while !self.had_suspects.swap(false, Relaxed) && self.seen().is_empty() {
                thread::sleep(SWEEP_PAUSE);
            }
        }
    }
}

/// The inodes on a device that a process watches. A process that has ended watches none.
fn watched_by(pid: u32, device: u64) -> impl Iterator<Item = FileId> {
    let mut files = FxHashSet::default();
    for fd in inotify_descriptors(pid).unwrap_or_default() {
        let info = fs::read_to_string(format!("/proc/{pid}/fdinfo/{fd}")).unwrap_or_default();
        files.extend(info.lines().filter_map(|line| parse_watch(line, device)));
    }
    files.into_iter()
}

fn inotify_descriptors(pid: u32) -> io::Result<Vec<String>> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut dir = Dir::new(rustix::fs::open(format!("/proc/{pid}/fd"), flags, Mode::empty())?)?;
    let mut found = Vec::new();
    while let Some(Ok(entry)) = dir.read() {
        let mut link = [0; 20];
        let len = readlinkat_raw(dir.fd()?, entry.file_name(), &mut link[..]).unwrap_or(0);
        if link[..len] == *b"anon_inode:inotify" {
            found.push(entry.file_name().to_string_lossy().into_owned());
        }
    }
    Ok(found)
}

fn parse_watch(line: &str, device: u64) -> Option<FileId> {
    let field = |name| {
        let digits =
            line.strip_prefix("inotify ")?.split(' ').find_map(|it| it.strip_prefix(name))?;
        u64::from_str_radix(digits, 16).ok()
    };
    (field("sdev:")? == device).then_some(FileId::from_number(field("ino:")?))
}
