//! Derives a node's health from its status: each problem, its severity, and its remedy.
//!
//! `emberfs status`, the readiness endpoint and the metrics all use this module, so they cannot
//! disagree. It covers the volumes that the node holds or uses, as that node sees them.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_engine::Unfinished;
use emberfs_replication::{FillIn, ReplicaStatus, RoleName, VolumeStatus, WaitingFor};
use emberfs_types::{JunctionStage, NodeId, ThinSeat, VolumeId};
use serde::{Deserialize, Serialize};

use crate::certificate;
use crate::redundancy::is_being_repaired;
use crate::status::Status;

/// Above this, writers are being paced noticeably.
const JOURNAL_HIGH: f64 = 0.8;

/// A node is degraded for this long after it had no room for a process that has the library.
const SHORTAGE_SECONDS: u64 = 60;

/// How many closed directories are reported. The status as JSON has them all.
const UNFINISHED_MAX: usize = 64;

const UNREPAIRABLE: &str = "Some blocks are damaged on every copy that can be reached, and give EIO. \
    Bring back any node that is down. If a copy has been replaced, move the volume back to that node. \
    Otherwise see \"Damaged blocks\" in the runbook.";

const BARE_PRIMARY: &str = "Old mail gives EIO, because the primary cannot reach its slow disk, and no \
    other copy has taken over. Bring back a disk or a node.";

const ONE_SITE: &str = "One site or rack confirms new mail alone, since the copy elsewhere is away, \
    sick or behind. Its loss would cost that mail. Bring that copy back.";

const ONE_FULL_COPY: &str = "Only the primary is known to have the old mail, since the one other copy \
    that works is thin. Bring back a full copy, and keep the disks of those that are away.";

/// Commands recognize these two in a [summary](crate::summary::Summary), so their words must stay.
pub(crate) const MAP_NOT_LOADED: &str =
    "This node has not loaded the map yet. Check etcd, and `map` in the configuration.";
pub(crate) const MAP_DOWN: &str =
    "The map does not answer, or is full, so a failed primary cannot be replaced. Check etcd.";

/// From best to worst. The values are exit codes, and those that monitoring systems expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Nothing needs attention.
    Healthy = 0,
    /// Every volume is served, but with reduced redundancy or capacity.
    Degraded = 1,
    /// Some volume cannot be reached from this node.
    Unavailable = 2,
}

/// Something that is wrong.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    /// How badly.
    pub health: Health,
    /// What it is, and what to do about it.
    pub what: String,
    /// The volumes that have it. Empty if it concerns the node as a whole.
    pub volumes: Vec<VolumeId>,
    /// Whether it may keep some files from every node, although it names no volume.
    #[serde(default)]
    pub hides_files: bool,
}

impl Status {
    fn setting_problems(&self) -> impl Iterator<Item = String> {
        let kept = "This node has kept its previous settings, because its configuration file cannot be \
                    used. Run `emberfs doctor`, correct the file, and reload.";
        let no_http = self.http_error.iter().map(|error| {
            format!(
                "This node serves no HTTP, which routing and monitoring need ({error}). Free that \
                 address, or correct `http` and reload."
            )
        });
        no_http.chain(self.unapplied.is_file_refused.then(|| kept.into()))
    }

