//! The descriptor table: the kind of each descriptor, and the lazy files behind the placeholders.
//!
//! Reading the table takes no lock. An entry that stands for a lazy file changes only under that
//! [file's lock](crate::file_lock), or by a thread to which the kernel has just given its number. Zeroed
//! memory is a valid empty table.

use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

use emberfs_shm::{OpenId, now};
use emberfs_types::FileId;
use rustix::thread::nanosleep;

use crate::connection::ChannelKey;
use crate::flushing::Changes;
use crate::logging::Grant;
use crate::mounts::MountId;
use crate::mutex::Mutex;
use crate::open_file::Offset;
use crate::process::Process;

/// Higher descriptors are used through the kernel.
pub const DESCRIPTORS_MAX: usize = 1 << 16;
const LAZY_FILES_MAX: usize = 1 << 14;
pub const KEPT_PATH_MAX: usize = 512;

/// The states of an [`Entry`].
const UNKNOWN: u32 = 0;
/// Left to the kernel, mostly because it was not on a mount. The number may since have passed to another
/// file, so only a call that the kernel can make just as well may go by this.
const FOREIGN: u32 = 1;
/// A placeholder. The other bits say which lazy file it stands for.
const PLACEHOLDER: u32 = 1 << 31;

/// Which lazy file a state stands for, if any.
fn index_of(state: u32) -> Option<u32> {
    (state & PLACEHOLDER != 0).then_some(state & !PLACEHOLDER)
}

/// The offset of a file whose upgrade has given its offset to the kernel.
const IN_KERNEL: u64 = u64::MAX;
/// Any other from here on is [pending](LazyFile::is_offset_pending). No true offset is so great.
const PENDING: u64 = 1 << 63;

pub struct Table {
    /// How many lazy files there are, and one more than the highest number that has been one.
    lazy_count: AtomicUsize,
    end: AtomicUsize,
    entries: [Entry; DESCRIPTORS_MAX],
    files: [LazyFile; LAZY_FILES_MAX],
    /// How many calls each thread is [inside](crate::nesting).
    pub depths: [AtomicU32; crate::nesting::DEPTHS],
    /// Covers the [library's own descriptors](crate::hidden).
    pub hidden: Mutex,
}

/// One descriptor number.
pub struct Entry {
    state: AtomicU32,
    /// How many reads and writes are under way.
    transfers: AtomicU32,
    /// For a real descriptor: its [`FileId::number`] when last seen, and its [`OpenId`] or zero.
    file: AtomicU64,
    open: AtomicU64,
    pub grant: Grant,
}

/// An open file that the kernel knows nothing of.
pub struct LazyFile {
    is_taken: AtomicBool,
    /// One for each placeholder and each call under way.
    references: AtomicU32,
    /// See [`crate::file_lock`].
    pub lock: Mutex,
    mount: AtomicU8,
    device: AtomicU64,
    file: AtomicU64,
    open: AtomicU64,
    offset: AtomicU64,
    /// As `F_GETFL` gives them.
    pub flags: AtomicI32,
    is_directory: AtomicBool,
    /// For a directory, the length of the path from the top of the mount by which it was reached.
    pub path_len: AtomicUsize,
    /// The file's [kept path](crate::kept_paths), with a NUL after it. It is empty if that was too long or is
    /// unknown, or if the file is about to be closed and needs no path.
    path: [AtomicU8; KEPT_PATH_MAX],
    pub created: AtomicBool,
    /// As the node said when it opened the file. An upgrade can fail while there is no connection.
    pub fail_stop: AtomicBool,
    pub may_hold_flock: AtomicBool,
    /// The library has failed a change of contents with `EIO`, and the node may not have fenced the handle.
    /// So the library fails the file's reads, changes and syncs from then on, and never upgrades it (R6).
    pub has_failed: AtomicBool,
    /// No append is logged. Either a call has had to wait for the end of one, or the file was opened without
    /// `O_APPEND`, and so the node may not have meant its token for appends.
    pub appends_wait: AtomicBool,
    pub changes: Changes,
    pub grant: Grant,
}

/// A counted reference. Dropping the last one closes the file.
pub struct Lazy {
    pub process: &'static Process,
    index: u32,
}

fn pause() {
    let _ = nanosleep(&Duration::from_micros(20).try_into().expect("it is a valid time"));
}

