//! Compaction keeps each key's latest record at its offset, and frees the rest, whatever fails meanwhile.

use std::time::Duration;

use tidelog_control::{Round, Standing};
use tidelog_protocol::wire::{self, Act, AdminChange, Consent, OldCommits, SlotCut};
use tidelog_protocol::{
    Compaction, HashFunction, LogId, PartitionId, Partitioner, Retention, Slots, Stream, StreamId,
    StreamSettings,
};
use tidelog_sim::{Changelog, Damage, Host, Promise, Restoration, World};
use tidelog_storage::{Disk, FileName};

use crate::script::*;

pub const TOPIC: &str = "positions";
const COMMITTED: &str = "a round of compaction was committed";
pub const EAGER: Compaction = Compaction {
    is_on: true,
    tombstone_life: secs(3),
    min_lag: Duration::ZERO,
    max_lag: None,
    dirty_ratio: 0.0,
    segment_age: ms(800),
    segment_bytes: 1 << 30,
};

pub fn cluster(nodes: usize) -> Scenario {
    Scenario::of(nodes, 1).with_nodes(|config| {
        (config.control.rest, config.control.linger, config.control.catalogue_every) =
            (ms(400), ms(100), ms(400));
        (config.compaction.block_bytes, config.tiering.chunk_bytes, config.tiering.small_bytes) =
            (300, 2000, 500);
    })
}

/// Those that have got to the end begin again.
fn rescan(world: &mut World, scanners: &[Host]) {
    for scanner in scanners {
        if world.scanner_lag(*scanner).is_none() {
            world.restart_slot_gateway(*scanner);
        }
    }
}

pub struct Topic {
    pub id: StreamId,
    pub log: Changelog,
    /// The first is quick.
    scanners: Vec<Host>,
}

impl Topic {
    pub fn start(s: &mut Stage, compaction: Compaction) -> Self {
        Self::start_with(s, (compaction, Retention::default()), Changelog::of)
    }

    fn start_with(
        s: &mut Stage,
        (compaction, retention): (Compaction, Retention),
        log_of: fn(&Stream) -> Changelog,
    ) -> Self {
        let mut settings =
            StreamSettings { local_retention: Duration::ZERO, retention, ..StreamSettings::default() };
        settings.added.compaction = compaction;
        let hash = HashFunction::Slots(Slots::new(4, Partitioner::Murmur2).unwrap());
        s.administer(AdminChange::CreateStream { name: TOPIC.into(), partitions: 2, hash, settings });
        s.until("the topic is made", |it| it.map().stream_named(TOPIC).is_some());
        let log = log_of(s.map().stream_named(TOPIC).unwrap());
        Self::go_on(s, log)
    }

    pub fn go_on(s: &mut Stage, log: Changelog) -> Self {
        s.add_change_writer(&log);
        let scanners = [0, 100, 700].map(|slowness| s.add_scanner(&log, ms(slowness))).into();
        Self { id: s.map().stream_named(TOPIC).unwrap().id, log, scanners }
    }

    /// Lets time pass, while the scanners read the topic over and over.
    #[track_caller]
    pub fn run(&self, s: &mut Stage, duration: Duration) {
        for _ in 0..duration.as_millis().div_ceil(250) {
            rescan(s, &self.scanners);
            s.wait(ms(250));
        }
    }

    /// How many records a scan meets, if one begins and ends in so long.
    pub fn scan(&self, s: &mut Stage, duration: Duration) -> Option<usize> {
        let since = s.now();
        self.run(s, duration);
        self.log.scanned_since(since)
    }

    pub fn open(&self, world: &World) -> Vec<PartitionId> {
        world.map().open_partitions(self.id).map(|it| it.id).collect()
    }

    pub fn sealed(&self, world: &World) -> Vec<PartitionId> {
        world.map().history(self.id, None, usize::MAX).unwrap().sealed.into_iter().map(|it| it.0.id).collect()
    }

