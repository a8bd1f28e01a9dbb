//! Assigns a role to each CSV column or JSON key, once per file, or refuses the file with the setting that it needs.
//!
//! | Columns | Meaning | Ambiguous |
//! |---|---|---|
//! | `url`, `indicator`, `domain`, `host`, `ip`; `value` or `data` with a `type` | The narrowest is listed, with `path` and `query` | They name different sites, except a URL and its address |
//! | `status`, `verdict`, `label`, `action` | `confirmed` or `block` lists. `false positive`, `unblock` or a negation (`not phishing`) withdraws, also as a `category` or `type` | An unknown value |
//! | `to_ids`, `active`; `deleted` | False; true or a date withdraws | Another value |
//! | `expires`, `valid_until` | | Any value |
//! | `date`, `timestamp`, `updated` | A row lists an entry again that an earlier one withdraws | |
//! | Unknown | Ignored | A path, a URL on the host, a value such as `benign`, a clause such as `false positive`, or a mix of true and false |
//! | Nested JSON (`meta.status`, `tags.item`; up to 100,000 values in a row) | Withdraws by its last key, and is never listed | As above |

mod row;
mod vocabulary;

use std::borrow::Cow;
use std::collections::{BTreeSet, HashSet};

use blindlist_table::ThreatType;

use self::row::{RowError, is_path};
use self::vocabulary::{Keyword, is_location_type, is_time_column, parse_flag};
pub(super) use self::vocabulary::{Role, Verdict, has_withdrawing_words, parse_threat_type};
use crate::error::{quote_name, quote_names};
use crate::location::{has_known_suffix, parse_url, trim_padding};
use crate::settings::SettingHint;
use crate::{ColumnName, FeedFormat, FeedSettings, RefusalReason, SkipReason};

/// The first rows of a file, which decide its layout.
pub(super) const SAMPLE_ROW_COUNT: usize = 1000;

/// The columns of a file that its layout examines. Further ones get the role of their name.
pub(super) const MAX_COLUMN_COUNT: usize = 256;

/// The name of a column, and its value in one row.
pub(super) type Cell<'a> = (Cow<'a, str>, Cow<'a, str>);

/// The settings that a feed's column names imply.
pub(super) struct KnownFeed {
    /// The names that identify the feed. The first is its URL column.
    columns: &'static [&'static str],
    description_column: Option<&'static str>,
    threat_type: Option<ThreatType>,
}

impl KnownFeed {
    const fn new(columns: &'static [&'static str], description_column: &'static str, threat_type: ThreatType) -> Self {
        Self { columns, description_column: Some(description_column), threat_type: Some(threat_type) }
    }

    pub fn find<'a>(names: impl Iterator<Item = &'a str> + Clone) -> Option<&'static Self> {
        let has_column = |keyword: &&str| names.clone().any(|name| Keyword::new(name).as_str() == *keyword);
        KNOWN_FEEDS.iter().find(|feed| feed.columns.iter().all(has_column))
    }
}

/// PhishTank; the exports and API responses of URLhaus and ThreatFox; Feodo Tracker's CSV and JSON; MISP.
const KNOWN_FEEDS: [KnownFeed; 8] = [
    KnownFeed::new(&["url", "phishid"], "target", ThreatType::Phishing),
    KnownFeed::new(&["url", "urlhauslink"], "threat", ThreatType::Malware),
    KnownFeed::new(&["url", "urlhausreference"], "threat", ThreatType::Malware),
    KnownFeed::new(&["iocvalue", "malwareprintable"], "malwareprintable", ThreatType::Malware),
    KnownFeed::new(&["ioc", "malwareprintable"], "malwareprintable", ThreatType::Malware),
    KnownFeed::new(&["dstip", "dstport", "malware"], "malware", ThreatType::Malware),
    KnownFeed::new(&["ipaddress", "port", "status", "hostname", "malware"], "malware", ThreatType::Malware),
    KnownFeed { columns: &["value", "type", "toids"], description_column: None, threat_type: None },
];

struct Column {
    name: String,
    role: Role,
    /// The role in a row that meets the row filter, which overrides the vocabulary.
    selected_role: Role,
}

/// How the rows of one file are read.
pub(super) struct ColumnLayout {
    format: FeedFormat,
    settings: FeedSettings,
    feed: Option<&'static KnownFeed>,
    columns: Vec<Column>,
    /// The names of the columns that tell when a row was written.
    time_columns: Vec<String>,
}

