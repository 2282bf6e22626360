//! The client library, under programs that do everything they can to get around it.
//!
//! Each test runs in a process of its own that has the library preloaded: this program again.
//! `std` and `libc` go through its hooks. `rustix` makes raw system calls, which go around them.
//! A test runs once with lazy descriptors and once with real ones, unless it says which it needs.

#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

mod appends;
mod atomicity;
mod cache;
mod closes;
mod corners;
mod crowd;
mod dead_callers;
mod descriptors;
mod differences;
mod directories;
mod exits;
mod exports;
mod faults;
mod file_locks;
mod greedy;
mod hostile;
mod id_maps;
mod kernel;
mod lazy;
mod lock_waits;
mod long_writes;
mod numbers;
mod offsets;
mod paths;
mod privileges;
mod programs;
mod restarts;
mod shards;
mod streams;
mod threads;
mod upgraded;

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::{env, io, thread};

use emberfs_admin::{self as admin, Request, Response};
use emberfs_harness::{Builder, Cluster, wait_for};
use emberfs_shm_server::Counts;
use emberfs_system::EMBERFS;
use nix::sys::signal::SIGKILL;
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork};

const MOUNTS: &str = "EMBERFS_TEST_MOUNTS";
const NOBODY: u32 = 65534;

/// A test that has one of these in its name maps a file of the mount, or runs one.
const MAPPING: &[&str] = &[
    "mappings",
    "page_cache",
    "git_commits",
    "sh_redirects",
    "raw_reads_of_an_upgraded",
    "a_pending_cancellation",
    "holds_the_lock_of_its_log",
    "running_a_program",
    "a_set_id_program",
    "a_program_that_is_run_again",
];

fn builder() -> Builder {
    let maps =
        thread::current().name().is_some_and(|name| MAPPING.iter().any(|it| name.contains(it)));
    Cluster::builder(*EMBERFS)
        .options(["--journal-mb=32", "--cache-mb=32"])
        .options(maps.then_some("--mappings"))
}

/// The values of `EMBERFS_DESCRIPTORS` that a test runs under.
type Descriptors = &'static [&'static str];
const LAZY: Descriptors = &["lazy"];
const REAL: Descriptors = &["real"];
const BOTH: Descriptors = &["lazy", "real"];

/// Runs the calling test again under `emberfs exec`. Returns whether this is such a run.
fn is_preloaded(kinds: Descriptors, mounts: impl Fn(&str) -> Vec<PathBuf>) -> bool {
    if env::var_os(MOUNTS).is_some() {
        unsafe { env::remove_var("LD_PRELOAD") };
        return true;
    }
    let name = thread::current().name().unwrap().to_owned();
    for kind in kinds {
        let output = Command::new("timeout")
            .args(["--signal=KILL", "120", *EMBERFS, "exec"])
            .arg(env::current_exe().unwrap())
            .args(["--exact", &name, "--nocapture", "--test-threads=1"])
            .env(MOUNTS, env::join_paths(mounts(&format!("{name}-{kind}"))).unwrap())
            .env(emberfs_client::DESCRIPTORS_VARIABLE, kind)
            .output()
            .unwrap();
        let printed =
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let status = output.status;
        assert!(printed.contains("test result: ok. 1 passed"), "{kind}: {status}\n{printed}");
    }
    false
}

/// Runs a test in an empty directory of the shared cluster, as its primary and another node show it.
fn check(test: impl FnOnce(&Path, &Path)) {
    check_with(BOTH, test);
}

/// The same for a test that makes raw calls on what the library has opened, or changes the process
/// behind the library's back.
fn check_raw(test: impl FnOnce(&Path, &Path)) {
    check_with(REAL, test);
}

fn check_with(kinds: Descriptors, test: impl FnOnce(&Path, &Path)) {
    static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| open_to_all(builder()));
    let dirs = |name: &str| {
        let dirs = [1, 2].map(|node| CLUSTER.mount(node).join(name.replace("::", "-")));
        fs::create_dir(&dirs[0]).unwrap();
        dirs.into()
    };
    if is_preloaded(kinds, dirs) {
        let dirs: Vec<_> = env::split_paths(&env::var_os(MOUNTS).unwrap()).collect();
        test(&dirs[0], &dirs[1]);
    }
}

/// Runs a test that needs a cluster to itself.
fn check_alone(test: impl FnOnce(&Cluster)) {
    check_alone_with(BOTH, builder(), test);
}

fn check_alone_raw(test: impl FnOnce(&Cluster)) {
    check_alone_with(REAL, builder(), test);
}

