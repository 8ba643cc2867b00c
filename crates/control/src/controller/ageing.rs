//! Advancing the map's [steady time](Map::steady_time), by the monotonic clock alone.

use std::time::Duration;

use tidelog_protocol::{Instant, TimeOfDay, Timestamp};

use super::survey::Survey;
use crate::{Change, Map};

/// An election loses the time since the last reading, so there are this many in the life of a record or a key.
const READINGS_A_LIFE: u32 = 16;
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
/// Each reading is a write on every node, so an idle cluster has few.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// The reading that this controller goes on from, and when it first saw that.
#[derive(Debug, Default)]
pub(super) struct SteadyClock(Option<(Instant, Timestamp)>);

impl SteadyClock {
    pub fn follow(&mut self, now: Instant, map: &Map) {
        self.0 = self.0.or(map.steady_time().map(|time| (now, time)));
    }

    /// The next controller may go back as far as the map's reading, so ages are judged by that.
    pub fn read(&self, now: Instant, map: &Map) -> Option<TimeOfDay> {
        let (at, then) = self.0?;
        Some(TimeOfDay { earliest: map.steady_time()?, latest: then + (now - at) })
    }

    /// The next reading, if one is due.
    pub fn change(&self, survey: &Survey) -> Option<Change> {
        let map = survey.map;
        if map.steady_time().is_none() {
            let may_start = map.bootstrap().is_some() && survey.liveness.clock.is_set();
            return may_start.then_some(Change::Elapsed(survey.time.earliest));
        }
        let TimeOfDay { earliest, latest } = self.read(survey.now, map)?;
        let pauses = map.lineages().filter_map(|lineage| {
            let (age, key_life) = (lineage.stream.settings.retention.age, lineage.stream.settings.key_expiry);
            let newest = map.seals(lineage).next_back().map(|(id, _)| map.steady_date(id));
            let compaction = &lineage.stream.settings.added.compaction;
            let is_within =
                |lag: &Duration| newest.is_some_and(|it| earliest - it.unwrap_or(earliest) < *lag);
            let lag = compaction.is_on.then_some(compaction.min_lag).filter(is_within);
            if age.or(lag).is_some() && newest == Some(None) {
                return Some(SHORTEST_PAUSE);
            }
            [age, lag, key_life]
                .into_iter()
                .flatten()
                .min()
                .map(|life| SHORTEST_PAUSE.max(life / READINGS_A_LIFE))
        });
        let window = map.kept_for_backups_since().map(|_| survey.policy.backup_window / READINGS_A_LIFE);
        let pauses = pauses.chain(window.map(|pause| pause.max(SHORTEST_PAUSE)));
        (latest - earliest >= pauses.fold(LONGEST_PAUSE, Duration::min)).then_some(Change::Elapsed(latest))
    }
}
