//! The first message on a channel's socket. After it come only blanks, the process sends a byte now
//! and then as a doorbell, and each side learns from the socket's closing that the other is gone.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

use emberfs_types::Instant;
use rustix::net::RecvFlags;

use crate::post;

/// The name of the socket in a node's runtime directory.
pub const SOCKET: &str = "channel.sock";

/// Changes with the layout or the protocol. A library of another version uses the mount.
const VERSION: u16 = 6;

/// What a node says to a process that connects. The process log and the board come with it.
#[derive(Clone, Copy, Debug)]
pub struct Greeting {
    /// The node's name for the channel.
    pub channel: u32,
    /// The process is to kill itself in place of returning `EIO`. A frozen node could not do it.
    pub fail_stop: bool,
    /// The node's clock, by which a process can tell that it is in another time namespace.
    pub now: Instant,
}

impl Greeting {
    /// Sends the greeting without waiting.
    pub fn send(self, socket: BorrowedFd, log: BorrowedFd, board: BorrowedFd) -> io::Result<()> {
        let bits = u128::from(VERSION)
            | u128::from(self.fail_stop) << 16
            | u128::from(self.channel) << 32
            | u128::from(self.now.0) << 64;
        post::send(socket, &bits.to_le_bytes(), [log, board])
    }

    /// The greeting, the log and the board, if a node of this version has sent them.
    pub fn receive(socket: BorrowedFd) -> Option<(Self, OwnedFd, OwnedFd)> {
        let (bytes, [log, board]) =
            post::receive(socket, RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC)?;
        let bits = u128::from_le_bytes(bytes);
        let greeting = Self {
            channel: (bits >> 32) as u32,
            fail_stop: bits >> 16 & 1 != 0,
            now: Instant((bits >> 64) as u64),
        };
        (bits as u16 == VERSION).then_some((greeting, log, board))
    }
}
