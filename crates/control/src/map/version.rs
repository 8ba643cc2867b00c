//! The cluster's version, and the migration of an older build's map. The version only rises.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Refusal, Writers};
use tidelog_protocol::{HashRange, Numbered, PartitionId, Slots, Stream, StreamId, Version};

use super::{Map, NodeInfo};

/// What a topic's slots know of the keys that it had before [`Version::SAFEGUARDS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct OldTopic {
    /// The epoch in which the last read claimed them, and whose they were.
    pub(super) read: Option<(u64, Writers)>,
}

/// What the last migration found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Migration {
    from: Version,
    /// No later partition has been planned by the older build.
    last_partition: PartitionId,
}

impl Map {
    /// Whether the map is at [`Version::SAFEGUARDS`] or later. Older entries replay without those.
    pub fn has_safeguards(&self) -> bool {
        self.version >= Version::SAFEGUARDS
    }

    /// Which formats and features the nodes may use.
    pub fn version(&self) -> Version {
        self.version
    }

    /// This is checked here, since a node may have gone back to an old build after the controller looked.
    pub(super) fn upgrade(&mut self, version: Version) -> Result<(), Refusal> {
        if version < self.version {
            let why = format!("the cluster is at version {}, and cannot go back", self.version);
            return Err(Refusal::Invalid(why));
        }
        // After a migration, a node that is away is still registered with its old build.
        if version == self.version && version >= Version::FOURTH {
            return Ok(());
        }
        if let Some(node) = self.present().find(|node| node.versions.check(version).is_err()) {
            let (address, versions) = (&node.member.address, node.versions);
            return Err(Refusal::Invalid(format!(
                "{address} speaks {versions}: restart it with a newer build first"
            )));
        }
        self.switch_to(version);
        Ok(())
    }

    /// Takes the map that the leader had at `parent`, the index of the change before, and migrates that. The work that is left
    /// holds up writes, through [`must_roll`](Self::must_roll) and [`awaits_migration`](Self::awaits_migration).
    pub(super) fn migrate_whole(
        &mut self,
        parent: u64,
        version: Version,
        opening: &crate::Branch,
        leaders: &Self,
    ) {
        debug_assert_eq!(leaders.index, parent, "a leader proposes nothing before its migration");
        if leaders.index == parent {
            *self = Self { index: self.index, ..leaders.clone() };
        }
        self.last_migration = Migration { from: self.version, last_partition: self.last_partition };
        self.migrate(parent, version, opening);
    }

    /// Whether an older build has planned this partition. While it is open it takes no records, and is rolled. So no log has
    /// records of two builds, and its replicas' children all have their leader's tables.
    pub fn must_roll(&self, partition: PartitionId) -> bool {
        partition <= self.last_migration.last_partition
    }

    /// Whether that build may have kept no receipts, as release 0.2 did, or others than a retry now has, as early ones of version 3 did.
    pub fn predates_receipts(&self, partition: PartitionId) -> bool {
        self.must_roll(partition) && self.last_migration.from < Version::FOURTH
    }

    /// Whether it was release 0.2 or earlier, which kept no note of the children that a forced seal dropped.
    pub fn is_of_release_0_2(&self, partition: PartitionId) -> bool {
        self.must_roll(partition) && self.last_migration.from < Version::SAFEGUARDS
    }

    /// `parent` is the index of the change before.
    pub(super) fn migrate(&mut self, parent: u64, version: Version, opening: &crate::Branch) {
        self.switch_to(version);
        match opening.causes.is_empty() {
            true => self.note_leader(parent, opening.stamp),
            false => self.branch(parent, opening),
        }
    }

    fn switch_to(&mut self, version: Version) {
        if !self.has_safeguards() && version >= Version::SAFEGUARDS {
            self.heirs.first.0 = self.last_partition.0 + 1;
        }
        self.raise_version(version);
    }

    /// Whether a stream must take no writes yet. A write to an unread topic could put an old key in a second slot.
    /// No read gets past history that an operator has given up, so such a topic does not wait for one.
    pub fn awaits_migration(&self, stream: StreamId) -> bool {
        let has_several_slots = |it: &Stream| it.hash.slots().is_some_and(|slots| slots.count() > 1);
        self.may_be_unread(stream)
            && self.stream(stream).is_some_and(has_several_slots)
            && !self.has_waived_history(stream)
    }

    /// The topics whose old keys a node is to claim, for the first time or again. The smallest come first.
    pub fn topics_to_read(&self) -> Vec<&Stream> {
        let mut topics = Vec::from_iter(self.unread_topics().chain(self.topics_to_read_again()));
        topics.sort_by_key(|it| self.lineage_of(it.id).map(|lineage| lineage.sealed_bytes));
        topics
    }

