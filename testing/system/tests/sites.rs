//! Real nodes in three sites: the loss and return of a site, and the operator's commands for it.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, thread};

use emberfs::cluster_spec::ClusterSpec;
use emberfs_harness::{Builder, Cluster, EtcdCluster, Port, deliver, wait_for};
use emberfs_system::EMBERFS;
use serde::Deserialize;

fn sited(nodes: u32) -> Builder {
    let options = ["--journal-mb=16", "--cache-mb=16", "--sites=3"];
    Cluster::builder(*EMBERFS).nodes(nodes).options(options)
}

/// Node 1 is in site `s1`, node 2 in `s2`, and so on in turn.
const fn site(node: u32) -> u32 {
    (node - 1) % 3 + 1
}

/// Runs a command line in which `@K` stands for node K's mount, and `DIR` for the cluster's directory.
fn run(cluster: &Cluster, line: &str) -> Result<String, String> {
    let dir = cluster.dir().display().to_string();
    let expand = |word: &str| word.replace("DIR", &dir).replace('@', &format!("{dir}/mnt/"));
    let words: Vec<_> = line.split(' ').map(expand).collect();
    let arguments: Vec<_> = words.iter().map(|word| word as _).collect();
    cluster.emberfs(&arguments).map_err(|error| error.to_string())
}

#[track_caller]
fn wait_for_refusal(cluster: &Cluster, line: &str, reason: &str) {
    let is_refused = || run(cluster, line).err().filter(|error| error.contains(reason));
    wait_for(reason, is_refused).unwrap_or_else(|_| panic!("{line}: {:?}", run(cluster, line)));
}

#[derive(Deserialize)]
struct Volume {
    primary: u32,
    replicas: Vec<u32>,
}

/// Each volume's copies.
fn copies(cluster: &Cluster) -> Vec<BTreeSet<u32>> {
    let listed = wait_for("the list", || run(cluster, "volume list --json @2").ok()).unwrap();
    let volumes: Vec<Volume> = serde_json::from_str(&listed).unwrap();
    volumes.into_iter().map(|it| it.replicas.into_iter().chain([it.primary]).collect()).collect()
}

fn is_in_every_site(copies: &BTreeSet<u32>) -> bool {
    copies.iter().map(|&node| site(node)).collect::<BTreeSet<_>>().len() == 3
}

#[derive(Deserialize)]
struct Node {
    up: bool,
    leads: u32,
    is_given_up: bool,
}

fn nodes(cluster: &Cluster) -> Vec<Node> {
    let listed = wait_for("the list", || run(cluster, "node list --json @2").ok()).unwrap();
    serde_json::from_str(&listed).unwrap()
}

/// Waits until the nodes that are up lead every volume, and each leads its `share` to within one.
#[track_caller]
fn wait_for_shares(cluster: &Cluster, share: u32) {
    let is_even = |it: &Node| if it.up { it.leads.abs_diff(share) <= 1 } else { it.leads == 0 };
    wait_for("even shares", || nodes(cluster).iter().all(is_even).then_some(())).unwrap();
}

/// Makes the volumes `/0`, `/1` and so on.
fn populate(cluster: &Cluster, count: u32) {
    let paths: Vec<_> = (0..count).map(|name| format!("@1/{name}")).collect();
    run(cluster, &format!("volume create --spread {}", paths.join(" "))).unwrap();
    cluster.wait_until_healthy().unwrap();
}

