//! Reads points in time as people write them.
//!
//! A wrong time restores the wrong mail without any error. So text is refused unless it names exactly one
//! moment that could have been meant.

use std::str::FromStr;

use chrono::{
    DateTime, Datelike, Days, Local, NaiveDate, NaiveDateTime, NaiveTime, SecondsFormat, TimeDelta,
    TimeZone, Utc,
};
use emberfs_admin::parse_duration;
use emberfs_backup::BackupId;

/// A smaller number, such as 60 or 20270131, was not meant as seconds since 1970.
const UNIX_TIME_MIN: i64 = 1_000_000_000;
/// Nor was one that lies further ahead than this, such as 2701311400.
const UNIX_TIME_LEAD_MAX: TimeDelta = TimeDelta::days(1);
const NAME_FORMAT: &str = "%Y%m%dT%H%M%S%.3fZ";
const FORMS: &str = "write a time such as 2027-01-31T14:00:00Z, \"2027-01-31 14:00\", \"yesterday 14:00\" or \"2h ago\"";

/// The moment as of which to restore.
#[derive(Clone, Copy)]
pub struct AsOf {
    pub time: DateTime<Utc>,
    /// The backup by which it was named, if it was.
    pub backup: Option<BackupId>,
}

impl FromStr for AsOf {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(Self { time: parse_time(text)?, backup: text.trim().parse().ok() })
    }
}

/// Parses the start of a period that lasts until now. A day without a time counts from its beginning.
pub fn parse_since(text: &str) -> Result<DateTime<Utc>, String> {
    let time = named_day(text).map_or_else(|| parse_time(text), start_of)?;
    if time > Utc::now() {
        return Err(format!("that time, {}, is in the future", exact(time)));
    }
    Ok(time)
}

/// The same moment for a machine in any zone, if the text is a time in the local one.
pub fn without_zone(text: &str) -> Option<String> {
    named_day(text).map(start_of).or_else(|| local(text.trim()))?.ok().map(exact)
}

/// A time as the name of a directory. It has no colon, which Dovecot and `rsync` would take for a separator.
pub fn name(time: DateTime<Utc>) -> String {
    time.format(NAME_FORMAT).to_string()
}

pub fn from_name(text: &str) -> Option<DateTime<Utc>> {
    let time = NaiveDateTime::parse_from_str(text, NAME_FORMAT).ok()?.and_utc();
    (name(time) == text).then_some(time)
}

fn exact(time: DateTime<Utc>) -> String {
    time.to_rfc3339_opts(SecondsFormat::AutoSi, true)
}

fn parse_time(text: &str) -> Result<DateTime<Utc>, String> {
    let text = text.trim();
    let id = || text.parse().ok().map(BackupId::time);
    let time =
        with_offset(text).or_else(id).or_else(|| from_name(text)).map(Ok).or_else(|| local(text));
    let time = time.or_else(|| since_1970(text)).or_else(|| ago(text).map(Ok)).ok_or(FORMS)??;
    // Midnight of 1970-01-01 is still 1969 in UTC for half of the zones.
    if time.year() < 1969 {
        return Err(format!("that is in the year {}. Write all four digits, first", time.year()));
    }
    Ok(time)
}

fn with_offset(text: &str) -> Option<DateTime<Utc>> {
    let to_the_minute = || {
        let text = text.to_uppercase().replace("UTC", "Z").replacen('T', " ", 1);
        Some(DateTime::parse_from_str(&text, "%F %R %#z").ok()?.to_utc())
    };
    text.parse().ok().or_else(to_the_minute)
}

fn named_day(text: &str) -> Option<NaiveDate> {
    let days_ago =
        ["today", "yesterday"].iter().position(|it| it.eq_ignore_ascii_case(text.trim()))?;
    Some(Local::now().date_naive() - Days::new(days_ago as u64))
}

fn local(text: &str) -> Option<Result<DateTime<Utc>, String>> {
    if let Ok(day) = text.parse() {
        return Some(start_of(day));
    }
    let (day, time) = match text.split_once(' ').or_else(|| text.split_once(['T', 't'])) {
        Some((day, time)) => (named_day(day).or_else(|| day.parse().ok())?, time),
        None => (Local::now().date_naive(), text),
    };
    let time = day.and_time(time.trim().parse().ok()?);
    Some(match moments(time)[..] {
        [only] => Ok(only.to_utc()),
        [first, .., second] => Err(format!(
            "{time} is ambiguous, because the clocks go back and it comes twice. Add the offset: \"{first}\" is \
             the first, and \"{second}\" the second"
        )),
        [] => Err(format!("{time} does not exist here, because the clocks go forward and skip it")),
    })
}

/// The moments at which the local clocks show this time, in order.
fn moments(time: NaiveDateTime) -> Vec<DateTime<Local>> {
    // chrono gives the two in either order, and at the ends of the hour one that does not show this time.
    let found = Local.from_local_datetime(&time);
    let found = [found.earliest(), found.latest()].into_iter().flatten();
    let mut found: Vec<_> = found.map(|it| it.to_utc().with_timezone(&Local)).collect();
    found.retain(|it| it.naive_local() == time);
    found.sort_unstable();
    found.dedup();
    found
}

/// In some zones the clocks change at midnight, which then comes twice or not at all.
fn start_of(day: NaiveDate) -> Result<DateTime<Utc>, String> {
    let hours = (0..24).map(|hour| day.and_time(NaiveTime::MIN + TimeDelta::hours(hour)));
    let first = hours.flat_map(moments).next();
    Ok(first.ok_or_else(|| format!("{day} does not exist here"))?.to_utc())
}

