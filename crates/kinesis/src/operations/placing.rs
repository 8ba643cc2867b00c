//! Finding the records whose acks were lost inside the cluster. They are known to be saved, but not where.
//!
//! Only a receipt can say. Reading the shard cannot, since another record may be alike in every byte.
//! The shard's table of receipts is asked first, since that has its ancestors' too. Then its [log is searched](crate::log_search).

use std::time::Duration;

use futures_util::future::join_all;
use tidelog_client::{Outcome, Receipt, Write};
use tidelog_protocol::{Offset, PartitionId};

/// It outlasts a second failover. Added to the wait for the records, it is still within the SDKs' timeouts.
const LONGEST_ASKING: Duration = Duration::from_secs(8);
/// The KPL's default timeout is 6 s. When it gives up it makes a new call, whose records are stored again.
const KPL_ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// How long a request that has `taken` so long may go on asking.
pub(super) fn time_to_ask(is_from_kpl: bool, taken: Duration) -> Duration {
    if is_from_kpl { KPL_ANSWER_WITHIN.saturating_sub(taken) } else { LONGEST_ASKING }
}

/// Gives a place to each saved record that has none, if its partition finds its receipt in time.
/// No outcome becomes a failure, which would have the client store the record twice.
pub(super) async fn ask_for_offsets<'a, Sent, Answer, Found>(
    writes: &[Write<'a>],
    outcomes: &mut [Outcome],
    within: Duration,
    search: impl Fn(PartitionId, u64) -> Found,
    send: impl Fn(Vec<Write<'a>>) -> Sent,
) where
    Sent: Future<Output = Vec<Answer>>,
    Answer: Future<Output = Outcome>,
    Found: Future<Output = Option<Offset>>,
{
    let lost: Vec<_> = (writes.iter().zip(outcomes))
        .filter(|(_, outcome)| matches!(outcome, Outcome::Saved { offset: None, .. }))
        .filter_map(|(write, outcome)| {
            let (Receipt::Keep(receipt) | Receipt::Retry(receipt)) = write.receipt? else { return None };
            let question = Write { value: &[], receipt: Some(Receipt::Find(receipt)), ..*write };
            Some((question.deadline(within), outcome))
        })
        .collect();
    if lost.is_empty() {
        return;
    }
    let asking = async {
        let answers = send(lost.iter().map(|(question, _)| *question).collect()).await;
        // Each by itself, so that a silent shard holds up no other's.
        let mut each = Vec::new();
        for (mut answer, (question, outcome)) in answers.into_iter().zip(lost) {
            let (send, search) = (&send, &search);
            each.push(async move {
                loop {
                    match answer.await {
                        found @ Outcome::Saved { offset: Some(_), .. } => return *outcome = found,
                        // The question's own ack was lost.
                        Outcome::Saved { offset: None, .. } => answer = send(vec![question]).await.remove(0),
                        Outcome::Refused(_) | Outcome::Unknown(_) => break,
                    }
                }
                if let (Outcome::Saved { partition, offset }, Some(Receipt::Find(receipt))) =
                    (outcome, question.receipt)
                {
                    *offset = search(*partition, receipt).await;
                }
            });
        }
        join_all(each).await;
    };
    _ = tokio::time::timeout(within, asking).await;
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::future::{pending, ready};

    use futures_util::FutureExt;
    use tidelog_client::Reason;

    use super::*;

    fn saved(offset: Option<Offset>) -> Outcome {
        Outcome::Saved { partition: PartitionId(1), offset }
    }

    fn alike(receipt: u64) -> Write<'static> {
        Write { receipt: Some(Receipt::Keep(receipt)), ..Write::new("van", "reading") }
    }

    #[tokio::test]
    async fn a_question_whose_own_ack_is_lost_is_asked_again() {
        let mut outcomes = [saved(None), saved(Some(6)), saved(None), saved(None)];
        let gone = Outcome::Unknown(Reason::KeyMayHaveExpired);
        let rounds =
            [(vec![0, 2, 3], vec![saved(None), saved(Some(7)), gone]), (vec![0], vec![saved(Some(5))])];
        let rounds = RefCell::new(rounds.into_iter());
        ask_for_offsets(
            &[0, 1, 2, 3].map(alike),
            &mut outcomes,
            LONGEST_ASKING,
            |_, _| ready(None),
            |questions| {
                let (asked, answers) = rounds.borrow_mut().next().unwrap();
                assert!(
                    questions.iter().map(|it| it.receipt.unwrap()).eq(asked.into_iter().map(Receipt::Find))
                );
                ready(answers.into_iter().map(ready).collect())
            },
        )
        .await;
        assert_eq!(outcomes, [Some(5), Some(6), Some(7), None].map(saved));
    }

    #[tokio::test]
    async fn a_silent_shard_does_not_cost_other_shards_records_their_numbers() {
        let mut outcomes = [saved(None), saved(None), saved(None)];
        let rounds = [vec![None, Some(saved(Some(6))), Some(saved(None))], vec![Some(saved(Some(7)))]];
        let rounds = RefCell::new(rounds.into_iter());
        let answer = async |outcome: Option<Outcome>| match outcome {
            Some(outcome) => outcome,
            None => pending().await,
        };
        let send = |_| ready(rounds.borrow_mut().next().unwrap().into_iter().map(answer).collect());
        ask_for_offsets(&[0, 1, 2].map(alike), &mut outcomes, LONGEST_ASKING, |_, _| ready(None), send)
            .now_or_never();
        assert_eq!(outcomes, [None, Some(6), Some(7)].map(saved));
    }

    #[tokio::test]
    async fn a_record_whose_receipt_has_left_the_table_is_looked_for_in_the_log() {
        let mut outcomes = [saved(None), saved(None)];
        let gone = |_| ready(vec![ready(Outcome::Unknown(Reason::KeyMayHaveExpired)); 2]);
        let search = |_, receipt| ready((receipt == 1).then_some(6));
        ask_for_offsets(&[0, 1].map(alike), &mut outcomes, LONGEST_ASKING, search, gone).await;
        assert_eq!(outcomes, [None, Some(6)].map(saved));
    }

    #[test]
    fn the_kpl_is_told_of_a_saved_record_before_it_would_send_it_again() {
        for taken in (0..6).map(Duration::from_secs) {
            assert!(taken + time_to_ask(true, taken) < Duration::from_secs(6));
        }
    }
}
