//! Schedules the backups of the volumes that this node leads. It reads the time of each volume's
//! last backup from the repository, so a new primary needs no state from the old one.
//!
//! A primary's node may lack the settings for backups. So a replica orders a backup that is late, and
//! the primary obeys unless it has a schedule of its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use emberfs_admin as admin;
use emberfs_backup::Error;
use emberfs_replication::{RoleName, VolumeStatus};
use emberfs_types::VolumeId;

use super::{Context, Message, Order, Settings, Stage, upkeep};

const TICK: Duration = Duration::from_secs(1);
/// Nodes tell each other of their backups, so the listing only makes up for lost messages.
const LIST_EVERY: Duration = Duration::from_mins(15);
const RETRY_AFTER: Duration = Duration::from_mins(1);
/// How long an order may go without a first report.
const ORDER_TIMEOUT: Duration = Duration::from_secs(5);
const ORDERS_MAX: usize = 4;

/// What the scheduler remembers of a volume.
struct Schedule {
    list_at: Instant,
    /// The order under way, and when it was given.
    order: Option<(u64, Instant)>,
    /// Whether that order was given as a replica. Its setbacks then say nothing about the primary's own.
    is_stand_in: bool,
    failures: u32,
    not_before: Instant,
    /// The end of the pause after a replica's order that came to nothing. It does not bind a primary.
    stand_in_not_before: Instant,
    /// A damaged backup is replaced at once, but only once in an interval, since each backup expires an older one.
    repair_not_before: Instant,
}

pub fn run(context: &Context, settings: &Settings) {
    let mut scheduler = Scheduler { context, settings, volumes: BTreeMap::new() };
    loop {
        thread::sleep(TICK);
        if let Some(status) = context.node_status() {
            scheduler.track(&status);
            scheduler.list(&status);
            settings.interval().inspect(|&interval| scheduler.order(&status, interval));
        }
    }
}

struct Scheduler<'a> {
    context: &'a Context,
    settings: &'a Settings,
    volumes: BTreeMap<VolumeId, Schedule>,
}

impl Scheduler<'_> {
    fn track(&mut self, status: &admin::Status) {
        let (now, mut before) = (Instant::now(), std::mem::take(&mut self.volumes));
        let is_standby = |volume| self.context.standby(volume).is_some_and(|it| it.is_on);
        for copy in status.engine.replication.volumes.iter().filter(|it| !is_standby(it.volume)) {
            let schedule = before.remove(&copy.volume).unwrap_or_else(|| {
                self.context.state.note_backup(copy.volume, None);
                Schedule::new(now)
            });
            self.volumes.insert(copy.volume, schedule);
        }
        self.context.state.retain(|volume| self.volumes.contains_key(&volume));
    }

    fn list(&mut self, status: &admin::Status) {
        let now = Instant::now();
        let (mut repository, cluster) = (None, self.context.config.name_in_backups());
        for placement in &status.placements {
            let volume = placement.volume;
            let Some(schedule) = self.volumes.get_mut(&volume).filter(|it| it.list_at <= now)
            else {
                continue;
            };
            let repository =
                repository.get_or_insert_with(|| upkeep::open(self.context, self.settings));
            self.context.state.note_shut_out(volume, matches!(repository, Err(Error::OtherOwner)));
            let latest = match repository {
                Ok(repository) => repository
                    .latest(&placement.path, &cluster, volume)
                    .map_err(|it| it.to_string()),
                Err(error) => Err(error.to_string()),
            };
            schedule.list_at = now + if latest.is_ok() { LIST_EVERY } else { RETRY_AFTER };
            match latest {
                Ok(Some(latest)) => {
                    self.context.state.note_check(volume, latest.id, latest.checked);
                    // This resumes the check after a restart or a failure.
                    if latest.node == status.node {
                        self.context.to_check.add(placement);
                    }
                }
                Ok(None) => {}
                Err(error) => self.context.state.note_error(volume, error),
            }
        }
    }

    fn order(&mut self, status: &admin::Status, interval: Duration) {
        let (context, now) = (self.context, Instant::now());
        for (&volume, schedule) in &mut self.volumes {
            schedule.follow(context, volume, interval);
        }
        let age = |volume| context.state.age(volume).unwrap_or(Duration::MAX);
        let is_due = |copy: &&VolumeStatus| {
            let wait =
                if copy.role == RoleName::Primary { interval } else { interval + interval / 10 };
            let Some(schedule) = self.volumes.get(&copy.volume) else { return false };
            (age(copy.volume) >= wait && schedule.is_idle(copy.role == RoleName::Primary, now))
                || (context.state.is_damaged(copy.volume) && schedule.may_repair(now))
        };
        let due = status.engine.replication.volumes.iter().filter(is_due);
        let mut due: Vec<_> = due.filter_map(|it| Some((it.volume, it.primary?))).collect();
        due.sort_by_cached_key(|&(volume, primary)| (primary != status.node, Reverse(age(volume))));
        let under_way = self.volumes.values().filter(|it| it.order.is_some()).count();
        for (volume, primary) in due.into_iter().take(ORDERS_MAX.saturating_sub(under_way)) {
            let schedule = self.volumes.get_mut(&volume).expect("it is due");
            let order = Order {
                id: rand::random(),
                volume,
                report_to: status.node,
                attempt: schedule.failures,
                access: None,
                full: false,
                scheduled: true,
            };
            schedule.order = Some((order.id, Instant::now()));
            if context.state.is_damaged(volume) {
                schedule.repair_not_before = now + interval;
            }
            schedule.is_stand_in = primary != status.node;
            context.send(primary, Message::Request(order));
        }
    }
}

