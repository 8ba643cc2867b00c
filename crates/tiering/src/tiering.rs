//! One node's dealings with the store, and what it knows of the store's health.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_block::RowPage;
use tidelog_control::{
    Archival, Attempt, Change, Map, MapPage, OUTVOTED_ON_THE_STORE, Object, PartitionReport, RoundId,
    RoundStep,
};
use tidelog_protocol::wire::{
    Bootstrap, Call, Commits, CutProgress, CutShare, Nonce, ObjectCheck, Refusal, Response, Restored,
    StorePlan,
};
use tidelog_protocol::{
    ClusterId, Ending, HashRange, Instant, NodeId, Now, Offset, Page, PartitionId, Timestamp,
};
use tidelog_storage::{DraftFile, Export, Part, Pending, Rescue, Store, TableKind, Unavailable};

use crate::bad_objects::{BadObjects, Failed, MAX_BAD_OBJECTS, Wanted};
use crate::cataloguer::{self, Cataloguer, Periods, Tenure};
use crate::fence::{self, Fence, Watch};
use crate::job::{Jobs, Work};
use crate::pages::{Loaded, PageCache};
use crate::reads::{Fetched, Key, Reads};
use crate::recovery::check::{Check, Checked};
use crate::recovery::replay::{self, Replay, ReplayLog};
use crate::recovery::{Turns, other_generations};
use crate::rewrites::{Rewrites, Rewritten, Verdict};
use crate::second_look::{self, Look, MAX_LOOKS};
use crate::shipping::{Shipped, Shipper, Shipping};
use crate::strays::{self, Finding};
use crate::uploads::{Failure, Uploaded, Uploads};
use crate::{Ask, Bucket, Error, Keys, Lookup, Name, Pinned, Stored, claim};

const MAY_BE_A_BACKUP: &str = "its folder is a copy or is new, so the cluster may be a backup, and leaves the store alone. \
    If it is the real one, run `tidelog init --take-over-store`";

/// Sizes. The simulator shrinks them.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How many bytes of records an object's chunks have.
    pub chunk_bytes: usize,
    /// A request costs about as much as this many more bytes do. So an object up to this size is fetched whole, and
    /// so is a chunk of which a reader wants all but this much.
    pub small_bytes: u64,
    /// How many bytes of records a reader is sent at once.
    pub page_bytes: usize,
    /// The most memory for what has been fetched.
    pub cache_bytes: usize,
    /// The node's operator lets it restore a cluster that has revoked its first administrator.
    pub allows_restore: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            chunk_bytes: 16 << 20,
            small_bytes: 256 << 10,
            page_bytes: 128 << 10,
            cache_bytes: 4 << 30,
            allows_restore: false,
        }
    }
}

/// News for the rest of the node.
#[derive(Debug)]
pub enum Event {
    /// The answer to [`Ask::Records`], with its ticket.
    Read(u64, Result<RowPage, Error>),
    /// The answer to [`Ask::Count`], with its ticket.
    Counted(u64, Result<tidelog_protocol::wire::Decided, Error>),
    /// The answer to [`Tiering::fetch_keys`], with its ticket.
    Keys(u64, Result<Keys, Error>),
    /// The answer to [`Tiering::fetch_part`].
    Part(PartitionId, Part, Result<Bytes, Error>),
    /// A page of the map has come, or has failed to. Whatever waited for it should be tried again in this turn.
    PageArrived(Attempt, Result<Arc<MapPage>, Error>),
    /// For the metadata group, which this node leads.
    Propose(Change),
    /// For [`Tiering::on_look`] on that node.
    Look(NodeId, Look),
    /// For that node: [`Tiering::on_shipping`], unless it asks for marks.
    Shipping(NodeId, Shipping),
    /// For the cut that the next catalogue is to be.
    Cut(crate::CutOrder),
    /// The answer to [`Tiering::prepare`].
    Reply(Call, Result<Response, Refusal>),
    /// This node's own file of the partition could not be read.
    Unreadable(PartitionId),
    /// A restore has taken this cluster's place.
    Fenced(Fence),
}

/// Work for whoever runs the node.
pub type Job = Work<Done>;

