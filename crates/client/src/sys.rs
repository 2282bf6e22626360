//! The system calls that rustix does not wrap. Like rustix, they go around the C library's
//! wrappers, which may be our own hooks.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_long};
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{AtFlags, StatxFlags, fstat, statx};

/// `F_SETSIG` and `F_GETSIG`.
const SET_SIGNAL: c_int = 10;
const GET_SIGNAL: c_int = 11;

/// Does something and puts `errno` back.
pub fn keeping_errno<T>(act: impl FnOnce() -> T) -> T {
    // SAFETY: the C library gives the address of this thread's own `errno`.
    unsafe {
        let errno = libc::__errno_location();
        let (before, result) = (*errno, act());
        *errno = before;
        result
    }
}

fn quietly(call: impl FnOnce() -> c_long) -> Option<c_long> {
    Some(keeping_errno(call)).filter(|&result| result != -1)
}

fn fcntl(fd: BorrowedFd, command: c_int, argument: c_long) -> Option<c_long> {
    // SAFETY: it is used only for commands whose argument is an integer.
    quietly(|| unsafe { libc::syscall(libc::SYS_fcntl, fd.as_raw_fd(), command, argument) })
}

/// The signal by which the kernel would announce I/O on an open file. 0 is the default.
pub fn signal(fd: BorrowedFd) -> Option<u8> {
    fcntl(fd, GET_SIGNAL, 0)?.try_into().ok()
}

pub fn set_signal(fd: BorrowedFd, signal: u8) -> Option<()> {
    fcntl(fd, SET_SIGNAL, signal.into()).map(drop)
}

/// Whether anyone is to get that signal.
pub fn has_owner(fd: BorrowedFd) -> bool {
    fcntl(fd, libc::F_GETOWN, 0) != Some(0)
}

/// `F_SETLK`, from the first to the last byte of `range`.
pub fn lock(fd: BorrowedFd, kind: c_int, (start, end): (u64, u64)) -> Option<()> {
    let lock = libc::flock {
        l_type: kind as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: start.cast_signed(),
        l_len: (end - start + 1).cast_signed(),
        l_pid: 0,
    };
    let fd = fd.as_raw_fd();
    // SAFETY: this command only reads a `flock`, which outlives the call.
    quietly(|| unsafe { libc::syscall(libc::SYS_fcntl, fd, libc::F_SETLK, &raw const lock) })
        .map(drop)
}

/// The user at the other end of a Unix socket.
pub fn peer_uid(socket: BorrowedFd) -> Option<u32> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (fd, mut len) = (socket.as_raw_fd(), size_of_val(&peer) as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes, and any are a valid `ucred`.
    quietly(|| unsafe {
        libc::getsockopt(
            fd,
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            (&raw mut peer).cast(),
            &raw mut len,
        )
        .into()
    })?;
    Some(peer.uid)
}

static FORKS_ARE_WATCHED: AtomicBool = AtomicBool::new(false);

/// Runs as the library is loaded. Later, the C library's lock on its handlers might be held.
#[used]
#[unsafe(link_section = ".init_array")]
static WATCH_FORKS: extern "C" fn() = {
    extern "C" fn watch_forks() {
        // SAFETY: the handler makes only system calls, as a forked child may.
        let error = unsafe { libc::pthread_atfork(None, None, Some(crate::link::close_sockets)) };
        FORKS_ARE_WATCHED.store(error == 0, Relaxed);
    }
    watch_forks
};

/// Whether a child of `fork` closes the library's sockets.
pub fn forks_are_watched() -> bool {
    FORKS_ARE_WATCHED.load(Relaxed)
}

/// A descriptor of the library's own, which the program knows nothing of and so may have closed,
/// and its number used again. It is known by its inode, and used only while that still matches.
#[derive(Clone, Copy, Debug)]
pub struct Hidden {
    number: RawFd,
    inode: u32,
}

impl Hidden {
    /// Takes over a socket.
    pub fn new(socket: OwnedFd) -> Option<Self> {
        let inode = fstat(&socket).ok()?.st_ino as u32;
        Some(Self { number: socket.into_raw_fd(), inode })
    }

    /// The socket, if the process still has it.
    pub fn get(&self) -> Option<BorrowedFd<'_>> {
        // SAFETY: if the number is closed or reused, the one call made on it here only looks.
        let fd = unsafe { BorrowedFd::borrow_raw(self.number) };
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let found = statx(fd, c"", flags, StatxFlags::INO).ok()?;
        let is_socket = u32::from(found.stx_mode) & libc::S_IFMT == libc::S_IFSOCK;
        (is_socket && found.stx_ino as u32 == self.inode).then_some(fd)
    }

    pub fn close(self) {
        if self.get().is_some() {
            // SAFETY: the number has just been seen to be the socket that `new` took over.
            unsafe { rustix::io::close(self.number) };
        }
    }

    /// Never zero.
    pub fn to_bits(self) -> u64 {
        u64::from(self.inode) << 32 | u64::from(self.number.cast_unsigned() + 1)
    }

    pub fn from_bits(bits: u64) -> Option<Self> {
        Some(Self {
            number: (bits as u32).checked_sub(1)?.cast_signed(),
            inode: (bits >> 32) as u32,
        })
    }
}
