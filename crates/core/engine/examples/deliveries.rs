//! What a Maildir delivery costs the engine: `cargo run --release -p emberfs-engine --example deliveries`.
//!
//! Only the primary's engine is timed, and its journal keeps nothing. For a count that does not depend
//! on the machine, run it under `valgrind --tool=callgrind --toggle-collect='*Cluster::deliver'
//! --toggle-collect='*Cluster::carry_out'`, and divide by the deliveries. With the argument `queued`,
//! every step of a walk is a call of its own.

use std::sync::Arc;
use std::time::{Duration, Instant as Clock};

use bytes::Bytes;
use emberfs_engine::{Config, Engine, Message, NodeState, Output, Recovered};
use emberfs_journal::MemoryRecoveryTable;
use emberfs_store::{MemoryMedium, Reader, Worker};
use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, Create, Epoch, Event, FileId, Handle, Incarnation,
    Instant, JournalMark, Kind, MapEvent, MapRequest, MembershipVersion, Name, NodeId, NullJournal,
    Op, Placement, Reply, ShardId, Timestamp, VolumeId, Write,
};
use emberfs_walk::{Conclusion, Dentries, Directories, PathOp, Place, Progress, Rights, Walk};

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
            trusts_clock: true,
            confirm_within: Duration::ZERO,
            mappings: false,
            lock_files: &[],
            cache_bytes,
            log_bytes,
        };
        let worker = Worker::open(MemoryMedium::new()).expect("an empty store opens");
        let (flushed, recovery_table) = (JournalMark(0), MemoryRecoveryTable::new(1024));
        let (journal, recovered) = (NullJournal(flushed), Recovered::default());
        let engine = Engine::new(
            config,
            &NodeState::new(
                cache_bytes,
                &recovery_table,
                std::sync::Arc::new(emberfs_engine::Unrelated),
            ),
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
    must_queue: bool,
    dentries: Dentries,
    directories: Arc<Directories>,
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
        Self {
            nodes,
            map,
            now,
            calls: 0,
            must_queue: std::env::args().any(|it| it == "queued"),
            dentries: Dentries::default(),
            directories: Directories::new(false).into(),
            outputs: Vec::new(),
            elsewhere: Duration::ZERO,
        }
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

    /// Makes a call on a path, and gives the file that it has opened, if any.
    fn walk(&mut self, op: PathOp) -> Option<FileId> {
        let dentries = std::mem::take(&mut self.dentries);
        let mut walk = Walk::new(op, Rights::default(), dentries, self.directories.clone());
        let mut answer = None;
        loop {
            match walk.advance(answer, &mut self.nodes[0].engine, self.must_queue) {
                Progress::Ask(call) => answer = Some(self.call(call.file, call.handle, call.op)),
                Progress::Done(Conclusion::Done | Conclusion::Opened { .. }) => break,
                Progress::Done(other) => unreachable!("{other:?} in place of success"),
            }
        }
        self.dentries = walk.take_dentries();
        walk.opened().map(|(file, _)| file)
    }

    /// The library's `open`, `write`, `fsync`, `close` and `rename`, and then an `open`, `fsync` and
    /// `close` of the directory.
    #[inline(never)]
    fn deliver(&mut self, [draft, delivered, new]: [Place; 3], data: Bytes) -> Answer {
        let handle = Handle(self.calls);
        let open = |place, flags| PathOp::Open { place, flags, mode: 0o600, handle };
        let flags = libc::O_WRONLY | libc::O_CREAT | libc::O_EXCL;
        let file = self.walk(open(draft.clone(), flags)).expect("it is open");
        let write = Op::Write(Write { offset: Some(0), data, sync: false, drop_setid: false });
        for op in [write, Op::Sync, Op::Release] {
            self.call(file, Some(handle), op)?;
        }
        self.walk(PathOp::Rename { from: draft, to: delivered, replace: true });
        let dir = self.walk(open(new, libc::O_RDONLY)).expect("it is open");
        for op in [Op::Sync, Op::Release] {
            self.call(dir, Some(handle), op)?;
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
        let dir = mkdir(leaf, name(&number.to_string()));
        mkdir(dir, name("tmp"));
        mkdir(dir, name("new"));
        format!("maildir/3/17/{number}")
    };
    let maildirs: Vec<_> = (0..MAILBOXES).map(make).collect();

    let (data, started) = (Bytes::from(vec![1; 4500]), Clock::now());
    (cluster.calls, cluster.elsewhere) = (0, Duration::ZERO);
    for (number, maildir) in maildirs.iter().cycle().take(DELIVERIES as usize).enumerate() {
        let message = format!("1700000000.M{number}P1234.mail");
        let paths = [format!("tmp/{message}"), format!("new/{message}"), "new".into()];
        let places = paths.map(|path| Place(FileId::ROOT, format!("{maildir}/{path}").into()));
        cluster.deliver(places, data.clone()).expect("it is delivered");
    }
    let each = started.elapsed().saturating_sub(cluster.elsewhere) / DELIVERIES;
    let calls = cluster.calls / u64::from(DELIVERIES);
    println!("{DELIVERIES} deliveries of {calls} queued calls: {each:.1?} each");
}
