//! The shapes that some rows name by their places.

use crate::row::{put_bytes, put_number};
use crate::shape::fingerprint;
use crate::{BadShape, Cells, Row, Shape};

/// The most shapes in a table.
pub const MAX_SHAPES: usize = 1024;

/// A list of shapes. A place never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    shapes: Vec<Shape>,
    fingerprints: Vec<u32>,
}

/// The places that one table's shapes have been given in another. Only those that are asked for move.
#[derive(Debug, Default)]
pub struct Renumbering(Vec<Option<u16>>);

impl Table {
    /// One without shapes.
    pub const EMPTY: Self = Self { shapes: Vec::new(), fingerprints: Vec::new() };

    /// The place of an equal shape, which is added if there is none. It gives `None` if that would make it too long.
    #[inline]
    pub fn add(&mut self, shape: &Shape) -> Option<u16> {
        let found = self.places_of(shape.fingerprint()).find(|it| self.shapes[*it] == *shape);
        found.or_else(|| (self.len() < MAX_SHAPES).then(|| self.push(shape.clone()))).map(|it| it as u16)
    }

    /// The shape at a place.
    #[inline]
    pub fn get(&self, place: u16) -> Option<&Shape> {
        self.shapes.get(usize::from(place))
    }

    /// How many shapes it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.shapes.len()
    }

    /// Whether it has none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.shapes.is_empty()
    }

    /// Its shapes, in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Shape> {
        self.shapes.iter()
    }

    /// Forgets them all.
    pub fn clear(&mut self) {
        self.shapes.clear();
        self.fingerprints.clear();
    }

    /// Appends its encoding.
    pub fn put(&self, out: &mut Vec<u8>) {
        put_number(self.len() as u64, out);
        self.iter().for_each(|shape| put_bytes(shape.bytes(), out));
    }

    /// Checks the table at the front of `bytes`, which may be from anywhere, and steps past it.
    pub fn take(bytes: &mut &[u8]) -> Result<Self, BadShape> {
        Self::take_like(bytes, &Self::EMPTY)
    }

    /// The same, but it parses no shape that `earlier` has.
    pub fn take_like(bytes: &mut &[u8], earlier: &Self) -> Result<Self, BadShape> {
        let take_count = |bytes: &mut &[u8]| {
            let mut row = Row::new(bytes);
            let count = row.number();
            *bytes = row.rest().ok_or(BadShape)?;
            usize::try_from(count).or(Err(BadShape))
        };
        let mut table = Self::EMPTY;
        for _ in 0..Some(take_count(bytes)?).filter(|it| *it <= MAX_SHAPES).ok_or(BadShape)? {
            let length = take_count(bytes)?;
            let shape = bytes.split_off(..length).ok_or(BadShape)?;
            let known = earlier
                .places_of(fingerprint(shape))
                .map(|it| &earlier.shapes[it])
                .find(|it| it.bytes() == shape);
            table.push(known.cloned().map_or_else(|| Shape::parse(shape), Ok)?);
        }
        Ok(table)
    }

    #[inline]
    fn places_of(&self, fingerprint: u32) -> impl Iterator<Item = usize> {
        self.fingerprints
            .iter()
            .enumerate()
            .filter(move |(_, it)| **it == fingerprint)
            .map(|(place, _)| place)
    }

    fn push(&mut self, shape: Shape) -> usize {
        self.fingerprints.push(shape.fingerprint());
        self.shapes.push(shape);
        self.len() - 1
    }
}

impl Renumbering {
    /// The place in `into` of the shape that has the place `old` in `from`. It gives `None` if there is no such shape, or no
    /// room for it. Each call must have the same two tables, until it is [cleared](Self::clear).
    #[inline]
    pub fn place(&mut self, from: &Table, old: u16, into: &mut Table) -> Option<u16> {
        let shape = from.get(old)?;
        if self.0.len() < from.len() {
            self.0.resize(from.len(), None);
        }
        let new = &mut self.0[usize::from(old)];
        *new = new.or_else(|| into.add(shape));
        *new
    }

    /// Readies it for other tables.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}
