//! The true lineage, gathered from the nodes' maps, and the rules that every listing of it must obey.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::time::Duration;

use tidelog_control::{JUMP, Map, Pages, Standing};
use tidelog_protocol::wire::{Loss, SlotCut};
use tidelog_protocol::{
    FastMap, HashRange, Instant, KeyHash, NodeId, Offset, Partition, PartitionId, RangeMap, Retention,
    StreamId, Version, codec,
};

use super::Checked;
use crate::{ReplicaState, broken, require};

/// What became of a partition id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Reserved,
    Opened,
    Aborted,
    Expired,
    /// With its stream.
    Deleted,
}

pub(crate) struct Known {
    /// As last seen. A reserved child's `start` is not known yet, and is zero.
    pub partition: Partition,
    pub fate: Fate,
    /// Its Raft group. The map forgets that once the file moves.
    pub group: Vec<NodeId>,
    /// When retention deleted it, and its stream's limit then, if that was an age alone.
    pub aged_out: Option<(Instant, Duration)>,
}

/// Unlike a map, it forgets nothing.
#[derive(Default)]
pub(crate) struct Lineage {
    /// The most advanced map that any node has had.
    pub map: Map,
    /// Of the metadata group or of a coordinator shard, since the bootstrap.
    pub have_voters_changed: bool,
    /// The operator has asked for a forced seal.
    pub is_force_allowed: bool,
    /// Disks may have been put back, so a partition may be of a history that is left.
    pub has_gone_back: bool,
    /// The partitions that were sealed by force, unasked and without cause. No fork excuses that.
    pub without_cause: Vec<PartitionId>,
    pub jumps: super::jumps::Jumps,
    /// The partitions that were condemned unasked, and with cause.
    jumped: BTreeSet<PartitionId>,
    /// The partitions that the map has condemned. It forgets that when it pages or deletes them.
    condemned: BTreeSet<PartitionId>,
    /// Those that a forced seal has opened. The map forgets that too, while a node that is behind may yet open one.
    born_open: BTreeSet<PartitionId>,
    /// Those that a restore condemned, though it told of no loss among their hashes.
    lossless: BTreeSet<PartitionId>,
    /// Those that have had a second generation.
    pub compacted: BTreeSet<PartitionId>,
    /// Where the records of each end, with all that it has absorbed.
    ends: FastMap<PartitionId, Offset>,
    /// The lowest end that a forced seal has given each. The same backup may be put back again, and be sealed further on.
    shortest_ends: FastMap<PartitionId, Offset>,
    /// Those of the map before. A node may apply an expiry, and then the end of its retention, in one turn.
    last_retentions: FastMap<StreamId, Retention>,
    /// For each topic, the native offsets below which somebody has asked for its records to be deleted.
    cuts: BTreeMap<StreamId, RangeMap<Offset>>,
    partitions: BTreeMap<PartitionId, Known>,
    last_id: PartitionId,
    /// The digest of the map at each index.
    digests: FastMap<u64, u32>,
    fully_read: BTreeSet<StreamId>,
    extents: FastMap<PartitionId, Extent>,
    /// Those that a limit on size would have kept, and so have gone for an age: when each last grew, and that age.
    pub gone_below_size: Vec<(PartitionId, Instant, Duration)>,
}

/// The most that any replica of a partition has held.
struct Extent {
    bytes: u64,
    end: Offset,
    grown_at: Instant,
}

