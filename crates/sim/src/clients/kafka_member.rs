//! A consumer in a Kafka group, together with the listener that speaks for it. It reads nothing: it counts up from each
//! slot's committed offset, and commits every number.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tidelog_client::machine::Endpoints;
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::wire::kafka_consumers::{Assigned, Beat, ConsumerProfile, JOINING, Topics};
use tidelog_protocol::wire::kafka_group::{
    Action, Answer, Committed, Error, Join, Joined, MemberName, Profile, Rights, Speaker, Stamp, TopicOffsets,
};
use tidelog_protocol::wire::{CallId, GroupRequest, GroupResponse, Nonce, Request, Response};
use tidelog_protocol::{Instant, StreamId};

use super::{Client, Moment};
use crate::check::{Checker, SlotOffsets};
use crate::dice::{ms, secs};
use crate::{Checked, Host, KAFKA_GROUP, KafkaProtocol, broken};

const TOPIC: &str = "readings";
/// It is never made, so it is never deleted.
const STREAM: StreamId = StreamId(u64::MAX);
const SESSION_TIMEOUT: Duration = secs(6);
const REBALANCE_TIMEOUT: Duration = secs(4);
const PAUSE: Duration = ms(100);
/// After this it gives a commit or a beat up and sends the next, as a client does on a new connection.
const COMMIT_TIMEOUT: Duration = ms(600);
/// A commit may take two syncs, and two of its coordinator's frames. So after a timeout, it also allows for what a slow disk
/// or a slow sender adds to those, up to this for each.
const SLOWEST_STEP: Duration = ms(900);

pub(crate) struct KafkaMember {
    protocol: KafkaProtocol,
    host: Host,
    endpoints: Endpoints,
    speaker: Speaker,
    is_new: bool,
    /// The next offset of each of its slots. It has none from when it hears of a rebalance until that ends.
    positions: Option<SlotOffsets>,
    assigned: Bytes,
    stamp: Option<Stamp>,
    action: Action,
    state: State,
    /// What had been acknowledged when the action was first sent.
    floor: SlotOffsets,
    commit_timeout: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    DueAt(Instant),
    Asked(CallId, Instant),
    Gone,
}

impl KafkaMember {
    pub const SLOTS: u8 = 32;

    pub fn start(host: Host, endpoints: Endpoints, is_static: bool, protocol: KafkaProtocol) -> Self {
        let name = MemberName { id: String::new(), instance: is_static.then(|| host.to_string()) };
        let (speaker, state) = (Speaker { name, generation: JOINING }, State::DueAt(Instant(0)));
        let (is_new, positions, assigned, stamp, floor) = Default::default();
        let action = Action::TakeTicket;
        let mut member = Self {
            protocol,
            host,
            endpoints,
            speaker,
            is_new,
            positions,
            assigned,
            stamp,
            action,
            state,
            floor,
            commit_timeout: COMMIT_TIMEOUT,
        };
        member.take_new_id();
        member
    }

    pub fn is_static(&self) -> bool {
        self.speaker.name.instance.is_some()
    }

    pub fn has_gone(&self) -> bool {
        self.state == State::Gone
    }

    /// The generation in which it is consuming, and how many slots it has.
    pub fn share(&self) -> Option<(i32, usize)> {
        self.positions.as_ref().map(|slots| (self.speaker.generation, slots.len()))
    }

    pub fn leave(&mut self) {
        if let State::Asked(call, _) = self.state {
            self.endpoints.cancel(call);
        }
        self.action = Action::Leave(Nonce(self.endpoints.random().random()), self.speaker.name.clone());
        (self.state, self.positions) = (State::DueAt(Instant(0)), None);
    }

    fn take_new_id(&mut self) {
        self.speaker.name.id = format!("{}-{:x}", self.host, self.endpoints.random().random::<u64>());
        self.is_new = true;
    }

