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

use tidelog_control::{Archival, Attempt, Change, Map, RoundId, RoundStep, Standing, Superseded};
use tidelog_protocol::wire::{Bootstrap, Restored};
use tidelog_protocol::{BootId, ClusterId, Digest, Instant, NodeId, Now, PartitionId, codec, marks};

use crate::catalogue::{self, Shards, merge};
use crate::cut::{Cut, Cutter};
use crate::drafts::{self, Drafts};
use crate::job::Jobs;
use crate::presence::{self, Presence};
use crate::releases::Releases;
use crate::second_look::{self, Finders, Look};
use crate::strays::Strays;
use crate::{Bucket, Catalogue, Cursor, Error, Name, Stored, record, sweep, write_page};

/// A map is written one period less often for each this much of it, since encoding it holds the node up.
const BYTES_A_PERIOD: usize = 1 << 20;
/// And one that has not changed is written this seldom, so that any older backup is behind the store.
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

pub(crate) struct Cataloguer {
    pub tenure: Tenure,
    period: Duration,
    /// `NEVER` while a round is under way.
    due_at: Instant,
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

pub(crate) struct Written {
    number: u64,
    heading: Vec<u8>,
    map: Map,
    map_bytes: usize,
    shards: Shards,
    has_silent_shards: bool,
    restored: Option<Restored>,
    /// It follows a claim, so the store may have been emptied of what the map names.
    begins_a_chain: bool,
    lacks_versions: bool,
}

pub(crate) enum Outcome {
    Round(Result<Round, Error>),
    Checked(Arc<Written>, Result<Presence, Error>),
    CheckedAgain(Arc<Written>, Result<Presence, Error>),
    Refilled(Result<Presence, Error>),
    Watched(Arc<Written>, Result<Presence, Error>),
    Reread(Arc<Written>, Vec<Stored>, Result<Presence, Error>),
    /// With the partitions whose new objects are missing.
    LookedForDrafts(RoundId, Result<Vec<PartitionId>, Error>),
    Swept(Result<Cursor, Error>),
    PageWritten(Attempt, Result<(), Error>),
}

pub(crate) enum Round {
    /// This is the newest catalogue.
    Written(Arc<Written>),
    /// The newest is not one that this leader wrote.
    Overtaken,
    /// The newest is another cluster's, or is not in this leader's past. A leader that has merely been deposed finds
    /// that too, but can commit nothing.
    Replaced(ClusterId),
    /// The newest is not in this leader's past, and an operator wants it superseded.
    ToSupersede(Superseded),
    /// The cluster has no map yet, and is to begin with this.
    FirstMap(Box<Map>),
}

impl Cataloguer {
    pub fn new((boot, tenure): (BootId, Tenure), period: Duration, now: Instant) -> Self {
        let stamp = Digest::default().then(&codec::encode(&(boot, tenure.term, tenure.number)));
        Self {
            tenure,
            period,
            due_at: now,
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
        if (!map.is_archiving() || !may_write && self.written.is_none()) && self.cutter.abandon() {
            self.due_at = now.instant;
        }
        if restore_from.is_none() && !map.is_archiving() {
            return Instant::NEVER;
        }
        let is_stamped = map.last_stamp().is_some_and(|(_, stamp)| stamp == self.stamp.0.0);
        if self.due_at <= now.instant || self.stamp.1 && is_stamped {
            (self.due_at, self.stamp.1) = (Instant::NEVER, false);
            if let Some(url) = restore_from {
                let ours = bootstrap.clone();
                let work = async move |it: Arc<dyn Bucket>| Outcome::Round(first_map(&*it, &ours).await);
                jobs.spawn_blocking(work).aim_at(url);
                return Instant::NEVER;
            }
            let written = self.written.clone();
            if !may_write && written.is_none() {
                let (cluster, map) = (bootstrap.cluster, map.clone());
                jobs.spawn_blocking(async move |it| Outcome::Round(look(&*it, cluster, &map).await));
                return Instant::NEVER;
            }
            let is_new = self.idle_rounds >= MAX_PERIODS
                || map.is_taking_over()
                || written.as_ref().is_none_or(|it| {
                    it.map.index() != map.index() || it.has_silent_shards || self.has_new_commits(it)
                });
            if is_new && !is_stamped {
                let stored = written.and_then(|it| it.map.last_stamp()).map_or(0, |(index, _)| index);
                self.proposals.extend(keeping.map(Change::Archive));
                self.proposals.push(Change::Archive(Archival::Stamp { stamp: self.stamp.0.0, stored }));
                (self.due_at, self.stamp.1) = (now.instant + self.period, true);
            } else {
                self.idle_rounds = if is_new { 0 } else { self.idle_rounds + 1 };
                // Without transactions, no shard's commits need be of any one time.
                if is_new && map.knows_of_transactions(None) {
                    self.cutter.begin(now.instant, self.period / 2);
                } else {
                    let draft = || Catalogue::new(bootstrap.cluster, now.wall, map, self.shards.clone());
                    self.begin_round(is_new.then(draft), jobs);
                }
            }
        }
        if let Some(Cut { map, shards, silent }) = self.cutter.turn(now.instant, map) {
            let shards = self.shards.clone().into_iter().chain(shards).collect();
            let draft = Catalogue::new(bootstrap.cluster, now.wall, &map, shards);
            self.begin_round(Some(Catalogue { silent_shards: silent, ..draft }), jobs);
        }
        if let Some(written) = self.written.clone() {
            self.see_to_wishes(now.instant, map, written, jobs);
        }
        self.due_at.min(self.cutter.wake_at())
    }

    fn begin_round(&self, draft: Option<Catalogue>, jobs: &mut Jobs<Outcome>) {
        let written = self.written.clone();
        jobs.spawn_blocking(async move |it| Outcome::Round(round(&*it, written, draft).await));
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
            Outcome::Round(round) => {
                let periods = self.written.as_ref().map_or(0, |it| it.map_bytes / BYTES_A_PERIOD);
                self.due_at = now + self.period * periods.clamp(1, MAX_PERIODS) as u32;
                self.round_error = round.as_ref().err().cloned();
                round.into_iter().for_each(|round| self.on_round(round, jobs));
                match self.unconfirmed_page {
                    Some((attempt, PAGE_ROUNDS)) => self.end_page(attempt, false),
                    Some((attempt, rounds)) => self.ask_about_page(attempt, rounds + 1),
                    None => {}
                }
            }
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
            Outcome::Swept(cursor) => {
                self.sweep_error = cursor.as_ref().err().cloned();
                self.cursor = Some(cursor.unwrap_or_default());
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

    fn on_round(&mut self, round: Round, jobs: &mut Jobs<Outcome>) {
        let written = match round {
            Round::Written(written) => written,
            Round::Overtaken => {
                self.written = None;
                return;
            }
            Round::Replaced(cluster) => {
                marks::reached("a cluster found that it had been replaced");
                tracing::warn!(%cluster, "the object store has a catalogue that is not in this node's past");
                self.written = None;
                return self.proposals.push(Change::Archive(Archival::Replaced(cluster)));
            }
            Round::ToSupersede(theirs) => {
                self.written = None;
                return self.proposals.push(Change::Archive(Archival::TakeOver(theirs)));
            }
            Round::FirstMap(map) => return self.proposals.push(Change::Restore(map)),
        };
        if let Some(cursor) = self.cursor.take() {
            let written = written.clone();
            jobs.spawn_blocking(async move |bucket| {
                Outcome::Swept(sweep::sweep(&*bucket, &written.map, written.number, cursor).await)
            });
        }
        self.stamp.0 = self.stamp.0.then(&written.number.to_le_bytes());
        self.on_commits(written.shards.clone());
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
        (self.written, self.has_catalogue_to_show) = (Some(written), true);
    }

    fn has_new_commits(&self, written: &Written) -> bool {
        self.shards
            .iter()
            .any(|(shard, (_, ours))| written.shards.get(shard).is_none_or(|(_, it)| it != ours))
    }
}

/// Writes `draft`. Without one, it only sees whether `ours` is still the newest.
async fn round(
    bucket: &dyn Bucket,
    ours: Option<Arc<Written>>,
    draft: Option<Catalogue>,
) -> Result<Round, Error> {
    let newest = *catalogue::numbers(bucket).await?.last().ok_or_else(catalogue::none_found)?;
    let ours = match ours.filter(|ours| ours.number == newest) {
        Some(ours) if record::begins_with(bucket, Name::Catalogue(newest), &ours.heading).await? => {
            Some(ours)
        }
        _ => None,
    };
    let Some(mut draft) = draft else { return Ok(ours.map_or(Round::Overtaken, Round::Written)) };
    let (map, mut begins_a_chain) = (draft.map()?, false);
    if let Some(ours) = ours {
        draft.restored = ours.restored.clone();
    } else {
        let theirs = Catalogue::read(bucket, newest).await?;
        if theirs.cluster != draft.cluster {
            return Ok(Round::Replaced(theirs.cluster));
        }
        let their_map = theirs.map()?;
        if map.supersedes(&their_map) {
            marks::reached("a cluster took its store over");
            theirs.keep_as_superseded(bucket, newest).await?;
            begins_a_chain = true;
        } else if map.follows(&their_map) {
            merge(&mut draft.shards, theirs.shards);
            begins_a_chain = theirs.map_index == 0;
        } else if map.is_taking_over() {
            return Ok(Round::ToSupersede((&their_map).into()));
        } else {
            // Its writer may have deleted objects that this map names, and archived others that it does not.
            marks::reached("a leader's map did not follow from the catalogue");
            return Ok(Round::Replaced(theirs.cluster));
        }
        draft.restored = theirs.restored;
    }
    let number = match draft.append(bucket, newest).await {
        Err(Error::Taken(_)) => return Ok(Round::Overtaken),
        appended => appended?,
    };
    let (map_bytes, heading, Catalogue { shards, restored, silent_shards, .. }) =
        (draft.map.len(), draft.heading(), draft);
    Ok(Round::Written(Arc::new(Written {
        number,
        heading,
        map,
        map_bytes,
        shards,
        has_silent_shards: !silent_shards.is_empty(),
        restored,
        begins_a_chain,
        lacks_versions: bucket.lacks_versions(),
    })))
}

/// Sees whether the store has gone on without `map`, and changes nothing there.
async fn look(bucket: &dyn Bucket, cluster: ClusterId, map: &Map) -> Result<Round, Error> {
    let (_, theirs) = Catalogue::newest(bucket).await?.ok_or_else(catalogue::none_found)?;
    let their_map = theirs.map()?;
    let is_ours = theirs.cluster == cluster && (map.follows(&their_map) || map.supersedes(&their_map));
    Ok(if is_ours { Round::Overtaken } else { Round::Replaced(theirs.cluster) })
}

async fn first_map(bucket: &dyn Bucket, ours: &Bootstrap) -> Result<Round, Error> {
    let (_, claim) = Catalogue::newest(bucket).await?.ok_or_else(catalogue::none_found)?;
    match claim.map()? {
        map if map.bootstrap().is_some_and(|it| it.is_of_same_cluster(ours)) => {
            Ok(Round::FirstMap(Box::new(map)))
        }
        _ => Err(Error::Failed(format!("cluster {} has taken it over", claim.cluster))),
    }
}
