//! Calls on paths: starts their walks, and replies when those end.

use bytes::Bytes;
use emberfs_cache::{Identity, Source};
use emberfs_host::Handles;
use emberfs_shm::{Attributes, Hints, Outcome, PathCall, Request, Slot, Start};
use emberfs_types::{Answer, CallId, Errno, FileId, Kind, LockOwner, Op, SetAttr, VolumeId, W_OK};
use emberfs_walk::{Conclusion, PathOp, Place, Progress, Rights, Shortcut, Walk};

use crate::channel::ChannelId;
use crate::credentials::Credentials;
use crate::open_files::OpenFile;
use crate::{Awaited, Output, Server};

/// The flags that tell `opendir` from the open of a directory that is only to be synced.
const OPENDIR: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;

/// Whether an open can only be meant for appends that may be logged. A file that is also read may stay
/// open for hours, and a token would keep other processes from caching it.
const fn is_for_appending(flags: i32) -> bool {
    flags & (libc::O_ACCMODE | libc::O_APPEND | libc::O_DSYNC) == libc::O_WRONLY | libc::O_APPEND
}

/// What the engine knows while records are gathered.
#[derive(Clone, Copy)]
pub struct Tree<'a> {
    /// The path of a volume's top directory, below the mount.
    pub path_of: &'a dyn Fn(VolumeId) -> Option<String>,
    /// Whether an owner on this node may hold a lock on a file.
    pub may_hold_lock: &'a dyn Fn(FileId, LockOwner) -> bool,
    /// Whether a file has a handle that fails for a process.
    pub has_fenced_handle: &'a dyn Fn(emberfs_types::ProcessId, FileId) -> bool,
}

/// The engine, as the server needs it for answering.
pub trait Engine: Shortcut {
    /// Where the entries for processes' caches come from.
    fn source(&mut self) -> &mut dyn Source;

    /// Notes that the process will make a walk's call through the kernel, where its deadline must run on (R11).
    fn note_declined(&mut self, caller: &emberfs_types::Caller);
}

/// A call on a path that is under way.
pub struct Job {
    pub walk: Walk,
    /// Under which the process may cache names. The node's own walks have none, and may reach files
    /// that the process may not.
    pub identity: Option<Identity>,
    /// Whether the call opens a directory in order to list it.
    pub will_list: bool,
    /// The flags, if the call is an open.
    pub open_flags: i32,
    /// See [`emberfs_shm::Terms::commits_itself`].
    pub commits_itself: bool,
    /// Whether the process has asked for a change.
    pub is_change: bool,
    /// The volume of the step for whose answer it waits.
    pub waits_in: Option<VolumeId>,
}

