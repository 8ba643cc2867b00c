//! Notes when each stream is made, deleted, trimmed or given another retention. It is in no format, and starts afresh with the process.

use std::collections::BTreeMap;

use tidelog_control::{Change, Edit, Map};
use tidelog_protocol::{NameInMap, Stream, StreamChanges};

/// With more, the older half is forgotten.
const MOST_NAMES: usize = 8192;
const MOST_RETENTIONS: usize = 8;

/// By name, with the index of the last change.
#[derive(Default)]
pub(super) struct StreamLog(BTreeMap<String, (u64, StreamChanges)>);

impl StreamLog {
    /// Has `apply` make `change`, and notes what that has done.
    pub fn watch<T>(&mut self, map: &mut Map, change: &Change, apply: impl FnOnce(&mut Map) -> T) -> T {
        let Change::Asked(_, Ok(edit), _) = change else { return apply(map) };
        let before = match edit {
            Edit::CreateStream(new) => map.stream_named(&new.name),
            Edit::AmendStream(amendment)
            | Edit::AmendRevision(amendment, _)
            | Edit::AmendAt(amendment, ..) => map.stream(amendment.stream),
            Edit::ConfigureStream(id, _)
            | Edit::ConfigureStreamAt(id, ..)
            | Edit::ReplaceSettings(id, ..)
            | Edit::DeleteStream(id)
            | Edit::DeleteRecords(id, _) => map.stream(*id),
            _ => None,
        };
        let (before, applied) = (before.cloned(), apply(map));
        let name = if let Edit::CreateStream(new) = edit {
            Some(&new.name)
        } else {
            before.as_ref().map(|it| &it.name)
        };
        if let Some(name) = name {
            self.compare(name, before.as_ref(), map);
            // It counts even if there was nothing to delete.
            if let Edit::DeleteRecords(_, cuts) = edit {
                let trimmed = cuts.iter().filter(|it| it.deletes).map(|it| (it.slot, map.index()));
                self.note(name, map.index()).trimmed_at.extend(trimmed);
            }
        }
        applied
    }

    /// A whole map takes the place of another, so all that differs counts as just done.
    pub fn on_replacement(&mut self, old: &Map, new: &Map) {
        for Stream { name, .. } in
            old.streams().chain(new.streams().filter(|it| old.stream_named(&it.name).is_none()))
        {
            self.compare(name, old.stream_named(name), new);
        }
    }

    pub fn look_up(&self, name: &str, map: &Map) -> NameInMap {
        NameInMap {
            index: map.index(),
            stream: map.stream_named(name).map(|it| (it.id, it.settings_digest())),
            changes: self.0.get(name).map(|(_, changes)| changes.clone()).unwrap_or_default(),
        }
    }

    fn compare(&mut self, name: &str, before: Option<&Stream>, map: &Map) {
        let (after, now) = (map.stream_named(name), map.index());
        if before == after {
            return;
        }
        let changes = self.note(name, now);
        let Some((before, after)) = before.zip(after).filter(|(before, after)| before.id == after.id) else {
            changes.made_at = after.map_or(0, |_| now);
            if before.is_some() {
                // Its slots are gone, and may have been thousands.
                (changes.deleted_at, changes.trimmed_at) = (now, BTreeMap::new());
            }
            return;
        };
        if before.settings.retention != after.settings.retention {
            changes.retentions.drain(..changes.retentions.len().saturating_sub(MOST_RETENTIONS - 1));
            changes.retentions.push((now, after.settings.retention));
        }
        let raised = after
            .settings
            .added
            .slot_starts
            .iter()
            .filter(|(slot, start)| before.slot_start(**slot) != **start);
        changes.trimmed_at.extend(raised.map(|(slot, _)| (*slot, now)));
    }

    fn note(&mut self, name: &str, now: u64) -> &mut StreamChanges {
        if self.0.len() >= MOST_NAMES {
            let mut indexes = Vec::from_iter(self.0.values().map(|(at, _)| *at));
            let middle = *indexes.select_nth_unstable(MOST_NAMES / 2).1;
            self.0.retain(|_, (at, _)| *at > middle);
        }
        let (at, changes) = self.0.entry(name.into()).or_default();
        *at = now;
        changes
    }
}
