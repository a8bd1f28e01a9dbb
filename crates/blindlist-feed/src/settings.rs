//! What a publisher states about a feed, as a TOML table or as command-line options.

use std::fmt;
use std::str::FromStr;

use blindlist_table::ThreatType;
use serde::{Deserialize, Serialize};

use crate::location::trim_padding;

/// The settings of one feed. Known formats need none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(about = None, long_about = None)]
pub struct FeedSettings {
    /// The syntax of the feed, instead of that of its first data line
    #[arg(long, value_name = "FORMAT")]
    pub format: Option<FeedFormat>,
    /// The known feed whose columns these are, if some of those that identify it are missing
    #[arg(long, value_name = "FEED")]
    pub preset: Option<Preset>,
    /// The column or JSON key that holds the URLs, names or addresses; its number, from 1, if there is no header
    #[arg(long, value_name = "COLUMN")]
    pub url_column: Option<ColumnName>,
    /// The column or JSON key that holds a path on the host of the URL column
    #[arg(long, value_name = "COLUMN")]
    pub path_column: Option<ColumnName>,
    /// The key of the array that holds the entries of a JSON document; nested keys are joined with dots
    #[arg(long, value_name = "KEY")]
    pub array_key: Option<String>,
    /// List only the rows that meet each condition: COLUMN=A,B or COLUMN!=A,B; COLUMN= for empty; COLUMN=* for any
    #[arg(long, value_name = "CONDITION")]
    pub row_filter: Vec<RowCondition>,
    /// A row that meets any of these conditions withdraws its entry, also from the other rows
    #[arg(long, value_name = "CONDITION")]
    pub withdrawal_filter: Vec<RowCondition>,
    /// A column or JSON key that has no effect, whatever its name and values
    #[arg(long, value_name = "COLUMN", value_delimiter = ',')]
    pub ignored_columns: Vec<ColumnName>,
    /// The row that decides if one lists an entry and another withdraws it; needed for a table with times
    #[arg(long, value_name = "ROW")]
    pub conflict_winner: Option<ConflictWinner>,
    /// The threat type of entries whose feed states none: malware, phishing, unwanted or other (the default)
    #[arg(long, value_name = "TYPE")]
    pub threat_type: Option<ThreatType>,
    /// The feed holds only recent entries, so its size may fall or rise by any amount
    #[arg(long)]
    pub rolling_window: bool,
}

impl FeedSettings {
    pub(crate) fn list_used_columns_mut(&mut self) -> impl Iterator<Item = &mut ColumnName> {
        let conditions = self.row_filter.iter_mut().chain(&mut self.withdrawal_filter);
        self.url_column.iter_mut().chain(&mut self.path_column).chain(conditions.map(|condition| &mut condition.column))
    }

    pub(crate) fn list_conditions(&self) -> impl Iterator<Item = &RowCondition> {
        self.row_filter.iter().chain(&self.withdrawal_filter)
    }
}

/// A known feed. `Display` gives its name in the settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Preset {
    /// The register of CERT Polska, and its log of actions
    CertPolska,
    /// Feodo Tracker
    Feodo,
    /// MISP events and attributes
    Misp,
    /// PhishTank
    Phishtank,
    /// ThreatFox
    Threatfox,
    /// URLhaus
    Urlhaus,
}

impl fmt::Display for Preset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The row that decides an entry which one row of a file lists and another withdraws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum ConflictWinner {
    /// The entry is not listed
    Withdrawal,
    /// The newest rows are at the start
    FirstRow,
    /// The newest rows are at the end
    LastRow,
}

/// The syntax of a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum FeedFormat {
    /// URLs, names, wildcard names and hosts-file lines, in any mix
    #[serde(rename(serialize = "plain_text"), alias = "plain_text", alias = "hosts")]
    #[value(alias = "plain_text", alias = "hosts")]
    Plain,
    /// Adblock Plus filter rules
    Adblock,
    /// Delimited columns
    Csv,
    /// One JSON document with arrays of entries
    Json,
    /// One JSON object per line
    Jsonl,
}

/// The name of a column or JSON key, or the number of a column from 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "NameOrNumber")]
pub struct ColumnName(String);

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a column name or number")]
enum NameOrNumber {
    Name(String),
    Number(u16),
}

impl From<NameOrNumber> for ColumnName {
    fn from(column: NameOrNumber) -> Self {
        match column {
            NameOrNumber::Name(name) => name.as_str().into(),
            NameOrNumber::Number(number) => Self(number.to_string()),
        }
    }
}

