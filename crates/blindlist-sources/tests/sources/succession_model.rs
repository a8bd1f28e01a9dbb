//! A successor that has never read a file gets any revision of a feed, and the importer's host is lost.
//!
//! The model numbers the revisions, and each delivery has a new modification time. Its rules are those of "Takeovers" in
//! `docs/publisher.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::harness::{Publisher, parse_records};

/// The entries below this index leave and return.
const RETURNING_COUNT: usize = 5;
const FIRST_COUNT: usize = 200;

#[derive(Clone, Debug)]
struct Revision {
    added_count: usize,
    /// Each counts back from the newest entry.
    removals: Vec<usize>,
    toggled_entry: Option<usize>,
    is_imported: bool,
}

fn generate_revision() -> impl Strategy<Value = Revision> {
    let removals = vec(prop_oneof![0..10usize, 0..100usize], 0..3);
    (prop_oneof![Just(0), 0..6usize, 6..12usize], removals, prop::option::of(0..RETURNING_COUNT), prop::bool::ANY)
        .prop_map(|(added_count, removals, toggled_entry, is_imported)| Revision {
            added_count,
            removals,
            toggled_entry,
            is_imported,
        })
}

/// The comment gives each revision its own bytes, and the last entry makes it complete.
fn format_file(number: usize, entries: &BTreeSet<usize>) -> String {
    format!(
        "# {number}\n{}last.example\n",
        String::from_iter(entries.iter().map(|index| format!("a-{index}.example\n")))
    )
}

/// The successor gets the revision that is `distance` before the last.
fn check_successor(revisions: &[Revision], distance: usize) {
    let mut publisher = Publisher::with_capacity(1000);
    let (mut files, mut next_entry) = (vec![BTreeSet::from_iter(0..FIRST_COUNT)], FIRST_COUNT);
    let (mut imported, mut newest_entries) = (0, BTreeSet::new());
    publisher.update_feed("feed", format_file(0, &files[0]));
    for (number, revision) in (1..).zip(revisions) {
        let mut entries = files[number - 1].clone();
        revision.removals.iter().for_each(|distance| _ = entries.remove(&(next_entry - 1 - distance)));
        entries.extend(next_entry..next_entry + revision.added_count);
        next_entry += revision.added_count;
        files.push(&entries ^ &BTreeSet::from_iter(revision.toggled_entry));
        if revision.is_imported {
            publisher.shift_clocks(Duration::from_mins(5));
            assert_eq!(publisher.update_feed("feed", format_file(number, &files[number])), "ok");
            (imported, newest_entries) = (number, &files[number] - &files[imported]);
        }
    }
    let (number, listed) = (revisions.len().saturating_sub(distance), publisher.list_records());
    let text = format_file(number, &files[number]);
    publisher.write_file("feed", &text);
    publisher.fail_over();
    publisher.watcher.poll_directory();
    assert_eq!(publisher.list_records(), listed, "the importer has had no time to answer");
    publisher.advance_clock(Duration::from_hours(2));

    let has_newest_entries = newest_entries.len() > 5 && files[number].is_superset(&newest_entries);
    if number <= imported {
        // The withdrawal of a revision that the importer has skipped equals one of the next revision.
        let withdrawn = &files[0] - &files[number];
        let expected = parse_records(format_file(0, &(&files[imported] - &withdrawn)).as_bytes());
        assert!(publisher.list_records().is_superset(&expected), "the old revision {number} has removed a newer entry");
        let has_applied = number == 0 || revisions[number - 1].is_imported;
        assert!(!has_applied || publisher.list_records() == listed, "the old revision {number} has applied again");
    } else if has_newest_entries || files[number].is_superset(&files[imported]) {
        publisher.expect_list(&text);
    }
    assert_eq!(publisher.get_fault("feed") == "ok", publisher.list_records() == parse_records(text.as_bytes()));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(150) })]

    #[test]
    fn successor_imports_a_file_that_has_the_newest_entries_and_loses_none_to_an_old_one(revisions in vec(generate_revision(), 1..8), distance in prop_oneof![Just(0), 0..8usize]) {
        check_successor(&revisions, distance);
    }
}
