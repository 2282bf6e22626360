//! Backups and an operator, as far as the volumes' trashes see them.

use std::time::Duration;

use emberfs_types::{
    AdminOp, Arrival, Call, CallId, Caller, FileId, Op, ProcessId, TrashOp, VolumeId,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::daemon::{Engine, Input};
use crate::world::{Event, World};

const EVERY: Duration = Duration::from_millis(150);
/// The bit that marks the ids of these calls.
const OURS: u64 = 1 << 62;

pub const fn owns(id: CallId) -> bool {
    id.0 & OURS != 0
}

pub fn call(engine: &mut Engine, id: CallId, volume: VolumeId, op: TrashOp) {
    let caller =
        Caller { process: ProcessId { pid: u32::MAX, started: id.0 }, ..Caller::default() };
    let (file, op) = (FileId::root_of(volume), Op::Admin(AdminOp::Trash(op)));
    engine.handle_call(id, Call { caller, file, handle: None, op, arrival: Arrival::Waiting });
}

impl World {
    /// Makes a call about some volume's trash on some node, and goes on doing so while the workers run.
    pub fn tend_trash(&mut self) {
        if !(self.setup.has_trash && self.is_hiring) {
            return;
        }
        self.queue.after(EVERY, Event::TendTrash);
        let lives: Vec<_> = self.nodes().filter_map(|node| self.life(node)).collect();
        let Some(&life) = lives.choose(&mut self.rng) else { return };
        let op = match self.rng.random_range(0..8) {
            0 => TrashOp::Saved { tail: u64::MAX, gaps: u64::MAX },
            1 => TrashOp::Shed,
            2 => TrashOp::Retain(self.rng.random_range(0..3)),
            _ => TrashOp::AwaitBackup(0),
        };
        let volume = VolumeId(self.rng.random_range(0..self.setup.plan.volumes));
        self.give(life, &Input::Trash(CallId(OURS | self.now().as_nanos() as u64), volume, op));
    }
}
