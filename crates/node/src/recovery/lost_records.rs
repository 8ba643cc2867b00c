//! What the folders of a replaced cluster have and the restored one does not deliver, for `tidelog salvage --after`.
//!
//! There are two kinds of such records. Some lie beyond what the restore has, which its map says. The others it has and hides,
//! since it knew of no commit of their transaction. Each is given once, unless the old cluster aborted it too. Wherever either kind
//! cannot be told, the partition is named instead.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_block::Block;
use tidelog_control::{Map, Standing};
use tidelog_groups::MOST_RUNS_OF_COMMITS;
use tidelog_protocol::{
    LogId, LogPosition, Offset, Outcome, Partition, PartitionId, Random, SavedRecord, Slots, Stream,
    TransactionId, TransactionRun, marks,
};
use tidelog_replica::first_undecided_records;
use tidelog_storage::{Disk, Store, line_of_a_commit, line_to_replay};
use tidelog_tiering::{Bucket, Catalogue, LastPartition, Successor, salvage};

use super::remains::outline;
use super::salvage::{Salvage, SalvageError};
use crate::Config;

/// A sealed file is better than any log.
const END_OF_A_FILE: LogPosition = LogPosition { term: u64::MAX, index: u64::MAX };

/// Some stopped nodes' folders, compared with the cluster that was restored from theirs.
pub struct LostRecords {
    stores: Vec<Store>,
    streams: BTreeMap<String, OldStream>,
    /// A commit is confirmed before its markers are written, so the logs of partitions may not show all of these.
    committed: Vec<TransactionRun>,
}

#[derive(Default)]
struct OldStream {
    /// In id order, so that each key's records are in theirs.
    parts: Vec<Part>,
    /// Present if it has had transactions.
    slots: Option<Slots>,
    undecided: BTreeMap<InSlot, Undecided>,
    /// The partitions of which no folder could tell what is lost.
    in_doubt: BTreeSet<PartitionId>,
}

/// One of the old cluster's partitions.
struct Part {
    partition: Partition,
    /// The offsets that the restored cluster has, or has deleted.
    restored: Vec<Range<Offset>>,
    /// Each store that has its file or its log, and where that ends.
    holders: Vec<Holder>,
    /// Whether any saved record must be in one of the folders.
    has_enough_folders: bool,
    /// Compaction makes a committed record a plain one.
    may_hide_transactions: bool,
}

type Holder = (usize, LogPosition);
/// A slot, and a transaction that has written to it.
type InSlot = (u32, TransactionId);

/// Records that the restored cluster has without their marker, and without a commit at their coordinator.
struct Undecided {
    /// The slot offset of the first.
    first: u64,
    /// The slot's last partition in the restore, and where that ends.
    last: (PartitionId, Offset),
    /// Otherwise the coordinator may have known of a commit, and forgotten it since.
    is_hidden: bool,
}

/// What one holder has of a [`Part`].
#[derive(Default)]
struct Scan {
    /// How many records are lost, by their transaction.
    lost: BTreeMap<Option<TransactionId>, u64>,
    markers: BTreeMap<TransactionId, Outcome>,
    /// The [`Undecided`] whose first record it has.
    beginnings: BTreeSet<InSlot>,
    /// The first slot offset that it has in each slot.
    starts: BTreeMap<u32, u64>,
    reached: Offset,
    /// The first offset that the restored cluster lacks, and at which it has no record either.
    missing: Option<Offset>,
    is_complete: bool,
}

/// What one stream has lost.
pub struct StreamLoss<'a> {
    /// How much that is.
    pub counts: LostCounts,
    stores: &'a [Store],
    stream: &'a OldStream,
    sources: Vec<(&'a Part, Holder)>,
    outcomes: BTreeMap<TransactionId, Outcome>,
}

/// How much of a stream the folders have and the restored cluster does not deliver.
#[derive(Debug, Default)]
pub struct LostCounts {
    /// Those that are of no transaction.
    pub records: u64,
    /// Those of transactions that are not known to be aborted. Only the operator knows whether a job has written these again.
    pub in_transactions: u64,
    /// How many of those only may be of one, since compaction has left no sign.
    pub compacted: u64,
    /// How many of their transactions have committed.
    pub commits: u64,
    /// The partitions that may have lost more.
    pub incomplete: BTreeSet<PartitionId>,
}

