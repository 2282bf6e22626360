//! A node that lacks the capabilities for the gate. It poisons sizes, and refuses `sendfile` until a file
//! has been mapped.

#[allow(clippy::duplicate_mod)]
#[path = "kernel.rs"]
mod kernel;

use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Seek};
use std::os::unix::net::UnixStream;
use std::thread;

use emberfs_harness::{Cluster, sendfile_from_pages as send, wait_for};
use emberfs_system::EMBERFS;
use nix::fcntl::{FcntlArg, fcntl};
use rustix::io::{ReadWriteFlags, pwritev2};

use self::kernel::{open, overwrite, sendfile};
use crate::{across_resume, inbox, read, save, start};

const HAS_GATE: bool = false;

fn cluster(nodes: u32) -> Cluster {
    start(Cluster::builder(*EMBERFS).nodes(nodes).env("EMBERFS_NO_GATE", "1"))
}

/// Pauses node 2, and returns once its invalidator has poisoned `file`.
fn poison_on_paused_node(cluster: &Cluster, file: &File) {
    cluster.pause(2).unwrap();
    // This asks the kernel alone.
    let is_poisoned = || (rustix::io::ioctl_fionread(file).unwrap() > 100).then_some(());
    // A panic would close the file, and that waits for the paused node.
    wait_for("poisoning", is_poisoned).inspect_err(|_| _ = cluster.resume(2)).unwrap();
}

/// A cluster with `inbox` open for appending on node 2, which is paused, and has poisoned another file.
fn appender_on_expired_node() -> (Cluster, File, File) {
    let cluster = cluster(3);
    fs::write(cluster.mount(1).join("other"), "other").unwrap();
    let (file, other) = (inbox(&cluster, 2).unwrap(), cluster.mount(2).join("other"));
    let other = File::open(other).unwrap();
    poison_on_paused_node(&cluster, &other);
    (cluster, file, other)
}

/// A lease comes as near to its end in every takeover.
#[test]
fn an_append_that_begins_as_its_nodes_lease_runs_out_is_made() {
    let (cluster, mut file, _other) = appender_on_expired_node();
    across_resume(&cluster, || save(&file, " more")).unwrap();
    assert_eq!(file.stream_position().unwrap(), 10);
}

#[test]
#[should_panic(expected = "a false end of file")]
fn known_bug_a_file_that_is_open_for_appending_keeps_its_old_end_in_an_outage() {
    let (cluster, file, _other) = appender_on_expired_node();
    save(&inbox(&cluster, 1).unwrap(), " more").unwrap();
    let sent = across_resume(&cluster, || sendfile(&file, 5));
    assert!(!sent.is_ok_and(|text| text.is_empty()), "a false end of file");
}

#[test]
#[should_panic(expected = "the append failed")]
fn known_bug_an_append_by_flag_fails_as_its_nodes_lease_runs_out() {
    let cluster = cluster(3);
    let file = open(&cluster, 2);
    poison_on_paused_node(&cluster, &file);
    let append = || pwritev2(&file, &[IoSlice::new(b" more")], 0, ReadWriteFlags::APPEND);
    across_resume(&cluster, append).expect("the append failed");
}

#[test]
#[should_panic(expected = "a false size")]
fn known_bug_fionread_gives_the_poisoned_size() {
    let cluster = cluster(3);
    let file = open(&cluster, 2);
    cluster.pause(2).unwrap();
    let unread = || rustix::io::ioctl_fionread(&file).ok().filter(|&unread| unread != 5);
    let wrong = wait_for("a wrong answer", unread);
    cluster.resume(2).unwrap();
    assert!(wrong.is_err(), "a false size");
}

#[test]
fn a_lock_is_not_counted_from_the_end_of_a_poisoned_file() {
    let cluster = cluster(3);
    let [file, rival] = [2, 3].map(|node| open(&cluster, node));
    let (l_type, l_whence) = (libc::F_WRLCK as _, libc::SEEK_END as _);
    let range = libc::flock { l_type, l_whence, l_start: -2, l_len: 10, l_pid: 0 };
    let lock = |file: &File| fcntl(file, FcntlArg::F_OFD_SETLK(&range));
    poison_on_paused_node(&cluster, &file);
    assert_eq!(across_resume(&cluster, || lock(&file)), Err(nix::Error::EIO));
    lock(&rival).unwrap();
    wait_for("the node to be back", || read(&file).ok()).unwrap();
    assert_eq!(lock(&file), Err(nix::Error::EAGAIN));
}

