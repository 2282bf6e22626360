//! Access to a running cluster for an operator's command, through one node and the map that it
//! uses.

use std::collections::{BTreeSet, VecDeque};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use emberfs_admin::{self as admin, Config, Request, Response, mounts};
use emberfs_map::Map;
use emberfs_map::Swap;
use emberfs_placement::{Fleet, Step, Target};
use emberfs_types::{
    AdminOp, Answer, FileId, InodeId, Junction, JunctionStage, NodeId, Placement, Reply, ThinSeat,
    TrashOp, VolumeId,
};
use emberfs_types::{Member, MemberState};

use crate::output::print_with;
use crate::presence::absent;
use crate::survey::Survey;
use crate::{list, status};

/// A request can be lost, or given up by a primary whose replica lags.
const REPEAT: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(20);
/// Long enough for a takeover to end first, and for the new primary to catch up.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);
/// The command cannot tell a slow copy from a stuck one, so the operator is only reminded.
const REMIND_EVERY: Duration = Duration::from_secs(30);
/// How long a node that is waited for has to start, before it is looked for.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const MAP_TIMEOUT: Duration = Duration::from_secs(15);
const UNDER_WAY_MAX: usize = 256;
/// A node takes in copies at a fixed rate however many there are, but small ones mostly wait.
const COPIES_TO_ONE_NODE_MAX: usize = 16;

pub struct Cluster {
    pub config: Config,
    pub map: Arc<dyn Map>,
}

/// A volume on its way to a target.
struct Move {
    target: Target,
    /// The node that is copied from, and those that are copied to, if any.
    source: NodeId,
    joining_nodes: Vec<NodeId>,
    step: Option<Step>,
    since: Instant,
    ask_at: Instant,
    remind_at: Instant,
    probe_at: Instant,
}

impl Cluster {
    /// The cluster whose mount holds `path`, for a command that changes it. The node logs the command.
    pub fn behind(path: &Path) -> Result<Self> {
        let cluster = Self::for_reading(path)?;
        admin::ask(path, &Request::Audit)?;
        Ok(cluster)
    }

    /// The cluster whose mount holds `path`, for a command that changes nothing.
    pub fn for_reading(path: &Path) -> Result<Self> {
        Self::configured_in(&status::config_file(path)?)
    }

    /// The cluster of the node that this file configures. The node need not be running.
    pub fn configured_in(file: &Path) -> Result<Self> {
        let owner = std::fs::metadata(file).map_or(0, |file| file.uid());
        anyhow::ensure!(
            [0, owner].contains(&rustix::process::geteuid().as_raw()),
            "only root or the node's own user may use the map: try sudo"
        );
        let config = Config::load(file)?;
        Ok(Self { map: config.open_map()?, config })
    }

    pub fn members(&self) -> Result<Vec<Member>> {
        with_retries(|| self.map.members())
    }

    /// Those of `members` that cannot take a copy, because they are down, revoked or without their disks.
    pub fn unusable(&self, mut members: Vec<Member>) -> Result<BTreeSet<NodeId>> {
        let mut nodes = absent(&members);
        members.retain(|member| !nodes.contains(&member.node));
        let survey = Survey::take(&self.config, &members)?;
        nodes.extend(survey.answers().filter(|it| it.1.lacks_disk).map(|it| it.0));
        nodes.extend(survey.refused());
        Ok(nodes)
    }

    /// Fails if the map is full, so that a command begins nothing that it could not finish.
    pub fn expect_writable(&self) -> Result<()> {
        match with_retries(|| self.map.alarm())? {
            Some(alarm) => bail!("the map refuses writes ({}): see `emberfs doctor`", alarm.trim()),
            None => Ok(()),
        }
    }

    pub fn fleet(&self) -> Result<Fleet> {
        Ok(Fleet::new(&self.members()?))
    }

    pub fn volumes(&self) -> Result<Vec<Placement>> {
        Ok(with_retries(|| self.map.list())?
            .into_iter()
            .filter(|found| !found.is_removed())
            .collect())
    }

    /// As [`Self::volumes`], with the paths at which the nodes show them.
    pub fn shown_volumes(&self) -> Result<Vec<Placement>> {
        let mut volumes = self.volumes()?;
        emberfs_admin::resolve_paths(&mut volumes);
        Ok(volumes)
    }

