//! Steady load in the background of a script.

use std::time::Duration;

use tidelog_client::ReaderOptions;
use tidelog_client::machine::PoolOptions;
use tidelog_protocol::Instant;
use tidelog_sim::{Answer, Checked, Host, Producer, Reading, Van, World, WriteId, require};

use super::STREAM;

/// Closer together than the steps of a reshard, so that each step meets writes in flight.
const WRITE_EVERY: Duration = Duration::from_millis(2);
/// While this many are unanswered the vans wait, which keeps a long outage cheap to simulate.
const MAX_UNANSWERED: usize = 200;
const VANS: u64 = 8;
/// Scripts use the vans below these.
const FIRST_PLAIN_VAN: u64 = 1000;
const FIRST_NUMBERED_VAN: u64 = 2000;
/// A numbered reading comes again through the other gateway this many rounds later.
const ECHO_ROUNDS: u64 = 3 * VANS;

/// Plain readings, numbered readings, and the numbered ones again through another gateway.
pub(super) struct Traffic {
    relayed: Producer,
    echoing: Producer,
    round: u64,
    next_at: Instant,
    writes: Vec<WriteId>,
}

impl Traffic {
    pub fn start(world: &mut World) -> Self {
        let mut add = || world.add_gateway(&[STREAM], PoolOptions::default(), None)[0];
        let (relayed, echoing) = (add(), add());
        world.add_consumer(STREAM, ReaderOptions::default(), Duration::ZERO, None);
        Self { relayed, echoing, round: 0, next_at: world.now(), writes: Vec::new() }
    }

    pub fn relayed_gateway(&self) -> Host {
        Host::Gateway(self.relayed.gateway)
    }

    /// Writes if it is time to, and says when it next will be.
    pub fn act(&mut self, world: &mut World) -> Instant {
        if world.now() >= self.next_at {
            self.next_at = world.now() + WRITE_EVERY;
            if world.unanswered().count() < MAX_UNANSWERED {
                self.write_round(world);
            }
        }
        self.next_at
    }

    fn write_round(&mut self, world: &mut World) {
        let van = |first: u64, round: u64| Van((first + round % VANS) as u32);
        let numbered =
            |round| Reading { key_seq: Some(round / VANS), ..van(FIRST_NUMBERED_VAN, round).into() };
        let fresh =
            [van(FIRST_PLAIN_VAN, self.round).into(), numbered(self.round)].map(|it| (self.relayed, it));
        let echo = self.round.checked_sub(ECHO_ROUNDS).map(|round| (self.echoing, numbered(round)));
        for (producer, reading) in fresh.into_iter().chain(echo) {
            self.writes.push(world.write(producer, reading, None).expect("few enough are unanswered"));
        }
        self.round += 1;
    }

    /// None of its writes has a deadline or skips a number, so none has an excuse.
    pub fn review(&self, world: &World) -> Checked {
        for write in &self.writes {
            let answer = world.answer(*write);
            require!(Saved, matches!(answer, Some(Answer::Saved(..))), "{write} was answered {answer:?}");
        }
        Ok(())
    }
}
