//! A process that changes its credentials by raw system calls, and tells its node nothing (R16).

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, chown};
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use emberfs_shm::{Outcome, PathCall, Start};
use rustix::mount::{MountFlags, MountPropagationFlags, mount_change, mount_remount};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};

use super::{Liar, Scene, on_path};
use crate::privileges::become_nobody;
use crate::{Child, NOBODY, check_alone_raw, chmod, in_child, is_root};

const GROUP: u32 = 4242;

fn check(test: impl FnOnce(&Scene)) {
    check_alone_raw(|cluster| {
        if is_root() {
            let scene = Scene::set(cluster);
            in_child(|| test(&scene));
        }
    });
}

fn outwait_the_reading() {
    thread::sleep(Duration::from_millis(11));
}

/// Changes only the calling thread.
fn raw(call: libc::c_long, [first, second, third]: [u32; 3]) {
    assert_eq!(unsafe { libc::syscall(call, first, second, third) }, 0);
}

impl Liar {
    fn finds(&self, path: &str) -> bool {
        let request = on_path(Start::Mount, PathCall::Stat { follow: true }, NOBODY);
        matches!(self.ask(request, path.as_bytes()), Outcome::Found(..))
    }

    /// Has the node read the credentials, and then renew them.
    fn expect_to_find(&self, path: &str) {
        assert!(self.finds(path));
        outwait_the_reading();
        assert!(self.finds(path));
    }
}

#[test]
fn a_raw_drop_of_a_group_binds_a_forged_request_after_10_ms() {
    check(|scene| {
        chown(scene.mount.join("vault"), None, Some(GROUP)).unwrap();
        chmod(&scene.mount.join("vault"), 0o750);
        let set_groups = |groups: &[u32]| {
            raw(libc::SYS_setresuid, [0, 0, 0]);
            assert_eq!(
                unsafe { libc::syscall(libc::SYS_setgroups, groups.len(), groups.as_ptr()) },
                0
            );
            raw(libc::SYS_setresuid, [NOBODY, NOBODY, 0]);
        };
        raw(libc::SYS_setresgid, [NOBODY; 3]);
        set_groups(&[GROUP]);
        let liar = Liar::connect(scene);
        liar.expect_to_find("vault/secret");
        set_groups(&[]);
        outwait_the_reading();
        assert!(!liar.finds("vault/secret"));
    });
}

#[test]
fn a_raw_drop_of_capabilities_or_a_raw_chroot_binds_a_forged_request_after_10_ms() {
    check(|scene| {
        let none = CapabilitySet::empty();
        let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
        let chroot = || rustix::process::chroot(scene.socket.parent().unwrap());
        let drops: [&dyn Fn() -> _; 2] = [&|| set_capabilities(None, sets), &chroot];
        for drop in drops {
            in_child(|| {
                let liar = Liar::connect(scene);
                let request = on_path(Start::Mount, PathCall::Stat { follow: true }, 0);
                let finds = || matches!(liar.ask(request, b"vault/secret"), Outcome::Found(..));
                assert!(finds());
                drop().unwrap();
                outwait_the_reading();
                assert!(!finds());
            });
        }
    });
}

#[test]
fn a_raw_drop_binds_a_process_that_never_stops_calling_after_10_ms() {
    check(|scene| {
        let none = CapabilitySet::empty();
        let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
        let chroot = || rustix::process::chroot(scene.socket.parent().unwrap());
        let drops: [&dyn Fn() -> _; 2] = [&|| set_capabilities(None, sets), &chroot];
        for drop in drops {
            in_child(|| {
                let liar = Liar::connect(scene);
                let request = on_path(Start::Mount, PathCall::Stat { follow: true }, 0);
                let finds = || matches!(liar.ask(request, b"vault/secret"), Outcome::Found(..));
                let keep_calling = |how_long| {
                    let began = std::time::Instant::now();
                    while began.elapsed() <= how_long {
                        finds();
                    }
                };
                keep_calling(10 * emberfs_shm::RECHECK_AFTER);
                assert!(finds());
                drop().unwrap();
                keep_calling(emberfs_shm::RECHECK_AFTER);
                assert!(!finds());
            });
        }
    });
}

