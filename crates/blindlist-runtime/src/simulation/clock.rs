//! One host's clocks as a function of the simulation's time.

use super::START_UNIX_SECONDS;
use crate::{Now, Time};

const MILLION: u128 = 1_000_000;

pub(super) struct HostClock {
    /// The host's clock read `local_origin` at the simulation's `global_origin`.
    global_origin: Time,
    local_origin: Time,
    drift_ppm: i32,
    pub wall_offset_seconds: i64,
}

impl HostClock {
    pub fn new(global_origin: Time, local_origin: Time) -> Self {
        Self { global_origin, local_origin, drift_ppm: 0, wall_offset_seconds: 0 }
    }

    pub fn read(&self, global: Time) -> Now {
        let mut elapsed = global.0 - self.global_origin.0;
        if self.drift_ppm != 0 {
            elapsed = (u128::from(elapsed) * self.get_rate() / MILLION) as u64;
        }
        let unix_seconds =
            (START_UNIX_SECONDS + global.0 / 1_000_000_000).saturating_add_signed(self.wall_offset_seconds);
        Now { time: Time(self.local_origin.0 + elapsed), unix_seconds }
    }

    /// Returns the first simulation time at which the host's clock reads at least `local`.
    pub fn to_global(&self, local: Time) -> Time {
        let elapsed = (u128::from(local.0.saturating_sub(self.local_origin.0)) * MILLION).div_ceil(self.get_rate());
        Time(u64::try_from(elapsed).map_or(u64::MAX, |elapsed| elapsed.saturating_add(self.global_origin.0)))
    }

    pub fn set_drift(&mut self, global: Time, drift_ppm: i32) {
        self.set_reading(global, self.read(global).time);
        self.drift_ppm = drift_ppm;
    }

    pub fn set_reading(&mut self, global: Time, local: Time) {
        (self.global_origin, self.local_origin) = (global, local);
    }

    fn get_rate(&self) -> u128 {
        MILLION.saturating_add_signed(self.drift_ppm.into()).max(1)
    }
}
