//! The owner of the compacted changelog, who changes its settings, deletes its records and drains its holders.
//!
//! Each of those can spoil a round of compaction that was planned before it, so most come just as one is under way.

use std::time::Duration;

use rand::Rng;
use tidelog_control::{Round, RoundId, Standing};
use tidelog_protocol::wire::{AdminChange, Amendment, SlotCut};
use tidelog_protocol::{Instant, Offset, Random, Stream, StreamSettings, marks};

use crate::check::Fate;
use crate::dice::{Dice, ms, secs};
use crate::{Changelog, World};

#[derive(Clone, Copy, PartialEq)]
enum Deed {
    /// Gives it a retention, or takes that away.
    Retain,
    TuneCompaction,
    DeleteRecords,
    Drain,
}

/// Each kind, with the share of runs that have it.
const DEEDS: [(Deed, f64); 4] =
    [(Deed::Retain, 0.35), (Deed::TuneCompaction, 0.3), (Deed::DeleteRecords, 0.35), (Deed::Drain, 0.25)];

pub(super) struct TopicOwner {
    pub random: Random,
    deeds: Vec<Deed>,
    /// It deletes nothing until a round would make one file of several partitions. With a retention, none would.
    awaits_absorbing: bool,
    /// The last round whose commit it has raced.
    raced: Option<RoundId>,
    /// When it will do so, and below which offset.
    race: Option<(Instant, Offset)>,
    /// Nobody else is making faults.
    pub may_slow_disks: bool,
    pub slowed_until: Option<Instant>,
    began_at: Instant,
}

impl TopicOwner {
    pub fn draw(now: Instant, mut random: Random) -> Self {
        let deeds = DEEDS.iter().filter(|(_, share)| random.chance(*share)).map(|(deed, _)| *deed).collect();
        Self {
            deeds,
            awaits_absorbing: random.chance(0.6),
            raced: None,
            race: None,
            may_slow_disks: false,
            slowed_until: None,
            began_at: now,
            random,
        }
    }

    pub fn races_commits(&self) -> bool {
        self.awaits_absorbing && self.deeds.contains(&Deed::DeleteRecords)
    }

    /// Deletes a partition's records just as a round in which it absorbs others has made its drafts, and is about to commit.
    pub fn watch(&mut self, world: &mut World, log: &Changelog) {
        if !self.races_commits() {
            return;
        }
        let (map, id) = (world.map(), log.0.borrow().topic.id);
        let rounds = map.rounds().iter().filter(|(round, it)| it.stream == id && Some(**round) > self.raced);
        let mut drafts = rounds.flat_map(|(round, it)| it.drafts().map(move |(target, _)| (*round, target)));
        let found = drafts
            .find(|(_, it)| it.members.len() > 1)
            .map(|(round, it)| (round, it.members[0].ending.offset));
        drop(drafts);
        if let Some((round, end)) = found {
            // The holders copy the drafts, and the controller's next tick proposes the commit.
            let delay = self.random.up_to(if self.may_slow_disks { ms(250) } else { secs(1) });
            (self.raced, self.race) = (Some(round), Some((world.now() + delay, end)));
        }
        if let Some(((_, end), topic)) =
            self.race.take_if(|(at, _)| *at <= world.now()).and_then(|it| Some((it, map.stream(id)?.clone())))
        {
            // The request must take until after that tick, and the commit until after the next.
            if self.may_slow_disks {
                let extra = self.random.span(ms(200), ms(400));
                world.nodes().for_each(|node| world.slow_disk(node, extra));
                self.slowed_until = Some(world.now() + secs(1));
            }
            delete_below(world, log, &topic, end);
        }
        if self.slowed_until.take_if(|until| *until <= world.now()).is_some() {
            world.nodes().for_each(|node| world.repair_disk(node));
        }
    }

