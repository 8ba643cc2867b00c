//! One module for each command: its `Args`, and a `run` that carries them out.

pub mod audit;
pub mod bench;
pub mod certs;
pub mod cluster;
pub mod completions;
pub mod consume;
pub mod credential;
pub mod demo;
pub mod dump;
pub mod estimate;
pub mod export;
pub mod group;
pub mod init;
pub mod node;
pub mod partition;
pub mod produce;
pub mod salvage;
pub mod status;
pub mod stream;
pub mod top;
pub mod upgrade;
