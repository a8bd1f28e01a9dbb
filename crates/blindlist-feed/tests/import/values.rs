//! Statuses, categories and types are whole values. Free text and times are never interpreted.

use blindlist_feed::ColumnReport;

use super::*;

/// Texts that have each been misread: some withdraw a row, and some do not.
const REMARKS: [&str; 30] = [
    "phishing (not malware)",
    "not malware but phishing",
    "not phishing",
    "non-delivery scam",
    "no malware, phishing or spam",
    "safe: no, phishing",
    "safe?",
    "phishing; whitelisted: never",
    "phishing; false positive: unlikely",
    "phishing; remove on 2098-01-01",
    "whitelisted (no)",
    "whitelisted: no",
    "legitimate (compromised)",
    "cleared (2025); phishing (2026)",
    "removed (ticket 7)",
    "removed 2026-01-01",
    "FP (case 7)",
    "status: false positive",
    "false positive (no longer hosted)",
    "false positive (0% detections)",
    "false positive (reviewed, not\u{2009}phishing)",
    "false positive (not accepted)",
    "cleared (not malware -- phishing)",
    "cleared (not malware\nphishing confirmed)",
    "cleared (no malware only phishing)",
    "cleared (no malware except phishing)",
    "social engineering: not confirmed",
    "[false positive]",
    "Fehlalarm",
    "ransomware",
];

/// Returns a CSV, a JSON and a JSONL file that list `a.test` and `b.test`, and then have `a.test` with `value`.
fn format_feeds(column: &str, value: &str, first_row_count: usize) -> [String; 3] {
    let mut rows = vec![("a.test", "phishing"); first_row_count];
    rows.extend([("b.test", "phishing"), ("a.test", value)]);
    let records: String = rows.iter().map(|(host, value)| format!("{host},\"{value}\"\n")).collect();
    let objects: Vec<_> = rows.iter().map(|(host, value)| serde_json::json!({"domain": host, column: value})).collect();
    let lines = objects.iter().map(|object| format!("{object}\n")).collect();
    [format!("domain,{column}\n{records}"), serde_json::to_string(&objects).unwrap(), lines]
}

