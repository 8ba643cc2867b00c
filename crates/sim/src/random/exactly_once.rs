//! Two more topics, as a job of Kafka Streams would have: one with transactions, and a compacted changelog.
//!
//! Only a [`Search`](super::Search) that asks for them has them, so no other's seeds change with them.

use std::time::Duration;

use rand::Rng;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Request};
use tidelog_protocol::{Compaction, HashFunction, Instant, Partitioner, Random, Slots, StreamSettings};

use super::topic::reshard;
use super::topic_owner::TopicOwner;
use crate::check::transactions::Transactions;
use crate::dice::{Dice, ms, secs};
use crate::{Changelog, Checked, Host, Restoration, Transacting, World, broken, require};

const CHANGELOG: &str = "changelog";
/// Two producers may draw the same, and then keep fencing each other.
const IDS: [&str; 5] = ["a", "b", "c", "d", "e"];
const MAX_CLIENTS: usize = 9;
/// Records on both sides of a leap seem to be hours apart, which no run lasts.
const LEAP_MS: i64 = 2 * 3_600_000;
const LEAP_CHANCE: f64 = 0.15;
/// Its transactions are open for long enough to see a roll, a leap and a round of compaction, and then commit.
const SLOW: Transacting =
    Transacting { id: "slow", pause: secs(3), timeout: secs(12), aborts: 0.0, stalls: 0.0, value_bytes: 8 };

pub(super) struct ExactlyOnce {
    random: Random,
    has_transactions: bool,
    log: Option<Changelog>,
    owner: Option<TopicOwner>,
    /// The share of transactions that are aborted and done again.
    redoes: f64,
    /// The chance that all nodes' clocks leap ahead at each step, and how far they have so far.
    leaps: (f64, i64),
    /// Those of the transactions.
    clients: Vec<Host>,
    transactors: Vec<Host>,
    scanners: Vec<Host>,
    pub next_at: Instant,
}

/// What was known to be saved at one moment.
pub(super) struct Confirmed {
    /// How many changes, in each slot.
    changes: Vec<usize>,
    transactions: Transactions,
}

impl ExactlyOnce {
    /// It has neither topic, and does nothing.
    pub fn idle(random: Random) -> Self {
        let (has_transactions, log, owner, redoes, leaps, clients, transactors, scanners) =
            Default::default();
        Self {
            random,
            has_transactions,
            log,
            owner,
            redoes,
            leaps,
            clients,
            transactors,
            scanners,
            next_at: Instant::NEVER,
        }
    }

    /// Makes one of the topics, or both.
    pub fn begin(
        &mut self,
        world: &mut World,
        mut settings: impl FnMut() -> StreamSettings,
        mut extra_dice: Option<Random>,
    ) -> Checked {
        let has_changelog;
        (self.has_transactions, has_changelog) =
            self.random.one_of([(true, false), (false, true), (true, true)]);
        self.next_at = world.now();
        if let Some(dice) = &mut extra_dice {
            (self.redoes, self.leaps.0) =
                (dice.one_of([0.0, 0.0, 0.2]), dice.one_of([0.0, 0.0, 0.0, LEAP_CHANCE]));
        }
        // A slot that forgets a producer may store its retry again.
        let mut settings = || StreamSettings { key_expiry: None, ..settings() };
        if self.has_transactions {
            let mut settings = StreamSettings { retention: Default::default(), ..settings() };
            settings.added.compaction = Compaction { is_on: self.random.chance(0.4), ..self.compaction() };
            if self.leaps.0 > 0.0 {
                // Only compaction could mind a transaction's age, and that shows only once its marker has gone.
                let compaction = &mut settings.added.compaction;
                (compaction.is_on, compaction.tombstone_life) = (true, ms(500));
            }
            world.create_transactions_topic(self.shape(), settings)?;
            self.add_transactor(world);
            self.add_readers(world);
            if self.leaps.0 > 0.0 {
                self.transactors.push(world.add_transactor(SLOW));
            }
        }
        if has_changelog {
            let mut settings = settings();
            settings.added.compaction = self.compaction();
            self.log = Some(self.create_changelog(world, settings)?);
            self.add_changelogs_clients(world);
            self.owner = extra_dice.map(|dice| TopicOwner::draw(world.now(), dice));
        }
        self.build_history(world)
    }