/// Delivers to every volume through `node` while `operate` runs. No call may fail, and no mail be lost.
fn under_load(cluster: &Cluster, node: u32, volumes: u32, operate: impl FnOnce() + Send) {
    let stop = AtomicBool::new(false);
    let write = || {
        let paths = (0..volumes).map(|name| cluster.mount(node).join(format!("{name}/mail")));
        let paths: Vec<_> = paths.collect();
        let mut expected = fs::read(&paths[0]).unwrap_or_default();
        for round in (0u32..).take_while(|_| !stop.load(SeqCst)) {
            paths.iter().try_for_each(|path| deliver(path, &round.to_le_bytes())).unwrap();
            expected.extend(round.to_le_bytes());
            thread::sleep(Duration::from_millis(20));
        }
        assert!(paths.iter().all(|path| fs::read(path).unwrap() == expected));
    };
    thread::scope(|scope| {
        scope.spawn(write);
        let operated = scope.spawn(operate).join();
        stop.store(true, SeqCst);
        operated.unwrap();
    });
}

fn lose_a_site_and_bring_it_back(fault: &str, cure: &str) {
    const VOLUMES: u32 = 23;
    let etcd = EtcdCluster::start(&[]).unwrap();
    let options = ["--repair-after=2", "--etcd", &etcd.endpoints().join(",")];
    let cluster = sited(6).options(options).start().unwrap();
    populate(&cluster, VOLUMES);
    let before = copies(&cluster);
    assert!(before.iter().all(is_in_every_site));
    under_load(&cluster, 2, VOLUMES, || {
        run(&cluster, &format!("dev {fault} --site s1 --dir DIR")).unwrap();
        let is_taken_over = |all: &Vec<Node>| {
            all[0].leads + all[3].leads == 0
                && [1, 2, 4, 5].iter().all(|&k| all[k].leads.abs_diff(6) <= 1)
        };
        wait_for("even shares", || Some(nodes(&cluster)).filter(is_taken_over)).unwrap();
        thread::sleep(Duration::from_secs(4));
        assert_eq!(copies(&cluster), before);

        run(&cluster, &format!("dev {cure} --site s1 --dir DIR")).unwrap();
        cluster.wait_until_healthy().unwrap();
        wait_for_shares(&cluster, 4);
    });
    assert!(copies(&cluster).iter().all(is_in_every_site));
}

#[test]
fn a_site_that_dies_starts_no_rebuild_and_gets_its_share_back() {
    lose_a_site_and_bring_it_back("kill", "start");
}

#[test]
fn a_site_that_is_cut_off_starts_no_rebuild_and_gets_its_share_back() {
    lose_a_site_and_bring_it_back("cut", "heal");
}

#[test]
fn the_lease_term_changes_under_load_and_outlasts_the_node_that_set_it() {
    let cluster = sited(3).start().unwrap();
    populate(&cluster, 2);
    let wait_for_lease = |allowed: std::ops::Range<f64>| {
        let has_lease = |node: u32| {
            let status = run(&cluster, &format!("status --json @{node}")).ok()?;
            let status: serde_json::Value = serde_json::from_str(&status).unwrap();
            let mut copies = status["engine"]["replication"]["volumes"].as_array().unwrap().iter();
            let left = copies.find(|it| it["role"] == "primary")?["lease_left"].clone();
            allowed
                .contains(&serde_json::from_value::<Duration>(left).unwrap().as_secs_f64())
                .then_some(())
        };
        wait_for("a lease of the new term", || (1..=3).find_map(has_lease)).unwrap();
    };
    assert_eq!(run(&cluster, "lease-term @1").unwrap().trim(), "The lease term is 3 s.");
    assert!(run(&cluster, "lease-term --set 5s @1").unwrap_err().contains("from 1s to 3s"));
    under_load(&cluster, 2, 2, || {
        for (change, allowed) in
            [("2.5 @3", 2.0..2.5), ("3s @2", 2.5..3.0), ("2500ms @1", 2.0..2.5)]
        {
            run(&cluster, &format!("lease-term --set {change}")).unwrap();
            wait_for_lease(allowed);
        }
    });
    // The margins of the kernel's cache must fit into the shortest term.
    run(&cluster, "lease-term --set 1s @1").unwrap();
    wait_for_lease(0.5..1.0);
    wait_for("a read", || fs::read(cluster.mount(2).join("0/mail")).ok()).unwrap();
    cluster.kill(1).unwrap();
    assert_eq!(run(&cluster, "lease-term @2").unwrap().trim(), "The lease term is 1 s.");
}

