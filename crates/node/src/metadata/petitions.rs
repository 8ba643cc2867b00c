//! Getting reports, outcomes and calls to the controller, from any node.

use std::time::Duration;

use tidelog_control::answer_from_map;
use tidelog_protocol::wire::{NodeFrame, Refusal, Request};
use tidelog_protocol::{Instant, LogId, marks};

use super::MetadataHost;
use crate::Node;
use crate::lookup::{Lookup, look_up};
use crate::message::{MAX_HOPS, PeerMessage, Petition};

/// How long a petition waits for an election.
const HOLD_TIME: Duration = Duration::from_millis(1000);
const MAX_WAITING: usize = 4096;

impl Node {
    /// Gives `petition` to the controller, or moves it one step closer.
    pub(crate) fn petition(&mut self, hops: u8, petition: Petition) {
        if let Some(petition) = self.try_petition(hops, petition) {
            if self.metadata.parked.len() < MAX_WAITING && hops < MAX_HOPS {
                self.metadata.parked.push_back((self.base.now.instant + HOLD_TIME, hops, petition));
            } else {
                self.do_without_controller(petition);
            }
        }
    }

    /// Gives the petition back if there is nowhere for it to go.
    fn try_petition(&mut self, hops: u8, petition: Petition) -> Option<Petition> {
        let seat = &self.metadata.seat;
        if seat.office().is_some_and(|(_, replica)| replica.state().0.founding().is_some()) {
            self.hear(petition);
            return None;
        }
        // A node that has no map yet knows no voters, but whoever it joined through does.
        let guide = || {
            self.base.links.connected().next().filter(|_| seat.group().is_none() && seat.wanted().is_empty())
        };
        // A voter that has long seen no leader may only be cut off from it.
        let is_adrift = seat.group().is_some_and(|group| group.is_adrift(self.base.now.instant));
        let detour = || {
            let voter = self.base.likely_leader(LogId::Metadata, seat.wanted());
            voter.filter(|_| is_adrift && hops == 0)
        };
        let next = seat.route(&self.base).or_else(guide).or_else(detour);
        match next.filter(|next| *next != self.base.me && hops < MAX_HOPS) {
            Some(next) => self.base.links.post(next, PeerMessage::Petition(hops + 1, Box::new(petition))),
            None => return Some(petition),
        }
        None
    }

    fn hear(&mut self, petition: Petition) {
        let MetadataHost { seat, orders, .. } = &mut self.metadata;
        let still_leads = seat.still_leads();
        let Some((office, replica)) = seat.office_mut() else { return };
        let (now, map) = (self.base.now, &replica.state().0);
        self.counters.metadata_requests += 1;
        match petition {
            Petition::Report(report) => {
                self.base.links.post(report.member.id, PeerMessage::Leads(LogId::Metadata));
                if let Some(time) = office.controller.time_of_day(now) {
                    self.base.links.post(report.member.id, PeerMessage::Time(time));
                }
                office.controller.on_report(now, map, report, orders);
            }
            Petition::Outcome(intent, decision) => {
                office.controller.on_outcome(now, map, intent, decision, orders)
            }
            Petition::Call(call, request) if office.confirming.len() < MAX_WAITING => {
                if still_leads {
                    office.confirming.push_back((replica.group.confirm_leadership(), call, request));
                }
            }
            Petition::Call(..) => marks::reached("controller's queue is full"),
        }
    }

    pub(super) fn has_confirmed_calls(&self) -> bool {
        let Some((office, replica)) = self.metadata.seat.office() else { return false };
        office.confirming.front().is_some_and(|(round, ..)| replica.group.is_confirmed(*round))
    }

    pub(super) fn answer_confirmed_calls(&mut self) {
        while self.has_confirmed_calls()
            && let Some((office, replica)) = self.metadata.seat.office_mut()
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
    pub(super) fn retry_parked_petitions(&mut self) -> Instant {
        if self.metadata.seat.route(&self.base).is_some() || self.base.links.connected().next().is_some() {
            for (deadline, hops, petition) in std::mem::take(&mut self.metadata.parked) {
                let unplaced = self.try_petition(hops, petition);
                self.metadata.parked.extend(unplaced.map(|petition| (deadline, hops, petition)));
            }
        }
        let now = self.base.now.instant;
        while let Some((.., petition)) = self.metadata.parked.pop_front_if(|(deadline, ..)| *deadline <= now)
        {
            self.do_without_controller(petition);
        }
        self.metadata.parked.front().map_or(Instant::NEVER, |(deadline, ..)| *deadline)
    }

    /// Reports and outcomes will be sent again. Questions get this node's own, perhaps older, view.
    fn do_without_controller(&mut self, petition: Petition) {
        let Petition::Call(call, request) = petition else { return };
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