    pub fn placement(&self, volume: VolumeId) -> Result<Placement> {
        with_retries(|| self.map.read(volume))?
            .with_context(|| format!("the map has no volume {volume}"))
    }

    /// Changes a volume's entry by compare-and-swap, starting from `old`. `change` is applied again
    /// whenever another writer has won, and returns `None` if there is nothing left to do.
    pub fn update(
        &self,
        mut old: Placement,
        change: impl Fn(&Placement) -> Option<Placement>,
    ) -> Result<()> {
        while let Some(new) = change(&old) {
            match with_retries(|| self.map.swap(&old, &new))? {
                Swap::Won => break,
                Swap::Lost(found) => old = found,
            }
        }
        Ok(())
    }

    /// Has the volume's primary carry out an administrative operation on `dir`.
    pub fn administer(&self, dir: FileId, step: AdminOp) -> Result<Answer> {
        match admin::ask_at(&self.config.runtime_dir(), &Request::VolumeAdmin(dir, step))? {
            Response::VolumeAdmin(answer) => Ok(answer),
            other => Err(other.unexpected().into()),
        }
    }

    /// Makes many calls about a volume's trash, each in a directory. They may be carried out in any order.
    pub fn administer_trash(
        &self,
        volume: VolumeId,
        calls: &[(InodeId, TrashOp)],
    ) -> Result<Vec<Answer>> {
        let mut all = Vec::new();
        for calls in calls.chunks(admin::TRASH_CALLS_MAX) {
            match admin::ask_at(
                &self.config.runtime_dir(),
                &Request::TrashCalls(volume, calls.into()),
            )? {
                Response::TrashCalls(answers) => all.extend(answers),
                other => return Err(other.unexpected().into()),
            }
        }
        Ok(all)
    }

    /// Takes the record that `parent` keeps of a volume inside it to `stage`, and returns it.
    pub fn advance_junction(
        &self,
        parent: VolumeId,
        volume: VolumeId,
        stage: JunctionStage,
    ) -> Result<Option<Box<Junction>>> {
        match self.administer(FileId::root_of(parent), AdminOp::Advance(volume, stage))? {
            Ok(Reply::Junction(junction)) => Ok(junction),
            other => bail!("the volume around it does not answer ({other:?}); try again"),
        }
    }

    /// The record that `parent` keeps of a volume inside it.
    pub fn junction(&self, parent: VolumeId, volume: VolumeId) -> Result<Option<Box<Junction>>> {
        self.advance_junction(parent, volume, JunctionStage::Creating)
    }

    /// A path on this machine as the cluster names it. That goes by the names alone, so it refuses
    /// `..` after a name, which may be a symbolic link.
    pub fn inside(&self, path: &Path) -> Result<String> {
        let mut names = path.components().skip_while(|it| !matches!(it, Component::Normal(_)));
        ensure!(
            names.all(|it| it != Component::ParentDir),
            "{} has `..` after a name; give the path without it",
            path.display()
        );
        let ours = self.config.runtime_dir();
        let found = mounts::containing(path)?.filter(|(mount, _)| mount.runtime_dir == ours);
        let problem = |what| format!("{} is not {what}", path.display());
        let (_, inside) = found.with_context(|| problem("in the same mount as the first path"))?;
        inside.into_os_string().into_string().ok().with_context(|| problem("UTF-8"))
    }

    /// The inverse of [`Self::inside`].
    pub fn path(&self, inside: impl AsRef<Path>) -> PathBuf {
        self.config.mount.components().chain(inside.as_ref().components().skip(1)).collect()
    }