    /// Everything that is wrong, worst first.
    pub fn problems(&self) -> Vec<Problem> {
        // One lost node causes the same problem for many volumes, so report it once.
        let mut found = BTreeMap::<(Health, String), Vec<VolumeId>>::new();
        found.extend(self.own_problems().map(|problem| (problem, Vec::new())));
        let expiry =
            self.certificate_seconds_left.and_then(|it| certificate::warning(self.node, it));
        found.extend(expiry.map(|what| ((Health::Degraded, what), Vec::new())));
        if self.keys.as_ref().is_some_and(|keys| keys.is_revoked) {
            let what = "This node's certificate has been revoked, so its peers refuse it. See \"A node's files are stolen\" in the runbook.";
            found.insert((Health::Unavailable, what.into()), Vec::new());
        }
        if let Some(reason) = &self.absence {
            let what = format!("This node serves its mount without its copies, because {reason}.");
            found.insert((Health::Degraded, what), Vec::new());
        }
        found.extend(self.setting_problems().map(|what| ((Health::Degraded, what), Vec::new())));
        for (reason, count) in &self.library.fallbacks {
            if reason.is_shortage() && count.seconds_ago < SHORTAGE_SECONDS {
                let what =
                    format!("Some processes use the mount, which is slow: {}.", reason.advice());
                found.insert((Health::Degraded, what), Vec::new());
            }
        }
        // A thin copy may have had to go beside another, and is reported by itself.
        let copies = &self.engine.replication.volumes;
        let mut shared_racks = self.shared_racks.clone();
        shared_racks.retain(|&volume| {
            !copies.iter().any(|it| it.volume == volume && it.thin_seat.is_some())
        });
        if !shared_racks.is_empty() {
            let what = "Two copies are in one rack or site, whose loss would stop the volume. \
                        Add a server in another if there is none, and run `emberfs rebalance`.";
            found.insert((Health::Degraded, what.into()), shared_racks);
        }
        if let Some(version) = self.unsupported_protocol {
            let what = format!(
                "The cluster is at protocol version {version}, which this node's release does not \
                 support, so its peers refuse it. Upgrade it."
            );
            found.insert((Health::Unavailable, what), Vec::new());
        }
        for copy in self.engine.replication.volumes.iter().filter(|copy| !copy.left_over) {
            let outage = copy.waiting_for.iter().map(|cause| self.outage(copy, cause));
            let outage = outage.chain(unreadable(copy)).map(|what| (Health::Unavailable, what));
            let risks = self.risks(copy).into_iter().map(|what| (Health::Degraded, what));
            for problem in outage.chain(risks) {
                found.entry(problem).or_default().push(copy.volume);
            }
        }
        self.add_remnants(&mut found);
        for &volume in &self.engine.undecodable {
            let what = "This release cannot decode the volume's metadata, so it is not served. Keep its \
                        copies, and install a release that can.";
            found.entry((Health::Unavailable, what.into())).or_default().push(volume);
        }
        // The map may not list these volumes, so the problems are given as the node's own.
        let mut hiding = BTreeSet::new();
        for copy in self.engine.replication.volumes.iter().filter(|copy| copy.falsely_removed) {
            let what = format!(
                "The map says that volume {} ({}) is removed, but this node has had no order to \
                 remove it, and keeps its copy. Start the other copies, which settle that. If it was \
                 removed, drain this node and empty its disk. If nobody \
                 ran `emberfs volume remove`, find out who can write to etcd.",
                copy.volume,
                self.path_of(copy.volume)
            );
            hiding.insert(what);
        }
        for volume in self.engine.unlisted.iter().take(UNFINISHED_MAX) {
            hiding.insert(format!(
                "No listing leads to volume {volume}, because an accepted loss took the way to it, \
                 and that cannot be made again. Back the volume up or copy its files out, and then \
                 run `emberfs volume remove` on it."
            ));
        }
        for closed in self.engine.unfinished.iter().take(UNFINISHED_MAX) {
            // A directory is empty while a command works on it.
            if matches!(closed.stage, Some(JunctionStage::Creating | JunctionStage::Removing)) {
                found.insert((Health::Degraded, unfinished(closed)), Vec::new());
            } else {
                hiding.insert(unfinished(closed));
            }
        }
        found.extend(hiding.iter().map(|what| ((Health::Unavailable, what.clone()), Vec::new())));
        for backup in &self.backup.volumes {
            for what in backup.problems() {
                found.entry((Health::Degraded, what)).or_default().push(backup.volume);
            }
        }
        for (volume, _) in self.standby().filter(|(_, notes)| notes.failures > 1) {
            let what = "The standby cannot apply the backups. See `emberfs standby status`.";
            found.entry((Health::Degraded, what.into())).or_default().push(volume);
        }
        for volume in self.unreachable() {
            let what = "The primary is unreachable. Run `emberfs status` on a node that has a copy: see `emberfs volume list`.";
            found.entry((Health::Unavailable, what.into())).or_default().push(volume);
        }
        let problem = |((health, what), volumes)| Problem {
            health,
            hides_files: hiding.contains(&what),
            what,
            volumes,
        };
        found.into_iter().rev().map(problem).collect()
    }

    /// Adds the volumes and copies that have returned from a history which the cluster has lost.
    fn add_remnants(&self, found: &mut BTreeMap<(Health, String), Vec<VolumeId>>) {
        for entry in self.placements.iter().filter(|it| it.path.contains("/EMBERFS-DISPLACED-")) {
            let what = "The volume is from before an accepted loss, and a later one has taken its path. \
                        Move its files to where they belong, and run `emberfs volume remove` on it.";
            found.entry((Health::Degraded, what.into())).or_default().push(entry.volume);
        }
        for copy in self.engine.replication.volumes.iter().filter(|copy| copy.left_over) {
            let what = format!(
                "This node keeps an unused copy of volume {}, which was removed while the map lacked \
                 it. To free its space, drain this node and empty its disk.",
                copy.volume
            );
            found.insert((Health::Degraded, what), Vec::new());
        }
    }

