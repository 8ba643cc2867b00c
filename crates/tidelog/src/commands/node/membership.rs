//! `tidelog node safe-to-stop | drain | undrain | remove | give-up | surplus`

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
    /// Succeed if a node can be restarted now: every group would keep a majority of replicas that are caught up
    SafeToStop {
        #[command(flatten)]
        target: Target,
        /// Wait up to this long for it to become safe
        #[arg(long, value_name = "TIME", value_parser = units::duration)]
        wait: Option<Duration>,
        /// Succeed although all the disks are slow. Writes may then wait over 5 s after the stop
        #[arg(long)]
        accept_slow_disks: bool,
    },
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
    /// Take a node that is drained and stopped out of the cluster
    Remove(Target),
    /// Stop waiting for a node that is gone for good, or for writes that its folder has lost. Saved records may be lost
    GiveUp {
        #[command(flatten)]
        target: Target,
        /// Go ahead. Without this, it only says what is at stake
        #[arg(long)]
        accept_loss: bool,
    },
    /// List the nodes to drain and stop, if there are more than the load calls for
    Surplus {
        #[command(flatten)]
        session: Session,
    },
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
        Action::SafeToStop { target: Target { address, session }, wait, accept_slow_disks } => {
            let (admin, wait) = (session.admin()?, wait.unwrap_or_default());
            let obstacles = match accept_slow_disks {
                true => admin.obstacles_beyond_slow_disks(&address, wait).await?,
                false => admin.obstacles_to_stopping(&address, wait).await?,
            };
            let lines = obstacles.iter().map(|obstacle| format!("  - {obstacle}")).collect::<Vec<_>>();
            let text =
                if lines.is_empty() { format!("{address} is safe to stop.") } else { lines.join("\n") };
            session.answer(json!({"safe": obstacles.is_empty(), "obstacles": obstacles}), text)?;
            anyhow::ensure!(obstacles.is_empty(), "{address} is not safe to stop");
            Ok(())
        }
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
        Action::Remove(Target { address, session }) => {
            session.admin()?.remove_node(address.clone()).await?;
            session.answer(json!({"outcome": "removed"}), format_args!("{address} has left the cluster."))
        }
        Action::GiveUp { target: Target { address, session }, accept_loss } => {
            super::give_up::run(&session, &address, accept_loss).await
        }
        Action::Surplus { session } => {
            let status = session.admin()?.status().await?;
            let surplus = status.nodes.iter().filter(|node| node.surplus).map(|node| &node.member.address);
            let surplus: Vec<_> = surplus.collect();
            if session.json {
                return output::line(json!({"wanted_nodes": status.wanted_nodes, "surplus": surplus}));
            }
            output::note(format_args!("The load calls for {} nodes.", status.wanted_nodes));
            surplus.into_iter().try_for_each(output::line)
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
            return match crate::commands::status::folder_warning(&status, node) {
                Some(warning) => {
                    Err(anyhow::anyhow!("it is drained, but its folder must be kept: {warning}"))
                }
                None => Ok(()),
            };
        }
        anyhow::ensure!(
            node.draining || status.leader.is_none(),
            "{address} is no longer draining: it has been undrained, or has come back as a new node. Drain it again"
        );
        let held @ (open, sealed) = (node.open_replicas, node.sealed_replicas);
        if last_held.replace(held) != Some(held) {
            output::note(format_args!("{address} still holds {open} open and {sealed} sealed partitions"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
