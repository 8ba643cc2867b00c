//! Who the node is, and which write-ahead files it has.
//!
//! Without the list, a missing or shortened file would look like writes that never happened. There are two
//! copies, written one after the other, so that neither a crash nor damage takes both.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Draft, NodeId, Version, Versions, codec};

use crate::error::WriteError;
use crate::{Disk, FORMAT_VERSION, Fatal, FileName, OpenError, piece};

const MAGIC: [u8; 8] = *b"tidelog\n";
const COPIES: [FileName; 2] = [FileName::Manifest(0), FileName::Manifest(1)];
const MAX_BYTES: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The cluster version that the folder may have been written at. It stays first, so that any build can read it.
    pub version: Version,
    /// Counts the changes, to tell which copy is newer.
    pub revision: u64,
    pub node: NodeId,
    pub files: Vec<WalFile>,
    /// The number that the next shared file will have.
    pub next_shared: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalFile {
    pub number: u64,
    /// Fixed when the file is made.
    pub bytes: u64,
    pub fingerprint: u64,
    pub is_shared: bool,
}

impl WalFile {
    pub fn new(name: FileName, bytes: u64, fingerprint: u64) -> Option<Self> {
        let (FileName::Wal(number) | FileName::Shared(number)) = name else { return None };
        Some(Self { number, bytes, fingerprint, is_shared: name == FileName::Shared(number) })
    }

    pub fn name(&self) -> FileName {
        if self.is_shared { FileName::Shared(self.number) } else { FileName::Wal(self.number) }
    }
}

impl Manifest {
    /// The number that the next file of the other kind will have.
    pub fn next_recycled(&self) -> u64 {
        self.files.iter().filter(|file| !file.is_shared).map(|file| file.number + 1).max().unwrap_or(0)
    }

    /// The newest intact copy, and whether the other is the same.
    pub fn load(disk: &dyn Disk, versions: Versions) -> Result<Option<(Self, bool)>, OpenError> {
        let [first, second] = COPIES.map(|copy| Self::decode(&disk.read(copy, 0, MAX_BYTES)?, versions));
        let (first, second) = (first?, second?);
        // One is another node's. The write-ahead log can say whose folder this is.
        if first.as_ref().zip(second.as_ref()).is_some_and(|(first, second)| first.node != second.node) {
            return Ok(None);
        }
        let agree = first == second;
        Ok(first.into_iter().chain(second).max_by_key(|copy| copy.revision).map(|newest| (newest, agree)))
    }

    /// Whether both copies are there, and say this.
    pub fn is_saved(&self, disk: &dyn Disk) -> Result<bool, Fatal> {
        let so_far = Versions { oldest: Version::NONE, newest: self.version };
        for copy in COPIES {
            // A read alone would not miss a file that has been deleted.
            let bytes = disk.read(copy, 0, MAX_BYTES.min(disk.size(copy)? as usize))?;
            if Self::decode(&bytes, so_far).ok().flatten().as_ref() != Some(self) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), WriteError> {
        let mut bytes = MAGIC.to_vec();
        codec::encode_into(&(FORMAT_VERSION, self), &mut bytes);
        let draft = if self.version >= Version::SIXTH { Draft::OF_THIS_BUILD.0 } else { 0 }.to_le_bytes();
        let tail_bytes = draft.len() + piece::CHECKSUM_BYTES;
        bytes.resize((bytes.len() + tail_bytes).next_multiple_of(512) - tail_bytes, 0);
        bytes.extend(draft);
        piece::close(&mut bytes, 0, 0);
        // If only one copy is good, it must not be the one that a crash can tear.
        let (mut copies, so_far) = (Vec::new(), Versions { oldest: Version::NONE, newest: self.version });
        for copy in COPIES {
            let held = Self::decode(&disk.read(copy, 0, MAX_BYTES)?, so_far).ok().flatten();
            copies.push((held.map(|manifest| manifest.revision), copy));
        }
        copies.sort_unstable();
        for (_, copy) in copies {
            disk.resize(copy, bytes.len() as u64)?;
            disk.write(copy, 0, &bytes)?;
            disk.sync(copy)?;
        }
        Ok(disk.sync_folder()?)
    }

    pub(crate) fn decode(bytes: &[u8], versions: Versions) -> Result<Option<Self>, OpenError> {
        let Some(mut body) = piece::open(bytes, 0).ok().and_then(|body| body.strip_prefix(&MAGIC)) else {
            return Ok(None);
        };
        match codec::take(&mut body) {
            Ok(FORMAT_VERSION) => {
                let version = codec::take(&mut { body }).unwrap_or_default();
                versions.check(versions.migrated(version))?;
                // It comes last, where a build finds it whatever else another draft has changed.
                if let Some(draft) = body.last_chunk().filter(|_| version >= Version::SIXTH) {
                    Draft(u16::from_le_bytes(*draft)).check()?;
                }
                Ok(codec::take(&mut body).ok())
            }
            Ok(version) => Err(OpenError::Version(version)),
            Err(_) => Ok(None),
        }
    }
}

#[test]
fn a_folder_of_another_draft_is_refused_unchanged() {
    use rand::SeedableRng;

    use crate::{MemoryDisk, Options, Store};

    let disk: std::sync::Arc<dyn Disk> = std::sync::Arc::new(MemoryDisk::new());
    let (options, random) = (Options::default(), &mut tidelog_protocol::Random::seed_from_u64(1));
    drop(Store::open(disk.clone(), options, random).unwrap());
    let (manifest, _) = Manifest::load(&*disk, options.versions).unwrap().unwrap();
    Manifest { version: Version::SIXTH, ..manifest }.save(&*disk).unwrap();
    drop(Store::open(disk.clone(), options, random).unwrap());

    let read = |file| disk.read(file, 0, disk.size(file).unwrap() as usize).unwrap();
    let other = Draft(Draft::OF_THIS_BUILD.0 + 1);
    for copy in COPIES {
        let mut bytes = read(copy).to_vec();
        bytes.truncate(bytes.len() - piece::CHECKSUM_BYTES - size_of::<Draft>());
        bytes.extend(other.0.to_le_bytes());
        piece::close(&mut bytes, 0, 0);
        disk.write(copy, 0, &bytes).unwrap();
    }
    let contents = || Vec::from_iter(disk.list().unwrap().into_iter().map(|file| (file, read(file))));
    let before = contents();
    let refusals = [
        Store::open(disk.clone(), options, random).err(),
        Store::open_to_salvage(disk.clone(), options, random).err(),
    ];
    assert!(
        refusals.iter().all(|it| matches!(it, Some(OpenError::Draft(why)) if why.0 == other)),
        "{refusals:?}"
    );
    assert!(contents() == before);
}
