//! The disks, the map and a backup of a small cluster, as each protocol version left them. Every later
//! build must open them all. They guard what has no golden bytes: the journal's layout, the keys of the
//! shared area, the segment files, RocksDB's own files and the encryption of backups.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::process::Command;

use emberfs_harness::{Cluster, Signal, deliver, wait_for};
use emberfs_system::EMBERFS;
use emberfs_types::Version;
use rustix::fs::{XattrFlags, getxattr, setxattr};

use crate::SIZES;

/// What an archive holds of a cluster's directory.
const PARTS: [&str; 6] = ["node/1/data", "node/2/data", "node/3/data", "map", "repo", "repo.key"];
const HOLE: u64 = 300_000;

fn archive(version: Version) -> PathBuf {
    emberfs_golden::directory(version).join("cluster.tar.gz")
}

#[test]
fn every_golden_data_directory_opens() {
    let newest = archive(Version::NEWEST);
    if emberfs_golden::is_updating()
        && !(newest.exists() && catch_unwind(|| open(Version::NEWEST)).is_ok())
    {
        create(&newest);
    }
    emberfs_golden::versions().for_each(open);
}

/// Larger than an extent, and different at every offset within one.
fn large() -> Vec<u8> {
    (0..100_000u32).map(|at| (at % 251) as u8).collect()
}

fn write_files(dir: &Path) {
    fs::create_dir(dir).unwrap();
    fs::set_permissions(dir, Permissions::from_mode(0o777)).unwrap();
    deliver(&dir.join("large"), &large()).unwrap();
    deliver(&dir.join("removed"), b"gone").unwrap();
    fs::remove_file(dir.join("removed")).unwrap();
    deliver(&dir.join("draft"), b"small").unwrap();
    fs::rename(dir.join("draft"), dir.join("small")).unwrap();
    fs::set_permissions(dir.join("small"), Permissions::from_mode(0o646)).unwrap();
    setxattr(dir.join("small"), "user.flag", b"seen", XattrFlags::empty()).unwrap();
    fs::hard_link(dir.join("small"), dir.join("hard")).unwrap();
    symlink("small", dir.join("soft")).unwrap();
    let sparse = File::create(dir.join("sparse")).unwrap();
    sparse.write_all_at(b"end", HOLE).unwrap();
    sparse.sync_all().unwrap();
}

fn check_files(dir: &Path) {
    let mut names: Vec<_> = fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name()).collect();
    names.sort();
    assert_eq!(names, ["hard", "large", "small", "soft", "sparse"]);
    assert!(fs::read(dir.join("large")).unwrap() == large());
    assert!(
        fs::read(dir.join("sparse")).unwrap() == [&vec![0; HOLE as usize][..], b"end"].concat()
    );
    assert_eq!(fs::read(dir.join("soft")).unwrap(), b"small");
    let hard = fs::metadata(dir.join("hard")).unwrap();
    assert_eq!((hard.nlink(), hard.mode() & 0o777), (2, 0o646));
    let mut value = [0; 4];
    getxattr(dir.join("hard"), "user.flag", &mut value).unwrap();
    assert_eq!(&value, b"seen");
}

fn start() -> Cluster {
    Cluster::builder(*EMBERFS).options(SIZES).start().unwrap()
}

fn backup(cluster: &Cluster, arguments: &[&dyn AsRef<OsStr>]) {
    let [repo, key] = ["repo", "repo.key"].map(|name| cluster.dir().join(name));
    let place: [&dyn AsRef<OsStr>; 4] = [&"--repo", &repo, &"--key-file", &key];
    cluster.emberfs(&[&[&"backup" as &dyn AsRef<OsStr>], arguments, &place].concat()).unwrap();
}

fn tar(cluster: &Cluster, options: &[&str], archive: &Path) {
    let mut tar = Command::new("tar");
    tar.args(options).arg("--file").arg(archive).current_dir(cluster.dir()).args(PARTS);
    assert!(tar.status().unwrap().success());
}

/// Leaves one set of files in the shared area and the backup, and one only in the journal.
fn create(archive: &Path) {
    let mut cluster = start();
    let mail = cluster.mount(1).join("mail");
    cluster.emberfs(&[&"volume", &"create", &mail]).unwrap();
    cluster.emberfs(&[&"volume", &"set", &mail, &"--quota-files", &"1000"]).unwrap();
    write_files(&mail.join("digested"));
    backup(&cluster, &[&"init"]);
    backup(&cluster, &[&"run", &mail]);
    let is_digested = |node| {
        let status = cluster.status(node).unwrap();
        let copies = status["engine"]["replication"]["volumes"].as_array().unwrap();
        copies.iter().all(|copy| copy["digested"] == copy["last"]["index"])
    };
    wait_for("digestion", || cluster.nodes().all(is_digested).then_some(())).unwrap();
    cluster.stop(Signal::TERM).unwrap();
    cluster.run().unwrap();
    write_files(&mail.join("journaled"));
    cluster.kill_together(&[1, 2, 3]).unwrap();
    cluster.stop(Signal::TERM).unwrap();
    // RocksDB's own log names the directories of this machine, and the other two are only reserved space.
    let options = [
        "--create",
        "--gzip",
        "--owner=0",
        "--group=0",
        "--exclude=LOG*",
        "--exclude=ballast",
        "--exclude=reserve",
    ];
    tar(&cluster, &options, archive);
}

fn open(version: Version) {
    let mut cluster = match version {
        Version(1) => crate::migration::migrated(version),
        _ if version < Version::OLDEST_RUNNABLE => crate::migration::raised(version),
        _ => unpack(start(), version),
    };
    cluster.run().unwrap();
    check(&cluster);
}

/// Stops a cluster, and gives it the disks, the map and the backup of a version.
pub fn unpack(mut cluster: Cluster, version: Version) -> Cluster {
    cluster.stop(Signal::TERM).unwrap();
    let identity = |node| cluster.node_dir(node).join("data/identity.toml");
    let read = |node| toml::from_slice::<toml::Table>(&fs::read(identity(node)).unwrap()).unwrap();
    let name = read(1)["cluster"].clone();
    for part in PARTS {
        _ = fs::remove_dir_all(cluster.dir().join(part));
    }
    tar(&cluster, &["--extract", "--no-same-owner"], &archive(version));
    for node in cluster.nodes() {
        let mut kept = read(node);
        kept["cluster"] = name.clone();
        fs::write(identity(node), kept.to_string()).unwrap();
    }
    cluster
}

/// Checks that a running cluster has all that was unpacked.
pub fn check(cluster: &Cluster) {
    for node in cluster.nodes() {
        let mail = cluster.mount(node).join("mail");
        cluster.move_volume(&mail, node).unwrap();
        check_files(&mail.join("digested"));
        check_files(&mail.join("journaled"));
        assert_eq!(rustix::fs::statvfs(&mail).unwrap().f_files, 1000);
        // A node that could not read its disk would have fetched the files from its peers.
        let log = fs::read_to_string(cluster.node_dir(node).join("log")).unwrap();
        assert!(!log.contains("damaged"), "{log}");
    }
    deliver(&cluster.mount(1).join("mail/journaled/small"), b" and new").unwrap();
    cluster.emberfs(&[&"fsck", &"--all", &cluster.mount(1)]).unwrap();
    let restored = cluster.mount(1).join("restored");
    backup(cluster, &[&"restore", &"/mail/digested", &"--into", &restored]);
    check_files(&restored);
}
