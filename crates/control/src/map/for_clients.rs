//! What any node can tell a client from its own map: routes for producers, and lineage for readers.

use std::collections::BTreeMap;

use tidelog_protocol::wire::{HistoryPage, LineagePage, MAX_ZONES, PartitionStatus, Routes, Succession};
use tidelog_protocol::{Checkpoint, Digest, Holder, Located, Partition, PartitionId, StreamId};

use super::lineage::is_unread;
use super::listing::Listing;
use super::progress::Progress;
use super::{Attempt, Map, NodeInfo, Paged, Pages, Standing, Unloaded};

/// The most routes that a redirect gives for ranges other than its own.
const MAX_ROUTES: usize = 512;
/// How many nodes a reader is offered for a partition that none holds.
const SERVERS_OF_AN_OBJECT: usize = 3;

fn holder(NodeInfo { member, zone, .. }: &NodeInfo) -> Holder {
    Holder { id: member.id, address: member.address.clone(), zone: zone.clone() }
}

impl Map {
    /// The open partitions that opened after `since_epoch`. Epochs start at 1, so zero gives them all.
    pub fn routes(&self, stream: StreamId, since_epoch: u64) -> Option<Routes> {
        Some(self.streams.get(&stream)?.routes(since_epoch))
    }

    /// That of a stream's routes, or zero.
    pub fn epoch(&self, stream: StreamId) -> u64 {
        self.streams.get(&stream).map_or(0, |it| it.epoch)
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
        if partition.replicas.is_empty() {
            return Located { partition: partition.clone(), holders: self.servers_of(partition.id) };
        }
        let nodes = partition.replicas.iter().filter_map(|id| self.node(*id));
        let mut holders: Vec<_> = nodes.filter(|it| !it.superseded).map(holder).collect();
        holders.sort_by_key(|holder| self.silent.contains(&holder.id));
        if self.is_only_in_store(partition.id) {
            let mut servers = self.servers_of(partition.id);
            holders.retain(|holder| !servers.contains(holder));
            servers.append(&mut holders);
            holders = servers;
        }
        Located { partition: partition.clone(), holders }
    }

    /// Any node can serve a released partition. Rendezvous hashing sends its readers to one cache in each zone.
    fn servers_of(&self, id: PartitionId) -> Vec<Holder> {
        let rank = |NodeInfo { member, draining, .. }: &NodeInfo| {
            let draw = Digest(member.id.0).then(&id.0.to_le_bytes()).0;
            (self.silent.contains(&member.id), *draining || self.slow.contains(&member.id), draw)
        };
        let mut nodes: Vec<_> = self.nodes().filter(|it| !it.superseded).map(|it| (rank(it), it)).collect();
        let mut best_of_zone = BTreeMap::new();
        for &(rank, node) in &nodes {
            let best = best_of_zone.entry(&node.zone).or_insert((rank, node));
            if rank < best.0 {
                *best = (rank, node);
            }
        }
        if nodes.len() > SERVERS_OF_AN_OBJECT {
            nodes.select_nth_unstable_by_key(SERVERS_OF_AN_OBJECT, |(rank, _)| *rank);
            nodes.truncate(SERVERS_OF_AN_OBJECT);
        }
        if best_of_zone.len() <= MAX_ZONES {
            nodes.extend(best_of_zone.into_values());
        }
        nodes.sort_unstable_by_key(|(rank, _)| *rank);
        nodes.dedup_by_key(|(_, node)| node.member.id);
        nodes.into_iter().map(|(_, node)| holder(node)).collect()
    }

    /// How a partition's hashes carry on, if it is sealed.
    pub fn succession(
        &self,
        partition: &Partition,
        pages: &mut dyn Pages,
    ) -> Result<Option<Succession>, Unloaded> {
        let (Some(ending), mut children) = (partition.ending, Vec::new()) else { return Ok(None) };
        for child in &partition.children {
            let Some((child, _)) = self.recall(*child, pages)? else { return Ok(None) };
            children.push(self.locate(&child));
        }
        Ok(Some(Succession { end: ending.offset, last_saved_at: ending.last_saved_at, children }))
    }

    /// The stream that has this partition, or is about to.
    pub fn stream_of(&self, id: PartitionId) -> Option<StreamId> {
        match self.standing(id) {
            Standing::Open(partition) | Standing::Sealed(partition) => Some(partition.stream),
            Standing::Reserved(intent, _) => Some(intent.stream),
            Standing::Paged => self.stream_of_paged(id),
            Standing::Unborn | Standing::Gone => None,
        }
    }

