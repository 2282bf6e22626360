//! A server of many processes that cannot outlive this one, however this one ends.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use emberfs_harness::wait_for;
use nix::unistd::{Gid, Uid};

/// Runs its arguments in a process group of their own, and kills that once its input ends.
const REAPER: &str = r#"setsid "$@" & read -r _; kill -s KILL -- "-$!"; wait"#;
/// Stands in for the examples' `vmail` if root runs the servers.
const NOBODY: u32 = 65534;

/// The user and group that own the mail.
pub fn mail_owner() -> (u32, u32) {
    let me = Uid::effective();
    if me.is_root() { (NOBODY, NOBODY) } else { (me.as_raw(), Gid::effective().as_raw()) }
}

/// Makes a directory, unless it exists, in which the mail's owner can create homes.
pub fn make_homes(homes: &Path) -> Result<()> {
    let (uid, gid) = mail_owner();
    fs::create_dir_all(homes)?;
    Ok(chown(homes, Some(uid), Some(gid))?)
}

pub struct Server {
    reaper: Child,
    log: PathBuf,
}

impl Server {
    /// Returns once it listens on `address`. What it prints is added to `log`.
    pub fn start(command: &Command, log: &Path, address: SocketAddr) -> Result<Self> {
        let output = File::options().append(true).create(true).open(log)?;
        let reaper = Command::new("sh")
            .args(["-c", REAPER, "sh"])
            .arg(command.get_program())
            .args(command.get_args())
            .envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))))
            .stdin(Stdio::piped())
            .stdout(output.try_clone()?)
            .stderr(output)
            .process_group(0)
            .spawn()?;
        let server = Self { reaper, log: log.into() };
        let has_failed = || server.log().to_lowercase().contains("fatal");
        wait_for("a server", || {
            (TcpStream::connect(address).is_ok() || has_failed()).then_some(())
        })
        .ok()
        .filter(|()| !has_failed())
        .with_context(|| format!("{command:?} did not start:\n{}", server.log()))?;
        Ok(server)
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        _ = self.reaper.wait();
    }
}
