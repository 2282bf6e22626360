//! The interface of the command, which scripts rely on, against real clusters.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use emberfs_admin::mounts;
use emberfs_harness::{
    Builder, Cluster, Direction, EtcdCluster, Port, Signal, send_signal, wait_for,
};
use emberfs_system::EMBERFS;
use emberfs_types::{NodeId, VolumeId};

fn small() -> Builder {
    Cluster::builder(*EMBERFS).options(["--journal-mb=32", "--cache-mb=32"])
}

fn deliver(path: &Path, text: &str) -> std::io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

/// Reads through a node that may still be catching up. It may fail meanwhile, but never lie.
fn read(path: &Path) -> String {
    let answer = || match fs::read_to_string(path) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => None,
        answer => Some(answer),
    };
    wait_for("an answer", answer).unwrap().unwrap()
}

fn mounts_under(dir: &Path) -> Vec<PathBuf> {
    let points = mounts::all().unwrap().into_iter().map(|mount| mount.point);
    points.filter(|point| point.starts_with(dir)).collect()
}

fn is_running(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|text| !text.contains("State:\tZ"))
}

/// Runs a command that must fail, and returns all that it said.
fn refusal(args: &[&dyn AsRef<OsStr>]) -> String {
    let output = Command::new(*EMBERFS).args(args).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success(), "{said}");
    said
}

fn status_code(mount: &Path) -> i32 {
    Command::new(*EMBERFS).arg("status").arg(mount).output().unwrap().status.code().unwrap()
}

#[test]
fn a_new_cluster_is_laid_out_as_promised_and_open_to_all_users() {
    let cluster = small().nodes(4).logs_under("/dev/shm").start().unwrap();
    for node in cluster.nodes() {
        assert!(cluster.node_dir(node).join("config.toml").is_file());
        assert!(cluster.disk(node).iter().all(|dir| dir.read_dir().unwrap().next().is_some()));
        assert!(is_running(cluster.pid(node).unwrap()));
        assert_eq!(status_code(&cluster.mount(node)), 0);
        let found = cluster.locate(&cluster.mount(node).join("not/yet/there")).unwrap();
        assert_eq!((found.volume, found.primary), (VolumeId::ROOT, NodeId(1)));
        assert_eq!(found.replicas, [NodeId(2), NodeId(3)]);
    }
    assert_eq!(cluster.mount(1).read_dir().unwrap().count(), 0);
    assert_eq!(cluster.mount(1).metadata().unwrap().mode() & 0o7777, 0o1777);

    let nobody = 65534;
    let mut touch = Command::new("touch");
    assert!(touch.arg(cluster.mount(4).join("mine")).uid(nobody).status().unwrap().success());
    assert_eq!(cluster.mount(2).join("mine").metadata().unwrap().uid(), nobody);

    let dir = cluster.dir();
    assert!(refusal(&[&"dev", &"--dir", &dir]).contains("already runs"));
    assert!(refusal(&[&"dev", &"kill", &"5", &"--dir", &dir]).contains("1, 2, 3, 4"));
    assert!(
        refusal(&[&"volume", &"move", &cluster.mount(1), &"--to=5"]).contains("no active node")
    );
}

#[test]
fn a_cluster_stops_with_nodes_in_any_state_and_runs_again_with_its_data_under_node_1() {
    let mut cluster = small().start().unwrap();
    cluster.move_volume(&cluster.mount(3), 2).unwrap();
    assert_eq!(cluster.locate(&cluster.mount(3)).unwrap().primary, NodeId(2));
    deliver(&cluster.mount(2).join("mail"), "kept").unwrap();
    let daemons: Vec<_> = cluster.nodes().map(|node| cluster.pid(node).unwrap()).collect();
    cluster.pause(1).unwrap();
    cluster.kill(2).unwrap();
    cluster.cut(3, None, Direction::Both).unwrap();

    cluster.stop(Signal::INT).unwrap();
    assert_eq!(mounts_under(cluster.dir()), [] as [PathBuf; 0]);
    assert!(!daemons.into_iter().any(is_running));
    assert!(refusal(&[&"dev", &"start", &"2", &"--dir", &cluster.dir()]).contains("not running"));

    cluster.run().unwrap();
    assert_eq!(cluster.locate(&cluster.mount(1)).unwrap().primary, NodeId(1));
    assert_eq!(fs::read_to_string(cluster.mount(3).join("mail")).unwrap(), "kept");
}

