//! What goes wrong, and when.
//!
//! A reshard takes milliseconds, so a fault at a random time would seldom meet one. The nemesis therefore
//! also lies in *ambush*, and strikes a node just as one of its replicas has moved on.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tidelog_protocol::{Instant, Random};

use super::bad_disks::BadDisks;
use crate::agenda::Agenda;
use crate::dice::{Dice, ms, secs};
use crate::{Checked, Closing, Host, Service, World};

const MAX_NODES: usize = 8;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerLoss,
    PowerLossEverywhere,
    Shutdown,
    Pause,
    PauseClient,
    Cut(Cut),
    ResetConnection,
    /// All of a client's, so that to the nodes it seems to have died.
    ResetClient,
    StallConnection,
    /// Any node's.
    JumpClock,
    /// Always the same node's, by far, and from the start. Most runs in which something ages have it.
    JumpBadClock,
    StallDisk,
    FailSync,
    FillDisk,
    SpoilDisk,
    /// One node falls behind. Then the bad disk forgets, and the only other copy is out of reach.
    Betrayal,
    AddNode,
    /// Most runs with an object store have it.
    StoreOutage,
}

/// What is cut off from what.
#[derive(Clone, Copy, Debug)]
enum Cut {
    /// One node from all others.
    Node,
    /// Half of the nodes from the rest.
    Half,
    /// One node from one other.
    Link,
    /// A client from half of the nodes.
    Client,
}

/// Each kind, with the share of runs that have it.
const FAULTS: [(Fault, f64); 20] = [
    (Fault::Kill, 0.5),
    (Fault::PowerLoss, 0.5),
    (Fault::PowerLossEverywhere, 0.15),
    (Fault::Shutdown, 0.2),
    (Fault::Pause, 0.4),
    (Fault::PauseClient, 0.2),
    (Fault::Cut(Cut::Node), 0.4),
    (Fault::Cut(Cut::Half), 0.3),
    (Fault::Cut(Cut::Link), 0.4),
    (Fault::Cut(Cut::Client), 0.3),
    (Fault::ResetConnection, 0.3),
    (Fault::ResetClient, 0.3),
    (Fault::StallConnection, 0.3),
    (Fault::JumpClock, 0.15),
    (Fault::StallDisk, 0.3),
    (Fault::FailSync, 0.1),
    (Fault::FillDisk, 0.1),
    (Fault::SpoilDisk, 0.35),
    (Fault::Betrayal, 0.2),
    (Fault::AddNode, 0.1),
];

enum Event {
    Strike,
    Ambush(usize),
    Start(usize),
    /// The machine boots first.
    Boot(usize),
    Resume(Host),
    Reconnect(Vec<Host>, Vec<Host>),
    RepairDisk(usize),
    RepairStore(Service),
    /// The second half of a betrayal, with the node that has fallen behind.
    Betray(usize),
}

pub(super) struct Nemesis {
    random: Random,
    agenda: Agenda<Event>,
    kinds: Vec<Fault>,
    longest_pause: Duration,
    longest_fault: Duration,
    ambush_chance: f64,
    bad_clock: Host,
    pub bad_disks: BadDisks,
    pub faults: u64,
}

impl Nemesis {
    pub fn new(world: &mut World, bad_disks: BadDisks, mut random: Random) -> Self {
        let kinds = FAULTS.iter().filter(|(_, share)| random.chance(*share)).map(|(kind, _)| *kind).collect();
        let mut agenda = Agenda::default();
        agenda.add(world.now() + random.up_to(secs(1)), Event::Strike);
        let mut nemesis = Self {
            agenda,
            kinds,
            longest_pause: random.span(ms(300), secs(5)),
            longest_fault: random.span(ms(300), secs(10)),
            ambush_chance: random.one_of([0.0, 0.01, 0.03, 0.1]),
            bad_clock: Host::Node(random.one_of(world.nodes())),
            bad_disks,
            faults: 0,
            random,
        };
        if has_age_limit(world) && nemesis.random.chance(0.7) {
            nemesis.kinds.push(Fault::JumpBadClock);
            nemesis.jump_bad_clock(world);
        }
        if world.store_service().is_some() && nemesis.random.chance(0.6) {
            nemesis.kinds.push(Fault::StoreOutage);
        }
        nemesis
    }

    pub fn next_at(&self) -> Instant {
        self.agenda.next_at()
    }

    pub fn act(&mut self, world: &mut World) -> Checked {
        if let Some(node) = world.milestone_on.filter(|_| self.random.chance(self.ambush_chance)) {
            let delay =
                if self.random.chance(0.5) { Duration::ZERO } else { self.random.span(ms(1) / 10, ms(30)) };
            self.agenda.add(world.now() + delay, Event::Ambush(node));
        }
        while self.agenda.next_at() <= world.now() {
            match self.agenda.pop().expect("one is due") {
                Event::Strike => {
                    self.agenda.add(world.now() + self.random.up_to(self.longest_pause), Event::Strike);
                    let victim = self.random.one_of(world.nodes());
                    self.strike(world, victim)?;
                }
                Event::Ambush(victim) => self.strike(world, victim)?,
                Event::Start(node) => self.restart(world, node)?,
                Event::Boot(node) => {
                    world.reboot(node);
                    self.restart(world, node)?
                }
                Event::Betray(laggard) => self.betray(world, laggard)?,
                Event::Resume(host) => world.resume(host),
                Event::Reconnect(one, other) => world.reconnect(&one, &other),
                Event::RepairStore(service) => world.set_store(service),
                Event::RepairDisk(node) => {
                    world.repair_disk(node);
                    world.start(node)?;
                }
            }
        }
        Ok(())
    }

