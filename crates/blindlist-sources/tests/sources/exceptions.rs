//! Exception records of the allowlist, of feeds and of publications.

use blindlist_sources::{Contents, EditContext, ManualMode, SizeOverrides, create_exception};
use blindlist_table::{Change, MAX_EXCEPTION_COUNT};
use blindlist_url::hash_expression;

use crate::harness::{Publisher, create_options};

const FEED: &str = "||v.example^\n@@||v.example/help/\n||other.example^\n";
const EXCEPTION: &str = "v.example/help/";

#[test]
fn allowlisted_page_has_an_exception_exactly_while_an_entry_covers_it() {
    let (publisher, page) = (Publisher::new(), "www.v.example/page");
    assert_eq!(publisher.allow_urls(&[page]).unwrap(), [page]);
    for (contents, expected) in
        [("v.example\n", true), ("v.example/kit/\n", false), ("www.v.example\nwww.v.example/page\n", true)]
    {
        publisher.update_feed("feed", contents);
        assert_eq!(
            (publisher.has_exception(page), publisher.list_records().len()),
            (expected, 1 + usize::from(expected))
        );
    }
    assert_eq!(publisher.disallow_url(page).unwrap().changed, 1);
    assert!(publisher.is_listed(page));
    assert_eq!(publisher.allow_urls(&[page, "www.v.example/other"]), Ok(Vec::new()));
    publisher.publish_text("www.v.example\n", create_options(ManualMode::Replace)).unwrap();
    publisher.watcher.reset_list(EditContext::default(), SizeOverrides::ALL).unwrap();
    assert!(publisher.has_exception(page) && publisher.has_exception("www.v.example/other"));
}

#[test]
fn url_whose_path_has_two_readings_gets_no_exception() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "v.example\n");
    assert!(publisher.allow_urls(&["v.example/go/..%2Fcart"]).unwrap_err().contains("both readings"));
    publisher.expect_list("v.example\n");
}

#[test]
fn exception_of_a_feed_is_omitted_while_another_source_lists_it_or_a_covering_entry() {
    let publisher = Publisher::new();
    publisher.update_feed("a", FEED);
    for (contents, expected) in
        [("v.example\n", false), ("v.example/help/kit\n", true), ("v.example/help/\n", false), (FEED, true)]
    {
        publisher.update_feed("b", contents);
        assert_eq!(publisher.has_exception(EXCEPTION), expected, "contents={contents:?}");
    }
    publisher.publish_text("v.example\n", create_options(ManualMode::Update)).unwrap();
    assert!(!publisher.has_exception(EXCEPTION));
    publisher.allow_urls(&[EXCEPTION]).unwrap();
    assert!(publisher.has_exception(EXCEPTION));
}

#[test]
fn exception_outlasts_a_truncated_file_and_a_truncated_one_is_held() {
    let publisher = Publisher::new();
    publisher.update_feed("a", FEED);
    assert_eq!(publisher.update_feed("a", "||other.example^\n||v.example^\n@@||v.example/h/"), "truncated");
    assert!(publisher.has_exception(EXCEPTION) && !publisher.has_exception("v.example/h/"));
    publisher.update_feed("a", "||v.example^\n||other.example^\n");
    publisher.expect_list("v.example\nother.example\n");
}

#[test]
fn published_exception_lasts_until_a_publication_replaces_it() {
    for is_first_list in [false, true] {
        let publisher = if is_first_list { Publisher::with_first_list(FEED) } else { Publisher::new() };
        if !is_first_list {
            publisher.publish_text(FEED, create_options(ManualMode::Replace)).unwrap();
        }
        publisher.publish_text("new.example\n", create_options(ManualMode::Update)).unwrap();
        let version = publisher.get_version();
        for (contents, mode) in
            [("v.example\n", ManualMode::Replace), ("op,url\ndelete,v.example/help/\n", ManualMode::Update)]
        {
            assert!(publisher.has_exception(EXCEPTION), "mode={mode:?}");
            publisher.publish_text(contents, create_options(mode)).unwrap();
            assert!(!publisher.has_exception(EXCEPTION), "mode={mode:?}");
            publisher.restore_version(version.to_target(), None);
        }
        assert_eq!(publisher.get_fault("."), "ok");
    }
}

