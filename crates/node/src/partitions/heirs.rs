//! Fetching the tables of an heir's ancestors for its leader, from their holders or from the object store.
//!
//! The heir takes no writes meanwhile. Holders that are silent may only be away, and their records are still in the log. So it
//! waits until one returns, or an operator gives that ancestor up. It goes on without a table only if the object is bad.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_control::{Map, Standing};
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{Instant, NodeId, PartitionId, marks};
use tidelog_replica::Tables;
use tidelog_storage::Unavailable;
use tidelog_tiering::{Error, Stored};

use super::Partitions;
use crate::context::Context;
use crate::message::PeerMessage;

/// How long an heir waits for holders before it asks the store too, and for an object before it takes that to be bad.
const PATIENCE: Duration = Duration::from_secs(2);
const MAX_READING: usize = 256;

/// Which piece of whose table is meant, and for whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TablePart {
    heir: PartitionId,
    ancestor: PartitionId,
    piece: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum TableMessage {
    Want(TablePart),
    /// With the piece that follows these bytes, if any does.
    Give(TablePart, Bytes, Option<usize>),
}

#[derive(Default)]
pub(super) struct Heirs {
    led: BTreeMap<PartitionId, Gathering>,
    /// What this node is reading of its own files, and for whom, by ticket.
    reading: BTreeMap<u64, (NodeId, TablePart)>,
}

#[derive(Default)]
struct Gathering {
    tables: BTreeMap<PartitionId, Bytes>,
    /// What is being asked for, and all that comes before it.
    wanted: Option<(TablePart, Vec<u8>)>,
    /// The ticket of the request to the object store, while there is one, and whose table that is for.
    fetching: Option<(u64, PartitionId)>,
    /// The ancestor whose object has just been found missing or damaged.
    bad_object: Option<PartitionId>,
    /// The holder that gave the last piece.
    giver: Option<NodeId>,
    tries: u32,
    ask_at: Instant,
    fetch_at: Instant,
    advanced_at: Instant,
}

impl Heirs {
    pub fn wake_at(&self) -> Instant {
        self.led.values().map(|it| it.ask_at).min().unwrap_or(Instant::NEVER)
    }

    /// Those that have been given nothing for a while.
    pub fn waiting(&self, now: Instant) -> impl Iterator<Item = PartitionId> {
        self.led.iter().filter(move |(_, it)| it.is_stuck(now)).map(|(id, _)| *id)
    }

    pub fn begin(&mut self, now: Instant, heir: PartitionId) {
        self.led.entry(heir).or_insert_with(|| Gathering { advanced_at: now, ..Gathering::default() });
    }
}

impl Gathering {
    fn is_stuck(&self, now: Instant) -> bool {
        now - self.advanced_at >= PATIENCE
    }

    fn on_bytes(&mut self, now: Instant, bytes: &[u8], next: Option<usize>) {
        let Some((part, mut table)) = self.wanted.take() else { return };
        table.extend_from_slice(bytes);
        match next {
            Some(piece) => self.wanted = Some((TablePart { piece, ..part }, table)),
            None => _ = self.tables.insert(part.ancestor, table.into()),
        }
        (self.tries, self.ask_at, self.advanced_at) = (0, now, now);
    }

    fn give_up(&mut self, now: Instant) {
        marks::reached("an heir went on without an ancestor's tables");
        if let Some((TablePart { heir, ancestor, .. }, _)) = self.wanted {
            tracing::error!(%heir, %ancestor, "going on without an ancestor's key_seq numbers, which nobody can give");
        }
        self.on_bytes(now, &[], None);
    }

