//! `emberfs du`.

use std::process::Command;

use emberfs_harness::wait_for;
use serde_json::{Value, json};

use crate::{expect, healthy_cluster};

#[test]
fn du_ranks_the_homes_of_volumes_that_other_nodes_lead() {
    let cluster = healthy_cluster();
    let mail = cluster.mount(1).join("mail");
    std::fs::create_dir(&mail).unwrap();
    for node in ["2", "3"] {
        cluster.emberfs(&[&"volume", &"create", &"--primary", &node, &mail.join(node)]).unwrap();
    }
    cluster.emberfs(&[&"volume", &"set", &mail.join("2"), &"--keep-deleted=1d"]).unwrap();
    let fill = "mkdir -p 2/ada/cur/deep 2/bob 3/eve; put() { head -c $1 /dev/zero >$2; }
        put 8192 2/ada/cur/deep/1; ln 2/ada/cur/deep/1 2/ada/cur/link; put 4096 2/bob/1
        put 4096 2/bob/gone; rm 2/bob/gone; truncate -s 1G 2/bob/hole
        head -c $((1100 * 4096)) /dev/zero | split -a 3 -b 4096 - 3/eve/";
    let mut shell = Command::new(*emberfs_system::EMBERFS);
    expect(shell.args(["exec", "sh", "-ec", fill]).current_dir(&mail), 0, &[]);

    let du = |path: &str, option: &str| -> Value {
        serde_json::from_str(
            &cluster.emberfs(&[&"du", &"--json", &option, &mail.join(path)]).unwrap(),
        )
        .unwrap()
    };
    let row = |path: &str, pages: u64, files: u64| json!({ "path": mail.join(path), "bytes": pages * 4096, "files": files });
    let expected = json!({
        "total": { "bytes": 1103 * 4096, "files": 1110 },
        "trash": { "bytes": 4096, "files": 1 },
        "largest": [row("3", 1100, 1101), row("3/eve", 1100, 1100), row("2", 3, 7), row("2/ada", 2, 3)],
    });
    wait_for("the last writes", || (du("", "--top=4") == expected).then_some(()))
        .unwrap_or_else(|_| panic!("{}", du("", "--top=4")));
    assert_eq!(du("2/ada", "--depth=1")["largest"], json!([row("2/ada/cur", 2, 2)]));
    let lines = cluster.emberfs(&[&"du", &"--all", &mail]).unwrap();
    let mut all: Vec<Value> = lines.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    all.sort_by_key(|it| it["path"].to_string());
    let homes =
        [row("2/ada", 2, 3), row("2/bob", 1, 2), row("3", 1100, 1101), row("3/eve", 1100, 1100)];
    assert_eq!(all, [&[row("2", 3, 7)][..], &homes].concat());
    expect(cluster.command().arg("du").arg(&mail), 0, &["8.0 KiB", "2/ada\n", "in the trash"]);
    expect(cluster.command().arg("du").arg(mail.join("2/bob/1")), 1, &["not a directory"]);
    expect(cluster.command().arg("du").arg(mail.join("4")), 1, &["does not exist"]);
}

#[test]
fn du_all_lists_each_of_more_homes_than_fit_in_one_answer() {
    let cluster = healthy_cluster();
    let mail = cluster.mount(2).join("mail");
    cluster.emberfs(&[&"volume", &"create", &"--primary=1", &mail]).unwrap();
    let mut shell = Command::new(*emberfs_system::EMBERFS);
    shell.args(["exec", "sh", "-ec", "seq 2000 | xargs mkdir"]);
    expect(shell.current_dir(cluster.mount(1).join("mail")), 0, &[]);
    let lines = cluster.emberfs(&[&"du", &"--all", &mail]).unwrap();
    let distinct: std::collections::BTreeSet<_> = lines.lines().collect();
    assert_eq!((lines.lines().count(), distinct.len()), (2000, 2000));
    expect(cluster.command().args(["du", "--all", "--top=3"]).arg(&mail), 2, &["cannot be used"]);
}