/// What came of a [`Job`], for [`Tiering::finish`].
pub struct Done(Outcome);

enum Outcome {
    Probed(Result<(), Error>),
    Uploaded(Uploaded),
    Shipped(Shipped),
    Rewritten(Rewritten),
    Retried((Name, bool)),
    Looked(NodeId, Look),
    LookedForCatalogue(NodeId, u64, Option<Finding>),
    Fetched(Fetched),
    Keys(u64, Result<Keys, Error>),
    Part(PartitionId, Part, Result<Bytes, Error>),
    PageLoaded(Loaded),
    /// Of the cataloguer of this tenure.
    Led(Tenure, cataloguer::Outcome),
    Prepared(Call, Result<Option<Restored>, Error>),
    /// Of the replay with this nonce.
    Replayed(Nonce, replay::Step),
    Checked(Checked),
    LookedForFence(fence::Looked),
    /// Gives a [`Pending`] its result.
    Settled(Box<dyn FnOnce() + Send>, Option<Failed>),
}

/// See the [crate's introduction](crate).
pub struct Tiering {
    options: Options,
    period: Duration,
    ship_every: Duration,
    uploads: Uploads,
    shipper: Shipper,
    rewrites: Rewrites,
    reads: Reads,
    rebuilds: Turns<Work<Outcome>>,
    pages: PageCache,
    cataloguer: Option<Cataloguer>,
    last_tenure: Tenure,
    health: Health,
    watch: Watch,
    bad_objects: BadObjects,
    /// It has led while it might be part of a backup. Until that is settled, it is not fit to lead again.
    refusal: Option<Error>,
    /// It has led, and most voters did not find its catalogues. This lasts until it finds that it shares a leader's store.
    outvoted: Option<Error>,
    is_preparing: bool,
    replay: Option<Replay>,
    check: Option<Check>,
    /// How many of the leader's questions it is working on.
    looks: usize,
    jobs: Jobs<Outcome>,
    events: VecDeque<Event>,
}

enum Health {
    /// The store is to be probed at this time, which is `NEVER` while it is. Until then nothing is uploaded.
    Unproven(Instant, Option<Error>),
    Working,
}

impl Tiering {
    /// It does nothing until the map has a store.
    pub fn new(options: Options, periods: Periods) -> Self {
        Self {
            options,
            period: periods.catalogue,
            ship_every: periods.ship,
            uploads: Uploads::default(),
            shipper: Shipper::default(),
            rewrites: Rewrites::default(),
            reads: Reads::new(&options),
            rebuilds: Turns::new(&options),
            pages: PageCache::new(),
            cataloguer: None,
            last_tenure: Tenure::default(),
            health: Health::Unproven(Instant(0), None),
            watch: Watch::default(),
            bad_objects: BadObjects::default(),
            refusal: None,
            outvoted: None,
            is_preparing: false,
            replay: None,
            check: None,
            looks: 0,
            jobs: Jobs::new(Arc::default()),
            events: VecDeque::new(),
        }
    }

    /// Tries a store for `tidelog init`, on the node `me`, which may have `joined` a cluster. A call that comes during another is to be repeated.
    pub fn prepare(
        &mut self,
        now: Now,
        (me, joined, map): (NodeId, Option<Bootstrap>, &Map),
        call: Call,
        plan: StorePlan,
        find_undecided: crate::FindUndecided,
    ) {
        if !std::mem::replace(&mut self.is_preparing, true) {
            let (url, running) = (plan.url.clone(), (*self.jobs.url == *plan.url).then(|| map.clone()));
            let options = self.options;
            let job = self.jobs.spawn_blocking(async move |bucket| {
                let preparing = claim::prepare(
                    &*bucket,
                    &plan,
                    (me, now.wall),
                    (joined.as_ref(), running.as_ref()),
                    (&options, find_undecided),
                );
                Outcome::Prepared(call, preparing.await)
            });
            job.aim_at(&url);
        }
    }

