//! Calls on paths. The node walks the whole path, so each takes one round trip.

use std::io::IoSlice;
use std::ops::ControlFlow;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use emberfs_shm::{Attributes, Outcome, PathCall, Request, Start};
use emberfs_types::{FileId, Kind, ShardId};
use rustix::fs::OFlags;

use crate::cache::CachedPath;
use crate::connection::{ChannelKey, Connection, Reply, Retry, conclude, done};
use crate::open_file::kernel_stat_unless_foreign;
use crate::process::Process;
use crate::shard_hints::HintKey;
use crate::sys::{BlockedSignals, NoCancellation};
use crate::table::{Lazy, Opened, Vacancy};
use crate::threads::is_like_main_thread;
use crate::{
    Served, Stat, debts, descriptors, kept_paths, settings, streams, surroundings, upgrade,
};

/// The flags of `open` that an open file keeps.
const KEPT_FLAGS: i32 = libc::O_ACCMODE
    | libc::O_APPEND
    | libc::O_DIRECTORY
    | libc::O_NOFOLLOW
    | libc::O_NONBLOCK
    | libc::O_SYNC
    | LARGE_FILE;
/// An `open` with any other flag is the kernel's.
const USUAL_FLAGS: i32 =
    KEPT_FLAGS | libc::O_CLOEXEC | libc::O_CREAT | libc::O_EXCL | libc::O_NOCTTY | libc::O_TRUNC;
const LARGE_FILE: i32 = OFlags::LARGEFILE.bits().cast_signed();
/// A directory with a longer path is opened by the kernel. This is well below `PATH_MAX`, which the
/// mount point and the path together must not reach when the directory is upgraded.
const LAZY_PATH_MAX: usize = 2048;

/// Whether files with this `st_dev` are on a mount of emberfs.
pub fn is_mount(device: u64) -> bool {
    Process::get().is_some_and(|process| process.mounts.by_device(device).is_some())
}

/// A path, and the directory at which it starts if it is relative. That may be [`rustix::fs::CWD`].
#[derive(Clone, Copy, Debug)]
pub struct At<'a>(pub BorrowedFd<'a>, pub &'a [u8]);

/// A path within a mount. No signal's handler runs while it lasts, so two must be dropped in reverse order.
struct MountPath<'a> {
    process: &'static Process,
    /// The channel of the directory at which the path starts.
    key: ChannelKey,
    start: Start,
    path: &'a [u8],
    /// The id of the mount that a real start is on.
    start_mount: Option<u64>,
    /// Keeps a lazy start open.
    lazy: Option<Lazy>,
    _signals: BlockedSignals,
}

impl<'a> MountPath<'a> {
    /// An empty path is allowed only if `may_be_empty`, and then only at a lazy descriptor.
    fn of(at: At<'a>, may_be_empty: bool) -> Option<Self> {
        Self::find(at, may_be_empty).filter(|place| is_like_main_thread(place.process))
    }

    fn find(At(dir, path): At<'a>, may_be_empty: bool) -> Option<Self> {
        let fits = path.len() < libc::PATH_MAX as usize && (may_be_empty || !path.is_empty());
        // A handler that forked would return to this search in a child, whose state has been wiped.
        let signals = BlockedSignals::new();
        let process = Process::get().filter(|_| fits && !settings::leaves_paths_to_kernel())?;
        if path.starts_with(b"/") {
            let (mount, path) = process.mounts.by_path(path)?;
            let key = ChannelKey::of(mount, FileId::ROOT.volume);
            return Some(Self {
                process,
                key,
                start: Start::Mount,
                path,
                start_mount: None,
                lazy: None,
                _signals: signals,
            });
        }
        let may_be_real = || !path.is_empty() && process.mounts.any();
        (descriptors::may_be_lazy(dir.as_raw_fd()) || may_be_real()).then_some(())?;
        if let Some(lazy) = descriptors::lazy(dir.as_raw_fd()) {
            let (key, start) = (lazy.key(), Start::Open(lazy.open(), lazy.file()));
            let is_usable = lazy.is_directory() || path.is_empty();
            return is_usable.then_some(Self {
                process,
                key,
                start,
                path,
                start_mount: None,
                lazy: Some(lazy),
                _signals: signals,
            });
        }
        let (_, mount, cached) = may_be_real().then(|| kernel_stat_unless_foreign(dir))??;
        let file = FileId::from_number(cached.stx_ino);
        let start = u32::try_from(dir.as_raw_fd())
            .map_or(Start::WorkingDirectory(file), |fd| Start::Descriptor(fd, file));
        let (key, start_mount) = (ChannelKey::of(mount, file.volume), Some(cached.stx_mnt_id));
        Some(Self { process, key, start, path, start_mount, lazy: None, _signals: signals })
    }

