//! The allowlist and the held entries. An allowlisted URL has no entry, and an exception while another entry covers it.

use std::collections::BTreeMap;

use blindlist_feed::Location;
use blindlist_table::Metadata;
use blindlist_url::{CanonicalUrl, hash_expression};
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::rewrite::{Effect, Resolver, Scope, list_expressions};
use crate::{Hash, HeldEntry, HoldCause, SourceError, Sources, Update, parse_argument};

/// The arguments of `allow` that have less effect than a person may expect.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AllowReport {
    /// The expressions that were not listed before.
    pub not_listed: Vec<String>,
    /// Those that an earlier `allow` keeps on the allowlist beyond the requested time.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allowed_longer: Vec<String>,
}

/// Returns the other entries that a person takes for `expression`: with `www.`, and with or without a closing slash.
fn list_variants(expression: &str) -> [String; 3] {
    let toggled = expression.strip_suffix('/').map_or_else(|| format!("{expression}/"), str::to_owned);
    [format!("www.{expression}"), format!("www.{toggled}"), toggled]
}

/// Returns the hashes that the allowlist in `metadata` exempts from prefix collisions in the prefilter.
pub fn list_exempt_hashes(metadata: &Metadata) -> Vec<Hash> {
    let Ok(catalog) = Catalog::decode(metadata) else { return Vec::new() };
    let urls = catalog.allowlist.into_values().flat_map(|expression| [format!("www.{expression}"), expression]);
    let requested = catalog.requested_expressions.into_values().flatten();
    urls.flat_map(|url| list_expressions(&url))
        .chain(requested)
        .map(|expression| hash_expression(&expression))
        .collect()
}

/// Parses an argument that must name exactly one entry in each of its readings.
pub(crate) fn parse_entry(url: &str) -> Result<Location, SourceError> {
    let location = parse_argument(url)?;
    if location.has_host_wildcard || location.has_path_wildcard {
        return Err(SourceError::Wildcard { url: url.to_owned() });
    }
    Ok(location)
}

/// Returns the entry's expression for each reading of `url`.
fn parse_expressions(url: &str) -> Result<Vec<String>, SourceError> {
    Ok(parse_entry(url)?.list_urls().map(CanonicalUrl::get_entry_expression).collect())
}

impl Catalog {
    /// Returns whether the allowlist or a hold keeps `hash` unlisted, whatever its sources state.
    pub(crate) fn hides_entry(&self, hash: &Hash) -> bool {
        self.allowlist.contains_key(hash) || self.held.contains_key(hash)
    }

    /// Allows `expression` until `expiry_time` or for good, and never shortens an earlier decision.
    pub(crate) fn add_allowed_url(&mut self, hash: Hash, expression: String, expiry_time: Option<u64>) {
        let is_new = self.allowlist.insert(hash, expression).is_none();
        let previous_time = self.expiry.allowlist.remove(&hash).or(is_new.then_some(0));
        self.expiry.allowlist.extend(expiry_time.zip(previous_time).map(|(new, previous)| (hash, new.max(previous))));
    }

    pub(crate) fn remove_allowed_url(&mut self, hash: &Hash) {
        self.allowlist.remove(hash);
        self.expiry.allowlist.remove(hash);
        self.requested_expressions.remove(hash);
    }
}

