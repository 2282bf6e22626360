//! A whole fleet in virtual time, on the shipped replicator, placement and planner. It loses a
//! node, repairs that, and loses a rack. With three sites it then loses one of those. Disks keep
//! nothing, and the map answers in 10 ms.
//!
//! `cargo run --release -p emberfs-placement --example outage -- NODES PER_RACK VOLUMES [sites]`

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{env, fs};

use bytes::Bytes;
use emberfs_placement::{Fleet, Order, Planner, Step};
use emberfs_replication::{Config, Message, Notice, Output, Replicator};
use emberfs_types::{
    Chunk, Event, ExportId, Incarnation, Instant, JournalMark, MapEvent, MapRequest, Member,
    NodeId, NullJournal, Placement, Position, Staged, StoreEvent, StoreJob, StoredCopy, VolumeId,
};

const NETWORK: Duration = Duration::from_micros(200);
const DISK: Duration = Duration::from_micros(500);
const MAP: Duration = Duration::from_millis(5);
/// A node plans this often, and writes to one in ten of the volumes that it leads.
const TICK: Duration = Duration::from_millis(200);
const GRACE: Duration = Duration::from_secs(2);

enum Input {
    Message(NodeId, Box<Message>),
    News(Box<Event>),
    MapAsked(MapRequest),
    Probe(NodeId),
    Answer(NodeId),
    Tick(u32),
    Alarm,
}

struct Node {
    core: Replicator<NullJournal>,
    planner: Planner,
    flushing: JournalMark,
    alarm: Instant,
    digested: BTreeMap<VolumeId, Position>,
    exports: BTreeMap<ExportId, Position>,
    /// Volumes that it has won, and not yet had the lease of.
    won: Vec<VolumeId>,
    peers: BTreeSet<NodeId>,
    sent: u64,
}

struct World {
    now: Instant,
    queue: BTreeMap<(Instant, u64), (NodeId, Input)>,
    serial: u64,
    fleet: Fleet,
    nodes: BTreeMap<NodeId, Node>,
    map: Vec<Placement>,
    /// The volumes whose primaries have died, and when their leases end.
    orphans: BTreeMap<VolumeId, Instant>,
    /// From the end of a lease until another node had one.
    gaps: Vec<Duration>,
}

impl World {
    fn new(members: &[Member], volumes: u32) -> Self {
        let (fleet, nodes, now) = (Fleet::new(members), members.len() as u32, Instant(1));
        let start = |node| {
            let config = Config { node, incarnation: Incarnation(1), log_bytes: 256 << 20 };
            let core =
                Replicator::new(config, NullJournal::default(), [].into(), [].into(), now, now);
            let (digested, exports, won, peers) = Default::default();
            let (planner, flushing, alarm) = (Planner::new(node, GRACE), JournalMark(0), now);
            (node, Node { core, planner, flushing, alarm, digested, exports, won, peers, sent: 0 })
        };
        let (queue, map, orphans, gaps) = Default::default();
        let all = fleet.active().map(start).collect();
        let mut world = Self { now, queue, serial: 0, fleet, nodes: all, map, orphans, gaps };
        let mut held = vec![0; nodes as usize + 1];
        for volume in (0..volumes).map(VolumeId) {
            let primary = NodeId(volume.0 % nodes + 1);
            let copies = world.fleet.place(volume, primary, |node| held[node.0 as usize]).unwrap();
            for node in &copies {
                held[node.0 as usize] += 1;
            }
            let placement = Placement { volume, primary, copies, ..Placement::default() };
            world.announce(&placement, &[]);
            world.map.push(placement);
        }
        for node in 1..=nodes {
            world.after(TICK * node / nodes, NodeId(node), Input::Tick(0));
        }
        world
    }

    fn after(&mut self, delay: Duration, node: NodeId, input: Input) {
        self.serial += 1;
        self.queue.insert((self.now + delay, self.serial), (node, input));
    }

    fn tell(&mut self, delay: Duration, node: NodeId, event: Event) {
        self.after(delay, node, Input::News(event.into()));
    }

