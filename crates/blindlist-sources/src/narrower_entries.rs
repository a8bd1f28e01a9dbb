//! Finds the entries below a host or directory in the text of feeds, since the list itself has only hashes.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::Path;

use blindlist_feed::{parse_location, read_url_lines};
use blindlist_url::CanonicalUrl;

/// What surrounds an entry in any format. An entry may itself contain the characters of the later sets.
const DELIMITER_SETS: [&str; 3] = ["\"", "\" \t|^", "\" \t|^,;$'"];
/// The lines between two reports of progress.
const PROGRESS_INTERVAL: u64 = 1024;

/// Returns the expressions in the file at `path` that one of `parents` covers. Not all of them need be entries.
pub(crate) fn search_file(
    path: &Path,
    parents: &[CanonicalUrl],
    report_progress: &dyn Fn(u64),
) -> io::Result<BTreeSet<String>> {
    // A label is the same in a defanged name.
    let labels: Vec<_> =
        parents.iter().filter_map(|url| url.host().split('.').max_by_key(|label| label.len())).collect();
    let is_covered = |url: &CanonicalUrl| {
        url.get_expressions()
            .iter()
            .any(|expression| parents.iter().any(|parent| parent.as_entry_expression() == expression))
    };
    let mut expressions = BTreeSet::new();
    for (index, line) in (0..).zip(read_url_lines(File::open(path)?)?) {
        if index % PROGRESS_INTERVAL == 0 {
            report_progress(index);
        }
        let line = String::from_utf8_lossy(&line?).replace("\\/", "/");
        let lowercase = line.to_ascii_lowercase();
        if !line.is_ascii() || labels.iter().any(|label| lowercase.contains(label)) {
            let words =
                DELIMITER_SETS.iter().flat_map(|delimiters| line.split(|character| delimiters.contains(character)));
            let urls = words.flat_map(parse_location).map(|location| location.url);
            expressions.extend(urls.filter(is_covered).map(|url| url.get_entry_expression()));
        }
    }
    Ok(expressions)
}
