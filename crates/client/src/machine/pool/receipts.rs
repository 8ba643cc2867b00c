//! What a producer does about each verdict.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Receipt, Refusal, Routes, Verdict};
use tidelog_protocol::{Instant, marks};

use super::lane::{Placement, Tag};
use super::producer::Standing;
use super::{Pool, ProducerHandle};
use crate::Reason;

impl<T> Pool<T> {
    pub(super) fn on_receipt(
        &mut self,
        now: Instant,
        conn: ConnId,
        Receipt { session, verdict }: Receipt,
        net: &mut dyn Network,
    ) {
        // A gap shows only that there is a leader. One with no room gives that answer too.
        if !matches!(
            verdict,
            Verdict::Pending
                | Verdict::Referral(_)
                | Verdict::Gap { .. }
                | Verdict::Busy
                | Verdict::Unavailable
        ) {
            self.lanes.release(session.partition);
        }
        let in_flight = self.lanes.flowing_lanes();
        let Some(lane) = self.lanes.find(session) else { return };
        let (tag, owner, superseded) = (session.tag, lane.owner, lane.superseded);
        match verdict {
            Verdict::Committed { first_seq, next_seq, first_offset, skipped, leader, is_strained } => {
                if let Some(waited) = lane.waited(now) {
                    self.throttle.on_receipt(now, waited, is_strained, in_flight);
                }
                let placement = Placement { first_seq, first_offset, skipped: &skipped };
                lane.decide(now, next_seq, &placement, &mut self.buffer);
                self.direct.hear_of(now, session.partition, leader, &mut self.home);
                if lane.is_empty() {
                    self.producers[owner].rest(tag, &mut self.lanes);
                }
                if superseded {
                    self.producers.mark_for_reroute(owner);
                }
            }
            Verdict::Pending => {
                lane.on_pending(now);
                if self.throttle.has_time_to_spare(now) {
                    lane.stop_gathering();
                }
            }
            Verdict::Referral(address) if self.home.may_roam() => {
                let before = self.bypasses.conn(session.partition);
                self.bypasses.on_referral(now, (session.partition, conn), &address, net);
                // Back at the home it waits as usual, or a partition that nobody reaches would go round for ever.
                if self.bypasses.conn(session.partition).is_some_and(|way| Some(way) != before) {
                    lane.probe();
                    self.send_at = now;
                }
            }
            Verdict::Referral(_) => {}
            Verdict::Gap { expected_seq } => {
                lane.rewind(expected_seq);
                self.bypasses.on_leader_found(now, session.partition, conn);
                self.send_at = now;
            }
            Verdict::Sealed { next_seq, routes } => {
                if next_seq > lane.next_seq() {
                    marks::reached("sealed parent had records that were in doubt");
                }
                lane.decide(now, next_seq, &Placement::UNTOLD, &mut self.buffer);
                self.redirect(now, tag, &routes);
            }
            Verdict::Bounced { first_seq, routes } if lane.is_cleared_by_bounce(first_seq) => {
                self.redirect(now, tag, &routes);
            }
            Verdict::Bounced { routes, .. } => {
                marks::reached("producer could not trust a bounce");
                lane.probe();
                self.learn(owner, &routes);
            }
            Verdict::Forgotten { routes } => {
                marks::reached("producer's partition had expired");
                lane.give_up_all_in_doubt(Reason::Expired, &mut self.buffer);
                self.redirect(now, tag, &routes);
            }
            Verdict::Busy => {
                self.stats.busy += 1;
                lane.slow_down(now, self.home.random());
                self.lanes.hold_up(tag);
            }
            Verdict::Unavailable => {
                self.direct.forget_leader(session.partition);
                lane.on_unavailable(now, self.home.random());
                self.home.complain(now, lane.stalled_since(), net);
                self.lanes.hold_up(tag);
            }
            Verdict::StreamDeleted => {
                let producer = &mut self.producers[owner];
                producer.deleted = producer.target().map(|target| target.stream);
                let gone = Refusal::UnknownStream(producer.name.to_string());
                self.abandon(owner, &Reason::StreamDeleted, gone);
            }
            Verdict::Invalid(why) => self.refuse(owner, Refusal::Invalid(why)),
            Verdict::Denied(why) => self.refuse(owner, Refusal::Denied(why)),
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
            lane.pause(now, self.home.random());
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
