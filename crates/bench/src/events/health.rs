//! When the cluster was healthy.
//!
//! Just after a fault it may say so only because it has not noticed. So health that was never
//! interrupted counts only if it *lasts*.

use std::convert::Infallible;

use super::{EventRecord, Scheduler};
use crate::clock::{MILLISECOND, Micros, SECOND};

const POLL: Micros = 200 * MILLISECOND;
/// Longer than the cluster takes to notice that a node has gone, or has come back damaged.
const LASTING: Micros = 4 * SECOND;

#[derive(Debug, Default)]
pub struct HealthLog {
    /// Unbroken runs of healthy answers: when the first and the last came.
    spells: Vec<(Micros, Micros)>,
    /// What is wrong at present.
    problem: Option<String>,
}

impl HealthLog {
    fn note(&mut self, now: Micros, problem: Option<String>) {
        match self.spells.last_mut() {
            _ if problem.is_some() => {}
            Some(spell) if self.problem.is_none() => spell.1 = now,
            _ => self.spells.push((now, now)),
        }
        self.problem = problem;
    }

    pub fn problem(&self) -> &str {
        self.problem.as_deref().unwrap_or("other faults kept coming")
    }

    /// Finds when health returned after each happening. A spell that a later fault cut short counts.
    pub fn annotate(&self, happenings: &mut [EventRecord]) {
        let faults: Vec<Micros> = happenings.iter().filter(|h| h.action.is_fault()).map(|h| h.at).collect();
        for happening in happenings {
            let Some(from) = happening.healing_from else { continue };
            let spells = self.spells.iter().map(|&(first, last)| (first.max(from), last));
            let was_cut_short = |first, last| faults.iter().any(|at| *at > first && *at <= last + POLL);
            let mut lasting = spells.filter(|&(first, last)| {
                let was_noticed = first > from;
                first <= last && (was_noticed || last - first >= LASTING || was_cut_short(first, last))
            });
            happening.healthy_at = lasting.next().map(|(first, _)| first);
        }
    }
}

impl Scheduler {
    pub(super) async fn watch_health(&self) -> Infallible {
        let stage = &self.stage;
        loop {
            let problem = match stage.observer.status().await {
                Ok(status) if status.leader.is_none() => Some("the metadata group has no leader".into()),
                Ok(status) => {
                    let is_up = |address: &str| {
                        status.nodes.iter().any(|n| n.up && n.member.address.as_str() == address)
                    };
                    let victims = self.state().victims.clone();
                    let addresses = stage.nodes.addresses().into_iter().enumerate();
                    let mut absent = addresses
                        .filter(|(n, address)| !is_up(address) && !victims.iter().any(|v| v.node == *n));
                    let absent = absent.next().filter(|_| stage.nodes.are_ours());
                    status
                        .problems
                        .first()
                        .cloned()
                        .or(absent.map(|(_, address)| format!("{address} is not up")))
                }
                Err(error) => Some(error.to_string()),
            };
            self.state().health.note(stage.clock.now(), problem);
            stage.clock.sleep_until(stage.clock.now() + POLL).await;
        }
    }

    /// Waits until passing faults have passed and the cluster is healthy, and says whether it came to that.
    pub(super) async fn await_health(&self, deadline: Micros) -> bool {
        let is_healthy = |state: &super::State| {
            let spell = state.health.spells.last().filter(|_| state.health.problem.is_none());
            let lasted = spell.is_some_and(|spell| spell.1 >= state.disturbed + LASTING);
            lasted && !state.victims.iter().any(|victim| victim.passing)
        };
        while !is_healthy(&self.state()) {
            if self.stage.clock.now() > deadline {
                return false;
            }
            self.stage.clock.sleep_until(self.stage.clock.now() + POLL / 4).await;
        }
        true
    }
}
