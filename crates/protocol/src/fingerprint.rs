//! What stands for records that are not kept at hand. Anybody can make a checksum collide, so this is half of a SHA-256.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Record, Timestamp};

/// Two things that have the same one are the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    /// That of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self::finish(Sha256::new_with_prefix(bytes))
    }

    /// The one whose [`whole`](Self::whole) is this number.
    pub fn from_whole(number: u128) -> Self {
        Self(number.to_le_bytes())
    }

    fn finish(hasher: Sha256) -> Self {
        Self(*hasher.finalize().first_chunk().expect("it has 32 bytes"))
    }

    /// All of it.
    pub fn whole(self) -> u128 {
        u128::from_le_bytes(self.0)
    }

    /// A part of it, for where a match by chance only has something refused.
    pub fn short(self) -> u64 {
        self.whole() as u64
    }
}

/// Takes the fingerprints of a run of records, and apart from that of their times, which some clients set at each try.
#[derive(Clone, Debug, Default)]
pub struct Fingerprints {
    records: Sha256,
    times: Sha256,
}

impl Fingerprints {
    /// Takes in the next record.
    pub fn add(&mut self, record: &Record<'_>) {
        self.add_without_time(record);
        self.add_time(record.created_at);
    }

    /// Takes in only the next record's time.
    pub fn add_time(&mut self, created_at: Option<Timestamp>) {
        self.times.update(time_of(created_at));
    }

    /// Takes in all of it but that.
    pub fn add_without_time(&mut self, record: &Record<'_>) {
        let parts = [record.key, record.value, record.headers.encoded()];
        let nulls = u32::from(record.null_key) | u32::from(record.null_value) << 1;
        let flags = nulls | u32::from(record.key_seq.is_some()) << 2;
        let [key, value, headers] = parts.map(|it| it.len() as u32);
        self.records.update([key, value, headers, flags].map(u32::to_le_bytes).as_flattened());
        parts.into_iter().for_each(|part| self.records.update(part));
        record.key_seq.into_iter().for_each(|it| self.records.update(it.to_le_bytes()));
    }

    /// One for a record together with its time.
    pub fn of_one(record: &Record<'_>) -> Fingerprint {
        let mut prints = Self::default();
        prints.add(record);
        Fingerprint::finish(prints.records.chain_update(time_of(record.created_at)))
    }

    /// That of the records alone.
    pub fn of_records(self) -> Fingerprint {
        Fingerprint::finish(self.records)
    }

    /// That of their times alone.
    pub fn of_times(self) -> Fingerprint {
        Fingerprint::finish(self.times)
    }

    /// That of the records, and that of their times.
    pub fn finish(self) -> (Fingerprint, Fingerprint) {
        (Fingerprint::finish(self.records), Fingerprint::finish(self.times))
    }
}

fn time_of(created_at: Option<Timestamp>) -> [u8; 8] {
    created_at.map_or(u64::MAX, |Timestamp(ms)| ms).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyHash;

    #[test]
    fn it_matters_where_a_field_or_a_record_ends() {
        let of = |records: &[(&str, &str)]| {
            let mut prints = Fingerprints::default();
            for (key, value) in records {
                prints.add(&Record::new(KeyHash(0), key.as_bytes(), value.as_bytes()));
            }
            prints.finish().0
        };
        let all = [of(&[("ab", "")]), of(&[("a", "b")]), of(&[("a", ""), ("b", "")]), of(&[("", "ab")])];
        assert_eq!(std::collections::BTreeSet::from(all).len(), all.len());
    }
}
