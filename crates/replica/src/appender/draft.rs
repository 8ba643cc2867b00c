//! An entry in the making, and what the map and the node's memory allow in it.

use tidelog_consensus::Surroundings;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Caller, LeaderTime, Lease, WriteAcks, Writers};
use tidelog_protocol::{RangeMap, Timestamp};

use super::Appender;
use crate::keys::{AfterALoss, Span, Terms};
use crate::producers::Advances;
use crate::slots::Drafting;
use crate::state::{Phase, State};
use crate::{Outlook, Spec};

/// A draft's room for records is reckoned by these.
const USUAL_RECORD_BYTES: usize = 192;
const MAX_LIKELY_RECORDS: usize = 2048;

/// An entry in the making. Its values stay in the requests until it is packed.
pub(crate) struct Draft<'a> {
    term_start: LeaderTime,
    pub(super) block: tidelog_block::Draft<'a>,
    pub(super) saved_at: Timestamp,
    pub(super) sent_bytes: usize,
    pub(super) likely_records: usize,
    pub(super) advances: Advances,
    pub(super) unsaved: Vec<crate::unsaved::Change>,
    pub(super) after_a_loss: AfterALoss,
    pub(super) refuses_new_keys: bool,
    pub(super) room_for_producers: usize,
    pub(super) may_forget_keys: bool,
    pub(super) has_key_seq_header: bool,
    pub(super) terms: Terms,
    pub(super) lossy_hashes: Option<RangeMap<bool>>,
    forgotten_writers: Writers,
    is_unread: bool,
    pub(super) awaits_migration: bool,
    epoch: u64,
    /// Written rows.
    pub(super) receipts: Vec<u8>,
    pub(super) acks: Vec<(Caller, WriteAcks)>,
}

impl Draft<'_> {
    /// How many requests have acks that wait for it.
    pub fn requests(&self) -> usize {
        self.acks.len()
    }

    /// Grants `credit` with the acks of the requests that were added after the first `requests`.
    pub fn grant(&mut self, requests: usize, credit: tidelog_protocol::wire::Credit) {
        self.acks[requests..].iter_mut().for_each(|(_, acks)| acks.credit = credit);
    }

    /// Joins the acks of the parts into which a backlog has divided each entry node's requests. Every message of acks costs both
    /// nodes a route and a search of what is owed, and there would be one for each batch just when they have no time.
    pub fn join_acks(&mut self) {
        self.acks = joined(std::mem::take(&mut self.acks));
    }

    fn time(&self, around: &Surroundings<'_>) -> LeaderTime {
        LeaderTime { micros: around.now.instant.0, ..self.term_start }
    }

    /// The leader's time, if `lease` keeps it from appending.
    pub(super) fn time_beyond(&self, lease: Lease, around: &Surroundings<'_>) -> Option<LeaderTime> {
        Some(self.time(around)).filter(|now| !lease.covers(*now))
    }

    pub(super) fn drafting<'a>(
        &self,
        number: u64,
        numbers_of: &'a dyn Fn(&[u8]) -> Option<Span>,
        around: &Surroundings<'_>,
    ) -> Drafting<'a> {
        Drafting {
            number,
            numbers_of,
            may_forget_keys: self.may_forget_keys,
            terms: self.terms,
            refuses_new_rows: self.refuses_new_keys,
            forgotten_writers: self.forgotten_writers,
            is_unread: self.is_unread,
            epoch: self.epoch,
            wall: around.now.wall,
            time: self.time(around),
        }
    }
}

/// Each entry node's acks keep their order and their credit.
fn joined(mut parts: Vec<(Caller, WriteAcks)>) -> Vec<(Caller, WriteAcks)> {
    parts.sort_by_key(|(caller, _)| caller.node);
    parts.dedup_by(|(caller, acks), (earlier_caller, earlier)| {
        let are_alike = (*caller, acks.credit) == (*earlier_caller, earlier.credit);
        let may_join = are_alike && caller.conn == ConnId::SEVERAL && acks.are_saved() && earlier.are_saved();
        if may_join {
            acks.for_each(|conn, ack| earlier.push(conn, ack.tag, ack.status));
        }
        may_join
    });
    parts
}

