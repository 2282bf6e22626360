//! Short messages that carry descriptors over a Unix socket, and who is at its other end.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;

use rustix::cmsg_space;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

/// Room for two descriptors.
const SPACE: usize = cmsg_space!(ScmRights(2));

/// Sends a message without waiting.
pub fn send<const N: usize>(
    socket: BorrowedFd,
    bytes: &[u8],
    files: [BorrowedFd; N],
) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); SPACE];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(&files)));
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    sendmsg(socket, &[IoSlice::new(bytes)], &mut control, flags)?;
    Ok(())
}

/// Takes the next message, which must have so many bytes and descriptors. If the process has no
/// room for those, they are closed.
pub fn receive<const BYTES: usize, const N: usize>(
    socket: BorrowedFd,
    flags: RecvFlags,
) -> Option<([u8; BYTES], [OwnedFd; N])> {
    let (mut bytes, mut space) = ([0; BYTES], [MaybeUninit::uninit(); SPACE]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let got = recvmsg(socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags).ok()?;
    let RecvAncillaryMessage::ScmRights(mut files) = control.drain().next()? else { return None };
    let is_whole = got.bytes == BYTES && files.len() == N;
    is_whole.then(|| (bytes, [(); N].map(|()| files.next().expect("they were counted"))))
}

/// Prevents any peer from sending a descriptor to a socket, or to the sockets that it accepts.
/// Needs Linux 6.16. [`crate::public_socket`] says why it matters.
#[allow(unsafe_code)]
pub fn refuse_descriptors(socket: BorrowedFd) -> io::Result<()> {
    const SO_PASSRIGHTS: libc::c_int = 83;
    let (fd, no) = (socket.as_raw_fd(), 0_i32);
    let (value, len) = ((&raw const no).cast(), size_of_val(&no) as libc::socklen_t);
    // SAFETY: the kernel only reads `no`, which outlives the call.
    let result = unsafe { libc::setsockopt(fd, libc::SOL_SOCKET, SO_PASSRIGHTS, value, len) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Whether the kernel has [`refuse_descriptors`].
pub fn can_refuse_descriptors() -> bool {
    UnixDatagram::unbound().is_ok_and(|it| refuse_descriptors(it.as_fd()).is_ok())
}

/// The process at the other end of a socket, and its effective user when it connected or listened.
/// The pid is 0 if it is outside this pid namespace.
#[allow(unsafe_code)]
pub fn peer(socket: BorrowedFd) -> io::Result<libc::ucred> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let mut len = size_of_val(&peer) as libc::socklen_t;
    let (level, option) = (libc::SOL_SOCKET, libc::SO_PEERCRED);
    // SAFETY: the kernel writes at most `len` bytes, and any are a valid `ucred`.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), level, option, (&raw mut peer).cast(), &raw mut len)
    };
    if result == 0 { Ok(peer) } else { Err(io::Error::last_os_error()) }
}
