//! The audit trail, and the expiry of manual decisions.

use std::time::Duration;

use blindlist_feed::ImportMode;
use blindlist_sources::{AuditEvent, AuditNote, EditContext, Failure, ManualMode, ManualOptions};

use crate::harness::{Publisher, create_options, format_hosts};

const DAY: Duration = Duration::from_hours(24);

fn allow_url(publisher: &Publisher, url: &str, reason: &str, dry_run: bool) -> Result<(), Failure> {
    let urls = vec![url.to_owned()];
    let note =
        AuditNote { user: "ada".into(), action: "allow".into(), subjects: urls.clone(), reason: Some(reason.into()) };
    let context = EditContext { dry_run, audit_note: Some(note), ..EditContext::default() };
    publisher.editor.edit_list(context, move |sources| sources.allow_urls(&urls, None)).map(drop)
}

fn list_events(publisher: &Publisher) -> Vec<AuditEvent> {
    publisher.editor.query_list(|sources| sources.list_audit_events()).unwrap()
}

fn publish_for_days(publisher: &Publisher, contents: &str, day_count: u64) {
    let options =
        ManualOptions { lifetime_seconds: Some(day_count * DAY.as_secs()), ..create_options(ManualMode::Update) };
    publisher.publish_text(contents, options).unwrap();
}

#[test]
fn trail_has_each_saved_action_and_outlasts_a_rollback_and_a_replacement() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "a.example\nb.example\n");
    let version = publisher.get_version();
    allow_url(&publisher, "a.example", "ticket 1", false).unwrap();
    allow_url(&publisher, "b.example", "dry run", true).unwrap();
    allow_url(&publisher, "*.b.example", "refused", false).unwrap_err();
    allow_url(&publisher, "b.example/page", "ticket 2", false).unwrap();
    publisher.restore_version(version.to_target(), None);
    publisher.publish_text("c.example\n", create_options(ManualMode::Replace)).unwrap();
    let events =
        list_events(&publisher).into_iter().map(|event| (event.note.reason.unwrap(), event.added, event.removed));
    assert_eq!(Vec::from_iter(events), [("ticket 1".to_owned(), 0, 1), ("ticket 2".to_owned(), 1, 0)]);
}

#[test]
fn trail_keeps_its_newest_events_within_its_limit() {
    let publisher = Publisher::new();
    assert!(
        allow_url(&publisher, "a.example", &"x".repeat(3 << 20), false)
            .unwrap_err()
            .to_string()
            .contains("audit trail")
    );
    for index in 0..10 {
        allow_url(&publisher, &format!("{index}.example"), &"x".repeat(1 << 20), false).unwrap();
    }
    let subjects = list_events(&publisher).into_iter().flat_map(|event| event.note.subjects);
    assert!(subjects.eq((3..10).map(|index| format!("{index}.example"))));
}

#[test]
fn expired_update_leaves_its_entries_to_the_feeds_also_after_a_failover_or_a_rollback() {
    let mut publisher = Publisher::new();
    publisher.update_feed("feed", "deleted.example\nretyped.example\n");
    let update = "op,url,threat_type\ndelete,deleted.example,\nupsert,retyped.example,malware\nupsert,a.example,\nupsert,renewed.example,\n";
    publish_for_days(&publisher, update, 1);
    publish_for_days(&publisher, "later.example\n", 2);
    publisher.publish_text("renewed.example\n", create_options(ManualMode::Update)).unwrap();
    let (version, expected) = (publisher.get_version(), publisher.list_records());
    publisher.fail_over();
    publisher.advance_clock(DAY - Duration::from_mins(5));
    assert_eq!(publisher.list_records(), expected);
    publisher.advance_clock(Duration::from_mins(5));
    publisher.expect_list("deleted.example\nretyped.example\nrenewed.example\nlater.example\n");
    assert_eq!(list_events(&publisher)[0].note.subjects.len(), 3);
    publisher.advance_clock(DAY);
    publisher.expect_list("deleted.example\nretyped.example\nrenewed.example\n");
    publisher.restore_version(version.to_target(), None);
    publisher.watcher.poll_directory();
    publisher.expect_list("deleted.example\nretyped.example\nrenewed.example\n");
    let number = publisher.get_version().number;
    publisher.advance_clock(DAY);
    assert_eq!(publisher.get_version().number, number);
}

