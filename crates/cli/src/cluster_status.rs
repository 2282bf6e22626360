//! `emberfs status --cluster`: compares what the map lists with what the nodes report.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use anyhow::{Context, Result, ensure};
use emberfs_admin::health::{Health, Problem};
use emberfs_admin::summary::PROBE_WAIT;
use emberfs_admin::{Protections, Protocol, Rebuilds};
use emberfs_placement::Fleet;
use emberfs_types::{Member, MemberState, NodeId, Placement, Version, VolumeId, VolumeSpace};
use serde::Serialize;

use crate::cluster::Cluster;
use crate::list;
use crate::survey::{SURVEYS_OF_CUT, Survey};

/// The limits that keep the report on one screen. The JSON has everything.
const LINES_MAX: usize = 12;
const NAMED_MAX: usize = 8;
/// The share of a quota at which the alert `EmberfsQuotaFilling` fires too.
const QUOTA_FILLING_PERCENT: u64 = 90;

#[derive(Serialize)]
pub struct Report {
    pub health: Health,
    cluster: String,
    nodes: Vec<Node>,
    /// The volumes that are worst off come first.
    volumes: Vec<Volume>,
    rebuilds: Rebuilds,
    /// Why the copies cannot be spread evenly, if they cannot. This does not affect the health.
    imbalance: Option<String>,
}

#[derive(Serialize)]
struct Node {
    #[serde(rename = "node")]
    id: NodeId,
    address: String,
    state: MemberState,
    /// Whether it is only a mount, whose absence is no problem.
    client: bool,
    up: bool,
    /// Why the node counts as down.
    error: Option<String>,
    version: Option<String>,
    protocol: Option<Protocol>,
    available_bytes: Option<u64>,
    disk_full: bool,
    /// The problems that concern the node as a whole, in its own words.
    problems: Vec<String>,
}

#[derive(Serialize)]
struct Volume {
    #[serde(rename = "volume")]
    id: VolumeId,
    path: String,
    health: Health,
    /// The node that serves it now.
    primary: Option<NodeId>,
    copies: Vec<NodeId>,
    /// How much it has used of the fuller of its quotas. This does not affect its health.
    quota_percent: Option<u64>,
    problems: Vec<String>,
}

impl Report {
    pub fn gather(cluster: &Cluster) -> Result<Self> {
        let advice = "cannot list the cluster's nodes and volumes. Check etcd; `emberfs status` \
                      without --cluster works without it";
        let members = cluster.map.members().context(advice)?;
        ensure!(
            !members.is_empty(),
            "the map lists no nodes: see \"The map is down, or lost\" in the runbook"
        );
        // A large map takes a while to list, so that is done while the nodes answer.
        let (survey, placements) = std::thread::scope(|scope| {
            let placements = scope.spawn(|| cluster.map.list());
            (Survey::take(&cluster.config, &members), placements.join().expect("it does not panic"))
        });
        let (survey, placements) = (survey?, placements.context(advice)?);

        let in_use = survey.answers().map(|(_, summary)| summary.protocol.in_use).max();
        let protections = protections(&survey);
        let usual = usual_among(protections.values().copied());
        let describe = |it: &Member| {
            Node::new(it.clone(), &survey, in_use, protections.get(&it.node).copied().zip(usual))
        };
        let nodes: Vec<_> = members.iter().filter_map(describe).collect();
        let mut reported = BTreeMap::<_, Vec<_>>::new();
        for (node, summary) in survey.answers() {
            for problem in &summary.problems {
                for &volume in &problem.volumes {
                    reported.entry(volume).or_default().push((node, problem));
                }
            }
        }
        let (served, redundancy) = (survey.served(), survey.redundancy());
        let judge = |placement: Placement| {
            let (primary, space) = served.get(&placement.volume).copied().unzip();
            let problems = reported.remove(&placement.volume).unwrap_or_default();
            let unsound = redundancy.unsound(&placement).unwrap_or_default();
            Volume::new(placement, primary, space.flatten(), &problems, &unsound, &survey)
        };
        let mut volumes: Vec<_> =
            placements.into_iter().filter(|it| !it.is_removed()).map(judge).collect();
        let imbalance = imbalance(&Fleet::new(&members));
        add_cut_links(cluster, members, &mut volumes)?;
        volumes.sort_by_key(|volume| Reverse(volume.health));

        let has_bad_node =
            nodes.iter().any(|node| !(node.up || node.client) || !node.problems.is_empty());
        let mut problems = survey.answers().flat_map(|(_, summary)| &summary.problems);
        let of_nodes = if problems.any(|problem| problem.hides_files) {
            Health::Unavailable
        } else if has_bad_node {
            Health::Degraded
        } else {
            Health::Healthy
        };
        let health = volumes.iter().map(|volume| volume.health).fold(of_nodes, Health::max);
        let rebuilds =
            survey.answers().fold(Rebuilds::default(), |sum, it| sum.plus(it.1.rebuilds));
        Ok(Self {
            health,
            cluster: cluster.config.cluster.clone(),
            nodes,
            volumes,
            rebuilds,
            imbalance,
        })
    }

