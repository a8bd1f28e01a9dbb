//! Publications by a person or a program, as opposed to those of the feed directory.

use std::collections::{BTreeSet, HashSet};

use blindlist_table::{Change, write_metadata_entry};
use blindlist_url::hash_expression;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, SourceId};
use crate::contents::{Annotations, StatedEntry, find_stated_entry};
use crate::entry::{Entry, Header};
use crate::exceptions::create_exception;
use crate::indicators::PublishedIndicators;
use crate::reserved_keys::is_reserved_key;
use crate::rewrite::{Effect, Resolver, Scope};
use crate::state::{find_change, get_upsert, is_exception};
use crate::statements::{Decision, Origin};
use crate::{Contents, FileEnding, Hash, HeldEntry, SizeOverrides, SourceError, Sources, Update};

/// What the changes of a manual publication are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ManualMode {
    /// Decisions on single entries.
    Update,
    /// The whole list.
    Replace,
    /// The whole list, as `export --urls` has printed it. It shows neither the sources and expiry times of its records
    /// nor the entries that are not listed, so it replaces only the records that differ.
    ReplaceWithExport,
}

/// How to apply a manual publication.
#[derive(Clone, Debug)]
pub struct ManualOptions {
    /// What the changes are.
    pub mode: ManualMode,
    /// Leaves out additions that cover a popular site.
    pub hold_popular_sites: bool,
    /// Whether feeds are expected, even if none has been imported yet.
    pub has_feed_directory: bool,
    /// The guards of the list's size that are lifted.
    pub size_overrides: SizeOverrides,
    /// Whether the list holds only recent entries, so that its size varies.
    pub is_rolling_window: bool,
    /// The seconds after which the records, deletes and exceptions of an update end.
    pub lifetime_seconds: Option<u64>,
    /// The files that the changes come from.
    pub files: Vec<FileEnding>,
}

/// What a manual publication leaves out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Omissions {
    /// The additions that are on the allowlist.
    pub allowlisted: Vec<String>,
    /// The additions that cover a popular site or an allowlisted URL.
    pub held: Vec<HeldEntry>,
    /// The exceptions that no entry covers, or that would cancel an entry of another source.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub omitted_exceptions: Vec<String>,
    /// The entries that were listed as bare hashes, and that get their expression only when the publication is repeated.
    #[serde(skip_serializing_if = "is_zero")]
    pub deferred_expressions: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Sources<'_> {
    /// Applies `contents` so that no feed undoes them.
    pub fn publish_manually(
        &self,
        contents: Contents,
        options: &ManualOptions,
    ) -> Result<(Update, Omissions), SourceError> {
        let Contents { mut entries, exceptions, annotations: Annotations { indicators, withdrawn_hashes } } = contents;
        let indicators = PublishedIndicators::new(indicators);
        if entries.iter().rev().take_while(|entry| is_reserved_key(&entry.hash)).any(|entry| entry.value.is_some()) {
            return Err(SourceError::ReservedHash);
        }
        let (mut omissions, blocked_hashes) = self.find_blocked_additions(&entries, options.hold_popular_sites);
        let is_replacement = options.mode != ManualMode::Update;
        let expiry_time = self.compute_expiry_time(options.lifetime_seconds).filter(|_| !is_replacement);
        let is_replaced = |expression: &String| {
            let (hash, is_stated) = (hash_expression(expression), exceptions.contains(expression));
            match options.mode {
                ManualMode::Update => {
                    is_stated || (find_stated_entry(&entries, &hash).is_some() && !withdrawn_hashes.contains(&hash))
                }
                ManualMode::Replace => true,
                ManualMode::ReplaceWithExport => is_stated != self.has_exception(&hash),
            }
        };
        let mut catalog = self.catalog.clone();
        catalog.replace_exceptions(&exceptions, is_replaced, expiry_time);
        catalog.schedule_expiry(expiry_time);
        catalog.schedule_indicator_expiry(indicators.get_first_expiry_time(expiry_time));
        if is_replacement {
            add_deletes(&mut entries, self.list_hashes());
            catalog.has_replacement = true;
        } else {
            add_deletes(&mut entries, self.list_published_hashes(&exceptions)?);
        }
        self.guard_publication(&entries, &blocked_hashes, options)?;
        // The rewrite visits these entries too, although the update has no change for them.
        let mut superseded_hashes = if is_replacement { Vec::new() } else { self.list_superseded_hashes(&indicators)? };
        superseded_hashes.retain(|hash| find_stated_entry(&entries, hash).is_none());
        if !superseded_hashes.is_empty() {
            add_deletes(&mut entries, superseded_hashes.clone());
        }
        let has_feeds = options.has_feed_directory || !catalog.feeds.is_empty();
        let scope = if is_replacement { Scope::AllEntries } else { Scope::Items };
        let rewrite = self.start_rewrite(&catalog, &entries, scope, |hash, stated, entry| {
            if self.is_held_addition(hash, entry, &blocked_hashes) {
                return Effect::Unchanged;
            }
            let value = stated.first().and_then(|stated| stated.value.clone());
            entry.statements.is_approved |= value.is_some() && !options.hold_popular_sites;
            let is_unchanged = || self.get_record(hash) == value.as_ref().map(|value| value.to_record(hash));
            match options.mode {
                ManualMode::Update if value.is_some() && indicators.has_record(hash) => {
                    entry.statements.apply_indicators(hash, &indicators, Some(Origin::Update), expiry_time);
                }
                // The versions have no record for an entry that another row lists, although they may list it too.
                ManualMode::Update if value.is_some() => entry.statements.apply_update(value, expiry_time, has_feeds),
                ManualMode::Update => {
                    entry.statements.apply_indicators(hash, &indicators, None, None);
                    if superseded_hashes.binary_search(hash).is_err() {
                        entry.statements.apply_update(None, expiry_time, has_feeds);
                    }
                }
                ManualMode::ReplaceWithExport if is_unchanged() => entry.statements.apply_unchanged_export(),
                _ => entry.statements.apply_replacement(hash, value, &indicators, !entry.listings.is_empty()),
            }
            Effect::Changed
        })?;
        omissions.deferred_expressions = rewrite.deferred_expression_count;
        let update = self.finish_rewrite(rewrite)?;
        let has_exception = |hash: Hash| {
            find_change(&update.changes, &hash)
                .map_or(self.has_exception(&hash), |change| get_upsert(change).is_some_and(is_exception))
        };
        omissions.omitted_exceptions =
            exceptions.into_iter().filter(|text| !has_exception(hash_expression(text))).collect();
        Ok((update, omissions))
    }

    /// Returns the hashes of the `expressions` that only publications list, now or after an expiry. One hash has one
    /// record, so an exception replaces such an entry.
    fn list_published_hashes(&self, expressions: &BTreeSet<String>) -> Result<Vec<Hash>, SourceError> {
        let mut hashes = Vec::new();
        for hash in expressions.iter().map(|expression| hash_expression(expression)) {
            let Entry { listings, statements, .. } = self.find_entry(&hash)?;
            if listings.is_empty() && (statements.decision.has_record() || statements.get_permanent().has_record()) {
                hashes.push(hash);
            }
        }
        Ok(hashes)
    }

    /// A held addition is left out, whereas an allowlisted one takes effect after `allow --remove`.
    pub(crate) fn is_held_addition(&self, hash: &Hash, entry: &Entry<'_>, blocked_hashes: &HashSet<Hash>) -> bool {
        let has_record = entry.statements.decision.get_record_origin().is_some();
        blocked_hashes.contains(hash) && !self.catalog.allowlist.contains_key(hash) && !has_record
    }

    /// Returns the upserts among `entries` that will not be listed, and their hashes.
    pub(crate) fn find_blocked_additions(
        &self,
        entries: &[StatedEntry],
        hold_popular_sites: bool,
    ) -> (Omissions, HashSet<Hash>) {
        let resolver = Resolver::new(self, &self.catalog);
        let (mut omissions, mut hashes) = (Omissions::default(), HashSet::new());
        for StatedEntry { hash, .. } in entries.iter().filter(|entry| entry.value.is_some()) {
            if let Some(expression) = self.catalog.allowlist.get(hash) {
                omissions.allowlisted.push(expression.clone());
            } else if let Some(held) = resolver.find_hold(hash, !hold_popular_sites).filter(|_| !self.is_listed(hash)) {
                omissions.held.push(held);
            } else {
                continue;
            }
            hashes.insert(*hash);
        }
        (omissions, hashes)
    }
}

