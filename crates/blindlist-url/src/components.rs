//! Splits a URL at its literal delimiters, as Chromium does.

use std::borrow::Cow;
use std::net::Ipv6Addr;

/// Schemes after which a browser accepts any number of slashes and backslashes, including none.
const SPECIAL_SCHEMES: [&str; 5] = ["http", "https", "ftp", "ws", "wss"];

/// Schemes whose content is another URL. The browser loads that URL, or data that its origin created.
const WRAPPER_SCHEMES: [&str; 3] = ["view-source", "blob", "filesystem"];

/// Schemes that never have a host, although their content may resemble a port (`tel:110`) or an authority
/// (`javascript://comment`).
const HOSTLESS_SCHEMES: [&str; 11] =
    ["about", "callto", "data", "fax", "geo", "javascript", "magnet", "mailto", "sms", "tel", "urn"];

/// The reason why a text has no [`Components`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NoAuthority {
    /// The text is a URL of a kind that has no host.
    HostlessUrl,
    /// The text is a relative path, or has an unknown scheme without `//`.
    Unrecognized,
}

/// The components of a URL, still percent-encoded.
pub(crate) struct Components<'a> {
    pub scheme: Option<&'a [u8]>,
    pub user_information: Option<&'a [u8]>,
    pub host: &'a [u8],
    pub port: Option<&'a [u8]>,
    pub path_and_query: &'a [u8],
    /// The text after the first `#`.
    pub fragment: &'a [u8],
}

impl<'a> Components<'a> {
    pub fn split(url: &'a [u8]) -> Result<Self, NoAuthority> {
        // `contains` compares a word at a time, and most URLs have no fragment.
        let (url, fragment) = if url.contains(&b'#') { split_before(url, |byte| byte == b'#') } else { (url, &[][..]) };
        let fragment = fragment.get(1..).unwrap_or_default();
        let (scheme, remainder) = split_scheme(url)?;
        let (authority, path_and_query) = split_before(remainder, is_authority_terminator);
        let (user_information, host_and_port) = match authority.iter().rposition(|&byte| byte == b'@') {
            Some(index) => (Some(&authority[..index]), &authority[index + 1..]),
            None => (None, authority),
        };
        let is_bare_address = scheme.is_none() && is_ipv6_address(authority);
        let (host, port) = if is_bare_address { (authority, None) } else { split_port(host_and_port) };
        Ok(Self { scheme, user_information, host, port, path_and_query, fragment })
    }
}

/// Either bracket of an IPv6 address may be encoded or full-width. A literal `[` hides colons until a literal `]`.
fn split_port(host_and_port: &[u8]) -> (&[u8], Option<&[u8]>) {
    let is_unterminated = host_and_port.starts_with(b"[") && !host_and_port.contains(&b']');
    match host_and_port.iter().rposition(|&byte| matches!(byte, b':' | b']')) {
        Some(index) if host_and_port[index] == b':' && !is_unterminated => {
            (&host_and_port[..index], Some(&host_and_port[index + 1..]))
        }
        _ => (host_and_port, None),
    }
}

/// Trims outer spaces and control bytes.
pub(crate) fn trim_padding(input: &[u8]) -> &[u8] {
    let (_, input) = split_before(input, |byte| byte > b' ');
    &input[..input.iter().rposition(|&byte| byte > b' ').map_or(0, |index| index + 1)]
}

/// Trims outer spaces and control bytes, and deletes every tab, CR and LF.
pub(crate) fn remove_ignored_bytes(input: &[u8]) -> Cow<'_, [u8]> {
    let input = trim_padding(input);
    if contains_byte(input, |byte| byte < b' ') {
        input.iter().copied().filter(|byte| !matches!(byte, b'\t' | b'\r' | b'\n')).collect()
    } else {
        Cow::Borrowed(input)
    }
}

/// Like `any`, without the early exit that prevents vectorisation.
pub(crate) fn contains_byte(bytes: &[u8], predicate: impl Fn(u8) -> bool) -> bool {
    bytes.iter().fold(false, |is_found, &byte| is_found | predicate(byte))
}

