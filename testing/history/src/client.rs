//! The workload of one process: short sequences of calls, drawn from a seed, with pauses between
//! them.
//!
//! The sequences are designed to reach the paths where a cache can go wrong. A client reads or
//! writes one file repeatedly, so that a read or write lease is granted and used. It stays with a
//! file for a while, so that it still holds the lease when another client arrives. And it is
//! sometimes idle, so that a hot file can get leases again.
//!
//! A client that fsyncs blocks as soon as its node is cut off, which is just when wrong answers are
//! most likely. So some clients only read, and some only write without syncing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Action, Cell, File, Folder, LockKind, Outcome, Place, Plan, Stamp, Step};

/// The most descriptors that a worker keeps between runs.
const OPEN_MAX: usize = 8;

/// The most delivered messages that a worker keeps.
const MESSAGES_MAX: usize = 4;

/// How many cells of a log are read at once when following its end.
const TAIL: u32 = 8;

/// The longest idle period.
const QUIET: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Worker {
        seat: u32,
    },
    Auditor,
    /// Makes the steps that it has queued, and no more.
    Finishing,
}

/// Which runs a worker chooses from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Profile {
    Mixed,
    Reading,
    /// Reads one file and nothing else, so that it can go on for as long as its cache will answer.
    Polling,
    NeverSyncing,
    /// Reads and fsyncs, and seldom writes. It never changes its profile.
    ShortLived,
    /// Only updates counters under their locks. It never changes its profile either.
    Contending,
}

/// Decides the steps of one process. Call [`Self::next_step`] and [`Self::observe`] in turn.
pub struct Client {
    plan: Plan,
    role: Role,
    profile: Profile,
    /// Whether it closes everything after each run.
    is_tidy: bool,
    /// Whether it fsyncs a counter as soon as it has the lock.
    is_wary: bool,
    rng: SmallRng,
    next_stamp: Stamp,
    /// Each with the time to rest before it.
    queue: VecDeque<(Duration, Step)>,
    open: BTreeSet<File>,
    /// Where to start reading each log, to see its end.
    tails: BTreeMap<File, u64>,
    /// Its own messages, oldest first.
    delivered: VecDeque<File>,
    /// The messages in its last listing, which it may look up later.
    listed: Vec<File>,
    /// The volume, and the number of the file in it, that the client is currently using.
    habit: (u32, u32),
}

impl Client {
    fn new(plan: Plan, writer: u32, role: Role) -> Self {
        let mut rng = SmallRng::seed_from_u64(plan.seed.rotate_left(32) ^ u64::from(writer));
        Self {
            plan,
            role,
            profile: Profile::Mixed,
            is_tidy: false,
            is_wary: false,
            habit: (rng.random_range(0..plan.volumes), rng.random()),
            rng,
            next_stamp: Stamp { writer, serial: 0 },
            queue: VecDeque::new(),
            open: BTreeSet::new(),
            tails: BTreeMap::new(),
            delivered: VecDeque::new(),
            listed: Vec::new(),
        }
    }

    /// Makes the plan's files, in directories that are empty. None of its steps may fail.
    pub fn preparer(plan: Plan) -> Self {
        let mut this = Self::new(plan, 0, Role::Finishing);
        for file in plan.files() {
            this.push(file, Action::Create);
            this.push(file, Action::Close);
        }
        for volume in 0..plan.volumes {
            this.push(File { volume, place: Place::Top }, Action::Sync);
        }
        this
    }

    /// Works until told to [`Self::finish`]. When it dies a new writer may take its seat.
    pub fn worker(plan: Plan, writer: u32, seat: u32) -> Self {
        let mut this = Self::new(plan, writer, Role::Worker { seat });
        this.change_profile();
        this
    }

    /// A worker that opens its files afresh for each run, as a delivery agent does.
    pub fn deliverer(plan: Plan, writer: u32, seat: u32) -> Self {
        Self { is_tidy: true, ..Self::worker(plan, writer, seat) }
    }

    /// A worker that mostly reads and fsyncs, so that its node seldom gets a write lease.
    pub fn short_lived(plan: Plan, writer: u32, seat: u32) -> Self {
        Self { profile: Profile::ShortLived, ..Self::new(plan, writer, Role::Worker { seat }) }
    }

    /// A worker that keeps a queue behind the locks, with others like it.
    pub fn contender(plan: Plan, writer: u32, seat: u32) -> Self {
        Self { profile: Profile::Contending, ..Self::new(plan, writer, Role::Worker { seat }) }
    }

