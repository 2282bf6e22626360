//! A container with a user namespace, which has the mount bound with that namespace's id mapping.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use rustix::fs::CWD;
use rustix::mount::{self, MountPropagationFlags, MoveMountFlags, OpenTreeFlags};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::privileges::become_nobody;
use crate::{Child, LAZY, NOBODY, builder, check_alone_with, chmod, create, errno, in_child};

/// A user namespace whose ids begin at 100,000.
fn user_namespace() -> File {
    let ((mut made, announce), (taken, mut take)) = (io::pipe().unwrap(), io::pipe().unwrap());
    let child = Child::fork(|| {
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWUSER) }, 0);
        (&announce).write_all(&[0]).and_then(|()| (&taken).read_exact(&mut [0])).unwrap();
    });
    drop(announce);
    made.read_exact(&mut [0]).unwrap();
    for map in ["uid_map", "gid_map"] {
        fs::write(format!("/proc/{}/{map}", child.0), "0 100000 65536").unwrap();
    }
    let namespace = File::open(format!("/proc/{}/ns/user", child.0)).unwrap();
    take.write_all(&[0]).unwrap();
    child.wait();
    namespace
}

/// Becomes root of a container whose only mount of emberfs is `/mail`.
fn enter_container(root: &Path, source: &Path) {
    let users = user_namespace();
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
    mount::mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE).unwrap();
    let tree = mount::open_tree(CWD, source, OpenTreeFlags::OPEN_TREE_CLONE).unwrap();
    let change = [libc::MOUNT_ATTR_IDMAP, 0, 0, users.as_raw_fd().cast_unsigned().into()];
    let (fd, flags, size) = (tree.as_raw_fd(), libc::AT_EMPTY_PATH, size_of_val(&change));
    let mapped = unsafe {
        libc::syscall(libc::SYS_mount_setattr, fd, c"".as_ptr(), flags, change.as_ptr(), size)
    };
    assert_eq!(mapped, 0, "{}", io::Error::last_os_error());
    fs::create_dir_all(root.join("mail")).unwrap();
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
    mount::move_mount(&tree, "", CWD, root.join("mail"), flags).unwrap();
    rustix::process::chdir(root).unwrap();
    move_into_link_name_space(users.as_fd(), Some(LinkNameSpaceType::User)).unwrap();
    assert_eq!(unsafe { (libc::setgid(0), libc::setuid(0)) }, (0, 0));
    std::os::unix::fs::chroot(".").unwrap();
}

#[test]
fn a_container_with_an_id_mapped_mount_has_the_rights_of_its_own_ids() {
    check_alone_with(LAZY, builder().options(["--idmapped-mounts"]), |cluster| {
        let (mount, other) = (cluster.mount(1), cluster.mount(2));
        fs::write(other.join("secret"), "root's").unwrap();
        chmod(&other.join("secret"), 0o600);
        let ((mut opened, open), (taken, mut take)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let container = Child::fork(|| {
            enter_container(&cluster.dir().join("root"), &mount);
            assert_eq!(fs::read("/mail/secret").unwrap(), b"root's");
            fs::create_dir("/mail/home").unwrap();
            chown("/mail/home", Some(NOBODY), Some(NOBODY)).unwrap();
            chmod(Path::new("/mail/home"), 0o700);

            become_nobody();
            let mut file = create(Path::new("/mail/home/draft"));
            file.write_all(b"mail").and_then(|()| file.sync_all()).unwrap();
            file.set_permissions(PermissionsExt::from_mode(0o600)).unwrap();
            fs::rename("/mail/home/draft", "/mail/home/inbox").unwrap();
            assert_eq!(fs::read("/mail/home/inbox").unwrap(), b"mail");
            assert_eq!(file.metadata().unwrap().uid(), NOBODY);
            assert_eq!(errno(fs::read("/mail/secret")), libc::EACCES);

            (&open).write_all(&[0]).and_then(|()| (&taken).read_exact(&mut [0])).unwrap();
            // The kernel still has the old owner, so only the primary can refuse this.
            assert_eq!(errno(file.set_permissions(PermissionsExt::from_mode(0o666))), libc::EPERM);
            fs::remove_file("/mail/home/inbox").unwrap();
        });
        drop(open);
        opened.read_exact(&mut [0]).unwrap();
        let stored = fs::metadata(other.join("home/inbox")).unwrap();
        assert_eq!((stored.uid(), stored.gid()), (NOBODY, NOBODY));
        chown(other.join("home/inbox"), Some(1), None).unwrap();
        take.write_all(&[0]).unwrap();
        container.wait();

        in_child(|| {
            become_nobody();
            drop(crate::raw_open(&mount.join("home"), rustix::fs::OFlags::RDONLY));
            assert_eq!(errno(fs::read(mount.join("secret"))), libc::EACCES);
        });
        expect_inotify_event(&mount, &other);
    });
}

/// The notifier is known by its group, which its requests no longer name.
fn expect_inotify_event(watched: &Path, other: &Path) {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
    let events = inotify::init(CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&events, watched, WatchFlags::CREATE).unwrap();
    fs::write(other.join("news"), "").unwrap();
    emberfs_harness::wait_for("an event", || rustix::io::read(&events, &mut [0; 512]).ok())
        .unwrap();
    assert_eq!(fs::read_dir(other).unwrap().count(), 3);
}
