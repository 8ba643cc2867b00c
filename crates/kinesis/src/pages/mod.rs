//! Reading a little of one partition.
//!
//! The client's reader follows a hash range through the lineage and reads ahead. A Kinesis consumer does
//! both for itself, so each of its requests is one short subscription, on a connection that they all share.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tidelog_client::machine::Endpoints;
use tidelog_client::{Client, Driver};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::{ClientFrame, NodeFrame, Push, Request, Subscription, SubscriptionId};
use tidelog_protocol::{Address, Instant, Located, Now, Offset, Page, Partition};
use tokio::sync::oneshot;

use crate::error::{Kind, Result};

/// A holder that answers pings may yet be far behind, or have a stuck disk.
const HOLDER_TIME: Duration = Duration::from_secs(2);
/// One that says that it is behind has this long left, in case it has the records.
const BEHIND_TIME: Duration = Duration::from_millis(50);
/// One that serves from the object store may be waiting for room or for a chunk, and says so if the store fails. To ask the next
/// would only fetch that chunk again.
const STORE_TIME: Duration = Duration::from_secs(15);
/// A subscription to the object store stays so long after its pages, so that its holder keeps the chunk for the next request.
const LINGER: Duration = Duration::from_secs(1);
/// A link that takes this long over one frame is thin, and its fetches get more time for as long as bytes come.
const SLOW_FRAME: Duration = Duration::from_millis(250);

/// What a fetch is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Read,
    /// To learn whether the holder serves. Its pages are emptied as they come, so it needs no room.
    Probe,
    /// For a step of a search, after which the next is elsewhere.
    Seek,
}

type Fetched = Result<Vec<Page>>;

pub(crate) struct Pages(Driver<Fetcher>);

impl Pages {
    pub fn new(client: &Client) -> Self {
        Self(Driver::spawn(client, Fetcher::new(client.endpoints())))
    }

    /// Puts first the holders that have not failed lately, and of those, the ones in this node's zone.
    pub fn rank(&self, mut located: Located) -> Located {
        self.0.with(|Fetcher { endpoints, .. }, now| {
            located
                .holders
                .sort_by_key(|it| (endpoints.score(now.instant, &it.address), !endpoints.is_near(&it.zone)))
        });
        located
    }

    /// Pages that begin at the first of `offsets`, which must be saved already. They go on until they cover
    /// them all or have `max_bytes`, and may have no records. There are none if no holder serves the partition. One that does is put first.
    /// It is an error if one has said that the partition's object or file is missing or damaged, and no other has served it.
    pub async fn fetch(
        &self,
        located: &mut Located,
        offsets: Range<Offset>,
        (max_bytes, purpose): (u32, Purpose),
    ) -> Fetched {
        let mut nothing = Ok(Vec::new());
        for at in 0..located.holders.len() {
            let holder = &located.holders[at].address;
            match self.fetch_from(holder, &located.partition, offsets.clone(), (max_bytes, purpose)).await {
                Ok(pages) if pages.is_empty() => {}
                Ok(pages) => {
                    located.holders.rotate_left(at);
                    return Ok(pages);
                }
                unreadable => nothing = unreadable,
            }
        }
        nothing
    }

    /// Returns once the partition may have a record at `offset`, or may have ended, and at the latest in a few seconds.
    pub async fn wait_for(&self, located: &Located, offset: Offset) {
        if let Some(holder) = located.holders.first() {
            _ = self
                .fetch_from(&holder.address, &located.partition, offset..offset + 1, (1, Purpose::Probe))
                .await;
        }
    }

    async fn fetch_from(
        &self,
        holder: &Address,
        partition: &Partition,
        offsets: Range<Offset>,
        (credit, purpose): (u32, Purpose),
    ) -> Fetched {
        let terms = Terms { until: offsets.end, purpose, is_released: partition.replicas.is_empty() };
        let Partition { id: partition, stream, range, .. } = *partition;
        let wanted = |id: SubscriptionId| Subscription {
            id: id.naming(stream),
            partition,
            range,
            from: offsets.start,
            credit,
            anchor: Default::default(),
            sieve: None,
        };
        let (id, pages) = self.0.with(|fetcher, now| fetcher.begin(now.instant, holder, wanted, terms));
        let _forget = Forget(&self.0, id);
        pages.await.unwrap_or(Ok(Vec::new()))
    }
}

