//! Leader epochs, which say here which topic of its name an offset is of.
//!
//! A topic has one epoch for all its slots, and for all its life. A client keeps it beside each offset, and when it hears of
//! another, asks where its own has ended. That is at zero, so it reads a topic that has been made again from the start.

use tidelog_protocol::StreamId;

pub(crate) const NONE: i32 = -1;
/// Lower ones are Kafka's own, and come with offsets that were copied from there. They say nothing.
pub(super) const FIRST: i32 = 1 << 20;

/// A namesake's is higher, unless restores that are years apart have taken it round. Clients then go by the topic's id.
pub(crate) fn of(stream: StreamId) -> i32 {
    FIRST + (stream.0 / StreamId::MARKS % (i32::MAX - FIRST) as u64) as i32
}

/// Whether what a client has sent with `epoch` is meant for a namesake.
pub(crate) fn is_of_another(epoch: i32, stream: StreamId) -> bool {
    epoch >= FIRST && epoch != of(stream)
}
