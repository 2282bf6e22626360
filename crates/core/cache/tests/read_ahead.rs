//! How many round trips a process needs to read a file in small steps, and that it gets the right bytes.

use bytes::Bytes;
use emberfs_cache::{
    Batch, Cache, Generations, Loggers, OwnWrites, ReadAhead, Sequence, Source, Tails, Target,
    Topic, Validator, Validity,
};
use emberfs_types::{Caller, FileId, Inode, Instant, Kind, Name, Op, R_OK, Reply, Timestamp, W_OK};

const FILE: FileId = FileId::from_number(3);
const REPLY_BYTES: usize = 32 << 10;

struct File(Generations, Bytes);

impl File {
    fn read(&self, offset: u64, len: u32) -> Bytes {
        let clip = |at: u64| self.1.len().min(at as usize);
        self.1.slice(clip(offset)..clip(offset + u64::from(len)))
    }

    fn validity(&self) -> Validity {
        self.0.validity(&[Topic::File(FILE)], Instant::NEVER)
    }
}

impl Source for File {
    fn resolve(&mut self, _: &Caller, _: FileId, _: &Name) -> Option<(Target, Validity)> {
        None
    }

    fn peek(&mut self, _: &Caller, _: FileId, op: &Op) -> Option<(Reply, Validity)> {
        let empty = Inode::empty(Kind::File, 0, Timestamp::default());
        let reply = match *op {
            Op::Read { offset, len } => Reply::Data(self.read(offset, len)),
            _ => Reply::Found(FILE, Inode { size: self.1.len() as u64, ..empty }),
        };
        Some((reply, self.validity()))
    }

    fn confirm(
        &mut self,
        _: &Caller,
        _: FileId,
        _: (&Op, &Reply),
        _: Sequence,
    ) -> Option<Validity> {
        Some(self.validity())
    }

    fn permits(&self, _: &Caller, _: &Inode, _: u8) -> bool {
        true
    }
}

struct Rig {
    file: File,
    read_ahead: ReadAhead,
    cache: Box<Cache>,
    own_writes: OwnWrites,
    /// The bytes of all batches.
    sent: usize,
}

fn contents(len: usize, seed: usize) -> Bytes {
    (0..len).map(|at| ((at + seed) % 251) as u8).collect()
}

impl Rig {
    fn open(len: usize, access: u8) -> Self {
        let (read_ahead, own_writes, sent) = Default::default();
        let file = File(Generations::private(&[1; 16]), contents(len, 0));
        let mut rig = Self { file, read_ahead, cache: Cache::boxed(), own_writes, sent };
        rig.reply(REPLY_BYTES, |batch, _| batch.add_after(FILE, &Op::Open { access }));
        rig
    }

    fn reply(&mut self, room: usize, fill: impl FnOnce(&mut Batch, &mut ReadAhead)) {
        let (loggers, caller) = (Loggers::default(), Caller::default());
        let mut batch = Batch::new(&mut self.file, &loggers, (&caller, 0), None, room);
        fill(&mut batch, &mut self.read_ahead);
        let batch = batch.finish();
        self.sent += batch.len();
        self.cache.insert(&batch, self.own_writes.count());
    }

    /// Makes a read, and returns whether it has missed. A hit must give the file's present bytes.
    fn misses(&mut self, offset: u64, len: u32) -> bool {
        let (data, since) = (self.file.read(offset, len), self.file.0.latest());
        let counters = self.file.0.counters();
        let validator = Validator { counters, own_writes: &self.own_writes, now: Instant(0) };
        if let Some(hit) = self.cache.read(validator, FILE, offset, len as usize) {
            assert_eq!(hit, data);
            return false;
        }
        self.reply(REPLY_BYTES - data.len(), |batch, read_ahead| {
            let exchange = (&Op::Read { offset, len }, &Reply::Data(data));
            if !batch.add_read_ahead(read_ahead, FILE, exchange) {
                batch.add_read(FILE, exchange, since);
            }
        });
        true
    }
}

#[test]
fn a_file_that_is_read_in_steps_of_8_kb_costs_one_round_trip_for_three() {
    for (access, step, expected) in
        [(R_OK | W_OK, 8192, 9), (R_OK | W_OK, 8177, 9), (R_OK, 8192, 11)]
    {
        let mut rig = Rig::open(240_000, access);
        let misses = (0..30).filter(|number| rig.misses(number * u64::from(step), step));
        assert_eq!(misses.count(), expected, "{access} {step}");
    }
}

#[test]
fn scattered_reads_get_nothing_ahead() {
    let mut rig = Rig::open(1 << 20, R_OK);
    assert!([100, 7, 200, 50, 48].into_iter().all(|page| rig.misses(page * 4096, 4096)));
    assert!(rig.sent < 6 * 4096);
}

#[test]
fn reads_of_any_length_are_right_while_the_file_changes_and_up_to_its_end() {
    for seed in 1..200_usize {
        let draw = |round: usize| (seed * 1000 + round).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
        let mut rig = Rig::open(draw(0) % 150_000, [R_OK, R_OK | W_OK][seed % 2]);
        let mut offset = 0;
        for round in 1..40 {
            let len = 1 + draw(round) % 12_000;
            if len % 9 == 0 {
                rig.file.1 = contents(draw(round) % 150_000, round);
                rig.file.0.revoke(Topic::File(FILE));
            }
            rig.misses(offset, len as u32);
            offset = if len % 7 == 0 { offset / 2 } else { offset + len as u64 };
        }
    }
}

#[test]
fn the_end_of_a_log_comes_with_its_open_only_while_the_process_reads_such_ends() {
    let mut tails = Tails::default();
    let mut round = |from_end: usize| {
        let (len, mut rig) = (100_000, Rig::open(100_000, R_OK));
        rig.reply(REPLY_BYTES, |batch, _| batch.add_tail(&mut tails, FILE));
        let (offset, sent) = ((len - from_end) as u64, rig.sent);
        let has_missed = rig.misses(offset, 5000);
        if has_missed {
            tails.note_miss(FILE, offset, 5000);
        }
        (has_missed, sent > 1000)
    };
    assert_eq!((0..100).filter(|it| round(1000 + it * 40).0).count(), 4);
    assert_eq!((0..100).filter(|_| round(50_000).1).count(), 32);
}
