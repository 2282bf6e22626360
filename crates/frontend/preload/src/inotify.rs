//! Tells the node of each watch as it is added. It would otherwise find the watch a moment later, in `/proc`.

use std::ffi::{CStr, c_char, c_int};

use emberfs_client::calls;
use libc::AT_FDCWD;

use crate::hook::{Followed, hook};

hook!(inotify_add_watch(fd: c_int, path: *const c_char, mask: u32) -> c_int,
    needs [Followed(AT_FDCWD, path, if mask & libc::IN_DONT_FOLLOW == 0 { 0 } else { libc::AT_SYMLINK_NOFOLLOW })], |next| {
    let watch = next();
    if watch >= 0 {
        calls::note_watch(CStr::from_ptr(path), mask & libc::IN_DONT_FOLLOW == 0);
    }
    watch
});
