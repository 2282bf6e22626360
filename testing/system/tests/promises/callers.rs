//! Requests that do not say what their system call means, from callers that are hard to inspect.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;
use std::{ptr, thread};

use emberfs_harness::{Cluster, wait_for};
use memmap2::MmapOptions;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_setfl, inotify};
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::thread::gettid;

use crate::kernel::{WRITE, open, submit};
use crate::{cluster, cluster_with_mappings, in_time, inbox, read, save};

/// Operations of `io_uring`.
const URING_READ: u8 = 22;
const URING_WRITE: u8 = 23;
/// The offset that stands for the file's position.
const POSITION: u64 = u64::MAX;

/// Makes one call through a ring of its own.
fn uring(
    file: &File,
    operation: u8,
    flags: i32,
    (bytes, len): (*const u8, u32),
    offset: u64,
) -> io::Result<usize> {
    let entry = [
        head(file, operation),
        offset,
        bytes as u64,
        u64::from(len) | u64::from(flags.cast_unsigned()) << 32,
    ];
    submit_chain(&[entry], |_| (), || ())
}

/// The first word of a submission.
fn head(file: &impl AsRawFd, operation: u8) -> u64 {
    u64::from(operation) | u64::from(file.as_raw_fd().cast_unsigned()) << 32
}

/// Lets `prepare` have a new ring, submits one or two calls, runs `meanwhile`, and gives the result of the last to complete.
fn submit_chain(
    chain: &[[u64; 4]],
    prepare: impl FnOnce(&File),
    meanwhile: impl FnOnce(),
) -> io::Result<usize> {
    let (mut layout, count) = ([0u32; 30], chain.len());
    // SAFETY: the kernel fills in `layout`, which has the size of `io_uring_params`.
    let ring = unsafe { libc::syscall(libc::SYS_io_uring_setup, 2, &raw mut layout) };
    assert!(ring >= 0, "{}", io::Error::last_os_error());
    // SAFETY: the descriptor is new.
    let ring = unsafe { File::from_raw_fd(ring as i32) };
    prepare(&ring);
    let map = |offset, len| MmapOptions::new().offset(offset).len(len).map_raw(&ring).unwrap();
    let (queues, entries) = (map(0, 4096), map(0x1000_0000, 128));
    // SAFETY: the offsets of the tail and of the completions come from the kernel, and the buffer
    // outlives the call, which is waited for.
    let result = unsafe {
        for (index, &entry) in chain.iter().enumerate() {
            entries.as_mut_ptr().add(64 * index).cast::<[u64; 4]>().write_unaligned(entry);
            queues.as_mut_ptr().add(layout[16] as usize + 4 * index).write(index as u8);
        }
        queues.as_mut_ptr().add(layout[11] as usize).write_volatile(count as u8);
        let enter = |submitted: usize, awaited: usize| {
            libc::syscall(
                libc::SYS_io_uring_enter,
                ring.as_raw_fd(),
                submitted,
                awaited,
                1,
                0usize,
                0usize,
            )
        };
        assert_eq!(usize::try_from(enter(count, 0)), Ok(count));
        meanwhile();
        assert_eq!(enter(0, count), 0);
        queues.as_ptr().add(layout[25] as usize + 16 * count - 8).cast::<i32>().read_unaligned()
    };
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))
}

/// Node 2 begins a call, and node 1 appends before node 2's daemon has read the request. Gives the
/// call's result, and what the file then holds after its first contents.
fn race_with_append<T: Send>(
    cluster: &Cluster,
    call: impl FnOnce(&File) -> io::Result<T> + Send,
) -> (io::Result<T>, String) {
    fs::write(cluster.mount(1).join("inbox"), "sav").unwrap();
    let (file, other) = (open(cluster, 2), inbox(cluster, 1).unwrap());
    // This takes away the lease of node 2, so that the append does not wait for it.
    save(&other, "ed").unwrap();
    cluster.pause(2).unwrap();
    let result = thread::scope(|scope| {
        let calling = scope.spawn(|| call(&file));
        thread::sleep(Duration::from_millis(100));
        scope.spawn(|| save(&other, " confirmed").unwrap());
        thread::sleep(Duration::from_millis(200));
        cluster.resume(2).unwrap();
        calling.join().unwrap()
    });
    (result, read(&other).unwrap().strip_prefix("saved").unwrap().to_owned())
}

#[track_caller]
fn assert_overwrites_nothing((result, rest): (io::Result<usize>, String)) {
    let expected = if result.is_ok() { " late" } else { "" };
    assert_eq!(rest.replace(" confirmed", "<1>").replacen(expected, "", 1), "<1>", "{result:?}");
}

fn append_by_flag(file: &File) -> io::Result<usize> {
    Ok(pwritev2(file, &[IoSlice::new(b" late")], 0, ReadWriteFlags::APPEND)?)
}

