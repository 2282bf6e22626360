//! The handshake: the only message that a node sends on a channel's socket. Afterwards the process
//! sends single bytes as a doorbell, and each side detects the other's exit when the socket closes.
//!
//! A process keeps its library through any number of upgrades and rollbacks of the daemon. So the
//! node offers a range of versions, and the library takes the newest that it knows. The node answers
//! each request in terms of the version that introduced the request. A library with no version in
//! common uses the mount.

use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{BorrowedFd, OwnedFd};

use emberfs_types::{Instant, Version};
use rustix::net::RecvFlags;

use crate::fd_passing;

/// The name of the first shard's socket in a node's runtime directory. Each other shard adds its
/// [suffix](emberfs_types::ShardId::suffix).
pub const SOCKET: &str = "channel.sock";

/// What a node says to a process that connects. The process log and the control page come with it.
#[derive(Clone, Copy, Debug)]
pub struct Handshake {
    /// The newest version whose requests the process may make. The node sends its cluster version,
    /// so that no log holds a request which a daemon could not read after a rollback.
    pub version: Version,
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
        fd_passing::send(socket, &self.encode(*Version::SUPPORTED.start()), [log, control])
    }

    /// The handshake, the log and the control page, if a node has sent them and offers a version
    /// that this library supports.
    pub fn receive(socket: BorrowedFd) -> Option<(Self, OwnedFd, OwnedFd)> {
        let (bytes, [log, control]) =
            fd_passing::receive(socket, RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC)?;
        Some((Self::decode(bytes, &Version::READABLE)?, log, control))
    }

    fn encode(self, oldest: Version) -> [u8; 16] {
        let bits = u128::from(oldest.0)
            | u128::from(self.version.0) << 8
            | u128::from(self.fail_stop) << 16
            | u128::from(self.channel) << 32
            | u128::from(self.now.0) << 64;
        bits.to_le_bytes()
    }

    fn decode(bytes: [u8; 16], supported: &RangeInclusive<Version>) -> Option<Self> {
        let (oldest, bits) = (Version(bytes[0]), u128::from_le_bytes(bytes));
        let version = Version(bytes[1]).min(*supported.end());
        (version >= oldest.max(*supported.start())).then_some(Self {
            version,
            channel: (bits >> 32) as u32,
            fail_stop: bits >> 16 & 1 != 0,
            now: Instant((bits >> 64) as u64),
        })
    }
}

#[test]
fn golden() {
    let handshake = Handshake { version: Version(2), channel: 3, fail_stop: true, now: Instant(4) };
    emberfs_golden::Golden::new("handshake")
        .bytes("handshake", handshake.encode(Version(1)))
        .check();
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(oldest: u8, newest: u8) -> [u8; 16] {
        Handshake { version: Version(newest), channel: 3, fail_stop: true, now: Instant(4) }
            .encode(Version(oldest))
    }

    #[test]
    fn the_library_takes_the_newest_version_in_common() {
        let taken = |offer| Some(Handshake::decode(offer, &(Version(3)..=Version(4)))?.version.0);
        let offers = [offer(1, 2), offer(2, 3), offer(3, 4), offer(4, 5), offer(5, 6)];
        assert_eq!(offers.map(taken), [None, Some(3), Some(4), Some(4), None]);
    }
}
