//! Watches the calls that come through the mount, for what the kernel vouches about a channel.

use emberfs_channel::{Binding, Knock, SLOTS};
use emberfs_types::{
    Answer, Call, CallId, Caller, Errno, FileId, Handle, Kind, Lock, LockMode, LockOwner, Op,
    ProcessId, Reply,
};

use crate::Server;
use crate::channel::{Bound, ChannelId};

/// A channel's open files beyond this many are served by the mount.
const BINDINGS_MAX: usize = 1 << 14;
/// How many bindings one open file can have, over all the processes that share it.
const SHARERS_MAX: usize = 1 << 10;

impl Server {
    /// Must be shown every call through the mount, after the records that came before it have been
    /// handed to the engine. Answers the call if it is a knock, and changes it if it is about a
    /// ticket or a blank.
    pub fn intercept(&mut self, id: CallId, call: &mut Call) -> Option<Answer> {
        let known_as = call.file;
        if let answer @ Some(_) = self.translate(id, call) {
            return answer;
        }
        let newest = self.by_process.get(&call.caller.process).and_then(|ids| ids.last().copied());
        if let Some(id) = newest {
            self.channel(id).kernel_requests += 1;
        }
        match (&call.op, call.handle) {
            (Op::Lookup(name), _) if call.file == FileId::ROOT => {
                let knock = Knock::from_name(name.as_bytes())?;
                let Some(file) = self.knock_by_name(knock, &call.caller) else {
                    return Some(Err(Errno::ENOENT));
                };
                // The kernel takes the answer to be newer than all it knew before it asked, and the
                // file may have been written since the walk.
                (call.file, call.op) = (file, Op::GetAttr);
                None
            }
            (
                Op::Lock { lock: lock @ Lock { owner: LockOwner::Range(_), .. }, .. },
                Some(handle),
            ) => {
                // This is all that a `close` says.
                if (lock.mode, lock.start, lock.end) == (LockMode::Unlocked, 0, Lock::END) {
                    self.closed(call.caller.process, handle);
                }
                let knock = Knock::from_range(lock.start, lock.end)?;
                Some(self.knock_by_lock(knock, call, (known_as, handle), lock).ok_or(Errno::ENOLCK))
            }
            (&Op::Open { access }, Some(handle)) if newest.is_some() => {
                for id in self.by_process[&call.caller.process].clone() {
                    self.opened(id, Bound::new(call.file, known_as, handle, access), &call.caller);
                }
                None
            }
            (Op::Release, Some(handle)) => {
                for (id, binding) in self.by_handle.remove(&handle)? {
                    self.channel(id).bound.remove(&binding);
                }
                None
            }
            _ => None,
        }
    }

    /// Whether a process has a channel.
    pub fn serves(&self, process: ProcessId) -> bool {
        self.by_process.contains_key(&process)
    }

    /// Whether the library makes calls on an open file. For one that is being opened, that is
    /// whether it is by a ticket.
    pub fn has_bound(&self, handle: Handle) -> bool {
        self.by_handle.contains_key(&handle)
    }

    fn knocked(&self, knock: Knock, caller: &Caller) -> Option<ChannelId> {
        let id = ChannelId(knock.channel);
        (self.channels.get(&id)?.process == caller.process).then_some(id)
    }

    fn knock_by_name(&mut self, knock: Knock, caller: &Caller) -> Option<FileId> {
        let channel = self.channels.get_mut(&self.knocked(knock, caller)?)?;
        if knock.binding == Knock::NO_FILE {
            channel.witness.as_mut()?.admit(caller, &mut self.surroundings);
            return None;
        }
        let ticket = channel.tickets.iter_mut().rfind(|ticket| ticket.binding == knock.binding)?;
        ticket.shown = ticket.user == (caller.uid, caller.gid);
        ticket.shown.then_some(ticket.file)
    }

