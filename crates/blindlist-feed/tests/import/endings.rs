//! What the end of a file shows about a truncation.

use blindlist_feed::Completeness::*;

use super::*;

#[test]
fn end_marker_or_matching_trailer_proves_completeness() {
    for (content, expected) in [
        ("a.test\nb.test\n# END 2 entries", Complete),
        ("a.test\n10.0.0.0/8\n# Number of entries: 2\r\n\r\n", Complete),
        ("[\"a.test\"]", Complete),
        ("a.test\nb.test\n", Unknown),
        ("a.test\nb.test\n# Number of entries: 25\n", Unknown),
        ("a.test\nb.test\n# Section 2\n", Unknown),
        ("a.test\nb.test\n# 2\n", Unknown),
    ] {
        let file = &import_list(content).files[0];
        assert_eq!((file.completeness, file.unterminated_line), (expected, None), "content={content:?}");
    }
    assert_eq!(import_list(compress_gzip(b"a.test")).files[0].completeness, Complete);
    assert_eq!(import_list("# END 0 entries\n").changes, []);
    assert!(matches!(get_refusal("# Number of entries: 25\n"), RefusalReason::Empty));
}

#[test]
fn exclusive_hash_needs_an_entry_that_no_terminated_line_has() {
    for (files, expected) in [
        (&["a.test\nb.test"][..], Some("b.test/")),
        (&["0.0.0.0 a.test b.test"], Some("b.test/")),
        (&["b.test", "b.test"], Some("b.test/")),
        (&["b.test", "b.test\n"], None),
        (&["b.test\nb.test"], None),
        (&["a.test\nb.test\nhttps:"], None),
        (&["a.test\n# comm"], None),
    ] {
        let readers = files.iter().map(|file| ("feed", file.as_bytes()));
        let import = import_readers(readers, &create_options(ImportMode::Replace), &|_| {});
        let line = import.unwrap().files[0].unterminated_line.unwrap();
        assert_eq!(line.exclusive_hash, expected.map(hash_expression), "files={files:?}");
    }
}
