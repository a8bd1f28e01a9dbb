//! `search`, and the entries that `allow` of a host or directory names.

use std::fs;
use std::time::Duration;

use blindlist_sources::{EditContext, ManualMode, Provenance, SizeOverrides, Update, encode_domain_list_metadata};
use blindlist_table::{Change, ThreatType};

use crate::harness::{Publisher, create_contents, create_options, format_hosts, parse_records};

fn list_upserts(contents: &str) -> Vec<Change> {
    parse_records(contents.as_bytes()).into_iter().map(Change::Upsert).collect()
}

fn publish_hashes(publisher: &Publisher, contents: &str, mode: ManualMode) {
    let contents = create_contents(list_upserts(contents));
    publisher.edit_list(move |sources| Ok(sources.publish_manually(contents, &create_options(mode))?.0)).unwrap();
}

#[test]
fn entry_of_any_source_is_found_below_exactly_the_hosts_and_directories_that_it_overlaps() {
    let contents =
        "a.shop.example/x/y/kit?id=/\nwww.lure.example\n192.0.2.1/kit\nother.example/z/kit\nmyshop.example\n";
    for source in ["first list", "update", "replacement", "feed"] {
        let mut publisher =
            if source == "first list" { Publisher::with_first_list(contents) } else { Publisher::new() };
        match source {
            "update" => _ = publisher.publish_text(contents, create_options(ManualMode::Update)).unwrap(),
            "replacement" => _ = publisher.publish_text(contents, create_options(ManualMode::Replace)).unwrap(),
            "feed" => drop(publisher.update_feed("feed", contents)),
            _ => {}
        }
        // The search reads no file.
        let _ = fs::remove_file(publisher.get_directory().join("feed"));
        publisher.fail_over();
        for (urls, expected) in [
            ("shop.example", "a.shop.example/x/y/kit?id=/"),
            ("a.shop.example/x/ shop.example/x/y/", "a.shop.example/x/y/kit?id=/"),
            ("lure.example 192.0.2.1", "192.0.2.1/kit www.lure.example/"),
            ("lure.example/directory/", "www.lure.example/"),
            ("www.other.example", "other.example/z/kit"),
            ("b.shop.example shop.example/z/ shop.example/y/ www.lure.example a.myshop.example", ""),
            ("other.example other.example/z/kit", ""),
            ("other.example/z", ""),
        ] {
            let actual = publisher.find_narrower_entries(&Vec::from_iter(urls.split(' ')));
            assert_eq!(actual, (expected.to_owned(), 0), "source={source} urls={urls}");
        }
    }
}

#[test]
fn every_narrower_entry_is_named() {
    let publisher = Publisher::new();
    let long_url = format!("shop.example/{}", "x".repeat(8000));
    let mut urls: Vec<_> = (0..3000).map(|index| format!("shop.example/page-{index}")).chain([long_url]).collect();
    publisher.update_feed("feed", urls.join("\n") + "\n");
    urls.sort();
    assert_eq!(publisher.find_narrower_entries(&["shop.example"]), (urls.join(" "), 0));
}

#[test]
fn entry_is_found_only_while_it_is_listed_and_again_after_a_rollback() {
    for is_feed in [false, true] {
        let publisher = Publisher::new();
        let set_contents = |contents| {
            if is_feed {
                publisher.update_feed("feed", contents);
            } else {
                publisher.publish_text(contents, create_options(ManualMode::Replace)).unwrap();
            }
        };
        let expect_entries =
            |expected: &str| assert_eq!(publisher.find_narrower_entries(&["shop.example"]), (expected.to_owned(), 0));
        set_contents("shop.example/kit\n");
        let version = publisher.get_version();
        publisher.allow_urls(&["shop.example/kit"]).unwrap();
        expect_entries("");
        publisher.disallow_url("shop.example/kit").unwrap();
        expect_entries("shop.example/kit");
        set_contents("other.example\n");
        expect_entries("");
        assert!(!publisher.get_version().metadata.encode().windows(4).any(|window| window == b"shop"));
        publisher.restore_version(version.to_target(), None);
        expect_entries("shop.example/kit");
    }
}

#[test]
fn bare_hash_is_counted_as_unsearchable_until_its_expression_arrives() {
    for mode in [ManualMode::Update, ManualMode::Replace] {
        let publisher = Publisher::new();
        publish_hashes(&publisher, "shop.example/kit\nshop.example\n", mode);
        assert_eq!(publisher.find_narrower_entries(&["shop.example"]), (String::new(), 1));
        assert_eq!(publisher.find_narrower_entries(&["shop.example", "shop.example/kit"]), (String::new(), 0));
        assert_eq!(publisher.find_narrower_entries(&["shop.example/page"]), (String::new(), 0));
        publisher.update_feed("feed", "shop.example/kit\n");
        assert_eq!(publisher.find_narrower_entries(&["shop.example"]), ("shop.example/kit".to_owned(), 0));
    }
}

