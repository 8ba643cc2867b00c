//! Finding the fields of one value, with no knowledge of any other. A mistake here costs bytes, and never exactness.

use std::ops::Range;

use crate::field::{DATE_BYTES, Field, MOST_HEX_DIGITS, MOST_PLACES};
use crate::fit::{self, Decimal};
use crate::shape::{MAX_KEYS, MAX_SHAPE_BYTES};

/// Outside quotes, a shorter key could well be some other field's value.
const LEAST_BARE_KEY_BYTES: usize = 4;
/// A shorter word with digits is more likely a name than an id.
const LEAST_ID_BYTES: usize = 8;
const UUID_GROUPS: [usize; 5] = [8, 4, 4, 4, 12];
/// A schema registry's prefix: a zero, the schema's id, and a zero for its first message.
const REGISTRY_PREFIX_BYTES: usize = 6;

/// JSON is looked for behind a binary header of up to this size.
const MOST_HEADER_BYTES: usize = 64;

/// What has been found in a value.
#[derive(Debug, Default)]
pub(super) struct Scan {
    /// The text between its slots. Values that have the same can share a shape.
    pub skeleton: Vec<u8>,
    pub slots: Vec<Slot>,
    pub fields: Vec<(Range<usize>, Field)>,
    keys: usize,
}

/// A part of a value that may differ in the next: one field, an id, or a quoted string with any fields in it.
#[derive(Debug)]
pub(super) struct Slot {
    pub span: Range<usize>,
    pub fields: Range<usize>,
}

impl Scan {
    /// It fails if the value can have no shape.
    pub fn read(&mut self, key: &[u8], value: &[u8]) -> Option<()> {
        self.clear();
        let is_binary = value.iter().take(32).any(|it| *it < b' ' && !it.is_ascii_whitespace());
        if !is_binary {
            self.read_text(key, value, 0)?;
        } else if self.read_protobuf(key, value).is_none() {
            self.clear();
            let end = self.read_header(value)?;
            self.read_text(key, value, end)?;
        }
        self.end_slot(value, value.len()..value.len())
    }

    fn clear(&mut self) {
        self.skeleton.clear();
        self.slots.clear();
        self.fields.clear();
        self.keys = 0;
    }

    /// Takes the bytes before a JSON object as numbers of four bytes, and gives their end. Any odd ones in front are text, as a
    /// schema registry's zero is.
    fn read_header(&mut self, value: &[u8]) -> Option<usize> {
        let end = value.windows(2).take(MOST_HEADER_BYTES + 1).position(|it| it == b"{\"")?;
        for at in (end % 4..end).step_by(4) {
            self.push(at, 4, Field::Fixed { bytes: 4 });
            self.end_slot(value, at..at + 4)?;
        }
        Some(end)
    }

    /// Gives the slot all the fields that have been found since the last.
    fn end_slot(&mut self, value: &[u8], span: Range<usize>) -> Option<()> {
        let (text_start, first_field) = self.slots.last().map_or((0, 0), |it| (it.span.end, it.fields.end));
        self.skeleton.extend(((span.start - text_start) as u16).to_le_bytes());
        self.skeleton.extend_from_slice(&value[text_start..span.start]);
        self.slots.push(Slot { span, fields: first_field..self.fields.len() });
        (self.skeleton.len() <= MAX_SHAPE_BYTES).then_some(())
    }

    fn push(&mut self, at: usize, bytes: usize, field: Field) -> usize {
        self.keys += usize::from(field == Field::Key);
        self.fields.push((at..at + bytes, field));
        at + bytes
    }

    fn read_protobuf(&mut self, key: &[u8], value: &[u8]) -> Option<()> {
        let mut at = if matches!(value, [0, _, _, _, _, 0, ..]) { REGISTRY_PREFIX_BYTES } else { 0 };
        while at < value.len() {
            let (tag_bytes, tag) = fit::varint(&value[at..]).filter(|(_, tag)| (8..1 << 14).contains(tag))?;
            let rest = &value[at + tag_bytes..];
            let (lead, bytes, field) = match tag & 7 {
                0 => (0, fit::varint(rest)?.0, Field::Varint),
                1 => (0, 8, Field::Fixed { bytes: 8 }),
                5 => (0, 4, Field::Fixed { bytes: 4 }),
                2 => match fit::counted(rest)? {
                    (lead, bytes) if bytes == key && self.keys < MAX_KEYS => (lead, key.len(), Field::Key),
                    (lead, bytes) => (0, lead + bytes.len(), Field::Counted),
                },
                _ => return None,
            };
            let start = at + tag_bytes + lead;
            at = Some(self.push(start, bytes, field)).filter(|end| *end <= value.len())?;
            self.end_slot(value, start..at)?;
        }
        Some(())
    }

