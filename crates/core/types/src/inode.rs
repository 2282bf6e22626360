//! What a volume holds: inodes, and the names that lead to them.

use std::fmt;
use std::iter::successors;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{Cookie, Errno, InodeId, SessionId, Timestamp, VolumeId};

/// The type of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are POSIX's")]
pub enum Kind {
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

impl Kind {
    /// The `S_IFMT` bits of a mode.
    pub const fn mode_bits(self) -> u32 {
        match self {
            Self::File => libc::S_IFREG,
            Self::Directory => libc::S_IFDIR,
            Self::Symlink => libc::S_IFLNK,
            Self::Fifo => libc::S_IFIFO,
            Self::Socket => libc::S_IFSOCK,
            Self::CharDevice => libc::S_IFCHR,
            Self::BlockDevice => libc::S_IFBLK,
        }
    }
}

/// Everything about a file but its names and contents. A symbolic link's target is its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inode {
    /// The file's type.
    pub kind: Kind,
    /// The permission bits, with set-id and sticky.
    pub mode: u16,
    /// The owner.
    pub uid: u32,
    /// The group.
    pub gid: u32,
    /// Names that lead here. At zero the file lives on only for those who have it open.
    pub links: u32,
    /// The device that a device file stands for. For a directory, see [`Self::closed_for`].
    pub device: u32,
    /// The length in bytes.
    pub size: u64,
    /// An estimate of the bytes that are not holes.
    pub stored: u64,
    /// Set on creation and by `utimensat`, never by a read.
    pub atime: Timestamp,
    /// When the contents last changed.
    pub mtime: Timestamp,
    /// When anything last changed.
    pub ctime: Timestamp,
    /// A directory's `..`. For other files, see [`Self::lock_mark`], [`Self::has_name_in_trash`] and
    /// [`Self::name_hint`].
    pub parent: InodeId,
    /// The session that last changed the file. A write made under a lease is good only while this
    /// still names the holder, which is how it can be replayed safely after a takeover.
    pub writer: SessionId,
    /// Whether the file may have [`Xattrs`](crate::Xattrs).
    pub has_xattrs: bool,
}

impl Inode {
    /// What `stat` recommends as the size of a read or write, and so what stdio buffers. Each one
    /// is a round trip to the daemon.
    pub const BLOCK_SIZE: u32 = 64 << 10;
    /// The most names that a file can have. A directory can have any number of subdirectories.
    pub const LINK_MAX: u32 = 65_000;
    /// A bit of `mode` that no call can set.
    const HIDDEN: u16 = 1 << 15;
    /// A value of `parent` that is no [`LockMark`].
    const NAME_IN_TRASH: InodeId = InodeId(2);
    /// The bits of `parent` that hold the [`NameHint`], while its upper half is zero.
    const HINT: u64 = 0xffff_fffc;

    /// Root's, with one name in the top directory, and untouched since `time`.
    pub const fn empty(kind: Kind, mode: u16, time: Timestamp) -> Self {
        Self {
            kind,
            mode,
            uid: 0,
            gid: 0,
            links: 1,
            device: 0,
            size: 0,
            stored: 0,
            atime: time,
            mtime: time,
            ctime: time,
            parent: InodeId::ROOT,
            writer: SessionId(0),
            has_xattrs: false,
        }
    }

    /// The type and the permission bits together, as `stat` shows them.
    pub const fn st_mode(&self) -> u32 {
        self.kind.mode_bits() | self.mode as u32
    }

    /// Which of a regular file's names is a lock, and whose, if the file has been a lock since version 2.
    pub fn lock_mark(&self) -> Option<LockMark> {
        let has_mark = self.mark() != 0 && !self.has_name_in_trash() && !self.is_hidden();
        (self.kind == Kind::File && has_mark).then_some(LockMark(self.mark()))
    }

    fn has_room_for_hint(&self) -> bool {
        self.kind == Kind::File && !self.is_hidden() && self.parent.0 >> 32 == 0
    }

    /// `parent` without the hint.
    fn mark(&self) -> u64 {
        if self.has_room_for_hint() { self.parent.0 & !Self::HINT } else { self.parent.0 }
    }

    /// Where to look for a regular file's name, if it has been given one since version 3. A lock has none.
    pub fn name_hint(&self) -> Option<NameHint> {
        let hint = self.parent.0 - self.mark();
        (hint != 0).then_some(NameHint(hint as u32))
    }

