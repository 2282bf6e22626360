//! The recipe of `docs/deploy.md` for containers, and what `doctor` says of other binds.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::{env, fs, thread};

use emberfs_admin::Config;
use emberfs_harness::{Cluster, wait_for};
use emberfs_system::EMBERFS;

/// Makes a root of its own, as a container engine does, and then runs a shell under the library.
const ENGINE: &str = r#"mount -t tmpfs root "$ROOT" && cd "$ROOT"
mkdir -p usr proc mnt/1/mail ".$RUNTIME" && touch libemberfs_preload.so
ln -s usr/bin usr/lib usr/lib64 .
mount --rbind /usr usr && mount -t proc proc proc && mount --bind "$LIBRARY" libemberfs_preload.so
eval "$BINDS"
pivot_root . . && umount -l . && cd /
LD_PRELOAD=/libemberfs_preload.so exec sh"#;

const RUNTIME: &str = r#"mount --bind "$RUNTIME" ".$RUNTIME""#;

/// A shell with its own mounts, pids and network. The node's mount is at `/mnt/1`.
struct Container(Child);

impl Container {
    fn start(cluster: &Cluster, binds: &[&str]) -> Self {
        let root = cluster.dir().join("root");
        fs::create_dir_all(&root).unwrap();
        let mut engine = Command::new("unshare");
        engine.args(["--mount", "--propagation=slave", "--net", "--pid", "--kill-child"]);
        engine.args(["sh", "-ec", ENGINE]).env("ROOT", root).env("BINDS", binds.join("\n"));
        engine.env("MOUNTS", cluster.dir().join("mnt")).env("LIBRARY", cluster.preload().unwrap());
        engine.env("RUNTIME", Config::load(&config(cluster)).unwrap().runtime_dir());
        Self(engine.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    fn delivers(&mut self) -> bool {
        let command = "echo mail | dd of=/mnt/1/mail/inbox conv=fsync status=none; echo $?";
        writeln!(self.0.stdin.as_mut().unwrap(), "{command}").unwrap();
        let mut status = String::new();
        BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut status).unwrap();
        status == "0\n"
    }
}

impl Drop for Container {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        _ = self.0.wait();
    }
}

fn config(cluster: &Cluster) -> PathBuf {
    cluster.node_dir(1).join("config.toml")
}

/// Runs the calling test again where mounts propagate, as they do under systemd, and gives that run a cluster.
fn cluster() -> Option<Cluster> {
    const VARIABLE: &str = "EMBERFS_TEST_WITH_SHARED_MOUNTS";
    if env::var_os(VARIABLE).is_some() {
        let cluster = Cluster::builder(*EMBERFS).options(["--journal-mb=16"]).start().unwrap();
        fs::create_dir(cluster.mount(1).join("mail")).unwrap();
        return Some(cluster);
    }
    let mut again = Command::new("unshare");
    again.args(["--mount", "--propagation=private", "sh", "-ec"]).env(VARIABLE, "");
    again.args([r#"mount --make-rshared /; exec "$@""#, "sh"]).arg(env::current_exe().unwrap());
    let output = again.args(["--exact", thread::current().name().unwrap()]).output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(printed.contains("test result: ok. 1 passed"), "{printed}");
    None
}

fn complaint(cluster: &Cluster) -> String {
    let mut doctor = cluster.command();
    let output = doctor.args(["doctor", "--config"]).arg(config(cluster)).output().unwrap();
    String::from_utf8_lossy(&output.stdout).lines().filter(|it| it.contains("container")).collect()
}

fn restart(cluster: &Cluster) {
    cluster.kill_supervisor(1).and_then(|()| cluster.start(1)).unwrap();
    cluster.wait_until_healthy().unwrap();
}

#[test]
fn a_container_with_the_recipes_binds_has_the_library_through_a_reload_and_a_restart() {
    let Some(cluster) = cluster() else { return };
    let mut container = Container::start(&cluster, &[r#"mount --rbind "$MOUNTS" mnt"#, RUNTIME]);
    let mut check = || {
        wait_for("a delivery", || container.delivers().then_some(())).unwrap();
        let served = cluster.served_by_library(1).unwrap();
        assert!(container.delivers());
        assert!(cluster.served_by_library(1).unwrap() > served);
        assert_eq!(complaint(&cluster), "");
    };
    check();
    cluster.reload(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
    check();
    restart(&cluster);
    check();
}

#[test]
fn doctor_names_each_wrong_bind() {
    let Some(cluster) = cluster() else { return };
    let start = |binds: &[&str], expected: &str| {
        let mut container = Container::start(&cluster, binds);
        assert!(container.delivers());
        assert!(complaint(&cluster).contains(expected), "{}", complaint(&cluster));
        container
    };
    start(&[r#"mount --rbind "$MOUNTS" mnt"#], "lacks /");
    start(&[r#"mount --bind "$MOUNTS/1/mail" mnt/1/mail"#, RUNTIME], "has only /mail of the mount");
    start(&[r#"mount --rbind --make-rprivate "$MOUNTS" mnt"#, RUNTIME], "would lose the mount");
    let mut last = start(&[r#"mount --bind "$MOUNTS/1" mnt/1"#, RUNTIME], "would lose the mount");
    restart(&cluster);
    assert!(!last.delivers());
    assert!(complaint(&cluster).contains("ended with a restart"), "{}", complaint(&cluster));
}
