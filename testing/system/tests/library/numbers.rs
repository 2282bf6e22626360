//! No descriptor number that a program picks collides with one that the library keeps for itself.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::{mem, ptr, thread};

use emberfs_system::EMBERFS;
use rustix::fs::{FlockOperation, OFlags, fcntl_lock};

use crate::{LAZY, check_with, create, errno, in_child, raw_contents, raw_open, served};

fn is_open_in_kernel(fd: RawFd) -> bool {
    rustix::io::fcntl_getfd(unsafe { std::os::fd::BorrowedFd::borrow_raw(fd) }).is_ok()
}

fn high_numbers() -> Vec<RawFd> {
    (100..1024).filter(|&fd| is_open_in_kernel(fd)).collect()
}

fn set_limit(limit: u64) {
    let limit = libc::rlimit { rlim_cur: limit, rlim_max: 1024 };
    assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &raw const limit) }, 0);
}

/// Gives `act` each of the library's numbers in turn, under two limits. The library must go on serving.
fn check_each_number(act: impl Fn(&Path, RawFd)) {
    check_with(LAZY, |dir, other| {
        for limit in [256, 1024] {
            in_child(|| {
                set_limit(limit);
                assert_eq!(unsafe { libc::close_range(100, u32::MAX, 0) }, 0);
                let file = create(&dir.join(limit.to_string()));
                assert_eq!(unsafe { libc::lockf(file.as_raw_fd(), libc::F_LOCK, 0) }, 0);
                let numbers = high_numbers();
                assert!(numbers.len() >= 4, "a template, a spare, a socket and a lock owner");
                for number in numbers {
                    act(dir, number);
                }
                served(dir, || {
                    file.sync_all().and_then(|()| fs::write(dir.join("new"), "x")).unwrap();
                });
                let rival = raw_open(&other.join(limit.to_string()), OFlags::RDWR);
                assert!(fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive).is_err());
            });
        }
    });
}

#[test]
fn the_library_s_numbers_look_free() {
    check_each_number(|_, fd| unsafe {
        let calls: [&dyn Fn() -> i64; 12] = [
            &|| libc::fcntl(fd, libc::F_GETFD).into(),
            &|| libc::fcntl(fd, libc::F_GETFL).into(),
            &|| libc::fstat(fd, &mut mem::zeroed()).into(),
            &|| libc::write(fd, c"x".as_ptr().cast(), 1) as i64,
            &|| libc::shutdown(fd, libc::SHUT_RDWR).into(),
            &|| libc::ioctl(fd, libc::FIONCLEX).into(),
            &|| (libc::isatty(fd) - 1).into(),
            &|| libc::fstatat(fd, c"name".as_ptr(), &mut mem::zeroed(), 0).into(),
            &|| libc::dup(fd).into(),
            &|| libc::dup2(fd, fd).into(),
            &|| libc::close(fd).into(),
            &|| libc::syscall(libc::SYS_close, fd),
        ];
        for (index, call) in calls.iter().enumerate() {
            let result = (call(), io::Error::last_os_error().raw_os_error());
            assert_eq!(result, (-1, Some(libc::EBADF)), "call {index} on {fd}");
        }
        assert_eq!(libc::posix_fadvise(fd, 0, 0, libc::POSIX_FADV_NORMAL), libc::EBADF);
    });
}

#[test]
fn a_copy_of_a_closed_number_fails_although_the_library_moves_to_that_number() {
    let ways: [fn(RawFd, RawFd) -> i64; 3] = [
        |old, new| unsafe { libc::dup2(old, new) }.into(),
        |old, new| unsafe { libc::fcntl(old, libc::F_DUPFD, new) }.into(),
        |old, new| unsafe { libc::syscall(libc::SYS_dup3, old, new, 0) },
    ];
    check_each_number(|_, first| {
        for copy in ways {
            let free = (first / 32 * 32..1024).find(|&fd| !is_open_in_kernel(fd)).unwrap();
            let result = copy(free, high_numbers()[0]);
            assert_eq!(
                (result, io::Error::last_os_error().raw_os_error()),
                (-1, Some(libc::EBADF))
            );
        }
    });
}

