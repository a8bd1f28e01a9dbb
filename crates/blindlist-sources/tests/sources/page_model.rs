//! Whole collections and partial pages of STIX indicators, against "Watched directory" in `docs/feeds.md`.
//!
//! A whole collection replaces what is known, and a page changes only its own indicators.

use std::collections::BTreeMap;

use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use serde_json::json;

use crate::harness::Publisher;

const HOST_COUNT: usize = 3;

/// Whether each indicator is revoked or has expired, by an index that also selects its host.
type Indicators = BTreeMap<usize, (bool, bool)>;

fn format_file(indicators: &Indicators, is_page: bool) -> String {
    let objects = indicators.iter().map(|(index, (is_revoked, has_expired))| {
        json!({
            "type": "indicator",
            "id": format!("indicator--{index}"),
            "pattern": format!("[domain-name:value = 'a-{}.example']", index % HOST_COUNT),
            "revoked": is_revoked,
            "valid_until": has_expired.then_some("2020-01-01T00:00:00Z"),
        })
    });
    json!({"more": is_page, "objects": Vec::from_iter(objects)}).to_string()
}

fn generate_file() -> impl Strategy<Value = (usize, Indicators, bool)> {
    let ends = (prop::bool::weighted(0.25), prop::bool::weighted(0.2));
    (0..2usize, btree_map(0..3 * HOST_COUNT, ends, 1..6), prop::bool::weighted(0.7))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(200) })]

    #[test]
    fn host_is_listed_while_any_known_indicator_of_a_feed_is_valid(files in vec(generate_file(), 1..12)) {
        let (publisher, mut feeds) = (Publisher::with_capacity(100), [Indicators::new(), Indicators::new()]);
        for (feed, indicators, is_page) in files {
            publisher.update_feed(&feed.to_string(), format_file(&indicators, is_page));
            feeds[feed].retain(|_, _| is_page);
            feeds[feed].extend(indicators);
            for host in 0..HOST_COUNT {
                let expected = feeds.iter().flatten().any(|(index, ends)| index % HOST_COUNT == host && *ends == (false, false));
                prop_assert_eq!(publisher.is_listed(&format!("a-{host}.example/")), expected, "host={}", host);
            }
        }
    }
}
