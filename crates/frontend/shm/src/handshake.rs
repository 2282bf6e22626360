//! The handshake: the only message on a connection to a node's socket. The node then hangs up, so that a
//! channel costs it no descriptor.
//!
//! A process keeps its library through upgrades and rollbacks of the daemon. So the node names the
//! oldest library that it can serve and the newest requests that it may be sent, and it answers each
//! request in terms of the version that introduced the request. A library that cannot be served, or that
//! is too new for the node, uses the mount.

use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{BorrowedFd, OwnedFd};

use emberfs_types::{Instant, Version};
use rustix::net::RecvFlags;

use crate::{Bell, fd_passing};

/// The name of the first shard's socket in a node's runtime directory. Each other shard adds its
/// [suffix](emberfs_types::ShardId::suffix).
pub const SOCKET: &str = "channel.sock";

/// Before this version each channel had a socket of its own in the node, and no shared doorbell.
const OLDEST_LIBRARY: Version = Version::V3;

/// The descriptors that come with a handshake.
#[derive(Debug)]
pub struct ChannelFiles<F> {
    /// The process log.
    pub log: F,
    /// The shard's control page.
    pub control: F,
    /// The shard's doorbell.
    pub doorbell: F,
    /// A datagram socket that wakes the shard. Sending fails once the whole daemon has ended.
    pub socket: F,
}

/// What a node says to a process that connects.
#[derive(Clone, Copy, Debug)]
pub struct Handshake {
    /// The newest version whose requests the process may make. The node sends its cluster version,
    /// so that no log holds a request which a daemon could not read after a rollback.
    pub version: Version,
    /// The node's name for the channel.
    pub channel: u32,
    /// The channel's bit in the doorbell.
    pub bell: Bell,
    /// The process must kill itself instead of returning `EIO`, because a frozen node could not
    /// kill it.
    pub fail_stop: bool,
    /// The node's clock, by which a process can tell that it is in another time namespace.
    pub now: Instant,
}

impl Handshake {
    /// Sends the handshake without waiting.
    pub fn send(self, socket: BorrowedFd, files: &ChannelFiles<BorrowedFd>) -> io::Result<()> {
        let files = [files.log, files.control, files.doorbell, files.socket];
        fd_passing::send(socket, &self.encode(OLDEST_LIBRARY), files)
    }

    /// The handshake and its descriptors, if a node has sent them and can serve this library.
    pub fn receive(socket: BorrowedFd) -> Option<(Self, ChannelFiles<OwnedFd>)> {
        let (bytes, [log, control, doorbell, socket]) =
            fd_passing::receive(socket, RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC)?;
        let handshake = Self::decode(bytes, &(OLDEST_LIBRARY..=Version::NEWEST))?;
        Some((handshake, ChannelFiles { log, control, doorbell, socket }))
    }

    fn encode(self, oldest: Version) -> [u8; 16] {
        let bits = u128::from(oldest.0)
            | u128::from(self.version.0) << 8
            | u128::from(self.fail_stop) << 16
            | (self.bell.index() as u128) << 17
            | u128::from(self.channel) << 32
            | u128::from(self.now.0) << 64;
        bits.to_le_bytes()
    }

    fn decode(bytes: [u8; 16], supported: &RangeInclusive<Version>) -> Option<Self> {
        let (oldest, bits) = (Version(bytes[0]), u128::from_le_bytes(bytes));
        supported.contains(&oldest).then_some(Self {
            version: Version(bytes[1]).min(*supported.end()),
            bell: Bell::new((bits >> 17) as usize),
            channel: (bits >> 32) as u32,
            fail_stop: bits >> 16 & 1 != 0,
            now: Instant((bits >> 64) as u64),
        })
    }
}

#[test]
fn golden() {
    let (version, bell) = (Version(2), Bell::new(0));
    let handshake = Handshake { version, channel: 3, bell, fail_stop: true, now: Instant(4) };
    emberfs_golden::Golden::new("handshake")
        .bytes("handshake", handshake.encode(Version(1)))
        .bytes("with a bell", Handshake { bell: Bell::new(5), ..handshake }.encode(OLDEST_LIBRARY))
        .check();
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(oldest: u8, newest: u8) -> [u8; 16] {
        let (version, bell) = (Version(newest), Bell::new(Bell::COUNT - 1));
        Handshake { version, channel: 3, bell, fail_stop: true, now: Instant(4) }
            .encode(Version(oldest))
    }

    #[test]
    fn the_library_takes_the_newest_version_in_common() {
        let taken = |offer| Some(Handshake::decode(offer, &(Version(3)..=Version(4)))?.version.0);
        let offers = [offer(2, 2), offer(3, 2), offer(3, 4), offer(4, 5), offer(5, 6)];
        assert_eq!(offers.map(taken), [None, Some(2), Some(4), Some(4), None]);
    }

    #[test]
    fn the_fields_do_not_overlap() {
        let found = Handshake::decode(offer(3, 3), &(Version(3)..=Version(3))).unwrap();
        assert_eq!(
            (found.channel, found.bell.index(), found.fail_stop),
            (3, Bell::COUNT - 1, true)
        );
    }
}
