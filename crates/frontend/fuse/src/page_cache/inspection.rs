//! Finds out which system call is behind a request, where the request does not say.
//!
//! `RWF_APPEND` arrives as a plain write at the cached `i_size`, which may be stale, and
//! `RWF_NOAPPEND` arrives as an append. When an asynchronous write fails, the kernel truncates the
//! file to the cached size, with a request that looks like `ftruncate`. But the caller sleeps in its
//! system call until we reply, so `/proc` shows the call and its arguments.
//!
//! Only a call that is listed here is trusted. The daemon never reads the caller's memory, because the caller
//! could make that wait for ever.

use std::fs;
use std::io::ErrorKind::{NotFound, PermissionDenied};
use std::path::Path;
use std::sync::LazyLock;

use emberfs_types::FileId;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// What the system call behind a request does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syscall {
    /// Its requests mean what they say.
    Plain,
    /// It writes with `RWF_APPEND`.
    Append,
    /// It writes with `RWF_NOAPPEND`.
    NoAppend,
    /// It reads a file through the page cache, but not for a mapping. Its writes mean what they say.
    Splice,
    /// `io_submit`, whose flags are in the caller's memory.
    Submit,
    /// A call of `io_uring`. The kernel does not advance the position of such a call on this mount, so
    /// it would repeat the bytes of a short read, and put one write on top of the last.
    Uring,
    /// A thread of the kernel, such as a loop device's. Its writes mean what they say, but they may be
    /// asynchronous.
    Kernel,
    /// `inotify_add_watch`.
    Watch,
    /// Any other call, or a thread that we may not inspect.
    Unknown,
}

const PLAIN: &[libc::c_long] = &[
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_pwrite64,
    libc::SYS_pwritev,
    libc::SYS_ftruncate,
    libc::SYS_openat,
    libc::SYS_openat2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_open,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_creat,
];

/// The writes, truncations and opens of a 32-bit x86 program. `/proc` does not say which table a number
/// is from, but the 64-bit calls with these numbers neither write nor truncate.
const PLAIN_32: &[libc::c_long] =
    if cfg!(target_arch = "x86_64") { &[4, 146, 181, 334, 93, 194, 5, 8, 295] } else { &[] };

pub const SPLICES: &[libc::c_long] = &[
    libc::SYS_sendfile,
    libc::SYS_splice,
    libc::SYS_copy_file_range,
    libc::SYS_readahead,
    libc::SYS_fadvise64,
];

/// The calls that fetch a file's attributes only to report them, or that the primary judges again.
const JUDGED_ELSEWHERE: &[libc::c_long] = &[
    libc::SYS_fstat,
    libc::SYS_newfstatat,
    libc::SYS_statx,
    libc::SYS_openat,
    libc::SYS_openat2,
    libc::SYS_truncate,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_stat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lstat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_open,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_creat,
];

/// The kernel lets a file's owner make these calls, without fetching its attributes first.
const LINKS: &[libc::c_long] = &[
    libc::SYS_linkat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_link,
];

/// Whether the kernel alone may decide on a thread's call, by the mode and owner of the file that the
/// thread is looking up, or whose attributes it is fetching. That is assumed until the thread is asleep.
pub fn is_judged_by_kernel(tid: u32, is_lookup: bool) -> bool {
    registers(tid).is_none_or(|(number, _)| {
        let is_among = |calls: &[libc::c_long]| number.is_some_and(|it| calls.contains(&it));
        if is_lookup { is_among(LINKS) } else { !is_among(JUDGED_ELSEWHERE) }
    })
}

/// The calls that always ask the daemon for a file's bytes.
pub const READS: [libc::c_long; 5] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];

/// The same calls of a 32-bit x86 program.
pub const READS_32: &[libc::c_long] =
    if cfg!(target_arch = "x86_64") { &[3, 145, 180, 333, 378] } else { &[] };

const RENAMES: &[libc::c_long] = &[
    libc::SYS_renameat,
    libc::SYS_renameat2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
];

/// Whether a thread is asleep in a `link`.
pub fn is_linking(tid: u32) -> bool {
    registers(tid).and_then(|it| it.0).is_some_and(|number| LINKS.contains(&number))
}

/// Whether a thread is asleep in a rename.
pub fn is_renaming(tid: u32) -> bool {
    registers(tid).and_then(|it| it.0).is_some_and(|number| RENAMES.contains(&number))
}

/// Whether a thread is in `open_by_handle_at`. Gives `None` if it is not asleep yet.
pub fn is_opening_handle(tid: u32) -> Option<bool> {
    registers(tid).map(|it| it.0 == Some(libc::SYS_open_by_handle_at))
}

