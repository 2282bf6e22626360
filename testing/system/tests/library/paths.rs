//! The node walks a path as the kernel would.

use std::ffi::CString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, chown, symlink};
use std::path::Path;
use std::{env, mem};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::Mode;
use rustix::mount::{
    MountFlags, MountPropagationFlags, mount, mount_bind, mount_change, mount_remount,
};

use crate::{NOBODY, check, check_raw, counts, create, errno, in_child, is_root, served};

#[test]
fn calls_on_names_ask_the_kernel_nothing() {
    check(|dir, other| {
        drop(create(&dir.join("draft")));
        env::set_current_dir(dir).unwrap();
        served(dir, || {
            fs::create_dir("new").unwrap();
            fs::hard_link("draft", dir.join("new/mail")).unwrap();
            fs::rename("new/mail", "new/../new/./seen").unwrap();
            fs::remove_file(dir.join("draft")).unwrap();
            symlink(dir.join("new"), "link").unwrap();
            assert_eq!(fs::read_link("link").unwrap(), dir.join("new"));
            assert_eq!(fs::metadata("link/seen").unwrap().nlink(), 1);
            assert_eq!(errno(File::open("draft")), libc::ENOENT);
            assert_eq!(errno(File::create_new("new/seen")), libc::EEXIST);
        });
        assert!(rustix::fs::stat(other.join("new/seen")).is_ok());
    });
}

#[test]
fn a_chown_of_nothing_is_served_and_sets_the_change_time_unlike_a_utimensat_of_nothing() {
    check(|dir, _| {
        let path = dir.join("maildirfolder");
        fs::write(&path, "").unwrap();
        let changed = || fs::metadata(&path).map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
        let (text, before) = (CString::new(path.to_str().unwrap()).unwrap(), changed());
        let times = [libc::timespec { tv_sec: 0, tv_nsec: libc::UTIME_OMIT }; 2];
        assert_eq!(unsafe { libc::utimensat(libc::AT_FDCWD, text.as_ptr(), times.as_ptr(), 0) }, 0);
        assert_eq!(changed(), before);
        served(dir, || chown(&path, None, None).unwrap());
        assert_ne!(changed(), before);
    });
}

#[test]
fn a_directory_is_synced_without_the_kernel_and_keeps_its_place() {
    check_raw(|dir, _| {
        fs::create_dir_all(dir.join("box/new")).unwrap();
        let new = File::open(dir.join("box/new")).unwrap();
        served(dir, || new.sync_all().unwrap());
        rustix::process::fchdir(&new).unwrap();
        assert_eq!(env::current_dir().unwrap(), dir.join("box/new"));
        assert_eq!(errno(File::options().write(true).open(dir)), libc::EISDIR);
    });
}

#[test]
fn a_path_that_was_just_walked_is_walked_anew_once_a_directory_on_it_has_changed() {
    check(|near, far| {
        // Through the primary and another node, with the change made on either.
        let pairs = [(near, near), (near, far), (far, near)];
        for (round, (dir, other)) in pairs.into_iter().enumerate() {
            let [dir, other] = [dir, other].map(|it| it.join(round.to_string()));
            fs::create_dir_all(dir.join("a/b")).unwrap();
            let look = || fs::metadata(dir.join("a/b/file"));
            drop(create(&dir.join("a/b/file")));
            rustix::fs::rename(other.join("a"), other.join("moved")).unwrap();
            assert_eq!(errno(look()), libc::ENOENT);
            rustix::fs::rename(other.join("moved"), other.join("a")).unwrap();
            if is_root() {
                chown(dir.join("a"), Some(NOBODY), None).unwrap();
                in_child(|| {
                    crate::privileges::become_nobody();
                    look().unwrap();
                    served(&dir, || look().unwrap());
                    rustix::fs::chmod(other.join("a"), Mode::empty()).unwrap();
                    assert_eq!(errno(look()), libc::EACCES);
                });
            }
        }
    });
}

#[test]
fn a_new_file_obeys_a_umask_that_was_set_behind_the_library() {
    check_raw(|dir, _| {
        for umask in [0o022, 0o077, 0o777] {
            rustix::process::umask(Mode::from_bits_retain(umask));
            let file = create(&dir.join(umask.to_string()));
            assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o666 & !umask);
        }
    });
}

/// The bytes of a `struct stat`, or the error.
fn stat(call: impl FnOnce(*mut libc::stat) -> i64) -> Result<[u8; size_of::<libc::stat>()], i32> {
    let mut stat: libc::stat = unsafe { mem::zeroed() };
    if call(&raw mut stat) == 0 {
        Ok(unsafe { mem::transmute_copy(&stat) })
    } else {
        Err(nix::Error::last_raw())
    }
}

