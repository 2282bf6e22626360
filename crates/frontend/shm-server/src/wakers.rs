//! The sockets through which processes wake a shard, and learn that its daemon has ended.
//!
//! An engine thread reads the datagrams, so none may carry a descriptor (see [`emberfs_shm::public_socket`]).
//! Before Linux 6.16 a Unix socket cannot refuse one. The sockets are then netlink's, which never carry any.
//! Those are in a network namespace of their own, so that a process reaches nothing else through its socket,
//! and nobody can take the address of a daemon that has ended. A library cannot tell the two kinds apart.

use std::fs::{self, File, Permissions};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::{io, thread};

use emberfs_shm::fd_passing;
use emberfs_types::ShardId;
use rustix::net::netlink::{SocketAddrNetlink, USERSOCK};
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, connect, socket_with};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::sys;

/// The name of the socket that wakes the first shard.
const SOCKET: &str = "wake.sock";
/// No thread has this id, so the kernel gives it to no other netlink socket.
const PORT: u32 = 1 << 30;

/// Makes the processes' ends.
pub enum Wakers {
    Unix(PathBuf),
    Netlink { namespace: File },
}

impl Wakers {
    /// Also gives the shard's end.
    pub fn new(runtime_dir: &Path, shard: ShardId) -> io::Result<(Self, OwnedFd)> {
        if !fd_passing::can_refuse_descriptors() {
            return Self::over_netlink();
        }
        let path = runtime_dir.join([SOCKET, shard.suffix()].concat());
        _ = fs::remove_file(&path);
        let socket = UnixDatagram::bind(&path)?;
        fd_passing::refuse_descriptors(socket.as_fd())?;
        // Processes get sockets that are connected already.
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        Ok((Self::Unix(path), socket.into()))
    }

    fn over_netlink() -> io::Result<(Self, OwnedFd)> {
        let make = || {
            sys::leave_network()?;
            let socket = netlink_socket()?;
            bind(&socket, &SocketAddrNetlink::new(PORT, 0))?;
            Ok((Self::Netlink { namespace: File::open("/proc/thread-self/ns/net")? }, socket))
        };
        thread::Builder::new().spawn(make)?.join().expect("it only makes system calls")
    }

    /// A new socket for one process, so that none can shut another's down. The calling thread may lose its network for good.
    pub fn make(&self) -> io::Result<OwnedFd> {
        match self {
            Self::Unix(path) => {
                let waker = UnixDatagram::unbound()?;
                waker.connect(path).map(|()| waker.into())
            }
            Self::Netlink { namespace } => {
                move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
                let waker = netlink_socket()?;
                connect(&waker, &SocketAddrNetlink::new(PORT, 0))?;
                Ok(waker)
            }
        }
    }
}

fn netlink_socket() -> io::Result<OwnedFd> {
    let (family, kind) = (AddressFamily::NETLINK, SocketType::DGRAM);
    Ok(socket_with(family, kind, SocketFlags::CLOEXEC, Some(USERSOCK))?)
}

#[test]
fn a_netlink_waker_carries_no_descriptor_and_fails_once_the_shard_is_gone() {
    use rustix::io::Errno;
    use rustix::net::{RecvFlags, SendFlags, recv, send};

    let (wakers, shard) = Wakers::over_netlink().unwrap();
    let waker = thread::spawn(move || wakers.make().unwrap()).join().unwrap();
    assert!(fd_passing::send(waker.as_fd(), b"no", [waker.as_fd()]).is_err());
    let (ring, mut heard) = (|| send(&waker, b"hi", SendFlags::DONTWAIT), [0; 2]);
    assert_eq!(ring(), Ok(2));
    recv(&shard, &mut heard, RecvFlags::DONTWAIT).unwrap();
    assert_eq!(&heard, b"hi");
    assert_eq!(std::iter::repeat_with(ring).find(Result::is_err), Some(Err(Errno::AGAIN)));

    drop(shard);
    let impostor = netlink_socket().unwrap();
    bind(&impostor, &SocketAddrNetlink::new(PORT, 0)).unwrap();
    assert_eq!(ring(), Err(Errno::CONNREFUSED));
}
