//! What tests need of the sample folders that they unpack.

use std::sync::Arc;

use tidelog_protocol::NodeId;

use super::salvage::Salvage;
use crate::wal::Manifest;
use crate::{Disk, OpenError, Options, Tally, Watermark};

/// Has a copied folder pass for its original, last run on this machine. Only tests may do this: a copy can be older than what its
/// node has acknowledged.
#[doc(hidden)]
pub fn disguise_copy(disk: Arc<dyn Disk>) -> Result<(), OpenError> {
    let options = Options::default();
    let Some((mut manifest, _)) = Manifest::load(&*disk, options.versions)? else { return Ok(()) };
    for file in &mut manifest.files {
        file.fingerprint = disk.fingerprint(file.name())?;
    }
    manifest.save(&*disk)?;
    let found = Salvage::read(&disk, &options, NodeId(0))?;
    let Some(boot) = found.replay.basics.and_then(|it| it.boots().last()) else { return Ok(()) };
    let last = Watermark { boot, write: found.scan.found() };
    Ok(disk.remember(Tally { last, last_with_entries: last })?)
}
