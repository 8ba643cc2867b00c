//! Write to, read from and administer a tidelog cluster.
//!
//! Everything starts from a [`Client`]. It gives a [`Producer`] to write with, a [`Reader`] to read alone, a
//! [`GroupMember`] to share a stream with other processes, and an [`Admin`] for the rest.
//!
//! ```no_run
#![doc = include_str!("../examples/tour.rs")]
//! ```

#[doc(hidden)]
pub mod ambient;
pub mod machine;

mod admin;
mod amend;
mod backlog;
mod busiest;
mod client;
mod deputy;
mod dispatcher;
mod driver;
mod error;
mod filtered;
mod forgotten_jumps;
mod give_up;
mod groups;
mod init;
mod kafka_backlog;
mod kafka_groups;
mod latest;
mod member;
mod old_keys;
mod pool;
mod producer;
mod producer_ids;
mod producers_by_stream;
mod rations;
mod reader;
mod reader_memory;
mod scratch;
mod seek;
mod shares;
mod slot_reader;
mod slot_writer;
mod tally;
mod transactions;
mod write;

pub use admin::{Admin, NewCredential};
pub use backlog::{Backlog, Uncommitted};
pub use client::{Client, ClientOptions};
pub use deputy::{BeginWrite, Deputy, IsDeleted, on_behalf_of, origin};
pub use driver::Driver;
pub use error::Error;
pub use groups::{GroupDescription, GroupSummary};
pub use kafka_backlog::{KafkaGroup, KafkaMember};
pub use machine::{
    AppendError, BatchSender, EndsTicket, Fetch, FetchError, Fetched, Filter, Found, Full, GroupEvent,
    GroupOptions, Mark, Misnumbered, PoolOptions, PoolStats, ProducerHandle, ReaderOptions, Records,
    SlotBatch, Start, TooLarge, Voids, Waiting, WantedHeader,
};
pub use member::GroupMember;
pub use pool::ProducerPool;
pub use producer::{Delivery, Producer};
pub use producer_ids::SpareIds;
pub use producers_by_stream::ProducersByStream;
pub use rations::{headroom, ration_descriptors, ration_memory, spare_descriptors};
pub use reader::Reader;
pub use reader_memory::ReaderMemory;
pub use shares::{Share, Shares};
pub use slot_reader::{Search, SlotReader};
pub use slot_writer::{Appending, SlotClaim, SlotWriter};
pub use tidelog_protocol as protocol;
pub use tidelog_protocol::wire::Sequence;
pub use tidelog_security::{Credentials, Proof};
pub use transactions::TransactionScreen;
pub use write::{Outcome, Reason, Receipt, Write};
