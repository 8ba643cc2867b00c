//! Clients' questions. Nearly all are answered from this node's own map.

use std::sync::Arc;

use tidelog_control::{Attempt, Map, MapPage, Standing, Unloaded};
use tidelog_protocol::PartitionId;
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::{
    Call, CallId, GroupResponse, Identity, LineagePage, Refusal, Request, Response,
};
use tidelog_replica::first_undecided;
use tidelog_replica::{PartitionRequest, Question, Task};
use tidelog_tiering::Error;

use super::Clients;
use super::bulletin::is_cut_off;
use super::listings::Listing;
use crate::bootstrap;
use crate::context::{Context, Effect};
use crate::lookup::{Lookup, look_up};
use crate::message::ControllerRequest;
use crate::recovery::remains::replay_log;
use crate::recovery::suspicion::registered_at;

fn identify(call: CallId, identity: Identity, map: &Map) -> Response {
    let is_restored = identity.bootstrap.as_ref().is_some_and(|it| it.restore_from.is_some());
    let may_have_forebears = map.bootstrap().is_none() || !map.forebears().is_empty();
    match call == CallId::WITH_FOREBEARS && is_restored && may_have_forebears {
        true => Response::IdentifyRestored(identity, map.forebears().to_vec()),
        false => Response::Identify(identity),
    }
}

impl Clients {
    pub fn on_call(
        &mut self,
        (call, by): (Call, Option<tidelog_protocol::CredentialId>),
        request: Request,
        map: &Map,
        cx: &mut Context,
    ) {
        if let Err(refusal) = super::bounds::check(&request) {
            return cx.reply(call, Err(refusal));
        }
        match request {
            Request::Identify => {
                let (member, zone) = (self.me.clone(), self.bulletin.zone.clone());
                let (bootstrap, versions) = (cx.peers.transport().bootstrap.clone(), cx.version.build);
                let identity = Identity { member, zone, bootstrap, versions, closed_by: cx.closed_by() };
                cx.reply(call, Ok(identify(call.id, identity, map)));
            }
            Request::Bootstrap(bootstrap) => {
                let reply = bootstrap::on_request(bootstrap, map, cx);
                cx.reply(call, reply);
            }
            Request::PrepareStore(plan) => {
                let joined = cx.peers.transport().bootstrap.clone();
                cx.tiering.prepare(cx.now, (cx.me, joined, map), call, plan, first_undecided)
            }
            Request::ReplayCut(..) if cx.peers.transport().bootstrap.is_some() => {
                cx.reply(call, Err(Refusal::Invalid("this node is in a cluster already".into())))
            }
            Request::ReplayCut(plan, share) => {
                let draw = rand::Rng::random(&mut cx.random);
                let progress =
                    cx.tiering.replay_cut(cx.now.instant, (plan, share), draw, replay_log, cx.store.spools());
                cx.reply(call, progress.map(Response::ReplayCut))
            }
            _ if cx.peers.transport().bootstrap.is_none() => cx.reply(call, Err(Refusal::NoCluster)),
            // The node has answered these itself.
            Request::Waits | Request::Busiest(_) | Request::GiveUp(_) | Request::Reopen => {}
            Request::HasLatelyLostGroups(stream) => match map.may_have_lost_groups(stream) {
                false if map.bootstrap().is_none() => {
                    cx.reply(call, Err(Refusal::Unavailable("this node has no map yet".into())))
                }
                // This map may be from before the loss.
                false => cx.ask_controller(ControllerRequest::Call(call, request)),
                true => cx.reply(call, Ok(Response::HasLatelyLostGroups(true))),
            },
            Request::CheckObjects { retries } => {
                let check = cx.tiering.check_objects(map, retries);
                cx.reply(call, check.map(Response::CheckObjects))
            }
            Request::Members => self.bulletin.on_call(call, map, cx),
            Request::KafkaZone(client) => self.kafka_zones.on_call(call, client, map, cx),
            Request::DatedEnd(partition) => ask_leader(call, partition, Question::DatedEnd, cx),
            Request::End(partition) => ask_leader(call, partition, Question::End, cx),
            Request::FindReceipts(partition, search) => {
                ask_leader(call, partition, Question::Receipts(search), cx)
            }
            Request::SlotVoids(partition) => ask_leader(call, partition, Question::SlotVoids, cx),
            Request::SlotJumps(partition) => ask_leader(call, partition, Question::SlotJumps, cx),
            Request::SlotLedgers(partition, from) => {
                ask_leader(call, partition, Question::SlotLedgers(from), cx)
            }
            Request::SlotEnds(partition) => ask_leader(call, partition, Question::SlotEnds, cx),
            Request::LastKeySeq { ref stream, ref key } => {
                match map.stream_named(stream).and_then(|it| map.open_at(it.id, it.hash.hash(key))) {
                    Some(partition) => ask_leader(call, partition.id, Question::LastKeySeq(key.clone()), cx),
                    None => cx.ask_controller(ControllerRequest::Call(call, request)),
                }
            }
            Request::Group(request) => {
                self.members.on_request((by, call.caller.conn), &request);
                cx.effects.push_back(Effect::AskCoordinator(call, Box::new(request), by))
            }
            Request::Lifeline(key, probe) => {
                self.members.on_probe(cx.now.instant, (by, call.caller.conn), &key, probe);
                cx.reply(call, Ok(Response::Group(GroupResponse::Done)))
            }
            Request::OpenAmong(stream, mut partitions) => {
                let is_current = !is_catching_up(map, cx) && !has_just_resumed(cx) && !is_cut_off(cx);
                let is_open = |id| matches!(map.standing(id), Standing::Open(it) if it.stream == stream);
                partitions.retain(|id| is_current && is_open(*id));
                cx.reply(call, Ok(Response::OpenAmong(partitions)))
            }
            // A write to a partition that has since expired could only be answered "unknown".
            Request::Resolve(_) if is_catching_up(map, cx) => {
                cx.ask_controller(ControllerRequest::Call(call, request))
            }
            _ if may_have_missed_a_trim(&request, map, cx) => {
                cx.ask_controller(ControllerRequest::Call(call, request))
            }
            Request::Admin(_)
            | Request::ResolveAfresh(_)
            | Request::ByteCounts
            | Request::HasBeenCompacted(_) => cx.ask_controller(ControllerRequest::Call(call, request)),
            Request::Resolve(_) | Request::Partition(..) => {
                self.answer_from_own_map(Listing::new(call, request), map, cx)
            }
            Request::Lineage { .. }
            | Request::EarlierLineage(..)
            | Request::PastPages(..)
            | Request::Outline(_)
            | Request::Kin(..)
            | Request::History { .. }
            | Request::LeftOut { .. } => self.listings.enqueue(Listing::new(call, request)),
        }
    }