    /// How bad the worst problem is.
    pub fn health(&self) -> Health {
        self.problems().first().map_or(Health::Healthy, |worst| worst.health)
    }

    /// Whether this node is worth sending clients to: it reaches at least one of its volumes. A
    /// volume that is down for everybody must not take every node that uses it out of service.
    pub fn is_ready(&self) -> bool {
        let (copies, routes) = (&self.engine.replication.volumes, &self.engine.routes);
        let reaches_one = match copies.as_slice() {
            [] => routes.is_empty() || routes.iter().any(|route| !route.unreachable),
            _ => copies.iter().any(|copy| copy.waiting_for.is_none()),
        };
        reaches_one
            && !self.is_cut_off
            && !self.is_refused()
            && !self.placements.is_empty()
            && !self.is_unmounted
    }

    fn is_refused(&self) -> bool {
        self.is_forgotten
            || self.unsupported_protocol.is_some()
            || self.keys.as_ref().is_some_and(|keys| keys.is_revoked)
    }

    /// A volume's top directory within the cluster's namespace.
    pub fn path_of(&self, volume: VolumeId) -> &str {
        self.placements.iter().find(|found| found.volume == volume).map_or("?", |found| &found.path)
    }

    /// The volumes that the node uses without holding a copy, and cannot reach.
    pub fn unreachable(&self) -> impl Iterator<Item = VolumeId> {
        let copies = &self.engine.replication.volumes;
        let lost = self.engine.routes.iter().filter(|route| route.unreachable);
        lost.map(|route| route.volume).filter(|&it| copies.iter().all(|copy| copy.volume != it))
    }

    fn own_problems(&self) -> impl Iterator<Item = (Health, String)> {
        [
            (
                self.placements.is_empty(),
                Health::Unavailable,
                MAP_NOT_LOADED,
            ),
            (
                self.is_forgotten,
                Health::Unavailable,
                "This node has been forgotten, so its peers refuse it. Stop it, or enroll this server \
                 under a new number.",
            ),
            (
                self.is_cut_off && !self.is_refused(),
                Health::Unavailable,
                "Calls on this node fail, since it reaches no volume. Check its network, and the other nodes.",
            ),
            (
                self.is_unmounted,
                Health::Unavailable,
                "This node's mount has been unmounted, moved or covered. Undo that, or restart the node.",
            ),
            (
                self.map_down && !self.placements.is_empty(),
                Health::Degraded,
                MAP_DOWN,
            ),
            (
                self.engine.replication.stalled,
                Health::Degraded,
                "This node's disk hangs, so it is handing its volumes over. Check the disk.",
            ),
            (
                self.engine.replication.space_low,
                Health::Degraded,
                "This node's disk is full, so it leaves its volumes to the other copies. Free some \
                 space, or enlarge the disk.",
            ),
            (
                self.engine.replication.slow,
                Health::Degraded,
                "This node's disk is very slow, so it leaves its volumes to the other copies. Check \
                 the disk.",
            ),
            (
                self.engine.replication.straggler,
                Health::Degraded,
                "This node answers its peers slowly, so it leaves its volumes to the other copies. See \
                 \"A slow node\" in the runbook.",
            ),
            (
                self.journal_fill > JOURNAL_HIGH,
                Health::Degraded,
                "The journal is nearly full, so heavy writers are slowed. If this lasts, check the disk.",
            ),
        ]
        .into_iter()
        .filter(|&(is_so, ..)| is_so)
        .map(|(_, health, what)| (health, what.into()))
        .chain(self.slow_disks.problems().map(|what| (Health::Degraded, what)))
        .chain(self.engine.replication.forks.iter().map(|&volume| {
            let what = format!(
                "This node keeps a fork of volume {volume} ({}), which may have confirmed writes that the \
                 volume lacks. See \
                 \"A volume has forked\" in the runbook.",
                self.path_of(volume)
            );
            (Health::Degraded, what)
        }))
    }