#[test]
fn a_lock_is_not_counted_from_the_old_end_of_a_file_that_is_open_for_appending() {
    let (l_type, l_whence) = (libc::F_WRLCK as _, libc::SEEK_END as _);
    let range = libc::flock { l_type, l_whence, l_start: 0, l_len: 1, l_pid: 0 };
    let lock = |file: &File| fcntl(file, FcntlArg::F_OFD_SETLK(&range));
    for (more, expected) in [(" more", nix::Error::EIO), ("", nix::Error::EAGAIN)] {
        let (cluster, file, _other) = appender_on_expired_node();
        let rival = inbox(&cluster, 1).unwrap();
        save(&rival, more).unwrap();
        lock(&rival).unwrap();
        assert_eq!(across_resume(&cluster, || lock(&file)), Err(expected));
    }
}

#[test]
fn a_file_is_poisoned_again_once_an_appender_from_before_a_restart_has_closed_it() {
    let cluster = cluster(3);
    let (file, appender) = (open(&cluster, 2), inbox(&cluster, 2).unwrap());
    cluster.reload(2).unwrap();
    drop(appender);
    wait_for("the node to be back", || read(&file).ok()).unwrap();
    poison_on_paused_node(&cluster, &file);
    cluster.resume(2).unwrap();
}

#[test]
fn only_a_mapping_brings_a_file_into_the_page_cache() {
    let cluster = cluster(3);
    let (file, (reader, writer)) = (open(&cluster, 2), io::pipe().unwrap());
    let copy = File::create(cluster.mount(2).join("copy")).unwrap();
    let send = || rustix::fs::sendfile(&writer, &file, Some(&mut 0), 100);
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::WillNeed).unwrap();
    assert_eq!(send(), Err(rustix::io::Errno::INVAL));
    let copied = rustix::fs::copy_file_range(&file, Some(&mut 0), &copy, None, 100);
    assert_eq!(copied, Err(rustix::io::Errno::INVAL));
    assert_eq!(io::copy(&mut &file, &mut &copy).unwrap(), 5);

    rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT).unwrap();
    assert_eq!(send(), Ok(5));
    drop(writer);
    assert_eq!(io::read_to_string(reader).unwrap(), "saved");
}

/// Release 0.2 makes such a mount, and an upgrade by a reload keeps it.
#[test]
#[should_panic(expected = "sendfile is refused")]
fn known_bug_a_reload_gives_the_mount_no_gate() {
    let cluster = cluster(3);
    cluster.reload(2).and_then(|()| cluster.wait_until_healthy()).unwrap();
    emberfs_harness::sendfile(&open(&cluster, 2), 0, 5).expect("sendfile is refused");
}

/// Sends a file that has had pages on node 2, and has node 1 overwrite it while the call waits for its
/// socket. Gives whether the call sent parts of both versions.
fn is_torn_after(meanwhile: impl FnOnce(&Cluster)) -> bool {
    const LEN: usize = 1 << 20;
    let cluster = cluster(3);
    let (file, other) = (open(&cluster, 2), open(&cluster, 1));
    overwrite(&other, 0, &"a".repeat(LEN));
    sendfile(&file, 0).unwrap();
    meanwhile(&cluster);
    wait_for("the node to be back", || file.metadata().ok()).unwrap();
    let (writer, mut reader) = UnixStream::pair().unwrap();
    rustix::net::sockopt::set_socket_send_buffer_size(&writer, 1 << 14).unwrap();
    let mut sent = vec![0];
    thread::scope(|scope| {
        scope.spawn(|| rustix::fs::sendfile(writer, &file, Some(&mut 0), LEN));
        let len = reader.read(&mut sent).unwrap();
        sent.truncate(len);
        overwrite(&other, 0, &"b".repeat(LEN));
        reader.read_to_end(&mut sent).unwrap();
    });
    sent.contains(&b'a') && sent.contains(&b'b')
}

/// The new daemon cannot tell these pages from those that a daemon of 0.2 gave to `sendfile`.
#[test]
fn pages_from_before_a_reload_do_not_let_sendfile_send_part_of_a_write() {
    assert!(!is_torn_after(|cluster| cluster.reload(2).unwrap()));
}

#[test]
#[should_panic(expected = "part of a write")]
fn known_bug_sendfile_from_a_mapped_file_sends_part_of_a_write() {
    assert!(!is_torn_after(|_| {}), "part of a write");
}
