//! Which cluster a client belongs to.
//!
//! Addresses are used again, and every cluster numbers its partitions from 1. So each connection begins by asking who the
//! node is. The first cluster to be named is the client's own. From then on a node is sent no call or record, and its pages
//! are not used, until it has named that one.

use tidelog_protocol::ClusterId;
use tidelog_protocol::wire::{Bootstrap, CallId};

/// The question that each connection begins with.
pub(super) const IDENTITY_CALL: CallId = CallId(u64::MAX);

/// How far a node's word goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Say {
    /// It holds records, or relays across a cut.
    None,
    /// It is the entry node, and may be of a cluster that has been restored in the place of the client's.
    Entry,
    /// It is the only node that the client was told to use.
    Final,
}

#[derive(Debug, Default)]
pub(super) struct Home(Option<ClusterId>);

impl Home {
    pub fn is_known(&self) -> bool {
        self.0.is_some()
    }

    /// Takes in what a node says of its cluster. If it is not to be used, this says why.
    pub fn admit(&mut self, theirs: Option<&Bootstrap>, say: Say) -> Result<(), String> {
        match (self.0, theirs) {
            (None, _) => {}
            _ if say == Say::Final => {}
            (Some(ours), Some(theirs)) if ours == theirs.cluster => {}
            (Some(_), Some(theirs)) if say == Say::Entry && theirs.restore_from.is_some() => {}
            (Some(ours), Some(Bootstrap { cluster, .. })) => {
                return Err(format!(
                    "is in cluster {cluster}, and this client began in {ours}: if that one is gone, start the client again"
                ));
            }
            (Some(_), None) => return Err("is not part of a cluster yet".into()),
        }
        self.0 = theirs.map(|bootstrap| bootstrap.cluster);
        Ok(())
    }
}
