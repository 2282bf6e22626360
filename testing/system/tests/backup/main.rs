//! Backups and restores, through the `emberfs` command and on real clusters.

mod bad_input;
mod checking;
mod contents;
mod drill;
mod erase;
mod erased_removals;
mod erasing_shared;
mod exact;
mod holding;
mod markers;
mod mounting;
mod moved_links;
mod orders;
mod publishing;
mod races;
mod resuming;
mod runbook;
mod s3;
mod schedule;
mod selection;
mod standby;
mod strays;
mod target;
mod terminal;
mod trash;
mod tree;
mod undeleting;
mod unsaved;
mod volume_by_volume;
mod without_trash;

use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use emberfs_harness::{Builder, Cluster, S3Server, Signal};
use emberfs_system::EMBERFS;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use serde_json::Value;
use tempfile::TempDir;

type Arguments<'a> = &'a [&'a dyn AsRef<OsStr>];

fn builder() -> Builder {
    Cluster::builder(*EMBERFS).options(["--journal-mb=32", "--cache-mb=32"])
}

fn healthy(builder: Builder) -> Cluster {
    let cluster = builder.start().unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster
}

/// Bytes that do not compress.
fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// The node that is taking a backup, if one is.
fn busy_node(cluster: &Cluster) -> Option<u32> {
    cluster.nodes().find(|&node| {
        let threads =
            cluster.pid(node).ok().and_then(|it| fs::read_dir(format!("/proc/{it}/task")).ok());
        let name = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("comm")).ok();
        threads.into_iter().flatten().flatten().filter_map(name).any(|name| name == "backup-job\n")
    })
}

/// A file system in memory, whose size is given as a mount option.
struct SmallDisk(TempDir);

impl SmallDisk {
    fn new(size: &CStr) -> Self {
        let dir = tempfile::tempdir().unwrap();
        mount("small", dir.path(), "tmpfs", MountFlags::empty(), size).unwrap();
        Self(dir)
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        _ = unmount(self.0.path(), UnmountFlags::DETACH);
    }
}

/// A new repository, its key, and room for restores.
struct Repo {
    program: &'static str,
    dir: TempDir,
    url: String,
    variables: Vec<(&'static str, String)>,
}

impl Repo {
    fn in_directory() -> Self {
        Self::in_directory_by(*EMBERFS)
    }

    fn in_directory_by(program: &'static str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let url = dir.path().join("repo").display().to_string();
        Self { program, dir, url, variables: Vec::new() }.init()
    }

    fn in_s3(server: &S3Server) -> Self {
        let url = format!("s3://{}/some/prefix", S3Server::BUCKET);
        Self {
            program: *EMBERFS,
            dir: tempfile::tempdir().unwrap(),
            url,
            variables: server.variables().into(),
        }
        .init()
    }

    fn init(self) -> Self {
        assert_eq!(self.ok(&[&"init"])["new_key"], true);
        self
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn command(&self, arguments: Arguments) -> Command {
        self.command_by(self.program, arguments)
    }

    fn command_by(&self, program: &str, arguments: Arguments) -> Command {
        let mut command = Command::new(program);
        command.arg("backup").args(arguments).args(["--repo", &self.url, "--key-file"]);
        command.arg(self.path("key")).envs(self.variables.iter().cloned());
        command
    }

    /// Runs a command that must succeed, and returns its JSON.
    #[track_caller]
    fn ok(&self, arguments: Arguments) -> Value {
        json_of(self.command(arguments).arg("--json"))
    }

    /// Runs a command that must fail, and say `phrase`.
    #[track_caller]
    fn fails(&self, arguments: Arguments, phrase: &str) {
        expect_failure(&mut self.command(arguments), phrase);
    }

    /// Backs up one volume.
    #[track_caller]
    fn run(&self, path: &Path) -> Value {
        self.ok(&[&"run", &path])[0].clone()
    }

    /// Restores a path into a new directory, and describes what that then holds.
    #[track_caller]
    fn restore(&self, path: &str, options: Arguments) -> tree::Tree {
        let into = self.path("restored");
        self.ok(&[&[&"restore" as &dyn AsRef<OsStr>, &path, &"--into", &into], options].concat());
        let restored = tree::describe(&into);
        fs::remove_dir_all(into).unwrap();
        restored
    }

    /// The objects of one kind in a directory repository.
    fn objects(&self, kind: &str) -> Vec<PathBuf> {
        let top = Path::new(&self.url).join(kind);
        let all = if top.exists() { tree::paths(&top) } else { Vec::new() };
        all.into_iter().filter(|path| path.is_file()).collect()
    }

    /// Restarts a cluster with this repository, and more settings, in each node's configuration.
    fn configure(&self, cluster: &mut Cluster, settings: &str) {
        self.configure_only(&cluster.nodes().collect::<Vec<_>>(), cluster, settings);
    }

    fn configure_only(&self, nodes: &[u32], cluster: &mut Cluster, settings: &str) {
        cluster.stop(Signal::TERM).unwrap();
        for &node in nodes {
            let path = cluster.node_dir(node).join("config.toml");
            let mut file = File::options().append(true).open(path).unwrap();
            let (url, key) = (&self.url, self.path("key").display().to_string());
            writeln!(file, "[backup]\nrepo = {url:?}\nkey_file = {key:?}\n{settings}").unwrap();
        }
        cluster.run().unwrap();
        cluster.wait_until_healthy().unwrap();
    }
}

#[track_caller]
fn json_of(command: &mut Command) -> Value {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[track_caller]
fn expect_failure(command: &mut Command, phrase: &str) {
    let output = command.output().unwrap();
    let printed = String::from_utf8_lossy(&output.stderr);
    let is_right = output.status.code() == Some(1) && printed.contains(phrase);
    assert!(is_right, "{command:?} should fail with {phrase:?}, not {output:?}");
}

fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or_else(|| panic!("{value} is not a number"))
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("{value} is not a string"))
}