    pub fn screen(&self) -> String {
        let verdict = match self.health {
            Health::Healthy => "healthy: every node is up, and every copy is in sync.",
            Health::Degraded => "DEGRADED: all mail can be read, but see below.",
            Health::Unavailable => "UNAVAILABLE: some mail cannot be reached now.",
        };
        let (clients, servers): (Vec<_>, Vec<_>) = self.nodes.iter().partition(|it| it.client);
        let nodes = |test: fn(&Node) -> bool| servers.iter().filter(|it| test(it)).count();
        let volumes = |health| self.volumes.iter().filter(|it| it.health == health).count();
        let mut text = format!(
            "{verdict}\n\ncluster  {}\nnodes    {} up, {} down, {} with a full disk\n\
             volumes  {} healthy, {} degraded, {} unavailable\n",
            self.cluster,
            nodes(|it| it.up),
            nodes(|it| !it.up),
            nodes(|it| it.disk_full),
            volumes(Health::Healthy),
            volumes(Health::Degraded),
            volumes(Health::Unavailable),
        );
        if !clients.is_empty() {
            let up = clients.iter().filter(|it| it.up).count();
            let _ = writeln!(text, "clients  {up} up, {} down", clients.len() - up);
        }
        if let Some(rebuilds) = crate::show::rebuilds(self.rebuilds) {
            let _ = writeln!(text, "rebuild  {rebuilds}");
        }
        text.extend(self.imbalance.iter().map(|it| format!("balance  {it}\n")));
        let used = self.volumes.iter().filter_map(|it| Some((it.quota_percent?, &it.path)));
        let mut filling: Vec<_> = used.filter(|it| it.0 >= QUOTA_FILLING_PERCENT).collect();
        filling.sort_by_key(|it| Reverse(it.0));
        let filling: Vec<_> =
            filling.iter().map(|(used, path)| format!("{path} ({used}% used)")).collect();
        if !filling.is_empty() {
            let _ = writeln!(text, "quota    {}: see `emberfs du`", named("volume", &filling));
        }
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        for node in &self.nodes {
            if let Some(version) = node.version.as_ref().zip(node.protocol) {
                versions.entry(version).or_default().push(node.id.to_string());
            }
        }
        for ((version, protocol), nodes) in versions {
            let _ = writeln!(text, "version  {version}, {protocol}: {}", named("node", &nodes));
        }
        let down = servers.iter().filter_map(|node| {
            let advice = "Bring it back, or see \"A dead server\" in the runbook";
            Some((format!("DOWN ({}). {advice}.", node.error.as_ref()?), node.id.to_string()))
        });
        let own = self.nodes.iter().flat_map(|node| {
            node.problems.iter().map(|problem| (problem.clone(), node.id.to_string()))
        });
        text += &section("node", down.chain(own));
        let of_volumes = self.volumes.iter().flat_map(|volume| {
            let health = format!("{:?}", volume.health).to_uppercase();
            volume.problems.iter().map(move |it| (format!("{health}. {it}"), volume.path.clone()))
        });
        text + &section("volume", of_volumes)
    }
}

