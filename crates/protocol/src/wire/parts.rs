//! Decoding a client's frame, which may be made to take far more memory than its bytes do.
//!
//! An empty string is one byte on the wire and 24 in memory, and a map with one entry is hundreds. That is spent before any
//! right or limit has been looked at. So the decoder counts its steps, and gives up once no valid call could have so many.

use postcard::de_flavors::{Flavor, Slice};
use serde::Deserialize;

use super::{CallId, ClientFrame, NodeFrame, Refusal};
use crate::codec;

/// A byte outside a string is a step, and no call may have more than a mebibyte.
const MOST_STEPS: usize = (1 << 20) + (1 << 10);
/// A string that is not empty is allocated, and may be the key of something larger.
const STEPS_OF_A_STRING: usize = 32;

/// Why a client's frame was not decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undecoded {
    /// It is none of the protocol's.
    Malformed,
    /// It is this call, which has too many parts.
    Intricate(CallId),
}

impl Undecoded {
    /// What to answer. Without that, the connection is to be closed.
    pub fn answer(self) -> Option<NodeFrame> {
        let Self::Intricate(call) = self else { return None };
        Some(NodeFrame::Reply(call, Err(Refusal::Invalid("that request has too many parts".into()))))
    }
}

impl ClientFrame {
    /// The frame that is exactly `body`, which anybody may have sent.
    pub fn decode(body: &[u8]) -> Result<Self, Undecoded> {
        if body.len() <= MOST_STEPS / STEPS_OF_A_STRING {
            return codec::decode(body).map_err(|_| Undecoded::Malformed);
        }
        let mut decoder = postcard::Deserializer::from_flavor(Counted { rest: Slice::new(body), steps: 0 });
        match (Self::deserialize(&mut decoder), decoder.finalize()) {
            (Ok(frame), Ok((_, []))) => Ok(frame),
            // Only a call has parts, and its id follows its variant.
            (Err(_), Ok((steps, _))) if steps > MOST_STEPS => {
                let start = codec::take::<(u32, CallId)>(&mut &*body);
                Err(start.map_or(Undecoded::Malformed, |(_, call)| Undecoded::Intricate(call)))
            }
            _ => Err(Undecoded::Malformed),
        }
    }
}

struct Counted<'de> {
    rest: Slice<'de>,
    steps: usize,
}

impl Counted<'_> {
    fn count(&mut self, steps: usize) -> postcard::Result<()> {
        self.steps += steps;
        if self.steps > MOST_STEPS { Err(postcard::Error::DeserializeUnexpectedEnd) } else { Ok(()) }
    }
}

impl<'de> Flavor<'de> for Counted<'de> {
    type Remainder = (usize, &'de [u8]);
    type Source = &'de [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.count(1)?;
        self.rest.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.rest.size_hint()
    }

    fn try_take_n(&mut self, bytes: usize) -> postcard::Result<&'de [u8]> {
        self.count(if bytes == 0 { 0 } else { STEPS_OF_A_STRING })?;
        self.rest.try_take_n(bytes)
    }

    fn finalize(self) -> postcard::Result<Self::Remainder> {
        Ok((self.steps, self.rest.finalize()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::kafka_group::{Action, Committed, Rights, TopicOffsets};
    use crate::wire::{GroupRequest, Request};
    use crate::{Checkpoint, HashRange, PartitionId, StreamId};

    fn decoded(request: Request) -> Result<(), Undecoded> {
        let frame = ClientFrame::Call(CallId(300), request);
        ClientFrame::decode(&codec::encode(&frame)).map(|decoded| assert!(decoded == frame))
    }

    fn commit(topics: u32, slots: u32, metadata: &str) -> Request {
        let slots = (0..slots).map(|slot| (slot, Committed { offset: 1 << 47, metadata: metadata.into() }));
        let topic = TopicOffsets { stream: StreamId(1), slots: slots.collect() };
        let offsets = (0..topics).map(|name| (name.to_string(), topic.clone())).collect();
        let action = Action::Commit(None, Default::default(), offsets);
        Request::Group(GroupRequest::Kafka("g".into(), Rights::All, Box::new(action)))
    }

    #[test]
    fn the_largest_honest_calls_are_decoded() {
        let mut from = Checkpoint::origin(StreamId(1), HashRange::ALL);
        from.next.update_all(HashRange::ALL.slices(16_384).zip(1 << 47..), |next, to| *next = *to);
        let lineage = Request::Lineage { from, after: PartitionId(0) };
        for request in [lineage, commit(6, 16_384, ""), commit(1, 16_384, "x"), commit(1000, 20, "x")] {
            assert_eq!(decoded(request), Ok(()));
        }
    }

    #[test]
    fn a_call_of_many_small_parts_is_refused_by_its_id() {
        let names = Rights::Only(vec![String::new(); 2 << 20]);
        for request in [commit(50_000, 1, ""), Request::Group(GroupRequest::ListKafka(0, names))] {
            assert_eq!(decoded(request), Err(Undecoded::Intricate(CallId(300))));
        }
    }
}
