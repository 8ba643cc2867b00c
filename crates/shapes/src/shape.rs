//! A shape: steps of a length byte, so much text, and a field's code.

use std::fmt;
use std::sync::Arc;

use crate::Cell;
use crate::field::Field;

/// The longest shape.
pub const MAX_SHAPE_BYTES: usize = 2048;
/// A key takes no room in a row, so this bounds how much larger a record is than its row.
pub(crate) const MAX_KEYS: usize = 4;
/// A step's longest text. With a sign after it, it is copied or compared as one piece.
pub(crate) const TEXT_BYTES: usize = 15;

/// Bytes that are no shape, or no table of shapes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a shape of values is malformed or too large")]
pub struct BadShape;

/// The text that some values have in common, and the kinds of their fields. A clone shares it.
#[derive(Clone)]
pub struct Shape(Arc<Parsed>);

struct Parsed {
    bytes: Box<[u8]>,
    steps: Vec<Step>,
    text_bytes: usize,
    /// What it prints at most, beside its keys and the bytes of its row.
    most_bytes: usize,
    keys: usize,
    fingerprint: u32,
}

/// Longer text is parsed into several of these.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// It is filled up with minus signs.
    pub text: [u8; TEXT_BYTES + 1],
    text_bytes: u8,
    pub field: Field,
}

impl Shape {
    /// Checks bytes from anywhere. Whatever passes can print any row.
    pub fn parse(bytes: &[u8]) -> Result<Self, BadShape> {
        if !(1..=MAX_SHAPE_BYTES).contains(&bytes.len()) {
            return Err(BadShape);
        }
        let (mut steps, mut rest) = (Vec::with_capacity(bytes.len() / 8 + 1), bytes);
        while let Some(length) = rest.split_off_first() {
            let mut text = rest.split_off(..usize::from(*length)).ok_or(BadShape)?;
            let field = rest.split_off_first().and_then(|code| Field::of_code(*code)).ok_or(BadShape)?;
            while text.len() > TEXT_BYTES {
                steps.push(Step::new(&text[..TEXT_BYTES], Field::None));
                text = &text[TEXT_BYTES..];
            }
            steps.push(Step::new(text, field));
        }
        let keys = steps.iter().filter(|it| it.field == Field::Key).count();
        if keys > MAX_KEYS {
            return Err(BadShape);
        }
        let text_bytes = steps.iter().map(|it| usize::from(it.text_bytes)).sum();
        let most_bytes = text_bytes + steps.iter().map(|it| it.field.most_bytes()).sum::<usize>();
        let fingerprint = fingerprint(bytes);
        Ok(Self(Arc::new(Parsed { bytes: bytes.into(), steps, text_bytes, most_bytes, keys, fingerprint })))
    }

    /// What it was parsed from.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The length of its text. No value of this shape is shorter.
    #[inline]
    pub fn least_bytes(&self) -> usize {
        self.0.text_bytes
    }

    /// No row of this length prints more, with a key of that length.
    #[inline]
    pub fn most_bytes(&self, key_bytes: usize, row_bytes: usize) -> usize {
        self.0.most_bytes + self.0.keys * key_bytes + row_bytes
    }

    /// What each of its rows has, in order.
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        self.steps().iter().flat_map(|it| it.field.cells())
    }

    /// About what it takes up in memory.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Parsed>() + self.0.bytes.len() + self.0.steps.capacity() * size_of::<Step>()
    }

    #[inline]
    pub(crate) fn steps(&self) -> &[Step] {
        &self.0.steps
    }

    /// Equal shapes have the same.
    #[inline]
    pub(crate) fn fingerprint(&self) -> u32 {
        self.0.fingerprint
    }
}

impl Step {
    pub fn new(bytes: &[u8], field: Field) -> Self {
        let mut text = [b'-'; _];
        text[..bytes.len()].copy_from_slice(bytes);
        Self { text, text_bytes: bytes.len() as u8, field }
    }

    #[inline(always)]
    pub fn text_bytes(&self) -> usize {
        // The mask spares checks of bounds.
        usize::from(self.text_bytes) & TEXT_BYTES
    }
}

fn fingerprint(bytes: &[u8]) -> u32 {
    let mix = |state: u64, word: u64| (state.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let (words, rest) = bytes.as_chunks();
    let words = words.iter().map(|it| u64::from_le_bytes(*it)).chain(rest.iter().map(|it| u64::from(*it)));
    (words.fold(0, mix) >> 32) as u32
}

impl PartialEq for Shape {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.bytes() == other.bytes()
    }
}

impl Eq for Shape {}

impl fmt::Debug for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.steps().iter().try_for_each(|Step { text, text_bytes, field }| {
            write!(f, "{}", text[..usize::from(*text_bytes)].escape_ascii())?;
            if *field == Field::None { Ok(()) } else { write!(f, "<{field:?}>") }
        })
    }
}

/// Writes the bytes of a shape.
#[derive(Default)]
pub(crate) struct Writer {
    bytes: Vec<u8>,
    /// That of the next step.
    text: Vec<u8>,
}

impl Writer {
    pub fn push(&mut self, text: &[u8], field: Field) {
        self.text.extend_from_slice(text);
        if field != Field::None {
            self.end_step(field);
        }
    }

    fn end_step(&mut self, field: Field) {
        let mut rest = &self.text[..];
        loop {
            let (text, later) = rest.split_at(rest.len().min(u8::MAX.into()));
            self.bytes.push(text.len() as u8);
            self.bytes.extend_from_slice(text);
            self.bytes.push(if later.is_empty() { field } else { Field::None }.code());
            rest = later;
            if rest.is_empty() {
                return self.text.clear();
            }
        }
    }

    pub fn finish(mut self) -> Result<Shape, BadShape> {
        if !self.text.is_empty() {
            self.end_step(Field::None);
        }
        Shape::parse(&self.bytes)
    }
}
