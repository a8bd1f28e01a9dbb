//! The column names and values that import understands, in any case and with any punctuation.

use std::ops::Range;

use blindlist_table::ThreatType;

use crate::entry::{Notation, RowTime};

/// Parts of the names of [`Role::PossibleWithdrawal`] columns.
const WITHDRAWAL_STEMS: &str = "delet remov revo expir until whitelist allow ignor exclu benign legit unblock delist \
    cleared retired inactive falsepos";

const MAX_VERDICT_BYTES: usize = "[false positive]".len();

/// In a longer value of an unknown column, a negation may be about anything.
const MAX_NEGATED_VERDICT_BYTES: usize = 32;

const NEGATIONS: [&str; 5] = ["not", "non", "no", "never", "isnt"];

/// The threat words that cannot describe a withdrawal, as `active` or `confirmed` can.
const THREAT_NAMES: &str =
    "malicious malware phishing phish unwanted scam fraud spam c2 threat suspicious harmful dangerous";

/// Nouns whose negation is a reason for a withdrawal, in the singular.
const EVIDENCE_NAMES: &str = "evidence detection hit sign indicator threat risk harm abuse issue payload kit content";

/// The years of a row's time. Others come from placeholders such as `0001-01-01` and `9999-12-31`, or from another order
/// of the digits.
const PLAUSIBLE_YEARS: Range<u64> = 2001..2099;

/// The same for Unix time: from the first value with nine digits until 2099.
const PLAUSIBLE_UNIX_SECONDS: Range<u64> = 100_000_000..4_070_908_800;

/// The start of a name or value, in lowercase and without ASCII punctuation.
pub(super) struct Keyword {
    bytes: [u8; 32],
    length: usize,
}

impl Keyword {
    pub fn new(text: &str) -> Self {
        let mut keyword = Self { bytes: [0; 32], length: 0 };
        for byte in text.bytes().filter(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii()).take(32) {
            keyword.bytes[keyword.length] = if byte.is_ascii() { byte.to_ascii_lowercase() } else { b'?' };
            keyword.length += 1;
        }
        keyword
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.length]).expect("the bytes are ASCII")
    }
}

/// The meaning of a CSV column or JSON key. The location roles are first, from the narrowest to the widest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::format) enum Role {
    Url,
    /// A URL that may be a reference.
    Link,
    /// A URL, name or address, unless a `Type` says otherwise.
    Indicator,
    Host,
    Address,
    /// An `Indicator` if the table has a `Type`.
    Value,
    Path,
    Query,
    Type,
    Operation,
    ThreatType,
    Detail,
    /// A known feed's text that stands in for `Detail`.
    Description,
    /// The template of the MISP object that contains the row.
    ObjectName,
    /// The row's part in that object.
    ObjectRelation,
    /// Free text, unless it is a withdrawing [`Verdict`].
    Category,
    /// A [`Verdict`].
    Verdict,
    /// Withdraws the row if it is false.
    PositiveFlag,
    /// Withdraws the row if it is true or a date.
    NegativeFlag,
    /// Needs a row filter unless it is false or empty, as an expiry date does.
    PossibleWithdrawal,
    Unknown,
    Ignored,
}

impl Role {
    /// A nested member, such as `.meta.status`, may withdraw its row but has no other role.
    pub fn from_name(name: &str) -> Self {
        match (Self::from_key(name), name.rsplit_once('.')) {
            (role, Some((_, key))) if role == Self::Unknown || name.starts_with('.') => {
                Some(Self::from_key(key)).filter(|role| *role >= Self::Category).unwrap_or(Self::Unknown)
            }
            (role, _) => role,
        }
    }

