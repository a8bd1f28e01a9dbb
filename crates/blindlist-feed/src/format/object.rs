//! One JSON object, as a line of a JSONL file or as an element of an array.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::{RawValue, Value};

use super::stix;
use super::table::{CONTAINER_VALUES, Cell, ColumnLayout, Export, Role, SAMPLE_ROW_COUNT, meets_condition};
use crate::entry_buffer::EntryBuffer;
use crate::location::parse_url;
use crate::{ColumnReport, FeedFormat, FeedSettings, ImportMode, ImportOptions, RefusalReason, SkipReason};

/// Limits the text that each attribute of a MISP object repeats.
const MAX_OBJECT_VALUE_BYTES: usize = 64;
/// Limits the prefix that the name of each nested member repeats.
const MAX_PARENT_NAME_BYTES: usize = 64;
/// The nested values of one object. Each takes a cell, which may be 50 times its size.
const MAX_NESTED_VALUE_COUNT: usize = 100_000;

/// A string that is borrowed unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// A MISP object. Its other members may follow its attributes.
#[derive(Default, Deserialize)]
pub(super) struct MispObject {
    name: Option<String>,
    #[serde(default)]
    deleted: Value,
    #[serde(default, rename = "Attribute", alias = "attribute")]
    pub attributes: Vec<Box<RawValue>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct MispAttribute {
    #[serde(rename = "type")]
    kind: String,
    object_relation: Option<String>,
    value: String,
}

impl MispAttribute {
    fn is_url_or_path(&self) -> bool {
        let is_url_name = |name: &str| name.split(['-', '_']).any(|word| matches!(word, "url" | "uri" | "path"));
        self.kind == "link" || is_url_name(&self.kind) || self.object_relation.as_deref().is_some_and(is_url_name)
    }
}

/// What an object inherits from the value that contains it.
#[derive(Clone)]
pub(super) struct Parent {
    /// The cells of a MISP object, under the names of MISP's CSV export.
    cells: Vec<Cell<'static>>,
    /// Whether the value is an allow array.
    pub is_exception: bool,
    /// The hosts of a MISP object's URLs, if all of its attributes are known and each URL has one.
    pub url_hosts: Option<Arc<BTreeSet<String>>>,
}

impl Parent {
    pub const NONE: &Self = &Self { cells: Vec::new(), is_exception: false, url_hosts: None };
    pub const ALLOW_ARRAY: &Self = &Self { cells: Vec::new(), is_exception: true, url_hosts: None };

    pub fn from_misp_object(object: &MispObject) -> Self {
        let shorten_text = |text: &str| text[..text.floor_char_boundary(MAX_OBJECT_VALUE_BYTES)].to_owned().into();
        let cells = vec![
            ("object_name".into(), shorten_text(object.name.as_deref().unwrap_or_default())),
            ("object_deleted".into(), shorten_text(&format_value(&object.deleted))),
        ];
        let attributes = object.attributes.iter().flat_map(|value| serde_json::from_str::<MispAttribute>(value.get()));
        let urls = attributes.filter(MispAttribute::is_url_or_path);
        let url_hosts: Option<_> = urls.map(|url| Some(parse_url(&url.value).ok()?.host().to_owned())).collect();
        Self { cells, is_exception: false, url_hosts: url_hosts.map(Arc::new) }
    }
}

/// Yields the cells of an object, and the text of its arrays and objects with their keys.
struct CellVisitor;

impl<'de> Visitor<'de> for CellVisitor {
    type Value = (Vec<Cell<'de>>, Vec<Cell<'de>>);

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<Members: MapAccess<'de>>(self, mut members: Members) -> Result<Self::Value, Members::Error> {
        let (mut cells, mut containers) = (Vec::new(), Vec::new());
        while let Some(Text(key)) = members.next_key()? {
            if matches!(&*key, "url" | "path" | "op" | "threat_type" | "detail") {
                cells.push((key, members.next_value::<Option<Text<'_>>>()?.map(|text| text.0).unwrap_or_default()));
                continue;
            }
            let json = members.next_value::<&RawValue>()?.get();
            match json.as_bytes() {
                [b'"', ..] => cells.push((key, serde_json::from_str(json).map_or(json.into(), |Text(text)| text))),
                b"null" | b"[]" | b"{}" => cells.push((key, "".into())),
                // A MISP attribute search embeds the object in each of its attributes.
                [b'{', ..] if key == "Object" => {
                    cells.extend(Parent::from_misp_object(&serde_json::from_str(json).unwrap_or_default()).cells);
                }
                [first @ (b'[' | b'{'), ..] => {
                    cells.push((key.clone(), CONTAINER_VALUES[usize::from(*first == b'{')].into()));
                    containers.push((key, json.into()));
                }
                _ => cells.push((key, json.into())),
            }
        }
        Ok((cells, containers))
    }
}

pub(super) fn parse_cells<'a>(text: &'a str, parent: &Parent) -> serde_json::Result<Vec<Cell<'a>>> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let (mut cells, containers) = deserializer.deserialize_map(CellVisitor)?;
    cells.extend(parent.cells.iter().cloned());
    deserializer.end()?;
    if !containers.is_empty() && Export::find(cells.iter().map(|(key, _)| &**key), None).is_none() {
        for (key, json) in containers {
            append_members(&format!(".{key}"), &serde_json::from_str(&json)?, &mut cells)?;
        }
    }
    Ok(cells)
}

