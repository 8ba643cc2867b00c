//! Judging the `key_seq`s of a batch for a slot, by the table that judges native records.
//!
//! Kafka's protocol has one answer and one offset for a whole batch. So a reading that is not delivered uses up its offset, and
//! one that cannot be acknowledged refuses the batch.

use tidelog_protocol::wire::AckStatus;
use tidelog_protocol::{
    FastMap, HeaderBuf, KEY_SEQ_AFTER_HEADER, KEY_SEQ_HEADER, Numbering, PackedRecords, Predecessor, Record,
    Records, marks,
};

use super::Drafting;
use crate::Verdict;
use crate::keys::{Delivery, Span};

/// Fails unless each of the `records` from `first` on can be acknowledged once those before it are stored. It changes nothing.
pub(super) fn judge(
    mut records: PackedRecords<'_>,
    first: u32,
    drafting: Drafting<'_>,
) -> Result<(), AckStatus> {
    let mut in_batch = FastMap::<&[u8], Span>::default();
    for index in 0.. {
        let Some(Ok((record, _))) = records.next() else { break };
        let Some(key_seq) = record.key_seq.filter(|_| index >= first) else { continue };
        let mut known = in_batch.get(record.key).copied().or_else(|| (drafting.numbers_of)(record.key));
        let verdict = Verdict::of(&record, key_seq, known, drafting.terms);
        // A refusal would undo what the batch's own readings have passed, so only the table can have one refused for that.
        if verdict == Verdict::Passed {
            known = (drafting.numbers_of)(record.key);
            if Verdict::of(&record, key_seq, known, drafting.terms) != Verdict::Passed {
                continue;
            }
        }
        if verdict == Verdict::First && drafting.refuses_new_rows {
            marks::reached("new key of a slot refused for want of memory");
            return Err(AckStatus::Misnumbered { record: index, expected: None });
        }
        if verdict == Verdict::Early
            || verdict == Verdict::Passed && !drafting.terms.acknowledges_passed(&record)
        {
            marks::reached("a batch was refused for a key_seq");
            if known.is_none() {
                marks::reached("a slot's reading was kept from being its key's first");
            }
            let expected =
                known.map(|it| it.last.saturating_add(1)).or(record.numbering.predecessor(key_seq));
            return Err(AckStatus::Misnumbered { record: index, expected });
        }
        // Most of a fleet's batches have one record, and need no map.
        if verdict.is_delivered() && !records.is_empty() {
            in_batch.insert(record.key, Span::after(known, Delivery::of(&record, key_seq, drafting.terms)));
        }
    }
    Ok(())
}

/// The records as a gateway sends them under the other setting of the topic's `key_seq` header, if that differs. A batch's first
/// try may be from before a change of it.
pub(super) fn other_form(records: &[u8]) -> Option<Vec<u8>> {
    let records = || Records(records).flatten().map(|(record, _)| record);
    let shown = |record: &Record<'_>| record.headers.key_seq().ok().flatten();
    records().find(|it| it.key_seq.or(shown(it)).is_some())?;
    let (mut other, mut headers) = (Vec::new(), HeaderBuf::default());
    for record in records() {
        let record = match (record.key_seq, shown(&record)) {
            (None, key_seq @ Some(_)) => {
                let headers = record.headers.without(KEY_SEQ_AFTER_HEADER, &mut headers);
                Record { key_seq, headers: headers.beside_key_seq(), ..record }
            }
            (Some(key_seq), None) => {
                headers.clear();
                record.headers.iter().for_each(|it| headers.push(it.name, it.value));
                headers.push(KEY_SEQ_HEADER, Some(key_seq.to_string().as_bytes()));
                if record.numbering.is_named() {
                    let after =
                        record.numbering.predecessor(key_seq).map_or(Predecessor::None, Predecessor::Number);
                    headers.push(KEY_SEQ_AFTER_HEADER, Some(after.to_string().as_bytes()));
                }
                Record { key_seq: None, headers: headers.as_headers(), ..record }
            }
            _ => Record { key_seq: None, ..record },
        };
        Record { numbering: Numbering::PLAIN, ..record }.encode_into(&mut other);
    }
    Some(other)
}

#[cfg(test)]
mod tests;
