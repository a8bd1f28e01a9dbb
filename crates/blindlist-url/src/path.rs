//! Canonical form of the path and the query.

use crate::components::{contains_byte, is_slash, split_before};
use crate::percent;
use crate::readings::Readings;

/// The number of directories, after `/`, whose entries cover the paths below them.
pub(crate) const MAX_DIRECTORY_DEPTH: usize = 3;

/// The result of [`append_path_and_query`].
pub(crate) struct PathLayout {
    /// The offset in the output at which the path ends.
    pub path_end: usize,
    /// `None` if servers cannot disagree about the path.
    pub readings: Option<Box<Readings>>,
}

/// Appends the canonical form of `input`, which is empty or starts with a slash or `?`, and is followed by `fragment`.
pub(crate) fn append_path_and_query(output: &mut String, input: &[u8], fragment: &[u8]) -> PathLayout {
    // A browser resolves dot segments before anything is decoded: it opens `/a%2Fb/../c` and `/a%3F/../c` as `/c`.
    let (path, query) = split_before(input, |byte| byte == b'?');
    let requested_path = resolve_dot_segments(path);
    let path_start = output.len();
    let DecodedPath { path_end, is_restructured } = append_decoded_path(output, &requested_path);
    let query_start = output.len();
    percent::append_encoded(output, &percent::decode_repeatedly(query));
    let readings = contains_byte(path, |byte| matches!(byte, b'%' | b';')).then(|| {
        let mut readings = Box::new(Readings::new(&requested_path, is_restructured));
        if is_restructured {
            readings.add_paths(&requested_path, &output[path_start..path_end], &output[query_start..], fragment);
        }
        readings
    });
    PathLayout { path_end, readings: readings.filter(|readings| readings.differs_from(&output[path_start..path_end])) }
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
pub(crate) fn canonicalize_prefixes(requested_path: &[u8]) -> Vec<String> {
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
pub(crate) fn resolve_dot_segments(path: &[u8]) -> Vec<u8> {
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
