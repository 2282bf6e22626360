//! The rules that say which of a volume's backups have expired.

use std::collections::BTreeSet;
use std::time::Duration;

use chrono::{DateTime, Datelike, Timelike, Utc};
use serde::{Deserialize, Serialize};

use crate::manifest::{BackupId, Chain};

/// Which of a volume's backups to keep. A backup is kept if any rule keeps it, and the newest always
/// is. Hours, days and months are in UTC, and those without a backup are not counted. The backups of one
/// [run](crate::in_run) count as one and are kept together, since a moved file may be in only one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Retention {
    /// So many of the newest backups.
    pub last: usize,
    /// The newest backup of each of so many hours. Rules that do not name it have none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub hourly: usize,
    /// The newest backup of each of so many days.
    pub daily: usize,
    /// The newest backup of each of so many months.
    pub monthly: usize,
}

impl Default for Retention {
    fn default() -> Self {
        Self { last: 24, hourly: 24, daily: 30, monthly: 0 }
    }
}

impl Retention {
    /// Keeps so many of the newest backups, and no others.
    pub const fn only_last(last: usize) -> Self {
        Self { last, hourly: 0, daily: 0, monthly: 0 }
    }

    /// Within how many days an erasure's bytes have left the repository, if a backup succeeds in every
    /// `interval`. That is the wait for a backup that has the erasure, for a purge after that, and then for
    /// the last backup before the purge to expire, and for a later one to be checked, which begins `check_every`.
    pub fn erasure_days(&self, interval: Duration, check_every: Duration) -> u64 {
        const DAY: u64 = 86_400;
        let interval = interval.as_secs();
        let rules =
            [(self.last, 0), (self.hourly, 3600), (self.daily, DAY), (self.monthly, 31 * DAY)];
        let kept = rules.map(|(count, period)| interval.max(period).saturating_mul(count as u64));
        let until_purge = Chain::AGE_MAX.num_seconds().unsigned_abs() + 2 * interval;
        until_purge
            .saturating_add(kept.into_iter().fold(check_every.as_secs() + interval, u64::max))
            .div_ceil(DAY)
    }

    pub(crate) fn keeps(&self, oldest_first: &[BackupId]) -> BTreeSet<BackupId> {
        let newest_per = |period: fn(DateTime<Utc>) -> (i32, u32), count| {
            let periods = oldest_first.chunk_by(move |a, b| period(a.time()) == period(b.time()));
            periods.rev().take(count).filter_map(<[_]>::last)
        };
        let mut runs = BTreeSet::new();
        for id in oldest_first.iter().rev() {
            if runs.len() < self.last.max(1) {
                runs.insert(id.run());
            }
        }
        let hourly = newest_per(|it| (it.year(), 24 * it.ordinal() + it.hour()), self.hourly);
        let daily = newest_per(|time| (time.year(), time.ordinal()), self.daily);
        let monthly = newest_per(|time| (time.year(), time.month()), self.monthly);
        runs.extend(hourly.chain(daily).chain(monthly).map(|id| id.run()));
        oldest_first.iter().filter(|id| runs.contains(&id.run())).copied().collect()
    }
}

/// Release 0.5 refuses a configuration that names the rule.
#[expect(clippy::trivially_copy_pass_by_ref, reason = "serde calls it")]
const fn is_zero(count: &usize) -> bool {
    *count == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backups_of_one_run_count_as_one_and_are_kept_together() {
        // Each is a day and a run. A scheduled backup falls between the last run's two.
        let backups = [(1, 1), (1, 2), (1, 2), (2, 3), (2, 3), (2, 4), (2, 5), (2, 4)];
        let id = |(hour, (day, run)): (i64, (i64, u64))| {
            let time = DateTime::from_timestamp((day * 24 + hour) * 3600, 0).unwrap();
            BackupId::new(time, None).joining(run << 56)
        };
        let ids: Vec<_> = (0..).zip(backups).map(id).collect();
        let cases: [(usize, usize, &[usize]); 3] =
            [(1, 0, &[5, 7]), (3, 0, &[3, 4, 5, 6, 7]), (1, 2, &[1, 2, 5, 7])];
        for (last, daily, expected) in cases {
            let kept = Retention { daily, ..Retention::only_last(last) }.keeps(&ids);
            assert_eq!(kept, expected.iter().map(|&at| ids[at]).collect());
        }
    }

    #[test]
    fn backups_every_five_minutes_thin_out_to_hours_and_then_days() {
        let mut kept = Vec::new();
        for step in 0..40 * 288 {
            kept.push(
                BackupId::new(DateTime::from_timestamp(step * 300, 0).unwrap(), None).joining(0),
            );
            kept = Vec::from_iter(Retention::default().keeps(&kept));
        }
        let gaps: Vec<_> =
            kept.windows(2).map(|it| (it[1].time() - it[0].time()).num_minutes()).collect();
        assert_eq!(gaps, [vec![1440; 28], vec![60; 22], vec![5; 24]].concat());
    }

    #[test]
    fn each_rule_keeps_the_newest_backup_of_its_periods() {
        let times = ["1130T10", "1231T09", "1231T23", "0101T00", "0101T12", "0105T01", "0105T02"];
        let year = |time: &str| if time.starts_with('1') { 2026 } else { 2027 };
        let ids = times.map(|it| format!("{}{it}0000.000Z-0", year(it)).parse().unwrap());
        let cases: [([usize; 3], &[usize]); 5] = [
            ([0, 0, 0], &[6]),
            ([3, 0, 0], &[4, 5, 6]),
            ([0, 3, 0], &[2, 4, 6]),
            ([0, 0, 9], &[0, 2, 6]),
            ([2, 2, 2], &[2, 4, 5, 6]),
        ];
        for ([last, daily, monthly], expected) in cases {
            let kept = Retention { last, hourly: 0, daily, monthly }.keeps(&ids);
            assert_eq!(kept, expected.iter().map(|&at| ids[at]).collect());
        }
    }
}