#[test]
fn a_dead_node_is_rebuilt_within_its_site() {
    const VOLUMES: u32 = 17;
    let cluster = sited(9).options(["--repair-after=1"]).start().unwrap();
    populate(&cluster, VOLUMES);
    under_load(&cluster, 2, VOLUMES, || {
        cluster.kill(1).unwrap();
        let is_rebuilt = || {
            let all = copies(&cluster);
            assert!(all.iter().all(is_in_every_site), "{all:?}");
            all.iter().all(|copies| !copies.contains(&1)).then_some(())
        };
        wait_for("repairs", is_rebuilt).unwrap();
    });
}

#[test]
fn it_is_ok_to_stop_only_what_leaves_every_volume_two_sound_copies() {
    let cluster = sited(6).options(["--racks=2"]).start().unwrap();
    populate(&cluster, 11);
    for scope in ["1", "1,4", "--site s1", "--site s2 --rack r2"] {
        run(&cluster, &format!("ok-to-stop {scope} --wait 30 @2")).unwrap();
    }
    for (scope, reason) in [
        ("1,2,4,5", "2 of its copies are there"),
        ("7", "there is no node 7"),
        ("one", "is not a node"),
        ("--site east", "no node is in site east"),
        ("--rack r1", "add --site"),
    ] {
        wait_for_refusal(&cluster, &format!("ok-to-stop {scope} @2"), reason);
    }

    cluster.kill(1).unwrap();
    assert!(run(&cluster, "ok-to-stop --site s2 @2").is_err());
    run(&cluster, "ok-to-stop --site s1 --wait 30 @2").unwrap();
    wait_for_refusal(&cluster, "ok-to-stop --site s2 @2", "its copy on node 1 is down");
    cluster.start(1).unwrap();
    run(&cluster, "ok-to-stop --site s2 --wait 30 @2").unwrap();
    cluster.fill_disk(3).unwrap();
    wait_for_refusal(&cluster, "ok-to-stop --site s2 @2", "its copy on node 3 is");
}

#[test]
fn it_is_not_ok_to_stop_a_node_whose_peer_has_only_just_died() {
    let cluster = sited(3).start().unwrap();
    for _ in 0..3 {
        run(&cluster, "ok-to-stop 2 --wait 30 @1").unwrap();
        cluster.kill(3).unwrap();
        assert!(run(&cluster, "ok-to-stop 2 @1").is_err());
        cluster.start(3).unwrap();
    }
}

/// The runbook's procedure. Stopping the supervisor is what `systemctl stop` does, and the next cannot
/// prove that its disk is current.
#[test]
fn a_rolling_reboot_fails_no_call_and_leaves_even_shares() {
    const VOLUMES: u32 = 17;
    let cluster = sited(6).options(["--repair-after=10"]).start().unwrap();
    populate(&cluster, VOLUMES);
    for (client, nodes) in [(6, &[1, 2, 3, 4, 5][..]), (2, &[6])] {
        under_load(&cluster, client, VOLUMES, || {
            for &node in nodes {
                run(&cluster, &format!("ok-to-stop {node} --wait 60 @{client}")).unwrap();
                let supervisor = cluster.supervisor(node).unwrap();
                emberfs_harness::send_signal(supervisor, rustix::process::Signal::TERM).unwrap();
                let is_gone = || fs::metadata(format!("/proc/{supervisor}")).err();
                wait_for("the node to stop", is_gone).unwrap();
                cluster.start(node).unwrap();
            }
        });
    }
    cluster.wait_until_healthy().unwrap();
    wait_for_shares(&cluster, 3);
}