    fn from_key(name: &str) -> Self {
        let keyword = Keyword::new(name);
        let flag_name = keyword.as_str().strip_prefix("is");
        match flag_name.unwrap_or(keyword.as_str()) {
            "url" | "uri" => Self::Url,
            "link" => Self::Link,
            "indicator" | "ioc" | "iocvalue" => Self::Indicator,
            "domain" | "domainname" | "domainaddress" | "subdomain" | "hostname" | "fqdn" | "host" => Self::Host,
            "ip" | "ipaddress" | "dstip" | "address" => Self::Address,
            "value" | "data" => Self::Value,
            "path" | "urlpath" | "uripath" | "pathname" => Self::Path,
            "query" | "querystring" => Self::Query,
            "type" | "ioctype" | "indicatortype" | "entitytype" | "attributetype" | "datatype" | "kind" => Self::Type,
            "op" => Self::Operation,
            "threattype" => Self::ThreatType,
            "detail" => Self::Detail,
            "objectname" => Self::ObjectName,
            "objectrelation" => Self::ObjectRelation,
            "category" => Self::Category,
            "action" | "actiontype" | "operation" | "state" | "class" | "classification" | "result" | "decision"
            | "disposition" | "policy" => Self::Verdict,
            "toids" | "active" | "enabled" | "verified" | "confirmed" | "approved" | "valid" | "malicious"
            | "phishing" | "block" | "blocked" | "listed" | "blacklisted" => Self::PositiveFlag,
            "bad" | "malware" | "phish" | "spam" | "threat" if flag_name.is_some() => Self::PositiveFlag,
            "deleted" | "deletedat" | "deletedate" | "removed" | "removedat" | "revoked" | "withdrawn" | "disabled"
            | "whitelisted" | "allowlisted" | "falsepositive" => Self::NegativeFlag,
            "fp" | "safe" | "validto" | "enddate" => Self::PossibleWithdrawal,
            name if ["status", "verdict", "label"].iter().any(|suffix| name.ends_with(suffix)) => Self::Verdict,
            name if WITHDRAWAL_STEMS.split(' ').any(|stem| name.contains(stem)) => Self::PossibleWithdrawal,
            _ => Self::Unknown,
        }
    }

    /// Returns whether the column holds what is to be listed.
    pub fn is_location(self) -> bool {
        self <= Self::Address
    }

    /// Returns whether `value` is free text with a clause that may withdraw its row, or may be only a remark.
    pub fn has_doubtful_clause(self, value: &str) -> bool {
        matches!(self, Self::Type | Self::ThreatType | Self::Category | Self::Unknown)
            && self.parse_verdict(value).is_none()
            && Verdict::from_value(value).is_none()
            && (has_withdrawing_clause(value) || split_remark(value).is_some())
    }

    /// Returns whether `value`, in a row that the row filter rejects, cancels other rows although it is doubtful.
    /// The filter has decided that the row is no listing, so only a remark that contradicts the withdrawal counts.
    pub fn is_unselected_withdrawal(self, value: &str) -> bool {
        matches!(self, Self::Type | Self::ThreatType | Self::Category)
            && split_remark(value).is_some_and(|(words, remark)| {
                // These may describe the site and not the report, as in `legitimate (compromised)`.
                let is_description = matches!(Keyword::new(words).as_str(), "legitimate" | "legit" | "good");
                !is_description && !has_denial(remark)
            })
    }

