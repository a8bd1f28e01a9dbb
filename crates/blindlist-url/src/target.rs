//! Determines whether the text of a check is exactly one URL.
//!
//! Canonicalisation finds a host in nearly any text: in `<https://lure.example/>` it finds `<https`. That this host is
//! not listed says nothing about the URL that the user meant.

use crate::components::{Components, NoAuthority, contains_byte, remove_ignored_bytes, split_before, trim_padding};
use crate::host::{is_valid_name, is_valid_name_with_commas};
use crate::{CanonicalUrl, MAX_URL_BYTES, UrlError};

/// The reason why a text is not exactly one URL. No variant contains the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum UrlDefect {
    #[error("the text has no host, and no scheme that needs none")]
    MissingHost,
    #[error("the host is not a valid name or IP address; remove any quotes, brackets or other text around or in it")]
    InvalidHost,
    #[error("the text after the host's colon is not a port number")]
    InvalidPort,
    #[error("the text has no scheme, and is not just a host name with a dot or an IP address, and a path")]
    MissingScheme,
    #[error("the text contains a tab, a line break, another control character or invisible padding")]
    ControlCharacter,
    #[error("the text contains a second URL; pass one URL per argument, line or request")]
    MultipleUrls,
}

/// What a check looks up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CheckTarget {
    /// `None` if the text names no host, as `mailto:` and `data:` URLs do. It then has no expressions.
    pub url: Option<CanonicalUrl>,
    /// If set, the text is listed if an expression of `url` is, and must otherwise be refused: it is never "not listed".
    pub defect: Option<UrlDefect>,
}

impl CheckTarget {
    /// Parses `input` as [`CanonicalUrl::parse`] does. The only error is [`UrlError::TooLong`].
    pub fn parse(input: &[u8]) -> Result<Self, UrlError> {
        if input.len() > MAX_URL_BYTES {
            return Err(UrlError::TooLong { length: input.len() });
        }
        let text = remove_ignored_bytes(input);
        let components = Components::split(&text);
        let url = components.as_ref().ok().and_then(CanonicalUrl::from_components);
        let defect = match (&components, &url) {
            (Ok(components), Some(url)) => find_component_defect(components, url),
            (Err(NoAuthority::HostlessUrl), _) => None,
            _ => Some(UrlDefect::MissingHost),
        };
        Ok(Self { url, defect: find_text_defect(trim_padding(input)).or(defect) })
    }
}

fn find_text_defect(text: &[u8]) -> Option<UrlDefect> {
    if !contains_byte(text, |byte| !byte.is_ascii_graphic()) {
        return None;
    }
    let is_padding = |character: char| character.is_whitespace() || matches!(character, '\u{feff}' | '\u{200b}');
    let text = String::from_utf8_lossy(text);
    if text.bytes().any(|byte| byte.is_ascii_control()) || text.starts_with(is_padding) || text.ends_with(is_padding) {
        return Some(UrlDefect::ControlCharacter);
    }
    let is_url = |word: &str| word.contains("://") || word.starts_with("www.");
    text.split(is_padding).skip(1).any(is_url).then_some(UrlDefect::MultipleUrls)
}

fn find_component_defect(components: &Components, url: &CanonicalUrl) -> Option<UrlDefect> {
    let &Components { scheme, user_information, host, port, path_and_query, .. } = components;
    // `https://a.example,b.example` is two entries, and `https://a.example,b.example/login` is one.
    let allows_commas = || !path_and_query.is_empty() || !split_before(host, |byte| byte == b',').0.contains(&b'.');
    let is_valid_host = url.has_ip_host()
        || is_valid_name(url.host(), scheme.is_some())
        || (scheme.is_some() && allows_commas() && is_valid_name_with_commas(url.host()));
    if !is_valid_host || user_information.is_some_and(|text| text.contains(&b' ')) {
        return Some(UrlDefect::InvalidHost);
    }
    // In `http://https://lure.example/` the host is `https`, and the port is empty.
    if port
        .is_some_and(|port| !port.iter().all(u8::is_ascii_digit) || port.is_empty() && !url.host().contains(['.', ':']))
    {
        return Some(UrlDefect::InvalidPort);
    }
    if scheme.is_none() {
        // `404` and `3.5` are IPv4 addresses, and `N/A` is a URL.
        let is_host = match url.has_ip_host() {
            true => host.contains(&b':') || host.iter().filter(|&&byte| byte == b'.').count() >= 3,
            false => url.host().contains('.') || url.host() == "localhost" || port.is_some(),
        };
        if !is_host || user_information.is_some() || path_and_query.contains(&b' ') {
            return Some(UrlDefect::MissingScheme);
        }
    }
    has_separated_url(path_and_query, scheme.is_some()).then_some(UrlDefect::MultipleUrls)
}

/// Returns whether a field separator and a second URL follow in the path. A query may hold any number of URLs, and so
/// may a path that a browser could have sent, such as an image proxy's `/w_100,https://b.example/x.png`.
fn has_separated_url(path_and_query: &[u8], has_scheme: bool) -> bool {
    let is_separator = |byte: u8| matches!(byte, b',' | b';' | b'|');
    if !contains_byte(path_and_query, is_separator) {
        return false;
    }
    let is_url = |field: &[u8]| {
        let (_, field) = split_before(field, |byte| !b"\"'<".contains(&byte));
        let (scheme, remainder) = split_before(field, |byte| !byte.is_ascii_alphabetic());
        !scheme.is_empty() && remainder.starts_with(b"://")
    };
    let (path, _) = split_before(path_and_query, |byte| byte == b'?');
    let mut fields = path.split(|&byte| is_separator(byte));
    let is_one_url = fields.next() != Some(b"/") && has_scheme && !contains_byte(path, |byte| b"\"<".contains(&byte));
    !is_one_url && fields.any(is_url)
}
