//! A partition's Raft group, the state that it builds, and the requests that wait for it.

mod adopting;
mod applying;
mod ending;
mod proposing;
mod questions;
mod queue;
mod strays;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use tidelog_consensus::{Group, Round, Surroundings, Trust};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{Digest, Ending, HashRange, Instant, Intent, IntentId, LogId, Offset, PartitionId};

use self::applying::Applying;
pub use self::proposing::{Backlog, FULL_ENTRY_BYTES};
use self::queue::FairBacklog;
pub use self::queue::MAX_WAITING_BYTES;
use crate::appender::Appender;
use crate::gap::Gap;
use crate::inheritance::Inheritance;
use crate::reshard::{Resharding, Turn};
use crate::slots::Gathering;
use crate::state::{Phase, Snapshot, State};
use crate::{Advancing, Effect, Effects, Load, Outlook, PartitionRequest, Signal, Spec, Tuning};

/// What a leader keeps for one term.
struct Lead {
    term: u64,
    appender: Appender,
    resharding: Resharding,
    inheritance: Option<Inheritance>,
    is_noting_a_gap: bool,
    gathering: Option<Gathering>,
    /// The partitions that wait to hear which of their keys this one has.
    askers: BTreeMap<PartitionId, (HashRange, u64)>,
    /// Questions that wait for a majority to confirm this leader.
    confirming: VecDeque<(Round, PartitionRequest)>,
    /// The last entry that it had when light callers last went ahead.
    overtaken_at: u64,
    /// The index of the last map whose slots' starts it has put in its log.
    starts_logged_at: u64,
}

/// One replica of a partition that has not yet become a sealed file.
pub struct Replica {
    /// The Raft group underneath.
    pub group: Group,
    spec: Spec,
    tuning: Tuning,
    state: State,
    lead: Option<Lead>,
    /// Requests, and since when each has waited.
    waiting: VecDeque<(Instant, PartitionRequest)>,
    backlog: FairBacklog,
    /// The memory of both.
    waiting_bytes: usize,
    /// Some were still waiting after they were last served.
    has_leftovers: bool,
    /// How long they may.
    hold_time: Duration,
    /// When they go into the log, if that does not wait for a commit.
    propose_at: Instant,
    /// They would have gone already, if the node's disk had room.
    is_held_back: bool,
    /// It has told producers to slow down, so until then they may have more than they send.
    slows_producers_until: Instant,
    /// The ending that the map has published, once this log is known to reach it.
    published: Option<Ending>,
    /// It was open and in no reshard when it was last advanced, and has applied only records since.
    is_settled: bool,
    /// As of its last [`Outlook`].
    room_for_receipts: usize,
    /// Its node has memory for a follower's list of unsaved readings.
    has_room_to_defer: bool,
}

impl Replica {
    /// Takes up the partition's log, or begins it.
    pub fn open(spec: Spec, trust: Trust, mut tuning: Tuning, around: &mut Surroundings<'_>) -> Self {
        // Partitions that opened together would otherwise all save their snapshots at the same moment.
        tuning.snapshot_after_bytes += around.random.random_range(0..=tuning.snapshot_after_bytes);
        let mut group = Group::open(LogId::Partition(spec.id), &spec.replicas, trust, around);
        let mut state = State::new(&spec);
        // Its first turn may be put off, and the node looks at its state meanwhile.
        group.restore(|snapshot| state.take_in(snapshot));
        Self {
            group,
            spec,
            tuning,
            state,
            lead: None,
            waiting: VecDeque::new(),
            backlog: FairBacklog::default(),
            waiting_bytes: 0,
            has_leftovers: false,
            hold_time: REQUEST_TIMEOUT,
            propose_at: Instant::NEVER,
            is_held_back: false,
            slows_producers_until: Instant(0),
            published: None,
            is_settled: false,
            room_for_receipts: usize::MAX,
            has_room_to_defer: true,
        }
    }

    /// Takes a signal from another partition. Only a leader listens; senders repeat themselves.
    pub fn on_signal(&mut self, now: Instant, signal: Signal, outlook: Outlook<'_>) -> Effects {
        let mut asked = Effects::of(self.spec.id);
        if matches!(signal, Signal::WantStrays(..) | Signal::Strays(..)) {
            self.on_signal_of_strays(signal);
        } else if let Self { spec, tuning, state, group, lead: Some(lead), .. } = self
            && group.leading_term() == Some(lead.term)
        {
            let effects = &mut asked.list;
            lead.resharding.on_signal(
                signal,
                &mut Turn { now, spec, tuning, term: lead.term, state, outlook, group, effects },
            );
        }
        asked
    }

