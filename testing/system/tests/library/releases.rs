//! A channel whose other end is of release 0.3, as after an upgrade or a rollback. The tests stand in for
//! that end: it knows only the handshake's first message, and rings through the connection.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use emberfs_harness::wait_for;
use emberfs_shm::{FileCall, OpenId, Outcome, Request, SOCKET, Sender, fd_passing};
use emberfs_types::FileId;
use rustix::net::RecvFlags;

use crate::crowd::runtime_dir;
use crate::{LAZY, builder, check_alone_with, create, in_child, raw_contents, served};

/// A connection, and the first message on it, with the log and the control page.
fn connect(path: &Path) -> (UnixStream, [u8; 16], [OwnedFd; 2]) {
    let socket = UnixStream::connect(path).unwrap();
    let (bytes, files) = fd_passing::receive(socket.as_fd(), RecvFlags::empty()).unwrap();
    (socket, bytes, files)
}

#[test]
fn the_library_of_0_3_is_served_and_keeps_its_connection_until_the_daemon_ends() {
    /// Where a later library says that it has mapped the log.
    const ATTACHED: u64 = 16;
    check_alone_with(LAZY, builder(), |cluster| {
        let (mut socket, [oldest, newest, ..], [log, _]) =
            connect(&runtime_dir(cluster).join(SOCKET));
        assert!((oldest..=newest).contains(&2));
        let (sender, log) = (Sender::map(log.as_fd()).unwrap(), File::from(log));
        log.write_all_at(&[0; 8], ATTACHED).unwrap();
        let request = Request::File { file: FileId::ROOT, open: OpenId(1), call: FileCall::Stat };
        let tail = || {
            let mut place = [0; 4];
            log.read_exact_at(&mut place, 0).unwrap();
            u32::from_le_bytes(place)
        };
        for _ in 0..100 {
            let waiter = sender.ask(&request, &[]).unwrap();
            let end = tail();
            socket.write_all(&[0]).unwrap();
            assert_eq!(wait_for("an answer", || waiter.outcome()).unwrap(), Outcome::Unproven);
            thread::sleep(Duration::from_millis(10));
            assert_eq!(tail(), end, "that library cannot follow a skip");
        }
        assert!(tail() < 100 << 10);
        // By now a channel that nobody has taken would have been closed.
        thread::sleep(Duration::from_secs(3));
        assert!(!sender.is_closed());
        socket.write_all(&[0]).unwrap();
        cluster.kill(1).unwrap();
        wait_for("the connection to end", || socket.write_all(&[0]).err()).unwrap();
    });
}

#[test]
fn a_daemon_of_0_3_serves_this_library_and_its_lazy_directories() {
    static BELLS: AtomicUsize = AtomicUsize::new(0);
    check_alone_with(LAZY, builder(), |cluster| {
        let (mount, path) = (cluster.mount(1), runtime_dir(cluster).join(SOCKET));
        let real = path.with_file_name("real.sock");
        fs::rename(&path, &real).unwrap();
        let listener = UnixListener::bind(&path).unwrap();
        in_child(|| {
            // The stand-in is a thread of this process, which the node therefore takes for its peer.
            thread::spawn(move || -> io::Result<()> {
                let (mut library, _) = listener.accept()?;
                let (mut node, mut bytes, [log, control]) = connect(&real);
                bytes[..2].copy_from_slice(&[1, 2]);
                fd_passing::send(library.as_fd(), &bytes, [log.as_fd(), control.as_fd()])?;
                loop {
                    library.read_exact(&mut [0; 2])?;
                    BELLS.fetch_add(1, SeqCst);
                    node.write_all(&[0])?;
                }
            });
            fs::metadata(&mount).unwrap();
            let dir = served(&mount, || File::open(&mount).unwrap());
            crate::open_exit_guard(&mount);
            let file = served(&mount, || create(&mount.join("file")));
            thread::sleep(Duration::from_millis(100));
            served(&mount, || file.write_all_at(b"mail", 0).and_then(|()| dir.sync_all()).unwrap());
            assert_eq!(raw_contents(&mount.join("file")), b"mail");
            assert!(BELLS.load(SeqCst) > 0);
        });
    });
}
