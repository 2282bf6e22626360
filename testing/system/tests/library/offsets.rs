//! A writer that is killed leaves no zeros before the later writes at a shared offset (promise 2).

use std::ffi::{c_int, c_void};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{ptr, thread};

use emberfs_harness::wait_for;
use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};

use crate::{
    BOTH, Child, Descriptors, REAL, check, check_with, create, in_child, raw_contents, raw_open,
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
    check_with(crate::LAZY, |dir, _| {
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
fn no_thread_s_raw_write_passes_one_that_is_under_way() {
    check_no_write_passes(REAL, |file| _ = rustix::io::write(file, b"later"));
}

#[test]
fn no_raw_write_that_follows_an_upgrade_passes_a_write_that_is_under_way() {
    check_no_write_passes(BOTH, |file| {
        unsafe { libc::fcntl(file.as_raw_fd(), libc::F_GETOWN) };
        _ = rustix::io::write(file, b"later");
    });
}

/// Only full pieces share the five seconds of their call. The writer dies as the library reads the
/// byte after the first piece, so the file shows where that piece ended.
#[test]
fn the_pieces_of_a_long_writev_are_full_whatever_its_buffers() {
    const PIECE: usize = emberfs_types::IO_MAX;
    check(|dir, _| {
        let data: Vec<_> = (0..2 * PIECE).map(|at| (at % 251) as u8).collect();
        let append = |name| File::options().append(true).create(true).open(dir.join(name)).unwrap();
        let buffers = |data: &[u8]| -> Vec<_> {
            let buffer = |it: &[u8]| libc::iovec { iov_base: it.as_ptr() as _, iov_len: it.len() };
            data.chunks(300_001).map(buffer).collect()
        };
        let writev = |file: &File, buffers: &[libc::iovec]| unsafe {
            // An append that moves the offset would touch all its buffers first, or be left to the kernel.
            libc::pwritev(file.as_raw_fd(), buffers.as_ptr(), buffers.len().try_into().unwrap(), 0)
        };
        assert_eq!(writev(&append("whole"), &buffers(&data)), data.len().cast_signed());
        assert!(raw_contents(&dir.join("whole")) == data);
        Child::fork(|| {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            let mut buffers = buffers(&data[..PIECE + 5]);
            buffers.push(libc::iovec { iov_base: unreadable_pages(), iov_len: 1 });
            unsafe { libc::signal(libc::SIGSEGV, die as *const () as usize) };
            writev(&append("cut"), &buffers);
        })
        .wait_for_kill();
        assert_eq!(raw_contents(&dir.join("cut")).len(), PIECE);
    });
}

/// `lseek` uses that size whenever its reply has crossed another, as that to somebody's `stat`.
#[test]
fn the_kernel_knows_the_end_of_a_file_that_is_open_only_for_writing() {
    check(|dir, other| {
        let rival = File::from(raw_open(&other.join("mbox"), OFlags::RDWR | OFlags::CREATE));
        let file = File::options().write(true).open(dir.join("mbox")).unwrap();
        in_child(|| {});
        for size in [8, 16, 4] {
            rival.set_len(size).and_then(|()| rival.sync_all()).unwrap();
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            assert_eq!(statx(&file, "", flags, StatxFlags::SIZE).unwrap().stx_size, size);
        }
    });
}

/// Reads the records of a growing file through one descriptor, in four threads or processes.
#[test]
fn readers_that_share_an_offset_get_each_record_once() {
    const RECORDS: u32 = 300;
    check(|dir, _| {
        for forks in [false, true] {
            let path = dir.join(forks.to_string());
            let (mut writer, reader) = (create(&path), File::open(&path).unwrap());
            let (mut seen, report) = std::io::pipe().unwrap();
            let read = || {
                let (mut record, mut is_over) = ([0; 4], false);
                loop {
                    match (&reader).read(&mut record).unwrap() {
                        0 if is_over => return,
                        0 => is_over = fs::metadata(&path).unwrap().len() == u64::from(RECORDS) * 4,
                        len => (&report).write_all(&record[..len]).unwrap(),
                    }
                }
            };
            let children: Vec<_> = (0..4).filter(|_| forks).map(|_| Child::fork(read)).collect();
            thread::scope(|scope| {
                (0..4).filter(|_| !forks).for_each(|_| _ = scope.spawn(read));
                for record in 0..RECORDS {
                    writer.write_all(&record.to_be_bytes()).unwrap();
                    thread::sleep(Duration::from_micros(500));
                }
            });
            children.into_iter().for_each(Child::wait);
            drop(report);
            let mut all = Vec::new();
            seen.read_to_end(&mut all).unwrap();
            let mut all: Vec<_> =
                all.as_chunks().0.iter().map(|it| u32::from_be_bytes(*it)).collect();
            all.sort_unstable();
            assert!(all.iter().copied().eq(0..RECORDS), "forks: {forks}, read: {}", all.len());
        }
    });
}
