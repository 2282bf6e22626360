//! What a node needs of its machine. A node refuses to start without it, and `emberfs doctor` says so
//! beforehand (`journal/one-configuration.md`).

use std::fs;
use std::path::Path;

use rustix::fs::{FsWord, fstatfs};
use rustix::io::Errno;
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use rustix::thread::{CapabilitySet, capabilities};

/// Why a node cannot run here. Each message ends with the remedy.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Unsupported {
    #[error("Linux {release} lacks {lacks}, which a node needs: install Linux 6.12 or later")]
    OldKernel { release: String, lacks: &'static str },
    #[error(
        "a node needs CAP_SYS_ADMIN, CAP_SYS_PTRACE and CAP_DAC_READ_SEARCH, and this process lacks {0}: \
         run it as root, and in a container add those capabilities"
    )]
    Capability(&'static str),
    #[error(
        "a node must inspect its callers, which `kernel.yama.ptrace_scope = 3` forbids: \
         set that to 2 or less, and reboot"
    )]
    NoTracing,
    #[error(
        "/proc does not show this pid namespace: mount it afresh, as `unshare --mount-proc` does"
    )]
    ForeignProc,
    #[error(
        "a node needs /proc/self/stack and /proc/kallsyms to recognize io_uring: \
         use a kernel and a container that have them, or set `kernel.io_uring_disabled = 2`"
    )]
    NoStacks,
}

/// Gives the kernel's release, if a node can run on it. Distributions backport features, so each is tried.
/// What FUSE offers is checked as it is mounted.
pub fn check_kernel() -> Result<String, Unsupported> {
    const PIDFD_THREAD: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL.cast_unsigned());
    const PIDFS_MAGIC: FsWord = 0x5049_4446;
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    let open = |flags| pidfd_open(getpid(), flags);
    let lacks = if open(PIDFD_THREAD).is_err_and(|it| matches!(it, Errno::INVAL | Errno::NOSYS)) {
        "PIDFD_THREAD"
    } else if open(PidfdFlags::empty()).and_then(fstatfs).is_ok_and(|it| it.f_type != PIDFS_MAGIC) {
        // Without it, two processes that have had one pid could not be told apart.
        "an inode for each pidfd"
    } else {
        return Ok(release);
    };
    Err(Unsupported::OldKernel { release, lacks })
}

/// Checks that this process may mount, watch the mount's reads, and look into their callers.
pub fn check_privileges() -> Result<(), Unsupported> {
    let held = capabilities(None).map_or(CapabilitySet::empty(), |it| it.effective);
    let needed = [
        (CapabilitySet::SYS_ADMIN, "CAP_SYS_ADMIN"),
        (CapabilitySet::SYS_PTRACE, "CAP_SYS_PTRACE"),
        // A caller's `stack` and `syscall` in `/proc` are private to its user. Either of these will do.
        (CapabilitySet::DAC_READ_SEARCH | CapabilitySet::DAC_OVERRIDE, "CAP_DAC_READ_SEARCH"),
    ];
    let has_stacks = fs::read("/proc/self/stack").is_ok() && Path::new("/proc/kallsyms").exists();
    if let Some((_, name)) = needed.into_iter().find(|it| !held.intersects(it.0)) {
        Err(Unsupported::Capability(name))
    } else if fs::read("/proc/sys/kernel/yama/ptrace_scope").is_ok_and(|it| it == b"3\n") {
        Err(Unsupported::NoTracing)
    } else if fs::read_link("/proc/self").ok() != Some(std::process::id().to_string().into()) {
        Err(Unsupported::ForeignProc)
    } else if !has_stacks && !is_uring_disabled() {
        Err(Unsupported::NoStacks)
    } else {
        Ok(())
    }
}

/// Whether no process can start to use `io_uring`.
pub fn is_uring_disabled() -> bool {
    match fs::read_to_string("/proc/sys/kernel/io_uring_disabled") {
        Ok(setting) => setting.trim() == "2",
        // A kernel without `io_uring` lacks the setting.
        Err(error) => {
            error.kind() == std::io::ErrorKind::NotFound && Path::new("/proc/sys").exists()
        }
    }
}
