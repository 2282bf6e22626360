//! The caches in processes, and the daemon's part in filling them. This stands in for the library
//! and its server, around the real cache, batches and revocations.
//!
//! A process reads the counters directly, so it goes on doing so while its daemon is frozen or dead.

use std::collections::BTreeMap;

use bytes::Bytes;
use emberfs_cache::{
    Batch, Cache, Generations, Identity, Loggers, OwnWrites, Sequence, StatAhead, Validator,
};
use emberfs_types::{
    Answer, Arrival, Call, CallId, Errno, FileId, Handle, NodeId, Op, ProcessId, Reply, ShardId,
};
use rand::Rng;

use crate::daemon::Engine;
use crate::world::World;

/// The room for entries in one reply.
const BATCH_BYTES: usize = 32 << 10;
/// A directory with fewer names is listed before the process asks.
const LISTED_AHEAD: u32 = 16;

/// A daemon's side.
pub struct NodeCaching {
    generations: Generations,
    loggers: Loggers,
    /// The descriptors through which writes may be logged, or once could be.
    logging: BTreeMap<Handle, (FileId, ProcessId)>,
    calls: BTreeMap<CallId, (Call, Sequence)>,
}

/// What a reply brings besides its answer.
pub struct Entries {
    process: ProcessId,
    generations: Generations,
    encoded: Vec<u8>,
}

/// A process's side.
pub struct ProcessCache {
    cache: Box<Cache>,
    generations: Generations,
    own_writes: OwnWrites,
}

impl ProcessCache {
    pub fn note_logged_write(&self, file: FileId) {
        self.own_writes.note(file);
    }
}

impl NodeCaching {
    pub fn handle_call(&mut self, id: CallId, call: &Call) {
        if call.op == Op::Release
            && let Some((file, process)) = call.handle.and_then(|it| self.logging.remove(&it))
        {
            self.loggers.remove(file, (process, 0));
        } else if !matches!(call.arrival, Arrival::Logged(_)) {
            self.calls.insert(id, (call.clone(), self.generations.latest()));
        }
    }

    pub fn handle_answer(
        &mut self,
        id: CallId,
        answer: &Answer,
        may_log: Option<(FileId, Handle)>,
        engine: &mut Engine,
    ) -> Option<Entries> {
        let (Call { caller, file, op, .. }, since) = self.calls.remove(&id)?;
        if let Some((file, handle)) = may_log
            && self.logging.insert(handle, (file, caller.process)).is_none()
        {
            self.loggers.add(file, (caller.process, 0), &self.generations);
        }
        let identity = Some(Identity::default());
        let mut batch = Batch::new(engine, &self.loggers, (&caller, 0), identity, BATCH_BYTES);
        if answer.is_ok() || matches!(op, Op::Lookup(_)) {
            batch.add_after(file, &op);
        }
        match (&op, answer) {
            (Op::Lookup(name), _) => {
                // The workload never looks up names in the order of a listing, so this is made up.
                let mut stat_ahead = StatAhead::default();
                stat_ahead.note_listing(file, name.cookie());
                batch.add_following(&mut stat_ahead, file, name);
                // Nor does it open a directory before it lists it.
                batch.add_whole_listing(file, LISTED_AHEAD, |parent, entries| {
                    let reply = Reply::Listing { parent, entries: entries.to_vec() };
                    (postcard::to_stdvec(&reply).expect("a vector grows"), true)
                });
            }
            (Op::Read { .. }, Ok(reply)) => batch.add_read(file, (&op, reply), since),
            (Op::List { .. }, Ok(reply)) => {
                let page = postcard::to_stdvec(reply).expect("a vector grows");
                batch.add_listing(file, (&op, reply), since, (&page, false));
            }
            _ => {}
        }
        let (generations, encoded) = (self.generations.clone(), batch.finish());
        Some(Entries { process: caller.process, generations, encoded })
    }
}

impl World {
    /// Readies a new daemon, which first closes the channels of the last one.
    pub fn start_caching(
        &mut self,
        node: NodeId,
        shard: ShardId,
        engine: &mut Engine,
    ) -> NodeCaching {
        for process in self.processes.values_mut().filter(|it| it.node() == node) {
            process.caches.remove(&shard);
        }
        let generations = Generations::private(&self.rng.random());
        engine.allow_caching(generations.clone());
        let (loggers, logging, calls) = Default::default();
        NodeCaching { generations, loggers, logging, calls }
    }

    pub fn store_entries(
        &mut self,
        shard: ShardId,
        Entries { process, generations, encoded }: Entries,
    ) {
        let Some(process) = self.processes.get_mut(&process.pid) else { return };
        let cache = process.caches.entry(shard).or_insert_with(|| ProcessCache {
            cache: Cache::boxed(),
            generations,
            own_writes: OwnWrites::default(),
        });
        // The process has one thread, so it has logged nothing since it made the call.
        cache.cache.insert(&encoded, cache.own_writes.count());
    }

    pub fn cached_answer(&self, node: NodeId, call: &Call) -> Option<Answer> {
        let ProcessCache { cache, generations, own_writes, .. } =
            self.processes[&call.caller.process.pid].caches.get(&ShardId::of(call.file.volume))?;
        let machine = self.machine(node);
        let seen = || machine.daemon.as_ref()?.pauses_seen_by(ShardId::of(call.file.volume));
        (!self.setup.detects_pauses || seen() == Some(machine.kernel.pauses)).then_some(())?;
        let now = machine.clock.read(self.now());
        let validator = Validator { counters: generations.counters(), own_writes, now };
        let found = |file| Some(Reply::Found(file, cache.attributes(validator, file)?));
        Some(Ok(match call.op {
            Op::Lookup(ref name) => {
                match cache.lookup(validator, Identity::default(), call.file, name.as_bytes())? {
                    Some((file, _)) => found(file)?,
                    None => return Some(Err(Errno::ENOENT)),
                }
            }
            Op::GetAttr => found(call.file)?,
            Op::Read { offset, len } => {
                let data = cache.read(validator, call.file, offset, len as usize)?;
                Reply::Data(Bytes::copy_from_slice(data))
            }
            Op::List { after, .. } => {
                postcard::from_bytes(cache.listing(validator, call.file, after)?.0)
                    .expect("a page is cached as it was encoded")
            }
            _ => return None,
        }))
    }
}
