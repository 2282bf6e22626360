//! The mail tests and `emberfs check` again, on nodes that do not trust their clock. That is the
//! default in a virtual machine, and `emberfs dev` overrides it for every other test.

#[path = "mail/main.rs"]
mod mail;

use std::fs;
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};

use emberfs_harness::{Cluster, Direction};
use emberfs_system::EMBERFS;

#[test]
fn every_promise_holds_through_every_kind_of_fault() {
    let mut check = Command::new(*EMBERFS);
    check.args(["check", "--seed=1", "--", "--clock-runs-through-pauses=false"]);
    assert!(check.status().unwrap().success());
}

/// Of eight volumes, one shares the first one's shard, and so its tickets. Node 1 loses their replicas.
#[test]
fn a_link_into_another_volume_confirms_both() {
    let options = ["--clock-runs-through-pauses=false", "--journal-mb=32", "--cache-mb=32"];
    let cluster = Cluster::builder(*EMBERFS).nodes(5).options(options).start().unwrap();
    let volumes: Vec<_> = (0..=8).map(|it| cluster.mount(1).join(it.to_string())).collect();
    for (replicas, paths) in [("--replicas=2,3", &volumes[..1]), ("--replicas=4,5", &volumes[1..])]
    {
        let mut create = Command::new(*EMBERFS);
        assert!(
            create.args(["volume", "create", replicas]).args(paths).status().unwrap().success()
        );
    }
    for number in 1..=8 {
        fs::write(volumes[number].join("inbox"), "").unwrap();
        symlink(format!("../{number}/inbox"), volumes[0].join(number.to_string())).unwrap();
    }
    let successes = || {
        let calls = (1..=8).flat_map(|number| {
            ["test -e $0", ": >> $0"].map(|script| {
                let mut call = Command::new(*EMBERFS);
                call.args(["exec", "sh", "-c", script]).arg(volumes[0].join(number.to_string()));
                call.stderr(Stdio::null()).spawn().unwrap()
            })
        });
        let mut calls: Vec<_> = calls.collect();
        calls.retain_mut(|it| it.wait().unwrap().success());
        calls.len()
    };
    assert_eq!(successes(), 16);
    for replica in [4, 5] {
        cluster.cut(1, Some(replica), Direction::Both).unwrap();
    }
    assert_eq!(successes(), 0);
}