    /// Begins all that can be done now. Its next call must be [`finish_advancing`](Self::finish_advancing), and until then
    /// the blocks of its new entries are packed.
    pub fn advance(&mut self, outlook: Outlook<'_>, around: &mut Surroundings<'_>) -> Advancing {
        let mut asked = Effects::of(self.spec.id);
        let effects = &mut asked.list;
        self.group.reconsider();
        self.commit(around, effects);
        let gap = outlook.gaps.and_then(|gaps| Gap::before(&self.spec, gaps));
        // A frozen partition cannot note it. So it must thaw before it sends its table for any later intent.
        // One that it has begun to send for is older than the gap, and must keep its stream: a term has only one.
        let has_begun = |id| self.lead.as_ref().is_some_and(|lead| lead.resharding.transfers_state_for(id));
        let may_see = |intent: &&Intent| {
            gap.is_none() || self.frozen_by().is_none_or(|id| id == intent.id) || has_begun(intent.id)
        };
        let outlook = Outlook { intent: outlook.intent.filter(may_see), ..outlook };
        let gap = gap.filter(|gap| self.state.has_yet_to_note(gap));
        self.lead.iter_mut().for_each(|lead| lead.is_noting_a_gap = gap.is_some());
        self.is_settled = outlook.intent.is_none()
            && gap.is_none()
            && self.state.phase == Phase::Open
            && !self.state.is_adopting(&self.spec);
        // Its children would inherit only some of its tables, or numbers that are lost.
        if self.state.is_adopting(&self.spec) {
            self.propose_tables();
        } else if let Some(gap) = gap {
            self.propose_gap(gap);
        } else if let Self { spec, tuning, state, group, lead: Some(lead), .. } = self {
            let now = around.now.instant;
            let mut turn = Turn { now, spec, tuning, term: lead.term, state, outlook, group, effects };
            lead.resharding.advance(&mut turn);
            if state.phase == Phase::Open {
                lead.resharding.forget_needless_changes(&mut state.keys);
            }
        }
        self.propose_starts(&outlook);
        let is_transferring =
            self.lead.as_ref().is_some_and(|it| it.resharding.is_transferring_state(&self.state));
        self.state.keys.note_changes(is_transferring);
        self.state.slots.note_changes(is_transferring);
        let refuses_new_keys = outlook.refuses_new_keys || self.key_table_fullness() >= 1.0;
        self.serve_waiting(Outlook { refuses_new_keys, ..outlook }, around, effects);
        self.room_for_receipts = outlook.room_for_receipts.unwrap_or(usize::MAX);
        Advancing(asked)
    }

    /// Puts the new entries in the log, and gives the effects of both calls.
    pub fn finish_advancing(
        &mut self,
        Advancing(mut asked): Advancing,
        around: &mut Surroundings<'_>,
    ) -> Effects {
        assert_eq!(asked.partition(), self.spec.id, "a replica finishes only its own advance");
        if let Some(lead) = &mut self.lead {
            // Once a record is committed, its entry or an earlier one has a signature.
            if self.state.next_offset == self.state.start {
                lead.appender.sign(self.spec.cluster);
            }
            lead.appender.propose(&mut self.group);
            self.commit(around, &mut asked.list);
        }
        self.trim_state(around.now.instant);
        asked
    }

    /// Does what its group's messages and syncs call for. Also returns whether that was all, or it must be advanced.
    ///
    /// That is all for a replica that has no requests and no reshard in sight, and so nothing to decide.
    pub fn carry_on(&mut self, around: &mut Surroundings<'_>) -> (Effects, bool) {
        let mut asked = Effects::of(self.spec.id);
        if self.has_nothing_to_decide() {
            let applied = self.group.applied();
            self.commit(around, &mut asked.list);
            if self.group.applied() != applied {
                self.trim_state(around.now.instant);
            }
        }
        (asked, self.has_nothing_to_decide())
    }

    fn has_nothing_to_decide(&self) -> bool {
        let is_idle = |lead: &Lead| {
            lead.gathering.is_none() && lead.askers.is_empty() && !lead.appender.stamper.claims.has_changes()
        };
        self.is_settled
            && self.group.is_steady()
            && self.waiting_bytes == 0
            && self.lead.as_ref().is_none_or(is_idle)
    }

    /// Bounds the receipts that are kept, and the entries that a start would replay.
    fn trim_state(&mut self, now: Instant) {
        self.state.receipts.forget(now, self.room_for_receipts);
        // No snapshot has the last pieces, and a sealed log has little more to replay.
        if self.state.last_pieces.is_empty() && self.group.is_due_a_snapshot(self.tuning.snapshot_after_bytes)
        {
            self.state.keys.catch_up();
            self.group.save_snapshot(&Snapshot(&self.state));
        }
    }

    /// Without room, it saves the readings that it has listed, and frees the list for keys.
    pub fn set_room_to_defer(&mut self, has_room: bool) {
        self.has_room_to_defer = has_room;
        self.state.keys.set_deferring(self.may_defer());
    }

    fn may_defer(&self) -> bool {
        self.lead.is_none() && self.has_room_to_defer
    }

