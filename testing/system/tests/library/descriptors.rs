//! The two ways in agree, however a descriptor is shared (R15).

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{IoSlice, IoSliceMut, Read, Seek, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, IntoRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::thread::{self, ScopedJoinHandle};

use emberfs_system::EMBERFS;
use rustix::fs::{FlockOperation, OFlags, fcntl_lock, fcntl_setfl, flock, tell};
use rustix::io::Errno;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::{
    Child, check, check_raw, create, errno, has_lazy_descriptors, in_child, raw_contents, raw_open,
    served,
};

fn put(mut file: &File, text: &str) {
    file.write_all(text.as_bytes()).unwrap();
}

/// Sets `O_APPEND` behind the library's back, or through libc if the descriptor is lazy.
fn start_appending(file: &File) {
    if fcntl_setfl(file, OFlags::APPEND) == Err(Errno::BADF) {
        assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETFL, libc::O_APPEND) }, 0);
    }
}

/// The offset that the kernel has, or that the library has if the descriptor is lazy.
fn offset(mut file: &File) -> u64 {
    tell(file).unwrap_or_else(|_| file.stream_position().unwrap())
}

fn lockf(file: &File, command: i32) -> i32 {
    unsafe { libc::lockf(file.as_raw_fd(), command, 0) }
}

#[test]
fn calls_on_an_open_file_ask_the_kernel_nothing() {
    check(|dir, other| {
        for (dir, name) in [(dir, "near"), (other, "far")] {
            let file = create(&dir.join(name));
            // The first lock shows the node who the kernel says its owner is.
            assert_eq!(lockf(&file, libc::F_ULOCK), 0);
            served(dir, || {
                assert_eq!(lockf(&file, libc::F_LOCK), 0);
                file.lock().unwrap();
                crate::write_by_library(&file, b"one ").unwrap();
                crate::write_by_library(&file, b"two three").unwrap();
                file.set_len(7).unwrap();
                file.sync_data().unwrap();
                let mut read = vec![0; 1 << 20];
                assert_eq!(file.read_at(&mut read, 0).unwrap(), 7);
                assert_eq!((&read[..7], file.metadata().unwrap().len()), (&b"one two"[..], 7));
            });
        }
    });
}

#[test]
fn long_appends_ask_the_kernel_nothing_and_are_whole_however_many_threads_make_them() {
    const LEN: usize = 900_001;
    check(|dir, other| {
        let message = |mark: u8| (0..LEN).map(|at| mark ^ (at % 251) as u8).collect::<Vec<_>>();
        let file = create(&dir.join("file"));
        start_appending(&file);
        let append = |mark| {
            let message = message(mark);
            let buffers = [&message[..100], &message[100..]].map(IoSlice::new);
            assert_eq!((&file).write_vectored(&buffers).unwrap(), LEN);
        };
        append(0);
        served_if_lazy(dir, || append(1));
        thread::scope(|scope| (2..8).for_each(|mark| drop(scope.spawn(move || append(mark)))));
        file.sync_all().unwrap();

        let contents = raw_contents(&other.join("file"));
        assert!(contents.chunks(LEN).all(|found| found == message(found[0])));
        let marks: BTreeSet<_> = contents.iter().step_by(LEN).copied().collect();
        assert_eq!((marks, contents.len()), ((0..8).collect(), 8 * LEN));
    });
}

/// Shows that the library still serves a file. It writes what it finds, so as to hide no lost write.
fn rewrite_first_byte(dir: &Path, file: &File) {
    let mut first = [0];
    file.read_exact_at(&mut first, 0).unwrap();
    served(dir, || file.write_all_at(&first, 0).unwrap());
}

