//! The flags that name a place in a stream, for a reader or a group to start from.

use std::time::SystemTime;

use anyhow::Result;
use tidelog_client::{Client, Start};
use tidelog_protocol::{HashRange, Timestamp};

#[derive(Debug, clap::Args)]
pub struct Place {
    /// Where to begin, if no checkpoint or group says: `earliest` (or `start`), `latest` (or `end`), a time in
    /// UTC such as 2027-01-31T09:00:00Z, or a time ago such as 15m
    #[arg(long, value_name = "PLACE", value_parser = origin, default_value = "earliest")]
    from: Origin,
    /// Go on after the records that this token covers
    #[arg(long, value_name = "TOKEN", allow_hyphen_values = true)]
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
            let time = humantime::parse_rfc3339_weak(text).ok().or_else(ago);
            let time = time.ok_or(
                "give earliest, latest, a time such as 2027-01-31T09:00:00Z, or a time ago such as 15m",
            )?;
            Ok(Origin::Time(time.into()))
        }
    }
}

impl Place {
    pub async fn start(&self, client: &Client, stream: &str, range: HashRange) -> Result<Start> {
        Ok(match (&self.checkpoint, self.from) {
            (Some(token), _) => Start::Checkpoint(token.parse()?),
            (None, Origin::Earliest) => Start::Earliest,
            (None, Origin::Latest) => Start::Latest,
            (None, Origin::Time(time)) => {
                Start::Checkpoint(client.admin().checkpoint_at(stream, range, time).await?)
            }
        })
    }
}
