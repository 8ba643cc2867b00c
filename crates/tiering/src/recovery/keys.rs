//! What an heir reads of an ancestor's object.

use std::collections::{BTreeMap, VecDeque};

use tidelog_block::RowPage;
use tidelog_protocol::{HashRange, Page};

use crate::reads::{Part, Source};
use crate::{Bucket, Error, Options, Stored};

/// Readings unpack to about this many times their size.
const USUAL_RATIO: usize = 10;

/// An object's word on its keys.
#[derive(Debug)]
pub enum Keys {
    /// Its table. One from before version 3 has an empty one.
    Table(Vec<u8>),
    /// The object is there, but that cannot be read.
    DamagedTable,
    /// The records that were asked for, and the chunk that follows them, if any does.
    Records(Vec<Page>, Option<usize>),
}

impl Keys {
    pub(crate) async fn fetch(
        bucket: &dyn Bucket,
        stored: Stored,
        chunk: Option<(usize, HashRange)>,
    ) -> Result<Self, Error> {
        let source = Source::open(bucket, stored, 0).await?;
        let Some((chunk, range)) = chunk else { return Self::table(bucket, &source).await };
        let chunks = source.layout.chunks_from(0);
        if !chunks.contains(&chunk) {
            return Ok(Self::Records(Vec::new(), None));
        }
        let Part::Run(pages) = source.pages(bucket, (chunk, range), (usize::MAX / 2, usize::MAX)).await?
        else {
            unreachable!("there is room for any run");
        };
        let pages = pages.into_iter().map(RowPage::printed).collect();
        Ok(Self::Records(pages, Some(chunk + 1).filter(|next| chunks.contains(next))))
    }

    async fn table(bucket: &dyn Bucket, source: &Source) -> Result<Self, Error> {
        let mut keys = Vec::new();
        match source.read_keys(bucket, |run| keys.extend_from_slice(run)).await {
            // Unless the whole object has gone meanwhile.
            Err(error) if error.bad_object().is_some() => {
                Source::open(bucket, source.stored, 0).await.map(|_| Self::DamagedTable)
            }
            read => read.map(|()| Self::Table(keys)),
        }
    }
}

/// The reads of chunks for heirs, which take turns. After a restore every partition of a node may want one at once.
pub(crate) struct Turns<T> {
    chunk_bytes: usize,
    room_bytes: usize,
    /// The size of each, by ticket.
    running: BTreeMap<u64, usize>,
    waiting: VecDeque<(u64, usize, T)>,
}

impl<T> Turns<T> {
    /// A chunk is in memory twice, as bytes and as pages. And the node goes through all that has come in one turn.
    pub fn new(&Options { chunk_bytes, cache_bytes, .. }: &Options) -> Self {
        let room_bytes = (cache_bytes / 4).min(4 * chunk_bytes);
        Self { chunk_bytes, room_bytes, running: BTreeMap::new(), waiting: VecDeque::new() }
    }

    pub fn add(&mut self, ticket: u64, object_bytes: u64, read: T) {
        // Only its footer says what an object unpacks to, so even a small one is taken for a good part of a chunk.
        let bytes =
            (object_bytes as usize).saturating_mul(USUAL_RATIO).clamp(self.chunk_bytes / 4, self.chunk_bytes);
        self.waiting.push_back((ticket, bytes, read));
    }

    /// The next that may begin.
    pub fn take(&mut self) -> Option<T> {
        let (_, bytes, _) = self.waiting.front()?;
        let fits = self.running.values().sum::<usize>() + bytes <= self.room_bytes;
        let (ticket, bytes, read) = (fits || self.running.is_empty()).then(|| self.waiting.pop_front())??;
        self.running.insert(ticket, bytes);
        Some(read)
    }

    pub fn on_done(&mut self, ticket: u64) {
        self.running.remove(&ticket);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidelog_control::{Attempt, Object};
    use tidelog_protocol::{ClusterId, PartitionId};

    use super::*;
    use crate::Tiering;

    #[test]
    fn a_hundred_heirs_do_not_each_fetch_a_chunk_at_once() {
        let options = Options { cache_bytes: 128 << 20, ..Options::default() };
        let (mut tiering, mut jobs) = (
            Tiering::new(options, crate::Periods { catalogue: Duration::ZERO, ship: Duration::ZERO }),
            Vec::new(),
        );
        let object = Object { attempt: Attempt(1), bytes: 1 << 30, footer_bytes: 100 };
        for id in 0..100 {
            let stored = Stored { id: PartitionId(id), object, digest: Default::default(), offsets: None };
            tiering.fetch_keys(id, (stored, Some((0, HashRange::ALL))), "", ClusterId(1));
        }
        tiering.take_jobs(&mut jobs);
        assert_eq!(jobs.len(), 2);
    }

    #[test]
    fn each_has_its_turn_however_little_room_there_is() {
        let mut turns = Turns::new(&Options { cache_bytes: 0, ..Options::default() });
        (0..3).for_each(|ticket| turns.add(ticket, 1000, ticket));
        for ticket in 0..3 {
            assert_eq!([turns.take(), turns.take()], [Some(ticket), None]);
            turns.on_done(ticket);
        }
    }
}
