//! The only place that deletes. Expired partitions, deleted streams and failed uploads are all alike to it.
//!
//! It goes by a catalogue that its own leader has written, and deletes an object only if that shows the object's
//! attempt as ended and does not name it. No later catalogue can name it either, so this needs no clock, and it
//! is safe however late a request lands. An object that is written late is found by the next sweep.
//!
//! A tail goes once a later catalogue than the one that it was ordered under neither names it nor waits for it.
//!
//! While a sealed partition is kept, no object of it goes until another has been archived in its place, and is still there.
//! The same goes for one that has been absorbed, whose place its absorber's object takes.
//! If it was sealed by force with no records, an upload that was never reported may have the last copy of them. So only an
//! object that is as small as its empty one goes, or one whose footer says that it has no records. Such an upload also stays if a
//! restore has taken a salvaged object in its place.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::{Attempt, Map, MapPage, Object, Standing};
use tidelog_protocol::{Partition, PartitionId, marks};

use crate::catalogue::has;
use crate::name::{CATALOGUE_COPIES, CATALOGUES, DATA, PAGES, SALVAGE, TAILS};
use crate::presence::SMALL_BYTES;
use crate::recovery::Horizon;
use crate::round::Written;
use crate::{Bucket, Cursor, Error, LISTING_LENGTH, Listed, Name, TailId, record, salvage};

/// A listing that is not atomic must not miss the newest catalogue because that was replaced as it went.
pub(crate) const KEPT_CATALOGUES: u64 = 4;
/// The most pages of the map that are kept in memory. A listing in no order may need one for each of its names.
const MAX_PAGES: usize = 64;

struct Sweep<'a> {
    bucket: &'a dyn Bucket,
    map: &'a Map,
    number: u64,
    horizons: Vec<Horizon>,
    kept_tails: BTreeSet<TailId>,
    kept_for_backups: BTreeSet<(PartitionId, Attempt)>,
    /// Those that one listing has needed. `None` is one that cannot be read.
    pages: BTreeMap<Attempt, Option<MapPage>>,
    /// The objects of absorbers that it has seen to be there.
    found: BTreeSet<Name>,
    /// What salvages of this history have uploaded of streams that it has deleted since, once that has been needed.
    salvaged_and_deleted: Option<BTreeSet<Name>>,
}

#[derive(Default)]
pub(crate) struct Swept {
    /// Where the next is to go on.
    pub cursor: Cursor,
    /// Those that the catalogue names, and the store lacks.
    pub missing_tails: Vec<TailId>,
}

/// Sweeps all the tails by this catalogue, and some of the rest from `cursor` on.
pub(crate) async fn sweep(bucket: &dyn Bucket, by: &Written, mut cursor: Cursor) -> Result<Swept, Error> {
    let (map, number) = (&by.map, by.number);
    let horizons = Horizon::behind(bucket, map).await?;
    let mut sweep = Sweep {
        bucket,
        map,
        number,
        horizons,
        kept_tails: by.manifest.kept(),
        kept_for_backups: map.kept_for_backups().collect(),
        pages: BTreeMap::new(),
        found: BTreeSet::new(),
        salvaged_and_deleted: None,
    };
    let catalogues = bucket.list_all(CATALOGUES).await?;
    // The leader may have written it to a replica of the bucket, and this store's newest would then pass for old ones.
    if catalogues.iter().all(|name| Name::parse_finished(name) < Some(Name::Catalogue(number))) {
        return Ok(Swept { cursor, missing_tails: Vec::new() });
    }
    sweep.delete_garbage_among(&catalogues).await?;
    sweep.delete_garbage_among(&bucket.list_all(CATALOGUE_COPIES).await?).await?;
    let tails = bucket.list_all(TAILS).await?;
    sweep.delete_garbage_among(&tails).await?;
    let is_missing = |id: &TailId| tails.binary_search(&Name::Tail(*id).to_string()).is_err();
    let missing_tails = by.manifest.objects().filter(is_missing).collect();
    let mut kept_in_a_row = 0;
    loop {
        let Listed { objects, next } = bucket.list(DATA, cursor).await?;
        let names = Vec::from_iter(objects.into_iter().map(|(name, _)| name));
        let has_deleted = sweep.delete_garbage_among(&names).await?;
        let Some(next) = next else { break };
        cursor = next;
        // Many objects expire together, so where there was garbage there is likely to be more.
        kept_in_a_row = if has_deleted { 0 } else { kept_in_a_row + names.len() };
        if kept_in_a_row >= LISTING_LENGTH {
            return Ok(Swept { cursor, missing_tails });
        }
    }
    for folder in [PAGES, SALVAGE] {
        sweep.delete_garbage_among(&bucket.list_all(folder).await?).await?;
    }
    Ok(Swept { cursor: Cursor::Start, missing_tails })
}

