//! The messages between the daemon and the invalidator, and the daemon's end of their socket.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::RawFd;
use std::os::unix::net::UnixStream;
use std::path::Path;

use emberfs_types::{FileId, Handle, Instant, VolumeId};
use serde::{Deserialize, Serialize};

use super::invalidator::process::resume;
use super::programs::{Programs, Use};

/// Where the invalidator listens, in a node's runtime directory.
pub const SOCKET: &str = "invalidator.sock";

/// Every message is padded to this length.
pub const FRAME: usize = 64;

/// From the daemon to the invalidator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Command {
    SetDeadline(VolumeId, Instant),
    /// The file is open for reading, and the kernel may be about to get pages of it.
    Track {
        file: FileId,
        has_pages: bool,
    },
    /// The file is closed. The kernel drops its pages when it next opens it.
    Untrack(FileId),
    /// The daemon is about to send a reply that would be wrong if it arrived after the deadline.
    Replying(InFlightReply),
    /// Refreshes the size of a file whose deadline has passed.
    Restore(FileId),
    /// Drops the pages that hold `start..end`, and raises `i_size` to `size`. With `look_up` it first
    /// looks the file up, which is the only way to lower `i_size`. With `poll`, another command is
    /// likely to follow, and a core can be spared to busy-poll for it.
    Invalidate {
        file: FileId,
        size: u64,
        look_up: bool,
        start: u64,
        end: u64,
        poll: bool,
    },
    /// Invalidates a whole file, after the kernel has processed the reply to a truncation.
    InvalidateTruncated {
        file: FileId,
        size: u64,
        has_pages: bool,
    },
    /// Retired.
    Inspect {
        tid: u32,
        call: u64,
    },
    /// Retired.
    SetAppended(FileId, bool),
    /// Retired.
    UseLookupDirectory,
    /// Retired.
    UseGate,
    /// A handle has begun to write or to execute a file, by the request with this id, or has been closed.
    SetUse(Handle, Option<(FileId, Use, u64)>),
    /// Asks whether a thread has counted the range of its lock from the end of the file.
    InspectLock {
        tid: u32,
        unique: u64,
    },
    /// As [`Self::Replying`], with the thread that waits for the reply. It needs [`Report::WantsThreads`].
    ReplyingTo(InFlightReply, u32),
}

/// A request, and the daemon's descriptor through which it must be answered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InFlightReply {
    pub file: FileId,
    pub unique: u64,
    pub device: RawFd,
}

/// From the invalidator to the daemon.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Report {
    /// A new daemon first gets each tracked file, with whether it has pages, and then `None`.
    Inherited(Option<(FileId, bool)>),
    /// With whether the size could be restored.
    Restored(FileId, bool),
    Invalidated(FileId),
    /// Retired.
    Inspected {
        call: u64,
        syscall: Syscall,
    },
    /// Retired.
    Extended,
    /// Retired.
    Spared(FileId),
    /// After the list of files, each [`Command::SetUse`] that is still in force.
    InUse(Handle, FileId, Use, u64),
    /// This ends that list.
    Gated,
    LockInspected {
        unique: u64,
        may_be_from_end: bool,
    },
    /// Asks for [`Command::ReplyingTo`]. It comes just before [`Self::Gated`].
    WantsThreads,
}

/// Part of a retired report.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Syscall {
    /// Whether its write is an append, if that is known.
    pub appends: Option<bool>,
    /// Whether the request comes from `io_submit` or `io_uring`.
    pub is_asynchronous: bool,
}

pub fn frame(message: &impl Serialize) -> [u8; FRAME] {
    let mut frame = [0; FRAME];
    postcard::to_slice(message, &mut frame).expect("every message fits");
    frame
}

/// Waits for the daemon's next command.
pub fn read_command(mut daemon: &UnixStream) -> io::Result<Command> {
    let mut frame = [0; FRAME];
    daemon.read_exact(&mut frame)?;
    postcard::from_bytes(&frame).map_err(io::Error::other)
}

/// A new daemon's connection to the invalidator, for [`super::PageCache::attach`].
#[derive(Debug)]
pub struct InvalidatorLink {
    pub(super) connection: Connection,
    /// The files that earlier daemons have tracked, with whether each has pages.
    pub(super) inherited: Vec<(FileId, bool)>,
    /// The files that are being written or executed.
    pub(super) programs: Programs,
}

impl InvalidatorLink {
    /// Connects, and waits for the invalidator. One that has been killed keeps its socket until its own
    /// requests to the mount have been answered, so somebody must fail those if this takes long.
    pub fn connect(runtime_dir: &Path) -> io::Result<Self> {
        let mut stream = UnixStream::connect(runtime_dir.join(SOCKET))?;
        let pid = rustix::net::sockopt::socket_peercred(&stream)?.pid.as_raw_pid().cast_unsigned();
        resume(pid);
        let (mut frame, mut inherited) = ([0; FRAME], Vec::new());
        while let Ok(Report::Inherited(Some(file))) =
            stream.read_exact(&mut frame).map(|()| postcard::from_bytes(&frame))?
        {
            inherited.push(file);
        }
        let (mut programs, mut wants_threads) = (Programs::default(), false);
        loop {
            match stream.read_exact(&mut frame).map(|()| postcard::from_bytes(&frame))? {
                Ok(Report::InUse(handle, file, held, id)) => {
                    programs.inherit(handle, file, held, id);
                }
                Ok(Report::WantsThreads) => wants_threads = true,
                Ok(Report::Gated) => break,
                _ => {}
            }
        }
        let connection = Connection { wants_threads, ..Connection::new(stream, pid)? };
        Ok(Self { connection, inherited, programs })
    }
}

/// The daemon's end of the socket, which never blocks.
#[derive(Debug)]
pub struct Connection {
    pub stream: UnixStream,
    /// The invalidator's.
    pub pid: u32,
    wants_threads: bool,
    unsent: Vec<u8>,
    unread: Vec<u8>,
}

impl Connection {
    pub fn new(stream: UnixStream, pid: u32) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        Ok(Self { stream, pid, wants_threads: false, unsent: Vec::new(), unread: Vec::new() })
    }

    pub fn send(&mut self, command: Command) {
        let command = match command {
            Command::ReplyingTo(reply, _) if !self.wants_threads => Command::Replying(reply),
            _ => command,
        };
        self.unsent.extend(frame(&command));
        self.flush();
    }

    /// Returns whether everything has been sent. The rest goes with the next command or report.
    pub fn flush(&mut self) -> bool {
        if !self.unsent.is_empty()
            && let Ok(sent) = self.stream.write(&self.unsent)
        {
            self.unsent.drain(..sent);
        }
        self.unsent.is_empty()
    }

    pub fn next_report(&mut self) -> Option<Report> {
        self.flush();
        if let Err(error) =
            (&self.stream).take((FRAME - self.unread.len()) as u64).read_to_end(&mut self.unread)
        {
            assert_eq!(error.kind(), ErrorKind::WouldBlock, "the invalidator is gone: {error}");
            return None;
        }
        assert_eq!(self.unread.len(), FRAME, "the invalidator is gone");
        let report = postcard::from_bytes(&self.unread);
        self.unread.clear();
        // The invalidator of a later release outlives a rollback. It can only have added reports.
        report.ok().or_else(|| self.next_report())
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("invalidator")
        .postcard::<Command>("command")
        .postcard::<Report>("report")
        .text("frame", &FRAME.to_string())
        .check();
}
