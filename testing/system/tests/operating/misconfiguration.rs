//! Settings that `status` must not call healthy.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use emberfs_admin::Config;
use emberfs_harness::{Cluster, wait_for};
use emberfs_system::EMBERFS;

use crate::{SMALL, expect, get, healthy_cluster, outcome};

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

#[test]
fn a_wrong_setting_fails_the_doctor_and_does_not_stop_a_daemon_that_starts_again() {
    let cluster = healthy_cluster();
    let (dir, mount) = (cluster.node_dir(2), cluster.mount(2));
    let (file, repo) = (dir.join("config.toml"), dir.join("repo"));
    let text = fs::read_to_string(&file).unwrap();
    let config = Config::load(&file).unwrap();
    for (repo, key) in [(&repo, "right"), (&dir.join("other"), "wrong")] {
        cluster
            .emberfs(&[&"backup", &"init", &"--repo", repo, &"--key-file", &dir.join(key)])
            .unwrap();
    }
    let doctor = |text: String, code, phrases: &[&str]| {
        fs::write(&file, text).unwrap();
        crate::expect(cluster.command().args(["doctor", "--config"]).arg(&file), code, phrases);
    };
    let with = |line: &str| {
        let name = line.split(' ').next().unwrap();
        let others = text.lines().filter(|it| !it.starts_with(name));
        [line].into_iter().chain(others).collect::<Vec<_>>().join("\n")
    };
    let backup = |repo, key| format!("{text}[backup]\nrepo = '{repo}'\nkey_file = '{key}'");
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let (taken_address, free) =
        (taken.local_addr().unwrap(), emberfs_harness::Port::reserve().unwrap());
    doctor(backup("repo", "right"), 0, &["the key opens"]);
    doctor(backup("repo", "wrong"), 1, &["FAIL  backup", "does not open"]);
    doctor(backup("repo", "none"), 1, &["FAIL  backup", "key_file"]);
    doctor(backup("none", "right"), 1, &["FAIL  backup", "not a backup repository"]);
    doctor(with(&format!("http = '{taken_address}'")), 1, &["FAIL  http"]);
    doctor(with("on_move = ['/bin/true now']"), 1, &["FAIL  on_move"]);
    doctor(with("cache_mb = '4T'"), 1, &["FAIL  memory"]);
    doctor(with("plaintext = true"), 1, &["FAIL  reload", "stop every node"]);
    doctor(
        with(&format!("listen = '{}'", free.address())),
        1,
        &["FAIL  reload", &config.listen.to_string()],
    );

    let crash = || {
        cluster.kill(2).unwrap();
        emberfs_admin::ask_at(&config.runtime_dir(), &emberfs_admin::Request::Start).unwrap();
    };
    for wrong in [format!("listen = '{taken_address}'"), "cache_mb = 1GB".into()] {
        doctor(with(&wrong), 1, &[]);
        crash();
        wait_for_status(&cluster, &[], 1, "has kept its previous settings");
        wait_for("a delivery", || emberfs_harness::deliver(&mount.join("inbox"), b"mail").ok())
            .unwrap();
    }
    doctor(with("fail_stop = ['/opt/mail/']"), 0, &["a reload does not apply fail_stop"]);
    crash();
    wait_for_status(&cluster, &[], 0, "take a restart of the node: fail_stop");
}

#[test]
fn a_change_that_fails_only_when_it_is_tried_does_not_stop_the_node() {
    let cluster = healthy_cluster();
    let file = cluster.node_dir(2).join("config.toml");
    let mut config = Config::load(&file).unwrap();
    // A journal of another size is first written under this name.
    let obstacle = config.journal_dir().join("journal.new");
    fs::create_dir(&obstacle).unwrap();
    config.journal_mb += 1;
    fs::write(file, config.to_toml()).unwrap();
    cluster.kill(2).unwrap();
    // A test cluster's supervisor starts a daemon only when it is asked to.
    let start = || {
        _ = emberfs_admin::ask_at(&config.runtime_dir(), &emberfs_admin::Request::Start);
        cluster.status(2).ok()
    };
    wait_for("a daemon that runs", start).unwrap();
    wait_for_status(&cluster, &[], 1, "has kept its previous settings");
    fs::remove_dir(obstacle).unwrap();
    cluster.reload(2).unwrap();
    wait_for_status(&cluster, &[], 0, "healthy");
}

#[test]
fn a_node_runs_with_files_that_were_saved_on_windows() {
    let cluster = healthy_cluster();
    for name in ["config.toml", "ca.pem", "node.pem", "node.key"] {
        let file = cluster.node_dir(2).join(name);
        let text = format!("\u{feff}{}", fs::read_to_string(&file).unwrap().replace('\n', "\r\n"));
        fs::write(file, text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>())
            .unwrap();
    }
    let mut doctor = Command::new(*EMBERFS);
    doctor.arg("doctor").arg("--config").arg(cluster.node_dir(2).join("config.toml"));
    expect(&mut doctor, 0, &["the peers will accept"]);
    cluster.emberfs(&[&"keys", &"reload", &cluster.mount(2)]).unwrap();
}
