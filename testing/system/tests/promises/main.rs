//! The promises, on real nodes: `emberfs check`, SQLite, and the cases that are worth spelling out.
//!
//! Node 1 leads a new cluster's root volume. To each node, this process is a writer of its own.

mod callers;
mod gate;
mod holder;
mod kernel;
mod leases;
mod mappings;
mod sqlite;
mod takeover;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use emberfs_harness::{Builder, Cluster, sendfile as send, wait_for};
use emberfs_system::EMBERFS;

/// The fifth promise.
const LEASE_TIMEOUT: Duration = Duration::from_secs(5);

#[test]
fn every_promise_holds_through_every_kind_of_fault() {
    let output = Command::new(*EMBERFS).args(["check", "--seed", "1"]).output().unwrap();
    let [verdict, faults] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{faults}{verdict}");
}

fn cluster(nodes: u32) -> Cluster {
    start(Cluster::builder(*EMBERFS).nodes(nodes))
}

fn cluster_with_mappings(nodes: u32) -> Cluster {
    start(Cluster::builder(*EMBERFS).nodes(nodes).options(["--mappings"]))
}

/// A healthy cluster with a file `inbox` that holds `saved`.
fn start(builder: Builder) -> Cluster {
    let cluster = builder.options(["--journal-mb=16", "--cache-mb=16"]).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    save(&File::create(cluster.mount(1).join("inbox")).unwrap(), "saved").unwrap();
    cluster
}

fn inbox(cluster: &Cluster, node: u32) -> io::Result<File> {
    File::options().read(true).append(true).open(cluster.mount(node).join("inbox"))
}

fn save(mut file: &File, text: &str) -> io::Result<()> {
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

/// Reads with one call.
fn read(file: &File) -> io::Result<String> {
    let mut bytes = [0; 256];
    let length = file.read_at(&mut bytes, 0)?;
    Ok(String::from_utf8_lossy(&bytes[..length]).into_owned())
}

fn counter(cluster: &Cluster, node: u32, name: &str) -> u64 {
    cluster.status(node).unwrap()["engine"]["counters"][name].as_u64().unwrap()
}

/// Repeats `act` until a node's counter shows that it has been done under a lease.
fn until_leased(cluster: &Cluster, node: u32, name: &str, mut act: impl FnMut()) {
    let before = counter(cluster, node, name);
    let is_leased = || {
        act();
        (counter(cluster, node, name) > before).then_some(())
    };
    wait_for("a file lease", is_leased).unwrap();
}

/// Begins a call on paused node 2, and then lets the node go on.
fn across_resume<T: Send>(cluster: &Cluster, call: impl FnOnce() -> T + Send) -> T {
    let (sender, tid) = mpsc::channel();
    thread::scope(|scope| {
        let calling =
            scope.spawn(move || sender.send(rustix::thread::gettid()).map(|()| call()).unwrap());
        let stat = format!("/proc/self/task/{}/stat", tid.recv().unwrap());
        let is_running = || fs::read_to_string(&stat).is_ok_and(|it| it.contains(") R "));
        thread::sleep(Duration::from_millis(200));
        wait_for("the call to wait or end", || (!is_running()).then_some(())).unwrap();
        cluster.resume(2).unwrap();
        calling.join().unwrap()
    })
}

#[track_caller]
fn in_time<T>(call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let answer = call();
    assert!(start.elapsed() <= LEASE_TIMEOUT, "the call took {:?}", start.elapsed());
    answer
}

#[track_caller]
fn assert_eio<T: std::fmt::Debug>(result: io::Result<T>) {
    assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EIO));
}

/// Waits for all to be well, and then reads `inbox` on every node.
#[track_caller]
fn assert_everywhere(cluster: &Cluster, expected: &str) {
    cluster.wait_until_healthy().unwrap();
    for node in cluster.nodes() {
        let found = fs::read_to_string(cluster.mount(node).join("inbox")).unwrap();
        assert_eq!(found, expected, "on node {node}");
    }
}