#[test]
fn one_offset_is_shared_through_dup_raw_calls_stdio_fork_exec_and_sockets() {
    check_raw(|dir, other| {
        let file = create(&dir.join("file"));
        served(dir, || crate::write_by_library(&file, b"a").unwrap());
        put(&file, "b");
        put(&file.try_clone().unwrap(), "c");
        rustix::io::write(&file, b"d").unwrap();
        put(&rustix::io::dup(&file).unwrap().into(), "e");
        unsafe {
            let stream = libc::fdopen(libc::dup(file.as_raw_fd()), c"w".as_ptr());
            libc::fputs(c"f".as_ptr(), stream);
            libc::fclose(stream);
        }
        in_child(|| {
            put(&file, "g");
            put(&file, "h");
            file.metadata().unwrap();
            rewrite_first_byte(dir, &file);
        });
        put(&file, "i");
        for (program, text) in [(&["env"][..], "j"), (&[*EMBERFS, "exec"], "k")] {
            let mut shell = Command::new(program[0]);
            shell.args(&program[1..]).args(["sh", "-c", "printf $0", text]);
            assert!(shell.stdout(file.try_clone().unwrap()).status().unwrap().success());
        }
        // Its copies have been closed, so it takes a probe to show that this one is still open.
        file.metadata().unwrap();
        put(&file, "l");
        rewrite_first_byte(dir, &file);
        put(&pass(&file), "m");
        put(&file, "n");
        assert_eq!(tell(&file), Ok(14));
        assert_eq!(raw_contents(&other.join("file")), b"abcdefghijklmn");
    });
}

fn pass(file: &File) -> File {
    let (near, far) = UnixStream::pair().unwrap();
    let (files, mut space) = ([file.as_fd()], [MaybeUninit::uninit(); 64]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    sendmsg(near, &[IoSlice::new(&[0])], &mut control, SendFlags::empty()).unwrap();
    let mut space = [MaybeUninit::uninit(); 64];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(far, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty()).unwrap();
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else { panic!() };
    files.next().unwrap().into()
}

/// Checks that the file holds each writer's numbered lines, whole and in order.
fn assert_lines(contents: &[u8], writers: usize, lines: usize) {
    let mut next = vec![0; writers];
    for line in str::from_utf8(contents).unwrap().lines() {
        let (writer, number) = line.split_once(' ').unwrap();
        let next = &mut next[writer.parse::<usize>().unwrap()];
        assert_eq!(number.parse(), Ok(*next));
        *next += 1;
    }
    assert_eq!(next, vec![lines; writers]);
}

#[test]
fn processes_that_share_an_offset_never_write_or_read_the_same_bytes() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        let writer = |writer| {
            Child::fork(|| {
                (0..2000).for_each(|number| put(&file, &format!("{writer} {number:05}\n")));
            })
        };
        [0, 1, 2, 3].map(writer).into_iter().for_each(Child::wait);
        let written = raw_contents(&dir.join("file"));
        assert_lines(&written, 4, 2000);

        let (shared, heard) = (File::open(dir.join("file")).unwrap(), dir.join("heard"));
        let reader = |_| {
            Child::fork(|| {
                let mut heard = File::options().append(true).create(true).open(&heard).unwrap();
                let mut line = [0; 8];
                while (&shared).read(&mut line).unwrap() == 8 {
                    heard.write_all(&line).unwrap();
                }
            })
        };
        [0, 1, 2, 3].map(reader).into_iter().for_each(Child::wait);
        let heard = raw_contents(&heard);
        assert_eq!(heard.len(), written.len());
        assert_eq!(heard.chunks(8).collect::<BTreeSet<_>>(), written.chunks(8).collect());
    });
}

#[test]
fn more_threads_than_slots_keep_their_order_across_both_ways() {
    check(|dir, _| {
        let file = File::options().append(true).create(true).open(dir.join("file")).unwrap();
        thread::scope(|scope| {
            for writer in 0..20 {
                let file = &file;
                scope.spawn(move || {
                    for number in 0..300 {
                        let line = format!("{writer} {number}\n");
                        match number % 7 {
                            0 if tell(file).is_ok() => {
                                rustix::io::write(file, line.as_bytes()).unwrap();
                            }
                            1 => (put(file, &line), file.sync_all().unwrap()).1,
                            _ => put(file, &line),
                        }
                    }
                });
            }
        });
        assert_lines(&raw_contents(&dir.join("file")), 20, 300);
    });
}

