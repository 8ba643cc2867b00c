//! Lines that were set aside. They are gathered, since each comparison reads their keys' whole history.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_client::{Outcome, Reason};
use tidelog_ingest::{Answer, Compared, Record, Replay, Run};
use tokio::sync::mpsc::{Receiver, Sender};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{Producer, Token};

const MOST_GATHERED_BYTES: usize = 256 << 20;
/// A script may wait for its answers before it writes more.
const PATIENCE_FOR_INPUT: Duration = Duration::from_millis(500);
/// An open transaction can keep the comparison from getting any further.
const PAUSE_WHEN_ALL_ARE_OVERTAKEN: Duration = Duration::from_millis(50);

/// What has become of the replayed lines that were last sent.
#[derive(Default)]
pub(super) struct Outcomes(watch::Sender<Tally>);

#[derive(Default)]
struct Tally {
    count: usize,
    unsettled: BTreeSet<u64>,
}

impl Outcomes {
    pub fn note(&self, line: u64, is_unsettled: bool) {
        self.0.send_modify(|tally| {
            tally.count += 1;
            tally.unsettled.extend(is_unsettled.then_some(line));
        });
    }

    /// Waits for so many outcomes, and gives the lines that must be compared again.
    async fn take(&self, count: usize) -> BTreeSet<u64> {
        drop(self.0.subscribe().wait_for(|it| it.count == count).await);
        self.0.send_replace(Tally::default()).unsettled
    }
}

impl Producer {
    /// Sends what the stream lacks of `run`, and of the lines that soon follow it. `unsent` gets the others' answers.
    pub(super) async fn replay(
        &self,
        mut run: Run,
        runs: &mut Receiver<Result<Run>>,
        unsent: &Sender<(u64, Answer)>,
    ) -> Result<()> {
        let bytes_of = |run: &Run| run.iter().flat_map(|(_, line)| line).map(Record::bytes).sum::<usize>();
        let (mut bytes, mut input) = (bytes_of(&run), Ok(()));
        while input.is_ok()
            && bytes < MOST_GATHERED_BYTES
            && let Ok(Some(more)) = timeout(PATIENCE_FOR_INPUT, runs.recv()).await
        {
            input = more.map(|more| {
                bytes += bytes_of(&more);
                run.extend(more);
            });
        }
        self.send_missing(run, unsent).await.and(input)
    }

    async fn send_missing(&self, mut run: Run, unsent: &Sender<(u64, Answer)>) -> Result<()> {
        let (mut replay, mut first_sent_at) = (Replay::of(&run), None);
        while !run.is_empty() {
            self.pool.flush().await;
            anyhow::ensure!(
                self.pool.settle(self.handle).await,
                "an earlier line is in doubt, so the rest are not replayed"
            );
            let compared = replay.compare(&self.client, &self.stream, &mut run).await;
            let Compared { answers, repeats } =
                compared.context("cannot compare the lines that were set aside with the stream")?;
            let first_sent_at = *first_sent_at.get_or_insert_with(Instant::now);
            self.submit(&run, unsent).await?;
            for answer in answers {
                unsent.send(answer).await?;
            }
            run.retain(|(number, line)| {
                line.as_ref().is_ok_and(|it| matches!(Token::of(*number, it), Token::Replayed(_)))
            });
            let (sent, unsettled) = (run.len(), self.replayed.take(run.len()).await);
            run.retain(|(number, _)| unsettled.contains(number));
            if self.deadline.is_some_and(|it| first_sent_at.elapsed() >= it) {
                for (number, _) in run.drain(..) {
                    unsent.send((number, Outcome::Unknown(Reason::Deadline).into())).await?;
                }
            } else if sent > 0 && run.len() == sent {
                sleep(PAUSE_WHEN_ALL_ARE_OVERTAKEN).await;
            }
            run.extend(repeats);
        }
        Ok(())
    }
}
