//! Inspects the calls that come through the mount, to find the library's probes, upgrades and
//! closes.
//!
//! An upgrade gives the kernel the lazy file's own handle, so the file keeps its locks and fences.
//! The library first opens the file's reserved name, in the top directory or a pseudo directory. The kernel
//! may refuse that, if the file's mode or the process's credentials have changed. The library then *creates*
//! the name in another pseudo directory, for which the kernel checks nothing. This is only the fallback,
//! because the kernel accepts the size in a reply to a create even if it knows a newer one.

use emberfs_host::Origin;
use emberfs_shm::{LockProbe, OpenId, PAYMENT, Probe};
use emberfs_types::{
    Answer, Call, CallId, Caller, Cookie, Errno, FileId, Handle, Inode, InodeId, Kind, Lock,
    LockMode, LockOwner, Op, ProcessId, R_OK, Recipient, Reply, ShardId, Timestamp, VolumeId, W_OK,
};
use rustc_hash::FxHashMap;

use crate::channel::{Channel, ChannelId};
use crate::open_files::{OpenFile, State};
use crate::{Output, Server};

/// Set in the inode of a lock owner probe, whose other bits are its channel. Without it the inode is
/// a pseudo directory: one for each pid, since the kernel locks a directory while it creates a file.
const LOCK_OWNER_INODE: u64 = 1 << 40;
/// [`Probe::Upgrades`]. No pid is as great as this.
const UPGRADES: FileId = FileId { volume: VolumeId::RESERVED, inode: InodeId(0xffff_fff2) };

/// What is to become of a call that came through the mount.
#[derive(Debug)]
pub enum Intercepted {
    /// It goes on to the engine, perhaps changed.
    Passed,
    /// It has this answer.
    Answered(Answer),
    /// It goes on to the engine, changed. The descriptor that it opens is to have this handle.
    Upgrade(Handle),
    /// It waits for calls that the server has made, and then comes as [`Output::Close`] or its like.
    Held,
}

/// The upgrades that are under way.
#[derive(Default)]
pub struct Upgrades {
    /// The files whose upgrade we expect an open for: from a given thread, or from any thread for a
    /// directory. Only a lazy file is listed, and only once, which bounds this. None may be dropped to
    /// make room: its open would pass for an ordinary one, whose close drops the process's locks.
    expected: FxHashMap<ProcessId, Vec<(OpenId, Option<u32>)>>,
    /// The opens that the engine has yet to answer, each with its thread.
    opening: FxHashMap<CallId, (ProcessId, OpenId, u32)>,
}

impl Upgrades {
    pub fn expect(&mut self, process: ProcessId, open: OpenId, thread: Option<u32>) {
        self.forget(process, open);
        self.expected.entry(process).or_default().push((open, thread));
    }

    pub fn forget(&mut self, process: ProcessId, open: OpenId) {
        self.retain(process, |&(expected, _)| expected != open);
    }

    fn retain(&mut self, process: ProcessId, keep: impl FnMut(&(OpenId, Option<u32>)) -> bool) {
        if let Some(expected) = self.expected.get_mut(&process) {
            expected.retain(keep);
            if expected.is_empty() {
                self.expected.remove(&process);
            }
        }
    }
}

/// Whether a file is the pseudo file that the library keeps open, unknown to its program.
pub fn is_exit_guard(file: FileId) -> bool {
    file.volume == VolumeId::RESERVED && file.inode.0 & !u64::from(u32::MAX) == LOCK_OWNER_INODE
}

fn is_in_upgrade(thread: u32) -> bool {
    emberfs_host::ProcStatus::blocked_signals(thread).is_some_and(emberfs_shm::is_upgrade_mask)
}

fn pseudo_file(inode: u64) -> Reply {
    let kind = if inode & LOCK_OWNER_INODE == 0 { Kind::Directory } else { Kind::File };
    let mode = match kind {
        // A create would lock the directory that all upgrades share.
        _ if inode == UPGRADES.inode.0 => 0o111,
        Kind::Directory => 0o333,
        _ => 0,
    };
    let file = FileId { volume: VolumeId::RESERVED, inode: InodeId(inode) };
    Reply::Found(file, Inode::empty(kind, mode, Timestamp::default()))
}

/// Whether a lock is what the kernel sends for a `close`.
fn is_close(lock: &Lock) -> bool {
    (lock.mode, lock.start, lock.end) == (LockMode::Unlocked, 0, Lock::END)
}