#[test]
fn closing_copies_of_a_descriptor_loses_no_write_of_the_threads_that_use_it() {
    const WRITERS: u64 = 3;
    const WRITES: u64 = 60;
    check(|dir, _| {
        // Only a lazy descriptor logs its writes. On a real one, each takes a commit.
        for round in 0..if has_lazy_descriptors() { 300 } else { 60 } {
            let path = dir.join(round.to_string());
            let is_raw = !has_lazy_descriptors() && round < 48;
            let file = &if is_raw {
                File::from(raw_open(&path, OFlags::RDWR | OFlags::CREATE))
            } else {
                create(&path)
            };
            let write = |first| {
                (0..WRITES).for_each(|it| file.write_all_at(b"x", it * WRITERS + first).unwrap());
            };
            thread::scope(|scope| {
                let writers: Vec<_> =
                    (0..WRITERS).map(|it| scope.spawn(move || write(it))).collect();
                for turn in (0..).take_while(|_| !writers.iter().all(ScopedJoinHandle::is_finished))
                {
                    let copy = file.try_clone().unwrap();
                    (turn % 2 == 0).then(|| copy.metadata().unwrap());
                    drop(copy);
                    (0..turn % 7 * (1 << (round % 12))).for_each(|_| std::hint::spin_loop());
                }
            });
            file.sync_all().unwrap();
            assert_eq!(raw_contents(&path), [b'x'; (WRITERS * WRITES) as usize]);
        }
    });
}

#[test]
fn a_write_that_has_returned_is_never_overtaken_by_another_process() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        let (near, far) = UnixStream::pair().unwrap();
        // They take turns to overwrite one number, and every few turns one looks.
        let take_turns = |mut baton: &UnixStream, first: u32| {
            for turn in (first..6000).step_by(2) {
                baton.read_exact(&mut [0]).unwrap();
                if turn % 5 == 4 {
                    let mut last = [0; 4];
                    rustix::io::pread(&file, &mut last, 0).unwrap();
                    assert_eq!(u32::from_le_bytes(last), turn - 1);
                }
                file.write_all_at(&turn.to_le_bytes(), 0).unwrap();
                baton.write_all(&[0]).unwrap();
            }
        };
        (&far).write_all(&[0]).unwrap();
        let child = Child::fork(|| take_turns(&far, 1));
        near.set_read_timeout(Some(emberfs_harness::HANG_TIMEOUT)).unwrap();
        take_turns(&near, 0);
        child.wait();
    });
}

#[test]
fn appending_can_be_turned_on_later_and_leaves_the_offset_at_the_true_end() {
    check(|dir, other| {
        let file = create(&dir.join("file"));
        put(&file, "a");
        put(&file, "b");
        put(&File::options().append(true).open(other.join("file")).unwrap(), "far");
        start_appending(&file);
        served_if_lazy(dir, || put(&file, "c"));
        assert_eq!(offset(&file), 6);
        // This one is too long for the log.
        put(&file, &"x".repeat(100_000));
        assert_eq!(offset(&file), 100_006);
        assert!(raw_contents(&dir.join("file")).starts_with(b"abfarcx"));
    });
}

#[test]
fn a_single_write_can_ask_to_append() {
    check(|dir, other| {
        let file = create(&dir.join("file"));
        put(&File::options().append(true).open(other.join("file")).unwrap(), "far");
        let data = IoSlice::new(b"near");
        let written = unsafe {
            libc::pwritev2(file.as_raw_fd(), (&raw const data).cast(), 1, 0, libc::RWF_APPEND)
        };
        assert_eq!((written, offset(&file)), (4, 0));
        assert_eq!(raw_contents(&dir.join("file")), b"farnear");
    });
}

#[test]
fn a_number_that_is_reused_behind_the_library_means_its_new_file() {
    check_raw(|dir, _| {
        let (path, local) = (dir.join("file"), tempfile::NamedTempFile::new().unwrap());
        let mut fd = OwnedFd::from(create(&path));
        let file = std::mem::ManuallyDrop::new(unsafe { File::from_raw_fd(fd.as_raw_fd()) });
        let mut reopen =
            |path: &_, flags| rustix::io::dup2(raw_open(path, flags), &mut fd).unwrap();
        crate::write_by_library(&file, b"a").unwrap();
        crate::write_by_library(&file, b"b").unwrap();

        // A lock belongs to one opening of a file, and must not end with the one before.
        let earlier = rustix::io::dup(&*file).unwrap();
        reopen(&path, OFlags::RDONLY);
        assert_eq!(errno((&*file).write(b"x")), libc::EBADF);
        assert_eq!(errno(file.write_at(b"x", 0)), libc::EBADF);
        file.lock().unwrap();
        let contend = flock(&earlier, FlockOperation::NonBlockingLockExclusive);
        assert_eq!(contend, Err(Errno::WOULDBLOCK));

        reopen(&dir.join("second"), OFlags::WRONLY | OFlags::CREATE);
        crate::write_by_library(&file, b"second").unwrap();
        reopen(local.path(), OFlags::WRONLY);
        crate::write_by_library(&file, b"local").unwrap();
        assert_eq!(raw_contents(&path), b"ab");
        assert_eq!(raw_contents(&dir.join("second")), b"second");
        assert_eq!(raw_contents(local.path()), b"local");

        // The same with a plain `write` as the first call on the new file.
        for next in [&dir.join("second"), local.path()] {
            reopen(&path, OFlags::WRONLY);
            crate::write_by_library(&file, b"a").unwrap();
            reopen(next, OFlags::WRONLY | OFlags::TRUNC);
            put(&file, "plain");
            assert_eq!(raw_contents(next), b"plain");
        }
        assert_eq!(raw_contents(&path), b"ab");
    });
}

