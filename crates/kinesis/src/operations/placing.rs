//! Finding the records whose acks were lost inside the cluster. They are known to be saved, but not where.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_client::{Outcome, Producer, Receipt, Write};
use tidelog_protocol::{MAX_VALUE_BYTES, Offset, Page, PartitionId};

use super::Context;
use crate::error::Result;
use crate::view::View;

/// For each of the two ways. Added to the wait for the records, they are still within the SDKs' timeouts.
const LONGEST_SEARCH: Duration = Duration::from_secs(4);
const FIRST_STRETCH: u64 = 256;
const READ_BYTES: usize = 128 << 10;

/// A record's key and value.
pub(super) type Content<'a> = (&'a [u8], &'a [u8]);

/// Gives a place to each saved record that has none, if its partition still has its receipt.
pub(super) async fn ask_for_offsets(writes: &[Write<'_>], outcomes: &mut [Outcome], producer: &Producer) {
    let lost =
        writes.iter().zip(outcomes).filter(|(_, it)| matches!(it, Outcome::Saved { offset: None, .. }));
    let (questions, outcomes): (Vec<_>, Vec<_>) = lost
        .filter_map(|(write, outcome)| {
            let Receipt::Keep(receipt) = write.receipt? else { return None };
            let question = Write { value: &[], receipt: Some(Receipt::Find(receipt)), ..*write };
            Some((question.deadline(LONGEST_SEARCH), outcome))
        })
        .unzip();
    let asking = async {
        for (answer, outcome) in producer.send_all(&questions).await.into_iter().zip(outcomes) {
            if let found @ Outcome::Saved { offset: Some(_), .. } = answer.await {
                *outcome = found;
            }
        }
    };
    if !questions.is_empty() {
        _ = tokio::time::timeout(LONGEST_SEARCH, asking).await;
    }
}

/// Gives an offset to each saved record that has none, if the caller may read the stream.
pub(super) async fn find_offsets(contents: &[Content<'_>], outcomes: &mut [Outcome], context: &Context) {
    let mut lost = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for (content, outcome) in contents.iter().zip(outcomes) {
        if let Outcome::Saved { partition, offset: offset @ None } = outcome {
            lost.entry(*partition).or_default().entry(*content).or_default().push(offset);
        }
    }
    let searches = async {
        for (partition, wanted) in lost {
            // To fail now would have the client store the record twice.
            _ = search(partition, wanted, context).await;
        }
    };
    _ = tokio::time::timeout(LONGEST_SEARCH, searches).await;
}

/// Reads back from the shard's end, in ever longer stretches. Of records that are alike, it takes the last.
async fn search(
    partition: PartitionId,
    mut wanted: BTreeMap<Content<'_>, Vec<&mut Option<Offset>>>,
    context: &Context,
) -> Result<()> {
    let mut shard = View::of(&context.session, context.stream()?, partition).await?;
    let (mut end, mut stretch) = (shard.offsets.end, FIRST_STRETCH);
    while end > shard.offsets.start && wanted.values().any(|places| !places.is_empty()) {
        let start = end.saturating_sub(stretch).max(shard.offsets.start);
        let (mut next, mut found) = (start, Vec::new());
        while next < end {
            let _room = context.session.answers.reserve(READ_BYTES + MAX_VALUE_BYTES).await?;
            let pages = shard.read(next..end, READ_BYTES as u32).await?;
            let read = pages.iter().flat_map(Page::iter).flatten().filter(|saved| saved.offset < end);
            for saved in read {
                let content = wanted.keys().find(|it| **it == (saved.record.key, saved.record.value));
                found.extend(content.map(|content| (*content, saved.offset)));
            }
            next = pages.last().map_or(end, |page| page.next);
        }
        for (content, offset) in found.into_iter().rev() {
            wanted.get_mut(&content).and_then(Vec::pop).into_iter().for_each(|place| *place = Some(offset));
        }
        (end, stretch) = (start, stretch.saturating_mul(2));
    }
    Ok(())
}
