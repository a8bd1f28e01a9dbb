//! Files that end within a line, and complete files without a final newline.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::time::{Duration, SystemTime};

use crate::feeds::format_hosts;
use crate::harness::{Fixture, wait_until};

const LAST_ENTRY: &str = "docs.example.com/forms/evil";

/// Returns the name and the text of one file per line-based format. Each has the same ten entries.
fn create_samples() -> [(&'static str, String); 5] {
    let hosts = (0..8).map(|index| format!("{index}.ex")).chain(["example.com".to_owned()]);
    let format_lines = |header: &str, [start, end]: [&str; 2], last_line: String| {
        let lines: String = hosts.clone().map(|host| format!("{start}{host}{end}\n")).collect();
        format!("{header}{lines}{last_line}\n")
    };
    [
        ("plain", format_lines("", ["", ""], format!("https://{LAST_ENTRY}"))),
        ("hosts", format_lines("# hosts\n", ["0 ", ""], LAST_ENTRY.to_owned())),
        ("adblock", format_lines("", ["||", "^"], format!("||{LAST_ENTRY}^$all"))),
        ("csv", format_lines("id,url\n", ["1,", ""], format!("1,https://{LAST_ENTRY}"))),
        ("jsonl", format_lines("", ["{\"url\":\"", "\"}"], format!("{{\"url\":\"{LAST_ENTRY}\"}}"))),
    ]
}

/// Returns whether the first `offset` bytes of `text` are also a complete, shorter file.
fn is_line_boundary(text: &str, offset: usize) -> bool {
    text[..offset].ends_with('\n') || (!text.ends_with('\n') && text[offset..].starts_with('\n'))
}

impl Fixture {
    /// Returns after a poll that started after the call has been published.
    fn wait_for_poll(&self, marker: &str) {
        for host in [format!("{marker}-0.example"), format!("{marker}-1.example")] {
            self.write_feed(&host, &format!("{host}\n"));
            wait_until("the marker is imported", || self.get_feeds_status()["feeds"][&host]["entry_count"] == 1);
        }
    }

    fn count_records(&self) -> u64 {
        self.write_file("empty.json", "[]");
        self.run_json("publish --update --dry-run empty.json")["record_count"].as_u64().unwrap()
    }

    fn set_modification_time(&self, name: &str, time: SystemTime) {
        File::open(self.root.path().join(name)).unwrap().set_modified(time).unwrap();
    }
}

#[test]
fn watched_feed_truncated_at_any_offset_lists_no_prefix_and_removes_nothing() {
    // One feed per format, ending and offset.
    let mut cases = Vec::new();
    for (format, text) in create_samples() {
        for text in [text.as_str(), text.trim_end()] {
            let create_case = |offset| (format!("{format}-{}-{offset}", text.len()), text.to_owned(), offset);
            cases.extend((0..text.len()).map(create_case));
        }
    }
    let feeds: Vec<_> = cases.iter().map(|(name, text, _)| (name.as_str(), text.as_str())).collect();
    let fixture = Fixture::start_with_feeds("", &feeds);
    assert_eq!(fixture.count_records(), 10);

    cases.iter().for_each(|(name, text, offset)| fixture.write_feed(name, &text[..*offset]));
    fixture.wait_for_poll("truncated");
    assert_eq!(fixture.count_records(), 10 + 2, "only the markers are new");
    let entries = fixture.run_json(&format!("feeds which --json {LAST_ENTRY}"))["entries"].take();
    let entry = entries.as_array().unwrap().iter().find(|entry| entry["expression"] == LAST_ENTRY).unwrap();
    let listing_feeds: BTreeSet<_> =
        entry["feeds"].as_array().unwrap().iter().map(|item| item["feed"].as_str().unwrap()).collect();
    let status = fixture.get_feeds_status();
    for (name, text, offset) in cases.iter().filter(|(_, text, offset)| !is_line_boundary(text, *offset)) {
        let prefix = &text[..*offset];
        assert!(listing_feeds.contains(name.as_str()), "prefix={prefix:?}");
        let has_last_entry = prefix.contains(LAST_ENTRY);
        assert!(has_last_entry || status["feeds"][name]["fault"].is_string(), "prefix={prefix:?}");
    }

    cases.iter().for_each(|(name, text, _)| fixture.write_feed(name, text));
    fixture.wait_for_poll("recovered");
    fixture.run("feeds status").expect_exit_code(0);
    assert_eq!(fixture.count_records(), 10 + 4);
}

#[test]
fn held_last_line_outlasts_a_restart_and_is_listed_once_it_is_confirmed() {
    let names = ["accepted", "terminated"];
    let feeds = names.map(|name| (name, format_hosts(name, 0..20)));
    let fixture = Fixture::start_with_feeds("", &feeds.each_ref().map(|(name, text)| (*name, text.as_str())));
    fixture.run("cluster down publisher-0").expect_exit_code(0);
    names.iter().for_each(|name| fixture.write_feed(name, format_hosts(name, 1..22).trim_end()));
    fixture.run("cluster start").expect_exit_code(0);
    names.iter().for_each(|name| fixture.wait_for_fault(name, "truncated: line 21 has no line terminator"));
    fixture.expect_results("accepted-20.example accepted-0.example", "accepted-21.example terminated-21.example");

    fixture.run("feeds accept accepted").expect_exit_code(0);
    fixture.write_feed("terminated", &format_hosts("terminated", 1..22));
    fixture.expect_results("terminated-21.example accepted-21.example", "accepted-0.example terminated-0.example");
    wait_until("no feed has a fault", || fixture.run("feeds status").exit_code == Some(0));
}

#[test]
fn feed_that_never_has_a_final_newline_updates_without_a_person() {
    let fixture = Fixture::start_with_feeds("", &[("feed", format_hosts("a", 10..30).trim_end())]);
    fixture.expect_results("a-29.example", "a-30.example");
    fixture.write_feed("feed", format_hosts("a", 11..31).trim_end());
    fixture.expect_results("a-30.example", "a-10.example");
    fixture.write_feed("feed", format_hosts("a", 9..29).trim_end());
    fixture.expect_results("a-9.example a-28.example", "a-29.example a-30.example");
    fixture.run("feeds status").expect_exit_code(0);

    // A replacement of all entries is indistinguishable from a truncation, so its removals are delayed by a day.
    fixture.write_feed("feed", format_hosts("b", 0..20).trim_end());
    fixture.expect_results("b-18.example a-9.example", "b-19.example");
    fixture.write_feed("feed", format_hosts("c", 0..20).trim_end());
    fixture.set_modification_time("feeds/feed", SystemTime::now() + Duration::from_secs(25 * 3600));
    fixture.expect_results("c-18.example", "a-9.example b-18.example c-19.example");
    fixture.write_feed("feed", format_hosts("c", 1..21).trim_end());
    fixture.expect_results("c-20.example c-19.example", "c-0.example");
}

#[test]
fn publish_refuses_a_list_truncated_within_any_line() {
    let fixture = Fixture::start_cluster("");
    let comments = "# A comment that makes the file larger than one block.\n".repeat(80);
    let publish_text = |text: &str, options: &str| {
        fixture.write_file("list.txt", format!("{comments}{text}"));
        fixture.set_modification_time("list.txt", SystemTime::UNIX_EPOCH);
        fixture.run(&format!("publish list.txt {options}"))
    };
    let [(_, text), ..] = create_samples();
    publish_text(text.trim_end(), "--allow-unterminated").expect_exit_code(0);
    let text = text.trim_end();
    for offset in (1..text.len()).filter(|&offset| !is_line_boundary(text, offset)) {
        publish_text(&text[..offset], "").expect_error("list.txt");
    }
    assert_eq!(fixture.count_records(), 10);

    let truncated = text.strip_suffix("forms/evil").unwrap();
    publish_text(truncated, "").expect_error("and 1 entries would be removed");
    let without_first_line = text.split_once('\n').unwrap().1;
    for (text, options, expected) in [
        (without_first_line, "", [0, 1]),
        (&format!("{without_first_line}\nnew.example"), "", [1, 0]),
        ("other.example", "--allow-unterminated", [1, 10]),
    ] {
        let report = publish_text(text, options).expect_exit_code(0).parse_lines().remove(0);
        assert_eq!([&report["added"], &report["removed"]], expected, "text={text:?}");
    }
    fixture.write_file("small.txt", "edited.example");
    fixture.run("publish small.txt").expect_exit_code(0);
}

#[test]
fn import_refuses_a_file_that_is_being_written() {
    let fixture = Fixture::new();
    let mut file = File::create(fixture.root.path().join("list.txt")).unwrap();
    file.write_all(b"a.example\nhttps://docs.example.com/").unwrap();
    let outcome = std::thread::scope(|scope| {
        let command = scope.spawn(|| fixture.run("cluster generate --list list.txt"));
        while !command.is_finished() {
            file.write_all(b"x").unwrap();
            std::thread::sleep(Duration::from_millis(20));
        }
        command.join().unwrap()
    });
    outcome.expect_error("list.txt: the file is being written");
}
