//! Deciding how a cluster is bootstrapped, so that doing it twice, or twice at once, does no harm.

use std::collections::BTreeSet;

use tidelog_protocol::wire::{Bootstrap, Identity, Refusal};
use tidelog_protocol::{ClusterId, Digest, Versions, codec};

/// The most voters that a metadata group starts with.
const MAX_VOTERS: usize = 5;
/// With fewer zones than this, no choice of voters outlives the loss of each. The same goes for machines.
const FEWEST_PLACES: usize = 3;

/// The bootstrap that these nodes already have, or else a new one.
///
/// A new one depends on nothing but who the nodes are, so two people who bootstrap the same nodes at once
/// agree. Incarnations are random, and so the cluster's name is too.
pub fn bootstrap_for(nodes: &[Identity]) -> Result<Bootstrap, Refusal> {
    let mut bootstrapped =
        nodes.iter().filter_map(|node| Some((&node.member.address, node.bootstrap.as_ref()?)));
    if let Some((first, bootstrap)) = bootstrapped.next() {
        return match bootstrapped.find(|(_, other)| other.cluster != bootstrap.cluster) {
            Some((second, _)) => Err(Refusal::Invalid(format!(
                "{first} and {second} are in different clusters: name the nodes of one, or empty a node's folder"
            ))),
            None => Ok(bootstrap.clone()),
        };
    }
    let voters: Vec<_> = bootstrap_nodes(nodes).into_iter().map(|node| node.member.clone()).collect();
    let cluster = ClusterId(Digest::default().then(&codec::encode(&voters)).0.max(1));
    let version = Versions::newest_in_common(nodes.iter().map(|node| node.versions));
    let version = version
        .ok_or_else(|| Refusal::Invalid("these nodes' builds have no cluster version in common".into()))?;
    Ok(Bootstrap { cluster, voters, restore_from: None, version })
}

/// As many of `nodes` as can vote without one zone or machine being needed for a majority.
fn bootstrap_nodes(nodes: &[Identity]) -> Vec<&Identity> {
    let mut left: Vec<_> = nodes.iter().collect();
    left.sort_by_key(|node| (&node.member.address, node.member.id));
    left.dedup();
    let mut chosen = Vec::new();
    while chosen.len() < MAX_VOTERS {
        let crowding = |n: &usize| PLACES.map(|place| neighbours(place, left[*n], &chosen));
        let Some(furthest) = (0..left.len()).min_by_key(crowding) else { break };
        chosen.push(left.remove(furthest));
    }
    for place in PLACES {
        let is_avoidable = nodes.iter().map(place).collect::<BTreeSet<_>>().len() >= FEWEST_PLACES;
        let has_half =
            |voters: &[&Identity]| voters.iter().any(|it| 2 * neighbours(place, it, voters) >= voters.len());
        while is_avoidable && chosen.len() > FEWEST_PLACES && has_half(&chosen) {
            chosen.pop();
        }
    }
    chosen.sort_by_key(|node| (&node.member.address, node.member.id));
    chosen
}

/// Names something whose nodes fail together.
type Place = fn(&Identity) -> &str;
const PLACES: [Place; 2] = [|node| &node.zone, |node| node.member.address.host()];

fn neighbours(place: Place, node: &Identity, among: &[&Identity]) -> usize {
    among.iter().filter(|other| place(other) == place(node)).count()
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{Member, NodeId};

    use super::*;

    /// Each word is a node: a letter for its zone, and then its machine. The answer is in the same form.
    fn bootstrap_nodes_of(layout: &str) -> String {
        let identity = |(id, word): (u64, &str)| Identity {
            member: Member { id: NodeId(id), address: format!("{word}:{id}").as_str().into() },
            zone: word[..1].into(),
            bootstrap: None,
            versions: Versions::OF_THIS_BUILD,
            closed_by: None,
        };
        let mut nodes: Vec<_> = (1..).zip(layout.split(' ')).map(identity).collect();
        let bootstrap = bootstrap_for(&nodes).unwrap();
        nodes.reverse();
        assert_eq!(bootstrap_for(&nodes).unwrap(), bootstrap);
        bootstrap.voters.iter().map(|voter| voter.address.host()).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn bootstrap_nodes_are_spread_over_zones_and_machines() {
        assert_eq!(bootstrap_nodes_of("a1 a2 a3 b1 b2 b3 c1 c2 c3"), "a1 a2 b1 b2 c1");
        assert_eq!(bootstrap_nodes_of("a1 a1 a1 a2 a2 a2 a3 a3 a3"), "a1 a1 a2 a2 a3");
        assert_eq!(bootstrap_nodes_of("a1 a2 a3 a4 b1 b2"), "a1 a2 a3 b1 b2");
    }

    #[test]
    fn three_found_a_cluster_if_more_would_depend_on_one_zone_or_machine() {
        assert_eq!(bootstrap_nodes_of("a1 a2 a3 a4 b1 c1"), "a1 b1 c1");
        assert_eq!(bootstrap_nodes_of("a1 a2 b1 c1"), "a1 b1 c1");
        assert_eq!(bootstrap_nodes_of("a1 a1 a1 a2 a3"), "a1 a2 a3");
    }
}
