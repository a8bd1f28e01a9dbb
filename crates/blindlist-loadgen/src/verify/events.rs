//! Reading of history files. The types are separate from those that write a history, so they check its format too.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;

use rayon::prelude::*;
use serde::Deserialize;

use crate::LoadError;
use crate::error::wrap_file_error;

const BATCH_LINE_COUNT: usize = 1 << 15;

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "lowercase")]
pub(super) enum Event {
    Lookup(LookupEvent),
    Saved(SavedEvent),
}

#[derive(Deserialize)]
pub(super) struct SavedEvent {
    pub version: u64,
    pub source: String,
    pub time_ms: f64,
}

#[derive(Deserialize)]
pub(super) struct LookupEvent {
    pub lookup_index: usize,
    pub start_ms: f64,
    pub end_ms: f64,
    pub suspected_ms: Option<f64>,
    pub url: String,
    pub status: Status,
    pub version: Option<u64>,
    #[serde(default)]
    pub matches: Vec<Match>,
    pub reason: Option<String>,
    #[serde(default)]
    pub suspected: bool,
    pub threat_type: Option<String>,
    pub verified_threat_type: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Status {
    Listed,
    NotListed,
    Refused,
}

#[derive(Debug, Deserialize)]
pub(super) struct Match {
    pub expression: String,
    pub threat_type: String,
    pub detail: String,
}

/// Parses each line that `is_selected` accepts, applies `map` in parallel, and passes the results on in file order.
pub(super) fn process_events<T: Send>(
    paths: &[PathBuf],
    is_selected: impl Fn(&str) -> bool,
    map: impl Fn(Event) -> T + Sync,
    mut consume: impl FnMut(T),
) -> Result<(), LoadError> {
    for path in paths {
        let file = File::open(path).map_err(wrap_file_error("read", path))?;
        let lines = (1..).zip(BufReader::with_capacity(1 << 20, file).lines());
        let mut lines =
            lines.filter(|(_, line)| line.as_ref().map_or(true, |line| !line.is_empty() && is_selected(line)));
        loop {
            let batch: Vec<_> = lines.by_ref().take(BATCH_LINE_COUNT).collect();
            if batch.is_empty() {
                break;
            }
            let results = batch.par_iter().map(|(number, line)| {
                let line = line.as_ref().map_err(|error| LoadError::invalid_line(path, *number, error))?;
                serde_json::from_str(line).map(&map).map_err(|error| LoadError::invalid_line(path, *number, error))
            });
            results.collect::<Vec<_>>().into_iter().try_for_each(|result| result.map(&mut consume))?;
        }
    }
    Ok(())
}
