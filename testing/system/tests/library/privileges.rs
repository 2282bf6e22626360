//! A privilege that is dropped behind the library's back is not kept through its channel (R16).

use std::ffi::CString;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use emberfs_harness::Cluster;
use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_change, unmount,
};
use rustix::process::{Gid, Uid, chroot};
use rustix::thread::{
    CapabilitySet, capabilities, set_capabilities, set_thread_groups, set_thread_res_gid,
    set_thread_res_uid,
};

use crate::{
    NOBODY, check_alone_raw as check_alone, check_raw as check, chmod, create, errno, in_child,
    is_root, raw_contents, served,
};

const ALICE: u32 = 1001;
const STAFF: u32 = 50;

pub fn become_nobody() {
    let (uid, gid) = (Uid::from_raw(NOBODY), Gid::from_raw(NOBODY));
    set_thread_groups(&[]).unwrap();
    set_thread_res_gid(gid, gid, gid).unwrap();
    set_thread_res_uid(uid, uid, uid).unwrap();
}

pub fn switch_to(uid: u32) {
    set_thread_res_uid(None, Uid::from_raw(uid), None).unwrap();
}

/// In a child: does `before`, shows that the library serves it a secret of Alice's and the staff's,
/// does `drop`, and shows that the secret is then out of reach.
fn check_dropping(before: impl FnOnce(), drop: impl FnOnce(&Path), expected: i32) {
    check(|dir, _| {
        if !is_root() {
            return;
        }
        let (vault, secret) = (dir.join("vault"), dir.join("vault/secret"));
        fs::create_dir(&vault).unwrap();
        fs::write(&secret, "secret").unwrap();
        chown(&vault, Some(ALICE), Some(STAFF)).unwrap();
        chmod(&vault, 0o770);
        in_child(|| {
            let mut held = create(&dir.join("held"));
            before();
            fs::metadata(&secret).unwrap();
            served(dir, || fs::metadata(&secret).unwrap());
            drop(dir);
            assert_eq!(errno(fs::metadata(&secret)), expected);
            assert_eq!(errno(File::open(&secret)), expected);
            assert_eq!(errno(fs::remove_file(&secret)), expected);
            assert_eq!(errno(File::create(vault.join("planted"))), expected);
            held.write_all(b"still open").and_then(|()| held.sync_all()).unwrap();
        });
        assert_eq!(raw_contents(&dir.join("held")), b"still open");
    });
}

#[test]
fn setuid_takes_effect_at_once() {
    check_dropping(|| {}, |_| become_nobody(), libc::EACCES);
}

#[test]
fn seteuid_takes_effect_at_once() {
    check_dropping(|| switch_to(ALICE), |_| (switch_to(0), switch_to(NOBODY)).1, libc::EACCES);
}

#[test]
fn setgroups_takes_effect_at_once() {
    let join = |groups: &[Gid]| {
        switch_to(0);
        set_thread_groups(groups).unwrap();
        switch_to(NOBODY);
    };
    check_dropping(|| join(&[Gid::from_raw(STAFF)]), |_| join(&[]), libc::EACCES);
}

#[test]
fn root_without_its_capabilities_is_not_root() {
    let drop = |_: &Path| {
        let mut sets = capabilities(None).unwrap();
        sets.effective = CapabilitySet::empty();
        set_capabilities(None, sets).unwrap();
    };
    check_dropping(|| {}, drop, libc::EACCES);
}

#[test]
fn root_in_a_user_namespace_of_its_own_is_not_root() {
    let drop = |_: &Path| {
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWUSER) }, 0);
        // It still calls itself 0. A kernel that does not allow that has no such danger.
        let _ = fs::write("/proc/self/uid_map", "0 0 1");
    };
    check_dropping(|| {}, drop, libc::EACCES);
}

#[test]
fn chroot_takes_effect_at_once() {
    check_dropping(|| {}, |dir| chroot(dir).unwrap(), libc::ENOENT);
}

#[test]
fn a_process_that_switches_users_is_served_as_each_of_them() {
    check(|dir, _| {
        if !is_root() {
            return;
        }
        chmod(dir, 0o777);
        in_child(|| {
            for (turn, uid) in [ALICE, NOBODY, ALICE].into_iter().enumerate() {
                switch_to(uid);
                let path = dir.join(turn.to_string());
                drop(create(&path));
                assert_eq!(served(dir, || fs::metadata(&path).unwrap().uid()), uid);
                switch_to(0);
            }
        });
    });
}

#[test]
fn a_forked_child_has_no_part_of_its_parent_s_log() {
    check(|dir, _| {
        fs::metadata(dir).unwrap();
        let has_log = || fs::read_to_string("/proc/self/maps").unwrap().contains("process-logs");
        assert!(has_log());
        in_child(|| assert!(!has_log()));
    });
}

#[test]
fn a_mount_behind_a_closed_directory_is_out_of_reach() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let path = cluster.mount(1).join("public");
        fs::write(&path, "").unwrap();
        chmod(cluster.dir(), 0o700);
        in_child(|| {
            fs::metadata(&path).unwrap();
            become_nobody();
            assert_eq!(errno(fs::metadata(&path)), libc::EACCES);
        });
    });
}

/// A mount of our type that names a real node as its source, as `fusermount3` lets any user make.
/// Nobody serves it.
struct ForgedMount(PathBuf);

impl ForgedMount {
    fn new(cluster: &Cluster, owner: u32) -> Self {
        let config = emberfs_admin::Config::load(&cluster.node_dir(1).join("config.toml"));
        let point = cluster.dir().join(format!("home-{owner}"));
        fs::create_dir(&point).unwrap();
        let device = File::options().read(true).write(true).open("/dev/fuse").unwrap();
        let fd = device.as_raw_fd();
        let data = CString::new(format!("fd={fd},rootmode=40000,user_id={owner},group_id={owner}"));
        let (source, flags) = (config.unwrap().runtime_dir(), MountFlags::NOSUID);
        mount(source, &point, "fuse.emberfs", flags, &*data.unwrap()).unwrap();
        Self(point)
    }
}

impl Drop for ForgedMount {
    fn drop(&mut self) {
        _ = unmount(&self.0, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
    }
}

#[test]
fn a_mount_that_only_names_a_node_does_not_lead_to_that_node_s_files() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let inbox = cluster.mount(1).join("inbox");
        fs::write(&inbox, "mail").unwrap();
        // Root seems to own a mount that was made in a user namespace.
        for owner in [ALICE, 0] {
            in_child(|| {
                assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
                let private = MountPropagationFlags::PRIVATE | MountPropagationFlags::REC;
                mount_change("/", private).unwrap();
                let forged = ForgedMount::new(cluster, owner);
                in_child(|| {
                    // A delivery agent looks at a home as its user, and then goes on as root.
                    for uid in [0, owner, 0] {
                        switch_to(uid);
                        fs::metadata(&inbox).unwrap();
                        assert!(fs::metadata(forged.0.join("inbox")).is_err());
                    }
                    assert!(fs::remove_file(forged.0.join("inbox")).is_err());
                });
            });
        }
        assert_eq!(raw_contents(&inbox), b"mail");
    });
}
