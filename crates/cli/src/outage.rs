//! `emberfs ok-to-stop` and `emberfs give-up`: which copies each volume would have left without the given nodes.
//!
//! Both survey every node, and judge by [`emberfs_admin::redundancy`]. A volume whose primary does not answer
//! has no sound copy, so doubt always counts against the operator's request.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use emberfs_admin::summary::Summary;
use emberfs_admin::{self as admin, Request};
use emberfs_types::{Member, MemberState, NodeId, Placement};
use serde_json::json;

use crate::cluster::{Cluster, store_member, with_retries};
use crate::output::{print_facts, print_with};
use crate::status::or_only_mount;
use crate::survey::{SURVEYS_OF_CUT, Survey};
use crate::{list, node_id, print};

const POLL: Duration = Duration::from_secs(1);
/// How many volumes a refusal names.
const SHOWN_MAX: usize = 10;

/// Some nodes, and the mount through which to reach their cluster.
#[derive(Args)]
struct Scope {
    /// The nodes' numbers, separated by commas. Leave it out with --rack or --site
    #[arg(value_name = "NODES", required_unless_present_any = ["rack", "site"])]
    nodes: Option<PathBuf>,
    /// The mount of a node that is up [default: this server's mount]
    #[arg(conflicts_with_all = ["rack", "site"])]
    mount: Option<PathBuf>,
    /// Every node of this rack
    #[arg(long)]
    rack: Option<String>,
    /// Every node of this site, or with --rack the site of that rack
    #[arg(long)]
    site: Option<String>,
}

#[derive(Args)]
pub struct OkToStop {
    #[command(flatten)]
    scope: Scope,
    /// Ask again for up to this long, such as 600 or 10m, until the answer is yes
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    #[arg(value_parser = admin::parse_seconds::<u32>)]
    wait: u32,
}

#[derive(Args)]
pub struct GiveUp {
    #[command(flatten)]
    scope: Scope,
    /// Give up the rack or site although other copies have not caught up, as when their volumes are
    /// already waiting for it. Be sure that no disk of those copies has been put back to an earlier state
    #[arg(long)]
    without_catching_up: bool,
}

impl Scope {
    /// The nodes that were named by number, unless a rack or site was named.
    fn numbered(&self) -> Result<Option<BTreeSet<NodeId>>> {
        let Some(text) = self.nodes.as_ref().filter(|_| !self.is_domain()) else { return Ok(None) };
        let parse = |word: &str| {
            node_id(word.trim()).map_err(|why| anyhow!("{word:?} is not a node: {why}"))
        };
        text.to_string_lossy().split(',').map(parse).collect::<Result<_>>().map(Some)
    }

    const fn is_domain(&self) -> bool {
        self.rack.is_some() || self.site.is_some()
    }

    /// With a rack or site, the only argument is the mount.
    fn mount(&self) -> Result<PathBuf> {
        let given = if self.is_domain() { &self.nodes } else { &self.mount };
        let is_number =
            |it: &PathBuf| it.to_str().is_some_and(|it| node_id(it).is_ok()) && !it.exists();
        ensure!(!given.as_ref().is_some_and(is_number), "name either nodes, or a rack or site");
        or_only_mount(given.as_deref())
    }

    fn choose(&self, members: &[Member]) -> Result<BTreeSet<NodeId>> {
        if let Some(nodes) = self.numbered()? {
            let unknown = nodes.iter().find(|&&node| members.iter().all(|it| it.node != node));
            return match unknown {
                Some(node) => bail!("there is no node {node}: see `emberfs node list`"),
                None => Ok(nodes),
            };
        }
        let inside = members.iter().filter(|it| {
            it.state != MemberState::Forgotten
                && (self.rack.is_none() || it.rack == self.rack)
                && (self.site.is_none() || it.site == self.site)
        });
        let sites: BTreeSet<_> = inside.clone().map(|member| &member.site).collect();
        ensure!(!sites.is_empty(), "no node is in {}: see `emberfs node list`", self.name());
        ensure!(sites.len() == 1, "several sites have a {}; add --site", self.name());
        Ok(inside.map(|member| member.node).collect())
    }

    fn name(&self) -> String {
        match (&self.rack, &self.site, &self.nodes) {
            (Some(rack), Some(site), _) => format!("rack {rack} of site {site}"),
            (Some(rack), None, _) => format!("rack {rack}"),
            (None, Some(site), _) => format!("site {site}"),
            (None, None, nodes) => {
                let nodes = nodes.as_ref().expect("it is required").to_string_lossy();
                format!("node{} {nodes}", if nodes.contains(',') { "s" } else { "" })
            }
        }
    }
}

/// Describes the volumes that have a copy on the `lost` nodes and no sound quorum elsewhere, if any do.
fn exposure(volumes: &[Placement], survey: &Survey, lost: &BTreeSet<NodeId>) -> Option<String> {
    let redundancy = survey.redundancy();
    let describe =
        |it: &Placement| Some(format!("{}: {}", it.path, redundancy.risk_without(it, lost)?));
    let exposed: Vec<_> = volumes.iter().filter_map(describe).collect();
    let mut text = format!("{} of the volumes would lack two sound copies:", exposed.len());
    for line in exposed.iter().take(SHOWN_MAX) {
        _ = write!(text, "\n  {line}");
    }
    (!exposed.is_empty()).then_some(text)
}

