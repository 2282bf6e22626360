//! Files that kernels keep open and that seldom change, with the size that each kernel has of them.
//!
//! A kernel here does what the real tracker does. It takes sizes from invalidations and lookups. It relies on them
//! until its volume's callbacks lapse, and afterwards fetches those again that the engine cannot vouch for. It
//! must never rely on a size that lacks a synced append.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, Create, FileId, Handle, Instant, Invalidation, Kind,
    LEASE_TERM, Name, NodeId, Op, PageCacheRole, ProcessId, Recipient, Reply, ShardId, VolumeId,
    Write,
};
use rand::seq::IndexedRandom;

use crate::Failure;
use crate::daemon::{Engine, Input, Life};
use crate::world::{Event, World};

const FILES: u32 = 48;
/// Each time, one file gets an append. So about half have had none for two lease terms.
const EVERY: Duration = Duration::from_millis(150);
/// The bit that marks the ids of these calls.
const OURS: u64 = 1 << 59;

#[derive(Default)]
pub struct IdleFiles {
    /// Each with the size that its last synced append has left, and the handle that every node has for it.
    files: BTreeMap<FileId, (u64, Handle)>,
    kernels: BTreeMap<NodeId, Kernel>,
    calls: BTreeMap<CallId, (NodeId, Call)>,
    /// How many times a kernel has kept a size through a lapse.
    pub kept: u64,
}

#[derive(Default)]
struct Kernel {
    sizes: BTreeMap<FileId, u64>,
    deadlines: BTreeMap<VolumeId, Instant>,
    /// The files that have lapsed, apart from those that are being fetched again.
    lapsed: BTreeSet<FileId>,
    /// The files that are being opened or fetched.
    asking: BTreeSet<FileId>,
}

impl Kernel {
    fn raise(&mut self, file: FileId, size: u64) {
        self.sizes.entry(file).and_modify(|it| *it = size.max(*it));
    }
}

impl IdleFiles {
    pub fn owns(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    pub fn handle_invalidation(&mut self, node: NodeId, invalidation: &Invalidation) {
        self.kernels.entry(node).or_default().raise(invalidation.file, invalidation.size);
    }

    /// Takes the answer to one of the invalidator's lookups.
    pub fn handle_lookup(&mut self, node: NodeId, answer: &Answer) {
        if let Ok(Reply::Found(file, inode)) = answer {
            self.kernels.entry(node).or_default().raise(*file, inode.size);
        }
    }

    pub fn handle_answer(&mut self, id: CallId, answer: &Answer) {
        let (node, Call { file, op, .. }) = self.calls.remove(&id).expect("the call is ours");
        self.handle_lookup(node, answer);
        let kernel = self.kernels.entry(node).or_default();
        match (&op, answer) {
            (Op::Create(_), Ok(Reply::Found(made, _))) => {
                self.files.insert(*made, (0, Handle(id.0 - OURS)));
            }
            (Op::Write(_), &Ok(Reply::Written { end })) => {
                self.files.entry(file).and_modify(|it| it.0 = end.max(it.0));
            }
            (Op::Open { .. }, Err(_)) => _ = kernel.sizes.remove(&file),
            (Op::GetAttr, Err(_)) => _ = kernel.lapsed.insert(file),
            _ => {}
        }
        if !op.mutates() {
            kernel.asking.remove(&file);
        }
    }

    /// Extends a shard's deadlines, at the end of its turn.
    pub fn extend_deadlines(
        &mut self,
        node: NodeId,
        shard: ShardId,
        engine: &Engine,
        now: Instant,
    ) {
        let Kernel { sizes, deadlines, lapsed, .. } = self.kernels.entry(node).or_default();
        let volumes: BTreeSet<_> = sizes.keys().map(|file| file.volume).collect();
        for volume in volumes.into_iter().filter(|&it| ShardId::of(it) == shard) {
            let new = engine.callbacks_until(volume);
            if let Some(old) = deadlines.insert(volume, new).filter(|&old| old != new && old <= now)
            {
                for (&file, _) in sizes.range(FileId::all_in(volume)) {
                    let is_kept = engine.is_unaffected(file, old);
                    self.kept += u64::from(is_kept);
                    lapsed.extend((!is_kept).then_some(file));
                }
            }
        }
    }

    /// Forgets a kernel, whose files the next daemon opens again.
    pub fn forget(&mut self, node: NodeId) {
        self.kernels.remove(&node);
        self.calls.retain(|_, it| it.0 != node);
    }
}

impl World {
    /// Makes the files, and lets them become idle.
    pub fn prepare_idle_files(&mut self) {
        let life = self.life(NodeId(1)).expect("nothing has gone wrong yet");
        for number in 0..FILES {
            let name = Name::new(format!("idle-{number}").as_bytes()).expect("it is short");
            let create = Create {
                name,
                kind: Kind::File,
                mode: 0o666,
                device: 0,
                target: [].as_slice().into(),
            };
            let top = FileId::root_of(VolumeId(number % self.setup.plan.volumes));
            self.call_on_idle_file(life, top, Op::Create(create));
        }
        self.tend_idle_files();
        self.run_until(self.now() + 3 * LEASE_TERM);
    }

