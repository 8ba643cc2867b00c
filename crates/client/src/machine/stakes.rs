//! What giving up a node would mean, by what the other nodes say that they wait for.

use std::collections::BTreeSet;

use tidelog_protocol::wire::{Act, Consent, GiveUp, Refusal, WaitingGroup, Waits};
use tidelog_protocol::{Address, LogId, Member, NodeId, PartitionId};

/// What is at stake.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stakes {
    /// What every node is to be told.
    pub what: Vec<GiveUp>,
    /// The partitions whose seals are then to be forced, each with its stream.
    pub partitions: BTreeSet<(String, PartitionId)>,
    /// The nodes that those seals may do without: the one that is named, and any that were given up before.
    pub lost: BTreeSet<Address>,
    /// Other nodes that are away. A partition that has a replica on one of them is left waiting.
    pub away: BTreeSet<Address>,
    /// Whether the metadata group or a coordinator shard waits too.
    pub has_metadata: bool,
    /// How many partitions have no other replica.
    pub only_copies: u64,
}

impl Stakes {
    /// The most that each seal may do.
    pub fn consent(&self) -> Consent {
        Consent { act: Act::Seal, lost: self.lost.iter().cloned().collect(), partitions: None }
    }

    /// Whether one of `nodes` still says that a seal of `partition` is needed. A reshard may be rolled back instead.
    pub fn is_still_needed(partition: PartitionId, nodes: &[Waits]) -> bool {
        let mut groups = nodes.iter().flat_map(|node| &node.groups);
        groups.any(|group| group.to_seal.as_ref().is_some_and(|(_, id)| *id == partition))
    }

    /// Goes by what `nodes` say once they have been told. A partition that waited only for a witness then goes on by itself,
    /// and the controller cannot tell it from one that is stuck until it has caught up.
    pub fn reassess(&mut self, nodes: &[Waits]) {
        self.partitions.retain(|(_, id)| Self::is_still_needed(*id, nodes));
        self.add_successors(nodes);
    }

    /// Adds the partitions that have come to need a seal since these were assessed, and returns them. A child takes its
    /// parents' place once the metadata group is back, and waits for the same node.
    pub fn add_successors(&mut self, nodes: &[Waits]) -> Vec<(String, PartitionId)> {
        let is_ours = |group: &&WaitingGroup| match &group.silent[..] {
            [] => group.cut_short.iter().any(|node| self.what.contains(&GiveUp::LostWrites(node.id))),
            silent => silent.iter().all(|it| nodes.iter().any(|node| node.given_up.contains(&it.id))),
        };
        let groups = nodes.iter().flat_map(|node| &node.groups).filter(is_ours);
        let needed: Vec<_> = groups.filter_map(|group| group.to_seal.clone()).collect();
        needed.into_iter().filter(|it| self.partitions.insert(it.clone())).collect()
    }

    /// Those of giving up whatever is waited for at `address`.
    pub fn of(address: &Address, nodes: &[Waits]) -> Result<Self, Refusal> {
        let (mut stakes, is_named) = (Self::default(), |member: &&Member| member.address == *address);
        let groups = || nodes.iter().flat_map(|node| &node.groups);
        let is_given_up =
            |it: &Member| is_named(&it) || nodes.iter().any(|node| node.given_up.contains(&it.id));
        let written_off = cut_short_with(address, groups);
        let silent = groups().flat_map(|group| &group.silent);
        stakes.lost = silent.filter(|it| is_given_up(it)).map(|it| it.address.clone()).collect();
        for group @ WaitingGroup { silent, cut_short, .. } in groups() {
            let gone = silent.iter().filter(is_named).map(|it| GiveUp::Node(it.id));
            let is_written_off = silent.is_empty() && cut_short.iter().any(|it| written_off.contains(&it.id));
            let lost = cut_short.iter().filter(|_| is_written_off).map(|it| GiveUp::LostWrites(it.id));
            for what in gone.chain(lost) {
                stakes.what.extend((!stakes.what.contains(&what)).then_some(what));
                match (group.log, &group.to_seal) {
                    // One that waits for another node too is left until that has been started, or given up.
                    (LogId::Partition(_), _) if !silent.iter().all(is_given_up) => stakes
                        .away
                        .extend(silent.iter().filter(|it| !is_given_up(it)).map(|it| it.address.clone())),
                    (LogId::Partition(_), to_seal) => stakes.partitions.extend(to_seal.clone()),
                    _ => stakes.has_metadata = true,
                }
            }
        }
        if stakes.what.is_empty() {
            return Err(Refusal::Invalid(format!("no group waits for {address}: see `tidelog status`")));
        }
        let only_copies = nodes.iter().flat_map(|node| &node.only_copies);
        let only_copies = only_copies.filter(|(node, _)| stakes.what.contains(&GiveUp::Node(*node)));
        stakes.only_copies = only_copies.map(|(_, count)| *count).max().unwrap_or(0);

        // The nodes would be left with two different maps, and would delete what the one has and the other lacks.
        let metadata =
            groups().filter(|group| group.log == LogId::Metadata).map(|group| group.last_index).max();
        if metadata.is_some_and(|last| nodes.iter().any(|node| node.map_index > last)) {
            return Err(Refusal::Invalid(
                "the metadata group has lost changes that other nodes have acted on, so it cannot go on. \
                 Salvage the folders, and restore a new cluster from them. Or, to go back to a backup, stop every \
                 node, put that back again, and start the others only after this command"
                    .into(),
            ));
        }
        Ok(stakes)
    }
}

/// The node at `address`, if its folder is cut short, and all whose lost writes stop a group together with theirs. With
/// fewer, those that are left could still be a majority.
fn cut_short_with<'a, I: Iterator<Item = &'a WaitingGroup>>(
    address: &Address,
    groups: impl Fn() -> I,
) -> BTreeSet<NodeId> {
    let mut nodes = BTreeSet::new();
    loop {
        let known = nodes.len();
        // Until every member has been heard, one of them may have what the others have lost.
        for WaitingGroup { cut_short, .. } in groups().filter(|group| group.silent.is_empty()) {
            if cut_short.iter().any(|it| it.address == *address || nodes.contains(&it.id)) {
                nodes.extend(cut_short.iter().map(|it| it.id));
            }
        }
        if nodes.len() == known {
            return nodes;
        }
    }
}
