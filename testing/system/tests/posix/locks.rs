//! The three kinds of lock, between machines.
//!
//! To the file system, this process is a different owner on each mount.

#![allow(unsafe_code)]

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::os::unix::thread::JoinHandleExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use emberfs_harness::wait_for;
use libc::{F_RDLCK, F_UNLCK, F_WRLCK};
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

use crate::errno;
use crate::runner::{Mounts, paths};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Process,
    Description,
    Flock,
}

const KINDS: [Kind; 3] = [Kind::Process, Kind::Description, Kind::Flock];

fn range(mode: i32, start: i64, len: i64) -> libc::flock {
    libc::flock { l_type: mode as i16, l_whence: 0, l_start: start, l_len: len, l_pid: 0 }
}

impl Kind {
    /// Locks the whole file.
    fn set(self, file: BorrowedFd, mode: i32, wait: bool) -> io::Result<()> {
        let all = range(mode, 0, 0);
        let command = match (self, wait) {
            (Self::Process, false) => FcntlArg::F_SETLK(&all),
            (Self::Process, true) => FcntlArg::F_SETLKW(&all),
            (Self::Description, false) => FcntlArg::F_OFD_SETLK(&all),
            (Self::Description, true) => FcntlArg::F_OFD_SETLKW(&all),
            (Self::Flock, _) => {
                let mode = match mode {
                    F_RDLCK => libc::LOCK_SH,
                    F_WRLCK => libc::LOCK_EX,
                    _ => libc::LOCK_UN,
                };
                let wait_max = if wait { 0 } else { libc::LOCK_NB };
                // SAFETY: it takes no pointer.
                let result = unsafe { libc::flock(file.as_raw_fd(), mode | wait_max) };
                return Ok(nix::Error::result(result).map(drop)?);
            }
        };
        Ok(fcntl(file, command).map(drop)?)
    }

    fn take(self, file: &File, mode: i32) -> io::Result<()> {
        self.set(file.as_fd(), mode, false)
    }

    fn wait(self, file: &File, mode: i32) -> io::Result<()> {
        self.set(file.as_fd(), mode, true)
    }
}

fn open(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

/// Whether a thread is asleep in a blocking call for a lock. Being asleep is not enough: the library
/// first tries for the lock without waiting, and may sleep for that answer.
fn waits_in_kernel(task: &Path) -> bool {
    let read = |name| fs::read_to_string(task.join(name)).expect("it must wait");
    let call = read("syscall");
    let is_blocking = match call.split(' ').collect::<Vec<_>>()[..] {
        [number, _, command, ..] if number.parse() == Ok(libc::SYS_fcntl) => {
            [libc::F_SETLKW, libc::F_OFD_SETLKW].iter().any(|it| command == format!("{it:#x}"))
        }
        // The library sleeps in `futex_waitv` only while it waits for a lock.
        [number, ..] => matches!(number.parse(), Ok(libc::SYS_flock | libc::SYS_futex_waitv)),
        [] => false,
    };
    is_blocking && read("status").contains("S (sleeping)")
}

/// Starts a thread that waits for a lock and then does `then`. Returns once it is in the queue.
fn queue<T: Send + 'static>(
    (kind, mode): (Kind, i32),
    path: &Path,
    then: impl FnOnce(File, io::Result<()>) -> T + Send + 'static,
) -> JoinHandle<T> {
    let (file, (started, tid)) = (open(path), mpsc::channel());
    let probe = open(path);
    let waiter = thread::spawn(move || {
        started.send(nix::unistd::gettid()).unwrap();
        let result = kind.wait(&file, mode);
        then(file, result)
    });
    let task = Path::new("/proc/self/task").join(tid.recv().unwrap().to_string());
    wait_for("a thread to wait for its lock", || waits_in_kernel(&task).then_some(())).unwrap();
    // A node passes requests on in order, so the waiter's has arrived once this one has.
    fcntl(&probe, FcntlArg::F_OFD_GETLK(&mut range(F_WRLCK, 0, 0))).unwrap();
    waiter
}

pub fn byte_ranges_conflict_only_where_they_overlap(mounts: &Mounts) {
    let [first, second, third] = paths(mounts, "file").map(|path| open(&path));
    let set = |file, mode, start, len| fcntl(file, FcntlArg::F_OFD_SETLK(&range(mode, start, len)));
    let conflict = |start, len| {
        let mut lock = range(F_WRLCK, start, len);
        fcntl(&third, FcntlArg::F_GETLK(&mut lock)).unwrap();
        (i32::from(lock.l_type), lock.l_start, lock.l_len)
    };
    set(&first, F_WRLCK, 0, 100).unwrap();
    set(&second, F_RDLCK, 100, 0).unwrap();
    assert_eq!(set(&second, F_RDLCK, 99, 1), Err(nix::Error::EAGAIN));
    set(&first, F_RDLCK, 1 << 40, 1).unwrap();

    set(&first, F_UNLCK, 40, 20).unwrap();
    assert_eq!(conflict(30, 20), (F_WRLCK, 0, 40));
    assert_eq!(conflict(40, 20).0, F_UNLCK);
    assert_eq!(conflict(50, 20), (F_WRLCK, 60, 40));
    assert_eq!(conflict(5000, 1), (F_RDLCK, 100, 0));
    Kind::Flock.take(&third, F_WRLCK).expect("the two families of lock never meet");
}

