//! Tests of the public import API.

mod adblock;
mod cases;
mod endings;
mod formats;
mod meanings;
mod records;
mod refusals;
mod saved_forms;
mod settings;
mod stix;
mod updates;
mod values;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};

use blindlist_feed::{Import, ImportError, ImportMode, ImportOptions, RefusalReason, SkipReason, import_readers};
use blindlist_table::{Change, Record, ThreatType};
use blindlist_url::{CanonicalUrl, hash_expression};

fn create_options(mode: ImportMode) -> ImportOptions {
    ImportOptions::new(mode, 1_000_000)
}

fn import_with_options(content: impl AsRef<[u8]>, options: &ImportOptions) -> Result<Import, ImportError> {
    import_readers([("feed", content.as_ref())], options, &|_| {})
}

fn import_with_settings(content: impl AsRef<[u8]>, settings: &str) -> Result<Import, ImportError> {
    let settings = toml::from_str(settings).unwrap();
    import_with_options(content, &ImportOptions { settings, ..create_options(ImportMode::Replace) })
}

fn import_list(content: impl AsRef<[u8]>) -> Import {
    import_with_options(content, &create_options(ImportMode::Replace)).unwrap()
}

fn get_refusal(content: impl AsRef<[u8]>) -> RefusalReason {
    import_with_options(content, &create_options(ImportMode::Replace)).unwrap_err().reason
}

fn get_hashes(import: &Import) -> BTreeSet<[u8; 32]> {
    import.changes.iter().map(Change::hash).collect()
}

/// Answers as a client does.
fn is_url_listed(import: &Import, url: &str) -> bool {
    let url = CanonicalUrl::parse(url.as_bytes()).unwrap();
    let expressions = url.get_expressions();
    let is_matched = |text: &&str| expressions.iter().any(|expression| expression == text);
    let exceptions = || import.exceptions.iter().map(|exception| &*exception.expression).filter(is_matched);
    let mut entries = import.expressions.iter().map(|entry| &**entry).filter(is_matched);
    entries.any(|entry| !exceptions().any(|exception| url.is_entry_cancelled(entry, exception)))
}

fn get_skipped_lines(import: &Import) -> Vec<(u64, SkipReason)> {
    import.skipped.iter().map(|entry| (entry.line, entry.reason)).collect()
}

#[track_caller]
fn assert_expressions(import: &Import, expected: &[&str]) {
    let hashes = get_hashes(import);
    assert!(import.expressions.iter().map(|text| hash_expression(text)).eq(hashes.iter().copied()));
    for expression in expected {
        assert!(hashes.contains(&hash_expression(expression)), "{expression} is missing; skipped={:?}", import.skipped);
    }
    assert_eq!(hashes.len(), expected.len());
}

fn create_upsert(expression: &str, threat_type: ThreatType, detail: &str) -> Change {
    Change::Upsert(Record::new(hash_expression(expression), threat_type, detail).unwrap())
}

fn get_case_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cases").join(relative_path)
}

/// Returns the name and the content of each sample feed.
fn read_sample_feeds() -> Vec<(String, String)> {
    let names = cases::read_expectations("feeds").into_keys();
    names.map(|name| (name.clone(), std::fs::read_to_string(get_case_path("feeds").join(name)).unwrap())).collect()
}

fn compress_gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}
