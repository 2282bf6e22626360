//! A volume's quota stops a writer with `EDQUOT`, on every node and through both ways in.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use emberfs_harness::{Cluster, wait_for};
use rustix::fs::statvfs;
use serde_json::Value;

use crate::small_cluster;

const KB: u64 = 1 << 10;
const MB: u64 = 1 << 20;

/// A cluster whose volume `/user` has this quota, and that volume's path on each node.
fn with_quota(option: &str, limit: &str) -> (Cluster, impl Fn(u32) -> PathBuf + use<>) {
    let cluster = small_cluster().start().unwrap();
    let mounts: Vec<_> = cluster.nodes().map(|node| cluster.mount(node)).collect();
    let user = move |node: u32| mounts[node as usize - 1].join("user");
    cluster.emberfs(&[&"volume", &"create", &user(1)]).unwrap();
    cluster.emberfs(&[&"volume", &"set", &user(1), &option, &limit]).unwrap();
    (cluster, user)
}

fn used(cluster: &Cluster, path: &Path) -> (u64, u64) {
    let shown = cluster.emberfs(&[&"volume", &"set", &path, &"--json"]).unwrap();
    let used = &serde_json::from_str::<Value>(&shown).unwrap()["used"];
    (used["bytes"].as_u64().unwrap(), used["files"].as_u64().unwrap())
}

/// Writes blocks until one is refused, and returns how many bytes were accepted.
fn fill(path: &Path) -> u64 {
    let mut file = File::create(path).unwrap();
    let error = (0..100_000).find_map(|_| file.write_all(&[7; 4096]).err()).expect("a refusal");
    assert_eq!(error.kind(), ErrorKind::QuotaExceeded, "{error}");
    file.sync_all().unwrap();
    file.metadata().unwrap().len()
}

#[test]
fn the_byte_quota_holds_across_a_takeover_and_deleting_frees_it() {
    let (cluster, user) = with_quota("--quota-bytes", "1M");
    let primary = cluster.locate(&user(1)).unwrap().primary.0;
    let other = primary % 3 + 1;
    assert_eq!(fill(&user(other).join("big")), MB);
    fs::remove_file(user(other).join("big")).unwrap();
    assert_eq!(fill(&user(other).join("big")), MB, "a write waits for the removed file's space");
    fs::write(cluster.mount(other).join("elsewhere"), [7; 8192]).unwrap();

    cluster.kill(primary).unwrap();
    wait_for("the takeover", || fs::metadata(user(other).join("big")).ok()).unwrap();
    assert_eq!(fill(&user(other).join("more")), 0);
    File::options().write(true).open(user(other).join("big")).unwrap().write_all(b"x").unwrap();

    fs::remove_file(user(other).join("big")).unwrap();
    let is_empty = || (used(&cluster, &user(other)) == (0, 1)).then_some(());
    wait_for("the file to be reclaimed", is_empty).unwrap();
    assert_eq!(fill(&user(other).join("more")), MB);
}

/// Writes under a lease, and logged writes, return before the primary has seen them.
#[test]
fn writes_that_do_not_wait_stop_at_the_quota_too() {
    let (cluster, user) = with_quota("--quota-bytes", "40M");
    for node in cluster.nodes() {
        let target = user(node).join("big");
        let mut dd = cluster.command();
        dd.args(["exec", "--", "dd", "if=/dev/zero", "bs=4K", "count=20000"]).env("LC_ALL", "C");
        let output = dd.arg(format!("of={}", target.display())).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(errors.contains("Disk quota exceeded"), "node {node}: {errors}");
        assert_eq!(fs::metadata(&target).unwrap().len(), 40 * MB, "node {node}");
        fs::remove_file(&target).unwrap();
        let is_empty = || (used(&cluster, &user(node)) == (0, 0)).then_some(());
        wait_for("the file to be reclaimed", is_empty).unwrap();
    }
}

#[test]
fn the_file_quota_counts_inodes_and_can_be_removed() {
    let (cluster, user) = with_quota("--quota-files", "3");
    fs::create_dir(user(2).join("new")).unwrap();
    fs::write(user(2).join("new/a"), "a").unwrap();
    std::os::unix::fs::symlink("a", user(2).join("new/b")).unwrap();
    fs::hard_link(user(2).join("new/a"), user(2).join("new/link")).unwrap();
    assert_eq!(fs::write(user(3).join("c"), "c").unwrap_err().kind(), ErrorKind::QuotaExceeded);
    fs::rename(user(3).join("new/a"), user(3).join("a")).unwrap();

    cluster.emberfs(&[&"volume", &"set", &user(1), &"--quota-files", &"0"]).unwrap();
    fs::write(user(3).join("c"), "c").unwrap();
    assert_eq!(used(&cluster, &user(1)), (3, 4));
}

