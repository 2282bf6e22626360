//! Calls on paths.
//!
//! Directories are not opened, renamed or removed here. The kernel keeps the path of each one that
//! is in use, for `getcwd` and `..`, and must see it change.

use bytes::Bytes;
use emberfs_channel::{Binding, Outcome, PathCall, Start};
use emberfs_fuse::Handles;
use emberfs_types::{Create, Errno, FileId, Handle, Inode, Kind, Name, Op, RenameMode};

use crate::blanks::Sort;
use crate::channel::{Channel, Ticket};
use crate::trail::Tree;
use crate::walk::{Conclusion, Job, Reached, Stop, Walker, decline_unless};
use crate::witness::Surroundings;

const SET_ID: u16 = 0o6000;
const DONE: Conclusion = Conclusion::Outcome(Outcome::Done);

/// What an `open` can have of blanks.
#[derive(Clone, Copy)]
enum Offer {
    /// It would not take one.
    Unwanted,
    /// The process has none.
    OutOfStock,
    /// The next is of this sort, and would be opened in the engine as this handle.
    Next(Sort, Handle),
}

/// A path and where it starts.
struct Place(Reached, Bytes);

/// The job that makes a call, if the kernel vouches for the process.
pub fn job(
    channel: &mut Channel,
    around: &mut Surroundings,
    handles: &mut Handles,
    tree: Tree,
    (start, call, uid): (Start, PathCall, u32),
    mut paths: Bytes,
) -> Result<Job, Outcome> {
    let creates = match call {
        PathCall::Open { flags, .. } => flags & libc::O_CREAT != 0,
        call => matches!(call, PathCall::MakeDirectory { .. }),
    };
    let witness = channel.witness.as_mut().ok_or(Outcome::Declined)?;
    let vouched = witness.vouch(uid, creates, around)?;

    let first = paths.split_to(paths.iter().position(|&byte| byte == 0).unwrap_or(paths.len()));
    let second = paths.slice(paths.len().min(1)..);
    if first.len().max(second.len()) >= libc::PATH_MAX as usize || second.contains(&0) {
        return Err(Outcome::Declined);
    }
    let place = |start, path| {
        let file = witness.locate(start, around).ok_or(Outcome::Declined)?;
        Ok(Place(Reached::start(file), path))
    };
    let to = match call {
        PathCall::Link { to, .. } | PathCall::Rename { to, .. } => to,
        _ => Start::Mount,
    };
    let (first, second) = (place(start, first)?, place(to, second)?);
    let offer = match call {
        PathCall::Open { takes_blank: true, .. } => {
            channel.stock.next().map_or(Offer::OutOfStock, |it| Offer::Next(it, handles.allocate()))
        }
        _ => Offer::Unwanted,
    };
    let trail = std::mem::take(&mut channel.trail).renewed(&vouched.caller, tree);
    Ok(Job::new(vouched, trail, move |it| async move { it.run(call, first, second, offer).await }))
}

