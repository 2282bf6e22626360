//! What a Maildir delivery costs the engine: `cargo run --release -p emberfs-engine --example deliveries`.
//!
//! Only the primary's engine is timed, and its journal keeps nothing. For a count that does not depend
//! on the machine, run it under `valgrind --tool=callgrind --toggle-collect='*Cluster::deliver'
//! --toggle-collect='*Cluster::carry_out'`, and divide by the deliveries.

use std::time::{Duration, Instant as Clock};

use bytes::Bytes;
use emberfs_engine::{Config, Engine, Message, NodeState, Output, Recovered};
use emberfs_journal::MemoryRecoveryTable;
use emberfs_store::{MemoryMedium, Reader, Worker};
use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, Create, Epoch, Event, FileId, Handle, Incarnation,
    Instant, JournalMark, Kind, MapEvent, MapRequest, MembershipVersion, Name, NodeId, NullJournal,
    Op, Placement, RenameMode, Reply, ShardId, Timestamp, VolumeId, Write,
};

const MAILBOXES: usize = 256;
const DELIVERIES: u32 = 5000;
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

struct Node {
    engine: Engine<NullJournal, Reader<MemoryMedium>, MemoryRecoveryTable>,
    worker: Worker,
    events: Vec<Event>,
    inbox: Vec<(NodeId, Message)>,
    flushed: JournalMark,
}

impl Node {
    fn new(node: NodeId, map: &Placement, now: Instant) -> Self {
        let incarnation = Incarnation(node.0.into());
        let (cache_bytes, log_bytes) = (256 << 20, 256 << 20);
        let config = Config {
            node,
            incarnation,
            shard: ShardId::FIRST,
            dirsync: false,
            kernel_passes_sync: true,
            trusts_clock: true,
            confirm_within: Duration::ZERO,
            lock_files: &[],
            cache_bytes,
            log_bytes,
        };
        let worker = Worker::open(MemoryMedium::new()).expect("an empty store opens");
        let (flushed, recovery_table) = (JournalMark(0), MemoryRecoveryTable::new(1024));
        let (journal, recovered) = (NullJournal(flushed), Recovered::default());
        let engine = Engine::new(
            config,
            &NodeState::new(cache_bytes, &recovery_table),
            journal,
            worker.reader(),
            recovery_table,
            recovered,
            now,
        )
        .unwrap();
        let events = vec![Event::Map(MapEvent::Seen(map.clone()))];
        Self { engine, worker, events, inbox: Vec::new(), flushed }
    }

    fn turn(&mut self, now: Instant) {
        self.engine.set_time(now, Timestamp::default());
        let mark = self.engine.journal_mut().0;
        if std::mem::replace(&mut self.flushed, mark) != mark {
            self.engine.handle_event(Event::Flushed(mark));
        }
        self.events.drain(..).for_each(|event| self.engine.handle_event(event));
        self.inbox.drain(..).for_each(|(from, message)| self.engine.handle_message(from, message));
        self.engine.turn();
    }
}

struct Cluster {
    nodes: [Node; 3],
    map: Placement,
    now: Instant,
    calls: u64,
    /// Outputs of the primary that have yet to be carried out.
    outputs: Vec<Output>,
    /// Spent on everything but the primary's engine.
    elsewhere: Duration,
}

impl Cluster {
    fn new() -> Self {
        let now = Instant(1 << 30);
        let map = Placement {
            volume: VolumeId::ROOT,
            path: "/".into(),
            junction: None,
            way: Vec::new(),
            epoch: Epoch(0),
            primary: NODES[0],
            copies: NODES.into(),
            version: MembershipVersion::default(),
            is_restored: false,
            nonce: None,
        };
        let nodes = NODES.map(|node| Node::new(node, &map, now));
        Self { nodes, map, now, calls: 0, outputs: Vec::new(), elsewhere: Duration::ZERO }
    }

    /// Does what the daemons would, and gives the replicas a turn.
    #[inline(never)]
    fn carry_out(&mut self) {
        let started = Clock::now();
        for (at, id) in NODES.into_iter().enumerate() {
            if at > 0 {
                self.nodes[at].turn(self.now);
                self.outputs.extend(std::iter::from_fn(|| self.nodes[at].engine.poll()));
            }
            for output in self.outputs.drain(..) {
                let Node { worker, events, .. } = &mut self.nodes[at];
                match output {
                    Output::Send(to, message) => {
                        self.nodes[to.0 as usize - 1].inbox.push((id, message));
                    }
                    Output::Store(job) => {
                        events.extend(worker.run(job).into_iter().map(Event::Store));
                    }
                    Output::Map(MapRequest::Swap { new, .. }) => {
                        self.map = *new;
                        events.push(Event::Map(MapEvent::Swapped(self.map.clone())));
                    }
                    Output::Map(_) => events.push(Event::Map(MapEvent::Read(self.map.clone()))),
                    Output::Remember(_) => {}
                    other => unreachable!("{other:?} is not expected here"),
                }
            }
        }
        self.elsewhere += started.elapsed();
    }