/// Says so if racks or sites of different sizes give some nodes far more copies than others.
pub fn imbalance(fleet: &Fleet) -> Option<String> {
    let (nodes, ratio) = fleet.overloaded()?;
    let nodes = named("node", &nodes.iter().map(NodeId::to_string).collect::<Vec<_>>());
    let domain = if fleet.has_sites() { "site" } else { "rack" };
    Some(format!(
        "{nodes} must hold {ratio:.1} times as many copies as a node of the largest {domain}: give the {domain}s equal sizes"
    ))
}

fn quota_percent(VolumeSpace { used, quota }: VolumeSpace) -> Option<u64> {
    let percent = |used: u64, limit: Option<u64>| used.saturating_mul(100).checked_div(limit?);
    percent(used.bytes, quota.bytes).max(percent(used.files, quota.files))
}

/// Degrades the healthy volumes whose replicas do not reach each other. Replicas send each other nothing
/// until a takeover, so only the probes that a survey has caused can show that, to a later survey.
fn add_cut_links(
    cluster: &Cluster,
    mut members: Vec<Member>,
    volumes: &mut [Volume],
) -> Result<()> {
    let link = |volume: &Volume| {
        let mut replicas = volume.copies.clone();
        replicas.retain(|&it| Some(it) != volume.primary);
        replicas.sort_unstable();
        <[NodeId; 2]>::try_from(replicas).ok().filter(|_| volume.health == Health::Healthy)
    };
    let mut doubted: BTreeSet<_> = volumes.iter().filter_map(link).collect();
    for _ in 0..SURVEYS_OF_CUT {
        if doubted.is_empty() {
            break;
        }
        let ends: BTreeSet<_> = doubted.iter().flatten().collect();
        members.retain(|it| ends.contains(&it.node));
        std::thread::sleep(PROBE_WAIT);
        let survey = Survey::take(&cluster.config, &members)?;
        doubted.retain(|&[one, two]| survey.shows_cut(one, two));
    }
    for volume in volumes {
        if let Some([one, two]) = link(volume).filter(|it| doubted.contains(it)) {
            volume.health = Health::Degraded;
            volume.problems.push(format!(
                "Its replicas, nodes {one} and {two}, do not reach each other, so neither could take over. \
                 Check the network."
            ));
        }
    }
    Ok(())
}

/// Each node's lists.
fn protections(survey: &Survey) -> BTreeMap<NodeId, &Protections> {
    survey.answers().filter_map(|(node, it)| Some((node, it.whole_protections.as_ref()?))).collect()
}

/// The lists that most nodes have.
fn usual_among<'a>(all: impl Iterator<Item = &'a Protections>) -> Option<&'a Protections> {
    let mut counts = BTreeMap::<_, usize>::new();
    for protections in all {
        *counts.entry(protections).or_default() += 1;
    }
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(protections, _)| protections)
}

fn differences((own, usual): (&Protections, &Protections)) -> Vec<String> {
    let lists = [
        ("fail_stop", &own.fail_stop, &usual.fail_stop),
        ("lock_files", &own.lock_files, &usual.lock_files),
    ];
    let differing = lists.into_iter().filter(|(_, own, usual)| own != usual);
    let describe = differing.map(|(setting, own, usual)| {
        format!(
            "Its `{setting}` differs from other nodes' in {}. Give every node the same list.",
            list(own.symmetric_difference(usual))
        )
    });
    describe.collect()
}