#[test]
fn a_site_that_is_given_up_is_not_awaited_after_any_reboot_until_it_has_returned() {
    const VOLUMES: u32 = 11;
    let cluster = sited(6).start().unwrap();
    populate(&cluster, VOLUMES);
    let mail = |name: u32| cluster.mount(2).join(format!("{name}/mail"));
    (0..VOLUMES).for_each(|name| deliver(&mail(name), b"mail").unwrap());
    let reboot_survivors = || {
        for step in [Cluster::kill_supervisor, Cluster::start] {
            for node in [2, 3, 5, 6] {
                step(&cluster, node).unwrap();
            }
        }
    };
    let expect_mail = || {
        for name in 0..VOLUMES {
            assert_eq!(wait_for("the mail", || fs::read(mail(name)).ok()).unwrap(), b"mail");
        }
    };
    let give_up = "give-up --site s1 @2";
    assert!(run(&cluster, give_up).unwrap_err().contains("is alive"));

    cluster.kill(3).unwrap();
    run(&cluster, "dev kill --site s1 --dir DIR").unwrap();
    wait_for_refusal(&cluster, give_up, "Wait for them to catch up");
    assert!(nodes(&cluster).iter().all(|node| !node.is_given_up));
    cluster.start(3).unwrap();
    wait_for("the survivors to catch up", || run(&cluster, give_up).ok()).unwrap();
    reboot_survivors();
    expect_mail();

    run(&cluster, "dev start --site s1 --dir DIR").unwrap();
    cluster.wait_until_healthy().unwrap();
    let is_withdrawn = || nodes(&cluster).iter().all(|node| !node.is_given_up).then_some(());
    wait_for("the nodes to withdraw it", is_withdrawn).unwrap();
    run(&cluster, "dev kill --site s1 --dir DIR").unwrap();
    reboot_survivors();
    assert!(fs::read(mail(0)).is_err());
    wait_for_refusal(&cluster, give_up, "Wait for them to catch up");
    run(&cluster, &format!("{give_up} --without-catching-up")).unwrap();
    expect_mail();
}

#[test]
fn a_cluster_is_founded_on_three_sites_or_none_and_a_new_node_needs_one() {
    let (etcd, dir) = (EtcdCluster::start(&[]).unwrap(), tempfile::tempdir().unwrap());
    let run = |line: &str| {
        let mut command = Command::new(*EMBERFS);
        let output = command.args(line.split(' ')).current_dir(&dir).output().unwrap();
        (output.status.success(), String::from_utf8_lossy(&output.stderr).into_owned())
    };
    let [a, b, c, d] = [(); 4].map(|()| Port::reserve().unwrap());
    let [a, b, c, d] = [&a, &b, &c, &d].map(Port::address);
    let init = format!("init --dir cluster --etcd {}", etcd.endpoints().join(","));
    for servers in [format!("{a}@r@x {b}@r@y {c}@r@y"), format!("{a}@@x {b}@@y {c}@@z {d}@r")] {
        assert!(run(&format!("{init} {servers}")).1.contains("give every node a site"));
    }
    let found = || run(&format!("{init} {a}@@x {b}@@x {c}@@y {d}@@z")).0.then_some(());
    wait_for("the founding", found).unwrap();
    let newcomer = Port::reserve().unwrap();
    let enroll = format!("enroll 5 --dir cluster --address {}", newcomer.address());
    assert!(run(&enroll).1.contains("give node 5's with --site"));
    assert!(run(&format!("{enroll} --site y")).0);

    let map = ClusterSpec::load(&dir.path().join("cluster")).unwrap().open_map().unwrap();
    let members = wait_for("the map", || map.members().ok()).unwrap();
    let sites: Vec<_> = members.iter().filter_map(|it| it.site.as_deref()).collect();
    assert_eq!(sites, ["x", "x", "y", "z", "y"]);
    let root = wait_for("the map", || map.list().ok()).unwrap().remove(0);
    assert_eq!(root.copies.iter().map(|node| node.0).collect::<Vec<_>>(), [1, 3, 4]);
}
