//! What any node can tell a client from its own map: routes for producers, and lineage for readers.

use tidelog_protocol::wire::{HistoryPage, LineagePage, Routes, Succession};
use tidelog_protocol::{Checkpoint, Digest, Located, Member, Partition, PartitionId, StreamId};

use super::lineage::is_unread;
use super::{Map, NodeInfo, Pages, Standing, Unloaded};

/// The most routes that a redirect gives for ranges other than its own.
const MAX_ROUTES: usize = 512;
/// How many nodes a reader is offered for a partition that none holds.
const SERVERS_OF_AN_OBJECT: usize = 3;
/// A listing that has found something loads no more pages than this.
const PAGES_A_LISTING: usize = 3;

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
        if partition.replicas.is_empty() {
            return Located { partition: partition.clone(), holders: self.servers_of(partition.id) };
        }
        let nodes = partition.replicas.iter().filter_map(|id| self.node(*id));
        let mut holders: Vec<_> = nodes.filter(|it| !it.superseded).map(|it| it.member.clone()).collect();
        holders.sort_by_key(|holder| self.silent.contains(&holder.id));
        Located { partition: partition.clone(), holders }
    }

    /// Any node can serve a released partition. Rendezvous hashing sends its readers to one cache.
    fn servers_of(&self, id: PartitionId) -> Vec<Member> {
        let rank = |NodeInfo { member, draining, .. }: &NodeInfo| {
            let draw = Digest(member.id.0).then(&id.0.to_le_bytes()).0;
            (self.silent.contains(&member.id), *draining || self.slow.contains(&member.id), draw)
        };
        let mut nodes: Vec<_> = self.nodes().filter(|it| !it.superseded).map(|it| (rank(it), it)).collect();
        if nodes.len() > SERVERS_OF_AN_OBJECT {
            nodes.select_nth_unstable_by_key(SERVERS_OF_AN_OBJECT, |(rank, _)| *rank);
            nodes.truncate(SERVERS_OF_AN_OBJECT);
        }
        nodes.sort_unstable_by_key(|(rank, _)| *rank);
        nodes.into_iter().map(|(_, node)| node.member.clone()).collect()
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
        Ok(Some(Succession { end: ending.offset, children }))
    }

    /// Up to `limit` of the partitions above `after` that a reader at `from` has yet to finish.
    pub fn lineage(
        &self,
        from: &Checkpoint,
        (after, limit): (PartitionId, usize),
        pages: &mut dyn Pages,
    ) -> Result<Option<LineagePage>, Unloaded> {
        let Some(lineage) = self.streams.get(&from.stream) else { return Ok(None) };
        let unread = lineage.unread(from, after).filter_map(|id| self.entry(id));
        let mut found: Vec<_> =
            unread.take(limit.saturating_add(1)).map(|entry| entry.partition.clone()).collect();

        // Pages are in the order of seals, so a partition that was open for long has a low id in a late one.
        let lowest = from.next.lowest(from.range);
        let wanted = lineage.pages.iter().filter(|page| page.has_unread(from, lowest));
        let mut wanted: Vec<_> = wanted.filter_map(|it| Some((it.first_above(after)?, it.attempt))).collect();
        wanted.sort_unstable();
        let mut certain = usize::MAX;
        for (loaded, (first, page)) in wanted.into_iter().enumerate() {
            let below = found.partition_point(|partition| partition.id < first);
            if below >= limit || below > 0 && loaded >= PAGES_A_LISTING {
                certain = below;
                break;
            }
            let page = pages.get(page)?;
            let is_wanted =
                |it: &&Partition| it.ending.is_some_and(|end| is_unread(it.range, end.offset, from));
            found.extend(page.above(after).filter(is_wanted).take(limit.saturating_add(1)).cloned());
            found.sort_by_key(|partition| partition.id);
            found.truncate(limit.saturating_add(1));
        }
        Ok(Some(LineagePage {
            partitions: found.iter().take(limit.min(certain)).map(|it| self.locate(it)).collect(),
            more: found.len() > limit || certain != usize::MAX,
            floor: lineage.floor_within(from.range),
        }))
    }

    /// Up to `limit` of the partitions that were sealed after `after`, or else of the oldest that are kept.
    pub fn history(
        &self,
        stream: StreamId,
        (after, limit): (Option<PartitionId>, usize),
        pages: &mut dyn Pages,
    ) -> Result<Option<HistoryPage>, Unloaded> {
        let Some(lineage) = self.streams.get(&stream) else { return Ok(None) };
        let oldest = lineage.pages.front().map(|page| page.first).or(lineage.sealed().next());
        let is_news = |id: &PartitionId| Some(*id) != after;
        let (page, newer) = match after.map(|id| (id, self.standing(id))) {
            None | Some((_, Standing::Gone)) => (lineage.pages.front(), lineage.sealed().len()),
            Some((id, Standing::Paged)) => {
                let mut later = lineage.pages.iter().skip_while(|page| !page.has(id));
                (later.find(|page| page.last != id), lineage.sealed().len())
            }
            Some((_, Standing::Sealed(_))) => (None, lineage.sealed().rev().take_while(is_news).count()),
            // Whoever asks has seen a later map than this one.
            Some(_) => (None, 0),
        };
        if let Some(page) = page {
            let page = pages.get(page.attempt)?;
            let sealed = page.sealed_after(after).iter().take(limit);
            let sealed = sealed.map(|it| (it.partition.clone(), it.life.clone())).collect();
            return Ok(Some(HistoryPage { stream, sealed, more: true, oldest }));
        }
        let ids = lineage.sealed().skip(lineage.sealed().len() - newer).take(limit);
        let sealed =
            ids.filter_map(|id| self.entry(id)).map(|it| (it.partition.clone(), it.opened_at..it.sealed_at));
        Ok(Some(HistoryPage { stream, sealed: sealed.collect(), more: newer > limit, oldest }))
    }
}
