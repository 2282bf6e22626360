//! A local user without privileges can neither read other users' mail nor stop the node.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use emberfs_harness::{Signal, deliver, wait_for};
use emberfs_system::{EMBERFS, OlderChild};

use crate::{assert_everywhere, config, small_cluster};

const NOBODY: u32 = 65534;

/// Whether a shell script succeeds. `path` is its `$0`.
fn run_as_nobody(script: &str, path: &Path) -> bool {
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).arg(path).uid(NOBODY).gid(NOBODY).current_dir("/");
    shell.output().unwrap().status.success()
}

#[test]
fn mail_cannot_be_read_from_directories_that_were_open_to_all() {
    const SEARCH: &str = r#"grep -qras "Subject: secret" "$0""#;
    let mut cluster = small_cluster().logs_under("/dev/shm").start().unwrap();
    deliver(&cluster.mount(1).join("inbox"), b"Subject: secret").unwrap();
    cluster.stop(Signal::TERM).unwrap();
    assert!(
        Command::new("chmod")
            .args(["-R", "go+rX"])
            .args(cluster.disk(1))
            .status()
            .unwrap()
            .success()
    );
    let is_exposed =
        |dirs: &[std::path::PathBuf]| dirs.iter().any(|dir| run_as_nobody(SEARCH, dir));
    assert!(is_exposed(&cluster.disk(1)), "the search finds what it can reach");

    cluster.run().unwrap();
    assert!(!is_exposed(&cluster.disk(1)) && !is_exposed(&[config(&cluster, 1).runtime_dir()]));
}

#[test]
fn a_node_starts_although_a_user_has_taken_the_name_of_its_runtime_directory() {
    let cluster = small_cluster().start().unwrap();
    deliver(&cluster.mount(1).join("inbox"), b"hello").unwrap();
    let runtime_dir = config(&cluster, 3).runtime_dir();
    for script in [r#"mkdir "$0""#, r#"ln -s /tmp "$0""#] {
        emberfs_harness::send_signal(cluster.supervisor(3).unwrap(), Signal::TERM).unwrap();
        wait_for("the name to be free", || run_as_nobody(script, &runtime_dir).then_some(()))
            .unwrap();
        wait_for("the node to start", || cluster.start(3).ok()).unwrap();
        assert_everywhere(&cluster, "inbox", b"hello");
        assert_eq!(runtime_dir.symlink_metadata().unwrap().uid(), 0);
    }
}

