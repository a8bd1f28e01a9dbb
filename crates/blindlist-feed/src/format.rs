//! Decides a feed's format once, from its settings or its first lines, and runs its parser.

mod adblock;
mod csv;
mod json;
mod lines;
mod object;
mod plain_text;
mod stix;
mod table;

use std::io::{Cursor, Read};
use std::path::Path;

use self::lines::LineSyntax;
use crate::collector::Collector;
use crate::input::read_up_to;
use crate::location::{has_prefix, trim_padding};
use crate::{FeedFormat, FeedSettings, RefusalReason};

const DETECTION_BYTES: usize = 64 << 10;
const BINARY_DETECTION_BYTES: usize = 512;

/// The name of each resolver format, and the prefixes of its lines.
const RESOLVER_FORMATS: [(&str, &[&str]); 4] = [
    ("dnsmasq", &["address=/", "local=/", "server=/"]),
    ("Unbound", &["local-zone:", "local-data:"]),
    ("BIND", &["zone \""]),
    ("RPZ", &["$TTL", "$ORIGIN"]),
];

/// Text in the banner or header of the ThreatFox and Feodo Tracker exports that end in a trailer.
const TRAILER_MARKERS: [&str; 4] = ["# ThreatFox IOCs", "fk_malware", "c2_status", "# DstIP"];
const MAX_BANNER_LINES: usize = 12;

enum Parser {
    Lines(LineSyntax),
    Csv(csv::Header),
    Json { first_line: u64, root: json::Node },
}

/// Parses `text`, which has LF line endings, into `collector`.
pub(crate) fn parse_feed(mut text: impl Read, file: &Path, collector: &mut Collector<'_>) -> Result<(), RefusalReason> {
    let prefix = read_up_to(&mut text, DETECTION_BYTES)?;
    if is_binary(&prefix) {
        return Err(RefusalReason::NotText);
    }
    let settings = &collector.options.settings;
    let prefix_text = String::from_utf8_lossy(&prefix);
    let text = Cursor::new(&prefix).chain(text);
    match select_parser(&prefix_text, settings)? {
        Parser::Lines(syntax) => lines::parse_lines(text, file, syntax, collector),
        Parser::Csv(header) => csv::parse_records(text, file, &header, collector),
        Parser::Json { first_line, root } => json::parse_document(text, file, first_line, root, collector),
    }?;
    let has_marker = |line: &str| TRAILER_MARKERS.iter().any(|marker| line.contains(marker));
    let needs_trailer = prefix.starts_with(b"#") && prefix_text.lines().take(MAX_BANNER_LINES).any(has_marker);
    if let Some(summary) = collector.files.last_mut().filter(|_| needs_trailer && settings.format.is_none()) {
        summary.ending.lacks_trailer = true;
    }
    Ok(())
}

