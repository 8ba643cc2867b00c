//! Backups, restores and forced seals of a compacted topic delete no file whose replacement may be lost, and keep what is left.

mod archiving;
mod backups;
mod damage;
mod old_disks;
mod restores;

use tidelog_control::Standing;
use tidelog_protocol::wire::{Act, AdminChange, Consent, OldCommits, Reshard};
use tidelog_protocol::{Compaction, Partition, PartitionId};

pub use self::backups::mix;
use crate::compaction::{EAGER, TOPIC, Topic};
use crate::script::*;

const RESCUED: &str = "a partition was rescued from another generation";
const OFF: Compaction = Compaction { is_on: false, tombstone_life: secs(600), ..EAGER };

fn sealed(world: &World, id: PartitionId) -> Partition {
    let Standing::Sealed(it) = world.map().standing(id) else { panic!("p{id} is not sealed") };
    it.clone()
}

fn end(world: &World, id: PartitionId) -> u64 {
    sealed(world, id).ending.unwrap().offset
}

fn roll_all(s: &mut Stage, topic: &Topic) {
    topic
        .open(s)
        .into_iter()
        .for_each(|id| s.administer(AdminChange::Reshard(TOPIC.into(), Reshard::Roll(id))));
}

/// Each range has so many sealed partitions, which are old enough to be absorbed. Compaction is off, and nothing more is written.
fn written(s: &mut Stage, rolls: usize) -> Topic {
    let topic = Topic::start(s, OFF);
    for turn in 1..=rolls {
        s.wait(secs(2));
        topic.log.set_paused(turn == rolls);
        s.wait(ms(500));
        roll_all(s, &topic);
    }
    s.wait(secs(5));
    topic
}

fn compact(s: &mut Stage, topic: &Topic) {
    topic.configure(s, |it| it.added.compaction.is_on = true);
    let is_done = |it: &World| topic.sealed(it).iter().all(|id| it.map().generation(*id).is_some());
    s.until("all is compacted", is_done);
}

fn keep_what_is_left(s: &mut Stage, ids: &[PartitionId]) {
    ask_to_keep(s, ids);
    s.accept_torn_transactions();
    s.until_healthy();
}

pub fn ask_to_keep(s: &mut Stage, ids: &[PartitionId]) {
    for _ in 0..8 {
        for id in ids {
            let consent = Consent { act: Act::KeepTo(0), lost: Default::default(), partitions: None };
            let topic =
                s.map().stream_of(*id).and_then(|it| s.map().stream(it)).map_or(TOPIC, |it| &it.name).into();
            s.change(AdminChange::ForceSealAsAgreed(topic, *id, Box::new(consent), OldCommits::Keep));
        }
        s.wait(secs(2));
    }
}

/// Demands that a forced seal brings back each sealed partition up to its end, and that a scan then finds every latest value.
#[track_caller]
fn expect_all_rescued(s: &mut Stage, topic: &Topic, ends: &[(PartitionId, u64)]) {
    keep_what_is_left(s, &Vec::from_iter(ends.iter().map(|it| it.0)));
    let kept = Vec::from_iter(ends.iter().map(|(id, _)| (*id, end(s, *id))));
    s.expect(Promise::Saved, kept == ends, format_args!("of {ends:?}, only {kept:?} is kept"));
    let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
    s.expect(Promise::Saved, scanned >= Some(live), format_args!("a scan has {scanned:?} of {live}"));
}
