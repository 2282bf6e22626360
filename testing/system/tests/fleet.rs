//! Real nodes in racks: placement, moves, drains and repair, and a map that fails.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind, Write};
use std::net::TcpStream;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use emberfs_admin::{self as admin, Request};
use emberfs_harness::{Builder, Cluster, Direction, EtcdCluster, deliver, tool, wait_for};
use emberfs_map::{Embedded, Map};
use emberfs_system::EMBERFS;
use emberfs_types::{AdminOp, Epoch, FileId, Name, Placement, VolumeId};
use serde::Deserialize;

const RACKS: u32 = 3;

fn racked(nodes: u32) -> Builder {
    let options = ["--journal-mb=16", "--cache-mb=16", "--racks", &RACKS.to_string()];
    Cluster::builder(*EMBERFS).nodes(nodes).options(options)
}

/// Runs a command line in which `@K` stands for node K's mount.
fn run(cluster: &Cluster, line: &str) -> Result<String, String> {
    let mounts = format!("{}/mnt/", cluster.dir().display());
    let words: Vec<_> = line.split(' ').map(|word| word.replace('@', &mounts)).collect();
    let arguments: Vec<_> = words.iter().map(|word| word as _).collect();
    cluster.emberfs(&arguments).map_err(|error| error.to_string())
}

#[derive(Debug, PartialEq, Deserialize)]
struct Volume {
    path: String,
    primary: u32,
    replicas: Vec<u32>,
}

impl Volume {
    fn copies(&self) -> impl Iterator<Item = u32> {
        self.replicas.iter().copied().chain([self.primary])
    }

    fn is_in_every_rack(&self) -> bool {
        self.copies().map(|node| node % RACKS).collect::<BTreeSet<_>>().len() == 3
    }
}

fn volumes(cluster: &Cluster, node: u32) -> Option<Vec<Volume>> {
    serde_json::from_str(&run(cluster, &format!("volume list --json @{node}")).ok()?).ok()
}

/// Makes the volumes `/0`, `/1` and so on, each with a file that holds its name.
fn populate(cluster: &Cluster, count: u32, options: &str) {
    let paths: Vec<_> = (0..count).map(|name| format!("@1/{name}")).collect();
    run(cluster, &format!("volume create {options} {}", paths.join(" "))).unwrap();
    for name in (0..count).map(|name| name.to_string()) {
        deliver(&cluster.mount(1).join(&name).join("mail"), name.as_bytes()).unwrap();
    }
    cluster.wait_until_healthy().unwrap();
}

#[track_caller]
fn assert_populated(cluster: &Cluster, count: u32, node: u32) {
    for name in (0..count).map(|name| name.to_string()) {
        let path = cluster.mount(node).join(&name).join("mail");
        assert_eq!(wait_for("the mail", || fs::read_to_string(&path).ok()).unwrap(), name);
    }
}

#[test]
fn volumes_are_moved_drained_and_rebalanced_under_load_and_no_call_fails() {
    const VOLUMES: u32 = 11;
    let cluster = racked(6).start().unwrap();
    populate(&cluster, VOLUMES, "--primary=1");
    let listed = || volumes(&cluster, 1).unwrap();
    let stop = AtomicBool::new(false);
    let write = |node: u32| {
        let paths = (0..VOLUMES).map(|name| cluster.mount(node).join(format!("{name}/{node}")));
        let (paths, mut expected): (Vec<_>, _) = (paths.collect(), Vec::new());
        for round in (0u32..).take_while(|_| !stop.load(SeqCst)) {
            paths.iter().try_for_each(|path| deliver(path, &round.to_le_bytes())).unwrap();
            expected.extend(round.to_le_bytes());
        }
        assert!(paths.iter().all(|path| fs::read(path).unwrap() == expected));
    };
    let operate = || {
        let before = listed();
        assert!(before.iter().all(Volume::is_in_every_rack));
        for line in ["volume move @1/0 --to=4", "rebalance @1", "node drain 1 @2"] {
            assert!(run(&cluster, &format!("{line} --dry-run")).unwrap().contains("Would move"));
        }
        assert_eq!(listed(), before);

        // Node 4 shares the primary's rack, so it is the primary's own copy that must go.
        run(&cluster, "volume move @1/0 --to=4").unwrap();
        assert_eq!(listed()[1].primary, 4);
        assert!(listed()[1].is_in_every_rack());

        assert!(run(&cluster, "node forget 1 @2").unwrap_err().contains("--abandon-copies"));
        run(&cluster, "node drain 1 @2").unwrap();
        assert!(listed().iter().all(|it| it.is_in_every_rack() && it.copies().all(|k| k != 1)));

        run(&cluster, "node drain --undo 1 @2").unwrap();
        run(&cluster, "rebalance @3").unwrap();
        let after = listed();
        assert!(after.iter().all(Volume::is_in_every_rack));
        assert!(cluster.nodes().all(|k| after.iter().filter(|it| it.primary == k).count() == 2));
        assert!(run(&cluster, "rebalance @3").unwrap().contains("evenly"));
    };
    thread::scope(|scope| {
        for node in [1, 5] {
            scope.spawn(move || write(node));
        }
        let operated = scope.spawn(operate).join();
        stop.store(true, SeqCst);
        operated.unwrap();
    });
    assert_populated(&cluster, VOLUMES, 6);
}

