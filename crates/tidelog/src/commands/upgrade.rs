//! `tidelog upgrade`

use anyhow::Result;
use serde_json::json;
use tidelog_protocol::Version;

use crate::session::Session;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The new cluster version. Nodes can then no longer run a build that does not speak it
    #[arg(long, value_name = "VERSION")]
    to: u16,
    #[command(flatten)]
    session: Session,
}

pub async fn run(Args { to, session }: Args) -> Result<()> {
    session.admin()?.upgrade(Version(to)).await?;
    session.answer(json!({"outcome": "done", "version": to}), format_args!("The cluster is at version {to}."))
}
