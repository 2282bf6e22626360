//! What each system call on a path does.

use bytes::Bytes;
use emberfs_types::{
    Create, Errno, FileId, Handle, Inode, Kind, Name, Op, R_OK, RenameMode, SetAttr, SetTime, W_OK,
    X_OK,
};

use crate::Conclusion;
use crate::walker::{Reached, Stop, Walker, decline_unless, found};

const SET_ID: u16 = 0o6000;
const DONE: Conclusion = Conclusion::Done;

/// Where a path starts, and the path. An empty one means the start itself.
#[derive(Clone, Debug)]
pub struct Place(pub FileId, pub Bytes);

/// The system calls on paths. A symbolic link at the end of the path is followed if `follow`.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum PathOp {
    /// Gives [`Conclusion::Found`].
    Stat { place: Place, follow: bool },
    /// `access`, as the real user unless `effective`.
    Access { place: Place, mask: u8, follow: bool, effective: bool },
    /// Gives [`Conclusion::Data`].
    ReadLink(Place),
    /// Opens or creates a regular file, or opens a directory, as `handle`. Gives [`Conclusion::Opened`].
    Open { place: Place, flags: i32, mode: u16, handle: Handle },
    /// `chmod`, `chown` or `utimensat`. An empty change is a `chown` that names no owner.
    SetAttributes { place: Place, change: SetAttr, follow: bool },
    /// `mkdir`.
    MakeDirectory { place: Place, mode: u16 },
    /// `symlink`.
    Symlink { place: Place, target: Bytes },
    /// `unlink`, or `rmdir` if `directory`.
    Remove { place: Place, directory: bool },
    /// `link`.
    Link { from: Place, to: Place, follow: bool },
    /// `rename`.
    Rename { from: Place, to: Place, replace: bool },
    /// Gives an open directory's path below the mount, as [`Conclusion::Data`], given that of its
    /// `volume`. One that has been removed is found under `reserved_name` in its last parent.
    Locate { dir: FileId, volume: String, reserved_name: Vec<u8> },
}

impl PathOp {
    /// The path that it walks first.
    pub(crate) const fn place(&self) -> Option<&Place> {
        match self {
            Self::Stat { place, .. }
            | Self::Access { place, .. }
            | Self::ReadLink(place)
            | Self::Open { place, .. }
            | Self::SetAttributes { place, .. }
            | Self::MakeDirectory { place, .. }
            | Self::Symlink { place, .. }
            | Self::Remove { place, .. }
            | Self::Link { from: place, .. }
            | Self::Rename { from: place, .. } => Some(place),
            Self::Locate { .. } => None,
        }
    }

    /// Whether it opens a file only to append to it, by a path that cannot come back out of a volume.
    pub(crate) fn may_be_provisional(&self) -> bool {
        const DECISIVE: i32 = libc::O_ACCMODE | libc::O_APPEND | libc::O_TRUNC | libc::O_EXCL;
        matches!(self, Self::Open { place: Place(_, path), flags, .. }
            if flags & DECISIVE == libc::O_WRONLY | libc::O_APPEND
                && path.split(|&byte| byte == b'/').all(|name| name != b".."))
    }
}

impl Walker {
    pub async fn run(&self, op: PathOp) -> Result<Conclusion, Stop> {
        match op {
            PathOp::Stat { place, follow } => {
                let (file, inode) = self.reach(place, follow).await?;
                Ok(Conclusion::Found(file, inode))
            }
            PathOp::Access { place, mask, follow, effective } => {
                decline_unless(effective || self.rights.is_real)?;
                let (_, inode) = self.reach(place, follow).await?;
                // The right to execute a file also depends on the mount.
                decline_unless(mask & X_OK == 0 || inode.kind == Kind::Directory)?;
                decline_unless(self.permits(&inode, mask)).map(|()| DONE)
            }
            PathOp::ReadLink(place) => {
                let (file, inode) = self.reach(place, false).await?;
                if inode.kind != Kind::Symlink {
                    return Err(Stop::Fail(Errno::EINVAL));
                }
                self.target(file).await.map(Conclusion::Data)
            }
            PathOp::Open { place, flags, mode, handle } => {
                self.open(place, flags, mode, handle).await
            }
            PathOp::SetAttributes { place, change, follow } => {
                let (file, inode) = self.reach(place, follow).await?;
                let SetAttr { mode, atime, mtime, .. } = change;
                // Only the kernel knows who may keep set-id bits.
                decline_unless((inode.mode | mode.unwrap_or(0)) & SET_ID == 0)?;
                let is_valid = |time| match time {
                    Some(SetTime::At(time)) => time.nanos < 1_000_000_000,
                    _ => true,
                };
                decline_unless(is_valid(atime) && is_valid(mtime))?;
                self.ask(file, Op::SetAttr(change)).await.map(|_| DONE)
            }
            PathOp::MakeDirectory { place, mode } => {
                let (dir, name) = self.vacancy(place).await?;
                let mode = mode & 0o1777 & !self.rights.umask;
                self.create(dir, name, Kind::Directory, mode, Bytes::new()).await.map(|_| DONE)
            }
            PathOp::Symlink { place, target } => {
                decline_unless(!target.is_empty())?;
                let (dir, name) = self.vacancy(place).await?;
                self.create(dir, name, Kind::Symlink, 0o777, target).await.map(|_| DONE)
            }
            PathOp::Remove { place, directory } => {
                let (dir, name) = self.parent(place).await?;
                if directory {
                    let (victim, _) = self.lookup(dir, &name).await?;
                    decline_unless(!self.directories.kernel_may_know(victim))?;
                }
                self.ask(dir.file, Op::Remove { name, directory }).await.map(|_| DONE)
            }
            PathOp::Link { from, to, follow } => {
                let (target, _) = self.reach(from, follow).await?;
                let (dir, name) = self.vacancy(to).await?;
                decline_unless(target.volume == dir.volume)?;
                self.ask(dir, Op::Link { name, target: target.inode }).await.map(|_| DONE)
            }
            PathOp::Rename { from, to, replace } => self.rename(from, to, replace).await,
            PathOp::Locate { dir, volume, reserved_name } => {
                self.locate(dir, &volume, &reserved_name).await
            }
        }
    }

    async fn reach(
        &self,
        Place(start, path): Place,
        follow: bool,
    ) -> Result<(FileId, Inode), Stop> {
        let reached = self.resolve(Reached::start(start), path, follow).await?;
        Ok((reached.file, self.inode(reached).await?))
    }

    /// The directory and name for something new. A junction takes up a name too.
    async fn vacancy(&self, place: Place) -> Result<(FileId, Name), Stop> {
        let (dir, name) = self.parent(place).await?;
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
            let (dir, name) = self.parent(place).await?;
            let Some(found) = self.existing(dir, &name, has(libc::O_EXCL)).await? else {
                let mode = mode & 0o7777 & !self.rights.umask;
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
            let truncate = Op::SetAttr(SetAttr::truncation(0));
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
        let (dir, name) = self.parent(from).await?;
        let (to_dir, to_name) = self.after_search(dir, self.parent(to).await).await?;
        decline_unless(dir.file.volume == to_dir.file.volume)?;
        let (moved, inode) = self.after_search(to_dir, self.lookup(dir, &name).await).await?;
        decline_unless(inode.kind != Kind::Directory || !self.directories.kernel_may_know(moved))?;
        let mode = if replace { RenameMode::Replace } else { RenameMode::NoReplace };
        let rename = Op::Rename { name, to_dir: to_dir.file.inode, to_name, mode };
        self.ask(dir.file, rename).await.map(|_| DONE)
    }
}