#[test]
fn primaries_even_out_after_a_rolling_reload_but_stay_where_an_operator_has_put_them() {
    let cluster = racked(3).options(["--repair-after=2"]).start().unwrap();
    populate(&cluster, 8, "--primary=1");
    run(&cluster, "volume move @1/0 --to=2").unwrap();
    run(&cluster, "volume move @1/1 --to=2").unwrap();
    let shares = || {
        let listed = volumes(&cluster, 1)?;
        Some([1, 2, 3].map(|node| listed.iter().filter(|it| it.primary == node).count()))
    };
    thread::sleep(Duration::from_secs(6));
    assert_eq!(shares(), Some([7, 2, 0]));

    for node in cluster.nodes() {
        cluster.reload(node).unwrap();
        cluster.wait_until_healthy().unwrap();
    }
    wait_for("equal shares", || shares().filter(|it| *it == [3; 3])).unwrap();
    assert_populated(&cluster, 8, 3);
}

#[test]
fn a_cordoned_node_keeps_its_copies_and_leads_only_when_no_other_can() {
    let cluster = racked(3).start().unwrap();
    populate(&cluster, 5, "--primary=1");
    let led_by = |node| Some(volumes(&cluster, 1)?.iter().filter(|it| it.primary == node).count());
    let readiness = || {
        let mut link = TcpStream::connect(cluster.http(1).unwrap()).unwrap();
        link.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
        io::read_to_string(link).unwrap()
    };
    assert!(run(&cluster, "node cordon 1 @2 --dry-run").unwrap().contains("Would hand over /4"));
    assert!(run(&cluster, "node cordon 9 @2").unwrap_err().contains("there is no node 9"));
    assert!(readiness().ends_with("ok\n"));

    run(&cluster, "node cordon 1 @2").unwrap();
    assert!(readiness().contains(" 503 ") && readiness().ends_with("cordoned.\n"));
    assert!(run(&cluster, "node list @2").unwrap().contains("1     cordoned"));
    for line in ["volume move @1/0 --to=1", "volume create --primary=1 @1/new"] {
        assert!(run(&cluster, line).unwrap_err().contains("is cordoned"), "{line}");
    }
    cluster.wait_until_healthy().unwrap();
    run(&cluster, "rebalance @1").unwrap();
    assert_eq!([1, 2, 3].map(led_by), [0, 3, 3].map(Some));
    assert!(volumes(&cluster, 1).unwrap().iter().all(|it| it.copies().any(|node| node == 1)));

    run(&cluster, "node cordon 3 @2").unwrap();
    assert!(run(&cluster, "node cordon 2 @2").unwrap_err().contains("cordoned or drained"));
    cluster.wait_until_healthy().unwrap();
    cluster.kill(2).unwrap();
    assert_populated(&cluster, 5, 1);
    cluster.start(2).unwrap();
    wait_for("node 2 to lead all again", || led_by(2).filter(|&it| it == 6)).unwrap();

    for node in [1, 3] {
        run(&cluster, &format!("node uncordon {node} @2")).unwrap();
    }
    wait_for("node 1 to be ready", || readiness().ends_with("ok\n").then_some(())).unwrap();
    cluster.wait_until_healthy().unwrap();
    run(&cluster, "rebalance @1").unwrap();
    assert_eq!([1, 2, 3].map(led_by), [Some(2); 3]);
}

#[test]
fn a_dead_nodes_copies_are_rebuilt_so_that_a_second_may_die() {
    const VOLUMES: u32 = 12;
    let cluster = racked(6).options(["--repair-after=1"]).start().unwrap();
    populate(&cluster, VOLUMES, "--spread");
    cluster.kill(1).unwrap();
    let is_whole = |it: &Volume| it.is_in_every_rack() && it.copies().all(|node| node != 1);
    wait_for("repairs", || volumes(&cluster, 3).filter(|all| all.iter().all(is_whole))).unwrap();
    cluster.kill(2).unwrap();
    assert_populated(&cluster, VOLUMES, 3);
}

#[test]
fn a_node_that_is_down_is_given_no_volume_and_holds_up_no_other_move() {
    let cluster = racked(5).start().unwrap();
    cluster.kill(5).unwrap();
    let paths: Vec<_> = (0..10).map(|name| format!("@1/{name}")).collect();
    run(&cluster, &format!("volume create --spread {}", paths[..5].join(" "))).unwrap();
    run(&cluster, &format!("volume create {}", paths[5..].join(" "))).unwrap();
    let led_by =
        |node| volumes(&cluster, 1).unwrap().iter().filter(|it| it.primary == node).count();
    assert!(volumes(&cluster, 1).unwrap().iter().all(|it| it.copies().all(|node| node != 5)));

    let before = led_by(1);
    assert!(run(&cluster, "rebalance @1").unwrap_err().contains("these nodes are down: 5"));
    assert!(led_by(1) < before);
}

