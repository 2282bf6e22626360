//! Reads the kernel's requests, and turns each into a [`Request`] unless the session can answer it by itself.

use emberfs_host::{Handles, Processes};
use emberfs_shm::SyncProbe;
use emberfs_types::{
    Arrival, Call, Caller, EioCause, Errno, FileId, Handle, LockOwner, Op, Premise, Recipient,
};
use zerocopy::IntoBytes;

use super::{Awaits, Request, Session, Unanswered, call_id, step};
use crate::abi::{self, opcode};
use crate::decode::{Arguments, Decoded, decode};
use crate::device::{Device, DeviceError, PendingReply};
use crate::exports::{Dots, is_lasting};
use crate::page_cache::{Change, PageCache, Tracked, gate, ready_events};
use crate::{capabilities, identity, inotify};

/// Reads a session's requests. It is apart from the session, so that threads which share the session
/// need not wait for the system call.
#[derive(Debug)]
pub struct Reader {
    device: Device,
    buffer: Box<[u8]>,
}

/// A request as the kernel sent it.
#[must_use = "the caller waits for ever unless `Session::receive` is given it"]
pub struct RawRequest<'a>(abi::InHeader, Arguments<'a>);

impl Reader {
    /// The next request, without waiting.
    pub fn read(&mut self) -> Result<Option<RawRequest<'_>>, DeviceError> {
        let request = self.device.read(&mut self.buffer)?;
        Ok(request.map(|(header, args)| RawRequest(crate::id_maps::name_caller(header), args)))
    }
}

impl Session {
    /// The reader of this session's requests. There must be only one, so that they keep their order.
    pub fn reader(&self) -> Reader {
        Reader { device: self.device.clone(), buffer: Device::buffer() }
    }

    /// Decodes a request. Returns `None` if the session has dealt with it.
    pub fn receive(
        &mut self,
        RawRequest(header, args): RawRequest,
        processes: &mut Processes,
        handles: &mut Handles,
    ) -> Option<Request> {
        if header.opcode == opcode::POLL {
            let events = Arguments(args.0).take().map_or(0, |poll: abi::PollIn| poll.events);
            let ready = abi::PollOut { events: ready_events(events), padding: 0 };
            self.device.reply(header.unique, Ok(ready.as_bytes()));
            return None;
        }
        let dots = Dots::of(&header, Arguments(args.0));
        if dots.is_some() && self.refuse_handle(&header, processes) {
            return None;
        }
        let file = FileId::from_number(header.node);
        let is_in_doubt = || self.page_cache.may_have_been_stale(file);
        let backing = self.page_cache.backing(file);
        if gate::answer(&self.device, &header, Arguments(args.0), backing, is_in_doubt) {
            self.page_cache.untracked.note_gates_request(header.opcode, file);
            return None;
        }
        if let Some(call) = gate::take_announcement(&self.device, &header, Arguments(args.0)) {
            self.page_cache.announce(file, call);
            return None;
        }
        // The gate closes its copy of a caller's descriptor. It holds no locks.
        if header.opcode == opcode::FLUSH
            && processes.identify(header.pid).is_ok_and(|it| self.page_cache.is_invalidator(it.pid))
        {
            self.device.reply(header.unique, Ok(&[]));
            return None;
        }
        if header.opcode == opcode::GETLK
            && let Ok(request) = Arguments(args.0).take()
            && let Some(lock) = identity::answer(header.uid, &request)
        {
            self.device.reply(header.unique, Ok(lock.as_bytes()));
            return None;
        }
        if header.opcode == opcode::IOCTL
            && let Ok(request) = Arguments(args.0).take()
            && let Some(handle) = identity::answer_ioctl(header.uid, &request)
        {
            self.device.reply(header.unique, Ok(handle.as_bytes()));
            return None;
        }
        if self.inotify.answer(&self.device, &header, Arguments(args.0)) {
            return None;
        }
        self.directories.note_request(&header, Arguments(args.0));
        if self.inotify.take_probe(&self.device, &header, Arguments(args.0)) {
            return self.directories.resolve(header.node).ok().map(Request::Watch);
        }
        let id = call_id(header.unique);
        if header.unique & abi::RESENT != 0 {
            self.page_cache.note_resent(id);
        }
        let is_new = header.unique & abi::RESENT == 0 || self.inherited.remove(&id);
        if let Some(postponed) = &mut self.postponed
            && !is_awaited(&header, Arguments(args.0), &self.page_cache, processes)
        {
            postponed.extend(is_new.then_some(id));
            return None;
        }
        if matches!(header.opcode, opcode::RENAME | opcode::RENAME2)
            && let Some(file) = self.lookups.moved_file(header.pid)
            && let [_, Some(new_name)] = crate::directories::renamed(&header, Arguments(args.0))
        {
            self.directories.note_moving_file(file, new_name);
        }
        let victim = self.lookups.note_request(&header, Arguments(args.0));
        let arrival = if is_new { Arrival::Waiting } else { Arrival::Repeated };
        let checked = match header.opcode {
            opcode::UNLINK if is_new => self.lookups.check_unlink(header.pid),
            _ => Ok(()),
        };
        let admitted =
            checked.and_then(|()| admit(self, &header, arrival, args, processes, handles));
        let mut request = admitted.unwrap_or_else(|errno| {
            self.lookups.check_answer(header.unique, header.pid, &mut Err(errno));
            self.directories.note_answer(header.unique, header.pid, &Err(errno));
            self.device.reply(header.unique, Err(errno));
            None
        })?;
        if let (Request::Call(_, call), Some(victim)) = (&mut request, victim)
            && victim.volume == call.file.volume
        {
            call.caller.premise = Some(Premise::Removes(victim.inode));
        }
        if let Request::Call(_, call) = &request {
            self.note_call(&header, call);
            self.inotify.note_call(&header, call);
            self.exports.begin(id, header.pid, dots, call);
            self.searches.note_call(&header, dots, call);
        }
        if let Request::Call(_, call) = &request
            && is_new
            && !self.admit_to_queue(id, &header, call)
        {
            self.reply(id, Err(EioCause::Timeout.report(call.file, header.pid)));
            self.take_replies().for_each(PendingReply::deliver);
            return None;
        }
        Some(request)
    }

