//! Damaged files, old copies, and the good files that end their faults.

use std::fs::{self, File};
use std::time::{Duration, UNIX_EPOCH};

use blindlist_sources::{EditContext, SizeOverrides, Update};
use blindlist_table::Change;

use crate::harness::{Publisher, format_hosts, parse_records};

fn write_dated_file(publisher: &Publisher, name: &str, contents: &str, day: u64) {
    publisher.write_file(name, contents);
    let time = UNIX_EPOCH + Duration::from_hours(24 * day);
    File::open(publisher.get_directory().join(name)).unwrap().set_modified(time).unwrap();
    publisher.watcher.poll_directory();
}

#[test]
fn cut_at_any_line_end_is_held_or_reported() {
    for settings in ["", "[feed]\nrolling_window = true\n"] {
        let publisher = Publisher::with_capacity(1000);
        publisher.write_file("feeds.toml", settings);
        publisher.update_feed("feed", format_hosts("a", 20..140));
        let (version, old_records) = (publisher.get_version(), publisher.list_records());
        for line_count in 1..140 {
            publisher.set_version(version.clone());
            publisher.update_feed("feed", format_hosts("a", 0..line_count));
            let report = publisher.watcher.get_report().feeds["feed"].clone();
            let is_applied = line_count >= if settings.is_empty() { 135 } else { 115 };
            assert_eq!((report.notice.is_some(), report.fault.is_none()), (is_applied, is_applied), "{line_count}");
            assert_eq!(publisher.list_records().is_superset(&old_records), !is_applied, "{line_count}");
        }
    }
}

#[test]
fn json_error_response_neither_removes_nor_adds() {
    for settings in ["", "[feed]\nrolling_window = true\n"] {
        let publisher = Publisher::new();
        publisher.write_file("feeds.toml", settings);
        publisher.update_feed("feed", format!("{:?}", Vec::from_iter(format_hosts("a", 0..50).lines())));
        for index in 0..2 {
            let response = format!(r#"[{{"code":401,"url":"https://feed.example/{index}"}}]"#);
            assert_ne!(publisher.update_feed("feed", response), "ok");
            publisher.expect_list(format_hosts("a", 0..50));
        }
    }
}

#[test]
fn grown_file_confirms_no_fall() {
    let publisher = Publisher::with_capacity(20_000);
    publisher.update_feed("feed", format_hosts("a", 1..700));
    assert_eq!(publisher.update_feed("feed", format_hosts("b", 0..15_000)), "grown");
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 0..580)), "shrunk");
    publisher.expect_list(format_hosts("a", 0..700));
}

#[test]
fn truncated_file_without_its_exceptions_adds_nothing() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "||a.example^\n||b.example^\n||c.example^\n@@||a.example^\n");
    assert_eq!(publisher.update_feed("feed", "||a.example^\n||b.exa"), "truncated");
    publisher.expect_list("b.example\nc.example\n");
}

#[test]
fn second_good_file_confirms_a_changed_ending() {
    let first = format_hosts("a", 0..50) + "innocent.example";
    for (first, terminator) in [(first.clone(), ""), (first.clone() + "\n", ""), (first + "\n# END 51 entries\n", "\n")]
    {
        let publisher = Publisher::new();
        publisher.update_feed("feed", first);
        for (count, is_listed) in [(60, true), (70, false)] {
            publisher.update_feed("feed", format_hosts("a", 0..count).trim_end().to_owned() + terminator);
            assert_eq!(publisher.is_listed("innocent.example/"), is_listed, "terminator={terminator:?}");
        }
    }
}

#[test]
fn reset_reads_the_directory_first() {
    let publisher = Publisher::new();
    let changes = parse_records(b"partner.example\n").into_iter().map(Change::Upsert).collect();
    publisher.editor.edit_list(EditContext::default(), |_| Ok((Update { changes, ..Update::default() }, ()))).unwrap();
    publisher.update_feed("base", "base.example\n");
    publisher.write_file("partner", "<html></html>");
    assert!(publisher.watcher.reset_list(EditContext::default(), SizeOverrides::ALL).is_err());
    assert!(publisher.is_listed("partner.example/"));
}

