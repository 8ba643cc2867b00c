//! Shards that are no longer kept, since retention has deleted them or a restore has lost them.
//!
//! In Kinesis a shard goes only after a reshard, and here every shard rolls. The KCL takes one that is not found for one
//! without children, and begins those at their end. So such a shard is served as a closed and empty one.
//!
//! The map remembers the hashes of the latest that have expired, and so what followed each. Any other leads to all the oldest shards
//! that *may* descend from it, so that nothing is skipped. A consumer that was up to date when it stopped has finished none of
//! those, since they were sealed after the shard that has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use tidelog_protocol::wire::{Kin, PartitionStatus, Relative};
use tidelog_protocol::{Partition, PartitionId, Stream};

use super::{Context, LONG_ANSWER_BYTES, shards};
use crate::error::{Kind, Result, made_again};
use crate::session::lock;

/// A restore leaves more ids out than this, however soon it follows another.
const LEAST_JUMP: u64 = 1 << 18;
/// No history makes so many partitions.
const FAR: u64 = 1 << 32;
/// Only a jump leads to such ids. They have more than Kinesis's twelve digits.
const LEAST_JUMPED_ID: u64 = 1 << 40;
/// The most that one answer names. The KCL keeps a shard's in its lease, and looks each up while it waits.
const MAX_ANCESTORS: usize = 10_000;

/// It must not be "not found", which the KCL takes for the shard's end.
const OF_ANOTHER_HISTORY: &str = "the shard is of another restore or backup, such as a drill, so to go on from it could skip records \
    that only this one has. Resume from a place that is older than that restore, or from a time";

/// The parents of each shard that is kept.
type Kept = BTreeMap<PartitionId, Vec<PartitionId>>;

/// Where to go on from a shard that was not found. Their parents are those that a consumer must finish first.
pub(super) async fn successors(
    name: &str,
    gone: PartitionId,
    context: &Context,
) -> Result<(Stream, Vec<Relative>)> {
    match context.session.own_node.kin(name, gone).await? {
        Some((id, Kin::Gone(children))) => {
            let stream = context.session.admin.current_stream(name).await?;
            if stream.id == id { Ok((stream, children)) } else { Err(made_again()) }
        }
        Some((_, Kin::Kept | Kin::ChildOf(_))) => {
            Err(Kind::ServiceUnavailable.because("this node has yet to hear what has become of the shard"))
        }
        Some((_, Kin::Unknown)) | None => {
            let (stream, found) = possible_successors(name, gone, context).await?;
            let relative = |Partition { id, range, parents, .. }| Relative { id, range, parents };
            Ok((stream, found.into_iter().map(relative).collect()))
        }
    }
}

async fn possible_successors(
    name: &str,
    gone: PartitionId,
    context: &Context,
) -> Result<(Stream, Vec<Partition>)> {
    let _turn = context.wait_to_list_all().await?;
    context.make_room(LONG_ANSWER_BYTES).await?;
    let kept = Mutex::new(Kept::new());
    let may_follow = |it @ PartitionStatus { partition, .. }: &PartitionStatus| {
        lock(&kept).insert(partition.id, partition.parents.to_vec());
        partition.id > gone && (it.is_oldest || partition.parents.len() > 1 || jumps_over(partition, gone))
    };
    let (description, cut) =
        shards::describe(name, true, (PartitionId(0), usize::MAX), may_follow, context).await?;
    if let Some((_, refusal)) = cut {
        return Err(refusal.into());
    }
    let kept = lock(&kept);
    Kind::ServiceUnavailable.unless(!kept.contains_key(&gone), "the shard has only just opened")?;
    let later = Vec::from_iter(description.partitions.into_iter().map(|it| it.partition));
    Kind::InvalidArgument.unless(!is_of_another_history(gone, &kept), OF_ANOTHER_HISTORY)?;
    let successors = among(later, gone, &kept);
    let was_here = gone >= description.stream.kinesis.first_partition && !successors.is_empty();
    Kind::ResourceNotFound.unless(was_here, &format!("stream `{name}` has no such shard"))?;
    Ok((description.stream, successors))
}

fn jumps_over(partition: &Partition, id: PartitionId) -> bool {
    partition
        .parents
        .iter()
        .any(|parent| *parent < id && partition.id.0.saturating_sub(parent.0) > LEAST_JUMP)
}

/// A shard that was only lost has an id near those that were kept. This one followed a jump that the stream has never made.
fn is_of_another_history(gone: PartitionId, kept: &Kept) -> bool {
    let is_far = |(nearest, _): (&PartitionId, _)| gone.0 - nearest.0 > FAR;
    kept.range(..gone).next_back().is_some_and(is_far) && gone.0 >= LEAST_JUMPED_ID
}

