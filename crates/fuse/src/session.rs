//! One daemon's turn at serving the mount.
//!
//! Every request that is read gets exactly one reply, in any order and however late. If the daemon
//! dies first, the next one has the kernel send the request again. A kernel before 6.9 cannot, so
//! there each daemon reads through a descriptor of its own: when that closes, the kernel fails what
//! was read through it with `ECONNABORTED`, and the mount lives on through the supervisor's.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use emberfs_types::{Answer, Arrival, Call, CallId, Caller, Errno, FileId, Name};
use rustc_hash::FxHashMap;
use zerocopy::IntoBytes;

use crate::abi::{self, opcode};
use crate::decode::{Arguments, Decoded, decode};
use crate::device::{Device, DeviceError, Notifier, Parcel};
use crate::encode::{Shape, encode};
use crate::opening::Opening;
use crate::{FailStop, Handles, Processes, sys};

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
    awaits: Awaits,
}

#[derive(Debug)]
enum Awaits {
    Reply(Shape),
    Step(Opening, Caller),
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
            parcels: None,
            fail_stop: FailStop::default(),
        }
    }

    /// Has these programs killed in place of giving them `EIO`.
    #[must_use]
    pub fn with_fail_stop(self, fail_stop: FailStop) -> Self {
        Self { fail_stop, ..self }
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
            match admit(&mut self.unanswered, &header, args, processes, handles) {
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
        let Unanswered { unique, tid, awaits } = self.take(id);
        let (shape, answer) = match awaits {
            Awaits::Reply(shape) => (shape, answer),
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
        match &mut self.parcels {
            Some(parcels) if body.map_or(0, <[u8]>::len) <= PARCEL_MAX => {
                parcels.push(self.device.wrap(unique, body));
            }
            _ => self.device.reply(unique, body),
        }
        None
    }

    /// The way to tell this mount's kernel things.
    pub fn notifier(&self) -> Notifier {
        Notifier(self.device.clone())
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
    header: &abi::InHeader,
    mut args: Arguments,
    processes: &mut Processes,
    handles: &mut Handles,
) -> Result<Option<Request>, Errno> {
    let (unique, tid, file) = (header.unique, header.pid, FileId::from_number(header.node));
    let id = call_id(unique);
    let decoded = match header.opcode {
        opcode::FORGET | opcode::BATCH_FORGET => return Ok(None),
        // The kernel interrupts only what has been read, so an unknown id has been answered.
        opcode::INTERRUPT => {
            let id = call_id(args.take()?);
            return Ok(unanswered.contains_key(&id).then_some(Request::Interrupt(id)));
        }
        opcode::STATFS => {
            unanswered.insert(id, Unanswered { unique, tid, awaits: Awaits::Space });
            return Ok(Some(Request::StatFs(id)));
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
            unanswered.insert(id, Unanswered { unique, tid, awaits: Awaits::Reply(shape) });
            Call { caller, file, handle, op, arrival: arrival(unique) }
        }
        Decoded::Opening(opening) => step(unanswered, unique, tid, opening, caller),
    };
    Ok(Some(Request::Call(id, call)))
}

fn step(unanswered: &mut Table, unique: u64, tid: u32, opening: Opening, caller: Caller) -> Call {
    let (file, handle, op) = opening.call();
    let awaits = Awaits::Step(opening, caller.clone());
    unanswered.insert(call_id(unique), Unanswered { unique, tid, awaits });
    Call { caller, file, handle, op, arrival: arrival(unique) }
}

const fn call_id(unique: u64) -> CallId {
    CallId(unique & !abi::RESENT)
}

const fn arrival(unique: u64) -> Arrival {
    if unique & abi::RESENT == 0 { Arrival::Waiting } else { Arrival::Repeated }
}