/// Splits `bytes` before the first byte that satisfies `predicate`, or at the end.
pub(crate) fn split_before(bytes: &[u8], predicate: impl Fn(u8) -> bool) -> (&[u8], &[u8]) {
    bytes.split_at(bytes.iter().position(|&byte| predicate(byte)).unwrap_or(bytes.len()))
}

pub(crate) fn is_slash(byte: u8) -> bool {
    matches!(byte, b'/' | b'\\')
}

/// Returns whether `text` is an IPv6 address without brackets.
pub(crate) fn is_ipv6_address(text: &[u8]) -> bool {
    text.contains(&b':') && str::from_utf8(text).is_ok_and(|text| text.parse::<Ipv6Addr>().is_ok())
}

fn is_authority_terminator(byte: u8) -> bool {
    is_slash(byte) || byte == b'?'
}

fn is_scheme_in(scheme: &[u8], names: &[&str]) -> bool {
    names.iter().any(|name| scheme.eq_ignore_ascii_case(name.as_bytes()))
}

/// Splits `url` at the colon that ends a prefix with the syntax of a scheme.
fn split_at_colon(url: &[u8]) -> Option<(&[u8], &[u8])> {
    let (scheme, remainder) = split_before(url, |byte| byte == b':');
    let remainder = remainder.strip_prefix(b":")?;
    let is_scheme_byte = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
    (scheme.first()?.is_ascii_alphabetic() && scheme.iter().all(is_scheme_byte)).then_some((scheme, remainder))
}

/// Returns the scheme of the innermost URL and the text from the start of its authority.
fn split_scheme(mut url: &[u8]) -> Result<(Option<&[u8]>, &[u8]), NoAuthority> {
    while let Some((scheme, remainder)) = split_at_colon(url) {
        if is_scheme_in(scheme, &SPECIAL_SCHEMES) {
            return Ok((Some(scheme), split_before(remainder, |byte| !is_slash(byte)).1));
        }
        if !is_scheme_in(scheme, &WRAPPER_SCHEMES) {
            return split_other_scheme(url, scheme, remainder);
        }
        // The blob of an opaque origin.
        if remainder.starts_with(b"null/") {
            return Err(NoAuthority::HostlessUrl);
        }
        url = match is_scheme_in(scheme, &["blob"]) {
            true => trim_padding(split_before(remainder, |byte| byte == b'?').0),
            false => split_before(remainder, |byte| byte > b' ').1,
        };
    }
    // One leading slash starts a relative path; two start a scheme-relative URL.
    let (slashes, remainder) = split_before(url, |byte| !is_slash(byte));
    if slashes.len() == 1 { Err(NoAuthority::Unrecognized) } else { Ok((None, remainder)) }
}

/// `url` is `scheme`, a colon and `remainder`. `scheme` may also be a host, or the first group of an IPv6 address.
fn split_other_scheme<'a>(
    url: &'a [u8],
    scheme: &'a [u8],
    remainder: &'a [u8],
) -> Result<(Option<&'a [u8]>, &'a [u8]), NoAuthority> {
    if is_scheme_in(scheme, &HOSTLESS_SCHEMES) {
        return Err(NoAuthority::HostlessUrl);
    }
    if is_scheme_in(scheme, &["file"]) {
        let (slashes, remainder) = split_before(remainder, |byte| !is_slash(byte));
        // On Windows, four or more slashes also start the name of a server.
        let has_host = slashes.len() == 2 || slashes.len() > 3 && !remainder.is_empty();
        return if has_host { Ok((Some(scheme), remainder)) } else { Err(NoAuthority::HostlessUrl) };
    }
    if let Some(remainder) = remainder.strip_prefix(b"//") {
        return Ok((Some(scheme), remainder));
    }
    let (port, _) = split_before(remainder, is_authority_terminator);
    let is_authority = scheme.contains(&b'.')
        || (!port.is_empty() && port.iter().all(u8::is_ascii_digit))
        || is_ipv6_address(split_before(url, is_authority_terminator).0);
    if is_authority { Ok((None, url)) } else { Err(NoAuthority::Unrecognized) }
}