    /// Returns what `value` says about its row, or `None` if it may withdraw the row and is not understood.
    pub fn parse_verdict(self, value: &str) -> Option<Verdict> {
        let from_flag = |is_threat| if is_threat { Verdict::Threat } else { Verdict::Benign };
        let is_unset = || matches!(value, "" | "-") || parse_flag(value) == Some(false);
        match self {
            Self::ThreatType if ThreatType::ALL.iter().any(|name| name.as_str() == value) => Some(Verdict::Threat),
            Self::Type | Self::ThreatType | Self::Category if is_withdrawal_with_reference(value) => {
                Some(Verdict::Benign)
            }
            Self::Type | Self::ThreatType | Self::Category if split_remark(value).is_some() => {
                split_remark(value).filter(|(_, remark)| is_negated_threat_name(remark)).map(|_| Verdict::Benign)
            }
            Self::Verdict | Self::Type | Self::ThreatType | Self::Category
                if list_negated_words(value).next().is_some() =>
            {
                has_negated_threat(value).then_some(Verdict::Benign)
            }
            Self::Verdict if !matches!(value, "" | "-") => Verdict::from_value(value),
            Self::Type | Self::ThreatType | Self::Category => {
                Verdict::from_value(value).or_else(|| (!has_withdrawing_clause(value)).then_some(Verdict::Threat))
            }
            Self::PositiveFlag => parse_flag(value).map(from_flag),
            Self::NegativeFlag if !is_unset() => {
                let is_date = value.len() >= "1/1/26".len() && value.contains(|digit| matches!(digit, '1'..='9'));
                parse_flag(value).map(|_| Verdict::Benign).or(is_date.then_some(Verdict::Inactive))
            }
            Self::PossibleWithdrawal if !is_unset() => None,
            Self::Unknown if Verdict::from_value(value) > Some(Verdict::Threat) => None,
            Self::Unknown if value.len() <= MAX_NEGATED_VERDICT_BYTES && has_negated_threat(value) => None,
            Self::Unknown if has_withdrawing_clause(value) || is_withdrawal_with_reference(value) => None,
            _ => Some(Verdict::Threat),
        }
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
    /// No row of the file lists the location.
    Benign,
}

impl Verdict {
    pub fn from_value(value: &str) -> Option<Self> {
        // Most values are numbers, dates, URLs or sentences.
        if value.len() > MAX_VERDICT_BYTES || value.starts_with(|character: char| character.is_ascii_digit()) {
            return None;
        }
        Some(match Keyword::new(value).as_str() {
            "online" | "offline" | "active" | "confirmed" | "verified" | "malicious" | "bad" | "malware"
            | "phishing" | "phish" | "unwanted" | "scam" | "fraud" | "spam" | "c2" | "block" | "blocked" | "deny"
            | "listed" | "blacklist" | "blacklisted" | "blocklist" | "add" | "upsert" => Self::Threat,
            "unblock" | "delete" | "remove" | "delist" | "unlist" => Self::Removal,
            "benign" | "legitimate" | "legit" | "good" | "safe" | "clean" | "harmless" | "allow" | "allowed"
            | "allowlist" | "allowlisted" | "whitelist" | "whitelisted" | "falsepositive" | "fp" | "unblocked"
            | "delisted" | "deleted" | "removed" | "revoked" | "withdrawn" | "cleared" => Self::Benign,
            _ => return None,
        })
    }
}

/// Returns the words after a negation, as in `not a phishing site`, `non-malicious` or `NotPhishing`.
fn list_negated_words(value: &str) -> impl Iterator<Item = Keyword> {
    let mut is_negated = false;
    value.split([' ', '-', '_', ',', ';', ':', '|']).map(Keyword::new).filter_map(move |word| {
        if is_negated {
            return Some(word);
        }
        let remainder = NEGATIONS.iter().find_map(|negation| word.as_str().strip_prefix(negation))?;
        is_negated = remainder.is_empty();
        is_threat_word(remainder).then(|| Keyword::new(remainder))
    })
}

fn is_threat_word(word: &str) -> bool {
    matches!(word, "threat" | "suspicious" | "harmful" | "dangerous")
        || Verdict::from_value(word) == Some(Verdict::Threat)
}

fn has_negated_threat(value: &str) -> bool {
    list_negated_words(value).any(|word| is_threat_word(word.as_str()))
}

/// Returns whether free text or embedded JSON has a clause such as `false positive` or `"status":"benign"`.
fn has_withdrawing_clause(text: &str) -> bool {
    let clauses = text.split([',', ';', '(', '{']).flat_map(|part| part.split(". ")).flat_map(|part| part.split(" - "));
    clauses.map(|clause| (clause, clause.split_once(':'))).any(|(clause, member)| {
        if is_dated_withdrawal(clause) {
            return true;
        }
        let (key, value) = member.unwrap_or((clause, ""));
        let value = value.trim_matches([' ', '"', '}', ']', ')', '.']);
        match Keyword::new(key).as_str() {
            "falsepositive" | "isfalsepositive" | "withdrawn" | "delisted" | "unblocked" | "whitelisted"
            | "allowlisted" => parse_flag(value) != Some(false) && (member.is_none() || !value.is_empty()),
            "status" | "verdict" => Role::Verdict.parse_verdict(value) > Some(Verdict::Threat),
            _ => false,
        }
    })
}

/// Splits a `value` that starts with a withdrawal, such as `removed (ticket 7)` or `benign: see above`, before the rest.
fn split_remark(value: &str) -> Option<(&str, &str)> {
    let index = value.find(['(', '[', ':']).into_iter().chain(value.find(" - ")).min()?;
    let (words, remark) = value.split_at(index);
    // `whitelisted: false` is a member of embedded data, and `safe://` starts a URL.
    let is_member = remark.strip_prefix(':').is_some_and(|text| text.starts_with('/') || is_unset_member(text));
    (Verdict::from_value(words.trim_end()) > Some(Verdict::Threat) && !is_member).then_some((words, remark))
}

fn is_unset_member(text: &str) -> bool {
    let value = text.split([',', ';', '}']).next().unwrap_or_default().trim_matches([' ', '"']);
    list_words(value).next().is_none() || parse_flag(value) == Some(false)
}

/// Splits `remark` at its punctuation, and returns the words of each clause in lowercase, without articles.
fn list_clauses(remark: &str) -> Vec<Vec<String>> {
    let remark = remark.to_ascii_lowercase().replace('\'', "");
    let remark = [" - ", ". ", " but "].iter().fold(remark, |text, separator| text.replace(separator, ","));
    let clauses = remark.split([',', ';', ':', '|', '(', ')', '[', ']']).map(|clause| {
        list_words(clause).filter(|word| !matches!(*word, "a" | "an" | "any")).map(str::to_owned).collect::<Vec<_>>()
    });
    clauses.filter(|words| !words.is_empty()).collect()
}

/// Replaces by a comma the dashes, arrows and marks that end a negation, but at which [`list_clauses`] does not split.
fn replace_separators(remark: &str) -> String {
    let is_separator =
        |character| matches!(character, '!' | '?' | '…' | '\u{2012}'..='\u{2015}' | '\u{2190}'..='\u{21ff}');
    let remark = separate_threat_words(remark).replace(is_separator, ",");
    ["--", "->", "=>", " > "].iter().fold(remark, |text, dash| text.replace(dash, ","))
}

/// Returns `remark` in lowercase, with a comma between adjacent threat words unless they form one phrase, as
/// `active phishing`, `malware/phishing` and `phishing-scam` do.
fn separate_threat_words(remark: &str) -> String {
    let is_padding = |character: char| {
        (character.is_whitespace() && !matches!(character, '\n' | '\r')) || "*`'‘’\"“”„«»<".contains(character)
    };
    let joins_words = |gap: &str| {
        matches!(gap, "-" | "\u{2010}" | "\u{2011}" | "_" | ".")
            || matches!(gap.trim_matches(is_padding), "" | "/" | "-/" | "&" | "+")
    };
    let characters: Vec<_> = remark.to_ascii_lowercase().chars().collect();
    let parts = characters.chunk_by(|left, right| left.is_alphanumeric() == right.is_alphanumeric());
    let mut parts: Vec<_> = parts.map(String::from_iter).collect();
    for index in 2..parts.len() {
        if is_threat_word(&parts[index - 2]) && is_threat_word(&parts[index]) && !joins_words(&parts[index - 1]) {
            parts[index - 1].push(',');
        }
    }
    parts.concat()
}

/// Returns whether `remark` states only that there is no threat, as `(not phishing)` or `- no malware found` does.
fn is_negated_threat_name(remark: &str) -> bool {
    let [words] = &list_clauses(remark)[..] else { return false };
    let [negation, name, rest @ ..] = &words[..] else { return false };
    NEGATIONS.contains(&negation.as_str())
        && THREAT_NAMES.split(' ').any(|threat_name| threat_name == name)
        && rest.iter().all(|word| matches!(word.as_str(), "found" | "detected" | "site" | "page"))
}

/// Returns whether `remark` may contradict its withdrawal, as `(no)`, `(not accepted)` or `(phishing again)` does.
fn has_denial(remark: &str) -> bool {
    let remark = remark.to_ascii_lowercase().replace("false positive", "fp").replace("false alarm", "fp");
    let clauses = list_clauses(&replace_separators(&remark));
    let is_false = |word: &str| parse_flag(word) == Some(false);
    let continues_negation =
        |word: &str| NEGATIONS.contains(&word) || matches!(word, "longer" | "of" | "or") || is_threat_word(word);
    // Any other 0 is a count or a part of a time.
    let has_unset_flag = clauses.first().is_some_and(|words| words.iter().all(|word| is_false(word)))
        || clauses.concat().windows(2).any(|pair| Role::from_key(&pair[0]) == Role::PositiveFlag && is_false(&pair[1]));
    has_unset_flag
        || clauses.iter().any(|words| {
            let index = words.iter().position(|word| NEGATIONS.contains(&word.as_str())).unwrap_or(words.len());
            words[..index].iter().any(|word| is_threat_word(word) || (is_false(word) && !word.starts_with('0')))
                || words.get(index + 1..).is_some_and(|negated_words| !is_withdrawal_reason(negated_words))
                || words[index..].windows(2).any(|pair| is_threat_word(&pair[1]) && !continues_negation(&pair[0]))
        })
}

/// Returns whether the `words` after a negation are about the site, as in `no evidence` or `no longer hosted`.
fn is_withdrawal_reason(words: &[String]) -> bool {
    let is_review = |word: &str| matches!(word, "verified" | "confirmed" | "approved" | "accepted" | "valid");
    match words {
        [] => false,
        [first, rest @ ..] if first == "longer" => {
            rest.first().is_some_and(|word| !is_review(word) && Verdict::from_value(word) <= Some(Verdict::Threat))
        }
        [first, ..] => {
            EVIDENCE_NAMES.split(' ').any(|name| name == first.trim_end_matches('s'))
                || (is_threat_word(first) && !is_review(first) && first != "active")
        }
    }
}

fn list_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// Returns whether `value` is a withdrawal and a remark that cannot deny it, such as `false positive (ticket 7)`.
fn is_withdrawal_with_reference(value: &str) -> bool {
    let is_label = |word| matches!(Keyword::new(word).as_str(), "ticket" | "case" | "issue" | "id" | "ref" | "see");
    let is_number = |word: &str| word.bytes().all(|byte| byte.is_ascii_digit());
    let index = value.find(['(', '[', ':', ',', ';', '#']).into_iter().chain(value.find(" - ")).min();
    index.map(|index| value.split_at(index)).is_some_and(|(words, remark)| {
        Verdict::from_value(words.trim_end()) > Some(Verdict::Threat)
            && list_words(remark).next().is_some_and(|word| is_label(word) || remark.starts_with('#'))
            && list_words(remark).all(|word| is_label(word) || is_number(word))
    })
}

/// Returns whether `clause` is a withdrawal and a date, such as `removed 2026-01-01`.
fn is_dated_withdrawal(clause: &str) -> bool {
    let Some(index) = clause.find(|character: char| character.is_ascii_digit()) else { return false };
    let (words, date) = clause.split_at(index);
    words.ends_with(' ')
        && date.bytes().take_while(|byte| byte.is_ascii_digit() || b"-/.".contains(byte)).count() >= "1/1/26".len()
        && Verdict::from_value(words.trim().trim_end_matches(" on")) > Some(Verdict::Threat)
}

/// Returns whether any word of `remark`, or any two adjacent words, would withdraw a row.
pub(in crate::format) fn has_withdrawing_words(remark: &str) -> bool {
    let words: Vec<_> =
        remark.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()).collect();
    words.iter().enumerate().any(|(index, word)| {
        let pair = [word, words.get(index + 1).copied().unwrap_or_default()].concat();
        // Safe Browsing is a source of reports.
        !pair.eq_ignore_ascii_case("safebrowsing")
            && [word, pair.as_str()].into_iter().any(|text| Role::Category.parse_verdict(text) != Some(Verdict::Threat))
    })
}

