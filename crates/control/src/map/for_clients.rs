//! What any node can tell a client from its own map: routes for producers, and lineage for readers.

use tidelog_protocol::wire::{HistoryPage, LineagePage, Routes};
use tidelog_protocol::{Checkpoint, Located, Partition, PartitionId, StreamId};

use super::{Map, Standing};

impl Map {
    /// The open partitions that opened after `since_epoch`. Epochs start at 1, so zero gives them all.
    pub fn routes(&self, stream: StreamId, since_epoch: u64) -> Option<Routes> {
        Some(self.streams.get(&stream)?.routes(since_epoch))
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
