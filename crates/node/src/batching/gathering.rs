//! Acks that wait for each other, because their client asked.
//!
//! A lingering client sends a few records in one packet. They go to different leaders, and each ack
//! would come back in a packet of its own, which the client's TCP then acknowledges with another.

use std::collections::VecDeque;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::HEARTBEAT;
use tidelog_protocol::wire::{Ack, AckStatus, NodeFrame};
use tidelog_protocol::{FastMap, Instant};

type Answers = Vec<(ConnId, NodeFrame)>;

#[derive(Default)]
pub(super) struct Gatherings {
    open: FastMap<ConnId, Gathering>,
    /// One for each that is open, and some for those that have ended.
    deadlines: VecDeque<(Instant, ConnId)>,
}

struct Gathering {
    owed: u8,
    held: Answers,
    until: Instant,
}

impl Gatherings {
    /// Holds the next `count` acks for `conn`. While some are being held, this changes nothing. They go before the
    /// client would ping or probe, whether or not all have come.
    pub fn begin(&mut self, now: Instant, conn: ConnId, count: u8) {
        self.open.entry(conn).or_insert_with(|| {
            self.deadlines.push_back((now + HEARTBEAT, conn));
            Gathering { owed: count, held: Vec::new(), until: now + HEARTBEAT }
        });
    }

    /// Passes `frame` on to `answers`, now or with the others. One that calls for action ends the wait.
    pub fn add(&mut self, conn: ConnId, frame: NodeFrame, answers: &mut Answers) {
        let is_good_news = matches!(frame, NodeFrame::Ack(Ack { status: AckStatus::Committed { .. }, .. }));
        match self.open.get_mut(&conn) {
            Some(gathering) if is_good_news && gathering.owed > 1 => {
                gathering.owed -= 1;
                gathering.held.push((conn, frame));
            }
            Some(_) => {
                self.end(conn, answers);
                answers.push((conn, frame));
            }
            None => answers.push((conn, frame)),
        }
    }

    /// Gives up on the acks that are overdue, and says when the next will be.
    pub fn expire(&mut self, now: Instant, answers: &mut Answers) -> Instant {
        while let Some(&(until, conn)) = self.deadlines.front() {
            if self.open.get(&conn).is_some_and(|gathering| gathering.until == until) {
                if now < until {
                    return until;
                }
                self.end(conn, answers);
            }
            self.deadlines.pop_front();
        }
        Instant::NEVER
    }

    fn end(&mut self, conn: ConnId, answers: &mut Answers) {
        answers.extend(self.open.remove(&conn).into_iter().flat_map(|gathering| gathering.held));
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::Session;
    use tidelog_protocol::{NodeId, PartitionId, ProducerId, Random};

    use super::*;

    const CONN: ConnId = ConnId(1);

    fn ack(status: AckStatus) -> NodeFrame {
        let producer = ProducerId::random(&mut <Random as rand::SeedableRng>::seed_from_u64(1));
        NodeFrame::Ack(Ack { session: Session { tag: 0, partition: PartitionId(1), producer }, status })
    }

    /// Has gathered two acks of three.
    fn nearly_done() -> (Gatherings, Answers, NodeFrame) {
        let saved = ack(AckStatus::Committed {
            first_seq: 0,
            next_seq: 0,
            first_offset: 0,
            skipped: Vec::new(),
            leader: NodeId(1),
            is_overloaded: false,
        });
        let (mut gatherings, mut answers) = (Gatherings::default(), Answers::new());
        gatherings.begin(Instant(0), CONN, 3);
        (0..2).for_each(|_| gatherings.add(CONN, saved.clone(), &mut answers));
        assert!(answers.is_empty());
        (gatherings, answers, saved)
    }

    #[test]
    fn the_last_ack_brings_the_others() {
        let (mut gatherings, mut answers, saved) = nearly_done();
        gatherings.add(CONN, saved, &mut answers);
        assert_eq!((answers.len(), gatherings.expire(Instant(0), &mut answers)), (3, Instant::NEVER));
    }

    #[test]
    fn a_lost_ack_holds_the_others_only_for_a_while() {
        let (mut gatherings, mut answers, _) = nearly_done();
        let until = gatherings.expire(Instant(0), &mut answers);
        assert_eq!((gatherings.expire(until, &mut answers), answers.len()), (Instant::NEVER, 2));
    }

    #[test]
    fn a_refusal_is_never_held() {
        let (mut gatherings, mut answers) = (Gatherings::default(), Answers::new());
        gatherings.begin(Instant(0), CONN, 3);
        gatherings.add(CONN, ack(AckStatus::Busy), &mut answers);
        assert_eq!(answers.len(), 1);
    }
}
