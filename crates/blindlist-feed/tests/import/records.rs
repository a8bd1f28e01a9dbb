//! The meaning of CSV columns and JSON keys, and the layouts of ThreatFox and MISP.

use blindlist_feed::SkipReason::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

/// Returns the comma-separated `rows` below `names` as CSV and as a JSON array.
fn format_table(names: &str, rows: &str) -> [String; 2] {
    let create_object = |row| names.split(',').zip(str::split(row, ',')).collect::<std::collections::BTreeMap<_, _>>();
    let objects: Vec<_> = rows.lines().map(create_object).collect();
    [format!("{names}\n{rows}\n"), serde_json::to_string(&objects).unwrap()]
}

/// Imports one record as CSV and as a JSON array, which must agree.
fn import_record(names: &str, values: &str) -> Result<Vec<Change>, SkipReason> {
    let [csv, json] = format_table(names, values).map(|feed| match import_with_settings(feed, "") {
        Ok(import) => Ok(import.changes),
        Err(ImportError { reason: RefusalReason::NoValidEntry { reason, .. }, .. }) => Err(reason),
        Err(error) => panic!("names={names}: {error}"),
    });
    assert_eq!(csv, json, "names={names}");
    csv
}

#[test]
fn record_lists_its_narrowest_location() {
    for (names, values, expected) in [
        ("host,path", "a.test,x/y", Ok("a.test/x/y")),
        ("Host,URI", "a.test,/x", Ok("a.test/x")),
        ("domain,url_path,query", "a.test,/,id=1", Ok("a.test/?id=1")),
        ("domain,path,query", "a.test,,id=1", Ok("a.test/?id=1")),
        ("url,is_malware", "a.test,0", Err(NotAThreat)),
        ("domain,hostname", "a.test,user.a.test", Ok("user.a.test/")),
        ("domain,link", "a.test,https://www.a.test/x", Ok("www.a.test/x")),
        ("url,host", "https://a.test/x,192.0.2.1", Ok("a.test/x")),
        ("url,link", "https://a.test/x,https://report.test/1", Ok("a.test/x")),
        ("domain,report", "a.test,https://report.test/a.test/1", Ok("a.test/")),
        ("type,value", "domain|ip,a.test|192.0.2.1", Ok("a.test/")),
        ("type,value,comment", "domain,a.test,https://a.test/x", Ok("a.test/")),
        ("ioc_type,ioc_value", "ip:port,192.0.2.1:443", Ok("192.0.2.1/")),
        ("url,ip", "https://a.test/x,192.0.2.1", Ok("a.test/x")),
        ("subdomain,domain", "user,b.test", Err(NameWithoutDot)),
        ("ip,host", "192.0.2.1,Sample Hosting", Ok("192.0.2.1/")),
        ("url,domain", "none,a.test", Err(NameWithoutDot)),
        ("type,value", "wallet,0a1b", Err(UnsupportedIndicator)),
        ("type,value,to_ids", "github-repository,a.test/x,1", Err(UnsupportedIndicator)),
        ("domain,ip", ",192.0.2.1", Ok("192.0.2.1/")),
        ("Indicator,Data,Notes", "url_path,hxxp://a[.]test/x,", Ok("a.test/x")),
        ("geo.country,url", "ZZ,a.test/x", Ok("a.test/x")),
        ("url,status,active,expires", "a.test/x,Online,YES,", Ok("a.test/x")),
        ("Indicator,Data", "description,https://report.test/", Err(UnsupportedIndicator)),
        ("type,value,to_ids", "domain,a.test,No", Err(NotAThreat)),
        ("url,is_active", "a.test,false", Err(NotAThreat)),
        ("url,threat_type", "a.test,benign", Err(NotAThreat)),
        ("type,value,to_ids,object_name,object_relation", "domain,a.test,1,url,domain", Err(UrlPart)),
        ("type,value,to_ids,object_name,object_relation", "domain,a.test,1,domain-ip,domain", Ok("a.test/")),
        ("url,threat_type", "http://10.1.2.3/gate.php,malware", Err(LocalName)),
        ("type,value", "filename,invoice.zip", Err(UnsupportedIndicator)),
        ("type,value", "link,https://report.test/", Err(UnsupportedIndicator)),
        ("type,value,to_ids", "domain,a.test,0", Err(NotAThreat)),
        ("url,label", "a.test,Benign", Err(NotAThreat)),
        ("id,url", "1,http://127.0.0.1:8080/", Err(LocalName)),
    ] {
        let expected = expected.map(|expression| vec![create_upsert(expression, ThreatType::Other, "")]);
        assert_eq!(import_record(names, values), expected, "names={names} values={values}");
    }
}

