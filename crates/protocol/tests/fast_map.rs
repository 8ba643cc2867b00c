//! This has a process to itself, since secret keys cannot be turned off again.

use std::hash::BuildHasher;

use tidelog_protocol::{FastMap, FastSet, KeyedHasher, ProducerId};

/// Where `id` falls in `table`, were it to have 1,024 buckets.
fn bucket(table: &FastMap<ProducerId, ()>, id: &ProducerId) -> u64 {
    table.hasher().hash_one(id) % 1024
}

#[test]
fn ids_that_collide_for_a_client_do_not_on_a_node() {
    let (clients, replayed) = (FastMap::default(), FastMap::default());
    let flood: Vec<_> = (0..).map(ProducerId).filter(|id| bucket(&clients, id) == 0).take(500).collect();
    let buckets_used = |table| flood.iter().map(|id| bucket(table, id)).collect::<FastSet<_>>().len();
    assert_eq!(buckets_used(&replayed), 1);

    KeyedHasher::use_secret_keys();
    let nodes = FastMap::default();
    assert!(buckets_used(&nodes) > 100);
}
