//! What a Maildir delivery costs the engine: `cargo run --release -p emberfs-engine --example deliveries`.
//!
//! One node holds the only copy, its journal keeps nothing, and digestion is not timed. For a count
//! that does not depend on the machine, run it under
//! `valgrind --tool=callgrind --toggle-collect='*Node::call'`, and divide by the deliveries.

use std::time::{Duration, Instant as Clock};

use bytes::Bytes;
use emberfs_engine::{Config, Engine, Output, Recovered};
use emberfs_log::MemoryLedger;
use emberfs_store::{Memory, Reader, Worker};
use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, Create, Epoch, Event, FileId, Handle, Incarnation,
    Index, Instant, Journal, JournalEntry, JournalFull, JournalMark, Kind, MapEvent, MapRequest,
    Name, NodeId, Op, Placement, RenameMode, Reply, Timestamp, VolumeId, Write,
};

const MAILBOXES: usize = 256;
const DELIVERIES: usize = 20_000;
const NODE: NodeId = NodeId(1);

struct Counting(JournalMark);

impl Journal for Counting {
    fn append(&mut self, _: VolumeId, _: &JournalEntry) -> Result<JournalMark, JournalFull> {
        self.0.0 += 1;
        Ok(self.0)
    }

    fn release(&mut self, _: VolumeId, _: Index) {}

    fn fill(&self) -> f64 {
        0.0
    }

    fn room(&self) -> usize {
        1 << 30
    }
}

struct Node {
    engine: Engine<Counting, Reader<Memory>, MemoryLedger>,
    worker: Worker,
    now: Instant,
    events: Vec<Event>,
    flushed: JournalMark,
    calls: u64,
    spent: Duration,
}

impl Node {
    fn new() -> Self {
        let config = Config {
            node: NODE,
            incarnation: Incarnation(1),
            dirsync: false,
            cache_bytes: 256 << 20,
            log_bytes: 256 << 20,
        };
        let placement = Placement {
            volume: VolumeId::ROOT,
            path: "/".into(),
            junction: None,
            way: Vec::new(),
            edition: emberfs_types::Edition::default(),
            epoch: Epoch(0),
            primary: NODE,
            copies: vec![NODE],
        };
        let worker = Worker::open(Memory::new()).expect("an empty store opens");
        let (now, flushed, ledger) = (Instant(1 << 30), JournalMark(0), MemoryLedger::new(1024));
        let journal = Counting(flushed);
        let engine =
            Engine::new(config, journal, worker.reader(), ledger, Recovered::default(), now);
        let events = vec![Event::Map(MapEvent::Seen(placement))];
        let mut node =
            Self { engine, worker, now, events, flushed, calls: 0, spent: Duration::ZERO };
        for _ in 0..500 {
            node.turn(Duration::from_millis(1));
            node.carry_out();
        }
        node
    }

    fn turn(&mut self, after: Duration) {
        self.now = self.now + after;
        self.engine.set_time(self.now, Timestamp::default());
        let mark = self.engine.journal_mut().0;
        if std::mem::replace(&mut self.flushed, mark) != mark {
            self.engine.handle_event(Event::Flushed(mark));
        }
        self.events.drain(..).for_each(|event| self.engine.handle_event(event));
        self.engine.turn();
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.engine.poll() {
            match output {
                Output::Store(job) => {
                    self.events.extend(self.worker.run(job).into_iter().map(Event::Store));
                }
                Output::Map(MapRequest::Swap { new, .. }) => {
                    self.events.push(Event::Map(MapEvent::Swapped(*new)));
                }
                _ => {}
            }
        }
    }

    /// Only a change is followed by a turn, as the steps of a path are handed in together.
    #[inline(never)]
    fn call(&mut self, file: FileId, handle: Option<Handle>, op: Op) -> Answer {
        self.calls += 1;
        let mut turns = op.mutates();
        let call = Call { caller: Caller::default(), file, handle, op, arrival: Arrival::Waiting };
        self.engine.handle_call(CallId(self.calls), call);
        loop {
            if turns {
                self.turn(Duration::from_micros(20));
            }
            if let Some((_, answer)) = self.engine.pop_answer() {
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
    fn deliver(&mut self, maildir: &[Name], message: Name, data: Bytes) -> Answer {
        let (tmp, new, handle) = (name("tmp"), name("new"), Some(Handle(self.calls)));
        let started = Clock::now();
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
        self.spent += started.elapsed();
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
    let mut node = Node::new();
    let mut mkdir = |dir, name| node.find(dir, None, create(name, Kind::Directory));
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

    let (data, before) = (Bytes::from(vec![1; 4500]), node.calls);
    for (number, maildir) in maildirs.iter().cycle().take(DELIVERIES).enumerate() {
        let message = name(&format!("1700000000.M{number}P1234.mail"));
        node.deliver(maildir, message, data.clone()).expect("it is delivered");
        node.carry_out();
    }
    let (each, calls) = (node.spent / DELIVERIES as u32, (node.calls - before) / DELIVERIES as u64);
    println!("{DELIVERIES} deliveries of {calls} calls: {each:.1?} each");
}