/// Gives each problem one line, which names the nodes or volumes that have it.
fn section(noun: &str, problems: impl Iterator<Item = (String, String)>) -> String {
    let mut groups = BTreeMap::<_, (usize, Vec<_>)>::new();
    for (order, (problem, name)) in problems.enumerate() {
        groups.entry(problem).or_insert((order, Vec::new())).1.push(name);
    }
    let mut groups: Vec<_> = groups.into_iter().collect();
    groups.sort_by_key(|(_, (order, _))| *order);
    let mut text = String::from(if groups.is_empty() { "" } else { "\n" });
    for (problem, (_, names)) in groups.iter().take(LINES_MAX) {
        let _ = writeln!(text, "  - {}: {problem}", named(noun, names));
    }
    if groups.len() > LINES_MAX {
        let _ = writeln!(text, "  and {} more problems: see --json", groups.len() - LINES_MAX);
    }
    text
}

/// `nodes 1, 2 and 5 more`.
fn named(noun: &str, names: &[String]) -> String {
    let plural = if names.len() == 1 { "" } else { "s" };
    let mut text = format!("{noun}{plural} {}", list(names.iter().take(NAMED_MAX)));
    if names.len() > NAMED_MAX {
        let _ = write!(text, " and {} more", names.len() - NAMED_MAX);
    }
    text
}

impl Node {
    fn new(
        Member { node, address, state, is_client, .. }: Member,
        survey: &Survey,
        in_use: Option<Version>,
        own_and_usual: Option<(&Protections, &Protections)>,
    ) -> Option<Self> {
        let answer = survey.of(node)?.as_ref();
        let problems = answer.iter().flat_map(|summary| &summary.problems);
        let unsupported = in_use.filter(|&it| answer.is_ok_and(|node| node.protocol.newest < it));
        let refusal = unsupported.map(|version| {
            format!("Its peers refuse it. Install a release that supports protocol version {version}, and reload.")
        });
        Some(Self {
            id: node,
            address,
            state,
            client: is_client,
            up: answer.is_ok(),
            error: answer.err().cloned(),
            version: answer.ok().map(|summary| summary.version.clone()),
            protocol: answer.ok().map(|summary| summary.protocol),
            available_bytes: answer.ok().map(|summary| summary.available_bytes),
            disk_full: answer.is_ok_and(|summary| summary.disk_full),
            problems: problems
                .filter(|it| it.volumes.is_empty())
                .map(|it| it.what.clone())
                .chain(refusal)
                .chain(own_and_usual.into_iter().flat_map(differences))
                .collect(),
        })
    }
}

impl Volume {
    fn new(
        Placement { volume, path, copies, .. }: Placement,
        primary: Option<NodeId>,
        space: Option<VolumeSpace>,
        reported: &[(NodeId, &Problem)],
        unsound: &[NodeId],
        survey: &Survey,
    ) -> Self {
        let down: Vec<_> =
            copies.iter().filter(|&&node| !matches!(survey.of(node), Some(Ok(_)))).collect();
        let mut health = if primary.is_some() { Health::Healthy } else { Health::Unavailable };
        let mut problems = Vec::new();
        // The nodes without a copy can only repeat that a volume is unavailable.
        for (node, problem) in
            reported.iter().filter(|it| primary.is_some() || copies.contains(&it.0))
        {
            // While a primary serves the volume, another node's trouble with it only degrades it.
            let is_primary = primary == Some(*node);
            health = health.max(if is_primary { problem.health } else { Health::Degraded });
            problems.push(format!("Node {node} reports: {}", problem.what));
        }
        if !down.is_empty() || !unsound.is_empty() {
            health = health.max(Health::Degraded);
        }
        if problems.is_empty() && !down.is_empty() {
            let nodes = list(down);
            problems.push(format!("Its copies on these nodes are down: {nodes}. Start them."));
        } else if problems.is_empty() && primary.is_none() {
            problems.push("No node serves it. If that lasts, see the logs of its copies.".into());
        } else if problems.is_empty() && !unsound.is_empty() {
            let nodes = list(unsound);
            problems
                .push(format!("Its copies on these nodes are behind or on a sick disk: {nodes}."));
        }
        Self {
            id: volume,
            path,
            health,
            primary,
            copies,
            quota_percent: space.and_then(quota_percent),
            problems,
        }
    }
}
