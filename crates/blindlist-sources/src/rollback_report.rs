//! What a rollback undoes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use blindlist_runtime::lock;
use blindlist_table::Change;
use blindlist_url::hash_expression;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, SourceId};
use crate::entry::Entry;
use crate::feed_guard::format_time;
use crate::indicators::Indicators;
use crate::provenance::{PUBLICATION_SOURCE, ROLLBACK_SOURCE, ValueCursor};
use crate::rewrite::Item;
use crate::state::{get_upsert, is_exception};
use crate::statements::{Decision, Origin, Statements};
use crate::{Hash, Omissions, RollbackTarget, SourceError, Sources};

/// The most entries that [`UndoneChanges`] and [`UndoneDecisions`] name.
const MAX_NAMED_ENTRIES: usize = 1000;

/// What a rollback does to a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants are the counts of a report")]
pub enum EntryChange {
    Added,
    Changed,
    Removed,
}

/// One record that a rollback changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneEntry {
    /// Its expression.
    pub url: String,
    /// What the rollback does to it.
    pub change: EntryChange,
    /// Whether it is an exception.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub exception: bool,
}

/// The records that a rollback changes against the later statements of one source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the counts are those of a report")]
pub struct UndoneChanges {
    pub added: u64,
    pub changed: u64,
    pub removed: u64,
    /// The first 1,000 whose expression is known.
    pub entries: Vec<UndoneEntry>,
}

/// A manual decision that a rollback changes, although the entry's record stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneDecision {
    /// The entry's expression.
    pub url: String,
    /// What decides the entry before the rollback, such as `a published record` or `the feeds`.
    pub before: String,
    /// What decides it afterwards.
    pub after: String,
}

/// The [`UndoneDecision`]s of a rollback.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoneDecisions {
    /// How many there are.
    pub count: u64,
    /// At most 1,000 whose expression is known. Those of updates take precedence.
    pub entries: Vec<UndoneDecision>,
}

/// What a rollback undoes and leaves out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RollbackReport {
    /// By the name of the source.
    pub undone: BTreeMap<String, UndoneChanges>,
    /// The changes that no record shows yet.
    #[serde(default)]
    pub decisions: UndoneDecisions,
    /// The feeds whose delayed changes no longer apply.
    #[serde(default)]
    pub rejected_feeds: Vec<String>,
    /// The records of the earlier version that stay unlisted.
    #[serde(flatten)]
    pub omissions: Omissions,
}

fn describe_decision(decision: &Decision) -> String {
    let base = match &decision.base {
        None => "the feeds".to_owned(),
        Some(base) => match (&base.value, base.origin) {
            (None, _) => "a delete".to_owned(),
            (Some(_), Origin::Unattributed) => "the first list".to_owned(),
            (Some(value), Origin::Replacement) => format!("a record of `publish` ({})", value.threat_type),
            (Some(value), Origin::Update) => format!("a record of an update ({})", value.threat_type),
        },
    };
    match decision.temporary {
        None => base,
        Some(None) => format!("a removal that overrides {base}"),
        Some(Some(_)) => format!("a restored record that overrides {base}"),
    }
}

fn describe_statements(statements: &Statements) -> String {
    let mut permanent = describe_decision(statements.get_permanent());
    if let Some(Indicators { listings, hidden }) = &statements.indicators {
        let end = statements.get_indicator_expiry_time().map_or("their end".to_owned(), format_time);
        permanent += &format!(" from {} indicators until {end}, then {}", listings.len(), describe_decision(hidden));
    }
    let Some(expiry) = &statements.expiry else { return permanent };
    format!("{} until {}, then {permanent}", describe_decision(&statements.decision), format_time(expiry.time))
}

fn describe_published_exception(catalog: &Catalog, expression: &str) -> String {
    let is_stated = catalog.list_exception_sources(expression).contains(&SourceId::Publication);
    let present = if is_stated { "a published exception" } else { "no published exception" };
    let time = catalog.expiry.exceptions.get(expression);
    time.map_or(present.to_owned(), |time| format!("{present} until {}", format_time(*time)))
}

/// Whether no update is involved in a decision, and the hash of its entry. The lowest ones are named.
type DecisionKey = (bool, Hash);

/// Collects the [`UndoneDecisions`] of a parallel rewrite.
#[derive(Default)]
pub(crate) struct DecisionLog(Mutex<(u64, BTreeMap<DecisionKey, UndoneDecision>)>);

impl DecisionLog {
    /// Records `entry`, whose record stays the same, if its decisions differ from `before`.
    pub fn record_entry(&self, hash: &Hash, items: &[impl Item], before: &Statements, entry: &Entry<'_>) {
        let (url, after) = (entry.header.expression, &entry.statements);
        let url = items.first().filter(|_| url.is_empty()).map_or(url, Item::get_expression);
        if (&before.decision, &before.expiry, &before.indicators) != (&after.decision, &after.expiry, &after.indicators)
        {
            let bases = [before, after].map(|statements| statements.decision.base.as_ref());
            let has_update = bases.into_iter().flatten().any(|base| base.origin == Origin::Update);
            self.record_change((!has_update, *hash), url, || [before, after].map(describe_statements));
        }
    }

