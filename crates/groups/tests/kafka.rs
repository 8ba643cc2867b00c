//! A Kafka group's rules, one request at a time. Whole groups are tested in the simulator, and with real clients.

#[path = "old_rules/mod.rs"]
mod old_rules;

use std::time::Duration;

use bytes::Bytes;
use tidelog_groups::{Coordinator, CoordinatorShard, Order};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::kafka_consumers::{AWAY, Beat, ConsumerProfile, JOINING};
use tidelog_protocol::wire::kafka_group::{
    Action, Answer, Committed, Error, Join, Joined, MAX_METADATA_BYTES, MemberName, Phase, Profile, Rights,
    Speaker, Stamp, Ticket, TopicOffsets,
};
use tidelog_protocol::wire::{Call, CallId, Caller, GroupRequest, GroupResponse, Nonce, Shards};
use tidelog_protocol::{BootId, Instant, NodeId, StreamId, Version, codec};

const CALL: Call =
    Call { caller: Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1), relay: None }, id: CallId(1) };
const DONE: Result<Answer, Error> = Ok(Answer::Done);

struct Shard {
    /// That of the release which writes its entries.
    version: Version,
    shard: CoordinatorShard,
    coordinator: Coordinator,
    index: u64,
    now: Instant,
    group: String,
    rights: Rights,
    /// The topic's. Those before it have been deleted.
    stream: StreamId,
}

impl Shard {
    /// This file is also a module of `kafka_at_version_4.rs`.
    fn new() -> Self {
        Self::at(if module_path!().ends_with("at_version_4") { Version::FOURTH } else { Version::FIFTH })
    }

    fn at(version: Version) -> Self {
        let (shard, now) = (CoordinatorShard::default(), Instant(0));
        let (coordinator, group) = (Coordinator::new(now, &shard, Shards(1)), "billing".into());
        Self { version, shard, coordinator, index: 0, now, group, rights: Rights::All, stream: StreamId(1) }
    }

    /// A stable group whose leader is `a`.
    fn with(members: &[&str]) -> (Self, i32) {
        let mut shard = Self::new();
        for id in members.iter().chain(&members[..1]) {
            shard.join(id).unwrap();
        }
        let generation = shard.joined("a").generation;
        shard.ask(Action::Sync(speaker("a", generation), [].into())).unwrap();
        (shard, generation)
    }

    /// Lets a tenth of a second pass.
    fn turn(&mut self, mut orders: Vec<Order>) -> Option<Result<Answer, Error>> {
        self.now = self.now + Duration::from_millis(100);
        self.coordinator.turn(
            self.now,
            &self.shard,
            |id| (id >= self.stream).then_some(tidelog_groups::Partitions { open: 1, all: 1 }),
            &mut orders,
        );
        if let Some(Order::Propose(mut command)) = orders.last().cloned() {
            if self.version < Version::FIFTH {
                command = old_rules::as_of_release_0_3(&command);
            }
            self.index += 1;
            let effect = self.shard.apply(self.index, &codec::decode(&codec::encode(&command)).unwrap());
            self.coordinator.on_applied(self.now, &self.shard, &command, effect, &mut orders);
        }
        orders.into_iter().find_map(|order| match order {
            Order::Reply(_, Ok(GroupResponse::Kafka(answer))) => Some(answer),
            _ => None,
        })
    }

    fn request(&mut self, request: GroupRequest) -> Result<Answer, Error> {
        let mut orders = Vec::new();
        self.coordinator.on_request(self.now, CALL, request, &mut orders);
        self.turn(orders).expect("every request is answered")
    }

    /// Applies the entry that a coordinator of release 0.2 made of a join: one request, with no other step.
    fn join_before_the_safeguards(&mut self, id: &str) {
        self.subscribe_before_the_safeguards(id, b"");
    }

    fn subscribe_before_the_safeguards(&mut self, id: &str, subscription: &'static [u8]) {
        let mut join = self.joining(id);
        join.profile.protocols[0].1 = subscription.into();
        let join = Action::Join(join).into();
        let steps = vec![(0_u8, GroupRequest::Kafka(self.group.clone(), self.rights.clone(), join))];
        self.index += 1;
        self.shard.apply(self.index, &codec::decode(&codec::encode(&steps)).unwrap());
    }