impl Lineage {
    /// Some node's map has changed.
    pub fn observe(&mut self, now: Instant, map: &Map, pages: &mut dyn Pages) -> Checked {
        // Most often it has just caught up, and comparing is cheaper than encoding.
        if map.index() > 0 && *map == self.map {
            return Ok(());
        }
        // An older build's snapshot lacks the numbered fields that a replay fills. Those agree only from the migration on.
        let digest = codec::checksum(&match map.version() < Version::SIXTH {
            true => codec::encode(&map.as_older_builds_kept_it()),
            false => codec::encode(map),
        });
        let agrees = *self.digests.entry(map.index()).or_insert(digest) == digest;
        require!(Agreement, agrees, "there are two different maps at index {}", map.index());
        if map.index() > self.map.index() {
            let are_same = (self.map.voters(), self.map.coordinator_shards())
                == (map.voters(), map.coordinator_shards());
            self.have_voters_changed |= !are_same && self.map.bootstrap().is_some();
            self.jumps.on_map(&self.map, map);
            self.check_holders(map)?;
            if self.has_gone_back && map.branched_at() != self.map.branched_at() {
                self.jumps.on_map_of_old_disks(map);
            }
            self.last_retentions = self.map.streams().map(|it| (it.id, it.settings.retention)).collect();
            self.map = map.clone();
            let newer = std::iter::successors(Some(self.last_id), |id| Some(next_id(*id, map)))
                .skip(1)
                .take_while(|id| map.standing(*id) != Standing::Unborn);
            let ids: Vec<_> = self.partitions.keys().copied().chain(newer).collect();
            self.last_id = ids.iter().copied().fold(self.last_id, PartitionId::max);
            for id in ids.iter().filter(|id| map.is_condemned(**id) || map.has_given_up_object(**id)) {
                if self.condemned.insert(*id) && !self.is_force_allowed {
                    self.without_cause.extend((!self.jumps.allow(*id, map)).then_some(*id));
                    self.jumped.insert(*id);
                }
            }
            let was_kept: Vec<_> = ids.iter().copied().filter(|id| !self.has_expired(*id)).collect();
            // A fork may excuse what one breaks, and the run then goes on with all the others.
            let updates = Vec::from_iter(ids.into_iter().map(|id| self.update(now, id, map, pages)));
            updates.into_iter().collect::<Checked>()?;
            let expired = Vec::from_iter(was_kept.into_iter().filter(|id| self.has_expired(*id)));
            expired.iter().try_for_each(|id| self.check_size_kept(*id, &expired))?;
        }
        Ok(())
    }

    /// No round of compaction gives a partition back to a node that is being drained. That may have been called safe to stop.
    fn check_holders(&self, next: &Map) -> Checked {
        let is_draining =
            |node| [&self.map, next].iter().all(|map| map.node(node).is_some_and(|it| it.draining));
        let is_same_history = next.branched_at() == self.map.branched_at();
        for id in self.map.rounds().values().flat_map(|round| &round.targets).map(|target| target.id()) {
            if let (Standing::Sealed(before), Standing::Sealed(after)) =
                (self.map.standing(id), next.standing(id))
                && is_same_history
                && self.map.generation(id) != next.generation(id)
            {
                let drained =
                    after.replicas.iter().find(|it| is_draining(**it) && !before.replicas.contains(it));
                require!(
                    Saved,
                    drained.is_none(),
                    "compaction gives p{id} to {drained:?}, which is being drained"
                );
            }
        }
        Ok(())
    }

    /// Somebody asks for the starts of a topic's slots to be deleted.
    pub fn note_cuts(&mut self, topic: StreamId, cuts: &[SlotCut]) {
        let Some(slots) = self.map.stream(topic).and_then(|it| it.hash.slots()) else { return };
        for cut in cuts.iter().filter(|it| it.slot < slots.count()) {
            self.cuts.entry(topic).or_default().raise(slots.range(cut.slot), cut.offset);
        }
    }

    /// Whether those requests cover all the records of a sealed partition, which may have none.
    pub fn is_cut_away(&self, id: PartitionId) -> bool {
        let cut =
            self.get(id).and_then(|it| Some(self.cuts.get(&it.partition.stream)?.lowest(it.partition.range)));
        let start = self.get(id).map_or(0, |it| it.partition.start);
        cut.zip(self.ends.get(&id)).is_some_and(|(cut, end)| cut.max(start) >= *end)
    }

    pub fn note_extent(&mut self, now: Instant, id: PartitionId, replica: &ReplicaState) {
        let extent = self.extents.entry(id).or_insert(Extent { bytes: 0, end: 0, grown_at: now });
        extent.end = extent.end.max(replica.content.0);
        if replica.bytes > extent.bytes {
            (extent.bytes, extent.grown_at) = (replica.bytes, now);
        }
    }

    /// One past the last record that any replica of a partition has applied.
    pub fn applied_end(&self, id: PartitionId) -> Option<Offset> {
        self.extents.get(&id).map(|it| it.end)
    }

