//! Requests for a partition that has ended: saying which unconfirmed records it holds, and where the rest go.

use tidelog_control::{Map, Standing};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{
    AckStatus, Batch, Caller, Decided, End, NodeFrame, Refusal, Response, Routes, WriteAcks, Writes,
};
use tidelog_protocol::{FastMap, Partition, PartitionId, marks};
use tidelog_replica::{PartitionRequest, Question, Task};
use tidelog_tiering::{Ask, Error};

use super::supply::succession;
use super::{Partitions, released};
use crate::context::{Context, Effect};

const MAX_COUNTS_IN_FLIGHT: usize = 100_000;
/// A redirect can name hundreds of partitions, so this keeps an answer small.
const MAX_REDIRECTS_IN_ANSWER: usize = 64;

#[derive(Default)]
pub(super) struct Redirects {
    /// Batches, without their records, for which a sealed file is being asked what it holds.
    counting: FastMap<u64, (Caller, ConnId, Batch<'static>)>,
}

impl Partitions {
    /// Deals with a request for a partition that has ended.
    pub fn redirect(&mut self, request: PartitionRequest, map: &Map, cx: &mut Context) {
        let id = request.partition();
        let writes = match &request.task {
            Task::Write(writes) => writes,
            Task::Ask(_, _, Question::Receipts(_)) => return self.search_log(request, map, cx),
            Task::Ask(call, _, question @ Question::LastKeySeq(key)) => {
                // The map may not hear of the children for as long as the metadata group is down.
                let has_key = |it: &Partition| {
                    map.stream(it.stream).is_some_and(|stream| it.range.contains(stream.hash.hash(key)))
                };
                let child = self.replicas.get(id).and_then(|it| it.children()?.into_iter().find(has_key));
                // Or else it is asked again, and finds the child then.
                let Some(child) = child else { return cx.answer(request.caller, request.unavailable()) };
                let task = Task::Ask(*call, child.id, question.clone());
                return cx.effects.push_back(Effect::Route(PartitionRequest { task, hops: 0, ..request }));
            }
            Task::Ask(call, _, Question::End | Question::DatedEnd)
                if released::is_released(id, map)
                    && let Some(refusal) = released::lacking_page(id, map, &mut cx.tiering) =>
            {
                return cx.answer(request.caller, NodeFrame::Reply(*call, Err(refusal)));
            }
            Task::Ask(
                call,
                _,
                Question::End
                | Question::DatedEnd
                | Question::SlotEnds
                | Question::SlotJumps
                | Question::SlotVoids
                | Question::SlotLedgers(_)
                | Question::Notice(_)
                | Question::NoticeAt(..),
            ) if released::is_released(id, map) => {
                let Ok((_, succession)) = released::succession(id, map, &mut cx.tiering) else {
                    return cx.answer(request.caller, request.unavailable());
                };
                return cx.answer(
                    request.caller,
                    NodeFrame::Reply(*call, Ok(Response::End(End::Sealed(succession)))),
                );
            }
            Task::Ask(
                call,
                _,
                Question::End
                | Question::DatedEnd
                | Question::SlotEnds
                | Question::SlotJumps
                | Question::SlotVoids
                | Question::SlotLedgers(_)
                | Question::Notice(_)
                | Question::NoticeAt(..),
            ) => {
                let end = succession(id, self.replicas.get(id), map)
                    .map(|(_, succession)| Response::End(End::Sealed(succession)));
                let end = end.ok_or_else(|| Refusal::NotFound(format!("partition {id} no longer exists")));
                return cx.answer(request.caller, NodeFrame::Reply(*call, end));
            }
        };
        let (mut acks, mut count) = (WriteAcks::with_capacity(id, 0), 0usize);
        for (conn, batch) in writes.iter() {
            let Some(status) = self.status_of(&batch, request.is_at_entry_node(), map) else {
                self.settle(&request, conn, batch.probe(), map, cx);
                continue;
            };
            acks.push(conn, batch.tag, status);
            count += 1;
            if count.is_multiple_of(MAX_REDIRECTS_IN_ANSWER) {
                send_redirects(
                    request.caller,
                    std::mem::replace(&mut acks, WriteAcks::with_capacity(id, 0)),
                    cx,
                );
            }
        }
        send_redirects(request.caller, acks, cx);
    }

    /// What to say of a batch for a partition that has ended, unless only its sealed file knows.
    fn status_of(&self, batch: &Batch<'_>, is_at_entry_node: bool, map: &Map) -> Option<AckStatus> {
        let id = batch.partition;
        Some(match map.standing(id) {
            Standing::Gone if map.stream(batch.stream).is_none() => AckStatus::StreamDeleted,
            _ if batch.slot().is_some() => {
                AckStatus::Bounced { first_seq: batch.first_seq, routes: self.routes_for(batch, map) }
            }
            _ if let Some(decided) =
                self.replicas.get(id).and_then(|it| it.finally_decided(batch.producer)) =>
            {
                AckStatus::Sealed { decided, routes: self.routes_for(batch, map) }
            }
            // Nobody else has seen this batch, so nobody need be asked whether they stored it.
            _ if batch.is_fresh() && is_at_entry_node => {
                AckStatus::Bounced { first_seq: batch.first_seq, routes: self.routes_for(batch, map) }
            }
            // A forced seal may have lost records that readers saw, so its file cannot say "not stored".
            Standing::Sealed(_) | Standing::Paged if !map.is_condemned(id) => return None,
            // One that has no records may have no file.
            Standing::Sealed(it) if is_told_of_a_move(batch, map) => match it.ending {
                Some(ending) if ending.offset > it.start => return None,
                _ => self.status_by_count(batch, Decided::default(), map),
            },
            _ => AckStatus::Forgotten { routes: self.routes_for(batch, map) },
        })
    }

