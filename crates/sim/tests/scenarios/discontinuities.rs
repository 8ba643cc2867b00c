//! Every cause of a loss meets every feature.
//!
//! A feature writes to one partition, and then to its child. A mishap follows, and the feature says what its clients must then
//! see. Each match here is exhaustive, so a new cause or feature does not compile until it has its pairs.

use tidelog_control::{Disruption, Feature, Standing};
use tidelog_protocol::wire::{AdminChange, Request, Reshard, Response};
use tidelog_protocol::{Compaction, KEY_SEQ_WAIT_AFTER_A_LOSS, PartitionId, Stream};
use tidelog_sim::{Application, Sending, Transacting};
use tidelog_storage::{Disk, FileName};
use tidelog_tiering::Name;

use self::Mishap::*;
use crate::compacted_disasters::{ask_to_keep, mix};
use crate::compaction::EAGER;
use crate::heirs::{expect_outcome, numbered};
use crate::histories::{back_up, put_back};
use crate::object_store::expect_problem;
use crate::script::*;
use crate::topics::LOSSY;

const NODES: usize = 5;
const JOB: Transacting =
    Transacting { id: "job", pause: ms(20), timeout: secs(5), aborts: 0.2, stalls: 0.0, value_bytes: 8 };

/// It keeps its records in hand for long enough to be seen with them.
const UNHURRIED: Application = Application { write_delay: ms(200), is_exact: true, discards: false };