#[test]
fn a_rebalance_moves_nothing_while_the_size_of_a_volume_is_unknown() {
    let cluster = racked(6).start().unwrap();
    populate(&cluster, 4, "--primary=1 --replicas=2,3");
    run(&cluster, "volume create @1/down --primary=4 --replicas=3,5").unwrap();
    cluster.kill(5).unwrap();
    cluster.kill(4).unwrap();
    let refusal = run(&cluster, "rebalance @1").unwrap_err();
    assert!(refusal.contains("no node reports that it serves /down"), "{refusal}");
    for volume in volumes(&cluster, 1).unwrap().iter().filter(|it| it.path != "/down") {
        assert_eq!(volume.copies().collect::<BTreeSet<_>>(), [1, 2, 3].into(), "{volume:?}");
    }
}

#[test]
fn a_volume_is_reached_while_the_one_above_it_is_down_and_the_way_to_it_is_fixed() {
    let cluster = racked(5).start().unwrap();
    let (spool, users) = (cluster.mount(4).join("spool"), cluster.mount(4).join("spool/users"));
    fs::create_dir_all(&users).unwrap();
    fs::set_permissions(&spool, Permissions::from_mode(0o751)).unwrap();
    run(&cluster, "volume create @4/spool/users/a --primary=4 --replicas=3,5").unwrap();
    deliver(&users.join("plain"), b"in the root volume").unwrap();
    let closed = Permissions::from_mode(0o700);
    for refused in
        [fs::rename(&spool, spool.with_extension("old")), fs::set_permissions(&users, closed)]
    {
        assert_eq!(refused.unwrap_err().kind(), ErrorKind::ResourceBusy);
    }

    cluster.kill_together(&[1, 2]).unwrap();
    deliver(&users.join("a/mail"), b"hello").unwrap();
    assert_eq!(fs::read(cluster.mount(5).join("spool/users/a/mail")).unwrap(), b"hello");
    assert_eq!(spool.metadata().unwrap().mode() & 0o7777, 0o751);
    assert!(fs::read(users.join("plain")).is_err(), "the root volume is down");
}