#[test]
fn old_copies_are_outdated_with_and_without_restarts() {
    for is_restarted in [false, true] {
        let (mut publisher, mut listed) = (Publisher::new(), 0..0);
        for (indices, day, expected) in [
            (0..100, 10, "ok"),
            (1..110, 20, "ok"),
            (2..110, 15, "outdated"),
            (1..110, 5, "ok"),
            (2..110, 15, "outdated"),
            (0..100, 30, "outdated"),
            (1..111, 50_000, "ok"),
            (1..112, 31, "ok"),
            (1..111, 32, "ok"),
        ] {
            if is_restarted {
                publisher.restart_watcher();
            }
            write_dated_file(&publisher, "feed", &format_hosts("a", indices.clone()), day);
            assert!(publisher.get_fault("feed").starts_with(expected), "day={day}: {}", publisher.get_fault("feed"));
            if expected == "ok" {
                listed = indices;
            }
            publisher.expect_list(format_hosts("a", listed.clone()));
        }
    }
}

#[test]
fn file_that_is_older_than_a_held_one_is_outdated_only_if_it_lacks_its_additions() {
    // An interrupted download has the time of its last write, and a complete one that of the server's file.
    for (cuts, complete, expected) in [
        (vec![(160, 600)], 160..1300, "ok"),
        (vec![(0, 600)], 0..1150, "ok"),
        (vec![(0, 600)], 1..1150, "outdated"),
        (vec![(0, 600), (0, 300)], 149..1150, "outdated"),
    ] {
        let publisher = Publisher::new();
        write_dated_file(&publisher, "feed", &format_hosts("a", 150..1150), 10);
        for &(start, end) in &cuts {
            write_dated_file(&publisher, "feed", &(format_hosts("a", start..end) + "a-600.exa"), 30);
        }
        write_dated_file(&publisher, "feed", &format_hosts("a", complete.clone()), 20);
        assert!(publisher.get_fault("feed").starts_with(expected), "cuts={cuts:?}: {}", publisher.get_fault("feed"));
        publisher.expect_list(format_hosts("a", if expected == "ok" { complete } else { 0..1150 }));
    }
}

#[test]
fn complete_download_follows_interrupted_ones_at_any_offset() {
    let complete = format_hosts("a", 10..160);
    for has_earlier_file in [false, true] {
        for size in (complete.len() / 10..complete.len()).step_by(97) {
            let mut publisher = Publisher::new();
            if has_earlier_file {
                write_dated_file(&publisher, "feed", &format_hosts("a", 0..120), 10);
                write_dated_file(&publisher, "feed", &(format_hosts("b", 0..1) + &format_hosts("a", 0..50)), 15);
            }
            write_dated_file(&publisher, "feed", &complete[..size], 30);
            write_dated_file(&publisher, "feed", &complete[..size * 3 / 4], 31);
            publisher.restart_watcher();
            write_dated_file(&publisher, "feed", &complete, 20);
            assert_eq!(publisher.get_fault("feed"), "ok", "has_earlier_file={has_earlier_file} size={size}");
            publisher.expect_list(&complete);
        }
    }
}

#[test]
fn older_file_that_extends_the_published_one_is_outdated_if_other_files_contradict_it() {
    for files in [
        // It is older than the predecessor too.
        vec![(1..100, 25), (0..100, 30)],
        // It restores the last entries, which the published file has removed.
        vec![(0..100, 10), (0..98, 30)],
        vec![(0..102, 10), (0..98, 30)],
        vec![(0..98, 5), (0..100, 10), (0..98, 30)],
        // A second download has confirmed the end.
        vec![(0..100, 10), (0..100, 30)],
        // It has been imported before.
        vec![(0..101, 20), (0..100, 30)],
    ] {
        let publisher = Publisher::new();
        for (indices, day) in files.clone() {
            write_dated_file(&publisher, "feed", &format_hosts("a", indices), day);
        }
        write_dated_file(&publisher, "feed", &format_hosts("a", 0..101), 20);
        assert!(publisher.get_fault("feed").starts_with("outdated"), "files={files:?}");
        publisher.expect_list(format_hosts("a", files.last().unwrap().0.clone()));
    }
}

