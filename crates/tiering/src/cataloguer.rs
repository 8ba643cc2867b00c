//! The metadata leader's work in the store: catalogues, sweeps, pages, and fetching a restored cluster's first map.
//!
//! It is made anew for each [`Tenure`]. Nothing rests on its being the only one: any committed map may be
//! catalogued, and the [chain](crate::catalogue) puts the catalogues in order.
//!
//! What the controller wants of the store passes through here. No attempt begins before this leader has added to the
//! chain, and no file is released before its object has just been [seen](crate::presence), by [the other voters](crate::second_look) too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidelog_control::{Archival, Attempt, Change, Map, RoundId, RoundStep, Standing};
use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{
    BootId, ClusterId, Digest, Instant, NodeId, Now, PartitionId, Timestamp, codec, marks,
};

use crate::catalogue::{self, Shards, merge};
use crate::cut::{Cut, Cutter};
use crate::drafts::{self, Drafts};
use crate::job::Jobs;
use crate::presence::{self, Presence};
use crate::releases::Releases;
use crate::round::{self, Draft, Round, Written};
use crate::second_look::{self, Finders, Look};
use crate::shipping::{Base, Dispatcher, Flushed, Manifest, Shipping, TailId};
use crate::strays::Strays;
use crate::sweep::{self, Swept};
use crate::{Bucket, Catalogue, Cursor, Error, Name, Stored, write_page};

/// A map is written one period less often for each this much of it, since encoding it holds the node up.
const BYTES_A_PERIOD: usize = 1 << 20;
/// While records wait for a cut, the same goes for this much.
const BYTES_A_CUT: usize = 4 << 20;
/// A map that has not changed is written this seldom, so that any older backup is behind the store.
const MAX_PERIODS: usize = 12;
/// A page that no other node has found is given up after this many rounds.
const PAGE_ROUNDS: u32 = 4;

/// One unbroken spell as metadata leader. A halt of the controller can end one, and begin another in the same term.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Tenure {
    pub term: u64,
    /// Counts the tenures since the node started.
    number: u64,
}

impl Tenure {
    pub fn next(self, term: u64) -> Self {
        Self { term, number: self.number + 1 }
    }
}

/// How often the metadata leader writes to the store.
#[derive(Clone, Copy, Debug)]
pub struct Periods {
    /// How often it catalogues what has changed, and sweeps. A store that has failed is probed as often.
    pub catalogue: Duration,
    /// How often it begins a cut while records are being saved.
    pub ship: Duration,
}

pub(crate) struct Cataloguer {
    pub tenure: Tenure,
    period: Duration,
    ship_every: Duration,
    /// `NEVER` while a round is under way.
    due_at: Instant,
    /// From then on a round begins early, if records wait for a cut.
    cut_at: Instant,
    /// A round that ends by about then is followed by a sweep and by looks for objects. Others are only cuts.
    chores_at: Instant,
    /// The dispatcher knows the newest catalogue. A round that fails may have added one.
    is_surveyed: bool,
    pub dispatcher: Dispatcher,
    /// The newest catalogue, if it is one of its own. Until there is one, the store may be a copy's.
    written: Option<Arc<Written>>,
    idle_rounds: usize,
    /// What the next catalogue is to be stamped with, and whether that has been proposed. The map ignores a stamp
    /// that it has had, so no two tenures may draw the same.
    stamp: (Digest, bool),
    shards: Shards,
    pub cutter: Cutter,
    /// Where the next sweep goes on. It is away while one runs.
    cursor: Option<Cursor>,
    page_in_hand: Option<Attempt>,
    /// A page that is written, and for how many rounds no other node has found it.
    unconfirmed_page: Option<(Attempt, u32)>,
    page_finders: Finders,
    /// The controller's latest wish, until it can be seen to.
    uploads: Option<Archival>,
    releases: Releases,
    pub drafts: Drafts,
    /// Objects are being looked for, to be called archived.
    is_checking: bool,
    /// Lists of objects that another node is to look for.
    questions: Vec<Vec<Name>>,
    pub strays: Strays,
    /// A round has found its catalogue to be the newest, so others should find it too.
    has_catalogue_to_show: bool,
    /// The voters may have seen different stores, under this leader or an earlier one. So what is called archived may be in
    /// a replica of the bucket, and is to be looked for again.
    must_recheck_archived: bool,
    /// They all see this one now.
    is_agreed: bool,
    /// A chain has begun, and no look has yet found all that is called archived. One look finds only so many missing.
    is_refilling: bool,
    /// The rounds since it last looked for all that nodes hold.
    unwatched_rounds: usize,
    /// What it has found missing or damaged, and the map still names. That lasts until a holder has the file.
    missing: BTreeSet<(PartitionId, Attempt)>,
    /// The missing objects that their sole holders are to be asked for.
    rewrites: BTreeMap<NodeId, Vec<(PartitionId, Attempt)>>,
    /// For the metadata group.
    pub proposals: Vec<Change>,
    round_error: Option<Error>,
    sweep_error: Option<Error>,
}

