//! Rounds of compaction beside retention, deletions on request, drains and wrong clocks.

use std::collections::BTreeMap;
use std::time::Duration;
use tidelog_protocol::wire::{AfterGaps, RestoreAs, RestoreOptions};

use tidelog_control::{
    Ancestors, Archival, Branch, Change, Edit, Expiry, Grounds, Object, Order, Round, RoundId, RoundStep,
    Standing,
};
use tidelog_protocol::wire::{AdminChange, Nonce, Reshard, SlotCut};
use tidelog_protocol::*;

use crate::cluster::{Cluster, STREAM};

const NOW: Version = Versions::OF_THIS_BUILD.newest;
/// Those under which a partition may have absorbed another.
const VERSIONS: [Version; 2] = [Version::FOURTH, NOW];
const HOUR: Duration = Duration::from_secs(3600);
const FIRST: PartitionId = PartitionId(1);
/// A partition may be absorbed so many seconds after its seal.
const SETTLING: u64 = 305;

/// Compaction is off, and its first round will take in all that is sealed.
fn topic(nodes: usize, partitions: u32) -> Cluster {
    topic_in(NOW, nodes, partitions)
}

fn topic_in(version: Version, nodes: usize, partitions: u32) -> Cluster {
    let (mut cluster, mut settings) = (Cluster::bootstrap_in(version, nodes, 1), StreamSettings::default());
    cluster.run(5);
    settings.added.compaction.dirty_ratio = 0.0;
    let hash = HashFunction::Slots(Slots::new(partitions, Partitioner::Murmur2).unwrap());
    cluster.change(AdminChange::CreateStream { name: STREAM.into(), partitions, hash, settings }).unwrap();
    cluster
}

impl Cluster {
    fn topic(&self) -> &Stream {
        self.map.stream_named(STREAM).unwrap()
    }

    /// Has the map apply a change at once, ahead of any that wait.
    fn apply(&mut self, change: Change) {
        self.obey(Order::Propose(change));
    }

    fn edit(&mut self, edit: Edit) {
        self.apply(Change::Asked(Nonce(self.map.index()), Ok(edit), None));
    }

    fn configure(&mut self, change: impl FnOnce(&mut StreamSettings)) {
        let mut settings = self.topic().settings.clone();
        change(&mut settings);
        self.edit(Edit::ConfigureStream(self.topic().id, settings));
    }

    /// Seals the open partition at this place with some records in it, and says where they end.
    fn write_and_roll(&mut self, place: usize) -> Offset {
        self.traffic.records_per_s = 100.0;
        self.run(3);
        self.traffic.records_per_s = 0.0;
        self.run(2);
        self.change(AdminChange::Reshard(STREAM.into(), Reshard::Roll(self.open()[place].id))).unwrap();
        self.open()[place].start
    }

    fn sealed(&self) -> Vec<Partition> {
        let history = self.map.history(self.topic().id, None, usize::MAX).unwrap();
        history.sealed.into_iter().map(|(partition, _)| partition).collect()
    }

    /// Whether some sealed partition still has the record before `end`, at the first hash.
    fn keeps(&self, end: Offset) -> bool {
        let has_it = |it: &Partition| (it.start + 1..=it.ending.unwrap().offset).contains(&end);
        self.sealed().iter().any(|it| it.range.first() == KeyHash(0) && has_it(it))
    }

    fn compact(&mut self) {
        self.configure(|it| it.added.compaction.is_on = true);
        self.run_until(30, |it| it.map.generation(FIRST).is_some());
    }

    /// Runs until the holders have been told to copy a round's drafts.
    fn reach_a_commit(&mut self) -> (RoundId, Round) {
        self.configure(|it| it.added.compaction.is_on = true);
        self.run_until(30, |it| it.map.rounds().values().any(|round| round.outcome.is_some()));
        self.map.rounds().iter().map(|(id, it)| (*id, it.clone())).next().unwrap()
    }

