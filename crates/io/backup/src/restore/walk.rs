//! Follows the paths to a restore's target and below it, which other users may have prepared.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{self, Path, PathBuf};

use rustix::fs::{Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

/// How many symbolic links the path may lead through, as in Linux.
const LINKS_MAX: usize = 40;

/// The users whom the backup shows to have had control of the restored path.
#[derive(Default)]
pub struct Owners {
    /// The owner of the restored directory, or those of the restored file and of its directory.
    pub of_target: Vec<u32>,
    /// Those, and the owners of the directories above.
    pub of_path: Vec<u32>,
    /// The directories on the way that not everybody could enter and list, by name.
    pub private: Vec<(std::ffi::OsString, crate::index::Attributes)>,
}

/// Opens a directory one name at a time. With `makes`, it makes those that are missing, and only this user
/// may enter the last. One that was private gets its owner and mode back.
///
/// It follows only the links of root and of this user, and reads each itself, since one of those may lead to
/// another user's. It refuses a stranger's directory as the target, and on the way if anyone could have made it.
pub fn open(path: &Path, owners: &Owners, makes: bool) -> io::Result<OwnedFd> {
    let trusted = [0, rustix::process::geteuid().as_raw()];
    let expect_owner = |name: &OsStr, uid, owners: &[u32]| {
        if trusted.contains(&uid) || owners.contains(&uid) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} belongs to uid {uid}, who does not own what is to be restored. Choose another \
             directory, or change its owner",
            name.display()
        )))
    };
    let open = |dir: &OwnedFd, name: &OsStr, flags| {
        rustix::fs::openat(dir, name, flags | OFlags::CLOEXEC, Mode::empty())
    };
    let steps = |path: &Path, may_make| -> Vec<_> {
        path.iter().rev().map(|name| (name.to_owned(), may_make)).collect()
    };
    let mut dir = rustix::fs::open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let (mut left, mut links, mut is_public) = (steps(&path::absolute(path)?, makes), 0, false);
    while let Some((name, may_make)) = left.pop() {
        let private = owners.private.iter().find(|it| it.0 == name && !left.is_empty());
        let mode =
            Mode::from_raw_mode(if left.is_empty() || private.is_some() { 0o700 } else { 0o755 });
        let created = may_make.then(|| rustix::fs::mkdirat(&dir, &name, mode));
        let next = open(&dir, &name, OFlags::PATH | OFlags::NOFOLLOW);
        let next =
            next.map_err(|error| created.and_then(rustix::io::Result::err).unwrap_or(error))?;
        let found = rustix::fs::fstat(&next)?;
        if FileType::from_raw_mode(found.st_mode) != FileType::Symlink {
            if is_public {
                expect_owner(&name, found.st_uid, &owners.of_path)?;
            }
            if let (Some((_, kept)), Some(Ok(())), [_, 0]) = (private, created, trusted)
                && found.st_uid == 0
            {
                let new_dir = open(&next, ".".as_ref(), OFlags::DIRECTORY)?;
                std::os::unix::fs::fchown(&new_dir, Some(kept.uid), Some(kept.gid))?;
                rustix::fs::fchmod(&new_dir, Mode::from_raw_mode(kept.mode))?;
            }
            (dir, is_public) = (next, Mode::from_raw_mode(found.st_mode).contains(Mode::WOTH));
        } else if !trusted.contains(&found.st_uid) {
            let (name, uid) = (name.display(), found.st_uid);
            let text = format!("{name} is a symbolic link of uid {uid}. Remove it");
            return Err(io::Error::other(text));
        } else if links == LINKS_MAX {
            return Err(Errno::LOOP.into());
        } else {
            links += 1;
            let contents = rustix::fs::readlinkat(&next, "", Vec::new())?;
            left.extend(steps(OsStr::from_bytes(contents.as_bytes()).as_ref(), false));
        }
    }
    let dir = open(&dir, ".".as_ref(), OFlags::DIRECTORY)?;
    expect_owner("it".as_ref(), rustix::fs::fstat(&dir)?.st_uid, &owners.of_target)?;
    Ok(dir)
}

/// The first thing at or below `path` that is not a directory. Its path may be too long for one call.
pub fn first_file(path: &Path) -> io::Result<Option<PathBuf>> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let (mut path, mut way) = (path.to_owned(), Vec::new());
    let mut opened = rustix::fs::open(&path, flags, Mode::empty());
    loop {
        match opened {
            Err(Errno::NOTDIR | Errno::LOOP) => return Ok(Some(path)),
            opened => way.push(Dir::new(opened?)?),
        }
        opened = loop {
            let Some(dir) = way.last_mut() else { return Ok(None) };
            let Some(entry) = dir.next().transpose()? else {
                way.pop();
                path.pop();
                continue;
            };
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if name != "." && name != ".." {
                path.push(name);
                break rustix::fs::openat(dir.fd()?, name, flags, Mode::empty());
            }
        };
    }
}