impl From<&str> for ColumnName {
    fn from(name: &str) -> Self {
        Self(name.trim().to_owned())
    }
}

impl ColumnName {
    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }

    /// Ignores case, spaces and punctuation.
    pub(crate) fn matches_name(&self, name: &str) -> bool {
        let [expected, actual] =
            [&self.0, name].map(|name| name.chars().filter(|character| character.is_alphanumeric()));
        expected.flat_map(char::to_lowercase).eq(actual.flat_map(char::to_lowercase))
    }

    /// Returns whether `name` is this column, or a member such as `.meta.status` that is nested in it.
    pub(crate) fn contains_name(&self, name: &str) -> bool {
        let is_parent = |(index, _)| index > 0 && self.matches_name(&name[..index]);
        self.matches_name(name) || (name.starts_with('.') && name.match_indices('.').any(is_parent))
    }

    /// Replaces a number with the name at that position of `header`.
    pub(crate) fn resolve_number(&mut self, header: &[String]) {
        if let Some(name) = self.0.parse::<usize>().ok().and_then(|number| header.get(number.checked_sub(1)?)) {
            self.0.clone_from(name);
        }
    }
}

/// A condition of [`FeedSettings::row_filter`] or [`FeedSettings::withdrawal_filter`]. Its values are a CSV record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct RowCondition {
    pub(crate) column: ColumnName,
    pub(crate) is_negated: bool,
    values: Vec<String>,
}

impl RowCondition {
    /// Returns whether `value`, in any case, is one of the values after the `=`.
    pub(crate) fn has_value(&self, value: &str) -> bool {
        let characters = || trim_padding(value).chars().flat_map(char::to_lowercase);
        self.values.iter().any(|expected| expected == "*" || characters().eq(expected.chars()))
    }
}

/// Text that is not a [`RowCondition`].
#[derive(Debug, thiserror::Error)]
#[error("row filter {0:?} must have the form COLUMN=VALUE,... or COLUMN!=VALUE,...")]
pub struct RowConditionError(String);

impl FromStr for RowCondition {
    type Err = RowConditionError;

    fn from_str(text: &str) -> Result<Self, RowConditionError> {
        let (name, values) = text.split_once('=').unwrap_or_default();
        let column = ColumnName::from(name.strip_suffix('!').unwrap_or(name));
        if column.0.is_empty() || values.starts_with('=') {
            return Err(RowConditionError(text.to_owned()));
        }
        let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(values.as_bytes());
        let record = reader.records().next().and_then(Result::ok).unwrap_or_else(|| vec![""].into());
        let values = record.iter().map(|value| value.trim().chars().flat_map(char::to_lowercase).collect()).collect();
        Ok(Self { column, is_negated: name.ends_with('!'), values })
    }
}

impl From<RowCondition> for String {
    fn from(RowCondition { column, is_negated, values }: RowCondition) -> Self {
        let quote_value = |value: String| match value.contains([',', '"', '\n']) {
            true => format!("\"{}\"", value.replace('"', "\"\"")),
            false => value,
        };
        let values: Vec<_> = values.into_iter().map(quote_value).collect();
        format!("{}{}{}", column.0, if is_negated { "!=" } else { "=" }, values.join(","))
    }
}

impl TryFrom<String> for RowCondition {
    type Error = RowConditionError;

    fn try_from(text: String) -> Result<Self, RowConditionError> {
        text.parse()
    }
}

/// A setting that a refused file needs. `Display` gives it in TOML and as an option.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettingHint {
    /// The field of [`FeedSettings`].
    pub name: &'static str,
    /// Its value. The only text of the file in it is letters and digits, so it is safe in TOML and in a shell.
    pub value: String,
}

impl SettingHint {
    /// `suffix` follows the name of `column` in the value.
    pub(crate) fn new(name: &'static str, column: &str, suffix: &str) -> Self {
        let words = column.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
        Self { name, value: format!("{:.64}{suffix}", words.collect::<Vec<_>>().join("_")) }
    }
}

impl fmt::Display for SettingHint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, value } = self;
        let is_array = matches!(*name, "row_filter" | "withdrawal_filter" | "ignored_columns");
        let toml_value = if is_array { format!("[\"{value}\"]") } else { format!("\"{value}\"") };
        write!(formatter, "the setting `{name} = {toml_value}` (option `--{} {value}`)", name.replace('_', "-"))
    }
}
