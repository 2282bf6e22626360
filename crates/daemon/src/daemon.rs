//! The daemon's startup and exit. It opens everything that the engines need.
//!
//! On a fatal error, the thread that finds it ends the whole process at once. The journal and the
//! replicas make that safe, whereas a half-working node could hold its leases for ever.

use std::hash::{BuildHasher, RandomState};
use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;
use std::{env, fs, io, panic};

use emberfs_admin::certificate::load_tls;
use emberfs_admin::{Config, Polling};
use emberfs_engine::{Engine, NodeState, Recovered};
use emberfs_fuse::{DeviceError, Features, InvalidatorLink, Session};
use emberfs_journal::{FileJournal, MappedRecoveryTable, Recovery};
use emberfs_shm::now;
use emberfs_types::planted::{self, Bug};
use emberfs_types::{Incarnation, Instant, ShardId};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use signal_hook::low_level::exit;
use tracing::{error, info, warn};

use crate::absence::{self, Absence};
use crate::core::{Core, Mailboxes, Parts};
use crate::disk_presence::{self, Disks};
use crate::error::Exit;
use crate::inheritance::{GATE_VARIABLE, PROOF_VARIABLE, inherited};
use crate::moves::Moves;
use crate::process::{StopSignals, start_logging};
use crate::shared_area::{self, ENGINE_CACHE_SHARE};
use crate::{
    Error, dirs, http, identity, journal_check, journal_place, migration, restart, slow_disks, twin,
};

/// For how long a node that detects pauses relies on a confirmation. It bounds the harm of a pause that KVM hides.
const TRUST_BETWEEN_PAUSES: std::time::Duration = std::time::Duration::from_secs(1);

/// Names a [`Bug`] to plant, in a build that can have them.
///
/// It shows that `emberfs check` can fail, and gains no speed. It is off because each bug breaks a
/// promise. Set it only to test the checker (`journal/check.md`).
const PLANT_VARIABLE: &str = "EMBERFS_PLANT";

pub fn main(path: &Path, supervisor: Pid, purge_heap: fn() -> !) -> ! {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        exit(Exit::Failed as i32);
    }));
    if set_parent_process_death_signal(Some(Signal::KILL)).is_err() || getppid() != Some(supervisor)
    {
        exit(Exit::Failed as i32);
    }
    // If this fails, the table grows on demand.
    _ = emberfs_host::grow_descriptor_table();
    // If this fails, the threads that allocate purge the heap themselves.
    _ = std::thread::Builder::new().name("purge".into()).spawn(move || {
        emberfs_host::lower_priority(5);
        purge_heap()
    });
    let config = crate::settings::choose(path);
    let log = start_logging(config.as_ref().map(|config| config.log_format).unwrap_or_default());
    let outcome = live(config, path);
    if let Err((_, error)) = &outcome {
        error!("{error}");
    }
    drop(log);
    // Other threads are still running, so no library's destructor may run.
    exit(outcome.map_or_else(|(code, _)| code, |()| Exit::Stopped) as i32)
}

fn live(config: Result<Config, Error>, path: &Path) -> Result<(), (Exit, Error)> {
    let config = config.map_err(|error| (Exit::CannotStart, error))?;
    let cannot_start = |error: Error| {
        let is_full = error.is_lack_of_runtime_room(&config);
        (if is_full { Exit::NoRuntimeRoom } else { Exit::CannotStart }, error)
    };
    let _span = tracing::info_span!("daemon", node = config.node.0).entered();
    inherited(PROOF_VARIABLE).map_err(cannot_start)?;
    let since = restart::waiting_since(&config.runtime_dir());
    // The next daemon serves the mount without the copies, until their disk works.
    let unless_disk_failed = |(exit, error): (Exit, Error)| {
        let is_news = error.is_disk_failure() && disk_presence::suspect_disks(&config);
        (if is_news && !matches!(error, Error::Flush(_)) { Exit::StartAgain } else { exit }, error)
    };
    // Or until it has read their index.
    let rebuild = |error| match emberfs_rocks::request_rebuild(&config.store_dir()) {
        Ok(()) => (Exit::StartAgain, error),
        Err(error) => (Exit::Failed, Error::File(config.store_dir(), error)),
    };
    let (core, since) = start(&config, path, since)
        .inspect_err(|_| crate::settings::record_failed_start(&config))
        .map_err(|error| match &error {
            Error::Store(cause) if cause.is_disk_failure() => rebuild(error),
            _ => cannot_start(error),
        })
        .map_err(unless_disk_failed)?;
    core.run(since)
        .map_err(|error| match error {
            Error::Device(DeviceError::Unmounted) => (Exit::Unmounted, error),
            Error::Superseded => (Exit::Superseded, error),
            Error::StoreHasRoom | Error::CopiesAreBack => (Exit::StartAgain, error),
            Error::StoreDamaged => rebuild(error),
            Error::JournalBehind => match journal_check::note_behind(&config) {
                Ok(()) => (Exit::StartAgain, error),
                Err(cause) => (Exit::Failed, Error::File(config.data_dir.clone(), cause)),
            },
            _ => (Exit::Failed, error),
        })
        .map_err(unless_disk_failed)
}

