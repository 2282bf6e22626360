//! Who started a process, and when. [`descent`](emberfs_types::descent) says how marks show that.
//!
//! A mark is kept in the soft `RLIMIT_LOCKS`, and the earlier one in the soft `RLIMIT_RSS`. Linux enforces neither, and copies
//! both at each `fork` and `exec`. Setting them for another user's process needs `CAP_SYS_RESOURCE`.
//! The flag is kept in the two bits of `coredump_filter` that put DAX pages in a core dump.

use std::sync::LazyLock;
use std::{fs, io};

use emberfs_types::descent::{
    Descent, Flag, Mark, Marks, Observed, Occasion, Parentage, Relative, Unknown,
};
use emberfs_types::{Instant, ProcessId};
use rustix::process::{PidfdFlags, Resource, pidfd_open};
use rustix::thread::{CapabilitySet, capabilities};

use crate::proc_status::parent_pid;
use crate::{observe, sys};

/// A mark has this in its top two bits, then its generation, then [`ProcessId::started`], and then the pid.
const MARK: u64 = 1 << 62;
const GENERATION: u64 = MARK / Mark::GENERATIONS as u64;
const PID_BITS: u32 = 22;

/// Where the flag is in `coredump_filter`. A filter that has both bits is somebody's choice, and no flag.
const MARKED: u32 = 1 << 7;
const UNMARKED: u32 = 1 << 8;

/// Whether another user's process can be given a mark or a flag.
static CAN_MARK_ALL: LazyLock<bool> = LazyLock::new(|| {
    let either = CapabilitySet::SYS_RESOURCE | CapabilitySet::DAC_OVERRIDE;
    capabilities(None).is_ok_and(|it| it.effective.intersects(either))
});

fn no_such_process() -> io::Error {
    io::Error::from_raw_os_error(libc::ESRCH)
}

fn owner(pid: u32) -> io::Result<ProcessId> {
    let pidfd = pidfd_open(crate::pid(pid).ok_or_else(no_such_process)?, PidfdFlags::empty())?;
    Ok(ProcessId { pid, started: rustix::fs::fstat(pidfd)?.st_ino })
}

/// Fails unless a process has yet to be reaped, so that what was just read by its pid is its own.
fn confirm(process: ProcessId) -> io::Result<()> {
    (owner(process.pid)? == process).then_some(()).ok_or_else(no_such_process)
}

/// The process that has this pid now. A thread's id gives none.
pub fn owner_of_pid(pid: u32) -> Observed<ProcessId> {
    observe(owner(pid))
}

/// Whether a process has yet to be reaped.
pub fn has_its_pid(process: ProcessId) -> Result<bool, Unknown> {
    Ok(observe(confirm(process))?.is_some())
}

/// A process's present parent, which is the default id if it is outside the pid namespace.
pub fn parentage(process: ProcessId) -> Observed<Parentage> {
    let read = || {
        let own = relative(process, flag(process.pid)?)?;
        let mut parentage = match parent_pid(process.pid)? {
            0 => Parentage::default(),
            // Only a flagged child needs its parent's marks at any cost.
            pid => own.parentage(&relative(owner(pid)?, own.marks.flag)?),
        };
        // Without a head's marks, a process that has begun a session shows nothing of where it was born.
        if parentage.descent == Descent::Direct && own.session == process.pid && !*CAN_MARK_ALL {
            parentage.descent = Descent::Unclear;
        }
        confirm(process).map(|()| parentage)
    };
    // If the parent ends meanwhile, the process has another by now.
    observe(read().or_else(|_| read()).or_else(|_| read()))
}

fn relative(process: ProcessId, flag: Flag) -> io::Result<Relative> {
    Ok(Relative { process, session: sys::session(process.pid)?, marks: marks(process.pid, flag)? })
}

fn marks(pid: u32, flag: Flag) -> io::Result<Marks> {
    let raw = crate::pid(pid).ok_or_else(no_such_process)?;
    let soft = |resource| sys::limit(raw, resource, None).map(|it| Some(it[0]));
    let limits = match soft(Resource::Locks).and_then(|it| Ok([it, soft(Resource::Rss)?])) {
        Err(error) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
        Err(_) if flag == Flag::Clear => [None; 2],
        Err(_) => {
            let text = fs::read_to_string(format!("/proc/{pid}/limits"))?;
            let soft = |name| text.split_once(name)?.1.split_whitespace().next()?.parse().ok();
            [soft("Max file locks"), soft("Max resident set")]
        }
        Ok(limits) => limits,
    };
    let [mark, earlier] = limits.map(|soft| {
        let id = soft.filter(|it| it / MARK == 1)? - MARK;
        let (pid, started) = (id as u32 & ((1 << PID_BITS) - 1), (id % GENERATION) >> PID_BITS);
        Some(Mark { head: ProcessId { pid, started }, generation: (id / GENERATION) as u8 })
    });
    Ok(Marks { mark, earlier, flag })
}

/// A process's `coredump_filter` and its path, unless the process is exiting.
fn filter(pid: u32) -> io::Result<Option<(u32, String)>> {
    let of_thread = |tid: &dyn std::fmt::Display| {
        let path = format!("/proc/{tid}/coredump_filter");
        let bits = fs::read_to_string(&path).map(|it| u32::from_str_radix(it.trim(), 16).ok());
        match bits {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bits => Ok(bits?.map(|it| (it, path))),
        }
    };
    if let found @ Some(_) = of_thread(&pid)? {
        return Ok(found);
    }
    // The main thread may end long before the others.
    let mut threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    threads.find_map(|it| of_thread(&it.file_name().display()).transpose()).transpose()
}