#[test]
fn what_a_killed_run_left_behind_is_cleared_away() {
    let mut cluster = small().start().unwrap();
    deliver(&cluster.mount(1).join("mail"), "kept").unwrap();
    // One node cannot react to the end of the run, and another leaves a dead mount.
    let frozen = cluster.pid(1).unwrap();
    send_signal(cluster.supervisor(1).unwrap(), Signal::STOP).unwrap();
    send_signal(frozen, Signal::STOP).unwrap();
    send_signal(cluster.supervisor(2).unwrap(), Signal::KILL).unwrap();
    cluster.stop(Signal::KILL).unwrap();

    cluster.run().unwrap();
    assert!(!is_running(frozen));
    assert_eq!(mounts_under(cluster.dir()).len(), 3);
    assert_eq!(fs::read_to_string(cluster.mount(2).join("mail")).unwrap(), "kept");

    let dir = cluster.dir().to_owned();
    drop(cluster);
    assert!(mounts_under(&dir).is_empty() && !dir.exists());
}

#[test]
fn a_test_that_is_killed_with_a_file_open_on_a_paused_node_leaves_nothing_behind() {
    const PARENT_DIR: &str = "EMBERFS_DOOMED_UNDER";
    if let Some(parent) = std::env::var_os(PARENT_DIR) {
        let cluster = small().under(parent).start().unwrap();
        let _open = File::create(cluster.mount(1).join("mail")).unwrap();
        cluster.pause(1).unwrap();
        cluster.status(2).unwrap();
        send_signal(std::process::id(), Signal::KILL).unwrap();
    }
    let dir = tempfile::tempdir().unwrap();
    let mut doomed = Command::new(std::env::current_exe().unwrap());
    doomed.arg("a_test_that_is_killed").env(PARENT_DIR, dir.path()).stdout(Stdio::null());
    assert_eq!(doomed.status().unwrap().signal(), Some(Signal::KILL.as_raw()));
    let is_empty = || dir.path().read_dir().unwrap().next().is_none().then_some(());
    wait_for("the cluster to delete itself", is_empty).unwrap();
    assert_eq!(mounts_under(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn a_killed_node_stays_down_until_started_and_may_come_back_with_any_disk() {
    let cluster = small().start().unwrap();
    cluster.kill(3).unwrap();
    let old = cluster.save_disk(3).unwrap();
    cluster.start(3).unwrap();
    cluster.wait_until_healthy().unwrap();
    deliver(&cluster.mount(1).join("mail"), "newer than the old disk").unwrap();

    send_signal(cluster.pid(1).unwrap(), Signal::KILL).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    assert_eq!(status_code(&cluster.mount(1)), 3, "it is still down");
    assert_eq!(status_code(&cluster.mount(2)), 1, "the mail is safe, but short of a copy");
    cluster.wipe_disk(1).unwrap();
    cluster.start(1).unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(1), 1).unwrap();
    assert_eq!(read(&cluster.mount(1).join("mail")), "newer than the old disk");

    // This time the supervisor goes too, as when a server loses power.
    let daemon = cluster.pid(3).unwrap();
    send_signal(cluster.supervisor(3).unwrap(), Signal::KILL).unwrap();
    cluster.kill(3).unwrap();
    wait_for("the daemon to end", || (!is_running(daemon)).then_some(())).unwrap();
    cluster.restore_disk(3, &old).unwrap();
    cluster.start(3).unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(3), 3).unwrap();
    assert_eq!(read(&cluster.mount(3).join("mail")), "newer than the old disk");
}

#[test]
fn a_cut_outlasts_restarts_until_it_is_healed() {
    let cluster = small().start().unwrap();
    cluster.cut(1, None, Direction::In).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    deliver(&cluster.mount(2).join("mail"), "written meanwhile").unwrap();
    cluster.kill(1).unwrap();
    cluster.start(1).unwrap();
    assert!(fs::read(cluster.mount(1).join("mail")).is_err());
    let peers = cluster.status(1).unwrap()["peers"].as_array().unwrap().clone();
    assert!(!peers.is_empty() && peers.iter().all(|peer| peer["cut"] == true), "{peers:?}");

    // Healing must reach a node that cannot listen.
    cluster.pause(1).unwrap();
    cluster.heal(1).unwrap();
    cluster.resume(1).unwrap();
    assert_eq!(read(&cluster.mount(1).join("mail")), "written meanwhile");
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn a_daemon_that_restarts_beside_a_dead_node_counts_unless_its_disk_has_gone_back() {
    let cluster = small().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let mail = |node| cluster.mount(node).join("mail");
    cluster.kill(3).unwrap();
    deliver(&mail(1), "old").unwrap();
    cluster.kill_together(&[1, 2]).unwrap();
    let old = cluster.save_disk(2).unwrap();
    (1..=2).for_each(|node| cluster.start(node).unwrap());
    assert_eq!(read(&mail(2)), "old");
    wait_for("a delivery", || deliver(&mail(2), "new").ok()).unwrap();

    // Now only node 1 has the new mail, so the other two must wait for it.
    cluster.kill_together(&[1, 2]).unwrap();
    cluster.restore_disk(2, &old).unwrap();
    (2..=3).for_each(|node| cluster.start(node).unwrap());
    let is_waiting = || refusal(&[&"status", &cluster.mount(3)]).contains("give-up 1");
    wait_for("the advice", || is_waiting().then_some(())).unwrap();
    assert!(fs::read(mail(3)).is_err());
    cluster.start(1).unwrap();
    assert_eq!(read(&mail(3)), "new");
}

#[test]
fn status_names_the_command_that_ends_the_wait_for_a_node_that_is_gone() {
    let cluster = small().start().unwrap();
    deliver(&cluster.mount(1).join("mail"), "kept").unwrap();
    cluster.nodes().for_each(|node| cluster.kill_supervisor(node).unwrap());
    (2..=3).for_each(|node| wait_for("the node to start", || cluster.start(node).ok()).unwrap());

    let mount = cluster.mount(2);
    let advice = format!("emberfs give-up 1 {}", mount.display());
    wait_for("the advice", || refusal(&[&"status", &mount]).contains(&advice).then_some(()))
        .unwrap();
    assert_eq!(status_code(&mount), 2);
    assert!(fs::read(mount.join("mail")).is_err());
    cluster.emberfs(&[&"give-up", &"1", &mount]).unwrap();
    assert_eq!(read(&cluster.mount(3).join("mail")), "kept");
}

#[test]
fn a_volume_is_created_placed_and_moved_apart_from_the_rest() {
    let cluster = small().nodes(4).start().unwrap();
    let users = |node| cluster.mount(node).join("users");
    fs::create_dir(users(1)).unwrap();
    fs::set_permissions(users(1), fs::Permissions::from_mode(0o750)).unwrap();
    cluster.emberfs(&[&"volume", &"create", &users(3), &"--replicas=4,1"]).unwrap();
    deliver(&users(3).join("mail"), "apart").unwrap();

    let found = cluster.locate(&users(3).join("mail")).unwrap();
    assert_eq!((found.volume, found.primary), (VolumeId(1), NodeId(3)));
    assert_eq!(found.replicas, [NodeId(4), NodeId(1)]);
    assert_eq!(users(3).metadata().unwrap().mode() & 0o7777, 0o750);
    let moved = fs::rename(users(3).join("mail"), cluster.mount(3).join("mail"));
    assert_eq!(moved.unwrap_err().kind(), std::io::ErrorKind::CrossesDevices);
    assert!(refusal(&[&"volume", &"create", &users(3)]).contains("already"));

    // Asked of the one node that has no copy.
    let heard = || cluster.locate(&users(2)).ok().filter(|found| found.volume == VolumeId(1));
    wait_for("node 2 to hear of it", heard).unwrap();
    cluster.move_volume(&users(2), 4).unwrap();
    assert_eq!(fs::read_to_string(users(2).join("mail")).unwrap(), "apart");
    let listed = cluster.emberfs(&[&"volume", &"list", &"--json", &cluster.mount(2)]).unwrap();
    let listed: serde_json::Value = serde_json::from_str(&listed).unwrap();
    assert_eq!((&listed[0]["path"], &listed[0]["primary"]), (&"/".into(), &1.into()));
    assert_eq!((&listed[1]["path"], &listed[1]["primary"]), (&"/users".into(), &4.into()));
}

#[test]
fn on_etcd_a_takeover_needs_only_most_members_and_fsync_needs_none() {
    let mut etcd = EtcdCluster::start(&[]).unwrap();
    let cluster = small().options(["--etcd", &etcd.endpoints().join(",")]).start().unwrap();
    etcd.kill(0).unwrap();
    cluster.kill(1).unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    cluster.wait_for_takeover(3, 1).unwrap();

    (1..EtcdCluster::MEMBERS).for_each(|member| etcd.kill(member).unwrap());
    deliver(&cluster.mount(2).join("mail"), "no map needed").unwrap();
    assert_eq!(fs::read_to_string(cluster.mount(3).join("mail")).unwrap(), "no map needed");
}

/// A node that is run as on a server.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        send_signal(self.0.id(), Signal::TERM).unwrap();
        let _ = self.0.wait();
    }
}

