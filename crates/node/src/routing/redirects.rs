//! Errands for a partition that has ended: saying which records in doubt it holds, and where the rest go.

use tidelog_control::Standing;
use tidelog_protocol::wire::{Batch, Caller, End, NodeFrame, Receipt, Refusal, Response, Routes, Verdict};
use tidelog_protocol::{FastMap, marks};
use tidelog_replica::{Errand, Question, Task};

use crate::Node;

const MAX_COUNTS_IN_FLIGHT: usize = 100_000;

#[derive(Default)]
pub(super) struct Redirects {
    /// Batches, without their records, for which a sealed file is being asked what it holds.
    counting: FastMap<u64, (Caller, Batch)>,
}

impl Node {
    /// Deals with an errand for a partition that has ended.
    pub(crate) fn redirect(&mut self, errand: Errand) {
        let id = errand.partition();
        let is_at_home = errand.is_at_home();
        let batch = match errand.task {
            Task::Write(batch) => batch,
            // Asked again, it will find the child.
            Task::Ask(_, _, Question::LastKeySeq(_)) => {
                return self.answer(errand.caller, errand.unavailable());
            }
            Task::Ask(call, _, Question::End) => {
                let end = self.succession(id).map(|(_, succession)| Response::End(End::Sealed(succession)));
                let end = end.ok_or_else(|| Refusal::NotFound(format!("partition {id} no longer exists")));
                return self.answer(errand.caller, NodeFrame::Reply(call, end));
            }
        };
        let verdict = match self.map.map().standing(id) {
            Standing::Gone if self.map.map().stream(batch.stream).is_none() => Verdict::StreamDeleted,
            _ if let Some(next_seq) =
                self.partitions.replica(id).and_then(|it| it.final_count(batch.session.producer)) =>
            {
                Verdict::Sealed { next_seq, routes: self.routes_for(&batch) }
            }
            // Nobody else has seen this batch, so nobody need be asked whether they stored it.
            _ if batch.fresh && is_at_home => {
                Verdict::Bounced { first_seq: batch.first_seq, routes: self.routes_for(&batch) }
            }
            // A forced seal may have lost records that readers saw, so its file cannot say "not stored".
            Standing::Sealed(_) if !self.map.map().is_condemned(id) => {
                return self.settle(errand.caller, errand.hops, batch);
            }
            _ => Verdict::Forgotten { routes: self.routes_for(&batch) },
        };
        self.send_redirect(errand.caller, &batch, verdict);
    }

    /// Asks the sealed file, here or on another holder, how many of the session's records it has.
    fn settle(&mut self, caller: Caller, hops: u8, batch: Batch) {
        let (session, probe) = (batch.session, Batch { records: Default::default(), fresh: false, ..batch });
        if self.base.store.has_sealed(session.partition)
            && self.router.redirects.counting.len() < MAX_COUNTS_IN_FLIGHT
        {
            self.base.last_ticket += 1;
            self.router.redirects.counting.insert(self.base.last_ticket, (caller, probe));
            self.base.store.count_saved(self.base.last_ticket, session.partition, session.producer);
        } else {
            self.ask_another_holder(Errand { caller, hops, task: Task::Write(probe) });
        }
    }

    /// The store has looked a session up, or failed to.
    pub(crate) fn on_counted(&mut self, ticket: u64, count: Option<u64>) {
        let Some((caller, probe)) = self.router.redirects.counting.remove(&ticket) else { return };
        match count {
            Some(next_seq) => {
                marks::reached("sealed file settled a session");
                self.send_redirect(
                    caller,
                    &probe,
                    Verdict::Sealed { next_seq, routes: self.routes_for(&probe) },
                );
            }
            None => self.answer(
                caller,
                NodeFrame::Receipt(Receipt { session: probe.session, verdict: Verdict::Unavailable }),
            ),
        }
    }

    fn ask_another_holder(&mut self, errand: Errand) {
        let Standing::Sealed(partition) = self.map.map().standing(errand.partition()) else { return };
        let holder = self.base.any_other(&partition.replicas);
        self.forward(holder, errand);
    }

    fn send_redirect(&mut self, caller: Caller, batch: &Batch, verdict: Verdict) {
        self.counters.redirects += 1;
        self.answer(caller, NodeFrame::Receipt(Receipt { session: batch.session, verdict }));
    }

    fn routes_for(&self, batch: &Batch) -> Routes {
        let mapped = self.map.map().routes_from(batch.stream, batch.session.partition, batch.epoch);
        let mut routes = mapped.unwrap_or_default();
        let unpublished =
            self.partitions.replica(batch.session.partition).and_then(|replica| replica.children());
        routes.partitions.extend(unpublished.iter().flatten().map(|child| (child.range, child.id)));
        routes
    }
}