    fn ask(&mut self, action: Action) -> Result<Answer, Error> {
        self.request(GroupRequest::Kafka(self.group.clone(), self.rights.clone(), action.into()))
    }

    fn ticket(&mut self) -> Ticket {
        let take = GroupRequest::Kafka("other".into(), Rights::All, Action::TakeTicket.into());
        let Ok(Answer::Ticket(ticket)) = self.request(take) else { panic!("no ticket") };
        ticket
    }

    fn joining(&mut self, id: &str) -> Join {
        let profile = Profile {
            client_id: String::new(),
            host: String::new(),
            session_timeout: Duration::from_secs(10),
            rebalance_timeout: Duration::from_secs(5),
            protocols: vec![("range".into(), Bytes::new())],
        };
        Join {
            name: name(id),
            is_new: true,
            ticket: self.ticket(),
            protocol_type: "consumer".into(),
            profile,
        }
    }

    fn join(&mut self, id: &str) -> Result<Answer, Error> {
        let join = self.joining(id);
        self.ask(Action::Join(join))
    }

    /// A heartbeat of the consumer protocol. Gives its stamp.
    fn beat(&mut self, id: &str, epoch: i32) -> Result<Stamp, Error> {
        let profile =
            Some(ConsumerProfile { session_timeout: Duration::from_secs(45), ..Default::default() });
        let (speaker, stamp) = (speaker(id, epoch), self.ticket().into());
        self.ask(Action::Beat(Beat { speaker, stamp, profile, names: None, pattern: None, owned: None }))
            .map(|_| stamp)
    }

    fn joined(&mut self, id: &str) -> Joined {
        match self.ask(Action::AwaitJoin(name(id))) {
            Ok(Answer::Joined(joined)) => joined,
            other => panic!("{other:?}"),
        }
    }

    fn commit_of(&mut self, speaker: Option<Speaker>, offset: i64) -> Action {
        let slots = [(0, Committed { offset, metadata: String::new() })].into();
        let offsets = [("vans".into(), TopicOffsets { stream: self.stream, slots })].into();
        Action::Commit(speaker, self.ticket().into(), offsets)
    }

    fn commit(&mut self, speaker: Option<Speaker>, offset: i64) -> Result<Answer, Error> {
        let commit = self.commit_of(speaker, offset);
        self.ask(commit)
    }

    fn offset(&mut self) -> Option<i64> {
        let Ok(Answer::Offsets(offsets)) = self.ask(Action::Fetch(None)) else { panic!("no offsets") };
        offsets.get("vans").map(|topic| topic.slots[&0].offset)
    }

    fn phase(&mut self) -> Result<Phase, Error> {
        let Answer::Description(summary, _) = self.ask(Action::Describe)? else { panic!("no description") };
        Ok(summary.phase)
    }

    fn wait(&mut self, seconds: u32) {
        (0..10 * seconds).for_each(|_| _ = self.turn(Vec::new()));
    }
}

/// `id@instance` is a static member.
fn name(id: &str) -> MemberName {
    MemberName { id: id.into(), instance: id.split_once('@').map(|(_, instance)| instance.into()) }
}

fn speaker(id: &str, generation: i32) -> Speaker {
    Speaker { name: name(id), generation }
}

#[test]
fn a_kafka_generation_begins_only_when_every_member_has_joined() {
    let (mut shard, old) = Shard::with(&["a", "b"]);
    assert_eq!(shard.join("c"), Ok(Answer::Wait));
    assert_eq!(shard.ask(Action::Heartbeat(speaker("a", old))), Err(Error::RebalanceInProgress));
    assert_eq!(shard.join("a"), Ok(Answer::Wait));
    assert_eq!(shard.commit(Some(speaker("b", old)), 5), DONE);
    shard.join("b").unwrap();
    assert_eq!((shard.joined("a").members.len(), shard.joined("b").members.len()), (3, 0));
    assert_eq!(shard.commit(Some(speaker("b", old + 1)), 6), Err(Error::RebalanceInProgress));
}

