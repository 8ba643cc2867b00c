//! Which hashes are meant for which member.
//!
//! Each member's share is one range, so it reads from few partitions however often the group has
//! changed. A newcomer takes half of the widest share, and a leaver's goes to its narrower neighbour.
//! Two local repairs then keep the widest share under 3.5 times the narrowest. Each lowers the sum of
//! the squares of the widths, so repairing comes to an end.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{HashRange, MemberId};

/// Shares in hash order. Unless there are none, they tile the hash space.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shares(Vec<(MemberId, HashRange)>);

impl Shares {
    pub fn iter(&self) -> impl Iterator<Item = (MemberId, HashRange)> {
        self.0.iter().copied()
    }

    pub fn of(&self, member: MemberId) -> Option<HashRange> {
        self.iter().find(|(owner, _)| *owner == member).map(|(_, share)| share)
    }

    pub fn add(&mut self, member: MemberId) {
        self.halve_widest(member);
        self.repair();
    }

    pub fn remove(&mut self, member: MemberId) {
        if let Some(index) = self.0.iter().position(|(owner, _)| *owner == member) {
            self.vacate(index);
            self.repair();
        }
    }

    fn repair(&mut self) {
        loop {
            if let Some(index) = self.least_needed() {
                let member = self.vacate(index);
                self.halve_widest(member);
            } else if let Some(left) = self.lopsided_pair() {
                (self.0[left].1, self.0[left + 1].1) = halves(self.both(left));
            } else {
                return;
            }
        }
    }

    /// The narrower of two neighbours that together have clearly less than the widest has alone.
    fn least_needed(&self) -> Option<usize> {
        let left = self.pairs().min_by_key(|left| self.both(*left).width())?;
        let narrower = if self.width(left) <= self.width(left + 1) { left } else { left + 1 };
        (self.both(left).width() * 17 < self.width(self.widest()?) * 16).then_some(narrower)
    }

    /// The left of two neighbours, one of which has clearly over twice what the other has.
    fn lopsided_pair(&self) -> Option<usize> {
        self.pairs().find(|left| {
            let (left, right) = (self.width(*left), self.width(left + 1));
            left.max(right) * 4 > left.min(right) * 9
        })
    }

    fn halve_widest(&mut self, newcomer: MemberId) {
        let Some(widest) = self.widest() else { return self.0.push((newcomer, HashRange::ALL)) };
        let (kept, given) = halves(self.0[widest].1);
        self.0[widest].1 = kept;
        self.0.insert(widest + 1, (newcomer, given));
    }

    /// Gives a share to its narrower neighbour, and says whose it was.
    fn vacate(&mut self, index: usize) -> MemberId {
        let neighbours = [index.checked_sub(1), Some(index + 1).filter(|right| *right < self.0.len())];
        if let Some(successor) =
            neighbours.into_iter().flatten().min_by_key(|successor| self.width(*successor))
        {
            self.0[successor].1 = self.both(successor.min(index));
        }
        self.0.remove(index).0
    }

    fn widest(&self) -> Option<usize> {
        (0..self.0.len()).max_by_key(|index| self.width(*index))
    }

    /// Each two neighbours, by the index of the left one.
    fn pairs(&self) -> std::ops::Range<usize> {
        0..self.0.len().saturating_sub(1)
    }

    fn both(&self, left: usize) -> HashRange {
        self.0[left].1.join(self.0[left + 1].1).expect("shares tile the hash space")
    }

    fn width(&self, index: usize) -> u128 {
        self.0[index].1.width()
    }
}

fn halves(range: HashRange) -> (HashRange, HashRange) {
    range.split_at(range.middle()).expect("there are far fewer members than hashes")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// How many average shares are meant for another member than before.
    fn moved(before: &Shares, after: &Shares) -> f64 {
        let kept = before.iter().filter_map(|(member, share)| after.of(member)?.intersection(share));
        let kept = kept.map(HashRange::width).sum::<u128>() as f64 / HashRange::ALL.width() as f64;
        (1.0 - kept) * before.0.len().min(after.0.len()) as f64
    }

    proptest! {
        #[test]
        fn shares_stay_even_and_few_keys_move(
            first_members in 1..200u64,
            steps in prop::collection::vec((prop::bool::weighted(0.4), 0..3usize, any::<prop::sample::Index>()), 0..300),
        ) {
            let mut shares = Shares::default();
            (0..first_members).for_each(|id| shares.add(MemberId(id)));
            for (id, (joins, clustering, victim)) in (first_members..).zip(steps) {
                let before = shares.clone();
                if joins || shares.0.len() == 1 {
                    shares.add(MemberId(id));
                } else {
                    // Members that leave side by side are the hard case.
                    let among = if clustering == 0 { shares.0.len() } else { 2 };
                    shares.remove(shares.0[victim.index(among)].0);
                }
                let whole = shares.iter().map(|(_, share)| Some(share)).reduce(|left, right| left?.join(right?));
                prop_assert_eq!(whole.flatten(), Some(HashRange::ALL));
                let widths = || shares.iter().map(|(_, share)| share.width());
                prop_assert!(widths().max().unwrap() * 2 < widths().min().unwrap() * 7);
                prop_assert!(moved(&before, &shares) < 6.0, "{} shares moved", moved(&before, &shares));
            }
        }
    }
}
