//! `tidelog upgrade`

use anyhow::{Result, ensure};
use serde_json::json;
use tidelog_protocol::timing::HEARTBEAT;
use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{Version, Versions};
use tokio::time::Instant;

use crate::session::Session;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The new cluster version. Nodes can then no longer run a build that does not speak it. A later version stays as it is
    #[arg(long, value_name = "VERSION")]
    to: u16,
    /// Let this topic from before version 3 take writes, though its records cannot be read. An old key can then get into a second slot
    #[arg(long, value_name = "TOPIC")]
    skip_reading: Vec<String>,
    #[command(flatten)]
    session: Session,
}

pub async fn run(Args { to, skip_reading, session }: Args) -> Result<()> {
    let admin = session.admin()?;
    // A cluster that has yet to migrate may have done so by the time that it is asked.
    let version = Version(to).max(Versions::OF_THIS_BUILD.migrated(admin.status().await?.version));
    admin.upgrade(version).await?;
    for name in skip_reading {
        let (topic, routes) = admin.routes_afresh(&name).await?;
        admin.change(AdminChange::OldKeysClaimed(topic.id, routes.epoch, Default::default())).await?;
    }
    await_old_topics(&session).await?;
    session.answer(
        json!({"outcome": "done", "version": version.0}),
        format_args!("The cluster is at version {version}."),
    )
}

/// Waits, for `--timeout` at most, until a node has read the topics from before version 3.
pub async fn await_old_topics(session: &Session) -> Result<()> {
    let (admin, patience, began) =
        (session.admin()?, session.client()?.options().call_timeout, Instant::now());
    while let Some(topic) = admin.unread_topics().await?.first() {
        ensure!(
            began.elapsed() < patience,
            "the cluster is still reading topic `{}` for its old keys, and goes on by itself: see `tidelog status`",
            topic.name
        );
        tokio::time::sleep(HEARTBEAT).await;
    }
    Ok(())
}
