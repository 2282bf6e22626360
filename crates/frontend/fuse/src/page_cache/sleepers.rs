//! Finds out whether any thread sleeps in the kernel for an inode's lock, which no request shows (R11).
//!
//! Such a sleep is uninterruptible, and few threads are in that state. Each of them may be waiting for any
//! inode, unless its system call or the place where it sleeps rules that out.
//!
//! This reads `/proc` for every thread, and can wait for one that is in `execve`. No engine thread may call it.

use std::{fs, io};

use emberfs_types::{FileId, Instant};

use super::inspection::{SPLICES, registers};

/// The calls that lock no inode but that of their first argument.
const ON_DESCRIPTOR: &[libc::c_long] = &[
    libc::SYS_read,
    libc::SYS_pread64,
    libc::SYS_write,
    libc::SYS_pwrite64,
    libc::SYS_fsync,
    libc::SYS_fdatasync,
    libc::SYS_sync_file_range,
    libc::SYS_ftruncate,
    libc::SYS_fallocate,
    libc::SYS_getdents64,
];
const VECTORED: &[libc::c_long] = &[libc::SYS_writev, libc::SYS_pwritev, libc::SYS_pwritev2];

/// A short write from more buffers than this may be several requests.
const BUFFERS_MAX: u64 = 64;

/// The functions of the kernel that take no lock but a directory's, or the mount's for renames.
const AT_DIRECTORY: &[&str] = &[
    "__start_renaming",
    "d_alloc_parallel",
    "filename_create",
    "filename_unlinkat",
    "lock_rename",
    "lock_two_directories",
    "lookup_open",
    "lookup_slow",
    "open_last_lookups",
    "start_dirop",
    "walk_component",
];

/// Those in which a thread waits for the daemon or the gate, and so for no lock.
const AT_NODE: &[&str] = &["fanotify_handle_event", "request_wait_answer"];

/// What a sleeping thread may be waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wanted {
    Inode(u64),
    AnyDirectory,
    Anything,
}

/// The threads that were in an uninterruptible sleep.
#[derive(Debug)]
pub struct Sleepers(Vec<(u32, Wanted)>);

impl Sleepers {
    /// Looks at every thread.
    pub fn find() -> io::Result<Self> {
        let threads = numbers_in("/proc")?
            .filter_map(|pid| numbers_in(&format!("/proc/{pid}/task")).ok())
            .flatten();
        let asleep = threads.filter(|&tid| field(tid, "status", "State:").starts_with('D'));
        Ok(Self(asleep.filter_map(|tid| Some((tid, wanted_by(tid)?))).collect()))
    }

    /// Whether a thread other than the `holder` of a file's lock may be waiting for it.
    pub fn may_want(&self, file: FileId, may_be_directory: bool, holder: u32) -> bool {
        self.0.iter().filter(|it| it.0 != holder).any(|it| match it.1 {
            Wanted::Inode(number) => number == file.number(),
            Wanted::AnyDirectory => may_be_directory,
            Wanted::Anything => true,
        })
    }
}

/// Whether a thread's change may follow another of the same system call.
pub fn may_make_several_changes(tid: u32) -> bool {
    let Some((Some(number), arguments)) = registers(tid) else { return true };
    SPLICES.contains(&number)
        || number == libc::SYS_io_submit
        || (VECTORED.contains(&number) && arguments.get(2).is_none_or(|&it| it > BUFFERS_MAX))
}

/// A time before which a thread did not exist.
pub fn thread_start(tid: u32) -> Option<Instant> {
    /// The unit of both times, in nanoseconds.
    const TICK: u64 = 10_000_000;

    let now = emberfs_host::now();
    let uptime = fs::read_to_string("/proc/uptime").ok()?;
    let uptime: u64 = uptime.split(' ').next()?.replace('.', "").parse().ok()?;
    let line = fs::read_to_string(format!("/proc/{tid}/stat")).ok()?;
    let start = line.rsplit_once(')')?.1.split_whitespace().nth(19)?.parse().ok()?;
    now.0.checked_sub((uptime + 1).checked_sub(start)? * TICK).map(Instant)
}

