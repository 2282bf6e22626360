//! Runs a development cluster in the foreground.
//!
//! The main thread never touches a mount, so it can always stop the cluster, whatever state the
//! nodes are in. It starts by clearing away what an earlier run left, and ends the same way.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use emberfs_admin::{self as admin, Config, Request, Response, mounts};
use emberfs_daemon::mount_point;
use emberfs_harness::wait_for;
use emberfs_placement::Step;
use emberfs_types::{AdminOp, FileId, NodeId, Placement};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::process::{self, Process};
use super::{Layout, Options, prepare};
use emberfs::cluster_spec::ClusterSpec;
use emberfs::files;

const TICK: Duration = Duration::from_millis(25);
/// How long the nodes have to stop by themselves. Killing them loses nothing that was confirmed.
const GRACE: Duration = Duration::from_secs(3);

pub fn run(dir: &Path, options: &Options) -> Result<()> {
    emberfs_host::check_kernel()?;
    emberfs_host::check_privileges()?;
    files::make_dir(dir)?;
    let layout = Layout::new(dir)?;
    let _lock = layout.lock()?;
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&stop))?;
    }
    let abandoned = Arc::new(AtomicBool::new(false));
    if layout.is_disposable() {
        watch_owner(&abandoned);
    }

    if ClusterSpec::exists(layout.dir()) {
        ClusterSpec::load(layout.dir())?.nodes.keys().try_for_each(|&node| clear(&layout, node))?;
    }
    let _ = fs::remove_file(layout.faults());
    let (configs, _ports): (Vec<_>, Vec<_>) = prepare::nodes(&layout, options)?.into_iter().unzip();
    configs.iter().for_each(clear_runtime_dir);

    let nodes = configs.iter().map(|config| Node { id: config.node, supervisor: None, up: false });
    let mut cluster = Cluster { layout: layout.clone(), nodes: nodes.collect() };
    let outcome = cluster.serve(|| stop.load(SeqCst) || abandoned.load(SeqCst));
    drop(cluster);

    configs.iter().for_each(clear_runtime_dir);
    if abandoned.load(SeqCst) {
        delete(&layout, &configs);
    }
    outcome
}

/// Raises the flag once standard input ends, or the parent begins to.
fn watch_owner(abandoned: &Arc<AtomicBool>) {
    let flag = Arc::clone(abandoned);
    thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        flag.store(true, SeqCst);
    });
    // A parent that is killed with a file open on a paused node cannot finish closing its files, so
    // its pipe stays open until we unmount. It has let go of its program by then.
    let (flag, parent) = (Arc::clone(abandoned), std::os::unix::process::parent_id());
    thread::spawn(move || {
        // We may not look at a parent that has more capabilities than we do.
        let is_hidden = |error: io::Error| error.kind() == io::ErrorKind::PermissionDenied;
        while fs::read_link(format!("/proc/{parent}/exe")).err().is_none_or(is_hidden) {
            thread::sleep(10 * TICK);
        }
        flag.store(true, SeqCst);
    });
}

/// The nodes, which are stopped when this is dropped.
struct Cluster {
    layout: Layout,
    nodes: Vec<Node>,
}

struct Node {
    id: NodeId,
    supervisor: Option<Child>,
    /// Whether its daemon was running when last looked at.
    up: bool,
}

impl Node {
    fn start(&mut self, layout: &Layout) -> Result<()> {
        let supervisor = process::spawn_supervisor(layout, self.id);
        self.supervisor =
            Some(supervisor.with_context(|| format!("cannot start node {}", self.id))?);
        Ok(())
    }

    fn is_supervised(&mut self) -> bool {
        self.supervisor.take_if(|child| !matches!(child.try_wait(), Ok(None)));
        self.supervisor.is_some()
    }

    /// Whether the node has gone down since the last call.
    fn has_fallen(&mut self, layout: &Layout) -> bool {
        let was_up = std::mem::replace(&mut self.up, Process::daemon(layout, self.id).is_some());
        was_up && !self.up
    }
}

