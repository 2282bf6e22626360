//! The handshake: the two messages that a node sends to a process that connects.
//!
//! The first brings the process log and the control page. The second brings the doorbell, and the library
//! then hangs up, so that a channel costs the node no descriptor.
//!
//! A process keeps its library through upgrades and rollbacks of the daemon, and its lazy directories
//! work only through a channel. So the node names the oldest library that it can serve and the newest
//! requests that it may be sent, and it answers each request in terms of the version that introduced the
//! request. A library that cannot be served, or that is too new for the node, uses the mount.

use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{BorrowedFd, OwnedFd};

use emberfs_types::{Instant, Version};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::RecvFlags;

use crate::{Bell, fd_passing};

/// The name of the first shard's socket in a node's runtime directory. Each other shard adds its
/// [suffix](emberfs_types::ShardId::suffix).
pub const SOCKET: &str = "channel.sock";
/// The suffix of the socket on which pollers queue to reconnect. It is no longer than a shard's.
pub const TURNS_SUFFIX: &str = ".t";

/// How long a process waits for each message.
const MESSAGE_MAX: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
const RECEIVING: RecvFlags = RecvFlags::DONTWAIT.union(RecvFlags::CMSG_CLOEXEC);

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
    /// The version of the oldest library that may take the channel.
    pub oldest: Version,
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
    /// Sends both messages without waiting.
    pub fn send(self, socket: BorrowedFd, files: &ChannelFiles<BorrowedFd>) -> io::Result<()> {
        fd_passing::send(socket, &self.encode(), [files.log, files.control])?;
        fd_passing::send(socket, &[0], [files.doorbell, files.socket])
    }

    /// Waits a second at most for the next message, or for the node to hang up.
    pub fn wait(socket: BorrowedFd) {
        _ = retry_on_intr(|| poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&MESSAGE_MAX)));
    }

    /// The first message, with the log and the control page, if it has come and suits this library.
    pub fn receive_log(socket: BorrowedFd) -> Option<(Self, [OwnedFd; 2])> {
        let (bytes, files) = fd_passing::receive(socket, RECEIVING)?;
        Some((Self::decode(bytes, &Version::SUPPORTED)?, files))
    }

    /// The doorbell and its socket, if the second message has come.
    pub fn receive_doorbell(socket: BorrowedFd) -> Option<[OwnedFd; 2]> {
        fd_passing::receive(socket, RECEIVING).map(|([_], files)| files)
    }

    /// Both messages, if the first has come.
    pub fn receive(socket: BorrowedFd) -> Option<(Self, ChannelFiles<OwnedFd>)> {
        let (handshake, [log, control]) = Self::receive_log(socket)?;
        Self::wait(socket);
        let [doorbell, socket] = Self::receive_doorbell(socket)?;
        Some((handshake, ChannelFiles { log, control, doorbell, socket }))
    }

    fn encode(self) -> [u8; 16] {
        let bits = u128::from(self.oldest.0)
            | u128::from(self.version.0) << 8
            | u128::from(self.fail_stop) << 16
            | (self.bell.index() as u128) << 17
            | u128::from(self.channel) << 32
            | u128::from(self.now.0) << 64;
        bits.to_le_bytes()
    }

    fn decode(bytes: [u8; 16], supported: &RangeInclusive<Version>) -> Option<Self> {
        let (oldest, bits) = (Version(bytes[0]), u128::from_le_bytes(bytes));
        let version = Version(bytes[1]).min(*supported.end());
        (oldest <= *supported.end() && version >= *supported.start()).then_some(Self {
            oldest,
            version,
            bell: Bell::new((bits >> 17) as usize),
            channel: (bits >> 32) as u32,
            fail_stop: bits >> 16 & 1 != 0,
            now: Instant((bits >> 64) as u64),
        })
    }
}

#[test]
fn golden() {
    let (oldest, version, bell) = (Version(1), Version(2), Bell::new(0));
    let handshake =
        Handshake { oldest, version, channel: 3, bell, fail_stop: true, now: Instant(4) };
    let with_bell = Handshake { oldest: Version::V3, bell: Bell::new(5), ..handshake };
    emberfs_golden::Golden::new("handshake")
        .bytes("handshake", handshake.encode())
        .bytes("with a bell", with_bell.encode())
        .check();
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(oldest: u8, newest: u8) -> [u8; 16] {
        let (oldest, version, bell) =
            (Version(oldest), Version(newest), Bell::new(Bell::COUNT - 1));
        Handshake { oldest, version, channel: 3, bell, fail_stop: true, now: Instant(4) }.encode()
    }

    #[test]
    fn the_library_takes_the_newest_version_in_common() {
        let taken = |offer| Some(Handshake::decode(offer, &(Version(2)..=Version(4)))?.version.0);
        let offers = [offer(1, 1), offer(1, 2), offer(3, 2), offer(3, 4), offer(4, 5), offer(5, 6)];
        assert_eq!(offers.map(taken), [None, Some(2), Some(2), Some(4), Some(4), None]);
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