fn wanted_by(tid: u32) -> Option<Wanted> {
    let place = field(tid, "wchan", "");
    let place = place.split('.').next().unwrap_or_default();
    // A thread that is running again has not slept for a lock that is still held.
    let (number, registers) = registers(tid)?;
    match (number, &registers[..]) {
        _ if AT_NODE.contains(&place) => None,
        // A thread of the kernel.
        (_, [.., 0, 0]) => place.contains("fuse").then_some(Wanted::Anything),
        // A page fault.
        (Some(-1), _) => None,
        (Some(call), [fd, ..]) if ON_DESCRIPTOR.contains(&call) || VECTORED.contains(&call) => {
            let inode = field(tid, &format!("fdinfo/{fd}"), "ino:");
            Some(inode.parse().map_or(Wanted::Anything, Wanted::Inode))
        }
        _ if AT_DIRECTORY.contains(&place) => Some(Wanted::AnyDirectory),
        _ => Some(Wanted::Anything),
    }
}

/// The rest of the line that begins with `key` in one of a thread's files, or nothing.
fn field(tid: u32, file: &str, key: &str) -> String {
    let bytes = fs::read(format!("/proc/{tid}/{file}")).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    text.lines().find_map(|line| line.strip_prefix(key)).unwrap_or_default().trim().to_owned()
}

fn numbers_in(dir: &str) -> io::Result<impl Iterator<Item = u32> + use<>> {
    Ok(fs::read_dir(dir)?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok()))
}

#[test]
fn a_thread_that_sleeps_in_a_call_on_a_descriptor_wants_only_that_inode() {
    use std::io::Read;

    let (mut reader, writer) = io::pipe().unwrap();
    let number = rustix::fs::fstat(&reader).unwrap().st_ino;
    let (sender, receiver) = std::sync::mpsc::channel();
    let thread = std::thread::spawn(move || {
        sender.send(fs::read_link("/proc/thread-self").unwrap()).unwrap();
        reader.read(&mut [0]).unwrap()
    });
    let path = receiver.recv().unwrap();
    let tid = path.file_name().unwrap().to_str().unwrap().parse().unwrap();
    while registers(tid).is_none_or(|it| it.0 != Some(libc::SYS_read)) {
        std::thread::yield_now();
    }
    let sleepers = Sleepers(vec![(tid, wanted_by(tid).unwrap()), (0, Wanted::AnyDirectory)]);
    let [own, other] = [number, number + 1].map(FileId::from_number);
    assert!(sleepers.may_want(own, false, 1) && sleepers.may_want(other, true, 1));
    assert!(!sleepers.may_want(other, false, 1) && !sleepers.may_want(own, false, tid));
    drop(writer);
    thread.join().unwrap();
}

/// The daemon's own flushes sleep and wake all the time.
#[test]
fn a_thread_that_has_woken_since_it_was_listed_wants_no_lock() {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    static TID: AtomicU32 = AtomicU32::new(0);
    let thread = std::thread::spawn(|| {
        let path = fs::read_link("/proc/thread-self").unwrap();
        TID.store(path.file_name().unwrap().to_str().unwrap().parse().unwrap(), Relaxed);
        while TID.load(Relaxed) != 0 {
            std::hint::spin_loop();
        }
    });
    while TID.load(Relaxed) == 0 {
        std::thread::yield_now();
    }
    let wanted = wanted_by(TID.load(Relaxed));
    TID.store(0, Relaxed);
    thread.join().unwrap();
    assert_eq!(wanted, None);
}

#[test]
fn a_thread_has_its_own_start() {
    let own = || {
        let path = fs::read_link("/proc/thread-self").unwrap();
        thread_start(path.file_name().unwrap().to_str().unwrap().parse().unwrap()).unwrap()
    };
    let before = emberfs_host::now();
    // A reading errs on the early side by as long as it takes.
    let is_later = |_| {
        std::thread::sleep(std::time::Duration::from_millis(30));
        let (running, start) =
            std::thread::spawn(move || (emberfs_host::now(), own())).join().unwrap();
        assert!(start <= running);
        start > before
    };
    assert!((0..1000).any(is_later));
}