impl Cluster {
    fn serve(&mut self, should_stop: impl Fn() -> bool) -> Result<()> {
        let layout = &self.layout;
        self.nodes.iter_mut().try_for_each(|node| node.start(layout))?;
        note(&format!("starting {} nodes in {}", self.nodes.len(), layout.dir().display()));
        let ids: Vec<_> = self.nodes.iter().map(|node| node.id).collect();
        let probe = {
            let (layout, ids) = (layout.clone(), ids.clone());
            thread::spawn(move || wait_until_ready(&layout, &ids))
        };
        while !probe.is_finished() {
            if should_stop() {
                return Ok(());
            }
            for node in &mut self.nodes {
                if node.has_fallen(layout) || is_gone(layout, node.id) || !node.is_supervised() {
                    bail!("node {} did not start. {}", node.id, layout.log_tail(node.id));
                }
            }
            thread::sleep(TICK);
        }
        probe.join().map_err(|_| anyhow!("the check for readiness has panicked"))??;
        emberfs::print(&welcome(layout, ids.len()));

        while !should_stop() {
            for node in &mut self.nodes {
                let (id, dir) = (node.id, layout.dir().display());
                if node.has_fallen(layout) {
                    note(&format!(
                        "node {id} is down; to start it: emberfs dev start {id} --dir {dir}"
                    ));
                }
                if !node.is_supervised() && layout.start_request(id).exists() {
                    if let Err(error) =
                        clear_processes(layout, id).and_then(|()| node.start(layout))
                    {
                        note(&format!("{error:#}"));
                    }
                    let _ = fs::remove_file(layout.start_request(id));
                }
            }
            thread::sleep(TICK);
        }
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in &self.nodes {
            if let Some(supervisor) = &node.supervisor {
                let _ = kill_process(Pid::from_child(supervisor), Signal::TERM);
            }
            for process in Process::all(&self.layout, node.id) {
                let _ = process.signal(Signal::CONT);
            }
        }
        let start = Instant::now();
        while start.elapsed() < GRACE && self.nodes.iter_mut().any(Node::is_supervised) {
            thread::sleep(TICK);
        }
        for node in &mut self.nodes {
            if let Err(error) = clear(&self.layout, node.id) {
                note(&format!("{error:#}"));
            }
            node.is_supervised();
        }
    }
}

/// Whether a node's daemon has started and ended, perhaps between two looks. Its command line cannot
/// tell: the pid is on file a moment before `exec` has set that up.
pub fn is_gone(layout: &Layout, node: NodeId) -> bool {
    let pid = fs::read_to_string(layout.pid(node));
    pid.is_ok_and(|pid| !Path::new("/proc").join(pid.trim()).exists())
}

/// Removes every trace of a node's run, but for its data.
fn clear(layout: &Layout, node: NodeId) -> Result<()> {
    let _ = fs::remove_file(layout.start_request(node));
    clear_processes(layout, node)?;
    // A process that was already exiting has no command line to be found by, but may still hold the lock.
    if let Ok(config) = layout.load_config(node)
        && let Ok(lock) = File::open(config.data_dir.join("lock"))
    {
        wait_for("a node to let go of its data", || lock.try_lock().ok())?;
    }
    mount_point::unseal(&layout.mount(node));
    Ok(())
}

fn clear_processes(layout: &Layout, node: NodeId) -> Result<()> {
    let point = layout.mount(node);
    // Twice, for a daemon that was being started as its supervisor was killed.
    for _ in 0..2 {
        let processes = Process::all(layout, node);
        processes.iter().try_for_each(|process| process.signal(Signal::KILL))?;
        // An invalidator may be unable to die until the mount has gone.
        for _ in mounts::all()?.iter().filter(|mount| mount.point == point) {
            let advice = || format!("cannot unmount {0}; try `umount -l {0}`", point.display());
            emberfs_fuse::unmount(&point).with_context(advice)?;
        }
        processes.iter().try_for_each(Process::kill)?;
    }
    let _ = fs::remove_file(layout.pid(node));
    Ok(())
}

