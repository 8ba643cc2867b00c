//! Records as Parquet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytes::Bytes;
use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use tidelog_client::Records;
use tidelog_protocol::{PartitionId, Record, SavedRecord, Slots};

const HOUR_MS: u64 = 3_600_000;
/// The end of the year 9999, beyond which SQL and Python have no dates. One value that a reader cannot hold fails its whole query.
const LAST_TIME_MS: u64 = 253_402_300_799_999;
/// A query for one key reads only the groups that may have it.
const ROWS_A_GROUP: usize = 1 << 16;

const SCHEMA: &str = "message record {
    optional binary key;
    optional binary value;
    optional int64 key_seq (INTEGER(64, false));
    optional int64 saved_at (TIMESTAMP(MILLIS, true));
    optional int64 created_at (TIMESTAMP(MILLIS, true));
    optional int64 partition_id;
    optional int64 partition_offset;
    optional int64 slot;
    optional int64 slot_offset;
    required group headers (LIST) {
        repeated group list {
            required group element { optional binary name; optional binary value; }
        }
    }
}";

type Row<'a> = (PartitionId, SavedRecord<'a>);

pub fn bytes_of(record: &Record<'_>) -> usize {
    record.key.len() + record.value.len() + record.headers.encoded().len()
}

/// A file for each hour in which any of the records was saved, after the name of its folder.
pub fn by_hour(pages: &[Records], slots: Option<Slots>) -> Result<Vec<(String, Bytes)>> {
    let mut hours = BTreeMap::<_, Vec<Row<'_>>>::new();
    for page in pages {
        page.iter()
            .for_each(|it| hours.entry(it.saved_at.0 / HOUR_MS).or_default().push((page.partition(), it)));
    }
    hours.into_iter().map(|(hour, rows)| Ok((folder_of(hour), encode(&rows, slots)?))).collect()
}

fn folder_of(hour: u64) -> String {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_hours(hour)).to_string();
    format!("date={}/hour={}", &time[..10], &time[11..13])
}

fn encode(rows: &[Row<'_>], slots: Option<Slots>) -> Result<Bytes> {
    let mut rows = Vec::from_iter(rows);
    // The sort is stable, so each key's rows stay in order.
    rows.sort_by_key(|(_, it)| it.record.key);
    let properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    let properties = properties.set_column_dictionary_enabled("value".into(), false).build();
    let mut file =
        SerializedFileWriter::new(Vec::new(), Arc::new(parse_message_type(SCHEMA)?), properties.into())?;
    for rows in rows.chunks(ROWS_A_GROUP) {
        let mut group = Group { writer: file.next_row_group()?, rows };
        group.bytes(|it| (!it.null_key).then_some(it.key))?;
        group.bytes(|it| (!it.null_value).then_some(it.value))?;
        group.numbers(|(_, it)| it.record.key_seq)?;
        group.numbers(|(_, it)| Some(it.saved_at.0))?;
        group.numbers(|(_, it)| it.record.created_at.map(|at| at.0).filter(|at| *at <= LAST_TIME_MS))?;
        group.numbers(|(partition, _)| Some(partition.0))?;
        group.numbers(|(_, it)| Some(it.offset))?;
        group.numbers(|(_, it)| slots.map(|slots| slots.of_hash(it.record.hash).into()))?;
        group.numbers(|(_, it)| it.record.slot_offset)?;
        group.headers(|header| Some(header.name))?;
        group.headers(|header| header.value)?;
        group.writer.close()?;
    }
    Ok(file.into_inner()?.into())
}

/// Each call writes the next column of [`SCHEMA`].
struct Group<'w, 'a> {
    writer: SerializedRowGroupWriter<'w, Vec<u8>>,
    rows: &'a [&'a Row<'a>],
}

impl<'a> Group<'_, 'a> {
    fn numbers(&mut self, cell: impl Fn(&Row<'a>) -> Option<u64>) -> Result<()> {
        let cells = self.rows.iter().map(|row| cell(row));
        let depths = Vec::from_iter(cells.clone().map(|it| i16::from(it.is_some())));
        self.write::<Int64Type>(&Vec::from_iter(cells.flatten().map(u64::cast_signed)), &depths, None)
    }

    fn bytes(&mut self, cell: impl Fn(&Record<'a>) -> Option<&'a [u8]>) -> Result<()> {
        let cells = Vec::from_iter(self.rows.iter().map(|(_, it)| cell(&it.record)));
        let depths = Vec::from_iter(cells.iter().map(|it| i16::from(it.is_some())));
        self.write::<ByteArrayType>(&byte_arrays(cells), &depths, None)
    }

    /// Parquet's definition level is 0 for a row with no header, 1 for a header whose field is null, and otherwise 2.
    fn headers(&mut self, field: impl Fn(tidelog_protocol::Header<'a>) -> Option<&'a [u8]>) -> Result<()> {
        let (mut cells, mut depths, mut repeats) = (Vec::new(), Vec::new(), Vec::new());
        for (_, SavedRecord { record, .. }) in self.rows {
            for (at, cell) in record.headers.iter().map(&field).enumerate() {
                cells.push(cell);
                depths.push(1 + i16::from(cell.is_some()));
                repeats.push(i16::from(at > 0));
            }
            if record.headers.is_empty() {
                depths.push(0);
                repeats.push(0);
            }
        }
        self.write::<ByteArrayType>(&byte_arrays(cells), &depths, Some(&repeats))
    }

    fn write<T: DataType>(&mut self, values: &[T::T], depths: &[i16], repeats: Option<&[i16]>) -> Result<()> {
        let mut column = self.writer.next_column()?.context("the schema has too few columns")?;
        column.typed::<T>().write_batch(values, Some(depths), repeats)?;
        Ok(column.close()?)
    }
}

/// Those that are not null, in one allocation.
fn byte_arrays(cells: Vec<Option<&[u8]>>) -> Vec<ByteArray> {
    let cells = Vec::from_iter(cells.into_iter().flatten());
    let mut all = Bytes::from(cells.concat());
    cells.iter().map(|cell| all.split_to(cell.len()).into()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_named_by_the_hour_in_utc() {
        assert_eq!(folder_of(1_800_000_000_000 / HOUR_MS), "date=2027-01-15/hour=08");
        assert_eq!(folder_of(1_799_999_999_999 / HOUR_MS), "date=2027-01-15/hour=07");
    }
}
