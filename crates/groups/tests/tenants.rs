//! No tenant's transactions shut another out, or outgrow their shard.

#[path = "old_rules/mod.rs"]
mod old_rules;

use std::time::Duration;

use tidelog_groups::{Coordinator, CoordinatorShard, Order, Receipt, Transactions, Whereabouts};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::kafka_group::{
    self as group, Committed, Offsets, Rights, Stamp, Ticket, TopicOffsets,
};
use tidelog_protocol::wire::kafka_transaction::{
    Action, Answer, Error, Init, MAX_TIMEOUT, News, Notice, NoticeDate, Participants, Producer, Request,
};
use tidelog_protocol::wire::{Call, CallId, Caller, GroupRequest, GroupResponse, Nonce, Shards};
use tidelog_protocol::{
    BootId, Instant, NodeId, Now, Outcome, StreamId, Timestamp, TransactionId, Version, codec,
};

const CALL: Call =
    Call { caller: Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1), relay: None }, id: CallId(1) };
const DONE: Result<Answer, Error> = Ok(Answer::Done);
const ROOM: usize = 256 << 10;

/// Each team may use the one topic that has its name.
struct Shard {
    /// That of the release which writes its entries.
    version: Version,
    shard: CoordinatorShard,
    coordinator: Coordinator,
    index: u64,
    now: Now,
}

fn rights(team: &str) -> Rights {
    if team == "*" { Rights::All } else { Rights::Only(team.split(' ').map(String::from).collect()) }
}

fn offsets(topic: &str, slots: u32) -> Offsets {
    let slots = (0..slots).map(|slot| (slot, Committed { offset: 1, metadata: "m".repeat(4000) }));
    [(topic.into(), TopicOffsets { stream: StreamId(1), slots: slots.collect() })].into()
}

fn slots(topic: &str, count: u32) -> Participants {
    Participants { topics: [(StreamId(1), (topic.into(), (0..count).collect()))].into(), groups: [].into() }
}

impl Shard {
    fn new() -> Self {
        Self::at(Version::FIFTH)
    }

    fn at(version: Version) -> Self {
        let (shard, now) = (CoordinatorShard::default(), Now { instant: Instant(0), wall: Timestamp(0) });
        let mut coordinator = Coordinator::new(now.instant, &shard, Shards(1));
        coordinator.set_room(ROOM);
        Self { version, shard, coordinator, index: 0, now }
    }

    /// Every participant saves its notice at once.
    fn turn(&mut self, after: Duration, mut orders: Vec<Order>) -> Option<GroupResponse> {
        self.now = Now { instant: self.now.instant + after, wall: self.now.wall + after };
        let (Self { shard, coordinator, now, .. }, mut reply) = (&mut *self, None);
        coordinator.tend_transactions(*now, shard, |_, _| Whereabouts::Gone, &mut orders);
        coordinator.turn(now.instant, shard, |_| Some(Default::default()), &mut orders);
        while let Some(order) = orders.pop() {
            match order {
                Order::Propose(mut command) => {
                    if self.version < Version::FIFTH {
                        command = old_rules::as_of_release_0_3(&command);
                    }
                    self.index += 1;
                    let effect = self.shard.apply(self.index, &command);
                    self.coordinator.on_applied(self.now.instant, &self.shard, &command, effect, &mut orders);
                }
                Order::Notify(call, ..) => {
                    self.coordinator.on_receipt(self.now.instant, call, Receipt::Saved, &self.shard)
                }
                Order::Reply(_, answer) => reply = answer.ok(),
                Order::Rebalance(_) => {}
            }
        }
        reply
    }

    fn request(&mut self, request: GroupRequest) -> GroupResponse {
        let mut orders = Vec::new();
        self.coordinator.on_request(self.now.instant, CALL, request, &mut orders);
        (0..9).find_map(|_| self.turn(Duration::from_millis(25), std::mem::take(&mut orders))).unwrap()
    }

