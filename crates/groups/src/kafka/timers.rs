//! Sessions and rebalances that have lasted too long. No safety rests on these: generations fence whoever is expelled.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Instant, marks};

use super::KafkaGroups;
use super::group::Group;
use super::membership::Stage;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Timeout {
    /// The member with this id has been quiet for its session timeout.
    Session(String),
    /// The group has been in this stage for its rebalance timeout.
    Rebalance(Stage),
    /// The member with this id has had slots to release, at this epoch, for its rebalance timeout.
    Release(String, i32),
}

/// The timers of the groups that have members. Each starts when [`expired`](Self::expired) first sees the need of it.
#[derive(Debug, Default)]
pub(crate) struct Timers(BTreeMap<String, GroupTimers>);

#[derive(Debug, Default)]
struct GroupTimers {
    stage: Option<(Stage, Instant)>,
    heard_at: BTreeMap<String, Instant>,
    releases: BTreeMap<(String, i32), Instant>,
    /// When the coordinator was last late.
    excused_at: Option<Instant>,
}

impl Timers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn on_heard(&mut self, now: Instant, group: &str, member: &str) {
        if let Some(heard_at) = self.0.get_mut(group).and_then(|group| group.heard_at.get_mut(member)) {
            *heard_at = now;
        }
    }

    /// The coordinator could hear nobody for so long. A timer starts afresh, but only once: if its member has not been
    /// heard since the last time, it just stands still. Or else a coordinator that is often late would expel nobody.
    pub fn on_late(&mut self, now: Instant, late: Duration) {
        for GroupTimers { stage, heard_at, releases, excused_at } in self.0.values_mut() {
            let last = excused_at.replace(now);
            for since in heard_at
                .values_mut()
                .chain(releases.values_mut())
                .chain(stage.iter_mut().map(|(_, since)| since))
            {
                *since = if Some(*since) > last { now } else { now.min(*since + late) };
            }
        }
    }

    /// What has run out, by group. Each such timer starts again, so that a slow log gets no repeats.
    pub fn expired(&mut self, now: Instant, groups: &KafkaGroups) -> Vec<(String, Timeout)> {
        let (mut old, mut expired) = (std::mem::take(&mut self.0), Vec::new());
        for (name, Group { members, consumers, .. }) in groups.with_members() {
            let (name, mut timers) =
                old.remove_entry(name).unwrap_or_else(|| (name.clone(), GroupTimers::default()));
            let mut heard = std::mem::take(&mut timers.heard_at);
            for (id, timeout) in members.sessions().chain(consumers.sessions()) {
                let (id, mut heard_at) = heard.remove_entry(id).unwrap_or_else(|| (id.clone(), now));
                if now - heard_at >= timeout {
                    marks::reached("a Kafka member's session timed out");
                    tracing::info!(group = name, member = id, "a Kafka member's session has timed out");
                    expired.push((name.clone(), Timeout::Session(id.clone())));
                    heard_at = now;
                }
                timers.heard_at.insert(id, heard_at);
            }
            let releases = std::mem::take(&mut timers.releases);
            for (release, timeout) in consumers.releases() {
                let since = releases.get(&release).copied().unwrap_or(now);
                if now - since < timeout {
                    timers.releases.insert(release, since);
                } else {
                    marks::reached("a Kafka consumer took too long to release its slots");
                    expired.push((name.clone(), Timeout::Release(release.0, release.1)));
                }
            }
            timers.stage.take_if(|(stage, _)| *stage != members.stage());
            let (stage, since) = timers.stage.get_or_insert((members.stage(), now));
            if members.patience().is_some_and(|patience| now - *since >= patience) {
                marks::reached("a Kafka rebalance timed out");
                expired.push((name.clone(), Timeout::Rebalance(*stage)));
                *since = now;
            }
            self.0.insert(name, timers);
        }
        expired
    }
}
