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
/// requests those make.
pub(super) fn bring_light_forward(waiting: &mut Queue, most_bytes: usize) -> usize {
    let (callers, seen) = lightest_callers(waiting, most_bytes);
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
    count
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
    let mut encoded = Vec::new();
    for (conn, batch) in writes.iter().filter(|(conn, _)| is_in(*conn)) {
        encoded.extend_from_slice(&Writes::one(conn, &batch).encoded);
    }
    let writes = Writes { partition: writes.partition, encoded: encoded.into() };
    PartitionRequest { caller: request.caller, hops: request.hops, task: Task::Write(writes) }
}
