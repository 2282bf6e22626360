//! A primary in miniature: a stream, a shared area, and the volume over them.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use emberfs_fs::{Cache, Context, Miss, Plan, Volume};
use emberfs_store::{MemoryMedium, Reader, Worker};
use emberfs_types::{
    Answer, Caller, Cookie, Create, Damage, Edit, Entry, Epoch, Index, Inode, InodeId, Kind,
    MetaKey, Name, Op, Position, ProcessId, Query, Reading, Record, RenameMode, Reply, SessionId,
    SetAttr, SharedArea, StoreJob, Timestamp, VolumeId, Write,
};

pub const ROOT: InodeId = InodeId::ROOT;
pub const SESSION: SessionId = SessionId(7);
pub const VOLUME: VolumeId = VolumeId(3);

pub struct Primary {
    pub volume: Volume,
    pub area: Area,
    pub disk: MemoryMedium,
    pub stream: Vec<Record>,
    /// How much of the stream the area holds.
    pub stored: usize,
    pub space_low: bool,
    /// A second later for every call.
    pub now: Timestamp,
    worker: Worker<MemoryMedium>,
    epoch: Epoch,
    cache: Cache,
    /// Fetches that have been begun, with what they have read if they have got that far.
    pub fetches: Vec<(Query, Option<Reading>)>,
}

impl Primary {
    pub fn new() -> Self {
        Self::with_cache(1 << 20)
    }

    pub fn with_cache(cache_bytes: usize) -> Self {
        let disk = MemoryMedium::new();
        let worker = Worker::open(disk.clone()).unwrap();
        let area =
            Area { reader: worker.reader(), work: Cell::new(0), is_cold: false, map_reach: None };
        let epoch = Epoch(1);
        let stream = vec![Record::no_op(Position { epoch, index: Index(1) })];
        let cache = Cache::new(cache_bytes);
        let (volume, _) = Volume::load(VOLUME, Vec::new(), &stream, &cache).unwrap();
        let now = Timestamp::default();
        Self {
            volume,
            area,
            disk,
            stream,
            stored: 0,
            space_low: false,
            now,
            worker,
            epoch,
            cache,
            fetches: Vec::new(),
        }
    }

    pub fn last(&self) -> Index {
        Index(self.stream.len() as u64)
    }

    pub fn try_plan(&mut self, caller: &Caller, inode: InodeId, op: &Op) -> Result<Plan, Miss> {
        let context =
            Context { caller, session: SESSION, now: self.now, space_low: self.space_low };
        self.volume.plan(&self.area, &context, inode, op)
    }

    pub fn plan(&mut self, caller: &Caller, inode: InodeId, op: &Op) -> Plan {
        loop {
            match self.try_plan(caller, inode, op) {
                Err(Miss::Cold(query)) => {
                    self.begin_fetch(&query);
                    self.end_fetch(self.fetches.iter().position(|it| it.0 == query).unwrap());
                }
                planned => return planned.unwrap(),
            }
        }
    }

    pub fn begin_fetch(&mut self, query: &Query) {
        if self.volume.begin_fetch(query) {
            self.fetches.push((query.clone(), None));
        }
    }

    pub fn read_for_fetch(&mut self, at: usize) {
        let (query, found) = &mut self.fetches[at];
        found.get_or_insert_with(|| self.area.reader.fetch(VOLUME, query).unwrap());
    }

    pub fn end_fetch(&mut self, at: usize) {
        self.read_for_fetch(at);
        let (query, found) = self.fetches.remove(at);
        self.volume.end_fetch(&query, Ok(found.unwrap()));
    }

    /// Plans a call and carries it out.
    pub fn call(&mut self, caller: &Caller, inode: InodeId, op: &Op) -> Plan {
        self.now.seconds += 1;
        let plan = self.plan(caller, inode, op);
        if let Some(edit) = &plan.edit {
            self.append(caller, edit);
        }
        plan
    }

    pub fn append(&mut self, caller: &Caller, edit: &Edit) {
        let position = Position { epoch: self.epoch, index: self.last().next() };
        let body = edit.encode();
        let author = emberfs_fs::Author { session: SESSION, process: caller.process };
        self.volume.apply(position.index, &Edit::decode(&body).unwrap(), Some(author));
        self.stream.push(Record { position, body });
    }

    /// A call by root, through the kernel.
    pub fn run(&mut self, inode: InodeId, op: &Op) -> Answer {
        self.call(&process(1), inode, op).answer
    }

    pub fn make(&mut self, dir: InodeId, name: &str, kind: Kind) -> InodeId {
        found(self.run(dir, &create(name, kind, 0o755))).0
    }

    pub fn stat(&mut self, inode: InodeId) -> Inode {
        found(self.run(inode, &Op::GetAttr)).1
    }

