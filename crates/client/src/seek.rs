//! Finding a place in a stream by time.

use std::time::Duration;

use tidelog_protocol::wire::{End, LineagePage, Refusal, Request, Response};
use tidelog_protocol::{
    Anchor, Checkpoint, FastSet, HashRange, Offset, Partition, PartitionId, RangeMap, Sieve, Stream,
    Timestamp, Trail, timing,
};
use tokio::time::Instant;

use crate::machine::{Overdated, Seal, Search, Seeker};
use crate::{Admin, Driver, Error, Filter, Start};

/// Another machine's "now" may be this far ahead.
const MOST_WAIT_MS: u64 = 3000;
/// How far below a place its last record is looked for.
const ANCHOR_REACH: Offset = 4096;

/// Which end of a span of time a place is for. That says which way it may err.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Edge {
    /// No record of the span lies before it.
    Start,
    /// None lies after it.
    End,
}

/// Where a time lies in a stream.
#[derive(Debug)]
pub(crate) struct Place {
    pub checkpoint: Checkpoint,
    /// Some record that is kept may be before it.
    is_past_some: bool,
    /// All these partitions' records are from before the time, though some are dated later.
    pub overdated: FastSet<PartitionId>,
}

fn wall_clock() -> Timestamp {
    crate::ambient::wall_clock().into()
}

/// Some hashes, and the partition in which their place is sought.
type Leg = (HashRange, Partition);

fn ends_before(partition: &Partition, time: Timestamp) -> bool {
    partition.ending.is_some_and(|ending| ending.last_saved_at < time)
}

impl Admin {
    /// The place in `range` just before the records that were saved at `time` or later, to read from or to reset a group to.
    ///
    /// Records are dated by their partitions' leaders, so it is as exact as those clocks agree. A time before all that is
    /// kept gives the oldest record. One that has yet to come, here or at a leader, is waited for, if that takes only
    /// seconds. Otherwise it is [refused](Error::TimeToCome), since the present end is too early.
    pub async fn checkpoint_at(
        &self,
        stream: &str,
        range: HashRange,
        time: Timestamp,
    ) -> Result<Checkpoint, Error> {
        Ok(self.seek(&Filter::default(), stream, range, (time, Edge::Start)).await?.checkpoint)
    }

    /// The same, as a reader's start. A time before all that is kept is the earliest. Retention cannot overtake either as the reader begins.
    pub async fn start_at(&self, stream: &str, range: HashRange, time: Timestamp) -> Result<Start, Error> {
        self.start_for(&Filter::default(), stream, range, time).await
    }

    /// For each hash in `range`, the offset below which retention or a request has deleted every record. It is from a node's own map.
    pub async fn earliest(&self, stream: &Stream, range: HashRange) -> Result<RangeMap<Offset>, Error> {
        let (from, after) = (Checkpoint::origin(stream.id, range), LineagePage::ONLY_THE_EARLIEST);
        match self.call(Request::Lineage { from, after }).await? {
            Response::Lineage(page) => Ok(page.floor),
            _ => Err(Error::Protocol),
        }
    }

    pub(crate) async fn start_for(
        &self,
        filter: &Filter,
        stream: &str,
        range: HashRange,
        time: Timestamp,
    ) -> Result<Start, Error> {
        let place = self.seek(filter, stream, range, (time, Edge::Start)).await?;
        let found = Checkpoint { is_of_a_time: true, ..place.checkpoint };
        Ok(if place.is_past_some { Start::Checkpoint(found) } else { Start::Earliest })
    }

    /// The place is right only for records that pass `filter`.
    pub(crate) async fn seek(
        &self,
        filter: &Filter,
        stream: &str,
        range: HashRange,
        (time, edge): (Timestamp, Edge),
    ) -> Result<Place, Error> {
        match time.0.saturating_sub(wall_clock().0) {
            0 => {}
            ahead_ms @ ..=MOST_WAIT_MS => tokio::time::sleep(Duration::from_millis(ahead_ms)).await,
            _ => return Err(Error::TimeToCome),
        }
        let mut endpoints = self.client.endpoints();
        endpoints.take_old_routes();
        let stream = self.resolve_through(endpoints, stream).await?;
        let began = Instant::now();
        loop {
            match self.seek_once((&stream, filter.sieve(&stream)), range, (time, edge)).await {
                Err(Error::Expired { .. } | Error::Refused(Refusal::NotFound(_)))
                    if began.elapsed() < self.client.options().call_timeout =>
                {
                    tokio::time::sleep(timing::RETRY).await
                }
                // The caller gave no checkpoint, and may have missed nothing.
                Err(Error::Expired { .. }) => {
                    let trouble = "retention kept overtaking the search for a time".into();
                    return Err(Error::TimedOut { waited: self.client.options().call_timeout, trouble });
                }
                found => return found,
            }
        }
    }

