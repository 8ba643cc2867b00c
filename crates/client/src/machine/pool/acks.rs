//! What a producer does about each status.

use smallvec::SmallVec;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Ack, AckStatus, Acks, Credit, Refusal, Routes};
use tidelog_protocol::{Instant, marks, prefetch};

use super::breakers::Circuit;
use super::producer::StreamLookup;
use super::queue::{Placement, Queue, Slot};
use super::{LOOKAHEAD, Pool, ProducerHandle};
use crate::Reason;

impl<T> Pool<T> {
    pub(super) fn on_acks(&mut self, now: Instant, conn: ConnId, acks: Acks, net: &mut dyn Network) {
        let credit = acks.credit;
        self.leases.on_acks(now);
        self.buffer.unsaved.set_time(now);
        self.timetable.on_acks(acks.iter().nth(1).is_some(), self.queues.flowing_bytes());
        if acks.iter().any(|ack| matches!(ack.status, AckStatus::Committed { .. })) {
            self.endpoints.on_saved(now, conn, !credit.is_ample());
        }
        let (mut acks, mut lot) = (acks.iter(), SmallVec::<[Ack; LOOKAHEAD]>::new());
        loop {
            lot.extend(acks.by_ref().take(LOOKAHEAD).inspect(|ack| self.queues.prefetch(ack.tag)));
            if lot.is_empty() {
                return;
            }
            self.prefetch_for(&lot);
            for Ack { tag, status } in lot.drain(..) {
                if let Some(slot) = self.queues.find(tag) {
                    self.on_ack(now, (conn, credit), slot, status, net);
                }
            }
        }
    }

    /// Their queues must have been prefetched.
    fn prefetch_for(&self, acks: &[Ack]) {
        let queues = acks.iter().filter_map(|ack| Some(&self.queues[self.queues.find(ack.tag)?]));
        for queue in queues {
            self.producers.prefetch(queue.owner);
            queue.records().take(1).for_each(prefetch);
        }
    }

