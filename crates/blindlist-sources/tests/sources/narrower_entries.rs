//! `allow` of a host or directory detects the listed entries below it that no feed's file shows.

use std::fs;
use std::sync::Arc;

use blindlist_feed::ImportMode;
use blindlist_sources::{
    EditContext, Failure, ListEditor, ManualMode, ManualOptions, ParentIndex, Planner, Query, RollbackState,
    SizeOverrides, VersionWriter,
};
use blindlist_table::{Change, Metadata, Table};

use crate::harness::{MemoryWriter, Publisher, Version, create_options, import_text, parse_records};

/// Returns the result of [`run_search`], which must not depend on `dry_run`.
fn search_entries(publisher: &Publisher, urls: &[&str]) -> String {
    let result = run_search(publisher, urls, true);
    assert_eq!(run_search(publisher, urls, false), result, "dry_run changes the result: urls={urls:?}");
    result
}

/// Returns the entries or the failure of the search below `urls`, or `none` if it finds nothing.
fn run_search(publisher: &Publisher, urls: &[&str], dry_run: bool) -> String {
    let urls: Vec<_> = urls.iter().map(|&url| url.to_owned()).collect();
    match publisher.watcher.find_narrower_entries(&urls, dry_run) {
        Ok(entries) if entries.is_empty() => "none".into(),
        Ok(entries) => entries.join(" "),
        Err(failure) => failure.to_string(),
    }
}

/// Asserts that the search below `urls` reports `count` published entries below the expression `parent`.
#[track_caller]
fn expect_published_entries(publisher: &Publisher, urls: &[&str], parent: &str, count: usize) {
    let expected = format!("`publish` or the first list has listed entries below {parent} (count: {count}),");
    let actual = search_entries(publisher, urls);
    assert!(actual.contains(&expected), "urls={urls:?} expected={expected:?} actual={actual:?}");
}

fn restore_version(publisher: &Publisher, version: &Version) {
    let options = ManualOptions {
        rollback_state: Some(Arc::new(RollbackState::new(&version.table, &version.metadata).unwrap())),
        parent_index: ParentIndex::decode(&ParentIndex::from_metadata(&version.metadata).unwrap().encode()).unwrap(),
        ..create_options(ManualMode::Rollback)
    };
    let changes = version.table.iter_records().map(Change::Upsert).collect();
    let operation = move |sources: &blindlist_sources::Sources<'_>| sources.publish_manually(changes, &options);
    publisher.editor.edit_list(EditContext::default(), operation).unwrap();
}

fn create_seeded_publisher(contents: &str) -> Publisher {
    let (publisher, import) = (Publisher::new(), import_text(contents.as_bytes(), ImportMode::Replace).unwrap());
    let empty_table = publisher.get_version().table;
    let table = Table::build(empty_table.geometry(), empty_table.seed(), parse_records(contents.as_bytes())).unwrap();
    let encoded = ParentIndex::new(import.parent_tags).encode_first_metadata(&import.changes);
    publisher.set_version(Version { number: 1, table, metadata: Metadata::default().apply_changes(&encoded).unwrap() });
    publisher
}

#[test]
fn published_entry_is_found_below_exactly_the_expressions_that_cover_it() {
    let contents = "a.shop.example/x/y/kit?id=/\nwww.lure.example\n192.0.2.1/kit\nother.example/z/kit\nbare.example\n";
    for mode in [None, Some(ManualMode::Update), Some(ManualMode::Replace)] {
        let publisher = if mode.is_some() { Publisher::new() } else { create_seeded_publisher(contents) };
        if let Some(mode) = mode {
            publisher.publish_text(contents, create_options(mode)).unwrap();
        }
        publisher.update_feed("feed", "feed.example\n");
        for url in ["shop.example", "a.shop.example/x/", "shop.example/x/y/", "lure.example", "192.0.2.1"] {
            expect_published_entries(&publisher, &[url], &format!("{}/", url.trim_end_matches('/')), 1);
        }
        for parent in ["b.shop.example", "shop.example/z/", "shop.example/y/", "www.lure.example", "bare.example"] {
            assert_eq!(search_entries(&publisher, &[parent]), "none", "mode={mode:?} parent={parent}");
        }
        assert_eq!(search_entries(&publisher, &["other.example", "other.example/z/kit"]), "none");
    }
}

#[test]
fn published_entry_is_found_only_while_it_is_listed_and_again_after_a_rollback() {
    let publisher = Publisher::new();
    publisher.publish_text("shop.example/kit\n", create_options(ManualMode::Replace)).unwrap();
    let version = publisher.get_version();
    publisher.allow_urls(&["shop.example/kit"]).unwrap();
    assert_eq!(search_entries(&publisher, &["shop.example"]), "none");
    let urls = ["shop.example/kit".to_owned()];
    publisher.editor.edit_list(EditContext::default(), move |sources| Ok((sources.disallow_urls(&urls)?, ()))).unwrap();
    expect_published_entries(&publisher, &["shop.example"], "shop.example/", 1);
    publisher.publish_text("other.example\n", create_options(ManualMode::Replace)).unwrap();
    assert_eq!(search_entries(&publisher, &["shop.example"]), "none");
    restore_version(&publisher, &version);
    expect_published_entries(&publisher, &["shop.example"], "shop.example/", 1);
}

#[test]
fn error_names_one_parent_and_counts_only_its_remaining_entries() {
    let publisher = Publisher::new();
    let contents = "shop.example/a\nshop.example/b\nwww.shop.example\nlure.example/a\nlure.example/b\n";
    publisher.publish_text(contents, create_options(ManualMode::Replace)).unwrap();
    expect_published_entries(&publisher, &["shop.example", "bare.example"], "shop.example/", 3);
    expect_published_entries(&publisher, &["bare.example", "shop.example"], "shop.example/", 3);
    expect_published_entries(&publisher, &["shop.example", "lure.example"], "lure.example/", 2);
    expect_published_entries(&publisher, &["shop.example", "shop.example/a"], "shop.example/", 2);
}

