//! A count of the verdicts on numbered readings, for metrics and for `tidelog top`.

use bytes::Bytes;

use super::Verdict;

const MOST_KEYS: usize = 32;

/// Some of one stream's verdicts.
#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    counts: [u64; Verdict::ALL.len()],
    /// The keys that have last had strays, each with how many. The latest is last.
    strays: Vec<(Bytes, u64)>,
}

impl Verdicts {
    #[inline]
    pub(crate) fn add(&mut self, key: &[u8], verdict: Verdict) {
        self.counts[verdict as usize] += 1;
        if verdict.is_stray() {
            self.add_strays(key, 1);
        }
    }

    /// Takes in later ones.
    pub fn add_all(&mut self, later: &Self) {
        self.counts.iter_mut().zip(later.counts).for_each(|(count, more)| *count += more);
        later.strays.iter().for_each(|(key, count)| self.add_strays(key, *count));
    }

    #[cold]
    fn add_strays(&mut self, key: &[u8], more: u64) {
        let known = self.strays.iter().position(|(known, _)| known == key).map(|at| self.strays.remove(at));
        let (key, count) = known.unwrap_or_else(|| (Bytes::copy_from_slice(key), 0));
        if self.strays.len() == MOST_KEYS {
            self.strays.remove(0);
        }
        self.strays.push((key, count + more));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.counts == [0; _]
    }

    /// How many there have been of each.
    pub fn counts(&self) -> impl Iterator<Item = (Verdict, u64)> + use<> {
        Verdict::ALL.into_iter().zip(self.counts)
    }

    /// The keys that have last had strays, each with how many.
    pub fn strays(&self) -> &[(Bytes, u64)] {
        &self.strays
    }
}

#[test]
fn only_the_latest_keys_with_strays_are_named() {
    let (mut all, mut later) = (Verdicts::default(), Verdicts::default());
    (0..100).for_each(|key| all.add(&[key], Verdict::Stray));
    [Verdict::Passed, Verdict::Copy].into_iter().for_each(|verdict| later.add(&[90], verdict));
    all.add_all(&later);
    assert_eq!((all.strays().len(), all.strays().last()), (MOST_KEYS, Some(&(Bytes::from_static(&[90]), 2))));
    assert_eq!(all.counts().map(|(_, count)| count).sum::<u64>(), 102);
}
