//! The cuts of `DeleteRecords` are in each slot's log, so no leader's answer depends on its own map.

use tidelog_protocol::wire::{AdminChange, Request, Response, SlotCut};
use tidelog_protocol::{LogId, PartitionId};
use tidelog_sim::Sending;

use crate::script::*;
use crate::topics::LOSSY;

fn starts(s: &mut Stage, partition: PartitionId) -> Vec<(u32, u64)> {
    let call = s.call(Request::SlotEnds(partition));
    s.until("its leader answers", |world| world.reply(call).is_some());
    match s.reply(call) {
        Some(Ok(Response::SlotEnds(ends))) => ends.starts.clone(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_leader_whose_map_is_old_gives_a_slots_start() {
    Scenario::of(7, 1).with_slots(2).play(|s| {
        s.add_idempotent_producer(Sending { loss: 0.0, pause: ms(20), ..LOSSY });
        (0..4).for_each(|_| s.save_in_every_slot());
        let [leader, followers @ ..]: [usize; 3] = s.members(P1);
        s.assume(followers.iter().all(|node| !s.map().voters().contains(&s.id_of(*node).unwrap())));
        let delays = followers.map(|node| s.hold(map_news().to(node)));
        let cut = SlotCut { slot: 1, slot_offset: 3, offset: 3, deletes: true };
        let id = s.map().stream_named(STREAM).unwrap().id;
        s.administer(AdminChange::DeleteRecords(STREAM.into(), id, vec![cut]));
        let is_logged = (0..20).any(|_| {
            s.wait(ms(20));
            starts(s, P1) == [(1, 3)]
        });
        s.expect(Promise::Saved, is_logged, "the leader has not logged the cut");

        s.kill(leader);
        let successor = s.successor(LogId::Partition(P1), leader);
        s.assume(s.map_on(successor).is_some_and(|map| map.stream(id).unwrap().slot_start(1) == 0));
        let given = starts(s, P1);
        s.expect(Promise::Saved, given == [(1, 3)], format_args!("the next leader gives {given:?}"));
        delays.into_iter().for_each(|delay| s.release(delay));
        s.start(leader);
    });
}
