//! Tells each transaction's participants that it has begun, and then how it has ended.
//!
//! It works only from committed state, and a notice may be repeated. So a new leader simply tells everything that is unfinished
//! again. One id's transactions are told strictly one after another, since a producer's batch does not say which it is of.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, IDLE_TIMEOUT, REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, News, Notice, Request};
use tidelog_protocol::wire::{Call, CallId, GroupResponse};
use tidelog_protocol::{Instant, Now, PartitionId, StreamId, Timestamp, TransactionId, marks};

use super::{Chore, Transactions};
use crate::Order;

/// A call waits for participants no longer than this, or its caller would take it for lost.
const LONGEST_HOLD: Duration = ACK_TIMEOUT.saturating_sub(RETRY);
const BETWEEN_SWEEPS: Duration = Duration::from_secs(10);
/// Nothing is forgotten until the wall clock has kept pace for this long. Whatever was used meanwhile has been dated by it too.
const LEAST_STEADINESS: Duration = Duration::from_mins(10);
/// It has jumped if it is this far from the monotonic one.
const LEAST_JUMP: Duration = Duration::from_mins(1);
/// A group remembers a producer for this long after its last transaction.
const GROUPS_MEMORY: Duration = Duration::from_mins(15);

/// Where a notice goes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Addressee {
    /// To a partition, for these of its topic's slots.
    Slots(StreamId, PartitionId, Vec<u32>),
    /// To the coordinator of the group of this name.
    Group(String),
}

/// What the node's map says of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// This partition has it.
    At(PartitionId),
    /// Its topic has certainly been deleted, or has no such slot.
    Gone,
    /// The map is behind.
    Unknown,
}

/// What came of a notice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Receipt {
    /// A majority has saved it.
    Saved,
    /// The partition is sealed, and these have its slots.
    Sealed(Vec<(Range<u32>, PartitionId)>),
    /// A slot had this transaction open at a loss, and takes the notice only once it knows how that has ended. It has
    /// an outcome if the node knows that already.
    Question(News),
    /// Nothing, perhaps.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Participant {
    Slot(StreamId, u32),
    Group(String),
}

#[derive(Debug, Default)]
pub(crate) struct Courier {
    /// By transactional id. The one without a name spreads a floor.
    errands: BTreeMap<String, Errand>,
    due: BTreeSet<(Instant, String)>,
    /// By their calls, which rise with time.
    sent: BTreeMap<CallId, Sent>,
    last_call: u64,
    /// To slots' questions. Each is sent once, since a slot that misses one asks again.
    answers: Vec<(Addressee, News)>,
    /// The children of sealed partitions, which the map may not show for as long as the metadata group is down.
    children: BTreeMap<PartitionId, Vec<(Range<u32>, PartitionId)>>,
    /// The floor that shows the orphans of a loss for what they are, while that is being spread.
    above_orphans: TransactionId,
    /// They wait until then for a request to share an entry with.
    chores: (Vec<Chore>, Instant),
    sweep_at: Instant,
    /// The two clocks when it took office, or when the wall clock was last found to have jumped.
    steady_since: Option<(Instant, Timestamp)>,
}

#[derive(Debug, Default)]
struct Errand {
    /// What is being told.
    news: Option<News>,
    since: Instant,
    /// Each with when it is next to be sent the notice.
    untold: BTreeMap<Participant, Instant>,
    told: BTreeSet<Participant>,
    /// The transactions up to this one have been told to the end, though the log may not say so yet.
    finished: TransactionId,
    /// When the open transaction times out. A new leader starts that timer afresh.
    deadline: Option<(TransactionId, Instant)>,
    /// The answers that wait until all are told, and when each stops waiting.
    held: Vec<(Call, Answer, Instant)>,
    due_at: Option<Instant>,
}

#[derive(Debug)]
struct Sent {
    name: String,
    news: Option<News>,
    to: Addressee,
    at: Instant,
}