    /// Takes each volume to its target, and says so as they arrive. A node gives copies to one other at a
    /// time. Moves to a node that is down are passed over, and reported at the end. It can be
    /// interrupted at any point, and run again.
    pub fn carry_out(&self, targets: Vec<(Placement, Target)>, is_dry_run: bool) -> Result<()> {
        let total = targets.len();
        self.expect_full_successors(&targets)?;
        if is_dry_run {
            for (from, to) in &targets {
                let copies = to.copies.iter().filter(|node| !from.copies.contains(node)).count();
                let text =
                    format!("Would move {}: {} ({copies} to copy).", from.path, describe(to));
                print_with(&text, facts(&from.path, to));
            }
            return Ok(());
        }
        self.expect_writable()?;
        let mut waiting: VecDeque<_> = targets.into_iter().map(Move::new).collect();
        let (mut under_way, mut arrived) = (Vec::<Move>::new(), 0);
        let (fleet, mut down) = (self.fleet()?, BTreeSet::new());
        while !waiting.is_empty() || !under_way.is_empty() {
            for _ in 0..waiting.len() {
                let next = waiting.pop_front().expect("it has been counted");
                if under_way.len() < UNDER_WAY_MAX && next.can_join(&under_way) {
                    under_way.push(next);
                } else {
                    waiting.push_back(next);
                }
            }
            for mut planned_move in std::mem::take(&mut under_way) {
                let placement = self.placement(planned_move.target.volume)?;
                let path = &placement.path;
                if self
                    .advance(&fleet, &mut planned_move, &placement)
                    .with_context(|| format!("cannot move {path}"))?
                {
                    arrived += 1;
                    let to = &planned_move.target;
                    print_with(
                        &format!("[{arrived}/{total}] {path}: {}.", describe(to)),
                        facts(path, to),
                    );
                } else {
                    under_way.push(planned_move);
                }
            }
            down.extend(self.absent_destinations(&mut under_way)?);
            let can_arrive = |it: &Move| it.destinations().all(|node| !down.contains(&node));
            under_way.retain(can_arrive);
            waiting.retain(can_arrive);
            thread::sleep(if under_way.is_empty() { Duration::ZERO } else { POLL });
        }
        ensure!(
            arrived == total,
            "{} of {total} moves were skipped, as these nodes are down: {}. Start or drain them, unless they have just been drained",
            total - arrived,
            list(down)
        );
        Ok(())
    }

    /// Fails if a target's primary has only a thin copy, or has lent its seat to one.
    fn expect_full_successors(&self, targets: &[(Placement, Target)]) -> Result<()> {
        let mut primaries = self.members()?;
        primaries.retain(|member| targets.iter().any(|(from, _)| from.primary == member.node));
        let seats = Survey::take(&self.config, &primaries)?.thin_seats();
        for (Placement { volume, path, .. }, target) in targets {
            let Some(&ThinSeat { node, owner, .. }) = seats.get(volume) else { continue };
            ensure!(
                ![node, owner].contains(&target.copies[0]),
                "cannot move {path} there, while a thin copy on node {node} has node {owner}'s seat"
            );
        }
        Ok(())
    }

    /// The nodes that are down, revoked or drained, of those that have been waited for a while.
    fn absent_destinations(&self, under_way: &mut [Move]) -> Result<BTreeSet<NodeId>> {
        let (now, mut awaited) = (Instant::now(), BTreeSet::new());
        for planned_move in under_way.iter_mut().filter(|planned_move| planned_move.probe_at <= now)
        {
            planned_move.probe_at = now + START_TIMEOUT;
            awaited.extend(planned_move.destinations());
        }
        if awaited.is_empty() {
            return Ok(awaited);
        }
        let members = self.members()?.into_iter().filter(|it| awaited.contains(&it.node));
        let (active, drained): (Vec<_>, Vec<_>) =
            members.partition(|it| it.state == MemberState::Active);
        Ok(self.unusable(active)?.into_iter().chain(drained.iter().map(|it| it.node)).collect())
    }

