//! Files that a cut or an old copy would give too. Each known issue has a passing test with the same input and the
//! opposite cause.

use std::ops::Range;

use blindlist_sources::ManualMode;

use crate::harness::{Publisher, create_options, format_hosts, parse_records};

fn replay_files(is_rolling_window: bool, files: &[Range<usize>]) -> Publisher {
    let publisher = Publisher::new();
    publisher.write_file("feeds.toml", format!("[feed]\nrolling_window = {is_rolling_window}\n"));
    for indices in files {
        publisher.update_feed("feed", format_hosts("a", indices.clone()));
    }
    publisher
}

fn has_hosts(publisher: &Publisher, indices: Range<usize>) -> bool {
    publisher.list_records().is_superset(&parse_records(format_hosts("a", indices).as_bytes()))
}

#[test]
fn window_that_usually_replaces_its_entries_falls_at_once_after_one_overlap() {
    let publisher = replay_files(true, &[8000..9000, 7010..8010, 6020..7020, 5020..6220, 4600..5100]);
    publisher.expect_list(format_hosts("a", 4600..5100));
    assert_eq!(publisher.update_feed("feed", format_hosts("a", 4600..5000)), "shrunk");
}

#[test]
fn cut_of_a_window_that_usually_keeps_its_entries_is_held_after_one_replacement() {
    let publisher = replay_files(true, &[2100..2400, 2000..2300, 1000..1300, 900..990]);
    assert!(has_hosts(&publisher, 1000..1300));
}

#[test]
fn export_that_only_withdraws_entries_confirms_a_held_file() {
    for is_rolling_window in [false, true] {
        replay_files(is_rolling_window, &[100..600, 50..530, 52..530]).expect_list(format_hosts("a", 52..530));
        for second_cut in [50..524, 50..532] {
            assert!(has_hosts(&replay_files(is_rolling_window, &[100..600, 50..530, second_cut]), 100..600));
        }
    }
    replay_files(true, &[100..600, 50..530, 50..528]).expect_list(format_hosts("a", 50..528));
}

#[test]
fn complete_file_that_equals_a_cut_is_applied_with_a_notice() {
    for (is_rolling_window, files, _) in list_ambiguous_cuts() {
        let publisher = replay_files(is_rolling_window, &files);
        publisher.expect_list(format_hosts("a", files.last().unwrap().clone()));
        assert!(publisher.watcher.get_report().feeds["feed"].notice.is_some(), "files={files:?}");
    }
}

/// Returns `is_rolling_window`, the successive files, and the entries that the last one lacks if it is a cut.
fn list_ambiguous_cuts() -> [(bool, Vec<Range<usize>>, Range<usize>); 5] {
    [
        (false, vec![0..200, 0..195], 195..200),
        (true, vec![100..300, 50..250], 250..300),
        (false, vec![200..400, 0..200], 200..400),
        (false, vec![100..300, 99..280, 98..279], 280..300),
        (true, vec![2000..2200, 1000..1200, 900..950], 1000..1010),
    ]
}

#[test]
#[should_panic(expected = "5 of 5 cuts remove entries")]
fn known_issue_306_cut_that_equals_a_complete_file_removes_nothing() {
    let cuts = list_ambiguous_cuts().into_iter();
    let count =
        cuts.filter(|(is_rolling, files, lost)| !has_hosts(&replay_files(*is_rolling, files), lost.clone())).count();
    assert!(count == 0, "{count} of 5 cuts remove entries");
}

/// `replacement_is_refused_for_a_large_fall_or_rise` has the edit.
#[test]
#[should_panic(expected = "the cut list is published")]
fn known_issue_306_cut_of_a_short_published_list_is_refused() {
    let publisher = Publisher::new();
    let publish_hosts =
        |count| publisher.publish_text(format_hosts("a", 0..count), create_options(ManualMode::Replace));
    publish_hosts(100).unwrap();
    assert!(publish_hosts(1).is_err(), "the cut list is published");
}

/// `cut_at_any_line_end_is_held_or_reported` has the cut.
#[test]
#[should_panic(expected = "the withdrawal waits for the next file")]
fn known_issue_306_window_that_expires_more_than_it_adds_falls_at_once() {
    let publisher = replay_files(true, &[20..140, 0..110]);
    assert!(!publisher.is_listed("a-139.example/"), "the withdrawal waits for the next file");
}

/// `feed_that_does_not_fit_blocks_no_withdrawal` has the edit.
#[test]
#[should_panic(expected = "the old copy is applied")]
fn known_issue_305_old_copy_with_a_new_time_that_was_never_imported_is_ignored() {
    assert!(has_hosts(&replay_files(false, &[0..80, 1..80]), 0..80), "the old copy is applied");
}

/// `old_copies_are_outdated_with_and_without_restarts` has the edit.
#[test]
#[should_panic(expected = "the old copy is applied")]
fn known_issue_305_old_copy_with_a_new_time_that_differs_by_few_entries_is_ignored() {
    assert!(has_hosts(&replay_files(false, &[1..111, 1..112, 1..111]), 1..112), "the old copy is applied");
}

/// `old_copies_are_outdated_with_and_without_restarts` has the old copy.
#[test]
#[should_panic(expected = "the revert waits for a person")]
fn known_issue_305_deliberate_revert_is_applied() {
    let publisher = replay_files(false, &[0..100, 1..110, 0..100]);
    assert!(!publisher.is_listed("a-109.example/"), "the revert waits for a person");
}
