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
use tidelog_protocol::wire::{ClientFrame, NodeFrame, Push, Subscription, SubscriptionId};
use tidelog_protocol::{Address, Instant, Located, Now, Offset, Page};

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
        let (partition, range) = (located.partition.id, located.partition.range);
        for holder in &located.holders {
            let wanted = |id| Subscription { id, partition, range, from: offsets.start, credit: max_bytes };
            let id =
                self.0.with(|fetcher, now| fetcher.begin(now.instant, &holder.address, wanted, offsets.end));
            let _forget = Forget(&self.0, id);
            let pages = self.0.wait(|fetcher, _| fetcher.take_pages(id)).await;
            if pages.iter().any(|page| !page.bytes.is_empty()) {
                return pages;
            }
        }
        Vec::new()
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
}

impl Fetcher {
    fn new(endpoints: Endpoints) -> Self {
        Self { endpoints, fetches: BTreeMap::new(), unsubscribes: Vec::new(), last_id: 0 }
    }

    fn begin(
        &mut self,
        now: Instant,
        holder: &Address,
        wanted: impl FnOnce(SubscriptionId) -> Subscription,
        until: Offset,
    ) -> SubscriptionId {
        self.last_id += 1;
        let (id, holder, deadline) = (SubscriptionId(self.last_id), holder.clone(), now + HOLDER_TIME);
        let (conn, pages, is_over) = Default::default();
        self.fetches
            .insert(id, Fetch { holder, subscription: wanted(id), until, deadline, conn, pages, is_over });
        id
    }

    fn take_pages(&mut self, id: SubscriptionId) -> Option<Vec<Page>> {
        self.fetches.get_mut(&id).filter(|fetch| fetch.is_over).map(|fetch| std::mem::take(&mut fetch.pages))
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
        due.min(self.endpoints.tend_reads(now, net))
    }
}