impl Server {
    /// The shard that is to have a call that came through the mount. For a probe that is the shard of
    /// the channel or the file that it names, and otherwise that of the call's volume.
    pub fn shard_for(call: &Call) -> ShardId {
        let is_pseudo = call.file.volume == VolumeId::RESERVED;
        let name = match &call.op {
            Op::Lookup(name) if call.file == FileId::ROOT || call.file == UPGRADES => name,
            Op::Create(create) if is_pseudo => &create.name,
            _ if is_pseudo => return ShardId::of_number((call.file.inode.0 as u32).into()),
            _ => return ShardId::of(call.file.volume),
        };
        match Probe::from_name(name.as_bytes()) {
            Some(Probe::Authenticate { channel }) => ShardId::of_number(channel.into()),
            Some(Probe::Upgrade { file, .. }) => ShardId::of(file.volume),
            _ => ShardId::FIRST,
        }
    }

    /// Inspects a call from the mount. Every such call must pass through here, after the earlier
    /// records of the process logs have been given to the engine.
    pub fn intercept(&mut self, id: CallId, call: &mut Call, origin: Origin) -> Intercepted {
        let process = call.caller.process;
        // The kernel sends a release in the background, some time after the close that is counted.
        if let Some(channel) = self.newest_channel(process).filter(|_| call.op != Op::Release) {
            channel.kernel_requests += 1;
        }
        if call.file.volume == VolumeId::RESERVED {
            return self.serve_pseudo_file(id, call, origin);
        }
        let answer = match (&call.op, call.handle) {
            (Op::Lookup(name), _) => {
                let probe = Probe::from_name(name.as_bytes());
                // An upgrade may walk its file's path. Any other lookup shows that the thread has given it up.
                self.upgrades.retain(process, |&(_, thread)| {
                    thread != Some(origin.thread)
                        || (probe.is_none() && is_in_upgrade(origin.thread))
                });
                match probe {
                    // The kernel then has the directory under its last parent, so `..` is right.
                    Some(Probe::Upgrade { file, open })
                        if self.directories.was_removed_from(file, call.file)
                            && self.lazy_file(process, file, open).is_some() =>
                    {
                        (call.file, call.op) = (file, Op::GetAttr);
                        call.caller.recipient = Recipient::Upgrade;
                        None
                    }
                    Some(probe) if call.file == FileId::ROOT => self.look_up(probe, call, origin),
                    _ => None,
                }
            }
            // This may be the kernel's check of the top directory, on the way to a reserved name.
            (Op::GetAttr, None)
                if call.file == FileId::ROOT && self.open_files.count(process) > 0 =>
            {
                call.caller.recipient = Recipient::Upgrade;
                None
            }
            // The kernel checks the file's mode between the lookup and the open.
            (Op::GetAttr, None) if self.is_adopting(process, origin.thread, call.file) => {
                call.caller.recipient = Recipient::Adoption;
                None
            }
            (Op::Open { .. }, _) => {
                let expected = self.upgrades.expected.get(&process).cloned().unwrap_or_default();
                let file = call.file;
                let upgrade = (expected.into_iter())
                    .filter(|(_, thread)| thread.is_none_or(|thread| thread == origin.thread))
                    .find_map(|(open, _)| self.begin_upgrade(id, call, (file, open), origin));
                return upgrade.unwrap_or(Intercepted::Passed);
            }
            (
                Op::Lock { lock: lock @ Lock { owner: LockOwner::Range(_), .. }, .. },
                Some(handle),
            ) => {
                if is_close(lock) {
                    self.handle_close(id, call, handle, origin.thread)
                } else {
                    let probe = LockProbe::from_range(lock.start, lock.end);
                    probe.map(|probe| self.register(probe, call, handle, lock))
                }
            }
            // The library leaves a directory to the kernel if its path is relative to a real one.
            (Op::List { after: Cookie::START, .. }, _) => {
                if let Some(channel) = self.newest_channel(process) {
                    channel.stat_ahead.note_unseen_listing(call.file);
                }
                None
            }
            (Op::Release, Some(handle)) => {
                self.open_files.handle_release(handle);
                None
            }
            _ => None,
        };
        answer.map_or(Intercepted::Passed, Intercepted::Answered)
    }

