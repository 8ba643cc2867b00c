//! What a catalogue says of the logs: how far each has been shipped, and where its pieces are.
//!
//! A log gains a piece at each cut, and may live through thousands. So only the latest tails are listed in full. The lists of older
//! ones are in *folios*, which are objects among the tails.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidelog_control::{Map, Standing};
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::{Ending, Numbered, PartitionId, StreamId, Timestamp, marks};

use super::Piece;
use crate::sizes::AT_ONCE;
use crate::{Bucket, Error, Name, record};

/// A catalogue lists this many pieces in full, or the next number for each log if that is more.
const LISTED_PIECES: Threshold = Threshold::new("a full folio", 4, 4096);
const LISTED_PIECES_A_LOG: Threshold = Threshold::new("a log's share of a folio", 1, 16);
/// Logs that roll evenly keep tails of twice their own size. Beyond this many times, a few old logs are pinning the rest.
const MOST_KEPT_FOR_EACH_BYTE: u64 = 4;

/// Expired records may stay in a tail until it is this old. So no log is shipped again for them more often, and one with the default
/// roll age never is.
const YOUNG_TAIL: Duration = Duration::from_mins(15);

/// Names a tail or a folio.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TailId {
    /// The newest catalogue when it was ordered. Any later one that does not name it shows that none ever will.
    pub(crate) catalogue: u64,
    /// Each leader counts on from a random number.
    pub(crate) draw: u32,
}

/// The logs of a catalogue's unarchived partitions.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Manifest {
    /// Each log but those `behind` has every record that it had at the cut's instant. Otherwise they are an earlier cut's.
    pub is_flushed: bool,
    /// The partitions whose logs the cut had to do without.
    pub behind: BTreeSet<PartitionId>,
    /// The instant of the newest cut that was not ragged, or zero.
    pub(crate) whole_at: Timestamp,
    logs: BTreeMap<PartitionId, Log>,
    /// Oldest first, and older than all the `tails`.
    folios: Vec<Folio>,
    tails: Vec<Tail>,
    /// The tails that have been ordered, and may yet be named.
    pub(super) pending: BTreeSet<TailId>,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
struct Log {
    end: Ending,
    /// What its pieces take up.
    bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub(crate) struct Tail {
    pub(super) id: TailId,
    pub(super) bytes: u64,
    /// All whose records may be in it, whether or not those are still needed.
    pub(super) streams: BTreeSet<StreamId>,
    /// Those that are.
    pub(super) pieces: Vec<Piece>,
    #[number(1)]
    pub(super) leftovers: Leftovers,
}

/// The records in a tail, or in a folio's tails, that no cut needs any more.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(super) struct Leftovers {
    /// The instant of the cut that was under way when the first of those tails was taken in.
    pub since: Timestamp,
    /// The partitions that they are of.
    pub of: BTreeSet<PartitionId>,
}

impl Leftovers {
    /// Whether retention or compaction has erased some of them everywhere else, and it is time to do so here.
    fn are_due(&self, map: &Map, now: Timestamp) -> bool {
        let is_erased =
            |id: &PartitionId| map.standing(*id) == Standing::Gone || map.generation(*id).is_some();
        self.since <= now - YOUNG_TAIL && self.of.iter().any(is_erased)
    }
}

/// An object that lists some tails. They are kept or deleted together.
#[derive(Clone, Debug, PartialEq, Numbered)]
struct Folio {
    id: TailId,
    tails: Vec<TailId>,
    bytes: u64,
    streams: BTreeSet<StreamId>,
    /// The logs whose pieces there are still needed, each with one past its last index there.
    logs: BTreeMap<PartitionId, u64>,
    #[number(1)]
    leftovers: Leftovers,
}

impl Manifest {
    /// How far a partition's log has been shipped, if at all.
    pub fn end(&self, id: PartitionId) -> Option<Ending> {
        self.logs.get(&id).map(|log| log.end)
    }

    /// The same for all of them.
    pub fn ends(&self) -> impl Iterator<Item = (PartitionId, Ending)> {
        self.logs.iter().map(|(id, log)| (*id, log.end))
    }