    /// A whole directory, a page at a time.
    pub fn list(&mut self, dir: InodeId, limit: u32) -> Vec<(Name, Entry)> {
        let mut all: Vec<(Name, Entry)> = Vec::new();
        loop {
            let after = all.last().map_or(Cookie::START, |(name, _)| name.cookie());
            match self.run(dir, &Op::List { after, limit }) {
                Ok(Reply::Listing { entries, .. }) if entries.is_empty() => return all,
                Ok(Reply::Listing { entries, .. }) => all.extend(entries),
                other => panic!("a listing gave {other:?}"),
            }
        }
    }

    /// Folds the first `count` records into the area, without telling the volume.
    pub fn store(&mut self, count: usize) {
        if count > self.stored {
            self.worker.run(StoreJob::Digest(VOLUME, self.stream[self.stored..count].to_vec()));
            self.stored = count;
        }
    }

    pub fn end_fetches(&mut self) {
        while !self.fetches.is_empty() {
            self.end_fetch(0);
        }
    }

    pub fn digest_all(&mut self) {
        self.end_fetches();
        self.volume.forget_fetched(false);
        self.store(self.stream.len());
        self.volume.digested(self.last());
        while self.volume.tidy(256) {}
    }

    /// Starts a new epoch with the first `kept` records, and a tail that leaves out `skipped`.
    pub fn take_over(&mut self, kept: usize, skipped: usize) -> BTreeMap<MetaKey, Bytes> {
        self.stream.truncate(kept);
        self.epoch = self.epoch.next();
        self.stream.push(Record::no_op(Position { epoch: self.epoch, index: self.last().next() }));
        let tail = &self.stream[skipped..];
        let metadata = self.area.reader.metadata(VOLUME).unwrap();
        let (volume, metadata) = Volume::load(VOLUME, metadata, tail, &self.cache).unwrap();
        self.fetches.clear();
        self.volume = volume;
        metadata
    }
}

/// The shared area, counting the calls that it gets and the names that it lists.
pub struct Area {
    pub reader: Reader<MemoryMedium>,
    pub work: Cell<usize>,
    /// Nothing of it is in memory.
    pub is_cold: bool,
    /// How many bytes a map of a file's data covers, so that a small file stands for a huge one.
    pub map_reach: Option<u64>,
}

impl SharedArea for Area {
    fn peek(&self, volume: VolumeId, query: &Query) -> Option<Result<Reading, Damage>> {
        let query = &match (query, self.map_reach) {
            (&Query::DataMap { inode, start, end }, Some(reach)) => {
                Query::DataMap { inode, start, end: end.min(start + reach) }
            }
            _ => query.clone(),
        };
        let found = self.reader.peek(volume, query).filter(|_| !self.is_cold);
        let names = if let Some(Ok(Reading::List(names))) = &found { names.len() } else { 0 };
        self.work.update(|work| work + 1 + names);
        found
    }
}

/// A process of root's, whose calls the kernel has checked.
pub fn process(pid: u32) -> Caller {
    Caller { process: ProcessId { pid, started: 0 }, ..Caller::default() }
}

pub fn found(answer: Answer) -> (InodeId, Inode) {
    match answer {
        Ok(Reply::Found(file, inode)) => (file.inode, inode),
        other => panic!("expected a file, got {other:?}"),
    }
}

pub fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

pub fn lookup(text: &str) -> Op {
    Op::Lookup(name(text))
}

pub fn create(text: &str, kind: Kind, mode: u16) -> Op {
    let target = if kind == Kind::Symlink { "target".into() } else { Bytes::new() };
    Op::Create(Create { name: name(text), kind, mode, device: 0, target })
}

pub fn link(text: &str, target: InodeId) -> Op {
    Op::Link { name: name(text), target }
}

pub fn unlink(text: &str) -> Op {
    Op::Remove { name: name(text), directory: false }
}

pub fn rmdir(text: &str) -> Op {
    Op::Remove { name: name(text), directory: true }
}

pub fn rename(from: &str, to_dir: InodeId, to: &str) -> Op {
    Op::Rename { name: name(from), to_dir, to_name: name(to), mode: RenameMode::Replace }
}

pub fn write(offset: Option<u64>, data: impl Into<Bytes>) -> Op {
    Op::Write(Write { offset, data: data.into(), sync: false, drop_setid: false })
}

pub fn read(offset: u64, len: u32) -> Op {
    Op::Read { offset, len }
}

pub fn truncate(size: u64) -> Op {
    Op::SetAttr(SetAttr { size: Some(size), ..SetAttr::default() })
}

pub fn chmod(mode: u16) -> Op {
    Op::SetAttr(SetAttr { mode: Some(mode), ..SetAttr::default() })
}

pub fn chown(uid: Option<u32>, gid: Option<u32>) -> Op {
    Op::SetAttr(SetAttr { uid, gid, ..SetAttr::default() })
}

pub const LIST: Op = Op::List { after: Cookie::START, limit: 100 };
