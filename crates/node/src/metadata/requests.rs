//! Getting reports, outcomes and calls to the controller, from any node.

use tidelog_control::{COORDINATOR_SHARDS, Change, Inheritance, Order};
use tidelog_control::{Map, answer_from_map};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::{AdminRequest, NodeFrame, Refusal, Request, Response};
use tidelog_protocol::{Instant, LogId, marks};

use super::MetadataHost;
use crate::context::Context;
use crate::lookup::{Lookup, look_up, without_page};
use crate::message::{ControllerRequest, MAX_HOPS, PeerMessage};

const MAX_WAITING: usize = 4096;

impl MetadataHost {
    /// Gives `request` to the controller, or moves it one step closer.
    pub fn ask(&mut self, hops: u8, request: ControllerRequest, map: &Map, cx: &mut Context) {
        // No leader is coming, and the operator needs to hear why.
        if self
            .group()
            .is_some_and(|group| group.wait(cx.now.instant, &cx.suspicion.misgivings, &cx.peers).is_some())
            && matches!(request, ControllerRequest::Call(_, Request::Admin(AdminRequest::Status)))
        {
            return do_without_controller(request, map, cx);
        }
        if let (ControllerRequest::Call(call, _), 0) = (&request, hops)
            && let Some(voter) = cx.referral(map.voters(), map)
        {
            cx.answer(call.caller, tidelog_protocol::wire::NodeFrame::Referral(voter));
        }
        if let Some(request) = self.try_ask(hops, request, cx) {
            if self.parked.len() < MAX_WAITING && hops < MAX_HOPS {
                self.parked.push_back((cx.now.instant + REQUEST_TIMEOUT, hops, request));
            } else {
                do_without_controller(request, map, cx);
            }
        }
    }

    /// Gives the request back if there is nowhere for it to go.
    fn try_ask(
        &mut self,
        hops: u8,
        request: ControllerRequest,
        cx: &mut Context,
    ) -> Option<ControllerRequest> {
        let membership = &self.membership;
        if membership.office().is_some_and(|(_, replica)| replica.state().0.bootstrap().is_some()) {
            self.hear(request, cx);
            return None;
        }
        // A node that has no map yet knows no voters, but whoever it joined through does.
        let guide = || {
            cx.peers
                .health()
                .connected()
                .next()
                .filter(|_| membership.group().is_none() && membership.wanted().is_empty())
        };
        let detour = || {
            // Nodes on its side of the cut send it their reports, and would be called down.
            let is_report =
                matches!(request, ControllerRequest::Report(_) | ControllerRequest::ReportWithWaits(..));
            membership.detour(cx).filter(|_| hops == 0 || hops == 1 && is_report)
        };
        let next = membership.route(cx).or_else(guide).or_else(detour);
        match next.filter(|next| *next != cx.me && hops < MAX_HOPS) {
            Some(next) => cx.peers.post(next, PeerMessage::ControllerRequest(hops + 1, Box::new(request))),
            None => return Some(request),
        }
        None
    }

    fn hear(&mut self, request: ControllerRequest, cx: &mut Context) {
        let MetadataHost { membership, orders, .. } = self;
        let still_leads = membership.still_leads();
        let Some((office, replica)) = membership.office_mut() else { return };
        let (now, map) = (cx.now, &replica.state().0);
        cx.counters.metadata_requests += 1;
        match request {
            ControllerRequest::ReportWithWaits(report, waits) => {
                self.hear(ControllerRequest::Report(tidelog_control::Report { waits, ..report }), cx)
            }
            ControllerRequest::Report(mut report) => {
                let unknown_to_it = cx.tiering.error_of(report.member.id);
                report.store_error = report.store_error.or(unknown_to_it.map(String::from));
                cx.peers.post(report.member.id, PeerMessage::Leader(LogId::Metadata, cx.me));
                if let Some(time) = office.controller.time_of_day(now, map) {
                    cx.peers.post(report.member.id, PeerMessage::Time(time));
                }
                if let Some(agreed) = office.controller.agreed_time(now).filter(|_| still_leads) {
                    cx.peers.post(report.member.id, PeerMessage::AgreedTime { shown: report.clock, agreed });
                }
                if let Some(counts) =
                    office.clients.on_report(now.instant, report.member.id, report.clients, map)
                {
                    cx.peers.post(report.member.id, PeerMessage::ZoneCounts(counts));
                }
                let offers = office.loops.on_report(now.instant, &report, map);
                if !offers.is_empty() {
                    cx.peers.post(report.member.id, PeerMessage::Offers(offers));
                }
                if let Some(given_up) = cx.suspicion.given_up_to_tell() {
                    cx.peers.post(report.member.id, PeerMessage::GivenUp(given_up));
                }
                for (id, ending) in
                    office.controller.holdings_wanted(now, map, (report.member.id, report.boot))
                {
                    cx.peers.post(report.member.id, PeerMessage::WantHolding(id, ending));
                }
                cx.tiering.on_report(&report.led, map);
                office.controller.on_report(now, map, report, orders);
            }
            ControllerRequest::Outcome(intent, decision) => {
                office.controller.on_outcome(now, map, intent, decision, orders)
            }
            ControllerRequest::Survivors(node, boot, logs) => {
                office.controller.on_survivors(node, boot, logs)
            }
            ControllerRequest::Holding(run, of, holding) => {
                office.controller.on_holding(now, run, of, holding)
            }
            ControllerRequest::Transacting(topic) => {
                office.controller.on_transacting(now, map, topic, orders)
            }
            ControllerRequest::Copied(partitions) => office.controller.on_copied(partitions),
            ControllerRequest::HandedOn(node, files) => {
                let is_news = |id: &_| map.node(node).is_some() && !map.should_hold(node, *id);
                let add = Vec::from_iter(files.into_iter().filter(is_news).map(|id| (id, node)));
                if !add.is_empty() {
                    orders.push(Order::Propose(Change::MoveFiles { add, drop: Vec::new() }));
                }
            }
            ControllerRequest::Notices(node, notices) => _ = cx.notices.post(now.instant, node, notices),
            ControllerRequest::GivenUp(nodes) => cx.suspicion.said_to_be_given_up.extend(nodes),
            ControllerRequest::Commits(shard, index, commits) => {
                let Inheritance { first_fence, commits: inherited } = map.inheritance();
                let is_heir = index >= *first_fence && **inherited != Default::default();
                if is_heir && office.heirs.insert(shard) && office.heirs.len() == COORDINATOR_SHARDS as usize
                {
                    orders.push(Order::Propose(Change::Inherited));
                }
                cx.tiering.on_commits(shard, (index, commits))
            }
            ControllerRequest::Cut(shard, cut, answer) => cx.tiering.on_cut_answer(shard, cut, answer),
            ControllerRequest::Call(call, request) if office.confirming.len() < MAX_WAITING => {
                if still_leads {
                    office.confirming.push_back((replica.group.confirm_leadership(), call, request));
                }
            }
            ControllerRequest::Call(..) => marks::reached("controller's queue is full"),
        }
    }