    /// Up to `limit` of the partitions above `after` that a reader at `from` has yet to finish.
    pub fn lineage(
        &self,
        from: &Checkpoint,
        window: (PartitionId, usize),
        pages: &mut dyn Pages,
    ) -> Result<Option<LineagePage>, Unloaded> {
        self.lineage_before(None, from, window, pages)
    }

    /// The same, but only of those that were sealed before the first bad page that the reader needs. Parents are sealed
    /// before their children, so each hash still has the beginning of its chain, or none of it.
    pub fn earlier_lineage(
        &self,
        from: &Checkpoint,
        window: (PartitionId, usize),
        pages: &mut dyn Pages,
    ) -> Result<Option<LineagePage>, Unloaded> {
        let (mut summaries, progress) =
            (self.lineage_of(from.stream).into_iter().flat_map(|it| &it.pages), Progress::of(from));
        let bad = summaries.find(|page| pages.is_bad(page.attempt) && page.has_unread(&progress));
        self.lineage_before(bad.map(|page| page.attempt), from, window, pages)
    }

    fn lineage_before(
        &self,
        page: Option<Attempt>,
        from: &Checkpoint,
        (after, limit): (PartitionId, usize),
        pages: &mut dyn Pages,
    ) -> Result<Option<LineagePage>, Unloaded> {
        let Some(lineage) = self.streams.get(&from.stream) else { return Ok(None) };
        let mut floors = lineage.floors_within(from.range);
        if after == LineagePage::ONLY_THE_EARLIEST {
            self.pass_deleted_records(from, &mut floors.floor);
        }
        let from = &Progress::of(from);
        let unread =
            lineage.unread(from, after).take_while(|_| page.is_none()).filter_map(|id| self.entry(id));
        let mut listing = Listing::new(after, limit, unread.map(Paged::from));
        let is_wanted = |it: &Partition| it.ending.is_some_and(|end| is_unread(it.range, end.offset, from));
        let earlier = lineage.pages.iter().take_while(|it| Some(it.attempt) != page);
        listing.merge(earlier.filter(|it| it.has_unread(from)), is_wanted, pages)?;
        Ok(Some(LineagePage {
            partitions: listing
                .found
                .into_iter()
                .map(|it| self.locate(&self.amended(it).partition))
                .collect(),
            more: listing.more,
            ..floors
        }))
    }

    /// Up to `limit` of the partitions above `after` that were moved to pages no later than `newest` was. It
    /// gives `None` if this map has not got that far.
    pub fn paged(
        &self,
        (stream, newest): (StreamId, PartitionId),
        (after, limit): (PartitionId, usize),
        pages: &mut dyn Pages,
    ) -> Result<Option<Vec<PartitionStatus>>, Unloaded> {
        let is_known = matches!(self.standing(newest), Standing::Paged | Standing::Gone);
        let Some(lineage) = self.streams.get(&stream).filter(|_| is_known) else { return Ok(None) };
        let count = lineage.pages.iter().position(|page| page.has(newest)).map_or(0, |last| last + 1);
        let mut listing = Listing::new(after, limit, std::iter::empty());
        listing.merge(lineage.pages.range(..count), |_| true, pages)?;
        Ok(Some(listing.found.into_iter().map(|it| self.status_of(self.amended(it))).collect()))
    }

    /// All that the map alone can say of a partition.
    pub(crate) fn status_of(&self, Paged { partition, life, .. }: Paged) -> PartitionStatus {
        PartitionStatus {
            opened_at: life.start,
            sealed_at: partition.ending.map(|_| life.end),
            is_oldest: partition.parents.iter().all(|parent| self.standing(*parent) == Standing::Gone),
            leader: None,
            resharding: self.intent_of(partition.id).is_some(),
            archived: self.is_archived(partition.id),
            next_offset: partition.ending.map_or(partition.start, |ending| ending.offset),
            records_per_s: 0.0,
            bytes_per_s: 0.0,
            partition,
        }
    }

    /// Up to `limit` of the partitions that were sealed after `after`, or else of the oldest that are not in pages.
    pub fn history(&self, stream: StreamId, after: Option<PartitionId>, limit: usize) -> Option<HistoryPage> {
        let lineage = self.streams.get(&stream)?;
        let is_news = |id: &PartitionId| Some(*id) != after;
        let newer = match after.map(|id| self.standing(id)) {
            None | Some(Standing::Paged | Standing::Gone) => lineage.sealed().len(),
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
            paged: lineage.pages.iter().map(|page| page.partitions()).sum(),
        })
    }
}
