//! A topic beside the streams: Kafka's producers and consumers come and lose their gateways, and an operator reshapes it.

use rand::Rng;
use tidelog_protocol::wire::{AdminChange, CallId, Reshard};
use tidelog_protocol::{Instant, KeyHash, Random, StreamSettings};

use crate::dice::{Dice, ms, secs};
use crate::{Checked, Conduct, Host, Sending, World};

const TOPIC: &str = "topic";
const MAX_CLIENTS: usize = 6;
const HABITS: [Conduct; 5] = [
    Conduct::Overtaking,
    Conduct::InOrder,
    Conduct::Pipelining,
    Conduct::InOrderWithRefusals,
    Conduct::Renumbering,
];

pub(super) struct Topic {
    random: Random,
    /// Draws whose conduct each producer has.
    conduct: Random,
    clients: Vec<Host>,
    /// Half of its producers send numbered readings.
    has_vans: bool,
    /// The call for the next producer's id.
    id_call: Option<CallId>,
    /// A producer that loses nothing itself, so that it can be held to a time limit.
    pub steady: Option<Host>,
    pub next_at: Instant,
}

impl Topic {
    /// Most runs have none.
    pub fn draw(
        world: &mut World,
        settings: impl FnOnce() -> StreamSettings,
        mut random: Random,
    ) -> Checked<Self> {
        let next_at = if random.chance(0.25) { world.now() } else { Instant::NEVER };
        let mut topic = Self {
            conduct: random.clone().fork(),
            has_vans: random.clone().fork().fork().chance(0.3),
            random,
            clients: Vec::new(),
            id_call: None,
            steady: None,
            next_at,
        };
        if next_at != Instant::NEVER {
            world.checker.topic.has_cautious_gateways = true;
            let slots = topic.random.random_range(1..=9);
            world.create_topic(TOPIC, (slots, topic.random.random_range(1..=slots.min(3))), settings())?;
            topic.id_call = Some(world.change(AdminChange::IssueProducerIds(1)));
            topic.add_consumer(world);
            let (pause, timeout) = (ms(400) / slots, topic.random.span(ms(500), secs(30)));
            let sending = Sending {
                id: None,
                pause,
                timeout,
                loss: 0.0,
                padding_bytes: 0,
                conduct: Conduct::Overtaking,
            };
            topic.steady = Some(world.add_slot_producer(sending));
        }
        Ok(topic)
    }

    pub fn act(&mut self, world: &mut World) {
        if let Some(id) = self.id_call.and_then(|call| world.producer_id(call)) {
            self.add_producer(world, Some((id, 0)));
            self.id_call = None;
        }
        if world.now() < self.next_at {
            return;
        }
        self.next_at = world.now() + self.random.up_to(ms(600));
        match self.random.random_range(if self.clients.len() < MAX_CLIENTS { 0 } else { 5 }..10) {
            0 | 1 => {
                self.id_call = self.id_call.or_else(|| Some(world.change(AdminChange::IssueProducerIds(1))))
            }
            2 => self.add_producer(world, None),
            3 => self.clients.push(world.add_native_producer(self.random.span(ms(20), ms(300)))),
            4 => self.add_consumer(world),
            5 => world.restart_slot_gateway(*self.random.one_of(&self.clients)),
            _ => reshard(world, TOPIC, &mut self.random),
        }
    }

    fn add_producer(&mut self, world: &mut World, id: Option<(u64, u32)>) {
        // Only a slot that keeps checks of its batches can make up for the last two.
        let known = &HABITS[..];
        let (conduct, random) =
            (id.map_or(Conduct::Overtaking, |_| *self.conduct.one_of(known)), &mut self.random);
        let sending = Sending {
            id,
            pause: random.span(ms(15), ms(500)),
            timeout: random.span(ms(20), secs(30)),
            loss: random.one_of([0.0, 0.05, 0.3]),
            padding_bytes: random.magnitude(1, 256) as usize,
            conduct,
        };
        let resends = self.has_vans && !world.checker.clocks.do_keys_expire() && self.conduct.chance(0.5);
        self.clients.push(if resends {
            world.add_resending_gateway(sending)
        } else {
            world.add_slot_producer(sending)
        });
    }

    fn add_consumer(&mut self, world: &mut World) {
        let buffer_bytes = self.random.magnitude(4 << 10, 1 << 20) as usize;
        self.clients.push(world.add_slot_consumer(buffer_bytes, self.random.chance(0.7)));
    }
}

/// Some of the splits are inside a slot, and must be refused.
pub(super) fn reshard(world: &mut World, name: &str, random: &mut Random) {
    let Some(topic) = world.map().stream_named(name) else { return };
    let open: Vec<_> = world.map().open_partitions(topic.id).collect();
    let at = random.random_range(0..open.len());
    let parent = open[at];
    let hash = KeyHash(random.random_range(parent.range.first().0..=parent.range.last().0));
    let reshard = match (random.random_range(0..10), open.get(at + 1)) {
        (0..4, Some(neighbour)) => Reshard::Merge(parent.id, neighbour.id),
        (0..8, _) => {
            let edge = topic.hash.unsplittable(hash).first();
            Reshard::Split(parent.id, random.one_of([None, None, Some(edge), Some(edge), Some(hash)]))
        }
        _ => Reshard::Roll(parent.id),
    };
    world.change(AdminChange::Reshard(name.into(), reshard));
}