    fn serve<T>(
        &self,
        call: PathCall,
        second: &[u8],
        finish: impl FnMut(&Connection, Reply) -> Served<T>,
    ) -> Served<T> {
        self.serve_unless_cached(|_| None, (call, second), finish)
    }

    fn serve_unless_cached<T>(
        &self,
        cached: impl Fn(&Connection) -> Served<T>,
        (call, second): (PathCall, &[u8]),
        mut finish: impl FnMut(&Connection, Reply) -> Served<T>,
    ) -> Served<T> {
        let hint = HintKey(self.key.mount, self.start_file(), self.path);
        // A lazy descriptor is known only to the shard that opened it.
        let mut may_move = self.lazy.is_none();
        let mut shard = if may_move { hint.guess() } else { self.key.shard };
        loop {
            let key = ChannelKey { shard, ..self.key };
            let _turn = call.is_poll().then(|| self.process.give_way(key));
            let step = self.process.with_connection(key, |connection| {
                let mut served = cached(connection);
                if served.is_none()
                    && let Some(reply) = self.ask(connection, call, second)
                {
                    if let (Outcome::Elsewhere(number), true) = (reply.outcome, may_move) {
                        return ShardId::new(number.into()).map(ControlFlow::Continue);
                    }
                    served = finish(connection, reply);
                    let accepted = self.start_mount.filter(|_| served.is_some());
                    accepted.inspect(|&id| connection.cache.accept_mount(id));
                }
                Some(ControlFlow::Break(connection.count(served)))
            })?;
            match step {
                ControlFlow::Break(served) => return served,
                // A path that leads on to a third shard, by a symbolic link, is left to the kernel.
                ControlFlow::Continue(owner) => (shard, may_move) = (owner, false),
            }
            hint.learn(shard);
        }
    }

    const fn start_file(&self) -> FileId {
        match self.start {
            Start::Mount => FileId::ROOT,
            Start::WorkingDirectory(file) | Start::Descriptor(_, file) | Start::Open(_, file) => {
                file
            }
        }
    }

    /// The length of the path from the top of the mount, if a directory here may be lazy. Its upgrade
    /// will follow that whole path. Above a real start, the way may be too long or closed.
    fn lazy_path_len(&self) -> Option<usize> {
        let above = match (self.start, &self.lazy) {
            (Start::Mount, _) => 0,
            (_, lazy) => lazy.as_ref()?.path_len.load(Relaxed) + 1,
        };
        Some(above + self.path.len()).filter(|&len| len <= LAZY_PATH_MAX)
    }

