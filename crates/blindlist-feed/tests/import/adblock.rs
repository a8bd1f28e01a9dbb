//! Adblock rules and their exceptions.

use blindlist_feed::SkipReason::*;

use super::*;

#[test]
fn rule_that_blocks_navigations_lists_its_host_or_url() {
    for (rule, expression) in [
        ("||a.test", "a.test/"),
        ("||a.test.^", "a.test/"),
        ("[Adblock Plus]\n192.0.2.1", "192.0.2.1/"),
        ("||a.test/", "a.test/"),
        ("||*.a.test^|", "a.test/"),
        ("||a.test^$IMPORTANT", "a.test/"),
        ("||a.test^$script,document,reason=malware", "a.test/"),
        ("||a.test/kit/*$doc", "a.test/kit/"),
        ("||a.test/kit/^$all", "a.test/kit/"),
        ("||a.test/?id=1^$all", "a.test/?id=1"),
        ("||a.test^$all,domain=~b.test|~xa.test", "a.test/"),
        ("|https://a.test/x.exe|", "a.test/x.exe"),
    ] {
        assert_expressions(&import_list(rule), &[expression]);
    }
}

#[test]
fn rule_for_a_path_also_lists_the_directory_of_that_name() {
    for (rule, page) in [
        ("||a.test/view/x^$all", "a.test/view/x"),
        ("||a.test/x", "a.test/x"),
        ("||a.test/x*", "a.test/x"),
        ("||a.test/$name^$all", "a.test/$name"),
        ("||192.0.2.1:8080/x^$all", "192.0.2.1/x"),
    ] {
        let import = import_list(rule);
        assert_expressions(&import, &[page, &format!("{page}/")]);
        assert_eq!(import.skipped, []);
    }
    let import = import_list("||a.test/1/2/3/4^");
    assert_expressions(&import, &["a.test/1/2/3/4", "a.test/1/2/3/4/"]);
    assert_eq!(get_skipped_lines(&import), [(1, WildcardTooDeep)]);
}

#[test]
fn asterisk_within_a_rule_lists_the_literal_url_and_is_reported() {
    for expression in ["a.test/?i=*ID*&u=9", "a.test/?i=*ID*", "a.test/web/*/x/"] {
        let import = import_list(format!("||{expression}^$all"));
        assert_expressions(&import, &[expression]);
        assert_eq!(get_skipped_lines(&import), [(1, LiteralWildcard)]);
    }
}

#[test]
fn exception_is_returned_if_only_its_own_file_covers_it() {
    for (files, expected) in [
        (&["||a.test^\n@@|www.a.test|\n"][..], &["www.a.test/"][..]),
        (&["@@||a.test/x^\n||a.test^\n", "b.test\nwww.a.test/y\n"], &["a.test/x", "a.test/x/"]),
        (&["||a.test^$important\n@@||www.a.test^$important\n"], &["www.a.test/"]),
        (&["||a.test^$important\n@@||www.a.test^\n"], &[]),
        (&["||a.test^\n||www.a.test^$badfilter\n"], &[]),
        (&["||a.test^\n@@||b.test^\n", "b.test/x\n"], &[]),
        (&["||b.test^\n@@||www.a.test^\n", "a.test\n"], &[]),
        (&["a.test\n", "||a.test^\n@@||www.a.test^\n"], &[]),
        (&["||a.test^\n@@||www.a.test^\n", "www.a.test\n"], &[]),
    ] {
        let readers = files.iter().map(|file| ("feed", file.as_bytes()));
        let import = import_readers(readers, &create_options(ImportMode::Replace), &|_| {}).unwrap();
        let expressions: BTreeSet<_> = import.exceptions.iter().map(|exception| &*exception.expression).collect();
        assert_eq!(Vec::from_iter(expressions), expected, "files={files:?}");
    }
}

#[test]
fn rule_narrower_than_its_entry_is_skipped() {
    for rule in [
        "||a.test/^$all",
        "||a.test//^",
        "||a.test/kit/|",
        "||a.test^$all,domain=~a.test",
        "||a.test^$all,domain=~www.a.test",
        "||a.test^$all,domain=~b.test|c.test",
        "||a.test^$denyallow=www.a.test,domain=~b.test",
        "||a.test:8080^",
        "||a.test.$all",
        "||a.test^*/login",
        "||a*.test^",
        "|https://a.test/",
        "||a.test^$popup",
        "||a.test^$all,domain=b.test",
        "||a.test^$doc,3p",
        "||a.test^$~document",
        "||a.test^$doc,removeparam=x",
        "a.test$$script",
        "a.test##.banner",
        ".a.test",
    ] {
        let import = import_list(format!("||good.test^\n{rule}\n"));
        assert_expressions(&import, &["good.test/"]);
        assert_eq!(get_skipped_lines(&import), [(2, UnsupportedRule)], "rule={rule}");
    }
}

