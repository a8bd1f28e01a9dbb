//! The feed state that earlier releases have written.

use std::time::Duration;

use blindlist_sources::{EntryCounts, ManualMode};
use blindlist_table::{Metadata, Record, Table};
use serde_json::Value;

use crate::harness::{Publisher, Version, create_options, format_hosts, parse_records, read_fixture};

/// The fixtures are the output of `export --feed-state` of an earlier release.
fn open_release_state(name: &str) -> Publisher {
    let publisher = Publisher::new();
    let parse_line = |line: &str| {
        let line: Value = serde_json::from_str(line).unwrap();
        let [hash, threat_type, detail] = ["hash", "threat_type", "detail"].map(|key| line[key].as_str().unwrap());
        Record::new(
            hex::FromHex::from_hex(hash).unwrap(),
            threat_type.parse::<blindlist_table::ThreatType>().unwrap(),
            detail,
        )
        .unwrap()
    };
    let (export, empty_table) =
        (String::from_utf8(read_fixture(&format!("{name}.jsonl"))).unwrap(), publisher.get_version().table);
    let table = Table::build(empty_table.geometry(), empty_table.seed(), export.lines().map(parse_line)).unwrap();
    let state = read_fixture(&format!("{name}.feed-state"));
    let header_size =
        "blindlist feed state 1\n".len() + if state.starts_with(b"blindlist feed state 1") { 32 } else { 72 };
    let metadata = Metadata::default().apply_changes(&state[header_size..]).unwrap();
    publisher.set_version(Version { number: 1, table, metadata });
    publisher.watcher.refresh_report().unwrap();
    publisher
}

/// `fixtures/releases/create.sh` has the commands that these releases ran.
#[test]
fn state_of_each_release_opens_with_no_entry_changed() {
    for name in ["releases/302496a", "releases/a0def54", "releases/384b76a", "releases/dade355c"] {
        let publisher = open_release_state(name);
        let (expected, version) = (publisher.list_records(), publisher.get_version());
        let expect_unchanged = |step: &str| {
            assert_eq!(publisher.list_records(), expected, "name={name} step={step}");
            let EntryCounts { manual, deleted, temporary, unattributed, allowlisted, .. } =
                publisher.editor.query_list(|sources| sources.count_entries()).unwrap();
            assert_eq!(
                [manual, deleted, temporary, unattributed, allowlisted],
                [2, 1, 2, 1, 1],
                "name={name} step={step}"
            );
            assert!(
                publisher.get_fault("shrunk.txt").starts_with("shrunk: 8 entries after 20"),
                "name={name} step={step}"
            );
            assert_eq!(publisher.watcher.get_report().held_entries[0].expression, "google.com/");
        };
        assert_eq!(expected.len(), 27);
        expect_unchanged("open");
        for feed in ["a.txt", "b.jsonl", "shrunk.txt"] {
            publisher.write_file(feed, read_fixture(&format!("releases/feeds/{feed}")));
        }
        publisher.watcher.poll_directory();
        expect_unchanged("poll");
        for feed in ["a.txt", "b.jsonl"] {
            publisher.accept_feed(feed);
            expect_unchanged(feed);
        }
        // This derives every record from its state again.
        publisher.restore_version(version.to_target(), None);
        expect_unchanged("rollback");

        // Each entry still belongs to its source.
        publisher.update_feed("a.txt", "allowed.example\ndeleted.example\nrejected.example\nshared.example\n");
        publisher.update_feed("b.jsonl", "only-b.example/kit\n");
        publisher.accept_feed("shrunk.txt");
        let hosts = format_hosts("shrunk", 1..9)
            + "shared.example\nonly-b.example/kit\nrestored.example\nunattributed.example\n";
        let manual = parse_records(b"url,threat_type\nmanual.example,unwanted\nretyped.example,phishing\n");
        assert_eq!(publisher.list_records(), &parse_records(hosts.as_bytes()) | &manual, "name={name}");
    }
}

