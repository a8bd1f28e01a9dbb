//! The rows of `lookups.csv` as a stream of checks, and their results as history events.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindlist_client::CheckReport;

use crate::Milliseconds;
use crate::history::{Event, HistoryWriter};
use crate::measurement::{Check, CheckOutcome, CheckStream};
use crate::workload::Lookup;

/// The rows of every `stream_count`-th client of a range.
pub(super) struct RowStream<'a> {
    rows: Box<dyn Iterator<Item = Check<usize>> + Send + 'a>,
    history: HistoryWriter,
    /// When each version was first named in an answer.
    pub first_answers: BTreeMap<u64, Duration>,
}

impl<'a> RowStream<'a> {
    pub fn new(
        lookups: &'a [Lookup],
        clients: Range<u32>,
        (stream_index, stream_count): (usize, usize),
        history: HistoryWriter,
    ) -> Self {
        let rows = lookups.iter().enumerate().filter_map(move |(tag, row)| {
            let session_index =
                clients.contains(&row.client_index).then(|| (row.client_index - clients.start) as usize)?;
            (session_index % stream_count == stream_index).then(|| Check {
                offset: row.offset,
                session_index,
                url: row.url.to_string(),
                tag,
            })
        });
        Self { rows: Box::new(rows), history, first_answers: BTreeMap::new() }
    }
}

impl CheckStream for RowStream<'_> {
    /// The row index.
    type Tag = usize;

    fn take_check(&mut self) -> Option<Check<usize>> {
        self.rows.next()
    }

    fn handle_outcome(&mut self, check: Check<usize>, outcome: CheckOutcome) {
        let report = CheckReport::new(check.url, &outcome.result);
        if let Some(version) = report.version {
            let first_answer = self.first_answers.entry(version).or_insert(outcome.end);
            *first_answer = outcome.end.min(*first_answer);
        }
        self.history.write_event(&Event::Lookup {
            lookup_index: check.tag,
            start_ms: Milliseconds(check.offset),
            end_ms: Milliseconds(outcome.end),
            suspected_ms: outcome.suspected.map(Milliseconds),
            report,
        });
    }
}
