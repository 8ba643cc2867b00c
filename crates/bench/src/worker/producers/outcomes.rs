//! Counts and times what became of each record.

use std::rc::Rc;

use tidelog_client::{Outcome, Reason};
use tidelog_protocol::{Offset, PartitionId};

use super::{Producers, State, Token};
use crate::check::Extent;
use crate::clock::Micros;
use crate::measure::{Activity, Stalls, Tick};

/// What the worker has seen of one partition. It is all in one place, since each record is of another partition than the last.
#[derive(Default)]
pub(super) struct Seen {
    unreported: Option<(Extent, Activity)>,
    stalls: Stalls,
}

impl Seen {
    pub fn report(&mut self, partition: PartitionId, tick: &mut Tick) {
        if let Some((extent, activity)) = self.unreported.take() {
            tick.extents.add(partition, extent);
            activity.add_to(partition, &mut tick.activity);
        }
    }
}

impl Producers {
    pub(super) async fn take_outcomes(self: Rc<Self>, client: usize) {
        let mut outcomes = Vec::new();
        loop {
            self.clients[client].outcomes(&mut outcomes).await;
            self.count(outcomes.drain(..));
        }
    }

    pub(super) fn count(&self, outcomes: impl IntoIterator<Item = (Token, Outcome)>) {
        let (state, tick) = (&mut *self.state.borrow_mut(), &mut *self.worker.tick.borrow_mut());
        let now = self.worker.clock.now();
        for (token, outcome) in outcomes {
            state.in_flight -= 1;
            match outcome {
                Outcome::Saved { .. } if state.vans.is_echo(token.ticket) => {}
                Outcome::Saved { partition, offset } => {
                    self.count_saved(state, tick, token, (partition, offset), now)
                }
                Outcome::Refused(Reason::Stopped) | Outcome::Unknown(Reason::Stopped) => {
                    state.orphans.push(token.ticket)
                }
                Outcome::Refused(reason) | Outcome::Unknown(reason) => {
                    state.refused.push(token.ticket);
                    let words = reason.to_string().replace(|c: char| c.is_ascii_digit(), "");
                    *tick.refusals.entry(words).or_default() += 1;
                }
            }
        }
    }

    fn count_saved(
        &self,
        state: &mut State,
        tick: &mut Tick,
        token: Token,
        place: (PartitionId, Option<Offset>),
        now: Micros,
    ) {
        let (Token { ticket, hash, bytes }, (partition, offset)) = (token, place);
        let timetable = self.worker.timetable.borrow();
        state.vans.acknowledge(ticket);
        let done = tick.phase(timetable.phase_at(now));
        done.saved += 1;
        done.saved_bytes += u64::from(bytes);

        let seen = state.partitions.entry(partition).or_default();
        let stall = seen.stalls.acknowledge(ticket.intended, now);
        let waited = tick.phase(timetable.phase_at(ticket.intended));
        waited.ack.record(now.saturating_sub(ticket.intended));
        waited.longest_stall = waited.longest_stall.max(stall.length());
        if stall.stopped_writes() {
            state.stall_log.add(stall);
        }
        // Without an offset the record was saved at some earlier time, perhaps in another partition.
        if let Some(offset) = offset {
            let extent = Extent::of(hash, offset);
            let activity = Activity { saved_bytes: bytes.into(), ..Activity::of(ticket.intended, now) };
            let joined = seen.unreported.map(|known| (extent.with(known.0), activity.with(known.1)));
            seen.unreported = joined.or(Some((extent, activity)));
        }
    }
}
