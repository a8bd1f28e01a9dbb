//! The meaning of CSV columns and JSON keys, which have the same names.

use std::borrow::Cow;

use blindlist_table::ThreatType;
use blindlist_url::CanonicalUrl;

use crate::SkipReason;
use crate::entry::{EntryBuffer, Fields};
use crate::location::{parse_url, trim_padding};

/// Indicator types of ThreatFox, MISP and OTX whose value is a URL, a name or an address.
const NETWORK_TYPES: [&str; 17] = [
    "url",
    "uri",
    "domain",
    "domain-name",
    "hostname",
    "host",
    "fqdn",
    "ip",
    "ipv4",
    "ipv6",
    "ipv4-addr",
    "ipv6-addr",
    "ip:port",
    "ip-dst",
    "ip-src",
    "ip-dst|port",
    "domain|ip",
];

/// ThreatFox's values of `threat_type`.
const MALWARE_THREAT_TYPES: [&str; 4] = ["payload_delivery", "payload", "botnet_cc", "cc_skimming"];

const BENIGN_VERDICTS: [&str; 8] = ["benign", "legitimate", "good", "safe", "clean", "allow", "allowed", "whitelist"];

/// A column or key that import reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Field {
    Url,
    Uri,
    Link,
    Indicator,
    /// MISP's indicator, which has a meaning only with a `Type`.
    Value,
    Domain,
    Hostname,
    Host,
    Path,
    Query,
    Type,
    Verdict,
    Operation,
    ThreatType,
    Detail,
    PhishId,
    Target,
    UrlhausLink,
    Threat,
    MalwareName,
    ToIds,
    Deleted,
    Error,
}

const URL_FIELDS: [Field; 3] = [Field::Url, Field::Uri, Field::Link];
const HOST_FIELDS: [Field; 3] = [Field::Domain, Field::Hostname, Field::Host];

impl Field {
    /// Ignores case, spaces and punctuation in `name`.
    pub fn from_name(name: &str) -> Option<Self> {
        let mut letters = [0; 24];
        let mut length = 0;
        for byte in name.bytes().filter(u8::is_ascii_alphanumeric) {
            *letters.get_mut(length)? = byte.to_ascii_lowercase();
            length += 1;
        }
        Some(match &letters[..length] {
            b"url" => Self::Url,
            b"uri" => Self::Uri,
            b"link" => Self::Link,
            b"indicator" | b"ioc" | b"iocvalue" => Self::Indicator,
            b"value" => Self::Value,
            b"domain" | b"domainname" => Self::Domain,
            b"hostname" | b"fqdn" => Self::Hostname,
            b"host" => Self::Host,
            b"path" | b"urlpath" | b"uripath" | b"pathname" => Self::Path,
            b"query" | b"querystring" => Self::Query,
            b"type" | b"ioctype" | b"indicatortype" => Self::Type,
            b"verdict" | b"label" | b"action" | b"status" | b"category" => Self::Verdict,
            b"op" => Self::Operation,
            b"threattype" => Self::ThreatType,
            b"detail" => Self::Detail,
            b"phishid" => Self::PhishId,
            b"target" => Self::Target,
            b"urlhauslink" => Self::UrlhausLink,
            b"threat" => Self::Threat,
            b"malwareprintable" => Self::MalwareName,
            b"toids" => Self::ToIds,
            b"deleted" => Self::Deleted,
            b"error" | b"errors" => Self::Error,
            _ => return None,
        })
    }

    /// Returns whether the field holds what is to be listed.
    pub fn is_location(self) -> bool {
        URL_FIELDS.contains(&self) || HOST_FIELDS.contains(&self) || matches!(self, Self::Indicator | Self::Value)
    }
}

/// Returns whether `text` is the header of a single column of URLs or names.
pub(super) fn is_location_name(text: &str) -> bool {
    Field::from_name(text).is_some_and(Field::is_location)
}

/// The values of one CSV record or JSON object. The field is `None` for an unknown name.
pub(super) struct Record<'a> {
    values: Vec<(Option<Field>, Cow<'a, str>)>,
    /// One bit for each field in `values`.
    field_mask: u32,
}

