//! One daemon's turn at serving the mount.
//!
//! Every request that is read gets exactly one reply, in any order and however late. If the daemon
//! dies first, the next one has the kernel send the request again. A kernel before 6.9 cannot, so
//! there each daemon reads through a descriptor of its own: when that closes, the kernel fails what
//! was read through it with `ECONNABORTED`, and the mount lives on through the supervisor's.

mod doubts;

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;

use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, EioCause, Errno, FileId, Handle, Instant, Kind, Name,
    Op, Outdated, Reply, Role, VolumeId,
};
use rustc_hash::FxHashMap;
use zerocopy::IntoBytes;

use crate::abi::{self, opcode};
use crate::blinding::looked_for;
use crate::decode::{Arguments, Decoded, decode, is_writeback, role};
use crate::device::{Device, DeviceError, Parcel};
use crate::encode::{Shape, encode};
use crate::memory::Memory;
use crate::opening::Opening;
use crate::{FailStop, Handles, Processes, powers, sys};

/// How many requests [`Session::receive`] settles by itself before it lets the core go on.
const SETTLED_MAX: usize = 64;

/// A longer reply is sent at once, since copying it would cost more than waking its caller.
const PARCEL_MAX: usize = 16 << 10;

/// What the kernel wants. The top bit of a [`CallId`] from here is always clear.
#[derive(Debug)]
pub enum Request {
    /// To be answered with [`Session::answer`].
    Call(CallId, Call),
    /// A signal has reached the process that waits for this call, which still needs its answer.
    Interrupt(CallId),
    /// To be answered with [`Session::answer_statfs`].
    StatFs(CallId),
}

/// What a request says beyond its [`Call`].
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// The calling thread.
    pub thread: u32,
    /// For a request that opens a file, the access that the descriptor will have.
    pub access: u8,
}

/// What `statfs` reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// The size of the file system, in bytes.
    pub total: u64,
    /// How many more can be written.
    pub available: u64,
}

/// The daemon's end of the mount. As a descriptor, it is readable while requests are waiting.
#[derive(Debug)]
pub struct Session {
    device: Device,
    request: Box<[u8]>,
    reply: Vec<u8>,
    unanswered: Table,
    memory: Memory,
    /// Answers that a blind file would make wrong, each with when it is given up.
    deferred: Vec<(CallId, Answer, Instant)>,
    /// `None` unless replies are being held.
    parcels: Option<Vec<Parcel>>,
    fail_stop: FailStop,
}

/// Bounded by the kernel: one for each waiting thread, and its limit on background requests.
type Table = FxHashMap<CallId, Unanswered>;

#[derive(Debug)]
struct Unanswered {
    /// The kernel's id for the request.
    unique: u64,
    /// The thread that waits.
    tid: u32,
    /// The file that the call names, which is the inode that `role` is about.
    file: FileId,
    role: Role,
    awaits: Awaits,
}

#[derive(Debug)]
enum Awaits {
    Reply(Shape),
    Step(Opening, Caller),
    /// A write, which the kernel believes to end at `end`.
    Write {
        call: Call,
        end: u64,
        shape: Shape,
    },
    /// Bytes for the kernel to keep as pages.
    Pages(Call),
    /// A lookup of the warden's, with its mark.
    Look(Call, i64),
    /// An `fsync`, or attributes. The kernel does not keep those if it has been told anything since it
    /// asked, so its own size must be right by then.
    Refresh(Shape),
    /// Attributes for a seek from the end, which goes by the kernel's own size.
    Seek,
    /// A truncation. One that `is_suspect` may have been made by the kernel itself.
    Resize {
        call: Call,
        is_suspect: bool,
    },
    /// The size after a truncation that has this answer, and has crossed news of another change.
    Resized(Answer),
    Space,
}