    /// Asks for a split or a merge, which a roll may well get ahead of.
    fn reshard(&self, s: &mut Stage, turn: usize) {
        let open = self.open(s);
        let reshard = match open[turn % open.len()..] {
            [left, right, ..] if turn % 3 == 2 => wire::Reshard::Merge(left, right),
            _ => wire::Reshard::Split(open[turn % open.len()], None),
        };
        s.change(AdminChange::Reshard(TOPIC.into(), reshard));
    }

    pub fn configure(&self, s: &mut Stage, change: impl FnOnce(&mut StreamSettings)) {
        let from = s.map().stream(self.id).unwrap().settings.clone();
        let mut to = from.clone();
        change(&mut to);
        s.administer(AdminChange::AmendStream(
            TOPIC.into(),
            Box::new(wire::Amendment { stream: self.id, from, to }),
        ));
    }

    /// Demands that what is written from now on is compacted too, and that a scan then finds all that it is owed.
    #[track_caller]
    fn is_compacted_on(&self, s: &mut Stage) {
        let open = Vec::from_iter(s.map().open_partitions(self.id).map(|it| (it.range, it.start)));
        let deadline = s.now() + secs(60);
        while !s
            .map()
            .clean_below(self.id)
            .is_some_and(|it| open.iter().all(|(range, start)| it.lowest(*range) > *start))
        {
            s.expect(Promise::Recovery, s.now() < deadline, "compaction has stopped");
            self.run(s, secs(1));
        }
        let scanned = self.scan(s, secs(3));
        s.expect(Promise::Recovery, scanned.is_some(), "no scan gets to the end");
    }

    /// Stops the writer, and demands that readers, disks and the store come to have each live value. Beside those, a file may
    /// have only a placeholder for each of its slots.
    #[track_caller]
    fn comes_clean(&self, s: &mut Stage) {
        self.log.set_paused(true);
        s.until("the last changes are saved", |_| self.log.is_saved());
        let (since, live) = (s.now(), self.log.count_live());
        s.expect(Promise::Scenario, 2 * live < self.log.sent(), "too few records were superseded");
        let wanted = if s.map().store_url().is_some() { (0, live as u64) } else { (3 * live as u64, 0) };
        loop {
            self.run(s, secs(1));
            let drafts = Vec::from_iter(s.nodes().flat_map(|node| s.drafts_on(node)));
            let (all, placeholders) = (s.count_stored_records(), s.count_stored_placeholders());
            let slots = s.map().stream(self.id).and_then(|it| it.hash.slots()).unwrap();
            let files = s.map().history(self.id, None, usize::MAX).unwrap().sealed;
            let surplus = s.count_surplus_placeholders(|id| {
                files
                    .iter()
                    .find(|(it, _)| it.id == id)
                    .map_or(0, |(it, _)| slots.within(it.range).len() as u64)
            });
            let values = (all.0 - placeholders.0, all.1 - placeholders.1);
            let found = (self.log.scanned_since(since), values, surplus, drafts);
            if found == (Some(live), wanted, 0, Vec::new()) {
                break;
            }
            let lag = s.scanner_lag(self.scanners[0]);
            s.expect(
                Promise::Recovery,
                s.now() < since + secs(60),
                format_args!("{live} are live, but {found:?}; {lag:?}"),
            );
        }
        let have_ended = s.comes_true(secs(120), |it| {
            self.scanners.iter().all(|scanner| it.scanner_lag(*scanner).is_none())
        });
        s.expect(Promise::Recovery, have_ended, "a slow scan never ends");
    }
}

#[test]
fn a_topic_is_compacted_across_splits_merges_and_rolls() {
    for scenario in [cluster(5), cluster(4).with_store()] {
        let scenario = scenario.reaches("a partition was absorbed by its parent");
        scenario.reaches_by_chance("reader's partition had been absorbed").play(|s| {
            let topic = Topic::start(s, EAGER);
            for turn in 0..6 {
                topic.run(s, ms(750));
                topic.reshard(s, turn);
            }
            topic.run(s, secs(12));
            topic.comes_clean(s);
        });
    }
}