#[test]
fn bare_name_is_a_pattern_only_below_a_header() {
    let import = import_list("[Adblock Plus 2.0]\nbanner.zip\n||a.test^\n");
    assert_expressions(&import, &["a.test/"]);
    assert_eq!(get_skipped_lines(&import), [(2, UnsupportedRule)]);
    assert_expressions(&import_list("||a.test^\nb.test\n0.0.0.0 c.test\n"), &["a.test/", "b.test/", "c.test/"]);
}

#[test]
fn exception_cancels_a_rule_in_either_order() {
    for (rule, exception, is_cancelled) in [
        ("||a.test^", "@@||A.test^$document", true),
        ("||a.test/x|$all", "@@||a.test/x^", true),
        ("||a.test^$all", "||a.test^$all,badfilter", true),
        ("||a.test^$important", "@@||a.test^$important", true),
        ("||a.test^$important", "@@||a.test^", false),
        ("||a.test^", "@@||a.test^$script", false),
        ("||a.test^", "@@||www.a.test^", false),
        ("||a.test^", "@@||a.test^$badfilter", false),
    ] {
        for (first, second) in [(rule, exception), (exception, rule)] {
            let import = import_list(format!("{first}\n||good.test^\n{second}\n"));
            assert_eq!(import.changes.len(), if is_cancelled { 1 } else { 2 }, "{first} {second}");
            assert_eq!(import.changes.len() as u64 + import.skipped_count, 3);
        }
    }
}

#[test]
fn exception_spans_its_file_and_no_other() {
    let comments = format!("!{}\n", "-".repeat(999)).repeat(9000);
    let rules = format!("||a.test^\n||b.test^\n||c.test^\n{comments}@@||a.test^\n@@||b.test^\n");
    for files in [[rules.as_str(), "a.test"], ["a.test", &rules]] {
        let readers = files.map(|file| ("feed", file.as_bytes()));
        let import = import_readers(readers, &create_options(ImportMode::Replace), &|_| {}).unwrap();
        assert_expressions(&import, &["a.test/", "c.test/"]);
    }
}

#[test]
fn disabled_rules_are_skipped() {
    let comments = "! comment\n".repeat(20_000);
    let import = import_list(format!(
        "!#if !mobile\n||a.test^\n!#if false\n{comments}!#if x\n!#else\n!#endif\n||b.test^\n!#else\n||c.test^\n!#endif\n!#endif\n||d.test^\n"
    ));
    assert_expressions(&import, &["a.test/", "c.test/", "d.test/"]);
    assert_eq!(get_skipped_lines(&import), [(20_007, UnsupportedRule)]);
}

#[test]
fn one_rule_does_not_make_other_text_a_filter_list() {
    let reason = get_refusal("||a.test^\n-d b.test\n-d c.test\n");
    assert!(matches!(reason, RefusalReason::MostlyUnreadable { unreadable_count: 2, total_count: 3, line: 2, .. }));
}

#[test]
fn rule_that_matches_more_than_its_entries_is_listed_with_a_warning() {
    for (rule, expected) in [
        ("||a.test/media/clip_$document", Some(PrefixRule)),
        ("||a.test/x*$match-case", Some(PrefixRule)),
        ("@@||a.test/?id=", Some(PrefixRule)),
        ("||a.test/raw/k7qzw2xb^$all", Some(CaseInsensitiveRule)),
        ("||a.test/kit/", Some(CaseInsensitiveRule)),
        ("||a.test/raw/k7qzw2xb^$match-case", None),
        ("||a.test/1234^", None),
        ("||a.test^", None),
    ] {
        let import = import_list(format!("||b.test^\n{rule}\n"));
        let warnings = Vec::from_iter(import.warnings.iter().map(|entry| (entry.line, entry.reason)));
        assert_eq!(warnings, Vec::from_iter(expected.map(|reason| (2, reason))), "rule={rule}");
        assert_eq!(import.warning_count, warnings.len() as u64);
    }
}

/// Bug 3076: a record is the hash of one spelling, and clients look up no other.
#[test]
#[should_panic(expected = "the other spelling is not listed")]
fn known_issue_3076_rule_lists_its_path_in_any_case() {
    let import = import_list("||paste.example/raw/k7qzw2xb$all\n");
    assert!(is_url_listed(&import, "https://paste.example/raw/K7qZw2Xb"), "the other spelling is not listed");
}
