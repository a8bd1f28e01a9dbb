//! URL canonicalisation and expressions, following Safe Browsing v4 ("URLs and Hashing").
//!
//! A URL is split into components the way a browser splits it, and only then percent-decoded, so the canonical host is
//! always the host that a browser would open. Beyond those rules, the fragment of a host or directory is part of its
//! entry expression, so that an entry for one route of a shared application does not list the others.
//!
//! ```
//! use blindlist_url::CanonicalUrl;
//!
//! let url = CanonicalUrl::parse(b"HTTPS://user@WWW.Shop.example:8443/a/../%62#top")?;
//! assert_eq!(url.as_str(), "https://www.shop.example/b");
//! assert_eq!(url.get_expressions(), ["www.shop.example/b", "www.shop.example/", "shop.example/b", "shop.example/"]);
//! # Ok::<(), blindlist_url::UrlError>(())
//! ```

#![forbid(unsafe_code)]

mod components;
mod coverage;
mod fragment;
mod hash;
mod host;
mod path;
mod percent;
mod readings;
mod target;

use std::fmt;

use components::Components;
pub use coverage::covers_expression;
pub use hash::hash_expression;
use host::HostKind;
use path::{MAX_DIRECTORY_DEPTH, PathLayout};
use readings::{Readings, SERVER_READING_COUNT};
pub use target::{CheckTarget, UrlDefect};

/// Maximum input length in bytes. Chromium opens no longer URL, so padding cannot hide a link from a check.
pub const MAX_URL_BYTES: usize = 2 * 1024 * 1024;

/// Maximum number of expressions of a URL without a fragment, whose path has the same structure after decoding:
/// 5 hosts times 6 paths.
pub const MAX_EXPRESSION_COUNT: usize = MAX_SUFFIX_LABEL_COUNT * (MAX_DIRECTORY_DEPTH + 3);

/// Maximum number of further expressions if decoding restructures the path: 5 hosts times 4 paths as requested, and for
/// each of 3 servers' readings 5 paths and 6 prefixes of the fragment.
pub const MAX_EXTRA_EXPRESSION_COUNT: usize = MAX_SUFFIX_LABEL_COUNT * (MAX_DIRECTORY_DEPTH + 1)
    + SERVER_READING_COUNT * (MAX_SUFFIX_LABEL_COUNT * (MAX_DIRECTORY_DEPTH + 2) + MAX_FRAGMENT_EXPRESSION_COUNT);

/// Maximum number of further expressions of a directory with a fragment: 5 hosts times 6 prefixes of the fragment.
pub const MAX_FRAGMENT_EXPRESSION_COUNT: usize = MAX_SUFFIX_LABEL_COUNT * (fragment::MAX_SEGMENT_DEPTH + 2);

const MAX_SUFFIX_LABEL_COUNT: usize = 5;
const DEFAULT_SCHEME: &[u8] = b"http";

/// The reason why an input has no canonical form. No variant contains the input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UrlError {
    /// The input names no host (`mailto:`, `data:`, `http://`). It has no expressions and cannot be listed.
    #[error("URL has no host")]
    NoHost,
    /// The input is longer than [`MAX_URL_BYTES`].
    #[error("URL length {length} exceeds the limit of {MAX_URL_BYTES} bytes")]
    TooLong {
        /// Input length in bytes.
        length: usize,
    },
}

/// A URL in canonical form: printable ASCII, with a scheme, a host and a path. `Debug` omits the text.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct CanonicalUrl {
    text: String,
    host_start: usize,
    path_start: usize,
    /// Offset of the `?`, or `query_end` if there is no query.
    path_end: usize,
    /// Offset of the `#`, or the length of `text` if it has no fragment. Only a directory keeps its fragment.
    query_end: usize,
    host_kind: HostKind,
    /// See [`PathLayout::readings`].
    readings: Option<Box<Readings>>,
}

impl CanonicalUrl {
    /// Canonicalises `input`, which need not be UTF-8 or have a scheme, in time linear in its length.
    ///
    /// Nearly any text has a canonical form. [`CheckTarget`] also determines whether the text is one URL.
    pub fn parse(input: &[u8]) -> Result<Self, UrlError> {
        if input.len() > MAX_URL_BYTES {
            return Err(UrlError::TooLong { length: input.len() });
        }
        let input = components::remove_ignored_bytes(input);
        Components::split(&input).ok().as_ref().and_then(Self::from_components).ok_or(UrlError::NoHost)
    }

    /// Returns `None` if the host is empty.
    fn from_components(components: &Components) -> Option<Self> {
        let mut text =
            String::with_capacity("https:///".len() + components.host.len() + components.path_and_query.len());
        text.extend(
            components.scheme.unwrap_or(DEFAULT_SCHEME).iter().map(|byte| char::from(byte.to_ascii_lowercase())),
        );
        text.push_str("://");
        let host_start = text.len();
        let host_kind = host::append_host(&mut text, components.host)?;
        let path_start = text.len();
        let PathLayout { path_end, readings } =
            path::append_path_and_query(&mut text, components.path_and_query, components.fragment);
        let query_end = text.len();
        if !components.fragment.is_empty() && text[..path_end].ends_with('/') {
            fragment::append_fragment(&mut text, components.fragment);
        }
        Some(Self { text, host_start, path_start, path_end, query_end, host_kind, readings })
    }

