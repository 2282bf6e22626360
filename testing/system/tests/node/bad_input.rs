//! What is wrong is refused in plain words, and harms nothing else.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use emberfs_admin::{Config, mounts};
use emberfs_harness::{Cluster, HANG_TIMEOUT, Signal};
use emberfs_types::NodeId;

use crate::{assert_everywhere, config, deliver, mail, small_cluster, wait_for_log};

/// Runs a node that must refuse to start, in these words, and leave its mount point giving errors.
#[track_caller]
fn assert_refused(cluster: &Cluster, config: &Config, words: &[&str]) {
    let file = cluster.dir().join("wrong.toml");
    fs::write(&file, config.to_toml()).unwrap();
    let mut node = Command::new("timeout");
    node.arg("60").arg(cluster.command().get_program()).args(["node", "--config"]).arg(file);
    let output = node.output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{complaint}");
    assert!(words.iter().all(|word| complaint.contains(word)), "{words:?} in: {complaint}");
    let inbox = config.mount.join("inbox");
    let errors = [fs::read(&inbox).err(), fs::write(&inbox, "lost").err()];
    emberfs_fuse::unmount(&config.mount).unwrap();
    assert_eq!(errors.map(|error| Some(error?.kind())), [Some(ErrorKind::NotConnected); 2]);
    assert_eq!(mounts::containing(&config.mount).ok().flatten(), None);
    assert_eq!(config.mount.metadata().unwrap().mode() & 0o777, 0, "the bare directory is closed");
}

#[test]
fn a_second_node_on_the_same_data_is_refused_and_the_first_is_unharmed() {
    let cluster = small_cluster().start().unwrap();
    let mount = cluster.dir().join("second");
    let second = Config { mount, pid_file: None, ..config(&cluster, 1) };
    assert_refused(&cluster, &second, &["node/1/data", "in use"]);
    let runtime = tempfile::tempdir().unwrap();
    let second = Config { runtime_dir: Some(runtime.path().into()), ..second };
    assert_refused(&cluster, &second, &["node/1/data", "in use"]);
    deliver(&cluster.mount(1).join("inbox"), b"hello").unwrap();
    assert_everywhere(&cluster, "inbox", b"hello");
}

#[test]
fn a_node_that_cannot_work_says_why_and_spoils_nothing() {
    let mut cluster = small_cluster().start().unwrap();
    deliver(&cluster.mount(1).join("inbox"), b"hello").unwrap();
    cluster.stop(Signal::TERM).unwrap();
    let right = || config(&cluster, 1);
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    for (wrong, words) in [
        (Config { journal_mb: 0, ..right() }, ["`journal_mb`", "from 16"]),
        (Config { listen: taken.local_addr().unwrap(), ..right() }, ["`listen`", "free port"]),
        (Config { tls: config(&cluster, 2).tls, ..right() }, ["`tls`", "new files for node 1"]),
        (Config { node: NodeId(2), ..right() }, ["belongs to node 1", "correct `node`"]),
        (Config { cluster: "other".into(), ..right() }, ["of the cluster \"dev-", "`cluster`"]),
    ] {
        assert_refused(&cluster, &wrong, &words);
    }

    let (identity, journal) = (right().data_dir.join("identity.toml"), right().journal_dir());
    // A journal holds its version twice, the second time inverted.
    let journal = (journal.join("journal"), vec![(16, 7), (36, !7)]);
    for (file, future) in [(identity, vec![(10, b'7')]), journal] {
        let swap = |(offset, byte)| (offset, swap_byte(&file, offset, byte));
        let present: Vec<_> = future.into_iter().map(swap).collect();
        assert_refused(&cluster, &right(), &["version 7"]);
        for byte in present {
            swap(byte);
        }
    }
    cluster.run().unwrap();
    assert_everywhere(&cluster, "inbox", b"hello");
}

fn swap_byte(path: &Path, offset: u64, new: u8) -> u8 {
    let (file, mut old) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut old, offset).unwrap();
    file.write_all_at(&[new], offset).unwrap();
    old[0]
}

/// Sends bytes to node 1, which must close the connection and log this reason.
#[track_caller]
fn assert_closes(cluster: &Cluster, bytes: &[u8], reason: &str) {
    let mut socket = TcpStream::connect(config(cluster, 1).listen).unwrap();
    socket.set_read_timeout(Some(HANG_TIMEOUT)).unwrap();
    socket.write_all(bytes).unwrap();
    if let Err(error) = socket.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    wait_for_log(cluster, 1, reason);
}

#[test]
fn a_bad_frame_closes_that_connection_and_nothing_else() {
    let cluster = small_cluster().start().unwrap();
    let daemon = cluster.pid(1).unwrap();
    assert_closes(&cluster, &mail(1, 1000), "TLS");
    deliver(&cluster.mount(1).join("inbox"), b"hello").unwrap();
    assert_eq!(cluster.pid(1).unwrap(), daemon);
    drop(cluster);

    // Without TLS, the test can speak as a peer.
    let cluster = small_cluster().options(["--no-tls"]).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let daemon = cluster.pid(1).unwrap();
    // The real node 3 would take its link back before the bad frame had been read.
    cluster.kill(3).unwrap();
    let greeted = |version: u8, frame: &[u8]| {
        let mut bytes = b"emberfs\0".to_vec();
        bytes.extend([version, 3, 0, 0, 0, 1, 0, 0, 0, 0]);
        bytes.extend(config(&cluster, 1).cluster.bytes());
        bytes.resize(81, 0);
        [&bytes, frame].concat()
    };
    assert_closes(&cluster, &greeted(99, &[]), "protocol version 99");
    assert_closes(&cluster, &greeted(1, &[]), "protocol version 1");
    assert_closes(
        &cluster,
        &greeted(emberfs_types::Version::NEWEST.0, &[0xff; 8]),
        "over the limit",
    );
    assert_closes(
        &cluster,
        &greeted(emberfs_types::Version::NEWEST.0, &[1, 0, 0, 0, 9, 9, 9, 9, 0]),
        "fails its checksum",
    );
    assert_closes(
        &cluster,
        &greeted(emberfs_types::Version::NEWEST.0, &[0; 8]),
        "does not hold one message",
    );

    // Only the link to node 2 can commit this.
    deliver(&cluster.mount(1).join("inbox"), b"hello").unwrap();
    cluster.start(3).unwrap();
    assert_everywhere(&cluster, "inbox", b"hello");
    assert_eq!(cluster.pid(1).unwrap(), daemon);
}

#[test]
fn anyone_may_look_at_a_node_but_not_change_it() {
    const NOBODY: u32 = 65534;
    let cluster = small_cluster().start().unwrap();
    // The build directory may be closed to other users.
    let program = cluster.dir().join("emberfs");
    let copied = Command::new("cp").arg(cluster.command().get_program()).arg(&program).status();
    assert!(copied.unwrap().success());
    let as_nobody = |arguments: &[&str]| {
        let mut command = Command::new(&program);
        command.args(arguments).arg(cluster.mount(1)).uid(NOBODY).gid(NOBODY).output().unwrap()
    };
    assert!(as_nobody(&["locate"]).status.success());
    let refusal = as_nobody(&["volume", "move", "--to", "2"]).stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("only root"));
}
