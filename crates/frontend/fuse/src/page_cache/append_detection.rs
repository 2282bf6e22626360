//! Finds out which system call is behind a write or a truncation, where the FUSE request does not
//! say.
//!
//! `RWF_APPEND` arrives as a plain write at the cached `i_size`, which may be stale. And when an
//! asynchronous write fails, the kernel truncates the file to that size, with a request that looks
//! like `ftruncate`. But the caller sleeps in its system call until we reply, so `/proc` shows the
//! call and its arguments.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How often, and how many times, we check a thread that has sent its request and is not yet
/// asleep.
const PAUSE: Duration = Duration::from_micros(200);
const CHECKS_MAX: usize = 10_000;

/// The most control blocks of an `io_submit` that are read.
const BLOCKS_MAX: u64 = 4096;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const WRITE_COMMANDS: [u16; 2] = [1, 8];

/// What the system call behind a request does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Syscall {
    /// Whether its write is an append. `None` if it makes several writes, and only some are
    /// appends.
    pub appends: Option<bool>,
    /// Whether the request comes from `io_submit` or `io_uring`.
    pub is_asynchronous: bool,
}

/// What we assume of a thread that we cannot inspect: its request means what it says.
pub const PLAIN: Syscall = Syscall { appends: Some(false), is_asynchronous: false };

/// Inspects a thread if that needs no waiting. Reading its memory could wait for this very mount.
pub fn try_inspect(tid: u32) -> Option<Syscall> {
    match sleep_of(tid)? {
        Sleep::Submit { .. } => None,
        Sleep::Other(syscall) => Some(syscall),
    }
}

/// Inspects a thread, and waits if necessary. Only the invalidator may call this.
pub fn inspect(tid: u32) -> Syscall {
    for _ in 0..CHECKS_MAX {
        match sleep_of(tid) {
            Some(Sleep::Submit { count, blocks }) => {
                return Syscall { appends: all_append(tid, count, blocks), is_asynchronous: true };
            }
            Some(Sleep::Other(syscall)) => return syscall,
            None => thread::sleep(PAUSE),
        }
    }
    PLAIN
}

enum Sleep {
    /// In `io_submit`, with `count` pointers at the address `blocks`.
    Submit {
        count: u64,
        blocks: u64,
    },
    Other(Syscall),
}

/// `None` while the thread runs.
fn sleep_of(tid: u32) -> Option<Sleep> {
    let call = fs::read_to_string(format!("/proc/{tid}/syscall")).unwrap_or_default();
    let mut fields = call.split_whitespace();
    let number = fields.next().and_then(|number| number.parse::<libc::c_long>().ok());
    let hex = |field: &str| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok();
    // Six arguments, the stack pointer and the program counter.
    let registers: Vec<_> = fields.filter_map(hex).collect();
    Some(match (number, &registers[..]) {
        _ if call.starts_with("running") => return None,
        // A worker of io_uring has no stack or program, and shows the call of whoever started it.
        (_, [.., 0, 0]) => Sleep::Other(Syscall { is_asynchronous: true, ..PLAIN }),
        (Some(libc::SYS_io_submit), &[_, count, blocks, ..]) => Sleep::Submit { count, blocks },
        (Some(libc::SYS_pwritev2), &[.., flags, _, _]) => {
            Sleep::Other(Syscall { appends: Some(has_append(flags as u32)), ..PLAIN })
        }
        _ => Sleep::Other(PLAIN),
    })
}

const fn has_append(flags: u32) -> bool {
    flags & libc::RWF_APPEND as u32 != 0
}

/// Whether the writes of an `io_submit` append, if they agree.
fn all_append(tid: u32, count: u64, blocks: u64) -> Option<bool> {
    let memory = File::open(format!("/proc/{tid}/mem")).ok().filter(|_| count <= BLOCKS_MAX)?;
    let word = |address: u64| {
        let mut bytes = [0; 8];
        memory.read_exact_at(&mut bytes, address).ok().map(|()| u64::from_ne_bytes(bytes))
    };
    // A block's second word has a key and the flags, and its third begins with the command.
    let flags_of = |block: u64| {
        let (flags, command) = (word(block.checked_add(8)?)? >> 32, word(block + 16)? as u16);
        WRITE_COMMANDS.contains(&command).then_some(has_append(flags as u32))
    };
    let mut writes = (0..count).map_while(|at| word(blocks + 8 * at)).filter_map(flags_of);
    let first = writes.next()?;
    writes.all(|appends| appends == first).then_some(first)
}
