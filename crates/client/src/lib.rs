//! Write to, read from and administer a tidelog cluster.

pub mod machine;

mod admin;
mod client;
mod driver;
mod error;
mod pool;
mod producer;
mod write;

pub use admin::Admin;
pub use client::{Client, ClientOptions};
pub use driver::Driver;
pub use error::Error;
pub use machine::{Full, PoolOptions, PoolStats, ProducerHandle, Routing};
pub use pool::ProducerPool;
pub use producer::{Delivery, Producer};
pub use tidelog_protocol as protocol;
pub use write::{Outcome, Reason, Write};
