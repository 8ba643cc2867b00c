//! Which catalogues a map takes for its own past, where no election or branch tells two copies apart.
//! So it is with the maps of earlier builds, which kept no history.

use tidelog_control::{Archival, Change, Edit, Map};
use tidelog_protocol::wire::{Bootstrap, Nonce};
use tidelog_protocol::{ClusterId, Member, NodeId, Version};

fn after(map: &Map, changes: impl IntoIterator<Item = Change>) -> Map {
    let mut map = map.clone();
    changes.into_iter().for_each(|change| _ = map.apply(map.index() + 1, &change));
    map
}

fn stamp(stamp: u64) -> Change {
    Change::Archive(Archival::Stamp { stamp, stored: 0 })
}

fn backup() -> Map {
    let voters = vec![Member { id: NodeId(1), address: "node1:1".into() }];
    let bootstrap =
        Bootstrap { cluster: ClusterId(1), voters, restore_from: None, version: Version::SAFEGUARDS };
    let use_store = Change::Asked(Nonce(1), Ok(Edit::UseStore("file:///store".into())), None);
    after(&Map::default(), [Change::Bootstrap(bootstrap), use_store, stamp(1)])
}

#[test]
fn a_longer_map_does_not_follow_from_a_catalogue_whose_stamp_it_lacks() {
    let (original, copy) = (after(&backup(), [stamp(2)]), after(&backup(), [stamp(3), stamp(4)]));
    assert!(copy.follows(&backup()));
    assert!(!copy.follows(&original));
}

#[test]
fn a_longer_map_does_not_follow_from_one_that_has_taken_the_store_over() {
    let original = after(&backup(), (2..10).map(stamp));
    let asked = after(&backup(), [Change::Asked(Nonce(2), Ok(Edit::TakeOverStore), None)]);
    let taken = after(&asked, [Change::Archive(Archival::TakeOver((&original).into()))]);
    assert!(original.follows(&backup()));
    assert!(!original.follows(&taken));
}
