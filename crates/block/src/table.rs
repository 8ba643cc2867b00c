//! A block's table of shapes: which of its records' rows stay rows, and how the header stores their shapes.
//!
//! ```text
//! compressed: 1 byte | length | the table, or one frame of zstd
//! ```

use smallvec::SmallVec;
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{Shape, Shapes, compression, marks};

use crate::Sampling;
use crate::draft::Entry;

/// Beside its own bytes, a shape costs its length. The first also costs the table's three fields.
const SHAPE_OVERHEAD_BYTES: usize = 8;
/// Two shapes that are longer than this would be a good part of a small block.
const MOST_PLAIN_PAIR_BYTES: usize = 512;
/// No table of sound shapes is larger.
const MAX_BYTES: usize = 1 << 20;

/// Merges the tables that the records came with, and gives each row its place in the result.
///
/// A shape is left out unless its rows save more than it takes, and so are those past the most that a table has. Their values are
/// printed. That seldom happens but in a block of very few records.
pub(crate) fn merge(records: &mut [Entry<'_>]) -> Shapes {
    let (mut seen, mut saved_bytes) = (Shapes::default(), SmallVec::<[usize; 8]>::new());
    let mut last: Option<(&Shape, Option<u8>)> = None;
    for record in records.iter_mut() {
        let Some((shape, _)) = record.value.row() else { continue };
        let known = last.filter(|(it, _)| std::ptr::eq(*it, shape));
        let (_, place) = *last.insert(known.unwrap_or_else(|| (shape, seen.place(shape, Shapes::MAX))));
        let saved = record.value.saved_bytes(record.has_key_seq);
        record.place = place.filter(|_| saved > 0);
        saved_bytes.resize(seen.len(), 0);
        place.inspect(|place| saved_bytes[usize::from(*place)] += saved);
    }
    let pays = |place: usize| saved_bytes[place] > seen[place].bytes().len() + SHAPE_OVERHEAD_BYTES;
    if (0..seen.len()).all(pays) {
        return seen;
    }
    marks::reached("a shape did not pay for its place in a block");
    let mut kept = Shapes::default();
    let place_of = |place| pays(place).then(|| kept.place(&seen[place], Shapes::MAX)).flatten();
    let places = Vec::from_iter((0..seen.len()).map(place_of));
    records.iter_mut().for_each(|it| it.place = it.place.and_then(|place| places[usize::from(place)]));
    kept
}

pub(crate) fn most_bytes(shapes: &Shapes) -> usize {
    shapes.bytes() + shapes.len() * SHAPE_OVERHEAD_BYTES
}

pub(crate) fn put(shapes: &Shapes, out: &mut Vec<u8>) {
    let (mut plain, mut packed) = (Vec::with_capacity(most_bytes(shapes)), Vec::new());
    shapes.put(&mut plain);
    // Two shapes are mostly one template's forms. Every replica parses every header, and that is not worth a decompression.
    let is_compressed = (shapes.len() > 2 || shapes.len() == 2 && plain.len() > MOST_PLAIN_PAIR_BYTES)
        && compression::compress(&plain, &mut Sampling::default(), &mut packed);
    let stored = if is_compressed { packed } else { plain };
    codec::encode_into(&(is_compressed, stored.len()), out);
    out.extend(stored);
}

pub(crate) fn take(bytes: &mut &[u8]) -> Result<Shapes, Malformed> {
    let (is_compressed, stored): (bool, &[u8]) = codec::take(bytes)?;
    if !is_compressed {
        return Shapes::parse(stored);
    }
    let mut plain = Vec::new();
    compression::decompress(stored, MAX_BYTES, &mut plain)?;
    Shapes::parse(&plain)
}
