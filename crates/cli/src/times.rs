//! Reads points in time as people write them.

use chrono::{DateTime, Days, Local, NaiveDateTime, TimeDelta, Utc};
use emberfs_admin::parse_duration;
use emberfs_backup::BackupId;

/// A smaller number, such as 60 or 20270131, was not meant as seconds since 1970.
const UNIX_TIME_MIN: i64 = 1_000_000_000;

/// Parses the start of a period that lasts until now. A day without a time counts from its midnight.
pub fn parse_since(text: &str) -> Result<DateTime<Utc>, &'static str> {
    let is_day = ["today", "yesterday"].contains(&&*text.to_lowercase());
    match if is_day { parse_time(&format!("{text} 00:00")) } else { parse_time(text) }? {
        time if time > Utc::now() => Err("that time is in the future"),
        time if (1..UNIX_TIME_MIN).contains(&time.timestamp()) => {
            Err("give the number a unit, as in 60min, or write a date such as 2027-01-31")
        }
        time => Ok(time),
    }
}

pub fn parse_time(text: &str) -> Result<DateTime<Utc>, &'static str> {
    let text = text.trim();
    let words = text.to_lowercase();
    let absolute = || text.parse::<DateTime<Utc>>().ok();
    let id = || text.parse().ok().map(BackupId::time);
    let local = || {
        let day = |ago| Local::now().date_naive() - Days::new(ago);
        let text = match words.split_once(' ') {
            Some(("today", time)) => format!("{} {time}", day(0)),
            Some(("yesterday", time)) => format!("{} {time}", day(1)),
            None if text.contains(':') && !text.contains('-') => format!("{} {text}", day(0)),
            _ => text.replacen('T', " ", 1),
        };
        let padded = [text.clone(), format!("{text}:00"), format!("{text} 00:00:00")];
        let parse = |text: &String| NaiveDateTime::parse_from_str(text, "%F %T%.f").ok();
        Some(padded.iter().find_map(parse)?.and_local_timezone(Local).earliest()?.to_utc())
    };
    let since_1970 = || {
        let seconds = text.strip_prefix('@').unwrap_or(text);
        let format = if seconds.contains('.') { "%s%.f" } else { "%s" };
        NaiveDateTime::parse_from_str(seconds, format).ok().map(|time| time.and_utc())
    };
    let ago = || {
        let span = parse_duration(text.trim_end_matches(" ago").trim_end_matches(" Ago")).ok()?;
        Utc::now().checked_sub_signed(TimeDelta::from_std(span).ok()?)
    };
    let time = absolute().or_else(id).or_else(local).or_else(since_1970).or_else(ago);
    time.ok_or("write a time such as 2027-01-31T14:00:00Z, \"2027-01-31 14:00\", \"yesterday 14:00\" or \"2h ago\"")
}

#[cfg(test)]
mod tests {
    use chrono::{TimeZone, Timelike};

    use super::*;

    #[test]
    fn a_time_may_be_written_in_each_documented_form() {
        let utc = Utc.with_ymd_and_hms(2027, 1, 31, 14, 0, 0).unwrap();
        let local = |hour| Local.with_ymd_and_hms(2027, 1, 31, hour, 0, 0).unwrap().to_utc();
        let cases = [
            ("2027-01-31T14:00:00Z", utc),
            ("2027-01-31T15:00:00.000+01:00", utc),
            ("20270131T140000.000Z-00000000000000ff", utc),
            ("1801404000", utc),
            ("@1801404000.5", utc + TimeDelta::milliseconds(500)),
            ("2027-01-31 14:00", local(14)),
            ("2027-01-31T14:00:00", local(14)),
            ("2027-01-31", local(0)),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_time(text), Ok(expected), "{text}");
        }
        let before = Utc::now();
        for text in ["2h ago", "2 hours ago", "1 hour 60 min ago"] {
            assert_eq!((parse_time(text).unwrap() - before + TimeDelta::hours(2)).num_minutes(), 0);
        }
        assert!(parse_time("yesterday").is_err() && parse_time("2027-13-01").is_err());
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