    fn ask(&mut self, team: &str, name: &str, action: impl FnOnce(Stamp) -> Action) -> Result<Answer, Error> {
        let action = action(Ticket { index: self.index, step: 1 }.into());
        let request = Request { rights: rights(team), at: self.now.wall, ..Request::new(name, action) };
        let GroupResponse::Transaction(answer) = self.request(GroupRequest::Transaction(request.into()))
        else {
            panic!("it is another kind of answer")
        };
        answer
    }

    fn start(&mut self, team: &str, id: &str) -> Result<Producer, Error> {
        let init =
            Init { nonce: Nonce(self.index), spare_id: self.index + 1, former: None, timeout: MAX_TIMEOUT };
        let Answer::Producer(producer) = self.ask(team, id, |stamp| Action::Init(stamp, init))? else {
            panic!("it is no producer")
        };
        Ok(producer)
    }

    /// Another shard tells a group of its transaction with this number, which is also its producer's id.
    fn tell(&mut self, group: &str, id: u64, outcome: Option<Outcome>) -> Result<Answer, Error> {
        let news =
            News { transaction: TransactionId::new(1, id), producer: Producer { id, epoch: 0 }, outcome };
        let notice = Notice { floor: TransactionId::new(1, 0), news: Some(news) };
        self.ask("*", group, |_| Action::NotifyAt(notice, NoticeDate(2 * id + u64::from(outcome.is_some()))))
    }

    fn stage(&mut self, team: &str, group: &str, id: u64, slots: u32) -> Result<Answer, Error> {
        self.tell(group, id, None)?;
        self.ask(team, group, |stamp| {
            Action::Stage(stamp, Producer { id, epoch: 0 }, None, offsets(team, slots))
        })
    }

    fn commit(&mut self, team: &str, group: &str) -> Result<(), group::Error> {
        let commit =
            group::Action::Commit(None, Ticket { index: self.index, step: 9 }.into(), offsets(team, 1));
        let GroupResponse::Kafka(answer) =
            self.request(GroupRequest::Kafka(group.into(), rights(team), commit.into()))
        else {
            panic!("it is another kind of answer")
        };
        answer.map(drop)
    }
}

impl Drop for Shard {
    /// A replica that begins with a snapshot must have the same tallies.
    fn drop(&mut self) {
        let own = &self.shard.transactions;
        let mut again: Transactions = codec::decode(&codec::encode(own)).unwrap();
        again.recount();
        assert!(again == *own || std::thread::panicking());
    }
}

#[test]
fn a_staged_offset_holds_a_groups_name_until_its_transaction_ends() {
    let mut shard = Shard::new();
    assert_eq!(shard.stage("clicks", "etl", 1, 1), DONE);
    assert_eq!(shard.commit("orders", "etl"), Err(group::Error::Unauthorized));
    assert_eq!(shard.stage("orders", "etl", 2, 1), Err(Error::Group(group::Error::Unauthorized)));
    shard.tell("etl", 1, Some(Outcome::Aborted)).unwrap();
    assert_eq!(shard.commit("orders", "etl"), Ok(()));
}

#[test]
fn an_offset_that_was_staged_before_a_loss_counts_once_its_coordinator_has_committed() {
    let mut shard = Shard::new();
    assert_eq!(shard.stage("clicks", "etl", 1, 1), DONE);
    let new_history = shard.coordinator.raise_fences(1);
    shard.turn(Duration::ZERO, vec![new_history]);
    assert_eq!(shard.shard.first_fence(), 1);
    shard.tell("etl", 1, Some(Outcome::Committed)).unwrap();
    assert_eq!(shard.commit("orders", "etl"), Err(group::Error::Unauthorized), "the group has no offset");
}

#[test]
fn transactions_grow_a_tenants_groups_no_further_than_commits_do() {
    for are_open_together in [false, true] {
        let mut shard = Shard::new();
        (1..20).for_each(|id| shard.commit("clicks", &id.to_string()).unwrap());
        let staged = (1..20).filter(|&id| {
            let is_staged = shard.stage("clicks", &id.to_string(), id, 5).is_ok();
            (are_open_together || shard.tell(&id.to_string(), id, Some(Outcome::Committed)).is_ok())
                && is_staged
        });
        assert_eq!(staged.count(), if are_open_together { 1 } else { 2 }, "its share has room for two");
        assert_eq!(
            shard.stage("clicks", "1", 30, if are_open_together { 1 } else { 5 }),
            DONE,
            "it does not grow"
        );
        assert_eq!(shard.commit("orders", "billing"), Ok(()));
    }
}

