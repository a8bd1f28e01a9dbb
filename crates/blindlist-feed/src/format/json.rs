//! JSON objects, as lines of a JSONL file or as elements of the arrays in a document.

use std::borrow::Cow;
use std::fmt;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use serde::de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::{RawValue, Value};

use super::table::{Cell, ColumnLayout, KnownFeed, MAX_COLUMN_COUNT, Role, SAMPLE_ROW_COUNT};
use crate::collector::{Collector, FileCollector};
use crate::entry::{EntryBuffer, Fields, Position};
use crate::error::quote_names;
use crate::input::{RecordLimiter, count_newlines};
use crate::location::trim_padding;
use crate::settings::SettingHint;
use crate::{ColumnName, FeedFormat, FeedSettings, ImportMode, RefusalReason, SkipReason};

/// The column of MISP's CSV export that names an attribute's object.
const OBJECT_NAME_KEY: &str = "object_name";
const MAX_OBJECT_NAME_BYTES: usize = 64;
/// Limits the prefix that the name of each nested member repeats.
const MAX_PARENT_NAME_BYTES: usize = 64;
/// The nested values of one object. Each takes a cell, which may be 50 times its size.
const MAX_NESTED_VALUE_COUNT: usize = 100_000;

/// A string that is borrowed unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// A MISP object. Its `name` may follow its attributes.
#[derive(Deserialize)]
struct MispObject {
    name: Option<String>,
    #[serde(default, rename = "Attribute", alias = "attribute")]
    attributes: Vec<Box<RawValue>>,
}

struct CellVisitor;

