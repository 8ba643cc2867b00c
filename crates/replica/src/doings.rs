//! What an entry does that concerns more than its own partition.

use tidelog_consensus::{Committed, owners_entry};
use tidelog_protocol::{IntentId, TransactionId};
use tidelog_storage::Entry;

use crate::state::Command;

/// What one entry of a partition's log does to transactions and reshards.
#[derive(Debug, Default)]
pub struct Doings {
    /// It lets some transaction write to a slot.
    pub begins_a_transaction: bool,
    /// The transactions that it ends in some slot, with either outcome.
    pub ends: Vec<TransactionId>,
    /// The reshard that it would freeze or seal the partition for.
    pub stops_for: Option<IntentId>,
}

impl Doings {
    /// An entry that cannot be decoded does nothing.
    pub fn of(entry: &Entry) -> Self {
        let Some(Committed::Entry { command, .. }) = owners_entry(entry) else { return Self::default() };
        match Command::decode(command) {
            Ok(Command::Freeze(intent) | Command::Seal(intent, _) | Command::SealWithPieces(intent, ..)) => {
                Self { stops_for: Some(intent.id), ..Self::default() }
            }
            Ok(
                Command::AppendRecords { slots: Some((_, checks)), .. }
                | Command::AppendBlock { slots: Some((_, checks)), .. }
                | Command::AppendWithReceipts { checks, .. }
                | Command::AppendWithChecks { checks, .. },
            ) => Self {
                begins_a_transaction: checks.transactions().any(|(_, has_ended)| !has_ended),
                ends: checks.transactions().filter(|(_, has_ended)| *has_ended).map(|(id, _)| id).collect(),
                stops_for: None,
            },
            _ => Self::default(),
        }
    }
}
