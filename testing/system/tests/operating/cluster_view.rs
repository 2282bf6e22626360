//! What `status --cluster`, `node list` and `volume list` say about other nodes.

use std::fs;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use emberfs_admin::summary::Summary;
use emberfs_harness::{Cluster, HANG_TIMEOUT, wait_for};
use emberfs_map::{Embedded, Map};
use emberfs_net::{Authority, Credentials, Net, Querier, Settings, Tls};
use emberfs_system::EMBERFS;
use emberfs_types::{Member, MemberState, NodeId, Placement, VolumeId};
use rustix::event::{Timespec, epoll};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};

use crate::{SMALL, deliver, expect, healthy_cluster, outcome, while_repeating};

fn command(cluster: &Cluster, line: &str, node: u32) -> Command {
    let mut command = cluster.command();
    command.args(line.split(' ')).arg(cluster.mount(node));
    command
}

/// Repeats a command until it exits with `code` and prints each of `phrases`.
#[track_caller]
fn eventually(command: &mut Command, code: i32, phrases: &[&str]) -> String {
    let mut last = (0, String::new());
    let waited = wait_for("the expected output", || {
        last = outcome(command);
        (last.0 == code && phrases.iter().all(|it| last.1.contains(it))).then_some(())
    });
    assert!(waited.is_ok(), "{command:?} should give {code} and {phrases:?}, not {last:#?}");
    last.1
}