    /// In some runs the changelog has some seconds without faults, at times on slow disks. It then has several generations.
    fn build_history(&mut self, world: &mut World) -> Checked {
        let Some(owner) = &mut self.owner else { return Ok(()) };
        // That race takes partitions that seem old enough to be absorbed.
        let races = owner.races_commits();
        if races {
            self.leaps.0 = LEAP_CHANCE;
        }
        if owner.random.chance(0.5) || races {
            let is_slow = owner.random.chance(0.3) && !races;
            self.run_without_faults(world, is_slow)?;
        }
        // Disks that are slow from the start seldom get as far as an absorbing round.
        if races { self.run_without_faults(world, true) } else { Ok(()) }
    }

    fn run_without_faults(&mut self, world: &mut World, are_disks_slow: bool) -> Checked {
        let Some(owner) = &mut self.owner else { return Ok(()) };
        owner.may_slow_disks = !are_disks_slow;
        if are_disks_slow {
            let extra = owner.random.span(ms(100), ms(400));
            world.nodes().for_each(|node| world.slow_disk(node, extra));
        }
        let duration = secs(2) + owner.random.up_to(secs(10));
        self.run_for(world, duration)?;
        world.nodes().for_each(|node| world.repair_disk(node));
        self.owner.iter_mut().for_each(|owner| (owner.may_slow_disks, owner.slowed_until) = (false, None));
        Ok(())
    }

    /// Lets time pass, in which nobody else acts. It does nothing if it has neither topic.
    pub fn run_for(&mut self, world: &mut World, duration: Duration) -> Checked {
        let until = world.now() + duration;
        while self.next_at != Instant::NEVER && world.now() < until {
            world.step(self.next_at.min(until))?;
            self.act(world);
        }
        Ok(())
    }

    pub fn act(&mut self, world: &mut World) {
        if let Some((owner, log)) = self.owner.as_mut().zip(self.log.as_ref()) {
            owner.watch(world, log);
        }
        if world.now() < self.next_at {
            return;
        }
        self.next_at = world.now() + self.random.up_to(ms(600));
        world.accept_torn_transactions();
        for scanner in &self.scanners {
            if world.scanner_lag(*scanner).is_none() {
                world.restart_slot_gateway(*scanner);
            }
        }
        if let Some((owner, log)) = self.owner.as_mut().zip(self.log.as_ref()) {
            owner.act(world, log);
        }
        if self.random.chance(self.leaps.0) {
            self.leaps.1 += LEAP_MS;
            world.nodes().for_each(|node| world.skew_clock(Host::Node(node), self.leaps.1));
        }
        let has_room = self.has_transactions && self.clients.len() < MAX_CLIENTS;
        match self.random.random_range(0..10) {
            0 | 1 if has_room => self.add_transactor(world),
            2 if has_room => self.add_readers(world),
            3 | 4 if self.has_transactions => world.restart_slot_gateway(*self.random.one_of(&self.clients)),
            _ => reshard(world, self.random.one_of([World::TRANSACTIONS, CHANGELOG]), &mut self.random),
        }
    }

    /// Has the changelog's writer stop, so that its partitions stop rolling.
    pub fn end(&self) {
        self.log.iter().for_each(|log| log.set_paused(true));
    }

    /// Once all has settled, a new scan must find each key's latest record.
    pub fn review(&self, world: &mut World) -> Checked {
        let Some(log) = &self.log else { return Ok(()) };
        world.add_scanner(log, Duration::ZERO);
        world.finish_topic_clients()
    }

    /// What a backup that is made now must have.
    pub fn confirmed(&self, world: &World) -> Confirmed {
        let changes = self.log.iter().flat_map(Changelog::saved_counts).collect();
        Confirmed { changes, transactions: world.checker.transactions.clone() }
    }

    /// Every node has stopped, and that backup is to be put back. So no reader is owed anything later, and the scans begin again.
    /// A gateway is part of a node, so no request that a producer has given up outlasts that.
    pub fn write_off_since(&self, world: &mut World, backup: &Confirmed, how: Restoration) -> Checked {
        if self.next_at != Instant::NEVER {
            // The nodes' last answers are still on their way.
            world.run_for(ms(500))?;
        }
        self.log.iter().for_each(|log| log.write_off_from(&backup.changes));
        world.checker.transactions.write_off_since(&backup.transactions);
        if how == Restoration::Files {
            world.checker.transactions.pass_for_a_move(&backup.transactions);
        }
        self.scanners.iter().chain(&self.transactors).for_each(|host| world.restart_slot_gateway(*host));
        Ok(())
    }