impl Entry {
    fn replace_state(&self, process: &'static Process, new: u32) -> Option<Lazy> {
        // Most entries are never written, and so take no memory.
        (self.state.load(SeqCst) != new).then_some(())?;
        index_of(self.state.swap(new, SeqCst)).map(|index| Lazy { process, index })
    }

    pub fn is_foreign(&self) -> bool {
        self.state.load(SeqCst) == FOREIGN
    }

    /// Leaves a descriptor to the kernel, unless it is a placeholder.
    pub fn set_foreign(&self) {
        let _ = self.state.compare_exchange(UNKNOWN, FOREIGN, SeqCst, Relaxed);
    }

    /// Makes a read or a write. Each takes several steps, which must all use the same file.
    pub fn transferring<T>(&self, call: impl FnOnce() -> T) -> T {
        self.transfers.fetch_add(1, SeqCst);
        let result = call();
        let _ = self.transfers.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
        result
    }

    /// Stops counting the reads and writes that are under way. A fault's handler may have left one for good.
    pub fn abandon_transfers(&self) {
        self.transfers.store(0, SeqCst);
    }

    /// Waits until no read or write is under way. Returns false if one still is after `timeout`.
    pub fn wait_for_transfers(&self, timeout: Duration) -> bool {
        let until = now() + timeout;
        while self.transfers.load(SeqCst) > 0 {
            if now() >= until {
                return false;
            }
            pause();
        }
        true
    }

    /// The id of a real descriptor that is now on `file`, if it has one.
    pub fn real_id(&self, file: FileId) -> Option<OpenId> {
        let open = self.open.load(SeqCst);
        (open != 0 && self.file.load(SeqCst) == file.number()).then_some(OpenId(open))
    }

    /// The file and the id that a real descriptor last had.
    pub fn last_real(&self) -> (FileId, OpenId) {
        (FileId::from_number(self.file.load(SeqCst)), OpenId(self.open.load(SeqCst)))
    }

    /// Forgets a real descriptor's id. The node would go on accepting that of a directory.
    pub fn forget_id(&self) {
        // Most entries are never written, and so take no memory.
        if self.open.load(SeqCst) != 0 {
            self.open.store(0, SeqCst);
        }
    }

    pub fn set_real(&self, file: FileId, open: OpenId) {
        self.file.store(file.number(), SeqCst);
        self.open.store(open.0, SeqCst);
    }

    /// The lazy file that the entry stands for. This takes no reference, so it delays no close, and the
    /// place may pass to another file at any time.
    pub fn peek<'a>(&self, table: &'a Table) -> Option<&'a LazyFile> {
        index_of(self.state.load(SeqCst)).map(|index| &table.files[index as usize])
    }

    /// A reference to the lazy file that the entry stands for.
    pub fn lazy(&self, process: &'static Process) -> Option<Lazy> {
        loop {
            let index = index_of(self.state.load(SeqCst))?;
            let references = &process.table.files[index as usize].references;
            let add = |count: u32| (count > 0).then(|| count + 1);
            if references.fetch_update(SeqCst, SeqCst, add).is_ok() {
                let lazy = Lazy { process, index };
                if self.stands_for(&lazy) {
                    return Some(lazy);
                }
            }
        }
    }

    fn stands_for(&self, lazy: &Lazy) -> bool {
        self.state.load(SeqCst) == PLACEHOLDER | lazy.index
    }

    /// Forgets what the entry was, and gives back its reference if it had one.
    pub fn detach(&self, process: &'static Process) -> Option<Lazy> {
        self.replace_state(process, UNKNOWN)
    }

    /// As [`Self::detach`], if the entry stands for this file. Returns whether it did.
    pub fn detach_from(&self, lazy: &Lazy) -> bool {
        let swapped =
            self.state.compare_exchange(PLACEHOLDER | lazy.index, UNKNOWN, SeqCst, SeqCst);
        swapped.inspect(|_| _ = lazy.references.fetch_sub(1, SeqCst)).is_ok()
    }

    /// Makes the entry stand for a lazy file.
    pub fn attach(&self, lazy: &Lazy) {
        lazy.references.fetch_add(1, SeqCst);
        drop(self.replace_state(lazy.process, PLACEHOLDER | lazy.index));
    }
}

impl Table {
    pub fn entry(&self, fd: RawFd) -> Option<&Entry> {
        self.entries.get(usize::try_from(fd).ok()?)
    }

