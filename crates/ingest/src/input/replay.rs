//! Putting back numbered lines that were set aside: only what the log lacks is stored, so a second replay changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelog_client::{Client, Error, Outcome, Reason};
use tidelog_protocol::{HeaderBuf, KEY_SEQ_WAS_HEADER, Offset};

use super::{Record, Run};
use crate::Answer;
use crate::comparison::{Comparison, Finding, Reading};

const QUESTIONS_AT_ONCE: usize = 64;
const CANNOT_TELL: &str = "retention or compaction may have deleted this record from the log. If it was never delivered, take \
                           its `key_seq` and `key_seq_may_repeat` out, and send it again";
const WAS_KEPT: &str = "this reading was only kept, since its key had gone past its number, and the log does not show it. \
                        To deliver it, take its `kept` out, and send it again";

/// How a reading is sent once its key has gone past its number.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct PutBack {
    pub headers: HeaderBuf,
    /// The leader stores it only if no other replay has put any back from here on.
    pub missing_below: Offset,
}

impl Record {
    fn replayed_reading(&self) -> Option<(Reading, tidelog_protocol::Timestamp)> {
        Some((Reading::new(&self.key, self.key_seq?, &self.value), self.set_aside?))
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.value.len() + self.headers.as_headers().encoded().len()
    }
}

/// The lines that a comparison has taken out of a run.
#[derive(Debug)]
pub struct Compared {
    /// Those that must not be sent, each with its answer.
    pub answers: Vec<(u64, Answer)>,
    /// Those that repeat a line which is to be sent, or whose number that passes. They must be compared again once that is settled.
    pub repeats: Run,
}

/// The replay of one run of lines.
#[derive(Debug)]
pub struct Replay(Comparison);

impl Replay {
    /// It will look for the [replayed](Record::is_replayed) lines of `run`.
    pub fn of(run: &Run) -> Self {
        let mut comparison = Comparison::default();
        let readings = run.iter().flat_map(|(_, line)| line).filter_map(Record::replayed_reading);
        readings.for_each(|(reading, saved_at)| comparison.look_for(reading, saved_at));
        Self(comparison)
    }

    /// Whether a replayed line with this outcome must be compared again, since another writer may have got ahead of it.
    pub fn is_unsettled_by(outcome: &Outcome) -> bool {
        matches!(
            outcome,
            Outcome::Saved { offset: None, .. }
                | Outcome::Refused(Reason::Overtaken)
                | Outcome::Unknown(Reason::Stray { .. } | Reason::Passed)
        )
    }

    /// Compares those of its lines that are in `run` with the stream, in which all that it has sent must be settled.
    ///
    /// One that the log lacks keeps its `key_seq` if its key has yet to reach that. Otherwise the number goes into a header, by
    /// which the next comparison finds it.
    pub async fn compare(&mut self, client: &Client, stream: &str, run: &mut Run) -> Result<Compared, Error> {
        let replayed = run.iter().flat_map(|(_, line)| line).filter(|it| it.is_replayed());
        let keys = BTreeSet::from_iter(replayed.clone().map(|it| it.key.clone()));
        let keys_to_send = BTreeSet::from_iter(replayed.filter(|it| !it.was_kept).map(|it| it.key.clone()));
        // A key that goes on after this is asked makes a stray of its line. Asked after the read, it could make a double.
        let admin = client.admin();
        let last_of = async |key: Vec<u8>| admin.last_key_seq(stream, &key).await.map(|last| (key, last));
        let lasts: BTreeMap<_, _> =
            stream::iter(keys).map(last_of).buffer_unordered(QUESTIONS_AT_ONCE).try_collect().await?;
        self.0.read(client, stream).await?;

        sort_lines_ahead(run, &lasts);
        let (mut answers, mut repeats, mut taken) = (Vec::new(), Run::new(), BTreeSet::new());
        let mut highest_sent = BTreeMap::new();
        run.retain_mut(|(number, line)| {
            let Ok(record) = line else { return true };
            let Some((reading, _)) = record.replayed_reading() else { return true };
            let (key_seq, missing_below) =
                (record.key_seq.expect("it is a reading"), self.0.read_below(&reading));
            let is_ahead = lasts[&record.key] < Some(key_seq);
            record.put_back = None;
            let answer = match self.0.finding(&reading) {
                Finding::Delivered(partition, offset) => {
                    Answer::Saved { partition, offset: Some(offset), stray: false }
                }
                // It may be a copy of another line.
                _ if record.was_kept && keys_to_send.contains(&record.key) => {
                    repeats.push((*number, Ok(std::mem::take(record))));
                    return false;
                }
                _ if record.was_kept => Answer::refused(WAS_KEPT.into()),
                Finding::CannotTell if !is_ahead => Answer::refused(CANNOT_TELL.into()),
                _ if is_ahead && highest_sent.get(&record.key).copied() < Some(key_seq) => {
                    highest_sent.insert(record.key.clone(), key_seq);
                    // The readings before it may be lost for good.
                    record.may_jump |= record.key_seq_after.is_none();
                    return true;
                }
                // An earlier line may take its number, or two nodes' files may both have it.
                _ if is_ahead || !taken.insert(reading) => {
                    repeats.push((*number, Ok(std::mem::take(record))));
                    return false;
                }
                _ => {
                    let mut headers = record.headers_without_key_seq();
                    headers.push(KEY_SEQ_WAS_HEADER, Some(key_seq.to_string().as_bytes()));
                    record.put_back = Some(Box::new(PutBack { headers, missing_below }));
                    return true;
                }
            };
            answers.push((*number, answer));
            false
        });
        Ok(Compared { answers, repeats })
    }
}

/// Puts each key's replayed lines that it has yet to reach in the order of their numbers, so that none passes another.
fn sort_lines_ahead(run: &mut Run, lasts: &BTreeMap<Vec<u8>, Option<u64>>) {
    let mut ahead = BTreeMap::<_, Vec<_>>::new();
    for (place, (_, line)) in run.iter().enumerate() {
        if let Some(record) = line.as_ref().ok().filter(|it| it.is_replayed())
            && let Some((key, _)) =
                lasts.get_key_value(&record.key).filter(|(_, last)| **last < record.key_seq)
        {
            ahead.entry(key).or_default().push(place);
        }
    }
    for places in ahead.into_values() {
        let take = |place: &usize| std::mem::replace(&mut run[*place], (0, Ok(Record::default())));
        let mut lines = Vec::from_iter(places.iter().map(take));
        lines.sort_by_key(|(_, line)| line.as_ref().ok().map(|it| it.key_seq));
        places.into_iter().zip(lines).for_each(|(place, line)| run[place] = line);
    }
}
