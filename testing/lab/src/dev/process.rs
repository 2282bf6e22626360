//! The processes of a development cluster.
//!
//! A recorded pid may since have been reused. So a process is signalled only through a pidfd, and
//! only if its command line shows that it is the expected node.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::{io, thread};

use anyhow::{Context, Result};
use emberfs_harness::wait_for;
use emberfs_types::NodeId;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{self, Pid, PidfdFlags, Signal};

use super::Layout;
use emberfs::cluster_spec::ClusterSpec;

/// A supervisor, an invalidator or a daemon.
pub struct Process {
    pid: Pid,
    fd: OwnedFd,
}

impl Process {
    /// A node's daemon, unless it is down.
    pub fn daemon(layout: &Layout, node: NodeId) -> Option<Self> {
        Self::of_node(layout, node, fs::read_to_string(layout.pid(node)).ok()?.trim())
    }

    /// Every process of a node, whoever started it.
    pub fn all(layout: &Layout, node: NodeId) -> Vec<Self> {
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        entries
            .filter_map(|entry| Self::of_node(layout, node, entry.file_name().to_str()?))
            .collect()
    }

    fn of_node(layout: &Layout, node: NodeId, pid: &str) -> Option<Self> {
        let pid = Pid::from_raw(pid.parse::<u32>().ok()?.try_into().ok()?)?;
        let fd = process::pidfd_open(pid, PidfdFlags::empty()).ok()?;
        // The name comes first, because reading the command line of another process that is stuck in a
        // dead mount could wait for ever.
        let name = |pid: &str| fs::read(format!("/proc/{pid}/comm")).ok();
        let ours =
            |found: &Vec<u8>| found.starts_with(b"emberfs") || Some(found) == name("self").as_ref();
        name(&pid.to_string()).filter(ours)?;
        let wanted =
            [b"\0node\0--config\0", layout.config(node).as_os_str().as_bytes(), b"\0"].concat();
        fs::read(format!("/proc/{pid}/cmdline"))
            .ok()?
            .ends_with(&wanted)
            .then_some(Self { pid, fd })
    }

    /// Sends a signal. That the process has ended is no error.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        match process::pidfd_send_signal(&self.fd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }

    /// Returns once every thread has ended, so that the process holds no file and writes no more.
    pub fn kill(&self) -> Result<()> {
        self.signal(Signal::KILL)?;
        wait_for("a killed process to end", || self.has_ended(SOON).then_some(()))
    }

    /// Returns once the process has stopped.
    pub fn freeze(&self) -> Result<()> {
        self.signal(Signal::STOP)?;
        wait_for("the daemon to stop", || (self.is_frozen() || self.has_ended(NOW)).then_some(()))
    }

    pub fn is_frozen(&self) -> bool {
        let status =
            procfs::process::Process::new(self.pid.as_raw_pid()).and_then(|it| it.status());
        status.is_ok_and(|status| status.state.starts_with('T'))
    }

    fn has_ended(&self, wait_max: Timespec) -> bool {
        poll(&mut [PollFd::new(&self.fd, PollFlags::IN)], Some(&wait_max)) == Ok(1)
    }
}

const NOW: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };
const SOON: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// Starts a node's supervisor, which is told to stop if the calling thread ends, however it ends.
#[expect(unsafe_code, reason = "only the child itself can ask for a signal at its parent's death")]
pub fn spawn_supervisor(layout: &Layout, node: NodeId) -> io::Result<Child> {
    let log = File::options().create(true).append(true).open(layout.log(node))?;
    let mut command = Command::new(emberfs_harness::installed_command()?);
    command.args(["node", "--config"]).arg(layout.config(node));
    command.env_remove("NOTIFY_SOCKET");
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    let cores = thread::available_parallelism()?.get();
    let is_oversubscribed = ClusterSpec::load(layout.dir()).is_ok_and(|it| it.nodes.len() > cores);
    let detach = move || {
        // Either keeps Ctrl-C from it, so that the nodes are stopped in one way only. But the scheduler
        // shares the processors out between sessions first, and in one with all its callers a node
        // could wait seconds for a turn. Under systemd it has its own.
        if is_oversubscribed { process::setsid().map(drop) } else { process::setpgid(None, None) }?;
        Ok(process::set_parent_process_death_signal(Some(Signal::TERM))?)
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe {
        command.pre_exec(detach);
    }
    command.spawn()
}
