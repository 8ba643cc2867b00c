//! The table that travels with some rows: in a client's frame, a partition's writes, or a block.
//!
//! ```text
//! count | each shape: length, bytes
//! ```

use std::cell::RefCell;
use std::ops::Deref;

use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tidelog_shapes::Shape;

use crate::HashFunction;
use crate::codec::{Malformed, put_varint, take_field, take_varint};

/// A thread remembers so many of the shapes that it has parsed.
const REMEMBERED: usize = 128;

/// Shapes have no names. A row gives its shape's place in the table that it comes with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shapes(SmallVec<[Shape; 2]>);

impl Shapes {
    /// The most in a table. So a place is one byte, and can be changed where it lies.
    pub const MAX: usize = 128;

    /// The place of `shape`, which is added if it is new and there are fewer than `most`.
    #[inline]
    pub fn place(&mut self, shape: &Shape, most: usize) -> Option<u8> {
        let place = self.iter().position(|it| it == shape).unwrap_or(self.len());
        if place == self.len() {
            (place < most.min(Self::MAX)).then(|| self.0.push(shape.clone()))?;
        }
        Some(place as u8)
    }

    /// The size of its shapes.
    pub fn bytes(&self) -> usize {
        self.iter().map(|it| it.bytes().len()).sum()
    }

    /// Appends it to `out`.
    pub fn put(&self, out: &mut Vec<u8>) {
        put_varint(self.len() as u64, out);
        self.iter().for_each(|it| Self::put_one(it, out));
    }

    /// Decodes the table at the front of `bytes`, checks each shape, and steps past it.
    pub fn take(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        let count = take_varint(bytes)?;
        Self::of_each(count, || Self::take_one(bytes))
    }

    /// The table that is exactly `bytes`.
    pub fn parse(mut bytes: &[u8]) -> Result<Self, Malformed> {
        Self::take(&mut bytes).ok().filter(|_| bytes.is_empty()).ok_or(Malformed)
    }

    /// One of `count` shapes, each of which `next` gives.
    pub fn of_each(
        count: u64,
        mut next: impl FnMut() -> Result<Shape, Malformed>,
    ) -> Result<Self, Malformed> {
        if count > Self::MAX as u64 {
            return Err(Malformed);
        }
        (0..count).map(|_| next()).collect::<Result<_, _>>().map(Self)
    }

    /// Appends one shape as a table has it.
    pub fn put_one(shape: &Shape, out: &mut Vec<u8>) {
        put_varint(shape.bytes().len() as u64, out);
        out.extend_from_slice(shape.bytes());
    }

    /// Decodes and checks one. The same few come again and again, so those are not parsed twice.
    pub fn take_one(bytes: &mut &[u8]) -> Result<Shape, Malformed> {
        thread_local!(static PARSED: RefCell<[Option<Shape>; REMEMBERED]> = const { RefCell::new([const { None }; _]) });
        let bytes = take_field(bytes)?;
        PARSED.with_borrow_mut(|parsed| {
            match &mut parsed[HashFunction::Xxh3.hash(bytes).0 as usize % REMEMBERED] {
                Some(known) if known.bytes() == bytes => Ok(known.clone()),
                other => Ok(other.insert(Shape::parse(bytes).or(Err(Malformed))?).clone()),
            }
        })
    }
}

impl Deref for Shapes {
    type Target = [Shape];

    #[inline]
    fn deref(&self) -> &[Shape] {
        &self.0
    }
}

/// # Panics
/// If there are too many.
impl From<&[Shape]> for Shapes {
    fn from(shapes: &[Shape]) -> Self {
        assert!(shapes.len() <= Self::MAX, "a place is one byte");
        Self(shapes.into())
    }
}

/// As a byte string, which is empty if it has no shapes.
impl Serialize for Shapes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        if !self.is_empty() {
            self.put(&mut bytes);
        }
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Shapes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(Self::default())
    }
}

impl Visitor<'_> for Shapes {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a table of shapes")
    }

    fn visit_bytes<E: serde::de::Error>(self, bytes: &[u8]) -> Result<Self, E> {
        if bytes.is_empty() { Ok(self) } else { Self::take(&mut { bytes }).map_err(E::custom) }
    }
}
