//! The watched directory under the guard.

use std::io::Write;
use std::time::{Duration, SystemTime};

use blindlist_sources::{EditContext, ManualMode, SizeOverrides};
use flate2::write::GzEncoder;
use serde_json::Value;

use crate::harness::{
    Publisher, create_bare_target, create_options, create_samples, format_hosts, parse_records, read_fixture,
};

const ROLLING_SETTINGS: &str = "[\"feed\"]\nrolling_window = true\n";

#[test]
fn sample_edits_take_effect_without_a_person() {
    let cases: Value = serde_json::from_slice(&read_fixture("watched/expected.json")).unwrap();
    for (name, case) in cases.as_object().unwrap() {
        let [before, after] =
            ["before", "after"].map(|key| read_fixture(&format!("watched/{}", case[key].as_str().unwrap())));
        let publisher = Publisher::new();
        if !before.ends_with(b"\n") {
            publisher.write_file("feeds.toml", "[\"feed.txt\"]\nis_complete = true\n");
        }
        assert_eq!(publisher.update_feed("feed.txt", &before), "ok", "{name}");
        publisher.expect_list(&before);
        for suffix in case["backup_suffix"].as_str().into_iter().flat_map(|suffix| [suffix, ".bak", ".BAK", ".orig"]) {
            publisher.write_file(&format!("feed.txt{suffix}"), &before);
        }
        assert_eq!(publisher.update_feed("feed.txt", after), "ok", "{name}");
        for (key, expected) in [("listed", true), ("not_listed", false)] {
            for url in case[key].as_array().unwrap().iter().map(|url| url.as_str().unwrap()) {
                assert_eq!(publisher.is_listed(url.strip_prefix("http://").unwrap()), expected, "{name}: {url}");
            }
        }
    }
}

#[test]
fn known_feed_truncated_at_any_offset_lists_no_partial_line_and_removes_at_most_five_entries() {
    for text in create_samples() {
        let publisher = Publisher::with_capacity(100);
        assert_eq!(publisher.update_feed("feed", &text), "ok", "text={text:?}");
        let (version, expected) = (publisher.get_version(), publisher.list_records());
        assert_eq!(expected.len(), 16, "text={text:?}");
        // Each truncated file follows the previous one, which must not weaken the guard.
        for (prefix, rest) in (0..text.len()).map(|offset| text.split_at(offset)) {
            let fault = publisher.update_feed("feed", prefix);
            let missing_count = rest.lines().filter(|line| line.contains('.')).count();
            if prefix.ends_with(['\r', '\n', '}']) && missing_count <= 5 && !text.starts_with('[') {
                // It equals an edit.
                publisher.expect_list(prefix);
                publisher.set_version(version.clone());
            } else {
                assert_eq!(publisher.list_records(), expected, "prefix={prefix:?}");
                assert!(fault != "ok" || parse_records(prefix.as_bytes()) == expected, "prefix={prefix:?}");
            }
        }
        assert_eq!(publisher.update_feed("feed", &text), "ok", "text={text:?}");
    }
}

#[test]
fn removals_apply_at_once_only_from_a_complete_file_and_otherwise_after_the_delay() {
    let format_array = |indices| format!("{:?}", Vec::from_iter(format_hosts("a", indices).lines()));
    for (settings, contents, expected) in [
        ("", format_hosts("a", 10..100), "ok"),
        ("", format_hosts("a", 0..95), "ok"),
        ("", format_hosts("a", 0..94), "incomplete"),
        ("", format_hosts("b", 0..100), "incomplete"),
        ("", format_hosts("a", 0..90) + "# END 90 entries\n", "ok"),
        ("", format_array(0..90), "ok"),
        ("", format_hosts("a", 1..101).trim_end().to_owned(), "truncated"),
        ("rolling_window = true", format_hosts("b", 0..30), "ok"),
        ("rolling_window = true", format_hosts("b", 0..30).trim_end().to_owned(), "truncated"),
        ("is_complete = true", format_hosts("b", 0..90).trim_end().to_owned(), "ok"),
        ("removal_delay = 0", format_hosts("a", 0..94), "ok"),
    ] {
        let mut publisher = Publisher::new();
        publisher.write_file("feeds.toml", format!("[feed]\n{settings}\n"));
        publisher.update_feed("feed", format_hosts("a", 0..100));
        assert_eq!(publisher.update_feed("feed", &contents), expected, "{settings}: {contents:.30}");
        if expected != "ok" {
            publisher.advance_clock(Duration::from_mins(58));
            // Neither another download of the same entries nor a failover restarts the delay.
            publisher.fail_over();
            assert_eq!(publisher.update_feed("feed", format!("# again\n{contents}")), expected);
            publisher.expect_list(format_hosts("a", 0..100) + &contents[..=contents.rfind('\n').unwrap()]);
            publisher.advance_clock(Duration::from_mins(2));
        }
        publisher.expect_list(&contents);
        assert_eq!(publisher.get_fault("feed"), "ok");
    }
}