/// The first line that belongs to a permitted format decides. The lines above it are comments and titles.
fn select_parser(prefix: &str, settings: &FeedSettings) -> Result<Parser, RefusalReason> {
    let format = settings.format.or(settings.array_key.as_ref().map(|_| FeedFormat::Json));
    let is_permitted = |candidate| format.is_none_or(|format| format == candidate);
    let mut commented_header = None;
    let mut has_title = false;
    let mut remainder = prefix;
    for (line, raw_text) in (1..).zip(prefix.split_inclusive('\n')) {
        let text = trim_padding(raw_text);
        let text_to_end = remainder;
        remainder = &remainder[raw_text.len()..];
        let next_line = remainder.lines().next().unwrap_or_default();
        let parse_header = || csv::Header::parse(text, line, next_line, settings.url_column.as_ref());
        if is_comment(text) || csv::is_blank_or_comment(text) {
            if text.trim_start_matches('"').starts_with('#') {
                commented_header = parse_header().or(commented_header);
            }
        } else if is_markup(text) {
            return Err(RefusalReason::Html);
        } else if let Some(format) = find_resolver_format(text).filter(|_| format.is_none()) {
            return Err(RefusalReason::ResolverFormat { format });
        } else if is_permitted(FeedFormat::Json)
            && let Some(root) = json::find_document_root(text_to_end, format.is_some())
        {
            return Ok(Parser::Json { first_line: line, root });
        } else if is_permitted(FeedFormat::Jsonl) && text.starts_with('{') {
            return Ok(Parser::Lines(LineSyntax::Jsonl));
        } else if is_permitted(FeedFormat::Adblock)
            && (format.is_some() || adblock::is_header(text) || adblock::is_rule(text))
        {
            return Ok(Parser::Lines(LineSyntax::Adblock { has_header: adblock::is_header(text) }));
        } else if is_permitted(FeedFormat::Csv)
            && !plain_text::is_hosts_line(text)
            && let Some(header) = parse_header().or_else(|| commented_header.as_ref()?.fit_to_record(raw_text))
        {
            return Ok(Parser::Csv(header));
        } else if plain_text::is_entry(text) {
            break;
        } else {
            has_title |= !plain_text::is_column_name(text);
        }
    }
    let lines = (1..).zip(prefix.lines().map(trim_padding));
    let lines = lines.filter(|(_, text)| !is_comment(text) && !csv::is_blank_or_comment(text));
    let mut rows: Vec<_> = lines.take(table::SAMPLE_ROW_COUNT).collect();
    let min_count = rows.len() / 2;
    let is_table = format == Some(FeedFormat::Csv) || settings.url_column.is_some();
    rows.retain(|(_, text)| is_table || plain_text::may_have_columns(text));
    // A stated column number also splits a list in which only some lines have further columns.
    let has_column_number = settings.url_column.as_ref().is_some_and(|column| column.as_str().parse::<u16>().is_ok());
    let infer_sparse_header = || csv::Header::infer_from_some_rows(&rows).filter(|_| has_column_number);
    match (csv::Header::infer_from_rows(&rows, min_count).or_else(infer_sparse_header), format) {
        (Some(header), None | Some(FeedFormat::Csv)) => Ok(Parser::Csv(header.with_possible_names(prefix))),
        (_, Some(FeedFormat::Json | FeedFormat::Jsonl)) if !trim_padding(prefix).is_empty() => {
            Err(RefusalReason::NotJson)
        }
        // A table of one column is a plain list.
        _ => Ok(Parser::Lines(LineSyntax::PlainText { has_title })),
    }
}

/// `<https://lure.example/>` is an entry.
fn is_markup(line: &str) -> bool {
    matches!(line.as_bytes(), [b'<', b'!' | b'?' | b'a'..=b'z' | b'A'..=b'Z', ..]) && !plain_text::is_entry(line)
}

/// Returns whether the trimmed `line` is blank or a comment.
fn is_comment(line: &str) -> bool {
    matches!(line.as_bytes(), [] | [b'#' | b'!' | b';', ..] | [b'/', b'/'] | [b'/', b'/', b' ', ..])
}

/// Compressed data is about 11% control bytes and UTF-16 about 50%. A few of them are only a bad line.
fn is_binary(prefix: &[u8]) -> bool {
    let sample = &prefix[..prefix.len().min(BINARY_DETECTION_BYTES)];
    let control_count = sample.iter().filter(|byte| byte.is_ascii_control() && !byte.is_ascii_whitespace()).count();
    control_count >= (sample.len() / 16).max(8)
}

fn find_resolver_format(line: &str) -> Option<&'static str> {
    let is_zone_record = line.split_whitespace().skip(1).take(3).any(|word| matches!(word, "SOA" | "CNAME"));
    let format = RESOLVER_FORMATS.iter().find(|(_, prefixes)| prefixes.iter().any(|prefix| has_prefix(line, prefix)));
    format.map(|&(name, _)| name).or((is_zone_record && !line.contains(['#', ','])).then_some("RPZ"))
}