/// Adds a delete for each of the distinct `hashes` that the sorted `entries` lack, and keeps them sorted.
pub(crate) fn add_deletes(entries: &mut Vec<StatedEntry>, hashes: Vec<Hash>) {
    let absent_hashes: Vec<_> =
        hashes.into_par_iter().filter(|hash| find_stated_entry(entries, hash).is_none()).collect();
    entries.extend(absent_hashes.into_iter().map(StatedEntry::new_delete));
    entries.par_sort_by(|left, right| left.hash.cmp(&right.hash));
}

/// Returns the first version of a list, which has the entries of `contents` for which `is_included` holds.
pub fn create_first_list(contents: Contents, mut is_included: impl FnMut(&Hash) -> bool, unix_seconds: u64) -> Update {
    let (mut update, mut catalog) = (Update::default(), Catalog::default());
    let indicators = PublishedIndicators::new(contents.annotations.indicators);
    catalog.schedule_indicator_expiry(indicators.get_first_expiry_time(None));
    update.changes.reserve_exact(contents.entries.len() + contents.exceptions.len());
    for stated in contents.entries.into_iter().filter(|stated| is_included(&stated.hash)) {
        let mut entry = Entry { header: Header::new(&stated.expression), ..Entry::default() };
        entry.header.first_listed = Some(unix_seconds);
        if indicators.has_record(&stated.hash) {
            entry.statements.apply_indicators(&stated.hash, &indicators, Some(Origin::Unattributed), None);
        } else {
            entry.statements.replace_decision(Decision::new(Origin::Unattributed, stated.value), None);
        }
        let Some(record) = entry.derive_value().map(|value| value.to_record(&stated.hash)) else { continue };
        let value = entry.encode(Origin::Unattributed, Some(&record));
        if !value.is_empty() {
            write_metadata_entry(&mut update.metadata_changes, &stated.hash, &value);
        }
        update.changes.push(Change::Upsert(record));
    }
    update
        .changes
        .extend(contents.exceptions.iter().map(|text| Change::Upsert(create_exception(hash_expression(text)))));
    catalog.edit_exceptions(SourceId::Publication, |published| *published = contents.exceptions);
    catalog.write_changes(&mut update.metadata_changes, &Default::default());
    update
}

/// Returns the metadata of a first list of bare hashes that are all those of whole domains of two labels. A search needs
/// none of their expressions.
pub fn encode_domain_list_metadata() -> Vec<u8> {
    let mut output = Vec::new();
    Catalog { has_domain_list: true, ..Catalog::default() }.write_changes(&mut output, &Default::default());
    output
}
