//! A thread that changes its own credentials or umask is judged by those (R16).

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::thread;

use crate::{LAZY, NOBODY, check_with, chmod, create, errno, in_child, is_root, wait_until_served};

/// In a child: does `before`, and then `act` on a second thread.
fn check_thread(before: fn(&Path), act: fn(&Path)) {
    check_with(LAZY, |dir, _| {
        if !is_root() {
            return;
        }
        chmod(dir, 0o777);
        in_child(|| {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            before(dir);
            thread::scope(|scope| drop(scope.spawn(|| act(dir))));
        });
    });
}

fn make_secret(dir: &Path, (uid, gid): (u32, u32), mode: u32) {
    create(&dir.join("secret"));
    chown(dir.join("secret"), Some(uid), Some(gid)).unwrap();
    chmod(&dir.join("secret"), mode);
}

#[test]
fn a_thread_that_sets_its_file_system_user_is_that_user() {
    check_thread(
        |dir| make_secret(dir, (0, 0), 0o600),
        |dir| {
            unsafe { libc::syscall(libc::SYS_setfsuid, NOBODY) };
            assert_eq!(errno(File::open(dir.join("secret"))), libc::EACCES);
            assert_eq!(create(&dir.join("made")).metadata().unwrap().uid(), NOBODY);
        },
    );
}

#[test]
fn a_thread_that_sets_its_group_is_in_that_group() {
    check_thread(
        |_| {},
        |dir| {
            assert_eq!(unsafe { libc::syscall(libc::SYS_setresgid, -1, 77, -1) }, 0);
            assert_eq!(create(&dir.join("made")).metadata().unwrap().gid(), 77);
        },
    );
}

#[test]
fn a_thread_that_sets_its_group_without_libc_is_in_that_group_within_ten_milliseconds() {
    check_thread(
        |_| {},
        |dir| {
            fs::metadata(dir).unwrap();
            rustix::thread::set_thread_res_gid(None, rustix::fs::Gid::from_raw(77), None).unwrap();
            thread::sleep(std::time::Duration::from_millis(10));
            assert_eq!(create(&dir.join("made")).metadata().unwrap().gid(), 77);
        },
    );
}

#[test]
fn a_thread_that_drops_its_capabilities_is_not_root() {
    const VERSION_3: u32 = 0x2008_0522;
    unsafe extern "C" {
        fn capset(header: *const [u32; 2], sets: *const [u32; 6]) -> i32;
    }
    check_thread(
        |dir| make_secret(dir, (NOBODY, NOBODY), 0o600),
        |dir| {
            assert_eq!(unsafe { capset(&[VERSION_3, 0], &[0; 6]) }, 0);
            assert_eq!(errno(File::open(dir.join("secret"))), libc::EACCES);
        },
    );
}

#[test]
fn a_thread_with_a_umask_of_its_own_creates_files_with_it() {
    check_thread(
        |_| _ = unsafe { libc::umask(0o022) },
        |dir| {
            assert_eq!(unsafe { libc::unshare(libc::CLONE_FS) }, 0);
            unsafe { libc::umask(0o077) };
            assert_eq!(create(&dir.join("made")).metadata().unwrap().mode() & 0o777, 0o600);
        },
    );
}
