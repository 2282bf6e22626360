//! `emberfs fsck` finds nothing where nothing is wrong, and says which copy and file where it is.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;

use emberfs_harness::{Cluster, wait_for};

use crate::{deliver, expect, healthy_cluster, outcome, while_repeating};

fn fsck(cluster: &Cluster, node: u32) -> Command {
    let mut command = cluster.command();
    command.arg("fsck").arg(cluster.mount(node));
    command
}

#[test]
fn copies_in_use_agree_whichever_node_is_asked_and_an_unreachable_one_is_reported_as_unknown() {
    let cluster = healthy_cluster();
    let mount = cluster.mount(1);
    let churn = |n: u64| {
        let path = mount.join((n % 17).to_string());
        deliver(&path, &vec![n as u8; (n * 397 % 5000) as usize]).unwrap();
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&n.to_le_bytes(), n * 7919 % 40_000).unwrap();
        match n % 23 {
            0 => fs::remove_file(&path).unwrap(),
            1 => file.set_len(n % 3000).unwrap(),
            2 => fs::rename(&path, mount.join("moved")).unwrap(),
            _ => {}
        }
    };
    let mut reports = BTreeSet::new();
    while_repeating(churn, || {
        for node in cluster.nodes().cycle() {
            reports.insert(expect(&mut fsck(&cluster, node), 0, &["all 3 copies agree"]));
            if reports.len() == 12 {
                break;
            }
        }
    });

    cluster.kill(3).unwrap();
    expect(&mut fsck(&cluster, 2), 2, &["NOT ALL COPIES", "Node 3 does not answer"]);
    cluster.wipe_disk(3).and_then(|()| cluster.start(3)).unwrap();
    cluster.wait_until_healthy().unwrap();
    expect(fsck(&cluster, 3).arg("--all"), 0, &["all 3 copies agree"]);
}

#[test]
fn a_damaged_file_is_named_and_repaired() {
    let cluster = healthy_cluster();
    let (inbox, mail) = (cluster.mount(1).join("inbox"), b"a letter ".repeat(300));
    deliver(&inbox, &mail).unwrap();
    expect(&mut fsck(&cluster, 1), 0, &["agree"]);
    // The scrub may get there first.
    let spoil_and_check = || {
        for segment in fs::read_dir(cluster.node_dir(3).join("data/store/segments")).unwrap() {
            let path = segment.unwrap().path();
            if let Some(at) = fs::read(&path).ok()?.windows(mail.len()).position(|it| it == mail) {
                File::options().write(true).open(path).ok()?.write_all_at(b"A", at as u64).unwrap();
            }
        }
        Some(outcome(&mut fsck(&cluster, 2))).filter(|(code, _)| *code == 1)
    };
    let (_, report) = wait_for("fsck to find the damage", spoil_and_check).unwrap();
    let named = format!("Node 3 has damaged blocks: 1, in {}/inbox (", cluster.mount(2).display());
    assert!(report.contains(&named) && !report.contains("differ in"), "{report}");
    wait_for("the repair", || (outcome(&mut fsck(&cluster, 2)).0 == 0).then_some(())).unwrap();
}

#[test]
fn checks_of_different_volumes_run_side_by_side() {
    let cluster = healthy_cluster();
    let volumes = ["a", "b", "c"].map(|name| cluster.mount(1).join(name));
    for volume in &volumes {
        cluster.emberfs(&[&"volume", &"create", volume]).unwrap();
        deliver(&volume.join("inbox"), &vec![7; 3 << 20]).unwrap();
    }
    cluster.wait_until_healthy().unwrap();
    // At this rate each check takes three seconds, so they overlap.
    std::thread::scope(|scope| {
        for volume in &volumes {
            let mut command = cluster.command();
            command.args(["fsck", "--rate-mb=1"]).arg(volume);
            scope.spawn(move || expect(&mut command, 0, &["all 3 copies agree"]));
        }
    });
}
