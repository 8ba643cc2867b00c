//! One heir's search for its ancestors' tables: from their holders, from their objects, or else from their records.
//!
//! The heir takes no writes meanwhile. Holders that are silent may only be away, and an object that is missing may be put
//! back, or be in the store that other nodes see. Their records are still in the log. So only an operator ends the wait.

use std::time::Duration;

use bytes::Bytes;
use tidelog_control::{Ancestors, Attempt, Lack, Map, Object, Standing, Testator, Wait};
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::{HashRange, Instant, NodeId, Partition, PartitionId, RangeMap, Timestamp, marks};
use tidelog_replica::{Rebuilt, Tables};
use tidelog_tiering::{Error, Keys, Stored};

use crate::context::Context;
use crate::message::{PeerMessage, TableMessage, TablePart};

/// How long an heir waits for holders before it asks the store too, and for anything before it tells the controller.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Gathering {
    heir: PartitionId,
    ancestors: Option<Ancestors>,
    /// Each with when it was sealed.
    tables: Vec<(Partition, Timestamp, Bytes)>,
    rebuilt: Rebuilt,
    /// The first ancestor whose records it had to read, and when it began to.
    rebuilding_since: Option<(PartitionId, Instant)>,
    /// Some ancestor has not given its own table.
    is_pieced_together: bool,
    /// The hashes for which it has gone on without some ancestor.
    passed_hashes: RangeMap<bool>,
    reading: Reading,
    pub ask_at: Instant,
    advanced_at: Instant,
}

/// How far it has got with one ancestor.
#[derive(Default)]
struct Reading {
    ancestor: PartitionId,
    /// The page that it waits for.
    page: Option<Attempt>,
    /// If it is uploaded again, its chunks may end elsewhere.
    object: Option<Object>,
    /// The last read of that, or of its object, has found it missing or damaged.
    is_bad: bool,
    /// It is a topic's, and only its table is.
    waits_for_table: bool,
    /// It was rescued without its table.
    has_lost_its_table: bool,
    /// The piece that holders are asked for, and all that comes before it.
    piece: usize,
    bytes: Vec<u8>,
    is_whole: bool,
    /// The holder that gave the last piece.
    giver: Option<NodeId>,
    tries: u32,
    /// Of the request to the object store, while there is one.
    ticket: Option<u64>,
    fetch_at: Instant,
    fetched: Option<Keys>,
    /// The next chunk of its records, and the keys of those before it.
    records: Option<(usize, Rebuilt)>,
}

impl Gathering {
    pub fn new(now: Instant, heir: PartitionId) -> Self {
        Self { heir, advanced_at: now, ..Self::default() }
    }

    /// What it waits for, if that has taken a while.
    pub fn wait(&self, now: Instant) -> Option<Wait> {
        let Reading { ancestor, page, is_bad, .. } = self.reading;
        let (ancestor, lack) = match self.rebuilding_since {
            _ if self.reading.has_lost_its_table => (ancestor, Some(Lack::Table)),
            _ if is_bad && self.is_stuck(now) => (ancestor, Some(page.map_or(Lack::Object, |_| Lack::Page))),
            Some((first, since)) if now - since >= PATIENCE && self.is_in_the_store() => {
                (first, Some(Lack::Table))
            }
            _ if self.is_stuck(now) && self.ancestors.is_some() => (ancestor, None),
            _ => return None,
        };
        Some(Wait { heir: self.heir, ancestor, lack })
    }

    /// Whether the ancestor at hand is read from there, and not from holders alone.
    fn is_in_the_store(&self) -> bool {
        let Reading { ticket, page, records, fetch_at, .. } = &self.reading;
        ticket.is_some() || page.is_some() || records.is_some() || *fetch_at > Instant::default()
    }

    fn is_stuck(&self, now: Instant) -> bool {
        now - self.advanced_at >= PATIENCE
    }