impl LostRecords {
    /// `bucket` is the restored cluster's store. This blocks between its requests.
    pub async fn find(
        disks: Vec<Arc<dyn Disk>>,
        bucket: &dyn Bucket,
        (config, random): (&Config, &mut Random),
    ) -> Result<Self, SalvageError> {
        let Some((_, newest)) = Catalogue::newest(bucket).await? else {
            return Err(SalvageError::Unfit("the store has no catalogue: name the restored cluster's"));
        };
        let (restored, mut stores, mut lists) = (newest.map()?, Vec::new(), Vec::new());
        for disk in disks {
            let (store, list) = Salvage::open(disk, config, random)?.into_parts();
            stores.push(store);
            lists.push(list);
        }
        let Some(old) = lists.iter().map(|it| &it.map).max_by_key(|it| it.index()) else {
            return Ok(Self { stores, streams: BTreeMap::new(), committed: Vec::new() });
        };
        let cluster = |map: &Map| map.bootstrap().map(|it| it.cluster);
        if lists.iter().any(|it| cluster(&it.map) != cluster(old)) {
            return Err(SalvageError::Unfit(
                "the folders are of several clusters: give those of one at a time",
            ));
        }
        let successor = Successor::read(bucket, &restored, old).await?.ok_or(SalvageError::Unfit(
            "the store's cluster was not restored from this folder's: before a restore, leave --after out",
        ))?;
        let (mut committed, mut streams) = (newest.commits().transactions, BTreeMap::new());
        let held = BTreeSet::from_iter(stores.iter().flat_map(Store::sealed));
        let without_objects = successor.without_objects(bucket, held.into_iter()).await?;
        for stream in old.streams() {
            let parts = parts(stream, (old, &successor), &mut stores);
            let unreadable = parts.iter().map(|it| it.partition.id).filter(|id| without_objects.contains(id));
            let forgotten = parts.iter().map(|it| &it.partition).filter(|it| successor.has_forgotten(it));
            let forgotten = Vec::from_iter(forgotten.map(|it| it.id));
            let has_forgotten = !forgotten.is_empty();
            let in_doubt = unreadable.chain(successor.short_pages(stream.id)).chain(forgotten).collect();
            let slots = stream.hash.slots().filter(|_| old.knows_of_transactions(Some(stream.id)));
            let mut it = OldStream { parts, slots, in_doubt, ..OldStream::default() };
            if let Some(slots) = slots {
                // The tables after a gap call a transaction decided, though readers may never learn how.
                let gaps = it.parts.iter().filter(|part| part.is_a_gap(&successor));
                it.in_doubt.extend(gaps.map(|part| part.partition.id));
                for last in successor.last_partitions(bucket, (stream.id, slots)).await? {
                    it.note_undecided(last, &committed);
                }
            }
            // One that the restored cluster has deleted has lost nothing, even in its open partitions.
            if has_forgotten || it.parts.iter().any(Part::may_be_cut_short) {
                streams.insert(stream.name.clone(), it);
            }
        }
        committed.extend(salvage::committed_in(old, &lists));
        Ok(Self { stores, streams, committed })
    }

    /// Those that may have lost any.
    pub fn streams(&self) -> impl Iterator<Item = &str> {
        self.streams.keys().map(String::as_str)
    }

