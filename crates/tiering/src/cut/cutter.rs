//! The metadata leader's side of a [cut](super).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_control::{COORDINATOR_SHARDS, Map};
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{Instant, marks};

use super::{Confirmation, CutAnswer, CutId, CutOrder, CutRequest};
use crate::catalogue::Shards;

/// A hold is released as soon as it can be, so these bound only what a try that fails costs the shards.
const SHORTEST_HOLD: Duration = Duration::from_millis(100);
const LONGEST_HOLD: Duration = REQUEST_TIMEOUT;
/// A hold may last this many times as long as the last cut needed.
const SLACK: u32 = 4;

/// The map and the shards at one instant.
pub(crate) struct Cut {
    pub map: Map,
    /// All but the silent.
    pub shards: Shards,
    /// The shards whose state at that instant is not known.
    pub silent: BTreeSet<u32>,
}

pub(crate) struct Cutter {
    /// That of the latest try.
    id: CutId,
    hold: Duration,
    making: Option<Making>,
    pub orders: Vec<CutOrder>,
}

struct Making {
    /// From then on it may do without some shards.
    patient_until: Instant,
    /// Those that answer the roll call, but could not be held in the longest time.
    excused: BTreeSet<u32>,
    stage: Stage,
    /// When that began.
    since: Instant,
}

enum Stage {
    /// The shards have until then to catch up on what the last try held back.
    Pause(Instant),
    RollCall {
        present: BTreeSet<u32>,
        is_leading: bool,
        ask_at: Instant,
    },
    Holding {
        held: BTreeSet<u32>,
        shards: Shards,
    },
    /// Its `since` stays that of the hold.
    Confirming {
        shards: Shards,
        is_leading: bool,
    },
    /// Whether each shard that has answered is unchanged, and how long the hold took.
    Releasing {
        map: Box<Map>,
        shards: Shards,
        verdicts: BTreeMap<u32, bool>,
        took: Duration,
    },
}

impl Cutter {
    /// Its tries are numbered from `seed`, which no other leader may come near.
    pub fn new(seed: u64) -> Self {
        Self { id: CutId(seed), hold: SHORTEST_HOLD, making: None, orders: Vec::new() }
    }

    /// Begins a cut, which waits for every shard for at least this long.
    pub fn begin(&mut self, now: Instant, patience: Duration) {
        let (patient_until, excused) = (now + patience, BTreeSet::new());
        self.making = Some(Making { patient_until, excused, stage: Stage::Pause(now), since: now });
    }

    /// Says whether one was under way. Its holds end by themselves.
    pub fn abandon(&mut self) -> bool {
        self.making.take().is_some()
    }

    pub fn on_answer(&mut self, shard: u32, cut: CutId, answer: CutAnswer) {
        let Some(making) = self.making.as_mut().filter(|_| cut == self.id) else { return };
        match (&mut making.stage, answer) {
            (Stage::RollCall { present, .. }, CutAnswer::Present) => _ = present.insert(shard),
            (Stage::Holding { held, shards }, CutAnswer::Held(index, commits)) if held.contains(&shard) => {
                shards.insert(shard, (index, commits.into()));
            }
            (Stage::Releasing { shards, verdicts, .. }, CutAnswer::Released(index)) => {
                verdicts.extend(shards.get(&shard).map(|(given, _)| (shard, index == Some(*given))));
            }
            _ => {}
        }
    }

    pub fn on_confirmed(&mut self, Confirmation { cut, is_of_the_instant }: Confirmation) {
        match self.making.as_mut().filter(|_| cut == self.id).map(|it| &mut it.stage) {
            Some(Stage::RollCall { is_leading, .. }) => *is_leading = true,
            Some(Stage::Confirming { is_leading, .. }) => *is_leading |= is_of_the_instant,
            _ => {}
        }
    }

