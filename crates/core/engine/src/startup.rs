//! Starts an engine from its settings, and from what the last daemon left.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use emberfs_replication as replication;
use emberfs_replication::Replicator;
use emberfs_types::{
    Edit, Incarnation, Instant, Journal, JournalCopy, LeaseTerm, NodeId, RecoveryTable, ShardId,
    SharedArea, StoredCopy, Timestamp, Undecodable, Version, VolumeId,
};

use crate::fencing::Writers;
use crate::logging::Logging;
use crate::namespace::Namespace;
use crate::primary::Primary;
use crate::refresh_window::RefreshWindow;
use crate::route::Route;
use crate::{Counters, Engine, KeptSession, NodeState, Shared};

/// What a node is, and how much it may keep.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// This node.
    pub node: NodeId,
    /// This run of the node's daemon.
    pub incarnation: Incarnation,
    /// Which of the node's volumes the engine serves.
    pub shard: ShardId,
    /// Whether a change of names is committed before it returns.
    pub dirsync: bool,
    /// Whether the clock is known to run while the machine is paused. If not, the node answers
    /// nothing on the strength of a lease alone (R10).
    pub trusts_clock: bool,
    /// For how long after a confirmation such a node answers its own processes without another.
    pub confirm_within: std::time::Duration,
    /// Whether files may be mapped. A load cannot wait, so a write then never returns ahead of its invalidations.
    pub mappings: bool,
    /// The names of files that are locks. One `*` in a name stands for any bytes.
    pub lock_files: &'static [&'static str],
    /// Memory for the inodes and names of volumes led here, and for files held under lease.
    pub cache_bytes: usize,
    /// The size of the journal.
    pub log_bytes: usize,
}

/// What a starting node found on its disk.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// In the journal.
    pub journal: BTreeMap<VolumeId, JournalCopy>,
    /// In the shared area.
    pub stored: BTreeMap<VolumeId, StoredCopy>,
    /// A time by which the previous incarnation was certainly dead.
    pub started: Instant,
    /// A number that changes whenever the node has stopped in disorder and lost its recovery table, as in a
    /// crash of its machine. Nothing then shows what its old sessions had under way.
    pub table_id: u64,
}

impl Recovered {
    /// Takes out what belongs to one shard.
    #[must_use]
    pub fn split_off(&mut self, shard: ShardId) -> Self {
        Self {
            journal: self.journal.extract_if(.., |&id, _| ShardId::of(id) == shard).collect(),
            stored: self.stored.extract_if(.., |&id, _| ShardId::of(id) == shard).collect(),
            started: self.started,
            table_id: self.table_id,
        }
    }
}

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Starts an engine. It leads nothing and trusts nothing until it has heard from the map (R13).
    pub fn new(
        config: Config,
        node_state: &NodeState,
        journal: J,
        area: S,
        recovery_table: L,
        recovered: Recovered,
        now: Instant,
    ) -> Result<Self, Undecodable> {
        let Config { node, incarnation, log_bytes, .. } = config;
        let Recovered { journal: records, stored, started, table_id } = recovered;
        for record in records.values().flat_map(|copy| &copy.records) {
            Edit::decode(&record.body)?;
        }
        let replication = replication::Config { node, incarnation, log_bytes };
        // This daemon would not notice the removal of a lock file whose name it no longer lists.
        let is_listed =
            |it: &KeptSession| it.lock_files.iter().all(|it| config.is_lock_file(&it.name));
        let offered: Vec<_> =
            node_state.kept_sessions.iter().filter(|it| is_listed(it)).cloned().collect();
        let (mut writers, kept) = Writers::recover_keeping(
            recovery_table,
            config.shard,
            node_state.free_slots.clone(),
            node_state.callers.clone(),
            &offered,
            now,
        )?;
        writers.note_start(started, table_id);
        let mut routes: BTreeMap<_, _> =
            writers.volumes().map(|volume| (volume, Route::new(volume, now, 1))).collect();
        for route in routes.values_mut() {
            route.register_open_files(&writers);
        }
        for (session, slots) in kept {
            let route =
                routes.entry(session.volume).or_insert_with_key(|&it| Route::new(it, now, 1));
            route.resume(session, slots, node_state.callers.changes().next(), &mut writers);
        }
        let mut replicator = Replicator::new(replication, journal, records, stored, started, now)
            .sharing(node_state.totals.clone());
        replicator.set_trusts_clock(config.trusts_clock);
        Ok(Self {
            shared: Shared {
                config,
                now,
                wall: Timestamp::default(),
                distance: std::time::Duration::ZERO,
                totals: node_state.totals.clone(),
                callers: node_state.callers.clone(),
                version: Version::OLDEST_RUNNABLE,
                lease_term: LeaseTerm::LONGEST,
                session_term: LeaseTerm::LONGEST,
                batch: 0,
                dentry_generation: 0,
                logging: Logging::default(),
                generations: None,
                stalls: node_state.stalls.clone(),
                commit_time: crate::commit_time::CommitTime::default(),
                pacer: node_state.pacer.clone(),
                probes: node_state.probes.clone(),
                refreshes: RefreshWindow::new(node_state.refreshes.clone()),
                shortages: BTreeMap::new(),
                mail_until: now,
                wake: now,
                origin: now,
                outputs: VecDeque::new(),
                loopback: VecDeque::new(),
                counters: Counters::default(),
                resumed: None,
                is_stopping: false,
                room_waits_end: Instant::NEVER,
            },
            admission: crate::Admission::default(),
            namespace: Namespace::default(),
            routes,
            first_request_id: 1,
            writers,
            primaries: BTreeMap::new(),
            renewals: emberfs_cache::Renewals::default(),
            cache_bound: crate::callers::BoundKeeper::default(),
            promotions: BTreeMap::new(),
            early_askers: BTreeMap::new(),
            fetched: BTreeSet::new(),
            exited: BTreeSet::new(),
            closes: Vec::new(),
            replicator,
            area,
            cache: node_state.cache.clone(),
        })
    }

    /// Sets the cluster version, which never falls.
    pub fn set_version(&mut self, version: Version) {
        if std::mem::replace(&mut self.shared.version, version) != version {
            self.replicator.set_version(version);
            self.writers.set_version(version);
        }
    }

    /// Sets the cluster's lease term. The other nodes may learn of it sooner or later.
    pub fn set_lease_term(&mut self, term: LeaseTerm) {
        self.shared.session_term = term;
        self.fit_lease_term();
    }

    /// Takes the cluster's term, or a shorter one while a takeover would be slow.
    pub(crate) fn fit_lease_term(&mut self) {
        self.shared.distance = self.replicator.distance();
        let term = self.replicator.suitable_term(self.shared.session_term);
        if std::mem::replace(&mut self.shared.lease_term, term) != term {
            self.replicator.set_lease_term(term);
            self.primaries.values_mut().for_each(Primary::drop_unconfirmed_renewals);
        }
    }

    /// Ends the sessions that were [handed on](NodeState::resuming), and fences the holders of their
    /// locks. The engine must not have run yet.
    pub fn end_kept_sessions(&mut self) {
        for route in self.routes.values_mut() {
            route.end_kept_session(&mut self.writers, &mut self.shared);
        }
    }
}
