//! Deciding how a cluster is founded, so that doing it twice, or twice at once, does no harm.

use tidelog_protocol::wire::{Founding, Identity, Refusal};
use tidelog_protocol::{ClusterId, Digest, codec};

/// The most voters that a metadata group starts with.
const MAX_VOTERS: usize = 5;

/// The founding that these nodes already have, or else a new one.
///
/// A new one depends on nothing but who the nodes are, so two people who found the same nodes at once
/// agree. Incarnations are random, and so the cluster's name is too.
pub fn founding_for(nodes: &[Identity]) -> Result<Founding, Refusal> {
    let mut founded = nodes.iter().filter_map(|node| Some((&node.member.address, node.founding.as_ref()?)));
    if let Some((first, founding)) = founded.next() {
        return match founded.find(|(_, other)| other.cluster != founding.cluster) {
            Some((second, _)) => Err(Refusal::Invalid(format!(
                "{first} and {second} are in different clusters: name the nodes of one, or empty a node's folder"
            ))),
            None => Ok(founding.clone()),
        };
    }
    let mut voters: Vec<_> = nodes.iter().map(|node| node.member.clone()).collect();
    voters.sort_by(|a, b| (&a.address, a.id).cmp(&(&b.address, b.id)));
    voters.dedup();
    voters.truncate(MAX_VOTERS);
    let cluster = ClusterId(Digest::default().then(&codec::encode(&voters)).0.max(1));
    Ok(Founding { cluster, voters })
}
