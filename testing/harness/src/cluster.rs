//! One `emberfs dev` cluster in a temporary directory, and the faults that can be injected into it.
//!
//! The cluster reads a pipe from this process, and stops and removes itself when the pipe closes.
//! So it cannot outlive its test, however the test ends.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use emberfs_types::{Epoch, NodeId, VolumeId};
use procfs::process::Process;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};
use serde::Deserialize;
use tempfile::TempDir;

use crate::slot::Slot;
use crate::{DISPOSABLE, launcher, send_signal, wait_for};

/// How much of each log is shown when something has gone wrong.
const LOG_LINES: usize = 30;

/// Describes a cluster. See [`Cluster::builder`].
#[derive(Clone, Debug)]
#[must_use]
pub struct Builder {
    binary: PathBuf,
    parent: PathBuf,
    log_parent: Option<PathBuf>,
    nodes: u32,
    options: Vec<OsString>,
    env: Vec<(OsString, OsString)>,
}

impl Builder {
    /// How many nodes there are. The default is three.
    pub fn nodes(self, nodes: u32) -> Self {
        Self { nodes, ..self }
    }

    /// Keeps the cluster's directory under this one, instead of the system's temporary one.
    pub fn under(self, parent: impl Into<PathBuf>) -> Self {
        Self { parent: parent.into(), ..self }
    }

    /// Keeps the journals under this directory, such as `/dev/shm`.
    pub fn logs_under(self, parent: impl Into<PathBuf>) -> Self {
        Self { log_parent: Some(parent.into()), ..self }
    }

    /// Adds options for `emberfs dev`, such as `["--journal-mb", "16"]`.
    pub fn options(mut self, options: impl IntoIterator<Item = impl Into<OsString>>) -> Self {
        self.options.extend(options.into_iter().map(Into::into));
        self
    }

    /// Sets a variable in the environment of the nodes.
    pub fn env(mut self, name: impl Into<OsString>, value: impl Into<OsString>) -> Self {
        self.env.push((name.into(), value.into()));
        self
    }

    /// Starts the cluster, and returns once writes work on every mount. If this process already
    /// runs as many clusters as the machine has cores for, it first waits for one to end.
    pub fn start(self) -> Result<Cluster> {
        self.start_in(Some(Slot::take()))
    }

    /// Starts a cluster that lasts as long as this process, and that others must not wait for.
    pub fn start_for_good(self) -> Result<Cluster> {
        self.start_in(None)
    }

    fn start_in(self, slot: Option<Slot>) -> Result<Cluster> {
        launcher::start();
        let temporary = |parent: &PathBuf| {
            let open_to_all = Permissions::from_mode(0o755);
            let dir = tempfile::Builder::new()
                .prefix("emberfs-")
                .permissions(open_to_all)
                .tempdir_in(parent);
            dir.with_context(|| format!("cannot make a directory in {}", parent.display()))
        };
        let (dir, log_dir) = (temporary(&self.parent)?, self.log_parent.as_ref().map(temporary));
        let mut cluster =
            Cluster { dev: None, dir, log_dir: log_dir.transpose()?, plan: self, _slot: slot };
        cluster.run()?;
        Ok(cluster)
    }
}

/// Which way a cut goes, as its node sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Nothing passes.
    Both,
    /// The node's incoming traffic is dropped.
    In,
    /// The node's outgoing traffic is dropped.
    Out,
}

/// What `emberfs locate` says.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Located {
    /// The volume that holds the path.
    pub volume: VolumeId,
    /// The node that leads it, or has claimed it.
    pub primary: NodeId,
    /// The other nodes with a copy.
    pub replicas: Vec<NodeId>,
    /// The primary's epoch.
    pub epoch: Epoch,
}

/// A copy of a node's data and journal.
#[derive(Debug)]
pub struct SavedDisk(TempDir);

/// A running cluster. Nodes are numbered from 1.
#[derive(Debug)]
pub struct Cluster {
    dev: Option<Child>,
    dir: TempDir,
    log_dir: Option<TempDir>,
    plan: Builder,
    _slot: Option<Slot>,
}

impl Cluster {
    /// Describes a cluster to be run by this `emberfs` binary.
    pub fn builder(binary: impl Into<PathBuf>) -> Builder {
        Builder {
            binary: binary.into(),
            parent: env::temp_dir(),
            log_parent: None,
            nodes: 3,
            options: Vec::new(),
            env: Vec::new(),
        }
    }

    /// The numbers of the nodes.
    pub fn nodes(&self) -> std::ops::RangeInclusive<u32> {
        1..=self.plan.nodes
    }

