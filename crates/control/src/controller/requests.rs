//! Administrators' requests, from their arrival to their answer.
//!
//! A request is held for a moment when the controller is about to know better: a new one has not heard
//! from the nodes, a new partition has not named its leader, or "healthy" would rest on old reports.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::timing::POLL;
use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Call, Nonce, Refusal, Response};
use tidelog_protocol::{Instant, Now, PartitionId};

use super::placement::Placer;
use super::survey::Survey;
use super::{Controller, Order, edits, questions, status, stopping, weigh};
use crate::map::Answer;
use crate::{Change, Map};

/// The longest that a status or a description is held.
const LONGEST_HOLD: Duration = Duration::from_millis(800);
/// The longest that the answer to a deletion or a revocation waits for nodes that seem to be up.
const LONGEST_DELETION: Duration = Duration::from_secs(3);
/// The longest that a forced seal waits for the nodes to say what they have of a sealed partition.
const LONGEST_INQUIRY: Duration = Duration::from_secs(3);
const MAX_HELD: usize = 4096;
const MAX_WAITING: usize = 16_384;
/// A client that asks again has given up on its earlier calls, but duplicates may arrive in any order.
const CALLS_PER_NONCE: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Requests {
    held: Vec<Held>,
    recheck_at: Instant,
    /// The calls whose change has been proposed.
    waiting: BTreeMap<Nonce, Vec<Call>>,
    /// Recent deletions of streams and revocations, each with when it was first proposed. Their calls are held once it is done.
    deletions: BTreeMap<Nonce, (Instant, AdminRequest)>,
    /// Since the last look at the held calls.
    stops: stopping::Verdicts,
}

#[derive(Debug)]
struct Held {
    asked_at: Instant,
    call: Call,
    request: AdminRequest,
}

impl Requests {
    pub fn answer(&mut self, map: &Map, nonces: &[Nonce], orders: &mut Vec<Order>) {
        for nonce in nonces {
            if let Some(Answer::Given(answer)) = map.answer(*nonce) {
                let calls = self.waiting.remove(nonce).unwrap_or_default();
                match self.deletions.get(nonce).filter(|_| answer.is_ok() && self.held.len() < MAX_HELD) {
                    Some(&(asked_at, ref request)) => self.held.extend(calls.into_iter().map(|call| Held {
                        asked_at,
                        call,
                        request: request.clone(),
                    })),
                    None => orders.extend(calls.into_iter().map(|call| reply(call, (**answer).clone()))),
                }
            }
        }
    }

    fn wait(&mut self, nonce: Nonce, call: Call) {
        let calls = self.waiting.entry(nonce).or_default();
        calls.retain(|earlier| *earlier != call);
        calls.truncate(CALLS_PER_NONCE - 1);
        calls.insert(0, call);
    }
}

impl Controller {
    /// Takes a request. The host must have confirmed, since it arrived, that it still leads.
    pub fn on_request(
        &mut self,
        now: Now,
        map: &Map,
        call: Call,
        request: AdminRequest,
        orders: &mut Vec<Order>,
    ) {
        if self.requests.waiting.len() >= MAX_WAITING {
            return orders.push(busy(call));
        }
        if self.is_holding(call) {
            return;
        }
        // Those that ask about one node between two looks are taken to ask together, at the second.
        let asked_at = match &request {
            AdminRequest::SafeToStop(address) if self.requests.stops.is_pending(address) => {
                now.instant.max(self.requests.recheck_at)
            }
            _ => now.instant,
        };
        self.serve(now, map, Held { asked_at, call, request }, orders);
    }

    /// Whether this call has come before, and will be answered once the controller knows enough.
    pub fn is_holding(&self, call: Call) -> bool {
        self.requests.held.iter().any(|held| held.call == call)
    }

