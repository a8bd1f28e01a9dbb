//! Canonical form of a host name or an IP address.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::percent;

/// The well-known NAT64 prefix `64:ff9b::/96` (RFC 6052).
const NAT64_PREFIX: [u16; 6] = [0x64, 0xff9b, 0, 0, 0, 0];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum HostKind {
    Name,
    IpAddress,
}

/// Appends the canonical form of the percent-encoded `host`. Returns `None` if it is empty.
pub(crate) fn append_host(output: &mut String, host: &[u8]) -> Option<HostKind> {
    if let Some(address) = parse_bracketed_address(host) {
        return Some(append_address(output, address));
    }
    let mut name = normalize_name(percent::decode_repeatedly(host).into_owned());
    // A name that IDNA rejects cannot be opened by a browser. It keeps its bytes, percent-encoded.
    if !name.is_ascii()
        && let Ok(ascii_name) = idna::domain_to_ascii_cow(&name, idna::AsciiDenyList::URL)
    {
        name = normalize_name(ascii_name.into_owned().into_bytes());
    }
    if let Some(address) = parse_ipv4_address(&name) {
        return Some(append_address(output, address.into()));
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

/// Parses `[IPv6]`. An address that embeds an IPv4 address reaches that host, so it is mapped to it.
fn parse_bracketed_address(host: &[u8]) -> Option<IpAddr> {
    let address: Ipv6Addr = str::from_utf8(host.strip_prefix(b"[")?.strip_suffix(b"]")?).ok()?.parse().ok()?;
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
