//! Getting reports, outcomes and calls to the controller, from any node.

use std::time::Duration;

use tidelog_control::answer_from_map;
use tidelog_protocol::wire::{NodeFrame, Refusal, Request};
use tidelog_protocol::{Instant, LogId, marks};

use super::MetadataHost;
use crate::Node;
use crate::lookup::{Lookup, look_up};
use crate::message::{ControllerRequest, MAX_HOPS, PeerMessage};

/// How long a request waits for an election.
const HOLD_TIME: Duration = Duration::from_millis(1000);
const MAX_WAITING: usize = 4096;

impl Node {
    /// Gives `request` to the controller, or moves it one step closer.
    pub(crate) fn ask_controller(&mut self, hops: u8, request: ControllerRequest) {
        if let Some(request) = self.try_ask_controller(hops, request) {
            if self.metadata.parked.len() < MAX_WAITING && hops < MAX_HOPS {
                self.metadata.parked.push_back((self.base.now.instant + HOLD_TIME, hops, request));
            } else {
                self.do_without_controller(request);
            }
        }
    }

    /// Gives the request back if there is nowhere for it to go.
    fn try_ask_controller(&mut self, hops: u8, request: ControllerRequest) -> Option<ControllerRequest> {
        let membership = &self.metadata.membership;
        if membership.office().is_some_and(|(_, replica)| replica.state().0.bootstrap().is_some()) {
            self.hear(request);
            return None;
        }
        // A node that has no map yet knows no voters, but whoever it joined through does.
        let guide = || {
            self.base
                .links
                .connected()
                .next()
                .filter(|_| membership.group().is_none() && membership.wanted().is_empty())
        };
        // A voter that has long seen no leader may only be cut off from it.
        let is_adrift = membership.group().is_some_and(|group| group.is_adrift(self.base.now.instant));
        let detour = || {
            let voter = self.base.likely_leader(LogId::Metadata, membership.wanted());
            voter.filter(|_| is_adrift && hops == 0)
        };
        let next = membership.route(&self.base).or_else(guide).or_else(detour);
        match next.filter(|next| *next != self.base.me && hops < MAX_HOPS) {
            Some(next) => {
                self.base.links.post(next, PeerMessage::ControllerRequest(hops + 1, Box::new(request)))
            }
            None => return Some(request),
        }
        None
    }

    fn hear(&mut self, request: ControllerRequest) {
        let MetadataHost { membership, orders, .. } = &mut self.metadata;
        let still_leads = membership.still_leads();
        let Some((office, replica)) = membership.office_mut() else { return };
        let (now, map) = (self.base.now, &replica.state().0);
        self.counters.metadata_requests += 1;
        match request {
            ControllerRequest::Report(report) => {
                self.base.links.post(report.member.id, PeerMessage::Leads(LogId::Metadata));
                if let Some(time) = office.controller.time_of_day(now) {
                    self.base.links.post(report.member.id, PeerMessage::Time(time));
                }
                office.controller.on_report(now, map, report, orders);
            }
            ControllerRequest::Outcome(intent, decision) => {
                office.controller.on_outcome(now, map, intent, decision, orders)
            }
            ControllerRequest::Call(call, request) if office.confirming.len() < MAX_WAITING => {
                if still_leads {
                    office.confirming.push_back((replica.group.confirm_leadership(), call, request));
                }
            }
            ControllerRequest::Call(..) => marks::reached("controller's queue is full"),
        }
    }

    pub(super) fn has_confirmed_calls(&self) -> bool {
        let Some((office, replica)) = self.metadata.membership.office() else { return false };
        office.confirming.front().is_some_and(|(round, ..)| replica.group.is_confirmed(*round))
    }

    pub(super) fn answer_confirmed_calls(&mut self) {
        while self.has_confirmed_calls()
            && let Some((office, replica)) = self.metadata.membership.office_mut()
            && let Some((_, call, request)) = office.confirming.pop_front()
        {
            let map = &replica.state().0;
            if let Request::Admin(request) = request {
                office.controller.on_request(self.base.now, map, call, request, &mut self.metadata.orders);
                continue;
            }
            let reply = match look_up(map, &request) {
                Lookup::Found(response) => Ok(response),
                Lookup::Missing(refusal) => Err(refusal),
            };
            self.answer(call.caller, NodeFrame::Reply(call.id, reply));
        }
    }

    /// Returns when the first of those that still wait runs out of patience.
    pub(super) fn retry_parked_requests(&mut self) -> Instant {
        if self.metadata.membership.route(&self.base).is_some()
            || self.base.links.connected().next().is_some()
        {
            for (deadline, hops, request) in std::mem::take(&mut self.metadata.parked) {
                let unplaced = self.try_ask_controller(hops, request);
                self.metadata.parked.extend(unplaced.map(|request| (deadline, hops, request)));
            }
        }
        let now = self.base.now.instant;
        while let Some((.., request)) = self.metadata.parked.pop_front_if(|(deadline, ..)| *deadline <= now) {
            self.do_without_controller(request);
        }
        self.metadata.parked.front().map_or(Instant::NEVER, |(deadline, ..)| *deadline)
    }

    /// Reports and outcomes will be sent again. Questions get this node's own, perhaps older, view.
    fn do_without_controller(&mut self, request: ControllerRequest) {
        let ControllerRequest::Call(call, request) = request else { return };
        marks::reached("call found no controller");
        let from_map = if let Request::Admin(request) = &request {
            answer_from_map(self.map.map(), request)
        } else {
            None
        };
        let unavailable = || Err(Refusal::Unavailable("the metadata group has no leader just now".into()));
        self.answer(call.caller, NodeFrame::Reply(call.id, from_map.unwrap_or_else(unavailable)));
    }
}