impl Courier {
    pub fn new(now: Instant, state: &Transactions) -> Self {
        // An answer to an earlier term's call must not pass for one to this term's.
        let mut courier = Self { last_call: now.0 << 8, ..Self::default() };
        courier.follow_all(now, state);
        courier
    }

    pub fn follow_all(&mut self, now: Instant, state: &Transactions) {
        state.ids.with_unfinished().for_each(|name| self.follow(now, name, state));
    }

    /// After a loss, these topics, with so many slots, and the shards of these groups may have *orphans*: open transactions that this
    /// shard has finished or forgotten. It numbers none below `first` from now on.
    pub fn abort_orphans(
        &mut self,
        now: Instant,
        (first, state): (TransactionId, &Transactions),
        topics: impl Iterator<Item = (StreamId, u32)>,
        groups: Vec<String>,
    ) {
        let slots = topics
            .flat_map(|(stream, count)| (0..count).map(move |slot| (Participant::Slot(stream, slot), now)));
        let untold = slots.chain(groups.into_iter().map(|it| (Participant::Group(it), now))).collect();
        self.errands.insert(String::new(), Errand { since: now, untold, ..Errand::default() });
        // Their answers would be for a lower floor.
        self.sent.retain(|_, sent| !sent.name.is_empty());
        self.above_orphans = first.max(state.ids.next_transaction(first.shard()));
        self.look_at("", now);
    }

    /// A request has been done. Gives its answer back, unless that must wait for participants.
    pub fn on_done(
        &mut self,
        now: Instant,
        (call, request): (Call, &Request),
        answer: Answer,
        state: &Transactions,
    ) -> Option<Answer> {
        if !matches!(request.action, Action::Init(..) | Action::Add(..) | Action::End(..) | Action::Free(_)) {
            return Some(answer);
        }
        self.follow(now, &request.name, state);
        match self.errands.get_mut(&request.name).filter(|_| !matches!(request.action, Action::End(..))) {
            Some(errand) => errand.held.push((call, answer, now + LONGEST_HOLD)),
            None => return Some(answer),
        }
        None
    }

    /// Brings an id's errand into line with the state.
    pub fn follow(&mut self, now: Instant, name: &str, state: &Transactions) {
        let Some(id) = state.ids.get(name) else { return };
        let errand = self.errands.entry(name.into()).or_default();
        let open = id.unfinished.back().map(|it| it.news).filter(|news| news.outcome.is_none());
        errand.deadline = open.map(|News { transaction, .. }| {
            errand
                .deadline
                .filter(|(timed, _)| *timed == transaction)
                .unwrap_or((transaction, now + id.timeout))
        });
        for transaction in &id.unfinished {
            let news = transaction.news;
            if news.transaction <= errand.finished {
                continue;
            }
            if errand.news.replace(news) != Some(news) {
                (errand.since, errand.untold, errand.told) = (now, BTreeMap::new(), BTreeSet::new());
            }
            let topics = transaction.participants.topics.iter();
            let slots = topics
                .flat_map(|(stream, (_, slots))| slots.iter().map(|slot| Participant::Slot(*stream, *slot)));
            let groups = transaction.participants.groups.iter().cloned().map(Participant::Group);
            for participant in slots.chain(groups).filter(|it| !errand.told.contains(it)) {
                errand.untold.entry(participant).or_insert(now);
            }
            if news.outcome.is_none() || !errand.untold.is_empty() {
                break;
            }
            errand.finished = news.transaction;
            if self.chores.0.is_empty() {
                self.chores.1 = now + ACK_TIMEOUT;
            }
            self.chores.0.push(Chore::Finish(name.into(), news.transaction));
        }
        self.look_at(name, now);
    }

