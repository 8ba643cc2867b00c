//! The flags that name a place in a stream, for a reader or a group to start from.

use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use tidelog_client::{Client, Filter, Start};
use tidelog_protocol::{HashRange, Timestamp};

#[derive(Debug, clap::Args)]
pub struct Place {
    /// Where to begin, if no checkpoint or group says: `earliest` (or `start`), `latest` (or `end`), a time such as
    /// 2027-01-31T09:00:00Z or 2027-01-31T11:00:00+02:00, or a time ago such as 15m
    #[arg(long, value_name = "PLACE", value_parser = origin, default_value = "earliest")]
    from: Origin,
    /// Go on after the records that this token covers. `@FILE` reads the token from a file
    #[arg(long, value_name = "TOKEN", value_parser = token, allow_hyphen_values = true)]
    pub checkpoint: Option<String>,
}

#[derive(Clone, Copy, Debug)]
enum Origin {
    Earliest,
    Latest,
    Time(Timestamp),
}

#[allow(clippy::disallowed_methods, reason = "a time ago is by the user's clock")]
fn origin(text: &str) -> Result<Origin, &'static str> {
    let ago = || SystemTime::now().checked_sub(humantime::parse_duration(text).ok()?);
    match text {
        "earliest" | "start" => Ok(Origin::Earliest),
        "latest" | "end" => Ok(Origin::Latest),
        _ => {
            let time = time(text).or_else(ago);
            let time = time.ok_or(
                "give earliest, latest, a time such as 2027-01-31T09:00:00Z, or a time ago such as 15m",
            )?;
            Ok(Origin::Time(time.into()))
        }
    }
}

/// A token of thousands of runs is longer than an argument may be.
fn token(text: &str) -> std::io::Result<String> {
    match text.strip_prefix('@') {
        Some(file) => Ok(std::fs::read_to_string(file)?.trim().into()),
        None => Ok(text.into()),
    }
}

/// As in RFC 3339. One that names no zone is in UTC.
fn time(text: &str) -> Option<SystemTime> {
    const DATE_BYTES: usize = "2027-01-31".len();
    let zone_at = text.get(DATE_BYTES..)?.find(['+', '-']).map_or(text.len(), |at| DATE_BYTES + at);
    let (local, zone) = text.split_at(zone_at);
    let local =
        humantime::parse_rfc3339_weak(local).ok().filter(|_| zone.is_empty() || !local.ends_with('Z'))?;
    let Some((sign, zone)) = zone.split_at_checked(1) else { return Some(local) };
    let number = |digits: &str, end| digits.parse::<u64>().ok().filter(|it| digits.len() == 2 && *it < end);
    let (hours, minutes) = zone.split_once(':').or_else(|| zone.split_at_checked(2))?;
    let offset = Duration::from_mins(60 * number(hours, 24)? + number(minutes, 60)?);
    if sign == "+" { local.checked_sub(offset) } else { local.checked_add(offset) }
}

/// A time such as `--from` takes.
pub fn moment(text: &str) -> Result<Timestamp, &'static str> {
    match origin(text) {
        Ok(Origin::Time(time)) => Ok(time),
        _ => Err("give a time such as 2027-01-31T09:00:00Z, or a time ago such as 15m"),
    }
}

impl Place {
    pub fn time(&self) -> Option<Timestamp> {
        if let Origin::Time(time) = self.from { Some(time) } else { None }
    }

    pub async fn start_of_group(&self, client: &Client, stream: &str, group: &str) -> Result<Start> {
        match (&self.checkpoint, self.from) {
            (None, Origin::Time(time)) => Ok(client.admin().start_of_group(stream, group, time).await?),
            _ => self.start(client, stream, HashRange::ALL).await,
        }
    }

    pub async fn start(&self, client: &Client, stream: &str, range: HashRange) -> Result<Start> {
        match (&self.checkpoint, self.from) {
            (None, Origin::Time(time)) => Ok(client.admin().start_at(stream, range, time).await?),
            _ => self.start_with(&Filter::default()),
        }
    }

    /// For a reader whose filter has the [time](Self::time), if there is one.
    pub fn start_with(&self, filter: &Filter) -> Result<Start> {
        Ok(match (self.checkpoint.as_ref().map(|token| filter.bare(token)), self.from) {
            (Some(None), _) => bail!(
                "the checkpoint covers only one key's records, or some times: resume with the same --key, --header, --from, --until and --by-record-time"
            ),
            (Some(Some(token)), _) => Start::Checkpoint(token.parse()?),
            (None, Origin::Latest) => Start::Latest,
            (None, _) => Start::Earliest,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_in_the_zone_that_it_names() {
        let in_utc = time("2027-01-31T09:00:00.5Z").unwrap();
        for text in
            ["2027-01-31 09:00:00.5", "2027-01-31T11:00:00.500000+02:00", "2027-01-31T05:30:00.5-0330"]
        {
            assert_eq!(time(text), Some(in_utc), "{text}");
        }
        for zone in ["+2", "+02:0x", "+24:00", "Z+02:00", "+02:00+02:00"] {
            assert_eq!(time(&format!("2027-01-31T09:00:00.5{zone}")), None, "{zone}");
        }
    }
}
