//! Selects the one URL that the location columns of a row name together.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use blindlist_url::CanonicalUrl;

use super::{Row, RowError};
use crate::SkipReason;
use crate::error::quote_name;
use crate::format::table::vocabulary::{IndicatorType, Keyword};
use crate::format::table::{Column, ColumnLayout, Role};
use crate::location::{contains_any, is_within, parse_url};
use crate::settings::SettingHint;

/// The MISP objects whose name and address attributes are parts of a URL.
const URL_OBJECTS: [&str; 4] = ["url", "http-request", "phishing", "shortened-link"];

/// The MISP objects whose `domain` attribute is an indicator by itself.
const DOMAIN_OBJECTS: [&str; 4] = ["domain-ip", "ip-port", "domain-crawled", "whois"];

impl Row<'_> {
    /// Returns whether the row is a MISP attribute whose `value` is, or may be, only the host of a URL.
    fn is_url_part(&self, value: &str) -> bool {
        let (name, relation) = (self.get_value(Role::ObjectName), self.get_value(Role::ObjectRelation));
        let is_url = || {
            relation.contains("url")
                || IndicatorType::from_value(self.get_value(Role::Type)) == Some(IndicatorType::Url)
        };
        let has_url = |hosts: &BTreeSet<String>| {
            let site = parse_url(value).map(|url| url.host().trim_start_matches("www.").to_owned());
            site.is_ok_and(|site| hosts.iter().any(|host| is_within(host, &site)))
        };
        (matches!(relation, "host" | "domain") && !DOMAIN_OBJECTS.contains(&name) && self.url_hosts.is_none_or(has_url))
            || (URL_OBJECTS.contains(&name) && !is_url())
    }
}

impl ColumnLayout {
    /// Returns the narrowest location of `row`, if its other candidates agree with it.
    pub(super) fn select_location<'a>(&self, row: &Row<'a>) -> Result<Cow<'a, str>, RowError> {
        let locations = || row.candidates.iter().filter(|(role, ..)| role.is_location());
        // A malformed URL or subdomain is skipped, because the wider host would be listed in its place.
        let is_text = |role, value| !matches!(role, Role::Url | Role::Subdomain) && !contains_any(value, b"./:");
        let narrowest = locations()
            .min_by_key(|&&(role, _, value)| (value.is_empty(), is_text(role, value), role, Reverse(value.len())));
        let &(role, _, value) = narrowest.ok_or(SkipReason::MissingUrl)?;
        if value.is_empty() {
            return Err(SkipReason::EmptyUrl.into());
        } else if role == Role::Indicator && row.is_other_type {
            return Err(SkipReason::UnsupportedIndicator.into());
        } else if row.is_url_part(value) {
            return Err(SkipReason::UrlPart.into());
        }
        // MISP writes `host|port` and `domain|ip`.
        let is_pair = role == Role::Indicator && !value.contains('/');
        let location = if is_pair { value.split('|').next().unwrap_or(value) } else { value };
        let url = LazyCell::new(|| parse_url(location));
        for &(other_role, name, other) in locations().filter(|(_, _, other)| *other != value) {
            let Ok(other) = parse_url(other) else { continue };
            let is_url = matches!(role, Role::Url | Role::Indicator) || !row.get_value(Role::Path).is_empty();
            let is_hosting_address = other.has_ip_host() && other_role >= Role::Host && is_url;
            if !is_hosting_address && url.as_ref().is_ok_and(|url| !is_covered(url, &other)) {
                return Err(self.describe_different_sites(row, name));
            }
        }
        let (path, query) = (row.get_value(Role::Path), row.get_value(Role::Query));
        let host = location.trim_end_matches('/');
        let has_path = LazyCell::new(|| host.split("://").any(|text| text.contains('/')));
        let has_query = !query.is_empty() && self.columns.iter().any(|column| column.role == Role::Path);
        if (has_query || !path.is_empty()) && !*has_path {
            let path = path.trim_start_matches('/');
            let separator = if query.is_empty() || query.starts_with('?') { "" } else { "?" };
            return Ok(format!("{host}/{path}{separator}{query}").into());
        }
        let is_typed = role == Role::Indicator && !row.get_value(Role::Type).is_empty();
        let is_narrower = |value: &str| {
            let is_on_host = |other: CanonicalUrl| url.as_ref().is_ok_and(|url| is_covered(&other, url));
            parse_url(value).is_ok_and(|other| !other.is_whole_host() && is_on_host(other))
        };
        let unnamed_path = row.candidates.iter().find(|&&(other_role, _, value)| {
            (other_role == Role::Unknown && role > Role::Link && !is_typed && value.len() > 1 && !*has_path)
                && (is_path(value) || (!self.has_stated_url_column() && is_narrower(value)))
        });
        let Some(&(_, name, value)) = unnamed_path else { return Ok(location.into()) };
        let (content, setting) = if is_path(value) { ("a path", "path_column") } else { ("a URL", "url_column") };
        let cause = format!(
            "column {} has {content} on the host of another column, so the whole host may be too wide \
             (`ignored_columns` lists it anyway)",
            quote_name(name)
        );
        Err(RowError::Ambiguous(cause, SettingHint::new(setting, name, "")))
    }

    fn describe_different_sites(&self, row: &Row<'_>, name: &str) -> RowError {
        // A `link` is often a reference, and a `hostname` the reverse name of an address.
        let is_secondary = |column: &Column| matches!(Keyword::from_name(&column.name).as_str(), "link" | "hostname");
        let has_location = |column: &&Column| {
            row.candidates.iter().any(|&(_, name, value)| *name == *column.name && parse_url(value).is_ok())
        };
        let columns = self.columns.iter().filter(|column| column.role.is_location()).filter(has_location);
        let column = columns.min_by_key(|column| (is_secondary(column), column.role));
        RowError::Ambiguous(
            format!(
                "column {} and another column name different sites, of which only one may be the threat",
                quote_name(name)
            ),
            SettingHint::new("url_column", column.map_or(name, |column| &column.name), ""),
        )
    }
}

pub(super) fn is_path(text: &str) -> bool {
    text.starts_with('/') && !text.starts_with("//")
}

/// Returns whether `other` is `url`, or its host or a parent domain, apart from a leading `www.`.
fn is_covered(url: &CanonicalUrl, other: &CanonicalUrl) -> bool {
    is_within(url.host(), other.host().trim_start_matches("www."))
        && ["/", url.path_and_query()].contains(&other.path_and_query())
}
