//! Times relative to the start of a run.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use blindlist_runtime::{Time, read_clock};

use crate::LoadError;
use crate::error::check_input;

/// The longest run: one year.
pub(crate) const MAX_OFFSET_MS: u64 = 365 * 24 * 3600 * 1000;
/// How soon a sleeping thread notices its stop flag.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Lets every thread start before time 0.
const START_DELAY: Duration = Duration::from_millis(50);

/// A clock whose zero is the start of the run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RunClock {
    start: Time,
    /// The offset at `start`, which is zero unless this process joins late. Time 0 may precede the machine's boot.
    start_offset: Duration,
}

impl RunClock {
    /// Returns a clock whose zero is `start_unix_ms`, or shortly after the call.
    pub fn new(start_unix_ms: Option<u64>) -> Self {
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let zero = start_unix_ms.map_or(unix_time + START_DELAY, Duration::from_millis);
        Self { start: read_clock().time + zero.saturating_sub(unix_time), start_offset: unix_time.saturating_sub(zero) }
    }

    /// Like [`new`](Self::new), but fails if time 0 has passed.
    pub fn new_before_start(start_unix_ms: Option<u64>) -> Result<Self, LoadError> {
        let clock = Self::new(start_unix_ms);
        check_input(
            clock.start_offset.is_zero(),
            format_args!("--start-unix-ms {} passed {:.1?} ago", start_unix_ms.unwrap_or(0), clock.start_offset),
        )?;
        Ok(clock)
    }

    pub fn get_time(self, offset: Duration) -> Time {
        self.start + offset.saturating_sub(self.start_offset)
    }

    /// Returns zero for a time before the start.
    pub fn get_offset(self, time: Time) -> Duration {
        self.start_offset + (time - self.start)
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
