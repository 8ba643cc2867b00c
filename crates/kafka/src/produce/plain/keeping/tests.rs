use tidelog_client::Client;
use tidelog_protocol::{HashFunction, KeyHash, Partitioner, Slots, StreamId, StreamSettings, Timestamp};

use super::*;

const SLOT: Slot = (StreamId(1), 0);

/// One whose cluster never answers, and a batch that it keeps there.
fn keeping_a_batch() -> (Keeper, Kept) {
    let slots = Slots::new(1, Partitioner::Murmur2).unwrap();
    let topic = Stream {
        id: SLOT.0,
        name: "readings".into(),
        hash: HashFunction::Slots(slots),
        created_at: Timestamp(0),
        settings: StreamSettings::default(),
        had_key_expiry: false,
        kinesis: Box::default(),
    };
    let mut keeper = Keeper::new(Client::new("127.0.0.1:1").unwrap().slot_writer());
    let (mut kept, mut ours) = (keeper.begin(SLOT), SlotBatch::new(slots, 0).unwrap());
    let record = Record::new(KeyHash(0), b"van", b"parked");
    assert!(keeper.is_new(&mut kept, &record));
    ours.push(record).unwrap();
    keeper.queue(&mut kept, &topic, ours);
    keeper.keep(SLOT, Duration::from_secs(3600));
    (keeper, kept)
}

#[tokio::test]
async fn a_connection_that_has_fallen_silent_gives_its_memory_back() {
    let ((mut keeper, kept), room) = (keeping_a_batch(), Room::of(1 << 20));
    keeper.on_failed(kept, &room);
    assert!(room.free_bytes() < room.bytes());
    let long_ago = Instant::now() - Duration::from_secs(60);
    keeper.slots.get_mut(&SLOT).unwrap().retries.expect(long_ago, []);
    keeper.swept_at = long_ago;
    let (keeper, moment) = (Mutex::new(keeper), Duration::from_millis(10));
    let given_back = async {
        while room.free_bytes() < room.bytes() {
            tokio::time::sleep(moment).await;
        }
    };
    tokio::select! {
        biased;
        never = keep_sweeping(&keeper, moment) => match never {},
        outcome = tokio::time::timeout(PATIENCE, given_back) => outcome.expect("it is still held"),
    }
}

#[tokio::test]
async fn a_retry_that_is_late_on_sick_links_is_still_expected() {
    for has_sick_links in [false, true] {
        let (keeper, kept) = keeping_a_batch();
        let mut keeper = keeper.minding(Arc::new(has_sick_links.into()));
        keeper.hearing.stop(Instant::now() - Duration::from_secs(5));
        keeper.on_failed(kept, &Room::of(1 << 20));
        keeper.hearing = Hearing::default();
        let mut next = keeper.begin(SLOT);
        assert!(keeper.is_new(&mut next, &Record::new(KeyHash(0), b"van", b"moving")));
        keeper.on_seen(&next);
        assert_eq!(keeper.may_retry(), has_sick_links);
    }
}

#[tokio::test]
async fn a_batch_that_is_forgotten_for_want_of_memory_is_not_kept_with_the_next() {
    let (mut keeper, kept) = keeping_a_batch();
    let (_, fate) = kept.fate.clone().unwrap();
    keeper.on_failed(kept, &Room::of(1));
    keeper.keep(SLOT, Duration::from_secs(3600));
    assert_eq!(tokio::time::timeout(4 * PATIENCE, fate).await, Ok(Err(AppendError::TimedOut)));
}

#[tokio::test]
async fn the_retry_of_a_batch_that_was_given_up_while_it_was_held_is_queued_in_its_place() {
    let (mut keeper, kept) = keeping_a_batch();
    let (_, fate) = kept.fate.clone().unwrap();
    keeper.on_failed(kept, &Room::of(1 << 20));
    keeper.writer.keep(keeper.id, SLOT.0, SLOT.1, Duration::ZERO);
    assert_eq!(fate.await, Err(AppendError::TimedOut));
    let mut retry = keeper.begin(SLOT);
    assert!(keeper.is_new(&mut retry, &Record::new(KeyHash(0), b"van", b"parked")));
}

/// One that is held is given up as soon as its connection ends, long before its deadline.
#[tokio::test]
async fn a_batch_is_held_only_while_no_other_waits_for_its_answer() {
    for is_alone in [true, false] {
        let (mut keeper, kept) = keeping_a_batch();
        let (_, fate) = kept.fate.clone().unwrap();
        let _other = (!is_alone).then(|| keeper.begin(SLOT));
        keeper.on_failed(kept, &Room::of(1 << 20));
        keeper.writer.keep_no_more(keeper.id);
        assert_eq!(tokio::time::timeout(PATIENCE / 4, fate).await.is_ok(), is_alone);
    }
}

#[tokio::test]
#[should_panic(expected = "its retry is stored too")]
async fn known_issue_a_record_that_there_is_no_room_to_remember_is_not_known_when_it_comes_again() {
    let (mut keeper, kept) = keeping_a_batch();
    keeper.on_failed(kept, &Room::of(1));
    let mut retry = keeper.begin(SLOT);
    let is_new = keeper.is_new(&mut retry, &Record::new(KeyHash(0), b"van", b"parked"));
    assert!(!is_new, "its retry is stored too");
}
