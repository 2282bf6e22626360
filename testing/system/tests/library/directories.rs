//! Calls in a directory whose path can no longer be followed go where they would on the mount (R15).

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::{env, io, iter};

use crate::{
    Child, LAZY, NOBODY, builder, check_alone_with, check_with, chmod, create, in_child, is_root,
    wait_until_served,
};

/// Runs a test in a process that has one thread.
fn check(test: impl FnOnce(&Path, &Path)) {
    check_with(LAZY, |dir, other| {
        in_child(|| {
            wait_until_served(dir, || drop(fs::metadata(dir)));
            test(dir, other);
        });
    });
}

#[test]
fn no_path_leads_from_a_removed_working_directory_to_the_machine_s_root() {
    check(|dir, other| {
        let victim = tempfile::NamedTempFile::new().unwrap();
        let path = format!("../../..{}", victim.path().display());
        fs::create_dir_all(dir.join("a/b/c")).unwrap();
        env::set_current_dir(dir.join("a/b/c")).unwrap();
        rustix::fs::rmdir(other.join("a/b/c")).unwrap();
        assert!(!Command::new("rm").arg(&path).output().unwrap().status.success());
        assert!(rustix::fs::unlink(&path).is_err());
        assert!(victim.path().exists());
    });
}

#[test]
fn a_tree_that_is_deeper_than_a_path_can_be_is_removed() {
    check(|dir, _| {
        let (top, name) = (dir.join("top"), "x".repeat(200));
        fs::create_dir(&top).unwrap();
        rustix::process::chdir(&top).unwrap();
        for _ in 0..25 {
            rustix::fs::mkdir(&name, rustix::fs::Mode::RWXU).unwrap();
            rustix::process::chdir(&name).unwrap();
        }
        rustix::process::chdir("/").unwrap();
        fs::remove_dir_all(&top).unwrap();
    });
}

#[test]
fn directories_that_were_entered_or_opened_stay_usable_beneath_one_that_is_closed() {
    check(|dir, _| {
        if !is_root() {
            return;
        }
        let home = dir.join("homes/ada");
        fs::create_dir_all(home.join("mail")).unwrap();
        create(&home.join("mail/letter"));
        chmod(&dir.join("homes"), 0o700);
        chmod(&home, 0o777);
        env::set_current_dir(&home).unwrap();
        let before = File::open(home.join("mail")).unwrap();
        assert_eq!(unsafe { libc::seteuid(NOBODY) }, 0);

        assert!(!unsafe { libc::fopen(c"new".as_ptr(), c"w".as_ptr()) }.is_null());
        in_child(|| assert_eq!(env::current_dir().unwrap(), home));
        for mail in [before, File::open("mail").unwrap()] {
            let entered = unsafe { libc::fchdir(mail.as_raw_fd()) };
            assert_eq!(entered, 0, "{}", io::Error::last_os_error());
            rustix::fs::stat("letter").unwrap();
        }
    });
}

#[test]
fn a_removed_directory_does_not_fail_a_poll_of_other_descriptors() {
    check(|dir, other| {
        fs::create_dir(dir.join("gone")).unwrap();
        let files = [File::open(dir.join("gone")).unwrap(), create(&dir.join("file"))];
        rustix::fs::rmdir(other.join("gone")).unwrap();
        let entry =
            |it: &File| libc::pollfd { fd: it.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        let mut polled = files.each_ref().map(entry);
        assert_eq!(unsafe { libc::poll(polled.as_mut_ptr(), 2, 0) }, 2);
        assert_eq!(polled[1].revents, libc::POLLIN);
    });
}

#[test]
fn a_removed_directory_can_be_passed_to_a_child() {
    check(|dir, other| {
        fs::create_dir(dir.join("gone")).unwrap();
        let gone = File::open(dir.join("gone")).unwrap();
        rustix::fs::rmdir(other.join("gone")).unwrap();
        in_child(|| {
            let flags = rustix::fs::fcntl_getfl(&gone).unwrap();
            assert!(!flags.contains(rustix::fs::OFlags::PATH), "the child has lost its directory");
            assert_eq!(rustix::fs::fstat(&gone).unwrap().st_nlink, 0);
            rustix::process::fchdir(&gone).unwrap();
            assert_eq!(crate::errno(env::current_dir()), libc::ENOENT);
            assert_eq!(crate::errno(File::create("new")), libc::ENOENT);
            let number = |path: &Path| rustix::fs::stat(path).unwrap().st_ino;
            assert_eq!(number("..".as_ref()), number(dir));
        });
        assert_eq!(fs::read_dir(dir).unwrap().count(), 0);
    });
}

#[test]
#[should_panic(expected = "the child has lost its directory")]
fn known_bug_a_removed_tree_can_be_passed_to_a_child() {
    check(|dir, other| {
        fs::create_dir_all(dir.join("tree/gone")).unwrap();
        let gone = File::open(dir.join("tree/gone")).unwrap();
        for name in ["tree/gone", "tree"] {
            rustix::fs::rmdir(other.join(name)).unwrap();
        }
        in_child(|| {
            let flags = rustix::fs::fcntl_getfl(&gone).unwrap();
            assert!(!flags.contains(rustix::fs::OFlags::PATH), "the child has lost its directory");
        });
    });
}

/// The kernel would grant it without asking the node, so every machine could have it at once.
#[test]
fn a_lock_on_a_directory_is_refused() {
    crate::check(|dir, other| {
        let raw = File::from(crate::raw_open(other, rustix::fs::OFlags::DIRECTORY));
        for dir in [File::open(dir).unwrap(), raw] {
            assert_eq!(crate::errno(dir.lock()), libc::ENOLCK);
            assert_eq!(crate::errno(dir.lock_shared()), libc::ENOLCK);
            dir.unlock().unwrap();
        }
        let local = tempfile::tempdir().unwrap();
        File::open(local.path()).unwrap().lock().unwrap();
    });
}

/// Uses a directory after a reload, in a process that has run out of descriptors and then closed so many.
fn check_reload_with_free_numbers(free: usize) {
    check_alone_with(LAZY, builder(), |cluster| {
        let (mut ours, mut theirs) = UnixStream::pair().unwrap();
        let child = Child::fork(|| {
            let limit = libc::rlimit { rlim_cur: 64, rlim_max: 64 };
            assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &raw const limit) }, 0);
            fs::metadata(cluster.mount(1)).unwrap();
            let dir = File::open(cluster.mount(1)).unwrap();
            let mut copies: Vec<_> = iter::from_fn(|| theirs.try_clone().ok()).collect();
            copies.drain(..free);
            dir.sync_all().unwrap();
            theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            dir.sync_all().expect("the directory cannot be used");
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();
        cluster.reload(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
        ours.write_all(&[0]).unwrap();
        child.wait();
    });
}

#[test]
fn a_directory_works_after_a_reload_in_a_process_that_has_only_low_numbers_free() {
    check_reload_with_free_numbers(3);
}

#[test]
#[should_panic(expected = "the directory cannot be used")]
fn known_bug_a_directory_works_after_a_reload_in_a_process_that_has_no_number_free() {
    check_reload_with_free_numbers(0);
}