    /// Refuses to find the file of a handle if its node id does not last. The invalidator wants only what is cached.
    fn refuse_handle(&self, header: &abi::InHeader, processes: &mut Processes) -> bool {
        let is_refused = !is_lasting(header.node)
            || processes
                .identify(header.pid)
                .is_ok_and(|it| self.page_cache.is_invalidator(it.pid));
        if is_refused {
            self.device.reply(header.unique, Err(Errno::ESTALE));
        }
        is_refused
    }

    fn note_call(&mut self, &abi::InHeader { unique, pid: tid, .. }: &abi::InHeader, call: &Call) {
        self.lookups.note_call(unique, call);
        self.link_counts.note_request(tid);
        if let Some(removed) = self.lookups.removed_link(tid, call) {
            self.link_counts.begin(unique, tid, removed);
        }
    }
}

/// Decodes and records the request that has just been read. An error is the reply to send.
fn admit(
    Session { unanswered, page_cache, directories, write_budget, .. }: &mut Session,
    header: &abi::InHeader,
    arrival: Arrival,
    mut args: Arguments,
    processes: &mut Processes,
    handles: &mut Handles,
) -> Result<Option<Request>, Errno> {
    if matches!(header.opcode, opcode::FORGET | opcode::BATCH_FORGET) {
        return Ok(None);
    }
    // The kernel interrupts only what has been read, so an unknown id has been answered.
    if header.opcode == opcode::INTERRUPT {
        let id = call_id(args.take()?);
        let Some(request) = unanswered.get_mut(&id) else { return Ok(None) };
        request.tracked.interrupt();
        return Ok(Some(Request::Interrupt(id)));
    }
    if header.pid == 0 && !is_open_to_anybody(header.opcode) {
        return Err(Errno::EACCES);
    }
    let (unique, tid, file) = (header.unique, header.pid, directories.resolve(header.node)?);
    let id = call_id(unique);
    // A write that is repeated may have been made, so only the engine may fail it.
    let charge = if header.opcode == opcode::WRITE && arrival == Arrival::Waiting {
        write_budget.charge(header.uid, Arguments(args.0).take::<abi::IoIn>()?.size as usize)?
    } else {
        None
    };
    let decoded = match header.opcode {
        opcode::STATFS => {
            let tracked = Tracked::plain(unique, tid, file);
            unanswered.insert(id, Unanswered { tracked, awaits: Awaits::Space });
            return Ok(Some(Request::StatFs(id, file.volume)));
        }
        opcode::SYNCFS => {
            let (process, tracked) = (processes.identify(tid)?, Tracked::plain(unique, tid, file));
            unanswered.insert(id, Unanswered { tracked, awaits: Awaits::Sync(Ok(())) });
            return Ok(Some(Request::KernelSync(id, process, tid)));
        }
        opcode::GETXATTR | opcode::IOCTL
            if let Some((kind, handle)) = sync_kind(header.opcode, Arguments(args.0)) =>
        {
            // The kernel's own request has just had that call's time.
            if kind == SyncProbe::Sync && page_cache.features.passes_sync {
                return Err(Errno::ENODATA);
            }
            let process =
                (kind == SyncProbe::Syncfs).then(|| processes.identify(tid)).transpose()?;
            let tracked = Tracked::plain(unique, tid, file);
            let awaits = Awaits::Sync(Err(Errno::ENODATA));
            unanswered.insert(id, Unanswered { tracked, awaits });
            return Ok(Some(Request::Sync(id, process.map(|it| (it, file, handle)))));
        }
        opcode => decode(opcode, file, Arguments(args.0), handles, |it| directories.resolve(it))?,
    };

    let process = match (processes.identify(header.pid), header.opcode) {
        // Closing is never refused, or its locks would stay.
        (Err(_), opcode::FLUSH | opcode::RELEASE | opcode::RELEASEDIR) => Processes::UNKNOWN,
        (process, _) => process?,
    };
    let caller = Caller {
        process,
        uid: header.uid,
        gid: header.gid,
        groups: None,
        recipient: Recipient::Kernel(tid),
        task: emberfs_types::Task::Thread(tid),
        ..Caller::default()
    };
    let lock_owner = callers_lock_owner(header.opcode, Arguments(args.0));
    let call = match decoded {
        Decoded::Single(op, handle, reply_kind) => {
            let mut call = Call { caller, file, handle, op, arrival };
            match &mut call.op {
                op if capabilities::depends_on_owner(op) => {
                    capabilities::add_credentials(&mut call.caller, op, tid)?;
                }
                // Unlike a write, this request does not say whether the caller has `CAP_FSETID`.
                Op::Allocate { drop_setid, .. } => *drop_setid = !capabilities::may_keep_setid(tid),
                _ => {}
            }
            if call.caller.groups.is_none() && capabilities::depends_on_groups(file, &call.op) {
                capabilities::add_credentials(&mut call.caller, &call.op, tid)?;
            }
            let writes_through = handle.filter(|_| call.op.changes_contents());
            inotify::redirect_lookup(header, &mut call)?;
            let mut tracked = page_cache.track(header, args, &mut call)?;
            inotify::disarm(header, &mut call);
            (tracked.lock_owner, tracked.writes_through) = (lock_owner, writes_through);
            tracked.change = Change::of(&call.op);
            tracked.only_asks = matches!(header.opcode, opcode::LOOKUP | opcode::GETATTR);
            unanswered
                .insert(id, Unanswered { tracked, awaits: Awaits::Reply(reply_kind, charge) });
            call
        }
        Decoded::Opening(opening) => {
            let mut caller = caller;
            if header.opcode == opcode::OPEN {
                capabilities::add_credentials(&mut caller, &opening.call().2, tid)?;
            }
            if header.opcode == opcode::OPEN && opening.has_o_direct() {
                page_cache.begin_direct_open(unique, file)?;
            }
            if let (opcode::OPEN, Some(wanted)) = (header.opcode, opening.exclusive_use()) {
                let begun = page_cache.begin_use(unique, file, wanted);
                begun.inspect_err(|_| page_cache.untracked.end_request(unique))?;
            }
            step(unanswered, unique, tid, opening, caller, arrival)
        }
    };
    Ok(Some(Request::Call(id, call)))
}