#[test]
fn expired_update_restores_the_permanent_statements_below_it() {
    const PERMANENT: &str = "repeated.example\nretyped.example\ndeleted.example\n";
    for mode in [None, Some(ManualMode::Replace), Some(ManualMode::Update)] {
        let publisher = if mode.is_none() { Publisher::with_first_list(PERMANENT) } else { Publisher::new() };
        if let Some(mode) = mode {
            publisher.publish_text(PERMANENT, create_options(mode)).unwrap();
        }
        publisher.update_feed("feed", "wrong.example\n");
        publisher.publish_text("op,url\ndelete,wrong.example\n", create_options(ManualMode::Update)).unwrap();
        let upserts = "upsert,repeated.example,\nupsert,retyped.example,malware\nupsert,wrong.example,\n";
        for day_count in [1, 2] {
            publish_for_days(&publisher, &format!("op,url,threat_type\n{upserts}delete,deleted.example,\n"), day_count);
        }
        publisher.advance_clock(DAY);
        publisher.expect_list(format!("url,threat_type\n{}", upserts.replace("upsert,", "")));
        publisher.advance_clock(DAY);
        publisher.expect_list(PERMANENT);
    }
}

#[test]
fn expired_update_restores_no_statement_that_has_ended_meanwhile() {
    let publisher = Publisher::with_first_list("adopted.example\nreplaced.example\nrestored.example\n");
    publish_for_days(&publisher, "op,url\ndelete,adopted.example\ndelete,restored.example\n", 1);
    publisher.update_feed("feed", "adopted.example\nkept.example\n");
    publisher.update_feed("feed", "kept.example\n");
    publisher.disallow_url("restored.example").unwrap();
    assert!(publisher.is_listed("restored.example/"));
    publisher.advance_clock(DAY);
    publisher.expect_list("kept.example\nreplaced.example\nrestored.example\n");
    publish_for_days(&publisher, "op,url\ndelete,replaced.example\n", 1);
    publisher.publish_text("kept.example\n", create_options(ManualMode::Replace)).unwrap();
    publisher.advance_clock(DAY);
    publisher.expect_list("kept.example\n");
}

#[test]
fn expired_update_restores_the_permanent_exceptions() {
    let publisher = Publisher::new();
    let format_exception = |page| format!("{{\"op\":\"upsert\",\"url\":\"v.example/{page}\",\"exception\":true}}\n");
    publisher.update_feed("feed", "other.example\n");
    publisher.publish_text("v.example\n", create_options(ManualMode::Update)).unwrap();
    let permanent = format_exception("repeated") + &format_exception("deleted");
    publisher.publish_text(permanent, create_options(ManualMode::Update)).unwrap();
    let update =
        format_exception("repeated") + &format_exception("new") + "{\"op\":\"delete\",\"url\":\"v.example/deleted\"}\n";
    let has_exceptions =
        || ["repeated", "deleted", "new"].map(|page| publisher.has_exception(&format!("v.example/{page}")));
    for _ in 0..2 {
        publish_for_days(&publisher, &update, 1);
        assert_eq!(has_exceptions(), [true, false, true]);
    }
    publisher.advance_clock(DAY);
    assert_eq!(has_exceptions(), [true, true, false]);
}

#[test]
fn allowlisted_url_and_published_exception_expire_unless_they_are_renewed() {
    let publisher = Publisher::new();
    publisher.publish_text("v.example\nw.example\n", create_options(ManualMode::Replace)).unwrap();
    let urls = ["w.example", "v.example/allowed", "v.example/renewed"].map(String::from);
    publisher.edit_list(move |sources| Ok(sources.allow_urls(&urls, Some(DAY.as_secs()))?.0)).unwrap();
    publisher.allow_urls(&["v.example/renewed"]).unwrap();
    publish_for_days(&publisher, "{\"op\":\"upsert\",\"url\":\"v.example/published\",\"exception\":true}\n", 1);
    let has_exceptions =
        || ["allowed", "published", "renewed"].map(|page| publisher.has_exception(&format!("v.example/{page}")));
    publisher.watcher.poll_directory();
    assert_eq!((has_exceptions(), publisher.is_listed("w.example/")), ([true; 3], false));
    publisher.advance_clock(DAY);
    assert_eq!((has_exceptions(), publisher.is_listed("w.example/")), ([false, false, true], true));
}