/// Returns whether the column `name` tells when its row was written, as a `first_seen` does not.
pub(super) fn is_time_column(name: &str) -> bool {
    let keyword = Keyword::new(name);
    let name = keyword.as_str().trim_start_matches("last");
    matches!(name, "date" | "time" | "datetime" | "timestamp" | "actiontime" | "actiondate")
        || ["updated", "modified", "changed"].iter().filter_map(|prefix| name.strip_prefix(prefix)).any(|suffix| {
            matches!(suffix.trim_end_matches("utc"), "" | "at" | "on" | "date" | "time" | "datetime" | "timestamp")
        })
}

/// Parses Unix time, or ISO 8601 in UTC or without a zone. A date stands for its last second if `is_withdrawal`, and
/// otherwise for its first. Returns `None` for a placeholder, and for digits whose order may not be that of the times.
pub(super) fn parse_time(value: &str, is_withdrawal: bool) -> Option<RowTime> {
    let value = value.trim_end_matches(" UTC").trim_end_matches("+00:00").trim_end_matches('Z');
    let value =
        value.split_once('.').filter(|(_, fraction)| fraction.parse::<u64>().is_ok()).map_or(value, |parts| parts.0);
    let digits = || value.replace(['-', ':', 'T', ' '], "");
    let (notation, digits) = match value.as_bytes() {
        [_, _, _, _, b'-', _, _, b'-', _, _] => {
            (Notation::Iso, digits() + if is_withdrawal { "235959" } else { "000000" })
        }
        [_, _, _, _, b'-', _, _, b'-', _, _, _, _, _, b':', _, _, b':', _, _] => (Notation::Iso, digits()),
        _ if matches!(value.len(), 9 | 10) => (Notation::UnixSeconds, value.to_owned()),
        _ if value.len() < "20260201".len() => return None,
        _ => (Notation::Number { digit_count: value.len().try_into().ok()? }, value.to_owned()),
    };
    let number = digits.parse().ok().filter(|_| digits.bytes().all(|byte| byte.is_ascii_digit()))?;
    let is_plausible = match notation {
        Notation::Iso | Notation::Number { digit_count: 8 | 12 | 14 | 17 } => starts_with_date(&digits),
        // Seconds, milliseconds, microseconds or nanoseconds.
        Notation::UnixSeconds | Notation::Number { digit_count: 13 | 16 | 19 } => starts_with_unix_time(&digits),
        Notation::Number { .. } => false,
    };
    is_plausible.then_some((notation, number))
}