impl Server {
    /// The job that makes a call, if the process's credentials can be established.
    pub(crate) fn path_job(
        &mut self,
        id: ChannelId,
        (start, call, hints): (Start, PathCall, Hints),
        mut paths: Bytes,
        handles: &mut Handles,
        tree: Tree,
    ) -> Result<Job, Outcome> {
        let channel = self.channels.get_mut(&id).expect("a channel outlives its records");
        let mut authenticator = channel.authenticator.lock();
        let mut credentials = authenticator.check(id, (call, hints), self.now, &mut self.host)?;
        if let Some(subscription) = channel.authenticator.subscribe(&mut authenticator) {
            self.node.renewers.add(subscription);
        }
        // Dovecot calls `access` in each delivery, while only its effective user is the mailbox's.
        if matches!(call, PathCall::Access { effective: false, .. }) && credentials.is_really_root {
            (credentials.caller.uid, credentials.is_real) = (0, true);
        }

        let first = paths.split_to(paths.iter().position(|&byte| byte == 0).unwrap_or(paths.len()));
        let second = paths.slice(paths.len().min(1)..);
        let opens = matches!(call, PathCall::Open { .. });
        if first.len().max(second.len()) >= libc::PATH_MAX as usize || second.contains(&0) {
            return Err(Outcome::Declined);
        }
        if opens && !self.open_files.has_room(channel.process, self.awaited.len()) {
            self.node.fallbacks.note(crate::Fallback::OpenFiles);
            return Err(Outcome::Declined);
        }
        let mut place = |start, path| {
            let file = match start {
                Start::Open(open, file) => (self.open_files.get(channel.process, open))
                    .filter(|entry| entry.is_lazy() && entry.open.file == file)
                    .map(|_| file),
                _ => authenticator.locate(start, &self.host),
            };
            Ok::<_, Outcome>(Place(file.ok_or(Outcome::Declined)?, path))
        };
        let first = place(start, first)?;
        let op = match call {
            PathCall::Stat { follow } => PathOp::Stat { place: first, follow },
            PathCall::Access { mask, follow, effective } => {
                PathOp::Access { place: first, mask, follow, effective }
            }
            PathCall::ReadLink => PathOp::ReadLink(first),
            PathCall::Open { flags, mode } => {
                PathOp::Open { place: first, flags, mode, handle: handles.allocate() }
            }
            PathCall::Enter => return Err(Outcome::Declined),
            // No step of a walk names a handle. The mount finds it out.
            PathCall::SetAttributes { .. }
                if first.1.is_empty() && (tree.has_fenced_handle)(channel.process, first.0) =>
            {
                return Err(Outcome::Declined);
            }
            PathCall::SetAttributes { attributes, follow } => {
                let Attributes { mode, uid, gid, atime, mtime } = attributes;
                let change = SetAttr { mode, uid, gid, atime, mtime, ..SetAttr::default() };
                PathOp::SetAttributes { place: first, change, follow }
            }
            PathCall::MakeDirectory { mode } => PathOp::MakeDirectory { place: first, mode },
            PathCall::Symlink => PathOp::Symlink { place: first, target: second },
            PathCall::Remove { directory } => PathOp::Remove { place: first, directory },
            PathCall::Link { to, follow } => {
                PathOp::Link { from: first, to: place(to, second)?, follow }
            }
            PathCall::Rename { to, replace } => {
                PathOp::Rename { from: first, to: place(to, second)?, replace }
            }
        };
        let identity = credentials.identity();
        let Credentials { mut caller, is_real, umask, point, .. } = credentials;
        let dentries = std::mem::take(&mut channel.dentries);
        caller.task = emberfs_types::Task::Walk(self.now.0 as u32);
        let terms = channel.log.receiver.terms();
        caller.defers = terms.defers;
        let rights = Rights { caller, is_real, umask, point, owed: terms.owed };
        let will_list = matches!(call, PathCall::Open { flags, .. } if flags & OPENDIR == OPENDIR);
        Ok(Job {
            walk: Walk::new(op, rights, dentries, self.directories.clone()),
            identity,
            will_list,
            open_flags: if let PathCall::Open { flags, .. } = call { flags } else { 0 },
            commits_itself: terms.commits_itself,
            is_change: Request::Path { start, call, hints }.mutates(),
            waits_in: None,
        })
    }

    /// Has a job begin once the engine has been given all else that has been gathered. Its answers and
    /// cache entries then take in every write that has returned (R9).
    pub(crate) fn queue_job(&mut self, id: ChannelId, slot: Slot, job: Job) {
        let call = self.expect(Awaited::Path(id, slot, job.into()));
        self.outputs.push(Output::Walk(call));
    }

    /// Carries out an [`Output::Walk`].
    pub fn begin_walk(&mut self, call: CallId, engine: &mut dyn Engine) {
        let Some(Awaited::Path(id, slot, job)) = self.awaited.remove(&call) else {
            unreachable!("a walk begins once");
        };
        self.advance(id, slot, job, None, engine);
    }

