//! Settings override what import would decide.

use blindlist_feed::FeedSettings;

use super::*;

#[test]
fn settings_select_the_format_columns_and_rows() {
    let statuses = "url,status\na.test,New\nb.test,pending\nc.test,benign\n";
    let indicators = "type,value\ndomain,a.test\nC2 server,b.test\nfilename,invoice.zip\n";
    for (feed, settings, expected) in [
        ("https://a.test/w_1,https://b.test/x\n", "format = 'plain'", &["a.test/w_1,https:/b.test/x"][..]),
        ("/banner/*\n-advert-\n&ad=\na.test\n", "format = 'adblock'", &["a.test/"]),
        ("https://a.test/x,phishing\nb.test,malware\n", "url_column = 1", &["a.test/x", "b.test/"]),
        ("192.0.2.1   9\n192.0.2.2  10\n", "url_column = 1", &["192.0.2.1/", "192.0.2.2/"]),
        ("7,domain,a.test\n8,ip,192.0.2.1\n", "url_column = 3\nrow_filter = ['2=domain']", &["a.test/"]),
        ("a.test;x\n", "url_column = 1\npath_column = 2", &["a.test/x"]),
        ("Report\nseen,site\n1,a.test\n", "url_column = 2", &["a.test/"]),
        ("# seen,site\n1,a.test\n", "url_column = 'Site'", &["a.test/"]),
        (statuses, "row_filter = ['status=new, Pending']", &["a.test/", "b.test/"]),
        (statuses, "row_filter = ['status!=pending', 'status=new']", &["a.test/"]),
        (statuses, "ignored_columns = [2]", &["a.test/", "b.test/", "c.test/"]),
        ("url,note\na.test,\"x, y\"\nb.test,x\n", r#"row_filter = ['note="x, y",z']"#, &["a.test/"]),
        (
            "url,Befund\na.test,Betrug\nb.test,Betrug\nb.test,Fehlalarm\n",
            "withdrawal_filter = ['befund=fehlalarm']",
            &["a.test/"],
        ),
        ("url,removed_at\na.test,\nb.test,1.2.26\n", "withdrawal_filter = ['removed_at!=']", &["a.test/"]),
        (r#"[{"url":"a.test","tags":["x","kit"]},{"url":"b.test"}]"#, "row_filter = ['tags.item=kit']", &["a.test/"]),
        (r#"[{"url":"a.test","http":{"status":200}}]"#, "ignored_columns = ['http']", &["a.test/"]),
        ("url,url_status\na.test,unknown\n", "preset = 'urlhaus'", &["a.test/"]),
        (statuses, "row_filter = ['status=*']", &["a.test/", "b.test/", "c.test/"]),
        ("url,action\na.test,block\nb.test,block\nb.test,unblock\n", "row_filter = ['action=block']", &["a.test/"]),
        (indicators, "url_column = 'value'\nrow_filter = ['type=domain']", &["a.test/"]),
        (indicators, "row_filter = ['type!=c2 server']", &["a.test/"]),
        (indicators, "row_filter = ['type=domain,c2 server']", &["a.test/", "b.test/"]),
        (r#"[{"url":"a.test"},{"url":"b.test","end":1}]"#, "row_filter = ['end=']", &["a.test/"]),
        (r#"{"domains":["b.test"],"page":{"items":["a.test"]}}"#, "array_key = 'page.items'", &["a.test/"]),
        (r#"{"site":"a.test","id":1}"#, "format = 'jsonl'\nurl_column = 'site'", &["a.test/"]),
    ] {
        let import = import_with_settings(feed, settings).unwrap_or_else(|error| panic!("{feed}: {error}"));
        assert_expressions(&import, expected);
    }
}

#[test]
fn missing_or_mismatched_settings_refuse_the_file() {
    for (feed, settings, expected) in [
        (
            "id,url\n1,a.test\n",
            "url_column = 'site'",
            r#"column "site" that is missing; the columns are ["id", "url"]"#,
        ),
        ("id,url\n1,a.test\n", "row_filter = ['stauts!=x']", r#"column "stauts" that is missing"#),
        ("id,url\n1,a.test\n", "url_column = 3", r#"column "3" that is missing"#),
        (r#"[{"url":"a.test"}]"#, "url_column = 'site'", r#"the columns are ["url"]"#),
        (r#"{"count":1,"items":["a.test"]}"#, "", r#"its keys are ["count", "items"]"#),
        ("192.0.2.1 9\n192.0.2.2 10\n", "", "--url-column 1"),
        ("192.0.2.1 scanner\n", "", "--url-column 1"),
        ("[block]\na.test\n[Whitelist]\nb.test\n", "", "line 3 starts a section"),
        ("hash,notes\n0a1b,invoice.doc\n", "", "--url-column COLUMN"),
        ("id,url\n1,a.test\n", "withdrawal_filter = ['state=x']", r#"column "state" that is missing"#),
        ("id,url\n1,a.test\n", "preset = 'cert_polska'", "preset cert_polska is missing"),
        (r#"[{"id":1,"references":[{"url":"https://report.test/1"}]}]"#, "", "--url-column COLUMN"),
        ("a.test\n", "format = 'json'", "is not JSON"),
        ("<html>\na.test\n", "format = 'plain'", "HTML"),
    ] {
        let message = import_with_settings(feed, settings).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    for settings in ["row_filter = ['status']", "row_filter = ['=x']", "row_filter = ['a==b']", "column = 'a'"] {
        assert!(toml::from_str::<FeedSettings>(settings).is_err(), "{settings}");
    }
}

#[test]
fn column_with_true_and_false_values_needs_a_row_filter_whatever_its_name() {
    for (feed, name, value) in [
        ("url,is_fraud\na.test,true\nb.test,false\n", "is_fraud", "true"),
        ("domain,publish\na.test,Yes\nb.test,No\n", "publish", "yes"),
        ("url,type\na.test,1\nb.test,0\n", "type", "1"),
        (r#"[{"url":"a.test","malware":true},{"url":"b.test","malware":false}]"#, "malware", "true"),
    ] {
        let message = import_with_settings(feed, "").unwrap_err().to_string();
        assert!(message.contains(&format!("--row-filter {name}=")), "{message}");
        for (value, expected) in [(value, &["a.test/"][..]), ("*", &["a.test/", "b.test/"])] {
            assert_expressions(
                &import_with_settings(feed, &format!("row_filter = ['{name}={value}']")).unwrap(),
                expected,
            );
        }
    }
    let list = "{\"url\":\"a.test\",\"threat_type\":\"other\",\"urgent\":true}\n\
                {\"url\":\"b.test\",\"threat_type\":\"other\",\"urgent\":false}\n";
    for feed in [list, "url,reports\na.test,1\nb.test,1\n", "url,reports\na.test,0\nb.test,2\n"] {
        assert_expressions(&import_list(feed), &["a.test/", "b.test/"]);
    }
}

#[test]
fn stated_format_needs_no_trailer() {
    for (settings, expected) in [("", true), ("format = 'plain'", false)] {
        assert_eq!(
            import_with_settings("# DstIP\n192.0.2.1\n", settings).unwrap().files[0].ending.lacks_trailer,
            expected
        );
    }
}

#[test]
fn serialized_settings_are_read_back_unchanged() {
    let text = r#"format = "plain"
        preset = "cert_polska"
        url_column = 2
        row_filter = ['a=', 'b!="x, ""y""",z']
        conflict_winner = "last_row""#;
    let settings: FeedSettings = toml::from_str(text).unwrap();
    assert_eq!(toml::from_str(&toml::to_string(&settings).unwrap()), Ok(settings));
}