#[test]
fn a_topic_is_compacted_from_objects_in_columns() {
    crate::object_store::in_columns(cluster(4)).play(|s| {
        let topic = Topic::start(s, Compaction { is_on: false, ..EAGER });
        topic.run(s, secs(3));
        for partition in topic.open(s) {
            s.change(AdminChange::Reshard(TOPIC.into(), wire::Reshard::Split(partition, None)));
        }
        topic.run(s, secs(3));
        topic.configure(s, |it| it.added.compaction.is_on = true);
        topic.run(s, secs(12));
        topic.comes_clean(s);
    });
}

#[test]
fn a_topic_with_a_retention_keeps_a_few_placeholders_that_no_reader_meets() {
    for (scenario, copies) in [(cluster(3), 3), (cluster(3).with_store(), 1)] {
        scenario.play(|s| {
            let topic = Topic::start(s, EAGER);
            topic.configure(s, |it| it.retention.age = Some(secs(3600)));
            topic.run(s, secs(6));
            topic.log.set_paused(true);
            topic.run(s, secs(15));
            let (live, scanned) = (topic.log.live_values().len(), topic.scan(s, secs(3)));
            let (in_files, in_objects) = s.count_stored_records();
            let placeholders = (in_files + in_objects) as usize / copies - live;
            let is_right = scanned == Some(live) && (1..=2 * topic.sealed(s).len()).contains(&placeholders);
            s.expect(
                Promise::Saved,
                is_right,
                format_args!("{scanned:?} of {live}, and {placeholders} placeholders"),
            );
        });
    }
}

#[test]
fn rolls_do_not_pile_up_in_the_lineage() {
    cluster(3).play(|s| {
        let topic = Topic::start(s, EAGER);
        topic.run(s, secs(25));
        let (kept, made) = (topic.sealed(s).len(), s.map().last_partition().0);
        s.expect(
            Promise::Recovery,
            kept <= 16 && made > 40,
            format_args!("{kept} of {made} partitions are left"),
        );
        topic.comes_clean(s);
    });
}

#[test]
fn more_keys_than_fit_in_memory_take_several_rounds() {
    let scenario = cluster(3).with_nodes(|config| config.compaction.key_bytes = 24 * 24);
    scenario.reaches("compaction stopped short in a source").play(|s| {
        let topic = Topic::start(s, Compaction { segment_age: secs(3), ..EAGER });
        topic.run(s, secs(6));
        topic.comes_clean(s);
    });
}

#[test]
fn nothing_goes_before_it_is_switched_on_or_within_its_least_lag() {
    cluster(3).reaches(COMMITTED).play(|s| {
        let topic = Topic::start(s, Compaction { is_on: false, min_lag: secs(12), ..EAGER });
        topic.configure(s, |it| it.roll_age = Some(secs(1)));
        topic.run(s, secs(4));
        topic.log.set_paused(true);
        topic.configure(s, |it| it.added.compaction.is_on = true);
        topic.run(s, secs(4));
        let scanned = topic.scan(s, secs(1));
        s.expect(
            Promise::Saved,
            scanned == Some(topic.log.sent()),
            format_args!("a scan has only {scanned:?}"),
        );
        topic.comes_clean(s);
    });
}

#[derive(Clone, Copy, Debug)]
pub enum Moment {
    Begun,
    Writing,
    Drafted,
    Made,
    Copying,
    Committed,
    Installed,
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Worker,
    Holder,
    Controller,
    All,
}