    /// Only a change is followed by a turn, as the steps of a path are handed in together.
    fn call(&mut self, file: FileId, handle: Option<Handle>, op: Op) -> Answer {
        self.calls += 1;
        let mut turns = op.mutates();
        let call = Call { caller: Caller::default(), file, handle, op, arrival: Arrival::Waiting };
        self.nodes[0].engine.handle_call(CallId(self.calls), call);
        loop {
            if turns {
                self.now = self.now + Duration::from_micros(20);
                self.nodes[0].turn(self.now);
            }
            let mut answer = None;
            while let Some(output) = self.nodes[0].engine.poll() {
                match output {
                    Output::Answer(_, given) => answer = Some(given),
                    other => self.outputs.push(other),
                }
            }
            if turns {
                self.carry_out();
            }
            if let Some(answer) = answer {
                return answer;
            }
            turns = true;
        }
    }

    fn find(&mut self, file: FileId, handle: Option<Handle>, op: Op) -> FileId {
        match self.call(file, handle, op) {
            Ok(Reply::Found(file, _)) => file,
            other => unreachable!("{other:?} in place of a file"),
        }
    }

    fn walk(&mut self, path: &[Name], last: &Name) -> FileId {
        let step = |dir, name: &Name| self.find(dir, None, Op::Lookup(name.clone()));
        path.iter().chain([last]).fold(FileId::ROOT, step)
    }

    /// The calls that the library's `open`, `write`, `fsync`, `close` and `rename` come to, and then
    /// an `open`, `fsync` and `close` of the directory.
    #[inline(never)]
    fn deliver(&mut self, maildir: &[Name], message: Name, data: Bytes) -> Answer {
        let (tmp, new, handle) = (name("tmp"), name("new"), Some(Handle(self.calls)));
        let dir = self.walk(maildir, &tmp);
        self.call(dir, None, Op::Lookup(message.clone())).expect_err("the name is new");
        let file = self.find(dir, None, create(message.clone(), Kind::File));
        let write = Op::Write(Write { offset: Some(0), data, sync: false, drop_setid: false });
        for op in [Op::Open { access: 2 }, write, Op::Sync, Op::Release] {
            self.call(file, handle, op)?;
        }
        let (dir, to_dir) = (self.walk(maildir, &tmp), self.walk(maildir, &new).inode);
        self.call(dir, None, Op::Lookup(message.clone()))?;
        let (name, mode) = (message.clone(), RenameMode::Replace);
        self.call(dir, None, Op::Rename { name, to_dir, to_name: message, mode })?;
        let dir = self.walk(maildir, &new);
        for op in [Op::Open { access: 4 }, Op::Sync, Op::Release] {
            self.call(dir, handle, op)?;
        }
        Ok(Reply::Done)
    }
}

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).expect("it is a name")
}

fn create(name: Name, kind: Kind) -> Op {
    Op::Create(Create { name, kind, mode: 0o700, device: 0, target: Bytes::new() })
}

fn main() {
    let mut cluster = Cluster::new();
    let mut mkdir = |dir, name| cluster.find(dir, None, create(name, Kind::Directory));
    let above = ["maildir", "3", "17"].map(name);
    let leaf = above.iter().cloned().fold(FileId::ROOT, &mut mkdir);
    let make = |number: usize| {
        let own = name(&number.to_string());
        let dir = mkdir(leaf, own.clone());
        mkdir(dir, name("tmp"));
        mkdir(dir, name("new"));
        [&above[..], &[own]].concat()
    };
    let maildirs: Vec<_> = (0..MAILBOXES).map(make).collect();

    let (data, started) = (Bytes::from(vec![1; 4500]), Clock::now());
    (cluster.calls, cluster.elsewhere) = (0, Duration::ZERO);
    for (number, maildir) in maildirs.iter().cycle().take(DELIVERIES as usize).enumerate() {
        let message = name(&format!("1700000000.M{number}P1234.mail"));
        cluster.deliver(maildir, message, data.clone()).expect("it is delivered");
    }
    let each = started.elapsed().saturating_sub(cluster.elsewhere) / DELIVERIES;
    let calls = cluster.calls / u64::from(DELIVERIES);
    println!("{DELIVERIES} deliveries of {calls} calls: {each:.1?} each");
}