    /// What to do next, and how soon.
    fn follow(
        &mut self,
        answer: Result<Answer, Error>,
        checker: &mut Checker,
    ) -> Checked<(Action, Duration)> {
        let is_classic = self.protocol == KafkaProtocol::Classic;
        let next = match (&self.action, answer) {
            (_, Ok(Answer::Ticket(ticket))) if !is_classic => {
                self.stamp = Some(ticket.into());
                self.beat()
            }
            (Action::Beat(beat), Ok(Answer::Assigned(assigned))) => {
                return Ok((self.on_assigned(beat.stamp, assigned), PAUSE));
            }
            (Action::Resolve(..), Ok(Answer::Done)) => self.beat(),
            // Its last life's session has yet to end.
            (Action::Beat(_), Err(Error::UnreleasedInstance)) => return Ok((self.beat(), PAUSE)),
            (Action::Resolve(..), Err(Error::Superseded)) => Action::TakeTicket,
            (
                _,
                Err(Error::UnknownMember | Error::FencedEpoch | Error::StaleEpoch | Error::FencedInstance),
            ) if !is_classic => {
                (self.speaker.generation, self.positions) = (JOINING, None);
                Action::TakeTicket
            }
            (_, Ok(Answer::Ticket(ticket))) if self.positions.is_some() => {
                self.stamp = Some(ticket.into());
                self.commit()
            }
            (_, Ok(Answer::Ticket(ticket))) => {
                let (name, is_new) = (self.speaker.name.clone(), std::mem::take(&mut self.is_new));
                Action::JoinComparingTopics(Join {
                    name,
                    is_new,
                    ticket,
                    protocol_type: "consumer".into(),
                    profile: profile(),
                })
            }
            (Action::Sync(..), Ok(Answer::Wait)) => return Ok((self.action.clone(), PAUSE)),
            (_, Ok(Answer::Wait)) => return Ok((Action::AwaitJoin(self.speaker.name.clone()), PAUSE)),
            (_, Ok(Answer::Joined(joined))) => {
                self.speaker.generation = joined.generation;
                Action::Sync(self.speaker.clone(), assign(&joined))
            }
            (_, Ok(Answer::Synced(synced))) => {
                (self.assigned, self.stamp) = (synced.assignment, Some(synced.ticket.into()));
                Action::Fetch(None)
            }
            (_, Ok(Answer::Offsets(offsets))) => {
                let slots = offsets.values().flat_map(|topic| &topic.slots);
                let stored: SlotOffsets = slots.map(|(slot, it)| (*slot, it.offset)).collect();
                checker.kafka.check_fetched(self.host, &self.floor, &stored)?;
                let positions = self.positions.get_or_insert_default();
                for slot in self.assigned.iter().copied().map(u32::from) {
                    positions.entry(slot).or_insert(stored.get(&slot).copied().unwrap_or(0));
                }
                self.commit()
            }
            (Action::Commit(..), Ok(Answer::Done)) => {
                checker.kafka.on_committed(self.host, self.positions.as_ref().expect("it is consuming"))?;
                self.commit_timeout = COMMIT_TIMEOUT;
                if is_classic { Action::Heartbeat(self.speaker.clone()) } else { self.beat() }
            }
            (Action::Heartbeat(_), Ok(Answer::Done)) => return Ok((Action::Fetch(None), PAUSE)),
            (Action::Commit(..), Err(Error::Superseded)) => Action::TakeTicket,
            (
                _,
                Err(error @ (Error::RebalanceInProgress | Error::IllegalGeneration | Error::UnknownMember)),
            ) => {
                if error == Error::UnknownMember {
                    self.take_new_id();
                }
                self.positions = None;
                Action::TakeTicket
            }
            (action, answer) => broken!(Sanity, "{} is answered {answer:?} to {action:?}", self.host),
        };
        Ok((next, Duration::ZERO))
    }

    fn beat(&mut self) -> Action {
        let Some(stamp) = self.stamp.as_mut().map(Stamp::take) else { return Action::TakeTicket };
        let (session_timeout, rebalance_timeout) = (SESSION_TIMEOUT, REBALANCE_TIMEOUT);
        let profile = Some(ConsumerProfile { session_timeout, rebalance_timeout, ..Default::default() });
        let owned = self.positions.iter().flatten().map(|(slot, _)| (STREAM, *slot));
        let owned = (self.protocol == KafkaProtocol::Consumer).then(|| owned.collect());
        Action::Beat(Beat {
            speaker: self.speaker.clone(),
            stamp,
            profile,
            names: None,
            pattern: None,
            owned,
        })
    }