/// Runs to that moment of some round that writes a file.
pub fn reach(s: &mut Stage, moment: Moment) -> Round {
    let after = s.map().index();
    let is_new = |(id, _): &(&tidelog_control::RoundId, &Round)| id.0 > after;
    s.until("a round begins", |it| it.map().rounds().iter().any(|it| is_new(&it)));
    let (&id, round) = s.map().rounds().iter().find(is_new).unwrap();
    let (round, worker) = (round.clone(), s.nodes_of(&[round.worker])[0]);
    let has = |it: &World, node, is_whole| {
        it.drafts_on(node).iter().any(|it| matches!(it, FileName::Compacted(..)) == is_whole)
    };
    s.until(format_args!("it is {moment:?}"), |it| {
        let now = it.map().rounds().get(&id);
        match moment {
            Moment::Installed => now.is_none() && !has(it, worker, true),
            _ if now.is_none() => true,
            Moment::Begun => true,
            Moment::Writing => has(it, worker, false),
            Moment::Drafted => has(it, worker, true),
            Moment::Made => now.is_some_and(|it| it.outcome.is_some()),
            Moment::Copying => {
                now.is_some_and(|it| it.outcome.is_some()) && it.nodes().any(|node| has(it, node, false))
            }
            Moment::Committed => false,
        }
    });
    round
}

fn lose_power_at_every_step(with_store: bool, victim: Victim) {
    let scenario = if with_store { cluster(4).with_store() } else { cluster(4) };
    scenario.variant(format!("{victim:?}, store: {with_store}")).reaches(COMMITTED).play(|s| {
        let topic = Topic::start(s, EAGER);
        let moments = {
            use Moment::*;
            [Begun, Writing, Drafted, Made, Copying, Committed, Installed]
        };
        for (turn, moment) in moments.into_iter().enumerate() {
            topic.run(s, secs(1));
            let round = reach(s, moment);
            topic.reshard(s, turn);
            let victims = match victim {
                Victim::Worker => s.nodes_of(&[round.worker]),
                Victim::Holder => s.nodes_of(&Vec::from_iter(
                    round.targets[0].holders.iter().copied().find(|it| *it != round.worker),
                )),
                Victim::Controller => Vec::from_iter(s.leader_of(LogId::Metadata)),
                Victim::All => s.nodes().collect(),
            };
            victims.iter().for_each(|node| s.cut_power(*node));
            topic.run(s, ms(500));
            victims.iter().for_each(|node| s.start(*node));
        }
        topic.comes_clean(s);
    });
}

#[test]
fn a_round_survives_a_loss_of_power_at_every_step() {
    [Victim::Worker, Victim::Holder, Victim::Controller, Victim::All]
        .into_iter()
        .for_each(|it| lose_power_at_every_step(false, it));
}

#[test]
fn a_round_in_the_store_survives_a_loss_of_power_at_every_step() {
    [Victim::Worker, Victim::Holder, Victim::Controller, Victim::All]
        .into_iter()
        .for_each(|it| lose_power_at_every_step(true, it));
}

#[test]
fn a_round_commits_only_once_every_holder_has_its_draft() {
    cluster(3).with_store().reaches(COMMITTED).play(|s| {
        let topic = Topic::start(s, EAGER);
        topic.run(s, secs(3));
        let round = reach(s, Moment::Drafted);
        let (worker, leader) = (s.nodes_of(&[round.worker])[0], s.leader(LogId::Metadata));
        let slow = s.cast_one(s.nodes().filter(|it| ![worker, leader].contains(it)));
        let before = s.map().generation(round.targets[0].id());
        s.stall_disk(slow, secs(8));
        let has_committed = s.comes_true(secs(7), |it| it.map().generation(round.targets[0].id()) != before);
        s.expect(
            Promise::Saved,
            !has_committed,
            "a generation has fewer copies than the one that it replaced",
        );
        topic.comes_clean(s);
    });
}

#[test]
fn a_compacted_file_is_repaired_and_copied() {
    cluster(4).reaches("archive: file repaired").reaches("archive: file copied").play(|s| {
        let topic = Topic::start(s, EAGER);
        topic.run(s, secs(5));
        topic.comes_clean(s);
        let id = topic.sealed(s)[0];
        let Standing::Sealed(partition) = s.map().standing(id) else { unreachable!("it is listed") };
        let holders = s.nodes_of(&partition.replicas);
        s.damage(holders[0], Some(FileName::Sealed(id)), Damage::Garble);
        s.kill(holders[1]);
        s.wipe(holders[1]);
        s.start(holders[1]);
        topic.run(s, secs(25));
        s.until_healthy();
        topic.comes_clean(s);
    });
}

