//! Finds out which of a mount's inodes are watched.
//!
//! The library reports each watch that it adds. On the bare mount, `inotify_add_watch` makes the same requests
//! as `stat`, so a process that has made those is a *suspect*, and its descriptors are read from `/proc`.
//! Nothing reports the end of a watch, which only a *sweep* of all processes shows. A sweep also finds the
//! watches that an earlier daemon served, and those of a suspect that has exited and left its descriptor to another.
//!
//! Reading `/proc` can block, so it has two threads of its own. Each rests in proportion to its work.

use std::collections::hash_map::Entry;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io, thread};

use emberfs_host::now;
use emberfs_types::{CALL_DEADLINE, FileId, Instant, VolumeId, WatchStart};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, StatxFlags, readlinkat_raw, statx};

use super::watch_list::WatchList;

/// The least and the greatest pause before suspects are looked at, and its ratio to the last look.
const LOOK_PAUSE: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(500)];
const LOOK_RATIO: u32 = 50;
/// The least pause between sweeps, and its ratio to the last sweep.
const SWEEP_PAUSE: Duration = Duration::from_secs(30);
const SWEEP_RATIO: u32 = 200;
/// The least pause if a suspect has exited unseen. The ratio is then that of the looks.
const EARLY_SWEEP_PAUSE: Duration = Duration::from_secs(1);
/// A change from this long before a daemon started is taken to have been missed.
const RESTART: Duration = Duration::from_secs(10);
/// Further threads are left to the next sweep.
const SUSPECTS_MAX: usize = 1 << 16;

/// The threads that may have added a watch. Each step of a path asks for a directory's attributes, and then
/// looks a name up. `inotify_add_watch` asks once more, with no lookup.
#[derive(Debug, Default)]
pub struct Suspects {
    threads: Mutex<FxHashMap<u32, Suspect>>,
    has_any: Condvar,
    /// The suspects that have been taken have no unknown watch from before this time.
    taken_since: Mutex<Option<Instant>>,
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

    fn taken_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.taken_since.lock().expect("no thread panics")
    }

    /// Takes the suspected processes.
    fn take(&self) -> Vec<u32> {
        let mut since = self.taken_since();
        let mut threads = std::mem::take(&mut *self.threads());
        threads.retain(|_, it| it.checks > 0);
        *since = threads.values().map(|it| it.since).chain(*since).min();
        threads.into_values().map(|it| it.pid).collect()
    }

    /// The earliest time, up to `at`, at which a watch that is still unknown may have begun.
    fn earliest_start(&self, at: Instant) -> Instant {
        let (taken, threads) = (self.taken_since(), self.threads());
        let waiting = threads.values().filter(|it| it.checks > 0).map(|it| it.since);
        waiting.chain(*taken).fold(at, Instant::min)
    }
}

/// Is told when an inode begins to be watched, and with `None` when it no longer is.
type Listener = Box<dyn Fn(FileId, Option<WatchStart>) + Send + Sync>;

/// The watched inodes of one mount.
pub struct Watches {
    /// When each was last seen to be watched. The kernel's own limit on watches bounds this.
    seen: Mutex<FxHashMap<FileId, Instant>>,
    listener: Listener,
    suspects: Arc<Suspects>,
    /// Whether there has been a suspect since the last sweep.
    had_suspects: AtomicBool,
    /// Whether one has exited since then, while it may have had a watch that is unknown.
    has_lost_suspect: AtomicBool,
    list: WatchList,
}

impl Watches {
    /// Looks for watches until this process ends. The listener must not block.
    pub fn find(
        mount: &Path,
        runtime_dir: &Path,
        suspects: Arc<Suspects>,
        listener: impl Fn(FileId, Option<WatchStart>) + Send + Sync + 'static,
    ) -> io::Result<Arc<Self>> {
        let device = device_of(mount)?;
        let this = Arc::new(Self::new(suspects, Box::new(listener), WatchList::at(runtime_dir)));
        let (looker, sweeper) = (this.clone(), this.clone());
        thread::Builder::new().name("watches".into()).spawn(move || looker.look(device))?;
        thread::Builder::new().name("watches".into()).spawn(move || sweeper.sweep(device))?;
        Ok(this)
    }

    fn new(suspects: Arc<Suspects>, listener: Listener, list: WatchList) -> Self {
        let (seen, had_suspects, has_lost_suspect) = Default::default();
        Self { seen, listener, suspects, had_suspects, has_lost_suspect, list }
    }

