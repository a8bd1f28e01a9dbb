//! Finds entries by their expressions.

use std::collections::BTreeSet;

use blindlist_table::{METADATA_SHARD_COUNT, ThreatType};
use blindlist_url::{CanonicalUrl, covers_expression, hash_expression};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::allowlist::parse_entry;
use crate::entry::{Header, RecordValue};
use crate::reserved_keys::is_reserved_key;
use crate::{Hash, Provenance, SourceError, Sources, parse_argument};

/// A listed entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of a record")]
pub struct FoundEntry {
    #[serde(flatten)]
    pub provenance: Provenance,
    pub threat_type: ThreatType,
    pub detail: String,
}

/// The result of a search in one version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SearchResult {
    /// The entry of the argument, and then the others in the order of their expressions.
    pub entries: Vec<FoundEntry>,
    /// The listed entries that came as bare hashes, and so may match too.
    pub unsearchable_count: u64,
}

/// Returns the host of `expression`, and the rest.
fn split_expression(expression: &str) -> (&str, &str) {
    expression.split_at(expression.find('/').unwrap_or(expression.len()))
}

/// Returns whether `host` is `parent` or one of its subdomains.
fn is_within_host(host: &str, parent: &str) -> bool {
    host.strip_suffix(parent).is_some_and(|labels| labels.is_empty() || labels.ends_with('.'))
}

/// Returns whether `entry` lists a URL on or below the host or directory `parent`, without covering all of them.
fn overlaps_parent(entry: &str, parent: &str) -> bool {
    let ((host, path), (parent_host, parent_path)) = (split_expression(entry), split_expression(parent));
    if is_within_host(host, parent_host) {
        path.starts_with(parent_path) || (path.ends_with('/') && parent_path.starts_with(path))
    } else {
        is_within_host(parent_host, host)
            && path.starts_with(parent_path)
            && covers_expression(entry, &format!("{parent_host}{path}"))
    }
}

impl Sources<'_> {
    /// Returns the listed entries whose expression `is_match`, apart from `ignored_hashes`. It reads every header.
    fn search_entries(
        &self,
        is_match: impl Fn(&str) -> bool + Sync,
        ignored_hashes: &BTreeSet<Hash>,
    ) -> Result<SearchResult, SourceError> {
        let has_domain_list = self.catalog.has_domain_list && !self.catalog.has_replacement;
        let search_shard = |index| {
            let (mut entries, mut searched_count, mut hash_count) = (Vec::new(), 0, 0);
            for (hash, value) in self.metadata.iter_shard(index).filter(|(key, _)| !is_reserved_key(key)) {
                let header = Header::split_value(value)?.0;
                if ignored_hashes.contains(hash) {
                    continue;
                } else if !header.is_searchable() {
                    hash_count += u64::from(has_domain_list && self.is_listed(hash));
                    continue;
                }
                searched_count += 1;
                if is_match(header.expression) {
                    entries.extend(self.describe_found_entry(hash, value)?);
                }
            }
            Ok((entries, searched_count, hash_count))
        };
        let shards =
            (0..METADATA_SHARD_COUNT).into_par_iter().map(search_shard).collect::<Result<Vec<_>, SourceError>>()?;
        let unsearchable_count = if has_domain_list {
            shards.iter().map(|(_, _, hash_count)| hash_count).sum()
        } else {
            let ignored_count = ignored_hashes.iter().filter(|hash| self.is_listed(hash)).count() as u64;
            let searched_count: u64 = shards.iter().map(|(_, searched_count, _)| searched_count).sum();
            self.record_count.saturating_sub(searched_count + ignored_count + self.count_exceptions())
        };
        let mut entries: Vec<_> = shards.into_iter().flat_map(|(entries, ..)| entries).collect();
        entries.par_sort_unstable_by(|left, right| left.provenance.url.cmp(&right.provenance.url));
        Ok(SearchResult { entries, unsearchable_count })
    }

    /// Returns `None` if `hash`, which has the metadata `value`, is not listed.
    fn describe_found_entry(&self, hash: &Hash, value: &[u8]) -> Result<Option<FoundEntry>, SourceError> {
        let provenance = self.catalog.describe_entry(&self.decode_entry(hash, value)?);
        let value = self.get_record(hash).as_ref().and_then(RecordValue::from_record);
        Ok(value.map(|value| FoundEntry { provenance, threat_type: value.threat_type, detail: value.detail.into() }))
    }

    /// Returns the listed entries on or below the host of `url` that start with its path.
    pub fn search_host(&self, url: &str) -> Result<SearchResult, SourceError> {
        let url = parse_argument(url)?.url;
        let (parent_host, parent_path) = split_expression(url.as_entry_expression());
        let is_match = |expression: &str| {
            let (host, path) = split_expression(expression);
            is_within_host(host, parent_host) && path.starts_with(parent_path)
        };
        // The argument supplies the expression of its own entry.
        let hash = hash_expression(url.as_entry_expression());
        let mut result = self.search_entries(is_match, &BTreeSet::from([hash]))?;
        if let Some(mut entry) = self.describe_found_entry(&hash, self.metadata.get_value(&hash).unwrap_or_default())? {
            entry.provenance.url = Some(url.get_entry_expression());
            result.entries.insert(0, entry);
        }
        Ok(result)
    }

    /// Returns the entries that list a part of a host or directory among `urls` although all `urls` are allowlisted.
    pub fn find_narrower_entries(&self, urls: &[String]) -> Result<SearchResult, SourceError> {
        let locations = urls.iter().map(|url| parse_entry(url)).collect::<Result<Vec<_>, _>>()?;
        let urls: Vec<_> = locations.iter().flat_map(|location| location.list_urls()).collect();
        let parents: Vec<_> =
            urls.iter().filter(|url| url.covers_subpaths()).map(|url| url.as_entry_expression()).collect();
        if parents.is_empty() {
            return Ok(SearchResult::default());
        }
        // Such an entry is unlisted, or cancelled wherever it overlaps a parent.
        let is_cancelled = |expression: &String| {
            urls.iter().any(|url| url.as_entry_expression() == expression)
                || parents
                    .iter()
                    .all(|parent| covers_expression(expression, parent) || !overlaps_parent(expression, parent))
        };
        let expressions = urls.iter().copied().flat_map(CanonicalUrl::get_expressions);
        let ignored_hashes = expressions.filter(is_cancelled).map(|expression| hash_expression(&expression)).collect();
        self.search_entries(
            |expression| parents.iter().any(|parent| overlaps_parent(expression, parent)),
            &ignored_hashes,
        )
    }
}
