//! Entries, record fields and skip reports of each format.

use blindlist_feed::SkipReason::*;
use blindlist_feed::{FeedFormat, ListLine};

use super::*;

#[test]
fn plain_text_reports_line_and_reason() {
    let cases = [
        ("404", InvalidUrl),
        ("N/A", NameWithoutDot),
        ("abuse@mail.test", InvalidUrl),
        ("see status.test", InvalidUrl),
        ("a.test,malware", InvalidUrl),
        ("http://a.test/x\tphishing", InvalidUrl),
        ("a.test/#/login\tIntel::URL", InvalidUrl),
        ("https://a.test: timeout", InvalidUrl),
        ("a.test:Forbidden", InvalidUrl),
        ("https://a.test or abuse@b.test", InvalidUrl),
        ("/var.log/error", InvalidUrl),
        ("0.0.0.0 a.test imitates bank.test", NameWithoutDot),
        ("0.0.0.0 a.test (bank.test)", InvalidUrl),
        ("::1 ip6-localhost ip6-loopback", LocalName),
        ("http://127.0.0.2:8080/", LocalName),
        ("http://[::1]/", LocalName),
        ("172.16.0.1", LocalName),
        ("http://[fd00::1]/x", LocalName),
        ("192.000.002.010", InvalidUrl),
        ("https://a.test,b.test", InvalidUrl),
        ("https://a.test,abuse@b.test", InvalidUrl),
        ("https://a.test/x https://b.test/y", InvalidUrl),
        ("1.2.3.256", InvalidUrl),
        ("192.0.2.0/24", AddressRange),
        ("ads.*.test", UnsupportedWildcard),
        ("127.0.0.1 localhost.localdomain", LocalName),
        ("0.0.0.0", LocalName),
        ("news.test#?#div", UnsupportedRule),
        ("||a.test^$script", UnsupportedRule),
        ("github.io", PublicSuffix),
    ];
    for (line, reason) in cases {
        let import = import_list(format!("# comment\n\n{line}\ngood.test\nc.test\nd.test\n"));
        assert_eq!(get_skipped_lines(&import), [(3, reason)], "line={line}");
        assert_expressions(&import, &["good.test/", "c.test/", "d.test/"]);
    }
}

#[test]
fn plain_text_accepts_mixed_syntax() {
    let import = import_list(
        "[2001:db8::1]\n2001:DB8::2\n192.0.2.1 # address\na.test/path\nb.test:8080\n\"http://c.test/x,y\"\n\
         http://d.test/a b # comment\n||e.test^$all\nf.test ## comment\n",
    );
    let names = ["a.test/path", "b.test/", "c.test/x,y", "d.test/a%20b", "e.test/", "f.test/"];
    assert_expressions(&import, &[&names[..], &["[2001:db8::1]/", "[2001:db8::2]/", "192.0.2.1/"]].concat());
}

#[test]
fn line_that_may_have_columns_is_one_entry_and_is_reported() {
    for url in ["https://a.test/", "https://a.test/x", "hxxp://a[.]test/x?id=1"] {
        for suffix in [" score=9", ",kit", ",score=9", ", 2026-01-01", ";kit", "|9", " b.html", "\u{a0}9"] {
            let format_feed = |quote| format!("b.test\nc.test\n{quote}{url}{suffix}{quote}\n");
            let import = import_list(format_feed(""));
            assert_eq!(get_skipped_lines(&import), [(3, PossibleColumns)], "url={url} suffix={suffix}");
            assert_eq!(import.changes.len(), 3);
            for stated in
                [import_list(format_feed("\"")), import_with_settings(format_feed(""), "format = 'plain'").unwrap()]
            {
                assert_eq!((&stated.changes, stated.skipped_count), (&import.changes, 0));
            }
        }
    }
    let feed =
        "b.test\nc.test\nhttp://a,b.c.test/x\nhttp://a.test/x;id=1\nhttp://a.test/x#a,b\nhttp://a.test/a%20b%2C\n";
    assert_eq!(import_list(feed).skipped, []);
    assert!(get_refusal("https://a.test/x score=9\nhttps://b.test/y score=1\n").to_string().contains("--url-column 1"));
}

