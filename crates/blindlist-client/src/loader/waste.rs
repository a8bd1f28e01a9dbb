//! The total of failed downloads across starts, wakes and networks, each of which resets the bound of [`super::backoff`].
//!
//! A client that has wasted too much requests no prefilter file from any source for a time, and then starts at a random
//! time, like a new client. So no mirror can recognize it by the files or sources that it leaves out.

use std::time::Duration;

use blindlist_runtime::{Now, Random, Time};

use super::backoff::RETRY_BYTE_RATE;
use crate::prefilter::ClientStore;

/// The wasted bytes that delay no download. They drain at [`RETRY_BYTE_RATE`].
const ALLOWED_BYTES: u64 = 128 << 20;
const ALLOWED_SECONDS: u64 = ALLOWED_BYTES / RETRY_BYTE_RATE;
/// The longest delay, apart from its random part. It also holds after the wall clock has been set back.
const MAX_DELAY_SECONDS: u64 = 86_400;
const MAX_JITTER_SECONDS: u64 = 3600;

/// The bytes that have been wasted since the prefilter was last current.
pub(super) struct WasteTotal {
    /// The Unix second at which they have drained.
    drain_time: u64,
    /// No download starts before this time.
    pub start_time: Time,
}

impl WasteTotal {
    pub fn load(store: &dyn ClientStore, now: Now, random: &mut dyn Random) -> Self {
        let mut total = Self { drain_time: store.load_waste_drain_time().unwrap_or(0), start_time: Time(0) };
        total.begin_connection(now, random);
        total
    }

    /// Delays the downloads on a new network. Within one network, only the backoff of each file applies.
    pub fn begin_connection(&mut self, now: Now, random: &mut dyn Random) {
        self.drain_time = self.drain_time.min(now.unix_seconds + ALLOWED_SECONDS + MAX_DELAY_SECONDS);
        self.start_time = match self.drain_time.saturating_sub(now.unix_seconds + ALLOWED_SECONDS) {
            0 => Time(0),
            seconds => now.time + Duration::from_secs(seconds + random.next_below(MAX_JITTER_SECONDS)),
        };
    }

    pub fn add_bytes(&mut self, store: &dyn ClientStore, now: Now, wasted_bytes: u64) {
        if wasted_bytes >= RETRY_BYTE_RATE {
            self.drain_time = self.drain_time.max(now.unix_seconds) + wasted_bytes / RETRY_BYTE_RATE;
            store.save_waste_drain_time(self.drain_time);
        }
    }

    /// Forgets the waste of a catch-up that has succeeded, so that one faulty source does not keep the others out.
    pub fn clear(&mut self, store: &dyn ClientStore) {
        if std::mem::take(&mut self.drain_time) > 0 {
            store.save_waste_drain_time(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use blindlist_runtime::SeededRandom;

    use super::*;
    use crate::prefilter::MemoryStore;

    #[test]
    fn wakes_in_every_minute_waste_the_allowance_and_one_connection_a_day() {
        const CONNECTION_BYTES: u64 = 104_000_000;
        let get_now = |seconds: u64| Now { time: Time(0) + Duration::from_secs(seconds), unix_seconds: 1000 + seconds };
        let random = &mut SeededRandom::new(1);
        let (mut total, mut counts) = (WasteTotal::load(&MemoryStore, get_now(0), random), [0; 4]);
        for seconds in (0..4 * 86_400).step_by(60) {
            total.begin_connection(get_now(seconds), random);
            if get_now(seconds).time >= total.start_time {
                total.add_bytes(&MemoryStore, get_now(seconds), CONNECTION_BYTES);
                counts[seconds as usize / 86_400] += 1;
            }
        }
        assert_eq!(counts, [3, 1, 1, 1]);
        // A wall clock that is set back by years delays downloads for a day.
        total.begin_connection(Now { unix_seconds: 0, ..get_now(0) }, random);
        assert!(total.start_time <= get_now(MAX_DELAY_SECONDS + MAX_JITTER_SECONDS).time);
    }
}