/// Also returns since when calls may have been waiting, which is later than `since` if none is.
fn start(config: &Config, path: &Path, since: Instant) -> Result<(Core, Instant), Error> {
    if env::var_os(GATE_VARIABLE).is_none_or(|it| it != "1") {
        return Err(Error::OldSupervisor);
    }
    let device = io::stdin().as_fd().try_clone_to_owned()?;
    // Every step that uses a disk belongs in here, since the disk may hang.
    let prepare = || {
        identity::expect_id(config)?;
        let disks = Disks::new(config, path);
        // The next daemon assumes that this one is gone once it gets the lock, so only our exit may
        // release it.
        let claimed = disks.claim().map(std::mem::forget);
        let failed_disk = claimed.err().map(|error| Absence::of_disk(disks, error)).transpose()?;
        if failed_disk.is_none() {
            disk_presence::watch(config, identity::disks(config).map(Into::into))?;
        }
        let (kept_until, kept) = restart::take_sessions(&config.runtime_dir())?;
        let parts = open(config, kept, failed_disk)?;
        Ok((parts, kept_until, InvalidatorLink::connect(&config.runtime_dir())))
    };
    let (mut parts, kept_until, link) =
        restart::refusing_late_calls(config, device.as_fd(), since, prepare)?;
    if now() >= kept_until {
        parts.engines.iter_mut().for_each(Engine::end_kept_sessions);
    }
    // This concerns only lost locks, which those sessions' now are.
    restart::report_refused_closes(&config.runtime_dir(), &mut parts.engines);
    let mut session =
        Session::resume(device, Features::inherited())?.with_fail_stop(config.fail_stop());
    // Once it is attached, the invalidator makes a request of its own, which would count as a call.
    let since = if restart::has_waiting_calls(session.as_fd()) { since } else { now() };
    // Nothing may be served without it (R10). The supervisor stops the node once it has died.
    session.page_cache().attach(link.map_err(Error::Invalidator)?);
    let started = parts.started;
    let core = Core::new(config, fs::canonicalize(path)?, session, parts)?;
    crate::settings::record_for_daemon(config);
    info!(listen = %config.listen, took = ?(now() - started), "running");
    Ok((core, since))
}

fn open(
    config: &Config,
    kept: Vec<emberfs_engine::KeptSession>,
    failed_disk: Option<Absence>,
) -> Result<Parts, Error> {
    // The lease promises of an earlier daemon expire one term after this moment (R13), so read the
    // clock first.
    let started = now();
    let signals = StopSignals::catch()?;
    plant_bug();
    let tls = load_tls(config)?;
    let version = match failed_disk {
        Some(_) => absence::cluster_version(config),
        None => identity::cluster_version(config)?,
    };
    let (mailboxes, inboxes) = Mailboxes::new(config.engine_threads())?;

    let recovery_table = MappedRecoveryTable::open(&config.runtime_dir())
        .map_err(|error| Error::Log("recovery table", error))?;
    let engine_cache = config.cache_bytes() / ENGINE_CACHE_SHARE;
    let kernel = std::sync::Arc::new(crate::kernel::Kernel::default());
    let node_state = NodeState::new(engine_cache, &recovery_table, kernel).resuming(kept);
    node_state.totals().set_rebuild_floor(u64::from(config.rebuild_floor_mb) * 1_000_000);
    node_state.totals().set_straggler_limit(Duration::from_millis(config.straggler_ms.into()));
    let drives = slow_disks::spin_up(config, node_state.totals())?;

    absence::remove_stand_ins(config);
    let absence = if failed_disk.is_some() { failed_disk } else { Absence::for_rebuild(config)? };
    let stand_ins = absence.as_ref().map(|it| it.open_stand_ins(config, mailboxes.store_waker()));
    let (((journal, recovery), has_moved), stand_in) = match stand_ins.transpose()? {
        Some((journal, store)) => ((journal, false), Some(store)),
        None => (open_journal(config)?, None),
    };
    let server = absence.is_none().then(|| twin::server_id(config)).transpose()?;
    let mut memory = known_entries(config, server, &recovery, tls.as_ref());
    if absence.is_none() {
        memory.journal_check =
            journal_check::begin(config, journal.share()?, &recovery, has_moved, version.clone());
    }
    memory.journal_check.iter().for_each(|it| node_state.totals().set_journal_age(it.age.clone()));
    let wake = mailboxes.map_waker();
    let map = config.map.open_at_once(config.cluster_id)?;
    let map = emberfs_map::Service::start(map, config.node, memory, wake)?;
    let shelves =
        if stand_in.is_none() { slow_disks::first_shelves(&drives, started) } else { Vec::new() };
    let open_area =
        || shared_area::open(config, Some(journal.share()?), &shelves, || mailboxes.store_waker());
    let (area, store, stored) = stand_in.map_or_else(open_area, Ok)?;
    let slow_disks = slow_disks::SlowDisks::new(config, drives, &store, shelves);
    if absence.is_none() {
        disk_presence::trust_disks(config);
        disk_presence::watch(
            config,
            [FileJournal::path(&config.journal_dir()), config.store_dir()],
        )?;
    }

    let pauses = config.pause_count().and_then(Result::ok);
    if !config.trusts_clock() && pauses.is_none() {
        info!("the clock may stop in a pause, so a replica confirms calls: see `emberfs doctor`");
    }
    let settings = emberfs_engine::Config {
        node: config.node,
        incarnation: Incarnation(RandomState::new().hash_one(started))
            .on(server.unwrap_or_default()),
        shard: ShardId::FIRST,
        dirsync: config.dirsync,
        trusts_clock: config.trusts_clock(),
        confirm_within: pauses.map_or_else(|| config.confirm_within(), |_| TRUST_BETWEEN_PAUSES),
        mappings: config.mappings,
        lock_files: Vec::leak(
            config.protections().lock_files.into_iter().map(|it| &*it.leak()).collect(),
        ),
        cache_bytes: engine_cache,
        log_bytes: config.journal_bytes(),
    };
    let table_id = dirs::table_id(config, settings.incarnation.0);
    let mut recovered = Recovered { journal: recovery.copies, stored, started, table_id };
    // The engines count their timers from one moment, so that those of an idle node share wake-ups.
    let opened = now();
    let start_engine = |shard| {
        let settings = emberfs_engine::Config { shard, ..settings };
        let (journal, recovery_table, own) =
            (journal.share()?, recovery_table.share(), recovered.split_off(shard));
        Engine::new(settings, &node_state, journal, area.clone(), recovery_table, own, opened)
            .map_err(|error| Error::Log("journal or recovery table", error.into()))
    };
    let mut engines = ShardId::all().map(start_engine).collect::<Result<Vec<_>, _>>()?;
    if absence.is_some() {
        engines.iter_mut().for_each(Engine::do_without_copies);
    }
    let (moves, move_feed) = Moves::start(config, map.scope())?;
    let http = http::start(config, moves)?;
    Ok(Parts {
        engines,
        journal,
        node_state,
        store,
        slow_disks,
        map,
        move_feed,
        http,
        tls,
        version,
        mailboxes,
        inboxes,
        signals,
        started,
        absence,
        pauses,
    })
}

