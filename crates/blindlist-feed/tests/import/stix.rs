//! STIX 2 bundles and TAXII envelopes.

use std::time::{Duration, SystemTime};

use blindlist_feed::SkipReason::*;
use serde_json::{Value, json};

use super::*;

const NOW: &str = "2026-06-01T00:00:00Z";

fn parse_time(text: &str) -> SystemTime {
    humantime::parse_rfc3339(text).unwrap()
}

/// Returns an indicator for the domain `host`, with `members` added or replaced.
fn create_indicator(host: &str, members: Value) -> Value {
    let mut indicator = json!({
        "type": "indicator", "id": format!("indicator--{host}"), "modified": "2026-01-01T00:00:00.000Z",
        "pattern": format!("[domain-name:value = '{host}']"), "valid_from": "2026-01-01T00:00:00Z",
        "external_references": [{"url": "https://report.test/1"}],
    });
    indicator.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    indicator
}

fn import_at(objects: &[Value], now: SystemTime) -> Import {
    let bundle = json!({"type": "bundle", "id": "bundle--1", "objects": objects});
    import_with_options(bundle.to_string(), &ImportOptions { now, ..create_options(ImportMode::Replace) }).unwrap()
}

fn get_reasons(import: &Import) -> Vec<SkipReason> {
    import.skipped.iter().map(|entry| entry.reason).collect()
}

#[test]
fn each_container_lists_only_the_patterns_of_its_indicators() {
    let objects = [
        json!({"type": "identity", "id": "identity--1", "name": "Analyst"}),
        json!({"type": "url", "id": "url--1", "value": "https://observed.test/"}),
        create_indicator("a.test", json!({"name": "Bank kit", "labels": ["malicious-activity", "phishing"]})),
    ];
    let bundle = json!({"type": "bundle", "id": "bundle--1", "objects": objects});
    for feed in [
        bundle.to_string(),
        format!("{bundle:#}"),
        json!({"more": false, "objects": objects}).to_string(),
        json!(objects).to_string(),
        objects.iter().map(|object| format!("{object}\n")).collect(),
        objects[2].to_string(),
    ] {
        let import = import_list(&feed);
        assert_eq!(import.changes, [create_upsert("a.test/", ThreatType::Phishing, "Bank kit")], "{feed}");
        let columns = import.files[0].columns.as_ref().unwrap();
        assert!(columns.used.contains(&"pattern".into()) && columns.ignored.contains(&"external_references".into()));
        assert!(!import.files[0].ending.lacks_trailer);
    }
    let ending = import_list(json!({"objects": objects, "more": true}).to_string()).files.remove(0).ending;
    assert!(ending.lacks_trailer && !ending.is_json_document);
    let reason = import_with_settings(bundle.to_string(), "url_column = 'url'").unwrap_err().reason;
    assert!(matches!(reason, RefusalReason::StixWithColumns));
}

