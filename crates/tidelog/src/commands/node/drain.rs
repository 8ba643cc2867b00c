//! `tidelog node drain | undrain`

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tidelog_client::Admin;
use tidelog_protocol::Address;

use crate::session::Session;
use crate::{output, units};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Subcommand)]
pub enum Action {
    /// Move everything off a node, and return when it is safe to stop
    Drain {
        #[command(flatten)]
        target: Target,
        /// Return at once. `tidelog status` shows when the node is drained
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a draining node take load again
    Undrain(Target),
}

#[derive(Debug, clap::Args)]
pub struct Target {
    /// The node's advertised address
    #[arg(value_parser = units::address)]
    address: Address,
    #[command(flatten)]
    session: Session,
}

pub async fn run(action: Action) -> Result<()> {
    match action {
        Action::Drain { target: Target { address, session }, no_wait } => {
            let admin = session.admin()?;
            admin.drain(address.clone()).await?;
            if no_wait {
                return session
                    .answer(json!({"outcome": "draining"}), format_args!("{address} is draining."));
            }
            wait_until_drained(&admin, &address).await?;
            session.answer(
                json!({"outcome": "drained"}),
                format_args!("{address} is drained, and safe to stop."),
            )
        }
        Action::Undrain(Target { address, session }) => {
            session.admin()?.undrain(address.clone()).await?;
            session.answer(json!({"outcome": "done"}), format_args!("{address} takes load again."))
        }
    }
}

async fn wait_until_drained(admin: &Admin, address: &Address) -> Result<()> {
    let mut last_held = None;
    loop {
        let status = admin.status().await?;
        let Some(node) = status.nodes.iter().find(|node| node.member.address == *address) else {
            anyhow::bail!("{address} is no longer part of the cluster");
        };
        if node.drained {
            return Ok(());
        }
        let held @ (open, sealed) = (node.open_replicas, node.sealed_replicas);
        if last_held.replace(held) != Some(held) {
            output::note(format_args!("{address} still holds {open} open and {sealed} sealed partitions"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