#[test]
fn a_new_volume_is_dated_now_and_its_primary_reports_its_usage() {
    let (cluster, user) = with_quota("--quota-files", "10");
    let age = fs::metadata(user(1)).unwrap().modified().unwrap().elapsed().unwrap_or_default();
    assert!(age.as_secs() < 3600, "the new volume is {age:?} old");

    fs::write(user(2).join("mail"), [7; 1234]).unwrap();
    let primary = cluster.locate(&user(1)).unwrap().primary.0;
    let mut http = TcpStream::connect(cluster.http(primary).unwrap()).unwrap();
    http.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let page = io::read_to_string(http).unwrap();
    for (name, value) in [("used_bytes", 1234), ("used_files", 1), ("quota_files", 10)] {
        let sample = format!("emberfs_volume_{name}{{volume=\"1\",path=\"/user\"}} {value}");
        assert!(page.lines().any(|line| line.trim_end_matches(".0") == sample), "{sample}: {page}");
    }
}

#[test]
fn df_shows_the_quota_on_every_node() {
    let (cluster, user) = with_quota("--quota-bytes", "8M");
    cluster.emberfs(&[&"volume", &"set", &user(1), &"--quota-files", &"10"]).unwrap();
    fs::write(user(1).join("mail"), vec![7; 400 * KB as usize]).unwrap();
    for node in cluster.nodes() {
        let is_shown = || {
            let df = statvfs(user(node)).unwrap();
            let bytes = (df.f_blocks * df.f_frsize, df.f_bavail * df.f_frsize);
            (bytes == (8 * MB, 8 * MB - 400 * KB) && (df.f_files, df.f_ffree) == (10, 9))
                .then_some(())
        };
        wait_for("df to show the quota", is_shown).unwrap();
        let top = statvfs(cluster.mount(node)).unwrap();
        assert!(top.f_blocks * top.f_frsize > 8 * MB, "other volumes show the disk");
    }
}

#[test]
fn a_quota_on_one_users_directory_is_refused_and_changes_nothing() {
    let (cluster, top) = with_quota("--quota-files", "100");
    let ada = top(1).join("ada");
    std::fs::create_dir(&ada).unwrap();
    for limit in ["--quota-files=1", "--quota-files=0"] {
        let refusal = cluster.emberfs(&[&"volume", &"set", &ada, &limit]).unwrap_err();
        assert!(refusal.to_string().contains("only a part of the volume /user"), "{refusal}");
    }
    assert_eq!(statvfs(&ada).unwrap().f_files, 100);
    assert_eq!(used(&cluster, &ada), used(&cluster, &top(1)));
}

/// The cut stops each thread in one of its requests, and so some in the `open` itself.
#[test]
fn opens_that_fail_while_their_daemon_is_down_keep_no_space() {
    let (cluster, user) = with_quota("--quota-bytes", "1M");
    let free = || rustix::fs::statvfs(user(1)).unwrap().f_bfree;
    let (empty, path) = (free(), user(2).join("message"));
    fs::write(&path, vec![1; 1 << 19]).unwrap();
    wait_for("the file to count", || (free() < empty).then_some(())).unwrap();
    let have_begun = std::sync::Barrier::new(65);
    std::thread::scope(|scope| {
        for _ in 0..64 {
            scope.spawn(|| {
                _ = fs::File::open(&path);
                have_begun.wait();
                while fs::File::open(&path).is_ok() {}
            });
        }
        have_begun.wait();
        (0..20).for_each(|_| _ = fs::File::open(&path));
        cluster
            .cut(2, None, emberfs_harness::Direction::Both)
            .and_then(|()| cluster.kill(2))
            .unwrap();
    });
    cluster.heal(2).and_then(|()| cluster.start(2)).unwrap();
    wait_for("the node to be back", || fs::metadata(&path).ok()).unwrap();
    fs::remove_file(user(1).join("message")).unwrap();
    wait_for("the file to be freed", || (free() == empty).then_some(())).unwrap();
}
