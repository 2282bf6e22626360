//! `emberfs migrate`, on the golden directories of the versions that a cluster of release 0.2 can have.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use emberfs::cluster_spec::ClusterSpec;
use emberfs_admin::Config;
use emberfs_harness::{Cluster, EtcdCluster, Signal, deliver, tool, wait_for};
use emberfs_map::{Embedded, Location, Map, Nonces};
use emberfs_system::EMBERFS;
use emberfs_types::{Placement, Version};

use crate::{SIZES, kept};

/// A stopped cluster with golden disks, and with the settings that release 0.2 wrote.
struct Old {
    cluster: Cluster,
    etcd: Option<EtcdCluster>,
}

fn succeed(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
}

fn edit(file: &Path, change: impl Fn(&str) -> String) {
    fs::write(file, change(&fs::read_to_string(file).unwrap())).unwrap();
}

/// The files that lie directly in these directories, but for the drafts of a killed command.
fn files_in(dirs: &[PathBuf]) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = dirs.iter().flat_map(|dir| fs::read_dir(dir).unwrap()).map(Result::unwrap);
    let entries = entries.filter(|it| !it.file_name().as_encoded_bytes().starts_with(b".tmp"));
    let files = entries.map(|it| it.path()).filter(|it| it.is_file());
    files.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn put_back(dirs: &[PathBuf], saved: &BTreeMap<PathBuf, Vec<u8>>) {
    for path in files_in(dirs).keys().filter(|it| !saved.contains_key(*it)) {
        fs::remove_file(path).unwrap();
    }
    for (path, contents) in saved {
        fs::write(path, contents).unwrap();
    }
}

/// Runs a step, and kills it as one of its threads begins its `nth` such call. Returns false if none does.
fn is_killed_at(call: &str, nth: u32, step: &[PathBuf]) -> bool {
    let mut strace = Command::new(tool("strace").unwrap());
    strace.args(["-f", "-o/dev/null", &format!("--trace={call}")]);
    strace.arg(format!("--inject={call}:signal=KILL:when={nth}"));
    let output = strace.arg(*EMBERFS).args(step).output().unwrap();
    assert!(matches!(output.status.code(), None | Some(0)), "{output:?}");
    !output.status.success()
}

impl Old {
    fn new(version: Version, etcd: Option<EtcdCluster>) -> Self {
        let option = etcd.iter().map(|it| format!("--etcd={}", it.endpoints().join(",")));
        let cluster = Cluster::builder(*EMBERFS).options(SIZES).options(option).start().unwrap();
        let this = Self { cluster: kept::unpack(cluster, version), etcd };
        let first_version = format!("first_version = {}\n", Version::NEWEST);
        edit(&this.cluster.dir().join("cluster.toml"), |it| it.replace(&first_version, ""));
        for dir in this.cluster.nodes().map(|node| this.cluster.node_dir(node)) {
            edit(&dir.join("config.toml"), |it| it.replace(&first_version, "# A comment.\n"));
            let finalized = format!("version = {version}");
            edit(&dir.join("data/identity.toml"), |it| it.replace("version = 1", &finalized));
            fs::copy(dir.join("revoked.pem"), dir.join("data/revoked.pem")).unwrap();
        }
        fs::rename(this.cluster.dir().join("map"), this.cluster.dir().join("golden-map")).unwrap();
        this.reset_map();
        this
    }

    fn map(&self) -> std::sync::Arc<dyn Map> {
        let mut spec = ClusterSpec::load(self.cluster.dir()).unwrap();
        if let Location::Embedded(dir) = &mut spec.map {
            *dir = self.cluster.dir().join(&dir);
        }
        spec.open_map().unwrap()
    }

    fn golden_map(&self) -> Embedded {
        Embedded::open(&self.cluster.dir().join("golden-map")).unwrap()
    }

    fn reset_map(&self) {
        _ = fs::remove_dir_all(self.cluster.dir().join("map"));
        if let Some(etcd) = &self.etcd {
            let mut etcdctl = Command::new(tool("etcdctl").unwrap());
            succeed(etcdctl.args(["--endpoints", &etcd.endpoints()[0], "del", "--prefix", "/"]));
        }
        let (golden, map) = (self.golden_map(), self.map());
        for member in golden.members().unwrap() {
            wait_for("the map", || map.set_member(&member).ok()).unwrap();
        }
        for entry in golden.list().unwrap() {
            wait_for("the map", || map.create(&entry).ok()).unwrap();
        }
    }

    fn file(&self) -> PathBuf {
        self.cluster.dir().join("migration.json")
    }

    fn config(&self, node: u32) -> PathBuf {
        self.cluster.node_dir(node).join("config.toml")
    }

    fn first_step(&self) -> Vec<PathBuf> {
        vec!["migrate".into(), "--dir".into(), self.cluster.dir().into()]
    }

