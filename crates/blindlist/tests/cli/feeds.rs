//! The watched feed directory, the allowlist and provenance, on a running cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use blindlist_api::publisher_api::{PublishOptions, publish_changes};
use blindlist_deploy::config::NodeFile;
use blindlist_table::{Change, Record, ThreatType};
use blindlist_url::hash_expression;
use serde_json::{Value, json};

use crate::harness::{Fixture, create_command, run_command, wait_until};

const OPTIONS: &str = "--feed-directory feeds --set generation.publish_interval_ms=1000";

pub fn format_hosts(prefix: &str, indices: Range<usize>) -> String {
    indices.map(|index| format!("{prefix}-{index}.example\n")).collect()
}

impl Fixture {
    /// Starts a cluster that watches `feeds/`, and waits until it has imported `feeds`.
    pub fn start_with_feeds(options: &str, feeds: &[(&str, &str)]) -> Self {
        let fixture = Self::new();
        feeds.iter().for_each(|(name, contents)| fixture.write_feed(name, contents));
        fixture.run(&format!("cluster up {OPTIONS} {options}")).expect_exit_code(0);
        wait_until("the feeds are imported", || {
            let status = fixture.get_feeds_status();
            feeds.iter().all(|(name, _)| status["feeds"][name]["entry_count"].as_u64() > Some(0))
        });
        fixture
    }

    fn get_feed_path(&self, name: &str) -> PathBuf {
        self.root.path().join("feeds").join(name)
    }

    /// Replaces a feed atomically, as a download should.
    pub fn write_feed(&self, name: &str, contents: &str) {
        self.write_file("feeds/download.part", contents);
        fs::rename(self.get_feed_path("download.part"), self.get_feed_path(name)).unwrap();
    }

    pub fn get_feeds_status(&self) -> Value {
        self.run("feeds status --json").parse_lines().remove(0)
    }

    #[track_caller]
    pub fn wait_for_fault(&self, feed: &str, expected: &str) {
        wait_until(&format!("{feed} is {expected}"), || {
            self.get_feeds_status()["feeds"][feed]["fault"].as_str().unwrap_or("ok").starts_with(expected)
        });
    }

    /// Waits until the first of the `listed` URLs is listed, and then expects the result of every URL.
    #[track_caller]
    pub fn expect_results(&self, listed: &str, not_listed: &str) {
        let first_url = listed.split(' ').next().unwrap();
        wait_until(&format!("{first_url} is listed"), || self.check_urls(first_url) == ["listed"]);
        for (urls, expected) in [(listed, "listed"), (not_listed, "not_listed")] {
            assert_eq!(self.check_urls(urls), vec![expected; urls.split(' ').count()], "{urls}");
        }
    }

    fn get_threat_type(&self, url: &str) -> Value {
        self.run(&format!("check --json {url}")).parse_lines()[0]["matches"][0]["threat_type"].take()
    }

    fn get_publisher_config(&self, index: usize) -> PathBuf {
        self.cluster_directory.join(format!("nodes/publisher-{index}/config.toml"))
    }

    fn fetch_publisher_metrics(&self) -> String {
        let address = NodeFile::read(&self.get_publisher_config(0)).unwrap().management_address.unwrap();
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        agent.get(format!("http://{address}/metrics")).call().unwrap().body_mut().read_to_string().unwrap()
    }

    fn count_parses(&self, feed: &str) -> usize {
        let log = fs::read_to_string(self.cluster_directory.join("logs/publisher-0.log")).unwrap();
        log.lines().filter(|line| line.contains("parsed") && line.contains(feed)).count()
    }
}

