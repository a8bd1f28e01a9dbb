//! Inputs that are refused whole.

use std::io::{self, Read};

use blindlist_feed::RefusalReason::*;
use blindlist_feed::{MAX_LINE_BYTES, import_files};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::*;

#[test]
fn failed_downloads_are_refused() {
    for content in ["", "\u{feff}\r\n", "# banner\n", "phish_id,url\n", "# id,url\n", "[]", "[Adblock Plus 2.0]\n"] {
        assert!(matches!(get_refusal(content), Empty), "content={content:?}");
    }
    assert!(matches!(get_refusal("{\n\"a\": [\n\"a.test\"\n]}\n"), NoEntryArray { .. }));
    for content in ["404", "404: Not Found", "HTTP/1.1 503", "Retry at https://a.test/"] {
        assert!(matches!(get_refusal(content), NoValidEntry { line: 1, .. }), "content={content:?}");
    }
    for content in ["\n<HTML>\na.test\n", "<?xml?>\na.test\n", "Warning\n<!DOCTYPE html>\na.test\n"] {
        assert!(matches!(get_refusal(content), Html), "content={content:?}");
    }
    assert!(matches!(get_refusal(b"PK\x03\x04\x14\0\0\0\0\0\0\0\na.test\n"), NotText));
    assert!(matches!(get_refusal(r#"["a.test"] trailing"#), InvalidJson(_)));
}

#[test]
fn truncation_at_any_offset_of_the_last_entry_is_refused() {
    let cases = [
        ("[\"a.test\",\n", r#"{"url":"b.test/é\u00e9","details":[null,true,-1.5]}]"#, 2),
        ("{\"url\":\"a.test\"}\n", r#"{"url":"b.test/é\u00e9","detail":null,"score":-1.5}"#, 2),
        ("id,url\n1,a.test\n2,", "\"b.test/path\nmore\"", 3),
        ("id,url,target\n1,a.test,x\n", "2,b.test/path,", 3),
    ];
    for (start, end, expected_line) in cases {
        for length in 1..end.len() {
            let reason = get_refusal([start.as_bytes(), &end.as_bytes()[..length]].concat());
            assert!(matches!(reason, Truncated { line } if line == expected_line), "{end} length={length}: {reason}");
        }
    }
}

#[test]
fn truncated_or_corrupt_gzip_is_refused() {
    let mut compressed = compress_gzip(b"a.test\nb.test\n");
    for length in 2..compressed.len() {
        assert!(matches!(get_refusal(&compressed[..length]), TruncatedGzip), "length={length}");
    }
    let checksum_offset = compressed.len() - 8;
    compressed[checksum_offset] ^= 1;
    assert!(matches!(get_refusal(compressed), Io(_)));
}

#[test]
fn one_refused_file_refuses_the_import() {
    let options = create_options(ImportMode::Replace);
    for name in ["updates/domains-empty.txt", "missing.txt", "updates"] {
        let paths = [get_case_path("updates/domains-good.txt"), get_case_path(name)];
        assert_eq!(import_files(&paths, &options, &|_| {}).unwrap_err().file.as_ref(), Some(&paths[1]));
    }
    assert!(matches!(import_files(&[], &options, &|_| {}).unwrap_err().reason, NoFiles));
}

#[test]
fn max_records_counts_distinct_entries() {
    let options = ImportOptions::new(ImportMode::Replace, 2);
    assert_eq!(import_with_options("a.test\nb.test\nA.test\nb.test.\n", &options).unwrap().duplicate_count, 2);
    let error = import_with_options("a.test\nb.test\nc.test\n", &options).unwrap_err();
    assert!(matches!(error.reason, TooManyRecords { entry_count: 3, max_records: 2 }));
}

#[test]
fn limits_stop_an_endless_input() {
    let options = ImportOptions::new(ImportMode::Replace, 2);
    let get_reason = |start: &str, byte, options| {
        import_readers([("feed", start.as_bytes().chain(io::repeat(byte)))], options, &|_| {}).unwrap_err().reason
    };
    assert!(matches!(get_reason("a.test\nb.test\nc.test\n", b'\n', &options), TooManyRecords { .. }));
    for start in ["a.test\n", "id,url\n1,\"", "[\n\"a.test\",\""] {
        assert!(matches!(get_reason(start, b'a', &options), LineTooLong { line: 2 }), "start={start:?}");
    }
    let options = ImportOptions { max_file_bytes: 100_000, ..options.clone() };
    assert!(matches!(get_reason("a.test", b'\n', &options), FileTooLarge { .. }));
    let error = import_with_options(compress_gzip(&[b'\n'; 100_001]), &options).unwrap_err();
    assert!(matches!(error.reason, FileTooLarge { .. }));
}

#[test]
fn long_url_below_the_line_limit_is_only_skipped() {
    let import = import_list(format!("a.test\nhttp://b.test/{}\n", "x".repeat(MAX_LINE_BYTES / 2)));
    assert_eq!(get_skipped_lines(&import), [(2, SkipReason::UrlTooLong)]);
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default()
    })]

    #[test]
    fn mutated_feed_is_refused_or_consistent(
        (_, feed) in prop::sample::select(read_sample_feeds()),
        mutations in prop::collection::vec((any::<Index>(), prop::sample::select(b"\"\n\r,#[{\\\0\xff\xc3 ")), 0..6),
        length: Index,
    ) {
        let mut bytes = feed.into_bytes();
        for (index, byte) in mutations {
            *index.get_mut(&mut bytes) = byte;
        }
        bytes.truncate(length.index(2 * bytes.len()));
        if let Ok(import) = import_with_options(&bytes, &create_options(ImportMode::Replace)) {
            prop_assert!(!import.changes.is_empty());
            prop_assert!(import.changes.is_sorted_by(|a, b| a.hash() < b.hash()));
            let line_count = bytes.split(|byte| b"\r\n".contains(byte)).count() as u64;
            prop_assert!(import.skipped.iter().all(|entry| (1..=line_count).contains(&entry.line)));
        }
    }
}

#[test]
fn table_without_a_url_column_is_not_read_as_urls() {
    for content in [
        "# export\nsite;seen;note\nhttps://a.test/;1;\"x; y\"\n",
        "https://a.test/x,phishing\n",
        "\"https://a.test/x\",\"phishing\"\n",
        "1,a.test\n2,b.test\n",
        "https://a.test/x|phishing\nhttps://b.test/y|malware\n",
        "https://a.test/x phishing\nhttps://b.test/y malware\n",
    ] {
        assert!(matches!(get_refusal(content), AmbiguousTable { .. }), "{content}");
    }
    assert_expressions(&import_list("ioc,type\nhttps://a.test/x,phishing\n"), &["a.test/x"]);
    let titled_list = "Blocked sites, January\nhttps://a.test/x,y\nhttps://b.test/\nhttps://c.test/\n";
    assert_expressions(&import_list(titled_list), &["a.test/x,y", "b.test/", "c.test/"]);
    assert_expressions(&import_list("\"https://a.test/x,y\"\n"), &["a.test/x,y"]);
    assert_expressions(&import_list("https://a.test/x;session=1\n"), &["a.test/x;session=1"]);
}

#[test]
fn error_text_that_names_a_host_is_refused() {
    for content in [
        "Too many requests.\nhttps://feed.test/plans\n",
        "feed.test\nChecking your browser\n",
        "feed.test\nstatus.feed.test\nService unavailable\nRetry later\nRequest ID 17\n",
    ] {
        assert!(matches!(get_refusal(content), MostlyUnreadable { .. }), "content={content:?}");
    }
    let format_links =
        |count| -> String { (0..count).map(|index| format!("https://n{index}.feed.test/a\n")).collect() };
    let content = "Your key has expired. See\nhttps://feed.test/plans\nhttps://feed.test/contact\n";
    assert!(matches!(get_refusal(content), ErrorText { line: 1, .. }));
    for link_count in 1..20 {
        let content = format!("Your key has expired. See\n{}https://social.test/feed\n", format_links(link_count));
        assert!(matches!(get_refusal(&content), ErrorText { line: 1, .. }), "content={content:?}");
    }
    assert_eq!(import_list(format!("Phishing on one site\n{}", format_links(21))).changes.len(), 21);
    assert_eq!(import_list("Servers\n192.0.2.1\n198.0.2.1\n203.0.2.1\n").changes.len(), 3);
    for content in [
        r#"{"error":"rate limit","url":"https://feed.test/plans"}"#,
        r#"{"message":"Forbidden","status":403,"host":"feed.test"}"#,
        r#"{"query_status":"no_result","data":"See feed.test"}"#,
        "{\n\"errors\": [\n{\"url\":\"feed.test\"}\n]}\n",
    ] {
        assert!(matches!(get_refusal(content), NoEntryArray { .. }), "content={content:?}");
    }
    let reason = get_refusal(r#"[{"error":{"code":429},"url":"https://feed.test/plans"}]"#);
    assert!(matches!(reason, NoValidEntry { reason: SkipReason::ErrorResponse, .. }));
    assert!(matches!(get_refusal("a.test\nb.test\n<!DOCTYPE html>\n"), Html));
}

#[test]
fn sentence_with_commas_is_no_header() {
    let table = "It sends its name, hostname, version\nIt asks a.test, b.test, c.test\n";
    for content in [format!("{}{table}", "Prose\n".repeat(12)), format!("{table}{}", "Prose\n".repeat(2))] {
        assert!(matches!(get_refusal(&content), MostlyUnreadable { .. }), "{content}");
    }
}

#[test]
fn recognised_rules_do_not_count_as_unreadable() {
    let import = import_list("||a.test^\n||b.test^$script\n/banner/*\n&ad_box=\nnews.test##.advert\n");
    assert_eq!((import.changes.len(), import.skipped_count), (1, 4));
}

#[test]
fn resolver_formats_are_refused_by_name() {
    for (content, expected) in [
        ("# list\nserver=/a.test/\n", "dnsmasq"),
        ("server:\n  local-zone: \"a.test\" always_nxdomain\n", "Unbound"),
        ("zone \"a.test\" { type master; };\n", "BIND"),
        ("; list\n$TTL 30\n", "RPZ"),
        ("a.test 300 IN CNAME .\n", "RPZ"),
    ] {
        assert!(matches!(get_refusal(content), ResolverFormat { format } if format == expected), "{content}");
    }
}

#[test]
fn extreme_compression_is_refused_after_a_few_megabytes() {
    let compress_best = |text: String| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
        encoder.write_all(text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    };
    let detail = "x".repeat(200);
    let format_line =
        |index| format!("{{\"url\":\"host{index}.test/\",\"threat_type\":\"malware\",\"detail\":\"{detail}\"}}\n");
    let list = compress_best((0..120_000).map(format_line).collect());
    assert_eq!(import_list(&list).changes.len(), 120_000);

    // 2 GiB of duplicate lines. The list before them, of 31 MiB, must not raise the limit.
    let repetition = compress_best(format_line(0).repeat(1 << 12)).repeat(2000);
    for (prefix, max_file_bytes) in [(&[][..], 32 << 20), (&list[..], 64 << 20)] {
        let options = ImportOptions { max_file_bytes, ..create_options(ImportMode::Replace) };
        let reason = import_with_options([prefix, &repetition].concat(), &options).unwrap_err().reason;
        assert!(matches!(reason, CompressionRatio), "{reason}");
    }
}

#[test]
fn report_with_sections_is_refused_unless_they_name_threats_or_the_format_is_stated() {
    let hosts = "a.test\nb.test\nc.test\nd.test\n";
    let many_hosts = hosts.repeat(30);
    for (text, expected) in [
        (format!("CAMPAIGN NOTES\n\nDOWNLOADS\n{hosts}\nANALYSIS\nhttps://sandbox.example/1\n"), Some(3)),
        (format!("{hosts}References:\nhttps://sandbox.example/1\n"), Some(5)),
        (format!("{hosts}\n== False positives ==\nshop.example\n"), Some(6)),
        (format!("Sample list\n\n{hosts}"), None),
        (format!("Phishing\n{hosts}\nMalware\ne.test\n"), None),
        (format!("{}\nnull\n\nerror\n", hosts.repeat(50)), None),
        (format!("{hosts}reference\n{many_hosts}"), None),
        (format!("{hosts}\nreference\n{many_hosts}"), Some(6)),
        (format!("{hosts}Reference\n{many_hosts}"), Some(5)),
        (format!("{many_hosts}references\nhttps://sandbox.example/1\n"), Some(121)),
        (format!("{hosts}null\nundefined\n{many_hosts}").replace('\n', "\r\r\n"), None),
        (format!("{hosts}NOTES\nANALYSIS\n{many_hosts}").replace('\n', "\n\n"), Some(11)),
        (format!("{hosts}benign\n{many_hosts}").replace('\n', "\n\n"), Some(9)),
        (format!("notes\n{hosts}analysis\nhttps://sandbox.example/1\n").replace('\n', "\n\n"), Some(11)),
        // The blank line ends a block of the parser.
        (format!("{}\nbenign\nshop.example\n", "aaaaaaaaaa.test\n".repeat(4096)), Some(4098)),
    ] {
        let line = import_with_settings(&text, "").err().map(|error| match error.reason {
            RefusalReason::ReportText { line } => line,
            reason => panic!("{reason}"),
        });
        assert_eq!(line, expected, "{text:.60}");
        import_with_settings(&text, "format = 'plain'").unwrap();
    }
}
