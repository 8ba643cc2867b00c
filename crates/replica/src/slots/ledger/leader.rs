//! A leader's judgement of coordinators' notices, and of transactional batches.

use tidelog_protocol::wire::kafka_transaction::{News, Notice, NoticeDate, Producer};
use tidelog_protocol::wire::{AckStatus, Sequence};
use tidelog_protocol::{FastMap, Offset, Outcome, Slots, TransactionId, TransactionPart, marks};

use super::{Event, Ledger};
use crate::slots::SlotTable;
use crate::slots::placer::Change;

/// A topic's slots share these equally. Every piece of a state transfer has whole ledgers, so they must stay small.
const LISTED_ABORTS: u32 = 1 << 14;
const ENTRIES: u32 = 1 << 19;
/// However few slots there are.
const MOST_LISTED_ABORTS_A_SLOT: u32 = 128;
const MOST_ENTRIES_A_SLOT: u32 = 1 << 14;
/// A ledger with no more than these is far from full, and keeps no dates.
const FEW_ENTRIES: usize = 4;

/// The ledgers as they will be once this leader's entries are applied. It lives for one term, in which nothing else changes them.
#[derive(Default)]
pub(crate) struct Ledgers {
    ahead: FastMap<u32, Ledger>,
    /// What the draft does to them.
    events: Vec<(u32, Event)>,
}

impl Ledgers {
    /// The transaction that a batch belongs to, and the slot offset of its first record.
    pub fn admit(
        &self,
        slot: u32,
        sequence: Sequence,
        table: &SlotTable,
    ) -> Result<(TransactionId, Option<u64>), AckStatus> {
        match self.get(slot, table).and_then(|ledger| ledger.entries.get(&sequence.producer)) {
            Some(entry) if entry.is_open && entry.epoch == sequence.epoch => {
                Ok((entry.transaction, entry.first))
            }
            Some(entry) if entry.epoch > sequence.epoch => Err(AckStatus::StaleEpoch),
            _ => {
                marks::reached("a batch came outside its transaction");
                Err(AckStatus::NotInTransaction)
            }
        }
    }

    /// This producer's latest transaction, if the slot remembers any.
    pub fn latest_of(&self, slot: u32, producer: u64, table: &SlotTable) -> Option<TransactionId> {
        self.get(slot, table)?.entries.get(&producer).map(|entry| entry.transaction)
    }

    /// A batch that was admitted is in the draft, at this slot offset.
    pub fn on_stored(&mut self, slot: u32, (producer, slot_offset): (u64, u64), table: &SlotTable) {
        if self.get(slot, table).is_some_and(|ledger| ledger.entries[&producer].first.is_none()) {
            self.note(slot, Event::Write(producer, slot_offset), table);
        }
    }

    /// If this news aborts a transaction that is open in the slot, and leaves its producer its epoch: whether that has records.
    pub(in crate::slots) fn aborts_within_its_epoch(
        &self,
        slot: u32,
        news: News,
        table: &SlotTable,
    ) -> Option<bool> {
        let entry = self.get(slot, table)?.entries.get(&news.producer.id).filter(|it| it.is_open)?;
        let aborted = (entry.transaction, entry.epoch, Some(Outcome::Aborted));
        (aborted == (news.transaction, news.producer.epoch, news.outcome)).then_some(entry.first.is_some())
    }

    /// A transaction with records that was open at a jump, and that this notice would abort without a word on it. Its commit may be in
    /// what was lost, so its coordinator must be asked first. The answer is news with this same producer, whose epoch no other has.
    pub fn in_doubt(&self, slot: u32, Notice { floor, news }: Notice, table: &SlotTable) -> Option<News> {
        let fenced =
            self.get(slot, table)?.entries.iter().filter(|(_, it)| it.is_fenced() && it.first.is_some());
        let mut passed_over = fenced.filter(|(id, entry)| {
            match news.filter(|it| it.producer.id == **id && it.transaction >= entry.transaction) {
                Some(news) => {
                    news.transaction > entry.transaction
                        && news.transaction.shard() == entry.transaction.shard()
                }
                None => entry.is_below(floor),
            }
        });
        passed_over.next().map(|(&id, it)| News {
            transaction: it.transaction,
            producer: Producer { id, epoch: it.epoch },
            outcome: None,
        })
    }

    /// Whether this is such an answer, about a transaction that is not this slot's.
    pub fn is_answer_for_another(&self, slot: u32, news: News, table: &SlotTable) -> bool {
        news.producer.epoch == u16::MAX
            && self.latest_of(slot, news.producer.id, table) != Some(news.transaction)
    }