#[test]
fn a_node_that_comes_back_with_old_generations_serves_none_of_them() {
    cluster(3).reaches("storage: foreign sealed file disowned").play(|s| {
        let topic = Topic::start(s, EAGER);
        topic.run(s, secs(4));
        let backup = s.back_up(2);
        topic.run(s, secs(8));
        s.kill(2);
        s.restore(2, &backup, Restoration::Files);
        s.start(2);
        topic.run(s, secs(5));
        topic.comes_clean(s);
    });
}

#[test]
fn compaction_goes_on_without_a_node_that_is_gone() {
    cluster(4).with_nodes(|it| (it.control.gone_after, it.control.recopy_after) = (secs(3), secs(4))).play(
        |s| {
            let topic = Topic::start(s, EAGER);
            topic.run(s, secs(2));
            let round = reach(s, Moment::Made);
            let away = s.nodes_of(&[round.worker])[0];
            s.isolate(away);
            topic.run(s, secs(13));
            let (scanned, sent) = (topic.scan(s, secs(3)), topic.log.sent());
            s.expect(
                Promise::Recovery,
                scanned.is_some_and(|it| it < sent / 2),
                format_args!("{scanned:?} of {sent} are left"),
            );
            s.reconnect_all();
            topic.comes_clean(s);
        },
    );
}

#[test]
fn a_restore_has_every_latest_record_whenever_its_catalogue_was_written() {
    for moment in [Moment::Drafted, Moment::Committed] {
        cluster(3).with_store().variant(format!("{moment:?}")).losing_records().reaches(COMMITTED).play(
            |s| {
                let mut topic = Topic::start(s, Compaction { min_lag: secs(6), ..EAGER });
                topic.run(s, secs(6));
                topic.log.set_paused(true);
                topic.run(s, secs(4));
                reach(s, moment);
                let written = s.last_catalogue();
                s.until("a catalogue is written", |it| {
                    matches!(moment, Moment::Drafted) || it.last_catalogue() > written
                });
                s.restore_beside(3);
                s.until_healthy();
                // The old cluster's readers go on. They may be told that an object is gone, but must skip nothing.
                let old_scanners = std::mem::take(&mut topic.scanners);
                topic.log = topic.log.fork();
                topic.scanners = [0, 100, 700].map(|slowness| s.add_scanner(&topic.log, ms(slowness))).into();
                let (since, live) = (s.now(), topic.log.live_values().len());
                while topic.log.scanned_since(since) != Some(live) {
                    s.expect(
                        Promise::Recovery,
                        s.now() < since + secs(60),
                        "the restored topic is not compacted",
                    );
                    rescan(s.old(), &old_scanners);
                    topic.run(s, secs(1));
                }
            },
        );
    }
}

/// Slot offsets jump at a restore, so the changes cannot be numbered by those.
#[test]
fn a_restore_from_a_cut_has_the_latest_records_of_open_partitions_and_compaction_goes_on() {
    let scenario = cluster(3).with_store().with_nodes(|it| it.control.ship_every = ms(100));
    scenario.losing_records().reaches(COMMITTED).play(|s| {
        let topic = Topic::start_with(s, (EAGER, Retention::default()), Changelog::outlasting_losses);
        topic.run(s, secs(4));
        topic.configure(s, |it| it.added.compaction.segment_age = secs(600));
        topic.run(s, secs(3));
        topic.log.set_paused(true);
        s.until("the last changes are saved", |_| topic.log.is_saved());
        crate::shipping::until_cut(s);
        let manifest = s.newest_catalogue().unwrap().manifest;
        let are_shipped = topic.open(s).into_iter().all(|id| manifest.end(id).is_some());
        s.expect(Promise::Scenario, are_shipped, "an open partition has no log in the cut");
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        s.expect(Promise::Saved, s.restored().unwrap().is_whole_cut, "its cut is not whole");

        let topic = Topic::go_on(s, topic.log.fork());
        topic.configure(s, |it| it.added.compaction = EAGER);
        topic.comes_clean(s);
        topic.log.set_paused(false);
        topic.is_compacted_on(s);
        topic.run(s, secs(3));
        topic.comes_clean(s);
    });
}