/// The system call of a thread that has sent a request, once it has fallen asleep. That takes `tries` at most.
fn sleeping_call(tid: u32, tries: u32) -> Option<(libc::c_long, Vec<u64>)> {
    let look = |_| {
        registers(tid).or_else(|| {
            std::thread::sleep(std::time::Duration::from_micros(100));
            None
        })
    };
    let (number, registers) = (0..tries).find_map(look)?;
    Some((number?, registers))
}

/// How a thread has named the file whose attributes it is changing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Naming {
    /// By a path.
    Path,
    /// By this descriptor.
    Descriptor(u32),
    /// We may not trace the thread, or it has not fallen asleep.
    Unknown,
}

/// Finds that out, which can take a second.
pub fn naming_of_change(tid: u32) -> Naming {
    let call = sleeping_call(tid, 5000);
    call.map_or(Naming::Unknown, |(number, registers)| naming(number, &registers))
}

fn naming(number: libc::c_long, registers: &[u64]) -> Naming {
    const FCHMODAT2: libc::c_long = 452;
    let is_empty = |flags: u64| flags as i32 & libc::AT_EMPTY_PATH != 0;
    let &[fd, path, _, fourth, fifth, ..] = registers else { return Naming::Unknown };
    // The same calls of a 32-bit x86 program. Of the 64-bit calls with those numbers only `lchown` changes a
    // file, and its first argument is an address.
    let may_be_32 = cfg!(target_arch = "x86_64") && i32::try_from(fd).is_ok();
    let number = match number {
        94 | 95 | 207 | 228 | 237 if may_be_32 => libc::SYS_fchmod,
        320 | 412 if may_be_32 => libc::SYS_utimensat,
        298 if may_be_32 => libc::SYS_fchownat,
        other => other,
    };
    let has_no_path = match number {
        libc::SYS_fchmod | libc::SYS_fchown | libc::SYS_fsetxattr | libc::SYS_fremovexattr => true,
        libc::SYS_utimensat => path == 0 || is_empty(fourth),
        libc::SYS_fchownat => is_empty(fifth),
        FCHMODAT2 => is_empty(fourth),
        _ => false,
    };
    u32::try_from(fd as i32).ok().filter(|_| has_no_path).map_or(Naming::Path, Naming::Descriptor)
}

/// The call for which the kernel has sent `FUSE_SYNCFS`. That request names neither the call nor a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KernelSync {
    /// `sync`, which drops any error.
    Sync,
    /// `syncfs`, of a descriptor for this file.
    Syncfs(FileId),
    /// Another call, or that of a thread which cannot be inspected.
    Unknown,
}

/// Finds that out. It can wait for the caller, so no engine thread may call it.
pub fn kernel_sync(tid: u32) -> KernelSync {
    /// A minute, since a thread that has no processor loses nothing by waiting.
    const TRIES: u32 = 600_000;
    // The same calls of a 32-bit x86 program. No 64-bit call with one of those numbers syncs anything.
    let is = |number, native, other| {
        number == native || (cfg!(target_arch = "x86_64") && number == other)
    };
    match sleeping_call(tid, TRIES) {
        Some((number, _)) if is(number, libc::SYS_sync, 36) => KernelSync::Sync,
        Some((number, registers)) if is(number, libc::SYS_syncfs, 344) => {
            let link = registers.first().map(|&fd| format!("/proc/{tid}/fd/{}", fd as i32));
            let found = link.map(|it| statx(CWD, it, AtFlags::STATX_DONT_SYNC, StatxFlags::INO));
            let file = found.and_then(Result::ok).map(|it| FileId::from_number(it.stx_ino));
            file.map_or(KernelSync::Unknown, KernelSync::Syncfs)
        }
        _ => KernelSync::Unknown,
    }
}

/// Whether a thread is asleep in a rename whose target need not exist.
pub fn is_moving(tid: u32) -> bool {
    let Some((Some(number), registers)) = registers(tid) else { return false };
    let flags = registers.get(4).filter(|_| number == libc::SYS_renameat2);
    RENAMES.contains(&number) && flags.is_none_or(|it| it & u64::from(libc::RENAME_EXCHANGE) == 0)
}

/// Whether a thread is known to be in one of the [`READS`].
pub fn is_plain_read(tid: u32) -> bool {
    registers(tid).and_then(|it| it.0).is_some_and(|number| READS.contains(&number))
}

