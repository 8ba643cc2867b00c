//! What the folders of a replaced cluster have and the restored one lacks, for `tidelog salvage --after`.
//!
//! A restore keeps a committed start of each partition, and its map says how much. So the rest is known by offset alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidelog_control::{JUMP, Map, Standing};
use tidelog_protocol::{LogId, LogPosition, Offset, PartitionId, Random, TransactionRun};
use tidelog_storage::{Disk, Store, append_lost_lines, line_of_a_commit};
use tidelog_tiering::{Bucket, Catalogue, read_page, salvage};

use super::remains::outline;
use super::salvage::{Salvage, SalvageError};
use crate::Config;

/// Some stopped nodes' folders, compared with the cluster that was restored from theirs.
pub struct LostRecords {
    stores: Vec<Store>,
    /// For each stream by its name, in id order, so that each key's records are in theirs.
    streams: BTreeMap<String, Vec<Rest>>,
    /// A commit is confirmed before its markers are written, so the logs of partitions may not show all of these.
    committed: Vec<TransactionRun>,
}

/// What the restore has left out of one partition.
struct Rest {
    id: PartitionId,
    from: Offset,
    /// Unknown while it was open.
    end: Option<Offset>,
    /// The store with the best log, and where that ends.
    holder: Option<(usize, LogPosition)>,
    /// Compaction makes a committed record a plain one.
    may_hide_transactions: bool,
}

/// How much of a stream the folders have and the restored cluster lacks.
#[derive(Debug, Default)]
pub struct LostCounts {
    /// Those that are of no transaction.
    pub records: u64,
    /// Only the operator knows whether a job has written these again.
    pub in_transactions: u64,
    /// How many of those only may be of one, since compaction has left no sign.
    pub compacted: u64,
    /// Markers of commits. The restored cluster may hide records of those transactions that it does have.
    pub commits: u64,
    /// The partitions that these folders lack, or have only a part of.
    pub incomplete: Vec<PartitionId>,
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
            let cluster = list.map.bootstrap().map(|it| it.cluster);
            if !restored.forebears().iter().any(|it| Some(it.cluster) == cluster) {
                return Err(SalvageError::Unfit(
                    "the store's cluster was not restored from this folder's: before a restore, leave --after out",
                ));
            }
            stores.push(store);
            lists.push(list);
        }
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        let Some(old) = lists.iter().map(|it| &it.map).max_by_key(|it| it.index()) else {
            return Ok(Self { stores, streams, committed: Vec::new() });
        };
        for id in unpaged(old) {
            let (Some((partition, _)), Some(from)) =
                (outline(id, old), kept_end(bucket, &restored, id).await?)
            else {
                continue;
            };
            let end = partition.ending.map(|it| it.offset);
            let logs =
                stores.iter_mut().enumerate().filter_map(|(place, it)| Some((place, last_entry(it, id)?)));
            let holder = logs.max_by_key(|(_, last)| *last);
            // A reserved child has no records unless some node has made its log.
            let is_unborn = holder.is_none() && matches!(old.standing(id), Standing::Reserved(..));
            let has_more = end.is_none_or(|end| end > from.max(partition.start)) && !is_unborn;
            if let Some(stream) = old.stream(partition.stream).filter(|_| has_more) {
                let may_hide_transactions =
                    old.knows_of_transactions(Some(stream.id)) && old.generation(id).is_some();
                let rest = Rest { id, from, end, holder, may_hide_transactions };
                streams.entry(stream.name.clone()).or_default().push(rest);
            }
        }
        Ok(Self { stores, streams, committed: salvage::committed_in(old, &lists) })
    }

    /// Those that may have lost any.
    pub fn streams(&self) -> impl Iterator<Item = &str> {
        self.streams.keys().map(String::as_str)
    }

    /// Gives `write` a stream's lines for `tidelog produce`, some at a time. This blocks.
    pub fn read<E>(
        &self,
        (stream, with_transactions): (&str, bool),
        mut write: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<LostCounts, E> {
        let (mut counts, mut lines) = (LostCounts::default(), Vec::new());
        for &Rest { id, from, end, holder, may_hide_transactions } in
            self.streams.get(stream).into_iter().flatten()
        {
            let log =
                holder.map(|(it, last)| self.stores[it].entries_between(id, LogPosition::default(), last));
            let log = log.and_then(Result::ok);
            let (mut is_complete, mut reached, mut unmarked) = (log.is_some(), 0, BTreeSet::new());
            for entries in log.into_iter().flatten() {
                let Ok(entries) = entries else {
                    is_complete = false;
                    break;
                };
                let offsets: Range<Offset> = from..end.unwrap_or(Offset::MAX);
                for entry in entries {
                    let lost = append_lost_lines(
                        id,
                        &entry.block,
                        (&offsets, with_transactions),
                        &mut unmarked,
                        &mut lines,
                    );
                    let compacted = if may_hide_transactions { lost.lines } else { 0 };
                    counts.records += lost.lines - compacted;
                    counts.in_transactions += lost.in_transactions + compacted;
                    counts.compacted += compacted;
                    counts.commits += lost.commits;
                    reached = lost.end.max(reached);
                }
                write(&std::mem::take(&mut lines))?;
            }
            for transaction in
                unmarked.into_iter().filter(|it| self.committed.iter().any(|run| run.contains(*it)))
            {
                counts.commits += 1;
                if with_transactions {
                    write(line_of_a_commit(id, reached, transaction).as_bytes())?;
                }
            }
            let is_sealed = holder.is_some_and(|(it, _)| self.stores[it].has_sealed(id));
            if !is_complete || !is_sealed && Some(reached) < end {
                counts.incomplete.push(id);
            }
        }
        Ok(counts)
    }
}

/// Every partition that a map lists itself, in id order.
fn unpaged(map: &Map) -> Vec<PartitionId> {
    let histories = map.streams().filter_map(|it| map.history(it.id, None, usize::MAX));
    let sealed = histories.flat_map(|it| it.sealed).map(|(it, _)| it.id);
    let open = map.streams().flat_map(|it| map.open_partitions(it.id)).map(|it| it.id);
    let reserved = map.intents().flat_map(|it| &it.children).map(|it| it.id);
    let mut ids = Vec::from_iter(sealed.chain(open).chain(reserved));
    ids.sort_unstable();
    ids
}

/// Where the restore has ended a partition. It is `None` for one that has expired or been deleted since.
async fn kept_end(
    bucket: &dyn Bucket,
    restored: &Map,
    id: PartitionId,
) -> Result<Option<Offset>, SalvageError> {
    let mut restores = restored.restored_from().iter();
    if restores.any(|(last, _, undone)| (last.0 + 1..=last.0 + JUMP).contains(&id.0) || undone.contains(&id))
    {
        return Ok(Some(0));
    }
    let ending = match (restored.standing(id), restored.page_of(id)) {
        (Standing::Sealed(it), _) => it.ending,
        (_, Some(page)) => {
            let page = read_page(bucket, page).await?;
            page.above(PartitionId(0)).find(|it| it.partition.id == id).and_then(|it| it.partition.ending)
        }
        _ => None,
    };
    Ok(ending.map(|it| it.offset))
}

/// A sealed file is better than any log.
fn last_entry(store: &mut Store, id: PartitionId) -> Option<LogPosition> {
    if store.has_sealed(id) {
        return Some(LogPosition { term: u64::MAX, index: u64::MAX });
    }
    let log = store.has_log(LogId::Partition(id)).then(|| store.log(LogId::Partition(id)))?;
    Some(LogPosition { term: log.term(log.last_index())?, index: log.last_index() })
}
