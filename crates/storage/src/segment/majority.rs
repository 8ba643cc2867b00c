//! Making one good copy of some bytes out of three or more, however closely their damage is interleaved.

/// The different copies that have been seen of some bytes, none of them intact.
#[derive(Default)]
pub struct DamagedCopies(Vec<Vec<u8>>);

impl DamagedCopies {
    /// Adds `theirs`, and the first time `ours`, which is a draft from then on. If that makes a new third or
    /// later copy, it returns their bytewise majority. That is a guess, for a checksum to judge.
    pub fn vote(&mut self, ours: &[u8], theirs: &[u8]) -> Option<Vec<u8>> {
        if self.0.is_empty() {
            self.add(ours);
        }
        if !self.add(theirs) {
            return None;
        }
        let voters: Vec<_> = self.0.iter().filter(|copy| copy.len() == theirs.len()).collect();
        let majority_at = |at: usize| {
            let votes_for = |byte: &u8| voters.iter().filter(|copy| copy[at] == *byte).count();
            voters.iter().map(|copy| copy[at]).max_by_key(votes_for)
        };
        (voters.len() >= 3).then(|| (0..theirs.len()).filter_map(majority_at).collect())
    }

    /// Forgets them, once the bytes are whole.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// A holder that is asked again gets no second vote, and bytes that are missing get none.
    fn add(&mut self, copy: &[u8]) -> bool {
        let counts = copy.iter().any(|byte| *byte != 0) && !self.0.iter().any(|seen| seen == copy);
        self.0.extend(counts.then(|| copy.to_vec()));
        counts
    }
}
