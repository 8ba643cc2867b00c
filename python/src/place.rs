//! Where a reader or a group starts, as Python says it.

use pyo3::prelude::*;
use tidelog_client::protocol::{HashRange, Timestamp};
use tidelog_client::{Filter, Start};

use crate::errors::{self, raise};

#[derive(FromPyObject)]
pub enum Place {
    Named(String),
    /// In milliseconds since the epoch.
    Time(u64),
}

impl Place {
    pub async fn find_for_group(
        self,
        client: &tidelog_client::Client,
        stream: &str,
        group: &str,
    ) -> PyResult<Start> {
        match self {
            Self::Time(time) => {
                client.admin().start_of_group(stream, group, Timestamp(time)).await.map_err(raise)
            }
            named => named.find(client, stream, HashRange::ALL).await,
        }
    }

    pub async fn find(
        self,
        client: &tidelog_client::Client,
        stream: &str,
        range: HashRange,
    ) -> PyResult<Start> {
        match self.time() {
            Some(time) => client.admin().start_at(stream, range, time).await.map_err(raise),
            None => self.start_with(&Filter::default()),
        }
    }

    pub fn time(&self) -> Option<Timestamp> {
        if let Self::Time(time) = self { Some(Timestamp(*time)) } else { None }
    }

    /// For a reader whose filter has the [time](Self::time), if there is one.
    pub fn start_with(&self, filter: &Filter) -> PyResult<Start> {
        let Self::Named(name) = self else { return Ok(Start::Earliest) };
        match filter.bare(name) {
            None => Err(errors::BadCheckpoint::new_err(
                "the checkpoint covers only one key's records, or some times: resume with the same ones",
            )),
            Some("earliest" | "start") => Ok(Start::Earliest),
            Some("latest" | "end") => Ok(Start::Latest),
            Some(token) => token.parse().map(Start::Checkpoint).map_err(|_| {
                errors::BadCheckpoint::new_err(
                    r#"`start` is "earliest", "latest", a datetime or a whole checkpoint"#,
                )
            }),
        }
    }
}