    /// Reads all that one of [those](Self::streams) may have lost, from its end back. This blocks.
    pub fn of_stream(&self, name: &str) -> Option<StreamLoss<'_>> {
        let stream = self.streams.get(name)?;
        let mut counts = LostCounts { incomplete: stream.in_doubt.clone(), ..LostCounts::default() };
        let (mut sources, mut outcomes, mut by_transaction) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        let mut sought = Vec::from_iter(&stream.undecided);
        for part in stream.parts.iter().rev() {
            let is_here =
                |((slot, _), it): &(&InSlot, &Undecided)| it.is_hidden && part.may_have(stream, *slot, it);
            if !part.may_be_cut_short() && !sought.iter().any(is_here) {
                continue;
            }
            let (holder, scan) = self.scan(stream, part).unzip();
            let Scan { lost, markers, beginnings, starts, missing, is_complete, .. } =
                scan.unwrap_or_default();
            outcomes.extend(markers);
            sought.retain(|((_, id), _)| outcomes.get(id) != Some(&Outcome::Aborted));
            // What compaction has dropped may have been a tombstone, whose key the restored cluster still has.
            let has_holes = part.partition.ending.is_some() && missing.is_some();
            let mut is_in_doubt = has_holes || !is_complete && part.may_be_cut_short();
            sought.retain(|entry @ (in_slot, it)| {
                // Compaction goes in order. So if the first record still names its transaction, all of them do.
                let is_over = !is_complete || starts.get(&in_slot.0).is_some_and(|start| *start <= it.first);
                if !is_here(entry) || !is_over {
                    return true;
                } else if is_complete && beginnings.contains(in_slot) {
                    marks::reached(
                        "the old folders had the first record of a transaction that a restore hides",
                    );
                } else {
                    marks::reached("the old folders could not tell which records a restore hides");
                    is_in_doubt = true;
                }
                false
            });
            counts.incomplete.extend(is_in_doubt.then_some(part.partition.id));
            sources.extend(holder.filter(|_| !lost.is_empty()).map(|it| (part, it)));
            for (transaction, records) in lost {
                match transaction {
                    Some(id) => *by_transaction.entry(id).or_default() += records,
                    None if part.may_hide_transactions => counts.compacted += records,
                    None => counts.records += records,
                }
            }
        }
        counts.incomplete.extend(sought.iter().map(|(_, it)| it.last.0));
        counts.in_transactions = counts.compacted;
        for (id, records) in by_transaction {
            if !outcomes.contains_key(&id) && self.committed.iter().any(|run| run.contains(id)) {
                outcomes.insert(id, Outcome::Committed);
            }
            let outcome = outcomes.get(&id).copied();
            counts.in_transactions += if outcome == Some(Outcome::Aborted) { 0 } else { records };
            counts.commits += u64::from(outcome == Some(Outcome::Committed));
        }
        sources.reverse();
        Some(StreamLoss { counts, stores: &self.stores, stream, sources, outcomes })
    }

    /// Reads the best holder's copy, or another that is as good if that one is damaged.
    fn scan(&self, stream: &OldStream, part: &Part) -> Option<(Holder, Scan)> {
        let Partition { id, ending, .. } = part.partition;
        let has_the_seal = |(store, last): Holder| match ending {
            // A node may have died before it put the generation in place that has absorbed later partitions.
            Some(ending) if last == END_OF_A_FILE => {
                let file = self.stores[store].export(id, usize::MAX).and_then(|export| export().ok());
                file.is_some_and(|it| it.ending().offset >= ending.offset)
            }
            _ => ending.is_some_and(|it| last >= it.position),
        };
        let rank =
            |holder: Holder| if has_the_seal(holder) { (true, END_OF_A_FILE) } else { (false, holder.1) };
        let ranked = Vec::from_iter(part.holders.iter().map(|it| (rank(*it), *it)));
        let best = ranked.iter().map(|(rank, _)| *rank).max()?;
        let mut longest: Option<(Holder, Scan)> = None;
        for (_, holder @ (store, last)) in ranked.into_iter().filter(|(rank, _)| *rank == best) {
            let (mut scan, mut is_intact) = (Scan { missing: part.first_lacking(), ..Scan::default() }, true);
            for batch in part.batches(&self.stores[store], last) {
                is_intact = batch.is_some_and(|it| part.visit(&it, |saved| scan.add(saved, (stream, part))));
                if !is_intact {
                    break;
                }
            }
            // A log from before the seal's term may end in a deposed leader's records.
            let leads_to_the_seal = ending.map_or(part.has_enough_folders, |it| {
                best.0 || last.term == it.position.term && scan.reached >= it.offset
            });
            scan.is_complete = is_intact && leads_to_the_seal;
            if is_intact {
                return Some((holder, scan));
            } else if longest.as_ref().is_none_or(|(_, it)| it.reached < scan.reached) {
                longest = Some((holder, scan));
            }
        }
        longest
    }
}