    pub fn on_receipt(&mut self, now: Instant, call: CallId, receipt: Receipt, state: &Transactions) {
        let Some(Sent { name, news, to, .. }) = self.sent.remove(&call) else { return };
        let Some(errand) = self.errands.get_mut(&name).filter(|errand| errand.news == news) else { return };
        let again_at = match (receipt, &to) {
            (Receipt::Saved, _) => None,
            (Receipt::Sealed(children), Addressee::Slots(_, parent, _)) if !children.is_empty() => {
                marks::reached("a transaction's notice followed a reshard");
                self.children.insert(*parent, children);
                Some(now)
            }
            (Receipt::Question(asked), _) => {
                let answer = asked
                    .outcome
                    .or_else(|| state.outcome_once_finished(asked.transaction))
                    .map(|it| News { outcome: Some(it), ..asked });
                self.answers.extend(answer.map(|it| (to.clone(), it)));
                Some(now + RETRY)
            }
            _ => Some(now + RETRY),
        };
        let participants = match to {
            Addressee::Slots(stream, _, slots) => {
                slots.into_iter().map(|it| Participant::Slot(stream, it)).collect()
            }
            Addressee::Group(group) => vec![Participant::Group(group)],
        };
        for participant in participants {
            if let Some(again_at) = again_at {
                errand.untold.entry(participant).and_modify(|at| *at = again_at.min(*at));
            } else if errand.untold.remove(&participant).is_some() {
                errand.told.insert(participant);
            }
        }
        if errand.untold.is_empty() {
            self.follow(now, &name, state);
        }
        again_at.into_iter().for_each(|at| self.look_at(&name, at));
    }

    /// The chores that should go in the next entry. They all do if there will be one anyway.
    pub fn take_chores(&mut self, now: Instant, has_company: bool) -> Vec<Chore> {
        if has_company || self.chores.1 <= now { std::mem::take(&mut self.chores.0) } else { Vec::new() }
    }

    /// Sends and answers what is due.
    pub fn turn(
        &mut self,
        Now { instant: now, wall }: Now,
        (state, room): (&Transactions, usize),
        locate: &dyn Fn(StreamId, u32) -> Whereabouts,
        orders: &mut Vec<Order>,
    ) {
        for (to, news) in self.answers.drain(..) {
            self.last_call += 1;
            let [call, floor] =
                [self.last_call, 0].map(|it| TransactionId::new(news.transaction.shard(), it));
            orders.push(Order::Notify(CallId(call.0), to, Notice { floor, news: Some(news) }));
        }
        while self.due.first().is_some_and(|(at, _)| *at <= now)
            && let Some((_, name)) = self.due.pop_first()
        {
            self.errands.entry(name.clone()).and_modify(|errand| errand.due_at = None);
            self.send(now, &name, state, locate, orders);
            self.settle(now, &name, orders);
        }
        while let Some(oldest) = self.sent.first_entry().filter(|it| now - it.get().at >= IDLE_TIMEOUT) {
            oldest.remove();
        }
        if self.sweep_at <= now {
            self.sweep_at = now + BETWEEN_SWEEPS;
            self.sweep(Now { instant: now, wall }, state, room);
        }
    }

    pub fn wake_at(&self, state: &Transactions) -> Instant {
        let chores = (!self.chores.0.is_empty()).then_some(self.chores.1);
        let sweep = (!state.ids.is_empty() || !state.staged.is_empty()).then_some(self.sweep_at);
        [self.due.first().map(|(at, _)| *at), chores, sweep]
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(Instant::NEVER)
    }

    fn send(
        &mut self,
        now: Instant,
        name: &str,
        state: &Transactions,
        locate: &dyn Fn(StreamId, u32) -> Whereabouts,
        orders: &mut Vec<Order>,
    ) {
        let Some(errand) = self.errands.get_mut(name).filter(|it| !it.untold.is_empty()) else { return };
        let (news, floor) = (errand.news, state.ids.oldest_unfinished().unwrap_or(self.above_orphans));
        let again_at = now + (now - errand.since).clamp(ACK_TIMEOUT, REQUEST_TIMEOUT);
        let (mut slots, mut addressees) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        errand.untold.retain(|participant, at| {
            if *at > now {
                return true;
            }
            *at = again_at;
            match *participant {
                _ if news.is_none() && floor < self.above_orphans => {}
                Participant::Group(ref group) => addressees.push(Addressee::Group(group.clone())),
                Participant::Slot(stream, slot) => match locate(stream, slot) {
                    Whereabouts::At(mapped) => {
                        slots.entry((stream, latest(&self.children, mapped, slot))).or_default().push(slot)
                    }
                    Whereabouts::Gone => {
                        errand.told.insert(participant.clone());
                        return false;
                    }
                    Whereabouts::Unknown => *at = now + RETRY,
                },
            }
            true
        });
        if errand.untold.is_empty() {
            self.follow(now, name, state);
        }
        addressees.extend(
            slots.into_iter().map(|((stream, partition), slots)| Addressee::Slots(stream, partition, slots)),
        );
        for to in addressees {
            self.last_call += 1;
            let call = CallId(TransactionId::new(floor.shard(), self.last_call).0);
            orders.push(Order::Notify(call, to.clone(), Notice { floor, news }));
            self.sent.insert(call, Sent { name: name.into(), news, to, at: now });
        }
    }

