//! A batch that is too large to be stored at once, as a run of smaller ones.
//!
//! Java fills a batch by its compressed size. Told that one is too large, it splits it and sends it again, behind later ones.

use std::io::Read;

use kafka_protocol::ResponseError::{self, CorruptMessage, InvalidRecord, MessageTooLarge};

use super::Batch;
use super::compression::{decompress, reader};
use super::decode::field;

/// Once it is stored, which adds up to so much to each record.
const PIECE_BYTES: usize = 3 << 20;
const RECORD_BYTES: usize = 32;
/// Of all of a batch's pieces.
const MAX_BYTES: usize = 64 << 20;

/// It holds about one piece at a time.
pub(crate) struct Pieces<'a> {
    whole: Batch<'a>,
    reader: Box<dyn Read + Send + 'a>,
    read: Vec<u8>,
    /// How much of that was the last piece.
    given: usize,
    bytes_left: usize,
    records_left: i32,
}

impl<'a> Batch<'a> {
    pub fn needs_pieces(&self) -> bool {
        match decompress(self.codec, self.records) {
            Ok(records) => records.len() + RECORD_BYTES * self.count as usize > PIECE_BYTES,
            Err(error) => error == MessageTooLarge,
        }
    }

    pub fn pieces(&self) -> Result<Pieces<'a>, ResponseError> {
        let reader = reader(self.codec, self.records)?;
        Ok(Pieces {
            whole: *self,
            reader,
            read: Vec::new(),
            given: 0,
            bytes_left: MAX_BYTES,
            records_left: self.count,
        })
    }
}

impl Pieces<'_> {
    pub fn has_more(&self) -> bool {
        self.records_left > 0
    }

    pub fn next_piece(&mut self) -> Result<Batch<'_>, ResponseError> {
        self.read.drain(..self.given);
        let wanted = (PIECE_BYTES + 1 - self.read.len()) as u64;
        self.reader.by_ref().take(wanted).read_to_end(&mut self.read).map_err(|_| CorruptMessage)?;
        let (mut rest, mut count) = (&self.read[..], 0);
        self.given = 0;
        while count < self.records_left
            && field(&mut rest).is_some()
            && self.read.len() - rest.len() + RECORD_BYTES * (count as usize + 1) <= PIECE_BYTES
        {
            (self.given, count) = (self.read.len() - rest.len(), count + 1);
        }
        self.records_left -= count;
        self.bytes_left =
            self.bytes_left.checked_sub(self.given + RECORD_BYTES * count as usize).ok_or(MessageTooLarge)?;
        match count {
            0 if self.read.len() + RECORD_BYTES > PIECE_BYTES => Err(MessageTooLarge),
            0 => Err(InvalidRecord),
            _ if !self.has_more() && self.given < self.read.len() => Err(InvalidRecord),
            _ => Ok(Batch { count, codec: 0, records: &self.read[..self.given], ..self.whole }),
        }
    }
}
