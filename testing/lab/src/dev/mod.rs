//! `emberfs dev`: a whole cluster on one machine, and faults for anyone to try on it.
//!
//! The nodes are those of a real server: the same processes, sockets, TLS and files. The commands
//! that act on a running cluster find it through its directory alone: see [`Layout`].

mod cluster;
mod distance;
mod faults;
mod layout;
mod prepare;
mod process;
mod slow_disks;

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand, ValueEnum};
use emberfs_admin::{self as admin, Request};
use emberfs_harness::wait_for;
use emberfs_shelf::Failure;
use emberfs_types::NodeId;
use rustix::process::Signal;

use self::faults::Faults;
use self::layout::Layout;
use self::process::Process;
use emberfs::Tuning;
use emberfs::cluster_spec::ClusterSpec;
use emberfs::{list, node_id};

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The cluster's directory. Node K is mounted at DIR/mnt/K. The data is kept between runs
    #[arg(long, required = true)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
}

/// What a cluster remembers of these is used when they are not given again.
#[derive(Args)]
struct Options {
    /// How many nodes to run [default: 3]
    #[arg(long, value_name = "N")]
    nodes: Option<u32>,
    /// Deal the nodes out to this many sites, named s1, s2 and so on [default: no sites]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(3..))]
    sites: Option<u32>,
    /// Spread the nodes, or those of each site, over this many racks [default: one rack per node]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    racks: Option<u32>,
    /// Keep node K's journal in DIR2/K. On tmpfs this stands in for persistent memory
    #[arg(long, value_name = "DIR2")]
    log_dir: Option<PathBuf>,
    /// Keep the map in the etcd cluster with these client URLs, instead of in DIR
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    etcd: Vec<String>,
    /// Found a new cluster at the previous protocol version, as if it awaited `emberfs finalize`
    #[arg(long)]
    unfinalized: bool,
    /// Give each node this many slow disks, which are directories in DIR/node/K/cold [default: none]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=64))]
    slow_disks: Option<u32>,
    /// Move contents to the slow disks whenever a node's main disk has this many MiB of them
    #[arg(long, value_name = "MB")]
    hot_mb: Option<u32>,
    /// Make each seek on a slow disk take this many milliseconds [default: 0]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(..=1000))]
    seek_ms: Option<u64>,
    /// For this run, add this many microseconds to each round trip between two nodes
    #[arg(long, value_name = "US", value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    round_trip_us: Option<u64>,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(Subcommand)]
enum Command {
    /// Start a node or a slow disk that was killed
    Start(Part),
    /// Kill a node's daemon, or one of its slow disks. It stays down until it is started
    Kill(Part),
    /// Freeze a node's daemon, or make one of its slow disks hang
    #[command(alias = "hang")]
    Pause(Part),
    /// Resume a frozen daemon, or a slow disk that hangs
    Resume(Part),
    /// Drop a node's network traffic until it is healed, even across its restarts
    Cut {
        #[command(flatten)]
        target: Target,
        /// Drop only the incoming traffic, or only the outgoing traffic
        #[arg(long, value_name = "WAY")]
        one_way: Option<Way>,
        /// Drop only the traffic to and from these nodes
        #[arg(long, alias = "from", value_name = "NODES", value_delimiter = ',', value_parser = node_id)]
        peer: Vec<NodeId>,
    },
    /// Slow down a node's disk until it is healed
    Slow {
        #[command(flatten)]
        target: Target,
        /// Add this many milliseconds to each flush of the journal
        #[arg(long, value_name = "MS", required_unless_present = "digest_mb")]
        flush_ms: Option<u64>,
        /// Limit digestion to this many MiB per second
        #[arg(long, value_name = "MB")]
        digest_mb: Option<u32>,
    },
    /// Make a node behave as if its disk were full, until it is healed
    Fill(Target),
    /// Remove a node's network and disk faults
    Heal(Target),
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Way {
    In,
    Out,
}

#[derive(Args)]
struct Target {
    /// The node's number
    #[arg(value_name = "K", value_parser = node_id, required_unless_present = "site")]
    node: Option<NodeId>,
    /// Act on every node of this site instead. A cut leaves the links inside the site
    #[arg(long, conflicts_with = "node")]
    site: Option<String>,
    /// The directory of the running cluster
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Args)]
struct Part {
    #[command(flatten)]
    target: Target,
    /// Act on the slow disk with this number, from 1, instead of the daemon
    #[arg(long, value_name = "D")]
    disk: Option<usize>,
}

impl Part {
    fn act(&self, on_daemon: fn(&Node) -> Result<()>, failure: Option<Failure>) -> Result<()> {
        self.target.find()?.each(|node| match self.disk {
            Some(_) => slow_disks::fail(&node.layout.load_config(node.id)?, self.disk, failure),
            None => on_daemon(node),
        })
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        None => cluster::run(&arguments.dir.expect("it is required"), &arguments.options),
        Some(Command::Start(part)) => part.act(Node::start, None),
        Some(Command::Kill(part)) => part.act(Node::kill, Some(Failure::Dead)),
        Some(Command::Pause(part)) => part.act(|it| it.daemon()?.freeze(), Some(Failure::Hung)),
        Some(Command::Resume(part)) => part.act(|it| it.daemon()?.signal(Signal::CONT), None),
        Some(Command::Cut { target, one_way, peer }) => target.find()?.cut(peer, one_way),
        Some(Command::Slow { target, flush_ms, digest_mb }) => {
            let bytes_per_second = digest_mb.map(|mb| u64::from(mb) << 20);
            target.find()?.change_faults(|faults, node| {
                faults.slow(node, flush_ms.map(Duration::from_millis), bytes_per_second);
            })
        }
        Some(Command::Fill(target)) => target.find()?.change_faults(Faults::fill),
        Some(Command::Heal(target)) => {
            let nodes = target.find()?;
            nodes.change_faults(Faults::heal)?;
            nodes.each(|node| slow_disks::fail(&node.layout.load_config(node.id)?, None, None))
        }
    }
}

impl Target {
    fn find(&self) -> Result<Nodes> {
        let dir = self.dir.display();
        ensure!(
            ClusterSpec::exists(&self.dir),
            "{dir} holds no cluster; give the --dir with which `emberfs dev` runs"
        );
        let layout = Layout::new(&self.dir)?;
        ensure!(
            layout.is_running()?,
            "the cluster is not running; start it: emberfs dev --dir {dir}"
        );
        let all = ClusterSpec::load(&self.dir)?.nodes.into_keys().collect();
        let mut chosen = Vec::from_iter(self.node);
        if let Some(site) = &self.site {
            chosen = prepare::nodes_of_site(layout.dir(), site)?;
            ensure!(!chosen.is_empty(), "there is no site {site}: see `emberfs node list`");
        }
        let nodes = Nodes { chosen, all, layout };
        nodes.check(&nodes.chosen)?;
        Ok(nodes)
    }
}

/// Some nodes of a cluster that runs.
struct Nodes {
    chosen: Vec<NodeId>,
    all: Vec<NodeId>,
    layout: Layout,
}

impl Nodes {
    fn check(&self, nodes: &[NodeId]) -> Result<()> {
        match nodes.iter().find(|node| !self.all.contains(node)) {
            Some(node) => bail!("there is no node {node}; the nodes are {}", list(&self.all)),
            None => Ok(()),
        }
    }