    /// Takes in a notice, and gives the markers that must be the draft's next records, from `offset` on.
    /// If the ledger `may_be_stale`, a transaction from before the jump that its coordinator has forgotten gets none. It may
    /// have committed in a partition whose tables were passed over, so readers must look for its marker themselves.
    pub fn hear(
        &mut self,
        (slots, slot): (Slots, u32),
        Notice { floor, news }: Notice,
        (offset, may_be_stale): (Offset, bool),
        table: &SlotTable,
    ) -> Vec<TransactionPart> {
        let empty = Ledger::default();
        let Some(ledger) = self.get(slot, table).or(news.map(|_| &empty)) else { return Vec::new() };
        let has_risen = floor > ledger.floor_of(floor);
        let news = news.filter(|news| ledger.is_news(*news));
        // A coordinator tells of a producer's transactions one after another. So if it goes on to the next, or raises its
        // floor, while one is open here, it has lost that one with its history.
        let ending = ledger.entries.iter().filter(|(_, entry)| entry.is_open).filter_map(|(&id, entry)| {
            let outcome = match news.filter(|news| news.producer.id == id) {
                Some(news) if news.transaction == entry.transaction => news.outcome?,
                later if later.is_some() || entry.is_below(floor) => {
                    marks::reached("a slot aborted a transaction that its coordinator had lost");
                    Outcome::Aborted
                }
                _ => return None,
            };
            Some((id, *entry, outcome))
        });

        let mut markers = Vec::new();
        for (id, entry, outcome) in Vec::from_iter(ending) {
            if news.is_none_or(|news| news.producer.id != id) {
                self.note(slot, Event::End(entry.transaction, Producer { id, epoch: entry.epoch }), table);
            }
            if may_be_stale && entry.is_fenced() && news.is_none_or(|it| it.transaction != entry.transaction)
            {
                continue;
            }
            if outcome == Outcome::Aborted && entry.first.is_some() {
                let offset = offset + markers.len() as u64;
                let most = (LISTED_ABORTS / slots.count()).clamp(1, MOST_LISTED_ABORTS_A_SLOT);
                self.note(slot, Event::List(entry.transaction, offset, most as u16), table);
            }
            markers.push(TransactionPart::new(entry.transaction, Some(outcome)));
        }
        if let Some(News { transaction, producer, outcome }) = news {
            let event = if outcome.is_some() { Event::End } else { Event::Begin };
            self.note(slot, event(transaction, producer), table);
        }
        if has_risen {
            self.note(slot, Event::Floor(floor), table);
        }
        markers
    }

    /// Whether the slot can take in this notice, if need be in place of the transaction that ended first. Only a beginning is
    /// ever refused. Unless it is out of date, it will be sent again with a later date.
    pub fn make_room(
        &mut self,
        (slots, slot): (Slots, u32),
        (notice, date): (Notice, Option<NoticeDate>),
        table: &SlotTable,
    ) -> bool {
        let beginning = notice.news.filter(|news| news.outcome.is_none());
        let Some((ledger, news)) = self.get(slot, table).zip(beginning) else { return true };
        if date.as_ref() < ledger.shedding.heeds_from.get(&news.transaction.shard()) {
            return false;
        }
        let (entries, most) = (&ledger.entries, (ENTRIES / slots.count()).min(MOST_ENTRIES_A_SLOT) as usize);
        if entries.len() < most
            || entries.contains_key(&news.producer.id)
            || entries.values().any(|entry| entry.is_below(notice.floor))
        {
            return true;
        }
        let first = ledger.shedding.ended_at.iter().min_by_key(|(_, date)| **date).map(|(id, _)| *id);
        first.map(|producer| self.note(slot, Event::Drop(producer), table)).is_some()
    }

    /// If the slot has heard this news of an end, notes its date, without which the transaction stays until the floor passes it.
    pub fn date_end(&mut self, slot: u32, (news, date): (News, NoticeDate), table: &SlotTable) {
        if let Some(ledger) = self.get(slot, table).filter(|it| it.entries.len() > FEW_ENTRIES)
            && news.outcome.is_some()
            && ledger.entries.get(&news.producer.id).is_some_and(|it| it.transaction == news.transaction)
        {
            self.note(slot, Event::Date(news.producer.id, date), table);
        }
    }

    /// Call this before the slot hears a notice, from version 5 on.
    pub fn mind_a_gap(&mut self, slot: u32, last_loss: Offset, table: &SlotTable) {
        let lost_below = table.slot(slot).lost_below;
        if lost_below > 0 && self.get(slot, table).is_some_and(|it| !it.has_aborts_at(lost_below)) {
            self.note(slot, Event::KeepAborts(lost_below, last_loss), table);
        }
    }

    pub(in crate::slots) fn take_changes(&mut self) -> impl Iterator<Item = Change> {
        self.events.drain(..).map(|(slot, event)| Change::Ledger(slot, event))
    }

    fn get<'a>(&'a self, slot: u32, table: &'a SlotTable) -> Option<&'a Ledger> {
        self.ahead.get(&slot).or(table.slot(slot).ledger.as_deref())
    }

    fn note(&mut self, slot: u32, event: Event, table: &SlotTable) {
        let committed = || table.slot(slot).ledger.as_deref().cloned().unwrap_or_default();
        self.ahead.entry(slot).or_insert_with(committed).apply(event);
        self.events.push((slot, event));
    }
}

impl Ledger {
    /// A notice that comes twice, or after a later one, must not open a transaction again.
    fn is_news(&self, News { transaction, producer, outcome }: News) -> bool {
        let known = self.entries.get(&producer.id).map(|entry| (entry.transaction, !entry.is_open));
        transaction >= self.floor_of(transaction) && known < Some((transaction, outcome.is_some()))
    }
}
