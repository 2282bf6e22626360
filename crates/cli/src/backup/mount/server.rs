//! Answers the kernel's requests from a path's [`History`].
//!
//! The kernel may cache no name and no attribute, because an erasure must hide them, and because each user's
//! right to enter a backup is checked when its name is looked up.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fmt::Display;
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};
use std::{io, thread};

use chrono::{DateTime, Utc};
use emberfs_backup::{Attributes, Contents, History, Item};
use emberfs_types::{Timestamp, Xattrs};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, Notifier, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty,
    ReplyEntry, ReplyOpen, ReplyXattr, Request,
};
use rustix::process::{getegid, geteuid};

use crate::show::safe;
use crate::times;

const LATEST: &str = "latest";
const LATEST_NUMBER: INodeNo = INodeNo(2);
/// What a listing gives as the number of a name that has not been looked up.
const UNKNOWN_NUMBER: INodeNo = INodeNo(u64::MAX);
/// [`History`] knows of an erasure soon enough to leave this much of the promised second.
const EVICT_EVERY: Duration = Duration::from_millis(200);
const BLOCK_BYTES: u32 = 128 << 10;

type Answer<T> = Result<T, Errno>;
type Listing = Vec<(INodeNo, FileType, OsString)>;

pub struct Server {
    history: Arc<History<'static>>,
    began: SystemTime,
    /// What the kernel knows, and how often it has looked each up.
    items: Mutex<HashMap<INodeNo, (Item<'static>, u64)>>,
    files: Arc<Handles<Contents<'static>>>,
    listings: Handles<Listing>,
}

struct Handles<T> {
    next: AtomicU64,
    open: Mutex<HashMap<FileHandle, Arc<T>>>,
}

impl<T> Handles<T> {
    fn new() -> Self {
        Self { next: AtomicU64::new(0), open: Mutex::default() }
    }

    fn reply(&self, opened: Answer<T>, reply: ReplyOpen) {
        let opened = match opened {
            Ok(opened) => opened,
            Err(errno) => return reply.error(errno),
        };
        let handle = FileHandle(self.next.fetch_add(1, Relaxed));
        lock(&self.open).insert(handle, Arc::new(opened));
        reply.opened(handle, FopenFlags::empty());
    }

    fn get(&self, handle: FileHandle) -> Answer<Arc<T>> {
        lock(&self.open).get(&handle).cloned().ok_or(Errno::EBADF)
    }

    fn close(&self, handle: FileHandle, reply: ReplyEmpty) {
        lock(&self.open).remove(&handle);
        reply.ok();
    }
}

impl Server {
    pub fn new(history: History<'static>) -> Self {
        let (files, listings) = (Arc::new(Handles::new()), Handles::new());
        Self {
            history: history.into(),
            began: SystemTime::now(),
            items: Mutex::default(),
            files,
            listings,
        }
    }

    /// The work of a thread that takes erased files out of the kernel's cache. `sendfile` and mappings use
    /// cached pages without any request.
    pub fn evictor(&self) -> impl FnOnce(Notifier) + use<> {
        let (history, files) = (Arc::clone(&self.history), Arc::clone(&self.files));
        move |kernel| loop {
            thread::sleep(EVICT_EVERY);
            let open: Vec<_> = lock(&files.open).values().cloned().collect();
            for file in open.iter().filter(|it| !matches!(history.is_erased(it.item()), Ok(false)))
            {
                // It fails if the file has just been closed.
                _ = kernel.inval_inode(describe(file.item()).ino, 0, 0);
            }
        }
    }

    fn known(&self, number: INodeNo) -> Answer<Item<'static>> {
        Ok(lock(&self.items).get(&number).ok_or(Errno::ENOENT)?.0.clone())
    }