impl Session {
    /// Starts serving, given a copy of the descriptor that [`crate::mount()`] gave. Any earlier
    /// session must be gone. What it left unanswered comes first, as [`Arrival::Repeated`].
    pub fn resume(device: OwnedFd) -> io::Result<Self> {
        let device = Device::new(device)?;
        if device.resend()? {
            Ok(Self::reading(device))
        } else {
            Self::resume_without_resending(device.as_fd())
        }
    }

    /// What [`Self::resume`] does on a kernel before 6.9. Calls that this session leaves
    /// unanswered fail with `ECONNABORTED` when it ends.
    pub fn resume_without_resending(device: BorrowedFd) -> io::Result<Self> {
        let own = Device::open()?;
        sys::attach(own.as_fd(), device)?;
        Device::new(own).map(Self::reading)
    }

    fn reading(device: Device) -> Self {
        let unanswered = FxHashMap::default();
        Self {
            device,
            request: Device::buffer(),
            reply: Vec::new(),
            unanswered,
            memory: Memory::default(),
            deferred: Vec::new(),
            parcels: None,
            fail_stop: FailStop::default(),
        }
    }

    /// Has these programs killed in place of giving them `EIO`.
    #[must_use]
    pub fn with_fail_stop(self, fail_stop: FailStop) -> Self {
        Self { fail_stop, ..self }
    }