    /// What to say of a batch whose partition's file says this of its producer.
    fn status_by_count(&self, batch: &Batch<'_>, decided: Decided, map: &Map) -> AckStatus {
        let routes = self.routes_for(batch, map);
        match map.is_condemned(batch.partition) {
            false => AckStatus::Sealed { decided, routes },
            true if is_told_of_a_move(batch, map) => AckStatus::Moved { decided, routes },
            true => AckStatus::Forgotten { routes },
        }
    }

    /// Asks the sealed file, here or on another holder, or else its object, how far it has the producer's numbers.
    fn settle(
        &mut self,
        request: &PartitionRequest,
        conn: ConnId,
        probe: Batch<'static>,
        map: &Map,
        cx: &mut Context,
    ) {
        let PartitionRequest { caller, hops, .. } = *request;
        let (id, has_room) = (probe.partition, self.redirects.counting.len() < MAX_COUNTS_IN_FLIGHT);
        let needs_object = released::is_released(id, map) || is_out_of_reach(id, map, cx);
        if !(needs_object || cx.store.has_sealed(id) && has_room) {
            let task = Task::Write(Writes::one(conn, &probe));
            return self.ask_another_holder(PartitionRequest { caller, hops, task }, map, cx);
        }
        self.last_ticket += 1;
        self.redirects.counting.insert(self.last_ticket, (caller, conn, probe));
        if !needs_object {
            cx.store.count_saved(self.last_ticket, id, probe.producer);
        } else if let Some(object) = released::object(id, map, &mut cx.tiering).filter(|_| has_room) {
            marks::reached("an object was asked to settle a session");
            cx.tiering.ask(self.last_ticket, object, Ask::Count(probe.producer));
        } else {
            self.on_counted(self.last_ticket, None, map, cx);
        }
    }

    /// An object that is missing or damaged will never say, and the producer's next records must not wait for it.
    /// But they do wait for a holder that is only down.
    pub fn on_object_counted(
        &mut self,
        ticket: u64,
        count: Result<Decided, Error>,
        map: &Map,
        cx: &mut Context,
    ) {
        let asked = self.redirects.counting.get(&ticket).map(|(.., probe)| probe.partition);
        if count.as_ref().is_err_and(|error| error.bad_object().is_some())
            && asked.is_some_and(
                |id| !matches!(map.standing(id), Standing::Sealed(it) if !it.replicas.is_empty()),
            )
            && let Some((caller, conn, probe)) = self.redirects.counting.remove(&ticket)
        {
            let mut acks = WriteAcks::with_capacity(probe.partition, 1);
            acks.push(conn, probe.tag, AckStatus::Forgotten { routes: self.routes_for(&probe, map) });
            return send_redirects(caller, acks, cx);
        }
        self.on_counted(ticket, count.ok(), map, cx);
    }

    /// The store has looked a producer up, or failed to.
    pub(super) fn on_counted(&mut self, ticket: u64, count: Option<Decided>, map: &Map, cx: &mut Context) {
        let Some((caller, conn, probe)) = self.redirects.counting.remove(&ticket) else { return };
        let mut acks = WriteAcks::with_capacity(probe.partition, 1);
        if let Some(decided) = count {
            marks::reached("sealed file settled a session");
            acks.push(conn, probe.tag, self.status_by_count(&probe, decided, map));
            send_redirects(caller, acks, cx);
        } else {
            acks.push(conn, probe.tag, AckStatus::Unavailable);
            cx.answer(caller, acks);
        }
    }

    pub(super) fn ask_another_holder(&mut self, request: PartitionRequest, map: &Map, cx: &mut Context) {
        let Standing::Sealed(partition) = map.standing(request.partition()) else { return };
        let holder = cx.router.any_other(&partition.replicas, cx.peers.health());
        cx.effects.push_back(Effect::Forward(holder, request));
    }

    fn routes_for(&self, batch: &Batch<'_>, map: &Map) -> Routes {
        let mapped = map.routes_from(batch.stream, batch.partition, batch.epoch);
        let mut routes = mapped.unwrap_or_default();
        let unpublished = self.replicas.get(batch.partition).and_then(|replica| replica.children());
        routes.partitions.extend(unpublished.iter().flatten().map(|child| (child.range, child.id)));
        routes
    }
}

/// Whether a native batch is for a partition that a forced seal has kept whole.
fn is_told_of_a_move(batch: &Batch<'_>, map: &Map) -> bool {
    batch.slot().is_none()
        && matches!(map.standing(batch.partition), Standing::Sealed(it) if map.was_kept_whole(it))
}

/// Whether a partition is archived, and neither this node nor any that it reaches has the file.
fn is_out_of_reach(id: PartitionId, map: &Map, cx: &Context) -> bool {
    let Standing::Sealed(partition) = map.standing(id) else { return false };
    map.is_archived(id)
        && !cx.store.has_sealed(id)
        && partition.replicas.iter().all(|node| *node == cx.me || !cx.peers.health().is_reachable(*node))
}

fn send_redirects(caller: Caller, acks: WriteAcks, cx: &mut Context) {
    if !acks.is_empty() {
        cx.counters.redirects += acks.iter().count() as u64;
        cx.answer(caller, acks);
    }
}
