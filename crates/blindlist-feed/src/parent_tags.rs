//! Short hashes of the hosts and directories that cover an entry, which the entry's own hash does not show.

use blindlist_url::{CanonicalUrl, hash_expression};
use serde::{Deserialize, Serialize};

/// The start of a SHA-256. One of 16 million tags equals that of another host with a probability of 1 in 70,000.
type Tag = [u8; 5];

/// One tag for each host, and for each directory other than `/`, among the wider expressions of an entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParentTags(Box<[Tag]>);

impl ParentTags {
    /// Returns the tags of the entry of `url`. A whole domain of two labels has none.
    pub fn from_entry(url: &CanonicalUrl) -> Self {
        let mut expressions = url.get_expressions();
        expressions.retain(|expression| expression.ends_with('/') && expression != url.as_entry_expression());
        Self::from_expressions(&expressions)
    }

    /// Returns the tags that every entry has which one of `expressions` covers.
    pub fn from_expressions(expressions: &[String]) -> Self {
        let parts = expressions.iter().filter_map(|expression| Some(expression.split_at(expression.find('/')?)));
        let mut parts: Vec<_> = parts.flat_map(<[_; 2]>::from).filter(|part| *part != "/").collect();
        parts.sort_unstable();
        parts.dedup();
        let compute_tag = |part| *hash_expression(part).first_chunk().expect("a hash has 32 bytes");
        Self(parts.into_iter().map(compute_tag).collect())
    }

    /// Returns whether there is no tag.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `self` has every tag of `other`.
    pub fn contains_tags(&self, other: &Self) -> bool {
        other.0.iter().all(|tag| self.0.contains(tag))
    }
}
