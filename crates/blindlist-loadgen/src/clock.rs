//! Times relative to the start of a run.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use blindlist_runtime::{Time, read_clock};

use crate::LoadError;

/// How soon a sleeping thread notices its stop flag.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Lets every thread start before time 0.
const START_DELAY: Duration = Duration::from_millis(50);

/// A clock whose zero is the start of the run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RunClock {
    start: Time,
}

impl RunClock {
    /// Returns a clock that starts at `start_unix_ms`, or shortly.
    pub fn new(start_unix_ms: Option<u64>) -> Result<Self, LoadError> {
        let delay = start_unix_ms.map_or(Ok(START_DELAY), |start_unix_ms| {
            (UNIX_EPOCH + Duration::from_millis(start_unix_ms)).duration_since(SystemTime::now()).map_err(|error| {
                LoadError::InvalidInput(format!("--start-unix-ms {start_unix_ms} passed {:.1?} ago", error.duration()))
            })
        })?;
        Ok(Self { start: read_clock().time + delay })
    }

    pub fn get_time(self, offset: Duration) -> Time {
        self.start + offset
    }

    /// Returns zero for a time before the start.
    pub fn get_offset(self, time: Time) -> Duration {
        time - self.start
    }

    pub fn read_offset(self) -> Duration {
        self.get_offset(read_clock().time)
    }

    /// Sleeps until `offset`. Returns false as soon as `stop` is set.
    pub fn sleep_until(self, offset: Duration, stop: &AtomicBool) -> bool {
        sleep_until_time(self.get_time(offset), stop)
    }
}

/// Sleeps for `duration`. Returns false as soon as `stop` is set.
pub(crate) fn sleep_for(duration: Duration, stop: &AtomicBool) -> bool {
    sleep_until_time(read_clock().time + duration, stop)
}

fn sleep_until_time(time: Time, stop: &AtomicBool) -> bool {
    while !stop.load(Ordering::Relaxed) {
        match time - read_clock().time {
            Duration::ZERO => return true,
            remaining => std::thread::sleep(remaining.min(STOP_POLL_INTERVAL)),
        }
    }
    false
}
