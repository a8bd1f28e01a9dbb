//! Decides whether an entry's text is a URL or a name that may be listed.
//!
//! Canonicalisation accepts nearly any text: `404` is an IPv4 address and `N/A` a URL. Feeds contain titles and error
//! messages, so import is stricter.

use std::cmp::Ordering;
use std::net::IpAddr;

use blindlist_url::{CanonicalUrl, CheckTarget, UrlDefect, hash_expression};

use crate::SkipReason;

/// Spellings that keep a URL in a report from becoming a link, and their meanings, in the order of their replacement.
const DEFANGED_SPELLINGS: [(&str, &str); 16] = [
    ("\\[", "["),
    ("\\]", "]"),
    ("\\.", "."),
    ("[.]", "."),
    ("[.", "."),
    (".]", "."),
    ("(.)", "."),
    ("{.}", "."),
    ("[dot]", "."),
    ("[DOT]", "."),
    ("(dot)", "."),
    ("(DOT)", "."),
    ("{dot}", "."),
    ("[:]", ":"),
    ("[://]", "://"),
    ("[/]", "/"),
];

/// The providers in whose wildcard rules the label is a region or service, which many customers share.
const REGION_WILDCARD_DOMAINS: [&str; 10] = [
    ".amazonaws.com",
    ".amazonaws.com.cn",
    ".appspot.com",
    ".azurecontainer.io",
    ".customer-oci.com",
    ".digitaloceanspaces.com",
    ".dweb.link",
    ".linodeobjects.com",
    ".oraclecloudapps.com",
    ".run.app",
];

const ENCLOSING_PAIRS: [(char, char); 6] = [('<', '>'), ('"', '"'), ('\'', '\''), ('`', '`'), ('“', '”'), ('‘', '’')];

/// Removes whitespace, zero-width spaces, and the byte order marks that concatenated files contain.
pub(crate) fn trim_padding(text: &str) -> &str {
    if matches!(text.as_bytes(), [] | [b'!'..=b'~', .., b'!'..=b'~']) {
        return text;
    }
    text.trim_matches(|character: char| character.is_whitespace() || matches!(character, '\u{feff}' | '\u{200b}'))
}

/// Returns the value of a line that is one quoted CSV field, as a spreadsheet saves a single column.
pub(crate) fn remove_quotes(line: &str) -> Option<String> {
    let value = line.strip_prefix('"')?.strip_suffix('"')?;
    let is_one_field = !value.split("\"\"").any(|part| part.contains('"'));
    is_one_field.then(|| trim_padding(&value.replace("\"\"", "\"")).to_owned())
}

/// Returns the first column of `line` for each delimiter with which it may be a row of a table or several words, and
/// the next few columns that have a scheme.
///
/// A URL may contain all of these delimiters. One whose further parts all have a `=` has parameters, not columns.
pub fn list_url_columns(line: &str) -> Vec<&str> {
    const DELIMITERS: [char; 4] = [',', ';', '|', ' '];
    const MAX_LATER_URLS: usize = 8;
    if line.split(DELIMITERS).skip(1).all(|part| part.contains('=') && !has_scheme(part)) {
        return Vec::new();
    }
    let (before_query, _) = line.split_once('?').unwrap_or((line, ""));
    let later_columns = line.split(DELIMITERS).take(before_query.split(DELIMITERS).count()).skip(1);
    let later_urls = later_columns.filter(|column| has_scheme(column)).take(MAX_LATER_URLS);
    DELIMITERS.into_iter().filter_map(|delimiter| Some(line.split_once(delimiter)?.0)).chain(later_urls).collect()
}

/// Returns whether `text` contains one of the ASCII `bytes`. Without an early exit the loop vectorises.
pub(crate) fn contains_any<const COUNT: usize>(text: &str, bytes: &[u8; COUNT]) -> bool {
    text.bytes()
        .fold(false, |is_found, byte| bytes.iter().fold(is_found, |is_found, &other| is_found | (byte == other)))
}

