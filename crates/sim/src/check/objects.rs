//! P1 with an object store: what nodes let go is safe there, and stays so.
//!
//! - Whatever the newest catalogue or the newest map names is in the store, and has the records that it should.
//! - A partition is called archived, and so may be released, only if the newest catalogue names it.
//! - A cluster's catalogues never go back, and no object of records is written twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidelog_control::{Attempt, Map, MapPage, Pages, Standing, Unloaded};
use tidelog_protocol::{ClusterId, Digest, PartitionId};
use tidelog_tiering::{Catalogue, Name};

use crate::objects::{Objects, Snapshot, State, at_once};
use crate::{Checked, broken, require};

#[derive(Default)]
pub(crate) struct Stored {
    /// A script has spoilt an object on purpose, or another cluster has the store.
    pub is_excused: bool,
    /// The newest catalogue is still that of a cluster that was excused, and this one is being restored from it.
    pub awaits_claim: bool,
    /// The store's version and the map's index, as of the last look.
    seen: (u64, u64),
    newest: Option<Newest>,
    verified: BTreeSet<Name>,
    pages: BTreeMap<Attempt, Arc<MapPage>>,
    /// For each object with records that has been named, their digest.
    digests: BTreeMap<Name, Digest>,
    /// For each restore that has led to this cluster, the uploads that the old one began too late for it.
    pub later_attempts: Vec<RangeInclusive<u64>>,
}

struct Newest {
    number: u64,
    cluster: ClusterId,
    map: Map,
}

/// The pages that have ever been in the store.
struct AllPages<'a>(&'a mut BTreeMap<Attempt, Arc<MapPage>>, &'a Objects);

impl Stored {
    /// Looks at the store and at the most advanced map, if either has changed.
    pub fn observe(&mut self, store: &State, map: &Map) -> Checked {
        let (objects, seen) = (&store.objects, (store.version, map.index()));
        if std::mem::replace(&mut self.seen, seen) == seen {
            return Ok(());
        }
        self.note_objects(store, map);
        if self.is_excused || self.awaits_claim {
            return Ok(());
        }
        self.follow_catalogues(objects)?;
        let Some(newest) = self.newest.take() else { return Ok(()) };
        let catalogued = self.check_names(&newest.map, objects, "the newest catalogue")?;
        self.is_excused = map.bootstrap().is_some_and(|ours| ours.cluster != newest.cluster);
        self.newest = Some(newest);
        if self.is_excused {
            return Ok(());
        }
        for name in self.check_names(map, objects, "the map")? {
            let Name::Data(id, _) = name else { continue };
            let is_held = map.nodes().any(|node| map.should_hold(node.member.id, id));
            require!(Saved, is_held || map.is_archived(id), "p{id} has no holder, and is not archived");
            require!(Saved, catalogued.contains(&name) || !map.is_archived(id), "no catalogue has {name}");
            require!(Saved, store.writes[&name.to_string()] == 1, "{name} has been written twice");
        }
        Ok(())
    }

    /// That of the newest catalogue.
    pub fn newest_number(&self) -> Option<u64> {
        self.newest.as_ref().map(|it| it.number)
    }

