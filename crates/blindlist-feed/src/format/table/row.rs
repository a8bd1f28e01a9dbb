//! Turns one CSV record or JSON object into an entry.

mod export_line;
mod location;

use std::borrow::Cow;
use std::collections::BTreeSet;

use self::export_line::{ExportedEntry, read_export_line};
use super::vocabulary::{IndicatorType, Keyword, Verdict, is_withdrawal, parse_flag, parse_threat_type};
use super::{CONTAINER_VALUES, Cell, Column, ColumnLayout, Role, meets_condition};
use crate::cancellations::Ambiguity;
use crate::entry_buffer::{EntryBuffer, Fields};
use crate::error::{quote_name, quote_names};
use crate::format::object::Parent;
use crate::location::{contains_any, parse_location, trim_padding};
use crate::settings::SettingHint;
use crate::{ConflictWinner, FeedFormat, ImportMode, Location, Preset, RefusalReason, SkipReason};

/// Why a row has no entry.
enum RowError {
    Skipped(SkipReason),
    /// The row refuses its file, with this cause and remedy.
    Ambiguous(String, SettingHint),
}

impl From<SkipReason> for RowError {
    fn from(reason: SkipReason) -> Self {
        Self::Skipped(reason)
    }
}

struct Row<'a> {
    /// The last value of each role that is not empty.
    values: [&'a str; Role::Ignored as usize],
    verdict: Verdict,
    /// The name and value of the first cell that neither the vocabulary nor a filter explains.
    undeclared_cell: Option<(&'a str, &'a str)>,
    /// Whether a `Type` says that the indicator is no location.
    is_other_type: bool,
    /// The role, name and value of the cells that may hold a location or a path.
    candidates: Vec<(Role, &'a str, &'a str)>,
    /// See [`Parent::url_hosts`].
    url_hosts: Option<&'a BTreeSet<String>>,
}

impl<'a> Row<'a> {
    fn get_value(&self, role: Role) -> &'a str {
        self.values[role as usize]
    }

    fn is_exception(&self) -> bool {
        let value = self.get_value(Role::Exception);
        !value.is_empty() && parse_flag(value) == Some(true)
    }
}

