//! The column names that import understands, in any case and with any punctuation.

use super::vocabulary::Keyword;

/// Parts of the names of [`Role::Restriction`] columns.
const RESTRICTION_STEMS: &str = "delet remov revo expir until whitelist allow ignor exclu benign legit unblock delist \
    cleared retired inactive falsepos";

/// The meaning of a CSV column or JSON key. The location roles are first, from the narrowest to the widest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::format) enum Role {
    Url,
    /// A URL that may be a reference.
    Link,
    /// A URL, name or address, unless a `Type` says otherwise.
    Indicator,
    Subdomain,
    Host,
    Address,
    /// An `Indicator` if the table has a `Type`.
    Value,
    Path,
    Query,
    /// The kind of an `Indicator`, or a `Status`.
    Type,
    Operation,
    /// Makes the row an exception if it is true.
    Exception,
    ThreatType,
    Detail,
    /// A preset's text that stands in for `Detail`.
    Description,
    /// The template of the MISP object that contains the row.
    ObjectName,
    /// The row's part in that object.
    ObjectRelation,
    /// A preset's column that ends the row's listing unless it is empty.
    EndTime,
    /// A status or category.
    Status,
    /// Withdraws the row if it is false.
    PositiveFlag,
    /// Withdraws the row if it is true.
    NegativeFlag,
    /// A column that may limit a listing in a way that import does not evaluate, as an expiry does.
    Restriction,
    Unknown,
    Ignored,
}

impl Role {
    /// A nested member, such as `.meta.status`, may withdraw its row but has no other role.
    pub fn from_name(name: &str) -> Self {
        match (Self::from_key(name), name.trim_end_matches(".item").rsplit_once('.')) {
            (role, Some((_, key))) if role == Self::Unknown || name.starts_with('.') => match Self::from_key(key) {
                Self::ThreatType => Self::Status,
                role => Some(role).filter(|role| *role >= Self::Status).unwrap_or(Self::Unknown),
            },
            (role, _) => role,
        }
    }

    fn from_key(name: &str) -> Self {
        let keyword = Keyword::from_name(name);
        let flag_name = keyword.as_str().strip_prefix("is");
        match flag_name.unwrap_or(keyword.as_str()) {
            "url" | "uri" => Self::Url,
            "link" => Self::Link,
            "indicator" | "ioc" | "iocvalue" => Self::Indicator,
            "subdomain" => Self::Subdomain,
            "domain" | "domainname" | "domainaddress" | "adresdomeny" | "hostname" | "fqdn" | "host" => Self::Host,
            "ip" | "ipaddress" | "dstip" | "address" => Self::Address,
            "value" | "data" => Self::Value,
            "path" | "urlpath" | "uripath" | "pathname" => Self::Path,
            "query" | "querystring" => Self::Query,
            "type" | "ioctype" | "indicatortype" | "entitytype" | "attributetype" | "datatype" | "kind" => Self::Type,
            "op" => Self::Operation,
            "exception" => Self::Exception,
            "threattype" => Self::ThreatType,
            "detail" => Self::Detail,
            "objectname" => Self::ObjectName,
            "objectrelation" => Self::ObjectRelation,
            "category" | "categories" | "action" | "actiontype" | "operation" | "state" | "class"
            | "classification" | "result" | "decision" | "disposition" | "policy" => Self::Status,
            "toids" | "active" | "enabled" | "verified" | "confirmed" | "approved" | "valid" | "malicious"
            | "phishing" | "block" | "blocked" | "listed" | "blacklisted" => Self::PositiveFlag,
            "bad" | "malware" | "phish" | "spam" | "threat" if flag_name.is_some() => Self::PositiveFlag,
            "deleted" | "objectdeleted" | "removed" | "revoked" | "withdrawn" | "disabled" | "whitelisted"
            | "allowlisted" | "falsepositive" => Self::NegativeFlag,
            "fp" | "safe" | "validto" | "enddate" | "endtime" | "timetolive" | "lifetime" => Self::Restriction,
            name if name.starts_with("ttl") || name.starts_with("maxage") => Self::Restriction,
            name if ["status", "verdict", "label"].iter().any(|suffix| name.ends_with(suffix)) => Self::Status,
            name if RESTRICTION_STEMS.split(' ').any(|stem| name.contains(stem)) => Self::Restriction,
            _ => Self::Unknown,
        }
    }

    /// Returns whether the column holds what is to be listed.
    pub fn is_location(self) -> bool {
        self <= Self::Address
    }

    /// Returns whether the column is one that only the list and update formats require.
    pub fn is_list_field(self) -> bool {
        matches!(self, Self::Operation | Self::Exception | Self::ThreatType)
    }
}

/// Returns whether the column `name` tells when its row was written, as a `first_seen` does not.
pub(super) fn is_time_column(name: &str) -> bool {
    let keyword = Keyword::from_name(name);
    let name = keyword.as_str().trim_start_matches("last").trim_end_matches("utc");
    let event = ["updated", "modified", "changed", "action"].iter().find_map(|prefix| name.strip_prefix(prefix));
    matches!(name, "updated" | "modified" | "changed")
        || matches!(event.unwrap_or(name), "at" | "on" | "date" | "time" | "datetime" | "timestamp")
}
