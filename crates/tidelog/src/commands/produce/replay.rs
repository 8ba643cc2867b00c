//! Lines that were set aside. They are gathered, since each comparison reads their keys' whole history.

use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_ingest::{Answer, Compared, Record, Run, compare_replayed};
use tokio::sync::mpsc::{Receiver, Sender};
use tokio::time::timeout;

use super::Producer;
use super::turn::Turn;

const MOST_GATHERED_BYTES: usize = 256 << 20;
/// A script may wait for its answers before it writes more.
const PATIENCE_FOR_INPUT: Duration = Duration::from_millis(500);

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
        let mut turn = Turn::take(&self.client, &self.stream).await?;
        let sent = self.send_missing(run, &mut turn, unsent).await;
        self.pool.flush().await;
        if self.pool.settle(self.handle).await {
            turn.end(&self.client, &self.stream).await;
        }
        sent.and(input)
    }

    async fn send_missing(
        &self,
        mut run: Run,
        turn: &mut Turn,
        unsent: &Sender<(u64, Answer)>,
    ) -> Result<()> {
        while !run.is_empty() {
            self.pool.flush().await;
            anyhow::ensure!(
                self.pool.settle(self.handle).await,
                "an earlier line is in doubt, so the rest are not replayed"
            );
            let compared = compare_replayed(&self.client, &self.stream, &mut run).await;
            let Compared { answers, repeats } =
                compared.context("cannot compare the lines that were set aside with the stream")?;
            turn.confirm().await?;
            self.submit(&std::mem::replace(&mut run, repeats), unsent).await?;
            for answer in answers {
                unsent.send(answer).await?;
            }
        }
        Ok(())
    }
}