    /// Has every client get to its end, demands the same of new readers, and then has both topics written again.
    pub fn review_and_go_on(&mut self, world: &mut World) -> Checked {
        world.settle_topic()?;
        self.review(world)?;
        self.log.iter().for_each(|log| log.set_paused(false));
        if self.has_transactions {
            self.add_transactor(world);
        }
        Ok(())
    }

    /// Both topics must go on in a restored cluster, with all that it does not say is lost.
    pub fn go_on_in(&mut self, heir: &mut World) -> Checked {
        let is_restored = |log: &Changelog| heir.map().stream(log.0.borrow().topic.id).is_some();
        self.log = self.log.take().filter(is_restored).map(|log| log.fork());
        self.has_transactions = self.has_transactions && heir.inherit_transactions();
        let first_stall_at = heir.old().checker.clocks.first_stall_at;
        self.log.iter().for_each(|log| log.0.borrow_mut().old_clusters_stall_at = first_stall_at);
        if self.log.is_none() && !self.has_transactions {
            return Ok(());
        }
        heir.heal()?;
        self.add_changelogs_clients(heir);
        if self.has_transactions {
            self.add_readers(heir);
            heir.run_for(secs(1))?;
            heir.accept_torn_transactions();
            heir.add_transactor(Transacting {
                timeout: secs(20),
                aborts: 0.3,
                stalls: 0.0,
                ..self.conduct()
            });
            let has_committed = heir.run_until(secs(30), |it| it.transactions_committed() > 0)?;
            require!(Recovery, has_committed, "no transaction commits in a restored cluster");
        }
        heir.run_for(self.random.up_to(secs(5)))?;
        heir.finish_topic_clients()?;
        self.review(heir)
    }

    fn shape(&mut self) -> (u32, u32) {
        let slots = self.random.random_range(1..=6);
        (slots, self.random.random_range(1..=slots.min(3)))
    }

    fn compaction(&mut self) -> Compaction {
        let random = &mut self.random;
        Compaction {
            is_on: true,
            tombstone_life: random.span(ms(500), secs(30)),
            min_lag: random.one_of([ms(0), ms(0), secs(1)]),
            max_lag: random.chance(0.2).then(|| random.span(ms(500), secs(5))),
            dirty_ratio: random.one_of([0.0, 0.1, 0.5]),
            segment_age: random.span(ms(300), secs(5)),
            segment_bytes: 1 << 30,
        }
    }

    fn create_changelog(&mut self, world: &mut World, settings: StreamSettings) -> Checked<Changelog> {
        let (slots, partitions) = self.shape();
        let hash = HashFunction::Slots(Slots::new(slots, Partitioner::Murmur2).expect("it has some slots"));
        let change = AdminChange::CreateStream { name: CHANGELOG.into(), partitions, hash, settings };
        let answer =
            world.ask(Request::Admin(AdminRequest::Change(Nonce(self.random.random()), change, None)))?;
        world.run_until(secs(5), |world| world.map().stream_named(CHANGELOG).is_some())?;
        let Some(topic) = world.map().stream_named(CHANGELOG) else {
            broken!(Sanity, "the changelog is not created: {answer:?}")
        };
        Ok(Changelog::outlasting_losses(topic))
    }

    fn add_changelogs_clients(&mut self, world: &mut World) {
        let Some(log) = &self.log else { return };
        world.add_change_writer(log);
        self.scanners =
            [ms(0), self.random.span(ms(10), ms(700))].map(|it| world.add_scanner(log, it)).into();
    }

    fn conduct(&mut self) -> Transacting {
        let random = &mut self.random;
        Transacting {
            id: random.one_of(IDS),
            pause: random.span(ms(2), ms(200)),
            timeout: random.span(ms(500), secs(8)),
            aborts: random.one_of([0.1, 0.3, 0.9]),
            stalls: random.one_of([0.0, 0.0, 0.1]),
            value_bytes: random.magnitude(8, 2 << 10) as usize,
        }
    }

    fn add_transactor(&mut self, world: &mut World) {
        let conduct = self.conduct();
        let host = world.add_redoing_transactor(conduct, self.redoes);
        self.clients.push(host);
        self.transactors.push(host);
    }

    fn add_readers(&mut self, world: &mut World) {
        self.clients.extend(world.add_committed_readers(self.random.magnitude(4 << 10, 1 << 20) as usize));
    }
}