    /// The kernel lets a lock through only if the file is open for the matching access.
    fn knock_by_lock(
        &mut self,
        knock: Knock,
        call: &Call,
        (known_as, handle): (FileId, Handle),
        lock: &Lock,
    ) -> Option<Reply> {
        let id = self.knocked(knock, &call.caller)?;
        let access = match lock.mode {
            LockMode::Shared => libc::R_OK as u8,
            LockMode::Exclusive => libc::W_OK as u8,
            LockMode::Unlocked => 0,
        };
        self.channel(id).lock_owner = Some(lock.owner);
        self.bind(id, knock.binding, Bound::new(call.file, known_as, handle, access))
            .then_some(Reply::Done)
    }

    /// Binds a file that the kernel is opening, if a ticket led to it.
    ///
    /// An open does not say by which name it came, so another thread's open of the same file could
    /// be taken for the ticket's. But then the ticket's own comes too, before the binding is first
    /// used. So an open ends the unused bindings of its file, and their owners knock instead.
    fn opened(&mut self, id: ChannelId, bound: Bound, by: &Caller) {
        let channel = self.channel(id);
        let is_rival =
            |fresh: &&Binding| channel.bound.get(fresh).is_some_and(|it| it.file == bound.file);
        let rivals: Vec<_> = channel.fresh.iter().filter(is_rival).copied().collect();
        let is_it = |ticket: &crate::channel::Ticket| ticket.shown && ticket.file == bound.file;
        let alone = rivals.is_empty() && channel.tickets.iter().filter(|it| is_it(it)).count() == 1;
        let ticket =
            channel.tickets.iter().position(is_it).and_then(|at| channel.tickets.remove(at));
        for rival in rivals {
            self.unbind(id, rival);
        }
        if let Some(ticket) = ticket.filter(|ticket| alone && ticket.user == (by.uid, by.gid))
            && let is_directory = ticket.inode.kind == Kind::Directory
            && self.bind(id, ticket.binding, Bound { is_directory, ..bound })
        {
            let fresh = &mut self.channel(id).fresh;
            if fresh.len() == 2 * SLOTS {
                fresh.pop_front();
            }
            fresh.push_back(ticket.binding);
        }
    }

    /// Takes from a process what it has closed. The release would come too late if another process
    /// shares the open file, as the parent of one that drops its privileges does.
    fn closed(&mut self, process: ProcessId, handle: Handle) {
        for (id, binding) in self.by_handle.get(&handle).into_iter().flatten() {
            let channel = self.channels.get_mut(id).expect("a binding goes with its channel");
            let bound = channel.bound.get_mut(binding).expect("what is listed is bound");
            if channel.process == process && bound.closed_at.is_none() {
                let receiver = &channel.log.receiver;
                if bound.is_written {
                    receiver.revoke();
                }
                bound.closed_at = Some(if bound.is_written { receiver.end() } else { 0 });
            }
        }
    }

    pub(crate) fn bind(&mut self, id: ChannelId, binding: Binding, mut new: Bound) -> bool {
        if let Some(old) = self.unbind(id, binding).filter(|old| old.handle == new.handle) {
            new.access |= old.access;
            new.is_written = old.is_written;
        }
        let shared = self.by_handle.get(&new.handle).map_or(0, Vec::len);
        let fits = shared < SHARERS_MAX && self.channel(id).bound.len() < BINDINGS_MAX;
        if fits {
            self.channel(id).bound.insert(binding, new);
            self.by_handle.entry(new.handle).or_default().push((id, binding));
        }
        fits
    }

    fn unbind(&mut self, id: ChannelId, binding: Binding) -> Option<Bound> {
        let channel = self.channel(id);
        channel.fresh.retain(|&fresh| fresh != binding);
        let bound = channel.bound.remove(&binding)?;
        self.unlist(bound.handle, id, binding);
        Some(bound)
    }

    pub(crate) fn unlist(&mut self, handle: Handle, id: ChannelId, binding: Binding) {
        let listed = self.by_handle.get_mut(&handle).expect("every binding is listed");
        listed.retain(|&entry| entry != (id, binding));
        if listed.is_empty() {
            self.by_handle.remove(&handle);
        }
    }
}
