//! Injects the faults of one round into a cluster, each on its own thread, and records them in a
//! history log.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use emberfs_harness::{Cluster, Direction, SavedDisk};
use emberfs_history::{Fault, FaultKind};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::bit_rot;
use crate::client::Role;
use crate::clients::Machine;
use crate::clock::Clock;
use crate::history_log::{HistoryLog, Line};
use crate::schedule::{Kind, Round, TimedFault};

/// Flushes are slowed by this much before power is lost, so that there is something to lose.
const DYING_DISK: Duration = Duration::from_millis(40);

/// Longer than a lease.
const HUNG_DISK: Duration = Duration::from_secs(6);

/// What each flush of a crawling disk takes, and how many MiB it digests in a second.
const CRAWLING_FLUSH: Duration = Duration::from_millis(450);
const CRAWLING_DIGESTION: u64 = 1;

pub struct Injector<'a> {
    cluster: &'a Cluster,
    machines: &'a [Machine],
    /// A path in each volume, from the top of a mount.
    volumes: &'a [PathBuf],
    clock: Clock,
    log: HistoryLog,
    /// An earlier state of each node's disk. The lock also serializes the commands that inject and
    /// remove faults, so that a daemon is not frozen while another command waits for it.
    old_disks: Mutex<BTreeMap<u32, SavedDisk>>,
}

impl<'a> Injector<'a> {
    pub fn new(
        cluster: &'a Cluster,
        machines: &'a [Machine],
        volumes: &'a [PathBuf],
        clock: Clock,
        log: HistoryLog,
    ) -> Self {
        Self { cluster, machines, volumes, clock, log, old_disks: Mutex::default() }
    }

    /// Returns once every fault is undone, which is before the cluster has recovered.
    pub fn play(&self, round: &Round) -> Result<()> {
        let mut rng = SmallRng::seed_from_u64(round[0].seed);
        let mut running: Vec<u32> = self.cluster.nodes().collect();
        running.shuffle(&mut rng);
        // A fault of the primary is the most likely to show a bug, so the first fault usually hits
        // it.
        let path = self.top(running[0], rng.random_range(0..self.volumes.len()));
        let primary = self.cluster.locate(&path)?.primary.0;
        if rng.random_bool(0.7) {
            running.sort_by_key(|&node| node == primary);
        }
        let mut last = running[running.len() - 1];
        thread::scope(|scope| {
            let timed_faults = round.iter().enumerate().map(|(number, &timed_fault)| {
                if timed_fault.kind.stops(usize::MAX) > 0 {
                    last = running.pop().expect("a round stops no daemon twice");
                } else if number > 0 && rng.random() {
                    last = rng.random_range(self.cluster.nodes());
                }
                scope.spawn(move || {
                    thread::sleep(timed_fault.after);
                    let (TimedFault { kind, lasts, .. }, now) =
                        (timed_fault, self.clock.now() as f64 / 1e9);
                    eprintln!("{now:.3} {kind} for {lasts:.1?}, at node {last}");
                    self.inject(timed_fault, last)
                        .with_context(|| format!("in {kind} of node {last}"))
                })
            });
            let timed_faults: Vec<_> = timed_faults.collect();
            timed_faults
                .into_iter()
                .try_for_each(|timed_fault| timed_fault.join().expect("it does not panic"))
        })
    }

    /// Runs `act`, and records a fault of the nodes for its whole duration.
    pub fn during(
        &self,
        nodes: &[u32],
        kind: FaultKind,
        act: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let start = self.clock.now();
        let outcome = act();
        let end = self.clock.now();
        for &node in nodes {
            self.log.append(&Line::Fault(Fault { node, kind, start, end }))?;
        }
        outcome
    }

    pub fn path(&self, node: u32, volume: usize) -> PathBuf {
        self.cluster.mount(node).join(&self.volumes[volume])
    }

