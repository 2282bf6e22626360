//! `emberfs node` and `emberfs rebalance`.
//!
//! Draining and forgetting only change a node's entry in the map. The primaries see that and move
//! the copies themselves, so the work goes on if the command is interrupted.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use emberfs_admin::redundancy::Stake;
use emberfs_admin::{self as admin, Request};
use emberfs_placement::{COPIES, Fleet, Weights};
use emberfs_types::{Member, MemberState, NodeId, Placement};
use serde::Serialize;
use serde_json::json;

use crate::cluster::{Cluster, store_member};
use crate::cluster_status::imbalance;
use crate::output::print_with;
use crate::status::or_only_mount;
use crate::survey::Survey;
use crate::{cordon, node_id, print};

const POLL: Duration = Duration::from_millis(250);
/// How long `rebalance` waits for a volume to have a primary.
const TAKEOVER_MAX: Duration = Duration::from_secs(20);
const SURVEY_EVERY: Duration = Duration::from_secs(2);
/// How often a drain asks whether its volumes have primaries. A takeover is shorter.
const CHECK_EVERY: Duration = Duration::from_secs(10);

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Node {
    #[command(subcommand)]
    command: Option<Command>,
    /// The node's configuration, as `emberfs enroll` writes it
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// List the nodes, with whether they are up, their sites and racks, and the number of copies on each
    List {
        /// A mount, or any path inside one [default: this server's mount]
        mount: Option<PathBuf>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Have a node hand over the volumes that it leads, and keep its copies
    ///
    /// Users who are routed to their primary then leave its server, and its /readyz gives 503. It still takes
    /// over a volume in a fault, and hands that on once another copy can lead.
    Cordon(Subject),
    /// Allow a cordoned node to lead volumes again. It gets its share back by itself
    Uncordon(Subject),
    /// Move every copy off a node, whether it is up or down, and place no new copies on it
    Drain {
        #[command(flatten)]
        subject: Subject,
        /// Allow the node to hold copies again. Then run `emberfs rebalance` to move some to it
        #[arg(long)]
        undo: bool,
    },
    /// Remove a drained node from the cluster, and refuse it if it returns
    ///
    /// With --remote, this also revokes the node's certificates. A server cannot do that, so after
    /// running it on one, run `emberfs keys revoke` on the administrator's machine.
    Forget {
        #[command(flatten)]
        subject: Subject,
        /// Forget the node even though it holds copies, unless it is still reachable. Recovery
        /// stops waiting for those copies, as with `give-up`
        #[arg(long)]
        abandon_copies: bool,
    },
}

#[derive(Args)]
struct Subject {
    /// The node's number
    #[arg(value_parser = node_id)]
    node: NodeId,
    /// The mount of any node that is up [default: this server's mount]
    mount: Option<PathBuf>,
    /// Show what would be done, and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Args)]
pub struct Rebalance {
    /// The mount of any node that is up [default: this server's mount]
    mount: Option<PathBuf>,
    /// Show what would be moved, and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Serialize)]
struct Shown {
    #[serde(flatten)]
    member: Member,
    /// Whether the node answers. A forgotten node is not asked.
    up: Option<bool>,
    group: usize,
    leads: usize,
    holds: usize,
}

impl Node {
    /// The node that the command forgets, if it does.
    pub fn forgets(&self) -> Option<NodeId> {
        let Some(Command::Forget { subject, .. }) = &self.command else { return None };
        (!subject.dry_run).then_some(subject.node)
    }

    pub fn run(self) -> Result<()> {
        match self.command {
            None => {
                let config = self.config.expect("it is required");
                Ok(emberfs_daemon::run(&config, crate::heap::purge_for_ever)?)
            }
            Some(Command::List { mount, json }) => {
                list(&Cluster::for_reading(&or_only_mount(mount.as_deref())?)?, json)
            }
            Some(Command::Cordon(Subject { node, mount, dry_run })) => {
                cordon::cordon(&or_only_mount(mount.as_deref())?, node, dry_run)
            }
            Some(Command::Uncordon(Subject { node, mount, dry_run })) => {
                cordon::uncordon(&or_only_mount(mount.as_deref())?, node, dry_run)
            }
            Some(Command::Drain { subject, undo: true }) => subject.set(MemberState::Active, true),
            Some(Command::Drain { subject, .. }) => subject.set(MemberState::Draining, true),
            Some(Command::Forget { subject, abandon_copies }) => {
                subject.set(MemberState::Forgotten, abandon_copies)
            }
        }
    }
}

fn list(cluster: &Cluster, json: bool) -> Result<()> {
    let members = cluster.members()?;
    let fleet = Fleet::new(&members);
    let survey = Survey::take(&cluster.config, &members)?;
    let shown = |member: Member| {
        let (node, group) = (member.node, fleet.group(member.node).expect("it is a member"));
        (node, Shown { member, up: survey.of(node).map(Result::is_ok), group, leads: 0, holds: 0 })
    };
    let mut rows: BTreeMap<_, _> = members.into_iter().map(shown).collect();
    for Placement { primary, copies, .. } in cluster.volumes()? {
        rows.entry(primary).and_modify(|row| row.leads += 1);
        for node in copies {
            rows.entry(node).and_modify(|row| row.holds += 1);
        }
    }
    // The map does not name the owner of a thin seat, whose copy must be kept all the same.
    for seat in survey.thin_seats().values() {
        rows.entry(seat.owner).and_modify(|row| row.holds += 1);
    }
    let has_sites = rows.values().any(|row| row.member.site.is_some());
    let column = |site: &str| if has_sites { format!("{site:<10}  ") } else { String::new() };
    let mut text = format!(
        "node  state          {}rack        group  leads  holds  address\n",
        column("site")
    );
    for Shown { member, up, group, leads, holds } in rows.values() {
        let Member { node, address, rack, site, state, is_given_up, .. } = member;
        let (site, rack) = (column(site.as_deref().unwrap_or("-")), rack.as_deref().unwrap_or("-"));
        let state = match state {
            MemberState::Draining if member.is_client => "client".into(),
            MemberState::Active if member.is_cordoned => "cordoned".into(),
            _ => format!("{state:?}").to_lowercase(),
        };
        let state = match up {
            Some(false) if *is_given_up => "given-up,DOWN".into(),
            Some(false) => state + ",DOWN",
            _ => state,
        };
        let _ = writeln!(
            text,
            "{node:<4}  {state:<13}  {site}{rack:<10}  {group:<5}  {leads:<5}  {holds:<5}  {address}"
        );
    }
    print(&if json { serde_json::to_string(&rows.values().collect::<Vec<_>>())? } else { text });
    Ok(())
}

impl Subject {
    /// Changes the node's state, and follows the copies that this sets moving.
    fn set(&self, state: MemberState, may_hold_copies: bool) -> Result<()> {
        let (node, cluster) = (self.node, Cluster::behind(&or_only_mount(self.mount.as_deref())?)?);
        let members = cluster.members()?;
        let member = members.iter().find(|member| member.node == node);
        let member =
            member.with_context(|| format!("there is no node {node}: see `emberfs node list`"))?;
        ensure!(
            !member.is_client || state == MemberState::Forgotten,
            "node {node} was enrolled as a client, and never holds copies. To use its server otherwise, enroll it under a new number"
        );
        ensure!(
            (member.state, state) != (MemberState::Forgotten, MemberState::Draining),
            "node {node} has been forgotten; `drain --undo` takes it back"
        );
        let mut held = Vec::new();
        if state != MemberState::Active {
            let volumes = if member.is_client { Vec::new() } else { cluster.volumes()? };
            // A drain finds the lent seats as it goes, and need not wait for a survey.
            let asked =
                if self.dry_run || state == MemberState::Forgotten { &members[..] } else { &[] };
            let redundancy = Survey::take(&cluster.config, asked)?.redundancy();
            let with = |stakes: &[Stake]| -> Vec<_> {
                volumes
                    .iter()
                    .filter(|it| stakes.contains(&redundancy.stake(it, node)))
                    .cloned()
                    .collect()
            };
            held = with(&[Stake::Member, Stake::Owner]);
            ensure!(
                held.is_empty() || may_hold_copies,
                "node {node} holds {} copies; drain it first, or give --abandon-copies",
                held.len()
            );
            if let Some(Placement { path, .. }) = with(&[Stake::Unknown]).first() {
                ensure!(
                    may_hold_copies,
                    "node {node} may have lent its seat in {path}, whose copies do not answer; start them, or give --abandon-copies"
                );
            }
            if state == MemberState::Forgotten && !held.is_empty() {
                admin::ask(&or_only_mount(self.mount.as_deref())?, &Request::CheckDown(node))?;
            }
            ensure!(
                Fleet::new(&members).active().filter(|&other| other != node).count() >= COPIES,
                "{COPIES} other nodes must be active to hold the copies; enroll another first"
            );
        }
        let word = format!("{state:?}").to_lowercase();
        if self.dry_run {
            for placement in &held {
                let facts = json!({ "volume": placement.volume, "path": placement.path });
                print_with(&format!("Would move its copy of {}.", placement.path), facts);
            }
            print(&format!("Node {node} would be {word}."));
            return Ok(());
        }
        store_member(&*cluster.map, Some(member), Member { state, ..member.clone() })?;
        print_with(&format!("Node {node} is {word}."), json!({ "node": node, "state": state }));
        if state == MemberState::Forgotten {
            print(&format!(
                "Its files can undo this until `emberfs keys revoke {node}` has run, as it does with --remote."
            ));
        }
        if state == MemberState::Active {
            return Ok(());
        }
        held.retain(|it| it.copies.contains(&node));
        follow_moves(&cluster, node, held)?;
        follow_late_copies(&cluster, node, state)
    }
}

/// Waits until no copy is on its way to the node, those that have arrived have left again, and full
/// copies have the seats that it had lent.
/// Fails if no primary will say that of some volume.
fn follow_late_copies(cluster: &Cluster, node: NodeId, state: MemberState) -> Result<()> {
    let (mut reported, mut awaited, mut unheard) = (None, None, BTreeMap::new());
    loop {
        // A primary knows of a new copy before the map does, so it is asked first.
        let survey = survey_during_drain(cluster, node)?;
        let source = survey.answers().find(|it| it.1.replica_nodes.contains(&node)).map(|it| it.0);
        let (volumes, redundancy) = (cluster.volumes()?, survey.redundancy());
        let owned = volumes.iter().find(|it| {
            redundancy.stake(it, node) == Stake::Owner && redundancy.is_served(it.volume)
        });
        // Before version 6, a seat forgets its owner when its thin copy begins to be filled in.
        let unfilled = volumes.iter().find(|it| redundancy.is_unfilled(it));
        let held: Vec<_> = volumes.iter().filter(|it| it.copies.contains(&node)).cloned().collect();
        let earlier = std::mem::take(&mut unheard);
        if !held.is_empty() {
            follow_moves(cluster, node, held)?;
        } else if let Some(Placement { volume, .. }) = owned {
            if reported.replace(node) != Some(node) {
                print(&format!(
                    "Waiting for full copies to replace the thin ones in node {node}'s seats, as in volume {volume}. \
                     With sites, that takes another node in the same site."
                ));
            }
            thread::sleep(SURVEY_EVERY);
        } else if let Some(Placement { volume, path, .. }) = unfilled {
            if awaited.replace(*volume) != Some(*volume) {
                print(&format!(
                    "Waiting for a copy of {path} to be filled in, since it may replace node {node}'s."
                ));
            }
            thread::sleep(SURVEY_EVERY);
        } else if let Some(source) = source {
            if reported.replace(source) != Some(source) {
                print(&format!("Waiting for a copy that node {source} is making on node {node}."));
            }
            thread::sleep(SURVEY_EVERY);
        } else {
            let mut unserved = volumes;
            unserved.retain(|it| !redundancy.is_served(it.volume));
            // The peers refuse a forgotten node, so no copy reaches it.
            if unserved.is_empty() || state == MemberState::Forgotten {
                return Ok(());
            }
            for Placement { volume, path, primary, .. } in unserved {
                let since = earlier.get(&volume).copied().unwrap_or_else(Instant::now);
                ensure!(
                    since.elapsed() < CHECK_EVERY,
                    "node {node} holds no copy, but one of {path} may be on its way, since node {primary} does \
                     not report that it serves that. See `emberfs status --cluster`, and run this command again"
                );
                unheard.insert(volume, since);
            }
            thread::sleep(POLL);
        }
    }
}

/// Surveys the nodes, unless another command has ended the drain of `node`.
fn survey_during_drain(cluster: &Cluster, node: NodeId) -> Result<Survey> {
    let members = cluster.members()?;
    ensure!(
        !members.iter().any(|it| it.node == node && it.state == MemberState::Active),
        "another command has made node {node} active again"
    );
    Survey::take(&cluster.config, &members)
}

/// Waits until these volumes have left the node. Fails if all that remain stay without a primary,
/// since only a primary moves a copy.
fn follow_moves(cluster: &Cluster, node: NodeId, mut held: Vec<Placement>) -> Result<()> {
    let (total, mut checked, mut unserved) = (held.len(), Instant::now(), BTreeSet::new());
    while !held.is_empty() {
        if checked.elapsed() >= CHECK_EVERY {
            let served = survey_during_drain(cluster, node)?.served();
            let earlier = std::mem::take(&mut unserved);
            unserved.extend(held.iter().map(|it| it.volume).filter(|it| !served.contains_key(it)));
            let is_stuck =
                |it: &Placement| earlier.contains(&it.volume) && unserved.contains(&it.volume);
            ensure!(
                !held.iter().all(is_stuck),
                "node {node} still holds {} copies, such as that of {}, whose volumes have no primary. \
                 They will move by themselves once they have one: see `emberfs status --cluster`",
                held.len(),
                held[0].path
            );
            checked = Instant::now();
        }
        thread::sleep(POLL);
        let before = std::mem::take(&mut held);
        let mut moved = total - before.len();
        for Placement { volume, path, .. } in before {
            let now = cluster.placement(volume)?;
            if now.copies.contains(&node) {
                held.push(now);
            } else {
                moved += 1;
                let facts =
                    json!({ "volume": volume, "path": path, "moved": moved, "total": total });
                print_with(&format!("[{moved}/{total}] {path} has left node {node}."), facts);
            }
        }
    }
    Ok(())
}

/// A survey in which every volume is served. Any other would be taken for empty, and for having no thin copy.
fn survey_of_all(cluster: &Cluster, members: &[Member], volumes: &[Placement]) -> Result<Survey> {
    let began = Instant::now();
    loop {
        let survey = Survey::take(&cluster.config, members)?;
        let served = survey.served();
        let is_unserved = |it: &&Placement| !it.is_removed() && !served.contains_key(&it.volume);
        let Some(Placement { path, .. }) = volumes.iter().find(is_unserved) else {
            return Ok(survey);
        };
        ensure!(
            began.elapsed() < TAKEOVER_MAX,
            "no node reports that it serves {path}, so its size is unknown: see `emberfs status --cluster`"
        );
        thread::sleep(POLL);
    }
}

fn weights(survey: &Survey) -> Weights {
    let traffic = survey.answers().flat_map(|(_, summary)| &summary.traffic);
    let spaces = survey.served().into_iter();
    Weights {
        calls: traffic
            .filter_map(|(&volume, it)| Some((volume, it.recent_calls_per_second?)))
            .collect(),
        bytes: spaces
            .filter_map(|(volume, (_, space))| Some((volume, space?.used.bytes)))
            .collect(),
        disks: survey.answers().filter_map(|(node, it)| Some((node, it.disk_bytes?))).collect(),
        full: survey.full_disks(),
    }
}

impl Rebalance {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&or_only_mount(self.mount.as_deref())?)?;
        let volumes = cluster.volumes()?;
        let mut members = cluster.members()?;
        let survey = survey_of_all(&cluster, &members, &volumes)?;
        // The map names a thin copy in place of its seat's owner, so any plan would be wrong.
        let owners: BTreeSet<_> = survey.thin_seats().values().map(|seat| seat.owner).collect();
        ensure!(
            owners.is_empty(),
            "thin copies have the seats of nodes {}. Bring those nodes back, or drain them, first",
            crate::list(&owners)
        );
        for member in &mut members {
            // Such a node would only hand its volumes over again.
            let answer = survey.of(member.node);
            member.is_cordoned |= matches!(answer, Some(Ok(it)) if it.straggler || it.disk_full);
        }
        let (fleet, weights) = (Fleet::new(&members), weights(&survey));
        let targets = emberfs_placement::rebalance(&fleet, &volumes, &weights);
        imbalance(&fleet).inspect(|it| eprintln!("emberfs: {it}"));
        if !weights.full.is_empty() {
            let nodes = crate::list(&weights.full);
            eprintln!("emberfs: these nodes get no copies, as their disks are full: {nodes}");
        }
        if targets.is_empty() {
            print("The volumes are spread evenly.");
        }
        let volumes: BTreeMap<_, _> = volumes.iter().map(|found| (found.volume, found)).collect();
        let moves = targets.into_iter().map(|target| (volumes[&target.volume].clone(), target));
        crate::moves::carry_out(&cluster, moves.collect(), self.dry_run)
    }
}