pub(crate) enum Outcome {
    Surveyed(Result<Option<(Base, Manifest)>, Error>),
    LookedForTail(TailId, bool),
    Round(Result<Round, Error>),
    Checked(Arc<Written>, Result<Presence, Error>),
    CheckedAgain(Arc<Written>, Result<Presence, Error>),
    Refilled(Result<Presence, Error>),
    Watched(Arc<Written>, Result<Presence, Error>),
    Reread(Arc<Written>, Vec<Stored>, Result<Presence, Error>),
    /// With the partitions whose new objects are missing.
    LookedForDrafts(RoundId, Result<Vec<PartitionId>, Error>),
    Swept(Result<Swept, Error>),
    PageWritten(Attempt, Result<(), Error>),
}

impl Cataloguer {
    pub fn new((boot, tenure): (BootId, Tenure), periods: Periods, now: Now) -> Self {
        let stamp = Digest::default().then(&codec::encode(&(boot, tenure.term, tenure.number)));
        Self {
            tenure,
            period: periods.catalogue,
            ship_every: periods.ship,
            due_at: now.instant,
            cut_at: now.instant,
            chores_at: now.instant,
            is_surveyed: false,
            dispatcher: Dispatcher::new(stamp.0, periods.catalogue, now.wall),
            written: None,
            idle_rounds: 0,
            stamp: (stamp, false),
            shards: Shards::new(),
            cutter: Cutter::new(stamp.0),
            cursor: Some(Cursor::Start),
            page_in_hand: None,
            unconfirmed_page: None,
            page_finders: Finders::default(),
            uploads: None,
            releases: Releases::default(),
            drafts: Drafts::default(),
            is_checking: false,
            questions: Vec::new(),
            strays: Strays::default(),
            has_catalogue_to_show: false,
            must_recheck_archived: true,
            is_agreed: false,
            is_refilling: false,
            unwatched_rounds: 0,
            missing: BTreeSet::new(),
            rewrites: BTreeMap::new(),
            proposals: Vec::new(),
            round_error: None,
            sweep_error: None,
        }
    }

    pub fn error(&self) -> Option<&Error> {
        self.round_error.as_ref().or(self.sweep_error.as_ref())
    }

    pub fn bad_objects(&self) -> impl Iterator<Item = Name> {
        self.releases.bad_objects()
    }

    /// Whether this leader's own catalogue has been the newest. Until then the store may be another history's.
    pub fn has_written(&self) -> bool {
        self.written.is_some()
    }

    /// Whether the store is known to keep no versions, by its answer to the last catalogue.
    pub fn lacks_versions(&self) -> bool {
        self.written.as_ref().is_some_and(|it| it.lacks_versions)
    }

    pub fn on_commits(&mut self, shards: Shards) {
        merge(&mut self.shards, shards);
    }

    /// A node that sees another store would have written its tail there, so each is looked for.
    pub fn on_shipping(&mut self, now: Instant, from: NodeId, message: Shipping, jobs: &mut Jobs<Outcome>) {
        if let Some((id, bytes)) = self.dispatcher.on_message(now, from, message) {
            jobs.spawn(async move |bucket| {
                Outcome::LookedForTail(id, bucket.size(&Name::Tail(id).to_string()).await == Ok(Some(bytes)))
            });
        }
    }