#[test]
fn only_the_leaders_first_sync_assigns() {
    let (mut shard, old) = Shard::with(&["a", "b"]);
    ["a", "b"].into_iter().for_each(|id| _ = shard.join(id));
    let mut sync = |id, slots: &'static str| match shard
        .ask(Action::Sync(speaker(id, old + 1), [("b".into(), slots.into())].into()))
    {
        Ok(Answer::Synced(synced)) => Some(synced.assignment),
        _ => None,
    };
    assert_eq!(sync("b", "all"), None);
    sync("a", "first");
    sync("a", "second");
    assert_eq!(sync("b", "all"), Some("first".into()));
}

#[test]
fn a_commit_of_an_old_kafka_generation_is_refused() {
    let (mut shard, old) = Shard::with(&["a", "b"]);
    ["a", "b"].into_iter().for_each(|id| _ = shard.join(id));
    shard.ask(Action::Sync(speaker("a", old + 1), [].into())).unwrap();
    assert_eq!(shard.commit(Some(speaker("a", old + 1)), 9), DONE);
    assert_eq!(shard.commit(Some(speaker("b", old)), 5), Err(Error::IllegalGeneration));
    assert_eq!(shard.commit(None, 5), Err(Error::UnknownMember));
    assert_eq!(shard.offset(), Some(9));
}

#[test]
fn a_late_kafka_commit_undoes_nothing() {
    let mut shard = Shard::new();
    let on_old_connection = shard.commit_of(None, 3);
    let Action::Commit(_, mut stamp, first) = shard.commit_of(None, 9) else { unreachable!() };
    let Action::Commit(_, _, rewind) = shard.commit_of(None, 5) else { unreachable!() };
    let [first, rewind] = [first, rewind].map(|offsets| Action::Commit(None, stamp.take(), offsets));
    assert_eq!([first.clone(), rewind, first].map(|commit| shard.ask(commit)), [DONE; 3]);
    assert_eq!(shard.ask(on_old_connection), Err(Error::Superseded));
    assert_eq!(shard.offset(), Some(5));
}

#[test]
fn a_late_kafka_join_fences_nobody() {
    let mut shard = Shard::new();
    let first_run = Action::Join(shard.joining("a@1"));
    shard.ask(first_run.clone()).unwrap();
    shard.join("b@1").unwrap();
    assert_eq!(shard.ask(first_run), Err(Error::FencedInstance));
    let generation = shard.joined("b@1").generation;
    assert_eq!(shard.ask(Action::Heartbeat(speaker("b@1", generation))), DONE);
}

#[test]
fn a_static_members_last_run_is_fenced_off() {
    let (mut shard, generation) = Shard::with(&["a", "b@1"]);
    shard.join("c@1").unwrap();
    assert_eq!(shard.commit(Some(speaker("c@1", generation)), 9), DONE);
    assert_eq!(shard.commit(Some(speaker("b@1", generation)), 5), Err(Error::FencedInstance));
    let by_instance = MemberName { id: String::new(), ..name("c@1") };
    assert_eq!(shard.ask(Action::Leave(Nonce(1), by_instance)), DONE);
    assert_eq!(shard.phase(), Ok(Phase::PreparingRebalance));
}

#[test]
fn a_static_consumers_restart_causes_a_rebalance_just_when_its_topics_have_changed() {
    let phase_after = |action: fn(Join) -> Action, later_topics: &[&str]| {
        let mut shard = Shard::new();
        for (id, topics) in [("a@1", &["trips", "alerts"][..]), ("b@1", later_topics)] {
            let mut subscription = vec![0, 1, 0, 0, 0, topics.len() as u8];
            topics.iter().for_each(|it| subscription.extend([&[0, it.len() as u8], it.as_bytes()].concat()));
            // What follows the topics, such as the slots that it owns, differs at every restart.
            subscription.extend(id.bytes());
            let mut join = shard.joining(id);
            join.profile.protocols[0].1 = subscription.into();
            shard.ask(action(join)).unwrap();
            _ = shard.ask(Action::Sync(speaker("a@1", 1), [].into()));
        }
        shard.phase().unwrap()
    };
    assert_eq!(phase_after(Action::JoinComparingTopics, &["alerts", "trips"]), Phase::Stable);
    for others in [&["trips", "alerts", "tolls"][..], &["trips"], &["trips", "tolls"]] {
        assert_eq!(phase_after(Action::JoinComparingTopics, others), Phase::CompletingRebalance);
        assert_eq!(phase_after(Action::Join, others), Phase::Stable, "an old entry replays as it first did");
    }
}

