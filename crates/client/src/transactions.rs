//! Kafka's transactions, for the gateways: asking their coordinators, and telling which records count.

use std::collections::BTreeMap;
use std::task::Poll;

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::kafka_transaction::{self, Action, Answer, Summary};
use tidelog_protocol::wire::{GroupRequest, GroupResponse, Refusal, Request, Response};
use tidelog_protocol::{HashRange, Instant, Now, Offset, SavedRecord, Slots, Stream};

use crate::machine::{Doubt, Endpoints, Screen, Verdict, Verdicts};
use crate::{Admin, Client, Driver, Error};

impl Admin {
    /// Asks anything of the coordinator of a transactional id, or of a group. The inner result is that one's answer.
    pub async fn ask_about_transaction(
        &self,
        name: &str,
        action: Action,
    ) -> Result<Result<Answer, kafka_transaction::Error>, Error> {
        self.ask_shard(kafka_transaction::Request::new(name, action)).await
    }

    /// Every transactional id that is open to these credentials.
    pub async fn transactional_ids(&self) -> Result<Vec<(String, Summary)>, Error> {
        let mut all = Vec::new();
        for shard in 0.. {
            let request =
                kafka_transaction::Request { shard, ..kafka_transaction::Request::new("", Action::List) };
            let Ok(Answer::Listing(ids, shards)) = self.ask_shard(request).await? else {
                return Err(Error::Protocol);
            };
            all.extend(ids);
            if shard + 1 >= shards {
                break;
            }
        }
        Ok(all)
    }

    /// Aborts what a transactional id has open, fences its producer, and lets any credential take it. It takes `admin` on all streams.
    pub async fn free_transactional_id(&self, name: &str) -> Result<(), Error> {
        let Ok(Answer::Description(summary, _)) = self.ask_about_transaction(name, Action::Describe).await?
        else {
            let why =
                format!("there is no transactional id `{name}`: `kafka-transactions list` lists them all");
            return Err(Refusal::NotFound(why).into());
        };
        // The coordinator refuses it only if it has forgotten the id meanwhile.
        self.ask_about_transaction(name, Action::Free(summary.producer.id)).await.map(drop)
    }

    /// Names the transactions that have undecided records in these hashes of a stream, if any have, for a read that has waited there.
    pub(crate) async fn describe_open_transactions(
        &self,
        stream: &str,
        range: HashRange,
    ) -> Result<Option<String>, Error> {
        const MOST_NAMED: usize = 4;
        let description = self.describe(stream, false).await?;
        let Some(slots) = description.stream.hash.slots() else { return Ok(None) };
        let mut open = BTreeMap::new();
        for partition in
            description.partitions.iter().map(|it| &it.partition).filter(|it| it.range.overlaps(range))
        {
            let Response::SlotLedgers(.., ledgers) =
                self.call(Request::SlotLedgers(partition.id, Offset::MAX)).await?
            else {
                return Err(Error::Protocol);
            };
            for (slot, ledger) in ledgers.into_iter().filter(|(slot, _)| slots.range(*slot).overlaps(range)) {
                open.extend(
                    ledger.open.iter().filter_map(|it| Some((it.id, (it.producer.id, slot, it.first?)))),
                );
            }
        }
        if open.is_empty() {
            return Ok(None);
        }
        // These credentials may not be allowed to see them.
        let ids = self.transactional_ids().await.unwrap_or_default();
        let describe = |(producer, slot, first): &(u64, u32, u64)| {
            let id = ids.iter().find(|(_, it)| it.producer.id == *producer);
            let owner = id.map_or(format!("producer {producer}"), |(name, _)| {
                format!("transactional id `{}`", name.escape_debug())
            });
            format!("that of {owner}, from offset {first} of slot {slot}")
        };
        let named = Vec::from_iter(open.values().take(MOST_NAMED).map(describe)).join(", and ");
        Ok(Some(format!(
            "no record can be read behind an open transaction: {named}. Try again once it has ended, or abort it with \
             `tidelog group free-transactional-id`"
        )))
    }

    async fn ask_shard(
        &self,
        request: kafka_transaction::Request,
    ) -> Result<Result<Answer, kafka_transaction::Error>, Error> {
        match self.ask_group(GroupRequest::Transaction(request.into())).await? {
            GroupResponse::Transaction(answer) => Ok(answer),
            _ => Err(Error::Protocol),
        }
    }
}

/// Tells which of a topic's records count, for a gateway that reads pages by itself. A [`Reader`](crate::Reader) needs none.
#[derive(Debug)]
pub struct TransactionScreen {
    slots: Slots,
    driver: Driver<Asking>,
}

#[derive(Debug)]
struct Asking {
    endpoints: Endpoints,
    verdicts: Verdicts,
    failure: Option<Error>,
}

impl Client {
    /// One with connections of its own, unless the stream is not a topic.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn transaction_screen(&self, topic: &Stream) -> Option<TransactionScreen> {
        let slots = topic.hash.slots()?;
        let asking =
            Asking { endpoints: self.endpoints(), verdicts: Verdicts::new(topic, slots), failure: None };
        Some(TransactionScreen { slots, driver: Driver::spawn(self, asking) })
    }
}

impl TransactionScreen {
    /// Has a [`Screen`] go through some of a partition's records, up to the first whose transaction is open. It waits out any outage.
    pub async fn pass<'a>(
        &mut self,
        mut records: &[SavedRecord<'a>],
        mut give: impl FnMut(SavedRecord<'a>),
    ) -> Result<Option<Doubt>, Error> {
        let mut screen = Screen::new(Some(self.slots));
        records.iter().for_each(|saved| screen.on_arrival(saved));
        self.driver.with(|it, _| it.verdicts.forget_open());
        let poll = |Asking { verdicts, failure, .. }: &mut Asking, _| {
            failure.take().map_or(Ok(()), Err)?;
            let stop = screen.pass(records.iter().copied(), |it| verdicts.outcome_of(it), &mut give).stop;
            let Some(doubt) = stop.filter(|it| verdicts.of(*it) != Verdict::Open) else {
                verdicts.want_nothing();
                return Poll::Ready(Ok(stop));
            };
            records = &records[records.partition_point(|saved| saved.offset < doubt.offset)..];
            verdicts.want(doubt, true);
            Poll::Pending
        };
        self.driver.poll(poll, |it, _| it.verdicts.wants_turn()).await
    }
}

impl Endpoint for Asking {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, Now { instant: now, .. }: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        if let Some(frame) = self.endpoints.receive(now, conn, body, net) {
            self.verdicts.on_frame(now, conn, frame, &mut self.endpoints, net);
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.endpoints.on_closed(now, conn, net);
    }

    fn turn(&mut self, Now { instant: now, .. }: Now, net: &mut dyn Network) -> Instant {
        if self.endpoints.take_changed() {
            self.verdicts.on_connections_changed(&self.endpoints);
        }
        let due = self.verdicts.turn(now, &mut self.endpoints, net).unwrap_or_else(|error| {
            self.failure = Some(error);
            now
        });
        due.min(self.endpoints.tend_reads(now, net))
    }
}