#[test]
fn pattern_lists_each_location_that_satisfies_it_alone() {
    for (pattern, expected) in [
        (r"[url:value='https://a.test/it\'s?x=[1] OR y']", Ok(&["a.test/it's?x=[1]%20OR%20y"][..])),
        ("[url:value = 'http://a.test/32']", Ok(&["a.test/32"])),
        ("([url:value = 'a.test/x'] OR [ipv4-addr:value = '192.0.2.1/32'])", Ok(&["a.test/x", "192.0.2.1/"])),
        ("[domain-name:value IN ('a.test', 'b.test')]", Ok(&["a.test/", "b.test/"])),
        ("[file:hashes.'SHA-256' = '0a' OR ipv6-addr:value = '2001:db8::1']", Ok(&["[2001:db8::1]/"])),
        (
            "[network-traffic:dst_ref.type = 'ipv4-addr' AND network-traffic:dst_ref.value = '192.0.2.1' AND \
             network-traffic:dst_port = 443]",
            Ok(&["192.0.2.1/"]),
        ),
        ("[ipv4-addr:value = '192.0.2.0/24']", Err(AddressRange)),
        ("[file:name = 'invoice.zip' AND file:size = 7]", Err(UnsupportedIndicator)),
        ("[url:value!='a.test']", Err(UnsupportedIndicator)),
        ("[url:value != 'a.test']", Err(UnsupportedPattern)),
        ("[url:value NOT IN ('a.test')]", Err(UnsupportedPattern)),
        ("[url:value LIKE 'a.test/%']", Err(UnsupportedPattern)),
        ("[domain-name:value = 'a.test'] AND [file:name = 'x']", Err(UnsupportedPattern)),
        ("[domain-name:value = 'a.test'] AND [url:value = 'a.test/x']", Err(UnsupportedPattern)),
        ("[file:name = 'x'] FOLLOWEDBY [domain-name:value = 'a.test']", Err(UnsupportedPattern)),
        ("([domain-name:value = 'a.test'] OR [file:name = 'x']) REPEATS 5 TIMES", Err(UnsupportedPattern)),
        ("[domain-name:value = 'a.test'] WITHIN 5 SECONDS", Err(UnsupportedPattern)),
        ("[domain-name:value = 'a.test", Err(UnsupportedPattern)),
    ] {
        let objects = [create_indicator("c.test", json!({})), create_indicator("x", json!({"pattern": pattern}))];
        let import = import_at(&objects, parse_time(NOW));
        assert_expressions(&import, &[expected.unwrap_or_default(), &["c.test/"]].concat());
        assert_eq!(get_reasons(&import), Vec::from_iter(expected.err()), "{pattern}");
    }
}

#[test]
fn indicator_that_is_revoked_benign_or_not_valid_lists_nothing() {
    for (members, reason) in [
        (json!({"revoked": true}), NotAThreat),
        (json!({"indicator_types": ["benign"]}), NotAThreat),
        (json!({"valid_until": NOW}), OutsideValidity),
        (json!({"valid_from": "2026-06-01T00:00:00.001Z"}), OutsideValidity),
        (json!({"valid_until": "next week"}), InvalidTime),
        (json!({"pattern_type": "yara"}), UnsupportedPattern),
    ] {
        let import =
            import_at(&[create_indicator("a.test", members), create_indicator("b.test", json!({}))], parse_time(NOW));
        assert_expressions(&import, &["b.test/"]);
        assert_eq!(get_reasons(&import), [reason]);
    }
}

#[test]
fn import_names_the_time_of_its_next_change_and_may_then_be_empty() {
    let end = "2026-07-01T00:00:00Z";
    let objects = [create_indicator("a.test", json!({"valid_from": NOW, "valid_until": end}))];
    for (now, expected_count, next_time) in [
        (parse_time(NOW) - Duration::from_secs(1), 0, Some(NOW)),
        (parse_time(NOW), 1, Some(end)),
        (parse_time(end), 0, None),
    ] {
        let import = import_at(&objects, now);
        assert_eq!((import.changes.len(), import.next_change_time), (expected_count, next_time.map(parse_time)));
    }
}

#[test]
fn newest_version_of_an_indicator_decides_and_cancels_no_other_indicator() {
    let later = "2026-02-01T00:00:00Z";
    for (members, expected) in [
        (json!({"revoked": true}), &[][..]),
        (json!({"modified": later, "valid_until": later}), &[]),
        (json!({"modified": later, "pattern": "[url:value = 'a.test/x']"}), &["a.test/x"]),
        (json!({"modified": "2025-01-01T00:00:00Z", "valid_until": later}), &["a.test/"]),
        (json!({"id": "indicator--other", "revoked": true}), &["a.test/"]),
    ] {
        let mut objects = [create_indicator("a.test", json!({})), create_indicator("a.test", members)];
        for _ in 0..2 {
            objects.reverse();
            assert_expressions(&import_at(&objects, parse_time(NOW)), expected);
        }
    }
}

#[test]
fn filters_apply_to_indicators() {
    let objects =
        [("a.test", "x"), ("b.test", "test")].map(|(host, label)| create_indicator(host, json!({"labels": [label]})));
    for settings in ["row_filter = ['labels.item!=test']", "withdrawal_filter = ['labels.item=test']"] {
        assert_expressions(
            &import_with_settings(json!({"objects": objects}).to_string(), settings).unwrap(),
            &["a.test/"],
        );
    }
}