    pub(super) fn has_confirmed_calls(&self) -> bool {
        let Some((office, replica)) = self.membership.office() else { return false };
        office.confirming.front().is_some_and(|(round, ..)| replica.group.is_confirmed(*round))
    }

    pub(super) fn answer_confirmed_calls(&mut self, cx: &mut Context) {
        while self.has_confirmed_calls()
            && let Some((office, replica)) = self.membership.office_mut()
            && let Some((_, call, request)) = office.confirming.pop_front()
        {
            let map = &replica.state().0;
            if self.halted_since.is_some() && matches!(request, Request::Admin(AdminRequest::Change(..))) {
                let why = "nodes have maps of two histories, so nothing is changed: see `tidelog status`";
                cx.reply(call, Err(Refusal::Unavailable(why.into())));
                continue;
            }
            if let Request::Admin(request) = request {
                // Otherwise the client would take its entry node for useless, and begin its wait again at another.
                if office.controller.is_holding(call) {
                    cx.answer(call.caller, NodeFrame::Pending(call.id));
                }
                office.controller.on_request(cx.now, map, call, request, &mut self.orders);
                continue;
            }
            if let Request::ByteCounts = request {
                cx.reply(call, Ok(Response::ByteCounts(office.controller.byte_counts(cx.now, map))));
                continue;
            }
            if let Request::HasLatelyLostGroups(stream) = request {
                cx.reply(call, Ok(Response::HasLatelyLostGroups(map.may_have_lost_groups(stream))));
                continue;
            }
            let mut pages = cx.tiering.pages();
            let (found, error) = (look_up(map, &request, &mut pages), pages.error);
            let reply = match found {
                Ok(Lookup::Found(response)) => Ok(response),
                Ok(Lookup::Missing(refusal)) => Err(refusal),
                Err(_)
                    if error.as_ref().is_some_and(|it| it.bad_object().is_none())
                        && let Some(other) = office.controller.other_user_of_the_store(cx.now, map) =>
                {
                    cx.peers.post(other, PeerMessage::Listing(call, Box::new(request)));
                    continue;
                }
                Err(page) => Err(without_page(page, error, &cx.tiering)),
            };
            cx.reply(call, reply);
        }
    }

    /// Returns when the first of those that still wait runs out of patience.
    pub(super) fn retry_parked_requests(&mut self, map: &Map, cx: &mut Context) -> Instant {
        if self.membership.route(cx).is_some() || cx.peers.health().connected().next().is_some() {
            for (deadline, hops, request) in std::mem::take(&mut self.parked) {
                let unplaced = self.try_ask(hops, request, cx);
                self.parked.extend(unplaced.map(|request| (deadline, hops, request)));
            }
        }
        let now = cx.now.instant;
        while let Some((.., request)) = self.parked.pop_front_if(|(deadline, ..)| *deadline <= now) {
            do_without_controller(request, map, cx);
        }
        self.parked.front().map_or(Instant::NEVER, |(deadline, ..)| *deadline)
    }
}

/// Reports and outcomes will be sent again. Questions get this node's own, perhaps older, view.
fn do_without_controller(request: ControllerRequest, map: &Map, cx: &mut Context) {
    let ControllerRequest::Call(call, request) = request else { return };
    marks::reached("call found no controller");
    let from_map = if let Request::Admin(request) = &request { answer_from_map(map, request) } else { None };
    let unavailable = || Err(Refusal::Unavailable("the metadata group has no leader just now".into()));
    let mut reply = from_map.unwrap_or_else(unavailable);
    cx.notices.add_to(cx.now.instant, &mut reply);
    cx.reply(call, reply);
}
