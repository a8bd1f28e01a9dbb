//! Reads line-oriented formats in blocks, which are split into lines on the worker threads.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use super::adblock::Preprocessor;
use super::object::{ObjectParser, Parent};
use super::{adblock, is_comment, json, plain_text};
use crate::collector::Collector;
use crate::entry::Position;
use crate::entry_buffer::EntryBuffer;
use crate::headings::Spacing;
use crate::input::{count_newlines, read_up_to};
use crate::location::{contains_any, has_prefix, is_ip_address, trim_padding};
use crate::{FeedFormat, MAX_LINE_BYTES, RefusalReason, SkipReason};

const BLOCK_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
pub(super) enum LineSyntax {
    Jsonl,
    Adblock { has_header: bool },
    PlainText { has_title: bool },
}

/// Whole lines. Only the last block of a file may lack the final newline.
struct Block {
    first_line: u64,
    /// The state before the first line.
    preprocessor: Preprocessor,
    spacing: Spacing,
    bytes: Vec<u8>,
}

pub(super) fn parse_lines(
    text: impl Read,
    file: &Path,
    syntax: LineSyntax,
    collector: &mut Collector<'_>,
) -> Result<(), RefusalReason> {
    let format = match syntax {
        LineSyntax::Jsonl => FeedFormat::Jsonl,
        LineSyntax::Adblock { .. } => FeedFormat::Adblock,
        LineSyntax::PlainText { .. } => FeedFormat::Plain,
    };
    let options = collector.options;
    let mut collector = collector.start_file(file, format, move |blocks: &[Block]| {
        let blocks = if format == FeedFormat::Jsonl { blocks } else { &[] };
        let lines = blocks.iter().flat_map(|block| block.bytes.split(|&byte| byte == b'\n')).flat_map(str::from_utf8);
        let parser = ObjectParser::new(format, options, lines.map(|line| (trim_padding(line), Parent::NONE)))?;
        Ok(move |block: &Block, buffer: &mut EntryBuffer| parse_block(block, syntax, &parser, buffer))
    });
    collector.has_title = matches!(syntax, LineSyntax::PlainText { has_title: true });
    let mut text = BufReader::new(text);
    let mut first_line = 1;
    let (mut preprocessor, mut spacing) = (Preprocessor::default(), Spacing::FILE_START);
    loop {
        let mut bytes = read_up_to(&mut text, BLOCK_BYTES)?;
        if bytes.is_empty() {
            return if preprocessor.is_disabled() {
                Err(RefusalReason::UnclosedDirective)
            } else {
                collector.finish_file()
            };
        }
        let last_line = first_line + count_newlines(&bytes);
        let last_line_start = bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1);
        text.by_ref().take(MAX_LINE_BYTES as u64).read_until(b'\n', &mut bytes)?;
        let byte_count = bytes.len();
        if byte_count - last_line_start > MAX_LINE_BYTES || byte_count == BLOCK_BYTES + MAX_LINE_BYTES {
            return Err(RefusalReason::LineTooLong { line: last_line });
        }
        let block = Block { first_line, preprocessor, spacing, bytes };
        spacing = spacing.pass_block(&block.bytes);
        if block.bytes.contains(&b'!') && block.bytes.contains(&b'#') {
            block.bytes.split(|&byte| byte == b'\n').for_each(|line| preprocessor.process_line(line));
        }
        collector.push_item(block, byte_count)?;
        first_line = last_line + 1;
    }
}

fn parse_block(block: &Block, syntax: LineSyntax, parser: &ObjectParser, buffer: &mut EntryBuffer) {
    let (mut preprocessor, mut spacing) = (block.preprocessor, block.spacing);
    for (line, bytes) in (block.first_line..).zip(block.bytes.split_inclusive(|&byte| byte == b'\n')) {
        buffer.position = Position::at_line(line);
        preprocessor.process_line(bytes);
        if preprocessor.is_disabled() && !is_comment(trim_padding(&String::from_utf8_lossy(bytes))) {
            buffer.record_result(Err(SkipReason::UnsupportedRule));
            continue;
        }
        let result = parse_line(bytes, syntax, parser, buffer);
        if result.is_err() && !bytes.ends_with(b"\n") && json::is_truncated_object(bytes) {
            buffer.refuse_import(RefusalReason::Truncated { line });
        }
        if result.is_err_and(SkipReason::is_unreadable) && matches!(syntax, LineSyntax::PlainText { .. }) {
            plain_text::record_heading(trim_padding(&String::from_utf8_lossy(bytes)), spacing, buffer);
        }
        spacing = spacing.pass_line(bytes);
        buffer.record_result(result);
    }
}

fn parse_line(
    bytes: &[u8],
    syntax: LineSyntax,
    parser: &ObjectParser,
    buffer: &mut EntryBuffer,
) -> Result<(), SkipReason> {
    let line = match str::from_utf8(bytes) {
        Ok(line) => trim_padding(line),
        // Invalid bytes are harmless in a comment.
        Err(error) => {
            let valid_text = str::from_utf8(&bytes[..error.valid_up_to()]).map_or("", trim_padding);
            if !valid_text.contains('#') && !valid_text.starts_with(['!', ';']) {
                return Err(SkipReason::InvalidUtf8);
            }
            valid_text
        }
    };
    if line.starts_with('<') && (has_prefix(line, "<!doctype") || has_prefix(line, "<html")) {
        buffer.refuse_import(RefusalReason::Html);
    }
    match syntax {
        _ if is_comment(line) => Ok(()),
        LineSyntax::Jsonl => parser.add_object(line, Parent::NONE, buffer),
        LineSyntax::PlainText { .. } => plain_text::parse_line(line, buffer),
        LineSyntax::Adblock { .. } if adblock::is_header(line) => Ok(()),
        LineSyntax::Adblock { has_header } if is_plain_entry(line, has_header) => plain_text::parse_line(line, buffer),
        LineSyntax::Adblock { .. } => adblock::parse_rule(line, buffer),
    }
}

/// Returns whether `line`, in an Adblock list, is a name or a hosts-file line and not a substring pattern.
///
/// That is uBlock Origin's reading. Below an `[Adblock]` header, `banner.zip` is a pattern.
fn is_plain_entry(line: &str, has_header: bool) -> bool {
    let may_be_name = !has_header && !line.starts_with(['.', '-', '_', '/']);
    !contains_any(line, b"|^$") && ((may_be_name && plain_text::is_entry(line)) || is_ip_address(line))
}