/// Whether a request is served even for a caller outside this node's pid namespace. The kernel gives all of
/// those the thread id 0, so they can be neither told apart, nor inspected, nor fenced.
const fn is_open_to_anybody(opcode: u32) -> bool {
    matches!(
        opcode,
        opcode::FLUSH | opcode::RELEASE | opcode::RELEASEDIR | opcode::STATFS | opcode::SYNCFS
    )
}

/// Which sync a probe asks for, if any, and through which handle.
fn sync_kind(opcode: u32, mut args: Arguments) -> Option<(SyncProbe, Option<Handle>)> {
    if opcode == opcode::IOCTL {
        let abi::IoctlIn { fh, command, .. } = args.take().ok()?;
        return (command == SyncProbe::IOCTL).then_some((SyncProbe::Syncfs, Some(Handle(fh))));
    }
    args.take::<abi::XattrIn>().ok()?;
    [SyncProbe::Sync, SyncProbe::Syncfs]
        .into_iter()
        .find(|it| it.name().to_bytes_with_nul() == args.0)
        .map(|it| (it, None))
}

fn callers_lock_owner(opcode: u32, mut args: Arguments) -> Option<LockOwner> {
    let owner = match opcode {
        opcode::FLUSH => args.take::<abi::FlushIn>().ok()?.lock_owner,
        // A write has the same flag as a read.
        opcode::READ | opcode::WRITE => {
            args.take()
                .ok()
                .filter(|io: &abi::IoIn| io.io_flags & abi::READ_LOCKOWNER != 0)?
                .lock_owner
        }
        _ => return None,
    };
    Some(LockOwner::Range(owner))
}

/// Whether a call that is in progress may be waiting for this request. Its invalidation can need a
/// lookup by the invalidator, or a page that the kernel is still reading.
fn is_awaited(
    header: &abi::InHeader,
    mut args: Arguments,
    page_cache: &PageCache,
    processes: &mut Processes,
) -> bool {
    match header.opcode {
        opcode::INTERRUPT => true,
        opcode::READ => {
            args.take().is_ok_and(|io: abi::IoIn| io.io_flags & abi::READ_LOCKOWNER == 0)
        }
        _ => processes.identify(header.pid).is_ok_and(|it| page_cache.is_invalidator(it.pid)),
    }
}
