//! Assigns a role to each CSV column or JSON key, from the settings, a preset or its name. `docs/feeds.md` has the rules.
//!
//! Values decide no role. The first rows supply the names of JSON keys, the text of suggestions, and one more reason for
//! a refusal.

mod preset;
mod role;
mod row;
mod sample;
mod vocabulary;

use std::borrow::Cow;

pub(super) use self::preset::Export;
pub(super) use self::role::Role;
use self::role::is_time_column;
use self::sample::Sample;
use self::vocabulary::Keyword;
pub(super) use self::vocabulary::{Verdict, is_withdrawal, parse_threat_type};
use crate::entry_buffer::EntryBuffer;
use crate::settings::SettingHint;
use crate::{
    ColumnName, ColumnReport, FeedFormat, FeedSettings, ImportMode, ImportOptions, RefusalReason, RowCondition,
};

/// The first rows of a file, which supply the names of its columns.
pub(super) const SAMPLE_ROW_COUNT: usize = 1000;

/// The columns of a file that its layout stores. Further ones get their role in each row.
pub(super) const MAX_COLUMN_COUNT: usize = 256;

/// The values that stand for a JSON array and object, whose members have cells of their own.
pub(super) const CONTAINER_VALUES: [&str; 2] = ["[...]", "{...}"];

/// The keys that `export --urls` adds to the list format.
const EXPORT_KEYS: [&str; 3] = ["hash", "sources", "first_listed"];

/// The name of a column, and its value in one row.
pub(super) type Cell<'a> = (Cow<'a, str>, Cow<'a, str>);

#[derive(Clone)]
struct Column {
    name: String,
    role: Role,
    /// The conditions of `row_filter` on this column.
    conditions: Vec<RowCondition>,
    /// Whether `row_filter` or `withdrawal_filter` names the column.
    is_filtered: bool,
    /// Its first distinct values, for messages.
    first_values: Vec<String>,
}

impl Column {
    fn add_to_report(&self, report: &mut ColumnReport) {
        report.add_column(self.name.trim_start_matches('.'), self.is_filtered || self.role < Role::Unknown);
    }
}

/// How the rows of one file are read.
pub(super) struct ColumnLayout {
    format: FeedFormat,
    /// With the values that the preset supplies.
    settings: FeedSettings,
    export: Option<&'static Export>,
    columns: Vec<Column>,
    /// Whether the rows are lines of the list or update format.
    is_list_format: bool,
    /// Whether the rows are commands, so that no key may be without effect.
    is_strict: bool,
    /// Whether the rows state times, so that a listing may be newer than a withdrawal.
    has_time_column: bool,
}

