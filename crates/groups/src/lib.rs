//! Consumer groups: who owns which hashes, and how far each hash has been processed.
//!
//! The [`CoordinatorShard`] is one shard of that state, replicated by a Raft group of its own. The
//! [`Coordinator`] lives on that group's leader. It gathers requests into log entries, answers them
//! once they are applied, and notices members that have gone quiet or whose [`MemberConnections`] have closed.
//!
//! Nothing here knows where partitions lie, so a reshard moves no key between members. Kafka's groups and transactions live in the same shards.

mod birth;
mod connections;
mod coordinator;
mod crowds;
mod dates;
mod deletions;
mod group;
mod growth;
mod kafka;
mod liveness;
mod owners;
mod queue;
mod shard;
mod shares;
mod skips;
mod tenants;
mod transactions;

pub use connections::MemberConnections;
pub use coordinator::{Coordinator, Order};
pub use deletions::DeletedGroups;
pub use growth::Partitions;
pub use kafka::Consumers as KafkaConsumers;
pub use owners::Credentials;
pub use shard::{Command, CoordinatorShard, Effect};
pub use skips::Skips;
pub use transactions::{Addressee, MOST_RUNS_OF_COMMITS, Receipt, Remains, Transactions, Whereabouts};