#[test]
fn a_rebalance_that_times_out_keeps_static_members_and_needs_a_leader() {
    let (mut shard, old) = Shard::with(&["a", "b@1"]);
    shard.join("c").unwrap();
    shard.wait(6);
    assert_eq!(shard.ask(Action::Heartbeat(speaker("b@1", old))), Err(Error::IllegalGeneration));
    assert_eq!(shard.joined("c").members.len(), 2);
    let expelled = Join { is_new: false, ..shard.joining("a") };
    assert_eq!(shard.ask(Action::Join(expelled)), Err(Error::UnknownMember));
    shard.wait(6);
    assert_eq!(shard.ask(Action::AwaitJoin(name("c"))), Err(Error::UnknownMember), "it never assigned");
    shard.wait(5);
    assert_eq!(shard.phase(), Err(Error::GroupNotFound));
}

#[test]
fn members_vote_among_the_assignors_that_all_have() {
    let mut shard = Shard::new();
    let mut join = |id, protocols: &[&str]| {
        let mut join = shard.joining(id);
        join.profile.protocols = protocols.iter().map(|name| (name.to_string(), Bytes::new())).collect();
        shard.ask(Action::Join(join)).err()
    };
    join("a", &["own", "sticky", "range"]);
    join("b", &["range", "sticky"]);
    join("c", &["range", "own", "sticky"]);
    assert_eq!(join("d", &["own"]), Some(Error::InconsistentProtocol));
    join("a", &["own", "sticky", "range"]);
    assert_eq!(shard.joined("a").protocol, "range");
}

#[test]
fn a_deleted_kafka_group_stays_deleted_and_a_new_one_stays() {
    let (mut shard, generation) = Shard::with(&["a"]);
    shard.commit(Some(speaker("a", generation)), 1).unwrap();
    assert_eq!(shard.ask(Action::Delete(Nonce(1))), Err(Error::NonEmptyGroup));
    shard.wait(11);
    let late = shard.commit_of(None, 5);
    assert_eq!(shard.ask(Action::Delete(Nonce(2))), DONE);
    assert_eq!(shard.ask(late), Err(Error::Superseded));
    assert_eq!(shard.commit(None, 7), DONE);
    assert_eq!(shard.ask(Action::Delete(Nonce(2))), DONE);
    assert_eq!(shard.offset(), Some(7));
}

#[test]
fn a_coordinator_that_is_often_late_expels_a_dead_member_and_no_other() {
    let (mut shard, generation) = Shard::with(&["a", "b"]);
    shard.wait(1);
    let mut heartbeats = (0..4).map(|_| {
        shard.now = shard.now + Duration::from_secs(20);
        shard.wait(3);
        shard.ask(Action::Heartbeat(speaker("a", generation)))
    });
    assert_eq!(heartbeats.next(), Some(DONE));
    assert_eq!(heartbeats.find(Result::is_err), Some(Err(Error::RebalanceInProgress)));
}

#[test]
fn a_worker_of_connects_has_time_to_leave_a_frozen_node() {
    for (protocol_type, heard) in [("consumer", Err(Error::UnknownMember)), ("connect", DONE)] {
        let mut shard = Shard::new();
        let join = Join { protocol_type: protocol_type.into(), ..shard.joining("a") };
        shard.ask(Action::Join(join)).unwrap();
        shard.ask(Action::Sync(speaker("a", 1), [].into())).unwrap();
        shard.wait(13);
        assert_eq!(shard.ask(Action::Heartbeat(speaker("a", 1))), heard);
        shard.wait(17);
        assert_eq!(shard.phase(), Err(Error::GroupNotFound));
    }
}

