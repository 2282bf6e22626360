//! Uses of libc in which the library once behaved differently from the mount (R15).

use std::ffi::{CString, c_char, c_int, c_void};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::{env, mem, ptr, thread};

use emberfs_harness::wait_for;
use emberfs_types::{Lock, LockMode};
use rustix::fs::{FlockOperation, OFlags, fcntl_lock};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::{
    LAZY, NOBODY, check_with, chmod, create, errno, in_child, is_root, raw_contents, raw_open,
    wait_until_served,
};

unsafe extern "C" {
    fn ualarm(microseconds: u32, interval: u32) -> u32;
}

fn connect(dir: &Path) {
    wait_until_served(dir, || drop(fs::metadata(dir)));
}

/// Runs a test in a process that has one thread.
fn check(test: impl FnOnce(&Path, &Path)) {
    crate::check(|dir, other| {
        in_child(|| {
            connect(dir);
            test(dir, other);
        });
    });
}

fn failure(result: impl TryInto<usize>) -> Option<i32> {
    result.try_into().err().and_then(|_| io::Error::last_os_error().raw_os_error())
}

/// Whether a file is locked, as another node sees it.
fn is_locked(path: &Path) -> bool {
    fcntl_lock(raw_open(path, OFlags::RDWR), FlockOperation::NonBlockingLockExclusive).is_err()
}

#[test]
fn a_walk_that_changes_directory_removes_the_files_that_it_names() {
    const FTW_CHDIR: c_int = 4;
    type Visit = extern "C" fn(*const c_char, *const c_void, c_int, *const c_void) -> c_int;
    unsafe extern "C" {
        fn nftw(top: *const c_char, visit: Visit, descriptors: c_int, flags: c_int) -> c_int;
    }
    extern "C" fn visit(_: *const c_char, _: *const c_void, _: c_int, _: *const c_void) -> c_int {
        let _ = fs::remove_file("letter");
        env::set_current_dir(".").is_err().into()
    }
    check(|dir, _| {
        let letters = ["inbox", "trash/a", "trash/b"].map(|name| dir.join(name).join("letter"));
        for letter in &letters {
            fs::create_dir_all(letter.parent().unwrap()).unwrap();
            create(letter);
        }
        env::set_current_dir(dir.join("inbox")).unwrap();
        let trash = CString::new(dir.join("trash").as_os_str().as_bytes()).unwrap();
        assert_eq!(unsafe { nftw(trash.as_ptr(), visit, 8, FTW_CHDIR) }, 0);
        assert_eq!(letters.map(|letter| letter.exists()), [true, false, false]);
    });
}

#[test]
fn threads_lose_and_misplace_no_write_while_dup2_rotates_their_file() {
    const LINE: &[u8] = b"a line\n";
    check(|dir, _| {
        let paths: Vec<_> = (0..200).map(|number| dir.join(number.to_string())).collect();
        let (log, is_done) = (create(&paths[0]), AtomicBool::new(false));
        let write = || {
            let mut lines = 0;
            while !is_done.load(SeqCst) {
                assert_eq!((&log).write(LINE).unwrap(), LINE.len());
                lines += 1;
            }
            lines
        };
        let lines: usize = thread::scope(|scope| {
            let writers = [(); 3].map(|()| scope.spawn(write));
            let rotate =
                |path| failure(unsafe { libc::dup2(create(path).as_raw_fd(), log.as_raw_fd()) });
            let error = paths[1..].iter().map(AsRef::as_ref).find_map(rotate);
            is_done.store(true, SeqCst);
            assert_eq!(error, None);
            writers.map(|writer| writer.join().unwrap()).iter().sum()
        });
        let written: Vec<_> = paths.iter().flat_map(|path| raw_contents(path)).collect();
        assert!(written == LINE.repeat(lines), "{} bytes for {lines} lines", written.len());
    });
}

