//! The audit trail, and the expiry of manual decisions.

use std::time::Duration;

use blindlist_sources::{AuditEvent, AuditNote, EditContext, Failure, ManualMode, ManualOptions};

use crate::harness::{Publisher, create_options};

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
