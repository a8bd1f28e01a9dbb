//! Update files and duplicate entries.

use std::collections::BTreeMap;

use blindlist_feed::ListLine;

use super::*;

fn import_update(content: &str) -> Result<Import, ImportError> {
    import_with_options(content, &create_options(ImportMode::Update))
}

fn serialize_lines(lines: &[ListLine]) -> String {
    lines.iter().map(|line| serde_json::to_string(line).unwrap() + "\n").collect()
}

#[test]
fn last_operation_wins_across_blocks_and_files() {
    let mut expected = BTreeMap::new();
    let mut lines = Vec::new();
    for index in 0..30_000 {
        let (expression, detail) = (format!("host{}.test/", index % 101), index.to_string());
        let hash = hash_expression(&expression);
        if index % 3 == 0 {
            expected.insert(hash, Change::Delete(hash));
            lines.push(ListLine::new_delete(expression));
        } else {
            expected.insert(hash, create_upsert(&expression, ThreatType::Malware, &detail));
            lines.push(ListLine::new_upsert(expression, ThreatType::Malware, detail));
        }
    }
    let files: Vec<String> = lines.chunks(14_990).map(serialize_lines).collect();
    let readers = files.iter().map(|file| ("update", file.as_bytes()));
    let import = import_readers(readers, &ImportOptions::new(ImportMode::Update, 101), &|_| {}).unwrap();
    assert_eq!(import.changes, expected.into_values().collect::<Vec<_>>());
    assert_eq!(import.duplicate_count, 30_000 - 101);
}

#[test]
fn update_file_is_refused_as_a_replacement() {
    let lines = [ListLine::new("a.test/", ThreatType::Other, ""), ListLine::new_delete("b.test/")];
    assert!(matches!(get_refusal(serialize_lines(&lines)), RefusalReason::UpdateAsReplacement { line: 2 }));
}

#[test]
fn misspelled_delete_lists_nothing() {
    let update = r#"{"action":"delete","url":"a.test"}
        {"op":"remove","url":"b.test"}
        {"op":"delete","url":"co.uk"}
        {"op":"DELETE","url":"co.uk"}"#;
    let import = import_update(update).unwrap();
    assert_eq!(import.changes, [Change::Delete(hash_expression("co.uk/"))]);
    assert_eq!(get_skipped_lines(&import), [(1, SkipReason::InvalidOperation), (2, SkipReason::InvalidOperation)]);

    let import = import_update("action,url\nDelete,a.test\nupsert,b.test\n").unwrap();
    assert_eq!(import.changes, [create_upsert("b.test/", ThreatType::Other, "")]);
    assert_eq!(get_skipped_lines(&import), [(2, SkipReason::InvalidOperation)]);
}

