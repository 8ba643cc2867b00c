//! The ways in which storage fails, by what the caller should do next.
//!
//! Damage is a fact about bytes: they were read, and are wrong or absent. A call that the system refuses says
//! nothing about the bytes, so it is [`Fatal`], and nothing here turns the one into the other.

use std::io;
use std::path::PathBuf;

use tidelog_protocol::codec::Malformed;

/// A call on the disk failed, so nothing is known about what it holds. Stop the process.
#[derive(Debug, thiserror::Error)]
#[error("cannot {action} {}: {reason}. No data has been removed. Correct that, then start the node again", path.display())]
pub struct Fatal {
    action: &'static str,
    path: PathBuf,
    reason: io::Error,
}

impl Fatal {
    pub(crate) fn new(action: &'static str, path: impl Into<PathBuf>, reason: io::Error) -> Self {
        Self { action, path: path.into(), reason }
    }
}

/// The bytes are damaged or not here. Another replica may have them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node has no intact copy of that")]
pub struct Unavailable;

impl From<Malformed> for Unavailable {
    fn from(_: Malformed) -> Self {
        Self
    }
}

/// Why a data folder cannot be used. Damage is never a reason.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another process holds the folder.
    #[error("another node is already using {0}: stop that node first, or use another folder")]
    Locked(PathBuf),
    /// The folder was written in a format that this build does not know.
    #[error(
        "the data folder has format version {0}. Run the version of tidelog that wrote it. If that is older, copy its streams \
         to a new cluster with scripts/copy-old-cluster: see docs/upgrading.md"
    )]
    Version(u32),
    /// The folder has been used at a cluster version that this build does not speak.
    #[error(transparent)]
    ClusterVersion(#[from] tidelog_protocol::UnsupportedVersion),
    /// The folder has been used by a build of another draft.
    #[error("the data folder is left as it was: {0}")]
    Draft(#[from] tidelog_protocol::OtherDraft),
    /// Nothing tells whether this write-ahead file is another node's, or has this one's last records.
    #[error(
        "{0} does not say whose it is, and a write before it is lost. If it came from another folder, move it away. If this node \
         last ran release 0.2, start that here once more"
    )]
    UnprovenFile(crate::FileName),
    /// There is no room even to record the start.
    #[error("the disk is full. Make some room, then start the node again")]
    Full,
    /// The disk refused.
    #[error(transparent)]
    Fatal(#[from] Fatal),
}

/// Why a read gave no bytes that can be used.
#[derive(Debug)]
pub(crate) enum ReadError {
    /// They are missing, or fail their checksum.
    Damaged,
    Fatal(Fatal),
}

impl From<Malformed> for ReadError {
    fn from(_: Malformed) -> Self {
        Self::Damaged
    }
}

impl From<Fatal> for ReadError {
    fn from(fatal: Fatal) -> Self {
        Self::Fatal(fatal)
    }
}

/// `None` if the bytes are damaged. This is how a caller gets at damage without also swallowing a failure.
pub(crate) fn if_intact<T>(result: Result<T, ReadError>) -> Result<Option<T>, Fatal> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(ReadError::Damaged) => Ok(None),
        Err(ReadError::Fatal(fatal)) => Err(fatal),
    }
}

/// Why a change did not reach the disk.
#[derive(Debug)]
pub enum WriteError {
    /// There is no room. Nothing is lost, and the change can be tried again.
    Full,
    /// Any other failure.
    Fatal(Fatal),
}

impl WriteError {
    pub(crate) fn new(action: &'static str, path: impl Into<PathBuf>, reason: io::Error) -> Self {
        match reason.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Fatal(Fatal::new(action, path, reason)),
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
        match error {
            WriteError::Full => Self::Full,
            WriteError::Fatal(fatal) => Self::Fatal(fatal),
        }
    }
}