#[test]
fn invalid_utf8_skips_an_entry_but_not_a_comment() {
    let import = import_list(b"# caf\xe9\na.test # caf\xe9\nhttp://b.test/caf\xe9\nc.test\n");
    assert_expressions(&import, &["a.test/", "c.test/"]);
    assert_eq!(get_skipped_lines(&import), [(3, InvalidUtf8)]);
}

#[test]
fn public_suffixes_need_the_option() {
    let feed = "co.uk\nhttps://github.io/\n*.kawasaki.jp\nuser.github.io\ngithub.io/path\n";
    assert_expressions(&import_list(feed), &["user.github.io/", "github.io/path"]);
    let options = ImportOptions { allow_public_suffixes: true, ..create_options(ImportMode::Replace) };
    assert_eq!(import_with_options(feed, &options).unwrap().changes.len(), 5);
}

#[test]
fn jsonl_keeps_fields_and_skips_invalid_lines() {
    let serialize_line = |detail: &str| serde_json::to_string(&ListLine::new("a.test/", ThreatType::Unwanted, detail));
    let detail = "é".repeat(100);
    let lines = [
        &serialize_line(&detail).unwrap(),
        &serialize_line(&"x".repeat(201)).unwrap(),
        r#"{"url":"b test","threat_type":"malware"}"#,
        r#"{"threat_type":"malware"}"#,
        r#"{"url":"b.test"} trailing"#,
        "b.test",
    ];
    let import = import_list(lines.join("\n") + &format!("\n{}", lines[0]).repeat(2));
    assert_eq!(import.changes, [create_upsert("a.test/", ThreatType::Unwanted, &detail)]);
    let expected = [(2, DetailTooLong), (3, InvalidUrl), (4, MissingUrl), (5, InvalidJson), (6, InvalidJson)];
    assert_eq!(get_skipped_lines(&import), expected);
}

#[test]
fn known_feeds_supply_threat_type_and_detail() {
    let cases = [
        ("urlhaus-csv-basic.csv", "dormant.test/a.apk", ThreatType::Malware, "malware_download"),
        ("phishtank-csv-basic.csv", "forms.example/d/e/K9/view,form", ThreatType::Phishing, "Sample Bank, Inc."),
        ("phishtank-json-basic.json", "id-check.builder.example/", ThreatType::Phishing, "Other"),
        ("domains-plain.txt", "lure.example/", ThreatType::Unwanted, ""),
    ];
    let mut options = create_options(ImportMode::Replace);
    options.settings.threat_type = Some(ThreatType::Unwanted);
    for (name, expression, threat_type, detail) in cases {
        let import = import_with_options(std::fs::read(get_case_path("feeds").join(name)).unwrap(), &options).unwrap();
        assert!(import.changes.contains(&create_upsert(expression, threat_type, detail)), "file={name}");
    }
}

#[test]
fn long_description_is_shortened_at_a_character_boundary() {
    let import = import_list(format!("phish_id,url,target\n1,a.test,{}\n", "€".repeat(80)));
    assert_eq!(import.changes, [create_upsert("a.test/", ThreatType::Phishing, &"€".repeat(66))]);
}

#[test]
fn csv_reports_the_first_line_of_a_record() {
    let import =
        import_list("Title\nid,url,note\n\n# \"comment\n1,bad url,\"x\ny\"\n2,a.test/b,c,d\n,,\n3,ok.test,\n4,,");
    assert_expressions(&import, &["ok.test/"]);
    assert_eq!(get_skipped_lines(&import), [(1, AboveHeader), (5, InvalidUrl), (7, TooManyFields), (10, EmptyUrl)]);
}

#[test]
fn commented_header_tolerates_irregular_records() {
    let import = import_list("# id,url,tags\nbad line\n1,a.test,\"x\ny\"\n2,b.test,z\n");
    assert_expressions(&import, &["a.test/", "b.test/"]);
    assert_eq!(get_skipped_lines(&import), [(2, MissingUrl)]);
}

#[test]
fn prose_comment_is_not_a_csv_header() {
    let import = import_list("# domain, url, or address\nhttp://a.test/x,y\nb.test\n");
    assert_eq!(import.files[0].format, FeedFormat::Plain);
    assert_expressions(&import, &["a.test/x,y", "b.test/"]);
}

