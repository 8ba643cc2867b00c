//! A refusal keeps its turn.

use tidelog_client::Client;
use tidelog_protocol::{HashFunction, KeyHash, Partitioner, Slots, StreamId, Timestamp};

use super::*;
use crate::room::Rooms;
use crate::transfer::receive;

const SLOT: Slot = (StreamId(1), 0);
const NO_ROOM: ResponseError = ResponseError::NotEnoughReplicas;

/// Its writer reaches no node.
fn keeper() -> Keeper {
    Keeper::new(Client::new("127.0.0.1:1").unwrap().slot_writer())
}

fn set_clock(keeper: &mut Keeper, seconds_ago: u64) {
    (keeper.hearing, keeper.swept_at) = (Hearing::default(), Instant::now() - REQUEST_TIMEOUT);
    keeper.hearing.stop(Instant::now() - Duration::from_secs(seconds_ago));
    keeper.hearing.start(Instant::now());
    keeper.sweep();
}

fn arrive(keeper: &mut Keeper, value: &str) -> Kept {
    let mut batch = keeper.begin(SLOT);
    assert!(keeper.is_new(&mut batch, &Record::new(KeyHash(0), b"", value.as_bytes())));
    keeper.on_seen(&batch);
    batch
}

fn refuse(keeper: &mut Keeper, value: &str, room: &Room) {
    let mut batch = arrive(keeper, value);
    keeper.on_refused(&mut batch, NO_ROOM, room);
    keeper.on_failed(batch, room);
}

fn is_held_back(keeper: &mut Keeper, value: &str) -> bool {
    let batch = arrive(keeper, value);
    keeper.refusal_of(&batch).is_some()
}

/// Its slot moved, so its one retry went elsewhere, and then came back.
#[tokio::test]
async fn a_producer_that_once_seemed_to_give_up_is_kept_in_order_in_later_trouble() {
    let (keeper, room) = (&mut keeper(), Room::of(1 << 20));
    let slots = Slots::new(1, Partitioner::Murmur2).unwrap();
    let topic = Stream {
        id: SLOT.0,
        name: "readings".into(),
        hash: HashFunction::Slots(slots),
        created_at: Timestamp(0),
        settings: Default::default(),
        had_key_expiry: false,
        kinesis: Default::default(),
    };
    set_clock(keeper, 70);
    let (mut batch, mut ours) = (arrive(keeper, "timed out"), SlotBatch::new(slots, 0).unwrap());
    ours.push(Record::new(KeyHash(0), b"", b"timed out")).unwrap();
    keeper.queue(&mut batch, &topic, ours);
    keeper.on_failed(batch, &room);
    set_clock(keeper, 65);
    arrive(keeper, "back again");
    set_clock(keeper, 60);
    assert!(!keeper.may_retry());

    set_clock(keeper, 0);
    refuse(keeper, "first", &room);
    assert!(is_held_back(keeper, "second"), "it overtakes the first");
}

/// The wait stops the clock only while it lasts.
#[tokio::test]
async fn a_producer_without_retries_is_not_refused_for_good_after_a_wait_for_room() {
    let (keeper, rooms) = (Mutex::new(keeper()), Rooms::of_node(1 << 20));
    refuse(&mut lock(&keeper), "first", &rooms.retries);
    let (request, own) = (vec![0; 60_000], rooms.for_connection());
    receive(&mut &request[..], request.len(), &rooms, &own, &keeper).await.unwrap();
    assert!(is_held_back(&mut lock(&keeper), "second"));
    tokio::time::sleep(Duration::from_millis(4100)).await;
    assert!(!is_held_back(&mut lock(&keeper), "third"));
}

#[tokio::test]
async fn a_refusal_keeps_its_turn_while_the_next_request_waits_for_room() {
    let (keeper, rooms) = (Mutex::new(keeper()), Rooms::of_node(1 << 20));
    refuse(&mut lock(&keeper), "first", &rooms.retries);
    let others = Vec::from_iter(std::iter::from_fn(|| rooms.frames.try_reserve(1 << 10)));
    let leaving = async {
        tokio::time::sleep(Duration::from_millis(4100)).await;
        drop(others);
    };
    let (request, own) = (vec![0; 60_000], rooms.for_connection());
    let mut input = &request[..];
    tokio::join!(receive(&mut input, request.len(), &rooms, &own, &keeper), leaving).0.unwrap();
    assert!(is_held_back(&mut lock(&keeper), "second"), "it overtakes the first");
}