macro_rules! mishaps {
    ($($(#[$what:meta])* $mishap:ident => fn $test:ident(),)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        enum Mishap { $($(#[$what])* $mishap),* }

        $(#[test]
        fn $test() {
            let fails = |feature: &Feature| std::panic::catch_unwind(|| play($mishap, *feature)).is_err();
            assert_eq!(Vec::from_iter(Feature::ALL.into_iter().filter(fails)), [], "these fail");
        })*
    };
}

mishaps! {
    /// The child loses both its followers.
    ForcedSeal => fn a_forced_seal_meets_every_feature(),
    /// Every folder is copied.
    Move => fn a_move_meets_every_feature(),
    /// Every node is started from a backup, which is declared.
    Backup => fn a_backup_meets_every_feature(),
    /// The backups are not declared, and a later node shows them up.
    Fork => fn a_fork_meets_every_feature(),
    /// The store has the parent, and not the child.
    Restore => fn a_restore_meets_every_feature(),
    /// The store has the parent, and the child's log in a cut.
    Cut => fn a_restore_from_a_cut_meets_every_feature(),
    /// Every folder is salvaged.
    Salvage => fn a_salvage_meets_every_feature(),
    /// The same, but the heir goes on without the child's tables.
    Waiver => fn a_waiver_meets_every_feature(),
    /// Every copy of the parent is gone.
    GiveUp => fn a_give_up_meets_every_feature(),
    /// After a move, the parent's holders have only a generation that the map has never named.
    Rescue => fn a_rescue_meets_every_feature(),
}

/// The mishap that plays a cause. Those of older releases are only replayed, and the map's own tests have their pairs.
fn played_by(cause: &Disruption) -> Option<Mishap> {
    match cause {
        Disruption::ForcedSeal(_) => Some(ForcedSeal),
        Disruption::Move(_) | Disruption::ClusterMoved => Some(Move),
        Disruption::ClusterWentBack => Some(Backup),
        Disruption::ClusterForked => Some(Fork),
        Disruption::Restore(_) | Disruption::ClusterRestored => Some(Restore),
        Disruption::RestoreFromACut(_) | Disruption::ClusterRestoredFromACut => Some(Cut),
        Disruption::Salvage(_) => Some(Salvage),
        Disruption::Waiver(_) => Some(Waiver),
        Disruption::GiveUp(_) => Some(GiveUp),
        Disruption::Rescue(_) => Some(Rescue),
        Disruption::UnguardedSeal(_) | Disruption::ClusterMovedUndated => None,
    }
}

fn play(mishap: Mishap, feature: Feature) {
    let mut scenario = Scenario::of(NODES, 1).variant(format!("{mishap:?} and {feature:?}")).losing_records();
    scenario = scenario.with_nodes(|it| {
        (it.control.rest, it.control.linger, it.control.catalogue_every) = (ms(400), ms(100), ms(300));
    });
    if mishap.makes_a_new_cluster() {
        scenario = scenario.with_store();
    }
    if feature == Feature::Producers || mishap == Rescue {
        scenario = scenario.with_slots(1);
    }
    scenario.play(|s| match feature {
        Feature::Keys => keys(s, mishap),
        Feature::Producers => producers(s, mishap),
        Feature::Transactions => transactions(s, mishap),
        Feature::Groups => groups(s, mishap),
        Feature::Compaction => compaction(s, mishap),
        Feature::Checkpoints => checkpoints(s, mishap),
    });
}

fn keys(s: &mut Stage, mishap: Mishap) {
    let mut numbers = 1..;
    mishap.follows(s, STREAM, |s| _ = s.save(numbered(1, numbers.next().unwrap())));
    let (resend, skip) = match mishap {
        Move | Salvage => ("repeat", "refused"),
        ForcedSeal | Backup | Fork | Restore | Cut | Waiver => ("repeat", "stored"),
        GiveUp | Rescue => ("unknown", "refused"),
    };
    expect_outcome(s, numbered(1, 1), resend);
    expect_outcome(s, numbered(1, 9), "refused");
    s.wait(KEY_SEQ_WAIT_AFTER_A_LOSS + secs(1));
    expect_outcome(s, numbered(1, 9), skip);
}

fn producers(s: &mut Stage, mishap: Mishap) {
    let sending = Sending { pause: ms(100), ..LOSSY };
    let producer = s.add_idempotent_producer(sending);
    mishap.follows(s, STREAM, |s| {
        s.resume(producer);
        s.save_in_every_slot();
        s.pause(producer);
    });
    let doubts_retries = match mishap {
        Move | Salvage | GiveUp | Rescue => false,
        ForcedSeal | Backup | Fork | Restore | Cut | Waiver => true,
    };
    let loss = s.map().last_loss(stream(s, STREAM).id, HashRange::ALL);
    let knows_the_producer = loss.iter().all(|(_, it)| it.last_producer > 0);
    s.expect(
        Promise::Resent,
        knows_the_producer == doubts_retries,
        format_args!("its last loss is {loss:?}"),
    );
    match mishap.makes_a_new_cluster() {
        true => _ = s.add_idempotent_producer(sending),
        false => s.resume(producer),
    }
    s.save_in_every_slot();
    s.expect(Promise::Resent, !s.has_a_batch_twice(), "a batch is stored twice");
}

fn transactions(s: &mut Stage, mishap: Mishap) {
    transact_through(s, mishap);
    let is_torn = match mishap {
        Move | Cut => false,
        ForcedSeal | Backup | Fork | Restore | Salvage | Waiver | GiveUp | Rescue => true,
    };
    s.add_committed_readers(1 << 20);
    s.wait(secs(2));
    let is_refused = s.refusals_of_torn_transactions() > 0;
    s.expect(Promise::Saved, is_refused == is_torn, format_args!("readers are refused: {is_refused}"));
    s.accept_torn_transactions();
    commit_some(s);
}

fn compaction(s: &mut Stage, mishap: Mishap) {
    let parent = transact_through(s, mishap);
    let may_lack_markers = match mishap {
        Move | Salvage => false,
        ForcedSeal | Backup | Fork | Restore | Cut | Waiver | GiveUp | Rescue => true,
    };
    let topic = stream(s, World::TRANSACTIONS).id;
    let below = s.map().markers_lost_below(topic, [(parent, HashRange::ALL, 1)].into_iter());
    let is_right = (below.lowest(HashRange::ALL) > 0) == may_lack_markers;
    s.expect(Promise::Saved, is_right, format_args!("markers may be lost below {below:?}"));
    s.accept_torn_transactions();
    commit_some(s);
    let start = s.map().open_partitions(topic).next().unwrap().start;
    compact(s, World::TRANSACTIONS);
    s.until("compaction gets past the mishap", |it| {
        it.map().clean_below(topic).is_some_and(|clean| clean.lowest(HashRange::ALL) > start)
    });
}

fn groups(s: &mut Stage, mishap: Mishap) {
    let join = |s: &mut Stage| s.add_application(STREAM, Default::default(), UNHURRIED);
    let member = join(s);
    mishap.follows(s, STREAM, |s| {
        s.save(Van(1));
        s.wait(secs(1));
        s.commit_worker(member);
        s.until("it has committed", |it| !it.is_committing(member));
    });
    let new_groups_wait = match mishap {
        ForcedSeal | Move | GiveUp | Rescue => false,
        Backup | Fork | Restore | Cut | Salvage | Waiver => true,
    };
    for expected in [new_groups_wait, false] {
        let request = Request::HasLatelyLostGroups(stream(s, STREAM).id);
        let answer = s.ask(request).unwrap();
        let is_right = matches!(answer, Ok(Response::HasLatelyLostGroups(it)) if it == expected);
        s.expect(Promise::Checkpoints, is_right, format_args!("the answer is {answer:?}"));
        s.administer(AdminChange::AdmitGroups(STREAM.into()));
    }
    let member = if mishap.makes_a_new_cluster() { join(s) } else { member };
    let goes_on = (0..40).any(|_| {
        s.send(Van(1));
        s.comes_true(ms(500), |it| it.has_records_in_hand(member))
    });
    s.expect(Promise::Checkpoints, goes_on, "the group gets no more records");
}

fn checkpoints(s: &mut Stage, mishap: Mishap) {
    let early = s.read(ReaderOptions::default());
    mishap.follows(s, STREAM, |s| {
        let write = s.send(Van(1));
        s.delivered(early, write);
    });
    let (write, late) = (s.send(Van(2)), s.read(ReaderOptions::default()));
    s.delivered(late, write);
    if !mishap.makes_a_new_cluster() {
        s.resume_from_checkpoint(early);
        s.delivered(early, write);
    }
    // A reader is told of every jump, since it cannot tell which have lost nothing.
    let gaps = match mishap {
        ForcedSeal | Move | Backup | Fork | Restore | Cut | Salvage | Waiver | GiveUp | Rescue => 1..=2,
    };
    let told = s.gaps_passed_by(late);
    s.expect(Promise::Checkpoints, gaps.contains(&told.len()), format_args!("a reader is told of {told:?}"));
}

impl Mishap {
    fn makes_a_new_cluster(self) -> bool {
        match self {
            Restore | Cut | Salvage | Waiver => true,
            ForcedSeal | Move | Backup | Fork | GiveUp | Rescue => false,
        }
    }

    /// Has `write` put something in a stream's partition and in its child, and then happens. Gives the parent.
    fn follows(self, s: &mut Stage, name: &str, mut write: impl FnMut(&mut Stage)) -> PartitionId {
        write(s);
        let parent = open(s, name);
        s.administer(AdminChange::Reshard(name.into(), Reshard::Roll(parent)));
        s.until("it has rolled", |it| open(it, name) != parent);
        write(s);
        s.wait(secs(2));
        self.befall(s, name, (parent, open(s, name)));
        let is_listed = |it: &World| it.map().discontinuities().any(|it| played_by(&it.cause) == Some(self));
        s.until("the map lists it", is_listed);
        s.write_through(s.cast_one(s.nodes().filter(|node| s.is_running(*node))));
        parent
    }

    fn befall(self, s: &mut Stage, name: &str, (parent, child): (PartitionId, PartitionId)) {
        match self {
            ForcedSeal => {
                let ([_, a, b], voters) = (s.members(child), s.members::<3>(METADATA));
                s.assume(!voters.contains(&a) || !voters.contains(&b));
                [a, b].into_iter().for_each(|node| s.cut_power(node));
                s.wait(secs(14));
                s.administer(AdminChange::ForceSeal(name.into(), child));
                [a, b].into_iter().for_each(|node| s.start(node));
            }
            Move => {
                let folders = back_up(s);
                put_back(s, &folders, Restoration::Files);
                s.until_healthy();
            }
            Backup => {
                let backups = back_up(s);
                put_back(s, &backups, Restoration::DeclaredBlocks);
                s.nodes().for_each(|node| _ = s.give_up(node).unwrap());
                s.wait(secs(5));
            }
            Fork => {
                let backups = back_up(s);
                s.join();
                (0..4).for_each(|number| s.create(&format!("lost-{number}")));
                s.wait(secs(2));
                put_back(s, &backups, Restoration::Rebooted);
                s.start(NODES);
                expect_problem(s, "the controller changes nothing");
                s.wait(secs(3));
                s.assume(s.map().discontinuities().any(|it| it.cause == Disruption::ClusterForked));
                let leader = s.leader(METADATA);
                s.give_up(leader).unwrap().unwrap();
                s.wait(secs(5));
            }
            Restore | Cut | Salvage | Waiver => {
                s.until("it is archived", |it| it.map().is_archived(parent));
                s.wait(secs(1));
                s.nodes().for_each(|node| s.cut_power(node));
                let is_salvaged = matches!(self, Salvage | Waiver);
                s.nodes().filter(|_| is_salvaged).for_each(|node| s.salvage(node).unwrap());
                match self {
                    Waiver => waive_tables(s, name, child),
                    Restore => s.restore_beside_with(3, World::do_without_tails),
                    _ => s.restore_beside(3),
                }
            }
            GiveUp => {
                s.allow_damage();
                s.nodes().for_each(|node| s.stop(node));
                for node in s.nodes() {
                    let folder = s.back_up(node);
                    _ = folder.remove(FileName::Sealed(parent));
                    folder.sync_folder().unwrap();
                    s.restore(node, &folder, Restoration::Rebooted);
                    s.start(node);
                }
                let is_gone = |it: &World| matches!(it.map().standing(parent), Standing::Sealed(it) if it.ending.is_some_and(|it| it.bytes == 0));
                let is_given_up = (0..20).any(|_| {
                    s.change(AdminChange::ForceSeal(name.into(), parent));
                    s.comes_true(secs(2), is_gone)
                });
                s.expect(Promise::Recovery, is_given_up, "it cannot be given up");
            }
            Rescue => {
                let maps = back_up(s);
                compact(s, name);
                s.until("it is compacted", |it| it.map().generation(parent).is_some());
                let files = back_up(s);
                files.iter().for_each(|disk| _ = disk.remove(FileName::Sealed(child)));
                mix(s, &maps, &files);
                ask_to_keep(s, &[parent]);
            }
        }
    }
}

/// The restore finds the child's salvaged objects, and the heir does not until it has gone on without them.
fn waive_tables(s: &mut Stage, name: &str, child: PartitionId) {
    let mut objects = s.objects_in("data/");
    objects.retain(|it| matches!(Name::parse(it), Some(Name::Data(id, _)) if id == child));
    s.restore_beside_with(3, |new| new.hold_store_requests("data", secs(1)));
    let bytes = Vec::from_iter(objects.iter().map(|object| s.replace_object(object, None)));
    s.hold_store_requests("data", secs(0));
    s.wait(secs(5));
    s.administer(AdminChange::ForceSeal(name.into(), child));
    s.wait(secs(2));
    objects.iter().zip(bytes).for_each(|(object, bytes)| _ = s.replace_object(object, Some(bytes)));
}

/// A job is in the middle of its transactions at the roll, and at the mishap. Gives the parent.
fn transact_through(s: &mut Stage, mishap: Mishap) -> PartitionId {
    s.create_transactions_topic((2, 1), Default::default()).unwrap();
    let job = s.add_transactor(JOB);
    let parent = mishap.follows(s, World::TRANSACTIONS, |s| {
        let before = s.transactions_committed();
        s.resume(job);
        s.until("it commits", |it| it.transactions_committed() > before && it.has_undecided_records());
        s.pause(job);
    });
    match mishap.makes_a_new_cluster() {
        true => _ = s.inherit_transactions(),
        false => s.resume(job),
    }
    parent
}

/// Then every reader must get to the end.
fn commit_some(s: &mut Stage) {
    let before = s.transactions_committed();
    s.add_transactor(Transacting { id: "later", ..JOB });
    s.until("a transaction commits", |it| it.transactions_committed() > before + 2);
    s.finish_topic_clients().unwrap();
}

fn compact(s: &mut Stage, name: &str) {
    let mut settings = stream(s, name).settings.clone();
    settings.added.compaction = Compaction { tombstone_life: secs(600), ..EAGER };
    s.administer(AdminChange::ConfigureStream(name.into(), settings));
}

fn stream<'a>(world: &'a World, name: &str) -> &'a Stream {
    world.map().stream_named(name).unwrap()
}

fn open(world: &World, name: &str) -> PartitionId {
    world.map().open_partitions(stream(world, name).id).next().unwrap().id
}
