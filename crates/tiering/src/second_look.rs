//! Having another node find an object before anything is made to rest on it.
//!
//! The metadata leader may find a replica of the bucket at the store's URL. That has the cluster's catalogues, so nothing in it
//! gives it away, and the leader would find there whatever it had put there itself. So may any other voter. But if they all find
//! an object, and one of them sees the real store, that has it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidelog_control::{Attempt, Map};
use tidelog_protocol::{NodeId, PartitionId};

use crate::sizes::sizes;
use crate::{Bucket, Error, Name, catalogue};

/// The most questions that a node works on at once. The leader asks again.
pub(crate) const MAX_LOOKS: usize = 16;
/// How many nodes are asked in a cluster that has one voter.
const OTHERS_ASKED: usize = 2;

/// What the metadata leader and another node say to each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Look {
    /// "Does the store that you see have these?"
    For(Vec<Name>),
    /// The answer for each. It is no if the store fails.
    Found(Vec<(Name, bool)>),
    /// "Does it have the catalogue of this number that begins so?"
    ForCatalogue(u64, Vec<u8>),
    /// The answer, unless the store fails, has no catalogue at all, or is an unrelated cluster's.
    FoundCatalogue(u64, Option<bool>),
    /// "These objects are missing or damaged, and only you have their files. Put them back."
    Rewrite(Vec<(PartitionId, Attempt)>),
    /// "My file of that one is sound, but it must be uploaded under a new name."
    NeedsNewName(PartitionId, Attempt),
}

/// The nodes to ask, of which one must say yes. A leader is in touch with some other voter for as long as it leads.
pub(crate) fn lookers(map: &Map, me: NodeId) -> Vec<NodeId> {
    let voters = Vec::from_iter(map.voters().iter().copied().filter(|id| *id != me));
    let others = map.nodes().filter(|it| !it.superseded).map(|it| it.member.id);
    let others = others.filter(|id| *id != me && !map.silent().contains(id));
    if voters.is_empty() { others.take(OTHERS_ASKED).collect() } else { voters }
}

/// Those of them that must all say yes, before nodes or the map let anything go.
pub(crate) fn voters_to_hear(map: &Map, me: NodeId) -> Vec<NodeId> {
    lookers(map, me).into_iter().filter(|id| map.must_look(*id)).collect()
}

/// The nodes that have found one object.
#[derive(Default)]
pub(crate) struct Finders {
    nodes: BTreeSet<NodeId>,
    /// A voter is away, and writes or reads would stop if it were waited for.
    cannot_wait: bool,
}

impl Finders {
    pub fn new(cannot_wait: bool) -> Self {
        Self { nodes: BTreeSet::new(), cannot_wait }
    }

    pub fn are_enough_with(&mut self, node: NodeId, voters: &[NodeId]) -> bool {
        self.nodes.insert(node);
        self.cannot_wait || voters.iter().all(|voter| self.nodes.contains(voter))
    }
}

pub(crate) async fn answer(bucket: &dyn Bucket, mut names: Vec<Name>) -> Look {
    names.sort_unstable();
    let mut found = Vec::new();
    _ = look_for(bucket, &names, &mut found).await;
    found.resize(names.len(), false);
    Look::Found(names.into_iter().zip(found).collect())
}

async fn look_for(bucket: &dyn Bucket, names: &[Name], found: &mut Vec<bool>) -> Result<(), Error> {
    let data = Vec::from_iter(names.iter().copied().filter(|name| matches!(name, Name::Data(..))));
    let data = sizes(bucket, data).await?;
    for name in names {
        found.push(match name {
            Name::Data(..) => data.contains_key(name),
            _ => catalogue::has(bucket, *name).await?,
        });
    }
    Ok(())
}