#[test]
fn a_node_starts_although_users_have_taken_every_inode_of_dev_shm() {
    let mut cluster = small_cluster().start().unwrap();
    cluster.stop(Signal::INT).unwrap();
    let script = r#"mount -t tmpfs -o nr_inodes=$2 full /dev/shm && mount -t tmpfs run /run &&
        exec timeout 10 "$0" node --config "$1""#;
    // There is no room for the directory, or for its lock, or for the files after those.
    for inodes in ["1", "2", "4"] {
        let output = std::process::Command::new("unshare")
            .args(["--mount", "sh", "-c", script, *EMBERFS])
            .arg(cluster.node_dir(1).join("config.toml"))
            .arg(inodes)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(124), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

/// The supervisor reads its certificate just after it has looked at `/dev/shm`. Here that is a FIFO at
/// first, so the script can act at that moment.
#[test]
fn a_node_starts_although_a_user_fills_dev_shm_just_after_it_has_looked() {
    let mut cluster = small_cluster().start().unwrap();
    cluster.stop(Signal::INT).unwrap();
    let config = cluster.node_dir(1).join("config.toml");
    let script = r#"set -e; mount -t tmpfs -o size=112m,nr_inodes=512 full /dev/shm
        mv "$2" "$2.real"; mkfifo "$2"
        timeout 120 "$0" node --config "$1" & node=$!
        exec 3>"$2"; (eval "$4") 2>/dev/null || true
        mv "$2.real" "$2"; cat "$2" >&3; exec 3>&-
        until "$0" status --json "$3" 2>/dev/null | grep -q lacks_gate; do kill -0 $node; sleep 0.1; done
        kill $node; wait $node"#;
    // With one inode left, the invalidator is the first to find none.
    for fill in [
        "cat /dev/zero >/dev/shm/all",
        "cd /dev/shm; seq 512 | xargs touch",
        "cd /dev/shm; seq 512 | xargs touch || rm 1",
    ] {
        let output = std::process::Command::new("unshare")
            .args(["--mount", "sh", "-c", script, *EMBERFS])
            .arg(&config)
            .arg(emberfs_admin::Config::load(&config).unwrap().tls.certificate)
            .arg(cluster.mount(1))
            .arg(fill)
            .output()
            .unwrap();
        assert!(output.status.success(), "{fill}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

/// The node starts again in a mount namespace, whose small `/dev/shm` has a copy of its runtime directory.
#[test]
fn a_node_starts_and_keeps_a_live_process_fenced_although_dev_shm_is_full() {
    let cluster = small_cluster().start().unwrap();
    let (inbox, runtime_dir) = (cluster.mount(3).join("inbox"), config(&cluster, 3).runtime_dir());
    deliver(&inbox, b"kept").unwrap();
    let mut stranger = OlderChild::start(None, false);
    let guard = fs::File::open(&inbox).unwrap();
    guard.lock().unwrap();
    let supervisor = cluster.supervisor(3).unwrap();
    emberfs_harness::send_signal(supervisor, Signal::TERM).unwrap();
    let is_free = || fs::File::open(runtime_dir.join("lock")).unwrap().try_lock().ok();
    wait_for("the node to stop", is_free).unwrap();

    let script = r#"set -e; cd "$2"; mount -t tmpfs -o size=112m full /dev/shm
        cp -a . "$2"; cd /; cat /dev/zero >/dev/shm/all || rm -r "$2"/open-files*
        cat /dev/zero >>/dev/shm/all || exec timeout 120 "$0" node --config "$1""#;
    let mut node = Command::new("unshare")
        .args(["--mount", "sh", "-c", script, *EMBERFS])
        .args([cluster.node_dir(3).join("config.toml"), runtime_dir])
        .spawn()
        .unwrap();
    let inbox = format!("/proc/{}/root{}", node.id(), inbox.display());
    let mut is_served = || stranger.run("grep -qs kept", &inbox);
    let has_started = wait_for("the node to start or to fail", || {
        if node.try_wait().unwrap().is_some() { Some(false) } else { is_served().then_some(true) }
    });
    let written = fs::write(&inbox, "stale");
    if !matches!(has_started, Ok(false)) {
        emberfs_harness::send_signal(node.id(), Signal::TERM).unwrap();
    }
    node.wait().unwrap();
    assert!(has_started.unwrap(), "the node has not started");
    assert_eq!(written.unwrap_err().raw_os_error(), Some(libc::EIO));
}

#[test]
fn root_can_close_the_top_directory_even_when_there_are_volumes_below_it() {
    let mut cluster = small_cluster().nodes(4).start().unwrap();
    cluster.emberfs(&[&"volume", &"create", &cluster.mount(1).join("mail")]).unwrap();
    assert!(run_as_nobody(r#"touch "$0""#, &cluster.mount(4).join("early")));

    let assert_closed = |cluster: &emberfs_harness::Cluster, mode: u32| {
        for node in cluster.nodes() {
            let shown = || cluster.mount(node).metadata().ok().map(|top| top.mode() & 0o7777);
            wait_for("the new mode", || (shown() == Some(mode)).then_some(())).unwrap();
            assert!(!run_as_nobody(r#"touch "$0""#, &cluster.mount(node).join("late")));
        }
    };
    for (text, mode) in [("755", 0o755), ("711", 0o711)] {
        cluster.emberfs(&[&"volume", &"set-top", &cluster.mount(2), &"--mode", &text]).unwrap();
        assert_closed(&cluster, mode);
    }
    cluster.move_volume(&cluster.mount(1), 2).unwrap();
    cluster.stop(Signal::TERM).unwrap();
    cluster.run().unwrap();
    assert_closed(&cluster, 0o711);
}

#[test]
fn no_file_can_be_given_a_reserved_name() {
    let cluster = small_cluster().start().unwrap();
    let (daemon, file) = (cluster.pid(1).unwrap(), cluster.mount(1).join("file"));
    deliver(&file, b"hello").unwrap();
    for name in
        [".emberfs-auth0", ".emberfs-auth00000000000000000000000000000000", ".emberfs-look-1-1"]
    {
        let path = cluster.mount(1).join(name);
        let attempts = [
            fs::write(&path, ""),
            fs::create_dir(&path),
            fs::hard_link(&file, &path),
            fs::rename(&file, &path),
        ];
        assert_eq!(attempts.map(|it| it.err()?.raw_os_error()), [Some(libc::EPERM); 4]);
    }
    assert_eq!(cluster.pid(1).unwrap(), daemon);
}