    /// Sets [`Self::name_hint`], if the file can have one.
    pub fn note_name(&mut self, dir: InodeId, name: &Name) {
        if self.has_room_for_hint() {
            self.parent = InodeId(self.mark() | u64::from(NameHint::new(dir, name).0));
        }
    }

    /// Whether [`Self::name_hint`] leads to this name.
    pub fn has_hint_of(&self, dir: InodeId, name: &Name) -> bool {
        self.name_hint().is_some_and(|hint| hint == NameHint::new(dir, name))
    }

    /// Clears [`Self::name_hint`], if it leads to this name.
    pub fn forget_name(&mut self, dir: InodeId, name: &Name) {
        if self.has_hint_of(dir, name) {
            self.parent = InodeId(self.mark());
        }
    }

    /// Whether only the [`Trash`](crate::Trash) knows of the file. To a call it does not exist.
    pub const fn is_hidden(&self) -> bool {
        self.mode & Self::HIDDEN != 0
    }

    /// The file as the trash keeps it for the removal at this offset.
    #[must_use]
    pub const fn hidden(self, offset: u64) -> Self {
        Self { mode: self.mode | Self::HIDDEN, links: 0, parent: InodeId(offset), ..self }
    }

    /// The offset of the removal that keeps the file, if it is hidden.
    pub fn kept_by(&self) -> Option<u64> {
        self.is_hidden().then_some(self.parent.0)
    }

    /// The file as it leaves the trash, still without a name.
    #[must_use]
    pub const fn unhidden(self) -> Self {
        Self { mode: self.mode & !Self::HIDDEN, parent: Self::NAME_IN_TRASH, ..self }
    }

    /// Whether a removal in the trash may refer to this file, which is not a directory.
    pub fn has_name_in_trash(&self) -> bool {
        self.kind != Kind::Directory && self.mark() == Self::NAME_IN_TRASH.0
    }

    /// Sets [`Self::has_name_in_trash`].
    pub fn note_name_in_trash(&mut self) {
        if self.kind != Kind::Directory {
            self.parent = InodeId((self.parent.0 - self.mark()) | Self::NAME_IN_TRASH.0);
        }
    }

    /// Sets a regular file's [`Self::lock_mark`].
    pub const fn set_lock_mark(&mut self, mark: LockMark) {
        self.parent = InodeId(mark.0);
    }

    /// The volume that covers this directory, or that it is the top of and that is being removed.
    pub fn closed_for(&self) -> Option<VolumeId> {
        (self.kind == Kind::Directory && self.device != 0).then_some(VolumeId(self.device))
    }
}

/// Says which name of a lock file is the lock, and which session holds it. The upper half is a hash of
/// the directory and the name, and the lower half is the end of the session's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockMark(u64);

impl LockMark {
    /// The name that was the lock is gone.
    pub const RELEASED: Self = Self(1);

    /// The mark of a lock that a session takes by making this name.
    pub fn new(dir: InodeId, name: &Name, holder: SessionId) -> Self {
        let place = (SipHasher13::new_with_keys(dir.0, 0).hash(&name.0) >> 32).max(1);
        Self(place << 32 | u64::from(holder.0 as u32))
    }

    /// Whether this name is the lock.
    pub fn is_at(self, dir: InodeId, name: &Name) -> bool {
        self.0 >> 32 == Self::new(dir, name, SessionId(0)).0 >> 32
    }

    /// Whether a session may be the holder.
    pub fn is_held_by(self, session: SessionId) -> bool {
        self != Self::RELEASED && self.0 as u32 == session.0 as u32
    }
}

/// Leads from a file to one of its names. It is cleared when that name is removed.
///
/// ```text
/// bits 31 to 10   a hash of the directory, which is never zero
/// bits  9 to  2   the top of the name's cookie
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NameHint(u32);

impl NameHint {
    const COOKIE_SHIFT: u32 = 55;
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

    fn new(dir: InodeId, name: &Name) -> Self {
        Self(Self::hash(dir) << 10 | ((name.cookie().0 >> Self::COOKIE_SHIFT) as u32) << 2)
    }

    /// What [`Self::dir_hash`] gives for the files in this directory.
    pub fn hash(dir: InodeId) -> u32 {
        ((dir.0.wrapping_mul(Self::MULTIPLIER) >> 42) as u32).max(1)
    }

    /// A hash of the name's directory.
    pub const fn dir_hash(self) -> u32 {
        self.0 >> 10
    }

