//! Writing. The producer rides out reshards and failures, so a request's records are each stored once. So are
//! those of [a call](crate::calls) that an SDK repeats.

use std::sync::Arc;

use futures_util::future::join;
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_client::{Outcome, Reason, Receipt, Share, Write};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{HashFunction, MAX_VALUE_BYTES, RECEIPTS_PER_CALL, Stream, StreamId};
use tokio::time::{Instant, timeout};

use super::{Context, placing};
use crate::calls::{Call, CallId, Settler, SharedCall, was_deleted};
use crate::encoding::Blob;
use crate::error::{Error, Kind, Result};
use crate::kpl::UserRecord;
use crate::layout::Layout;
use crate::names::{HashKey, SequenceNumber, ShardId};
use crate::receipts::{WAIT_FOR_ALL, adopt_known};
use crate::session::{Lane, Session, Writer};
use crate::unconfirmed::Tries;
use crate::{PATIENCE, kpl};

const MAX_RECORDS: usize = 500;
const MAX_TOTAL_BYTES: usize = 5 << 20;
/// What a record that is on its way takes beside its key and its data.
const RECORD_BYTES: usize = 128;
/// What it is sent with. That includes its key, which an aggregate has only once.
const FRAMING_BYTES: usize = 48;
/// What a record of an aggregate takes while it waits to be sent, and what one of the part that is next takes beside.
const UNPACKED_RECORD_BYTES: usize = 128;
const NEXT_RECORD_BYTES: usize = 384;
/// A request with more records is sent in parts, one after another.
const PART_RECORDS: usize = 16 << 10;
/// Requests up to this size have a share of their own, so large ones for a shard that is down do not keep them out.
const SMALL_BYTES: usize = 64 << 10;
/// A full request has fewer, unless they take under 20 bytes each.
const MAX_UNPACKED_RECORDS: usize = RECEIPTS_PER_CALL as usize;

/// `SequenceNumberForOrdering` is not needed: a record always comes after those acknowledged before it.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct PutRecord {
    partition_key: String,
    explicit_hash_key: Option<HashKey>,
    data: Blob,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Placed {
    shard_id: ShardId,
    #[serde(serialize_with = "number_or_unknown")]
    sequence_number: Option<SequenceNumber>,
}

/// A record that is saved, and could not be found, gets a word. Any number would be wrong. An error would have it sent again,
/// and so would an empty or missing field, which the KPL takes for a failure.
#[expect(clippy::ref_option, reason = "serde passes a reference")]
fn number_or_unknown<S: Serializer>(
    number: &Option<SequenceNumber>,
    serializer: S,
) -> std::result::Result<S::Ok, S::Error> {
    match number {
        Some(number) => number.serialize(serializer),
        None => serializer.serialize_str("unknown"),
    }
}

impl PutRecord {
    pub(super) async fn run(self, context: &Context) -> Result<Placed> {
        put(&[self], context).await?.pop().expect("each record has its result")
    }

    /// About what it takes of a write quota.
    fn charged_bytes(&self) -> u64 {
        (self.partition_key.len() + self.data.0.len() + kpl::count(&self.data.0).max(1) * FRAMING_BYTES)
            as u64
    }

    /// What is to be stored for it. Of an aggregate that was stored whole, the KCL would drop each record whose MD5 is not in its shard.
    fn unpack(&self) -> Vec<UserRecord<'_>> {
        let itself = || {
            vec![UserRecord {
                key: &self.partition_key,
                explicit_hash: self.explicit_hash_key,
                data: &self.data.0,
            }]
        };
        kpl::unpack(&self.data.0).unwrap_or_else(itself)
    }
}

impl UserRecord<'_> {
    fn check(&self) -> Result<()> {
        let is_key = (1..=256).contains(&self.key.chars().count());
        Kind::Validation.unless(is_key, "PartitionKey is 1 to 256 characters")?;
        Kind::Validation.unless(self.data.len() <= MAX_VALUE_BYTES, "Data is at most 1 MiB")
    }

    fn write(&self, layout: Layout) -> Write<'_> {
        let hash = self.explicit_hash.map(|key| layout.hash(key));
        Write { hash, may_split_key: true, ..Write::new(self.key, self.data).deadline(PATIENCE) }
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct PutRecords {
    #[serde(deserialize_with = "not_too_many")]
    records: Vec<PutRecord>,
}