/// Returns whether `digits` start with YYYYMMDD. DDMMYYYY and MMDDYYYY never do, since their century is no month.
fn starts_with_date(digits: &str) -> bool {
    [(0..4, PLAUSIBLE_YEARS), (4..6, 1..13), (6..8, 1..32)].into_iter().all(|(indices, range)| {
        digits.get(indices).and_then(|field| field.parse().ok()).is_some_and(|field| range.contains(&field))
    })
}

/// Returns whether the first ten `digits` are a Unix time, other than the largest one of 32 bits.
fn starts_with_unix_time(digits: &str) -> bool {
    let seconds = digits.get(..10).unwrap_or(digits).parse();
    !digits.starts_with('0')
        && seconds.is_ok_and(|seconds| PLAUSIBLE_UNIX_SECONDS.contains(&seconds) && seconds != i32::MAX as u64)
}

pub(super) fn parse_flag(value: &str) -> Option<bool> {
    if let Ok(number) = value.parse::<f32>() {
        return (number == 0.0 || number == 1.0).then_some(number == 1.0);
    }
    match Keyword::new(value).as_str() {
        "true" | "t" | "yes" | "y" => Some(true),
        "false" | "f" | "no" | "n" | "none" | "null" | "na" => Some(false),
        _ => None,
    }
}

