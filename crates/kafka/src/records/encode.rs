//! Making the batch that a consumer is sent.

use bytes::BufMut;
use tidelog_protocol::codec::put_varint;
use tidelog_protocol::{KEY_SEQ_HEADER, Record, SavedRecord};

use super::compression::{self, Codec};
use super::{CHECKSUM_END, HEADER_BYTES, LENGTH_END, MAGIC};

/// A record's time is its distance from its batch's first, and Sarama's count of that overflows at 292 years.
const MAX_DISTANCE_MS: u64 = 250 * 365 * 24 * 3_600_000;
/// Their headers are not counted in an answer's room. The consumer asks again for any records that are left.
const MAX_BATCHES: usize = 64;

/// An attribute of a batch.
const CONTROL: i16 = 1 << 5;
/// A record: its length, no attributes or deltas, a key of version 0 and type 1, a value of version 0 and epoch 0, and no headers.
const COMMIT_MARKER: [u8; 17] = [32, 0, 0, 0, 8, 0, 0, 0, 1, 12, 0, 0, 0, 0, 0, 0, 0];

/// So much of a long batch is compressed first, to see whether the rest is worth it.
const SAMPLE_BYTES: usize = 8 << 10;

/// How much of one slot an answer may hold.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    pub bytes: usize,
    /// The answer is still empty, so it takes one record of any size. Otherwise its consumer could never go on.
    pub is_first: bool,
}

/// What a batch takes from its topic and its consumer.
#[derive(Clone, Copy)]
pub(crate) struct Form {
    pub epoch: i32,
    /// A record that has a `key_seq` gets that as its last header, unless it has been stored with such a header.
    pub has_key_seq_header: bool,
    pub gap: Gap,
}

/// What moves a consumer past offsets that have nothing for it, when no record follows them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    /// A commit marker of no producer's.
    Marker,
    /// A batch without records, as compaction leaves them.
    EmptyBatch,
    /// It stays where it is until a record comes.
    Unsaid,
}

/// As many of a read's records as fit, and the slot offset that they take a consumer to. If all fit, that is the place that the
/// read has `reached`. Their slot offsets must rise. They are one batch, unless their times or offsets are far apart.
pub(crate) fn encode<'a>(
    (mut records, reached): (impl Iterator<Item = SavedRecord<'a>>, Option<u64>),
    capacity: usize,
    form: Form,
    limit: Limit,
) -> (Vec<u8>, Option<u64>) {
    let mut encoder =
        Encoder { form, limit, capacity, bytes: Vec::new(), batches: 0, open: None, next: None };
    // Driven from inside, the walk and the writing are one loop, which moves no record about.
    let have_all_fit = records.all(|saved| encoder.add(&saved));
    encoder.close();
    let Encoder { mut bytes, mut next, .. } = encoder;
    if let Some(end) = reached.filter(|_| reached > next && have_all_fit)
        && let Some(batch) = form.gap.batch_before(end, form.epoch)
        && (bytes.len() + batch.len() <= limit.bytes || limit.is_first && next.is_none())
    {
        bytes.extend(batch);
        next = reached;
    }
    (bytes, next)
}

struct Encoder {
    form: Form,
    limit: Limit,
    capacity: usize,
    bytes: Vec<u8>,
    /// How many have been begun.
    batches: usize,
    open: Option<OpenBatch>,
    /// The slot offset after its last record.
    next: Option<u64>,
}

/// A batch whose header has yet to be filled in.
struct OpenBatch {
    start: usize,
    base_offset: u64,
    base_timestamp: i64,
    max_timestamp: i64,
    last_delta: i32,
    count: i32,
}

impl OpenBatch {
    fn reaches(&self, offset: u64, timestamp: i64) -> bool {
        i32::try_from(offset - self.base_offset).is_ok()
            && timestamp.abs_diff(self.base_timestamp) <= MAX_DISTANCE_MS
    }
}