    pub fn on_piece(
        &mut self,
        now: Instant,
        (from, part): (NodeId, TablePart),
        bytes: &[u8],
        next: Option<usize>,
    ) {
        if part == self.part() && !self.reading.is_whole {
            let reading = &mut self.reading;
            reading.bytes.extend_from_slice(bytes);
            (reading.piece, reading.is_whole) = (next.unwrap_or(0), next.is_none());
            (reading.giver, reading.tries, self.ask_at, self.advanced_at) = (Some(from), 0, now, now);
        }
    }

    pub fn has_ticket(&self, ticket: u64) -> bool {
        self.reading.ticket == Some(ticket)
    }

    pub fn on_fetched(&mut self, now: Instant, keys: Result<Keys, Error>) {
        let reading = &mut self.reading;
        (reading.ticket, reading.is_bad) = (None, keys.as_ref().is_err_and(|it| it.bad_object().is_some()));
        reading.fetch_at = if keys.is_ok() { now } else { now + RETRY * 4 };
        (self.ask_at, reading.fetched) = (reading.fetch_at, keys.ok());
    }

    pub fn on_page(&mut self, now: Instant, page: Attempt, error: Option<&Error>) {
        if self.reading.page == Some(page) {
            self.reading.is_bad = error.is_some_and(|it| it.bad_object().is_some());
            self.ask_at = if error.is_none() { now } else { now + RETRY * 4 };
        }
    }

    fn part(&self) -> TablePart {
        TablePart { heir: self.heir, ancestor: self.reading.ancestor, piece: self.reading.piece }
    }

    /// Asks for what comes next. Once it has all, it gives the tables, and whether they may lack a key's last numbers.
    pub fn advance(
        &mut self,
        last_ticket: &mut u64,
        map: &Map,
        cx: &mut Context,
    ) -> Option<(Vec<Tables>, bool)> {
        let now = cx.now.instant;
        self.ask_at = now + REQUEST_TIMEOUT.min(RETRY * (2 << self.reading.tries.min(8)));
        let (Standing::Open(heir) | Standing::Sealed(heir)) = map.standing(self.heir) else { return None };
        let mut ancestors = self.ancestors.take().unwrap_or_else(|| Ancestors::of(heir));
        loop {
            let newest = ancestors.newest(map, &mut cx.tiering.pages());
            let (ancestor, page, object) = match &newest {
                Ok(Some(testator)) => (testator.partition.id, None, testator.object),
                Ok(None) => return self.finish(heir, map),
                Err((ancestor, page)) => (*ancestor, Some(*page), None),
            };
            if (ancestor, page, object) != (self.reading.ancestor, self.reading.page, self.reading.object) {
                self.reading = Reading { ancestor, page, object, ..Reading::default() };
            }
            match (newest, page) {
                (Ok(Some(testator)), _) if self.is_done_with(now, &testator, &mut ancestors, map) => {}
                (Ok(Some(testator)), _) => break self.ask(&testator, last_ticket, map, cx),
                (_, Some(page)) if self.reading.is_bad && self.may_pass_what_is_bad(map) => {
                    self.note_going_on(&RangeMap::filled(true));
                    ancestors.pass_page(page);
                }
                _ => break,
            }
            (self.ask_at, self.advanced_at) = (now + RETRY * 2, now);
        }
        self.ancestors = Some(ancestors);
        None
    }