    fn commit_round(&mut self, round: RoundId) {
        self.apply(Change::Compact(RoundStep::Commit(round, self.map.steady_time().unwrap())));
    }

    fn delete_below(&mut self, slot: u32, offset: Offset) {
        let cut = SlotCut { slot, slot_offset: offset, offset, deletes: true };
        self.edit(Edit::DeleteRecords(self.topic().id, vec![cut]));
    }

    fn set_clocks_ahead(&mut self, by: Duration) {
        self.nodes.iter_mut().for_each(|node| node.clock_ahead_ms = by.as_millis() as u64);
    }

    fn archive_all(&mut self) {
        self.edit(Edit::UseStore("file:///store".into()));
        let begin = self.sealed().iter().map(|it| (it.id, it.replicas[0])).collect();
        self.apply(Change::Archive(Archival::Uploads { end: Vec::new(), begin }));
        let object = |attempt| Some(Object { attempt, bytes: 1, footer_bytes: 1 });
        let uploads = Vec::from_iter(self.map.uploads().map(|(id, it)| (id, it.attempt, object(it.attempt))));
        self.apply(Change::Archive(Archival::Uploads { end: uploads, begin: Vec::new() }));
        self.apply(Change::Archive(Archival::Catalogued(self.map.restorable(|_| true))));
    }

    fn holders(&self) -> Vec<NodeId> {
        self.sealed().remove(0).replicas
    }
}

/// The first partition has absorbed records that are 1,000 s younger than its own. Says where those end.
fn absorb_young_records(cluster: &mut Cluster) -> Offset {
    cluster.write_and_roll(0);
    cluster.run(1000);
    let end = cluster.write_and_roll(0);
    cluster.run(SETTLING);
    cluster.compact();
    assert_eq!(cluster.sealed()[0].ending.unwrap().offset, end);
    end
}

#[test]
fn retention_goes_by_the_youngest_records_that_a_partition_has_absorbed() {
    for absorbed_at in VERSIONS {
        for clock_error in [Duration::ZERO, HOUR] {
            let mut cluster = topic_in(absorbed_at, 3, 1);
            let end = absorb_young_records(&mut cluster);
            cluster.change(AdminChange::Upgrade(NOW)).unwrap();
            cluster.set_clocks_ahead(clock_error);
            cluster.configure(|it| it.retention.age = Some(Duration::from_secs(600)));
            cluster.run(590 - SETTLING);
            assert!(cluster.keeps(end), "absorbed at {absorbed_at}, {clock_error:?} ahead");
            // Without a retention there are few readings of the steady time, so it counts from the round.
            cluster.run_until(SETTLING + 100, |it| !it.keeps(end));
        }
    }
}

#[test]
fn a_limit_on_the_size_takes_older_partitions_before_one_that_has_absorbed_younger_records() {
    for absorbed_at in VERSIONS {
        let mut cluster = topic_in(absorbed_at, 3, 2);
        cluster.write_and_roll(0);
        cluster.write_and_roll(1);
        let end = cluster.write_and_roll(0);
        cluster.run(SETTLING);
        cluster.compact();
        cluster.change(AdminChange::Upgrade(NOW)).unwrap();
        cluster.run(10);
        cluster.configure(|it| it.retention.bytes = Some(u64::MAX / 2));
        let through = PartitionId(2);
        let (stream, retention) = (cluster.topic().id, cluster.topic().settings.retention);
        cluster.apply(Change::ExpireAsJudged(Expiry {
            counts_stored_bytes: false,
            grounds: None,
            stream,
            through,
            retention,
            judged_at: cluster.map.index(),
        }));
        assert!(cluster.keeps(end) && cluster.map.standing(through) == Standing::Gone);
    }
}