    /// Inspects the engine's answer to a call from the mount. Every such answer must pass through
    /// here before the kernel gets it.
    pub fn observe(&mut self, id: CallId, answer: &Answer) {
        self.end_mount_change(id, answer);
        if let Ok(Reply::Found(dir, Inode { kind: Kind::Directory, .. })) = answer {
            self.directories.note_shown_to_kernel(*dir);
        }
        if let Some((process, open, thread)) = self.upgrades.opening.remove(&id)
            && answer.is_ok()
        {
            self.open_files.upgrade(open, thread);
            self.upgrades.forget(process, open);
            if let Some(channel) = self.newest_channel(process) {
                channel.upgrades += 1;
            }
        }
    }

    /// Whether an open file is a lazy one of this process, which no other can share.
    pub fn has_lazy(&self, process: ProcessId, handle: Handle) -> bool {
        self.open_files.has_lazy(process, handle)
    }

    fn newest_channel(&mut self, process: ProcessId) -> Option<&mut Channel> {
        Some(self.channels.get_mut(self.by_process.get(&process)?.last()?)?)
    }

    /// The channel that a probe names, if it is the caller's.
    fn probed_channel(&mut self, channel: u32, caller: &Caller) -> Option<&mut Channel> {
        Some(self.channels.get_mut(&ChannelId(channel)).filter(|it| it.process == caller.process)?)
    }

    /// Answers the lookup of a reserved name, or turns it into a call for the engine.
    fn look_up(&mut self, probe: Probe, call: &mut Call, origin: Origin) -> Option<Answer> {
        let process = call.caller.process;
        match probe {
            Probe::Authenticate { channel } => {
                let channel = self.channels.get_mut(&ChannelId(channel));
                if let Some(own) = channel.filter(|channel| channel.process == process) {
                    own.authenticator.lock().handle_probe(&call.caller, &mut self.host);
                }
            }
            // Directories are excluded, because the kernel would move a directory to the reserved
            // name in its dentry tree.
            Probe::Upgrade { file, open } => {
                if self.lazy_file(process, file, open).is_some_and(|it| !it.is_directory) {
                    self.upgrades.expect(process, open, Some(origin.thread));
                    (call.file, call.op) = (file, Op::GetAttr);
                    call.caller.recipient = Recipient::Adoption;
                    return None;
                }
            }
            Probe::Directory { .. } => return Some(Ok(pseudo_file(u64::from(process.pid) + 1))),
            Probe::Upgrades => return Some(Ok(pseudo_file(UPGRADES.inode.0))),
            Probe::LockOwner { .. } => {}
        }
        Some(Err(Errno::ENOENT))
    }

    /// Whether a thread has just looked up the reserved name of a lazy file, and has yet to open it.
    fn is_adopting(&mut self, process: ProcessId, thread: u32, file: FileId) -> bool {
        let mut expected = self.upgrades.expected.get(&process).into_iter().flatten();
        let open = expected.find(|it| it.1 == Some(thread)).map(|it| it.0);
        open.is_some_and(|open| self.lazy_file(process, file, open).is_some())
    }

    fn lazy_file(&mut self, process: ProcessId, file: FileId, open: OpenId) -> Option<OpenFile> {
        let entry = self.open_files.get(process, open)?;
        (entry.is_lazy() && entry.open.file == file).then_some(entry.open)
    }

    /// Turns a call that opens a file into one that only fetches its attributes, since the engine has
    /// the file open already.
    fn begin_upgrade(
        &mut self,
        id: CallId,
        call: &mut Call,
        (file, open): (FileId, OpenId),
        origin: Origin,
    ) -> Option<Intercepted> {
        let process = call.caller.process;
        let lazy = self.lazy_file(process, file, open)?;
        let is_first = !self.upgrades.opening.values().any(|&(_, other, _)| other == open);
        let is_possible = !lazy.is_directory || matches!(call.op, Op::Open { .. });
        (is_first && is_possible && lazy.access == origin.access).then_some(())?;
        self.upgrades.forget(process, open);
        self.upgrades.opening.insert(id, (process, open, origin.thread));
        (call.file, call.handle, call.op) = (file, None, Op::GetAttr);
        call.caller.recipient = Recipient::Adoption;
        Some(Intercepted::Upgrade(lazy.handle))
    }

