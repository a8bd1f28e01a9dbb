//! Reads the feeds of formats 1 and 2. Their entries, allowlist and held entries have the present encoding.

use std::collections::BTreeMap;

use blindlist_table::Metadata;
use serde::Deserialize;

use crate::feed_state::{AppliedFile, FeedState, FileTime, ImportStamp};
use crate::reserved_keys::{FORMAT_FLAG, create_reserved_key, read_reserved_value};
use crate::{Hash, SourceError};

const FORMAT_1_FEEDS_KEY: u8 = 0;
const FORMAT_2_FEEDS_KEY: u8 = 4;
const FORMAT_2_HISTORIES_KEY: u8 = 7;

#[derive(Deserialize)]
struct EarlierFeed {
    id: u32,
    _fingerprint: String,
    modification_time: FileTime,
    content_digest: [u8; 32],
    entry_count: u64,
    _is_terminated: bool,
    last_entry: Option<Hash>,
    accepted_count: u64,
    /// The number of the unterminated line or 0, and two further fields.
    truncation: Option<(u64, bool, i64)>,
    count_before_hold: Option<u64>,
    _past_counts: Vec<(u64, u64)>,
}

#[derive(Deserialize)]
struct EarlierHistory {
    accepted_time: FileTime,
    _digests: Vec<[u8; 4]>,
    _settings: ([u8; 32], FileTime),
    _last_entries: Vec<Hash>,
    _has_end_marker: bool,
    cancelled_count: u64,
    last_nonzero_count: u64,
    _adds_entries: bool,
    _kept_permille: Option<u64>,
    _held_file: Option<(Option<Hash>, bool, u64)>,
    _held_additions: Vec<Hash>,
    _notice: Option<String>,
}

impl EarlierFeed {
    fn describe_hold(&self) -> Option<String> {
        let fault = match (self.truncation, self.count_before_hold) {
            (Some((0, ..)), _) => "truncated: the file lacks its trailer".to_owned(),
            (Some((line, ..)), _) => format!("truncated: line {line} has no line terminator"),
            (None, previous_count) => {
                let direction = if self.entry_count > previous_count? { "grown" } else { "shrunk" };
                format!("{direction}: {} entries after {}", self.entry_count, previous_count?)
            }
        };
        Some(format!("{fault}; an earlier release has held this file"))
    }

    fn convert_state(self, history: Option<EarlierHistory>) -> FeedState {
        let entry_count = self.count_before_hold.unwrap_or(self.accepted_count);
        let (applied_time, nonzero_count, cancelled_count) = history
            .map_or((self.modification_time, entry_count, 0), |history| {
                (history.accepted_time, history.last_nonzero_count, history.cancelled_count)
            });
        FeedState {
            id: self.id,
            stamp: ImportStamp {
                modification_time: self.modification_time.max(applied_time),
                ..ImportStamp::default()
            },
            content_digest: self.content_digest,
            entry_count: self.entry_count,
            applied: AppliedFile {
                modification_time: applied_time,
                superseded_time: applied_time,
                last_entry: self.last_entry,
                entry_count,
                nonzero_count,
                cancelled_count,
            },
            hold: self.describe_hold(),
            // That import adds the expressions.
            next_import_time: Some(0),
            ..FeedState::default()
        }
    }
}

type Feeds = (BTreeMap<String, FeedState>, BTreeMap<String, ImportStamp>);

/// Returns the feeds, and the removed feeds.
pub(crate) fn read_earlier_feeds(metadata: &Metadata) -> Result<Feeds, SourceError> {
    let is_format_2 = metadata.get_value(&create_reserved_key(FORMAT_1_FEEDS_KEY)) == Some(&[FORMAT_FLAG | 2]);
    let feeds: BTreeMap<String, EarlierFeed> =
        read_reserved_value(metadata, if is_format_2 { FORMAT_2_FEEDS_KEY } else { FORMAT_1_FEEDS_KEY })?;
    let mut histories: BTreeMap<String, EarlierHistory> = read_reserved_value(metadata, FORMAT_2_HISTORIES_KEY)?;
    let convert_feed = |(name, feed): (String, EarlierFeed)| {
        let state = feed.convert_state(histories.remove(&name));
        (name, state)
    };
    let feeds = feeds.into_iter().map(convert_feed).collect();
    let convert_removed_feed = |(name, history): (String, EarlierHistory)| {
        (name, ImportStamp { modification_time: history.accepted_time, ..ImportStamp::default() })
    };
    Ok((feeds, histories.into_iter().map(convert_removed_feed).collect()))
}