const fn flag_in(filter: u32) -> Flag {
    match filter & (MARKED | UNMARKED) {
        MARKED => Flag::Marked,
        UNMARKED => Flag::Unmarked,
        _ => Flag::Clear,
    }
}

fn flag(pid: u32) -> io::Result<Flag> {
    Ok(filter(pid)?.map_or(Flag::Clear, |it| flag_in(it.0)))
}

/// Gives a process [a head's marks](Marks::of_head), unless it has ended. The inner error says why it lacks one of them.
pub fn mark(process: ProcessId, occasion: Occasion) -> Result<io::Result<()>, Unknown> {
    let read = || {
        let filter = filter(process.pid)?;
        let old = marks(process.pid, filter.as_ref().map_or(Flag::Clear, |it| flag_in(it.0)))?;
        confirm(process).map(|()| (old, filter))
    };
    let Some((old, filter)) = observe(read())? else { return Ok(Ok(())) };
    let new = old.of_head(process, occasion);
    let set = |resource, old, new| match new {
        Some(mark) if new != old => set_mark(process, resource, mark),
        _ => Ok(()),
    };
    let marked = set(Resource::Rss, old.earlier, new.earlier)
        .and_then(|()| set(Resource::Locks, old.mark, new.mark));
    let bit = if marked.is_ok() { MARKED } else { UNMARKED };
    let flagged = filter.filter(|_| flag_in(bit) != old.flag).map_or(Ok(()), |(bits, path)| {
        fs::write(path, (bits & !(MARKED | UNMARKED) | bit).to_string())
    });
    match flagged {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(Err(error)),
        flagged => observe(flagged).map(|_| marked),
    }
}

fn set_mark(
    process: ProcessId,
    resource: Resource,
    Mark { head, generation }: Mark,
) -> io::Result<()> {
    let Some(pid) = crate::pid(process.pid) else { return Ok(()) };
    let soft = MARK
        + GENERATION * u64::from(generation)
        + (head.started << PID_BITS)
        + u64::from(head.pid);
    let set = |[_, hard]: [u64; 2]| sys::limit(pid, resource, Some([soft, hard]));
    match sys::limit(pid, resource, None).and_then(set) {
        Err(error) if error.raw_os_error() != Some(libc::ESRCH) => Err(error),
        _ => Ok(()),
    }
}

/// The latest time at which a process can have started. The kernel tells it only to within 10 ms.
///
/// This waits for a process that is in `execve`, which may be waiting for the mount.
pub fn birth(process: ProcessId) -> Observed<Instant> {
    const TICK: u64 = 10_000_000;
    let line = fs::read(format!("/proc/{}/stat", process.pid));
    let line = observe(line.and_then(|it| confirm(process).map(|()| it)))?;
    Ok(line.and_then(|line| {
        let fields = str::from_utf8(line.rsplit(|&byte| byte == b')').next()?).ok()?;
        let ticks: u64 = fields.split_whitespace().nth(19)?.parse().ok()?;
        Some(Instant((ticks + 1) * TICK))
    }))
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

    fn id(pid: u32) -> ProcessId {
        owner_of_pid(pid).unwrap().unwrap()
    }

    fn descent(process: ProcessId) -> Descent {
        parentage(process).unwrap().unwrap().descent
    }

    #[test]
    fn a_process_is_dated_and_traced_to_its_parent_until_it_is_reaped() {
        let before = crate::now();
        let mut child = Command::new("true").spawn().unwrap();
        let (process, after) = (id(child.id()), crate::now());
        assert_eq!(parentage(process).unwrap().unwrap().parent, id(std::process::id()));
        let born = birth(process).unwrap().unwrap();
        assert!(before <= born && born.0 <= after.0 + 10_000_000);
        child.wait().unwrap();
        assert_eq!((parentage(process), birth(process)), (Ok(None), Ok(None)));
    }

    #[test]
    fn a_marked_heads_orphans_are_told_from_its_children_even_if_their_limits_are_reset() {
        let mut shell = Command::new("sh");
        shell.args([
            "-c",
            r#"exec 3<&0 4<&2 2>/dev/null; while read -r it <&4; do eval "$it"; done"#,
        ]);
        let (orders, mut order) = io::pipe().unwrap();
        shell.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(orders);
        let mut shell = shell.spawn().unwrap();
        let mut pids = BufReader::new(shell.stdout.take().unwrap()).lines();
        let mut start = |line: &str| {
            writeln!(order, "{line}").unwrap();
            id(pids.next().unwrap().unwrap().parse().unwrap())
        };
        let (child, orphan) = ("cat <&3 >&2 & echo $!", "echo $(cat <&3 >&2 & echo $!)");

        let elder = start(child);
        mark(id(shell.id()), Occasion::Holding).unwrap().unwrap();
        let all = [elder, start(child), start(orphan)];
        assert_eq!(all.map(descent), [Descent::Direct, Descent::Direct, Descent::Orphan]);
        let reset = start(orphan);
        for resource in [Resource::Locks, Resource::Rss] {
            sys::limit(crate::pid(reset.pid).unwrap(), resource, Some([u64::MAX; 2])).unwrap();
        }
        assert_eq!(descent(reset), Descent::Unclear);
        // They take locks of their own, under two daemons.
        for process in all.into_iter().chain([reset]) {
            let before = descent(process);
            (0..2).for_each(|_| mark(process, Occasion::Holding).unwrap().unwrap());
            assert_eq!(descent(process), before);
        }
        let earlier = start(child);
        mark(id(shell.id()), Occasion::Told).unwrap().unwrap();
        assert_eq!([earlier, start(child)].map(descent), [Descent::Orphan, Descent::Direct]);
        drop(order);
        shell.wait().unwrap();
    }
}
