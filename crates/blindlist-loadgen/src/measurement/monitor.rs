//! Periodic samples of the sessions' counters: the time series and the totals.

use std::fs::File;
use std::io::{LineWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::Serialize;

use super::counts::IntervalSummary;
use super::statistics::{Statistics, combine_counters};
use super::{RunCounts, Sample};
use crate::LoadError;
use crate::error::wrap_file_error;
use crate::history::write_json_line;
use crate::sessions::SessionPool;

#[derive(Serialize)]
struct SeriesLine<'a> {
    time_ms: u64,
    #[serde(flatten)]
    interval: &'a IntervalSummary,
}

pub(super) struct Monitor<'a> {
    pool: &'a SessionPool,
    thread_statistics: &'a [Mutex<Statistics>],
    series: Option<(&'a Path, LineWriter<File>)>,
    counts: RunCounts,
    has_window_ended: bool,
    previous: Sample,
}

impl<'a> Monitor<'a> {
    pub fn new(
        pool: &'a SessionPool,
        thread_statistics: &'a [Mutex<Statistics>],
        series_path: Option<&'a Path>,
    ) -> Result<Self, LoadError> {
        let create_series = |path| {
            File::create(path).map(|file| (path, LineWriter::new(file))).map_err(wrap_file_error("create", path))
        };
        Ok(Self {
            pool,
            thread_statistics,
            series: series_path.map(create_series).transpose()?,
            counts: RunCounts { clients: pool.len(), ..RunCounts::default() },
            has_window_ended: false,
            previous: Sample::default(),
        })
    }

    pub fn start_window(&mut self, offset: Duration) {
        self.previous = self.read_sample(offset);
        self.counts.samples.push(self.previous.clone());
        self.take_lateness();
    }

    /// Makes the latest sample the end of the window.
    pub fn end_window(&mut self) {
        self.has_window_ended = true;
    }

    /// Adds the interval since the previous sample to the totals, the series and the log.
    pub fn take_sample(&mut self, offset: Duration) -> Result<(), LoadError> {
        let mut statistics = Statistics::default();
        for source in self.thread_statistics {
            let taken = std::mem::take(&mut *source.lock().expect("no holder of the lock panics"));
            statistics.merge(&taken);
        }
        self.counts.statistics.merge(&statistics);
        let (sample, lateness) = (self.read_sample(offset), self.take_lateness());
        self.counts.max_lateness = self.counts.max_lateness.max(lateness);
        let interval = IntervalSummary::new(&statistics, &self.previous, &sample, lateness);
        self.counts.samples.extend((!self.has_window_ended).then(|| sample.clone()));
        self.previous = sample;
        let IntervalSummary { results, slots, .. } = &interval;
        tracing::info!(
            "{:5.1} s: {} results, {} refused, p99 wait {:.1?}; {} of {} slots on time; {} clients connected",
            offset.as_secs_f64(),
            results.lookups,
            results.refused,
            results.get_p99_wait().unwrap_or_default(),
            slots.counters.on_time,
            slots.counters.sent,
            self.previous.connected_count,
        );
        let Some((path, writer)) = &mut self.series else { return Ok(()) };
        let line = SeriesLine { time_ms: offset.as_millis() as u64, interval: &interval };
        write_json_line(writer, &line).and_then(|()| writer.flush()).map_err(wrap_file_error("write", path))
    }

    pub fn into_counts(self, missing_results: u64) -> RunCounts {
        RunCounts { missing_results, ..self.counts }
    }

    fn read_sample(&self, offset: Duration) -> Sample {
        let mut sample = Sample { offset, ..Sample::default() };
        for status in self.pool.iter_statuses() {
            sample.slots = combine_counters(sample.slots, status.slots, u64::saturating_add);
            sample.connected_count += usize::from(status.is_connected);
            status.version.inspect(|&version| *sample.clients_by_version.entry(version).or_default() += 1);
        }
        for counters in self.pool.iter_counters() {
            sample.socket_drops += counters.socket_drops.load(Relaxed);
            sample.sent_bytes += counters.sent_bytes.load(Relaxed);
            sample.received_bytes += counters.received_bytes.load(Relaxed);
        }
        sample
    }

    fn take_lateness(&self) -> Duration {
        let values = self.pool.iter_counters().map(|counters| counters.max_lateness_nanoseconds.swap(0, Relaxed));
        Duration::from_nanos(values.max().unwrap_or(0))
    }
}