fn since_1970(text: &str) -> Option<Result<DateTime<Utc>, String>> {
    let seconds = text.strip_prefix('@').unwrap_or(text);
    if seconds.is_empty() || !seconds.bytes().all(|it| it.is_ascii_digit() || it == b'.') {
        return None;
    }
    let format = if seconds.contains('.') { "%s%.f" } else { "%s" };
    let time = NaiveDateTime::parse_from_str(seconds, format).ok().map(|time| time.and_utc());
    let is_likely = |time: &DateTime<Utc>| {
        *time == DateTime::UNIX_EPOCH
            || (time.timestamp() >= UNIX_TIME_MIN && *time <= Utc::now() + UNIX_TIME_LEAD_MAX)
    };
    Some(time.filter(is_likely).ok_or_else(|| {
        "a bare number counts seconds since 1970, and this one is far from now. Give it a unit, as in \
         60min, or write a date such as \"2027-01-31 14:00\""
            .into()
    }))
}

fn ago(text: &str) -> Option<DateTime<Utc>> {
    let span = text.rsplit_once(' ').filter(|(_, last)| last.eq_ignore_ascii_case("ago"));
    let span = parse_duration(span.map_or(text, |(span, _)| span)).ok()?;
    Utc::now().checked_sub_signed(TimeDelta::from_std(span).ok()?)
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use chrono::Timelike;

    use super::*;

    #[test]
    fn a_time_may_be_written_in_each_documented_form() {
        let utc = Utc.with_ymd_and_hms(2025, 1, 31, 14, 0, 0).unwrap();
        let local = |hour| Local.with_ymd_and_hms(2025, 1, 31, hour, 0, 0).unwrap().to_utc();
        let cases = [
            ("2025-01-31T14:00:00Z", utc),
            ("2025-01-31T15:00:00.000+01:00", utc),
            ("2025-01-31 15:00:00 +01:00", utc),
            ("2025-01-31 15:00 +01", utc),
            ("2025-01-31T14:00Z", utc),
            ("2025-01-31 14:00 UTC", utc),
            ("20250131T140000.000Z-00000000000000ff", utc),
            ("1738332000", utc),
            ("@1738332000.5", utc + TimeDelta::milliseconds(500)),
            ("2025-01-31 14:00", local(14)),
            ("2025-01-31T14:00:00", local(14)),
            ("2025-01-31", local(0)),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_time(text), Ok(expected), "{text}");
        }
        let before = Utc::now();
        for text in ["2h ago", "2 hours AGO", "1 hour 60 min ago"] {
            assert_eq!((parse_time(text).unwrap() - before + TimeDelta::hours(2)).num_minutes(), 0);
        }
    }

    #[test]
    fn text_that_is_unlikely_to_mean_what_it_says_is_refused() {
        let numbers =
            ["2027", "20270110", "9901100118", "202701100118", "1801404000000", "-5", "1.5"];
        let dates =
            ["yesterday", "2027-13-01", "27-01-10 01:18", "10-01-27", "2027-01-10 01:18 CET"];
        for text in numbers.into_iter().chain(dates) {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_local_time_that_comes_twice_or_never_is_refused() {
        // The clocks change at midnight, on 9 March and 2 November 2025.
        const ZONE: &str = "CST5CDT,M3.2.0/0,M11.1.0/1";
        if env::var("TZ").as_deref() != Ok(ZONE) {
            let mut again = Command::new(env::current_exe().unwrap());
            let output = again.arg("comes_twice_or_never").env("TZ", ZONE).output().unwrap();
            return assert!(output.status.success(), "{}", output.stdout.escape_ascii());
        }
        let cases = [
            ("2025-11-01 23:59:59", Ok("2025-11-02T03:59:59Z")),
            ("2025-11-02 00:00", Err("\"2025-11-02 00:00:00 -04:00\" is the first")),
            ("2025-11-02 00:59:59", Err("comes twice")),
            ("2025-11-02 01:00", Ok("2025-11-02T06:00:00Z")),
            ("2025-11-02", Ok("2025-11-02T04:00:00Z")),
            ("2025-03-09 00:00", Err("does not exist")),
            ("2025-03-09 00:30", Err("does not exist")),
            ("2025-03-09 01:00", Ok("2025-03-09T05:00:00Z")),
            ("2025-03-09", Ok("2025-03-09T05:00:00Z")),
        ];
        for (text, expected) in cases {
            assert_eq!(without_zone(text).as_deref(), expected.ok(), "{text}");
            assert!(
                expected.err().is_none_or(|it| parse_time(text).unwrap_err().contains(it)),
                "{text}"
            );
        }
    }

    #[test]
    fn the_start_of_a_period_may_be_written_as_people_say_it() {
        for text in ["1h", "an hour ago", "1 Hour Ago", " 60 min ago "] {
            let before = Utc::now();
            let then = parse_since(text).unwrap() + TimeDelta::hours(1);
            assert!((before..=Utc::now()).contains(&then), "{text}");
        }
        let cases =
            [("today", 0, 0), ("00:00", 0, 0), ("Yesterday", 1, 0), ("yesterday 14:00", 1, 14)];
        for (text, days_ago, hour) in cases {
            let before = Local::now().date_naive();
            let time = parse_since(text).unwrap().with_timezone(&Local);
            let day = time.date_naive() + Days::new(days_ago);
            assert!((before..=Local::now().date_naive()).contains(&day), "{text}");
            assert_eq!(time.hour(), hour, "{text}");
        }
        for text in ["", "60", "20270131", "01/08/2027", "2999-01-01", "30M"] {
            assert!(parse_since(text).is_err(), "{text}");
        }
    }
}
