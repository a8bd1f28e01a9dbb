//! The fragment of a host or directory, which names one page of it, as in `forms.example/#/payroll`.

use crate::percent;

/// The number of segments at the start of a fragment whose entries cover what follows them after a `/`.
pub(crate) const MAX_SEGMENT_DEPTH: usize = 4;

/// Appends `#` and the canonical form of `fragment`, unless it names no page.
pub(crate) fn append_fragment(output: &mut String, fragment: &[u8]) {
    let start = output.len();
    output.push('#');
    percent::append_encoded(output, &percent::decode_repeatedly(fragment));
    let length = trim_fragment(&output[start..]).map_or(0, str::len);
    output.truncate(start + length);
}

/// Returns the canonical `fragment`, which starts with `#`, and the shorter ones that cover it, by descending length.
pub(crate) fn list_prefixes(fragment: &str) -> Vec<&str> {
    let route = fragment.split_once('?').map_or(fragment, |(route, _)| route);
    let is_segment_end = |&index: &usize| !route[..index].ends_with('/') && !matches!(&route[..index], "#" | "#!");
    let segment_ends = route.match_indices('/').map(|(index, _)| index).filter(is_segment_end);
    let segments = segment_ends.take(MAX_SEGMENT_DEPTH).map(|index| &route[..index]);
    let mut prefixes: Vec<_> = segments.chain([route, fragment]).filter_map(trim_fragment).collect();
    prefixes.dedup();
    prefixes.reverse();
    prefixes
}

/// Removes the separators at the end of `fragment`. Returns `None` for the root route, and for the victim's address
/// that a phishing page receives here.
fn trim_fragment(fragment: &str) -> Option<&str> {
    let fragment = fragment.trim_end_matches(['/', '?']);
    let text = fragment.strip_prefix('#')?;
    (!matches!(text, "" | "!") && !is_mail_address(text)).then_some(fragment)
}

fn is_mail_address(text: &str) -> bool {
    let consists_of = |text: &str, punctuation: &[u8]| {
        !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || punctuation.contains(&byte))
    };
    text.split_once('@').is_some_and(|(user, domain)| {
        consists_of(user, b"._+-='") && consists_of(domain, b".-") && domain.contains('.')
    })
}