#[test]
fn expiring_decisions_of_an_earlier_release_yield_to_the_permanent_ones() {
    let publisher = open_release_state("releases/dade355c-expiring");
    let (expected, version) = (publisher.list_records(), publisher.get_version());
    // This derives every record from its state again.
    assert_eq!(publisher.restore_version(version.to_target(), None).decisions.count, 0);
    assert_eq!(publisher.list_records(), expected);
    assert!(publisher.is_listed("expiring.example/") && !publisher.is_listed("manual.example/"));
    publisher.advance_clock(Duration::from_hours(24 * 366 * 100));
    assert_eq!(publisher.list_records(), open_release_state("releases/dade355c").list_records());
}

#[test]
fn state_of_release_0_2_0_keeps_its_holds_and_decisions() {
    let publisher = open_release_state("0.2.0");
    assert!(publisher.get_fault("cut.txt").starts_with("truncated: line 9"));
    assert!(publisher.get_fault("shrunk.txt").starts_with("shrunk: 8 entries after 20"));
    assert_eq!(publisher.watcher.get_report().held_entries[0].expression, "google.com/");
    let sources = publisher.editor.query_list(|sources| sources.find_sources("typed.example")).unwrap();
    let detail = &sources.entries[0].feeds[0].detail;

    assert_eq!(publisher.update_feed("cut.txt", format_hosts("cut", 0..8) + "cut-8.e"), "truncated");
    assert_eq!(publisher.update_feed("shrunk.txt", format_hosts("shrunk", 0..8)), "shrunk");
    assert_eq!(publisher.update_feed("small.txt", format_hosts("small", 0..3)), "ok");
    assert_eq!(publisher.update_feed("ok.txt", format_hosts("ok", 0..9) + "google.com\n"), "ok");
    let hosts = [("cut", 0..10), ("shrunk", 0..20), ("small", 0..3), ("ok", 2..9)]
        .map(|(name, indices)| format_hosts(name, indices));
    let mut expected = parse_records((hosts.concat() + "manual.example\n").as_bytes());
    expected.extend(parse_records(format!("url,threat_type,detail\ntyped.example,malware,\"{detail}\"\n").as_bytes()));
    assert_eq!(publisher.list_records(), expected);
}

#[test]
fn held_file_of_an_earlier_release_keeps_the_time_of_the_accepted_one() {
    let publisher = open_release_state("releases/a0def54-held");
    // The accepted file has had a-0 to a-39 and the time 1,700,001,000.
    publisher.write_dated_file("feed", format_hosts("a", 0..37), 19_000);
    publisher.watcher.poll_directory();
    assert!(publisher.get_fault("feed").starts_with("outdated"), "{}", publisher.get_fault("feed"));
    assert!(publisher.is_listed("a-39.example/"));
}

#[test]
fn entries_of_an_earlier_release_are_unsearchable_until_they_are_imported_again() {
    let publisher = open_release_state("releases/384b76a-tagged");
    let expected = publisher.list_records();
    assert_eq!(publisher.find_narrower_entries(&["tagged.example"]), (String::new(), expected.len() as u64));
    publisher.publish_text("www.tagged.example/a/kit\n", create_options(ManualMode::Update)).unwrap();
    publisher.update_feed("b.jsonl", read_fixture("releases/feeds/b.jsonl"));
    assert_eq!(
        publisher.find_narrower_entries(&["tagged.example", "only-b.example"]).0,
        "only-b.example/kit www.tagged.example/a/kit"
    );
    assert_eq!(publisher.list_records(), expected);
    let found = publisher.editor.query_list(|sources| sources.search_host("tagged.example")).unwrap();
    assert_eq!(found.entries[0].provenance.first_listed, None);
}

#[test]
fn entry_that_an_earlier_release_holds_for_an_allowlisted_url_waits_for_a_person() {
    let publisher = open_release_state("releases/384b76a-tagged");
    publisher.allow_urls(&["other.example"]).unwrap();
    assert!(!publisher.is_listed("parent.example/"));
    publisher.edit_list(|sources| sources.accept_entry("parent.example")).unwrap();
    assert!(publisher.is_listed("parent.example/") && publisher.has_exception("parent.example/page"));
}
