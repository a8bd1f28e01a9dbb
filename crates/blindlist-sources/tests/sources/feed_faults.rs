//! Damaged files, old copies, and the good files that end their faults.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use blindlist_sources::{EditContext, SizeOverrides, Update};
use blindlist_table::Change;

use crate::harness::{Publisher, format_hosts, parse_records};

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
fn truncated_file_without_its_exceptions_adds_nothing() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "||a.example^\n||b.example^\n||c.example^\n@@||a.example^\n");
    assert_eq!(publisher.update_feed("feed", "||a.example^\n||b.exa"), "truncated");
    publisher.expect_list("b.example\nc.example\n");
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
            (0..100, 30, "incomplete"),
            (0..110, 30, "ok"),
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
            } else if expected == "incomplete" {
                listed.start = indices.start;
            }
            publisher.expect_list(format_hosts("a", listed.clone()));
        }
    }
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
            assert_eq!(publisher.update_feed("feed", format_feed(170)), "incomplete");
            write_filter(second_values);
            if is_downloaded_again {
                publisher.write_file("feed", format_feed(170));
            }
            publisher.watcher.poll_directory();
            assert!(publisher.is_listed("a199.example/"), "row_filter={second_values}");
            assert!(publisher.get_fault("feed").starts_with("incomplete"), "row_filter={second_values}");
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

fn write_dated_file(publisher: &Publisher, name: &str, contents: &str, day: u64) {
    publisher.write_dated_file(name, contents, day);
    publisher.watcher.poll_directory();
}

#[test]
fn cut_at_a_line_end_removes_entries_only_if_it_lacks_at_most_five() {
    let publisher = Publisher::with_capacity(1000);
    publisher.update_feed("feed", format_hosts("a", 20..140));
    let (version, old_records) = (publisher.get_version(), publisher.list_records());
    for line_count in 1..140 {
        publisher.set_version(version.clone());
        let is_applied = line_count >= 135;
        assert_eq!(publisher.update_feed("feed", format_hosts("a", 0..line_count)) == "ok", is_applied, "{line_count}");
        assert_eq!(publisher.list_records().is_superset(&old_records), !is_applied, "{line_count}");
    }
}

#[test]
fn complete_download_follows_interrupted_ones_although_they_have_later_times() {
    let complete = format_hosts("a", 10..160);
    for size in (complete.len() / 10..complete.len()).step_by(97).filter(|&size| !complete[..size].ends_with('\n')) {
        let mut publisher = Publisher::new();
        write_dated_file(&publisher, "feed", &format_hosts("a", 0..120), 10);
        for day in [30, 31] {
            write_dated_file(&publisher, "feed", &complete[..size], day);
        }
        publisher.restart_watcher();
        write_dated_file(&publisher, "feed", &complete, 20);
        assert_eq!(publisher.get_fault("feed"), "ok", "size={size}");
        publisher.expect_list(&complete);
    }
}

#[test]
fn complete_download_follows_a_cut_that_has_applied() {
    // The first file, which may be absent, and the complete one with its day.
    for (first, complete, day) in
        [(0..0, 0..130, 20), (0..120, 0..130, 20), (0..120, 10..130, 20), (0..130, 0..130, 10)]
    {
        let complete = format_hosts("a", complete);
        for size in (complete.len() - 200..complete.len()).step_by(7).chain([complete.len() - 14, complete.len() - 168])
        {
            let (publisher, cut) = (Publisher::with_capacity(1000), &complete[..size]);
            if !first.is_empty() {
                write_dated_file(&publisher, "feed", &format_hosts("a", first.clone()), 10);
            }
            write_dated_file(&publisher, "feed", cut, 30);
            publisher.advance_clock(Duration::from_hours(2));
            write_dated_file(&publisher, "feed", &complete, day);
            // That sequence equals a removal of the last entries, and then an old copy.
            let is_old_copy = day == 10 && cut.ends_with('\n');
            assert_eq!(publisher.get_fault("feed").starts_with("outdated"), is_old_copy, "{first:?}, size={size}");
            publisher.expect_list(if is_old_copy { cut } else { &complete });
        }
    }
}