/// On Linux 6.18 a short read would repeat its bytes, and a write would not advance the position.
#[test]
fn io_uring_is_refused_and_poll_still_finds_a_file_ready() {
    let cluster = cluster(3);
    for flags in [0, libc::O_DIRECT, libc::O_NONBLOCK] {
        let mut options = File::options();
        let options = options.read(true).write(true).custom_flags(flags);
        let file = options.open(cluster.mount(1).join("inbox")).unwrap();
        for operation in [URING_READ, URING_WRITE] {
            let mut bytes = [b'?'; 100];
            let result = uring(&file, operation, 0, (bytes.as_mut_ptr(), 100), POSITION);
            assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EOPNOTSUPP));
        }
        assert_eq!(read(&file).unwrap(), "saved");
        for events in [PollFlags::IN, PollFlags::OUT] {
            assert_eq!(poll(&mut [PollFd::new(&file, events)], None), Ok(1));
        }
    }
}

/// The second call is made by the submitter's thread, as that returns from `write` or `send` on a socket.
#[test]
fn a_linked_call_of_io_uring_is_refused_in_the_middle_of_another_system_call() {
    const LINKED: u64 = 4 << 8;
    let cluster = cluster(3);
    let mut options = File::options();
    let options = options.read(true).write(true).custom_flags(libc::O_NONBLOCK);
    let file = options.open(cluster.mount(1).join("inbox")).unwrap();
    let (near, far) = UnixStream::pair().unwrap();
    let wakers: [&dyn Fn() -> usize; 2] =
        [&|| rustix::io::write(&far, b"!").unwrap(), &|| (&far).write(b"!").unwrap()];
    for (operation, wake) in
        [URING_READ, URING_WRITE].into_iter().flat_map(|it| wakers.map(|wake| (it, wake)))
    {
        let mut bytes = [b'?'; 100];
        let address = bytes.as_mut_ptr() as u64;
        let chain = [
            [head(&near, URING_READ) | LINKED, POSITION, address, 1],
            [head(&file, operation), POSITION, address, 100],
        ];
        let result = submit_chain(&chain, |_| (), || assert_eq!(wake(), 1));
        assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EOPNOTSUPP));
    }
    assert_eq!(read(&file).unwrap(), "saved");
}

/// The first call waits for inotify, so the second is made as the thread returns from its own read or write.
#[test]
fn a_linked_call_of_io_uring_is_refused_at_the_end_of_a_read_or_write_of_the_same_file() {
    const LINKED_POLL: u64 = 4 << 8 | 6;
    let cluster = cluster(3);
    let file = open(&cluster, 1);
    fcntl_setfl(&file, OFlags::NONBLOCK).unwrap();
    for operation in [URING_READ, URING_WRITE] {
        let events = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
        let mask = inotify::WatchFlags::ACCESS | inotify::WatchFlags::MODIFY;
        inotify::add_watch(&events, cluster.mount(1).join("inbox"), mask).unwrap();
        let mut bytes = [b'?'; 100];
        let chain = [
            [head(&events, 0) | LINKED_POLL, 0, 0, (libc::POLLIN as u64) << 32],
            [head(&file, operation), POSITION, bytes.as_mut_ptr() as u64, 100],
        ];
        let plain = || match operation {
            URING_READ => file.read_exact_at(&mut [0; 5], 0).unwrap(),
            _ => file.write_all_at(b"saved", 0).unwrap(),
        };
        let result = submit_chain(&chain, |_| (), plain);
        assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EOPNOTSUPP));
    }
    assert_eq!(read(&file).unwrap(), "saved");
}

/// A ring keeps the flags that a file had when it was registered, and so makes no probe.
#[test]
fn io_uring_is_refused_for_a_registered_file_that_has_lost_o_nonblock() {
    const REGISTER_FILES: usize = 2;
    const FIRST_REGISTERED: u64 = 1 << 8;
    let cluster = cluster(3);
    let file = open(&cluster, 1);
    let register = |ring: &File| {
        fcntl_setfl(&file, OFlags::NONBLOCK).unwrap();
        let (ring, files) = (ring.as_raw_fd(), [file.as_raw_fd()]);
        // SAFETY: the kernel reads one descriptor from the array.
        let result = unsafe {
            libc::syscall(libc::SYS_io_uring_register, ring, REGISTER_FILES, files.as_ptr(), 1usize)
        };
        assert_eq!(result, 0);
        fcntl_setfl(&file, OFlags::empty()).unwrap();
    };
    for operation in [URING_READ, URING_WRITE] {
        let mut bytes = [b'?'; 100];
        let entry = [u64::from(operation) | FIRST_REGISTERED, 1, bytes.as_mut_ptr() as u64, 100];
        let result = submit_chain(&[entry], register, || ());
        assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EOPNOTSUPP));
    }
    assert_eq!(read(&file).unwrap(), "saved");
}