#[test]
fn a_deletion_on_request_takes_nothing_that_a_round_absorbs_meanwhile() {
    let mut cluster = topic(3, 1);
    let [first_end, end] = [(); 2].map(|()| cluster.write_and_roll(0));
    cluster.run(SETTLING);
    cluster.reach_a_commit();
    // The controller hears of the request while its commit waits in the log.
    cluster.step_without_commits(1);
    cluster.delete_below(0, first_end);
    cluster.step_without_commits(5);
    cluster.run(20);
    assert!(cluster.keeps(end) && cluster.sealed().len() == 1);
    cluster.delete_below(0, end);
    cluster.run_until(5, |it| !it.keeps(end));
}

#[test]
fn a_limit_on_the_size_is_judged_again_after_a_round_has_shrunk_the_topic() {
    let mut cluster = topic(3, 1);
    (0..4).for_each(|_| _ = cluster.write_and_roll(0));
    cluster.run(20);
    let bytes = |it: &Cluster| it.sealed().iter().map(|it| it.ending.unwrap().bytes).sum::<u64>();
    let limit = bytes(&cluster) * 2 / 5;
    cluster.reach_a_commit();
    cluster.step_without_commits(1);
    cluster.configure(|it| it.retention.bytes = Some(limit));
    cluster.step_without_commits(5);
    cluster.run(20);
    assert!(bytes(&cluster) >= limit);
}

#[test]
fn an_expiry_does_nothing_under_another_retention_or_in_an_older_releases_form() {
    let mut cluster = topic(3, 1);
    let end = cluster.write_and_roll(0);
    let (stream, retention) = (cluster.topic().id, Retention::default());
    cluster.apply(Change::ExpireUnder { stream, through: FIRST, retention });
    let (retention, judged_at) = (Retention { age: Some(HOUR), bytes: None }, cluster.map.index());
    cluster.apply(Change::ExpireAsJudged(Expiry {
        stream,
        through: FIRST,
        retention,
        judged_at,
        counts_stored_bytes: false,
        grounds: None,
    }));
    assert!(cluster.keeps(end));
}

/// As if the store had lost the partition's object after the controller had judged.
#[test]
fn a_deletion_on_request_is_not_applied_to_a_partition_that_has_the_only_tables() {
    let mut cluster = topic(3, 1);
    cluster.edit(Edit::UseStore("file:///store".into()));
    let end = cluster.write_and_roll(0);
    assert!(!cluster.map.is_archived(FIRST));
    for (only_vacant, is_kept) in [([FIRST].into(), true), ([].into(), false)] {
        cluster.apply(Change::ExpireAsJudged(Expiry {
            stream: cluster.topic().id,
            through: FIRST,
            retention: Retention::default(),
            judged_at: cluster.map.index(),
            counts_stored_bytes: false,
            grounds: Some(Grounds { only_vacant, ..Grounds::default() }),
        }));
        assert_eq!(cluster.keeps(end), is_kept);
    }
}

#[test]
fn a_partition_that_a_fast_clock_has_dated_does_not_go_with_another_slots_deleted_records() {
    let mut cluster = topic(3, 2);
    cluster.set_clocks_ahead(HOUR);
    let end = cluster.write_and_roll(0);
    cluster.set_clocks_ahead(Duration::ZERO);
    let other_end = cluster.write_and_roll(1);
    cluster.delete_below(1, other_end);
    cluster.run(30);
    assert!(cluster.keeps(end));
    cluster.delete_below(0, end);
    cluster.run_until(5, |it| !it.keeps(end));
}

#[test]
fn a_round_gives_nothing_back_to_a_node_that_is_drained_meanwhile() {
    let mut cluster = topic(6, 1);
    cluster.write_and_roll(0);
    cluster.reach_a_commit();
    cluster.rounds_stall = true;
    let leaver = cluster.holders()[0];
    cluster.edit(Edit::SetDraining(leaver, true));
    cluster.run_until(60, |it| it.status().nodes.iter().any(|node| node.drained));
    cluster.rounds_stall = false;
    cluster.run_until(60, |it| {
        assert!(!it.holders().contains(&leaver));
        it.map.generation(FIRST).is_some()
    });
}

