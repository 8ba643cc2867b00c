//! A log that is not to become a sealed file here is [compared](Comparison) with the partition's records before it is
//! deleted. They come from a holder, or from the object store.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_control::{Map, Standing};
use tidelog_protocol::timing::{BACKOFF, RETRY};
use tidelog_protocol::{Ending, Instant, LogId, Partition, PartitionId};
use tidelog_storage::{Compared, Comparison, Part, Store};

use crate::context::Context;
use crate::message::PeerMessage;
use crate::partitions::{Partitions, released};

/// How often the wait for an answer doubles, in case the link is only slow.
const MAX_DOUBLINGS: usize = 4;

#[derive(Default)]
pub(in crate::partitions) struct Forks {
    checks: BTreeMap<PartitionId, Check>,
    /// An object's chunks are large, so one is fetched at a time.
    is_fetching: bool,
}

#[derive(Default)]
struct Check {
    stage: Stage,
    due_at: Instant,
    /// Whether its parts are those of the object.
    is_released: bool,
    /// How often its need has been asked for.
    tries: usize,
    need: Option<Part>,
}

#[derive(Default)]
enum Stage {
    #[default]
    New,
    /// The store has the comparison.
    Away,
    Asking(Box<Comparison>),
    /// With the entry and the offset after which the log has forked, if it has.
    Over(Option<Ending>),
}

impl Forks {
    /// Whether the log must be left as it is for now.
    pub fn compares_first(&mut self, id: PartitionId, map: &Map, store: &Store) -> bool {
        let may_have_forked = match map.standing(id) {
            _ if store.has_sealed(id) => false,
            Standing::Sealed(Partition { ending: Some(it), .. }) => {
                store.plan_comparison(id, *it, is_forced(id, map)).is_some()
            }
            _ => store.has_log(LogId::Partition(id)),
        };
        may_have_forked && !matches!(self.checks.entry(id).or_default().stage, Stage::Over(_))
    }

    /// How much of a log that has forked is in its partition.
    pub fn kept(&self, id: PartitionId) -> Option<Ending> {
        if let Stage::Over(kept) = self.checks.get(&id)?.stage { kept } else { None }
    }

    pub fn forget(&mut self, id: PartitionId) {
        self.checks.remove(&id);
    }

    fn on_part(&mut self, id: PartitionId, (part, bytes): (Part, Bytes), store: &mut Store) {
        let Some(check) = self.checks.get_mut(&id).filter(|it| it.need == Some(part)) else { return };
        match std::mem::replace(&mut check.stage, Stage::Away) {
            Stage::Asking(comparison) => store.compare(comparison, bytes),
            stage => check.stage = stage,
        }
    }
}

fn is_forced(id: PartitionId, map: &Map) -> bool {
    map.is_condemned(id) || map.kept_ending(id).is_some()
}

impl Check {
    /// Begins the comparison, or asks for what it needs.
    fn proceed(&mut self, id: PartitionId, is_fetching: &mut bool, map: &Map, cx: &mut Context) {
        self.due_at = cx.now.instant + RETRY;
        let Ok(recalled) = map.recall(id, &mut cx.tiering.pages()) else { return };
        let Some((Partition { ending: Some(ending), replicas, .. }, _)) = recalled else {
            return self.stage = Stage::Over(None);
        };
        if std::mem::replace(&mut self.is_released, replicas.is_empty()) != self.is_released {
            (self.stage, self.need) = (Stage::New, None);
        }
        let Some(part) = self.need else {
            let comparison = cx.store.plan_comparison(id, ending, is_forced(id, map));
            self.stage = if comparison.is_some() { Stage::Away } else { Stage::Over(None) };
            return comparison.into_iter().for_each(|it| cx.store.compare(it, Bytes::new()));
        };
        if !self.is_released {
            let ask = tidelog_archive::Message::Ask(id, part);
            cx.peers.post(replicas[self.tries % replicas.len()], PeerMessage::Archive(ask));
        } else if let Some((object, url)) = released::object(id, map, &mut cx.tiering).zip(map.store_url()) {
            if std::mem::replace(is_fetching, true) {
                return;
            }
            cx.tiering.fetch_part(object, part, url);
        } else {
            // The partition's records are lost, so none of these is in it.
            return self.stage = Stage::Over(Some(Ending::empty_at(0)));
        }
        let rounds = self.tries / replicas.len().max(1);
        self.due_at = cx.now.instant + BACKOFF * (1 << rounds.min(MAX_DOUBLINGS));
        self.tries += 1;
    }

    fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::New | Stage::Asking(_))
    }
}

impl Partitions {
    /// Takes the steps that are due, and says when the next is.
    pub fn compare_logs(&mut self, map: &Map, cx: &mut Context) -> Instant {
        let (Forks { checks, is_fetching }, mut over) = (&mut self.forks, Vec::new());
        for (id, check) in checks.iter_mut().filter(|(_, it)| it.is_waiting()) {
            if cx.now.instant >= check.due_at {
                check.proceed(*id, is_fetching, map, cx);
                over.extend(matches!(check.stage, Stage::Over(_)).then_some(*id));
            }
        }
        over.into_iter().for_each(|id| self.reconcile(id, map, cx));
        let waiting = self.forks.checks.values().filter(|it| it.is_waiting());
        waiting.map(|it| it.due_at).min().unwrap_or(Instant::NEVER)
    }

    pub fn on_archive_message(&mut self, message: &tidelog_archive::Message, store: &mut Store) {
        if let tidelog_archive::Message::Give(id, part, bytes) = message
            && self.forks.checks.get(id).is_some_and(|it| !it.is_released)
        {
            self.forks.on_part(*id, (*part, bytes.clone()), store);
        }
    }

    pub fn on_part_fetched(&mut self, id: PartitionId, part: Part, bytes: Option<Bytes>, store: &mut Store) {
        self.forks.is_fetching = false;
        bytes.into_iter().for_each(|bytes| self.forks.on_part(id, (part, bytes), store));
    }

    pub(in crate::partitions) fn on_compared(
        &mut self,
        comparison: Box<Comparison>,
        how: Compared,
        map: &Map,
        cx: &mut Context,
    ) {
        let id = comparison.partition();
        let Some(check) = self.forks.checks.get_mut(&id).filter(|it| matches!(it.stage, Stage::Away)) else {
            return;
        };
        check.stage = match how {
            Compared::Needs(part) => {
                if check.need.replace(part) != Some(part) {
                    // Whoever has answered is asked next too.
                    (check.due_at, check.tries) = (cx.now.instant, check.tries.saturating_sub(1));
                }
                return check.stage = Stage::Asking(comparison);
            }
            Compared::Shared => Stage::Over(None),
            Compared::Forked(after, offset) => {
                tracing::error!(partition = %id, after.index, "its log has forked: another node's disk went back in time");
                Stage::Over(Some(Ending { position: after, ..Ending::empty_at(offset) }))
            }
        };
        self.reconcile(id, map, cx);
    }
}
