//! On busy disks light callers go ahead of heavy ones, and only some of a caller's batches are refused. No order may suffer.

use tidelog_sim::{Conduct, Sending};

use crate::busy_disks::at_full_size;
use crate::script::*;

const OVERTAKEN: &str = "light caller went ahead of a busy disk's queue";

/// Disks are narrow, or their syncs are slow.
fn on_busy_disks(scenario: impl Fn() -> Scenario, script: impl Fn(&mut Stage)) {
    for (bytes_per_ms, sync) in [(1000, ms(1)), (4000, ms(200))] {
        scenario().variant(format!("syncs of {sync:?}")).play(|s| {
            s.nodes().for_each(|node| s.throttle_disk(node, bytes_per_ms));
            s.slow_all_disks(sync);
            script(s);
            s.slow_all_disks(ms(1));
            s.nodes().for_each(|node| s.repair_disk(node));
        });
    }
}

/// A caller that dials again has batches in the queue under two names.
fn disturb(s: &mut Stage, callers: &[Host], mut go_on: impl FnMut(&mut Stage)) {
    let mut victim = None;
    for step in 0..12 {
        go_on(s);
        s.break_connections(callers[step % callers.len()], Closing::Reset);
        match step {
            3 => _ = s.split(P1),
            7 => victim = s.leader_of(P2.into()).inspect(|node| s.kill(*node)),
            10 => victim.into_iter().for_each(|node| s.start(node)),
            _ => {}
        }
    }
}

#[test]
fn producers_that_are_light_and_heavy_by_turns_keep_their_order() {
    on_busy_disks(
        || at_full_size(4, 2).reaches(OVERTAKEN),
        |s| {
            let before = s.clients().count();
            let producers: Vec<_> = (0..6).map(|n| s.write_through(n % 2)).collect();
            s.give_receipts(producers[0]);
            s.give_receipts(producers[3]);
            let (callers, mut count) = (Vec::from_iter(s.clients().skip(before)), 0u32);
            disturb(s, &callers, |s| {
                for _ in 0..40 {
                    for (n, producer) in (0..).zip(&producers) {
                        count += 1;
                        let is_heavy = (count / 300 + n) % 3 == 0 && count % 7 != 0;
                        let padding_bytes = if is_heavy { 60_000 } else { 0 };
                        let deadline = (n >= 4 && count % 5 == 0).then_some(ms(1500));
                        let van = Van(n * 10 + count / 6 % 10);
                        s.write(*producer, Reading { padding_bytes, ..van.into() }, deadline);
                    }
                    s.wait(ms(20));
                }
            });
        },
    );
}

#[test]
fn kafkas_producers_keep_their_order_with_an_id_and_without() {
    on_busy_disks(
        || at_full_size(4, 2).with_slots(4).reaches_by_chance(OVERTAKEN),
        |s| {
            let mut callers = Vec::new();
            for (padding_bytes, pause) in [(40_000, ms(150)), (4000, ms(100)), (0, ms(100))] {
                for conduct in [None, Some(Conduct::Overtaking), Some(Conduct::InOrder)] {
                    let id = conduct.and_then(|_| s.issue_producer_id());
                    let conduct = conduct.unwrap_or(Conduct::Overtaking);
                    let sending = Sending { id, pause, timeout: secs(3), loss: 0.02, padding_bytes, conduct };
                    callers.push(s.add_slot_producer(sending));
                }
            }
            s.add_native_producer(ms(50));
            disturb(s, &callers, |s| s.wait(ms(800)));
        },
    );
}

#[test]
fn a_batch_without_an_id_outwaits_a_busy_leader() {
    at_full_size(3, 2).with_slots(4).on_seeds(2).play(|s| {
        s.wait(secs(3));
        let (pause, timeout, conduct) = (ms(2), secs(1), Conduct::Patient);
        s.add_slot_producer(Sending { id: None, pause, timeout, loss: 0.0, padding_bytes: 4000, conduct });
        // Disks that became narrow at once would cost the partitions their leaders.
        for bytes_per_ms in [16_000, 8000, 4000, 2000, 1000, 1000] {
            s.nodes().for_each(|node| s.throttle_disk(node, bytes_per_ms));
            s.wait(secs(3));
        }
        s.nodes().for_each(|node| s.repair_disk(node));
    });
}

/// Its batches are in overtime, and those of a producer with an id are timing out beside them.
fn add_patient_producer(s: &mut Stage, conduct: Conduct) {
    s.wait(secs(3));
    let (pause, timeout) = (ms(2), secs(1));
    let patient = Sending { id: None, pause, timeout, loss: 0.0, padding_bytes: 4000, conduct };
    let id = s.issue_producer_id();
    s.add_slot_producer(patient);
    s.add_slot_producer(Sending { id, pause: ms(100), conduct: Conduct::InOrder, ..patient });
}

fn lose_leader_of_narrow_disks(s: &mut Stage, conduct: Conduct, steps: &[u64], fault: &str) {
    add_patient_producer(s, conduct);
    for bytes_per_ms in steps {
        s.nodes().for_each(|node| s.throttle_disk(node, *bytes_per_ms));
        s.wait(secs(3));
    }
    let leader = s.leader(P1);
    match fault {
        "killed" => s.kill(leader),
        "frozen" => s.pause(Host::Node(leader)),
        _ => s.isolate(leader),
    }
    s.wait(secs(6));
    s.nodes().for_each(|node| s.repair_disk(node));
}

#[test]
fn a_batch_without_an_id_outwaits_the_loss_of_a_busy_leader() {
    for fault in ["killed", "frozen", "cut off"] {
        let scenario = at_full_size(3, 2).with_slots(4).variant(fault.into());
        scenario
            .play(|s| lose_leader_of_narrow_disks(s, Conduct::Patient, &[16_000, 8000, 4000, 4000], fault));
    }
}

/// On disks that are this narrow the election can take over 6 s, which would end any overtime.
#[test]
fn a_batch_without_an_id_that_is_kept_outwaits_a_slow_failover() {
    let scenario = at_full_size(3, 2).with_slots(4).variant("killed".into());
    scenario
        .play(|s| lose_leader_of_narrow_disks(s, Conduct::Kept, &[16_000, 8000, 4000, 2000, 1000], "killed"));
}
