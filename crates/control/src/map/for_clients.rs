//! What any node can tell a client from its own map: routes for producers, and lineage for readers.

use tidelog_protocol::wire::{HistoryPage, LineagePage, Routes};
use tidelog_protocol::{Checkpoint, Located, Partition, PartitionId, StreamId};

use super::{Map, Standing};

/// The most routes that a redirect gives for ranges other than its own.
const MAX_ROUTES: usize = 512;

impl Map {
    /// The open partitions that opened after `since_epoch`. Epochs start at 1, so zero gives them all.
    pub fn routes(&self, stream: StreamId, since_epoch: u64) -> Option<Routes> {
        Some(self.streams.get(&stream)?.routes(since_epoch))
    }

    /// What to tell a producer that has written to the partition `ended`: every route that it has not heard
    /// of, so that one redirect catches it up entirely. If there may be very many, it would use few of them
    /// before they were stale again, and gets those that it needs now. Either way the cost is that of the
    /// answer.
    pub fn routes_from(&self, stream: StreamId, ended: PartitionId, since_epoch: u64) -> Option<Routes> {
        let lineage = self.streams.get(&stream)?;
        let most_missed = lineage.epoch.saturating_sub(since_epoch).saturating_mul(2);
        let is_far_behind = most_missed.min(lineage.open().len() as u64) > MAX_ROUTES as u64;
        let Some(ended) = self.entry(ended).filter(|_| is_far_behind) else {
            return Some(lineage.routes(since_epoch));
        };
        let heirs = lineage.open_within(ended.partition.range).filter_map(|id| self.entry(id));
        let partitions = heirs.map(|heir| (heir.partition.range, heir.partition.id)).collect();
        Some(Routes { epoch: since_epoch, partitions })
    }

    /// How many partitions describing the stream with this name would list.
    pub fn count_partitions(&self, name: &str, sealed_too: bool) -> usize {
        let lineage = self.stream_named(name).and_then(|stream| self.streams.get(&stream.id));
        lineage.map_or(0, |it| it.open().len() + if sealed_too { it.sealed().len() } else { 0 })
    }

    /// A partition with its replicas' addresses. Superseded nodes have none.
    pub fn locate(&self, partition: &Partition) -> Located {
        let nodes = partition.replicas.iter().filter_map(|id| self.node(*id));
        let mut holders: Vec<_> = nodes.filter(|it| !it.superseded).map(|it| it.member.clone()).collect();
        holders.sort_by_key(|holder| self.silent.contains(&holder.id));
        Located { partition: partition.clone(), holders }
    }

    /// Up to `limit` of the partitions above `after` that a reader at `from` has yet to finish.
    pub fn lineage(&self, from: &Checkpoint, after: PartitionId, limit: usize) -> Option<LineagePage> {
        let lineage = self.streams.get(&from.stream)?;
        let mut unread = lineage.unread(from, after).filter_map(|id| self.entry(id));
        let partitions = unread.by_ref().take(limit).map(|entry| self.locate(&entry.partition)).collect();
        Some(LineagePage {
            partitions,
            more: unread.next().is_some(),
            floor: lineage.floor_within(from.range),
        })
    }

    /// Up to `limit` of the partitions that were sealed after `after`, or else of the oldest that are kept.
    pub fn history(&self, stream: StreamId, after: Option<PartitionId>, limit: usize) -> Option<HistoryPage> {
        let lineage = self.streams.get(&stream)?;
        let is_news = |id: &PartitionId| Some(*id) != after;
        let newer = match after.map(|id| self.standing(id)) {
            None | Some(Standing::Gone) => lineage.sealed().len(),
            Some(Standing::Sealed(_)) => lineage.sealed().rev().take_while(is_news).count(),
            // Whoever asks has seen a later map than this one.
            Some(_) => 0,
        };
        let ids = lineage.sealed().skip(lineage.sealed().len() - newer).take(limit);
        let sealed =
            ids.filter_map(|id| self.entry(id)).map(|it| (it.partition.clone(), it.opened_at..it.sealed_at));
        Some(HistoryPage {
            stream,
            sealed: sealed.collect(),
            more: newer > limit,
            oldest: lineage.sealed().next(),
        })
    }
}
