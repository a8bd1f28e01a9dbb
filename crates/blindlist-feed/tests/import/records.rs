//! The meaning of CSV columns and JSON keys, and the layouts of ThreatFox and MISP.

use blindlist_feed::SkipReason::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

/// Imports one record as CSV and as a JSON array, which must agree.
fn import_record(names: &str, values: &str) -> Result<Vec<Change>, SkipReason> {
    let object: std::collections::BTreeMap<_, _> = names.split(',').zip(values.split(',')).collect();
    let [csv, json] =
        [format!("{names}\n{values}\n"), serde_json::to_string(&[object]).unwrap()].map(
            |feed| match import_with_options(feed, &create_options(ImportMode::Replace)) {
                Ok(import) => Ok(import.changes),
                Err(ImportError { reason: RefusalReason::NoValidEntry { reason, .. }, .. }) => Err(reason),
                Err(error) => panic!("names={names}: {error}"),
            },
        );
    assert_eq!(csv, json, "names={names}");
    csv
}

#[test]
fn record_lists_its_narrowest_location() {
    for (names, values, expected) in [
        ("host,path", "a.test,x/y", Ok("a.test/x/y")),
        ("Host,URI", "a.test,/x", Ok("a.test/x")),
        ("domain,url_path,query", "a.test,/,id=1", Ok("a.test/?id=1")),
        ("domain,hostname", "a.test,user.a.test", Ok("user.a.test/")),
        ("domain,link", "a.test,https://www.a.test/x", Ok("www.a.test/x")),
        ("url,host", "https://a.test/x,192.0.2.1", Ok("a.test/x")),
        ("url,link", "https://a.test/x,https://report.test/1", Ok("a.test/x")),
        ("domain,report", "a.test,https://report.test/a.test/1", Ok("a.test/")),
        ("type,value", "domain|ip,a.test|192.0.2.1", Ok("a.test/")),
        ("type,value,comment", "domain,a.test,https://a.test/x", Ok("a.test/")),
        ("ioc_type,ioc_value", "ip:port,192.0.2.1:443", Ok("192.0.2.1/")),
        ("domain,url", "a.test,https://report.test/1", Err(ConflictingFields)),
        ("url,URL", "a.test/x,b.test/y", Err(ConflictingFields)),
        ("host,resource", "a.test,/x", Err(UnnamedPath)),
        ("domain,landing_page", "a.test,https://a.test/x", Err(UnnamedPath)),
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
            format!("||a.test{path}^$all"),
            format!("\"path\", \"host\"\n\"{path}\", \"a.test\"\n"),
            format!("domain;url\na.test;http://a.test{path}\n"),
            format!("type,indicator\nURL,a.test{path}\n"),
            format!(r#"{{"host":"a.test","path":"{path}"}}"#),
        ] {
            prop_assert_eq!(&import_list(&feed).changes, &expected, "feed={}", feed);
        }
    }
}
