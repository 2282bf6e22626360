//! Real clusters on one machine, for tests, benchmarks and the checker.
//!
//! A [`Cluster`] drives the `emberfs` command as a script would, and links none of the node. It
//! leaves nothing behind: not when it is dropped, and not when its process is killed.
//!
//! ```no_run
//! use emberfs_harness::Cluster;
//!
//! let cluster = Cluster::builder("target/release/emberfs").start()?;
//! std::fs::write(cluster.mount(1).join("mail"), "hello")?;
//! cluster.kill(1)?;
//! cluster.wait_for_takeover(2, 1)?;
//! # anyhow::Ok(())
//! ```

mod builds;
mod cluster;
mod etcd;
mod launcher;
mod port;
mod s3;
mod slot;

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, kill_process};

pub use builds::Builds;
pub use cluster::{Builder, Cluster, Direction, Located, SavedDisk};
pub use etcd::EtcdCluster;
pub use port::Port;
pub use rustix::process::Signal;
pub use s3::S3Server;

/// How long to wait for what should take seconds. It judges liveness, never speed.
pub const HANG_TIMEOUT: Duration = Duration::from_mins(1);

/// A file of this name in its directory tells `emberfs dev` to stop, and to delete the directory,
/// once its standard input ends.
pub const DISPOSABLE: &str = "delete-when-abandoned";

/// Asks until the answer is `Some`, for at most [`HANG_TIMEOUT`].
pub fn wait_for<T>(what: &str, mut ask: impl FnMut() -> Option<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        if let Some(answer) = ask() {
            return Ok(answer);
        }
        if start.elapsed() > HANG_TIMEOUT {
            bail!("waited {HANG_TIMEOUT:?} in vain for {what}");
        }
        thread::sleep(Duration::from_millis(20));
    }
}

/// Appends to a mailbox, which is made if need be, and waits until that is saved.
pub fn deliver(path: &Path, mail: &[u8]) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).open(path)?;
    file.write_all(mail)?;
    file.sync_all()
}

/// Sends a signal to a process, without starting another to do it.
pub fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid.cast_signed()).context("0 is no process")?, signal)?)
}

/// The `emberfs` command that is installed beside the running program.
pub fn installed_command() -> io::Result<PathBuf> {
    Ok(env::current_exe()?.with_file_name("emberfs"))
}

/// Finds a program that `make test` installs: in the source tree's `.tools/bin`, or on the path.
pub fn tool(name: &str) -> Result<PathBuf> {
    let installed = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/bin");
    let path = env::var_os("PATH").unwrap_or_default();
    let dirs = [installed].into_iter().chain(env::split_paths(&path));
    match dirs.map(|dir| dir.join(name)).find(|program| program.is_file()) {
        Some(program) => Ok(program),
        None => bail!("{name} is not installed; `make tools` installs it"),
    }
}

/// Reads with the system call `sendfile`.
pub fn sendfile(file: &File, offset: u64, len: usize) -> io::Result<String> {
    let (reader, writer) = io::pipe()?;
    transfer(file, || rustix::fs::sendfile(&writer, file, Some(&mut { offset }), len))?;
    drop(writer);
    io::read_to_string(reader)
}

/// Makes a `sendfile` or its like from `source`. The gate does not set `O_DIRECT` on a descriptor
/// that can write, so after that refusal this sets the flag and tries again.
pub fn transfer(
    source: &File,
    mut call: impl FnMut() -> rustix::io::Result<usize>,
) -> io::Result<usize> {
    use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
    use rustix::io::Errno;
    let flags = fcntl_getfl(source)?;
    let may_be_refused = flags.contains(OFlags::RDWR) && !flags.contains(OFlags::DIRECT);
    Ok(match call() {
        Err(Errno::INVAL | Errno::PERM) if may_be_refused => {
            fcntl_setfl(source, flags | OFlags::DIRECT).and_then(|()| call())
        }
        outcome => outcome,
    }?)
}