#[test]
fn older_file_neither_relists_a_removed_entry_nor_removes_a_later_one() {
    let publisher = Publisher::new();
    for (indices, day) in [(0..100, 10), (1..100, 20), (1..101, 30)] {
        write_dated_file(&publisher, "feed", &format_hosts("a", indices), day);
    }
    for (indices, day) in [(0..102, 5), (0..102, 10), (0..101, 15), (0..100, 10), (1..100, 20)] {
        write_dated_file(&publisher, "feed", &format_hosts("a", indices), day);
        assert!(publisher.get_fault("feed").starts_with("outdated"), "day={day}");
        publisher.expect_list(format_hosts("a", 1..101));
    }
    // A file with a trailer is no cut, so nothing continues it.
    write_dated_file(&publisher, "feed", &(format_hosts("a", 1..100) + "# END 99 entries\n"), 50);
    write_dated_file(&publisher, "feed", &format_hosts("a", 1..101), 40);
    publisher.expect_list(format_hosts("a", 1..100));
}

#[test]
fn new_publisher_imports_a_file_only_once_it_changes_and_a_restarted_one_at_once() {
    for is_failover in [false, true] {
        let mut publisher = Publisher::new();
        for name in ["changed", "same", "removed", "missing"] {
            publisher.update_feed(name, format_hosts(name, 0..2));
        }
        for name in ["removed", "missing"] {
            fs::remove_file(publisher.get_directory().join(name)).unwrap();
        }
        publisher.accept_feed("removed");
        for (name, indices) in [("changed", 1..3), ("same", 0..2), ("removed", 0..2), ("new", 0..2)] {
            publisher.write_file(name, format_hosts(name, indices));
        }
        let kept = format_hosts("same", 0..2) + &format_hosts("missing", 0..2);
        if is_failover {
            // A restart of the new leader does not import them either.
            for restart in [Publisher::fail_over, Publisher::restart_watcher] {
                restart(&mut publisher);
                publisher.watcher.poll_directory();
                publisher.expect_list(format_hosts("changed", 0..2) + &kept);
                let faults =
                    ["changed", "removed", "new", "same"].map(|name| publisher.get_fault(name).starts_with("outdated"));
                assert_eq!(faults, [true, true, true, false]);
            }
            publisher.update_feed("changed", format_hosts("changed", 1..3));
            publisher.update_feed("new", format_hosts("new", 0..2));
            publisher.accept_feed("removed");
        } else {
            publisher.restart_watcher();
            publisher.watcher.poll_directory();
        }
        publisher.expect_list(
            format_hosts("changed", 1..3) + &format_hosts("removed", 0..2) + &format_hosts("new", 0..2) + &kept,
        );
    }
}

#[test]
fn files_that_arrived_after_the_last_poll_of_the_leader_wait_for_its_return() {
    let mut publisher = Publisher::new();
    publisher.write_file("feeds.toml", "[feed]\nthreat_type = \"phishing\"\n");
    publisher.update_feed("feed", "a.example\nb.example\n");
    publisher.write_file("feeds.toml", "[feed]\nthreat_type = \"malware\"\n");
    publisher.write_file("feed", "b.example\nc.example\n");
    publisher.write_file("new", "d.example\n");
    publisher.elect_standby();
    publisher.expect_list("url,threat_type\na.example,phishing\nb.example,phishing\n");
    assert_eq!(publisher.watcher.get_report().describe_faults().filter(|fault| fault.contains("outdated")).count(), 3);
    publisher.elect_standby();
    publisher.expect_list("url,threat_type\nb.example,malware\nc.example,malware\nd.example,other\n");
    assert_eq!(publisher.watcher.get_report().describe_faults().count(), 0);
}