    /// The controller cannot use the object store, and leaves a call to this node.
    pub fn on_listing_passed_on(&mut self, call: Call, request: Request) {
        self.listings.enqueue(Listing { is_passed_on: true, ..Listing::new(call, request) });
    }

    pub(super) fn answer_from_own_map(&mut self, mut listing: Listing, map: &Map, cx: &mut Context) {
        let mut pages = cx.tiering.pages();
        pages.pinned = listing.pages;
        let found = look_up(map, &listing.request, &mut pages);
        listing.pages = pages.pinned;
        match (found, pages.error) {
            (Ok(Lookup::Found(response)), _) => cx.reply(listing.call, Ok(response)),
            (Err(Unloaded(page)), None) => self.listings.enqueue(Listing { awaited: Some(page), ..listing }),
            (Ok(Lookup::Missing(_)), _) | (Err(_), Some(_)) => give_up(listing, cx),
        }
    }

    /// A page of the map has come from the object store, or has failed to.
    pub fn on_page_arrived(
        &mut self,
        attempt: Attempt,
        page: &Result<Arc<MapPage>, Error>,
        cx: &mut Context,
    ) {
        for mut listing in self.listings.take_awaiting(attempt) {
            match page {
                Ok(page) => {
                    listing.pages.insert(attempt, page.clone());
                    self.listings.enqueue(Listing { awaited: None, ..listing });
                }
                Err(_) => give_up(listing, cx),
            }
        }
    }
}

/// A page that is missing may have expired, which only the latest map can tell. And the store may work for the controller.
fn give_up(Listing { call, request, is_passed_on, .. }: Listing, cx: &mut Context) {
    if is_passed_on {
        let why =
            "the object store is failing for the metadata leader, and another node could not answer for it";
        return cx.reply(call, Err(Refusal::Unavailable(why.into())));
    }
    cx.ask_controller(ControllerRequest::Call(call, request))
}

/// Whether the map may be from long before this start, and is likely to be current in a moment. After that the metadata
/// group may be down, and old routes are better than none.
pub(crate) fn is_catching_up(map: &Map, cx: &Context) -> bool {
    cx.now.instant - cx.started_at < REQUEST_TIMEOUT && registered_at(map, &cx.store).is_none()
}

/// Whether the answer says where a topic begins, and the map may be from before a pause. That too lasts only for a moment.
fn may_have_missed_a_trim(request: &Request, map: &Map, cx: &Context) -> bool {
    let stream = || match request {
        Request::Resolve(name) => map.stream_named(name),
        Request::Lineage { from, after: LineagePage::ONLY_THE_EARLIEST } => map.stream(from.stream),
        _ => None,
    };
    has_just_resumed(cx) && stream().is_some_and(|it| it.hash.slots().is_some())
}

fn has_just_resumed(cx: &Context) -> bool {
    cx.resumed_at.is_some_and(|at| cx.now.instant - at < REQUEST_TIMEOUT)
}

fn ask_leader(call: Call, partition: PartitionId, question: Question, cx: &mut Context) {
    let task = Task::Ask(call.id, partition, question);
    cx.effects.push_back(Effect::Route(PartitionRequest { caller: call.caller, hops: 0, task }));
}
