//! Lines that have several readings list what their author meant, and nothing wider.

use blindlist_feed::SkipReason::{PossibleColumns, PublicSuffix, WildcardTooDeep};
use blindlist_table::ThreatType;

use crate::{
    assert_expressions, create_upsert, get_refusal, get_skipped_lines, import_list, import_with_settings, is_url_listed,
};

fn is_listed(feed: &str, url: &str) -> bool {
    is_url_listed(&import_list(feed), url)
}

#[test]
fn route_in_a_fragment_lists_only_that_page() {
    for url in ["https://a.test/#/form/7", "a.test#!/form/7", "a.test/app/#/login", "a.test/#id=7Xk2", "a.test/#F!a1B2"]
    {
        for feed in [format!("{url}\n"), format!("id,url\n1,{url}\n"), format!("[\"{url}\"]")] {
            assert_eq!(import_list(&feed).skipped, [], "{feed}");
            assert!(
                is_listed(&feed, url) && !is_listed(&feed, "a.test/") && !is_listed(&feed, "a.test/app/"),
                "{feed}"
            );
        }
    }
    let import =
        import_list("hxxps://a[.]test/#user@mail.test\nb.test/page#/form/7\ngithub.io/#/x\n||c.test/#/login^$all\n");
    assert_expressions(&import, &["a.test/", "b.test/page", "github.io/#/x", "c.test/#/login"]);
}

#[test]
fn page_with_a_threat_label_is_listed() {
    let format_feed = |line: &str| format!("b.test\nc.test\n{line}\n");
    for suffix in [",phishing", ";phishing", " Phishing", "|phishing|9", ", phishing, 2026-01-01"] {
        for (url, page) in [
            ("https://a.test/x", "a.test/x"),
            ("https://a.test/x?id=1", "a.test/x?id=1"),
            ("hxxp://a[.]test/x?id=1", "a.test/x?id=1"),
        ] {
            let line = format!("{url}{suffix}");
            let import = import_list(format_feed(&line));
            assert!(import.changes.contains(&create_upsert(page, ThreatType::Phishing, "")), "{line}");
            assert_eq!((import.changes.len(), import.skipped_count), (4, 0), "{line}");
            assert!(!is_listed(&format_feed(&format!("\"{line}\"")), page), "{line}");
            let quoted = import_list(format_feed(&format!("\"{line}\"")));
            let plain = import_with_settings(format_feed(&line), "format = 'plain'").unwrap();
            assert_eq!((plain.changes.len(), plain.skipped_count, quoted.skipped_count), (3, 0, 0), "{line}");
            assert_eq!(plain.changes, quoted.changes, "{line}");
        }
        let feed = format_feed(&format!("https://a.test/{suffix}"));
        assert!(get_refusal(&feed).to_string().contains("--url-column 1"), "{suffix}");
        assert_expressions(&import_with_settings(&feed, "url_column = 1").unwrap(), &["a.test/", "b.test/", "c.test/"]);
        let quoted = import_list(format_feed(&format!("\"https://a.test/{suffix}\"")));
        assert_eq!((quoted.changes.len(), quoted.skipped_count), (3, 0), "{suffix}");
        assert!(!is_url_listed(&quoted, "a.test/"), "{suffix}");
        assert_eq!(import_with_settings(&feed, "format = 'plain'").unwrap().changes, quoted.changes, "{suffix}");
    }
    for suffix in [
        ",phishing,false positive",
        ",not phishing",
        ",phishing,Google Safe Browsing",
        ",y,phishing",
        " phishing false positive",
        " phishing 2026-01-01 (false positive)",
        " phishing not confirmed",
        ",phishing,false positive (ticket 7)",
        ",phishing,status: false positive",
        ",phishing,false positive 2026-01-01",
        ",phishing,removed 2026-01-01",
        ";phishing;ticket 7/marked as FalsePositive",
        "|phishing|reviewed (not phishing)",
        " phishing status=withdrawn",
    ] {
        let import = import_list(format_feed(&format!("https://a.test/x{suffix}")));
        assert!(!is_url_listed(&import, "a.test/x"), "{suffix}");
        assert_eq!(get_skipped_lines(&import), [(3, PossibleColumns)], "{suffix}");
    }
}

#[test]
fn threat_type_of_another_source_is_a_label() {
    let import_line = |line: &str| import_list(format!("b.test\nc.test\n{line}\n"));
    for (label, threat_type) in [
        ("SOCIAL_ENGINEERING", ThreatType::Phishing),
        ("UNWANTED_SOFTWARE", ThreatType::Unwanted),
        ("POTENTIALLY_HARMFUL_APPLICATION", ThreatType::Malware),
        ("botnet_cc", ThreatType::Malware),
    ] {
        let import = import_line(&format!("https://a.test/x,{label}"));
        assert!(import.changes.contains(&create_upsert("a.test/x", threat_type, "")), "{label}");
        assert_eq!(import.skipped_count, 0, "{label}");
    }
    let ordinary_paths = ["x?filter=size,other", "my payload", "x?fields=id,payload", "my social-engineering.pdf"];
    for path in ["x,SOCIAL_ENGINEERING,false positive"].into_iter().chain(ordinary_paths) {
        let import = import_line(&format!("https://a.test/{path}"));
        assert_eq!((import.changes.len(), get_skipped_lines(&import)), (3, vec![(3, PossibleColumns)]), "{path}");
    }
}