#[test]
fn successor_whose_host_has_missed_a_revert_imports_only_a_file_of_its_term() {
    let [first, reverted, later] = [0..2, 0..3, 1..2].map(|indices| format_hosts("feed", indices));
    for has_other_successor in [false, true] {
        let mut publisher = Publisher::new();
        for contents in [&first, &reverted, &first] {
            publisher.update_feed("feed", contents);
        }
        if has_other_successor {
            publisher.fail_over();
        }
        publisher.write_file("feed", &reverted);
        publisher.elect_standby();
        publisher.expect_list(&first);
        publisher.update_feed("feed", &later);
        publisher.expect_list(&later);
    }
}

#[test]
fn successor_ignores_an_old_copy_in_a_directory_that_is_mounted_during_its_term() {
    let (mut publisher, share) = (Publisher::new(), Publisher::new());
    publisher.update_feed("feed", format_hosts("feed", 0..2));
    share.write_file("feed", format_hosts("feed", 0..3));
    let path = publisher.get_directory().join("feed");
    fs::remove_file(&path).unwrap();
    publisher.fail_over();
    // Like a mount, the link shows a file with an earlier change time.
    std::os::unix::fs::symlink(share.get_directory().join("feed"), path).unwrap();
    publisher.watcher.poll_directory();
    publisher.expect_list(format_hosts("feed", 0..2));
    assert!(publisher.get_fault("feed").starts_with("outdated"), "{}", publisher.get_fault("feed"));
}

#[test]
fn successor_ignores_an_old_copy_that_was_inaccessible_when_its_term_began() {
    let (mut publisher, share) = (Publisher::new(), tempfile::tempdir().unwrap());
    publisher.update_feed("feed", format_hosts("feed", 0..2));
    fs::create_dir(share.path().join("unmounted")).unwrap();
    fs::write(share.path().join("unmounted/feed"), format_hosts("feed", 0..3)).unwrap();
    fs::remove_file(publisher.get_directory().join("feed")).unwrap();
    std::os::unix::fs::symlink(share.path().join("mounted/feed"), publisher.get_directory().join("feed")).unwrap();
    publisher.fail_over();
    fs::rename(share.path().join("unmounted"), share.path().join("mounted")).unwrap();
    publisher.watcher.poll_directory();
    publisher.expect_list(format_hosts("feed", 0..2));
    assert!(publisher.get_fault("feed").starts_with("outdated"), "{}", publisher.get_fault("feed"));
    publisher.update_feed("feed", format_hosts("feed", 1..3));
    publisher.expect_list(format_hosts("feed", 1..3));
}

#[test]
fn successor_ignores_old_copies_with_new_modification_times() {
    let mut publisher = Publisher::new();
    publisher.write_file("feeds.toml", "[lagging]\nthreat_type = \"malware\"\n");
    let names = ["restored", "lagging", "removed"];
    for name in names {
        publisher.update_feed(name, format_hosts(name, 0..2));
    }
    publisher.update_feed("restored", format_hosts("restored", 1..3));
    // The standby's host misses these changes.
    publisher.update_feed("lagging", format_hosts("lagging", 2..4));
    for name in ["removed", "feeds.toml"] {
        fs::remove_file(publisher.get_directory().join(name)).unwrap();
        publisher.accept_feed(name);
    }
    publisher.watcher.poll_directory();
    publisher.write_file("feeds.toml", "[lagging]\nthreat_type = \"malware\"\n");
    for (name, indices) in names.into_iter().zip([0..2, 1..3, 0..2]) {
        publisher.write_file(name, format_hosts(name, indices));
    }
    publisher.elect_standby();
    publisher.expect_list(format_hosts("restored", 1..3) + &format_hosts("lagging", 2..4));
    for name in names.into_iter().chain(["feeds.toml"]) {
        assert!(publisher.get_fault(name).starts_with("outdated"), "{name}: {}", publisher.get_fault(name));
    }
}