#[test]
fn copy_of_a_removed_feed_is_outdated_until_it_is_accepted() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "a.example\n");
    fs::remove_file(publisher.get_directory().join("feed")).unwrap();
    publisher.accept_feed("feed");
    assert_eq!(publisher.update_feed("feed", "a.example\n"), "outdated");
    assert_eq!(publisher.accept_feed("feed").added, 1);
}

#[test]
fn older_or_missing_settings_are_outdated() {
    let publisher = Publisher::new();
    write_dated_file(&publisher, "feeds.toml", "[feed]\nthreat_type = \"malware\"\n", 20);
    publisher.update_feed("feed", "a.example\n");
    let expected = publisher.list_records();
    write_dated_file(&publisher, "feeds.toml", "", 10);
    assert!(publisher.get_fault("feed").starts_with("outdated"));
    fs::remove_file(publisher.get_directory().join("feeds.toml")).unwrap();
    assert_eq!(publisher.update_feed("feed", "a.example\n"), "outdated");
    assert_eq!(publisher.list_records(), expected);
    write_dated_file(&publisher, "feeds.toml", "", 30);
    publisher.expect_list("a.example\n");
}

#[test]
fn new_file_with_a_temporary_name_needs_acceptance() {
    let publisher = Publisher::new();
    for name in ["a.txt", "hosts", "hosts.txt", "templates.txt", "new.txt"] {
        assert_eq!(publisher.update_feed(name, "a.example\n"), "ok", "{name}");
    }
    for name in ["a.txt.new", "tmp.Xk3P9aQz1b", "b.txt.tmp.4711", "a.txt.1", "hosts.Xk3P9a"] {
        assert_eq!(publisher.update_feed(name, "b.example\n"), "refused", "{name}");
    }
    assert_eq!(publisher.accept_feed("a.txt.1").added, 1);
    assert_eq!(publisher.update_feed("a.txt.1", "c.example\n"), "ok");
}

#[test]
fn feed_that_does_not_fit_blocks_no_withdrawal() {
    let publisher = Publisher::with_capacity(200);
    publisher.update_feed("good", format_hosts("a", 0..80));
    publisher.update_feed("recent", format_hosts("b", 0..100));
    assert_eq!(publisher.update_feed("recent", format_hosts("c", 0..50)), "refused");
    assert_eq!(publisher.update_feed("good", format_hosts("a", 1..80)), "ok");
    assert!(!publisher.is_listed("a-0.example/"));
}

