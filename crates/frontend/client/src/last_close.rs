//! Makes the `flock` of a real descriptor end before its last `close` returns.
//!
//! Only the kernel knows which close is the last, and it then releases the file in the background. So
//! the library asks the node beforehand whether the file has a `flock`. If so, it closes a pseudo file
//! afterwards. That request follows any release, and the node holds it until the lock has ended.

use std::os::fd::{IntoRawFd, RawFd};

use emberfs_shm::{LockProbe, Probe};
use emberfs_types::{FileId, VolumeId};
use rustix::fs::OFlags;
use rustix::io::fcntl_dupfd_cloexec;

use crate::connection::{ChannelKey, Retry};
use crate::open_file::locate;
use crate::process::Process;
use crate::sys::{self, BlockedSignals};

/// What is left to do after a descriptor has been closed.
#[derive(Clone, Copy, Debug, Default)]
#[must_use]
pub struct Closing(Option<ChannelKey>);

impl Closing {
    /// Says that a descriptor which is not lazy is about to be closed.
    pub fn of_real(fd: RawFd) -> Self {
        let announce = || {
            let (process, fd) = (Process::get().filter(|_| fd >= 0)?, sys::borrow(fd));
            let (mount, cached) = locate(process, fd, Retry::Never).ok()??;
            let volume = FileId::from_number(cached.stx_ino).volume;
            let is_file = u32::from(cached.stx_mode) & libc::S_IFMT == libc::S_IFREG;
            (is_file && volume != VolumeId::RESERVED).then_some(())?;
            let _signals = BlockedSignals::for_upgrade();
            sys::lock(fd, libc::F_UNLCK, LockProbe::BEFORE_CLOSE.range())?;
            Some(ChannelKey::of(mount, volume))
        };
        Self(announce())
    }

    pub(crate) const fn has_flock(self) -> bool {
        self.0.is_some()
    }

    /// Waits for the end of the descriptor's `flock`, if that close was its last. Keeps `errno`.
    pub fn finish(self) {
        let Some((key, process)) = self.0.and_then(|key| Some((key, Process::get()?))) else {
            return;
        };
        let _signals = BlockedSignals::for_upgrade();
        // Any channel's number will do that leads to the shard.
        let names = [Probe::Directory, Probe::LockOwner { channel: key.shard.index() as u32 }];
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let copy = key.lock_owner().with(|kept| fcntl_dupfd_cloexec(kept, 0));
        if let Ok(pseudo) =
            copy.unwrap_or_else(|| process.mounts.open_probe(key.mount, &names, flags))
        {
            sys::close(pseudo.into_raw_fd());
        }
    }

    /// Closes the descriptor by calling `close`, and [finishes](Self::finish).
    pub fn by<T>(self, close: impl FnOnce() -> T) -> T {
        let result = close();
        self.finish();
        result
    }
}