    fn inject(&self, TimedFault { kind, lasts, seed, .. }: TimedFault, node: u32) -> Result<()> {
        let cluster = self.cluster;
        let mut rng = SmallRng::seed_from_u64(seed);
        let all: Vec<u32> = cluster.nodes().collect();
        let other = (node + rng.random_range(0..all.len() as u32 - 1)) % all.len() as u32 + 1;
        let with_fault = |nodes: &[u32], kind, begin: &dyn Fn() -> Result<()>| {
            self.during(nodes, kind, || {
                self.serialized(begin)?;
                thread::sleep(lasts);
                self.serialized(|| cluster.heal(node))
            })
        };
        let cut =
            |direction| with_fault(&[node], FaultKind::Cut, &|| cluster.cut(node, None, direction));
        let slow = |delay| with_fault(&[node], FaultKind::Disk, &|| cluster.slow_disk(node, delay));
        match kind {
            Kind::Freeze => self.during(&[node], FaultKind::Stopped, || {
                self.serialized(|| cluster.pause(node))?;
                thread::sleep(lasts);
                self.serialized(|| cluster.resume(node))
            }),
            Kind::Kill => self.restart(&[node], lasts, || Ok(())),
            Kind::EmptyDisk => self.restart(&[node], lasts, || cluster.wipe_disk(node)),
            Kind::OldDisk => self.restore_old_disk(node, lasts, rng.random()),
            Kind::PowerLoss => self.cut_power(&[node], None, lasts, seed),
            Kind::Blackout => self.cut_power(&all, None, lasts, seed),
            Kind::BlackoutEmptyDisk => self.cut_power(&all, Some(node), lasts, seed),
            Kind::Cut => cut(Direction::Both),
            Kind::Deaf => cut(Direction::In),
            Kind::Mute => cut(Direction::Out),
            Kind::CutLink => {
                let ways = [Direction::Both, Direction::In, Direction::Out];
                let direction = ways[rng.random_range(0..ways.len())];
                with_fault(&[node, other], FaultKind::Cut, &|| {
                    cluster.cut(node, Some(other), direction)
                })
            }
            Kind::SlowDisk => slow(Duration::from_millis(rng.random_range(10..100))),
            Kind::HungDisk => slow(HUNG_DISK),
            Kind::LaggingDigestion => {
                let source = if rng.random() { node } else { other };
                let mut ballast = self.machines[source as usize - 1].start(Role::Ballast)?;
                with_fault(&[node], FaultKind::Crawling, &|| cluster.slow_digestion(node, 2))?;
                ballast.join().map(drop)
            }
            Kind::FullDisk | Kind::CrawlingDisk => {
                let mut ballast = self.machines[other as usize - 1].start(Role::Ballast)?;
                let degrade_disk = || self.degrade_disk(node, kind == Kind::FullDisk, lasts);
                self.during(&[node], FaultKind::OnlySickDisk, degrade_disk)?;
                ballast.join().map(drop)
            }
            Kind::SickDisks => thread::scope(|scope| {
                let count = rng.random_range(1..=all.len());
                let nodes: Vec<u32> = all.choose_multiple(&mut rng, count).copied().collect();
                let degrade_disk = |node| {
                    let is_full = rng.random();
                    scope.spawn(move || self.degrade_disk(node, is_full, lasts))
                };
                let faults: Vec<_> = nodes.into_iter().map(degrade_disk).collect();
                faults.into_iter().try_for_each(|fault| fault.join().expect("it does not panic"))
            }),
            Kind::DamagedSegments => self.damage_segments([node, other], lasts, &mut rng),
            Kind::DamagedIndexes => self.restart(&all, lasts, || {
                all.iter().try_for_each(|&it| {
                    let (store, is_spared) = (self.store_dir(it), it != node && it != other);
                    Ok(bit_rot::damage_index(&store, is_spared, &mut rng)?)
                })
            }),
            Kind::DamagedJournals => self.restart(&all, lasts, || {
                let dirs: Vec<_> =
                    all.iter().map(|&it| cluster.node_dir(it).join("data/log")).collect();
                eprintln!(
                    "{} records are damaged",
                    emberfs_journal::damage_records(&dirs, 3, seed)?
                );
                Ok(())
            }),
            Kind::MissingDisks => self.hide_disks(rng.random::<bool>().then_some(other), lasts),
            Kind::Moves => {
                // Other faults may refuse a move, and that breaks no promise.
                let start = Instant::now();
                while self.move_any(node, &mut rng).is_ok() && start.elapsed() < lasts {
                    thread::sleep(Duration::from_millis(rng.random_range(0..400)));
                }
                Ok(())
            }
        }
    }

    fn store_dir(&self, node: u32) -> PathBuf {
        self.cluster.node_dir(node).join("data/store")
    }

    /// Damages every node's segments. Only on the `victims` does the damage outlast the fault.
    fn damage_segments(
        &self,
        victims: [u32; 2],
        lasts: Duration,
        rng: &mut SmallRng,
    ) -> Result<()> {
        let all: Vec<u32> = self.cluster.nodes().collect();
        self.during(&all, FaultKind::Disk, || {
            let mut passing = Vec::new();
            for &node in &all {
                let flips = bit_rot::damage_segments(&self.store_dir(node), rng)?;
                passing.extend(flips.into_iter().filter(|_| !victims.contains(&node)));
            }
            thread::sleep(lasts);
            Ok(passing.iter().try_for_each(bit_rot::Flips::toggle)?)
        })
    }

