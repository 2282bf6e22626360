//! A process that loses a privilege cannot keep it through its cache (R16).

use std::os::unix::fs::chown;
use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use super::{check, check_alone, warm};
use crate::{NOBODY, chmod, errno, in_child, is_root};

const STAFF: u32 = 50;

/// In a child: does `before`, caches a secret of the staff's, does `drop`, and looks again at once.
fn check_dropping(before: impl FnOnce(), drop: impl FnOnce(&Path), expected: i32) {
    check(|dir, _| {
        if !is_root() {
            return;
        }
        let (vault, secret) = (dir.join("vault"), dir.join("vault/secret"));
        fs::create_dir(&vault).and_then(|()| fs::write(&secret, "secret")).unwrap();
        chown(&vault, Some(1001), Some(STAFF)).unwrap();
        chmod(&vault, 0o770);
        let look = || {
            let readable = nix::unistd::eaccess(&secret, nix::unistd::AccessFlags::F_OK);
            [fs::metadata(&secret).map(|_| ()), readable.map_err(io::Error::from)]
        };
        in_child(|| {
            before();
            warm(dir, 1, || assert!(look()[0].is_ok()));
            assert!(look()[0].is_ok() && look()[0].is_ok());
            drop(dir);
            assert_eq!(look().map(errno), [expected; 2]);
        });
    });
}

/// Leaves the process able to become root again.
fn as_nobody(groups: &[u32]) {
    assert_eq!(unsafe { libc::syscall(libc::SYS_setresuid, -1, 0, -1) }, 0);
    assert_eq!(unsafe { libc::setgroups(groups.len(), groups.as_ptr()) }, 0);
    assert_eq!(unsafe { libc::syscall(libc::SYS_setresgid, -1, NOBODY, -1) }, 0);
    assert_eq!(unsafe { libc::syscall(libc::SYS_setresuid, -1, NOBODY, -1) }, 0);
}

#[test]
fn a_raw_change_of_user_ends_access_to_cached_names_at_once() {
    check_dropping(|| {}, |_| crate::privileges::become_nobody(), libc::EACCES);
}

#[test]
fn leaving_a_group_ends_access_to_cached_names_at_once() {
    let member = || as_nobody(&[STAFF]);
    check_dropping(member, |_| as_nobody(&[]), libc::EACCES);
}

#[test]
fn chroot_ends_access_to_cached_names_at_once() {
    check_dropping(|| {}, |dir| std::os::unix::fs::chroot(dir).unwrap(), libc::ENOENT);
}

#[test]
fn dropping_capabilities_behind_the_library_s_back_ends_access_within_ten_milliseconds() {
    let drop = |_: &Path| {
        let mut sets = rustix::thread::capabilities(None).unwrap();
        sets.effective = rustix::thread::CapabilitySet::empty();
        rustix::thread::set_capabilities(None, sets).unwrap();
        thread::sleep(Duration::from_millis(10));
    };
    check_dropping(|| {}, drop, libc::EACCES);
}

#[test]
fn closing_a_directory_ends_access_to_cached_names_at_once() {
    let member = || as_nobody(&[STAFF]);
    let close = |dir: &Path| {
        in_child(|| {
            assert_eq!(unsafe { libc::seteuid(0) }, 0);
            chmod(&dir.join("vault"), 0o700);
        });
        // This has the node check the process's credentials, so that its cached names count again.
        assert!(fs::metadata(dir.join("absent/")).is_err());
    };
    check_dropping(member, close, libc::EACCES);
}

#[test]
fn a_closed_directory_above_a_volume_is_not_searched() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let (closed, volume) = (cluster.mount(1).join("a"), cluster.mount(1).join("a/b/volume"));
        fs::create_dir_all(closed.join("b")).unwrap();
        chmod(&closed, 0o700);
        cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
        fs::write(volume.join("file"), "").unwrap();
        in_child(|| {
            crate::privileges::become_nobody();
            for _ in 0..3 {
                assert_eq!(errno(fs::metadata(volume.join("file"))), libc::EACCES);
            }
        });
    });
}
