//! A node runs in one configuration, and says what it lacks for that.

use std::fs::{self, File};
use std::io::ErrorKind::PermissionDenied;
use std::process::{Child, Command, Stdio};

use emberfs_harness::{Signal, deliver, send_signal, wait_for};
use emberfs_system::EMBERFS;

use crate::small_cluster;

#[test]
fn a_node_the_doctor_and_a_development_cluster_name_the_capability_that_they_lack() {
    let mut cluster = small_cluster().start().unwrap();
    cluster.stop(Signal::INT).unwrap();
    let config = cluster.node_dir(1).join("config.toml");
    let commands = [
        (["node", "--config"], &*config),
        (["doctor", "--config"], &*config),
        (["dev", "--dir"], cluster.dir()),
    ];
    for capability in ["sys_admin", "sys_ptrace"] {
        for (words, path) in commands {
            let mut command = Command::new("timeout");
            command.args(["20", "setpriv", &format!("--bounding-set=-{capability}"), *EMBERFS]);
            let output = command.args(words).arg(path).output().unwrap();
            // A node that fails leaves a disconnected mount, if it may.
            _ = emberfs_fuse::unmount(&cluster.mount(1));
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            let expected = format!("lacks CAP_{}", capability.to_uppercase());
            assert!(said.contains(&expected) && !output.status.success(), "{words:?}: {said}");
        }
    }
}

/// Kills all the processes of a pid namespace when it is dropped.
struct Container(Child);

impl Drop for Container {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_node_in_a_pid_namespace_serves_the_callers_inside_and_refuses_those_outside() {
    let cluster = small_cluster().start().unwrap();
    deliver(&cluster.mount(1).join("inbox"), b"hello").unwrap();
    let supervisor = cluster.supervisor(2).unwrap();
    send_signal(supervisor, Signal::TERM).unwrap();
    wait_for("the node to end", || fs::metadata(format!("/proc/{supervisor}")).err()).unwrap();

    let script = r#""$0" node --config "$1" & node=$!
        until cp "$2/inbox" "$2/copy" 2>/dev/null; do sleep 0.1; done
        read -r _; kill $node; wait"#;
    let mut unshare = Command::new("unshare");
    unshare.args(["--pid", "--mount-proc", "--kill-child", "sh", "-c", script, *EMBERFS]);
    unshare.args([cluster.node_dir(2).join("config.toml"), cluster.mount(2)]);
    let mut container = Container(unshare.stdin(Stdio::piped()).spawn().unwrap());
    let copied = || fs::read(cluster.mount(1).join("copy")).ok().filter(|it| it == b"hello");
    wait_for("a copy from inside", copied).unwrap();

    let top = format!("/proc/{}/root{}", container.0.id(), cluster.mount(2).display());
    for refused in [File::open(format!("{top}/inbox")), File::create(format!("{top}/new"))] {
        assert_eq!(refused.unwrap_err().kind(), PermissionDenied);
    }
    container.0.wait().unwrap();
}
