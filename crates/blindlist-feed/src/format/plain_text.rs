//! Lines of URL, domain, wildcard and hosts lists.

use super::table::{Role, Verdict, is_withdrawal, parse_threat_type};
use super::{adblock, is_comment};
use crate::entry_buffer::{EntryBuffer, Fields};
use crate::headings::{Heading, Spacing};
use crate::location::{
    contains_any, has_private_address, is_ip_address, is_local_host, list_url_columns, parse_location, parse_url,
    remove_quotes, trim_padding,
};
use crate::{FeedFormat, Location, RefusalReason, SettingHint, SkipReason};

/// The words of the vocabulary that are also ordinary words of a URL.
const AMBIGUOUS_LABELS: [&str; 2] = ["other", "payload"];

/// The headings of a report's sections that link to other sites, in lowercase.
const REFERENCE_HEADINGS: [&str; 6] =
    ["reference", "references", "further reading", "see also", "sources", "read more"];

/// Returns whether `line` is a URL, a name or a hosts-file line.
pub(super) fn is_entry(line: &str) -> bool {
    is_hosts_line(line) || parse_url(remove_comment(remove_quotes(line).as_deref().unwrap_or(line))).is_ok()
}

/// `192.0.2.1 scanner` is a row of a table, and `ff02::1 ip6-allnodes` is not.
pub(super) fn is_hosts_line(line: &str) -> bool {
    let is_public = |url| !has_private_address(&url) && !is_local_host(url.host());
    let has_public_address = || line.split_whitespace().take(1).flat_map(parse_url).any(is_public);
    let names = get_hosts_names(remove_comment(line)).and_then(|names| parse_hosts_names(names).ok());
    names.is_some_and(|names| !names.is_empty() || !has_public_address())
}

/// Returns whether `line` is the header of a single column.
pub(super) fn is_column_name(line: &str) -> bool {
    Role::from_name(line) <= Role::Value
}

/// Returns whether `line` may be a row of a table, as an unquoted URL with a comma in its path may.
pub(super) fn may_have_columns(line: &str) -> bool {
    let line = remove_comment(line);
    if is_hosts_line(line) || adblock::is_rule(line) || remove_quotes(line).is_some() {
        return false;
    }
    let Ok(url) = parse_url(line) else { return contains_any(line, b",;|\t ") };
    line.contains(' ')
        || list_url_columns(line).into_iter().flat_map(parse_url).any(|column| column.host() == url.host())
}

/// Returns whether the path or query of `url` has a column delimiter. `;name=value` is a path parameter.
fn has_column_delimiter(url: &str) -> bool {
    let url = url.split('#').next().unwrap_or(url);
    let url = url.split_once("//").filter(|(scheme, _)| !scheme.contains(['/', '?'])).map_or(url, |parts| parts.1);
    url.split_once(['/', '?']).is_some_and(|(_, path)| {
        path.contains([',', '|'])
            || path.contains(char::is_whitespace)
            || path.split(';').skip(1).any(|part| !part.contains('='))
    })
}

/// Parses `line`, which is trimmed and neither blank nor a comment.
pub(super) fn parse_line(line: &str, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
    let quoted_value = remove_quotes(line);
    let value = quoted_value.as_deref().unwrap_or(line);
    if is_comment(value) {
        return Ok(());
    }
    // A filter list may have any number of bare names above its first rule.
    if adblock::is_rule(value) {
        return adblock::parse_rule(value, buffer);
    }
    let is_word = value.bytes().fold(true, |is_word, byte| is_word & byte.is_ascii_graphic());
    let value = if is_word { value } else { remove_comment(value) };
    if !is_word && let Some(names) = get_hosts_names(value) {
        let locations = parse_hosts_names(names)?;
        if locations.is_empty() {
            return Err(SkipReason::LocalName);
        }
        for location in locations {
            let result = buffer.add_location(&location);
            buffer.record_result(result);
        }
        return Ok(());
    }
    match parse_location(value) {
        Ok(location) => {
            // The whole line is the narrowest reading. The text before a delimiter may be a shared host or directory.
            buffer.add_location(&location)?;
            let is_one_url = quoted_value.is_some() || buffer.options.settings.format == Some(FeedFormat::Plain);
            let is_ambiguous = !is_one_url && (!is_word || contains_any(value, b",;|")) && has_column_delimiter(value);
            if is_ambiguous { add_labeled_url(value, buffer) } else { Ok(()) }
        }
        Err(_) if value.starts_with('[') && is_withdrawal(value.trim_matches(['[', ']'])) => {
            buffer.refuse_import(RefusalReason::AllowlistSection { line: buffer.position.line });
            Ok(())
        }
        // A section header, or the header of a single column.
        Err(_) if (value.starts_with('[') && value.ends_with(']')) || is_column_name(value) => Ok(()),
        Err(reason) => Err(reason),
    }
}

