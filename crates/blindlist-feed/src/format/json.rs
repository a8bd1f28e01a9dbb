//! JSON objects, as lines of a JSONL file or as elements of the arrays in a document.

use std::borrow::Cow;
use std::fmt;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use serde::de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::record::{Field, Record};
use crate::collector::{Collector, FileCollector};
use crate::entry::{EntryBuffer, Fields, Position};
use crate::input::{RecordLimiter, count_newlines};
use crate::location::trim_padding;
use crate::{FeedFormat, ImportMode, RefusalReason, SkipReason};

/// A string that is borrowed unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct RecordVisitor;

impl<'de> Visitor<'de> for RecordVisitor {
    type Value = Record<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<Members: MapAccess<'de>>(self, mut members: Members) -> Result<Record<'de>, Members::Error> {
        let mut values = Vec::new();
        while let Some(Text(key)) = members.next_key()? {
            let field = Field::from_name(&key);
            let is_text = |field: Field| {
                matches!(field, Field::Url | Field::Path | Field::Operation | Field::ThreatType | Field::Detail)
            };
            let value = if field.is_some_and(is_text) {
                members.next_value::<Option<Text<'_>>>()?.map(|text| text.0)
            } else {
                let json = members.next_value::<&RawValue>()?.get();
                match json.as_bytes() {
                    [b'"', ..] => serde_json::from_str(json).ok().map(|Text(text)| text),
                    [b'n', ..] => None,
                    [b'{' | b'[', ..] if field != Some(Field::Error) => None,
                    _ => Some(json.into()),
                }
            };
            values.extend(value.map(|value| (field, value)));
        }
        Ok(Record::new(values))
    }
}

fn parse_record(text: &str) -> serde_json::Result<Record<'_>> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let record = deserializer.deserialize_map(RecordVisitor)?;
    deserializer.end().map(|()| record)
}

pub(super) fn parse_object(text: &str, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
    let record = parse_record(text).map_err(|_| SkipReason::InvalidJson)?;
    if !record.has_feed_field() {
        if record.has_field(Field::Error) {
            return Err(SkipReason::ErrorResponse);
        }
        // A delete with a misspelled `op` key must not list the URL that it was meant to remove.
        if buffer.options.mode == ImportMode::Update {
            return Err(SkipReason::InvalidOperation);
        }
    }
    record.add_entries(buffer)
}

/// The role of a value in a document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Node {
    /// An object, or an array of objects, with entries below some of its keys.
    Container,
    /// An array of entries.
    Entries,
}

impl Node {
    /// Other keys are ignored: they may hold references, related events or an allowlist.
    fn from_key(key: &str) -> Option<Self> {
        match key.to_ascii_lowercase().as_str() {
            "response" | "event" | "object" => Some(Self::Container),
            "attribute" | "data" | "iocs" | "indicators" | "urls" | "domains" => Some(Self::Entries),
            // The exports of ThreatFox and URLhaus map each ID to an array.
            _ => key.parse::<u64>().ok().map(|_| Self::Entries),
        }
    }
}

/// Returns the role of the JSON document that starts `text`, or `None` if `text` is JSONL or not JSON.
pub(super) fn find_document_root(text: &str) -> Option<Node> {
    let text = trim_padding(text);
    if let Some(elements) = text.strip_prefix('[').map(str::trim_start) {
        let is_event = elements.strip_prefix('{').is_some_and(|members| members.trim_start().starts_with("\"Event\""));
        // `[Adblock Plus 2.0]` and `[2001:db8::1]` also start with a bracket.
        let is_array = elements.is_empty() || elements.starts_with(['{', '"', ']']);
        return is_array.then_some(if is_event { Node::Container } else { Node::Entries });
    }
    let line = text.lines().next().filter(|line| line.starts_with('{'))?;
    let has_more_lines = line.len() < text.len();
    let is_document = match parse_record(line) {
        // A lone object with other keys than an entry's is a response, and its `url` is a link to a help page.
        Ok(record) => !has_more_lines && !record.is_entry(),
        // Without an array, one incomplete line is an entry that is truncated or longer than `text`.
        Err(_) => is_truncated_object(line.as_bytes()) && (has_more_lines || line.contains('[')),
    };
    is_document.then_some(Node::Container)
}

/// Returns whether `line` is a proper prefix of a JSON object.
pub(super) fn is_truncated_object(line: &[u8]) -> bool {
    let is_incomplete = |text: &[u8]| serde_json::from_slice::<IgnoredAny>(text).is_err_and(|error| error.is_eof());
    // serde_json reports an end after `-` or `1.` as a syntax error, so a digit completes the number.
    line.trim_ascii_start().starts_with(b"{") && (is_incomplete(line) || is_incomplete(&[line, b"0"].concat()))
}

