//! Turns a [parcel](crate::parcel) into the page that it stands for: the reader's own records, in the order of their offsets.
//!
//! Each row is printed straight into the page. Every row prints something, of the size that its record states, so none can stop a reader.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_protocol::codec::{self, Malformed, take_field};
use tidelog_protocol::wire::{Contents, Parcel};
use tidelog_protocol::{
    HashRange, KeyHash, Offset, Page, PageWriter, Record, SavedOf, SavedPackedRecord, Timestamp, Value,
    compression, marks,
};

use crate::RowPage;
use crate::parcel::PAGE_BYTES_A_RECORD;
use crate::record::Base;
use crate::remembered::{RememberedShapes, Slots};
use crate::unpack::decompress;

/// For one of many readers, in one batch interval.
const USUAL_RECORDS: usize = 256;
/// Records that have at least one offset in so many are put in order by a table, and others by sorting.
const DENSE_SHARE: u64 = 16;
/// A page has its first time, producers' times and slot offsets in full, where a frame has steps.
const WIDE_FIELD_BYTES: usize = 8;
/// A row is printed into more room than it needs. This is enough for a usual one, so that the last does not move the page.
const PRINTING_ROOM_BYTES: usize = 1 << 10;
/// A thread keeps no more than this between parcels.
const MOST_KEPT_BYTES: usize = 256 << 10;

thread_local! {
    /// Frames are unpacked into the same memory each time, which is then in the cache.
    static UNPACKED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A part as it has arrived.
struct Received<'a> {
    runs: usize,
    shapes: Slots,
    unpacked_bytes: usize,
    bytes: &'a [u8],
}

/// A record that the reader wants.
enum Found<'a> {
    /// The usual kind, whose [fields](Base::bare_fields) are copied as they are.
    Bare { saved_at: Timestamp, hash: KeyHash, has_key_seq: bool, fields: &'a [u8] },
    /// The same with a row. Its fields end with its key, which has so many bytes.
    Row {
        saved_at: Timestamp,
        hash: KeyHash,
        has_key_seq: bool,
        fields: &'a [u8],
        key_bytes: u32,
        value: Value<'a>,
    },
    /// Its place in a list of those that are encoded anew.
    Other(usize),
}

/// The page of the parcel's records of `hashes`. No part is unpacked or printed unless all of them fit the parcel's credit.
/// All of a subscription's parcels must be opened in order, with the same `shapes`.
pub fn open_parcel(
    parcel: &Parcel,
    hashes: HashRange,
    shapes: &mut RememberedShapes,
) -> Result<Page, Malformed> {
    open_parcel_in((parcel, &parcel.bytes), (hashes, shapes), Vec::with_capacity, Bytes::from)
}

/// The same, with `bytes` in place of the parcel's own. The page is made in an empty buffer that `room` gives for about
/// its size, and that `own` is then given.
pub fn open_parcel_in(
    (parcel, mut bytes): (&Parcel, &[u8]),
    (hashes, shapes): (HashRange, &mut RememberedShapes),
    room: impl Fn(usize) -> Vec<u8>,
    own: impl FnOnce(Vec<u8>) -> Bytes,
) -> Result<Page, Malformed> {
    let Parcel { from, next, last_saved_at, .. } = *parcel;
    let credit = Some(parcel.credit as usize).filter(|it| *it <= Parcel::MAX_CREDIT).ok_or(Malformed)?;
    let mut parts = Vec::new();
    match parcel.contents {
        Contents::PackedPage => {
            let mut buffer = room(compression::plain_bytes(bytes, credit)? + compression::SLACK_BYTES);
            compression::decompress(bytes, credit, &mut buffer)?;
            return Ok(Page { from, next, last_saved_at, bytes: own(buffer) });
        }
        Contents::PackedParts | Contents::PackedRows => {
            _ = compression::decompress(std::mem::take(&mut bytes), Parcel::MAX_CREDIT, &mut parts)?
        }
        Contents::Parts | Contents::Rows => {}
    }
    let bytes = if bytes.is_empty() { &parts } else { bytes };
    if matches!(parcel.contents, Contents::Rows | Contents::PackedRows) {
        let mut page = PageWriter::over(from, room(credit + PRINTING_ROOM_BYTES));
        marks::reached("a reader printed a page of rows");
        RowPage::open(parcel, bytes, &mut page)?;
        return Ok(Page { last_saved_at, ..page.finish_with(next, own) });
    }
    shapes.begin_parcel(parcel.recalled_shapes)?;
    let page = UNPACKED.with_borrow_mut(|unpacked| {
        let page = page_of_parts((bytes, shapes), credit, (hashes, from..next), unpacked, &room);
        unpacked.clear();
        if unpacked.capacity() > MOST_KEPT_BYTES {
            *unpacked = Vec::new();
        }
        page
    });
    shapes.end_parcel();
    Ok(Page { last_saved_at, ..page?.finish_with(next, own) })
}

