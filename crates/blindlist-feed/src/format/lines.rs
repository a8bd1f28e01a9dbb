//! Reads line-oriented formats in blocks, which are split into lines on the worker threads.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use super::{json, plain_text};
use crate::collector::Collector;
use crate::entry::{EntryBuffer, Position};
use crate::input::{count_newlines, read_up_to};
use crate::location::trim_padding;
use crate::{FeedFormat, MAX_LINE_BYTES, RefusalReason, SkipReason};

const BLOCK_BYTES: usize = 64 << 10;

/// Whole lines. Only the last block of a file may lack the final newline.
struct Block {
    first_line: u64,
    bytes: Vec<u8>,
}

pub(super) fn parse_lines(
    text: impl Read,
    file: &Path,
    format: FeedFormat,
    collector: &mut Collector<'_>,
) -> Result<(), RefusalReason> {
    let parse_item = |block: &Block, buffer: &mut EntryBuffer<'_>| parse_block(block, format, buffer);
    let mut collector = collector.start_file(file, format, &parse_item);
    let mut text = BufReader::new(text);
    let mut first_line = 1;
    loop {
        let mut bytes = read_up_to(&mut text, BLOCK_BYTES)?;
        if bytes.is_empty() {
            return collector.finish_file();
        }
        let last_line = first_line + count_newlines(&bytes);
        let last_line_start = bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1);
        text.by_ref().take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut bytes)?;
        let byte_count = bytes.len();
        if byte_count - last_line_start > MAX_LINE_BYTES || byte_count == BLOCK_BYTES + MAX_LINE_BYTES {
            return Err(RefusalReason::LineTooLong { line: last_line });
        }
        collector.push_item(Block { first_line, bytes }, byte_count)?;
        first_line = last_line + 1;
    }
}

fn parse_block(block: &Block, format: FeedFormat, buffer: &mut EntryBuffer<'_>) {
    for (line, bytes) in (block.first_line..).zip(block.bytes.split_inclusive(|&byte| byte == b'\n')) {
        buffer.position = Position::at_line(line);
        let result = parse_line(bytes, format, buffer);
        if result.is_err() && !bytes.ends_with(b"\n") && json::is_truncated_object(bytes) {
            buffer.refuse_import(RefusalReason::Truncated { line });
        }
        buffer.record_result(result);
    }
}

fn parse_line(bytes: &[u8], format: FeedFormat, buffer: &mut EntryBuffer<'_>) -> Result<(), SkipReason> {
    let line = match str::from_utf8(bytes) {
        Ok(line) => trim_padding(line),
        // Invalid bytes are harmless in a comment.
        Err(error) => {
            let valid_text = str::from_utf8(&bytes[..error.valid_up_to()]).map_or("", trim_padding);
            if !valid_text.contains('#') && !valid_text.starts_with('!') {
                return Err(SkipReason::InvalidUtf8);
            }
            valid_text
        }
    };
    if line.is_empty() || line.starts_with(['#', '!']) {
        Ok(())
    } else if format == FeedFormat::Jsonl || line.starts_with('{') {
        json::parse_object(line, buffer)
    } else {
        plain_text::parse_line(line, format, buffer)
    }
}