#[test]
fn exception_with_any_anchor_cancels_the_rule_for_its_host() {
    let is_host_listed = |pattern| is_listed(&format!("||a.test^\n||b.test^\n@@{pattern}\n"), "a.test");
    for pattern in ["|a.test^", "|a.test^|", "|https://a.test^", "://a.test^", "a.test^"] {
        assert!(!is_host_listed(pattern), "{pattern}");
    }
    for pattern in ["|www.a.test^", ".a.test^", "/a.test/", "|a.test^$script", "|https://a.test/|"] {
        assert!(is_host_listed(pattern), "{pattern}");
    }
}

#[test]
fn defanged_path_lists_both_readings() {
    let import = import_list("http://a.test/invoice[.]exe\nhttp://b.test/kit/[.][.]/\n");
    assert_expressions(&import, &["a.test/invoice.exe", "a.test/invoice[.]exe", "b.test/kit/[.][.]/"]);
    let feed = "url,status\nb.test,online\nhttp://a.test/x[.]exe,online\nhttp://a.test/x[.]exe,benign\n";
    assert_expressions(&import_list(feed), &["b.test/"]);
}

#[test]
fn safe_browsing_threat_types_are_read() {
    for (name, threat_type) in [
        ("MALWARE", ThreatType::Malware),
        ("SOCIAL_ENGINEERING", ThreatType::Phishing),
        ("UNWANTED_SOFTWARE", ThreatType::Unwanted),
        ("POTENTIALLY_HARMFUL_APPLICATION", ThreatType::Malware),
        ("THREAT_TYPE_UNSPECIFIED", ThreatType::Other),
    ] {
        let import = import_list(format!("{{\"url\":\"a.test\",\"threatType\":\"{name}\"}}\n"));
        assert_eq!(import.changes, [create_upsert("a.test/", threat_type, "")]);
    }
}

#[test]
fn refusal_shows_the_names_of_a_header_in_another_language() {
    for header in ["Adresse\tTyp\t1. Meldung", "Adresse\tTyp\tLfd.Nr"] {
        let feed = format!("{header}\nhttps://a.test/x\tBetrug\t1\nb.test\tBetrug\t2\n");
        let message = get_refusal(&feed).to_string();
        assert!(message.contains(r#"["Adresse", "Typ", "#) && message.contains("--url-column Adresse"), "{message}");
        let import = import_with_settings(&feed, "url_column = 'Adresse'").unwrap();
        assert_expressions(&import, &["a.test/x", "b.test/"]);
    }
}

#[test]
fn site_below_a_wildcard_suffix_is_listed() {
    let import = import_list(
        "ec2-192-0-2-1.compute-1.amazonaws.com\nsample-0.localto.net\neu-west-1.compute.amazonaws.com\nco.ck\ngithub.io\n",
    );
    assert_expressions(&import, &["ec2-192-0-2-1.compute-1.amazonaws.com/", "sample-0.localto.net/"]);
    assert_eq!(get_skipped_lines(&import), [3, 4, 5].map(|line| (line, PublicSuffix)));
}

#[test]
fn refusal_shows_an_unknown_header_that_is_a_comment_or_has_too_few_fields() {
    let messages = ["# Adresse\tTyp\tNummer", "Adresse\tTyp"]
        .map(|header| get_refusal(format!("{header}\nhttps://a.test/x\tBetrug\t1\nb.test\tBetrug\t2\n")).to_string());
    let count = messages.iter().filter(|message| !message.contains(r#"["Adresse", "#)).count();
    assert!(count == 0, "{count} refusals lack the names of the header");
}

#[test]
fn wildcard_of_any_depth_matches_as_written_or_is_reported() {
    for depth in 0..8 {
        let (host, path) = (format!("{}e.test", "a.".repeat(depth)), format!("e.test/{}", "a/".repeat(depth + 1)));
        let (subdomain, page) = (format!("x.{host}"), format!("{path}x"));
        // Each case is a feed, a URL that its last line names, and whether that line lists the URL.
        for (feed, url, expected) in [
            (format!("*.{host}"), &subdomain, true),
            (format!("||{host}^"), &subdomain, true),
            (format!("{path}*"), &page, true),
            (format!("||{path}"), &page, true),
            (format!("||e.test^\n@@||a.{host}^"), &format!("x.a.{host}"), false),
            (format!("||e.test^\n@@||{path}"), &page, false),
            (format!(r#"{{"blocklist":["e.test"],"allowlist":["*.a.{host}"]}}"#), &format!("x.a.{host}"), false),
        ] {
            let import = import_list(&feed);
            let is_reported = get_skipped_lines(&import).iter().any(|&(_, reason)| reason == WildcardTooDeep);
            assert_eq!(is_url_listed(&import, url) == expected, !is_reported, "feed={feed} url={url}");
        }
    }
}