impl Encoder {
    /// Says whether the record fits.
    #[inline(always)]
    fn add(&mut self, saved @ SavedRecord { record, .. }: &SavedRecord<'_>) -> bool {
        let (offset, timestamp) =
            (record.slot_offset.expect("a topic's records are stamped"), timestamp(saved));
        if !self.open.as_ref().is_some_and(|it| it.reaches(offset, timestamp)) {
            self.begin(offset, timestamp);
        }
        let Some(open) = &mut self.open else { return false };
        let offset_delta = (offset - open.base_offset) as i32;
        let deltas = (timestamp - open.base_timestamp, offset_delta.into());
        let mut buffer = [0; _];
        let key_seq = record.key_seq.filter(|_| {
            self.form.has_key_seq_header && record.headers.iter().all(|it| it.name != KEY_SEQ_HEADER)
        });
        let key_seq = key_seq.map(|it| digits(it, &mut buffer));
        let mut length = Length(0);
        write((record, key_seq), deltas, &mut length);
        let mut end = Length(self.bytes.len() + length.0);
        end.number(length.0 as i64);
        if end.0 > self.limit.bytes && !(self.limit.is_first && self.next.is_none()) {
            return false;
        }
        self.bytes.number(length.0 as i64);
        write((record, key_seq), deltas, &mut self.bytes);
        (open.count, open.max_timestamp) = (open.count + 1, open.max_timestamp.max(timestamp));
        (open.last_delta, self.next) = (offset_delta, Some(offset + 1));
        true
    }

    /// Ends any open batch, and opens another if it may.
    #[cold]
    fn begin(&mut self, base_offset: u64, base_timestamp: i64) {
        self.close();
        if self.batches < MAX_BATCHES {
            let (start, max_timestamp) = (self.bytes.len(), base_timestamp);
            self.bytes.reserve((HEADER_BYTES + self.capacity).min(self.limit.bytes).saturating_sub(start));
            self.bytes.resize(start + HEADER_BYTES, 0);
            self.open = Some(OpenBatch {
                start,
                base_offset,
                base_timestamp,
                max_timestamp,
                last_delta: 0,
                count: 0,
            });
            self.batches += 1;
        }
    }

    fn close(&mut self) {
        let Some(OpenBatch { start, base_offset, base_timestamp, max_timestamp, last_delta, count }) =
            self.open.take()
        else {
            return;
        };
        match count {
            0 => self.bytes.truncate(start),
            _ => finish(
                &mut self.bytes[start..],
                (base_offset, last_delta, count),
                (base_timestamp, max_timestamp),
                self.form.epoch,
            ),
        }
    }
}

impl Gap {
    fn batch_before(self, end: u64, epoch: i32) -> Option<Vec<u8>> {
        let (count, records, attributes) = match self {
            Self::Marker => (1, &COMMIT_MARKER[..], CONTROL),
            Self::EmptyBatch => (0, &[][..], 0),
            Self::Unsaid => return None,
        };
        let mut batch = [&[0; HEADER_BYTES], records].concat();
        finish(&mut batch, (end - 1, 0, count), (-1, -1), epoch);
        set_attributes(&mut batch, attributes)?;
        Some(batch)
    }
}

/// It sets the checksum too.
fn set_attributes(batch: &mut [u8], attributes: i16) -> Option<()> {
    let (unchecked, checked) = batch.split_at_mut(CHECKSUM_END);
    (&mut *checked).put_i16(attributes);
    *unchecked.last_chunk_mut()? = crc_fast::crc32_iscsi(checked).to_be_bytes();
    Some(())
}