    /// The directory that `--dir` names.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// Where a node is mounted.
    pub fn mount(&self, node: u32) -> PathBuf {
        self.dir().join(format!("mnt/{node}"))
    }

    /// Where a node keeps its `config.toml`, `pid`, `log` and `data/`.
    pub fn node_dir(&self, node: u32) -> PathBuf {
        self.dir().join(format!("node/{node}"))
    }

    /// The directories that make up a node's disk: its data, and its journal if that is apart.
    pub fn disk(&self, node: u32) -> Vec<PathBuf> {
        let journal = self.log_dir.as_ref().map(|dir| dir.path().join(node.to_string()));
        [self.node_dir(node).join("data")].into_iter().chain(journal).collect()
    }

    /// The pid of a node's daemon.
    pub fn pid(&self, node: u32) -> Result<u32> {
        Ok(fs::read_to_string(self.node_dir(node).join("pid"))?.trim().parse()?)
    }

    /// The pid of a node's supervisor, while it has a daemon.
    pub fn supervisor(&self, node: u32) -> Result<u32> {
        Ok(Process::new(self.pid(node)?.cast_signed())?.status()?.ppid.cast_unsigned())
    }

    /// Where a node serves HTTP, as `host:port`.
    pub fn http(&self, node: u32) -> Result<String> {
        let config = fs::read_to_string(self.node_dir(node).join("config.toml"))?;
        let value = config.lines().find_map(|line| line.strip_prefix("http = "));
        Ok(value.context("the configuration has no `http`")?.trim_matches('"').into())
    }

