//! A user who asks for more of the node than its share.

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use emberfs_shm::SOCKET;
use emberfs_types::ShardId;
use rustix::mount::mount_bind;

use crate::privileges::become_nobody;
use crate::{Child, check_alone_raw as check_alone, in_child, is_root, served};

#[test]
fn a_user_that_takes_every_channel_it_can_leaves_some_for_others() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let config = emberfs_admin::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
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

#[test]
fn channels_to_one_shard_do_not_count_against_another() {
    check_alone(|cluster| {
        let config = emberfs_admin::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
        let connect = |shard: ShardId| {
            let path = config.runtime_dir().join([SOCKET, shard.suffix()].concat());
            let mut socket = UnixStream::connect(path).unwrap();
            // A socket that is refused ends without a handshake.
            (socket.read(&mut [0]).unwrap() == 1).then_some(socket)
        };
        let ((mut reports, report), (ends, mut end)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let mut accepted = 0;
        let work = |_| {
            let child = Child::fork(|| {
                let sockets: Vec<_> = ShardId::all().filter_map(connect).collect();
                (&report).write_all(&[sockets.len() as u8]).unwrap();
                (&ends).read_exact(&mut [0]).unwrap();
            });
            let mut count = [0];
            reports.read_exact(&mut count).unwrap();
            accepted += usize::from(count[0]);
            child
        };
        // One user can have 1,120 channels in a shard, and these take 1,350 in all.
        let workers: Vec<_> = (0..150).map(work).collect();
        end.write_all(&vec![0; workers.len()]).unwrap();
        workers.into_iter().for_each(Child::wait);
        assert_eq!(accepted, 150 * ShardId::COUNT);
    });
}