/// What the node's disks know of the map. A daemon without its copies is no `server`.
fn known_entries(
    config: &Config,
    server: Option<emberfs_types::ServerId>,
    recovery: &Recovery,
    tls: Option<&emberfs_net::Tls>,
) -> emberfs_map::KnownEntries {
    let held = recovery.copies.values().filter_map(|it| Some(it.metadata.clone()?.placement));
    let mut known = emberfs_map::KnownEntries::open(held, twin::members_file(config));
    known.lacks_journal = server.is_none();
    known.tenancy = twin::tenancy(config, server, recovery, tls).into();
    known
}

/// Also says whether a change of `log_dir` has left the last journal behind.
fn open_journal(config: &Config) -> Result<((FileJournal, Recovery), bool), Error> {
    let run_number = RandomState::new().hash_one(now()) as u32;
    let options = emberfs_journal::Options {
        size: config.journal_bytes() as u64,
        method: config.journal_flush,
        polls: config.polling == Polling::Always,
        faults: config.faults,
        last_run: journal_place::begin_opening(config, run_number),
        stale_journal: journal_check::stale_journal(config),
        run_number: Some(run_number),
    };
    let attempt = || FileJournal::open(&config.journal_dir(), options);
    let lacks_room = |opened: &Result<_, _>| match opened {
        Err(emberfs_journal::OpenError::Io(error)) => error.kind() == io::ErrorKind::StorageFull,
        _ => false,
    };
    let mut opened = attempt();
    // Salvaging a damaged journal writes a new one.
    if lacks_room(&opened) {
        emberfs_rocks::release_room(&config.store_dir());
        opened = attempt();
    }
    let (journal, mut recovery) = opened.map_err(|error| Error::Log("journal", error))?;
    dirs::make_private(&config.journal_dir(), "data_dir")?;
    journal_place::record(config, journal.run())?;
    journal.resume_proof(inherited(PROOF_VARIABLE)?, &mut recovery)?;
    migration::add_nonces(config, &mut recovery);
    if journal.is_volatile() {
        warn!("the journal is on tmpfs, in place of persistent memory: a reboot loses this copy");
    }
    if recovery.mended > 0 {
        warn!(
            recovery.mended,
            "torn or damaged journal entries have been mended from their mirrors"
        );
    }
    if let Some(damage) = recovery.damage {
        warn!(?damage, "the journal is damaged; the lost records will be fetched from the peers");
    }
    Ok(((journal, recovery), options.last_run.is_some()))
}

fn plant_bug() {
    let Ok(name) = env::var(PLANT_VARIABLE) else { return };
    let named = Bug::ALL.into_iter().find(|bug| format!("{bug:?}") == name);
    let Some(bug) = named.filter(|_| planted::POSSIBLE) else {
        return warn!("this build has no bug {name:?} to plant");
    };
    warn!(?bug, "a bug is planted: this node will break its promises");
    planted::plant(Some(bug));
}
