//! Settings that `status` must not call healthy.

use std::fs;
use std::net::TcpListener;

use emberfs_admin::Config;
use emberfs_harness::{Cluster, wait_for};
use emberfs_system::EMBERFS;

use crate::{SMALL, get, healthy_cluster, outcome};

fn reconfigure(cluster: &Cluster, node: u32, change: impl FnOnce(&mut Config)) {
    let file = cluster.node_dir(node).join("config.toml");
    let mut config = Config::load(&file).unwrap();
    change(&mut config);
    fs::write(file, config.to_toml()).unwrap();
    cluster.reload(node).unwrap();
}

#[track_caller]
fn wait_for_status(cluster: &Cluster, options: &[&str], code: i32, phrase: &str) {
    let status = || outcome(cluster.command().arg("status").args(options).arg(cluster.mount(2)));
    let is_right = |(found, said): (i32, String)| found == code && said.contains(phrase);
    wait_for(phrase, || is_right(status()).then_some(()))
        .unwrap_or_else(|_| panic!("{:?}", status()));
}

#[test]
fn a_node_is_degraded_until_it_has_its_http_address() {
    let cluster = healthy_cluster();
    let port = emberfs_harness::Port::reserve().unwrap();
    let squatter = TcpListener::bind(port.address()).unwrap();
    reconfigure(&cluster, 2, |config| config.http = port.address());
    wait_for_status(&cluster, &[], 1, "serves no HTTP");
    wait_for_status(&cluster, &["--cluster"], 1, "serves no HTTP");
    drop(squatter);
    wait_for_status(&cluster, &[], 0, "healthy");
    assert_eq!(get(&port.address().to_string(), "/healthz").unwrap().0, 200);
}

#[test]
fn two_copies_in_one_rack_are_reported() {
    let cluster = Cluster::builder(*EMBERFS).options(SMALL).options(["--racks=2"]).start().unwrap();
    wait_for_status(&cluster, &[], 1, "Two copies are in one rack");
    wait_for_status(&cluster, &["--cluster"], 1, "Two copies are in one rack");
}

#[test]
fn a_node_whose_lists_differ_is_named() {
    let cluster = healthy_cluster();
    reconfigure(&cluster, 3, |config| config.lock_files = vec!["*.lock".into()]);
    let problem = "node 3: Its `lock_files` differs from other nodes' in *.lock.";
    wait_for_status(&cluster, &["--cluster"], 1, problem);
    reconfigure(&cluster, 3, |config| config.lock_files = vec!["dovecot-uidlist.lock".into()]);
    wait_for_status(&cluster, &["--cluster"], 0, "healthy");
}