    /// Asks for the next piece, or gives all the tables once it has them.
    fn advance(
        &mut self,
        heir: PartitionId,
        last_ticket: &mut u64,
        map: &Map,
        cx: &mut Context,
    ) -> Option<Vec<Tables>> {
        let now = cx.now.instant;
        self.ask_at = now + REQUEST_TIMEOUT.min(RETRY * (2 << self.tries.min(8)));
        let (Standing::Open(partition) | Standing::Sealed(partition)) = map.standing(heir) else {
            return None;
        };
        let ancestors = map.testators(partition, &mut cx.tiering.pages()).ok()?;
        // Those that have no object come last. So `status` knows that the last of them that is out of reach is still needed.
        let missing = ancestors.iter().filter(|(it, _)| !self.tables.contains_key(&it.id));
        let Some((ancestor, object)) = missing.min_by_key(|(_, object)| object.is_none()) else {
            let tables = ancestors.iter().filter_map(|(it, _)| {
                let bytes = self.tables.remove(&it.id)?;
                Some(Tables { range: it.range, overcounted: map.overcounted_hashes(it), bytes })
            });
            return Some(tables.collect());
        };
        self.wanted.take_if(|(part, _)| part.ancestor != ancestor.id);
        let first = TablePart { heir, ancestor: ancestor.id, piece: 0 };
        let part = self.wanted.get_or_insert((first, Vec::new())).0;
        let is_there =
            |id: &NodeId| !map.silent().contains(id) && map.node(*id).is_some_and(|it| !it.superseded);
        let holders: Vec<_> = ancestor.replicas.iter().copied().filter(is_there).collect();
        let stored = object.zip(ancestor.ending).map(|(object, it)| Stored {
            id: ancestor.id,
            object,
            digest: it.digest,
        });
        let is_bad = self.bad_object.take() == Some(ancestor.id) && stored.is_some();
        let source = stored.zip(map.store_url()).zip(map.bootstrap());
        // No command gives up a partition that has an object, so the wait for a bad one could have no end.
        if source.is_none() && ancestor.replicas.is_empty() || is_bad && holders.is_empty() {
            self.give_up(now);
            return None;
        }
        // The holders are still asked meanwhile, since either may be the first to come back.
        if let Some(((stored, url), bootstrap)) = source
            && (holders.is_empty() || self.is_stuck(now))
            && self.fetching.is_none()
            && self.fetch_at <= now
        {
            *last_ticket += 1;
            self.fetching = Some((*last_ticket, ancestor.id));
            cx.tiering.fetch_keys(*last_ticket, stored, url, bootstrap.cluster);
        }
        // All are asked for the first piece, since most of them may be dead or lack the file.
        let asked = holders.iter().cycle().skip(self.tries as usize % holders.len().max(1));
        let asked = self.giver.filter(|_| self.tries == 0).into_iter().chain(asked.copied());
        let count = if self.giver.is_some() { 1 } else { holders.len() };
        asked.take(count).for_each(|node| cx.peers.post(node, PeerMessage::Tables(TableMessage::Want(part))));
        self.tries += 1;
        None
    }
}

impl Partitions {
    /// Moves on each heir that this node leads.
    pub(super) fn gather_tables(&mut self, map: &Map, cx: &mut Context) {
        let Self { heirs, replicas, last_ticket, .. } = self;
        heirs.led.retain(|id, gathering| {
            let is_wanted = replicas.get(*id).is_some_and(|replica| replica.wants_tables());
            let is_due = is_wanted && gathering.ask_at <= cx.now.instant;
            let Some(tables) = is_due.then(|| gathering.advance(*id, last_ticket, map, cx)).flatten() else {
                return is_wanted;
            };
            replicas.touch(*id).into_iter().for_each(|replica| replica.adopt(tables.clone()));
            false
        });
    }

    pub fn on_table_message(&mut self, from: NodeId, message: TableMessage, cx: &mut Context) {
        match message {
            TableMessage::Want(part) => {
                if cx.store.has_sealed(part.ancestor) && self.heirs.reading.len() < MAX_READING {
                    self.last_ticket += 1;
                    self.heirs.reading.insert(self.last_ticket, (from, part));
                    cx.store.read_keys(self.last_ticket, part.ancestor, part.piece);
                }
            }
            TableMessage::Give(part, bytes, next) => {
                let is_wanted = |it: &&mut Gathering| it.wanted.as_ref().is_some_and(|it| it.0 == part);
                if let Some(gathering) = self.heirs.led.get_mut(&part.heir).filter(is_wanted) {
                    gathering.on_bytes(cx.now.instant, &bytes, next);
                    gathering.giver = next.and(Some(from));
                }
            }
        }
    }

    pub(super) fn on_keys_read(
        &mut self,
        ticket: u64,
        read: Result<(Bytes, Option<usize>), Unavailable>,
        cx: &mut Context,
    ) {
        if let (Some((node, part)), Ok((bytes, next))) = (self.heirs.reading.remove(&ticket), read) {
            cx.peers.post(node, PeerMessage::Tables(TableMessage::Give(part, bytes, next)));
        }
    }

    /// The object store has given a whole table, or has failed to.
    pub fn on_keys_fetched(&mut self, now: Instant, ticket: u64, keys: Result<Vec<u8>, Error>) {
        let fetched = |it: &mut Gathering| it.fetching.take_if(|it| it.0 == ticket);
        let mut gatherings = self.heirs.led.values_mut();
        let Some(((_, ancestor), gathering)) = gatherings.find_map(|it| Some((fetched(it)?, it))) else {
            return;
        };
        match keys {
            Ok(keys) => {
                gathering.tables.insert(ancestor, keys.into());
                (gathering.giver, gathering.tries) = (None, 0);
                (gathering.ask_at, gathering.advanced_at) = (now, now);
            }
            Err(error) => {
                gathering.fetch_at = now + RETRY * 4;
                gathering.ask_at = gathering.fetch_at;
                let is_bad = error.bad_object().is_some() && gathering.is_stuck(now);
                gathering.bad_object = is_bad.then_some(ancestor);
            }
        }
    }
}