    const fn cached_path(&self, follow: bool) -> CachedPath<'a> {
        CachedPath { start: self.start_file(), mount: self.start_mount, path: self.path, follow }
    }

    /// Makes a call, after a probe if the node does not know the process's present credentials.
    fn ask<'c>(
        &self,
        connection: &'c Connection,
        call: PathCall,
        second: &[u8],
    ) -> Option<Reply<'c>> {
        let mut hints = settings::hints();
        // Only a program that is opening a file is sure to be allowed to open another.
        let creates = matches!(call, PathCall::Open { flags, .. } if flags & libc::O_CREAT != 0);
        if hints.umask.is_none() && creates && !settings::may_change_unseen() {
            hints.umask = crate::umask::recent(hints.version);
        }
        let request = Request::Path { start: self.start, call, hints };
        // A write must be able to return without the node, so its guard is made with the open.
        if request.mutates()
            || matches!(call, PathCall::Open { flags, .. } if flags & libc::O_ACCMODE != libc::O_RDONLY)
        {
            connection.guard_exit(self.process)?;
        }
        let retry = if self.lazy.is_some() { Retry::Briefly } else { Retry::Never };
        let ask = || {
            let (paths, had_debt) =
                ([self.path, b"\0", second].map(IoSlice::new), debts::has_debt());
            let reply = connection.ask(&request, &paths, retry)?;
            if reply.outcome != Outcome::Declined || !had_debt || !request.mutates() {
                return Some(reply);
            }
            // The path may have led to another volume than the debt's.
            debts::pay();
            connection.ask(&request, &paths, retry)
        };
        if let reply @ Some(_) = Some(ask()?).filter(|reply| reply.outcome != Outcome::Unproven) {
            return reply;
        }
        self.authenticate(connection)?;
        ask()
    }

    #[cold]
    fn authenticate(&self, connection: &Connection) -> Option<()> {
        let _guards = (BlockedSignals::for_upgrade(), NoCancellation::new());
        let (mounts, mount) = (&self.process.mounts, self.key.mount);
        let known = mounts.point(mount)?;
        surroundings::before_probe(self.process);
        // The path was judged by the old table, so go on only if the mount is where it was.
        let point = mounts.scan().then(|| mounts.point(mount))??;
        (point.as_bytes() == known.as_bytes()).then_some(())?;
        connection.probe_credentials(self.process);
        Some(())
    }

    fn change(&self, call: PathCall, second: &[u8]) -> Served<()> {
        let served = self.serve(call, second, |_, reply| done(reply.outcome));
        self.lazy.as_ref().inspect(|start| start.changes.add());
        served
    }

    /// Has the node open a file, which `keep` must find a place for.
    fn open(&self, call: PathCall, mut keep: impl FnMut(Opened) -> Option<Lazy>) -> Served<Lazy> {
        let creates = matches!(call, PathCall::Open { flags, .. } if flags & libc::O_CREAT != 0);
        let absent = |it: &Connection| {
            (!creates).then(|| it.cached_absence(self.cached_path(true)))?.map(Err)
        };
        self.serve_unless_cached(absent, (call, b""), |connection, reply| {
            let Outcome::Opened { file, inode, open, created, token } = reply.outcome else {
                return conclude(reply.outcome, |_| None);
            };
            let is_directory = inode.kind == Kind::Directory;
            let (mount, path_len) =
                (self.key.mount, if is_directory { self.lazy_path_len() } else { Some(0) });
            let fail_stop = connection.fail_stop;
            let opened =
                |path_len| Opened { mount, file, open, is_directory, path_len, created, fail_stop };
            let Some(lazy) = path_len.map(opened).and_then(&mut keep) else {
                connection.tell(&Request::Close { open });
                return None;
            };
            if let Some(token) = token {
                lazy.grant.set(
                    (connection.serial, file, open),
                    reply.waiter.published.generation,
                    token,
                );
            }
            Some(Ok(lazy))
        })
    }
}

impl<'a> At<'a> {
    fn place(self) -> Option<MountPath<'a>> {
        MountPath::of(self, false)
    }
}

/// `stat`, or unless `follow`, `lstat`.
pub fn stat(at: At, follow: bool) -> Served<Stat> {
    let place = at.place()?;
    let cached = |connection: &Connection| connection.cached_stat(place.cached_path(follow));
    let found =
        place.serve_unless_cached(cached, (PathCall::Stat { follow }, b""), |_, reply| {
            conclude(reply.outcome, |outcome| {
                let Outcome::Found(file, inode) = outcome else { return None };
                Some((file, inode))
            })
        })?;
    Some(found.map(|(file, inode)| Stat { device: place.key.mount.device, file, inode }))
}

/// `faccessat`.
pub fn access(at: At, mask: i32, follow: bool, effective: bool) -> Served<()> {
    let mask = u8::try_from(mask).ok().filter(|&mask| mask <= 0o7)?;
    let (place, call) = (at.place()?, PathCall::Access { mask, follow, effective });
    let cached = |it: &Connection| it.cached_access(place.cached_path(follow), mask, effective);
    place.serve_unless_cached(cached, (call, b""), |_, reply| done(reply.outcome))
}

/// `readlinkat`.
pub fn readlink(at: At, buffer: &mut [u8]) -> Served<usize> {
    at.place().filter(|_| !buffer.is_empty())?.serve(PathCall::ReadLink, b"", |_, reply| {
        conclude(reply.outcome, |outcome| {
            let Outcome::Data(len) = outcome else { return None };
            let len = buffer.len().min(len as usize);
            reply.waiter.read(0, &mut buffer[..len]);
            Some(len)
        })
    })
}

