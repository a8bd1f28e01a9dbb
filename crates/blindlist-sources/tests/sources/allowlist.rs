//! The allowlist, and how long manual changes last.

use blindlist_sources::{ManualMode, ManualOptions};
use blindlist_table::Change;
use blindlist_url::hash_expression;

use crate::harness::{Publisher, create_contents, create_options};

#[test]
fn entry_that_covers_an_allowlisted_url_with_an_encoded_delimiter_is_held() {
    for url in ["https://wiki.example/Who%3F", "https://wiki.example/reports%5Cq3.pdf"] {
        let publisher = Publisher::new();
        publisher.allow_urls(&[url]).unwrap();
        publisher.update_feed("feed", "a.example\nwiki.example\n");
        publisher.expect_list("a.example\n");
        publisher.disallow_url(url).unwrap();
        publisher.expect_list("a.example\nwiki.example\n");
    }
}

#[test]
fn entry_that_covers_only_the_requested_path_of_an_allowlisted_url_is_held() {
    let publisher = Publisher::new();
    publisher.allow_urls(&["https://shop.example/go/..%2Fcart"]).unwrap();
    publisher.update_feed("feed", "a.example\nshop.example/go/\n");
    publisher.expect_list("a.example\n");
}

#[test]
fn repeated_removal_from_the_allowlist_keeps_a_delete_until_it_is_published_again() {
    for mode in [ManualMode::Update, ManualMode::Replace] {
        let publisher = Publisher::new();
        publisher.update_feed("feed", "a.example\nb.example\n");
        let delete_entry = || {
            let changes = vec![Change::Delete(hash_expression("a.example/"))];
            let options = create_options(ManualMode::Update);
            publisher
                .edit_list(move |sources| Ok(sources.publish_manually(create_contents(changes), &options)?.0))
                .unwrap();
        };
        let disallow_entry = || drop(publisher.disallow_url("a.example"));
        if mode == ManualMode::Update {
            delete_entry();
        } else {
            publisher.publish_text("b.example\n", create_options(mode)).unwrap();
        }
        publisher.allow_urls(&["a.example"]).unwrap();
        for _ in 0..3 {
            disallow_entry();
            publisher.expect_list("b.example\n");
        }
        delete_entry();
        disallow_entry();
        publisher.expect_list("a.example\nb.example\n");
    }
}

#[test]
fn accepted_popular_site_returns_when_it_leaves_the_allowlist() {
    let publisher = Publisher::new();
    publisher.update_feed("feed", "bit.ly\n");
    publisher.edit_list(|sources| sources.accept_entry("bit.ly")).unwrap();
    publisher.allow_urls(&["bit.ly"]).unwrap();
    publisher.disallow_url("bit.ly").unwrap();
    publisher.expect_list("bit.ly\n");
}

#[test]
fn manual_changes_from_before_the_feed_directory_outlast_feeds_and_reset() {
    let publisher = Publisher::new();
    for (text, mode) in
        [("a.example\n", ManualMode::Replace), ("op,url\nupsert,b.example\ndelete,c.example\n", ManualMode::Update)]
    {
        publisher.publish_text(text, ManualOptions { has_feed_directory: false, ..create_options(mode) }).unwrap();
    }
    publisher.update_feed("feed", "c.example\nd.example\n");
    publisher.edit_list(|sources| sources.reset_to_feeds(Default::default())).unwrap();
    publisher.expect_list("a.example\nb.example\nd.example\n");
}