/// Ends a fetch, even if its request is cancelled.
struct Forget<'a>(&'a Driver<Fetcher>, SubscriptionId);

impl Drop for Forget<'_> {
    fn drop(&mut self) {
        self.0.with(|fetcher, now| fetcher.forget(now.instant, self.1));
    }
}

struct Fetcher {
    endpoints: Endpoints,
    fetches: BTreeMap<SubscriptionId, Fetch>,
    unsubscribes: Vec<(ConnId, SubscriptionId)>,
    /// In the order in which they end.
    lingering: VecDeque<(Instant, ConnId, SubscriptionId)>,
    /// Since when part of a frame has been waiting for the rest.
    mid_frame: BTreeMap<ConnId, Instant>,
    last_id: u64,
}

#[derive(Clone, Copy)]
struct Terms {
    until: Offset,
    purpose: Purpose,
    is_released: bool,
}

struct Fetch {
    holder: Address,
    /// Its credit is what is left.
    subscription: Subscription,
    terms: Terms,
    deadline: Instant,
    /// Set once it has been asked for.
    conn: Option<ConnId>,
    shapes: tidelog_block::RememberedShapes,
    pages: Vec<Page>,
    unreadable: Option<String>,
    is_over: bool,
    /// It has been served, and its holder has been told that more will be wanted.
    lingers: bool,
    /// Thousands may be waiting, so each is woken only for its own pages.
    waiter: Option<oneshot::Sender<Fetched>>,
}

impl Fetcher {
    fn new(mut endpoints: Endpoints) -> Self {
        // So that it learns its cluster from its own node, and not from the first holder.
        endpoints.call(Request::Identify);
        let (fetches, unsubscribes, lingering, mid_frame) = Default::default();
        Self { endpoints, fetches, unsubscribes, lingering, mid_frame, last_id: 0 }
    }

    fn begin(
        &mut self,
        now: Instant,
        holder: &Address,
        wanted: impl FnOnce(SubscriptionId) -> Subscription,
        terms: Terms,
    ) -> (SubscriptionId, oneshot::Receiver<Fetched>) {
        self.last_id += 1;
        let patience = if terms.is_released { STORE_TIME } else { HOLDER_TIME };
        let subscription = wanted(SubscriptionId(self.last_id));
        let (id, holder, deadline) = (subscription.id, holder.clone(), now + patience);
        let (conn, shapes, pages, unreadable, is_over, lingers) = Default::default();
        let (waiter, answer) = oneshot::channel();
        let waiter = Some(waiter);
        self.fetches.insert(
            id,
            Fetch {
                holder,
                subscription,
                terms,
                deadline,
                conn,
                shapes,
                pages,
                unreadable,
                is_over,
                lingers,
                waiter,
            },
        );
        (id, answer)
    }

    fn on_push(&mut self, conn: ConnId, id: SubscriptionId, push: Push, net: &mut dyn Network) {
        let Some(fetch) = self.fetches.get_mut(&id).filter(|fetch| !fetch.is_over) else { return };
        fetch.on_push(push);
        let Terms { is_released, purpose, .. } = fetch.terms;
        if fetch.is_over && is_released && purpose != Purpose::Seek && !fetch.pages.is_empty() {
            // Without this it would be taken for a reader that only looks ahead.
            net.send(conn, &ClientFrame::Credit(id, 0));
            fetch.lingers = true;
        }
    }

    fn forget(&mut self, now: Instant, id: SubscriptionId) {
        match self.fetches.remove(&id) {
            Some(Fetch { conn: Some(conn), lingers: true, .. }) => {
                self.lingering.push_back((now + LINGER, conn, id))
            }
            Some(Fetch { conn: Some(conn), .. }) => self.unsubscribes.push((conn, id)),
            _ => {}
        }
    }
}

impl Fetch {
    fn on_page(&mut self, used_credit: u32, page: Page) {
        let credit = &mut self.subscription.credit;
        *credit = credit.saturating_sub(used_credit);
        self.is_over |= *credit == 0 || page.next >= self.terms.until;
        if page.next > page.from {
            let is_probe = self.terms.purpose == Purpose::Probe;
            self.pages.push(if is_probe { Page { bytes: Default::default(), ..page } } else { page });
        }
    }