/// Records the unreadable `line` if it may start a section that has no threats, unless the settings state the format.
pub(super) fn record_heading(line: &str, spacing: Spacing, buffer: &mut EntryBuffer) {
    let Spacing { follows_blank_line, previous_follows_blank_line } = spacing;
    let text = line.trim_matches(|character: char| !character.is_alphanumeric());
    let is_withdrawal = follows_blank_line && is_withdrawal(text.trim_end_matches(['s', 'S']));
    let is_known = is_withdrawal || REFERENCE_HEADINGS.iter().any(|heading| heading.eq_ignore_ascii_case(text));
    let is_heading = follows_blank_line
        && text.starts_with(char::is_alphabetic)
        && !contains_any(text, b"./")
        && Verdict::from_value(text) != Some(Verdict::Threat);
    if (is_known || is_heading) && buffer.options.settings.format.is_none() {
        // A list of harmless sites may have any length.
        let is_set_off = is_withdrawal
            || !line.bytes().all(|byte| byte.is_ascii_lowercase())
            || (follows_blank_line && !previous_follows_blank_line);
        let entry_index = buffer.entries.len() as u64;
        buffer.headings.push(Heading { line: buffer.position.line, entry_index, is_known, is_set_off });
    }
}

/// Lists the page at the start of `line`, if only a threat label and numbers follow it.
///
/// A host or directory refuses the file, since the owner of one page on it can choose a name such as `,phishing`.
fn add_labeled_url(line: &str, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
    let columns = [',', ';', '|', ' '].into_iter().find_map(|delimiter| {
        let mut fields = line.split(delimiter).map(trim_padding).filter(|field| !field.is_empty());
        let (text, label) = (fields.next()?, fields.next()?);
        let is_label = Verdict::from_value(label) == Some(Verdict::Threat) && !AMBIGUOUS_LABELS.contains(&label);
        let url = parse_url(text).ok().filter(|_| is_label && !has_column_delimiter(text))?;
        (!fields.any(|field| field.contains(char::is_alphabetic))).then_some((text, url.is_directory(), label))
    });
    let (url, is_directory, label) = columns.ok_or(SkipReason::PossibleColumns)?;
    if is_directory {
        let hint = SettingHint::new("url_column", "1", "");
        buffer.refuse_import(RefusalReason::LabeledDirectory { line: buffer.position.line, hint });
        return Ok(());
    }
    buffer.add_fields(&Fields { url, threat_type: parse_threat_type(label), ..Fields::default() })
}

/// Removes a comment that starts after whitespace: `#`, or `;`, `!` or `//` as a word.
fn remove_comment(line: &str) -> &str {
    if !contains_any(line, b"#;!/") {
        return line;
    }
    let starts_comment =
        |text: &str| text.starts_with(['#', ';']) || matches!(text.split(char::is_whitespace).next(), Some("!" | "//"));
    let mut separators = line.match_indices(char::is_whitespace);
    let comment = separators.find(|(index, separator)| starts_comment(&line[index + separator.len()..]));
    comment.map_or(line, |(index, _)| trim_padding(&line[..index]))
}

/// Returns the text after the address of a hosts-file line. `0` is short for `0.0.0.0`.
fn get_hosts_names(line: &str) -> Option<&str> {
    let (address, names) = line.split_once(char::is_whitespace)?;
    (matches!(address, "0" | "0.0.0.0" | "127.0.0.1") || is_ip_address(address))
        .then(|| names.split('#').next().unwrap_or(names))
}

/// Returns the names, without addresses and the local machine. One word that is not a name fails the line, because the
/// words after it may be a remark about other sites.
fn parse_hosts_names(names: &str) -> Result<Vec<Location>, SkipReason> {
    let mut locations = Vec::with_capacity(1);
    let mut has_other_word = false;
    for name in names.split_whitespace().filter(|name| !is_local_host(name)) {
        match parse_location(name) {
            Ok(location) if !location.url.has_ip_host() => locations.push(location),
            Err(SkipReason::NameWithoutDot) => has_other_word = true,
            Ok(_) => {}
            Err(reason) => return Err(reason),
        }
    }
    if has_other_word && !locations.is_empty() { Err(SkipReason::NameWithoutDot) } else { Ok(locations) }
}
