//! What is left of records that were given up while they were in doubt.

use std::time::Duration;

use tidelog_client::{Outcome, PoolOptions, Write};
use tidelog_protocol::PartitionId;

use crate::model::STREAM;
use crate::world::World;

#[test]
fn an_outage_leaves_no_more_in_doubt_than_one_deadlines_worth() {
    let mut world = World::new(1, 1, PoolOptions::default());
    let producer = world.pool.open(STREAM);
    world.unreachable.insert(PartitionId(1));
    for _ in 0..10_000 {
        world.submit(producer, Write::new("van", "x").deadline(Duration::from_millis(500)));
        world.run_ms(1);
    }
    let in_doubt = world.outcomes.values().filter(|it| matches!(it, Outcome::Unknown(_))).count();
    assert!((1..=520).contains(&in_doubt), "{in_doubt} records have left a filler");

    world.unreachable.clear();
    let next = world.submit(producer, Write::new("van", "x")).unwrap();
    world.run_ms(2000);
    assert!(world.outcomes[&next].is_saved());
}

#[test]
fn a_producer_is_not_settled_while_a_record_that_was_given_up_can_be_stored() {
    let mut world = World::new(1, 1, PoolOptions::default());
    let producer = world.pool.open(STREAM);
    world.unreachable.insert(PartitionId(1));
    world.submit(producer, Write::new("van", "x").deadline(Duration::from_millis(100)));
    world.run_ms(200);
    assert!(world.pool.all_answered() && !world.pool.is_settled(producer));
    world.unreachable.clear();
    world.run_ms(2000);
    assert!(world.pool.is_settled(producer));
}