    fn announce(&mut self, placement: &Placement, former: &[NodeId]) {
        for &node in placement.copies.iter().chain(former).collect::<BTreeSet<_>>() {
            self.tell(MAP, node, Event::Map(MapEvent::Seen(placement.clone())));
        }
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 < end) {
            let ((at, _), (id, input)) = next.remove_entry();
            self.now = at;
            if let Input::MapAsked(request) = input {
                self.answer_map(id, request);
            } else if let Some(mut node) = self.nodes.remove(&id) {
                self.hand_in(id, &mut node, input);
                self.carry_out(id, &mut node);
                self.nodes.insert(id, node);
            }
        }
        self.now = end;
    }

    fn answer_map(&mut self, asker: NodeId, request: MapRequest) {
        let answer = match request {
            MapRequest::Swap { old, new } if self.map[old.volume.0 as usize] == *old => {
                self.announce(&new, &old.copies);
                self.map[old.volume.0 as usize] = (*new).clone();
                MapEvent::Swapped(*new)
            }
            lost => MapEvent::Read(self.map[lost.volume().0 as usize].clone()),
        };
        self.tell(MAP, asker, Event::Map(answer));
    }

    fn hand_in(&mut self, id: NodeId, Node { core, planner, sent, .. }: &mut Node, input: Input) {
        let now = self.now;
        match input {
            Input::Message(from, message) => core.handle_message(now, from, *message),
            Input::News(event) => core.handle_event(now, *event),
            Input::Tick(count) => {
                core.turn(now);
                let copies = core.status(now).volumes;
                for copy in copies.iter().skip(count as usize % 10).step_by(10) {
                    if core.can_append(copy.volume, 4096) {
                        core.append(copy.volume, Bytes::from_static(&[0; 4096]));
                    }
                }
                for order in planner.decide(now, &self.fleet, &copies) {
                    if let Order::Step(volume, Step::Replace { leaving, joining }) = order {
                        _ = core.replace_copy(now, volume, leaving, joining);
                    }
                }
                for peer in planner.poll_probes(now, &self.fleet) {
                    *sent += 1;
                    self.after(NETWORK, peer, Input::Probe(id));
                }
                self.after(TICK, id, Input::Tick(count + 1));
            }
            Input::Probe(from) => {
                *sent += 1;
                self.after(NETWORK, from, Input::Answer(id));
            }
            Input::Answer(from) => planner.handle_answer(now, from),
            Input::Alarm | Input::MapAsked(_) => {}
        }
    }

    fn carry_out(&mut self, id: NodeId, node: &mut Node) {
        let (now, deadline) = (self.now, node.core.turn(self.now));
        if deadline < node.alarm || node.alarm <= now {
            node.alarm = deadline;
            self.after(deadline - now, id, Input::Alarm);
        }
        let written = node.core.journal_mut().0;
        if std::mem::replace(&mut node.flushing, written) != written {
            self.tell(DISK, id, Event::Flushed(written));
        }
        while let Some(output) = node.core.poll() {
            match output {
                Output::Send(to, message) => {
                    node.sent += 1;
                    node.peers.insert(to);
                    self.after(NETWORK, to, Input::Message(id, message.into()));
                }
                Output::Map(request) => self.after(MAP, id, Input::MapAsked(request)),
                Output::Store(job) => {
                    if let Some(event) = node.store(job) {
                        self.tell(DISK, id, Event::Store(event));
                    }
                }
                Output::Notice(Notice::Promoted { volume, .. }) => node.won.push(volume),
                Output::Notice(_) | Output::Remember(_) => {}
            }
        }
        for volume in node.won.extract_if(.., |volume| node.core.lease(*volume) > now) {
            self.gaps.extend(self.orphans.remove(&volume).map(|expired| now - expired));
        }
    }

    /// Reports what the busiest node does in a span of time.
    fn observe(&mut self, what: &str, span: Duration) {
        self.nodes.values_mut().for_each(|node| (node.sent, node.peers) = Default::default());
        self.run(span);
        let sent = self.nodes.values().map(|node| node.sent / span.as_secs());
        let (mean, most) =
            (sent.clone().sum::<u64>() / self.nodes.len() as u64, sent.max().unwrap());
        let peers = self.nodes.values().map(|node| node.peers.len()).max().unwrap();
        println!("{what}: {mean} messages/s a node, at most {most}; at most {peers} peers");
    }

    fn lose(&mut self, what: &str, lost: &[NodeId]) {
        for id in lost {
            let node = self.nodes.remove(id).expect("it is alive");
            let led = self.map.iter().filter(|placement| placement.primary == *id);
            self.orphans.extend(led.map(|it| (it.volume, node.core.lease(it.volume))));
        }
        let orphans: Vec<_> = self.orphans.keys().copied().collect();
        self.observe(what, Duration::from_secs(7));
        assert!(self.orphans.is_empty(), "{} volumes are not served", self.orphans.len());
        let successors: BTreeSet<_> =
            orphans.iter().map(|it| self.map[it.0 as usize].primary).collect();
        let worst = self.gaps.drain(..).max().unwrap();
        println!(
            "  {} volumes went to {} nodes, within {worst:.1?} of lease expiry",
            orphans.len(),
            successors.len()
        );
    }

    fn lose_and_repair(&mut self, what: &str, lost: &[NodeId]) {
        let start = self.now;
        self.lose(what, lost);
        while self.map.iter().flat_map(|it| &it.copies).any(|node| lost.contains(node)) {
            assert!(self.now - start < Duration::from_mins(2), "repair has stalled");
            self.run(TICK);
        }
        let clashes = |[a, b]: [NodeId; 2]| self.fleet.share_domain(a, b);
        let is_exposed =
            |it: &&Placement| (0..3).any(|k| clashes([it.copies[k], it.copies[(k + 1) % 3]]));
        let (exposed, took) = (self.map.iter().filter(is_exposed).count(), self.now - start);
        println!(
            "  three copies again after {took:.1?}; {exposed} volumes have two in one rack or site"
        );
    }
}

