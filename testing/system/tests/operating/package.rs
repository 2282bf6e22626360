//! The Debian package, installed into a scratch root, and a cluster run from it as its unit would.
//!
//! systemd itself is not run: it checks the units, and the test runs the commands that they name.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use emberfs_admin::Config;
use emberfs_harness::{EtcdCluster, Port, Signal, wait_for};
use emberfs_system::EMBERFS;
use rustix::process::{Pid, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::{SMALL, deliver, expect, get, outcome, packaging};

struct Root(TempDir);

impl Root {
    fn join(&self, path: &str) -> PathBuf {
        self.0.path().join(path)
    }

    fn dpkg(&self) -> Command {
        fs::create_dir_all(self.join("var/lib/dpkg")).unwrap();
        let mut dpkg = Command::new("dpkg");
        dpkg.arg("--root").arg(self.0.path()).arg("--log").arg(self.join("dpkg.log"));
        dpkg.args(["--force-depends", "--force-not-root", "--force-script-chrootless"]);
        dpkg
    }

    fn emberfs(&self) -> Command {
        Command::new(self.join("usr/bin/emberfs"))
    }

    /// The command lines of one of the unit's settings, as they are on this node's server.
    fn unit(&self, setting: &str, node: usize) -> Vec<String> {
        let unit = fs::read_to_string(self.join("lib/systemd/system/emberfs.service")).unwrap();
        let lines = unit.lines().filter_map(|line| line.strip_prefix(setting));
        let ours = |line: &str, from, to: &str| line.replace(from, self.join(to).to_str().unwrap());
        let etc = format!("cluster/node/{node}");
        lines
            .map(|line| {
                ours(&ours(line, "/usr/bin/emberfs", "usr/bin/emberfs"), "/etc/emberfs", &etc)
            })
            .collect()
    }
}

struct Server {
    supervisor: Child,
    mount: PathBuf,
    http: Port,
}

impl Server {
    fn start(root: &Root, node: usize) -> Self {
        let mut enroll = root.emberfs();
        enroll.args(["enroll", &node.to_string(), "--dir=cluster"]).current_dir(root.join(""));
        enroll.args(SMALL).args([format!("--mount=mnt{node}"), format!("--data-dir=data{node}")]);
        expect(&mut enroll, 0, &[]);
        let (path, http) =
            (root.join(&format!("cluster/node/{node}/config.toml")), Port::reserve().unwrap());
        let text = format!("log_format = \"json\"\n{}", fs::read_to_string(&path).unwrap());
        fs::write(path, text.replace("127.0.0.1:7480", &http.address().to_string())).unwrap();

        let mut start = Command::new("setpriv");
        start.arg("--pdeathsig=TERM").args(root.unit("ExecStart=", node)[0].split(' '));
        start.stderr(File::create(root.join(&format!("log{node}"))).unwrap());
        Self { supervisor: start.spawn().unwrap(), mount: root.join(&format!("mnt{node}")), http }
    }

    fn wait_until_ready(&self) {
        let is_ready =
            || get(&self.http.address().to_string(), "/readyz").ok().filter(|it| it.0 == 200);
        wait_for("a node to be ready", is_ready).unwrap();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.supervisor), Signal::TERM);
        _ = self.supervisor.wait();
        emberfs_daemon::mount_point::unseal(&self.mount);
    }
}

