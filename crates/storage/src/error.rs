//! The ways in which storage fails, by what the caller should do next.

use std::io;
use std::path::PathBuf;

/// The disk failed a write or a sync, so nothing is known about what it holds. Stop the process.
#[derive(Debug, thiserror::Error)]
#[error("the disk failed: {0}. Check or replace it, then start the node again")]
pub struct Fatal(pub io::Error);

/// The bytes are damaged or not here. Another replica may have them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node cannot read that now")]
pub struct Unreadable;

impl From<tidelog_protocol::codec::Malformed> for Unreadable {
    fn from(_: tidelog_protocol::codec::Malformed) -> Self {
        Self
    }
}

/// Why a data folder cannot be used. Damage is never a reason.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another process holds the folder.
    #[error("another node is already using {0}. Stop it, or give this node a folder of its own")]
    Locked(PathBuf),
    /// The folder was written in a format that this build does not know.
    #[error("the data folder has format version {0}. Run the version of tidelog that wrote it")]
    Version(u32),
    /// The disk refused.
    #[error("cannot use the data folder: {0}")]
    Io(#[from] io::Error),
}

/// Why a change did not reach the disk.
#[derive(Debug)]
pub(crate) enum WriteError {
    /// There is no room. Nothing is lost, and the change can be tried again.
    Full,
    Fatal(Fatal),
}

impl From<io::Error> for WriteError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Fatal(Fatal(error)),
        }
    }
}

impl From<Fatal> for WriteError {
    fn from(fatal: Fatal) -> Self {
        Self::Fatal(fatal)
    }
}

impl From<WriteError> for OpenError {
    fn from(error: WriteError) -> Self {
        Self::Io(match error {
            WriteError::Full => io::ErrorKind::StorageFull.into(),
            WriteError::Fatal(Fatal(error)) => error,
        })
    }
}
