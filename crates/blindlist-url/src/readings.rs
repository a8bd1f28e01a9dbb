//! Paths that servers read differently. An entry lists a URL if it covers any reading, and an exception clears it only
//! if it covers all of them.

use std::borrow::Cow;

use crate::components::{is_slash, split_before};
use crate::path::{MAX_DIRECTORY_DEPTH, canonicalize_prefixes, resolve_dot_segments};
use crate::{fragment, percent};

/// The number of results of [`iter_served_paths`].
pub(crate) const SERVER_READING_COUNT: usize = 3;

/// The readings of a path other than its canonical form.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Readings {
    /// Whether decoding produces a dot segment, a backslash or a `?`.
    pub is_restructured: bool,
    /// The canonical form of the deepest of the first directories that no reading leaves.
    pub common_directory: String,
    texts: Vec<String>,
    /// For each path, the index of a text and the length of its prefix. Long paths share their memory that way.
    paths: Vec<(usize, usize)>,
}

impl Readings {
    pub fn new(requested_path: &[u8], is_restructured: bool) -> Self {
        let common_directory = find_common_directory(requested_path);
        Self { is_restructured, common_directory, texts: Vec::new(), paths: Vec::new() }
    }

    /// Adds the paths of the entries that cover `requested_path`, or a page that a server serves for it.
    ///
    /// The browser requests `/kit/%252e%252e/x` from the directory `/kit/`, but `canonical_path` is `/x`.
    pub fn add_paths(&mut self, requested_path: &[u8], canonical_path: &str, query: &str, fragment: &[u8]) {
        canonicalize_prefixes(requested_path).iter().rev().for_each(|path| self.add_path(path));
        let mut previous_path = requested_path.to_vec();
        for served_path in iter_served_paths(requested_path) {
            if served_path == previous_path {
                continue;
            }
            let paths = canonicalize_prefixes(&served_path);
            let page = paths.last().expect("the prefixes end with the whole path");
            self.add_path(&[page, query].concat());
            if page.ends_with('/') && !page.contains('?') && page != canonical_path {
                let mut text = page.clone();
                fragment::append_fragment(&mut text, fragment);
                for prefix in fragment::list_prefixes(&text[page.len()..]) {
                    self.add_path(&text[..page.len() + prefix.len()]);
                }
            }
            paths.iter().rev().for_each(|path| self.add_path(path));
            previous_path = served_path;
        }
    }

    /// Returns whether any reading has other expressions than `canonical_path`, or leaves one of its directories.
    pub fn differs_from(&self, canonical_path: &str) -> bool {
        let directory = canonical_path.match_indices('/').take(MAX_DIRECTORY_DEPTH + 1).last();
        self.is_restructured || directory.is_some_and(|(index, _)| canonical_path[..=index] != self.common_directory)
    }

    /// Returns the paths, each with its query or fragment. They may repeat.
    pub fn iter_paths(&self) -> impl Iterator<Item = &str> {
        self.paths.iter().map(|&(index, length)| &self.texts[index][..length])
    }

    pub fn get_size(&self) -> usize {
        self.common_directory.len() + self.texts.iter().map(String::len).sum::<usize>()
    }

    fn add_path(&mut self, path: &str) {
        let index = self.texts.iter().position(|text| text.starts_with(path)).unwrap_or_else(|| {
            self.texts.push(path.to_owned());
            self.texts.len() - 1
        });
        self.paths.push((index, path.len()));
    }
}

/// Returns the path of the page that each kind of server serves for `requested_path`, as a link to that page spells it.
fn iter_served_paths(requested_path: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let decoded = percent::decode_once(requested_path);
    let paths: [_; SERVER_READING_COUNT] = [
        // nginx and Apache.
        merge_and_resolve(&decoded, |byte| byte == b'/'),
        // A server on Windows.
        merge_and_resolve(&decoded, is_slash),
        // A chain of decoders. The canonical form differs in that it ends at an encoded `?`.
        resolve_dot_segments(&percent::decode_repeatedly(requested_path)),
    ];
    paths.into_iter().map(|path| {
        let mut link = Vec::with_capacity(path.len());
        for byte in path {
            match byte {
                b'%' => link.extend(b"%25"),
                b'?' => link.extend(b"%3F"),
                b'\\' => link.extend(b"%5C"),
                _ => link.push(byte),
            }
        }
        link
    })
}

/// Drops the empty segments of the decoded `path`, and then resolves `.` and `..`.
fn merge_and_resolve(path: &[u8], is_separator: impl Fn(u8) -> bool) -> Vec<u8> {
    let mut output = Vec::with_capacity(path.len());
    let mut is_directory = true;
    for segment in path.split(|&byte| is_separator(byte)) {
        is_directory = matches!(segment, b"" | b"." | b"..");
        if segment == b".." {
            output.truncate(output.iter().rposition(|&byte| byte == b'/').unwrap_or(0));
        } else if !is_directory {
            output.push(b'/');
            output.extend_from_slice(segment);
        }
    }
    if is_directory {
        output.push(b'/');
    }
    output
}

/// Bounds all readings at once: a segment descends only if it does so for every server, and ascends as far as for any.
/// That includes servlet containers, which ignore what follows a `;`.
fn find_common_directory(requested_path: &[u8]) -> String {
    let (mut directories, mut depth, mut is_unambiguous) = (Vec::<Cow<[u8]>>::new(), 0_usize, true);
    for segment in requested_path.split_inclusive(|&byte| byte == b'/').filter(|segment| *segment != b"/") {
        let name = segment.strip_suffix(b"/").unwrap_or(segment);
        let decoded = percent::decode_repeatedly(name);
        let mut parts = decoded.split(|&byte| is_slash(byte)).map(|part| split_before(part, |byte| byte == b';').0);
        let parent_count = parts.clone().filter(|part| *part == b"..").count();
        let is_descent = parent_count == 0 && !matches!(parts.next(), Some(b"" | b"."));
        depth = (depth + usize::from(is_descent)).saturating_sub(parent_count);
        directories.truncate(depth);
        is_unambiguous &= is_descent
            && depth <= MAX_DIRECTORY_DEPTH
            && segment.ends_with(b"/")
            && !decoded.iter().any(|&byte| is_slash(byte) || byte == b'?')
            && *decoded == *percent::decode_once(name);
        if is_unambiguous {
            directories.push(decoded);
        }
    }
    let mut path = "/".to_owned();
    for directory in directories {
        percent::append_encoded(&mut path, &directory);
        path.push('/');
    }
    path
}
