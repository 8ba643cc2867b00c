//! Which of a range's records a reader hands out.

use tidelog_protocol::{
    Checkpoint, HashFunction, HashRange, HeaderDigest, KeyPlaces, SavedRecord, Sieve, Stream, Timestamp,
    codec,
};

/// One key, one header, a span of time, or several of those. The default lets every record pass.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// Only this key's records pass.
    pub key: Option<Vec<u8>>,
    /// Only records that have this header pass. Nodes leave the others out.
    pub header: Option<WantedHeader>,
    /// None pass from before this time.
    pub from: Option<Timestamp>,
    /// None pass from this time or later.
    pub until: Option<Timestamp>,
    /// The times are those that producers gave the records, and not when they were saved. A record that was given none
    /// counts with its saved time.
    pub by_record_time: bool,
}

/// A header that a record must have, byte for byte. A null value is not an empty one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WantedHeader {
    name: Vec<u8>,
    value: Vec<u8>,
}

impl WantedHeader {
    /// The header `name`, with `value`.
    pub fn new(name: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) -> Self {
        Self { name: name.into(), value: value.into() }
    }

    pub(crate) fn is_on(&self, saved: &SavedRecord<'_>) -> bool {
        saved.record.headers.iter().any(|it| it.name == self.name && it.value == Some(&self.value))
    }

    /// `sieve`, for a reader that wants this too.
    pub(crate) fn narrow(wanted: Option<&Self>, sieve: Sieve) -> Sieve {
        Sieve { header: wanted.map(|it| HeaderDigest::of(&it.name, &it.value)), ..sieve }
    }
}

impl std::str::FromStr for WantedHeader {
    type Err = &'static str;

    /// `NAME=VALUE`. The name ends at the first `=`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, value) = text.split_once('=').ok_or("give a header as NAME=VALUE")?;
        Ok(Self::new(name, value))
    }
}

impl Filter {
    /// In a token, this comes between the checkpoint and a hash of the filter.
    pub const MARK: &str = ".key-";

    /// A checkpoint as text. If it has gone past records that the filter left out, only [the same filter](Self::bare) takes it.
    pub fn token(&self, checkpoint: &Checkpoint) -> String {
        format!("{checkpoint}{}", self.suffix_in(checkpoint.range))
    }

    /// What follows the checkpoints of this range in their tokens.
    pub fn suffix_in(&self, range: HashRange) -> String {
        let mut named = self.key.clone().unwrap_or_default();
        if let Some(WantedHeader { name, value }) = &self.header {
            codec::encode_into(&(name, value, self.key.is_some(), self.until, self.created()), &mut named);
        } else if self.until.is_some() || self.created().is_some() {
            codec::encode_into(&(self.key.is_some(), self.until, self.created()), &mut named);
        } else if self.key.is_none() || range != HashRange::ALL {
            return String::new();
        }
        format!("{}{:016x}", Self::MARK, HashFunction::Xxh3.hash(&named).0)
    }

    /// The checkpoint in a token, or `None` if the token is of another filter.
    pub fn bare<'a>(&self, token: &'a str) -> Option<&'a str> {
        Some(token.strip_suffix(&self.suffix_in(HashRange::ALL)).unwrap_or(token))
            .filter(|it| !it.contains(Self::MARK))
    }

    /// Saved times are in order, so a reader begins at the first of those that it wants.
    pub(crate) fn passes(&self, saved: &SavedRecord<'_>, is_overdated: bool) -> bool {
        let is_in_time = match self.created() {
            Some((from, until)) => (from..until).contains(&saved.record.created_at.unwrap_or(saved.saved_at)),
            None => is_overdated || self.until.is_none_or(|until| saved.saved_at < until),
        };
        is_in_time
            && self.key.as_ref().is_none_or(|key| key == saved.record.key)
            && self.header.as_ref().is_none_or(|header| header.is_on(saved))
    }

    pub(crate) fn passes_all(&self) -> bool {
        self.key.is_none() && self.header.is_none() && self.until.is_none() && self.created().is_none()
    }

    /// It has no header, with which a search for a time would read far for each probe.
    pub(crate) fn sieve(&self, stream: &Stream) -> Sieve {
        let key = self.key.as_ref().filter(|key| stream.hash.range_of(key) == HashRange::ALL);
        Sieve {
            key: key.map(|key| KeyPlaces::of(key, stream.hash.slots())),
            created: self.created(),
            header: None,
        }
    }

    fn created(&self) -> Option<(Timestamp, Timestamp)> {
        (self.by_record_time && self.from.or(self.until).is_some())
            .then(|| (self.from.unwrap_or(Timestamp(0)), self.until.unwrap_or(Timestamp(u64::MAX))))
    }
}
