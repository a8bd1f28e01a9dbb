//! Decides whether an entry's text is a URL or a name that may be listed.
//!
//! Canonicalisation accepts nearly any text: `404` is an IPv4 address and `N/A` a URL. Feeds contain titles and error
//! messages, so import is stricter.

use std::net::Ipv6Addr;

use blindlist_url::{CanonicalUrl, UrlError};

use crate::SkipReason;

/// Removes whitespace, zero-width spaces, and the byte order marks that concatenated files contain.
pub(crate) fn trim_padding(text: &str) -> &str {
    text.trim_matches(|character: char| character.is_whitespace() || matches!(character, '\u{feff}' | '\u{200b}'))
}

/// Returns the value of a line that is one quoted CSV field, as a spreadsheet saves a single column.
pub(crate) fn remove_quotes(line: &str) -> Option<String> {
    let value = line.strip_prefix('"')?.strip_suffix('"')?;
    let is_one_field = !value.split("\"\"").any(|part| part.contains('"'));
    is_one_field.then(|| trim_padding(&value.replace("\"\"", "\"")).to_owned())
}

/// Returns whether `text` starts with `scheme:/`.
pub(crate) fn has_scheme(text: &str) -> bool {
    text.split_once(':').is_some_and(|(scheme, remainder)| {
        remainder.starts_with(['/', '\\']) && scheme.bytes().all(|byte| byte.is_ascii_alphabetic())
    })
}

/// Parses a URL with or without a scheme, a name, `*.name` or an IP address.
pub(crate) fn parse_location(text: &str) -> Result<CanonicalUrl, SkipReason> {
    // Canonicalisation deletes these bytes, which would join two columns or lines into one URL.
    if text.bytes().any(|byte| matches!(byte, b'\t' | b'\n' | b'\r')) {
        return Err(SkipReason::InvalidUrl);
    }
    if has_scheme(text) {
        return canonicalize_url(text);
    }
    if text.parse::<Ipv6Addr>().is_ok() {
        return canonicalize_url(&format!("[{text}]"));
    }
    let text = text.strip_prefix("*.").filter(|name| !name.contains('/')).unwrap_or(text);
    let authority = text.split(['/', '?']).next().unwrap_or(text);
    if authority.contains('*') {
        return Err(SkipReason::UnsupportedWildcard);
    }
    let url = canonicalize_url(text)?;
    let is_short_address = url.has_ip_host() && !authority.starts_with('[') && authority.matches('.').count() < 3;
    if is_short_address || authority.contains('@') {
        return Err(SkipReason::InvalidUrl);
    }
    if !url.has_ip_host() && !url.host().contains('.') {
        return Err(SkipReason::NameWithoutDot);
    }
    Ok(url)
}

fn canonicalize_url(text: &str) -> Result<CanonicalUrl, SkipReason> {
    let url = CanonicalUrl::parse(text.as_bytes()).map_err(|error| match error {
        UrlError::NoHost => SkipReason::InvalidUrl,
        UrlError::TooLong { .. } => SkipReason::UrlTooLong,
    })?;
    if url.has_valid_host(has_scheme(text)) { Ok(url) } else { Err(SkipReason::InvalidUrl) }
}

/// Returns whether an entry for `url` would list every site under a public suffix.
pub(crate) fn covers_public_suffix(url: &CanonicalUrl) -> bool {
    if url.has_ip_host() || url.path_and_query() != "/" {
        return false;
    }
    // Testing a subdomain also finds the parent of a wildcard rule: `kawasaki.jp` for `*.kawasaki.jp`.
    let subdomain = ["_.", url.host()].concat();
    psl::suffix(subdomain.as_bytes()).is_some_and(|suffix| suffix.as_bytes().len() >= url.host().len())
}