impl ColumnLayout {
    /// `header` has the column names of a CSV file, which are their numbers if it has no header line.
    pub fn new(
        format: FeedFormat,
        settings: &FeedSettings,
        header: &[String],
        sample: &[Vec<Cell<'_>>],
    ) -> Result<Self, RefusalReason> {
        let mut seen_names = HashSet::new();
        let names = header.iter().map(String::as_str).chain(sample.iter().flatten().map(|(name, _)| &**name));
        let names: Vec<_> = names.filter(|name| seen_names.insert(*name)).take(MAX_COLUMN_COUNT).collect();
        let sample = Sample { names, rows: sample };
        let mut settings = settings.clone();
        for column in settings.list_columns_mut() {
            column.resolve_number(header);
            // A JSON key may be absent from all the first objects.
            if format == FeedFormat::Csv && !header.iter().any(|name| column.matches_name(name)) {
                return Err(sample.create_refusal(
                    format!("the settings name a column {:?} that is missing", column.as_str()),
                    None,
                ));
            }
        }
        let feed = KnownFeed::find(sample.names.iter().copied());
        let is_type_optional =
            settings.url_column.as_ref().is_some_and(|column| Role::from_name(column.as_str()) != Role::Value);
        settings.url_column = settings.url_column.or(feed.map(|feed| feed.columns[0].into()));
        let time_columns = sample.names.iter().filter(|name| is_time_column(name)).map(|&name| name.into()).collect();
        let mut layout = Self { format, settings, feed, columns: Vec::new(), time_columns };
        let roles = sample.assign_roles(is_type_optional);
        let is_own_format =
            format == FeedFormat::Jsonl && roles.iter().any(|role| matches!(role, Role::Operation | Role::ThreatType));
        let create_column = |(name, role): (&&str, Role)| {
            let is_unknown =
                feed.is_none() && !is_own_format && matches!(role, Role::Unknown | Role::Type | Role::Category);
            layout.create_column(
                name,
                if is_unknown && sample.is_mixed_flag(name) { Role::PossibleWithdrawal } else { role },
            )
        };
        layout.columns = sample.names.iter().zip(roles).map(create_column).collect();
        layout.check_sample(&sample).map(|()| layout)
    }

    /// Returns whether the settings or a known feed name the URL column.
    pub fn has_stated_url_column(&self) -> bool {
        self.settings.url_column.is_some()
    }

    /// Applies the settings to the `role` that a column would have without them.
    fn create_column(&self, name: &str, role: Role) -> Column {
        let is_named = |column: &Option<ColumnName>| column.as_ref().is_some_and(|column| column.matches_name(name));
        let role = match (role, self.feed) {
            (Role::Url | Role::Host | Role::Address, _) if is_named(&self.settings.url_column) => role,
            _ if is_named(&self.settings.url_column) => Role::Indicator,
            _ if is_named(&self.settings.path_column) => Role::Path,
            (Role::Path, _) if self.settings.path_column.is_some() => Role::Ignored,
            (_, Some(feed)) if feed.description_column == Some(Keyword::new(name).as_str()) => Role::Description,
            (Role::Verdict, Some(_)) => Role::Category,
            (Role::Unknown, Some(_)) => Role::Ignored,
            _ if role.is_location() && self.has_stated_url_column() => Role::Unknown,
            _ => role,
        };
        let condition = self.settings.row_filter.iter().find(|condition| condition.column.matches_name(name));
        let selected_role = match condition.map(|condition| condition.is_negated) {
            Some(true) if role >= Role::Category => Role::Category,
            Some(false) if role >= Role::Category || role == Role::Type => Role::Ignored,
            _ => role,
        };
        Column { name: name.to_owned(), role, selected_role }
    }

    /// Returns the role of the column `name`, which is usually at `index`.
    pub fn get_role(&self, index: usize, name: &str, is_selected: bool) -> Role {
        let select_role = |column: &Column| if is_selected { column.selected_role } else { column.role };
        let column = self.columns.get(index).into_iter().chain(&self.columns).find(|column| column.name == name);
        column.map_or_else(|| select_role(&self.create_column(name, Role::from_name(name))), select_role)
    }

    /// Refuses a file without a location column, or with an ambiguous row in `sample`. A later one is only skipped,
    /// unless [`find_doubtful_clause`](Self::find_doubtful_clause) applies.
    fn check_sample(&self, sample: &Sample<'_>) -> Result<(), RefusalReason> {
        if !sample.rows.is_empty() && !self.columns.iter().any(|column| column.role.is_location()) {
            let hint = SettingHint::new("url_column", sample.suggest_url_column().unwrap_or("COLUMN"), "");
            return Err(sample.create_refusal("no CSV header or JSON key names the URL column".into(), Some(hint)));
        }
        let ambiguity = sample.rows.iter().find_map(|cells| match self.read_row(cells) {
            Err(RowError { reason, column: Some(name) }) => Some((reason, name)),
            _ => None,
        });
        let Some((reason, name)) = ambiguity else { return Ok(()) };
        let (cause, hint) = match reason {
            SkipReason::UnknownVerdict => {
                let values = quote_names(sample.get_values(name).collect::<BTreeSet<_>>());
                (
                    format!("may withdraw rows, and has the values {values} (`*` stands for any)"),
                    SettingHint::new("row_filter", name, "=VALUES_TO_LIST"),
                )
            }
            SkipReason::UnnamedPath if sample.get_values(name).any(is_path) => (
                "has paths, without which whole hosts would be listed".into(),
                SettingHint::new("path_column", name, ""),
            ),
            SkipReason::UnnamedPath => {
                ("has URLs on the hosts of another column".into(), SettingHint::new("url_column", name, ""))
            }
            _ => {
                // A `link` is often a reference, and a `hostname` the reverse name of an address.
                let is_secondary = |column: &Column| matches!(Keyword::new(&column.name).as_str(), "link" | "hostname");
                let columns = self.columns.iter().filter(|column| column.role.is_location());
                let column = columns.min_by_key(|column| (is_secondary(column), column.role));
                let hint = SettingHint::new("url_column", column.map_or(name, |column| &column.name), "");
                ("and another column name different sites, of which only one may be the threat".into(), hint)
            }
        };
        Err(sample.create_refusal(format!("column {} {cause}", quote_name(name)), Some(hint)))
    }

    /// Returns the refusal for free text that may withdraw the selected row `cells`. No column states that the row is
    /// not a threat, so skipping it would unlist its entry without a fault.
    fn find_doubtful_clause(&self, cells: &[Cell<'_>], line: u64) -> Option<RefusalReason> {
        let (_, (name, value)) = (cells.iter().enumerate()).find(|(index, (name, value))| {
            self.get_role(*index, name, true).has_doubtful_clause(trim_padding(value))
        })?;
        Some(RefusalReason::AmbiguousTable {
            cause: format!(
                "column {} may withdraw rows, and has the value {} in line {line} (`*` stands for any)",
                quote_name(name),
                quote_name(value)
            ),
            columns: quote_names(cells.iter().map(|(name, _)| name)),
            hint: Some(SettingHint::new("row_filter", name, "=VALUES_TO_LIST")),
        })
    }
}

struct Sample<'a> {
    names: Vec<&'a str>,
    rows: &'a [Vec<Cell<'a>>],
}