    /// Calls the [warden](crate::be_warden), without which no page is dropped.
    /// Gives a descriptor that is readable when it is time for [`Self::hear_warden`].
    pub fn call_warden(&mut self, runtime_dir: &Path) -> io::Result<BorrowedFd<'_>> {
        self.memory.connect(runtime_dir)
    }

    /// Begins to put the kernel right about a file. [`Self::pop_refreshed`] says when it is.
    /// If it `may_poll`, the warden stays awake for more of the same.
    pub fn refresh(&mut self, outdated: Outdated, may_poll: bool) {
        self.memory.may_poll = may_poll;
        self.memory.refresh(outdated);
    }

    /// The next news that the kernel has taken in.
    pub fn pop_refreshed(&mut self) -> Option<Outdated> {
        self.memory.refreshed.pop_front()
    }

    /// Begins to tell the kernel that an append which did not come through it has left one of its
    /// inodes with this size. [`Self::pop_raised`] says when it knows.
    pub fn raise(&mut self, append: CallId, inode: FileId, size: u64, may_poll: bool) {
        self.memory.may_poll = may_poll;
        self.memory.raise(append, inode, size);
    }

    /// The next such append that the kernel knows of.
    pub fn pop_raised(&mut self) -> Option<CallId> {
        self.memory.raised.pop_front()
    }

    /// What an unanswered call has to do with the kernel's memory of its file. That is nothing if
    /// the call has been turned to another file than the kernel meant.
    pub fn role(&self, id: CallId, call: &Call) -> Role {
        let Unanswered { file, role, .. } = self.unanswered[&id];
        if file == call.file { role } else { Role::None }
    }

    /// What the kernel's request says beyond its call.
    pub fn origin(&self, id: CallId) -> Origin {
        let request = &self.unanswered[&id];
        let access = match &request.awaits {
            Awaits::Step(opening, _) => opening.access(),
            _ => libc::R_OK as u8,
        };
        Origin { thread: request.tid, access }
    }

    /// Has an open give the kernel a handle that the engine already has on `file`.
    pub fn adopt(&mut self, id: CallId, file: FileId, handle: Handle) {
        let request = self.unanswered.get_mut(&id).expect("the call is unanswered");
        request.file = file;
        match &mut request.awaits {
            Awaits::Step(opening, _) => opening.adopt(handle),
            awaits => *awaits = Awaits::Reply(Shape::OpenDirectory(handle)),
        }
    }

    /// Spares a call its watch, if it opens a file only to write it. Gives its role.
    pub fn spare_watch(&mut self, id: CallId) -> Role {
        let request = self.unanswered.get_mut(&id).expect("the call is unanswered");
        if matches!(&request.awaits, Awaits::Step(opening, _) if !opening.reads()) {
            request.role = Role::Plain;
        }
        request.role
    }

    /// The replies that have been held since the last call. From the first call on, whoever uses
    /// [`Self::answer`] must deliver them.
    pub fn parcels(&mut self) -> impl Iterator<Item = Parcel> {
        self.parcels.get_or_insert_default().drain(..)
    }

    /// The next request, without waiting. After `None` the descriptor may still be readable, so it
    /// must be polled by level and not by edge.
    pub fn receive(
        &mut self,
        processes: &mut Processes,
        handles: &mut Handles,
    ) -> Result<Option<Request>, DeviceError> {
        for _ in 0..SETTLED_MAX {
            let Some((header, args)) = self.device.read(&mut self.request)? else { break };
            match admit(&mut self.unanswered, &mut self.memory, &header, args, processes, handles) {
                Ok(None) => {}
                Ok(request) => return Ok(request),
                Err(errno) => self.device.reply(header.unique, Err(errno)),
            }
        }
        Ok(None)
    }

    /// Answers a call. If the request needs a further call, gives that instead: it goes by the same
    /// id, and its answer comes here too.
    #[must_use = "the caller waits for ever unless the further call is made"]
    pub fn answer(&mut self, id: CallId, answer: Answer) -> Option<Call> {
        let request = self.unanswered.get_mut(&id).expect("a request is answered once");
        let answer = match &request.awaits {
            _ if answer == Err(Errno::EAGAIN) && request.role == Role::MayAppend => {
                return self.inspect(id);
            }
            // Nothing tells whether that news is older or newer.
            Awaits::Resize { call, .. } if answer.is_ok() && self.memory.truncating(call.file) => {
                let again = Call { op: Op::GetAttr, handle: None, ..call.clone() };
                (request.awaits, request.role) = (Awaits::Resized(answer), Role::None);
                return Some(again);
            }
            Awaits::Resized(first) => answer.or_else(|_| first.clone()),
            _ => answer,
        };
        if let Some(until) = self.must_wait(id, &answer) {
            self.deferred.push((id, answer, until));
            return None;
        }
        self.reply(id, answer)
    }

    fn reply(&mut self, id: CallId, mut answer: Answer) -> Option<Call> {
        let request = self.take(id);
        let found = if let Ok(Reply::Found(_, inode)) = &mut answer { Some(inode) } else { None };
        match (&request.awaits, found) {
            (Awaits::Resize { .. } | Awaits::Resized(_), found) => {
                self.memory.truncated(request.file, found);
            }
            (&Awaits::Look(_, mark), Some(inode)) => {
                inode.atime.seconds = mark;
                self.memory.looked_at(request.file, inode);
            }
            (Awaits::Write { .. }, _) => self.memory.uncap(request.file),
            _ => {}
        }
        let awaited = self.remember(&request, &answer);
        let Unanswered { unique, tid, awaits, .. } = request;
        let (shape, answer) = match awaits {
            Awaits::Reply(shape) | Awaits::Write { shape, .. } | Awaits::Refresh(shape) => {
                (shape, answer)
            }
            Awaits::Seek | Awaits::Resize { .. } | Awaits::Resized(_) => {
                (Shape::Attributes, answer)
            }
            Awaits::Pages(_) => (Shape::Data, answer),
            Awaits::Look(..) => (Shape::Entry, answer),
            Awaits::Step(mut opening, caller) => match opening.advance(answer, caller.uid) {
                Some(answer) => (opening.shape(), answer),
                None => return Some(step(&mut self.unanswered, unique, tid, opening, caller)),
            },
            Awaits::Space => panic!("request {id} is a statfs, not a call"),
        };
        if let Err(errno) = answer {
            self.fail_stop.before_error(tid, errno);
        }
        let body = answer.as_ref().map(|reply| encode(shape, reply, &mut self.reply));
        let body = body.map_err(|&errno| errno);
        match awaited.and_then(|file| self.memory.holding(file)).or(self.parcels.as_mut()) {
            Some(parcels) if body.map_or(0, <[u8]>::len) <= PARCEL_MAX => {
                parcels.push(self.device.wrap(unique, body));
            }
            _ => self.device.reply(unique, body),
        }
        None
    }

    /// Tells the kernel of a size that it will not take from the answer itself. Gives the file, if
    /// the answer is to wait until the kernel is right about that.
    fn remember(&mut self, request: &Unanswered, answer: &Answer) -> Option<FileId> {
        let Unanswered { awaits, role, .. } = request;
        if let (Awaits::Step(opening, _), Role::Remember, &Ok(Reply::Found(file, _))) =
            (awaits, role, answer)
            && opening.reads()
            && file.volume != VolumeId::RESERVED
        {
            self.memory.guard(file, false);
        }
        match (awaits, answer.as_ref().ok()?) {
            (
                &Awaits::Pages(Call { file, op: Op::Read { offset, len }, .. }),
                Reply::Data(data),
            ) if data.len() < len as usize => {
                self.memory.cap(file, offset + data.len() as u64);
            }
            (Awaits::Write { call, end: believed, .. }, &Reply::Written { end })
                if end > *believed =>
            {
                self.memory.correct(call.file, end, false);
            }
            (Awaits::Step(opening, _), &Reply::Found(file, inode))
                if matches!(opening.shape(), Shape::OpenFile(_)) =>
            {
                self.memory.opened(file, inode.size);
                return Some(file);
            }
            (Awaits::Resize { .. } | Awaits::Resized(_), &Reply::Found(file, _)) => {
                // Until it is answered the kernel writes no page back, and so might not drop one.
                return (!self.memory.has_pages(file)).then_some(file);
            }
            (_, &Reply::Found(file, inode)) if inode.kind == Kind::File => {
                self.memory.shown(file, inode.size);
                // The kernel would raise its size first, and drop the pages after.
                if matches!(awaits, Awaits::Reply(_)) && self.memory.has_pages(file) {
                    return Some(file);
                }
            }
            _ => {}
        }
        matches!(awaits, Awaits::Refresh(_) | Awaits::Seek).then_some(request.file)
    }

    /// Whether any request has been received and not yet answered.
    pub fn owes_answers(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// Answers a [`Request::StatFs`].
    pub fn answer_statfs(&mut self, id: CallId, space: Space) {
        const BLOCK: u32 = 4096;
        let (blocks, free) = (space.total / u64::from(BLOCK), space.available / u64::from(BLOCK));
        let figures = abi::StatFsOut {
            blocks,
            blocks_free: free,
            blocks_available: free,
            // There is no table of inodes to run out of, but some programs check.
            files: blocks,
            files_free: free,
            block_size: BLOCK,
            fragment_size: BLOCK,
            name_max: Name::MAX as u32,
            ..Default::default()
        };
        let unique = self.take(id).unique;
        self.device.reply(unique, Ok(figures.as_bytes()));
    }

    fn take(&mut self, id: CallId) -> Unanswered {
        self.unanswered.remove(&id).expect("a request is answered once")
    }
}