    /// Does one thing, or nothing.
    pub fn act(&mut self, world: &mut World, log: &Changelog) {
        let Some(topic) = world.map().stream(log.0.borrow().topic.id).cloned() else { return };
        let round = world.map().rounds().values().find(|it| it.stream == topic.id).cloned();
        let Some(&deed) = self.random.any_of(&self.deeds) else { return };
        if !self.random.chance(if round.is_some() { 0.6 } else { 0.3 }) {
            return;
        }
        let has_absorbed = world
            .checker
            .lineage
            .iter()
            .any(|it| it.partition.stream == topic.id && it.fate == Fate::Expired);
        let absorber = round.iter().flat_map(|it| &it.targets).find(|it| it.members.len() > 1);
        match deed {
            Deed::Retain if has_absorbed || !self.awaits_absorbing => {
                let age = ms(500) + self.random.up_to(world.now() - self.began_at);
                let age = self.random.chance(0.8).then_some(age);
                age.into_iter().for_each(|age| log.allow_retention(age));
                amend(world, &topic, |it| it.retention.age = age);
            }
            Deed::TuneCompaction => amend(world, &topic, |it| self.tune(it)),
            Deed::DeleteRecords if !self.awaits_absorbing => {
                let end =
                    absorber.map(|it| it.members[0].ending.offset).or_else(|| self.any_end(world, &topic));
                end.into_iter().for_each(|end| delete_below(world, log, &topic, end));
            }
            Deed::Drain => round.iter().for_each(|round| self.drain(world, round)),
            Deed::Retain | Deed::DeleteRecords => {}
        }
    }

    fn tune(&mut self, settings: &mut StreamSettings) {
        let (random, compaction) = (&mut self.random, &mut settings.added.compaction);
        match random.random_range(0..4) {
            0 => compaction.is_on = !compaction.is_on || random.chance(0.5),
            1 => compaction.min_lag = random.one_of([Duration::ZERO, secs(1)]),
            2 => compaction.dirty_ratio = random.one_of([0.0, 0.1, 0.5]),
            _ => compaction.segment_age = random.span(ms(300), secs(5)),
        }
    }

    /// Where one of the topic's sealed partitions ends, or somewhere in it.
    fn any_end(&mut self, world: &World, topic: &Stream) -> Option<Offset> {
        let sealed =
            world.checker.lineage.iter().filter_map(|known| match world.map().standing(known.partition.id) {
                Standing::Sealed(it) if it.stream == topic.id => Some((it.start, it.ending?.offset)),
                _ => None,
            });
        let (start, end) = self.random.any_of(sealed)?;
        Some(if self.random.chance(0.7) { end } else { self.random.random_range(start..=end) })
    }

    /// Drains one node at a time, or thinks better of it.
    fn drain(&mut self, world: &mut World, round: &Round) {
        let holder = self.random.any_of(round.targets.iter().flat_map(|it| &it.holders));
        let holder = holder.and_then(|id| Some(world.map().member(*id)?.address.clone()));
        match super::workload::draining(world).pop() {
            Some(address) if self.random.chance(0.2) => _ = world.change(AdminChange::Undrain(address)),
            Some(_) => {}
            None => holder.into_iter().for_each(|address| _ = world.change(AdminChange::Drain(address))),
        }
    }
}

fn amend(world: &mut World, topic: &Stream, change: impl FnOnce(&mut StreamSettings)) {
    let mut amendment =
        Amendment { stream: topic.id, from: topic.settings.clone(), to: topic.settings.clone() };
    change(&mut amendment.to);
    tracing::info!("the changelog is to have {:?}", amendment.to);
    world.change(AdminChange::AmendStream(topic.name.clone(), amendment.into()));
}

/// Cuts each slot at its first record from `end` on that a reader has met, as the gateway's search would.
fn delete_below(world: &mut World, log: &Changelog, topic: &Stream, end: Offset) {
    let (sent, mut cuts) = (&mut *log.0.borrow_mut(), Vec::new());
    for (number, slot) in (0..).zip(&mut sent.slots) {
        let mut places = slot.changes.iter().filter_map(|it| it.slot_offset.zip(it.offset));
        if let Some((slot_offset, offset)) = places.find(|(_, offset)| *offset >= end) {
            slot.deleted_below = slot.deleted_below.max(slot_offset);
            cuts.push(SlotCut { slot: number, slot_offset, offset, deletes: true });
        }
    }
    if !cuts.is_empty() {
        marks::reached("sim: the changelog's records were deleted on request");
        tracing::info!("the changelog is cut at {cuts:?}");
        world.change(AdminChange::DeleteRecords(topic.name.clone(), topic.id, cuts));
    }
}