    fn strike(&mut self, world: &mut World, node: usize) -> Checked {
        let Some(&fault) = self.random.any_of(&self.kinds) else { return Ok(()) };
        self.faults += 1;
        let (host, client) = (Host::Node(node), self.random.one_of(world.clients()));
        let duration = self.random.span(self.longest_fault / 64, self.longest_fault);
        let mut undo = match fault {
            Fault::Shutdown if self.random.chance(0.4) => Some(Event::Boot(node)),
            Fault::Kill | Fault::PowerLoss | Fault::Shutdown => Some(Event::Start(node)),
            Fault::FailSync | Fault::FillDisk => Some(Event::RepairDisk(node)),
            Fault::Pause => Some(Event::Resume(host)),
            Fault::PauseClient => Some(Event::Resume(client)),
            _ => None,
        };
        match fault {
            Fault::Kill => world.kill(node),
            Fault::PowerLoss => world.cut_power(node),
            Fault::PowerLossEverywhere => self.black_out(world, duration),
            Fault::Shutdown => world.shut_down(node),
            Fault::Pause => world.pause(host),
            Fault::PauseClient => world.pause(client),
            Fault::Cut(cut) => undo = Some(self.cut(world, cut, host, client)),
            Fault::ResetConnection => world.break_connection(host, Closing::Reset),
            Fault::ResetClient => {
                world.break_connections(client, self.random.one_of([Closing::Reset, Closing::Hangup]))
            }
            Fault::StallConnection => world.stall_connection(host, duration),
            Fault::JumpClock => world.skew_clock(host, self.skew_ms(1)),
            Fault::JumpBadClock => self.jump_bad_clock(world),
            Fault::StallDisk => world.stall_disk(node, duration),
            Fault::FailSync => world.fail_sync(node),
            Fault::FillDisk => world.fill_disk(node, self.random.magnitude(1, 256 << 10)),
            Fault::SpoilDisk => undo = self.bad_disks.strike(world, &mut self.random).map(Event::Start),
            Fault::Betrayal if self.bad_disks.back_up(world).is_some_and(|victim| victim != node) => {
                world.kill(node);
                undo = Some(Event::Betray(node));
            }
            Fault::Betrayal => {}
            Fault::StoreOutage => {
                undo = world.store_service().map(Event::RepairStore);
                world.set_store(Service { lateness: self.random.span(ms(10), secs(10)), ..Service::DOWN });
            }
            Fault::AddNode if world.nodes().len() >= MAX_NODES => {}
            Fault::AddNode => _ = world.add_node(world.nodes().len().min(3))?,
        }
        undo.into_iter().for_each(|undo| self.agenda.add(world.now() + duration, undo));
        Ok(())
    }

    fn jump_bad_clock(&mut self, world: &mut World) {
        world.skew_clock(self.bad_clock, self.skew_ms(1 << 20));
    }

    fn skew_ms(&mut self, least: u64) -> i64 {
        self.random.one_of([-1, 1]) * self.random.magnitude(least, 1 << 36) as i64
    }

    fn betray(&mut self, world: &mut World, laggard: usize) -> Checked {
        let victim = self.bad_disks.strike(world, &mut self.random);
        let others = world.nodes().filter(|node| *node != laggard && Some(*node) != victim);
        let holder = self.random.one_of(others);
        world.cut_power(holder);
        self.agenda.add(world.now() + secs(1) + self.random.up_to(secs(2)), Event::Start(holder));
        victim.into_iter().chain([laggard]).try_for_each(|node| world.start(node))
    }

    fn black_out(&mut self, world: &mut World, longest: Duration) {
        for node in world.nodes() {
            world.cut_power(node);
            self.agenda.add(world.now() + self.random.up_to(longest), Event::Start(node));
        }
    }

    /// Cuts both ways, or either one.
    fn cut(&mut self, world: &mut World, cut: Cut, host: Host, client: Host) -> Event {
        let mut others: Vec<_> = world.nodes().map(Host::Node).filter(|other| *other != host).collect();
        others.shuffle(&mut self.random);
        let (near, far) = others.split_at(others.len() / 2);
        let (one, other) = match cut {
            Cut::Node => (vec![host], others.clone()),
            Cut::Half => ([&[host], near].concat(), far.to_vec()),
            Cut::Link => (vec![host], far.iter().take(1).copied().collect()),
            Cut::Client => (vec![client], [&[host], near].concat()),
        };
        match self.random.random_range(0..4) {
            0 => world.cut_one_way(&one, &other),
            1 => world.cut_one_way(&other, &one),
            _ => world.cut(&one, &other),
        }
        Event::Reconnect(one, other)
    }

    fn restart(&mut self, world: &mut World, node: usize) -> Checked {
        if world.is_stopping(node) {
            world.kill(node);
        }
        if !world.is_running(node) && self.random.chance(0.1) {
            world.start_and_lose_power(node)?;
        }
        world.start(node)
    }
}

fn has_age_limit(world: &World) -> bool {
    world.map().streams().any(|it| it.settings.retention.age.or(it.settings.key_expiry).is_some())
}
