//! Files that end within a line. The tests of `blindlist-sources` cover every offset of each format.

use std::fs::File;
use std::io::Write;
use std::time::{Duration, SystemTime};

use crate::feeds::format_hosts;
use crate::harness::{Fixture, wait_until};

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
fn every_command_refuses_an_unterminated_new_line_until_it_is_accepted() {
    let fixture = Fixture::new();
    let run_with_file = |command: &str, last_line: &str| {
        fixture.write_file("list.txt", format_hosts("a", 0..200) + last_line);
        File::open(fixture.root.path().join("list.txt")).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        fixture.run(command)
    };
    let expected = "list.txt:201: the last line has no line terminator and may be incomplete";
    run_with_file("cluster up --list list.txt", "https://docs.example.com/").expect_error(expected);
    run_with_file("cluster up --list list.txt --allow-unterminated", "https://docs.example.com/forms/1")
        .expect_exit_code(0);
    for options in ["", "--dry-run", "--update", "--update --dry-run", "--allow-shrink"] {
        run_with_file(&format!("publish list.txt {options}"), "https://docs.example.com/").expect_error(expected);
    }
    let outcome = run_with_file("publish list.txt", "https://docs.example.com/forms/1").expect_exit_code(0);
    assert!(outcome.stderr.contains("no record is added, changed or removed"), "{outcome:?}");
    run_with_file("publish --update --allow-unterminated list.txt", "new.example").expect_exit_code(0);
    fixture.expect_results("new.example docs.example.com/forms/1", "docs.example.com");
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
