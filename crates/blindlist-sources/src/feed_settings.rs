//! The contents of `feeds.toml`.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use blindlist_feed::FeedSettings;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::download::{DownloadSettings, compute_url_digest};
use crate::feed_files::SETTINGS_FILE_NAME;
use crate::feed_guard::FileRules;

const DEFAULT_DOWNLOAD_INTERVAL: Duration = Duration::from_hours(1);
const DEFAULT_DOWNLOAD_TIMEOUT: Duration = Duration::from_mins(2);
const MAX_DOWNLOAD_TIMEOUT: Duration = Duration::from_hours(1);
const DEFAULT_MAX_DOWNLOAD_BYTES: u64 = 1 << 30;
/// The only key of the table that is replicated in place of an invalid one. Earlier releases refuse it as unknown.
const INVALID_TABLE_KEY: &str = "is_invalid";

/// The settings of one watched feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct WatchedSettings {
    pub import: FeedSettings,
    pub rules: FileRules,
    pub download: Option<DownloadSettings>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected seconds, or text such as \"10m\"")]
enum DurationValue {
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

fn take_value<T: DeserializeOwned>(table: &mut toml::Table, key: &str) -> Result<Option<T>, String> {
    table.remove(key).map(toml::Value::try_into).transpose().map_err(|error| format!("{key}: {error}"))
}

fn take_duration(table: &mut toml::Table, key: &str, default: Duration) -> Result<Duration, String> {
    match take_value(table, key)? {
        None => Ok(default),
        Some(DurationValue::Seconds(seconds)) => Ok(Duration::from_secs(seconds)),
        Some(DurationValue::Text(text)) => humantime::parse_duration(&text).map_err(|error| format!("{key}: {error}")),
    }
}

impl WatchedSettings {
    fn parse(value: toml::Value) -> Result<Self, Box<dyn std::error::Error>> {
        let mut table: toml::Table = value.try_into()?;
        if table.contains_key(INVALID_TABLE_KEY) {
            return Err("its table is invalid in the published settings".into());
        }
        let is_complete = take_value(&mut table, "is_complete")?.unwrap_or(false);
        let removal_delay = take_duration(&mut table, "removal_delay", FileRules::default().removal_delay)?;
        let download = match take_value(&mut table, "url")? {
            None => None,
            Some(url) => Some(DownloadSettings {
                url,
                interval: take_duration(&mut table, "interval", DEFAULT_DOWNLOAD_INTERVAL)?,
                timeout: take_duration(&mut table, "timeout", DEFAULT_DOWNLOAD_TIMEOUT)?,
                max_bytes: take_value(&mut table, "max_download_bytes")?.unwrap_or(DEFAULT_MAX_DOWNLOAD_BYTES),
            }),
        };
        if download.as_ref().is_some_and(|download| download.timeout > MAX_DOWNLOAD_TIMEOUT) {
            return Err(format!("timeout exceeds the limit of {} s", MAX_DOWNLOAD_TIMEOUT.as_secs()).into());
        }
        let import: FeedSettings = table.try_into()?;
        Ok(Self {
            rules: FileRules { is_complete, is_rolling_window: import.rolling_window, removal_delay },
            import,
            download,
        })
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

/// Returns `text` without its comments, its formatting and the contents of its invalid tables, which may hold a token
/// under any key.
pub(crate) fn redact_invalid_tables(text: &str) -> io::Result<String> {
    let mut tables: toml::Table = toml::from_str(text).map_err(create_syntax_error)?;
    for (_, table) in tables.iter_mut().filter(|(_, table)| WatchedSettings::parse((*table).clone()).is_err()) {
        *table = toml::Table::from_iter([(INVALID_TABLE_KEY.to_owned(), true.into())]).into();
    }
    Ok(tables.to_string())
}

/// Returns `text` as it is replicated: its valid tables, with a digest in place of each URL. Fails if the table of a
/// name with neither a URL nor a file is invalid: an unquoted `[a.csv]` may be meant for any feed.
pub(crate) fn normalize_settings(text: &str, has_file: impl Fn(&str) -> bool) -> io::Result<String> {
    let mut tables: toml::Table = toml::from_str(text).map_err(create_syntax_error)?;
    for (name, table) in &mut tables {
        if name.contains("://") {
            return Err(create_syntax_error("a table is named by a URL, which belongs in its `url`"));
        } else if let Some(toml::Value::String(url)) = table.get_mut("url") {
            *url = compute_url_digest(name, url);
        } else if !has_file(name) {
            WatchedSettings::parse(table.clone()).map_err(create_syntax_error)?;
        }
    }
    redact_invalid_tables(&tables.to_string())
}
