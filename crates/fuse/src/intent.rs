//! What a caller asked for, where its request does not say.
//!
//! `RWF_APPEND` arrives as a plain write at the size that the kernel remembers. And when an
//! asynchronous write fails, the kernel itself truncates the file to that size, by a request like
//! `ftruncate`'s. But the caller is asleep in its system call until we answer, and `/proc` shows it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How often a thread that has sent its request and not yet gone to sleep is looked at, and for how
/// long. Only the scheduler keeps it from that.
const PAUSE: Duration = Duration::from_micros(200);
const LOOKS_MAX: usize = 10_000;

/// The most control blocks of an `io_submit` that are read.
const BLOCKS_MAX: u64 = 4096;
/// `IOCB_CMD_PWRITE` and `IOCB_CMD_PWRITEV`.
const WRITE_COMMANDS: [u16; 2] = [1, 8];

/// How a thread's request is to be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// Whether its write is an append. `None` if it makes several, of which only some are.
    pub appends: Option<bool>,
    /// It works for `io_submit` or `io_uring`.
    pub is_asynchronous: bool,
}

/// What a thread that cannot be looked at is taken to mean.
pub const AT_ITS_WORD: Intent = Intent { appends: Some(false), is_asynchronous: false };

/// The intent of a thread, if that can be had at once: its memory may be a file's, and have to wait.
pub fn glance(tid: u32) -> Option<Intent> {
    match sleep_of(tid)? {
        Sleep::Submit { .. } => None,
        Sleep::Other(intent) => Some(intent),
    }
}

/// The same, however long that takes.
pub fn inspect(tid: u32) -> Intent {
    for _ in 0..LOOKS_MAX {
        match sleep_of(tid) {
            Some(Sleep::Submit { count, blocks }) => {
                return Intent { appends: all_append(tid, count, blocks), is_asynchronous: true };
            }
            Some(Sleep::Other(intent)) => return intent,
            None => thread::sleep(PAUSE),
        }
    }
    AT_ITS_WORD
}

enum Sleep {
    /// In `io_submit`, with so many pointers at this address.
    Submit {
        count: u64,
        blocks: u64,
    },
    Other(Intent),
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
        (_, [.., 0, 0]) => Sleep::Other(Intent { is_asynchronous: true, ..AT_ITS_WORD }),
        (Some(libc::SYS_io_submit), &[_, count, blocks, ..]) => Sleep::Submit { count, blocks },
        (Some(libc::SYS_pwritev2), &[.., flags, _, _]) => {
            Sleep::Other(Intent { appends: Some(has_append(flags as u32)), ..AT_ITS_WORD })
        }
        _ => Sleep::Other(AT_ITS_WORD),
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