#[test]
fn offsets_go_with_their_topic() {
    let mut shard = Shard::new();
    shard.commit(None, 5).unwrap();
    shard.stream = StreamId(2);
    shard.wait(6);
    assert_eq!(shard.phase(), Err(Error::GroupNotFound));
    shard.commit(None, 1).unwrap();
    shard.stream = StreamId(1);
    assert_eq!(shard.commit(None, 6), Err(Error::Superseded));
    assert_eq!(shard.offset(), Some(1));
}

#[test]
fn a_kafka_group_is_closed_to_those_who_may_not_read_its_topics() {
    let mut shard = Shard::new();
    shard.commit(None, 5).unwrap();
    shard.rights = Rights::Only(vec!["alerts".into()]);
    for action in
        [Action::Join(shard.joining("a")), Action::Fetch(None), Action::Describe, Action::Delete(Nonce(1))]
    {
        assert_eq!(shard.ask(action), Err(Error::Unauthorized));
    }
    assert_eq!(
        shard.request(GroupRequest::ListKafka(0, shard.rights.clone())),
        Ok(Answer::Groups(vec![], 1))
    );
    shard.rights = Rights::Only(vec!["vans".into()]);
    assert_eq!(shard.offset(), Some(5));
}

#[test]
fn members_keep_a_group_that_an_administrator_made_when_its_topic_is_deleted() {
    let mut shard = Shard::new();
    shard.commit(None, 5).unwrap();
    shard.rights = Rights::Only(vec!["vans".into()]);
    shard.join("a").unwrap();
    shard.stream = StreamId(2);
    shard.wait(2);
    assert_eq!(shard.offset(), None);
    assert!(shard.join("b").is_ok());
    assert_eq!(codec::decode(&codec::encode(&shard.shard)).as_ref(), Ok(&shard.shard));
    shard.rights = Rights::Only(vec!["alerts".into()]);
    assert_eq!(shard.join("stranger"), Err(Error::Unauthorized));
}

#[test]
fn a_group_from_before_the_safeguards_keeps_its_members_and_takes_their_like() {
    let only = |streams: &str| Rights::Only(streams.split(' ').map(String::from).collect());
    let mut shard = Shard::new();
    for (member, streams) in [("a", "vans"), ("b", "vans alerts"), ("c", "vans trips")] {
        shard.rights = only(streams);
        shard.join_before_the_safeguards(member);
    }
    assert_eq!(shard.join("stranger"), Err(Error::Unauthorized));
    for (member, streams) in [("b", "vans alerts"), ("c", "vans trips"), ("d", "vans fares"), ("a", "vans")] {
        shard.rights = only(streams);
        assert!(shard.join(member).is_ok(), "{member} is locked out");
    }
    assert_eq!(codec::decode(&codec::encode(&shard.shard)).as_ref(), Ok(&shard.shard));
    shard.rights = only("alerts trips");
    assert_eq!(
        [shard.join("stranger"), shard.join("b")],
        [Err(Error::Unauthorized), Err(Error::Unauthorized)]
    );
}

#[test]
fn a_full_shard_refuses_new_kafka_groups_and_serves_the_old() {
    let mut shard = Shard::new();
    shard.commit(None, 5).unwrap();
    let slots =
        (0..200).map(|slot| (slot, Committed { offset: 0, metadata: "x".repeat(MAX_METADATA_BYTES) }));
    let offsets = [("vans".into(), TopicOffsets { stream: StreamId(1), slots: slots.collect() })];
    let commit = Action::Commit(None, Stamp::default(), offsets.into());
    let mut names = 0..;
    let mut fill = |rights: Rights| {
        let request =
            |name: u32| GroupRequest::Kafka(name.to_string(), rights.clone(), commit.clone().into());
        (0..100).take_while(|_| shard.request(request(names.next().unwrap())).is_ok()).count()
    };
    let tenant = |other: &str| Rights::Only(vec!["vans".into(), other.into()]);
    assert_eq!([tenant("one"), tenant("two"), Rights::All].map(&mut fill), [9, 9, 11]);
    assert_eq!(shard.commit(None, 6), DONE);
    assert!(shard.join("a").is_ok());
    assert_eq!(codec::decode(&codec::encode(&shard.shard)), Ok(shard.shard));
}