#[test]
fn a_volume_with_files_is_removed_only_on_demand() {
    let cluster = racked(3).start().unwrap();
    let dir = cluster.mount(1).join("spool");
    fs::create_dir(&dir).unwrap();
    run(&cluster, "volume create @1/spool/a @1/spool/a/b").unwrap();
    deliver(&dir.join("a/b/mail"), b"hello").unwrap();
    assert!(
        run(&cluster, "volume remove --destroy-files @1/spool/a").unwrap_err().contains("inside")
    );
    assert!(run(&cluster, "volume remove @1/spool/a/b").unwrap_err().contains("--destroy-files"));
    run(&cluster, "volume remove --destroy-files --dry-run @1/spool/a/b").unwrap();
    assert_eq!(fs::read(dir.join("a/b/mail")).unwrap(), b"hello");

    run(&cluster, "volume remove --destroy-files @1/spool/a/b").unwrap();
    wait_for("the covered directory", || fs::remove_dir(dir.join("a/b")).ok()).unwrap();
    run(&cluster, "volume remove @1/spool/a").unwrap();
    wait_for("the way to be free", || fs::rename(&dir, cluster.mount(1).join("old")).ok()).unwrap();
    run(&cluster, "volume create @1/old/a").unwrap();
    assert_eq!(cluster.locate(&cluster.mount(1).join("old/a")).unwrap().volume.0, 3);
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn a_copy_that_has_moved_or_been_removed_frees_its_space() {
    const MAIL: u64 = 8 << 20;
    let cluster = racked(4).start().unwrap();
    run(&cluster, "volume create @1/big --replicas=2,3").unwrap();
    deliver(&cluster.mount(1).join("big/mail"), &vec![7; MAIL as usize]).unwrap();
    let wait_until_held_by = |holders: &[u32]| {
        let used = |node| cluster.status(node).unwrap()["store"]["content_bytes"].as_u64().unwrap();
        // The smallest pieces of a file are kept in the index, and not counted.
        let is_right =
            |k| if holders.contains(&k) { used(k) > MAIL * 9 / 10 } else { used(k) == 0 };
        let is_so = || cluster.nodes().all(is_right).then_some(());
        wait_for(&format!("nodes {holders:?} to hold it"), is_so).unwrap();
    };
    wait_until_held_by(&[1, 2, 3]);
    run(&cluster, "volume move @1/big --to=4").unwrap();
    wait_until_held_by(&[2, 3, 4]);
    run(&cluster, "volume remove --destroy-files @1/big").unwrap();
    wait_until_held_by(&[]);
}

#[test]
fn a_map_that_is_down_or_restored_from_an_old_backup_costs_no_data() {
    const VOLUMES: u32 = 2;
    let mut etcd = EtcdCluster::start(&[]).unwrap();
    let cluster = racked(5).options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    let backup = etcd.back_up().unwrap();
    populate(&cluster, VOLUMES, "--primary=1 --replicas=2,3");
    run(&cluster, "volume move @1/0 @1 --to=2").unwrap();

    // Node 4 holds no copy of `/0` and has never used it, so nobody has told it of the move.
    (0..EtcdCluster::MEMBERS).for_each(|member| etcd.kill(member).unwrap());
    deliver(&cluster.mount(4).join("0/more"), b"no map needed").unwrap();

    etcd.restore(&backup).unwrap();
    let is_right = |all: &Vec<Volume>| all.iter().map(|it| it.primary).eq([2, 2, 1]);
    wait_for("the map to be put right", || volumes(&cluster, 5).filter(is_right)).unwrap();
    cluster.kill(2).unwrap();
    assert_populated(&cluster, VOLUMES, 5);
    assert_eq!(fs::read(cluster.mount(5).join("0/more")).unwrap(), b"no map needed");
}

#[test]
fn daemons_that_restart_while_the_map_is_down_go_on_serving() {
    let mut etcd = EtcdCluster::start(&[]).unwrap();
    let cluster = racked(4).options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    run(&cluster, "volume create @1/a --primary=1 --replicas=2,3").unwrap();
    for node in cluster.nodes() {
        wait_for("a delivery", || deliver(&cluster.mount(node).join("a/0"), b"old").ok()).unwrap();
    }
    cluster.wait_until_healthy().unwrap();
    (0..EtcdCluster::MEMBERS).for_each(|member| etcd.kill(member).unwrap());
    for (round, node) in [4, 3, 2, 3].into_iter().enumerate() {
        cluster.kill(node).unwrap();
        cluster.start(node).unwrap();
        let mail = |on| cluster.mount(on).join(format!("a/new{round}"));
        wait_for("a delivery", || deliver(&mail(node), b"new").ok()).unwrap();
        assert!(wait_for("the mail", || fs::read(mail(1)).ok()).unwrap().ends_with(b"new"));
    }
}

#[test]
#[should_panic(expected = "the node serves nothing")]
fn known_bug_a_node_that_reboots_while_the_map_is_down_goes_on_serving() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let cluster = racked(3).options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    drop(etcd);
    cluster.kill_supervisor(3).unwrap();
    wait_for("the node to start", || cluster.start(3).ok()).unwrap();
    let is_served = (0..2).any(|_| deliver(&cluster.mount(3).join("mail"), b"new").is_ok());
    assert!(is_served, "the node serves nothing");
}

/// A command that wrote its entries side by side would give them revisions in any order.
#[test]
fn each_of_several_commands_writes_one_new_volume_to_etcd_at_a_time() {
    const EACH: usize = 16;
    let etcd = EtcdCluster::start(&[]).unwrap();
    let endpoints = etcd.endpoints().join(",");
    let cluster = &racked(3).options(["--etcd", &endpoints]).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    thread::scope(|scope| {
        for node in cluster.nodes() {
            let paths: Vec<_> = (0..EACH).map(|name| format!("@{node}/{node}-{name}")).collect();
            scope.spawn(move || {
                run(cluster, &format!("volume create {}", paths.join(" "))).unwrap()
            });
        }
    });
    let mut etcdctl = Command::new(tool("etcdctl").unwrap());
    etcdctl.args([
        "get",
        "",
        "--prefix",
        "--keys-only",
        "--sort-by=CREATE",
        "--endpoints",
        &endpoints,
    ]);
    let keys = String::from_utf8(etcdctl.output().unwrap().stdout).unwrap();
    let created: Vec<usize> =
        keys.lines().filter_map(|key| key.split_once("/volume/")?.1.parse().ok()).skip(1).collect();
    assert_eq!(created.len(), 3 * EACH);
    // Each command has reserved consecutive numbers.
    for command in 0..3 {
        assert!(created.iter().filter(|&id| (id - 1) / EACH == command).is_sorted(), "{created:?}");
    }
}

