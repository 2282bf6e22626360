//! Reads sizes, durations and addresses as people write them.

use std::net::SocketAddr;
use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// Parses a number of bytes, in which K, M, G and T are powers of 1,024 as they are for `dd`.
pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    let bytes = parse_size::Config::new().with_binary().parse_size(text.trim()).ok();
    // A fraction of a byte must not be taken for the 0 that removes a quota.
    let is_exact = |&bytes: &u64| bytes > 0 || !text.contains(|it| matches!(it, '1'..='9'));
    bytes.filter(is_exact).ok_or("give a size such as 5000000, 500M, 1.5G or 2TB")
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
    humantime::parse_duration(text).ok().map(|it| it.as_nanos())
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