#[test]
fn the_package_runs_a_cluster_that_is_upgraded_with_its_files_open() {
    let root = Root(tempfile::Builder::new().prefix("emberfs-root-").tempdir().unwrap());
    let mut build = Command::new(packaging("build-deb"));
    let printed =
        expect(build.arg(Path::new(*EMBERFS).parent().unwrap()).arg(root.join("")), 0, &[]);
    let package = printed.lines().next().unwrap();
    expect(root.dpkg().args(["--install", package]), 0, &["deploy.md"]);
    check_what_is_installed(&root);
    check_the_lab_package(&root, printed.lines().nth(1).unwrap());

    let mut etcd = EtcdCluster::start(&[]).unwrap();
    let ports = [(); 3].map(|()| Port::reserve().unwrap());
    let mut init = root.emberfs();
    init.args(["init", "--etcd", &etcd.endpoints().join(","), "--dir"]).arg(root.join("cluster"));
    expect(init.args(ports.iter().map(|port| port.address().to_string())), 0, &[]);
    let servers = [1, 2, 3].map(|node| Server::start(&root, node));
    servers.iter().for_each(Server::wait_until_ready);
    let status = |node: u32| {
        let (code, json) = outcome(
            root.emberfs().args(["status", "--json"]).arg(root.join(&format!("mnt{node}"))),
        );
        serde_json::from_str::<Value>(&json).ok().filter(|_| code == 0)
    };
    let all_well =
        || wait_for("all to be well", || status(2).and(status(3)).and(status(1))).unwrap();

    let mut dd = root.emberfs();
    dd.args(["exec", "dd", "if=/dev/zero", "of=mnt1/inbox", "count=2", "conv=fsync"]);
    expect(dd.current_dir(root.join("")), 0, &[]);
    let before = all_well();
    assert!(before["library"]["total"]["served"].as_u64().unwrap() > 0);

    let held = File::open(root.join("mnt1/inbox")).unwrap();
    expect(root.dpkg().args(["--install", package]), 0, &[]);
    for line in root.unit("ExecReload=", 1) {
        let supervisor = servers[0].supervisor.id().to_string();
        expect(Command::new("sh").args(["-c", &line]).env("MAINPID", supervisor), 0, &[]);
    }
    let after = wait_for("a new daemon", || status(1).filter(|it| it["pid"] != before["pid"]));
    let program = fs::read_link(format!("/proc/{}/exe", after.unwrap()["pid"])).unwrap();
    assert_eq!(program, root.join("usr/bin/emberfs"), "it must not be the deleted one");
    deliver(&root.join("mnt3/inbox"), b"x").unwrap();
    assert_eq!(std::io::read_to_string(held).unwrap().len(), 1025);
    all_well();
    expect(root.emberfs().arg("fsck").arg(root.join("mnt2")), 0, &["agree"]);

    (0..EtcdCluster::MEMBERS).for_each(|member| etcd.kill(member).unwrap());
    let look = || outcome(root.emberfs().arg("status").arg(root.join("mnt1")));
    let noticed = || Some(look()).filter(|(_, screen)| screen.contains("The map does not answer"));
    assert_eq!(wait_for("etcd to be missed", noticed).unwrap().0, 1);

    drop(servers);
    let log = fs::read_to_string(root.join("log1")).unwrap();
    let events: Vec<Value> =
        log.lines().map(|line| serde_json::from_str(line).expect(line)).collect();
    assert!(events.iter().any(|it| it["message"] == "running" && it["span"]["node"] == 1), "{log}");
    check_refused_upgrades(&root, package);
    expect(root.dpkg().args(["--purge", "emberfs"]), 0, &[]);
    assert!(!root.join("usr").exists() && root.join("data1/store").exists());
}

/// The package is refused only beside a running node that it could not take over. A script stands in for the
/// installed release.
fn check_refused_upgrades(root: &Root, package: &str) {
    let (mount, id) = ("/run/emberfs /mnt/emberfs fuse.emberfs rw 0 0\n", "cluster_id = \"1\"");
    for dir in ["proc", "run/emberfs"] {
        fs::create_dir_all(root.join(dir)).unwrap();
    }
    for (config, mounts, version, record, refusal) in [
        ("", mount, 5, "mounts", Some("Release 0.2 founded")),
        (id, mount, 4, "mounts", Some("emberfs finalize")),
        (id, mount, 5, "other", Some("restart it")),
        ("", "", 3, "other", None),
        (id, mount, 5, "mounts", None),
    ] {
        fs::write(root.join("etc/emberfs/config.toml"), config).unwrap();
        fs::write(root.join("proc/mounts"), mounts).unwrap();
        let status = format!("#!/bin/sh\necho '{{\"protocol\": {{\"in_use\": {version}}}}}'");
        fs::write(root.join("usr/bin/emberfs"), status).unwrap();
        let record = root.join("run/emberfs").join(record);
        fs::write(&record, "").unwrap();
        expect(
            root.dpkg().args(["--install", package]),
            refusal.is_some().into(),
            refusal.as_slice(),
        );
        fs::remove_file(record).unwrap();
    }
}

