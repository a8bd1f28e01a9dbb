//! The watched directory under the guard.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use blindlist_sources::{EditContext, EntryCounts, ManualMode, ManualOptions, RollbackState, SizeOverrides};
use blindlist_table::{Change, Metadata, Record, Table};
use flate2::write::GzEncoder;
use serde_json::Value;

use crate::harness::{
    Publisher, Version, create_options, create_samples, format_hosts, is_plausible_edit, parse_records,
};

const ROLLING_SETTINGS: &str = "[\"feed\"]\nrolling_window = true\n";

fn read_fixture(name: &str) -> Vec<u8> {
    fs::read(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sources/fixtures").join(name)).unwrap()
}

#[test]
fn sample_edits_take_effect_without_a_setting_or_a_person() {
    let cases: Value = serde_json::from_slice(&read_fixture("watched/expected.json")).unwrap();
    for (name, case) in cases.as_object().unwrap() {
        let [before, after] =
            ["before", "after"].map(|key| read_fixture(&format!("watched/{}", case[key].as_str().unwrap())));
        let publisher = Publisher::new();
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
fn known_feed_truncated_at_any_offset_lists_no_partial_line_and_removes_nothing() {
    for (sample, settings) in create_samples().iter().flat_map(|sample| [(sample, ""), (sample, ROLLING_SETTINGS)]) {
        for text in [sample, sample.trim_end()] {
            let publisher = Publisher::with_capacity(100);
            publisher.write_file("feeds.toml", settings);
            assert_eq!(publisher.update_feed("feed", text), "ok", "text={text:?}");
            let (version, expected) = (publisher.get_version(), publisher.list_records());
            assert_eq!(expected.len(), 16, "text={text:?}");
            // Each truncated file follows the previous one, which must not weaken the guard.
            for offset in 0..text.len() {
                let prefix = &text[..offset];
                let fault = publisher.update_feed("feed", prefix);
                if is_plausible_edit(text, offset) {
                    publisher.expect_list(prefix);
                    publisher.set_version(version.clone());
                } else {
                    assert_eq!(publisher.list_records(), expected, "prefix={prefix:?} settings={settings:?}");
                    assert!(fault != "ok" || parse_records(prefix.as_bytes()) == expected, "prefix={prefix:?}");
                }
            }
            assert_eq!(publisher.update_feed("feed", text), "ok", "text={text:?}");
        }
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
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 0..899)), "shrunk");
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 202..1001)), "shrunk");
    publisher.expect_list(format_hosts("a", 0..1001));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 200..1000)), "ok");
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 200..900)), "shrunk");

    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(format_hosts("a", 0..10).as_bytes()).unwrap();
    assert_eq!(publisher.update_feed("feed", encoder.finish().unwrap()), "shrunk");
    publisher.expect_list(format_hosts("a", 0..10) + &format_hosts("a", 200..1000));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 200..750) + "# END 550 entries\n"), "ok");
    publisher.expect_list(format_hosts("a", 200..750));
}

#[test]
fn small_falls_are_held_once_they_remove_half_of_a_feed_within_a_day() {
    for (settings, interval_hours, expected) in
        [("", 1, "shrunk"), ("", 7, "shrunk"), ("", 9, "ok"), (ROLLING_SETTINGS, 1, "ok")]
    {
        let publisher = Publisher::new();
        publisher.write_file("feeds.toml", settings);
        let update_feed = |file_index: u64, first_index| {
            publisher.write_file("feed", format_hosts("a", first_index..1000));
            let modification_time = UNIX_EPOCH + Duration::from_hours(file_index * interval_hours);
            File::open(publisher.get_directory().join("feed")).unwrap().set_modified(modification_time).unwrap();
            publisher.watcher.poll_directory();
            publisher.get_fault("feed")
        };
        for (file_index, first_index) in (1..).zip([0, 190, 340, 460]) {
            assert_eq!(update_feed(file_index, first_index), "ok");
        }
        let fault = update_feed(5, 560);
        assert!(fault.starts_with(expected), "interval_hours={interval_hours} settings={settings:?}: {fault}");
        if expected == "shrunk" {
            assert!(fault.contains("440 entries after 540, and 1000 within a day"), "{fault}");
            publisher.expect_list(format_hosts("a", 460..1000));
            assert_eq!(publisher.accept_feed("feed").removed, 100);
        }
        assert_eq!(update_feed(6, 580), "ok");
        publisher.expect_list(format_hosts("a", 580..1000));
    }
}

