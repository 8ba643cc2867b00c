//! A follower's readings, which wait until there are enough to be worth a visit to its table.
//!
//! An entry has about one reading for each page of the table, and the first look at a page costs several times what a row does.
//! Nobody asks a follower for a key. So it lists the readings, and saves them in the same order once each page has several.

use bytes::Buf;
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::{KeyHash, marks};

use super::{Delivery, KeyTable, Layout, in_batches};

/// Each reading is its key's hash, its number, its digest and its key's length, and then its key.
const HEADER_BYTES: usize = 22;
/// The list takes this part of what the table does.
const SHARE: usize = 16;
/// A table that would have a shorter one has only a few pages.
const LEAST_BYTES: Threshold = Threshold::new("the fewest deferred readings", 32, 4 << 10);
/// So many take under half a millisecond to save.
const MOST_BYTES: usize = 256 << 10;

impl KeyTable {
    /// Lets it defer readings, or has it save them as they come. While it defers, it must [catch up](Self::catch_up) to be read.
    pub fn set_deferring(&mut self, may_defer: bool) {
        if std::mem::replace(&mut self.may_defer, may_defer) && !may_defer {
            self.catch_up();
            self.deferred = Vec::new();
        }
    }

    /// Whether the next block's readings are deferred. If so, the list has its room.
    pub(super) fn prepare_to_defer(&mut self) -> bool {
        let wanted_bytes = (self.size.memory_bytes / SHARE).min(MOST_BYTES);
        let will_defer = self.may_defer && wanted_bytes >= LEAST_BYTES.get();
        if will_defer && !(wanted_bytes * 3 / 4..=wanted_bytes).contains(&self.deferred.capacity()) {
            self.catch_up();
            self.deferred = Vec::with_capacity(wanted_bytes);
        }
        will_defer
    }

    /// Only for a reading that has nothing to do with a loss.
    #[inline]
    pub(super) fn defer(&mut self, (key, hash): (&[u8], KeyHash), key_seq: u64, digest: u32) {
        if self.deferred.len() + HEADER_BYTES + key.len() > self.deferred.capacity() {
            self.catch_up();
        }
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&hash.0.to_le_bytes());
        header[8..16].copy_from_slice(&key_seq.to_le_bytes());
        header[16..20].copy_from_slice(&digest.to_le_bytes());
        header[20..].copy_from_slice(&(key.len() as u16).to_le_bytes());
        self.deferred.extend_from_slice(&header);
        self.deferred.extend_from_slice(key);
    }

    /// Saves the readings that it has deferred.
    #[inline(never)]
    pub fn catch_up(&mut self) {
        if self.deferred.is_empty() {
            return;
        }
        marks::reached("a follower saved its deferred readings");
        let (mut deferred, hasher) = (std::mem::take(&mut self.deferred), self.hasher.clone());
        tidelog_protocol::warm(&deferred);
        let mut rest = &deferred[..];
        let readings = std::iter::from_fn(|| {
            let mut header = rest.split_off(..HEADER_BYTES)?;
            let (hash, key_seq, digest) = (header.get_u64_le(), header.get_u64_le(), header.get_u32_le());
            let key = super::Key::new(rest.split_off(..header.get_u16_le().into())?, KeyHash(hash), &hasher);
            Some((key, Delivery { key_seq, digest: Some(digest), follows_a_loss: false, is_replayed: false }))
        });
        in_batches(readings, |readings| self.save_batch(readings, Layout::InBuckets));
        deferred.clear();
        self.deferred = deferred;
    }

    #[inline]
    #[track_caller]
    pub(super) fn assert_caught_up(&self) {
        assert!(self.deferred.is_empty(), "a key table is read only once it has saved all its readings");
    }
}
