//! Delimited columns: the exports of feeds and spreadsheets.

mod header;
mod padding;

use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use csv::{ByteRecord, ReaderBuilder};

pub(super) use self::header::Header;
use self::padding::PaddingRemover;
use super::object::Parent;
use super::table::{Cell, ColumnLayout, MAX_COLUMN_COUNT, Role, SAMPLE_ROW_COUNT};
use crate::collector::Collector;
use crate::entry::Position;
use crate::entry_buffer::EntryBuffer;
use crate::error::quote_names;
use crate::input::{RecordLimiter, count_newlines};
use crate::location::{remove_quotes, trim_padding};
use crate::{FeedFormat, RefusalReason, SkipReason};

const DELIMITERS: [u8; 4] = *b",;\t|";

/// The values of formulas that have failed. At the start of a record they are no comment.
const SPREADSHEET_ERRORS: [&str; 7] = ["#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!"];

/// Appended to the input. The CSV parser accepts an unclosed quote; this line is then not a record of its own.
const SENTINEL_LINE: &[u8] = b"\n\xffend\n";

fn configure_reader(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter);
    builder
}

/// A spreadsheet writes a blank row as delimiters only, and may quote a comment.
pub(super) fn is_blank_or_comment(line: &str) -> bool {
    let mut bytes = trim_padding(line).bytes();
    bytes.find(|byte| !DELIMITERS.contains(byte) && !b"\" ".contains(byte)).is_none_or(|byte| byte == b'#')
}

/// A line number with its record, or with `None` for a line above the header.
type Row = (u64, Option<ByteRecord>);

pub(super) fn parse_records(
    text: impl Read,
    file: &Path,
    header: &Header,
    collector: &mut Collector<'_>,
) -> Result<(), RefusalReason> {
    let (names, options) = (header.names.clone(), collector.options);
    let mut collector = collector.start_file(file, FeedFormat::Csv, move |rows: &[Row]| {
        let records = rows.iter().filter_map(|(_, record)| record.as_ref()).take(SAMPLE_ROW_COUNT);
        let sample: Vec<_> = records.flat_map(|record| split_cells(record, &names)).collect();
        let layout = ColumnLayout::new(FeedFormat::Csv, options, &names, &sample)
            .map_err(|reason| add_possible_names(reason, header))?;
        Ok(move |(line, record): &Row, buffer: &mut EntryBuffer| {
            buffer.position = Position::at_line(*line);
            let record = record.as_ref().ok_or(SkipReason::AboveHeader);
            let result = record.and_then(|record| parse_record(record, &names, &layout, buffer));
            buffer.record_result(result);
        })
    });
    let limiter = RecordLimiter::default();
    limiter.start_record(header.line);
    let mut text = BufReader::new(limiter.wrap_reader(text));
    for line in 1..=header.line {
        let mut bytes = Vec::new();
        text.read_until(b'\n', &mut bytes)?;
        if line < header.line && !is_blank_or_comment(&String::from_utf8_lossy(&bytes)) {
            collector.push_item((line, None), 0)?;
        }
    }

    limiter.start_record(header.line + 1);
    let mut reader = configure_reader(header.delimiter)
        .from_reader(PaddingRemover::new(text, header.delimiter).chain(SENTINEL_LINE));
    let mut record = ByteRecord::new();
    let mut line = header.line;
    let mut is_previous_record_short = false;
    while reader.read_byte_record(&mut record).map_err(convert_error)? {
        if record.as_slice() == SENTINEL_LINE.trim_ascii() && reader.get_ref().get_ref().1.is_empty() {
            return collector.finish_file();
        }
        // The position before a read ignores skipped blank lines, so count back from the position after it.
        let next_line = header.line + reader.position().line();
        line = next_line.saturating_sub(1 + count_newlines(record.as_slice()));
        if record.as_slice().ends_with(SENTINEL_LINE) {
            return Err(RefusalReason::Truncated { line: line + 1 });
        }
        // A file that stops inside an unquoted field ends in a short record without a newline.
        let is_short = record.len() < header.names.len();
        let is_unterminated = next_line > limiter.newline_count.get() + 1;
        limiter.start_record(next_line);
        if is_ignored(&record) {
            continue;
        } else if is_short && is_unterminated && !is_previous_record_short {
            return Err(RefusalReason::Truncated { line });
        }
        is_previous_record_short = is_short && record.len() > header.location_index + 1;
        let byte_count = record.as_slice().len() + size_of::<usize>() * record.len();
        collector.push_item((line, Some(record.clone())), byte_count)?;
    }
    Err(RefusalReason::Truncated { line })
}

/// Adds the line that may name the numbered columns of a refused table.
fn add_possible_names(mut reason: RefusalReason, header: &Header) -> RefusalReason {
    if let (RefusalReason::AmbiguousTable { columns, .. }, Some(names)) = (&mut reason, &header.possible_names) {
        *columns = format!("{columns}, below {}, which is a comment or has too few fields", quote_names(names));
    }
    reason
}

fn convert_error(error: csv::Error) -> RefusalReason {
    match error.into_kind() {
        csv::ErrorKind::Io(error) => error.into(),
        kind => RefusalReason::Io(io::Error::other(format!("{kind:?}"))),
    }
}

/// Returns whether `record` is a blank row or a comment.
fn is_ignored(record: &ByteRecord) -> bool {
    let is_error_value = |field: &[u8]| SPREADSHEET_ERRORS.iter().any(|error| field == error.as_bytes());
    record
        .as_slice()
        .trim_ascii()
        .first()
        .is_none_or(|&byte| byte == b'#' && !record.iter().take(1).any(is_error_value))
}

fn split_cells<'a>(record: &'a ByteRecord, names: &'a [String]) -> Result<Vec<Cell<'a>>, SkipReason> {
    if record.iter().skip(names.len()).any(|field| !field.trim_ascii().is_empty()) {
        return Err(SkipReason::TooManyFields);
    }
    let decode_value = |bytes| match str::from_utf8(bytes) {
        // A spreadsheet that saves a ThreatFox file keeps the quotes after the padding as text.
        Ok(value) if value.starts_with(char::is_whitespace) => {
            remove_quotes(trim_padding(value)).map_or(trim_padding(value).into(), Cow::Owned)
        }
        Ok(value) => trim_padding(value).into(),
        Err(_) => String::from_utf8_lossy(bytes),
    };
    Ok(names.iter().map(Cow::from).zip(record.iter().map(decode_value)).collect())
}

fn parse_record(
    record: &ByteRecord,
    names: &[String],
    layout: &ColumnLayout,
    buffer: &mut EntryBuffer,
) -> Result<(), SkipReason> {
    let mut cells = split_cells(record, names)?;
    for (index, name) in names.iter().enumerate().skip(cells.len()).take(MAX_COLUMN_COUNT) {
        // A record that ends before its URL or path would list the whole host.
        if matches!(layout.get_role(index, name), Role::Url | Role::Path) {
            return Err(SkipReason::MissingUrl);
        }
        cells.push((name.into(), "".into()));
    }
    buffer.extra_line_count = count_newlines(record.as_slice());
    let result = layout.add_row(&cells, Parent::NONE, buffer);
    // A short record without a location is prose, and a full one is a row about something else.
    if result == Err(SkipReason::EmptyUrl) && record.len() < names.len() { Err(SkipReason::MissingUrl) } else { result }
}