#[test]
fn open_offsets_leave_room_for_another_tenants() {
    let mut shard = Shard::new();
    for (first, team) in [(100, "clicks"), (200, "views")] {
        shard.commit(team, team).unwrap();
        assert_eq!(
            (first..first + 99).find_map(|id| shard.stage(team, team, id, 1).err()),
            Some(Error::NoRoom)
        );
    }
    assert_eq!([1, 1].map(|slots| shard.stage("orders", "billing", 300, slots)), [DONE; 2]);
}

#[test]
fn ids_and_open_transactions_leave_room_for_another_tenants() {
    let mut shard = Shard::new();
    for team in ["clicks", "views"] {
        let names = (0..).map(|number| format!("{team}-{number:0900}"));
        for (id, producer) in
            Vec::from_iter(names.map_while(|id| Some((id.clone(), shard.start(team, &id).ok()?))))
        {
            _ = shard.ask(team, &id, |stamp| Action::Add(stamp, producer, slots(team, 512)));
        }
    }
    let producer = shard.start("orders", "billing").unwrap();
    assert_eq!(
        shard.ask("orders", "billing", |stamp| Action::Add(stamp, producer, slots("orders", 1))),
        DONE
    );
}

#[test]
fn a_tenants_open_transactions_may_name_only_so_many_groups() {
    let mut shard = Shard::new();
    let mut name_groups = |team, count: u32| {
        let producer = shard.start(team, team).unwrap();
        let group = |it: u32| Participants { groups: [it.to_string()].into(), ..Participants::default() };
        (0..count).find_map(|it| shard.ask(team, team, |stamp| Action::Add(stamp, producer, group(it))).err())
    };
    assert_eq!([name_groups("clicks", 200), name_groups("orders", 9)], [Some(Error::NoRoom), None]);
}

#[test]
fn groups_forget_the_ended_transactions_of_whoever_has_the_most_and_take_no_late_beginning() {
    let mut shard = Shard::new();
    shard.stage("orders", "billing", 1, 1).unwrap();
    shard.tell("billing", 1, Some(Outcome::Committed)).unwrap();
    for id in 2..2000 {
        assert_eq!(
            [None, Some(Outcome::Aborted)].map(|outcome| shard.tell(&id.to_string(), id, outcome)),
            [DONE; 2]
        );
    }
    assert!(codec::encoded_bytes(&shard.shard.transactions) < 5000);
    assert_eq!(shard.tell("2", 2, None), Err(Error::Superseded));
    let late = Action::Stage(Stamp::default(), Producer { id: 1, epoch: 0 }, None, Offsets::new());
    assert_eq!(shard.ask("orders", "billing", |_| late), Err(Error::Superseded), "it is remembered");
}

#[test]
fn a_stamp_whose_ticket_was_never_given_is_not_heeded() {
    let (mut shard, stamp) = (Shard::new(), Ticket { index: u64::MAX, step: 0 }.into());
    shard.tell("billing", 1, None).unwrap();
    let stage = Action::Stage(stamp, Producer { id: 1, epoch: 0 }, None, Offsets::new());
    assert_eq!(shard.ask("clicks", "billing", |_| stage), Err(Error::Superseded));
    assert_eq!(shard.stage("orders", "billing", 1, 1), DONE);
}