#[test]
fn io_uring_neither_overwrites_a_racing_append_nor_cuts_it_off() {
    let cluster = cluster(3);
    for (flags, bytes) in [(libc::RWF_APPEND, b" late".as_ptr() as usize), (0, 0)] {
        let write = |file: &File| {
            // With this flag the kernel reads its size at once, without a poll of the paused daemon.
            fcntl_setfl(file, OFlags::NONBLOCK | OFlags::DIRECT)?;
            uring(file, URING_WRITE, flags, (bytes as *const u8, 5), 100)
        };
        assert_overwrites_nothing(race_with_append(&cluster, write));
    }
}

#[test]
fn a_call_at_the_kernels_size_neither_overwrites_a_racing_append_nor_cuts_it_off() {
    let cluster = cluster(3);
    assert_overwrites_nothing(race_with_append(&cluster, append_by_flag));
    let fail = |file: &File| {
        fcntl_setfl(file, OFlags::DIRECT)?;
        submit(file, WRITE, 0, ptr::null(), 1, 100)
    };
    assert_overwrites_nothing(race_with_append(&cluster, fail));

    // Calls that race with nothing are served, even at a former end of the file.
    let (file, other) = (open(&cluster, 2), inbox(&cluster, 1).unwrap());
    for _ in 0..20 {
        let end = file.metadata().unwrap().len();
        save(&other, "more").unwrap();
        for offset in [1, end, end + 4] {
            file.write_all_at(b"+", offset).unwrap();
        }
        append_by_flag(&file).unwrap();
        file.set_len(end + 2).unwrap();
    }
}

#[test]
fn rwf_noappend_writes_at_its_offset() {
    let cluster = cluster(3);
    let file = inbox(&cluster, 2).unwrap();
    let flags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND.cast_unsigned());
    pwritev2(&file, &[IoSlice::new(b"AV")], 1, flags).unwrap();
    assert_eq!(read(&file).unwrap(), "sAVed");
}

/// Reading the control blocks would take one of the invalidator's 256 threads for each caller.
#[test]
fn callers_whose_memory_cannot_be_read_delay_no_other_machine() {
    let (cluster, silent) = (cluster_with_mappings(3), cluster_with_mappings(3));
    let silent_file = open(&silent, 1);
    // SAFETY: only the kernel reads the mapping.
    let mapping = unsafe { MmapOptions::new().map_copy_read_only(&silent_file) }.unwrap();
    fs::write(cluster.mount(1).join("own"), [0; 100]).unwrap();
    let own = |node| File::options().read(true).write(true).open(cluster.mount(node).join("own"));
    let (file, _watched) = (own(2).unwrap(), inbox(&cluster, 2).unwrap());
    own(1).unwrap().write_all_at(b"x", 0).unwrap();
    let (sender, threads) = std::sync::mpsc::channel();
    let submit_two = || {
        let descriptor = u64::from(file.as_raw_fd().cast_unsigned()) << 32;
        let first = [0, 0, descriptor | WRITE, b"y".as_ptr() as u64, 1, 1, 0, 0];
        let (mut context, blocks) = (0u64, [first.as_ptr(), mapping.as_ptr().cast()]);
        // SAFETY: all that the kernel is pointed to outlives the context.
        unsafe {
            assert_eq!(libc::syscall(libc::SYS_io_setup, 2, &raw mut context), 0);
            sender.send(gettid()).unwrap();
            libc::syscall(libc::SYS_io_submit, context, 2, blocks.as_ptr());
            libc::syscall(libc::SYS_io_destroy, context);
        }
    };
    silent.pause(1).unwrap();
    let appended = thread::scope(|scope| {
        let _callers: Vec<_> = (0..300).map(|_| scope.spawn(submit_two)).collect();
        for tid in threads.iter().take(300) {
            let call = || fs::read_to_string(format!("/proc/self/task/{tid}/syscall")).unwrap();
            let submitting = format!("{} ", libc::SYS_io_submit);
            wait_for("io_submit", || call().starts_with(&submitting).then_some(())).unwrap();
        }
        thread::sleep(Duration::from_secs(1));
        let appended = in_time(|| save(&inbox(&cluster, 1)?, " more"));
        silent.resume(1).unwrap();
        appended
    });
    appended.unwrap();
}

#[test]
fn a_loop_device_writes_at_a_former_end_of_its_file() {
    let cluster = cluster(3);
    let image = cluster.mount(2).join("image");
    let _opened_empty = File::create_new(&image).unwrap();
    File::create(cluster.mount(1).join("image")).unwrap().set_len(1 << 20).unwrap();
    let attach = Command::new("losetup").args(["--find", "--show"]).arg(&image).output();
    // It takes root, and a kernel with loop devices.
    let Some(attached) = attach.ok().filter(|it| it.status.success()) else { return };
    let path = String::from_utf8(attached.stdout).unwrap();
    let device = File::options().write(true).open(path.trim());
    // The device goes away once it is closed.
    Command::new("losetup").args(["--detach", path.trim()]).status().unwrap();
    save(&device.unwrap(), "first").unwrap();
}
