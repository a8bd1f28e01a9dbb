//! JSON documents, whose arrays hold the entries.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use serde::Deserializer;
use serde::de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::{RawValue, Value};

use super::object::{MispObject, ObjectParser, Parent, is_list_line, parse_cells};
use super::stix;
use super::table::{Cell, Export, Role};
use crate::collector::{Collector, FileCollector};
use crate::entry::Position;
use crate::entry_buffer::{EntryBuffer, Fields};
use crate::error::quote_names;
use crate::input::{RecordLimiter, count_newlines};
use crate::location::{parse_location, trim_padding};
use crate::settings::SettingHint;
use crate::{ColumnName, ColumnReport, FeedFormat, RefusalReason, SkipReason};

/// The role of a value in a document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Node {
    /// An object, or an array of objects, with entries below some of its keys.
    Container,
    /// An array of entries.
    Entries,
    /// An array of [`MispObject`].
    MispObjects,
    /// An array of exceptions, or an object with such arrays.
    Exceptions,
}

impl Node {
    /// Returns the role of the member `key` of this node. Other keys may hold references or related events.
    fn find_child(self, key: &str, array_key: Option<&str>) -> Option<Self> {
        let is_key = |name| ColumnName::from(name).matches_name(key);
        if let Some(index) = array_key.and_then(|path| path.rsplit('.').position(is_key))
            && self != Self::Exceptions
        {
            return Some(if index == 0 { Self::Entries } else { Self::Container });
        }
        let name = key.to_ascii_lowercase().replace(['_', '-'], "");
        let is_location_key = matches!(name.as_str(), "urls" | "domains" | "hosts" | "ips");
        match ["urls", "domains", "hosts"].iter().find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(&name) {
            "allow" | "allowed" | "allowlist" | "allowlisted" | "whitelist" | "whitelisted" | "exceptions" => {
                Some(Self::Exceptions)
            }
            _ if self == Self::Exceptions => is_location_key.then_some(self),
            _ if array_key.is_some() => None,
            _ => match name.as_str() {
                "response" | "event" => Some(Self::Container),
                "object" => Some(Self::MispObjects),
                "attribute" | "objects" | "data" | "iocs" | "indicators" | "deny" | "denylist" | "blocklist"
                | "blacklist" => Some(Self::Entries),
                // The exports of ThreatFox and URLhaus map each ID to an array.
                _ => (is_location_key || key.parse::<u64>().is_ok()).then_some(Self::Entries),
            },
        }
    }
}

/// Returns the role of the JSON document that starts `text`, or `None` if `text` is not JSON, or is JSONL
/// and the format is not stated.
pub(super) fn find_document_root(text: &str, is_format_stated: bool) -> Option<Node> {
    let text = trim_padding(text);
    if let Some(elements) = text.strip_prefix('[').map(str::trim_start) {
        let is_event = elements.strip_prefix('{').is_some_and(|members| members.trim_start().starts_with("\"Event\""));
        // `[Adblock Plus 2.0]` and `[2001:db8::1]` also start with a bracket.
        let is_array = elements.is_empty() || elements.starts_with(['{', '"', ']']);
        return is_array.then_some(if is_event { Node::Container } else { Node::Entries });
    }
    let line = text.lines().next().filter(|line| line.starts_with('{'))?;
    let has_more_lines = line.len() < text.len();
    let is_document = match parse_cells(line, Parent::NONE) {
        // A lone object with other keys than an entry's is a response, and its `url` is a link to a help page.
        Ok(cells) => {
            let is_entry_cell =
                |(key, value): &Cell<'_>| Role::from_name(key) <= Role::Detail && !value.starts_with(['[', '{']);
            let has_location =
                cells.iter().any(|(key, value)| Role::from_name(key) <= Role::Value && !value.is_empty());
            let is_entry =
                is_list_line(&cells) || stix::is_indicator(line) || (has_location && cells.iter().all(is_entry_cell));
            !has_more_lines && !is_entry && Export::find(cells.iter().map(|(key, _)| &**key), None).is_none()
        }
        // Without an array, one incomplete line is an entry that is truncated or longer than `text`.
        Err(_) => is_truncated_object(line.as_bytes()) && (has_more_lines || line.contains('[')),
    };
    (is_document || is_format_stated).then_some(Node::Container)
}

/// Returns whether `line` is a proper prefix of a JSON object.
pub(super) fn is_truncated_object(line: &[u8]) -> bool {
    let is_incomplete = |text: &[u8]| serde_json::from_slice::<IgnoredAny>(text).is_err_and(|error| error.is_eof());
    // serde_json reports an end after `-` or `1.` as a syntax error, so a digit completes the number.
    line.trim_ascii_start().starts_with(b"{") && (is_incomplete(line) || is_incomplete(&[line, b"0"].concat()))
}

/// An entry, and what contains it.
type Element = (Position, Box<RawValue>, Parent);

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
    let options = collector.options;
    let mut file_collector = collector.start_file(file, FeedFormat::Json, move |elements: &[Element]| {
        let values = elements.iter().map(|(_, value, parent)| (value.get(), parent));
        let parser = ObjectParser::new(FeedFormat::Json, options, values)?;
        Ok(move |element: &Element, buffer: &mut EntryBuffer| parse_element(element, &parser, buffer))
    });
    let array_key = options.settings.array_key.as_deref();
    let root = if array_key.is_some() { Node::Container } else { root };
    let limiter = RecordLimiter::default();
    limiter.start_record(1);
    let mut deserializer = serde_json::Deserializer::from_reader(limiter.wrap_reader(text));
    let mut document = Document {
        collector: &mut file_collector,
        limiter: &limiter,
        array_key,
        has_entry_array: false,
        has_more_pages: false,
        keys: ColumnReport::default(),
        refusal: None,
    };
    let result = NodeVisitor { document: &mut document, node: root }
        .deserialize(&mut deserializer)
        .and_then(|()| deserializer.end());
    result.map_err(|error| match document.refusal {
        Some(reason) => reason,
        None if error.is_io() => io::Error::from(error).into(),
        None if limiter.is_at_end.get() => RefusalReason::Truncated { line: error.line() as u64 },
        None => RefusalReason::InvalidJson(error),
    })?;
    let Document { has_entry_array, has_more_pages, keys, .. } = document;
    if !has_entry_array {
        let hint = SettingHint::new("array_key", "KEY", "");
        return Err(RefusalReason::NoEntryArray { keys: quote_names(keys.used.iter().chain(&keys.ignored)), hint });
    }
    file_collector.finish_file()?;
    let summary = collector.files.last_mut().expect("finish_file adds a summary");
    (summary.ending.lacks_trailer, summary.ending.has_more_pages) = (has_more_pages, has_more_pages);
    if keys != ColumnReport::default() {
        summary.columns.get_or_insert_default().merge_report(keys);
    }
    Ok(())
}

fn parse_element((position, value, parent): &Element, parser: &ObjectParser, buffer: &mut EntryBuffer) {
    buffer.position = *position;
    let result = if value.get().starts_with('"') {
        add_string(value, parent, buffer)
    } else {
        parser.add_object(value.get(), parent, buffer)
    };
    buffer.record_result(result);
}

fn add_string(value: &RawValue, parent: &Parent, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
    let url: String = serde_json::from_str(value.get()).map_err(|_| SkipReason::InvalidJson)?;
    if parent.is_exception {
        buffer.add_exception(&parse_location(&url)?, false)?;
        return Err(SkipReason::Exception);
    }
    buffer.add_fields(&Fields { url: &url, ..Fields::default() })
}

struct Document<'a, 'b, 'c> {
    collector: &'c mut FileCollector<'a, 'b, Element>,
    limiter: &'c RecordLimiter,
    array_key: Option<&'c str>,
    has_entry_array: bool,
    /// Whether the document is a TAXII envelope with `"more": true`.
    has_more_pages: bool,
    /// The keys outside of the entries.
    keys: ColumnReport,
    /// The cause of a visitor's error, which a serde error cannot carry.
    refusal: Option<RefusalReason>,
}

