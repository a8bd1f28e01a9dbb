//! How a file ends. A transfer that stops within a line leaves a prefix of it, which is often another valid entry.

use std::io::{self, Read};

use crate::FeedFormat;
use crate::input::count_newlines;

/// The last valid entry of a file, in input order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastEntry {
    /// The hash of its expression.
    pub hash: [u8; 32],
    /// The line on which it starts, from 1.
    pub line: u64,
}

/// A last line that is not blank and has no line terminator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnterminatedLine {
    /// The line number, from 1.
    pub line: u64,
    /// Whether the syntax shows that the line is complete, as the closing brace of a JSON object does.
    pub is_delimited: bool,
    /// The hash of the line's last entry, if it has one.
    pub entry_hash: Option<[u8; 32]>,
    /// The size of the decoded text before the line.
    pub(crate) text_offset: u64,
}

/// Tracks the last line of the text that is read through it.
pub(crate) struct LastLineTracker<Reader> {
    reader: Reader,
    byte_count: u64,
    newline_count: u64,
    line_offset: u64,
    is_line_blank: bool,
}

impl<Reader> LastLineTracker<Reader> {
    pub fn new(reader: Reader) -> Self {
        Self { reader, byte_count: 0, newline_count: 0, line_offset: 0, is_line_blank: true }
    }

    /// Returns `None` for a JSON document, whose parser detects every truncation.
    pub fn find_unterminated_line(
        &self,
        format: FeedFormat,
        last_entry: Option<LastEntry>,
    ) -> Option<UnterminatedLine> {
        let line = self.newline_count + 1;
        let entry_hash = last_entry.filter(|entry| entry.line == line).map(|entry| entry.hash);
        let is_document = matches!(format, FeedFormat::JsonArray | FeedFormat::JsonObject);
        let is_delimited = format == FeedFormat::Jsonl && entry_hash.is_some();
        let text_offset = self.line_offset;
        (!is_document && !self.is_line_blank).then_some(UnterminatedLine {
            line,
            is_delimited,
            entry_hash,
            text_offset,
        })
    }
}

impl<Reader: Read> Read for LastLineTracker<Reader> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(buffer)?;
        let mut last_line = &buffer[..length];
        if let Some(index) = last_line.iter().rposition(|&byte| byte == b'\n') {
            self.newline_count += count_newlines(last_line);
            self.line_offset = self.byte_count + index as u64 + 1;
            self.is_line_blank = true;
            last_line = &last_line[index + 1..];
        }
        self.is_line_blank &= last_line.trim_ascii().is_empty();
        self.byte_count += length as u64;
        Ok(length)
    }
}
