//! Examples and properties of the canonical form and its expressions.

use std::collections::BTreeSet;

use blindlist_url::{
    CanonicalUrl, MAX_EXPRESSION_COUNT, MAX_EXTRA_EXPRESSION_COUNT, MAX_FRAGMENT_EXPRESSION_COUNT, MAX_URL_BYTES,
    UrlError, hash_expression,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn parse_url(input: &str) -> CanonicalUrl {
    CanonicalUrl::parse(input.as_bytes()).unwrap_or_else(|error| panic!("{input:?}: {error}"))
}

fn assert_canonical_forms(cases: &[(&str, &str)]) {
    for (input, expected) in cases {
        assert_eq!(parse_url(input).as_str(), *expected, "input={input:?}");
    }
}

#[test]
fn host_is_the_one_that_a_browser_opens() {
    assert_canonical_forms(&[
        (r"http://evil.test\@bank.test/", "http://evil.test/@bank.test/"),
        (r"HTTPS:\\evil.test\a", "https://evil.test/a"),
        ("http:evil.test", "http://evil.test/"),
        ("http:////evil.test", "http://evil.test/"),
        ("//evil.test/a", "http://evil.test/a"),
        ("http://bank.test%2F%3F%23@evil.test/", "http://evil.test/"),
        ("http://a@bank.test:80@evil.test:81/", "http://evil.test/"),
        ("http://evil.test?@bank.test/", "http://evil.test/?@bank.test/"),
        ("http://evil.test#@bank.test/", "http://evil.test/"),
        ("evil.test:8080/a", "http://evil.test/a"),
        ("localhost:8080", "http://localhost/"),
        ("evil.test/?next=https://bank.test/", "http://evil.test/?next=https://bank.test/"),
        ("\0 ht\ttp://evil.test \u{1}", "http://evil.test/"),
        ("http://bank.test%2F.evil.test/", "http://bank.test%2F.evil.test/"),
    ]);
}

#[test]
fn international_names_become_punycode() {
    assert_canonical_forms(&[
        ("BÜCHER.example", "http://xn--bcher-kva.example/"),
        ("b%C3%BCcher.example", "http://xn--bcher-kva.example/"),
        ("a_b.faß.example", "http://a_b.xn--fa-hia.example/"),
        ("%6c%75re.ｔ％65st", "http://lure.test/"),
        ("^\u{301}2.example", "http://xn--r-cma.example/"),
        ("💩.example", "http://xn--ls8h.example/"),
        ("ｅｖ\u{ad}ｉｌ。。test。", "http://evil.test/"),
    ]);
    assert_eq!(CanonicalUrl::parse(b"\x80.test/\xff").unwrap().as_str(), "http://%80.test/%FF");
}

#[test]
fn ip_addresses_have_one_spelling() {
    for host in
        ["0xC000020A", "0300.0.02.012", "192.522", "１９２.0.2.10.", "[::FFFF:c000:20a]", "[64:ff9b::192.0.2.10]"]
    {
        assert_eq!(parse_url(host).get_expressions(), ["192.0.2.10/"], "host={host}");
    }
    for host in [
        "[::ffff:192.0.2.012]",
        "[::ffff:0xc0.0.2.10]",
        "[::%66fff:c000:20a]",
        "［::ffff:c000:20a]",
        "[::ffff:c000:20a%5D",
    ] {
        assert_eq!(parse_url(&format!("http://{host}/")).get_expressions(), ["192.0.2.10/"], "host={host}");
    }
    for input in ["http://[2001:DB8:0:0::5]:80/", "2001:db8::5", "2001:db8::5/a"] {
        assert_eq!(parse_url(input).host(), "[2001:db8::5]", "input={input}");
    }
    assert_eq!(parse_url("fd00::80").host(), "[fd00::80]");
    for name in ["1.2.3.256", "256.1.1.1", "1.2.3.4.0", "1.2.3.08", "4294967296", "1.2.65536"] {
        assert!(!parse_url(name).has_ip_host(), "name={name}");
    }
}

#[test]
fn path_is_resolved_and_query_is_not() {
    assert_canonical_forms(&[
        ("a.test/../x/./y//Z/..?/../A//", "http://a.test/x/y/?/../A//"),
        ("a.test/x//../y", "http://a.test/x/y"),
        ("a.test/x/%2e%2E/y/.../%252e", "http://a.test/y/.../"),
        ("a.test/x%2Fy/../z", "http://a.test/z"),
        ("a.test/x%3F/../z", "http://a.test/z"),
        (r"a.test/x%5Cy?\", r"http://a.test/x/y?\"),
        ("a.test/é %7e%23%", "http://a.test/%C3%A9%20~%23%25"),
    ]);
}

#[test]
fn input_without_host_is_rejected() {
    let urls = ["mailto:a@b.test", "data:text/html,a", "javascript://a.test/%0a", "tel:110", "file:///a", "urn:a:b"];
    for input in urls.into_iter().chain(["", " ", "http://", "http://.../", "http://a@:80/", "/a.test", "#a", "?a"]) {
        assert_eq!(CanonicalUrl::parse(input.as_bytes()), Err(UrlError::NoHost), "input={input:?}");
    }
}

#[test]
fn nested_escapes_are_decoded_up_to_the_length_limit() {
    let mut input = format!("a.test/%{}41", "25".repeat((MAX_URL_BYTES - 10) / 2));
    assert_eq!(parse_url(&input).as_str(), "http://a.test/A");
    input.push('a');
    assert_eq!(CanonicalUrl::parse(input.as_bytes()), Err(UrlError::TooLong { length: MAX_URL_BYTES + 1 }));
}

#[test]
fn expressions_are_ordered_by_specificity() {
    let expressions = parse_url("a.b.c.d.e.f.test/1/2/3/4/5?q").get_expressions();
    assert_eq!(expressions.len(), MAX_EXPRESSION_COUNT);
    let expected_paths = ["/1/2/3/4/5?q", "/1/2/3/4/5", "/1/2/3/", "/1/2/", "/1/", "/"];
    let expected_hosts = ["a.b.c.d.e.f.test", "c.d.e.f.test", "d.e.f.test", "e.f.test", "f.test"];
    assert_eq!(expressions, expected_hosts.map(|host| expected_paths.map(|path| [host, path].concat())).concat());
}

#[test]
fn requested_path_adds_expressions_if_decoding_restructures_it() {
    let expected = ["a.test/x", "a.test/kit/a.php/", "a.test/kit/", "a.test/"];
    assert_eq!(parse_url("a.test/kit/a.php/%252e%252e/%252e%252e/x").get_expressions(), expected);
    assert_eq!(
        parse_url("a.test/a%3Fb/c?d").get_expressions(),
        ["a.test/a?b/c?d", "a.test/a?b/c", "a.test/a?b/", "a.test/a", "a.test/"]
    );
    let url = parse_url("a.b.c.d.e.f.test/1/2/3/..%2F..%2F..%2F4/5/6/7%3F?q");
    assert_eq!(url.get_expressions().len(), MAX_EXPRESSION_COUNT + 5 * 4);
    let url =
        CanonicalUrl::parse(b"a.b.c.d.e.f/1/2/3/..%2F..%2F..%2F4/5/6/x%3F/..%2F..%2F..%2F..%2F7/8/9/y?q").unwrap();
    assert_eq!(url.get_expressions().len(), MAX_EXPRESSION_COUNT + 5 * 9);
    // The canonical form is below `/4/`, and the servers serve directories below `/a/`, `/w/` and `/k/`.
    let segment = format!("../../../4/5/6/7/%3F/{}k//../w%5Cx/../a/b/c/d/", "../".repeat(5)).replace('/', "%2F");
    let url = parse_url(&format!("a.b.c.d.e.f.test/1/2/3/{segment}?q#a/b/c/d/e?f"));
    assert_eq!(
        url.get_expressions().len(),
        MAX_EXPRESSION_COUNT + MAX_EXTRA_EXPRESSION_COUNT + MAX_FRAGMENT_EXPRESSION_COUNT
    );
}

#[test]
fn fragment_stays_only_in_the_entry_of_a_host_or_directory() {
    for (url, expected) in [
        ("https://a.test/#/form/7", "a.test/#/form/7"),
        ("a.test#!/Form/%37/", "a.test/#!/Form/7"),
        ("a.test/app/#id=7 é#", "a.test/app/#id=7%20%C3%A9%23"),
        ("a.test/#/form?to=user@mail.test", "a.test/#/form?to=user@mail.test"),
        ("a.test/#@user", "a.test/#@user"),
        ("a.test/page#/form/7", "a.test/page"),
        ("a.test/?id=1#/form/7", "a.test/?id=1"),
        ("a.test/#", "a.test/"),
        ("a.test/#/", "a.test/"),
        ("a.test/#!/", "a.test/"),
        ("a.test/#first.last+tag@mail.test", "a.test/"),
        ("a.test/kit/#email=user%40mail.test", "a.test/kit/"),
    ] {
        assert_eq!(parse_url(url).as_entry_expression(), expected);
    }
}

#[test]
fn entry_with_a_fragment_covers_what_follows_a_slash_or_question_mark() {
    let is_covered = |url| parse_url(url).get_expressions().contains(&"a.test/#/pay/roll".to_owned());
    for url in
        ["www.a.test#/pay/roll", "a.test/#/pay/roll/", "a.test/#/pay/roll/2?x=/", "a.test/?from=mail#/pay/roll?x"]
    {
        assert!(is_covered(url), "{url}");
    }
    for url in ["a.test/", "a.test/#/pay", "a.test/#/pay/rolls", "a.test/app/#/pay/roll", "a.test/%23/pay/roll"] {
        assert!(!is_covered(url), "{url}");
    }
    assert_eq!(parse_url("a.test/#/login").get_expressions(), ["a.test/#/login", "a.test/"]);
    let expressions = parse_url("a.b.c.d.e.f.test/1/2/3/4/?q#/a/b/c/d/e/f?g").get_expressions();
    assert_eq!(expressions.len(), MAX_EXPRESSION_COUNT + MAX_FRAGMENT_EXPRESSION_COUNT);
}

#[test]
fn wrapper_schemes_yield_the_inner_url() {
    assert_canonical_forms(&[
        ("VIEW-SOURCE:view-source: https://evil.test/a", "https://evil.test/a"),
        ("view-source:evil.test", "http://evil.test/"),
        ("blob:https://evil.test/1234", "https://evil.test/1234"),
        ("filesystem:http://evil.test/temporary/a", "http://evil.test/temporary/a"),
        (r"file:\\evil.test\share", "file://evil.test/share"),
        ("file:////evil.test/share", "file://evil.test/share"),
    ]);
}

#[test]
fn expression_hash_is_sha256() {
    assert_eq!(hex::encode(hash_expression("abc")), "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

#[test]
fn debug_output_omits_the_url() {
    assert!(!format!("{:?}", parse_url("secret.test")).contains("secret"));
}

/// Generates text that is dense in delimiters, escapes and address syntax.
fn generate_url_text() -> impl Strategy<Value = String> {
    r"([ab0-9.]|[ab.]|[/\\?#@:%\[\] \t]|%(25|2e|2F|3F|5C|40|3A|23|80)|\.\.|0x|\[::1\]|[üßＡ。％\u{ad}]|xn--){0,14}"
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 20_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default()
    })]

    #[test]
    fn canonicalisation_is_idempotent(scheme in "(http://|x:|)", text in generate_url_text(), suffix: Option<u8>) {
        let input: Vec<u8> = scheme.bytes().chain(text.bytes()).chain(suffix).collect();
        if let Ok(url) = CanonicalUrl::parse(&input) {
            prop_assert!(url.as_str().bytes().all(|byte| byte.is_ascii_graphic()));
            let reparsed = parse_url(url.as_str());
            prop_assert_eq!((reparsed.as_str(), reparsed.host()), (url.as_str(), url.host()));
            prop_assert!(reparsed.get_expressions().iter().all(|expression| url.get_expressions().contains(expression)));
            // Only an escape or a fragment in the input adds expressions, and a canonical form has neither.
            let has_fragment = url.get_size() > url.as_str().len();
            prop_assert!(reparsed == url || input.contains(&b'%') || has_fragment, "canonical={}", url.as_str());
            prop_assert!(reparsed.has_ip_host() == url.has_ip_host() && parse_url(reparsed.as_str()) == reparsed);
            prop_assert!(reparsed.get_expressions().len() <= MAX_EXPRESSION_COUNT);
            prop_assert_eq!(parse_url(url.as_entry_expression()).get_entry_expression(), url.get_entry_expression());

            let expressions = url.get_expressions();
            prop_assert!(expressions.len() <= MAX_EXPRESSION_COUNT + MAX_EXTRA_EXPRESSION_COUNT + MAX_FRAGMENT_EXPRESSION_COUNT);
            prop_assert_eq!(url.count_expressions(), expressions.len());
            prop_assert_eq!(url.hash_expressions(), Vec::from_iter(expressions.iter().map(|text| hash_expression(text))));
            prop_assert_eq!(&expressions[0], &url.get_entry_expression());
            prop_assert_eq!(expressions.iter().collect::<BTreeSet<_>>().len(), expressions.len());
        }
    }

    #[test]
    fn host_and_path_agree_with_the_whatwg_parser(text in generate_url_text(), path in generate_url_text()) {
        for input in [format!("http:{text}"), format!("http://a.test/{path}")] {
            let Ok(browser_url) = url::Url::parse(&input) else { continue };
            let get_text = |input: &str| CanonicalUrl::parse(input.as_bytes()).map(|url| url.as_str().to_owned());
            let target = &browser_url[url::Position::BeforePath..url::Position::AfterQuery];
            let expected = get_text(&format!("http://{}{target}", browser_url.host_str().unwrap()));
            prop_assert_eq!(get_text(&input), expected, "input={:?}", input);
        }
    }
}