    fn is_done_with(&mut self, now: Instant, it: &Testator, ancestors: &mut Ancestors, map: &Map) -> bool {
        let (partition, since) = (&it.partition, map.keys_silent_since(self.heir).unwrap_or_default());
        // A record's date is from its leader's clock. If that was slow, it may have been saved just before the seal.
        let is_recent = |at: Timestamp| since <= at.max(it.life.end);
        let slots = map.stream(partition.stream).and_then(|it| it.hash.slots());
        let is_named = map.waivers(self.heir).any(|it| it == (Lack::Object, partition.id));
        let may_pass = is_named || self.may_pass_what_is_bad(map) && holders(partition, map).is_empty();
        let given_up = (may_pass && self.reading.waits_for_table).then_some(Keys::DamagedTable);
        let is_empty = self.reading.is_whole && self.reading.bytes.is_empty()
            || matches!(&self.reading.fetched, Some(Keys::Table(bytes)) if bytes.is_empty());
        self.reading.has_lost_its_table |= is_empty && map.may_have_lost_its_tables(partition.id);
        if self.reading.has_lost_its_table {
            let is_waived = map.waivers(self.heir).any(|it| it == (Lack::Table, partition.id));
            if is_waived {
                self.note_going_on(&it.hashes);
                ancestors.pass(it);
            }
            return is_waived;
        }
        let has_own_table = match self.reading.fetched.take().or(given_up) {
            _ if self.reading.is_whole => true,
            // Before version 3 an object had none, which looks the same as an empty one.
            Some(Keys::Table(bytes)) if !bytes.is_empty() || !map.may_lack_tables(partition.id) => {
                self.reading.bytes = bytes;
                true
            }
            // Records do not tell of Kafka's producers, or of who places which keys.
            Some(Keys::DamagedTable) if slots.is_some() && !may_pass => {
                (self.reading.is_bad, self.reading.fetch_at) = (true, now + RETRY * 4);
                self.reading.waits_for_table = true;
                false
            }
            Some(Keys::Table(_) | Keys::DamagedTable) => {
                (self.reading.is_bad, self.reading.waits_for_table) = (false, false);
                self.rebuilding_since.get_or_insert((partition.id, now));
                (self.reading.records, self.is_pieced_together) = (Some(Default::default()), true);
                false
            }
            Some(Keys::Records(pages, next)) => {
                let (_, mut keys) = self.reading.records.take().unwrap_or_default();
                for page in &pages {
                    keys.add(page, &it.hashes, is_recent);
                    slots.into_iter().for_each(|slots| keys.add_ends(page, &it.hashes, slots));
                }
                self.advanced_at = now;
                let Some(next) = next else {
                    marks::reached("an heir rebuilt an ancestor's keys from its records");
                    self.rebuilt.add_older(&keys);
                    // Before version 3, a partition that followed a loss began with no keys.
                    let began_empty = map.was_born_open(partition) && map.may_lack_tables(partition.id);
                    // However old a slot's last record is, only that says where the slot ended.
                    let is_old =
                        slots.is_none() && !is_recent(partition.ending.map_or(since, |it| it.last_saved_at));
                    match began_empty || is_old {
                        true => ancestors.stop_at(it),
                        false => ancestors.pass(it),
                    }
                    return true;
                };
                self.reading.records = Some((next, keys));
                false
            }
            None => false,
        };
        let has_no_source = partition.replicas.is_empty() && it.object.and(map.store_url()).is_none();
        if has_own_table {
            self.tables.push((
                partition.clone(),
                it.life.end,
                std::mem::take(&mut self.reading.bytes).into(),
            ));
            ancestors.on_tables(it, map);
        } else if self.reading.records.is_some() && map.waivers(self.heir).any(|it| it.0 == Lack::Table) {
            self.note_going_on(&it.hashes);
            self.rebuilding_since = None;
            // The parent of one whose table is damaged has its own, which is soon read.
            match map.may_lack_tables(partition.id) {
                true => ancestors.stop_at(it),
                false => ancestors.pass(it),
            }
        } else if has_no_source || self.reading.is_bad && may_pass {
            self.note_going_on(&it.hashes);
            ancestors.pass(it);
        } else {
            return false;
        }
        true
    }

    /// A store that has lost one object may have lost thousands, so the operator's word holds for the earlier ones too.
    fn may_pass_what_is_bad(&self, map: &Map) -> bool {
        map.waivers(self.heir).any(|(lack, _)| lack != Lack::Table)
    }

    fn note_going_on(&mut self, hashes: &RangeMap<bool>) {
        hashes.ranges().for_each(|run| self.passed_hashes.set(run, true));
        marks::reached("an heir went on without an ancestor's tables");
        let (heir, ancestor) = (self.heir, self.reading.ancestor);
        tracing::error!(%heir, %ancestor, "going on without an ancestor's key_seq numbers, which have been given up");
        self.reading.records.take().inspect(|(_, keys)| self.rebuilt.add_older(keys));
        self.is_pieced_together = true;
    }

