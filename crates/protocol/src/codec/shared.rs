//! For `#[serde(with)]`: a `Bytes` that is a slice of the frame that it came in, and not a copy.
//!
//! A slice keeps its whole frame in memory, while every limit counts only the slice. So it is copied after all, unless
//! it is most of the frame. Either way its value and its encoding are those of any `Bytes`.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer};

// Serde has no way to pass it down to a field.
thread_local!(static FRAME: RefCell<Bytes> = const { RefCell::new(Bytes::new()) });

/// Whatever `work` decodes from `frame` may share its memory.
pub fn within<T>(frame: &Bytes, work: impl FnOnce() -> T) -> T {
    let outer = FRAME.replace(frame.clone());
    let result = work();
    FRAME.set(outer);
    result
}

/// Writes it as a byte string.
pub fn serialize<S: Serializer>(bytes: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Reads a byte string.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let bytes = <&[u8]>::deserialize(deserializer)?;
    Ok(FRAME.with_borrow(|frame| {
        let is_most = frame.as_ptr_range().contains(&bytes.as_ptr()) && bytes.len() >= frame.len() / 4 * 3;
        if is_most { frame.slice_ref(bytes) } else { Bytes::copy_from_slice(bytes) }
    }))
}

#[cfg(test)]
mod tests {
    use serde::Serialize;

    use super::*;
    use crate::codec;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Field(#[serde(with = "super")] Bytes);

    #[test]
    fn only_a_field_that_is_most_of_its_frame_keeps_it() {
        let fields = [10, 1000].map(|bytes| Field(vec![7; bytes].into()));
        let (frame, other) = (Bytes::from(codec::encode(&fields)), codec::encode(&fields));
        let shares = |encoded: &[u8]| {
            let decoded: [Field; 2] = within(&frame, || codec::decode(encoded)).unwrap();
            assert_eq!(decoded, fields);
            decoded.map(|it| encoded.as_ptr_range().contains(&it.0.as_ptr()))
        };
        assert_eq!([shares(&frame), shares(&other)], [[false, true], [false, false]]);
        assert!(frame.is_unique());
    }
}