#[test]
fn frozen_list_refuses_every_edit_also_after_a_failover_and_its_export_is_not_frozen() {
    let mut publisher = Publisher::new();
    publisher.update_feed("feed", "a.example\n");
    let metadata = publisher.get_version().metadata;
    assert!(blindlist_sources::remove_freeze(&metadata).unwrap().is_none());
    publisher.editor.set_frozen(Default::default(), true).unwrap();
    publisher.fail_over();
    publisher.watcher.poll_directory();
    publisher.update_feed("feed", "b.example\n");
    assert!(publisher.allow_urls(&["a.example"]).unwrap_err().contains("frozen"));
    assert!(publisher.get_fault(".").contains("frozen"));
    publisher.expect_list("a.example\n");
    let exported = blindlist_sources::remove_freeze(&publisher.get_version().metadata).unwrap().unwrap();
    assert_eq!(exported.encode(), metadata.encode());
    publisher.editor.set_frozen(Default::default(), false).unwrap();
    publisher.watcher.poll_directory();
    publisher.expect_list("b.example\n");
}

#[test]
fn expiry_that_does_not_fit_delays_no_other() {
    let publisher = Publisher::with_capacity(100);
    publisher.update_feed("a", format_hosts("disputed", 0..30) + &format_hosts("a", 0..60));
    let urls: Vec<_> = format_hosts("disputed", 0..30).lines().map(String::from).collect();
    publisher.edit_list(move |sources| Ok(sources.allow_urls(&urls, Some(DAY.as_secs()))?.0)).unwrap();
    publisher.update_feed("b", format_hosts("b", 0..30));
    publish_for_days(&publisher, "shop.example\n", 1);
    publisher.advance_clock(DAY);
    assert_eq!((publisher.is_listed("shop.example/"), publisher.list_records().len()), (false, 100));
    publisher.watcher.poll_directory();
    assert!(publisher.get_fault(".").contains("an expiry fails"), "{}", publisher.get_fault("."));
    publisher.write_file("b", format_hosts("b", 0..10));
    publisher.accept_feed("b");
    publisher.watcher.poll_directory();
    publisher.expect_list(format_hosts("disputed", 0..30) + &format_hosts("a", 0..60) + &format_hosts("b", 0..10));
}

#[test]
fn accepted_popular_site_returns_after_an_expiring_delete() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "bit.ly\n");
    publisher.edit_list(|sources| sources.accept_entry("bit.ly")).unwrap();
    publish_for_days(&publisher, "op,url\ndelete,bit.ly\n", 1);
    publisher.advance_clock(DAY);
    publisher.expect_list("bit.ly\n");
}

#[test]
fn permanent_exception_outlasts_the_expiring_one_before_it() {
    const EXCEPTION: &str = "{\"op\":\"upsert\",\"url\":\"ok.v.example\",\"exception\":true}\n";
    let publisher = Publisher::new();
    publisher.publish_text("v.example\nok.v.example\n", create_options(ManualMode::Replace)).unwrap();
    publish_for_days(&publisher, EXCEPTION, 1);
    publisher.publish_text(EXCEPTION, create_options(ManualMode::Update)).unwrap();
    publisher.advance_clock(DAY);
    assert!(publisher.has_exception("ok.v.example/"));
}

#[test]
fn published_indicator_ends_at_its_valid_until_unless_another_source_lists_it() {
    let valid_until = humantime::format_rfc3339_seconds(std::time::SystemTime::now() + DAY / 2).to_string();
    let format_indicator = |host: &str, valid_until: Option<&str>| {
        let pattern = format!("[domain-name:value = '{host}']");
        format!("{}\n", serde_json::json!({"type": "indicator", "pattern": pattern, "valid_until": valid_until}))
    };
    let indicators =
        ["ended.example", "feed.example", "pinned.example"].map(|host| format_indicator(host, Some(&valid_until)));
    let contents = indicators.concat() + &format_indicator("permanent.example", None);
    for mode in [None, Some(ManualMode::Replace), Some(ManualMode::Update)] {
        let publisher = if mode.is_none() { Publisher::with_first_list(&contents) } else { Publisher::new() };
        publisher.update_feed("feed", "feed.example\n");
        publisher.publish_text("pinned.example\n", create_options(ManualMode::Update)).unwrap();
        if let Some(mode) = mode {
            publisher.publish_text(&contents, create_options(mode)).unwrap();
        }
        assert_eq!(publisher.list_records().len(), 4, "mode={mode:?}");
        publisher.advance_clock(DAY);
        publisher.expect_list("feed.example\npinned.example\npermanent.example\n");
    }
}