fn among(mut later: Vec<Partition>, gone: PartitionId, kept: &Kept) -> Vec<Partition> {
    // Children's ids are above their parents', and a split's two children have neighbouring ones.
    let children: Vec<_> = later.iter().filter(|it| it.parents.contains(&gone)).collect();
    let least_descendant = match children[..] {
        [] => gone.0,
        [child] if child.parents.len() == 1 => child.id.0 - 1,
        _ => u64::MAX,
    };
    let children_of_gone = Vec::from_iter(children.iter().map(|it| it.id));
    let leads_here =
        |parent: &PartitionId| *parent == gone || parent.0 >= least_descendant && !kept.contains_key(parent);
    later.retain(|it| it.parents.iter().any(leads_here) || jumps_over(it, gone));
    for parent in later.iter_mut().flat_map(|it| &mut it.parents).filter(|it| !kept.contains_key(it)) {
        *parent = gone;
    }
    // Some may be of other keys, on which the consumer is behind. The KCL waits only for parents that it has come to.
    let count = later.len();
    for shard in later.iter_mut().filter(|it| count > 1 && !children_of_gone.contains(&it.id)) {
        add_ancestors(&mut shard.parents, kept, MAX_ANCESTORS / count);
    }
    later
}

/// The nearest come first.
fn add_ancestors(parents: &mut Vec<PartitionId>, kept: &Kept, most: usize) {
    let (mut named, mut next) = (BTreeSet::from_iter(parents.clone()), 0);
    while next < parents.len() && parents.len() < most {
        let older = kept.get(&parents[next]).into_iter().flatten();
        parents.extend(older.filter(|it| kept.contains_key(it) && named.insert(**it)));
        next += 1;
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{HashRange, StreamId};

    use super::*;

    /// Those that follow `gone`, with the parents that they are given.
    fn after(gone: u64, kept: &[(u64, &[u64])]) -> Vec<(u64, Vec<u64>)> {
        let partition = |(id, parents): &(u64, &[u64])| Partition {
            id: PartitionId(*id),
            stream: StreamId(1),
            range: HashRange::ALL,
            parents: parents.iter().copied().map(PartitionId).collect(),
            children: Vec::new(),
            replicas: Vec::new(),
            start: 0,
            ending: None,
        };
        let later = kept.iter().filter(|it| it.0 > gone).map(partition).collect();
        let kept = kept.iter().map(partition).map(|it| (it.id, it.parents)).collect();
        let found = among(later, PartitionId(gone), &kept);
        found.iter().map(|it| (it.id.0, it.parents.iter().map(|it| it.0).collect())).collect()
    }

    #[test]
    fn a_shard_leads_to_its_own_children_while_they_are_kept() {
        let kept = [(4, &[][..]), (10, &[1]), (11, &[2]), (12, &[2]), (13, &[3, 4]), (14, &[10])];
        assert_eq!(after(1, &kept), [(10, vec![1])]);
        assert_eq!(after(2, &kept), [(11, vec![2]), (12, vec![2])]);
        assert_eq!(after(3, &kept), [(13, vec![3, 4])]);
        assert_eq!(after(9, &kept), []);
    }

    #[test]
    fn a_shard_whose_child_has_gone_too_leads_to_all_that_may_descend_from_that() {
        let kept = [(6, &[2][..]), (11, &[3]), (20, &[10]), (21, &[12, 6])];
        assert_eq!(after(3, &kept), [(11, vec![3]), (20, vec![3]), (21, vec![3, 6])]);
    }

    #[test]
    fn a_shard_that_a_restore_has_lost_leads_to_those_that_the_restore_made() {
        // Ids jump by the time since their last jump, and the first is for a tenth of a second.
        for heir in [409_600, 1 << 40] {
            assert_eq!(after(2, &[(1, &[]), (heir, &[1]), (heir + 1, &[heir])]), [(heir, vec![1])]);
        }
    }

    #[test]
    fn a_shard_of_other_keys_waits_for_all_its_ancestors() {
        let heir = 1 << 40;
        let kept = [(1, &[][..]), (2, &[]), (3, &[1]), (4, &[3]), (heir, &[2]), (heir + 1, &[4])];
        assert_eq!(after(5, &kept), [(heir, vec![2]), (heir + 1, vec![4, 3, 1])]);
    }

    /// The first shard rolled to 3, 5 and 7, and the second to 4, 6 and 8. A consumer may have finished 8 and forgotten it.
    /// Had the first rolled to 4, 6 and 8, the map and the request would be the same.
    /// It shows a limit: docs/limits.md#the-kcl-can-get-other
    #[test]
    #[should_panic(expected = "it leads to other keys")]
    fn known_issue_a_shard_that_the_map_has_forgotten_leads_to_shards_of_other_keys() {
        assert_eq!(after(1, &[(7, &[5]), (8, &[6])]).len(), 1, "it leads to other keys");
    }
}
