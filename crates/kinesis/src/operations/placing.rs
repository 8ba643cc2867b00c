//! Finding the records whose acks were lost inside the cluster. They are known to be saved, but not where.
//!
//! Only a receipt can say. Reading the shard cannot, since another record may be alike in every byte.

use std::time::Duration;

use tidelog_client::{Outcome, Receipt, Write};

/// It outlasts a second failover. Added to the wait for the records, it is still within the SDKs' timeouts.
const LONGEST_ASKING: Duration = Duration::from_secs(8);

/// Gives a place to each saved record that has none, if its partition still has its receipt and says so in time.
/// No outcome becomes a failure, which would have the client store the record twice.
pub(super) async fn ask_for_offsets<'a, Sent, Answer>(
    writes: &[Write<'a>],
    outcomes: &mut [Outcome],
    mut send: impl FnMut(Vec<Write<'a>>) -> Sent,
) where
    Sent: Future<Output = Vec<Answer>>,
    Answer: Future<Output = Outcome>,
{
    let mut lost: Vec<_> = (writes.iter().zip(outcomes))
        .filter(|(_, outcome)| matches!(outcome, Outcome::Saved { offset: None, .. }))
        .filter_map(|(write, outcome)| {
            let Receipt::Keep(receipt) = write.receipt? else { return None };
            let question = Write { value: &[], receipt: Some(Receipt::Find(receipt)), ..*write };
            Some((question.deadline(LONGEST_ASKING), outcome))
        })
        .collect();
    let asking = async {
        while !lost.is_empty() {
            let answers = send(lost.iter().map(|(question, _)| *question).collect()).await;
            for (answer, (question, outcome)) in answers.into_iter().zip(std::mem::take(&mut lost)) {
                match answer.await {
                    found @ Outcome::Saved { offset: Some(_), .. } => *outcome = found,
                    // The question's own ack was lost.
                    Outcome::Saved { offset: None, .. } => lost.push((question, outcome)),
                    Outcome::Refused(_) | Outcome::Unknown(_) => {}
                }
            }
        }
    };
    _ = tokio::time::timeout(LONGEST_ASKING, asking).await;
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tidelog_client::Reason;
    use tidelog_protocol::{Offset, PartitionId};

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
        let mut rounds =
            [(vec![0, 2, 3], vec![saved(None), saved(Some(7)), gone]), (vec![0], vec![saved(Some(5))])]
                .into_iter();
        ask_for_offsets(&[0, 1, 2, 3].map(alike), &mut outcomes, |questions| {
            let (asked, answers) = rounds.next().unwrap();
            assert!(questions.iter().map(|it| it.receipt.unwrap()).eq(asked.into_iter().map(Receipt::Find)));
            ready(answers.into_iter().map(ready).collect())
        })
        .await;
        assert_eq!(outcomes, [Some(5), Some(6), Some(7), None].map(saved));
    }
}