    fn item(&self, number: INodeNo) -> Answer<Item<'static>> {
        let item = self.known(number)?;
        self.expect_not_erased(&item).map(|()| item)
    }

    fn expect_not_erased(&self, item: &Item<'static>) -> Answer<()> {
        if self.history.is_erased(item).map_err(report)? { Err(Errno::ENOENT) } else { Ok(()) }
    }

    fn find(&self, request: &Request, dir: INodeNo, name: &OsStr) -> Answer<FileAttr> {
        let found = if dir != INodeNo::ROOT {
            self.history.child(&self.item(dir)?, name).map_err(report)?.ok_or(Errno::ENOENT)?
        } else if name == LATEST {
            return self.describe(LATEST_NUMBER);
        } else {
            let time = name.to_str().and_then(times::from_name).ok_or(Errno::ENOENT)?;
            let top = self.history.at(time).map_err(report)?.ok_or(Errno::ENOENT)?;
            if !top.way().iter().all(|dir| may_enter(request, dir)) {
                return Err(Errno::EACCES);
            }
            top
        };
        let attributes = describe(&found);
        let mut items = lock(&self.items);
        let count = items.get(&attributes.ino).map_or(0, |(_, count)| *count);
        items.insert(attributes.ino, (found, count + 1));
        Ok(attributes)
    }

    fn describe(&self, number: INodeNo) -> Answer<FileAttr> {
        let (kind, perm, size) = match number {
            INodeNo::ROOT => (FileType::Directory, 0o555, 0),
            LATEST_NUMBER => (FileType::Symlink, 0o777, self.latest()?.len() as u64),
            _ => {
                let item = self.known(number)?;
                // The caller may have come by another of a file's names than the last lookup.
                let attributes = describe(&item);
                return if attributes.nlink > 1 {
                    Ok(attributes)
                } else {
                    self.expect_not_erased(&item).map(|()| attributes)
                };
            }
        };
        let (time, uid, gid) = (self.began, geteuid().as_raw(), getegid().as_raw());
        Ok(FileAttr {
            ino: number,
            size,
            blocks: 0,
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            perm,
            nlink: 1,
            uid,
            gid,
            rdev: 0,
            blksize: BLOCK_BYTES,
            flags: 0,
        })
    }

    fn latest(&self) -> Answer<String> {
        self.history.times().map_err(report)?.pop().map(times::name).ok_or(Errno::ENOENT)
    }

    fn list(&self, dir: INodeNo) -> Answer<Listing> {
        let mut listing = vec![
            (dir, FileType::Directory, ".".into()),
            (UNKNOWN_NUMBER, FileType::Directory, "..".into()),
        ];
        if dir == INodeNo::ROOT {
            let times = self.history.times().map_err(report)?;
            listing.extend(times.last().map(|_| (LATEST_NUMBER, FileType::Symlink, LATEST.into())));
            listing.extend(
                times
                    .into_iter()
                    .map(|it| (UNKNOWN_NUMBER, FileType::Directory, times::name(it).into())),
            );
            return Ok(listing);
        }
        for (name, item) in self.history.list(&self.item(dir)?).map_err(report)? {
            // Its lookup will fail.
            let (number, kind) = item
                .as_ref()
                .map(describe)
                .map_or((UNKNOWN_NUMBER, FileType::RegularFile), |it| (it.ino, it.kind));
            listing.push((number, kind, name));
        }
        Ok(listing)
    }

    fn open_file(&self, number: INodeNo) -> Answer<Contents<'static>> {
        self.history.open(&self.item(number)?).map_err(report)
    }

    fn read_file(&self, file: &Contents<'static>, offset: u64, len: u64) -> Answer<Vec<u8>> {
        self.expect_not_erased(file.item())?;
        let bytes = self.history.read(file, offset, len);
        bytes.map_err(|error| report(format!("{}: {error}", file.item().path().display())))
    }

    fn xattrs(&self, number: INodeNo) -> Answer<Xattrs> {
        match number {
            INodeNo::ROOT | LATEST_NUMBER => Ok(Xattrs::default()),
            _ => self.history.xattrs(&self.item(number)?).map_err(report),
        }
    }
}

impl Filesystem for Server {
    fn init(&mut self, _: &Request, kernel: &mut KernelConfig) -> io::Result<()> {
        // The kernel then asks for a file's attributes before each read, even of pages that it has.
        let asks = kernel.add_capabilities(InitFlags::FUSE_AUTO_INVAL_DATA);
        asks.map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match self.find(request, dir, name) {
            Ok(attributes) => reply.entry(&Duration::ZERO, &attributes, Generation(0)),
            Err(errno) => reply.error(errno),
        }
    }

    fn forget(&self, _: &Request, number: INodeNo, lookups: u64) {
        let mut items = lock(&self.items);
        if let Some((item, count)) = items.remove(&number).filter(|(_, count)| *count > lookups) {
            items.insert(number, (item, count - lookups));
        }
    }

    fn getattr(&self, _: &Request, number: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        let described = match handle.and_then(|it| self.files.get(it).ok()) {
            Some(file) => self.expect_not_erased(file.item()).map(|()| describe(file.item())),
            None => self.describe(number),
        };
        match described {
            Ok(attributes) => reply.attr(&Duration::ZERO, &attributes),
            Err(errno) => reply.error(errno),
        }
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        let contents = match number {
            LATEST_NUMBER => self.latest().map(String::into_bytes),
            _ => self.open_file(number).and_then(|link| self.read_file(&link, 0, u64::MAX)),
        };
        reply_data(contents, reply);
    }

