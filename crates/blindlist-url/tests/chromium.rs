//! Compares checks with the URL parser of the installed Chromium. The browser parses the inputs and opens none of them.
//!
//! `CHROMIUM` names the browser, `URL_SEED` the first seed, and `URL_SEED_COUNT` the number of seeds.

use std::net::Ipv6Addr;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use blindlist_url::{CanonicalUrl, CheckTarget, UrlDefect};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::{RngSeed, TestRunner};

const INPUTS_PER_SEED: usize = 100_000;

/// Prints the URL that the browser would load for each of `inputs`, or an empty line.
const PARSER_SCRIPT: &str = r#"
const parseUrl = (text) => {
  const url = URL.parse(text);
  if (url?.protocol === "view-source:") return parseUrl(url.href.slice(url.protocol.length));
  // These name data that an origin has created, and no path on its server.
  if (url?.protocol === "blob:" || url?.protocol === "filesystem:") return parseUrl(url.origin);
  return /^(https?|wss?|ftp):$/.test(url?.protocol) ? `${url.hostname} ${url.pathname} ${url.href}` : "";
};
document.body.textContent = `|${btoa(inputs.map(parseUrl).join("\n"))}|`;
"#;

/// A URL as Chromium serializes it.
struct BrowserUrl {
    host: String,
    path: String,
    href: String,
}

