use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use tidelog_control::{COORDINATOR_SHARDS, Change, Map};
use tidelog_protocol::{Instant, Random};

use super::*;

const PATIENCE: Duration = Duration::from_millis(2500);
const STEP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default, PartialEq)]
enum Conduct {
    #[default]
    Sound,
    Down,
    /// It leads, but its entry never commits.
    Stuck,
    /// Other leaders keep adding to it while this one is held.
    Unruly,
}

#[derive(Default)]
struct Shard {
    conduct: Conduct,
    hold: Hold,
    index: u64,
    held_for: Duration,
}

#[derive(Clone)]
enum Message {
    Order(CutOrder),
    Answer(u32, CutId, CutAnswer),
}

/// Shards that add an entry at every step unless they are held, and a map whose index counts the steps.
struct Cluster {
    cutter: Cutter,
    shards: Vec<Shard>,
    map: Map,
    /// The shards' indexes at each of the map's.
    history: Vec<Vec<u64>>,
    in_flight: Vec<(Instant, Message)>,
    longest_delay_ms: u64,
    /// The share of messages that are lost, and that of those which come again much later.
    faults: f64,
    is_deposed: bool,
    random: Random,
    now: Instant,
}

impl Cluster {
    fn new(seed: u64, first: Conduct, longest_delay_ms: u64) -> Self {
        let mut shards = Vec::from_iter((0..COORDINATOR_SHARDS).map(|_| Shard::default()));
        shards[0].conduct = first;
        let (map, history, in_flight, faults, is_deposed, now) = Default::default();
        let (cutter, random) = (Cutter::new(seed), Random::seed_from_u64(seed));
        Self { cutter, shards, map, history, in_flight, longest_delay_ms, faults, is_deposed, random, now }
    }

    fn send(&mut self, message: Message) {
        for (is_sent, longest) in [(1.0 - self.faults, self.longest_delay_ms), (self.faults, 500)] {
            let at = self.now + Duration::from_millis(self.random.random_range(0..=longest));
            self.in_flight.extend(self.random.random_bool(is_sent).then(|| (at, message.clone())));
        }
    }

    fn deliver(&mut self, message: Message) {
        match message {
            Message::Answer(shard, cut, answer) => self.cutter.on_answer(shard, cut, answer),
            Message::Order(CutOrder::Confirm(_)) if self.is_deposed => {}
            Message::Order(CutOrder::Confirm(it)) => self.cutter.on_confirmed(it),
            Message::Order(CutOrder::Ask(number, cut, request)) => {
                let Shard { conduct, hold, index, .. } = &mut self.shards[number as usize];
                let answer = match request {
                    _ if *conduct == Conduct::Down => return,
                    CutRequest::RollCall => CutAnswer::Present,
                    CutRequest::Hold(length) => return hold.begin(self.now, cut, length),
                    CutRequest::Release => {
                        hold.release(cut);
                        CutAnswer::Released(Some(*index))
                    }
                };
                self.send(Message::Answer(number, cut, answer));
            }
        }
    }

    fn step(&mut self) -> Option<Cut> {
        self.now = self.now + STEP;
        let now = self.now;
        Vec::from_iter(self.in_flight.extract_if(.., |it| it.0 <= now))
            .into_iter()
            .for_each(|it| self.deliver(it.1));
        for number in 0..COORDINATOR_SHARDS {
            let Shard { conduct, hold, index, held_for } = &mut self.shards[number as usize];
            *held_for += hold.until(now).map_or(Duration::ZERO, |_| STEP);
            *index += u64::from(hold.until(now).is_none() || *conduct == Conduct::Unruly);
            if let Some(cut) = hold.on_idle(now).filter(|_| *conduct != Conduct::Stuck) {
                let answer = CutAnswer::Held(*index, Commits::default());
                self.send(Message::Answer(number, cut, answer));
            }
        }
        self.history.push(self.shards.iter().map(|it| it.index).collect());
        self.map.apply(self.history.len() as u64, &Change::Inherited);
        let cut = self.cutter.turn(now, &self.map);
        assert!(self.cutter.wake_at() > now);
        for order in std::mem::take(&mut self.cutter.orders) {
            match order {
                // The metadata group repeats its own question.
                CutOrder::Confirm(_) => self.in_flight.push((now + STEP, Message::Order(order))),
                CutOrder::Ask(..) => self.send(Message::Order(order)),
            }
        }
        cut
    }

    /// Gives the silent shards, once it has checked that the others are of the map's instant.
    fn cut(&mut self) -> Option<BTreeSet<u32>> {
        self.cutter.begin(self.now, PATIENCE);
        let Cut { map, shards, silent } = (0..20_000).find_map(|_| self.step())?;
        for (shard, (index, _)) in &shards {
            assert_eq!(
                *index,
                self.history[map.index() as usize - 1][*shard as usize],
                "shard {shard} is of another instant"
            );
        }
        assert!((0..COORDINATOR_SHARDS).all(|it| silent.contains(&it) != shards.contains_key(&it)));
        Some(silent)
    }
}

#[test]
fn every_cut_is_of_one_instant_whatever_becomes_of_its_messages() {
    for seed in 0..40 {
        let mut cluster = Cluster { faults: 0.1, ..Cluster::new(seed, Conduct::Sound, 5 + 5 * seed) };
        assert!((0..10).all(|_| cluster.cut().is_some()));
    }
}

#[test]
fn a_hold_grows_until_a_slow_cluster_has_a_whole_cut() {
    let mut cluster = Cluster::new(1, Conduct::Sound, 200);
    assert!((0..10).all(|_| cluster.cut() == Some([].into())));
}

#[test]
fn a_shard_that_is_down_is_named_and_holds_no_other_up() {
    let mut cluster = Cluster::new(1, Conduct::Down, 2);
    assert_eq!(cluster.cut(), Some([0].into()));
    assert!(cluster.now - Instant(0) >= PATIENCE && cluster.shards[1].held_for < 15 * STEP);
}

#[test]
fn a_shard_that_cannot_be_held_or_that_changes_is_named() {
    for conduct in [Conduct::Stuck, Conduct::Unruly] {
        assert_eq!(Cluster::new(1, conduct, 2).cut(), Some([0].into()));
    }
}

#[test]
fn a_deposed_leader_makes_no_cut_and_holds_nobody() {
    let mut cluster = Cluster { is_deposed: true, ..Cluster::new(1, Conduct::Sound, 2) };
    assert_eq!(cluster.cut(), None);
    assert!(cluster.shards.iter().all(|it| it.held_for.is_zero()));
}

#[test]
fn a_leader_that_is_deposed_after_the_roll_call_makes_no_cut() {
    let mut cluster = Cluster::new(1, Conduct::Sound, 2);
    cluster.cutter.begin(cluster.now, PATIENCE);
    while cluster.shards[0].held_for.is_zero() {
        cluster.step();
    }
    cluster.is_deposed = true;
    assert!((0..20_000).all(|_| cluster.step().is_none()));
}
