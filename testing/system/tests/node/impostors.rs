//! Root's commands do not believe a local user who poses as a node.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::chown;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::process::Command;

use emberfs_system::EMBERFS;

use crate::small_cluster;

const NOBODY: u32 = 65534;

/// What `emberfs node list` says as it fails.
fn complaint(mount: &Path, working_dir: &Path) -> String {
    let mut command = Command::new(*EMBERFS);
    let output =
        command.args(["node", "list"]).arg(mount).current_dir(working_dir).output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_command_asks_no_user_who_has_made_the_directory_that_a_dead_mount_names() {
    let dir = tempfile::tempdir().unwrap();
    let (point, runtime_dir) = (dir.path().join("mnt"), dir.path().join("unavailable"));
    fs::create_dir(&runtime_dir).unwrap();
    chown(&runtime_dir, Some(NOBODY), None).unwrap();
    let impostor = UnixListener::bind(runtime_dir.join("admin.sock")).unwrap();
    impostor.set_nonblocking(true).unwrap();
    for source in [runtime_dir.to_str().unwrap(), "unavailable"] {
        emberfs_fuse::mount_dead(&point, source).unwrap();
        let said = complaint(&point, dir.path());
        emberfs_fuse::unmount(&point).unwrap();
        assert_eq!(impostor.accept().unwrap_err().kind(), ErrorKind::WouldBlock, "{said}");
    }
}

#[test]
fn a_command_loads_no_configuration_of_another_user_unless_it_is_told_to() {
    let cluster = small_cluster().start().unwrap();
    chown(cluster.node_dir(1).join("config.toml"), Some(NOBODY), None).unwrap();
    assert!(complaint(&cluster.mount(1), cluster.dir()).contains("belongs to uid 65534"));
}