#[test]
fn published_settings_apply_while_the_file_is_older_missing_or_inherited() {
    let mut publisher = Publisher::new();
    write_dated_file(&publisher, "feeds.toml", "# a secret\n[feed]\nthreat_type = \"malware\"\n", 20);
    let expect_settings = |publisher: &Publisher, fault: &str, host: &str| {
        assert_eq!(publisher.update_feed("feed", format!("{host}\n")), "ok");
        publisher.expect_list(format!("url,threat_type\n{host},malware\n"));
        assert!(publisher.get_fault("feeds.toml").starts_with(fault), "{}", publisher.get_fault("feeds.toml"));
    };
    assert!(!publisher.get_version().metadata.encode().windows(6).any(|window| window == b"secret"));
    publisher.write_dated_file("feeds.toml", "", 10);
    expect_settings(&publisher, "outdated", "a.example");
    publisher.write_dated_file("feeds.toml", "", 30);
    publisher.fail_over();
    expect_settings(&publisher, "outdated", "b.example");
    fs::remove_file(publisher.get_directory().join("feeds.toml")).unwrap();
    expect_settings(&publisher, "missing", "c.example");
    let version = publisher.get_version();
    write_dated_file(&publisher, "feeds.toml", "", 30);
    publisher.expect_list("c.example\n");
    publisher.set_version(version);
    fs::remove_file(publisher.get_directory().join("feeds.toml")).unwrap();
    publisher.accept_feed("feeds.toml");
    publisher.watcher.poll_directory();
    publisher.expect_list("c.example\n");
}

#[test]
fn copy_of_an_earlier_file_with_a_new_time_is_outdated_unless_it_undoes_the_last_change() {
    let mut publisher = Publisher::new();
    let [first, second, third] = [0..100, 5..110, 10..120].map(|indices| format_hosts("a", indices) + "last.example\n");
    for contents in [&first, &second, &third] {
        assert_eq!(publisher.update_feed("feed", contents), "ok");
    }
    publisher.fail_over();
    assert_eq!(publisher.update_feed("feed", &first), "outdated");
    publisher.advance_clock(Duration::from_hours(100));
    publisher.expect_list(&third);
    assert_eq!(publisher.update_feed("feed", &second), "ok");
    publisher.expect_list(&second);
    publisher.write_file("feed", &first);
    publisher.accept_feed("feed");
    publisher.expect_list(&first);
}

#[test]
fn download_that_lacks_the_time_of_its_server_and_the_end_of_the_feed_removes_nothing_and_outdates_nothing() {
    let rules = String::from_iter(format_hosts("a", 0..120).lines().map(|host| format!("||{host}^\n")));
    for whole in [rules.clone(), rules.clone() + "@@||a-1.example^\n@@||a-2.example^\n", rules + "@@||a-1.example/x\n"]
    {
        for delay in [Duration::ZERO, Duration::from_hours(2)] {
            let publisher = Publisher::new();
            write_dated_file(&publisher, "feed", &whole, 10);
            let expected = publisher.list_records();
            publisher.write_file("feed", &whole[..=whole.trim_end().rfind('\n').unwrap()]);
            let write_time = UNIX_EPOCH + Duration::from_hours(30 * 24) + Duration::from_millis(1);
            fs::File::open(publisher.get_directory().join("feed")).unwrap().set_modified(write_time).unwrap();
            publisher.watcher.poll_directory();
            assert!(publisher.get_fault("feed").starts_with("incomplete"), "{}", publisher.get_fault("feed"));
            assert_eq!(publisher.list_records(), expected);
            publisher.advance_clock(delay);
            write_dated_file(&publisher, "feed", &whole, 10);
            assert_eq!((publisher.get_fault("feed"), publisher.list_records()), ("ok".into(), expected));
        }
    }
}

/// Writes `contents` with a time on `day` that has a fraction, polls, and returns the name of the feed's fault.
fn write_local_file(publisher: &Publisher, contents: &str, day: u64) -> String {
    publisher.write_file("feed", contents);
    let time = UNIX_EPOCH + Duration::from_hours(24 * day) + Duration::from_millis(1);
    fs::File::open(publisher.get_directory().join("feed")).unwrap().set_modified(time).unwrap();
    publisher.watcher.poll_directory();
    publisher.get_fault("feed").split(':').next().unwrap().to_owned()
}