    /// A contender that fsyncs before it reads, and so vouches for the last holder's write while that can
    /// still be seen. A plain contender has written over it by the time of its own fsync.
    pub fn wary_contender(plan: Plan, writer: u32, seat: u32) -> Self {
        Self { is_wary: true, ..Self::contender(plan, writer, seat) }
    }

    /// Takes every lock, to show that none is left held, and reads everything. What it fails to read
    /// goes unchecked, so none of its steps may fail.
    pub fn auditor(plan: Plan) -> Self {
        let mut this = Self::new(plan, 0, Role::Auditor);
        for file in plan.files() {
            if file.is_directory() {
                this.push(file, Action::List);
            } else {
                if let Place::Counter(number) = file.place {
                    this.push(file, Action::Lock { kind: lock_kind(number), wait: true });
                }
                this.push(file, Action::Read { cell: 0, count: this.audit_count() });
                this.push(file, Action::Close);
            }
        }
        this
    }

    /// Makes a worker close its files and end.
    pub fn finish(&mut self) {
        self.queue.clear();
        self.role = Role::Finishing;
    }

    /// How long to rest, and what to do then. `None` once the process has nothing left open.
    pub fn next_step(&mut self) -> Option<(Duration, Step)> {
        loop {
            let Some((rest, step @ Step { file, action })) = self.queue.pop_front() else {
                match self.role {
                    Role::Worker { seat } if !self.is_tidy || self.open.is_empty() => {
                        self.plan_run(seat);
                    }
                    _ => self.push(*self.open.first()?, Action::Close),
                }
                continue;
            };
            let by_path = matches!(
                action,
                Action::Create | Action::Stat | Action::List | Action::Rename | Action::Unlink
            );
            if by_path || self.open.contains(&file) {
                return Some((rest, self.aim(step)));
            } else if action != Action::Close {
                self.queue.push_front((Duration::ZERO, step));
                return Some((rest, Step { file, action: Action::Open }));
            }
        }
    }

    /// Whether the descriptor that the last step asked for may be read before it is closed.
    pub fn may_read(&self, file: File) -> bool {
        let reads = |step: &Step| step.file == file && matches!(step.action, Action::Read { .. });
        !self.is_tidy || self.queue.iter().any(|(_, step)| reads(step))
    }

    /// Points a worker's read of a log at what it last knew to be the end.
    fn aim(&self, step: Step) -> Step {
        match (self.role, step.file.place, step.action) {
            (Role::Worker { .. }, Place::Log(_), Action::Read { count, .. }) => {
                let cell = self.tails.get(&step.file).copied().unwrap_or(0);
                Step { action: Action::Read { cell, count }, ..step }
            }
            _ => step,
        }
    }

    /// Takes what came of the last step.
    pub fn observe(&mut self, Step { file, action }: Step, outcome: &Outcome) {
        match (action, outcome) {
            (Action::Close, _) => drop(self.open.remove(&file)),
            (Action::Create, Outcome::Done) if file.is_directory() => {}
            (Action::Open | Action::Create, Outcome::Done) => drop(self.open.insert(file)),
            (Action::Rename, Outcome::Done) => self.delivered.push_back(file.delivered()),
            (Action::Read { cell, count }, Outcome::Cells(cells)) => {
                self.observe_read(file, cell, count, cells);
            }
            (Action::Stat, &Outcome::Length(length)) => self.observe_length(file, length),
            (Action::List, Outcome::Names(names)) => self.observe_names(file, names),
            (Action::Stat, Outcome::Absent) | (_, Outcome::Done) => {}
            _ if !matches!(self.role, Role::Worker { .. }) => {
                self.queue.retain(|(_, step)| step.file != file);
            }
            _ => self.recover(file, outcome),
        }
    }

    fn observe_read(&mut self, file: File, cell: u64, count: u32, cells: &[Cell]) {
        let end = cell + cells.len() as u64;
        self.observe_length(file, end);
        if self.role == Role::Auditor && cells.len() == count as usize {
            let action = Action::Read { cell: end, count };
            self.queue.push_front((Duration::ZERO, Step { file, action }));
        }
    }

    fn observe_length(&mut self, file: File, length: u64) {
        if matches!(file.place, Place::Log(_)) {
            self.tails.insert(file, length.saturating_sub(2));
        }
    }

    fn observe_names(&mut self, dir: File, names: &[Stamp]) {
        let Place::Folder(folder) = dir.place else { return };
        let messages = names.iter().map(|&stamp| dir.at(Place::Message(folder, stamp)));
        if self.role == Role::Auditor {
            for message in messages {
                self.push(message, Action::Read { cell: 0, count: 2 });
                self.push(message, Action::Close);
            }
        } else {
            self.listed = messages.collect();
        }
    }