    /// Restarts every node, and all but the one that is `spared` without its disk, for a while.
    fn hide_disks(&self, spared: Option<u32>, lasts: Duration) -> Result<()> {
        let (cluster, all) = (self.cluster, self.cluster.nodes().collect::<Vec<_>>());
        self.during(&all, FaultKind::Disk, || {
            let mut disks = Vec::new();
            self.restart(&all, Duration::ZERO, || {
                cluster.nodes().filter(|&node| Some(node) != spared).try_for_each(|node| {
                    disks.push((node, cluster.save_disk(node)?));
                    cluster.wipe_disk(node)
                })
            })?;
            thread::sleep(lasts);
            self.restart(&all, Duration::ZERO, || {
                disks.iter().try_for_each(|(node, disk)| cluster.restore_disk(*node, disk))
            })
        })
    }

    /// Makes a node's disk full, or else very slow, for a while.
    fn degrade_disk(&self, node: u32, is_full: bool, lasts: Duration) -> Result<()> {
        let cluster = self.cluster;
        self.during(
            &[node],
            if is_full { FaultKind::FullDisk } else { FaultKind::Crawling },
            || {
                if is_full {
                    self.serialized(|| cluster.fill_disk(node))?;
                } else {
                    self.serialized(|| cluster.slow_disk(node, CRAWLING_FLUSH))?;
                    self.serialized(|| cluster.slow_digestion(node, CRAWLING_DIGESTION))?;
                }
                thread::sleep(lasts);
                self.serialized(|| cluster.heal(node))
            },
        )
    }

    /// A volume's own path. Commands take that without a call on the mount, which could wait out a fault.
    fn top(&self, node: u32, volume: usize) -> PathBuf {
        if volume == 0 { self.cluster.mount(node) } else { self.path(node, volume) }
    }

    /// Hands some volume to one of its replicas.
    pub fn move_any(&self, asked: u32, rng: &mut SmallRng) -> Result<()> {
        let path = self.top(asked, rng.random_range(0..self.volumes.len()));
        let replicas = self.cluster.locate(&path)?.replicas;
        self.cluster.move_volume(&path, replicas.choose(rng).context("it has no replica")?.0)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u32, SavedDisk>> {
        self.old_disks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn serialized(&self, act: impl FnOnce() -> Result<()>) -> Result<()> {
        let _turn = self.lock();
        act()
    }

    /// Kills daemons in the same instant, tampers with their disks, and later starts them.
    fn restart(
        &self,
        nodes: &[u32],
        after: Duration,
        tamper: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        self.during(nodes, FaultKind::Stopped, || {
            self.serialized(|| self.cluster.kill_together(nodes))?;
            tamper()?;
            thread::sleep(after);
            self.serialized(|| nodes.iter().try_for_each(|&node| self.cluster.start(node)))
        })
    }

    fn cut_power(
        &self,
        nodes: &[u32],
        wiped: Option<u32>,
        lasts: Duration,
        seed: u64,
    ) -> Result<()> {
        let cluster = self.cluster;
        self.during(nodes, FaultKind::Disk, || {
            self.serialized(|| {
                nodes.iter().try_for_each(|&node| cluster.slow_disk(node, DYING_DISK))
            })?;
            thread::sleep(5 * DYING_DISK);
            self.restart(nodes, lasts, || {
                for &node in nodes {
                    let journal = cluster.node_dir(node).join("data/log");
                    emberfs_journal::lose_unflushed(&journal, seed ^ u64::from(node))?;
                    self.serialized(|| cluster.slow_disk(node, Duration::ZERO))?;
                }
                wiped.map_or(Ok(()), |node| cluster.wipe_disk(node))
            })
        })
    }

    /// Restarts a node with its disk of a moment ago, or with the one from its last such restart.
    fn restore_old_disk(&self, node: u32, lasts: Duration, is_recent: bool) -> Result<()> {
        let kept = self.lock().remove(&node).filter(|_| !is_recent);
        let old = match kept {
            Some(old) => old,
            None => self.save_disk(node)?,
        };
        thread::sleep(Duration::from_millis(700));
        self.restart(&[node], lasts, || self.cluster.restore_disk(node, &old))?;
        self.lock().insert(node, old);
        Ok(())
    }

    fn save_disk(&self, node: u32) -> Result<SavedDisk> {
        let mut saved = None;
        self.during(&[node], FaultKind::Stopped, || {
            self.serialized(|| self.cluster.pause(node))?;
            saved = Some(self.cluster.save_disk(node));
            self.serialized(|| self.cluster.resume(node))
        })?;
        saved.expect("it was just tried")
    }
}
