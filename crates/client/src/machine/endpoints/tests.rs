use std::collections::BTreeMap;

use rand::SeedableRng;
use tidelog_protocol::wire::{ClientFrame, Contact, Members, NO_ROOM, NodeFrame, Refusal, Response};
use tidelog_protocol::{PartitionId, codec};

use super::entry::MEMBERS_CALL;
use super::home::IDENTITY_CALL;
use super::*;

const P1: PartitionId = PartitionId(1);

/// Endpoints, and a network on which nothing happens unless the test says so.
struct Rig {
    endpoints: Endpoints,
    net: Net,
    now: Now,
}

#[derive(Default)]
struct Net {
    dialled: Vec<Address>,
    open: BTreeMap<ConnId, Vec<u8>>,
    /// While there is an outage, only these have connected.
    connected: Option<Vec<ConnId>>,
}

impl Network for Net {
    fn dial(&mut self, address: &Address) -> ConnId {
        self.dialled.push(address.clone());
        let conn = ConnId(self.dialled.len() as u64);
        self.open.insert(conn, Vec::new());
        conn
    }

    fn is_dialling(&self, conn: ConnId) -> bool {
        self.connected.as_ref().is_some_and(|connected| !connected.contains(&conn))
    }

    fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        self.open.get_mut(&conn)
    }

    fn backlog(&self, _: ConnId) -> usize {
        0
    }

    fn close(&mut self, conn: ConnId) {
        self.open.remove(&conn);
    }
}

fn members() -> NodeFrame {
    let contact = |it: &str| Contact { address: it.into(), zone: String::new(), is_in_reach: true };
    let contacts = ["a", "b", "c"].map(contact).into();
    let members = Members { move_to: None, zone: String::new(), is_cut_off: false, contacts };
    NodeFrame::Reply(MEMBERS_CALL, Ok(Response::Members(members)))
}

impl Rig {
    fn new(seeds: &[&str]) -> Self {
        let seeds: Vec<_> = seeds.iter().copied().map(Address::from).collect();
        Self {
            endpoints: Endpoints::new(seeds, Random::seed_from_u64(1)),
            net: Net::default(),
            now: Now::default(),
        }
    }

    /// Its entry node is `a`, on the first connection, and has named `b` and `c`.
    fn connected() -> Self {
        let mut rig = Self::new(&["a"]);
        rig.wait(1, true);
        rig.hear(ConnId(1), &members());
        rig
    }

    fn wait(&mut self, ms: u64, is_writing: bool) {
        for _ in 0..ms {
            self.now.instant = self.now.instant + Duration::from_millis(1);
            self.endpoints.tend(self.now.instant, is_writing, &mut self.net);
        }
    }

    fn hear(&mut self, conn: ConnId, frame: &NodeFrame) {
        self.endpoints.on_frame(self.now, conn, &codec::encode(frame), &mut self.net);
    }

    fn read_from(&mut self, address: &str) -> ConnId {
        self.endpoints.acquire(self.now.instant, &address.into(), &mut self.net)
    }

    fn refer(&mut self, conn: ConnId, to: &str) -> bool {
        self.endpoints.on_referral(self.now.instant, conn, P1, &to.into(), &mut self.net)
    }
}

#[test]
fn the_first_of_several_dials_to_be_answered_is_the_entry_node() {
    let mut rig = Rig::new(&["a", "b", "c"]);
    rig.wait(1200, true);
    assert_eq!((rig.net.open.len(), rig.endpoints.entry_conn()), (3, None));
    rig.hear(ConnId(1), &NodeFrame::Pong);
    assert_eq!((rig.net.open.len(), rig.endpoints.entry_conn()), (1, Some(ConnId(1))));
}

#[test]
fn after_an_outage_the_first_dial_to_connect_is_the_only_one_for_a_while() {
    let mut rig = Rig::new(&["a", "b", "c", "d", "e", "f"]);
    rig.net.connected = Some(Vec::new());
    rig.wait(10_000, true);
    let (oldest, dials) = (*rig.net.open.keys().next().unwrap(), rig.net.dialled.len());
    assert!(rig.net.open.len() > 2);
    rig.net.connected = Some(vec![oldest]);
    rig.wait(2500, true);
    assert_eq!((Vec::from_iter(rig.net.open.keys()), rig.net.dialled.len()), (vec![&oldest], dials));
    rig.wait(1100, true);
    assert!(rig.net.dialled.len() > dials, "its node may be frozen");
}

