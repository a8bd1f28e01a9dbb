//! Splits a URL at its literal delimiters, as the WHATWG URL Standard does.

use std::borrow::Cow;

/// Schemes after which a browser accepts any number of slashes and backslashes, including none.
const SPECIAL_SCHEMES: [&str; 5] = ["http", "https", "ftp", "ws", "wss"];

/// Schemes that never have a host, although their content may resemble a port (`tel:110`) or an authority
/// (`javascript://comment`).
const HOSTLESS_SCHEMES: [&str; 10] =
    ["about", "blob", "callto", "data", "fax", "geo", "javascript", "mailto", "sms", "tel"];

const DEFAULT_SCHEME: &[u8] = b"http";

/// The components that the canonical form keeps, still percent-encoded.
pub(crate) struct Components<'a> {
    pub scheme: &'a [u8],
    pub host: &'a [u8],
    pub path_and_query: &'a [u8],
}

impl<'a> Components<'a> {
    /// Splits `url` and drops its fragment, user information and port. Returns `None` if it has no authority.
    pub fn split(url: &'a [u8]) -> Option<Self> {
        let (url, _fragment) = split_before(url, |byte| byte == b'#');
        let (scheme, remainder) = split_scheme(url)?;
        let (authority, path_and_query) = split_before(remainder, is_authority_terminator);
        let host_and_port = authority.rsplit(|&byte| byte == b'@').next()?;
        let host = match host_and_port.iter().position(|&byte| byte == b']') {
            Some(index) if host_and_port.starts_with(b"[") => &host_and_port[..=index],
            _ => split_before(host_and_port, |byte| byte == b':').0,
        };
        Some(Self { scheme, host, path_and_query })
    }
}

/// Trims outer spaces and control bytes, and deletes every tab, CR and LF.
pub(crate) fn remove_ignored_bytes(input: &[u8]) -> Cow<'_, [u8]> {
    let is_ignored = |byte: &u8| matches!(byte, b'\t' | b'\r' | b'\n');
    let (_, input) = split_before(input, |byte| byte > b' ');
    let input = &input[..input.iter().rposition(|&byte| byte > b' ').map_or(0, |index| index + 1)];
    if input.iter().any(is_ignored) {
        input.iter().copied().filter(|byte| !is_ignored(byte)).collect()
    } else {
        Cow::Borrowed(input)
    }
}

/// Splits `bytes` before the first byte that satisfies `predicate`, or at the end.
pub(crate) fn split_before(bytes: &[u8], predicate: impl Fn(u8) -> bool) -> (&[u8], &[u8]) {
    bytes.split_at(bytes.iter().position(|&byte| predicate(byte)).unwrap_or(bytes.len()))
}

pub(crate) fn is_slash(byte: u8) -> bool {
    matches!(byte, b'/' | b'\\')
}

fn is_authority_terminator(byte: u8) -> bool {
    is_slash(byte) || byte == b'?'
}

/// Returns the scheme and the text from the start of the authority.
fn split_scheme(url: &[u8]) -> Option<(&[u8], &[u8])> {
    let (scheme, remainder) = split_before(url, |byte| !byte.is_ascii_alphanumeric() && !b"+-.".contains(&byte));
    let has_scheme_syntax = scheme.first().is_some_and(u8::is_ascii_alphabetic);
    let Some(remainder) = remainder.strip_prefix(b":").filter(|_| has_scheme_syntax) else {
        // One leading slash starts a relative path; two start a scheme-relative URL.
        let (slashes, remainder) = split_before(url, |byte| !is_slash(byte));
        return (slashes.len() != 1).then_some((DEFAULT_SCHEME, remainder));
    };

    let is_scheme_in = |names: &[&str]| names.iter().any(|name| scheme.eq_ignore_ascii_case(name.as_bytes()));
    if is_scheme_in(&SPECIAL_SCHEMES) {
        return Some((scheme, split_before(remainder, |byte| !is_slash(byte)).1));
    }
    if is_scheme_in(&HOSTLESS_SCHEMES) {
        return None;
    }
    if let Some(remainder) = remainder.strip_prefix(b"//") {
        return Some((scheme, remainder));
    }
    let (port, _) = split_before(remainder, is_authority_terminator);
    let is_host_and_port = scheme.contains(&b'.') || (!port.is_empty() && port.iter().all(u8::is_ascii_digit));
    is_host_and_port.then_some((DEFAULT_SCHEME, url))
}
