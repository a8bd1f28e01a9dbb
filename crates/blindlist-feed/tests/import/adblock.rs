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
        ("||a.test/$name^$all", "a.test/$name"),
        ("||192.0.2.1:8080/x^$all", "192.0.2.1/x"),
        ("|https://a.test/x.exe|", "a.test/x.exe"),
    ] {
        assert_expressions(&import_list(rule), &[expression]);
    }
}

#[test]
fn rule_narrower_than_its_entry_is_skipped() {
    for rule in [
        "||a.test/^$all",
        "||a.test//^",
        "||a.test/kit/|",
        "||a.test/#/login^$all",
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
        ("||a.test/x^$all", "@@||a.test/x^", true),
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
