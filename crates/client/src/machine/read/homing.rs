//! Bringing a tail back to the reader's own zone.
//!
//! A holder there is first put on trial, with a subscription that asks for nothing. If it neither ends that nor says that it is
//! behind or slow, the feed moves. The feed reads on meanwhile, so a holder that is still unwell costs the reader no wait.

use std::time::Duration;

use tidelog_protocol::timing::{RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{Push, SubscriptionId};
use tidelog_protocol::{Anchor, Holder, Instant, NodeId, Offset, marks};

use super::feed::Supplies;
use super::position::{Known, Leg};
use super::subscriptions::Subscriptions;
use crate::machine::Score;

/// A holder finds that it is behind, and a client that a holder is silent, in less than this.
const TRIAL_TIME: Duration = REQUEST_TIMEOUT;
/// A node that is slow tells its clients so every second.
const TRIAL_TIME_IF_SLOW: Duration = RECENT;
const BETWEEN_TRIALS: Duration = RECENT;

#[derive(Debug, Default)]
pub(super) struct Homing {
    trial: Option<(SubscriptionId, NodeId)>,
    /// When the trial is passed, or else when the next may begin.
    due: Instant,
}

impl Homing {
    pub fn due(&self) -> Instant {
        self.due
    }

    /// The feed has a new holder.
    pub fn restart(&mut self, now: Instant, subscriptions: &mut Subscriptions) {
        self.end_trial(subscriptions);
        self.due = now + BETWEEN_TRIALS;
    }

    pub fn end_trial(&mut self, subscriptions: &mut Subscriptions) {
        if let Some((id, _)) = self.trial.take() {
            subscriptions.cancel(id);
        }
    }

    /// Takes a push if it is the trial's, and says whether it was.
    pub fn on_push(&self, id: SubscriptionId, push: &Push, subscriptions: &mut Subscriptions) -> bool {
        let is_of_trial = self.trial.is_some_and(|(trial, _)| trial == id);
        if is_of_trial && !matches!(push, Push::Leader(_) | Push::KeySeqsMayRepeat) {
            marks::reached("a holder failed a reader's trial");
            subscriptions.cancel(id);
        }
        is_of_trial
    }

    /// For a feed that reads in another zone. It gives a holder that has passed its trial.
    pub fn tend<'k>(&mut self, leg: Leg, known: &'k Known, supplies: &mut Supplies) -> Option<&'k Holder> {
        let Supplies { now, endpoints, subscriptions, net, .. } = supplies;
        if self.due > *now {
            return None;
        }
        self.due = *now + BETWEEN_TRIALS;
        let is_fit =
            |it: &&Holder| endpoints.is_near(&it.zone) && endpoints.may_have_recovered(*now, &it.address);
        let mut fit = known.holders.iter().filter(is_fit);
        if let Some((id, node)) = self.trial {
            let has_passed = subscriptions.leg_of(id).is_some();
            self.end_trial(subscriptions);
            let passed = fit.find(|holder| has_passed && holder.id == node);
            return passed.inspect(|holder| endpoints.pardon(&holder.address));
        }
        let holder = fit.min_by_key(|it| endpoints.score(*now, &it.address))?;
        let time = if endpoints.score(*now, &holder.address) == Score::Good {
            TRIAL_TIME
        } else {
            TRIAL_TIME_IF_SLOW
        };
        let conn = endpoints.acquire(*now, &holder.address, *net);
        let id = subscriptions.open(conn, (known.stream, leg), (Offset::MAX, Anchor::NONE), 0, *net);
        (self.trial, self.due) = (Some((id, holder.id)), *now + time + endpoints.slack(*now, conn));
        None
    }
}
