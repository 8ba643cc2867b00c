//! Links between nodes that carry less than is asked of them. See `journal/bugs/thin-links-carried-only-repeats.md`.

use std::time::Duration;

use tidelog_node::Gist;
use tidelog_protocol::wire::{self, AdminChange};
use tidelog_sim::{Answer, Conditions, Producer, WriteId};

use crate::script::*;

const MEGABYTE: usize = 1_000_000;

fn large(van: u32, padding_bytes: usize) -> Reading {
    Reading { padding_bytes, ..Van(van).into() }
}

fn narrow_all(s: &mut Stage, bytes_per_ms: u64) {
    let nodes: Vec<_> = s.nodes().collect();
    s.narrow(&nodes, &nodes, bytes_per_ms);
}

#[track_caller]
fn expect_saved_within(s: &mut Stage, write: WriteId, limit: Duration) {
    let is_saved = s.comes_true(limit, |world| matches!(world.answer(write), Some(Answer::Saved(..))));
    s.expect(Promise::Majority, is_saved, format_args!("{write} is not saved within {limit:?}"));
}

#[test]
fn a_large_record_reaches_a_follower_behind_a_narrow_link() {
    Scenario::of(3, 1).play(|s| {
        let [leader, far, other] = s.members(P1);
        s.narrow(&[leader, other], &[far], 250);
        s.write_through(leader);
        s.save(large(1, MEGABYTE));
        s.wait(secs(20));
        s.kill(other);
        s.save(Van(2));
    });
}

/// It takes 8 s to cross a link, and may have to cross three.
#[test]
fn a_large_record_is_saved_when_every_link_is_narrow() {
    for nodes in [3, 6] {
        Scenario::of(nodes, 1).play(|s| {
            let leader = s.leader(P1);
            let entry_node = s.cast_one(s.nodes().rev().filter(|node| *node != leader));
            narrow_all(s, 125);
            s.write_through(entry_node);
            let write = s.send(large(1, MEGABYTE));
            expect_saved_within(s, write, secs(40));
        });
    }
}

#[test]
fn a_large_record_is_saved_though_its_producer_goes_from_node_to_node() {
    Scenario::of(6, 1).play(|s| {
        narrow_all(s, 125);
        let write = s.send(large(1, MEGABYTE));
        expect_saved_within(s, write, secs(40));
    });
}

/// Its bytes keep coming, so it is never silent.
#[test]
fn a_leader_whose_links_only_trickle_is_replaced() {
    Scenario::of(3, 1).play(|s| {
        let [leader, one, other] = s.members(P1);
        s.write_through(one);
        s.save(Van(1));
        s.narrow(&[leader], &[one, other], 2);
        s.save(large(1, 200_000));
        // What is on its way would not arrive any sooner once the links have healed.
        s.calm();
        s.break_connections(Host::Node(leader), Closing::Reset);
    });
}

/// Offers 5 MB a second, and gives the longest that a light writer of another stream waits, and the bytes saved.
fn flood(s: &mut Stage, flooder: Producer, seconds: u32) -> (Duration, usize) {
    const RECORD_BYTES: usize = 10_000;
    let light = s.add_gateway(&["light"], Default::default(), None)[0];
    let (mut heavy, mut probes, mut saved, mut saved_at) = (Vec::new(), Vec::new(), 0, s.now());
    for round in 0..seconds * 10 {
        heavy.extend((0..50).flat_map(|van| s.write(flooder, large(van, RECORD_BYTES), None)));
        probes.extend(s.write(light, Van(round), None));
        s.wait(ms(100));
        let before = heavy.len();
        heavy.retain(|write| s.answer(*write).is_none());
        saved += before - heavy.len();
        saved_at = if heavy.len() < before { s.now() } else { saved_at };
        s.expect(Promise::Majority, s.now() - saved_at < secs(5), "nothing of the flood is saved for 5 s");
    }
    s.wait(secs(5));
    let longest = probes.iter().map(|write| s.wait_of(*write).unwrap_or(secs(3600))).max();
    (longest.unwrap_or_default(), saved * RECORD_BYTES)
}

#[test]
fn overload_on_thin_links_only_slows_the_flood_down() {
    for (nodes, partitions) in [(3, 4), (3, 32), (6, 4)] {
        Scenario::of(nodes, partitions).play(|s| {
            s.create("light");
            let flooder = s.write_through(0);
            narrow_all(s, 500);
            let (longest, saved_bytes) = flood(s, flooder, 20);
            s.expect(Promise::Majority, longest < secs(5), format_args!("a light writer waits {longest:?}"));
            let is_used = saved_bytes > 5 * MEGABYTE;
            s.expect(Promise::Majority, is_used, format_args!("only {saved_bytes} bytes are saved"));
        });
    }
}

