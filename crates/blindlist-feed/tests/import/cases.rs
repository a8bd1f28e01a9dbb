//! The model-labelled expectations in `tests/cases`.

use std::collections::BTreeMap;

use blindlist_feed::import_files;
use serde::Deserialize;

use super::*;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectation {
    before: String,
    after: String,
    refused: bool,
    may_refuse: bool,
    refusal_must_contain: String,
    listed: Vec<String>,
    not_listed: Vec<String>,
}

pub fn read_expectations(directory: &str) -> BTreeMap<String, Expectation> {
    serde_json::from_slice(&std::fs::read(get_case_path(directory).join("expected.json")).unwrap()).unwrap()
}

fn import_case(directory: &str, name: &str) -> Result<Import, ImportError> {
    import_files(&[get_case_path(directory).join(name)], &create_options(ImportMode::Replace), &|_| {})
}

fn assert_expectation(name: &str, import: &Import, expectation: &Expectation) {
    for (urls, expected) in [(&expectation.listed, true), (&expectation.not_listed, false)] {
        for url in urls {
            assert_eq!(is_url_listed(import, url), expected, "case={name} url={url}");
        }
    }
}

#[test]
fn feeds_list_the_expected_urls() {
    let expectations = read_expectations("feeds");
    assert_eq!(expectations.len(), 18);
    for (name, expectation) in expectations {
        assert_expectation(&name, &import_case("feeds", &name).unwrap(), &expectation);
    }
}

#[test]
fn irregular_feeds_list_the_expected_urls_or_are_refused_with_the_cause() {
    let causes = BTreeMap::from([
        ("csv-data-row-as-header.csv", "--url-column 4"),
        ("csv-no-header.csv", "no CSV header"),
        ("csv-reference-link.csv", "name different sites"),
        ("dnsmasq.conf", "dnsmasq format"),
        ("category-negates-other-threat.csv", "--row-filter category="),
        ("label-after-host.txt", "--url-column 1"),
        ("report-text-read-as-table.txt", "mostly unreadable"),
        ("rpz.txt", "RPZ format"),
    ]);
    let directories = [("misreads", 23), ("tables", 15), ("sources", 13)].map(|(directory, case_count)| {
        let expectations = read_expectations(directory);
        assert_eq!(expectations.len(), case_count);
        expectations.into_iter().map(move |(name, expectation)| (directory, name, expectation))
    });
    for (directory, name, expectation) in directories.into_iter().flatten() {
        let result = import_case(directory, &name);
        if let Some(cause) = causes.get(name.as_str()) {
            let message = result.unwrap_err().to_string();
            assert!(expectation.may_refuse && message.contains(cause), "{message}");
            assert!(message.contains(&expectation.refusal_must_contain), "{message}");
        } else {
            assert_expectation(&name, &result.unwrap(), &expectation);
        }
    }
}

#[test]
fn replacements_are_accepted_or_refused_as_expected() {
    for (directory, case_count) in [("updates", 4), ("misreads/updates", 2)] {
        let expectations = read_expectations(directory);
        assert_eq!(expectations.len(), case_count);
        for (name, expectation) in expectations {
            let previous = import_case(directory, &expectation.before).unwrap();
            let result = import_case(directory, &expectation.after);
            assert_eq!(result.is_err(), expectation.refused, "case={name}");
            assert_expectation(&name, &result.unwrap_or(previous), &expectation);
        }
    }
}

/// The files of one publication, in a directory of their own.
#[derive(Deserialize)]
struct Publication {
    files: Vec<String>,
    listed: Vec<String>,
    not_listed: Vec<String>,
    refusal_allowed: bool,
    #[serde(default)]
    reported_lines: Vec<u64>,
}

#[test]
fn publications_list_the_expected_urls_and_report_the_lines_that_they_cannot() {
    let directories = Vec::from_iter(get_case_path("reports").read_dir().unwrap().map(|entry| entry.unwrap().path()));
    assert_eq!(directories.len(), 9);
    for directory in directories {
        let case: Publication =
            serde_json::from_slice(&std::fs::read(directory.join("expected.json")).unwrap()).unwrap();
        let (name, paths) =
            (directory.display().to_string(), Vec::from_iter(case.files.iter().map(|file| directory.join(file))));
        match import_files(&paths, &create_options(ImportMode::Replace), &|_| {}) {
            Err(error) => assert!(case.refusal_allowed, "{error}"),
            Ok(import) => {
                let expectation =
                    Expectation { listed: case.listed, not_listed: case.not_listed, ..Expectation::default() };
                assert_expectation(&name, &import, &expectation);
                let lines = Vec::from_iter(import.skipped.iter().chain(&import.warnings).map(|entry| entry.line));
                assert!(case.reported_lines.iter().all(|line| lines.contains(line)), "case={name} lines={lines:?}");
            }
        }
    }
}
