//! A page whose values may still be rows, for a reader whose records are picked one by one: from a file, a run or an object.
//!
//! ```text
//! in a parcel = the table of its own records' shapes | the page's bytes
//! ```

use bytes::Bytes;
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::wire::{Contents, Parcel};
use tidelog_protocol::{
    HashRange, Offset, PackedRecord, Page, PageWriter, Record, SavedOf, SavedPackedRecord, Shapes, Timestamp,
};

/// No shape has this place. It comes before a plain value that an older release flagged as null, which would pass for a row.
const NO_PLACE: u8 = u8::MAX;

/// The shapes of some records that lie end to end. It has none while they can be read as any others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowTable(Option<Shapes>);

/// Every record of some hash range with an offset in `from..next`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowPage {
    page: Page,
    table: RowTable,
    /// How much longer the page is with plain values.
    saved_bytes: usize,
}

/// Builds a [`RowPage`].
#[derive(Debug)]
pub struct RowPageWriter {
    page: PageWriter,
    table: RowTable,
    saved_bytes: usize,
}

/// What a reader is sent.
#[derive(Clone, Debug)]
pub enum Found {
    /// Plain records.
    Page(Page),
    /// What it makes those of.
    Parcel(Parcel),
}

impl RowTable {
    /// That of records whose values are all plain.
    pub const NONE: Self = Self(None);

    /// Appends a record, and says how much longer it is with its plain value. Its row is printed only if the table is full.
    #[inline]
    pub fn encode(&mut self, record: &PackedRecord<'_>, out: &mut Vec<u8>) -> usize {
        let Some((shape, _)) = record.value.row() else {
            let plain = record.with_value(record.value.stored_bytes());
            if plain.has_row() {
                self.0.get_or_insert_default();
                plain.with_value(&[&[NO_PLACE], plain.value].concat()[..]).encode_into(out);
            } else {
                plain.encode_into(out);
            }
            return 0;
        };
        let Some(place) = self.0.get_or_insert_default().place(shape, Shapes::MAX) else {
            record.with_plain(|it| it.encode_into(out));
            return 0;
        };
        record.with_value(record.value.at(place)).encode_into(out);
        record.value.saved_bytes(record.key_seq.is_some())
    }

    /// What a record means that was encoded with it.
    #[inline(always)]
    pub fn decode<'a>(&'a self, record: Record<'a>) -> Result<PackedRecord<'a>, Malformed> {
        match (&self.0, record.value) {
            (Some(_), [NO_PLACE, value @ ..]) if record.null_value => Ok(record.with_value(value.into())),
            (Some(shapes), _) => record.with_shapes(shapes),
            (None, _) => Ok(record.as_packed()),
        }
    }
}

impl RowPageWriter {
    /// An empty page that begins at `from`, with room for `capacity` bytes.
    pub fn new(from: Offset, capacity: usize) -> Self {
        Self { page: PageWriter::new(from, capacity), table: RowTable::NONE, saved_bytes: 0 }
    }

    /// Adds one record. Offsets must rise.
    #[inline]
    pub fn push(&mut self, saved: &SavedPackedRecord<'_>) {
        let out = self.page.begin_record(saved.offset, saved.saved_at);
        self.saved_bytes += self.table.encode(&saved.record, out);
    }

    /// The same for one that is `encoded` with another `table`.
    ///
    /// # Panics
    /// If it is not sound.
    #[inline]
    pub fn push_encoded(
        &mut self,
        offset: Offset,
        saved_at: Timestamp,
        (mut encoded, table): (&[u8], &RowTable),
    ) {
        if !Record::may_have_row(encoded) {
            return self.page.push(offset, saved_at, encoded);
        }
        let record = Record::take(&mut encoded).and_then(|(record, _)| table.decode(record));
        self.push(&SavedOf { offset, saved_at, record: record.expect("this node has encoded it") });
    }

    /// Its size so far with plain values, which is what limits and credit count.
    pub fn plain_bytes(&self) -> usize {
        self.page.bytes() + self.saved_bytes
    }

    /// The page, which claims to hold every record of its range below `next`.
    pub fn finish(self, next: Offset) -> RowPage {
        RowPage { page: self.page.finish(next), table: self.table, saved_bytes: self.saved_bytes }
    }
}

