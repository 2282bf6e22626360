//! Gives every watch a rescan as its mount ends.
//!
//! The kernel raises `IN_UNMOUNT` only once no process has a descriptor or its working directory on the dead
//! mount. The invalidator outlives the daemon and the supervisor, so it makes the echoes, and answers them itself.
//! The attributes that it invents mislead nobody, since every later request fails.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{Errno, FileId, Inode, Kind, Reply, Timestamp, WatchEvent};
use rustix::process::geteuid;

use super::notifier::echo::Echo;
use super::{ECHO_DIRECTORY_ID, Finding, Inotify, number_in, reply};
use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::device::Device;
use crate::encode::ReplyKind;
use crate::page_cache::POISONED_SIZE;

/// The time allowed for each rescan, which is twenty times what one takes on a busy machine.
const EACH_MAX: Duration = Duration::from_millis(5);
/// The time allowed for all, which is less than systemd allows a stop.
const ALL_MAX: Duration = Duration::from_mins(1);
/// With several, the thread that answers need not sleep between requests.
const THREADS: usize = 8;

/// How long the rescans may delay a stop. The watches that are left after that are [ended](super::dead_watches).
pub fn time_allowed(watches: usize) -> Duration {
    ALL_MAX.min(Duration::from_secs(1) + EACH_MAX * watches as u32)
}

/// Raises the rescans, and returns whether it has tried them all. Another thread must [`answer`] meanwhile.
pub fn raise(files: &[FileId], mount: &Path) -> bool {
    let (until, tried) = (now() + time_allowed(files.len()), AtomicUsize::new(0));
    // The path is used only once, since it leads to a new mount once the next supervisor has started.
    let raise_all = |files: &[FileId]| {
        // If this process is killed, a thread that waits for an answer must not keep the connection open.
        _ = crate::sys::leave_descriptors();
        let Ok(mut echo) = Echo::enter(mount, files[0].volume) else { return };
        for file in files.iter().take_while(|_| now() < until) {
            echo.volume = file.volume;
            _ = echo.raise(&WatchEvent::Rescan { inode: file.inode, is_urgent: true });
            tried.fetch_add(1, Relaxed);
        }
    };
    thread::scope(|scope| {
        for part in files.chunks(files.len().div_ceil(THREADS).max(1)) {
            _ = thread::Builder::new().name("echo".into()).spawn_scoped(scope, || raise_all(part));
        }
    });
    tried.into_inner() == files.len()
}

/// Answers a request if it is part of an echo, and returns whether it did.
pub fn answer(
    inotify: &mut Inotify,
    device: &Device,
    header: &abi::InHeader,
    mut args: Arguments,
) -> bool {
    let Some(finding) = Finding::of(header) else { return false };
    if inotify.answer(device, header, Arguments(args.0)) {
        return true;
    }
    let (reply_kind, node, kind) = match (header.opcode, header.node) {
        (opcode::GETATTR, node) => (ReplyKind::Attributes, Some(node), Some(Kind::Directory)),
        (opcode::SETATTR, node) => (ReplyKind::Attributes, Some(node), finding.kind()),
        (opcode::LOOKUP, ECHO_DIRECTORY_ID) => {
            (ReplyKind::Entry, args.string().ok().and_then(number_in), Some(Kind::Directory))
        }
        _ => return false,
    };
    let found = node.zip(kind).map(|(node, kind)| {
        let empty = Inode::empty(kind, 0o700, Timestamp::default());
        let inode = Inode { uid: geteuid().as_raw(), size: POISONED_SIZE, ..empty };
        Reply::Found(FileId::from_number(node), inode)
    });
    reply(device, header.unique, reply_kind, &found.ok_or(Errno::EIO));
    true
}
