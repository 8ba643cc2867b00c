//! Where a caller is, for the audit trail.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// A caller's end of its connection to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// What it speaks.
    pub port: Port,
    /// Where it has connected from.
    pub address: IpAddr,
}

/// One of the protocols that a node serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Port {
    /// That of the command line and the libraries.
    Native,
    /// Kafka's.
    Kafka,
    /// The Kinesis API.
    Kinesis,
    /// The rest of the HTTP port.
    Http,
}

impl Port {
    /// As the trail has it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Native => "native",
            Self::Kafka => "kafka",
            Self::Kinesis => "kinesis",
            Self::Http => "http",
        }
    }
}