    fn on_push(&mut self, push: Push) {
        match push {
            Push::Page(page) => self.on_page(page.bytes.len() as u32, page),
            Push::Parcel(parcel) => {
                match tidelog_block::open_parcel(&parcel, self.subscription.range, &mut self.shapes) {
                    Ok(page) => self.on_page(parcel.credit, page),
                    Err(_) => self.is_over = true,
                }
            }
            Push::Leader(_) | Push::Behind | Push::KeySeqsMayRepeat => {}
            Push::Finished(_) | Push::Elsewhere | Push::OtherHistory => self.is_over = true,
            Push::BadObject(name) => {
                let why = format!(
                    "the object {name} is missing or damaged: put an earlier version back in the object store"
                );
                (self.unreadable, self.is_over) = (Some(why), true)
            }
            Push::Torn => {
                (self.unreadable, self.is_over) =
                    (Some(tidelog_client::Error::TornTransactions.to_string()), true)
            }
            Push::Damaged => {
                let why =
                    "every copy of the shard's next records is missing or damaged: see `tidelog status`";
                (self.unreadable, self.is_over) = (Some(why.into()), true)
            }
        }
    }
}

impl Endpoint for Fetcher {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
        let since = self.mid_frame.entry(conn).or_insert(now.instant);
        if now.instant - *since >= SLOW_FRAME {
            *since = now.instant;
            for fetch in self.fetches.values_mut().filter(|it| it.conn == Some(conn)) {
                fetch.deadline = fetch.deadline.max(now.instant + HOLDER_TIME);
            }
        }
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        self.mid_frame.remove(&conn);
        if let Some(NodeFrame::Push(id, push)) = self.endpoints.receive(now.instant, conn, body, net) {
            if let (Push::Behind, Some(fetch)) = (&push, self.fetches.get_mut(&id)) {
                fetch.deadline = fetch.deadline.min(now.instant + BEHIND_TIME);
                self.endpoints.suspect(now.instant, &fetch.holder);
            }
            self.on_push(conn, id, push, net);
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.mid_frame.remove(&conn);
        self.endpoints.on_closed(now, conn, net);
    }

    fn turn(&mut self, Now { instant: now, .. }: Now, net: &mut dyn Network) -> Instant {
        while let Some((_, conn, id)) = self.lingering.pop_front_if(|(until, ..)| *until <= now) {
            self.unsubscribes.push((conn, id));
        }
        for (conn, id) in self.unsubscribes.drain(..) {
            net.send(conn, &ClientFrame::Unsubscribe(id));
            self.endpoints.release(now, conn);
        }
        let mut due = self.lingering.front().map_or(Instant::NEVER, |(until, ..)| *until);
        for fetch in self.fetches.values_mut().filter(|fetch| !fetch.is_over) {
            let conn = *fetch.conn.get_or_insert_with(|| {
                let conn = self.endpoints.acquire(now, &fetch.holder, net);
                net.send(conn, &ClientFrame::Subscribe(fetch.subscription.clone()));
                conn
            });
            fetch.is_over = now >= fetch.deadline || !self.endpoints.is_open(conn);
            due = due.min(fetch.deadline);
        }
        for fetch in self.fetches.values_mut().filter(|fetch| fetch.is_over) {
            match fetch.conn.filter(|conn| !self.endpoints.is_at_home(*conn)) {
                Some(conn) if self.endpoints.is_open(conn) && now < fetch.deadline => {
                    due = due.min(fetch.deadline);
                    continue;
                }
                Some(_) => fetch.pages.clear(),
                None => {}
            }
            if let Some(waiter) = fetch.waiter.take() {
                let fetched = match fetch.unreadable.take().filter(|_| fetch.pages.is_empty()) {
                    Some(why) => Err(Kind::ServiceUnavailable.because(why)),
                    None => Ok(std::mem::take(&mut fetch.pages)),
                };
                // An error means only that its request has been cancelled.
                let _ = waiter.send(fetched);
            }
        }
        due.min(self.endpoints.tend_reads(now, net))
    }
}

#[cfg(test)]
mod tests;