    /// Records each published exception that differs between two catalogs, unless `has_record_change` for its hash.
    pub fn record_exceptions(&self, before: &Catalog, after: &Catalog, has_record_change: impl Fn(&Hash) -> bool) {
        let published = [before, after].into_iter().flat_map(|catalog| {
            catalog.exceptions.get(&SourceId::Publication).into_iter().flatten().chain(catalog.expiry.exceptions.keys())
        });
        for url in BTreeSet::from_iter(published) {
            let (hash, texts) =
                (hash_expression(url), [before, after].map(|catalog| describe_published_exception(catalog, url)));
            if texts[0] != texts[1] && !has_record_change(&hash) {
                self.record_change((false, hash), url, || texts);
            }
        }
    }

    fn record_change(&self, key: DecisionKey, url: &str, describe: impl FnOnce() -> [String; 2]) {
        let (count, named) = &mut *lock(&self.0);
        *count += 1;
        let is_named = named.len() < MAX_NAMED_ENTRIES || named.last_key_value().is_some_and(|(last, _)| key < *last);
        if is_named && !url.is_empty() {
            let [before, after] = describe();
            named.insert(key, UndoneDecision { url: url.to_owned(), before, after });
            if named.len() > MAX_NAMED_ENTRIES {
                named.pop_last();
            }
        }
    }

    pub fn into_decisions(self) -> UndoneDecisions {
        let (count, named) = std::mem::take(&mut *lock(&self.0));
        UndoneDecisions { count, entries: named.into_values().collect() }
    }
}

/// Returns the names of the sources whose statements differ between two states of an entry.
fn list_changed_sources<'a>(old: (&'a Catalog, &Entry<'_>), new: (&'a Catalog, &Entry<'_>)) -> BTreeSet<&'a str> {
    let [old_listings, new_listings] = [old, new].map(|(catalog, entry)| -> BTreeSet<_> {
        let listings = entry.listings.iter();
        listings
            .filter_map(|listing| {
                Some((catalog.find_feed_name(listing.feed_id)?, listing.threat_type, listing.detail.to_string()))
            })
            .collect()
    });
    let mut names: BTreeSet<_> = old_listings.symmetric_difference(&new_listings).map(|listing| listing.0).collect();
    let [old_base, new_base] = [old.1, new.1].map(|entry| entry.statements.decision.base.as_ref());
    // A feed's report ends the statement of the first list.
    let is_adopted =
        old_base.is_some_and(|base| base.origin == Origin::Unattributed) && !names.is_empty() && new_base.is_none();
    if old_base.map(|base| &base.value) != new_base.map(|base| &base.value) && !is_adopted {
        names.insert(PUBLICATION_SOURCE);
    }
    names
}

impl Sources<'_> {
    /// Attributes each of the sorted `changes` to `feed_name`, or to the sources that have changed since `target`.
    pub(crate) fn describe_changes(
        &self,
        target: &RollbackTarget,
        changes: &[Change],
        feed_name: Option<&str>,
    ) -> Result<BTreeMap<String, UndoneChanges>, SourceError> {
        let empty_state = Default::default();
        let (target_metadata, target_catalog) = target.state.as_ref().unwrap_or(&empty_state);
        let (mut cursor, mut target_cursor) = (ValueCursor::new(&self.metadata), ValueCursor::new(target_metadata));
        let mut exceptions = self.catalog.list_exception_candidates();
        exceptions.extend(target_catalog.list_exception_candidates());
        let mut undone = BTreeMap::<String, UndoneChanges>::new();
        for change in changes {
            let (hash, record) = (change.hash(), get_upsert(change));
            let had_exception = self.has_exception(&hash);
            let change = match (had_exception || self.is_listed(&hash), record) {
                (false, None) => continue,
                (false, Some(_)) => EntryChange::Added,
                (true, Some(_)) => EntryChange::Changed,
                (true, None) => EntryChange::Removed,
            };
            let entry = self.decode_entry(&hash, cursor.find_value(&hash))?;
            let target_entry = target.decode_entry(&hash, target_cursor.find_value(&hash))?;
            let mut names: Vec<_> = list_changed_sources((target_catalog, &target_entry), (&self.catalog, &entry))
                .into_iter()
                .map(str::to_owned)
                .collect();
            let exception = record.map_or(had_exception, is_exception);
            if exception && self.catalog.allowlist.contains_key(&hash) {
                // The URL stays allowlisted, and its exception only follows the covering entries.
                continue;
            }
            let exception_url = exceptions.get(&hash).copied();
            if let Some(url) = exception_url.filter(|_| exception && names.is_empty()) {
                names = if had_exception { &self.catalog } else { target_catalog }.describe_exception(url).sources;
            }
            if feed_name.is_some() || names.is_empty() {
                // Without another cause, the rollback ends the override of a publication or of an earlier rollback.
                let is_removed_by_publication =
                    entry.statements.decision.temporary == Some(None) && self.catalog.has_replacement;
                names = vec![
                    feed_name
                        .unwrap_or(if is_removed_by_publication { PUBLICATION_SOURCE } else { ROLLBACK_SOURCE })
                        .to_owned(),
                ];
            }
            let url = [entry.header.expression, target_entry.header.expression]
                .into_iter()
                .find(|url| !url.is_empty())
                .or(exception_url);
            for name in names {
                let UndoneChanges { added, changed, removed, entries } = undone.entry(name).or_default();
                *[added, changed, removed][change as usize] += 1;
                let url = url.filter(|_| entries.len() < MAX_NAMED_ENTRIES);
                entries.extend(url.map(|url| UndoneEntry { url: url.to_owned(), change, exception }));
            }
        }
        undone.values_mut().for_each(|changes| changes.entries.sort_by(|left, right| left.url.cmp(&right.url)));
        Ok(undone)
    }
}