    fn seen(&self) -> MutexGuard<'_, FxHashMap<FileId, Instant>> {
        self.seen.lock().expect("no thread panics")
    }

    /// Notes that an inode is watched. A suspect may have watched it first, and will get no rescan of its own.
    pub fn add(&self, file: FileId, start: WatchStart) {
        let mut seen = self.seen();
        match seen.entry(file) {
            Entry::Occupied(mut known) => _ = known.insert(now()),
            Entry::Vacant(new) if file.volume != VolumeId::RESERVED => {
                new.insert(now());
                self.list.add(file);
                let start = match start {
                    WatchStart::Added(at) => WatchStart::Added(self.suspects.earliest_start(at)),
                    WatchStart::Resumed(_) => start,
                };
                (self.listener)(file, Some(start));
            }
            Entry::Vacant(_) => {}
        }
    }

    /// The inodes that are watched, or were lately.
    pub fn all(&self) -> Vec<FileId> {
        self.seen().keys().copied().collect()
    }

    /// Whether an inode is watched, or was lately.
    pub fn has(&self, file: FileId) -> bool {
        self.seen().contains_key(&file)
    }

    fn look(&self, device: u64) {
        let (mut pause, mut taken) = (LOOK_PAUSE[0], FxHashMap::default());
        loop {
            if taken.is_empty() {
                self.suspects.wait();
            }
            thread::sleep(pause);
            let began = now();
            self.look_once(&mut taken, device, began);
            pause = ((now() - began) * LOOK_RATIO).clamp(LOOK_PAUSE[0], LOOK_PAUSE[1]);
        }
    }

    /// A suspect with an inotify descriptor stays in `taken` until its system call must have ended.
    fn look_once(&self, taken: &mut FxHashMap<u32, Instant>, device: u64, began: Instant) {
        taken.extend(self.suspects.take().into_iter().map(|pid| (pid, began + CALL_DEADLINE)));
        self.had_suspects.fetch_or(!taken.is_empty(), Relaxed);
        taken.retain(|&pid, until| {
            let watched = watched_by(pid, device);
            self.has_lost_suspect.fetch_or(watched.is_err(), Relaxed);
            let Ok(Some(files)) = watched else { return false };
            for file in files {
                self.add(file, WatchStart::Added(began));
            }
            began < *until
        });
        *self.suspects.taken_since() = (!taken.is_empty()).then_some(began);
    }

    fn sweep(&self, device: u64) {
        let mut last = Instant(now().0.saturating_sub(RESTART.as_nanos() as u64));
        for is_first in std::iter::once(true).chain(std::iter::repeat(false)) {
            let (began, worked) = (now(), emberfs_shm::thread_cpu_time());
            self.had_suspects.store(false, Relaxed);
            self.has_lost_suspect.store(false, Relaxed);
            let names = fs::read_dir("/proc").into_iter().flatten().flatten();
            let pids = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
            // This process has thousands of descriptors, whose entries in `/proc` would slow its exit.
            let others = pids.filter(|&it| it != std::process::id());
            let found: Vec<_> =
                others.filter_map(|pid| watched_by(pid, device).ok()?).flatten().collect();
            let routine = began + SWEEP_PAUSE.max((now() - began) * SWEEP_RATIO);
            // A new watch is left to the next look, which knows when it began, and so may spare it a rescan.
            if !is_first && !found.iter().all(|&file| self.has(file)) {
                thread::sleep(2 * LOOK_PAUSE[1]);
            }
            for file in found {
                self.add(file, WatchStart::Resumed(last));
            }
            // One sweep can miss a descriptor that is passing from process to process.
            self.forget(|seen| seen < last && began - seen > SWEEP_PAUSE);
            last = began;
            self.await_sweep(routine, emberfs_shm::thread_cpu_time().saturating_sub(worked));
        }
    }

    fn forget(&self, has_ended: impl Fn(Instant) -> bool) {
        let mut seen = self.seen();
        for (file, _) in seen.extract_if(|_, at| has_ended(*at)) {
            (self.listener)(file, None);
        }
        self.list.replace(seen.keys());
    }

    /// Rests after a sweep that has had a processor for the time of `work`. The next is due at `routine`.
    fn await_sweep(&self, routine: Instant, work: Duration) {
        thread::sleep(EARLY_SWEEP_PAUSE.max(work * LOOK_RATIO));
        let is_needed = || self.had_suspects.load(Relaxed) || !self.seen().is_empty();
        while !(self.has_lost_suspect.load(Relaxed) || now() >= routine && is_needed()) {
            thread::sleep(EARLY_SWEEP_PAUSE);
        }
    }
}