/// Compares without regard to ASCII case.
pub(crate) fn has_prefix(text: &str, prefix: &str) -> bool {
    text.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix))
}

/// Returns whether `text` starts with `scheme:/`.
pub(crate) fn has_scheme(text: &str) -> bool {
    let scheme_length = text.bytes().take_while(u8::is_ascii_alphabetic).count();
    scheme_length > 1 && matches!(text.as_bytes()[scheme_length..], [b':', b'/' | b'\\', ..])
}

/// Accepts an IPv6 zone, as in `fe80::1%lo0`.
pub(crate) fn is_ip_address(text: &str) -> bool {
    text.split('%').next().is_some_and(|address| address.parse::<IpAddr>().is_ok())
}

/// Returns whether `host` is the local machine or the broadcast address.
pub(crate) fn is_local_host(host: &str) -> bool {
    match host.as_bytes() {
        [b'0' | b'1' | b'2' | b'[', ..] => host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| {
            address.is_loopback() || address.is_unspecified() || address == IpAddr::from([255; 4])
        }),
        _ => ["localhost", "localhost.localdomain", "localhost4.localdomain4", "localhost6.localdomain6"]
            .iter()
            .any(|name| name.eq_ignore_ascii_case(host)),
    }
}

/// Returns whether the host of `url` is an address that names another machine in each network.
pub(crate) fn has_private_address(url: &CanonicalUrl) -> bool {
    url.has_ip_host()
        && url.host().trim_matches(['[', ']']).parse().is_ok_and(|address| match address {
            IpAddr::V4(address) => {
                let is_carrier_nat = matches!(address.octets(), [100, 64..128, ..]);
                address.is_private() || address.is_link_local() || address.is_multicast() || is_carrier_nat
            }
            IpAddr::V6(address) => {
                address.is_unique_local() || address.is_unicast_link_local() || address.is_multicast()
            }
        })
}

/// What the text of one entry names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// The URL whose most specific expression is the entry.
    pub url: CanonicalUrl,
    /// Whether the text names the host's subdomains, with `*.` or Adblock's `||`.
    pub has_host_wildcard: bool,
    /// Whether the text names the paths below a directory, with `*` or as an Adblock pattern without an end.
    pub has_path_wildcard: bool,
    /// The URL as it is written, if that is valid too: a path may have brackets, and a backslash may start one.
    pub literal_url: Option<CanonicalUrl>,
}

impl Location {
    /// Returns the URL of each reading. The last one is `url`.
    pub fn list_urls(&self) -> impl Iterator<Item = &CanonicalUrl> {
        self.literal_url.iter().chain([&self.url])
    }

    /// Fails if the text also names subdomains or paths for which no lookup has the entry's expression.
    pub(crate) fn check_wildcard_depth(&self) -> Result<(), SkipReason> {
        let is_partial = (self.has_host_wildcard && !self.url.covers_subdomains())
            || (self.has_path_wildcard && !self.url.covers_subpaths());
        if is_partial { Err(SkipReason::WildcardTooDeep) } else { Ok(()) }
    }

    /// Returns the hash of the entry of each reading.
    pub fn list_hashes(&self) -> impl Iterator<Item = [u8; 32]> {
        self.list_urls().map(|url| hash_expression(url.as_entry_expression()))
    }
}

pub(crate) fn parse_url(text: &str) -> Result<CanonicalUrl, SkipReason> {
    parse_location(text).map(|location| location.url)
}