    fn second_step(&self, node: u32) -> Vec<PathBuf> {
        vec!["migrate".into(), "--apply".into(), self.file(), "--config".into(), self.config(node)]
    }

    fn take(&self, step: &[PathBuf]) -> anyhow::Result<String> {
        self.cluster.emberfs(&step.iter().map(|it| it as &dyn AsRef<OsStr>).collect::<Vec<_>>())
    }

    #[track_caller]
    fn expect_refusal(&self, step: &[PathBuf], reason: &str) {
        let refusal = self.take(step).unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }

    /// The golden map's entries, with the nonces that the migration has drawn.
    fn expected_entries(&self) -> Vec<Placement> {
        let file: serde_json::Value =
            serde_json::from_slice(&fs::read(self.file()).unwrap()).unwrap();
        let nonces: Nonces = serde_json::from_value(file["nonces"].clone()).unwrap();
        let mut entries = self.golden_map().list().unwrap();
        for entry in &mut entries {
            nonces.apply(entry);
        }
        assert!(entries[1].nonce.is_some());
        entries
    }

    fn kill_first_step_everywhere(&self) {
        let dirs = [self.cluster.dir().to_owned()];
        let before = files_in(&dirs);
        // Every file is flushed before and after its rename. Requests to etcd are sent with `writev`.
        for call in ["fsync"].into_iter().chain(self.etcd.as_ref().map(|_| "writev")) {
            let is_killed = |&nth: &u32| {
                put_back(&dirs, &before);
                self.reset_map();
                let is_killed = is_killed_at(call, nth, &self.first_step());
                self.take(&self.first_step()).unwrap();
                let map = self.map();
                let read = || map.list().ok().zip(map.members().ok());
                let expected = (self.expected_entries(), self.golden_map().members().unwrap());
                assert_eq!(wait_for("the map", read).unwrap(), expected, "{call} {nth}");
                is_killed
            };
            assert!((1..1000).take_while(is_killed).count() >= 5, "{call} is hardly used");
        }
    }

    fn kill_second_step_everywhere(&self, node: u32) {
        let dirs = [self.cluster.node_dir(node), self.cluster.node_dir(node).join("data")];
        let before = files_in(&dirs);
        self.take(&self.second_step(node)).unwrap();
        let after = files_in(&dirs);
        let is_killed = |&nth: &u32| {
            put_back(&dirs, &before);
            let is_killed = is_killed_at("fsync", nth, &self.second_step(node));
            let config = Config::load(&self.config(node)).unwrap();
            match emberfs_daemon::check_identities(&config) {
                Err(error) => assert!(error.to_string().contains("emberfs migrate --apply")),
                Ok(()) => assert!(config.cluster_id.is_none() || files_in(&dirs) == after),
            }
            self.take(&self.second_step(node)).unwrap();
            assert!(files_in(&dirs) == after, "a kill at flush {nth} changes the outcome");
            is_killed
        };
        assert!((1..1000).take_while(is_killed).count() >= 8);
        assert!(fs::read_to_string(self.config(node)).unwrap().contains("# A comment."));
    }

    fn migrate(&self) {
        self.take(&self.first_step()).unwrap();
        self.cluster.nodes().for_each(|node| drop(self.take(&self.second_step(node)).unwrap()));
    }
}

/// A stopped cluster that has been migrated from the golden directory of this version.
pub fn migrated(version: Version) -> Cluster {
    let old = Old::new(version, None);
    old.migrate();
    old.cluster
}

/// The same for a cluster that was founded at this version, and so needs only its version raised.
pub fn raised(version: Version) -> Cluster {
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    let mut cluster = kept::unpack(cluster, version);
    let [newest, own] = [Version::NEWEST, version].map(|it| format!("first_version = {it}\n"));
    let configs: Vec<_> =
        cluster.nodes().map(|it| cluster.node_dir(it).join("config.toml")).collect();
    for file in configs.iter().chain([&cluster.dir().join("cluster.toml")]) {
        edit(file, |it| it.replace(&newest, &own));
    }
    let failure = cluster.run().unwrap_err().to_string();
    assert!(failure.contains("run `emberfs migrate` on each server"), "{failure}");
    _ = cluster.stop(Signal::TERM);
    for config in configs {
        for outcome in ["is migrated", "needs no migration"] {
            let said = cluster.emberfs(&[&"migrate", &"--config", &config]).unwrap();
            assert!(said.contains(outcome), "{said}");
        }
    }
    cluster
}

