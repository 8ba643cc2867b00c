//! Transactional ids: who holds each, and its transactions that have yet to end everywhere.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Nonce;
use tidelog_protocol::wire::kafka_group::{Rights, Stamp};
use tidelog_protocol::wire::kafka_transaction::{
    Answer, Error, Init, News, Participants, Producer, Request, Summary,
};
use tidelog_protocol::{Numbered, Outcome, Timestamp, TransactionId, marks};

use super::staged::ENTRY_BYTES;
use crate::shard::Rules;
use crate::tenants::{Tally, Tenant, holder_of, share_left, tenant_of};

/// The highest that a producer is given. Kafka's epochs have 15 bits, and the last is needed to fence this one.
const LAST_EPOCH: u16 = i16::MAX as u16 - 1;
/// One may be open while the one before it is being told to its participants.
const MOST_UNFINISHED: usize = 2;
/// The memory of an id, a transaction, a name and a slot, apart from any text.
const ID_BYTES: usize = 256;
const TRANSACTION_BYTES: usize = 512;
const NAME_BYTES: usize = 32;
const SLOT_BYTES: usize = 8;
/// An idle id is forgotten after this long, as in Kafka.
const EXPIRY: Duration = Duration::from_hours(7 * 24);
/// When room is short it may be after this long. Flink takes a new id for each checkpoint.
const EARLIEST_EXPIRY: Duration = Duration::from_mins(10);
const MOST_FORGOTTEN_AT_ONCE: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(super) struct Ids {
    ids: BTreeMap<String, Id>,
    last_serial: u64,
    /// Those of all the ids together.
    unfinished: BTreeSet<TransactionId>,
    /// Of the ids that each has made.
    bytes: BTreeMap<Tenant, usize>,
    /// What the groups of their unfinished transactions keep for those, in whichever shard.
    #[not_stored]
    bytes_in_groups: Tally,
}

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(super) struct Id {
    producer: Producer,
    /// The request that made it that, and what it was before if it started afresh. A retry of either changes nothing.
    started_by: Option<(Nonce, Option<Producer>)>,
    pub timeout: Duration,
    /// The oldest first. Only the last may be undecided.
    pub unfinished: VecDeque<Transaction>,
    /// How this producer's latest transaction was decided, unless another has begun.
    outcome: Option<Outcome>,
    /// That of the last request that was heeded, and of the last that decided a transaction.
    stamp: Stamp,
    decided_by: Option<Stamp>,
    used_at: Timestamp,
    /// Who is charged for it. From version 5 on, that is whoever has last started it or begun a transaction.
    maker: Tenant,
    guard: Guard,
}