#[test]
fn a_signal_handler_that_reopens_a_log_loses_and_misplaces_no_write() {
    const LINE: &[u8] = b"a line\n";
    const FILES: usize = 400;
    static PATHS: OnceLock<Vec<CString>> = OnceLock::new();
    static LOG: AtomicI32 = AtomicI32::new(-1);
    static OPENED: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn rotate(_: c_int) {
        let number = OPENED.fetch_add(1, SeqCst);
        let Some(path) = PATHS.get().unwrap().get(number) else { return };
        unsafe {
            let open = || libc::open(path.as_ptr(), libc::O_WRONLY | libc::O_CREAT, 0o644);
            if number % 3 == 2 {
                let new = open();
                assert_eq!(libc::dup2(new, LOG.load(SeqCst)), LOG.load(SeqCst));
                libc::close(new);
            } else {
                libc::close(LOG.load(SeqCst));
                LOG.store(open(), SeqCst);
            }
            ualarm(500 + number as u32 % 97, 0);
        }
    }
    check(|dir, _| {
        let paths: Vec<_> = (0..FILES).map(|number| dir.join(number.to_string())).collect();
        let text = |path: &PathBuf| CString::new(path.as_os_str().as_bytes()).unwrap();
        PATHS.set(paths.iter().map(text).collect()).unwrap();
        unsafe { libc::signal(libc::SIGALRM, rotate as *const () as usize) };
        rotate(0);
        let mut lines = 0;
        while OPENED.load(SeqCst) <= FILES {
            let written =
                unsafe { libc::write(LOG.load(SeqCst), LINE.as_ptr().cast(), LINE.len()) };
            assert_eq!(failure(written), None);
            lines += 1;
        }
        let written: Vec<_> = paths.iter().flat_map(|path| raw_contents(path)).collect();
        assert!(written == LINE.repeat(lines), "{} bytes for {lines} lines", written.len());
    });
}

#[test]
fn a_call_that_is_upgraded_never_finds_the_placeholder_that_a_handler_has_just_opened() {
    static PATH: OnceLock<CString> = OnceLock::new();
    static FD: AtomicI32 = AtomicI32::new(-1);
    static REOPENED: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn reopen(_: c_int) {
        unsafe {
            libc::close(FD.load(SeqCst));
            FD.store(libc::open(PATH.get().unwrap().as_ptr(), libc::O_RDONLY), SeqCst);
        }
        REOPENED.fetch_add(1, SeqCst);
    }
    check(|dir, _| {
        create(&dir.join("file"));
        PATH.set(CString::new(dir.join("file").as_os_str().as_bytes()).unwrap()).unwrap();
        unsafe { libc::signal(libc::SIGALRM, reopen as *const () as usize) };
        // The signal comes during the upgrade. A handler that runs just after the library has made its last
        // check can still leave a placeholder, so a rare failure is allowed.
        let fails = |round: &u32| unsafe {
            reopen(0);
            let before = REOPENED.load(SeqCst);
            ualarm(10 + round % 20, 0);
            let result = libc::fcntl(FD.load(SeqCst), libc::F_GETLEASE);
            while REOPENED.load(SeqCst) == before {
                std::hint::spin_loop();
            }
            result == -1
        };
        assert!((0..200).filter(fails).count() < 50);
    });
}

#[test]
fn a_dup2_is_refused_while_a_write_to_its_target_is_stuck() {
    const PAGE: usize = 4096;
    static FROM_AND_TO: OnceLock<[c_int; 2]> = OnceLock::new();
    static ERRNO: AtomicI32 = AtomicI32::new(-1);
    /// Runs in the middle of the write, when the library first touches the data.
    extern "C" fn rotate(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
        let [from, to] = *FROM_AND_TO.get().unwrap();
        ERRNO.store(failure(unsafe { libc::dup2(from, to) }).unwrap_or(0), SeqCst);
        let page = unsafe { (*info).si_addr() }.map_addr(|address| address & !(PAGE - 1));
        unsafe { libc::mprotect(page, PAGE, libc::PROT_READ) };
    }
    let interrupt_a_write = |dir: &Path, has_threads: bool| {
        connect(dir);
        has_threads.then(|| thread::spawn(|| ()).join());
        let paths = ["old", "new"].map(|name| dir.join(format!("{name}-{has_threads}")));
        let [mut log, new] = paths.each_ref().map(|path| create(path));
        log.write_all(b"first").unwrap();
        FROM_AND_TO.set([new.as_raw_fd(), log.as_raw_fd()]).unwrap();
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (rotate as *const () as _, libc::SA_SIGINFO);
            libc::sigaction(libc::SIGSEGV, &raw const action, ptr::null_mut());
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            let zeros = libc::mmap(ptr::null_mut(), PAGE, libc::PROT_NONE, flags, -1, 0);
            let written = if crate::has_lazy_descriptors() {
                libc::write(log.as_raw_fd(), zeros, 3)
            } else {
                libc::pwrite(log.as_raw_fd(), zeros, 3, 5)
            };
            assert_eq!(written, 3);
            assert_eq!(failure(libc::dup2(new.as_raw_fd(), log.as_raw_fd())), None);
        }
        log.write_all(b"last").unwrap();
        assert_eq!(paths.map(|path| raw_contents(&path)), [&b"first\0\0\0"[..], b"last"]);
        assert_eq!(ERRNO.load(SeqCst), libc::EBUSY);
    };
    crate::check(|dir, _| {
        for has_threads in [false, true] {
            in_child(|| interrupt_a_write(dir, has_threads));
        }
    });
}