    /// It fails if retention takes a partition that it is searching.
    async fn seek_once(
        &self,
        (stream, sieve): (&Stream, Sieve),
        range: HashRange,
        (time, edge): (Timestamp, Edge),
    ) -> Result<Place, Error> {
        let from = self.past_pages(stream, range, time).await?;
        let is_past_pages = from.next != RangeMap::default();
        let overdated = self.overdated(stream, time).await?;
        let (mut legs, mut is_past_some, mut trail) = match edge {
            Edge::Start => self.starting_partitions((stream, sieve), from, time, &overdated).await?,
            Edge::End => {
                self.first_partitions(from, |it| ends_before(it, time) || overdated.all.contains(&it.id))
                    .await?
            }
        };
        let (mut next, mut waiting_since) = (RangeMap::default(), Instant::now());
        legs.iter().for_each(|(range, partition)| next.set(*range, partition.start));
        while !legs.is_empty() {
            let (mut searches, mut onward) = (Vec::new(), Vec::new());
            for (range, partition) in &legs {
                let end = match partition.ending.filter(|ending| ending.last_saved_at >= time) {
                    Some(ending) => ending.offset,
                    None => {
                        match self.end_at(partition.id, (time, edge), &mut waiting_since).await? {
                            End::Open(end, _) => end,
                            End::Sealed(it) if edge == Edge::Start && it.last_saved_at >= time => it.end,
                            // The map is behind, and the time may lie in a child.
                            End::Sealed(succession) => {
                                let children = succession.children.into_iter().map(|child| child.partition);
                                onward.extend(
                                    children.filter_map(|it| Some((it.range.intersection(*range)?, it))),
                                );
                                succession.end
                            }
                        }
                    }
                };
                searches.push(Search { range: *range, offsets: partition.start..end });
            }
            let (found, last) = self.search((stream, sieve), time, searches).await?;
            last.anchors().iter().for_each(|(run, anchor)| trail.note_anchor(run, *anchor));
            for (range, partition) in std::mem::replace(&mut legs, onward) {
                // Only a record that is too early shows that all its parents' are.
                let past_some = found.within(range).filter(|(_, at)| **at > partition.start);
                for (run, at) in past_some {
                    next.raise(run, *at);
                    is_past_some = true;
                }
            }
        }
        if edge == Edge::Start && !stream.settings.added.slot_starts.is_empty() {
            self.earliest(stream, range)
                .await?
                .within(range)
                .for_each(|(run, earliest)| next.raise(run, *earliest));
        }
        Ok(Place {
            checkpoint: Checkpoint::in_stream(stream, self.mark(), range, &next).past(&trail),
            is_past_some: is_past_pages || is_past_some,
            overdated: overdated.in_the_future,
        })
    }

    /// The [first partitions](Self::first_partitions) for a start. It passes records that are dated in the future, but none that is
    /// dated between `time` and the present.
    async fn starting_partitions(
        &self,
        (stream, sieve): (&Stream, Sieve),
        from: Checkpoint,
        time: Timestamp,
        overdated: &Overdated,
    ) -> Result<(Vec<Leg>, bool, Trail), Error> {
        let (mut unjudged, mut passed) = (overdated.in_the_future.clone(), FastSet::default());
        loop {
            let is_past = |it: &Partition| ends_before(it, time) || passed.contains(&it.id);
            let first = self.first_partitions(from.clone(), is_past).await?;
            let mut suspects: Vec<(PartitionId, Search)> = Vec::new();
            for (_, it) in first.0.iter().filter(|(_, it)| unjudged.contains(&it.id)) {
                if let Some((range, ending)) = it.range.intersection(from.range).zip(it.ending)
                    && suspects.iter().all(|(_, other)| !other.range.overlaps(range))
                {
                    suspects.push((it.id, Search { range, offsets: it.start..ending.offset }));
                }
            }
            if suspects.is_empty() {
                return Ok(first);
            }
            let search =
                |time| self.search((stream, sieve), time, suspects.iter().map(|it| it.1.clone()).collect());
            let ((then, _), (present, _)) =
                (search(time).await?, search(wall_clock() + timing::CLOCK_SKEW).await?);
            for (id, Search { range, .. }) in suspects {
                unjudged.remove(&id);
                passed.extend((then.lowest(range) == present.lowest(range)).then_some(id));
            }
        }
    }