    pub fn vet(&mut self, archival: Archival, cannot_wait: bool) {
        if let Archival::BeginPage(..) = archival {
            self.page_finders = Finders::new(cannot_wait);
        }
        match archival {
            Archival::Uploads { end, mut begin } => {
                // It would find each of them missing.
                begin.retain(|_| !self.strays.is_outvoted());
                self.uploads = Some(Archival::Uploads { end, begin })
            }
            // It would use an attempt that may be another history's, and that no takeover would then jump over.
            Archival::BeginPage(..) if !self.has_written() => {}
            Archival::Release(ids) => {
                self.releases.cannot_wait = cannot_wait;
                self.releases.wanted = ids
            }
            _ => self.proposals.push(Change::Archive(archival)),
        }
    }

    /// What it has to ask of other nodes.
    pub fn take_questions(&mut self, map: &Map, me: NodeId) -> Vec<(NodeId, Look)> {
        let rewrites = std::mem::take(&mut self.rewrites).into_iter();
        let mut looks = Vec::from_iter(rewrites.map(|(holder, objects)| (holder, Look::Rewrite(objects))));
        for names in std::mem::take(&mut self.questions).into_iter().filter(|it| !it.is_empty()) {
            let lookers = second_look::lookers(map, me);
            if lookers.is_empty() {
                self.on_looked(map, (me, me), names.iter().map(|name| (*name, true)).collect());
            }
            looks.extend(lookers.into_iter().map(|node| (node, Look::For(names.clone()))));
        }
        if std::mem::take(&mut self.has_catalogue_to_show)
            && let Some(written) = &self.written
        {
            let lookers = second_look::lookers(map, me);
            self.is_agreed = self.strays.all_agree(&lookers);
            let nodes = self.strays.whom_to_ask(map, written.number, lookers);
            let question = |node| (node, Look::ForCatalogue(written.number, written.heading.clone()));
            looks.extend(nodes.into_iter().filter(|node| *node != me).map(question));
        }
        looks
    }

    /// Another node has looked for a catalogue. Says whether that counts, which it does not if a sweep may have come first.
    pub fn on_looked_for_catalogue(
        &mut self,
        map: &Map,
        from: NodeId,
        number: u64,
        has: Option<bool>,
    ) -> bool {
        if has == Some(false) && map.voters().contains(&from) {
            (self.must_recheck_archived, self.is_agreed) = (true, false);
        }
        let is_kept = |it: &Arc<Written>| (number..number + sweep::KEPT_CATALOGUES).contains(&it.number);
        self.written.as_ref().is_some_and(is_kept).then(|| self.strays.on_answer(map, from, has)).is_some()
    }

    /// Another node has looked for some objects.
    pub fn on_looked(&mut self, map: &Map, (from, me): (NodeId, NodeId), answers: Vec<(Name, bool)>) {
        let found = BTreeSet::from_iter(answers.iter().filter(|it| it.1).map(|it| it.0));
        self.proposals.extend(self.drafts.on_found(&found).into_iter().map(Change::Compact));
        if answers.iter().any(|answer| matches!(answer, (Name::Catalogue(_), true))) {
            // That catalogue names all that was asked about with it.
            let ids = map.restorable(|id| {
                map.object(id).is_some_and(|it| found.contains(&Name::Data(id, it.attempt)))
            });
            self.proposals.extend((!ids.is_empty()).then_some(Change::Archive(Archival::Catalogued(ids))));
        }
        if self.strays.is_disputed(map) {
            return;
        }
        let (mut ids, voters) = (Vec::new(), second_look::voters_to_hear(map, me));
        for (name, is_found) in answers {
            match name {
                Name::Data(id, attempt) if map.holds_object(id, attempt) => {
                    ids.extend(self.releases.on_looked(name, (from, is_found), &voters).then_some(id))
                }
                Name::Page(attempt)
                    if is_found
                        && self.unconfirmed_page.is_some_and(|it| it.0 == attempt)
                        && self.page_finders.are_enough_with(from, &voters) =>
                {
                    self.end_page(attempt, true)
                }
                _ => {}
            }
        }
        self.proposals.extend((!ids.is_empty()).then_some(Change::Archive(Archival::Release(ids))));
    }