#[test]
fn a_change_is_called_refused_only_if_no_node_can_have_made_it() {
    use tidelog_protocol::wire::{AdminChange, AdminRequest, GroupRequest, Nonce, kafka_group};

    let why = || Refusal::revoked().to_string();
    let change = Request::Admin(AdminRequest::Change(Nonce(1), AdminChange::Drain("b".into()), None));
    let deletion = Box::new(kafka_group::Action::Delete(Nonce(1)));
    let of_kafka = Request::Group(GroupRequest::Kafka("billing".into(), kafka_group::Rights::All, deletion));
    for (request, is_let_in, is_by_reply, expected) in [
        (&of_kafka, true, false, Refusal::Unavailable(why())),
        (&change, false, false, Refusal::revoked()),
        (&change, true, false, Refusal::Unavailable(why())),
        (&change, true, true, Refusal::Unavailable(why())),
        (&Request::Admin(AdminRequest::Status), true, false, Refusal::revoked()),
    ] {
        let mut rig = Rig::new(&["a"]);
        let call = rig.endpoints.call(request.clone());
        rig.wait(1, false);
        if is_let_in {
            rig.hear(ConnId(1), &NodeFrame::Reply(IDENTITY_CALL, Err(Refusal::Unavailable("busy".into()))));
            rig.wait(1, false);
        }
        let frame = codec::encode(&ClientFrame::Call(call, request.clone()));
        assert_eq!(rig.net.open[&ConnId(1)].windows(frame.len()).any(|it| it == &frame[..]), is_let_in);
        let denial = if is_by_reply {
            NodeFrame::Reply(call, Err(Refusal::revoked()))
        } else {
            NodeFrame::Denied(why())
        };
        rig.hear(ConnId(1), &denial);
        assert_eq!(rig.endpoints.take_answer(call).unwrap().err(), Some(expected));
    }
}

#[test]
fn an_entry_node_is_left_for_one_that_it_cannot_reach_only_once_that_speaks() {
    let mut rig = Rig::connected();
    rig.wait(2000, false);
    rig.endpoints.complain(rig.now.instant, Instant(0), &mut rig.net);
    let mut word = members();
    if let NodeFrame::Reply(_, Ok(Response::Members(members))) = &mut word {
        members.contacts[1..].iter_mut().for_each(|it| it.is_in_reach = false);
    }
    rig.hear(ConnId(1), &word);
    assert_eq!((rig.net.open.len(), rig.endpoints.entry_conn()), (2, Some(ConnId(1))));
    rig.hear(ConnId(2), &NodeFrame::Pong);
    assert_eq!((rig.net.open.len(), rig.endpoints.entry_conn()), (1, Some(ConnId(2))));
}

#[test]
fn a_busy_node_is_neither_pinged_nor_left_for_as_long_as_it_asks_within_a_limit() {
    for (asked_ms, patience_ms) in [(0, 200), (1500, 1500), (60_000, 2000)] {
        let mut rig = Rig::connected();
        rig.hear(ConnId(1), &NodeFrame::Busy(Duration::from_millis(asked_ms)));
        let sent = rig.net.open[&ConnId(1)].clone();
        rig.wait(patience_ms - 1, true);
        assert_eq!(rig.net.open[&ConnId(1)], sent);
        rig.wait(440, true);
        assert!(rig.endpoints.is_open(ConnId(1)));
        rig.wait(20, true);
        assert!(!rig.endpoints.is_open(ConnId(1)));
    }
}

#[test]
fn dials_thin_out_while_every_node_has_no_room_and_not_for_other_failures() {
    let dials_in_a_minute = |reason: &str| {
        let mut rig = Rig::new(&["a", "b", "c"]);
        for _ in 0..6000 {
            rig.wait(10, true);
            rig.hear(ConnId(rig.net.dialled.len() as u64), &NodeFrame::Goodbye(reason.into()));
        }
        rig.net.dialled.len()
    };
    let [full, cut_off] = [NO_ROOM, "it is cut off"].map(dials_in_a_minute);
    assert!(full < 30 && cut_off > 120, "it dials {full} and {cut_off} times");
}

