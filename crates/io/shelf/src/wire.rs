//! What the daemon and a disk's process say to each other. Both run the same program.
//!
//! The process's standard input is a socket, over which it is passed *lanes*: further sockets, each with
//! one call at a time and a thread to serve it. A message is its length and its postcard encoding. The
//! bytes of an append follow its request, and those of a read follow its reply.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use emberfs_store::{PackName, Priority, ShelfSpace};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Label, Owner};

/// The first message on the first lane, which then carries the probes.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub dir: PathBuf,
    pub owner: Owner,
    pub allows_faults: bool,
}

/// What a probe finds on a disk that works.
#[derive(Clone, Serialize, Deserialize)]
pub struct Vitals {
    pub label: Label,
    pub space: ShelfSpace,
    pub is_read_only: bool,
}

/// A call. A lane writes one pack at a time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Request {
    Read { pack: PackName, offset: u64, len: usize, priority: Priority },
    Create(PackName),
    Append(usize),
    Finish,
    Remove(PackName),
    List,
}

pub fn send(lane: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let len = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&len.to_le_bytes());
    lane.write_all(&frame)
}

pub fn receive<T: DeserializeOwned>(lane: &mut impl Read) -> io::Result<T> {
    let mut len = [0; 4];
    lane.read_exact(&mut len)?;
    let mut body = vec![0; u32::from_le_bytes(len) as usize];
    lane.read_exact(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

/// Makes a lane, and passes its other end on without waiting.
pub fn open_lane(control: &UnixStream) -> io::Result<UnixStream> {
    let (ours, theirs) = UnixStream::pair()?;
    // With the default buffer, the two ends wake each other many times for one transfer.
    for end in [&ours, &theirs] {
        _ = rustix::net::sockopt::set_socket_send_buffer_size_force(
            end,
            emberfs_store::TRANSFER_MAX,
        );
    }
    let (passed, mut room) = ([theirs.as_fd()], [MaybeUninit::uninit(); ROOM]);
    let mut rights = SendAncillaryBuffer::new(&mut room);
    rights.push(SendAncillaryMessage::ScmRights(&passed));
    sendmsg(
        control,
        &[IoSlice::new(&[0])],
        &mut rights,
        SendFlags::DONTWAIT | SendFlags::NOSIGNAL,
    )?;
    Ok(ours)
}

/// Waits for the next lane. There is none once the daemon has ended.
pub fn accept_lane(control: impl AsFd) -> Option<UnixStream> {
    let mut room = [MaybeUninit::uninit(); ROOM];
    let mut rights = RecvAncillaryBuffer::new(&mut room);
    recvmsg(control, &mut [IoSliceMut::new(&mut [0])], &mut rights, RecvFlags::empty()).ok()?;
    let RecvAncillaryMessage::ScmRights(mut passed) = rights.drain().next()? else { return None };
    passed.next().map(UnixStream::from)
}

const ROOM: usize = rustix::cmsg_space!(ScmRights(1));
