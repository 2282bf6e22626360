//! Calls on paths.

use bytes::Bytes;
use emberfs_cache::Source;
use emberfs_host::Handles;
use emberfs_shm::{Attributes, Hints, Outcome, PathCall, Slot, Start};
use emberfs_types::{
    Answer, Create, Errno, FileId, Handle, Inode, Kind, Name, Op, R_OK, RenameMode, SetAttr,
    SetTime, W_OK, X_OK,
};

use crate::channel::ChannelId;
use crate::files::truncation;
use crate::open_files::OpenFile;
use crate::walk::{Conclusion, Job, Progress, Reached, Stop, Walker, decline_unless, found};
use crate::{Awaited, Server, Tree};

const SET_ID: u16 = 0o6000;
const DONE: Conclusion = Conclusion::Outcome(Outcome::Done);

/// A path and where it starts.
struct Place(Reached, Bytes);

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
        let mut authenticator = channel.authenticator.as_ref().ok_or(Outcome::Declined)?.lock();
        let mut credentials = authenticator.check(id, hints, self.now, &mut self.host)?;
        // Dovecot calls `access` in each delivery, while only its effective user is the mailbox's.
        if matches!(call, PathCall::Access { effective: false, .. }) && credentials.is_really_root {
            (credentials.caller.uid, credentials.is_real) = (0, true);
        }

        let first = paths.split_to(paths.iter().position(|&byte| byte == 0).unwrap_or(paths.len()));
        let second = paths.slice(paths.len().min(1)..);
        let opens = matches!(call, PathCall::Open { .. });
        if first.len().max(second.len()) >= libc::PATH_MAX as usize
            || second.contains(&0)
            || (opens && !self.open_files.has_room(channel.process, self.awaited.len()))
        {
            return Err(Outcome::Declined);
        }
        let mut place = |start, path| {
            let file = match start {
                Start::Open(open, file) => (self.open_files.get(channel.process, open))
                    .filter(|entry| entry.is_lazy() && entry.open.file == file)
                    .map(|_| file),
                _ => authenticator.locate(start, &self.host),
            };
            Ok(Place(Reached::start(file.ok_or(Outcome::Declined)?), path))
        };
        let to = match call {
            PathCall::Link { to, .. } | PathCall::Rename { to, .. } => to,
            _ => Start::Mount,
        };
        let (first, second) = (place(start, first)?, place(to, second)?);
        let handle = if opens { handles.allocate() } else { Handle::default() };
        let dentries = std::mem::take(&mut channel.dentries).renewed(&credentials.caller, tree);
        credentials.caller.task = emberfs_types::Task::Walk(self.now.0 as u32);
        Ok(Job::new(credentials, dentries, self.directories.clone(), move |walker| async move {
            walker.run(call, first, second, handle).await
        }))
    }

    /// Starts a job, or gives it the answer to its last call.
    pub(crate) fn advance(
        &mut self,
        id: ChannelId,
        slot: Slot,
        mut job: Job,
        answer: Option<(Answer, &mut dyn Source)>,
    ) {
        let (answer, mut source) = answer.unzip();
        let (process, exited) = (self.channel(id).process, self.channel(id).exited);
        let conclusion = match job.advance(answer) {
            // The engine has already handled the process's exit, and would never free the state of
            // a further call.
            _ if exited => Conclusion::Outcome(Outcome::Declined),
            Progress::Ask(call) if self.channel(id).declines(slot, &call.op) => {
                Conclusion::Outcome(Outcome::Declined)
            }
            Progress::Ask(call) if call.op.mutates() && self.channel(id).is_abandoned(slot) => {
                Conclusion::Outcome(Outcome::Failed(Errno::EIO))
            }
            // A search through a huge directory must not keep the shard from other calls.
            Progress::Ask(call) if matches!(call.op, Op::List { .. }) => {
                return self.next_turn.push((Awaited::Path(id, slot, job), call));
            }
            Progress::Ask(call) => {
                if call.op.mutates() {
                    self.channel(id).begin_change(slot, call.file.volume);
                }
                self.submit(Awaited::Path(id, slot, job), call);
                return;
            }
            Progress::Done(conclusion) => conclusion,
        };
        let opened = job.opened();
        self.channel(id).dentries = job.take_dentries();
        let attach = |server: &mut Self, source: Option<&mut dyn Source>| {
            if let Some(source) = source {
                server.attach_for_path((id, slot), job.credentials(), &job.steps, source);
            }
        };
        match conclusion {
            Conclusion::Outcome(outcome) => {
                if let Some((file, handle)) = opened {
                    self.release(process, file, handle);
                }
                if outcome != Outcome::Declined {
                    attach(self, source);
                }
                self.reply(id, slot, &outcome, &[]);
            }
            Conclusion::Data(data) => self.reply_with_data(id, slot, data),
            Conclusion::Opened { inode, access, created } => {
                let (file, handle) = opened.expect("the job has opened a file");
                let is_directory = inode.kind == Kind::Directory;
                let open = OpenFile { process, file, handle, access, is_directory };
                let open = self.open_files.add_lazy(open);
                // The channel that opened the file knows its id from the start.
                self.open_file(id, (file, open), 0);
                let token = (source.as_deref_mut().filter(|_| created && access & W_OK != 0))
                    .map(|source| self.token_after_create(id, (file, open), source));
                attach(self, source);
                self.reply(id, slot, &Outcome::Opened { file, inode, open, created, token }, &[]);
            }
        }
    }
}