impl RowPage {
    /// The offsets that it speaks for.
    pub fn offsets(&self) -> std::ops::Range<Offset> {
        self.page.from..self.page.next
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.page.bytes.len() + self.table.0.as_ref().map_or(0, Shapes::bytes)
    }

    /// Its size with plain values.
    pub fn plain_bytes(&self) -> usize {
        self.page.bytes.len() + self.saved_bytes
    }

    /// Its records from the offset `from` on, up to the one that reaches `max_bytes` when they are plain.
    #[must_use]
    pub fn part(&self, from: Offset, max_bytes: usize) -> Self {
        if from == self.page.from && self.plain_bytes() <= max_bytes {
            return self.clone();
        } else if self.table.0.is_none() {
            return self.page.part(from, max_bytes).into();
        }
        let mut part = RowPageWriter::new(from, max_bytes.min(self.page.bytes.len()));
        for saved in self.records().flatten().filter(|it| it.offset >= from) {
            part.push(&saved);
            if part.plain_bytes() >= max_bytes {
                return part.finish(saved.offset + 1);
            }
        }
        part.finish(self.page.next)
    }

    /// The same page with plain values.
    ///
    /// # Panics
    /// Never, since a [writer](RowPageWriter) has made it.
    pub fn printed(self) -> Page {
        if self.table.0.is_none() {
            return self.page;
        }
        let mut page = PageWriter::new(self.page.from, self.plain_bytes());
        self.print(usize::MAX, &mut page).expect("this node has encoded it");
        page.finish(self.page.next)
    }

    /// The form in which it crosses the network.
    pub fn into_found(self) -> Found {
        let Some(shapes) = &self.table.0 else { return Found::Page(self.page) };
        let mut bytes = Vec::with_capacity(self.bytes() + 3 * shapes.len() + 2);
        shapes.put(&mut bytes);
        bytes.extend_from_slice(&self.page.bytes);
        let (Page { from, next, .. }, credit) = (&self.page, self.plain_bytes() as u32);
        let (contents, bytes) = (Contents::Rows, bytes.into());
        Found::Parcel(Parcel { from: *from, next: *next, credit, contents, bytes, ..Parcel::default() })
    }

    /// Adds the records of such a parcel's `bytes` to `page`, unless their values come to more than its credit.
    pub(crate) fn open(parcel: &Parcel, mut bytes: &[u8], page: &mut PageWriter) -> Result<(), Malformed> {
        let table = RowTable(Some(Shapes::take(&mut bytes)?));
        let rows = Page {
            from: parcel.from,
            next: parcel.next,
            bytes: Bytes::copy_from_slice(bytes),
            ..Page::default()
        };
        Self { page: rows, table, saved_bytes: 0 }.print(parcel.credit as usize, page)
    }

    fn print(&self, mut most_bytes: usize, page: &mut PageWriter) -> Result<(), Malformed> {
        for saved in self.records() {
            let SavedOf { offset, saved_at, record } = saved?;
            most_bytes = most_bytes.checked_sub(record.value.len()).ok_or(Malformed)?;
            record.with_plain(|it| it.encode_into(page.begin_record(offset, saved_at)));
        }
        Ok(())
    }

    #[inline(always)]
    fn records(&self) -> impl Iterator<Item = Result<SavedPackedRecord<'_>, Malformed>> {
        self.page.iter().map(|saved| {
            let SavedOf { offset, saved_at, record } = saved?;
            Ok(SavedOf { offset, saved_at, record: self.table.decode(record)? })
        })
    }
}

impl From<Page> for RowPage {
    fn from(page: Page) -> Self {
        Self { page, ..Self::default() }
    }
}

impl Found {
    /// The offsets that it speaks for.
    pub fn offsets(&self) -> std::ops::Range<Offset> {
        let (Self::Page(Page { from, next, .. }) | Self::Parcel(Parcel { from, next, .. })) = self;
        *from..*next
    }

    /// All its records with plain values, if it was made for a reader that remembers no shapes.
    pub fn opened(self) -> Result<Page, Malformed> {
        match self {
            Self::Page(page) => Ok(page),
            Self::Parcel(parcel) => crate::open_parcel(&parcel, HashRange::ALL, &mut Default::default()),
        }
    }

    /// The size of its records with plain values.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Page(page) => page.bytes.len() as u64,
            Self::Parcel(parcel) => parcel.credit.into(),
        }
    }
}
