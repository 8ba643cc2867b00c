//! S1: either the parents take writes or the children do.

use tidelog_protocol::{FastMap, HashRange, Partition};

use crate::{Checked, require};

/// Checks a listing of one stream's partitions. Even in mid-reshard, the open ones tile the hash space, and only
/// sealed ones have children.
pub fn check_lineage<'a>(listing: impl IntoIterator<Item = &'a Partition>) -> Checked {
    let partitions: FastMap<_, _> = listing.into_iter().map(|it| (it.id, it)).collect();
    for partition in partitions.values() {
        let is_consistent = partition.ending.is_some() != partition.children.is_empty();
        require!(Sealed, is_consistent, "a listing shows {partition:?}");
        for child in partition.children.iter().map(|child| partitions.get(child)) {
            let follows = partition.ending.zip(child).is_some_and(|(end, child)| end.offset <= child.start);
            require!(Sealed, follows, "a listing shows {partition:?} with the child {child:?}");
        }
    }
    let mut open: Vec<_> = partitions.values().filter(|it| it.ending.is_none()).map(|it| it.range).collect();
    open.sort();
    let covered = open
        .split_first()
        .and_then(|(first, rest)| rest.iter().try_fold(*first, |left, right| left.join(*right)));
    require!(Sealed, covered == Some(HashRange::ALL), "a listing's open partitions do not tile: {open:?}");
    Ok(())
}