    /// Serves the held requests that can be, and says when to look again.
    pub(super) fn serve_held(&mut self, now: Now, map: &Map, orders: &mut Vec<Order>) -> Instant {
        if now.instant >= self.requests.recheck_at {
            self.requests.recheck_at = now.instant + POLL.max(map.report_interval() / 25);
            self.requests.stops = Default::default();
            for held in std::mem::take(&mut self.requests.held) {
                self.serve(now, map, held, orders);
            }
        }
        if self.requests.held.is_empty() { Instant::NEVER } else { self.requests.recheck_at }
    }

    fn serve(&mut self, now: Now, map: &Map, held: Held, orders: &mut Vec<Order>) {
        let survey = Survey::new(now, map, &self.policy, &self.liveness, &self.loads, &self.agenda);
        let is_inquiring = forced_by(&held.request, map).is_some_and(|id| self.recovery.inquire(&survey, id));
        let deadline = held.asked_at + LONGEST_HOLD;
        if let AdminRequest::Change(nonce, change, by) = &held.request
            && !by.is_some_and(|by| map.is_revoked(by))
            && let Some(first) = self.recovery.on_request(&survey, *nonce, change)
        {
            return self.requests.wait(first, held.call);
        }
        let answer = match &held.request {
            _ if now.instant < held.asked_at + LONGEST_INQUIRY && is_inquiring => None,
            AdminRequest::Status => {
                self.census.update(&survey);
                status::cluster(&survey, &self.census, &self.recovery, deadline).map(|mut status| {
                    let weight = *weigh(&mut self.weight, &survey);
                    status.warnings.extend(weight.warning(&survey));
                    if !weight.has_room_for_quiet_rolls(&survey) {
                        status.warnings.extend(self.backlog.warning(&survey));
                    }
                    if let Some((store, age)) = status.store.as_mut().zip(self.backlog.oldest(&survey)) {
                        store.oldest_unarchived_record_seconds = Some(age.as_secs());
                    }
                    Ok(AdminResponse::Status(status))
                })
            }
            AdminRequest::Describe { stream, .. }
                if now.instant < deadline && questions::awaits_leader(&survey, stream, held.asked_at) =>
            {
                None
            }
            AdminRequest::Describe { stream, lineage } => {
                Some(questions::describe(map, Some(&survey), stream, *lineage))
            }
            AdminRequest::Sizes(stream) => Some(questions::sizes(&survey, stream)),
            AdminRequest::ListCredentials => Some(Ok(questions::credentials(map))),
            AdminRequest::Claim(_) => Some(Err(questions::not_secured())),
            AdminRequest::AssessForceSeal(stream, id) => {
                Some(self.recovery.assess(&survey, stream, *id).map(AdminResponse::Risks))
            }
            AdminRequest::SafeToStop(address) => self
                .requests
                .stops
                .obstacles(&survey, address, held.asked_at)
                .map(|it| it.map(AdminResponse::Obstacles)),
            AdminRequest::ListStreams => Some(Ok(questions::streams(map))),
            AdminRequest::ListUsableStreams(rights) => Some(Ok(questions::usable_streams(map, rights))),
            AdminRequest::ListUnreadTopics => {
                Some(Ok(AdminResponse::Streams(map.topics_to_read().into_iter().cloned().collect())))
            }
            AdminRequest::Change(nonce, change, by) => match map.answer(*nonce) {
                Some(Answer::Given(answer))
                    if answer.is_ok()
                        && self
                            .requests
                            .deletions
                            .get(nonce)
                            .is_some_and(|(at, _)| now.instant < *at + LONGEST_DELETION)
                        && is_about_to_be_heard(&survey, change) =>
                {
                    None
                }
                Some(Answer::Given(answer))
                    if answer.is_ok()
                        && let Some(name) = deleted_by(change) =>
                {
                    Some(Ok(super::deletions::answer(&survey, name)))
                }
                Some(Answer::Given(answer))
                    if answer.is_ok()
                        && let Some(what) = super::access::taken_by(change) =>
                {
                    Some(Ok(super::access::answer_revocation(&survey, what)))
                }
                Some(Answer::Given(answer)) => Some((**answer).clone()),
                Some(Answer::Awaited) => return self.requests.wait(*nonce, held.call),
                None if !is_ready_for(&survey, change, held.asked_at) => None,
                None => {
                    let placer = self.placer.get_or_insert_with(|| Placer::new(&survey, &mut self.random));
                    let edit =
                        edits::edit(&survey, &self.recovery, placer, change.clone()).and_then(|edit| {
                            weigh(&mut self.weight, &survey).admit(&survey, &edit).map(|()| edit)
                        });
                    // A refusal stays in every node's map, with thousands of others.
                    let edit = edit.map_err(Refusal::shortened);
                    self.agenda.propose(now.instant, Change::Asked(*nonce, edit, *by), orders);
                    if deleted_by(change).is_some()
                        || matches!(change, AdminChange::Revoke(_) | AdminChange::ChangeRights(..))
                    {
                        self.requests.deletions.retain(|_, (at, _)| now.instant < *at + LONGEST_DELETION);
                        self.requests.deletions.insert(*nonce, (now.instant, held.request.clone()));
                    }
                    return self.requests.wait(*nonce, held.call);
                }
            },
        };
        match answer {
            Some(answer) => orders.push(reply(held.call, answer)),
            // Only what would have to be held is turned away, so a crowd of questions delays no revocation.
            None if self.requests.held.len() >= MAX_HELD => orders.push(busy(held.call)),
            None => self.requests.held.push(held),
        }
    }
}

