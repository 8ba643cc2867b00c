//! Reading a little of one partition.
//!
//! The client's reader follows a hash range through the lineage and reads ahead. A Kinesis consumer does
//! both for itself, so each of its requests is one short subscription, on a connection that they all share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidelog_client::machine::Link;
use tidelog_client::{Client, Driver};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::{ClientFrame, NodeFrame, Push, Subscription, SubscriptionId};
use tidelog_protocol::{Address, Instant, Located, Now, Offset, Page, codec};

/// A holder that answers pings may yet be far behind, or have a stuck disk.
const HOLDER_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Pages(Driver<Fetcher>);

impl Pages {
    pub fn new(client: &Client) -> Self {
        Self(Driver::spawn(client, Fetcher::default()))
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

#[derive(Default)]
struct Fetcher {
    links: BTreeMap<Address, Link>,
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

    fn lose(&mut self, conn: ConnId) {
        self.links.retain(|_, link| link.conn() != conn);
        self.fetches.values_mut().for_each(|fetch| fetch.is_over |= fetch.conn == Some(conn));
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
            Push::Finished(_) | Push::Elsewhere => self.is_over = true,
        }
    }
}

impl Endpoint for Fetcher {
    fn on_frame(&mut self, _: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        self.links.values_mut().filter(|link| link.conn() == conn).for_each(Link::heard);
        match codec::decode(body) {
            Ok(NodeFrame::Push(id, push)) => {
                if let Some(fetch) = self.fetches.get_mut(&id).filter(|fetch| !fetch.is_over) {
                    fetch.on_push(push);
                }
            }
            Ok(NodeFrame::Pong | NodeFrame::Reading) => {}
            _ => {
                net.close(conn);
                self.lose(conn);
            }
        }
    }

    fn on_closed(&mut self, _: Now, conn: ConnId, _: &mut dyn Network) {
        self.lose(conn);
    }

    fn turn(&mut self, Now { instant: now, .. }: Now, net: &mut dyn Network) -> Instant {
        for (conn, id) in self.unsubscribes.drain(..) {
            net.send(conn, &ClientFrame::Unsubscribe(id));
        }
        let mut due = Instant::NEVER;
        for fetch in self.fetches.values_mut().filter(|fetch| !fetch.is_over) {
            if fetch.conn.is_none() {
                let link =
                    self.links.entry(fetch.holder.clone()).or_insert_with_key(|at| Link::dial(at, net));
                net.send(link.conn(), &ClientFrame::Subscribe(fetch.subscription.clone()));
                fetch.conn = Some(link.conn());
            }
            fetch.is_over = now >= fetch.deadline;
            due = due.min(fetch.deadline);
        }
        let mut silent = Vec::new();
        for link in self.links.values_mut() {
            let is_awaited = self.fetches.values().any(|it| !it.is_over && it.conn == Some(link.conn()));
            match link.watch(now, is_awaited, net) {
                Ok(wake) => due = due.min(wake),
                Err(_) => silent.push(link.conn()),
            }
        }
        for conn in silent {
            net.close(conn);
            self.lose(conn);
        }
        due
    }
}
