//! Times the publisher's work on a large feed and a small one: `measure_sources [ENTRY_COUNT]`.

use std::error::Error;
use std::ops::Range;
use std::time::Instant;

use blindlist_sources::{Contents, FeedAction, FeedBatch, ParsedFile, PopularHosts, SourceError, Sources, Update};
use blindlist_table::{Change, Geometry, Metadata, Record, Seed, Table, ThreatType};
use blindlist_url::hash_expression;
use rayon::prelude::*;

const SMALL_FEED_COUNT: u64 = 10_000;
const CHANGE_COUNT: u64 = 300;

fn create_batch(name: &str, indices: Range<u64>) -> FeedBatch {
    let expressions: Vec<Box<str>> =
        indices.into_par_iter().map(|index| format!("{name}-{index}.example/").into()).collect();
    let create_record = |expression: &str| Record::new(hash_expression(expression), ThreatType::Other, "").unwrap();
    let changes = expressions.par_iter().map(|expression| Change::Upsert(create_record(expression))).collect();
    let mut batch = FeedBatch::default();
    batch.add_feed(
        name.to_owned(),
        FeedAction::Import(ParsedFile::default()),
        Contents::new(changes, expressions).unwrap(),
    );
    batch
}

fn main() -> Result<(), Box<dyn Error>> {
    let entry_count = std::env::args().nth(1).map_or(Ok(16_000_000), |text| text.parse())?;
    let mut table = Table::new(Geometry::new(entry_count + SMALL_FEED_COUNT)?, Seed::default());
    let (mut metadata, popular_hosts) = (Metadata::default(), PopularHosts::default());
    let mut measure = |label: &str, operation: &dyn Fn(&Sources<'_>) -> Result<Update, SourceError>| {
        let start = Instant::now();
        let mut sources = Sources::open(&table, None, &metadata, &popular_hosts, 0)?;
        sources.apply_operation(|sources| Ok((operation(sources)?, ())))?;
        let update = sources.into_update();
        let planning_time = start.elapsed();
        metadata = metadata.apply_changes(&update.metadata_changes)?;
        let applying_time = start.elapsed() - planning_time;
        let (delta, counts) = table.compute_delta(update.changes, false)?;
        table.apply_delta(&delta, &Seed::default())?;
        println!(
            "{label}: planned in {planning_time:.2?}, metadata applied in {applying_time:.2?}; {counts:?}; \
             {} bytes changed, {} in total",
            update.metadata_changes.len(),
            metadata.get_encoded_size()
        );
        Ok::<(), Box<dyn Error>>(())
    };
    for offset in (0..4).map(|round| round * CHANGE_COUNT) {
        for (name, count) in [("large", entry_count), ("small", SMALL_FEED_COUNT)] {
            let batch = create_batch(name, 0..count + offset - 3 * CHANGE_COUNT);
            measure(&format!("{name} feed from {offset}"), &|sources| Ok(sources.update_feeds(&batch)?.0))?;
        }
        measure("allow", &|sources| {
            let urls = [format!("large-{}.example", entry_count - 1 - offset)];
            sources.find_narrower_entries(&urls)?;
            Ok(sources.allow_urls(&urls, None)?.0)
        })?;
        measure("search", &|sources| sources.search_host("large-5000.example").map(|_| Update::default()))?;
        measure("status", &|sources| sources.count_entries().map(|_| Update::default()))?;
    }
    Ok(())
}
