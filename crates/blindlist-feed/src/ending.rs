//! How a file ends. A transfer that stops within a line leaves a prefix of it, which is often another valid entry.

use std::io::{self, Read};

use crate::entry_buffer::RowHashes;
use crate::input::count_newlines;
use crate::{FeedFormat, FileSummary, UnterminatedLastLine};

/// The bytes at the end of a file in which a trailer must lie.
const TAIL_BYTES: usize = 256;

/// The words of a trailer, as in `# END 2 entries` (Feodo Tracker) and `# Number of entries: 2` (ThreatFox, URLhaus).
const TRAILER_WORDS: [&str; 8] = ["end", "number", "of", "entries", "rows", "records", "total", "count"];

/// Tracks the last line of the text that is read through it.
pub(crate) struct LastLineTracker<Reader> {
    reader: Reader,
    newline_count: u64,
    is_line_blank: bool,
    /// The last [`TAIL_BYTES`] of the text.
    tail: Vec<u8>,
}

impl<Reader> LastLineTracker<Reader> {
    pub fn new(reader: Reader) -> Self {
        Self { reader, newline_count: 0, is_line_blank: true, tail: Vec::new() }
    }

    /// Returns the number of entries that a comment in the last line states.
    pub fn parse_trailer(&self) -> Option<u64> {
        let tail = String::from_utf8_lossy(&self.tail).to_ascii_lowercase();
        let comment = tail.trim_end().lines().next_back()?.trim_start_matches('"').strip_prefix(['#', '!', ';'])?;
        let words = comment.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
        let (keywords, numbers): (Vec<_>, Vec<_>) = words.partition(|word| TRAILER_WORDS.contains(word));
        if let ([_, ..], [number]) = (&keywords[..], &numbers[..]) { number.parse().ok() } else { None }
    }

    /// Completes the `ending` of `summary`, after the whole text is read. A valid gzip stream
    /// proves nothing, since truncated text can be compressed.
    pub fn describe_ending(&self, summary: &mut FileSummary, last_row: &RowHashes) {
        let stated_count = self.parse_trailer();
        let counts = [summary.row_count, summary.entry_count + summary.skipped_count];
        let (ending, line) = (&mut summary.ending, self.newline_count + 1);
        ending.has_trailer = stated_count.is_some_and(|count| counts.contains(&count));
        ending.lacks_trailer &= stated_count.is_none();
        ending.is_json_document = summary.format == FeedFormat::Json && !ending.lacks_trailer;
        ending.ends_with_newline = self.is_line_blank;
        let hashes = if last_row.end_line == line { last_row.hashes.clone() } else { Vec::new() };
        let is_delimited =
            summary.format == FeedFormat::Json || (summary.format == FeedFormat::Jsonl && !hashes.is_empty());
        if !(ending.ends_with_newline || ending.has_trailer || is_delimited) {
            ending.unterminated_line = Some(UnterminatedLastLine { line, exclusive_hashes: hashes });
        }
    }
}

impl<Reader: Read> Read for LastLineTracker<Reader> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(buffer)?;
        self.tail.extend(&buffer[length.saturating_sub(TAIL_BYTES)..length]);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        let mut last_line = &buffer[..length];
        if let Some(index) = last_line.iter().rposition(|&byte| byte == b'\n') {
            self.newline_count += count_newlines(last_line);
            self.is_line_blank = true;
            last_line = &last_line[index + 1..];
        }
        self.is_line_blank &= last_line.trim_ascii().is_empty();
        Ok(length)
    }
}
