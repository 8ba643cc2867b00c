//! Turns bytes into UTF-8, and that into lines.

use std::io::{self, BufRead, Read};

use encoding_rs::{Decoder, DecoderResult, UTF_8};
use tidelog_protocol::MAX_VALUE_BYTES;

/// JSON can spend six bytes on each byte of a value. Anything longer is skipped without being kept.
pub const MAX_LINE_BYTES: usize = 8 * MAX_VALUE_BYTES;
pub const READ_BYTES: usize = 256 << 10;
pub const NOT_TEXT: &str = "is not UTF-8 text, nor UTF-16 with a byte-order mark, or it has a NUL: save the file as UTF-8, \
    and give bytes that are not text as `key_base64` or `value_base64`";

/// Whether [`Decoded`] bytes were all text.
pub fn is_text(bytes: &[u8]) -> bool {
    memchr::memchr(0, bytes).is_none()
}

/// Files that are joined keep their byte-order marks, and MS-DOS ends a file with Ctrl-Z.
pub fn without_marks(line: &[u8]) -> &[u8] {
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    if line == b"\x1a" { b"" } else { line }
}

/// The input as UTF-8, with a NUL in place of whatever cannot be decoded. It never waits for more input than one read's.
pub struct Decoded<R> {
    input: R,
    /// Absent after the input's end.
    decoder: Option<Decoder>,
    text: Vec<u8>,
    unread: std::ops::Range<usize>,
}

impl<R: BufRead> Decoded<R> {
    pub fn new(input: R) -> Self {
        Self { input, decoder: Some(UTF_8.new_decoder()), text: Vec::new(), unread: 0..0 }
    }
}

impl<R: BufRead> BufRead for Decoded<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.unread.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let bytes = self.input.fill_buf()?;
            let most = decoder.max_utf8_buffer_length_without_replacement(bytes.len());
            let room = most.map_or(READ_BYTES, |most| most.min(READ_BYTES));
            self.text.resize(self.text.len().max(room + 1), 0);
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, &mut self.text[..room], bytes.is_empty());
            self.text[written] = 0;
            self.unread = 0..written + usize::from(matches!(result, DecoderResult::Malformed(..)));
            self.decoder.take_if(|_| bytes.is_empty());
            self.input.consume(read);
        }
        Ok(&self.text[self.unread.clone()])
    }

    fn consume(&mut self, count: usize) {
        self.unread.start += count;
    }
}

impl<R: BufRead> Read for Decoded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(buffer).inspect(|count| self.consume(*count))
    }
}

/// Reads a line at a time, and looks no further than its end.
pub struct Lines<R> {
    input: R,
    splits_at_cr: bool,
    /// The present line, with the byte that ended it.
    raw: Vec<u8>,
    is_ended: bool,
    count: u64,
    has_seen_lf: bool,
    has_seen_lone_cr: bool,
}

impl<R: BufRead> Lines<R> {
    pub fn new(input: R, splits_at_cr: bool) -> Self {
        let (raw, count, has_seen_lf, has_seen_lone_cr) = Default::default();
        Self { input, splits_at_cr, raw, is_ended: true, count, has_seen_lf, has_seen_lone_cr }
    }

    /// Moves to the next line, and gives its number, from 0.
    pub fn advance(&mut self) -> io::Result<Option<u64>> {
        while self.is_too_long() {
            self.read_piece()?;
        }
        let mut follows_cr = self.raw.ends_with(b"\r");
        if follows_cr && self.input.fill_buf()?.starts_with(b"\n") {
            self.input.consume(1);
            (follows_cr, self.has_seen_lf) = (false, true);
        }
        self.read_piece()?;
        self.has_seen_lf |= self.raw.ends_with(b"\n");
        self.has_seen_lone_cr |= follows_cr && !self.line().is_empty();
        self.count += 1;
        Ok((!self.raw.is_empty()).then_some(self.count - 1))
    }

    /// The present line without its end, or only its start if it is too long.
    pub fn line(&self) -> &[u8] {
        without_marks(&self.raw[..self.raw.len() - usize::from(self.is_ended)])
    }

    pub fn is_too_long(&self) -> bool {
        !self.is_ended && self.raw.len() == MAX_LINE_BYTES
    }

    pub fn ends_in_lf(&self) -> bool {
        self.raw.ends_with(b"\n")
    }

    /// If so, a CR may as well have been part of a value.
    pub fn has_mixed_ends(&self) -> bool {
        self.has_seen_lf && self.has_seen_lone_cr
    }

    /// The input from the start of the present line on. Earlier lines are left empty, so that another parser counts alike.
    pub fn into_rest(self) -> impl BufRead {
        let line = without_marks(&self.raw).to_vec();
        io::BufReader::new(io::repeat(b'\n').take(self.count - 1))
            .chain(io::Cursor::new(line))
            .chain(self.input)
    }

    fn read_piece(&mut self) -> io::Result<()> {
        self.raw.clear();
        self.is_ended = false;
        while !self.is_ended && self.raw.len() < MAX_LINE_BYTES {
            let text = self.input.fill_buf()?;
            let text = &text[..text.len().min(MAX_LINE_BYTES - self.raw.len())];
            if text.is_empty() {
                break;
            }
            let end = memchr::memchr2(b'\n', if self.splits_at_cr { b'\r' } else { b'\n' }, text);
            let taken = end.map_or(text.len(), |end| end + 1);
            self.raw.extend_from_slice(&text[..taken]);
            self.input.consume(taken);
            self.is_ended = end.is_some();
        }
        Ok(())
    }
}