impl Appender {
    /// Begins an entry with room for `bytes` of records.
    pub fn draft<'a>(
        &mut self,
        (spec, state): (&Spec, &State),
        bytes: usize,
        outlook: &Outlook<'_>,
        wall: Timestamp,
    ) -> Draft<'a> {
        assert!(state.phase == Phase::Open, "only an open partition takes records");
        self.next_offset = self.next_offset.max(state.next_offset);
        if self.unacknowledged() == 0 {
            assert_eq!(self.next_offset, state.next_offset, "offsets are taken only by entries in flight");
            assert!(self.ahead.is_empty() && self.keys_ahead.is_empty(), "only entries in flight are ahead");
        }
        self.put_backs.get_or_insert_with(|| super::PutBacks::new(self.next_offset));
        let saved_at = self.date(state, wall);
        let mut block = tidelog_block::Draft::new(self.next_offset, saved_at, spec.hash.slots());
        let likely_records = (bytes / USUAL_RECORD_BYTES).min(MAX_LIKELY_RECORDS);
        block.reserve(likely_records);
        Draft {
            term_start: self.term_start,
            block,
            saved_at,
            sent_bytes: 0,
            likely_records,
            advances: Advances::with_capacity(likely_records.min(state.producers.len())),
            unsaved: Vec::new(),
            after_a_loss: AfterALoss::default(),
            refuses_new_keys: outlook.refuses_new_keys,
            room_for_producers: outlook.room_for_producers.unwrap_or(usize::MAX),
            // The map may be older than the table.
            may_forget_keys: outlook.key_expiry.is_some()
                || outlook.had_key_expiry
                || state.keys.has_been_swept(),
            has_key_seq_header: outlook.has_key_seq_header,
            terms: Terms {
                wait: outlook.key_seq_wait,
                key_expiry: outlook.key_expiry,
                follows_a_loss: outlook
                    .lossy_hashes
                    .is_some_and(|it| it.ranges_within(spec.range).next().is_some()),
            },
            lossy_hashes: outlook.lossy_hashes.cloned(),
            forgotten_writers: outlook.forgotten_writers,
            is_unread: outlook.is_unread,
            awaits_migration: outlook.awaits_migration,
            epoch: outlook.epoch,
            receipts: Vec::new(),
            acks: Vec::new(),
        }
    }
}

#[test]
fn a_backlogs_acks_go_together_to_each_entry_node_and_keep_their_credit_and_order() {
    use std::time::Duration;

    use tidelog_protocol::wire::{AckStatus, Credit, Tag};
    use tidelog_protocol::{BootId, NodeId, PartitionId};

    let credit = |ms| Credit::after(Duration::from_millis(ms), Duration::from_millis(200));
    let saved =
        |at| AckStatus::Committed { first_seq: 0, next_seq: 1, first_offset: at, skipped: Vec::new() };
    let parts = (0..).zip([(1, 7, 900), (2, 7, 900), (1, 9, 900), (1, 8, 0), (1, 7, 0)]).map(
        |(offset, (node, conn, ms))| {
            let mut acks = WriteAcks::with_capacity(PartitionId(1), 1);
            acks.push(ConnId(conn), Tag(0, 0), saved(offset));
            acks.credit = credit(ms);
            (Caller { node: NodeId(node), boot: BootId(1), conn: ConnId::SEVERAL, relay: None }, acks)
        },
    );
    let each = |(caller, acks): (Caller, WriteAcks)| {
        (caller.node.0, acks.credit, Vec::from_iter(acks.iter().map(|(conn, ack)| (conn.0, ack.status))))
    };
    assert_eq!(
        Vec::from_iter(joined(parts.collect()).into_iter().map(each)),
        [
            (1, credit(900), vec![(7, saved(0)), (9, saved(2))]),
            (1, credit(0), vec![(8, saved(3)), (7, saved(4))]),
            (2, credit(900), vec![(7, saved(1))]),
        ]
    );
}