/// Parses one entry as a person types it or a feed lists it: a URL with or without a scheme, a name or an IP address.
///
/// It may be padded, defanged, or enclosed in quotes or angle brackets, and may have `*.` before the host or `*` after a
/// directory.
pub fn parse_location(text: &str) -> Result<Location, SkipReason> {
    let mut text = trim_padding(text);
    if !text.starts_with(|character: char| character.is_ascii_alphanumeric()) {
        let enclosed = ENCLOSING_PAIRS.iter().find_map(|&(start, end)| text.strip_prefix(start)?.strip_suffix(end));
        text = enclosed.map_or(text, trim_padding);
    }
    let (has_defanged_scheme, result) = (has_prefix(text, "hxxp"), parse_literal_location(text));
    if !has_defanged_scheme && !contains_any(text, b"[]({\\") {
        return result;
    }
    let [mut text, with_backslashes] = [false, true].map(|keeps_backslashes| {
        let spellings = DEFANGED_SPELLINGS.iter().filter(|(from, _)| !(keeps_backslashes && from.starts_with('\\')));
        spellings.fold(text.to_owned(), |text, (from, to)| text.replace(from, to))
    });
    // Without its backslash, the host of `a.test\.@b.test` would be a user name, and its path would choose the host.
    let count_at_signs = |text: &str| split_authority(remove_scheme(text)).0.matches('@').count();
    if count_at_signs(&text) > count_at_signs(&with_backslashes) {
        text = with_backslashes;
    }
    if has_defanged_scheme && has_scheme(&text) {
        text.replace_range(.."http".len(), "http");
    }
    let refanged = parse_literal_location(&text);
    let (false, Ok(literal)) = (has_defanged_scheme, result) else { return refanged };
    // `/kit/[.][.]/` must not list the host.
    let get_shape = |url: &CanonicalUrl| (url.path_and_query().matches('/').count(), url.is_directory());
    Ok(match refanged {
        // A browser ends the host at a backslash, so `a.test\.b.test` is also a page of `a.test`.
        Ok(location) if location.url.host() != literal.url.host() => Location {
            literal_url: Some(literal.url).filter(|url| url.host().contains('.') && has_known_suffix(url)),
            ..location
        },
        Ok(location) if location.url != literal.url && get_shape(&location.url) == get_shape(&literal.url) => {
            Location { literal_url: Some(literal.url), ..location }
        }
        _ => literal,
    })
}

/// Also removes the slashes before the authority.
fn remove_scheme(text: &str) -> &str {
    let text = text.strip_prefix("*://").unwrap_or(text);
    match text.split_once(':').filter(|_| has_scheme(text)) {
        Some((_, remainder)) => remainder.trim_start_matches(['/', '\\']),
        None => text.strip_prefix("//").unwrap_or(text),
    }
}

/// Splits `text`, which has no scheme, where a browser ends its authority.
fn split_authority(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().position(|byte| matches!(byte, b'/' | b'\\' | b'?' | b'#')).unwrap_or(text.len()))
}

