//! Records as the lines of JSON that `tidelog produce` reads.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tidelog_block::Block;
use tidelog_protocol::{
    Header, KeyHash, Offset, Outcome, PartitionId, Record, SavedRecord, Timestamp, TransactionId,
    TransactionPart,
};

/// Adds a line for each of the block's records, and says how many.
pub fn append_lines(partition: PartitionId, block: &[u8], out: &mut Vec<u8>) -> u64 {
    append(partition, block, Use::Copy, out)
}

/// The same for records that have left a stream, and may be put back in it. Their keys have gone on meanwhile, so the
/// key table would turn them away. And one that a producer of Kafka's placed must go to the slot that it was in.
pub fn append_lines_to_replay(partition: PartitionId, block: &[u8], out: &mut Vec<u8>) -> u64 {
    append(partition, block, Use::Replay, out)
}

/// The same for records that were most likely sent again and saved. No key has jumped over them, so the key table can tell.
pub(crate) fn append_lines_to_resend(partition: PartitionId, block: &[u8], out: &mut Vec<u8>) -> u64 {
    append(partition, block, Use::Resend, out)
}

/// The line of a commit's marker, as if a log had that at `offset`.
pub fn line_of_a_commit(partition: PartitionId, offset: Offset, id: TransactionId) -> String {
    let transaction = Some(TransactionPart::new(id, Some(Outcome::Committed)));
    let record = Record { transaction, ..Record::new(KeyHash(0), &[], &[]) };
    line_to_replay(partition, &SavedRecord { offset, saved_at: Timestamp(0), record })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Copy,
    Replay,
    Resend,
}

/// Whether two lines are of one record, and only the second has what a replay needs. Earlier builds wrote the first kind.
pub(crate) fn is_earlier_form(earlier: &[u8], later: &[u8]) -> bool {
    let added = earlier.strip_suffix(b"}\n").and_then(|start| later.strip_prefix(start));
    let name = added.and_then(|it| it.strip_prefix(b",\"")?.split(|byte| *byte == b'"').next());
    matches!(name, Some(b"key_seq_may_repeat" | b"hash" | b"null_value" | b"transaction"))
}

fn append(partition: PartitionId, block: &[u8], usage: Use, out: &mut Vec<u8>) -> u64 {
    let Ok(block) = Block::parse(block) else { return 0 };
    let records = block.records().unwrap_or_default();
    records.iter().for_each(|saved| out.extend_from_slice(line(partition, saved, usage).as_bytes()));
    records.len() as u64
}

/// One record's line, if it has left a stream and may be put back in it.
pub fn line_to_replay(partition: PartitionId, saved: &SavedRecord<'_>) -> String {
    line(partition, saved, Use::Replay)
}

fn line(
    partition: PartitionId,
    SavedRecord { offset, saved_at, record }: &SavedRecord<'_>,
    usage: Use,
) -> String {
    let origin = format!(r#""partition":{partition},"offset":{offset},"saved_at_ms":{}"#, saved_at.0);
    let mut fields = vec![origin, field("key", record.key), field("value", record.value)];
    fields.extend(record.key_seq.map(|number| format!(r#""key_seq":{number}"#)));
    fields.extend(record.jumps.then(|| r#""key_seq_jumps":true"#.into()));
    let headers = Vec::from_iter(record.headers.iter().map(header));
    fields.extend((!headers.is_empty()).then(|| format!(r#""headers":[{}]"#, headers.join(","))));
    let is_placed = record.explicit_hash || record.null_key || record.created_at.is_some();
    if usage == Use::Replay && record.key_seq.is_some() {
        fields.push(r#""key_seq_may_repeat":true"#.into());
    } else if usage != Use::Copy && record.key_seq.is_none() && is_placed {
        fields.push(format!(r#""hash":"{:016x}""#, record.hash.0));
    }
    // One that is only sent again is judged again.
    fields.extend((usage == Use::Replay && record.numbering.is_kept).then(|| r#""kept":true"#.into()));
    if usage != Use::Copy {
        fields.extend(record.null_value.then(|| r#""null_value":true"#.into()));
        // A marker may lie in a later block, so `produce` is left to tell which records count.
        fields.extend(record.transaction.map(|it| format!(r#""transaction":{}"#, it.id().0)));
        fields.extend(record.transaction.and_then(|it| it.outcome()).map(|outcome| match outcome {
            Outcome::Committed => r#""outcome":"committed""#.into(),
            Outcome::Aborted => r#""outcome":"aborted""#.into(),
        }));
    }
    format!("{{{}}}\n", fields.join(","))
}

/// The offset of the record that such a line is of, unless its start is damaged.
pub(crate) fn offset_of(line: &[u8]) -> Option<Offset> {
    let field = line.split(|byte| *byte == b',').nth(1)?.strip_prefix(br#""offset":"#)?;
    str::from_utf8(field).ok()?.parse().ok()
}

/// Its partition, likewise.
pub(crate) fn partition_of(line: &[u8]) -> Option<PartitionId> {
    let field = line.split(|byte| *byte == b',').next()?.strip_prefix(br#"{"partition":"#)?;
    str::from_utf8(field).ok()?.parse().ok().map(PartitionId)
}

fn header(Header { name, value }: Header<'_>) -> String {
    let value = value.map_or(String::new(), |value| format!(",{}", field("value", value)));
    format!("{{{}{value}}}", field("name", name))
}

fn field(name: &str, bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) => format!(r#""{name}":{}"#, quoted(text)),
        Err(_) => format!(r#""{name}_base64":"{}""#, STANDARD.encode(bytes)),
    }
}

fn quoted(text: &str) -> String {
    let mut quoted = String::from('"');
    for character in text.chars() {
        match character {
            '"' | '\\' => quoted.extend(['\\', character]),
            ..' ' => quoted += &format!("\\u{:04x}", u32::from(character)),
            _ => quoted.push(character),
        }
    }
    quoted + "\""
}

#[test]
fn any_bytes_make_a_field() {
    assert_eq!(field("key", "a \"b\" \\ é\n".as_bytes()), r#""key":"a \"b\" \\ é\u000a""#);
    assert_eq!(field("value", &[0xff]), r#""value_base64":"/w==""#);
}
