//! One reader's place in one partition, and its credit.

use std::ops::Range;
use std::time::Duration;

use tidelog_block::{Found, RememberedShapes, RowPageWriter};
use tidelog_protocol::frame_buffer::{FrameBuffer, SHARED_FROM_BYTES};
use tidelog_protocol::net::{ConnId, Network, Pressure};
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::timing::{BACKOFF, RECENT, RETRY};
use tidelog_protocol::wire::{Contents, NodeFrame, Parcel, Push, Subscription, SubscriptionId};
use tidelog_protocol::{
    Anchor, HashRange, Instant, NodeId, Offset, Page, PageWriter, PartitionId, StreamId, Timestamp,
};

use super::anchor_check::AnchorCheck;
use super::fresh::{Filled, Order};
use super::packing::{Packing, is_mostly_plain};
use super::preparing::Framed;
use super::throttled::Payer;

/// How soon a reader hears that the partition has moved on without a record for it.
const PROGRESS_EVERY: Duration = Duration::from_millis(250);
/// A reader hears nothing until a whole page has arrived, and takes a long silence for a lost node.
const MAX_PAGE_BYTES: Threshold = Threshold::new("a page", 2 << 10, 256 << 10);
/// Credit is the reader's word. This is the limit on what a reader that does not read can make us hold.
const MAX_BACKLOG_BYTES: usize = 4 << 20;
/// Both limits while the node's outboxes are filling. Its link is then full, or many readers are cut off.
const BYTES_UNDER_PRESSURE: usize = 16 << 10;
/// A reader is live while it lags by no more than this time, or else by no more than this many records.
const LIVE_LAG: Duration = RECENT;
const LIVE_LAG_RECORDS: Threshold = Threshold::new("a live reader's lag", 4, 2048);
/// Under a quota a page has a part of a second's bytes, so that a credential's subscriptions soon have their turns.
const PAGES_A_SECOND_OF_QUOTA: u64 = 16;

pub(super) type Key = (ConnId, SubscriptionId);

pub(super) struct Subscriber {
    pub key: Key,
    pub partition: PartitionId,
    pub range: HashRange,
    sieve: Option<Box<tidelog_protocol::Sieve>>,
    /// Every record of its range below this has been sent.
    pub next: Offset,
    /// Where the last page ended. It trails `next` while there has been nothing to send.
    told: Offset,
    /// When the last page was sent, if one has been.
    told_at: Option<Instant>,
    pub subscribed_at: Instant,
    /// When it last had all that there was.
    caught_up_at: Option<Instant>,
    /// When the last record that it had before it subscribed was saved, or zero.
    resumes_after: Timestamp,
    credit: i64,
    shapes: RememberedShapes,
    demand: Demand,
    pub payer: Option<Payer>,
    /// What its read has been charged, until the size of the page is known.
    prepaid_bytes: u32,
    /// It is in another zone.
    pub is_far: bool,
    /// Its feed's.
    pub stream: Option<StreamId>,
    /// It is queued for a read, or one is in flight.
    pub reading: bool,
    /// That of the last read that was begun for it.
    pub ticket: Option<u64>,
    leader_hinted: Option<NodeId>,
    /// It is not told again that this follower is behind until then.
    warned_until: Instant,
    awaits_warning: bool,
    pub check: AnchorCheck,
    /// The anchor at the log's end, when its feed was last served.
    pub tail: Anchor,
}

/// A reader that only looks ahead takes its first credit, and gives no more until it has finished the parents.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Demand {
    OnFirstCredit,
    /// It has used that up, and has not come back for more.
    Idle,
    Reading,
}

fn page_limit(pressure: Pressure) -> usize {
    if pressure == Pressure::Low { MAX_PAGE_BYTES.get() } else { BYTES_UNDER_PRESSURE }
}

impl Subscriber {
    pub fn new(now: Instant, conn: ConnId, request: &Subscription) -> Self {
        Self {
            key: (conn, request.id),
            partition: request.partition,
            range: request.range,
            sieve: request.sieve.clone(),
            next: request.from,
            told: request.from,
            told_at: None,
            subscribed_at: now,
            caught_up_at: None,
            resumes_after: request.anchor.saved_at,
            credit: request.credit.into(),
            shapes: RememberedShapes::default(),
            demand: Demand::OnFirstCredit,
            payer: None,
            prepaid_bytes: 0,
            is_far: false,
            stream: None,
            reading: false,
            ticket: None,
            leader_hinted: None,
            warned_until: now,
            awaits_warning: request.id == request.id.warning_of_repeats(),
            check: AnchorCheck::new(request.anchor, request.range),
            tail: Anchor::NONE,
        }
    }