fn parse_literal_location(text: &str) -> Result<Location, SkipReason> {
    let text = text.strip_prefix("*://").unwrap_or(text);
    let has_path_wildcard = text.ends_with("/*") && !text.contains(['?', '#']);
    let text = &text[..text.len() - usize::from(has_path_wildcard)];
    let (has_scheme, remainder) = (has_scheme(text), remove_scheme(text));
    if let Some(name) = remainder.strip_prefix("*.").filter(|name| !name.contains('*')) {
        return Ok(Location { has_host_wildcard: true, has_path_wildcard, ..parse_literal_location(name)? });
    }
    let (authority, path) = split_authority(remainder);
    if !has_scheme
        && path.strip_prefix('/').is_some_and(|length| length.parse::<u8>().is_ok() && is_ip_address(authority))
    {
        return Err(SkipReason::AddressRange);
    }
    if contains_any(if has_scheme { authority } else { text }, b"*") && !path.contains('?') {
        return Err(SkipReason::UnsupportedWildcard);
    }
    // A feed's URL may have any text after a space in its query.
    let query_start = if contains_any(path, b" ") { text.find('?') } else { None };
    let escaped = query_start.map(|index| [&text[..index], &text[index..].replace(' ', "%20")].concat());
    let target =
        CheckTarget::parse(escaped.as_deref().unwrap_or(text).as_bytes()).map_err(|_| SkipReason::UrlTooLong)?;
    let url = target.url.ok_or(SkipReason::InvalidUrl)?;
    if !has_scheme && !url.has_ip_host() && !url.host().contains('.') && target.defect != Some(UrlDefect::InvalidHost) {
        return Err(SkipReason::NameWithoutDot);
    }
    // A feed's `192.000.002.010` is decimal, and a browser's is octal.
    let is_padded =
        |number: &str| number.len() > 1 && number.starts_with('0') && number.bytes().all(|byte| byte.is_ascii_digit());
    // In `https://a.example,abuse@b.example` the user information is a column.
    let has_user_column =
        contains_any(authority, b"@") && authority.rsplit_once('@').is_some_and(|(user, _)| user.contains(','));
    if target.defect.is_some()
        || has_user_column
        || (!has_scheme && url.has_ip_host() && authority.split('.').any(is_padded))
    {
        return Err(SkipReason::InvalidUrl);
    }
    Ok(Location { url, has_host_wildcard: false, has_path_wildcard, literal_url: None })
}

/// Returns whether `host` is `domain` or a subdomain of it.
pub(crate) fn is_within(host: &str, domain: &str) -> bool {
    host.strip_suffix(domain).is_some_and(|labels| labels.is_empty() || labels.ends_with('.'))
}

/// Returns the registrable domain of `url`, or its host if it has none.
pub(crate) fn get_site(url: &CanonicalUrl) -> &str {
    psl::domain_str(url.host()).filter(|_| !url.has_ip_host()).unwrap_or(url.host())
}

/// Returns whether the host of `url` is an address or has a delegated or reserved suffix, as `invoice.doc` has not.
pub(crate) fn has_known_suffix(url: &CanonicalUrl) -> bool {
    let is_known = |suffix: psl::Suffix<'_>| suffix.is_known() || matches!(suffix.as_bytes(), b"example" | b"test");
    url.has_ip_host() || psl::suffix(url.host().as_bytes()).is_some_and(is_known)
}

/// Returns whether an entry for `url` would list every site under a public suffix.
pub(crate) fn covers_public_suffix(url: &CanonicalUrl) -> bool {
    if url.has_ip_host() || !url.is_whole_host() {
        return false;
    }
    // Testing a subdomain also finds the parent of a wildcard rule: `kawasaki.jp` for `*.kawasaki.jp`.
    let (host, subdomain) = (url.host(), ["_.", url.host()].concat());
    psl::suffix(subdomain.as_bytes()).is_some_and(|suffix| match suffix.as_bytes().len().cmp(&host.len()) {
        Ordering::Less => false,
        Ordering::Equal => suffix.typ() != Some(psl::Type::Private) || !is_tenant(host),
        Ordering::Greater => true,
    })
}

/// Returns whether the private suffix `host` is one customer's site: `name.eth.limo` under the rule `*.eth.limo`.
fn is_tenant(host: &str) -> bool {
    let Some((_, parent)) = host.split_once('.') else { return false };
    let sibling = ["_.", parent].concat();
    let has_wildcard_rule = psl::suffix_str(&sibling) == Some(&sibling);
    has_wildcard_rule
        && (has_address_label(host) || !REGION_WILDCARD_DOMAINS.iter().any(|domain| host.ends_with(domain)))
}

/// Returns whether the first label of `host` ends in an IPv4 address. `ec2-192-0-2-1.compute-1.amazonaws.com` is one
/// machine, although a wildcard rule makes it a public suffix.
fn has_address_label(host: &str) -> bool {
    let label = host.split('.').next().unwrap_or(host);
    label.rsplit('-').take_while(|part| part.parse::<u8>().is_ok()).count() >= 4
}
