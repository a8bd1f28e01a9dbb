//! A line of `export --urls`. Its `url` is an expression, in which `*` is no wildcard and `/64` no range.

use blindlist_url::{CanonicalUrl, hash_expression};
use hex::FromHex;

use crate::format::table::{Cell, EXPORT_KEYS};
use crate::{Location, MAX_EXPRESSION_SIZE};

/// What an exported line names.
pub(super) enum ExportedEntry {
    Expression(Box<Location>),
    /// The line has no URL that yields this hash.
    Hash([u8; 32]),
    /// A person has changed its URL.
    Edited,
}

/// Returns `None` unless `cells`, which have `url`, come from an export.
pub(super) fn read_export_line(cells: &[Cell<'_>], url: &str) -> Option<ExportedEntry> {
    let [hash, sources, _] = EXPORT_KEYS.map(|key| cells.iter().find(|(name, _)| name == key));
    let hash = <[u8; 32]>::from_hex(&*sources.and(hash)?.1).ok()?;
    let is_exact = hash_expression(url) == hash;
    let canonical = CanonicalUrl::parse(format!("http://{url}").as_bytes()).ok();
    Some(match canonical.filter(|canonical| is_exact && canonical.as_entry_expression() == url) {
        Some(url) => ExportedEntry::Expression(
            Location { url, has_host_wildcard: false, has_path_wildcard: false, literal_url: None }.into(),
        ),
        None if is_exact || url.is_empty() || url.len() == MAX_EXPRESSION_SIZE => ExportedEntry::Hash(hash),
        None => ExportedEntry::Edited,
    })
}
