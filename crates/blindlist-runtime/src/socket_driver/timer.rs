//! Waits that end at a deadline.
//!
//! A poll timeout in whole milliseconds would end at the fraction of a millisecond at which it started. A send time
//! would then show how long the work before it took.

use std::io;
use std::time::Duration;

use mio::Registry;

use crate::Time;
use crate::clock::read_time;

/// An absolute `CLOCK_BOOTTIME` timer has no slack, and expires at once after a suspend.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(super) struct Timer(std::os::fd::OwnedFd);

#[cfg(any(target_os = "linux", target_os = "android"))]
impl Timer {
    pub fn new(registry: &Registry) -> io::Result<Self> {
        use std::os::fd::AsRawFd;

        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut mio::unix::SourceFd(&timer.as_raw_fd()), mio::Token(2), mio::Interest::READABLE)?;
        Ok(Self(timer))
    }

    /// Returns the timeout of a poll that must end by `deadline`.
    pub fn prepare_wait(&self, deadline: Time) -> io::Result<Option<Duration>> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, timerfd_settime};
        if deadline <= read_time() {
            return Ok(Some(Duration::ZERO));
        }
        let setting =
            Itimerspec { it_interval: Default::default(), it_value: crate::clock::convert_to_timespec(deadline) };
        timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &setting)?;
        Ok(None)
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub(super) struct Timer;

#[cfg(not(any(target_os = "linux", target_os = "android")))]
impl Timer {
    /// How much a poll may exceed its timeout. `thread::sleep` has a high-resolution timer on Windows.
    const POLL_RESOLUTION: Duration = Duration::from_millis(if cfg!(windows) { 16 } else { 0 });

    pub fn new(_: &Registry) -> io::Result<Self> {
        Ok(Self)
    }

    /// Returns the timeout of a poll that must end by `deadline`. Sleeps instead if the poll is too coarse.
    pub fn prepare_wait(&self, deadline: Time) -> io::Result<Option<Duration>> {
        let remaining = deadline - read_time();
        if remaining <= 2 * Self::POLL_RESOLUTION {
            std::thread::sleep(remaining);
            return Ok(Some(Duration::ZERO));
        }
        Ok(Some(remaining - Self::POLL_RESOLUTION))
    }
}