    pub fn on_caught_up(&mut self, now: Instant) {
        self.caught_up_at = Some(now);
    }

    /// Whether it lags by only a moment, in a partition whose newest record is just below `end`.
    pub fn is_live(&self, now: Instant, end: Offset) -> bool {
        let has_just_moved = self.tail != Anchor::NONE && self.tail.saved_at - self.resumes_after <= LIVE_LAG;
        has_just_moved
            || self.caught_up_at.is_some_and(|at| now - at <= LIVE_LAG)
            || end.saturating_sub(self.next) <= LIVE_LAG_RECORDS.get() as u64
    }

    /// Returns whether it had run out.
    pub fn grant(&mut self, bytes: u32) -> bool {
        let had_run_out = self.credit <= 0;
        self.credit = self.credit.saturating_add(bytes.into());
        self.demand = Demand::Reading;
        had_run_out
    }

    /// When it is to be taken for a reader that only looks ahead, unless it gives more credit first.
    pub fn idle_at(&self) -> Instant {
        let has_run_out = self.demand == Demand::OnFirstCredit && self.credit <= 0;
        self.told_at.filter(|_| has_run_out).map_or(Instant::NEVER, |at| at + 2 * RETRY)
    }

    pub fn mark_idle(&mut self) {
        self.demand = Demand::Idle;
    }

    pub fn is_idle(&self) -> bool {
        self.demand == Demand::Idle
    }

    fn meter(&self) -> Option<&tidelog_flow::Meter> {
        self.payer.as_ref().map(|(_, meters)| &meters.read)
    }

    /// Its payer, if that has a quota for reading.
    pub fn limited_payer(&self) -> Option<&Payer> {
        self.payer.as_ref().filter(|(_, meters)| meters.read.bytes_per_s().is_some())
    }

    fn usable_credit(&self) -> i64 {
        let quota = self.meter().and_then(|meter| meter.bytes_per_s());
        quota.map_or(self.credit, |rate| self.credit.min(rate.get().div_ceil(PAGES_A_SECOND_OF_QUOTA) as i64))
    }

    /// Charges its quota for a full page, so that reads which begin together cannot overdraw that by much.
    pub fn prepay(&mut self, now: Instant, pressure: Pressure) {
        self.refund();
        self.prepaid_bytes = self.allowance(pressure) as u32;
        self.meter().inspect(|meter| meter.spend(now, self.prepaid_bytes as usize));
    }

    fn refund(&mut self) {
        let bytes = std::mem::take(&mut self.prepaid_bytes) as usize;
        self.meter().inspect(|meter| meter.refund(bytes));
    }

    /// How large its next page may be.
    pub fn allowance(&self, pressure: Pressure) -> usize {
        self.usable_credit().clamp(0, page_limit(pressure) as i64) as usize
    }

    /// How large its next parcel may be. That cannot end inside a block, and a full block is a little larger than a page.
    pub fn parcel_allowance(&self, pressure: Pressure) -> usize {
        self.usable_credit().clamp(0, (page_limit(pressure) * 3 / 2) as i64) as usize
    }

    /// Whether fresh records may be pushed to it now.
    pub fn can_take_more(&self, now: Instant, net: &dyn Network) -> bool {
        !self.reading
            && self.check == AnchorCheck::Over
            && self.credit > 0
            && !self.is_clogged(net)
            && self.meter().is_none_or(|meter| meter.debt(now).is_zero())
    }

    pub fn is_clogged(&self, net: &dyn Network) -> bool {
        let limit = if net.pressure() == Pressure::Low { MAX_BACKLOG_BYTES } else { BYTES_UNDER_PRESSURE };
        net.backlog(self.key.0) > limit
    }

    /// What to read for it.
    pub fn wanted(&self, pressure: Pressure) -> (HashRange, Offset, (usize, usize)) {
        match self.check.wanted() {
            Some((range, offset)) => (range, offset, (1, 0)),
            None => (self.range, self.next, (self.allowance(pressure), self.parcel_allowance(pressure))),
        }
    }

    /// What its next read may leave out. The check of an anchor needs one record, whichever that is.
    pub fn sieve(&self) -> Option<tidelog_protocol::Sieve> {
        self.sieve.as_deref().copied().filter(|_| !self.check.is_pending())
    }

    /// Whether it wants only the records with some header. It is then sent pages of those, and no slices of blocks.
    pub fn wants_a_header(&self) -> bool {
        self.sieve.as_ref().is_some_and(|it| it.header.is_some())
    }

