//! Manual publications under the guard, and the arguments of `allow`.

use blindlist_sources::{EditContext, ManualMode, ManualOptions, RollbackTarget, SizeOverrides, Update};
use blindlist_table::{Change, Record, ThreatType};

use crate::harness::{Publisher, create_contents, create_options, create_samples, format_hosts, parse_records};

fn create_publisher(contents: &str) -> Publisher {
    let publisher = Publisher::new();
    publisher.publish_text(contents, create_options(ManualMode::Replace)).unwrap();
    publisher
}

fn format_array(count: usize) -> String {
    format!("{:?}", Vec::from_iter(format_hosts("a", 0..count).lines()))
}

#[test]
fn replacement_is_refused_for_a_large_fall_or_rise() {
    for (previous_count, contents, expected) in [
        (1000, format_hosts("b", 0..1), "shrink from 1000 to 1 "),
        (2000, format_hosts("a", 0..1599), "shrink from 2000 to 1599"),
        (2000, format_hosts("a", 200..2000), ""),
        (1000, format_hosts("b", 0..799), "shrink from 1000 to 799"),
        (1000, format_hosts("b", 0..800), ""),
        (1000, format_array(500), ""),
        (1000, format_array(499), "shrink"),
        (100, format_hosts("a", 0..1), ""),
        (3, "# END 0 entries\n".to_owned(), "shrink from 3 to 0"),
        (100, format_hosts("a", 0..9000), ""),
        (200, format_hosts("a", 0..4000), ""),
        (200, format_array(4001), "grow from 200 to 4001"),
    ] {
        let previous = format_hosts("a", 0..previous_count);
        let (publisher, options) = (create_publisher(&previous), create_options(ManualMode::Replace));
        let error = publisher.publish_text(&contents, options.clone()).err().unwrap_or_default();
        assert!(error.contains(expected) && error.is_empty() == expected.is_empty(), "expected {expected:?}: {error}");
        if !error.is_empty() {
            let allow_shrink = expected.contains("shrink");
            let publish_text = |allow_shrink: bool| {
                let size_overrides = SizeOverrides { allow_shrink, allow_growth: !allow_shrink };
                publisher.publish_text(&contents, ManualOptions { size_overrides, ..options.clone() })
            };
            assert_eq!(publish_text(!allow_shrink), Err(error));
            publisher.expect_list(previous);
            publish_text(allow_shrink).unwrap();
        }
    }
}

#[test]
fn rolling_window_may_shrink_unless_it_becomes_empty() {
    let publisher = create_publisher(&format_hosts("a", 0..1000));
    let options = ManualOptions { is_rolling_window: true, ..create_options(ManualMode::Replace) };
    assert!(publisher.publish_text("# END 0 entries\n", options.clone()).is_err());
    assert_eq!(publisher.publish_text(format_hosts("a", 999..1001), options).unwrap().removed, 999);
}

#[test]
fn list_or_update_truncated_within_any_line_changes_nothing() {
    for text in create_samples() {
        let publisher = create_publisher(&text);
        let (version, expected) = (publisher.get_version(), publisher.list_records());
        for prefix in
            (1..text.len()).map(|offset| &text[..offset]).filter(|prefix| !prefix.ends_with(['\r', '\n', '}']))
        {
            for mode in [ManualMode::Update, ManualMode::Replace] {
                let removed_count =
                    publisher.publish_text(prefix, create_options(mode)).map_or(0, |report| report.removed);
                if removed_count == 0 {
                    assert_eq!(publisher.list_records(), expected, "{mode:?}: prefix={prefix:?}");
                    continue;
                }
                // Such a file is also the list without a few entries, saved without a final newline.
                let terminated_lines = &prefix[..=prefix.rfind('\n').unwrap()];
                let has_last_entry =
                    prefix.ends_with("a.co") || parse_records(terminated_lines.as_bytes()) != publisher.list_records();
                assert!(removed_count <= 5 && has_last_entry, "{mode:?}: prefix={prefix:?}");
                assert!(publisher.list_records().is_subset(&expected), "prefix={prefix:?}");
                publisher.set_version(version.clone());
            }
        }
    }
}