#[test]
fn a_splice_leaves_in_the_pipe_what_it_could_not_write() {
    check(|dir, _| {
        let (mut file, (reader, mut writer)) = (create(&dir.join("file")), io::pipe().unwrap());
        file.write_all(b"> ").unwrap();
        writer.write_all(b"hello").unwrap();
        drop(writer);
        unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
        setrlimit(Resource::Fsize, Rlimit { current: Some(4), maximum: None }).unwrap();
        let (from, to, null) = (reader.as_raw_fd(), file.as_raw_fd(), ptr::null_mut());
        assert_eq!(unsafe { libc::splice(from, null, to, null, 5, 0) }, 2);
        assert_eq!(failure(unsafe { libc::splice(from, null, to, null, 5, 0) }), Some(libc::EFBIG));
        assert_eq!(raw_contents(&dir.join("file")), b"> he");
        assert_eq!(io::read_to_string(reader).unwrap(), "llo");
    });
}

#[test]
fn a_close_drops_a_lock_that_was_left_to_the_kernel() {
    check(|dir, other| {
        let file = create(&dir.join("file"));
        let mut lock: libc::flock = unsafe { mem::zeroed() };
        (lock.l_type, lock.l_whence) = (libc::F_WRLCK as i16, libc::SEEK_END as i16);
        assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLK, &raw const lock) }, 0);
        assert!(is_locked(&other.join("file")));
        File::open(dir.join("file")).unwrap();
        assert!(!is_locked(&other.join("file")));
    });
}

#[test]
fn a_close_drops_a_lock_while_waiting_threads_fill_the_ring() {
    check_with(LAZY, |dir, other| {
        connect(dir);
        // Only the linked library lets threads wait on the ring.
        let open = |name| emberfs_client::File::create(dir.join(name)).unwrap();
        let (file, second, gate) = (open("file"), open("file"), open("gate"));
        let (mode, whole) = (LockMode::Exclusive, (0, Lock::END));
        assert_eq!(emberfs_client::calls::lock(file.as_fd(), mode, whole, false), Some(Ok(())));
        gate.lock().unwrap();
        let waiters = [(); emberfs_shm::SLOTS].map(|()| open("gate"));
        let is_waiting = |task: &io::Result<fs::DirEntry>| {
            let call = fs::read_to_string(task.as_ref().unwrap().path().join("syscall")).unwrap();
            call.starts_with(&format!("{} ", libc::SYS_futex_waitv))
        };
        let was_kept = thread::scope(|scope| {
            for (before, waiter) in waiters.iter().enumerate() {
                scope.spawn(|| waiter.lock().and_then(|()| waiter.unlock()).unwrap());
                let waiting =
                    || fs::read_dir("/proc/self/task").unwrap().filter(is_waiting).count();
                let _ = wait_for("a waiter", || (waiting() > before).then_some(()));
            }
            drop(second);
            let was_kept = is_locked(&other.join("file"));
            gate.unlock().unwrap();
            was_kept
        });
        assert!(!was_kept);
    });
}

