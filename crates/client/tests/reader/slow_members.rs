//! A member whose application is slow, and far behind.

use std::task::Poll;
use std::time::Duration;

use tidelog_client::machine::Member;
use tidelog_client::{Error, GroupEvent, GroupOptions, Start};
use tidelog_protocol::net::Endpoint;
use tidelog_protocol::{Checkpoint, HashRange, Instant, Offset};

use crate::lineage::{Lineage, STREAM};
use crate::world::{App, Output, World};

struct Slow {
    member: Member,
    busy_until: Instant,
    output: Output,
}

impl App for Slow {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.member
    }

    fn work(&mut self, now: Instant) -> bool {
        while self.busy_until <= now
            && let Poll::Ready(event) = self.member.poll(now)
        {
            let event = event.unwrap().unwrap();
            assert_ne!(event, GroupEvent::Expelled);
            if let GroupEvent::Records(records) = event {
                self.output.add(&records);
                self.busy_until = now + Duration::from_millis(50) * records.len() as u32;
            }
        }
        self.member.wants_turn(now)
    }
}

#[test]
fn a_slow_member_gets_batches_that_it_can_finish_in_time() {
    let mut world = World::new(1, Lineage::new(1, 1, 64));
    world.cluster.lineage.write(2000);
    let options = GroupOptions { longest_processing: Duration::from_secs(10), ..Default::default() };
    let slow = world.start(|endpoints| Slow {
        member: Member::new(endpoints, "readings", "billing", options),
        busy_until: Instant(0),
        output: Output::default(),
    });
    world.run_until(120_000, |world| world.app(slow).output.count >= 2000);
    // It is told of an expulsion only when it next asks.
    world.run_ms(120_000);
    assert!(world.clients[&slow].app.output.is_all_of(HashRange::ALL, &world.cluster.lineage));
}

/// It takes one batch, and is then done with a record a second.
struct Trickling {
    member: Member,
    batch: Option<(Vec<Checkpoint>, Vec<Offset>)>,
    busy_until: Instant,
}

impl App for Trickling {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.member
    }

    fn work(&mut self, now: Instant) -> bool {
        while self.batch.is_none()
            && let (before, Poll::Ready(event)) = (self.member.checkpoints(), self.member.poll(now))
        {
            if let Some(GroupEvent::Records(records)) = event.unwrap() {
                self.batch = Some((before, records.iter().map(|saved| saved.offset).collect()));
            }
        }
        if let Some((before, offsets)) = self.batch.as_mut().filter(|_| self.busy_until <= now) {
            let place = before[0].towards(
                &self.member.checkpoints()[0],
                tidelog_protocol::HashRange::ALL,
                offsets.remove(0),
            );
            self.member.done_with(now, &place);
            self.busy_until = now + Duration::from_secs(1);
        }
        self.member.wants_turn(now)
    }
}

#[test]
fn a_member_that_is_done_with_more_records_is_not_stuck_though_it_asks_for_none() {
    let mut world = World::new(1, Lineage::new(1, 1, 64));
    world.cluster.lineage.write(2000);
    let longest_processing = Duration::from_secs(3);
    let options = GroupOptions { longest_processing, auto_commit: false, ..Default::default() };
    let slow = world.start(|endpoints| Trickling {
        member: Member::new(endpoints, "readings", "billing", options),
        batch: None,
        busy_until: Instant(0),
    });
    world.run_ms(12_000);
    assert!(world.app(slow).member.confirmed().lowest(HashRange::ALL) >= 8);
}

/// It reads until the end, and may start its hashes from a place of its own.
struct Batch {
    member: Member,
    stored: Option<Checkpoint>,
    ended: Option<Result<(), Error>>,
}

impl App for Batch {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.member
    }

    fn work(&mut self, now: Instant) -> bool {
        while self.ended.is_none()
            && let Poll::Ready(event) = self.member.poll(now)
        {
            match event {
                Ok(Some(_)) => self.stored.iter().for_each(|place| self.member.start_from(place).unwrap()),
                ended => self.ended = Some(ended.map(drop)),
            }
        }
        self.member.wants_turn(now)
    }
}

#[test]
fn a_member_that_reads_until_the_end_refuses_a_place_beyond_it() {
    let mut place = Checkpoint::origin(STREAM, HashRange::ALL);
    place.next.raise(HashRange::ALL, 1 << 40);
    for (start, stored) in [(Start::Checkpoint(place.clone()), None), (Start::Earliest, Some(place))] {
        let mut world = World::new(1, Lineage::new(1, 1, 64));
        world.cluster.lineage.write(100);
        let options = GroupOptions { start, until_end: true, ..Default::default() };
        let member = |endpoints| Member::new(endpoints, "readings", "billing", options);
        let batch = world.start(|endpoints| Batch { member: member(endpoints), stored, ended: None });
        world.run_until(10_000, |world| world.app(batch).ended.is_some());
        assert!(matches!(world.app(batch).ended, Some(Err(Error::BeyondEnd { .. }))));
    }
}