    /// A limit on size alone leaves a stream with at least that much. A forced seal may shorten what is left, and so may a deletion on request.
    fn check_size_kept(&mut self, expired: PartitionId, together_with: &[PartitionId]) -> Checked {
        let Some(stream) = self.stream_of(expired).and_then(|id| self.map.stream(id)) else { return Ok(()) };
        let Retention { age: None, bytes: Some(limit) } = stream.settings.retention else { return Ok(()) };
        let size = |it: &Partition| {
            it.ending.map(|ending| ending.bytes).or(self.extents.get(&it.id).map(|it| it.bytes))
        };
        // One entry may delete a partition for the size, and then a later one on request.
        let may_be_later = |it: &Partition| {
            it.id > expired
                || self.get(expired).is_some_and(|known| !known.partition.range.overlaps(it.range))
        };
        let was_left = |Known { partition: it, fate, .. }: &Known| {
            *fate == Fate::Opened
                || together_with.contains(&it.id) && self.is_cut_away(it.id) && may_be_later(it)
        };
        let kept = self.iter().filter(|it| it.partition.stream == stream.id && was_left(it));
        let kept: u64 = kept.filter_map(|known| size(&known.partition)).sum();
        if kept >= limit || self.may_be_forced(stream.id) || self.is_cut_away(expired) {
            return Ok(());
        }
        let age = self.last_retentions.get(&stream.id).and_then(|it| it.age);
        let Some((age, extent)) = age.zip(self.extents.get(&expired)) else {
            broken!(Saved, "p{expired} was deleted, which left {kept} bytes of a stream that keeps {limit}");
        };
        self.gone_below_size.push((expired, extent.grown_at, age));
        Ok(())
    }

    fn update(&mut self, now: Instant, id: PartitionId, map: &Map, pages: &mut dyn Pages) -> Checked {
        let (partition, fate) = match map.standing(id) {
            Standing::Reserved(intent, _) => {
                (intent.offspring(0).find(|child| child.id == id).expect("it is reserved"), Fate::Reserved)
            }
            Standing::Open(partition) | Standing::Sealed(partition) => (partition.clone(), Fate::Opened),
            Standing::Paged => match map.recall(id, pages) {
                Ok(Some((partition, _))) => (partition, Fate::Opened),
                // The store's own checks say whether that page should be there.
                _ => return Ok(()),
            },
            Standing::Unborn | Standing::Gone => return self.bury(now, id, map),
        };
        if let Some(ending) = partition.ending {
            self.ends.insert(id, ending.offset);
            if self.was_forced(id) {
                let shortest = self.shortest_ends.entry(id).or_insert(ending.offset);
                *shortest = ending.offset.min(*shortest);
            }
        }
        self.compacted.extend(map.generation(id).map(|_| id));
        // The other checks are of logs, and of how those ended.
        let is_in_a_page = self.compacted.contains(&id) && map.standing(id) == Standing::Paged;
        let remembered = self.get(id).filter(|_| is_in_a_page).and_then(|it| it.partition.ending);
        // A restore may have emptied it since.
        let is_emptied = self.was_forced(id) && self.ends.get(&id) == Some(&partition.start);
        let of_its_log = map.generation(id).map(|it| it.sealed_as).or(remembered);
        let ending = of_its_log.filter(|it| !is_emptied || it.offset == partition.start).or(partition.ending);
        let partition = Partition { ending, ..partition };
        self.born_open.extend(map.was_born_open(&partition).then_some(id));
        let group = partition.replicas.clone();
        let known = self.partitions.entry(id).or_insert_with(|| Known {
            partition: partition.clone(),
            fate,
            group,
            aged_out: None,
        });
        (known.partition, known.fate) = (partition, fate);
        Ok(())
    }

    fn bury(&mut self, now: Instant, id: PartitionId, map: &Map) -> Checked {
        let (is_absorbed, is_cut_away) = (self.is_absorbed(id), self.is_cut_away(id));
        let Some(known) = self.partitions.get_mut(&id) else { return Ok(()) };
        let is_skipped = map.skipped_partitions().iter().any(|ids| ids.contains(&id.0));
        known.fate = match (known.fate, map.stream(known.partition.stream)) {
            (Fate::Reserved | Fate::Opened, None) => Fate::Deleted,
            (Fate::Reserved, Some(_)) => Fate::Aborted,
            (Fate::Opened, Some(_)) if (self.is_force_allowed || self.has_gone_back) && is_skipped => {
                Fate::Expired
            }
            (Fate::Opened, Some(stream)) => {
                let last = self
                    .last_retentions
                    .get(&stream.id)
                    .filter(|_| stream.settings.retention == Default::default());
                let retention = *last.unwrap_or(&stream.settings.retention);
                let may_go = retention != Default::default()
                    || is_cut_away
                    || is_absorbed && map.clean_below(stream.id).is_some();
                require!(Saved, may_go, "p{id} was deleted unasked from a stream that keeps everything");
                known.aged_out = retention.age.filter(|_| retention.bytes.is_none()).map(|age| (now, age));
                Fate::Expired
            }
            (fate, _) => fate,
        };
        Ok(())
    }

