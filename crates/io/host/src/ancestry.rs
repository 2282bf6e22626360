//! Who started a process, and when.
//!
//! The kernel forgets a process's parent when that exits. So a process that holds a lock gets a *mark*: its own
//! id, in the soft `RLIMIT_LOCKS`, which Linux does not enforce and copies at each `fork` and `exec`. The mark only
//! adds orphans to what the parents show. It needs `CAP_SYS_RESOURCE` for another user's process, and `su` resets it.
//!
//! A process that gets a mark keeps the one that it had inherited, in the soft `RLIMIT_RSS`, which Linux does not enforce either.

use std::{fs, io};

use emberfs_types::{Instant, ProcessId};
use rustix::process::{PidfdFlags, Resource, pidfd_open};

use crate::proc_status::parent_pid;
use crate::sys;

/// A mark has this in its top two bits, then [`ProcessId::started`], and then the pid.
const MARK: u64 = 1 << 62;
const PID_BITS: u32 = 22;

/// The process that has this pid now. A thread's id gives none.
pub fn owner_of_pid(pid: u32) -> Option<ProcessId> {
    let pidfd = pidfd_open(crate::pid(pid)?, PidfdFlags::empty()).ok()?;
    Some(ProcessId { pid, started: rustix::fs::fstat(pidfd).ok()?.st_ino })
}

/// Whether a process has yet to be reaped, so that what was just read by its pid is its own.
pub fn has_its_pid(process: ProcessId) -> bool {
    owner_of_pid(process.pid) == Some(process)
}

/// A process's parent, or for an orphan the ancestor whose mark it has. It is the default id if the
/// parent is outside the pid namespace, and `None` if the process has ended.
pub fn parent(process: ProcessId) -> Option<ProcessId> {
    let read = || match parent_pid(process.pid)? {
        0 => Some(ProcessId::default()),
        pid => owner_of_pid(pid),
    };
    // If the parent ends between those two steps, the process has another by now.
    let parent = read().or_else(read)?;
    let inherited = match mark_on(process, Resource::Locks) {
        Some(own) if own == process => mark_on(process, Resource::Rss),
        other => other,
    };
    let is_orphan = |&mark: &_| {
        mark != parent
            && mark_on(parent, Resource::Locks).is_none_or(|it| it != mark && it != parent)
    };
    Some(inherited.filter(is_orphan).unwrap_or(parent)).filter(|_| has_its_pid(process))
}

/// Whether [`parent`] follows a mark.
pub fn is_orphan(process: ProcessId) -> bool {
    parent(process).is_some_and(|it| parent_pid(process.pid) != Some(it.pid))
}

/// The mark that an orphan's marked ancestor had itself inherited, unless the orphan has a mark of its own.
pub fn grandparent(orphan: ProcessId) -> Option<ProcessId> {
    mark_on(orphan, Resource::Locks).filter(|&it| it != orphan)?;
    mark_on(orphan, Resource::Rss).filter(|_| has_its_pid(orphan))
}

fn mark_on(process: ProcessId, resource: Resource) -> Option<ProcessId> {
    let [soft, _] = sys::limit(crate::pid(process.pid)?, resource, None).ok()?;
    let (pid, started) = (soft as u32 & ((1 << PID_BITS) - 1), (soft & (MARK - 1)) >> PID_BITS);
    (soft / MARK == 1).then_some(ProcessId { pid, started })
}

/// Marks a process, unless it has ended.
pub fn mark(process: ProcessId) -> io::Result<()> {
    if let Some(inherited) = mark_on(process, Resource::Locks).filter(|&it| it != process) {
        // This fails if the hard limit is lower, and the process then does without.
        _ = set_mark(process, Resource::Rss, inherited);
    }
    set_mark(process, Resource::Locks, process)
}

/// Gives a process that has no mark the one that it would have inherited, had its parent been marked in time.
pub fn mark_child(child: ProcessId, parent: ProcessId) -> io::Result<()> {
    mark_on(child, Resource::Locks)
        .map_or_else(|| set_mark(child, Resource::Locks, parent), |_| Ok(()))
}

fn set_mark(process: ProcessId, resource: Resource, mark: ProcessId) -> io::Result<()> {
    let Some(pid) = crate::pid(process.pid).filter(|_| has_its_pid(process)) else { return Ok(()) };
    let soft = MARK | mark.started << PID_BITS | u64::from(mark.pid);
    let set = |[_, hard]: [u64; 2]| sys::limit(pid, resource, Some([soft, hard]));
    match sys::limit(pid, resource, None).and_then(set) {
        Err(error) if error.raw_os_error() != Some(libc::ESRCH) => Err(error),
        _ => Ok(()),
    }
}

/// The latest time at which a process can have started. The kernel tells it only to within 10 ms.
///
/// This waits for a process that is in `execve`, which may be waiting for the mount.
pub fn birth(process: ProcessId) -> Option<Instant> {
    const TICK: u64 = 10_000_000;
    let line = fs::read(format!("/proc/{}/stat", process.pid)).ok()?;
    let fields = str::from_utf8(line.rsplit(|&byte| byte == b')').next()?).ok()?;
    let ticks: u64 = fields.split_whitespace().nth(19)?.parse().ok()?;
    has_its_pid(process).then_some(Instant((ticks + 1) * TICK))
}

/// The pid that the kernel has given out last.
pub fn newest_pid() -> Option<u32> {
    fs::read_to_string("/proc/loadavg").ok()?.split_whitespace().nth(4)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_process_is_dated_and_traced_to_its_parent_until_it_is_reaped() {
        let before = crate::now();
        let mut child = Command::new("true").spawn().unwrap();
        let (process, after) = (owner_of_pid(child.id()).unwrap(), crate::now());
        assert_eq!(parent(process), owner_of_pid(std::process::id()));
        let born = birth(process).unwrap();
        assert!(before <= born && born.0 <= after.0 + 10_000_000);
        child.wait().unwrap();
        assert_eq!((parent(process), birth(process)), (None, None));
    }

    #[test]
    fn an_orphan_is_traced_only_to_an_ancestor_that_was_marked_before_its_birth() {
        let script =
            "exec 3<&0; for _ in 1 2; do echo $(cat <&3 >/dev/null & echo $!); read _ <&4; done";
        let (orders, mut order) = io::pipe().unwrap();
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec 4<&2 2>/dev/null; {script}")]).stderr(orders);
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let holder = owner_of_pid(shell.id()).unwrap();
        let mut pids = BufReader::new(shell.stdout.take().unwrap()).lines();
        let mut next_orphan =
            || owner_of_pid(pids.next().unwrap().unwrap().parse().unwrap()).unwrap();

        let earlier = next_orphan();
        mark(holder).unwrap();
        order.write_all(b"\n").unwrap();
        let later = next_orphan();
        drop(order);
        let feed = shell.stdin.take();
        shell.wait().unwrap();
        assert_ne!(parent(earlier), Some(holder));
        assert_eq!((parent(later), is_orphan(later)), (Some(holder), true));
        // It takes locks of its own, under two daemons.
        mark(later).and_then(|()| mark(later)).unwrap();
        assert_eq!((parent(later), grandparent(later)), (Some(holder), None));
        // Its own orphans would have these marks.
        set_mark(later, Resource::Locks, earlier).unwrap();
        assert_eq!((parent(later), grandparent(later)), (Some(earlier), Some(holder)));
        drop(feed);
    }
}
