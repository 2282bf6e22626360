//! Three real members of etcd.

use std::fs::{self, File};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::cluster::copy_tree;
use crate::{Port, tool, wait_for};

const SNAPSHOT: &str = "map.db";

/// An etcd cluster on loopback, whose members are numbered from 0. They end when it is dropped, or
/// when the thread that started them does.
#[derive(Debug)]
pub struct EtcdCluster {
    members: Vec<Member>,
    scheme: &'static str,
    flags: Vec<String>,
    dir: TempDir,
}

#[derive(Debug)]
struct Member {
    client: Port,
    peer: Port,
    process: Option<Child>,
}

impl EtcdCluster {
    /// How many members there are.
    pub const MEMBERS: usize = 3;

    /// Starts the members with these extra flags, and waits until they have a leader. With a
    /// `--cert-file` among the flags, clients must use TLS.
    pub fn start(flags: &[String]) -> Result<Self> {
        let member =
            |_| Ok(Member { client: Port::reserve()?, peer: Port::reserve()?, process: None });
        let tls = flags.iter().any(|flag| flag.starts_with("--cert-file"));
        let mut cluster = Self {
            members: (0..Self::MEMBERS).map(member).collect::<Result<_>>()?,
            scheme: if tls { "https" } else { "http" },
            flags: flags.to_vec(),
            dir: tempfile::Builder::new().prefix("emberfs-etcd-").tempdir()?,
        };
        (0..Self::MEMBERS).try_for_each(|member| cluster.restart(member))?;
        for (index, member) in cluster.members.iter().enumerate() {
            let log = || fs::read_to_string(cluster.log(index)).unwrap_or_default();
            let serving = || {
                let ready = log().contains("ready to serve client requests");
                TcpStream::connect(member.client.address()).ok().filter(|_| ready)
            };
            wait_for("etcd to start", serving).with_context(log)?;
        }
        Ok(cluster)
    }

    /// The members' client URLs.
    pub fn endpoints(&self) -> Vec<String> {
        self.members.iter().map(|m| format!("{}://{}", self.scheme, m.client.address())).collect()
    }

    /// Starts a member that is down, without waiting for it.
    pub fn restart(&mut self, member: usize) -> Result<()> {
        let (client, peer) = (&self.endpoints()[member], &self.peer_url(member));
        let process = Command::new("setpriv")
            .arg("--pdeathsig=KILL")
            .arg(tool("etcd")?)
            .args(self.identity(member))
            .args(["--listen-client-urls", client, "--advertise-client-urls", client])
            .args(["--listen-peer-urls", peer])
            .arg("--data-dir")
            .arg(self.dir.path().join(member.to_string()))
            .args(&self.flags)
            .stdout(Stdio::null())
            .stderr(File::create(self.log(member))?)
            .spawn()
            .context("cannot start etcd through setpriv")?;
        self.members[member].process = Some(process);
        Ok(())
    }

    /// Kills a member, unless it is down.
    pub fn kill(&mut self, member: usize) -> Result<()> {
        if let Some(mut process) = self.members[member].process.take() {
            process.kill()?;
            process.wait()?;
        }
        Ok(())
    }

    /// Copies the members' disks, as they are while all are frozen.
    pub fn back_up(&self) -> Result<TempDir> {
        let backup = tempfile::tempdir()?;
        (0..Self::MEMBERS).try_for_each(|member| self.pause(member))?;
        copy_tree(self.dir.path(), backup.path())?;
        (0..Self::MEMBERS).try_for_each(|member| self.resume(member))?;
        Ok(backup)
    }

    /// Starts every member again from a backup, without waiting for them.
    pub fn restore(&mut self, backup: &TempDir) -> Result<()> {
        (0..Self::MEMBERS).try_for_each(|member| self.kill(member))?;
        fs::remove_dir_all(self.dir.path())?;
        copy_tree(backup.path(), self.dir.path())?;
        (0..Self::MEMBERS).try_for_each(|member| self.restart(member))
    }

    /// Saves a snapshot, as an operator does.
    pub fn save_snapshot(&self) -> Result<TempDir> {
        let saved = tempfile::tempdir()?;
        let endpoint = format!("--endpoints={}", self.endpoints()[0]);
        succeed(etcdctl()?.args([&endpoint, "snapshot", "save"]).arg(saved.path().join(SNAPSHOT)))?;
        Ok(saved)
    }

    /// Makes the cluster anew from a snapshot, under the same names and so with the same id.
    pub fn restore_snapshot(&mut self, saved: &TempDir) -> Result<()> {
        self.restore_snapshot_with(saved, &[])
    }

    /// As [`Self::restore_snapshot`], with more flags for `etcdctl`.
    pub fn restore_snapshot_with(&mut self, saved: &TempDir, flags: &[&str]) -> Result<()> {
        (0..Self::MEMBERS).try_for_each(|member| self.kill(member))?;
        for member in 0..Self::MEMBERS {
            let dir = self.dir.path().join(member.to_string());
            fs::remove_dir_all(&dir)?;
            let mut restore = etcdctl()?;
            restore.args(["snapshot", "restore"]).arg(saved.path().join(SNAPSHOT));
            succeed(restore.args(flags).args(self.identity(member)).arg("--data-dir").arg(dir))?;
        }
        (0..Self::MEMBERS).try_for_each(|member| self.restart(member))
    }

    /// Adds entries to the Raft log that make no revision, as a monitor's health probes do.
    pub fn probe(&self, times: usize) -> Result<()> {
        let endpoint = format!("--endpoints={}", self.endpoints()[0]);
        for _ in 0..times {
            let probe = || succeed(etcdctl().ok()?.args([&endpoint, "alarm", "list"])).ok();
            crate::wait_for("etcd to answer a probe", probe)?;
        }
        Ok(())
    }

    fn peer_url(&self, member: usize) -> String {
        format!("http://{}", self.members[member].peer.address())
    }

    /// The flags that tell a member who it is, and who the others are.
    fn identity(&self, member: usize) -> [String; 3] {
        let all: Vec<_> =
            (0..Self::MEMBERS).map(|i| format!("m{i}={}", self.peer_url(i))).collect();
        [
            format!("--name=m{member}"),
            format!("--initial-cluster={}", all.join(",")),
            format!("--initial-advertise-peer-urls={}", self.peer_url(member)),
        ]
    }

    /// Freezes a member, so that its connections stand but nothing answers.
    pub fn pause(&self, member: usize) -> Result<()> {
        self.signal(member, Signal::STOP)
    }

    /// Lets a frozen member go on.
    pub fn resume(&self, member: usize) -> Result<()> {
        self.signal(member, Signal::CONT)
    }

    fn signal(&self, member: usize, signal: Signal) -> Result<()> {
        let process = self.members[member].process.as_ref().context("the member is down")?;
        Ok(kill_process(Pid::from_child(process), signal)?)
    }

    fn log(&self, member: usize) -> PathBuf {
        self.dir.path().join(format!("{member}.log"))
    }
}

fn etcdctl() -> Result<Command> {
    Ok(Command::new(tool("etcdctl")?))
}

fn succeed(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        for member in 0..Self::MEMBERS {
            let _ = self.kill(member);
        }
    }
}