    fn end_page(&mut self, attempt: Attempt, is_written: bool) {
        if self.unconfirmed_page.take_if(|it| it.0 == attempt).is_some() {
            self.page_finders = Finders::default();
        }
        self.proposals.push(Change::Archive(Archival::EndPage { attempt, is_written }));
    }

    /// Starts what is due, and says when to be called again. Unless it `may_write`, it only looks.
    pub fn turn(
        &mut self,
        now: Now,
        map: &Map,
        (bootstrap, may_write, keeping): (&Bootstrap, bool, Option<Archival>),
        jobs: &mut Jobs<Outcome>,
    ) -> Instant {
        let restore_from = bootstrap.restore_from.as_ref().filter(|_| map.bootstrap().is_none());
        if (!map.is_archiving() || !may_write && self.written.is_none())
            && (self.cutter.abandon() | self.dispatcher.abandon())
        {
            self.due_at = now.instant;
        }
        if restore_from.is_none() && !map.is_archiving() {
            return Instant::NEVER;
        }
        let is_stamped = map.last_stamp().is_some_and(|(_, stamp)| stamp == self.stamp.0.0);
        if self.next_round_at(may_write) <= now.instant || self.stamp.1 && is_stamped {
            if !self.stamp.1 {
                let lengths = self.written.as_ref().map_or(0, |it| it.map_bytes / BYTES_A_CUT);
                self.cut_at = now.instant + self.ship_every * lengths.clamp(1, MAX_PERIODS) as u32;
            }
            (self.due_at, self.stamp.1) = (Instant::NEVER, false);
            if let Some(url) = restore_from {
                let ours = bootstrap.clone();
                let work =
                    async move |it: Arc<dyn Bucket>| Outcome::Round(round::first_map(&*it, &ours).await);
                jobs.spawn_blocking(work).aim_at(url);
                return Instant::NEVER;
            }
            let written = self.written.clone();
            if !may_write && written.is_none() {
                let (cluster, map) = (bootstrap.cluster, map.clone());
                jobs.spawn_blocking(async move |it| Outcome::Round(round::look(&*it, cluster, &map).await));
                return Instant::NEVER;
            }
            let is_new = self.idle_rounds >= MAX_PERIODS
                || map.is_taking_over()
                || self.dispatcher.wants_a_catalogue()
                || written.as_ref().is_none_or(|it| {
                    it.map.index() != map.index() || it.has_silent_shards || self.has_new_commits(it)
                });
            if is_new && !is_stamped {
                let stored = written.and_then(|it| it.map.last_stamp()).map_or(0, |(index, _)| index);
                self.proposals.extend(keeping.map(Change::Archive));
                self.proposals.push(Change::Archive(Archival::Stamp { stamp: self.stamp.0.0, stored }));
                (self.due_at, self.stamp.1) = (now.instant + self.period, true);
            } else if is_new && !self.is_surveyed {
                let (cluster, map) = (bootstrap.cluster, map.clone());
                jobs.spawn_blocking(async move |it| {
                    Outcome::Surveyed(round::survey(&*it, cluster, &map).await)
                });
            } else if !is_new {
                self.idle_rounds += 1;
                jobs.spawn_blocking(async move |it| Outcome::Round(round::write(&*it, written, None).await));
            } else {
                self.idle_rounds = 0;
                // Without transactions, no shard's commits need be of any one time. They are from before the logs' marks.
                if map.knows_of_transactions(None) {
                    self.cutter.begin(now.instant, self.period / 2);
                } else {
                    let cut = Cut { map: map.clone(), shards: Shards::new(), silent: BTreeSet::new() };
                    self.on_cut(now, bootstrap.cluster, cut, jobs);
                }
            }
        }
        if let Some(cut) = self.cutter.turn(now.instant, map) {
            self.on_cut(now, bootstrap.cluster, cut, jobs);
        }
        if let Some(Flushed { cut, at, base, manifest, folio }) = self.dispatcher.turn(now, map) {
            self.begin_round((bootstrap.cluster, at), cut, (Some(base), manifest, folio), jobs);
        }
        if let Some(written) = self.written.clone() {
            self.see_to_wishes(now.instant, map, written, jobs);
        }
        self.next_round_at(may_write).min(self.cutter.wake_at()).min(self.dispatcher.wake_at())
    }