impl Node {
    fn store(&mut self, job: StoreJob) -> Option<StoreEvent> {
        Some(match job {
            StoreJob::Digest(volume, records) | StoreJob::DigestAhead(volume, records, _) => {
                let last = records.last()?.position;
                self.digested.insert(volume, last);
                StoreEvent::Digested(volume, last)
            }
            StoreJob::Checkpoint => {
                StoreEvent::Checkpointed(self.digested.clone().into_iter().collect())
            }
            StoreJob::BeginExport(id, volume, _) => {
                self.exports.insert(id, self.digested[&volume]);
                return None;
            }
            StoreJob::Export(id, _) => {
                let snapshot = self.exports.remove(&id)?;
                StoreEvent::Exported(
                    id,
                    Chunk {
                        is_loss_accepted: false,
                        snapshot,
                        epoch_ends: Vec::new(),
                        last: true,
                        damaged: Vec::new(),
                        body: Bytes::new(),
                    },
                )
            }
            StoreJob::Import(volume, Chunk { snapshot, .. }) => {
                self.digested.insert(volume, snapshot);
                let staged = Some(Staged::Whole);
                let stored = StoredCopy { digested: snapshot, staged, ..StoredCopy::default() };
                StoreEvent::Imported(volume, stored)
            }
            StoreJob::Unstage(volume) => StoreEvent::Unstaged(volume, StoredCopy::default()),
            StoreJob::Erase(volume, ..) => StoreEvent::Erased(volume, None),
            StoreJob::EndExport(_)
            | StoreJob::SeedExport(..)
            | StoreJob::Forfeit(_)
            | StoreJob::Fetch(_)
            | StoreJob::Warm(..)
            | StoreJob::Repair(..)
            | StoreJob::FlushPatches(_)
            | StoreJob::Backfill(..)
            | StoreJob::ReadOldBytes(..)
            | StoreJob::ReadPatch(..) => return None,
        })
    }
}

fn heap_kib() -> u32 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

fn main() {
    let arguments: Vec<u32> = env::args().skip(1).flat_map(|word| word.parse()).collect();
    let [nodes, per_rack, volumes] = arguments[..] else { panic!("give NODES PER_RACK VOLUMES") };
    let has_sites = env::args().any(|word| word == "sites");
    // The nodes of a site are numbered across its racks, as the guide advises.
    let rack = |k: u32| if has_sites { k % (nodes / per_rack) } else { k / per_rack };
    let member = |k: u32| Member {
        site: has_sites.then(|| (rack(k) % 3).to_string()),
        rack: Some(rack(k).to_string()),
        ..Member::new(NodeId(k + 1), String::new())
    };
    let (members, before): (Vec<_>, _) = ((0..nodes).map(member).collect(), heap_kib());
    let mut world = World::new(&members, volumes);
    world.run(Duration::from_secs(2));
    world.observe("steady", Duration::from_secs(4));
    println!("  {} KiB a node, with the simulator's share", (heap_kib() - before) / nodes);
    let those = |is_chosen: &dyn Fn(u32) -> bool| -> Vec<_> {
        (0..nodes - 1).filter(|&k| is_chosen(rack(k))).map(|k| NodeId(k + 1)).collect()
    };
    world.lose_and_repair("a node is lost", &[NodeId(nodes)]);
    world.lose_and_repair("a rack is lost", &those(&|rack| rack == 0));
    world.observe("steady again", Duration::from_secs(2));
    if has_sites {
        let before: Vec<_> = world.map.iter().map(|it| it.copies.clone()).collect();
        world.lose("a site is lost", &those(&|rack| rack % 3 == 1));
        world.observe("without it", Duration::from_secs(4));
        let moved = world.map.iter().zip(before).filter(|(now, copies)| now.copies != *copies);
        println!("  {} copies have been rebuilt", moved.count());
    }
}