#[test]
fn faulty_feeds_keep_their_entries_and_are_named_while_the_others_continue() {
    let feeds = ["cut", "gone", "text", "page", "good"].map(|name| (format!("{name}.txt"), format_hosts(name, 0..100)));
    let fixture = Fixture::start_with_feeds("", &feeds.each_ref().map(|(name, hosts)| (name.as_str(), hosts.as_str())));
    fixture.run("feeds status").expect_exit_code(0);

    fixture.write_feed("cut.txt", &(format_hosts("cut", 0..59) + "cut-new.example\n"));
    fs::remove_file(fixture.get_feed_path("gone.txt")).unwrap();
    fixture.write_feed(
        "text.txt",
        "Too many requests.\nThe limits of each plan are described at\nhttps://feed.example/plans\n",
    );
    fixture.write_feed("page.txt", "<!DOCTYPE html><html><body>503</body></html>");
    fixture.write_feed("new \"page\".txt", "<!DOCTYPE html><html></html>");
    fixture.write_file("feeds/ignored.part", "<html>");
    fixture.write_feed("good.txt", &format_hosts("good", 10..101));
    fixture.expect_results(
        "good-100.example cut-new.example cut-99.example gone-99.example text-99.example page-99.example",
        "good-0.example feed.example/plans",
    );
    let faults = [("cut.txt", "shrunk"), ("gone.txt", "missing"), ("text.txt", "refused"), ("page.txt", "refused")];
    for (feed, fault) in faults {
        fixture.wait_for_fault(feed, fault);
        assert!(fixture.run("status").stdout.contains(&format!("feed {feed} is {fault}")));
    }
    let metrics = fixture.fetch_publisher_metrics();
    let age = metrics.lines().find(|line| line.starts_with("blindlist_feed_age_seconds") && line.contains("gone.txt"));
    assert!((1..600).contains(&age.unwrap().rsplit(' ').next().unwrap().parse::<u64>().unwrap()), "{age:?}");
    let faulty: Vec<_> =
        metrics.lines().filter(|line| line.starts_with("blindlist_feed_fault") && line.ends_with(" 1")).collect();
    assert!(faulty.len() == 5 && faulty.concat().contains(r#"feed="new \"page\".txt""#), "{faulty:?}");
    assert!(fixture.run("feeds status").expect_exit_code(1).stdout.contains("shrunk: 60 entries after 100"));
    fixture.run("feeds reset").expect_error("resolve that first");
    fixture.run("feeds accept page.txt").expect_error("HTML");
    fixture.run("feeds accept unknown.txt").expect_error("no such feed");

    assert_eq!(fixture.run_json("feeds accept --dry-run cut.txt")["removed"], 41);
    assert_eq!(fixture.run_json("feeds accept cut.txt")["removed"], 41);
    assert_eq!(fixture.run_json("feeds accept gone.txt")["removed"], 100);
    fixture.write_feed("text.txt", &format_hosts("text", 1..101));
    fixture.write_feed("page.txt", &format_hosts("page", 0..100));
    fs::remove_file(fixture.get_feed_path("new \"page\".txt")).unwrap();
    fixture.expect_results(
        "text-100.example cut-0.example page-0.example",
        "cut-99.example gone-0.example text-0.example",
    );
    wait_until("no feed has a fault", || fixture.run("feeds status").exit_code == Some(0));
}

#[test]
fn decisions_of_a_person_outlast_feed_changes_and_restarts() {
    let typed_feed = r#"{"url":"both.example/","threat_type":"malware"}"#;
    let plain_feed = format_hosts("plain", 0..20) + "both.example\n";
    let fixture = Fixture::start_with_feeds("", &[("a.jsonl", typed_feed), ("z.txt", &plain_feed)]);
    fixture.expect_results("both.example", "manual.example");
    assert_eq!(fixture.get_threat_type("both.example"), "malware");
    let entry = fixture.run_json("feeds which --json https://www.both.example/page")["entries"][0].take();
    let create_listing = |feed, threat_type| json!({ "feed": feed, "threat_type": threat_type, "detail": "" });
    assert_eq!(entry["feeds"], json!([create_listing("a.jsonl", "malware"), create_listing("z.txt", "other")]));

    fixture.run("allow plain-0.example/a/..%2Fpage").expect_error("below the listed entry plain-0.example/");
    assert_eq!(fixture.run_json("allow https://plain-0.example/")["removed"], 1);
    fixture.write_file(
        "update.jsonl",
        "{\"op\":\"delete\",\"url\":\"plain-1.example\"}\n{\"op\":\"upsert\",\"url\":\"manual.example\"}",
    );
    let good_version = fixture.run_json("publish --update update.jsonl")["version"].take();
    fixture.write_file("relist.txt", "plain-0.example\n");
    assert_eq!(fixture.run_json("publish --update relist.txt")["allowlisted"], json!(["plain-0.example/"]));
    let plain_feed = plain_feed.replace("plain-2.", "wrong.");
    fixture.write_feed("z.txt", &plain_feed);
    fixture.expect_results("wrong.example manual.example", "plain-0.example plain-1.example plain-2.example");

    let differences = fixture.run(&format!("versions diff {good_version}")).expect_exit_code(0).parse_lines();
    let record = json!({ "threat_type": "other", "detail": "", "feeds": ["z.txt"] });
    assert_eq!(differences.len(), 2);
    for (expression, old, new) in
        [("plain-2.example/", &record, &Value::Null), ("wrong.example/", &Value::Null, &record)]
    {
        let line = differences.iter().find(|line| line["hash"] == hex::encode(hash_expression(expression))).unwrap();
        assert_eq!([&line["old"], &line["new"]], [old, new]);
        assert_eq!([&line["expression"], &line["sources"]], [&json!(expression), &json!(["z.txt"])]);
        assert!(line["first_listed"].is_string(), "{line}");
    }
    let selected = fixture.run_json(&format!("versions diff {good_version} --url https://www.wrong.example/page"));
    assert_eq!((&selected["expression"], &selected["new"]), (&json!("wrong.example/"), &record));
    let rollback = fixture.run_json(&format!("rollback --to {good_version}"));
    let entries =
        json!([{ "url": "plain-2.example/", "change": "added" }, { "url": "wrong.example/", "change": "removed" }]);
    assert_eq!(rollback["undone"], json!({ "z.txt": { "added": 1, "changed": 0, "removed": 1, "entries": entries } }));
    assert!(
        fixture
            .run("feeds status")
            .expect_exit_code(1)
            .stdout
            .contains("overridden: a rollback or `publish` decides 1")
    );
    let versions = fixture.run("versions list --json").expect_exit_code(0).parse_lines();
    let line = versions.iter().find(|line| line["version"] == rollback["version"]).unwrap();
    assert!(["added", "changed", "removed", "record_count"].iter().all(|key| line[key] == rollback[key]), "{line}");
    assert_eq!(
        fixture.run(&format!("versions diff {good_version} {}", rollback["version"])).expect_exit_code(0).stdout,
        ""
    );
    fixture.run("cluster down publisher-0").expect_exit_code(0);
    fixture.run("cluster start").expect_exit_code(0);
    fixture.write_feed("z.txt", &(plain_feed + "later.example\n"));
    fixture.expect_results(
        "later.example manual.example plain-2.example",
        "plain-0.example plain-1.example wrong.example",
    );
    assert_eq!(fixture.count_parses("a.jsonl"), 1);
    let provenance =
        fixture.run("feeds which plain-0.example plain-1.example manual.example").expect_exit_code(0).stdout;
    for expected in ["z.txt (other); allowlisted", "z.txt (other); deleted manually", "published manually"] {
        assert!(provenance.contains(expected), "{provenance}");
    }

    assert_eq!(fixture.run("allow --list").expect_exit_code(0).stdout, "plain-0.example/\n");
    fixture.run("allow --remove manual.example").expect_error("neither on the allowlist");
    fixture.run("allow --remove plain-1.example").expect_exit_code(0);
    fixture.run("feeds reset").expect_exit_code(0);
    fixture.expect_results("wrong.example manual.example plain-1.example", "plain-0.example plain-2.example");
}

#[test]
fn entry_that_covers_a_popular_site_is_held_until_it_is_accepted() {
    let fixture =
        Fixture::start_with_feeds("", &[("feed.txt", "google.com\nbit.ly\nhttps://docs.google.com/forms/1\n")]);
    fixture.expect_results("docs.google.com/forms/1", "docs.google.com/forms/2 bit.ly");
    assert!(fixture.run("feeds status").expect_exit_code(1).stdout.contains("held: google.com/ covers a popular site"));
    assert!(fixture.run("status").stdout.contains("2 held entries"));
    assert!(
        fixture
            .fetch_publisher_metrics()
            .lines()
            .any(|line| line.starts_with("blindlist_held_entries") && line.ends_with(" 2.0"))
    );

    fixture.run("feeds accept-entry other.example").expect_error("not a held entry");
    assert_eq!(fixture.run_json("feeds accept-entry bit.ly")["added"], 1);
    let outcome = fixture.run("allow google.com").expect_exit_code(2);
    assert!(outcome.stderr.contains("pass them too: docs.google.com/forms/1"), "{outcome:?}");
    fixture.run("feeds status").expect_exit_code(0);
    fixture.write_file("manual.txt", "dropbox.com\nmanual.example\n");
    assert!(
        fixture
            .run("publish --update manual.txt")
            .expect_exit_code(0)
            .stderr
            .contains("dropbox.com/ covers a popular site")
    );
    fixture.expect_results("manual.example bit.ly", "dropbox.com google.com");
    assert_eq!(fixture.run_json("publish --update --allow-popular-sites manual.txt")["added"], 1);
}

#[test]
fn first_version_lists_a_popular_site_only_with_the_option() {
    for (option, expected) in [("", "not_listed"), ("--allow-popular-sites", "listed")] {
        let fixture = Fixture::new();
        fixture.write_file("list.txt", "google.com\nhttps://docs.google.com/forms/1\n");
        let stderr = fixture.run(&format!("cluster up --list list.txt {option}")).expect_exit_code(0).stderr;
        assert_eq!(stderr.contains("google.com/ covers a popular site"), option.is_empty(), "{stderr}");
        assert_eq!(fixture.check_urls("docs.google.com/forms/1 www.google.com"), ["listed", expected]);
    }
}

#[test]
fn standby_with_an_empty_disk_and_its_own_files_neither_drops_nor_relists() {
    let feeds = ["stale", "absent", "cut", "current"].map(|name| (format!("{name}.txt"), format_hosts(name, 0..20)));
    let fixture = Fixture::start_with_feeds(
        "--set publisher_count=2",
        &feeds.each_ref().map(|(name, hosts)| (name.as_str(), hosts.as_str())),
    );
    fixture.run("cluster down publisher-1").expect_exit_code(0);
    fixture.run("allow current-0.example").expect_exit_code(0);
    fixture.write_file(
        "update.jsonl",
        "{\"op\":\"delete\",\"url\":\"current-1.example\"}\n{\"op\":\"upsert\",\"url\":\"manual.example\"}",
    );
    fixture.run("publish --update update.jsonl").expect_exit_code(0);

    // The standby's host has other files, and nothing of the first publisher's disk.
    fixture.run("cluster down publisher-0").expect_exit_code(0);
    for name in ["publisher-0", "publisher-1"] {
        fs::remove_dir_all(fixture.cluster_directory.join("data").join(name)).unwrap();
    }
    fs::remove_dir_all(fixture.get_feed_path("")).unwrap();
    fixture.write_feed("stale.txt", &(format_hosts("stale", 1..20) + "dropped-yesterday.example\n"));
    let yesterday = SystemTime::now() - Duration::from_secs(24 * 3600);
    File::open(fixture.get_feed_path("stale.txt")).unwrap().set_modified(yesterday).unwrap();
    fixture.write_feed("cut.txt", &format_hosts("cut", 0..12));
    fixture.write_feed("current.txt", &format_hosts("current", 0..21).replace("current-2.", "current-3."));
    fixture.run("cluster start publisher-1 --wait").expect_exit_code(0);
    for feed in ["stale.txt", "cut.txt", "current.txt"] {
        fixture.wait_for_fault(feed, "outdated");
    }
    fixture.expect_results("current-2.example", "current-20.example");
    fixture.write_feed("cut.txt", &format_hosts("cut", 0..12));
    fixture.write_feed("current.txt", &format_hosts("current", 0..21).replace("current-2.", "current-3."));
    fixture.expect_results(
        "current-20.example stale-0.example absent-0.example cut-19.example manual.example",
        "current-0.example current-1.example current-2.example dropped-yesterday.example",
    );
    for (feed, fault) in [("stale.txt", "outdated"), ("absent.txt", "missing"), ("cut.txt", "shrunk")] {
        fixture.wait_for_fault(feed, fault);
    }
    assert_eq!(fixture.run_json("search manual.example")["sources"], json!(["publish"]));

    fixture.write_feed("stale.txt", &format_hosts("stale", 1..21));
    fixture.expect_results("stale-20.example", "stale-0.example");
}

#[test]
fn list_of_release_0_1_0_keeps_its_removals_and_follows_its_feeds() {
    // That release has published `feed.txt`, after which a person has deleted `feed-0` and added `manual`.
    let fixture = Fixture::new();
    fixture.write_feed("feed.txt", &format_hosts("feed", 0..20));
    fixture.write_file("saved.txt", format_hosts("feed", 1..20) + "manual.example\n");
    fixture.run(&format!("cluster generate --list saved.txt {OPTIONS}")).expect_exit_code(0);
    let path = fixture.get_feed_path("feed.txt");
    let metadata = path.metadata().unwrap();
    let listing = [(path, metadata.ino(), metadata.len(), (metadata.ctime(), metadata.ctime_nsec()))];
    let data_directory = fixture.cluster_directory.join("data/publisher-0");
    fs::create_dir_all(&data_directory).unwrap();
    fs::write(data_directory.join("published-feeds"), format!("blindlist published feeds 1\nfalse {listing:?}\n"))
        .unwrap();
    fixture.run("cluster up").expect_exit_code(0);
    wait_until("the feed is imported", || fixture.get_feeds_status()["feeds"]["feed.txt"]["entry_count"] == 20);

    fixture.write_feed("feed.txt", &format_hosts("feed", 0..21).replace("feed-1.", "feed-2."));
    fixture.expect_results("feed-20.example manual.example", "feed-0.example feed-1.example");
    assert_eq!(fixture.get_feeds_status()["entry_counts"]["unattributed"], 1);
}

#[test]
fn allow_names_every_remaining_entry_and_a_rollback_restores_one_feed() {
    let pages: String = (0..50).map(|index| format!("shop.example/page-{index}\n")).collect();
    let fixture = Fixture::start_with_feeds("", &[("shop.txt", &pages), ("other.txt", "a.example\n")]);
    let outcome = fixture.run("allow shop.example").expect_exit_code(2);
    let result: Value = serde_json::from_str(&outcome.stdout).unwrap();
    let found = fixture.run("search shop.example").expect_exit_code(0).parse_lines();
    assert_eq!(found.len(), 50);
    assert_eq!(result["still_listed"], Value::from_iter(found.iter().map(|line| line["url"].clone())));
    assert_eq!((&found[0]["sources"], &found[0]["threat_type"]), (&json!(["shop.txt"]), &json!("other")));
    let all_pages = pages.replace('\n', " ");
    assert_eq!(fixture.run_json(&format!("allow --dry-run shop.example {}", all_pages.trim()))["removed"], 50);

    fixture.write_feed("shop.txt", &(pages + "wrong.example\n"));
    fixture.write_feed("other.txt", "a.example\nb.example\n");
    fixture.expect_results("wrong.example", "c.example");
    fixture.expect_results("b.example", "c.example");
    // The publisher's own directory has the version.
    let mut command = create_command(&format!("rollback --to {} --feed shop.txt --config", result["version"]));
    let rollback =
        run_command(command.arg(fixture.get_publisher_config(0)), b"").expect_exit_code(0).parse_lines().remove(0);
    assert_eq!(rollback["undone"]["shop.txt"]["entries"], json!([{ "url": "wrong.example/", "change": "removed" }]));
    fixture.wait_for_fault("shop.txt", "rolled back");
    wait_until("the rollback applies", || fixture.check_urls("wrong.example b.example") == ["not_listed", "listed"]);
}

#[test]
fn allow_of_a_host_fails_while_a_bare_hash_may_be_below_it() {
    let fixture = Fixture::new();
    fixture.run("cluster up --synthetic 100").expect_exit_code(0);
    assert_eq!(fixture.run_json("allow listed-1.example")["removed"], 1);
    let record = Record::new(hash_expression("shop.example/kit"), ThreatType::Phishing, "").unwrap();
    let socket = NodeFile::read(&fixture.get_publisher_config(0)).unwrap().publisher.unwrap().api_socket;
    publish_changes(&socket, &[Change::Upsert(record)], PublishOptions::default()).unwrap();
    assert!(
        fixture.run("allow shop.example").expect_exit_code(2).stderr.contains("1 listed entries came as bare hashes")
    );
    fixture.run("allow --ignore-hash-entries shop.example").expect_exit_code(0);
    assert_eq!(fixture.run_json("allow shop.example shop.example/kit")["removed"], 1);
}

#[test]
fn export_marks_exceptions_and_publish_reads_them_back() {
    let fixture = Fixture::new();
    fixture.write_file("list.txt", "||v.example^\n@@||v.example/help/\n||other.example^\n");
    fixture.run("cluster up --list list.txt").expect_exit_code(0);
    assert_eq!(fixture.run_json("allow https://other.example/contact")["added"], 1);
    fixture.expect_results("v.example/kit other.example", "v.example/help/faq www.other.example/contact?a=1");
    let (expected, export) = (fixture.run("export").stdout, fixture.run("export --urls").expect_exit_code(0));
    let exceptions = export.parse_lines().into_iter().filter(|line| line["exception"] == true);
    let exceptions: BTreeSet<_> = exceptions.map(|line| format!("{} {}", line["url"], line["sources"])).collect();
    assert_eq!(
        exceptions,
        [r#""other.example/contact" ["allow"]"#, r#""v.example/help/" ["publish"]"#].map(String::from).into()
    );

    fixture.run("allow --remove https://other.example/contact").expect_exit_code(0);
    fixture.write_file("other.txt", "unrelated.example\n");
    assert_eq!(fixture.run_json("publish other.txt")["record_count"], 1);
    fixture.write_file("export.jsonl", &export.stdout);
    assert_eq!(fixture.run_json("publish export.jsonl")["skipped"], 0);
    assert_eq!(fixture.run("export").stdout, expected);
}

#[test]
fn manual_actions_expire_and_are_logged_with_their_user_and_reason() {
    let fixture = Fixture::start_with_feeds("", &[("feed.txt", "a.example\n")]);
    fixture.write_file("update.txt", "b.example\n");
    for action in ["allow a.example", "publish --update update.txt"] {
        let mut command = fixture.create_command(&format!("{action} --expires-in 1s --reason ticket-7"));
        run_command(command.env("SUDO_USER", "ada"), b"").expect_exit_code(0);
    }
    fixture.run("publish update.txt --expires-in 1s").expect_error("--update");
    wait_until("both have expired", || fixture.check_urls("a.example b.example") == ["listed", "not_listed"]);
    let (expiries, actions): (Vec<_>, Vec<_>) = fixture
        .run("feeds log")
        .expect_exit_code(0)
        .parse_lines()
        .into_iter()
        .partition(|event| event["action"] == "expire");
    let actions =
        actions.iter().map(|event| json!([event["user"], event["action"], event["subjects"], event["reason"]]));
    let expected = [
        json!(["ada", "allow", ["a.example"], "ticket-7"]),
        json!(["ada", "publish --update", ["update.txt", "b.example/"], "ticket-7"]),
    ];
    assert_eq!(Vec::from_iter(actions), expected);
    assert_eq!(expiries.iter().map(|event| event["subjects"].as_array().unwrap().len()).sum::<usize>(), 2);
}
