//! What a connection has told KafkaJS, and so knows of its next batches.
//!
//! When a request fails, it gives the numbers to its next one. So a batch with a stored one's numbers may be that next
//! one, or else the failed one, arriving late. The slot *contests* it, and only a producer that is still listening goes on.
//!
//! It gives a record the time of each try, unless its caller gave one. So a batch that differs from an unheard one only in its
//! times may be a retry, or new readings, and fails for good. Once the producer has heard that, the next like it is new.
//!
//! Any error fails a whole request, whose other batches are stored and then lose their numbers too. So that errors do not
//! breed, the slots are told what the connection knows: which numbers are taken back, and which sends will not come again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidelog_protocol::wire::{Caution, Times};
use tokio::time::Instant;

use crate::topic::Slot;

const MAX_REMEMBERED: usize = 1 << 14;
/// For one slot, which sets four times as many aside.
const MAX_AWAITED: usize = 16;
/// KafkaJS waits at most half a minute between tries, and a minute for its turn.
pub(crate) const LONGEST_RETRY: Duration = Duration::from_secs(120);
const MAX_FAILED: usize = 1 << 10;
const LATEST_API_VERSIONS_OF_KAFKAJS: i16 = 2;
const LATEST_LIST_GROUPS_OF_KAFKAJS: i16 = 2;
const LATEST_PRODUCE_OF_KAFKAJS: i16 = 7;
pub(crate) const LATEST_METADATA_OF_KAFKAJS: i16 = 6;

/// One connection's.
#[derive(Default)]
pub(crate) struct Contests {
    /// Its client has asked for ApiVersions in a version that KafkaJS does not know.
    is_of_another_client: bool,
    /// It has asked in the first version. KafkaJS begins with its latest, which is served.
    has_asked_in_version_zero: bool,
    /// The last answer was a contest, so whoever sends the next request has heard it.
    is_listening: bool,
    /// The batches that it has been told may be stored, with no later one like them.
    failed: VecDeque<Print>,
    /// Where its last request has been answered with an error, and whether it stored a batch there that will not come again.
    taken_back: BTreeMap<Counter, bool>,
    /// Where it is known that no earlier connection has left a batch with the next numbers.
    settled: BTreeSet<Counter>,
    /// The batches that are stored, or may be, and that it has been told to send again, each with when that was.
    awaited: BTreeMap<Counter, Vec<(u32, Instant)>>,
}

/// A slot and a producer id.
pub(crate) type Counter = (Slot, u64);

/// A batch, whatever its times and its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Print {
    pub counter: Counter,
    /// As [`Unheard`](tidelog_protocol::wire::Unheard::records) has them.
    pub records: u32,
}

/// What has become of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Stored,
    TimedOut,
    /// It is like one that is stored.
    MayBeStored,
    Refused,
}

impl Fate {
    pub fn may_be_taken(self) -> bool {
        matches!(self, Self::Stored | Self::TimedOut)
    }
}

/// What its producer makes of a request's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    Saved,
    Retried,
    Failed,
}

impl Contests {
    pub fn on_api_versions(&mut self, version: i16) {
        self.is_of_another_client |= version > LATEST_API_VERSIONS_OF_KAFKAJS;
        self.has_asked_in_version_zero |= version == 0;
    }

    /// Whether a producer that [may be KafkaJS](Self::may_be_kafkajs) by its requests is another after all, as librdkafka before 1.4 is.
    /// One that has been given an epoch is known by that.
    pub fn is_an_older_client(&self, epoch: u16) -> bool {
        self.has_asked_in_version_zero && epoch == 0
    }

    /// Whether it writes in a later version than KafkaJS, and yet has named no library.
    pub fn is_nameless_and_new(&self, produce_version: i16) -> bool {
        produce_version > LATEST_PRODUCE_OF_KAFKAJS && !self.is_of_another_client
    }

    /// Sarama must not be taken for it: that sets new times when a connection fails, but not after a refusal. It asks for
    /// ApiVersions as other clients do, or leaves out a batch's latest time, or [has been given an epoch](crate::clients::software::first_epoch).
    pub fn may_be_kafkajs(&self, produce_version: i16, has_latest_time: bool) -> bool {
        produce_version <= LATEST_PRODUCE_OF_KAFKAJS && has_latest_time && !self.is_of_another_client
    }

    /// Whether its producer is known to have sent it after the last answer.
    pub fn on_request(&mut self) -> bool {
        std::mem::take(&mut self.is_listening)
    }