/// The number of a thread's system call, and then its six arguments, its stack pointer and its program
/// counter. Gives `None` if the thread is not asleep yet.
pub fn registers(tid: u32) -> Option<(Option<libc::c_long>, Vec<u64>)> {
    let call = fs::read_to_string(format!("/proc/{tid}/syscall")).unwrap_or_default();
    let mut fields = call.split_whitespace();
    let number = fields.next().and_then(|number| number.parse::<libc::c_long>().ok());
    let hex = |field: &str| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok();
    (!call.starts_with("running")).then(|| (number, fields.filter_map(hex).collect()))
}

/// Inspects a thread that has sent a request. Gives `None` if the thread is not asleep yet.
pub fn inspect(tid: u32) -> Option<Syscall> {
    let (number, registers) = registers(tid)?;
    Some(match (number, &registers[..]) {
        // A thread of the kernel has no stack or program, and shows the call that started it.
        (_, [.., 0, 0]) if name_of(tid).starts_with(b"io") => Syscall::Unknown,
        (_, [.., 0, 0]) => Syscall::Kernel,
        (Some(libc::SYS_io_uring_enter), _) => Syscall::Uring,
        (Some(libc::SYS_inotify_add_watch), _) => Syscall::Watch,
        (Some(libc::SYS_io_submit), _) => Syscall::Submit,
        (Some(libc::SYS_pwritev2), &[.., flags, _, _]) => match flags as i32 {
            flags if flags & libc::RWF_APPEND != 0 => Syscall::Append,
            flags if flags & libc::RWF_NOAPPEND != 0 => Syscall::NoAppend,
            _ => Syscall::Plain,
        },
        (Some(number), _) if PLAIN.contains(&number) || PLAIN_32.contains(&number) => {
            Syscall::Plain
        }
        (Some(number), _) if SPLICES.contains(&number) => Syscall::Splice,
        _ => Syscall::Unknown,
    })
}

/// Whether the kernel's stacks have the names of their functions.
static HAS_SYMBOLS: LazyLock<bool> = LazyLock::new(|| Path::new("/proc/kallsyms").exists());

/// What the kernel's stack shows of the read or write that a thread waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stack {
    /// `io_uring` has made it.
    Uring,
    Other,
    /// Nothing yet, since the thread has a processor, or we lack memory or a descriptor.
    Running,
    /// The kernel has no stack traces, or we may not inspect this thread.
    Hidden,
}

/// The registers do not show `io_uring`. It makes a linked call as its submitter leaves any other system call,
/// which may be a read or write of the same file.
pub fn stack(tid: u32) -> Stack {
    match fs::read_to_string(format!("/proc/{tid}/stack")) {
        // These two are called through a table, and so are never inlined.
        Ok(stack) if stack.contains(" io_read") || stack.contains(" io_write") => Stack::Uring,
        Ok(stack) if stack.contains("fuse_") => Stack::Other,
        Ok(_) if *HAS_SYMBOLS => Stack::Running,
        Err(error) if !matches!(error.kind(), NotFound | PermissionDenied) => Stack::Running,
        _ => Stack::Hidden,
    }
}

/// Whether a thread waits in a step of a path, and not in the check on the file that it has found.
pub fn is_walking_path(tid: u32) -> bool {
    fs::read_to_string(format!("/proc/{tid}/stack")).is_ok_and(|it| it.contains(" filename_lookup"))
}

fn name_of(tid: u32) -> Vec<u8> {
    fs::read(format!("/proc/{tid}/comm")).unwrap_or_default()
}

/// Whether `io_uring` has started a thread to make its calls. That needs no right to trace the thread.
pub fn is_uring_thread(tid: u32) -> bool {
    let name = name_of(tid);
    name.starts_with(b"iou-wrk-") || name.starts_with(b"iou-sqp-")
}

/// The answer to a poll for `events`. A file is always ready, but not for `io_uring`'s probe.
///
/// `io_uring` makes a call in the submitter's own thread if that probe finds the file ready, and the
/// request could then come in the middle of any other system call. Otherwise it hands the call to
/// [one of its threads](is_uring_thread). Every other poll also asks for errors or exceptions.
pub const fn ready_events(events: u32) -> u32 {
    const IN: u32 = libc::POLLIN as u32;
    const OUT: u32 = libc::POLLOUT as u32;
    match events {
        IN | OUT => 0,
        _ => IN | OUT | (libc::POLLRDNORM | libc::POLLWRNORM) as u32,
    }
}

#[test]
fn a_change_whose_system_call_cannot_be_read_is_not_taken_for_one_by_path() {
    assert_eq!(naming_of_change(u32::MAX), Naming::Unknown);
}