    /// A partition's end, once all its records from before `time` are below that. A record is dated before it is saved, and
    /// on full disks it may never be. So a start does not wait long for that, and for an end the time [has yet to come](Error::TimeToCome).
    /// It has for both if the leader's clock is far behind it.
    async fn end_at(
        &self,
        id: PartitionId,
        (time, edge): (Timestamp, Edge),
        waiting_since: &mut Instant,
    ) -> Result<End, Error> {
        let mut last_date = None;
        loop {
            let (offset, next_date, is_saving) = match self.call(Request::DatedEnd(id)).await? {
                Response::DatedEnd { offset, next_date, is_saving } => (offset, next_date, is_saving),
                Response::End(end) => return Ok(end),
                _ => return Err(Error::Protocol),
            };
            // A busy leader is always saving something, but its dates move on.
            if edge == Edge::Start && last_date.replace(next_date).is_some_and(|it| it != next_date) {
                *waiting_since = Instant::now();
            }
            let patience = Duration::from_millis(MOST_WAIT_MS);
            // A leader's clock is not outvoted for less.
            let skew = if edge == Edge::Start { timing::CLOCK_SKEW } else { Duration::ZERO };
            let is_worth_waiting = if is_saving {
                waiting_since.elapsed() < patience
            } else {
                time - next_date <= patience + skew
            };
            match next_date < time {
                true if is_worth_waiting => tokio::time::sleep(timing::POLL).await,
                true if !is_saving || edge == Edge::End => return Err(Error::TimeToCome),
                _ => return Ok(End::Open(offset, Timestamp(0))),
            }
        }
    }

    async fn overdated(&self, stream: &Stream, time: Timestamp) -> Result<Overdated, Error> {
        let mut seals: Vec<Seal> = Vec::new();
        loop {
            let request =
                Request::History { stream: stream.name.clone(), after: seals.last().map(|it| it.id) };
            let Response::History(page) = self.call(request).await? else { return Err(Error::Protocol) };
            seals.extend(page.sealed.iter().filter_map(|(it, open)| {
                Some(Seal { id: it.id, last_saved_at: it.ending?.last_saved_at, at: open.end })
            }));
            if !page.more {
                break;
            }
        }
        Ok(Overdated::beyond(time, &seals, wall_clock()))
    }

    /// The same place, with what shows whether its offsets are used again: in each partition, the date of the last record below it.
    pub(crate) async fn anchored(&self, stream: &Stream, place: Checkpoint) -> Result<Checkpoint, Error> {
        let mut before = place.clone();
        before.next.update(place.range, |next| *next = next.saturating_sub(1));
        let (legs, _, mut trail) = self.first_partitions(before, |_| false).await?;
        // The offset just below may have no record.
        for reach in [1, ANCHOR_REACH] {
            let mut searches = Vec::new();
            for (range, partition) in &legs {
                let end = place.next.within(*range).map(|(_, next)| *next).max().unwrap_or(0);
                if let Some(ending) = partition.ending.filter(|it| it.offset <= end) {
                    trail.note_anchor(*range, Anchor::new(ending.offset, ending.last_saved_at));
                } else if trail.anchors().lowest(*range) == Anchor::NONE {
                    searches.push(Search {
                        range: *range,
                        offsets: partition.start.max(end.saturating_sub(reach))..end,
                    });
                }
            }
            let (_, last) = self.search((stream, Sieve::default()), Timestamp(u64::MAX), searches).await?;
            last.anchors().iter().for_each(|(run, anchor)| trail.note_anchor(run, *anchor));
        }
        let mut reached = Trail::default();
        for (run, next) in place.next.within(place.range) {
            let anchors = trail.anchors().within(run).filter(|(_, anchor)| anchor.end <= *next);
            anchors.for_each(|(run, anchor)| reached.note_anchor(run, *anchor));
        }
        Ok(place.past(&reached))
    }

