//! A member whose application is slow, and far behind.

use std::task::Poll;
use std::time::Duration;

use tidelog_client::machine::Member;
use tidelog_client::{GroupEvent, GroupOptions};
use tidelog_protocol::net::Endpoint;
use tidelog_protocol::{HashRange, Instant};

use crate::lineage::Lineage;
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
