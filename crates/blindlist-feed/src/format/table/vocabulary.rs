//! The values that import understands. Each is compared as a whole, without regard to case, spaces, `_` and `-`.

use blindlist_table::ThreatType;

/// Longer than every word of the vocabulary, so that a truncated text equals none of them.
const MAX_KEYWORD_BYTES: usize = 36;

/// The start of a name or value, in lowercase and without separators.
pub(super) struct Keyword {
    bytes: [u8; MAX_KEYWORD_BYTES],
    length: usize,
}

impl Keyword {
    /// Omits all ASCII punctuation.
    pub fn from_name(name: &str) -> Self {
        Self::from_bytes(name.bytes().filter(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii()))
    }

    /// Keeps other punctuation than `_` and `-`, since `phishing?` is not `phishing`.
    pub fn from_value(value: &str) -> Self {
        let characters = value.chars().filter(|character| !matches!(character, ' ' | '\u{a0}' | '_' | '-'));
        Self::from_bytes(characters.map(|character| u8::try_from(character).unwrap_or(u8::MAX)))
    }

    fn from_bytes(bytes: impl Iterator<Item = u8>) -> Self {
        let mut keyword = Self { bytes: [0; _], length: 0 };
        for byte in bytes.take(MAX_KEYWORD_BYTES) {
            keyword.bytes[keyword.length] = if byte.is_ascii() { byte.to_ascii_lowercase() } else { b'?' };
            keyword.length += 1;
        }
        keyword
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.length]).expect("the bytes are ASCII")
    }
}

/// What a row says about its location. The highest verdict of its columns applies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::format) enum Verdict {
    Threat,
    /// The row lists nothing, but another row may.
    Inactive,
    /// As `Benign`, but in an update the row is a delete without `op`.
    Removal,
    /// As `Benign`, but the row only fails to confirm a threat, so in an update it deletes nothing.
    Unconfirmed,
    /// No row of the file lists the location.
    Benign,
}

impl Verdict {
    pub fn from_value(value: &str) -> Option<Self> {
        match Keyword::from_value(value).as_str() {
            "online" | "offline" | "active" | "confirmed" | "verified" | "malicious" | "bad" | "phish" | "scam"
            | "fraud" | "spam" | "block" | "blocked" | "deny" | "listed" | "blacklist" | "blacklisted"
            | "blocklist" | "add" | "upsert" => Some(Self::Threat),
            "unblock" | "delete" | "remove" | "delist" | "unlist" => Some(Self::Removal),
            "benign" | "legitimate" | "legit" | "good" | "safe" | "clean" | "harmless" | "allow" | "allowed"
            | "allowlist" | "allowlisted" | "whitelist" | "whitelisted" | "falsepositive" | "fp" | "unblocked"
            | "delisted" | "deleted" | "removed" | "revoked" | "withdrawn" | "cleared" => Some(Self::Benign),
            keyword => parse_threat_keyword(keyword).map(|_| Self::Threat),
        }
    }
}

/// Returns whether `value` is a word that withdraws an entry.
pub(in crate::format) fn is_withdrawal(value: &str) -> bool {
    // Most values of other columns are numbers, dates, URLs or sentences.
    value.len() <= "false - positive".len()
        && value.starts_with(|character: char| character.is_ascii_alphabetic())
        && Verdict::from_value(value) > Some(Verdict::Threat)
}

pub(super) fn parse_flag(value: &str) -> Option<bool> {
    // A spreadsheet saves 1 as `1.0` or `1,00`.
    let integer = value.split_once(['.', ',']).filter(|(_, fraction)| fraction.bytes().all(|digit| digit == b'0'));
    match integer.map_or(value, |(integer, _)| integer) {
        "1" => Some(true),
        "0" => Some(false),
        _ => match Keyword::from_value(value).as_str() {
            "true" | "t" | "yes" | "y" => Some(true),
            "false" | "f" | "no" | "n" | "none" | "null" | "na" | "n/a" => Some(false),
            _ => None,
        },
    }
}

/// Accepts the list's own threat types, ThreatFox's and Safe Browsing's.
pub(in crate::format) fn parse_threat_type(value: &str) -> Option<ThreatType> {
    parse_threat_keyword(Keyword::from_value(value).as_str())
}

fn parse_threat_keyword(keyword: &str) -> Option<ThreatType> {
    match keyword {
        "malware" | "potentiallyharmfulapplication" => Some(ThreatType::Malware),
        "payloaddelivery" | "payload" | "botnetcc" | "ccskimming" | "c2" => Some(ThreatType::Malware),
        "phishing" | "socialengineering" | "socialengineeringextendedcoverage" => Some(ThreatType::Phishing),
        "unwanted" | "unwantedsoftware" => Some(ThreatType::Unwanted),
        "other" | "threattypeunspecified" => Some(ThreatType::Other),
        _ => None,
    }
}

/// What the type of an indicator says about its value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IndicatorType {
    Url,
    /// A name or address, with or without a port.
    Host,
    /// Nothing that a browser opens, or a reference.
    Other,
}

impl IndicatorType {
    pub fn from_value(value: &str) -> Option<Self> {
        let keyword = Keyword::from_name(value);
        let name = keyword.as_str().trim_start_matches("filehash");
        let suffixes = ["port", "address", "addr", "hash"];
        Some(match suffixes.iter().find_map(|suffix| name.strip_suffix(suffix)).unwrap_or(name) {
            "url" | "uri" | "urlpath" => Self::Url,
            "domain" | "domainname" | "domainip" | "hostname" | "host" | "fqdn" => Self::Host,
            "ip" | "ipv4" | "ipv6" | "ipdst" | "ipsrc" => Self::Host,
            "" | "md5" | "sha1" | "sha256" | "sha512" | "file" | "filename" | "filepath" | "email" | "emailsrc"
            | "cidr" | "mutex" | "cve" | "yara" | "link" | "description" | "comment" | "text" => Self::Other,
            _ => return None,
        })
    }
}