    fn open(&self, _: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.files.reply(self.open_file(number), reply);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        reply_data(
            self.files.get(handle).and_then(|file| self.read_file(&file, offset, len.into())),
            reply,
        );
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.files.close(handle, reply);
    }

    fn opendir(&self, _: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.listings.reply(self.list(number), reply);
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let listing = match self.listings.get(handle) {
            Ok(listing) => listing,
            Err(errno) => return reply.error(errno),
        };
        let rest = listing.get(offset as usize..).unwrap_or_default();
        for (next, (number, kind, name)) in (offset + 1..).zip(rest) {
            if reply.add(*number, next, *kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.listings.close(handle, reply);
    }

    fn getxattr(&self, _: &Request, number: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let value =
            |all: Xattrs| all.get(name.as_bytes()).map(|it| it.to_vec()).ok_or(Errno::ENODATA);
        reply_xattr(self.xattrs(number).and_then(value), room, reply);
    }

    fn listxattr(&self, request: &Request, number: INodeNo, room: u32, reply: ReplyXattr) {
        let names = |all: Xattrs| {
            let shown =
                all.iter().filter(|(name, _)| request.uid() == Some(0) || Xattrs::is_user(name));
            shown.flat_map(|(name, _)| [name, b"\0"].concat()).collect()
        };
        reply_xattr(self.xattrs(number).map(names), room, reply);
    }
}

/// The kernel checks the directories in the mount, but cannot know of those above the path. It tells us only a
/// caller's first group, so one of another must be let in both as a member of the directory's group and as a stranger.
fn may_enter(request: &Request, dir: &Attributes) -> bool {
    let needed = match (request.uid(), request.gid()) {
        (Some(uid), _) if uid == geteuid().as_raw() || uid == 0 => 0,
        (Some(uid), _) if uid == dir.uid => 0o100,
        (_, Some(gid)) if gid == dir.gid => 0o010,
        _ => 0o011,
    };
    dir.mode & needed == needed
}

fn describe(item: &Item<'_>) -> FileAttr {
    let &Attributes { mode, uid, gid, links, device, size, atime, mtime, ctime, .. } =
        item.attributes();
    let kind = match rustix::fs::FileType::from_raw_mode(mode) {
        rustix::fs::FileType::Directory => FileType::Directory,
        rustix::fs::FileType::Symlink => FileType::Symlink,
        rustix::fs::FileType::Fifo => FileType::NamedPipe,
        rustix::fs::FileType::Socket => FileType::Socket,
        rustix::fs::FileType::CharacterDevice => FileType::CharDevice,
        rustix::fs::FileType::BlockDevice => FileType::BlockDevice,
        _ => FileType::RegularFile,
    };
    // One link tells `find` that the count of subdirectories is unknown.
    let (nlink, rdev) = if kind == FileType::Directory { (1, 0) } else { (links, device) };
    let time = |it: Timestamp| {
        SystemTime::from(DateTime::<Utc>::from_timestamp(it.seconds, it.nanos).unwrap_or_default())
    };
    FileAttr {
        // The lowest numbers are the mount's own.
        ino: INodeNo(item.number() >> 1 | 4),
        size,
        blocks: size.div_ceil(512),
        atime: time(atime),
        mtime: time(mtime),
        ctime: time(ctime),
        crtime: time(ctime),
        kind,
        perm: (mode & 0o7777) as u16,
        nlink,
        uid,
        gid,
        rdev,
        blksize: BLOCK_BYTES,
        flags: 0,
    }
}

/// The caller learns only that there was an error.
fn report(error: impl Display) -> Errno {
    eprintln!("emberfs: {}", safe(format!("{error}")));
    Errno::EIO
}

fn reply_data(bytes: Answer<Vec<u8>>, reply: ReplyData) {
    match bytes {
        Ok(bytes) => reply.data(&bytes),
        Err(errno) => reply.error(errno),
    }
}

fn reply_xattr(bytes: Answer<Vec<u8>>, room: u32, reply: ReplyXattr) {
    match bytes {
        Ok(bytes) if room == 0 => reply.size(bytes.len() as u32),
        Ok(bytes) if bytes.len() <= room as usize => reply.data(&bytes),
        Ok(_) => reply.error(Errno::ERANGE),
        Err(errno) => reply.error(errno),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under the lock")
}