#[test]
fn a_node_that_failed_a_read_is_not_the_next_entry_node() {
    for failed in ["b", "c"] {
        let mut rig = Rig::connected();
        let conn = rig.read_from(failed);
        rig.wait(700, false);
        assert!(!rig.endpoints.is_open(conn));
        rig.endpoints.on_closed(rig.now, ConnId(1), &mut rig.net);
        rig.wait(1, true);
        assert!(!["a", failed].contains(&rig.net.dialled[2].as_str()));
    }
}

#[test]
fn a_score_recovers_with_time() {
    let mut rig = Rig::connected();
    let conn = rig.read_from("b");
    rig.hear(conn, &NodeFrame::Slow);
    rig.endpoints.on_closed(rig.now, conn, &mut rig.net);
    let score_after = |s| rig.endpoints.score(rig.now.instant + Duration::from_secs(s), &"b".into());
    assert_eq!([score_after(30), score_after(60)], [Score::Quarantined, Score::Good]);
}

#[test]
fn a_frame_that_trickles_in_keeps_its_connection_and_excuses_the_others_for_a_while() {
    let mut rig = Rig::connected();
    let (trickling, starved) = (rig.read_from("b"), rig.read_from("c"));
    for tenth in 0..100 {
        rig.endpoints.on_bytes(rig.now, trickling);
        rig.wait(100, false);
        assert!(rig.endpoints.is_open(trickling));
        assert_eq!(rig.endpoints.is_open(starved), tenth < 36);
    }
    rig.wait(4000, false);
    assert!(!rig.endpoints.is_open(trickling));
}

#[test]
fn a_far_node_gets_longer_to_answer_a_ping() {
    for (first_words_ms, is_kept) in [(1, false), (320, true)] {
        let mut rig = Rig::connected();
        let conn = rig.read_from("b");
        rig.wait(first_words_ms, false);
        rig.hear(conn, &NodeFrame::Busy(Duration::ZERO));
        rig.wait(750, false);
        assert_eq!(rig.endpoints.is_open(conn), is_kept);
    }
}

#[test]
fn a_node_that_takes_a_second_to_dial_is_given_that_long_the_next_time() {
    let mut rig = Rig::connected();
    for is_kept in [false, true] {
        let conn = rig.read_from("b");
        rig.wait(1000, false);
        rig.hear(conn, &NodeFrame::Reply(IDENTITY_CALL, Err(Refusal::Unavailable("busy".into()))));
        assert_eq!(rig.endpoints.is_open(conn), is_kept);
    }
    let other = rig.read_from("c");
    rig.wait(700, false);
    assert!(!rig.endpoints.is_open(other), "another node gets no longer for that");
}

#[test]
fn a_connection_that_nobody_waits_on_is_not_pinged_and_is_soon_closed() {
    let mut rig = Rig::connected();
    let conn = rig.read_from("b");
    rig.hear(conn, &NodeFrame::Pong);
    rig.endpoints.release(rig.now.instant, conn);
    let sent = rig.net.open.clone();
    rig.wait(2900, false);
    assert_eq!(rig.net.open, sent);
    rig.wait(200, false);
    assert_eq!(rig.net.open.keys().collect::<Vec<_>>(), [&ConnId(1)]);
    assert_eq!(rig.endpoints.score(rig.now.instant, &"b".into()), Score::Good);
}

#[test]
fn a_referred_partition_goes_through_each_detour_and_back() {
    let mut rig = Rig::connected();
    assert!(!rig.refer(ConnId(1), "b"), "a node that may be dead is sent nothing");
    rig.hear(ConnId(2), &NodeFrame::Pong);
    assert_eq!((rig.endpoints.detour(P1), rig.endpoints.detour(PartitionId(2))), (Some(ConnId(2)), None));
    rig.refer(ConnId(1), "c");
    assert_eq!(rig.net.dialled.len(), 2, "the partition had moved on since");
    rig.refer(ConnId(2), "b");
    assert_eq!(rig.endpoints.detour(P1), None);
    assert!(rig.refer(ConnId(1), "c"));
    assert_eq!(rig.endpoints.detour(P1), Some(ConnId(2)));
}