    fn outage(&self, copy: &VolumeStatus, cause: &WaitingFor) -> String {
        match cause {
            // The other nodes may be well, so they must not be given up.
            _ if self.unsupported_protocol.is_some() => {
                "This node's copy takes no part until the node is upgraded.".into()
            }
            WaitingFor::Map => {
                "No primary can be elected until the map answers. If this lasts, check etcd.".into()
            }
            WaitingFor::Confirmation => format!(
                "The map has been restored, and may name former copies. Start every node that you \
                 can, and then run: emberfs confirm-map {}",
                self.mount.display()
            ),
            WaitingFor::Loss(loss) => format!(
                "The copies on nodes {} are empty, damaged or given up, so confirmed writes may be \
                 missing. Bring their disks back and restart them. To see what going on without \
                 them would lose, run: emberfs accept-loss PATH",
                list(loss.nodes.iter().copied())
            ),
            WaitingFor::Records => {
                "The copies are sending each other the records that they lack. Leave them running."
                    .into()
            }
            WaitingFor::Promise(_) => {
                "Waiting a few seconds for the old primary's lease to expire.".into()
            }
            WaitingFor::Quorum
                if let Some(seat) = copy
                    .thin_seat
                    .filter(|_| copy.thin && copy.replicas.iter().any(|it| it.live)) =>
            {
                format!(
                    "This node's thin copy has the latest writes, and waits for a full copy to catch up. If both have \
                 lost their disks, start node {}, which has the old mail.",
                    seat.owner
                )
            }
            WaitingFor::Quorum if !copy.replicas.is_empty() => format!(
                "No second copy answers. Bring back one of nodes {}, or the network to it.",
                list(copy.replicas.iter().map(|replica| replica.node))
            ),
            WaitingFor::Quorum => {
                "No second copy answers. Bring back a node, or the network to it.".into()
            }
            WaitingFor::Copies(nodes) => match nodes.as_slice() {
                [] => "The copies are electing a primary.".into(),
                _ if copy.is_new() => format!(
                    "A new volume starts only once all three copies are ready. It waits for {} {}.",
                    if nodes.len() == 1 { "node" } else { "nodes" },
                    list(nodes.iter().copied())
                ),
                [node] => format!(
                    "Recovery waits for node {node}. Start it, or see its own status. If its copy \
                     will never return, stop it, and run: emberfs give-up {node} {}",
                    self.mount.display()
                ),
                _ => format!(
                    "Recovery waits for nodes {}. Start them, or check the network.",
                    list(nodes.iter().copied())
                ),
            },
        }
    }

    fn risks(&self, copy: &VolumeStatus) -> Vec<String> {
        let mut risks = Vec::new();
        let is_behind = !copy.trusted || copy.incomplete || copy.importing_from.is_some();
        if self.engine.replication.forks.contains(&copy.volume) {
            risks.push("This node's copy belongs to a fork, and is not used.".into());
        } else if copy.diverged {
            risks.push(
                "This node was given up, and has confirmed writes that the other copies lack. \
                 Its copy is kept, and not used. See \"A node that was given up returns\" in the runbook."
                    .into(),
            );
        } else if copy.withholds_import {
            risks.push(
                "This node's copy does not catch up, because it may have the last sound version of \
                 damaged data. See \"Damaged blocks\" in the runbook."
                    .into(),
            );
        } else if is_behind && copy.waiting_for.is_none() {
            risks.push("This node's copy is catching up by itself.".into());
        }
        if is_being_repaired(copy) {
            risks.push(
                "Damaged blocks are being repaired from a peer. Check this node's disk.".into(),
            );
        }
        if copy.bare {
            risks.push(
                "This node's copy cannot reach its slow disk, so it cannot serve old mail. See \
                 \"A failed slow disk\" in the runbook."
                    .into(),
            );
        }
        risks.extend(thin_seat(copy).into_iter().chain(beside_thin_copy(copy)));
        let has_room = |it: &&ReplicaStatus| !it.space_low && !it.degraded;
        if copy.out_of_space && copy.replicas.iter().filter(has_room).count() >= 2 {
            risks.push(
                "This node's disk is full, and it cannot hand the volume over, so writes fail. Free some \
                 space here, or bring etcd back."
                    .into(),
            );
        } else if copy.out_of_space {
            risks.push(
                "Fewer than two copies have free space, so writes fail. Delete files, or enlarge the disks."
                    .into(),
            );
        }
        // A volume refuses writes for lack of space only if its primary's disk is full, or each
        // replica is full or unusable. A replica with room must report the first case.
        if let Some(primary) = copy.primary.filter(|_| copy.primary_space_low) {
            risks.push(format!(
                "The disk of the primary, node {primary}, is full, so writes fail unless it can hand the \
                 volume over. Free some space there, and see `emberfs status --cluster`."
            ));
        }
        // Without a quorum no copy can be moved, and the outage has said what to do.
        for replica in copy.replicas.iter().filter(|_| copy.waiting_for.is_none()) {
            let node = replica.node;
            if replica.space_low {
                risks.push(format!(
                    "Node {node}'s disk is full, so the volume cannot lose another copy. Free some space, \
                     enlarge the disk, or move its copies: emberfs node drain {node} {}",
                    self.mount.display()
                ));
            } else if replica.slow {
                risks.push(format!(
                    "Node {node}'s disk is very slow, so the volume cannot lose another copy. Check the disk, \
                     or move its copies: emberfs node drain {node} {}",
                    self.mount.display()
                ));
            } else if !replica.live {
                risks.push(format!(
                    "Node {node} is unreachable, so the volume cannot lose another copy. Bring it back, or move \
                     its copies: emberfs node drain {node} {}",
                    self.mount.display()
                ));
            } else if replica.straggler {
                risks.push(format!(
                    "Node {node} answers slowly, so the loss of another copy would slow every fsync. See \
                     \"A slow node\" in the runbook."
                ));
            } else if replica.bare {
                risks.push(format!(
                    "Node {node}'s copy cannot reach its slow disk, so old mail has one copy less. Run \
                     `emberfs disk list` there."
                ));
            } else if copy.joining == Some(node) && copy.is_lending() {
                risks.push(format!("Node {node} is being given a thin copy."));
            } else if !replica.is_in_sync() {
                risks.push(format!(
                    "Node {node} is catching up. Until it has, the volume cannot lose another copy."
                ));
            }
        }
        risks
    }
}