#[test]
fn kafka_groups_grow_only_as_far_as_the_coordinators_memory_allows() {
    let mut shard = Shard::new();
    shard.coordinator.set_room(8 << 20);
    shard.commit(None, 5).unwrap();
    let slots =
        (0..200).map(|slot| (slot, Committed { offset: 0, metadata: "x".repeat(MAX_METADATA_BYTES) }));
    let offsets = [("vans".into(), TopicOffsets { stream: StreamId(1), slots: slots.collect() })];
    let (commit, mut names) = (Action::Commit(None, Stamp::default(), offsets.into()), 0..);
    let mut fill = |rights: Rights| {
        let request =
            |name: u32| GroupRequest::Kafka(name.to_string(), rights.clone(), commit.clone().into());
        (0..100).take_while(|_| shard.request(request(names.next().unwrap())).is_ok()).count()
    };
    assert_eq!([Rights::Only(vec!["vans".into()]), Rights::All].map(&mut fill), [3, 4]);
    // Under a coordinator with less, what there is goes on.
    shard.coordinator.set_room(4 << 20);
    assert_eq!(shard.commit(None, 6), DONE);
    assert!(shard.join("a").is_ok());
}

/// As in a cluster that has been upgraded, or restored on smaller nodes.
#[test]
fn members_join_again_in_a_shard_whose_offsets_are_far_beyond_its_room() {
    let mut shard = Shard::new();
    shard.commit(None, 5).unwrap();
    let slots =
        (0..200).map(|slot| (slot, Committed { offset: 0, metadata: "x".repeat(MAX_METADATA_BYTES) }));
    let offsets = [("vans".into(), TopicOffsets { stream: StreamId(1), slots: slots.collect() })];
    let commit = Action::Commit(None, Stamp::default(), offsets.into());
    for name in 0..22 {
        shard.request(GroupRequest::Kafka(name.to_string(), Rights::All, commit.clone().into())).unwrap();
    }
    shard.coordinator.set_room(8 << 20);
    assert_eq!(shard.commit(None, 6), DONE);
    assert!(shard.join("a").is_ok());
    assert_eq!(shard.shard.commits().1.kafka.len(), 23);
}

#[test]
fn a_tenants_leftover_groups_do_not_keep_the_members_of_another_out() {
    let mut shard = Shard::new();
    shard.rights = Rights::Only(vec!["vans".into()]);
    shard.commit(None, 5).unwrap();
    let mut names = 0..;
    for count in [5000, 100, 1] {
        let slots = (0..count).map(|slot| (slot, Committed { offset: 0, metadata: String::new() })).collect();
        let offsets = [("vans".into(), TopicOffsets { stream: StreamId(1), slots })];
        let (commit, rights) = (Action::Commit(None, Stamp::default(), offsets.into()), shard.rights.clone());
        let request =
            |name: u32| GroupRequest::Kafka(name.to_string(), rights.clone(), commit.clone().into());
        while shard.request(request(names.next().unwrap())).is_ok() {}
    }
    assert_eq!(["a", "b", "c"].map(|id| shard.join(id).err()), [None; 3]);
}