    fn next_round_at(&self, may_write: bool) -> Instant {
        let is_resting = self.due_at != Instant::NEVER && !self.stamp.1;
        let may_cut = is_resting && (may_write || self.written.is_some()) && self.dispatcher.is_busy();
        if may_cut { self.due_at.min(self.cut_at) } else { self.due_at }
    }

    /// Its instant has just passed. Commits that come from now on may be ahead of its logs.
    fn on_cut(&mut self, now: Now, cluster: ClusterId, mut cut: Cut, jobs: &mut Jobs<Outcome>) {
        cut.shards = self.shards.clone().into_iter().chain(cut.shards).collect();
        if self.dispatcher.has_a_base() {
            self.dispatcher.begin(now, cut);
        } else {
            self.begin_round((cluster, now.wall), cut, Default::default(), jobs);
        }
    }

    fn begin_round(
        &self,
        (cluster, at): (ClusterId, Timestamp),
        Cut { map, shards, silent }: Cut,
        (base, manifest, folio): (Option<Base>, Manifest, Option<TailId>),
        jobs: &mut Jobs<Outcome>,
    ) {
        let written = self.written.clone();
        jobs.spawn_blocking(async move |bucket| {
            let catalogue =
                Catalogue { silent_shards: silent, manifest, ..Catalogue::new(cluster, at, &map, shards) };
            drop(map);
            Outcome::Round(round::write(&*bucket, written, Some(Draft { catalogue, base, folio })).await)
        });
    }

    /// Only for a leader whose own catalogue has been the newest. A copy would use the real cluster's names again.
    fn see_to_wishes(&mut self, now: Instant, map: &Map, written: Arc<Written>, jobs: &mut Jobs<Outcome>) {
        if let Some(Archival::Uploads { end, begin }) = self.uploads.take()
            && (!end.is_empty() || !begin.is_empty())
        {
            self.proposals.push(Change::Archive(Archival::Uploads { end, begin }));
        }
        if let Some(attempt) = map.pending_page().filter(|it| self.page_in_hand != Some(*it))
            && let Some(page) = map.draft_page()
        {
            let number = written.number;
            self.page_in_hand = Some(attempt);
            jobs.spawn_blocking(async move |bucket| {
                let write = async {
                    write_page(&*bucket, attempt, &page).await?;
                    catalogue::confirm(&*bucket, number).await
                };
                Outcome::PageWritten(attempt, write.await)
            });
        }
        for (round, objects) in self.drafts.take_looks(map) {
            jobs.spawn_blocking(async move |bucket| {
                Outcome::LookedForDrafts(round, drafts::missing(&*bucket, objects).await)
            });
        }
        for batch in self.releases.batches(now, map, &written.map) {
            let written = written.clone();
            jobs.spawn_blocking(async move |bucket| {
                let presence = presence::reread(&*bucket, (&written.map, written.number), &batch).await;
                Outcome::Reread(written, batch, presence)
            });
        }
    }