fn page_of_parts(
    (mut bytes, shapes): (&[u8], &mut RememberedShapes),
    whole_credit: usize,
    (hashes, offsets): (HashRange, Range<Offset>),
    unpacked: &mut Vec<u8>,
    room: &dyn Fn(usize) -> Vec<u8>,
) -> Result<PageWriter, Malformed> {
    let mut credit = whole_credit;
    let mut spend = |bytes: usize| credit.checked_sub(bytes).map(|left| credit = left).ok_or(Malformed);
    let (mut parts, mut runs) = (SmallVec::<[_; 8]>::new(), SmallVec::<[(Base, usize); 8]>::new());
    let rest = &mut bytes;
    while !rest.is_empty() {
        let count = codec::take(rest)?;
        for _ in 0..count {
            let (base, records @ 1..): (Base, usize) = codec::take(rest)? else { return Err(Malformed) };
            spend(records.saturating_mul(PAGE_BYTES_A_RECORD))?;
            runs.push((base.checked()?, records));
        }
        let part = Received {
            runs: count,
            shapes: shapes.take(rest)?,
            unpacked_bytes: codec::take(rest)?,
            bytes: take_field(rest)?,
        };
        spend(if part.unpacked_bytes > 0 { part.unpacked_bytes } else { part.bytes.len() })?;
        parts.push(part);
    }

    unpacked.reserve_exact(
        parts.iter().map(|part| part.unpacked_bytes).sum::<usize>() + compression::SLACK_BYTES,
    );
    for part in parts.iter().filter(|part| part.unpacked_bytes > 0) {
        decompress(part.bytes, part.unpacked_bytes, unpacked)?;
    }

    let mut found = SmallVec::<[_; USUAL_RECORDS]>::new();
    let mut others = Vec::new();
    found.reserve_exact(runs.iter().map(|(_, count)| count).sum());
    let (mut unpacked, mut runs, mut page_bytes) = (&unpacked[..], runs.iter(), 0);
    let (shapes, mut printed_bytes) = (shapes.all(), 0);
    for part in &parts {
        let mut plain = match part.unpacked_bytes {
            0 => part.bytes,
            bytes => unpacked.split_off(..bytes).ok_or(Malformed)?,
        };
        for (base, count) in runs.by_ref().take(part.runs) {
            for _ in 0..*count {
                let (stored, SavedOf { offset, saved_at, record }) = (plain, base.take(&mut plain)?);
                let (hash, has_key_seq) = (record.hash, record.key_seq.is_some());
                if !offsets.contains(&offset) || !hashes.contains(hash) {
                    continue;
                }
                let stored = &stored[..stored.len() - plain.len()];
                let fields = base.bare_fields(stored).filter(|_| !record.numbering.is_kept);
                let packed = match part.shapes.is_empty() {
                    true => record.as_packed(),
                    false => record.with_shape_at(|place| part.shapes.shape(place, shapes))?,
                };
                page_bytes += stored.len() - record.value.len() + packed.value.len() + PAGE_BYTES_A_RECORD;
                printed_bytes += packed.value.row().map_or(0, |_| packed.value.len());
                let kind = match fields {
                    Some(fields) if packed.value.row().is_some() => {
                        let key_end = record.key.as_ptr_range().end.addr() - fields.as_ptr().addr();
                        let (key_bytes, value) = (record.key.len() as u32, packed.value);
                        Found::Row {
                            saved_at,
                            hash,
                            has_key_seq,
                            fields: &fields[..key_end],
                            key_bytes,
                            value,
                        }
                    }
                    Some(fields) if !record.null_value => Found::Bare { saved_at, hash, has_key_seq, fields },
                    _ => {
                        page_bytes += 2 * WIDE_FIELD_BYTES;
                        others.push(SavedOf { offset, saved_at, record: packed });
                        Found::Other(others.len() - 1)
                    }
                };
                found.push((offset, kind));
            }
        }
        if !plain.is_empty() {
            return Err(Malformed);
        }
    }

    if printed_bytes > whole_credit {
        return Err(Malformed);
    } else if printed_bytes > 0 {
        marks::reached("a reader printed the rows of blocks");
    }
    let mut page = PageWriter::over(
        offsets.start,
        room(if found.is_empty() {
            0
        } else {
            page_bytes + WIDE_FIELD_BYTES + if printed_bytes > 0 { PRINTING_ROOM_BYTES } else { 0 }
        }),
    );
    add_in_order(&found, &others, &mut page).map(|()| page)
}

