//! The native half of the Python package: the Rust client, with each slow operation as a [`call::Call`].
//!
//! The package's blocking and asyncio classes wrap the same objects, and differ only in how they wait.

#![cfg(feature = "extension")]

mod admin;
mod call;
mod client;
mod doorbell;
mod errors;
mod null_value;
mod place;
mod producer;
mod reader;
mod slip;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        admin::Admin,
        call::{Call, advance_interrupted_calls},
        client::Client,
        doorbell::Doorbell,
        producer::{Delivery, Producer},
        reader::{Member, Reader},
    };
}