    /// What a log's pieces take up.
    pub(crate) fn bytes_of(&self, id: PartitionId) -> u64 {
        self.logs.get(&id).map_or(0, |log| log.bytes)
    }

    /// The objects that its logs need.
    pub fn objects(&self) -> impl Iterator<Item = TailId> {
        let in_folios = self.folios.iter().flat_map(|it| it.tails.iter().copied().chain([it.id]));
        in_folios.chain(self.tails.iter().map(|it| it.id))
    }

    /// The pieces of the `wanted` logs, each log's by their first indexes. They may overlap. Those of a folio that is missing or
    /// damaged are left out.
    pub async fn pieces(
        &self,
        bucket: &dyn Bucket,
        wanted: impl Fn(PartitionId) -> bool,
    ) -> Result<BTreeMap<PartitionId, Vec<(TailId, Piece)>>, Error> {
        let mut pieces = BTreeMap::<_, Vec<_>>::new();
        let mut add = |tails: &[Tail], is_needed: &dyn Fn(PartitionId) -> bool| {
            for (tail, piece) in tails.iter().flat_map(|it| it.pieces.iter().map(|piece| (it.id, piece))) {
                if wanted(piece.partition) && is_needed(piece.partition) {
                    pieces.entry(piece.partition).or_default().push((tail, piece.clone()));
                }
            }
        };
        let folios = Vec::from_iter(self.folios.iter().filter(|it| it.logs.keys().any(|id| wanted(*id))));
        for batch in folios.chunks(AT_ONCE) {
            let read = |id| record::read::<Vec<Tail>>(bucket, Name::Tail(id));
            for (folio, tails) in batch.iter().zip(join_all(batch.iter().map(|it| read(it.id))).await) {
                match tails {
                    Err(error) if error.bad_object().is_some() => {}
                    tails => add(&tails?, &|id| folio.logs.contains_key(&id)),
                }
            }
        }
        add(&self.tails, &|_| true);
        pieces.values_mut().for_each(|all| all.sort_by_key(|(_, piece)| piece.indexes.start));
        Ok(pieces)
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.is_flushed && self.behind.is_empty()
    }

    /// What a sweep must leave.
    pub(crate) fn kept(&self) -> BTreeSet<TailId> {
        self.objects().chain(self.pending.iter().copied()).collect()
    }

    /// The same logs, for a catalogue that is of a later instant.
    pub(crate) fn outdated(&self) -> Self {
        Self { is_flushed: false, ..self.clone() }
    }

    /// A log goes on to `end` with a piece of so many `bytes`, whose tail is about to be added.
    pub(super) fn extend(&mut self, id: PartitionId, end: Ending, bytes: u64) {
        let before = self.logs.get(&id).map_or(0, |log| log.bytes);
        self.logs.insert(id, Log { end, bytes: before + bytes });
    }

    pub(super) fn add(&mut self, tail: Tail) {
        self.tails.extend((!tail.pieces.is_empty()).then_some(tail));
    }

    /// Lets go of the pieces for which `is_needless` holds, given a partition and one past their last index.
    pub(super) fn release(&mut self, is_needless: impl Fn(PartitionId, u64) -> bool) {
        for Folio { logs, leftovers, .. } in &mut self.folios {
            leftovers.of.extend(logs.extract_if(.., |id, end| is_needless(*id, *end)).map(|(id, _)| id));
        }
        self.folios.retain(|it| !it.logs.is_empty());
        for Tail { pieces, leftovers, .. } in &mut self.tails {
            let needless = pieces.extract_if(.., |it| is_needless(it.partition, it.indexes.end));
            leftovers.of.extend(needless.map(|it| it.partition));
        }
        self.tails.retain(|it| !it.pieces.is_empty());
    }

    pub(super) fn forget(&mut self, ids: &BTreeSet<PartitionId>) {
        if ids.iter().any(|id| self.logs.contains_key(id)) {
            self.logs.retain(|id, _| !ids.contains(id));
            self.release(|id, _| ids.contains(&id));
        }
    }

