//! `tidelog produce`
//!
//! Feeding and answering run side by side, so neither waits for the other until a buffer is full.

mod answers;
mod replay;

use std::io::{self, IsTerminal};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use tidelog_client::{Client, ProducerHandle, ProducerPool};
use tidelog_ingest::{Answer, Form, Record, Replay, Run};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::interrupt::Interrupt;
use crate::session::Session;
use crate::{output, units};
use answers::Answers;

/// After Ctrl-C, how long records on their way get to be settled.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// After this long without an answer, it says what it is waiting for.
const SILENCE: Duration = Duration::from_secs(5);
const QUEUED_BAD_LINES: usize = 4096;

/// What a record's outcome is for.
enum Token {
    Line(u64),
    /// A line that was set aside. Its replay hears of the outcome, and may send it again.
    Replayed(u64),
    /// The record only stands in for a bad line.
    StandIn,
}

impl Token {
    fn of(line: u64, record: &Record) -> Self {
        match record.flaw() {
            Some(_) => Self::StandIn,
            None if record.is_replayed() => Self::Replayed(line),
            None => Self::Line(line),
        }
    }
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = r#"Each line is {"key": "van-7", "value": "text"}, and may add "key_seq": N, "key_seq_after": N or "none", and "headers": [{"name": "unit", "value": "km"}]. For bytes that are not text, give "key_base64" or "value_base64". Without --json, a line may also be just a key, a space and a value, and the input may be a JSON array or indented JSON. For CSV, say --csv --key-column NAME. To give a whole file one key, say --key KEY."#
)]
pub struct Args {
    /// The stream's name
    stream: String,
    /// Give up on a line after this long [default: keep trying]
    #[arg(long, value_name = "SECONDS", value_parser = units::duration)]
    deadline: Option<Duration>,
    #[command(flatten)]
    form: Form,
    #[command(flatten)]
    session: Session,
}

struct Producer {
    client: Client,
    stream: String,
    pool: ProducerPool<Token>,
    handle: ProducerHandle,
    deadline: Option<Duration>,
    interrupt: Interrupt,
    replayed: replay::Outcomes,
}

pub async fn run(Args { stream, deadline, form, session }: Args) -> Result<()> {
    let client = session.client()?;
    let pool = client.pool();
    let producer = Producer {
        handle: pool.open(&stream),
        pool,
        client,
        stream,
        deadline,
        interrupt: Interrupt::listen()?,
        replayed: replay::Outcomes::default(),
    };
    let runs = tidelog_ingest::read_stdin(form, session.json);
    let mut answers = Answers::new(session.json, io::stdin().is_terminal())?;
    let (bad_lines, refusals) = mpsc::channel(QUEUED_BAD_LINES);
    let feeding = async { Ok(producer.feed_and_settle(runs, bad_lines).await) };
    let (fed, ()) = tokio::try_join!(feeding, producer.answer(refusals, &mut answers))?;
    fed?;
    ensure!(!producer.interrupt.is_raised(), "interrupted before the end of the input");
    // Even with no lines to refuse, a stream that does not exist is an error.
    let patience = if answers.given == 0 { session.timeout() } else { Duration::ZERO };
    timeout(patience, producer.pool.ready(producer.handle)).await.unwrap_or(Ok(()))?;
    if !session.json {
        let Answers { given, saved, strays, .. } = answers;
        if strays > 0 {
            output::note(format_args!(
                "{} had a key_seq that its key has passed. `tidelog stream strays {}` prints any that readers have never got",
                output::count(strays, "line"),
                producer.stream
            ));
        }
        ensure!(saved == given, "{} of {given} lines are not known to be saved", given - saved);
        output::line(format_args!("Saved {}.", output::count(saved, "record")))?;
    }
    Ok(())
}

impl Producer {
    /// Returns, and so drops `bad_lines`, once every line that it has taken has an outcome.
    async fn feed_and_settle(
        &self,
        runs: mpsc::Receiver<Result<Run>>,
        bad_lines: mpsc::Sender<(u64, Answer)>,
    ) -> Result<()> {
        let fed = tokio::select! {
            fed = self.feed(runs, &bad_lines) => fed,
            Err(no_stream) = self.pool.ready(self.handle) => Err(no_stream.into()),
            () = self.interrupt.raised() => Ok(()),
        };
        let impatience = async {
            self.interrupt.raised().await;
            sleep(SETTLING_TIME).await;
        };
        let settling = async {
            self.pool.flush().await;
            self.pool.settle(self.handle).await
        };
        let is_settled = tokio::select! { is_settled = settling => is_settled, () = impatience => false };
        if !is_settled {
            self.pool.reset(self.handle);
            output::note("a line that is in doubt may yet be stored after those of a later producer");
        }
        fed
    }

    async fn feed(
        &self,
        mut runs: mpsc::Receiver<Result<Run>>,
        bad_lines: &mpsc::Sender<(u64, Answer)>,
    ) -> Result<()> {
        while let Some(run) = runs.recv().await {
            let run = run?;
            if run.iter().flat_map(|(_, line)| line).any(Record::is_replayed) {
                self.replay(run, &mut runs, bad_lines).await?;
            } else {
                self.submit(&run, bad_lines).await?;
            }
        }
        Ok(())
    }

    async fn submit(&self, run: &Run, bad_lines: &mpsc::Sender<(u64, Answer)>) -> Result<()> {
        let numbered = || run.iter().map(|(n, line)| (*n, line));
        let records = numbered().filter_map(|(n, line)| {
            let record = line.as_ref().ok()?;
            Some((self.handle, Token::of(n, record), record.write(self.deadline)))
        });
        self.pool.submit(records).await;
        for (n, reason) in
            numbered().filter_map(|(n, line)| Some((n, line.as_ref().map_or_else(Some, |it| it.flaw())?)))
        {
            bad_lines.send((n, Answer::refused(reason.clone()))).await?;
        }
        Ok(())
    }

    async fn answer(&self, mut refusals: mpsc::Receiver<(u64, Answer)>, answers: &mut Answers) -> Result<()> {
        let (mut outcomes, mut refused) = (Vec::new(), Vec::new());
        let mut stall = pin!(self.explain_stall());
        let mut is_fed = false;
        while !is_fed {
            tokio::select! {
                () = self.pool.outcomes(&mut outcomes) => stall.set(self.explain_stall()),
                count = refusals.recv_many(&mut refused, QUEUED_BAD_LINES) => is_fed = count == 0,
                () = &mut stall => {}
            }
            // A wait looks again only after the pool's next turn, and the feeder may finish before that.
            let _ = self.pool.outcomes(&mut outcomes).now_or_never();
            for (token, outcome) in outcomes.drain(..) {
                let is_unsettled = matches!(token, Token::Replayed(_)) && Replay::is_unsettled_by(&outcome);
                if let Token::Replayed(line) = token {
                    self.replayed.note(line, is_unsettled);
                }
                if let (Token::Line(line) | Token::Replayed(line), false) = (token, is_unsettled) {
                    answers.give(line, outcome.into());
                }
            }
            refused.drain(..).for_each(|(line, answer)| answers.give(line, answer));
            answers.flush().await?;
        }
        Ok(())
    }

    /// Never returns. It speaks once, when records have been waiting for a while.
    async fn explain_stall(&self) {
        while timeout(SILENCE, self.pool.flush()).await.is_ok() {
            sleep(SILENCE / 10).await;
        }
        let trouble = self.pool.trouble();
        output::note(format_args!("still trying, and `tidelog status` may say why. Last seen: {trouble}"));
        std::future::pending().await
    }
}
