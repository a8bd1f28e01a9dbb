//! Delimited columns with a header: URLhaus, PhishTank, ThreatFox, MISP and spreadsheet exports.

mod padding;

use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use csv::{ByteRecord, ReaderBuilder, StringRecord};

use self::padding::PaddingRemover;
use super::record::{Field, Record};
use crate::collector::Collector;
use crate::entry::{EntryBuffer, Position};
use crate::input::{RecordLimiter, count_newlines};
use crate::location::{remove_quotes, trim_padding};
use crate::{FeedFormat, ImportMode, RefusalReason, SkipReason};

pub(super) const DELIMITERS: [u8; 4] = *b",;\t|";

/// Appended to the input. The CSV parser accepts an unclosed quote; this line is then not a record of its own.
const SENTINEL_LINE: &[u8] = b"\n\xffend\n";

/// The position and the columns of a header.
#[derive(Clone)]
pub(super) struct Header {
    line: u64,
    delimiter: u8,
    columns: Vec<Option<Field>>,
}

impl Header {
    /// Parses `text`, which may be a comment, if it names a location column among other columns.
    pub fn parse(text: &str, line: u64) -> Option<Self> {
        let text = Some(text.trim_start_matches(['#', ' '])).filter(|text| !text.contains("://"))?;
        DELIMITERS.into_iter().find_map(|delimiter| {
            let columns: Vec<_> = split_record(text, delimiter)?.iter().map(Field::from_name).collect();
            let has_type = columns.contains(&Some(Field::Type));
            let has_location =
                columns.iter().flatten().any(|&field| field.is_location() && (field != Field::Value || has_type));
            (has_location && columns.len() > 1).then_some(Self { line, delimiter, columns })
        })
    }

    /// Returns a commented header with the delimiter of the record `text`, or `None` if the comment is prose. A
    /// spreadsheet that changes the delimiter leaves a commented header as it was.
    pub fn fit_to_record(&self, text: &str) -> Option<Self> {
        let is_fitting =
            |&delimiter: &u8| split_record(text, delimiter).is_some_and(|record| record.len() == self.columns.len());
        let delimiter = std::iter::once(self.delimiter).chain(DELIMITERS).find(is_fitting)?;
        Some(Self { delimiter, ..self.clone() })
    }
}

fn split_record(text: &str, delimiter: u8) -> Option<StringRecord> {
    if !text.as_bytes().contains(&delimiter) {
        return None;
    }
    configure_reader(delimiter).from_reader(PaddingRemover::new(text.as_bytes(), delimiter)).into_records().next()?.ok()
}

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
    let columns = header.columns.clone();
    let parse_row = move |(line, record): &Row, buffer: &mut EntryBuffer| {
        buffer.position = Position::at_line(*line);
        let result =
            record.as_ref().map_or(Err(SkipReason::AboveHeader), |record| parse_record(record, &columns, buffer));
        buffer.record_result(result);
    };
    let mut collector = collector.start_file(file, FeedFormat::Csv, parse_row);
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
        .comment(Some(b'#'))
        .from_reader(PaddingRemover::new(text, header.delimiter).chain(SENTINEL_LINE));
    let location_index = header.columns.iter().position(|field| field.is_some_and(Field::is_location)).unwrap_or(0);
    let mut record = ByteRecord::new();
    let mut line = header.line;
    let mut is_previous_record_short = false;
    while reader.read_byte_record(&mut record).map_err(convert_error)? {
        if record.as_slice() == SENTINEL_LINE.trim_ascii() && reader.get_ref().get_ref().1.is_empty() {
            return collector.finish_file();
        }
        // The position before a read ignores skipped comments, so count back from the position after it.
        let next_line = header.line + reader.position().line();
        line = next_line.saturating_sub(1 + count_newlines(record.as_slice()));
        if record.as_slice().ends_with(SENTINEL_LINE) {
            return Err(RefusalReason::Truncated { line: line + 1 });
        }
        // A file that stops inside an unquoted field ends in a short record without a newline.
        let is_short = record.len() < header.columns.len();
        let is_unterminated = next_line > limiter.newline_count.get() + 1;
        if is_short && is_unterminated && !is_previous_record_short && !is_ignored(&record) {
            return Err(RefusalReason::Truncated { line });
        }
        is_previous_record_short = is_short && record.len() > location_index + 1;
        limiter.start_record(next_line);
        collector
            .push_item((line, Some(record.clone())), record.as_slice().len() + size_of::<usize>() * record.len())?;
    }
    Err(RefusalReason::Truncated { line })
}

fn convert_error(error: csv::Error) -> RefusalReason {
    match error.into_kind() {
        csv::ErrorKind::Io(error) => error.into(),
        kind => RefusalReason::Io(io::Error::other(format!("{kind:?}"))),
    }
}

/// Returns whether `record` is a blank row or a quoted comment.
fn is_ignored(record: &ByteRecord) -> bool {
    record.as_slice().trim_ascii().first().is_none_or(|&byte| byte == b'#')
}

fn parse_record(record: &ByteRecord, columns: &[Option<Field>], buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
    if is_ignored(record) {
        return Ok(());
    }
    if record.iter().skip(columns.len()).any(|field| !field.trim_ascii().is_empty()) {
        return Err(SkipReason::TooManyFields);
    }
    let mut values = Vec::with_capacity(record.len());
    for (&field, bytes) in columns.iter().zip(record) {
        let value = match String::from_utf8_lossy(bytes) {
            // A spreadsheet that saves a ThreatFox file keeps the quotes after the padding as text.
            Cow::Borrowed(value) if value.starts_with(char::is_whitespace) => {
                remove_quotes(trim_padding(value)).map_or(trim_padding(value).into(), Cow::Owned)
            }
            Cow::Borrowed(value) => trim_padding(value).into(),
            _ if field.is_some_and(|field| field.is_location() || field == Field::Path) => {
                return Err(SkipReason::InvalidUtf8);
            }
            value => value,
        };
        values.push((field, value));
    }
    // A record that ends before its path would list the whole host.
    if columns[values.len()..].contains(&Some(Field::Path)) {
        return Err(SkipReason::MissingUrl);
    }
    // A delete under a misnamed `op` column must not list the URL that it was meant to remove.
    let may_be_delete = buffer.options.mode == ImportMode::Update && !columns.contains(&Some(Field::Operation));
    if may_be_delete && values.iter().any(|(_, value)| value.eq_ignore_ascii_case("delete")) {
        return Err(SkipReason::InvalidOperation);
    }
    Record::new(values).add_entries(buffer)
}
