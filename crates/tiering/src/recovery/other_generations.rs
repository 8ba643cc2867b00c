//! Making a draft of a compacted partition whose object is gone, from the object of a later generation.
//!
//! A backup of the nodes names objects that later rounds have replaced. Those rounds' objects stay, as all of a history that
//! was left does. They lack only the records that were superseded in that history.
//! The partition's own object will do too, if only its tables are damaged.

use std::collections::BTreeSet;

use tidelog_control::Object;
use tidelog_protocol::PartitionId;
use tidelog_storage::{DraftFile, Layout, Rescue, Rescued, TableKind, WriteError};

use crate::generations::{read_chunk, read_table};
use crate::name::DATA;
use crate::reads::Source;
use crate::uploads::verify_records;
use crate::{Bucket, Cursor, Error, Listed, Name, Options};

/// The footer of an object that no map names is looked for in this much of its end.
const MAX_FOOTER_BYTES: u64 = 1 << 20;

/// Writes the draft, if any object with intact records spans the partition.
pub(crate) async fn rescue(
    bucket: &dyn Bucket,
    rescue: &Rescue,
    file: DraftFile,
    options: &Options,
) -> Result<Option<(DraftFile, Rescued)>, Error> {
    let Some((source, real)) = best_object(bucket, rescue).await?.zip(rescue.partition.ending) else {
        return Ok(None);
    };
    let stored = source.stored;
    let (mut undecided, mut own_table) = (rescue.undecided.clone(), Vec::new());
    let keep = |keys: &[u8]| own_table.extend(if undecided.needs_own_table() { keys } else { &[] });
    let has_keys = match source.read_keys(bucket, keep).await {
        Err(error) if error.bad_object().is_some() => false,
        read => read.map(|()| true)?,
    };
    let its_ending = source.layout.ending();
    let own_table = if has_keys { own_table } else { Vec::new() };
    if its_ending != real && !undecided.add_own_table(own_table, its_ending.offset, &rescue.partition) {
        return Ok(None);
    }
    let unwritten = |error: WriteError| Error::Failed(format!("a draft cannot be written: {error:?}"));
    let (mut writer, mut from) = (rescue.writer(file, real, options.page_bytes), rescue.partition.start);
    while from < real.offset {
        for page in read_chunk(bucket, stored, from, options).await? {
            for saved in page.iter().flatten().filter(|it| (from..real.offset).contains(&it.offset)) {
                let restored = undecided.restore(rescue.partition.id, saved);
                restored.iter().try_for_each(|it| writer.push(it)).map_err(unwritten)?;
            }
            from = page.next;
        }
    }
    let mut first = 0;
    while has_keys
        && let pieces @ [_, ..] = &read_table(bucket, stored, (TableKind::Keys, first), options).await?[..]
    {
        pieces.iter().try_for_each(|body| writer.add_piece(TableKind::Keys, body)).map_err(unwritten)?;
        first += pieces.len();
    }
    let (file, ending) = writer.finish().map_err(unwritten)?;
    let rescued = Rescued { ending, checksum: file.checksum(), doubtful: undecided.into_doubtful() };
    Ok(Some((file, rescued)))
}

/// The earliest has lost least to compaction.
async fn best_object(bucket: &dyn Bucket, rescue: &Rescue) -> Result<Option<Source>, Error> {
    let ids: BTreeSet<PartitionId> = rescue.sources.iter().map(|(id, _)| *id).collect();
    let (mut found, mut cursor) = (BTreeSet::new(), Some(Cursor::Start));
    while let Some(from) = cursor {
        let Listed { objects, next } = bucket.list(DATA, from).await?;
        found.extend(objects.iter().filter_map(|(name, bytes)| match Name::parse_finished(name)? {
            Name::Data(id, attempt) if ids.contains(&id) && *bytes > 0 => Some((attempt, id, *bytes)),
            _ => None,
        }));
        cursor = next;
    }
    for (attempt, id, bytes) in found {
        let object = Object { attempt, bytes, footer_bytes: bytes.min(MAX_FOOTER_BYTES) as u32 };
        match spanning(bucket, rescue, id, object).await {
            Err(error) if error.bad_object().is_some() => {}
            Ok(None) => {}
            result => return result,
        }
    }
    Ok(None)
}

async fn spanning(
    bucket: &dyn Bucket,
    rescue: &Rescue,
    id: PartitionId,
    object: Object,
) -> Result<Option<Source>, Error> {
    let (name, end) =
        (Name::Data(id, object.attempt), object.bytes - u64::from(object.footer_bytes)..object.bytes);
    let layout = Layout::parse(id, &bucket.get(&name.to_string(), Some(end)).await?).ok();
    let Some(ending) = layout.filter(|it| rescue.is_spanned_by(it)).map(|it| it.ending()) else {
        return Ok(None);
    };
    verify_records(bucket, id, object, ending).await.map(Some)
}
