//! Google's Safe Browsing vectors, read from the directory in `BLINDLIST_CASES_DIRECTORY`.

use std::path::PathBuf;

use blindlist_url::CanonicalUrl;
use serde_json::Value;

fn read_vectors(file_name: &str) -> Vec<(CanonicalUrl, Value)> {
    let directory = PathBuf::from(std::env::var_os("BLINDLIST_CASES_DIRECTORY").expect("BLINDLIST_CASES_DIRECTORY"));
    let text = std::fs::read_to_string(directory.join(file_name)).unwrap();
    assert!(!text.is_empty(), "{file_name} has no vectors");
    let parse_vector = |line| {
        let vector: Value = serde_json::from_str(line).unwrap();
        let input = match vector["input"].as_str() {
            Some(input) => input.as_bytes().to_vec(),
            None => hex::decode(vector["input_hex"].as_str().unwrap()).unwrap(),
        };
        (CanonicalUrl::parse(&input).unwrap(), vector)
    };
    text.lines().map(parse_vector).collect()
}

#[test]
#[ignore = "requires BLINDLIST_CASES_DIRECTORY"]
fn public_vectors() {
    for (url, vector) in read_vectors("url-canonicalization.jsonl") {
        assert_eq!(url.as_str(), vector["canonical"], "{vector}");
    }
    for (url, vector) in read_vectors("url-expressions.jsonl") {
        let mut expected: Vec<String> = serde_json::from_value(vector["expressions"].clone()).unwrap();
        let mut actual = url.get_expressions();
        expected.sort();
        actual.sort();
        assert_eq!(actual, expected, "{vector}");
    }
}