#[test]
fn json_array_reports_line_and_index() {
    let import = import_list("# banner\n[ \"a.test\",\n {\n  \"url\": 5\n }, [\"b.test\"], \"a.test\"\n]");
    assert_expressions(&import, &["a.test/"]);
    let reports: Vec<String> = import.skipped.iter().map(ToString::to_string).collect();
    assert_eq!(reports, [3, 5].map(|line| format!("feed:{line}: array index {}: {InvalidJson}", line / 2)));
}

#[test]
fn large_input_keeps_line_numbers_and_bounds_the_sample() {
    let padding = "#".repeat(400);
    let feed: String = (0..25_000).map(|index| format!("host{index}.test\r\n{padding}\r\nnodot\r\n")).collect();
    let options = ImportOptions { max_skipped_samples: 24_000, ..create_options(ImportMode::Replace) };
    let import = import_with_options(feed, &options).unwrap();
    assert_eq!((import.changes.len(), import.skipped_count), (25_000, 25_000));
    assert!(import.changes.is_sorted_by_key(Change::hash));
    assert!(import.skipped.iter().map(|entry| entry.line).eq((1..=24_000).map(|index| 3 * index)));
}

#[test]
fn other_spellings_list_the_same_entry() {
    for (line, expression) in [
        ("hXXps[:]//a[.]test/x[.]exe", "a.test/x.exe"),
        ("<https://a.test/x>", "a.test/x"),
        ("'a.test'", "a.test/"),
        ("http://pay,pal.a.test/x", "pay,pal.a.test/x"),
        ("http://bank.test,login.a.test/x", "bank.test,login.a.test/x"),
        ("\"http://a.test/?to=x http://b.test\"", "a.test/?to=x%20http://b.test"),
        ("*.a.b.c.d.test/1/2/3/*", "a.b.c.d.test/1/2/3/"),
        (r#"{"url":"10.0.0.1/","threat_type":"malware"}"#, "10.0.0.1/"),
        ("# ip\tcount\n192.0.2.1\t\n", "192.0.2.1/"),
        ("a(.)test", "a.test/"),
        ("*://*.a.test/*", "a.test/"),
        ("https://*.a.test/kit/*", "a.test/kit/"),
        ("https://a.test/web/*/x?y=/*", "a.test/web/*/x?y=/*"),
        ("http://a.test/x ; case 7", "a.test/x"),
        ("a.test // like bank.test", "a.test/"),
        ("127.0.0.1 localhost a.test#bank.test", "a.test/"),
        ("http://127.0.0.1/x", "127.0.0.1/x"),
        ("URL\nhttp://a.test/x", "a.test/x"),
        ("# ip\thostname\n0.0.0.0\ta.test # note", "a.test/"),
    ] {
        let import = import_list(line);
        assert_expressions(&import, &[expression]);
        assert_eq!(import.skipped, [], "line={line}");
    }
}

#[test]
fn import_of_several_batches_runs_on_a_pool_of_any_size() {
    let padding = "#".repeat(1000);
    let feed: String = (0..25_000).map(|index| format!("host{index}.test\n{padding}\n")).collect();
    for thread_count in [1, 2] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        assert_eq!(pool.install(|| import_list(&feed)).changes.len(), 25_000);
    }
}

#[test]
fn wildcard_that_no_lookup_reaches_is_reported() {
    for (line, expression) in [
        ("*.a.b.c.d.lure.test", "a.b.c.d.lure.test/"),
        ("||*.a.b.c.d.lure.test^", "a.b.c.d.lure.test/"),
        ("||a.b.c.d.lure.test^", "a.b.c.d.lure.test/"),
        ("||a.b.c.d.lure.test/x?y", "a.b.c.d.lure.test/x?y"),
        ("||a.test/1/2/3/4/", "a.test/1/2/3/4/"),
        ("|https://a.test/1/2/3/4/$all", "a.test/1/2/3/4/"),
        ("a.test/1/2/3/4/*", "a.test/1/2/3/4/"),
        ("||a.test/1/2/3/4/*", "a.test/1/2/3/4/"),
        (r#"["a.test/1/2/3/4/*"]"#, "a.test/1/2/3/4/"),
    ] {
        let import = import_list(line);
        assert_expressions(&import, &[expression]);
        assert_eq!(get_skipped_lines(&import), [(1, WildcardTooDeep)], "line={line}");
    }
}