    /// The logs that a restore with this map has no use for.
    pub(crate) fn finished(&self, map: &Map) -> BTreeSet<PartitionId> {
        self.logs.keys().copied().filter(|id| is_finished(*id, map)).collect()
    }

    /// The logs that need any of these objects.
    pub(crate) fn in_need_of(&self, objects: &BTreeSet<TailId>) -> BTreeSet<PartitionId> {
        let folios =
            self.folios.iter().filter(|it| it.tails.iter().chain([&it.id]).any(|id| objects.contains(id)));
        let pieces = self.tails.iter().filter(|it| objects.contains(&it.id)).flat_map(|it| &it.pieces);
        folios.flat_map(|it| it.logs.keys().copied()).chain(pieces.map(|it| it.partition)).collect()
    }

    /// The logs to ship again from their starts, so that the tails which they pin can go. Some come twice. Those are the tails
    /// that have deleted or expired records, and the oldest of all, while most of what is kept is needless.
    pub(super) fn to_repack<'a>(&'a self, map: &'a Map, now: Timestamp) -> impl Iterator<Item = PartitionId> {
        type Ids<'a> = Box<dyn Iterator<Item = PartitionId> + 'a>;
        let folios = self
            .folios
            .iter()
            .map(|it| (it.bytes, &it.streams, &it.leftovers, Box::new(it.logs.keys().copied()) as Ids));
        let tails = (self.tails.iter()).map(|it| {
            (
                it.bytes,
                &it.streams,
                &it.leftovers,
                Box::new(it.pieces.iter().map(|piece| piece.partition)) as Ids,
            )
        });
        let kept: u64 =
            self.folios.iter().map(|it| it.bytes).chain(self.tails.iter().map(|it| it.bytes)).sum();
        let needed: u64 = self.logs.values().map(|log| log.bytes).sum();
        let mut excess = kept.saturating_sub(needed * MOST_KEPT_FOR_EACH_BYTE);
        let must_go = folios.chain(tails).filter(move |(bytes, streams, leftovers, _)| {
            let is_in_excess = excess > 0;
            excess = excess.saturating_sub(*bytes);
            is_in_excess
                || streams.iter().any(|stream| map.has_deleted(*stream))
                || leftovers.are_due(map, now)
        });
        must_go.flat_map(|(.., logs)| logs)
    }

    pub(super) fn is_due_a_folio(&self) -> bool {
        let listed: usize = self.tails.iter().map(|it| it.pieces.len()).sum();
        listed >= LISTED_PIECES.get().max(LISTED_PIECES_A_LOG.get() * self.logs.len())
    }

    /// Moves the list of its latest tails to a folio of this name.
    pub(crate) async fn write_folio(&mut self, bucket: &dyn Bucket, id: TailId) -> Result<(), Error> {
        marks::reached("a manifest's tails went into a folio");
        bucket.put(&Name::Tail(id).to_string(), record::encode(Name::Tail(id), &self.tails)).await?;
        let since = self.tails.iter().map(|it| it.leftovers.since).min().unwrap_or_default();
        let (tails, bytes, streams, logs, of) = Default::default();
        let mut folio = Folio { id, tails, bytes, streams, logs, leftovers: Leftovers { since, of } };
        for tail in self.tails.drain(..) {
            folio.tails.push(tail.id);
            folio.bytes += tail.bytes;
            folio.streams.extend(tail.streams);
            folio.leftovers.of.extend(tail.leftovers.of);
            for piece in tail.pieces {
                let end = folio.logs.entry(piece.partition).or_default();
                *end = piece.indexes.end.max(*end);
            }
        }
        self.folios.push(folio);
        Ok(())
    }
}

/// A compacted partition was archived before its round, and its file is no longer its log.
pub(super) fn is_finished(id: PartitionId, map: &Map) -> bool {
    map.is_archived(id) || map.generation(id).is_some() || map.standing(id) == Standing::Gone
}