impl<'de> Visitor<'de> for CellVisitor {
    type Value = Vec<Cell<'de>>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<Members: MapAccess<'de>>(self, mut members: Members) -> Result<Self::Value, Members::Error> {
        let mut cells = Vec::new();
        while let Some(Text(key)) = members.next_key()? {
            if matches!(&*key, "url" | "path" | "op" | "threat_type" | "detail") {
                cells.push((key, members.next_value::<Option<Text<'_>>>()?.map(|text| text.0).unwrap_or_default()));
                continue;
            }
            let json = members.next_value::<&RawValue>()?.get();
            cells.push(match json.as_bytes() {
                [b'"', ..] => (key, serde_json::from_str(json).map_or(json.into(), |Text(text)| text)),
                b"null" | b"[]" | b"{}" => (key, "".into()),
                // A MISP attribute search embeds the object in each of its attributes.
                [b'{', ..] if key == "Object" => {
                    let name = serde_json::from_str(json).ok().and_then(|MispObject { name, .. }| name);
                    (OBJECT_NAME_KEY.into(), name.unwrap_or_default().into())
                }
                _ => (key, json.into()),
            });
        }
        Ok(cells)
    }
}

/// `object_name` is that of the MISP object that contains `text`, or empty.
fn parse_cells<'a>(text: &'a str, object_name: &'a str) -> serde_json::Result<Vec<Cell<'a>>> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let mut cells = deserializer.deserialize_map(CellVisitor)?;
    cells.extend((!object_name.is_empty()).then(|| (OBJECT_NAME_KEY.into(), object_name.into())));
    deserializer.end()?;
    let is_nested = |(key, value): &&Cell<'_>| value.starts_with(['{', '[']) && Role::from_name(key) != Role::Detail;
    if cells.iter().any(|cell| is_nested(&cell)) && KnownFeed::find(cells.iter().map(|(key, _)| &**key)).is_none() {
        let mut nested_cells = Vec::new();
        for (key, json) in cells.iter().filter(is_nested) {
            // A string such as `[2001:db8::1]` has no members.
            append_members(&format!(".{key}"), &serde_json::from_str(json).unwrap_or_default(), &mut nested_cells)?;
        }
        cells.append(&mut nested_cells);
    }
    Ok(cells)
}

/// Appends a cell for each value within `parent`, with a name such as `.meta.status` or `.tags.item`.
fn append_members(parent_name: &str, parent: &Value, cells: &mut Vec<Cell<'_>>) -> serde_json::Result<()> {
    let members = parent.as_object().into_iter().flatten().map(|(key, value)| (key.as_str(), value));
    for (key, value) in members.chain(parent.as_array().into_iter().flatten().map(|value| ("item", value))) {
        if cells.len() == MAX_NESTED_VALUE_COUNT {
            return Err(de::Error::custom("object exceeds MAX_NESTED_VALUE_COUNT"));
        }
        let name = format!("{}.{key}", &parent_name[..parent_name.floor_char_boundary(MAX_PARENT_NAME_BYTES)]);
        let text = match value {
            Value::String(text) => text.clone(),
            Value::Bool(_) | Value::Number(_) => value.to_string(),
            Value::Array(elements) if !elements.is_empty() => "[...]".into(),
            Value::Object(members) if !members.is_empty() => "{...}".into(),
            _ => String::new(),
        };
        cells.push((name.clone().into(), text.into()));
        append_members(&name, value, cells)?;
    }
    Ok(())
}

/// `objects` has the arguments of [`parse_cells`] for the first values of the file.
pub(super) fn create_layout<'a>(
    format: FeedFormat,
    settings: &FeedSettings,
    objects: impl Iterator<Item = (&'a str, &'a str)>,
) -> Result<ColumnLayout, RefusalReason> {
    let objects = objects.filter(|(text, _)| text.starts_with('{')).take(SAMPLE_ROW_COUNT);
    let sample: Vec<_> = objects.flat_map(|(text, object_name)| parse_cells(text, object_name)).collect();
    ColumnLayout::new(format, settings, &[], &sample)
}

/// Returns whether `cells` have a key of the list and update formats.
fn is_list_line(cells: &[Cell<'_>]) -> bool {
    let is_list_key = |key: &str| key == "op" || matches!(Role::from_name(key), Role::Operation | Role::ThreatType);
    cells.iter().any(|(key, value)| !value.is_empty() && is_list_key(key))
}

pub(super) fn parse_object(
    text: &str,
    object_name: &str,
    layout: &ColumnLayout,
    buffer: &mut EntryBuffer,
) -> Result<(), SkipReason> {
    let cells = parse_cells(text, object_name).map_err(|_| SkipReason::InvalidJson)?;
    let is_unknown_object = || !layout.has_stated_url_column() && !is_list_line(&cells);
    let is_error_key = |key: &str| key.eq_ignore_ascii_case("error") || key.eq_ignore_ascii_case("errors");
    if cells.iter().any(|(key, value)| is_error_key(key) && !value.is_empty()) && is_unknown_object() {
        return Err(SkipReason::ErrorResponse);
    }
    // A delete with a misspelled `op` key must not list the URL that it was meant to remove.
    if buffer.options.mode == ImportMode::Update && is_unknown_object() {
        return Err(SkipReason::InvalidOperation);
    }
    layout.add_row(&cells, buffer)
}

/// The role of a value in a document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Node {
    /// An object, or an array of objects, with entries below some of its keys.
    Container,
    /// An array of entries.
    Entries,
    /// An array of [`MispObject`].
    MispObjects,
}

impl Node {
    /// Other keys are ignored: they may hold references, related events or an allowlist.
    fn from_key(key: &str, array_key: Option<&str>) -> Option<Self> {
        if let Some(path) = array_key {
            let index = path.rsplit('.').position(|name| ColumnName::from(name).matches_name(key))?;
            return Some(if index == 0 { Self::Entries } else { Self::Container });
        }
        match key.to_ascii_lowercase().as_str() {
            "response" | "event" => Some(Self::Container),
            "object" => Some(Self::MispObjects),
            "attribute" | "data" | "iocs" | "indicators" | "urls" | "domains" | "hosts" | "ips" | "deny"
            | "denylist" | "blocklist" | "blacklist" => Some(Self::Entries),
            // The exports of ThreatFox and URLhaus map each ID to an array.
            _ => key.parse::<u64>().ok().map(|_| Self::Entries),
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
    let is_document = match parse_cells(line, "") {
        // A lone object with other keys than an entry's is a response, and its `url` is a link to a help page.
        Ok(cells) => {
            let is_entry_cell =
                |(key, value): &Cell<'_>| Role::from_name(key) <= Role::Detail && !value.starts_with(['[', '{']);
            let has_location =
                cells.iter().any(|(key, value)| Role::from_name(key) <= Role::Value && !value.is_empty());
            let is_entry = is_list_line(&cells) || (has_location && cells.iter().all(is_entry_cell));
            !has_more_lines && !is_entry && KnownFeed::find(cells.iter().map(|(key, _)| &**key)).is_none()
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

/// An entry, and the name of the MISP object that contains it.
type Element = (Position, Box<RawValue>, Box<str>);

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
    let settings = &collector.options.settings;
    let mut collector = collector.start_file(file, FeedFormat::Json, move |elements: &[Element]| {
        let objects = elements.iter().map(|(_, value, object_name)| (value.get(), &**object_name));
        let layout = create_layout(FeedFormat::Json, settings, objects)?;
        Ok(move |element: &Element, buffer: &mut EntryBuffer| parse_element(element, &layout, buffer))
    });
    let array_key = settings.array_key.as_deref();
    let root = if array_key.is_some() { Node::Container } else { root };
    let limiter = RecordLimiter::default();
    limiter.start_record(1);
    let mut deserializer = serde_json::Deserializer::from_reader(limiter.wrap_reader(text));
    let mut document = Document {
        collector: &mut collector,
        limiter: &limiter,
        array_key,
        has_entry_array: false,
        other_keys: Vec::new(),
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
    if document.has_entry_array {
        return collector.finish_file();
    }
    Err(RefusalReason::NoEntryArray {
        keys: quote_names(document.other_keys),
        hint: SettingHint::new("array_key", "KEY", ""),
    })
}

fn parse_element((position, value, object_name): &Element, layout: &ColumnLayout, buffer: &mut EntryBuffer) {
    buffer.position = *position;
    let result = if value.get().starts_with('"') {
        let url = serde_json::from_str::<String>(value.get()).map_err(|_| SkipReason::InvalidJson);
        url.and_then(|url| buffer.add_fields(&Fields { url: &url, ..Fields::default() }))
    } else {
        parse_object(value.get(), object_name, layout, buffer)
    };
    buffer.record_result(result);
}

struct Document<'a, 'b, 'c> {
    collector: &'c mut FileCollector<'a, 'b, Element>,
    limiter: &'c RecordLimiter,
    array_key: Option<&'c str>,
    has_entry_array: bool,
    /// The first keys that are ignored.
    other_keys: Vec<String>,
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
        let mut push_entry = |value: Box<RawValue>, object_name: &str| {
            let byte_count = value.get().len() + object_name.len();
            self.collector.push_item((position, value, object_name.into()), byte_count)
        };
        match (node == Node::MispObjects).then(|| serde_json::from_str(value.get())) {
            Some(Ok(MispObject { name, attributes })) => {
                let name = name.unwrap_or_default();
                let name = &name[..name.floor_char_boundary(MAX_OBJECT_NAME_BYTES)];
                attributes.into_iter().try_for_each(|value| push_entry(value, name))
            }
            _ => push_entry(value, ""),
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
            match Node::from_key(&key, self.document.array_key) {
                Some(node) => members.next_value_seed(NodeVisitor { document: self.document, node })?,
                None => {
                    members.next_value::<IgnoredAny>()?;
                    if self.document.other_keys.len() < MAX_COLUMN_COUNT {
                        self.document.other_keys.push(key);
                    }
                }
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
            if let Err(reason) = self.document.push_element(self.node, value, element_index) {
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