    /// Returns the canonical form, with the scheme and without the fragment.
    pub fn as_str(&self) -> &str {
        &self.text[..self.query_end]
    }

    /// Returns the length in bytes of the canonical form and the fragment.
    pub fn get_size(&self) -> usize {
        self.text.len()
    }

    /// Returns the number of bytes of text that this URL holds, with the other readings of its path.
    pub fn get_memory_size(&self) -> usize {
        self.text.len() + self.readings.as_ref().map_or(0, |readings| readings.get_size())
    }

    /// Returns whether the entry of this URL is a host or a directory, which covers other paths.
    pub fn is_directory(&self) -> bool {
        self.path_end == self.text.len() && self.text.ends_with('/')
    }

    /// Returns whether the entry of this URL is its whole host.
    pub fn is_whole_host(&self) -> bool {
        self.path_start + 1 == self.text.len()
    }

    /// Returns the canonical host. An IPv6 address is in brackets.
    pub fn host(&self) -> &str {
        &self.text[self.host_start..self.path_start]
    }

    /// Returns the path, which starts with `/`, followed by the query if there is one.
    pub fn path_and_query(&self) -> &str {
        &self.text[self.path_start..self.query_end]
    }

    /// Returns whether the host is an IPv4 or IPv6 address.
    pub fn has_ip_host(&self) -> bool {
        self.host_kind == HostKind::IpAddress
    }

    /// Returns whether the host is among the host suffixes of its subdomains.
    pub fn covers_subdomains(&self) -> bool {
        self.host().split('.').count() <= MAX_SUFFIX_LABEL_COUNT
    }

    /// Returns whether the path is a directory that is among the path prefixes of the URLs below it.
    pub fn covers_subpaths(&self) -> bool {
        self.is_directory() && self.path_and_query().matches('/').count() <= MAX_DIRECTORY_DEPTH + 1
    }

    /// Returns the most specific expression without allocating.
    pub fn as_entry_expression(&self) -> &str {
        let has_query = self.path_end < self.query_end;
        &self.text[self.host_start..if has_query { self.query_end } else { self.text.len() }]
    }

    /// Returns the most specific expression, which is the one that a list entry for this URL stores.
    pub fn get_entry_expression(&self) -> String {
        self.as_entry_expression().to_owned()
    }

    /// Returns the distinct expressions, by descending host length. For each host the entry's path is first, and
    /// the others follow by descending length. The URL is listed if any of them is a list entry.
    pub fn get_expressions(&self) -> Vec<String> {
        let (hosts, paths) = (self.get_host_suffixes(), self.get_paths_with_fragments());
        let mut expressions = Vec::with_capacity(hosts.len() * paths.len());
        for host in hosts {
            expressions.extend(paths.iter().map(|&(path, fragment)| [host, path, fragment].concat()));
        }
        expressions
    }

    /// Returns the length of [`get_expressions`](Self::get_expressions) without building them.
    pub fn count_expressions(&self) -> usize {
        self.get_host_suffixes().len() * self.get_paths_with_fragments().len()
    }

    /// Returns the element at `index` of [`get_expressions`](Self::get_expressions) without building the others.
    pub fn get_expression(&self, index: usize) -> Option<String> {
        let paths = self.get_paths_with_fragments();
        let (path, fragment) = paths[index % paths.len()];
        Some([*self.get_host_suffixes().get(index / paths.len())?, path, fragment].concat())
    }

    /// A query does not separate a directory from its fragment: `/?from=mail#/login` is the page `/#/login`.
    fn get_paths_with_fragments(&self) -> Vec<(&str, &str)> {
        let mut paths: Vec<_> = self.get_path_prefixes().into_iter().map(|path| (path, "")).collect();
        if self.query_end < self.text.len() {
            let (directory, index) =
                (&self.text[self.path_start..self.path_end], usize::from(self.path_end < self.query_end));
            let fragments = fragment::list_prefixes(&self.text[self.query_end..]);
            paths.splice(index..index, fragments.into_iter().map(|fragment| (directory, fragment)));
        }
        paths
    }

    fn get_host_suffixes(&self) -> Vec<&str> {
        let host = self.host();
        let mut suffixes = Vec::with_capacity(MAX_SUFFIX_LABEL_COUNT);
        if !self.has_ip_host() {
            let separators = host.rmatch_indices('.').take(MAX_SUFFIX_LABEL_COUNT).skip(1);
            suffixes.extend(separators.map(|(index, _)| &host[index + 1..]));
        }
        suffixes.push(host);
        suffixes.reverse();
        suffixes
    }

    fn get_path_prefixes(&self) -> Vec<&str> {
        let path = &self.text[self.path_start..self.path_end];
        let mut prefixes = Vec::with_capacity(MAX_DIRECTORY_DEPTH + 3);
        prefixes.extend(path.match_indices('/').take(MAX_DIRECTORY_DEPTH + 1).map(|(index, _)| &path[..=index]));
        prefixes.extend([path, self.path_and_query()]);
        prefixes.dedup();
        prefixes.reverse();
        for path in self.readings.iter().flat_map(|readings| readings.iter_paths()) {
            if !prefixes.contains(&path) {
                // The entry expression stays first.
                let index = 1 + prefixes[1..].partition_point(|prefix| prefix.len() >= path.len());
                prefixes.insert(index, path);
            }
        }
        prefixes
    }
}

impl fmt::Debug for CanonicalUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CanonicalUrl").finish_non_exhaustive()
    }
}