/// Describes a volume that a stopped node leads, and that no other full copy could claim in the map.
fn lack_of_successor(
    volumes: &[Placement],
    survey: &Survey,
    stopped: &BTreeSet<NodeId>,
    reaches_map: impl Fn(NodeId, &Summary) -> bool,
) -> Option<String> {
    let reaches_map =
        |&node: &NodeId| matches!(survey.of(node), Some(Ok(it)) if reaches_map(node, it));
    let seats = survey.thin_seats();
    volumes.iter().filter(|it| stopped.contains(&it.primary)).find_map(|it| {
        let thin = seats.get(&it.volume).map(|seat| seat.node);
        let others =
            it.copies.iter().filter(|&&node| !stopped.contains(&node) && Some(node) != thin);
        (!others.clone().any(reaches_map)).then(|| {
            format!(
                "Nodes {} cannot take over {}, since they do not reach the map.",
                list(others),
                it.path
            )
        })
    })
}

/// Describes a stopped node that serves a volume, and could not enter a handover in the map.
fn lack_of_handover(
    survey: &Survey,
    stopped: &BTreeSet<NodeId>,
    reaches_map: impl Fn(NodeId, &Summary) -> bool,
) -> Option<String> {
    let mut own = survey.answers().filter(|(node, _)| stopped.contains(node));
    let (node, _) = own.find(|&(node, it)| !it.serves.is_empty() && !reaches_map(node, it))?;
    Some(format!(
        "Node {node} cannot hand its volumes over, since it does not reach the map. Their calls would wait for a lease term."
    ))
}

/// Describes a volume whose remaining copies do not reach each other.
fn cut_link(volumes: &[Placement], survey: &Survey, stopped: &BTreeSet<NodeId>) -> Option<String> {
    volumes.iter().find_map(|Placement { path, copies, .. }| {
        let others: Vec<_> = copies.iter().copied().filter(|it| !stopped.contains(it)).collect();
        let [one, two] = others[..] else { return None };
        survey.shows_cut(one, two).then(|| {
            format!("Nodes {one} and {two} would be left with {path}, and do not reach each other.")
        })
    })
}

impl OkToStop {
    pub fn run(&self) -> Result<()> {
        self.scope.numbered()?;
        let cluster = Cluster::for_reading(&self.scope.mount()?)?;
        let until = Instant::now() + Duration::from_secs(self.wait.into());
        while let Some(objection) = self.objection(&cluster)? {
            if Instant::now() >= until {
                print_facts(&json!({ "ok": false, "message": objection }));
                bail!("do not stop {}. {objection}", self.scope.name());
            }
            thread::sleep(POLL);
        }
        print_with(
            &format!("Every volume stays available without {}.", self.scope.name()),
            json!({ "ok": true }),
        );
        Ok(())
    }

    fn objection(&self, cluster: &Cluster) -> Result<Option<String>> {
        let members = cluster.members()?;
        let stopped = self.scope.choose(&members)?;
        if let Some(alarm) = with_retries(|| cluster.map.alarm())? {
            return Ok(Some(format!("The map refuses writes, so no volume can move: {alarm}")));
        }
        let volumes = cluster.volumes()?;
        // Each survey has the nodes probe each other and the map, and the next reports who has not answered.
        let (mut cut, mut has_read_map, mut counts) = (None, BTreeSet::new(), BTreeMap::new());
        for round in 0..SURVEYS_OF_CUT {
            let survey = Survey::take(&cluster.config, &members)?;
            let readers = survey.answers().filter(|&(node, it)| {
                it.map_answers
                    .is_some_and(|now| counts.insert(node, now).is_some_and(|was| now > was))
            });
            has_read_map.extend(readers.map(|(node, _)| node));
            let lack_of_map = |reaches_map: &dyn Fn(NodeId, &Summary) -> bool| {
                lack_of_successor(&volumes, &survey, &stopped, reaches_map)
                    .or_else(|| lack_of_handover(&survey, &stopped, reaches_map))
            };
            let objection = exposure(&volumes, &survey, &stopped)
                .or_else(|| lack_of_map(&|_, it| it.reaches_map()));
            cut = cut_link(&volumes, &survey, &stopped).or_else(|| {
                lack_of_map(&|node, it| it.reaches_map() && has_read_map.contains(&node))
            });
            if objection.is_some() || (round > 0 && cut.is_none()) {
                return Ok(objection);
            }
            thread::sleep(admin::summary::PROBE_WAIT);
        }
        Ok(cut)
    }
}

