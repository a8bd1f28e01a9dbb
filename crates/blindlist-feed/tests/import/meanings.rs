//! Lines that have several readings list what their author meant, and nothing wider.

use blindlist_feed::SkipReason::{PossibleColumns, PublicSuffix};
use blindlist_table::ThreatType;
use blindlist_url::{CanonicalUrl, hash_expression};

use crate::{
    assert_expressions, create_upsert, get_hashes, get_refusal, get_skipped_lines, import_list, import_with_settings,
};

fn is_listed(feed: &str, url: &str) -> bool {
    let hashes = get_hashes(&import_list(feed));
    let expressions = CanonicalUrl::parse(url.as_bytes()).unwrap().get_expressions();
    expressions.iter().any(|expression| hashes.contains(&hash_expression(expression)))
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
    for suffix in [
        ",phishing",
        ";phishing",
        " Phishing",
        "|phishing|9",
        ", phishing, 2026-01-01",
        ",phishing,Google Safe Browsing",
        ",phishing,Nova Bank (ticket 7)",
    ] {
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
        assert!(!is_listed(&feed, "a.test/"), "{suffix}");
        let quoted = import_list(format_feed(&format!("\"https://a.test/{suffix}\"")));
        assert_eq!((quoted.changes.len(), quoted.skipped_count), (3, 0), "{suffix}");
        assert_eq!(import_list(&feed).changes, quoted.changes, "{suffix}");
        assert_eq!(get_skipped_lines(&import_list(feed)), [(3, PossibleColumns)]);
    }
    for suffix in [
        ",phishing,false positive",
        ",not phishing",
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
        assert!(!is_listed(&format_feed(&format!("https://a.test/x{suffix}")), "a.test/x"), "{suffix}");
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
    for path in [",SOCIAL_ENGINEERING", "x,SOCIAL_ENGINEERING,false positive"].into_iter().chain(ordinary_paths) {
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
fn newest_of_contradictory_rows_decides() {
    for (earlier, later) in [
        ("2026-01-31", "2026-02-01"),
        ("2026-01-01T09:00:00+00:00", "2026-01-01 10:00:00"),
        ("999999999", "1700000000"),
    ] {
        for (block_time, unblock_time, expected) in
            [(later, earlier, true), (earlier, later, false), (later, later, false), (later, "", false)]
        {
            let mut rows = [format!("a.test,block,{block_time}\n"), format!("a.test,unblock,{unblock_time}\n")];
            for _ in 0..2 {
                rows.reverse();
                let feed = format!("domain,ActionType,ActionTime\nb.test,block,{later}\n{}", rows.concat());
                assert_eq!(is_listed(&feed, "a.test"), expected, "{feed}");
                assert!(!is_listed(&feed.replace("ActionTime", "first_seen"), "a.test"), "{feed}");
            }
        }
    }
}

#[test]
fn withdrawal_wins_unless_the_listing_is_certainly_newer() {
    for (block_time, unblock_time, expected) in [
        ("2026-02-01 09:00:00", "2026-02-01", false),
        ("2026-02-01", "2026-02-01 09:00:00", false),
        ("2026-02-02 00:00:00", "2026-02-01", true),
        ("2020-01-01", "1700000000", false),
        ("1600000000000", "1700000000", false),
        ("1700000000001", "1700000000000", true),
        ("20260201", "20260131", true),
        ("20260201090000", "20260131100000", true),
        ("31012026", "01022026", false),
        ("20122025", "20012026", false),
        ("12312025", "01012026", false),
        ("310120260900", "010220260900", false),
        ("3101260900", "1002260900", false),
        ("1231250900", "101260900", false),
        ("3101202609", "1002202609", false),
        ("3012026090000", "1022026090000", false),
        ("1002260900", "1001260900", true),
        ("1802009000", "1801120900", true),
        ("1702101099", "1701901000", true),
        ("1702101059", "1701901000", false),
        ("2026-01-01", "0000-00-00 00:00:00", false),
        ("2026-01-01", "0001-01-01T00:00:00Z", false),
        ("2026-01-01", "1970-01-01T00:00:00Z", false),
        ("20260101", "00000000", false),
        ("1700000000", "0000000000", false),
        ("9999-12-31", "2026-01-01", false),
        ("2147483647", "1700000000", false),
    ] {
        let feed =
            format!("domain,action,date\nb.test,block,\na.test,block,{block_time}\na.test,unblock,{unblock_time}\n");
        assert_eq!(is_listed(&feed, "a.test"), expected, "{feed}");
    }
}

#[test]
fn unix_times_that_equal_dates_keep_their_order_if_most_others_are_no_dates() {
    for (other_time, expected) in [("1800000000", true), ("1701260900", false)] {
        let rows = format!("b.test,block,{other_time}\n").repeat(2);
        let feed = format!("domain,action,date\n{rows}a.test,block,1802000000\na.test,unblock,1801120900\n");
        assert_eq!(is_listed(&feed, "a.test"), expected, "{feed}");
    }
}

#[test]
fn time_whose_last_field_is_no_minute_keeps_its_order_among_dates() {
    let rows = "b.test,block,1701010000\nc.test,block,1701010431\na.test,unblock,1701901000\n";
    assert!(is_listed(&format!("domain,action,date\n{rows}a.test,block,1702101099\n"), "a.test"));
}

#[test]
fn rows_with_one_bulk_time_do_not_turn_unix_times_into_dates() {
    for bulk_count in [1000, 5000] {
        let bulk_rows = "b.test,block,1701001000\n".repeat(bulk_count);
        let rows: String = (0..2000).map(|index| format!("c.test,block,{}\n", 1_701_010_000 + 431 * index)).collect();
        let feed = format!("domain,action,date\n{bulk_rows}{rows}a.test,unblock,1701901000\na.test,block,1702101000\n");
        assert!(is_listed(&feed, "a.test"), "{bulk_count}");
    }
}

#[test]
fn consecutive_seconds_of_a_bulk_import_are_no_dates_but_consecutive_minutes_are() {
    for other_count in [0, 1000] {
        for (times_per_hundred, expected) in [(100, true), (60, false)] {
            let bulk_times =
                (0..2400).filter(|index| index % 100 < times_per_hundred).map(|index| 1_702_200_000 + index);
            let times = bulk_times.chain((0..other_count).map(|index| 1_701_010_000 + 431 * index));
            let rows: String = times.map(|time| format!("b.test,block,{time}\n")).collect();
            let feed = format!("domain,action,date\n{rows}a.test,unblock,1701901000\na.test,block,1702101000\n");
            assert_eq!(is_listed(&feed, "a.test"), expected, "{other_count} {times_per_hundred}");
        }
    }
}

#[test]
fn listing_is_newer_only_if_every_time_column_shows_it() {
    for (block_times, unblock_times, expected) in [
        ("2026-02-02,2026-02-03", "2026-01-01,2026-02-01", true),
        ("2026-02-02,1770000000", "2026-01-01,1780000000", false),
        ("2026-02-02,2026-02-02T09:00:00+01:00", "2026-01-01,2026-03-01T09:00:00+01:00", false),
        ("2026-02-02,2026-02-02", "2026-01-01,2026-03-01 09:00", false),
        ("05/12/2026,1700", "06/12/2026,0900", false),
    ] {
        let feed = format!(
            "domain,action,date,time\nb.test,block,,\na.test,block,{block_times}\na.test,unblock,{unblock_times}\n"
        );
        assert_eq!(is_listed(&feed, "a.test"), expected, "{feed}");
    }
}

#[test]
fn only_a_column_that_names_a_time_orders_rows() {
    for (column, expected) in [("updated_by", false), ("modified_count", false), ("last_updated_at_utc", true)] {
        let feed = format!(
            "domain,status,{column}\nb.test,online,5\na.test,online,900000007\na.test,false positive,100000002\n"
        );
        assert_eq!(is_listed(&feed, "a.test"), expected, "{feed}");
    }
}

#[test]
fn withdrawal_in_free_text_or_embedded_json_needs_a_row_filter() {
    let format_feed = |note: &str| format!("domain,notes\nb.test,kit\na.test,\"{}\"\n", note.replace('"', "\"\""));
    for note in [
        "Reviewed on Monday. False positive, see ticket 7",
        "false positive 2026-01-01",
        "Removed on 01.02.2026",
        r#"{"false_positive":true}"#,
        r#"{"id":1,"status":"benign"}"#,
    ] {
        assert!(get_refusal(format_feed(note)).to_string().contains("row_filter"), "{note}");
    }
    for note in
        ["This is certainly no false positive", r#"{"id":1,"false_positive":false}"#, "Legitimate, but compromised"]
    {
        assert!(is_listed(&format_feed(note), "a.test"), "{note}");
    }
}

#[test]
fn category_with_a_withdrawing_clause_needs_a_row_filter() {
    let format_feed = |category| format!("domain,category\nb.test,kit\na.test,{category}\n");
    for category in ["status: false positive", "removed 2026-01-01", "phishing; whitelisted: never"] {
        assert!(get_refusal(format_feed(category)).to_string().contains("row_filter"), "{category}");
    }
    assert!(!is_listed(&(format_feed("false positive (ticket 7)") + "a.test,kit\n"), "a.test"));
    for category in ["phishing (ticket 7)", "Safe 2 Pay"] {
        assert!(is_listed(&format_feed(category), "a.test"), "{category}");
    }
}

#[test]
fn withdrawal_with_a_remark_is_certain_only_with_a_reference() {
    let format_feed = |category| format!("domain,category\nb.test,kit\na.test,kit\na.test,{category}\n");
    for category in [
        "removed (ticket 7)",
        "FP (case 7)",
        "false positive [ticket 7]",
        "benign - see ticket 7",
        "removed #7",
        "removed; ticket 7",
    ] {
        assert!(!is_listed(&format_feed(category), "a.test"), "{category}");
        let message = get_refusal(format_feed(category).replace("category", "notes")).to_string();
        assert!(message.contains("row_filter"), "{category}");
    }
    for (category, is_cancelling) in [
        ("whitelisted (no)", false),
        ("withdrawn (0)", false),
        ("false positive (not accepted)", false),
        ("legitimate (compromised)", false),
        ("cleared (2025); phishing (2026)", false),
        ("false positive (no longer hosted)", true),
        ("removed: reviewed by the owner", true),
        ("false positive (no evidence)", true),
        ("false positive (VT 0/90)", true),
        ("false positive (2026-01-05 10:00)", true),
        ("withdrawn (0 detections)", true),
        ("removed: false positive", true),
        ("clean: 0 detections", true),
        ("false positive (not verified)", false),
        ("false positive (approved: 0)", false),
        ("whitelisted (no); phishing", false),
        ("whitelisted (no longer)", false),
        ("whitelisted (not active)", false),
        ("whitelisted: false since 2025", false),
        ("cleared (not malware but phishing)", false),
        ("cleared (not malware -- phishing)", false),
        ("cleared (not malware->phishing)", false),
        ("cleared (not malware! phishing)", false),
        ("cleared (not malware- phishing)", false),
        ("cleared (not malware \u{2022} phishing)", false),
        ("\"cleared (not malware\nphishing confirmed)\"", false),
        ("cleared (no malware/phishing)", true),
        ("cleared (no malware / phishing)", true),
        ("cleared (no malware-/phishing-related content)", true),
        ("cleared (no malicious 'phishing' & spam)", true),
        ("cleared (not a phishing-scam)", true),
    ] {
        assert!(get_refusal(format_feed(category)).to_string().contains("row_filter"), "{category}");
        let import = import_with_settings(format_feed(category), "row_filter = ['category=kit']").unwrap();
        assert_eq!(import.changes.len(), if is_cancelling { 1 } else { 2 }, "{category}");
    }
    assert!(is_listed(&format_feed("whitelisted: no"), "a.test"));
    for title in ["Safe - Login", "harmless: 60", "Allow (1)"] {
        assert!(is_listed(&format_feed(title).replace("category", "title"), "a.test"), "{title}");
    }
}

#[test]
fn withdrawal_whose_remark_only_negates_a_threat_is_certain() {
    for category in ["false positive (not phishing)", "benign: not malicious", "clean - no malware found"] {
        let feed = format!("domain,category\nb.test,kit\na.test,kit\na.test,{category}\n");
        assert!(!is_listed(&feed, "a.test"), "{category}");
        assert_expressions(&import_with_settings(&feed, "row_filter = ['category=kit']").unwrap(), &["b.test/"]);
    }
}

#[test]
fn negated_threat_withdraws_its_row() {
    for category in [
        "no malware, phishing or spam",
        "not phishing, malware or scam",
        "no malware and phishing",
        "not phishing (spam filter error)",
        "phishing report: not a phish",
        "not phishing or malware",
        "not phishing nor malware",
        "no evidence of phishing",
        "not classified as malware",
        "phishing (not confirmed)",
        "phishing - no longer active",
        "phishing report: not malicious",
        "reported as phishing, not phishing",
    ] {
        let feed = format!("domain,category\na.test,kit\nb.test,kit\na.test,\"{category}\"\n");
        assert_expressions(&import_list(&feed), &["b.test/"]);
        assert_expressions(&import_with_settings(&feed, "row_filter = ['category=kit']").unwrap(), &["b.test/"]);
    }
}

#[test]
#[should_panic(expected = "the phishing host is not listed")]
fn known_issue_2143_negation_of_a_threat_of_another_kind() {
    let feed = "domain,category\na.test,kit\nb.test,kit\na.test,phishing (not malware)\n";
    let import = import_with_settings(feed, "row_filter = ['category=kit']").unwrap();
    assert_eq!(import.changes.len(), 2, "the phishing host is not listed");
}

#[test]
fn doubtful_clause_after_the_first_thousand_rows_needs_a_row_filter() {
    for column in ["category", "notes"] {
        let csv = format!("domain,{column}\n{}a.test,phishing; whitelisted: never\n", "b.test,kit\n".repeat(1100));
        let late_object = format!("{{\"domain\":\"a.test\",\"{column}\":\"phishing; whitelisted: never\"}}\n");
        for feed in [csv, "{\"domain\":\"b.test\"}\n".repeat(1100) + &late_object] {
            let message = get_refusal(&feed).to_string();
            assert!(message.contains("row_filter") && message.contains("in line 110"), "{message}");
            let import = import_with_settings(&feed, &format!("row_filter = ['{column}=*']")).unwrap();
            assert_expressions(&import, &["a.test/", "b.test/"]);
        }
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
#[should_panic(expected = "the labeled host is not listed")]
fn known_issue_308_host_with_a_slash_and_a_threat_label() {
    assert!(is_listed("b.test\nc.test\nhttps://a.test/,phishing\n", "a.test"), "the labeled host is not listed");
}

#[test]
fn refusal_shows_an_unknown_header_that_is_a_comment_or_has_too_few_fields() {
    let messages = ["# Adresse\tTyp\tNummer", "Adresse\tTyp"]
        .map(|header| get_refusal(format!("{header}\nhttps://a.test/x\tBetrug\t1\nb.test\tBetrug\t2\n")).to_string());
    let count = messages.iter().filter(|message| !message.contains(r#"["Adresse", "#)).count();
    assert!(count == 0, "{count} refusals lack the names of the header");
}

#[test]
#[should_panic(expected = "the wildcard covers no subdomain")]
fn known_issue_314_deep_wildcard() {
    assert!(is_listed("*.a.b.c.d.e.test\nb.test\n", "x.a.b.c.d.e.test"), "the wildcard covers no subdomain");
}

#[test]
#[should_panic(expected = "the withdrawn row is listed")]
fn known_issue_314_withdrawal_in_unknown_words() {
    assert!(!is_listed("domain,Befund\na.test,Fehlalarm\nb.test,Betrug\n", "a.test"), "the withdrawn row is listed");
}
