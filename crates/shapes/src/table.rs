//! The shapes that some rows name by their places.

use crate::row::{put_bytes, put_number};
use crate::{BadShape, Cells, Row, Shape};

/// The most shapes in a table.
pub const MAX_SHAPES: usize = 1024;

/// A list of shapes. A place never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    shapes: Vec<Shape>,
    fingerprints: Vec<u32>,
}

impl Table {
    /// The place of an equal shape, which is added if there is none. It gives `None` if that would make it too long.
    #[inline]
    pub fn add(&mut self, shape: &Shape) -> Option<u16> {
        self.place_of(shape).or_else(|| (self.len() < MAX_SHAPES).then(|| self.push(shape.clone())))
    }

    /// The place of an equal shape.
    #[inline]
    pub fn place_of(&self, shape: &Shape) -> Option<u16> {
        let is_equal =
            |(its, fingerprint): (&Shape, &u32)| *fingerprint == shape.fingerprint() && its == shape;
        self.shapes.iter().zip(&self.fingerprints).position(is_equal).map(|place| place as u16)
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

    /// Appends its encoding.
    pub fn put(&self, out: &mut Vec<u8>) {
        put_number(self.len() as u64, out);
        self.iter().for_each(|shape| put_bytes(shape.bytes(), out));
    }

    /// Checks the table at the front of `bytes`, which may be from anywhere, and steps past it.
    pub fn take(bytes: &mut &[u8]) -> Result<Self, BadShape> {
        let take_count = |bytes: &mut &[u8]| {
            let mut row = Row::new(bytes);
            let count = row.number();
            *bytes = row.rest().ok_or(BadShape)?;
            usize::try_from(count).or(Err(BadShape))
        };
        let mut table = Self::default();
        for _ in 0..Some(take_count(bytes)?).filter(|it| *it <= MAX_SHAPES).ok_or(BadShape)? {
            let length = take_count(bytes)?;
            table.push(Shape::parse(bytes.split_off(..length).ok_or(BadShape)?)?);
        }
        Ok(table)
    }

    fn push(&mut self, shape: Shape) -> u16 {
        self.fingerprints.push(shape.fingerprint());
        self.shapes.push(shape);
        self.len() as u16 - 1
    }
}
