//! A group is only its owner's to join, and to commit to.

use std::time::Duration;

use tidelog_groups::{Coordinator, CoordinatorShard, Credentials, Order};
use tidelog_protocol::codec::stored;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::kafka_group::{
    Action, Committed, Error, Join, MemberName, Offsets, Profile, Rights, Ticket, TopicOffsets,
};
use tidelog_protocol::wire::kafka_transaction::{self as transaction, News, Notice, NoticeDate, Producer};
use tidelog_protocol::wire::{
    Call, CallId, Caller, GroupChange, GroupKey, GroupRequest, GroupResponse, Lifeline, Nonce, Probe,
    Refusal, Shards,
};
use tidelog_protocol::{
    BootId, Credential, CredentialId, Grant, Instant, MemberId, NodeId, Outcome, RangeMap, Right, StreamId,
    TransactionId, matches_pattern,
};

const VANS: StreamId = StreamId(1);

/// Each credential's id is its place.
#[derive(Default)]
struct Keyring(Vec<Credential>);

impl Credentials for Keyring {
    fn get(&self, id: CredentialId) -> Option<&Credential> {
        self.0.get(id.0 as usize)
    }

    fn reserving(&self, group: &str) -> Vec<&Credential> {
        self.0.iter().filter(|it| it.groups.iter().any(|pattern| matches_pattern(pattern, group))).collect()
    }

    fn has_older(&self) -> bool {
        self.0.iter().any(|it| !it.succession.is_newer_than_owners)
    }