    /// A restore does so too, if its nodes speak a later one than the catalogue has.
    pub(super) fn raise_version(&mut self, version: Version) {
        if !self.has_safeguards() && version >= Version::SAFEGUARDS {
            self.heirs.first_with_tables.0 = self.last_partition.0 + 1;
            // A sole slot has every key, but after a restore only a read tells where it had ended.
            let is_restored = self.bootstrap().is_some_and(|it| it.restore_from.is_some());
            let is_wanted = |slots: Slots| slots.count() > 1 || is_restored;
            let topics = self.streams().filter(|it| it.hash.slots().is_some_and(is_wanted));
            self.old_topics = topics.map(|it| (it.id, OldTopic::default())).collect();
        }
        if self.version < Version::FIFTH && version >= Version::FIFTH {
            self.last_older_partition = self.last_partition;
            self.date_absorbers();
            self.forget_indexes_of_older_logs();
        }
        if self.version < Version::SIXTH && version >= Version::SIXTH {
            self.keep_an_old_drill_read_only();
            self.plan_rounds_for_leftovers();
        }
        self.version = self.version.max(version);
    }

    /// The topics from before [`Version::SAFEGUARDS`] whose slots have yet to be told which keys they had by then.
    pub(crate) fn unread_topics(&self) -> impl Iterator<Item = &Stream> {
        let unread = self.old_topics.iter().filter(|(_, keys)| keys.read.is_none());
        unread.filter_map(|(id, _)| self.stream(*id))
    }

    /// Whether a topic is one of those, or this map is too old to say.
    pub fn may_be_unread(&self, topic: StreamId) -> bool {
        !self.has_safeguards() || self.old_topics.get(&topic).is_some_and(|keys| keys.read.is_none())
    }

    /// Whether retention must wait for a topic's read. After a restore from an older store, only its records say where
    /// its slots ended. The cluster is not healthy meanwhile. No read gets past lost history, so that must expire.
    pub(crate) fn keeps_records_for_a_read(&self, topic: StreamId) -> bool {
        let is_restored = self.bootstrap().is_some_and(|it| it.restore_from.is_some());
        is_restored && self.may_be_unread(topic) && !self.has_waived_history(topic)
    }

    /// Those that have been told, and may have forgotten.
    pub(crate) fn topics_to_read_again(&self) -> impl Iterator<Item = &Stream> {
        let forgotten = self.old_topics.iter().filter(|(id, _)| self.forgotten_since_read(**id).is_some());
        forgotten.filter_map(|(id, _)| self.stream(*id))
    }

    /// The kinds of producer that may have old keys in `range` which its slots no longer know of.
    pub fn forgotten_writers(&self, topic: StreamId, range: HashRange) -> Writers {
        let is_lossy = || self.lossy_hashes(topic).is_some_and(|it| it.ranges_within(range).next().is_some());
        self.forgotten_since_read(topic).filter(|_| is_lossy()).unwrap_or_default()
    }

    /// The kinds of producer whose claims a forced seal or a restore may have lost since the last read, if there was one. An old
    /// key is not listed where its record is, so no gathering finds such a claim.
    fn forgotten_since_read(&self, topic: StreamId) -> Option<Writers> {
        let (epoch, writers) = self.old_topics.get(&topic)?.read?;
        (epoch < self.claims_lost_in(topic)).then_some(writers)
    }

    /// It does nothing for a later topic.
    pub(super) fn note_read(&mut self, topic: StreamId, epoch: u64, writers: Writers) {
        if let Some(keys) = self.old_topics.get_mut(&topic)
            && keys.read.is_none_or(|(last, _)| last <= epoch)
        {
            keys.read = Some((epoch, writers));
        }
    }

    /// The nodes that may run again.
    pub(crate) fn present(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes().filter(|node| !node.superseded)
    }
}

/// One has filled a field as it replayed, and the other began from a snapshot that lacked it.
#[test]
fn replicas_that_have_made_different_maps_of_old_entries_agree_after_the_migration() {
    let from_a_snapshot = Map { version: Version::FIFTH, index: 9, ..Map::default() };
    let replayed = Map { wanted_nodes: Some(7), ..from_a_snapshot.clone() };
    let opening = crate::Branch { causes: [].into(), stamp: 1, at: tidelog_protocol::Timestamp(0) };
    let migration = crate::Change::MigrateWhole(Version::SIXTH, opening, replayed.clone().into());
    let [leader, follower] = [replayed, from_a_snapshot].map(|mut map| {
        map.apply(10, &migration);
        map
    });
    assert!(leader == follower && (leader.version, leader.index) == (Version::SIXTH, 10));
}
