//! A producer has had news of its stream, and yet has a route to a partition that has expired.

use tidelog_client::machine::PoolOptions;
use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_protocol::{PartitionId, StreamSettings};
use tidelog_sim::Host;

use crate::script::*;

const LATER: &str = "trips";

fn open(s: &Stage, stream: &str) -> Vec<PartitionId> {
    let stream = s.map().stream_named(stream).unwrap().id;
    s.map().open_partitions(stream).map(|it| it.id).collect()
}

fn roll_first(s: &mut Stage, stream: &str) {
    let first = open(s, stream)[0];
    s.administer(AdminChange::Reshard(stream.into(), Reshard::Roll(first)));
    s.until("it has rolled", |world| !matches!(world.map().standing(first), Standing::Open(_)));
}

/// It has missed too many reshards to be sent their routes, or its pool is being sent another stream's too.
#[test]
fn a_producer_that_has_missed_routes_puts_nothing_in_doubt_at_a_partition_that_has_expired() {
    for (rolls, rolls_the_other) in [(130, false), (1, true)] {
        Scenario::of(3, 2).variant(format!("{rolls} rolls")).on_seeds(3).play(|s| {
            let mut settings = StreamSettings::default();
            let (name, hash) = (LATER.to_string(), Default::default());
            s.administer(AdminChange::CreateStream { name, partitions: 2, hash, settings: settings.clone() });
            s.wait(ms(300));
            let [other, producer] = s.add_gateway(&[STREAM, LATER], PoolOptions::default(), None)[..] else {
                unreachable!("there is one for each stream")
            };
            let (expiring, van, neighbour) = (open(s, LATER)[0], s.van_in(P1), s.van_in(P2));
            let other_van = (0..).map(Van).find(|it| *it != neighbour && s.range_of(P2).contains(it.hash()));
            for (producer, van) in [(other, other_van.unwrap()), (producer, van)] {
                s.write_with(producer);
                s.save(van);
            }
            (0..rolls).for_each(|_| roll_first(s, LATER));
            if rolls_the_other {
                roll_first(s, STREAM);
            }
            settings.retention.age = Some(secs(1));
            s.administer(AdminChange::ConfigureStream(LATER.into(), settings));
            let has_gone = s.comes_true(secs(30), |world| world.map().standing(expiring) == Standing::Gone);
            s.assume(has_gone);
            s.administer(AdminChange::ConfigureStream(LATER.into(), Default::default()));
            s.wait(secs(15));

            let news = [(other, other_van.unwrap()), (producer, neighbour)];
            for write in news.map(|(producer, van)| s.write(producer, van, None).unwrap()) {
                s.saved(write);
            }
            s.wait(ms(50));
            let entry = s.cast_one(s.connected_to(s.gateway()));
            s.pause(Host::Node(entry));
            s.save(van);
            s.resume(Host::Node(entry));
        });
    }
}
