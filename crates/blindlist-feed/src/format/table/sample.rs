//! The first rows of a table, from which a refusal takes its suggestions.

use std::collections::{BTreeSet, HashSet};

use super::vocabulary::{Keyword, parse_flag};
use super::{Cell, MAX_COLUMN_COUNT};
use crate::RefusalReason;
use crate::error::{MAX_QUOTED_NAME_COUNT, quote_names};
use crate::location::{has_known_suffix, parse_url};
use crate::settings::SettingHint;

pub(super) struct Sample<'a> {
    pub names: Vec<&'a str>,
    rows: &'a [Vec<Cell<'a>>],
}

impl<'a> Sample<'a> {
    pub fn new(header: &'a [String], rows: &'a [Vec<Cell<'a>>]) -> Self {
        let mut seen_names = HashSet::new();
        let names = header.iter().map(String::as_str).chain(rows.iter().flatten().map(|(name, _)| &**name));
        Self { names: names.filter(|name| seen_names.insert(*name)).take(MAX_COLUMN_COUNT).collect(), rows }
    }

    /// Returns the values of the column `name` that are not empty.
    fn get_values(&self, name: &str) -> impl Iterator<Item = &str> {
        self.rows.iter().flatten().filter(move |cell| cell.0 == name && !cell.1.is_empty()).map(|cell| &*cell.1)
    }

    /// Returns one more distinct value than a message shows.
    pub fn list_first_values(&self, name: &str) -> Vec<String> {
        let mut seen_values = HashSet::new();
        let values = self.get_values(name).filter(|value| seen_values.insert(*value));
        values.take(MAX_QUOTED_NAME_COUNT + 1).map(str::to_owned).collect()
    }

    /// Returns whether the column `name` has true and false values, and no others.
    pub fn is_mixed_flag(&self, name: &str) -> bool {
        self.get_values(name).map(parse_flag).collect::<Option<BTreeSet<_>>>().is_some_and(|flags| flags.len() == 2)
    }

    /// Returns the first column whose values are mostly locations, or a later one with `url` in its name. A nested member
    /// is usually a reference.
    pub fn suggest_url_column(&self) -> Option<&str> {
        let has_locations = |name: &&str| {
            let location_count = self.get_values(name).flat_map(parse_url).filter(has_known_suffix).count();
            !name.starts_with('.') && 2 * location_count > self.get_values(name).count()
        };
        let names = self.names.iter().copied().filter(has_locations);
        names.min_by_key(|name| !Keyword::from_name(name).as_str().contains("url"))
    }

    pub fn create_refusal(&self, cause: String, hint: Option<SettingHint>) -> RefusalReason {
        // The number of a column says nothing about its content.
        let describe_column = |name: &&str| match self.get_values(name).next() {
            Some(value) if name.parse::<u16>().is_ok() => format!("{name}: {value}"),
            _ => (*name).to_owned(),
        };
        RefusalReason::AmbiguousTable { cause, columns: quote_names(self.names.iter().map(describe_column)), hint }
    }
}