impl Document<'_, '_, '_> {
    /// Returns the line on which `value`, which has just been read, starts.
    fn finish_value(&self, value: &RawValue) -> u64 {
        let last_line = 1 + self.limiter.newline_count.get();
        self.limiter.start_record(last_line);
        last_line - count_newlines(value.get().as_bytes())
    }

    /// Queues the element at `index` of an array. The attributes of a MISP object have its position.
    fn push_element(&mut self, node: Node, value: Box<RawValue>, index: u64) -> Result<(), RefusalReason> {
        let position = Position { line: self.finish_value(&value), element_index: Some(index) };
        let mut push_entry = |value: Box<RawValue>, parent: &Parent| {
            let byte_count = value.get().len();
            self.collector.push_item((position, value, parent.clone()), byte_count)
        };
        match (node == Node::MispObjects).then(|| serde_json::from_str::<MispObject>(value.get())) {
            Some(Ok(object)) => {
                let parent = Parent::from_misp_object(&object);
                object.attributes.into_iter().try_for_each(|value| push_entry(value, &parent))
            }
            _ => push_entry(value, if node == Node::Exceptions { Parent::ALLOW_ARRAY } else { Parent::NONE }),
        }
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
            let node = self.node.find_child(&key, self.document.array_key);
            match node {
                Some(node) => members.next_value_seed(NodeVisitor { document: self.document, node })?,
                None if key == "more" => self.document.has_more_pages = members.next_value::<Value>()? == true,
                None => drop(members.next_value::<IgnoredAny>()?),
            }
            if key.parse::<u64>().is_err() {
                self.document.keys.add_column(&key, node.is_some() || key == "more");
            }
        }
        Ok(())
    }

    fn visit_seq<Elements: SeqAccess<'de>>(self, mut elements: Elements) -> Result<(), Elements::Error> {
        if self.node == Node::Container {
            while elements.next_element_seed(NodeVisitor { document: self.document, node: self.node })?.is_some() {}
            return Ok(());
        }
        self.document.has_entry_array |= self.node != Node::Exceptions;
        for element_index in 0.. {
            let Some(value) = elements.next_element()? else { break };
            if let Err(reason) = self.document.push_element(self.node, value, element_index) {
                self.document.refusal = Some(reason);
                return Err(de::Error::custom("import refused"));
            }
        }
        Ok(())
    }

    // An error response has a message, a code or `null` where the entries would be.
    fn visit_str<Error>(self, _: &str) -> Result<(), Error> {
        Ok(())
    }

    fn visit_bool<Error>(self, _: bool) -> Result<(), Error> {
        Ok(())
    }

    fn visit_u64<Error>(self, _: u64) -> Result<(), Error> {
        Ok(())
    }

    fn visit_unit<Error>(self) -> Result<(), Error> {
        Ok(())
    }
}
