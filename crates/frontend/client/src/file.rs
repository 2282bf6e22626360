//! The library for Rust programs, in the manner of `std::fs`. Whatever [`crate::calls`] leaves to
//! the kernel is done through the standard library.

use std::fs;
use std::io::{self, IoSlice, IoSliceMut, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use emberfs_types::{LockMode, Timestamp};
use rustix::fs::{CWD, Mode, OFlags};

use crate::Served;
use crate::calls::{self, At};

fn or_kernel<T>(served: Served<T>, kernel: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    served.map_or_else(kernel, |result| Ok(result?))
}

fn at(path: &Path) -> Option<At<'_>> {
    Some(At(CWD, path.as_os_str().as_bytes())).filter(|at| !at.1.contains(&0))
}

/// An open file. Its descriptor is lazy until [`AsFd`] or a `fork` needs a real one.
#[derive(Debug)]
pub struct File(fs::File);

impl File {
    /// Opens a file for reading.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_with(path, libc::O_RDONLY, 0)
    }

    /// Opens a file for writing, and creates or empties it.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_with(path, libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC, 0o666)
    }

    /// Opens a file for appending, and creates it if need be.
    pub fn append(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_with(path, libc::O_WRONLY | libc::O_CREAT | libc::O_APPEND, 0o666)
    }

    /// Opens a file with the flags and mode of `open(2)`. It is always closed on `exec`.
    pub fn open_with(path: impl AsRef<Path>, flags: i32, mode: u32) -> io::Result<Self> {
        Self::open_at(CWD, path, flags, mode)
    }

    /// As [`Self::open_with`], for a path that starts at the real descriptor `dir`.
    pub fn open_at(
        dir: BorrowedFd,
        path: impl AsRef<Path>,
        flags: i32,
        mode: u32,
    ) -> io::Result<Self> {
        let (path, flags) = (path.as_ref(), flags | libc::O_CLOEXEC);
        let fd =
            or_kernel(at(path).and_then(|at| calls::open(At(dir, at.1), flags, mode)), || {
                let flags = OFlags::from_bits_retain(flags.cast_unsigned());
                let fd = rustix::fs::openat(dir, path, flags, Mode::from_bits_retain(mode))?;
                calls::forget(fd.as_raw_fd());
                Ok(fd)
            })?;
        Ok(Self(fd.into()))
    }

    /// The file, for a call that the kernel is to make.
    fn real(&self) -> io::Result<&fs::File> {
        calls::upgrade(self.0.as_raw_fd())?;
        Ok(&self.0)
    }

    /// The same, for a call that changes its contents.
    fn real_to_write(&self) -> io::Result<&fs::File> {
        calls::upgrade_to_write(self.0.as_raw_fd())?;
        Ok(&self.0)
    }

    /// Reads at an offset, and leaves the file's own as it is.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        or_kernel(calls::read(self.0.as_fd(), &mut [IoSliceMut::new(buffer)], Some(offset)), || {
            self.real()?.read_at(buffer, offset)
        })
    }

    /// Writes at an offset, and leaves the file's own as it is.
    pub fn write_at(&self, data: &[u8], offset: u64) -> io::Result<usize> {
        let served = calls::write(self.0.as_fd(), &[IoSlice::new(data)], Some(offset));
        or_kernel(served, || self.real_to_write()?.write_at(data, offset))
    }

    /// Waits until what has been written to the file would survive the loss of any one copy.
    pub fn sync_all(&self) -> io::Result<()> {
        or_kernel(calls::sync(self.0.as_fd()), || self.real()?.sync_all())
    }

    /// The file's length.
    pub fn size(&self) -> io::Result<u64> {
        let served = calls::fstat(self.0.as_fd()).map(|stat| Ok(stat?.inode.size));
        or_kernel(served, || Ok(self.real()?.metadata()?.len()))
    }

    /// Cuts or extends the file.
    pub fn set_len(&self, size: u64) -> io::Result<()> {
        or_kernel(calls::truncate(self.0.as_fd(), size), || self.real_to_write()?.set_len(size))
    }

    /// Sets several attributes in one call, which the kernel cannot. Does nothing unless the descriptor is lazy.
    pub fn set_attributes(&self, attributes: calls::Attributes) -> Served<()> {
        calls::set_attributes(At(self.0.as_fd(), b""), attributes, true)
    }

    /// Waits for an exclusive `flock`.
    pub fn lock(&self) -> io::Result<()> {
        or_kernel(calls::flock(self.0.as_fd(), LockMode::Exclusive, true), || self.real()?.lock())
    }

    /// Gives up a `flock`.
    pub fn unlock(&self) -> io::Result<()> {
        or_kernel(calls::flock(self.0.as_fd(), LockMode::Unlocked, false), || self.real()?.unlock())
    }
}

