//! What a rollback reports, and a rollback of one feed.

use std::collections::BTreeSet;
use std::fs;

use blindlist_sources::{EditContext, ManualMode, RollbackReport, SizeOverrides};

use crate::harness::{Publisher, Version, create_options};

/// Returns a publisher in which a bad feed, a good feed and a person have changed the list since the version.
fn create_changed_list() -> (Publisher, Version) {
    let publisher = Publisher::new();
    publisher.update_feed("good", "kept.example\ndeleted.example\n");
    publisher.update_feed("bad", "dropped.example\nretyped.example\n");
    let version = publisher.get_version();
    publisher.update_feed("bad", "url,threat_type\nwrong.example,\nscam.example,\nretyped.example,malware\n");
    publisher.update_feed("good", "kept.example\ndeleted.example\nscam.example\n");
    let update = "op,url\nupsert,manual.example\ndelete,deleted.example\n";
    publisher.publish_text(update, create_options(ManualMode::Update)).unwrap();
    publisher.allow_urls(&["wrong.example/page"]).unwrap();
    (publisher, version)
}

fn describe_report(report: &RollbackReport) -> Vec<String> {
    let lines = report.undone.iter().flat_map(|(source, changes)| {
        assert_eq!(changes.added + changes.changed + changes.removed, changes.entries.len() as u64);
        changes.entries.iter().map(move |entry| format!("{source} {:?} {}", entry.change, entry.url))
    });
    lines.collect()
}

#[test]
fn rollback_names_what_it_undoes_and_its_feeds_have_a_fault_until_the_overrides_end() {
    let (publisher, version) = create_changed_list();
    assert_eq!(
        describe_report(&publisher.restore_version(version.to_target(), None)),
        [
            "bad Added dropped.example/",
            "bad Changed retyped.example/",
            "bad Removed scam.example/",
            "bad Removed wrong.example/",
            "good Removed scam.example/",
            "publish Added deleted.example/",
            "publish Removed manual.example/",
        ]
    );
    assert_eq!(publisher.list_records(), version.table.iter_records().collect());
    fs::remove_file(publisher.get_directory().join("bad")).unwrap();
    publisher.accept_feed("bad");
    assert_eq!(publisher.update_feed("good", "kept.example\nscam.example\nlater.example\n"), "overridden");
    assert_eq!(publisher.watcher.get_report().feeds["good"].overridden_count, 1);
    publisher.watcher.reset_list(EditContext::default(), SizeOverrides::default()).unwrap();
    publisher.expect_list("kept.example\nscam.example\nlater.example\n");
    assert_eq!(publisher.watcher.get_report().describe_faults().count(), 0);
}

#[test]
fn rollback_of_one_feed_leaves_the_other_sources_and_lasts_until_a_file_is_accepted() {
    let (mut publisher, version) = create_changed_list();
    assert_eq!(
        describe_report(&publisher.restore_version(version.to_target(), Some("bad"))),
        ["bad Added dropped.example/", "bad Changed retyped.example/", "bad Removed wrong.example/"]
    );
    publisher.fail_over();
    assert_eq!(publisher.update_feed("bad", "next.example\n"), "rolled back");
    assert_eq!(publisher.get_fault("good"), "ok");
    publisher.expect_list("kept.example\nscam.example\nmanual.example\ndropped.example\nretyped.example\n");
    publisher.accept_feed("bad");
    publisher.expect_list("kept.example\nscam.example\nmanual.example\nnext.example\n");
    assert_eq!(publisher.get_fault("bad"), "ok");
}

#[test]
fn rollback_empties_a_feed_that_its_version_lacks_and_refuses_an_unknown_one() {
    let publisher = Publisher::new();
    publisher.update_feed("good", "kept.example\n");
    let version = publisher.get_version();
    publisher.update_feed("new", "wrong.example\nkept.example\n");
    publisher.restore_version(version.to_target(), Some("new"));
    publisher.expect_list("kept.example\n");
    let error =
        publisher.edit_list(move |sources| Ok(sources.restore_feed(&version.to_target(), "typo")?.0)).unwrap_err();
    assert!(error.to_string().contains("\"typo\" is neither"), "{error}");
}

#[test]
fn rollback_of_one_feed_restores_its_accepted_popular_site_and_names_its_allowlisted_entries() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "bit.ly\nallowed.example\nkept.example\n");
    publisher.edit_list(|sources| sources.accept_entry("bit.ly")).unwrap();
    let version = publisher.get_version();
    publisher.update_feed("feed", "kept.example\n");
    publisher.allow_urls(&["allowed.example"]).unwrap();
    let report = publisher.restore_version(version.to_target(), Some("feed"));
    assert_eq!(report.omissions.allowlisted, ["allowed.example/"]);
    publisher.expect_list("bit.ly\nkept.example\n");
}

#[test]
fn rollback_names_the_decisions_that_change_no_record() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "pinned.example\n");
    let version = publisher.get_version();
    let update = "{\"op\":\"upsert\",\"url\":\"pinned.example\"}\n{\"op\":\"delete\",\"url\":\"shop.example\"}\n\
        {\"op\":\"upsert\",\"url\":\"v.example/help\",\"exception\":true}\n";
    publisher.publish_text(update, create_options(ManualMode::Update)).unwrap();
    let decisions = publisher.restore_version(version.to_target(), None).decisions;
    let lines = decisions.entries.iter().map(|entry| format!("{}: {} > {}", entry.url, entry.before, entry.after));
    let expected = [
        "pinned.example/: a record of an update (other) > the feeds",
        "shop.example/: a delete > the feeds",
        "v.example/help: a published exception > no published exception",
    ];
    assert_eq!((decisions.count, BTreeSet::from_iter(lines)), (3, expected.map(String::from).into()));
}
