//! The file that marks a folder as salvaged: a line with the store's URL, and one with the boot of each salvage.
//!
//! A withdrawal must name those boots, and the folder itself keeps only its latest few. Older builds left the file empty.

use tidelog_protocol::BootId;
use tidelog_storage::{Disk, FileName, OpenError};

const FILE: FileName = FileName::Salvaged;

pub(crate) struct Marker {
    pub url: String,
    pub boots: Vec<BootId>,
}

impl Marker {
    /// An empty one, if there is no such file.
    pub fn read(disk: &dyn Disk) -> Result<Self, OpenError> {
        let bytes = disk.read(FILE, 0, disk.size(FILE)? as usize)?;
        let text = String::from_utf8_lossy(&bytes);
        let mut lines = text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n'));
        let url = lines.next().unwrap_or_default().into();
        Ok(Self { url, boots: lines.filter_map(|line| line.parse().ok()).map(BootId).collect() })
    }

    /// It only ever adds to what was there, so a crash loses no earlier line.
    pub fn write(&self, disk: &dyn Disk) -> Result<(), OpenError> {
        let lines = [self.url.clone()].into_iter().chain(self.boots.iter().map(|boot| boot.0.to_string()));
        disk.write(FILE, 0, lines.map(|line| line + "\n").collect::<String>().as_bytes())?;
        disk.sync(FILE)?;
        Ok(disk.sync_folder()?)
    }

    pub fn remove(disk: &dyn Disk) -> Result<(), OpenError> {
        disk.remove(FILE)?;
        Ok(disk.sync_folder()?)
    }
}