impl Schedule {
    const fn new(now: Instant) -> Self {
        Self {
            list_at: now,
            order: None,
            is_stand_in: false,
            failures: 0,
            not_before: now,
            stand_in_not_before: now,
            repair_not_before: now,
        }
    }

    fn is_idle(&self, is_primary: bool, now: Instant) -> bool {
        self.order.is_none()
            && self.not_before <= now
            && (is_primary || self.stand_in_not_before <= now)
    }

    fn may_repair(&self, now: Instant) -> bool {
        self.order.is_none() && self.repair_not_before <= now
    }

    /// Pauses after an order that made no backup.
    const fn pause_until(&mut self, time: Instant) {
        if self.is_stand_in {
            self.stand_in_not_before = time;
        } else {
            self.not_before = time;
        }
    }

    /// Looks whether the order under way has ended, and how.
    fn follow(&mut self, context: &Context, volume: VolumeId, interval: Duration) {
        let retry_after = interval.min(RETRY_AFTER);
        let Some((order, given)) = self.order else { return };
        let report = context.state.report(order).map(|it| (it.node, it.stage));
        if matches!(report, Some((_, Stage::Failed(_)))) {
            // A listing shows whether another cluster has taken the repository over.
            self.list_at = Instant::now();
        }
        let is_shown = !self.is_stand_in || matches!(report, Some((_, Stage::Failed(_))));
        let error = match report {
            Some((_, Stage::Running(_))) => return,
            None if given.elapsed() < ORDER_TIMEOUT => return,
            None => Some("the node that was taking it does not answer".into()),
            Some((_, Stage::Done(_) | Stage::DoneWithoutRemoved(_))) => {
                // Each backup expires an older one, so no wrong date may make them follow each other faster.
                self.not_before = given + interval;
                None
            }
            Some((_, Stage::NotDue)) => {
                self.pause_until(Instant::now() + retry_after);
                None
            }
            Some((node, Stage::TryAgain(error) | Stage::Failed(error))) => {
                Some(format!("node {node}: {error}"))
            }
        };
        self.order = None;
        self.failures = if error.is_some() { self.failures.wrapping_add(1) } else { 0 };
        if let Some(error) = error {
            if is_shown {
                context.state.note_error(volume, error);
            }
            self.pause_until(Instant::now() + self.backoff().min(retry_after));
        }
    }

    /// The first setbacks are mostly over at once, such as a primary that does not have its lease yet.
    fn backoff(&self) -> Duration {
        TICK.saturating_mul(4_u32.saturating_pow(self.failures))
    }
}

#[test]
fn a_new_primary_does_not_sit_out_the_pause_that_it_began_as_a_replica() {
    let now = Instant::now();
    for is_stand_in in [true, false] {
        let mut schedule = Schedule { is_stand_in, ..Schedule::new(now) };
        schedule.pause_until(now + RETRY_AFTER);
        assert_eq!(schedule.is_idle(true, now), is_stand_in);
        assert!(!schedule.is_idle(false, now) && schedule.is_idle(false, now + RETRY_AFTER));
    }
}

#[test]
fn only_repeated_setbacks_cost_the_whole_pause() {
    let after = |failures| Schedule { failures, ..Schedule::new(Instant::now()) }.backoff();
    assert!(after(1) < ORDER_TIMEOUT && after(3) >= RETRY_AFTER && after(u32::MAX) >= RETRY_AFTER);
}