impl StreamLoss<'_> {
    /// Gives `write` its lines for `tidelog produce`, some at a time, and gives the partitions that may have lost more. This blocks.
    ///
    /// `produce` holds only so much until it meets a marker, so each run of lines ends with those of its own commits.
    pub fn write<E>(
        self,
        with_transactions: bool,
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<BTreeSet<PartitionId>, E> {
        let mut incomplete = self.counts.incomplete;
        for (part, (store, last)) in self.sources {
            let id = part.partition.id;
            for batch in part.batches(&self.stores[store], last) {
                let (mut lines, mut commits, mut reached) = (String::new(), BTreeSet::new(), 0);
                let add = |saved: &SavedRecord<'_>| {
                    let transaction = saved.record.transaction.map(|it| it.id());
                    let outcome = transaction.and_then(|it| self.outcomes.get(&it)).copied();
                    let is_wanted =
                        transaction.is_none() || with_transactions && outcome != Some(Outcome::Aborted);
                    if is_wanted && self.stream.has_lost(part, saved) {
                        lines += &line_to_replay(id, saved);
                        commits.extend(transaction.filter(|_| outcome.is_some()));
                        reached = saved.offset + 1;
                    }
                };
                let is_intact = batch.is_some_and(|it| part.visit(&it, add));
                lines.extend(commits.into_iter().map(|it| line_of_a_commit(id, reached, it)));
                write(lines.as_bytes())?;
                if !is_intact {
                    incomplete.insert(id);
                    break;
                }
            }
        }
        Ok(incomplete)
    }
}

impl OldStream {
    /// The restored cluster aborts each transaction that a slot has open, unless it is among its coordinators' `commits`.
    fn note_undecided(
        &mut self,
        LastPartition { id, end, slots, tables }: LastPartition,
        commits: &[TransactionRun],
    ) {
        let Some(tables) = tables else {
            self.in_doubt.insert(id);
            return;
        };
        for (in_slot @ (slot, transaction), first) in first_undecided_records(tables) {
            if slots.contains(&slot) && !commits.iter().any(|run| run.contains(transaction)) {
                let is_hidden = !may_be_forgotten(transaction, commits);
                self.undecided.insert(in_slot, Undecided { first, last: (id, end), is_hidden });
            }
        }
    }

    fn in_slot(&self, SavedRecord { record, .. }: &SavedRecord<'_>) -> Option<InSlot> {
        Some((self.slots?.of_hash(record.hash), record.transaction?.id()))
    }

    /// Whether this is a record, and no marker, that the restored cluster lacks or hides.
    fn has_lost(&self, part: &Part, saved: &SavedRecord<'_>) -> bool {
        let is_hidden =
            || self.in_slot(saved).and_then(|it| self.undecided.get(&it)).is_some_and(|it| it.is_hidden);
        saved.record.transaction.is_none_or(|it| it.outcome().is_none())
            && (!part.restored.iter().any(|it| it.contains(&saved.offset)) || is_hidden())
    }
}

impl Part {
    fn end(&self) -> Offset {
        self.partition.ending.map_or(Offset::MAX, |it| it.offset)
    }

    /// The first offset from `at` on that it may have and the restored cluster lacks.
    fn next_lacking(&self, mut at: Offset) -> Option<Offset> {
        while let Some(restored) = self.restored.iter().find(|it| it.contains(&at)) {
            at = restored.end;
        }
        (at < self.end()).then_some(at)
    }

    fn first_lacking(&self) -> Option<Offset> {
        self.next_lacking(self.partition.start)
    }

    fn may_be_cut_short(&self) -> bool {
        self.first_lacking().is_some()
    }

    /// Whether the restored cluster lacks some of it, and has kept what followed.
    fn is_a_gap(&self, successor: &Successor<'_>) -> bool {
        self.partition.ending.is_some()
            && self.first_lacking().is_some_and(|at| successor.goes_on_beyond(&self.partition, at))
    }

    fn may_have(&self, stream: &OldStream, slot: u32, undecided: &Undecided) -> bool {
        let Partition { range, start, .. } = self.partition;
        stream.slots.is_some_and(|it| it.range(slot).overlaps(range))
            && start < self.end().min(undecided.last.1)
    }

    /// Its blocks in one store, some at a time. `None` stands for those that cannot be read.
    fn batches(&self, store: &Store, last: LogPosition) -> impl Iterator<Item = Option<Vec<Bytes>>> {
        let log = store.entries_between(self.partition.id, LogPosition::default(), last).ok();
        let missing = log.is_none().then_some(None);
        let batches =
            log.into_iter().flatten().map(|it| Some(it.ok()?.into_iter().map(|it| it.block).collect()));
        batches.chain(missing)
    }

