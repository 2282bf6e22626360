//! The C library's streams bypass our hooks, so the descriptor under one must be real (R15).

use std::ffi::{CString, c_int};
use std::fs::{self, File};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::{LAZY, check_with, create, in_child, raw_contents, wait_until_served};

/// In a process without threads, has `reopen` put a new file under the number of a stream.
fn check_reopening(reopen: fn(c_int, &Path)) {
    check_with(LAZY, |dir, _| {
        in_child(|| unsafe {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            let old = CString::new(dir.join("old").as_os_str().as_bytes()).unwrap();
            let log = libc::fopen(old.as_ptr(), c"a".as_ptr());
            reopen(libc::fileno(log), &dir.join("new"));
            libc::fputs(c"line".as_ptr(), log);
            assert_eq!(libc::fclose(log), 0);
        });
        assert_eq!(raw_contents(&dir.join("new")), b"line");
    });
}

#[test]
fn a_stream_writes_to_the_file_that_dup2_puts_under_it() {
    check_reopening(|number, path| {
        assert_eq!(unsafe { libc::dup2(create(path).as_raw_fd(), number) }, number);
    });
}

#[test]
fn a_stream_writes_to_the_file_that_is_opened_with_its_number() {
    check_reopening(|number, path| {
        unsafe { libc::close(number) };
        assert_eq!(create(path).into_raw_fd(), number);
    });
}

#[test]
fn a_temporary_stream_writes_to_the_file_that_is_opened_with_its_number() {
    check_with(LAZY, |dir, _| unsafe {
        wait_until_served(dir, || drop(fs::metadata(dir)));
        let stream = libc::tmpfile();
        libc::close(libc::fileno(stream));
        assert_eq!(create(&dir.join("new")).into_raw_fd(), libc::fileno(stream));
        libc::fputs(c"line".as_ptr(), stream);
        assert_eq!(libc::fclose(stream), 0);
    });
}

#[test]
fn a_stream_writes_to_the_file_that_dup_gives_its_number() {
    check_reopening(|number, path| {
        let new: File = create(path);
        unsafe { libc::close(number) };
        assert_eq!(unsafe { libc::dup(new.as_raw_fd()) }, number);
    });
}