#[test]
fn entries_of_feeds_below_an_allowed_host_are_found() {
    let publisher = Publisher::new();
    publisher.update_feed("a", "shop.example\nhxxps://shop[.]example/a\n# shop.example/comment\nmyshop.example\n");
    publisher.update_feed("b", "||b.shop.example^\n");
    publisher.update_feed("c", r#"[{"url":"https:\/\/SHOP.example\/c"}]"#);
    publisher.update_feed("d", "id,url,detail\n1,shop.example/d,kit\n");
    let entries = publisher.watcher.find_narrower_entries(&["shop.example".into()], false).unwrap();
    assert_eq!(entries, ["b.shop.example/", "shop.example/a", "shop.example/c", "shop.example/d"]);
}

#[test]
fn entries_below_an_allowed_host_are_found_in_two_columns_and_in_a_long_line() {
    let publisher = Publisher::new();
    publisher.update_feed("a", "host,path\nshop.example,/a\n");
    let padding = " ".repeat(blindlist_url::MAX_URL_BYTES);
    publisher.update_feed("b", format!(r#"["other.example",{padding}"shop.example/b"]"#));
    let entries = publisher.watcher.find_narrower_entries(&["shop.example".into()], false).unwrap();
    assert_eq!(entries, ["shop.example/a", "shop.example/b"]);
}

#[test]
fn search_below_an_allowed_host_fails_while_a_feed_lists_entries_that_its_file_lacks() {
    for fault in ["missing", "shrunk", "outdated", "ok"] {
        let publisher = Publisher::new();
        publisher.update_feed("feed", format_hosts("a", 0..100));
        publisher.update_feed("feed", "shop.example/kit\n".to_owned() + &format_hosts("a", 0..110));
        // No poll precedes the search.
        match fault {
            "missing" => fs::remove_file(publisher.get_directory().join("feed")).unwrap(),
            "shrunk" => publisher.write_file("feed", format_hosts("a", 0..50)),
            "outdated" => publisher.write_file("feed", format_hosts("a", 0..100)),
            _ => publisher.write_file("feed", format_hosts("a", 0..110)),
        }
        let result = publisher.watcher.find_narrower_entries(&["shop.example".into()], false);
        assert_eq!(publisher.is_listed("shop.example/kit"), fault != "ok", "fault={fault}");
        match result {
            Ok(entries) => assert!(entries.is_empty() && fault == "ok", "fault={fault}"),
            Err(failure) => assert!(failure.to_string().contains(&format!("searched: {fault}")), "{failure}"),
        }
    }
}

#[test]
fn held_file_is_not_confirmed_by_an_import_with_other_settings() {
    let format_feed = |row_count| {
        let rows = (0..row_count).map(|index| format!("new,a{index}.example\n"));
        "status,domain\nopen,extra.example\n".to_owned() + &String::from_iter(rows)
    };
    for (first_values, second_values) in [("new", "new,open"), ("new,open", "new")] {
        for is_downloaded_again in [false, true] {
            let publisher = Publisher::new();
            let write_filter =
                |values| publisher.write_file("feeds.toml", format!("[feed]\nrow_filter = ['status={values}']\n"));
            write_filter(first_values);
            assert_eq!(publisher.update_feed("feed", format_feed(200)), "ok");
            assert_eq!(publisher.update_feed("feed", format_feed(170)), "shrunk");
            write_filter(second_values);
            if is_downloaded_again {
                publisher.write_file("feed", format_feed(170));
            }
            publisher.watcher.poll_directory();
            assert!(publisher.is_listed("a199.example/"), "row_filter={second_values}");
            assert!(publisher.get_fault("feed").starts_with("shrunk"), "row_filter={second_values}");
            assert_eq!(publisher.update_feed("feed", format_feed(171) + "new,added.example\n"), "ok");
            assert!(!publisher.is_listed("a199.example/"));
        }
    }
}

#[test]
fn held_last_line_is_not_confirmed_by_an_import_with_other_settings() {
    for is_downloaded_again in [false, true] {
        let publisher = Publisher::new();
        let rows = String::from_iter((0..200).map(|index| format!("new,a{index}.example\n")));
        publisher.write_file("feeds.toml", "[feed]\nrow_filter = ['status=new']\n");
        let feed = format!("status,url\nopen,extra.example\n{rows}new,https://docs.example");
        assert_eq!(publisher.update_feed("feed", &feed), "truncated");
        publisher.write_file("feeds.toml", "[feed]\nrow_filter = ['status=new,open']\n");
        if is_downloaded_again {
            publisher.write_file("feed", format!("# generated at 12:10\n{feed}"));
        }
        publisher.watcher.poll_directory();
        assert!(publisher.is_listed("extra.example/"));
        assert!(!publisher.is_listed("docs.example/"), "is_downloaded_again={is_downloaded_again}");
    }
}