impl ColumnLayout {
    pub fn add_row(&self, cells: &[Cell<'_>], parent: &Parent, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
        let result = self.read_row(cells, buffer).and_then(|row| {
            let row = Row { url_hosts: parent.url_hosts.as_deref(), ..row };
            if !parent.is_exception {
                return self.apply_row(cells, &row, buffer);
            }
            buffer.add_exception(&parse_location(&self.select_location(&row)?)?, false)?;
            Err(SkipReason::Exception.into())
        });
        match result {
            Ok(()) => Ok(()),
            Err(RowError::Skipped(reason)) => Err(reason),
            Err(RowError::Ambiguous(cause, hint)) => {
                let cause = format!("line {}: {cause}", buffer.position.line);
                let columns = quote_names(cells.iter().map(|(name, _)| name));
                buffer.refuse_import(RefusalReason::AmbiguousTable { cause, columns, hint: Some(hint) });
                Ok(())
            }
        }
    }

    fn read_row<'a>(&self, cells: &'a [Cell<'_>], buffer: &mut EntryBuffer) -> Result<Row<'a>, RowError> {
        let report = self.get_report(buffer);
        let mut row = Row {
            values: [""; _],
            verdict: Verdict::Threat,
            undeclared_cell: None,
            is_other_type: false,
            candidates: Vec::new(),
            url_hosts: None,
        };
        for (index, (name, text)) in cells.iter().enumerate() {
            let column = self.get_column(index, name);
            if let Cow::Owned(column) = &column {
                column.add_to_report(report);
            }
            let (role, value) = match column.role {
                Role::Ignored => continue,
                Role::Detail => (Role::Detail, &**text),
                Role::Url if location::is_path(text) => (Role::Path, trim_padding(text)),
                role => (role, trim_padding(text)),
            };
            if self.is_strict && role >= Role::Restriction && !column.is_filtered && !value.is_empty() {
                let cause = format!("an update has no field {}, so it would have no effect", quote_name(name));
                return Err(RowError::Ambiguous(cause, SettingHint::new("ignored_columns", name, "")));
            }
            if !column.conditions.iter().any(|condition| !condition.is_negated && condition.has_value(value)) {
                let verdict = self.read_verdict(&column, value);
                row.is_other_type |= role == Role::Type && self.is_other_type(value);
                row.verdict = row.verdict.max(verdict.unwrap_or(Verdict::Threat));
                let is_excluded = column.conditions.iter().any(|condition| condition.has_value(value));
                if verdict.is_none() && !is_excluded {
                    row.undeclared_cell.get_or_insert((name, value));
                }
            }
            if !value.is_empty() {
                row.values[role as usize] = value;
            }
            if role.is_location() || (role == Role::Unknown && contains_any(value, b"/")) {
                row.candidates.push((role, name, value));
            }
        }
        Ok(row)
    }

    /// Returns what `value` says about its row, or `None` if it is not in the vocabulary of its `column`.
    fn read_verdict(&self, column: &Column, value: &str) -> Option<Verdict> {
        let is_empty = matches!(value, "" | "-");
        // These flags describe one report of the location, of which a file may have several.
        let is_report_flag = || self.export.is_some() || Keyword::from_name(&column.name).as_str() == "toids";
        let from_flag = |is_threat| match is_threat {
            true => Verdict::Threat,
            false if is_report_flag() => Verdict::Inactive,
            false if column.role == Role::PositiveFlag => Verdict::Unconfirmed,
            false => Verdict::Benign,
        };
        match column.role {
            // Another threat word, such as `spam`, would become the type `other` unnoticed.
            Role::ThreatType if self.has_list_lines() && !is_empty => match parse_threat_type(value) {
                Some(_) => Some(Verdict::Threat),
                None => Verdict::from_value(value).filter(|verdict| *verdict > Verdict::Threat),
            },
            Role::Type | Role::ThreatType | Role::Status if !is_empty && !CONTAINER_VALUES.contains(&value) => {
                let is_type = || self.export.is_some() || IndicatorType::from_value(value).is_some();
                let is_listing = || {
                    (column.role == Role::Type && is_type())
                        || self.export.is_some_and(|export| export.is_listing_value(value))
                };
                Verdict::from_value(value).or_else(|| is_listing().then_some(Verdict::Threat))
            }
            Role::EndTime if !is_empty && parse_flag(value) != Some(false) => Some(Verdict::Inactive),
            Role::Exception if !is_empty => parse_flag(value).map(|_| Verdict::Threat),
            Role::PositiveFlag => parse_flag(value).map(from_flag),
            Role::NegativeFlag if !is_empty => parse_flag(value).map(|is_set| from_flag(!is_set)),
            Role::Restriction | Role::Unknown if is_withdrawal(value) => column.is_filtered.then_some(Verdict::Benign),
            Role::Restriction if !column.is_filtered && !is_empty && parse_flag(value) != Some(false) => None,
            _ => Some(Verdict::Threat),
        }
    }

    fn has_list_lines(&self) -> bool {
        self.is_list_format && self.format == FeedFormat::Jsonl
    }

    /// A preset's feed has too many types to name them.
    fn is_other_type(&self, value: &str) -> bool {
        IndicatorType::from_value(value).map_or(self.export.is_some(), |kind| kind == IndicatorType::Other)
    }

    fn apply_row(&self, cells: &[Cell<'_>], row: &Row<'_>, buffer: &mut EntryBuffer) -> Result<(), RowError> {
        let is_selected = self.settings.row_filter.iter().all(|condition| meets_condition(cells, condition));
        let is_withdrawn = self.settings.withdrawal_filter.iter().any(|condition| meets_condition(cells, condition));
        let verdict = if is_withdrawn { Verdict::Benign } else { row.verdict };
        if !is_selected && verdict <= Verdict::Inactive {
            // The row may be a withdrawal, which matters only if another row lists its entry.
            if let Some((name, value)) = row.undeclared_cell.filter(|_| verdict == Verdict::Threat)
                && let Ok(text) = self.select_location(row)
                && let Ok(location) = parse_location(&text)
            {
                buffer.add_ambiguity(&location, Ambiguity::RejectedValue { column: name.into(), value: value.into() });
            }
            return Err(SkipReason::RowFilter.into());
        }
        let exported = self.is_list_format.then(|| read_export_line(cells, row.get_value(Role::Url))).flatten();
        buffer.has_export_line |= exported.is_some();
        let is_upsert = verdict == Verdict::Threat && !row.is_exception() && row.get_value(Role::Operation).is_empty();
        let exact_location = match exported {
            Some(ExportedEntry::Hash(hash)) if is_upsert && buffer.options.allow_bare_hashes => {
                let (threat_type, detail) =
                    (parse_threat_type(row.get_value(Role::ThreatType)), row.get_value(Role::Detail));
                return Ok(buffer.add_bare_hash(hash, &Fields { threat_type, detail, ..Fields::default() })?);
            }
            Some(ExportedEntry::Expression(location)) => Some(*location),
            _ => None,
        };
        let text = self.select_location(row)?;
        let read_location = || exact_location.clone().map_or_else(|| parse_location(&text), Ok);
        if self.format == FeedFormat::Csv && !text.is_ascii() && text.contains('\u{fffd}') {
            return Err(SkipReason::InvalidUtf8.into());
        }
        // The status of a delete gives its reason.
        if !(is_selected && row.get_value(Role::Operation).eq_ignore_ascii_case("delete")) {
            if verdict > Verdict::Threat {
                return Ok(self.withdraw_row(read_location, verdict, is_selected, buffer)?);
            } else if let Some((name, value)) = row.undeclared_cell {
                let is_type = row.get_value(Role::Type) == value;
                parse_location(&text)
                    .map_err(|reason| if is_type { SkipReason::UnsupportedIndicator } else { reason })?;
                return Err(self.describe_undeclared_value(name, value));
            } else if row.is_exception() {
                return Ok(buffer.add_exception_row(&read_location()?)?);
            }
        }
        Ok(self.list_row(&text, exact_location, row, buffer)?)
    }

    fn list_row(
        &self,
        text: &str,
        location: Option<Location>,
        row: &Row<'_>,
        buffer: &mut EntryBuffer,
    ) -> Result<(), SkipReason> {
        let threat_type = parse_threat_type(row.get_value(Role::ThreatType));
        let first_index = buffer.entries.len();
        let result = buffer.add_fields(&Fields {
            url: text,
            location,
            operation: row.get_value(Role::Operation),
            threat_type: threat_type.or(self.export.and_then(|export| export.threat_type)),
            detail: row.get_value(Role::Detail),
            description: row.get_value(Role::Description),
            is_list_line: self.has_list_lines() && threat_type.is_some(),
            is_html_escaped: self.export.is_some_and(|export| export.preset == Preset::Phishtank),
        });
        if let Some(winner @ (ConflictWinner::FirstRow | ConflictWinner::LastRow)) = self.settings.conflict_winner {
            let hashes = buffer.entries[first_index..].iter().map(|entry| entry.hash);
            buffer.cancellations.add_listings(hashes, winner);
        }
        result
    }

    fn withdraw_row(
        &self,
        read_location: impl Fn() -> Result<Location, SkipReason>,
        verdict: Verdict,
        is_selected: bool,
        buffer: &mut EntryBuffer,
    ) -> Result<(), SkipReason> {
        if verdict == Verdict::Inactive {
            return Err(SkipReason::NotAThreat);
        }
        let location = read_location()?;
        buffer.cancellations.add_withdrawals(location.list_hashes(), buffer.position);
        if self.has_time_column && self.settings.conflict_winner.is_none() {
            buffer.add_ambiguity(&location, Ambiguity::UnorderedWithdrawal);
        }
        match (buffer.options.mode, verdict) {
            // This is a delete under a misnamed `op` column, which deletes nothing.
            (ImportMode::Update, Verdict::Removal) => Err(SkipReason::InvalidOperation),
            (ImportMode::Update, Verdict::Benign) if is_selected => buffer.add_withdrawal(&location),
            _ => Err(SkipReason::NotAThreat),
        }
    }

    fn describe_undeclared_value(&self, name: &str, value: &str) -> RowError {
        let column = self.get_column(0, name);
        let effect = if column.role == Role::Restriction { "may withdraw or limit" } else { "may withdraw" };
        let cause = format!(
            "column {} {effect} rows, and its value {} has no declared meaning (`row_filter` names the values that list \
             an entry, with `*` for any; `withdrawal_filter` those that withdraw it; `ignored_columns` a column without \
             effect); its first rows have {}",
            quote_name(name),
            quote_name(value),
            quote_names(&column.first_values)
        );
        RowError::Ambiguous(cause, SettingHint::new("row_filter", name, "=VALUES_TO_LIST"))
    }
}