#[test]
fn a_round_takes_no_copies_that_were_added_meanwhile() {
    let mut cluster = topic(6, 1);
    cluster.write_and_roll(0);
    cluster.reach_a_commit();
    cluster.rounds_stall = true;
    cluster.configure(|it| it.replicas = 5);
    cluster.run_until(60, |it| it.holders().len() == 5 && it.is_healthy());
    cluster.rounds_stall = false;
    cluster.run_until(60, |it| {
        assert_eq!(it.holders().len(), 5);
        it.map.generation(FIRST).is_some()
    });
}

#[test]
fn a_commit_does_nothing_if_its_holders_have_changed_on_its_way() {
    for is_drained in [true, false] {
        let mut cluster = topic(6, 1);
        cluster.write_and_roll(0);
        let ((round, _), holders) = (cluster.reach_a_commit(), cluster.holders());
        let other = (1..=6).map(NodeId).find(|it| !holders.contains(it)).unwrap();
        match is_drained {
            true => cluster.edit(Edit::SetDraining(holders[0], true)),
            false => cluster.apply(Change::MoveFiles { add: vec![(FIRST, other)], drop: Vec::new() }),
        }
        cluster.commit_round(round);
        assert_eq!(cluster.map.generation(FIRST), None);
    }
}

#[test]
fn a_commit_that_follows_a_drain_of_its_holder_into_the_log_does_nothing() {
    let mut cluster = topic(6, 1);
    cluster.write_and_roll(0);
    let ((round, _), leaver) = (cluster.reach_a_commit(), cluster.holders()[0]);
    let drain = AdminChange::Drain(cluster.map.member(leaver).unwrap().address.clone());
    cluster.send(wire::AdminRequest::Change(Nonce(0), drain, None));
    cluster.step_without_commits(3);
    cluster.run_until(10, |it| !it.map.rounds().contains_key(&round));
    assert_eq!(cluster.map.generation(FIRST), None, "it commits on a draining holder");
    cluster.run_until(120, |it| it.map.generation(FIRST).is_some());
    assert!(!cluster.holders().contains(&leaver));
}

#[test]
fn no_clock_shortens_the_least_lag_or_a_tombstones_life() {
    let minutes = |count: u64| Duration::from_secs(60 * count);
    let mut cluster = topic(3, 1);
    cluster.configure(|it| {
        let it = &mut it.added.compaction;
        (it.is_on, it.min_lag, it.tombstone_life) = (true, minutes(2), minutes(3));
    });
    cluster.write_and_roll(0);
    for (hours, least) in [(2, 119.0), (4, 179.0)] {
        cluster.set_clocks_ahead(HOUR * hours);
        let before = cluster.map.generation(FIRST);
        let waited = cluster.run_until(least as u64 + 20, |it| it.map.generation(FIRST) != before);
        assert!(waited >= least, "it took only {waited} s");
    }
}

#[test]
fn a_round_does_not_begin_within_the_least_lag_whoever_has_planned_it() {
    let mut cluster = topic(3, 1);
    cluster.write_and_roll(0);
    let (id, mut round) = cluster.reach_a_commit();
    cluster.apply(Change::Compact(RoundStep::Abandon(id)));
    cluster.configure(|it| it.added.compaction.min_lag = HOUR);
    round.settings.min_lag = HOUR;
    cluster.apply(Change::Compact(RoundStep::Begin(Box::new(round))));
    assert!(cluster.map.rounds().is_empty());
}

#[test]
fn an_heir_whose_parent_is_absorbed_meanwhile_reads_the_absorbers_tables() {
    let mut cluster = topic(3, 2);
    for place in [0, 1, 0, 1] {
        cluster.write_and_roll(place);
    }
    let mut ancestors = Ancestors::of(&cluster.open()[0]);
    cluster.run(SETTLING);
    cluster.compact();
    cluster.run_until(10, |it| it.sealed().len() == 2);
    let newest = ancestors.newest(&cluster.map, &mut std::collections::BTreeMap::new());
    assert_eq!(newest.unwrap().map(|it| it.partition.id), Some(FIRST));
}