#[test]
fn host_name_is_listed_and_an_alternative_that_is_no_location_has_a_warning() {
    let pattern = "[hostname:value = 'a.test' OR x-opencti-hostname:value = 'b.test' OR x-site:name = 'c.test']";
    let import = import_list(serde_json::json!({"objects": [{"type": "indicator", "pattern": pattern}]}).to_string());
    assert_expressions(&import, &["a.test/", "b.test/"]);
    assert_eq!(import.warnings[0].reason, SkipReason::UnsupportedAlternative);
}

#[test]
fn highest_version_of_an_indicator_in_any_file_applies_unless_another_source_lists_its_entry() {
    let format_bundle = |versions: &[(u8, u8, &str, bool)]| {
        let objects = versions.iter().map(|(id, day, host, is_revoked)| {
            let (pattern, modified) = (format!("[domain-name:value = '{host}']"), format!("2026-03-0{day}T00:00:00Z"));
            serde_json::json!({"type": "indicator", "id": format!("indicator--{id}"), "pattern": pattern, "modified": modified, "revoked": is_revoked})
        });
        serde_json::json!({"objects": Vec::from_iter(objects)}).to_string()
    };
    let first = [
        (1, 1, "revoked.test", false),
        (2, 1, "typo.test", false),
        (3, 1, "plain.test", false),
        (4, 1, "twice.test", false),
        (5, 1, "twice.test", false),
    ];
    let second = [
        (1, 2, "revoked.test", true),
        (2, 2, "fixed.test", false),
        (3, 2, "plain.test", true),
        (4, 2, "twice.test", true),
    ];
    let mut files = [format_bundle(&first), format_bundle(&first), format_bundle(&second), "plain.test\n".into()];
    for _ in 0..files.len() {
        files.rotate_left(1);
        let readers = files.iter().map(|file| ("feed", file.as_bytes()));
        let import = import_readers(readers, &create_options(ImportMode::Replace), &|_| {}).unwrap();
        assert_expressions(&import, &["fixed.test/", "plain.test/", "twice.test/"]);
    }
}

#[test]
fn each_current_indicator_keeps_its_own_end() {
    let [july, august] = ["2026-07-01T00:00:00Z", "2026-08-01T00:00:00Z"];
    let objects = [
        create_indicator("two.test", json!({"valid_until": august, "id": "indicator--1"})),
        create_indicator("two.test", json!({"valid_until": july})),
        create_indicator("permanent.test", json!({"valid_until": july, "id": "indicator--2"})),
        create_indicator("permanent.test", json!({})),
        create_indicator("revised.test", json!({})),
        create_indicator("revised.test", json!({"valid_until": july, "modified": "2026-02-01T00:00:00Z"})),
    ];
    let expected = [
        ("two.test/", Some(august)),
        ("two.test/", Some(july)),
        ("permanent.test/", Some(july)),
        ("permanent.test/", None),
        ("revised.test/", Some(july)),
    ]
    .map(|(expression, time)| {
        let time = time.map(|time| parse_time(time).duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs());
        (hash_expression(expression), time.unwrap_or(u64::MAX))
    });
    let import = import_at(&objects, parse_time(NOW));
    let ends = import.indicators.iter().map(|indicator| (indicator.records[0].hash, indicator.expiry_time));
    assert_eq!((Vec::from_iter(ends), import.next_start_time), (expected.into(), None));
}

#[test]
fn revoked_indicator_of_an_update_has_ended_and_is_no_delete() {
    let files = [json!({}), json!({"revoked": true})].map(|members| create_indicator("a.test", members).to_string());
    let readers = files.iter().map(|file| ("feed", file.as_bytes()));
    let import = import_readers(readers, &create_options(ImportMode::Update), &|_| {}).unwrap();
    assert_eq!((import.changes, import.expired_hashes), (Vec::new(), vec![hash_expression("a.test/")]));
}
