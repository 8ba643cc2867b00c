//! Reading a little of one partition.
//!
//! The client's reader follows a hash range through the lineage and reads ahead. A Kinesis consumer does
//! both for itself, so each of its requests is one short subscription, on a connection that they all share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidelog_client::machine::Endpoints;
use tidelog_client::{Client, Driver};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::{ClientFrame, NodeFrame, Push, Request, Subscription, SubscriptionId};
use tidelog_protocol::{Address, Instant, Located, Now, Offset, Page, Partition};
use tokio::sync::oneshot;

/// A holder that answers pings may yet be far behind, or have a stuck disk.
const HOLDER_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Pages(Driver<Fetcher>);

impl Pages {
    pub fn new(client: &Client) -> Self {
        Self(Driver::spawn(client, Fetcher::new(client.endpoints())))
    }

    /// Pages that begin at the first of `offsets`, which must be saved already. They go on until they cover
    /// them all or have `max_bytes`. There are none if no holder serves the partition.
    pub async fn fetch(&self, located: &Located, offsets: Range<Offset>, max_bytes: u32) -> Vec<Page> {
        for holder in &located.holders {
            let pages =
                self.fetch_from(&holder.address, &located.partition, offsets.clone(), max_bytes).await;
            if pages.iter().any(|page| !page.bytes.is_empty()) {
                return pages;
            }
        }
        Vec::new()
    }

    /// Returns once the partition may have a record at `offset`, or may have ended, and at the latest in a few seconds.
    pub async fn wait_for(&self, located: &Located, offset: Offset) {
        if let Some(holder) = located.holders.first() {
            self.fetch_from(&holder.address, &located.partition, offset..offset + 1, 1).await;
        }
    }

    async fn fetch_from(
        &self,
        holder: &Address,
        partition: &Partition,
        offsets: Range<Offset>,
        credit: u32,
    ) -> Vec<Page> {
        let Partition { id: partition, stream, range, .. } = *partition;
        let wanted = |id: SubscriptionId| Subscription {
            id: id.naming(stream),
            partition,
            range,
            from: offsets.start,
            credit,
        };
        let (id, pages) = self.0.with(|fetcher, now| fetcher.begin(now.instant, holder, wanted, offsets.end));
        let _forget = Forget(&self.0, id);
        pages.await.unwrap_or_default()
    }
}

/// Ends a fetch, even if its request is cancelled.
struct Forget<'a>(&'a Driver<Fetcher>, SubscriptionId);

impl Drop for Forget<'_> {
    fn drop(&mut self) {
        self.0.with(|fetcher, _| fetcher.forget(self.1));
    }
}

struct Fetcher {
    endpoints: Endpoints,
    fetches: BTreeMap<SubscriptionId, Fetch>,
    unsubscribes: Vec<(ConnId, SubscriptionId)>,
    last_id: u64,
}

struct Fetch {
    holder: Address,
    /// Its credit is what is left.
    subscription: Subscription,
    until: Offset,
    deadline: Instant,
    /// Set once it has been asked for.
    conn: Option<ConnId>,
    pages: Vec<Page>,
    is_over: bool,
    /// Thousands may be waiting, so each is woken only for its own pages.
    waiter: Option<oneshot::Sender<Vec<Page>>>,
}

impl Fetcher {
    fn new(mut endpoints: Endpoints) -> Self {
        // So that it learns its cluster from its own node, and not from the first holder.
        endpoints.call(Request::Identify);
        Self { endpoints, fetches: BTreeMap::new(), unsubscribes: Vec::new(), last_id: 0 }
    }

    fn begin(
        &mut self,
        now: Instant,
        holder: &Address,
        wanted: impl FnOnce(SubscriptionId) -> Subscription,
        until: Offset,
    ) -> (SubscriptionId, oneshot::Receiver<Vec<Page>>) {
        self.last_id += 1;
        let subscription = wanted(SubscriptionId(self.last_id));
        let (id, holder, deadline) = (subscription.id, holder.clone(), now + HOLDER_TIME);
        let (conn, pages, is_over) = Default::default();
        let (waiter, answer) = oneshot::channel();
        let waiter = Some(waiter);
        self.fetches
            .insert(id, Fetch { holder, subscription, until, deadline, conn, pages, is_over, waiter });
        (id, answer)
    }

    fn forget(&mut self, id: SubscriptionId) {
        self.unsubscribes.extend(self.fetches.remove(&id).and_then(|fetch| Some((fetch.conn?, id))));
    }
}

impl Fetch {
    fn on_push(&mut self, push: Push) {
        match push {
            Push::Page(page) => {
                let credit = &mut self.subscription.credit;
                *credit = credit.saturating_sub(page.bytes.len() as u32);
                self.is_over |= *credit == 0 || page.next >= self.until;
                self.pages.push(page);
            }
            Push::Leader(_) => {}
            Push::Finished(_) | Push::Elsewhere | Push::BadObject(_) => self.is_over = true,
        }
    }
}

impl Endpoint for Fetcher {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        if let Some(NodeFrame::Push(id, push)) = self.endpoints.receive(now.instant, conn, body, net)
            && let Some(fetch) = self.fetches.get_mut(&id).filter(|fetch| !fetch.is_over)
        {
            fetch.on_push(push);
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.endpoints.on_closed(now, conn, net);
    }

    fn turn(&mut self, Now { instant: now, .. }: Now, net: &mut dyn Network) -> Instant {
        for (conn, id) in self.unsubscribes.drain(..) {
            net.send(conn, &ClientFrame::Unsubscribe(id));
            self.endpoints.release(now, conn);
        }
        let mut due = Instant::NEVER;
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
                // An error means only that its request has been cancelled.
                let _ = waiter.send(std::mem::take(&mut fetch.pages));
            }
        }
        due.min(self.endpoints.tend_reads(now, net))
    }
}