/// An empty record takes four times as much memory as it does of a request.
fn not_too_many<'de, D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Vec<PutRecord>, D::Error> {
    struct Few;
    impl<'de> Visitor<'de> for Few {
        type Value = Vec<PutRecord>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("1 to 500 records")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> std::result::Result<Self::Value, A::Error> {
            let records = std::iter::from_fn(|| items.next_element().transpose()).take(MAX_RECORDS + 1);
            let records: Vec<_> = records.collect::<std::result::Result<_, _>>()?;
            let fit = (1..=MAX_RECORDS).contains(&records.len());
            fit.then_some(records).ok_or_else(|| A::Error::custom("give 1 to 500 records"))
        }
    }
    deserializer.deserialize_seq(Few)
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Results {
    failed_record_count: usize,
    records: Vec<Entry>,
}

#[derive(Serialize)]
#[serde(untagged, rename_all_fields = "PascalCase")]
enum Entry {
    Saved(Placed),
    Failed { error_code: Kind, error_message: String },
}

impl PutRecords {
    pub(super) async fn run(self, context: &Context) -> Result<Results> {
        let bytes: usize = self.records.iter().map(|it| it.partition_key.len() + it.data.0.len()).sum();
        Kind::InvalidArgument.unless(bytes <= MAX_TOTAL_BYTES, "a request's records are at most 5 MiB")?;

        let results = put(&self.records, context).await?;
        // Clients retry any failed entry, so an error that a retry cannot cure must fail the whole request.
        let is_final = |error: &Error| matches!(error.kind, Kind::AccessDenied | Kind::ResourceNotFound);
        if let Some(Err(error)) =
            results.first().filter(|_| results.iter().all(|it| it.as_ref().is_err_and(is_final)))
        {
            return Err(error.clone());
        }
        let failed = |error: Error| Entry::Failed { error_code: error.kind, error_message: error.message };
        Ok(Results {
            failed_record_count: results.iter().filter(|result| result.is_err()).count(),
            records: results.into_iter().map(|result| result.map_or_else(failed, Entry::Saved)).collect(),
        })
    }
}

/// Each aggregate is let in whole or not at all, since it is sent again whole.
async fn put(entries: &[PutRecord], context: &Context) -> Result<Vec<Result<Placed>>> {
    let sizes = entries.iter().map(PutRecord::charged_bytes);
    let admission =
        context.quota.filter(|_| context.is_from_kpl).map(|it| context.session.backlog.admit(it, sizes));
    let admitted = admission.as_ref().map_or(entries, |it| &entries[..it.entries]);
    let mut results = put_admitted(admitted, context).await?;
    results.resize_with(entries.len(), || Err(too_many("the credential is over its write quota", context)));
    Ok(results)
}

