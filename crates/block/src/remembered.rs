//! The shapes that a subscription has been sent, so that a narrow reader's small parcels need not each bring theirs.
//!
//! ```text
//! a part's shapes = count | each: its place in the block | its slot here | if that slot is new, the shape
//! ```
//!
//! A parcel says how many of the first slots it relies on, and the reader drops the rest. So the node alone decides what is kept,
//! and a parcel that was made without the subscription relies on none.

use std::sync::Arc;

use smallvec::SmallVec;
use tidelog_protocol::codec::{self, Malformed, put_varint};
use tidelog_protocol::{Shape, Shapes};

/// Between parcels, neither end keeps more.
const MOST_SHAPES: usize = 64;
const MOST_BYTES: usize = 16 << 10;

/// One end's copy. A node's is cheap to clone, since it makes parcels that it may never send.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RememberedShapes(Option<Arc<Vec<Shape>>>);

/// Some places of a block's table, with a bit for each.
#[derive(Clone, Copy, Default)]
pub(crate) struct Places(pub u128);

/// A part's slot for each place, up to the last that it uses.
#[derive(Default)]
pub(crate) struct Slots(SmallVec<[u32; 4]>);

const _: () = assert!(Shapes::MAX <= u128::BITS as usize && MOST_SHAPES <= u8::MAX as usize);

impl Places {
    pub fn all(table: &[Shape]) -> Self {
        Self(u128::MAX.unbounded_shr(u128::BITS - table.len() as u32))
    }
}

impl Slots {
    const NONE: u32 = u32::MAX;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    pub fn shape<'a>(&self, place: u8, remembered: &'a [Shape]) -> Option<&'a Shape> {
        remembered.get(*self.0.get(usize::from(place))? as usize)
    }
}

impl RememberedShapes {
    /// How many the next parcel may rely on.
    pub fn count(&self) -> u8 {
        self.all().len().try_into().expect("the last parcel has been ended")
    }

    /// Keeps them for the next parcel, unless they are too many.
    pub fn end_parcel(&mut self) {
        let bytes = || self.all().iter().map(|it| it.bytes().len()).sum::<usize>();
        if self.all().len() > MOST_SHAPES || bytes() > MOST_BYTES {
            self.0 = None;
        }
    }

    pub(crate) fn all(&self) -> &[Shape] {
        self.0.as_ref().map_or(&[], |it| it)
    }

    /// Appends what a reader needs to find the shapes at these `places` of a block's `table`.
    pub(crate) fn put(&mut self, table: &[Shape], Places(mut places): Places, out: &mut Vec<u8>) {
        put_varint(places.count_ones().into(), out);
        while places != 0 {
            let place = places.trailing_zeros() as u8;
            let (shape, known) = (&table[usize::from(place)], self.all());
            // A parcel of many blocks may have thousands.
            let mut latest = (0..known.len()).rev().take(MOST_SHAPES + Shapes::MAX);
            let slot = latest.find(|slot| known[*slot] == *shape).unwrap_or(known.len());
            out.push(place);
            put_varint(slot as u64, out);
            if slot == known.len() {
                Shapes::put_one(shape, out);
                self.push(shape.clone());
            }
            places &= places - 1;
        }
    }

    /// The reader's side: a parcel has come that relies on so many.
    pub(crate) fn begin_parcel(&mut self, recalled: u8) -> Result<(), Malformed> {
        let surplus = self.all().len().checked_sub(recalled.into()).ok_or(Malformed)?;
        if let Some(all) = self.0.as_mut().filter(|_| surplus > 0) {
            Arc::make_mut(all).truncate(recalled.into());
        }
        Ok(())
    }

    /// Decodes what [`put`](Self::put) has appended, and steps past it.
    pub(crate) fn take(&mut self, bytes: &mut &[u8]) -> Result<Slots, Malformed> {
        let mut slots = Slots::default();
        for _ in 0..codec::take::<usize>(bytes)? {
            let (place, slot): (u8, u32) = codec::take(bytes)?;
            if !(slots.0.len()..Shapes::MAX).contains(&place.into()) || slot as usize > self.all().len() {
                return Err(Malformed);
            } else if slot as usize == self.all().len() {
                self.push(Shapes::take_one(bytes)?);
            }
            slots.0.resize(place.into(), Slots::NONE);
            slots.0.push(slot);
        }
        Ok(slots)
    }

    fn push(&mut self, shape: Shape) {
        Arc::make_mut(self.0.get_or_insert_default()).push(shape);
    }
}