    /// The `emberfs` command, ready for its arguments. Unlike the other methods, starting it waits
    /// while this process has a file open on a paused node.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.plan.binary);
        command.env_remove("LD_PRELOAD");
        command
    }

    /// Runs the `emberfs` command, and returns what it printed if it succeeds.
    pub fn emberfs(&self, args: &[&dyn AsRef<OsStr>]) -> Result<String> {
        let mut command = self.command();
        command.args(args);
        let line = format!("{command:?}");
        let output = launcher::output(command)?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{line} failed: {complaint}");
        Ok(String::from_utf8(output.stdout)?)
    }

    fn dev(&self, verb: &str, node: u32, options: &[String]) -> Result<()> {
        let (node, dir) = (node.to_string(), self.dir());
        let mut args: Vec<&dyn AsRef<OsStr>> = vec![&"dev", &verb, &node, &"--dir", &dir];
        args.extend(options.iter().map(|option| option as &dyn AsRef<OsStr>));
        self.emberfs(&args).map(drop)
    }

    /// Kills a node's daemon, and returns once it is gone. Its mount stays.
    pub fn kill(&self, node: u32) -> Result<()> {
        self.dev("kill", node, &[])
    }

    /// Kills several daemons in the same instant, and returns once they are gone. Fails if one was
    /// down already.
    pub fn kill_together(&self, nodes: &[u32]) -> Result<()> {
        let open = |&node: &u32| self.open_daemon(node);
        let daemons = nodes.iter().map(open).collect::<Result<Vec<_>>>()?;
        daemons.iter().try_for_each(|daemon| pidfd_send_signal(daemon, Signal::KILL))?;
        for daemon in &daemons {
            poll(&mut [PollFd::new(daemon, PollFlags::IN)], None)?;
        }
        Ok(())
    }

    /// Kills a node's supervisor, and returns once the daemon has ended with it. As after a reboot,
    /// the next daemon cannot prove that its disk is current.
    pub fn kill_supervisor(&self, node: u32) -> Result<()> {
        let daemon = self.open_daemon(node)?;
        crate::send_signal(self.supervisor(node)?, Signal::KILL)?;
        poll(&mut [PollFd::new(&daemon, PollFlags::IN)], None)?;
        Ok(())
    }

    /// Starts a node's daemon if it is down, and returns before it has caught up.
    pub fn start(&self, node: u32) -> Result<()> {
        self.dev("start", node, &[])
    }

    /// Replaces a node's daemon as `systemctl reload` does, and returns before it has caught up.
    pub fn reload(&self, node: u32) -> Result<()> {
        let daemon = self.open_daemon(node)?;
        pidfd_send_signal(&daemon, Signal::TERM)?;
        poll(&mut [PollFd::new(&daemon, PollFlags::IN)], None)?;
        self.start(node)
    }

    fn open_daemon(&self, node: u32) -> Result<OwnedFd> {
        let pid = Pid::from_raw(self.pid(node)?.cast_signed()).context("its pid is 0")?;
        pidfd_open(pid, PidfdFlags::empty()).with_context(|| format!("node {node} is down"))
    }

    /// Freezes a node's daemon.
    pub fn pause(&self, node: u32) -> Result<()> {
        self.dev("pause", node, &[])
    }

    /// A node's daemon, invalidator and supervisor.
    pub fn processes(&self, node: u32) -> Result<[u32; 3]> {
        let (daemon, supervisor) = (self.pid(node)?, self.supervisor(node)?);
        let children = Process::new(supervisor.cast_signed())?.task_main_thread()?.children()?;
        let invalidator = children.into_iter().find(|&pid| pid != daemon);
        Ok([daemon, invalidator.context("the node has no invalidator")?, supervisor])
    }

    /// Freezes all of a node's processes, as a pause of its machine would.
    pub fn pause_whole(&self, node: u32) -> Result<()> {
        let [_, others @ ..] = self.processes(node)?;
        // A daemon that is still running would wake the invalidator.
        self.pause(node)?;
        others.into_iter().try_for_each(|pid| send_signal(pid, Signal::STOP))
    }

    /// Lets all of a node's processes go on.
    pub fn resume_whole(&self, node: u32) -> Result<()> {
        self.processes(node)?.into_iter().try_for_each(|pid| send_signal(pid, Signal::CONT))
    }

    /// Lets a frozen daemon go on.
    pub fn resume(&self, node: u32) -> Result<()> {
        self.dev("resume", node, &[])
    }

    /// Cuts a node off from one peer, or from all.
    pub fn cut(&self, node: u32, peer: Option<u32>, direction: Direction) -> Result<()> {
        let one_way = match direction {
            Direction::Both => None,
            Direction::In => Some("--one-way=in".to_owned()),
            Direction::Out => Some("--one-way=out".to_owned()),
        };
        let peer = peer.map(|peer| format!("--peer={peer}"));
        self.dev("cut", node, &one_way.into_iter().chain(peer).collect::<Vec<_>>())
    }

    /// Adds a delay to each flush of a node's journal.
    pub fn slow_disk(&self, node: u32, delay: Duration) -> Result<()> {
        self.dev("slow", node, &[format!("--flush-ms={}", delay.as_millis())])
    }

    /// Holds a node's digestion to so many MiB a second.
    pub fn slow_digestion(&self, node: u32, mb_per_second: u64) -> Result<()> {
        self.dev("slow", node, &[format!("--digest-mb={mb_per_second}")])
    }

    /// Makes a node behave as if its disk were full.
    pub fn fill_disk(&self, node: u32) -> Result<()> {
        self.dev("fill", node, &[])
    }

    /// Ends a node's cuts, and the faults of its disk.
    pub fn heal(&self, node: u32) -> Result<()> {
        self.dev("heal", node, &[])
    }

    /// Empties the disk of a node that is down.
    pub fn wipe_disk(&self, node: u32) -> Result<()> {
        for dir in self.disk(node).iter().filter(|dir| dir.exists()) {
            fs::remove_dir_all(dir)?;
        }
        Ok(())
    }

    /// Copies the disk of a node that is down or paused.
    pub fn save_disk(&self, node: u32) -> Result<SavedDisk> {
        let saved = tempfile::Builder::new().prefix("saved-").tempdir_in(self.dir())?;
        for (index, dir) in self.disk(node).iter().enumerate() {
            copy_tree(dir, &saved.path().join(index.to_string()))?;
        }
        Ok(SavedDisk(saved))
    }

    /// Replaces the disk of a node that is down.
    pub fn restore_disk(&self, node: u32, saved: &SavedDisk) -> Result<()> {
        self.wipe_disk(node)?;
        for (index, dir) in self.disk(node).iter().enumerate() {
            copy_tree(&saved.0.path().join(index.to_string()), dir)?;
        }
        Ok(())
    }

    /// What `emberfs status --json` says of a node that is up, well or not.
    pub fn status(&self, node: u32) -> Result<serde_json::Value> {
        let mut command = self.command();
        command.args(["status", "--json"]).arg(self.mount(node));
        let output = launcher::output(command)?;
        serde_json::from_slice(&output.stdout)
            .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())
    }

    /// The library to preload, which `make build` puts beside the command.
    pub fn preload(&self) -> Result<PathBuf> {
        let printed = self.emberfs(&[&"exec", &"printenv", &"LD_PRELOAD"])?;
        Ok(printed.trim_end().into())
    }

    /// How many calls the client library has served on a node, since its daemon started.
    pub fn served_by_library(&self, node: u32) -> Result<u64> {
        self.status(node)?["library"]["total"]["served"].as_u64().context("the status has no count")
    }

    /// Waits until the library, under which this process runs, has found a node's mount.
    pub fn wait_for_library(&self, node: u32) -> Result<()> {
        let before = self.served_by_library(node)?;
        wait_for("the library to serve a call", || {
            _ = fs::remove_file(self.mount(node).join("no such file"));
            (self.served_by_library(node).ok()? > before).then_some(())
        })
    }

    /// What `emberfs locate` says of a path in one of the mounts.
    pub fn locate(&self, path: &Path) -> Result<Located> {
        Ok(serde_json::from_str(&self.emberfs(&[&"locate", &"--json", &path])?)?)
    }

    /// Hands over the volume that holds `path`, and returns once its new primary serves.
    pub fn move_volume(&self, path: &Path, to: u32) -> Result<()> {
        self.emberfs(&[&"volume", &"move", &path, &"--to", &to.to_string()]).map(drop)
    }

    /// Waits until the root volume answers on `node`, with a primary other than `from`.
    pub fn wait_for_takeover(&self, node: u32, from: u32) -> Result<Located> {
        let mount = self.mount(node);
        let moved = || self.locate(&mount).ok().filter(|found| found.primary != NodeId(from));
        let serving = || moved().filter(|_| fs::metadata(&mount).is_ok());
        wait_for("a takeover", serving).with_context(|| self.logs())
    }

    /// Waits until every node says that all is well: each copy is caught up, and votes.
    pub fn wait_until_healthy(&self) -> Result<()> {
        let is_well = |node| self.emberfs(&[&"status", &self.mount(node)]).is_ok();
        wait_for("every copy to be in sync", || self.nodes().all(is_well).then_some(()))
            .with_context(|| {
                let statuses = self
                    .nodes()
                    .map(|node| format!("{:?}\n", self.status(node).map(|s| s.to_string())));
                statuses.collect::<String>() + &self.logs()
            })
    }

    /// Sends `emberfs dev` a signal, and waits for it to end. Fails unless it ends well.
    pub fn stop(&mut self, signal: Signal) -> Result<()> {
        let dev = self.dev.as_mut().context("the cluster is not running")?;
        kill_process(Pid::from_child(dev), signal)?;
        let status = wait_for("`emberfs dev` to end", || dev.try_wait().ok().flatten())?;
        self.dev = None;
        ensure!(status.success() || signal == Signal::KILL, "{status}\n{}", self.logs());
        Ok(())
    }

    /// Runs a stopped cluster again, and returns once it is ready.
    pub fn run(&mut self) -> Result<()> {
        ensure!(self.dev.is_none(), "the cluster is running");
        let mut command = self.command();
        command.args(["dev", "--nodes", &self.plan.nodes.to_string(), "--dir"]);
        command.arg(self.dir()).args(&self.plan.options).envs(self.plan.env.iter().cloned());
        if let Some(log_dir) = &self.log_dir {
            command.arg("--log-dir").arg(log_dir.path());
        }
        File::create(self.dir().join(DISPOSABLE))?;
        let log = File::create(self.dir().join("log"))?;
        // In a group of its own, it is not killed along with this process before it can tidy up.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).process_group(0);
        let dev = command
            .spawn()
            .with_context(|| format!("cannot run {}", self.plan.binary.display()))?;
        let stdout = self.dev.insert(dev).stdout.as_mut().expect("it is piped");
        // It gives up by itself, and so ends its output, if the nodes do not come up.
        if !BufReader::new(stdout)
            .lines()
            .map_while(Result::ok)
            .any(|line| line.starts_with("ready"))
        {
            bail!("the cluster did not start\n{}", self.logs());
        }
        Ok(())
    }

    /// The end of every log, to show when something has gone wrong.
    pub fn logs(&self) -> String {
        let dirs =
            [self.dir().to_owned()].into_iter().chain(self.nodes().map(|k| self.node_dir(k)));
        let tail = |path: PathBuf| {
            let text = fs::read_to_string(&path).unwrap_or_default();
            let lines: Vec<_> = text.lines().collect();
            let last = &lines[lines.len().saturating_sub(LOG_LINES)..];
            format!("--- {}\n{}\n", path.display(), last.join("\n"))
        };
        dirs.map(|dir| tail(dir.join("log"))).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{}", self.logs());
        }
        // Waiting closes the pipe.
        if let Some(mut dev) = self.dev.take() {
            let _ = dev.wait();
        }
    }
}

pub(crate) fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    copy.arg("-aT").args([from, to]);
    let output = launcher::output(copy)?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
