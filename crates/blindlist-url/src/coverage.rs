//! Which entries an exception cancels.

use crate::CanonicalUrl;

/// Returns whether an entry for the expression `covering` lists the URL that the expression `covered` names.
///
/// Every expression covers itself. `v.example/` covers `www.v.example/a`; `v.example/kit/` does not cover `www.v.example/`.
pub fn covers_expression(covering: &str, covered: &str) -> bool {
    let url = CanonicalUrl::parse(["http://", covered].concat().as_bytes());
    url.is_ok_and(|url| url.get_expressions().iter().any(|expression| expression == covering))
}

impl CanonicalUrl {
    /// Returns whether an exception for `exception` cancels an entry for `entry`. Both are expressions of this URL.
    ///
    /// It does if the entry covers the exception, and the exception matches the path both as the browser requests it
    /// and as it is after decoding. A server may read `/kit/..%2Fallowed/` in either way.
    pub fn is_entry_cancelled(&self, entry: &str, exception: &str) -> bool {
        self.matches_both_readings(exception) && covers_expression(entry, exception)
    }

    fn matches_both_readings(&self, expression: &str) -> bool {
        let Some(requested_directory) = &self.requested_directory else { return true };
        let path = expression.trim_start_matches(|character| character != '/');
        path.ends_with('/') && requested_directory.starts_with(path) && self.path_and_query().starts_with(path)
    }
}
