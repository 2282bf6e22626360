//! What programs do, and how they choose it.
//!
//! Nothing here is aimed at a known bug. Each seed gives each kind of act a weight, as in swarm testing,
//! and a program draws its next act from those that its descriptors allow.

use std::time::Duration;

use emberfs_types::{Handle, Name, NodeId, VolumeId};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// What a file is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    /// Records are appended to it.
    Log,
    Flock,
    /// `F_OFD_SETLK`: an `fcntl` lock that belongs to the open file description.
    OfdLock,
    /// `F_SETLK`: one that belongs to the process.
    PosixLock,
    /// Whoever has created it holds it.
    LockFile,
}

impl Use {
    pub const LOCKS: [Self; 4] = [Self::Flock, Self::OfdLock, Self::PosixLock, Self::LockFile];

    /// Whether the lock belongs to everyone who has its descriptor.
    pub const fn is_shared(self) -> bool {
        matches!(self, Self::Flock | Self::OfdLock)
    }
}

/// A file in the top directory of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Target {
    pub volume: VolumeId,
    pub purpose: Use,
    pub number: u32,
}

impl Target {
    /// The log that only this node writes, so that it may log its writes. Without a node, the one that all write.
    pub fn log(volume: VolumeId, node: Option<NodeId>) -> Self {
        Self { volume, purpose: Use::Log, number: node.map_or(0, |it| it.0) }
    }

    pub fn name(self) -> Name {
        let ending = if self.purpose == Use::LockFile { ".lock" } else { "" };
        let name = format!("{:?}-{}{ending}", self.purpose, self.number);
        Name::new(name.as_bytes()).expect("it is a valid name")
    }
}

/// A system call. One that names a target acts on a descriptor for it, and is skipped if there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Open(Target),
    Close(Target),
    Append(Target),
    Sync(Target),
    Lock {
        target: Target,
        wait: bool,
    },
    Unlock(Target),
    /// Makes a file of a new name.
    Create(VolumeId),
    /// Sends the descriptor to any other process of the machine.
    Send(Target),
    Receive(Handle),
    Fork,
    /// Becomes another user, with new limits.
    Su,
    Exit,
    /// Opens a new volume for use, as `volume create` does.
    Start(VolumeId),
    Prepare(Target),
    ReadBack(Target),
}

#[derive(Clone, Copy)]
enum Habit {
    Open,
    Close,
    Append,
    Sync,
    Lock,
    Unlock,
    Create,
    Send,
    Fork,
    Su,
    Exit,
}

/// How the programs of one run behave.
#[derive(Default)]
pub struct Habits {
    weights: Vec<(Habit, u32)>,
    pub locks: Vec<Target>,
    volumes: u32,
    /// The chances that a child begins by closing a given descriptor, as at an `exec`: a log's, and a lock's.
    closes_on_exec: [f64; 2],
    /// The chance that a program rests for seconds before an act.
    rests: f64,
}

impl Habits {
    pub fn draw(volumes: u32, rng: &mut SmallRng) -> Self {
        let weights = [
            (Habit::Open, [2, 4, 6]),
            (Habit::Close, [0, 1, 3]),
            (Habit::Append, [8, 16, 32]),
            (Habit::Sync, [0, 0, 1]),
            (Habit::Lock, [1, 4, 8]),
            (Habit::Unlock, [0, 1, 4]),
            (Habit::Create, [0, 1, 2]),
            (Habit::Send, [0, 3, 8]),
            (Habit::Fork, [2, 4, 8]),
            (Habit::Su, [0, 0, 1]),
            (Habit::Exit, [1, 1, 3]),
        ];
        let kinds = rng.random_range(1..=Use::LOCKS.len());
        let kinds: Vec<_> = Use::LOCKS.choose_multiple(rng, kinds).copied().collect();
        let each = [1, 2, 6][rng.random_range(0..3)];
        let mut locks = Vec::new();
        for (volume, &purpose) in
            (0..volumes).flat_map(|it| std::iter::repeat(VolumeId(it)).zip(&kinds))
        {
            locks.extend((0..each).map(|number| Target { volume, purpose, number }));
        }
        Self {
            weights: weights.map(|(habit, all)| (habit, all[rng.random_range(0..3)])).into(),
            locks,
            volumes,
            closes_on_exec: [(); 2].map(|()| [0.0, 0.4, 0.9][rng.random_range(0..3)]),
            rests: [0.05, 0.1, 0.25][rng.random_range(0..3)],
        }
    }

    pub fn rest(&self, longest: Duration, rng: &mut SmallRng) -> Duration {
        let most = if rng.random_bool(self.rests) { longest.as_micros() as u64 } else { 50_000 };
        Duration::from_micros(rng.random_range(2..most))
    }

    /// The next acts of a program that has these files open or locked. There may be none.
    pub fn choose(&self, node: NodeId, own: &[Target], rng: &mut SmallRng) -> Vec<Act> {
        let habit = self.weights.choose_weighted(rng, |it| it.1).expect("some have weight").0;
        let volume = VolumeId(rng.random_range(0..self.volumes));
        let (logs, locks): (Vec<Target>, _) = own.iter().partition(|it| it.purpose == Use::Log);
        let (log, lock) = (logs.choose(rng).copied(), locks.choose(rng).copied());
        let any = own.choose(rng).copied();
        let act = match habit {
            Habit::Open => {
                Some(Act::Open(Target::log(volume, rng.random::<bool>().then_some(node))))
            }
            Habit::Lock => {
                let other = *self.locks.choose(rng).expect("there are locks");
                let target = lock.filter(|_| rng.random()).unwrap_or(other);
                let take = Act::Lock { target, wait: rng.random_ratio(1, 5) };
                return if own.contains(&target) || target.purpose == Use::LockFile {
                    vec![take]
                } else if rng.random_ratio(1, 4) {
                    vec![Act::Open(target)]
                } else {
                    vec![Act::Open(target), take]
                };
            }
            Habit::Close => any.map(Act::Close),
            Habit::Append => log.map(Act::Append),
            Habit::Sync => log.map(Act::Sync),
            Habit::Unlock => lock.map(Act::Unlock),
            Habit::Create => Some(Act::Create(volume)),
            Habit::Send => lock.filter(|_| rng.random()).or(any).map(Act::Send),
            Habit::Fork => Some(Act::Fork),
            Habit::Su => Some(Act::Su),
            Habit::Exit => Some(Act::Exit),
        };
        act.into_iter().collect()
    }

    /// What a child that has inherited these files does first.
    pub fn after_fork(&self, own: &[Target], rng: &mut SmallRng) -> Vec<Act> {
        let chance = |it: &Target| self.closes_on_exec[usize::from(it.purpose != Use::Log)];
        own.iter().copied().filter(|it| rng.random_bool(chance(it))).map(Act::Close).collect()
    }

    /// The life of a rival, which shows that a lock has passed on. If it gets the lock, it appends to
    /// each common log, so that a change which was under way can be seen to have landed later.
    pub fn rival(&self, target: Target) -> Vec<Act> {
        let open = (target.purpose != Use::LockFile).then_some(Act::Open(target));
        let logs = (0..self.volumes).map(|volume| Target::log(VolumeId(volume), None));
        let appends = logs.flat_map(|log| [Act::Open(log), Act::Append(log)]);
        open.into_iter().chain([Act::Lock { target, wait: false }]).chain(appends).collect()
    }
}