#[test]
fn exception_of_an_update_replaces_a_published_entry_but_not_that_of_a_feed() {
    let entry = format!("{{\"op\":\"upsert\",\"url\":\"{EXCEPTION}\",\"threat_type\":\"malware\"}}\n");
    let exception = format!("{{\"op\":\"upsert\",\"url\":\"{EXCEPTION}\",\"exception\":true}}\n");
    for has_feed in [false, true] {
        let publisher = Publisher::new();
        publisher.publish_text("v.example\n", create_options(ManualMode::Replace)).unwrap();
        publisher.publish_text(&entry, create_options(ManualMode::Update)).unwrap();
        if has_feed {
            publisher.update_feed("feed", format!("{EXCEPTION}\n"));
        }
        publisher.publish_text(&exception, create_options(ManualMode::Update)).unwrap();
        assert_eq!((publisher.is_listed(EXCEPTION), publisher.has_exception(EXCEPTION)), (has_feed, !has_feed));
    }
}

#[test]
fn exception_of_a_request_needs_its_expression_and_is_reported_if_it_is_omitted() {
    let changes = vec![Change::Upsert(create_exception(hash_expression(EXCEPTION)))];
    assert!(Contents::new(changes.clone(), Vec::new()).is_err());
    assert!(Contents::new(vec![Change::Delete([1; 32])], vec![EXCEPTION.into()]).is_err());
    let (publisher, contents) = (Publisher::new(), Contents::new(changes, vec![EXCEPTION.into()]).unwrap());
    publisher.update_feed("feed", "v.example\n");
    let options = create_options(ManualMode::Update);
    let result =
        publisher.editor.edit_list(EditContext::default(), move |sources| sources.publish_manually(contents, &options));
    assert_eq!(result.unwrap().1.omitted_exceptions, [EXCEPTION]);
}

#[test]
fn rollback_overrides_the_exceptions_of_a_feed_until_it_agrees_or_is_reset() {
    let plain = "||v.example^\n||other.example^\n";
    for (old, new) in [(FEED, plain), (plain, FEED)] {
        let publisher = Publisher::new();
        publisher.update_feed("a", old);
        let (version, expected) = (publisher.get_version(), publisher.list_records());
        for is_reset in [false, true] {
            publisher.update_feed("a", new);
            assert!(publisher.restore_version(version.to_target(), None).undone["a"].entries[0].exception);
            publisher.update_feed("b", "");
            assert_eq!(publisher.list_records(), expected);
            assert_eq!(publisher.watcher.get_report().feeds.values().map(|feed| feed.overridden_count).sum::<u64>(), 1);
            std::fs::remove_file(publisher.get_directory().join("b")).unwrap();
            if is_reset {
                publisher.watcher.reset_list(EditContext::default(), SizeOverrides::ALL).unwrap();
            } else {
                publisher.update_feed("a", old);
            }
            assert_eq!(publisher.list_records() == expected, !is_reset);
            assert_eq!(publisher.watcher.get_report().describe_faults().count(), 0);
        }
    }
}

#[test]
fn feed_with_too_many_exceptions_is_refused_alone() {
    let publisher = Publisher::with_capacity(100_000);
    let exceptions: String = (0..=MAX_EXCEPTION_COUNT).map(|index| format!("@@||v.example/{index}/\n")).collect();
    publisher.write_file("large", format!("||v.example^\n{exceptions}"));
    assert_eq!(publisher.update_feed("small", "a.example\n"), "ok");
    assert!(publisher.get_fault("large").contains("exceptions; the limit"), "{}", publisher.get_fault("large"));
    publisher.expect_list("a.example\n");
}

#[test]
fn delete_and_exception_of_one_update_unlist_the_entry_of_a_feed() {
    let (publisher, hash) = (Publisher::new(), hash_expression(EXCEPTION));
    publisher.publish_text("v.example\n", create_options(ManualMode::Replace)).unwrap();
    publisher.update_feed("feed", format!("{EXCEPTION}\n"));
    let changes = vec![Change::Delete(hash), Change::Upsert(create_exception(hash))];
    let (contents, options) =
        (Contents::new(changes, vec![EXCEPTION.into(); 2]).unwrap(), create_options(ManualMode::Update));
    publisher.edit_list(move |sources| Ok(sources.publish_manually(contents, &options)?.0)).unwrap();
    assert!(publisher.has_exception(EXCEPTION));
}

#[test]
fn export_does_not_publish_the_exception_of_the_allowlist() {
    let publisher = Publisher::new();
    publisher.publish_text("v.example\n", create_options(ManualMode::Replace)).unwrap();
    publisher.allow_urls(&[EXCEPTION]).unwrap();
    publisher
        .publish_text("||v.example^\n@@||v.example/help/\n", create_options(ManualMode::ReplaceWithExport))
        .unwrap();
    publisher.disallow_url(EXCEPTION).unwrap();
    publisher.expect_list("v.example\n");
}
