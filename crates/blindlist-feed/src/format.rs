//! Decides a feed's format from its first data line and runs its parser.

mod adblock;
mod csv;
mod json;
mod lines;
mod plain_text;
mod record;

use std::io::{Cursor, Read};
use std::path::Path;

use self::lines::LineSyntax;
use crate::RefusalReason;
use crate::collector::Collector;
use crate::input::read_up_to;
use crate::location::{has_prefix, trim_padding};

const DETECTION_BYTES: usize = 64 << 10;
const BINARY_DETECTION_BYTES: usize = 512;

/// The name of each resolver format, and the prefixes of its lines.
const RESOLVER_FORMATS: [(&str, &[&str]); 4] = [
    ("dnsmasq", &["address=/", "local=/", "server=/"]),
    ("Unbound", &["local-zone:", "local-data:"]),
    ("BIND", &["zone \""]),
    ("RPZ", &["$TTL", "$ORIGIN"]),
];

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
    let parser = select_parser(&String::from_utf8_lossy(&prefix))?;
    let text = Cursor::new(prefix).chain(text);
    match parser {
        Parser::Lines(syntax) => lines::parse_lines(text, file, syntax, collector),
        Parser::Csv(header) => csv::parse_records(text, file, &header, collector),
        Parser::Json { first_line, root } => json::parse_document(text, file, first_line, root, collector),
    }
}

/// The first data line is the first that belongs to some format. The lines above it are comments and titles.
fn select_parser(prefix: &str) -> Result<Parser, RefusalReason> {
    let mut commented_header = None;
    let mut has_title = false;
    let mut remainder = prefix;
    for (line, raw_text) in (1..).zip(prefix.split_inclusive('\n')) {
        let text = trim_padding(raw_text);
        let text_to_end = remainder;
        remainder = &remainder[raw_text.len()..];
        if is_comment(text) || csv::is_blank_or_comment(text) {
            if text.trim_start_matches('"').starts_with('#') {
                commented_header = csv::Header::parse(text, line).or(commented_header);
            }
        } else if matches!(text.as_bytes(), [b'<', b'!' | b'?' | b'a'..=b'z' | b'A'..=b'Z', ..]) {
            return Err(RefusalReason::Html);
        } else if let Some(format) = find_resolver_format(text) {
            return Err(RefusalReason::ResolverFormat { format });
        } else if let Some(root) = json::find_document_root(text_to_end) {
            return Ok(Parser::Json { first_line: line, root });
        } else if text.starts_with('{') {
            return Ok(Parser::Lines(LineSyntax::Jsonl));
        } else if adblock::is_header(text) || adblock::is_rule(text) {
            return Ok(Parser::Lines(LineSyntax::Adblock { has_header: adblock::is_header(text) }));
        } else if let Some(header) = csv::Header::parse(text, line)
            .or_else(|| commented_header.as_ref()?.fit_to_record(text).filter(|_| !plain_text::is_hosts_line(text)))
        {
            return Ok(Parser::Csv(header));
        } else if plain_text::is_entry(text) {
            break;
        } else {
            has_title |= !record::is_location_name(text);
        }
    }
    Ok(Parser::Lines(LineSyntax::PlainText { has_title }))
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
