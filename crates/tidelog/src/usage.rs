//! The error that makes the program exit with 2.

/// The command line is wrong in a way that only the command could see.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(pub String);