#[test]
fn closing_every_other_descriptor_costs_nothing_and_their_numbers_are_left_alone() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        in_child(|| {
            put(&file, "a");
            put(&file, "b");
            let first = file.as_raw_fd() + 1;
            assert_eq!(unsafe { libc::syscall(libc::SYS_close_range, first, !0_u32, 0) }, 0);
            let (near, far) = UnixStream::pair().unwrap();
            for _ in 0..600 {
                let _ = rustix::io::dup(&near).unwrap().into_raw_fd();
            }
            for _ in 0..20 {
                thread::sleep(std::time::Duration::from_millis(10));
                put(&file, "c");
                file.sync_all().unwrap();
            }
            put(&file, "d");
            rewrite_first_byte(dir, &file);
            far.set_nonblocking(true).unwrap();
            assert_eq!(errno((&far).read(&mut [0])), libc::EAGAIN);
        });
        assert_eq!(raw_contents(&dir.join("file")), format!("ab{}d", "c".repeat(20)).as_bytes());
    });
}

#[test]
fn a_signal_handler_can_write_in_the_middle_of_a_write() {
    static FD: AtomicI32 = AtomicI32::new(-1);
    static HANDLED: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn handle(_: i32) {
        if unsafe { libc::write(FD.load(SeqCst), [b's'; 100].as_ptr().cast(), 100) } == 100 {
            HANDLED.fetch_add(1, SeqCst);
        }
    }
    crate::check(|dir, _| {
        let file = create(&dir.join("file"));
        FD.store(file.as_raw_fd(), SeqCst);
        let mut writes = 0;
        unsafe { libc::signal(libc::SIGUSR1, handle as *const () as usize) };
        let main = nix::sys::pthread::pthread_self();
        thread::scope(|scope| {
            let signals = scope.spawn(|| {
                for sent in 0..1000 {
                    unsafe { libc::pthread_kill(main, libc::SIGUSR1) };
                    while HANDLED.load(SeqCst) == sent {
                        thread::yield_now();
                    }
                }
            });
            while !signals.is_finished() {
                file.write_all_at(&[b'm'; 8000], 1 << 20).unwrap();
                (&file).write_all(b"m").unwrap();
                writes += 1;
            }
        });
        let mut contents = raw_contents(&dir.join("file"));
        contents.truncate(std::io::Seek::stream_position(&mut &file).unwrap() as usize);
        let count = |byte| contents.split(|&found| found == byte).count() - 1;
        assert_eq!((count(b's'), count(b'm')), (100_000, writes));
    });
}

#[test]
fn a_process_owns_its_locks_whichever_way_it_took_them() {
    check(|dir, other| {
        let file = create(&dir.join("file"));
        let is_free = |expected: bool| {
            in_child(|| {
                let far = raw_open(&other.join("file"), OFlags::RDWR);
                let near = File::options().write(true).open(dir.join("file")).unwrap();
                assert_eq!(
                    fcntl_lock(&far, FlockOperation::NonBlockingLockExclusive).is_ok(),
                    expected
                );
                drop(far);
                assert_eq!(lockf(&near, libc::F_TLOCK) == 0, expected);
            });
        };
        assert_eq!(lockf(&file, libc::F_LOCK), 0);
        is_free(false);
        fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).unwrap();
        served(dir, || assert_eq!(lockf(&file, libc::F_ULOCK), 0));
        is_free(true);

        served(dir, || assert_eq!(lockf(&file, libc::F_LOCK), 0));
        unsafe { rustix::io::close(raw_open(&dir.join("file"), OFlags::RDONLY).into_raw_fd()) };
        is_free(true);
    });
}

