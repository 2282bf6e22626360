//! A writer that is killed leaves no zeros before the later writes at a shared offset (promise 2).

use std::ffi::c_int;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{ptr, thread};

use crate::{Child, check, create, raw_contents, wait_until_served};

/// Makes a write whose data cannot be read. If the library makes it, `handler` runs in the middle.
fn write_with_a_fault(file: &File, handler: extern "C" fn(c_int)) {
    unsafe {
        libc::signal(libc::SIGSEGV, handler as *const () as usize);
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        let data = libc::mmap(ptr::null_mut(), 4096, libc::PROT_NONE, flags, -1, 0);
        libc::write(file.as_raw_fd(), data, 8);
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

#[test]
fn no_thread_s_write_passes_one_that_is_under_way() {
    static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
    extern "C" fn die_slowly(signal: c_int) {
        HAS_BEGUN.store(true, SeqCst);
        thread::sleep(Duration::from_millis(300));
        die(signal);
    }
    check(|dir, _| {
        Child::fork(|| {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            let mut file = &create(&dir.join("file"));
            file.write_all(b"first").unwrap();
            thread::scope(|scope| {
                scope.spawn(move || {
                    while !HAS_BEGUN.load(SeqCst) {
                        thread::yield_now();
                    }
                    file.write_all(b"later").unwrap();
                });
                write_with_a_fault(file, die_slowly);
                die(0);
            });
        })
        .wait_for_kill();
        assert_eq!(raw_contents(&dir.join("file")), b"first");
    });
}
