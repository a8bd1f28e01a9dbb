//! The operating system's clocks.

use std::time::{SystemTime, UNIX_EPOCH};

use crate::{Now, Time};

/// Reads a monotonic clock that keeps running during suspend, and the wall clock.
pub fn read_clock() -> Now {
    let unix_seconds = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_secs());
    Now { time: read_time(), unix_seconds }
}

#[cfg(unix)]
pub(crate) fn read_time() -> Time {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(any(target_os = "linux", target_os = "android"))]
    const CLOCK: ClockId = ClockId::Boottime;
    /// On Darwin this clock includes sleep, and that of `Instant` does not.
    #[cfg(target_vendor = "apple")]
    const CLOCK: ClockId = ClockId::Monotonic;
    let reading = clock_gettime(CLOCK);
    Time(0) + std::time::Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32)
}

/// `Instant` reads `QueryPerformanceCounter`, which includes standby and hibernation.
#[cfg(windows)]
pub(crate) fn read_time() -> Time {
    static ORIGIN: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
    Time(1) + ORIGIN.elapsed()
}

#[cfg(any(target_os = "linux", target_os = "android"))]
pub(crate) fn convert_to_timespec(time: Time) -> rustix::time::Timespec {
    const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;
    let (seconds, nanoseconds) = (time.0 / NANOSECONDS_PER_SECOND, time.0 % NANOSECONDS_PER_SECOND);
    rustix::time::Timespec { tv_sec: seconds as _, tv_nsec: nanoseconds as _ }
}
