//! The objects in a store, other than partitions' own, which `storage` makes.

use tidelog_control::{Attempt, MapPage};
use tidelog_golden::Formats;
use tidelog_protocol::codec::stored::Unmarked;
use tidelog_protocol::{ClusterId, NodeId, PartitionId, Versions};

use crate::catalogue::Catalogue;
use crate::salvage::List;
use crate::{Name, record};

#[test]
fn golden_formats() {
    Formats::default()
        .layout::<Unmarked<Catalogue>>("a catalogue")
        .layout::<Unmarked<MapPage>>("a page of the map")
        .layout::<Unmarked<List>>("a salvage list")
        .layout::<Unmarked<tidelog_storage::Accepted>>("what may follow it")
        .layout::<Unmarked<(Option<crate::salvage::Proposed>, crate::salvage::Untold)>>(
            "what may follow that",
        )
        .bytes("what each of those is wrapped in", &record::encode_unmarked(Name::Catalogue(1), &"value"))
        .numbered::<Catalogue>("a marked catalogue")
        .numbered::<MapPage>("a marked page of the map")
        .numbered::<List>("a marked salvage list")
        .bytes("what a marked one is wrapped in", &record::encode(Name::Catalogue(1), &"value"))
        .numbered::<crate::Fence>("a fence")
        .numbered::<Vec<crate::shipping::Tail>>("a folio")
        .bytes("a frame of a tail", &crate::shipping::sample_of_a_piece())
        .text("a tail's name", Name::Tail(crate::TailId { catalogue: 1, draw: 2 }))
        .text("a fence's name", Name::Fence(ClusterId(1)))
        .text("a catalogue's name", Name::Catalogue(1))
        .text("its copy's name", Name::CatalogueCopy(1))
        .text("a partition's name", Name::Data(PartitionId(1), Attempt(2)))
        .text("a page's name", Name::Page(Attempt(1)))
        .text("a salvage list's name", Name::Salvage(ClusterId(1), NodeId(2), Attempt(3)))
        .check("objects", Versions::OF_THIS_BUILD.newest.0);
}
