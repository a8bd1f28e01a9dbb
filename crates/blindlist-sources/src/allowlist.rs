//! The allowlist and the held entries. No expression of an allowlisted URL is ever listed.

use blindlist_url::hash_expression;

use crate::entry::Entry;
use crate::rewrite::{Effect, Resolver, Scope};
use crate::{HeldEntry, HoldCause, SourceError, Sources, Update, parse_url};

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

    /// Unlists `urls` and adds them to the allowlist. Fails if another entry would still list one of them.
    pub fn allow_urls(&self, urls: &[String]) -> Result<Update, SourceError> {
        let urls = urls.iter().map(|url| parse_url(url)).collect::<Result<Vec<_>, _>>()?;
        let mut catalog = self.catalog.clone();
        let mut hashes: Vec<_> = urls.iter().map(|url| hash_expression(url.as_entry_expression())).collect();
        catalog.allowlist.extend(hashes.iter().copied().zip(urls.iter().map(|url| url.get_entry_expression())));
        for url in &urls {
            for parent in url.get_expressions() {
                let hash = hash_expression(&parent);
                if self.is_listed(&hash) && !catalog.allowlist.contains_key(&hash) {
                    return Err(SourceError::ListedParent { expression: url.get_entry_expression(), parent });
                }
            }
        }
        // The cause of a hold may change.
        hashes.extend(catalog.held.keys());
        hashes.sort_unstable();
        self.rewrite_entries(&catalog, &hashes, Scope::Items, |_, _, _| Effect::Changed)
    }

    /// Lets the feeds list `urls` again, after [`allow_urls`](Self::allow_urls), a manual delete or a rollback.
    pub fn disallow_urls(&self, urls: &[String]) -> Result<Update, SourceError> {
        let mut catalog = self.catalog.clone();
        let mut hashes: Vec<_> = catalog.held.keys().copied().collect();
        for url in urls {
            let expression = parse_url(url)?.get_entry_expression();
            let hash = hash_expression(&expression);
            let entry = Entry::decode(self.metadata.get_value(&hash).unwrap_or_default())?;
            let is_deleted = entry.manual_override.is_some() && !self.is_listed(&hash);
            if !self.catalog.allowlist.contains_key(&hash) && !is_deleted {
                return Err(SourceError::NotAllowlisted { expression });
            }
            catalog.allowlist.remove(&hash);
            hashes.push(hash);
        }
        hashes.sort_unstable();
        self.rewrite_entries(&catalog, &hashes, Scope::Items, |_, _, entry| {
            entry.manual_override = None;
            Effect::Changed
        })
    }

    /// Lists the held entry `url`, for as long as a feed lists it.
    pub fn accept_entry(&self, url: &str) -> Result<Update, SourceError> {
        let expression = parse_url(url)?.get_entry_expression();
        let hash = hash_expression(&expression);
        if !self.catalog.held.contains_key(&hash) {
            return Err(SourceError::NotHeld { expression });
        }
        let hold = Resolver::new(self, &self.catalog).find_hold(&hash);
        if let Some(HeldEntry { cause: HoldCause::CoversAllowlisted(allowed), .. }) = hold {
            return Err(SourceError::CoversAllowlisted { expression, allowed });
        }
        self.rewrite_entries(&self.catalog, &[hash], Scope::Items, |hash, _, entry| {
            Effect::Overwritten(entry.select_feed_record(hash))
        })
    }
}