/// What [`encode`] has made, with its first batch compressed, if that saves an eighth of it.
pub(crate) fn compress(batches: &[u8], codec: Codec) -> Option<Vec<u8>> {
    let first_bytes = u32::from_be_bytes(*batches.get(..LENGTH_END)?.last_chunk()?) as usize;
    let (batch, others) = batches.split_at_checked(LENGTH_END + first_bytes)?;
    let (header, records) = batch.split_at_checked(HEADER_BYTES)?;
    let shrink = |records: &[u8]| {
        let shrunk = compression::compress(codec, records, header.to_vec()).ok()?;
        (shrunk.len() - HEADER_BYTES <= records.len() / 8 * 7).then_some(shrunk)
    };
    if records.len() >= 8 * SAMPLE_BYTES {
        shrink(&records[..SAMPLE_BYTES])?;
    }
    let mut batch = shrink(records)?;
    let length = ((batch.len() - LENGTH_END) as u32).to_be_bytes();
    *batch[..LENGTH_END].last_chunk_mut()? = length;
    set_attributes(&mut batch, codec as i16)?;
    batch.extend(others);
    Some(batch)
}

/// Fills in the header.
fn finish(
    batch: &mut [u8],
    (base_offset, last_delta, count): (u64, i32, i32),
    (base_timestamp, max_timestamp): (i64, i64),
    epoch: i32,
) {
    let length = (batch.len() - LENGTH_END) as u32;
    let (mut unchecked, checked) = batch.split_at_mut(CHECKSUM_END);
    let mut header = &mut *checked;
    header.put_i16(0); // No codec, and the producer's timestamps.
    header.put_i32(last_delta);
    header.put_i64(base_timestamp);
    header.put_i64(max_timestamp);
    header.put_bytes(0xff, 8 + 2 + 4); // No producer id, epoch or sequence.
    header.put_i32(count);
    unchecked.put_u64(base_offset);
    unchecked.put_u32(length);
    unchecked.put_i32(epoch);
    unchecked.put_u8(MAGIC);
    unchecked.put_u32(crc_fast::crc32_iscsi(checked));
}

fn timestamp(saved: &SavedRecord<'_>) -> i64 {
    saved.record.created_at.unwrap_or(saved.saved_at).0.try_into().unwrap_or(i64::MAX)
}

/// Any `key_seq` is in digits.
#[inline(always)]
fn write(
    (record, key_seq): (&Record<'_>, Option<&[u8]>),
    (timestamp_delta, offset_delta): (i64, i64),
    out: &mut impl Output,
) {
    out.bytes(&[0]); // No attributes.
    out.number(timestamp_delta);
    out.number(offset_delta);
    out.field((!record.null_key).then_some(record.key));
    out.field((!record.null_value).then_some(record.value));
    out.number(record.headers.iter().count() as i64 + i64::from(key_seq.is_some()));
    for header in record.headers.iter() {
        out.field(Some(header.name));
        out.field(header.value);
    }
    if let Some(key_seq) = key_seq {
        out.field(Some(KEY_SEQ_HEADER));
        out.field(Some(key_seq));
    }
}

fn digits(mut number: u64, buffer: &mut [u8; 20]) -> &[u8] {
    let digits = &mut buffer[..=number.max(1).ilog10() as usize];
    for digit in digits.iter_mut().rev() {
        (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
    }
    digits
}

/// A record begins with its length, so it is written twice: once only to be measured.
trait Output {
    fn bytes(&mut self, bytes: &[u8]);

    fn varint(&mut self, value: u64);

    fn number(&mut self, value: i64) {
        self.varint(((value << 1) ^ (value >> 63)) as u64);
    }

    fn field(&mut self, field: Option<&[u8]>) {
        self.number(field.map_or(-1, |bytes| bytes.len() as i64));
        self.bytes(field.unwrap_or_default());
    }
}

struct Length(usize);

impl Output for Length {
    fn bytes(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    fn varint(&mut self, value: u64) {
        self.0 += (value | 1).ilog2() as usize / 7 + 1;
    }
}

impl Output for Vec<u8> {
    fn bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    fn varint(&mut self, value: u64) {
        put_varint(value, self);
    }
}