#[test]
fn a_volume_that_the_map_forgets_while_its_nodes_are_down_keeps_its_number_path_and_files() {
    let mut etcd = EtcdCluster::start(&[]).unwrap();
    let cluster = racked(6).options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    let backup = etcd.back_up().unwrap();
    run(&cluster, "volume create @4/old --replicas=5,6").unwrap();
    deliver(&cluster.mount(4).join("old/mail"), b"old").unwrap();
    let volume = |path| cluster.locate(&cluster.mount(3).join(path)).unwrap().volume;
    let forgotten = volume("old");

    cluster.kill_together(&[3, 4, 5, 6]).unwrap();
    etcd.restore(&backup).unwrap();
    cluster.start(3).unwrap();
    wait_for("node 3 to start", || fs::read_dir(cluster.mount(3)).ok()?.next()?.ok()).unwrap();
    run(&cluster, "volume create @3/new --replicas=1,2").unwrap();
    assert_ne!(volume("new"), forgotten);
    let mail = cluster.mount(3).join("old/mail");
    assert_ne!(fs::read(&mail).unwrap_err().kind(), ErrorKind::NotFound);
    assert!(deliver(&mail, b"in the directory underneath").is_err());
    assert!(run(&cluster, "volume create @3/old").unwrap_err().contains("start the nodes"));

    (4..=6).for_each(|node| cluster.start(node).unwrap());
    let is_back = |all: &Vec<Volume>| all.iter().any(|volume| volume.path == "/old");
    wait_for("the volume to be put back", || volumes(&cluster, 3).filter(is_back)).unwrap();
    run(&cluster, "confirm-map @3").unwrap();
    assert_eq!(wait_for("the old mail", || fs::read(&mail).ok()).unwrap(), b"old");
}

#[test]
fn a_restored_snapshot_neither_starts_former_copies_nor_lets_a_forgotten_node_in() {
    let mut etcd = EtcdCluster::start(&[]).unwrap();
    let cluster = racked(7).options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    let snapshot = etcd.save_snapshot().unwrap();
    let former: Vec<_> = volumes(&cluster, 4).unwrap()[0].copies().collect();
    assert_eq!(former, [2, 3, 1]);

    // Node 3 is never told that the root volume has moved on, and the other two lose their disks.
    cluster.kill(3).unwrap();
    (1..=3).rev().for_each(|node| drop(run(&cluster, &format!("node drain {node} @4")).unwrap()));
    run(&cluster, "node forget 3 @4").unwrap();
    let is_forgotten = |node| {
        let kept = fs::read_to_string(cluster.node_dir(node).join("data/nodes.json"));
        kept.ok().filter(|kept| kept.contains("forgotten"))
    };
    wait_for("node 4 to hear", || is_forgotten(4)).unwrap();
    deliver(&cluster.mount(4).join("mail"), b"hello").unwrap();
    cluster.kill_together(&[1, 2, 4, 5, 6, 7]).unwrap();
    (1..=2).for_each(|node| cluster.wipe_disk(node).unwrap());

    etcd.restore_snapshot(&snapshot).unwrap();
    (1..=3).for_each(|node| cluster.start(node).unwrap());
    let advice = || cluster.status(1).ok().filter(|said| said.to_string().contains("confirm-map"));
    wait_for("the advice", advice).unwrap();
    assert_ne!(fs::read(cluster.mount(1).join("mail")).unwrap_err().kind(), ErrorKind::NotFound);
    assert!(run(&cluster, "confirm-map @1").unwrap_err().contains("4, 5, 6, 7"));

    (4..=7).for_each(|node| cluster.start(node).unwrap());
    wait_for("the confirmation", || run(&cluster, "confirm-map @1").ok()).unwrap();
    assert_eq!(
        wait_for("the mail", || fs::read(cluster.mount(1).join("mail")).ok()).unwrap(),
        b"hello"
    );
    let listed = run(&cluster, "node list @1").unwrap();
    assert_eq!((listed.matches("draining").count(), listed.matches("forgotten").count()), (2, 1));
    assert!(fs::read(cluster.mount(3).join("mail")).is_err());
}

#[test]
fn a_file_that_is_made_while_its_volume_is_being_removed_is_not_destroyed() {
    let cluster = racked(3).start().unwrap();
    for name in 0..8 {
        run(&cluster, &format!("volume create @1/{name}")).unwrap();
        let (mail, remove) =
            (cluster.mount(1).join(format!("{name}/mail")), format!("volume remove @2/{name}"));
        thread::scope(|scope| {
            let remover = scope.spawn(|| wait_for("a removal", || run(&cluster, &remove).ok()));
            while !remover.is_finished() {
                let is_delivered = deliver(&mail, b"hello").is_ok();
                thread::sleep(Duration::from_millis(5));
                if is_delivered {
                    fs::remove_file(&mail).expect("what was delivered is still there");
                }
                thread::sleep(Duration::from_millis(2));
            }
            remover.join().unwrap().unwrap();
        });
    }
}

#[test]
fn a_node_that_is_cut_off_gives_up_nobody() {
    let cluster = racked(4).start().unwrap();
    cluster.cut(2, None, Direction::Both).unwrap();
    for line in ["give-up 3 @2", "node forget 3 @2 --abandon-copies"] {
        let refusal = run(&cluster, line).unwrap_err();
        assert!(refusal.contains("alive"), "{refusal}");
    }
}