#[test]
fn new_contents_truncated_at_a_line_end_remove_many_entries_only_once_another_file_confirms_the_fall() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", format_hosts("a", 100..5000));
    for (indices, fault, listed) in [
        (90..4200, "shrunk", 90..5000),
        (90..4200, "shrunk", 90..5000),
        (80..5000, "ok", 80..5000),
        (70..4900, "shrunk", 70..5000),
        (60..4200, "shrunk", 60..5000),
        (50..4190, "ok", 50..4190),
    ] {
        assert_eq!(publisher.update_feed("feed", format_hosts("a", indices.clone())), fault, "{indices:?}");
        publisher.expect_list(format_hosts("a", listed));
    }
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
fn rolling_window_follows_any_size_but_a_prefix_of_its_contents() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", format_hosts("a", 0..1000));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 990..1010)), "shrunk");
    publisher.write_file("feeds.toml", ROLLING_SETTINGS);
    publisher.watcher.poll_directory();
    publisher.expect_list(format_hosts("a", 990..1010));
    for indices in [1000..6000, 5000..6000, 10_000..13_000, 7000..8000] {
        assert_eq!(publisher.update_feed("feed", format_hosts("a", indices.clone())), "ok");
        publisher.expect_list(format_hosts("a", indices));
    }
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 7000..7050)), "shrunk");
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 8000..8100)), "shrunk");
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 9000..9110)), "ok");
    publisher.expect_list(format_hosts("a", 9000..9110));
}

#[test]
fn feed_without_final_newlines_delays_only_a_new_last_line() {
    let publisher = Publisher::new();
    for (indices, fault, listed) in [
        (10..300, "truncated", 10..299),
        (10..300, "truncated", 10..299),
        (11..300, "ok", 11..300),
        (20..310, "truncated", 20..309),
        (9..305, "ok", 9..305),
        (30..305, "ok", 30..305),
    ] {
        assert_eq!(publisher.update_feed("feed", format_hosts("a", indices.clone()).trim_end()), fault, "{indices:?}");
        publisher.expect_list(format_hosts("a", listed));
    }
    // A replacement of all entries is indistinguishable from a truncation, unless the feed is known to do that.
    publisher.update_feed("feed", format_hosts("b", 0..300).trim_end());
    publisher.expect_list(format_hosts("a", 30..305) + &format_hosts("b", 0..299));
    publisher.write_file("feeds.toml", ROLLING_SETTINGS);
    publisher.update_feed("feed", format_hosts("c", 0..300).trim_end());
    publisher.expect_list(format_hosts("c", 0..299));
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
    publisher.publish_text("kept.example\n", create_options(ManualMode::Rollback)).unwrap();
    publisher.update_feed("new", "threat.example\n");
    publisher.expect_list("kept.example\nthreat.example\n");
}

#[test]
fn reset_that_removes_most_records_needs_acceptance() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "a-0.example\n");
    publisher.publish_text(format_hosts("a", 0..1000), create_options(ManualMode::Rollback)).unwrap();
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
    let header_size = "blindlist feed state 1\n".len() + 32;
    let metadata =
        Metadata::default().apply_changes(&read_fixture(&format!("{name}.feed-state"))[header_size..]).unwrap();
    publisher.set_version(Version { number: 1, table, metadata });
    publisher.watcher.refresh_report().unwrap();
    publisher
}

/// In this state `trailer.txt` has had a trailer, and `plain.gz` has had none. Each has 20 hosts.
#[test]
fn upgrade_keeps_the_trailer_of_a_feed_and_expects_none_of_a_compressed_one() {
    let mut publisher = open_release_state("releases/a0def54-complete");
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(format_hosts("b", 1..20).as_bytes()).unwrap();
    assert_eq!(publisher.update_feed("plain.gz", encoder.finish().unwrap()), "ok");
    publisher.restart_watcher();
    assert_eq!(publisher.update_feed("trailer.txt", format_hosts("a", 0..17)), "truncated");
    publisher.expect_list(format_hosts("a", 0..20) + &format_hosts("b", 1..20));
    publisher.accept_feed("trailer.txt");
    assert_eq!(publisher.update_feed("trailer.txt", format_hosts("a", 1..17)), "ok");
}

#[test]
fn old_copy_that_starts_with_the_held_file_of_an_earlier_release_is_outdated() {
    let publisher = open_release_state("releases/a0def54-held");
    let write_feed = |contents: &str, unix_seconds| {
        publisher.write_file("feed", contents);
        let file = File::open(publisher.get_directory().join("feed")).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(unix_seconds)).unwrap();
        publisher.watcher.poll_directory();
    };
    // The accepted file has had a-0 to a-39 and the time 1,700,001,000.
    let old_copy = format_hosts("withdrawn", 0..1) + &format_hosts("a", 0..37);
    write_feed(&old_copy[..100], 1_700_002_000);
    write_feed(&old_copy, 1_700_000_000);
    assert!(publisher.get_fault("feed").starts_with("outdated"), "{}", publisher.get_fault("feed"));
    assert!(publisher.is_listed("a-39.example/"));
}

