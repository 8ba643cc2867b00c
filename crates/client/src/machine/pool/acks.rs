//! What a producer does about each status.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Ack, AckStatus, Refusal, Routes};
use tidelog_protocol::{Instant, marks};

use super::lane::{Placement, Tag};
use super::producer::Standing;
use super::{Pool, ProducerHandle};
use crate::Reason;

impl<T> Pool<T> {
    pub(super) fn on_ack(
        &mut self,
        now: Instant,
        conn: ConnId,
        Ack { session, status }: Ack,
        net: &mut dyn Network,
    ) {
        // A gap shows only that there is a leader. One with no room gives that answer too.
        if !matches!(
            status,
            AckStatus::Pending
                | AckStatus::Referral(_)
                | AckStatus::Gap { .. }
                | AckStatus::Busy
                | AckStatus::Unavailable
        ) {
            self.lanes.release(session.partition);
        }
        let in_flight = self.lanes.flowing_lanes();
        let Some(lane) = self.lanes.find(session) else { return };
        let (tag, owner, superseded) = (session.tag, lane.owner, lane.superseded);
        match status {
            AckStatus::Committed { first_seq, next_seq, first_offset, skipped, leader, is_overloaded } => {
                if let Some(waited) = lane.waited(now) {
                    self.throttle.on_ack(now, waited, is_overloaded, in_flight);
                }
                let placement = Placement { first_seq, first_offset, skipped: &skipped };
                lane.decide(now, next_seq, &placement, &mut self.buffer);
                self.direct.hear_of(now, session.partition, leader, &mut self.entry_node);
                if lane.is_empty() {
                    self.producers[owner].rest(tag, &mut self.lanes);
                }
                if superseded {
                    self.producers.mark_for_reroute(owner);
                }
            }
            AckStatus::Pending => {
                lane.on_pending(now);
                if self.throttle.has_time_to_spare(now) {
                    lane.stop_gathering();
                }
            }
            AckStatus::Referral(address) if self.entry_node.may_roam() => {
                let before = self.bypasses.conn(session.partition);
                self.bypasses.on_referral(now, (session.partition, conn), &address, net);
                // Back at the entry node it waits as usual, or a partition that nobody reaches would go round for ever.
                if self.bypasses.conn(session.partition).is_some_and(|way| Some(way) != before) {
                    lane.probe();
                    self.send_at = now;
                }
            }
            AckStatus::Referral(_) => {}
            AckStatus::Gap { expected_seq } => {
                lane.rewind(expected_seq);
                self.bypasses.on_leader_found(now, session.partition, conn);
                self.send_at = now;
            }
            AckStatus::Sealed { next_seq, routes } => {
                if next_seq > lane.next_seq() {
                    marks::reached("sealed parent had records that were in doubt");
                }
                lane.decide(now, next_seq, &Placement::UNTOLD, &mut self.buffer);
                self.redirect(now, tag, &routes);
            }
            AckStatus::Bounced { first_seq, routes } if lane.is_cleared_by_bounce(first_seq) => {
                self.redirect(now, tag, &routes);
            }
            AckStatus::Bounced { routes, .. } => {
                marks::reached("producer could not trust a bounce");
                lane.probe();
                self.learn(owner, &routes);
            }
            AckStatus::Forgotten { routes } => {
                marks::reached("producer's partition had expired");
                lane.give_up_all_in_doubt(Reason::Expired, &mut self.buffer);
                self.redirect(now, tag, &routes);
            }
            AckStatus::Busy => {
                self.stats.busy += 1;
                lane.slow_down(now, self.entry_node.random());
                self.lanes.hold_up(tag);
            }
            AckStatus::Unavailable => {
                self.direct.forget_leader(session.partition);
                lane.on_unavailable(now, self.entry_node.random());
                self.entry_node.complain(now, lane.stalled_since(), net);
                self.lanes.hold_up(tag);
            }
            AckStatus::StreamDeleted => {
                let producer = &mut self.producers[owner];
                producer.deleted = producer.target().map(|target| target.stream);
                let gone = Refusal::UnknownStream(producer.name.to_string());
                self.abandon(owner, &Reason::StreamDeleted, gone);
            }
            AckStatus::Invalid(why) => self.refuse(owner, Refusal::Invalid(why)),
            AckStatus::Denied(why) => self.refuse(owner, Refusal::Denied(why)),
        }
        self.lanes.schedule(tag);
        self.producers.remove_if_finished(owner);
    }

    /// The lane's partition will never store what is left in the lane.
    fn redirect(&mut self, now: Instant, tag: Tag, routes: &Routes) {
        self.stats.redirects += 1;
        // Its records have lingered once already.
        self.send_at = now;
        let owner = self.lanes[tag].owner;
        self.learn(owner, routes);
        let (producer, lane) = (&mut self.producers[owner], &mut self.lanes[tag]);
        let leads_back = |hash| producer.target().is_some_and(|target| target.route(hash) == lane.partition);
        if lane.records().any(|record| !record.is_answered() && leads_back(record.hash)) {
            marks::reached("redirect led nowhere new");
            lane.pause(now, self.entry_node.random());
        } else {
            producer.withdraw(tag, &mut self.lanes);
        }
    }

    fn learn(&mut self, owner: ProducerHandle, routes: &Routes) {
        self.producers[owner].learn(routes, &mut self.latest_routes, &mut self.lanes);
        self.producers.mark_for_reroute(owner);
    }

    pub(super) fn refuse(&mut self, owner: ProducerHandle, refusal: Refusal) {
        self.abandon(owner, &Reason::Cluster(Box::new(refusal.clone())), refusal);
    }

    /// Fails all of a producer's records. Its next one starts from the stream's name.
    pub(super) fn abandon(&mut self, owner: ProducerHandle, reason: &Reason, refusal: Refusal) {
        let producer = &mut self.producers[owner];
        producer.abandon(reason, &mut self.lanes, &mut self.buffer);
        producer.standing = Standing::Unresolved(refusal);
    }
}