#[test]
fn a_kafka_group_without_offsets_is_open_only_to_rights_that_cover_its_makers() {
    let only = |topics: &[&str]| Rights::Only(topics.iter().map(|it| it.to_string()).collect());
    let mut shard = Shard::new();
    shard.rights = only(&["invoices"]);
    shard.join("a").unwrap();
    let generation = shard.joined("a").generation;
    shard.ask(Action::Sync(speaker("a", generation), [].into())).unwrap();
    assert_eq!(codec::decode(&codec::encode(&shard.shard)).as_ref(), Ok(&shard.shard));

    shard.rights = only(&["vans"]);
    let commit = shard.commit_of(Some(speaker("a", generation)), 5);
    for action in
        [Action::Describe, Action::Join(shard.joining("b")), Action::Leave(Nonce(1), name("a")), commit]
    {
        assert_eq!(shard.ask(action), Err(Error::Unauthorized));
    }
    assert_eq!(shard.request(GroupRequest::ListKafka(0, only(&["vans"]))), Ok(Answer::Groups(vec![], 1)));
    shard.rights = only(&["invoices", "refunds"]);
    assert_eq!(shard.join("b"), Ok(Answer::Wait));
}

#[test]
fn rights_with_its_makers_checksum_do_not_open_a_kafka_group() {
    let mut seen = std::collections::BTreeMap::new();
    let mut all = (0_u64..)
        .map(|it| Rights::Only(vec!["shared".into(), it.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_string()]));
    let twins =
        all.find_map(|it| seen.insert(codec::checksum(&codec::encode(&it)), it.clone()).zip(Some(it)));
    let ((maker, stranger), mut shard) = (twins.unwrap(), Shard::at(Version::FIFTH));
    shard.rights = maker;
    shard.join("a").unwrap();
    shard.rights = stranger;
    assert_eq!(shard.ask(Action::Leave(Nonce(1), name("a"))), Err(Error::Unauthorized));
}

#[test]
fn static_members_change_their_protocol_without_waiting_for_their_old_sessions() {
    let mut shard = Shard::at(Version::FIFTH);
    ["a@1", "b@2"].into_iter().for_each(|id| _ = shard.join(id).unwrap());
    assert_eq!(shard.beat("c@1", JOINING), Err(Error::Superseded), "the other may still be reading");
    assert!(shard.beat("d@2", JOINING).is_ok() && shard.beat("c@1", JOINING).is_ok());
    shard.beat("c@1", AWAY).unwrap();
    assert_eq!(shard.join("e@1"), Err(Error::Superseded));
    shard.beat("d@2", AWAY).unwrap();
    assert!(shard.join("e@1").is_ok() && shard.join("f").is_ok());
    assert_eq!(shard.beat("g@1", JOINING), Err(Error::GroupNotFound));
}

#[test]
fn a_wide_groups_assignments_leave_it_as_much_room_for_offsets() {
    let (mut shard, slots) = (Shard::at(Version::FIFTH), 1 << 14);
    let topics = [(StreamId(1), ("vans".to_string(), slots)), (StreamId(2), ("trips".to_string(), slots))];
    shard.rights = Rights::Only(vec!["vans".into(), "trips".into()]);
    shard.coordinator.set_room(8 << 20);
    for id in ["a", "b"] {
        let stamp = shard.beat(id, JOINING).unwrap();
        assert_eq!(shard.ask(Action::Resolve(id.into(), stamp, topics.clone().into())), DONE);
        let Ok(Answer::Consumers(group)) = shard.ask(Action::Describe) else { panic!("no description") };
        for (stream, (topic, _)) in topics.clone() {
            let slots =
                (0..slots).map(|slot| (slot, Committed { offset: 0, metadata: String::new() })).collect();
            let offsets = [(topic, TopicOffsets { stream, slots })].into();
            assert_eq!(shard.ask(Action::Commit(Some(speaker(id, group.epoch)), stamp, offsets)), DONE);
        }
        shard.ask(Action::Leave(Nonce(shard.index), name(id))).unwrap();
    }
}

#[test]
fn an_old_members_id_opens_its_group_only_to_those_who_may_read_its_topics() {
    let mut shard = Shard::new();
    shard.rights = Rights::Only(vec!["vans".into()]);
    shard.subscribe_before_the_safeguards("a", b"\0\0\0\0\0\x01\0\x04vans");
    for (streams, answer) in [(["alerts", "trips"], Err(Error::Unauthorized)), (["alerts", "vans"], DONE)] {
        shard.rights = Rights::Only(streams.map(String::from).into());
        assert_eq!(shard.ask(Action::Heartbeat(speaker("a", 1))), answer);
    }
}

