//! The order in which voters come and go.

use super::*;

/// The voters after each step from `1 2 3`, led by 1.
fn walk(wanted: [u64; 3], down: &[u64], gone: &[u64]) -> Vec<Vec<u64>> {
    let start = Membership::of(&[1, 2, 3].map(NodeId));
    let (is_current, is_gone) =
        (|node: NodeId| !down.contains(&node.0), |node: NodeId| gone.contains(&node.0));
    let step = |at: &Membership| at.step_towards(&wanted.map(NodeId), NodeId(1), is_current, is_gone);
    std::iter::successors(step(&start), step).map(|at| at.voters.iter().map(|id| id.0).collect()).collect()
}

#[test]
fn a_wiped_voter_leaves_before_its_replacement_votes() {
    assert_eq!(walk([1, 2, 4], &[3], &[3]), [vec![1, 2, 3], vec![1, 2], vec![1, 2, 4]]);
}

#[test]
fn a_wiped_voter_leaves_first_though_it_still_seems_current() {
    assert_eq!(walk([1, 2, 4], &[], &[3]), [vec![1, 2, 3], vec![1, 2], vec![1, 2, 4]]);
}

#[test]
fn any_other_voter_leaves_after_its_replacement_votes() {
    for down in [&[][..], &[3]] {
        assert_eq!(walk([1, 2, 4], down, &[]), [vec![1, 2, 3], vec![1, 2, 3, 4], vec![1, 2, 4]]);
    }
}

#[test]
fn nobody_leaves_for_a_replacement_that_never_catches_up() {
    assert_eq!(walk([1, 2, 4], &[4], &[]), [vec![1, 2, 3]]);
}
