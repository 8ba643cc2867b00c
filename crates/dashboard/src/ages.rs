//! How old each group's oldest uncommitted record is.
//!
//! Only that record can say, so each group costs a read of the partitions in which it is behind. The groups take turns,
//! within a share of the time. One that has committed nothing since its turn still has the same record, which goes on ageing.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tidelog_client::Admin;
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Digest, Stream, StreamId, codec};
use tokio::time::timeout;

use crate::figures::{GroupFigures, Place, Survey};
use crate::lock;

const READERS_AT_ONCE: usize = 4;
/// A round begins no search after this long.
const ROUND: Duration = Duration::from_secs(2);
/// It is followed by a rest of so many times its length.
const REST: u32 = 9;
/// What was found of a group that has moved on is shown for this long.
const LONGEST_LIFE: Duration = Duration::from_mins(10);

/// A stream, a group's name, and whether it is Kafka's.
type Key = (StreamId, String, bool);

#[derive(Debug, Default)]
pub(crate) struct Ages {
    /// With when each group last had a turn.
    groups: Mutex<BTreeMap<Key, (Instant, Option<Finding>)>>,
    /// Held during a round.
    rests_until: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Clone, Copy, Debug)]
struct Finding {
    at: Instant,
    /// Of the commits that the search began from.
    place: Digest,
    /// `None` if it had committed everything.
    age: Option<Duration>,
}

impl Ages {
    /// Zero if it has committed everything, and `None` if that is not known.
    pub fn of(&self, stream: &Stream, group: &GroupFigures) -> Option<Duration> {
        if is_surely_caught_up(group) {
            return Some(Duration::ZERO);
        }
        let finding = lock(&self.groups).get(&key_of(stream, group))?.1?;
        finding.age_after(finding.at.elapsed(), digest_of(stream, group))
    }

    /// Makes a round, unless one is under way or has lately been made.
    pub async fn renew(&self, admin: &Admin, survey: &Survey) {
        let (Ok(mut rests_until), began) = (self.rests_until.try_lock(), Instant::now()) else { return };
        if Some(began) < *rests_until {
            return;
        }
        let all = survey.streams.iter().flat_map(|it| it.groups.iter().map(|group| (&it.stream, group)));
        let mut due = Vec::from_iter(all.filter(|(_, group)| !is_surely_caught_up(group)));
        {
            let mut groups = lock(&self.groups);
            let mut last = std::mem::take(&mut *groups);
            groups.extend(due.iter().filter_map(|(stream, group)| last.remove_entry(&key_of(stream, group))));
            due.sort_by_cached_key(|(stream, group)| groups.get(&key_of(stream, group)).map(|(at, _)| *at));
        }
        let searches = Vec::from_iter(due.into_iter().map(|(stream, group)| async move {
            if began.elapsed() < ROUND {
                self.search(admin, stream, group).await;
            }
        }));
        stream::iter(searches).buffer_unordered(READERS_AT_ONCE).count().await;
        *rests_until = Some(Instant::now() + REST * began.elapsed());
    }

    /// One that fails leaves the last finding in place.
    async fn search(&self, admin: &Admin, stream: &Stream, group: &GroupFigures) {
        let backlog = timeout(RECENT, async {
            match &group.place {
                Place::Native(described) => admin.backlog(&stream.name, described).await,
                Place::Kafka(offsets) => admin.kafka_backlog(stream, offsets).await,
            }
        });
        let (backlog, at) = (backlog.await.ok().and_then(Result::ok), Instant::now());
        let place = digest_of(stream, group);
        let found = backlog.map(|it| Finding { at, place, age: it.oldest().map(|record| record.age()) });
        let mut groups = lock(&self.groups);
        let (turn, finding) = groups.entry(key_of(stream, group)).or_insert((at, None));
        (*turn, *finding) = (at, found.or(*finding));
    }
}

impl Finding {
    /// For a group that is now at `place`.
    fn age_after(self, elapsed: Duration, place: Digest) -> Option<Duration> {
        match self.age {
            Some(age) if place == self.place => Some(age + elapsed),
            age => (elapsed < LONGEST_LIFE).then(|| age.unwrap_or_default()),
        }
    }
}

/// A native group's lag is an estimate, and that of a few stuck keys rounds to zero.
fn is_surely_caught_up(group: &GroupFigures) -> bool {
    group.is_kafka() && group.lag == 0
}

fn key_of(stream: &Stream, group: &GroupFigures) -> Key {
    (stream.id, group.name.clone(), group.is_kafka())
}

fn digest_of(stream: &Stream, group: &GroupFigures) -> Digest {
    Digest(0).then(&match &group.place {
        Place::Native(it) => codec::encode(&(&it.committed.next, &it.skipped)),
        Place::Kafka(it) => codec::encode(&it.offsets.get(&stream.name)),
    })
}

#[test]
fn a_record_goes_on_ageing_only_while_its_group_stands_still() {
    let (minutes, here, beyond) = (Duration::from_mins, Digest(1), Digest(2));
    let behind = Finding { at: Instant::now(), place: here, age: Some(minutes(1)) };
    assert_eq!(behind.age_after(minutes(60), here), Some(minutes(61)));
    assert_eq!(behind.age_after(minutes(2), beyond), Some(minutes(1)));
    assert_eq!(behind.age_after(minutes(60), beyond), None);
    let caught_up = Finding { age: None, ..behind };
    assert_eq!([2, 60].map(|it| caught_up.age_after(minutes(it), here)), [Some(Duration::ZERO), None]);
}
