//! JSON objects, as lines of a JSONL file or as elements of an array.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use blindlist_table::ThreatType;
use serde::de::{self, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::collector::{Collector, FileCollector};
use crate::entry::{EntryBuffer, Fields, Position};
use crate::input::{RecordLimiter, count_newlines};
use crate::{FeedFormat, ImportMode, RefusalReason, SkipReason};

/// The fields of a [`crate::ListLine`] and of a PhishTank element, before validation.
#[derive(Deserialize)]
struct Object {
    #[serde(alias = "URL", alias = "Url")]
    url: Option<String>,
    #[serde(alias = "OP", alias = "Op")]
    op: Option<String>,
    #[serde(alias = "THREAT_TYPE", alias = "Threat_Type", alias = "threatType")]
    threat_type: Option<String>,
    #[serde(alias = "DETAIL", alias = "Detail")]
    detail: Option<String>,
    #[serde(alias = "PHISH_ID", alias = "Phish_Id")]
    phish_id: Option<IgnoredAny>,
    #[serde(alias = "TARGET", alias = "Target")]
    target: Option<serde_json::Value>,
}

pub(super) fn parse_object(text: &str, buffer: &mut EntryBuffer<'_>) -> Result<(), SkipReason> {
    // serde would also fill the struct from an array.
    let object: Object =
        serde_json::from_str(text).ok().filter(|_| text.starts_with('{')).ok_or(SkipReason::InvalidJson)?;
    let is_phishtank = object.phish_id.is_some();
    // A delete with a misspelled `op` key must not list the URL that it was meant to remove.
    let is_operation_unknown = object.op.is_none() && object.threat_type.is_none() && !is_phishtank;
    if buffer.options.mode == ImportMode::Update && object.url.is_some() && is_operation_unknown {
        return Err(SkipReason::InvalidOperation);
    }
    buffer.add_fields(&Fields {
        url: object.url.as_deref().unwrap_or_default(),
        operation: object.op.as_deref().unwrap_or_default(),
        threat_type: object.threat_type.as_deref().unwrap_or_default(),
        detail: object.detail.as_deref().unwrap_or_default(),
        implied_threat_type: is_phishtank.then_some(ThreatType::Phishing),
        description: object.target.as_ref().and_then(serde_json::Value::as_str).unwrap_or_default(),
        is_html_escaped: is_phishtank,
    })
}

/// Returns whether `line` is a proper prefix of a JSON object.
pub(super) fn is_truncated_object(line: &[u8]) -> bool {
    let is_incomplete = |text: &[u8]| serde_json::from_slice::<IgnoredAny>(text).is_err_and(|error| error.is_eof());
    // serde_json reports an end after `-` or `1.` as a syntax error, so a digit completes the number.
    line.trim_ascii_start().starts_with(b"{") && (is_incomplete(line) || is_incomplete(&[line, b"0"].concat()))
}

type Element = (Position, Box<RawValue>);

/// Streams the elements of one JSON array, each an object or a URL string, after `skipped_line_count` lines.
pub(super) fn parse_array(
    text: impl Read,
    file: &Path,
    skipped_line_count: usize,
    collector: &mut Collector<'_>,
) -> Result<(), RefusalReason> {
    let mut text = BufReader::new(text);
    for _ in 0..skipped_line_count {
        text.skip_until(b'\n')?;
    }
    // Blank lines replace the skipped ones, so that line numbers stay correct.
    let text = io::repeat(b'\n').take(skipped_line_count as u64).chain(text);
    let mut collector = collector.start_file(file, FeedFormat::JsonArray, &parse_element);
    let limiter = RecordLimiter::default();
    limiter.start_record(1);
    let mut deserializer = serde_json::Deserializer::from_reader(limiter.wrap_reader(text));
    let mut refusal = None;
    let visitor = ArrayVisitor { collector: &mut collector, limiter: &limiter, refusal: &mut refusal };
    let result = deserializer.deserialize_seq(visitor).and_then(|()| deserializer.end());
    result.map_err(|error| match refusal {
        Some(reason) => reason,
        None if error.is_io() => io::Error::from(error).into(),
        None if limiter.is_at_end.get() => RefusalReason::Truncated { line: error.line() as u64 },
        None => RefusalReason::InvalidJson(error),
    })?;
    collector.finish_file()
}

fn parse_element((position, value): &Element, buffer: &mut EntryBuffer<'_>) {
    buffer.position = *position;
    let result = if value.get().starts_with('"') {
        let url = serde_json::from_str::<String>(value.get()).map_err(|_| SkipReason::InvalidJson);
        url.and_then(|url| buffer.add_fields(&Fields { url: &url, ..Fields::default() }))
    } else {
        parse_object(value.get(), buffer)
    };
    buffer.record_result(result);
}

struct ArrayVisitor<'a, 'b, 'c> {
    collector: &'c mut FileCollector<'a, 'b, Element>,
    limiter: &'c RecordLimiter,
    /// The cause of the visitor's error, which a serde error cannot carry.
    refusal: &'c mut Option<RefusalReason>,
}

impl<'de> Visitor<'de> for ArrayVisitor<'_, '_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<Elements: SeqAccess<'de>>(self, mut elements: Elements) -> Result<(), Elements::Error> {
        for element_index in 0.. {
            let Some(value) = elements.next_element::<Box<RawValue>>()? else { break };
            let last_line = 1 + self.limiter.newline_count.get();
            self.limiter.start_record(last_line);
            let line = last_line - count_newlines(value.get().as_bytes());
            let byte_count = value.get().len();
            let element = (Position { line, element_index: Some(element_index) }, value);
            if let Err(reason) = self.collector.push_item(element, byte_count) {
                *self.refusal = Some(reason);
                return Err(de::Error::custom("import refused"));
            }
        }
        Ok(())
    }
}