    /// Begins this node's share of a restore from a cut, unless it has or another try has the node, and says how far it has got.
    /// `draw` is any random number.
    pub fn replay_cut(
        &mut self,
        now: Instant,
        wish @ (_, CutShare { nonce, .. }): (StorePlan, CutShare),
        draw: u64,
        replay_log: ReplayLog,
        spools: tidelog_storage::Spools,
    ) -> Result<CutProgress, Refusal> {
        self.replay.take_if(|it| it.nonce != nonce && it.gives_way(now));
        if self.replay.as_ref().is_some_and(|it| it.nonce != nonce) {
            return Ok(CutProgress::default());
        }
        let begin = |jobs: &mut _| {
            Replay::begin(wish, replay::Means { draw, options: self.options, replay_log, spools }, jobs)
        };
        let replay =
            self.replay.get_or_insert_with(|| self.jobs.lend(move |it| Outcome::Replayed(nonce, it), begin));
        replay.progress(now).map_err(|error| Refusal::Invalid(error.to_string()))
    }

    /// Begins to read every object back, unless it has, and says how far it has got. It `retries` those that were not whole.
    pub fn check_objects(&mut self, map: &Map, retries: bool) -> Result<ObjectCheck, Refusal> {
        if map.bootstrap().is_none() {
            return Err(Refusal::Unavailable("this node has no map yet".into()));
        }
        let check = self.check.get_or_insert_with(|| Check::new(map));
        if retries {
            check.retry();
        }
        Ok(check.report(map))
    }

    /// Asks about a partition that is in the store. An event with `ticket` answers, in a later turn.
    pub fn ask(&mut self, ticket: u64, stored: Stored, ask: Ask) {
        self.reads.ask(ticket, stored, ask);
    }

    /// Fetches a partition's key table, or else a `chunk`'s records of some hashes. [`Event::Keys`] answers. It calls the
    /// object bad only in a store where `cluster` lists it.
    pub fn fetch_keys(
        &mut self,
        ticket: u64,
        (stored, chunk): (Stored, Option<(usize, HashRange)>),
        url: &str,
        cluster: ClusterId,
    ) {
        let fetch = async move |bucket: Arc<dyn Bucket>| Keys::fetch(&*bucket, stored, chunk).await;
        let job = async move |bucket: Arc<dyn Bucket>| match fetch(bucket.clone()).await {
            Err(error) if error.bad_object().is_some() => match claim::lists(&*bucket, cluster, stored).await
            {
                // The right store may have come back only since that read.
                Ok(()) => fetch(bucket).await,
                Err(error) => Err(Error::Failed(error.to_string())),
            },
            keys => keys,
        };
        self.jobs.spawn(async move |bucket| Outcome::Keys(ticket, job(bucket).await)).aim_at(url);
        if let Some(job) = self.jobs.ready.pop_if(|_| chunk.is_some()) {
            self.rebuilds.add(ticket, stored.object.bytes, job);
            self.jobs.ready.extend(self.rebuilds.take());
        }
    }

    /// Fetches some of an object's bytes, unchecked. [`Event::Part`] answers.
    pub fn fetch_part(&mut self, stored @ Stored { id, object, .. }: Stored, part: Part, url: &str) {
        let span = match part {
            Part::Bytes { at, bytes } => at..at + u64::from(bytes),
            _ => object.bytes.saturating_sub(object.footer_bytes.into())..object.bytes,
        };
        let fetch = async move |bucket: Arc<dyn Bucket>| {
            Outcome::Part(id, part, bucket.get(&stored.name().to_string(), Some(span)).await)
        };
        self.jobs.spawn(fetch).aim_at(url);
    }

    /// An object's records from an offset on, to the end of their chunk. They pass through no cache.
    pub fn read_chunk(&mut self, stored: Stored, from: Offset) -> Pending<Vec<Page>> {
        let options = self.options;
        self.offload(Some(Failed::Part(stored, Wanted::Chunk(from))), async move |bucket| {
            crate::generations::read_chunk(&*bucket, stored, from, &options).await
        })
    }

