//! The four codecs. A producer's batch may have any, and a consumer's is compressed anew.
//!
//! Decompression's time is bounded as well as its size. A block of gzip or zstd may take a few bytes and give none, and yet cost microseconds for its tables.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::{self, Cursor, Read, Write};

use bytes::Buf;
use kafka_protocol::ResponseError::{self, CorruptMessage, MessageTooLarge, UnsupportedCompressionType};
use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::{self as inflate, DecompressorOxide, inflate_flags};
use zstd::zstd_safe::DCtx;
use zstd::zstd_safe::zstd_sys::ZSTD_ErrorCode::ZSTD_error_dstSize_tooSmall;

/// No batch that can be stored is larger.
pub(super) const MAX_BYTES: usize = 4 << 20;
/// No codec adds a quarter to what it cannot compress.
const MAX_COMPRESSED_BYTES: usize = MAX_BYTES + MAX_BYTES / 4;
/// Clients make one for each 16 KiB or more.
pub(super) const MAX_BLOCKS: usize = 4096;
/// Java's client wraps Snappy's blocks in this, two version numbers, and a length for each.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";

/// Those that consumers are sent, by their numbers in a batch's attributes.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Codec {
    Gzip = 1,
    Lz4 = 3,
    Zstd = 4,
}

/// Appends `bytes` to `out`, at the codec's quickest level that has an entropy coder, if it has any.
pub(super) fn compress(codec: Codec, bytes: &[u8], mut out: Vec<u8>) -> io::Result<Vec<u8>> {
    match codec {
        Codec::Gzip => {
            let mut encoder = flate2::write::GzEncoder::new(out, flate2::Compression::new(2));
            encoder.write_all(bytes)?;
            encoder.finish()
        }
        Codec::Lz4 => {
            let frame = lz4_flex::frame::FrameInfo::new().block_size(lz4_flex::frame::BlockSize::Max64KB);
            let mut encoder = lz4_flex::frame::FrameEncoder::with_frame_info(frame, out);
            encoder.write_all(bytes)?;
            Ok(encoder.finish()?)
        }
        Codec::Zstd => {
            out.extend(zstd::bulk::compress(bytes, 1)?);
            Ok(out)
        }
    }
}

pub(super) fn decompress(codec: i16, bytes: &[u8]) -> Result<Cow<'_, [u8]>, ResponseError> {
    let records = match codec {
        0 => return Ok(bytes.into()),
        _ if bytes.len() > MAX_COMPRESSED_BYTES => Err(MessageTooLarge),
        1 => gzip(bytes),
        2 => snappy(bytes),
        3 => read(lz4_flex::frame::FrameDecoder::new(bytes)),
        4 => unzstd(bytes),
        _ => Err(UnsupportedCompressionType),
    };
    records.map(Cow::from)
}

/// The same, a little at a time, and with no limit on what it gives. It takes only one member of gzip, as Java makes.
pub(super) fn reader(codec: i16, bytes: &[u8]) -> Result<Box<dyn Read + Send + '_>, ResponseError> {
    Ok(match (codec, bytes.strip_prefix(XERIAL_MAGIC)) {
        (0, _) => Box::new(bytes),
        _ if bytes.len() > MAX_COMPRESSED_BYTES => return Err(MessageTooLarge),
        (1, _) => Box::new(gzip_blocks(bytes)?),
        (2, Some(versioned)) => {
            let mut blocks = versioned.get(8..).ok_or(CorruptMessage)?;
            Box::new(Blocks(
                Cursor::default(),
                move |block: &mut Vec<u8>| {
                    let length = blocks.try_get_u32().map_err(|_| CorruptMessage)?;
                    snappy_block(blocks.split_off(..length as usize).ok_or(CorruptMessage)?, block)?;
                    Ok(blocks.is_empty())
                },
                false,
            ))
        }
        (3, _) => Box::new(lz4_flex::frame::FrameDecoder::new(bytes)),
        (4, _) if count_zstd_blocks(bytes).ok_or(CorruptMessage)? <= MAX_BLOCKS => {
            Box::new(zstd::Decoder::with_buffer(bytes).map_err(|_| CorruptMessage)?)
        }
        _ => return Err(MessageTooLarge),
    })
}

/// The present block, what makes the next and says whether that is the last, and whether it has.
struct Blocks<F>(Cursor<Vec<u8>>, F, bool);

impl<F: FnMut(&mut Vec<u8>) -> Result<bool, ResponseError>> Read for Blocks<F> {
    fn read(&mut self, out: &mut [u8]) -> std::io::Result<usize> {
        let Self(block, make_next, is_last) = self;
        while !block.has_remaining() && !*is_last {
            *block = Cursor::default();
            *is_last = make_next(block.get_mut()).map_err(std::io::Error::other)?;
        }
        block.read(out)
    }
}

