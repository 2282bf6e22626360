//! Reads sizes, durations and addresses as people write them.

use std::net::SocketAddr;
use std::time::Duration;

use serde::de::{Error, IntoDeserializer, value};
use serde::{Deserialize, Deserializer};

/// Parses a number of bytes, in which K, M, G and T are powers of 1,024 as they are for `dd`.
pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    let bytes = parse_size::Config::new().with_binary().parse_size(text.trim()).ok();
    // A fraction of a byte must not be taken for the 0 that removes a quota.
    let is_exact = |&bytes: &u64| bytes > 0 || !text.contains(|it| matches!(it, '1'..='9'));
    bytes.filter(is_exact).ok_or("give a size such as 5000000, 500M, 1.5G or 2TB")
}

/// Parses a duration such as `90s`, `1.5 Hours` or `an hour`.
pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("M could mean minutes or months, so write min or months");
    }
    let text = text.trim().to_lowercase();
    let unit = text.strip_prefix("a ").or_else(|| text.strip_prefix("an "));
    humantime::parse_duration(&unit.map_or_else(|| text.clone(), |unit| format!("1 {unit}")))
        .map_err(|_| "give a duration with its unit, such as 90s, 24h or \"7 days\"")
}

/// Parses an option as the configuration reads a setting in MiB.
pub fn parse_mebibytes(text: &str) -> Result<usize, value::Error> {
    mebibytes(text.into_deserializer())
}

/// Parses an option as the configuration reads a setting in seconds.
pub fn parse_seconds<T: TryFrom<u128>>(text: &str) -> Result<T, value::Error> {
    seconds(text.into_deserializer())
}

/// Parses an option as the configuration reads a setting in milliseconds.
pub fn parse_milliseconds(text: &str) -> Result<u64, value::Error> {
    milliseconds(text.into_deserializer())
}

pub(crate) fn mebibytes<'de, D: Deserializer<'de>, T: TryFrom<u128>>(
    from: D,
) -> Result<T, D::Error> {
    let bytes = |text: &str| parse_size(text).ok().map(u128::from);
    quantity(from, bytes, 1 << 20, "a number of MiB, or a size such as \"1.5G\"")
}

pub(crate) fn some_mebibytes<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u32>, D::Error> {
    mebibytes(from).map(Some)
}

pub(crate) fn seconds<'de, D: Deserializer<'de>, T: TryFrom<u128>>(from: D) -> Result<T, D::Error> {
    let unit = Duration::from_secs(1).as_nanos();
    quantity(from, nanoseconds, unit, "a number of seconds, or a duration such as \"10 min\"")
}

pub(crate) fn milliseconds<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    let unit = Duration::from_millis(1).as_nanos();
    quantity(from, nanoseconds, unit, "a number of milliseconds, or a duration such as \"10ms\"")
}

fn nanoseconds(text: &str) -> Option<u128> {
    parse_duration(text).ok().map(|it| it.as_nanos())
}

/// A bare number counts in the setting's own unit, even in quotes. Other text is rounded down to that unit,
/// but never to the 0 that turns a setting off.
fn quantity<'de, D: Deserializer<'de>, T: TryFrom<u128>>(
    from: D,
    parse: impl Fn(&str) -> Option<u128>,
    unit: u128,
    expected: &str,
) -> Result<T, D::Error> {
    let count =
        match toml::Value::deserialize(from)? {
            toml::Value::Integer(count) => count.try_into().ok(),
            toml::Value::String(text) => text.trim().parse().ok().or_else(|| {
                parse(text.trim()).filter(|&it| it == 0 || it >= unit).map(|it| it / unit)
            }),
            _ => None,
        };
    count.and_then(|it| it.try_into().ok()).ok_or_else(|| Error::custom(format!("give {expected}")))
}

/// An address to listen on. No name but `localhost` is taken, so that a node starts without DNS.
pub(crate) fn address<'de, D: Deserializer<'de>>(from: D) -> Result<SocketAddr, D::Error> {
    let value = toml::Value::deserialize(from)?;
    let text = value.as_str().unwrap_or_default().trim().to_lowercase();
    text.replacen("localhost:", "127.0.0.1:", 1).parse().map_err(|_| {
        Error::custom("give an IP address and a port, as in \"0.0.0.0:7400\" or \"localhost:7480\"")
    })
}

#[test]
fn sizes_are_accepted_as_people_write_them() {
    for (text, bytes) in
        [("0", 0), ("5000", 5000), ("1GB", 1 << 30), ("1.5G", 3 << 29), ("2 kib", 2048)]
    {
        assert_eq!(parse_size(text).unwrap(), bytes, "{text}");
    }
    for text in ["", "G", "-1", "1X", "0.1", "99999999T"] {
        assert!(parse_size(text).is_err(), "{text}");
    }
}

#[test]
fn durations_are_accepted_as_people_write_them() {
    let cases = [("0", 0), ("24H", 86_400), ("7 Days", 604_800), ("an hour", 3600), ("30m", 1800)];
    for (text, seconds) in cases {
        assert_eq!(parse_duration(text), Ok(Duration::from_secs(seconds)), "{text}");
    }
    for text in ["", "7", "30M", "1H 30M", "-1h", "a while"] {
        assert!(parse_duration(text).is_err(), "{text}");
    }
}

#[test]
fn an_option_takes_a_unit_or_counts_in_its_own() {
    assert_eq!(["64", "64M", "1.5GB"].map(parse_mebibytes), [Ok(64), Ok(64), Ok(1536)]);
    assert_eq!(["600", "10m", "10 Min"].map(parse_seconds::<u32>), [Ok(600), Ok(600), Ok(600)]);
    assert_eq!(["10", "10ms"].map(parse_milliseconds), [Ok(10), Ok(10)]);
    assert!(parse_seconds::<u32>("10ms").is_err());
}