#[test]
fn records_that_the_store_lacks_supersede_nothing() {
    cluster(3).with_store().play(|s| {
        let topic = Topic::start(s, EAGER);
        topic.run(s, secs(3));
        s.hold_store_requests("catalogue", secs(6));
        let clean = |it: &World| it.map().clean_below(topic.id).cloned().unwrap_or_default();
        let is_ahead = |it: &World| {
            it.map().unarchived().filter(|(_, id)| it.map().generation(*id).is_none()).any(|(_, id)| {
                it.map().rounds().values().any(|round| round.partitions().any(|it| it.id == id))
                    || matches!(it.map().standing(id), Standing::Sealed(p) if clean(it).lowest(p.range) > p.start)
            })
        };
        let has_run_ahead = s.comes_true(secs(5), is_ahead);
        s.expect(Promise::Saved, !has_run_ahead, "a round relies on a partition that a restore would lack");
        s.hold_store_requests("catalogue", Duration::ZERO);
        topic.comes_clean(s);
    });
}

#[test]
fn a_partition_goes_once_all_its_slots_have_been_deleted_to_its_end() {
    cluster(3).play(|s| {
        let topic = Topic::start(s, Compaction { is_on: false, ..EAGER });
        s.wait(secs(2));
        topic.log.set_paused(true);
        let first = topic.open(s)[0];
        s.administer(AdminChange::Reshard(TOPIC.into(), wire::Reshard::Roll(first)));
        let Standing::Sealed(sealed) = s.map().standing(first) else { unreachable!("it has rolled") };
        let end = sealed.ending.unwrap().offset;
        for (slot, offset, deletes, goes) in
            [(0, end, true, false), (1, end, false, false), (1, end - 1, true, false), (1, end, true, true)]
        {
            let cut = SlotCut { slot, slot_offset: offset, offset, deletes };
            s.administer(AdminChange::DeleteRecords(TOPIC.into(), topic.id, vec![cut]));
            let has_gone = s.comes_true(secs(2), |it| it.map().standing(first) == Standing::Gone);
            s.expect(
                Promise::Saved,
                has_gone == goes,
                format_args!("after {cut:?}, whether it has gone is {has_gone}"),
            );
        }
    });
}

#[test]
fn compaction_goes_on_across_a_forced_seal_and_drops_nothing_for_what_that_has_lost() {
    cluster(7).losing_records().reaches("partition sealed by force").play(|s| {
        let topic = Topic::start_with(s, (EAGER, Retention::default()), Changelog::outlasting_losses);
        topic.run(s, secs(4));
        let voters = s.nodes_of(s.map().voters());
        let others = |it: &tidelog_protocol::Partition| {
            Vec::from_iter(s.nodes_of(&it.replicas).into_iter().filter(|it| !voters.contains(it)).take(2))
        };
        let lost = s.map().open_partitions(topic.id).map(others).max_by_key(Vec::len).unwrap();
        s.assume(lost.len() == 2);
        lost.iter().for_each(|node| s.kill(*node));
        topic.run(s, secs(14));
        for id in topic.open(s) {
            s.change(AdminChange::ForceSeal(TOPIC.into(), id));
        }
        topic.run(s, secs(3));
        lost.into_iter().for_each(|node| s.start(node));
        topic.is_compacted_on(s);
        s.until_healthy();
    });
}