    fn on_assigned(&mut self, stamp: Stamp, assigned: Assigned) -> Action {
        (self.speaker.generation, self.stamp) = (assigned.epoch, Some(assigned.ticket.into()));
        self.assigned = assigned.slots.iter().map(|(_, slot)| *slot as u8).collect();
        self.positions.get_or_insert_default().retain(|slot, _| assigned.slots.contains(&(STREAM, *slot)));
        let topics = Topics::from([(STREAM, (TOPIC.into(), Self::SLOTS.into()))]);
        if assigned.subscription.topics == topics {
            Action::Fetch(None)
        } else {
            Action::Resolve(self.speaker.name.id.clone(), stamp, topics)
        }
    }

    fn commit(&mut self) -> Action {
        let (Some(stamp), Some(positions)) = (&mut self.stamp, &mut self.positions) else {
            return Action::TakeTicket;
        };
        positions.values_mut().for_each(|offset| *offset += 1);
        let slots =
            positions.iter().map(|(&slot, &offset)| (slot, Committed { offset, metadata: String::new() }));
        let offsets = [(TOPIC.into(), TopicOffsets { stream: STREAM, slots: slots.collect() })];
        Action::Commit(Some(self.speaker.clone()), stamp.take(), offsets.into())
    }
}

fn profile() -> Profile {
    Profile {
        client_id: String::new(),
        host: String::new(),
        session_timeout: SESSION_TIMEOUT,
        rebalance_timeout: REBALANCE_TIMEOUT,
        protocols: vec![("roundrobin".into(), Bytes::new())],
    }
}

/// Deals the slots out, a byte for each. They move in every generation.
fn assign(Joined { members, generation, .. }: &Joined) -> BTreeMap<String, Bytes> {
    let slots_of = |place| {
        (0..KafkaMember::SLOTS)
            .filter(move |it| (usize::from(*it) + *generation as usize) % members.len() == place)
    };
    members
        .iter()
        .enumerate()
        .map(|(place, (name, _))| (name.id.clone(), slots_of(place).collect()))
        .collect()
}

impl Client for KafkaMember {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.endpoints
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let now = moment.local.instant;
        if let State::Asked(call, give_up_at) = self.state {
            match self.endpoints.take_answer(call) {
                Some(_) if matches!(self.action, Action::Leave(..)) => self.state = State::Gone,
                Some(Ok(Response::Group(GroupResponse::Kafka(answer)))) => {
                    tracing::debug!("{:?}: {answer:?}", self.action);
                    let (action, pause) = self.follow(answer, checker)?;
                    (self.action, self.state) = (action, State::DueAt(now + pause));
                }
                Some(other) => broken!(Sanity, "{} is answered {other:?}", self.host),
                None if give_up_at <= now => {
                    let handicap = checker.worst_disk_handicap + checker.worst_sending_handicap;
                    self.commit_timeout = COMMIT_TIMEOUT + 2 * handicap.min(SLOWEST_STEP);
                    self.endpoints.cancel(call);
                    (self.action, self.state) = (Action::TakeTicket, State::DueAt(now));
                }
                None => {}
            }
        }
        if matches!(self.state, State::DueAt(due) if due <= now) {
            let request = GroupRequest::Kafka(KAFKA_GROUP.into(), Rights::All, self.action.clone().into());
            let give_up_at = if let Action::Commit(..) | Action::Beat(_) = self.action {
                now + self.commit_timeout
            } else {
                Instant::NEVER
            };
            self.state = State::Asked(self.endpoints.call(Request::Group(request)), give_up_at);
            self.floor = checker.kafka.acknowledged().clone();
        }
        let due =
            if let State::DueAt(due) | State::Asked(_, due) = self.state { due } else { Instant::NEVER };
        Ok(due.min(self.endpoints.turn(moment.local, net)))
    }
}
