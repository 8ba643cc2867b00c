//! The store has all that a restore would need, throughout a round.

use super::written;
use crate::compaction::{Moment, cluster, reach};
use crate::script::*;

#[test]
fn an_absorbed_partitions_object_stays_until_the_store_has_its_absorbers() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = written(s, 2);
        let objects = Vec::from_iter(topic.sealed(s).into_iter().map(|id| (id, s.object_of(id).unwrap())));
        topic.configure(s, |it| it.added.compaction.is_on = true);
        let round = reach(s, Moment::Made);
        let absorbed = &objects.iter().find(|(id, _)| *id == round.targets[0].members[1].id).unwrap().1;
        let name = tidelog_tiering::Name::Data(round.targets[0].id(), round.attempt.unwrap()).to_string();
        s.replace_object(&name, None);
        let has = |it: &World, name: &String| it.copy_store().contains_key(name);
        s.until("the absorbed partition's object is deleted", |it| !has(it, absorbed));
        let is_safe = s.object_of(round.targets[0].id()).is_some_and(|name| has(s, &name));
        s.expect(Promise::Saved, is_safe, "the store has neither object");
    });
}

#[test]
fn a_round_does_not_make_archiving_look_late() {
    cluster(3).with_store().play(|s| {
        let topic = written(s, 2);
        s.wait(secs(30));
        topic.configure(s, |it| it.added.compaction.is_on = true);
        s.until("a round is committed", |it| it.map().unarchived().len() > 0);
        let oldest = s.map().awaiting_the_store().next();
        s.expect(
            Promise::Recovery,
            oldest.is_none(),
            format_args!("{oldest:?} is said to wait for the store"),
        );
    });
}

#[test]
fn no_archived_object_is_replaced_by_one_that_only_a_replica_of_the_bucket_has() {
    cluster(3).with_store().play(|s| {
        let topic = written(s, 2);
        topic.configure(s, |it| it.added.compaction.is_on = true);
        s.until("a round begins", |it| !it.map().rounds().is_empty());
        let round = s.map().rounds().values().next().unwrap().clone();
        let (worker, id) = (s.node_of(round.worker).unwrap(), round.targets[0].id());
        s.give_own_store(worker, false);
        s.replace_object("none", None);
        let is_lacking =
            |it: &World| it.object_of(id).is_none_or(|name| !it.objects_in("data/").contains(&name));
        let would_be_lost = s.comes_true(secs(5), is_lacking);
        s.expect(Promise::Saved, !would_be_lost, "a restore would lack a partition that was archived");
        s.share_store(worker);
        let is_compacted = s.comes_true(secs(60), |it| it.map().generation(id).is_some());
        s.expect(Promise::Recovery, is_compacted && !is_lacking(s), "compaction does not go on");
    });
}