/// Accepts the list's own threat types, ThreatFox's and Safe Browsing's.
pub(in crate::format) fn parse_threat_type(value: &str) -> Option<ThreatType> {
    match Keyword::new(value).as_str() {
        "payloaddelivery" | "payload" | "botnetcc" | "ccskimming" | "c2" => Some(ThreatType::Malware),
        "potentiallyharmfulapplication" => Some(ThreatType::Malware),
        "unwantedsoftware" => Some(ThreatType::Unwanted),
        "threattypeunspecified" => Some(ThreatType::Other),
        name if name.starts_with("socialengineering") => Some(ThreatType::Phishing),
        name => ThreatType::ALL.into_iter().find(|threat_type| threat_type.as_str() == name),
    }
}

pub(super) fn is_url_type(value: &str) -> bool {
    matches!(Keyword::new(value).as_str(), "url" | "uri" | "urlpath")
}

/// Returns whether an indicator of the type `value` is a URL, or a name or address with or without a port.
pub(super) fn is_location_type(value: &str) -> bool {
    let keyword = Keyword::new(value);
    let name = keyword.as_str().trim_end_matches("port").trim_end_matches("address").trim_end_matches("addr");
    matches!(name, "domain" | "domainname" | "domainip" | "hostname" | "host" | "fqdn")
        || matches!(name, "ip" | "ipv4" | "ipv6" | "ipdst" | "ipsrc")
        || is_url_type(name)
}