/// The topics that a caller must be allowed to write, to use an id or see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Guard {
    /// Until it has been used for any, all those that its maker could.
    Maker(Rights),
    /// With none, an administrator has freed it.
    Written(BTreeSet<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub(super) struct Transaction {
    pub news: News,
    pub participants: Participants,
    began_at: Timestamp,
}

/// Requests.
impl Ids {
    pub fn init(
        &mut self,
        request: &Request,
        (stamp, init): (Stamp, Init),
        room: (Rules, usize),
    ) -> Result<Answer, Error> {
        if init.spare_id == Init::NO_SPARE_ID && !self.has_a_next_epoch(&request.name) {
            return Ok(Answer::Wait);
        }
        let fresh = Producer { id: init.spare_id, epoch: 0 };
        if !self.ids.contains_key(&request.name) {
            return self.create(request, (stamp, init), room).map(|()| Answer::Producer(fresh));
        }
        self.change_as(request, |id| {
            let is_retry = id.started_by.is_some_and(|(nonce, former)| {
                nonce == init.nonce || former.is_some() && former == init.former
            });
            if is_retry {
                id.stamp = id.stamp.max(stamp);
                return Ok(Answer::Producer(id.producer));
            }
            if init.former.is_some_and(|former| former != id.producer) {
                return Err(Error::Fenced);
            }
            id.heed(stamp)?;
            id.fence();
            if id.producer.epoch > LAST_EPOCH {
                id.producer = fresh;
            }
            (id.started_by, id.timeout, id.outcome) = (Some((init.nonce, init.former)), init.timeout, None);
            id.pass_to(&request.rights, room.0);
            Ok(Answer::Producer(id.producer))
        })
    }

    fn create(
        &mut self,
        request: &Request,
        (stamp, init): (Stamp, Init),
        room: (Rules, usize),
    ) -> Result<(), Error> {
        let mut id = Id {
            producer: Producer { id: init.spare_id, epoch: 0 },
            started_by: Some((init.nonce, init.former)),
            timeout: init.timeout,
            unfinished: VecDeque::new(),
            outcome: None,
            stamp,
            decided_by: None,
            used_at: request.at,
            maker: tenant_of(&request.rights),
            guard: Guard::Maker(request.rights.clone()),
        };
        id.pass_to(&request.rights, room.0);
        if self.is_over(room, id.maker) {
            return Err(Error::NoRoom);
        }
        *self.bytes.entry(id.maker).or_default() += id.bytes(&request.name);
        self.ids.insert(request.name.clone(), id);
        Ok(())
    }

    pub fn add(
        &mut self,
        request: &Request,
        (stamp, producer): (Stamp, Producer),
        more: &Participants,
        (rules, room): (Rules, usize),
    ) -> Result<Answer, Error> {
        let transaction = self.next_transaction(request.shard);
        // Idle ids may fill the room, so transactions have as much again.
        let room = room.saturating_mul(2);
        let is_full = self.ids.get(&request.name).is_some_and(|id| {
            self.is_over((rules, room), id.maker)
                || rules >= Rules::Shares
                    && more.groups.len() * ENTRY_BYTES > self.bytes_in_groups.left(room, id.maker)
        });
        let mut has_begun = false;
        let answer = self.change_as(request, |id| {
            id.heed_from(producer, stamp)?;
            if is_full {
                return Err(Error::NoRoom);
            }
            if id.open().is_none() {
                if id.unfinished.len() >= MOST_UNFINISHED {
                    return Ok(Answer::Wait);
                }
                let (news, participants) =
                    (News { transaction, producer, outcome: None }, Participants::default());
                id.unfinished.push_back(Transaction { news, participants, began_at: request.at });
                (id.outcome, has_begun) = (None, true);
                id.pass_to(&request.rights, rules);
            }
            id.open().into_iter().for_each(|open| open.participants.extend(more));
            more.topics.values().for_each(|(topic, _)| id.guard.add(topic));
            Ok(Answer::Done)
        });
        if has_begun {
            self.last_serial += 1;
            self.unfinished.insert(transaction);
        }
        answer
    }

    pub fn end(
        &mut self,
        request: &Request,
        (stamp, producer): (Stamp, Producer),
        outcome: Outcome,
    ) -> Result<Answer, Error> {
        self.change_as(request, |id| {
            // Its first answer was lost. To be called fenced now would hide that it has been done.
            if id.decided_by == Some(stamp) {
                return Ok(Answer::Done);
            }
            let may_only_end = id.may_only_end() && producer == id.producer;
            if may_only_end { id.heed(stamp) } else { id.heed_from(producer, stamp) }?;
            if let Some(open) = id.open() {
                open.news.outcome = Some(outcome);
                (id.outcome, id.decided_by) = (Some(outcome), Some(stamp));
                if may_only_end && outcome == Outcome::Aborted {
                    id.retire_producer();
                }
            }
            if id.outcome == Some(outcome) { Ok(Answer::Done) } else { Err(Error::InvalidState) }
        })
    }

    pub fn free(&mut self, request: &Request, producer_id: u64) -> Result<Answer, Error> {
        self.change_as(request, |id| {
            if id.producer.id == producer_id {
                id.retire_producer();
                id.guard = Guard::NOBODYS;
            }
            Ok(Answer::Done)
        })
    }

    fn change_as(
        &mut self,
        request: &Request,
        change: impl FnOnce(&mut Id) -> Result<Answer, Error>,
    ) -> Result<Answer, Error> {
        let allowed = |id: &mut Id| {
            let answer = if id.guard.admits(&request.rights) { change(id) } else { Err(Error::Unauthorized) };
            answer.inspect(|_| id.used_at = request.at)
        };
        self.change(&request.name, allowed).unwrap_or(Err(Error::UnknownId))
    }

    fn change<T>(&mut self, name: &str, change: impl FnOnce(&mut Id) -> T) -> Option<T> {
        let id = self.ids.get_mut(name)?;
        *self.bytes.entry(id.maker).or_default() -= id.bytes(name);
        self.bytes_in_groups.remove(id.maker, id.bytes_in_groups());
        let result = change(id);
        *self.bytes.entry(id.maker).or_default() += id.bytes(name);
        self.bytes_in_groups.add(id.maker, id.bytes_in_groups());
        Some(result)
    }

    /// A tenant may have half.
    fn is_over(&self, (rules, room): (Rules, usize), maker: Tenant) -> bool {
        if rules >= Rules::Shares {
            return share_left(room, self.bytes.iter().map(|(maker, bytes)| (*maker, *bytes)), maker) == 0;
        }
        self.bytes() >= room || maker.and(self.bytes.get(&maker)).is_some_and(|bytes| *bytes >= room / 2)
    }
}

/// The coordinator's own steps.
impl Ids {
    pub fn time_out(&mut self, name: &str, transaction: TransactionId) {
        self.change(name, |id| {
            if id.open().is_some_and(|open| open.news.transaction == transaction) {
                marks::reached("a transaction timed out");
                id.fence();
            }
        });
    }

    /// Gives its outcome, unless it was finished already.
    pub fn finish(&mut self, name: &str, transaction: TransactionId) -> Option<Outcome> {
        self.unfinished.remove(&transaction);
        self.change(name, |id| {
            let place = id.unfinished.iter().position(|it| it.news.transaction == transaction)?;
            let finished = id.unfinished.remove(place)?;
            id.unfinished.shrink_to_fit();
            finished.news.outcome
        })?
    }

    /// Gives its maker and its producer, if it is forgotten and that one's last transaction was committed.
    pub fn forget(&mut self, name: &str, used_at: Timestamp) -> Option<(Tenant, Producer)> {
        self.ids.get(name).filter(|id| id.unfinished.is_empty() && id.used_at <= used_at)?;
        let id = self.ids.remove(name)?;
        self.bytes.entry(id.maker).and_modify(|bytes| *bytes -= id.bytes(name));
        self.bytes.retain(|_, bytes| *bytes > 0);
        (id.outcome == Some(Outcome::Committed)).then_some((id.maker, id.producer))
    }

    /// A producer may have a higher epoch than the shard remembers, so each id's next holder gets a new producer id.
    pub fn begin_history(&mut self) {
        self.ids.values_mut().for_each(Id::retire_producer);
    }

    pub fn go_on_after_a_move(&mut self) {
        for id in self.ids.values_mut() {
            match id.open().is_some() {
                true => id.started_by = None,
                false => id.retire_producer(),
            }
        }
    }

    pub fn recount(&mut self) {
        self.bytes_in_groups = Tally::default();
        self.ids.values().for_each(|id| self.bytes_in_groups.add(id.maker, id.bytes_in_groups()));
    }

    pub fn number_from(&mut self, first: u64) {
        self.last_serial = self.last_serial.max(first);
    }
}

/// Questions.
impl Ids {
    pub fn get(&self, name: &str) -> Option<&Id> {
        self.ids.get(name)
    }

    /// Whether there is such an id, and it has this producer's id.
    pub fn has(&self, name: &str, producer: Producer) -> bool {
        self.ids.get(name).is_some_and(|id| id.producer.id == producer.id)
    }

    /// Whether there is such an id, and it can start again under the producer id that it has.
    pub fn has_a_next_epoch(&self, name: &str) -> bool {
        self.ids.get(name).is_some_and(|id| id.producer.epoch < LAST_EPOCH && !id.may_only_end())
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    pub fn with_unfinished(&self) -> impl Iterator<Item = &String> {
        self.ids.iter().filter(|(_, id)| !id.unfinished.is_empty()).map(|(name, _)| name)
    }

    pub fn untold_commits(&self) -> impl Iterator<Item = (TransactionId, Vec<String>)> {
        let unfinished = self.ids.values().flat_map(|id| &id.unfinished);
        unfinished
            .filter(|it| matches!(it.news.outcome, Some(Outcome::Committed)))
            .map(|it| (it.news.transaction, it.participants.groups.iter().cloned().collect()))
    }

    pub fn open(&self) -> impl Iterator<Item = TransactionId> {
        let unfinished = self.ids.values().flat_map(|id| &id.unfinished);
        unfinished.filter(|it| it.news.outcome.is_none()).map(|it| it.news.transaction)
    }

    pub fn is_unfinished(&self, transaction: TransactionId) -> bool {
        self.unfinished.contains(&transaction)
    }

    pub fn oldest_unfinished(&self) -> Option<TransactionId> {
        self.unfinished.first().copied()
    }

    pub fn next_transaction(&self, shard: u32) -> TransactionId {
        TransactionId::new(shard, self.last_serial + 1)
    }

    pub fn describe(&self, request: &Request) -> Result<Answer, Error> {
        let id = self.ids.get(&request.name).ok_or(Error::UnknownId)?;
        let participants = id.unfinished.back().map(|it| it.participants.clone()).unwrap_or_default();
        id.guard
            .admits(&request.rights)
            .then(|| Answer::Description(id.summary(), participants))
            .ok_or(Error::Unauthorized)
    }

    /// A transaction from before `holders_from` may be anybody's who may use the id.
    pub fn is_anothers(
        &self,
        Request { name, rights, .. }: &Request,
        holders_from: Option<TransactionId>,
    ) -> bool {
        let is_held = |it: &Transaction| holders_from.is_some_and(|first| it.news.transaction >= first);
        let is_anothers = |id: &Id| id.maker != holder_of(rights) && id.unfinished.back().is_none_or(is_held);
        *rights != Rights::All && self.ids.get(name).is_some_and(is_anothers)
    }

    pub fn list(&self, rights: &Rights) -> Vec<(String, Summary)> {
        let open = self.ids.iter().filter(|(_, id)| id.guard.admits(rights));
        open.map(|(name, id)| (name.clone(), id.summary())).collect()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.values().sum()
    }

    pub fn bytes_of(&self, name: &str) -> usize {
        self.ids.get(name).map_or(0, |id| id.bytes(name))
    }

    /// The ids to forget: those that have expired, and the oldest of a tenant that is near its limit. If the shard is near
    /// its own, that is the largest tenant.
    pub fn expired(&self, now: Timestamp, room: usize) -> Vec<(String, Timestamp)> {
        let (nearly, largest) = (room / 4 * 3, self.bytes.values().copied().max());
        let excess_of = |(maker, &bytes): (&Tenant, &usize)| {
            let own = maker.map_or(0, |_| bytes.saturating_sub(nearly / 2));
            (*maker, if Some(bytes) == largest { own.max(self.bytes().saturating_sub(nearly)) } else { own })
        };
        let mut excess = BTreeMap::from_iter(self.bytes.iter().map(excess_of));
        let expiry = |id: &Id| if excess[&id.maker] > 0 { EARLIEST_EXPIRY } else { EXPIRY };
        let idle =
            self.ids.iter().filter(|(_, id)| id.unfinished.is_empty() && now - id.used_at >= expiry(id));
        let mut idle = Vec::from_iter(idle);
        idle.sort_by_key(|(_, id)| id.used_at);
        idle.retain(|(name, id)| {
            let left = excess[&id.maker];
            excess.insert(id.maker, left.saturating_sub(id.bytes(name)));
            left > 0 || now - id.used_at >= EXPIRY
        });
        idle.into_iter().take(MOST_FORGOTTEN_AT_ONCE).map(|(name, id)| (name.clone(), id.used_at)).collect()
    }
}

impl Id {
    fn open(&mut self) -> Option<&mut Transaction> {
        self.unfinished.back_mut().filter(|last| last.news.outcome.is_none())
    }

    fn pass_to(&mut self, rights: &Rights, rules: Rules) {
        if rules >= Rules::Shares {
            self.maker = holder_of(rights);
        }
        if self.guard == Guard::NOBODYS {
            self.guard = Guard::Maker(rights.clone());
        }
    }

    /// Shuts its producer out, and aborts what that has open.
    fn fence(&mut self) {
        let last = if self.may_only_end() { LAST_EPOCH } else { self.producer.epoch.min(LAST_EPOCH) };
        (self.producer.epoch, self.started_by) = (last + 1, None);
        if let Some(Transaction { news, .. }) = self.open() {
            (news.outcome, news.producer.epoch) = (Some(Outcome::Aborted), news.producer.epoch + 1);
            self.outcome = Some(Outcome::Aborted);
        }
    }

    /// The same, and its next holder gets a new producer id.
    fn retire_producer(&mut self) {
        self.fence();
        self.producer.epoch = LAST_EPOCH + 1;
    }

    /// Whether a move has fenced its producer, and has left it its transaction. Any other fence aborts that, or takes the last epoch.
    fn may_only_end(&self) -> bool {
        self.started_by.is_none()
            && self.producer.epoch <= LAST_EPOCH
            && self.outcome != Some(Outcome::Aborted)
    }

    fn heed_from(&mut self, producer: Producer, stamp: Stamp) -> Result<(), Error> {
        if producer != self.producer || self.started_by.is_none() {
            marks::reached("a transactional producer was fenced");
            return Err(Error::Fenced);
        }
        self.heed(stamp)
    }

    /// A copy of the latest request is heeded again, which changes nothing.
    fn heed(&mut self, stamp: Stamp) -> Result<(), Error> {
        if stamp < self.stamp {
            marks::reached("a transaction's request came after a later one");
            return Err(Error::Superseded);
        }
        self.stamp = stamp;
        Ok(())
    }

    fn summary(&self) -> Summary {
        let latest = self.unfinished.back();
        let (began_at, outcome) =
            (latest.map(|it| it.began_at), latest.map_or(self.outcome, |it| it.news.outcome));
        Summary { producer: self.producer, timeout: self.timeout, began_at, outcome }
    }

    fn bytes_in_groups(&self) -> usize {
        self.unfinished.iter().map(|it| it.participants.groups.len() * ENTRY_BYTES).sum()
    }

    fn bytes(&self, name: &str) -> usize {
        let of_name = |name: &String| NAME_BYTES + name.len();
        let of_transaction =
            |Transaction { participants: Participants { topics, groups }, .. }: &Transaction| {
                let topics = topics.values().map(|(name, slots)| of_name(name) + slots.len() * SLOT_BYTES);
                TRANSACTION_BYTES + topics.chain(groups.iter().map(of_name)).sum::<usize>()
            };
        let guard: usize = match &self.guard {
            Guard::Maker(Rights::All) => 0,
            Guard::Maker(Rights::Only(topics) | Rights::Matching(topics)) => topics.iter().map(of_name).sum(),
            Guard::Written(topics) => topics.iter().map(of_name).sum(),
        };
        ID_BYTES + name.len() + guard + self.unfinished.iter().map(of_transaction).sum::<usize>()
    }
}

impl Guard {
    const NOBODYS: Self = Self::Written(BTreeSet::new());

    fn admits(&self, rights: &Rights) -> bool {
        match self {
            Self::Maker(Rights::All) => *rights == Rights::All,
            Self::Maker(Rights::Only(topics) | Rights::Matching(topics)) => {
                topics.iter().all(|topic| rights.cover(topic))
            }
            Self::Written(topics) => topics.iter().all(|topic| rights.cover(topic)),
        }
    }

    fn add(&mut self, topic: &str) {
        match self {
            Self::Maker(_) => *self = Self::Written([topic.into()].into()),
            Self::Written(topics) if topics.contains(topic) => {}
            Self::Written(topics) => _ = topics.insert(topic.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::kafka_transaction::Action;

    use super::*;

    /// The folders may be a backup's, and the commit be that of a later transaction which they lack.
    #[test]
    fn a_move_leaves_no_earlier_commit_to_be_repeated() {
        let (mut ids, request, room) =
            (Ids::default(), Request::new("sink", Action::Describe), (Rules::Shares, 1 << 20));
        let init = Init { nonce: Nonce(1), spare_id: 7, former: None, timeout: EXPIRY };
        let (stamp, producer) = (|seq| Stamp { seq, ..Stamp::default() }, Producer { id: 7, epoch: 0 });
        ids.init(&request, (stamp(1), init), room).unwrap();
        ids.add(&request, (stamp(2), producer), &Participants::default(), room).unwrap();
        ids.end(&request, (stamp(3), producer), Outcome::Committed).unwrap();
        ids.go_on_after_a_move();
        assert_eq!(ids.end(&request, (stamp(9), producer), Outcome::Committed), Err(Error::Fenced));
    }

    #[test]
    fn a_producer_that_takes_an_epoch_at_each_abort_needs_an_id_only_when_its_epochs_run_out() {
        let (mut ids, request, room) =
            (Ids::default(), Request::new("sink", Action::Describe), (Rules::Shares, 1 << 20));
        let (mut stamp, mut former, mut spares) = (Stamp::default(), None, 7..);
        for abort in 0..=1 << 15 {
            let mut init = Init { nonce: Nonce(abort), spare_id: Init::NO_SPARE_ID, former, timeout: EXPIRY };
            if !ids.has_a_next_epoch("sink") {
                assert_eq!(ids.init(&request, (stamp.take(), init), room), Ok(Answer::Wait));
                init.spare_id = spares.next().unwrap();
            }
            let epochs = u64::from(LAST_EPOCH) + 1;
            let producer = Producer { id: 7 + abort / epochs, epoch: (abort % epochs) as u16 };
            // A retry has another nonce, and perhaps another spare.
            for init in [init, Init { nonce: Nonce(!abort), spare_id: 99, ..init }]
                .iter()
                .take(1 + former.iter().len())
            {
                assert_eq!(ids.init(&request, (stamp.take(), *init), room), Ok(Answer::Producer(producer)));
            }
            let transaction = ids.next_transaction(0);
            ids.add(&request, (stamp.take(), producer), &Participants::default(), room).unwrap();
            assert_eq!(ids.end(&request, (stamp.take(), producer), Outcome::Aborted), Ok(Answer::Done));
            assert_eq!(ids.finish("sink", transaction), Some(Outcome::Aborted));
            former = Some(producer);
        }
        assert_eq!(spares.start, 9);
    }
}