    /// Takes in what came of one of its jobs, and gives any objects that it found missing.
    pub fn finish(&mut self, now: Instant, outcome: Outcome, jobs: &mut Jobs<Outcome>) -> Vec<Stored> {
        match outcome {
            Outcome::Surveyed(Ok(newest)) => {
                self.dispatcher.on_surveyed(newest);
                (self.is_surveyed, self.due_at) = (true, now);
            }
            Outcome::Surveyed(Err(error)) => self.end_round(now, Err(error), jobs),
            Outcome::LookedForTail(id, is_found) => self.dispatcher.on_looked(now, id, is_found),
            Outcome::Round(round) => self.end_round(now, round, jobs),
            Outcome::Checked(written, presence) => {
                self.is_checking = false;
                let Presence { found, missing, .. } = self.on_checked(presence);
                let ids = written.map.restorable(|id| found.binary_search(&id).is_ok());
                if !ids.is_empty() {
                    let objects = ids.into_iter().filter_map(|id| Stored::in_map(&written.map, id));
                    self.questions
                        .push(objects.map(|it| it.name()).chain([Name::Catalogue(written.number)]).collect());
                }
                return missing;
            }
            Outcome::CheckedAgain(written, presence) => {
                self.must_recheck_archived |= !presence.as_ref().is_ok_and(Presence::has_all);
                return self.on_checked_again(&written.map, presence);
            }
            Outcome::Watched(written, presence) => return self.on_checked_again(&written.map, presence),
            Outcome::Refilled(presence) => {
                self.is_refilling |= !presence.as_ref().is_ok_and(Presence::has_all);
                return self.on_checked(presence).missing;
            }
            Outcome::Reread(written, batch, presence) => {
                self.missing.retain(|(id, _)| !presence.as_ref().is_ok_and(|it| it.found.contains(id)));
                self.questions.push(self.releases.finish(&batch, presence.as_ref().ok(), now + self.period));
                return self.on_checked_again(&written.map, presence);
            }
            Outcome::LookedForDrafts(round, missing) => {
                self.questions
                    .extend(self.drafts.on_own_look(round, missing.as_ref().ok().map(Vec::is_empty)));
                if let Some(missing) = missing.ok().filter(|it| !it.is_empty()) {
                    marks::reached("the leader missed a round's new object");
                    self.strays.missed.extend(missing);
                    self.proposals.push(Change::Compact(RoundStep::Abandon(round)));
                }
            }
            Outcome::Swept(swept) => {
                self.sweep_error = swept.as_ref().err().cloned();
                let Swept { cursor, missing_tails } = swept.unwrap_or_default();
                self.cursor = Some(cursor);
                self.dispatcher.on_missing(missing_tails);
            }
            Outcome::PageWritten(attempt, Ok(())) if self.page_in_hand == Some(attempt) => {
                self.ask_about_page(attempt, 0)
            }
            Outcome::PageWritten(attempt, result) => {
                self.round_error = result.err().or(self.round_error.take());
                self.end_page(attempt, false);
            }
        }
        Vec::new()
    }

    fn end_round(&mut self, now: Instant, round: Result<Round, Error>, jobs: &mut Jobs<Outcome>) {
        let begins = matches!(&round, Ok(Round::Written(it)) if it.begins_a_chain || self.written.is_none());
        let has_chores = begins || now + self.ship_every.min(self.period) / 2 >= self.chores_at;
        if has_chores {
            let periods = self.written.as_ref().map_or(0, |it| it.map_bytes / BYTES_A_PERIOD);
            self.chores_at = now + self.period * periods.clamp(1, MAX_PERIODS) as u32;
        }
        (self.due_at, self.round_error) = (self.chores_at, round.as_ref().err().cloned());
        self.is_surveyed = matches!(round, Ok(Round::Written(_)));
        if let Some(written) = round.ok().and_then(|round| self.on_round(round))
            && has_chores
        {
            self.do_chores(written, jobs);
        }
        match self.unconfirmed_page.filter(|_| has_chores) {
            Some((attempt, PAGE_ROUNDS)) => self.end_page(attempt, false),
            Some((attempt, rounds)) => self.ask_about_page(attempt, rounds + 1),
            None => {}
        }
    }

    fn ask_about_page(&mut self, attempt: Attempt, rounds: u32) {
        self.unconfirmed_page = Some((attempt, rounds));
        self.questions.push(vec![Name::Page(attempt)]);
    }

    /// Gives what was seen, with what was found in order.
    fn on_checked(&mut self, presence: Result<Presence, Error>) -> Presence {
        let mut presence = presence.map_err(|error| self.round_error = Some(error)).unwrap_or_default();
        if !presence.missing.is_empty() {
            self.forget(presence.missing_attempts());
        }
        self.strays.missed.extend(presence.missing.iter().map(|it| it.id));
        presence.found.sort_unstable();
        presence
    }