pub fn closing_frees_a_lock_of_each_kind(mounts: &Mounts) {
    for kind in KINDS {
        let paths = paths(mounts, &format!("{kind:?}"));
        for (here, there) in [(0, 1), (1, 2), (2, 0)] {
            let (holder, rival) = (open(&paths[here]), open(&paths[there]));
            kind.wait(&holder, F_WRLCK).unwrap();
            assert_eq!(errno(kind.take(&rival, F_RDLCK)), libc::EAGAIN);

            drop(open(&paths[here]));
            if kind != Kind::Process {
                assert_eq!(errno(kind.take(&rival, F_RDLCK)), libc::EAGAIN);
                drop(holder);
            }
            kind.wait(&rival, F_WRLCK).unwrap();
        }
    }
}

pub fn waiters_are_served_in_order_of_arrival(mounts: &Mounts) {
    for kind in [Kind::Description, Kind::Flock] {
        let paths = paths(mounts, &format!("{kind:?}"));
        let holder = open(&paths[0]);
        kind.take(&holder, F_RDLCK).unwrap();
        let (served, order) = mpsc::channel();
        // The reader could share with the holder, but must not overtake the writer before it.
        let arrivals = [(1, F_WRLCK), (2, F_RDLCK), (0, F_WRLCK), (2, F_WRLCK), (1, F_RDLCK)];
        for (place, (node, mode)) in arrivals.into_iter().enumerate() {
            let served = served.clone();
            queue((kind, mode), &paths[node], move |_held, result| {
                served.send(result.map(|()| place)).unwrap();
            });
        }
        drop((holder, served));
        assert_eq!(order.iter().collect::<io::Result<Vec<_>>>().unwrap(), [0, 1, 2, 3, 4]);
    }
}

pub fn a_signal_ends_a_wait_and_leaves_no_lock_behind(mounts: &Mounts) {
    extern "C" fn ignore(_: i32) {}
    let action = SigAction::new(SigHandler::Handler(ignore), SaFlags::empty(), SigSet::empty());
    // SAFETY: the handler does nothing, and the old one is not used.
    unsafe { sigaction(Signal::SIGUSR1, &action) }.unwrap();

    for (kind, (here, there)) in KINDS.into_iter().flat_map(|kind| [(kind, (0, 1)), (kind, (1, 0))])
    {
        let paths = paths(mounts, &format!("{kind:?}-{here}"));
        let holder = open(&paths[here]);
        kind.take(&holder, F_WRLCK).unwrap();
        let waiter = queue((kind, F_WRLCK), &paths[there], |file, result| (file, result));
        nix::sys::pthread::pthread_kill(waiter.as_pthread_t(), Signal::SIGUSR1).unwrap();
        let (_still_open, result) = waiter.join().unwrap();
        assert_eq!(errno(result), libc::EINTR);

        kind.take(&holder, F_UNLCK).unwrap();
        kind.wait(&open(&paths[2]), F_WRLCK).unwrap();
    }
}

/// A process that holds a lock. This one must not have the file open on the same mount.
fn holder(kind: Kind, path: &Path) -> Child {
    let path = CString::new(path.as_os_str().as_bytes()).unwrap();
    let lock = move || {
        let file = nix::fcntl::open(&*path, OFlag::O_RDWR, nix::sys::stat::Mode::empty())?;
        kind.set(file.as_fd(), F_WRLCK, false)?;
        std::mem::forget(file);
        Ok(())
    };
    // SAFETY: between the fork and the exec, this only makes system calls.
    unsafe { Command::new("sleep").arg("600").pre_exec(lock).spawn() }.unwrap()
}

pub fn a_killed_holder_frees_its_locks(mounts: &Mounts) {
    for (kind, (here, there)) in KINDS.into_iter().flat_map(|kind| [(kind, (0, 1)), (kind, (1, 2))])
    {
        let paths = paths(mounts, &format!("{kind:?}-{here}"));
        drop(open(&paths[here]));
        let mut holder = holder(kind, &paths[here]);
        let waiter = queue((kind, F_WRLCK), &paths[there], |_, result| result);
        assert!(!waiter.is_finished());
        holder.kill().unwrap();
        holder.wait().unwrap();
        waiter.join().unwrap().unwrap();
    }
}

/// Nothing is synced: whoever gets the lock must see what its last holder wrote.
pub fn locks_keep_a_counter_exact(mounts: &Mounts) {
    const ROUNDS: u64 = 200;
    for kind in KINDS {
        let files = paths(mounts, &format!("{kind:?}")).map(|path| open(&path));
        files[0].set_len(8).unwrap();
        let read = |file: &File| {
            let mut count = [0; 8];
            file.read_exact_at(&mut count, 0).unwrap();
            u64::from_le_bytes(count)
        };
        thread::scope(|scope| {
            for file in &files {
                scope.spawn(move || {
                    for _ in 0..ROUNDS {
                        kind.wait(file, F_WRLCK).unwrap();
                        file.write_all_at(&(read(file) + 1).to_le_bytes(), 0).unwrap();
                        kind.take(file, F_UNLCK).unwrap();
                    }
                });
            }
        });
        assert_eq!(files.each_ref().map(read), [3 * ROUNDS; 3], "{kind:?}");
    }
}