    /// Leaves out what lacks its header. Pages from the object store are shared among readers, and come whole.
    fn sifted(&self, found: &Found) -> Option<Found> {
        let sieve = self.sieve().filter(|it| it.header.is_some())?;
        let page = found.clone().opened().ok()?;
        let mut wanted = PageWriter::new(page.from, 0);
        for saved in page.iter() {
            let saved = saved.ok()?;
            if sieve.passes(&saved) {
                wanted.push_saved(&saved);
            }
        }
        Some(Found::Page(wanted.finish(page.next)))
    }

    /// The first offset that the log must have before there is anything to do for it.
    pub fn first_needed(&self) -> Offset {
        self.check.wanted().map_or(self.next, |(_, offset)| offset)
    }

    /// An empty page tells the reader that its anchor has passed.
    pub fn confirm_anchor(&mut self, net: &mut dyn Network) {
        if self.check == AnchorCheck::Passed {
            self.check = AnchorCheck::Over;
            self.push(Push::Page(PageWriter::new(self.told, 0).finish(self.told)), net);
        }
    }

    /// A narrow reader's last record may be far below the page's end, so a page that reaches the log's end is dated.
    fn dated(&self, page: Page) -> Page {
        Page { last_saved_at: self.date_at(page.next), ..page }
    }

    fn date_at(&self, next: Offset) -> Timestamp {
        if next == self.tail.end && self.check == AnchorCheck::Over {
            self.tail.saved_at
        } else {
            Timestamp(0)
        }
    }

    /// Says whether what has been read `from` there should be sent. Thousands of its connection's reads may have waited for
    /// the object store together.
    fn end_read(&mut self, from: Offset, net: &dyn Network) -> bool {
        self.refund();
        let has_room = !self.is_clogged(net) && net.pressure() < Pressure::Overfull;
        std::mem::take(&mut self.reading) && from == self.next && has_room
    }

    /// Returns the credit that it has used.
    pub fn on_read(
        &mut self,
        now: Instant,
        found: Found,
        packing: &mut Packing,
        net: &mut dyn Network,
    ) -> usize {
        let offsets = found.offsets();
        if !self.end_read(offsets.start, net) {
            return 0;
        }
        let found = self.sifted(&found).unwrap_or(found);
        self.send_found(now, (found, self.date_at(offsets.end)), packing, net)
    }

    /// Sends records, compressed if that pays, with the date of their end. Returns the credit that they have used.
    pub fn send_found(
        &mut self,
        now: Instant,
        (found, last_saved_at): (Found, Timestamp),
        packing: &mut Packing,
        net: &mut dyn Network,
    ) -> usize {
        let (Range { start: from, end: next }, credit) = (found.offsets(), found.bytes() as usize);
        let packed = match &found {
            Found::Page(page) => self.pack(&page.bytes, packing, net).map(|it| (Contents::PackedPage, it)),
            Found::Parcel(Parcel { contents: Contents::Rows, bytes, .. })
                if is_mostly_plain(bytes, credit) =>
            {
                self.pack(bytes, packing, net).map(|it| (Contents::PackedRows, it))
            }
            Found::Parcel(_) => None,
        };
        match (packed, found) {
            (Some((contents, packed)), _) => {
                let parcel = Parcel {
                    from,
                    next,
                    last_saved_at,
                    credit: credit as u32,
                    contents,
                    ..Parcel::default()
                };
                self.send_parcel(now, parcel, packed, net);
            }
            (None, Found::Page(page)) => self.send(now, Page { last_saved_at, ..page }, net),
            (None, Found::Parcel(parcel)) => {
                if parcel.contents == Contents::Parts {
                    // It relies on none of the reader's shapes, so the reader drops those.
                    self.shapes = RememberedShapes::default();
                }
                self.on_sent(now, next, credit);
                self.push(Push::Parcel(Parcel { last_saved_at, ..parcel }), net);
            }
        }
        credit
    }