/// Round trips grow and shrink, as they do in queues, while the controller tries to give a node its share again.
#[test]
fn leaders_are_not_moved_for_balance_over_congested_links() {
    Scenario::of(3, 8).play(|s| {
        let [entry_node, _, idle] = s.members(METADATA);
        s.write_through(entry_node);
        s.stop(idle);
        s.start(idle);
        let fill_and_empty = |s: &mut Stage| {
            for (delay, rounds) in [(ms(0), 4), (ms(180), 8)] {
                s.nodes().for_each(|node| s.slow_sending(node, delay));
                for _ in 0..rounds {
                    (0..32).for_each(|van| _ = s.send(Van(van)));
                    s.wait(ms(100));
                }
            }
        };
        (0..2).for_each(|_| fill_and_empty(s));
        let orders = s.count(Mail::about(|gist| matches!(gist, Gist::TransferLeadership)));
        let campaigns = s.count(votes());
        (0..15).for_each(|_| fill_and_empty(s));
        s.expect(Promise::Majority, campaigns.get() == 0, "an election is held across a congested link");
        s.assume(orders.get() > 0);
    });
}

fn write_beside_a_flood(s: &mut Stage, bytes_per_ms: u64) {
    s.create("light");
    let flooder = s.write_through(0);
    narrow_all(s, bytes_per_ms);
    let (longest, _) = flood(s, flooder, 20);
    s.expect(Promise::Majority, longest < secs(5), format_args!("a light writer waits {longest:?}"));
}

/// On these seeds its leader was deposed, and each step of the election waited for three frames.
#[test]
fn a_light_writer_waits_behind_no_queue_of_frames_on_thin_links() {
    let scenario = Scenario::of(3, 4).skipping(9).on_seeds(2).reaches("a link was found to be thin");
    scenario.play(|s| write_beside_a_flood(s, 500));
}

/// One frame takes a second. Most seeds show it, and it ends at the first.
#[test]
#[should_panic(expected = "Majority")]
fn known_issue_a_flood_of_thin_links_can_hold_a_light_writer_for_over_five_seconds() {
    Scenario::of(3, 4).on_seeds(200).play(|s| write_beside_a_flood(s, 250));
}

/// Its dozen connections carry about 100 kbit/s in all. Some have so little to carry that no queue would show it.
#[test]
fn a_leader_whose_link_falls_to_a_trickle_of_small_records_is_replaced_in_time() {
    Scenario::of(5, 6).on_seeds(40).play(|s| {
        let mut fleet = Fleet::start(s, 6, 1);
        fleet.send_for(s, secs(1));
        let leader = s.leader(P1);
        let others: Vec<_> = s.nodes().filter(|node| *node != leader).collect();
        s.split(P1);
        s.wait(ms(2));
        s.narrow(&[leader], &others, 1);
        s.narrow(&others, &[leader], 1);
        s.clients().for_each(|client| s.narrow_to_client(leader, client, 1));
        let writes = fleet.send_for(s, secs(1));
        fleet.send_for(s, secs(5));
        let are_saved = writes.iter().all(|write| s.wait_of(*write).is_some_and(|wait| wait <= secs(5)));
        s.expect(Promise::Majority, are_saved, "a write waits for over 5 s");
        s.calm();
        s.break_connections(Host::Node(leader), Closing::Reset);
    });
}

/// Three nodes that each lead a partition which the other two do not hold, if there are any.
fn three_leaders_apart(s: &mut Stage) -> [usize; 3] {
    let open =
        Vec::from_iter(s.map().streams().flat_map(|it| s.map().open_partitions(it.id)).map(|it| it.id));
    let (groups, count) = (Vec::from_iter(open.into_iter().map(|it| s.members::<3>(it))), s.nodes().count());
    let mut trios = (0..count).rev().flat_map(|c| (0..c).flat_map(move |b| (0..b).map(move |a| [a, b, c])));
    let leads_alone = |node: &usize, trio: &[usize; 3]| {
        groups.iter().any(|[leader, rest @ ..]| leader == node && !rest.iter().any(|it| trio.contains(it)))
    };
    let found = trios.find(|trio| trio.iter().all(|node| leads_alone(node, trio)));
    s.assume(found.is_some());
    found.unwrap()
}

/// Has the links from `thin` trickle, and gives a van for each partition that one of them leads and no other is in.
fn vans_led_by<const N: usize>(s: &mut Stage, thin: [usize; N]) -> [Vec<Van>; N] {
    let rest: Vec<_> = s.nodes().filter(|node| !thin.contains(node)).collect();
    s.write_through(rest[0]);
    s.save_everywhere();
    let mut vans = thin.map(|_| Vec::new());
    let open: Vec<_> =
        s.map().streams().flat_map(|it| s.map().open_partitions(it.id)).map(|it| it.id).collect();
    for partition in open {
        let [leader, followers @ ..] = s.members::<3>(partition);
        if let Some(at) = thin.iter().position(|node| *node == leader)
            && followers.iter().all(|node| rest.contains(node))
        {
            vans[at].push(s.van_in(partition));
        }
    }
    s.narrow(&thin, &rest, 2);
    vans
}

