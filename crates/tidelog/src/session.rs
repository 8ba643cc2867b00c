//! What every command that talks to a cluster has in common.

use std::fmt::Display;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use tidelog_client::{Admin, Client, ClientOptions, Credentials};

use crate::usage::Usage;
use crate::{logging, output, units};

const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Session {
    /// The addresses of any of the cluster's nodes
    #[arg(long, env = "TIDELOG_CLUSTER", value_name = "A,B,C", global = true)]
    cluster: Option<String>,
    /// How long to wait for an answer. Producing and consuming wait out any outage [default: 15s]
    #[arg(long, env = "TIDELOG_TIMEOUT", value_name = "SECONDS", value_parser = units::duration, global = true)]
    timeout: Option<Duration>,
    /// What a secured cluster needs: a file from `tidelog certs` or `tidelog credential create`
    #[arg(long, env = "TIDELOG_CREDENTIALS", value_name = "FILE", global = true)]
    credentials: Option<PathBuf>,
    /// The zone that this runs in, so that it uses the nodes there [default: that of the first node to answer]
    #[arg(long, env = "TIDELOG_ZONE", global = true)]
    zone: Option<String>,
    /// Print JSON, one object a line
    #[arg(long, global = true)]
    pub json: bool,
}

impl Session {
    pub fn client(&self) -> Result<Client> {
        let missing = "say where the cluster is: give --cluster HOST:PORT, or set TIDELOG_CLUSTER";
        let cluster = self.cluster.as_deref().ok_or_else(|| Usage(missing.into()))?;
        let credentials = self.credentials.as_ref().map(Credentials::load).transpose()?;
        let options = ClientOptions { call_timeout: self.timeout(), credentials, ..ClientOptions::default() };
        let client = Client::with_options(cluster, options).map_err(|error| Usage(error.to_string()))?;
        let client = client.in_zone(self.zone.as_deref().unwrap_or_default());
        Ok(client.on_warning(|warning| _ = writeln!(std::io::stderr(), "warning: {warning}")))
    }

    pub fn admin(&self) -> Result<Admin> {
        Ok(self.client()?.admin())
    }

    pub fn timeout(&self) -> Duration {
        self.timeout.unwrap_or(PATIENCE)
    }

    /// Prints an answer in the form that was asked for.
    pub fn answer(&self, for_scripts: Value, for_people: impl Display) -> Result<()> {
        if self.json { output::line(for_scripts) } else { output::line(for_people) }
    }
}

/// Runs a command that uses the client library.
pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    if let Ok(filter) = std::env::var(logging::FILTER_VARIABLE) {
        logging::start(&filter, logging::Format::Text);
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    // Otherwise it would wait for a name look-up that nobody wants any more.
    runtime.shutdown_background();
    outcome
}