/// An aggregate has its first record's place, unless any has failed.
async fn put_admitted(entries: &[PutRecord], context: &Context) -> Result<Vec<Result<Placed>>> {
    let (began, count) = (Instant::now(), entries.iter().map(|entry| kpl::count(&entry.data.0)).sum());
    let mut share = room_to_unpack(count, entries.len(), context).await?;
    let (mut records, mut ends) = (Vec::with_capacity(count + entries.len()), Vec::new());
    for entry in entries {
        records.extend(entry.unpack());
        ends.push(records.len());
    }
    records.iter().try_for_each(UserRecord::check)?;
    let has_explicit_hash = records.iter().any(|record| record.explicit_hash.is_some());
    let mut results: Vec<Result<Placed>> = Vec::with_capacity(entries.len());
    // A call without an id still has its records found by their receipts.
    let receipts = context.receipts.map_or_else(CallId::random, |it| it.own);
    let stream = context.stream()?;
    let mut doubts = context.is_from_kpl.then(|| context.session.unconfirmed.recognise(stream, &records));
    for (first, records) in (0..).step_by(PART_RECORDS).zip(records.chunks(PART_RECORDS)) {
        let is_last = Some(&(first + records.len())) == ends.last();
        let call = context
            .call
            .map_or_else(SharedCall::default, |id| context.session.calls.join(id.part(first), records.len()));
        let places = first..first + records.len();
        let (in_doubt, tries) = doubts
            .as_mut()
            .map(|it| (&mut it.receipts[places.clone()], &mut it.tries[places]))
            .unwrap_or_default();
        tries.iter_mut().enumerate().for_each(|(place, it)| it.add(call.clone(), place));
        let earlier = in_doubt.to_vec();
        (first..).zip(&mut *in_doubt).for_each(|(place, it)| _ = it.get_or_insert(receipts.receipt(place)));
        let part = Part {
            records,
            first,
            has_explicit_hash,
            began,
            receipts,
            earlier: &earlier,
            call: &call,
            tries,
        };
        let stored = match first > 0 && began.elapsed() >= PATIENCE {
            true => Err(too_many("the records before it took too long", context)),
            false => store(part, share.take_if(|_| is_last), context).await,
        };
        if stored.as_ref().is_err_and(|error| error.kind != Kind::InternalFailure) {
            in_doubt.copy_from_slice(&earlier);
        }
        let stored = match stored {
            Err(error) if first > 0 => records.iter().map(|_| Err(error.clone())).collect(),
            stored => stored?,
        };
        for ((receipt, earlier), result) in in_doubt.iter_mut().zip(earlier).zip(&stored) {
            match result {
                // Its shard could never judge that receipt, so the KPL would have to drop the record.
                Err(error) if error.ends_the_call => *receipt = None,
                Err(error) if error.kind != Kind::InternalFailure => *receipt = earlier,
                _ => {}
            }
        }
        for (place, result) in (first..).zip(stored) {
            let is_its_first = ends.partition_point(|end| *end <= place) == results.len();
            let so_far = results.pop_if(|_| !is_its_first);
            results.push(match (so_far, result) {
                (None, result) => result,
                (Some(Ok(first)), Ok(_)) => Ok(first),
                (Some(Err(one)), Err(other)) if one.kind == other.kind => Err(one),
                (Some(Err(error)), _) | (_, Err(error)) => Err(in_part(error)),
            });
        }
    }
    if let Some(mut doubts) = doubts {
        let starts = std::iter::once(&0).chain(&ends);
        let confirmed = starts.zip(&ends).zip(&results).filter(|(_, result)| result.is_ok());
        confirmed.for_each(|((start, end), _)| doubts.receipts[*start..*end].fill(None));
    }
    for (entry, placed) in entries.iter().zip(&mut results).filter(|_| context.is_from_kpl) {
        placed
            .iter_mut()
            .for_each(|it| it.shard_id = kpl::shard_of(&entry.partition_key, entry.explicit_hash_key));
    }
    Ok(results)
}

fn in_part(error: Error) -> Error {
    match error.kind {
        Kind::InternalFailure => error,
        _ => Kind::InternalFailure.because(format!("perhaps stored in part, and some {}", error.message)),
    }
}

fn too_many(why: &str, context: &Context) -> Error {
    let full = Kind::ProvisionedThroughputExceeded.because(format!("not stored: {why}"));
    if context.attempt > 1 { full.in_doubt() } else { full }
}

/// Waits for room to unpack aggregates of `count` records in all, if there are any.
async fn room_to_unpack(count: usize, entries: usize, context: &Context) -> Result<Option<Share<StreamId>>> {
    if count == 0 {
        return Ok(None);
    }
    let (name, Session { admin, unpacking, .. }) = (context.stream()?, &*context.session);
    let stream = context.session.writer(name).await?.stream(name, admin).await?;
    let fits = count + entries <= MAX_UNPACKED_RECORDS;
    Kind::Validation.unless(fits, "a request's aggregates hold too many records")?;
    if timeout(PATIENCE, unpacking.room_for(&stream.id, PATIENCE)).await != Ok(true) {
        return Err(too_many("too many aggregates are waiting", context));
    }
    let bytes = count * UNPACKED_RECORD_BYTES + count.min(PART_RECORDS) * NEXT_RECORD_BYTES;
    Ok(Some(unpacking.take(stream.id, bytes)))
}

/// Some of a request's records.
#[derive(Clone, Copy)]
struct Part<'a> {
    records: &'a [UserRecord<'a>],
    /// How many come before them.
    first: usize,
    /// In any part.
    has_explicit_hash: bool,
    began: Instant,
    receipts: CallId,
    /// If they are the KPL's: the receipt that each may be stored with already, by another call.
    earlier: &'a [Option<u64>],
    tries: &'a [Tries],
    call: &'a SharedCall,
}