impl GiveUp {
    pub fn run(&self) -> Result<()> {
        let (numbered, mount, name) =
            (self.scope.numbered()?, self.scope.mount()?, self.scope.name());
        match numbered {
            // This needs no map, since it ends an outage. The nodes keep it in memory.
            Some(nodes) => Self::announce(&mount, &nodes)?,
            None => self.store(&Cluster::behind(&mount)?)?,
        }
        print(&format!("Recovery continues without {name}. Follow it with `emberfs status`."));
        Ok(())
    }

    /// Gives up none of the nodes if one is alive, unless that one returns in the meantime.
    fn announce(mount: &Path, nodes: &BTreeSet<NodeId>) -> Result<()> {
        // The first node is checked as it is given up.
        for &node in nodes.iter().skip(1) {
            admin::ask(mount, &Request::CheckDown(node))?;
        }
        let mut last = None;
        for &node in nodes {
            match (admin::ask(mount, &Request::GiveUp(node)), last.replace(node)) {
                (outcome, None) => outcome?,
                (outcome, Some(last)) => outcome.with_context(|| {
                    format!("only the named nodes up to node {last} have been given up")
                })?,
            };
        }
        Ok(())
    }

    fn store(&self, cluster: &Cluster) -> Result<()> {
        const ADVICE: &str = "Stop it first, or repair the network, or drain it instead";
        let (members, volumes) = (cluster.members()?, cluster.volumes()?);
        let lost = self.scope.choose(&members)?;
        let survey = Survey::take(&cluster.config, &members)?;
        for (observer, summary) in survey.answers() {
            ensure!(!lost.contains(&observer), "node {observer} is alive: it answers. {ADVICE}");
            if let Some(node) = summary.hears.intersection(&lost).next() {
                bail!("node {node} is alive: node {observer} hears it. {ADVICE}");
            }
        }
        let is_server = |node: &NodeId| members.iter().any(|it| it.node == *node && !it.is_client);
        let silent: Vec<_> =
            survey.silent().filter(|node| is_server(node) && !lost.contains(node)).collect();
        ensure!(
            silent.len() < survey.answers().filter(|it| is_server(&it.0)).count(),
            "{} may be alive, and this server cut off, since these nodes do not answer it either: {}. \
             Repair the network, or start more of them",
            self.scope.name(),
            list(silent)
        );
        if let Some(exposure) = exposure(&volumes, &survey, &lost) {
            ensure!(
                self.without_catching_up,
                "{exposure}\nWait for them to catch up. If they cannot, see \"A lost site\" in the runbook"
            );
        }
        let seats = survey.thin_seats();
        let shared = volumes.iter().filter(|it| {
            let owner = seats.get(&it.volume).map(|seat| &seat.owner);
            it.copies.iter().chain(owner).any(|node| lost.contains(node))
        });
        let holders: BTreeSet<_> = shared.flat_map(|it| &it.copies).collect();
        let is_peer = |it: &&Member| {
            holders.contains(&it.node)
                && !lost.contains(&it.node)
                && !it.is_given_up
                && it.state != MemberState::Forgotten
        };
        let peers: Vec<_> = members.iter().filter(is_peer).cloned().collect();
        expect_of_all(&peers, &survey, Summary::reaches_map)?;
        let mut stored = Vec::new();
        for member in members.iter().filter(|it| lost.contains(&it.node) && !it.is_given_up) {
            let given_up = Member { is_given_up: true, ..member.clone() };
            store_member(&*cluster.map, Some(member), given_up)
                .context("only some of the nodes have been given up; run the command again")?;
            stored.push(member.node);
        }
        let outcome = await_bars(cluster, &peers, &lost);
        for &node in stored.iter().filter(|_| outcome.is_err()) {
            with_retries(|| cluster.map.withdraw_give_up(node))
                .context("not every node has heard of the give-up; run the command again")?;
        }
        outcome
    }
}

/// Waits until the `peers` refuse the copies on the `lost` nodes. One that did not could confirm writes
/// with such a copy, and a later recovery would not wait for it.
fn await_bars(cluster: &Cluster, peers: &[Member], lost: &BTreeSet<NodeId>) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(10);
    let has_heard = |it: &Summary| {
        it.barred.as_ref().is_some_and(|barred| lost.iter().all(|node| barred.contains(node)))
    };
    loop {
        let outcome = expect_of_all(peers, &Survey::take(&cluster.config, peers)?, has_heard);
        if outcome.is_ok() || Instant::now() >= deadline {
            return outcome;
        }
        thread::sleep(Duration::from_millis(100));
    }
}

/// Fails unless every peer has answered, with a summary which shows that it hears of give-ups.
fn expect_of_all(
    peers: &[Member],
    survey: &Survey,
    hears: impl Fn(&Summary) -> bool,
) -> Result<()> {
    let nodes = peers.iter().map(|it| it.node);
    let deaf: Vec<_> =
        nodes.filter(|&it| !matches!(survey.of(it), Some(Ok(it)) if hears(it))).collect();
    ensure!(
        deaf.is_empty(),
        "nodes {} must hear of the give-up, but do not answer or do not reach the map. \
         Repair that first. To end an outage now, give the nodes up by their numbers",
        list(&deaf)
    );
    Ok(())
}