#[test]
fn update_refuses_a_field_without_effect() {
    let first_lines = serialize_lines(&[ListLine::new_delete("b.test/")]).repeat(1100);
    for (operation, name, value) in [("upsert", "ttl", "5"), ("upsert", "priority", "0"), ("delete", "until", "[1]")] {
        let line = format!(r#"{{"op":"{operation}","url":"a.test/","threat_type":"phishing","{name}":{value}}}"#);
        for update in [line.clone(), first_lines.clone() + &line] {
            let message = import_update(&update).unwrap_err().to_string();
            assert!(message.contains(&format!("--ignored-columns {name}")), "{message}");
            let mut options = create_options(ImportMode::Update);
            options.settings.ignored_columns = vec![name.into()];
            assert!(get_hashes(&import_with_options(&update, &options).unwrap()).contains(&hash_expression("a.test/")));
        }
    }
    let message = get_refusal(r#"{"url":"a.test/","threat_type":"phishing","ttl":5}"#).to_string();
    assert!(message.contains(r#"column "ttl" may withdraw or limit"#), "{message}");
}

#[test]
fn exported_line_is_an_entry_or_an_exception() {
    let exception = r#"{"url":"a.test/x","exception":true,"hash":"00","sources":["allow"],"first_listed":7}"#;
    let entry = r#"{"url":"b.test/","threat_type":"malware","hash":"00","sources":["a.txt"],"first_listed":7}"#;
    for (import, expected) in
        [(import_update(exception).unwrap(), &[][..]), (import_list(format!("{exception}\n{entry}")), &["b.test/"])]
    {
        assert_expressions(&import, expected);
        assert!(import.exceptions.iter().map(|exception| &*exception.expression).eq(["a.test/x"]));
        assert_eq!(import.skipped, []);
    }
}

#[test]
fn plain_feed_is_an_update_of_upserts() {
    assert_eq!(import_update("a.test\n").unwrap().changes, [create_upsert("a.test/", ThreatType::Other, "")]);
}

#[test]
fn empty_update_must_be_explicit() {
    assert!(matches!(import_update("").unwrap_err().reason, RefusalReason::Empty));
    assert_eq!(import_update("[]\n").unwrap().changes, []);
    let options = ImportOptions { allow_empty: true, ..create_options(ImportMode::Update) };
    assert_eq!(import_with_options("", &options).unwrap().changes, []);
    assert!(import_with_options("Not Found", &options).is_err());
    assert_eq!(import_with_options("", &ImportOptions { mode: ImportMode::Replace, ..options }).unwrap().changes, []);
}

#[test]
fn most_specific_duplicate_wins_in_any_order() {
    let descending = [
        (ThreatType::Malware, "loader"),
        (ThreatType::Malware, ""),
        (ThreatType::Phishing, "Bank"),
        (ThreatType::Unwanted, "adware"),
        (ThreatType::Other, "note"),
        (ThreatType::Other, ""),
    ];
    let serialize = |(threat_type, detail)| serialize_lines(&[ListLine::new("a.test/", threat_type, detail)]);
    for (index, &higher) in descending.iter().enumerate() {
        for &lower in &descending[index + 1..] {
            let (high, low) = (serialize(higher), serialize(lower));
            let inputs = [
                vec![high.clone() + &low],
                vec![low.clone() + &high],
                vec![high.clone(), low.clone()],
                vec![low, high],
            ];
            for files in inputs {
                for mode in [ImportMode::Replace, ImportMode::Update] {
                    let readers = files.iter().map(|file| ("feed", file.as_bytes()));
                    let import = import_readers(readers, &create_options(mode), &|_| {}).unwrap();
                    assert_eq!(import.changes, [create_upsert("a.test/", higher.0, higher.1)], "files={files:?}");
                }
            }
        }
    }
}

#[test]
fn explicit_upsert_overrides_a_more_specific_entry() {
    let lines =
        [ThreatType::Malware, ThreatType::Other].map(|threat_type| ListLine::new_upsert("a.test/", threat_type, ""));
    assert_eq!(
        import_update(&serialize_lines(&lines)).unwrap().changes,
        [create_upsert("a.test/", ThreatType::Other, "")]
    );
}

#[test]
fn withdrawn_row_of_an_update_is_a_delete() {
    for rows in ["a.test,false positive\n", "a.test,phishing\na.test,false positive\n"] {
        let import = import_update(&format!("url,status\n{rows}")).unwrap();
        assert_eq!(import.changes, [Change::Delete(hash_expression("a.test/"))], "rows={rows:?}");
    }
}

#[test]
fn unconfirmed_or_filtered_row_of_an_update_is_no_delete() {
    let mut filtering = create_options(ImportMode::Update);
    filtering.settings.row_filter.push("team=mail".parse().unwrap());
    for (text, options) in [
        ("url,verified\nb.test,yes\na.test,no\n", create_options(ImportMode::Update)),
        ("url,status,team\nb.test,online,mail\na.test,false positive,web\n", filtering),
    ] {
        assert_expressions(&import_with_options(text, &options).unwrap(), &["b.test/"]);
    }
}

#[test]
fn update_keeps_both_the_delete_and_the_exception_of_a_url() {
    let update = "{\"op\":\"delete\",\"url\":\"a.test\"}\n{\"op\":\"upsert\",\"url\":\"a.test\",\"exception\":true}\n";
    let import = import_update(update).unwrap();
    assert_eq!((import.changes, import.exceptions.len()), (vec![Change::Delete(hash_expression("a.test/"))], 1));
}

fn format_export_line(expression: &str, url: Option<&str>) -> String {
    let hash = hex::encode(hash_expression(expression));
    format!("{}\n", serde_json::json!({"hash": hash, "threat_type": "malware", "url": url, "sources": ["publish"]}))
}

#[test]
fn exported_url_is_verbatim_unless_a_person_has_edited_it() {
    for expression in ["203.0.113.5/64", "a.test/*", "a.test/kit*login", "a.test/[.]x"] {
        let import = import_list(format_export_line(expression, Some(expression)));
        assert_expressions(&import, &[expression]);
        assert!(import.is_export);
    }
    assert_expressions(&import_list(format_export_line("a.test/", Some("https://b.test"))), &["b.test/"]);
}

#[test]
fn exported_hash_without_a_url_needs_allow_bare_hashes() {
    let long_expression = format!("a.test/{}", "x".repeat(blindlist_feed::MAX_EXPRESSION_SIZE));
    let options = ImportOptions { allow_bare_hashes: true, ..create_options(ImportMode::Replace) };
    for url in [None, Some(&long_expression[..blindlist_feed::MAX_EXPRESSION_SIZE])] {
        let import = import_with_options(format_export_line(&long_expression, url), &options).unwrap();
        assert_eq!(import.changes, [create_upsert(&long_expression, ThreatType::Malware, "")]);
    }
    assert!(matches!(get_refusal(format_export_line("a.test/", None)), RefusalReason::NoValidEntry { .. }));
}