#[test]
fn a_new_user_namespace_binds_a_plain_process_after_10_ms() {
    check(|scene| {
        become_nobody();
        let liar = Liar::connect(scene);
        liar.expect_to_find("notice");
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWUSER) }, 0);
        outwait_the_reading();
        assert!(!liar.finds("notice"));
    });
}

#[test]
fn a_chroot_by_a_privileged_thread_binds_a_plain_process_after_10_ms() {
    check(|scene| {
        let (step, jail) = (Barrier::new(2), scene.socket.parent().unwrap());
        thread::scope(|scope| {
            let jailer = scope.spawn(|| (step.wait(), rustix::process::chroot(jail).unwrap()));
            raw(libc::SYS_setresgid, [NOBODY; 3]);
            raw(libc::SYS_setresuid, [NOBODY; 3]);
            let liar = Liar::connect(scene);
            let found = [(); 2].map(|()| (outwait_the_reading(), liar.finds("notice")).1);
            step.wait();
            jailer.join().unwrap();
            outwait_the_reading();
            assert_eq!((found, liar.finds("notice")), ([true; 2], false));
        });
    });
}

#[test]
fn a_raw_umask_is_noticed() {
    check(|scene| {
        chmod(&scene.mount, 0o777);
        become_nobody();
        let liar = Liar::connect(scene);
        for (name, umask) in [("first", 0o022), ("second", 0o077)] {
            rustix::process::umask(umask.into());
            outwait_the_reading();
            assert!(liar.finds("notice"));
            let mkdir = on_path(Start::Mount, PathCall::MakeDirectory { mode: 0o777 }, NOBODY);
            assert_eq!(liar.ask(mkdir, name.as_bytes()), Outcome::Done);
            assert_eq!(
                fs::metadata(scene.mount.join(name)).unwrap().mode() & 0o777,
                0o777 & !umask
            );
        }
    });
}

#[test]
fn processes_that_share_a_mount_table_all_see_one_remount() {
    check(|scene| {
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
        mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE).unwrap();
        let ((mut reports, report), (orders, mut order)) =
            (io::pipe().unwrap(), io::pipe().unwrap());
        let children = [(); 3].map(|()| {
            let child = Child::fork(|| {
                become_nobody();
                let liar = Liar::connect(scene);
                let found = [(); 2].map(|()| (outwait_the_reading(), liar.finds("notice")).1);
                (&report).write_all(&[0]).and_then(|()| (&orders).read_exact(&mut [0])).unwrap();
                assert_eq!((found, liar.finds("notice")), ([true; 2], false));
            });
            reports.read_exact(&mut [0]).unwrap();
            child
        });
        mount_remount(&scene.mount, MountFlags::BIND | MountFlags::RDONLY, "").unwrap();
        outwait_the_reading();
        order.write_all(&[0; 3]).unwrap();
        children.into_iter().for_each(Child::wait);
    });
}

#[test]
fn two_shards_both_see_one_remount() {
    check(|scene| {
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
        mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE).unwrap();
        let second = Scene {
            socket: scene.socket.with_extension("sock.1"),
            mount: scene.mount.clone(),
            ..*scene
        };
        let liars = [scene, &second].map(Liar::connect);
        let request = on_path(Start::Mount, PathCall::Stat { follow: true }, 0);
        let are_served = || {
            let outcomes = liars.each_ref().map(|it| it.ask(request, b"notice"));
            outcomes.map(|it| matches!(it, Outcome::Found(..) | Outcome::Elsewhere(_)))
        };
        assert_eq!(are_served(), [true; 2]);
        mount_remount(&scene.mount, MountFlags::BIND | MountFlags::RDONLY, "").unwrap();
        outwait_the_reading();
        assert_eq!(are_served(), [false; 2]);
    });
}
