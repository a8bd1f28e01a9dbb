//! Decides which of the exceptions that the files state take effect.

use std::collections::{BTreeMap, HashSet};

use blindlist_url::{CanonicalUrl, hash_expression};

use crate::Exception;
use crate::entry_set::EntrySet;

/// An `@@` rule, an element of an allow array, or a row with `exception`.
pub(crate) struct StatedException {
    pub hash: [u8; 32],
    pub url: CanonicalUrl,
    pub file_index: u32,
    /// Whether it also applies to rules with `$important`.
    pub is_important: bool,
    /// Whether it applies without a covering entry in its file, as a line of the list format does.
    pub is_standalone: bool,
}

impl StatedException {
    /// A record names no file, so it would also cancel the entries of the other files.
    fn is_effective(&self, entries: &EntrySet, important_rules: &HashSet<[u8; 32]>) -> bool {
        let expressions = self.url.get_expressions();
        let covering_entries = expressions.iter().filter_map(|text| entries.find_entry(&hash_expression(text)));
        let mut covering_entries = covering_entries.filter(|entry| entry.threat_type.is_some()).peekable();
        entries.find_entry(&self.hash).is_none_or(|entry| entry.threat_type.is_none())
            && (self.is_standalone || covering_entries.peek().is_some())
            && covering_entries.all(|entry| {
                entry.file_index == self.file_index && (self.is_important || !important_rules.contains(&entry.hash))
            })
    }
}

/// Returns the effective exceptions in ascending hash order. `entries` has no duplicates.
pub(crate) fn select_exceptions(
    stated: &[StatedException],
    entries: &EntrySet,
    important_rules: &HashSet<[u8; 32]>,
) -> Vec<Exception> {
    let effective = stated.iter().filter(|exception| exception.is_effective(entries, important_rules));
    let urls: BTreeMap<_, _> = effective.map(|exception| (exception.hash, &exception.url)).collect();
    urls.into_iter().map(|(hash, url)| Exception { hash, expression: url.as_entry_expression().into() }).collect()
}