impl ColumnLayout {
    /// `header` has the column names of a CSV file, which are their numbers if it has no header line.
    pub fn new(
        format: FeedFormat,
        options: &ImportOptions,
        header: &[String],
        rows: &[Vec<Cell<'_>>],
    ) -> Result<Self, RefusalReason> {
        let sample = Sample::new(header, rows);
        let export = Export::find(sample.names.iter().copied(), options.settings.preset);
        let mut settings = resolve_settings(&options.settings, format, header, export, &sample)?;
        let roles: Vec<_> = sample.names.iter().map(|name| Role::from_name(name)).collect();
        let is_list_format =
            format != FeedFormat::Csv && settings.url_column.is_none() && roles.iter().any(|role| role.is_list_field());
        if is_list_format {
            settings.ignored_columns.extend(EXPORT_KEYS.map(ColumnName::from));
        }
        let is_strict = is_list_format && options.mode == ImportMode::Update;
        let has_time_column = sample.names.iter().any(|name| is_time_column(name));
        let mut layout =
            Self { format, settings, export, columns: Vec::new(), is_list_format, is_strict, has_time_column };

        let has_role = |role| roles.contains(&role);
        // In `Indicator,Data` the first column is the type.
        let is_indicator_type = has_role(Role::Indicator)
            && !has_role(Role::Type)
            && sample.names.iter().any(|name| Keyword::from_name(name).as_str() == "data");
        let create_column = |(name, &role): (&&str, &Role)| {
            let role = match role {
                Role::Value if has_role(Role::Type) || is_indicator_type => Role::Indicator,
                Role::Indicator if is_indicator_type => Role::Type,
                Role::Link if has_role(Role::Url) => Role::Ignored,
                Role::Unknown if export.is_none() && !is_list_format && sample.is_mixed_flag(name) => Role::Restriction,
                role => role,
            };
            Column { first_values: sample.list_first_values(name), ..layout.create_column(name, role) }
        };
        layout.columns = sample.names.iter().zip(&roles).map(create_column).collect();
        if !rows.is_empty() && !layout.columns.iter().any(|column| column.role.is_location()) {
            let hint = SettingHint::new("url_column", sample.suggest_url_column().unwrap_or("COLUMN"), "");
            return Err(sample.create_refusal("no CSV header or JSON key names the URL column".into(), Some(hint)));
        }
        Ok(layout)
    }

    /// Returns whether the settings or a preset name the URL column.
    pub fn has_stated_url_column(&self) -> bool {
        self.settings.url_column.is_some()
    }

    /// Applies the settings to the `role` that a column would have without them.
    fn create_column(&self, name: &str, role: Role) -> Column {
        let settings = &self.settings;
        let is_named = |column: &Option<ColumnName>| column.as_ref().is_some_and(|column| column.matches_name(name));
        let is_preset_column = |keyword| keyword == Some(Keyword::from_name(name).as_str());
        let role = match (role, self.export) {
            (Role::Url | Role::Subdomain | Role::Host | Role::Address, _) if is_named(&settings.url_column) => role,
            _ if is_named(&settings.url_column) => Role::Indicator,
            _ if is_named(&settings.path_column) => Role::Path,
            _ if settings.ignored_columns.iter().any(|column| column.contains_name(name)) => Role::Ignored,
            (Role::Path, _) if settings.path_column.is_some() => Role::Ignored,
            (_, Some(export)) if is_preset_column(export.description_column) => Role::Description,
            (_, Some(export)) if is_preset_column(export.end_column) => Role::EndTime,
            (role, Some(_)) if role == Role::Unknown || name.starts_with('.') => Role::Ignored,
            (Role::Value, _) => Role::Unknown,
            _ if role.is_location() && self.has_stated_url_column() => Role::Unknown,
            _ => role,
        };
        let is_on_column = |condition: &&RowCondition| condition.column.matches_name(name);
        let conditions: Vec<_> = settings.row_filter.iter().filter(is_on_column).cloned().collect();
        let is_filtered = !conditions.is_empty() || settings.withdrawal_filter.iter().any(|other| is_on_column(&other));
        Column { name: name.to_owned(), role, conditions, is_filtered, first_values: Vec::new() }
    }

    /// Returns the column `name`, which is usually at `index`. It is owned if the first rows lack it.
    fn get_column(&self, index: usize, name: &str) -> Cow<'_, Column> {
        let column = self.columns.get(index).into_iter().chain(&self.columns).find(|column| column.name == name);
        column.map_or_else(|| Cow::Owned(self.create_column(name, Role::from_name(name))), Cow::Borrowed)
    }

    pub fn get_role(&self, index: usize, name: &str) -> Role {
        self.get_column(index, name).role
    }

    /// Returns the report of `buffer`, which starts with the columns of the first rows.
    fn get_report<'a>(&self, buffer: &'a mut EntryBuffer) -> &'a mut ColumnReport {
        buffer.columns.get_or_insert_with(|| {
            let preset = self.export.map(|export| export.preset.to_string());
            let mut report = ColumnReport { preset, ..ColumnReport::default() };
            self.columns.iter().for_each(|column| column.add_to_report(&mut report));
            report
        })
    }
}

/// Replaces column numbers with names, adds the settings of `export`, and refuses settings that do not fit the file.
fn resolve_settings(
    settings: &FeedSettings,
    format: FeedFormat,
    header: &[String],
    export: Option<&Export>,
    sample: &Sample<'_>,
) -> Result<FeedSettings, RefusalReason> {
    let mut settings = settings.clone();
    settings.ignored_columns.iter_mut().for_each(|column| column.resolve_number(header));
    for column in settings.list_used_columns_mut() {
        column.resolve_number(header);
        // A JSON key may be absent from all the first objects.
        if format == FeedFormat::Csv && !header.iter().any(|name| column.matches_name(name)) {
            let cause = format!("the settings name a column {:?} that is missing", column.as_str());
            return Err(sample.create_refusal(cause, None));
        }
    }
    if let Some(export) = export {
        settings.url_column.get_or_insert_with(|| export.columns[0].into());
        settings.conflict_winner = settings.conflict_winner.or(export.conflict_winner);
    } else if let Some(preset) = settings.preset.filter(|_| !sample.names.is_empty()) {
        return Err(sample.create_refusal(format!("the URL column of the preset {preset} is missing"), None));
    }
    Ok(settings)
}

/// Returns whether the row `cells` meets `condition`. A JSON array has a cell for each element, and a missing key is empty.
pub(super) fn meets_condition(cells: &[Cell<'_>], condition: &RowCondition) -> bool {
    let mut values = cells.iter().filter(|(name, _)| condition.column.matches_name(name)).map(|(_, value)| &**value);
    let first_value = values.next().unwrap_or_default();
    std::iter::once(first_value).chain(values).any(|value| condition.has_value(value)) != condition.is_negated
}