fn parse_in_chromium(inputs: &[String]) -> Vec<Option<BrowserUrl>> {
    let directory = tempfile::tempdir().unwrap();
    let script = format!("const inputs = {};{PARSER_SCRIPT}", serde_json::to_string(inputs).unwrap());
    std::fs::write(directory.path().join("parse.js"), script).unwrap();
    let page_path = directory.path().join("page.html");
    std::fs::write(&page_path, r#"<meta charset="utf-8"><body><script src="parse.js"></script>"#).unwrap();
    let is_root = directory.path().metadata().unwrap().uid() == 0;
    let output = Command::new(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()))
        .args(["--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--dump-dom"])
        .args(["--disable-component-update", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND"])
        .args(is_root.then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", directory.path().join("profile").display()))
        .arg(&page_path)
        .output()
        .expect("chromium must be on PATH, or CHROMIUM must be set");
    let document = String::from_utf8(output.stdout).unwrap();
    let encoded = document.split('|').nth(1).unwrap_or_default();
    let lines = String::from_utf8(BASE64_STANDARD.decode(encoded).unwrap()).unwrap();
    let parse_line = |line: &str| {
        let mut fields = line.splitn(3, ' ').map(str::to_owned);
        Some(BrowserUrl { host: fields.next()?, path: fields.next()?, href: fields.next()? })
    };
    let urls: Vec<_> = lines.split('\n').map(parse_line).collect();
    assert_eq!(urls.len(), inputs.len(), "stderr: {}", String::from_utf8_lossy(&output.stderr));
    urls
}

/// Returns the entry hosts that cover the serialized `host`, without using the code under test.
fn get_covering_hosts(host: &str) -> Vec<String> {
    if let Ok(address) = host.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
        return vec![match address.segments() {
            [0, 0, 0, 0, 0, 0xffff, ..] | [0x64, 0xff9b, 0, 0, 0, 0, ..] => {
                std::net::Ipv4Addr::from(address.to_bits() as u32).to_string()
            }
            _ => host.to_owned(),
        }];
    }
    if host.parse::<std::net::Ipv4Addr>().is_ok() {
        return vec![host.to_owned()];
    }
    let labels: Vec<_> = host.split('.').filter(|label| !label.is_empty()).collect();
    // No top-level domain starts with a digit.
    if labels.last().is_none_or(|label| label.as_bytes()[0].is_ascii_digit()) {
        return Vec::new();
    }
    let starts = (0..labels.len()).filter(|start| *start == 0 || (2..=5).contains(&(labels.len() - start)));
    // Chromium escapes a space and `*`. A list has no such name.
    starts.map(|start| labels[start..].join(".")).filter(|suffix| !suffix.contains('%')).collect()
}

/// Returns a description of the first list entry that covers `expected` and that a check of `input` would miss.
fn find_mismatch(input: &str, expected: &BrowserUrl) -> Option<String> {
    let BrowserUrl { host, path, href } = expected;
    let hosts = get_covering_hosts(host);
    let target = CheckTarget::parse(input.as_bytes()).unwrap();
    let expressions = target.url.as_ref().map(CanonicalUrl::get_expressions).unwrap_or_default();
    let directories = path.match_indices('/').take(4).map(|(index, _)| &path[..=index]);
    let path_and_query = &href[href.match_indices('/').nth(2).unwrap().0..];
    for prefix in directories.chain([path.as_str(), path_and_query]) {
        let entry = CanonicalUrl::parse(format!("http://a{prefix}").as_bytes()).unwrap();
        // An entry more than three directories deep covers nothing below it.
        let is_too_deep = prefix.len() < path.len() && entry.path_and_query().matches('/').count() > 4;
        for expression in hosts.iter().map(|host| format!("{host}{}", entry.path_and_query())) {
            if !is_too_deep && !expressions.contains(&expression) {
                return Some(format!(
                    "input={input:?} href={href} lacks {expression}; actual={:?}",
                    expressions.first()
                ));
            }
        }
    }
    let is_dns_name =
        |name: &String| name == host && !name.contains(|c: char| c.is_ascii_punctuation() && !".-_".contains(c));
    let defect = CheckTarget::parse(href.as_bytes()).unwrap().defect;
    let is_refused =
        hosts.first().is_some_and(is_dns_name) && defect.is_some_and(|defect| defect != UrlDefect::MultipleUrls);
    is_refused.then(|| format!("href={href} is refused: {defect:?}"))
}

fn compare_with_chromium(label: &str, inputs: &[String], min_parsed_count: usize) {
    let urls = parse_in_chromium(inputs);
    let parsed: Vec<_> = inputs.iter().zip(&urls).filter_map(|(input, url)| Some((input, url.as_ref()?))).collect();
    let mut mismatches: Vec<_> = parsed.iter().filter_map(|(input, url)| find_mismatch(input, url)).collect();
    mismatches.sort_by_key(String::len);
    let summary = format!("{label}: {} inputs, {} parsed, {} mismatches", inputs.len(), parsed.len(), mismatches.len());
    println!("{summary}");
    assert!(mismatches.is_empty(), "{summary}\n{}", mismatches[..mismatches.len().min(25)].join("\n"));
    assert!(parsed.len() >= min_parsed_count, "{summary}");
}

/// Replaces some characters of the values of `pattern` by spellings that a browser may map back to them.
fn generate_spelling(pattern: &'static str) -> impl Strategy<Value = String> {
    (pattern, prop::collection::vec(0..100u8, 0..40)).prop_map(|(text, choices)| {
        let escape =
            |character: char| character.to_string().bytes().map(|byte| format!("%{byte:02X}")).collect::<String>();
        let widen = |character: char| match character {
            '!'..='~' => char::from_u32(u32::from(character) + 0xfee0).unwrap(),
            _ => character,
        };
        let respell = |(character, choice): (char, u8)| match choice {
            0 | 1 => escape(character),
            2 => escape(character).to_lowercase().replace('%', "%25"),
            3 => escape(character).replace('%', "％"),
            4 | 5 => widen(character).into(),
            6 => escape(widen(character)),
            7 | 8 => character.to_uppercase().collect(),
            9 => format!("{character}\t"),
            10 => format!("\u{ad}{character}"),
            _ => character.into(),
        };
        text.chars().zip(choices.into_iter().chain(std::iter::repeat(u8::MAX))).map(respell).collect()
    })
}

fn generate_url() -> impl Strategy<Value = String> {
    let scheme = r"[ \x01]?(|||||||view-source:|VIEW-SOURCE: |blob:|filesystem:)(http|HTTPs|ht\ntp|ws|ftp):(//|//|//|[/\\]{0,4})";
    let user_information = r"(|||([a:@\[\] é]|b\.test|%2F|%40|%5C){0,4}@)";
    let host = prop_oneof![
        generate_spelling(
            r"(([a-c1_-]|[ -~]|[éßςİ١אا💩]|[\u{200c}\u{200d}\u{301}]|xn--|xn--9ca|\PC){0,3}[.。｡]){0,4}lure[.。]test\.{0,2}"
        ),
        generate_spelling(r"((0|0x|00|0X0)?(1|7|c0|192|300|)\.){0,3}(0|0x)?(1|255|513|c0000201|3221225985)\.{0,2}"),
        generate_spelling(
            r"\[(::|::ffff:|0:0:0:0:0:ffff:|64:ff9b::|2001:0db8::|1:2:3:4:5::)(c000:0?201|5|((0|0x)?(1|c0|192|)\.){1,3}0?1\.?)\]"
        ),
        generate_spelling(r"([ab1.]|[ -~]|\[::1\]|\PC){1,8}"),
    ];
    let path = r#"(|[/\\?#](kit|a|/|/|/|\\|\.|\.\.|%2[eE]|%252e|%2F|%252F|%5C|%3F|%23|%|%2|%00|%80|[ ?#;^|'"<é\t\x00\x7f]|\PC){0,14}) ?"#;
    (scheme, user_information, host, "(|||:|:80|:0080|:8\t1)", path)
        .prop_map(|(scheme, user_information, host, port, path)| [scheme, user_information, host, port, path].concat())
}

#[test]
#[ignore = "requires Chromium"]
fn generated_spellings_match_the_entries_of_the_parsed_url() {
    let read_variable = |name, default| std::env::var(name).map_or(default, |value| value.parse::<u64>().unwrap());
    let (first_seed, strategy) = (read_variable("URL_SEED", 1), generate_url());
    for seed in first_seed..first_seed + read_variable("URL_SEED_COUNT", 2) {
        let mut runner =
            TestRunner::new(ProptestConfig { rng_seed: RngSeed::Fixed(seed), ..ProptestConfig::default() });
        let inputs: Vec<_> = (0..INPUTS_PER_SEED).map(|_| strategy.new_tree(&mut runner).unwrap().current()).collect();
        compare_with_chromium(&format!("seed {seed}"), &inputs, INPUTS_PER_SEED / 4);
    }
}

#[test]
#[ignore = "requires Chromium"]
fn every_code_point_matches_the_entries_of_the_parsed_url() {
    // The other planes are unassigned or private.
    let characters = || ('\0'..'\u{40000}').chain('\u{e0000}'..'\u{e1000}');
    for template in ["http://a{}b.lure.test/", "http://{}.lure.test/", "http://lure.test/a{}b/?{}c"] {
        let inputs: Vec<_> = characters().map(|character| template.replace("{}", &character.to_string())).collect();
        compare_with_chromium(template, &inputs, 100_000);
    }
}

#[test]
#[ignore = "requires Chromium"]
fn every_ascii_character_before_a_combining_mark_matches_the_entries_of_the_parsed_url() {
    let create_inputs = |byte: u8| {
        let spellings = [char::from(byte).to_string(), format!("%{byte:02x}"), format!("%25{byte:02x}")];
        ('\u{300}'..'\u{340}')
            .flat_map(move |mark| spellings.clone().map(|text| format!("http://a{text}{mark}b.lure.test/")))
    };
    compare_with_chromium("combining marks", &(0..128).flat_map(create_inputs).collect::<Vec<_>>(), 5000);
}
