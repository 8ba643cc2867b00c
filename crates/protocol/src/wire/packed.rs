//! A client's batches, compressed on their way to an entry node in another zone.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Batch, Batches, ClientFrame};
use crate::codec::{self, Malformed, put_varint};
use crate::compression::{Sampling, padded};
use crate::frame;

/// The variants of [`ClientFrame`].
const PRODUCE: u8 = 0;
const PRODUCE_PACKED: u8 = 9;
/// Unpacked, they would have fitted in a frame.
const MOST_BYTES: usize = frame::MAX_REQUEST_BYTES - 8;

/// [`Batches`] in their [padded](crate::compression::padded) form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedBatches(pub Bytes);

impl PackedBatches {
    /// Fails if they are damaged, or more than a frame could have held.
    pub fn unpack(&self) -> Result<Batches, Malformed> {
        unpack(&self.0).map(|plain| Batches(plain.into()))
    }
}

fn unpack(packed: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut plain = Vec::new();
    padded::decompress(packed, MOST_BYTES, &mut plain).map(|_| plain)
}

/// A frame of batches that is built where it will be sent from.
#[derive(Debug)]
pub struct BatchesFrame(Vec<u8>);

impl BatchesFrame {
    /// For the header, the variant and the longest length.
    const FRONT_BYTES: usize = frame::HEADER_BYTES + 1 + 10;

    /// An empty one, with room for so many bytes of batches.
    pub fn with_capacity(bytes: usize) -> Self {
        let mut frame = Vec::with_capacity(Self::FRONT_BYTES + bytes);
        frame.resize(Self::FRONT_BYTES, 0);
        Self(frame)
    }

    /// Adds a batch, and gives the size of them all.
    pub fn add(&mut self, batch: &Batch<'_>) -> usize {
        batch.encode_into(&mut self.0);
        self.0.len() - Self::FRONT_BYTES
    }

    /// The whole frame, for [`send_bytes`](crate::net::Network::send_bytes).
    pub fn finish(mut self) -> Bytes {
        let label = codec::encode(&(PRODUCE, self.0.len() - Self::FRONT_BYTES));
        let start = Self::FRONT_BYTES - label.len() - frame::HEADER_BYTES;
        self.0[start + frame::HEADER_BYTES..Self::FRONT_BYTES].copy_from_slice(&label);
        frame::seal(&mut self.0[start..]);
        Bytes::from(self.0).slice(start..)
    }
}

/// Frames of batches are the commonest, so these write and read them with no copy in between.
impl ClientFrame {
    /// Appends a frame of these encoded batches to `out`. It is compressed if there is a `sampling`, and that finds it worthwhile.
    pub fn write_batches(batches: &[u8], sampling: Option<&mut Sampling>, out: &mut Vec<u8>) {
        let mut packed = Vec::new();
        let is_packed = sampling.is_some_and(|it| {
            it.should_try(batches.len()) && padded::compress_sampled(batches, it, &mut packed)
        });
        let (variant, bytes) = if is_packed { (PRODUCE_PACKED, &packed[..]) } else { (PRODUCE, batches) };
        frame::write_with(out, |body| {
            body.push(variant);
            put_varint(bytes.len() as u64, body);
            body.extend_from_slice(bytes);
        });
    }

    /// The encoded batches of the frame in `body`, if it is of either kind that has them.
    pub fn batches_in(body: &[u8]) -> Option<Result<Cow<'_, [u8]>, Malformed>> {
        match codec::decode(body).ok()? {
            (PRODUCE, plain) => Some(Ok(Cow::Borrowed(plain))),
            (PRODUCE_PACKED, packed) => {
                crate::marks::reached("a pool's frame was compressed");
                Some(unpack(packed).map(Cow::Owned))
            }
            _ => None,
        }
    }

    /// How much larger the frame in `body` will be once it is unpacked. It reads only headers.
    pub fn growth_bytes(body: &[u8]) -> usize {
        let Ok((PRODUCE_PACKED, packed)) = codec::decode(body) else { return 0 };
        padded::plain_bytes(packed, MOST_BYTES).map_or(0, |bytes| bytes.saturating_sub(packed.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn body(batches: &[u8], sampling: Option<&mut Sampling>) -> Vec<u8> {
        let mut out = Vec::new();
        ClientFrame::write_batches(batches, sampling, &mut out);
        frame::take(&mut &out[..], usize::MAX).unwrap().unwrap().to_vec()
    }

    #[test]
    fn the_short_ways_agree_with_the_codec() {
        let batches = Batches(b"van-7 ".repeat(800).into());
        let [plain, packed] = [None, Some(&mut Sampling::default())].map(|it| body(&batches.0, it));
        assert_eq!(ClientFrame::decode(&plain), Ok(ClientFrame::Produce(batches.clone())));
        let Ok(ClientFrame::ProducePacked(decoded)) = ClientFrame::decode(&packed) else { panic!() };
        assert_eq!(decoded.unpack().as_ref(), Ok(&batches));
        for (body, growth_bytes) in [(plain, 0), (packed, 4500)] {
            assert_eq!(ClientFrame::batches_in(&body), Some(Ok(Cow::Borrowed(&batches.0[..]))));
            assert_eq!(ClientFrame::growth_bytes(&body), growth_bytes);
        }
    }

    #[test]
    fn packing_does_not_lift_the_limit_on_a_frame() {
        let packed = body(&vec![1; frame::MAX_REQUEST_BYTES], Some(&mut Sampling::default()));
        assert_eq!(ClientFrame::batches_in(&packed), Some(Err(Malformed)));
    }
}