impl Sweep<'_> {
    async fn delete_garbage_among(&mut self, names: &[String]) -> Result<bool, Error> {
        let (mut garbage, mut names) = (Vec::new(), Vec::from_iter(names));
        // Neighbours then need the same page of the map.
        names.sort_unstable();
        for text in names {
            if let Some(name) = Name::parse(text)
                && self.is_garbage(name).await?
            {
                garbage.push(text.clone());
            }
        }
        self.pages.clear();
        if garbage.is_empty() {
            return Ok(false);
        }
        tracing::debug!(?garbage, "deleting objects");
        self.bucket.delete(garbage).await.map(|()| true)
    }

    async fn is_garbage(&mut self, name: Name) -> Result<bool, Error> {
        let map = self.map;
        Ok(match name {
            Name::Catalogue(number) | Name::CatalogueCopy(number) => number + KEPT_CATALOGUES <= self.number,
            // The old cluster's nodes may start again at any time.
            Name::Fence(_) => false,
            Name::Tail(id) => id.catalogue < self.number && !self.kept_tails.contains(&id),
            Name::Salvage(cluster, ..) => {
                map.bootstrap().is_some_and(|ours| ours.cluster != cluster) && self.is_older(name).await?
            }
            Name::Data(_, attempt) | Name::Page(attempt) if map.keeps(attempt) => false,
            Name::Data(_, attempt) if map.is_compacting(attempt) => false,
            Name::Data(id, attempt) if map.may_be_a_last_copy(id, attempt) => false,
            Name::Data(id, attempt) if map.was_fetched_from(id, attempt) => false,
            Name::Data(id, attempt) if self.kept_for_backups.contains(&(id, attempt)) => false,
            // Every restore from now on has this map or a later one, and so no use for it.
            Name::Data(id, attempt) if salvage::may_have_drawn(map, attempt) => {
                map.standing(id) == Standing::Gone && !self.awaits_its_absorber(id).await?
            }
            Name::Data(_, attempt) | Name::Page(attempt) if attempt > map.last_attempt() => false,
            Name::Data(_, attempt) | Name::Page(attempt) if map.has_skipped(attempt) => {
                self.is_salvaged_and_deleted(name).await?
            }
            Name::Page(attempt) => map.pending_page() != Some(attempt) && map.pages().all(|it| it != attempt),
            Name::Data(id, attempt) => {
                let is_emptied = |it: &Partition| {
                    map.is_condemned(id) && it.ending.is_some_and(|end| end.offset == it.start)
                };
                // The object that it is known to be safe in, if the partition is still kept.
                let named = match map.page_of(id) {
                    None => match map.standing(id) {
                        Standing::Sealed(it) => Some(
                            map.object(id).filter(|_| map.is_archived(id)).map(|own| (own, is_emptied(it))),
                        ),
                        _ => None,
                    },
                    Some(page) => match self.page(page).await? {
                        Some(page) => {
                            page.get(id).map(|it| it.object.map(|own| (own, is_emptied(&it.partition))))
                        }
                        None => return Ok(false),
                    },
                };
                if self.horizons.iter().any(|it| it.is_before((id, attempt), named.is_some())) {
                    return Ok(false);
                }
                let is_garbage = match named {
                    None => !self.awaits_its_absorber(id).await?,
                    Some(None) => false,
                    Some(Some((own, is_emptied))) => {
                        let is_passed_over = |it: &Horizon| it.has_passed_over(attempt, own.attempt);
                        own.attempt != attempt
                            && !(map.is_condemned(id) && self.horizons.iter().any(is_passed_over))
                            && !(is_emptied && self.may_have_records((id, name), own).await?)
                            && has(self.bucket, Name::Data(id, own.attempt)).await?
                    }
                };
                if is_garbage && named.is_some() {
                    marks::reached("the object of a failed upload was swept");
                }
                is_garbage
            }
        })
    }

    /// A jump passes over a salvage's attempt too. Only its list tells its objects from those of a history that was superseded.
    async fn is_salvaged_and_deleted(&mut self, name: Name) -> Result<bool, Error> {
        let map = self.map;
        if let (None, Some(ours)) = (&self.salvaged_and_deleted, map.bootstrap()) {
            let lists = match salvage::lists(self.bucket, ours.cluster).await {
                Err(error) if error.bad_object().is_some() => Vec::new(),
                lists => lists?,
            };
            let mut names = BTreeSet::new();
            for list in lists.iter().filter(|it| !salvage::is_of_a_copy(&it.map, map)) {
                let logs = list.folder.logs.iter();
                let deleted =
                    logs.filter(|(id, _)| list.map.stream_of(**id).is_some_and(|it| map.has_deleted(it)));
                names.extend(deleted.filter_map(|(id, log)| Some(Name::Data(*id, log.object?.attempt))));
            }
            self.salvaged_and_deleted = Some(names);
        }
        Ok(self.salvaged_and_deleted.as_ref().is_some_and(|it| it.contains(&name)))
    }

    /// Whether a partition that is gone may have been absorbed by one whose object this store lacks.
    async fn awaits_its_absorber(&mut self, id: PartitionId) -> Result<bool, Error> {
        let map = self.map;
        for absorber in map.may_have_absorbed(id).filter(|it| map.has_absorbed(it)) {
            let Some(object) = map.object(absorber.id) else { return Ok(true) };
            let name = Name::Data(absorber.id, object.attempt);
            if !self.found.contains(&name) && !has(self.bucket, name).await? {
                return Ok(true);
            }
            self.found.insert(name);
        }
        Ok(false)
    }

    async fn may_have_records(&self, (id, name): (PartitionId, Name), empty: Object) -> Result<bool, Error> {
        let Some(size) = self.bucket.size(&name.to_string()).await? else { return Ok(true) };
        if size <= empty.bytes || size > SMALL_BYTES {
            return Ok(size > empty.bytes);
        }
        // Its tables alone may make it larger.
        let bytes = self.bucket.get(&name.to_string(), None).await?;
        let read = |_, at, count| Ok::<_, ()>(bytes.iter().skip(at as usize).take(count).copied().collect());
        let dumped = tidelog_storage::dump(id, size, &[], read, |_| Ok(()));
        Ok(!dumped.is_ok_and(|it| it.expected_records == Some(0) && it.records == 0))
    }

    /// Whether a salvage list is of a cluster that came before this one, and not of one that has replaced it.
    async fn is_older(&self, name: Name) -> Result<bool, Error> {
        match salvage::read(self.bucket, name).await {
            Err(Error::Missing(_) | Error::Damaged(_)) => Ok(false),
            list => Ok(list?.map.last_attempt() < self.map.last_attempt()),
        }
    }

    async fn page(&mut self, attempt: Attempt) -> Result<Option<&MapPage>, Error> {
        if self.pages.len() >= MAX_PAGES && !self.pages.contains_key(&attempt) {
            self.pages.pop_first();
        }
        let page = match self.pages.entry(attempt) {
            Entry::Occupied(page) => page.into_mut(),
            Entry::Vacant(place) => {
                place.insert(match record::read(self.bucket, Name::Page(attempt)).await {
                    Err(Error::Missing(_) | Error::Damaged(_)) => None,
                    page => Some(page?),
                })
            }
        };
        Ok(page.as_ref())
    }
}