    /// Shows `see` the records of these blocks up to its ending, and says whether all could be read.
    fn visit(&self, blocks: &[Bytes], mut see: impl FnMut(&SavedRecord<'_>)) -> bool {
        blocks.iter().filter(|it| !it.is_empty()).all(|block| {
            let Ok(block) = Block::parse(block) else { return false };
            let Ok(records) = block.records() else { return false };
            records.iter().filter(|it| it.offset < self.end()).for_each(&mut see);
            true
        })
    }
}

impl Scan {
    fn add(&mut self, saved: &SavedRecord<'_>, (stream, part): (&OldStream, &Part)) {
        let record = &saved.record;
        self.reached = saved.offset + 1;
        if self.missing == Some(saved.offset) && !record.is_placeholder() {
            self.missing = part.next_lacking(self.reached);
        }
        self.markers.extend(record.transaction.and_then(|it| Some((it.id(), it.outcome()?))));
        if stream.has_lost(part, saved) {
            *self.lost.entry(record.transaction.map(|it| it.id())).or_default() += 1;
        }
        if let Some((slots, at)) = stream.slots.zip(record.slot_offset) {
            self.starts.entry(slots.of_hash(record.hash)).or_insert(at);
            let is_first = |it: &InSlot| stream.undecided.get(it).is_some_and(|it| it.first == at);
            self.beginnings.extend(stream.in_slot(saved).filter(is_first));
        }
    }
}

/// A shard drops its oldest run of commits when its list is full. Later commits may join runs, so a list that has been full
/// need not be so still.
fn may_be_forgotten(transaction: TransactionId, commits: &[TransactionRun]) -> bool {
    let mut runs = commits.iter().filter(|run| run.first.shard() == transaction.shard());
    runs.clone().count() >= MOST_RUNS_OF_COMMITS / 2 && runs.all(|run| run.first > transaction)
}

/// Every partition of a stream that the old map lists itself, in id order.
fn parts(stream: &Stream, (old, successor): (&Map, &Successor<'_>), stores: &mut [Store]) -> Vec<Part> {
    let sealed = old.history(stream.id, None, usize::MAX).into_iter().flat_map(|it| it.sealed);
    let open = old.open_partitions(stream.id).map(|it| it.id);
    let reserved = old.intents().flat_map(|it| &it.children).map(|it| it.id);
    let ids = BTreeSet::from_iter(sealed.map(|(it, _)| it.id).chain(open).chain(reserved));
    let part = |id| {
        let (partition, _) = outline(id, old).filter(|(it, _)| it.stream == stream.id)?;
        let logs = stores.iter_mut().enumerate().filter_map(|(place, it)| Some((place, last_entry(it, id)?)));
        let holders = Vec::from_iter(logs);
        let given = partition.replicas.iter().filter(|node| stores.iter().any(|it| it.node() == **node));
        let has_enough_folders = 2 * given.count() >= partition.replicas.len();
        // A reserved child has no records unless some node has made its log.
        let is_reserved = matches!(old.standing(id), Standing::Reserved(..));
        let may_hide_transactions =
            old.knows_of_transactions(Some(stream.id)) && old.generation(id).is_some();
        (!(is_reserved && holders.is_empty() && has_enough_folders)).then(|| Part {
            restored: successor.offsets_of(&partition),
            partition,
            holders,
            has_enough_folders,
            may_hide_transactions,
        })
    };
    ids.into_iter().filter_map(part).collect()
}

fn last_entry(store: &mut Store, id: PartitionId) -> Option<LogPosition> {
    if store.has_sealed(id) {
        return Some(END_OF_A_FILE);
    }
    let log = store.has_log(LogId::Partition(id)).then(|| store.log(LogId::Partition(id)))?;
    Some(LogPosition { term: log.term(log.last_index())?, index: log.last_index() })
}

#[test]
fn only_a_long_list_of_later_commits_may_have_forgotten_one() {
    let id = |serial| TransactionId::new(1, serial);
    let runs = |count: usize| Vec::from_iter((0..count as u64).map(|it| id(10 + 2 * it).into()));
    let full = runs(MOST_RUNS_OF_COMMITS);
    assert!(may_be_forgotten(id(9), &full));
    assert!(!may_be_forgotten(id(11), &full));
    assert!(!may_be_forgotten(TransactionId::new(2, 1), &full));
    assert!(!may_be_forgotten(id(9), &runs(100)));
}