async fn store(
    part @ Part { began, .. }: Part<'_>,
    unpacked: Option<Share<StreamId>>,
    context: &Context,
) -> Result<Vec<Result<Placed>>> {
    let writer = context.session.writer(context.stream()?).await?;
    let _settler = Settler(part.call.clone());
    let mut call = part.call.lock().await;
    let has_missed_any = call.has_missed_any_before(context.attempt);
    let doubted = |error: Error| if has_missed_any { error.in_doubt() } else { error };
    let is_retry = call.must_retry(context.attempt);
    let sending = Sending { part, is_retry };
    let (mut stream, mut outcomes) =
        send(sending, (&mut call, unpacked), &writer, context).await.map_err(doubted)?;
    // The producer outlives requests, so it may have been aiming at an earlier stream of this name.
    if outcomes.iter().all(was_deleted) {
        *call = Call::default();
        (stream, outcomes) = send(sending, (&mut call, None), &writer, context).await.map_err(doubted)?;
    }
    if context.is_from_kpl {
        drop(call);
        for (outcome, tries) in outcomes.iter_mut().zip(part.tries) {
            if *outcome == Outcome::Unknown(Reason::KeyMayHaveExpired)
                && let Some(saved) = tries.saved().await
            {
                *outcome = saved;
            }
        }
    }
    let producer = &writer.producer;
    let ask = |questions: Vec<_>| async move { producer.send_all(&questions).await };
    let within = placing::time_to_ask(context.is_from_kpl, began.elapsed());
    if outcomes.iter().any(|it| matches!(it, Outcome::Saved { offset: None, .. })) {
        let search = |partition, receipt| context.session.log_searches.find(partition, receipt);
        placing::ask_for_offsets(&sending.writes(&stream), &mut outcomes, within, search, ask).await;
    }
    // Another request may have shown the producer the next stream of this name, while this one waited.
    let mut latest = stream.clone();
    if producer.stream_id() != Some(stream.id) && outcomes.iter().any(Outcome::is_saved) {
        let found = writer.stream(context.stream()?, &context.session.admin).await;
        latest = found
            .map_err(|error| Kind::InternalFailure.because(format!("perhaps stored: {}", error.message)))?;
    }
    let result = |(at, outcome)| match outcome {
        // Its ack, which was lost, may have said that it was not stored.
        Outcome::Saved { offset: None, .. } if matches!(sending.receipt(at), Receipt::Retry(_)) => {
            Err(may_be_forgotten())
        }
        Outcome::Saved { partition, .. } if partition >= latest.kinesis.first_partition => {
            result_of(outcome, Layout::of(&latest), latest.id)
        }
        _ => result_of(outcome, Layout::of(&stream), stream.id).map_err(doubted),
    };
    Ok(outcomes.into_iter().enumerate().map(result).collect())
}

#[derive(Clone, Copy)]
struct Sending<'a> {
    part: Part<'a>,
    is_retry: bool,
}

impl<'a> Sending<'a> {
    fn receipt(self, at: usize) -> Receipt {
        let own = || self.part.receipts.receipt(self.part.first + at);
        match self.part.earlier.get(at) {
            Some(&Some(earlier)) => Receipt::Retry(earlier),
            _ if self.is_retry => Receipt::Retry(own()),
            _ => Receipt::Keep(own()),
        }
    }

    fn writes(self, stream: &Stream) -> Vec<Write<'a>> {
        let write = |(at, record): (usize, &'a UserRecord<'a>)| Write {
            receipt: Some(self.receipt(at)),
            ..record.write(Layout::of(stream))
        };
        self.part.records.iter().enumerate().map(write).collect()
    }
}

