//! SQLite with a rollback journal, which leans on locks, fsync and the order of writes all at once.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use emberfs_harness::{Cluster, wait_for};
use emberfs_system::EMBERFS;

use crate::cluster;

/// Each row spans pages, and the total is kept apart, so that half a transaction would show.
const SCHEMA: &str = "CREATE TABLE mail (id INTEGER PRIMARY KEY, body BLOB);
    CREATE INDEX bodies ON mail (body); CREATE TABLE total AS SELECT 0 AS rows;";

/// Rows are numbered from their node's number times this.
const ROWS_PER_NODE: u32 = 1_000_000;

#[derive(Default)]
struct Shared {
    committed: Mutex<BTreeSet<u32>>,
    /// For each node, a count that is odd from when it is killed or frozen until it is well again.
    struck: [AtomicU32; 3],
    stop: AtomicBool,
}

/// What the statements print, or what went wrong.
fn sql(cluster: &Cluster, node: u32, preloaded: bool, statements: &str) -> Result<String, String> {
    let mut command = Command::new(if preloaded { *EMBERFS } else { "env" });
    command.args(preloaded.then_some("exec")).args(["sqlite3", "-bail", "-cmd", ".timeout 1000"]);
    // A transaction commits when its journal is unlinked, and only EXTRA syncs that.
    let statements = format!("PRAGMA synchronous = EXTRA; {statements}");
    let output = command.arg(cluster.mount(node).join("db")).arg(statements).output().unwrap();
    let [printed, complaint] = [output.stdout, output.stderr].map(String::from_utf8);
    if output.status.success() { Ok(printed.unwrap()) } else { Err(complaint.unwrap()) }
}

fn insert(cluster: &Cluster, node: u32, Shared { committed, struck, stop }: &Shared) {
    for id in (node * ROWS_PER_NODE..).take_while(|_| !stop.load(SeqCst)) {
        let transaction = format!(
            "BEGIN IMMEDIATE; INSERT INTO mail VALUES ({id}, randomblob(6000));
             UPDATE total SET rows = rows + 1; COMMIT;"
        );
        let struck = || struck[node as usize - 1].load(SeqCst);
        let before = struck();
        match sql(cluster, node, id % 2 == 0, &transaction) {
            Ok(_) => drop(committed.lock().unwrap().insert(id)),
            // SQLite says "malformed" of a read that fails with `EIO`, as those of a fenced process do.
            Err(_) if before % 2 == 1 || struck() != before => {}
            Err(complaint) => assert!(!complaint.contains("malformed"), "node {node}: {complaint}"),
        }
        // SQLite polls for its locks, so a writer that never rests starves the others.
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn sqlite_written_from_three_machines_through_takeovers_keeps_every_committed_row() {
    let cluster = cluster(3);
    sql(&cluster, 1, false, SCHEMA).unwrap();
    let shared @ Shared { committed, struck, stop } = &Shared::default();
    let rows = |node| {
        committed.lock().unwrap().range(node * ROWS_PER_NODE..(node + 1) * ROWS_PER_NODE).count()
    };
    let progress = || {
        let before: Vec<_> = cluster.nodes().map(|node| (node, rows(node))).collect();
        let all_wrote = || before.iter().all(|&(node, had)| rows(node) >= had + 10).then_some(());
        wait_for("every node to commit rows", all_wrote)
    };
    let toggle = |node: u32| struck[node as usize - 1].fetch_add(1, SeqCst);
    let faults = || {
        progress()?;
        toggle(1);
        cluster.kill(1)?;
        let successor = cluster.wait_for_takeover(2, 1)?.primary.0;
        cluster.start(1)?;
        cluster.wait_until_healthy()?;
        toggle(1);
        progress()?;
        toggle(successor);
        cluster.pause(successor)?;
        let replaced = cluster.wait_for_takeover(1, successor);
        cluster.resume(successor).and(replaced)?;
        cluster.wait_until_healthy()?;
        toggle(successor);
        progress()
    };
    thread::scope(|scope| {
        for node in cluster.nodes() {
            let cluster = &cluster;
            scope.spawn(move || insert(cluster, node, shared));
        }
        let outcome = faults();
        stop.store(true, SeqCst);
        outcome.unwrap();
    });

    let committed = committed.lock().unwrap();
    for node in cluster.nodes() {
        let ask = |statements| sql(&cluster, node, false, statements).unwrap();
        assert_eq!(ask("PRAGMA integrity_check"), "ok\n");
        let found = ask("SELECT id FROM mail");
        let found: BTreeSet<u32> = found.lines().map(|id| id.parse().unwrap()).collect();
        assert_eq!(committed.difference(&found).next(), None, "a committed row is gone");
        assert_eq!(ask("SELECT rows FROM total"), format!("{}\n", found.len()));
    }
}