#[test]
fn tags_leave_the_entries_of_a_first_list_unattributed() {
    let publisher = create_seeded_publisher("shop.example/kit\nlure.example/kit\n");
    publisher.update_feed("feed", "lure.example/kit\n");
    assert_eq!(publisher.editor.query_list(|sources| sources.count_entries()).unwrap().unattributed, 1);
    assert_eq!(search_entries(&publisher, &["lure.example"]), "lure.example/kit");
    publisher.watcher.reset_list(EditContext::default(), SizeOverrides::ALL).unwrap();
    publisher.expect_list("lure.example/kit\n");
    assert!(ParentIndex::from_metadata(&publisher.get_version().metadata).unwrap().encode().is_empty());
}

#[test]
fn search_fails_while_a_rollback_lists_an_entry_that_its_feed_has_withdrawn() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "shop.example/kit\na.example\n");
    let version = publisher.get_version();
    publisher.update_feed("feed", "a.example\n");
    restore_version(&publisher, &version);
    assert!(publisher.is_listed("shop.example/kit"));
    assert!(search_entries(&publisher, &["shop.example"]).contains("restored entries that no feed has (count: 1)"));
    publisher.watcher.reset_list(EditContext::default(), SizeOverrides::ALL).unwrap();
    assert_eq!(search_entries(&publisher, &["shop.example"]), "none");
}

/// `journal/bug-307-allow-leaves-url-listed.md` shows why no search can find it.
#[test]
#[should_panic(expected = "the entry is not found")]
fn known_issue_307_entry_that_was_sent_as_a_hash_is_found() {
    let publisher = Publisher::new();
    let changes = parse_records(b"shop.example/kit\n").into_iter().map(Change::Upsert).collect();
    let options = create_options(ManualMode::Update);
    publisher
        .editor
        .edit_list(EditContext::default(), move |sources| sources.publish_manually(changes, &options))
        .unwrap();
    assert!(search_entries(&publisher, &["shop.example"]) != "none", "the entry is not found");
}

#[test]
fn reset_ends_a_rollback_that_has_restored_the_only_feed_after_its_removal() {
    let publisher = Publisher::new();
    let reset_list = || publisher.watcher.reset_list(EditContext::default(), SizeOverrides::ALL);
    publisher.publish_text("manual.example\n", create_options(ManualMode::Update)).unwrap();
    assert!(reset_list().unwrap_err().to_string().contains("no feed has been imported"));
    publisher.update_feed("feed", "shop.example/kit\na.example\n");
    let version = publisher.get_version();
    fs::remove_file(publisher.get_directory().join("feed")).unwrap();
    publisher.accept_feed("feed");
    restore_version(&publisher, &version);
    assert!(search_entries(&publisher, &["shop.example"]).contains("restored entries that no feed has (count: 2)"));
    reset_list().unwrap();
    publisher.expect_list("manual.example\n");
    assert_eq!(search_entries(&publisher, &["shop.example"]), "none");
}

#[test]
fn reset_removes_the_first_list_only_while_a_feed_remains_and_the_search_states_that() {
    for has_other_feed in [false, true] {
        let publisher = create_seeded_publisher("first.example\nfirst.test/kit\n");
        publisher.update_feed("feed", "shop.example/kit\n");
        if has_other_feed {
            publisher.update_feed("other", "a.example\n");
        }
        let version = publisher.get_version();
        fs::remove_file(publisher.get_directory().join("feed")).unwrap();
        publisher.accept_feed("feed");
        restore_version(&publisher, &version);
        assert_eq!(search_entries(&publisher, &["shop.example"]).contains("the first list"), has_other_feed);
        publisher.watcher.reset_list(EditContext::default(), SizeOverrides::default()).unwrap();
        publisher.expect_list(if has_other_feed { "a.example\n" } else { "first.example\nfirst.test/kit\n" });
        assert_eq!(search_entries(&publisher, &["shop.example"]), "none");
    }
}

#[test]
fn search_fails_while_a_changed_file_cannot_be_imported() {
    struct FailingWriter(Arc<MemoryWriter>);

    impl VersionWriter for FailingWriter {
        fn write_version(&self, planner: Planner, _: bool) -> Result<u64, Failure> {
            self.0.write_version(planner, true)?;
            Err(Failure::Unavailable("the version is not saved".into()))
        }

        fn submit_query(&self, query: Query) {
            self.0.submit_query(query);
        }
    }

    let mut publisher = Publisher::new();
    publisher.update_feed("feed", "shop.example/kit\na.example\n");
    let (editor, write_versions) =
        ListEditor::new(Arc::new(FailingWriter(publisher.writer.clone())), Default::default());
    std::thread::spawn(write_versions);
    publisher.editor = editor;
    publisher.restart_watcher();
    assert_eq!(run_search(&publisher, &["lure.example"], false), "none");
    publisher.write_file("feed", "a.example\n");
    let result = run_search(&publisher, &["shop.example"], false);
    assert!(publisher.is_listed("shop.example/kit"));
    assert!(result.contains("its present file is not imported"), "{result}");
}

#[test]
fn search_imports_a_changed_file_unless_it_is_a_dry_run() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "a.example\n");
    publisher.write_file("feed", "a.example\nshop.example/kit\n");
    run_search(&publisher, &["shop.example"], true);
    assert!(!publisher.is_listed("shop.example/kit"));
    assert_eq!(run_search(&publisher, &["shop.example"], false), "shop.example/kit");
    assert!(publisher.is_listed("shop.example/kit"));
}