#[test]
fn return_of_an_entry_restarts_its_delay_and_a_fall_beyond_the_size_guard_outlasts_it() {
    let publisher = Publisher::new();
    publisher.write_file("feeds.toml", "[feed]\nremoval_delay = \"10m\"\n");
    publisher.update_feed("feed", format_hosts("a", 0..100));
    for (count, listed_count) in [(85, 100), (92, 100), (86, 100), (85, 92), (92, 92)] {
        publisher.update_feed("feed", format_hosts("a", 0..count));
        publisher.advance_clock(Duration::from_mins(3));
        publisher.expect_list(format_hosts("a", 0..listed_count));
    }
    publisher.expect_list(format_hosts("a", 0..92));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 0..50) + "docs.example/"), "shrunk");
    publisher.advance_clock(Duration::from_hours(100));
    publisher.expect_list(format_hosts("a", 0..92));
}

#[test]
fn file_without_a_final_newline_that_changes_at_every_poll_applies_each_change_after_the_delay() {
    let format_rules = |indices: std::ops::Range<usize>| {
        String::from_iter(format_hosts("a", indices).lines().map(|host| format!("||{host}^\n")))
    };
    // The second case loses a rule that has cancelled an entry, so its additions wait too.
    for (cancellation, waits) in [("", false), ("||b.example^\n@@||b.example^\n", true)] {
        let mut publisher = Publisher::new();
        publisher.update_feed("feed", format!("@@||a-90.example/ok/\n{cancellation}{}", format_rules(0..100)));
        for step in 1..=12 {
            assert_eq!(publisher.update_feed("feed", format_rules(step..100 + step) + "||last.example^"), "truncated");
            let (start, end) = (step.saturating_sub(4), if waits && step <= 4 { 100 } else { 100 + step });
            assert_eq!(publisher.has_exception("a-90.example/ok/"), step <= 4, "step={step}");
            assert_eq!(publisher.is_listed("last.example/"), step > 4, "step={step}");
            for index in 0..120 {
                let is_listed = publisher.is_listed(&format!("a-{index}.example/"));
                assert_eq!(is_listed, (start..end).contains(&index), "step={step}, index={index}");
            }
            publisher.advance_clock(Duration::from_mins(15));
            publisher.fail_over();
        }
    }
}