#[test]
fn a_dead_node_is_dialled_once_however_often_it_is_named() {
    let mut rig = Rig::connected();
    rig.refer(ConnId(1), "b");
    rig.endpoints.on_closed(rig.now, ConnId(2), &mut rig.net);
    rig.refer(ConnId(1), "b");
    assert_eq!(rig.net.dialled.len(), 2);
}

/// Every node answers pings at once, and the call after so long on one connection. `refuser` refuses it instead.
fn time_to_an_answer(seed: u64, takes: Duration, refuser: &str) -> Option<Duration> {
    let mut rig = Rig::connected();
    rig.endpoints.entry.patience = patience::Patience::new(&mut Random::seed_from_u64(seed));
    let (id, start) = (rig.endpoints.call(Request::Identify), rig.now.instant);
    let mut asked = (ConnId(1), start);
    while rig.now.instant - start < Duration::from_secs(60) {
        rig.wait(10, false);
        let Some(conn) = rig.endpoints.entry.conn else { continue };
        if asked.0 != conn {
            asked = (conn, rig.now.instant);
        }
        rig.hear(conn, &NodeFrame::Pong);
        if rig.net.dialled[conn.0 as usize - 1].as_str() == refuser {
            rig.hear(conn, &NodeFrame::Reply(id, Err(Refusal::Unavailable(String::new()))));
        } else if rig.now.instant - asked.1 >= takes {
            return Some(rig.now.instant - start);
        }
        rig.hear(conn, &members());
    }
    None
}

#[test]
fn an_answer_comes_however_long_it_takes_each_node() {
    for (takes_ms, refuser, within_s) in [(1000, "", 3), (1500, "", 4), (8000, "", 30), (3500, "b", 20)] {
        for seed in 0..10 {
            let waited = time_to_an_answer(seed, Duration::from_millis(takes_ms), refuser);
            assert!(
                waited.is_some_and(|it| it.as_secs() < within_s),
                "{takes_ms} ms, seed {seed}: {waited:?}"
            );
        }
    }
}

#[test]
fn the_routes_of_a_node_that_is_cut_off_are_taken_only_if_no_other_gives_any() {
    let mut rig = Rig::connected();
    let doubts = |Rig { endpoints, net, now }: &mut Rig, ms| {
        endpoints.entry.doubts_routes(now.instant + Duration::from_millis(ms), &endpoints.directory, net)
    };
    assert!(!doubts(&mut rig, 0));
    let mut cut_off = members();
    if let NodeFrame::Reply(_, Ok(Response::Members(members))) = &mut cut_off {
        members.is_cut_off = true;
    }
    rig.hear(ConnId(1), &cut_off);
    rig.endpoints.take_old_routes();
    assert!(!doubts(&mut rig, 0));
    rig.endpoints.entry.takes_old_routes = false;
    assert_eq!([0, 999, 1000].map(|ms| doubts(&mut rig, ms)), [true, true, false]);
    rig.hear(ConnId(1), &cut_off);
    assert_ne!(rig.endpoints.entry_conn(), Some(ConnId(1)));
}

#[test]
fn an_invited_client_hangs_up_once_its_acks_have_come_or_are_late() {
    for are_acked in [true, false] {
        let mut rig = Rig::connected();
        let entry = rig.endpoints.entry_conn().unwrap();
        let contact = Contact { address: "z:1".into(), zone: "z".into(), is_in_reach: true };
        rig.endpoints.set_drain_time(Duration::from_millis(100));
        rig.hear(entry, &NodeFrame::Invitation(contact.clone()));
        rig.wait(1, false);
        assert_eq!(rig.endpoints.drains_until(), None);
        rig.hear(rig.endpoints.read_conn(&contact.address).unwrap(), &NodeFrame::Pong);
        rig.wait(50, false);
        assert!(rig.endpoints.drains_until().is_some() && rig.endpoints.is_open(entry));
        if are_acked {
            rig.endpoints.set_drain_time(Duration::ZERO);
        }
        rig.wait(if are_acked { 1 } else { 110 }, false);
        assert!(rig.endpoints.drains_until().is_none() && !rig.endpoints.is_open(entry));
    }
}