    fn name_of(&self, stream: StreamId) -> Option<&str> {
        (stream == VANS).then_some("vans")
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reply {
    Done,
    Denied,
    AskAgain,
    Failed,
}

use Reply::{AskAgain, Denied, Done, Failed};

struct Shard {
    shard: CoordinatorShard,
    coordinator: Coordinator,
    keyring: Keyring,
    index: u64,
    now: Instant,
}

fn offsets(topic: &str) -> Offsets {
    let slots = [(0, Committed { offset: 1, metadata: String::new() })].into();
    [(topic.into(), TopicOffsets { stream: VANS, slots })].into()
}

fn native(group: &str, change: GroupChange) -> GroupRequest {
    GroupRequest::Change(GroupKey { stream: VANS, name: group.into() }, change)
}

fn create(group: &str) -> GroupRequest {
    native(group, GroupChange::Create(RangeMap::filled(0)))
}

fn kafka(group: &str, action: Action) -> GroupRequest {
    GroupRequest::Kafka(group.into(), Rights::All, action.into())
}

fn commit(group: &str) -> GroupRequest {
    kafka(group, Action::Commit(None, Ticket { index: 1 << 30, step: 0 }.into(), offsets("vans")))
}

impl Shard {
    fn new() -> Self {
        let (shard, now) = (CoordinatorShard::default(), Instant(0));
        let coordinator = Coordinator::new(now, &shard, Shards(1));
        Self { shard, coordinator, keyring: Keyring::default(), index: 0, now }
    }

    fn issue(
        &mut self,
        name: &str,
        (right, stream): (Right, &str),
        change: impl FnOnce(&mut Credential),
    ) -> CredentialId {
        let id = CredentialId(self.keyring.0.len() as u128);
        let grant = Grant { right, stream: (stream != "*").then(|| stream.into()) };
        let mut credential = Credential::new(id, name, vec![grant]);
        credential.succession.is_newer_than_owners = true;
        change(&mut credential);
        self.keyring.0.push(credential);
        id
    }

    fn reader(&mut self, name: &str) -> CredentialId {
        self.issue(name, (Right::Consume, "vans"), |_| {})
    }

    /// Applies what is proposed, to a shard that has been through a snapshot.
    fn carry_out(&mut self, orders: &mut Vec<Order>) {
        if let Some(Order::Propose(command)) = orders.last().cloned() {
            self.shard = CoordinatorShard::from_snapshot(&stored::encode(&self.shard)).unwrap();
            self.index += 1;
            let effect = self.shard.apply(self.index, &stored::decode(&stored::encode(&command)).unwrap());
            self.coordinator.on_applied(self.now, &self.shard, &command, effect, orders);
        }
    }

    /// They all come before the next entry.
    fn ask_together<const N: usize>(
        &mut self,
        requests: [(Option<CredentialId>, GroupRequest); N],
    ) -> [Reply; N] {
        let mut orders = Vec::new();
        for (number, (by, request)) in (0..).zip(requests) {
            let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(number), relay: None };
            let (call, known) = (Call { caller, id: CallId(1) }, (&self.shard, &self.keyring));
            match by {
                Some(by) => self.coordinator.on_request_by(self.now, (call, by), request, known, &mut orders),
                None => self.coordinator.on_request(self.now, call, request, &mut orders),
            }
        }
        self.now = self.now + Duration::from_millis(25);
        self.coordinator.turn(self.now, &self.shard, |_| Some(Default::default()), &mut orders);
        self.carry_out(&mut orders);
        std::array::from_fn(|number| {
            let answer = orders.iter().find_map(|order| match order {
                Order::Reply(call, answer) if call.caller.conn.0 as usize == number => Some(answer),
                _ => None,
            });
            match answer.expect("every request is answered") {
                Err(Refusal::Denied(_))
                | Ok(GroupResponse::Kafka(Err(Error::Unauthorized)))
                | Ok(GroupResponse::Transaction(Err(transaction::Error::Group(Error::Unauthorized)))) => {
                    Denied
                }
                Err(Refusal::Unavailable(_)) => AskAgain,
                Err(_) | Ok(GroupResponse::Kafka(Err(_)) | GroupResponse::Transaction(Err(_))) => Failed,
                Ok(_) => Done,
            }
        })
    }

    fn ask(&mut self, by: impl Into<Option<CredentialId>>, request: GroupRequest) -> Reply {
        self.ask_together([(by.into(), request)])[0]
    }

    /// What each of these gets when it uses the group in turn. It must be the same for both kinds of group.
    fn use_by<const N: usize>(&mut self, group: &str, users: [CredentialId; N]) -> [Reply; N] {
        let [native, kafka] =
            [create(group), commit(group)].map(|it| users.map(|by| self.ask(by, it.clone())));
        assert_eq!(native, kafka);
        native
    }

    fn tell(&mut self, group: &str, id: u64, outcome: Option<Outcome>) {
        let news =
            News { transaction: TransactionId::new(1, id), producer: Producer { id, epoch: 0 }, outcome };
        let notice = Notice { floor: TransactionId::new(1, 0), news: Some(news) };
        let action = transaction::Action::NotifyAt(notice, NoticeDate(self.index));
        assert_eq!(
            self.ask(None, GroupRequest::Transaction(transaction::Request::new(group, action).into())),
            Done
        );
    }

    fn stage(&mut self, by: CredentialId, group: &str, id: u64) -> Reply {
        self.tell(group, id, None);
        let stamp = Ticket { index: self.index, step: 1 }.into();
        let action = transaction::Action::Stage(stamp, Producer { id, epoch: 0 }, None, offsets("vans"));
        self.ask(by, GroupRequest::Transaction(transaction::Request::new(group, action).into()))
    }
}

#[test]
fn a_group_belongs_to_its_first_user_and_its_successors() {
    let mut s = Shard::new();
    let [billing, analyst, namesake] = ["billing", "analyst", "billing"].map(|name| s.reader(name));
    let renamed = s.issue("invoices", (Right::Consume, "vans"), |it| {
        it.succession.former_names = ["billing".into()].into()
    });
    assert_eq!(
        s.use_by("bills", [billing, analyst, namesake, renamed, billing]),
        [Done, Denied, Done, Done, Done]
    );
    assert_eq!(s.use_by("charts", [analyst, billing]), [Done, Denied]);
    assert_eq!(s.ask(CredentialId(99), commit("bills")), AskAgain);

    let key = GroupKey { stream: VANS, name: "bills".into() };
    for question in
        [GroupRequest::Describe(key), kafka("bills", Action::Fetch(None)), kafka("bills", Action::Describe)]
    {
        assert_eq!(s.ask(analyst, question), Done);
    }
    let probe = Probe { lifeline: Lifeline { member: MemberId(1), number: 1 }, progress: Vec::new() };
    assert_eq!(
        s.ask(analyst, native("bills", GroupChange::LifelineClosed { probe, since_probe: Duration::ZERO })),
        Denied
    );
    assert_eq!(s.stage(analyst, "bills", 1), Denied);
}

#[test]
fn of_two_first_users_in_one_entry_only_one_gets_in() {
    let mut s = Shard::new();
    let [billing, analyst] = ["billing", "analyst"].map(|name| s.reader(name));
    assert_eq!(
        s.ask_together([billing, analyst, billing].map(|by| (Some(by), commit("bills")))),
        [Done, AskAgain, Done]
    );
    assert_eq!(s.ask(analyst, commit("bills")), Denied);
}

#[test]
fn a_request_that_is_refused_takes_no_group() {
    let mut s = Shard::new();
    let [billing, stranger] = ["billing", "stranger"].map(|name| s.reader(name));
    assert_eq!(s.ask(None, commit("bills")), Done);
    let of_another_topic = Action::Commit(None, Default::default(), offsets("payroll"));
    let request =
        GroupRequest::Kafka("bills".into(), Rights::Only(vec!["payroll".into()]), of_another_topic.into());
    assert_eq!(s.ask(stranger, request), Denied);
    assert_eq!(s.ask(billing, commit("bills")), Done);
}

#[test]
fn offsets_in_an_open_transaction_take_a_group_until_it_aborts() {
    let mut s = Shard::new();
    let [billing, analyst] = ["billing", "analyst"].map(|name| s.reader(name));
    for (id, group, outcome, afterwards) in
        [(1, "kept", Outcome::Committed, Denied), (2, "dropped", Outcome::Aborted, Done)]
    {
        assert_eq!((s.stage(billing, group, id), s.ask(analyst, commit(group))), (Done, Denied));
        s.tell(group, id, Some(outcome));
        assert_eq!(s.ask(analyst, commit(group)), afterwards);
    }
}

#[test]
fn an_administrator_moves_and_deletes_a_group_without_taking_it() {
    for stream in ["*", "vans"] {
        let mut s = Shard::new();
        let [billing, analyst] = ["billing", "analyst"].map(|name| s.reader(name));
        let operator = s.issue("operator", (Right::Admin, stream), |_| {});
        let neighbour = s.issue("neighbour", (Right::Admin, "payroll"), |_| {});
        // Even where a group without an owner would be those of the older credentials.
        s.issue("veteran", (Right::Consume, "vans"), |it| it.succession.is_newer_than_owners = false);
        for nonce in [1, 2] {
            assert_eq!(
                s.ask(operator, native("bills", GroupChange::Reset(Nonce(nonce), RangeMap::filled(5)))),
                Done
            );
            assert_eq!(s.ask(operator, commit("bills")), Done);
            assert_eq!(
                s.use_by("bills", [billing, operator, analyst, neighbour]),
                [Done, Done, Denied, Denied]
            );
        }
        assert_eq!(s.ask(operator, native("bills", GroupChange::Delete(Nonce(3)))), Done);
        assert_eq!(s.ask(operator, kafka("bills", Action::Delete(Nonce(4)))), Done);
        assert_eq!(s.shard.commits().1.owners, []);
        assert_eq!(s.use_by("bills", [analyst, billing]), [Done, Denied]);
    }
}

#[test]
fn a_reservation_beats_first_use() {
    let mut s = Shard::new();
    let squatter = s.reader("squatter");
    assert_eq!(s.use_by("bills", [squatter]), [Done]);
    let billing = s.issue("billing", (Right::Consume, "vans"), |it| it.groups = vec!["bill*".into()]);
    assert_eq!(s.use_by("bills", [squatter, billing]), [Denied, Done]);
    assert_eq!(s.use_by("bills-2", [squatter, billing]), [Denied, Done]);
    let tenant = s.issue("tenant", (Right::Admin, "vans"), |_| {});
    assert_eq!(s.ask(tenant, commit("bills-3")), Denied);

    s.keyring.0[billing.0 as usize].groups.clear();
    assert_eq!(s.use_by("bills", [squatter, billing]), [Denied, Done], "it has come to own the group");
}

#[test]
fn an_administrator_of_a_groups_topics_sets_no_offsets_of_other_topics_in_it() {
    let mut s = Shard::new();
    let tenant = s.issue("tenant", (Right::Admin, "scratch"), |_| {});
    let own = || {
        kafka("bills", Action::Commit(None, Ticket { index: 1 << 30, step: 0 }.into(), offsets("scratch")))
    };
    assert_eq!(s.ask(tenant, own()), Done);
    s.issue("billing", (Right::Consume, "*"), |it| it.groups = vec!["bills".into()]);
    assert_eq!([s.stage(tenant, "bills", 1), s.ask(tenant, commit("bills"))], [Denied; 2]);
    assert_eq!(s.ask(tenant, own()), Done);
}

#[test]
fn only_an_administrator_of_every_stream_is_a_member_of_anothers_kafka_group() {
    let mut s = Shard::new();
    let billing = s.reader("billing");
    let [tenant, operator] = ["vans", "*"].map(|stream| s.issue(stream, (Right::Admin, stream), |_| {}));
    assert_eq!(s.ask(billing, commit("bills")), Done);
    let name = MemberName { id: "member".into(), instance: None };
    let profile = Profile {
        client_id: String::new(),
        host: String::new(),
        session_timeout: Duration::from_secs(10),
        rebalance_timeout: Duration::from_secs(10),
        protocols: vec![("range".into(), Default::default())],
    };
    let ticket = Ticket { index: 1 << 30, step: 0 };
    let join = Join { name: name.clone(), is_new: true, ticket, protocol_type: "consumer".into(), profile };
    for action in [Action::JoinComparingTopics(join), Action::Leave(Nonce(1), name)] {
        assert_eq!([tenant, operator].map(|by| s.ask(by, kafka("bills", action.clone()))), [Denied, Done]);
    }
}

#[test]
fn an_older_group_stays_with_the_credentials_of_its_time() {
    let mut s = Shard::new();
    assert_eq!([create("bills"), commit("bills")].map(|it| s.ask(None, it)), [Done; 2]);
    let [first, second] = ["first", "second"]
        .map(|it| s.issue(it, (Right::Consume, "vans"), |it| it.succession.is_newer_than_owners = false));
    let newcomer = s.reader("newcomer");
    assert_eq!(s.use_by("bills", [newcomer, first, second, first]), [Denied, Done, Done, Done]);
    assert_eq!(s.use_by("charts", [first, second]), [Done, Denied]);
    assert_eq!(
        Vec::from_iter(s.shard.shared_groups(&s.keyring).map(|it| it.name().to_owned())),
        ["bills"; 2]
    );

    let billing = s.issue("billing", (Right::Consume, "vans"), |it| it.groups = vec!["bills".into()]);
    assert_eq!(s.shard.shared_groups(&s.keyring).count(), 0);
    assert_eq!(s.use_by("bills", [first, billing]), [Denied, Done]);
}

#[test]
fn a_restored_group_keeps_its_owner() {
    let mut old = Shard::new();
    let [billing, analyst] = ["billing", "analyst"].map(|name| old.reader(name));
    old.use_by("bills", [billing]);
    let mut s = Shard { keyring: old.keyring, ..Shard::new() };
    let order = s.coordinator.inherit(1 << 20, old.shard.commits().1.of_shard(0, 1));
    s.carry_out(&mut vec![order]);
    assert_eq!(s.use_by("bills", [analyst, billing]), [Denied, Done]);
}

#[test]
fn a_pattern_opens_topics_only_in_the_entries_that_say_so() {
    let mut s = Shard::new();
    assert_eq!(s.ask(None, commit("bills")), Done);
    let fetch = |rights| GroupRequest::Kafka("bills".into(), rights, Action::Fetch(None).into());
    assert_eq!(s.ask(None, fetch(Rights::over(vec!["va*".into()]))), Done);
    assert_eq!(
        s.ask(None, fetch(Rights::Only(vec!["va*".into()]))),
        Denied,
        "an old entry replays as it first did"
    );
}