fn check_alone_on(builder: Builder, test: impl FnOnce(&Cluster)) {
    check_alone_with(BOTH, builder, test);
}

fn check_alone_with(kinds: Descriptors, builder: Builder, test: impl FnOnce(&Cluster)) {
    if is_preloaded(kinds, |_| Vec::new()) {
        let cluster = open_to_all(builder);
        cluster.wait_until_healthy().unwrap();
        // The library looks for new mounts only now and then.
        wait_until_served(&cluster.mount(1), || drop(fs::metadata(cluster.mount(1).join("none"))));
        test(&cluster);
    }
}

fn open_to_all(builder: Builder) -> Cluster {
    let cluster = builder.start().unwrap();
    chmod(cluster.dir(), 0o755);
    cluster
}

fn chmod(path: &Path, mode: u32) {
    fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
}

/// Most of what there is to say about privileges takes some to begin with.
fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn create(path: &Path) -> File {
    File::options().read(true).write(true).create_new(true).open(path).unwrap()
}

fn has_lazy_descriptors() -> bool {
    env::var(emberfs_client::DESCRIPTORS_VARIABLE).is_ok_and(|kind| kind == "lazy")
}

/// Writes at a file's offset in a way that the library serves. On a real descriptor that takes a `pwrite`.
fn write_by_library(mut file: &File, data: &[u8]) -> io::Result<()> {
    use std::io::{Seek, Write};
    if has_lazy_descriptors() {
        return file.write_all(data);
    }
    std::os::unix::fs::FileExt::write_all_at(file, data, file.stream_position()?)?;
    file.seek_relative(data.len().try_into().unwrap())
}

/// A file's contents, read around the library.
fn raw_contents(path: &Path) -> Vec<u8> {
    let fd = raw_open(path, rustix::fs::OFlags::RDONLY);
    let (mut all, mut buffer) = (Vec::new(), vec![0; 1 << 20]);
    while let len @ 1.. = rustix::io::read(&fd, &mut buffer).unwrap() {
        all.extend_from_slice(&buffer[..len]);
    }
    all
}

fn raw_open(path: &Path, flags: rustix::fs::OFlags) -> std::os::fd::OwnedFd {
    rustix::fs::open(path, flags, rustix::fs::Mode::RWXU).unwrap()
}

#[track_caller]
fn errno<T: std::fmt::Debug>(result: io::Result<T>) -> i32 {
    result.unwrap_err().raw_os_error().unwrap()
}

/// What the node behind a path has counted for a process.
fn counts(path: &Path, pid: u32) -> Counts {
    let Ok(Response::Status(status)) = admin::ask(path, &Request::Status) else {
        panic!("the node gave no status");
    };
    let process = status.library.processes.iter().rfind(|process| process.pid == pid);
    process.map(|process| process.counts).unwrap_or_default()
}

fn wait_until_served(dir: &Path, mut act: impl FnMut()) {
    let serves = || {
        act();
        (counts(dir, std::process::id()).served > 0).then_some(())
    };
    wait_for("the library to serve", serves).unwrap();
}

/// Has the library open its exit guard, which is the only thing that a first change asks of the kernel.
fn open_exit_guard(dir: &Path) {
    assert_eq!(errno(fs::remove_file(dir.join("no such file"))), libc::ENOENT);
}

/// Does something that must be served by the library, with no help from the kernel.
#[track_caller]
fn served<T>(dir: &Path, act: impl FnOnce() -> T) -> T {
    let before = counts(dir, std::process::id());
    let result = act();
    let after = counts(dir, std::process::id());
    assert!(after.served > before.served, "the library served nothing");
    assert_eq!(after.kernel_requests, before.kernel_requests, "the kernel was asked");
    result
}

/// A forked child, which succeeds unless it panics.
struct Child(Pid);

impl Child {
    fn fork(act: impl FnOnce()) -> Self {
        match unsafe { fork() }.unwrap() {
            ForkResult::Parent { child } => Self(child),
            ForkResult::Child => unsafe {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                libc::_exit(catch_unwind(AssertUnwindSafe(act)).is_err().into())
            },
        }
    }

    #[track_caller]
    fn wait(self) {
        assert_eq!(waitpid(self.0, None), Ok(WaitStatus::Exited(self.0, 0)));
    }

    #[track_caller]
    fn wait_for_kill(self) {
        assert_eq!(waitpid(self.0, None), Ok(WaitStatus::Signaled(self.0, SIGKILL, false)));
    }
}

#[track_caller]
fn in_child(act: impl FnOnce()) {
    Child::fork(act).wait();
}