async fn send(
    sending @ Sending { part: Part { records, has_explicit_hash, .. }, .. }: Sending<'_>,
    (call, unpacked): (&mut Call, Option<Share<StreamId>>),
    writer: &Writer,
    context: &Context,
) -> Result<(Arc<Stream>, Vec<Outcome>)> {
    let (name, admin) = (context.stream()?, &context.session.admin);
    let mut stream = writer.stream(name, admin).await?;
    if stream.hash != HashFunction::Md5 && has_explicit_hash {
        // A refusal stores nothing, so it would never show the producer that the stream has been made again.
        stream = admin.stream_afresh(name).await?.into();
        check_hashes_with_md5(&stream)?;
    }
    // Taken together, they all go to the same stream, even if it turns out to have been deleted.
    let mut writes = sending.writes(&stream);
    let bytes = records.iter().map(|it| RECORD_BYTES + it.key.len() + it.data.len()).sum();
    let (writing, mut kept_back) = (&context.session.writing, vec![false; writes.len()]);
    let mut kind = (stream.id, if bytes <= SMALL_BYTES { Lane::Small } else { Lane::Large });
    let mut has_room = writing.room_for(&kind, REQUEST_TIMEOUT).await;
    if !has_room {
        kept_back = writer.producer.would_be_stuck(&writes, REQUEST_TIMEOUT / 2);
        kind.1 = Lane::Passing;
        has_room = kept_back.contains(&false) && writing.room_for(&kind, REQUEST_TIMEOUT).await;
    }
    if !has_room {
        let why = "too many records are waiting for a shard of this stream";
        return Err(match call.has_begun() {
            true => Kind::InternalFailure.because(format!("perhaps stored by an earlier attempt: {why}")),
            false => Kind::ProvisionedThroughputExceeded.because(format!("not stored: {why}")),
        });
    }
    // From here they count as records on their way, so those of a shard that is down keep no other aggregate waiting.
    drop(unpacked);
    let share = writing.take(kind, bytes);
    if let Some(other) = context.receipts.and_then(|it| it.other).filter(|_| sending.is_retry) {
        let receipt = |at| other.receipt(sending.part.first + at);
        let (producer, lacks_room) = (&writer.producer, kept_back.clone());
        adopt_known((&mut writes, &mut kept_back), receipt, producer, WAIT_FOR_ALL).await;
        if kept_back != lacks_room {
            // The others go now, since the caller may hang up long before a shard that is down would answer.
            let mut is_done =
                Vec::from_iter(kept_back.iter().zip(lacks_room).map(|(it, lacks)| !it || lacks));
            let others = call.attempt(writes.clone(), &kept_back, (producer, writing.take(kind, bytes)));
            join(
                others,
                adopt_known((&mut writes, &mut is_done), receipt, producer, PATIENCE - WAIT_FOR_ALL),
            )
            .await;
            kept_back = is_done;
        }
    }
    let outcomes = call.attempt(writes, &kept_back, (&writer.producer, share)).await;
    Ok((stream, outcomes))
}

/// A client may give some of a key's records an explicit hash, which it works out with MD5, and leave the rest to us.
/// Only on a stream that hashes the same way do they all meet in one shard.
fn check_hashes_with_md5(Stream { name, hash, .. }: &Stream) -> Result<()> {
    let complaint = format!(
        "stream `{name}` does not hash keys with MD5, so ExplicitHashKey would split a key between shards. \
         Leave it out, or make the stream with CreateStream or `tidelog stream create --hash md5`"
    );
    Kind::InvalidArgument.unless(*hash == HashFunction::Md5, &complaint)
}

fn may_be_forgotten() -> Error {
    Kind::InternalFailure
        .because("perhaps stored: the shard cannot tell whether an earlier attempt has stored it")
}

fn result_of(outcome: Outcome, layout: Layout, stream: StreamId) -> Result<Placed> {
    match outcome {
        Outcome::Saved { partition, offset } => Ok(Placed {
            shard_id: layout.shard(partition),
            sequence_number: offset.map(|offset| SequenceNumber::of(partition, offset).marked(stream)),
        }),
        Outcome::Refused(Reason::Cluster(refusal)) | Outcome::Unknown(Reason::Cluster(refusal)) => {
            Err((*refusal).into())
        }
        Outcome::Refused(why) => {
            Err(Kind::ProvisionedThroughputExceeded.because(format!("not stored: {why}")))
        }
        // The doubt lasts a quarter of an hour, and an attempt that outlasted it could store the record again.
        Outcome::Unknown(Reason::KeyMayHaveExpired) => {
            Err(Error { ends_the_call: true, ..may_be_forgotten() })
        }
        Outcome::Unknown(why) => Err(Kind::InternalFailure.because(format!("perhaps stored: {why}"))),
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KinesisState, PartitionId};

    use super::*;

    fn answer_for_a_record_that_cannot_be_found() -> serde_json::Value {
        let lost = Outcome::Saved { partition: PartitionId(1), offset: None };
        serde_json::to_value(result_of(lost, Layout(&KinesisState::default()), StreamId(1)).unwrap()).unwrap()
    }

    #[test]
    fn a_record_that_cannot_be_found_is_answered_as_saved_and_with_no_number() {
        assert_eq!(answer_for_a_record_that_cannot_be_found()["SequenceNumber"], "unknown");
    }

    #[test]
    #[should_panic(expected = "the API promises digits")]
    fn known_issue_a_record_that_cannot_be_found_is_answered_outside_the_apis_pattern() {
        let answer = answer_for_a_record_that_cannot_be_found();
        let number = answer["SequenceNumber"].as_str().unwrap();
        assert!(number.bytes().all(|it| it.is_ascii_digit()), "the API promises digits");
    }
}