impl Sources<'_> {
    /// Returns the allowlisted expressions in alphabetical order.
    pub fn list_allowlist(&self) -> Vec<String> {
        let mut expressions: Vec<_> = self.catalog.allowlist.values().cloned().collect();
        expressions.sort_unstable();
        expressions
    }

    /// Returns the entries of feeds that wait for a person.
    pub fn list_held_entries(&self) -> Vec<HeldEntry> {
        self.catalog.held.values().cloned().collect()
    }

    /// Adds URLs to the allowlist, for `lifetime_seconds` or for good. A URL that is there for longer stays that long.
    ///
    /// Fails if an entry that no exception cancels would still list one of them.
    pub fn allow_urls(
        &self,
        arguments: &[String],
        lifetime_seconds: Option<u64>,
    ) -> Result<(Update, AllowReport), SourceError> {
        let locations = arguments.iter().map(|url| parse_entry(url)).collect::<Result<Vec<_>, _>>()?;
        let urls: Vec<_> = locations.iter().flat_map(Location::list_urls).collect();
        let mut catalog = self.catalog.clone();
        let mut hashes: Vec<_> = urls.iter().map(|url| hash_expression(url.as_entry_expression())).collect();
        let (expiry_time, mut report) = (self.compute_expiry_time(lifetime_seconds), AllowReport::default());
        for (url, hash) in urls.iter().zip(&hashes) {
            catalog.add_allowed_url(*hash, url.get_entry_expression(), expiry_time);
            if catalog.expiry.allowlist.get(hash).copied() != expiry_time {
                report.allowed_longer.push(url.get_entry_expression());
            }
            let is_uncancelled = |parent: &String| !url.is_entry_cancelled(parent, url.as_entry_expression());
            for parent in url.get_expressions().into_iter().filter(is_uncancelled) {
                catalog.requested_expressions.entry(*hash).or_default().insert(parent);
            }
        }
        let stays_listed = |expression: &String| {
            let hash = hash_expression(expression);
            self.is_listed(&hash) && !catalog.allowlist.contains_key(&hash)
        };
        for (location, argument) in locations.iter().zip(arguments) {
            let expression = location.url.get_entry_expression();
            let is_uncancelled = |url: &CanonicalUrl, parent: &String| {
                stays_listed(parent) && !url.is_entry_cancelled(parent, url.as_entry_expression())
            };
            let find_parent =
                |url: &CanonicalUrl| url.get_expressions().into_iter().find(|parent| is_uncancelled(url, parent));
            if let Some(parent) = location.list_urls().find_map(find_parent) {
                return Err(SourceError::ListedParent { expression, parent });
            }
            let expressions: Vec<_> = location.list_urls().flat_map(CanonicalUrl::get_expressions).collect();
            let is_other_entry = |other: &String| !expressions.contains(other) && stays_listed(other);
            if let Some(variant) = list_variants(&expression).into_iter().find(is_other_entry) {
                return Err(SourceError::ListedVariant { expression, variant });
            }
            if location.list_hashes().any(|hash| self.is_listed(&hash)) {
                continue;
            }
            // A path may contain these delimiters, so several URLs can parse as one.
            let parts = argument.split([',', ';', '|', ' ', '\t', '\n']).filter_map(|part| parse_entry(part).ok());
            let parts: Vec<_> = parts.map(|part| part.url).collect();
            let mut part_expressions = parts.iter().filter(|_| parts.len() > 1).flat_map(CanonicalUrl::get_expressions);
            if let Some(variant) = part_expressions.find(stays_listed) {
                return Err(SourceError::ListedVariant { expression, variant });
            }
            if !expressions.iter().any(stays_listed) {
                report.not_listed.push(expression);
            }
        }
        // The cause of a hold may change.
        hashes.extend(catalog.held.keys());
        hashes.sort_unstable();
        Ok((self.rewrite_entries(&catalog, &hashes, Scope::Items, |_, _, _| Effect::Changed)?, report))
    }

    /// Undoes [`allow_urls`](Self::allow_urls). For a URL that is not allowlisted, ends its manual or temporary delete,
    /// unless an earlier call has kept that delete. So a repeated call has no further effect.
    pub fn disallow_urls(&self, urls: &[String]) -> Result<Update, SourceError> {
        let (mut catalog, mut keeps_delete) = (self.catalog.clone(), BTreeMap::new());
        for url in urls {
            // The allowlist may have expressions that are not valid arguments.
            let is_verbatim = self.catalog.allowlist.contains_key(&hash_expression(url));
            let mut expressions = parse_expressions(url);
            if is_verbatim && !expressions.as_ref().is_ok_and(|expressions| expressions.contains(url)) {
                expressions = Ok(vec![url.clone()]);
            }
            let mut expressions = expressions?;
            let hashes: Vec<_> = expressions.iter().map(|expression| hash_expression(expression)).collect();
            let is_allowlisted = hashes.iter().any(|hash| self.catalog.allowlist.contains_key(hash));
            let (mut has_delete, mut has_removable_delete) = (false, false);
            for hash in hashes {
                let statements = self.find_entry(&hash)?.statements;
                has_delete |= statements.has_delete();
                has_removable_delete |= statements.has_delete() && !statements.is_delete_retained;
                keeps_delete.insert(hash, is_allowlisted || statements.is_delete_retained);
                catalog.remove_allowed_url(&hash);
            }
            if !is_allowlisted && !has_removable_delete {
                let expression = expressions.swap_remove(0);
                return Err(if has_delete {
                    SourceError::RetainedDelete { expression }
                } else {
                    SourceError::NotAllowlisted { expression }
                });
            }
        }
        let mut hashes: Vec<_> = keeps_delete.keys().chain(catalog.held.keys()).copied().collect();
        hashes.sort_unstable();
        self.rewrite_entries(&catalog, &hashes, Scope::Items, |hash, _, entry| {
            match keeps_delete.get(hash) {
                Some(true) => entry.statements.is_delete_retained = true,
                Some(false) => entry.statements.remove_deletes(),
                None => {}
            }
            Effect::Changed
        })
    }

    /// Lists the held entry `url`, for as long as a feed lists it.
    pub fn accept_entry(&self, url: &str) -> Result<Update, SourceError> {
        let expression = parse_entry(url)?.url.get_entry_expression();
        let hash = hash_expression(&expression);
        if !self.catalog.held.contains_key(&hash) {
            return Err(SourceError::NotHeld { expression });
        }
        let hold = Resolver::new(self, &self.catalog).find_hold(&hash, true);
        if let Some(HeldEntry { cause: HoldCause::CoversAllowlisted(allowed), .. }) = hold {
            return Err(SourceError::CoversAllowlisted { expression, allowed });
        }
        self.rewrite_entries(&self.catalog, &[hash], Scope::Items, |_, _, entry| {
            entry.statements.is_approved = true;
            Effect::Changed
        })
    }
}