    /// Opens and fetches what each kernel lacks, and appends to one file.
    pub fn tend_idle_files(&mut self) {
        self.queue.after(EVERY, Event::TendIdleFiles);
        let lives: Vec<_> = self.nodes().filter_map(|node| self.life(node)).collect();
        let files: Vec<_> = self.idle_files.files.keys().copied().collect();
        for (&life, &file) in lives.iter().flat_map(|life| files.iter().map(move |it| (life, it))) {
            // Most files are open on one node, so that nobody else's callback tells of their changes.
            let holder = (file.inode.0 % u64::from(self.setup.nodes + 1)) as u32;
            if holder != 0 && holder != life.node.0 {
                continue;
            }
            let kernel = self.idle_files.kernels.entry(life.node).or_default();
            let is_open = kernel.sizes.contains_key(&file);
            if (!is_open || kernel.lapsed.contains(&file)) && kernel.asking.insert(file) {
                kernel.lapsed.remove(&file);
                // The kernel has looked a file up before it opens it, so it takes in invalidations from now on.
                kernel.sizes.entry(file).or_default();
                let op = if is_open { Op::GetAttr } else { Op::Open { access: 0 } };
                self.call_on_idle_file(life, file, op);
            }
        }
        let is_ending = !self.is_hiring && self.calm_at > Duration::ZERO;
        if let Some((&life, &file)) = lives.choose(&mut self.rng).zip(files.choose(&mut self.rng))
            && !is_ending
        {
            let write = Write { offset: None, data: "x".into(), sync: true, drop_setid: false };
            self.call_on_idle_file(life, file, Op::Write(write));
        }
    }

    fn call_on_idle_file(&mut self, life: Life, file: FileId, op: Op) {
        let id = CallId(OURS + u64::from(self.next_serial()));
        let process = ProcessId { pid: u32::MAX - 2, started: id.0 };
        let mut caller = Caller { process, ..Caller::default() };
        let (mut handle, mut role) = (None, PageCacheRole::Bypassed);
        match op {
            Op::Open { .. } => {
                (handle, role) = (Some(self.idle_files.files[&file].1), PageCacheRole::Cached);
            }
            Op::GetAttr => caller.recipient = Recipient::Invalidator,
            _ => {}
        }
        let call = Call { caller, file, handle, op, arrival: Arrival::Waiting };
        self.idle_files.calls.insert(id, (life.node, call.clone()));
        self.give(life, &Input::Call(id, Box::new(call), role));
    }

    /// Fails the run if any kernel would now answer from a size that lacks a synced append.
    pub fn check_idle_files(&mut self) {
        let at = self.now();
        for (&node, kernel) in &self.idle_files.kernels {
            let clock = self.machine(node).clock.read(at);
            let is_stale = |&(file, &size): &(&FileId, &u64)| {
                size < self.idle_files.files[file].0
                    && kernel.deadlines.get(&file.volume).is_some_and(|&it| clock < it)
                    && !kernel.lapsed.contains(file)
                    && !kernel.asking.contains(file)
            };
            if let Some((&file, _)) = kernel.sizes.iter().find(is_stale) {
                self.failure.get_or_insert(Failure::OldSize { node, file, at });
            }
        }
    }
}