#[test]
fn whole_seconds_are_expected_until_an_edit_without_them_has_lasted_and_again_after_the_next_such_file() {
    let whole = format_hosts("a", 0..100);
    for (lasting, expected) in [
        (format_hosts("a", 0..99), "ok"),
        (format_hosts("a", 0..99) + "a-9", "incomplete"),
        (format_hosts("a", 0..90), "incomplete"),
    ] {
        let publisher = Publisher::new();
        write_dated_file(&publisher, "feed", &whole, 10);
        assert_ne!(write_local_file(&publisher, &lasting, 20), "ok");
        publisher.advance_clock(Duration::from_hours(2));
        let count = publisher.list_records().len();
        assert_eq!(write_local_file(&publisher, &format_hosts("a", 0..count - 1), 21), expected, "count={count}");
        write_dated_file(&publisher, "feed", &whole, 30);
        assert_eq!(write_local_file(&publisher, &format_hosts("a", 0..98), 31), "incomplete");
        publisher.expect_list(&whole);
    }
}

#[test]
fn file_that_drops_a_withdrawal_together_with_its_entry_is_no_interrupted_download() {
    let format_file = |start: &str, end: &str| {
        let rows = String::from_iter(format_hosts("a", 0..50).lines().map(|host| format!("{host},phishing\n")));
        format!("url,status\n{start}{rows}{end}")
    };
    for (start, expected) in
        [("new.example,phishing\n", "ok"), ("new.example,phishing\nshop.example,phishing\n", "incomplete")]
    {
        let publisher = Publisher::new();
        write_dated_file(
            &publisher,
            "feed",
            &format_file("shop.example,phishing\n", "shop.example,false positive\n"),
            10,
        );
        assert_eq!(write_local_file(&publisher, &format_file(start, ""), 20), expected);
        assert_eq!(
            [publisher.is_listed("new.example/"), publisher.is_listed("shop.example/")],
            [expected == "ok", false]
        );
    }
}

/// Bug 3062: these bytes and times also result from the withdrawal of the last entries, which must apply at once.
#[test]
#[should_panic(expected = "0 extra and 3 missing records")]
fn known_issue_3062_cut_within_the_last_five_lines_removes_nothing() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", format_hosts("a", 0..700));
    publisher.update_feed("feed", format_hosts("a", 0..697));
    publisher.expect_list(format_hosts("a", 0..700));
}

/// Bug 3063: these bytes and times also result from an undo of the last change, which must apply at once.
#[test]
#[should_panic(expected = "0 extra and 20 missing records")]
fn known_issue_3063_copy_of_the_previous_file_with_a_new_time_removes_nothing() {
    let publisher = Publisher::new();
    for indices in [20..200, 0..200, 20..200] {
        publisher.update_feed("feed", format_hosts("a", indices));
    }
    publisher.expect_list(format_hosts("a", 0..200));
}

#[test]
fn successor_that_has_never_read_the_last_imported_file_imports_the_next() {
    let mut publisher = Publisher::new();
    publisher.update_feed("feed", format_hosts("a", 0..100));
    publisher.write_file("feed", format_hosts("a", 0..110));
    publisher.fail_over();
    (0..3).for_each(|_| publisher.advance_clock(Duration::from_hours(2)));
    publisher.expect_list(format_hosts("a", 0..110));
}

/// Bug 3061: a host that has been restored from a backup of the first file has the same state.
#[test]
#[should_panic(expected = "10 extra and 0 missing records")]
fn known_issue_3061_successor_imports_a_return_to_the_previous_file() {
    let mut publisher = Publisher::new();
    publisher.update_feed("feed", format_hosts("a", 10..110));
    publisher.update_feed("feed", format_hosts("a", 0..110));
    publisher.write_file("feed", format_hosts("a", 10..110));
    publisher.fail_over();
    (0..3).for_each(|_| publisher.advance_clock(Duration::from_hours(2)));
    publisher.expect_list(format_hosts("a", 10..110));
}