#[test]
fn value_outside_the_vocabulary_refuses_the_file_until_a_setting_declares_it() {
    for column in ["status", "category", "type", "threat_type"] {
        for (remark, feed) in
            REMARKS.iter().flat_map(|remark| format_feeds(column, remark, 1).map(|feed| (remark, feed)))
        {
            let import_with = |settings: &str| {
                let value = serde_json::to_string(remark).unwrap().replace("\"", "\\\"");
                import_with_settings(&feed, &settings.replace("COLUMN", column).replace("REMARK", &value))
            };
            let message = import_with("").unwrap_err().to_string();
            assert!(message.contains(&format!("--row-filter {column}=")), "{message}");
            for settings in [r#"row_filter = ["COLUMN=phishing"]"#, r#"row_filter = ["COLUMN=phishing", "domain!=c"]"#]
            {
                let message = import_with(settings).unwrap_err().to_string();
                assert!(message.contains(&format!("--withdrawal-filter {column}=")), "{message}");
            }
            assert!(import_with(r#"row_filter = ["COLUMN!=test"]"#).is_err(), "{feed}");
            for (settings, expected) in [
                (r#"row_filter = ["COLUMN=phishing,REMARK"]"#, &["a.test/", "b.test/"][..]),
                (r#"row_filter = ["COLUMN!=REMARK"]"#, &["a.test/", "b.test/"]),
                (r#"ignored_columns = ["COLUMN"]"#, &["a.test/", "b.test/"]),
                (r#"withdrawal_filter = ["COLUMN=REMARK"]"#, &["b.test/"]),
            ] {
                assert_expressions(&import_with(settings).unwrap(), expected);
            }
        }
    }
}

#[test]
fn value_after_the_first_rows_refuses_the_file_too() {
    for feed in format_feeds("category", "phishing (not malware)", 1100) {
        let message = get_refusal(feed).to_string();
        assert!(message.contains(r#"value "phishing (not malware)""#), "{message}");
    }
}

#[test]
fn rejected_row_needs_no_declaration_if_no_other_row_has_its_entry() {
    let import = import_with_settings("url,status\na.test,new\nb.test,disputed\n", "row_filter = ['status=new']");
    assert_expressions(&import.unwrap(), &["a.test/"]);
}

#[test]
fn vocabulary_ignores_case_and_separators() {
    for (value, expected_count) in [
        ("False-Positive", 1),
        ("false_positive", 1),
        (" WHITELISTED ", 1),
        ("false\u{a0}positive", 1),
        ("Scam", 2),
        ("", 2),
    ] {
        for feed in format_feeds("category", value, 1) {
            assert_eq!(import_list(&feed).changes.len(), expected_count, "{feed}");
        }
    }
}

#[test]
fn free_text_has_no_effect_and_its_column_is_reported() {
    for remark in REMARKS {
        for import in format_feeds("notes", remark, 1).map(import_list) {
            assert_expressions(&import, &["a.test/", "b.test/"]);
            let expected = ColumnReport { preset: None, used: vec!["domain".into()], ignored: vec!["notes".into()] };
            assert_eq!(import.files[0].columns, Some(expected));
        }
    }
}

#[test]
fn report_has_the_preset_and_the_keys_of_late_rows() {
    let import = import_list("phish_id,url,verified,online,target\n1,a.test,yes,yes,Bank\n");
    assert_eq!(
        import.files[0].columns.as_ref().unwrap().to_string(),
        r#"preset phishtank; columns used: ["url", "verified", "target"]; ignored: ["phish_id", "online"]"#
    );
    let feed = "{\"url\":\"a.test\"}\n".repeat(1100) + r#"{"url":"b.test","status":"online","source":{"id":1}}"#;
    let columns = import_list(feed).files.remove(0).columns.unwrap();
    assert_eq!(columns.to_string(), r#"columns used: ["url", "status"]; ignored: ["source", "source.id"]"#);
    assert_eq!(import_list("a.test\n").files[0].columns, None);
}

#[test]
fn contradiction_in_a_table_with_times_needs_a_declared_winner() {
    let rows = "a.test,block,31012026\na.test,unblock,01022026\nb.test,unblock,0000-00-00\nb.test,block,1702101000\n\
                c.test,block,\nd.test,unblock,\n";
    for column in ["timestamp", "Date", "last_updated_at_utc", "ActionTime"] {
        let feed = format!("domain,action,{column}\n{rows}");
        let message = get_refusal(&feed).to_string();
        assert!(message.contains("line 3") && message.contains("--conflict-winner"), "{message}");
        for (winner, expected) in [
            ("withdrawal", &["c.test/"][..]),
            ("first_row", &["a.test/", "c.test/"]),
            ("last_row", &["b.test/", "c.test/"]),
        ] {
            assert_expressions(
                &import_with_settings(&feed, &format!("conflict_winner = '{winner}'")).unwrap(),
                expected,
            );
        }
    }
    for column in ["updated_by", "modified_count", "first_seen"] {
        assert_expressions(&import_list(format!("domain,action,{column}\n{rows}")), &["c.test/"]);
    }
    assert_expressions(&import_list("domain,action,date\na.test,block,1\nb.test,unblock,2\n"), &["a.test/"]);
}

#[test]
fn order_of_rows_spans_the_batches_of_a_large_file() {
    let other_rows = format!("c.test,block,{}\n", "x".repeat(1000)).repeat(20_000);
    let feed =
        format!("domain,action,note\na.test,unblock,\nb.test,block,\n{other_rows}a.test,block,\nb.test,unblock,\n");
    assert_expressions(&import_with_settings(&feed, "conflict_winner = 'last_row'").unwrap(), &["a.test/", "c.test/"]);
}

#[test]
fn each_defanged_dot_lists_the_host_that_it_hides() {
    for dot in [r"\.", r"[\.]", r"\[.\]", "[.", ".]", "[DOT]", "(dot)", "{dot}"] {
        for scheme in ["", "https://", "hxxps://"] {
            let import = import_list(format!("{scheme}login.lure{dot}test\n{scheme}shop{dot}example/a.html\n"));
            assert_expressions(&import, &["login.lure.test/", "shop.example/a.html"]);
        }
    }
    // A browser opens the second.
    assert_expressions(
        &import_list(r"https://lure.test\.bank.example/"),
        &["lure.test.bank.example/", "lure.test/.bank.example/"],
    );
    assert_expressions(&import_list(r"https://a.test/x\..\y"), &["a.test/y"]);
}

#[test]
fn backslash_before_an_at_sign_ends_the_host() {
    for url in [
        r"https://a.test\.@b.test/",
        r"hxxps://a[.]test\.@b[.]test/",
        r"https:\//a.test\.@b.test/",
        r"https:/\/a.test\.@b.test/",
    ] {
        assert_expressions(&import_list(format!("{url}\n")), &["a.test/.@b.test/"]);
    }
    for (url, expected) in [(r"https://a\.test?to=x@b.test", "a.test/?to=x@b.test"), (r"hxxps://x@a\.test/", "a.test/")]
    {
        assert_expressions(&import_list(format!("{url}\n")), &[expected]);
    }
}
