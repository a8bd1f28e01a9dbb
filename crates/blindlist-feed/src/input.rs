//! Reader adapters that turn a file's bytes into UTF-8 text with LF line endings, within the size limits.

use std::cell::Cell;
use std::io::{self, BufReader, Cursor, Read};
use std::rc::Rc;

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;

use crate::{MAX_COMPRESSION_RATIO, MAX_LINE_BYTES, RefusalReason};

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const READ_BUFFER_BYTES: usize = 256 << 10;

/// Decompressed bytes by which a part of a gzip stream may exceed [`MAX_COMPRESSION_RATIO`].
const MAX_EXPANSION_BURST_BYTES: u64 = 8 << 20;

/// Returns the text of `reader`. Calls `report_bytes` with the size of each read from it.
pub(crate) fn open_text<'a>(
    reader: impl Read + 'a,
    max_file_bytes: u64,
    report_bytes: &'a dyn Fn(u64),
) -> io::Result<impl Read + 'a> {
    let reader = InspectingReader::new(limit_size(reader, max_file_bytes), |bytes: &[u8]| {
        report_bytes(bytes.len() as u64);
        Ok(())
    });
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
    let magic = read_up_to(&mut reader, GZIP_MAGIC.len())?;
    let is_gzip = magic == GZIP_MAGIC;
    let reader = Cursor::new(magic).chain(reader);
    let reader: Box<dyn Read> =
        if is_gzip { Box::new(limit_size(decompress_gzip(reader), max_file_bytes)) } else { Box::new(reader) };
    let reader = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(reader);
    Ok(NewlineNormalizer { reader, follows_carriage_return: false })
}

/// Reads `byte_count` bytes, or fewer at the end of `reader`.
pub(crate) fn read_up_to(reader: impl Read, byte_count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(byte_count);
    reader.take(byte_count as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

pub(crate) fn count_newlines(bytes: &[u8]) -> u64 {
    // serde_json reads a document byte by byte.
    if let [byte] = bytes {
        return u64::from(*byte == b'\n');
    }
    // An 8-bit sum cannot overflow in 128 bytes, and vectorises to one lane per byte.
    bytes.chunks(128).map(|chunk| u64::from(chunk.iter().map(|&byte| u8::from(byte == b'\n')).sum::<u8>())).sum()
}

/// Limits the compression ratio with a token bucket, so that no ordinary prefix makes room for a long repetition.
fn decompress_gzip(reader: impl Read) -> impl Read {
    let token_count = Rc::new(Cell::new(MAX_EXPANSION_BURST_BYTES));
    let shared_count = Rc::clone(&token_count);
    let compressed = InspectingReader::new(reader, move |bytes: &[u8]| {
        shared_count.update(|count| MAX_EXPANSION_BURST_BYTES.min(count + MAX_COMPRESSION_RATIO * bytes.len() as u64));
        Ok(())
    });
    InspectingReader::new(MultiGzDecoder::new(BufReader::new(compressed)), move |bytes: &[u8]| {
        token_count.set(token_count.get().checked_sub(bytes.len() as u64).ok_or(RefusalReason::CompressionRatio)?);
        Ok(())
    })
}

fn limit_size(reader: impl Read, max_file_bytes: u64) -> impl Read {
    let mut remaining_bytes = max_file_bytes;
    InspectingReader::new(reader, move |bytes: &[u8]| {
        remaining_bytes =
            remaining_bytes.checked_sub(bytes.len() as u64).ok_or(RefusalReason::FileTooLarge { max_file_bytes })?;
        Ok(())
    })
}

/// Bounds the bytes that a streaming parser buffers for one record, and counts the newlines that it has read.
#[derive(Default)]
pub(crate) struct RecordLimiter {
    record_bytes: Cell<usize>,
    record_line: Cell<u64>,
    pub newline_count: Cell<u64>,
    pub is_at_end: Cell<bool>,
}

impl RecordLimiter {
    /// Returns `reader`, failing once more than [`MAX_LINE_BYTES`] are read between two calls of `start_record`.
    pub fn wrap_reader(&self, reader: impl Read) -> impl Read {
        InspectingReader::new(reader, |bytes: &[u8]| {
            self.record_bytes.set(self.record_bytes.get() + bytes.len());
            self.newline_count.set(self.newline_count.get() + count_newlines(bytes));
            self.is_at_end.set(bytes.is_empty());
            if self.record_bytes.get() > MAX_LINE_BYTES {
                return Err(RefusalReason::LineTooLong { line: self.record_line.get() });
            }
            Ok(())
        })
    }

    pub fn start_record(&self, line: u64) {
        self.record_bytes.set(0);
        self.record_line.set(line);
    }
}

/// Passes each read's bytes to `inspect`, whose error fails the read.
struct InspectingReader<Reader, Inspect> {
    reader: Reader,
    inspect: Inspect,
}

impl<Reader: Read, Inspect: FnMut(&[u8]) -> Result<(), RefusalReason>> InspectingReader<Reader, Inspect> {
    fn new(reader: Reader, inspect: Inspect) -> Self {
        Self { reader, inspect }
    }
}

impl<Reader: Read, Inspect: FnMut(&[u8]) -> Result<(), RefusalReason>> Read for InspectingReader<Reader, Inspect> {
    // serde_json reads one byte at a time.
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(buffer)?;
        (self.inspect)(&buffer[..length]).map_err(io::Error::other)?;
        Ok(length)
    }
}

/// Replaces CRLF and a lone CR with LF.
struct NewlineNormalizer<Reader> {
    reader: Reader,
    follows_carriage_return: bool,
}

impl<Reader: Read> Read for NewlineNormalizer<Reader> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let length = self.reader.read(buffer)?;
            if length == 0 || !(self.follows_carriage_return || buffer[..length].contains(&b'\r')) {
                return Ok(length);
            }
            let mut output_length = 0;
            for index in 0..length {
                let byte = buffer[index];
                buffer[output_length] = if byte == b'\r' { b'\n' } else { byte };
                output_length += usize::from(!(self.follows_carriage_return && byte == b'\n'));
                self.follows_carriage_return = byte == b'\r';
            }
            // Returning 0 would signal the end of the input.
            if output_length > 0 {
                return Ok(output_length);
            }
        }
    }
}