    /// Abandons the run. A careful program then opens its files afresh, and a careless one does not.
    fn recover(&mut self, file: File, outcome: &Outcome) {
        self.queue.clear();
        let careful = outcome.is_in_doubt() && self.rng.random_bool(0.6);
        let closing = |open: &File| careful || (*open == file && is_counter(file));
        for open in self.open.iter().copied().filter(closing).collect::<Vec<_>>() {
            self.push(open, Action::Close);
        }
    }

    fn audit_count(&self) -> u32 {
        ((128 << 10) / self.plan.cell_bytes).clamp(Plan::BLOCKS as usize + 1, 256) as u32
    }

    fn push(&mut self, file: File, action: Action) {
        self.queue.push_back((Duration::ZERO, Step { file, action }));
    }

    /// Queues a step that follows a rest of `mean`, on average.
    fn push_later(&mut self, mean: Duration, file: File, action: Action) {
        let rest = mean.mul_f64(self.rng.random_range(0.0..2.0));
        self.queue.push_back((rest, Step { file, action }));
    }

    fn maybe(&mut self, chance: f64, file: File, action: Action) {
        if self.rng.random_bool(chance) {
            self.push(file, action);
        }
    }

    fn stamp(&mut self) -> Stamp {
        let stamp = self.next_stamp;
        self.next_stamp.serial += 1;
        stamp
    }

    fn change_profile(&mut self) {
        self.profile = match self.rng.random_range(0..10) {
            0..5 => Profile::Mixed,
            5 => Profile::Reading,
            6..8 => Profile::Polling,
            _ => Profile::NeverSyncing,
        };
    }

    /// Perhaps queues a step that would wait for a commit.
    fn maybe_wait(&mut self, chance: f64, file: File, action: Action) {
        let may_sync = matches!(self.profile, Profile::Mixed | Profile::ShortLived);
        self.maybe(if may_sync { chance } else { chance / 20.0 }, file, action);
    }

    fn plan_run(&mut self, seat: u32) {
        let Plan { volumes, seats, shared_logs, block_files, counters, rest, .. } = self.plan;
        let is_polling = self.profile == Profile::Polling;
        if !is_polling && self.rng.random_bool(0.2) {
            self.habit = (self.rng.random_range(0..volumes), self.rng.random());
        }
        let (volume, number) = self.habit;
        let at = |place| File { volume, place };
        let (own, blocks) = (at(Place::Log(seat)), at(Place::Blocks(number % block_files)));
        if !matches!(self.profile, Profile::ShortLived | Profile::Contending)
            && self.rng.random_bool(0.02)
        {
            self.change_profile();
        }
        let runs = match self.profile {
            Profile::Mixed => 0..20,
            Profile::NeverSyncing => 0..8,
            Profile::Contending => 17..19,
            Profile::ShortLived if self.rng.random_bool(0.02) => 17..19,
            Profile::Reading | Profile::ShortLived => 8..15,
            Profile::Polling if number % 3 == 0 => 11..13,
            Profile::Polling => 8..11,
        };
        match self.rng.random_range(runs) {
            0..3 => self.plan_writes(&[own]),
            3..5 => self.plan_writes(&[at(Place::Log(seats + number % shared_logs))]),
            5..7 => self.plan_writes(&[blocks]),
            7 => self.plan_writes(&[own, blocks, at(Place::Log(seats))]),
            8..11 => self.plan_reads(blocks),
            11..13 => self.plan_reads(at(Place::Log(number % (seats + shared_logs)))),
            13..15 => self.plan_browsing(at(Place::Top)),
            15..17 => self.plan_delivery(at(Place::Top)),
            17..19 => self.plan_update(at(Place::Counter(number % counters)), number % counters),
            _ => self.plan_removal(),
        }
        if self.open.len() > OPEN_MAX || (!is_polling && self.rng.random_bool(0.2)) {
            for open in self.open.clone() {
                self.maybe(0.5, open, Action::Close);
            }
        }
        let longest = if self.rng.random_bool(0.03) { QUIET } else { 2 * rest };
        if let Some((rest, _)) = self.queue.front_mut() {
            *rest = longest.mul_f64(self.rng.random());
        }
    }

