//! `/dev/fuse`: each read gives one whole request, and each write is one whole message.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use emberfs_types::{Errno, IO_MAX, Instant};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno as Os;
use zerocopy::IntoBytes;

use crate::decode::Arguments;
use crate::{abi, sys};

/// Why no more requests will come.
#[derive(Debug, thiserror::Error)]
pub enum DeviceError {
    /// The mount was removed, or its connection aborted.
    #[error("the file system was unmounted")]
    Unmounted,
    /// The device failed.
    #[error("cannot read /dev/fuse: {0}")]
    Io(#[from] io::Error),
}

/// A descriptor of a mount's connection.
#[derive(Clone, Debug)]
pub struct Device(Arc<OwnedFd>);

/// A reply that has yet to be given to the kernel, which wakes the caller. Any thread can do that.
#[derive(Debug)]
#[must_use = "the caller waits for ever unless it is delivered"]
pub struct PendingReply {
    device: Device,
    unique: u64,
    body: Result<Vec<u8>, Errno>,
    /// This is set once the kernel has the reply.
    pub(crate) is_delivered: Option<Arc<AtomicBool>>,
    pub(crate) needs_size: Option<SizeNeed>,
}

/// A thread that will use the kernel's size once it has its reply, and how long it can wait for that to be right.
#[derive(Clone, Copy, Debug)]
pub struct SizeNeed {
    pub tid: u32,
    pub until: Instant,
}

impl PendingReply {
    pub(crate) fn fail(self, errno: Errno) {
        Self { body: Err(errno), ..self }.deliver();
    }

    /// Ends the request.
    pub fn deliver(self) {
        self.device.reply(self.unique, self.body.as_deref().map_err(|&errno| errno));
        if let Some(flag) = self.is_delivered {
            flag.store(true, Ordering::SeqCst);
        }
    }
}

impl Device {
    /// Opens the device, not yet attached to a mount.
    pub fn open() -> io::Result<OwnedFd> {
        rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())
            .map_err(|error| io::Error::new(error.kind(), format!("/dev/fuse: {error}")))
    }

    /// Makes the descriptor, and all its copies, non-blocking.
    pub fn new(fd: OwnedFd) -> io::Result<Self> {
        rustix::fs::fcntl_setfl(&fd, OFlags::NONBLOCK)?;
        Ok(Self(fd.into()))
    }

    /// A buffer for the longest request. The kernel refuses to read into a smaller one.
    pub fn buffer() -> Box<[u8]> {
        vec![0; IO_MAX + 4096].into()
    }

    /// The next request, if one is waiting.
    pub fn read<'a>(
        &self,
        buffer: &'a mut [u8],
    ) -> Result<Option<(abi::InHeader, Arguments<'a>)>, DeviceError> {
        let mut args = match rustix::io::read(&self.0, &mut *buffer) {
            Ok(len) => Arguments(&buffer[..len]),
            Err(Os::AGAIN | Os::INTR) => return Ok(None),
            Err(Os::NODEV | Os::CONNABORTED) => return Err(DeviceError::Unmounted),
            Err(error) => return Err(DeviceError::Io(error.into())),
        };
        let header: abi::InHeader = args.take().map_err(io::Error::from)?;
        tracing::trace!(header.unique, header.opcode, header.node, header.pid, "request");
        Ok(Some((header, args)))
    }

    /// Ends a request.
    pub fn reply(&self, unique: u64, body: Result<&[u8], Errno>) {
        let (error, body) = body.map_or_else(|errno| (-errno.0, &[][..]), |body| (0, body));
        tracing::trace!(unique, error, "reply");
        match self.send(unique, error, body) {
            // After an unmount nobody is waiting, and the next read says so.
            Ok(()) | Err(Os::NOENT | Os::NODEV) => {}
            Err(error) => tracing::error!(unique, %error, "the kernel refused a reply"),
        }
    }

    /// Whether a request still waits for its reply. This acknowledges an interruption of the request,
    /// which the kernel ignores, but refuses once the request has ended.
    pub fn is_unanswered(&self, unique: u64) -> bool {
        const INTERRUPT_BIT: u64 = 1;
        self.send(unique | INTERRUPT_BIT, 0, &[]) != Err(Os::NOENT)
    }

    /// Fails a request with `EIO`. Returns false if it had already been answered.
    pub fn fail(&self, unique: u64) -> bool {
        self.send(unique, -Errno::EIO.0, &[]).is_ok()
    }

    /// Prepares what [`Self::reply`] would send, for later delivery.
    pub fn wrap(&self, unique: u64, body: Result<&[u8], Errno>) -> PendingReply {
        PendingReply {
            device: self.clone(),
            unique,
            body: body.map(<[u8]>::to_vec),
            is_delivered: None,
            needs_size: None,
        }
    }

    /// Asks the kernel to requeue the requests that were read but not answered.
    pub fn resend(&self) -> io::Result<()> {
        Ok(self.send(0, abi::NOTIFY_RESEND, &[])?)
    }

    /// Raises the kernel's cached size of a file to at least `size`. It blocks on the daemon if the
    /// page that holds the last byte is being read.
    ///
    /// On `FUSE_NOTIFY_STORE`, the kernel extends the size before it copies the data. So we ask it
    /// to store the last byte from an unreadable address: the size changes, and the copy fails.
    pub fn raise_size(&self, node: u64, size: u64) {
        let bytes = size.saturating_sub(1)..size;
        let size = (bytes.end - bytes.start) as u32;
        let store = abi::StoreOut { node, offset: bytes.start, size, padding: 0 };
        let len = (size_of::<abi::OutHeader>() + size_of_val(&store)) as u32 + size;
        let header = abi::OutHeader { len, error: abi::NOTIFY_STORE, unique: 0 };
        if size > 0 {
            sys::write_and_fault(
                self.as_fd(),
                [header.as_bytes(), store.as_bytes()],
                size as usize,
            );
        }
    }

    /// Drops the pages that hold these bytes of a file. Waits for the daemon, if any of them is
    /// being read or has to be written back.
    pub fn drop_pages(&self, node: u64, bytes: Range<u64>) {
        if let Ok(offset) = i64::try_from(bytes.start)
            && !bytes.is_empty()
        {
            // A length of zero reaches to the end.
            let len = i64::try_from(bytes.end).map_or(0, |end| end - offset);
            let pages = abi::InvalInodeOut { node, offset, len };
            _ = self.send(0, abi::NOTIFY_INVAL_INODE, pages.as_bytes());
        }
    }

    fn send(&self, unique: u64, error: i32, body: &[u8]) -> Result<(), Os> {
        let len = (size_of::<abi::OutHeader>() + body.len()) as u32;
        let header = abi::OutHeader { len, error, unique };
        rustix::io::writev(&self.0, &[IoSlice::new(header.as_bytes()), IoSlice::new(body)])?;
        Ok(())
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
