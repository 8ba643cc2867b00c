//! `tidelog init`

use anyhow::Result;
use serde_json::json;

use crate::output;
use crate::session::Session;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The nodes that --cluster names bootstrap the cluster, and all of them must be running. \
    Others join through their --seeds. Doing it again changes nothing."
)]
pub struct Args {
    #[command(flatten)]
    session: Session,
}

pub async fn run(Args { session }: Args) -> Result<()> {
    let admin = session.admin()?;
    let bootstrap = admin.init().await?;
    // Whatever a script does next needs the metadata group, so wait for its first leader.
    let led = async {
        while admin.status().await.is_ok_and(|status| status.leader.is_none()) {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    if tokio::time::timeout(session.timeout(), led).await.is_err() {
        anyhow::bail!(
            "the cluster is bootstrapped but has no leader: check that its nodes can reach each other"
        );
    }
    let bootstrap_nodes: Vec<_> = bootstrap.voters.iter().map(|voter| &voter.address).collect();
    session.answer(
        json!({"id": bootstrap.cluster.to_string(), "bootstrap_nodes": bootstrap_nodes}),
        format_args!("Cluster {} is bootstrapped by {}.", bootstrap.cluster, output::list(&bootstrap_nodes)),
    )
}