#[test]
fn a_salvage_loses_no_latest_record_at_any_step_of_a_round() {
    for moment in [Moment::Drafted, Moment::Copying, Moment::Committed, Moment::Installed] {
        cluster(3).with_store().variant(format!("{moment:?}")).losing_records().play(|s| {
            let topic = Topic::start_with(s, (EAGER, Retention::default()), Changelog::outlasting_losses);
            topic.run(s, secs(5));
            reach(s, moment);
            s.nodes().for_each(|node| s.cut_power(node));
            s.nodes().for_each(|node| s.salvage(node).unwrap());
            s.restore_beside(3);
            let losses = &s.restored().unwrap().losses;
            s.expect(Promise::Saved, losses.iter().all(|it| it.has_majority), format_args!("{losses:?}"));
            Topic::go_on(s, topic.log.fork()).is_compacted_on(s);
        });
    }
}

#[test]
fn retention_deletes_old_keys_while_compaction_keeps_the_latest_of_the_others() {
    for scenario in [cluster(3), cluster(3).with_store()] {
        scenario.on_seeds(2).play(|s| {
            let retention = Retention { age: Some(secs(5)), bytes: None };
            let topic = Topic::start_with(s, (EAGER, retention), Changelog::outlasting_losses);
            let first = topic.open(s)[0];
            s.until("the first partition is compacted", |it| it.map().generation(first).is_some());
            for turn in 0..6 {
                topic.run(s, ms(1500));
                topic.reshard(s, turn);
            }
            s.expect(
                Promise::Recovery,
                s.map().standing(first) == Standing::Gone,
                "retention deletes nothing",
            );
            topic.is_compacted_on(s);
            topic.log.set_paused(true);
            topic.run(s, secs(20));
            let left = s.count_stored_records();
            s.expect(Promise::Recovery, left == (0, 0), format_args!("{left:?} records have not expired"));
        });
    }
}

/// Every folder gets the sealed files that it had at another moment, as if its holders had been backed up before or after the voters.
#[test]
fn a_forced_seal_keeps_the_generations_that_holders_have_if_the_map_is_of_another_moment() {
    for is_map_older in [true, false] {
        let scenario = cluster(3).variant(format!("the map is older: {is_map_older}")).losing_records();
        // What the map shows as absorbed is deleted, so only an older map can have had it.
        let scenario =
            scenario.with_nodes(|it| it.control.linger = if is_map_older { ms(100) } else { secs(5) });
        scenario.reaches("a partition was rescued from another generation").play(|s| {
            let topic = Topic::start(s, Compaction { min_lag: secs(5), tombstone_life: secs(600), ..EAGER });
            topic.run(s, secs(4));
            topic.log.set_paused(true);
            let [earlier, later] = [secs(3), secs(6)].map(|time| {
                topic.run(s, time);
                Vec::from_iter(s.nodes().map(|node| s.back_up(node)))
            });
            let (maps, files) = if is_map_older { (earlier, later) } else { (later, earlier) };
            for (disk, other) in maps.iter().zip(files) {
                let is_of_records =
                    |it: &FileName| matches!(it, FileName::Sealed(_) | FileName::Compacted(..));
                for name in disk.list().unwrap().into_iter().filter(is_of_records) {
                    match other.size(name).unwrap() {
                        0 => disk.remove(name).unwrap(),
                        size => disk.tamper(name, |it| *it = other.read(name, 0, size as usize).unwrap()),
                    }
                }
                disk.sync_folder().unwrap();
            }
            s.allow_damage();
            crate::histories::put_back(s, &maps, Restoration::Files);
            topic.run(s, secs(15));
            for _ in 0..8 {
                for id in topic.sealed(s) {
                    let consent = Consent { act: Act::KeepTo(0), lost: Default::default(), partitions: None };
                    s.change(AdminChange::ForceSealAsAgreed(
                        TOPIC.into(),
                        id,
                        Box::new(consent),
                        OldCommits::Keep,
                    ));
                }
                topic.run(s, secs(2));
            }
            s.until_healthy();
            let scanned = topic.scan(s, secs(3));
            s.expect(Promise::Saved, scanned.is_some(), "the topic cannot be read");
        });
    }
}