fn gzip_blocks(bytes: &[u8]) -> Result<impl Read + Send, ResponseError> {
    const FLAGS: u32 = inflate_flags::TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY;
    let header = flate2::bufread::GzDecoder::new(bytes);
    header.header().ok_or(CorruptMessage)?;
    let (mut bytes, mut inflater, mut crc) =
        (header.into_inner(), DecompressorOxide::new(), flate2::Crc::new());
    let (mut window, mut at, mut blocks) = (vec![0; inflate::TINFL_LZ_DICT_SIZE], 0, 0);
    let make_next = move |block: &mut Vec<u8>| {
        let (status, read, written) = inflate::decompress(&mut inflater, bytes, &mut window, at, FLAGS);
        block.extend(&window[at..at + written]);
        crc.update(block);
        (bytes, at) = (&bytes[read..], (at + written) % window.len());
        blocks += usize::from(status == TINFLStatus::BlockBoundary);
        match status {
            TINFLStatus::HasMoreOutput | TINFLStatus::BlockBoundary if blocks <= MAX_BLOCKS => Ok(false),
            TINFLStatus::Done if bytes == [crc.sum(), crc.amount()].map(u32::to_le_bytes).as_flattened() => {
                Ok(true)
            }
            _ => Err(CorruptMessage),
        }
    };
    Ok(Blocks(Cursor::default(), make_next, false))
}

fn read(decoder: impl Read) -> Result<Vec<u8>, ResponseError> {
    let mut records = Vec::new();
    decoder.take(MAX_BYTES as u64 + 1).read_to_end(&mut records).map_err(|_| CorruptMessage)?;
    if records.len() > MAX_BYTES { Err(MessageTooLarge) } else { Ok(records) }
}

/// `flate2` would not say where a block ends.
fn gzip(mut bytes: &[u8]) -> Result<Vec<u8>, ResponseError> {
    const FLAGS: u32 = inflate_flags::TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY
        | inflate_flags::TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF;
    let (mut records, mut end, mut blocks) = (vec![0; (4 * bytes.len()).min(MAX_BYTES) + 1], 0, 0);
    // Each member has a header, blocks and a trailer.
    while blocks == 0 || !bytes.is_empty() {
        let header = flate2::bufread::GzDecoder::new(bytes);
        header.header().ok_or(CorruptMessage)?;
        bytes = header.into_inner();
        let (mut inflater, start, mut status) = (DecompressorOxide::new(), end, TINFLStatus::BlockBoundary);
        while status != TINFLStatus::Done {
            let (read, written);
            (status, read, written) =
                inflate::decompress(&mut inflater, bytes, &mut records[start..], end - start, FLAGS);
            (bytes, end) = (&bytes[read..], end + written);
            match status {
                _ if end > MAX_BYTES || blocks == MAX_BLOCKS => return Err(MessageTooLarge),
                TINFLStatus::HasMoreOutput => records.resize((2 * records.len()).min(MAX_BYTES + 1), 0),
                TINFLStatus::BlockBoundary | TINFLStatus::Done => blocks += 1,
                _ => return Err(CorruptMessage),
            }
        }
        let mut crc = flate2::Crc::new();
        crc.update(&records[start..end]);
        if (bytes.try_get_u32_le(), bytes.try_get_u32_le()) != (Ok(crc.sum()), Ok(crc.amount())) {
            return Err(CorruptMessage);
        }
    }
    records.truncate(end);
    Ok(records)
}

/// In one pass, which needs no window of its own to copy out of.
fn unzstd(bytes: &[u8]) -> Result<Vec<u8>, ResponseError> {
    const BLOCK_BYTES: usize = 128 << 10;
    thread_local!(static DECODER: RefCell<DCtx<'static>> = RefCell::new(DCtx::create()));
    let blocks = count_zstd_blocks(bytes).filter(|count| *count > 0).ok_or(CorruptMessage)?;
    if blocks > MAX_BLOCKS {
        return Err(MessageTooLarge);
    }
    let mut records = Vec::with_capacity(MAX_BYTES.min(blocks * BLOCK_BYTES));
    match DECODER.with_borrow_mut(|decoder| decoder.decompress(&mut records, bytes)) {
        Ok(_) => Ok(records),
        Err(code) if code.wrapping_neg() == ZSTD_error_dstSize_tooSmall as usize => Err(MessageTooLarge),
        Err(_) => Err(CorruptMessage),
    }
}

/// By their headers, as in RFC 8878. It stops once there are too many.
fn count_zstd_blocks(mut bytes: &[u8]) -> Option<usize> {
    const SKIPPABLE_MAGIC: u32 = 0x184d_2a50;
    const REPEATED_BYTE: u64 = 1;
    let mut blocks = 0;
    while !bytes.is_empty() && blocks <= MAX_BLOCKS {
        if bytes.try_get_u32_le().ok()? & !15 == SKIPPABLE_MAGIC {
            let length = bytes.try_get_u32_le().ok()?;
            (bytes, blocks) = (bytes.get(length as usize..)?, blocks + 1);
            continue;
        }
        let flags = usize::from(bytes.try_get_u8().ok()?);
        let (single_segment, checksum_bytes) = (flags >> 5 & 1, flags & 4);
        let (window, dictionary, size) =
            (1 - single_segment, [0, 1, 2, 4][flags & 3], [single_segment, 2, 4, 8][flags >> 6]);
        bytes = bytes.get(window + dictionary + size..)?;
        let mut is_last = false;
        while !is_last {
            let header = bytes.try_get_uint_le(3).ok()?;
            let length = if header >> 1 & 3 == REPEATED_BYTE { 1 } else { header >> 3 };
            (bytes, blocks, is_last) = (bytes.get(length as usize..)?, blocks + 1, header & 1 == 1);
        }
        bytes = bytes.get(checksum_bytes..)?;
    }
    Some(blocks)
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