fn save_large(s: &mut Stage, vans: &[Van]) {
    let writes: Vec<_> = vans.iter().map(|van| s.send(large(van.0, 100_000))).collect();
    let are_saved = s.comes_true(secs(5), |world| writes.iter().all(|it| world.answer(*it).is_some()));
    s.expect(Promise::Majority, are_saved, "a write waits for a leader whose links trickle");
}

fn widen<const N: usize>(s: &mut Stage, thin: [usize; N]) {
    s.calm();
    thin.into_iter().for_each(|node| s.break_connections(Host::Node(node), Closing::Reset));
}

/// Each has a long frame on its way, which must not excuse the other's.
#[test]
fn two_leaders_whose_links_begin_to_trickle_together_are_replaced() {
    Scenario::of(5, 32).play(|s| {
        let voters = s.members::<3>(METADATA);
        let thin = [voters[0], s.outsider(METADATA)];
        let vans = vans_led_by(s, thin);
        save_large(s, &vans.concat());
        widen(s, thin);
    });
}

#[test]
fn each_leader_in_a_zone_whose_link_trickles_is_replaced() {
    Scenario::of(6, 16).in_zones(3).play(|s| {
        let thin = [0, 3];
        vans_led_by(s, thin).iter().for_each(|vans| save_large(s, vans));
        widen(s, thin);
    });
}

#[test]
fn a_third_leader_in_a_zone_whose_link_trickles_is_replaced() {
    Scenario::of(9, 64).in_zones(3).play(|s| {
        let thin = [0, 3, 6];
        let vans = vans_led_by(s, thin);
        s.assume(vans.iter().all(|vans| !vans.is_empty()));
        vans.iter().for_each(|vans| {
            save_large(s, &vans[..1]);
            s.wait(secs(1));
        });
        widen(s, thin);
    });
}

/// The first one's frame is still on its way, as it would be if every link were that thin.
#[test]
fn a_second_leader_whose_links_trickle_is_not_excused_by_the_first() {
    Scenario::of(5, 32).play(|s| {
        let thin = [s.members::<3>(METADATA)[0], s.outsider(METADATA)];
        vans_led_by(s, thin).iter().for_each(|vans| {
            save_large(s, vans);
            s.wait(secs(1));
        });
        widen(s, thin);
    });
}

#[test]
fn a_third_leader_whose_links_trickle_is_replaced() {
    Scenario::of(7, 64).on_seeds(20).play(|s| {
        let thin = three_leaders_apart(s);
        let vans = vans_led_by(s, thin);
        s.assume(vans.iter().all(|vans| !vans.is_empty()));
        vans.iter().for_each(|vans| {
            save_large(s, &vans[..1]);
            s.wait(secs(1));
        });
        widen(s, thin);
    });
}

/// It takes 10 s to cross once. Records come all at once, or one by one before the first is answered.
#[test]
fn a_backlog_with_deadlines_crosses_a_thin_link_only_once() {
    for (partitions, pause) in [(1, ms(0)), (1, ms(1)), (8, ms(0)), (8, ms(1))] {
        Scenario::of(3, partitions).variant(format!("{partitions} partitions, {pause:?} apart")).play(|s| {
            let producer = s.write_through(0);
            s.save(Van(0));
            s.set_conditions(Conditions { bytes_per_ms: 32, latency: ms(100), ..Conditions::FAIR });
            narrow_all(s, Conditions::FAIR.bytes_per_ms);
            // The nodes must get used to that distance.
            s.wait(secs(10));
            let writes = Vec::from_iter((0..300).map(|van| {
                s.wait(pause);
                s.write(producer, large(van, 1000), Some(secs(13)))
                    .expect("that is too little to fill a buffer")
            }));
            writes.into_iter().for_each(|write| expect_saved_within(s, write, secs(13)));
        });
    }
}

/// One of three nodes is down, so each signal also takes detours to it. See `journal/bugs/repeated-opens-filled-a-thin-link.md`.
#[test]
fn many_rolls_at_once_do_not_fill_thin_links_with_repeats() {
    Scenario::of(3, 32).play(|s| {
        let numbered = (0..500).map(|van| Reading { key_seq: Some(1), ..Van(van).into() });
        for write in Vec::from_iter(numbered.map(|reading| s.send(reading))) {
            s.saved(write);
        }
        let [leader, _, down] = s.members(METADATA);
        s.kill(down);
        s.write_through(leader);
        s.wait(secs(3));
        s.save_everywhere();
        narrow_all(s, 130);
        let stream = s.map().stream(s.map().last_stream()).unwrap().clone();
        let parents = Vec::from_iter(s.map().open_partitions(stream.id).map(|it| it.id));
        for id in &parents {
            s.change(AdminChange::Reshard(stream.name.clone(), wire::Reshard::Roll(*id)));
        }
        for van in 1000..1050 {
            let write = s.send(Van(van));
            expect_saved_within(s, write, secs(5));
            s.wait(ms(100));
        }
        let have_rolled = s.map().open_partitions(stream.id).all(|it| !parents.contains(&it.id));
        s.expect(Promise::Scenario, have_rolled, "some partition has not rolled");
    });
}