impl Walker {
    /// Makes a call. If it opens a file, that gets `handle`.
    async fn run(
        &self,
        call: PathCall,
        place: Place,
        other: Place,
        handle: Handle,
    ) -> Result<Conclusion, Stop> {
        match call {
            PathCall::Stat { follow } => {
                let (file, inode) = self.reach(place, follow).await?;
                Ok(Conclusion::Outcome(Outcome::Found(file, inode)))
            }
            PathCall::Access { mask, follow, effective } => {
                decline_unless(effective || self.credentials.is_real)?;
                let (_, inode) = self.reach(place, follow).await?;
                // The right to execute a file also depends on the mount.
                decline_unless(mask & X_OK == 0 || inode.kind == Kind::Directory)?;
                decline_unless(self.permits(&inode, mask)).map(|()| DONE)
            }
            PathCall::ReadLink => {
                let (file, inode) = self.reach(place, false).await?;
                if inode.kind != Kind::Symlink {
                    return Err(Stop::Fail(Errno::EINVAL));
                }
                self.target(file).await.map(Conclusion::Data)
            }
            PathCall::Open { flags, mode } => self.open(place, flags, mode, handle).await,
            PathCall::Enter => Err(Stop::Decline),
            PathCall::SetAttributes { attributes, follow } => {
                let (file, inode) = self.reach(place, follow).await?;
                let Attributes { mode, uid, gid, atime, mtime } = attributes;
                // Only the kernel knows who may keep set-id bits.
                decline_unless((inode.mode | mode.unwrap_or(0)) & SET_ID == 0)?;
                let change = SetAttr { mode, uid, gid, atime, mtime, ..SetAttr::default() };
                let is_valid = |time| match time {
                    Some(SetTime::At(time)) => time.nanos < 1_000_000_000,
                    _ => true,
                };
                decline_unless(change != SetAttr::default() && is_valid(atime) && is_valid(mtime))?;
                self.ask(file, Op::SetAttr(change)).await.map(|_| DONE)
            }
            PathCall::MakeDirectory { mode } => {
                let (dir, name) = self.vacancy(place).await?;
                let mode = mode & 0o1777 & !self.credentials.umask;
                self.create(dir, name, Kind::Directory, mode, Bytes::new()).await.map(|_| DONE)
            }
            PathCall::Symlink => {
                decline_unless(!other.1.is_empty())?;
                let (dir, name) = self.vacancy(place).await?;
                self.create(dir, name, Kind::Symlink, 0o777, other.1).await.map(|_| DONE)
            }
            PathCall::Remove { directory } => {
                let (dir, name) = self.parent(place.0, place.1).await?;
                if directory {
                    let (victim, _) = self.lookup(dir, &name).await?;
                    decline_unless(!self.directories.kernel_may_know(victim))?;
                }
                self.ask(dir.file, Op::Remove { name, directory }).await.map(|_| DONE)
            }
            PathCall::Link { follow, .. } => {
                let (target, _) = self.reach(place, follow).await?;
                let (dir, name) = self.vacancy(other).await?;
                decline_unless(target.volume == dir.volume)?;
                self.ask(dir, Op::Link { name, target: target.inode }).await.map(|_| DONE)
            }
            PathCall::Rename { replace, .. } => self.rename(place, other, replace).await,
        }
    }

