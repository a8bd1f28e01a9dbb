//! Canonical form of the path and the query.

use crate::components::{is_slash, split_before};
use crate::percent;

/// The number of directories, after `/`, whose entries cover the paths below them.
pub(crate) const MAX_DIRECTORY_DEPTH: usize = 3;

/// The result of [`append_path_and_query`].
pub(crate) struct PathLayout {
    /// The offset in the output at which the path ends.
    pub path_end: usize,
    /// The canonical forms of the requested path and of its directories, if decoding changed its structure, and the same
    /// for the path that a server reaches through dot segments after an encoded `?`, also with the query.
    ///
    /// The browser requests `/kit/%252e%252e/x` from the directory `/kit/`, but the canonical form is `/x`.
    pub requested_paths: Vec<String>,
    /// If decoding changed the path's structure: the deepest of its first directories that precedes the change.
    pub requested_directory: Option<String>,
}

/// Appends the canonical form of `input`, which is empty or starts with a slash or `?`.
pub(crate) fn append_path_and_query(output: &mut String, input: &[u8]) -> PathLayout {
    // A browser resolves dot segments before anything is decoded: it opens `/a%2Fb/../c` and `/a%3F/../c` as `/c`.
    let (path, query) = split_before(input, |byte| byte == b'?');
    let requested_path = resolve_dot_segments(path);
    let DecodedPath { path_end, is_restructured } = append_decoded_path(output, &requested_path);
    let query_start = output.len();
    percent::append_encoded(output, &percent::decode_repeatedly(query));
    let mut requested_paths = Vec::new();
    if is_restructured {
        requested_paths = canonicalize_prefixes(&requested_path);
        let decoded = percent::decode_repeatedly(&requested_path);
        let server_path = resolve_dot_segments(&decoded);
        if decoded.contains(&b'?') && server_path != *decoded {
            requested_paths.extend(canonicalize_prefixes(&server_path));
            requested_paths.extend(requested_paths.last().map(|path| [path, &output[query_start..]].concat()));
        }
    }
    let requested_directory = is_restructured.then(|| find_unchanged_directory(&requested_path));
    PathLayout { path_end, requested_paths, requested_directory }
}

/// Returns the canonical form of the deepest of the first directories of `requested_path` whose structure decoding keeps.
fn find_unchanged_directory(requested_path: &[u8]) -> String {
    // The canonical path ends at an encoded `?`, but a server also resolves the dot segments after that.
    let mut server_path = String::new();
    append_segments(&mut server_path, &resolve_dot_segments(&percent::decode_repeatedly(requested_path)));
    let is_directory_end = |&end: &usize| requested_path[end - 1] == b'/' && requested_path[end - 2] != b'/';
    let ends = (2..=requested_path.len()).filter(is_directory_end).take(MAX_DIRECTORY_DEPTH);
    let directories = ends.map_while(|end| {
        let mut path = String::new();
        let is_restructured = append_decoded_path(&mut path, &requested_path[..end]).is_restructured;
        (!is_restructured && server_path.starts_with(&path)).then_some(path)
    });
    directories.last().unwrap_or_else(|| "/".to_owned())
}

struct DecodedPath {
    path_end: usize,
    /// Whether decoding produced a dot segment, a backslash or a `?`.
    is_restructured: bool,
}

/// Appends the canonical form of `requested_path`, in which an encoded `?` starts the query.
fn append_decoded_path(output: &mut String, requested_path: &[u8]) -> DecodedPath {
    let decoded = percent::decode_repeatedly(requested_path);
    if decoded.len() == requested_path.len() {
        append_segments(output, requested_path);
        return DecodedPath { path_end: output.len(), is_restructured: false };
    }
    let (path, query) = split_before(&decoded, |byte| byte == b'?');
    let resolved = resolve_dot_segments(path);
    append_segments(output, &resolved);
    let path_end = output.len();
    percent::append_encoded(output, query);
    DecodedPath { path_end, is_restructured: resolved != *decoded }
}

/// Appends `path`, which starts with `/`, with repeated slashes merged.
fn append_segments(output: &mut String, path: &[u8]) {
    output.push('/');
    for segment in path.split_inclusive(|&byte| byte == b'/').filter(|segment| *segment != b"/") {
        percent::append_encoded(output, segment);
    }
}

/// Returns the paths that list entries for the first directories of `requested_path`, and for the whole of it, store.
fn canonicalize_prefixes(requested_path: &[u8]) -> Vec<String> {
    let canonicalize_prefix = |prefix| {
        let mut path = String::new();
        append_decoded_path(&mut path, prefix);
        path
    };
    let (mut paths, mut has_query) = (Vec::new(), false);
    for end in (2..requested_path.len()).filter(|&end| requested_path[end - 1] == b'/') {
        // Repeated slashes are merged, except after an encoded `?`.
        if paths.len() < MAX_DIRECTORY_DEPTH && (has_query || requested_path[end - 2] != b'/') {
            let path = canonicalize_prefix(&requested_path[..end]);
            has_query = path.contains('?');
            paths.push(path);
        }
    }
    paths.push(canonicalize_prefix(requested_path));
    paths
}

/// Resolves `.` and `..` and replaces backslashes. The result starts with `/`.
fn resolve_dot_segments(path: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(path.len() + 1);
    let mut ends_in_dot_segment = false;
    for segment in path.split(|&byte| is_slash(byte)).skip(1) {
        let dot_count = count_segment_dots(segment);
        ends_in_dot_segment = matches!(dot_count, Some(1 | 2));
        if dot_count == Some(2) {
            output.truncate(output.iter().rposition(|&byte| byte == b'/').unwrap_or(0));
        } else if !ends_in_dot_segment {
            output.push(b'/');
            output.extend_from_slice(segment);
        }
    }
    if ends_in_dot_segment || output.is_empty() {
        output.push(b'/');
    }
    output
}

/// Returns the number of dots in `segment` if it consists only of `.` and `%2E`.
fn count_segment_dots(mut segment: &[u8]) -> Option<usize> {
    let mut dot_count = 0;
    while let [b'.', remainder @ ..] | [b'%', b'2', b'e' | b'E', remainder @ ..] = segment {
        dot_count += 1;
        segment = remainder;
    }
    segment.is_empty().then_some(dot_count)
}