impl From<fs::File> for File {
    fn from(file: fs::File) -> Self {
        calls::forget(file.as_raw_fd());
        Self(file)
    }
}

impl Drop for File {
    fn drop(&mut self) {
        _ = calls::closing(self.0.as_raw_fd());
    }
}

impl AsFd for File {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // If the upgrade fails, so does whatever is done with the placeholder.
        let _ = self.real();
        self.0.as_fd()
    }
}

impl Read for File {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        or_kernel(calls::read(self.0.as_fd(), &mut [IoSliceMut::new(buffer)], None), || {
            self.real()?.read(buffer)
        })
    }
}

impl Write for File {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        or_kernel(calls::write(self.0.as_fd(), &[IoSlice::new(data)], None), || {
            self.real_to_write()?.write(data)
        })
    }

    fn write_vectored(&mut self, data: &[IoSlice]) -> io::Result<usize> {
        or_kernel(calls::write(self.0.as_fd(), data, None), || {
            self.real_to_write()?.write_vectored(data)
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for File {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let from = match to {
            SeekFrom::Start(offset) => offset.try_into().ok().map(|it| (it, libc::SEEK_SET)),
            SeekFrom::Current(offset) => Some((offset, libc::SEEK_CUR)),
            SeekFrom::End(offset) => Some((offset, libc::SEEK_END)),
        };
        let served = from.and_then(|(offset, whence)| calls::seek(self.0.as_fd(), offset, whence));
        or_kernel(served, || self.real()?.seek(to))
    }
}

/// What a mail server asks of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    /// `st_ino`.
    pub number: u64,
    /// The type and permissions, as in `st_mode`.
    pub mode: u32,
    /// The length in bytes.
    pub size: u64,
    /// When the contents last changed.
    pub modified: Timestamp,
}

/// Looks a path up, following symbolic links.
pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    let path = path.as_ref();
    let served = at(path).and_then(|at| calls::stat(at, true)).map(|stat| {
        let crate::Stat { file, inode, .. } = stat?;
        let mode = inode.st_mode();
        Ok(Metadata { number: file.number(), mode, size: inode.size, modified: inode.mtime })
    });
    or_kernel(served, || {
        let found = fs::metadata(path)?;
        let nanos = found.mtime_nsec().cast_unsigned() as u32;
        let modified = Timestamp { seconds: found.mtime(), nanos };
        Ok(Metadata { number: found.ino(), mode: found.mode(), size: found.len(), modified })
    })
}

/// Moves a name, replacing any file that has the new one.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    let (from, to) = (from.as_ref(), to.as_ref());
    let served = at(from).zip(at(to)).and_then(|(from, to)| calls::rename(from, to, true));
    or_kernel(served, || fs::rename(from, to))
}

/// Gives a file another name.
pub fn hard_link(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    let (from, to) = (from.as_ref(), to.as_ref());
    let served = at(from).zip(at(to)).and_then(|(from, to)| calls::link(from, to, false));
    or_kernel(served, || fs::hard_link(from, to))
}

/// Removes a file's name.
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    let path = path.as_ref();
    or_kernel(at(path).and_then(|at| calls::remove(at, false)), || fs::remove_file(path))
}