/// Whether the controller knows the nodes well enough to place what `change` needs.
fn is_ready_for(
    survey @ &Survey { now, map, liveness, .. }: &Survey,
    change: &AdminChange,
    asked_at: Instant,
) -> bool {
    match change {
        AdminChange::CreateStream { name, .. } if super::deletions::is_awaited(survey, name) => false,
        // Just after `init`, nodes are still joining.
        AdminChange::CreateStream { settings, .. } => {
            let has_listened = liveness.age(now) >= map.report_interval() * 3 / 2;
            let has_enough = map.staying().count() >= settings.replicas.into();
            has_listened && has_enough && liveness.is_complete(now, map)
                || liveness.age(now) >= liveness.patience(map)
        }
        AdminChange::Reshard(..) | AdminChange::Upgrade(_) => liveness.is_warm(now, map),
        // A node that has just been stopped still counts as up. Its next report, or the lack of one, settles it.
        AdminChange::RemoveNode(address) => {
            let heard = map.node_at(address).and_then(|node| liveness.latest(now, map, node.member.id));
            liveness.is_warm(now, map) && heard.is_none_or(|it| it.at > asked_at && !it.report.stopping)
        }
        _ => true,
    }
}

/// The partition that a request would force, unless the map has taken it up already.
fn forced_by(request: &AdminRequest, map: &Map) -> Option<PartitionId> {
    match request {
        AdminRequest::AssessForceSeal(_, id) => Some(*id),
        AdminRequest::Change(
            nonce,
            AdminChange::ForceSeal(_, id) | AdminChange::ForceSealAsAgreed(_, id, ..),
            _,
        ) => map.answer(*nonce).is_none().then_some(*id),
        _ => None,
    }
}

/// Whether a change that has been made waits to be heard of by a node that is up.
fn is_about_to_be_heard(survey: &Survey, change: &AdminChange) -> bool {
    match change {
        AdminChange::Revoke(_) | AdminChange::ChangeRights(..) => {
            super::access::is_revocation_awaited(survey)
        }
        _ => deleted_by(change).is_some_and(|name| super::deletions::is_awaited(survey, name)),
    }
}

fn deleted_by(change: &AdminChange) -> Option<&str> {
    match change {
        AdminChange::DeleteStream(name) | AdminChange::DeleteThisStream(name, _) => Some(name),
        _ => None,
    }
}

fn busy(call: Call) -> Order {
    reply(call, Err(Refusal::Unavailable("the controller is busy".into())))
}

fn reply(call: Call, answer: Result<AdminResponse, Refusal>) -> Order {
    Order::Reply(call, answer.map(Response::Admin))
}
