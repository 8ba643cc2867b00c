//! Requests for a partition that has ended: saying which records in doubt it holds, and where the rest go.

use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::{Ack, AckStatus, Batch, Caller, End, NodeFrame, Refusal, Response, Routes};
use tidelog_protocol::{FastMap, marks};
use tidelog_replica::{PartitionRequest, Question, Task};

use super::Partitions;
use super::supply::succession;
use crate::context::{Context, Effect};

const MAX_COUNTS_IN_FLIGHT: usize = 100_000;

#[derive(Default)]
pub(super) struct Redirects {
    /// Batches, without their records, for which a sealed file is being asked what it holds.
    counting: FastMap<u64, (Caller, Batch)>,
}

impl Partitions {
    /// Deals with a request for a partition that has ended.
    pub fn redirect(&mut self, request: PartitionRequest, map: &Map, cx: &mut Context) {
        let id = request.partition();
        let is_at_entry_node = request.is_at_entry_node();
        let batch = match request.task {
            Task::Write(batch) => batch,
            // Asked again, it will find the child.
            Task::Ask(_, _, Question::LastKeySeq(_)) => {
                return cx.answer(request.caller, request.unavailable());
            }
            Task::Ask(call, _, Question::End) => {
                let end = succession(id, self.replicas.get(id), map)
                    .map(|(_, succession)| Response::End(End::Sealed(succession)));
                let end = end.ok_or_else(|| Refusal::NotFound(format!("partition {id} no longer exists")));
                return cx.answer(request.caller, NodeFrame::Reply(call, end));
            }
        };
        let status = match map.standing(id) {
            Standing::Gone if map.stream(batch.stream).is_none() => AckStatus::StreamDeleted,
            _ if let Some(next_seq) =
                self.replicas.get(id).and_then(|it| it.final_count(batch.session.producer)) =>
            {
                AckStatus::Sealed { next_seq, routes: self.routes_for(&batch, map) }
            }
            // Nobody else has seen this batch, so nobody need be asked whether they stored it.
            _ if batch.fresh && is_at_entry_node => {
                AckStatus::Bounced { first_seq: batch.first_seq, routes: self.routes_for(&batch, map) }
            }
            // A forced seal may have lost records that readers saw, so its file cannot say "not stored".
            Standing::Sealed(_) if !map.is_condemned(id) => {
                return self.settle(request.caller, request.hops, batch, map, cx);
            }
            _ => AckStatus::Forgotten { routes: self.routes_for(&batch, map) },
        };
        self.send_redirect(request.caller, &batch, status, cx);
    }

    /// Asks the sealed file, here or on another holder, how many of the session's records it has.
    fn settle(&mut self, caller: Caller, hops: u8, batch: Batch, map: &Map, cx: &mut Context) {
        let (session, probe) = (batch.session, Batch { records: Default::default(), fresh: false, ..batch });
        if cx.store.has_sealed(session.partition) && self.redirects.counting.len() < MAX_COUNTS_IN_FLIGHT {
            self.last_ticket += 1;
            self.redirects.counting.insert(self.last_ticket, (caller, probe));
            cx.store.count_saved(self.last_ticket, session.partition, session.producer);
        } else {
            self.ask_another_holder(PartitionRequest { caller, hops, task: Task::Write(probe) }, map, cx);
        }
    }

    /// The store has looked a session up, or failed to.
    pub(super) fn on_counted(&mut self, ticket: u64, count: Option<u64>, map: &Map, cx: &mut Context) {
        let Some((caller, probe)) = self.redirects.counting.remove(&ticket) else { return };
        match count {
            Some(next_seq) => {
                marks::reached("sealed file settled a session");
                self.send_redirect(
                    caller,
                    &probe,
                    AckStatus::Sealed { next_seq, routes: self.routes_for(&probe, map) },
                    cx,
                );
            }
            None => cx.answer(
                caller,
                NodeFrame::Ack(Ack { session: probe.session, status: AckStatus::Unavailable }),
            ),
        }
    }

    fn ask_another_holder(&mut self, request: PartitionRequest, map: &Map, cx: &mut Context) {
        let Standing::Sealed(partition) = map.standing(request.partition()) else { return };
        let holder = cx.router.any_other(&partition.replicas, cx.peers.health());
        cx.effects.push_back(Effect::Forward(holder, request));
    }

    fn send_redirect(&mut self, caller: Caller, batch: &Batch, status: AckStatus, cx: &mut Context) {
        cx.counters.redirects += 1;
        cx.answer(caller, NodeFrame::Ack(Ack { session: batch.session, status }));
    }

    fn routes_for(&self, batch: &Batch, map: &Map) -> Routes {
        let mapped = map.routes_from(batch.stream, batch.session.partition, batch.epoch);
        let mut routes = mapped.unwrap_or_default();
        let unpublished = self.replicas.get(batch.session.partition).and_then(|replica| replica.children());
        routes.partitions.extend(unpublished.iter().flatten().map(|child| (child.range, child.id)));
        routes
    }
}