/// `fixtures/releases/create.sh` has the commands that these releases ran.
#[test]
fn state_of_each_release_opens_with_no_entry_changed() {
    for name in ["releases/302496a", "releases/a0def54"] {
        let publisher = open_release_state(name);
        let (expected, version) = (publisher.list_records(), publisher.get_version());
        let expect_unchanged = |step: &str| {
            assert_eq!(publisher.list_records(), expected, "name={name} step={step}");
            let EntryCounts { manual, deleted, temporary, unattributed, allowlisted } =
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
        let rollback_state = Some(RollbackState::new(&version.table, &version.metadata).unwrap().into());
        let options = ManualOptions { rollback_state, ..create_options(ManualMode::Rollback) };
        let changes = version.table.iter_records().map(Change::Upsert).collect();
        publisher
            .editor
            .edit_list(EditContext::default(), move |sources| sources.publish_manually(changes, &options))
            .unwrap();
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

/// `BLINDLIST_FEED_HISTORY` is a directory with the successive files of one feed, in the order of their names.
fn list_history_files() -> Vec<PathBuf> {
    let entries = fs::read_dir(std::env::var("BLINDLIST_FEED_HISTORY").unwrap()).unwrap();
    let mut paths: Vec<PathBuf> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

/// Cuts each file at a quarter, half and three quarters of its lines, and counts the entries that the list then loses
/// although the whole file has them.
#[test]
#[ignore = "needs the history of a real feed"]
fn cut_in_the_history_of_a_rolling_feed_is_held_or_reported() {
    let paths = list_history_files();
    let max_count = paths.iter().map(|path| parse_records(&fs::read(path).unwrap()).len()).max().unwrap();
    let publisher = Publisher::with_capacity(4 * max_count as u64);
    publisher.write_file("feeds.toml", ROLLING_SETTINGS);
    let list_hashes = |records: BTreeSet<Record>| BTreeSet::from_iter(records.iter().map(Record::hash));
    let (mut cut_count, mut lost_counts) = (0, Vec::new());
    for path in paths {
        let (contents, version) = (fs::read(&path).unwrap(), publisher.get_version());
        let kept_hashes = &list_hashes(publisher.list_records()) & &list_hashes(parse_records(&contents));
        let lines = Vec::from_iter(contents.split_inclusive(|&byte| byte == b'\n'));
        for quarter_count in 1..4 {
            publisher.update_feed("feed", lines[..lines.len() * quarter_count / 4].concat());
            let lost_count = kept_hashes.difference(&list_hashes(publisher.list_records())).count();
            let notice = publisher.watcher.get_report().feeds["feed"].notice.clone();
            assert!(lost_count == 0 || notice.is_some(), "path={path:?} quarter_count={quarter_count}");
            lost_counts.extend((lost_count > 0).then_some(lost_count));
            cut_count += 1;
            publisher.set_version(version.clone());
        }
        publisher.update_feed("feed", &contents);
    }
    println!("{} of {cut_count} cuts lose {} entries", lost_counts.len(), lost_counts.iter().sum::<usize>());
}

#[test]
#[ignore = "needs the history of a real feed"]
fn history_of_a_rolling_feed_needs_no_person() {
    let paths = list_history_files();
    let [_, longest_run] = ["", ROLLING_SETTINGS].map(|settings| {
        let publisher = Publisher::with_capacity(1_000_000);
        publisher.write_file("feeds.toml", settings);
        let mut missing_file_count = 0;
        let apply_file = |path| {
            let contents = fs::read(path).unwrap();
            publisher.update_feed("feed", &contents);
            let (actual, expected) = (publisher.list_records(), parse_records(&contents));
            missing_file_count += usize::from(!actual.is_superset(&expected));
            actual != expected
        };
        let differences: Vec<_> = paths.iter().map(apply_file).collect();
        let runs: Vec<_> = differences.split(|is_different| !is_different).map(<[bool]>::len).collect();
        let (count, longest_run) = (runs.iter().sum::<usize>(), runs.into_iter().max().unwrap());
        println!(
            "{settings:?}: the list differs from {count} of {} files, at most {longest_run} in a row, and lacks \
             entries of {missing_file_count}",
            paths.len()
        );
        longest_run
    });
    assert!(longest_run <= 1);
}