impl Walker {
    async fn run(
        &self,
        call: PathCall,
        place: Place,
        other: Place,
        offer: Offer,
    ) -> Result<Conclusion, Stop> {
        match call {
            PathCall::Stat { follow } => {
                let (file, inode) = self.reach(place, follow).await?;
                Ok(Conclusion::Outcome(Outcome::Found(file, inode)))
            }
            PathCall::Access { mask, follow, effective } => {
                decline_unless(effective || self.vouched.is_real)?;
                let (_, inode) = self.reach(place, follow).await?;
                decline_unless(self.permits(&inode, mask)).map(|()| DONE)
            }
            PathCall::ReadLink => {
                let (file, inode) = self.reach(place, false).await?;
                if inode.kind != Kind::Symlink {
                    return Err(Stop::Fail(Errno::EINVAL));
                }
                self.target(file).await.map(Conclusion::Data)
            }
            PathCall::Open { flags, mode, binding, .. } => {
                self.open(place, flags, mode, binding, offer).await
            }
            PathCall::MakeDirectory { mode } => {
                let (dir, name) = self.vacancy(place).await?;
                let mode = mode & 0o1777 & !self.vouched.umask;
                self.create(dir, name, Kind::Directory, mode, Bytes::new()).await.map(|_| DONE)
            }
            PathCall::Symlink => {
                decline_unless(!other.1.is_empty())?;
                let (dir, name) = self.vacancy(place).await?;
                self.create(dir, name, Kind::Symlink, 0o777, other.1).await.map(|_| DONE)
            }
            PathCall::Unlink => {
                let (dir, name) = self.parent(place.0, place.1).await?;
                self.ask(dir.file, Op::Remove { name, directory: false }).await.map(|_| DONE)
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

    /// Finds or makes the file, and opens it for a blank if it can. Otherwise the kernel checks the
    /// right to open it, when it is shown the ticket.
    async fn open(
        &self,
        place: Place,
        flags: i32,
        mode: u16,
        binding: Binding,
        offer: Offer,
    ) -> Result<Conclusion, Stop> {
        let ((file, inode), created) = if flags & libc::O_CREAT == 0 {
            (self.reach(place, flags & libc::O_NOFOLLOW == 0).await?, false)
        } else {
            self.find_or_create(place, flags, mode & 0o7777 & !self.vouched.umask).await?
        };
        let is_directory = inode.kind == Kind::Directory;
        decline_unless(inode.kind == Kind::File || (is_directory && flags & libc::O_CREAT == 0))?;
        let user = (self.vouched.caller.uid, self.vouched.caller.gid);
        // A directory is opened by its own path, so the kernel needs no showing.
        let ticket = Ticket { binding, file, inode, created, user, shown: is_directory };
        let sort = Sort::of(&inode, flags);
        let access = sort.access();
        // The kernel keeps a running program from being written, and judges set-id bits.
        let is_plain = !is_directory
            && inode.mode & (SET_ID | 0o111) == 0
            && (created || (flags & libc::O_TRUNC == 0 && self.permits(&inode, access)));
        match if is_plain { offer } else { Offer::Unwanted } {
            Offer::Unwanted => Ok(Conclusion::Ticket(ticket)),
            Offer::Next(next, handle) if next == sort => {
                match self.ask_through(file, Some(handle), Op::Open { access }).await {
                    Err(failed @ Stop::Fail(Errno::EIO)) => Err(failed),
                    opened => Ok(Conclusion::Plain(ticket, sort, opened.ok().map(|_| handle))),
                }
            }
            Offer::Next(..) | Offer::OutOfStock => Ok(Conclusion::Plain(ticket, sort, None)),
        }
    }

    async fn find_or_create(
        &self,
        place: Place,
        flags: i32,
        mode: u16,
    ) -> Result<((FileId, Inode), bool), Stop> {
        let exclusive = flags & libc::O_EXCL != 0;
        let (dir, name) = self.parent(place.0, place.1).await?;
        match self.lookup(dir, &name).await {
            Ok(_) if exclusive => return Err(Stop::Fail(Errno::EEXIST)),
            Ok(found) => {
                return decline_unless(!self.is_suspect(dir, &found.1).await?)
                    .map(|()| (found, false));
            }
            Err(Stop::Fail(Errno::ENOENT)) => {}
            Err(stop) => return Err(stop),
        }
        // Whoever creates a file may open it whatever its mode, but the kernel will not know that.
        let needed = match flags & libc::O_ACCMODE {
            libc::O_RDONLY => 0o400,
            libc::O_WRONLY => 0o200,
            _ => 0o600,
        };
        decline_unless(
            mode & SET_ID == 0 && (mode & needed == needed || self.vouched.caller.uid == 0),
        )?;
        match self.create(dir.file, name, Kind::File, mode, Bytes::new()).await {
            Err(Stop::Fail(Errno::EEXIST)) if !exclusive => Err(Stop::Decline),
            created => Ok((created?, true)),
        }
    }

    async fn rename(&self, from: Place, to: Place, replace: bool) -> Result<Conclusion, Stop> {
        let (dir, name) = self.parent(from.0, from.1).await?;
        let (to_dir, to_name) = self.parent(to.0, to.1).await?;
        decline_unless(dir.file.volume == to_dir.file.volume)?;
        decline_unless(self.lookup(dir, &name).await?.1.kind != Kind::Directory)?;
        let mode = if replace { RenameMode::Replace } else { RenameMode::NoReplace };
        let rename = Op::Rename { name, to_dir: to_dir.file.inode, to_name, mode };
        self.ask(dir.file, rename).await.map(|_| DONE)
    }
}