/// `openat`. Gives a placeholder, which must be closed after a call to [`descriptors::closing`].
pub fn open(at: At, flags: i32, mode: u32) -> Served<OwnedFd> {
    let has = |flag| flags & flag != 0;
    let is_usual = flags & !USUAL_FLAGS == 0
        && if has(libc::O_CREAT) { !has(libc::O_DIRECTORY) } else { !has(libc::O_EXCL) };
    let place = at.place().filter(|place| is_usual && !place.process.may_exec.load(SeqCst))?;
    (!has(libc::O_DIRECTORY) || place.lazy_path_len().is_some()).then_some(())?;
    let (process, _cancellation) = (place.process, NoCancellation::new());
    let new_placeholder = || {
        let fd = descriptors::new_placeholder(has(libc::O_CLOEXEC))?;
        Some((process.table.placeholder_entry(fd.as_raw_fd())?, fd))
    };
    // Reserve the descriptor first if the open changes anything, so that it cannot fail with
    // `EMFILE` afterwards.
    let mut placeholder =
        if has(libc::O_CREAT | libc::O_TRUNC) { Some(new_placeholder()?) } else { None };
    // So is the place in the table, since the kernel would repeat the open if there were none.
    let new_vacancy = |fd: &OwnedFd| Vacancy::take(process, fd.as_raw_fd());
    let mut vacancy = match &placeholder {
        Some((_, fd)) => Some(new_vacancy(fd)?),
        None => None,
    };
    let must_be_real =
        |fd: &OwnedFd| settings::wants_real_descriptors() || streams::must_be_real(fd.as_raw_fd());
    if placeholder.as_ref().is_some_and(|(_, fd)| must_be_real(fd)) {
        // The upgrade will need a second one.
        descriptors::new_placeholder(true)?;
    }
    let lazy = place.open(PathCall::Open { flags, mode: mode as u16 }, |opened| {
        placeholder = placeholder.take().or_else(new_placeholder);
        let vacancy = vacancy.take().or_else(|| new_vacancy(&placeholder.as_ref()?.1))?;
        Some(Lazy::new(vacancy, opened, flags & KEPT_FLAGS | LARGE_FILE))
    })?;
    let lazy = match lazy {
        Ok(lazy) => lazy,
        Err(errno) => return Some(Err(errno)),
    };
    let (entry, fd) = placeholder.expect("a lazy file has a placeholder");
    if has(libc::O_TRUNC) || lazy.created.load(Relaxed) {
        lazy.changes.add();
    }
    kept_paths::opened(&lazy, at);
    entry.attach(&lazy);
    if must_be_real(&fd)
        && let Err(errno) = upgrade::upgrade_file(&lazy)
    {
        entry.detach(process);
        // The kernel may well succeed, since it needs no path from the top of the mount.
        return lazy.created.load(Relaxed).then(|| Err(upgrade::report(&lazy, errno)));
    }
    Some(Ok(fd))
}

/// `fchmodat`, `fchownat` and `utimensat`. An empty path means the lazy descriptor itself.
pub fn set_attributes(at: At, attributes: Attributes, follow: bool) -> Served<()> {
    MountPath::of(at, true)?.change(PathCall::SetAttributes { attributes, follow }, b"")
}

/// `mkdirat`.
pub fn mkdir(at: At, mode: u32) -> Served<()> {
    at.place()?.change(PathCall::MakeDirectory { mode: mode as u16 }, b"")
}

/// `symlinkat`.
pub fn symlink(target: &[u8], at: At) -> Served<()> {
    at.place().filter(|_| target.len() < libc::PATH_MAX as usize)?.change(PathCall::Symlink, target)
}

/// `unlink`, or `rmdir` if `directory`.
pub fn remove(at: At, directory: bool) -> Served<()> {
    at.place()?.change(PathCall::Remove { directory }, b"")
}

/// `linkat`.
pub fn link(from: At, to: At, follow: bool) -> Served<()> {
    let (from, to) = (from.place()?, to.place()?);
    (from.key.mount == to.key.mount)
        .then(|| from.change(PathCall::Link { to: to.start, follow }, to.path))?
}

/// `renameat`, which unless `replace` fails if the new name is taken.
pub fn rename(from: At, to: At, replace: bool) -> Served<()> {
    let (source, target) = (from.place()?, to.place()?);
    let call = PathCall::Rename { to: target.start, replace };
    let result =
        (source.key.mount == target.key.mount).then(|| source.change(call, target.path))??;
    Some(result.inspect(|()| kept_paths::renamed(from, to)))
}
