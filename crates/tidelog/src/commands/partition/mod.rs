//! `tidelog partition split | merge | roll | force-seal`

mod force_seal;

use anyhow::{Result, bail};
use serde_json::json;
use tidelog_client::Error;
use tidelog_protocol::wire::{Reshard, ReshardOutcome};
use tidelog_protocol::{KeyHash, PartitionId};

use crate::output;
use crate::session::Session;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    session: Session,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Seal a partition, and open two over its hashes
    Split {
        /// The stream's name
        stream: String,
        /// The partition, as `tidelog stream describe` shows it
        id: u64,
        /// The first hash of the right child, in hex [default: the middle]
        #[arg(long, value_name = "HASH")]
        at: Option<KeyHash>,
    },
    /// Seal two neighbours, and open one over their hashes
    Merge {
        /// The stream's name
        stream: String,
        /// The partition, as `tidelog stream describe` shows it
        id: u64,
        /// The partition just before or after it
        neighbour: u64,
    },
    /// Seal a partition, and open another over the same hashes, on the least loaded nodes
    Roll {
        /// The stream's name
        stream: String,
        /// The partition, as `tidelog stream describe` shows it
        id: u64,
    },
    /// Bring back a range whose majority is gone for good. It first says what may be lost
    ForceSeal(force_seal::Args),
}

pub async fn run(Args { action, session }: Args) -> Result<()> {
    match action {
        Action::Split { stream, id, at } => {
            reshard(&session, &stream, Reshard::Split(PartitionId(id), at)).await
        }
        Action::Merge { stream, id, neighbour } => {
            reshard(&session, &stream, Reshard::Merge(PartitionId(id), PartitionId(neighbour))).await
        }
        Action::Roll { stream, id } => reshard(&session, &stream, Reshard::Roll(PartitionId(id))).await,
        Action::ForceSeal(args) => force_seal::run(&session, args).await,
    }
}

async fn reshard(session: &Session, stream: &str, reshard: Reshard) -> Result<()> {
    let (outcome, reason) = match session.admin()?.reshard(stream, reshard).await {
        Ok(ReshardOutcome::Done(children)) => {
            let for_people = format!("Done. Now open: {}", output::list(&children));
            return session.answer(json!({"outcome": "done", "children": children}), for_people);
        }
        Ok(ReshardOutcome::RolledBack) => (
            "rolled_back",
            "it was rolled back, and nothing has changed: check `tidelog status` and try again".into(),
        ),
        Err(Error::Refused(refusal)) => ("refused", refusal.to_string()),
        Err(error) => {
            ("unknown", format!("{error}. It may yet happen: see `tidelog stream describe {stream}`"))
        }
    };
    if session.json {
        output::line(json!({"outcome": outcome, "reason": reason}))?;
    }
    bail!(reason)
}