#[test]
fn the_kernel_s_page_cache_is_brought_up_to_date_for_those_who_read_through_it() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        put(&file, "old");
        let (near, mut far) = UnixStream::pair().unwrap();
        for text in ["old", "newer"] {
            file.write_all_at(text.as_bytes(), 0).unwrap();
            let sent = unsafe { libc::sendfile(near.as_raw_fd(), file.as_raw_fd(), &mut 0, 100) };
            let mut got = vec![0; sent.cast_unsigned()];
            far.read_exact(&mut got).unwrap();
            assert_eq!(got, text.as_bytes());
        }
        file.write_all_at(b"far", 9000).unwrap();
        let mapped = unsafe { memmap2::MmapOptions::new().map_copy_read_only(&file) }.unwrap();
        assert_eq!(&mapped[9000..], b"far");
    });
}

#[test]
fn an_open_never_takes_the_kernel_back_to_an_older_size() {
    check(|dir, _| {
        let path = dir.join("file");
        let (ours, null) = (create(&path), File::create("/dev/null").unwrap());
        let kernels = File::from(raw_open(&path, OFlags::RDWR | OFlags::APPEND));
        // Each way in appends a byte, and at once sends it.
        let sends = |end: i64| {
            if end % 2 == 0 {
                assert_eq!(rustix::io::write(&kernels, b"x"), Ok(1));
                emberfs_harness::sendfile(&kernels, end.cast_unsigned(), 1)
                    .is_ok_and(|it| it == "x")
            } else {
                ours.write_all_at(b"x", end.cast_unsigned()).unwrap();
                unsafe { libc::sendfile(null.as_raw_fd(), ours.as_raw_fd(), &mut { end }, 1) == 1 }
            }
        };
        thread::scope(|scope| {
            let sender = scope.spawn(|| (0..500).filter(|&end| !sends(end)).collect::<Vec<_>>());
            while !sender.is_finished() {
                File::open(&path).unwrap();
            }
            assert_eq!(sender.join().unwrap(), [0; 0], "these bytes were not sent");
        });
    });
}

#[test]
fn a_limit_on_the_size_of_files_holds() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        in_child(|| {
            put(&file, "a");
            put(&file, "b");
            unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
            setrlimit(Resource::Fsize, Rlimit { current: Some(4), maximum: None }).unwrap();
            assert_eq!(errno((&file).write_all(b"cdefg")), libc::EFBIG);
        });
        assert_eq!(raw_contents(&dir.join("file")), b"abcd");
    });
}

#[test]
fn the_library_starts_no_thread_and_maps_little() {
    check(|dir, other| {
        let status = |field: &str| {
            let status = fs::read_to_string("/proc/self/status").unwrap();
            let value = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
            value.split_whitespace().next().unwrap().parse::<u64>().unwrap()
        };
        let (threads, before) = (status("Threads:"), status("VmSize:"));
        for (dir, name) in [(dir, "near"), (other, "far")] {
            let file = create(&dir.join(name));
            served(dir, || {
                (0..500).for_each(|_| crate::write_by_library(&file, &[1; 8000]).unwrap());
            });
        }
        assert_eq!(status("Threads:"), threads);
        assert!(status("VmSize:") - before < 3584, "kilobytes");
    });
}

/// The kernel makes every call at a real descriptor's offset.
#[track_caller]
fn served_if_lazy(dir: &std::path::Path, act: impl FnOnce()) {
    if crate::has_lazy_descriptors() { served(dir, act) } else { act() }
}

#[test]
fn rust_programs_are_served_without_preloading() {
    check(|dir, other| {
        let mut file = emberfs_client::File::append(dir.join("draft")).unwrap();
        served_if_lazy(dir, || file.write_all(b"mail").unwrap());
        served(dir, || {
            file.sync_all().unwrap();
            emberfs_client::rename(dir.join("draft"), dir.join("mail")).unwrap();
            assert_eq!(emberfs_client::metadata(dir.join("mail")).unwrap().size, 4);
        });
        let mut mail = String::new();
        emberfs_client::File::open(other.join("mail")).unwrap().read_to_string(&mut mail).unwrap();
        assert_eq!(mail, "mail");
        assert_eq!(errno(emberfs_client::File::open(dir.join("draft"))), libc::ENOENT);
    });
}
