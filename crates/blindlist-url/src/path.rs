//! Canonical form of the path and the query.

use crate::components::{is_slash, split_before};
use crate::percent;

/// Appends the canonical form of `input`, which is empty or starts with a slash or `?`. Returns the offset in `output`
/// at which the path ends.
pub(crate) fn append_path_and_query(output: &mut String, input: &[u8]) -> usize {
    // A browser resolves dot segments before anything is decoded: it opens `/a%2Fb/../c` and `/a%3F/../c` as `/c`.
    let (path, query) = split_before(input, |byte| byte == b'?');
    let mut resolved = resolve_dot_segments(path);
    resolved.extend_from_slice(query);

    let decoded = percent::decode_repeatedly(&resolved);
    let (path, query) = split_before(&decoded, |byte| byte == b'?');
    let mut path = if decoded.len() == resolved.len() { path.to_vec() } else { resolve_dot_segments(path) };
    path.dedup_by(|byte, previous| *byte == b'/' && *previous == b'/');

    percent::append_encoded(output, &path);
    let path_end = output.len();
    percent::append_encoded(output, query);
    path_end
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