    /// Acts on all of them at once, as the loss of a site does.
    fn each(&self, act: impl Fn(&Node) -> Result<()> + Copy + Send) -> Result<()> {
        thread::scope(|scope| {
            let begin = |&id| scope.spawn(move || act(&Node { id, layout: self.layout.clone() }));
            let acts: Vec<_> = self.chosen.iter().map(begin).collect();
            acts.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
        })
    }

    fn cut(&self, mut peers: Vec<NodeId>, one_way: Option<Way>) -> Result<()> {
        self.check(&peers)?;
        ensure!(
            peers.iter().all(|peer| !self.chosen.contains(peer)),
            "a node cannot be cut off from itself; name another --peer"
        );
        if peers.is_empty() {
            peers.extend(self.all.iter().filter(|peer| !self.chosen.contains(peer)));
        }
        self.change_faults(|faults, node| {
            for &peer in &peers {
                if one_way != Some(Way::In) {
                    faults.cut(node, peer);
                }
                if one_way != Some(Way::Out) {
                    faults.cut(peer, node);
                }
            }
        })
    }

    fn change_faults(&self, change: impl Fn(&mut Faults, NodeId)) -> Result<()> {
        Faults::change(&self.layout, &self.all, |faults| {
            self.chosen.iter().for_each(|&node| change(faults, node));
        })
    }
}

/// A node of a cluster that runs.
struct Node {
    id: NodeId,
    layout: Layout,
}

impl Node {
    fn daemon(&self) -> Result<Process> {
        Process::daemon(&self.layout, self.id).with_context(|| {
            let (node, dir) = (self.id, self.layout.dir().display());
            format!("node {node} is down; start it: emberfs dev start {node} --dir {dir}")
        })
    }

    fn kill(&self) -> Result<()> {
        self.daemon().map_or(Ok(()), |daemon| daemon.kill())
    }

    fn start(&self) -> Result<()> {
        let config = self.layout.load_config(self.id)?;
        let runtime_dir = config.runtime_dir();
        let log = || self.layout.log_tail(self.id);
        match admin::ask_at(&runtime_dir, &Request::Start) {
            Ok(_) => {}
            // The supervisor was killed too.
            Err(admin::Error::Unreachable(_)) => {
                let request = self.layout.start_request(self.id);
                fs::write(&request, "")?;
                wait_for("`emberfs dev` to start the node", || (!request.exists()).then_some(()))?;
                wait_for("the daemon to start", || self.daemon().ok()).with_context(log)?;
            }
            Err(error) => return Err(error).with_context(log),
        }
        // A daemon that refuses its data says so within moments, and ends.
        let outcome = || match self.daemon() {
            Ok(daemon) if daemon.is_frozen() => Some(true),
            Ok(_) => admin::ask_at(&runtime_dir, &Request::Status).ok().map(|_| true),
            Err(_) if config.awaits_index_rebuild() => None,
            // Its command line cannot be read until `exec` has set that up.
            Err(_)
                if self.layout.pid(self.id).exists()
                    && !cluster::is_gone(&self.layout, self.id) =>
            {
                None
            }
            Err(_) => Some(false),
        };
        ensure!(
            wait_for("the daemon to answer", outcome)?,
            "node {} ended at once:\n{}",
            self.id,
            log()
        );
        Ok(())
    }
}
