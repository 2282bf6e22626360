//! A wait for a lock ends as it would in the kernel (R15).

use std::ffi::c_int;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{io, mem, ptr};

use emberfs_harness::wait_for;
use emberfs_system::EMBERFS;
use rustix::fs::{FlockOperation, OFlags, fcntl_lock};

use crate::{LAZY, check_with, create, in_child, raw_open, served, wait_until_served};

fn check(test: impl FnOnce(&Path, &Path)) {
    check_with(LAZY, |dir, other| {
        in_child(|| {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            test(dir, other);
        });
    });
}

fn lockf(file: &File, command: i32) -> Option<i32> {
    let result = unsafe { libc::lockf(file.as_raw_fd(), command, 0) };
    io::Error::last_os_error().raw_os_error().filter(|_| result != 0)
}

unsafe extern "C" {
    fn ualarm(microseconds: u32, interval: u32) -> u32;
}

#[test]
fn a_wait_for_a_lock_needs_no_kernel_and_obeys_sa_restart() {
    static HOLDER: AtomicI32 = AtomicI32::new(-1);
    static UNTIL_UNLOCK: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn handle(_: c_int) {
        if UNTIL_UNLOCK.fetch_sub(1, SeqCst) == 1 {
            let holder = unsafe { BorrowedFd::borrow_raw(HOLDER.load(SeqCst)) };
            fcntl_lock(holder, FlockOperation::Unlock).unwrap();
        }
    }
    check(|dir, other| {
        let file = create(&dir.join("file"));
        let holder = raw_open(&other.join("file"), OFlags::RDWR);
        HOLDER.store(holder.as_raw_fd(), SeqCst);
        assert_eq!(lockf(&file, libc::F_ULOCK), None);
        fcntl_lock(&holder, FlockOperation::LockExclusive).unwrap();
        for (flags, signals, expected) in [(0, 0, Some(libc::EINTR)), (libc::SA_RESTART, 10, None)]
        {
            let mut action: libc::sigaction = unsafe { mem::zeroed() };
            (action.sa_sigaction, action.sa_flags) = (handle as *const () as usize, flags);
            unsafe { libc::sigaction(libc::SIGALRM, &raw const action, ptr::null_mut()) };
            UNTIL_UNLOCK.store(signals, SeqCst);
            let result = served(dir, || {
                unsafe { ualarm(10_000, 10_000) };
                let result = lockf(&file, libc::F_LOCK);
                unsafe { ualarm(0, 0) };
                result
            });
            assert_eq!(result, expected);
        }
    });
}

/// Rust can neither be left by `longjmp` nor be cancelled, so these cases are in C.
const PROGRAM: &str = r"
#include <fcntl.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/file.h>
#include <unistd.h>
static sigjmp_buf timeout;
static void leave(int signal) { siglongjmp(timeout, 1); }
static void *wait_for_lock(void *path) { lockf(open(path, O_RDWR), F_LOCK, 0); return 0; }
static void *write_for_ever(void *fd) { for (;;) pwrite(*(int *)fd, &fd, 1, 0); }
int main(int count, char **arguments) {
    char *near = arguments[2], *far = arguments[3];
    int waiter = open(near, O_RDWR), holder = open(far, O_RDWR);
    if (arguments[1][0] == 'j') {
        if (flock(holder, LOCK_EX)) return 2;
        signal(SIGALRM, leave);
        if (!sigsetjmp(timeout, 1)) { ualarm(200000, 0); flock(waiter, LOCK_EX); return 2; }
        close(waiter);
        /* A waiter that is left would get the lock here, and keep it. */
        return flock(holder, LOCK_UN) || flock(holder, LOCK_EX | LOCK_NB);
    }
    pthread_t thread;
    if (arguments[1][0] == 'w') pthread_create(&thread, 0, write_for_ever, &waiter);
    else if (lockf(holder, F_LOCK, 0) || pthread_create(&thread, 0, wait_for_lock, near)) return 2;
    usleep(200000);
    alarm(30);
    return pthread_cancel(thread) || pthread_join(thread, 0);
}
";

fn check_program(case: &str) {
    check(|dir, other| {
        let scratch = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let [source, program] = ["case.c", "case"].map(|name| scratch.path().join(name));
        fs::write(&source, PROGRAM).unwrap();
        let built = Command::new("cc").arg("-pthread").arg("-o").args([&program, &source]).status();
        assert!(built.unwrap().success());
        create(&dir.join("file")).sync_all().unwrap();
        let mut run = Command::new(*EMBERFS);
        run.arg("exec").arg(program).arg(case).args([dir, other].map(|it| it.join("file")));
        assert_eq!(run.status().unwrap().code(), Some(0));
    });
}

#[test]
fn a_handler_that_leaves_a_wait_by_longjmp_ends_the_wait() {
    check_program("jump");
}

#[test]
fn a_thread_that_waits_for_a_lock_can_be_cancelled() {
    check_program("cancel");
}

#[test]
fn a_thread_that_keeps_writing_can_be_cancelled() {
    check_program("write");
}

#[test]
fn a_wait_that_another_threads_exec_has_ended_gets_no_lock() {
    check(|dir, other| {
        let holder = raw_open(&other.join("file"), OFlags::RDWR | OFlags::CREATE);
        fcntl_lock(&holder, FlockOperation::LockExclusive).unwrap();
        let ((stdin, open), (mut ran, stdout)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let child = crate::Child::fork(|| {
            let file = File::options().write(true).open(dir.join("file")).unwrap();
            assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETFD, 0) }, 0);
            std::thread::spawn(move || lockf(&file, libc::F_LOCK));
            std::thread::sleep(Duration::from_millis(200));
            let error = Command::new("sh")
                .args(["-c", "echo; read line"])
                .stdin(stdin)
                .stdout(stdout)
                .exec();
            panic!("{error}");
        });
        ran.read_exact(&mut [0]).unwrap();
        fcntl_lock(&holder, FlockOperation::Unlock).unwrap();
        std::thread::sleep(Duration::from_millis(100));
        wait_for("the lock", || fcntl_lock(&holder, FlockOperation::NonBlockingLockExclusive).ok())
            .unwrap();
        (&open).write_all(b"\n").unwrap();
        child.wait();
    });
}