    /// The numbers that have that hash, in order.
    ///
    /// The multiplier is the golden ratio's, so adding a greater Fibonacci number changes the product by less. That
    /// leads to one such number in 33 steps, and from each to its neighbours.
    pub fn directories(self) -> impl Iterator<Item = InodeId> {
        const GAPS: [i64; 5] = [832_040, 1_346_269, 2_178_309, 3_524_578, 5_702_887];
        let product = |number: i64| number.wrapping_mul(Self::MULTIPLIER.cast_signed());
        let middle = (u64::from(self.dir_hash()) << 42 | 1 << 41).cast_signed();
        let fibonacci =
            successors(Some((1, 2)), |&(one, two)| Some((two, one + two))).map(|it| it.0);
        let any = fibonacci.take_while(|&it| it <= GAPS[4]).fold(0, |number, step| {
            let miss = middle.wrapping_sub(product(number));
            number + step * (miss as f64 / product(step) as f64).round() as i64
        });
        let fits =
            move |number: &i64| Self::hash(InodeId(number.cast_unsigned())) == self.dir_hash();
        let walk = move |from, sign: i64| {
            successors(from, move |last| GAPS.map(|gap| last + sign * gap).into_iter().find(fits))
        };
        let below_zero = walk(Some(any), -1).find(|&it| it < 0);
        walk(below_zero, 1).filter_map(|it| it.try_into().ok().map(InodeId))
    }

    /// The part of that directory's listing in which the name lies.
    pub fn cookies(self) -> std::ops::Range<Cookie> {
        let top = u64::from(self.0 >> 2 & 0xff);
        Cookie(top << Self::COOKIE_SHIFT)..Cookie((top + 1) << Self::COOKIE_SHIFT)
    }
}

/// One component of a path: 1 to 255 bytes, without `/` or NUL, and neither `.` nor `..`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Name(Bytes);

impl Name {
    /// The longest name, in bytes.
    pub const MAX: usize = 255;

    /// Checks and copies a name.
    pub fn new(name: &[u8]) -> Result<Self, Errno> {
        Bytes::copy_from_slice(name).try_into()
    }

    /// The name's bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Where the name comes in a listing. It depends on the name alone, so a listing can resume
    /// on any copy whatever has been added or removed meanwhile.
    pub fn cookie(&self) -> Cookie {
        Cookie((SipHasher13::new().hash(&self.0) >> 1).max(Cookie::DOT_DOT.0 + 1))
    }

    /// Whether it matches a pattern, in which one `*` may stand for any bytes.
    pub fn matches(&self, pattern: &str) -> bool {
        let name = self.as_bytes();
        match pattern.split_once('*') {
            Some((start, end)) => name
                .strip_prefix(start.as_bytes())
                .is_some_and(|rest| rest.ends_with(end.as_bytes())),
            None => name == pattern.as_bytes(),
        }
    }
}

impl TryFrom<Bytes> for Name {
    type Error = Errno;

    fn try_from(name: Bytes) -> Result<Self, Errno> {
        match &*name {
            b"" | b"." | b".." => Err(Errno::EINVAL),
            long if long.len() > Self::MAX => Err(Errno::ENAMETOOLONG),
            bad if bad.iter().any(|&byte| byte == b'/' || byte == 0) => Err(Errno::EINVAL),
            _ => Ok(Self(name)),
        }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.0.escape_ascii())
    }
}

/// What a name in a directory leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The file.
    pub inode: InodeId,
    /// Its type, so that a listing need not read the inode.
    pub kind: Kind,
}

#[test]
fn a_hint_leads_to_every_directory_that_has_its_hash() {
    // The first has the one hash that stands for two.
    for dir in [0, 1, 40_003, 1 << 20, 29_999_999].map(InodeId) {
        let hint = NameHint::new(dir, &Name::new(b"name").unwrap());
        let all = (0..30_000_000).map(InodeId).filter(|&it| NameHint::hash(it) == hint.dir_hash());
        assert!(all.eq(hint.directories().take_while(|it| it.0 < 30_000_000)));
    }
    for dir in (0..100_000).map(|it| InodeId(it * 97)) {
        let hint = NameHint::new(dir, &Name::new(b"name").unwrap());
        assert_eq!(hint.directories().find(|&it| it >= dir), Some(dir));
    }
    let far = InodeId(1 << 38);
    assert!(
        NameHint::new(far, &Name::new(b"name").unwrap())
            .directories()
            .take(1 << 17)
            .any(|it| it == far)
    );
}