#[test]
fn dead_nodes_and_their_volumes_are_shown_on_a_node_that_shares_nothing_with_them() {
    let cluster = Cluster::builder(*EMBERFS).nodes(6).options(SMALL).start().unwrap();
    let far = cluster.mount(4).join("far");
    cluster.emberfs(&[&"volume", &"create", &far, &"--primary=4", &"--replicas=5,6"]).unwrap();
    deliver(&far.join("inbox"), &[7; 5000]).unwrap();
    let on_1 = |line| command(&cluster, line, 1);
    eventually(&mut on_1("status --cluster"), 0, &["6 up, 0 down", "2 healthy, 0 degraded"]);
    eventually(&mut on_1("volume list"), 0, &["4.9 KiB           1  /far"]);
    eventually(&mut on_1("volume list --json"), 0, &[r#""bytes":5000,"files":1"#]);

    cluster.kill(6).unwrap();
    let phrases =
        ["5 up, 1 down", "node 6: DOWN", "volume /far: DEGRADED", "1 healthy, 1 degraded"];
    eventually(&mut on_1("status --cluster"), 1, &phrases);
    let listed = eventually(&mut on_1("node list"), 0, &["6     active,DOWN", "5     active  "]);
    assert!(!listed.contains("1     active,DOWN"), "{listed}");

    // A frozen node still takes connections.
    cluster.pause(4).unwrap();
    let phrases = ["4 up, 2 down", "node 4: DOWN (no answer", "volume /far: UNAVAILABLE"];
    eventually(&mut on_1("status --cluster"), 2, &phrases);
    let (code, report) = outcome(&mut on_1("status --cluster --json"));
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!((code, &report["health"]), (2, &json!("unavailable")));
    assert_eq!(report["nodes"][5]["up"], false);
    assert_eq!(report["volumes"][0]["path"], "/far");
    expect(&mut on_1("volume list"), 0, &["-           -  /far"]);

    // With the configuration, the command does not need its own server's node.
    cluster.kill(5).unwrap();
    expect(&mut command(&cluster, "status --cluster", 5), 3, &["does not answer"]);
    let mut on_5 = cluster.command();
    on_5.args(["status", "--cluster", "--config"]).arg(cluster.node_dir(5).join("config.toml"));
    eventually(&mut on_5, 2, &["3 up, 3 down"]);

    cluster.resume(4).and_then(|()| cluster.start(5)).and_then(|()| cluster.start(6)).unwrap();
    eventually(&mut on_1("status --cluster"), 0, &["6 up, 0 down"]);
}

#[test]
fn a_replica_with_room_is_not_healthy_while_its_volume_refuses_writes() {
    let cluster = healthy_cluster();
    cluster.move_volume(&cluster.mount(1), 1).unwrap();
    cluster.fill_disk(2).unwrap();
    eventually(&mut command(&cluster, "status", 1), 1, &["Node 2's disk is full"]);
    cluster.fill_disk(1).unwrap();
    let is_refused = || deliver(&cluster.mount(3).join("inbox"), b"mail").err();
    assert_eq!(wait_for("ENOSPC", is_refused).unwrap().raw_os_error(), Some(libc::ENOSPC));
    eventually(
        &mut command(&cluster, "status", 3),
        1,
        &["The disk of the primary, node 1, is full"],
    );
    let phrases = ["2 with a full disk", "nodes 1, 2: This node's disk is full", "so writes fail"];
    eventually(&mut command(&cluster, "status --cluster", 3), 1, &phrases);

    cluster.heal(1).and_then(|()| cluster.heal(2)).unwrap();
    eventually(&mut command(&cluster, "status --cluster", 3), 0, &["0 with a full disk"]);
}

/// Writes the configuration and the credentials of node 1 of a cluster named `big`.
fn configure(dir: &Path, authority: &Authority) {
    let credentials = authority.issue("big", NodeId(1)).unwrap();
    let config = "cluster = 'big'\nnode = 1\nlisten = '127.0.0.1:1'\nmount = 'mnt'\n\
                  data_dir = 'data'\n[map]\nembedded = 'map'\n";
    for (name, text) in [
        ("ca.pem", &*authority.certificate_pem()),
        ("node.pem", &credentials.certificate),
        ("node.key", &credentials.key),
        ("config.toml", config),
    ] {
        fs::write(dir.join(name), text).unwrap();
    }
}

/// The stand-ins have a node's listener and certificate, but a fixed summary. Run this with
/// `--nocapture` to see how long the command takes.
#[test]
fn twelve_hundred_nodes_are_asked_at_once_and_answer_no_other_authority() {
    const NODES: u32 = 1200;
    const FROZEN: u32 = 40;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let (authority, map) = (Authority::generate("big").unwrap(), dir.path().join("map"));
    fs::create_dir(&map).unwrap();
    let map = Embedded::open(&map).unwrap();
    let epoll: Arc<OwnedFd> = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap().into();
    let stand_in = |id: u32| {
        let node = NodeId(id);
        let settings = Settings {
            version: emberfs_net::ClusterVersion::default(),
            cluster: "big".into(),
            node,
            endpoint: emberfs_net::Endpoint::FIRST,
            listen: ([127, 0, 0, 1], 0).into(),
            peers: [].into(),
            tls: Some(Tls::new(&authority.issue("big", node).unwrap()).unwrap()),
            send_workers: false,
        };
        let net = Net::<()>::new(settings, epoll.clone(), u64::from(id) << 32).unwrap();
        let (address, state) = (net.local_address().unwrap().to_string(), MemberState::Active);
        map.set_member(&Member { state, ..Member::new(node, address) }).unwrap();
        let (volume, path) = (VolumeId(id), format!("/{id}"));
        let placement =
            Placement { volume, path, primary: node, copies: vec![node], ..Placement::default() };
        map.create(&placement).unwrap();
        let summary = Summary { serves: vec![(volume, None)], ..Summary::default() };
        (net, serde_json::to_vec(&summary).unwrap())
    };
    let mut nodes: Vec<_> = (1..=NODES).map(stand_in).collect();
    let mut unanswered = Vec::new();
    let serve = |_| {
        let mut events = Vec::with_capacity(256);
        let timeout = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
        _ = epoll::wait(&epoll, rustix::buffer::spare_capacity(&mut events), Some(&timeout));
        for event in events {
            let (token, now) = (event.data.u64(), emberfs_shm::now());
            let id = (token >> 32) as u32;
            let (net, summary) = &mut nodes[id as usize - 1];
            net.ready(token, event.flags, now, &mut Vec::new());
            match net.pop_query() {
                Some(query) if id <= FROZEN => unanswered.push(query),
                Some(query) => drop(query.answer(summary)),
                None => {}
            }
        }
    };
    let mut status = Command::new(*EMBERFS);
    status.args(["status", "--cluster", "--config"]).arg(dir.path().join("config.toml"));
    while_repeating(serve, || {
        configure(dir.path(), &authority);
        let phrases = ["1160 up, 40 down", "1160 healthy, 0 degraded, 40 unavailable", "32 more"];
        println!("{}", eventually(&mut status, 2, &phrases));
        for _ in 0..3 {
            let (began, (_, report)) = (Instant::now(), outcome(&mut status));
            println!("{:?}: {:?}", began.elapsed(), report.lines().nth(3));
        }

        let stranger = Authority::generate("big").unwrap().issue("big", NodeId(1)).unwrap();
        let trusted = authority.certificate_pem();
        let tls = Tls::new(&Credentials { authority: trusted, ..stranger }).ok();
        let address = map.members().unwrap().pop().unwrap().address;
        let ask = |node, tls| {
            Querier { cluster: "big".into(), node, tls }.ask(NodeId(NODES), &address, HANG_TIMEOUT)
        };
        let own = Tls::new(&authority.issue("big", NodeId(1)).unwrap()).ok();
        assert!(ask(NodeId(1), own.clone()).unwrap().starts_with(b"{"));
        for refused in [ask(NodeId(1), tls), ask(NodeId(2), own), ask(NodeId(1), None)] {
            assert!(!refused.unwrap_or_default().starts_with(b"{"));
        }
    });
}