    /// Whether the map shows that all the records in a stream's pages are from before `time`, and so are their seals.
    /// It needs no page.
    pub async fn are_pages_before(&self, stream: &Stream, time: Timestamp) -> Result<bool, Error> {
        let outline = self.outline(&stream.name).await?.filter(|it| it.stream == stream.id);
        Ok(outline.and_then(|it| it.pages_end).is_some_and(|end| end < time))
    }

    /// Recent records must be found while the object store is down, and the oldest partitions are listed only there.
    async fn past_pages(
        &self,
        stream: &Stream,
        range: HashRange,
        time: Timestamp,
    ) -> Result<Checkpoint, Error> {
        // No partition is sealed after one that is not born, so only the count comes back.
        let history = Request::History { stream: stream.name.clone(), after: Some(PartitionId(u64::MAX)) };
        let has_pages = matches!(self.call(history).await?, Response::History(page) if page.paged > 0);
        if !has_pages {
            return Ok(Checkpoint::origin(stream.id, range));
        }
        match self.call(Request::PastPages(stream.id, range, time)).await? {
            Response::PastPages(place) => Ok(place),
            _ => Err(Error::Protocol),
        }
    }

    async fn search(
        &self,
        (stream, sieve): (&Stream, Sieve),
        time: Timestamp,
        searches: Vec<Search>,
    ) -> Result<(RangeMap<Offset>, Trail), Error> {
        let driver = Driver::spawn(
            &self.client,
            Seeker::new(self.client.endpoints(), stream, time, searches).sifting(sieve),
        );
        let waited = self.client.options().call_timeout;
        let timed_out = |_| Error::TimedOut { waited, trouble: "a partition is not being served".into() };
        // Under a quota or over a thin link it can take any time, so it times out only if it stands still.
        loop {
            let left = driver.peek(Seeker::offsets_left);
            let found =
                tokio::time::timeout(waited, driver.poll(|seeker, _| seeker.found(), |_, _| false)).await;
            if found.is_ok() || driver.peek(Seeker::offsets_left) == left {
                return found.map_err(timed_out)?;
            }
        }
    }

    /// For each hash, the first partition from `from` on that is not past. It also says whether any before those has records,
    /// and how they ended.
    async fn first_partitions(
        &self,
        from: Checkpoint,
        is_past: impl Fn(&Partition) -> bool,
    ) -> Result<(Vec<Leg>, bool, Trail), Error> {
        let (mut is_past_some, mut trail) = (false, Trail::default());
        let (mut legs, mut unplaced, mut after) =
            (Vec::new(), RangeMap::from_iter([from.range]), PartitionId(0));
        loop {
            let Response::Lineage(page) = self.call(Request::Lineage { from: from.clone(), after }).await?
            else {
                return Err(Error::Protocol);
            };
            for partition in page.partitions.into_iter().map(|located| located.partition) {
                after = partition.id;
                if !is_past(&partition) {
                    legs.extend(
                        unplaced.ranges_within(partition.range).map(|range| (range, partition.clone())),
                    );
                    unplaced.set(partition.range, false);
                } else if let Some(ending) = partition.ending.filter(|it| it.offset > partition.start) {
                    let anchor = Anchor::new(ending.offset, ending.last_saved_at);
                    unplaced.ranges_within(partition.range).for_each(|run| trail.note_anchor(run, anchor));
                    is_past_some = true;
                }
            }
            match (unplaced.ranges().next(), page.more) {
                (None, _) => return Ok((legs, is_past_some, trail)),
                (Some(_), true) => {}
                // This page came from a node that has yet to hear of a seal that an earlier page told of.
                (Some(_), false) => tokio::time::sleep(timing::RETRY).await,
            }
        }
    }
}