#[test]
fn missing_final_newline_is_refused_only_where_the_line_may_be_truncated() {
    for (previous, contents, mode, is_accepted) in [
        (format_hosts("a", 0..3), "b.example".to_owned(), ManualMode::Replace, true),
        (format_hosts("a", 0..50), format_hosts("b", 0..8), ManualMode::Replace, true),
        (format_hosts("a", 0..50), format_hosts("a", 0..51), ManualMode::Replace, true),
        (format_hosts("a", 0..3), format_hosts("b", 0..101), ManualMode::Replace, false),
        (format_hosts("a", 0..500), format_hosts("a", 0..501), ManualMode::Replace, false),
        (format_hosts("a", 0..500), format_hosts("a", 1..500), ManualMode::Replace, true),
        (format_hosts("a", 50..500), format_hosts("a", 0..450), ManualMode::Replace, true),
        (format_hosts("a", 0..3), "b.example".to_owned(), ManualMode::Update, false),
        (format_hosts("a", 0..3), "b.example\na-0.example".to_owned(), ManualMode::Update, true),
        (format_hosts("a", 0..3), "op,url\ndelete,a-0.example/".to_owned(), ManualMode::Update, false),
        (format_hosts("a", 0..3), r#"{"op":"delete","url":"a-0.example"}"#.to_owned(), ManualMode::Update, true),
    ] {
        let error = create_publisher(&previous).publish_text(contents.trim_end(), create_options(mode)).err();
        assert_eq!(error.is_none(), is_accepted, "{mode:?} of {contents:.40}: {error:?}");
        assert!(error.is_none_or(|error| error.contains("no line terminator")));
    }
}

#[test]
fn allow_unlists_the_site_or_names_why_it_cannot() {
    for url in ["lure[.]example", "<https://lure.example/>", "hxxps://LURE.example", " \"lure.example\"\r"] {
        let publisher = create_publisher("lure.example\nother.example\n");
        assert_eq!(publisher.allow_urls(&[url]), Ok(Vec::new()), "url={url:?}");
        publisher.expect_list("other.example\n");
    }
    let list = "lure.example\nwww.store.example\nshared.example/kit/\n";
    let publisher = create_publisher(list);
    for (url, expected) in [
        ("*.store.example", "wildcard"),
        ("shared.example/*", "wildcard"),
        ("lure.example,store.example", "not one URL"),
        ("lure.example store.example", "not one URL"),
        ("http://lure.example/,http://store.example/", "lure.example/"),
        ("https://shared.example/a,https://lure.example/", "stay listed as the entry lure.example/"),
        ("/tmp/list.txt", "not one URL"),
        ("store.example", "stay listed as the entry www.store.example/"),
        ("shared.example/kit", "stay listed as the entry shared.example/kit/"),
    ] {
        let error = publisher.allow_urls(&[url]).expect_err(url);
        assert!(error.contains(expected), "url={url:?}: {error}");
    }
    publisher.expect_list(list);
    assert_eq!(publisher.allow_urls(&["store.example", "www.store.example"]).unwrap(), ["store.example/"]);
}

#[test]
fn allow_and_its_removal_apply_to_both_readings_of_a_defanged_path() {
    for url in ["https://shop.example/search?q=lure[.]example", "shop.example/invoice[.]exe"] {
        let list = format!("{url}\nother.example\n");
        let publisher = create_publisher(&list);
        assert_eq!(publisher.allow_urls(&[url]), Ok(Vec::new()), "url={url:?}");
        publisher.expect_list("other.example\n");
        assert_eq!(publisher.editor.query_list(|sources| sources.find_sources(url)).unwrap().entries.len(), 2);
        let disallow = |sources: &blindlist_sources::Sources<'_>| Ok((sources.disallow_urls(&[url.into()])?, ()));
        publisher.editor.edit_list(EditContext::default(), disallow).unwrap();
        publisher.expect_list(list);
    }
}

#[test]
fn record_with_a_reserved_hash_from_an_earlier_release_is_removed_and_cannot_return() {
    let upsert = Change::Upsert(Record::new([u8::MAX; 32], ThreatType::Other, "").unwrap());
    let kept = Change::Upsert(parse_records(b"a.example\n").pop_first().unwrap());
    for mode in [Some(ManualMode::Update), Some(ManualMode::Replace), None] {
        let (publisher, records) = (Publisher::new(), vec![kept.clone(), upsert.clone()]);
        let update = Update { changes: records.clone(), ..Update::default() };
        publisher.edit_list(|_| Ok(update)).unwrap();
        let publish_changes = |mode, changes| {
            publisher.edit_list(move |sources| {
                Ok(sources.publish_manually(create_contents(changes), &create_options(mode))?.0)
            })
        };
        match mode {
            Some(ManualMode::Update) => {
                _ = publish_changes(ManualMode::Update, vec![Change::Delete(upsert.hash())]).unwrap()
            }
            Some(mode) => _ = publish_changes(mode, vec![kept.clone()]).unwrap(),
            None => drop(publisher.restore_version(RollbackTarget::new(&records, None).unwrap(), None)),
        }
        assert!(
            publish_changes(ManualMode::Update, vec![upsert.clone()]).unwrap_err().to_string().contains("reserved")
        );
        publisher.expect_list("a.example\n");
    }
}
