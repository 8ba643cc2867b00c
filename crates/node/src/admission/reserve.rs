//! Which records a follower takes although its disk is full.
//!
//! A partition can leave full disks, or expire, only by a seal. That commits only after every entry before it, and a
//! leader with room will have accepted some that its followers refused. Those are what the reserve is for.

use tidelog_consensus::Message;
use tidelog_control::Map;
use tidelog_protocol::LogId;
use tidelog_storage::Store;

/// Whether the disk has room for the records that `message` carries.
pub(crate) fn has_disk_room_for(message: &Message, log: LogId, map: &Map, store: &Store) -> bool {
    if !store.is_full() {
        return true;
    }
    let is_resharding = matches!(log, LogId::Partition(id) if map.intent_of(id).is_some());
    let is_in_the_way = is_resharding || message.carries_earlier_term();
    // What is committed has had a majority without this node, and may be any amount.
    is_in_the_way
        && (message.carries_uncommitted() || store.has_half_its_reserve())
        && store.can_spare(message.blocks().map(|block| block.len()).sum())
}
