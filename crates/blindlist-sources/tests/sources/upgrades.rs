//! The entries whose meaning differs between an earlier release and this one.

use std::fs;
use std::os::unix::fs::MetadataExt;

use blindlist_sources::{AuditNote, EditContext, FeedAction, FeedBatch, ManualMode, ParsedFile, SizeOverrides};
use blindlist_table::Change;
use blindlist_url::hash_expression;

use crate::harness::{Publisher, create_contents, create_options, format_hosts, parse_records};

const FRAGMENT_FEED: &str = "allowed.example/#/login\ndeleted.example/#/login\nlisted.example/#/login\n";

/// Returns a publisher with what an earlier release has stored of `feed` and of decisions on two of its hosts.
fn create_earlier_decisions(feed: &str) -> Publisher {
    let (publisher, mut batch) = (Publisher::new(), FeedBatch::default());
    let contents = create_contents(parse_records(feed.as_bytes()).into_iter().map(Change::Upsert).collect());
    batch.add_feed("feed".into(), FeedAction::Accept(ParsedFile::default()), contents);
    publisher.edit_list(move |sources| Ok(sources.update_feeds(&batch)?.0)).unwrap();
    publisher.allow_urls(&["allowed.example"]).unwrap();
    let delete = create_contents(vec![Change::Delete(hash_expression("deleted.example/"))]);
    publisher
        .edit_list(|sources| Ok(sources.publish_manually(delete, &create_options(ManualMode::Update))?.0))
        .unwrap();
    publisher
}

#[test]
fn entry_with_a_fragment_inherits_the_decision_on_the_report_that_it_replaces() {
    let publisher = create_earlier_decisions(&FRAGMENT_FEED.replace("#/login", ""));
    publisher.update_feed("feed", FRAGMENT_FEED);
    publisher.expect_list("listed.example/#/login\n");
    assert_eq!(publisher.get_fault("."), "ok");
    for host in ["allowed", "deleted"] {
        publisher.disallow_url(&format!("{host}.example/#/login")).unwrap();
    }
    publisher.update_feed("feed", format!("{FRAGMENT_FEED}new.example\n"));
    publisher.expect_list(format!("{FRAGMENT_FEED}new.example\n"));
}

#[test]
fn listed_fragment_of_an_earlier_decision_is_a_fault_until_a_person_repeats_it() {
    let publisher = create_earlier_decisions("other.example\n");
    publisher.update_feed("feed", FRAGMENT_FEED);
    let fault = publisher.get_fault(".");
    assert!(
        fault.starts_with("unconfirmed: 2 ") && fault.ends_with("allowed.example/#/login deleted.example/#/login"),
        "{fault}"
    );
    publisher.publish_text("op,url\ndelete,deleted.example\n", create_options(ManualMode::Update)).unwrap();
    let urls = vec!["https://allowed.example".to_owned()];
    let audit_note = Some(AuditNote { action: "allow".into(), subjects: urls.clone(), ..AuditNote::default() });
    let context = EditContext { audit_note, ..EditContext::default() };
    publisher.editor.edit_list(context, move |sources| sources.allow_urls(&urls, None)).unwrap();
    publisher.watcher.refresh_decisions(false);
    assert_eq!(publisher.get_fault("."), "ok");
    publisher.expect_list(FRAGMENT_FEED);
}

/// Makes the file `feed` the last one that release 0.1.0 has published, and starts the publisher again.
fn write_format_1_record(publisher: &mut Publisher) {
    let path = publisher.get_directory().join("feed");
    let metadata = path.metadata().unwrap();
    let listing = [(path, metadata.ino(), metadata.len(), (metadata.ctime(), metadata.ctime_nsec()))];
    fs::create_dir_all(publisher.get_data_directory()).unwrap();
    let text = format!("blindlist published feeds 1\nfalse {listing:?}\n");
    fs::write(publisher.get_data_directory().join("published-feeds"), text).unwrap();
    publisher.restart_watcher();
}

#[test]
fn first_import_after_release_0_1_0_removes_what_a_changed_file_lacks_unless_the_guard_objects() {
    for (indices, expected_indices, fault) in [(2..201, 2..201, "ok"), (150..201, 0..201, "unconfirmed: 150 entries")] {
        let mut publisher = Publisher::with_first_list(&format_hosts("feed", 0..200));
        publisher.write_file("feed", format_hosts("feed", 0..200));
        write_format_1_record(&mut publisher);
        publisher.update_feed("feed", format_hosts("feed", indices));
        publisher.expect_list(format_hosts("feed", expected_indices));
        assert!(publisher.get_fault(".").starts_with(fault), "{}", publisher.get_fault("."));
    }
}

#[test]
fn entries_of_release_0_1_0_that_an_earlier_upgrade_has_left_are_a_fault_until_a_reset() {
    let mut publisher = Publisher::with_first_list(&format_hosts("feed", 0..200));
    publisher.update_feed("feed", format_hosts("feed", 2..200));
    write_format_1_record(&mut publisher);
    publisher.update_feed("feed", format_hosts("feed", 2..201));
    publisher.expect_list(format_hosts("feed", 0..201));
    assert!(publisher.get_fault(".").starts_with("unconfirmed: 2 entries"), "{}", publisher.get_fault("."));
    publisher.watcher.reset_list(EditContext::default(), SizeOverrides::default()).unwrap();
    publisher.expect_list(format_hosts("feed", 2..201));
    assert_eq!(publisher.get_fault("."), "ok");
    assert!(!publisher.get_data_directory().join("published-feeds").exists());
}