#[test]
fn a_restore_has_a_choice_if_an_archived_partition_follows_one_that_is_to_be_uploaded_again() {
    let mut cluster = topic(3, 1);
    let [first_end, end] = [(); 2].map(|()| cluster.write_and_roll(0));
    cluster.archive_all();
    cluster
        .apply(Change::Archive(Archival::Missing(vec![(FIRST, cluster.map.object(FIRST).unwrap().attempt)])));

    let bootstrap = cluster.map.bootstrap().unwrap().clone();
    let restored = |after_gaps| {
        let chosen = RestoreOptions { purpose: RestoreAs::Real, after_gaps };
        cluster.map.clone().restored((&bootstrap, &[]), Default::default(), cluster.now.wall, chosen).0
    };
    assert_eq!(restored(AfterGaps::Keep).records_beyond(&restored(AfterGaps::Drop))[STREAM], end - first_end);
}

#[test]
fn a_seal_that_a_fast_clock_has_dated_holds_compaction_up_only_for_the_least_lag() {
    let mut cluster = topic(3, 1);
    cluster.configure(|it| it.added.compaction.min_lag = Duration::from_secs(10));
    cluster.set_clocks_ahead(HOUR);
    cluster.write_and_roll(0);
    cluster.set_clocks_ahead(Duration::ZERO);
    cluster.run(2);
    cluster.compact();
}

/// An archived partition is given no more copies.
#[test]
fn a_partition_absorbs_none_that_has_more_copies_and_compaction_goes_on() {
    let mut cluster = topic(6, 1);
    cluster.write_and_roll(0);
    cluster.archive_all();
    cluster.configure(|it| it.replicas = 5);
    cluster.run(30);
    cluster.write_and_roll(0);
    cluster.archive_all();
    cluster.run(SETTLING);
    cluster.compact();
    assert_eq!(
        Vec::from_iter(cluster.sealed().iter().map(|it| it.replicas.len())),
        [3, 3, 5],
        "the second is empty"
    );
}

#[test]
fn settings_that_leave_the_key_seq_header_out_keep_the_note_that_it_was_on() {
    let mut cluster = topic(3, 1);
    let without = cluster.topic().settings.clone();
    let mut with = without.clone();
    with.set_key_seq_header(true);
    for settings in [with, without] {
        cluster.change(AdminChange::ConfigureStream(STREAM.into(), settings)).unwrap();
    }
    let settings = &cluster.topic().settings;
    assert!(settings.has_had_key_seq_header() && !settings.has_key_seq_header());
}

#[test]
fn only_a_partition_that_has_records_expires_a_place() {
    let mut cluster = topic(3, 1);
    let floors = |cluster: &Cluster| {
        let (from, mut pages) = (Checkpoint::origin(cluster.topic().id, HashRange::ALL), BTreeMap::new());
        let page = cluster.map.lineage(&from, (PartitionId(0), 1), &mut pages).unwrap().unwrap();
        (page.missed_below().lowest(HashRange::ALL), page.floor.lowest(HashRange::ALL))
    };
    cluster.traffic.record_bytes = 0;
    let emptied = cluster.write_and_roll(0);
    cluster.traffic.record_bytes = 100;
    let end = cluster.write_and_roll(0);
    cluster.configure(|it| it.added.compaction.is_on = true);
    cluster.run_until(30, |it| it.map.clean_below(it.topic().id).is_some());
    for (offset, expected) in [(emptied, (0, emptied)), (end, (end, end))] {
        cluster.delete_below(0, offset);
        cluster.run_until(60, |it| !it.keeps(offset));
        assert_eq!(floors(&cluster), expected);
    }
}

