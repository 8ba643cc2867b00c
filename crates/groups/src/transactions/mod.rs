//! Kafka's transactions. They share the shards, the log and the coordinator of the groups.
//!
//! - [`ids`] is the replicated state of each transactional id. A transaction is decided by one step there.
//! - [`courier`] lives on the shard's leader. It tells each participant when a transaction begins and how it has ended.
//! - [`staged`] is a group's side, in the group's own shard: the offsets that wait for a decision.
//! - [`commits`] names the transactions that have committed, for catalogues, and for a slot that has lost its marker.
//! - [`remains`] is what is left of ids and of groups' producers when room is short.

mod commits;
mod courier;
mod ids;
mod remains;
mod staged;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::MAX_NAME_BYTES;
use tidelog_protocol::wire::kafka_group::{self, Ticket};
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, Error, MAX_TIMEOUT, Request};
use tidelog_protocol::{Numbered, Outcome, Timestamp, TransactionId, TransactionRun, codec};

use crate::kafka::KafkaGroups;
use crate::shard::{BYTES_PER_RUN, Rules};
pub use commits::MOST_RUNS_OF_COMMITS;
pub(crate) use courier::Courier;
pub use courier::{Addressee, Receipt, Whereabouts};
use ids::Ids;
pub use remains::Remains;
use staged::Staged;
pub(crate) use staged::StagedOffset;

const MAX_ID_BYTES: usize = 1 << 10;
const MAX_REQUEST_BYTES: usize = 1 << 20;

/// All that one shard has of transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub struct Transactions {
    ids: Ids,
    pub(crate) staged: Staged,
    #[number(1)]
    pub(crate) remains: Remains,
}

/// A step that the coordinator takes by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Chore {
    /// This transactional id's transaction has been open for its timeout.
    TimeOut(String, TransactionId),
    /// Every participant has saved its outcome.
    Finish(String, TransactionId),
    /// These ids are forgotten, unless they have been used after the time given.
    Forget(Vec<(String, Timestamp)>),
    /// Groups forget the producers that have staged nothing since this time.
    Sweep(Timestamp),
}

/// Refuses what no state would accept, before it takes up room in the log.
pub(crate) fn vet(request: &Request) -> Result<(), Error> {
    let is_group = |name: &String| (1..=MAX_NAME_BYTES).contains(&name.len());
    let bad_group = Err(Error::Group(kafka_group::Error::InvalidGroupId));
    match &request.action {
        Action::List => Ok(()),
        Action::Stage(..) if !is_group(&request.name) => bad_group,
        Action::Add(.., participants) if !participants.groups.iter().all(is_group) => bad_group,
        _ if !(1..=MAX_ID_BYTES).contains(&request.name.len()) => Err(Error::InvalidRequest),
        _ if codec::encoded_bytes(request) > MAX_REQUEST_BYTES => Err(Error::InvalidRequest),
        Action::Init(_, init) if init.timeout.is_zero() || init.timeout > MAX_TIMEOUT => {
            Err(Error::InvalidTimeout)
        }
        _ => Ok(()),
    }
}

impl Transactions {
    /// Those that have committed, though some of their slots or groups may not have heard. Each comes with its groups.
    pub fn untold_commits(&self) -> Vec<(TransactionId, Vec<String>)> {
        self.ids.untold_commits().collect()
    }

    /// Those that have committed, and been told to all, as far back as it remembers.
    pub fn finished_commits(&self) -> impl Iterator<Item = TransactionRun> {
        self.remains.finished_commits.runs()
    }

    /// Both kinds.
    pub(crate) fn all_commits(&self) -> Vec<TransactionRun> {
        self.finished_commits().chain(self.ids.untold_commits().map(|(id, _)| id.into())).collect()
    }

    /// Those that are open, and all that it has yet to begin. None of these has a serial number up to `first_fence`.
    pub(crate) fn undecided(&self, shard: u32, first_fence: u64) -> Vec<TransactionRun> {
        let next = self.ids.next_transaction(shard).max(TransactionId::new(shard, first_fence + 1));
        self.ids.open().map(Into::into).chain([TransactionRun::from_now_on(next)]).collect()
    }

    /// These committed in the cluster that this one is restored from. A slot asks about those whose markers it lacks.
    pub(crate) fn inherit(&mut self, committed: &[TransactionRun]) {
        committed.iter().for_each(|run| self.remains.finished_commits.insert(*run));
    }

    /// Whether this transactional id can start again without a new producer id.
    pub fn has_a_next_epoch(&self, name: &str) -> bool {
        self.ids.has_a_next_epoch(name)
    }

    /// Whether the shard has ever had one.
    pub fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    /// Works out what a snapshot leaves out.
    pub fn recount(&mut self) {
        self.ids.recount();
        self.staged.recount();
    }

