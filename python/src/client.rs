//! The way into a cluster.

use std::io::Write;
use std::path::PathBuf;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tidelog_client::protocol::{HashRange, KeyHash, Timestamp};
use tidelog_client::{
    ClientOptions, Credentials, Error, Filter, GroupOptions, PoolOptions, ReaderOptions, WantedHeader,
};

use crate::admin::Admin;
use crate::call::Call;
use crate::errors::{self, raise};
use crate::place::Place;
use crate::producer::Producer;
use crate::reader::{Member, Reader};

#[pyclass(frozen)]
pub struct Client(tidelog_client::Client);

#[pymethods]
impl Client {
    #[new]
    fn new(
        cluster: &str,
        timeout: f64,
        buffer_bytes: usize,
        credentials: Option<PathBuf>,
        zone: Option<&str>,
    ) -> PyResult<Self> {
        let credentials = credentials.map(Credentials::load).transpose();
        let credentials = credentials.map_err(|bad| PyValueError::new_err(bad.to_string()))?;
        let pool = PoolOptions { buffer_bytes, ..PoolOptions::default() };
        let options = ClientOptions { call_timeout: errors::duration(timeout)?, credentials, pool };

        let mut client = tidelog_client::Client::with_options(cluster, options).map_err(raise)?;
        if let Some(zone) = zone {
            client = client.in_zone(zone);
        }
        // Python's own `warnings` would need the GIL, which a caller may hold while it waits for this client's lock.
        Ok(Self(client.on_warning(|warning| _ = writeln!(std::io::stderr(), "tidelog: warning: {warning}"))))
    }

    fn admin(&self) -> Admin {
        Admin(self.0.clone())
    }

    fn producer(&self, stream: String) -> Call {
        let client = self.0.clone();
        Call::new(async move { client.producer(&stream).await.map(Producer::new).map_err(raise) })
    }

    fn reader(
        &self,
        stream: String,
        start: Place,
        hashes: (u64, u64),
        until_end: bool,
        wanted: (Option<Vec<u8>>, Option<u64>, Option<u64>, bool),
        header: Option<(Vec<u8>, Vec<u8>)>,
    ) -> PyResult<Call> {
        let range = HashRange::try_from((KeyHash(hashes.0), KeyHash(hashes.1)));
        let (range, client) = (range.map_err(|bad| PyValueError::new_err(bad.to_string()))?, self.0.clone());
        let (key, since, until, by_record_time) = wanted;
        let filter = Filter {
            key,
            header: header.map(|(name, value)| WantedHeader::new(name, value)),
            from: since.map(Timestamp).or(start.time()),
            until: until.map(Timestamp),
            by_record_time,
        };
        let start = start.start_with(&filter)?;
        Ok(Call::new(async move {
            let options = ReaderOptions { range, start, until_end, ..Default::default() };
            let reader = in_time(&client, client.filtered_reader(&stream, options, &filter)).await?;
            Ok(Reader::new(reader, filter))
        }))
    }

    fn join(
        &self,
        stream: String,
        group: String,
        start: Place,
        until_end: bool,
        auto_commit: bool,
        header: Option<(Vec<u8>, Vec<u8>)>,
    ) -> Call {
        let header = header.map(|(name, value)| WantedHeader::new(name, value));
        let (label, client) = (format!("python {}", std::process::id()), self.0.clone());
        Call::new(async move {
            let start = start.find_for_group(&client, &stream, &group).await?;
            let options = GroupOptions { start, until_end, auto_commit, label, ..Default::default() };
            in_time(&client, client.filtered_join(&stream, &group, options, header)).await.map(Member::new)
        })
    }
}

/// A reader waits out any outage once it is open. Before that, a mistyped address is likelier.
async fn in_time<T>(
    client: &tidelog_client::Client,
    opening: impl Future<Output = Result<T, Error>>,
) -> PyResult<T> {
    let waited = client.options().call_timeout;
    let timed_out = |_| {
        let trouble = format!("check that tidelog is running at {:?}", client.seeds());
        Err(Error::TimedOut { waited, trouble })
    };
    tokio::time::timeout(waited, opening).await.unwrap_or_else(timed_out).map_err(raise)
}
