//! Counts how often the paths that matter were reached, so that a clean run is known to mean something.

use std::fmt;
use std::ops::{AddAssign, Index, IndexMut};

macro_rules! paths {
    ($($path:ident: $meaning:literal,)*) => {
        /// Something that a run may or may not get to.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Path {
            $(#[doc = $meaning] $path,)*
        }

        impl Path {
            /// Every path.
            pub const ALL: &[Self] = &[$(Self::$path),*];

            const fn meaning(self) -> &'static str {
                match self {
                    $(Self::$path => $meaning,)*
                }
            }
        }
    };
}

paths! {
    Calls: "calls by processes",
    InDoubt: "calls that failed or were cut short",
    Settled: "changes shown to be permanent",
    Messages: "messages delivered",
    Claims: "epochs claimed after the first",
    Handovers: "planned handovers begun",
    Replacements: "copies moved to another node",
    Restores: "entries of the map put back to an older epoch",
    RestoredCopies: "entries of the map put back to former copies",
    Restarts: "daemons restarted",
    CopiesLost: "disks lost, put back old, or damaged",
    DisksMissing: "restarts with most disks missing",
    RecordsDamaged: "records damaged in several journals at once",
    FilesDamaged: "files damaged on one copy",
    Misreads: "sound files reported as damaged",
    BlocksDamaged: "blocks damaged on several copies at once",
    BlocksLostEverywhere: "blocks unreadable on every copy for a while",
    IndexesDamaged: "ranges of an index lost, on several copies at once",
    Patches: "patches applied",
    NodesLost: "nodes destroyed for good",
    Imports: "snapshots imported",
    LoggedExports: "snapshots exported from the change log",
    LossesAmidImports: "losses of power while two other nodes were importing or repairing",
    Wraps: "runs of a daemon in which its journal wrapped around",
    Fences: "processes fenced",
    Timeouts: "calls that met their deadline",
    SessionsEnded: "sessions ended",
    Grants: "file leases granted",
    LeaseHits: "calls answered under a file lease",
    LeasedWrites: "writes made under a file lease",
    Recalls: "file leases recalled",
    Fetches: "reads that a call waited for",
    Inheritances: "locks passed on without a commit of their own",
    Paced: "writes paced",
    LoggedWrites: "writes logged under a permit",
    Repeats: "calls put again to a new daemon",
    Interrupts: "waits for a lock interrupted",
    FullDisks: "disks filled",
    OutOfSpace: "calls refused for want of space",
    CallsBesideSickDisk: "calls that had to succeed beside a full or slow disk",
    Exits: "processes that exited early",
}

/// How often each [`Path`] was reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage {
    paths: [u64; Path::ALL.len()],
    /// Calls that a process answered from its own cache, in the scenarios that have caches.
    pub cache_hits: u64,
    /// Direct answers that were compared with those of the queued path.
    pub direct_answers: u64,
    /// Processes that were killed in the middle of a call, in the scenarios that do that.
    pub killings: u64,
    /// Volumes that purged their trash, in the scenarios that have one.
    pub purged_trashes: u64,
    /// Names that watchers knew of from events, in the scenarios that have watchers.
    pub watched_names: u64,
    /// Sizes that kernels kept through an outage, in the scenarios that have idle files.
    pub kept_sizes: u64,
    /// Bytes written to packs, in the scenarios that have slow disks.
    pub packed_bytes: u64,
    /// Fetches that needed one of those.
    pub cold_fetches: u64,
    /// Times that a copy could not reach its packs.
    pub bare_copies: u64,
    /// Packs that new copies have been sent whole.
    pub seeded_packs: u64,
    /// Daemons that stopped gracefully, in the scenarios that do that.
    pub reloads: u64,
    /// Nodes that were destroyed, and that the operator was allowed to give up.
    pub give_ups: u64,
    /// Seats that have gone to a copy that lacks some bytes, in the scenarios that have thin copies.
    pub thin_seats: u64,
    /// Elections that such a copy has claimed.
    pub thin_claims: u64,
    /// Stragglers that had to hand over, since nothing else had gone wrong.
    pub stragglers: u64,
    /// Thin copies that were made full ones where they were.
    pub fill_ins: u64,
    /// Faults that had to leave every volume working, since its seats were lent.
    pub further_faults: u64,
    /// Those that came while a thin copy was being filled in.
    pub faults_amid_fill_ins: u64,
    /// Children of programs, in the scenarios that have programs.
    pub forks: u64,
    /// Descriptors that those have received over sockets.
    pub passed_descriptors: u64,
    /// Their locks that were seen to pass on before they were released.
    pub lost_locks: u64,
    /// Changes that those locks' families began after that, and that did not land.
    pub stopped_changes: u64,
    /// Calls that had to succeed after an outage of their node.
    pub strangers_calls: u64,
}