#[test]
fn expired_indicators_leave_whatever_their_share_and_count_toward_no_guard() {
    let format_bundle = |count, has_more_pages: bool, expiry_time: &str| {
        let format_indicator = |index| {
            let valid_until = if index < 30 { expiry_time } else { "2999-01-01T00:00:00Z" };
            let pattern = format!("[domain-name:value = 'a-{index}.example']");
            serde_json::json!({"type": "indicator", "id": format!("indicator--{index}"), "pattern": pattern, "valid_until": valid_until})
        };
        format!(r#"{{"more":{has_more_pages},"objects":{}}}"#, Value::from_iter((0..count).map(format_indicator)))
    };
    for (count, has_more_pages, expected) in [(50, false, "ok"), (50, true, "truncated"), (35, false, "shrunk")] {
        let publisher = Publisher::new();
        let expiry_time = humantime::format_rfc3339(SystemTime::now() + Duration::from_hours(24)).to_string();
        publisher.update_feed("feed", format_bundle(50, has_more_pages, &expiry_time));
        publisher.expect_list(format_hosts("a", 0..50));
        if count < 50 {
            publisher.write_file("feed", format_bundle(count, has_more_pages, &expiry_time));
        }
        publisher.advance_clock(Duration::from_hours(25));
        assert!(publisher.get_fault("feed").starts_with(expected), "{}", publisher.get_fault("feed"));
        publisher.expect_list(format_hosts("a", 30..50));
    }
}

#[test]
fn rolling_window_falls_below_a_tenth_only_with_its_last_entry() {
    let publisher = Publisher::new();
    publisher.write_file("feeds.toml", ROLLING_SETTINGS);
    for (indices, fault, listed) in [
        (0..1000, "ok", 0..1000),
        (990..1010, "ok", 990..1010),
        (1000..6000, "ok", 1000..6000),
        (7000..8000, "ok", 7000..8000),
        (7000..7099, "shrunk", 7000..8000),
        (9000..9100, "ok", 9000..9100),
    ] {
        assert_eq!(publisher.update_feed("feed", format_hosts("a", indices.clone())), fault, "{indices:?}");
        publisher.expect_list(format_hosts("a", listed));
    }
}

#[test]
fn setting_that_a_fault_names_ends_it() {
    for (contents, setting) in [
        (format_hosts("b", 0..300), "rolling_window = true"),
        (format_hosts("b", 0..100), "rolling_window = true"),
        (format_hosts("b", 0..7000), "rolling_window = true"),
        (format_hosts("b", 0..300) + "last.example", "is_complete = true"),
    ] {
        let publisher = Publisher::new();
        publisher.update_feed("feed", format_hosts("a", 0..298));
        publisher.update_feed("feed", &contents);
        assert!(publisher.get_fault("feed").contains(setting), "{}", publisher.get_fault("feed"));
        publisher.write_file("feeds.toml", format!("[feed]\n{setting}\n"));
        publisher.watcher.poll_directory();
        assert_eq!(publisher.get_fault("feed"), "ok");
        publisher.expect_list(contents);
    }
}

#[test]
fn new_contents_truncated_within_any_line_add_only_whole_lines_and_remove_nothing() {
    let publisher = Publisher::with_capacity(100);
    publisher.write_file("feeds.toml", ROLLING_SETTINGS);
    publisher.update_feed("feed", "old.ex\nkept.ex\nlast.ex\n");
    let (version, old_records) = (publisher.get_version(), publisher.list_records());
    let text = "s.ex/f/1\nlast.ex\nkept.ex\ns.ex/f/2\ns.ex/f/3\n";
    for offset in (1..text.len()).filter(|&offset| !text[..offset].ends_with('\n')) {
        publisher.set_version(version.clone());
        assert_ne!(publisher.update_feed("feed", &text[..offset]), "ok", "offset={offset}");
        let records = publisher.list_records();
        assert!(records.is_superset(&old_records), "offset={offset}");
        assert!((&records - &old_records).is_subset(&parse_records(text.as_bytes())), "offset={offset}");
    }
}

#[test]
fn large_fall_is_held_unless_the_file_is_complete() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", format_hosts("a", 0..1000));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 0..899)), "incomplete");
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 202..1001)), "shrunk");
    publisher.expect_list(format_hosts("a", 0..1001));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 200..1000)), "ok");
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 200..900)), "incomplete");

    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(format_hosts("a", 0..10).as_bytes()).unwrap();
    assert_eq!(publisher.update_feed("feed", encoder.finish().unwrap()), "shrunk");
    publisher.expect_list(format_hosts("a", 0..10) + &format_hosts("a", 200..1000));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 200..750) + "# END 550 entries\n"), "ok");
    publisher.expect_list(format_hosts("a", 200..750));
}

#[test]
fn empty_feed_removes_its_entries_once_it_is_accepted() {
    for (contents, expected) in
        [("", "refused"), ("# none\n", "refused"), ("[]", "refused"), ("# END 0 entries\n", "shrunk")]
    {
        let publisher = Publisher::new();
        publisher.update_feed("feed", format_hosts("a", 0..10));
        assert_eq!(publisher.update_feed("feed", contents), expected);
        assert_eq!(publisher.accept_feed("feed").removed, 10);
        assert_eq!(publisher.update_feed("feed", contents), "ok", "a download of the same empty file");
        for (count, expected) in [(500, "grown"), (200, "ok")] {
            let contents = format!("{:?}", Vec::from_iter(format_hosts("b", 0..count).lines()));
            assert_eq!(publisher.update_feed("feed", contents), expected);
        }
    }
}