    async fn reach(
        &self,
        Place(start, path): Place,
        follow: bool,
    ) -> Result<(FileId, Inode), Stop> {
        let reached = self.resolve(start, path, follow).await?;
        Ok((reached.file, self.inode(reached).await?))
    }

    /// The directory and name for something new. A junction takes up a name too.
    async fn vacancy(&self, Place(start, path): Place) -> Result<(FileId, Name), Stop> {
        let (dir, name) = self.parent(start, path).await?;
        match self.lookup(dir, &name).await {
            Ok(_) => Err(Stop::Fail(Errno::EEXIST)),
            Err(Stop::Fail(Errno::ENOENT)) => Ok((dir.file, name)),
            Err(stop) => Err(stop),
        }
    }

    async fn create(
        &self,
        dir: FileId,
        name: Name,
        kind: Kind,
        mode: u16,
        target: Bytes,
    ) -> Result<(FileId, Inode), Stop> {
        self.find(dir, Op::Create(Create { name, kind, mode, device: 0, target })).await
    }

    async fn open(
        &self,
        place: Place,
        flags: i32,
        mode: u16,
        handle: Handle,
    ) -> Result<Conclusion, Stop> {
        let has = |flag| flags & flag != 0;
        let access = match flags & libc::O_ACCMODE {
            libc::O_RDONLY if !has(libc::O_TRUNC) => R_OK,
            libc::O_WRONLY => W_OK,
            libc::O_RDWR => R_OK | W_OK,
            _ => return Err(Stop::Decline),
        };
        let (file, inode) = if has(libc::O_CREAT) {
            let (dir, name) = self.parent(place.0, place.1).await?;
            let Some(found) = self.existing(dir, &name, has(libc::O_EXCL)).await? else {
                let mode = mode & 0o7777 & !self.credentials.umask;
                decline_unless(mode & SET_ID == 0)?;
                let create =
                    Create { name, kind: Kind::File, mode, device: 0, target: Bytes::new() };
                return match self.open_with(dir.file, handle, Op::Create(create)).await {
                    Err(Stop::Fail(Errno::EEXIST)) if !has(libc::O_EXCL) => Err(Stop::Decline),
                    opened => Ok(Conclusion::Opened { inode: opened?.1, access, created: true }),
                };
            };
            found
        } else {
            self.reach(place, !has(libc::O_NOFOLLOW)).await?
        };
        match inode.kind {
            Kind::Directory => decline_unless(access == R_OK && !has(libc::O_CREAT))?,
            Kind::File if has(libc::O_DIRECTORY) => return Err(Stop::Fail(Errno::ENOTDIR)),
            // The kernel keeps a running program from being written, and judges set-id bits.
            Kind::File => decline_unless(access == R_OK || inode.mode & (SET_ID | 0o111) == 0)?,
            _ => return Err(Stop::Decline),
        }
        let (_, mut inode) = self.open_with(file, handle, Op::Open { access }).await?;
        if has(libc::O_TRUNC) {
            let truncate = Op::SetAttr(truncation(0));
            inode = found(self.call(file, Some(handle), truncate).await?).1;
        }
        Ok(Conclusion::Opened { inode, access, created: false })
    }

    /// The file that an `O_CREAT` is to open instead of creating one.
    async fn existing(
        &self,
        dir: Reached,
        name: &Name,
        exclusive: bool,
    ) -> Result<Option<(FileId, Inode)>, Stop> {
        match self.lookup(dir, name).await {
            Ok(_) if exclusive => Err(Stop::Fail(Errno::EEXIST)),
            Ok(found) => {
                decline_unless(!self.is_suspect(dir, &found.1).await?).map(|()| Some(found))
            }
            Err(Stop::Fail(Errno::ENOENT)) => Ok(None),
            Err(stop) => Err(stop),
        }
    }

    async fn rename(&self, from: Place, to: Place, replace: bool) -> Result<Conclusion, Stop> {
        let (dir, name) = self.parent(from.0, from.1).await?;
        let (to_dir, to_name) = self.parent(to.0, to.1).await?;
        decline_unless(dir.file.volume == to_dir.file.volume)?;
        let (moved, inode) = self.lookup(dir, &name).await?;
        decline_unless(inode.kind != Kind::Directory || !self.directories.kernel_may_know(moved))?;
        let mode = if replace { RenameMode::Replace } else { RenameMode::NoReplace };
        let rename = Op::Rename { name, to_dir: to_dir.file.inode, to_name, mode };
        self.ask(dir.file, rename).await.map(|_| DONE)
    }
}