    /// The entry for a descriptor that is about to be a placeholder.
    pub fn placeholder_entry(&self, fd: RawFd) -> Option<&Entry> {
        let entry = self.entry(fd)?;
        self.end.fetch_max(usize::try_from(fd).map_or(0, |fd| fd + 1), SeqCst);
        Some(entry)
    }

    pub fn has_lazy_files(&self) -> bool {
        self.lazy_count.load(SeqCst) > 0
    }

    /// Each placeholder, and a [peek](Entry::peek) at its file.
    pub fn placeholders(&self) -> impl Iterator<Item = (RawFd, &LazyFile)> {
        self.candidates().zip(&self.entries).filter_map(|(fd, entry)| Some((fd, entry.peek(self)?)))
    }

    /// Waits until the only lazy files left, if any, are those that have a placeholder.
    pub fn wait_for_closes(&self, timeout: Duration) {
        let until = now() + timeout;
        while self.lazy_count.load(SeqCst) > self.placeholders().count() && now() < until {
            pause();
        }
    }

    /// The descriptors that may be placeholders.
    pub fn candidates(&self) -> std::ops::Range<RawFd> {
        if self.has_lazy_files() { self.used() } else { 0..0 }
    }

    /// The descriptors that may ever have been placeholders.
    pub fn used(&self) -> std::ops::Range<RawFd> {
        0..RawFd::try_from(self.end.load(SeqCst)).expect("the table is small")
    }
}

/// What the node has opened.
#[derive(Clone, Copy)]
pub struct Opened {
    pub mount: MountId,
    pub file: FileId,
    pub open: OpenId,
    pub is_directory: bool,
    pub path_len: usize,
    pub created: bool,
    pub fail_stop: bool,
}

/// A place in the table that is kept for a lazy file. Dropping it frees the place.
pub struct Vacancy {
    process: &'static Process,
    index: usize,
}

impl Vacancy {
    /// Takes a free place in the table, searching from `hint` on.
    pub fn take(process: &'static Process, hint: RawFd) -> Option<Self> {
        let (table, start) = (process.table, usize::try_from(hint).unwrap_or(0));
        let mut places = (start..start + LAZY_FILES_MAX).map(|index| index % LAZY_FILES_MAX);
        let index = places.find(|&index| !table.files[index].is_taken.swap(true, SeqCst))?;
        Some(Self { process, index })
    }
}

impl Drop for Vacancy {
    fn drop(&mut self) {
        self.process.table.files[self.index].is_taken.store(false, SeqCst);
    }
}

impl Lazy {
    /// Puts a file in the place that was kept for it.
    pub fn new(vacancy: Vacancy, opened: Opened, flags: i32) -> Self {
        let Vacancy { process, index } = *ManuallyDrop::new(vacancy);
        let table = process.table;
        table.lazy_count.fetch_add(1, SeqCst);
        let new = &table.files[index];
        new.mount.store(opened.mount.index as u8, Relaxed);
        new.device.store(opened.mount.device, Relaxed);
        new.file.store(opened.file.number(), Relaxed);
        new.open.store(opened.open.0, Relaxed);
        new.offset.store(0, Relaxed);
        new.flags.store(flags, Relaxed);
        new.is_directory.store(opened.is_directory, Relaxed);
        new.path_len.store(opened.path_len, Relaxed);
        new.fail_stop.store(opened.fail_stop, Relaxed);
        new.created.store(opened.created, Relaxed);
        new.path[0].store(0, Relaxed);
        new.may_hold_flock.store(false, Relaxed);
        new.has_failed.store(false, Relaxed);
        new.appends_wait.store(flags & libc::O_APPEND == 0, Relaxed);
        new.changes.clear();
        new.references.store(1, SeqCst);
        Self { process, index: index as u32 }
    }

    /// Calls `replace` for each placeholder of this file, which must make it a real descriptor, and
    /// then closes `real`. The caller has the file's lock, and the entries change last. So nobody can use or
    /// close the descriptors until then, which matters because the node takes the first close of the open
    /// file for that of `real`, which drops no lock.
    pub fn replace_placeholders(&self, real: OwnedFd, replace: impl Fn(BorrowedFd, RawFd)) {
        let table = self.process.table;
        let own = || table.candidates().zip(&table.entries).filter(|(_, it)| it.stands_for(self));
        own().for_each(|(fd, _)| replace(real.as_fd(), fd));
        crate::sys::close(real.into_raw_fd());
        for (_, entry) in own() {
            entry.set_real(self.file(), self.open());
            entry.detach_from(self);
        }
    }
}

