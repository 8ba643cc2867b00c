//! What the receipts of a call's records are made from.
//!
//! An SDK may be given a new credential between two attempts, so they must not depend on the caller. But those of release 0.3
//! do. So a retry that may span an upgrade first asks its shards for the receipts of that form.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tidelog_client::{Outcome, Producer, Reason, Receipt, Write};
use tokio::time::Instant;

use crate::calls::CallId;

/// No shard keeps a receipt for longer.
const SWITCHING_TIME: Duration = Duration::from_mins(30);
/// The records of shards that have answered wait this long for the other shards.
pub(crate) const WAIT_FOR_ALL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Forms {
    pub own: CallId,
    /// What another attempt may have gone by.
    pub other: Option<CallId>,
}

/// When this node served its first call. It may have been upgraded just before.
#[derive(Default)]
pub(crate) struct Switch(OnceLock<Instant>);

impl Switch {
    pub fn forms(&self, now: Instant, [with_caller, without]: [CallId; 2]) -> Forms {
        let is_recent = now < *self.0.get_or_init(|| now) + SWITCHING_TIME;
        Forms { own: without, other: (is_recent && without != with_caller).then_some(with_caller) }
    }
}

/// Gives each of `writes` that is not `kept_back` its `other` receipt, if its shard has that. It keeps back those whose
/// shards do not say `within` that time, and any that might overtake those.
pub(crate) async fn adopt_known(
    (writes, kept_back): (&mut [Write<'_>], &mut [bool]),
    other: impl Fn(usize) -> u64,
    producer: &Producer,
    within: Duration,
) {
    let mut open = Vec::from_iter((0..writes.len()).filter(|at| !kept_back[*at]));
    let asked = open.clone();
    kept_back.fill(true);
    let asking = async {
        while !open.is_empty() {
            let question =
                |at: &usize| Write { value: &[], receipt: Some(Receipt::Find(other(*at))), ..writes[*at] };
            let questions = Vec::from_iter(open.iter().map(question));
            let answers = producer.send_all(&questions).await;
            let answers = std::mem::take(&mut open).into_iter().zip(answers);
            let mut answers =
                FuturesUnordered::from_iter(answers.map(|(at, it)| async move { (at, it.await) }));
            while let Some((at, answer)) = answers.next().await {
                match answer {
                    Outcome::Saved { offset: Some(_), .. } => {
                        (writes[at].receipt, kept_back[at]) = (Some(Receipt::Retry(other(at))), false);
                    }
                    // The question's own ack was lost.
                    Outcome::Saved { offset: None, .. } | Outcome::Unknown(Reason::Expired) => open.push(at),
                    Outcome::Refused(Reason::Deadline) | Outcome::Unknown(Reason::Deadline) => {}
                    Outcome::Refused(_) | Outcome::Unknown(_) => kept_back[at] = false,
                }
            }
        }
    };
    _ = tokio::time::timeout(within, asking).await;
    keep_order(writes, &asked, kept_back);
}

/// Keeps back each of the `asked` that follows one of its key which is kept back.
fn keep_order(writes: &[Write<'_>], asked: &[usize], kept_back: &mut [bool]) {
    let mut held = BTreeSet::new();
    for &at in asked {
        if kept_back[at] || held.contains(writes[at].key) {
            kept_back[at] = true;
            held.insert(writes[at].key);
        }
    }
}

#[test]
fn no_record_goes_ahead_of_an_unanswered_one_of_its_key() {
    let mut kept_back = [false, true, false, false];
    keep_order(&["a", "a", "b", "a"].map(|key| Write::new(key, "")), &[0, 1, 2, 3], &mut kept_back);
    assert_eq!(kept_back, [false, true, false, true]);
}

#[test]
fn a_retry_soon_after_a_start_knows_both_forms() {
    let (switch, now) = (Switch::default(), Instant::now());
    let ids @ [with_caller, without] = [CallId::random(), CallId::random()];
    let forms = |after| switch.forms(now + after * SWITCHING_TIME, ids);
    assert_eq!(forms(5), Forms { own: without, other: Some(with_caller) });
    assert_eq!(forms(6), Forms { own: without, other: None });
}