/// It fails if two have the same offset.
fn add_in_order(
    records: &[(Offset, Found<'_>)],
    others: &[SavedPackedRecord<'_>],
    page: &mut PageWriter,
) -> Result<(), Malformed> {
    const NONE: u32 = u32::MAX;
    let offsets = || records.iter().map(|(offset, _)| *offset);
    let (Some(first), Some(last)) = (offsets().min(), offsets().max()) else { return Ok(()) };
    let mut places = SmallVec::<[u32; 4 * USUAL_RECORDS]>::new();
    if last - first < DENSE_SHARE * records.len() as u64 {
        places.resize((last - first) as usize + 1, NONE);
        let (table, mut kept) = (&mut places[..], 0);
        (0..).zip(offsets()).for_each(|(place, offset)| table[(offset - first) as usize] = place);
        // Which offsets are this reader's cannot be foreseen, so no branch depends on it.
        for at in 0..table.len() {
            let place = table[at];
            table[kept] = place;
            kept += usize::from(place != NONE);
        }
        places.truncate(kept);
    } else {
        places.extend(0..records.len() as u32);
        places.sort_unstable_by_key(|place| records[*place as usize].0);
        places.dedup_by_key(|place| records[*place as usize].0);
    }
    for place in &places {
        match records[*place as usize] {
            (offset, Found::Bare { saved_at, hash, has_key_seq, fields }) => {
                page.push_bare(offset, saved_at, &Record::bare_head(hash, has_key_seq), fields)
            }
            (offset, Found::Row { saved_at, hash, has_key_seq, fields, key_bytes, ref value }) => {
                let out = page.begin_record(offset, saved_at);
                out.extend_from_slice(&Record::bare_head(hash, has_key_seq));
                out.extend_from_slice(fields);
                codec::put_varint(value.len() as u64, out);
                value.print(&fields[fields.len() - key_bytes as usize..], out);
            }
            (offset, Found::Other(at)) => {
                let SavedOf { saved_at, record, .. } = others[at];
                record.with_plain(|plain| plain.encode_into(page.begin_record(offset, saved_at)))
            }
        }
    }
    if places.len() == records.len() { Ok(()) } else { Err(Malformed) }
}
