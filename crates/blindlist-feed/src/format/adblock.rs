//! Filter rules of Adblock Plus, uBlock Origin and AdGuard.
//!
//! A rule is listed if it starts with `||` (or `|https://` and has a path) and has no options, or `$important`, or
//! `$all` or `$document` with any other request types. Bare names are listed too, except below an `[Adblock]` header,
//! where they are substring patterns. An `@@` or `$badfilter` rule cancels its file's rules for the same host or URL,
//! and an `@@` rule is also an exception to the wider ones. `$important` yields only to `$important`.

use crate::entry_buffer::EntryBuffer;
use crate::location::{contains_any, has_prefix, is_within, parse_location, parse_url};
use crate::{Location, SkipReason};

/// Options that apply a rule to navigations.
const DOCUMENT_OPTIONS: [&str; 3] = ["all", "doc", "document"];

/// Options that apply a rule to other requests. Without a document option they exclude navigations.
const REQUEST_TYPE_OPTIONS: [&str; 17] = [
    "popup",
    "popunder",
    "frame",
    "subdocument",
    "script",
    "image",
    "css",
    "stylesheet",
    "font",
    "media",
    "object",
    "xhr",
    "xmlhttprequest",
    "websocket",
    "ping",
    "other",
    "network",
];

/// The options of a rule that applies to every navigation.
#[derive(Default)]
struct RuleOptions {
    is_important: bool,
    is_badfilter: bool,
    is_case_sensitive: bool,
    /// The sites of `domain=~a|~b` and `denyallow=a|b`, on which the rule does not apply.
    excluded_domains: Vec<String>,
}

/// Tracks the blocks from `!#if false` to `!#else` or `!#endif`. Rules for any real platform count as enabled.
#[derive(Clone, Copy, Default)]
pub(super) struct Preprocessor {
    disabled_depth: u64,
}

impl Preprocessor {
    pub fn is_disabled(self) -> bool {
        self.disabled_depth > 0
    }

    pub fn process_line(&mut self, line: &[u8]) {
        let Some(directive) = line.strip_prefix(b"!#").map(<[u8]>::trim_ascii) else { return };
        if directive == b"if false" || (self.is_disabled() && directive.starts_with(b"if")) {
            self.disabled_depth += 1;
        } else if directive == b"endif" || (directive == b"else" && self.disabled_depth == 1) {
            self.disabled_depth = self.disabled_depth.saturating_sub(1);
        }
    }
}

pub(super) fn is_header(line: &str) -> bool {
    ["[adblock", "[ublock", "[adguard"].iter().any(|prefix| has_prefix(line, prefix))
}

/// Returns whether `line` has a syntax that no other format has.
pub(super) fn is_rule(line: &str) -> bool {
    line.starts_with("||") || line.starts_with("|http") || line.starts_with("@@") || is_element_hiding_rule(line)
}

/// Matches names followed directly by `##`, `#@#`, `#?#`, `#$#` or a combination of these markers.
fn is_element_hiding_rule(line: &str) -> bool {
    line.split_once('#').is_some_and(|(names, remainder)| {
        !names.contains(|character: char| character == '/' || character.is_whitespace())
            && remainder.trim_start_matches(['@', '?', '$', '%']).starts_with('#')
    })
}

pub(super) fn parse_rule(line: &str, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
    // Only element-hiding rules, options and regular expressions contain spaces.
    if !line.starts_with(['/', '|']) && contains_any(line, b" \t") && !contains_any(line, b"#$") {
        return Err(SkipReason::InvalidUrl);
    }
    let (is_exception, rule) = line.strip_prefix("@@").map_or((false, line), |rule| (true, rule));
    let (pattern, options) = match rule.rsplit_once('$') {
        Some((pattern, options)) => (pattern, parse_options(options)?),
        None => (rule, RuleOptions::default()),
    };
    let locations = if is_exception { parse_exception_pattern(pattern) } else { parse_pattern(pattern) }?;
    let url = &locations[0].url;
    let has_literal_wildcard = url.as_entry_expression().contains('*');
    if options.excluded_domains.iter().any(|domain| is_within(domain, url.host()) || is_within(url.host(), domain))
        || (is_exception && options.is_badfilter)
    {
        return Err(SkipReason::UnsupportedRule);
    }
    if !url.is_whole_host() && !has_literal_wildcard && !options.is_badfilter {
        if !url.is_directory() && !pattern.ends_with(['^', '|']) {
            buffer.record_warning(SkipReason::PrefixRule);
        } else if !options.is_case_sensitive && url.path_and_query().contains(char::is_alphabetic) {
            buffer.record_warning(SkipReason::CaseInsensitiveRule);
        }
    }
    if !is_exception && !options.is_badfilter {
        let results: Vec<_> =
            locations.iter().map(|location| buffer.add_rule(location, options.is_important)).collect();
        results.into_iter().collect::<Result<(), _>>()?;
        return if has_literal_wildcard { Err(SkipReason::LiteralWildcard) } else { Ok(()) };
    }
    if is_exception {
        let results =
            Vec::from_iter(locations.iter().map(|location| buffer.add_exception(location, options.is_important)));
        results.into_iter().collect::<Result<(), _>>()?;
    } else {
        locations.iter().for_each(|location| buffer.cancel_rules(location, options.is_important));
    }
    Err(if has_literal_wildcard { SkipReason::UnsupportedRule } else { SkipReason::Exception })
}