#[test]
fn separate_servers_are_set_up_by_init_and_enroll() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let run = |line: String| {
        let status =
            Command::new(*EMBERFS).args(line.split(' ')).current_dir(&dir).output().unwrap();
        assert!(status.status.success(), "{line}: {status:?}");
    };
    let ports = [(); 4].map(|()| Port::reserve().unwrap());
    let servers = [0, 1, 2].map(|k| format!("{}@rack{k}", ports[k].address())).join(" ");
    run(format!("init --dir admin --etcd {} {servers}", etcd.endpoints().join(",")));

    let start = |k: u32, options: &str| {
        let dirs = format!("--dir admin --mount mnt{k} --data-dir data{k}");
        run(format!("enroll {k} {dirs} --journal-mb 32{options}"));
        fs::rename(dir.path().join(format!("admin/node/{k}")), dir.path().join(format!("etc{k}")))
            .unwrap();
        let file = dir.path().join(format!("etc{k}/config.toml"));
        // The nodes share one machine, and a node that serves no HTTP is not healthy.
        let mut config: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
        config.insert("http".into(), "127.0.0.1:0".into());
        fs::write(file, config.to_string()).unwrap();
        let mut node = Command::new("setpriv");
        node.args([
            "--pdeathsig=TERM",
            *EMBERFS,
            "node",
            "--config",
            &format!("etc{k}/config.toml"),
        ]);
        Server(node.current_dir(&dir).stderr(Stdio::null()).spawn().unwrap())
    };
    let _servers = [1, 2, 3].map(|k| start(k, ""));
    let mount = |k: u32| dir.path().join(format!("mnt{k}"));
    wait_for("the servers", || (1..=3).all(|k| status_code(&mount(k)) == 0).then_some(())).unwrap();
    deliver(&mount(2).join("mail"), "hello").unwrap();
    assert_eq!(fs::read_to_string(mount(3).join("mail")).unwrap(), "hello");

    // The others learn from the map alone where the newcomer is.
    let _newcomer = start(4, &format!(" --address {} --rack rack1", ports[3].address()));
    run("volume move mnt1 --to 4".into());
    assert_eq!(fs::read_to_string(mount(4).join("mail")).unwrap(), "hello");
}

#[test]
fn a_wrong_command_says_what_to_do_instead() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let cases: [(&[&dyn AsRef<OsStr>], &str); 7] = [
        (&[&"dev", &"--nodes=2", &"--dir", &dir], "--nodes must be from 3"),
        (&[&"dev", &"pause", &"1", &"--dir", &dir], "holds no cluster"),
        (&[&"dev", &"pause", &"0", &"--dir", &dir], "numbered from 1"),
        (&[&"status", &dir], "not inside an emberfs mount"),
        (&[&"enroll", &"1", &"--dir", &dir], "run `emberfs init` first"),
        (&[&"init", &"--dir", &dir, &"--etcd=etcd1", &"a", &"b", &"c"], "http://"),
        (&[&"dev", &"--journal-mb=1", &"--dir", &dir], "`journal_mb`"),
    ];
    for (args, advice) in cases {
        let said = refusal(args);
        assert!(said.contains(advice), "{said}");
    }
}
