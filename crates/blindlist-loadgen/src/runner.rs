//! The threads of a run from time 0 on. `replay` and `load` differ only in the checks, updates and events that they supply.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use blindlist_table::Change;

use crate::clock::{RunClock, sleep_for};
use crate::measurement::{CheckStream, Monitor, RunCounts, Submitter};
use crate::sessions::SessionPool;
use crate::updater::{Updater, join_updater};
use crate::{LoadError, RunOptions};

/// How soon the end of the last check is noticed.
const FINISH_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(crate) struct Runner<'a> {
    pub options: &'a RunOptions,
    pub clock: RunClock,
    pub duration: Duration,
    /// Ends the run early, with the counts up to then.
    pub interrupt: &'a AtomicBool,
}

impl Runner<'_> {
    /// Runs `streams`, the `updates` at their offsets and `run_events`, each on their own threads, and stops the sessions.
    ///
    /// `run_events` must return soon after its argument is set.
    pub fn run_workload<T: Send>(
        self,
        mut pool: SessionPool,
        streams: &mut [impl CheckStream],
        updater: Option<&mut Updater>,
        updates: impl Iterator<Item = (Duration, Vec<Change>)> + Send,
        run_events: impl FnOnce(&AtomicBool) -> Result<T, LoadError> + Send,
    ) -> Result<(RunCounts, T), LoadError> {
        let Self { options, clock, interrupt, .. } = self;
        let (is_run_finished, stop_updater) = (&AtomicBool::new(false), &AtomicBool::new(false));
        let updates = updates.map(|(offset, changes)| (clock.get_time(offset), changes));
        thread::scope(|scope| {
            let updater_thread = updater.map(|updater| {
                scope.spawn(|| updater.publish_updates(updates, is_run_finished, interrupt, stop_updater))
            });
            let event_thread = scope.spawn(|| run_events(is_run_finished));
            let counts = self.measure_streams(&pool, streams);
            is_run_finished.store(true, Ordering::Relaxed);
            let counts = counts.and_then(|counts| pool.check_threads().map(|()| counts));
            drop(pool);
            let events = event_thread.join().expect("run_events does not panic");
            let timeout = if counts.is_ok() && events.is_ok() { options.get_timeout() } else { Duration::ZERO };
            updater_thread.map(|thread| join_updater(thread, stop_updater, timeout, interrupt)).transpose()?;
            Ok((counts?, events?))
        })
    }

    /// Runs each of `streams` on its own thread until all checks have ended and the duration has passed.
    fn measure_streams(self, pool: &SessionPool, streams: &mut [impl CheckStream]) -> Result<RunCounts, LoadError> {
        let Self { options, clock, .. } = self;
        let statistics: Vec<_> = streams.iter().map(|_| Mutex::default()).collect();
        let mut monitor = Monitor::new(pool, &statistics, options.get_sample_interval(), options.series.as_deref())?;
        let stop = &AtomicBool::new(false);
        thread::scope(|scope| {
            let spawn =
                |(stream, statistics)| scope.spawn(move || Submitter::new(stream, clock, statistics).run(pool, stop));
            let threads: Vec<_> = streams.iter_mut().zip(&statistics).map(spawn).collect();
            let result = self.sample_until_finished(&mut monitor, || threads.iter().all(ScopedJoinHandle::is_finished));
            stop.store(true, Ordering::Relaxed);
            result
        })?;
        monitor.take_sample(clock.read_offset())?;
        Ok(monitor.into_counts())
    }

    /// Takes all samples other than the last, which follows the end of the submitters.
    fn sample_until_finished(self, monitor: &mut Monitor, is_finished: impl Fn() -> bool) -> Result<(), LoadError> {
        let (Self { clock, duration, interrupt, .. }, interval) = (self, self.options.get_sample_interval());
        clock.sleep_until(Duration::ZERO, interrupt).then_some(()).ok_or(LoadError::Interrupted)?;
        let mut offset = monitor.start_window(clock.read_offset().min(duration));
        tracing::info!("time {}; the run lasts {duration:?}", offset.as_secs());
        while offset < duration {
            offset = duration.min(offset + interval);
            if !clock.sleep_until(offset, interrupt) {
                return Ok(());
            }
            monitor.take_sample(clock.read_offset())?;
        }
        monitor.end_window(duration);
        while !is_finished() && sleep_for(FINISH_POLL_INTERVAL, interrupt) {
            if clock.read_offset() >= offset + interval {
                offset += interval;
                monitor.take_sample(clock.read_offset())?;
            }
        }
        Ok(())
    }
}
