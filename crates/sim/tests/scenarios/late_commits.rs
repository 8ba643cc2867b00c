//! A transaction's records are kept, and the partition that has its marker is lost.

use tidelog_control::COORDINATOR_SHARDS;
use tidelog_protocol::wire::{Act, AdminChange, AdminRequest, Consent, Nonce, OldCommits, Request, Reshard};
use tidelog_protocol::{LogId, PartitionId, StreamSettings};
use tidelog_sim::Transacting;

use crate::script::*;

const JOB: Transacting =
    Transacting { id: "job", pause: ms(200), timeout: secs(600), aborts: 0.0, stalls: 0.0, value_bytes: 8 };

fn restore_after_a_late_commit(settings: &StreamSettings, loses_the_slot_first: bool) {
    let scenario = Scenario::of(3, 1).with_store().losing_records();
    scenario.reaches("a slot was told of a commit that it had lost").play(|s| {
        let first = s.create_transactions_topic((1, 1), settings.clone()).unwrap()[0];
        let job = s.add_transactor(JOB);
        s.until("it has written", |it| it.has_undecided_records());
        s.until("it asks to commit", |it| !it.has_undecided_records());
        s.cut(&[job], &[0, 1, 2].map(Host::Node));
        let child = s.rolled(first);
        s.until("it is archived", |it| it.map().is_archived(first));
        if loses_the_slot_first {
            let [holder] = s.members(child);
            s.cut_power(holder);
        }
        s.reconnect_all();
        s.until("it has committed", |it| it.transactions_committed() > 0);
        s.pause(job);
        // Until a catalogue has that.
        s.wait(secs(15));
        s.assume(!s.map().is_archived(child));
        s.nodes().for_each(|node| s.cut_power(node));

        s.restore_beside_with(3, World::do_without_tails);
        s.inherit_transactions();
        s.expect(Promise::Scenario, s.transactions_committed() == 1, "no reader is owed the commit");
        // Asked for in this way, it excuses no reader.
        s.administer(AdminChange::AcceptTornTransactions(World::TRANSACTIONS.into()));
        s.add_transactor(JOB);
        s.until("another commits", |it| it.transactions_committed() > 1);
        s.add_committed_readers(1 << 20);
        s.finish_topic_clients().unwrap();
    });
}

#[test]
fn a_restore_keeps_a_commit_whose_marker_was_not_archived() {
    restore_after_a_late_commit(&StreamSettings::default(), false);
}

#[test]
fn a_restore_keeps_a_commit_that_its_slot_never_heard_of() {
    restore_after_a_late_commit(&StreamSettings { replicas: 1, ..StreamSettings::default() }, true);
}

/// Each of these transactions commits one offset of its own, in a group whose shard need not be its coordinator's.
#[test]
fn every_catalogue_has_the_offsets_of_just_the_transactions_that_it_calls_committed() {
    Scenario::of(5, 1).with_store().with_nodes(|it| it.control.catalogue_every = ms(200)).play(|s| {
        s.create_transactions_topic((4, 2), StreamSettings::default()).unwrap();
        for id in ["a", "b", "c", "d"] {
            s.add_transactor(Transacting { id, pause: ms(10), aborts: 0.2, ..JOB });
        }
        let (mut last, mut whole) = (0, 0);
        for turn in 0..=COORDINATOR_SHARDS {
            let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
            let open = s.map().open_partitions(topic).next().unwrap().id;
            s.change(AdminChange::Reshard(World::TRANSACTIONS.into(), Reshard::Roll(open)));
            let victim =
                s.leader(if turn < COORDINATOR_SHARDS { LogId::CoordinatorShard(turn) } else { METADATA });
            for step in 0..60 {
                match step {
                    20 => s.kill(victim),
                    40 => s.start(victim),
                    _ => s.wait(ms(40)),
                }
                let is_new = std::mem::replace(&mut last, s.last_catalogue()) != last;
                let catalogue = is_new.then(|| s.newest_catalogue()).flatten();
                let Some(catalogue) = catalogue.filter(|it| it.silent_shards.is_empty()) else {
                    continue;
                };
                let mut commits = catalogue.commits();
                commits.settle();
                let committed: u64 = commits.transactions.iter().map(|run| run.more + 1).sum();
                let topics = commits.kafka.iter().flat_map(|(_, topics)| topics.values());
                let offsets = topics.map(|it| it.slots.len() as u64).sum::<u64>();
                s.expect(
                    Promise::Saved,
                    offsets == committed,
                    format_args!("{committed} commits have {offsets} offsets"),
                );
                whole += usize::from(committed > 0);
            }
        }
        s.expect(Promise::Recovery, whole >= 20, format_args!("only {whole} catalogues have every shard"));
    });
}

/// Says why it is refused, if it is.
fn give_up(s: &mut Stage, (id, holder): (PartitionId, usize), hides_old_commits: bool) -> Option<String> {
    let consent = Consent { act: Act::GiveUpHistory, lost: vec![s.address_of(holder)], partitions: None };
    let old_commits = if hides_old_commits { OldCommits::Hide } else { OldCommits::Keep };
    let change = AdminChange::ForceSealAsAgreed(World::TRANSACTIONS.into(), id, consent.into(), old_commits);
    s.allow_force();
    let nonce = Nonce(2 * id.0 + u64::from(hides_old_commits));
    s.ask(Request::Admin(AdminRequest::Change(nonce, change, None))).unwrap().err().map(|it| it.to_string())
}

#[test]
fn a_slots_ninth_gap_is_refused_with_what_it_would_hide_unless_the_operator_insists() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let settings = StreamSettings { replicas: 1, ..StreamSettings::default() };
        let topic = s.create_transactions_topic((1, 1), settings).unwrap()[0];
        let topic = s.map().stream_of(topic).unwrap();
        s.add_transactor(JOB);
        let mut first_gap = None;
        for gap in 1..=9 {
            let committed = s.transactions_committed();
            s.until("another commits", |it| it.transactions_committed() > committed);
            let open = s.map().open_partitions(topic).next().unwrap().clone();
            let [holder] = s.members(open.id);
            s.rolled(open.id);
            s.finalized(open.id);
            s.cut_power(holder);
            s.wait(secs(20));
            let place = format!("below offset {}", first_gap.get_or_insert(open.start));
            let refusal = give_up(s, (open.id, holder), false);
            let is_right = refusal.as_ref().map_or(gap < 9, |why| gap == 9 && why.contains(&place));
            s.expect(Promise::Saved, is_right, format_args!("gap {gap} is refused with {refusal:?}"));
            if gap == 9 {
                let refusal = give_up(s, (open.id, holder), true);
                s.expect(
                    Promise::Recovery,
                    refusal.is_none(),
                    format_args!("it is still refused: {refusal:?}"),
                );
            }
            s.start(holder);
            s.accept_torn_transactions();
        }
    });
}