    fn pack<'a>(&mut self, plain: &[u8], packing: &'a mut Packing, net: &dyn Network) -> Option<&'a [u8]> {
        self.is_worth_packing_for(net).then(|| packing.pack(plain, self.stream))?
    }

    fn is_worth_packing_for(&self, net: &dyn Network) -> bool {
        self.is_far || net.pressure() > Pressure::Low && net.backlog(self.key.0) > 0
    }

    /// What its next parcel of fresh records must suit.
    pub fn order(&self, net: &dyn Network) -> Order {
        let (Self { key, partition, range, told, next, stream, .. }, pressure) = (self, net.pressure());
        Order {
            key: *key,
            partition: *partition,
            range: *range,
            told: *told,
            next: *next,
            stream: *stream,
            enough_credit: self.allowance(pressure),
            most_credit: self.parcel_allowance(pressure),
            is_worth_packing: self.is_worth_packing_for(net),
            shapes: self.shapes.clone(),
        }
    }

    pub fn begin_page(&self) -> RowPageWriter {
        RowPageWriter::new(self.told, 0)
    }

    fn send(&mut self, now: Instant, page: Page, net: &mut dyn Network) {
        self.on_sent(now, page.next, page.bytes.len());
        self.push(Push::Page(page), net);
    }

    /// Moves it on to the parcel's end, and sends that unless it has no `bytes`. Returns the credit that this has used.
    pub fn send_fresh(
        &mut self,
        now: Instant,
        Filled { parcel, bytes, shapes }: Filled<'_>,
        net: &mut dyn Network,
    ) -> usize {
        let credit = parcel.credit as usize;
        (self.next, self.shapes) = (parcel.next, shapes);
        if !bytes.is_empty() {
            self.send_parcel(now, parcel, bytes, net);
        }
        credit
    }

    /// The same for a parcel that was made ahead.
    pub fn send_framed(
        &mut self,
        now: Instant,
        Framed { next, credit, frame, shapes }: Framed,
        net: &mut dyn Network,
    ) -> usize {
        (self.next, self.shapes) = (next, shapes);
        if !frame.is_empty() {
            self.on_sent(now, next, credit);
            net.send_bytes(self.key.0, frame);
        }
        credit
    }

    fn send_parcel(&mut self, now: Instant, parcel: Parcel, bytes: &[u8], net: &mut dyn Network) {
        self.on_sent(now, parcel.next, parcel.credit as usize);
        if let Some(outbox) = net.outbox(self.key.0) {
            parcel.write_with(bytes, self.key.1, outbox);
        }
    }

    fn on_sent(&mut self, now: Instant, next: Offset, credit: usize) {
        (self.next, self.told, self.told_at) = (next, next, Some(now));
        self.credit -= credit as i64;
        self.meter().inspect(|meter| meter.spend(now, credit));
        self.payer.iter().for_each(|(_, meters)| meters.read_total.add(credit));
    }

    /// When it should be told how far it has got, if it does not know.
    pub fn progress_due_at(&self) -> Instant {
        match self.told_at {
            _ if self.told == self.next => Instant::NEVER,
            Some(told_at) => told_at + PROGRESS_EVERY,
            None => self.subscribed_at,
        }
    }

    pub fn tell_progress(&mut self, now: Instant, net: &mut dyn Network) {
        if self.told < self.next {
            self.send(now, self.dated(PageWriter::new(self.told, 0).finish(self.next)), net);
        }
    }

    /// Sends an empty page now and then, so that a wait for the object store does not look like a slow node. Says
    /// when the next is due.
    pub fn keep_alive(&mut self, now: Instant, net: &mut dyn Network) -> Instant {
        if now >= self.told_at.unwrap_or(self.subscribed_at) + 2 * RETRY {
            self.send(now, PageWriter::new(self.told, 0).finish(self.next), net);
        }
        self.told_at.unwrap_or(self.subscribed_at) + 2 * RETRY
    }

    pub fn hint_leader(&mut self, leader: Option<NodeId>, net: &mut dyn Network) {
        if std::mem::replace(&mut self.leader_hinted, leader) != leader
            && let Some(leader) = leader
        {
            self.push(Push::Leader(leader), net);
        }
    }

    pub fn say_behind(&mut self, now: Instant, leader: Option<NodeId>, net: &mut dyn Network) {
        if now >= self.warned_until && !self.is_clogged(net) {
            self.warned_until = now + BACKOFF;
            self.hint_leader(leader, net);
            self.push(Push::Behind, net);
        }
    }

    pub fn warn_of_repeats(&mut self, net: &mut dyn Network) {
        if std::mem::take(&mut self.awaits_warning) {
            self.push(Push::KeySeqsMayRepeat, net);
        }
    }

    pub fn push(&self, push: Push, net: &mut dyn Network) {
        match &NodeFrame::Push(self.key.1, push) {
            frame @ NodeFrame::Push(
                _,
                Push::Page(Page { bytes, .. }) | Push::Parcel(Parcel { bytes, .. }),
            ) if bytes.len() >= SHARED_FROM_BYTES.get() => {
                let mut frame_buffer = FrameBuffer::default();
                frame_buffer.add(frame, std::iter::once(bytes));
                frame_buffer.send(&(), self.key.0, net);
            }
            frame => net.send(self.key.0, frame),
        }
    }
}
