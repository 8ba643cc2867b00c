//! Write to, read from and administer a tidelog cluster.
//!
//! Everything starts from a [`Client`]. It gives a [`Producer`] to write with, a [`Reader`] to read alone, a
//! [`GroupMember`] to share a stream with other processes, and an [`Admin`] for the rest.
//!
//! ```no_run
#![doc = include_str!("../examples/tour.rs")]
//! ```

pub mod machine;

mod admin;
mod client;
mod deputy;
mod driver;
mod error;
mod groups;
mod init;
mod member;
mod pool;
mod producer;
mod reader;
mod seek;
mod tally;
mod write;

pub use admin::Admin;
pub use client::{Client, ClientOptions};
pub use deputy::Deputy;
pub use driver::Driver;
pub use error::Error;
pub use groups::{GroupDescription, GroupSummary};
pub use machine::{
    Full, GroupEvent, GroupOptions, PoolOptions, PoolStats, ProducerHandle, ReaderOptions, Records, Start,
    Waiting,
};
pub use member::GroupMember;
pub use pool::ProducerPool;
pub use producer::{Delivery, Producer};
pub use reader::Reader;
pub use tidelog_protocol as protocol;
pub use tidelog_security::{Credentials, Proof};
pub use write::{Outcome, Reason, Write};