#[test]
fn declared_list_of_domains_needs_no_expressions() {
    let publisher = Publisher::new();
    let (changes, metadata_changes) = (list_upserts("a.example\nb.example\n"), encode_domain_list_metadata());
    publisher.edit_list(|_| Ok(Update { changes, metadata_changes, ..Update::default() })).unwrap();
    assert_eq!(publisher.editor.query_list(|sources| sources.search_host("a.example")).unwrap().entries.len(), 1);
    assert_eq!(publisher.find_narrower_entries(&["a.example"]).1, 0);
    for mode in [ManualMode::Update, ManualMode::Replace] {
        publish_hashes(&publisher, "a.example/kit\n", mode);
        assert_eq!(publisher.find_narrower_entries(&["a.example"]).1, 1, "mode={mode:?}");
    }
}

#[test]
fn expressions_of_existing_entries_are_added_in_bounded_batches() {
    let publisher = Publisher::with_capacity(5000);
    let contents = format_hosts("a", 0..5000).replace('\n', &format!("/{}\n", "x".repeat(9000)));
    let changes = list_upserts(&contents);
    publisher.edit_list(|_| Ok(Update { changes, ..Update::default() })).unwrap();
    // The limit of the state follows from max_records.
    let mut version = publisher.get_version();
    let geometry = blindlist_table::Geometry::new(100_000).unwrap();
    version.table =
        blindlist_table::Table::build(geometry, version.table.seed(), version.table.iter_records()).unwrap();
    publisher.set_version(version);
    publisher.write_file("feed", &contents);
    let (mut counts, mut size) = (vec![5000], 0);
    while counts.last() != Some(&0) {
        publisher.watcher.poll_directory();
        let previous_size = std::mem::replace(&mut size, publisher.get_version().metadata.get_encoded_size());
        assert!(size > previous_size && size - previous_size < 32 << 20, "counts={counts:?} size={size}");
        counts.push(publisher.find_narrower_entries(&["other.example"]).1);
    }
    assert!(counts.len() > 2, "counts={counts:?}");
    let number = publisher.get_version().number;
    publisher.watcher.poll_directory();
    assert_eq!(publisher.get_version().number, number);
}

#[test]
fn search_has_the_sources_and_the_time_of_the_first_listing() {
    let publisher = Publisher::with_first_list("first.shop.example\nshop.example/old\n");
    let search_host = || publisher.editor.query_list(|sources| sources.search_host("shop.example")).unwrap().entries;
    publisher.update_feed("a", "shop.example/old\nshop.example/new\nmyshop.example\n");
    let new_time = search_host()[1].provenance.first_listed.clone();
    assert!(new_time.as_deref() > Some("2024"), "{new_time:?}");
    publisher.advance_clock(Duration::from_hours(24));
    publisher.update_feed("b", "url,threat_type,detail\nshop.example/new,malware,kit\n");
    publisher.publish_text("shop.example/new\n", create_options(ManualMode::Update)).unwrap();
    let first_time = Some("2023-11-14T22:13:20Z".to_owned());
    let expected = [
        ("first.shop.example/", vec!["first list"], first_time.clone()),
        ("shop.example/new", vec!["a", "b", "publish"], new_time),
        ("shop.example/old", vec!["a"], first_time),
    ]
    .map(|(url, sources, first_listed)| Provenance {
        url: Some(url.into()),
        sources: sources.into_iter().map(Into::into).collect(),
        first_listed,
    });
    let entries = search_host();
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.provenance.clone())), expected);
    assert_eq!((entries[1].threat_type, entries[1].detail.as_str()), (ThreatType::Malware, "kit"));
}

#[test]
fn reset_removes_the_first_list_only_while_a_feed_remains() {
    for has_other_feed in [false, true] {
        let publisher = Publisher::with_first_list("first.example\nfirst.test/kit\n");
        publisher.update_feed("feed", "shop.example/kit\n");
        if has_other_feed {
            publisher.update_feed("other", "a.example\n");
        }
        let version = publisher.get_version();
        fs::remove_file(publisher.get_directory().join("feed")).unwrap();
        publisher.accept_feed("feed");
        publisher.restore_version(version.to_target(), None);
        assert!(publisher.is_listed("shop.example/kit") && publisher.get_fault(".").starts_with("overridden"));
        publisher.watcher.reset_list(EditContext::default(), SizeOverrides::default()).unwrap();
        publisher.expect_list(if has_other_feed { "a.example\n" } else { "first.example\nfirst.test/kit\n" });
    }
}