#[test]
fn a_freed_id_goes_to_whoever_starts_it_next_and_a_late_copy_frees_nothing() {
    let mut shard = Shard::new();
    let first = shard.start("clicks", "billing").unwrap();
    shard.ask("clicks", "billing", |stamp| Action::Add(stamp, first, slots("clicks", 1))).unwrap();
    assert_eq!(shard.start("orders", "billing"), Err(Error::Unauthorized));
    assert_eq!(shard.ask("*", "billing", |_| Action::Free(first.id)), DONE);
    assert_eq!(
        shard.ask("clicks", "billing", |stamp| Action::End(stamp, first, Outcome::Committed)),
        Err(Error::Fenced)
    );
    let second = shard.start("orders", "billing").unwrap();
    assert_eq!(shard.ask("*", "billing", |_| Action::Free(first.id)), DONE);
    assert_eq!(shard.start("clicks", "billing"), Err(Error::Unauthorized));
    assert_eq!(shard.ask("orders", "billing", |stamp| Action::Add(stamp, second, slots("orders", 1))), DONE);
}

#[test]
fn an_id_is_held_by_the_tenant_that_has_last_started_it() {
    let mut shard = Shard::new();
    for (holder, are_own) in [("orders", [true, false, true]), ("orders clicks", [false, true, true])] {
        shard.start(holder, "billing").unwrap();
        let is_own = |team| shard.ask(team, "billing", |_| Action::DescribeOwn).is_ok();
        assert_eq!(["orders", "orders clicks", "*"].map(is_own), are_own);
    }
}

#[test]
fn a_transaction_that_is_open_at_the_upgrade_stays_its_producers() {
    let (mut shard, holder) = (Shard::at(Version::FOURTH), "orders clicks");
    shard.start("orders", "billing").unwrap();
    let producer = shard.start(holder, "billing").unwrap();
    for are_own in [[true, true, false], [true, false, false]] {
        shard.ask(holder, "billing", |stamp| Action::Add(stamp, producer, slots("orders", 1))).unwrap();
        shard.version = Version::FIFTH;
        let is_own = |team| shard.ask(team, "billing", |_| Action::DescribeOwn).is_ok();
        assert_eq!([holder, "orders", "clicks"].map(is_own), are_own);
        shard.ask(holder, "billing", |stamp| Action::End(stamp, producer, Outcome::Committed)).unwrap();
    }
}

/// Flink repeats its checkpoint's commits when it is restored.
#[test]
fn a_commit_can_be_repeated_after_a_quarter_of_an_hour_in_a_full_shard() {
    let mut shard = Shard::new();
    let producers = [("sink-0", Outcome::Committed), ("sink-1", Outcome::Aborted)].map(|(id, outcome)| {
        let producer = shard.start("*", id).unwrap();
        shard.ask("*", id, |stamp| Action::Add(stamp, producer, slots("bills", 1))).unwrap();
        shard.ask("*", id, |stamp| Action::End(stamp, producer, outcome)).unwrap();
        (id, producer)
    });
    assert!((0..9999).any(|number| shard.start("*", &number.to_string()).is_err()));
    (0..90).for_each(|_| _ = shard.turn(Duration::from_secs(10), Vec::new()));
    assert_eq!(shard.ask("*", "sink-0", |_| Action::Describe), Err(Error::UnknownId));
    let commit =
        |(id, producer)| shard.ask("*", id, |stamp| Action::End(stamp, producer, Outcome::Committed));
    assert_eq!(producers.map(commit), [DONE, Err(Error::UnknownId)]);
}

#[test]
fn a_transactions_commit_brings_back_no_offset_that_was_deleted_since_it_was_staged() {
    let first_slot = group::Action::DeleteOffsets(Nonce(1), [("clicks".into(), [0].into())].into());
    for (deletion, left) in [(group::Action::Delete(Nonce(1)), vec![]), (first_slot, vec![1])] {
        let mut shard = Shard::new();
        shard.commit("clicks", "etl").unwrap();
        assert_eq!(shard.stage("clicks", "etl", 1, 2), DONE);
        shard.request(GroupRequest::Kafka("etl".into(), Rights::All, deletion.into()));
        shard.tell("etl", 1, Some(Outcome::Committed)).unwrap();
        let groups = shard.shard.commits().1.kafka;
        assert_eq!(Vec::from_iter(groups.iter().flat_map(|it| it.1["clicks"].slots.keys().copied())), left);
    }
}