impl Sample<'_> {
    /// Returns the values of the column `name` that are not empty.
    fn get_values(&self, name: &str) -> impl Iterator<Item = &str> {
        self.rows.iter().flatten().filter(move |cell| cell.0 == name && !cell.1.is_empty()).map(|cell| &*cell.1)
    }

    /// Returns whether the column `name` has true and false values, and no others.
    fn is_mixed_flag(&self, name: &str) -> bool {
        self.get_values(name).map(parse_flag).collect::<Option<BTreeSet<_>>>().is_some_and(|flags| flags.len() == 2)
    }

    /// Returns the first column whose values are mostly locations, or a later one with `url` in its name.
    fn suggest_url_column(&self) -> Option<&str> {
        let has_locations = |name: &&str| {
            2 * self.get_values(name).flat_map(parse_url).filter(has_known_suffix).count()
                > self.get_values(name).count()
        };
        self.names.iter().copied().filter(has_locations).min_by_key(|name| !Keyword::new(name).as_str().contains("url"))
    }

    /// Returns the role of each name, corrected by the other columns. With `is_type_optional`, a type column that names
    /// no kind of location is free text.
    fn assign_roles(&self, is_type_optional: bool) -> Vec<Role> {
        let roles: Vec<_> = self.names.iter().map(|name| Role::from_name(name)).collect();
        let has_role = |role| roles.contains(&role);
        let is_text = |name| {
            let is_location = |value| is_path(value) || parse_url(value).is_ok();
            self.get_values(name).next().is_some() && !self.get_values(name).any(is_location)
        };
        let columns = || self.names.iter().copied().zip(roles.iter().copied());
        let has_locations = columns().any(|(name, role)| role.is_location() && !is_text(name));
        // In `Indicator,Data` the first column is the type.
        let is_type = |(name, role)| role == Role::Type || (role == Role::Indicator && is_text(name));
        let is_typed = has_role(Role::Value) && columns().any(is_type);
        let correct_role = |(name, role): (_, Role)| match role {
            Role::Value if is_typed => Role::Indicator,
            Role::Value => Role::Unknown,
            Role::Indicator if is_typed && !has_role(Role::Type) => Role::Type,
            Role::Type if is_type_optional && !self.get_values(name).any(is_location_type) => Role::Category,
            Role::Link if has_role(Role::Url) => Role::Ignored,
            // Without these labels, the parent domain would be listed.
            Role::Host if Keyword::new(name).as_str() == "subdomain" && is_text(name) => Role::PossibleWithdrawal,
            _ if role.is_location() && (has_locations || is_typed) && is_text(name) => Role::Unknown,
            _ => role,
        };
        columns().map(correct_role).collect()
    }

    fn create_refusal(&self, cause: String, hint: Option<SettingHint>) -> RefusalReason {
        // The number of a column says nothing about its content.
        let describe_column = |name: &&str| match self.get_values(name).next() {
            Some(value) if name.parse::<u16>().is_ok() => format!("{name}: {value}"),
            _ => (*name).to_owned(),
        };
        RefusalReason::AmbiguousTable { cause, columns: quote_names(self.names.iter().map(describe_column)), hint }
    }
}
