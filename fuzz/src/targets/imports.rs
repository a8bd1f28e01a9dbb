//! URLs, feeds and packet captures.

use std::fs;
use std::io::Write;

use blindlist_audit::{AuditOptions, Capture, Report, render_plot};
use blindlist_feed::{ImportMode, ImportOptions, import_readers};
use blindlist_url::{
    CanonicalUrl, CheckTarget, MAX_EXPRESSION_COUNT, MAX_EXTRA_EXPRESSION_COUNT, MAX_FRAGMENT_EXPRESSION_COUNT,
};
use etherparse::PacketBuilder;
use flate2::Compression;
use flate2::write::GzEncoder;

const CASE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/blindlist-feed/tests/cases");
const MAX_FEED_RECORDS: u64 = 100;

pub fn create_url_seeds() -> Vec<Vec<u8>> {
    let urls = [
        "https://user:password@a.b.c.d.e.f.example:8443/1/2/../3/./4//5.html?query=%2541#fragment",
        "http://%31%36%38.0x7f.017.9/%25%32%35/%2e%2E/%3F\\a",
        "https://a.example/app/?from=mail#!/form/7?to=user@mail.example",
        "//[64:ff9b::1.2.3.4]/",
        "bücher.例え。ＥＸＡＭＰＬＥ/é?é",
        " \tftp:\\\\xn--bcher-kva..example.\n/ ",
    ];
    urls.map(Vec::from).into()
}

pub fn run_url(input: &[u8]) -> bool {
    let Ok(CheckTarget { url: Some(url), .. }) = CheckTarget::parse(input) else { return false };
    let text = url.as_str();
    assert!(text.bytes().all(|byte| byte.is_ascii_graphic()), "{text:?} is not printable ASCII");
    let reparsed = CanonicalUrl::parse(text.as_bytes());
    assert_eq!(reparsed.as_ref().map(CanonicalUrl::as_str), Ok(text), "canonicalisation is not idempotent");
    let expressions = url.get_expressions();
    let extra_count = if input.contains(&b'%') { MAX_EXTRA_EXPRESSION_COUNT } else { 0 };
    let fragment_count = if input.contains(&b'#') { MAX_FRAGMENT_EXPRESSION_COUNT } else { 0 };
    assert!(expressions.len() <= MAX_EXPRESSION_COUNT + extra_count + fragment_count);
    assert!(reparsed.is_ok_and(|reparsed| reparsed.get_expressions().len() <= MAX_EXPRESSION_COUNT));
    assert_eq!(expressions[0], url.as_entry_expression());
    for index in 0..=expressions.len() {
        assert_eq!(url.get_expression(index).as_ref(), expressions.get(index));
        assert!(expressions.get(index).is_none_or(|expression| !expressions[..index].contains(expression)));
    }
    true
}

pub fn create_feed_seeds() -> Vec<Vec<u8>> {
    let entries = ["feeds", "misreads", "tables"]
        .into_iter()
        .flat_map(|name| fs::read_dir(format!("{CASE_DIRECTORY}/{name}")).unwrap());
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect();
    paths.sort();
    let mut seeds: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).filter(|feed| run_feed(feed)).collect();
    let update = r#"{"op":"upsert","url":"a.example/","threat_type":"malware","detail":"x"}"#;
    let mut encoder = GzEncoder::new(Vec::new(), Compression::none());
    encoder.write_all(update.as_bytes()).unwrap();
    let utf16 = "\u{feff}a.example\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let event =
        r#"{"Event":{"Object":[{"Attribute":[{"type":"domain|ip","value":"a.example|192.0.2.1","to_ids":true}]}]}}"#;
    seeds.extend([update.into(), event.into(), encoder.finish().unwrap(), utf16]);
    seeds
}

pub fn run_feed(input: &[u8]) -> bool {
    let results = [ImportMode::Replace, ImportMode::Update].map(|mode| {
        let options = ImportOptions { max_file_bytes: 1 << 20, ..ImportOptions::new(mode, MAX_FEED_RECORDS) };
        let import = import_readers([("feed", input)], &options, &|_| {}).map_err(|error| error.to_string())?;
        assert!(import.changes.is_sorted_by(|left, right| left.hash() < right.hash()));
        let hashes = import.expressions.iter().map(|expression| blindlist_url::hash_expression(expression));
        assert!(hashes.eq(import.changes.iter().map(|change| change.hash())));
        for exception in &import.exceptions {
            assert!(import.changes.iter().all(|change| change.hash() != exception.hash));
        }
        assert!(import.changes.len() as u64 <= 2 * MAX_FEED_RECORDS);
        assert_eq!(import.changes.len() as u64 + import.duplicate_count, import.files[0].entry_count);
        assert!(import.skipped.len() as u64 <= import.skipped_count);
        Ok::<_, String>(())
    });
    results.iter().any(Result::is_ok)
}

/// Returns a pcap file of Ethernet and IPv4 and a pcapng file of raw IPv6, each with one packet every 50 ms.
pub fn create_capture_seeds() -> Vec<Vec<u8>> {
    let encode_words = |words: &[u32]| words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>();
    let (mut ipv4, mut ipv6) = (Vec::new(), Vec::new());
    let ethernet = PacketBuilder::ethernet2([1; 6], [2; 6]);
    ethernet.ipv4([10, 0, 0, 1], [10, 0, 0, 2], 64).udp(1, 2).write(&mut ipv4, &[0x21; 32]).unwrap();
    PacketBuilder::ipv6([1; 16], [2; 16], 64).udp(1, 2).write(&mut ipv6, &[0x21; 32]).unwrap();
    let mut pcap = encode_words(&[0xa1b2_c3d4, 0x0004_0002, 0, 0, 1600, 1]);
    let mut pcapng = encode_words(&[0x0a0d_0d0a, 28, 0x1a2b_3c4d, 1, u32::MAX, u32::MAX, 28, 1, 20, 101, 0, 20]);
    let (ipv4_size, ipv6_size) = (ipv4.len() as u32, ipv6.len() as u32);
    for microseconds in (0..20).map(|tick| tick * 50_000) {
        pcap.extend([&encode_words(&[1_800_000_000, microseconds, ipv4_size, ipv4_size]), &ipv4[..]].concat());
        let header = encode_words(&[6, 32 + ipv6_size, 0, 0, microseconds, ipv6_size, ipv6_size]);
        pcapng.extend([&header, &ipv6[..], &encode_words(&[32 + ipv6_size])].concat());
    }
    vec![pcap, pcapng]
}

pub fn run_capture(input: &[u8]) -> bool {
    let mut capture = Capture::default();
    if capture.read_packets(input).is_err() {
        return false;
    }
    let report = Report::new(capture, &AuditOptions::default());
    let outputs = [report.to_string(), serde_json::to_string(&report).unwrap(), render_plot(&report, &[])];
    outputs.iter().all(|output| !output.is_empty())
}
