//! Reading an older build's folder without changing it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_protocol::{LogId, NodeId};

use super::salvage::replay_own;
use crate::log::Shared;
use crate::wal::{Manifest, Queue, Scan};
use crate::{Disk, Log, OpenError, Options};

/// What a folder says of its node and its cluster.
pub struct Preview {
    /// Whose folder it is.
    pub node: NodeId,
    /// See [`Store::note`](super::Store::note).
    pub notes: BTreeMap<String, Bytes>,
    /// The log of the node's copy of the map. No change to it is ever written.
    pub map: Option<Log>,
}

impl Preview {
    /// There is none of a folder that is empty, or that is marked with a version which this build speaks. It blocks.
    pub fn unless_current(disk: Arc<dyn Disk>, options: Options) -> Result<Option<Self>, OpenError> {
        let mut loaded = Manifest::load(&*disk, options.versions)?;
        let mut files = match &loaded {
            Some((manifest, _)) if manifest.version >= options.versions.oldest => return Ok(None),
            Some((manifest, _)) => manifest.files.clone(),
            None => Scan::unlisted(&*disk, &disk.list()?, &options)?,
        };
        let (_, mut replay, _) = replay_own(&disk, &options, &mut files, &mut loaded)?;
        let shared = Rc::new(Shared::new(disk, options, Queue::new(0, 0, &options)));
        let map = replay.logs.remove(&LogId::Map).map(|content| Log::new(LogId::Map, content, &shared));
        Ok(replay.basics.map(|basics| Self { node: basics.node, notes: basics.notes, map }))
    }
}