    /// Whether a partition that is still there, and that `id` followed by rolls alone, has taken its place in the lineage.
    fn is_absorbed(&self, mut id: PartitionId) -> bool {
        while let Some(child) = self.get(id)
            && let [parent] = child.partition.parents[..]
            && let Some(known) = self.get(parent).filter(|it| it.partition.range == child.partition.range)
        {
            if known.fate == Fate::Opened {
                return !known.partition.children.contains(&id);
            }
            id = parent;
        }
        false
    }

    /// The lineage of a cluster that is about to begin with the `restored` map.
    pub fn restored(restored: &Map, pages: &mut dyn Pages) -> Checked<Self> {
        let mut lineage = Self { is_force_allowed: true, ..Self::default() };
        // Below the safeguards the map keeps no note of jumps, but the ids of the nth cluster are a little over n of them.
        let skipped = restored.skipped_partitions();
        let last = skipped.first().map_or(restored.last_partition().0, |ids| ids.start() - 1);
        let (jumps, most) = (last / JUMP, last % JUMP);
        let clusters = jumps + u64::from(!skipped.is_empty());
        let early = (0..clusters).flat_map(|n| (1..=most).map(move |id| n * JUMP + id));
        for id in early.chain(skipped.windows(2).flat_map(|it| it[0].end() + 1..*it[1].start())) {
            lineage.update(Instant(0), PartitionId(id), restored, pages)?;
        }
        lineage.last_id = PartitionId(skipped.last().map_or(jumps * JUMP, |ids| *ids.end()));
        Ok(lineage)
    }

    /// Takes in what the restore said. The `old` cluster may have had forced seals of its own.
    pub fn note_losses(&mut self, restored: &Map, losses: &[Loss], old: Option<&Self>) {
        self.cuts = old.map(|it| it.cuts.clone()).unwrap_or_default();
        let is_lossless = |it: &&Partition| {
            let name = restored.stream(it.stream).map(|stream| &stream.name);
            let mut own = losses.iter().filter(|loss| Some(&loss.stream) == name);
            own.all(|loss| loss.range.intersection(it.range).is_none())
                && old.is_none_or(|old| !old.was_forced(it.id))
        };
        self.lossless =
            self.iter().map(|known| &known.partition).filter(is_lossless).map(|it| it.id).collect();
    }

    pub fn last_id(&self) -> PartitionId {
        self.last_id
    }

    /// Whether compaction has gone past all that a hash has in the partitions up to `last`.
    pub fn is_clean_through(&self, stream: StreamId, hash: KeyHash, last: PartitionId) -> bool {
        let mut later = self
            .iter()
            .filter(|it| it.partition.id > last && it.fate == Fate::Opened)
            .map(|it| &it.partition);
        let next = later.find(|it| it.stream == stream && it.range.contains(hash));
        next.zip(self.map.clean_below(stream)).is_some_and(|(next, clean)| *clean.get(hash) >= next.start)
    }