    /// A few pieces of one of an object's tables. There are none beyond the table's end.
    pub fn read_table(&mut self, stored: Stored, kind: TableKind, first: usize) -> Pending<Vec<Bytes>> {
        let options = self.options;
        self.offload(Some(Failed::Part(stored, Wanted::Table(kind, first))), async move |bucket| {
            crate::generations::read_table(&*bucket, stored, (kind, first), &options).await
        })
    }

    /// Writes the object of a partition's next generation, and reads it back.
    pub fn upload_draft(
        &mut self,
        name: (PartitionId, Attempt),
        ending: Ending,
        export: impl FnOnce(usize) -> Result<Export, Unavailable> + Send + 'static,
    ) -> Pending<Object> {
        let chunk_bytes = self.options.chunk_bytes;
        self.offload(None, async move |bucket| {
            crate::generations::upload(&*bucket, name, ending, export(chunk_bytes)).await
        })
    }

    /// Writes a draft of a partition from the object of another generation, if the store has one. Gives its ending too.
    pub fn rescue(
        &mut self,
        rescue: Rescue,
        file: DraftFile,
    ) -> Pending<Option<(DraftFile, tidelog_storage::Rescued)>> {
        let options = self.options;
        self.offload(None, async move |bucket| {
            other_generations::rescue(&*bucket, &rescue, file, &options).await
        })
    }

