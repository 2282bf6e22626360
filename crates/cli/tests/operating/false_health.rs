//! Checks that must not say that all is well.

use std::process::Command;

use emberfs_harness::{Cluster, EtcdCluster, tool, wait_for};

use crate::{EMBERFS, SMALL, expect, outcome};

fn on_etcd(etcd: &EtcdCluster) -> Cluster {
    let builder = Cluster::builder(EMBERFS).options(SMALL);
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