    pub fn get(&self, id: PartitionId) -> Option<&Known> {
        self.partitions.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Known> {
        self.partitions.values()
    }

    pub fn stream_of(&self, id: PartitionId) -> Option<StreamId> {
        self.get(id).map(|known| known.partition.stream)
    }

    pub fn has_expired(&self, id: PartitionId) -> bool {
        self.get(id).is_some_and(|known| known.fate == Fate::Expired)
    }

    /// Whether a partition that this cluster had has expired, or gone with its stream.
    pub fn has_dropped(&self, id: PartitionId) -> bool {
        self.stream_of(id).is_some_and(|stream| self.has_expired(id) || self.is_deleted(stream))
    }

    pub fn has_expired_any(&self) -> bool {
        self.iter().any(|known| known.fate == Fate::Expired)
    }

    /// Whether a forced seal or a restore may have lost records of `hash` in one of the partitions `among`.
    pub fn may_have_lost(&self, hash: KeyHash, among: impl RangeBounds<PartitionId>) -> bool {
        let mut over_hash = self.partitions.range(among).filter(|(_, it)| it.partition.range.contains(hash));
        over_hash.any(|(id, _)| self.was_forced(*id) && !self.lossless.contains(id))
    }

    /// Whether a hash's `offset` lies beyond a jump of a history that has been left, and before the next jump.
    pub fn is_past_an_undone_jump(&self, stream: StreamId, hash: KeyHash, offset: Offset) -> bool {
        let heirs = self.born_open.iter().filter_map(|id| self.get(*id)).map(|it| &it.partition);
        let passed = heirs.filter(|it| it.stream == stream && it.range.contains(hash) && it.start <= offset);
        passed.max_by_key(|it| it.start).is_some_and(|it| self.is_skipped(it.id))
    }

    /// Whether it is of a history that has been left.
    fn is_skipped(&self, id: PartitionId) -> bool {
        self.map.skipped_partitions().iter().any(|ids| ids.contains(&id.0))
    }

    /// Whether some of these hashes have a record at `offset` or after it, in what an earlier history had cut off their partition.
    pub fn has_refilled(&self, stream: StreamId, range: HashRange, offset: Offset) -> bool {
        self.shortest_ends.iter().any(|(id, shortest)| {
            self.get(*id)
                .is_some_and(|it| it.partition.stream == stream && it.partition.range.overlaps(range))
                && (*shortest..self.ends[id]).contains(&offset)
        })
    }

    /// Whether an operator has given up a sealed partition of this stream over `hash`.
    pub fn has_a_gap(&self, stream: StreamId, hash: KeyHash) -> bool {
        self.is_force_allowed && self.map.gaps(stream).is_some_and(|gaps| *gaps.get(hash) > 0)
    }

    /// The map's word is not enough, or a map that condemned at will would excuse itself.
    pub fn was_forced(&self, id: PartitionId) -> bool {
        self.is_force_allowed && (self.map.is_condemned(id) || self.condemned.contains(&id))
            || self.jumped.contains(&id)
    }

    /// Whether an operator has asked for any forced seal, or one of this stream's partitions has had to jump.
    pub fn may_be_forced(&self, stream: StreamId) -> bool {
        self.is_force_allowed || self.jumped.iter().any(|id| self.stream_of(*id) == Some(stream))
    }

    pub fn has_forced_any(&self) -> bool {
        self.partitions.keys().any(|id| self.was_forced(*id))
    }

    /// Whether it has been ended by force, or by a restore, with no records.
    pub fn is_emptied(&self, id: PartitionId) -> bool {
        let is_empty = |it: &Known| it.partition.ending.is_some_and(|end| end.offset == it.partition.start);
        self.was_forced(id) && self.get(id).is_some_and(is_empty)
    }

    /// Whether a partition may open only once a log has sealed its parents.
    pub fn awaits_seal(&self, partition: &Partition) -> bool {
        let follows_force = partition.parents.iter().all(|it| self.was_forced(*it) || self.has_expired(*it));
        // The map no longer says how one of another history began.
        let is_skipped = self.is_skipped(partition.id);
        !(follows_force && self.born_open.contains(&partition.id) || is_skipped)
    }

    /// Whether some partition over `hash` can no longer say which records it has.
    pub fn has_forgotten(&self, hash: KeyHash) -> bool {
        let mut over_hash = self.iter().filter(|known| known.partition.range.contains(hash));
        over_hash.any(|known| known.fate == Fate::Expired || self.was_forced(known.partition.id))
    }

    pub fn has_deleted_any(&self) -> bool {
        self.iter().any(|known| known.fate == Fate::Deleted)
    }

    /// Call this only for a stream that has been heard of.
    pub fn is_deleted(&self, stream: StreamId) -> bool {
        self.map.stream(stream).is_none()
    }

    pub fn has_lost_history(&self, stream: StreamId) -> bool {
        self.iter().any(|known| known.partition.stream == stream && known.fate == Fate::Expired)
    }

    /// A reader has got to the end of `stream`, and nothing more will be written to it.
    pub fn note_fully_read(&mut self, stream: StreamId) {
        self.fully_read.insert(stream);
    }

    /// Whether every record that `stream` ever held has been seen.
    pub fn is_fully_read(&self, stream: StreamId) -> bool {
        self.fully_read.contains(&stream) && !self.has_lost_history(stream)
    }
}

/// The id that `map` gave out next after `id`, or will.
fn next_id(id: PartitionId, map: &Map) -> PartitionId {
    let past = |id, skipped: &std::ops::RangeInclusive<u64>| {
        if skipped.contains(&id) { skipped.end() + 1 } else { id }
    };
    PartitionId(map.skipped_partitions().iter().fold(id.0 + 1, past))
}