fn format_value(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Bool(_) | Value::Number(_) => value.to_string(),
        Value::Array(elements) if !elements.is_empty() => CONTAINER_VALUES[0].into(),
        Value::Object(members) if !members.is_empty() => CONTAINER_VALUES[1].into(),
        _ => String::new(),
    }
}

/// Appends a cell for each value within `parent`, with a name such as `.meta.status` or `.tags.item`.
fn append_members(parent_name: &str, parent: &Value, cells: &mut Vec<Cell<'_>>) -> serde_json::Result<()> {
    let members = parent.as_object().into_iter().flatten().map(|(key, value)| (key.as_str(), value));
    for (key, value) in members.chain(parent.as_array().into_iter().flatten().map(|value| ("item", value))) {
        if cells.len() >= MAX_NESTED_VALUE_COUNT {
            return Err(de::Error::custom("object exceeds MAX_NESTED_VALUE_COUNT"));
        }
        let name = format!("{}.{key}", &parent_name[..parent_name.floor_char_boundary(MAX_PARENT_NAME_BYTES)]);
        cells.push((name.clone().into(), format_value(value).into()));
        append_members(&name, value, cells)?;
    }
    Ok(())
}

/// Returns whether `cells` have a key of the list and update formats.
pub(super) fn is_list_line(cells: &[Cell<'_>]) -> bool {
    cells.iter().any(|(key, value)| !value.is_empty() && (key == "op" || Role::from_name(key).is_list_field()))
}

/// How the objects of one file are read.
pub(super) enum ObjectParser {
    Table(Box<ColumnLayout>),
    Stix(ColumnReport),
}

impl ObjectParser {
    /// `values` are the first ones of the file.
    pub fn new<'a>(
        format: FeedFormat,
        options: &ImportOptions,
        values: impl Iterator<Item = (&'a str, &'a Parent)>,
    ) -> Result<Self, RefusalReason> {
        let objects: Vec<_> = values.filter(|(text, _)| text.starts_with('{')).take(SAMPLE_ROW_COUNT).collect();
        let is_stix = objects.iter().any(|(text, _)| stix::is_object(text));
        let rows = objects.iter().filter(|(text, _)| !is_stix || stix::is_indicator(text));
        let rows: Vec<_> = rows.flat_map(|(text, parent)| parse_cells(text, parent)).collect();
        let settings = &options.settings;
        if !is_stix {
            return Ok(Self::Table(ColumnLayout::new(format, options, &[], &rows)?.into()));
        } else if settings.url_column.is_some() || settings.path_column.is_some() || settings.preset.is_some() {
            return Err(RefusalReason::StixWithColumns);
        }
        let is_filtered = |key: &str| settings.list_conditions().any(|condition| condition.column.matches_name(key));
        let keys = rows.iter().flatten().map(|(key, _)| &**key).filter(|key| !key.starts_with('.') || is_filtered(key));
        Ok(Self::Stix(stix::create_report(keys.map(|key| key.trim_start_matches('.')), is_filtered)))
    }

    pub fn add_object(&self, text: &str, parent: &Parent, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
        let layout = match self {
            Self::Table(layout) => layout,
            Self::Stix(report) => {
                buffer.columns.get_or_insert_with(|| report.clone());
                return stix::add_object(text, find_exclusion(text, &buffer.options.settings)?, buffer);
            }
        };
        let cells = parse_cells(text, parent).map_err(|_| SkipReason::InvalidJson)?;
        let is_unknown_object = || !layout.has_stated_url_column() && !is_list_line(&cells);
        let is_error_key = |key: &str| key.eq_ignore_ascii_case("error") || key.eq_ignore_ascii_case("errors");
        if cells.iter().any(|(key, value)| is_error_key(key) && !value.is_empty()) && is_unknown_object() {
            return Err(SkipReason::ErrorResponse);
        }
        // A delete with a misspelled `op` key must not list the URL that it was meant to remove.
        if buffer.options.mode == ImportMode::Update && is_unknown_object() {
            return Err(SkipReason::InvalidOperation);
        }
        layout.add_row(&cells, parent, buffer)
    }
}

/// Returns the reason for which the filters of `settings` exclude the STIX object `text`.
fn find_exclusion(text: &str, settings: &FeedSettings) -> Result<Option<SkipReason>, SkipReason> {
    if settings.list_conditions().next().is_none() {
        return Ok(None);
    }
    let cells = parse_cells(text, Parent::NONE).map_err(|_| SkipReason::InvalidJson)?;
    let is_met = |condition| meets_condition(&cells, condition);
    let is_rejected = !settings.row_filter.iter().all(is_met);
    let withdrawal = settings.withdrawal_filter.iter().any(is_met).then_some(SkipReason::NotAThreat);
    Ok(withdrawal.or(is_rejected.then_some(SkipReason::RowFilter)))
}
