use rand::SeedableRng;
use tidelog_protocol::{HashRange, PartitionId, Random, Timestamp};

use super::*;

const CONN: ConnId = ConnId(1);

#[derive(Default)]
struct Net(Vec<u8>);

impl Network for Net {
    fn dial(&mut self, _: &Address) -> ConnId {
        ConnId(2)
    }

    fn outbox(&mut self, _: ConnId) -> Option<&mut Vec<u8>> {
        Some(&mut self.0)
    }

    fn backlog(&self, _: ConnId) -> usize {
        0
    }

    fn close(&mut self, _: ConnId) {}
}

fn at(ms: u64) -> Now {
    Now { instant: Instant(0) + Duration::from_millis(ms), wall: Timestamp(0) }
}

/// With one fetch, which has been asked for.
fn fetching(is_released: bool) -> (Fetcher, SubscriptionId) {
    let holder = Address::from("holder:1");
    let mut fetcher = Fetcher::new(Endpoints::pinned(holder.clone(), Random::seed_from_u64(1)));
    let wanted = |id| Subscription {
        id,
        partition: PartitionId(1),
        range: HashRange::ALL,
        from: 0,
        credit: 1,
        anchor: Default::default(),
        sieve: None,
    };
    let (id, _) =
        fetcher.begin(Instant(0), &holder, wanted, Terms { until: 1, purpose: Purpose::Read, is_released });
    fetcher.fetches.get_mut(&id).unwrap().conn = Some(CONN);
    (fetcher, id)
}

#[test]
fn a_fetch_lasts_while_a_long_frame_is_arriving() {
    let (mut fetcher, id) = fetching(false);
    (0..50).for_each(|step| fetcher.on_bytes(at(step * 100), CONN));
    assert!(fetcher.fetches[&id].deadline > at(6000).instant);
}

#[test]
fn a_holder_that_serves_from_the_store_is_waited_for_and_is_not_left_at_once() {
    for is_released in [false, true] {
        let (mut fetcher, id) = fetching(is_released);
        assert_eq!(fetcher.fetches[&id].deadline > at(10_000).instant, is_released);
        let page = Push::Page(Page { from: 0, next: 1, bytes: vec![0].into(), ..Page::default() });
        fetcher.on_push(CONN, id, page, &mut Net::default());
        fetcher.forget(Instant(0), id);
        assert_eq!(fetcher.unsubscribes.is_empty(), is_released);
    }
}