#[test]
fn a_node_that_is_cut_off_gives_up_no_rack() {
    let cluster = racked(3).start().unwrap();
    cluster.kill_together(&[1, 3]).unwrap();
    let nodes: serde_json::Value =
        serde_json::from_str(&run(&cluster, "node list --json @2").unwrap()).unwrap();
    let line =
        format!("give-up --without-catching-up --rack {} @2", nodes[0]["rack"].as_str().unwrap());
    let is_in_doubt = || run(&cluster, &line).unwrap_err().contains("may be alive").then_some(());
    wait_for("node 2 to miss the others", is_in_doubt).unwrap();
}

#[test]
fn a_drain_fails_while_no_primary_says_where_a_volume_is_being_copied() {
    let cluster = racked(4).start().unwrap();
    let copies: Vec<_> = volumes(&cluster, 1).unwrap()[0].copies().collect();
    let spare = cluster.nodes().find(|node| !copies.contains(node)).unwrap();
    cluster.kill_together(&copies).unwrap();
    let drain = format!("node drain {spare} @{spare}");
    assert!(run(&cluster, &drain).unwrap_err().contains("may be on its way"));
    copies.into_iter().try_for_each(|node| cluster.start(node)).unwrap();
    cluster.wait_until_healthy().unwrap();
    run(&cluster, &drain).unwrap();
}

#[test]
fn no_volume_is_made_or_removed_by_a_command_that_has_a_bad_path() {
    let cluster = racked(3).start().unwrap();
    populate(&cluster, 1, "--spread");
    run(&cluster, "volume create @1/empty").unwrap();
    fs::create_dir_all(cluster.mount(1).join("full/inner")).unwrap();
    std::os::unix::fs::symlink("full", cluster.mount(1).join("link")).unwrap();
    let names = |dir| fs::read_dir(cluster.mount(1).join(dir)).unwrap().count();
    let state = || (volumes(&cluster, 1).unwrap().len(), ["", "full", "full/inner"].map(names));
    let before = state();
    let creations = [
        "@1/new",
        "@1/0",
        "@1/full",
        "@1/no/parent",
        "@1/link/a",
        "@1/full/inner/a @1/full/inner",
        "--replicas=1,2",
    ];
    let removals = ["@1/empty", "@1/0", "@1/full", "@1"];
    let creations = creations.map(|bad| format!("volume create @1/new {bad}"));
    for line in
        creations.into_iter().chain(removals.map(|bad| format!("volume remove @1/empty {bad}")))
    {
        run(&cluster, &line).unwrap_err();
        assert_eq!(state(), before, "{line}");
    }
}

#[test]
fn a_node_is_not_given_up_while_anyone_hears_it() {
    let cluster = racked(4).start().unwrap();
    cluster.cut(3, Some(2), Direction::Both).unwrap();
    for line in ["give-up 3 @2", "node forget 3 @2 --abandon-copies"] {
        assert!(run(&cluster, line).unwrap_err().contains("node 1 hears it"));
    }
    cluster.kill(3).unwrap();
    run(&cluster, "node forget 3 @2 --abandon-copies").unwrap();

    assert!(run(&cluster, "node drain 3 @2").unwrap_err().contains("forgotten"));
    cluster.start(3).unwrap();
    let is_refused = |log: &String| log.contains("node 3, which has been forgotten");
    let refusal = || fs::read_to_string(cluster.node_dir(1).join("log")).ok().filter(is_refused);
    let try_to_deliver = || deliver(&cluster.mount(3).join("mail"), b"let me in");
    assert!(try_to_deliver().is_err());
    wait_for("a refusal", refusal).unwrap();
}

#[test]
fn a_removal_that_is_cut_short_outlasts_a_takeover_and_is_finished_by_repeating_it() {
    let cluster = racked(3).start().unwrap();
    let top = cluster.mount(2).join("a");
    run(&cluster, "volume create @1/a").unwrap();
    let volume = cluster.locate(&cluster.mount(1).join("a")).unwrap().volume;
    let close = Request::VolumeAdmin(FileId::root_of(volume), AdminOp::Close(volume));
    admin::ask(&cluster.mount(1), &close).unwrap();
    cluster.kill(1).unwrap();
    wait_for("a takeover", || fs::metadata(&top).ok()).unwrap();
    assert!(deliver(&top.join("mail"), b"too late").is_err());

    cluster.start(1).unwrap();
    run(&cluster, "volume remove @2/a").unwrap();
    run(&cluster, "volume remove @2/a").unwrap();
    run(&cluster, "volume create @2/a").unwrap();
    deliver(&top.join("mail"), b"hello").unwrap();
}

fn map_of(cluster: &Cluster) -> Embedded {
    Embedded::open(&cluster.dir().join("map")).unwrap()
}

/// Waits until `status --cluster` fails, and says these words.
#[track_caller]
fn expect_problem(cluster: &Cluster, words: &str) {
    let said = || {
        let mut status = cluster.command();
        let output = status.args(["status", "--cluster"]).arg(cluster.mount(2)).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        (!output.status.success() && text.contains(words)).then_some(())
    };
    wait_for(words, said).unwrap();
}