    fn read_text(&mut self, key: &[u8], value: &[u8], mut at: usize) -> Option<()> {
        while at < value.len() {
            if value[at] == b'"' {
                let (start, Some(bytes)) = (at + 1, fit::quoted_bytes(&value[at + 1..])) else { break };
                at = start + bytes + 1;
                // A member's name is text.
                if !value[at..].trim_ascii_start().starts_with(b":") {
                    self.read_quoted(key, &value[..start + bytes], start);
                    self.end_slot(value, start..start + bytes)?;
                }
            } else if let Some(end) = self.read_fields(key, value, at) {
                self.end_slot(value, std::mem::replace(&mut at, end)..end)?;
            } else {
                at += 1;
            }
        }
        Some(())
    }

    /// `text` ends with the string.
    fn read_quoted(&mut self, key: &[u8], text: &[u8], mut at: usize) {
        if text[at..] == *key && !key.is_empty() && self.keys < MAX_KEYS {
            at = self.push(at, key.len(), Field::Key);
        }
        while at < text.len() {
            at = self.read_fields(key, text, at).unwrap_or(at + 1);
        }
    }

    /// Adds the field or the id that begins here, if one does, and gives its end.
    fn read_fields(&mut self, key: &[u8], text: &[u8], at: usize) -> Option<usize> {
        let rest = &text[at..];
        if at > 0 && text[at - 1].is_ascii_alphanumeric() {
            return matches!(rest, [b'0'..=b'9', b'0'..=b'9', ..]).then(|| self.read_number(text, at))?;
        }
        let ends_a_word = |bytes: usize| !rest.get(bytes).is_some_and(u8::is_ascii_alphanumeric);
        if key.len() >= LEAST_BARE_KEY_BYTES
            && rest.starts_with(key)
            && ends_a_word(key.len())
            && self.keys < MAX_KEYS
        {
            return Some(self.push(at, key.len(), Field::Key));
        }
        if !rest[0].is_ascii_alphanumeric() {
            return (rest[0] == b'-').then(|| self.read_number(text, at))?;
        }
        if fit::date(rest).is_some() && matches!(rest[10], b'T' | b' ') {
            return Some(self.push(at, DATE_BYTES, Field::Date { separator: rest[10] }));
        }
        if let Some((bytes, _)) = fit::boolean(rest).filter(|(bytes, _)| ends_a_word(*bytes)) {
            return Some(self.push(at, bytes, Field::Boolean));
        }
        if let Some(end) = self.read_uuid(text, at) {
            return Some(end);
        }
        let word = &rest[..fit::word_bytes(rest)];
        let digits = word.iter().filter(|it| it.is_ascii_digit()).count();
        if word.len() < LEAST_ID_BYTES || digits == word.len() && Decimal::at(word, false).is_some() {
            return self.read_number(text, at);
        }
        let Some(is_upper) = [false, true].into_iter().find(|it| fit::hex(word, *it).is_some()) else {
            return (digits >= 2).then(|| self.push(at, word.len(), Field::Text));
        };
        let push = |at, digits: &[u8]| {
            self.push(at, digits.len(), Field::Hex { digits: digits.len() as u8, is_upper })
        };
        Some(word.chunks(MOST_HEX_DIGITS.into()).fold(at, push))
    }

    fn read_uuid(&mut self, text: &[u8], at: usize) -> Option<usize> {
        let groups = text[at..].get(..36)?.split(|it| *it == b'-');
        groups.clone().map(<[u8]>::len).eq(UUID_GROUPS).then_some(())?;
        let is_upper =
            [false, true].into_iter().find(|case| groups.clone().all(|it| fit::hex(it, *case).is_some()))?;
        let push =
            |at, digits: usize| self.push(at, digits, Field::Hex { digits: digits as u8, is_upper }) + 1;
        Some(UUID_GROUPS.into_iter().fold(at, push) - 1)
    }

    fn read_number(&mut self, text: &[u8], at: usize) -> Option<usize> {
        // The parts of an address or a version are integers.
        let is_dotted = |it: &Decimal| {
            matches!(text[..at], [.., b'0'..=b'9', b'.'])
                || matches!(text[at + it.bytes..], [b'.', b'0'..=b'9', ..])
        };
        let found = Decimal::at(&text[at..], true)
            .filter(|it| !is_dotted(it))
            .or_else(|| Decimal::at(&text[at..], false))?;
        let digits = found.bytes - usize::from(text[at] == b'-');
        let field = match (found.zeros, found.places as u8) {
            (0, places @ ..=MOST_PLACES) => Field::Decimal { places },
            (_, 0) if digits <= MOST_PLACES.into() => Field::Padded { width: digits as u8 },
            _ => Field::Loose,
        };
        Some(self.push(at, found.bytes, field))
    }
}
