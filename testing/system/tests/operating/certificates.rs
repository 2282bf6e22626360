//! The names that `init` accepts, and the expiry and renewal of a node's certificate.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

use emberfs_admin::Config;
use emberfs_harness::{EtcdCluster, wait_for};
use emberfs_net::{Authority, Tls};
use emberfs_system::EMBERFS;

use crate::{expect, get, healthy_cluster, outcome};

const DAY: Duration = Duration::from_hours(24);

#[test]
fn init_refuses_what_enroll_would_and_a_renewal_keeps_every_setting() {
    let (etcd, dir) = (EtcdCluster::start(&[]).unwrap(), tempfile::tempdir().unwrap());
    let run = |line: &str, code, phrase| {
        let mut command = Command::new(*EMBERFS);
        expect(command.args(line.split(' ')).current_dir(&dir), code, &[phrase]);
    };
    let init = format!("init --dir=c --etcd={}", etcd.endpoints().join(","));
    run(&format!("{init} --name=Mail_1 a b c"), 1, "lower-case");
    run(&format!("{init} a b c:74000"), 1, "is not an address");
    run(&format!("{init} a b @rack"), 1, "is not an address");
    run(&format!("{init} a b a:7400"), 1, "given twice");
    assert!(!dir.path().join("c").exists());
    run(&format!("{init} a b [::1]"), 0, "Founded");
    run("enroll 4 --dir=c --address=d:74000", 1, "is not an address");

    let read = |name| fs::read_to_string(dir.path().join("c/node/1").join(name)).unwrap();
    let file = dir.path().join("c/node/1/config.toml");
    let options = "--dirsync --dovecot --no-tls --mount=/srv/mail --data-dir=/d --log-dir=/l";
    run(&format!("enroll 1 --dir=c {options}"), 0, "Copy");
    let edited = format!("# Ours.\n{}", read("config.toml").replace("0.0.0.0:", "10.0.0.1:"));
    fs::write(&file, &edited).unwrap();
    let (before, key) = (Config::load(&file).unwrap(), read("node.key"));
    assert!(before.dirsync && before.lock_files.contains(&"dovecot-uidlist.lock".into()));

    run("enroll 1 --dir=c", 0, "keeps the settings");
    assert_eq!(read("config.toml"), edited);
    assert_ne!(read("node.key"), key);
    run("enroll 1 --dir=c --cache-mb=99", 0, "keeps the settings");
    assert_eq!(Config::load(&file).unwrap(), Config { cache_mb: 99, ..before });
    run("enroll 2 --dir=c --out=c/node/1", 1, "belongs to node 1");
}

#[test]
fn init_outlasts_a_stall_of_etcd() {
    let (etcd, dir) = (EtcdCluster::start(&[]).unwrap(), tempfile::tempdir().unwrap());
    let mut init = Command::new(*EMBERFS);
    init.args(["init", "--dir=c", "--etcd", &etcd.endpoints().join(",")]);
    init.args(["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"]);
    (0..EtcdCluster::MEMBERS).for_each(|member| etcd.pause(member).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| expect(init.current_dir(&dir), 0, &["Founded"]));
        // One call to etcd times out after a second.
        std::thread::sleep(Duration::from_secs(2));
        (0..EtcdCluster::MEMBERS).for_each(|member| etcd.resume(member).unwrap());
    });
}

#[test]
fn doctor_status_and_the_metrics_tell_of_a_certificate_before_and_after_it_expires() {
    let cluster = healthy_cluster();
    let file = cluster.node_dir(3).join("config.toml");
    let config = Config::load(&file).unwrap();
    let read = |name| fs::read_to_string(cluster.dir().join(name)).unwrap();
    let authority = Authority::load(&read("ca.pem"), &read("ca.key")).unwrap();
    let issue = |life| {
        let expiry = SystemTime::now() + life;
        let credentials = authority.issue_until(&config.cluster, config.node, expiry).unwrap();
        let parsed = Tls::new(&credentials).unwrap().expiry();
        assert!(parsed.duration_since(expiry).unwrap() <= Duration::from_secs(1));
        fs::write(&config.tls.certificate, credentials.certificate).unwrap();
        fs::write(&config.tls.key, credentials.key).unwrap();
    };
    let doctor = || outcome(Command::new(*EMBERFS).args(["doctor", "--config"]).arg(&file)).1;
    // A date from 2050 on is encoded differently.
    for days in [31, 100 * 365] {
        issue(days * DAY);
        assert!(doctor().contains("ok    tls"));
    }
    issue(9 * DAY + DAY / 2);
    assert!(doctor().contains("warn  tls       This node's certificate expires within 10 days"));

    cluster.kill(3).unwrap();
    issue(Duration::from_secs(20));
    cluster.start(3).unwrap();
    for phrase in ["certificate expires within", "certificate has expired"] {
        let status = || outcome(Command::new(*EMBERFS).arg("status").arg(cluster.mount(3)));
        let told = wait_for(phrase, || Some(status()).filter(|it| it.1.contains(phrase)));
        assert_ne!(told.unwrap().0, 0);
    }
    let (_, metrics) = get(&cluster.http(3).unwrap(), "/metrics").unwrap();
    assert!(metrics.contains("\nemberfs_certificate_remaining_seconds -"), "{metrics}");
    let printed = doctor();
    assert!(printed.contains("FAIL  tls") && printed.contains("expired"), "{printed}");
}