impl Default for Coverage {
    fn default() -> Self {
        Self {
            direct_answers: 0,
            paths: [0; Path::ALL.len()],
            cache_hits: 0,
            killings: 0,
            purged_trashes: 0,
            watched_names: 0,
            kept_sizes: 0,
            packed_bytes: 0,
            cold_fetches: 0,
            bare_copies: 0,
            seeded_packs: 0,
            reloads: 0,
            give_ups: 0,
            thin_seats: 0,
            thin_claims: 0,
            stragglers: 0,
            fill_ins: 0,
            further_faults: 0,
            faults_amid_fill_ins: 0,
            forks: 0,
            passed_descriptors: 0,
            lost_locks: 0,
            stopped_changes: 0,
            strangers_calls: 0,
        }
    }
}

impl Index<Path> for Coverage {
    type Output = u64;

    fn index(&self, path: Path) -> &u64 {
        &self.paths[path as usize]
    }
}

impl IndexMut<Path> for Coverage {
    fn index_mut(&mut self, path: Path) -> &mut u64 {
        &mut self.paths[path as usize]
    }
}

impl AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        for &path in Path::ALL {
            self[path] += other[path];
        }
        self.cache_hits += other.cache_hits;
        self.direct_answers += other.direct_answers;
        self.killings += other.killings;
        self.purged_trashes += other.purged_trashes;
        self.watched_names += other.watched_names;
        self.kept_sizes += other.kept_sizes;
        self.packed_bytes += other.packed_bytes;
        self.cold_fetches += other.cold_fetches;
        self.bare_copies += other.bare_copies;
        self.seeded_packs += other.seeded_packs;
        self.reloads += other.reloads;
        self.give_ups += other.give_ups;
        self.thin_seats += other.thin_seats;
        self.thin_claims += other.thin_claims;
        self.stragglers += other.stragglers;
        self.fill_ins += other.fill_ins;
        self.further_faults += other.further_faults;
        self.faults_amid_fill_ins += other.faults_amid_fill_ins;
        self.forks += other.forks;
        self.passed_descriptors += other.passed_descriptors;
        self.lost_locks += other.lost_locks;
        self.stopped_changes += other.stopped_changes;
        self.strangers_calls += other.strangers_calls;
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for &path in Path::ALL {
            writeln!(f, "{:12} {}", self[path], path.meaning())?;
        }
        writeln!(f, "{:12} forks", self.forks)?;
        writeln!(f, "{:12} descriptors passed over sockets", self.passed_descriptors)?;
        writeln!(f, "{:12} programs' locks lost", self.lost_locks)?;
        writeln!(f, "{:12} changes by their families stopped", self.stopped_changes)?;
        writeln!(f, "{:12} strangers' calls after an outage", self.strangers_calls)?;
        writeln!(f, "{:12} destroyed nodes given up by the operator", self.give_ups)?;
        writeln!(f, "{:12} stragglers that had to hand over", self.stragglers)?;
        writeln!(f, "{:12} thin copies seated", self.thin_seats)?;
        writeln!(f, "{:12} epochs claimed by thin copies", self.thin_claims)?;
        writeln!(f, "{:12} thin copies filled in", self.fill_ins)?;
        writeln!(f, "{:12} further faults once seats were lent", self.further_faults)?;
        writeln!(f, "{:12} of those amid a fill-in", self.faults_amid_fill_ins)?;
        writeln!(f, "{:12} daemons stopped gracefully", self.reloads)?;
        writeln!(f, "{:12} processes killed in the middle of a call", self.killings)?;
        writeln!(f, "{:12} direct answers checked", self.direct_answers)?;
        writeln!(f, "{:12} calls answered from a process's cache", self.cache_hits)
    }
}
