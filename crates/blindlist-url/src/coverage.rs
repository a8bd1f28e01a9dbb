//! Which entries an exception cancels.

use crate::CanonicalUrl;

/// Returns whether an entry for the expression `covering` lists the URL that the expression `covered` names.
///
/// Every expression covers itself. `v.example/` covers `www.v.example/a`; `v.example/kit/` does not cover `www.v.example/`.
pub fn covers_expression(covering: &str, covered: &str) -> bool {
    let url = CanonicalUrl::parse(["http://", covered].concat().as_bytes());
    let (host, path) = covering.split_at(covering.find('/').unwrap_or(0));
    let is_path = |&(prefix, fragment): &(&str, &str)| path.strip_prefix(prefix) == Some(fragment);
    url.is_ok_and(|url| url.get_host_suffixes().contains(&host) && url.get_paths_with_fragments().iter().any(is_path))
}

impl CanonicalUrl {
    /// Returns whether an exception for `exception` cancels an entry for `entry`. Both are expressions of this URL.
    ///
    /// It does if the entry covers the exception, and every reading of the path lies within the exception.
    /// A server may serve `/kit/..%2Fallowed/` from either directory.
    pub fn is_entry_cancelled(&self, entry: &str, exception: &str) -> bool {
        self.matches_every_reading(exception) && covers_expression(entry, exception)
    }

    fn matches_every_reading(&self, expression: &str) -> bool {
        let Some(readings) = &self.readings else { return true };
        let path = expression.trim_start_matches(|character| character != '/');
        // An exception for this very URL is stored in canonical form, however its author spelled it.
        let is_whole_path = !readings.is_restructured && path.len() >= self.path_end - self.path_start;
        let is_common = readings.common_directory.starts_with(path) && self.path_and_query().starts_with(path);
        is_whole_path || is_common && path.ends_with('/')
    }
}