/// Takes the first step of `volume create` for `/NAME`, and returns the entry that it would write
/// next. The cluster must have the volume `/0`.
fn begin_creation(cluster: &Cluster, name: &str, volume: VolumeId) -> Placement {
    let dir = cluster.mount(1).join(name);
    fs::create_dir(&dir).unwrap();
    fs::set_permissions(&dir, Permissions::from_mode(0o750)).unwrap();
    let covered = FileId::from_number(dir.metadata().unwrap().ino());
    admin::ask(&cluster.mount(1), &Request::VolumeAdmin(covered, AdminOp::Cover(volume))).unwrap();
    entry_at(cluster, name, volume)
}

/// The first entry of a volume at `/NAME`, beside `/0`.
fn entry_at(cluster: &Cluster, name: &str, volume: VolumeId) -> Placement {
    let Placement { way, primary, copies, .. } =
        map_of(cluster).read(VolumeId(1)).unwrap().unwrap();
    let junction = Some((FileId::ROOT, Name::new(name.as_bytes()).unwrap()));
    let path = format!("/{name}");
    Placement { volume, path, junction, way, primary, copies, ..Placement::default() }
}

#[test]
fn a_removal_that_is_written_only_to_the_map_is_corrected_and_erases_nothing() {
    let cluster = racked(4).start().unwrap();
    populate(&cluster, 1, "--primary=1 --replicas=2,3");
    let map = map_of(&cluster);
    let entry = map.read(VolumeId(1)).unwrap().unwrap();
    let forged = Placement { volume: entry.volume, epoch: Epoch(1000), ..Placement::default() };
    assert_eq!(map.swap(&entry, &forged).unwrap(), emberfs_map::Swap::Won);

    let corrected =
        wait_for("the correction", || map.read(entry.volume).ok()?.filter(|it| !it.is_removed()));
    let corrected = corrected.unwrap();
    assert_eq!(
        (corrected.path, corrected.junction, corrected.way),
        (entry.path, entry.junction, entry.way)
    );
    cluster.nodes().for_each(|node| assert_populated(&cluster, 1, node));
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn a_volume_that_is_written_only_to_the_map_does_not_pass_for_the_directory_that_it_covers() {
    let cluster = racked(3).start().unwrap();
    populate(&cluster, 1, "--primary=1");
    let dir = cluster.mount(2).join("plain");
    fs::create_dir(&dir).unwrap();
    deliver(&dir.join("mail"), b"hello").unwrap();
    map_of(&cluster).create(&entry_at(&cluster, "plain", VolumeId(9))).unwrap();

    let top = FileId::root_of(VolumeId(9)).number();
    wait_for("the volume", || dir.metadata().ok().filter(|it| it.ino() == top)).unwrap();
    assert_eq!(fs::read(dir.join("mail")).unwrap_err().raw_os_error(), Some(libc::EIO));
    assert!(deliver(&dir.join("more"), b"misplaced").is_err());
    expect_problem(&cluster, "volume 9 (/plain) gives EIO");
    expect_problem(&cluster, "some mail cannot be reached");
    assert!(
        run(&cluster, "volume create --resume @2/plain").unwrap_err().contains("never started")
    );
    run(&cluster, "volume remove @2/plain").unwrap();
    assert_eq!(fs::read(dir.join("mail")).unwrap(), b"hello");
}

#[test]
fn an_interrupted_creation_is_reported_and_its_late_write_to_the_map_hides_nothing() {
    let cluster = racked(3).start().unwrap();
    populate(&cluster, 1, "--primary=1");
    let [resumed, abandoned, late] = [("resumed", 7), ("abandoned", 8), ("late", 9)]
        .map(|(name, volume)| begin_creation(&cluster, name, VolumeId(volume)));
    let dir = |name| cluster.mount(2).join(name);
    assert_eq!(fs::remove_dir(dir("late")).unwrap_err().kind(), ErrorKind::ResourceBusy);
    expect_problem(&cluster, "creation has not been finished");

    run(&cluster, "volume create --resume @2/resumed").unwrap();
    run(&cluster, "volume remove --destroy-files @2/abandoned").unwrap();
    for name in ["resumed", "abandoned"] {
        deliver(&dir(name).join("mail"), b"hello").unwrap();
    }
    let map = map_of(&cluster);
    assert_eq!([resumed, abandoned, late].map(|it| map.create(&it).unwrap()), [false, false, true]);

    // The nodes finish a creation whose entry has reached the map.
    wait_for("the late volume", || deliver(&dir("late").join("mail"), b"hello").ok()).unwrap();
    for name in ["resumed", "abandoned", "late"] {
        assert_eq!(fs::read(dir(name).join("mail")).unwrap(), b"hello");
        assert_eq!(dir(name).metadata().unwrap().mode() & 0o777, 0o750);
    }
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn a_volume_that_an_interrupted_removal_has_closed_is_reported() {
    let cluster = racked(3).start().unwrap();
    run(&cluster, "volume create @1/a").unwrap();
    let close = Request::VolumeAdmin(FileId::root_of(VolumeId(1)), AdminOp::Close(VolumeId(1)));
    admin::ask(&cluster.mount(1), &close).unwrap();
    expect_problem(&cluster, "volume 1 (/a) gives EIO");
    run(&cluster, "volume remove @2/a").unwrap();
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn a_node_whose_map_is_frozen_neither_moves_the_way_to_a_volume_nor_keeps_that_of_a_removed_one() {
    let cluster = racked(4).start().unwrap();
    let path = |node, name: &str| cluster.mount(node).join(name);
    for name in ["former", "above"] {
        fs::create_dir(path(1, name)).unwrap();
    }
    run(&cluster, "volume create @1/former/a --replicas=2,3").unwrap();

    cluster.kill(4).unwrap();
    let copied =
        Command::new("cp").args(["-r", "map", "frozen"]).current_dir(cluster.dir()).status();
    assert!(copied.unwrap().success());
    let config = cluster.node_dir(4).join("config.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("../map", "../frozen"))
        .unwrap();
    cluster.start(4).unwrap();
    wait_for("node 4", || fs::read_dir(path(4, "former/a")).ok()).unwrap();

    run(&cluster, "volume create @1/above/b --replicas=2,3").unwrap();
    for refused in [fs::remove_dir(path(4, "above/b")), fs::rename(path(4, "above"), path(4, "x"))]
    {
        assert_eq!(refused.unwrap_err().kind(), ErrorKind::ResourceBusy);
    }

    // While node 4 cannot be told of the removal, the way stays as that node knows it.
    cluster.cut(4, None, Direction::Both).unwrap();
    assert!(run(&cluster, "volume remove @1/former/a").unwrap().contains("forgotten: 4."));
    let move_aside = || fs::rename(path(1, "former"), path(1, "aside"));
    assert_eq!(move_aside().unwrap_err().kind(), ErrorKind::ResourceBusy);
    cluster.heal(4).unwrap();
    wait_for("the way to be free", || move_aside().ok()).unwrap();
    fs::create_dir(path(1, "former")).unwrap();
    deliver(&path(1, "former/mail"), b"hello").unwrap();
    let read = || match fs::read(path(4, "former/mail")) {
        Err(error) if error.raw_os_error() == Some(libc::EIO) => None,
        outcome => Some(outcome),
    };
    assert_eq!(wait_for("an answer", read).unwrap().unwrap(), b"hello");
}

#[test]
fn a_volume_that_restarts_empty_after_an_accepted_loss_can_be_used() {
    let cluster = racked(6).start().unwrap();
    populate(&cluster, 1, "--primary=4 --replicas=5,6");
    cluster.kill_together(&[4, 5, 6]).unwrap();
    for node in 4..=6 {
        cluster.wipe_disk(node).unwrap();
        cluster.start(node).unwrap();
    }
    wait_for("the loss", || run(&cluster, "accept-loss @4/0 --yes").ok()).unwrap();
    wait_for("the volume", || deliver(&cluster.mount(1).join("0/new"), b"hello").ok()).unwrap();
}

#[test]
fn a_volume_is_not_destroyed_while_another_is_being_made_inside_it() {
    let cluster = racked(3).start().unwrap();
    run(&cluster, "volume create @1/outer @1/closed").unwrap();
    let [outer, closed] = ["outer", "closed"].map(|name| {
        let dir = cluster.mount(1).join(name).join("inner");
        fs::create_dir(&dir).unwrap();
        FileId::from_number(dir.metadata().unwrap().ino())
    });
    let succeeds = |dir, op| {
        let answer = admin::ask(&cluster.mount(1), &Request::VolumeAdmin(dir, op)).unwrap();
        matches!(answer, admin::Response::VolumeAdmin(Ok(_)))
    };
    assert!(succeeds(outer, AdminOp::Cover(VolumeId(8))));
    assert!(
        run(&cluster, "volume remove --destroy-files @1/outer").unwrap_err().contains("inside")
    );
    assert!(succeeds(FileId::root_of(closed.volume), AdminOp::Condemn));
    assert!(!succeeds(closed, AdminOp::Cover(VolumeId(9))));
}

#[test]
fn a_drain_that_cannot_move_a_volume_says_so_and_goes_on_once_it_can() {
    let cluster = racked(4).start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let copies: Vec<_> = volumes(&cluster, 4).unwrap()[0].copies().collect();
    let outsider = (1..=4).find(|node| !copies.contains(node)).unwrap();
    cluster.kill_together(&copies[..2]).unwrap();
    let refusal = run(&cluster, &format!("node drain {} @{outsider}", copies[0])).unwrap_err();
    assert!(refusal.contains("have no primary"), "{refusal}");
    copies[..2].iter().for_each(|&node| cluster.start(node).unwrap());
    let has_moved = || volumes(&cluster, outsider)?[0].copies().find(|&node| node == outsider);
    wait_for("the copy to move", has_moved).unwrap();
}
