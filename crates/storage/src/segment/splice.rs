//! Making one good copy of some bytes out of two that are damaged in different places.

use std::cmp::Reverse;

/// Damage is one run of bytes as a rule, and the few longest stretches between differences will hold its edges.
const MAX_CUTS: usize = 32;

/// Tries to make `ours` pass `is_good`: as it is, as `theirs`, or as the start of one and the end of the
/// other. If none does, it is left as it was.
pub fn splice(ours: &mut [u8], theirs: &[u8], is_good: impl Fn(&[u8]) -> bool) -> bool {
    if is_good(ours) {
        return true;
    }
    if ours.len() != theirs.len() {
        return false;
    }
    if is_good(theirs) {
        ours.copy_from_slice(theirs);
        return true;
    }
    let differences: Vec<_> = (0..ours.len()).filter(|at| ours[*at] != theirs[*at]).collect();
    let mut stretches: Vec<_> = differences.windows(2).collect();
    stretches.sort_by_key(|stretch| Reverse(stretch[1] - stretch[0]));
    let cuts = stretches.iter().take(MAX_CUTS).map(|stretch| stretch[1]);
    let mut crossings = cuts
        .flat_map(|cut| [[&ours[..cut], &theirs[cut..]].concat(), [&theirs[..cut], &ours[cut..]].concat()]);
    let Some(good) = crossings.find(|crossing| is_good(crossing)) else { return false };
    tidelog_protocol::marks::reached("storage: two damaged pieces spliced");
    ours.copy_from_slice(&good);
    true
}