/// A path's device, as `/proc` numbers it in a watch.
fn device_of(path: &Path) -> io::Result<u64> {
    let found = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok(u64::from(found.stx_dev_major) << 20 | u64::from(found.stx_dev_minor))
}

/// The inodes on a device that a process watches, if it has an inotify descriptor. Fails if it has exited.
fn watched_by(pid: u32, device: u64) -> io::Result<Option<FxHashSet<FileId>>> {
    let (mut files, (thread, descriptors)) = (FxHashSet::default(), inotify_descriptors(pid)?);
    for fd in &descriptors {
        let info = fs::read_to_string(format!("/proc/{thread}/fdinfo/{fd}")).unwrap_or_default();
        files.extend(info.lines().filter_map(|line| parse_watch(line, device)));
    }
    Ok((!descriptors.is_empty()).then_some(files))
}

/// A live thread of a process, and its inotify descriptors. The main thread has none once it has exited.
pub(super) fn inotify_descriptors(pid: u32) -> io::Result<(u32, Vec<String>)> {
    let of = |thread| inotify_descriptors_of(thread).map(|found| (thread, found));
    of(pid).or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            return Err(error);
        }
        let names = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        let threads = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
        threads.filter(|&it| it != pid).find_map(|it| of(it).ok()).ok_or(error)
    })
}

fn inotify_descriptors_of(thread: u32) -> io::Result<Vec<String>> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let mut dir = Dir::new(rustix::fs::open(format!("/proc/{thread}/fd"), flags, Mode::empty())?)?;
    let (mut found, mut has_any) = (Vec::new(), false);
    while let Some(Ok(entry)) = dir.read() {
        emberfs_host::give_way();
        let mut link = [0; 20];
        let len = readlinkat_raw(dir.fd()?, entry.file_name(), &mut link[..]).unwrap_or(0);
        has_any |= len > 0;
        if link[..len] == *b"anon_inode:inotify" {
            found.push(entry.file_name().to_string_lossy().into_owned());
        }
    }
    // A zombie still has its directory.
    has_any.then_some(found).ok_or_else(|| io::ErrorKind::NotFound.into())
}

/// A number in the line that `/proc` has for a watch.
pub(super) fn watch_field(line: &str, name: &str) -> Option<u64> {
    let digits = line.strip_prefix("inotify ")?.split(' ').find_map(|it| it.strip_prefix(name))?;
    u64::from_str_radix(digits, 16).ok()
}

fn parse_watch(line: &str, device: u64) -> Option<FileId> {
    let field = |name| watch_field(line, name);
    (field("sdev:")? == device).then_some(FileId::from_number(field("ino:")?))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, Receiver};

    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

    use super::*;

    /// The watches of a mount on which this process has just become a suspect, and their starts.
    fn suspecting_this_process() -> (Watches, Receiver<Option<WatchStart>>) {
        let (tell, starts) = mpsc::channel();
        let listener = Box::new(move |_, start| tell.send(start).unwrap());
        let watches =
            Watches::new(Arc::default(), listener, WatchList::at("/nonexistent".as_ref()));
        watches.suspects.note_check(1, std::process::id());
        (watches, starts)
    }

    #[test]
    fn a_watch_that_is_reported_first_starts_early_enough_for_that_of_a_suspect() {
        for is_taken in [false, true] {
            let ((watches, starts), added) = (suspecting_this_process(), now());
            if is_taken {
                watches.suspects.take();
            }
            watches.add(FileId::ROOT, WatchStart::Added(added + LOOK_PAUSE[1]));
            assert!(matches!(starts.try_recv(), Ok(Some(WatchStart::Added(at))) if at <= added));
        }
    }

    #[test]
    fn a_watch_is_found_although_its_system_call_outlasts_several_looks() {
        let fd = inotify::init(CreateFlags::CLOEXEC).unwrap();
        let (device, mut taken) = (device_of("/proc".as_ref()).unwrap(), FxHashMap::default());
        let ((watches, starts), began) = (suspecting_this_process(), now());
        for look in 0..4 {
            watches.look_once(&mut taken, device, began + LOOK_PAUSE[1] * look);
        }
        inotify::add_watch(&fd, "/proc", WatchFlags::CREATE).unwrap();
        watches.look_once(&mut taken, device, began + CALL_DEADLINE);
        let last_look = began + LOOK_PAUSE[1] * 3;
        assert!(matches!(starts.try_recv(), Ok(Some(WatchStart::Added(at))) if at == last_look));
        assert!(taken.is_empty() && watches.suspects.taken_since().is_none());
    }
}
