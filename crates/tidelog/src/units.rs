//! Reads quantities as people write them.

use std::time::Duration;

use bytesize::ByteSize;
use tidelog_protocol::Address;

/// `2.5` is seconds. `500ms`, `12h` and `30d` work too.
pub fn duration(text: &str) -> Result<Duration, &'static str> {
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    duration
        .filter(|duration| !duration.is_zero())
        .ok_or("give a positive time, such as 2.5, 500ms, 12h or 30d")
}

/// How long something is kept. It must have a unit: whoever gives `30` may mean days, and would lose records.
pub fn age(text: &str) -> Result<Duration, &'static str> {
    let age = humantime::parse_duration(text).ok();
    age.filter(|age| !age.is_zero()).ok_or("give a time with its unit, such as 90m, 12h or 30d")
}

/// The same, or `0s` for as short as may be.
pub fn age_or_zero(text: &str) -> Result<Duration, &'static str> {
    humantime::parse_duration(text).or_else(|_| age(text))
}

/// A wait that is added to every record's, so it must have a unit, and may be zero.
pub fn short_wait(text: &str) -> Result<Duration, &'static str> {
    let wait = humantime::parse_duration(text).ok();
    wait.filter(|wait| *wait <= Duration::from_secs(1)).ok_or("give a time from 0s to 1s, such as 3ms")
}

/// The wait that a busy cluster aims for.
pub fn target_wait(text: &str) -> Result<Duration, &'static str> {
    let is_sane = |wait: &Duration| (Duration::from_millis(5)..=Duration::from_millis(200)).contains(wait);
    humantime::parse_duration(text).ok().filter(is_sane).ok_or("give a time from 5ms to 200ms, such as 10ms")
}

/// How often a cut begins.
pub fn shipping_period(text: &str) -> Result<Duration, &'static str> {
    let is_sane = |period: &Duration| (Duration::from_secs(1)..=Duration::from_hours(1)).contains(period);
    humantime::parse_duration(text).ok().filter(is_sane).ok_or("give a time from 1s to 1h, such as 5s")
}

/// A node's memory. Whoever gives `512` means something else.
pub fn memory(text: &str) -> Result<u64, &'static str> {
    bytes(text).ok().filter(|&bytes| bytes >= 1 << 20).ok_or("give at least 1MiB, such as 512MiB or 2GiB")
}

/// `4096`, `64MB` or `1GiB`.
pub fn bytes(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse().ok().map(|size: ByteSize| size.as_u64());
    bytes.filter(|&bytes| bytes > 0).ok_or("give a positive size, such as 4096, 64MB or 1GiB")
}

pub fn rate(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|rate: &f64| rate.is_finite() && *rate > 0.0).ok_or("give a positive number")
}

pub fn address(text: &str) -> Result<Address, &'static str> {
    Address::parse(text).ok_or("give HOST:PORT")
}

/// A slash at the end makes no difference. Every node must find the same place, so a folder is given in full.
pub fn store_url(text: &str) -> Result<String, &'static str> {
    let url = text.trim_end_matches('/');
    let place = url.strip_prefix("s3://").or(url.strip_prefix("file:///"));
    let is_sound = place.is_some_and(|place| !place.starts_with('/')) && url.len() <= 512;
    is_sound.then(|| url.into()).ok_or("give s3://BUCKET/PREFIX, or file:///DIR with the folder's full path")
}
