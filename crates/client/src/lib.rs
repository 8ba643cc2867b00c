//! Write to, read from and administer a tidelog cluster.

pub mod machine;

mod client;
mod driver;
mod error;

pub use client::{Client, ClientOptions};
pub use driver::Driver;
pub use error::Error;
pub use tidelog_protocol as protocol;