    /// The same for archived objects, and gives the missing. The map keeps the name of one that has a sole holder, which
    /// is asked to [put it back](crate::rewrites).
    fn on_checked_again(&mut self, map: &Map, mut presence: Result<Presence, Error>) -> Vec<Stored> {
        let missing = presence.as_ref().map_or(Vec::new(), |it| it.missing.clone());
        let sole_holder = |it: &Stored| match map.standing(it.id) {
            Standing::Sealed(it) if it.replicas.len() == 1 => Some(it.replicas[0]),
            _ => None,
        };
        for stored in &missing {
            if let Some(holder) = sole_holder(stored) {
                self.rewrites.entry(holder).or_default().push((stored.id, stored.object.attempt));
            }
        }
        presence.iter_mut().for_each(|it| it.missing.retain(|it| sole_holder(it).is_none()));
        self.on_checked(presence);
        missing
    }

    /// Has the map forget these objects, so that they are uploaded under new names.
    pub fn forget(&mut self, objects: Vec<(PartitionId, Attempt)>) {
        marks::reached("the leader found an object missing");
        self.missing.extend(&objects);
        self.proposals.push(Change::Archive(Archival::Missing(objects)));
    }

    /// Gives the newest catalogue, if that is its own.
    fn on_round(&mut self, round: Round) -> Option<Arc<Written>> {
        let proposal = match round {
            Round::Written(written) => {
                self.stamp.0 = self.stamp.0.then(&written.number.to_le_bytes());
                self.on_commits(written.shards.clone());
                let base = Base { number: written.number, heading: written.heading.clone() };
                self.dispatcher.on_written(base, &written.manifest, written.is_whole);
                return Some(self.written.insert(written).clone());
            }
            Round::Overtaken => None,
            Round::Replaced(cluster) => {
                marks::reached("a cluster found that it had been replaced");
                tracing::warn!(%cluster, "the object store has a catalogue that is not in this node's past");
                Some(Change::Archive(Archival::Replaced(cluster)))
            }
            Round::ToSupersede(theirs) => Some(Change::Archive(Archival::TakeOver(theirs))),
            Round::FirstMap(map) => Some(Change::Restore(map)),
        };
        self.written = None;
        self.proposals.extend(proposal);
        None
    }

    fn do_chores(&mut self, written: Arc<Written>, jobs: &mut Jobs<Outcome>) {
        if let Some(cursor) = self.cursor.take() {
            let written = written.clone();
            jobs.spawn_blocking(async move |bucket| {
                Outcome::Swept(sweep::sweep(&*bucket, &written, cursor).await)
            });
        }
        let mut ids = written.map.restorable(|_| true);
        ids.extend(written.map.all_held().filter(|_| written.begins_a_chain));
        if !ids.is_empty() && !std::mem::replace(&mut self.is_checking, true) {
            let written = written.clone();
            jobs.spawn_blocking(async move |bucket| {
                let presence = presence::check(&*bucket, (&written.map, written.number), &ids).await;
                Outcome::Checked(written, presence)
            });
        }
        self.missing.retain(|(id, attempt)| written.map.holds_object(*id, *attempt));
        if !self.missing.is_empty() {
            self.proposals.push(Change::Archive(Archival::Missing(self.missing.iter().copied().collect())));
        }
        self.unwatched_rounds += 1;
        let is_due = self.unwatched_rounds >= MAX_PERIODS && !self.strays.is_disputed(&written.map);
        let is_refilling = std::mem::replace(&mut self.is_refilling, written.begins_a_chain);
        let must_recheck = !is_refilling && self.is_agreed && std::mem::take(&mut self.must_recheck_archived);
        if (is_refilling || must_recheck || is_due) && written.map.all_held().next().is_some() {
            self.unwatched_rounds = 0;
            let written = written.clone();
            jobs.spawn_blocking(async move |bucket| {
                let presence = presence::check_the_held(&*bucket, (&written.map, written.number)).await;
                match (is_refilling, must_recheck) {
                    (true, _) => Outcome::Refilled(presence),
                    (_, true) => Outcome::CheckedAgain(written, presence),
                    _ => Outcome::Watched(written, presence),
                }
            });
        }
        self.has_catalogue_to_show = true;
    }

    fn has_new_commits(&self, written: &Written) -> bool {
        self.shards
            .iter()
            .any(|(shard, (_, ours))| written.shards.get(shard).is_none_or(|(_, it)| it != ours))
    }
}
