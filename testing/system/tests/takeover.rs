//! What programs on healthy nodes feel of a takeover.

use std::fs::{self, File};
use std::io::Write;

use emberfs_harness::{Cluster, wait_for};
use emberfs_system::EMBERFS;

#[test]
fn writes_made_under_a_lease_survive_on_the_node_that_takes_over_as_on_the_other() {
    if !emberfs_system::is_under_library() {
        return;
    }
    let small = ["--journal-mb=32", "--cache-mb=32"];
    let cluster = Cluster::builder(*EMBERFS).options(small).start().unwrap();
    let leased_writes = |node| {
        cluster.status(node).unwrap()["engine"]["counters"]["leased_writes"].as_u64().unwrap()
    };
    let mut files = [2, 3].map(|node| {
        let mut file = File::create(cluster.mount(node).join(node.to_string())).unwrap();
        cluster.wait_for_library(node).unwrap();
        let has_lease = || {
            file.write_all(b"early ").unwrap();
            file.sync_all().unwrap();
            (leased_writes(node) > 0).then_some(())
        };
        wait_for("a write lease", has_lease).unwrap();
        file
    });

    cluster.kill(1).unwrap();
    for file in &mut files {
        file.write_all(b"late").unwrap();
    }
    for (file, node) in files.iter().zip([2, 3]) {
        file.sync_all().unwrap();
        let text = fs::read_to_string(cluster.mount(2).join(node.to_string())).unwrap();
        assert!(text.ends_with("early late"), "{text}");
    }
}