    pub fn pages<'a>(&'a mut self, objects: &'a Objects) -> impl Pages {
        AllPages(&mut self.pages, objects)
    }

    /// An object that nothing names. One is kept if a restore has emptied its partition, since no other has its records.
    /// So is one that the old cluster wrote after the map that was restored.
    /// But that must go if this cluster `has_deleted` its partition. Of one that `is_emptied` by force, an object that has records
    /// is kept too, even if it `is_trimmed` away on request. Of any other that was forced and trimmed, only the objects that a map has
    /// named must go.
    pub fn orphan(
        &mut self,
        objects: &Objects,
        map: &Map,
        (has_deleted, is_trimmed): (impl Fn(PartitionId) -> bool, impl Fn(PartitionId) -> bool),
        is_emptied: impl Fn(PartitionId) -> bool,
    ) -> Checked<Option<String>> {
        let (named, later) = (self.check_names(map, objects, "the map")?, self.later_attempts.clone());
        let newest = at_once(Catalogue::newest(&Snapshot(objects))).ok().flatten();
        let tails = BTreeSet::from_iter(newest.iter().flat_map(|(_, it)| it.manifest.objects()));
        let mut pages = AllPages(&mut self.pages, objects);
        let is_orphan = |text: &&String| match Name::parse(text) {
            Some(Name::Catalogue(_) | Name::CatalogueCopy(_) | Name::Fence(_)) | None => false,
            Some(Name::Tail(id)) => !tails.contains(&id),
            Some(Name::Data(id, _)) if matches!(map.recall(id, &mut pages), Ok(Some((_, None)))) => false,
            Some(Name::Data(id, attempt))
                if is_emptied(id)
                    && (!has_deleted(id) || is_trimmed(id) && map.may_be_a_last_copy(id, attempt))
                    && has_records(id, &objects[*text]) =>
            {
                false
            }
            // A restore may have kept only the start of what was being uploaded.
            Some(Name::Data(id, attempt))
                if let Ok(Some((_, Some(own)))) = map.recall(id, &mut pages)
                    && later.iter().any(|it| attempt.0 < *it.start() && *it.start() < own.attempt.0)
                    && map.is_condemned(id) =>
            {
                false
            }
            Some(name @ Name::Data(id, _)) if is_trimmed(id) && !self.verified.contains(&name) => false,
            Some(Name::Data(id, attempt)) if later.iter().any(|it| it.contains(&attempt.0)) => {
                has_deleted(id)
            }
            Some(name) => !named.contains(&name),
        };
        Ok(objects.keys().find(is_orphan).cloned())
    }

    /// The partitions whose records a map has named an object for, and that no object has now.
    pub fn without_objects(&self, objects: &Objects, heir: &Self) -> BTreeSet<PartitionId> {
        let of_partition = |(name, digest): (&Name, &Digest)| match name {
            Name::Data(id, _) => Some((*id, digest.0)),
            _ => None,
        };
        let present =
            self.digests.iter().chain(&heir.digests).filter(|it| objects.contains_key(&it.0.to_string()));
        let present: BTreeSet<_> = present.filter_map(of_partition).collect();
        self.digests
            .iter()
            .filter_map(of_partition)
            .filter(|it| !present.contains(it))
            .map(|it| it.0)
            .collect()
    }

    /// Notes what a map names and this store has been given, even if another cluster has the store by now.
    fn note_objects(&mut self, store: &State, map: &Map) {
        for (_, id) in map.unarchived() {
            if let (Standing::Sealed(partition), Some(object)) = (map.standing(id), map.object(id))
                && let Some(ending) = partition.ending.filter(|it| it.bytes > 0)
                && store.writes.get(&Name::Data(id, object.attempt).to_string()).is_some_and(|it| *it > 0)
            {
                self.digests.insert(Name::Data(id, object.attempt), ending.digest);
            }
        }
    }

    fn follow_catalogues(&mut self, objects: &Objects) -> Checked {
        let last = objects
            .keys()
            .rev()
            .find_map(|text| Name::parse(text).filter(|it| matches!(it, Name::Catalogue(_))));
        if last == self.newest.as_ref().map(|newest| Name::Catalogue(newest.number)) {
            return Ok(());
        }
        let Ok(Some((number, catalogue))) = at_once(Catalogue::newest(&Snapshot(objects))) else {
            broken!(Saved, "the store has no catalogue that can be read");
        };
        let next = Newest { number, cluster: catalogue.cluster, map: catalogue.map().expect("it is intact") };
        if let Some(before) = &self.newest {
            let is_later = before.cluster != next.cluster || before.map.index() <= next.map.index();
            require!(
                Saved,
                is_later && before.number < number,
                "catalogue {number} is behind the one before"
            );
        }
        self.newest = Some(next);
        Ok(())
    }

    /// Checks every object that `map` names, directly or through a page, and gives their names.
    fn check_names(&mut self, map: &Map, objects: &Objects, whose: &str) -> Checked<BTreeSet<Name>> {
        let (mut names, mut pages) =
            (BTreeSet::from_iter(map.pages().map(Name::Page)), AllPages(&mut self.pages, objects));
        let sealed =
            map.streams().filter_map(|it| map.history(it.id, None, usize::MAX)).flat_map(|it| it.sealed);
        let mut stored: Vec<_> = sealed.map(|(it, _)| (it.id, it.ending, map.object(it.id))).collect();
        for page in map.pages().filter_map(|page| pages.get(page).ok()) {
            stored.extend(
                page.above(PartitionId(0)).map(|it| (it.partition.id, it.partition.ending, it.object)),
            );
        }
        for (id, ending, object) in stored {
            let Some((ending, object)) = ending.zip(object) else { continue };
            let name = Name::Data(id, object.attempt);
            if self.verified.insert(name) {
                self.digests.extend((ending.bytes > 0).then_some((name, ending.digest)));
                let verdict = at_once(tidelog_tiering::verify(&Snapshot(objects), id, object, ending));
                require!(Saved, verdict.is_ok(), "{whose} names {name}, and {verdict:?}");
            }
            names.insert(name);
        }
        match names.iter().find(|name| !objects.contains_key(&name.to_string())) {
            Some(name) => broken!(Saved, "{whose} names {name}, which is not in the store"),
            None => Ok(names),
        }
    }
}

impl Pages for AllPages<'_> {
    fn get(&mut self, attempt: Attempt) -> Result<Arc<MapPage>, Unloaded> {
        if !self.0.contains_key(&attempt) {
            let page = at_once(tidelog_tiering::read_page(&Snapshot(self.1), attempt));
            self.0.insert(attempt, page.or(Err(Unloaded(attempt)))?);
        }
        Ok(self.0[&attempt].clone())
    }
}

/// A salvage's uploads are in no map.
fn has_records(id: PartitionId, object: &[u8]) -> bool {
    let read =
        |_, at: u64, bytes| Ok::<_, ()>(object.iter().skip(at as usize).take(bytes).copied().collect());
    tidelog_storage::dump(id, object.len() as u64, &[], read, |_| Ok(())).is_ok_and(|it| it.records > 0)
}
