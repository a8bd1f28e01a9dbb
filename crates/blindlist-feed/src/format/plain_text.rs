//! Lines of URL, domain, wildcard and hosts lists.

use blindlist_url::CanonicalUrl;

use super::csv::DELIMITERS;
use super::{adblock, is_comment, record};
use crate::SkipReason;
use crate::entry::EntryBuffer;
use crate::location::{
    contains_any, has_scheme, is_ip_address, is_local_host, list_first_columns, parse_url, remove_quotes, trim_padding,
};

/// Returns whether `line` is a URL, a name or a hosts-file line.
pub(super) fn is_entry(line: &str) -> bool {
    is_hosts_line(line) || parse_entry(remove_comment(remove_quotes(line).as_deref().unwrap_or(line))).is_ok()
}

pub(super) fn is_hosts_line(line: &str) -> bool {
    get_hosts_names(remove_comment(line)).is_some_and(|names| parse_hosts_names(names).is_ok())
}

/// Parses `line`, which is trimmed and neither blank nor a comment.
pub(super) fn parse_line(line: &str, buffer: &mut EntryBuffer) -> Result<(), SkipReason> {
    let quoted_value = remove_quotes(line);
    let value = quoted_value.as_deref().unwrap_or(line);
    if is_comment(value) {
        return Ok(());
    }
    // Most lines of a large list are one word without punctuation, which rules out the other syntaxes.
    let is_word = value
        .bytes()
        .fold(true, |is_word, byte| is_word & matches!(byte, b'$'..=b'+' | b'-'..=b':' | b'=' | b'?' | b'A'..=b'z'));
    if !is_word && adblock::is_rule(value) {
        return adblock::parse_rule(value, buffer);
    }
    let value = if is_word { value } else { remove_comment(value) };
    if !is_word && let Some(names) = get_hosts_names(value) {
        let urls = parse_hosts_names(names)?;
        if urls.is_empty() {
            return Err(SkipReason::LocalName);
        }
        for url in urls {
            let result = buffer.add_url(&url);
            buffer.record_result(result);
        }
        return Ok(());
    }
    match parse_entry(value) {
        Ok(url) => {
            buffer.counts.multi_column +=
                u64::from(!is_word && quoted_value.is_none() && !list_first_columns(value).is_empty());
            buffer.add_url(&url)
        }
        // A section header, or the header of a single column.
        Err(_) if (value.starts_with('[') && value.ends_with(']')) || record::is_location_name(value) => Ok(()),
        Err(_) if has_location_column(value) => {
            buffer.counts.multi_column += 1;
            Err(SkipReason::UnnamedColumns)
        }
        Err(reason) => Err(reason),
    }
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

/// Only a URL with a scheme may contain spaces.
fn parse_entry(text: &str) -> Result<CanonicalUrl, SkipReason> {
    if text.contains(' ') && !has_scheme(text) { Err(SkipReason::InvalidUrl) } else { parse_url(text) }
}

fn has_location_column(line: &str) -> bool {
    let mut fields = line.split(DELIMITERS.map(char::from));
    fields.clone().nth(1).is_some() && fields.any(|field| parse_entry(field.trim_matches([' ', '"'])).is_ok())
}

/// Returns the text after the address of a hosts-file line. `0` is short for `0.0.0.0`.
fn get_hosts_names(line: &str) -> Option<&str> {
    let (address, names) = line.split_once(char::is_whitespace)?;
    (matches!(address, "0" | "0.0.0.0" | "127.0.0.1") || is_ip_address(address))
        .then(|| names.split('#').next().unwrap_or(names))
}

/// Returns the names, without addresses and the local machine. One word that is not a name fails the line, because the
/// words after it may be a remark about other sites.
fn parse_hosts_names(names: &str) -> Result<Vec<CanonicalUrl>, SkipReason> {
    let mut urls = Vec::with_capacity(1);
    let mut has_other_word = false;
    for name in names.split_whitespace().filter(|name| !is_local_host(name)) {
        match parse_url(name) {
            Ok(url) if !url.has_ip_host() => urls.push(url),
            Err(SkipReason::NameWithoutDot) => has_other_word = true,
            Ok(_) => {}
            Err(reason) => return Err(reason),
        }
    }
    if has_other_word && !urls.is_empty() { Err(SkipReason::NameWithoutDot) } else { Ok(urls) }
}
