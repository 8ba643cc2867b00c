//! What a leader measures, so that the controller knows when and where to split.

use rand::Rng;
use tidelog_protocol::{KeyHash, Random};

const SAMPLE_SIZE: usize = 32;

/// The records that a leader has taken since it was last asked.
#[derive(Debug, Default)]
pub struct Load {
    /// How many.
    pub records: u64,
    /// Their size.
    pub bytes: u64,
    /// The hashes of some of them, each record as likely to be here as any other.
    pub sample: Vec<KeyHash>,
    /// Others were refused, since there was no room for their keys.
    pub has_refused_keys: bool,
    /// Some came from Kafka's producers with a `key_seq` header, which their topic does not heed.
    pub has_ignored_key_seqs: bool,
}

impl Load {
    #[inline]
    pub(crate) fn add(&mut self, hash: KeyHash, bytes: usize, random: &mut Random) {
        self.records += 1;
        self.bytes += bytes as u64;
        if self.sample.len() < SAMPLE_SIZE {
            self.sample.push(hash);
        } else if let Some(slot) = self.sample.get_mut(random.random_range(0..self.records) as usize) {
            *slot = hash;
        }
    }
}
