//! Where a reader or a group starts, as Python says it.

use pyo3::prelude::*;
use tidelog_client::Start;
use tidelog_client::protocol::{HashRange, Timestamp};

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
        match self {
            Self::Time(time) => client.admin().start_at(stream, range, Timestamp(time)).await.map_err(raise),
            Self::Named(name) => match &*name {
                "earliest" | "start" => Ok(Start::Earliest),
                "latest" | "end" => Ok(Start::Latest),
                token => token.parse().map(Start::Checkpoint).map_err(|_| {
                    errors::BadCheckpoint::new_err(
                        r#"`start` is "earliest", "latest", a datetime or a whole checkpoint"#,
                    )
                }),
            },
        }
    }
}