    /// Writes to the files in turn, with an fsync after each write, after the last, or never.
    fn plan_writes(&mut self, files: &[File]) {
        let syncing = [0.0, 0.0, 0.3, 1.0][self.rng.random_range(0..4)];
        let gap = if self.rng.random() { Duration::ZERO } else { self.plan.rest / 4 };
        for &file in files.iter().cycle().take(self.rng.random_range(1..12)) {
            let cell = self.rng.random_range(0..self.plan.blocks());
            let action = match file.place {
                Place::Log(_) => Action::Append(self.stamp()),
                // A truncation in doubt excuses every later hole, so half the files have none.
                Place::Blocks(number) if number % 2 == 1 && self.rng.random_bool(0.15) => {
                    Action::Truncate(cell)
                }
                _ => Action::Write { cell, stamp: self.stamp() },
            };
            self.push_later(gap, file, action);
            self.maybe_wait(syncing, file, Action::Sync);
            self.maybe_wait(0.05, file, Action::Read { cell: 0, count: TAIL });
        }
        self.maybe_wait(0.6, files[0], Action::Sync);
    }

    fn plan_reads(&mut self, file: File) {
        self.maybe_wait(0.4, file, Action::Sync);
        for _ in 0..self.rng.random_range(1..10) {
            let read = Action::Read { cell: 0, count: TAIL };
            let action = if self.rng.random_bool(0.2) { Action::Stat } else { read };
            self.push_later(self.plan.rest / 2, file, action);
        }
    }

    fn plan_delivery(&mut self, top: File) {
        let stamp = self.stamp();
        let message = top.at(Place::Message(Folder::Tmp, stamp));
        self.maybe(0.3, message.delivered(), Action::Stat);
        self.push(message, Action::Create);
        self.push(message, Action::Write { cell: 0, stamp });
        self.maybe(0.7, message, Action::Sync);
        self.push(message, Action::Close);
        self.push(message, Action::Rename);
        self.maybe(0.6, message.delivered().parent(), Action::Sync);
        if self.delivered.len() >= MESSAGES_MAX {
            self.plan_removal();
        }
    }

    /// Unlinks its oldest message, perhaps while it has it open.
    fn plan_removal(&mut self) {
        let Some(message) = self.delivered.pop_front() else { return };
        let read = Action::Read { cell: 0, count: 2 };
        let held = self.rng.random_bool(0.4);
        if held {
            self.push(message, read);
        }
        self.push(message, Action::Unlink);
        self.maybe(0.6, message.parent(), Action::Sync);
        if held {
            self.push_later(self.plan.rest, message, read);
            self.push(message, Action::Close);
        }
    }

    /// Lists a folder, and then repeatedly looks up a message that it saw, or one that is yet to be
    /// written.
    fn plan_browsing(&mut self, top: File) {
        let folder = if self.rng.random_bool(0.8) { Folder::Cur } else { Folder::Tmp };
        let dir = top.at(Place::Folder(folder));
        self.push(dir, Action::List);
        if self.listed.is_empty() {
            return;
        }
        let mut message = self.listed[self.rng.random_range(0..self.listed.len())].delivered();
        if let Place::Message(_, stamp) = &mut message.place {
            stamp.serial += self.rng.random_range(0..6_u32).saturating_sub(3);
        }
        for _ in 0..self.rng.random_range(1..8) {
            let (file, action) = match self.rng.random_range(0..4) {
                0 => (dir, Action::List),
                1 => (message, Action::Read { cell: 0, count: 2 }),
                _ => (message, Action::Stat),
            };
            self.push_later(self.plan.rest / 2, file, action);
        }
    }

    fn plan_update(&mut self, counter: File, number: u32) {
        let kind = lock_kind(number);
        let (wait, stamp) = (self.rng.random_bool(0.8), self.stamp());
        let thinking = if self.rng.random() { Duration::ZERO } else { self.plan.rest };
        self.push(counter, Action::Lock { kind, wait });
        if self.is_wary {
            self.push(counter, Action::Sync);
        }
        self.push(counter, Action::Read { cell: 0, count: 1 });
        self.push_later(thinking, counter, Action::Write { cell: 0, stamp });
        self.maybe(0.8, counter, Action::Sync);
        let release = if self.rng.random_bool(0.8) { Action::Unlock(kind) } else { Action::Close };
        self.push(counter, release);
    }
}

/// The two kinds of lock do not exclude each other, so each counter has one.
const fn lock_kind(counter: u32) -> LockKind {
    if counter.is_multiple_of(2) { LockKind::Fcntl } else { LockKind::Flock }
}

const fn is_counter(file: File) -> bool {
    matches!(file.place, Place::Counter(_))
}