/// Parses sites that are joined by `|`. One without `prefix`, which is `~` in `domain=`, restricts the rule to requests
/// from that site.
fn parse_excluded_domains(text: &str, prefix: &str) -> Result<Vec<String>, SkipReason> {
    let parse_domain = |text: &str| Some(parse_url(text.strip_prefix(prefix)?).ok()?.host().to_owned());
    text.split('|').map(parse_domain).collect::<Option<_>>().ok_or(SkipReason::UnsupportedRule)
}

fn parse_options(text: &str) -> Result<RuleOptions, SkipReason> {
    let mut options = RuleOptions::default();
    let (mut has_document_type, mut has_other_type) = (false, false);
    for option in text.to_ascii_lowercase().split(',') {
        match option {
            "important" => options.is_important = true,
            "badfilter" => options.is_badfilter = true,
            _ if DOCUMENT_OPTIONS.contains(&option) => has_document_type = true,
            _ if REQUEST_TYPE_OPTIONS.contains(&option) => has_other_type = true,
            "match-case" => options.is_case_sensitive = true,
            _ if option.starts_with("reason=") => {}
            _ if let Some(domains) = option.strip_prefix("denyallow=") => {
                options.excluded_domains.extend(parse_excluded_domains(domains, "")?);
            }
            _ => {
                let domains = ["domain=", "from="].iter().find_map(|name| option.strip_prefix(name));
                options
                    .excluded_domains
                    .extend(parse_excluded_domains(domains.ok_or(SkipReason::UnsupportedRule)?, "~")?);
            }
        }
    }
    if has_other_type && !has_document_type { Err(SkipReason::UnsupportedRule) } else { Ok(options) }
}

/// Accepts any anchor, or none: `@@|host^` excepts only the host itself, but no entry lists its subdomains without it.
fn parse_exception_pattern(pattern: &str) -> Result<Vec<Location>, SkipReason> {
    let pattern = pattern.trim_start_matches('|');
    let location = ["http://", "https://", "://"].iter().find_map(|scheme| pattern.strip_prefix(scheme));
    match location.unwrap_or(pattern) {
        // A regular expression, a path, or only the subdomains.
        location if location.starts_with(['/', '.']) => Err(SkipReason::UnsupportedRule),
        location => parse_pattern(&format!("||{location}")),
    }
}

/// Returns the host or URL that an anchored `pattern` names, and then the directory of the same name if it matches too.
fn parse_pattern(pattern: &str) -> Result<Vec<Location>, SkipReason> {
    let anchored = ["||", "|http://", "|https://"].iter().find_map(|anchor| pattern.strip_prefix(anchor));
    let anchored = anchored.ok_or(SkipReason::UnsupportedRule)?;
    let has_host_wildcard = pattern.starts_with("||") || anchored.starts_with("*.");
    let anchored = anchored.strip_prefix("*.").unwrap_or(anchored);
    // Lists copy a URL's own `*` into its rule. In `?id=*ID*^` the last one is such a character too.
    let has_literal_wildcard = anchored.trim_end_matches(['^', '|', '*']).contains('*');
    let location = anchored.trim_end_matches(if has_literal_wildcard { &['^', '|'][..] } else { &['^', '|', '*'] });
    let terminator = &anchored[location.len()..];
    let (host, path) = location.split_at(location.find('/').unwrap_or(location.len()));
    // `||bank.example.` matches `bank.example.lure.test` and not the bank.
    let is_name_prefix = host.ends_with('.') && path.is_empty() && !terminator.starts_with('^');
    if contains_any(host, b"*^#") || contains_any(path, b"^") || is_name_prefix {
        return Err(SkipReason::UnsupportedRule);
    }
    let parse_text = |text: &str| {
        let escaped = has_literal_wildcard.then(|| text.replace('*', "%2A"));
        parse_location(escaped.as_deref().unwrap_or(text)).map_err(|reason| match reason {
            SkipReason::InvalidUrl | SkipReason::NameWithoutDot => SkipReason::UnsupportedRule,
            reason => reason,
        })
    };
    let page = parse_text(location)?;
    let url = &page.url;
    // An entry that ends in a slash covers everything below it, and `host/` every port and subdomain.
    let is_entry_wider = if url.is_whole_host() {
        let has_port = host.contains(':') && !host.ends_with(']');
        has_port || !pattern.starts_with("||") || (!path.is_empty() && terminator.starts_with(['^', '|']))
    } else {
        url.is_directory() && terminator.starts_with('|')
    };
    if is_entry_wider {
        return Err(SkipReason::UnsupportedRule);
    }
    // `^` and `*` match a `/`, and a pattern without an end anchor matches any continuation.
    let matches_directory = !url.is_directory() && !contains_any(path, b"?#") && !terminator.starts_with('|');
    let directory = matches_directory.then(|| parse_text(&format!("{location}/"))).transpose()?;
    let directory = directory.map(|directory| Location { has_path_wildcard: true, ..directory });
    let has_path_wildcard = page.url.is_directory() && !terminator.starts_with(['^', '|']);
    Ok([Location { has_host_wildcard, has_path_wildcard, ..page }].into_iter().chain(directory).collect())
}
