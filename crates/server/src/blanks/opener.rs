//! The process that opens blanks, and sends them to those who will use them.
//!
//! It cannot be a thread of the daemon. One that waits for an answer from the mount cannot be
//! killed, so a daemon that died just then would never be gone, and no other would come to answer.
//! It holds nothing but its orders, and ends when they do.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;

use emberfs_channel::{Binding, Knock, post};
use emberfs_types::ProcessId;
use rustix::fs::{Mode, OFlags, fstat, open, openat};
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, socketpair};

/// How many orders are filled at once, each by a thread in a directory of its own. A blank puts its
/// thread to sleep twice, so one alone makes only a few thousand in a second.
pub(crate) const PRESSES: u32 = 8;

/// So many blanks for a channel. Its socket comes with this.
#[derive(Clone, Copy)]
pub(crate) struct Order {
    pub channel: u32,
    pub count: usize,
    /// They are to be `O_RDWR`.
    pub reads: bool,
}

/// The press, the channel and [`Order::reads`], from the name by which the opener looks a press up.
pub(crate) fn press_named(name: &[u8]) -> Option<(u32, u32, bool)> {
    let Knock { channel, binding: Binding(bits) } = Knock::from_name(name)?;
    Some((bits >> 1, channel, bits & 1 != 0))
}

/// The daemon's end.
pub struct Opener {
    /// It is never waited for, so its pid stays its own.
    child: Child,
    orders: OwnedFd,
    pub(crate) makes_readable: bool,
}

impl Opener {
    /// Starts a program that will call [`main`]. With `shared_mappings` no blank can be read: a file
    /// that is mapped must have only one inode in the kernel.
    pub fn start(program: &mut Command, shared_mappings: bool) -> io::Result<Self> {
        let (orders, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let child = program.stdin(theirs).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { child, orders, makes_readable: !shared_mappings })
    }

    pub(crate) fn is(&self, process: ProcessId) -> bool {
        process.pid == self.child.id()
    }

    /// Never waits. An order that finds no room is dropped.
    pub(crate) fn order(&self, Order { channel, count, reads }: Order, socket: BorrowedFd) {
        let bits = u64::from(channel) << 32 | (count as u64) << 1 | u64::from(reads);
        _ = post::send(self.orders.as_fd(), &bits.to_le_bytes(), [socket]);
    }
}

/// Fills the orders on standard input, until the daemon is gone.
pub fn main(mount: &Path) {
    thread::scope(|scope| {
        for press in 0..PRESSES {
            scope.spawn(move || work(mount, press));
        }
    });
}

fn work(mount: &Path, press: u32) {
    while let Some((bits, [socket])) = post::receive(io::stdin().as_fd(), RecvFlags::CMSG_CLOEXEC) {
        let bits = u64::from_le_bytes(bits);
        let (channel, count) = ((bits >> 32) as u32, bits as u32 as usize >> 1);
        let order = Order { channel, count, reads: bits & 1 != 0 };
        // Before Linux 6.1 there are no blanks. Any other failure costs only this order.
        if fill(mount, press, order, socket.as_fd())
            .is_err_and(|it| it.kind() == ErrorKind::Unsupported)
        {
            return;
        }
    }
}

fn fill(mount: &Path, press: u32, order: Order, socket: BorrowedFd) -> io::Result<()> {
    let Order { channel, count, reads } = order;
    let name = Knock { channel, binding: Binding(press << 1 | u32::from(reads)) }.name();
    let access = if reads { OFlags::RDWR | OFlags::DIRECT } else { OFlags::WRONLY };
    let press = open(mount.join(std::ffi::OsStr::from_bytes(&name)), OFlags::PATH, Mode::empty())?;
    for _ in 0..count {
        let blank = openat(&press, c".", OFlags::TMPFILE | access, Mode::empty())?;
        post::send(socket, &fstat(&blank)?.st_ino.to_le_bytes(), [blank.as_fd()])?;
    }
    Ok(())
}
