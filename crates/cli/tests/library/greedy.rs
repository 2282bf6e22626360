//! A user who asks for more of the node than its share.

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use emberfs_shm::SOCKET;
use rustix::mount::mount_bind;

use crate::privileges::become_nobody;
use crate::{Child, check_alone_raw as check_alone, in_child, is_root, served};

#[test]
fn a_user_that_takes_every_channel_it_can_leaves_some_for_others() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let config =
            emberfs_daemon::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
        let (socket, mount) = (config.runtime_dir().join(SOCKET), cluster.mount(1));
        let ((mut reports, report), (ends, mut end)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let hoard = |_| {
            let child = Child::fork(|| {
                become_nobody();
                let mut sockets = [(); 8].map(|()| UnixStream::connect(&socket).unwrap());
                // A handshake, or the end of a socket that was refused.
                for socket in &mut sockets {
                    _ = socket.read(&mut [0]);
                }
                (&report).write_all(&[0]).and_then(|()| (&ends).read_exact(&mut [0])).unwrap();
            });
            reports.read_exact(&mut [0]).unwrap();
            child
        };
        let hoarders: Vec<_> = (0..162).map(hoard).collect();
        in_child(|| {
            fs::metadata(&mount).unwrap();
            served(&mount, || fs::symlink_metadata(mount.join("none")).unwrap_err());
        });
        end.write_all(&vec![0; hoarders.len()]).unwrap();
        hoarders.into_iter().for_each(Child::wait);
    });
}

#[test]
fn the_mounts_of_a_namespace_that_anyone_can_make_are_not_read() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let (mount, daemon) = (cluster.mount(1), cluster.pid(1).unwrap());
        let deep = cluster.dir().join(vec!["d".repeat(250); 14].join("/"));
        fs::create_dir_all(&deep).unwrap();
        let bytes_read = || {
            let io = fs::read_to_string(format!("/proc/{daemon}/task/{daemon}/io")).unwrap();
            io.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
        };
        let before = bytes_read();
        in_child(|| {
            fs::metadata(&mount).unwrap();
            assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNS) }, 0);
            for _ in 0..100 {
                mount_bind(&deep, &deep).unwrap();
                fs::symlink_metadata(mount.join("none")).unwrap_err();
            }
        });
        // To read the table after each change would take 35 MB.
        let read = bytes_read() - before;
        assert!(read < 1 << 20, "the daemon read {read} bytes");
    });
}