    fn ask(&mut self, it: &Testator, last_ticket: &mut u64, map: &Map, cx: &mut Context) {
        let (now, part, holders) = (cx.now.instant, self.part(), holders(&it.partition, map));
        if self.reading.has_lost_its_table {
            return;
        }
        let (is_stuck, reading) = (self.is_stuck(now), &mut self.reading);
        // The holders are still asked meanwhile, since either may be the first to come back.
        if let (Some(object), Some(ending)) = (it.object, it.partition.ending)
            && let Some((url, bootstrap)) = map.store_url().zip(map.bootstrap())
            && (holders.is_empty() || is_stuck || reading.records.is_some())
            && (reading.records.is_none() || map.keys_silent_since(self.heir).is_some())
            && reading.ticket.is_none()
            && reading.fetch_at <= now
        {
            *last_ticket += 1;
            reading.ticket = Some(*last_ticket);
            let stored = Stored { id: part.ancestor, object, digest: ending.digest, offsets: None };
            let range = it.hashes.ranges().reduce(|a, b| HashRange::new(a.first(), b.last()).unwrap_or(a));
            let chunk = reading.records.as_ref().map(|(chunk, _)| *chunk).zip(range);
            cx.tiering.fetch_keys(*last_ticket, (stored, chunk), url, bootstrap.cluster);
        }
        // All are asked for the first piece, since most of them may be dead or lack the file.
        let asked = holders.iter().cycle().skip(reading.tries as usize % holders.len().max(1));
        let asked = reading.giver.filter(|_| reading.tries == 0).into_iter().chain(asked.copied());
        let count = if reading.giver.is_some() { 1 } else { holders.len() };
        asked.take(count).for_each(|node| cx.peers.post(node, PeerMessage::Tables(TableMessage::Want(part))));
        reading.tries += 1;
    }

    fn finish(&mut self, heir: &Partition, map: &Map) -> Option<(Vec<Tables>, bool)> {
        let stream = map.stream(heir.stream)?;
        // A key that had expired may be back, and its van may have begun again with numbers that it has used before.
        let may_be_stale =
            self.is_pieced_together && (stream.had_key_expiry || stream.settings.key_expiry.is_some());
        let expired_before = map.keys_expired_in_a_loss(heir.id);
        let table = |(it, sealed_at, bytes): (Partition, Timestamp, _)| {
            // No sweep follows a row that is still undated until after the table's last record.
            let swept_from = it.ending.map_or(Timestamp(0), |it| it.last_saved_at.min(sealed_at));
            let tables = Tables { lost_sweeps: (expired_before, swept_from), ..Tables::new(it.range, bytes) };
            match may_be_stale {
                true => Tables { overcounted: RangeMap::filled(true), ..tables },
                false => tables.after_gaps(map.overcounted_hashes(&it)),
            }
        };
        let mut tables = Vec::from_iter(self.tables.drain(..).map(table));
        if self.is_pieced_together {
            let ends = self.rebuilt.ends(heir.range, &tables);
            let bytes = std::mem::take(&mut self.rebuilt).finish(&tables, stream.hash);
            tables.push(Tables {
                overcounted: RangeMap::filled(may_be_stale),
                ..Tables::new(heir.range, bytes)
            });
            tables.extend(ends);
            tables.iter_mut().for_each(|it| it.may_end_later.clone_from(&self.passed_hashes));
        }
        // Only a table knows which keys have yet to jump over an earlier loss.
        let has_had_a_loss = map.lossy_hashes(heir.stream).is_some() || map.gaps(heir.stream).is_some();
        // And where there has been one, an unconfirmed record is not stored, so its key must be able to go on without it.
        let drops_unconfirmed =
            map.lossy_hashes(heir.stream).is_some_and(|lossy| lossy.within(heir.range).any(|it| *it.1));
        Some((tables, drops_unconfirmed || self.is_pieced_together && has_had_a_loss))
    }
}

fn holders(partition: &Partition, map: &Map) -> Vec<NodeId> {
    let is_there = |id: &NodeId| !map.silent().contains(id) && map.node(*id).is_some_and(|it| !it.superseded);
    partition.replicas.iter().copied().filter(is_there).collect()
}
