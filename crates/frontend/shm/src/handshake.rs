//! The handshake: the only message that a node sends on a channel's socket. Afterwards the process
//! sends single bytes as a doorbell, and each side detects the other's exit when the socket closes.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

use emberfs_types::Instant;
use rustix::net::RecvFlags;

use crate::fd_passing;

/// The name of the first shard's socket in a node's runtime directory. Each other shard adds its
/// [suffix](emberfs_types::ShardId::suffix).
pub const SOCKET: &str = "channel.sock";

/// Changes with the layout or the protocol. A library of another version uses the mount.
const VERSION: u16 = 7;

/// What a node says to a process that connects. The process log and the control page come with it.
#[derive(Clone, Copy, Debug)]
pub struct Handshake {
    /// The node's name for the channel.
    pub channel: u32,
    /// The process must kill itself instead of returning `EIO`, because a frozen node could not
    /// kill it.
    pub fail_stop: bool,
    /// The node's clock, by which a process can tell that it is in another time namespace.
    pub now: Instant,
}

impl Handshake {
    /// Sends the handshake without waiting.
    pub fn send(self, socket: BorrowedFd, log: BorrowedFd, control: BorrowedFd) -> io::Result<()> {
        let bits = u128::from(VERSION)
            | u128::from(self.fail_stop) << 16
            | u128::from(self.channel) << 32
            | u128::from(self.now.0) << 64;
        fd_passing::send(socket, &bits.to_le_bytes(), [log, control])
    }

    /// The handshake, the log and the control page, if a node of this version has sent them.
    pub fn receive(socket: BorrowedFd) -> Option<(Self, OwnedFd, OwnedFd)> {
        let (bytes, [log, control]) =
            fd_passing::receive(socket, RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC)?;
        let bits = u128::from_le_bytes(bytes);
        let handshake = Self {
            channel: (bits >> 32) as u32,
            fail_stop: bits >> 16 & 1 != 0,
            now: Instant((bits >> 64) as u64),
        };
        (bits as u16 == VERSION).then_some((handshake, log, control))
    }
}