fn clear_runtime_dir(config: &Config) {
    // One that was chosen by hand may hold files that are not ours.
    let _ = match &config.runtime_dir {
        Some(chosen) => fs::remove_file(chosen.join(admin::FAULTS_FILE)),
        None => emberfs_daemon::remove_runtime(&config.runtime_dir()),
    };
}

/// Deletes a disposable cluster.
fn delete(layout: &Layout, configs: &[Config]) {
    for log_dir in configs.iter().filter_map(|config| config.log_dir.as_ref()) {
        let _ = fs::remove_dir_all(log_dir);
        let _ = log_dir.parent().map(fs::remove_dir);
    }
    let _ = fs::remove_dir_all(layout.dir());
}

/// Waits until node 1 leads the root volume, writes work everywhere and any node may be lost.
fn wait_until_ready(layout: &Layout, nodes: &[NodeId]) -> Result<()> {
    let insist = |what: &str, node: NodeId, attempt: &dyn Fn(&Path) -> Result<()>| {
        let (mount, mut last) = (layout.mount(node), Ok(()));
        let succeeds = || {
            last = attempt(&mount);
            last.is_ok().then_some(())
        };
        wait_for(what, succeeds).or_else(|waited| {
            last.with_context(|| {
                format!("node {node}: {waited}. {}\nThe last error", layout.log_tail(node))
            })
        })
    };
    for &node in nodes {
        insist("its copies to be in sync", node, &emberfs::expect_healthy)?;
    }
    let first = nodes[0];
    insist("it to lead the root volume", first, &|mount| {
        let Placement { volume, primary, copies, .. } = admin::locate(mount)?;
        // The root may have been moved off it on purpose.
        if primary == first || !copies.contains(&first) {
            return Ok(());
        }
        admin::ask(mount, &Request::Step { volume, primary, step: Step::HandOver(first) })?;
        bail!("node {primary} still leads it")
    })?;
    insist("its top directory to be opened to all users", first, &|mount| {
        // Only a new cluster's has never been changed.
        if fs::metadata(mount)?.ctime() == 0 {
            let open_up = AdminOp::Inherit { uid: 0, gid: 0, mode: 0o1777 };
            let answer = admin::ask(mount, &Request::VolumeAdmin(FileId::ROOT, open_up))?;
            ensure!(matches!(answer, Response::VolumeAdmin(Ok(_))), "the node answered {answer:?}");
        }
        Ok(())
    })?;
    for &node in nodes {
        insist("a write to work", node, &|mount| {
            emberfs::expect_healthy(mount)?;
            let path = mount.join(format!(".ready-{node}"));
            let mut file = match File::create(&path) {
                // Only the primary of a standby answers so.
                Err(error) if error.kind() == std::io::ErrorKind::ReadOnlyFilesystem => {
                    return Ok(());
                }
                created => created?,
            };
            file.write_all(b"ready\n")?;
            file.sync_all()?;
            fs::remove_file(path)?;
            Ok(File::open(mount)?.sync_all()?)
        })?;
    }
    Ok(())
}

fn welcome(layout: &Layout, nodes: usize) -> String {
    let command = std::env::args().next().unwrap_or_else(|| "emberfs".into());
    let dir = layout.dir().display();
    format!(
        "ready: {nodes} nodes, mounted at {dir}/mnt/1 to {dir}/mnt/{nodes}\n\
         \n\
         In another terminal, try:\n  \
           echo hello > {dir}/mnt/1/mail && cat {dir}/mnt/2/mail\n  \
           {command} status {dir}/mnt/1\n  \
           {command} bench mail --dir {dir}/mnt/1\n  \
           {command} dev kill 1 --dir {dir} && cat {dir}/mnt/2/mail\n  \
           {command} dev start 1 --dir {dir}\n\
         \n\
         The logs are in {dir}/node/*/log. Ctrl-C stops the cluster and keeps its data."
    )
}

/// Tells whoever still listens.
fn note(text: &str) {
    let _ = writeln!(io::stderr(), "{text}");
}
