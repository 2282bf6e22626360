//! A node logs each administrative command once, with its user.

use std::fs;

use emberfs_harness::wait_for;

use crate::{expect, healthy_cluster};

#[test]
fn commands_that_change_something_are_logged_once_with_their_user() {
    let cluster = healthy_cluster();
    let run = |line: &str| {
        let mut command = cluster.command();
        command.env("SUDO_USER", "ada").args(line.split(' ')).arg(cluster.mount(2));
        expect(&mut command, 0, &[]);
    };
    // The first of the changes is written straight to the map, and the others go through the node.
    let changes =
        ["node drain --undo 3", "volume move --to=3", "volume set --quota-files=99", "fsck"];
    ["status", "node list", "volume list"].into_iter().chain(changes).for_each(run);

    let logged = || {
        let log = fs::read_to_string(cluster.node_dir(2).join("log")).ok()?;
        let by_ada = log.lines().filter(|line| line.contains("sudo_user=\"ada\""));
        log.contains(" fsck ").then(|| by_ada.map(String::from).collect::<Vec<_>>())
    };
    let lines = wait_for("the last command to be logged", logged).unwrap();
    assert_eq!(lines.len(), changes.len(), "{lines:#?}");
    let user = format!("administrative action uid={} ", rustix::process::geteuid().as_raw());
    for (line, change) in lines.iter().zip(changes) {
        assert!(line.contains(&user) && line.contains(change), "{line}");
    }
}