/// Publishes an update with the indicator `id` of `host`, which has the further `members`.
fn publish_indicator(publisher: &Publisher, id: &str, host: &str, mut members: serde_json::Value) {
    (members["type"], members["id"]) = ("indicator".into(), id.into());
    members["pattern"] = format!("[domain-name:value = '{host}']").into();
    publisher.publish_text(format!("{members}\n"), create_options(ManualMode::Update)).unwrap();
}

fn create_validity(duration: std::time::Duration) -> serde_json::Value {
    let valid_until = humantime::format_rfc3339_seconds(std::time::SystemTime::now() + duration);
    serde_json::json!({"valid_until": valid_until.to_string()})
}

#[test]
fn indicator_of_an_update_shortens_no_earlier_one() {
    let publisher = Publisher::new();
    publish_indicator(&publisher, "a", "a.example", create_validity(DAY * 3 / 2));
    publish_indicator(&publisher, "b", "a.example", create_validity(DAY / 2));
    for expected_count in [1, 0] {
        publisher.advance_clock(DAY);
        assert_eq!(publisher.list_records().len(), expected_count);
    }
}

#[test]
fn update_ends_the_indicator_of_an_earlier_publication() {
    let publisher = Publisher::new();
    publish_indicator(&publisher, "a", "a.example", serde_json::json!({}));
    publish_indicator(&publisher, "a", "a.example", create_validity(DAY / 2));
    publisher.advance_clock(DAY);
    assert!(publisher.list_records().is_empty(), "the indicator has ended");
}

#[test]
fn indicator_returns_after_an_expiring_delete() {
    let publisher = Publisher::new();
    publish_indicator(&publisher, "a", "a.example", create_validity(DAY * 3));
    publish_for_days(&publisher, "op,url\ndelete,a.example\n", 1);
    publisher.advance_clock(DAY);
    publisher.expect_list("a.example\n");
}

#[test]
fn indicator_outlasts_an_expiring_update_that_has_its_next_version_and_a_plain_row() {
    let publisher = Publisher::new();
    publish_indicator(&publisher, "a", "a.example", serde_json::json!({}));
    let pattern = "[domain-name:value = 'a.example']";
    let version =
        serde_json::json!({"type": "indicator", "id": "a", "pattern": pattern, "modified": "2026-01-01T00:00:00Z"});
    let import = publisher.import_files(&[version.to_string(), "a.example\n".into()], ImportMode::Update).unwrap();
    let options = ManualOptions { lifetime_seconds: Some(1), ..create_options(ManualMode::Update) };
    publisher.edit_list(move |sources| Ok(sources.publish_manually(import.into(), &options)?.0)).unwrap();
    publisher.advance_clock(DAY);
    publisher.expect_list("a.example\n");
}

#[test]
fn version_that_is_unreadable_or_not_valid_yet_ends_no_earlier_one() {
    let publisher = Publisher::new();
    publish_indicator(&publisher, "a", "a.example", serde_json::json!({}));
    let other = serde_json::json!({"type": "indicator", "pattern": "[domain-name:value = 'b.example']"});
    for (key, value) in [("valid_from", "2999-01-01T00:00:00Z"), ("valid_until", "never"), ("pattern", "[a")] {
        let mut version = other.clone();
        (version["id"], version["modified"], version[key]) = ("a".into(), "2026-01-01T00:00:00Z".into(), value.into());
        publisher.publish_text(format!("{other}\n{version}\n"), create_options(ManualMode::Update)).unwrap();
        publisher.expect_list("a.example\nb.example\n");
    }
}

#[test]
fn state_of_many_indicators_of_one_entry_is_bounded_and_lasts_until_the_last_end() {
    let publisher = Publisher::new();
    publish_indicator(&publisher, "longest", "a.example", create_validity(DAY * 5 / 2));
    let sizes = [10, 50].map(|count| {
        for index in 0..count {
            publish_indicator(&publisher, &format!("{count}-{index}"), "a.example", create_validity(DAY / 2));
        }
        publisher.get_version().metadata.get_encoded_size()
    });
    assert_eq!(sizes[0], sizes[1]);
    for expected_count in [1, 1, 0] {
        publisher.advance_clock(DAY);
        assert_eq!(publisher.list_records().len(), expected_count);
    }
}
