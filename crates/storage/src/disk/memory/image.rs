//! A [`MemoryDisk`] as a test's sample keeps it.

use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use tidelog_protocol::NodeId;

use super::MemoryDisk;
use super::folder::Folder;
use crate::disk::{FileName, Tally};

/// A folder whose every write is synced, and what its machine remembers.
#[derive(Serialize, Deserialize)]
pub struct DiskImage {
    files: Vec<FileImage>,
    next_inode: u64,
    copies: u64,
    remembered: Option<(NodeId, Option<Tally>)>,
    remembered_ends: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct FileImage {
    name: String,
    inode: u64,
    is_stamped: bool,
    bytes: Vec<u8>,
}

impl From<&MemoryDisk> for DiskImage {
    fn from(disk: &MemoryDisk) -> Self {
        let folder = disk.folder();
        let files = folder.names.iter().map(|(name, &inode)| {
            let file = folder.files.get(&inode);
            let (is_stamped, bytes) = file.map(|it| (it.is_stamped, it.bytes.clone())).unwrap_or_default();
            FileImage { name: name.to_string(), inode, is_stamped, bytes }
        });
        Self {
            files: files.collect(),
            next_inode: folder.next_inode,
            copies: folder.copies,
            remembered: folder.remembered,
            remembered_ends: folder.remembered_ends.clone(),
        }
    }
}

impl From<DiskImage> for MemoryDisk {
    fn from(image: DiskImage) -> Self {
        let mut folder = Folder::default();
        for FileImage { name, inode, is_stamped, bytes } in image.files {
            folder.names.insert(FileName::parse(&name).expect("a node has named it"), inode);
            let file = folder.files.entry(inode).or_default();
            (file.bytes, file.is_stamped) = (bytes, is_stamped);
            file.sync();
        }
        folder.settle_names();
        (folder.next_inode, folder.copies) = (image.next_inode, image.copies);
        (folder.remembered, folder.remembered_ends) = (image.remembered, image.remembered_ends);
        Self(Mutex::new(folder))
    }
}