/// What to do about a thin copy. The primary says that, unless the volume waits.
fn thin_seat(copy: &VolumeStatus) -> Option<String> {
    let ThinSeat { owner, .. } = copy.thin_seat?;
    let advice = match copy.role {
        _ if copy.waiting_for.is_some() => {
            "Keep that node's disks, which may have the last of the old mail"
        }
        _ if copy.fill_in == Some(FillIn::NoRoom) => {
            "Its node has no room for the old mail. Add a disk there, or a server"
        }
        _ if copy.fill_in.is_some() => "It is being made a full copy. Leave its node running",
        RoleName::Primary if copy.owner_answers => {
            "That node is up, and takes the seat back once it has caught up. If this lasts, run `emberfs status` there"
        }
        RoleName::Primary => "So old mail has one copy less. Bring that node back",
        _ => return None,
    };
    Some(format!(
        "A thin copy has node {owner}'s seat. {advice}, and see \"Thin copies\" in the runbook."
    ))
}

/// What a volume risks by going on after a second fault, which only a thin copy lets it do.
fn beside_thin_copy(copy: &VolumeStatus) -> impl Iterator<Item = String> {
    let is_served = copy.role == RoleName::Primary && copy.waiting_for.is_none();
    let mut others = copy.replicas.iter().filter(|it| copy.joining != Some(it.node));
    let has_second = others.any(|it| it.live && it.trusted && !it.thin && !it.bare);
    let risks = [
        (copy.confirms_in_one_site, ONE_SITE),
        (copy.thin_seat.is_some() && !has_second, ONE_FULL_COPY),
    ];
    risks.into_iter().filter(move |it| is_served && it.0).map(|it| it.1.into())
}

/// Why some of a volume's files give `EIO`, although it is served.
fn unreadable(copy: &VolumeStatus) -> impl Iterator<Item = String> {
    let is_stuck = copy.bare && copy.role == RoleName::Primary && copy.handing_to.is_none();
    let lost = copy.unrepairable.iter().map(|_| UNREPAIRABLE);
    lost.chain((is_stuck || copy.primary_bare).then_some(BARE_PRIMARY)).map(String::from)
}

fn unfinished(Unfinished { volume, stage, path }: &Unfinished) -> String {
    let place = path.as_ref().map(|path| format!(" ({path})")).unwrap_or_default();
    let cause = match stage {
        Some(JunctionStage::Creating) => {
            "its creation has not been finished. Start its nodes, and run `emberfs volume create \
             --resume` on it"
        }
        Some(JunctionStage::Live) => "the map has lost the volume. Start the nodes that hold it",
        Some(_) => "its removal has not been finished. Run `emberfs volume remove` on it again",
        None => {
            "the volume is closed. If its removal was interrupted, run `emberfs volume remove` on it \
             again. If its creation was, run `emberfs volume create --resume`"
        }
    };
    format!("The directory of volume {volume}{place} gives EIO, because {cause}.")
}

/// Sorts the nodes, so that volumes with the same problem get the same message.
fn list(nodes: impl Iterator<Item = NodeId>) -> String {
    let nodes: BTreeSet<_> = nodes.collect();
    nodes.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}