#[test]
fn large_rise_is_held_and_its_repair_is_not() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", format_hosts("a", 0..100));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 50..5050)), "grown");
    publisher.expect_list(format_hosts("a", 0..100));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 1..101)), "ok");
    publisher.expect_list(format_hosts("a", 1..101));
    publisher.update_feed("feed", format_hosts("a", 50..5050));
    publisher.accept_feed("feed");
    publisher.expect_list(format_hosts("a", 50..5050));
}

#[test]
fn settings_apply_to_their_feed_and_a_mistake_in_them_changes_nothing() {
    let publisher = Publisher::new();
    publisher.update_feed("a.txt", "a.example\n");
    publisher.write_file("feeds.toml", "\u{feff}[\"a.txt\"]\r\nthreat_type = \"malware\"\r\n[\"typo.txt\"]\r\n");
    publisher.update_feed("b.txt", "b.example\n");
    let expected = "{\"url\":\"a.example\",\"threat_type\":\"malware\"}\n{\"url\":\"b.example\"}\n";
    publisher.expect_list(expected);
    assert!(publisher.get_fault("typo.txt").contains("feeds.toml names it, but it has no file"));
    publisher.write_file("feeds.toml", "[a.txt]\n");
    publisher.update_feed("b.txt", "c.example\n");
    assert!(publisher.get_fault(".").contains("quoted file name"), "{}", publisher.get_fault("."));
    publisher.expect_list(expected);
    publisher.write_file("feeds.toml", "[\"a.txt\"]\nthreat = 1");
    publisher.update_feed("a.txt", "d.example\n");
    assert!(publisher.get_fault("a.txt").contains("unknown field `threat`"), "{}", publisher.get_fault("a.txt"));
    publisher.expect_list(expected.replace("b.example", "c.example"));
}

#[test]
fn main_hosts_of_popular_sites_are_held() {
    let publisher = Publisher::new();
    let listed = "lure.wordpress.com\nhttps://www.google.com/url?q=lure\n";
    publisher
        .update_feed("feed", format!("www.google.com\nwww.wikipedia.org\nm.youtube.com\nde.wikipedia.org\n{listed}"));
    publisher.expect_list(listed);
    assert_eq!(publisher.watcher.get_report().held_entries.len(), 4);
}

#[test]
fn new_report_lists_an_entry_that_a_rollback_has_removed() {
    let publisher = Publisher::new();
    publisher.update_feed("old", "kept.example\nthreat.example\nwrong.example\n");
    publisher.restore_version(create_bare_target("kept.example\n"), None);
    publisher.update_feed("new", "threat.example\n");
    publisher.expect_list("kept.example\nthreat.example\n");
}

#[test]
fn reset_that_removes_most_records_needs_acceptance() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "a-0.example\n");
    publisher.restore_version(create_bare_target(&format_hosts("a", 0..1000)), None);
    let reset_list = |allow_shrink| {
        publisher.watcher.reset_list(EditContext::default(), SizeOverrides { allow_shrink, allow_growth: true })
    };
    assert!(reset_list(false).unwrap_err().to_string().contains("shrink from 1000 to 1 "));
    assert_eq!(reset_list(true).unwrap().removed, 999);
}

#[test]
fn long_detail_is_stored_once_and_survives_while_its_entry_is_unlisted() {
    let format_line = |detail: &str| {
        format!("{{\"url\":\"a.example\",\"threat_type\":\"malware\",\"detail\":\"{}\"}}\n", detail.repeat(200))
    };
    let publisher = Publisher::new();
    publisher.update_feed("feed", format_line("x"));
    assert!(!publisher.get_version().metadata.encode().windows(8).any(|window| window == b"xxxxxxxx"));
    publisher.publish_text(format_line("y"), create_options(ManualMode::Update)).unwrap();
    publisher.allow_urls(&["a.example"]).unwrap();
    let disallow = |sources: &blindlist_sources::Sources<'_>| Ok((sources.disallow_urls(&["a.example".into()])?, ()));
    publisher.editor.edit_list(EditContext::default(), disallow).unwrap();
    publisher.expect_list(format_line("y"));
    publisher.publish_text("op,url\ndelete,a.example\n", create_options(ManualMode::Update)).unwrap();
    publisher.editor.edit_list(EditContext::default(), disallow).unwrap();
    publisher.expect_list(format_line("x"));
}