    /// Moves the log on, applies what it commits, and answers whoever was waiting for that.
    fn commit(&mut self, around: &mut Surroundings<'_>, effects: &mut Vec<Effect>) {
        self.state.keys.set_deferring(self.may_defer());
        let appender = self.lead.as_mut().map(|lead| &mut lead.appender);
        let mut applying = Applying::new((self.spec.id, &mut self.state), appender, effects);
        self.group.carry_on(around, |committed| applying.take_in(committed));
        let Applying { phase_may_have_changed, key_work, inherited_bytes, .. } = applying;
        self.group.count_work(key_work);
        self.group.count_as_snapshot(inherited_bytes);
        if phase_may_have_changed {
            self.is_settled = false;
            self.group.announce_commit();
            self.commit(around, effects);
        }
        self.follow_leadership(effects);
        if let Some(lead) = &mut self.lead {
            let progress = (self.group.applied().index, |round| self.group.is_confirmed(round));
            lead.appender.acknowledge(around.now.instant, progress, &self.state, effects);
        }
        self.answer_confirmed(around.now, effects);
    }

    fn follow_leadership(&mut self, effects: &mut Vec<Effect>) {
        let term = self.group.leading_term();
        if let Some(ended) = self.lead.take_if(|lead| Some(lead.term) != term) {
            ended.appender.abandon(effects);
            effects
                .extend(ended.confirming.iter().map(|(_, it)| Effect::Answer(it.caller, it.unavailable())));
        }
        if let (None, Some(term)) = (&self.lead, term) {
            tracing::debug!(partition = %self.spec.id, term, "leading");
            self.state.keys.set_deferring(false);
            let appender = Appender::new(self.spec.id, term);
            let (resharding, askers, confirming) = Default::default();
            self.lead = Some(Lead {
                term,
                appender,
                resharding,
                inheritance: None,
                is_noting_a_gap: false,
                gathering: None,
                askers,
                confirming,
                overtaken_at: 0,
                starts_logged_at: 0,
            });
        }
    }

    /// When [`advance`](Self::advance) next has work, if nothing else happens.
    pub fn wake_at(&self) -> Instant {
        let requests = self.waiting_since().map_or(Instant::NEVER, |since| since + self.hold_time);
        let resharding = self.lead.as_ref().map_or(Instant::NEVER, |lead| lead.resharding.wake_at());
        let gathering = self.lead.as_ref().and_then(|it| Some(it.gathering.as_ref()?.wake_at()));
        self.group
            .wake_at()
            .min(requests)
            .min(self.propose_at)
            .min(resharding)
            .min(gathering.unwrap_or(Instant::NEVER))
            .min(self.state.receipts.wake_at())
    }

    /// What never changes about it.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// Where it is in its life, as far as this replica has applied.
    pub fn phase(&self) -> &Phase {
        &self.state.phase
    }

    /// The intent that has frozen it.
    pub fn frozen_by(&self) -> Option<IntentId> {
        if let Phase::Frozen(intent, _) = &self.state.phase { Some(intent.id) } else { None }
    }

    /// The offsets of the records applied.
    pub fn offsets(&self) -> std::ops::Range<Offset> {
        self.state.start..self.state.next_offset
    }

    /// When the last of those records was saved, or zero if there is none.
    pub fn last_saved_at(&self) -> tidelog_protocol::Timestamp {
        self.state.last_saved_at
    }

    /// Whether its keys, or its ancestors', have been swept for those that have expired.
    pub fn has_swept_keys(&self) -> bool {
        self.state.keys.has_been_swept()
    }

    /// The digest of the records applied.
    pub fn digest(&self) -> Digest {
        self.state.digest
    }

    /// How the partition would end with the last entry applied.
    pub fn ending_so_far(&self) -> Ending {
        self.state.ending(self.group.applied())
    }

    /// The size of the records applied.
    pub fn bytes(&self) -> u64 {
        self.state.bytes
    }

    /// How many sessions it remembers.
    pub fn producers(&self) -> usize {
        self.state.known_producers().len()
    }

    /// The memory that its table of sessions holds.
    pub fn producer_table_bytes(&self) -> usize {
        self.state.known_producers().memory_bytes()
    }

    /// The memory that its table of keys holds, and that of its slots, which a roll does not empty either.
    pub fn key_table_bytes(&self) -> usize {
        self.state.keys.memory_bytes() + self.state.slots.memory_bytes()
    }

    /// How near that table is to its [limit](Tuning::max_key_table_bytes), which is 1.
    pub fn key_table_fullness(&self) -> f32 {
        self.state.heritable_bytes() as f32 / self.tuning.max_key_table_bytes as f32
    }

    /// The memory that both hold.
    pub fn table_bytes(&self) -> usize {
        self.producer_table_bytes() + self.key_table_bytes()
    }

    /// The memory that its receipts hold, which it gives up as its [`Outlook`] says.
    pub fn receipt_bytes(&self) -> usize {
        self.state.receipts.memory_bytes()
    }

    /// The memory that waiting requests hold.
    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Whether it has more to propose, and should be advanced again when there is [room](Outlook::room_bytes).
    pub fn is_held_back(&self) -> bool {
        self.is_held_back
    }

    /// If it leads, its term and what it has taken since the last call.
    pub fn take_load(&mut self) -> Option<(u64, Load)> {
        self.lead.as_mut().map(|lead| (lead.term, std::mem::take(&mut lead.appender.load)))
    }
}
