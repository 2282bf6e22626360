//! Answers the extended attribute queries that can be decided from a file's inode alone. `ls -l`
//! makes them for every file, and through the kernel each would cost a walk of the whole path.

use std::ffi::{c_char, c_void};

use emberfs_client::{Served, calls};
use emberfs_types::{Errno, Kind};
use libc::{AT_FDCWD, EOPNOTSUPP};

use crate::hook::{Followed, count, here, quiet_hook, string};

type Text = *const c_char;

unsafe fn refuse(path: Text, follow: bool, errno: i32) -> Served<usize> {
    match calls::stat(unsafe { here(path) }?, follow)? {
        Ok(found) if matches!(found.inode.kind, Kind::File | Kind::Directory) => {
            Some(Err(Errno(errno)))
        }
        Ok(_) => None,
        Err(errno) => Some(Err(errno)),
    }
}

unsafe fn list(path: Text, follow: bool) -> Served<usize> {
    match calls::stat(unsafe { here(path) }?, follow)? {
        Ok(found) => (!found.inode.has_xattrs).then_some(Ok(0)),
        Err(errno) => Some(Err(errno)),
    }
}

unsafe fn refuse_named(path: Text, name: Text, follow: bool) -> Served<usize> {
    let errno = match unsafe { string(name) }? {
        b"system.posix_acl_access" | b"system.posix_acl_default" => libc::ENODATA,
        b"security.selinux" => EOPNOTSUPP,
        // The kernel may give another error first, depending on who asks.
        _ => return None,
    };
    unsafe { refuse(path, follow, errno) }
}

quiet_hook!(getxattr(path: Text, name: Text, value: *mut c_void, len: usize) -> isize,
    needs [Followed::here(path)], |next| count(|| refuse_named(path, name, true), next));
quiet_hook!(lgetxattr(path: Text, name: Text, value: *mut c_void, len: usize) -> isize,
    needs [(AT_FDCWD, path)], |next| count(|| refuse_named(path, name, false), next));
quiet_hook!(listxattr(path: Text, names: *mut c_char, len: usize) -> isize,
    needs [Followed::here(path)], |next| count(|| list(path, true), next));
quiet_hook!(llistxattr(path: Text, names: *mut c_char, len: usize) -> isize,
    needs [(AT_FDCWD, path)], |next| count(|| list(path, false), next));