    fn offload<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &mut self,
        read: Option<Failed>,
        work: impl FnOnce(Arc<dyn Bucket>) -> F + Send + 'static,
    ) -> Pending<T> {
        let (pending, settle) = Pending::new();
        self.jobs.spawn_blocking(async move |bucket| {
            let result = work(bucket)
                .await
                .inspect_err(|error| tracing::warn!(%error, "the object store has failed compaction"));
            let bad = read.filter(|_| result.as_ref().is_err_and(|error| error.bad_object().is_some()));
            Outcome::Settled(Box::new(|| settle(result.or(Err(Unavailable)))), bad)
        });
        pending
    }

    /// Whether this node, as the metadata leader, may have objects written under new names. A backup of the cluster must not.
    pub fn may_begin_an_attempt(&self, map: &Map) -> bool {
        !map.is_archiving() || self.cataloguer.as_ref().is_some_and(Cataloguer::has_written)
    }

    /// Takes a step that the controller wants, and proposes as much of it as the store shows to be safe. Unless it
    /// `cannot_wait`, nothing is let go before every voter has found it there.
    pub fn vet(&mut self, archival: Archival, cannot_wait: bool) {
        self.cataloguer.iter_mut().for_each(|cataloguer| cataloguer.vet(archival.clone(), cannot_wait));
    }

    /// Takes a round's outcome, and proposes it once its objects have been found. It gives back one that has none.
    pub fn vet_outcome(
        &mut self,
        map: &Map,
        round: RoundId,
        outcome: tidelog_control::Outcome,
    ) -> Option<RoundStep> {
        let objects = crate::drafts::objects_of(map, round, &outcome);
        if objects.is_empty() {
            return Some(RoundStep::Made(round, outcome));
        }
        self.cataloguer.as_mut()?.drafts.want(round, outcome, objects);
        None
    }

    /// Takes a question from the metadata leader, or an answer to one of its own.
    pub fn on_look(&mut self, (from, me): (NodeId, NodeId), look: Look, map: &Map) {
        match (look, map.store_url()) {
            (Look::For(names), Some(url)) if self.looks < MAX_LOOKS => {
                self.looks += 1;
                let answer = async move |it: Arc<dyn Bucket>| {
                    Outcome::Looked(from, second_look::answer(&*it, names).await)
                };
                self.jobs.spawn_blocking(answer).aim_at(url);
            }
            (Look::ForCatalogue(number, heading), Some(url))
                if self.looks < MAX_LOOKS
                    && let Some(&Bootstrap { cluster, .. }) = map.bootstrap() =>
            {
                self.looks += 1;
                let answer = async move |it: Arc<dyn Bucket>| {
                    let finding = strays::find(&*it, cluster, (number, &heading)).await.ok();
                    Outcome::LookedForCatalogue(from, number, finding)
                };
                self.jobs.spawn(answer).aim_at(url);
            }
            (Look::For(_) | Look::ForCatalogue(..), _) => {}
            (Look::FoundCatalogue(number, has), _) => {
                if let Some(cataloguer) = &mut self.cataloguer
                    && cataloguer.on_looked_for_catalogue(map, from, number, has)
                {
                    if cataloguer.strays.is_outvoted() {
                        self.outvoted = Some(Error::Failed(OUTVOTED_ON_THE_STORE.into()));
                    } else if has == Some(true) {
                        self.outvoted = None;
                    }
                }
            }
            (Look::Rewrite(objects), _) => self.rewrites.want(from, objects),
            (Look::NeedsNewName(id, attempt), _) => {
                self.cataloguer.iter_mut().for_each(|it| it.forget(vec![(id, attempt)]))
            }
            (Look::Found(answers), _) => {
                if let Some(cataloguer) = &mut self.cataloguer {
                    cataloguer.on_looked(map, (from, me), answers);
                }
            }
        }
    }

    /// Drops the questions with these tickets. One that has been answered already may still give its event.
    pub fn cancel(&mut self, tickets: &BTreeSet<u64>) {
        self.reads.cancel(tickets);
    }

    /// Keeps less of what it has fetched while the node's memory is short.
    pub fn set_headroom(&mut self, now: Instant, headroom: tidelog_protocol::Headroom) {
        self.reads.set_headroom(now, headroom);
    }

    /// Nobody is reading these hashes of a partition for now.
    pub fn abandon(&mut self, now: Instant, partition: PartitionId, range: HashRange) {
        self.reads.abandon(now, partition, range);
    }

    /// The pages of the map that are at hand, for one question.
    pub fn pages(&mut self) -> Lookup<'_> {
        Lookup { cache: &mut self.pages, bad_objects: &self.bad_objects, pinned: Pinned::new(), error: None }
    }

    /// Whether the last try to fetch a page found it missing or damaged.
    pub fn is_bad(&self, page: Attempt) -> bool {
        self.bad_objects.has(Name::Page(page))
    }

    /// Takes the commits of one shard of the consumer groups, as of `index` in its log, for the next catalogue.
    pub fn on_commits(&mut self, shard: u32, (index, commits): (u64, Commits)) {
        if let Some(cataloguer) = &mut self.cataloguer {
            cataloguer.on_commits([(shard, (index, commits.into()))].into());
        }
    }

    /// Takes a shard's answer to a [`CutOrder::Ask`](crate::CutOrder::Ask).
    pub fn on_cut_answer(&mut self, shard: u32, cut: crate::CutId, answer: crate::CutAnswer) {
        if let Some(cataloguer) = &mut self.cataloguer {
            cataloguer.cutter.on_answer(shard, cut, answer);
        }
    }

    /// Takes an order from the metadata leader, or an answer to one of its own. Follow this with a turn.
    pub fn on_shipping(&mut self, now: Instant, from: NodeId, message: Shipping) {
        match (message, &mut self.cataloguer) {
            (Shipping::Ship(id, runs), _) => self.shipper.on_order(from, id, runs),
            (answer, Some(cataloguer)) => {
                let tenure = cataloguer.tenure;
                let take = |jobs: &mut _| cataloguer.on_shipping(now, from, answer, jobs);
                self.jobs.lend(move |it| Outcome::Led(tenure, it), take)
            }
            (_, None) => {}
        }
    }

    /// Takes what a node has reported of the partitions that it leads, which tells whether there is anything to ship.
    pub fn on_report(&mut self, led: &[PartitionReport], map: &Map) {
        self.cataloguer.iter_mut().for_each(|it| it.dispatcher.on_report(led, map));
    }

    /// How far the newest whole cut is behind what has been saved. Only the metadata leader can tell.
    pub fn cut_age(&self, now: Timestamp) -> Option<Duration> {
        self.cataloguer.as_ref().filter(|_| !self.jobs.url.is_empty()).map(|it| it.dispatcher.age(now))
    }

    /// A [`CutOrder::Confirm`](crate::CutOrder::Confirm) has been carried out, and the next turn's map has all that was committed before it.
    pub fn on_confirmed(&mut self, confirmation: crate::Confirmation) {
        if let Some(cataloguer) = &mut self.cataloguer {
            cataloguer.cutter.on_confirmed(confirmation);
        }
    }

    /// The node has started or woken, and looks at once whether its cluster has been replaced meanwhile.
    pub fn look_for_a_fence(&mut self, now: Instant, map: &Map) {
        if map.store_url().is_some() {
            self.watch.doubt(now);
        }
    }

    /// Whether that look has neither ended nor taken too long. A fence that it found may be among the events.
    pub fn may_have_missed_a_fence(&self) -> bool {
        self.watch.is_unsure()
    }

    /// Takes in the result of a job.
    pub fn finish(&mut self, now: Instant, Done(outcome): Done) {
        match outcome {
            Outcome::Probed(Ok(())) => {
                tracing::info!(url = &*self.jobs.url, "the object store is working");
                self.health = Health::Working;
            }
            Outcome::Probed(Err(error)) => self.health = Health::Unproven(now + self.period, Some(error)),
            Outcome::Uploaded((id, attempt, result)) => {
                self.uploads.finish(id, attempt, result.as_ref().ok().copied());
                match result {
                    Ok(object) => tracing::debug!(%id, object.bytes, "uploaded a partition"),
                    Err(Failure::File) => self.events.push_back(Event::Unreadable(id)),
                    Err(Failure::Store(error)) => self.note_failure(now, error),
                }
            }
            Outcome::Shipped(shipped) => self.shipper.finish(shipped),
            Outcome::Rewritten((leader, id, attempt, result)) => {
                self.rewrites.finish(id, attempt);
                match result {
                    Ok(Verdict::Whole) => tracing::info!(%id, "a lost object is in the store again"),
                    Ok(Verdict::NeedsNewName) => {
                        self.events.push_back(Event::Look(leader, Look::NeedsNewName(id, attempt)))
                    }
                    Err(Failure::File) => self.events.push_back(Event::Unreadable(id)),
                    Err(Failure::Store(error)) => self.note_failure(now, error),
                }
            }
            Outcome::Retried((name, is_good)) => {
                self.bad_objects.on_retried(name, is_good, now + self.period)
            }
            Outcome::Looked(leader, answer) => {
                self.looks -= 1;
                self.events.push_back(Event::Look(leader, answer));
            }
            Outcome::LookedForCatalogue(leader, number, finding) => {
                self.looks -= 1;
                let has = match finding {
                    Some(Finding::There) => Some(true),
                    Some(Finding::Absent) => Some(false),
                    Some(Finding::Foreign(cluster)) => {
                        self.note_failure(now, claim::belongs_to(cluster));
                        None
                    }
                    None => None,
                };
                self.outvoted.take_if(|_| has == Some(true));
                self.events.push_back(Event::Look(leader, Look::FoundCatalogue(number, has)));
            }
            Outcome::Fetched((object, key, result)) => {
                result.as_ref().err().inspect(|error| {
                    self.on_read_failed(now, Failed::Part(object, Wanted::ByAClient(key)), error)
                });
                self.reads.finish(now, key, result, &mut self.events);
            }
            Outcome::Keys(ticket, keys) => {
                self.rebuilds.on_done(ticket);
                self.jobs.ready.extend(std::iter::from_fn(|| self.rebuilds.take()));
                self.events.push_back(Event::Keys(ticket, keys));
            }
            Outcome::Part(id, part, bytes) => self.events.push_back(Event::Part(id, part, bytes)),
            Outcome::PageLoaded((attempt, result)) => {
                result.as_ref().err().inspect(|error| self.on_read_failed(now, Failed::Page(attempt), error));
                self.pages.finish(attempt, result.clone());
                self.reads.failure.clone_from(&self.pages.failure);
                self.events.push_back(Event::PageArrived(attempt, result));
            }
            Outcome::Led(tenure, outcome) => {
                let cataloguer = self.cataloguer.as_mut().filter(|it| it.tenure == tenure);
                let Some(cataloguer) = cataloguer else { return };
                let finish = |jobs: &mut _| cataloguer.finish(now, outcome, jobs);
                for stored in self.jobs.lend(move |it| Outcome::Led(tenure, it), finish) {
                    self.bad_objects.note(
                        Failed::Part(stored, Wanted::ByAClient(Key::Footer(stored.upload()))),
                        now + self.period,
                    );
                }
                self.events.extend(cataloguer.proposals.drain(..).map(Event::Propose));
            }
            Outcome::LookedForFence((began_at, fence)) => {
                self.watch.finish(began_at);
                self.events.extend(fence.map(Event::Fenced));
            }
            Outcome::Replayed(nonce, step) => {
                if let Some(replay) = self.replay.as_mut().filter(|it| it.nonce == nonce) {
                    self.jobs.lend(move |it| Outcome::Replayed(nonce, it), |jobs| replay.finish(step, jobs));
                }
            }
            Outcome::Checked(checked) => self.check.as_mut().expect("a check is kept").finish(checked),
            Outcome::Settled(settle, bad) => {
                bad.into_iter().for_each(|it| self.bad_objects.note(it, now + self.period));
                settle()
            }
            Outcome::Prepared(call, result) => {
                self.is_preparing = false;
                let answer =
                    result.map(Response::PrepareStore).map_err(|it| Refusal::Invalid(it.to_string()));
                self.events.push_back(Event::Reply(call, answer));
            }
        }
    }

    /// Does what is due, and says when something next is. `leading` is the term in which this node leads the
    /// metadata group, if it does. Unless it `is_real`, it may be part of a backup of the cluster. Any change in
    /// its `keeping` of the store's objects is to come before its next stamp.
    pub fn turn(
        &mut self,
        now: Now,
        map: &Map,
        bootstrap: &Bootstrap,
        (leading, is_real, keeping): (Option<u64>, bool, Option<Archival>),
        store: &Store,
    ) -> Instant {
        self.replay = None;
        if let Some(url) = map.store_url().filter(|_| self.jobs.url.is_empty()) {
            self.jobs.url = url.into();
        }
        if let Some(check) = &mut self.check {
            self.jobs.lend(Outcome::Checked, |jobs| check.go_on(jobs));
        }
        // Only voters are sure to be asked again.
        self.outvoted.take_if(|_| !map.voters().contains(&store.node()));
        let may_write = is_real || map.is_taking_over();
        if may_write {
            self.refusal = None;
        } else if leading.is_some() && map.is_stamped_from_now_on() {
            self.refusal.get_or_insert_with(|| Error::Failed(MAY_BE_A_BACKUP.into()));
        }
        if self.cataloguer.as_ref().map(|it| it.tenure.term) != leading {
            // It must not seem fit to lead again until it has reached the store.
            let error = self.cataloguer.as_ref().and_then(Cataloguer::error).cloned();
            error.into_iter().for_each(|error| self.note_failure(now.instant, error));
            self.cataloguer = leading.map(|term| {
                self.last_tenure = self.last_tenure.next(term);
                let periods = Periods { catalogue: self.period, ship: self.ship_every };
                Cataloguer::new((store.boot(), self.last_tenure), periods, now)
            });
        }
        let due = self.cataloguer.as_mut().map_or(Instant::NEVER, |cataloguer| {
            let tenure = cataloguer.tenure;
            let turn = |jobs: &mut _| cataloguer.turn(now, map, (bootstrap, may_write, keeping), jobs);
            let due = self.jobs.lend(move |it| Outcome::Led(tenure, it), turn);
            let questions = cataloguer.take_questions(map, store.node());
            self.events.extend(questions.into_iter().map(|(node, look)| Event::Look(node, look)));
            let messages = cataloguer.dispatcher.messages.drain(..);
            self.events.extend(messages.map(|(node, message)| Event::Shipping(node, message)));
            self.events.extend(cataloguer.cutter.orders.drain(..).map(Event::Cut));
            self.events.extend(cataloguer.proposals.drain(..).map(Event::Propose));
            due
        });
        let may_ship = map.is_archiving() && matches!(self.health, Health::Working);
        self.jobs.lend(Outcome::Shipped, |jobs| self.shipper.turn((map, store), may_ship, jobs));
        self.events
            .extend(self.shipper.messages.drain(..).map(|(node, message)| Event::Shipping(node, message)));
        let now = now.instant;
        let due =
            due.min(self.jobs.lend(Outcome::Fetched, |jobs| self.reads.turn(now, jobs, &mut self.events)));
        let due = due.min(self.jobs.lend(Outcome::Retried, |jobs| self.bad_objects.turn(now, map, jobs)));
        let watch = |jobs: &mut _| self.watch.turn(now, bootstrap.cluster, jobs);
        let due = map.store_url().map_or(due, |_| due.min(self.jobs.lend(Outcome::LookedForFence, watch)));
        if let Health::Unproven(_, Some(_)) = self.health {
            self.uploads.give_up(map, store);
        }
        match &mut self.health {
            _ if !map.is_archiving() => due,
            Health::Working => {
                let chunk_bytes = self.options.chunk_bytes;
                self.jobs.lend(Outcome::Uploaded, |jobs| self.uploads.start(map, store, chunk_bytes, jobs));
                self.jobs.lend(Outcome::Rewritten, |jobs| self.rewrites.start(map, store, chunk_bytes, jobs));
                due
            }
            Health::Unproven(probe_at, _) if *probe_at > now => due.min(*probe_at),
            Health::Unproven(probe_at, _) => {
                let cluster = bootstrap.cluster;
                self.jobs.spawn(async move |bucket| Outcome::Probed(claim::probe(&*bucket, cluster).await));
                *probe_at = Instant::NEVER;
                due
            }
        }
    }

    /// Whether [`next_event`](Self::next_event) has something.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// The next piece of news.
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Adds to `jobs` all that can start now. This ends the node's turn.
    pub fn take_jobs(&mut self, jobs: &mut Vec<Job>) {
        self.jobs.lend(Outcome::PageLoaded, |jobs| self.pages.end_turn(jobs));
        jobs.extend(self.jobs.ready.drain(..).map(|job| job.map(Done)));
    }

    /// Its uploads that are over, each with its object if it worked.
    pub fn upload_outcomes(&self) -> Vec<(Attempt, Option<Object>)> {
        self.uploads.outcomes()
    }

    /// Why it cannot use the store, if it cannot.
    pub fn error(&self) -> Option<&Error> {
        let own = if let Health::Unproven(_, error) = &self.health { error.as_ref() } else { None };
        let leaders = self.cataloguer.as_ref().and_then(Cataloguer::error);
        self.outvoted.as_ref().or(self.refusal.as_ref()).or(own).or(leaders)
    }

    /// What `status` is to say of the store's settings. Only the metadata leader can tell.
    pub fn warning(&self) -> Option<String> {
        self.cataloguer.as_ref().is_some_and(Cataloguer::lacks_versions).then(|| {
            format!(
                "the bucket of {} keeps no versions, so an object that is deleted by mistake, or that an old backup of the nodes \
                 needs, cannot be put back: turn its versioning on",
                self.jobs.url
            )
        })
    }

    /// Why another node cannot, though it does not know. Only the metadata leader can tell.
    pub fn error_of(&self, node: NodeId) -> Option<&'static str> {
        self.cataloguer.as_ref()?.strays.error_of(node)
    }

    /// Some objects that it has found missing, damaged or unreadable.
    pub fn bad_objects(&self) -> impl Iterator<Item = Name> {
        let unreadable = self.cataloguer.iter().flat_map(Cataloguer::bad_objects);
        let others = unreadable.filter(|name| !self.bad_objects.has(*name));
        self.bad_objects.names().chain(others.take(MAX_BAD_OBJECTS))
    }

    fn on_read_failed(&mut self, now: Instant, failed: Failed, error: &Error) {
        match error.bad_object() {
            Some(_) => self.bad_objects.note(failed, now + self.period),
            None => self.note_failure(now, error.clone()),
        }
    }

    fn note_failure(&mut self, now: Instant, error: Error) {
        if let Health::Working = self.health {
            tracing::warn!(url = &*self.jobs.url, %error, "the object store is failing");
            self.health = Health::Unproven(now + self.period, Some(error));
        }
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Done")
    }
}
