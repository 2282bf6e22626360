//! Probes: requests that a process sends through the mount, so that the kernel identifies it (R16).
//!
//! A process can write anything to its log, but a FUSE request has been checked by the kernel, and
//! names its real sender. So the library makes requests on reserved names and lock ranges, which
//! the node recognises. The names appear in no listing, and the ranges are never locked. A probe is
//! accepted only from the process that owns the channel or the open file that it names.

use std::ffi::CStr;
use std::io::Write;

use emberfs_types::FileId;

use crate::OpenId;

const PREFIX: &str = ".emberfs-";
/// The top half of a lock probe's offset: eight exbibytes into the file.
const RANGE: u64 = 0x7e3b_e4f5 << 32;

/// The signals that a thread lets through during an upgrade, because the kernel kills a thread that has
/// blocked its own fault.
pub const FAULT_SIGNALS: [i32; 4] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGSYS, libc::SIGTRAP];

/// Whether a thread that has `blocked` these signals, where bit 0 is signal 1, is in an upgrade.
///
/// An upgrade may walk an ordinary path, whose requests have no reserved name. A daemon that has started
/// in the middle of that walk can still see the mask. If a program blocks exactly the same signals, its
/// fenced reads only go on failing for longer.
pub fn is_upgrade_mask(blocked: u64) -> bool {
    // The C library keeps some of the real-time signals for itself.
    (1..=libc::SIGSYS).all(|signal| {
        let is_let_through =
            FAULT_SIGNALS.contains(&signal) || matches!(signal, libc::SIGKILL | libc::SIGSTOP);
        (blocked >> (signal - 1) & 1 == 0) == is_let_through
    })
}

/// A reserved name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Probe {
    /// Looked up in the top directory. It shows that the process, with its present credentials, can
    /// reach the mount.
    Authenticate { channel: u32 },
    /// Opened in the top directory or [`Self::Upgrades`], or created in [`Self::Directory`]. It gives a real descriptor for
    /// a file that the process has opened through its log. For a removed directory it is opened in that
    /// directory's last parent.
    Upgrade { file: FileId, open: OpenId },
    /// An empty directory in the top directory, in which any user may create the other probes. The
    /// kernel checks no permission on a file that it believes to be new.
    ///
    /// Each process gets its own inode, whatever the `tag`. So each should use its own tag: with one
    /// name for all, every lookup would invalidate the dentry that the others are waiting for.
    Directory { tag: u64 },
    /// Created in [`Self::Directory`] and closed. The close tells the node the kernel's token for the
    /// process as an owner of `fcntl` locks. A close by a process that is ending releases those locks.
    /// Every close waits for the changes that the process has under way.
    LockOwner { channel: u32 },
    /// A directory in the top directory, in which upgrades can only be opened. The kernel reports a write to the
    /// watches on the directory through which its file was opened, and no program watches this one.
    Upgrades,
}

impl Probe {
    /// The length of every name.
    pub const LEN: usize = PREFIX.len() + 4 + 32;

    /// The probe as a name.
    pub fn name(self) -> [u8; Self::LEN] {
        let (kind, first, second) = match self {
            Self::Authenticate { channel } => ("auth", channel.into(), 0),
            Self::Upgrade { file, open } => ("open", file.number(), open.0),
            Self::Directory { tag } => ("temp", tag, 0),
            Self::LockOwner { channel } => ("lock", channel.into(), 0),
            Self::Upgrades => ("real", 0, 0),
        };
        let mut name = [0; _];
        write!(&mut name[..], "{PREFIX}{kind}{first:016x}{second:016x}").expect("the name fits");
        name
    }

    /// The inverse of [`Self::name`].
    pub fn from_name(name: &[u8]) -> Option<Self> {
        let rest = name.strip_prefix(PREFIX.as_bytes()).filter(|_| name.len() == Self::LEN)?;
        let (kind, digits) = rest.split_at(4);
        let both = u128::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?;
        let (first, second) = ((both >> 64) as u64, both as u64);
        Some(match kind {
            b"auth" => Self::Authenticate { channel: first.try_into().ok()? },
            b"open" => Self::Upgrade { file: FileId::from_number(first), open: OpenId(second) },
            b"temp" => Self::Directory { tag: first },
            b"lock" => Self::LockOwner { channel: first.try_into().ok()? },
            b"real" if both == 0 => Self::Upgrades,
            _ => return None,
        })
    }
}

/// A reserved lock range, which registers a real descriptor with a channel. The kernel passes a lock
/// on only if the descriptor is open for the matching access.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockProbe {
    /// The channel, as [`crate::Handshake::channel`] named it.
    pub channel: u32,
    /// The process's own number for the registration.
    pub number: u32,
}

impl LockProbe {
    /// The id under which the descriptor is registered.
    pub const fn open_id(self) -> OpenId {
        OpenId::registered(self.channel, self.number)
    }

    /// The first and last byte of the lock.
    pub fn range(self) -> (u64, u64) {
        let start = RANGE | u64::from(self.channel);
        (start, start + u64::from(self.number))
    }

    /// The inverse of [`Self::range`].
    pub fn from_range(start: u64, end: u64) -> Option<Self> {
        let channel = u32::try_from(start.checked_sub(RANGE)?).ok()?;
        Some(Self { channel, number: end.checked_sub(start)?.try_into().ok()? })
    }
}

/// A reserved extended attribute, which stands for a call that the kernel does not pass on. Reading it
/// from any file waits until every change that has returned on this machine is committed. That gives
/// `ENODATA` if they are, and `EIO` if not. Anyone may read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncProbe {
    /// `sync`, which cannot fail, and so must not use up the report of a loss.
    Sync,
    /// `syncfs`, which also fails for a change that was lost earlier.
    Syncfs,
}

impl SyncProbe {
    /// An `ioctl` without an argument that stands for [`Self::Syncfs`], and whose request names the descriptor.
    pub const IOCTL: u32 = 0xeb01;

    /// The attribute's name.
    pub const fn name(self) -> &'static CStr {
        match self {
            Self::Sync => c"system.emberfs.sync",
            Self::Syncfs => c"system.emberfs.syncfs",
        }
    }
}

/// A reserved extended attribute. Reading it tells the node that its file has an inotify watch, and gives
/// `ENODATA`.
pub const WATCH_PROBE: &CStr = c"system.emberfs.watch";

#[cfg(test)]
mod tests {
    use emberfs_types::Lock;

    use super::*;

    #[test]
    fn probes_are_recognised_and_ordinary_names_and_locks_are_not() {
        let probe = LockProbe { channel: u32::MAX, number: u32::MAX };
        let (start, end) = probe.range();
        assert!(end < Lock::END);
        assert_eq!(LockProbe::from_range(start, end), Some(probe));
        assert_eq!(LockProbe::from_range(0, Lock::END), None);
        assert_eq!(LockProbe::from_range(Lock::END, Lock::END), None);
        for probe in [
            Probe::Authenticate { channel: u32::MAX },
            Probe::Upgrade { file: FileId::from_number(u64::MAX), open: OpenId(u64::MAX) },
            Probe::Directory { tag: u64::MAX },
            Probe::LockOwner { channel: 0 },
            Probe::Upgrades,
        ] {
            assert_eq!(Probe::from_name(&probe.name()), Some(probe));
        }
        assert_eq!(Probe::from_name(b".emberfs-auth"), None);
    }
}