    fn on_ack(
        &mut self,
        now: Instant,
        (conn, credit): (ConnId, Credit),
        slot: Slot,
        status: AckStatus,
        net: &mut dyn Network,
    ) {
        let Queue { owner, partition, superseded, .. } = self.queues[slot];
        // An `AckStatus::Gap` shows only that there is a leader. One with no room gives that answer too.
        if !matches!(
            status,
            AckStatus::Pending
                | AckStatus::Referral(_)
                | AckStatus::OutOfOrder { .. }
                | AckStatus::Unleased { .. }
                | AckStatus::Busy
                | AckStatus::Unavailable
                | AckStatus::Overdue
        ) {
            self.queues.close_breaker(Circuit::of_all(partition));
            if self.queues[slot].is_shut_out && status != AckStatus::NoRoomForProducer {
                self.queues.close_breaker(self.queues[slot].circuit());
            }
        }
        if matches!(status, AckStatus::OutOfOrder { .. } | AckStatus::Unleased { .. } | AckStatus::Pending) {
            // The others need not wait for the trial's records to be committed too, which takes several syncs.
            if self.queues.was_only_unanswered(partition) {
                self.queues.close_breaker(Circuit::of_all(partition));
            }
            self.endpoints.on_leader_answered(now, conn);
        }
        let in_flight = self.queues.flowing_bytes();
        let queue = &mut self.queues[slot];
        if matches!(status, AckStatus::Committed { .. }) {
            self.leases.on_committed(now, partition);
        } else {
            queue.keep_time(now);
        }
        // No routes are pushed for a probe.
        if matches!(status, AckStatus::Committed { first_seq, next_seq, .. } if first_seq < next_seq)
            || status.is_redirect()
        {
            self.producers[owner].heard_at = now;
        }
        if let AckStatus::Unleased { time, .. } = status {
            self.leases.on_told(now, time);
            queue.on_told_the_time();
        }
        if !matches!(status, AckStatus::Pending | AckStatus::Overdue) {
            queue.on_answer();
        }
        match status {
            // Nothing waits for it.
            AckStatus::Committed { .. } if !queue.has_unconfirmed() => {
                queue.resume_if_fresh();
                self.hurry(now);
            }
            AckStatus::Committed { first_seq, next_seq, first_offset, skipped } => {
                self.producers[owner].is_bound = true;
                let (waited, bytes) = (queue.waited(now), queue.flowing_bytes());
                let placement = Placement { first_seq, first_offset, skipped: &skipped };
                queue.decide(now, next_seq, &placement, &mut self.buffer);
                if let Some(waited) = waited {
                    let acked = bytes.saturating_sub(queue.flowing_bytes());
                    self.flow.on_ack(now, waited, credit, acked, in_flight);
                }
                if queue.is_empty() {
                    self.producers[owner].rest(slot, &mut self.queues);
                }
                if superseded {
                    self.producers.mark_for_reroute(owner);
                }
            }
            AckStatus::Pending => queue.on_pending(now),
            AckStatus::Overdue => {}
            AckStatus::Referral(address) => {
                if self.endpoints.on_referral(now, conn, partition, &address, net) {
                    queue.probe();
                    self.hurry(now);
                }
            }
            AckStatus::OutOfOrder { expected_seq } | AckStatus::Unleased { expected_seq, .. } => {
                queue.rewind(expected_seq);
                self.endpoints.on_leader_found(now, conn, partition);
                self.hurry(now);
            }
            AckStatus::Sealed { decided, routes } => {
                if decided.next_seq > queue.next_seq() {
                    marks::reached("sealed parent had records that were in doubt");
                    self.producers[owner].is_bound = true;
                }
                queue.decide_finally(now, decided, &mut self.buffer);
                self.redirect(now, slot, &routes);
            }
            AckStatus::Bounced { first_seq, routes } if queue.is_cleared_by_bounce(first_seq) => {
                self.redirect(now, slot, &routes);
            }
            AckStatus::Bounced { routes, .. } => {
                marks::reached("producer could not trust a bounce");
                queue.probe();
                self.learn(owner, &routes);
            }
            AckStatus::Forgotten { routes } => {
                marks::reached("producer's partition had expired");
                queue.give_up_unconfirmed(Reason::Expired, &mut self.buffer);
                self.redirect(now, slot, &routes);
            }
            AckStatus::Moved { decided, routes } => {
                marks::reached("a moved partition settled the readings in doubt");
                queue.give_up_unnumbered(Reason::Expired, &mut self.buffer);
                queue.decide_finally(now, decided, &mut self.buffer);
                self.redirect(now, slot, &routes);
            }
            AckStatus::Busy => {
                self.stats.busy += 1;
                // A partition that refuses for ever must not keep the window shut for the others.
                if queue.flowing_bytes() > 0 && !queue.has_failed_often() {
                    self.flow.on_refused(queue.flowing_bytes(), in_flight);
                }
                queue.on_refused(now, true, self.endpoints.random());
                self.queues.open_breaker(slot);
            }
            AckStatus::NoRoomForProducer => {
                self.stats.busy += 1;
                queue.is_shut_out = true;
                queue.on_refused(now, true, self.endpoints.random());
                self.queues.open_breaker(slot);
            }
            AckStatus::Unavailable => {
                queue.on_refused(now, false, self.endpoints.random());
                self.endpoints.complain(now, queue.stalled_since(), net);
                self.queues.open_breaker(slot);
            }
            AckStatus::StreamDeleted => {
                self.place_incoming();
                let id = self.producers.ids.next(self.endpoints.random());
                let producer = &mut self.producers[owner];
                producer.stream.deleted = producer.target().map(|target| target.stream);
                let gone = Refusal::UnknownStream(producer.stream.name.clone());
                if producer.hold_for_the_next_stream(&mut self.queues, id) {
                    marks::reached("producer had saved nothing in a deleted stream, and looked for the next");
                    self.producers.look_up(owner, &mut self.endpoints);
                } else {
                    self.abandon(owner, &Reason::StreamDeleted, gone);
                }
            }
            AckStatus::KeysRefused(keys, why) => {
                queue.withdraw(keys, Reason::Cluster(Box::new(Refusal::Invalid(why))));
                self.hurry(now);
            }
            // Nothing says which of its records a topic objects to, and it may take later ones.
            AckStatus::Invalid(why)
                if self.producers[owner].target().is_some_and(|it| it.hash.slots().is_some()) =>
            {
                queue.withdraw_in_flight(Reason::Cluster(Box::new(Refusal::Invalid(why))));
                self.hurry(now);
            }
            AckStatus::Invalid(why) => self.refuse(owner, Refusal::Invalid(why)),
            AckStatus::StaleEpoch
            | AckStatus::Behind
            | AckStatus::Unclaimed
            | AckStatus::Contested
            | AckStatus::Unconfirmed { .. }
            | AckStatus::NotInTransaction
            | AckStatus::Misnumbered { .. }
            | AckStatus::Lapsed(_)
            | AckStatus::MayBeStored => {
                self.refuse(owner, Refusal::Invalid(crate::Error::Protocol.to_string()))
            }
            AckStatus::Denied(why) => self.refuse(owner, Refusal::Denied(why)),
        }
        self.queues.schedule(slot);
        self.producers.remove_if_finished(owner);
    }

    /// The queue's partition will never store what is left in the queue.
    fn redirect(&mut self, now: Instant, slot: Slot, routes: &Routes) {
        self.stats.redirects += 1;
        self.hurry(now);
        let owner = self.queues[slot].owner;
        self.learn(owner, routes);
        let (producer, queue) = (&mut self.producers[owner], &mut self.queues[slot]);
        let leads_back = |hash| producer.target().is_some_and(|target| target.route(hash) == queue.partition);
        if queue.records().any(|record| !record.is_answered() && leads_back(record.hash)) {
            marks::reached("redirect led nowhere new");
            queue.pause(now, self.endpoints.random());
        } else {
            producer.withdraw(slot, &mut self.queues);
        }
    }

    pub(super) fn learn(&mut self, owner: ProducerHandle, routes: &Routes) {
        self.producers[owner].learn(routes, &mut self.latest_routes, &mut self.queues);
        self.producers.mark_for_reroute(owner);
    }

    pub(super) fn refuse(&mut self, owner: ProducerHandle, refusal: Refusal) {
        self.abandon(owner, &Reason::Cluster(Box::new(refusal.clone())), refusal);
    }

    /// Fails all of a producer's records. Its next one starts from the stream's name.
    pub(super) fn abandon(&mut self, owner: ProducerHandle, reason: &Reason, refusal: Refusal) {
        self.place_incoming();
        let id = self.producers.ids.next(self.endpoints.random());
        let producer = &mut self.producers[owner];
        producer.abandon(reason, &mut self.queues, &mut self.buffer, id);
        producer.lookup = StreamLookup::Unresolved(Box::new(refusal));
    }
}