type Element = (Position, Box<RawValue>);

/// Streams the entries, each an object or a URL string, of the document that starts at `first_line`.
pub(super) fn parse_document(
    text: impl Read,
    file: &Path,
    first_line: u64,
    root: Node,
    collector: &mut Collector<'_>,
) -> Result<(), RefusalReason> {
    let mut text = BufReader::new(text);
    for _ in 1..first_line {
        text.skip_until(b'\n')?;
    }
    // Blank lines replace the skipped ones, so that line numbers stay correct.
    let text = io::repeat(b'\n').take(first_line - 1).chain(text);
    let mut collector = collector.start_file(file, FeedFormat::Json, parse_element);
    let limiter = RecordLimiter::default();
    limiter.start_record(1);
    let mut deserializer = serde_json::Deserializer::from_reader(limiter.wrap_reader(text));
    let mut document = Document { collector: &mut collector, limiter: &limiter, has_entry_array: false, refusal: None };
    let result = NodeVisitor { document: &mut document, node: root }
        .deserialize(&mut deserializer)
        .and_then(|()| deserializer.end());
    result.map_err(|error| match document.refusal {
        Some(reason) => reason,
        None if error.is_io() => io::Error::from(error).into(),
        None if limiter.is_at_end.get() => RefusalReason::Truncated { line: error.line() as u64 },
        None => RefusalReason::InvalidJson(error),
    })?;
    if document.has_entry_array { collector.finish_file() } else { Err(RefusalReason::NoEntryArray) }
}

fn parse_element((position, value): &Element, buffer: &mut EntryBuffer) {
    buffer.position = *position;
    let result = if value.get().starts_with('"') {
        let url = serde_json::from_str::<String>(value.get()).map_err(|_| SkipReason::InvalidJson);
        url.and_then(|url| buffer.add_fields(&Fields { url: &url, ..Fields::default() }))
    } else {
        parse_object(value.get(), buffer)
    };
    buffer.record_result(result);
}

struct Document<'a, 'b, 'c> {
    collector: &'c mut FileCollector<'a, 'b, Element>,
    limiter: &'c RecordLimiter,
    has_entry_array: bool,
    /// The cause of a visitor's error, which a serde error cannot carry.
    refusal: Option<RefusalReason>,
}

impl Document<'_, '_, '_> {
    fn push_element(&mut self, value: Box<RawValue>, element_index: u64) -> Result<(), RefusalReason> {
        let last_line = 1 + self.limiter.newline_count.get();
        self.limiter.start_record(last_line);
        let line = last_line - count_newlines(value.get().as_bytes());
        let byte_count = value.get().len();
        self.collector.push_item((Position { line, element_index: Some(element_index) }, value), byte_count)
    }
}

struct NodeVisitor<'a, 'b, 'c, 'd> {
    document: &'d mut Document<'a, 'b, 'c>,
    node: Node,
}

impl<'de> DeserializeSeed<'de> for NodeVisitor<'_, '_, '_, '_> {
    type Value = ();

    fn deserialize<Source: Deserializer<'de>>(self, deserializer: Source) -> Result<(), Source::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for NodeVisitor<'_, '_, '_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of entries")
    }

    fn visit_map<Members: MapAccess<'de>>(self, mut members: Members) -> Result<(), Members::Error> {
        while let Some(key) = members.next_key::<String>()? {
            match Node::from_key(&key) {
                Some(node) => members.next_value_seed(NodeVisitor { document: self.document, node })?,
                None => members.next_value::<IgnoredAny>().map(drop)?,
            }
        }
        Ok(())
    }

    fn visit_seq<Elements: SeqAccess<'de>>(self, mut elements: Elements) -> Result<(), Elements::Error> {
        if self.node == Node::Container {
            while elements.next_element_seed(NodeVisitor { document: self.document, node: self.node })?.is_some() {}
            return Ok(());
        }
        self.document.has_entry_array = true;
        for element_index in 0.. {
            let Some(value) = elements.next_element()? else { break };
            if let Err(reason) = self.document.push_element(value, element_index) {
                self.document.refusal = Some(reason);
                return Err(de::Error::custom("import refused"));
            }
        }
        Ok(())
    }

    // An error response has a message or `null` where the entries would be.
    fn visit_str<Error>(self, _: &str) -> Result<(), Error> {
        Ok(())
    }

    fn visit_unit<Error>(self) -> Result<(), Error> {
        Ok(())
    }
}
