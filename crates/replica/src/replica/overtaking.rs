//! While the disk has no room for a partition's whole queue, the callers that ask least of it go ahead of the rest.
//!
//! A caller is one connection to one entry node, and its own batches keep their order. No other order is promised.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::Writes;
use tidelog_protocol::{Instant, NodeId, marks};

use crate::{PartitionRequest, Task};

/// It looks at no more requests once it has seen this many batches. They come nearer as others are served or refused.
const MOST_BATCHES: usize = 1024;

type Queue = VecDeque<(Instant, PartitionRequest)>;

/// Moves to the front the questions, and the batches of the lightest callers, up to `most_bytes` in all. Says how many
/// requests those make, and whether it has looked at the whole queue.
pub(super) fn bring_light_forward(waiting: &mut Queue, most_bytes: usize) -> (usize, bool) {
    let (callers, seen) = lightest_callers(waiting, most_bytes);
    let has_seen_all = seen == waiting.len();
    let (mut light, mut heavy) = (Vec::new(), Vec::new());
    for (since, request) in waiting.drain(..seen) {
        let is_light = |conn| callers.contains(&(request.caller.node, conn));
        match &request.task {
            Task::Write(writes) if !writes.iter().any(|(conn, _)| is_light(conn)) => {
                heavy.push((since, request))
            }
            Task::Write(writes) if !writes.iter().all(|(conn, _)| is_light(conn)) => {
                light.push((since, part_of(&request, writes, is_light)));
                heavy.push((since, part_of(&request, writes, |conn| !is_light(conn))));
            }
            _ => light.push((since, request)),
        }
    }
    let count = light.len();
    if count > 0 && !heavy.is_empty() {
        marks::reached("light caller went ahead of a busy disk's queue");
    }
    light.into_iter().chain(heavy).rev().for_each(|request| waiting.push_front(request));
    (count, has_seen_all)
}

impl PartitionRequest {
    /// Divides it into the batches of its lightest callers, with up to `most_bytes` of records, and the rest.
    pub fn light_and_heavy(self, most_bytes: usize) -> (Option<Self>, Option<Self>) {
        let mut parts = Queue::from([(Instant(0), self)]);
        let (count, _) = bring_light_forward(&mut parts, most_bytes);
        let mut parts = parts.into_iter().map(|(_, request)| request);
        (if count > 0 { parts.next() } else { None }, parts.next())
    }
}

/// Those callers, and how many requests it has looked at.
fn lightest_callers(waiting: &Queue, most_bytes: usize) -> (BTreeSet<(NodeId, ConnId)>, usize) {
    let (mut weights, mut batches, mut seen) = (BTreeMap::<_, usize>::new(), 0, 0);
    while let Some((_, request)) = waiting.get(seen).filter(|_| batches < MOST_BATCHES) {
        if let Task::Write(writes) = &request.task {
            for (conn, batch) in writes.iter() {
                *weights.entry((request.caller.node, conn)).or_default() += batch.records.len();
                batches += 1;
            }
        } else {
            batches += 1;
        }
        seen += 1;
    }
    let (mut weights, mut total_bytes) = (Vec::from_iter(weights), 0);
    weights.sort_by_key(|(_, bytes)| *bytes);
    let fitting = weights.into_iter().take_while(|(_, bytes)| {
        total_bytes += bytes;
        total_bytes <= most_bytes
    });
    (fitting.map(|(caller, _)| caller).collect(), seen)
}

fn part_of(request: &PartitionRequest, writes: &Writes, is_in: impl Fn(ConnId) -> bool) -> PartitionRequest {
    PartitionRequest { caller: request.caller, hops: request.hops, task: Task::Write(writes.only(is_in)) }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::Caller;
    use tidelog_protocol::{BootId, PartitionId};

    use super::*;

    /// Its first number is a zero in two bytes.
    fn padded_batch(record_bytes: u8) -> Vec<u8> {
        [&[7; 16][..], &[0x80, 0], &[0, 1, 1, 0, 0, 0, 0, record_bytes], &vec![0; record_bytes.into()]]
            .concat()
    }

    /// A replica counts what waits, and stops if it takes out less than it put in.
    #[test]
    fn a_request_that_is_divided_keeps_its_bytes_and_each_callers_order() {
        let mut encoded = bytes::BytesMut::new();
        for (conn, record_bytes) in [(1, 100), (2, 5), (1, 3), (2, 4)] {
            Writes::append(ConnId(conn), &padded_batch(record_bytes), &mut encoded);
        }
        let (bytes, writes) = (encoded.len(), Writes { partition: PartitionId(1), encoded: encoded.into() });
        let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId::SEVERAL, relay: None };
        let request = PartitionRequest { caller, hops: 0, task: Task::Write(writes) };
        let batches = |most_bytes| {
            let (light, heavy) = request.clone().light_and_heavy(most_bytes);
            [light, heavy].map(|part| part.map(|it| it.batches()))
        };
        assert_eq!([5, 50, 500].map(batches), [[None, Some(4)], [Some(2), Some(2)], [Some(4), None]]);
        let mut waiting = Queue::from([(Instant(0), request)]);
        assert_eq!(bring_light_forward(&mut waiting, 50), (1, true));
        let parts = waiting.iter().filter_map(|(_, request)| match &request.task {
            Task::Write(writes) => Some(writes),
            Task::Ask(..) => None,
        });
        let sizes = parts.clone().flat_map(Writes::iter).map(|(_, batch)| batch.records.len());
        assert_eq!(Vec::from_iter(sizes), [5, 4, 100, 3]);
        assert_eq!(parts.map(|writes| writes.encoded.len()).sum::<usize>(), bytes);
    }
}