#[test]
fn small_falls_are_held_once_they_add_up_to_half_within_a_day() {
    for (settings, interval_hours, expected) in
        [("", 0, "shrunk"), ("", 7, "shrunk"), ("", 9, "ok"), (ROLLING_SETTINGS, 1, "ok")]
    {
        let mut publisher = Publisher::new();
        publisher.write_file("feeds.toml", settings);
        for first_index in [0, 190, 340, 460] {
            assert_eq!(publisher.update_feed("feed", format_hosts("a", first_index..1000)), "ok");
            publisher.advance_clock(Duration::from_hours(interval_hours));
        }
        publisher.fail_over();
        assert_eq!(publisher.update_feed("feed", format_hosts("a", 560..1000)), expected, "{interval_hours} h");
        if expected == "shrunk" {
            assert!(publisher.get_fault("feed").contains("440 entries after 1000"), "{}", publisher.get_fault("feed"));
            publisher.advance_clock(Duration::from_hours(100));
            assert_eq!(publisher.update_feed("feed", format_hosts("a", 560..1001)), "shrunk");
            publisher.expect_list(format_hosts("a", 460..1001));
            assert_eq!(publisher.accept_feed("feed").removed, 100);
        }
        assert_eq!(publisher.update_feed("feed", format_hosts("a", 580..1001)), "ok");
        publisher.expect_list(format_hosts("a", 580..1001));
    }
}

#[test]
fn rolling_window_that_falls_without_its_last_entry_removes_entries_only_after_the_delay() {
    let publisher = Publisher::new();
    publisher.write_file("feeds.toml", ROLLING_SETTINGS);
    publisher.write_dated_file("feed", format_hosts("a", 100..1100), 10);
    publisher.watcher.poll_directory();
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 0..200)), "incomplete");
    publisher.expect_list(format_hosts("a", 0..1100));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 0..900)), "ok");
    publisher.update_feed("feed", format_hosts("a", 0..300));
    publisher.advance_clock(Duration::from_hours(1));
    assert_eq!(publisher.get_fault("feed"), "ok");
    publisher.expect_list(format_hosts("a", 0..300));
}

/// Returns a bundle with 50 lasting indicators, and 5 that are valid from `start` until `end`, in hours from now.
fn format_timed_bundle(start: u64, end: u64) -> String {
    let format_time = |hours| humantime::format_rfc3339(SystemTime::now() + Duration::from_hours(hours)).to_string();
    let format_indicator = |index| {
        let (valid_from, valid_until) =
            if index < 50 { (None, None) } else { (Some(format_time(start)), Some(format_time(end))) };
        let pattern = format!("[domain-name:value = 'a-{index}.example']");
        serde_json::json!({"type": "indicator", "pattern": pattern, "valid_from": valid_from, "valid_until": valid_until})
    };
    format!(r#"{{"objects":{}}}"#, Value::from_iter((0..55).map(format_indicator)))
}

#[test]
fn successor_starts_and_ends_the_indicators_of_the_file_that_was_imported_last() {
    let mut publisher = Publisher::new();
    publisher.update_feed("feed", format_timed_bundle(1, 3));
    for count in [55, 50] {
        publisher.shift_wall_clock(2 * 3600);
        publisher.fail_over();
        assert_eq!(publisher.get_fault("feed"), "ok");
        publisher.expect_list(format_hosts("a", 0..count));
    }
}

#[test]
fn import_by_a_clock_that_was_ahead_is_repeated_after_its_correction() {
    let publisher = Publisher::new();
    publisher.update_feed("plain", format_hosts("b", 0..100));
    publisher.shift_wall_clock(86_400);
    publisher.write_file("feed", format_timed_bundle(1, 30));
    assert_eq!(publisher.update_feed("plain", format_hosts("b", 0..90)), "incomplete");
    publisher.shift_wall_clock(-86_400);
    publisher.watcher.poll_directory();
    publisher.expect_list(format_hosts("a", 0..50) + &format_hosts("b", 0..100));
    publisher.advance_clock(Duration::from_mins(61));
    publisher.expect_list(format_hosts("a", 0..55) + &format_hosts("b", 0..90));
}