#[test]
fn a_program_gets_any_number_that_it_asks_for() {
    let ways: [fn(RawFd, RawFd) -> i64; 5] = [
        |old, new| unsafe { libc::dup2(old, new) }.into(),
        |old, new| unsafe { libc::dup3(old, new, libc::O_CLOEXEC) }.into(),
        |old, new| unsafe { libc::fcntl(old, libc::F_DUPFD, new) }.into(),
        |old, new| unsafe { libc::syscall(libc::SYS_dup3, old, new, 0) },
        |old, new| unsafe { libc::syscall(libc::SYS_fcntl, old, libc::F_DUPFD_CLOEXEC, new) },
    ];
    check_each_number(|dir, _| {
        for (copy, index) in ways.iter().flat_map(|way| (0..4).map(move |index| (way, index))) {
            let (log, number) = (File::create(dir.join("log")).unwrap(), high_numbers()[index]);
            assert_eq!(copy(log.as_raw_fd(), number), i64::from(number));
            unsafe { File::from_raw_fd(number) }.write_all(b"line").unwrap();
            assert_eq!(raw_contents(&dir.join("log")), b"line");
        }
    });
}

#[test]
fn closing_a_range_closes_only_the_program_s_descriptors() {
    check_each_number(|_, number| unsafe {
        let before = high_numbers();
        assert_eq!([libc::dup2(2, 100), libc::dup2(2, number)], [100, number]);
        assert!(libc::fcntl(2, libc::F_DUPFD, number) > number);
        assert_eq!(libc::close_range(100, u32::MAX, 0), 0);
        let left = high_numbers();
        assert_eq!(left.len(), before.len());
        assert!(left.into_iter().all(|fd| libc::fcntl(fd, libc::F_GETFD) == -1));
    });
}

#[test]
fn a_spawned_child_gets_any_number_that_its_file_actions_ask_for() {
    check_each_number(|dir, number| unsafe {
        let (mut actions, mut child, mut status) = (mem::zeroed(), 0, -1);
        libc::posix_spawn_file_actions_init(&raw mut actions);
        let log = File::create(dir.join("log")).unwrap();
        libc::posix_spawn_file_actions_adddup2(&raw mut actions, log.as_raw_fd(), number);
        let script = std::ffi::CString::new(format!("echo line >&{number}")).unwrap();
        let words = [c"bash".as_ptr(), c"-c".as_ptr(), script.as_ptr(), ptr::null()];
        let (arguments, none) = (words.as_ptr().cast(), words[3..].as_ptr().cast());
        libc::posix_spawnp(
            &raw mut child,
            words[0],
            &raw const actions,
            ptr::null(),
            arguments,
            none,
        );
        assert_eq!((libc::waitpid(child, &raw mut status, 0), status), (child, 0));
        assert_eq!(raw_contents(&dir.join("log")), b"line\n");
    });
}

#[test]
fn a_program_can_take_every_number_below_its_limit() {
    check_with(LAZY, |dir, _| {
        in_child(|| {
            set_limit(128);
            let mut file = create(&dir.join("file"));
            let numbers = file.as_raw_fd() + 1..128;
            numbers
                .clone()
                .for_each(|fd| assert_eq!(unsafe { libc::dup2(file.as_raw_fd(), fd) }, fd));
            for fd in numbers.clone() {
                unsafe { File::from_raw_fd(fd) }.write_all(b"x").unwrap();
            }
            file.write_all(b"x").and_then(|()| file.sync_all()).unwrap();
            assert_eq!(raw_contents(&dir.join("file")).len(), numbers.len() + 1);
        });
    });
}

#[test]
fn the_doorbell_never_rings_on_a_socket_that_has_taken_its_number() {
    check_with(LAZY, |dir, _| {
        let (file, (near, mut far)) = (create(&dir.join("file")), UnixStream::pair().unwrap());
        thread::scope(|scope| {
            let ringer = scope.spawn(|| {
                for _ in 0..500 {
                    thread::sleep(std::time::Duration::from_millis(1));
                    file.sync_all().and_then(|()| File::open(dir.join("file"))).unwrap();
                }
            });
            for fd in (512..520).cycle().take_while(|_| !ringer.is_finished()) {
                assert_eq!(unsafe { (libc::dup2(near.as_raw_fd(), fd), libc::close(fd)) }, (fd, 0));
            }
        });
        far.set_nonblocking(true).unwrap();
        assert_eq!(errno(far.read(&mut [0])), libc::EAGAIN);
    });
}

#[test]
fn bash_can_redirect_to_the_library_s_numbers() {
    check_with(LAZY, |dir, _| {
        for fd in 512..516 {
            let script = format!("echo >$0/used; exec {fd}>>$0/{fd}; echo line >&{fd}");
            let mut bash = Command::new(*EMBERFS);
            assert!(
                bash.args(["exec", "bash", "-c", &script]).arg(dir).status().unwrap().success()
            );
            assert_eq!(raw_contents(&dir.join(fd.to_string())), b"line\n");
        }
    });
}
