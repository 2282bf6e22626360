//! A user who asks for more of the node than its share.

use std::fs;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use emberfs_harness::{Cluster, deliver};
use emberfs_shm::{ExecCookie, Handshake, SOCKET, Sender};
use emberfs_shm_server::Fallback;
use rustix::mount::mount_bind;
use rustix::net::{RecvFlags, recv};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::crowd::{Crowd, status};
use crate::privileges::become_nobody;
use crate::{
    REAL, builder, check_alone_raw as check_alone, errno, in_child, is_preloaded, is_root,
    open_to_all, served, wait_until_served,
};

/// Runs a test on a cluster whose processes may each have only so many descriptors.
fn check_with_descriptors(limit: u64, test: impl FnOnce(&Cluster)) {
    if is_root() && is_preloaded(REAL, |_| Vec::new()) {
        setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum: Some(limit) }).unwrap();
        let cluster = open_to_all(builder());
        cluster.wait_until_healthy().unwrap();
        wait_until_served(&cluster.mount(1), || drop(fs::metadata(cluster.mount(1).join("none"))));
        test(&cluster);
    }
}

#[test]
fn a_user_that_takes_every_channel_it_can_leaves_some_for_others_and_is_reported() {
    check_with_descriptors(1500, |cluster| {
        let config = emberfs_admin::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
        let (socket, mount) = (config.runtime_dir().join(SOCKET), cluster.mount(1));
        let hoard = |_| {
            become_nobody();
            let connect = |()| {
                let socket = UnixStream::connect(&socket).unwrap();
                // A handshake, or the end of a socket that was refused.
                _ = recv(&socket, &mut [0], RecvFlags::PEEK);
                let (handshake, files) = Handshake::receive(socket.as_fd())?;
                Some((ExecCookie::new(handshake.channel), Sender::map(files.log.as_fd())))
            };
            std::mem::forget([(); 8].map(connect));
        };
        let hoarders = Crowd::gather(162, hoard, |_| ());
        in_child(|| {
            fs::metadata(&mount).unwrap();
            served(&mount, || fs::symlink_metadata(mount.join("none")).unwrap_err());
        });
        let status = status(&mount);
        assert!(status.library.fallbacks.contains_key(&Fallback::Channels));
        assert!(status.problems().iter().any(|it| it.what.contains(Fallback::Channels.advice())));
        hoarders.dismiss();
    });
}

#[test]
fn more_processes_than_descriptors_are_refused_and_the_node_goes_on() {
    check_with_descriptors(1000, |cluster| {
        let (mount, daemon) = (cluster.mount(1), cluster.pid(1).unwrap());
        let look = |_| {
            let found = errno(fs::metadata(mount.join("none")));
            assert!(matches!(found, libc::ENOENT | libc::ENFILE), "{found}");
        };
        let crowd = Crowd::gather(1000, look, |_| ());
        assert!(status(&mount).library.fallbacks.contains_key(&Fallback::Resources));
        for number in 0..200 {
            deliver(&mount.join(number.to_string()), &vec![7; 100_000]).unwrap();
        }
        crowd.dismiss();
        assert_eq!(cluster.pid(1).unwrap(), daemon, "{}", cluster.logs());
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
