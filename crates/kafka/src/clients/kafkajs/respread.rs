//! Finding the first try of a transaction's records without a key, which KafkaJS's retry puts in other slots.
//!
//! A new connection asks every slot for its producer's latest batch in the open transaction. That one may have had no answer,
//! until the producer goes on from it. A request that has its first record again fails, so that the producer aborts.
//! A request that may have been held on its way asks again, since it may itself be the first try of what another connection has stored.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use tidelog_client::AppendError;
use tidelog_protocol::Fingerprints;
use tidelog_protocol::wire::{Look, Unheard};

use super::keyless::Writer;
use crate::context::Context;
use crate::error::Result;
use crate::records::Batch;
use crate::topic::Topic;
use crate::{PATIENCE, lock};

/// One that is forgotten is asked about again.
const MAX_TOPICS: usize = 64;

/// What one connection knows of its producers' latest batches.
#[derive(Default)]
pub(crate) struct FirstTries(BTreeMap<Writer, Known>);

#[derive(Default)]
struct Known {
    /// Other connections' that may have had no answer, each with its slot.
    suspects: Option<Vec<(u32, Unheard)>>,
    /// For each slot, the mark of the first record of its own.
    own: BTreeMap<u32, u32>,
}

impl FirstTries {
    fn of(&mut self, writer: Writer) -> &mut Known {
        if self.0.len() >= MAX_TOPICS && !self.0.contains_key(&writer) {
            self.0.pop_first();
        }
        self.0.entry(writer).or_default()
    }

    /// The connection sends batches to these slots, whose first records have these marks.
    pub(super) fn on_passed(&mut self, writer: Writer, marks: Vec<(u32, u32)>) {
        self.of(writer).own.extend(marks);
    }
}

/// Fails if some of a request's records for a topic may be stored in other batches than these.
pub(super) async fn refuse_if_moved(
    cx: &Context,
    (topic, producer): (&Topic, u64),
    (slots, batches): (&[u32], &[Batch<'_>]),
    is_prompt: bool,
) -> Result<()> {
    let (tries, writer) = (&cx.connection.client.first_tries, (topic.stream.id, producer));
    let look = |slots: Vec<u32>| async move {
        cx.session.writer.look(&topic.stream, (&slots, producer), Look::IN_TRANSACTION, PATIENCE).await
    };
    let known = lock(tries).of(writer).suspects.take();
    let mut suspects = match known {
        Some(suspects) if is_prompt => suspects,
        known => {
            let mut latest = look((0..topic.slots.count()).collect()).await?;
            let mut tries = lock(tries);
            let own = &tries.of(writer).own;
            latest.retain(|(slot, batch)| known.is_none() || own.get(slot) != Some(&batch.number()));
            latest
        }
    };
    let marks = BTreeSet::from_iter(suspects.iter().map(|(_, it)| it.number()));
    let (mut repeated, mut prints) = (BTreeSet::new(), BTreeMap::new());
    for (slot, batch) in slots.iter().zip(if marks.is_empty() { &[] } else { batches }) {
        let mut all = Fingerprints::default();
        _ = batch.for_each::<ResponseError>(|record| {
            all.add(&record);
            repeated.extend(marks.get(&(Look::mark_of(&record) as u32)).copied());
            Ok(())
        });
        prints.insert(*slot, all.finish().0);
        tokio::task::yield_now().await;
    }
    let has_moved = |(slot, batch): &mut (u32, Unheard)| {
        repeated.contains(&batch.number())
            && prints.get(slot).is_none_or(|it| Unheard::new(batch.number(), *it) != *batch)
    };
    let moved = BTreeMap::from_iter(suspects.extract_if(.., has_moved));
    // Their transaction may have ended since.
    let latest = look(moved.keys().copied().collect()).await?;
    let is_stored = latest.iter().any(|(slot, batch)| moved[slot] == *batch);
    // A slot judges by itself what follows its batch.
    suspects.retain(|(slot, _)| is_stored || !prints.contains_key(slot));
    lock(tries).of(writer).suspects = Some(suspects);
    if is_stored { Err(AppendError::MayBeStored.into()) } else { Ok(()) }
}
