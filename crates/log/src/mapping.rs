//! Mapped files: the only unsafe code of this crate.
//!
//! No reference into a mapping is ever made. Its one owner copies bytes in and out, and other
//! threads only name its pages to the kernel.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use memmap2::{Advice, MmapMut, MmapRaw};
use rustix::fs::{self, OFlags};

use crate::Medium;

/// How a file on a disk is flushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// The file is mapped, and flushed with `msync`.
    Msync,
    /// An image of the file is kept in memory, and its pages are written with `O_DIRECT`.
    Direct,
}

/// The part of a mapping that any thread may flush.
#[derive(Debug)]
pub(crate) struct Pages {
    memory: MmapRaw,
    file: File,
    /// `None` if the file is in memory itself.
    method: Option<Method>,
}

impl Pages {
    fn pointer(&self, offset: u64, len: usize) -> *mut u8 {
        let end = (offset as usize).checked_add(len);
        assert!(end.is_some_and(|end| end <= self.memory.len()), "within the mapping");
        self.memory.as_mut_ptr().wrapping_add(offset as usize)
    }

    pub fn flush(&self, mut pages: Range<u64>) -> io::Result<()> {
        while !pages.is_empty() {
            let len = (pages.end - pages.start) as usize;
            match self.method {
                None => break,
                Some(Method::Msync) => return self.memory.flush_range(pages.start as usize, len),
                Some(Method::Direct) => {}
            }
            let from =
                libc::iovec { iov_base: self.pointer(pages.start, len).cast(), iov_len: len };
            let (fd, at) = (self.file.as_raw_fd(), pages.start.cast_signed());
            // SAFETY: `pointer` checked the bounds, and the kernel only reads.
            match unsafe { libc::pwritev2(fd, &raw const from, 1, at, libc::RWF_DSYNC) } {
                written @ 1.. => pages.start += written.cast_unsigned() as u64,
                0 => return Err(io::ErrorKind::WriteZero.into()),
                _ => return Err(io::Error::last_os_error()),
            }
        }
        Ok(())
    }
}

/// A file whose blocks are all allocated, as memory.
#[derive(Debug)]
pub(crate) struct Mapping(Arc<Pages>);

pub(crate) fn is_in_memory(file: &File) -> io::Result<bool> {
    Ok(fs::fstatfs(file)?.f_type == libc::TMPFS_MAGIC)
}

impl Mapping {
    /// Maps a file that is never flushed.
    pub fn volatile(file: File) -> io::Result<Self> {
        let memory = MmapRaw::map_raw(&file)?;
        // Best effort: without it, the same faults are taken one by one.
        let _ = memory.advise(Advice::PopulateWrite);
        Ok(Self(Arc::new(Pages { memory, file, method: None })))
    }

    pub fn durable(file: File, method: Method) -> io::Result<Self> {
        let memory = match method {
            Method::Msync => {
                // Read-ahead would make large folios, which are dirtied and written whole.
                fs::fadvise(&file, 0, None, fs::Advice::WillNeed)?;
                let memory = MmapRaw::map_raw(&file)?;
                memory.advise(Advice::Random)?;
                let _ = memory.advise(Advice::PopulateRead);
                memory
            }
            Method::Direct => {
                let mut image = MmapMut::map_anon(file.metadata()?.len() as usize)?;
                let _ = image.advise(Advice::HugePage);
                fs::fcntl_setfl(&file, OFlags::DIRECT)?;
                file.read_exact_at(&mut image, 0)?;
                image.into()
            }
        };
        Ok(Self(Arc::new(Pages { memory, file, method: Some(method) })))
    }

    pub fn pages(&self) -> Arc<Pages> {
        self.0.clone()
    }
}

impl Medium for Mapping {
    fn size(&self) -> u64 {
        self.0.memory.len() as u64
    }

    fn is_volatile(&self) -> bool {
        self.0.method.is_none()
    }

    fn read(&self, offset: u64, into: &mut [u8]) {
        let from = self.0.pointer(offset, into.len());
        // SAFETY: `pointer` checked the bounds, `into` cannot lie in the mapping, and writing
        // needs `&mut self`. The file is locked against other daemons.
        unsafe { from.copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) {
        let to = self.0.pointer(offset, bytes.len());
        // SAFETY: as in `read`.
        unsafe { to.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
        // A process that is killed leaves its stores in the order in which it was compiled.
        std::sync::atomic::compiler_fence(std::sync::atomic::Ordering::SeqCst);
    }

    fn flush(&mut self, pages: Range<u64>) -> io::Result<()> {
        if pages == (0..self.size()) { self.0.file.sync_data() } else { self.0.flush(pages) }
    }
}