    /// Starts a job, or gives it the answer to its last call.
    pub(crate) fn advance(
        &mut self,
        id: ChannelId,
        slot: Slot,
        mut job: Box<Job>,
        answer: Option<Answer>,
        engine: &mut dyn Engine,
    ) {
        let (process, exited) = (self.channel(id).process, self.channel(id).exited);
        // No step may pass a loss that the engine has yet to hear of (R6).
        let must_queue = exited || self.outputs.has_loss();
        let failed_in = job.waits_in.take().filter(|_| matches!(answer, Some(Err(Errno::EIO))));
        let progress = job.walk.advance(answer, engine, must_queue);
        job.walk.deferred_in().inspect(|&volume| self.note_debt(id, volume));
        let conclusion = match progress {
            // The engine has already handled the process's exit, and would never free the state of
            // a further call.
            _ if exited => Conclusion::Declined,
            Progress::Ask(call) if self.channel(id).declines(slot, &call.op) => {
                Conclusion::Declined
            }
            // The process pays its debt, and asks again.
            Progress::Ask(call)
                if call.op.mutates()
                    && job.walk.owed().is_some_and(|it| it != call.file.volume) =>
            {
                Conclusion::Declined
            }
            Progress::Ask(call) if call.op.mutates() && self.channel(id).is_abandoned(slot) => {
                Conclusion::Failed(Errno::EIO)
            }
            // A search through a huge directory must not keep the shard from other calls.
            Progress::Ask(call) if matches!(call.op, Op::List { .. }) => {
                return self.next_turn.push((Awaited::Path(id, slot, job), call));
            }
            Progress::Ask(mut call) => {
                call.caller.defers |=
                    job.commits_itself && matches!(call.op, Op::Link { .. } | Op::Rename { .. });
                if call.op.mutates() {
                    self.channel(id).begin_change(slot, call.file.volume);
                }
                job.waits_in = Some(call.file.volume);
                self.submit(Awaited::Path(id, slot, job), call);
                return;
            }
            Progress::Done(conclusion) => conclusion,
        };
        // The library does not know in which volume a path has failed.
        if let Some(volume) =
            failed_in.filter(|_| job.is_change && conclusion == Conclusion::Failed(Errno::EIO))
        {
            self.channel(id).log.receiver.unconfirmed().note_reported(volume);
        }
        let opened = job.walk.opened();
        self.channel(id).dentries = job.walk.take_dentries();
        // The same system call goes on through the kernel (R11).
        let caller = job.walk.caller();
        if conclusion == Conclusion::Declined
            || caller.recipient == emberfs_types::Recipient::Upgrade
        {
            engine.note_declined(caller);
        }
        let outcome = match conclusion {
            Conclusion::Declined => Outcome::Declined,
            Conclusion::Failed(errno) => Outcome::Failed(errno),
            Conclusion::Done => {
                if let Some((dir, Op::Link { .. } | Op::Rename { .. })) = job.walk.steps().last()
                    && job.walk.caller().defers
                {
                    self.note_debt(id, dir.volume);
                }
                Outcome::Done
            }
            Conclusion::Found(file, inode) => Outcome::Found(file, inode),
            Conclusion::Data(data) => return self.reply_with_data(id, slot, data),
            Conclusion::Opened { inode, access, created } => {
                let (file, handle) = opened.expect("the walk has opened a file");
                // The library defers a close without asking.
                if access & W_OK != 0 && !engine.may_defer(process) {
                    self.channel(id).log.receiver.bar_debts();
                }
                let is_directory = inode.kind == Kind::Directory;
                let open = OpenFile { process, file, handle, access, is_directory };
                let open = self.open_files.add_lazy(open);
                // The channel that opened the file knows its id from the start.
                if let Some(entry) = self.open_file(id, (file, open), 0) {
                    entry.appends = job.open_flags & libc::O_APPEND != 0;
                }
                let token = if created && access & W_OK != 0 {
                    Some(self.token_after_create(id, (file, open), engine.source()))
                } else if is_for_appending(job.open_flags) {
                    self.token_after_open(id, (file, open), engine.source())
                } else {
                    None
                };
                Outcome::Opened { file, inode, open, created, token }
            }
        };
        if let Some((file, handle)) = opened.filter(|_| !matches!(outcome, Outcome::Opened { .. }))
        {
            self.release(process, file, handle);
        }
        // A process that only appends to a file does not look at it, or at its path.
        if outcome != Outcome::Declined && !is_for_appending(job.open_flags) {
            self.attach_for_path((id, slot), &job, engine.source());
        }
        self.reply(id, slot, &outcome, &[]);
    }
}