    /// Does `request`, whose place in the log is `now`. A question gets no answer here, since only the leader needs that.
    pub(crate) fn apply(
        &mut self,
        (now, rules, room): (Ticket, Rules, usize),
        request: &Request,
        groups: &mut KafkaGroups,
    ) -> Option<Result<Answer, Error>> {
        if rules >= Rules::Shares && matches!(request.action, Action::Add(..)) {
            self.remains.holders_from.get_or_insert(self.ids.next_transaction(request.shard));
        }
        Some(match &request.action {
            Action::Describe | Action::DescribeOwn | Action::List => return None,
            Action::TakeTicket => Ok(Answer::Ticket(now)),
            // No ticket could ever pass such a stamp, and a group would hand it on to all its shard's new producers.
            Action::Init(stamp, _)
            | Action::Add(stamp, ..)
            | Action::End(stamp, ..)
            | Action::Stage(stamp, ..)
                if stamp.ticket > now && rules >= Rules::Shares =>
            {
                Err(Error::Superseded)
            }
            Action::Init(stamp, init) => self.ids.init(request, (*stamp, *init), (rules, room)),
            Action::Add(stamp, producer, more) => {
                self.ids.add(request, (*stamp, *producer), more, (rules, room))
            }
            Action::End(_, producer, Outcome::Committed)
                if !self.ids.has(&request.name, *producer) && self.remains.has_committed(*producer) =>
            {
                Ok(Answer::Done)
            }
            Action::End(stamp, producer, outcome) => self.ids.end(request, (*stamp, *producer), *outcome),
            Action::Free(producer_id) => self.ids.free(request, *producer_id),
            Action::Stage(stamp, producer, speaker, offsets) => self.staged.stage(
                (now, rules, room),
                request,
                (*stamp, *producer),
                (speaker.as_ref(), offsets),
                groups,
            ),
            Action::Notify(notice) => self.staged.hear(request, (*notice, None), &self.remains, groups),
            Action::NotifyAt(notice, date) => {
                let answer = self.staged.hear(request, (*notice, Some(*date)), &self.remains, groups);
                if let Some(news) = notice.news.filter(|news| news.outcome.is_some()) {
                    self.remains.note_end(news.transaction, *date);
                    self.staged.shed(room, &mut self.remains);
                }
                answer
            }
        })
    }

    pub(crate) fn answer(&self, request: &Request, shards: u32) -> Result<Answer, Error> {
        match request.action {
            Action::List => Ok(Answer::Listing(self.ids.list(&request.rights), shards)),
            Action::DescribeOwn if self.ids.is_anothers(request, self.remains.holders_from) => {
                Err(Error::Unauthorized)
            }
            _ => self.ids.describe(request),
        }
    }

    /// One that it has forgotten, or lost with its history, counts as aborted.
    fn outcome_once_finished(&self, transaction: TransactionId) -> Option<Outcome> {
        if self.remains.finished_commits.contains(transaction) {
            tidelog_protocol::marks::reached("a slot was told of a commit that it had lost");
            return Some(Outcome::Committed);
        }
        (!self.ids.is_unfinished(transaction)).then_some(Outcome::Aborted)
    }

    /// About how many bytes `request` walks or is answered with, besides its own.
    pub(crate) fn overhead_of(&self, request: &Request) -> usize {
        match request.action {
            Action::List => self.ids.bytes(),
            Action::End(_, producer, _) if !self.ids.has(&request.name, producer) => self.remains.commits(),
            Action::Stage(_, producer, ..) => {
                self.staged.walked_for(&request.name, producer.id) * BYTES_PER_RUN
            }
            _ => self.ids.bytes_of(&request.name),
        }
    }

    pub(crate) fn do_chore(&mut self, chore: &Chore, rules: Rules, room: usize) {
        match chore {
            Chore::TimeOut(name, transaction) => self.ids.time_out(name, *transaction),
            Chore::Finish(name, transaction) => {
                if self.ids.finish(name, *transaction) == Some(Outcome::Committed) && rules >= Rules::Shares {
                    self.remains.finished_commits.insert((*transaction).into());
                }
            }
            Chore::Forget(names) => {
                for (name, used_at) in names {
                    let committer = self.ids.forget(name, *used_at).filter(|_| rules >= Rules::Shares);
                    committer.into_iter().for_each(|(maker, it)| self.remains.note_commit(maker, it, room));
                }
            }
            Chore::Sweep(idle_since) => self.staged.sweep(*idle_since),
        }
    }

    /// The cluster goes on after a loss, so any shard may have forgotten what it decided.
    /// Every producer is fenced, and what is undecided is aborted. Staged offsets wait for their own coordinator, which may have committed.
    pub(crate) fn begin_history(&mut self) {
        self.ids.begin_history();
    }

    /// The cluster's folders have been moved, and have lost nothing. Every producer is fenced, but may still end its open transaction.
    /// One that commits in two phases, as Flink does, has counted on that ever since its writes were answered.
    pub(crate) fn go_on_after_a_move(&mut self) {
        self.ids.go_on_after_a_move();
    }

    /// Gives no transaction a serial number below `first`.
    pub(crate) fn number_from(&mut self, first: u64) {
        self.ids.number_from(first);
    }
}