#[test]
fn ambiguous_table_is_refused_with_a_setting_that_imports_it() {
    for (names, rows, setting, expected) in [
        ("domain,url", "bank.test,https://a.test/1", r#"url_column = "url""#, "a.test/1"),
        ("domain,ip", "a.test,192.0.2.1", r#"url_column = "domain""#, "a.test/"),
        ("ip,link", "192.0.2.1,https://report.test/1", r#"url_column = "ip""#, "192.0.2.1/"),
        ("ip,hostname", "192.0.2.1,reverse.test", r#"url_column = "ip""#, "192.0.2.1/"),
        ("uri,url", "a.test/x,b.test/yz", r#"url_column = "uri""#, "a.test/x"),
        ("host,resource", "a.test,/x", r#"path_column = "resource""#, "a.test/x"),
        ("domain,landing page", "a.test,https://a.test/x", r#"url_column = "landing_page""#, "a.test/x"),
        ("source_ip,source_url,type", "192.0.2.1,a.test/x,url", r#"url_column = "source_url""#, "a.test/x"),
        ("备注,网址", "x,a.test", r#"url_column = "网址""#, "a.test/"),
        ("id,$(site)", "1,a.test", r#"url_column = "site""#, "a.test/"),
        ("url,label", "a.test,1\nb.test,0", r#"row_filter = ["label=1"]"#, "a.test/"),
        ("url,status", "a.test,New\nb.test,disputed", r#"row_filter = ["status=new"]"#, "a.test/"),
        ("url,confirmed", "a.test,x\nb.test,", r#"row_filter = ["confirmed=x"]"#, "a.test/"),
        ("url,valid_until", "a.test,\nb.test,2020-01-01", r#"row_filter = ["valid_until="]"#, "a.test/"),
        ("url,review", "a.test,\nb.test,False-Positive", r#"row_filter = ["review="]"#, "a.test/"),
    ] {
        for feed in format_table(names, rows) {
            let message = get_refusal(&feed).to_string();
            let hint =
                setting.rsplit_once('=').filter(|_| setting.starts_with("row_filter")).map_or(setting, |parts| parts.0);
            assert!(message.contains(hint) && names.split(',').all(|name| message.contains(name)), "{message}");
            assert_expressions(&import_with_settings(&feed, setting).unwrap(), &[expected]);
        }
    }
}

#[test]
fn ambiguous_row_below_the_sample_is_refused() {
    for (row, hint) in [("b.test,/x,confirmed", "--path-column resource"), ("c.test,,disputed", "--row-filter status=")]
    {
        for feed in format_table("host,resource,status", &("a.test,,confirmed\n".repeat(1100) + row)) {
            assert!(get_refusal(feed).to_string().contains(hint), "{row}");
        }
    }
}

#[test]
fn withdrawn_row_cancels_other_rows_in_either_order() {
    for (name, values, is_listed) in [
        ("ActionType", "block unblock", false),
        ("ActionType", "block block unblock", false),
        ("ActionType", "block unblock block", false),
        ("status", "removed listed", false),
        ("blocked", "true true false", false),
        ("false_positive", "no yes", false),
        ("status", "confirmed confirmed false_positive", false),
        ("to_ids", "0 1", true),
    ] {
        let mut rows: Vec<_> = values.split(' ').map(|value| format!("a.test,{value}")).collect();
        for _ in 0..2 {
            rows.reverse();
            for feed in format_table(&format!("domain,{name}"), &rows.join("\n")) {
                // With this limit, duplicates are merged before they are cancelled.
                let options = ImportOptions { allow_empty: true, ..ImportOptions::new(ImportMode::Replace, 1) };
                let import = import_with_options(&feed, &options).unwrap();
                assert_eq!(import.changes.len(), usize::from(is_listed), "{feed}");
                let (reason, skipped_count) = if is_listed { (NotAThreat, 1) } else { (ConflictingRows, rows.len()) };
                assert!(import.skipped.iter().map(|entry| entry.reason).eq([reason]), "{feed}");
                assert_eq!(import.skipped_count, skipped_count as u64, "{feed}");
            }
        }
    }
}

#[test]
fn nested_member_withdraws_its_row() {
    let format_feeds = |member: &str| {
        let listed = r#"{"url":"a.test","meta":{"false_positive":false,"url":"c.test"},"threat":{"type":"kit"}}"#;
        let other = format!(r#"{{"url":"b.test",{member}}}"#);
        [format!("[{listed},{other}]"), format!("{listed}\n{other}\n")]
    };
    for member in [
        r#""meta":{"false_positive":true}"#,
        r#""a":{"b":{"active":false}}"#,
        r#""reviews":[{"category":"false positive"}]"#,
    ] {
        for import in format_feeds(member).map(import_list) {
            assert_expressions(&import, &["a.test/"]);
            assert!(import.skipped.iter().map(|entry| entry.reason).eq([NotAThreat]), "{member}");
        }
    }
    for (member, name) in
        [(r#""meta":{"status":"disputed"}"#, "meta.status"), (r#""tags":["x","benign"]"#, "tags.item")]
    {
        for feed in format_feeds(member) {
            assert!(get_refusal(&feed).to_string().contains(&format!("{name}\" may withdraw")), "{feed}");
            assert_expressions(
                &import_with_settings(feed, &format!("row_filter = ['{name}=']")).unwrap(),
                &["a.test/"],
            );
        }
    }
    assert!(get_refusal("url,meta_false_positive\na.test,true\n").to_string().contains("may withdraw"));
}

#[test]
fn misp_object_is_recognised_in_each_layout() {
    let attribute = r#""type":"domain","value":"a.test","to_ids":true,"object_relation":"domain""#;
    // Only the first layout shows that an object has no URL.
    for (name, counts) in [("url", [0, 0]), ("http-request", [0, 0]), ("custom", [1, 0]), ("domain-ip", [1, 1])] {
        for (expected_count, feed) in counts.into_iter().zip([
            format!(r#"{{"Event":{{"Object":[{{"Attribute":[{{{attribute}}}],"name":"{name}"}}]}}}}"#),
            format!(r#"{{"response":{{"Attribute":[{{{attribute},"Object":{{"id":"1","name":"{name}"}}}}]}}}}"#),
        ]) {
            let options = ImportOptions { allow_empty: true, ..create_options(ImportMode::Replace) };
            let import = import_with_options(&feed, &options).unwrap();
            assert_eq!(
                (import.changes.len() as u64, import.skipped_count),
                (expected_count, 1 - expected_count),
                "{feed}"
            );
        }
    }
}

#[test]
fn attribute_of_a_deleted_misp_object_lists_nothing_and_cancels_nothing() {
    let [deleted, shared] =
        ["a.test", "b.test"].map(|host| format!(r#""type":"domain","value":"{host}","to_ids":true"#));
    for flag in ["true", "\"1\"", "1"] {
        let object = format!(r#""name":"domain-ip","deleted":{flag}"#);
        for feed in [
            format!(
                r#"{{"Attribute":[{{{shared}}}],"Object":[{{"Attribute":[{{{deleted}}},{{{shared}}}],{object}}}]}}"#
            ),
            format!(r#"{{"response":{{"Attribute":[{{{shared}}},{{{deleted},"Object":{{{object}}}}}]}}}}"#),
        ] {
            assert_expressions(&import_list(feed), &["b.test/"]);
        }
    }
}

#[test]
fn allow_array_holds_exceptions() {
    for (allow, settings) in [
        (r#""whitelist":["docs.a.test","b.test"]"#, ""),
        (r#""Allowed-Domains":["docs.a.test","b.test"]"#, "array_key = 'deny'"),
        (r#""allow":{"domains":["docs.a.test","b.test"]}"#, ""),
        (r#""allowlist":[{"domain":"docs.a.test"},{"domain":"b.test"}]"#, ""),
    ] {
        let import =
            import_with_settings(format!(r#"{{"deny":["a.test","b.test"],{allow},"fuzzy":[]}}"#), settings).unwrap();
        assert_expressions(&import, &["a.test/"]);
        assert!(is_url_listed(&import, "www.a.test") && !is_url_listed(&import, "docs.a.test/x"), "{allow}");
        assert_eq!(import.files[0].columns.as_ref().unwrap().ignored, ["fuzzy"]);
    }
    assert!(matches!(get_refusal(r#"{"whitelist":["a.test"]}"#), RefusalReason::NoEntryArray { .. }));
}

#[test]
fn cert_polska_layouts_list_the_domains_that_are_not_deleted() {
    let rows = "1,a.test,2026-05-01,2026-05-02\n2,b.test,2026-05-01,2026-05-02\n3,a.test,2026-05-03,";
    let actions = "1,a.test,9,block\n2,b.test,9,block\n1,a.test,9,unblock\n2,b.test,9,unblock\n3,a.test,9,block";
    for (names, rows) in [
        ("RegisterPositionId,DomainAddress,InsertDate,DeleteDate", rows),
        ("PozycjaRejestru,AdresDomeny,DataWpisu,DataWykreslenia", rows),
        ("RegisterPositionId,DomainAddress,ActionTime,ActionType", actions),
    ] {
        let [csv, json] = format_table(names, rows);
        for import in [csv.replace(',', "\t"), json].map(import_list) {
            assert_eq!(import.changes, [create_upsert("a.test/", ThreatType::Phishing, "")], "{names}");
            assert_eq!(import.files[0].columns.as_ref().unwrap().preset.as_deref(), Some("cert_polska"));
        }
    }
}

#[test]
fn record_that_ends_before_its_path_is_skipped() {
    let import = import_list("host,path,note\na.test\nb.test,/x,\n");
    assert_expressions(&import, &["b.test/x"]);
    assert_eq!(get_skipped_lines(&import), [(2, MissingUrl)]);
}

#[test]
fn threatfox_layouts_give_the_same_record() {
    let indicator = r#""ioc_type":"url","threat_type":"botnet_cc","malware_printable":"Loader","tags":["a","b"]"#;
    for feed in [
        "# \"tags\",\"ioc_value\",\"ioc_type\",\"threat_type\",\"malware_printable\"\n\
         \"a, \"\"b\"\"\", \"http://a.test/x\", \"url\", \"botnet_cc\", \"Loader\"\n# Number of entries: 1"
            .to_owned(),
        format!("{{\n\"17\": [{{\"ioc_value\":\"http://a.test/x\",{indicator}}}]\n}}"),
        format!(r#"{{"query_status":"ok","data":[{{"ioc":"http:\/\/a.test\/x",{indicator}}}]}}"#),
    ] {
        assert_eq!(import_list(&feed).changes, [create_upsert("a.test/x", ThreatType::Malware, "Loader")], "{feed}");
    }
}

#[test]
fn misp_event_lists_only_its_attributes_for_detection() {
    let event = r#"{"info": "report",
        "Attribute": [{"type": "domain", "value": "a.test", "to_ids": true, "deleted": false},
            {"type": "domain", "value": "context.test", "to_ids": false},
            {"type": "domain", "value": "deleted.test", "to_ids": true, "deleted": true}],
        "ShadowAttribute": [{"type": "domain", "value": "proposal.test", "to_ids": true}],
        "RelatedEvent": [{"Event": {"Attribute": [{"type": "domain", "value": "related.test", "to_ids": true}]}}],
        "Object": [{"Attribute": [{"type": "url", "value": "https://b.test/x", "to_ids": true}]}]}"#;
    let wrapped = format!(r#"{{"Event":{event}}}"#);
    for feed in [
        event,
        &wrapped,
        &wrapped.replace('\n', ""),
        &format!("[{wrapped}]"),
        &format!(r#"{{"response":[{wrapped}]}}"#),
    ] {
        let import = import_list(feed);
        assert_expressions(&import, &["a.test/", "b.test/x"]);
        assert_eq!(import.skipped_count, 2);
        assert!(matches!(get_refusal(&feed[..feed.len() - 1]), RefusalReason::Truncated { .. }), "{feed}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 500, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default()
    })]

    #[test]
    fn every_format_lists_a_url_and_not_its_host(path in "(/[a-zA-Z0-9_~-]{1,8}){1,4}(/|\\.php|\\?id=[0-9]{1,4})?") {
        let expected = [create_upsert(&format!("a.test{path}"), ThreatType::Other, "")];
        for feed in [
            format!("https://a.test{path} ; like bank.test"),
            format!("hxxp://a[.]test{path}"),
            format!("||a.test{path}{}$all", if path.ends_with('/') { '^' } else { '|' }),
            format!("\"path\", \"host\"\n\"{path}\", \"a.test\"\n"),
            format!("domain;url\na.test;http://a.test{path}\n"),
            format!("type,indicator\nURL,a.test{path}\n"),
            format!(r#"{{"host":"a.test","path":"{path}"}}"#),
        ] {
            prop_assert_eq!(&import_list(&feed).changes, &expected, "feed={}", feed);
        }
    }
}

#[test]
fn domain_of_a_misp_object_is_listed_unless_the_object_has_a_url_on_it() {
    for (kind, relation, value, is_listed) in [
        ("text", "name", "Sample", true),
        ("url", "url", "https://store.test/app", true),
        ("url", "url", "https://www.a.test/kit", false),
        ("link", "source", "https://a.test/u/1", false),
        ("text", "resource_path", "/kit", false),
    ] {
        let attributes = [("domain", "domain", "a.test"), (kind, relation, value), ("hostname", "c2", "b.test")].map(
            |(kind, relation, value)| serde_json::json!({"type": kind, "object_relation": relation, "value": value, "to_ids": true}),
        );
        let feed = serde_json::json!({"Event": {"Object": [{"name": "android-app", "Attribute": attributes}]}});
        assert_eq!(is_url_listed(&import_list(feed.to_string()), "https://a.test/"), is_listed, "value={value}");
    }
}

#[test]
fn address_beside_a_host_and_a_path_is_where_that_url_is_hosted() {
    let import = import_list("#domain,ioc,uri_path,ip\nbeacon.lure.test,Suspected control server,/poll,192.0.2.15\n");
    assert_expressions(&import, &["beacon.lure.test/poll"]);
    let message = get_refusal("domain,ioc,ip\nbeacon.lure.test,Suspected control server,192.0.2.15\n").to_string();
    assert!(message.contains("--url-column domain"), "{message}");
}