fn survives_a_kill_at_each_step(version: Version, has_etcd: bool) {
    let mut old = Old::new(version, has_etcd.then(|| EtcdCluster::start(&[]).unwrap()));
    old.kill_first_step_everywhere();
    old.kill_second_step_everywhere(1);
    old.migrate();
    old.cluster.run().unwrap();
    kept::check(&old.cluster);

    // Every node has led the volume, and so has written the nonce that its own copy has.
    let entries = wait_for("the map", || old.map().list().ok()).unwrap();
    assert_eq!(entries[1].nonce, old.expected_entries()[1].nonce);
    assert_eq!(old.cluster.status(2).unwrap()["protocol"]["in_use"], Version::NEWEST.0);
    let mail = old.cluster.mount(1).join("mail");
    let removed = old.cluster.emberfs(&[&"volume", &"remove", &"--destroy-files", &mail]).unwrap();
    assert!(removed.trim_end().ends_with("is an empty directory again."), "{removed}");
}

#[test]
fn version_1_is_migrated_with_a_kill_at_each_step() {
    survives_a_kill_at_each_step(Version(1), false);
}

#[test]
fn version_1_is_migrated_in_etcd_with_a_kill_at_each_step() {
    survives_a_kill_at_each_step(Version(1), true);
}

#[test]
fn version_2_is_migrated_with_a_kill_at_each_step() {
    survives_a_kill_at_each_step(Version::V2, false);
}

#[test]
fn version_2_is_migrated_in_etcd_with_a_kill_at_each_step() {
    survives_a_kill_at_each_step(Version::V2, true);
}

#[test]
fn a_migration_refuses_running_nodes_and_whatever_is_a_namesakes() {
    let mut old = Old::new(Version::V2, Some(EtcdCluster::start(&[]).unwrap()));
    let name = ClusterSpec::load(old.cluster.dir()).unwrap().cluster;
    let namesake = emberfs_net::Authority::generate(&name).unwrap();
    let its_list = namesake.sign_revocations(&name, 0, &[].into()).unwrap();

    // With a first version, the nodes of `emberfs dev` stand in for those of an earlier release.
    let [comment, setting] = ["# A comment.", "first_version = 5"];
    let configs: Vec<_> = old.cluster.nodes().map(|node| old.config(node)).collect();
    let replace = |from, to| {
        for file in &configs {
            edit(file, |text| text.replace(from, to));
        }
    };
    replace(comment, setting);
    old.cluster.run().unwrap();
    deliver(&old.cluster.mount(1).join("mail/late"), b"mail").unwrap();
    old.expect_refusal(&old.first_step(), "these nodes are running: 1, 2, 3");
    old.cluster.stop(Signal::TERM).unwrap();
    replace(setting, comment);
    let without_id = old.map();
    let store = |list| wait_for("the map", || without_id.set_revocations(None, list).ok()).unwrap();
    store(its_list.as_bytes());
    old.expect_refusal(&old.first_step(), "another authority");
    store(b"");
    old.take(&old.first_step()).unwrap();
    let is_refused = || matches!(without_id.list(), Err(emberfs_map::Error::Foreign)).then_some(());
    wait_for("a namesake's node to refuse the map", is_refused).unwrap();

    let dirs = [old.cluster.node_dir(1), old.cluster.node_dir(1).join("data")];
    let before = files_in(&dirs);
    for (file, contents, reason) in [
        ("ca.pem", namesake.certificate_pem(), "of another cluster"),
        ("data/revoked.pem", its_list.clone(), "under another authority"),
        ("data/authorities.json", "[1]".into(), "under another authority"),
    ] {
        fs::write(dirs[0].join(file), contents).unwrap();
        let spoilt = files_in(&dirs);
        old.expect_refusal(&old.second_step(1), reason);
        assert!(files_in(&dirs) == spoilt, "a refused migration has changed a file");
        put_back(&dirs, &before);
    }
    old.migrate();
    old.cluster.run().unwrap();
    old.expect_refusal(&old.second_step(1), "in use");
    old.take(&old.first_step()).expect("a finished migration can be repeated at any time");
    assert_eq!(fs::read(old.cluster.mount(2).join("mail/late")).unwrap(), b"mail");
}

#[test]
fn a_node_on_an_unmigrated_directory_says_what_to_run() {
    for version in [Version(1), Version::V2] {
        let mut old = Old::new(version, None);
        let data = [old.cluster.node_dir(1).join("data")];
        let before = files_in(&data);
        let failure = old.cluster.run().unwrap_err().to_string();
        assert!(failure.contains("emberfs migrate --dir"), "{failure}");
        assert!(before.iter().all(|(path, contents)| fs::read(path).unwrap() == *contents));

        // The unit runs this before a reload, so the earlier release's daemon stays.
        let doctor = old.cluster.command().args(["doctor", "--config"]).arg(old.config(1)).output();
        let screen = String::from_utf8(doctor.unwrap().stdout).unwrap();
        assert!(screen.contains("FAIL  cluster"), "{screen}");
    }
}
