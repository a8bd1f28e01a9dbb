//! The contents of `feeds.toml`.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use blindlist_feed::FeedSettings;
use serde::Deserialize;

use crate::feed_guard::FileRules;

/// The file of the directory that has the settings of each feed.
pub(crate) const SETTINGS_FILE_NAME: &str = "feeds.toml";

/// The settings of one watched feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct WatchedSettings {
    pub import: FeedSettings,
    pub rules: FileRules,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected `removal_delay` in seconds, or as text such as \"10m\"")]
enum Delay {
    Seconds(u64),
    Text(String),
}

pub(crate) fn create_settings_error(cause: impl ToString) -> io::Error {
    io::Error::other(format!(
        "{SETTINGS_FILE_NAME}: {}",
        Vec::from_iter(cause.to_string().split_whitespace()).join(" ")
    ))
}

fn create_syntax_error(cause: impl std::fmt::Display) -> io::Error {
    create_settings_error(format!("each feed needs a table with its quoted file name, such as [\"a.csv\"]: {cause}"))
}

impl WatchedSettings {
    fn parse(value: toml::Value) -> Result<Self, Box<dyn std::error::Error>> {
        let (mut table, mut rules): (toml::Table, _) = (value.try_into()?, FileRules::default());
        if let Some(value) = table.remove("is_complete") {
            rules.is_complete = value.as_bool().ok_or("expected `is_complete = true` or `false`")?;
        }
        if let Some(value) = table.remove("removal_delay") {
            rules.removal_delay = match value.try_into()? {
                Delay::Seconds(seconds) => Duration::from_secs(seconds),
                Delay::Text(text) => {
                    humantime::parse_duration(&text).map_err(|error| format!("removal_delay: {error}"))?
                }
            };
        }
        let import: FeedSettings = table.try_into()?;
        Ok(Self { rules: FileRules { is_rolling_window: import.rolling_window, ..rules }, import })
    }
}

/// Returns the settings of each feed that `text` names, or why they are invalid.
pub(crate) fn parse_settings(text: &str) -> io::Result<BTreeMap<String, io::Result<WatchedSettings>>> {
    let tables: toml::Table = toml::from_str(text).map_err(create_syntax_error)?;
    Ok(tables
        .into_iter()
        .map(|(name, table)| (name, WatchedSettings::parse(table).map_err(create_settings_error)))
        .collect())
}

/// Returns `text` without its comments and formatting, as it is replicated. Fails if the table of a name for which
/// `has_file` is false is invalid: an unquoted `[a.csv]` may be meant for any feed.
pub(crate) fn normalize_settings(text: &str, has_file: impl Fn(&str) -> bool) -> io::Result<String> {
    let tables: toml::Table = toml::from_str(text).map_err(create_syntax_error)?;
    for (_, table) in tables.iter().filter(|(name, _)| !has_file(name)) {
        WatchedSettings::parse(table.clone()).map_err(create_syntax_error)?;
    }
    Ok(tables.to_string())
}
