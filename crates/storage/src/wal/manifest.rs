//! Who the node is, and which write-ahead files it has.
//!
//! Without the list, a missing or shortened file would look like writes that never happened. There are two
//! copies, written one after the other, so that neither a crash nor damage takes both.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{NodeId, codec};

use crate::error::WriteError;
use crate::{Disk, FORMAT_VERSION, FileName, OpenError, piece};

const MAGIC: [u8; 8] = *b"tidelog\n";
const COPIES: [FileName; 2] = [FileName::Manifest(0), FileName::Manifest(1)];
const MAX_BYTES: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Counts the changes, to tell which copy is newer.
    pub revision: u64,
    pub node: NodeId,
    pub files: Vec<WalFile>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalFile {
    pub number: u64,
    /// Fixed when the file is made.
    pub bytes: u64,
    pub fingerprint: u64,
}

impl Manifest {
    /// The newest intact copy, and whether the other is the same.
    pub fn load(disk: &dyn Disk) -> Result<Option<(Self, bool)>, OpenError> {
        let [first, second] = COPIES.map(|copy| Self::decode(&read_or_nothing(disk, copy, 0, MAX_BYTES)?));
        let (first, second) = (first?, second?);
        let agree = first == second;
        Ok(first.into_iter().chain(second).max_by_key(|copy| copy.revision).map(|newest| (newest, agree)))
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), WriteError> {
        let mut bytes = MAGIC.to_vec();
        codec::encode_into(&(FORMAT_VERSION, self), &mut bytes);
        bytes.resize((bytes.len() + piece::CHECKSUM_BYTES).next_multiple_of(512) - piece::CHECKSUM_BYTES, 0);
        piece::close(&mut bytes, 0, 0);
        // If only one copy is good, it must not be the one that a crash can tear.
        let revision_of = |copy| {
            let read = disk.read(copy, 0, MAX_BYTES).unwrap_or_default();
            Self::decode(&read).ok().flatten().map(|manifest| manifest.revision)
        };
        let mut copies = COPIES;
        copies.sort_by_cached_key(|copy| revision_of(*copy));
        for copy in copies {
            disk.resize(copy, bytes.len() as u64)?;
            disk.write(copy, 0, &bytes)?;
            disk.sync(copy)?;
        }
        Ok(disk.sync_folder()?)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Option<Self>, OpenError> {
        let Some(mut body) = piece::open(bytes, 0).ok().and_then(|body| body.strip_prefix(&MAGIC)) else {
            return Ok(None);
        };
        match codec::take(&mut body) {
            Ok(FORMAT_VERSION) => Ok(codec::take(&mut body).ok()),
            Ok(version) => Err(OpenError::Version(version)),
            Err(_) => Ok(None),
        }
    }
}

/// Reads at start-up, where a file that is missing or has bad blocks is damage to be lived with. Any other
/// error, such as a lack of permission, says nothing about the data and must not cost it.
pub fn read_or_nothing(disk: &dyn Disk, file: FileName, at: u64, bytes: usize) -> std::io::Result<Vec<u8>> {
    disk.read(file, at, bytes).or_else(|error| {
        let is_damage = error.kind() == std::io::ErrorKind::NotFound
            || error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error());
        if is_damage { Ok(Vec::new()) } else { Err(error) }
    })
}