/// The benchmarks are missing until their own package is installed.
fn check_the_lab_package(root: &Root, package: &str) {
    expect(root.emberfs().args(["bench", "--help"]), 1, &["install the package emberfs-lab"]);
    expect(root.dpkg().args(["--install", package]), 0, &[]);
    expect(root.emberfs().args(["bench", "--help"]), 0, &["emberfs bench", "floor"]);
    let mut man = Command::new("man");
    man.arg("--local-file").arg(root.join("usr/share/man/man1/emberfs-dev.1.gz"));
    expect(&mut man, 0, &["--nodes"]);
    expect(root.dpkg().args(["--purge", "emberfs-lab"]), 0, &[]);
}

fn check_the_documents_links(root: &Root) {
    let documents = root.join("usr/share/doc/emberfs");
    for entry in fs::read_dir(&documents).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|it| it == "md") {
            for link in fs::read_to_string(&path).unwrap().split("](").skip(1) {
                let target = link.split([')', '#']).next().unwrap();
                let is_sound = target.starts_with("https:") || documents.join(target).exists();
                assert!(is_sound, "{} links to {target}", path.display());
            }
        }
    }
}

fn check_what_is_installed(root: &Root) {
    check_the_documents_links(root);
    let units = ["emberfs.service", "emberfs-fsck.service", "emberfs-fsck.timer"].map(|name| {
        let unit = fs::read_to_string(root.join("lib/systemd/system").join(name)).unwrap();
        let program = root.join("usr/bin/emberfs");
        fs::write(root.join(name), unit.replace("/usr/bin/emberfs", program.to_str().unwrap()))
            .unwrap();
        root.join(name)
    });
    let mut verify = Command::new("systemd-analyze");
    verify.arg("verify").args(units).env("MANPATH", root.join("usr/share/man"));
    let complaints = expect(&mut verify, 0, &[]);
    assert!(!complaints.contains("emberfs"), "{complaints}");

    let mut man = Command::new("man");
    man.arg("--local-file").arg(root.join("usr/share/man/man1/emberfs-volume-move.1.gz"));
    expect(&mut man, 0, &["--to"]);
    let complete = "source $0; COMP_WORDS=(emberfs doc) COMP_CWORD=1; _emberfs emberfs doc emberfs; echo $COMPREPLY";
    let script = root.join("usr/share/bash-completion/completions/emberfs");
    expect(Command::new("bash").args(["-c", complete]).arg(script), 0, &["doctor"]);
}

#[test]
fn the_commented_configuration_has_every_setting_and_the_true_defaults() {
    let shipped = Config::load(&packaging("config.toml")).unwrap();
    let text = fs::read_to_string(packaging("config.toml")).unwrap();
    let Value::Object(settings) = serde_json::to_value(&shipped).unwrap() else { panic!() };
    for name in settings.keys() {
        let is_shown = |line: &str| {
            line.trim_start_matches(['#', '[']).split([' ', ']', '.']).next() == Some(name)
        };
        assert!(text.lines().any(is_shown), "packaging/config.toml should explain `{name}`");
    }

    let load = |paragraphs: &[&str], uncomment: bool| {
        let text = paragraphs.join("\n\n");
        let lines = text.lines().filter(|line| !line.starts_with("# "));
        let lines = lines.map(|line| if uncomment { line.trim_start_matches('#') } else { line });
        toml::from_str::<Config>(&lines.collect::<Vec<_>>().join("\n")).unwrap()
    };
    let mut paragraphs: Vec<_> = text.split("\n\n").collect();
    load(&paragraphs, true);
    for paragraph in &mut paragraphs {
        *paragraph = paragraph.split("For example:").next().unwrap();
    }
    assert_eq!(load(&paragraphs, true), load(&paragraphs, false));
}