    /// Gives the answers that need wait no longer, times the transaction out, and plans the next look.
    fn settle(&mut self, now: Instant, name: &str, orders: &mut Vec<Order>) {
        let Some(errand) = self.errands.get_mut(name) else { return };
        let are_all_told = errand.untold.is_empty();
        for (call, answer, _) in errand.held.extract_if(.., |(.., until)| are_all_told || *until <= now) {
            let answer = if are_all_told { answer } else { Answer::Wait };
            orders.push(Order::Reply(call, Ok(GroupResponse::Transaction(Ok(answer)))));
        }
        if let Some((transaction, deadline)) = errand.deadline.as_mut().filter(|(_, at)| *at <= now) {
            tracing::info!(transactional_id = name, "a Kafka transaction has timed out, and is aborted");
            *deadline = Instant::NEVER;
            self.chores.0.push(Chore::TimeOut(name.into(), *transaction));
            self.chores.1 = now;
        }
        let times = errand.untold.values().copied().chain(errand.held.iter().map(|(.., until)| *until));
        match times.chain(errand.deadline.map(|(_, at)| at)).min() {
            Some(at) => self.look_at(name, at),
            // Until the log says that they are finished, only the errand does.
            None if errand.due_at.is_none() && now - errand.since >= IDLE_TIMEOUT => {
                _ = self.errands.remove(name)
            }
            None => self.look_at(name, now + IDLE_TIMEOUT),
        }
    }

    fn sweep(&mut self, Now { instant: now, wall }: Now, state: &Transactions, room: usize) {
        self.children.clear();
        self.steady_since.take_if(|(then, was)| {
            let expected = *was + (now - *then);
            (wall - expected).max(expected - wall) >= LEAST_JUMP
        });
        if now - self.steady_since.get_or_insert((now, wall)).0 < LEAST_STEADINESS {
            return;
        }
        let idle_since = Timestamp(wall.0.saturating_sub(GROUPS_MEMORY.as_millis() as u64));
        let expired = Some(state.ids.expired(wall, room)).filter(|it| !it.is_empty());
        self.chores.0.extend(expired.map(Chore::Forget));
        self.chores.0.extend(state.staged.needs_sweep(idle_since).then_some(Chore::Sweep(idle_since)));
    }

    fn look_at(&mut self, name: &str, at: Instant) {
        if let Some(errand) = self.errands.get_mut(name).filter(|it| it.due_at.is_none_or(|due| at < due)) {
            errand.due_at.replace(at).map(|later| self.due.remove(&(later, name.into())));
            self.due.insert((at, name.into()));
        }
    }
}

/// The latest descendant of `partition` that is known to have `slot`.
fn latest(
    children: &BTreeMap<PartitionId, Vec<(Range<u32>, PartitionId)>>,
    partition: PartitionId,
    slot: u32,
) -> PartitionId {
    let child = |parent: &PartitionId| {
        let mut all = children.get(parent)?.iter();
        all.find(|(slots, child)| slots.contains(&slot) && child > parent).map(|(_, child)| *child)
    };
    std::iter::successors(Some(partition), child).last().unwrap_or(partition)
}