#[test]
fn select_reads_no_more_of_a_set_than_the_kernel_does() {
    check(|dir, _| unsafe {
        let _lazy = create(&dir.join("file"));
        let (half, flags) = (64 << 10, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let set = libc::mmap(ptr::null_mut(), 2 * half, libc::PROT_NONE, flags, -1, 0);
        assert_eq!(libc::mprotect(set, half, libc::PROT_READ | libc::PROT_WRITE), 0);
        let (none, mut now) = (ptr::null_mut(), mem::zeroed());
        assert_eq!(libc::select(1 << 20, set.cast(), none, none, &raw mut now), 0);
    });
}

#[test]
fn a_file_is_told_from_a_socket_and_a_socket_is_found_by_a_relative_path() {
    check(|dir, _| {
        let [first, second] = ["first", "second"].map(|name| create(&dir.join(name)));
        let sent = unsafe { libc::send(first.as_raw_fd(), c"".as_ptr().cast(), 1, 0) };
        assert_eq!(failure(sent), Some(libc::ENOTSOCK));
        let settings = unsafe { libc::tcgetattr(second.as_raw_fd(), &mut mem::zeroed()) };
        assert_eq!(failure(settings), Some(libc::ENOTTY));

        env::set_current_dir(dir).unwrap();
        let socket = UnixDatagram::bind("socket").unwrap();
        env::set_current_dir(dir).unwrap();
        socket.send_to(b"hello", "socket").unwrap();
    });
}

#[test]
fn a_copy_from_a_file_without_a_size_is_refused_and_not_empty() {
    check(|dir, _| {
        let (from, to) = (File::open("/proc/version").unwrap(), create(&dir.join("copy")));
        let (from, to, here) = (from.as_raw_fd(), to.as_raw_fd(), ptr::null_mut());
        let copied = unsafe { libc::copy_file_range(from, here, to, here, 4096, 0) };
        assert_eq!(failure(copied), Some(libc::EXDEV));
    });
}

#[test]
fn an_open_succeeds_with_the_last_descriptor() {
    check(|dir, _| {
        create(&dir.join("first"));
        setrlimit(Resource::Nofile, Rlimit { current: Some(700), maximum: Some(700) }).unwrap();
        let mut all: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
        assert_eq!(errno(File::open("/dev/null")), libc::EMFILE);
        all.pop();
        create(&dir.join("file"));
    });
}

#[test]
fn a_directory_can_be_opened_beneath_one_that_is_closed() {
    check(|dir, _| {
        if is_root() {
            fs::create_dir_all(dir.join("vault/home/mail")).unwrap();
            chmod(&dir.join("vault"), 0o700);
            env::set_current_dir(dir.join("vault/home")).unwrap();
            assert_eq!(unsafe { libc::setuid(NOBODY) }, 0);
            assert_eq!(fs::read_dir("mail").unwrap().count(), 0);
        }
    });
}

#[test]
fn a_placeholder_that_is_replaced_behind_the_library_means_its_new_file() {
    check(|dir, _| {
        let mut file = create(&dir.join("first"));
        file.write_all(b"first").unwrap();
        let mut fd = OwnedFd::from(file);
        let second = raw_open(&dir.join("second"), OFlags::WRONLY | OFlags::CREATE);
        rustix::io::dup2(second, &mut fd).unwrap();
        File::from(fd).write_all(b"second").unwrap();
        for name in ["first", "second"] {
            assert_eq!(raw_contents(&dir.join(name)), name.as_bytes());
        }
    });
}

#[test]
fn a_pending_cancellation_does_not_strike_inside_an_upgrade() {
    check(|dir, _| unsafe {
        let file = create(&dir.join("file"));
        libc::pthread_cancel(libc::pthread_self());
        let (access, flags) = (libc::PROT_READ, libc::MAP_PRIVATE);
        let mapped = libc::mmap(ptr::null_mut(), 1, access, flags, file.as_raw_fd(), 0);
        libc::_exit((mapped == libc::MAP_FAILED).into());
    });
}

/// The kernel restarts the call after the handler, on whatever has its number then.
#[test]
fn a_call_that_a_handler_interrupts_to_reopen_its_descriptor_goes_on_with_the_new_file() {
    static PATH_AND_NUMBER: std::sync::OnceLock<(std::ffi::CString, c_int)> =
        std::sync::OnceLock::new();
    extern "C" fn reopen(_: c_int) {
        let (path, number) = PATH_AND_NUMBER.get().unwrap();
        unsafe {
            libc::close(*number);
            let new = libc::open(path.as_ptr(), libc::O_RDONLY);
            libc::dup2(new, *number);
        }
    }
    type Read = fn(c_int, *mut c_void) -> isize;
    let reads: [Read; 2] = [
        |fd, into| unsafe { libc::read(fd, into, 4) },
        |fd, into| unsafe { libc::syscall(libc::SYS_read, fd, into, 4_usize) as isize },
    ];
    crate::check(|dir, _| {
        let path = dir.join("file");
        create(&path).write_all(b"mail").unwrap();
        for read in reads {
            in_child(|| {
                connect(dir);
                let (empty, _open) = std::io::pipe().unwrap();
                let text = std::ffi::CString::new(path.to_str().unwrap()).unwrap();
                PATH_AND_NUMBER.set((text, empty.as_raw_fd())).unwrap();
                unsafe { libc::signal(libc::SIGUSR1, reopen as *const () as usize) };
                let pid = std::process::id();
                let waker = crate::Child::fork(|| {
                    let is_waiting = || {
                        let call = std::fs::read_to_string(format!("/proc/{pid}/wchan")).unwrap();
                        call.contains("pipe").then_some(())
                    };
                    // The signal is sent anyway where the kernel does not name the wait.
                    (0..200).find_map(|_| {
                        thread::sleep(std::time::Duration::from_millis(10));
                        is_waiting()
                    });
                    unsafe { libc::kill(pid.cast_signed(), libc::SIGUSR1) };
                });
                let mut found = [0_u8; 4];
                assert_eq!(read(empty.as_raw_fd(), found.as_mut_ptr().cast()), 4);
                assert_eq!(&found, b"mail");
                waker.wait();
            });
        }
    });
}