impl<'a> Record<'a> {
    pub fn new(values: Vec<(Option<Field>, Cow<'a, str>)>) -> Self {
        let field_mask = values.iter().filter_map(|(field, _)| *field).fold(0, |mask, field| mask | 1 << field as u32);
        Self { values, field_mask }
    }

    pub fn has_field(&self, field: Field) -> bool {
        self.field_mask & 1 << field as u32 != 0
    }

    /// Returns the non-empty values of `field`, trimmed.
    fn get_values(&self, field: Field) -> impl Iterator<Item = &str> {
        let values = if self.has_field(field) { self.values.as_slice() } else { &[] };
        let values = values.iter().filter(move |(candidate, _)| *candidate == Some(field));
        values.map(|(_, value)| trim_padding(value)).filter(|value| !value.is_empty())
    }

    fn get_value(&self, field: Field) -> Option<&str> {
        self.get_values(field).next()
    }

    fn has_keyword(&self, field: Field, keywords: &[&str]) -> bool {
        self.get_values(field).any(|value| keywords.iter().any(|keyword| keyword.eq_ignore_ascii_case(value)))
    }

    /// Returns whether a field shows that the record comes from a list, an update or a known feed.
    pub fn has_feed_field(&self) -> bool {
        let fields = [Field::Operation, Field::ThreatType, Field::PhishId, Field::UrlhausLink, Field::ToIds];
        fields.into_iter().any(|field| self.has_field(field))
    }

    /// Returns whether the record has a field of a feed, or nothing but a location and a detail.
    pub fn is_entry(&self) -> bool {
        let is_entry_field =
            |field: Field| field.is_location() || matches!(field, Field::Path | Field::Type | Field::Detail);
        self.has_feed_field()
            || (!self.values.is_empty() && self.values.iter().all(|(field, _)| field.is_some_and(is_entry_field)))
    }

    pub fn add_entries(&self, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
        if self.has_keyword(Field::ToIds, &["0", "false"])
            || self.has_keyword(Field::Deleted, &["1", "true"])
            || self.has_keyword(Field::Verdict, &BENIGN_VERDICTS)
            || self.has_keyword(Field::Type, &BENIGN_VERDICTS)
        {
            return Err(SkipReason::NotAThreat);
        }
        let is_phishtank = self.has_field(Field::PhishId);
        let is_threatfox = self.has_keyword(Field::ThreatType, &MALWARE_THREAT_TYPES);
        let (implied_threat_type, description) = if is_phishtank {
            (Some(ThreatType::Phishing), self.get_value(Field::Target))
        } else if self.has_field(Field::UrlhausLink) {
            (Some(ThreatType::Malware), self.get_value(Field::Threat))
        } else if is_threatfox {
            (Some(ThreatType::Malware), self.get_value(Field::MalwareName))
        } else {
            (None, None)
        };
        let detail = self.values.iter().find(|(field, _)| *field == Some(Field::Detail));
        buffer.add_fields(&Fields {
            url: &self.select_location()?,
            operation: self.get_value(Field::Operation).unwrap_or_default(),
            threat_type: self.get_value(Field::ThreatType).filter(|_| !is_threatfox).unwrap_or_default(),
            detail: detail.map_or("", |(_, value)| value),
            implied_threat_type,
            description: description.unwrap_or_default(),
            is_html_escaped: is_phishtank,
        })
    }

    /// Returns the narrowest location that the fields state.
    fn select_location(&self) -> Result<Cow<'_, str>, SkipReason> {
        let hosts = || HOST_FIELDS.into_iter().flat_map(|field| self.get_values(field));
        let url_field = URL_FIELDS.into_iter().find(|&field| self.has_field(field));
        let url = url_field.and_then(|field| self.get_value(field));
        if url_field.is_some_and(|field| self.get_values(field).any(|other| Some(other) != url)) {
            return Err(SkipReason::ConflictingFields);
        }
        let is_path = |text: &&str| text.starts_with('/') && !text.starts_with("//");
        if let Some(url) = url.filter(|url| !is_path(url)) {
            // A URL on another host may be a reference to a report. An address may be where the URL is hosted.
            let names = hosts().chain(self.get_values(Field::Indicator)).flat_map(parse_url);
            for name in names.filter(|name| !name.has_ip_host()) {
                if !is_on_host(&parse_url(url)?, &name) {
                    return Err(SkipReason::ConflictingFields);
                }
            }
            return Ok(url.into());
        }
        let narrowest_host = hosts().reduce(|kept, host| if host.ends_with(kept) { host } else { kept });
        let indicator = self.select_indicator()?;
        let Some(location) = indicator.or(narrowest_host) else {
            let has_location = self.values.iter().any(|(field, _)| field.is_some_and(Field::is_location));
            return Err(if has_location { SkipReason::EmptyUrl } else { SkipReason::MissingUrl });
        };
        let has_path = location.trim_end_matches('/').rsplit("://").next().is_some_and(|text| text.contains('/'));
        if has_path || (indicator.is_some() && self.has_field(Field::Type) && !self.has_field(Field::Path)) {
            return Ok(location.into());
        }
        self.append_path(location, url.or(self.get_value(Field::Path)))
    }

    fn select_indicator(&self) -> Result<Option<&str>, SkipReason> {
        let has_type = self.has_field(Field::Type);
        let Some(value) = self.get_value(Field::Indicator).or(self.get_value(Field::Value).filter(|_| has_type)) else {
            return Ok(None);
        };
        if has_type && !self.has_keyword(Field::Type, &NETWORK_TYPES) {
            return Err(SkipReason::UnsupportedIndicator);
        }
        let is_pair = self.get_values(Field::Type).any(|name| name.contains('|'));
        Ok(if is_pair { value.split('|').next() } else { Some(value) })
    }

    /// Refuses a bare `host` if an unknown field has a path on it, because the entry would be too wide.
    fn append_path<'b>(&self, host: &'b str, path: Option<&str>) -> Result<Cow<'b, str>, SkipReason> {
        let query = self.get_value(Field::Query).filter(|_| self.has_field(Field::Path));
        if path.is_some() || query.is_some() {
            let (host, path) = (host.trim_end_matches('/'), path.unwrap_or_default().trim_start_matches('/'));
            let query = query.map(|query| format!("?{}", query.trim_start_matches('?'))).unwrap_or_default();
            return Ok(format!("{host}/{path}{query}").into());
        }
        let values = self.values.iter().filter(|(field, _)| field.is_none()).map(|(_, value)| trim_padding(value));
        for value in values.filter(|value| value.len() > 1 && value.contains('/')) {
            let host = parse_url(host)?;
            let is_url_on_host = |url: CanonicalUrl| url.path_and_query() != "/" && is_on_host(&url, &host);
            if value.starts_with('/') || parse_url(value).is_ok_and(is_url_on_host) {
                return Err(SkipReason::UnnamedPath);
            }
        }
        Ok(host.into())
    }
}

/// Returns whether `url` is on the host of `name` or a subdomain, apart from a leading `www.`.
fn is_on_host(url: &CanonicalUrl, name: &CanonicalUrl) -> bool {
    let subdomain = url.host().strip_suffix(name.host().trim_start_matches("www."));
    subdomain.is_some_and(|subdomain| subdomain.is_empty() || subdomain.ends_with('.'))
}
