//! Times the publisher's work on a large feed and a small one: `measure_sources [ENTRY_COUNT]`.

use std::error::Error;
use std::ops::Range;
use std::time::Instant;

use blindlist_sources::{FeedAction, FeedBatch, ParsedFile, PopularHosts, SourceError, Sources, Update};
use blindlist_table::{Change, Geometry, Metadata, Record, Seed, Table, ThreatType};
use blindlist_url::hash_expression;
use rayon::prelude::*;

const SMALL_FEED_COUNT: u64 = 10_000;
const CHANGE_COUNT: u64 = 300;

fn create_batch(name: &str, indices: Range<u64>) -> FeedBatch {
    let create_record =
        |index| Record::new(hash_expression(&format!("{name}-{index}.example/")), ThreatType::Other, "");
    let changes: Vec<_> = indices.into_par_iter().map(|index| Change::Upsert(create_record(index).unwrap())).collect();
    let mut batch = FeedBatch::default();
    batch.add_feed(name.to_owned(), FeedAction::Import(ParsedFile::new(&changes)), &changes);
    batch
}

fn main() -> Result<(), Box<dyn Error>> {
    let entry_count = std::env::args().nth(1).map_or(Ok(16_000_000), |text| text.parse())?;
    let mut table = Table::new(Geometry::new(entry_count + SMALL_FEED_COUNT)?, Seed::default());
    let (mut metadata, popular_hosts) = (Metadata::default(), PopularHosts::default());
    let mut measure = |label: &str, operation: &dyn Fn(&Sources<'_>) -> Result<Update, SourceError>| {
        let start = Instant::now();
        let mut sources = Sources::open(&table, None, &metadata, &popular_hosts)?;
        sources.apply_update(operation(&sources)?)?;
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
            let batch = create_batch(name, offset..offset + count);
            measure(&format!("{name} feed from {offset}"), &|sources| Ok(sources.update_feeds(&batch)?.0))?;
        }
        measure("allow", &|sources| {
            Ok(sources.allow_urls(&[format!("large-{}.example", entry_count - 1 - offset)])?.0)
        })?;
        measure("status", &|sources| sources.count_entries().map(|_| Update::default()))?;
    }
    Ok(())
}
