//! What the end of a file shows about a truncation.

use super::*;

#[test]
fn end_marker_or_matching_trailer_proves_completeness() {
    for (content, expected) in [
        ("a.test\nb.test\n# END 2 entries", true),
        ("a.test\n10.0.0.0/8\n# Number of entries: 2\r\n\r\n", true),
        ("a.test\nb.test\nhttps://c.test/maps/48.1,11.5\n# Number of entries: 3\n", true),
        ("[\"a.test\"]", true),
        ("a.test\nb.test\n", false),
        ("a.test\nb.test\n# Number of entries: 25\n", false),
        ("a.test\nb.test\n# Section 2\n", false),
        ("a.test\nb.test\n# 2\n", false),
    ] {
        let ending = &import_list(content).files[0].ending;
        assert_eq!(ending.has_trailer || ending.is_json_document, expected, "content={content:?}");
        assert_eq!((ending.ends_with_newline, &ending.unterminated_line), (content.ends_with('\n'), &None));
    }
    let ending = &import_list(compress_gzip(b"a.test")).files[0].ending;
    assert_eq!((ending.has_trailer, ending.unterminated_line.as_ref().map(|line| line.line)), (false, Some(1)));
    assert_eq!(import_list("{\"url\":\"a.test\"}").files[0].ending.unterminated_line, None);
    assert_eq!(import_list("# END 0 entries\n").changes, []);
    assert!(matches!(get_refusal("# Number of entries: 25\n"), RefusalReason::Empty));
}

#[test]
fn exclusive_hash_needs_an_entry_that_no_terminated_line_has() {
    for (files, expected) in [
        (&["a.test\nb.test"][..], &["b.test/"][..]),
        (&["a.test\n0.0.0.0 a.test b.test c.test"], &["b.test/", "c.test/"]),
        (&["||a.test/x"], &["a.test/x", "a.test/x/"]),
        (&["||a.test^\n@@||www.a.test"], &["www.a.test/"]),
        (&["b.test", "b.test"], &["b.test/"]),
        (&["b.test", "b.test\n"], &[]),
        (&["b.test\nb.test"], &[]),
        (&["a.test\nb.test\nhttps:"], &[]),
        (&["a.test\n# comm"], &[]),
    ] {
        let readers = files.iter().map(|file| ("feed", file.as_bytes()));
        let import = import_readers(readers, &create_options(ImportMode::Replace), &|_| {});
        let line = import.unwrap().files.remove(0).ending.unterminated_line.unwrap();
        assert!(
            line.exclusive_hashes.into_iter().eq(expected.iter().map(|text| hash_expression(text))),
            "files={files:?}"
        );
    }
}

#[test]
fn last_entry_is_one_that_no_line_cancels() {
    let import = import_list("||a.test^\n||b.test^\n||c.test^\n@@||c.test^\n");
    assert_eq!(import.files[0].ending.last_entry, Some(hash_expression("b.test/")));
}

#[test]
fn known_feed_truncated_at_any_offset_shows_it_and_lists_no_partial_line() {
    let exports = ["threatfox-csv-first-row-domain.csv", "csv-dst-ip.csv"];
    let exports = exports.map(|name| std::fs::read_to_string(get_case_path("tables").join(name)).unwrap());
    let other_feeds = read_sample_feeds().into_iter().map(|(_, feed)| feed).filter(|feed| feed.len() < 2000);
    let multiline_csv = "note,url\n,b.test\n\"x\ny\",https://a.test/forms/1\n".to_owned();
    for feed in other_feeds.chain(exports.clone()).chain([multiline_csv]) {
        let complete_hashes = get_hashes(&import_list(&feed));
        let mut terminated_hashes = complete_hashes.clone();
        for length in 0..feed.len() {
            let Ok(import) = import_with_settings(&feed.as_bytes()[..length], "") else { continue };
            let (ending, mut hashes) = (&import.files[0].ending, get_hashes(&import));
            if ending.has_trailer || ending.is_json_document || (exports.contains(&feed) && !ending.lacks_trailer) {
                assert_eq!(hashes, complete_hashes, "length={length} {feed}");
            }
            match &ending.unterminated_line {
                // An exception further down may cancel some of these.
                None if feed.as_bytes()[length - 1].is_ascii_whitespace() => terminated_hashes.extend(&hashes),
                line => hashes.retain(|hash| line.iter().all(|line| !line.exclusive_hashes.contains(hash))),
            }
            assert!(hashes.is_subset(&terminated_hashes), "length={length} {feed}");
        }
    }
}

#[test]
fn list_that_ends_inside_a_disabled_block_is_refused() {
    let refusal = get_refusal("||a.test^\n!#if false\n||b.test^\n#!endif\n||c.test^\n");
    assert!(matches!(refusal, RefusalReason::UnclosedDirective), "{refusal}");
}

#[test]
fn list_of_only_unsupported_entries_is_not_empty() {
    let options = ImportOptions { allow_empty: true, ..create_options(ImportMode::Replace) };
    for (content, is_empty) in [("||a.test^$script\n", false), ("10.0.0.0/8\n", false), ("@@||a.test^\n", true)] {
        assert_eq!(import_readers([("feed", content.as_bytes())], &options, &|_| {}).is_ok(), is_empty, "{content}");
    }
}