    fn serve_pseudo_file(&mut self, id: CallId, call: &mut Call, origin: Origin) -> Intercepted {
        let inode = call.file.inode.0;
        Intercepted::Answered(match &call.op {
            Op::GetAttr => Ok(pseudo_file(inode)),
            Op::Lookup(name) => match Probe::from_name(name.as_bytes()) {
                Some(probe @ Probe::Upgrade { .. }) if call.file == UPGRADES => {
                    let answer = self.look_up(probe, call, origin);
                    return answer.map_or(Intercepted::Passed, Intercepted::Answered);
                }
                _ => Err(Errno::ENOENT),
            },
            Op::Release => Ok(Reply::Done),
            Op::Create(create) if call.handle.is_some() => {
                match Probe::from_name(create.name.as_bytes()) {
                    Some(Probe::Upgrade { file, open }) => {
                        let upgrade = self.begin_upgrade(id, call, (file, open), origin);
                        return upgrade.unwrap_or(Intercepted::Answered(Err(Errno::EPERM)));
                    }
                    Some(Probe::LockOwner { channel }) => {
                        Ok(pseudo_file(LOCK_OWNER_INODE | u64::from(channel)))
                    }
                    _ => Err(Errno::EPERM),
                }
            }
            Op::Lock { lock: lock @ Lock { owner: LockOwner::Range(_), .. }, .. }
                if is_close(lock) =>
            {
                if let Some(channel) = self.probed_channel(inode as u32, &call.caller) {
                    // A later close may be by a thread that has a table of descriptors to itself.
                    channel.lock_owner.get_or_insert(lock.owner);
                    channel.log.receiver.note_exit_guard();
                }
                self.hold_close(id, call.caller.process, origin, *lock);
                return Intercepted::Held;
            }
            // A debtor has one thread, and so no call under way.
            &Op::Lock { lock: Lock { mode: LockMode::Unlocked, start, end, .. }, .. }
                if (start, end) == PAYMENT =>
            {
                self.outputs.push(Output::Payment(id, call.caller.process));
                return Intercepted::Held;
            }
            _ => Err(Errno::EPERM),
        })
    }

    /// Registers a real descriptor for the access that the kind of the lock proves.
    fn register(&mut self, probe: LockProbe, call: &Call, handle: Handle, lock: &Lock) -> Answer {
        let channel = self.probed_channel(probe.channel, &call.caller).ok_or(Errno::ENOLCK)?;
        channel.lock_owner = Some(lock.owner);
        let access = match lock.mode {
            LockMode::Shared => R_OK,
            LockMode::Exclusive => W_OK,
            LockMode::Unlocked => 0,
        };
        let (process, file) = (call.caller.process, call.file);
        self.forget_closed(process, handle);
        let open = OpenFile { process, file, handle, access, is_directory: false };
        self.open_files
            .add_real(probe.open_id(), open, self.awaited.len())
            .then_some(Reply::Done)
            .ok_or(Errno::ENOLCK)
    }

    /// Forgets the closed registrations of a descriptor, except those that a logged write may still
    /// name. A close and a later probe can come in one turn, with no record taken between them.
    fn forget_closed(&mut self, process: ProcessId, handle: Handle) {
        let is_taken = |(id, end): &(ChannelId, u64)| {
            self.channels.get(id).is_none_or(|channel| channel.log.receiver.has_taken(*end))
        };
        for open in self.open_files.sharing(handle, process) {
            let entry = self.open_files.get(process, open).expect("it was just listed");
            if matches!(&entry.state, State::Closed(ends) if ends.iter().all(is_taken)) {
                self.open_files.remove(open);
            }
        }
    }

    /// Revokes a process's access to a descriptor that it has closed. Waiting for the release would
    /// be too late if another process shares the open file, such as the parent of a child that
    /// drops its privileges.
    fn handle_close(
        &mut self,
        id: CallId,
        call: &Call,
        handle: Handle,
        thread: u32,
    ) -> Option<Answer> {
        let (process, file) = (call.caller.process, call.file);
        for open in self.open_files.sharing(handle, process) {
            let entry = self.open_files.get(process, open).expect("it was just listed");
            let ends = match entry.state {
                State::Upgraded => {
                    self.open_files.end_upgrade(open, id);
                    return Some(Ok(Reply::Done));
                }
                State::Real if entry.logs_on.is_some() => self.stop_logging_by(process),
                State::Real => Vec::new(),
                State::Lazy | State::Closed(_) => continue,
            };
            self.open_files.get(process, open).expect("it was just listed").state =
                State::Closed(ends);
        }
        self.open_files
            .upgrades
            .ends_inherited(process, thread, file, id)
            .then_some(Ok(Reply::Done))
    }
}