impl AsFd for Session {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.device.as_fd()
    }
}

/// Takes on the request that has just been read. An error is its answer.
fn admit(
    unanswered: &mut Table,
    memory: &mut Memory,
    header: &abi::InHeader,
    mut args: Arguments,
    processes: &mut Processes,
    handles: &mut Handles,
) -> Result<Option<Request>, Errno> {
    let (unique, tid, file) = (header.unique, header.pid, FileId::from_number(header.node));
    let id = call_id(unique);
    let (mut role, offset) = role(header.opcode, Arguments(args.0));
    let decoded = match header.opcode {
        opcode::FORGET | opcode::BATCH_FORGET => return Ok(None),
        // The kernel interrupts only what has been read, so an unknown id has been answered.
        opcode::INTERRUPT => {
            let id = call_id(args.take()?);
            return Ok(unanswered.contains_key(&id).then_some(Request::Interrupt(id)));
        }
        opcode::STATFS => {
            unanswered.insert(id, Unanswered { unique, tid, file, role, awaits: Awaits::Space });
            return Ok(Some(Request::StatFs(id)));
        }
        // Writeback sends whole pages, so it would undo any write since the page was read. The
        // kernel does not ask before it maps a file, so this is the first chance to refuse.
        opcode::WRITE if is_writeback(Arguments(args.0)) => {
            memory.correct(file, 0, false);
            return Err(EioCause::MappedWrite.report(file, tid));
        }
        opcode => decode(opcode, file, args, handles)?,
    };

    let process = match (processes.identify(header.pid), header.opcode) {
        // Closing is never refused, or its locks would stay.
        (Err(_), opcode::FLUSH | opcode::RELEASE | opcode::RELEASEDIR) => Processes::UNKNOWN,
        (process, _) => process?,
    };
    let caller = Caller { process, uid: header.uid, gid: header.gid, groups: None };
    let call = match decoded {
        Decoded::Single(op, handle, shape) => {
            let mut call = Call { caller, file, handle, op, arrival: arrival(unique) };
            let mut awaits = Awaits::Reply(shape);
            match &mut call.op {
                Op::Read { .. } if role == Role::Remember => {
                    memory.guard(file, true);
                    awaits = Awaits::Pages(call.clone());
                }
                Op::Write(write) => {
                    let end = offset.saturating_add(write.data.len() as u64);
                    awaits = Awaits::Write { call: call.clone(), end, shape };
                }
                Op::SetAttr(change) if change.size.is_some() => {
                    memory.truncating(file);
                    awaits = Awaits::Resize { call: call.clone(), is_suspect: handle.is_some() };
                }
                Op::SetAttr(_) if header.uid != 0 => {
                    call.caller.groups = powers::groups_if_powerless(tid);
                }
                // Unlike a write, this request does not say whether the caller has `CAP_FSETID`.
                Op::Allocate { drop_setid, .. } => *drop_setid = !powers::may_keep_setid(tid),
                Op::GetAttr if memory.is_warden(process.pid) => role = Role::None,
                Op::GetAttr if handle.is_some() => awaits = Awaits::Seek,
                Op::GetAttr | Op::Sync => awaits = Awaits::Refresh(shape),
                Op::Lookup(name) if memory.is_warden(process.pid) => {
                    // The kernel would not keep the answer, and any earlier truncation is over.
                    let look = looked_for(name.as_bytes()).filter(|it| !memory.is_truncating(it.0));
                    let (file, mark) = look.ok_or(Errno::ENOENT)?;
                    (call.file, call.op) = (file, Op::GetAttr);
                    (role, awaits) = (Role::None, Awaits::Look(call.clone(), mark));
                }
                _ => {}
            }
            unanswered.insert(id, Unanswered { unique, tid, file: call.file, role, awaits });
            call
        }
        Decoded::Opening(opening) => step(unanswered, unique, tid, opening, caller),
    };
    Ok(Some(Request::Call(id, call)))
}

fn step(unanswered: &mut Table, unique: u64, tid: u32, opening: Opening, caller: Caller) -> Call {
    let (file, handle, op) = opening.call();
    let opens = matches!(op, Op::Open { .. } | Op::Create(_));
    let role = if opens { Role::Remember } else { Role::Plain };
    let awaits = Awaits::Step(opening, caller.clone());
    unanswered.insert(call_id(unique), Unanswered { unique, tid, file, role, awaits });
    Call { caller, file, handle, op, arrival: arrival(unique) }
}

const fn call_id(unique: u64) -> CallId {
    CallId(unique & !abi::RESENT)
}

const fn arrival(unique: u64) -> Arrival {
    if unique & abi::RESENT == 0 { Arrival::Waiting } else { Arrival::Repeated }
}
