//! Checks that must not say that all is well.

use std::process::Command;

use emberfs_harness::{Cluster, EtcdCluster, tool, wait_for};
use emberfs_system::EMBERFS;

use crate::{SMALL, expect, outcome};

fn on_etcd(etcd: &EtcdCluster) -> Cluster {
    let builder = Cluster::builder(*EMBERFS).options(SMALL);
    let cluster = builder.options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster
}

fn doctor(cluster: &Cluster, node: u32) -> Command {
    let mut command = cluster.command();
    command.args(["doctor", "--config"]).arg(cluster.node_dir(node).join("config.toml"));
    command
}

#[test]
fn a_full_etcd_degrades_the_status_and_fails_the_doctor() {
    let etcd = EtcdCluster::start(&["--quota-backend-bytes=1000000".into()]).unwrap();
    let cluster = on_etcd(&etcd);
    let mut fill = Command::new(tool("etcdctl").unwrap());
    fill.args(["--endpoints", &etcd.endpoints()[0], "put", "other", &"x".repeat(100_000)]);
    wait_for("etcd to fill", || outcome(&mut fill).1.contains("space exceeded").then_some(()))
        .unwrap();
    let status = || outcome(cluster.command().arg("status").arg(cluster.mount(2)));
    let (code, _) =
        wait_for("an alarm", || Some(status()).filter(|it| it.1.contains("is full"))).unwrap();
    assert_eq!(code, 1);
    expect(&mut doctor(&cluster, 2), 1, &["NOSPACE"]);
}

#[test]
fn the_doctor_refuses_a_reload_with_a_damaged_identity() {
    let cluster = crate::healthy_cluster();
    std::fs::write(cluster.node_dir(3).join("data/identity.toml"), "damaged").unwrap();
    expect(&mut doctor(&cluster, 3), 1, &["identity.toml"]);
}

#[test]
fn fsck_does_not_pass_on_a_node_that_has_no_map() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let cluster = on_etcd(&etcd);
    cluster.kill_supervisor(3).unwrap();
    drop(etcd);
    wait_for("node 3 to start", || cluster.start(3).ok()).unwrap();
    wait_for("node 3", || cluster.status(3).ok()).unwrap();
    let (code, said) = outcome(cluster.command().args(["fsck", "--all"]).arg(cluster.mount(3)));
    assert!(code != 0 && said.contains("has not loaded the map"), "{code}: {said}");
}

#[test]
fn a_nodes_entry_can_be_changed_whatever_its_version() {
    use emberfs_types::{Member, MemberState};

    let cluster = crate::healthy_cluster();
    let config = emberfs_admin::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
    let map = config.map.open().unwrap();
    let third = || map.members().unwrap().remove(2);
    map.set_member(&Member { state: MemberState::Draining, version: u32::MAX, ..third() }).unwrap();
    cluster.emberfs(&[&"node", &"drain", &"--undo", &"3", &cluster.mount(1)]).unwrap();
    assert_eq!(third().state, MemberState::Active);
}