/// A node that has the old settings would go on serving the values that those tombstones delete.
#[test]
fn tombstones_wait_until_every_node_has_heard_that_they_may_go() {
    for was_compacted in [false, true] {
        let mut cluster = topic(5, 1);
        cluster.write_and_roll(0);
        if was_compacted {
            cluster.compact();
        }
        let is_idle = |id: NodeId| !cluster.holders().contains(&id) && id != cluster.nodes[0].member.id;
        let away = cluster.nodes.iter().position(|it| is_idle(it.member.id)).unwrap();
        cluster.nodes[away].up = false;
        cluster.configure(|it| it.added.compaction.tombstone_life = Duration::from_secs(20));
        cluster.compact();
        // Each round halves the file.
        let size = |cluster: &Cluster| cluster.sealed()[0].ending.unwrap().bytes;
        let before = size(&cluster);
        cluster.run(60);
        cluster.fail_over();
        cluster.run(60);
        assert_eq!(size(&cluster), before, "they have gone while a node was away");
        cluster.nodes[away].up = true;
        let waited = cluster.run_until(60, |it| size(it) < before);
        assert!(waited >= 20.0, "they have gone {waited} s after it heard");
    }
}

/// Only such a round decides a record whose commit marker release 0.3 has dropped, and an idle topic would have no other.
#[test]
fn a_migration_has_a_round_drop_tombstones_in_a_compacted_topic_with_transactions() {
    for has_transactions in [false, true] {
        let mut cluster = topic_in(Version::FIFTH, 3, 1);
        cluster.configure(|it| it.added.compaction.tombstone_life = Duration::from_secs(20));
        cluster.apply(Change::Transacting(has_transactions.then(|| cluster.topic().id)));
        cluster.write_and_roll(0);
        cluster.compact();
        cluster.run(60);
        let before = cluster.map.generation(FIRST);
        let opening = Branch { causes: [].into(), stamp: 1, at: Timestamp(0) };
        cluster.apply(Change::MigrateWhole(NOW, opening, cluster.map.clone().into()));
        cluster.run(30);
        assert_eq!(cluster.map.generation(FIRST) != before, has_transactions);
    }
}

#[test]
fn a_limit_on_bytes_deletes_a_file_only_once_each_of_its_slots_has_its_share() {
    let (mut cluster, mut settings) = (Cluster::bootstrap_in(NOW, 3, 1), StreamSettings::default());
    cluster.run(5);
    (settings.retention.bytes, settings.retains_stored_bytes) = (Some(3 * 1000), true);
    let hash = HashFunction::Slots(Slots::new(3, Partitioner::Murmur2).unwrap());
    cluster.change(AdminChange::CreateStream { name: STREAM.into(), partitions: 1, hash, settings }).unwrap();
    // No node measures a file.
    cluster.copying_stalls = true;
    let mut seal_and_see_if_it_stays = |sizes: &[(u32, u64)]| {
        let id = cluster.open()[0].id;
        cluster.write_and_roll(0);
        let Standing::Sealed(sealed) = cluster.map.standing(id) else { panic!("it has rolled") };
        let digest = sealed.ending.unwrap().digest;
        let slots = BTreeMap::from_iter(sizes.iter().copied()).into();
        let size = tidelog_control::StoredSize { digest, bytes: sizes.iter().map(|it| it.1).sum(), slots };
        cluster.apply(Change::Measured(vec![(id, size)]));
        cluster.run(30);
        let is_named = cluster.status().warnings.iter().any(|it| it.contains("since slot 1 is quiet"));
        (cluster.map.standing(FIRST) != Standing::Gone, is_named)
    };
    assert_eq!(seal_and_see_if_it_stays(&[(0, 5000), (1, 10)]), (true, false));
    assert_eq!(seal_and_see_if_it_stays(&[(0, 5000)]), (true, true));
    assert_eq!(seal_and_see_if_it_stays(&[(0, 5000), (1, 999)]), (true, true));
    assert_eq!(seal_and_see_if_it_stays(&[(1, 1)]), (false, false));
}