/// Release 0.2 describes a group without offsets to any consumer, with its members' ids.
/// It shows a limit: docs/limits.md#a-client-that-learnt-a
#[test]
#[should_panic(expected = "a stranger has taken the group")]
fn known_issue_a_stranger_who_learnt_a_members_id_before_the_safeguards_can_take_its_group() {
    let mut shard = Shard::new();
    shard.rights = Rights::Only(vec!["vans".into()]);
    shard.join_before_the_safeguards("a");
    shard.rights = Rights::Only(vec!["alerts".into()]);
    _ = shard.ask(Action::Heartbeat(speaker("a", 1)));
    assert_eq!(shard.join("stranger"), Err(Error::Unauthorized), "a stranger has taken the group");
}

#[test]
fn an_offset_that_is_in_doubt_holds_its_consumer_through_restores_until_a_commit_replaces_it() {
    use tidelog_protocol::wire::Commits;
    use tidelog_protocol::wire::kafka_group::{Committed, Hold, Offsets, TopicOffsets};

    let offsets = |slots: &[u32]| {
        let slots =
            slots.iter().map(|slot| (*slot, Committed { offset: 7, metadata: String::new() })).collect();
        Offsets::from([("vans".into(), TopicOffsets { stream: StreamId(1), slots })])
    };
    let restored = |commits| {
        let mut shard = Shard::new();
        let Order::Propose(command) = shard.coordinator.inherit(1 << 40, commits) else { panic!("no entry") };
        shard.index += 1;
        let effect = shard.shard.apply(shard.index, &command);
        shard.coordinator.on_applied(shard.now, &shard.shard, &command, effect, &mut Vec::new());
        shard
    };
    let holds = |shard: &mut Shard| {
        [0, 1].map(|slot| {
            match shard.ask(Action::FetchStable(Some([("vans".into(), [slot].into())].into()))) {
                Ok(Answer::HeldOffsets(.., held)) => held.topics.into_values().next(),
                other => panic!("{other:?}"),
            }
        })
    };
    let mut commits = Commits { kafka: vec![("billing".into(), offsets(&[0, 1]))], ..Commits::default() };
    assert_eq!(holds(&mut restored(commits.clone())), [None, None]);
    let mut partial = Commits { kafka: vec![("billing".into(), offsets(&[0]))], ..Commits::default() };
    assert_eq!(holds(&mut restored(partial.clone())), [None, Some(Hold::NoCommits)]);
    partial.doubt(|group, _| group == "billing");
    let mut shard = restored(partial);
    assert_eq!(holds(&mut shard), [Some(Hold::InDoubt); 2], "a first commit may be lost too");
    let stamp = shard.ticket().into();
    shard.ask(Action::Commit(None, stamp, offsets(&[0]))).unwrap();
    assert_eq!(holds(&mut shard), [None, Some(Hold::FirstCommitInDoubt)], "the other slot was not reset");
    shard.ask(Action::Delete(Nonce(1))).unwrap();
    assert_eq!(holds(&mut shard), [Some(Hold::NoCommits); 2], "it is a new group now");

    let without_offsets = Commits { doubted: [("billing".into(), [].into())].into(), ..Commits::default() };
    let restored_twice = &mut restored(restored(without_offsets).shard.commits().1);
    assert_eq!(holds(restored_twice), [Some(Hold::FirstCommitInDoubt); 2]);

    commits.doubt(|group, _| group == "billing");
    let mut shard = restored(commits);
    assert_eq!(holds(&mut shard), [Some(Hold::InDoubt); 2]);
    assert_eq!(shard.ask(Action::Fetch(None)), Ok(Answer::Offsets(offsets(&[0, 1]))));

    let stamp = shard.ticket().into();
    shard.ask(Action::Commit(None, stamp, offsets(&[0]))).unwrap();
    assert_eq!(holds(&mut restored(shard.shard.commits().1)), [None, Some(Hold::InDoubt)]);
}
