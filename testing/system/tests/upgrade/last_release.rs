//! Upgrades from the real last release, which `make last-release` builds.

use std::os::unix::fs::FileExt;
use std::process::Command;
use std::{env, fs};

use emberfs_admin::Config;
use emberfs_harness::{Builds, Cluster, EtcdCluster, Signal, deliver};
use emberfs_system::{EMBERFS, LAST_RELEASE};

use crate::{SIZES, THIS, append_through_an_upgrade, check_upgrade, reload, wait_for_log};

/// A cluster that runs the last release. It must be dropped before the builds.
fn start(options: &[&str]) -> (Builds, Cluster) {
    let builds = Builds::stage(LAST_RELEASE.as_ref(), EMBERFS.as_ref(), &env::temp_dir()).unwrap();
    let builder = Cluster::builder(builds.command()).options(SIZES);
    let cluster = builder.options(options.iter().copied()).start().unwrap();
    (builds, cluster)
}

/// The checks of node 1 that this release's `doctor` fails.
fn failed_checks(cluster: &Cluster) -> String {
    let mut doctor = Command::new(*EMBERFS);
    doctor.args(["doctor", "--config"]).arg(cluster.node_dir(1).join("config.toml"));
    let screen = String::from_utf8(doctor.output().unwrap().stdout).unwrap();
    screen.lines().filter(|line| line.starts_with("FAIL")).collect()
}

#[test]
fn an_upgrade_a_rollback_and_finalizing_fail_no_call() {
    check_upgrade(*LAST_RELEASE, EMBERFS.as_ref(), &[]);
}

#[test]
fn an_upgrade_a_rollback_and_finalizing_fail_no_call_of_guests_with_etcd() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let map = format!("--etcd={}", etcd.endpoints().join(","));
    let options = ["--nodes=4", "--", &map, "--clock-runs-through-pauses=false"];
    check_upgrade(*LAST_RELEASE, EMBERFS.as_ref(), &options);
}

#[test]
fn a_process_keeps_its_library_and_its_open_file() {
    let (builds, cluster) = start(&[]);
    append_through_an_upgrade(&builds, &cluster);
}

#[test]
fn a_process_keeps_its_locks_through_an_upgrade_and_a_rollback() {
    let (builds, cluster) = start(&[]);
    let path = |node, name| cluster.mount(node).join(name);
    let locked = fs::File::create(path(2, "locked")).unwrap();
    locked.lock().unwrap();
    let lock_file = fs::File::create_new(path(2, "dovecot-uidlist.lock")).unwrap();
    for step in ["upgrade", "rollback"] {
        // `OW1`: each release stores a head that has left, for the other to read.
        assert!(
            Command::new("true").stdin(locked.try_clone().unwrap()).status().unwrap().success()
        );
        builds.install_other().unwrap();
        reload(&cluster, &[2]);
        for file in [&locked, &lock_file] {
            let saved = file.write_all_at(b"mail", 0).and_then(|()| file.sync_all());
            assert!(saved.is_ok(), "the {step} has fenced the holder");
        }
        assert!(fs::File::open(path(3, "locked")).unwrap().try_lock().is_err());
        assert!(fs::File::create_new(path(3, "dovecot-uidlist.lock")).is_err());
    }
}

#[test]
fn each_release_recovers_from_the_others_crash_until_the_cluster_is_finalized() {
    let (builds, mut cluster) = start(&[]);
    let mut expected = String::new();
    for line in ["by the last release\n", "by this one\n", "after the rollback\n"] {
        deliver(&cluster.mount(1).join("inbox"), line.as_bytes()).unwrap();
        expected += line;
        cluster.kill_together(&[1, 2, 3]).unwrap();
        cluster.stop(Signal::TERM).unwrap();
        builds.install_other().unwrap();
        cluster.run().unwrap();
        cluster.wait_until_healthy().unwrap();
        assert_eq!(fs::read_to_string(cluster.mount(2).join("inbox")).unwrap(), expected);
    }
    cluster.emberfs(&[&"finalize", &cluster.mount(1)]).unwrap();
    builds.install_other().unwrap();
    cluster.kill(3).unwrap();
    _ = cluster.start(3);
    wait_for_log(&cluster, 3, &format!("the cluster is at protocol version {THIS}"));
}

#[test]
fn doctor_refuses_the_upgrade_until_the_last_one_is_finished() {
    let (_builds, cluster) = start(&["--unfinalized"]);
    assert!(failed_checks(&cluster).contains("Run `emberfs finalize` under release 0.6"));
    cluster.emberfs(&[&"finalize", &cluster.mount(1)]).unwrap();
    assert_eq!(failed_checks(&cluster), "");

    // An older supervisor keeps no such record.
    let config = Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
    fs::remove_file(config.runtime_dir().join("mounts")).unwrap();
    assert!(failed_checks(&cluster).contains("systemctl restart emberfs"));
}
