//! Periodic samples of the sessions' counters: the time series and the totals.

use std::fs::File;
use std::io::{LineWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use blindlist_runtime::lock;
use rustix::time::{ClockId, clock_gettime};

use super::sample::{ProfileUse, ResultCounts, SeriesLine};
use super::statistics::{Statistics, combine_counters, count_ended_slots};
use super::{RunCounts, Sample};
use crate::LoadError;
use crate::error::wrap_file_error;
use crate::history::write_json_line;
use crate::sessions::SessionPool;

pub(crate) struct Monitor<'a> {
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
        sample_interval: Duration,
        series_path: Option<&'a Path>,
    ) -> Result<Self, LoadError> {
        let create_series = |path| {
            File::create(path).map(|file| (path, LineWriter::new(file))).map_err(wrap_file_error("create", path))
        };
        Ok(Self {
            pool,
            thread_statistics,
            series: series_path.map(create_series).transpose()?,
            counts: RunCounts { clients: pool.len(), sample_interval, ..RunCounts::default() },
            has_window_ended: false,
            previous: Sample::default(),
        })
    }

    /// Starts the window at `offset`, and returns the last multiple of the sample interval up to it.
    ///
    /// A process that joins late gets empty samples up to that multiple, so that all processes' samples align.
    pub fn start_window(&mut self, offset: Duration) -> Duration {
        let interval = self.counts.sample_interval;
        let index = offset.div_duration_f64(interval) as u32;
        self.counts.samples = match index {
            0 => vec![self.read_sample(offset)],
            _ => (0..=index).map(|index| Sample { offset: index * interval, ..Sample::default() }).collect(),
        };
        self.previous = self.counts.samples[index as usize].clone();
        index * interval
    }

    /// Makes the latest sample the end of a window of `duration`.
    pub fn end_window(&mut self, duration: Duration) {
        (self.has_window_ended, self.counts.duration) = (true, duration);
    }

    /// Adds the interval since the previous sample to the totals, the series and the log.
    pub fn take_sample(&mut self, offset: Duration) -> Result<(), LoadError> {
        let mut statistics = Statistics::default();
        for source in self.thread_statistics {
            let taken = std::mem::take(&mut *lock(source));
            statistics.merge(&taken);
        }
        self.counts.statistics.merge(&statistics);
        let (mut sample, results) = (self.read_sample(offset), statistics.create_summary());
        let harmless_refused = results.harmless_refused.unwrap_or(0);
        sample.results = ResultCounts { lookups: results.lookups, refused: results.refused, harmless_refused };
        let line = SeriesLine::new(results, &self.previous, &sample);
        if !self.has_window_ended {
            self.counts.samples.push(sample.clone());
            self.counts.duration = offset;
        }
        tracing::info!(
            "{:5.1} s: {} results, {} refused, p99 wait {:.1?}; {} of {} slots on time; {} clients connected; \
             link lateness {:.0?}",
            offset.as_secs_f64(),
            line.results.lookups,
            line.results.refused,
            line.results.get_p99_wait().unwrap_or_default(),
            line.interval.slots.counters.on_time,
            count_ended_slots(line.interval.slots.counters),
            sample.sessions.connected_clients,
            sample.max_lateness,
        );
        self.previous = sample;
        let Some((path, writer)) = &mut self.series else { return Ok(()) };
        write_json_line(writer, &line).and_then(|()| writer.flush()).map_err(wrap_file_error("write", path))
    }

    pub fn into_counts(mut self) -> RunCounts {
        self.counts.set_due_counts(self.pool.link_profile());
        self.counts
    }

    fn read_sample(&self, offset: Duration) -> Sample {
        let mut sample = Sample { offset, ..Sample::default() };
        let Sample { totals, sessions, max_lateness, .. } = &mut sample;
        for status in self.pool.poll_statuses() {
            totals.slots = combine_counters(totals.slots, status.slots, u64::saturating_add);
            sessions.started_clients += 1;
            sessions.connected_clients += u64::from(status.is_connected);
            if status.link_profile_serial > 0 {
                sessions
                    .add_profile_use(status.link_profile_serial, ProfileUse { tick_ms: status.tick_ms, clients: 1 });
            }
            status.version.inspect(|&version| *sessions.clients_by_version.entry(version).or_default() += 1);
        }
        sessions.active_clients = self.pool.count_active_sessions() as u64;
        for counters in self.pool.iter_counters() {
            totals.socket_drops += counters.socket_drops.load(Relaxed);
            totals.send_errors += counters.send_errors.load(Relaxed);
            totals.sent_bytes += counters.sent_bytes.load(Relaxed);
            totals.received_bytes += counters.received_bytes.load(Relaxed);
            *max_lateness = Duration::from_nanos(counters.max_lateness_nanoseconds.swap(0, Relaxed)).max(*max_lateness);
        }
        totals.cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        sample
    }
}