    /// Goes on as far as it can. `map` must have all that the metadata group has applied here.
    pub fn turn(&mut self, now: Instant, map: &Map) -> Option<Cut> {
        let mut making = self.making.take()?;
        while making.is_over(now, self.hold) {
            let is_out_of_patience = making.patient_until <= now && self.hold >= LONGEST_HOLD;
            let since = std::mem::replace(&mut making.since, now);
            making.stage = match making.stage {
                Stage::Pause(_) => {
                    self.id.0 = self.id.0.wrapping_add(1);
                    self.confirm(false);
                    Stage::RollCall { present: BTreeSet::new(), is_leading: false, ask_at: now }
                }
                Stage::RollCall { present, .. } => {
                    let held = &present - &making.excused;
                    self.ask(&held, CutRequest::Hold(self.hold));
                    Stage::Holding { held, shards: Shards::new() }
                }
                Stage::Holding { held, shards } if shards.len() == held.len() => {
                    making.since = since;
                    self.confirm(true);
                    Stage::Confirming { shards, is_leading: false }
                }
                Stage::Holding { held, shards } => {
                    making
                        .excused
                        .extend(held.iter().filter(|it| is_out_of_patience && !shards.contains_key(it)));
                    self.fail(now)
                }
                Stage::Confirming { is_leading: false, .. } => self.fail(now),
                Stage::Confirming { shards, .. } => {
                    self.ask(shards.keys(), CutRequest::Release);
                    Stage::Releasing {
                        map: map.clone().into(),
                        shards,
                        verdicts: BTreeMap::new(),
                        took: now - since,
                    }
                }
                Stage::Releasing { map, mut shards, verdicts, took } => {
                    let held = shards.len();
                    shards.retain(|shard, _| verdicts.get(shard) == Some(&true));
                    if shards.len() == held || is_out_of_patience {
                        self.hold = (took * SLACK).clamp(SHORTEST_HOLD, LONGEST_HOLD);
                        let silent = (0..COORDINATOR_SHARDS).filter(|it| !shards.contains_key(it)).collect();
                        return Some(Cut { map: *map, shards, silent });
                    }
                    self.fail(now)
                }
            };
        }
        // A shard may have had no leader when it was last asked.
        if let Stage::RollCall { present, ask_at, .. } = &mut making.stage
            && *ask_at <= now
        {
            *ask_at = now + RETRY;
            self.ask(
                &Vec::from_iter((0..COORDINATOR_SHARDS).filter(|it| !present.contains(it))),
                CutRequest::RollCall,
            );
        }
        self.making = Some(making);
        None
    }

    pub fn wake_at(&self) -> Instant {
        self.making.as_ref().map_or(Instant::NEVER, |making| match making.stage {
            Stage::Pause(at) | Stage::RollCall { ask_at: at, .. } => at,
            _ => making.since + self.hold,
        })
    }

    /// The holds have run out by now, or have been released.
    fn fail(&mut self, now: Instant) -> Stage {
        marks::reached("a cut was tried again");
        let pause = self.hold;
        self.hold = (self.hold * 2).min(LONGEST_HOLD);
        Stage::Pause(now + pause)
    }

    fn ask<'a>(&mut self, shards: impl IntoIterator<Item = &'a u32>, request: CutRequest) {
        self.orders.extend(shards.into_iter().map(|shard| CutOrder::Ask(*shard, self.id, request)));
    }

    fn confirm(&mut self, is_of_the_instant: bool) {
        self.orders.push(CutOrder::Confirm(Confirmation { cut: self.id, is_of_the_instant }));
    }
}

impl Making {
    /// Whether its stage has all that it waits for, or has waited long enough.
    fn is_over(&self, now: Instant, hold: Duration) -> bool {
        let is_late = self.since + hold <= now;
        match &self.stage {
            Stage::Pause(until) => *until <= now,
            // A leader that has been deposed must not hold anybody.
            Stage::RollCall { present, is_leading, .. } => {
                *is_leading
                    && (present.len() == COORDINATOR_SHARDS as usize || is_late && self.patient_until <= now)
            }
            Stage::Holding { held, shards } => shards.len() == held.len() || is_late,
            Stage::Confirming { is_leading, .. } => *is_leading || is_late,
            Stage::Releasing { shards, verdicts, .. } => verdicts.len() == shards.len() || is_late,
        }
    }
}
