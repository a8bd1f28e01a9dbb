//! Text that is, and text that is not, exactly one URL.

use blindlist_url::{CanonicalUrl, CheckTarget, UrlDefect};

fn assert_defect(inputs: &[&str], expected: Option<UrlDefect>) {
    for input in inputs {
        let target = CheckTarget::parse(input.as_bytes()).unwrap();
        assert_eq!(target.defect, expected, "input={input:?}");
        assert_eq!(target.url, CanonicalUrl::parse(input.as_bytes()).ok(), "input={input:?}");
    }
}

#[test]
fn single_urls_have_no_defect() {
    let schemeless =
        ["a.test", " //a.test/b,c\r\n", "bücher.test:81/é", "localhost", "192.0.2.1", "fd00::1", "[::1]:80"];
    assert_defect(&schemeless, None);
    assert_defect(&["mailto:a@b.test", "data:text/plain,a b", "about:blank", "file:///a", "blob:null/1"], None);
    let inputs = [
        "http://intranet/",
        "http://user:secret@a.test:/annual report.pdf",
        "http://3221225985/",
        "http://pay(1).pages.test/",
        "hxxps://a.test/",
        "http://pay,pal.pages.test",
        "http://bank.test,login.pages.test/",
        "https://a.test/w_100,https://b.test/x.png",
        "https://a.test/click;7;https://b.test/",
        "https://a.test/?urls=https://b.test/,https://c.test/",
        "https://archive.test/2020/https://b.test/",
        "view-source:https://a.test/",
    ];
    assert_defect(&inputs, None);
}

#[test]
fn other_text_has_a_defect() {
    let inputs = ["", "# comment", "http://", "/a.test", "URL:https://a.test/", "hxxp:a.test", "view-source:"];
    assert_defect(&inputs, Some(UrlDefect::MissingHost));
    let inputs = [
        "<https://a.test/>",
        "'https://a.test'",
        "(www.a.test",
        "https://a.test).",
        "hxxps://a[.]test/",
        "https://www(.)a.test/",
        "https://www(.)b.a.test/",
        "[link](https://a.test/)",
        "1,https://a.test/",
        "a.test b.test",
        "https://a.test,b.c.test",
        "https://a.test,2026/01/01",
        "0.0.0.0 a.test",
        "https://a.test user@b.test",
        "http://192.0.2.256/",
        "http://[::1/",
        "http://a%80.test/",
    ];
    assert_defect(&inputs, Some(UrlDefect::InvalidHost));
    assert_defect(
        &["a.test:b.test", "https://a.test:443,b.test", "http://https://a.test/"],
        Some(UrlDefect::InvalidPort),
    );
    let inputs = ["url", "N/A", "404", "3.5", "https//a.test/", "a.test,user@b.test", "a.test/x b.test"];
    assert_defect(&inputs, Some(UrlDefect::MissingScheme));
    let inputs =
        ["a.test\nb.test", "https://a.test/x\tphishing", "a\0.\0t\0", "\u{feff}https://a.test/", "a.test/x\u{a0}"];
    assert_defect(&inputs, Some(UrlDefect::ControlCharacter));
    let inputs = [
        "https://a.test/ https://b.test/",
        "https://a.test/#x www.b.test",
        "https://a.test/,https://b.test/",
        "a.test/x,https://b.test/",
        "https://a.test/x\";\"https://b.test/",
        "mailto:a@a.test https://b.test/",
    ];
    assert_defect(&inputs, Some(UrlDefect::MultipleUrls));
}
