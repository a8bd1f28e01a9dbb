//! Which entries an exception cancels.

use blindlist_url::{CanonicalUrl, covers_expression};

#[test]
fn expression_covers_itself_its_subdomains_and_its_subpaths() {
    for (covering, covered, expected) in [
        ("v.example/", "v.example/", true),
        ("v.example/", "www.v.example/a/b?c", true),
        ("v.example/a/", "v.example/a/b", true),
        ("v.example/a", "v.example/a?b", true),
        ("[::1]/", "[::1]/a", true),
        ("v.example/a%25", "v.example/a%25?b", true),
        ("v.example/a", "v.example/a/b", false),
        ("v.example/a?b", "v.example/a", false),
        ("v.example/kit/", "www.v.example/", false),
        ("www.v.example/", "v.example/page", false),
        ("v.example/", "xv.example/", false),
    ] {
        assert_eq!(covers_expression(covering, covered), expected, "covering={covering} covered={covered}");
    }
}

#[test]
fn exception_applies_only_if_it_matches_both_readings_of_the_path() {
    for (path, exception, expected) in [
        ("/allowed/page", "www.v.example/allowed/page", true),
        ("/kit/../allowed/page", "www.v.example/allowed/", true),
        ("/o/a%2Fb.html", "www.v.example/o/a/b.html", true),
        ("/allowed/a/..%2Fb", "www.v.example/allowed/", true),
        ("/kit/..%2Fallowed/page", "www.v.example/", true),
        ("/kit/..%2Fallowed/page", "www.v.example/allowed/", false),
        ("/kit/..%2Fallowed/page", "www.v.example/allowed/page", false),
        ("/kit%2F..%2Fallowed/page", "www.v.example/allowed/", false),
        ("/kit/%252e%252e/allowed/", "www.v.example/allowed/", false),
        ("/allowed/..%2Fkit/", "www.v.example/allowed/", false),
        ("/allowed/..%5Ckit", "www.v.example/allowed/", false),
        ("/allowed/a%3F/..%2Fb", "www.v.example/allowed/", true),
        ("/allowed/a%3F/..%2F..%2Fkit", "www.v.example/allowed/", false),
        ("/page%3F.html", "www.v.example/page", false),
        ("/allowed//..%2Fkit/page", "www.v.example/allowed/", false),
        ("/allowed/a%5Cb/..%2F..%2Fkit/page", "www.v.example/allowed/", false),
        ("/allowed/..;/kit/page", "www.v.example/allowed/", false),
        ("/allowed%2Fpage", "www.v.example/allowed/", false),
        ("/allowed%252Fpage", "www.v.example/allowed/", false),
        ("/%2561llowed/page", "www.v.example/allowed/", false),
        ("/%61llowed//page;id=7%252F", "www.v.example/allowed/", true),
        ("/to/https%253A%252F%252Fa.test%252F?b", "www.v.example/to/https:/a.test/", true),
        ("/a%20b/#/route", "www.v.example/a%20b/#/route", true),
    ] {
        let url = CanonicalUrl::parse(format!("https://www.v.example{path}").as_bytes()).unwrap();
        assert!(url.get_expressions().iter().any(|expression| expression == exception), "path={path}");
        assert_eq!(url.is_entry_cancelled("v.example/", exception), expected, "path={path} exception={exception}");
    }
}

/// The client relies on this order to tell when no unanswered lookup can cancel an entry.
#[test]
fn exception_precedes_the_entries_that_it_cancels() {
    let segments = ["/", "/a", "/b%2Fc", "/..%2F", "/%252e%252e", "/d%3F", "/e%5Cf", "/..;", "?q", "#/route", "#x?y/"];
    let mut cancelled_count = 0;
    for number in 0..segments.len().pow(3) {
        let path: String = (0..3).map(|digit| segments[number / segments.len().pow(digit) % segments.len()]).collect();
        let url = CanonicalUrl::parse(format!("https://a.www.v.example{path}").as_bytes()).unwrap();
        let expressions = url.get_expressions();
        for (entry_index, entry) in expressions.iter().enumerate() {
            for (exception_index, exception) in expressions.iter().enumerate() {
                let is_cancelled = url.is_entry_cancelled(entry, exception);
                assert!(!is_cancelled || exception_index <= entry_index, "path={path} {entry} {exception}");
                cancelled_count += usize::from(is_cancelled && exception_index < entry_index);
            }
        }
    }
    assert!(cancelled_count > 10_000, "cancelled_count={cancelled_count}");
}

#[test]
fn entry_lists_a_path_that_enters_it_after_an_encoded_question_mark() {
    for (path, entry, expected) in [
        ("/x%3F/..%2Fkit/", "v.example/kit/", true),
        ("/x%3F/..%2Fkit/a/login", "v.example/kit/a/", true),
        ("/x%3F/%252e%252e/kit/login", "v.example/kit/login", true),
        ("/x%3F/..%2Fpage?id=7", "v.example/page?id=7", true),
        ("/x%3F/..%2Fpage?id=8", "v.example/page?id=7", false),
        ("/x%3F/kit/", "v.example/kit/", false),
        ("/x?/..%2Fkit/", "v.example/kit/", false),
    ] {
        assert_eq!(covers_expression(entry, &format!("www.v.example{path}")), expected, "{path}");
    }
}

#[test]
fn entry_lists_every_path_for_which_a_server_serves_its_page() {
    for (path, entry, expected) in [
        ("/x//..%2Fkit/login", "v.example/kit/", true),
        ("/x%2F%2F..%2Fkit/login?id=7", "v.example/kit/login?id=7", true),
        ("/a%5Cb/..%2Fkit/login", "v.example/kit/login", true),
        ("/a%252Fb/..%2Fkit/login", "v.example/kit/", true),
        ("/%252e%252e/..%2Fkit/a/login", "v.example/kit/a/", true),
        ("/x%5C%5C..%5Ckit/login", "v.example/kit/", true),
        ("/x//..%2Fa%5Cb/login", "v.example/a/b/", true),
        ("/x//..%2Fkit/#/form/7", "v.example/kit/#/form", true),
        ("/x%3F/..%2F?from=mail#/form", "v.example/#/form", true),
        ("/x/y//..%2Fkit/login", "v.example/kit/", false),
    ] {
        assert_eq!(covers_expression(entry, &format!("www.v.example{path}")), expected, "{path}");
    }
}
