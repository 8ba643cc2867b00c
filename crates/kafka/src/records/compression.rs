//! The four codecs. Batches are stored without them, so only decompression is needed.

use std::borrow::Cow;
use std::io::Read;

use bytes::Buf;
use kafka_protocol::ResponseError::{self, CorruptMessage, MessageTooLarge, UnsupportedCompressionType};

/// No batch that can be stored is larger.
pub(super) const MAX_BYTES: usize = 4 << 20;
/// Java's client wraps Snappy's blocks in this, two version numbers, and a length for each.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";

pub(super) fn decompress(codec: i16, bytes: &[u8]) -> Result<Cow<'_, [u8]>, ResponseError> {
    let records = match codec {
        0 => return Ok(bytes.into()),
        1 => read(flate2::bufread::MultiGzDecoder::new(bytes)),
        2 => snappy(bytes),
        3 => read(lz4_flex::frame::FrameDecoder::new(bytes)),
        4 => read(zstd::Decoder::with_buffer(bytes).map_err(|_| CorruptMessage)?),
        _ => Err(UnsupportedCompressionType),
    };
    records.map(Cow::from)
}

fn read(decoder: impl Read) -> Result<Vec<u8>, ResponseError> {
    let mut records = Vec::new();
    decoder.take(MAX_BYTES as u64 + 1).read_to_end(&mut records).map_err(|_| CorruptMessage)?;
    if records.len() > MAX_BYTES { Err(MessageTooLarge) } else { Ok(records) }
}

fn snappy(bytes: &[u8]) -> Result<Vec<u8>, ResponseError> {
    let mut records = Vec::new();
    let Some(versioned) = bytes.strip_prefix(XERIAL_MAGIC) else {
        return snappy_block(bytes, &mut records).map(|()| records);
    };
    let mut blocks = versioned.get(8..).ok_or(CorruptMessage)?;
    while !blocks.is_empty() {
        let length = blocks.try_get_u32().map_err(|_| CorruptMessage)?;
        snappy_block(blocks.split_off(..length as usize).ok_or(CorruptMessage)?, &mut records)?;
    }
    Ok(records)
}

fn snappy_block(block: &[u8], records: &mut Vec<u8>) -> Result<(), ResponseError> {
    let (start, length) = (records.len(), snap::raw::decompress_len(block).map_err(|_| CorruptMessage)?);
    if length > MAX_BYTES - start {
        return Err(MessageTooLarge);
    }
    records.resize(start + length, 0);
    snap::raw::Decoder::new().decompress(block, &mut records[start..]).map(drop).map_err(|_| CorruptMessage)
}
