//! A writer that is killed leaves no zeros before the later writes at a shared offset (promise 2).

use std::ffi::{c_int, c_void};
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{ptr, thread};

use emberfs_harness::wait_for;

use crate::{
    BOTH, Child, Descriptors, REAL, check, check_with, create, in_child, raw_contents,
    wait_until_served,
};

const PAGE: usize = 4096;

fn unreadable_pages() -> *mut c_void {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    unsafe { libc::mmap(ptr::null_mut(), 2 * PAGE, libc::PROT_NONE, flags, -1, 0) }
}

/// Makes a write whose data cannot be read. If the library makes it, `handler` runs in the middle.
fn write_with_a_fault(file: &File, handler: extern "C" fn(c_int)) {
    static PAGES: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
    static HANDLER: AtomicUsize = AtomicUsize::new(0);
    /// The library touches each page before it begins. This lets it, but then hides the first again.
    extern "C" fn allow_one_look(_: c_int) {
        static FAULTS: AtomicUsize = AtomicUsize::new(0);
        let first = PAGES.load(SeqCst);
        unsafe {
            if FAULTS.fetch_add(1, SeqCst) == 0 {
                libc::mprotect(first, PAGE, libc::PROT_READ);
            } else {
                libc::mprotect(first, PAGE, libc::PROT_NONE);
                libc::mprotect(first.add(PAGE), PAGE, libc::PROT_READ);
                libc::signal(libc::SIGSEGV, HANDLER.load(SeqCst));
            }
        }
    }
    PAGES.store(unreadable_pages(), SeqCst);
    HANDLER.store(handler as usize, SeqCst);
    unsafe {
        libc::signal(libc::SIGSEGV, allow_one_look as *const () as usize);
        libc::write(file.as_raw_fd(), PAGES.load(SeqCst).add(PAGE - 4), 8);
    }
}

extern "C" fn die(_: c_int) {
    unsafe { libc::raise(libc::SIGKILL) };
}

#[test]
fn a_child_that_is_killed_in_a_write_leaves_no_zeros_before_its_parent_s_next() {
    check(|dir, _| {
        wait_until_served(dir, || drop(fs::metadata(dir)));
        let mut file = create(&dir.join("file"));
        Child::fork(|| {
            (&file).write_all(b"child ").unwrap();
            write_with_a_fault(&file, die);
            die(0);
        })
        .wait_for_kill();
        file.write_all(b"parent").unwrap();
        assert_eq!(raw_contents(&dir.join("file")), b"child parent");
    });
}

#[test]
fn a_parent_that_is_killed_in_a_write_leaves_no_zeros_before_its_child_s_next() {
    check(|dir, _| {
        let (ended, ending) = std::io::pipe().unwrap();
        Child::fork(|| {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            let mut file = create(&dir.join("file"));
            let mut child = std::process::Command::new("sh");
            child.args(["-c", "read line; printf child"]).stdin(std::process::Stdio::piped());
            #[expect(clippy::zombie_processes, reason = "it outlives its parent")]
            let _child = child.stdout(file.try_clone().unwrap()).stderr(ending).spawn().unwrap();
            file.write_all(b"parent ").unwrap();
            write_with_a_fault(&file, die);
            die(0);
        })
        .wait_for_kill();
        std::io::read_to_string(ended).unwrap();
        assert_eq!(raw_contents(&dir.join("file")), b"parent child");
    });
}

/// Kills a process in the middle of a write, after another thread has had time to do `write_later`.
fn check_no_write_passes(kinds: Descriptors, write_later: fn(&File)) {
    static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
    extern "C" fn die_slowly(signal: c_int) {
        HAS_BEGUN.store(true, SeqCst);
        thread::sleep(Duration::from_millis(300));
        die(signal);
    }
    check_with(kinds, |dir, _| {
        Child::fork(|| {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            let mut file = &create(&dir.join("file"));
            file.write_all(b"first").unwrap();
            thread::scope(|scope| {
                scope.spawn(move || {
                    while !HAS_BEGUN.load(SeqCst) {
                        thread::yield_now();
                    }
                    write_later(file);
                });
                write_with_a_fault(file, die_slowly);
                die(0);
            });
        })
        .wait_for_kill();
        let contents = raw_contents(&dir.join("file"));
        // In a child, so that an expected failure reaches the run that started this one.
        in_child(|| assert!(!contents.contains(&0), "the file has zeros before a later write"));
        assert_eq!(contents, b"first");
    });
}

#[test]
fn no_thread_s_write_passes_one_that_is_under_way() {
    check_no_write_passes(BOTH, |mut file| file.write_all(b"later").unwrap());
}

#[test]
fn no_thread_s_dprintf_passes_a_write_that_is_under_way() {
    unsafe extern "C" {
        fn dprintf(fd: c_int, format: *const libc::c_char, ...) -> c_int;
    }
    check_no_write_passes(BOTH, |file| _ = unsafe { dprintf(file.as_raw_fd(), c"later".as_ptr()) });
}

#[test]
fn no_thread_s_write_through_syscall_passes_one_that_is_under_way() {
    check_no_write_passes(BOTH, |file| unsafe {
        libc::syscall(libc::SYS_write, file.as_raw_fd(), c"later".as_ptr(), 5_usize);
    });
}

/// A handler that leaves by `siglongjmp` never comes back either.
#[test]
fn a_write_whose_fault_handler_never_returns_holds_up_no_other_thread() {
    static HAS_FAULTED: AtomicBool = AtomicBool::new(false);
    extern "C" fn stay(_: c_int) {
        HAS_FAULTED.store(true, SeqCst);
        thread::sleep(emberfs_harness::HANG_TIMEOUT);
        die(0);
    }
    check(|dir, _| {
        in_child(|| {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            let mut file = create(&dir.join("file"));
            let fd = file.as_raw_fd();
            unsafe { libc::signal(libc::SIGSEGV, stay as *const () as usize) };
            thread::spawn(move || unsafe { libc::write(fd, unreadable_pages(), 8) });
            wait_for("the fault", || HAS_FAULTED.load(SeqCst).then_some(())).unwrap();
            file.write_all(b"other").unwrap();
            std::mem::forget(file);
        });
        assert_eq!(raw_contents(&dir.join("file")), b"other");
    });
}

#[test]
#[should_panic(expected = "the file has zeros before a later write")]
fn known_bug_no_thread_s_raw_write_passes_one_that_is_under_way() {
    check_no_write_passes(REAL, |file| _ = rustix::io::write(file, b"later"));
}