#[test]
fn stat_of_any_path_is_byte_for_byte_the_kernel_s() {
    check(|dir, _| {
        env::set_current_dir(dir).unwrap();
        fs::create_dir_all("d/d").unwrap();
        for at in [".", "d", "d/d"].map(Path::new) {
            fs::write(at.join("f"), "contents").unwrap();
            let targets =
                [("up", ".."), ("down", "d/"), ("file", "f"), ("slash", "f/"), ("loop", "loop")];
            let targets = targets.into_iter().chain([("gone", "x"), ("out", "/dev/null")]);
            for (name, target) in targets.chain([("in", dir.join("d").to_str().unwrap())]) {
                symlink(target, at.join(name)).unwrap();
            }
        }
        let long = "n".repeat(256);
        let names = [
            "d", "d", "d", "f", "down", "in", "up", "file", "slash", "loop", "gone", "out", ".",
            "", &long,
        ];
        let (start, mut rng) = (File::open("d").unwrap(), SmallRng::seed_from_u64(1));
        for _ in 0..3000 {
            let components = (0..rng.random_range(1..4)).map(|_| *names.choose(&mut rng).unwrap());
            let path = components.collect::<Vec<_>>().join("/");
            let prefix = [format!("{}/", dir.display()), "./".into(), "d/../".into()];
            let path = CString::new(prefix.choose(&mut rng).unwrap().clone() + &path).unwrap();
            let at = *[libc::AT_FDCWD, start.as_raw_fd()].choose(&mut rng).unwrap();
            let flags = *[0, libc::AT_SYMLINK_NOFOLLOW].choose(&mut rng).unwrap();
            let ours = stat(|out| unsafe { libc::fstatat(at, path.as_ptr(), out, flags) }.into());
            let raw = stat(|out| unsafe {
                libc::syscall(libc::SYS_newfstatat, at, path.as_ptr(), out, flags)
            });
            // Other tests change the top directory.
            let is_top =
                |stat: &[u8; _]| unsafe { mem::transmute_copy::<_, libc::stat>(stat) }.st_ino == 1;
            assert!(
                ours == raw || [ours, raw].iter().all(|it| it.as_ref().is_ok_and(is_top)),
                "{path:?} from {at}"
            );
        }
        assert!(counts(dir, std::process::id()).served > 1500);
    });
}

#[test]
fn mounts_that_are_made_later_are_obeyed() {
    check(|dir, _| {
        if !is_root() {
            return;
        }
        fs::create_dir(dir.join("covered")).unwrap();
        fs::write(dir.join("covered/file"), "").unwrap();
        let in_own_namespace = |test: &dyn Fn()| {
            in_child(|| {
                assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
                mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE)
                    .unwrap();
                fs::metadata(dir).unwrap();
                served(dir, || fs::metadata(dir.join("covered/file")).unwrap());
                test();
            });
        };
        in_own_namespace(&|| {
            mount("tmpfs", dir.join("covered"), "tmpfs", MountFlags::empty(), None).unwrap();
            assert_eq!(errno(fs::metadata(dir.join("covered/file"))), libc::ENOENT);
        });
        in_own_namespace(&|| {
            mount_remount(dir.parent().unwrap(), MountFlags::BIND | MountFlags::RDONLY, "")
                .unwrap();
            assert_eq!(errno(fs::remove_file(dir.join("covered/file"))), libc::EROFS);
        });
        in_own_namespace(&|| {
            mount_bind(dir.join("covered"), "/mnt").unwrap();
            mount_remount("/mnt", MountFlags::BIND | MountFlags::RDONLY, "").unwrap();
            env::set_current_dir("/mnt").unwrap();
            assert_eq!(errno(fs::remove_file("file")), libc::EROFS);
        });
    });
}

#[test]
fn the_extended_attributes_that_ls_asks_for_are_refused_as_the_kernel_refuses_them() {
    // Kernels differ in which of the two they give for an ACL.
    let alike = |errno| if errno == libc::ENODATA { libc::EOPNOTSUPP } else { errno };
    check(|dir, _| {
        fs::write(dir.join("file"), "").unwrap();
        for path in [dir.join("file"), dir.into(), dir.join("absent")] {
            let text = std::ffi::CString::new(path.to_str().unwrap()).unwrap();
            let (text, none) = (text.as_ptr(), std::ptr::null_mut());
            let failure = |result| nix::errno::Errno::result(result).unwrap_err() as i32;
            let raw = |result: rustix::io::Result<usize>| result.unwrap_err().raw_os_error();
            for name in [c"system.posix_acl_access", c"system.posix_acl_default"] {
                let get = || failure(unsafe { libc::getxattr(text, name.as_ptr(), none, 0) });
                let expected = raw(rustix::fs::getxattr(&path, name, &mut [0; 9]));
                assert_eq!(alike(served(dir, get)), alike(expected));
            }
            let list =
                || nix::errno::Errno::result(unsafe { libc::llistxattr(text, none.cast(), 0) });
            let expected = rustix::fs::llistxattr(&path, &mut [0; 9]);
            assert_eq!(
                served(dir, list).map(isize::cast_unsigned).map_err(|errno| errno as i32),
                expected.map_err(rustix::io::Errno::raw_os_error)
            );
        }
    });
}