    /// Asks for the next step if it is time to. Returns whether the volume has arrived.
    fn advance(
        &self,
        fleet: &Fleet,
        planned_move: &mut Move,
        placement: &Placement,
    ) -> Result<bool> {
        ensure!(!placement.is_removed(), "it has been removed");
        let Some(step) = planned_move.target.next_step(fleet, placement) else { return Ok(true) };
        let now = Instant::now();
        if planned_move.step.replace(step) != Some(step) {
            planned_move.probe_at = now + START_TIMEOUT;
            (planned_move.since, planned_move.ask_at, planned_move.remind_at) =
                (now, now, now + REMIND_EVERY);
        }
        match step {
            Step::HandOver(to) => ensure!(
                now - planned_move.since < HANDOVER_TIMEOUT,
                "is node {to} up and in sync? See `emberfs status`"
            ),
            Step::Replace { joining, .. } if now >= planned_move.remind_at => {
                planned_move.remind_at = now + REMIND_EVERY;
                let Placement { path, primary, .. } = placement;
                eprintln!(
                    "{path} is not yet on node {joining}; `emberfs status` on node {primary} says why."
                );
            }
            Step::Replace { .. } => {}
        }
        if now >= planned_move.ask_at {
            planned_move.ask_at = now + REPEAT;
            let request =
                Request::Step { volume: placement.volume, primary: placement.primary, step };
            match admin::ask_at(&self.config.runtime_dir(), &request) {
                Ok(_) | Err(admin::Error::Refused(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(false)
    }
}

impl Move {
    fn new((from, target): (Placement, Target)) -> Self {
        let new = target.copies.iter().copied().filter(|node| !from.copies.contains(node));
        let (source, joining_nodes, now) = (from.primary, new.collect(), Instant::now());
        Self {
            target,
            source,
            joining_nodes,
            step: None,
            since: now,
            ask_at: now,
            remind_at: now,
            probe_at: now + START_TIMEOUT,
        }
    }

    /// The nodes that must be up for it to arrive.
    fn destinations(&self) -> impl Iterator<Item = NodeId> {
        self.joining_nodes.iter().copied().chain([self.target.copies[0]])
    }

    /// Whether it can start without any node sending faster than one node takes in.
    fn can_join(&self, under_way: &[Self]) -> bool {
        let copying = || under_way.iter().filter(|other| !other.joining_nodes.is_empty());
        let has_room = |node| {
            copying().filter(|other| other.joining_nodes.contains(node)).count()
                < COPIES_TO_ONE_NODE_MAX
        };
        let has_other_target =
            |other: &Self| other.source == self.source && other.joining_nodes != self.joining_nodes;
        self.joining_nodes.is_empty()
            || (self.joining_nodes.iter().all(has_room) && !copying().any(has_other_target))
    }
}

/// Stores a node's entry. Fails if the map has kept a later one instead.
pub fn store_member(map: &dyn Map, member: &Member) -> Result<()> {
    with_retries(|| map.set_member(member))?;
    let is_alike =
        |it: &Member| *it == Member { version: it.version, tenure: it.tenure, ..member.clone() };
    ensure!(
        with_retries(|| map.members())?.iter().any(is_alike),
        "node {}'s entry in the map has been changed meanwhile; run this command again",
        member.node
    );
    Ok(())
}

/// Repeats a call to the map, so that one election in etcd does not end an hour's work.
pub fn with_retries<T>(call: impl Fn() -> Result<T, emberfs_map::Error>) -> Result<T> {
    let start = Instant::now();
    loop {
        match call() {
            Err(emberfs_map::Error::Unreachable(_)) if start.elapsed() < MAP_TIMEOUT => {
                thread::sleep(REPEAT);
            }
            outcome => return Ok(outcome?),
        }
    }
}

/// Gives etcd's answer, or its refusal. Unlike [`with_retries`], this repeats a call only while etcd
/// is slow or has no leader, which says nothing about an address or a certificate.
pub fn until_decided<T>(
    call: impl Fn() -> Result<T, emberfs_map::Error>,
) -> Result<Result<T, emberfs_map::Error>> {
    let is_slow = |why: &str| ["timed out", "leader"].iter().any(|it| why.contains(it));
    with_retries(|| match call() {
        Err(error) if is_slow(&error.to_string()) => Err(error),
        decided => Ok(decided),
    })
}

fn facts(path: &str, Target { volume, copies }: &Target) -> serde_json::Value {
    serde_json::json!({ "volume": volume, "path": path, "primary": copies[0], "replicas": copies[1..] })
}

fn describe(target: &Target) -> String {
    format!("led by node {} with replicas on {}", target.copies[0], list(&target.copies[1..]))
}

/// Polls until the answer is `Some`, and gives up after a minute.
pub fn wait_for<T>(what: &str, mut poll: impl FnMut() -> Option<T>) -> Result<T> {
    let deadline = Instant::now() + Duration::from_mins(1);
    loop {
        if let Some(answer) = poll() {
            return Ok(answer);
        }
        ensure!(Instant::now() < deadline, "timed out after a minute, waiting for {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_change_of_a_node_fails_if_a_later_entry_has_overtaken_it() {
    let dir = tempfile::tempdir().unwrap();
    let map = emberfs_map::Embedded::open(dir.path()).unwrap();
    let read = Member::new(NodeId(1), "mail1:7400".into());
    store_member(&map, &Member { version: 2, ..read.clone() }).unwrap();
    let draining = Member { state: MemberState::Draining, ..read.clone() };
    assert!(store_member(&map, &draining.replacing(Some(&read))).is_err());
}
