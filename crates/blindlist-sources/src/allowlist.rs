//! The allowlist and the held entries. No expression of an allowlisted URL is ever listed.

use std::collections::BTreeSet;

use blindlist_feed::Location;
use blindlist_table::Metadata;
use blindlist_url::{CanonicalUrl, hash_expression};
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::rewrite::{Effect, Resolver, Scope, list_expressions};
use crate::{Hash, HeldEntry, HoldCause, SourceError, Sources, Update, parse_argument};

/// The decisions against one entry that [`Sources::disallow_urls`] ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Exclusion {
    /// The entry's expression.
    pub expression: String,
    /// Whether it is on the allowlist.
    pub is_allowlisted: bool,
    /// Whether it has a manual or temporary delete.
    pub is_deleted: bool,
    /// Whether that delete has outlasted a removal from the allowlist, and so outlasts every repetition of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_delete_retained: bool,
}

impl Exclusion {
    /// Returns whether [`Sources::disallow_urls`] would end one of these decisions.
    pub fn is_removable(&self) -> bool {
        self.is_allowlisted || (self.is_deleted && !self.is_delete_retained)
    }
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
fn parse_entry(url: &str) -> Result<Location, SourceError> {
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

    /// Unlists URLs and adds them to the allowlist. Fails if another entry would still list one of them. Also
    /// returns the expressions that are not listed anyway.
    pub fn allow_urls(&self, arguments: &[String]) -> Result<(Update, Vec<String>), SourceError> {
        let locations = arguments.iter().map(|url| parse_entry(url)).collect::<Result<Vec<_>, _>>()?;
        let urls: Vec<_> = locations.iter().flat_map(Location::list_urls).collect();
        let mut catalog = self.catalog.clone();
        let mut hashes: Vec<_> = urls.iter().map(|url| hash_expression(url.as_entry_expression())).collect();
        catalog.allowlist.extend(hashes.iter().copied().zip(urls.iter().map(|url| url.get_entry_expression())));
        for (url, hash) in urls.iter().zip(&hashes) {
            let canonical = list_expressions(url.as_entry_expression());
            for expression in url.get_expressions().into_iter().filter(|expression| !canonical.contains(expression)) {
                catalog.requested_expressions.entry(*hash).or_default().insert(expression);
            }
        }
        let stays_listed = |expression: &String| {
            let hash = hash_expression(expression);
            self.is_listed(&hash) && !catalog.allowlist.contains_key(&hash)
        };
        let mut not_listed = Vec::new();
        for (location, argument) in locations.iter().zip(arguments) {
            let expression = location.url.get_entry_expression();
            if let Some(parent) = location.list_urls().flat_map(CanonicalUrl::get_expressions).find(stays_listed) {
                return Err(SourceError::ListedParent { expression, parent });
            }
            if let Some(variant) = list_variants(&expression).into_iter().find(stays_listed) {
                return Err(SourceError::ListedVariant { expression, variant });
            }
            if location.list_hashes().any(|hash| self.is_listed(&hash)) {
                continue;
            }
            // A path may contain these delimiters, so several URLs can parse as one.
            let parts = argument.split([',', ';', '|', ' ', '\t', '\n']).filter_map(|part| parse_entry(part).ok());
            if let Some(variant) = parts.flat_map(|part| part.url.get_expressions()).find(stays_listed) {
                return Err(SourceError::ListedVariant { expression, variant });
            }
            not_listed.push(expression);
        }
        // The cause of a hold may change.
        hashes.extend(catalog.held.keys());
        hashes.sort_unstable();
        Ok((self.rewrite_entries(&catalog, &hashes, Scope::Items, |_, _, _| Effect::Changed)?, not_listed))
    }

    /// Undoes [`allow_urls`](Self::allow_urls). For a URL that is not allowlisted, ends its manual or temporary delete,
    /// unless an earlier call has kept that delete. So a repeated call has no further effect.
    pub fn disallow_urls(&self, urls: &[String]) -> Result<Update, SourceError> {
        let mut limits = Vec::new();
        for url in urls {
            // The allowlist may have expressions that are not valid arguments.
            let is_verbatim = self.catalog.allowlist.contains_key(&hash_expression(url));
            let mut expressions = parse_expressions(url);
            if is_verbatim && !expressions.as_ref().is_ok_and(|expressions| expressions.contains(url)) {
                expressions = Ok(vec![url.clone()]);
            }
            let exclusions = expressions?.into_iter().map(|expression| self.find_exclusion(expression));
            let mut exclusions = exclusions.collect::<Result<Vec<_>, _>>()?;
            let is_allowlisted = exclusions.iter().any(|exclusion| exclusion.is_allowlisted);
            if !is_allowlisted && !exclusions.iter().any(|exclusion| exclusion.is_deleted) {
                return Err(SourceError::NotAllowlisted { expression: exclusions.swap_remove(0).expression });
            }
            if !exclusions.iter().any(Exclusion::is_removable) {
                return Err(SourceError::RetainedDelete { expression: exclusions.swap_remove(0).expression });
            }
            let create_limit = |exclusion: Exclusion| {
                let is_deleted = is_allowlisted || exclusion.is_delete_retained;
                Exclusion { is_allowlisted: false, is_deleted, is_delete_retained: is_deleted, ..exclusion }
            };
            limits.extend(exclusions.into_iter().map(create_limit));
        }
        Ok(self.limit_exclusions(&limits)?.0)
    }

    fn find_exclusion(&self, expression: String) -> Result<Exclusion, SourceError> {
        let hash = hash_expression(&expression);
        let statements = self.find_entry(&hash)?.statements;
        Ok(Exclusion {
            expression,
            is_allowlisted: self.catalog.allowlist.contains_key(&hash),
            is_deleted: statements.has_delete(),
            is_delete_retained: statements.is_delete_retained,
        })
    }

    /// Returns the state of each entry that [`disallow_urls`](Self::disallow_urls) may change for `urls`.
    pub fn list_exclusions(&self, urls: &[String]) -> Result<Vec<Exclusion>, SourceError> {
        let parsed = urls.iter().flat_map(|url| parse_expressions(url)).flatten();
        let expressions: BTreeSet<_> = parsed.chain(urls.iter().cloned()).collect();
        expressions.into_iter().map(|expression| self.find_exclusion(expression)).collect()
    }

    /// Ends each decision that is `false` in `limits`, and also returns whether there was one.
    pub fn limit_exclusions(&self, limits: &[Exclusion]) -> Result<(Update, bool), SourceError> {
        let mut catalog = self.catalog.clone();
        let (mut hashes, mut deleted_hashes, mut retained_hashes) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for limit in limits {
            let hash = hash_expression(&limit.expression);
            if !limit.is_allowlisted && catalog.allowlist.remove(&hash).is_some() {
                catalog.requested_expressions.remove(&hash);
                hashes.push(hash);
            }
            if !limit.is_deleted && self.find_entry(&hash)?.statements.remove_deletes() {
                deleted_hashes.insert(hash);
                hashes.push(hash);
            }
            retained_hashes.extend(limit.is_delete_retained.then_some(hash));
        }
        let has_effect = !hashes.is_empty();
        hashes.extend(catalog.held.keys().chain(&retained_hashes));
        hashes.sort_unstable();
        let update = self.rewrite_entries(&catalog, &hashes, Scope::Items, |hash, _, entry| {
            if deleted_hashes.contains(hash) {
                entry.statements.remove_deletes();
            }
            entry.statements.is_delete_retained |= retained_hashes.contains(hash);
            Effect::Changed
        })?;
        Ok((update, has_effect))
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