    pub fn caution(&self, batch: &Print, is_listening: bool) -> Caution {
        let taken_back = self.taken_back.get(&batch.counter);
        let is_listening = is_listening || taken_back.is_some();
        Caution {
            may_be_given_up: !is_listening,
            times: Times::Unknown,
            follows_a_contest: is_listening,
            repeats_a_failure: self.failed.contains(batch),
            follows_a_failure: taken_back == Some(&true),
            ..Caution::default()
        }
    }

    /// It has [given a request up](crate::clients::kafkajs::stalls), and so may not have heard what it was told.
    pub fn on_given_up(&mut self) {
        (self.is_listening, self.failed, self.taken_back, self.settled) = Default::default();
    }

    /// Whether a batch here might be contested for one that came through an earlier connection.
    pub fn may_be_contested(&self, counter: Counter) -> bool {
        !self.settled.contains(&counter) && !self.taken_back.contains_key(&counter)
    }

    /// The producer is told that a request has failed, which had this slot's latest numbers.
    pub fn on_taken_back(&mut self, counter: Counter) -> &mut bool {
        if self.taken_back.len() >= MAX_REMEMBERED && !self.taken_back.contains_key(&counter) {
            self.taken_back.pop_first();
        }
        self.taken_back.entry(counter).or_default()
    }

    /// Whether its slot would remember this batch until its retry. If not, its send must fail for good.
    pub fn may_await(&self, batch: Print) -> bool {
        let awaited = self.awaited.get(&batch.counter).into_iter().flatten();
        awaited.filter(|(it, at)| *it != batch.records && at.elapsed() < LONGEST_RETRY).count() < MAX_AWAITED
    }

    /// A request with this batch is about to be answered.
    pub fn on_answer(&mut self, batch: Print, fate: Fate, ending: Ending) {
        if fate.may_be_taken() || ending != Ending::Retried {
            let mut awaited = self.awaited.remove(&batch.counter).unwrap_or_default();
            awaited.retain(|(it, at)| *it != batch.records && at.elapsed() < LONGEST_RETRY);
            awaited.extend((ending == Ending::Retried).then(|| (batch.records, Instant::now())));
            if !awaited.is_empty() && self.awaited.len() < MAX_REMEMBERED {
                self.awaited.insert(batch.counter, awaited);
            }
        }
        if fate.may_be_taken() {
            // The next like it may be its retry.
            self.failed.retain(|it| *it != batch);
            self.taken_back.remove(&batch.counter);
        }
        if (fate, ending) == (Fate::MayBeStored, Ending::Failed) {
            self.failed.push_back(batch);
            self.failed.drain(..self.failed.len().saturating_sub(MAX_FAILED));
        }
        if ending != Ending::Saved {
            *self.on_taken_back(batch.counter) |= (fate, ending) == (Fate::Stored, Ending::Failed);
        } else if self.settled.insert(batch.counter) && self.settled.len() > MAX_REMEMBERED {
            self.settled.pop_first();
        }
    }

    /// Whether a client that asks for Metadata in this version may be KafkaJS.
    pub fn may_be_kafkajs_asking(&self, metadata_version: i16) -> bool {
        metadata_version == LATEST_METADATA_OF_KAFKAJS && !self.is_of_another_client
    }

    /// The same for ListGroups.
    pub fn may_be_kafkajs_listing(&self, version: i16) -> bool {
        version == LATEST_LIST_GROUPS_OF_KAFKAJS && !self.is_of_another_client
    }

    /// A request has failed only because some of its batches were contested.
    pub fn on_contested(&mut self) {
        self.is_listening = true;
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::StreamId;

    use super::*;

    #[test]
    fn a_slot_is_told_of_a_failure_only_until_it_may_have_taken_another_batch() {
        let batch = Print { counter: ((StreamId(1), 0), 7), records: 1 };
        let mut contests = Contests::default();
        let mut after = |fate, ending| {
            contests.on_answer(batch, fate, ending);
            let Caution { repeats_a_failure, follows_a_failure, .. } = contests.caution(&batch, false);
            (repeats_a_failure, follows_a_failure)
        };
        assert_eq!(after(Fate::MayBeStored, Ending::Retried), (false, false));
        assert_eq!(after(Fate::Stored, Ending::Failed), (false, true));
        assert_eq!(after(Fate::MayBeStored, Ending::Failed), (true, true));
        assert_eq!(after(Fate::Refused, Ending::Retried), (true, true));
        assert_eq!(after(Fate::TimedOut, Ending::Failed), (false, false));
        assert_eq!(after(Fate::Stored, Ending::Retried), (false, false));
    }
}