impl LazyFile {
    pub fn file(&self) -> FileId {
        FileId::from_number(self.file.load(Relaxed))
    }

    pub fn open(&self) -> OpenId {
        OpenId(self.open.load(Relaxed))
    }

    pub fn key(&self) -> ChannelKey {
        let (index, device) = (self.mount.load(Relaxed).into(), self.device.load(Relaxed));
        ChannelKey::of(MountId { index, device }, self.file().volume)
    }

    pub fn keep_path(&self, path: &[u8]) {
        if path.len() < KEPT_PATH_MAX {
            let bytes = path.iter().chain(&[0]);
            self.path.iter().zip(bytes).for_each(|(kept, &byte)| kept.store(byte, Relaxed));
        }
    }

    pub fn kept_bytes(&self) -> impl Iterator<Item = u8> {
        self.path.iter().map(|byte| byte.load(Relaxed)).take_while(|&byte| byte != 0)
    }

    pub fn kept_path(&self) -> [u8; KEPT_PATH_MAX] {
        self.path.each_ref().map(|byte| byte.load(Relaxed))
    }

    pub fn is_directory(&self) -> bool {
        self.is_directory.load(Relaxed)
    }

    /// Whether an upgrade has got its real descriptor, and so may have replaced placeholders.
    pub fn has_real_descriptor(&self) -> bool {
        self.offset.load(SeqCst) == IN_KERNEL
    }

    /// Whether the file has been upgraded. Waits for an upgrade that is replacing the placeholders.
    pub fn is_upgraded(&self) -> bool {
        self.has_real_descriptor().then(|| drop(self.lock.take())).is_some()
    }

    /// Gives up the offset, for an upgrade that can no longer fail.
    pub fn take_offset(&self) -> u64 {
        self.offset.swap(IN_KERNEL, SeqCst)
    }

    /// Whether the offset is the end of a [logged append](crate::appends) that has yet to be collected.
    pub fn is_offset_pending(&self) -> bool {
        (PENDING..IN_KERNEL).contains(&self.offset.load(SeqCst))
    }
}

/// An offset that is [pending](LazyFile::is_offset_pending).
pub struct PendingOffset {
    word: &'static AtomicU64,
    /// What the word has meanwhile. Its place may pass to another file, so no two are alike.
    mark: u64,
    before: u64,
}

impl PendingOffset {
    /// Sets the offset, or puts it back where it was.
    pub fn resolve(self, to: Option<u64>) {
        _ = self.word.compare_exchange(self.mark, to.unwrap_or(self.before), SeqCst, SeqCst);
    }
}

impl Offset<'_> {
    /// `None` leaves the call to the kernel: the offset has stayed pending, which fails the upgrade too.
    pub fn get(&self) -> Option<u64> {
        self.lazy.await_offset()?;
        Some(self.lazy.offset.load(SeqCst)).filter(|&offset| offset < PENDING)
    }

    /// Sets the offset. `fd` has it instead if this very call has had to upgrade the file.
    pub fn set(&self, fd: BorrowedFd, to: u64) {
        assert!(to < PENDING, "no file is so long");
        if self.lazy.has_real_descriptor() {
            _ = rustix::fs::seek(fd, rustix::fs::SeekFrom::Start(to));
        } else {
            self.lazy.offset.store(to, SeqCst);
        }
    }

    /// Leaves the offset pending. It must not be so already.
    pub fn defer(&self) -> PendingOffset {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let word = &self.lazy.process.table.files[self.lazy.index as usize].offset;
        let mark = PENDING | COUNT.fetch_add(1, Relaxed);
        PendingOffset { word, mark, before: word.swap(mark, SeqCst) }
    }
}

impl Deref for Lazy {
    type Target = LazyFile;

    fn deref(&self) -> &LazyFile {
        &self.process.table.files[self.index as usize]
    }
}

impl Drop for Lazy {
    fn drop(&mut self) {
        if self.references.fetch_sub(1, SeqCst) == 1 {
            if !self.has_real_descriptor() {
                crate::descriptors::close_at_node(self.process, self);
            }
            self.process.table.lazy_count.fetch_sub(1, SeqCst);
            self.is_taken.store(false, SeqCst);
        }
    }
}
