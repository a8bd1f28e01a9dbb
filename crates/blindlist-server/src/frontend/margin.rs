//! How long before `reply_timeout_ms` the slots became decodable.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The deadline margins of real and dummy slots, as fractions of `reply_timeout_ms`. An undecodable slot has margin 0.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MarginHistogram {
    /// Element `i` counts the margins above `i / 10` and up to `(i + 1) / 10`. The first also counts 0.
    pub counts: [u64; 10],
    /// The sum of the fractions.
    pub sum: f64,
}

impl MarginHistogram {
    pub(super) fn record_margin(&mut self, margin: Duration, reply_timeout: Duration) {
        // The answers to the other member's copy of a request may arrive before this member has forwarded it.
        let fraction = margin.div_duration_f64(reply_timeout).min(1.0);
        self.counts[((fraction * self.counts.len() as f64).ceil() as usize).saturating_sub(1)] += 1;
        self.sum += fraction;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn margins_are_counted_by_inclusive_upper_bound() {
        let mut histogram = MarginHistogram::default();
        for margin_ms in [0, 100, 101, 500, 1000, 3000] {
            histogram.record_margin(Duration::from_millis(margin_ms), Duration::from_secs(1));
        }
        assert_eq!(histogram.counts, [2, 1, 0, 0, 1, 0, 0, 0, 0, 2]);
    }
}
