//! Which brokers a node has lately seen go, and what each client has been told of that.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelog_client::Sequence;
use tidelog_protocol::{Address, Brokers, StreamId};
use tokio::time::Instant;

/// A client that keeps asking the same question this often, for this long, cannot use the answer.
const ASKS_AGAIN_WITHIN: Duration = Duration::from_millis(2500);
const STUCK_AFTER: Duration = Duration::from_millis(900);

/// What a node has lately seen of the brokers.
#[derive(Default)]
pub(crate) struct Departures(pub(super) Mutex<Seen>);

#[derive(Default)]
pub(super) struct Seen {
    pub(super) looked_at: Option<Instant>,
    pub(super) brokers: Option<Arc<Brokers>>,
    pub(super) lost: Vec<(Address, Instant)>,
}

/// When one connection's client last asked who leads, and when it was last looked at for a prompt.
#[derive(Default)]
pub(crate) struct Prompts {
    pub(super) informed_at: Option<Instant>,
    /// Whether its client can send again what it has in flight, with no harm. That is unknown until it reads or writes.
    pub may_repeat: Option<bool>,
    pub(super) has_written: bool,
    /// When the node last wanted to [send it away](super::choking), unless that has been tried since.
    pub(super) choked_at: Option<Instant>,
    pub(super) checked_at: Option<Instant>,
    /// A checksum of the topics that it last asked about, and since when it has kept asking about those.
    question: Option<(u64, Instant)>,
    /// When it was last told that this node leads everything, unless it has been prompted since.
    pub led_at: Option<Instant>,
    /// The zone that its consumer fetches other slots from, if it can be prompted to leave a broker there.
    pub rack: Option<String>,
    /// The batch that was refused for the last one, until it comes again, and when that was.
    pub(super) batch: Option<((StreamId, u32), Sequence, Instant)>,
}

impl Prompts {
    /// Its client has asked who leads these topics. Returns whether it is stuck, and would come to no harm here.
    ///
    /// librdkafka asks every second while it has no connection to a leader. That one may be sound, and the client only
    /// pausing before it dials, for up to 10 s. A producer without an id could overtake itself if its slots moved.
    pub fn on_question(&mut self, now: Instant, topics: u64) -> bool {
        let is_soon = self.informed_at.replace(now).is_some_and(|at| now - at <= ASKS_AGAIN_WITHIN);
        self.question.take_if(|(before, _)| !is_soon || *before != topics);
        let (_, since) = self.question.get_or_insert((topics, now));
        now - *since >= STUCK_AFTER && self.may_repeat == Some(true)
    }
}

impl Seen {
    pub fn update(&mut self, brokers: Brokers) {
        // One that has been slow for a while is news again when it goes down.
        let was_better = |now: &tidelog_protocol::Broker| {
            let mut before =
                self.brokers.iter().flat_map(|it| &it.all).filter(|it| it.address == now.address);
            before.any(|it| it.is_usable || it.is_up && !now.is_up)
        };
        let lost = brokers.all.iter().filter(|it| !it.is_usable && was_better(it));
        let lost: Vec<_> = lost.map(|it| (it.address.clone(), Instant::now())).collect();
        self.lost.extend(lost);
        self.brokers = Some(brokers.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_that_may_repeat_and_keeps_asking_the_same_is_stuck() {
        let start = Instant::now();
        let ask = |may_repeat, questions: &[(u64, u64)]| {
            let mut prompts = Prompts { may_repeat, ..Prompts::default() };
            questions.iter().fold(false, |_, (ms, topics)| {
                prompts.on_question(start + Duration::from_millis(*ms), *topics)
            })
        };
        let again = [(0, 7), (1000, 7)];
        assert_eq!([Some(true), Some(false), None].map(|it| ask(it, &again)), [true, false, false]);
        assert_eq!([(100, 7), (1000, 8), (60_000, 7)].map(|it| ask(Some(true), &[(0, 7), it])), [false; 3]);
    }
}
