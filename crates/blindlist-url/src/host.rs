//! Canonical form of a host name or an IP address.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::components::contains_byte;
use crate::percent;

/// The well-known NAT64 prefix `64:ff9b::/96` (RFC 6052).
const NAT64_PREFIX: [u16; 6] = [0x64, 0xff9b, 0, 0, 0, 0];

/// Bytes that Chromium accepts in a host name and that do not separate or quote URLs in text.
const SUBDOMAIN_PUNCTUATION: &[u8] = b"!$&()+=`{}~";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum HostKind {
    Name,
    IpAddress,
}

/// Appends the canonical form of the percent-encoded `host`. Returns `None` if it is empty.
pub(crate) fn append_host(output: &mut String, host: &[u8]) -> Option<HostKind> {
    let mut name = normalize_name(percent::decode_repeatedly(host).into_owned());
    // A name that IDNA rejects cannot be opened by a browser. It keeps its bytes, percent-encoded.
    if !name.is_ascii()
        && let Some(ascii_name) = convert_name_to_ascii(&name)
    {
        name = normalize_name(ascii_name);
    }
    if let Some(address) = parse_ipv4_address(&name).map(IpAddr::from).or_else(|| parse_ipv6_address(&name)) {
        return Some(append_address(output, address));
    }
    for &byte in &name {
        // A decoded delimiter stays encoded, so that it cannot change where the canonical host starts or ends.
        if matches!(byte, b'/' | b'\\' | b'?' | b'@' | b':' | b'[' | b']') {
            percent::append_escape(output, byte);
        } else {
            percent::append_encoded(output, &[byte]);
        }
    }
    (!name.is_empty()).then_some(HostKind::Name)
}

/// A registrable domain has no punctuation, so `lure.example)` and `lure(.)example` are invalid. A subdomain may have it.
pub(crate) fn is_valid_name(name: &str, allows_punctuation: bool) -> bool {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'-' | b'_');
    // A browser treats a name whose last label is a number as a malformed IPv4 address.
    if name.bytes().rev().take_while(|&byte| byte != b'.').all(|byte| byte.is_ascii_digit()) {
        return false;
    }
    if !contains_byte(name.as_bytes(), |byte| !is_name_byte(byte)) {
        return true;
    }
    let (subdomain, domain) = name.split_at(name.rmatch_indices('.').nth(1).map_or(0, |(index, _)| index));
    let is_balanced = |label: &str| label.matches(['(', '{']).count() == label.matches([')', '}']).count();
    allows_punctuation
        && subdomain.split('.').all(is_balanced)
        && domain.bytes().all(is_name_byte)
        && subdomain.bytes().all(|byte| is_name_byte(byte) || SUBDOMAIN_PUNCTUATION.contains(&byte))
}

/// A browser opens a host with commas, and a wildcard DNS record resolves it. One in the last label starts a column.
pub(crate) fn is_valid_name_with_commas(name: &str) -> bool {
    let has_valid_end = name.rsplit_once(',').is_some_and(|(_, end)| end.contains('.'));
    has_valid_end && is_valid_name(&name.replace(',', "-"), true)
}

/// Applies IDNA as Chromium does: it escapes the ASCII characters that a host cannot contain, maps the name, and decodes
/// again. A full-width `%` can so form an escape, and a combining mark can merge with the last digit of one.
fn convert_name_to_ascii(name: &[u8]) -> Option<Vec<u8>> {
    let mut escaped = String::with_capacity(name.len());
    for character in str::from_utf8(name).ok()?.chars() {
        if character.is_ascii_control() || r" #%*/<>?@\^|".contains(character) {
            percent::append_escape(&mut escaped, character as u8);
        } else {
            escaped.push(character);
        }
    }
    let mapped = idna::domain_to_ascii_cow(escaped.as_bytes(), idna::AsciiDenyList::EMPTY).ok()?;
    Some(percent::decode_repeatedly(mapped.as_bytes()).into_owned()).filter(|name| name.is_ascii())
}

fn append_address(output: &mut String, address: IpAddr) -> HostKind {
    output.push_str(&match address {
        IpAddr::V4(address) => address.to_string(),
        IpAddr::V6(address) => format!("[{address}]"),
    });
    HostKind::IpAddress
}

/// Lowercases `name` and removes leading, trailing and repeated dots.
fn normalize_name(mut name: Vec<u8>) -> Vec<u8> {
    name.make_ascii_lowercase();
    let mut previous = b'.';
    name.retain(|&byte| std::mem::replace(&mut previous, byte) != b'.' || byte != b'.');
    name.pop_if(|byte| *byte == b'.');
    name
}

/// Parses an IPv6 address, with or without brackets. One that embeds an IPv4 address reaches that host, and becomes it.
fn parse_ipv6_address(host: &[u8]) -> Option<IpAddr> {
    let text = host.strip_prefix(b"[").and_then(|text| text.strip_suffix(b"]")).unwrap_or(host);
    let text = str::from_utf8(text.contains(&b':').then_some(text)?).ok()?;
    // Chromium accepts octal and hexadecimal numbers in the embedded IPv4 address.
    let address: Ipv6Addr = match text.rsplit_once(':').filter(|(_, tail)| tail.contains('.')) {
        Some((head, tail)) => format!("{head}:{}", parse_ipv4_address(tail.as_bytes())?).parse().ok()?,
        None => text.parse().ok()?,
    };
    if address.segments().starts_with(&NAT64_PREFIX) {
        return Some(Ipv4Addr::from(*address.octets().last_chunk::<4>()?).into());
    }
    Some(address.to_canonical())
}

/// Parses one to four numbers. The last one fills the bytes that the others leave.
fn parse_ipv4_address(name: &[u8]) -> Option<Ipv4Addr> {
    let mut parts = name.split(|&byte| byte == b'.');
    let last_number = parse_ipv4_number(parts.next_back()?)?;
    let mut octets = last_number.to_be_bytes();
    for (index, part) in parts.enumerate() {
        if index == 3 || octets[index] != 0 {
            return None;
        }
        octets[index] = u8::try_from(parse_ipv4_number(part)?).ok()?;
    }
    Some(octets.into())
}

fn parse_ipv4_number(part: &[u8]) -> Option<u32> {
    let (radix, digits) = match part {
        [] => return None,
        [b'0', b'x', digits @ ..] => (16, digits),
        [b'0', digits @ ..] => (8, digits),
        _ => (10, part),
    };
    digits
        .iter()
        .try_fold(0u32, |number, &digit| number.checked_mul(radix)?.checked_add(char::from(digit).to_digit(radix)?))
}
