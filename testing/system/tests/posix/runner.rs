//! Runs a scenario in a process of its own, against a cluster.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{env, thread};

use emberfs_harness::Cluster;
use emberfs_system::EMBERFS;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

/// Names the three directories, as `PATH` would. Set by hand, it runs the scenarios on any file
/// system, which is how to check a scenario itself against ext4.
const MOUNTS: &str = "EMBERFS_TEST_MOUNTS";

/// A scenario that takes this long has hung.
const DEADLINE: Duration = Duration::from_mins(8);

/// It ends with this process. Its path must be short, as pjdfstest binds sockets below it.
static SHARED: LazyLock<Cluster> =
    LazyLock::new(|| Cluster::builder(*EMBERFS).start_for_good().unwrap());

/// The comparison moves directories from machine to machine. Its `..` could lag behind while anyone
/// else on the mount is renaming, as `docs/semantics.md` says, so it has mounts of its own.
fn needs_own_cluster(test: &str) -> bool {
    test.contains("random_calls")
}

/// How a program reaches the file system.
#[derive(Clone, Copy)]
pub enum Way {
    Mount,
    Preload,
    /// The library, with every descriptor upgraded as it is opened.
    Real,
    /// The library, with descriptors upgraded at arbitrary calls.
    Mixed,
}

impl Way {
    fn environment(self, cluster: &Cluster) -> Vec<(&'static str, OsString)> {
        let descriptors = match self {
            Self::Mount => return Vec::new(),
            Self::Preload => "lazy",
            Self::Real => "real",
            Self::Mixed => "mixed",
        };
        let preload = cluster.preload().unwrap();
        vec![("LD_PRELOAD", preload.into()), ("EMBERFS_DESCRIPTORS", descriptors.into())]
    }
}

/// Whether this scenario runs with the library.
pub fn is_preloaded() -> bool {
    env::var_os("LD_PRELOAD").is_some()
}

/// One empty directory, as each of three nodes shows it. The first node is its primary.
pub type Mounts = [PathBuf; 3];

/// One name in that directory, on each node.
pub fn paths(mounts: &Mounts, name: &str) -> [PathBuf; 3] {
    mounts.each_ref().map(|dir| dir.join(name))
}

pub fn run(way: Way, scenario: fn(&Mounts)) {
    match env::var_os(MOUNTS) {
        Some(mounts) => {
            let mounts: Vec<_> = env::split_paths(&mounts).collect();
            scenario(&mounts.try_into().expect("there are three mounts"));
        }
        None => run_this_test_again(way),
    }
}

fn run_this_test_again(way: Way) {
    static DIRS: AtomicU32 = AtomicU32::new(0);
    let test = thread::current().name().unwrap().to_owned();
    // These run programs from the mount.
    let mappings =
        ["program", "pjdfstest"].iter().any(|it| test.contains(it)).then_some("--mappings");
    let own = (needs_own_cluster(&test) || mappings.is_some())
        .then(|| Cluster::builder(*EMBERFS).options(mappings).start().unwrap());
    let cluster = own.as_ref().unwrap_or_else(|| &SHARED);
    let name = DIRS.fetch_add(1, Ordering::Relaxed).to_string();
    let mounts = [1, 2, 3].map(|node| cluster.mount(node).join(&name));
    fs::create_dir(&mounts[0]).unwrap();

    let served = || (1..=3).map(|node| cluster.served_by_library(node).unwrap()).sum::<u64>();
    let served_before = served();

    let log = cluster.dir().join(format!("scenario-{name}"));
    let output = File::create(&log).unwrap();
    let mut child = Command::new(env::current_exe().unwrap())
        .args(["--exact", &test, "--nocapture"])
        .env(MOUNTS, env::join_paths(&mounts).unwrap())
        .envs(way.environment(cluster))
        .stdout(output.try_clone().unwrap())
        .stderr(output)
        .process_group(0)
        .spawn()
        .unwrap();
    let start = Instant::now();
    while child.try_wait().unwrap().is_none() && start.elapsed() < DEADLINE {
        thread::sleep(Duration::from_millis(20));
    }
    // Whatever is left of it. Waiting would hang too, if the mount has.
    let _ = killpg(Pid::from_raw(child.id().cast_signed()), Signal::SIGKILL);

    let output = String::from_utf8_lossy(&fs::read(log).unwrap()).into_owned();
    assert!(output.contains("test result: ok. 1 passed"), "{output}\n{}", cluster.logs());
    if !matches!(way, Way::Mount) {
        assert!(served() > served_before, "the library served no call");
    }
}
